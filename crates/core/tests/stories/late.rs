//! Events that come too late, by however much.

use murmuration_core::Gap;
use murmuration_core::wire::{Frame, Header, Item, Message, Parcel, ParcelId, Slot};

use crate::forgery::{hand_over, round_under_way, tell};
use crate::steps::{BOB, HOST, recover};
use crate::village::{Village, identity};

const CAT: usize = 2;

fn late_events(village: &Village, index: usize) -> u64 {
    let late = |gap: &Gap| if let Gap::Late { count, .. } = *gap { count } else { 0 };
    village.houses[index].gaps.iter().map(late).sum()
}

/// Has a peer publish an event, and returns its parcel. Nothing that the peer sends meanwhile arrives.
pub fn intercept(village: &mut Village, index: usize, payload: &'static str) -> Vec<u8> {
    village.wiretap = Some(index);
    village.publish(index, payload).unwrap();
    let parcel = (0..500).find_map(|_| {
        village.run(0.001);
        let mut frames = village.tapped.iter().flat_map(|it| Frame::parse(&it.2).flatten());
        frames.find_map(|frame| match frame {
            Frame::Ball(_, parcel) => Some(parcel.to_vec()),
            Frame::Message(Message::Submit(_, parcel)) => Some(parcel.to_vec()),
            _ => None,
        })
    });
    (village.wiretap, village.tapped) = (None, Vec::new());
    parcel.expect("it is sent")
}

#[test]
fn an_event_is_reported_once_however_late_it_comes() {
    for (seconds, is_restarted) in [(2.0, false), (8.0, false), (60.0, false), (450.0, true)] {
        let mut village = Village::of(3);
        let parcel = intercept(&mut village, BOB, "late");
        village.kill(BOB);
        village.start(BOB, HOST);
        village.run(seconds);
        if is_restarted {
            village.kill(HOST);
            village.start(HOST, CAT);
            village.settle();
        }
        for _ in 0..2 {
            tell(&mut village, CAT, HOST, &Frame::Ball(0, &parcel));
            village.run(1.5);
            assert_eq!(late_events(&village, HOST), 1, "after {seconds} s");
        }
        assert!(village.story(HOST).is_empty());
    }
}

#[test]
fn an_event_is_not_reported_again_once_its_round_has_left_memory() {
    for seconds in [0.0, 2.0] {
        let mut village = Village::of(3);
        let parcel = intercept(&mut village, BOB, "late");
        village.kill(BOB);
        village.start(BOB, HOST);
        village.run(1.0 + seconds);
        for _ in 0..2 {
            tell(&mut village, CAT, HOST, &Frame::Ball(0, &parcel));
            village.run(10.0);
            assert_eq!(late_events(&village, HOST), 1, "after {seconds} s");
        }
    }
}

#[test]
fn a_copy_of_a_delivered_event_is_not_reported_because_a_read_has_failed() {
    let mut village = Village::of(3);
    let parcel = intercept(&mut village, BOB, "in time");
    [HOST, CAT].into_iter().for_each(|to| tell(&mut village, BOB, to, &Frame::Ball(0, &parcel)));
    village.run(20.0);
    village.houses[HOST].fails_reads = true;
    tell(&mut village, BOB, HOST, &Frame::Ball(0, &parcel));
    village.run(1.5);
    assert_eq!((village.story(HOST), late_events(&village, HOST)), (vec!["in time".into()], 0));
}

/// Keys cost nothing, and each parcel that counts has had its signature checked.
#[test]
fn strangers_cannot_have_thousands_of_late_parcels_checked_at_once() {
    let mut village = Village::of(3);
    let round = round_under_way(&mut village, HOST);
    village.run(20.0);
    let mut items = Vec::new();
    Item::Event(b"made up", None).write(&mut items);
    for stranger in (10..74).map(identity) {
        for index in 0..64 {
            let name = ParcelId { slot: Slot(99), index };
            let header = Header { round, name, sequence: 0, fraction: 0 };
            let parcel = Parcel::sign(&village.world.id(), &stranger, header, &items);
            let mut datagram = Vec::new();
            Frame::Message(Message::Submit((0, 1), parcel.bytes)).write(&mut datagram);
            village.with(HOST, |peer, now| peer.handle_datagram(now, stranger.id(), &datagram));
        }
    }
    village.run(1.5);
    let checked = late_events(&village, HOST);
    assert!(checked <= 16 * 64, "{checked} signatures in 15 rounds");
}

