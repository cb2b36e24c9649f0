//! After a recovery or a restored backup, a client has what a new one would have, or is told what was given up.

use murmuration_chain::topics::Topics;
use murmuration_chain::types::rng::Rng;
use murmuration_chain::types::*;
use murmuration_client::wire::{Object, Reply};
use murmuration_client::{Bookmark, Config, Delivery, Ended, Item, Link, Start};

use crate::town::{Player, Town, identity, ore};

fn event_items(player: &Player) -> Vec<Item> {
    let items = player.items.iter().map(|it| it.1.clone());
    items.filter(|it| matches!(it.delivery, Delivery::Event(_))).collect()
}

fn say(town: &mut Town, topic: &str, text: &str) {
    let post = Post { topic: topic.parse().ok(), payload: text.to_owned().into() };
    let house = town.houses.iter_mut().find(|it| !it.is_down).unwrap();
    house.peer.publish(town.now, post, None, false).unwrap();
}

/// A few rounds of events, in the topic, in another and in none. Large ones bring a checkpoint.
fn babble(town: &mut Town, rng: &mut Rng) {
    let (rounds, bytes) = [(0, 0), (rng.usize(1..6), 0), (40, 16_000)][rng.usize(..3)];
    for _ in 0..rounds {
        for _ in 0..rng.usize(1..4) {
            let text = rng.u64(..).to_string() + &" ".repeat(bytes);
            say(town, ["ore", "wool", ""][rng.usize(..3)], &text);
        }
        town.run(0.3);
    }
    town.run([0.5, 2.0, 12.0][rng.usize(..3)]);
}

fn assert_can_publish(town: &mut Town, players: &[usize], case: &str) {
    let tickets = Vec::from_iter(players.iter().map(|&it| {
        let player = &mut town.players[it];
        if player.ended.take().is_some() {
            player.client.restart(town.now, Start::Recent);
        }
        let post = Post { topic: ore(), payload: "a bid".into() };
        player.client.publish(town.now, post, None).unwrap()
    }));
    town.run(12.0);
    for (&player, ticket) in players.iter().zip(tickets) {
        let Player { answers, client, .. } = &town.players[player];
        let (answer, status) = (answers.get(&ticket), client.status());
        assert!(matches!(answer, Some(Some(Ok(_)))), "{case}, {player}: {answer:?}, {status:?}");
    }
}

fn go_back_at_random(seed: u64) {
    let (mut rng, is_recovery) = (Rng::with_seed(seed), seed.is_multiple_of(2));
    let mut town = Town::of(if is_recovery { 3 } else { 1 });
    let topics_of = |player: usize| Topics::new(ore()).ok().filter(|_| player % 2 == 1);
    let beginning = Start::After(Bookmark::default());
    for player in 0..4 {
        town.join(Config { topics: topics_of(player), ..town.config(beginning) });
    }
    town.players[..2].iter_mut().for_each(|it| it.client.ignore_time());
    town.houses.iter_mut().for_each(|it| it.budget = 1 << 30);
    town.run(4.0);
    babble(&mut town, &mut rng);
    let backup = town.houses[0].log.clone();
    town.houses[0].is_down = is_recovery;
    babble(&mut town, &mut rng);
    town.run([0.0, 30.0][rng.usize(..2)]);
    let saved = [0, 1].map(|it| {
        let player = &town.players[it];
        (player.client.link(), player.client.status().place, event_items(player))
    });
    let old_run = town.houses.last().unwrap().events.clone();
    if is_recovery {
        town.recover();
    } else {
        town.restore(backup);
    }
    town.houses[0].budget = 1 << 30;
    babble(&mut town, &mut rng);
    // Players 4 and 5 go on from what the first two have saved, and the next two have only their links.
    for has_place in [true, false] {
        for (player, (link, place, _)) in saved.clone().into_iter().enumerate() {
            let start = if has_place { Start::After(place) } else { beginning };
            town.join(Config { link, topics: topics_of(player), ..town.config(start) });
        }
    }
    while town.houses[0].events.len() <= old_run.len() {
        babble(&mut town, &mut rng);
    }
    say(&mut town, "ore", "the last");
    let fresh =
        [0, 1].map(|it| town.join(Config { topics: topics_of(it), ..town.config(beginning) }));
    town.run(20.0);

    let lost_no_event = town.houses[0].events.starts_with(&old_run);
    assert_eq!(town.players[fresh[0]].events(), town.houses[0].events, "seed {seed}");
    for (index, player) in town.players[..8].iter().enumerate() {
        let earlier = if matches!(index, 4 | 5) { &saved[index % 2].2[..] } else { &[] };
        let own = [earlier, &event_items(player)].concat();
        let case = format!("seed {seed}, player {index}: {:?}", player.client.status());
        let heeds_time = matches!(index, 2 | 3);
        match player.ended {
            None => assert!(own == event_items(&town.players[fresh[index % 2]]), "{case}"),
            Some(Ended::GivenUp(_)) => {
                assert!(player.events().iter().all(|it| old_run.contains(it)), "{case}");
                assert!(heeds_time || !lost_no_event, "{case}");
                assert!(index < 6, "{case}");
            }
            Some(_) => panic!("{case}"),
        }
        assert!(!heeds_time || player.items.is_sorted_by_key(|it| it.1.time), "{case}");
    }
    assert_can_publish(&mut town, &Vec::from_iter(0..8), &format!("seed {seed}"));
}

