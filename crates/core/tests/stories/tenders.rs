//! A lone voter and its guests, whose small parcels it puts in rounds of its choice.

use std::collections::BTreeSet;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use murmuration_core::wire::{Frame, Header, Message, Parcel, ParcelId, Tender};
use murmuration_core::{Gap, KeyFate, MAX_PAYLOAD_BYTES, Phase, Position, Ticket};

use crate::forgery::tell;
use crate::namings::{hosted_with, name};
use crate::steps::status;
use crate::tempo::{answer_ms, brisk_world, calm};
use crate::village::Village;

fn hosted(size: usize) -> Village {
    brisk_world(size, |it| it.followers.extend(1..size))
}

fn assert_nothing_was_late(village: &mut Village) {
    for index in 0..village.houses.len() {
        let counters = status(village, index).counters;
        assert_eq!((counters.restamped_events, counters.late_events), (0, 0), "peer {index}");
    }
}

/// A path takes 20 ms and a sync 3. The voter and the guest each sync once.
#[test]
fn a_guest_waits_for_one_round_trip_and_the_voter_for_none() {
    let mut village = hosted(3);
    for (index, most_ms) in [(0, 8), (1, 48)] {
        for pause in [0.0, 0.013, 0.057, 4.0].repeat(5) {
            village.run(pause);
            let waited = answer_ms(&mut village, index, vec![b'x']);
            assert!(waited <= most_ms, "{waited} ms at peer {index}");
        }
    }
    assert_nothing_was_late(&mut village);
}

/// The guests make 400 calls a second, which is five times as many as there may be rounds. At first the voter
/// spends the ends that it has saved, and then waits for the guests to hear of those.
#[test]
fn busy_guests_wait_for_a_round_trip_and_the_voters_pace() {
    let (mut village, mut open) = (hosted(5), Vec::new());
    for step in 0..3000 {
        if step % 5 < 2 {
            let guest = 1 + step % 4;
            open.push((guest, village.publish(guest, "move").unwrap(), step));
        }
        village.run(0.001);
        open.retain(|(guest, ticket, _)| !village.houses[*guest].answers.contains_key(ticket));
        let most_ms = if step < 200 { 85 } else { 65 };
        assert!(open.iter().all(|it| step - it.2 < most_ms), "{open:?} at {step}");
    }
    assert_nothing_was_late(&mut village);
}

#[test]
fn what_is_too_large_for_a_tender_is_signed_once_among_tenders() {
    let mut village = hosted(4);
    for bytes in [540, 560, 600, 1100, 5000, MAX_PAYLOAD_BYTES].repeat(2) {
        let mut tickets = Vec::new();
        for step in 0..100 {
            let payload = vec![b'x'; if step == 10 { bytes } else { 8 }];
            let index = if step == 10 { 1 } else { step % 4 };
            tickets.push((index, village.publish(index, payload).unwrap()));
            village.run(0.008);
        }
        village.run(0.3);
        assert!(tickets.iter().all(|(index, it)| village.houses[*index].answers[it].is_some()));
    }
    assert_nothing_was_late(&mut village);
}

#[test]
fn a_lost_tender_is_sent_again_and_the_next_waits_for_it() {
    let (mut village, mut has_lost) = (hosted(2), false);
    village.censor = Some(Box::new(move |_, _, datagram| {
        let is_tender = |frame| matches!(frame, Ok(Frame::Message(Message::Tender(_))));
        Frame::parse(datagram).any(is_tender) && !std::mem::replace(&mut has_lost, true)
    }));
    let first = village.publish(1, "first").unwrap();
    village.run(0.01);
    assert!((60..100).contains(&answer_ms(&mut village, 1, b"second".to_vec())));
    assert!(village.houses[1].answers[&first].is_some());
    assert_nothing_was_late(&mut village);
}

