//! An event is delivered only if its publisher signed it, and for this history.

use murmuration_core::Round;
use murmuration_core::wire::{Header, Item, Parcel, ParcelId};

use crate::forgery::{hand_over, round_under_way};
use crate::late::intercept;
use crate::steps::{BOB, HOST};
use crate::village::{Village, identity};

const CAT: usize = 2;

/// An event in a member's name, with the sequence number that is due.
fn parcel_of(
    village: &mut Village,
    (author, signer): (usize, usize),
    (round, fraction): (Round, u8),
    payload: &str,
) -> Parcel {
    let slot = village.with(author, |peer, _| peer.slot_of(identity(author).id())).unwrap();
    let sequence = village.with(author, |peer, now| peer.bearings(now)).unwrap().sequence;
    let header = Header { round, name: ParcelId { slot, index: 0 }, sequence, fraction };
    let mut items = Vec::new();
    Item::Event(payload.as_bytes(), None).write(&mut items);
    let parcel = Parcel::sign(&village.world.id(), &identity(signer), header, &items);
    Parcel { author: identity(author).id(), ..parcel }
}

#[test]
fn a_council_of_liars_cannot_make_a_replay_deliver_what_nobody_broadcast() {
    for (signer, expected) in [(BOB, &["I give up"][..]), (HOST, &[])] {
        let mut village = Village::with_settings(3, |it| it.followers.extend([BOB, CAT]));
        village.cut_power(CAT);
        let next = village.with(HOST, |peer, now| peer.bearings(now)).unwrap().head + 1;
        let parcel = parcel_of(&mut village, (BOB, signer), (next, 0), "I give up");
        village.with(HOST, |peer, now| peer.forge_round(now, vec![parcel.into()]));
        village.run(10.0);
        assert_eq!(village.story(HOST), ["I give up"]);
        village.start(CAT, HOST);
        village.run(20.0);
        assert_eq!(village.story(CAT), expected);
    }
}

#[test]
fn an_event_that_was_published_in_a_made_up_world_does_not_count_in_the_true_one() {
    for (counterfeit, expected) in [(false, &["sell all"][..]), (true, &[])] {
        let mut other = Village::with_settings(3, |it| it.counterfeit = counterfeit);
        let mut village = Village::of(3);
        assert_eq!((other.now, other.world.id()), (village.now, village.world.id()));
        let parcel = intercept(&mut other, BOB, "sell all");
        let parcel = Parcel::parse(identity(BOB).id(), parcel.into()).unwrap();
        hand_over(&mut village, CAT, &[HOST, BOB, CAT], &parcel);
        village.run(3.0);
        assert_eq!(village.story(HOST), expected);
    }
}

#[test]
#[should_panic(expected = "the cheater is first")]
fn known_issue_a_cheater_that_has_seen_a_bid_gets_in_ahead_of_it() {
    let mut village = Village::of(3);
    let bid = intercept(&mut village, BOB, "bid");
    let bid = Parcel::parse(identity(BOB).id(), bid.into()).unwrap();
    assert!(round_under_way(&mut village, CAT) >= bid.header.round);
    let copy = parcel_of(&mut village, (CAT, CAT), (bid.header.round, 0), "copy");
    hand_over(&mut village, BOB, &[HOST, CAT], &bid);
    hand_over(&mut village, CAT, &[HOST, BOB, CAT], &copy);
    village.run(3.0);
    assert_eq!(village.story(HOST).len(), 2);
    assert_eq!(village.story(HOST), ["bid", "copy"], "the cheater is first");
}
