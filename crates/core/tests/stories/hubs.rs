//! Attacks on hubs and by hubs, in a world that is large enough to have drafts.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{
    DraftPart, Flags, Frame, Header, Heartbeat, Item, ListPart, Message, Parcel, ParcelId, Ping,
    Report, SUGGESTION_INDEX, Signer, Signers, Slot, Span, Statement, Sum,
};
use murmuration_core::{Round, Stage, Status};

use crate::village::{Village, identity};

const SIZE: usize = 66;

/// A world that bears 16 liars, and its 16 hubs. Liars can be all the hubs, by claiming the strongest lines.
fn town() -> (Village, Vec<usize>) {
    let mut village = Village::on_strong_lines(SIZE, 0, |it| {
        (it.world.council.liars_percent, it.world.publisher_bytes_per_s) = (25, 1 << 20);
    });
    village.settle();
    let hubs = Vec::from_iter((0..SIZE).filter(|&it| village.with(it, |peer, _| peer.collects())));
    assert_eq!(hubs.len(), 16);
    assert!((0..SIZE).any(|it| village.with(it, |peer, _| peer.feeds())));
    (village, hubs)
}

fn first_honest(hubs: &[usize]) -> usize {
    (0..SIZE).find(|it| !hubs.contains(it)).unwrap()
}

fn status(village: &mut Village, index: usize) -> Status {
    village.with(index, |peer, now| peer.status(now))
}

fn round_under_way(village: &mut Village) -> Round {
    village.with(0, |peer, now| peer.bearings(now)).unwrap().round
}

fn tell(village: &mut Village, from: usize, to: usize, frame: &Frame) {
    let mut datagram = Vec::new();
    frame.write(&mut datagram);
    village.inject(from, to, &datagram);
}

/// Makes a liar one of a peer's links.
pub fn link(village: &mut Village, liar: usize, to: usize) {
    let flags = Flags { needs_you: true, ..Flags::default() };
    tell(village, liar, to, &Frame::Heartbeat(Heartbeat { flags, ..Heartbeat::default() }));
}

pub fn sign(
    village: &mut Village,
    liar: usize,
    (round, index): (Round, u32),
    piece: &[u8],
) -> Parcel {
    let slot = village.with(liar, |peer, _| peer.slot_of(identity(liar).id())).unwrap();
    let header = Header { round, name: ParcelId { slot, index }, sequence: 0, fraction: 0 };
    let mut items = Vec::new();
    Item::Piece(piece).write(&mut items);
    Parcel::sign(&village.world.id(), &identity(liar), header, &items)
}

/// Has all the hubs draft a set of one parcel, before their own peers can draft another.
pub fn draft(village: &mut Village, hubs: &[usize], parcel: &Parcel) {
    for hub in hubs.chunks(1) {
        (0..SIZE).for_each(|seat| draft_for(village, hub, seat, parcel));
    }
}

/// The same for one seat.
pub fn draft_for(village: &mut Village, hubs: &[usize], seat: usize, parcel: &Parcel) {
    let (round, digest) = (parcel.header.round, Digest(blake3::hash(&parcel.hash).into()));
    let part = DraftPart { round, digest, count: 1, names: vec![parcel.header.name] };
    for &hub in hubs {
        tell(village, hub, seat, &Frame::Message(Message::Draft(part.clone())));
    }
}

fn assert_gets_past(village: &mut Village, round: Round) {
    let is_past = (0..60).any(|_| {
        village.run(0.5);
        (0..SIZE).all(|it| status(village, it).round > round)
    });
    let votes = [0, 1].map(|it| village.with(it, |peer, _| peer.describe_vote()));
    assert!(is_past, "{votes:#?}");
}

