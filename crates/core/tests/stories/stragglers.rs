//! Seats that get a turn on their processors only now and then, in a world with hubs.

use std::cell::RefCell;
use std::rc::Rc;

use murmuration_core::wire::{Frame, Message};

use crate::village::Village;

const SIZE: usize = 66;

/// A busy world in which so many seats that are no hubs get five turns a second. Each of those is told that all its
/// neighbours have time. Returns them, and a count of the votes that they send from now on.
fn with_stragglers(seed: u8, count: usize) -> (Village, Vec<usize>, Rc<RefCell<usize>>) {
    let mut village = Village::on_strong_lines(SIZE, seed, |_| {});
    village.settle();
    let plain = (1..SIZE).filter(|&it| !village.with(it, |peer, _| peer.collects()));
    let slow = Vec::from_iter(plain.take(count));
    slow.iter().for_each(|&it| village.houses[it].turn_ms = Some(200));
    let votes = Rc::new(RefCell::new(0));
    let (counted, watched) = (votes.clone(), slow.clone());
    village.forger = Some(Box::new(move |from, _, frame| match frame {
        Frame::Heartbeat(it) => (it.delay, it.flags.short_of_time) = (0, false),
        Frame::Message(Message::Vote { .. }) if watched.contains(&from) => {
            *counted.borrow_mut() += 1
        }
        _ => {}
    }));
    for _ in 0..60 {
        _ = village.publish(0, "while they find out");
        village.run(0.1);
    }
    votes.take();
    (village, slow, votes)
}

/// Publishes an event in each of so many rounds. Returns the most calls that were open at once.
fn publish_for(village: &mut Village, rounds: usize) -> usize {
    let mut open = Vec::new();
    let longest = (0..rounds).map(|_| {
        open.push(village.publish(0, "event").unwrap());
        village.run(0.1);
        open.retain(|it| !village.houses[0].answers.contains_key(it));
        open.len()
    });
    longest.max().unwrap()
}

#[test]
fn a_few_stragglers_cast_no_votes_and_keep_up() {
    let (mut village, slow, votes) = with_stragglers(0, 3);
    publish_for(&mut village, 40);
    assert_eq!(votes.take(), 0);
    let delivered = |index: usize| village.houses[index].events.len();
    assert!(slow.iter().all(|&it| delivered(it) + 10 >= delivered(0)));
}

/// No quorum is without them, and each believes that it alone is slow.
#[test]
fn stragglers_that_the_quorum_needs_hold_it_up_once_and_then_vote_as_usual() {
    for seed in 0..3 {
        let (mut village, _, votes) = with_stragglers(seed, SIZE * 2 / 3);
        let longest = publish_for(&mut village, 60);
        assert!(longest < 20 && votes.take() > 0, "seed {seed}: {longest} rounds");
        village.assert_one_world(0..SIZE);
    }
}
