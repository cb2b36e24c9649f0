//! Games that are wrong, closed or absent while snapshots are sealed.

use murmuration_core::{Manifest, Peer, Position, Snapshot};

use crate::steps::{BOB, HOST, status};
use crate::village::Village;

#[test]
fn a_game_that_has_been_told_that_it_is_wrong_does_not_define_the_next_hash() {
    let mut village = Village::of(3);
    let manifest = |position, bytes: &'static str| {
        Manifest::of(&Snapshot { position: Position(position), bytes: bytes.into() }).unwrap()
    };
    let offer = |village: &mut Village, index, held: &[Manifest]| {
        village.with(index, |peer, _| peer.offer_snapshots(held.to_vec()));
    };
    let (truth, wrong) =
        ([manifest(1, "true"), manifest(2, "true")], [manifest(1, "wrong"), manifest(2, "wrong")]);
    assert!(village.accepts(HOST, "one"));
    offer(&mut village, HOST, &wrong[..1]);
    (1..3).for_each(|index| offer(&mut village, index, &truth[..1]));
    village.run(15.0);
    assert!(status(&mut village, HOST).desync.is_some());

    // The two that were right quit, and the wrong game takes one more snapshot.
    for index in 1..3 {
        village.with(index, Peer::leave);
        village.run(10.0);
    }
    assert!(village.accepts(HOST, "two"));
    offer(&mut village, HOST, &wrong);
    village.run(15.0);
    village.start(BOB, HOST);
    village.settle();
    offer(&mut village, BOB, &truth);
    village.run(15.0);
    let told = [HOST, BOB].map(|index| status(&mut village, index).desync.is_some());
    assert_eq!(
        told,
        [true, false],
        "whether the wrong game and the right one are told of a desync"
    );
}

fn snapshot(position: u64, bytes: &'static str) -> Snapshot {
    Snapshot { position: Position(position), bytes: bytes.into() }
}

/// A peer's game stores this snapshot, and the peer keeps no other.
fn hold(village: &mut Village, index: usize, snapshot: &Snapshot) {
    village.houses[index].snapshot = snapshot.bytes.clone();
    village.with(index, |peer, _| peer.offer_snapshots(vec![Manifest::of(snapshot).unwrap()]));
}

#[test]
fn a_guest_gets_the_hosts_snapshot_although_a_seat_runs_no_game() {
    // The third peer, if there is one, is a small server that only keeps the world open.
    for size in [2, 3] {
        let mut village = Village::of(size);
        assert!(village.accepts(HOST, "one"));
        hold(&mut village, HOST, &snapshot(1, "true"));
        let got = (0..600).find_map(|_| {
            village.with(BOB, |peer, now| peer.fetch_snapshot(now, Position(1)));
            village.run(1.0);
            village.houses[BOB].fetched.pop().flatten()
        });
        assert!(got.is_some(), "with {size} seats, the guest has asked in vain for ten minutes");
    }
}

#[test]
fn a_desync_lasts_however_many_hashes_are_sealed_while_the_game_is_closed() {
    let mut village = Village::of(3);
    for position in 1..=20 {
        assert!(village.accepts(HOST, "a move"));
        (1..3).for_each(|index| hold(&mut village, index, &snapshot(position, "true")));
        if position == 1 {
            hold(&mut village, HOST, &snapshot(1, "wrong"));
        }
        village.run(15.0);
        assert!(status(&mut village, HOST).desync.is_some(), "forgotten after {position} seals");
    }
    village.cut_power(HOST);
    village.start(HOST, BOB);
    hold(&mut village, HOST, &snapshot(1, "wrong"));
    assert!(status(&mut village, HOST).desync.is_some(), "forgotten after a restart");
    hold(&mut village, HOST, &snapshot(20, "true"));
    assert_eq!(status(&mut village, HOST).desync, None);
}

#[test]
fn a_desync_that_was_mended_does_not_come_back_although_the_wrong_snapshot_is_still_held() {
    let mut village = Village::of(3);
    let both = [snapshot(1, "wrong"), snapshot(2, "true")];
    for position in 1..=20 {
        assert!(village.accepts(HOST, "a move"));
        (1..3).for_each(|index| hold(&mut village, index, &snapshot(position, "true")));
        let held = both.iter().take(position as usize).map(|it| Manifest::of(it).unwrap());
        village.with(HOST, |peer, _| peer.offer_snapshots(held.collect()));
        village.run(15.0);
        let is_told = status(&mut village, HOST).desync.is_some();
        assert_eq!(is_told, position == 1, "after {position} seals");
    }
}
