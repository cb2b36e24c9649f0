//! Every call ends.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use murmuration_core::wire::{Frame, Header, Message};
use murmuration_core::{Cause, Phase, Round};

use crate::village::Village;

const EVENT: &[u8] = b"unlucky";

/// The world stalls each time that the call is stamped, and its parcel is lost.
#[test]
fn a_call_is_stamped_again_after_one_stall_and_refused_after_the_next() {
    let mut village = Village::of(4);
    village.houses[0].expired = Some(Vec::new());
    let stamped = Rc::new(Cell::new(Round(0)));
    let noted = stamped.clone();
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Ball(_, parcel) = *frame
            && parcel.windows(EVENT.len()).any(|it| it == EVENT)
        {
            noted.set(noted.get().max(Header::peek(parcel).unwrap().round));
            *frame = Frame::Have(Round(0), Vec::new());
        }
    }));
    let ticket = village.publish(0, EVENT).unwrap();
    let (mut stalls, mut last) = (0, Round(0));
    while village.houses[0].expired != Some(vec![ticket]) {
        village.run(0.01);
        if std::mem::replace(&mut last, stamped.get()) < last {
            stalls += 1;
            assert!(stalls <= 2, "the call was stamped a third time");
            village.isolate(&[0, 1]);
            village.run(4.5);
            village.cut.clear();
        }
    }
    assert_eq!(stalls, 2);
    village.forger = None;
    village.settle();
    assert!(village.accepts(0, "lucky"));
    village.assert_one_world(0..4);
    assert_eq!(village.story(0), ["lucky"]);
}

/// Such a peer signs only once in several turns, so most of the batch has to wait.
#[test]
fn a_batch_at_peers_that_are_short_of_processor_time_is_answered_within_40_rounds() {
    let mut village = Village::of(4);
    village.houses[0].expired = Some(Vec::new());
    village.houses.iter_mut().for_each(|house| house.turn_ms = Some(230));
    village.run(3.0);
    let taken = (0..1000).map_while(|_| village.publish(0, vec![7; 1000]).ok()).count();
    village.run(4.0);
    let house = &village.houses[0];
    let (accepted, refused) = (house.answers.len(), house.expired.as_ref().unwrap().len());
    assert!(accepted > 0 && house.answers.values().all(Option::is_some));
    assert_eq!(accepted + refused, taken, "calls hang");
    village.run(5.0);
    assert_eq!(village.houses[1].events.len(), accepted);
}

fn cause(village: &mut Village) -> Cause {
    village.with(0, |peer, now| peer.state(now).1)
}

/// Five seats whose votes have been lost for 2.5 s, and now are not.
fn just_mended() -> Village {
    let mut village = Village::of(5);
    village.forger = Some(Box::new(|_, _, frame| {
        if let Frame::Message(Message::Vote { .. } | Message::Sum { .. }) = frame {
            *frame = Frame::Have(Round(0), Vec::new());
        }
    }));
    village.publish(0, "caught").unwrap();
    village.run(2.5);
    village.forger = None;
    village
}

#[test]
fn a_peer_that_is_live_when_a_stall_is_mended_does_not_go_on_to_hold() {
    let mut village = just_mended();
    assert_eq!(village.phase(0), Phase::Live);
    for _ in 0..50 {
        village.run(0.1);
        assert_eq!(village.phase(0), Phase::Live, "it holds after the fault has ended");
    }
}

#[test]
fn a_live_peer_says_that_it_is_delayed_during_a_stall() {
    let mut village = just_mended();
    assert_eq!(cause(&mut village), Cause::Delayed);
    village.run(3.0);
    for _ in 0..50 {
        village.run(0.1);
        assert_eq!(cause(&mut village), Cause::Publishing);
    }
}

