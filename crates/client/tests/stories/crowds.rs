use std::net::IpAddr;

use murmuration_chain::types::*;
use murmuration_client::gateway::{MAX_CONNECTIONS, Output};
use murmuration_client::wire::{Frames, Hello, Reply, Request, frame};
use murmuration_client::{ConnectionId, Start};

use crate::town::{Town, identity, ore, pass};

/// Opens a connection by hand, and says hello.
fn greet(town: &mut Town, number: u64) -> ConnectionId {
    greet_from(town, number, [10, 1, 0, number as u8].into())
}

fn greet_from(town: &mut Town, number: u64, from: IpAddr) -> ConnectionId {
    let (id, gateway, mut frames) =
        (ConnectionId(1 << 32 | number), &mut town.houses[0].gateway, Frames::default());
    gateway.handle_open(town.now, id, from);
    while let Some(output) = gateway.poll_output() {
        if let Output::Send(to, bytes) = output
            && to == id
        {
            frames.push(&bytes);
        }
    }
    let Ok(Some(Reply::Challenge(_, challenge))) = frames.pop(100) else { panic!() };
    let hello = Hello::new(&pass(), &identity(2000 + number as usize), &challenge);
    gateway.handle_bytes(town.now, id, &frame(&Request::Hello(Box::new(hello), None)));
    id
}

#[test]
fn a_crowd_spreads_over_the_gateways_and_none_sends_more_than_its_budget() {
    let mut town = Town::of(4);
    town.houses.iter_mut().for_each(|it| it.budget = 150_000);
    town.chatter(10.0, 800);
    (0..24).for_each(|_| _ = town.join(town.config(Start::Recent)));
    town.chatter(30.0, 800);
    for house in &town.houses {
        let stats = house.gateway.stats();
        assert!(stats.followers > 0 && stats.bytes_sent < 30 * 150_000, "{stats:?}");
    }
    town.run(1.0);
    assert!(town.players.iter().all(|it| it.events() == town.houses[0].events));
}

#[test]
fn those_who_ask_for_all_history_without_end_delay_no_follower() {
    let mut town = Town::of(1);
    town.houses[0].budget = 200_000;
    let player = town.join_from_the_beginning();
    town.chatter(10.0, 8000);
    town.chatter(20.0, 10);
    let hogs = Vec::from_iter((0..20).map(|it| greet(&mut town, it)));
    let before = town.houses[0].gateway.stats().bytes_sent;
    for _ in 0..100 {
        for (&id, request) in hogs
            .iter()
            .flat_map(|it| [(it, Request::Ack(u64::MAX)), (it, Request::Follow(Round(170)))])
        {
            town.houses[0].gateway.handle_bytes(town.now, id, &frame(&request));
        }
        town.chatter(0.1, 10);
        assert!(town.players[player].events().len() + 3 >= town.houses[0].events.len());
    }
    let sent = town.houses[0].gateway.stats().bytes_sent - before;
    assert!((1_000_000..2_000_000).contains(&sent), "{sent}");
}

#[test]
fn connections_are_bounded_and_the_silent_and_the_noisy_are_dropped() {
    let mut town = Town::of(1);
    let open = |town: &mut Town, numbers: std::ops::Range<u32>, address: fn(u32) -> u32| {
        for it in numbers {
            town.houses[0].gateway.handle_open(
                town.now,
                ConnectionId(it.into()),
                address(it).to_be_bytes().into(),
            );
        }
        town.houses[0].gateway.stats().connections
    };
    assert_eq!(open(&mut town, 0..100, |_| 1), 64);
    assert_eq!(open(&mut town, 100..3000, |it| it), MAX_CONNECTIONS);
    town.run(6.0);
    let noisy = greet(&mut town, 0);
    assert_eq!(town.houses[0].gateway.stats().connections, 1);
    town.houses[0].gateway.handle_bytes(town.now, noisy, &frame(&Request::Ack(0)).repeat(10_000));
    assert_eq!(town.houses[0].gateway.stats().connections, 0);
}