#[test]
fn open_and_returning_clients_match_a_new_one_or_are_told_after_any_recovery() {
    (0..40).step_by(2).for_each(go_back_at_random);
}

#[test]
fn open_and_returning_clients_match_a_new_one_or_are_told_after_any_restored_backup() {
    (1..60).step_by(2).for_each(go_back_at_random);
}

#[test]
fn a_game_that_acts_on_the_time_is_told_of_given_up_empty_rounds_before_any_event_follows() {
    let mut town = Town::of(3);
    let players = [town.join_from_the_beginning(), town.join_for_ore(Start::Recent)];
    town.chatter(3.0, 10);
    town.run(2.0);
    town.houses[0].is_down = true;
    town.run(100.0);
    town.recover();
    assert_eq!(players.map(|it| town.players[it].ended), [Some(Ended::GivenUp(Position(30))); 2]);
    assert_can_publish(&mut town, &players, "after a restart");
}

#[test]
fn a_client_far_ahead_of_a_restored_world_is_told_before_that_has_caught_up() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    town.chatter(15.0, 16_000);
    town.chatter(60.0, 10);
    let players = [town.join(town.config(Start::Recent)), town.join_for_ore(Start::Recent)];
    town.run(8.0);
    town.restore(backup);
    town.run(25.0);
    assert_eq!(players.map(|it| town.players[it].ended), [Some(Ended::GivenUp(Position(0))); 2]);
}

#[test]
fn a_client_of_a_topic_tells_a_true_place_from_a_false_one_in_any_round() {
    let mut town = Town::of(1);
    let whole = town.join_from_the_beginning();
    for round in [&["ore"][..], &[""], &["wool", "ore"], &["", "wool"], &["ore"], &["", ""]] {
        round.iter().for_each(|topic| say(&mut town, topic, "a bid"));
        town.run(1.0);
    }
    for place in event_items(&town.players[whole]).into_iter().map(|it| it.place) {
        let other = Bookmark { checksum: place.checksum.map(|it| it ^ 2), ..place };
        let [good, bad] = [place, other].map(|it| town.join_for_ore(Start::After(it)));
        town.run(6.0);
        let mut later = town.events_of_ore();
        later.retain(|it| it.position > place.position);
        let [good, bad] = [good, bad].map(|it| &town.players[it]);
        assert_eq!((good.events(), good.client.status().phase), (later, Phase::Live), "{place}");
        assert_eq!((bad.items.len(), bad.ended), (0, Some(Ended::GivenUp(Position(0)))), "{place}");
    }
    assert_eq!(town.houses[0].gateway.stats().of_topics, 9);
}

