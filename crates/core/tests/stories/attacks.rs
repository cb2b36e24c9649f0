//! Attacks on the council that once worked. The journal tells how each was found.

use std::cell::RefCell;
use std::rc::Rc;

use murmuration_core::wire::{Application, Change, Frame, Header, Message, Signer, Signers, Sum};
use murmuration_core::{Phase, Round, Scheme};

use crate::forgery::tell;
use crate::owner::{begin_recovery, enact, recover};
use crate::village::{Village, identity};

const HOST: usize = 0;
const LIAR: usize = 1;

/// The host goes on for a minute after a backup, and the liar keeps all that it is sent. The owner then
/// recovers the world from that backup, and the liar comes back as a follower.
fn recovered_from_a_backup() -> (Village, Vec<Vec<u8>>) {
    let mut village = Village::of(2);
    let (backup, kept) = (village.houses[HOST].disk.clone(), Rc::new(RefCell::new(Vec::new())));
    let keeping = kept.clone();
    village.censor = Some(Box::new(move |_, to, datagram| {
        keeping.borrow_mut().extend((to == LIAR).then(|| datagram.to_vec()));
        false
    }));
    village.run(50.0);
    (0..5).for_each(|_| assert!(village.accepts(HOST, "given up")));
    village.run(10.0);
    village.censor = None;

    village.swap_disk(LIAR, Vec::new());
    village.swap_disk(HOST, backup);
    village.start(HOST, HOST);
    recover(&mut village, HOST);
    village.followers.insert(LIAR);
    village.start(LIAR, HOST);
    village.settle();
    (village, kept.take())
}

/// Has the liar send the host each frame just before its round.
fn replay(village: &mut Village, frames: &[(Round, Frame)]) {
    for _ in 0..120 {
        let head = village.with(HOST, |peer, now| peer.status(now).round);
        for (_, frame) in frames.iter().filter(|(it, _)| (head + 20..head + 30).contains(it)) {
            let mut datagram = Vec::new();
            frame.write(&mut datagram);
            village.with(HOST, |it, now| it.handle_datagram(now, identity(LIAR).id(), &datagram));
        }
        village.run(0.5);
    }
}

#[test]
fn a_vote_from_the_history_that_the_owner_gave_up_cannot_stop_the_recovered_world() {
    let (mut village, kept) = recovered_from_a_backup();
    let old_seat = u16::from(identity(HOST).id() > identity(LIAR).id());
    // A vote does not sign its seat's number, and the host is now a whole council.
    let as_certificate = |frame| {
        let Ok(Frame::Message(Message::Vote { vote, .. } | Message::Sum { sum: vote, .. })) = frame
        else {
            return None;
        };
        let [signer] = vote.signers.unpack(2).ok()?[..] else { return None };
        let signers = Signers::pack([Signer { seat: 0, ..signer }].into_iter())?;
        let certificate = Message::Certificate(Sum { signers, ..Sum::clone(&vote) }.into());
        (signer.seat == old_seat).then_some((vote.statement.round, Frame::Message(certificate)))
    };
    let frames = kept.iter().flat_map(|datagram| Frame::parse(datagram));
    replay(&mut village, &Vec::from_iter(frames.filter_map(as_certificate)));
    assert_eq!(village.phase(HOST), Phase::Live);
    assert!(village.with(HOST, |peer, now| peer.status(now).counters.dropped_forged) > 0);
}

#[test]
fn a_parcel_from_the_history_that_the_owner_gave_up_is_not_delivered_in_the_recovered_world() {
    let (mut village, kept) = recovered_from_a_backup();
    let balls = kept.iter().flat_map(|it| Frame::parse(it)).filter_map(|frame| match frame {
        Ok(ball @ Frame::Ball(_, parcel)) => Some((Header::peek(parcel).ok()?.round, ball)),
        _ => None,
    });
    replay(&mut village, &Vec::from_iter(balls));
    assert_eq!(village.story(HOST), [""; 0]);
    assert!(village.with(HOST, |peer, now| peer.status(now).counters.dropped_forged) > 0);
}

