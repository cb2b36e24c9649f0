//! Rounds that end early, as those of a small world do that can afford it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use murmuration_core::params::WINDOW;
use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{
    Change, End, Frame, Header, Item, Message, Parcel, ParcelId, Signers, Span, Statement, Sum,
};
use murmuration_core::{Block, MAX_PAYLOAD_BYTES, Manifest, Peer, Phase, Record, Round, Scheme};

use crate::forgery::{hand_over, round_under_way, tell};
use crate::snapshots::snapshot;
use crate::steps::{pass_checkpoint, status};
use crate::village::{Village, identity};

/// A world whose members have had time to say what they can afford.
pub fn brisk_world(size: usize, prepare: impl FnOnce(&mut Village)) -> Village {
    let mut village = Village::with_settings(size, |it| {
        it.ends_early = Some(true);
        prepare(it);
    });
    village.run(5.0);
    village
}

fn tempo(village: &mut Village, index: usize) -> u8 {
    village.with(index, |peer, _| peer.ledger().unwrap().tempo.allowed)
}

fn early_rounds(village: &mut Village, index: usize) -> u64 {
    village.with(index, |peer, _| peer.ledger().unwrap().tempo.early)
}

/// How many milliseconds a call takes to be accepted.
pub fn answer_ms(village: &mut Village, index: usize, payload: Vec<u8>) -> u32 {
    let ticket = village.publish(index, payload).unwrap();
    let is_answered = |_: &u32| {
        village.run(0.001);
        village.houses[index].answers.contains_key(&ticket)
    };
    (1..4000).find(is_answered).expect("it is answered")
}

/// The slowest of some calls at every phase of a period, with so many seconds between them.
fn slowest_ms(village: &mut Village, pause: f64) -> u32 {
    let call = |number: usize| {
        village.run(pause + 0.013 * number as f64);
        answer_ms(village, number % 2, vec![b'x'])
    };
    (0..20).map(call).max().unwrap()
}

/// Has everyone who can publish 25 events a second.
fn play(village: &mut Village, seconds: f64) {
    let size = village.houses.len();
    for step in 0..(seconds * 25.0) as usize * size {
        if village.houses[step % size].peer.is_some() {
            _ = village.publish(step % size, "move");
        }
        village.run(0.04 / size as f64);
    }
}

fn blocks(village: &Village, index: usize) -> Vec<Arc<Block>> {
    let records = village.houses[index].disk.iter();
    records
        .filter_map(|it| if let Record::Block(it) = it { Some(it.clone()) } else { None })
        .collect()
}

fn world_seconds(village: &mut Village, index: usize) -> f64 {
    village.with(index, |peer, _| peer.world_time()) as f64 / 10.0
}

/// A path takes 20 ms and a sync 3. A call needs four paths and three syncs.
#[test]
fn a_call_is_answered_in_four_paths_however_long_the_world_was_quiet() {
    let mut village = brisk_world(4, |_| {});
    assert!(slowest_ms(&mut village, 0.0) <= 100);
    assert!(slowest_ms(&mut village, 4.0) <= 100);
    let mut village = Village::with_settings(4, |it| it.ends_early = Some(false));
    assert!(slowest_ms(&mut village, 0.0) > 200);
}

#[test]
fn a_lone_voter_and_its_guests_wait_for_no_vote_to_travel() {
    let mut village = brisk_world(3, |it| it.followers.extend([1, 2]));
    let call = |number: u32| {
        village.run(0.013 * f64::from(number));
        answer_ms(&mut village, 0, vec![b'x'])
    };
    assert!((0..20).map(call).max() <= Some(60));
    assert!(slowest_ms(&mut village, 0.0) <= 85);
}

#[test]
fn an_idle_world_with_a_tempo_sends_and_writes_no_more() {
    let costs = [false, true].map(|ends_early| {
        let mut village = brisk_world(5, |it| it.ends_early = Some(ends_early));
        assert_eq!(tempo(&mut village, 0) > 0, ends_early);
        village.run(30.0);
        let totals = |village: &Village| {
            let houses = village.houses.iter();
            houses.fold((0, 0), |all, it| (all.0 + it.bytes_sent, all.1 + it.disk.len()))
        };
        let before = totals(&village);
        village.run(32.0);
        let after = totals(&village);
        (after.0 - before.0, after.1 - before.1)
    });
    let [(old_bytes, old_records), (bytes, records)] = costs;
    assert!(bytes <= old_bytes * 103 / 100 && records <= old_records, "{costs:?}");
}

