use murmuration_chain::types::*;
use murmuration_client::{Config, NotTaken, Start};

use crate::town::{Town, ore};

fn publish(town: &mut Town, player: usize, number: usize, key: Option<&[u8]>) -> Ticket {
    let post = Post { topic: ore(), payload: number.to_string().into() };
    town.players[player].client.publish(town.now, post, key).unwrap()
}

/// The world has just these events, in the order of their calls, and each receipt names its own.
fn assert_accepted_once(town: &Town, player: usize, tickets: &[Ticket]) {
    let events = town.events_of_ore();
    assert_eq!(events.len(), tickets.len());
    for (number, (event, ticket)) in events.iter().zip(tickets).enumerate() {
        let receipt = town.players[player].answers[ticket].unwrap().unwrap();
        assert_eq!((event.id, event.position), (receipt.id, receipt.position));
        assert_eq!(event.payload, number.to_string());
    }
    assert_eq!(town.players[player].events(), events);
}

#[test]
fn events_are_delivered_once_and_in_order_though_the_gateway_dies_or_drops_them() {
    for (has_topics, dies) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut town = Town::of(4);
        let player = if has_topics {
            town.join_for_ore(Start::Recent)
        } else {
            town.join_from_the_beginning()
        };
        let tickets = Vec::from_iter((0..300).map(|number| {
            if number == 150 {
                let server = town.server_of(player);
                (town.houses[server].censors, town.houses[server].is_down) = (true, dies);
            }
            town.run(0.04);
            publish(&mut town, player, number, None)
        }));
        town.run(1.0);
        assert_accepted_once(&town, player, &tickets);
    }
}

#[test]
fn a_burst_far_over_a_clients_share_is_delivered_in_order() {
    let mut town = Town::of(2);
    let player = town.join_from_the_beginning();
    let tickets = Vec::from_iter((0..4000).map(|it| publish(&mut town, player, it, None)));
    town.run(20.0);
    assert_accepted_once(&town, player, &tickets);
}

#[test]
fn a_retry_with_its_key_from_another_run_makes_no_second_event() {
    let mut town = Town::of(2);
    let config = town.config(Start::Recent);
    let answers = [0, 0, 1].map(|number| {
        let player = town.join(config.clone());
        let ticket = publish(&mut town, player, number, Some(b"key"));
        town.run(3.0);
        town.players[player].answers[&ticket].unwrap().map(|it| it.id)
    });
    let [event] = &town.events_of_ore()[..] else { panic!() };
    assert_eq!(answers, [Ok(event.id), Ok(event.id), Err(Refused::KeyReused)]);
    assert_eq!(event.id.broadcaster, config.identity.id());
}

#[test]
fn a_call_is_refused_only_once_no_copy_can_be_delivered_and_is_unknown_if_the_world_stops() {
    let mut town = Town::of(1);
    let player = town.join_from_the_beginning();
    town.houses[0].censors = true;
    let dropped = publish(&mut town, player, 0, None);
    town.run(25.0);
    assert!(matches!(town.players[player].answers[&dropped], Some(Err(Refused::Busy { .. }))));
    town.houses[0].is_down = true;
    let stranded = publish(&mut town, player, 1, None);
    town.run(31.0);
    assert_eq!(town.players[player].answers[&stranded], None);
}

#[test]
fn a_client_is_told_at_once_what_it_cannot_publish() {
    let mut town = Town::of(1);
    let (of_ore, member) = (town.join_for_ore(Start::Recent), crate::town::identity(0));
    let taken = town.players[of_ore].client.publish(town.now, "no topic".into(), None);
    assert_eq!(taken, Err(NotTaken::OtherTopic));
    let twin = town.join(Config { identity: member, ..town.config(Start::Recent) });
    let ticket = publish(&mut town, twin, 0, None);
    town.run(1.5);
    let void = murmuration_chain::client_event::Void::Member;
    assert_eq!(town.players[twin].answers[&ticket], Some(Err(Refused::Client(void))));
}

/// Two members that are leaving do the same, for a few seconds (journal 1882).
#[test]
fn a_call_goes_to_a_third_gateway_if_both_serve_the_stream_and_carry_nothing() {
    let mut town = Town::of(4);
    let player = town.join_for_ore(Start::Recent);
    town.chatter(15.0, 40);
    town.houses.iter_mut().for_each(|it| it.censors = it.gateway.stats().connections > 0);
    assert_eq!(town.houses.iter().filter(|it| it.censors).count(), 2);
    let post = Post { topic: ore(), payload: "a bid".into() };
    let ticket = town.players[player].client.publish(town.now, post, None).unwrap();
    town.chatter(15.0, 40);
    let answer = town.players[player].answers.get(&ticket);
    assert!(matches!(answer, Some(Some(Ok(_)))), "it has tried no third gateway");
}