#[test]
fn a_guest_that_is_cut_off_for_a_moment_has_its_answers_soon_after() {
    for cut_steps in [10, 30, 45] {
        let mut village = hosted(3);
        village.isolate(&[1]);
        let call = |_| {
            village.run(0.02);
            village.publish(1, "move").unwrap()
        };
        let tickets = Vec::from_iter((0..cut_steps).map(call));
        village.cut.clear();
        village.run(0.5);
        assert!(tickets.iter().all(|it| village.houses[1].answers.contains_key(it)), "{cut_steps}");
    }
}

fn is_tender(frame: &Frame) -> bool {
    matches!(frame, Frame::Message(Message::Tender(_)))
}

/// Keeps every tender from the voter, and gives them to the story.
fn withhold_tenders(village: &mut Village) -> Receiver<Tender> {
    let (sender, tenders) = std::sync::mpsc::channel();
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Message(Message::Tender(tender)) = frame {
            _ = sender.send(tender.clone());
            *frame = Frame::Message(Message::CallRoll);
        }
    }));
    tenders
}

/// After the longer delay, only the log has its rounds.
#[test]
fn a_late_tender_has_one_gap_at_every_peer_and_at_the_voter_even_if_its_guest_is_gone() {
    for (seconds, guest_dies) in [(0.0, false), (20.0, false), (2.0, true), (20.0, true)] {
        let mut village = hosted(3);
        let tenders = withhold_tenders(&mut village);
        village.publish(1, "move").unwrap();
        village.run(0.01);
        let tender = tenders.try_recv().unwrap();
        let last = Header::peek(&tender.parcel).unwrap().round + tender.later.len() as u64;
        if guest_dies {
            village.kill(1);
        }
        while status(&mut village, 0).round < last {
            village.publish(0, "tick").unwrap();
            village.run(0.01);
        }
        village.forger = None;
        village.run(seconds / 10.0);
        for _ in 0..seconds as usize * 5 {
            village.publish(0, "tick").unwrap();
            village.run(0.02);
        }
        tell(&mut village, 1, 0, &Frame::Message(Message::Tender(tender)));
        village.run(2.0);
        for index in 0..if guest_dies { 1 } else { 3 } {
            let gaps = &village.houses[index].gaps;
            assert!(
                matches!(gaps[..], [Gap::Late { count: 1, .. }]),
                "{seconds}, {index}: {gaps:?}"
            );
            let moves = village.story(index).iter().filter(|it| *it == "move").count();
            assert_eq!(moves, usize::from(!guest_dies));
        }
    }
}

#[test]
fn a_copy_of_a_tender_that_counted_is_not_late() {
    let mut village = hosted(2);
    let tenders = withhold_tenders(&mut village);
    village.publish(1, "move").unwrap();
    village.run(0.01);
    village.forger = None;
    village.run(3.0);
    tell(&mut village, 1, 0, &Frame::Message(Message::Tender(tenders.try_recv().unwrap())));
    village.run(2.0);
    assert_eq!(village.story(0), ["move"]);
    assert_nothing_was_late(&mut village);
}

#[test]
fn a_guest_whose_tenders_never_arrive_signs_plain_parcels_and_later_tries_again() {
    let mut village = hosted(3);
    village.houses[1].expired = Some(Vec::new());
    village.censor = Some(Box::new(|_, _, it| Frame::parse(it).flatten().any(|it| is_tender(&it))));
    let mut call = |_| {
        village.run(0.5);
        village.publish(1, "move").unwrap()
    };
    let tickets = Vec::from_iter((0..60).map(&mut call));
    village.run(3.0);
    let is_accepted = |it: &&Ticket| village.houses[1].answers.get(it).is_some_and(Option::is_some);
    let accepted = tickets.iter().filter(is_accepted).count();
    assert!(accepted >= 50, "{accepted}");
    assert_eq!(village.story(0).len(), accepted);

    village.censor = None;
    village.run(45.0);
    assert!(answer_ms(&mut village, 1, vec![b'x']) <= 48);
}