#[test]
fn world_time_keeps_its_pace_and_passes_within_each_period() {
    let mut village = brisk_world(4, |_| {});
    play(&mut village, 2.0);
    let (time, head) = (world_seconds(&mut village, 0), status(&mut village, 0).round);
    play(&mut village, 20.0);
    assert!((world_seconds(&mut village, 0) - time - 20.0).abs() < 0.25);
    assert!(status(&mut village, 0).round.since(head) > 500);
    let blocks = blocks(&village, 0);
    assert!(blocks.windows(2).all(|it| it[0].moments().end == it[1].moments().start));
    assert!(blocks.iter().filter(|it| it.moments().end % 256 > 0).count() > 300);
}

#[test]
fn a_far_friend_slows_the_world_to_whole_periods_until_it_leaves() {
    let mut village = brisk_world(4, |it| _ = it.far.insert(4, Duration::from_millis(120)));
    assert!(tempo(&mut village, 0) > 0);
    let friend = village.add(0);
    // With or without a tempo, its first calls miss their rounds until it has learnt to stamp ahead.
    village.houses[friend].expired = Some(Vec::new());
    play(&mut village, 15.0);
    assert_eq!((village.phase(friend), tempo(&mut village, 0)), (Phase::Live, 0));
    let early = early_rounds(&mut village, 0);
    play(&mut village, 3.0);
    assert!(village.accepts(friend, "from afar"));
    assert_eq!(early_rounds(&mut village, 0), early);
    village.with(friend, |peer, now| peer.leave(now));
    village.run(40.0);
    assert!(slowest_ms(&mut village, 0.0) <= 100);
}

#[test]
fn a_silent_friend_has_whole_periods_in_which_to_return() {
    let mut village = brisk_world(4, |_| {});
    play(&mut village, 1.0);
    village.isolate(&[3]);
    play(&mut village, 1.0);
    let head = status(&mut village, 0).round;
    play(&mut village, 5.0);
    assert!(status(&mut village, 0).round.since(head) <= 52);
    village.cut.clear();
    play(&mut village, 4.0);
    assert_eq!(status(&mut village, 0).members, 4);
    assert!(village.accepts(3, "back") && slowest_ms(&mut village, 0.0) <= 100);
}

#[test]
fn a_peer_that_is_cut_off_for_half_a_second_takes_every_call() {
    let mut village = brisk_world(4, |_| {});
    play(&mut village, 2.0);
    village.isolate(&[3]);
    for step in 0..150 {
        if step == 25 {
            village.cut.clear();
        }
        village.publish(3, "mine").unwrap();
        (0..3).for_each(|index| _ = village.publish(index, "theirs").unwrap());
        village.run(0.02);
    }
}

#[test]
fn a_second_proof_for_a_round_that_is_three_seconds_old_stops_a_peer() {
    let mut village = brisk_world(3, |_| {});
    play(&mut village, 1.0);
    let ledger = village.with(0, |peer, _| peer.ledger().unwrap().clone());
    let (round, span, digest) = (ledger.head + 4, Span::ONE, Digest([7; 32]));
    let anchor = ledger.term(round).anchor;
    let statement = Statement { round, span, attempt: 0, step: Step::Precommit, digest, anchor };
    let sign = |peer: &mut Peer, _| peer.sign_vote(statement, Memory::Sure).unwrap();
    let votes = [0, 1].map(|liar| village.with(liar, sign));
    play(&mut village, 3.0);
    assert!(status(&mut village, 2).round > round + 2 * WINDOW);
    let signers = votes.iter().flat_map(|vote| vote.signers.unpack(3).unwrap());
    let signature = Scheme::Insecure.sum(votes.iter().map(|vote| vote.signature)).unwrap();
    let rival = Sum { statement, signers: Signers::pack(signers).unwrap(), signature };
    tell(&mut village, 0, 2, &Frame::Message(Message::Proof(rival.into())));
    assert_eq!(village.phase(2), Phase::Diverged);
}

