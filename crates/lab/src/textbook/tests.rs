//! The baseline keeps the paper's promises, and has its flaws.

use bytes::Bytes;
use murmuration_core::{EventId, PeerId, Signature, Timestamp};

use super::ball::{Aged, Ball};
use super::ordering::{Frontier, Ordering};
use super::{Textbook, lemmas};
use crate::check::judge;
use crate::report::Report;
use crate::scenario::{Scenario, Scope};
use crate::schedule::Schedule;
use crate::sim::{Options, Simulation, recorder};

const CALM: &str = r"
peers = 20
seconds = 8
churn.per_minute = 0
load = { rate = 5, payloads = [{ share = 0.9, bytes = [100, 100] }, { share = 0.1, bytes = [3000, 4000] }] }
";

fn simulate(scenario: &str) -> Report {
    let schedule = Schedule::new(&Scenario::parse(scenario).unwrap());
    let (options, textbook) = (Options { threads: 1, ..Options::default() }, Textbook::new(20));
    let mut recorder = recorder(&schedule);
    let mut simulation = Simulation::new(&schedule, &options, &textbook);
    while !simulation.finished() {
        simulation.advance().into_iter().for_each(|observation| recorder.record(observation));
    }
    judge(&recorder.finish(), &Scope::default())
}

#[test]
fn the_lemmas_ask_for_more_than_forty_rounds_at_ten_thousand_peers() {
    assert_eq!((lemmas::fanout(100), lemmas::time_to_live(100)), (17, 29));
    assert_eq!((lemmas::fanout(10_000), lemmas::time_to_live(10_000)), (23, 55));
    assert_eq!((lemmas::fanout(1), lemmas::fanout(5)), (0, 4));
}

#[test]
fn a_calm_world_delivers_everything_in_one_order() {
    let figures = simulate(CALM).figures;
    assert_eq!((figures.violations, figures.misses, figures.worlds), (0, 0, 1));
    assert_eq!(figures.owed_pairs, 20 * figures.calls);
}

#[test]
fn a_partition_leaves_two_worlds() {
    let cut =
        "fault = [{ name = 'cut', at_s = 2, for_s = 3, on.random = 0.25, do.partition = 'both' }]";
    assert!(simulate(&format!("{CALM}{cut}")).figures.worlds > 1);
}

#[test]
fn a_late_event_that_ties_on_timestamp_is_dropped_and_reported_once() {
    let ball = |broadcaster| {
        let broadcaster = PeerId([broadcaster; 32]);
        let event = Aged { ttl: 9, signature: Signature([[0; 32]; 2]), payload: Bytes::new() };
        Ball::from([(EventId { timestamp: Timestamp(5), broadcaster, sequence: 1 }, event)])
    };
    let mut ordering = Ordering::new(Frontier::default());
    ordering.absorb(ball(2));
    assert_eq!(ordering.take_stable(8).len(), 1);
    assert_eq!([1, 1, 2].map(|broadcaster| ordering.absorb(ball(broadcaster))), [1, 0, 0]);
    assert_eq!(ordering.take_stable(8), []);
}
