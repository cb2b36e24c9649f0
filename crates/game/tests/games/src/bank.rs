//! A game in which a lost, doubled or reordered move shows.

use std::collections::BTreeMap;
use std::time::Duration;

use murmuration_rules::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bank {
    /// Who paid what, in order.
    pub coins: Table<usize, (String, u32)>,
    /// Each timer's time, and how much had been paid by then.
    pub rings: Table<usize, (Duration, usize)>,
    pub bids: Option<Vec<Vec<u8>>>,
}

#[derive(Serialize, Deserialize)]
pub enum Move {
    Pay(u32),
    Steal,
    PayThenPanic,
    RingEvery(u64, u32),
    Auction(u64),
}

#[derive(Serialize, Deserialize)]
pub enum Timer {
    Ring(u64, u32),
    Close,
}

impl Bank {
    pub fn payments(&self) -> usize {
        self.coins.len()
    }

    pub fn paid(&self) -> BTreeMap<String, Vec<u32>> {
        let mut paid = BTreeMap::<_, Vec<_>>::new();
        self.coins
            .values()
            .for_each(|(who, coins)| paid.entry(who.clone()).or_default().push(*coins));
        paid
    }

    pub fn rung(&self) -> Vec<(Duration, usize)> {
        self.rings.values().copied().collect()
    }
}

impl Rules for Bank {
    type Move = Move;
    type Timer = Timer;

    fn check(&self, _: &Context<Timer>, action: &Move) -> Result<(), Illegal> {
        if matches!(action, Move::Steal) { Err("no".into()) } else { Ok(()) }
    }

    fn apply(&mut self, ctx: &mut Context<Timer>, action: Move) {
        match action {
            Move::Pay(coins) => {
                _ = self.coins.insert(self.payments(), (ctx.account.clone(), coins))
            }
            Move::Steal | Move::PayThenPanic => {
                self.apply(ctx, Move::Pay(666));
                self.apply(ctx, Move::RingEvery(1, 1));
                ctx.tell("a lie");
                panic!("planted");
            }
            Move::RingEvery(ms, times) => {
                ctx.after(Duration::from_millis(ms), Timer::Ring(ms, times))
            }
            Move::Auction(ms) => {
                ctx.showdown("lot", [Duration::from_millis(ms); 2], [], Timer::Close)
            }
        }
    }

    fn timer(&mut self, ctx: &mut Context<Timer>, timer: Timer) {
        match timer {
            Timer::Ring(ms, times) => {
                self.rings.insert(self.rings.len(), (ctx.now, self.payments()));
                if times > 1 {
                    ctx.after(Duration::from_millis(ms), Timer::Ring(ms, times - 1));
                }
            }
            Timer::Close => {
                self.bids =
                    Some(ctx.revealed.take().unwrap().values.into_values().map(Vec::from).collect())
            }
        }
    }
}

/// Version 2 notes where it began, and how many payments it has taken itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bank2 {
    pub since: (u64, usize),
    pub taken: usize,
    pub coins: Table<usize, (String, u32)>,
    pub rings: Table<usize, (Duration, usize)>,
}

impl Bank2 {
    pub fn bank(&self) -> Bank {
        Bank { coins: self.coins.clone(), rings: self.rings.clone(), bids: None }
    }
}

impl Rules for Bank2 {
    type Move = Move;
    type Timer = Timer;
    const VERSION: u32 = 2;

    fn check(&self, ctx: &Context<Timer>, action: &Move) -> Result<(), Illegal> {
        self.bank().check(ctx, action)
    }

    fn apply(&mut self, ctx: &mut Context<Timer>, action: Move) {
        self.taken += 1;
        let mut bank = self.bank();
        bank.apply(ctx, action);
        self.coins = bank.coins;
    }
}

impl Patch<Bank> for Bank2 {
    fn migrate(bank: Bank, ctx: &mut Context<Timer>) -> Self {
        assert!(bank.bids.is_none(), "planted");
        Self {
            since: (ctx.position.0, bank.payments()),
            taken: 0,
            coins: bank.coins,
            rings: bank.rings,
        }
    }
}
