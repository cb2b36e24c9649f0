//! Hubs and members that try to slow a world with hubs. The promises hold under each attack.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use murmuration_core::Round;
use murmuration_core::vote::{Digest, Step};
use murmuration_core::wire::{Frame, Header, Message, Parcel, ParcelId, Ping, Report, Slot};

use crate::forgery::{hand_over, hello, make_up, round_under_way, tell};
use crate::village::{Village, identity};

const SIZE: usize = 66;

/// A world with default settings, its 16 hubs, and the other seats.
fn town() -> (Village, Vec<usize>, Vec<usize>) {
    let mut village = Village::on_strong_lines(SIZE, 0, |_| {});
    village.settle();
    let (hubs, others) = (0..SIZE).partition(|&it| village.with(it, |peer, _| peer.collects()));
    (village, hubs, others)
}

/// Has a peer publish eight events, one after another, and calls `attack` every 10 ms. Every call must be
/// accepted, and delivered everywhere within 40 rounds of that. Returns the mean wait for acceptance, in ms.
fn mean_wait(village: &mut Village, from: usize, mut attack: impl FnMut(&mut Village)) -> u64 {
    let (mut waited, mut latest) = (0, 0);
    let mut run_until = |village: &mut Village, is_done: &dyn Fn(&Village) -> bool| {
        let is_in_time = |_: &u64| {
            attack(village);
            village.run(0.01);
            is_done(village)
        };
        (1..=400).find(is_in_time).map(|steps| 10 * steps)
    };
    for _ in 0..8 {
        let ticket = village.publish(from, "a trade").expect("PROMISE: it is not refused");
        let is_accepted = |it: &Village| it.houses[from].answers.contains_key(&ticket);
        waited += run_until(village, &is_accepted).expect("PROMISE: it is accepted");
        let count = village.houses[from].events.len();
        let is_everywhere = |it: &Village| it.houses.iter().all(|it| it.events.len() >= count);
        latest = latest.max(run_until(village, &is_everywhere).expect("PROMISE: 40 rounds"));
    }
    village.assert_one_world(0..SIZE);
    println!("accepted in {} ms on average, and everywhere within {latest} ms more", waited / 8);
    waited / 8
}

/// No grinding to speak of is needed. A peer keeps the first version of a hello, so the liar gives each hub
/// one that this hub does not watch. Half of the seats get theirs just in time for it to be early.
#[test]
fn an_early_parcel_that_is_in_no_draft_does_not_slow_every_round() {
    let (mut village, hubs, others) = town();
    let (liar, half) = (others[0], &others[..33]);
    let usual = mean_wait(&mut village, others[40], |_| {});
    let (mut last, mut steps) = (round_under_way(&mut village, liar) + 2, 10);
    let slowed = mean_wait(&mut village, others[40], |village| {
        let round = round_under_way(village, liar) + 2;
        steps = if std::mem::replace(&mut last, round) == round { steps + 1 } else { 0 };
        if steps != 7 {
            return;
        }
        for &hub in &hubs {
            let is_unwatched = |it: &Parcel| {
                let lot = blake3::keyed_hash(&it.hash, &identity(hub).id().0);
                u32::from_le_bytes(*lot.as_bytes().first_chunk().unwrap()) % 16 >= 10
            };
            let version = (0..).map(|it| hello(village, liar, round, it)).find(is_unwatched);
            hand_over(village, liar, &[hub], &version.unwrap());
        }
        let version = hello(village, liar, round, 0);
        hand_over(village, liar, half, &version);
    });
    assert!(slowed < usual * 11 / 10, "{slowed} ms, and {usual} without the liar");
}

#[test]
fn a_hub_that_drafts_falsely_is_shunned_although_it_sends_false_certificates() {
    let clients = [false, true].map(|forges| {
        let (mut village, hubs, others) = town();
        let (voters, copy) = (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(RefCell::new(None)));
        let (noted, copied, liars) = (voters.clone(), copy.clone(), hubs[..3].to_vec());
        village.forger = Some(Box::new(move |from, to, frame| match frame {
            Frame::Message(Message::Draft(part)) if liars.contains(&from) => {
                part.digest = Digest([7; 32])
            }
            Frame::Message(Message::Vote { vote, again: false }) if liars.contains(&to) => {
                noted.borrow_mut().insert((from, to));
                copied.borrow_mut().get_or_insert(vote.clone());
            }
            _ => {}
        }));
        let attack = |village: &mut Village| {
            if (village.now.0 / 10_000).is_multiple_of(5) {
                village.publish(others[1], "so that every round has a draft").unwrap();
            }
            // An old vote will do for a certificate.
            let Some(vote) = copy.borrow().clone().filter(|_| forges) else { return };
            for (seat, liar) in voters.borrow().clone() {
                tell(village, liar, seat, &Frame::Message(Message::Certificate(vote.clone())));
            }
        };
        (0..3).for_each(|_| _ = mean_wait(&mut village, others[0], attack));
        let before = voters.take().len();
        assert!(village.accepts(others[0], "one more"));
        println!("forges {forges}: {before} seats voted there, and now {}", voters.borrow().len());
        voters.take().len()
    });
    assert_eq!(clients, [0, 0]);
}

