//! The rows of `docs/known-issues.md` that concern clients. Journal 1480 has the reasons.

use murmuration_chain::client_event::{ClientEvent, Key, LIFE_ROUNDS, Terms};
use murmuration_chain::clients::ROOM;
use murmuration_chain::types::*;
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

#[test]
#[should_panic(expected = "a retry within ten minutes made 2 events")]
fn known_issue_a_retry_from_another_visit_doubles_an_event_once_strangers_have_used_many_keys() {
    let mut town = Town::of(1);
    let post = |text: &'static str| Post { topic: None, payload: text.into() };
    let visit = |town: &mut Town| {
        let player = town.join(Config { identity: identity(7), ..town.config(Start::Recent) });
        town.players[player].client.publish(town.now, post("once"), Some(b"key")).unwrap();
        town.run(5.0);
        town.close_tabs();
    };
    town.houses[0].budget = 1 << 30;
    visit(&mut town);
    let (strangers, mut keys) = (Vec::from_iter((2000..2200).map(identity)), 0..);
    while town.houses[0].events.len() < ROOM + ROOM / 8 && town.now < Time(300_000_000) {
        let peer = &mut town.houses[0].peer;
        let (scope, history, from) = peer.clients_view().unwrap();
        for (stranger, key) in strangers.iter().zip(keys.by_ref().map(Key::Chosen)) {
            let terms = Terms { history, key, follows: None, from, until: from + LIFE_ROUNDS };
            _ = peer.carry(town.now, ClientEvent::sign(&scope, stranger, terms, post("")));
        }
        town.run(0.1);
    }
    visit(&mut town);
    let count = town.houses[0].events.iter().filter(|it| it.payload == "once").count();
    assert!(count == 1, "a retry within ten minutes made {count} events");
}
