//! The rows of `docs/known-issues.md` that concern clients. Journals 1361, 1480 and 1880 have the reasons.

use std::cell::Cell;
use std::rc::Rc;

use murmuration_chain::client_event::{ClientEvent, Key, LIFE_ROUNDS, Terms};
use murmuration_chain::clients::ROOM;
use murmuration_chain::params::PACKET_OVERHEAD_BYTES;
use murmuration_chain::topics::Topics;
use murmuration_chain::types::*;
use murmuration_client::wire::{Reply, frame};
use murmuration_client::{Bookmark, Config, Start};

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

/// The kbit and the signed heads that a client is sent in a second, if so many topics have a hundredth of 2,000 events.
fn cost_of_a_hundredth(topics: u32) -> (usize, usize) {
    let (mut town, name) = (Town::of(1), |it: u32| it.to_string().parse::<Topic>().unwrap());
    let own = Topics::new((0..topics).map(name)).ok();
    let player = town.join(Config { topics: own, ..town.config(Start::Recent) });
    town.run(5.0);
    let (sent, mut rng) = (Rc::new(Cell::new((0, 0))), rng::Rng::with_seed(1));
    let meter = sent.clone();
    town.houses[0].lie = Some(Box::new(move |it| {
        let ((bytes, heads), is_head) = (meter.get(), matches!(it, Reply::SignedHead(_)));
        meter.set((bytes + frame(&it).len() + PACKET_OVERHEAD_BYTES, heads + usize::from(is_head)));
        Some(it)
    }));
    for _ in 0..50 {
        for _ in 0..200 {
            let post = Post::new(&name(rng.u32(..100 * topics)), vec![0; 100]);
            town.houses[0].peer.publish(town.now, post, None, false).unwrap();
        }
        town.run(0.1);
    }
    let (bytes, heads) = sent.get();
    town.run(1.0);
    assert_eq!(town.houses[0].events.len(), 10_000);
    assert!((70..130).contains(&town.players[player].events().len()));
    (bytes / 125 / 5, heads.div_ceil(5))
}

#[test]
fn a_hundredth_of_the_events_in_a_few_topics_takes_under_100_kbit_s() {
    for topics in 1..=5 {
        let (kbit_s, _) = cost_of_a_hundredth(topics);
        assert!(kbit_s <= 100, "{topics} topics take {kbit_s} kbit/s");
    }
}

#[test]
#[should_panic(expected = "ten topics take")]
fn known_issue_a_hundredth_of_the_events_in_ten_topics_takes_over_100_kbit_s() {
    let (kbit_s, _) = cost_of_a_hundredth(10);
    assert!(kbit_s <= 100, "ten topics take {kbit_s} kbit/s");
}

/// On a slow machine each head has cost Chromium 20 ms, so five are a tenth of a core.
#[test]
#[should_panic(expected = "heads a second")]
fn known_issue_a_page_of_a_busy_topic_checks_too_many_heads_for_a_slow_machine() {
    let (_, heads) = cost_of_a_hundredth(1);
    assert!(heads <= 5, "it checks {heads} heads a second");
}

#[test]
#[should_panic(expected = "the last call has overtaken the first")]
fn known_issue_a_call_overtakes_another_if_a_second_tab_uses_the_key_between_them_at_the_same_time()
{
    let mut town = Town::of(1);
    let config = town.config(Start::Recent);
    let tabs = [town.join(config.clone()), town.join(config)];
    town.run(12.0);
    let key = Some(&b"key"[..]);
    for (tab, text, key) in
        [(0, "first", None), (0, "both", key), (1, "both", key), (0, "last", None)]
    {
        town.houses[0].censors = text == "first";
        town.players[tabs[tab]].client.publish(town.now, text.into(), key).unwrap();
        town.run(if text == "first" { 0.2 } else { 0.01 });
    }
    town.run(10.0);
    let texts = Vec::from_iter(town.houses[0].events.iter().map(|it| it.payload.clone()));
    assert_eq!(texts.len(), 3);
    assert!(texts[2] == "last", "the last call has overtaken the first");
}

#[test]
#[should_panic(expected = "the retry has another place")]
fn known_issue_a_retry_at_a_later_visit_gets_a_place_with_no_checksum() {
    let mut town = Town::of(1);
    let places = [(); 2].map(|()| {
        let player = town.join(Config { identity: identity(7), ..town.config(Start::Recent) });
        let client = &mut town.players[player].client;
        let ticket = client.publish(town.now, "once".into(), Some(b"key")).unwrap();
        town.chatter(20.0, 16_000);
        town.players[player].answers[&ticket].unwrap().unwrap().place
    });
    assert_eq!(places[0].position, places[1].position);
    assert!(places[0] == places[1], "the retry has another place");
}

/// A member refuses such a place as `checksum_needed`.
#[test]
#[should_panic(expected = "it reads on in another run")]
fn known_issue_a_client_serves_a_place_with_no_checksum_after_a_restored_backup() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    town.chatter(1.0, 10);
    town.restore(backup);
    town.chatter(3.0, 20);
    let player = town.join_for_ore(Start::After(Bookmark::new(Position(5), HistoryId(0))));
    town.run(8.0);
    assert!(town.players[player].events().is_empty(), "it reads on in another run");
}

/// It cannot tell that from a gateway that is behind. It is told once an event comes.
#[test]
#[should_panic(expected = "its clock stands still")]
fn known_issue_a_restore_that_loses_only_empty_rounds_stops_a_clients_clock() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    let player = town.join_for_ore(Start::Recent);
    town.players[player].client.heed_time();
    town.run(50.0);
    let before = town.players[player].client.status().time;
    town.restore(backup);
    town.run(30.0);
    let player = &town.players[player];
    let goes_on = player.client.status().time.as_secs() > before.as_secs() + 2;
    assert!(player.ended.is_some() || goes_on, "its clock stands still");
}
