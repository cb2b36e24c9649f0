//! The check for determinism passes sound rules, and catches planted faults.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use murmuration_game::*;
use serde::{Deserialize, Serialize};

use crate::bank::*;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Faulty {
    seen: u64,
    set: HashSet<u64>,
    #[serde(skip)]
    cache: u64,
}

impl Rules for Faulty {
    type Move = String;
    type Timer = ();

    fn check(&self, _: &Context, _: &String) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, _: &mut Context, fault: String) {
        self.cache += 1;
        match fault.as_str() {
            "clock" => self.seen = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs(),
            "hash order" => self.set.extend(0..100),
            "cache" => self.seen = self.cache,
            _ => {}
        }
    }
}

#[test]
fn each_planted_fault_is_found_at_its_step() {
    for (fault, words) in
        [("clock", "second run"), ("hash order", "second run"), ("cache", "snapshot")]
    {
        let moves = ["fine", fault, "fine"].map(String::from);
        let script =
            moves.iter().fold(Script::default(), |script, it| script.play(player("ann"), it));
        let error = check_determinism::<Faulty>(&script).unwrap_err().to_string();
        assert!(error.contains("step 2") && error.contains(words), "{fault}: {error}");
    }
}

#[test]
fn a_script_has_timers_showdowns_and_patches() {
    let (ann, second) = (player("ann"), Duration::from_secs(1));
    let start = || Script::<Patched<Bank, Bank2>>::default();
    let script = start().play(ann, &Patched::Old(Move::RingEvery(300, 9))).wait(second).activate();
    let checked = check_determinism(&script.play(ann, &Patched::New(Move::Steal))).unwrap();
    assert_eq!(checked.outcomes, [Outcome::Taken, Outcome::Illegal("no".into())]);
    let new = checked.state.newest().unwrap();
    assert_eq!((new.bank.rung.len(), new.since, new.taken), (3, (2, 0), 0));

    // After an auction the migration panics, which must stop the game.
    let script =
        start().play(ann, &Patched::Old(Move::Auction(100))).commit(ann, "lot", b"7").wait(second);
    let Patched::Old(bank) = check_determinism(&script).unwrap().state else { panic!() };
    assert_eq!(bank.bids.unwrap(), [b"7"]);
    assert!(matches!(check_determinism(&script.activate()), Err(GameError::Broken(_))));
}
