//! Returning to a world in which nothing has happened for a long time. No peer here has a root of trust.

use murmuration_core::wire::{Frame, Message};
use murmuration_core::{Gap, Phase, Position, Record, Round};

use crate::village::Village;

const HOST: usize = 0;
const HOUR: f64 = 3600.0;

impl Village {
    /// The first round and the position of each stretch between checkpoints in a peer's log.
    fn stretches(&self, index: usize) -> Vec<(Round, Position)> {
        let start = |record: &Record| match record {
            Record::Checkpoint(it) => Some((it.round() + 1, it.position())),
            _ => None,
        };
        self.houses[index].disk.iter().filter_map(start).collect()
    }

    /// Starts a peer again. Returns the seconds until it is level with the host, and the rounds that it replayed.
    fn bring_back(&mut self, index: usize) -> (f64, usize) {
        let before = self.houses[index].disk.len();
        let head = self.with(HOST, |peer, now| peer.status(now)).round;
        self.start(index, HOST);
        let is_level = |_: &u32| {
            self.run(0.1);
            self.with(index, |peer, now| peer.status(now)).round >= head
        };
        let tenths = (1..1200).find(is_level).expect("it catches up");
        let new = self.houses[index].disk[before..].iter();
        let replayed = new.filter(|it| matches!(it, Record::Block(_))).count();
        self.settle();
        assert_eq!(self.phase(index), Phase::Live);
        assert_eq!(self.story(index), self.story(HOST));
        assert!(!self.houses[index].gaps.iter().any(|gap| matches!(gap, Gap::Lost { .. })));
        (f64::from(tenths) / 10.0, replayed)
    }
}

/// A host whose friend has just quit.
fn host_alone() -> Village {
    let mut village = Village::of(2);
    assert!(village.accepts(1, "good night"));
    village.with(1, |peer, now| peer.leave(now));
    village.run(5.0);
    village
}

fn return_after(hours: f64) {
    let mut village = host_alone();
    village.run(hours * HOUR);
    let (seconds, replayed) = village.bring_back(1);
    println!("{seconds} s, and {replayed} rounds replayed");
    assert!(seconds < 5.0 && replayed < 3 * 4096, "{seconds} s, and {replayed} rounds");
}

#[test]
fn a_friend_returns_after_two_quiet_hours_without_replaying_them() {
    return_after(2.0);
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn a_friend_returns_after_a_quiet_week_without_replaying_it() {
    return_after(7.0 * 24.0);
}

#[test]
fn every_event_between_quiet_stretches_is_delivered_although_logs_have_dropped_those() {
    let mut village = host_alone();
    for payload in ["first", "second"] {
        village.run(0.5 * HOUR);
        assert!(village.accepts(HOST, payload));
    }
    village.run(0.5 * HOUR);
    let stretches = village.stretches(HOST);
    let quiet = stretches.windows(2).filter(|it| it[0].1 == it[1].1);
    village.houses[HOST].holes = quiet.map(|it| it[0].0..it[1].0).collect();
    village.bring_back(1);
}

#[test]
fn a_council_that_changed_in_the_middle_of_a_quiet_stretch_is_followed() {
    let mut village = host_alone();
    village.run(8.0 * HOUR);
    village.add(HOST);
    village.run(2.0 * HOUR);
    let (seconds, replayed) = village.bring_back(1);
    println!("{seconds} s, and {replayed} rounds replayed");
    assert!(replayed < 120_000, "{replayed} of 360,000 rounds");
}

/// The server names a true checkpoint with true proofs, and says that no event came before it.
#[test]
fn a_server_cannot_pass_off_a_stretch_with_an_event_as_quiet() {
    let mut village = host_alone();
    village.run(0.2 * HOUR);
    assert!(village.accepts(HOST, "do not miss this"));
    village.run(0.2 * HOUR);
    let newest = village.with(HOST, |peer, now| peer.status(now)).checkpoint.unwrap();
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Message(Message::Checkpoint(_, named)) = frame {
            *named = newest;
            named.position = Position(1);
        }
    }));
    village.bring_back(1);
}

/// The server has a whole quiet history of its own, with the same position, signed by a council that it made up.
#[test]
fn a_quiet_stretch_that_another_council_signed_is_not_skipped() {
    let mut forged = Village::with_settings(1, |it| it.counterfeit = true);
    assert!(forged.accepts(HOST, "good night"));
    forged.run(0.3 * HOUR);
    assert!(forged.accepts(HOST, "all islands are mine"));

    let mut village = host_alone();
    village.swap_disk(HOST, forged.houses[HOST].disk.clone());
    village.counterfeit = true;
    village.start(HOST, HOST);
    village.counterfeit = false;
    village.start(1, HOST);
    village.run(30.0);
    assert_eq!(village.story(1), ["good night"]);
    assert_eq!(village.stretches(1).len(), 1);
}
