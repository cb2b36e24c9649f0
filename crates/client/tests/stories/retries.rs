//! A call makes at most one event, after the earlier calls' events, and a refusal is true.

use std::collections::BTreeMap;

use murmuration_chain::client_event::{ClientEvent, Key, LIFE_ROUNDS, Terms, Void};
use murmuration_chain::clients::ROOM;
use murmuration_chain::recovery::OwnerCommand;
use murmuration_chain::topics::Topics;
use murmuration_chain::types::rng::Rng;
use murmuration_chain::types::*;
use murmuration_client::{Config, Pass, Start};

use crate::town::{Player, Town, identity, ore, owner};

fn visit(town: &mut Town, has_topics: bool) -> usize {
    let topics = Topics::new(ore()).ok().filter(|_| has_topics);
    let player = town.join(Config { identity: identity(7), topics, ..town.config(Start::Recent) });
    town.run_until(|it| it.players[player].client.status().phase == Phase::Live);
    player
}

/// An event whose text is also its key, if it has one.
fn publish(town: &mut Town, player: usize, text: &str, has_key: bool) -> Ticket {
    let post = Post { topic: ore(), payload: text.to_owned().into() };
    town.players[player].client.publish(town.now, post, has_key.then_some(text.as_bytes())).unwrap()
}

fn copies_of(town: &Town, text: &str) -> Vec<Position> {
    town.houses[0].events.iter().filter(|it| it.payload == text).map(|it| it.position).collect()
}

/// Returns how many events it has compared for their order.
fn call_at_random(seed: u64) -> usize {
    let (mut town, mut rng) = (Town::of(2), Rng::with_seed(seed));
    let mut player = visit(&mut town, seed % 2 == 1);
    let (mut calls, mut keys) = (Vec::new(), Vec::<String>::new());
    for number in 0..300 {
        match rng.usize(..100) {
            0 => {
                town.players[player].is_asleep = true;
                player = visit(&mut town, seed % 2 == 1);
            }
            1 => {
                town.houses.iter_mut().for_each(|it| it.is_down = true);
                town.run([2.0, 29.0][rng.usize(..2)]);
                town.houses.iter_mut().for_each(|it| it.is_down = false);
            }
            2..6 => town.houses.iter_mut().for_each(|it| it.drops_one_in = rng.usize(..8)),
            6..16 => town.run([0.05, 0.4, 4.0][rng.usize(..3)]),
            _ => {}
        }
        let old = rng.choice(&keys[keys.len().saturating_sub([3, 300][number % 2])..]).cloned();
        let old = old.filter(|_| rng.usize(..4) == 0);
        let (is_retry, text) = (old.is_some(), old.unwrap_or(number.to_string()));
        let has_key = is_retry || rng.bool();
        keys.extend((has_key && !is_retry).then(|| text.clone()));
        calls.push((player, publish(&mut town, player, &text, has_key), text));
    }
    town.houses.iter_mut().for_each(|it| it.drops_one_in = 0);
    town.run(45.0);

    let (mut last, mut accepted) = (BTreeMap::new(), 0);
    for (index, (player, ticket, text)) in calls.iter().enumerate() {
        let (copies, case) = (copies_of(&town, text), format!("seed {seed}, call {index}"));
        let is_alike = |it: &(usize, Ticket, String)| it.2 == *text;
        let is_retried = calls[index + 1..].iter().any(is_alike);
        assert!(copies.len() <= 1, "{case} is doubled");
        let Player { answers, is_asleep, .. } = &town.players[*player];
        assert!(*is_asleep || answers.contains_key(ticket), "{case} has no answer");
        match answers.get(ticket).copied().flatten() {
            Some(Ok(receipt)) => assert_eq!(copies, [receipt.position], "{case}"),
            Some(Err(_)) => assert!(copies.is_empty() || is_retried, "{case} was refused"),
            None => {}
        }
        if let ([position], false) =
            (&copies[..], is_retried || calls[..index].iter().any(is_alike))
        {
            assert!(last.insert(player, *position) < Some(*position), "{case} has overtaken");
            accepted += 1;
        }
    }
    accepted
}

#[test]
fn new_events_keep_their_order_and_no_refused_one_is_delivered_whatever_is_retried_or_dropped() {
    assert!((0..40).map(call_at_random).sum::<usize>() > 2000);
}

