//! How a world with hubs keeps cheaters from contesting its rounds, and ends a contest that it could not prevent.

use std::cell::Cell;
use std::rc::Rc;

use murmuration_core::Round;
use murmuration_core::vote::Step;
use murmuration_core::wire::{
    DraftPart, Frame, Header, Item, Message, Parcel, ParcelId, Report, SUGGESTION_INDEX,
};

use crate::forgery::{hand_over, round_under_way, tell};
use crate::steps::status;
use crate::village::{Village, identity};

const SIZE: usize = 66;
/// What is left of a frame that is lost.
const LOST: Frame = Frame::Have(Round(0), Vec::new());

/// A world whose round has just begun, its 16 hubs, and the other seats.
fn town() -> (Village, Vec<usize>, Vec<usize>) {
    let mut village = Village::on_strong_lines(SIZE, 0, |_| {});
    village.settle();
    let round = round_under_way(&mut village, 0);
    while round_under_way(&mut village, 0) == round {
        village.run(0.01);
    }
    village.run(0.01);
    let (hubs, others) = (0..SIZE).partition(|&it| village.with(it, |peer, _| peer.collects()));
    (village, hubs, others)
}

fn first_name(village: &mut Village, of: usize) -> ParcelId {
    ParcelId { slot: village.with(0, |peer, _| peer.slot_of(identity(of).id())).unwrap(), index: 0 }
}

fn bid(village: &mut Village, liar: usize, round: Round, payload: &[u8]) -> Parcel {
    let header = Header { round, name: first_name(village, liar), sequence: 0, fraction: 0 };
    let mut items = Vec::new();
    Item::Event(payload, None).write(&mut items);
    Parcel::sign(&village.world.id(), &identity(liar), header, &items)
}

fn contested_rounds(village: &mut Village, at: usize) -> u64 {
    status(village, at).counters.contested_rounds
}

/// Has two thirds of the hubs put one of two false parcels in their drafts of the round under way.
fn divide(village: &mut Village, hubs: &[usize]) {
    let (round, name) = (round_under_way(village, 0), first_name(village, hubs[0]));
    for (&hub, version) in hubs[1..].iter().zip((0..3).cycle()).filter(|it| it.1 > 0) {
        let report = Message::Admitted(Report::of(round, vec![(name, [version; 32])]));
        tell(village, hubs[0], hub, &Frame::Message(report));
    }
}

fn is_timeout(frame: &Frame) -> bool {
    matches!(frame, Frame::Message(Message::Vote { vote, .. }) if vote.statement.step == Step::Timeout)
}

#[test]
fn a_divided_round_is_sealed_with_no_timeouts_and_no_suggestion() {
    let (mut village, hubs, others) = town();
    village.forger = Some(Box::new(|_, _, frame| {
        let suggests = |it| Header::peek(it).is_ok_and(|it| it.name.index >= SUGGESTION_INDEX);
        if is_timeout(frame) || matches!(frame, Frame::Ball(_, it) if suggests(it)) {
            *frame = LOST;
        }
    }));
    divide(&mut village, &hubs);
    assert!(village.accepts(others[0], "a trade"));
    assert!(contested_rounds(&mut village, others[0]) > 0);
    village.run(1.0);
    village.assert_one_world(0..SIZE);
}

/// Neither half is a quorum, and the first timeouts are lost.
#[test]
fn seats_that_have_gone_ahead_bring_the_others_after_them_even_after_a_power_cut() {
    for cuts_power in [false, true] {
        let (mut village, hubs, others) = town();
        let (is_healed, went_ahead) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
        let (healed, ahead) = (is_healed.clone(), went_ahead.clone());
        village.forger = Some(Box::new(move |_, to, frame| match frame {
            Frame::Message(Message::Redraft(..)) if to % 3 > 0 => *frame = LOST,
            _ if is_timeout(frame) && !healed.get() => *frame = LOST,
            Frame::Message(Message::Vote { vote, .. }) if vote.statement.attempt == 1 => {
                ahead.set(true)
            }
            _ => {}
        }));
        divide(&mut village, &hubs);
        village.publish(others[0], "a trade").unwrap();
        village.run(1.0);
        assert!(went_ahead.get() && village.houses[others[0]].events.is_empty());
        is_healed.set(true);
        if cuts_power {
            (0..SIZE).for_each(|index| village.cut_power(index));
            (0..SIZE).for_each(|index| village.start(index, 0));
            village.settle();
        }
        assert!(village.accepts(others[1], "another"));
        village.run(1.0);
        village.assert_one_world(0..SIZE);
    }
}

