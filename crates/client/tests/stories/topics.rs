use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::topics::Sections;
use murmuration_chain::types::codec::{pack, unpack};
use murmuration_chain::types::*;
use murmuration_client::wire::Reply;
use murmuration_client::{Bookmark, Delivery, Ended, Item, Start};

use crate::town::{Lie, Player, Town, ore};

fn items_of_ore(player: &Player) -> Vec<(Time, Item)> {
    let is_ore =
        |it: &&(Time, Item)| matches!(&it.1.delivery, Delivery::Event(it) if it.topic == ore());
    player.items.iter().filter(is_ore).cloned().collect()
}

#[test]
fn a_client_of_one_topic_has_the_same_items_as_any_other_through_handovers_and_from_any_place() {
    let mut town = Town::of(2);
    let whole = town.join_from_the_beginning();
    town.chatter(30.0, 8000);
    town.run(40.0);
    let middle = items_of_ore(&town.players[whole])[69].1.place;
    let starts = [Start::After(Bookmark::default()), Start::After(middle), Start::Recent];
    let players = starts.map(|it| town.join_for_ore(it));
    town.run(5.0);
    let mark = town.link(0).mark;
    (0..2).for_each(|_| town.add_member());
    town.chatter(30.0, 10);
    town.run(1.0);
    assert_ne!(town.link(0).mark, mark);
    let items =
        |it: usize| Vec::from_iter(items_of_ore(&town.players[it]).into_iter().map(|it| it.1));
    for (player, skipped) in players.into_iter().zip([0, 70, 100]) {
        assert_eq!(items(player).len(), 200 - skipped);
        assert!(items(player) == items(whole)[skipped..] && town.players[player].gaps().is_empty());
        assert_eq!(town.players[player].events().len(), 200 - skipped);
    }
}

#[test]
fn a_gateway_can_neither_withhold_nor_change_an_event_of_a_topic() {
    let lies: [Option<Lie>; 5] = [
        None,
        Some(Box::new(|it| Some(it).filter(|it| !matches!(it, Reply::SignedHead(_))))),
        Some(Box::new(|it| {
            Some(it).filter(|it| !matches!(it, Reply::Slice(_, it) if it.has_events()))
        })),
        Some(Box::new(|it| match it {
            Reply::Slice(after, it) if it.has_events() => {
                Some(Reply::NoTopics(after, it.end.round))
            }
            other => Some(other),
        })),
        Some(Box::new(|it| {
            let mut bytes = pack(&it);
            let payload = bytes.windows(40).position(|it| it.iter().all(|&byte| byte == it[0]));
            payload.into_iter().for_each(|at| bytes[at + 5] ^= 1);
            unpack(&bytes).ok()
        })),
    ];
    for (case, lie) in lies.into_iter().enumerate() {
        let mut town = Town::of(4);
        let player = town.join_for_ore(Start::Recent);
        town.run(4.0);
        town.chatter(3.0, 40);
        town.run(0.3);
        let server = town.server_of(player);
        (town.houses[server].is_down, town.houses[server].lie) = (lie.is_none(), lie);
        town.chatter(8.0, 40);
        town.run(1.0);
        assert_eq!(town.players[player].events(), town.events_of_ore(), "{case}");
        // An event of the topic comes every 0.3 s, and the lie began 0.3 s after the last.
        let pause =
            items_of_ore(&town.players[player]).windows(2).map(|it| it[1].0.since(it[0].0)).max();
        assert!(
            pause < Some(Duration::from_millis(2600)) && town.server_of(player) != server,
            "{case}: {pause:?}"
        );
    }
}

/// When the quickest and the slowest event come, less their turns, if the standby falls silent so long after the gateway.
fn delays_when_both_die(apart_s: f64, ends_early: bool) -> (u64, u64) {
    let mut town = Town::of(4);
    town.houses.iter_mut().for_each(|it| it.peer.end_rounds_early(ends_early));
    let player = town.join_for_ore(Start::Recent);
    town.run(4.0);
    town.chatter(12.0, 40);
    let server = town.server_of(player);
    let stands_by = |it: &usize| *it != server && town.houses[*it].gateway.stats().connections > 0;
    let mut both = [server, (0..4).find(stands_by).unwrap()];
    both.rotate_left(usize::from(apart_s < 0.0));
    for (house, seconds) in both.into_iter().zip([apart_s.abs(), 8.0]) {
        town.houses[house].lie = Some(Box::new(|_| None));
        town.chatter(seconds, 40);
    }
    town.run(1.0);
    assert_eq!(town.players[player].events(), town.events_of_ore());
    // The topic has an event every 0.3 s.
    let items = (0..).zip(items_of_ore(&town.players[player]));
    let delays_us = items.map(|(number, (at, _))| at.0 - number * 300_000);
    (delays_us.clone().min().unwrap(), delays_us.max().unwrap())
}