#[test]
fn one_hub_that_reports_2048_false_names_does_not_multiply_what_the_others_send() {
    let (mut village, hubs, others) = town();
    // Peers probe their uplinks in a burst, which would swell whichever period it fell in.
    let (probes, honest) = (Rc::new(Cell::new(0)), hubs[1..].to_vec());
    let counted = probes.clone();
    village.forger = Some(Box::new(move |from, _, frame| {
        if matches!(frame, Frame::Probe(..)) && honest.contains(&from) {
            let mut bytes = Vec::new();
            frame.write(&mut bytes);
            counted.set(counted.get() + bytes.len());
        }
    }));
    let sent = |village: &mut Village, attack: &mut dyn FnMut(&mut Village)| {
        let bytes = |it: &Village| {
            hubs[1..].iter().map(|&hub| it.houses[hub].bytes_sent).sum::<usize>() - probes.get()
        };
        let (before, began): (usize, _) = (bytes(village), village.now);
        mean_wait(village, others[0], attack);
        (bytes(village) - before) as f64 / 15.0 / village.now.since(began).as_secs_f64()
    };
    let (usual, mut last) = (sent(&mut village, &mut |_| {}), Round(0));
    let name = |it: u32| (ParcelId { slot: Slot(1000 + it), index: 0 }, [7; 32]);
    let names = Vec::from_iter((0..2048).map(name));
    let swollen = sent(&mut village, &mut |village| {
        let round = round_under_way(village, hubs[0]);
        if std::mem::replace(&mut last, round) != round {
            for (&hub, some) in hubs.iter().flat_map(|it| names.chunks(26).map(move |of| (it, of)))
            {
                let report = Message::Admitted(Report::of(round, some.to_vec()));
                tell(village, hubs[0], hub, &Frame::Message(report));
            }
        }
    });
    println!("a hub sends {swollen:.0} bytes/s, and {usual:.0} without");
    assert!(swollen < 2.0 * usual, "a hub sends {swollen:.0} bytes/s, and {usual:.0} without");
}

/// Every seat loses its place, and made-up followers take all 256 at each hub before it asks again.
#[test]
fn a_seat_gets_drafts_although_followers_have_taken_every_place_at_every_hub() {
    let (mut village, hubs, others) = town();
    let (publisher, seat) = (others[0], others[1]);
    let followers = make_up(&mut village, others[2], 400);
    village.run(2.0);
    let ping =
        |subscribes| Frame::Message(Message::Ping(Ping { nonce: 0, subscribes, seeks_ms: None }));
    let mut datagram = Vec::new();
    ping(true).write(&mut datagram);
    for &hub in &hubs {
        (0..SIZE).for_each(|from| tell(&mut village, from, hub, &ping(false)));
        for follower in &followers {
            village.with(hub, |peer, now| peer.handle_datagram(now, follower.id(), &datagram));
        }
    }
    village.run(0.1);
    let fewest = Rc::new(RefCell::new(None::<u16>));
    let noted = fewest.clone();
    village.forger = Some(Box::new(move |from, to, frame| match frame {
        Frame::Message(Message::Pong(pong)) if to == seat && hubs.contains(&from) => {
            noted.replace_with(|it| it.iter().copied().chain([pong.subscribers]).min());
        }
        _ => {}
    }));
    village.run(7.0);
    let drafts =
        |it: &mut Village| it.with(seat, |it, now| it.status(now).counters.drafts_prevoted);
    let before = drafts(&mut village);
    assert!(village.accepts(publisher, "a trade"));
    let fewest = fewest.take();
    assert!(fewest >= Some(256), "a hub had only {fewest:?} subscribers");
    assert!(drafts(&mut village) > before, "it got no draft");
}

/// A publisher's submissions are lost for 100 ms, and a seat that is no hub says that it has the parcel.
#[test]
fn only_a_hub_can_acknowledge_a_submission() {
    let [unheard, misled] = [false, true].map(|acknowledges| {
        let (mut village, _, others) = town();
        let (publisher, liar) = (others[0], others[1]);
        let lost = Rc::new(RefCell::new(None::<Header>));
        let noted = lost.clone();
        village.forger = Some(Box::new(move |_, _, frame| {
            if let Frame::Message(Message::Submit(_, bytes)) = frame
                && let header = Header::peek(bytes).unwrap()
                && *noted.borrow_mut().get_or_insert(header) == header
            {
                *frame = Frame::Have(Round(0), Vec::new());
            }
        }));
        mean_wait(&mut village, publisher, |village| {
            let Some(header) = lost.borrow().filter(|_| acknowledges) else { return };
            tell(village, liar, publisher, &Frame::Have(header.round, vec![header.name]));
        });
        village.with(publisher, |peer, now| peer.status(now).counters.restamped_events)
    });
    assert_eq!(misled, unheard, "the events that missed their rounds");
}

