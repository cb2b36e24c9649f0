use std::time::Duration;

use murmuration_chain::types::rng::Rng;
use murmuration_client::Delivery;
use murmuration_client::wire::Reply;

use crate::town::{Lie, Town};

/// Everything that a gateway might do to one kind of message. None does nothing but die.
fn lies() -> Vec<(&'static str, Option<Lie>)> {
    let (mut frozen, mut first) = (None, None);
    let lie = |it: fn(&mut Reply)| -> Option<Lie> {
        Some(Box::new(move |mut reply| {
            it(&mut reply);
            Some(reply)
        }))
    };
    vec![
        ("dies", None),
        ("sends only heads", Some(Box::new(|it| matches!(it, Reply::Head(_)).then_some(it)))),
        (
            "says that the world stands still",
            Some(Box::new(move |it| match it {
                Reply::Head(round) => Some(Reply::Head(*frozen.get_or_insert(round - 8))),
                _ => None,
            })),
        ),
        (
            "withholds events",
            lie(|it| {
                if let Reply::Round(it) = it {
                    it.parcels.clear()
                }
            }),
        ),
        (
            "forges events",
            lie(|it| {
                if let Reply::Round(it) = it {
                    it.parcels = it
                        .parcels
                        .iter()
                        .enumerate()
                        .map(|(at, it)| it ^ u8::from(at == 12))
                        .collect();
                }
            }),
        ),
        (
            "skips rounds",
            lie(|it| {
                if let Reply::Round(it) = it {
                    it.round = it.round - 1
                }
            }),
        ),
        (
            "repeats a round",
            Some(Box::new(move |mut reply| {
                if let Reply::Round(it) = &mut reply {
                    (it.parcels, it.proof) =
                        first.get_or_insert((it.parcels.clone(), it.proof.clone())).clone();
                }
                Some(reply)
            })),
        ),
        (
            "says that it lacks rounds",
            lie(|it| {
                if let Reply::Round(round) = it {
                    *it = Reply::Lacks(round.round)
                }
            }),
        ),
    ]
}

fn assert_whole_and_prompt(town: &mut Town, player: usize, case: &str) {
    town.chatter(8.0, 10);
    town.run(2.0);
    let player = &town.players[player];
    assert_eq!(
        player.events(),
        town.houses.iter().find(|it| !it.is_down).unwrap().events,
        "{case}"
    );
    let events = Vec::from_iter(
        player.items.iter().filter(|it| matches!(it.1.delivery, Delivery::Event(_))),
    );
    let pause = events.windows(2).map(|it| it[1].0.since(it[0].0)).max().unwrap();
    assert!(pause < Duration::from_secs(2) && player.gaps().is_empty(), "{case}: {pause:?}");
}

#[test]
fn whatever_its_gateway_does_a_client_moves_within_two_seconds_and_misses_nothing() {
    for (case, lie) in lies() {
        let mut town = Town::of(4);
        let player = town.join_from_the_beginning();
        town.chatter(3.0, 10);
        town.run(0.3);
        let server = town.server_of(player);
        (town.houses[server].is_down, town.houses[server].lie) = (lie.is_none(), lie);
        assert_whole_and_prompt(&mut town, player, case);
        assert_ne!(town.server_of(player), server, "{case}");
    }
}

#[test]
fn a_standby_that_boasts_of_rounds_and_sends_none_is_dropped() {
    let mut town = Town::of(2);
    let player = town.join_from_the_beginning();
    town.chatter(3.0, 10);
    town.houses[1].lie = Some(Box::new(|it| match it {
        Reply::Head(round) => Some(Reply::Head(round + 1000)),
        Reply::Round(_) => None,
        other => Some(other),
    }));
    assert_whole_and_prompt(&mut town, player, "boasts");
}

#[test]
fn a_client_gets_away_from_two_gateways_in_league() {
    let mut town = Town::of(3);
    town.houses[2].budget = 0;
    town.run(1.0);
    let player = town.join_from_the_beginning();
    town.chatter(3.0, 10);
    let head = town.players[player].client.status().round;
    for house in &mut town.houses[..2] {
        house.lie = Some(Box::new(move |it| match it {
            Reply::Head(_) => Some(Reply::Head(head)),
            Reply::Round(_) => None,
            other => Some(other),
        }));
    }
    town.houses[2].budget = 1 << 20;
    town.chatter(10.0, 10);
    town.run(1.0);
    assert_eq!(town.players[player].events(), town.houses[0].events);
}

#[test]
fn damaged_bytes_in_either_direction_never_change_a_stream() {
    let mut town = Town::of(3);
    town.chatter(15.0, 200);
    let mut rng = Rng::with_seed(1);
    town.noise = Some(Box::new(move |bytes| {
        let (mut bytes, at) = (bytes.to_vec(), rng.usize(..bytes.len()));
        match rng.u8(..120) {
            0..=2 => bytes[at] ^= 1 << rng.u8(..8),
            3 => bytes[at] = 0xff,
            4 => bytes.truncate(at),
            5 => bytes.extend_from_within(..),
            _ => {}
        }
        bytes.into()
    }));
    (0..30).for_each(|_| _ = town.join_from_the_beginning());
    town.chatter(30.0, 200);
    town.noise = None;
    town.run(70.0);
    // A damaged challenge looks like another world's, or another version's.
    assert!(town.players.iter().filter(|it| it.ended.is_none()).count() > 20);
    for player in &town.players {
        let (own, all) = (player.events(), &town.houses[0].events);
        assert!(if player.ended.is_some() { all.starts_with(&own) } else { own == *all });
    }
}
