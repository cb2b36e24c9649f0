//! What holders of the invite can make a peer keep. Their keys cost nothing.

use murmuration_core::wire::{Frame, Header, Item, Message, Object, Parcel, ParcelId, Ping, Slot};
use murmuration_core::{Cause, Gap, Output, Peer, PeerId, Record, Round, Ticket};

use crate::forgery::{round_under_way, tell};
use crate::steps::{BOB, HOST, recover, status};
use crate::village::{Village, identity};

/// Has the holder of a key send a message. Returns the reads that this begins, and leaves them unanswered.
fn send(village: &mut Village, key: u64, to: usize, message: Message) -> Vec<Ticket> {
    let (from, mut datagram) = (PeerId(blake3::hash(&key.to_le_bytes()).into()), Vec::new());
    Frame::Message(message).write(&mut datagram);
    village.with(to, |peer, now| {
        peer.handle_datagram(now, from, &datagram);
        let outputs = std::iter::from_fn(|| peer.poll_output());
        let read = |it| if let Output::Read(ticket, _) = it { Some(ticket) } else { None };
        outputs.filter_map(read).collect()
    })
}

/// 200 new keys a second ping a peer for 100 s.
fn assert_forgets_callers(village: &mut Village, index: usize) {
    for key in 0..20_000 {
        send(village, key, index, Message::Ping(Ping::default()));
        village.run(0.005);
    }
    let bytes = -allocation_counter::measure(|| village.cut_power(index)).bytes_current;
    assert!(bytes < 400 << 10, "it holds {} KiB", bytes >> 10);
}

#[test]
fn a_newcomer_that_waits_for_its_contact_forgets_who_has_called() {
    let mut village = Village::of(1);
    village.cut_power(HOST);
    let newcomer = village.add(HOST);
    assert_forgets_callers(&mut village, newcomer);
}

#[test]
fn a_peer_whose_history_was_given_up_forgets_who_has_called() {
    let mut village = Village::of(2);
    village.with(HOST, Peer::leave);
    village.run(20.0);
    village.cut_power(BOB);
    village.start(HOST, BOB);
    recover(&mut village, HOST);
    village.start(BOB, HOST);
    village.run(20.0);
    village.cut_power(HOST);
    assert_eq!(status(&mut village, BOB).cause, Cause::GivenUp);
    assert_forgets_callers(&mut village, BOB);
}

/// A full server drops an order of whoever has the most, but cannot take back the read that it began for that.
#[test]
fn keys_that_take_each_others_places_cannot_queue_reads_without_end() {
    let mut village = Village::of(1);
    let fetch = |round| Message::Fetch(Object::Sets(Round(round), 1), 0, 1);
    village.add(HOST);
    village.cut_power(BOB);
    tell(&mut village, BOB, HOST, &Frame::Message(fetch(1)));
    let mut reads =
        Vec::from_iter((2..=16).flat_map(|key| send(&mut village, key, HOST, fetch(key))));
    for key in 16..400 {
        // The last key has two orders for a moment, and its second is the one that goes.
        send(&mut village, key, HOST, fetch(1));
        send(&mut village, key, HOST, fetch(key));
        reads.extend(send(&mut village, key + 1, HOST, fetch(key + 1)));
        village.run(0.02);
    }
    assert_eq!(reads.len(), 128, "so many reads wait for the disk");

    // Each way of answering a read frees its place.
    village.run(11.0);
    for answer in 0..3 {
        let ticket = reads.pop().unwrap();
        village.with(HOST, |peer, now| match answer {
            0 => peer.handle_read(now, ticket, Vec::new()),
            1 => peer.handle_failed_read(ticket),
            _ => peer.handle_snapshot_read(now, ticket, Default::default()),
        });
        assert_eq!(send(&mut village, 1000 + answer, HOST, fetch(1000 + answer)).len(), 1);
    }
}