/// Its prevote is signed before its sync, so no signature of its may leave until the precommit is on its disk.
#[test]
fn a_voter_whose_disk_hangs_shows_no_vote_and_goes_on_after_a_power_cut() {
    for (seconds, loses_power) in [(0.1, true), (1.5, true), (1.5, false)] {
        let mut village = hosted(3);
        assert!(village.accepts(1, "first"));
        village.run(0.03);
        let head = village.with(0, |it, _| it.ledger().unwrap().head);
        village.houses[0].is_frozen = true;
        village.forger = Some(Box::new(move |_, _, frame| {
            use Message::{Certificate, Proof, Sum, Vote};
            if let Frame::Message(Vote { vote: it, .. } | Sum { sum: it, .. })
            | Frame::Message(Certificate(it) | Proof(it)) = frame
            {
                assert!(it.statement.round <= head, "{:?}", it.statement);
            }
        }));
        village.houses[1].expired = Some(Vec::new());
        let ticket = village.publish(1, "second").unwrap();
        village.run(seconds);
        assert!(village.houses.iter().all(|it| it.events.len() == 1));
        (village.forger, village.houses[0].is_frozen) = (None, false);
        if loses_power {
            village.cut_power(0);
            village.start(0, 1);
        }
        village.settle();
        village.assert_one_world(0..3);
        let is_accepted = village.houses[1].answers.get(&ticket).is_some_and(Option::is_some);
        assert_eq!(village.story(2).len(), 1 + usize::from(is_accepted));
        assert!(village.accepts(2, "third"));
    }
}

#[test]
fn a_voter_that_places_every_version_of_a_tender_has_one_counted_and_the_next_call_follows_it() {
    for skipped in 0..7 {
        let mut village = hosted(3);
        let tenders = withhold_tenders(&mut village);
        let first = village.publish(1, "first").unwrap();
        village.run(0.005);
        village.forger = None;
        let tender = tenders.try_recv().unwrap();
        let header = Header::peek(&tender.parcel).unwrap();
        for (&(index, signature), ahead) in tender.later.iter().zip(1..).skip(skipped) {
            let name = ParcelId { index, ..header.name };
            let header = Header { round: header.round + ahead, name, ..header };
            let version = Parcel::readdressed(&tender.parcel, header, signature).unwrap();
            tell(&mut village, 1, 0, &Frame::Ball(1, &version));
        }
        let second = village.publish(1, "second").unwrap();
        village.run(3.0);
        assert!([first, second].iter().all(|it| village.houses[1].answers[it].is_some()));
        (0..3).for_each(|it| assert_eq!(village.story(it), ["first", "second"]));
    }
}

/// A keyed call that is repeated until it has a receipt, or until its peer has said that it will never be delivered.
struct Errand {
    caller: usize,
    key: String,
    ticket: Option<Ticket>,
}

