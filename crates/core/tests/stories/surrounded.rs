//! What a gang can do to a member once it is all of that member's neighbours.
//!
//! Without permits, liars can leave and join until the rings put them next to their victim.
//! These stories start where that ends: whoever is linked to the victim is in the gang.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use murmuration_core::wire::{Change, Frame, HELLO_INDEX, Header, Message};
use murmuration_core::{MAX_PAYLOAD_BYTES, Refused};
use murmuration_hooks::Hooks;

use crate::inspect::Inspect;
use crate::village::{Village, identity};

/// The gang is a third of this, which is more than a world bears. It votes honestly.
const MEMBERS: usize = 100;
const VICTIM: usize = 1;

fn surround(village: &mut Village) -> Vec<usize> {
    let links = village.with(VICTIM, |peer, _| peer.view());
    (0..village.houses.len()).filter(|&index| links.contains(&identity(index).id())).collect()
}

/// The gang accuses the victim again and again for this many seconds, and it is never evicted.
fn assert_outlasts_accusations(village: &mut Village, gang: &[usize], seconds: usize) {
    let slot = village.with(gang[0], |peer, _| peer.slot_of(identity(VICTIM).id())).unwrap();
    for _ in 0..seconds {
        for &liar in gang {
            village.with(liar, |peer, now| peer.publish_change(now, Change::Accuse(slot)));
        }
        village.run(1.0);
        assert_eq!(village.with(gang[0], |peer, _| peer.members()), village.houses.len());
    }
}

/// Has the gang drop whatever the victim publishes, and behave in every other way.
fn swallow_its_parcels(village: &mut Village, gang: Vec<usize>) {
    village.forger = Some(Box::new(move |from, to, frame| {
        if from == VICTIM
            && gang.contains(&to)
            && matches!(frame, Frame::Ball(..) | Frame::Message(Message::Apply(_)))
        {
            *frame = Frame::Message(Message::Ping(Default::default()));
        }
    }));
}

#[test]
fn a_member_publishes_although_all_its_neighbours_drop_its_parcels() {
    let mut village = Village::of(MEMBERS);
    let gang = surround(&mut village);
    swallow_its_parcels(&mut village, gang);
    village.houses[VICTIM].expired = Some(Vec::new());
    village.publish(VICTIM, "let me out").unwrap();
    village.run(6.0);
    assert!(village.accepts(VICTIM, "thanks"));
}

#[test]
fn a_member_is_not_evicted_by_neighbours_that_drop_its_answers() {
    let mut village = Village::of(MEMBERS);
    let gang = surround(&mut village);
    swallow_its_parcels(&mut village, gang.clone());
    assert_outlasts_accusations(&mut village, &gang, 12);
}

#[test]
fn a_member_is_not_evicted_by_neighbours_that_tell_it_nothing() {
    let mut village = Village::of(MEMBERS);
    let gang = surround(&mut village);
    village.cut.extend(gang.iter().flat_map(|&liar| [(liar, VICTIM), (VICTIM, liar)]));
    assert_outlasts_accusations(&mut village, &gang, 12);
    assert!(village.accepts(VICTIM, "still here"));
}

/// Liars that rank first as suggesters can keep a hello out of its round. Here that works twelve times.
#[test]
fn a_member_is_not_evicted_when_many_of_its_hellos_are_censored() {
    let mut village = Village::of(50);
    let gang = surround(&mut village);
    let censored = Rc::new(RefCell::new(BTreeSet::new()));
    let rounds = censored.clone();
    village.forger = Some(Box::new(move |_, _, frame| {
        // Applying again would hide an eviction from the count of members.
        if matches!(frame, Frame::Message(Message::Apply(_))) {
            *frame = Frame::Message(Message::Ping(Default::default()));
        }
        let Frame::Ball(_, bytes) = frame else { return };
        let (header, mut rounds) = (Header::peek(bytes).unwrap(), rounds.borrow_mut());
        if header.name.index == HELLO_INDEX && (rounds.len() < 12 || rounds.contains(&header.round))
        {
            rounds.insert(header.round);
            *frame = Frame::Message(Message::Ping(Default::default()));
        }
    }));
    assert_outlasts_accusations(&mut village, &gang, 12);
    assert_eq!(censored.borrow().len(), 12);
}

#[test]
fn a_member_gets_its_share_although_its_neighbours_say_that_the_world_is_full() {
    let mut village = Village::of(MEMBERS);
    let gang = surround(&mut village);
    village.forger = Some(Box::new(move |from, to, frame| {
        if let (VICTIM, Frame::Heartbeat(heartbeat)) = (to, frame)
            && gang.contains(&from)
        {
            (heartbeat.uplink, heartbeat.mean_uplink) = (1, 1);
        }
    }));
    village.houses[VICTIM].expired = Some(Vec::new());
    // Ten others publish 10 kB/s each. The victim wants as much, which is an even share.
    let refusals = (0..100).filter(|&turn| {
        (2..12).for_each(|other| _ = village.publish(other, vec![0; 900]));
        village.run(0.1);
        village.publish(VICTIM, vec![0; 900]).is_err() && turn >= 80
    });
    assert_eq!(refusals.count(), 0);
}

#[test]
fn neighbours_that_cry_flood_cannot_keep_a_members_largest_event_out() {
    let mut village = Village::of(20);
    village.forger = Some(Box::new(|_, to, frame| {
        if let (VICTIM, Frame::Heartbeat(heartbeat)) = (to, frame) {
            heartbeat.flags.flooded = true;
        }
    }));
    village.run(2.0);
    assert!(village.with(VICTIM, |peer, now| peer.status(now).counters.throttles) > 0);
    for _ in 0..5 {
        match village.publish(VICTIM, vec![b'x'; MAX_PAYLOAD_BYTES]) {
            Err(Refused::Busy { retry_after }) => village.run(retry_after.as_secs_f64()),
            _ => break,
        }
    }
    village.run(3.0);
    assert_eq!(village.houses[0].events.len(), 1);
}
