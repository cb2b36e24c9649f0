//! What one liar can make the honest spend, or go without.

use std::time::{Duration, Instant};

use murmuration_core::wire::{
    Application, Change, Frame, Header, Item, Message, Parcel, ParcelId, Report, SUGGESTION_INDEX,
    Slot,
};
use murmuration_core::{Config, Contact, Peer, Record, Roots, Round, Scheme, Shared, Time};

use crate::forgery::tell;
use crate::village::{Village, identity};

const SIZE: usize = 66;

fn town() -> Village {
    let mut village = Village::on_strong_lines(SIZE, 0, |_| {});
    village.settle();
    village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
    village
}

/// Has one liar publish 40 parcels of an item in each of 40 rounds, which is within its limit. Returns
/// a way to time how long a peer takes to apply each of those rounds.
fn time_per_round(item: fn(&Village, Round) -> Item<'static>) -> impl Fn() -> Duration {
    const LIAR: usize = 1;
    const ROUNDS: u32 = 40;
    let (mut village, mut items) = (town(), Vec::new());
    let slot = village.with(LIAR, |peer, _| peer.slot_of(identity(LIAR).id())).unwrap();
    let links = village.with(LIAR, |peer, _| peer.view());
    let links = Vec::from_iter((0..SIZE).filter(|&it| links.contains(&identity(it).id())));
    let at = village.with(LIAR, |peer, now| peer.bearings(now)).unwrap();
    let (mut sequence, mut one) = (at.sequence, Vec::new());
    item(&village, at.round).write(&mut one);
    while items.len() + one.len() <= 1060 {
        items.extend(&one);
    }
    for round in (0..ROUNDS).map(|it| at.round + 8 + it.into()) {
        for index in 0..40 {
            let header = Header { round, name: ParcelId { slot, index }, sequence, fraction: 0 };
            let parcel = Parcel::sign(&village.world.id(), &identity(LIAR), header, &items);
            for to in 0..3 {
                let to = links[(3 * index as usize + to) % links.len()];
                tell(&mut village, LIAR, to, &Frame::Ball(16, &parcel.bytes));
            }
            sequence += 1;
        }
        village.run(0.1);
    }
    village.run(3.0);
    let counted = village.with(LIAR, |peer, now| peer.bearings(now)).unwrap().sequence;
    assert_eq!(counted, sequence, "all its parcels count");

    // A restart applies the rounds since the last checkpoint just as a live peer does, and with no memo.
    let (disk, world) = (village.houses[0].disk.clone(), village.world.clone());
    let starts = (0..disk.len()).filter(|&it| matches!(disk[it], Record::Checkpoint(_)));
    let starts = Vec::from_iter(starts.chain([disk.len()]));
    let replay = move |bounds: &[usize]| {
        let (world, addr) = (world.clone(), ([127, 0, 0, 1], 1).into());
        let (identity, roots) = (identity(0), Roots::default());
        let config =
            Config { world, identity, addr, relay: None, roots, found: false, never_ran: false };
        #[expect(clippy::disallowed_methods, reason = "it measures real processor time")]
        let (records, start) = (disk[bounds[0]..bounds[1]].to_vec(), Instant::now());
        Peer::simulated(config, Shared::unshared(Scheme::Insecure), records, [0; 32], Time(0))
            .unwrap();
        start.elapsed()
    };
    move || starts.windows(2).map(&replay).sum::<Duration>() / ROUNDS
}

#[test]
fn one_members_changes_cost_little_more_than_its_events() {
    let events = time_per_round(|_, _| Item::Event(&[], None));
    let accusations = time_per_round(|_, _| Item::Change(Change::Accuse(Slot(0))));
    let false_joins = time_per_round(|village, round| {
        let (rules, signer) = ((&village.world.id(), Scheme::Insecure), identity(200));
        let (signer, contact) =
            (signer.with_vote_secret(None), Contact::unresolved(identity(201).id()));
        Item::Change(Change::Join(Application::new(rules, &signer, contact, round, 0).into()))
    });
    // Other work on the machine only ever adds time, so the least of several is the cost itself. That work
    // comes and goes, so the three take turns.
    let turns = (0..15).map(|_| [events(), accusations(), false_joins()]);
    let least = turns.reduce(|a, b| std::array::from_fn(|it| a[it].min(b[it])));
    let [events, accusations, false_joins] = least.unwrap();
    assert!(
        accusations.max(false_joins) < 5 * events,
        "a round of 100 ms takes {events:?} with events, {accusations:?} with accusations, and {false_joins:?} with false joins"
    );
}

