//! Sealing on one vote, and what becomes of seats that are bound to a set when that fails.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{Frame, Line, Message, Signers, Span, Statement, Sum};
use murmuration_core::{LedgerVersion, Round, Scheme};

use crate::forgery::tell;
use crate::steps::status;
use crate::village::Village;

/// Of these 37 are a quorum, 47 after a reboot, and 55 a fast one.
const SIZE: usize = 66;
/// What is left of a frame that is lost.
pub const LOST: Frame = Frame::Have(Round(0), Vec::new());

/// A world that has been busy for a while, its 16 hubs, and the other seats.
pub fn town(version: LedgerVersion) -> (Village, Vec<usize>, Vec<usize>) {
    let is_outdated = version < LedgerVersion::NEWEST;
    let mut village =
        Village::founded((version, Line::Strong), SIZE, 0, |it| it.is_outdated = is_outdated);
    village.settle();
    let (hubs, others): (_, Vec<_>) =
        (0..SIZE).partition(|&it| village.with(it, |peer, _| peer.collects()));
    trade(&mut village, &others[..1], 25);
    village.run(1.0);
    (village, hubs, others)
}

/// Has some peers publish in each of so many rounds.
pub fn trade(village: &mut Village, traders: &[usize], rounds: usize) {
    for _ in 0..rounds {
        traders.iter().for_each(|&it| _ = village.publish(it, "a trade"));
        village.run(0.1);
    }
}

fn memory_of(vote: &Sum) -> Memory {
    vote.signers.unpack(SIZE).unwrap()[0].memory
}

/// The steps and memories of all votes on events in so many busy rounds, and how many rounds one vote sealed.
fn votes_in(
    village: &mut Village,
    trader: usize,
    rounds: usize,
) -> (BTreeSet<(Step, Memory)>, u64) {
    let (votes, before) =
        (Rc::new(RefCell::new(BTreeSet::new())), status(village, trader).counters);
    let noted = votes.clone();
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Message(Message::Vote { vote, .. }) = frame
            && vote.statement.digest != Digest([0; 32])
        {
            noted.borrow_mut().insert((vote.statement.step, memory_of(vote)));
        }
    }));
    trade(village, &[trader], rounds);
    assert!(village.accepts(trader, "the last"));
    (votes.take(), status(village, trader).counters.fast_rounds - before.fast_rounds)
}

fn reboot(village: &mut Village, peers: &[usize]) {
    peers.iter().for_each(|&index| village.cut_power(index));
    peers.iter().for_each(|&index| village.start(index, peers[0]));
}

#[test]
fn a_calm_world_signs_no_precommit_and_one_without_a_fifth_of_its_seats_holds_no_set() {
    let (mut village, _, others) = town(LedgerVersion::NEWEST);
    let (votes, fast) = votes_in(&mut village, others[0], 10);
    assert!(fast >= 10 && votes.iter().all(|it| it.0 == Step::Prevote), "{fast}: {votes:?}");

    others[37..].iter().for_each(|&it| village.cut_power(it));
    votes_in(&mut village, others[0], 20);
    let two_votes = [(Step::Prevote, Memory::Backing), (Step::Precommit, Memory::Sure)];
    assert_eq!(votes_in(&mut village, others[0], 10), (two_votes.into(), 0));

    others[37..].iter().for_each(|&it| village.start(it, 0));
    village.settle();
    votes_in(&mut village, others[0], 10);
    assert!(votes_in(&mut village, others[0], 10).1 >= 10);
    village.assert_one_world(0..SIZE);
}

/// A fifth of the seats are late once, and then for long, and then a round is contested, in a world whose heartbeats
/// ask to skip over half of the rounds.
#[test]
fn a_crowded_world_takes_two_votes_or_one_and_does_not_race_them() {
    let (mut village, _, others) = town(LedgerVersion::NEWEST);
    let (contested, spoils) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
    let mut votes_in = |rounds: usize, late: &[usize]| {
        let votes = Rc::new(RefCell::new(BTreeSet::new()));
        let (noted, late) = (votes.clone(), late.to_vec());
        let (contested, spoils) = (contested.clone(), spoils.clone());
        village.forger = Some(Box::new(move |from, _, frame| match frame {
            Frame::Heartbeat(heartbeat) => heartbeat.skips = 160,
            Frame::Message(Message::Vote { .. }) if late.contains(&from) => *frame = LOST,
            Frame::Message(Message::Vote { vote, .. }) => {
                let Statement { round, attempt, step, .. } = vote.statement;
                noted.borrow_mut().insert((step, memory_of(vote)));
                if spoils.take() {
                    contested.set(Some(round + 4));
                }
                let is_hit = vote.statement.rounds().any(|it| Some(it) == contested.get());
                if is_hit && (attempt, step) == (0, Step::Prevote) {
                    *frame = LOST;
                }
            }
            _ => {}
        }));
        trade(&mut village, &others[..1], rounds);
        let votes = votes.take();
        [(Step::Prevote, Memory::Holding), (Step::Precommit, Memory::Sure)]
            .map(|it| votes.contains(&it))
    };
    votes_in(10, &[]);
    votes_in(4, &others[37..]);
    votes_in(20, &[]);
    assert_eq!(votes_in(20, &[]), [true, false]);
    votes_in(40, &[]);
    assert_eq!(votes_in(20, &[]), [true, false]);
    votes_in(20, &others[37..]);
    assert_eq!(votes_in(20, &others[37..]), [false, true]);
    votes_in(20, &[]);
    assert_eq!(votes_in(20, &[]), [true, false]);
    spoils.set(true);
    votes_in(8, &[]);
    assert_eq!(votes_in(20, &[]), [false, true]);
    votes_in(40, &[]);
    assert_eq!(votes_in(20, &[]), [true, false]);
}

