//! Worlds with named voters, whose guests have gone without leaving.

use murmuration_core::wire::{Application, Change};
use murmuration_core::{Contact, Identity, Scheme};

use crate::village::{Village, identity};

fn world(voters: usize, guests: usize) -> Village {
    Village::with_settings(voters + guests, |it| {
        it.world.voters = Vec::from_iter((0..voters).map(|it| identity(it).id()));
        it.followers.extend(voters..255);
    })
}

/// The host's game publishes 20 events a second all along. A new guest joins after 40 s, and has 20 s to get
/// ready. It then makes one call a second.
fn assert_a_new_guest_can_play(village: &mut Village) {
    let (mut guest, mut tickets) = (0, Vec::new());
    for second in 0..120 {
        if second == 40 {
            guest = village.add(0);
            village.houses[guest].expired = Some(Vec::new());
        } else if second >= 60 {
            tickets.extend(village.publish(guest, "a trade"));
        }
        for _ in 0..20 {
            village.publish(0, "a tick").unwrap();
            village.run(0.05);
        }
    }
    let accepted = village.houses[guest].answers.values().flatten().count();
    let status = village.with(guest, |peer, now| peer.status(now));
    let (phase, members) = (status.phase, status.members);
    assert!(accepted > 50, "{accepted} of 60 calls were accepted. {phase:?}, {members} members");
}

#[test]
fn guests_that_crash_together_are_evicted() {
    let members = [3, 4].map(|guests| {
        let mut village = world(1, guests);
        (1..=guests).for_each(|it| village.cut_power(it));
        village.run(600.0);
        village.with(0, |peer, _| peer.members())
    });
    assert_eq!(members, [1, 1]);
}

#[test]
fn a_new_guest_can_publish_after_twenty_have_crashed() {
    let mut village = world(3, 20);
    (3..23).for_each(|it| village.cut_power(it));
    assert_a_new_guest_can_play(&mut village);
}

/// The guest signs applications for 500 followers that never run, publishes them in 2 s, and goes away.
#[test]
fn a_guest_cannot_shut_out_later_guests_with_made_up_followers() {
    let mut village = world(1, 1);
    for number in 0..500u32 {
        let secret = blake3::hash(&number.to_le_bytes()).into();
        let key = Identity::from_secret(secret).with_vote_secret(None);
        let contact = Contact { id: key.id(), addr: ([127, 0, 0, 9], 9).into(), relay: None };
        let head = village.with(1, |peer, now| peer.bearings(now)).unwrap().head;
        let rules = (&village.world.id(), Scheme::Insecure);
        let join = Change::Join(Application::new(rules, &key, contact, head, 0).into());
        village.with(1, |peer, now| peer.publish_change(now, join));
        village.run(0.004);
    }
    village.run(1.0);
    village.cut_power(1);
    assert_a_new_guest_can_play(&mut village);
    village.run(240.0);
    assert_eq!(village.with(0, |peer, _| peer.members()), 2, "they are evicted in the end");
}
