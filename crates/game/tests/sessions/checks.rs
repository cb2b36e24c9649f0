//! Scripts play a module with no network, and nothing that its rules do can make two runs differ.

use std::time::Duration;

use murmuration_game::*;
use test_games::odd::{self, Odd};

use crate::bank::*;
use crate::support::{BANK, BANK2};

#[test]
fn what_once_made_copies_drift_has_one_outcome() {
    use odd::Move::*;

    let module = test_games::module("odd");
    let failing = [
        (Clock, "time"),
        (Add(300_000_000), "src/odd.rs:"),
        (Divide(0.0), "in `ratio`: JSON has no inf"),
        (Loop, "steps"),
        (Recurse, "deep"),
        (Hog, "memory"),
    ];
    let sound = [Global, Global, Cache, Cache, HashOrder, HashOrder, Add(1), Divide(4.0)];
    let moves = failing.iter().map(|it| &it.0).chain(&sound);
    // Each failure uses up some of the player's allowance.
    let script = moves.fold(Script::<Odd>::default(), |script, it| {
        script.play(player("ann"), it).wait(Duration::from_secs(600))
    });
    let checked = script.run(&module).unwrap();
    for (outcome, (_, words)) in checked.outcomes.iter().zip(failing) {
        assert!(matches!(outcome, Outcome::Illegal(why) if why.contains(words)), "{outcome:?}");
    }
    let seen = vec![0, 0, 1, 1, 4_000_000_001];
    assert_eq!(checked.state, Odd { seen, set: (0..100).collect(), ratio: 0.25, cache: 0 });
    assert_eq!(script.run(&module).unwrap().digest, checked.digest);
}

#[test]
fn a_script_has_timers_showdowns_and_patches() {
    let (ann, second, patch) = (player("ann"), Duration::from_secs(1), &**BANK2);
    let start = || Script::<Patched<Bank, Bank2>>::default();
    let script =
        start().play(ann, &Patched::Old(Move::RingEvery(300, 9))).wait(second).activate(patch);
    let checked = script.play(ann, &Patched::New(Move::Steal)).run(&BANK).unwrap();
    assert_eq!(checked.outcomes, [Outcome::Taken, Outcome::Illegal("no".into())]);
    let new = checked.state.newest().unwrap();
    assert_eq!((new.rings.len(), new.since, new.taken), (3, (2, 0), 0));

    // After an auction the migration panics.
    let script = start()
        .play(ann, &Patched::Old(Move::Auction(100)))
        .commit(ann, "lot", b"\xff7")
        .wait(second);
    let Patched::Old(bank) = script.run(&BANK).unwrap().state else { panic!() };
    assert_eq!(bank.bids.unwrap(), [b"\xff7"]);
    assert!(script.activate(patch).run(&BANK).unwrap_err().to_string().contains("planted"));
}
