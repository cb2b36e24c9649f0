//! Clients of a small world whose rounds end early.

use std::time::Duration;

use murmuration_chain::topics::Topics;
use murmuration_chain::types::*;
use murmuration_client::{Config, Start};

use crate::town::{Town, identity, ore};

/// A member publishes 50 events a second.
fn play(town: &mut Town, seconds: f64) {
    for _ in 0..(seconds * 50.0) as usize {
        town.houses[0].peer.publish(town.now, "move".into(), None, false).unwrap();
        town.run(0.02);
    }
}

fn publish(town: &mut Town, player: usize, key: Option<&[u8]>) -> Ticket {
    let post = Post { topic: ore(), payload: "bid".into() };
    town.players[player].client.publish(town.now, post, key).unwrap()
}

fn rounds_in_a_second(town: &mut Town) -> u64 {
    let head = town.houses[0].peer.status(town.now).round;
    play(town, 1.0);
    town.houses[0].peer.status(town.now).round.since(head)
}

#[test]
fn a_world_takes_whole_periods_while_a_client_cannot_take_in_more_proofs() {
    let mut town = Town::of(2);
    let player = town.join(town.config(Start::Recent));
    play(&mut town, 12.0);
    assert!(rounds_in_a_second(&mut town) > 30);
    town.time_per_kb = Some(Duration::from_millis(120));
    let tickets = [(); 20].map(|()| {
        play(&mut town, 2.0);
        publish(&mut town, player, None)
    });
    play(&mut town, 5.0);
    let answers = &town.players[player].answers;
    assert!(tickets.iter().all(|it| matches!(answers[it], Some(Ok(_)))), "{answers:?}");
    town.close_tabs();
    play(&mut town, 5.0);
    assert!(rounds_in_a_second(&mut town) > 30);
}

#[test]
fn a_call_outlasts_ten_seconds_in_which_no_gateway_carries_it() {
    let mut town = Town::of(1);
    let player = town.join(town.config(Start::Recent));
    play(&mut town, 3.0);
    town.houses[0].censors = true;
    let ticket = publish(&mut town, player, None);
    play(&mut town, 9.0);
    assert!(rounds_in_a_second(&mut town) > 30);
    town.houses[0].censors = false;
    play(&mut town, 4.0);
    assert!(matches!(town.players[player].answers[&ticket], Some(Ok(_))));
}

#[test]
fn a_client_of_topics_has_a_receipt_for_another_tabs_key_until_ten_minutes_have_passed() {
    let mut town = Town::of(1);
    let topics = Topics::new(ore()).ok();
    let config = Config { identity: identity(7), topics, ..town.config(Start::Recent) };
    let [first, second] = [(); 2].map(|()| town.join(config.clone()));
    play(&mut town, 5.0);
    let ticket = publish(&mut town, first, Some(b"key"));
    play(&mut town, 200.0);
    let receipt = town.players[first].answers[&ticket].unwrap().unwrap();
    assert!(town.houses[0].peer.status(town.now).round.0 > 7000);
    let retry = publish(&mut town, second, Some(b"key"));
    play(&mut town, 31.0);
    assert_eq!(
        town.players[second].answers[&retry].map(|it| it.map(|it| it.id)),
        Some(Ok(receipt.id))
    );
}
