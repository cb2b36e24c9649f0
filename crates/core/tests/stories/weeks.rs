//! Evenings among friends, whose laptops sleep, crash and are switched off.

use std::collections::BTreeMap;
use std::time::Duration;

use murmuration_core::{Cause, Peer, Time};

use crate::owner::begin_recovery;
use crate::village::{Village, identity};

/// A village whose peers can sleep.
struct Friends {
    village: Village,
    /// Each with when it fell asleep.
    asleep: BTreeMap<usize, (Peer, Time)>,
    /// Whether their game suspends its peer before the machine sleeps.
    suspend: bool,
}

impl Friends {
    fn new(village: Village, suspend: bool) -> Self {
        Self { village, asleep: BTreeMap::new(), suspend }
    }

    /// Runs until something holds, for so many seconds at most. Returns whether it does.
    fn within(&mut self, seconds: u32, mut holds: impl FnMut(&mut Village) -> bool) -> bool {
        (0..10 * seconds).any(|_| (self.village.run(0.1), holds(&mut self.village)).1)
    }

    /// The system gives a game five seconds to get ready, as systemd does.
    fn sleep(&mut self, friend: usize) {
        if self.suspend {
            self.village.with(friend, Peer::suspend);
            self.within(5, |it| it.with(friend, |peer, _| peer.is_resting()));
        }
        self.village.run(0.01);
        let peer = self.village.houses[friend].peer.take().unwrap();
        self.village.houses[friend].is_frozen = true;
        self.asleep.insert(friend, (peer, self.village.now));
    }

    /// Wakes a friend's machine, or starts its peer with a ticket from another.
    fn arrive(&mut self, friend: usize, via: usize) {
        let house = &mut self.village.houses[friend];
        house.expired = Some(Vec::new());
        if let Some((peer, since)) = self.asleep.remove(&friend) {
            house.timer_lag += self.village.now.since(since);
            (house.peer, house.is_frozen) = (Some(peer), false);
            self.village.with(friend, Peer::resume);
        } else if house.peer.is_none() {
            self.village.start(friend, via);
        }
    }

    /// They quit at the same moment, and switch their machines off.
    fn quit(&mut self, friends: &[usize]) {
        friends.iter().for_each(|&it| self.village.with(it, Peer::leave));
        self.within(20, |village| friends.iter().all(|&it| village.houses[it].left));
        friends.iter().for_each(|&it| self.village.cut_power(it));
    }

    fn reason(&mut self, friend: usize) -> String {
        let status = self.village.with(friend, |peer, now| peer.status(now));
        format!("{friend} at round {}: {}", status.round, status.reason)
    }

    fn can_play(&mut self, friends: &[usize]) -> bool {
        let sits = |village: &mut Village, it| {
            village.with(it, |peer, now| peer.state(now)).1 == Cause::Publishing
        };
        self.village.run(5.0);
        friends.iter().for_each(|&it| self.village.repair(it, friends[0]));
        self.within(60, |village| {
            friends.iter().all(|&it| sits(village, it))
                && friends.iter().all(|&it| village.accepts(it, "a move"))
        })
    }
}

#[test]
fn two_of_three_suspend_in_turn_and_the_third_plays_on_and_they_miss_nothing() {
    let mut friends = Friends::new(Village::of(3), true);
    for sleeper in [0, 1] {
        let began = friends.village.now;
        friends.sleep(sleeper);
        assert!(friends.village.now.since(began) < Duration::from_secs(3));
        assert!(friends.village.accepts(2, "at once"));
        friends.village.run(40.0);
    }
    for sleeper in [0, 1] {
        friends.arrive(sleeper, sleeper);
        assert!(friends.can_play(&[sleeper, 2]));
    }
    friends.village.run(1.0);
    assert_eq!(
        [0, 1].map(|it| friends.village.story(it)),
        [2, 2].map(|it| friends.village.story(it))
    );
}

#[test]
#[should_panic(expected = "the second sleeper is needed")]
fn known_issue_two_of_three_sleep_in_turn_without_suspending_and_the_first_cannot_stand_in() {
    let mut friends = Friends::new(Village::of(3), false);
    friends.sleep(0);
    friends.village.run(40.0);
    friends.sleep(1);
    friends.arrive(0, 0);
    assert!(friends.can_play(&[0, 2]), "the second sleeper is needed");
}

#[test]
fn a_peer_can_be_resumed_or_quit_at_any_moment_of_suspending() {
    for step in 0..14 {
        let mut friends = Friends::new(Village::of(2 + step % 2), true);
        for is_resumed in [true, false] {
            friends.village.with(0, Peer::suspend);
            friends.village.run(0.2 * step as f64);
            assert!(friends.village.publish(0, "too late").is_err());
            if is_resumed {
                friends.village.with(0, Peer::resume);
                assert!(friends.can_play(&[0, 1]), "step {step}");
            }
        }
        friends.quit(&[0]);
        assert!(friends.village.houses[0].off_roster && friends.can_play(&[1]), "step {step}");
    }
}

/// How the evening before ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Parting {
    InTurn,
    Together,
}