/// A build with debug assertions panics. A release build sends an empty datagram in place of the draft's part.
#[test]
fn one_hub_that_reports_long_names_cannot_make_the_others_overflow_a_datagram() {
    let (mut village, hubs, _) = town();
    let emptied = Rc::new(RefCell::new(0));
    let noted = emptied.clone();
    village.censor = Some(Box::new(move |_, _, datagram| {
        *noted.borrow_mut() += usize::from(datagram.is_empty());
        false
    }));
    let name = |it: u32| (ParcelId { slot: Slot(u32::MAX - it), index: 200 }, [7; 32]);
    let (names, round) = (Vec::from_iter((0..180).map(name)), round_under_way(&mut village, 0));
    for (&hub, some) in hubs.iter().flat_map(|it| names.chunks(26).map(move |of| (it, of))) {
        tell(
            &mut village,
            hubs[0],
            hub,
            &Frame::Message(Message::Admitted(Report::of(round, some.to_vec()))),
        );
    }
    village.run(1.0);
    assert_eq!(emptied.take(), 0);
}

/// The hubs nearest a publisher drop its parcels, and one of them acknowledges each.
#[test]
fn one_acknowledgement_from_hubs_that_drop_every_parcel_does_not_keep_a_publisher_from_gossiping() {
    let (mut village, _, others) = town();
    let (publisher, dropped) = (others[0], Rc::new(RefCell::new(Vec::new())));
    let noted = dropped.clone();
    village.forger = Some(Box::new(move |_, to, frame| {
        if let Frame::Message(Message::Submit((place, _), bytes)) = frame {
            noted.borrow_mut().extend((*place == 0).then(|| (to, Header::peek(bytes).unwrap())));
            *frame = Frame::Have(Round(0), Vec::new());
        }
    }));
    mean_wait(&mut village, publisher, |village| {
        for (hub, header) in dropped.take() {
            tell(village, hub, publisher, &Frame::Have(header.round, vec![header.name]));
        }
    });
}

/// A seat signs falsely, and gives that vote to every hub. Half of the peers are far away.
/// Returns the wait for an event, in ms.
fn wait_after_one_false_vote(forges: bool, step: Step) -> u64 {
    let (mut village, hubs, others) = town();
    village
        .far
        .extend(hubs.iter().chain(&others).step_by(2).map(|&it| (it, Duration::from_millis(50))));
    village.run(10.0);
    let (liar, vote) = (others[1], Rc::new(RefCell::new(Vec::new())));
    let noted = vote.clone();
    village.forger = Some(Box::new(move |from, _, frame| {
        if let Frame::Message(Message::Vote { vote, .. }) = frame
            && (from, vote.statement.step, forges) == (liar, step, true)
        {
            let signature = postcard::from_bytes(&[&[7][..], &[0; 47]].concat()).unwrap();
            std::sync::Arc::make_mut(vote).signature = signature;
            noted.borrow_mut().push(vote.clone());
        }
    }));
    let began = village.now;
    let ticket = village.publish(others[0], "a trade").unwrap();
    while !village.houses[others[0]].answers.contains_key(&ticket) {
        village.run(0.001);
        for (vote, &hub) in vote.take().iter().flat_map(|it| hubs.iter().map(move |hub| (it, hub)))
        {
            tell(
                &mut village,
                liar,
                hub,
                &Frame::Message(Message::Vote { vote: vote.clone(), again: false }),
            );
        }
    }
    village.now.since(began).as_millis() as u64
}

#[test]
fn a_false_vote_at_every_hub_costs_little_more_than_a_round_trip() {
    let usual = wait_after_one_false_vote(false, Step::Prevote);
    for step in [Step::Prevote, Step::Precommit] {
        let slowed = wait_after_one_false_vote(true, step);
        assert!(slowed < usual + 300, "{slowed} ms, and {usual} without the liar");
    }
}

/// It reports a false hash, and then hands over a parcel of that name.
#[test]
fn a_hub_that_reports_a_false_version_is_doubted() {
    let (mut village, hubs, others) = town();
    let (usual, liar) = (mean_wait(&mut village, others[0], |_| {}), identity(hubs[0]));
    let slot = village.with(0, |peer, _| peer.slot_of(liar.id())).unwrap();
    let (name, mut last) = (ParcelId { slot, index: 0 }, Round(0));
    let slowed = mean_wait(&mut village, others[0], |village| {
        let round = round_under_way(village, hubs[0]);
        if std::mem::replace(&mut last, round) != round {
            let report =
                Frame::Message(Message::Admitted(Report::of(round, vec![(name, [7; 32])])));
            hubs[1..].iter().for_each(|&hub| tell(village, hubs[0], hub, &report));
            let header = Header { round: round - 1, name, sequence: 9, fraction: 0 };
            let parcel = Parcel::sign(&village.world.id(), &liar, header, &[]);
            hand_over(village, hubs[0], &hubs[1..], &parcel);
        }
    });
    assert!(slowed < usual * 3 / 2, "{slowed} ms, and {usual} without the liar");
}
