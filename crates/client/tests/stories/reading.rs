use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::recovery::OwnerCommand;
use murmuration_chain::types::*;
use murmuration_client::wire::{Refusal, Reply};
use murmuration_client::{Bookmark, Config, Delivery, Ended, Fault, Pass, Start};

use crate::town::{Town, owner};

#[test]
fn a_client_with_an_old_link_sees_the_members_events_at_their_positions() {
    let mut town = Town::of(1);
    let old = town.config(Start::After(Bookmark::default()));
    (0..3).for_each(|_| town.add_member());
    town.chatter(40.0, 8000);
    assert_ne!(town.link(0).mark, old.link.mark);
    let (all, recent) = (town.join(old.clone()), town.join(Config { start: Start::Recent, ..old }));
    town.chatter(10.0, 10);
    town.run(2.0);
    let (world, late) = (&town.houses[0].events, town.players[recent].events());
    assert_eq!(town.players[all].events(), *world);
    assert!((100..400).contains(&late.len()) && world.ends_with(&late), "{}", late.len());
    assert!(
        town.players
            .iter()
            .all(|it| it.gaps().is_empty() && it.client.status().phase == Phase::Live)
    );
}

#[test]
fn a_client_that_is_far_behind_needs_only_late_proofs() {
    let mut town = Town::of(1);
    town.houses[0].budget = 100 << 20;
    town.chatter(60.0, 10);
    town.houses[0].lie = Some(Box::new(|mut reply| {
        if let Reply::Round(it) = &mut reply {
            it.proof.take_if(|_| it.round < Round(600));
        }
        Some(reply)
    }));
    let player = town.join_from_the_beginning();
    town.run(2.0);
    assert_eq!(town.players[player].events(), town.houses[0].events);
}

#[test]
fn late_proofs_cover_no_round_that_was_emptied() {
    let mut town = Town::of(1);
    town.houses[0].budget = 100 << 20;
    town.chatter(60.0, 10);
    town.houses[0].lie = Some(Box::new(|mut reply| {
        if let Reply::Round(it) = &mut reply
            && it.round == Round(300)
        {
            it.parcels.clear();
        }
        Some(reply)
    }));
    let player = town.join_from_the_beginning();
    town.run(2.0);
    let status = town.players[player].client.status();
    assert_eq!((status.round, status.last_fault.unwrap().1), (Round(299), Fault::Lied));
}

#[test]
fn a_game_that_stops_reading_holds_nothing_up_and_then_misses_nothing() {
    let mut town = Town::of(1);
    town.houses[0].budget = 100 << 20;
    let player = town.join_from_the_beginning();
    town.players[player].reads = false;
    town.chatter(220.0, 16_000);
    assert!(town.players[player].client.status().place.position > Position(2190));
    town.players[player].reads = true;
    town.run(0.01);
    assert!(town.players[player].events().len() < 2190);
    town.run(5.0);
    assert!(town.players[player].events() == town.houses[0].events);
}

#[test]
fn a_client_goes_on_from_any_place_and_refuses_one_of_other_events() {
    let mut town = Town::of(2);
    let first = town.join_from_the_beginning();
    town.chatter(30.0, 8000);
    town.run(5.0);
    let items =
        town.players[first].items.iter().filter(|it| matches!(it.1.delivery, Delivery::Event(_)));
    let places = Vec::from_iter(items.map(|it| it.1.place));
    let edge = town.houses[0].peer.status(town.now).checkpoint.unwrap().position.0 as usize;
    for count in [1, edge - 1, edge, edge + 1, 300] {
        let place = places[count - 1];
        let other = Bookmark { checksum: place.checksum.map(|it| it ^ 2), ..place };
        let [good, bad] = [place, other].map(|it| town.join(town.config(Start::After(it))));
        town.run(8.0);
        assert_eq!(town.players[good].events(), town.houses[0].events[count..], "{count}");
        assert_eq!(town.players[good].ended, None);
        assert_eq!(town.players[bad].ended, Some(Ended::GivenUp(Position(0))), "{count}");
        assert!(town.players[bad].items.is_empty());
    }
}