/// The transport would put two copies that leave together in one packet, which is then lost as one.
#[test]
fn a_parcel_comes_in_time_though_all_that_is_sent_with_it_is_lost() {
    let mut village = brisk_world(4, |_| {});
    let (mut rng, mut first_copies) = (fastrand::Rng::with_seed(1), BTreeMap::new());
    village.censor = Some(Box::new(move |now, to, datagram| {
        Frame::parse(datagram).any(|frame| match frame {
            Ok(Frame::Ball(_, bytes)) => {
                to != 0 && *first_copies.entry((to, bytes.to_vec())).or_insert(now) == now
            }
            Ok(Frame::Heartbeat(_)) => rng.u8(..100) == 0,
            _ => false,
        })
    }));
    village.run(60.0);
    let call = |_| {
        village.run(0.2);
        answer_ms(&mut village, 0, vec![b'x'])
    };
    assert!((0..20).map(call).max() <= Some(100));
}

#[test]
fn a_peer_says_how_many_periods_it_is_behind() {
    let mut village = brisk_world(4, |_| {});
    village.houses[3].expired = Some(Vec::new());
    village.isolate(&[3]);
    play(&mut village, 40.0);
    let rounds = status(&mut village, 0).round.since(status(&mut village, 3).round);
    village.cut.clear();
    village.forger = Some(Box::new(|_, to, frame| {
        if to == 3 && matches!(frame, Frame::Message(_)) {
            *frame = Frame::Ball(0, &[]);
        }
    }));
    play(&mut village, 3.0);
    let behind = status(&mut village, 3).rounds_behind;
    assert!(rounds > 800 && (400..460).contains(&behind), "{behind} of {rounds}");
}

#[test]
fn an_equivocator_is_barred_for_ten_minutes_however_many_rounds_pass() {
    let (mut village, liar) = (brisk_world(2, |it| _ = it.followers.insert(1)), 1);
    village.with(liar, |peer, _| peer.be_liar());
    village.houses[liar].expired = Some(Vec::new());
    for _ in 0..2 {
        village.run(12.0);
        let ledger = village.with(0, |peer, _| peer.ledger().unwrap().clone());
        let name = ParcelId { slot: ledger.roster.find(identity(liar).id()).unwrap().0, index: 0 };
        let round = round_under_way(&mut village, 0) + 2;
        for fraction in 0..2 {
            let header = Header { round, name, sequence: 9999, fraction };
            let parcel = Parcel::sign(&ledger.scope(round).history, &identity(liar), header, &[]);
            hand_over(&mut village, liar, &[0], &parcel);
        }
    }
    let (head, began) = (status(&mut village, 0).round, village.now);
    while status(&mut village, 0).round < head + 6200 {
        village.publish(0, "move").unwrap();
        village.run(0.02);
    }
    assert!(village.now.since(began).as_secs() < 300);
    assert!(!village.accepts(liar, "too soon"));
}

