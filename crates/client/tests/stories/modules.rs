//! A client fetches a module of rules through its gateways.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::rng::Rng;
use murmuration_chain::types::{LedgerVersion, Phase};
use murmuration_client::Start;
use murmuration_client::wire::{Object, Reply};

use crate::town::{Lie, Town};

fn module() -> Bytes {
    let mut bytes = vec![0; 1_200_000];
    Rng::with_seed(1).fill(&mut bytes);
    bytes.into()
}

/// Returns how many seconds the player takes, while the world goes on.
fn fetch(town: &mut Town, player: usize) -> f64 {
    let (module, began) = (module(), town.now);
    let hash = blake3::hash(&module).into();
    loop {
        let seconds = town.now.since(began).as_secs_f64();
        if let Some(fetched) = town.players[player].client.fetch_module(town.now, hash) {
            assert!(fetched == module);
            return seconds;
        }
        assert!(seconds < 120.0, "it never came");
        town.chatter(0.1, 10);
    }
}

#[test]
fn a_client_of_the_whole_stream_or_of_one_topic_has_a_module_soon_after_it_starts() {
    let mut town = Town::of(1);
    town.houses[0].module = Some(module());
    let whole = town.join_from_the_beginning();
    assert!(fetch(&mut town, whole) < 3.0);
    let of_ore = town.join_for_ore(Start::Recent);
    assert!(fetch(&mut town, of_ore) < 3.0);
}

#[test]
fn a_client_waits_for_a_gateway_that_has_yet_to_get_a_patch_and_reads_on_meanwhile() {
    let mut town = Town::of(1);
    let player = town.join_from_the_beginning();
    let hash = blake3::hash(&module()).into();
    assert!(town.players[player].client.fetch_module(town.now, hash).is_none());
    town.chatter(30.0, 10);
    town.houses[0].module = Some(module());
    assert!(fetch(&mut town, player) < 3.0);
    town.run(2.0);
    assert_eq!(town.players[player].events(), town.houses[0].events);
}

#[test]
fn a_client_finds_the_one_gateway_of_five_that_has_a_module_whatever_the_others_say() {
    type Answer = fn(Object, Option<Bytes>) -> Option<Reply>;
    let lies: [Answer; 4] = [
        |object, _| Some(Reply::Object(object, None)),
        |_, _| None,
        |object, bytes| Some(Reply::Object(object, bytes.map(|it| it.slice(1..)))),
        |object, bytes| {
            Some(Reply::Object(object, bytes.filter(|_| matches!(object, Object::Blob(_, 0)))))
        },
    ];
    for lie in lies {
        let mut town = Town::of(5);
        for (index, house) in town.houses.iter_mut().enumerate() {
            let lie: Lie = Box::new(move |reply| match reply {
                Reply::Object(object @ Object::Blob(..), bytes) => lie(object, bytes),
                other => Some(other),
            });
            (house.module, house.lie) = (Some(module()), (index != 4).then_some(lie));
        }
        let player = town.join_from_the_beginning();
        assert!(fetch(&mut town, player) < 60.0);
        town.run(3.0);
        assert_eq!(town.players[player].events(), town.houses[0].events);
    }
}

#[test]
fn a_client_on_a_narrow_line_gets_a_module_in_about_the_time_that_its_line_needs() {
    let mut town = Town::of(2);
    town.houses.iter_mut().for_each(|it| it.module = Some(module()));
    town.time_per_kb = Some(Duration::from_millis(16));
    let player = town.join_from_the_beginning();
    let seconds = fetch(&mut town, player);
    assert!(seconds < 1.25 * 19.2, "{seconds} s");
    town.run_until(|it| it.players[player].client.status().phase == Phase::Live);
}

#[test]
fn a_gateway_turns_away_clients_with_native_rules_and_from_ledger_version_4_those_of_abi_1() {
    let mut town = Town::of(0);
    town.world.set_module(blake3::hash(&module()).into());
    town.found_in(LedgerVersion::V3);
    town.run_until(|it| it.houses[0].peer.present_mark().is_some());
    let versions = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let seen = versions.clone();
    town.houses[0].lie = Some(Box::new(move |reply| {
        seen.borrow_mut().extend(if let Reply::Challenge(it, _) = reply { Some(it) } else { None });
        Some(reply)
    }));
    let player = town.join_for_ore(Start::Recent);
    town.run_until(|it| it.players[player].client.status().phase == Phase::Live);
    assert_eq!(*versions.borrow(), [3]);
    town.run_until(|it| it.houses[0].peer.status(it.now).ledger_version == LedgerVersion::V4);
    town.run(5.0);
    assert_eq!(*versions.borrow(), [3, 4]);
    assert_eq!(town.players[player].client.status().phase, Phase::Live);
}