#[test]
fn history_is_lost_only_if_no_gateway_has_it_and_then_as_one_gap() {
    let mut town = Town::of(3);
    town.chatter(20.0, 8000);
    town.run(8.0);
    let checkpoint = town.houses[0].peer.status(town.now).checkpoint.unwrap();
    (town.houses[0].oldest, town.houses[1].oldest) = (checkpoint.round, checkpoint.round);
    town.run(1.0);
    let lucky = town.join_from_the_beginning();
    town.run(8.0);
    assert_eq!(town.players[lucky].events(), town.houses[0].events);

    town.houses[2].oldest = checkpoint.round;
    town.run(1.0);
    let [late, strict] = [(); 2].map(|()| town.join_from_the_beginning());
    town.players[late].client.allow_gaps();
    town.run(8.0);
    let place = town.players[strict].items.last().unwrap().1.place;
    let resumed = town.join(town.config(Start::After(place)));
    town.run(1.0);
    assert_eq!(town.players[strict].gaps(), town.players[late].gaps());
    for player in [strict, resumed] {
        assert_eq!(town.players[player].ended, Some(Ended::Lost(checkpoint.position)));
        assert_eq!(town.players[player].events(), []);
    }
    let start = Start::After(town.players[late].client.status().place);
    town.players[strict].client.restart(town.now, start);
    town.chatter(1.0, 10);
    town.run(8.0);
    assert_eq!(town.players[strict].events().last(), town.houses[0].events.last());
    assert_eq!(
        town.players[late].gaps(),
        [Gap::Lost { after: Position(0), through: checkpoint.position }]
    );
    assert_eq!(
        town.players[late].events(),
        town.houses[0].events[checkpoint.position.0 as usize..]
    );
}

#[test]
fn a_client_starts_from_a_sealed_snapshot_and_never_from_a_gateways_own() {
    let mut town = Town::of(3);
    town.chatter(3.0, 10);
    let snapshot =
        |byte| Snapshot { position: Position(20), bytes: Bytes::from(vec![byte; 200_000]) };
    for house in &mut town.houses {
        house.peer.offer_snapshots(vec![Manifest::of(&snapshot(1)).unwrap()]);
        house.snapshot = Some(snapshot(1));
    }
    town.chatter(10.0, 10);
    let forged = Manifest::of(&snapshot(2)).unwrap().offer();
    town.houses[0].snapshot = Some(snapshot(2));
    town.houses[0].lie = Some(Box::new(move |mut reply| {
        if let Reply::Standing(it) = &mut reply {
            it.snapshot = Some(forged);
        }
        Some(reply)
    }));
    let player = town.join(town.config(Start::Snapshot(Position(0))));
    town.run(6.0);
    let (place, bytes) = town.players[player].snapshot.clone().unwrap();
    assert_eq!((place.position, bytes), (Position(20), snapshot(1).bytes));
    assert_eq!(town.players[player].events(), town.houses[0].events[20..]);
}

#[test]
fn a_link_of_another_world_and_a_ban_end_a_client_with_the_reason() {
    let mut town = Town::of(2);
    let (mut stranger, banned) = (town.config(Start::Recent), town.config(Start::Recent));
    stranger.link.pass = Pass::of(&[2; 32]);
    let ban = Revocation::sign(&town.world, &owner(), banned.identity.id(), Date(1));
    let [stranger, banned] = [stranger, banned].map(|it| town.join(it));
    town.run(2.0);
    let turned_away = |why| Some(Ended::TurnedAway(Fault::Refused(why)));
    assert_eq!(town.players[stranger].ended, turned_away(Refusal::OtherWorld));
    assert_eq!(town.players[banned].client.status().phase, Phase::Live);
    town.houses[0].peer.enact(town.now, &OwnerCommand::Revoke(ban)).unwrap();
    town.run(4.0);
    assert_eq!(
        town.players[banned].ended,
        turned_away(Refusal::Barred(murmuration_core::Barred::Revoked))
    );
}

#[test]
fn a_client_leaves_a_hub_for_a_gateway_that_is_as_near_and_returns_if_no_other_is_left() {
    let mut town = Town::of(4);
    let player = town.join_for_ore(Start::Recent);
    town.run(4.0);
    town.chatter(3.0, 40);
    let hub = town.server_of(player);
    town.houses[hub].is_hub = true;
    town.chatter(2.0, 40);
    assert_ne!(town.server_of(player), hub);
    let items = town.players[player].items.iter();
    let times = items.filter(|it| matches!(it.1.delivery, Delivery::Event(_))).map(|it| it.0);
    let pause = times.clone().skip(1).zip(times).map(|(next, last)| next.since(last)).max();
    assert!(pause < Some(Duration::from_millis(500)), "{pause:?}");

    (0..4).filter(|&it| it != hub).for_each(|it| town.houses[it].lie = Some(Box::new(|_| None)));
    town.chatter(6.0, 40);
    town.run(1.0);
    assert_eq!(
        (town.server_of(player), town.players[player].events()),
        (hub, town.events_of_ore())
    );
}

