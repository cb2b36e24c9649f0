//! The rows of `docs/known-issues.md` that concern clients. Journals 1361, 1480, 1880 and 2213 have the reasons.

use std::cell::Cell;
use std::rc::Rc;

use murmuration_chain::params::PACKET_OVERHEAD_BYTES;
use murmuration_chain::topics::Topics;
use murmuration_chain::types::*;
use murmuration_client::wire::{Reply, frame};
use murmuration_client::{Config, Start};

use crate::town::{Town, identity};

#[test]
#[should_panic(expected = "the client follows a made-up history")]
fn known_issue_a_founder_that_was_the_only_voter_misleads_a_client_with_a_link_from_then() {
    let (mut town, mut copy) = (Town::of(1), Town::of(1));
    let mut config = town.config(Start::After(Position(0).into()));
    (0..4).for_each(|_| town.add_member());
    town.run(15.0);
    town.chatter(1.0, 10);
    copy.run(17.0);
    copy.chatter(1.0, 20);
    // The founder shows its copy only to clients.
    town.houses[0] = copy.houses.remove(0);
    (town.houses[0].id, town.near) = (identity(99).id(), Some(0));
    config.link.gateways.extend(town.link(1).gateways);
    let player = town.join(config);
    town.run(5.0);
    let is_true = town.houses[1].events.starts_with(&town.players[player].events());
    assert!(is_true, "the client follows a made-up history");
}

/// The kbit and the signed heads that a client is sent in a second, if so many topics have a hundredth of 2,000 events.
fn cost_of_a_hundredth(topics: u32) -> (usize, usize) {
    let (mut town, name) = (Town::of(1), |it: u32| it.to_string().parse::<Topic>().unwrap());
    let own = Topics::new((0..topics).map(name)).ok();
    let player = town.join(Config { topics: own, ..town.config(Start::Recent) });
    town.run(5.0);
    let (sent, mut rng) = (Rc::new(Cell::new((0, 0))), rng::Rng::with_seed(1));
    let meter = sent.clone();
    town.houses[0].lie = Some(Box::new(move |it| {
        let ((bytes, heads), is_head) = (meter.get(), matches!(it, Reply::SignedHead(_)));
        meter.set((bytes + frame(&it).len() + PACKET_OVERHEAD_BYTES, heads + usize::from(is_head)));
        Some(it)
    }));
    for _ in 0..50 {
        for _ in 0..200 {
            let post = Post::new(&name(rng.u32(..100 * topics)), vec![0; 100]);
            town.houses[0].peer.publish(town.now, post, None, false).unwrap();
        }
        town.run(0.1);
    }
    let (bytes, heads) = sent.get();
    town.run(1.0);
    assert_eq!(town.houses[0].events.len(), 10_000);
    assert!((70..130).contains(&town.players[player].events().len()));
    (bytes / 125 / 5, heads.div_ceil(5))
}

#[test]
fn a_hundredth_of_the_events_in_a_few_topics_takes_under_100_kbit_s() {
    for topics in 1..=5 {
        let (kbit_s, _) = cost_of_a_hundredth(topics);
        assert!(kbit_s <= 100, "{topics} topics take {kbit_s} kbit/s");
    }
}

#[test]
#[should_panic(expected = "ten topics take")]
fn known_issue_a_hundredth_of_the_events_in_ten_topics_takes_over_100_kbit_s() {
    let (kbit_s, _) = cost_of_a_hundredth(10);
    assert!(kbit_s <= 100, "ten topics take {kbit_s} kbit/s");
}

/// On a slow machine each head has cost Chromium 20 ms, so five are a tenth of a core.
#[test]
#[should_panic(expected = "heads a second")]
fn known_issue_a_page_of_a_busy_topic_checks_too_many_heads_for_a_slow_machine() {
    let (_, heads) = cost_of_a_hundredth(1);
    assert!(heads <= 5, "it checks {heads} heads a second");
}

#[test]
#[should_panic(expected = "only the log has the checksum")]
fn known_issue_a_key_outlasts_the_checksum_of_its_receipt() {
    let mut town = Town::of(1);
    for key in 0..200 {
        town.houses[0].peer.publish(town.now, "a bid".into(), Some(&[key]), false).unwrap();
        town.run(0.2);
    }
    town.run(600.0);
    assert!(town.houses[0].peer.receipts_chain(Position(1)).is_some());
    town.run(100.0);
    let chain = town.houses[0].peer.receipts_chain(Position(1));
    assert!(chain.is_some(), "only the log has the checksum");
}
