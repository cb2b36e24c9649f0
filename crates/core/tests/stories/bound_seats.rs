//! Rounds that cannot end until the seats that hold a set are released, or the others get that set.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{Frame, Message, SUGGESTION_INDEX, Sum};
use murmuration_core::{LedgerVersion, Record, Round};

use crate::forgery::{round_under_way, tell};
use crate::hubs::{draft, draft_for, link, sign};
use crate::one_vote::{LOST, divide, town, trade};
use crate::steps::status;
use crate::village::Village;

/// Lets a world seal a few rounds on one vote, and returns its hubs and its other seats.
fn warm_up(village: &mut Village) -> (Vec<usize>, Vec<usize>) {
    village.settle();
    village.houses.iter_mut().for_each(|it| it.expired = Some(Vec::new()));
    let (hubs, others): (_, Vec<_>) =
        (0..village.houses.len()).partition(|&it| village.with(it, |peer, _| peer.collects()));
    trade(village, &others[..1], 5);
    village.run(0.5);
    assert!(status(village, others[0]).counters.fast_rounds > 0);
    (hubs, others)
}

fn gets_past(village: &mut Village, peer: usize, round: Round, seconds: u32) -> bool {
    let tenths =
        (1..10 * seconds).find(|_| (village.run(0.1), status(village, peer).round > round).1);
    println!(
        "after {tenths:?} tenths of a second: {}",
        village.with(peer, |it, _| it.describe_vote())
    );
    tenths.is_some()
}

fn is_first_prevote(sum: &Sum) -> bool {
    (sum.statement.attempt, sum.statement.step) == (0, Step::Prevote)
}

/// The hubs cannot hear each other, so each drafts a set of its own. Then 35% of the seats die, and all the hubs among
/// them. A collector passes on no small minority, and the story loses what it would, as if it had many more clients.
#[test]
fn seats_that_hold_many_sets_are_released_although_no_collector_passes_their_dissent_on() {
    let mut village = Village::on_strong_lines(120, 0, |_| {});
    let (hubs, others) = warm_up(&mut village);
    trade(&mut village, &others[..20], 5);
    let held = Rc::new(RefCell::new(BTreeSet::new()));
    let (parted, noted) = (hubs.clone(), held.clone());
    village.forger = Some(Box::new(move |from, to, frame| {
        if let Frame::Message(Message::Vote { vote, .. }) = frame
            && vote.signers.unpack(120).unwrap()[0].memory == Memory::Holding
        {
            noted.borrow_mut().insert(vote.statement.digest);
        }
        if matches!(frame, Frame::Message(_)) && parted.contains(&from) && parted.contains(&to) {
            *frame = LOST;
        }
    }));
    let round = round_under_way(&mut village, others[0]);
    trade(&mut village, &others[..20], 3);
    assert!(held.borrow().len() > hubs.len(), "{} sets are held", held.borrow().len());
    village.forger = Some(Box::new(|_, _, frame| {
        if let Frame::Message(Message::Sum { sum, .. }) = frame
            && (sum.statement.step == Step::Release || is_first_prevote(sum))
        {
            *frame = LOST;
        }
    }));
    let (left, gone) = others.split_at(78);
    hubs.iter().chain(gone).for_each(|&it| village.cut_power(it));
    assert!(gets_past(&mut village, left[0], round + 3, 10));
    village.assert_one_world(left.iter().copied());
}

/// Every hub lies, and has each of its seats back a set that no other has. So no two releases add up. Ten seats never
/// get their sets, and releases for those would only fill the collectors' lines.
#[test]
fn seats_that_each_hold_a_set_of_their_own_are_released() {
    let mut village = Village::on_strong_lines(66, 0, |_| {});
    let (hubs, others) = warm_up(&mut village);
    let round = round_under_way(&mut village, others[0]) + 1;
    let held = Rc::new(RefCell::new(BTreeSet::new()));
    let (noted, gang) = (held.clone(), hubs.clone());
    village.forger = Some(Box::new(move |from, _, frame| match frame {
        Frame::Message(Message::Vote { vote, .. })
            if vote.signers.unpack(66).unwrap()[0].memory == Memory::Holding =>
        {
            noted.borrow_mut().insert(vote.statement.digest);
        }
        Frame::Ball(..) | Frame::Have(..) => *frame = LOST,
        Frame::Message(_) if gang.contains(&from) => *frame = LOST,
        _ => {}
    }));
    for (&seat, index) in others.iter().zip(0..) {
        let liar = hubs[index as usize % hubs.len()];
        let parcel = sign(&mut village, liar, (round, index / hubs.len() as u32), b"drafted");
        link(&mut village, liar, seat);
        if index >= 10 {
            tell(&mut village, liar, seat, &Frame::Ball(1, &parcel.bytes));
        }
        draft_for(&mut village, &hubs, seat, &parcel);
    }
    village.run(0.3);
    assert!(held.borrow().len() >= others.len() - 10, "{} sets are held", held.borrow().len());
    hubs.iter().for_each(|&it| village.cut_power(it));
    let (unbound, mut is_late) = (others[..10].to_vec(), false);
    village.forger = Some(Box::new(move |_, to, frame| match frame {
        Frame::Message(Message::Vote { vote, .. }) => is_late |= vote.statement.attempt > 2,
        Frame::Message(Message::Dissent(sum)) if sum.statement.round == round => {
            assert!(is_late || !unbound.contains(&to), "a seat that is not bound is released")
        }
        _ => {}
    }));
    assert!(gets_past(&mut village, others[0], round, 8));
    village.assert_one_world(others.into_iter());
}

