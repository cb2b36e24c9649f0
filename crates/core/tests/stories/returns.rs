//! A former member that starts again publishes as soon as its return is sealed, and votes only past its fence.

use murmuration_core::wire::{Application, Change, Frame, Message};
use murmuration_core::{Phase, Record};

use crate::forgery::round_under_way;
use crate::village::{Village, identity};

const PLAYER: usize = 3;

impl Village {
    /// Has a peer leave or crash, and runs until the roster has forgotten it.
    fn see_off(&mut self, index: usize, crashes: bool) {
        if crashes {
            self.cut_power(index);
        } else {
            self.with(index, |peer, now| peer.leave(now));
        }
        let is_listed = |it: &mut Self| {
            it.with(0, |peer, _| peer.ledger().unwrap().roster.find(identity(index).id()).is_some())
        };
        for _ in 0..60 {
            self.run(0.5);
            if !is_listed(self) && self.houses[index].peer.is_none() {
                return;
            }
        }
        panic!("it is still there")
    }

    /// Starts a peer whose requests to return reach nobody, and gives the application in the first.
    fn withhold_return(&mut self, index: usize) -> Box<Application> {
        let (sender, applications) = std::sync::mpsc::channel();
        self.forger = Some(Box::new(move |_, _, frame| {
            if let Frame::Message(Message::Return(application)) = frame {
                _ = sender.send(application.clone());
                *frame = Frame::Message(Message::CallRoll);
            }
        }));
        self.start(index, 0);
        let first = (0..500).find_map(|_| {
            self.run(0.01);
            applications.try_recv().ok()
        });
        first.expect("it applies")
    }

    /// Starts a peer, and gives the seconds until it is live.
    fn time_to_live(&mut self, index: usize) -> f64 {
        self.start(index, 0);
        let steps = (0..2000).position(|_| {
            self.run(0.01);
            self.phase(index) == Phase::Live
        });
        steps.expect("it is never live") as f64 / 100.0
    }
}

#[test]
fn a_player_that_left_or_was_evicted_is_back_in_under_half_a_window_and_gets_its_seat_later() {
    for crashes in [false, true] {
        let mut village = Village::of(4);
        village.see_off(PLAYER, crashes);
        let seconds = village.time_to_live(PLAYER);
        assert!(seconds < 1.6, "{seconds} s");
        assert!(village.accepts(PLAYER, "back"));
        assert!(!village.with(PLAYER, |peer, now| peer.status(now).council.seated));
        village.settle();
        village.assert_one_world(0..4);
    }
}

/// Two friends, of whom the second has just come back and is live. The pause moves that against the terms.
fn reunited(pause: f64) -> Village {
    let mut village = Village::of(2);
    village.see_off(1, false);
    village.run(pause);
    village.time_to_live(1);
    village
}

const PAUSES: [f64; 4] = [4.0, 4.8, 5.6, 6.4];

#[test]
fn a_friend_that_comes_back_has_its_seat_as_soon_after_it_is_live_as_a_newcomer() {
    for pause in PAUSES {
        let mut village = reunited(pause);
        village.run(7.0);
        assert!(village.with(1, |peer, now| peer.status(now).council.seated), "{pause}");
    }
}

#[test]
fn the_last_friend_out_reopens_the_world_although_one_had_only_just_come_back() {
    for (pause, first) in PAUSES.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (mut village, last) = (reunited(pause), 1 - first);
        assert!(village.accepts(1, "back"));
        village.with(first, |peer, now| peer.leave(now));
        village.run(2.0);
        village.with(last, |peer, now| peer.leave(now));
        village.run(8.0);
        assert!(village.houses.iter().all(|it| it.left), "{pause}, {first}");
        assert!(village.houses[first].off_roster, "{pause}, {first}");
        village.start(last, last);
        village.settle();
        assert!(village.accepts(last, "tonight"), "{pause}, {first}");
    }
}

#[test]
fn one_that_quits_as_soon_as_it_is_back_erases_its_vote_key() {
    for pause in PAUSES {
        let mut village = reunited(pause);
        village.with(1, |peer, now| peer.leave(now));
        village.run(8.0);
        assert!(village.houses[1].left && village.houses[1].off_roster, "{pause}");
    }
}

#[test]
fn a_sponsor_that_makes_a_join_of_a_return_only_delays_it() {
    let mut village = Village::of(4);
    village.see_off(PLAYER, false);
    village.forger = Some(Box::new(|_, _, frame| {
        if let Frame::Message(Message::Return(application)) = frame {
            *frame = Frame::Message(Message::Apply(application.clone()));
        }
    }));
    assert!(village.time_to_live(PLAYER) > 3.2);
    assert!(village.accepts(PLAYER, "back"));
}

#[test]
fn a_sponsor_that_makes_a_return_of_a_join_does_the_newcomer_no_harm() {
    let mut village = Village::of(3);
    village.forger = Some(Box::new(|_, _, frame| {
        if let Frame::Message(Message::Apply(application)) = frame {
            *frame = Frame::Message(Message::Return(application.clone()));
        }
    }));
    village.add(0);
    village.settle();
    assert!(village.accepts(PLAYER, "new"));
    assert!(village.with(0, |it, _| it.ledger().unwrap().roster.former().is_empty()));
    village.assert_one_world(0..4);
}