#[test]
fn a_client_that_starts_at_a_checkpoint_hands_out_the_place_of_the_event_before_it() {
    let mut town = Town::of(1);
    let whole = town.join_from_the_beginning();
    town.chatter(1.0, 10);
    town.run(420.0);
    let checkpoint = town.houses[0].peer.status(town.now).checkpoint.unwrap();
    let recent = town.join(town.config(Start::Recent));
    // A member that lacks the event's checksum makes this one.
    let checksum = Some(murmuration_client::stream::bookmark::checksum_of_checkpoint(checkpoint));
    let place = town.players[whole].client.status().place;
    let of_ore = town.join_for_ore(Start::After(Bookmark { checksum, ..place }));
    town.run(8.0);
    assert_eq!(checkpoint.position, place.position);
    for status in [recent, of_ore].map(|it| town.players[it].client.status()) {
        assert_eq!((status.place, status.phase), (place, Phase::Live));
    }
}

#[test]
fn a_history_or_trustees_that_no_gateway_knows_end_a_client() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    town.add_member();
    town.run(30.0);
    let lost = Config { topics: Topics::new(ore()).ok(), ..town.config(Start::Recent) };
    town.houses[1].is_down = true;
    town.restore(backup);
    let start = Start::After(Bookmark::new(Position(1), HistoryId(77)));
    let players = [town.join(town.config(start)), town.join_for_ore(start), town.join(lost)];
    town.run(16.0);
    assert!(town.players[..2].iter().all(|it| it.ended.is_some()));
    // Until the world has passed the round of those trustees, its gateway may only be behind.
    town.run(40.0);
    assert_eq!(players.map(|it| town.players[it].ended), [Some(Ended::UnknownHistory); 3]);
}

#[test]
fn a_client_outwaits_a_gateway_that_is_cut_off_and_gives_nothing_up() {
    let mut town = Town::of(3);
    // No member reaches it any more, and it has no room for clients yet.
    (town.houses[2].is_cut_off, town.houses[2].budget) = (true, 0);
    let players = [None, Topics::new(ore()).ok()].map(|topics| {
        let mut config = Config { topics, ..town.config(Start::After(Bookmark::default())) };
        config.link.gateways.extend(town.link(2).gateways);
        town.join(config)
    });
    town.chatter(40.0, 4000);
    town.houses[2].budget = 1 << 20;
    town.houses[..2].iter_mut().for_each(|it| it.lie = Some(Box::new(|_| None)));
    town.chatter(30.0, 10);
    town.houses.iter_mut().for_each(|it| it.lie = None);
    town.run(20.0);
    assert!(town.players[players[0]].events() == town.houses[0].events);
    assert!(town.players[players[1]].events() == town.events_of_ore());
    assert!(town.players.iter().all(|it| it.ended.is_none() && it.gaps().is_empty()));
}

#[test]
fn a_link_with_a_lost_checkpoint_leads_into_a_world_that_has_only_its_first() {
    for members in [1, 3] {
        let mut town = Town::of(members);
        let backup = town.houses[0].log.clone();
        town.houses[0].is_down = members > 1;
        town.chatter(30.0, 16_000);
        let mut link = town.link(members - 1);
        (link.gateways, link.history) = (town.link(0).gateways, Some(HistoryId(0)));
        assert!(link.checkpoint.unwrap().round > Round(0));
        if members > 1 {
            town.recover();
        } else {
            town.restore(backup);
        }
        town.chatter(2.0, 10);
        for topics in [None, Topics::new(ore()).ok()] {
            for start in [Start::Snapshot(Position(0)), Start::Recent] {
                town.join(Config {
                    link: link.clone(),
                    topics: topics.clone(),
                    ..town.config(start)
                });
            }
        }
        assert_can_publish(&mut town, &[0, 1, 2, 3], &format!("{members} members"));
        assert_eq!(town.players[0].events(), town.houses[0].events);
        assert_eq!(town.players[2].events(), town.events_of_ore());
    }
}