/// A debug build panics. A release build only drops that part of the draft, so this cannot fail there.
#[test]
fn a_hubs_report_of_long_names_does_not_overflow_the_other_hubs_drafts() {
    let mut village = town();
    let hubs = Vec::from_iter((0..SIZE).filter(|&it| village.with(it, |peer, _| peer.collects())));
    let round = village.with(hubs[0], |peer, now| peer.bearings(now)).unwrap().round + 1;
    let names = (0..182).map(|it| (ParcelId { slot: Slot(u32::MAX - it), index: 200 }, [0; 32]));
    for part in Vec::from_iter(names).chunks(26) {
        let report = Frame::Message(Message::Admitted(Report::of(round, part.to_vec())));
        hubs[1..].iter().for_each(|&hub| tell(&mut village, hubs[0], hub, &report));
    }
    village.run(3.0);
}

/// The older a round is, the later the attempts that a peer takes suggestions for, and each may be 54 KB.
#[test]
fn a_liars_suggestions_cannot_fill_the_memory_of_peers_that_hold() {
    const LIAR: usize = 1;
    let mut village = Village::of(12);
    assert!(village.accepts(0, "before"));
    (6..12).for_each(|index| village.cut_power(index));
    village.run(10.0);
    let slot = village.with(LIAR, |peer, _| peer.slot_of(identity(LIAR).id())).unwrap();
    let head = village.with(LIAR, |peer, now| peer.bearings(now)).unwrap().head;
    let (world, liar, mut items) = (village.world.id(), identity(LIAR), Vec::new());
    Item::Piece(&[255; 1050]).write(&mut items);
    let refusals =
        |it: &mut Village| it.with(0, |peer, now| peer.status(now)).counters.dropped_over_limit;
    for attempt in 0..120 {
        for round in (1..=32).map(|it| head + it) {
            // The first part shows whether the lot has drawn the liar for this attempt.
            let before = refusals(&mut village);
            for part in 0..48 {
                let name = ParcelId { slot, index: SUGGESTION_INDEX + 48 * attempt + part };
                let header = Header { round, name, sequence: 0, fraction: 0 };
                let parcel = Parcel::sign(&world, &liar, header, &items);
                tell(&mut village, LIAR, 0, &Frame::Ball(1, &parcel.bytes));
                if refusals(&mut village) > before {
                    break;
                }
            }
            village.run(1.0 / 32.0);
        }
    }
    // The liar sent only to peer 0, and gossip did the rest. Simulated peers share their parcels, so this
    // weighs one copy of each, and leaves out those that the shared memo still holds.
    let bytes =
        -allocation_counter::measure(|| (0..6).for_each(|it| village.cut_power(it))).bytes_current;
    assert!(bytes < 16 << 20, "after two minutes each peer holds over {} MB", bytes >> 20);
}

/// One of two friends stops voting, so the round stays open. Each of its suggestions makes the next attempt's
/// believable, and no limit of the pool applies to them.
#[test]
fn a_seat_cannot_fill_anothers_memory_with_suggestions() {
    let mut village = Village::of(2);
    let slot = village.with(1, |peer, _| peer.slot_of(identity(1).id())).unwrap();
    village.cut_power(1);
    village.run(0.1);
    let round = village.with(0, |peer, now| peer.bearings(now)).unwrap().head + 1;
    let mut items = Vec::new();
    Item::Piece(&[0; 1040]).write(&mut items);
    let allocated = allocation_counter::measure(|| {
        for index in SUGGESTION_INDEX..SUGGESTION_INDEX + 50_000 {
            let header = Header { round, name: ParcelId { slot, index }, sequence: 0, fraction: 0 };
            let parcel = Parcel::sign(&village.world.id(), &identity(1), header, &items);
            tell(&mut village, 1, 0, &Frame::Ball(0, &parcel.bytes));
            if index % 100 == 0 {
                village.run(0.01);
            }
        }
    });
    let (megabytes, vote) =
        (allocated.bytes_current >> 20, village.with(0, |peer, _| peer.describe_vote()));
    assert!(megabytes < 8, "it holds {megabytes} MiB more: {vote}");
}