#[test]
fn a_retry_gets_the_first_calls_receipt() {
    for has_topics in [false, true] {
        let mut town = Town::of(1);
        let player = visit(&mut town, has_topics);
        let [first, retry] = [(); 2].map(|()| {
            let ticket = publish(&mut town, player, "pay", true);
            town.run(2.0);
            town.players[player].answers.get(&ticket).copied().flatten()
        });
        assert!(first == retry && first.unwrap().unwrap().place.checksum.is_some(), "{retry:?}");
    }
}

#[test]
fn a_retry_makes_no_second_event_after_more_keys_than_the_world_remembers() {
    let mut town = Town::of(1);
    (town.houses[0].budget, town.near) = (1 << 30, Some(0));
    let player = visit(&mut town, true);
    let since = town.players[player].client.status().round;
    publish(&mut town, player, "pay", true);
    for batch in 0..(ROOM + ROOM / 8) / 1024 {
        let calls = (0..1024).map(|it| publish(&mut town, player, &format!("{batch}.{it}"), true));
        let last = calls.max().unwrap();
        town.run_until(|it| it.players[player].answers.contains_key(&last));
    }
    assert_eq!(town.houses[0].events.len(), 1 + ROOM + ROOM / 8);
    publish(&mut town, player, "pay", true);
    for has_topics in [false, true] {
        let later = visit(&mut town, has_topics);
        town.players[later].client.recall_key(b"pay", since);
        publish(&mut town, later, "pay", true);
    }
    town.run(31.0);
    assert_eq!(copies_of(&town, "pay"), [Position(1)]);
    assert!(town.players.iter().all(|it| it.answers.values().next_back() == Some(&None)));
}

#[test]
fn a_young_call_outlasts_an_old_one_and_is_delivered_after_it() {
    let mut town = Town::of(1);
    let player = visit(&mut town, false);
    town.houses[0].is_down = true;
    let old = publish(&mut town, player, "old", false);
    town.run(29.0);
    let young = publish(&mut town, player, "young", true);
    town.run(4.0);
    assert_eq!(town.players[player].answers, [(old, None)].into());
    town.houses[0].is_down = false;
    town.run(20.0);
    let receipt = town.players[player].answers[&young].unwrap().unwrap();
    assert!(copies_of(&town, "old").iter().all(|&it| it < receipt.position));
}

#[test]
fn a_client_that_has_ended_or_is_full_refuses_no_call_that_may_be_a_retry() {
    let mut town = Town::of(1);
    let (full, mut stranger) = (visit(&mut town, false), town.config(Start::Recent));
    stranger.link.pass = Pass::of(&[2; 32]);
    let ended = town.join(stranger);
    town.run(2.0);
    for player in [full, ended] {
        while town.players[player].client.publish(town.now, vec![0; 16_000].into(), None).is_ok() {}
        let ticket = publish(&mut town, player, "pay", true);
        town.run(0.01);
        assert_eq!(town.players[player].answers[&ticket], None);
    }
}

#[test]
fn an_event_whose_key_the_world_has_forgotten_answers_no_new_call() {
    let mut town = Town::of(1);
    for text in ["old", "new"] {
        let player = visit(&mut town, true);
        town.houses[0].censors = true;
        for key in 0..14 {
            let post = Post { topic: ore(), payload: text.into() };
            town.players[player].client.publish(town.now, post, Some(&[key])).unwrap();
        }
        town.run(0.1);
        town.players[player].client.restart(town.now, Start::After(Position(0).into()));
        town.run(2.5);
        town.houses[0].censors = false;
        town.run(20.0);
        let receipts =
            town.players[player].answers.values().map(|it| it.unwrap().unwrap().position);
        assert_eq!((receipts.len(), Vec::from_iter(receipts)), (14, copies_of(&town, text)));
        town.players[player].is_asleep = true;
        town.run(660.0);
    }
}

#[test]
fn a_retry_from_another_visit_makes_no_second_event_once_strangers_have_used_many_keys() {
    retry_after_many_keys(Town::of(1));
}

#[test]
fn in_ledger_version_1_a_call_with_a_key_makes_no_event_and_ends_as_unknown() {
    let mut town = Town::in_version_1();
    let player = town.join(town.config(Start::Recent));
    let tickets = [None, Some(&b"key"[..])]
        .map(|key| town.players[player].client.publish(town.now, "once".into(), key).unwrap());
    town.run(35.0);
    let [plain, keyed] = tickets.map(|it| town.players[player].answers[&it]);
    assert!(matches!((plain, keyed), (Some(Ok(_)), None)), "{plain:?}, {keyed:?}");
    assert_eq!(town.houses[0].events.len(), 1);
}