/// The first run's return is sealed, so the roster that the second finds proves nothing about the first's parcels.
#[test]
fn a_player_that_restarts_just_after_its_return_sits_out_a_window_even_with_a_disk_from_before() {
    let mut village = Village::of(4);
    village.see_off(PLAYER, true);
    let backup = village.houses[PLAYER].disk.clone();
    village.time_to_live(PLAYER);
    village.publish(PLAYER, "first run").unwrap();
    village.run(0.02);
    village.swap_disk(PLAYER, backup);
    assert!(village.time_to_live(PLAYER) > 3.2);
}

/// An earlier run may have seen that entry, and signed for the rounds after the one that seals the nonce.
#[test]
fn a_return_that_a_sponsor_times_for_the_eve_of_an_earlier_join_lifts_no_fence() {
    let mut village = Village::in_whole_periods(4);
    village.see_off(PLAYER, true);
    let earlier = village.withhold_return(PLAYER);
    village.cut_power(PLAYER);
    let later = village.withhold_return(PLAYER);
    village.with(1, |peer, now| peer.publish_change(now, Change::Join(earlier)));
    village.run(1.0);
    let since = village
        .with(1, |it, _| it.ledger().unwrap().roster.find(identity(PLAYER).id()).unwrap().1.since);
    while round_under_way(&mut village, 1) + 1 < since {
        village.run(0.01);
    }
    village.with(1, |peer, now| peer.publish_change(now, Change::Return(later)));
    village.run(2.5);
    assert_eq!(village.phase(PLAYER), Phase::CatchingUp);
    village.run(2.0);
    assert!(village.accepts(PLAYER, "back"));
}

#[test]
fn a_peer_that_lacks_a_return_blames_nobody_for_its_parcels_and_gets_them_later() {
    let mut village = Village::on_strong_lines(70, 0, |_| {});
    village.run(2.0);
    village.see_off(PLAYER, false);
    village.start(PLAYER, 0);
    // These are a second behind, whatever their roles.
    village.far.extend((10..16).map(|it| (it, std::time::Duration::from_millis(400))));
    while village.phase(PLAYER) != Phase::Live {
        village.run(0.01);
    }
    assert!(village.accepts(PLAYER, "back"));
    village.far.clear();
    village.run(4.0);
    for index in (0..70).filter(|&it| it != PLAYER) {
        assert_eq!(village.story(index), ["back"], "peer {index}");
        assert_eq!(village.with(index, |it, now| it.status(now).counters.dropped_forged), 0);
    }
}

/// A player calls without a pause and retries what it has no receipt for, whatever becomes of its runs and its disk.
fn returns_under_kills(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut village = Village::with_settings(5, |it| {
        it.ends_early = Some(rng.bool());
        it.followers.extend(rng.bool().then_some(PLAYER));
    });
    let (mut backups, mut accepted) = (vec![village.houses[PLAYER].disk.clone()], 0);
    village.houses[PLAYER].expired = Some(Vec::new());
    village.see_off(PLAYER, true);
    for _ in 0..6 {
        let disk: Vec<Record> = match rng.u8(..6) {
            0 => Vec::new(),
            1 | 2 => rng.choice(&backups).unwrap().clone(),
            _ => village.houses[PLAYER].disk.clone(),
        };
        village.swap_disk(PLAYER, disk);
        village.start(PLAYER, 0);
        // Its parcels may reach only some of the seats, and one of those may lag.
        village.far = [(rng.usize(..5), std::time::Duration::from_millis(rng.u64(..150)))].into();
        let (mut open, steps) = (None, if rng.bool() { 40..160 } else { 160..600 });
        for _ in 0..rng.u32(steps) {
            let (house, key) = (&mut village.houses[PLAYER], format!("{accepted}"));
            match open.map(|it| (house.answers.get(&it), house.expired.as_mut().unwrap().pop())) {
                Some((None, None)) => {}
                Some((answer, _)) => {
                    if let Some(Some(receipt)) = answer {
                        assert!(
                            house.events.iter().all(|it| it.id != receipt.id || it.payload == key)
                        );
                        accepted += 1;
                    }
                    open = None;
                }
                None => {
                    let (payload, key) = (key.clone().into(), Some(key.as_bytes()));
                    open = village.with(PLAYER, |it, now| it.broadcast(now, payload, key)).ok();
                }
            }
            village.run(0.01);
        }
        village.far.clear();
        village.cut_power(PLAYER);
        backups.push(village.houses[PLAYER].disk.clone());
        if rng.bool() {
            village.see_off(PLAYER, true);
        }
    }
    village.run(5.0);
    let story = village.story(0);
    assert!(
        story.iter().zip(0..).all(|(it, index)| *it == format!("{index}")),
        "seed {seed}: {story:?}"
    );
    assert!((accepted..=accepted + 1).contains(&story.len()), "seed {seed}");
    village.assert_one_world([0, 1, 2, 4].into_iter());
}

#[test]
fn each_call_of_a_player_that_keeps_returning_is_delivered_once_and_in_order() {
    (0..4).for_each(returns_under_kills);
}

#[test]
#[ignore = "takes minutes"]
fn long_search_of_returns_under_kills() {
    (4..300).for_each(returns_under_kills);
}
