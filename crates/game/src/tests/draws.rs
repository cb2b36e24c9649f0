//! Draws, on whole engines whose dealers crash and lie.

use std::collections::BTreeSet;

use fastrand::Rng;
use serde_json::json;

use super::sim::Town;
use super::*;
use crate::draws::{Message, Secret};
use crate::{Opening, Replay, Step, run_script};

/// A chest is opened by its move, by a timer, or by the draw of another.
fn chests(topics: &str) -> Bytes {
    class(&format!(
        r#"static topics = [{topics}]; static tables = ["paid", "loot"]; static moves = {{ open: ["integer"] }};
        paid = {{}}; loot = {{}};
        open(ctx, n) {{ if (n % 5 === 4) ctx.after(n % 300, "pay", n); else this.pay(ctx, n); }}
        pay(ctx, n) {{ this.paid[n] = true; ctx.draw("opened", n); }}
        opened(ctx, n) {{
          (this.loot[n] ??= []).push([ctx.random(), ctx.revealed.withheld]);
          ctx.tell([n, ctx.roll(6)]);
          if (n % 7 === 6) this.pay(ctx, -n);
        }}"#
    ))
}

static CHESTS: LazyLock<[Bytes; 2]> = LazyLock::new(|| ["", r#""north", "south""#].map(chests));

/// Its members have the keys from 1 up.
fn town_of(members: u8) -> Town {
    let mut town = Town::new(&CHESTS[0]);
    (1..=members).for_each(|it| _ = town.join(it));
    town
}

fn open(town: &mut Town, peer: usize, chest: usize) {
    town.play(peer, &format!(r#"["open",{chest}]"#));
}

/// A round in which these peers do nothing.
fn round_without(town: &mut Town, away: &[usize]) {
    town.tick();
    (0..town.peers.len()).filter(|it| !away.contains(it)).for_each(|it| town.work(it, usize::MAX));
}

/// Returns how many rounds that takes from the move's sending, and who made it start again.
fn open_without(town: &mut Town, peer: usize, chest: usize, away: &[usize]) -> (usize, Value) {
    open(town, peer, chest);
    town.work(peer, usize::MAX);
    let is_open = |town: &mut Town| {
        round_without(town, away);
        !town.read(peer, &["loot", &chest.to_string()]).is_null()
    };
    let rounds = (1..200).find(|_| is_open(town)).expect("it never opened");
    (rounds, town.read(peer, &["loot", &chest.to_string()])[0][1].clone())
}

/// The dealers, by their places among the peers.
fn dealers(town: &Town, at: usize) -> Vec<usize> {
    let panel = town.peers[at].screen.view.replica.as_ref().unwrap().record.panel().unwrap();
    panel.dealers().iter().map(|it| usize::from(it.id.0[0]) - 1).collect()
}

fn accounts(peers: &[usize]) -> Value {
    json!(BTreeSet::from_iter(peers.iter().map(|it| PeerId([*it as u8 + 1; 32]).to_string())))
}

#[test]
fn a_world_that_never_draws_has_no_events_of_dealers_and_ignores_any() {
    let mut town = town_of(3);
    let record = |town: &Town| town.peers[0].screen.view.replica.as_ref().unwrap().record.0.clone();
    town.converge();
    let (at_first, secret) = (record(&town), Secret::new([1; 32]));
    for message in [Message::Check, Message::Application(secret.key(), secret.prove(&[1; 32]))] {
        town.push(PeerId([1; 32]), message.encode().into());
    }
    (0..100).for_each(|_| town.round());
    // Those two entries describe the module.
    assert_eq!((town.log.len(), at_first.len(), record(&town)), (2, 2, at_first));
}

#[test]
fn a_chest_takes_two_deliveries_in_a_world_of_any_size_and_a_round_shares_one_draw() {
    for members in [1, 2, 3, 7] {
        let mut town = town_of(members);
        assert!(open_without(&mut town, 0, 0, &[]).0 <= 20);
        assert_eq!(open_without(&mut town, 0, 1, &[]), (2, json!([])));
        let before = town.log.len();
        (1..=100).for_each(|it| open(&mut town, it % usize::from(members), it * 35));
        town.converge();
        assert_eq!(town.log.len() - before, 100 + usize::from(members.min(5)));
        let loot = town.read(0, &["loot"]);
        let numbers = loot.as_object().unwrap().values().map(|it| it[0][0].to_string());
        assert_eq!(BTreeSet::from_iter(numbers).len(), 102);
    }
}

#[test]
fn one_silent_dealer_delays_nothing_and_is_replaced() {
    let mut town = town_of(7);
    open_without(&mut town, 0, 0, &[]);
    let (mover, away) = (dealers(&town, 0)[0], [dealers(&town, 0)[1]]);
    for chest in 1..40 {
        assert_eq!(open_without(&mut town, mover, chest * 35, &away), (2, json!([])));
    }
    let after = dealers(&town, mover);
    assert!(after.len() == 5 && !after.contains(&away[0]));
}

#[test]
fn two_silent_dealers_start_a_draw_again_are_named_and_sit_out_a_minute() {
    let mut town = town_of(4);
    open_without(&mut town, 0, 0, &[]);
    let (rounds, named) = open_without(&mut town, 0, 1, &[2, 3]);
    assert!((50..55).contains(&rounds) && named == accounts(&[2, 3]), "{rounds} {named}");
    (0..550).for_each(|_| town.round());
    assert_eq!(dealers(&town, 0).len(), 2);
    (0..100).for_each(|_| town.round());
    assert_eq!(dealers(&town, 0).len(), 4);
}

#[test]
fn a_term_ends_in_an_election_that_delays_no_chest_and_cheaters_who_apply_first_are_overtaken() {
    let mut town = town_of(14);
    open_without(&mut town, 0, 0, &[]);
    let before = dealers(&town, 0);
    town.time += Duration::from_secs(300);
    assert_eq!(open_without(&mut town, 0, 1, &[]), (2, json!([])));
    // All but the worst five are cut off for the whole of the election's window.
    let panel = town.peers[0].screen.view.replica.as_ref().unwrap().record.panel().unwrap();
    let mut ranked = Vec::from_iter(0..14);
    ranked.sort_by_key(|it| panel.rank(PeerId([*it as u8 + 1; 32])));
    let held = Vec::from_iter(
        town.wire.extract_if(.., |it| ranked[..9].contains(&(usize::from(it.0.0[0]) - 1))),
    );
    (0..32).for_each(|_| round_without(&mut town, &ranked[..9]));
    assert_eq!(dealers(&town, ranked[9]), ranked[9..]);
    town.wire.extend(held);
    assert_eq!(open_without(&mut town, 0, 2, &[]), (2, json!([])));
    assert!(dealers(&town, 0) == ranked[..5] && before != ranked[..5]);
}

#[test]
fn a_dealer_cannot_choose_the_next_lot_by_keeping_silent() {
    let [heard, silent] = [0, 1].map(|away| {
        let mut town = town_of(14);
        open_without(&mut town, 0, 0, &[]);
        let seated = dealers(&town, 0);
        let rank = |town: &Town| {
            let replica = town.peers[seated[0]].screen.view.replica.as_ref().unwrap();
            replica.record.panel().unwrap().rank(PeerId([1; 32]))
        };
        let (before, away) = (rank(&town), &seated[1..][..away]);
        town.time += Duration::from_secs(300);
        open_without(&mut town, seated[0], 1, away);
        (0..55).for_each(|_| round_without(&mut town, away));
        assert_ne!(rank(&town), before);
        rank(&town)
    });
    assert_eq!(heard, silent);
}

#[test]
fn a_lone_dealer_that_comes_back_after_any_time_gives_the_same_loot() {
    let [prompt, late] = [0, 900].map(|rounds| {
        let mut town = town_of(1);
        open_without(&mut town, 0, 0, &[]);
        open(&mut town, 0, 1);
        town.work(0, usize::MAX);
        town.restart(0, &Opening::default(), 1);
        (0..=rounds).for_each(|_| town.tick());
        (0..3).for_each(|_| town.round());
        town.read(0, &["loot", "1"])
    });
    assert!(prompt == late && prompt.is_array());
}

#[test]
fn a_dealer_that_is_only_late_changes_nothing() {
    let [prompt, late] = [0, 40].map(|rounds| {
        let mut town = town_of(2);
        open_without(&mut town, 0, 0, &[]);
        open(&mut town, 0, 1);
        (0..rounds).for_each(|_| round_without(&mut town, &[1]));
        (0..60).for_each(|_| town.round());
        (town.read(0, &["loot", "1"]), dealers(&town, 0).len())
    });
    assert!(prompt == late && prompt.0.is_array());
}

#[test]
fn dealers_that_leave_and_members_that_come_are_seen_to_before_the_next_chest() {
    let mut town = town_of(2);
    open_without(&mut town, 0, 0, &[]);
    town.peers.pop();
    (0..65).for_each(|_| town.round());
    assert_eq!(open_without(&mut town, 0, 1, &[]), (2, json!([])));
    (2..=3).for_each(|it| _ = town.join(it));
    (0..3).for_each(|_| town.round());
    assert_eq!(dealers(&town, 0).len(), 3);
}

#[test]
fn only_named_voters_deal_and_only_with_a_key_of_their_own() {
    let mut town = Town::new(&CHESTS[0]);
    town.world.voters = [2, 3, 9].map(|it| PeerId([it; 32])).into();
    (1..=4).for_each(|it| _ = town.join(it));
    open(&mut town, 0, 0);
    (0..3).for_each(|_| town.round());
    let [guest, copied] = [8, 2].map(|it| Secret::new([it; 32]));
    town.push(
        PeerId([8; 32]),
        Message::Application(guest.key(), guest.prove(&[8; 32])).encode().into(),
    );
    town.push(
        PeerId([9; 32]),
        Message::Application(copied.key(), copied.prove(&[2; 32])).encode().into(),
    );
    open_without(&mut town, 0, 1, &[]);
    assert_eq!(BTreeSet::from_iter(dealers(&town, 0)), [1, 2].into());
}

#[test]
fn the_dealers_are_the_voters_that_the_owner_has_last_named() {
    for has_drawn in [false, true] {
        let mut town = Town::new(&CHESTS[0]);
        town.world.voters = vec![PeerId([1; 32])];
        (1..=4).for_each(|it| _ = town.join(it));
        if has_drawn {
            open_without(&mut town, 0, 0, &[]);
        }
        let world = town.world.clone();
        let sign = |by: &Identity, revision, keys: &[u8]| {
            let (named, history, naming) = Default::default();
            let present =
                Voters { named, revision, is_handing_over: false, history, time: 0, naming };
            Naming::sign(
                &world,
                by,
                &present,
                &Vec::from_iter(keys.iter().map(|it| PeerId([*it; 32]))),
            )
        };
        town.naming = Some(sign(&OWNER, 1, &[2, 3]));
        (0..15).for_each(|_| town.round());
        assert_eq!(open_without(&mut town, 1, 1, &[0]).1, json!([]));
        for other in [sign(&OWNER, 0, &[4]), sign(&Identity::from_secret([4; 32]), 2, &[4])] {
            town.push(PeerId([4; 32]), Message::Voters(other).encode().into());
        }
        (0..15).for_each(|_| town.round());
        assert_eq!(BTreeSet::from_iter(dealers(&town, 1)), [1, 2].into());
    }
}

#[test]
fn no_stranger_brings_in_an_unsealed_list_and_none_that_a_recovery_gave_up_outlasts_the_next() {
    let mut town = Town::new(&CHESTS[0]);
    town.world.voters = vec![PeerId([1; 32])];
    (1..=4).for_each(|it| _ = town.join(it));
    open_without(&mut town, 0, 0, &[]);
    let mut show = |by: u8, (history, revision), key: u8| {
        let (named, naming) = Default::default();
        let history = HistoryId(history);
        let present = Voters { named, revision, is_handing_over: false, history, time: 0, naming };
        let naming = Naming::sign(&town.world, &OWNER, &present, &[PeerId([key; 32])]);
        town.push(PeerId([by; 32]), Message::Voters(naming).encode().into());
        (0..15).for_each(|_| town.round());
        dealers(&town, 0)
    };
    assert_eq!([show(4, (0, 5), 2), show(2, (0, 5), 2), show(3, (1, 0), 3)], [[0], [1], [2]]);
}

#[test]
fn few_members_of_a_large_world_apply_and_more_if_those_run_no_game() {
    let modules = [(of_abi_1(&CHESTS[0]), 1), (CHESTS[0].clone(), 2)];
    for ((module, elections), (members, rounds)) in
        modules.iter().flat_map(|it| [(it, (100, 20)), (it, (100_000, 600))])
    {
        let mut town = Town::new(module);
        town.bystanders = members - 80;
        (1..=80).for_each(|it| _ = town.join(it));
        open(&mut town, 0, 0);
        town.run_until(|it| !it.read(0, &["loot", "0"]).is_null());
        let (ms, events) = (town.time.as_millis() as usize, town.log.len());
        assert!(ms <= 100 * rounds * elections && events < 50 * elections, "{ms} ms, {events}");
    }
}

#[test]
fn shares_that_a_recovery_has_given_up_fit_no_later_chest() {
    let mut town = town_of(3);
    open_without(&mut town, 0, 0, &[]);
    let (stands, time) = (town.log.len(), town.time);
    let loot = [(); 2].map(|()| {
        town.recover(Position(stands as u64));
        town.time = time;
        town.push(PeerId([9; 32]), Bytes::from(r#"["open",1]"#).into());
        (0..5).for_each(|_| town.round());
        town.read(0, &["loot", "1"])
    });
    assert!(loot[0] != loot[1] && loot.iter().all(Value::is_array), "{loot:?}");
}

#[test]
fn topics_share_a_bounded_rate_of_draws_and_lose_no_chest_to_it() {
    let topics = Vec::from_iter((0..16).map(|it| format!(r#""{it}""#))).join(",");
    let mut town = Town::new(&chests(&topics));
    town.join(1);
    open_without(&mut town, 0, 0, &[]);
    let before = town.log.len();
    for chest in 1..=100 {
        open(&mut town, 0, chest * 35);
        town.round();
    }
    (0..10).for_each(|_| town.round());
    assert_eq!(town.read(0, &["loot"]).as_object().unwrap().len(), 101);
    assert!((25..=35).contains(&(town.log.len() - before - 100)), "{}", town.log.len() - before);
}

/// A town of 14 in which a cheater has tried moves on a copy, until the first lot puts four of the first five members first.
fn town_with_a_fixed_lot(module: &Bytes) -> Town {
    let mut town = Town::new(module);
    (1..=14).for_each(|it| _ = town.join(it));
    let first_move = |town: &mut Town, chest: usize| {
        town.log.clear();
        town.push(PeerId([1; 32]), Bytes::from(format!(r#"["open",{}]"#, 5 * chest)).into());
        let panel = shadow(town, &mut None).replicas[0].record.panel().unwrap();
        let mut ranked = Vec::from_iter(0..14);
        ranked.sort_by_key(|it| panel.rank(PeerId([*it as u8 + 1; 32])));
        ranked[..4].iter().all(|it| *it < 5)
    };
    (0..3000).find(|it| first_move(&mut town, *it)).expect("no move suits the cheater");
    town
}

/// One honest dealer among five keeps nothing secret.
fn assert_no_foresight(mut town: Town) {
    town.run_until(|it| it.read(0, &["loot"]) != json!({}));
    let seats = dealers(&town, 0).into_iter().filter(|it| *it < 5).count();
    assert!(seats < 4, "the cheaters have the seats to foresee");
}

#[test]
fn a_cheater_that_fixes_the_first_lottery_does_not_choose_the_dealers() {
    assert_no_foresight(town_with_a_fixed_lot(&CHESTS[0]));
}

#[test]
#[should_panic(expected = "the cheaters have the seats to foresee")]
fn known_issue_it_does_under_rules_of_abi_1() {
    assert_no_foresight(town_with_a_fixed_lot(&of_abi_1(&CHESTS[0])));
}

#[test]
fn nor_does_it_by_applying_late_or_by_withholding_its_share_of_the_second_lot() {
    let mut town = town_with_a_fixed_lot(&CHESTS[0]);
    let statements = |town: &Town| {
        let statement = |it: &Item| match &it.delivery {
            Delivery::Event(it) => match Message::decode(&it.payload)? {
                Message::Share(_, start, _) => Some(start),
                _ => None,
            },
            _ => None,
        };
        BTreeSet::from_iter(town.log.iter().filter_map(statement)).len()
    };
    // The nine honest members fill no list, so they deal.
    (0..25).for_each(|_| round_without(&mut town, &[0, 1, 2, 3, 4]));
    assert_eq!(dealers(&town, 5).len(), 5);
    let before = statements(&town);
    town.round();
    (0..45).for_each(|_| round_without(&mut town, &[0, 1, 2, 3, 4]));
    assert_eq!((dealers(&town, 5).len(), statements(&town)), (0, before + 1));
    (0..10).for_each(|_| round_without(&mut town, &[0, 1, 2, 3, 4]));
    assert_eq!(statements(&town), before + 2, "the others sign another statement");
    (0..30).for_each(|_| town.round());
    assert_eq!(dealers(&town, 5).len(), 5);
    assert_no_foresight(town);
}

/// A game that has taken the whole log, and stands for a cheater that tries events on a copy.
fn shadow(town: &Town, known: &mut Option<(Bookmark, Game)>) -> Game {
    let stands =
        |at: Bookmark| at.position == Position(0) || town.log.iter().any(|it| it.place == at);
    let mut notes = Vec::new();
    with_stage(&town.world, &mut notes, |stage| {
        let stage = &mut Stage {
            recoveries: &town.recoveries,
            library: stage.library,
            notes: stage.notes,
            ..*stage
        };
        let id = stage.library.add(town.modules.values().next().unwrap());
        let (_, mut game) = known.take().filter(|it| stands(it.0)).unwrap_or_else(|| {
            (Bookmark::default(), Game::begin(stage, id, None, None).unwrap().unwrap())
        });
        for item in &town.log[game.clock.position.0 as usize..] {
            while matches!(game.step(stage, item).unwrap(), Progress::Fired) {}
        }
        *known = Some((town.log.last().map(|it| it.place).unwrap_or_default(), game.clone()));
        while game.fire(stage, crate::millis(town.time)).unwrap() {}
        game
    })
}

/// The chests that have been opened once these events have been tried.
fn loot_after(town: &Town, mut game: Game, events: &[(PeerId, Post)]) -> BTreeMap<String, Value> {
    with_stage(&town.world, &mut Vec::new(), |stage| {
        let stage = &mut Stage {
            recoveries: &town.recoveries,
            library: stage.library,
            notes: stage.notes,
            ..*stage
        };
        for (author, Post { topic, payload }) in events.iter().cloned() {
            let position = game.clock.position + 1;
            let place = Bookmark::new(position, town.history);
            let item =
                Item { delivery: event(position, author, topic, payload), time: town.time, place };
            while matches!(game.step(stage, &item).unwrap(), Progress::Fired) {}
        }
    });
    rows(&game, "loot")
}

fn rows(game: &Game, table: &str) -> BTreeMap<String, Value> {
    game.replicas
        .iter()
        .flat_map(|it| read(&it.state, &[table]).as_object().unwrap().clone())
        .collect()
}

/// The true shares of every open draw that `is_new`, in a random order.
fn true_shares(
    game: &Game,
    rng: &mut Rng,
    mut is_new: impl FnMut([u8; 32]) -> bool,
) -> Vec<(PeerId, Post)> {
    let mut events = Vec::new();
    for replica in &game.replicas {
        for (serial, statement, dealers) in
            replica.record.statements().into_iter().filter(|it| is_new(it.1))
        {
            events.extend(dealers.into_iter().map(|it| {
                let share = Message::Share(
                    serial,
                    codec::prefix(&statement),
                    Secret::new(it.0).share(&statement),
                );
                (it, Post { topic: replica.topic.clone(), payload: share.encode() })
            }));
        }
    }
    rng.shuffle(&mut events);
    events
}

/// Returns how many chests were opened, and how many of those by a draw that had started again.
fn open_chests_at_random(seed: u64) -> (usize, usize) {
    let mut rng = Rng::with_seed(seed);
    let (members, has_topics, has_recoveries) =
        (1 + (seed * 5 % 7) as usize, seed % 2 == 1, seed % 3 == 2);
    let topic = |peer: usize| has_topics.then(|| ["north", "south"][peer % 2].parse().unwrap());
    let opening = |peer| Opening { topic: topic(peer), after: None, is_daemon: false };
    let mut town = Town::new(&CHESTS[usize::from(has_topics)]);
    (0..members).for_each(|it| _ = town.join_with(1 + it as u8, &opening(it)));
    let (liars, mut back_at, mut made) = (members / 3, vec![0; members], 0);
    // Every share that anyone has made, each statement, and what each chest held in the first draw that it was in.
    let (mut seen, mut statements, mut fated, mut known) =
        (Vec::new(), BTreeSet::new(), BTreeMap::new(), None);
    for round in 0..340 {
        let (peer, is_calm) = (rng.usize(..members), round >= 220);
        match rng.u8(..60) {
            _ if is_calm => {}
            0..10 => (0..rng.usize(1..5)).for_each(|_| open(&mut town, peer, (made, made += 1).0)),
            10..12 => {
                town.restart(peer, &opening(peer), rng.u64(..));
                back_at[peer] = round + [1, 5, 80][rng.usize(..3)];
            }
            12 => {
                town.wire.retain(|_| rng.bool());
                town.peers.iter_mut().for_each(|it| it.own.has_lost_events = true);
            }
            13 if has_recoveries => {
                let round = town
                    .log
                    .iter()
                    .rev()
                    .nth(rng.usize(..12))
                    .map(|it| it.time)
                    .unwrap_or_default();
                town.recover(Position(town.log.partition_point(|it| it.time < round) as u64));
                // Chests that were given up are drawn anew, and so are those that had no draw before that point.
                fated.clear();
                statements.clear();
            }
            _ => {}
        }
        let is_share = |it: &Post| matches!(Message::decode(&it.payload), Some(Message::Share(..)));
        seen.extend(town.wire.iter().filter(|it| is_share(&it.1)).cloned());
        town.wire.retain_mut(|(author, post)| {
            let lie =
                if usize::from(author.0[0]) <= liars && is_share(post) { rng.u8(..4) } else { 3 };
            match (lie, Message::decode(&post.payload)) {
                (0, Some(Message::Share(serial, start, _))) => {
                    post.payload =
                        Message::Share(serial, start, Secret::new(author.0).share(b"other"))
                            .encode()
                }
                (1, _) => {
                    post.payload =
                        [&post.payload[..post.payload.len() - 1], &[rng.u8(..)]].concat().into()
                }
                _ => {}
            }
            lie != 2
        });
        rng.shuffle(&mut town.wire);
        let has_events = !town.wire.is_empty();
        // A move that has overtaken an earlier one is sent again.
        town.peers
            .iter_mut()
            .for_each(|it| it.own.has_lost_events |= has_events && it.screen.unsettled() > 0);
        town.tick();

        let game = shadow(&town, &mut known);
        let shares = true_shares(&game, &mut rng, |it| statements.insert(it));
        if !shares.is_empty() {
            let foreseen = loot_after(&town, game.clone(), &seen[seen.len().saturating_sub(100)..]);
            for (chest, loot) in loot_after(&town, game, &shares) {
                let is_new =
                    !fated.contains_key(&chest) && !statements.is_empty() && !has_recoveries;
                assert!(
                    !is_new || !foreseen.contains_key(&chest),
                    "seed {seed}: chest {chest} was foreseen"
                );
                fated.entry(chest).or_insert(loot);
            }
        }
        (0..members).filter(|it| back_at[*it] <= round).for_each(|it| town.work(it, usize::MAX));
    }
    town.run_until(|town| {
        let game = lock(&town.peers[0].screen.desk.tray).game.clone().unwrap();
        rows(&game, "paid").len() == rows(&game, "loot").len()
    });
    town.converge();

    let game = lock(&town.peers[0].screen.desk.tray).game.clone().unwrap();
    let (loot, mut redrawn) = (rows(&game, "loot"), 0);
    assert!(
        has_recoveries || (0..made).all(|it| loot.contains_key(&it.to_string())),
        "seed {seed}"
    );
    for (chest, it) in &loot {
        assert_eq!(it.as_array().unwrap().len(), 1, "seed {seed}: chest {chest}");
        let silent = it[0][1].as_array().unwrap().len();
        assert!(
            silent > 0 || fated.get(chest) == Some(it),
            "seed {seed}: chest {chest} has changed"
        );
        redrawn += usize::from(silent > 0);
    }
    let modules = town.modules.clone();
    let mut replay =
        Replay::new(load, &town.world, None, Box::new(move |id| modules.get(&id).cloned()));
    replay.follow(town.recoveries.clone()).unwrap();
    town.log.iter().for_each(|it| drop(replay.apply(it).unwrap()));
    assert_eq!(
        rows(&Game::decode(&replay.snapshot().unwrap()).unwrap(), "loot"),
        loot,
        "seed {seed}"
    );
    (loot.len(), redrawn)
}

#[test]
fn under_kills_and_lies_each_chest_opens_once_unforeseen_and_as_fated_unless_dealers_are_named() {
    let seeds = std::env::var("SEEDS").map_or(5, |it| it.parse().unwrap());
    let (opened, redrawn): (Vec<_>, Vec<_>) = (0..seeds).map(open_chests_at_random).unzip();
    let [opened, redrawn] = [opened, redrawn].map(|it| it.into_iter().sum::<usize>());
    assert!(0 < redrawn && redrawn < opened / 2, "{redrawn} of {opened} started again");
}

#[test]
fn a_script_draws_at_once_and_its_dice_are_even() {
    let ann = PeerId([1; 32]);
    let open = |it| Step::Play(ann, format!(r#"["open",{it}]"#).into());
    let steps = Vec::from_iter((0..3000).map(open).chain([Step::Wait(Duration::from_secs(1))]));
    let played = run_script(load, &CHESTS[0], None, &steps).unwrap();
    let mut faces = [0; 6];
    for news in &played.news {
        if let News::Told(json) = news {
            faces[serde_json::from_slice::<(i32, usize)>(json).unwrap().1 - 1] += 1;
        }
    }
    assert_eq!(faces.iter().sum::<usize>(), 3000 + 3000 / 7);
    assert!(faces.iter().all(|it| (490..650).contains(it)), "{faces:?}");
}