/// A pool takes two versions of a suggestion's part. Half of the seats get the drafted version, and the
/// others two more, so those could never have the set that the first half would lock on.
#[test]
fn a_draft_that_half_of_the_seats_can_never_have_does_not_stop_the_world() {
    let (mut village, hubs) = town();
    // The lot makes a liar a suggester in most rounds. Seats drop the parts of anyone else.
    let (soon, witness) = (round_under_way(&mut village) + 2, first_honest(&hubs));
    let mut tries = (0..4).flat_map(|later| hubs.iter().map(move |&liar| (liar, soon + later)));
    let (liar, versions) = tries
        .find_map(|(liar, round)| {
            let name = (round, SUGGESTION_INDEX + 1);
            let versions = [1, 2, 3].map(|it| sign(&mut village, liar, name, &[it]));
            link(&mut village, liar, witness);
            let dropped = status(&mut village, witness).counters.dropped_over_limit;
            tell(&mut village, liar, witness, &Frame::Ball(1, &versions[1].bytes));
            let is_kept = status(&mut village, witness).counters.dropped_over_limit == dropped;
            is_kept.then_some((liar, versions))
        })
        .expect("a liar is a suggester");
    for seat in (0..SIZE).filter(|&it| it != liar) {
        link(&mut village, liar, seat);
        for version in &versions[seat % 2..][..2] {
            tell(&mut village, liar, seat, &Frame::Ball(1, &version.bytes));
        }
    }
    let round = versions[0].header.round;
    draft(&mut village, &hubs, &versions[0]);
    assert_gets_past(&mut village, round);
}

/// Half of the seats lock on a draft. The network delays its one parcel to the others, who ask around
/// for the set. The liars answer with false lists, and fill those seats' pools with what they list.
#[test]
fn seats_whose_pools_were_filled_still_get_the_set_that_others_are_locked_on() {
    let (mut village, hubs) = town();
    let round = round_under_way(&mut village) + 2;
    let parcel = sign(&mut village, hubs[0], (round, 0), b"drafted");
    let names = hubs[1..].iter().flat_map(|&liar| (0..128).map(move |index| (liar, index)));
    let junk =
        Vec::from_iter(names.map(|(liar, it)| sign(&mut village, liar, (round, it), &[0; 1040])));
    let drafted = parcel.bytes.clone();
    village.censor = Some(Box::new(move |_, to, datagram| {
        let is_drafted = |it: Frame| matches!(it, Frame::Ball(_, bytes) if *bytes == drafted);
        to % 2 == 1 && Frame::parse(datagram).flatten().any(is_drafted)
    }));
    let (asks, liars) = (Rc::new(RefCell::new(Vec::new())), hubs.clone());
    let noted = asks.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        if let Frame::Message(Message::AskList(of, digest, salt)) = *frame
            && of == round
            && liars.contains(&to)
        {
            noted.borrow_mut().push((from, to, digest, salt));
        }
    }));
    for seat in (0..SIZE).step_by(2).filter(|&it| it != hubs[0]) {
        link(&mut village, hubs[0], seat);
        tell(&mut village, hubs[0], seat, &Frame::Ball(1, &parcel.bytes));
    }
    draft(&mut village, &hubs, &parcel);
    let mut filled = Vec::new();
    for _ in 0..1000 {
        village.run(0.01);
        for (seat, liar, digest, salt) in asks.take() {
            if seat % 2 == 0 || filled.iter().filter(|&&it| it == seat).count() == 3 {
                continue;
            }
            filled.push(seat);
            let chunks = junk.chunks(150);
            let parts = chunks.len() as u8;
            for (some, part) in chunks.zip(0..) {
                let entries = some.iter().map(|it| (it.header.name, it.version(salt))).collect();
                let list = ListPart { round, digest, salt, part, parts, entries };
                tell(&mut village, liar, seat, &Frame::Message(Message::List(list)));
            }
            village.run(0.025);
            junk.iter().for_each(|it| tell(&mut village, liar, seat, &Frame::Ball(0, &it.bytes)));
        }
    }
    village.censor = None;
    assert_gets_past(&mut village, round);
}

