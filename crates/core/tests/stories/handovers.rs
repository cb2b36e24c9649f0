//! Seats that quit or crash at a bad moment. Nobody lies.

use std::cell::RefCell;
use std::rc::Rc;

use murmuration_core::vote::Step;
use murmuration_core::wire::{Frame, Message};
use murmuration_core::{Phase, Round};

use crate::village::Village;

/// The host quits just after its first friend has joined, and one datagram in ten is lost. No peer lies or crashes.
#[test]
fn a_host_that_hands_over_to_a_newcomer_does_not_take_the_last_proofs_with_it() {
    let is_stuck = |&seed: &u64| {
        let mut village = Village::of(1);
        village.run(0.137 * (seed % 24) as f64);
        let mut dice = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
        village.censor = Some(Box::new(move |_, _, _| {
            dice ^= dice << 13;
            dice ^= dice >> 7;
            dice ^= dice << 17;
            (dice >> 20) % 100 < 10
        }));
        let friend = village.add(0);
        while village.phase(friend) != Phase::Live {
            village.run(0.01);
        }
        village.with(0, |peer, now| peer.leave(now));
        village.run(20.0);
        village.censor = None;
        village.run(20.0);
        assert!(village.houses[0].left);
        let is_stuck = !village.accepts(friend, "after");
        if is_stuck {
            let (erased, status) =
                (village.houses[0].off_roster, village.with(friend, |peer, now| peer.status(now)));
            println!(
                "seed {seed}: the host erased its key: {erased}. The friend: {}",
                status.reason
            );
        }
        is_stuck
    };
    assert_eq!(Vec::from_iter((0..50).filter(is_stuck)), [0; 0]);
}

/// Three friends vote on a quiet batch. Peer 0 hears nothing for a moment, and the others' timeouts and
/// precommits are lost but for one round's. Peer 2 then crashes, and peer 0 gets the certificate of prevotes and that round's proof
/// between two ticks. Nobody lies, and from then on nothing is lost.
#[test]
fn a_seat_that_gets_one_proof_of_a_quiet_batch_before_it_has_noted_its_locks_still_votes() {
    let mut village = Village::of(3);
    let head = |it: &mut Village, index| it.with(index, |peer, now| peer.status(now).round);
    let before = head(&mut village, 0);
    while head(&mut village, 0) == before {
        village.run(0.01);
    }
    village.run(1.2);
    village.cut.extend([(1, 0), (2, 0)]);
    let (sealed, held) = (head(&mut village, 0) + 9, Rc::new(RefCell::new([None, None])));
    let noted = held.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        let Frame::Message(message) = frame else { return };
        let (is_certificate, sum) = match message {
            Message::Vote { vote: sum, .. } | Message::Sum { sum, .. } => (false, sum),
            Message::Certificate(sum) | Message::Proof(sum) => (true, sum),
            _ => return,
        };
        let is_precommit = sum.statement.step == Step::Precommit;
        let is_lost =
            (is_precommit && sum.statement.round != sealed) || sum.statement.step == Step::Timeout;
        if (from, to) == (1, 0) && is_certificate && !is_lost {
            noted.borrow_mut()[usize::from(is_precommit)].get_or_insert(message.clone());
        }
        if is_lost {
            *frame = Frame::Have(Round(0), Vec::new());
        }
    }));
    assert!((0..300).any(|_| {
        village.run(0.01);
        held.borrow().iter().all(Option::is_some)
    }));
    village.cut_power(2);
    let mut datagram = Vec::new();
    held.take().into_iter().flatten().for_each(|it| Frame::Message(it).write(&mut datagram));
    village.inject(1, 0, &datagram);
    village.run(0.05);
    village.cut.clear();
    village.forger = None;
    village.run(120.0);
    let votes = [0, 1].map(|it| village.with(it, |peer, _| peer.describe_vote()));
    let status = village.with(1, |peer, now| peer.status(now));
    assert!(status.round > sealed, "{:?}: {}\n{votes:#?}", status.phase, status.reason);
}

/// Two of three friends quit. The third loses its line for 4 s, just before their last rounds.
#[test]
fn friends_that_quit_while_the_last_one_is_cut_off_do_not_take_the_last_proofs_with_them() {
    let is_stuck = |&tenths: &u32| {
        let mut village = Village::of(3);
        (0..2).for_each(|it| village.with(it, |peer, now| peer.leave(now)));
        village.run(f64::from(tenths) / 10.0);
        village.isolate(&[2]);
        village.run(4.0);
        village.cut.clear();
        village.run(60.0);
        let is_stuck = !village.accepts(2, "after");
        if is_stuck {
            assert!(village.houses[0].left && village.houses[1].left);
            println!("{tenths}: {}", village.with(2, |peer, now| peer.status(now)).reason);
        }
        is_stuck
    };
    assert_eq!(Vec::from_iter((0..100).step_by(3).filter(is_stuck)), [0; 0]);
}

/// One of three friends loses its line for 1.4 s, just as another quits, and can send 0.5 s before it can
/// receive again. The third quits 1.5 s after the first.
#[test]
fn a_friend_whose_line_drops_for_a_moment_can_play_on_after_the_others_have_quit() {
    let mut evictions = 0;
    let is_stuck = |&tenths: &u32| {
        let mut village = Village::of(3);
        village.run(f64::from(tenths) / 10.0);
        village.isolate(&[2]);
        village.with(0, |peer, now| peer.leave(now));
        village.run(1.4);
        village.cut.retain(|&(_, to)| to == 2);
        village.run(0.1);
        village.with(1, |peer, now| peer.leave(now));
        village.run(0.4);
        village.cut.clear();
        evictions += u32::from((0..500).any(|_| {
            village.run(0.01);
            village.with(2, |peer, _| peer.is_evicted())
        }));
        village.run(60.0);
        let is_stuck = !village.accepts(2, "after");
        if is_stuck {
            println!("{tenths}: {}", village.with(2, |peer, now| peer.status(now)).reason);
        }
        is_stuck
    };
    let stuck = Vec::from_iter((0..32).filter(is_stuck));
    assert_eq!((evictions, stuck), (0, vec![]));
}