#[test]
fn neither_an_old_copy_of_a_delivered_event_nor_a_forgery_is_reported() {
    let mut village = Village::of(3);
    let parcel = intercept(&mut village, BOB, "in time");
    [HOST, CAT].into_iter().for_each(|to| tell(&mut village, BOB, to, &Frame::Ball(0, &parcel)));
    village.run(20.0);
    let mut forged = parcel.clone();
    forged[0] ^= 1;
    for bytes in [parcel, forged] {
        tell(&mut village, BOB, HOST, &Frame::Ball(0, &bytes));
        village.run(1.5);
    }
    assert_eq!((village.story(HOST), late_events(&village, HOST)), (vec!["in time".into()], 0));
}

#[test]
fn an_event_is_reported_though_its_publisher_has_since_been_evicted() {
    let mut village = Village::of(3);
    let parcel = intercept(&mut village, BOB, "late");
    village.cut_power(BOB);
    village.run(40.0);
    assert_eq!(village.with(HOST, |peer, _| peer.slot_of(identity(BOB).id())), None);
    let parcel = Parcel::parse(identity(BOB).id(), parcel.into());
    hand_over(&mut village, BOB, &[HOST], &parcel.unwrap());
    village.run(1.5);
    assert_eq!(late_events(&village, HOST), 1);
}

#[test]
fn so_is_one_that_a_third_peer_relays_even_if_its_slot_has_been_given_to_another() {
    for is_restarted in [false, true] {
        let mut village = Village::of(3);
        let parcel = intercept(&mut village, BOB, "late");
        village.cut_power(BOB);
        village.run(40.0);
        village.add(HOST);
        if is_restarted {
            village.kill(HOST);
            village.start(HOST, CAT);
        }
        village.settle();
        tell(&mut village, CAT, HOST, &Frame::Ball(0, &parcel));
        village.run(1.5);
        assert_eq!(late_events(&village, HOST), 1);
    }
}

/// Nothing is left by which to tell it from a forgery.
#[test]
#[should_panic(expected = "it is not reported")]
fn known_issue_an_event_that_is_relayed_after_its_round_has_left_the_log_gets_no_gap() {
    let mut village = Village::of(3);
    let parcel = intercept(&mut village, BOB, "late");
    village.kill(BOB);
    village.start(BOB, HOST);
    village.outlive_retention(HOST);
    tell(&mut village, CAT, HOST, &Frame::Ball(0, &parcel));
    village.run(1.5);
    assert!(late_events(&village, HOST) == 1, "it is not reported");
}

/// Nor is anything left by which to tell it from one that is late.
#[test]
fn a_publishers_copy_of_an_event_whose_round_has_left_the_log_gets_no_gap() {
    let mut village = Village::of(3);
    let parcel = intercept(&mut village, BOB, "in time");
    [HOST, CAT].into_iter().for_each(|to| tell(&mut village, BOB, to, &Frame::Ball(0, &parcel)));
    village.outlive_retention(HOST);
    tell(&mut village, BOB, HOST, &Frame::Ball(0, &parcel));
    village.run(1.5);
    assert!(late_events(&village, HOST) == 0, "a false gap");
}

#[test]
fn an_event_is_reported_though_the_owner_has_since_recovered_the_world() {
    let mut village = Village::of(4);
    let parcel = intercept(&mut village, BOB, "late");
    village.kill(BOB);
    village.start(BOB, HOST);
    village.run(5.0);
    (2..4).for_each(|index| village.cut_power(index));
    village.run(8.0);
    recover(&mut village, HOST);
    tell(&mut village, BOB, HOST, &Frame::Ball(0, &parcel));
    village.run(1.5);
    assert_eq!(late_events(&village, HOST), 1);
}

#[test]
fn a_hub_reports_an_event_that_it_has_turned_away() {
    for seconds in [0.25, 2.0] {
        let mut village = Village::on_strong_lines(66, 0, |_| {});
        village.settle();
        let mut find =
            |is_hub| (0..66).find(|&it| village.with(it, |peer, _| peer.collects()) == is_hub);
        let (hub, publisher) = (find(true).unwrap(), find(false).unwrap());
        let parcel = intercept(&mut village, publisher, "late");
        village.cut_power(publisher);
        village.run(seconds);
        tell(&mut village, publisher, hub, &Frame::Message(Message::Submit((0, 1), parcel.into())));
        village.run(2.0);
        assert_eq!(
            (village.story(hub), late_events(&village, hub)),
            (vec![], 1),
            "after {seconds} s"
        );
    }
}

