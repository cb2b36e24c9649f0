//! Liars while the owner changes the voters.

use murmuration_lab::check::Breach;
use murmuration_lab::fuzz::{Outcome, trial};
use murmuration_lab::sim::Trace;

use super::file;

#[test]
#[should_panic(expected = "one liar splits the world")]
fn known_issue_ten_voters_bear_no_liar_while_one_of_them_is_replaced() {
    for seed in 0..4 {
        match trial(&file("swapped-voter", seed), &Trace::default()) {
            Outcome::Failed(kinds, _) if kinds.contains(&Breach::Split) => {
                panic!("one liar splits the world")
            }
            outcome => assert_eq!(outcome, Outcome::Recovered, "seed {seed}"),
        }
    }
}