/// No seat sees a certificate, the publisher is gone, and the next attempts are offered the empty set.
#[test]
fn a_set_that_one_hub_has_sealed_unseen_is_sealed_by_the_rest_even_after_a_power_cut() {
    for cuts_power in [false, true] {
        let (mut village, hubs, others) = town(LedgerVersion::NEWEST);
        let (hub, hides_all) = (hubs[0], Rc::new(Cell::new(true)));
        let hides = hides_all.clone();
        village.forger = Some(Box::new(move |from, to, frame| match frame {
            Frame::Message(Message::Certificate(_) | Message::Proof(_)) if from == hub => {
                *frame = LOST
            }
            Frame::Message(Message::Sum { sum, .. } | Message::Vote { vote: sum, again: true })
                if to != hub
                    && (hides.get()
                        || (sum.statement.attempt, sum.statement.step) == (0, Step::Prevote)) =>
            {
                *frame = LOST
            }
            _ => {}
        }));
        let known = village.houses[hub].events.len();
        village.publish(others[0], "the deed").unwrap();
        while village.houses[hub].events.len() == known {
            village.run(0.001);
        }
        village.cut_power(hub);
        village.cut_power(others[0]);
        assert_eq!(village.houses[others[1]].events.len(), known);
        village.run(5.0);
        let rest = [&hubs[1..], &others[1..]].concat();
        if cuts_power {
            reboot(&mut village, &rest);
        }
        hides_all.set(false);
        let has_it = |village: &Village| village.houses[others[1]].events.len() > known;
        assert!((0..200).any(|_| (village.run(0.1), has_it(&village)).1));
        village.forger = None;
        village.start(hub, others[1]);
        village.run(2.0);
        village.assert_one_world(rest.into_iter().chain([hub]));
        assert!([hub, others[1]].iter().all(|&it| village.story(it)[known] == "the deed"));
    }
}

/// Cuts the world into two sides of hubs with their seats, until each side holds a set of its own for one round.
/// Returns the sides, which are still apart.
pub fn divide(village: &mut Village, hubs: &[usize], others: &[usize]) -> [Vec<usize>; 2] {
    let chosen = Rc::new(RefCell::new(BTreeMap::new()));
    let held = Rc::new(RefCell::new(BTreeMap::<Round, BTreeMap<usize, Digest>>::new()));
    let (noted, holders) = (chosen.clone(), held.clone());
    village.forger = Some(Box::new(move |from, to, frame| {
        if let Frame::Message(Message::Vote { vote, again: false }) = frame {
            noted.borrow_mut().insert(from, to);
            if memory_of(vote) == Memory::Holding {
                let mut holders = holders.borrow_mut();
                holders
                    .entry(vote.statement.last_round())
                    .or_default()
                    .insert(from, vote.statement.digest);
            }
        }
    }));
    trade(village, &others[..1], 5);
    let mut sides = [Vec::new(), Vec::new()];
    for &hub in hubs {
        let side = sides.iter_mut().min_by_key(|it| it.len()).unwrap();
        side.extend(others.iter().filter(|it| chosen.borrow()[it] == hub).chain([&hub]));
    }
    // Parcels still cross, so each side gets its set.
    let first = sides[0].clone();
    let mut watch = village.forger.take().unwrap();
    village.forger = Some(Box::new(move |from, to, frame| {
        watch(from, to, frame);
        if matches!(frame, Frame::Message(_)) && first.contains(&from) != first.contains(&to) {
            *frame = LOST;
        }
    }));
    held.take();
    trade(village, &[sides[0][0], sides[1][0]], 6);
    let is_divided = |holders: &BTreeMap<usize, Digest>| {
        let sets = BTreeSet::from_iter(holders.values());
        sets.into_iter()
            .filter(|&set| holders.values().filter(|&it| it == set).count() >= 20)
            .count()
            == 2
    };
    assert!(held.borrow().values().any(is_divided), "{:?}", held.borrow());
    village.forger = None;
    sides
}