/// The same, but each false list names a parcel that never comes. The liars then keep offering other such
/// parcels, so that the seats are always waiting for something.
#[test]
fn a_seat_gives_up_a_false_list_even_while_it_waits_for_other_parcels() {
    let (mut village, hubs) = town();
    let round = round_under_way(&mut village) + 2;
    let parcel = sign(&mut village, hubs[0], (round, 0), b"drafted");
    let drafted = parcel.bytes.clone();
    village.censor = Some(Box::new(move |_, to, datagram| {
        let is_drafted = |it: Frame| matches!(it, Frame::Ball(_, bytes) if *bytes == drafted);
        to % 2 == 1 && Frame::parse(datagram).flatten().any(is_drafted)
    }));
    let asks = overhear(&mut village, move |_, frame| match *frame {
        Frame::Message(Message::AskList(of, digest, salt)) if of == round => Some((digest, salt)),
        _ => None,
    });
    for seat in (0..SIZE).step_by(2).filter(|&it| it != hubs[0]) {
        link(&mut village, hubs[0], seat);
        tell(&mut village, hubs[0], seat, &Frame::Ball(1, &parcel.bytes));
    }
    draft(&mut village, &hubs, &parcel);
    let phantom = |index| ParcelId { slot: parcel.header.name.slot, index };
    let (mut misled, mut repeats) = (BTreeMap::new(), 0);
    for step in 0..500 {
        village.run(0.01);
        for (seat, asked, (digest, salt)) in asks.take().into_iter().filter(|it| it.0 % 2 == 1) {
            repeats += usize::from(misled.remove(&seat).is_some());
            if hubs.contains(&asked) {
                let entries = vec![(phantom(1), [0; 4])];
                let list = ListPart { round, digest, salt, part: 0, parts: 1, entries };
                tell(&mut village, asked, seat, &Frame::Message(Message::List(list)));
                misled.insert(seat, step);
            }
        }
        for (&seat, &liar) in misled.keys().flat_map(|seat| hubs.iter().map(move |it| (seat, it))) {
            if step % 4 == 0 {
                tell(&mut village, liar, seat, &Frame::Have(round, vec![phantom(2 + step / 4)]));
            }
        }
    }
    misled.retain(|_, step| *step < 200);
    assert!(misled.is_empty() && repeats > 0, "{misled:?} never asked again, and {repeats} did");
}

#[test]
fn a_hub_checks_only_a_few_forged_submissions() {
    let (mut village, hubs) = town();
    let (round, [hub, liar]) = (round_under_way(&mut village) + 2, [hubs[0], hubs[1]]);
    let mut forgery = sign(&mut village, liar, (round, 0), b"forged").bytes.to_vec();
    *forgery.last_mut().unwrap() ^= 1;
    let frame = Frame::Message(Message::Submit((0, 3), forgery.into()));
    (0..5000).for_each(|_| tell(&mut village, liar, hub, &frame));
    let checked = status(&mut village, hub).counters.dropped_forged;
    assert!((1..200).contains(&checked), "{checked}");
}

#[test]
fn one_submission_sent_many_times_cannot_fill_a_hubs_uplink() {
    let (mut village, hubs) = town();
    let (round, [hub, liar]) = (round_under_way(&mut village) + 2, [hubs[0], hubs[1]]);
    let parcel = sign(&mut village, liar, (round, 0), b"again");
    let (frame, before) =
        (Frame::Message(Message::Submit((0, 3), parcel.bytes)), village.houses[hub].bytes_sent);
    (0..50_000).for_each(|_| tell(&mut village, liar, hub, &frame));
    village.run(1.0);
    let sent = village.houses[hub].bytes_sent - before;
    assert!(sent < 500_000, "{sent} bytes");
}

/// A sum that falls short of a quorum is held unchecked, and in a large council takes 8 kB.
#[test]
fn a_seat_holds_no_sums_from_other_crews_or_for_rounds_to_come() {
    let (mut village, hubs) = town();
    let seen = Rc::new(RefCell::new(None));
    let noted = seen.clone();
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Message(Message::Vote { vote, .. }) = frame {
            noted.replace(Some(vote.clone()));
        }
    }));
    assert!(village.accepts(0, "a vote to copy"));
    let (vote, now) = (seen.take().unwrap(), round_under_way(&mut village));
    let signers = (0..30).map(|seat| Signer { memory: Memory::Sure, times: 1, seat });
    let signers = Signers::pack(signers).unwrap();
    let other = first_honest(&hubs);
    let mut held = |to: usize, round: Round| {
        let allocated = allocation_counter::measure(|| {
            for (&liar, set) in hubs[1..].iter().flat_map(|it| (1..8).map(move |set| (it, set))) {
                let (step, digest) = (Step::Prevote, Digest([liar as u8 ^ set << 5; 32]));
                let statement =
                    Statement { round, span: Span::ONE, step, digest, ..vote.statement };
                let sum = Sum { statement, signers: signers.clone(), ..Sum::clone(&vote) };
                tell(
                    &mut village,
                    liar,
                    to,
                    &Frame::Message(Message::Sum { sum: sum.into(), is_checked: true }),
                );
            }
        });
        allocated.bytes_current
    };
    let held = [held(hubs[0], now), held(other, now), held(hubs[0], now + 4)];
    assert!(held[0] > 20_000 && held[1] < 2000 && held[2] < 2000, "{held:?}");
}

