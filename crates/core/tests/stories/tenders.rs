//! A lone voter and its guests, whose small parcels it puts in rounds of its choice.

use std::collections::BTreeSet;
use std::time::Duration;

use murmuration_core::MAX_PAYLOAD_BYTES;
use murmuration_core::wire::{Frame, Message};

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
