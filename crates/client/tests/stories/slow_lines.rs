//! Clients whose lines are so slow that they change between two honest gateways.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::topics::Sections;
use murmuration_chain::types::*;
use murmuration_client::Start;

use crate::town::{Town, ore};

/// 400 kbit/s.
const TIME_PER_KB: Option<Duration> = Some(Duration::from_millis(20));

#[test]
fn a_snapshot_that_comes_slowly_is_handed_out_at_its_own_position() {
    let mut town = Town::of(2);
    town.chatter(2.1, 10);
    let snapshot = Snapshot { position: Position(20), bytes: Bytes::from(vec![1; 300_000]) };
    for house in &mut town.houses {
        house.peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
        house.snapshot = Some(snapshot.clone());
    }
    town.run(10.0);
    for ms in 14..30 {
        town.close_tabs();
        town.time_per_kb = Some(Duration::from_millis(ms));
        town.join(town.config(Start::Snapshot(Position(0))));
        town.run_until(|it| !it.players[0].events().is_empty());
        assert_eq!(town.players[0].snapshot.as_ref().unwrap().0.position, Position(20), "{ms}");
        assert_eq!(town.players[0].events(), town.houses[0].events[20..]);
    }
}

#[test]
fn a_client_fetches_from_both_its_gateways_and_only_what_its_older_snapshot_lacks() {
    let mut town = Town::of(2);
    town.chatter(2.1, 10);
    let mut old = vec![0; 6_000_000];
    blake3::Hasher::new().finalize_xof().fill(&mut old);
    let mut bytes = old.clone();
    (1..300).for_each(|it| bytes.insert(it * 19_997, 7));
    let snapshot = Snapshot { position: Position(20), bytes: bytes.into() };
    for house in &mut town.houses {
        house.peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
        house.snapshot = Some(snapshot.clone());
    }
    town.run(10.0);
    for has_older in [false, true] {
        town.close_tabs();
        let sent = |town: &Town| [0, 1].map(|it| town.houses[it].gateway.stats().bytes_sent);
        let before = sent(&town);
        town.join(town.config(Start::Snapshot(Position(0))));
        if has_older {
            town.players[0].client.build_on(old.clone().into());
        }
        town.run_until(|it| it.players[0].snapshot.is_some());
        assert!(town.players[0].snapshot.as_ref().unwrap().1 == snapshot.bytes);
        let [a, b] = [0, 1].map(|it| sent(&town)[it] - before[it]);
        assert!(if has_older { a + b < 800_000 } else { a.min(b) > 1_000_000 }, "{a} and {b}");
    }
}

#[test]
fn a_client_gets_past_a_burst_that_takes_its_line_longer_than_its_patience() {
    for events in [20, 50] {
        let mut town = Town::of(2);
        for _ in 0..events / 10 {
            for _ in 0..10 {
                let post = Post { topic: None, payload: vec![0; 15_000].into() };
                town.houses[0].peer.publish(town.now, post, None, false).unwrap();
            }
            town.run(0.5);
        }
        town.run(8.0);
        town.time_per_kb = TIME_PER_KB;
        let player = town.join_from_the_beginning();
        town.run(1.2 * events as f64);
        let player = &town.players[player];
        assert_eq!((player.events().len(), player.client.status().phase), (events, Phase::Live));
    }
}

#[test]
fn the_fetch_of_a_large_section_leaves_room_for_the_stream() {
    for gateways in [1, 2] {
        let mut town = Town::of(gateways);
        town.time_per_kb = TIME_PER_KB;
        town.join_for_ore(Start::Recent);
        town.chatter(6.0, 10);
        let topics = [(ore().unwrap(), Bytes::from(vec![1; 500_000]))].into();
        let bytes = Sections { topics, rest: Bytes::new() }.join();
        let snapshot = Snapshot { position: Position(20), bytes };
        for house in &mut town.houses {
            house.peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
            house.snapshot = Some(snapshot.clone());
        }
        assert!(town.players[0].client.sealed_sections(Position(0)).is_none());
        town.chatter(70.0, 10);
        let player = &mut town.players[0];
        let wait = player.items.windows(2).map(|it| it[1].0.since(it[0].0)).max().unwrap();
        assert!(wait < Duration::from_secs(2), "the stream stands still for {wait:?}");
        assert_eq!(player.client.sealed_sections(Position(0)).unwrap().bytes, snapshot.bytes);
    }
}