#[test]
fn a_live_peer_says_that_it_is_delayed_where_paths_are_too_long_for_the_rounds() {
    let mut village = Village::with_settings(4, |it| it.world.round_ms = 20);
    assert_eq!(cause(&mut village), Cause::Publishing);
    village.far.extend((0..4).map(|index| (index, Duration::from_millis(110))));
    village.run(15.0);
    assert_eq!(cause(&mut village), Cause::Delayed);
}

/// Makes a call in every round for so long. Each must end within 40 rounds, and only those accepted be delivered.
/// It is `known` that up to so many take longer, and up to how many rounds.
fn calls_end_in_time(
    village: &mut Village,
    rounds: usize,
    mend: fn(&mut Village),
    known: (usize, usize),
) {
    village.houses[0].expired = Some(Vec::new());
    let (mut tickets, mut waits) = (Vec::new(), vec![0; rounds]);
    for round in 0..rounds + known.1 {
        if round == rounds {
            mend(village);
        }
        tickets.extend((round < rounds).then(|| village.publish(0, "mine").ok()));
        let house = &village.houses[0];
        let is_refused = |it| house.expired.as_ref().unwrap().contains(it);
        let is_open = |it| !is_refused(it) && !house.answers.contains_key(it);
        for (ticket, wait) in tickets.iter().zip(&mut waits) {
            *wait += usize::from(ticket.as_ref().is_some_and(is_open));
        }
        village.run(0.1);
    }
    village.settle();
    assert!(village.accepts(0, "on we go"));
    let accepted = tickets.iter().flatten().filter(|it| village.houses[0].answers.contains_key(it));
    assert_eq!(accepted.count(), village.story(1).iter().filter(|it| *it == "mine").count());
    waits.retain(|&it| it > 40);
    let is_known = waits.len() <= known.0 && waits.iter().all(|&it| it <= known.1);
    assert!(is_known, "it fails in a new way: {waits:?}");
    assert!(waits.is_empty(), "a call hangs");
}

#[test]
fn no_call_hangs_while_five_seats_wait_for_three_that_have_rebooted() {
    let mut village = Village::of(5);
    village.far.extend((0..5).map(|index| (index, Duration::from_millis(100))));
    village.run(3.0);
    village.houses[1].expired = Some(Vec::new());
    village.publish(1, "caught").unwrap();
    (2..5).for_each(|index| village.cut_power(index));
    village.run(0.3);
    for index in 2..5 {
        village.start(index, 0);
    }
    village.run(1.0);
    calls_end_in_time(&mut village, 30, |_| (), (6, 66));
}

/// It goes on hearing heartbeats and nothing else, as a peer does that has no time for the rest.
#[test]
#[should_panic(expected = "a call hangs")]
fn known_issue_a_peer_that_is_losing_ground_takes_calls_that_hang() {
    let mut village = Village::in_whole_periods(5);
    village.houses[1].expired = Some(Vec::new());
    for round in 0..60 {
        if round == 42 {
            village.forger = Some(Box::new(|_, to, frame| {
                if to == 0 && !matches!(frame, Frame::Heartbeat(_)) {
                    *frame = Frame::Have(Round(0), Vec::new());
                }
            }));
        }
        village.publish(1, "theirs").unwrap();
        village.run(0.1);
    }
    assert_eq!(cause(&mut village), Cause::Delayed);
    calls_end_in_time(&mut village, 45, |it| it.forger = None, (7, 48));
}