#[test]
fn a_stranger_who_holds_every_connection_or_the_whole_budget_gives_way_to_a_player() {
    let of_32: fn(u64) -> IpAddr = |it| [10, 1, 0, (it % 32) as u8].into();
    let of_one_subscriber: fn(u64) -> IpAddr =
        |it| [0x2001, 0xdb8, 0, it as u16, 0, 0, 0, 1].into();
    for (count, address, budget) in [
        (MAX_CONNECTIONS, of_32, 1 << 24),
        (MAX_CONNECTIONS, of_one_subscriber, 1 << 24),
        (64, of_one_subscriber, 200_000),
    ] {
        let mut town = Town::of(1);
        town.houses[0].budget = budget;
        town.chatter(10.0, 400);
        let follow = frame(&Request::Follow(town.houses[0].peer.status(town.now).round));
        for number in 0..count as u64 {
            let id = greet_from(&mut town, number, address(number));
            if count < MAX_CONNECTIONS {
                town.houses[0].gateway.handle_bytes(town.now, id, &follow);
            }
        }
        let stats = town.houses[0].gateway.stats();
        assert!(stats.connections == MAX_CONNECTIONS || stats.turned_away > 0);
        let player = town.join_from_the_beginning();
        town.chatter(8.0, 400);
        town.run(1.0);
        assert!(town.players[player].events() == town.houses[0].events, "{count}, {}", address(0));
    }
}

#[test]
fn clients_settle_on_the_nearest_gateway_and_miss_nothing_on_the_way() {
    let mut town = Town::of(8);
    town.near = Some(5);
    let (whole, of_ore) =
        (town.join_from_the_beginning(), town.join_for_ore(Start::After(Position(0).into())));
    town.chatter(10.0, 10);
    town.run(1.0);
    assert_eq!([town.server_of(whole), town.server_of(of_ore)], [5, 5]);
    assert_eq!(town.players[whole].events(), town.houses[0].events);
    assert_eq!(town.players[of_ore].events(), town.events_of_ore());
}

#[test]
fn a_stranger_who_connects_again_and_again_delays_no_client() {
    let mut town = Town::of(1);
    town.houses[0].budget = 125_000;
    let player = town.join_from_the_beginning();
    town.run(2.0);
    let mut ids = (1 << 20..).map(ConnectionId);
    for _ in 0..100 {
        for id in ids.by_ref().take(1000) {
            town.houses[0].gateway.handle_open(town.now, id, [10, 9, 9, 9].into());
            town.houses[0].gateway.handle_closed(id);
        }
        town.chatter(0.1, 10);
    }
    town.run(1.0);
    assert_eq!(town.players[player].events().len(), 100);
}

#[test]
fn clients_that_fill_a_world_leave_their_gateway_a_quarter_for_its_own_game() {
    let mut town = Town::of(0);
    (town.world.capacity_bytes_per_s, town.world.publisher_bytes_per_s) = (200_000, 200_000);
    town.add_member();
    town.run(10.0);
    town.houses[0].budget = 1 << 30;
    (0..12).for_each(|_| _ = town.join_for_ore(Start::Recent));
    let (post, mut refused) = (Post { topic: ore(), payload: vec![0; 16_000].into() }, 0);
    for step in 0..750 {
        for player in town.players.iter_mut().filter(|_| step % 15 == 0) {
            player.client.publish(town.now, post.clone(), None).unwrap();
        }
        let own = town.houses[0].peer.publish(town.now, vec![0; 1000].into(), None, false);
        refused += usize::from(own.is_err());
        town.run(0.035);
    }
    town.run(2.0);
    let (of_clients, all) = (town.events_of_ore().len(), town.houses[0].events.len());
    assert_eq!((refused, all - of_clients), (0, 750));
    assert!((100..350).contains(&of_clients), "{of_clients}");
}