#[test]
fn a_client_of_quiet_topics_that_reconnects_goes_back_only_to_the_last_checkpoint() {
    let mut town = Town::of(1);
    let player = town.join_for_ore(Start::Recent);
    town.run(4.0);
    for _ in 0..300 {
        say(&mut town, "", &" ".repeat(16_000));
        town.run(0.1);
    }
    town.run(15.0);
    let last = town.houses[0].peer.status(town.now).checkpoint.unwrap().round;
    town.houses[0].lie = Some(Box::new(|_| None));
    town.run(6.0);
    town.houses[0].lie = Some(Box::new(move |reply| {
        assert!(!matches!(reply, Reply::Object(Object::Tip(round), _) if round < last));
        Some(reply)
    }));
    assert_can_publish(&mut town, &[player], "after the silence");
    assert_eq!(town.players[player].gaps(), []);
}

#[test]
fn a_new_client_outwaits_a_gateway_that_is_behind_its_link() {
    let mut town = Town::of(3);
    town.houses[2].is_cut_off = true;
    town.run(20.0);
    (0..3).for_each(|_| town.add_member());
    town.chatter(40.0, 8000);
    assert_ne!(town.link(0).mark, town.link(2).mark);
    let link = Link { gateways: town.link(2).gateways, ..town.link(0) };
    [0, 1, 3, 4, 5].into_iter().for_each(|it| town.houses[it].lie = Some(Box::new(|_| None)));
    for topics in [None, Topics::new(ore()).ok()] {
        town.join(Config { link: link.clone(), topics, ..town.config(Start::Recent) });
    }
    town.run(40.0);
    assert!(town.players.iter().all(|it| it.ended.is_none()));
    town.houses[2].is_cut_off = false;
    town.run_until(|it| it.players.iter().all(|it| it.client.status().phase == Phase::Live));
}

#[test]
fn an_earlier_recovery_moves_no_link_back_to_its_one_seat() {
    let mut town = Town::of(2);
    town.recover();
    let copy = town.houses[0].log.clone();
    (0..2).for_each(|_| town.add_member());
    town.run(30.0);
    let first = town.join_for_ore(Start::Recent);
    town.run(5.0);
    let link = town.players[first].client.link().to_string().parse().unwrap();
    town.houses.iter_mut().for_each(|it| it.is_down = true);
    town.restore(copy);
    let topics = Topics::new(ore()).ok();
    let player = town.join(Config { link, topics, ..town.config(Start::Recent) });
    town.chatter(60.0, 10);
    assert!(town.players[player].items.is_empty());
}

#[test]
fn a_client_that_replays_a_lost_run_proves_its_place_at_the_restored_host() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    town.chatter(0.5, 10);
    town.run(1.0);
    // A second gateway has the lost run, and seals no more of it.
    let mut lost = Town::of(1);
    lost.chatter(0.5, 10);
    lost.run(1.0);
    let end = lost.houses[0].peer.status(lost.now).round;
    let mut guest = lost.houses.remove(0);
    guest.id = identity(99).id();
    guest.lie = Some(Box::new(move |reply| match reply {
        Reply::Head(_) => Some(Reply::Head(end)),
        Reply::Round(it) if it.round > end => None,
        other => Some(other),
    }));
    town.houses.push(guest);
    town.restore(backup);
    for _ in 0..8 {
        let mut config = town.config(Start::After(Bookmark::default()));
        config.link.gateways.extend(town.link(1).gateways);
        town.join(config);
    }
    // The clients begin at the guest, with the host standing by.
    town.houses[0].lie = Some(Box::new(move |it| {
        Some(if let Reply::Head(_) = it { Reply::Head(end - 1) } else { it })
    }));
    town.chatter(1.5, 20);
    town.houses[0].lie = None;
    town.chatter(10.0, 20);
    assert!(town.players.iter().any(|it| it.ended.is_some()));
    for events in town.players.iter().map(Player::events) {
        assert!(town.houses.iter().any(|it| it.events.starts_with(&events)));
    }
}