/// Each start is so quick that the survivor's links stay alive, and a daemon's timer begins at zero.
#[test]
fn quick_restarts_of_its_neighbours_do_not_slow_a_peers_timer() {
    for lives in [[0.64, 0.13, 1.08], [0.69, 0.11, 1.1], [0.29, 0.3, 0.8], [0.15, 0.22, 0.88]] {
        let mut village = Village::of(3);
        village.houses[0].expired = Some(Vec::new());
        village.forger = Some(Box::new(|from, _, frame| {
            let is_corrected = matches!(frame, Frame::Heartbeat(it) if it.flags.timer_corrected);
            assert!(!is_corrected, "peer {from} has corrected a true timer");
        }));
        let play = |village: &mut Village, seconds: f64| {
            for _ in 0..(seconds * 100.0) as u32 {
                _ = village.publish(0, "move");
                village.run(0.01);
            }
        };
        for life in lives {
            play(&mut village, life);
            (1..3).for_each(|index| village.cut_power(index));
            play(&mut village, 0.11);
            for index in 1..3 {
                village.houses[index].timer_lag = Duration::from_micros(village.now.0);
                village.start(index, 0);
            }
        }
        play(&mut village, 8.0);
        village.settle();
        assert!(village.accepts(0, "on we go"));
    }
}

#[test]
fn a_slow_timer_is_corrected_on_a_line_that_reorders_heartbeats() {
    let mut village = Village::of(4);
    village.houses[0].expired = Some(Vec::new());
    let is_corrected = std::rc::Rc::new(std::cell::Cell::new(false));
    let seen = is_corrected.clone();
    village.forger = Some(Box::new(move |from, _, frame| {
        if from == 1 && matches!(frame, Frame::Heartbeat(it) if it.flags.timer_corrected) {
            seen.set(true);
        }
    }));
    let mut rng = fastrand::Rng::with_seed(1);
    for ms in 0..10_000 {
        village.far.insert(1, Duration::from_millis(rng.u64(..=300)));
        village.houses[1].timer_lag += Duration::from_micros(150);
        if ms % 50 == 0 {
            _ = village.publish(0, "move");
        }
        village.run(0.001);
    }
    assert!(is_corrected.get());
}

/// Its parcels are lost for 1.5 s, and the round for which it is then stamped takes 2.6 s to seal.
#[test]
#[should_panic(expected = "the call hangs")]
fn known_issue_a_call_that_is_stamped_again_just_before_a_short_stall_takes_over_40_rounds() {
    let mut village = Village::of(4);
    village.houses[0].expired = Some(Vec::new());
    let has_event = |datagram: &[u8]| datagram.windows(EVENT.len()).any(|it| it == EVENT);
    village.censor = Some(Box::new(move |_, _, datagram| has_event(datagram)));
    let ticket = village.publish(0, EVENT).unwrap();
    village.run(1.5);
    village.censor = Some(Box::new(|_, _, _| true));
    village.run(2.6);
    let house = &village.houses[0];
    let has_ended = house.answers.contains_key(&ticket) || house.expired != Some(Vec::new());
    assert!(has_ended, "the call hangs");
}

/// The bytes a second that are accepted from a game that keeps 32 large calls open, among three peers in
/// rounds of 10 ms that get a turn only so often.
fn throughput_in_short_rounds(turn_ms: u64) -> usize {
    let mut village = Village::with_settings(3, |it| {
        it.world.round_ms = 10;
        (it.world.publisher_bytes_per_s, it.world.capacity_bytes_per_s) = (4_000_000, 8_000_000);
    });
    village.houses[0].expired = Some(Vec::new());
    village.houses.iter_mut().for_each(|house| house.turn_ms = Some(turn_ms));
    village.run(3.0);
    let mut taken = 0;
    for _ in 0..1000 {
        let house = &village.houses[0];
        let room = 32 + house.answers.len() + house.expired.as_ref().unwrap().len() - taken;
        taken += (0..room).map_while(|_| village.publish(0, vec![7; 16 << 10]).ok()).count();
        village.run(0.01);
    }
    village.assert_one_world(0..3);
    (village.houses[0].events.len() << 14) / 10
}

#[test]
fn waits_for_a_core_that_outlast_a_round_do_not_choke_large_events() {
    let [idle, busy] = [1, 30].map(throughput_in_short_rounds);
    assert!(idle > 1_000_000 && busy > 500_000, "{idle} and {busy} bytes a second");
}