#[test]
fn a_large_event_is_reported_once_whichever_of_its_pieces_are_late() {
    for late in [&[0][..], &[1], &[2], &[0, 1], &[0, 1, 2]] {
        let mut village = Village::of(3);
        village.wiretap = Some(BOB);
        village.publish(BOB, vec![7; 2500]).unwrap();
        village.run(0.13);
        village.kill(BOB);
        let tapped = std::mem::take(&mut village.tapped);
        for (are_late, seconds) in [(false, 2.5), (true, 3.0)] {
            for frame in tapped.iter().flat_map(|it| Frame::parse(&it.2).flatten()) {
                if let Frame::Ball(_, parcel) = frame
                    && late.contains(&Header::peek(parcel).unwrap().name.index) == are_late
                {
                    [HOST, CAT].into_iter().for_each(|to| tell(&mut village, BOB, to, &frame));
                }
            }
            village.run(seconds);
        }
        assert_eq!((village.story(HOST).len(), late_events(&village, HOST)), (0, 1), "{late:?}");
    }
}

/// A publisher whose first parcel seems lost stamps both again, here for the same round.
#[test]
fn a_void_parcel_is_not_reported_if_its_round_has_delivered_a_repeat_of_it() {
    let mut village = Village::of(3);
    let first = Header::peek(&intercept(&mut village, BOB, "one")).unwrap();
    village.kill(BOB);
    for (index, place, payload) in [(1, 1, b"two"), (2, 0, b"one"), (3, 1, b"two")] {
        let (name, mut items) = (ParcelId { index, ..first.name }, Vec::new());
        Item::Event(payload, None).write(&mut items);
        let header = Header { name, sequence: first.sequence + place, ..first };
        let parcel = Parcel::sign(&village.world.id(), &identity(BOB), header, &items);
        hand_over(&mut village, BOB, &[HOST, CAT], &parcel);
    }
    village.run(3.0);
    assert_eq!(village.story(HOST), ["one", "two"]);
    assert_eq!(late_events(&village, HOST), 0);
}

/// Three parcels are stamped twice in one round, and any of the six may be lost.
#[test]
fn an_event_that_came_in_time_is_delivered_or_reported_whichever_repeats_are_lost() {
    for arrive in 1..64 {
        let mut village = Village::of(3);
        let first = Header::peek(&intercept(&mut village, BOB, "one")).unwrap();
        village.kill(BOB);
        let mut seen = std::collections::BTreeSet::new();
        for index in (0..6).filter(|index| arrive >> index & 1 == 1) {
            let (name, place, mut items) = (ParcelId { index, ..first.name }, index % 3, vec![]);
            Item::Event(&[b'a' + place as u8], None).write(&mut items);
            let header = Header { name, sequence: first.sequence + place as u16, ..first };
            let parcel = Parcel::sign(&village.world.id(), &identity(BOB), header, &items);
            hand_over(&mut village, BOB, &[HOST, CAT], &parcel);
            seen.insert(place);
        }
        village.run(3.0);
        let missing = (seen.len() - village.story(HOST).len()) as u64;
        let late = late_events(&village, HOST);
        assert!(
            late >= missing && (late == 0) == (missing == 0),
            "{arrive:06b}: {late}, {missing}"
        );
    }
}

#[test]
fn each_late_parcel_of_a_flood_is_reported_or_counted_as_unjudged() {
    let mut village = Village::of(3);
    let (round, slot) = (
        round_under_way(&mut village, HOST),
        village.with(HOST, |it, _| it.slot_of(identity(BOB).id())),
    );
    village.run(20.0);
    let mut items = Vec::new();
    Item::Event(b"late", None).write(&mut items);
    for index in 0..100 {
        let header = Header {
            round,
            name: ParcelId { slot: slot.unwrap(), index },
            sequence: 0,
            fraction: 0,
        };
        let parcel = Parcel::sign(&village.world.id(), &identity(BOB), header, &items);
        tell(&mut village, BOB, HOST, &Frame::Message(Message::Submit((0, 1), parcel.bytes)));
    }
    village.run(5.0);
    let unjudged = village.with(HOST, |it, now| it.status(now).counters.unjudged_parcels);
    assert!(unjudged > 0);
    assert_eq!(late_events(&village, HOST) + unjudged, 100);
}
