//! A peer that is some rounds behind a busy world, but by less than the window.

use std::cell::Cell;
use std::rc::Rc;

use murmuration_core::wire::{Frame, Message};
use murmuration_core::{Phase, Refused, Round};

use crate::village::Village;

const SLOW: usize = 4;

fn play(village: &mut Village, rounds: u32) {
    for _ in 0..rounds {
        village.publish(0, "move").unwrap();
        village.run(0.1);
    }
}

fn busy_village() -> Village {
    let mut village = Village::with_settings(5, |it| _ = it.followers.insert(SLOW));
    play(&mut village, 30);
    village
}

fn blank(frame: &mut Frame) {
    *frame = Frame::Have(Round(0), Vec::new());
}

#[test]
fn a_peer_that_is_over_twenty_rounds_behind_takes_no_calls() {
    let mut village = busy_village();
    village.forger = Some(Box::new(|_, to, frame| {
        if to == SLOW && !matches!(frame, Frame::Heartbeat(_)) {
            blank(frame);
        }
    }));
    while village.with(SLOW, |peer, now| peer.status(now).rounds_behind) <= 20 {
        play(&mut village, 1);
    }
    assert_eq!(village.publish(SLOW, "late"), Err(Refused::NotLive(Phase::CatchingUp)));
    village.forger = None;
    play(&mut village, 20);
    assert!(village.accepts(SLOW, "in time"));
}

#[test]
fn a_replay_goes_on_until_the_peer_is_nearly_level() {
    let mut village = busy_village();
    let mut fetches_when_behind_by = |lag: u64| {
        let fetches = Rc::new(Cell::new(0));
        let count = fetches.clone();
        village.forger = Some(Box::new(move |from, to, frame| match frame {
            Frame::Heartbeat(it) if to == SLOW => it.head = it.head + lag,
            Frame::Message(Message::Fetch(..)) if from == SLOW => {
                count.set(count.get() + 1);
                blank(frame);
            }
            _ => {}
        }));
        play(&mut village, 4);
        fetches.set(0);
        play(&mut village, 5);
        fetches.get()
    };
    assert!(fetches_when_behind_by(25) > 0);
    assert!(fetches_when_behind_by(12) > 0, "it has dropped the replay");
    assert_eq!(fetches_when_behind_by(0), 0);
}

/// Such requests would use up the rate limit that its replay needs.
#[test]
fn a_peer_that_is_far_behind_asks_for_no_proofs_that_nobody_keeps() {
    let mut village = busy_village();
    let asks = Rc::new(Cell::new(0));
    let counted = asks.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        if from == SLOW && matches!(frame, Frame::Message(Message::AskProofs(..))) {
            counted.set(counted.get() + 1);
        }
        if to == SLOW && !matches!(frame, Frame::Heartbeat(_)) {
            blank(frame);
        }
    }));
    play(&mut village, 80);
    assert!(asks.take() > 0, "it asks while they are kept");
    play(&mut village, 50);
    assert_eq!(asks.get(), 0);
}
