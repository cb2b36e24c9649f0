//! Liars while the owner changes the voters.

use murmuration_lab::fuzz::{Outcome, trial};
use murmuration_lab::sim::Trace;

use super::file;

#[test]
fn ten_voters_bear_a_liar_while_one_of_them_is_replaced() {
    for seed in 0..4 {
        let outcome = trial(&file("swapped-voter", seed), &Trace::default());
        assert_eq!(outcome, Outcome::Recovered, "seed {seed}");
    }
}