#[test]
fn seats_that_hold_two_sets_release_each_other_after_losing_a_third_or_after_a_power_cut() {
    for (gone, cuts_power) in [(23, false), (18, true)] {
        let (mut village, hubs, others) = town(LedgerVersion::NEWEST);
        let [left, right] = divide(&mut village, &hubs, &others);
        let mut peers = Vec::from_iter(left.iter().zip(&right).flat_map(|(&a, &b)| [a, b]));
        peers.extend((0..SIZE).filter(|it| !peers.contains(it)).collect::<Vec<_>>());
        peers.drain(SIZE - gone..).for_each(|it| village.cut_power(it));
        if cuts_power {
            reboot(&mut village, &peers);
        }
        let stuck = status(&mut village, peers[0]).round;
        let goes_on =
            |_: &u32| (village.run(0.1), status(&mut village, peers[0]).round > stuck + 10).1;
        let tenths = (1..150).find(goes_on);
        println!("{gone} gone, power cut {cuts_power}: {tenths:?} tenths of a second");
        assert!(tenths.is_some());
        village.assert_one_world(peers.into_iter());
    }
}

/// The 66 bear 6 liars, and a release takes 19 seats.
#[test]
fn a_seat_checks_few_sums_of_dissent_and_only_enough_true_ones_release_it() {
    let (mut village, _, others) = town(LedgerVersion::NEWEST);
    let votes = Rc::new(RefCell::new(BTreeMap::new()));
    let noted = votes.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        if let Frame::Message(Message::Vote { vote, .. }) = frame {
            if vote.statement.digest != Digest([0; 32]) {
                let Statement { step, .. } = vote.statement;
                noted
                    .borrow_mut()
                    .entry((from, step, vote.statement.last_round()))
                    .or_insert((to, vote.statement));
            }
            *frame = LOST;
        }
    }));
    village.publish(others[0], "a trade").unwrap();
    let has_voted = |seat: usize| {
        votes.borrow().iter().find(|it| it.0.0 == seat && it.0.1 == Step::Prevote).map(|it| *it.1)
    };
    while !others.iter().all(|&it| has_voted(it).is_some()) {
        village.run(0.01);
    }
    village.run(0.05);
    let (round, (_, held)) =
        (has_voted(others[0]).unwrap().1.last_round(), has_voted(others[0]).unwrap());
    let statement =
        Statement { round, span: Span::ONE, step: Step::Release, digest: Digest::NONE, ..held };
    let sign =
        |&it: &usize| village.with(it, |peer, _| peer.sign_vote(statement, Memory::Sure)).unwrap();
    let dissent = Vec::from_iter(others[20..39].iter().map(sign));
    let sum = |signed: &[Sum], listed: &[Sum]| Sum {
        statement,
        signers: Signers::pack(listed.iter().flat_map(|it| it.signers.unpack(SIZE).unwrap()))
            .unwrap(),
        signature: Scheme::Insecure.sum(signed.iter().map(|it| it.signature)).unwrap(),
    };
    let mut checks = |seat: usize, from: Option<usize>, sums: &[Sum]| {
        let before = village.with(seat, |peer, _| peer.signature_us());
        for sum in sums {
            let from = from.unwrap_or(has_voted(seat).unwrap().0);
            tell(&mut village, from, seat, &Frame::Message(Message::Dissent(sum.clone().into())));
        }
        (village.with(seat, |peer, _| peer.signature_us()) - before) / 1125
    };
    assert_eq!(checks(others[1], Some(others[20]), &dissent), 0);
    assert_eq!(checks(others[1], None, &dissent), 4);
    assert_eq!(checks(others[2], None, &[sum(&dissent[1..], &dissent)]), 1);
    assert_eq!(checks(others[3], None, &[sum(&dissent[1..], &dissent[1..])]), 1);
    assert_eq!(
        checks(others[4], None, &[sum(&dissent[1..], &dissent[1..]), dissent[0].clone()]),
        2
    );
    village.run(2.0);
    let backed =
        [1, 2, 3, 4].map(|it| votes.borrow()[&(others[it], Step::Release, round)].1.digest);
    assert_eq!(backed, [held.digest, held.digest, held.digest, Digest::NONE]);
}

#[test]
fn an_older_world_takes_two_votes_and_one_after_an_update_in_the_middle_of_a_vote() {
    let (mut village, _, others) = town(LedgerVersion::V1);
    let two_votes = [(Step::Prevote, Memory::Sure), (Step::Precommit, Memory::Sure)];
    village.is_outdated = false;
    for version in [LedgerVersion::V1, LedgerVersion::V2] {
        while status(&mut village, others[0]).ledger_version < version {
            trade(&mut village, &others[..1], 1);
        }
        assert_eq!(votes_in(&mut village, others[0], 3), (two_votes.into(), 0));
        trade(&mut village, &others[..1], 5);
        reboot(&mut village, &Vec::from_iter(0..SIZE));
        village.settle();
    }
    assert!((0..10).any(|_| votes_in(&mut village, others[0], 20).1 >= 20));
    village.assert_one_world(0..SIZE);
}