/// Notes the sender and the receiver of each frame that `pick` takes something from.
fn overhear<T: 'static>(
    village: &mut Village,
    mut pick: impl FnMut(usize, &mut Frame) -> Option<T> + 'static,
) -> Rc<RefCell<Vec<(usize, usize, T)>>> {
    let heard = Rc::new(RefCell::new(Vec::new()));
    let noted = heard.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        noted.borrow_mut().extend(pick(from, frame).map(|it| (from, to, it)));
    }));
    heard
}

/// Runs for some rounds, with an event in each. The liars act before each round.
fn keep_busy(village: &mut Village, rounds: usize, mut liars: impl FnMut(&mut Village)) {
    for _ in 0..rounds {
        liars(village);
        _ = village.publish(SIZE - 1, "busy");
        village.run(0.1);
    }
}

/// The hub that sends a seat its drafts.
fn hub_of(village: &mut Village, seat: usize) -> usize {
    let drafts =
        overhear(village, |_, it| matches!(it, Frame::Message(Message::Draft(_))).then_some(()));
    keep_busy(village, 20, |_| {});
    drafts.take().iter().rfind(|it| it.1 == seat).expect("it has a hub").0
}

#[test]
fn a_hub_that_drafts_falsely_cannot_clear_its_strikes_by_repeating_certificates() {
    let (mut village, hubs) = town();
    let seat = first_honest(&hubs);
    let liar = hub_of(&mut village, seat);
    let said = overhear(&mut village, move |from, frame| match frame {
        Frame::Message(Message::Draft(part)) if from == liar => {
            part.digest.0[0] ^= 1;
            None
        }
        Frame::Message(it @ Message::Certificate(_)) if from == liar => Some(it.clone()),
        _ => None,
    });
    let mut last = None;
    for step in 0..3000 {
        if step % 100 == 0 {
            _ = village.publish(SIZE - 1, "busy");
        }
        last = said.take().pop().map(|it| Frame::Message(it.2)).or(last);
        last.iter().for_each(|frame| tell(&mut village, liar, seat, frame));
        village.run(0.001);
    }
    assert_ne!(hub_of(&mut village, seat), liar);
}

/// The liar drafts every open round at once. If the strikes for those went to whichever hub the seat had
/// chosen by then, it would shun one honest hub after another.
#[test]
fn false_drafts_count_against_the_hub_that_sent_them() {
    let (mut village, hubs) = town();
    let seat = first_honest(&hubs);
    let (liar, now) = (hub_of(&mut village, seat), round_under_way(&mut village));
    for round in (1..24).map(|later| now + later) {
        let part = DraftPart { round, digest: Digest([1; 32]), count: 0, names: Vec::new() };
        tell(&mut village, liar, seat, &Frame::Message(Message::Draft(part)));
    }
    let choices = overhear(&mut village, move |from, frame| {
        let subscribes =
            matches!(frame, Frame::Message(Message::Ping(Ping { subscribes: true, .. })));
        (subscribes && from == seat).then_some(())
    });
    keep_busy(&mut village, 40, |_| {});
    let chosen = BTreeSet::from_iter(choices.take().iter().map(|it| it.1).filter(|&it| it != liar));
    assert_eq!(chosen.len(), 1, "{chosen:?}");
}