fn retry_after_many_keys(mut town: Town) {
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

#[test]
fn no_call_overtakes_another_if_a_second_tab_uses_the_key_between_them_at_the_same_time() {
    share_a_key_between_tabs(Town::of(1));
}

fn share_a_key_between_tabs(mut town: Town) {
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
fn a_retry_at_a_later_visit_gets_the_first_place() {
    retry_at_a_later_visit(Town::of(1));
}

fn retry_at_a_later_visit(mut town: Town) {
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

fn set_read_only(town: &mut Town, clients_read_only: bool) {
    let peer = &mut town.houses[0].peer;
    let revision = peer.settings().revision + 1;
    let settings = Settings { revision, clients_read_only, ..peer.settings() };
    let amendment = Amendment::sign(&town.world, &owner(), settings, Date(town.now.0 / 1000));
    peer.enact(town.now, &OwnerCommand::Amend(amendment)).unwrap();
    town.run(0.8);
}

#[test]
fn a_retry_is_not_refused_while_another_tabs_copy_can_be_delivered() {
    for age_s in [0.0, 10.0] {
        let mut town = Town::of(1);
        let [first, second] = [(); 2].map(|()| visit(&mut town, false));
        town.run(age_s);
        town.houses[0].censors = true;
        publish(&mut town, first, "pay", true);
        set_read_only(&mut town, true);
        let retry = publish(&mut town, second, "pay", true);
        town.run(0.2);
        set_read_only(&mut town, false);
        town.houses[0].censors = false;
        town.run(10.0);
        let answer = town.players[second].answers[&retry].map(|it| it.map(|it| it.position));
        assert_eq!(answer, Some(Ok(copies_of(&town, "pay")[0])));
    }
}

#[test]
fn calls_in_a_read_only_world_are_refused_together_once_no_earlier_copy_can_count() {
    let mut town = Town::of(1);
    let player = visit(&mut town, false);
    set_read_only(&mut town, true);
    for (has_keys, seconds) in [(false, 0.1), (true, 8.0)] {
        let calls = (0..100).map(|it| publish(&mut town, player, &it.to_string(), has_keys));
        let calls = Vec::from_iter(calls);
        town.run(seconds);
        let refusal = Some(Err(Refused::Client(Void::ReadOnly)));
        assert!(calls.iter().all(|it| town.players[player].answers[it] == refusal));
    }
}

#[test]
#[should_panic(expected = "it ends as unknown")]
fn known_issue_a_call_with_a_key_is_refused_in_a_read_only_world_of_slow_rounds() {
    let mut town = Town::of(0);
    town.world.round_ms = 1000;
    town.add_member();
    town.run(150.0);
    let player = visit(&mut town, false);
    set_read_only(&mut town, true);
    town.run(20.0);
    let [plain, keyed] = [false, true].map(|has_key| publish(&mut town, player, "pay", has_key));
    town.run(100.0);
    let answers = &town.players[player].answers;
    assert_eq!(answers[&plain], Some(Err(Refused::Client(Void::ReadOnly))));
    assert!(answers[&keyed].is_some(), "it ends as unknown");
}

/// The restored world would give the event a round before the one that the program has stored with the key.
#[test]
fn a_late_retry_makes_no_second_event_after_the_host_has_gone_back_to_a_backup() {
    let copies = |goes_back: bool, keeps_the_least: bool| {
        let mut town = Town::of(1);
        town.run(5.0);
        let backup = town.houses[0].log.clone();
        town.run(60.0);
        // The host dies under the first call.
        let first = visit(&mut town, false);
        let mut since = town.players[first].client.status().round;
        town.close_tabs();
        town.restore(if goes_back { backup } else { town.houses[0].log.clone() });
        for seconds in [660.0, 660.0, 0.0] {
            let later = visit(&mut town, false);
            let present = town.players[later].client.status().round;
            since = if keeps_the_least { since.min(present) } else { since };
            town.players[later].client.recall_key(b"pay", since);
            publish(&mut town, later, "pay", true);
            town.run(5.0);
            assert_eq!(copies_of(&town, "pay").is_empty(), present < since);
            town.close_tabs();
            town.run(seconds);
        }
        copies_of(&town, "pay").len()
    };
    assert_eq!([copies(false, false), copies(true, false), copies(true, true)], [1; 3]);
}