#[test]
fn a_large_event_is_stamped_once_among_small_ones() {
    let mut village = brisk_world(5, |_| {});
    for _ in 0..10 {
        village.publish(0, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        play(&mut village, 1.0);
    }
    assert_eq!(status(&mut village, 0).counters.restamped_events, 0);
}

#[test]
fn a_tempo_outlasts_a_checkpoint_and_a_power_cut_everywhere() {
    let mut village = brisk_world(3, |_| {});
    play(&mut village, 2.0);
    pass_checkpoint(&mut village, 0);
    play(&mut village, 2.0);
    village.run(1.0);
    let (early, time) = (early_rounds(&mut village, 0), world_seconds(&mut village, 0));
    (0..3).for_each(|index| village.cut_power(index));
    (0..3).for_each(|index| village.start(index, 0));
    assert_eq!(early_rounds(&mut village, 1), early);
    let began = village.now;
    village.settle();
    village.run(5.0);
    assert!(slowest_ms(&mut village, 0.0) <= 100);
    let passed = village.now.since(began).as_secs_f64();
    assert!((passed - 8.0..passed + 2.0).contains(&(world_seconds(&mut village, 0) - time)));
    let newcomer = village.add(0);
    village.settle();
    assert!(village.accepts(newcomer, "new"));
}

/// The liar names an end that has long passed, for every open round. If it begins suddenly, so many may end at once that
/// members ask for whole periods. Its own peer's word then equivocates, which bars it.
#[test]
fn a_liar_ends_no_more_rounds_early_than_the_tempo_allows_and_keeps_nobody_out() {
    for (ends_early, is_sudden) in [(false, true), (true, true), (true, false)] {
        let mut village = brisk_world(4, |it| it.ends_early = Some(ends_early));
        let (liar, allowed) = (3, u64::from(tempo(&mut village, 0)));
        village.with(liar, |peer, _| peer.be_liar());
        village.houses[0].expired = Some(Vec::new());
        let (time, early) = (world_seconds(&mut village, 0), early_rounds(&mut village, 0));
        let (mut named, mut tickets) = (round_under_way(&mut village, 0), Vec::new());
        for step in 0..1000 {
            let ledger = village.with(0, |peer, _| peer.ledger().unwrap().clone());
            let reach = if is_sudden { WINDOW } else { 4 + step / 80 };
            while named < ledger.head + reach.min(WINDOW / 2) {
                named = named.max(ledger.head) + 1;
                let slot = ledger.roster.find(identity(liar).id()).unwrap().0;
                let (name, mut items) = (ParcelId { slot, index: 0 }, Vec::new());
                Item::Change(Change::End(End::at(ledger.period() - 20, 0))).write(&mut items);
                let header = Header { round: named, name, sequence: 9999, fraction: 0 };
                let scope = ledger.scope(named).history;
                let parcel = Parcel::sign(&scope, &identity(liar), header, &items);
                hand_over(&mut village, liar, &[0, 1, 2, 3], &parcel);
            }
            tickets.extend((step % 50 == 0).then(|| village.publish(0, "honest").unwrap()));
            village.run(0.01);
        }
        village.run(2.0);
        assert!((world_seconds(&mut village, 0) - time - 12.0).abs() < 2.0);
        let ended = early_rounds(&mut village, 0) - early;
        let least = if is_sudden { 12 } else { 300 };
        assert!(ended <= 122 * allowed && (ended > least) == ends_early, "{ended}");
        assert!(
            tickets.iter().all(|it| village.houses[0].answers.get(it).is_some_and(Option::is_some))
        );
    }
}

/// Parcels with two versions are left out, so their rounds are sealed empty and take whole periods.
#[test]
fn a_liar_cannot_hurry_world_time_by_ends_that_it_then_has_barred() {
    let (mut village, liar) = (brisk_world(4, |_| {}), 3);
    village.with(liar, |peer, _| peer.be_liar());
    village.houses[0].expired = Some(Vec::new());
    assert!(village.accepts(0, "before"));
    let time_of_a_call = |village: &mut Village| {
        answer_ms(village, 0, vec![b'x']);
        world_seconds(village, 0) - village.now.0 as f64 / 1e6
    };
    let before = time_of_a_call(&mut village);
    let ledger = village.with(0, |peer, _| peer.ledger().unwrap().clone());
    let name = ParcelId { slot: ledger.roster.find(identity(liar).id()).unwrap().0, index: 0 };
    let first = round_under_way(&mut village, 0) + 1;
    let versions = (first.0..ledger.head.0 + WINDOW).map(|it| (Round(it), 0)).chain([(first, 1)]);
    for (round, fraction) in versions {
        let mut items = Vec::new();
        Item::Change(Change::End(End::at(ledger.period() - 20, 0))).write(&mut items);
        let header = Header { round, name, sequence: 9999, fraction };
        let parcel = Parcel::sign(&ledger.scope(round).history, &identity(liar), header, &items);
        hand_over(&mut village, liar, &[0, 1, 2, 3], &parcel);
    }
    village.run(6.0);
    let gained = time_of_a_call(&mut village) - before;
    assert!(gained.abs() < 0.25, "{gained}");
}

/// The liar ends every round early, and hands half of the seats a second parcel as they are about to vote.
#[test]
fn a_liar_that_contests_every_early_round_soon_has_whole_periods() {
    let (mut village, liar) = (brisk_world(4, |_| {}), 3);
    village.with(liar, |peer, _| peer.be_liar());
    village.houses[0].expired = Some(Vec::new());
    let mut named = round_under_way(&mut village, 0);
    let (mut over, mut rounds, mut open, mut waits) = (named, Vec::new(), Vec::new(), Vec::new());
    for step in 0..8000 {
        let ledger = village.with(0, |peer, _| peer.ledger().unwrap().clone());
        let slot = ledger.roster.find(identity(liar).id()).unwrap().0;
        let sign = |round, index, change| {
            let (name, mut items) = (ParcelId { slot, index }, Vec::new());
            Item::Change(change).write(&mut items);
            let header = Header { round, name, sequence: 9999, fraction: 0 };
            Parcel::sign(&ledger.scope(round).history, &identity(liar), header, &items)
        };
        while named < ledger.head + WINDOW - 2 {
            named = named + 1;
            let end = Change::End(End::at(ledger.period() - 20, 0));
            hand_over(&mut village, liar, &[0, 1, 2, 3], &sign(named, 0, end));
        }
        rounds.push(round_under_way(&mut village, 0));
        while step >= 10 && over < rounds[step - 10] {
            hand_over(&mut village, liar, &[0, 1], &sign(over, 1, Change::Ready));
            over = over + 1;
        }
        village.run(0.001);
        if step % 300 == 0 && step < 7000 {
            open.push((village.publish(0, "honest").unwrap(), step));
        }
        let answered = open.extract_if(.., |it| village.houses[0].answers.contains_key(&it.0));
        waits.extend(answered.map(|it| step - it.1));
    }
    assert!(open.is_empty() && waits.iter().all(|&ms| ms < 500), "{waits:?}");
}

fn has_sealed_a_snapshot(village: &mut Village) -> bool {
    village.with(0, |peer, _| !peer.ledger().unwrap().snapshots.sealed.is_empty())
}

#[test]
fn calls_are_as_quick_while_a_snapshots_hash_waits_for_its_last_reports() {
    let mut village = brisk_world(7, |_| {});
    village.run(4.0);
    village.offer(0..3, &snapshot(0, "state", 10));
    let leads = |it: &mut Village| it.with(0, |peer, _| peer.ledger().unwrap().snapshots.leader);
    assert!((0..500).any(|_| {
        village.run(0.01);
        leads(&mut village).is_some()
    }));
    assert!(answer_ms(&mut village, 1, vec![b'x']) <= 100);
    assert!(leads(&mut village).is_some());
}

#[test]
fn a_gateway_slows_the_tempo_only_while_it_has_clients() {
    let mut village = brisk_world(3, |_| {});
    village.with(0, |peer, _| peer.announce_gateway("nowhere".into()));
    let tempos = [0, 1, 0].map(|clients| {
        village.with(0, |peer, _| peer.note_clients(clients, false));
        village.run(3.0);
        tempo(&mut village, 1)
    });
    assert_eq!(tempos, [7, 3, 7]);
}

/// Once one of two games is taken to be closed, the other's hash is sealed unchecked.
#[test]
fn a_game_has_a_minute_to_match_a_snapshot_however_many_rounds_pass() {
    let mut village = brisk_world(2, |_| {});
    play(&mut village, 1.0);
    let head = status(&mut village, 0).round;
    village.offer([0], &snapshot(1, "unchecked", 10));
    play(&mut village, 55.0);
    assert!(status(&mut village, 0).round.since(head) > 1000);
    assert!(!has_sealed_a_snapshot(&mut village));
    play(&mut village, 12.0);
    assert!(has_sealed_a_snapshot(&mut village));
}

/// Each game takes a snapshot every second, and keeps its last four.
#[test]
fn games_that_are_three_seconds_apart_seal_a_snapshot() {
    let mut village = brisk_world(2, |_| {});
    let mut taken = Vec::new();
    for _ in 0..20 {
        play(&mut village, 1.0);
        let position = village.houses[0].events.len() as u64;
        taken.push(Manifest::of(&snapshot(position, "state", 10)).unwrap());
        for (index, lag) in [(0, 0), (1, 3)] {
            let held = Vec::from_iter(taken.iter().rev().skip(lag).take(4).cloned());
            village.with(index, |peer, _| peer.offer_snapshots(held));
        }
    }
    assert!(early_rounds(&mut village, 0) > 200 && has_sealed_a_snapshot(&mut village));
}

/// One world of three to seven under random load, kills, power cuts, cuts and changes of its paths. Returns how
/// many rounds ended early, and how many tempos it had.
fn run_at_random(seed: u64) -> (u64, usize) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let size = rng.usize(3..=7);
    let mut village = brisk_world(size, |it| it.world.council.rollbacks = Some(1));
    village.houses.iter_mut().for_each(|it| it.expired = Some(Vec::new()));
    let (mut accepted, mut tempos, mut number) = (Vec::new(), BTreeSet::new(), 0);
    let mut open = Vec::new();
    let (began, time) = (village.now, world_seconds(&mut village, 0));
    for _ in 0..16 {
        let index = rng.usize(..size);
        let is_running = village.houses[index].peer.is_some();
        match rng.u8(..10) {
            _ if !is_running => village.start(index, (index + 1) % size),
            0 => village.kill(index),
            1 => village.cut_power(index),
            2 => village.isolate(&[index]),
            3 => _ = village.far.insert(index, Duration::from_millis(rng.u64(..150))),
            4 => village.houses[index].turn_ms = Some(rng.u64(1..60)),
            _ => calm(&mut village),
        }
        open.retain(|it: &(usize, _, _)| village.houses[it.0].peer.is_some());
        let mean_pause = [0.005, 0.03, 0.3][rng.usize(..3)];
        let end = village.now + Duration::from_millis(rng.u64(200..3000));
        while village.now < end {
            let (caller, payload) = (rng.usize(..size), format!("{number}"));
            if village.houses[caller].peer.is_some() {
                tempos.insert(tempo(&mut village, caller));
                open.extend(
                    village.publish(caller, payload.clone()).map(|it| (caller, it, payload)),
                );
            }
            number += 1;
            village.run(2.0 * mean_pause * rng.f64());
            open.retain(|(caller, ticket, payload)| {
                let answer = village.houses[*caller].answers.get(ticket);
                accepted.extend(answer.copied().flatten().map(|it| (it, payload.clone())));
                answer.is_none()
            });
        }
    }
    calm(&mut village);
    village.settle();
    village.assert_one_world(0..size);
    let all = blocks(&village, 0);
    let events = Vec::from_iter(all.iter().flat_map(|it| it.events()));
    assert!(events.is_sorted_by(|a, b| a.id < b.id), "seed {seed}");
    assert_eq!(BTreeSet::from_iter(events.iter().map(|it| &it.payload)).len(), events.len());
    for (receipt, payload) in accepted {
        let event = events[receipt.position.0 as usize - 1];
        assert_eq!((event.id, &event.payload[..]), (receipt.id, payload.as_bytes()), "seed {seed}");
    }
    assert!(all.windows(2).all(|it| it[0].moments().end == it[1].moments().start), "seed {seed}");
    for index in 1..size {
        let times = |it: &Arc<Block>| (it.round(), it.moments());
        let own = blocks(&village, index);
        let is_shared = |it: &Arc<Block>| all.get(it.round().since(Round(1)) as usize).map(times);
        assert!(own.iter().all(|it| is_shared(it).is_none_or(|same| same == times(it))));
        assert_eq!(own.iter().map(|it| it.events().len()).sum::<usize>(), events.len());
    }
    // World time stands still while a world holds, but it must never run ahead.
    let passed = village.now.since(began).as_secs_f64();
    assert!(world_seconds(&mut village, 0) - time < passed + 2.5, "seed {seed}");
    (early_rounds(&mut village, 0), tempos.len())
}

/// Ends every fault.
pub fn calm(village: &mut Village) {
    village.cut.clear();
    village.far.clear();
    let size = village.houses.len();
    for index in 0..size {
        village.houses[index].turn_ms = None;
        if village.houses[index].peer.is_none() {
            village.start(index, (index + 1) % size);
        }
    }
}

#[test]
fn every_accepted_event_has_one_place_and_one_time_under_kills_cuts_and_changes_of_tempo() {
    let runs = Vec::from_iter((0..12).map(run_at_random));
    assert!(
        runs.iter().filter(|&&(early, tempos)| early > 50 && tempos > 1).count() >= 4,
        "{runs:?}"
    );
}

#[test]
#[ignore = "takes minutes"]
fn long_search_of_early_ends() {
    (12..500).for_each(|seed| _ = run_at_random(seed));
}
