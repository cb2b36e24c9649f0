//! A game that does all that once made copies of a world drift.

use std::collections::HashSet;
use std::hint::black_box;
use std::sync::atomic::{AtomicU32, Ordering};

use murmuration_rules::{Context, Illegal, Rules};
use serde::{Deserialize, Serialize};

static CALLS: AtomicU32 = AtomicU32::new(0);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Odd {
    pub seen: Vec<u32>,
    pub set: HashSet<u32>,
    pub ratio: f64,
    #[serde(skip)]
    pub cache: u32,
}

#[derive(Serialize, Deserialize)]
pub enum Move {
    Global,
    Cache,
    HashOrder,
    Clock,
    Add(u32),
    Divide(f64),
    Loop,
    Recurse,
    Hog,
}

fn descend(depth: u32) -> u32 {
    if depth == 0 { 0 } else { black_box(descend(black_box(depth - 1))) + 1 }
}

impl Rules for Odd {
    type Move = Move;
    type Timer = ();

    fn check(&self, _: &Context, _: &Move) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, ctx: &mut Context, action: Move) {
        self.cache += 1;
        match action {
            Move::Global => self.seen.push(CALLS.fetch_add(1, Ordering::Relaxed)),
            Move::Cache => self.seen.push(self.cache),
            Move::HashOrder => self.set.extend(0..100),
            Move::Clock => ctx.log(std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()),
            Move::Add(number) => self.seen.push(4_000_000_000 + number),
            Move::Divide(by) => self.ratio = 1.0 / by,
            Move::Loop => while black_box(true) {},
            Move::Recurse => self.seen.push(descend(u32::MAX)),
            Move::Hog => self.seen.push(black_box(vec![1u8; 1 << 30]).len() as u32),
        }
    }
}