/// Disks hang or go back, and guests leave and return. A second voter comes and goes, or else the owner moves the vote
/// between the first two peers. Returns how many keys were accepted.
fn retry_at_random(seed: u64) -> usize {
    let (mut rng, is_named) = (fastrand::Rng::with_seed(seed), seed % 2 == 1);
    let mut village =
        if is_named { hosted_with(&[0], 3, |it| it.ends_early = Some(true)) } else { hosted(3) };
    village.houses.iter_mut().for_each(|it| it.expired = Some(Vec::new()));
    let (mut losses, percent) = (rng.fork(), rng.u8(..6));
    village.censor = Some(Box::new(move |_, _, _| losses.u8(..100) < percent));
    let mut backups = [1, 2].map(|it| village.houses[it].disk.clone());
    let (mut open, mut settled, mut number) = (Vec::<Errand>::new(), Vec::new(), 0);
    for _ in 0..16 {
        let (index, guest) = (rng.usize(..3), rng.usize(1 + usize::from(is_named)..3));
        let is_running = |village: &Village, it: usize| village.houses[it].peer.is_some();
        village.houses.iter_mut().for_each(|it| it.is_frozen = false);
        village.cut.clear();
        match rng.u8(..12) {
            0 if is_running(&village, index) => village.kill(index),
            1 | 2 => village.cut_power(index),
            3 => village.swap_disk(guest, backups[guest - 1].clone()),
            4 => backups[guest - 1] = village.houses[guest].disk.clone(),
            5 | 6 => village.houses[index].is_frozen = true,
            7 => village.cut.extend([if rng.bool() { (0, guest) } else { (guest, 0) }]),
            8 if is_running(&village, guest) => village.with(guest, |it, now| it.leave(now)),
            9.. if is_named && is_running(&village, index) => {
                _ = name(&mut village, index, [&[0][..], &[1], &[0, 1]][rng.usize(..3)])
            }
            9 if !is_named && village.houses.len() == 3 => _ = village.add(0),
            9 if !is_named && is_running(&village, 3) => village.with(3, |it, now| it.leave(now)),
            _ => {}
        }
        let mean_pause = [0.005, 0.03][rng.usize(..2)];
        let end = village.now + Duration::from_millis(rng.u64(100..5000));
        while village.now < end {
            for index in 0..3 {
                if !is_running(&village, index) && rng.f64() < 3.0 * mean_pause {
                    open.iter_mut().filter(|it| it.caller == index).for_each(|it| it.ticket = None);
                    village.houses[index].expired = Some(Vec::new());
                    village.start(index, (index + 1) % 3);
                }
            }
            let caller = rng.usize(..3);
            if open.iter().filter(|it| it.caller == caller).count() < 6 {
                open.push(Errand { caller, key: format!("{number}"), ticket: None });
                number += 1;
            }
            open.retain_mut(|Errand { caller, key, ticket }| {
                let house = &village.houses[*caller];
                if let Some(receipt) = ticket.and_then(|it| *house.answers.get(&it)?) {
                    settled.push((key.clone(), Some(receipt)));
                    return false;
                }
                let has_failed = |it: &mut Ticket| {
                    house.answers.contains_key(it)
                        || house.expired.iter().flatten().any(|t| t == it)
                };
                ticket.take_if(has_failed);
                if ticket.is_some() || house.peer.is_none() {
                    return true;
                }
                let fate = village.with(*caller, |it, _| it.look_up(key.as_bytes(), Position(0)));
                if fate == KeyFate::Never && rng.u8(..4) == 0 {
                    settled.push((key.clone(), None));
                    return false;
                }
                let (payload, key) = (key.clone().into(), Some(key.as_bytes()));
                *ticket = village.with(*caller, |it, now| it.broadcast(now, payload, key)).ok();
                true
            });
            village.run(2.0 * mean_pause * rng.f64());
        }
    }
    village.houses.iter_mut().for_each(|it| it.is_frozen = false);
    (village.censor, village.cut) = Default::default();
    village.run(12.0);
    calm(&mut village);
    village.run(20.0);
    assert!((0..3).all(|it| village.phase(it) == Phase::Live), "seed {seed}");
    let events = &village.houses[0].events;
    let mut all = village.houses.iter().flat_map(|it| &it.events);
    assert!(all.all(|it| *it == events[it.position.0 as usize - 1]), "seed {seed}");
    let keys = BTreeSet::from_iter(events.iter().map(|it| &it.payload[..]));
    assert_eq!(keys.len(), events.len(), "seed {seed}");
    for (key, receipt) in &settled {
        let event = receipt.map(|it| &events[it.position.0 as usize - 1]);
        assert!(event.is_none_or(|it| it.payload == key), "seed {seed}, key {key}");
        assert_eq!(keys.contains(key.as_bytes()), event.is_some(), "seed {seed}, key {key}");
    }
    settled.iter().filter(|it| it.1.is_some()).count()
}

#[test]
fn a_key_is_delivered_once_and_never_if_its_peer_said_so_whatever_becomes_of_disks_and_voters() {
    assert!((0..2).map(retry_at_random).sum::<usize>() > 500);
}

