//! Faults in a world that is large enough to have hubs and drafts.

use murmuration_core::vote::Digest;
use murmuration_core::wire::{
    DraftPart, Flags, Frame, Header, Heartbeat, Item, Message, Parcel, ParcelId,
};
use murmuration_core::{Round, Status};

use crate::forgery::tell;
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

/// Makes a liar one of a peer's links.
fn link(village: &mut Village, liar: usize, to: usize) {
    let flags = Flags { needs_you: true, ..Flags::default() };
    tell(village, liar, to, &Frame::Heartbeat(Heartbeat { flags, ..Heartbeat::default() }));
}

fn sign(village: &mut Village, liar: usize, (round, index): (Round, u32), piece: &[u8]) -> Parcel {
    let slot = village.with(liar, |peer, _| peer.slot_of(identity(liar).id())).unwrap();
    let header = Header { round, name: ParcelId { slot, index }, sequence: 0, fraction: 0 };
    let mut items = Vec::new();
    Item::Piece(piece).write(&mut items);
    Parcel::sign(&village.world.id(), &identity(liar), header, &items)
}

/// The hubs draft 128 small parcels of each of theirs. Nine honest seats have those and lock on them. The
/// other 41 were given `twofold` of them in a second version. If a list told versions apart by one byte,
/// some wrong version would pass for the right one under nearly every salt.
fn seconds_to_pass_a_draft(twofold: usize) -> Option<usize> {
    let (mut village, hubs) = town();
    let round = round_under_way(&mut village) + 2;
    let names = Vec::from_iter(hubs.iter().flat_map(|&liar| (0..128).map(move |it| (liar, it))));
    let mut version = |piece: u8| {
        let sign = |&(liar, index)| sign(&mut village, liar, (round, index), &[piece]);
        let mut parcels = Vec::from_iter(names.iter().map(sign));
        parcels.sort_by_key(|parcel| parcel.header.name);
        parcels
    };
    let (drafted, others) = (version(0), version(1));
    let victims = Vec::from_iter((0..SIZE).filter(|it| !hubs.contains(it)).skip(9));
    for seat in 0..SIZE {
        let liar = hubs[usize::from(seat == hubs[0])];
        link(&mut village, liar, seat);
        let wrong = if victims.contains(&seat) { twofold } else { 0 };
        for parcel in others[..wrong].iter().chain(&drafted[wrong..]) {
            tell(&mut village, liar, seat, &Frame::Ball(0, &parcel.bytes));
        }
    }
    let hashes = Vec::from_iter(drafted.iter().map(|parcel| parcel.hash));
    let (digest, chunks) =
        (Digest(blake3::hash(hashes.as_flattened()).into()), drafted.chunks(100));
    for some in chunks {
        let names = some.iter().map(|it| it.header.name).collect();
        let part = DraftPart { round, digest, count: drafted.len() as u16, names };
        for (&hub, seat) in hubs.iter().flat_map(|hub| (0..SIZE).map(move |seat| (hub, seat))) {
            tell(&mut village, hub, seat, &Frame::Message(Message::Draft(part.clone())));
        }
    }
    // The liars do nothing more.
    (1..=15).find(|second| {
        village.run(1.0);
        let past = (0..SIZE).filter(|&it| status(&mut village, it).round >= round).count();
        let [locked, victim] = [first_honest(&hubs), victims[0]]
            .map(|it| village.with(it, |peer, _| peer.describe_vote()));
        if second % 5 == 0 || past == SIZE {
            let phase = status(&mut village, victims[0]).phase;
            println!("{twofold} twofold, {second} s: {past} peers are past it, {phase:?}");
            println!("  {locked}\n  {victim}");
        }
        past == SIZE
    })
}

#[test]
fn seats_that_hold_a_few_parcels_in_other_versions_get_the_set_that_others_are_locked_on() {
    assert!(seconds_to_pass_a_draft(64).is_some());
}

#[test]
fn seats_that_hold_many_parcels_in_other_versions_get_the_set_that_others_are_locked_on() {
    assert!(seconds_to_pass_a_draft(2048).is_some());
}

#[test]
fn a_lone_call_is_on_its_way_to_the_feeders_before_its_round_ends() {
    let (mut village, hubs) = town();
    let publisher = first_honest(&hubs);
    assert!(village.accepts(publisher, "wakes the world"));
    let round = round_under_way(&mut village);
    while round_under_way(&mut village) == round {
        village.run(0.002);
    }
    let passed = std::rc::Rc::new(std::cell::Cell::new(false));
    let seen = passed.clone();
    village.forger = Some(Box::new(move |from, _, frame| {
        let is_copy =
            matches!(frame, Frame::Ball(0, bytes) if bytes.windows(4).any(|it| it == b"lone"));
        seen.set(seen.get() || (is_copy && hubs.contains(&from)));
    }));
    village.publish(publisher, "lone").unwrap();
    village.run(0.05);
    assert!(passed.get());
}
