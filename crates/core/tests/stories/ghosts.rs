//! Worlds with named voters, whose guests have gone without leaving.

use murmuration_core::wire::{
    Change, Flags, Frame, HELLO_INDEX, Header, Heartbeat, Item, Parcel, ParcelId,
};
use murmuration_core::{Identity, Peer, Phase, Round};

use crate::forgery::{make_up, make_up_members, round_under_way, tell};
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
    make_up(&mut village, 1, 500);
    village.run(1.0);
    village.cut_power(1);
    assert_a_new_guest_can_play(&mut village);
    village.run(240.0);
    assert_eq!(village.with(0, |peer, _| peer.members()), 2, "they are evicted in the end");
}

/// The only guest of four named voters.
const GUEST: usize = 4;

/// Each of the guest's made-up followers gives every voter another hello.
fn say_two_faced_hellos(village: &mut Village, puppets: &[Identity], round: Round) {
    for (key, to) in puppets.iter().flat_map(|it| (0..GUEST).map(move |to| (it, to))) {
        let Some(slot) = village.with(0, |peer, _| peer.slot_of(key.id())) else { continue };
        let (name, mut items) = (ParcelId { slot, index: HELLO_INDEX }, Vec::new());
        Item::Change(Change::Hello(to as u64)).write(&mut items);
        let header = Header { round, name, sequence: 0, fraction: 0 };
        let hello = Parcel::sign(&village.world.id(), key, header, &items);
        tell(village, GUEST, to, &Frame::Ball(0, &hello.bytes));
    }
}

/// A guest of four named voters has one of them sponsor some 1,400 made-up followers. For 3 s each of those gives every voter
/// another hello in each round, and the voters make ten calls.
#[test]
fn hundreds_of_two_faced_hellos_do_not_have_rounds_sealed_empty() {
    let mut village = world(4, 1);
    village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
    let puppets = make_up(&mut village, 0, 2400);
    village.run(2.0);
    let first = round_under_way(&mut village, 0) + 1;
    for step in 0..30 {
        say_two_faced_hellos(&mut village, &puppets, first + step);
        if step % 3 == 1 {
            village.publish(step as usize % 4, "a trade").unwrap();
        }
        village.run(0.1);
    }
    village.run(4.0);
    let rounds =
        Vec::from_iter(village.houses[0].events.iter().map(|it| Round(it.id.timestamp.0 >> 8)));
    let in_time = rounds.iter().filter(|&&it| it < first + 30).count();
    assert_eq!(in_time, 10, "the hellos were from round {first}, and the events are in {rounds:?}");
}

/// A voter publishes only once its hello is sealed.
#[test]
fn a_crowd_of_followers_hellos_does_not_keep_a_restarted_voter_from_publishing() {
    let mut village = world(4, 1);
    let puppets = make_up(&mut village, GUEST, 400);
    assert_a_restarted_voter_gets_past(village, &puppets);
}

/// They never say that they are ready, so they have no seats. The world names no voters and needs no certificates.
#[test]
#[should_panic(expected = "14 s after it restarted")]
fn known_issue_a_crowd_of_made_up_voters_hellos_keeps_a_restarted_voter_from_publishing() {
    let mut village = Village::with_settings(GUEST + 1, |it| it.followers.extend([GUEST]));
    let puppets = make_up_members(&mut village, GUEST, 400, |key| key);
    assert_a_restarted_voter_gets_past(village, &puppets);
}

fn assert_a_restarted_voter_gets_past(mut village: Village, puppets: &[Identity]) {
    village.run(4.0);
    let first = round_under_way(&mut village, 0) + 1;
    for step in 0..150 {
        if step == 10 {
            village.cut_power(1);
            village.start(1, 0);
        }
        say_two_faced_hellos(&mut village, puppets, first + step);
        village.run(0.1);
    }
    assert_eq!(village.phase(1), Phase::Live, "14 s after it restarted");
}