/// Seven evenings. Each friend comes to four in five, and one of them naps or crashes in the middle. At the end
/// they quit together one time in five. Otherwise they go in turn, and a third just close the lid.
///
/// Returns the evenings that needed the owner, each with how the last had ended and whether all who were there to its
/// end have come; and how many naps held up the others.
fn week(seed: u64, suspend: bool, rollbacks: Option<u8>) -> (Vec<(Parting, bool)>, usize) {
    let (mut dice, size) = (fastrand::Rng::with_seed(seed), 3 + seed as usize % 6);
    let village = Village::with_settings(size, |it| it.world.council.rollbacks = rollbacks);
    let (mut friends, mut stuck, mut pauses) = (Friends::new(village, suspend), Vec::new(), 0);
    let (mut parting, mut last_out) = (Parting::InTurn, Vec::new());
    for evening in 0..7 {
        let mut here = Vec::new();
        while here.len() < 2 {
            here = Vec::from_iter((0..size).filter(|_| evening == 0 || dice.u8(..5) > 0));
        }
        dice.shuffle(&mut here);
        here.iter().for_each(|&it| friends.arrive(it, here[0]));
        if !friends.can_play(&here) {
            stuck.push((parting, last_out.iter().all(|it| here.contains(it))));
            let reasons = Vec::from_iter(here.iter().map(|&it| friends.reason(it)));
            let mut absent =
                (0..size).filter(|it| !here.contains(it)).map(|it| identity(it).id().to_string());
            let are_told = absent.any(|id| reasons.iter().all(|it| it.contains(&id[..8])));
            assert!(are_told, "seed {seed}, evening {evening}: {reasons:#?}");
            begin_recovery(&mut friends.village, here[0]);
            assert!(friends.can_play(&here), "seed {seed}, evening {evening}: after the recovery");
        }
        friends.village.run(10.0);

        if dice.bool() {
            friends.sleep(here[0]);
            pauses += usize::from(!friends.can_play(&here[1..]));
        } else {
            friends.village.cut_power(here[0]);
        }
        friends.village.run(20.0);
        friends.arrive(here[0], here[1]);
        assert!(
            friends.can_play(&here),
            "seed {seed}, evening {evening}: {}",
            friends.reason(here[0])
        );
        friends.village.run(10.0);
        friends.village.assert_one_world(here.iter().copied());

        dice.shuffle(&mut here);
        if dice.u8(..5) == 0 {
            friends.quit(&here);
            (parting, last_out) = (Parting::Together, here);
            continue;
        }
        for &friend in &here {
            if dice.u8(..3) == 0 {
                friends.sleep(friend)
            } else {
                friends.quit(&[friend])
            }
            friends.village.run(20.0);
            (parting, last_out) = (Parting::InTurn, vec![friend]);
        }
    }
    (stuck, pauses)
}

#[test]
fn friends_who_suspend_need_the_owner_only_if_one_who_was_last_out_stays_away_and_are_told_who() {
    for seed in 0..6 {
        let (stuck, pauses) = week(seed, true, None);
        assert!(stuck.iter().all(|it| !it.1) && pauses == 0, "seed {seed}: {stuck:?}, {pauses}");
    }
}

#[test]
#[ignore = "counts, for journal 1284"]
fn print_how_many_evenings_need_the_owner() {
    for (suspend, rollbacks) in [(true, None), (false, None), (true, Some(1))] {
        let (mut counts, mut pauses) = (BTreeMap::<_, usize>::new(), 0);
        for (stuck, more) in (0..20).map(|seed| week(seed, suspend, rollbacks)) {
            stuck.into_iter().for_each(|it| *counts.entry(it).or_default() += 1);
            pauses += more;
        }
        println!("suspend {suspend}, rollbacks {rollbacks:?}: {counts:?}, {pauses} pauses");
    }
}

#[test]
fn the_last_one_to_suspend_rests_only_while_nobody_who_plays_needs_its_seat() {
    let mut village = Village::of(2);
    for friend in 0..2 {
        village.with(friend, Peer::suspend);
        village.run(12.0);
        assert!(village.with(friend, |peer, _| peer.is_resting()));
    }
    village.with(0, Peer::resume);
    let until = village.now + std::time::Duration::from_secs(3);
    village.censor = Some(Box::new(move |now, _, datagram| {
        use murmuration_core::wire::{Frame, Message};
        let applies = |it| matches!(it, Frame::Message(Message::Apply(_)));
        now < until && Frame::parse(datagram).flatten().any(applies)
    }));
    village.run(2.0);
    let may_sleep = (0..3000).any(|_| {
        village.run(0.01);
        village.with(1, |peer, _| peer.is_resting())
    });
    village.cut_power(1);
    village.run(5.0);
    assert!(may_sleep && village.accepts(0, "alone"));
}

#[test]
fn the_only_voter_does_not_rest_while_a_follower_plays_on() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    for (friend, rests) in [(0, false), (1, true)] {
        village.with(friend, Peer::suspend);
        village.run(12.0);
        assert_eq!(village.with(0, |peer, _| peer.is_resting()), rests);
    }
}