#[test]
fn a_hub_cannot_keep_filling_the_drafts_with_parcels_that_do_not_exist() {
    let (mut village, hubs) = town();
    village.houses[SIZE - 1].expired = Some(Vec::new());
    let drafted = overhear(&mut village, |_, frame| match frame {
        Frame::Message(Message::Draft(part)) => Some((part.round, part.count)),
        _ => None,
    });
    let lie = |village: &mut Village| {
        let round = round_under_way(village);
        let phantom = |it: u32| (ParcelId { slot: Slot(it % 64), index: 1 + it / 64 }, [0xbd; 32]);
        for some in Vec::from_iter((0..2000).map(phantom)).chunks(26) {
            let report = Frame::Message(Message::Admitted(Report::of(round, some.to_vec())));
            hubs[1..].iter().for_each(|&hub| tell(village, hubs[0], hub, &report));
        }
    };
    keep_busy(&mut village, 40, lie);
    assert!(drafted.take().iter().any(|(_, _, (_, count))| *count > 960), "the lie works at first");
    keep_busy(&mut village, 20, lie);
    // A doubted hub may add 104 names.
    assert!(
        drafted.take().iter().map(|(_, _, (_, count))| *count).max().is_some_and(|it| it <= 192)
    );
}

#[test]
fn only_a_hub_that_was_sent_a_parcel_can_acknowledge_it() {
    let (mut village, hubs) = town();
    let publisher = first_honest(&hubs);
    let liar = (publisher + 1..).find(|it| !hubs.contains(it)).unwrap();
    village.censor = Some(Box::new(|_, _, datagram| {
        Frame::parse(datagram).any(|it| matches!(it, Ok(Frame::Message(Message::Submit(..)))))
    }));
    let submitted = overhear(&mut village, move |from, frame| match frame {
        Frame::Message(Message::Submit(_, bytes)) if from == publisher => Header::peek(bytes).ok(),
        _ => None,
    });
    village.publish(publisher, "lost on its way to the hubs").unwrap();
    while submitted.borrow().is_empty() {
        village.run(0.001);
    }
    let Header { round, name, .. } = submitted.take()[0].2;
    tell(&mut village, liar, publisher, &Frame::Have(round, vec![name]));
    village.run(0.25);
    assert!(submitted.take().iter().any(|it| it.2.round > round), "it is stamped again at once");
}

#[test]
fn a_busy_publisher_on_short_paths_leaves_only_its_last_calls_for_the_rounds_end() {
    for seed in 0..3 {
        let mut village = Village::on_strong_lines(SIZE, seed, |_| {});
        village.settle();
        village.run(3.0);
        let publisher = (0..SIZE).find(|&it| !village.with(it, |peer, _| peer.collects())).unwrap();
        let submitted = overhear(&mut village, |_, frame| match frame {
            Frame::Message(Message::Submit(_, parcel)) => Header::peek(parcel).ok(),
            _ => None,
        });
        let mut rng = fastrand::Rng::with_seed(seed.into());
        let calls = Vec::from_iter((0..100).map(|it| format!("call {it}")));
        for call in &calls {
            village.publish(publisher, call.clone()).unwrap();
            village.run(f64::from(rng.u8(1..30)) / 1e3);
        }
        village.run(1.0);
        assert_eq!(village.story(0), calls);

        let mut parcels = BTreeMap::<Round, BTreeSet<ParcelId>>::new();
        for (.., header) in submitted.borrow().iter().filter(|it| it.0 == publisher) {
            parcels.entry(header.round).or_default().insert(header.name);
        }
        // The very first call goes by itself, since its publisher had been silent.
        let most = parcels.values().skip(1).map(BTreeSet::len).max();
        assert_eq!(most, Some(2), "seed {seed}: {parcels:?}");
        let times = village.with(publisher, |peer, _| peer.stages().times_ms.clone());
        let waits = times.values().filter_map(|it| it.get(&Stage::CallToStamp)).flatten();
        // Three quarters of a round and a tick. If all waited for the round's end, one in six would wait longer.
        let longer: u64 = waits.filter(|it| *it.0 > 82).map(|it| it.1).sum();
        assert!(longer <= 2, "seed {seed}: {times:?}");
    }
}
