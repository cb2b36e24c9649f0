//! Liars while the owner changes the voters.

use murmuration_lab::fuzz::{Excuse, Outcome, namings, trial};
use murmuration_lab::sim::Trace;

use super::file;
use crate::seeds::each_seed;

#[test]
fn ten_voters_bear_a_liar_while_one_of_them_is_replaced() {
    for seed in 0..4 {
        let outcome = trial(&file("swapped-voter", seed), &Trace::default());
        assert_eq!(outcome, Outcome::Recovered, "seed {seed}");
    }
}

#[test]
fn small_worlds_stay_safe_and_recover_while_liars_vote_and_the_voters_change() {
    each_seed((0..).filter(|&seed| namings(seed).peers <= 7).take(6), |seed| {
        let outcome = trial(&namings(seed), &Trace::default());
        let is_sound = matches!(outcome, Outcome::Recovered | Outcome::Excused(Excuse::NoQuorum));
        assert!(is_sound, "seed {seed}: {outcome:?}");
    });
}