/// The simulator's modelled clients rest on this. They lose 2 s, or up to 3.2 s if they move to a dead standby.
#[test]
fn a_client_whose_standby_dies_with_its_gateway_misses_nothing() {
    for tenths in (-16..=24).step_by(2) {
        // Both count from the quickest in whole periods, so that being quicker still is no loss.
        let [(least, slow), (_, brisk)] =
            [false, true].map(|it| delays_when_both_die(f64::from(tenths) / 10.0, it));
        let delay = Duration::from_micros(slow.max(brisk) - least);
        let most_ms = if (1..16).contains(&tenths) { 2500 } else { 2000 };
        assert!(delay < Duration::from_millis(most_ms), "{tenths}: {delay:?}");
    }
}

#[test]
fn a_client_of_one_topic_fetches_only_its_part_of_a_snapshot() {
    let mut town = Town::of(2);
    town.chatter(3.0, 10);
    let own = Sections {
        topics: [(ore().unwrap(), vec![1; 100_000].into())].into(),
        ..Sections::default()
    };
    let mut all = Sections { rest: vec![3; 1 << 20].into(), ..own.clone() };
    all.topics.insert("gold".parse().unwrap(), vec![2; 1 << 20].into());
    let snapshot = Snapshot { position: Position(21), bytes: all.join() };
    for house in &mut town.houses {
        house.peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
        house.snapshot = Some(snapshot.clone());
    }
    town.chatter(10.0, 10);
    let player = town.join_for_ore(Start::Snapshot(Position(0)));
    town.run(6.0);
    let (place, bytes) = town.players[player].snapshot.clone().unwrap();
    assert!(place.position == Position(21) && Sections::split(&bytes) == own);
    assert_eq!(town.players[player].events(), town.events_of_ore()[7..]);
    assert!(town.houses.iter().map(|it| it.gateway.stats().bytes_sent).sum::<u64>() < 400_000);
}

#[test]
fn a_client_of_one_topic_is_greeted_anew_when_its_world_moves_to_version_2() {
    let mut town = Town::of(0);
    town.found_in(LedgerVersion::V0);
    let version = |town: &Town| town.houses[0].peer.status(town.now).ledger_version;
    town.run_until(|it| it.houses[0].peer.present_mark().is_some());
    let player = town.join_for_ore(Start::Recent);
    town.run_until(|it| it.players[player].client.status().gateway.is_some());
    assert!(version(&town).max(town.players[player].client.ledger_version()) < LedgerVersion::V2);
    town.run_until(|it| version(it) == LedgerVersion::V2);
    town.run(5.0);
    let client = &town.players[player].client;
    assert_eq!((client.ledger_version(), client.status().phase), (LedgerVersion::V2, Phase::Live));
}

#[test]
fn a_client_of_one_topic_resumes_at_a_time_although_events_that_are_not_its_own_came_before_that() {
    let mut town = Town::of(2);
    let whole = town.join_from_the_beginning();
    for _ in 0..3 {
        town.houses[0].peer.publish(town.now, Bytes::from("no topic").into(), None, false).unwrap();
    }
    town.run(6.0);
    let mut items = town.players[whole].items.iter().map(|it| &it.1);
    let first = items.find(|it| matches!(it.delivery, Delivery::Event(_))).unwrap().place;
    let told = town.players[whole].items.last().unwrap().1.time.as_millis() as u64 + 1;
    // Such a client has the place of its snapshot until a topic has an event.
    let places = [first, Bookmark { checksum: None, ..first }];
    let honest = places.map(|it| town.join_for_ore(Start::After(Bookmark { time_ms: told, ..it })));
    let misled = town.join_for_ore(Start::After(Bookmark { time_ms: told + 600_000, ..first }));
    town.run(5.0);
    town.chatter(3.0, 10);
    town.run(3.0);
    for player in honest.map(|it| &town.players[it]) {
        assert_eq!((player.ended, player.events()), (None, town.events_of_ore()));
    }
    let misled = &town.players[misled];
    assert!(matches!(misled.ended, Some(Ended::GivenUp(_))) && misled.events().is_empty());
}

#[test]
fn a_client_of_one_topic_passes_no_lost_gap_nor_resumes_at_one() {
    let mut town = Town::of(2);
    town.chatter(20.0, 8000);
    town.run(8.0);
    let checkpoint = town.houses[0].peer.status(town.now).checkpoint.unwrap();
    town.houses.iter_mut().for_each(|it| it.oldest = checkpoint.round);
    town.chatter(1.0, 10);
    let first = town.join_for_ore(Start::After(Bookmark::default()));
    town.run(8.0);
    let gap = town.players[first].items.last().unwrap().1.place;
    let [strict, lax] = [(); 2].map(|()| town.join_for_ore(Start::After(gap)));
    town.players[lax].client.allow_gaps();
    town.run(8.0);
    for player in [first, strict].map(|it| &town.players[it]) {
        assert_eq!((player.ended, player.events()), (Some(Ended::Lost(gap.position)), vec![]));
    }
    let later = town.events_of_ore().into_iter().filter(|it| it.position > gap.position);
    let events = town.players[lax].events();
    assert!(!events.is_empty() && events == Vec::from_iter(later));
}