/// One hub never hears of the equivocation.
#[test]
fn a_barred_publishers_parcel_that_one_hub_admits_contests_no_round() {
    let (mut village, hubs, others) = town();
    let (liar, unaware, round) = (others[0], hubs[0], round_under_way(&mut village, 0) + 3);
    village.forger = Some(Box::new(move |_, to, frame| {
        let is_proof = |it| Header::peek(it).is_ok_and(|it| it.round == round);
        if to == unaware && matches!(frame, Frame::Ball(_, it) if is_proof(it)) {
            *frame = LOST;
        }
    }));
    for payload in [b"I bid 1", b"I bid 9"] {
        let version = bid(&mut village, liar, round, payload);
        hand_over(&mut village, liar, &others[1..], &version);
    }
    village.run(3.0);
    let (before, round) =
        (contested_rounds(&mut village, others[1]), round_under_way(&mut village, 0));
    let parcel = bid(&mut village, liar, round + 1, b"I bid 5");
    tell(&mut village, liar, unaware, &Frame::Message(Message::Submit((0, 1), parcel.bytes)));
    village.run(0.6);
    assert_eq!(village.houses[others[1]].events.len(), 1);
    assert_eq!(contested_rounds(&mut village, others[1]), before);
}

#[test]
fn gossip_carries_a_publishers_parcel_only_if_it_is_in_time_for_a_draft() {
    let copies = [0, 4].map(|ahead| {
        let (mut village, _, others) = town();
        let (liar, round) = (others[0], round_under_way(&mut village, 0));
        let copies = Rc::new(Cell::new(0));
        let noted = copies.clone();
        village.censor = Some(Box::new(move |_, _, datagram| {
            noted.set(noted.get() + usize::from(datagram.windows(7).any(|it| it == b"I bid 5")));
            false
        }));
        let links = village.with(liar, |peer, _| peer.view());
        let link = *others.iter().find(|&&it| links.contains(&identity(it).id())).unwrap();
        let parcel = bid(&mut village, liar, round + ahead, b"I bid 5");
        tell(&mut village, liar, link, &Frame::Ball(40, &parcel.bytes));
        village.run(1.0);
        copies.get()
    });
    assert!(copies[0] == 0 && copies[1] >= SIZE - 2, "{copies:?}");
}

/// Hubs send some seats ahead with the drafted set and some with none, while others lock in the first attempt.
#[test]
fn seats_that_hubs_send_ahead_at_random_keep_one_world_through_a_power_cut() {
    for (seed, cut_share) in [(1, 0.3), (2, 1.0)] {
        let (mut village, _, others) = town();
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut dice, went_ahead) = (rng.fork(), Rc::new(Cell::new(false)));
        let ahead = went_ahead.clone();
        village.forger = Some(Box::new(move |_, _, frame| {
            let part = match frame {
                Frame::Message(Message::Draft(it)) if dice.bool() => match dice.bool() {
                    true => DraftPart::empty(it.round),
                    false => it.clone(),
                },
                Frame::Message(Message::Certificate(it)) if dice.f64() < 0.25 => {
                    DraftPart::empty(it.statement.last_round())
                }
                Frame::Message(Message::Vote { vote, .. }) if vote.statement.attempt == 1 => {
                    return ahead.set(true);
                }
                _ => return,
            };
            *frame = Frame::Message(Message::Redraft(part, true));
        }));
        village.houses.iter_mut().for_each(|it| it.expired = Some(Vec::new()));
        for turn in 0..25 {
            _ = village.publish(others[rng.usize(..others.len())], vec![turn]);
            village.run(0.12);
        }
        assert!(went_ahead.get() && !village.houses[others[0]].events.is_empty());
        let cut = Vec::from_iter((0..SIZE).filter(|_| rng.f64() < cut_share));
        cut.iter().for_each(|&index| village.cut_power(index));
        cut.iter().for_each(|&index| village.start(index, 0));
        village.run(4.0);
        village.forger = None;
        village.settle();
        village.run(3.0);
        assert!(village.accepts(others[1], "another"));
        village.run(2.0);
        village.assert_one_world(0..SIZE);
    }
}