/// Without certificates nothing tells a made-up follower from a player.
#[test]
fn a_guest_that_stays_cannot_fill_the_roster_with_made_up_followers() {
    let mut village = world(1, 1);
    make_up(&mut village, 1, 5000);
    let members = village.with(0, |peer, _| peer.members());
    assert!(members < 1000, "one guest has filled the roster with {members} members in 20 s");
    assert_a_new_guest_can_play(&mut village);
}

/// They say that they are ahead, near and on fast lines. None of them serves anything.
#[test]
fn made_up_followers_that_claim_to_have_history_cannot_keep_a_member_from_catching_up() {
    [GUEST, 0].into_iter().for_each(catches_up_among_made_up_followers);
}

fn catches_up_among_made_up_followers(sponsor: usize) {
    let mut village = world(4, 1);
    let puppets = make_up(&mut village, sponsor, 1200);
    village.run(2.0);
    village.cut_power(3);
    for _ in 0..100 {
        village.publish(0, "a trade").unwrap();
        village.run(0.1);
    }
    village.start(3, 0);
    let is_live = gets_live_among(&mut village, (3, 0), &puppets);
    assert!(is_live, "for a minute it has asked only made-up followers");
}

/// Whether a peer is live within a minute, in which the puppets keep claiming what a true voter has.
fn gets_live_among(
    village: &mut Village,
    (peer, voter): (usize, usize),
    puppets: &[Identity],
) -> bool {
    let flags = Flags { needs_you: true, serving: true, ..Flags::default() };
    (0..600).any(|step| {
        let (mut datagram, head) =
            (Vec::new(), village.with(voter, |peer, now| peer.status(now).round));
        let (sent, number) = ((village.now.0 / 250) as u16, step as u8);
        let (echo, uplink) = (Some(sent.wrapping_sub(4)), u8::MAX);
        let claim = Heartbeat { flags, number, sent, echo, head, uplink, ..Heartbeat::default() };
        Frame::Heartbeat(claim).write(&mut datagram);
        for key in puppets.iter().cycle().skip(10 * step).take(50) {
            village.with(peer, |peer, now| peer.handle_datagram(now, key.id(), &datagram));
        }
        village.run(0.1);
        village.phase(peer) == Phase::Live
    })
}

/// The host hands over to another voter while a guest is away. Of those that the guest knows, only a friend still runs.
/// It may find that friend by chance, so several crowds are tried.
#[test]
#[should_panic(expected = "it still replays")]
fn known_issue_false_sources_hold_up_a_guest_that_knows_no_running_voter() {
    for liars in [0, 400, 401, 402, 403] {
        let (guest, friend, heir) = (1, 2, 3);
        let mut village = Village::with_settings(3, |it| {
            it.world.voters = vec![identity(0).id(), identity(heir).id()];
            it.followers.extend([guest, friend]);
        });
        let puppets = make_up(&mut village, friend, liars);
        village.run(2.0);
        village.cut_power(guest);
        village.add(0);
        village.settle();
        village.with(0, Peer::leave);
        for _ in 0..200 {
            village.publish(heir, "a trade").unwrap();
            village.run(0.1);
        }
        assert!(village.houses[0].left);
        village.start(guest, 0);
        let is_live = gets_live_among(&mut village, (guest, heir), &puppets);
        assert!(is_live || liars > 0, "it needs no liars");
        assert!(is_live, "it still replays");
    }
}

#[test]
fn a_crowd_of_followers_hellos_does_not_keep_a_restarted_follower_from_publishing() {
    let mut village = world(4, 2);
    let puppets = make_up(&mut village, GUEST, 400);
    village.run(4.0);
    let first = round_under_way(&mut village, 0) + 1;
    for step in 0..150 {
        if step == 10 {
            village.cut_power(GUEST + 1);
            village.start(GUEST + 1, 0);
        }
        say_two_faced_hellos(&mut village, &puppets, first + step);
        village.run(0.1);
    }
    assert!(village.phase(GUEST + 1) == Phase::Live, "its hello is left out");
}