#[test]
fn a_client_that_has_slept_asks_the_far_gateway_before_it_takes_a_gap() {
    let mut town = Town::of(2);
    town.near = Some(0);
    let players = [town.join_from_the_beginning(), town.join_for_ore(Start::Recent)];
    town.run(5.0);
    town.players.iter_mut().for_each(|it| it.is_asleep = true);
    town.chatter(40.0, 8000);
    town.houses[0].oldest = town.houses[0].peer.status(town.now).checkpoint.unwrap().round;
    town.run(8.0);
    // The far one is slow to answer.
    town.houses[1].is_down = true;
    town.players.iter_mut().for_each(|it| it.is_asleep = false);
    town.run(1.0);
    town.houses[1].is_down = false;
    town.run(20.0);
    assert_eq!(players.map(|it| town.players[it].gaps()), [[], []]);
    assert!(town.players[players[0]].events() == town.houses[0].events);
    assert!(town.players[players[1]].events() == town.events_of_ore());
}

#[test]
fn a_client_takes_the_snapshot_of_either_gateway_and_is_only_delayed_by_a_false_offer() {
    for is_sealed in [true, false] {
        let mut town = Town::of(2);
        town.chatter(3.0, 10);
        let snapshot = Snapshot { position: Position(20), bytes: "the state".into() };
        let manifest = Manifest::of(&snapshot).unwrap();
        for (house, offer) in town.houses.iter_mut().zip([None, Some(manifest.offer())]) {
            house.peer.offer_snapshots(Vec::from_iter(is_sealed.then(|| manifest.clone())));
            house.snapshot = Some(snapshot.clone());
            house.lie = Some(Box::new(move |mut reply| {
                if let Reply::Standing(it) = &mut reply {
                    it.snapshot = offer;
                }
                Some(reply)
            }));
        }
        town.chatter(10.0, 10);
        for _ in 0..8 {
            let mut config = town.config(Start::Snapshot(Position(0)));
            config.link.gateways.extend(town.link(1).gateways);
            town.join(config);
        }
        town.run(20.0);
        let events = &town.houses[0].events[if is_sealed { 20 } else { 0 }..];
        for player in &town.players {
            assert!(player.events() == events, "{is_sealed}: {:?}", player.client.status());
        }
    }
}

#[test]
fn a_client_gets_a_gap_at_a_hole_in_the_middle_of_its_gateways_log() {
    let gets_across = |keeps_old_rounds: bool| {
        let mut town = Town::of(1);
        let [first, _, last] = [(); 3].map(|()| {
            town.chatter(20.0, 8000);
            town.run(8.0);
            town.houses[0].peer.status(town.now).checkpoint.unwrap().round
        });
        match keeps_old_rounds {
            true => town.houses[0].hole = first - 10..last,
            false => town.houses[0].oldest = last,
        }
        town.chatter(1.0, 10);
        let player = town.join_from_the_beginning();
        town.players[player].client.allow_gaps();
        town.run(120.0);
        let player = &town.players[player];
        player.gaps().len() == 1 && player.events().last() == town.houses[0].events.last()
    };
    assert!(gets_across(false));
    assert!(gets_across(true), "it never gets across the hole");
}

#[test]
fn so_does_a_client_of_topics() {
    let mut town = Town::of(1);
    let [first, _, last] = [(); 3].map(|()| {
        town.chatter(20.0, 8000);
        town.run(8.0);
        town.houses[0].peer.status(town.now).checkpoint.unwrap().round
    });
    town.houses[0].hole = first - 10..last;
    let player = town.join_for_ore(Start::After(Default::default()));
    town.players[player].client.allow_gaps();
    town.run(120.0);
    town.chatter(5.0, 10);
    town.run(5.0);
    let is_ore = |it: &&murmuration_chain::types::Event| {
        it.topic.as_ref().is_some_and(|it| it.as_str() == "ore")
    };
    let player = &town.players[player];
    assert_eq!(player.gaps().len(), 1);
    assert_eq!(player.events().last(), town.houses[0].events.iter().rfind(is_ore));
}