/// All back the hubs' draft, its parcel reaches eleven seats, and the first prevotes are lost. No quorum can do without
/// those eleven. Lying suggesters then fill the others' pools with what they list.
#[test]
fn seats_whose_pools_were_filled_still_get_a_set_that_others_hold_with_no_certificate() {
    let mut village = Village::on_strong_lines(66, 0, |it| {
        (it.world.council.liars_percent, it.world.publisher_bytes_per_s) = (20, 1 << 20);
    });
    let (hubs, others) = warm_up(&mut village);
    let round = round_under_way(&mut village, others[0]) + 1;
    let (liars, (holders, rest)) = (hubs[..13].to_vec(), others.split_at(11));
    let parcel = sign(&mut village, hubs[0], (round, 0), b"drafted");
    let names = hubs.iter().flat_map(|&hub| (1..128).map(move |index| (hub, index)));
    let junk = names.map(|(hub, index)| sign(&mut village, hub, (round, index), &[0; 1040]));
    let junk = BTreeMap::from_iter(junk.map(|it| (it.header.name, it)));
    let entries = Vec::from_iter(junk.iter().map(|(name, it)| (name, it.version(7))));
    let list = postcard::to_allocvec(&(1u8, Digest([7; 32]), 7u32, entries)).unwrap();
    let mut suggestions = Vec::new();
    for (piece, index) in (0..3).flat_map(|it| list.chunks(1000).zip(SUGGESTION_INDEX + 48 * it..))
    {
        let piece = [&[list.len().div_ceil(1000) as u8], piece].concat();
        suggestions
            .extend(liars.iter().map(|&it| (it, sign(&mut village, it, (round, index), &piece))));
    }

    let (drafted, lacking) = (parcel.bytes.clone(), BTreeSet::from_iter(rest.iter().copied()));
    let wants = Rc::new(RefCell::new(Vec::new()));
    let (noted, gang) = (wants.clone(), liars.clone());
    village.forger = Some(Box::new(move |from, to, frame| match frame {
        Frame::Ball(_, bytes) if **bytes == drafted && lacking.contains(&to) => *frame = LOST,
        Frame::Message(Message::Vote { vote, .. })
            if is_first_prevote(vote) && vote.statement.last_round() >= round =>
        {
            *frame = LOST
        }
        Frame::Want(of, names) if *of == round && gang.contains(&to) => {
            noted.borrow_mut().extend(names.iter().map(|&name| (from, to, name)))
        }
        _ => {}
    }));
    for &seat in holders {
        link(&mut village, hubs[0], seat);
        tell(&mut village, hubs[0], seat, &Frame::Ball(1, &parcel.bytes));
    }
    draft(&mut village, &hubs, &parcel);
    village.run(0.25);
    hubs.iter().for_each(|&it| village.cut_power(it));
    for step in 0..400 {
        village.run(0.01);
        for &seat in rest.iter().filter(|_| step % 20 == 0) {
            liars.iter().for_each(|&liar| link(&mut village, liar, seat));
            for (liar, part) in suggestions.iter().filter(|_| step == 100) {
                tell(&mut village, *liar, seat, &Frame::Ball(0, &part.bytes));
            }
        }
        for (seat, liar, name) in wants.take() {
            if let Some(parcel) = junk.get(&name) {
                tell(&mut village, liar, seat, &Frame::Ball(0, &parcel.bytes));
            }
        }
    }
    assert!(!gets_past(&mut village, holders[0], round - 1, 1), "the holders are needed");
    village.forger = None;
    assert!(gets_past(&mut village, holders[0], round - 1, 8));
    village.assert_one_world(others.into_iter());
}

/// So many are blank that a certificate needs every seat.
#[test]
fn a_rebooted_world_goes_on_although_copied_logs_hold_two_sets() {
    let (mut village, hubs, others) = town(LedgerVersion::NEWEST);
    village.houses.iter_mut().for_each(|it| it.expired = Some(Vec::new()));
    let [left, right] = divide(&mut village, &hubs, &others);
    (0..66).for_each(|it| village.cut_power(it));
    for &it in left[..13].iter().chain(&right[..13]) {
        village.houses[it].disk.push(Record::copied(true));
    }
    (0..66).for_each(|it| village.start(it, 0));
    let stuck = status(&mut village, 0).round;
    assert!(gets_past(&mut village, 0, stuck + 10, 6), "the world holds with every seat running");
}