fn holding_with_600_late_events() -> Village {
    let mut village = Village::of(2);
    let round = round_under_way(&mut village, HOST);
    village.run(20.0);
    village.kill(BOB);
    village.run(5.0);
    let mut items = Vec::new();
    Item::Event(b"made up", None).write(&mut items);
    let before = village.houses[HOST].disk.len();
    for sequence in 0..600 {
        let name = ParcelId { slot: Slot(99), index: 0 };
        let header = Header { round, name, sequence, fraction: 0 };
        let parcel = Parcel::sign(&village.world.id(), &identity(BOB), header, &items);
        tell(&mut village, BOB, HOST, &Frame::Message(Message::Submit((0, 1), parcel.bytes)));
        village.run(1.0);
    }
    let records = village.houses[HOST].disk.len() - before;
    assert!(records < 300, "{records} records while no round was sealed");
    village
}

/// A log is trimmed only at checkpoints, and a world that holds has none.
#[test]
fn late_parcels_cannot_fill_the_log_of_a_peer_that_holds() {
    let mut village = holding_with_600_late_events();
    village.start(BOB, HOST);
    village.settle();
    let late = |gap: &Gap| if let Gap::Late { count, .. } = *gap { count } else { 0 };
    assert_eq!(village.houses[HOST].gaps.iter().map(late).sum::<u64>(), 600);
}

#[test]
fn a_peer_that_is_killed_in_such_a_hold_reports_no_fewer_late_events_than_it_has_had() {
    let mut village = holding_with_600_late_events();
    village.kill(HOST);
    [HOST, BOB].into_iter().for_each(|index| village.start(index, HOST));
    village.settle();
    let late = |gap: &Gap| if let Gap::Late { count, .. } = *gap { count } else { 0 };
    let reported = village.houses[HOST].gaps.iter().map(late).sum::<u64>();
    assert!((600..1200).contains(&reported), "{reported}");
}

/// Reports are ten rounds apart.
#[test]
fn a_peer_that_stops_just_after_a_late_event_reports_it_at_its_next_start() {
    let mut village = Village::of(2);
    let round = round_under_way(&mut village, HOST);
    village.run(20.0);
    let mut items = Vec::new();
    Item::Event(b"late", None).write(&mut items);
    let late = |gap: &Gap| if let Gap::Late { count, .. } = *gap { count } else { 0 };
    let reported = |village: &Village| village.houses[HOST].gaps.iter().map(late).sum::<u64>();
    for sequence in 0..2 {
        let name = ParcelId { slot: Slot(99), index: 0 };
        let header = Header { round, name, sequence, fraction: 0 };
        let parcel = Parcel::sign(&village.world.id(), &identity(BOB), header, &items);
        tell(&mut village, BOB, HOST, &Frame::Message(Message::Submit((0, 1), parcel.bytes)));
        village.run(0.4);
        assert!(reported(&village) > 0, "the first is reported at once");
    }
    village.kill(HOST);
    village.start(HOST, BOB);
    village.settle();
    assert_eq!(reported(&village), 2, "a late event was never reported");
}

#[test]
fn a_peer_that_leaves_reports_the_late_events_of_its_last_rounds() {
    let mut village = Village::of(2);
    let round = round_under_way(&mut village, HOST);
    village.run(20.0);
    let mut items = Vec::new();
    Item::Event(b"late", None).write(&mut items);
    village.with(HOST, |peer, now| peer.leave(now));
    let mut sent = 0;
    while village.houses[HOST].peer.is_some() {
        let name = ParcelId { slot: Slot(99), index: 0 };
        let header = Header { round, name, sequence: sent, fraction: 0 };
        let parcel = Parcel::sign(&village.world.id(), &identity(BOB), header, &items);
        tell(&mut village, BOB, HOST, &Frame::Message(Message::Submit((0, 1), parcel.bytes)));
        village.run(0.3);
        sent += 1;
    }
    village.run(5.0);
    let late = |gap: &Gap| if let Gap::Late { count, .. } = *gap { count } else { 0 };
    assert_eq!(village.houses[HOST].gaps.iter().map(late).sum::<u64>(), u64::from(sent));
    let logged = |village: &Village| -> u64 {
        let count = |it: &Record| if let Record::Gap(gap) = it { late(gap) } else { 0 };
        village.houses[HOST].disk.iter().map(count).sum()
    };
    assert_eq!(logged(&village), u64::from(sent));
    village.start(HOST, BOB);
    village.settle();
    assert!(village.accepts(HOST, "back"));
    village.assert_one_world(0..2);
    assert_eq!(logged(&village), u64::from(sent), "the restart has changed the count");
}
