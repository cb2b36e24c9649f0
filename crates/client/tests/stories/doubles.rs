//! Ways in which a client of topics might deliver an event twice, or be stopped for good.

use murmuration_chain::topics::{Tip, Topics};
use murmuration_chain::types::codec::{pack, unpack};
use murmuration_chain::types::*;
use murmuration_client::wire::{Object, Reply};
use murmuration_client::{Bookmark, Config, Start};

use crate::town::{Town, identity, ore};

#[test]
fn a_client_of_one_topic_that_jumps_past_its_own_event_does_not_publish_it_again() {
    let mut town = Town::of(3);
    let player = town.join_for_ore(Start::Recent);
    town.chatter(5.0, 10);
    let (now, client) = (town.now, &mut town.players[player].client);
    let ticket = client.publish(now, Post { topic: ore(), payload: "once".into() }, None).unwrap();
    town.run(0.02);
    town.players[player].client.restart(town.now, Start::After(Position(150).into()));
    town.chatter(32.0, 10);
    assert_eq!(town.events_of_ore().iter().filter(|it| it.payload == "once").count(), 1);
    assert!(!matches!(town.players[player].answers[&ticket], Some(Err(_))));
}

#[test]
fn a_gateway_that_names_a_tip_of_a_far_round_only_delays_a_client() {
    for far in [10_000, u64::MAX] {
        let mut town = Town::of(3);
        town.houses[0].lie = Some(Box::new(move |mut reply| {
            if let Reply::Object(Object::Tip(_), Some(bytes)) = &mut reply {
                let mut tip: Tip = unpack(bytes).unwrap();
                tip.end.round = Round(far);
                *bytes = pack(&tip).into();
            }
            Some(reply)
        }));
        let player = town.join_for_ore(Start::After(Bookmark::default()));
        town.chatter(15.0, 10);
        town.run(1.0);
        assert!(town.players[player].events() == town.events_of_ore(), "{far}");
    }
}

#[test]
fn a_gateway_that_says_that_far_rounds_have_no_topics_only_delays_a_client() {
    for far in [10_000, u64::MAX] {
        let mut town = Town::of(3);
        let player = town.join_for_ore(Start::After(Bookmark::default()));
        town.chatter(5.0, 10);
        let server = town.server_of(player);
        town.houses[server].lie = Some(Box::new(move |reply| match reply {
            Reply::Slice(after, _) => Some(Reply::NoTopics(after, Round(far))),
            Reply::SignedHead(_) => None,
            other => Some(other),
        }));
        town.chatter(15.0, 10);
        town.run(1.0);
        assert!(town.players[player].events() == town.events_of_ore(), "{far}");
    }
}

/// Random noise rarely decodes. This changes one number in a reply, to one that is near or very far.
#[test]
fn a_gateway_that_changes_any_number_in_its_replies_only_delays_a_client() {
    for seed in 0..12 {
        let (mut town, mut rng) = (Town::of(3), rng::Rng::with_seed(seed));
        town.chatter(1.0, 10);
        let one_in = [2, 5, 20][seed as usize % 3];
        town.houses[0].lie = Some(Box::new(move |reply| {
            let mut bytes = pack(&reply);
            let at = rng.usize(..bytes.len().min(12));
            let number = [0, u64::from(bytes[at]) + 1, 127, 10_000, u64::MAX][rng.usize(..5)];
            bytes.splice(at..=at, pack(&number));
            unpack(&bytes).ok().filter(|_| rng.usize(..one_in) == 0).or(Some(reply))
        }));
        let players = [None, Topics::new(ore()).ok()].map(|topics| {
            let mut config = Config { topics, ..town.config(Start::After(Bookmark::default())) };
            config.link.gateways.extend(town.link(1).gateways);
            town.join(config)
        });
        for turn in 0..20u8 {
            for player in &mut town.players {
                let post = Post { topic: ore(), payload: vec![turn].into() };
                player.client.publish(town.now, post, None).unwrap();
            }
            town.chatter(0.5, 10);
        }
        town.run(10.0);
        for (player, truth) in
            players.into_iter().zip([town.houses[1].events.clone(), town.events_of_ore()])
        {
            let own = truth.iter().filter(|it| it.id.broadcaster == identity(1000 + player).id());
            let player = &town.players[player];
            let accepted = player.answers.values().flatten().flatten().map(|it| it.position);
            assert!(own.map(|it| it.position).eq(accepted.clone()), "seed {seed}");
            assert!(player.events() == truth && accepted.count() == 20, "seed {seed}");
        }
    }
}

#[test]
fn a_client_of_one_topic_reads_across_its_worlds_move_from_version_0() {
    let mut town = Town::of(0);
    town.found_in(LedgerVersion::V0);
    for _ in 0..200 {
        let post = Post { topic: ore(), payload: "a bid".into() };
        _ = town.houses[0].peer.publish(town.now, post, None, false);
        town.run(0.1);
    }
    let player = town.join_for_ore(Start::After(Bookmark::default()));
    town.chatter(5.0, 10);
    town.run(1.0);
    assert!(town.players[player].events() == town.events_of_ore());
}