/// Late parcels are checked by the anchors of their own rounds, which may be from before the recovery.
#[test]
fn nor_is_it_delivered_or_reported_if_it_comes_again_and_again_until_its_round_is_long_past() {
    let (mut village, kept) = recovered_from_a_backup();
    let frames = kept.iter().flat_map(|it| Frame::parse(it).flatten());
    let balls = Vec::from_iter(frames.filter(|it| matches!(it, Frame::Ball(..))));
    assert!(!balls.is_empty());
    for _ in 0..90 {
        balls.iter().for_each(|ball| tell(&mut village, LIAR, HOST, ball));
        village.run(1.0);
    }
    assert_eq!((village.story(HOST), &village.houses[HOST].gaps), (vec![], &vec![]));
}

#[test]
fn a_recovery_that_a_power_cut_undid_has_misled_nobody() {
    let mut village = Village::of(5);
    (1..5).for_each(|index| village.cut_power(index));
    village.rekeyed.insert(1);
    village.start(1, 0);
    let command = begin_recovery(&mut village, 0);
    village.cut_power(0);
    village.run(1.0);
    // The owner got no answer, and sends the same command again.
    village.isolate(&[0]);
    village.start(0, 0);
    village.run(10.0);
    enact(&mut village, 0, &command).unwrap();
    village.cut.clear();
    village.settle();
    assert!(village.accepts(1, "one recovery"));
}

#[test]
fn the_large_side_of_a_cut_learns_that_it_was_overruled_even_after_both_sides_forgot_each_other() {
    for (size, small) in [(5, 2), (60, 10)] {
        let mut village = Village::of(size);
        village.isolate(&Vec::from_iter(0..small));
        village.run(5.0);
        recover(&mut village, HOST);
        village.run(30.0);
        assert_eq!(village.with(small, |peer, _| peer.members()), size - small);
        village.cut.clear();
        village.run(30.0);
        assert!((small..size).all(|index| village.phase(index) == Phase::Diverged), "of {size}");
        assert!(village.accepts(HOST, "one world"));
    }
}

#[test]
fn a_sponsor_of_a_false_proof_of_possession_cannot_keep_everyone_checking_more() {
    let mut village = Village::of(10);
    let mut sponsor = |scheme, number| {
        let (mut contact, head) = village.with(LIAR, |peer, now| {
            let status = peer.status(now);
            (status.contact, status.round)
        });
        contact.id = identity(number).id();
        let rules = (&village.world.id(), scheme);
        let application = Application::new(rules, &identity(number), contact, head, 0);
        village.with(LIAR, |it, now| it.publish_change(now, Change::Join(application.into())));
        village.run(2.0);
        village.with(HOST, |peer, _| peer.members())
    };
    // This village signs in the other scheme.
    assert_eq!(sponsor(Scheme::Bls, 100), 10);
    assert_eq!(sponsor(Scheme::Insecure, 101), 10, "its next application was checked");
}

#[test]
fn a_visitor_that_has_erased_its_vote_key_cannot_be_seated_again_with_its_old_application() {
    for tenths in (0..32).step_by(4) {
        let mut village = Village::of(3);
        village.run(f64::from(tenths) / 10.0);
        let kept = Rc::new(RefCell::new(None));
        let keeping = kept.clone();
        village.censor = Some(Box::new(move |_, _, datagram| {
            for frame in Frame::parse(datagram) {
                if let Ok(Frame::Message(Message::Apply(application))) = frame {
                    keeping.replace(Some(application));
                }
            }
            false
        }));
        let visitor = village.add(HOST);
        while village.phase(visitor) != Phase::Live {
            village.run(0.01);
        }
        village.with(visitor, |peer, now| peer.publish_change(now, Change::Leave));
        village.with(visitor, |peer, now| peer.leave(now));
        let join = Change::Join(kept.take().unwrap());
        for _ in 0..100 {
            village.with(LIAR, |peer, now| peer.publish_change(now, join.clone()));
            village.run(0.1);
        }
        assert!(village.houses[visitor].left);
        assert_eq!(village.with(HOST, |peer, _| peer.members()), 3, "{tenths} tenths in");
    }
}