#[test]
fn a_client_serves_no_place_without_a_checksum_after_a_restored_backup() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    town.chatter(1.0, 10);
    town.restore(backup);
    town.chatter(3.0, 20);
    let player = town.join_for_ore(Start::After(Bookmark::new(Position(5), HistoryId(0))));
    town.run(8.0);
    assert!(town.players[player].events().is_empty(), "it reads on in another run");
}

#[test]
fn a_restore_that_loses_only_empty_rounds_does_not_stop_a_clients_clock_untold() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    let player = town.join_for_ore(Start::Recent);
    town.run(50.0);
    let before = town.players[player].client.status().time;
    town.restore(backup);
    town.run(30.0);
    let player = &town.players[player];
    let goes_on = player.client.status().time.as_secs() > before.as_secs() + 2;
    assert!(player.ended.is_some() || goes_on, "its clock stands still");
}

#[test]
fn a_bare_position_is_served_until_a_backup_is_restored_and_is_then_refused_with_words() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    let visit = |town: &mut Town| {
        town.close_tabs();
        town.chatter(2.0, 10);
        let start = Start::After(Position(5).into());
        let players = [town.join(town.config(start)), town.join_for_ore(start)];
        town.run(8.0);
        players.map(|it| (town.players[it].events(), town.players[it].ended))
    };
    let [whole, of_ore] = visit(&mut town);
    assert_eq!(whole, (town.houses[0].events[5..].to_vec(), None));
    assert_eq!(of_ore, (whole.0.into_iter().filter(|it| it.topic == ore()).collect(), None));
    assert_eq!(town.houses[0].gateway.stats().of_topics, 1);
    town.restore(backup);
    let refusal = (Vec::new(), Some(Ended::ChecksumNeeded(Position(5))));
    assert_eq!(visit(&mut town), [refusal.clone(), refusal]);
}

#[test]
fn no_client_follows_a_fork_from_before_the_trustees_of_its_link() {
    for knows_an_honest_gateway in [false, true] {
        let (mut town, mut fork) = (Town::of(1), Town::of(1));
        (0..4).for_each(|_| town.add_member());
        town.run(30.0);
        town.chatter(1.0, 10);
        fork.run(32.0);
        fork.chatter(1.0, 20);
        let mut link = town.link(0);
        assert_ne!(link.mark, fork.link(0).mark);
        link.gateways.extend(town.link(1).gateways.into_iter().filter(|_| knows_an_honest_gateway));
        town.houses[0] = fork.houses.remove(0);
        (town.houses[0].id, town.near) = (identity(99).id(), Some(0));
        for topics in [None, Topics::new(ore()).ok()] {
            let start = Start::After(Bookmark::default());
            town.join(Config { link: link.clone(), topics, ..town.config(start) });
        }
        town.run(20.0);
        for (player, events) in town.players.iter().zip([10, 3]) {
            assert!(player.events().iter().all(|it| town.houses[1].events.contains(it)));
            match knows_an_honest_gateway {
                true => assert!(player.events().len() >= events),
                false => assert_eq!(player.ended, Some(Ended::UnknownHistory)),
            }
        }
    }
}

#[test]
fn a_restart_during_a_restore_keeps_no_receipt_of_a_lost_event() {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    let player = town.join(town.config(Start::Recent));
    let call = |town: &mut Town| {
        let client = &mut town.players[player].client;
        let ticket = client.publish(town.now, "once".into(), Some(b"key")).unwrap();
        town.run(20.0);
        town.players[player].answers[&ticket].unwrap().unwrap()
    };
    call(&mut town);
    town.players[player].is_asleep = true;
    town.restore(backup);
    town.chatter(30.0, 10);
    town.players[player].client.restart(town.now, Start::Recent);
    town.players[player].is_asleep = false;
    let receipt = call(&mut town);
    assert_eq!(town.houses[0].events[receipt.position.0 as usize - 1].payload, "once");
}