#[test]
#[ignore = "takes minutes"]
fn long_search_of_keys_among_tenders() {
    (2..200).for_each(|seed| _ = retry_at_random(seed));
}

/// A host and one to four guests, with events of all sizes, losses, kills, power cuts and cuts. Returns how many calls were accepted.
fn run_at_random(seed: u64) -> usize {
    let mut rng = fastrand::Rng::with_seed(seed);
    let size = rng.usize(2..=5);
    let mut village = hosted(size);
    village.houses.iter_mut().for_each(|it| it.expired = Some(Vec::new()));
    let (mut losses, percent) = (rng.fork(), rng.u8(..8));
    village.censor = Some(Box::new(move |_, _, _| losses.u8(..100) < percent));
    let (mut open, mut answered, mut number) = (Vec::new(), Vec::new(), 0);
    for _ in 0..14 {
        let index = rng.usize(..size);
        match rng.u8(..12) {
            _ if village.houses[index].peer.is_none() => village.start(index, (index + 1) % size),
            0 => village.kill(index),
            1 => village.cut_power(index),
            2 => village.isolate(&[index]),
            3 => _ = village.far.insert(index, Duration::from_millis(rng.u64(..60))),
            4 => village.houses[index].turn_ms = Some(rng.u64(1..60)),
            _ => calm(&mut village),
        }
        open.retain(|it: &(usize, _, _)| village.houses[it.0].peer.is_some());
        let mean_pause = [0.003, 0.02, 0.2][rng.usize(..3)];
        let end = village.now + Duration::from_millis(rng.u64(200..2000));
        while village.now < end {
            let padding = if rng.u8(..100) == 0 { rng.usize(400..3000) } else { 0 };
            let (caller, payload) = (rng.usize(..size), format!("{number:08}{:padding$}", ""));
            if village.houses[caller].peer.is_some() {
                let ticket = village.publish(caller, payload.clone());
                open.extend(ticket.map(|it| (caller, it, payload)));
            }
            number += 1;
            village.run(2.0 * mean_pause * rng.f64());
            open.retain(|(caller, ticket, payload)| {
                let house = &village.houses[*caller];
                let is_refused = house.expired.iter().flatten().any(|it| it == ticket);
                let receipt = house.answers.get(ticket).copied().flatten();
                answered.extend(
                    (is_refused || receipt.is_some()).then(|| (*caller, receipt, payload.clone())),
                );
                !is_refused && !house.answers.contains_key(ticket)
            });
            // The next run uses the same tickets.
            village.houses.iter_mut().for_each(|it| it.expired = Some(Vec::new()));
        }
    }
    village.censor = None;
    calm(&mut village);
    village.settle();
    village.run(2.0);
    village.assert_one_world(0..size);
    let events = &village.houses[0].events;
    let payloads = BTreeSet::from_iter(events.iter().map(|it| &it.payload[..]));
    assert_eq!(payloads.len(), events.len(), "seed {seed}");
    let mut last = vec![None; size];
    answered.sort_by(|a, b| a.2.cmp(&b.2));
    for (caller, receipt, payload) in &answered {
        assert_eq!(payloads.contains(payload.as_bytes()), receipt.is_some(), "seed {seed}");
        let Some(receipt) = receipt else { continue };
        let event = &events[receipt.position.0 as usize - 1];
        assert_eq!((event.id, &event.payload[..]), (receipt.id, payload.as_bytes()), "seed {seed}");
        assert!(last[*caller].replace(receipt.position) < Some(receipt.position), "seed {seed}");
    }
    answered.iter().filter(|it| it.1.is_some()).count()
}

#[test]
fn every_answer_is_true_and_no_event_comes_twice_under_losses_kills_and_cuts() {
    assert!((0..10).map(run_at_random).sum::<usize>() > 5000);
}

#[test]
#[ignore = "takes minutes"]
fn long_search_of_tenders() {
    (10..300).for_each(|seed| _ = run_at_random(seed));
}
