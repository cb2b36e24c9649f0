//! The promises, one story at a time.
//!
//! Each story runs a few whole peers in virtual time, in a [`village`]. These are the first to read for
//! each promise. The lab's checker holds every simulated and real run to the same five.
//!
//! | Promise | Stories |
//! |---|---|
//! | One order at every peer | `every_peer_delivers_one_order_with_rising_keys`, `delays_alone_never_split_the_vote` |
//! | At most once, and only if broadcast | `a_retry_with_the_same_key_delivers_once_even_after_a_rolled_back_disk` |
//! | An accepted event reaches every live peer | `the_small_side_of_a_cut_holds_and_then_catches_up`, `a_world_goes_on_when_every_collector_is_dead` |
//! | Nothing is slipped in late, or skipped quietly | `an_event_that_misses_its_round_is_stamped_again_ahead_of_its_successors`, `history_past_retention_is_one_explicit_gap` |
//! | A restarted peer resumes where it was | `an_accepted_event_survives_a_power_cut_everywhere_and_the_loss_of_its_publisher` |

mod amendments;
mod attacks;
mod blobs;
mod bound_seats;
mod bounds;
mod calls;
mod clients;
mod costs;
mod council;
mod crowds;
mod dates;
mod desyncs;
mod disks;
mod drafts;
mod evictions;
mod excess;
mod fellows;
mod forgery;
mod founding;
mod gangs;
mod ghosts;
mod guests;
mod handovers;
mod heartbeats;
mod held_rounds;
mod histories;
mod hubs;
mod keys;
mod known_issues;
mod late;
mod leaps;
mod leaving;
mod liars;
mod listing;
mod lulls;
mod lying_hubs;
mod namings;
mod next_councils;
mod objections;
mod old_copies;
mod old_councils;
mod old_tickets;
mod one_vote;
mod overruled;
mod owner;
mod presence;
mod quiet;
mod rechecks;
mod redrafts;
mod reopening;
mod returning;
mod returns;
mod roll_calls;
mod roots;
mod seating;
mod signatures;
mod snapshots;
mod sources;
mod spans;
mod splits;
mod stages;
mod steps;
mod stragglers;
mod surrounded;
mod tempo;
mod tenders;
mod tentative;
mod trailing;
mod updates;
mod versions;
mod village;
mod waiting;
mod weeks;

use murmuration_core::{Gap, MAX_PAYLOAD_BYTES, Phase, Position, Record, Refused, Round};
use village::{House, Village};

fn assert_one_story(village: &Village, expected: &[&str]) {
    for index in 0..village.houses.len() {
        assert_eq!(village.story(index), expected, "peer {index}");
    }
}

/// Cuts a peer's power, and brings it back once the others retain nothing before `retains_from`.
/// The founder is its lasting contact.
fn stay_away_past_retention(village: &mut Village, index: usize, retains_from: Round) {
    village.cut_power(index);
    for _ in 0..100 {
        village.publish(0, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        village.run(0.3);
    }
    village.houses.iter_mut().for_each(|house| house.retains_from = retains_from);
    village.lasting_contacts = vec![0];
    village.start(index, index);
    village.settle();
}

#[test]
fn a_founder_alone_delivers_its_own_events() {
    let mut village = Village::of(1);
    let ticket = village.publish(0, "first").unwrap();
    village.run(1.0);
    assert_one_story(&village, &["first"]);
    assert_eq!(village.houses[0].answers[&ticket].unwrap().position, Position(1));
}

#[test]
fn every_peer_delivers_one_order_with_rising_keys() {
    for size in [2, 5, 60] {
        let mut village = Village::of(size);
        for turn in 0..100 {
            village.publish(turn % size, format!("{turn}")).unwrap();
            village.run(0.007);
        }
        village.run(2.0);
        let events = &village.houses[0].events;
        assert_eq!(events.len(), 100);
        assert!(events.is_sorted_by(|a, b| a.id < b.id && a.position + 1 == b.position));
        assert!(village.houses.iter().all(|house| house.events == *events));
    }
}

#[test]
fn payloads_of_every_size_arrive_whole_and_in_their_publishers_order() {
    let mut village = Village::of(3);
    let sizes = [
        0,
        1,
        1051,
        1052,
        1053,
        MAX_PAYLOAD_BYTES,
        7,
        2104,
        MAX_PAYLOAD_BYTES,
        MAX_PAYLOAD_BYTES,
        3,
    ];
    let payloads = sizes.map(|size| (0..size).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    payloads.iter().for_each(|payload| _ = village.publish(1, payload.clone()).unwrap());
    assert_eq!(village.publish(1, vec![0; MAX_PAYLOAD_BYTES + 1]), Err(Refused::TooLarge));
    village.run(3.0);
    assert!(village.houses[2].events.iter().map(|event| &event.payload).eq(&payloads));
}

#[test]
fn an_event_that_misses_its_round_is_stamped_again_ahead_of_its_successors() {
    let mut village = Village::of(5);
    village.cut.extend((0..5).map(|to| (1, to)));
    village.publish(1, "lost at first").unwrap();
    village.run(0.6);
    village.cut.clear();
    village.publish(1, "behind it").unwrap();
    village.run(4.0);
    assert_one_story(&village, &["lost at first", "behind it"]);
    assert!(village.with(1, |peer, now| peer.status(now).counters.restamped_events) > 0);
    assert!(matches!(village.houses[1].gaps[..], [Gap::Late { .. }, ..]));
}

#[test]
fn the_small_side_of_a_cut_holds_and_then_catches_up() {
    let mut village = Village::of(5);
    village.isolate(&[3, 4]);
    village.run(4.0);
    assert_eq!(village.publish(4, "refused"), Err(Refused::NotLive(Phase::Holding)));
    village.publish(0, "meanwhile").unwrap();
    village.run(30.0);
    assert!(village.story(4).is_empty());
    village.cut.clear();
    village.settle();
    village.publish(4, "afterwards").unwrap();
    village.run(2.0);
    assert_one_story(&village, &["meanwhile", "afterwards"]);
}

#[test]
fn neither_half_of_an_even_cut_delivers_until_it_heals() {
    let mut village = Village::of(4);
    village.isolate(&[0, 1]);
    village.publish(0, "west").unwrap();
    village.publish(2, "east").unwrap();
    village.run(20.0);
    assert_one_story(&village, &[]);
    village.cut.clear();
    village.settle();
    assert_eq!(village.story(0).len(), 2);
    assert!(village.houses.iter().all(|house| house.events == village.houses[0].events));
}

#[test]
fn an_accepted_event_survives_a_power_cut_everywhere_and_the_loss_of_its_publisher() {
    let mut village = Village::bearing_one_rollback(5);
    let ticket = village.publish(4, "kept").unwrap();
    while !village.houses[4].answers.contains_key(&ticket) {
        village.run(0.001);
    }
    (0..5).for_each(|index| village.cut_power(index));
    (0..4).for_each(|index| village.start(index, 0));
    village.settle();
    assert_one_story(&village, &["kept"]);
}

#[test]
fn an_accepted_event_survives_a_power_cut_everywhere_and_the_loss_of_its_publishers_disk() {
    let mut village = Village::of(5);
    let ticket = village.publish(4, "kept").unwrap();
    while !village.houses[4].answers.contains_key(&ticket) {
        village.run(0.001);
    }
    (0..4).for_each(|index| village.cut_power(index));
    village.swap_disk(4, Vec::new());
    (0..5).for_each(|index| village.start(index, 0));
    village.settle();
    assert_one_story(&village, &["kept"]);
}

#[test]
fn a_retry_with_the_same_key_delivers_once_even_after_a_rolled_back_disk() {
    let mut village = Village::of(3);
    let call = |village: &mut Village, payload: &'static str| {
        village.with(1, |peer, now| peer.broadcast(now, payload.into(), Some(b"key")))
    };
    let old_disk = village.houses[1].disk.clone();
    let tickets = [call(&mut village, "once").unwrap(), call(&mut village, "once").unwrap()];
    village.run(2.0);
    let [first, second] = tickets.map(|ticket| village.houses[1].answers[&ticket].unwrap());
    assert_eq!(first, second);
    village.cut_power(1);
    village.houses[1].disk = old_disk;
    village.start(1, 0);
    village.settle();
    let retry = call(&mut village, "once").unwrap();
    assert_eq!(call(&mut village, "another"), Err(Refused::KeyReused));
    village.run(2.0);
    assert_eq!(village.houses[1].answers[&retry], Some(first));
    assert_eq!(village.story(0), ["once"]);
}

#[test]
fn a_peer_that_lost_its_disk_does_not_vote_twice_however_often_it_restarts() {
    let mut village = Village::of(3);
    (1..3).for_each(|index| village.cut_power(index));
    village.houses[2].disk.clear();
    for _ in 0..2 {
        village.start(2, 0);
        village.run(10.0);
        assert!(!village.houses[2].disk.is_empty());
        assert_eq!(village.phase(0), Phase::Holding);
        village.cut_power(2);
    }
    (1..3).for_each(|index| village.start(index, 0));
    village.settle();
}

/// Three peers, whose founder has restarted on its disk from when it was alone, and one new event.
fn with_a_rolled_back_founder() -> Village {
    let mut village = Village::of(1);
    let old_disk = village.houses[0].disk.clone();
    (1..3).for_each(|_| _ = village.add(0));
    village.settle();
    village.cut_power(0);
    village.houses[0].disk = old_disk;
    village.start(0, 0);
    village.publish(1, "the one world").unwrap();
    village
}

#[test]
fn a_founder_rolled_back_to_when_it_was_alone_starts_no_second_world() {
    let mut village = with_a_rolled_back_founder();
    // It hears that the others are ahead, and loses them before it has any of their history.
    village.run(1.5);
    village.isolate(&[0]);
    village.run(30.0);
    assert_eq!(village.publish(0, "another"), Err(Refused::NotLive(Phase::Holding)));
    village.cut.clear();
    village.cut_power(0);
    village.start(0, 1);
    village.settle();
    assert_one_story(&village, &["the one world"]);
}

#[test]
fn a_rolled_back_founder_in_good_company_accepts_events_only_into_the_one_world() {
    let mut village = with_a_rolled_back_founder();
    let mut story = vec!["the one world"];
    for _ in 0..60 {
        village.run(0.5);
        story.extend(village.publish(0, "another").ok().map(|_| "another"));
    }
    village.settle();
    assert_one_story(&village, &story);
}

/// A founder that is down, its disk from before it had company, and a second member that holds.
fn bereft_of_its_founder() -> (Village, Vec<Record>) {
    let mut village = Village::of(1);
    let old_disk = village.houses[0].disk.clone();
    village.run(20.0);
    village.add(0);
    village.settle();
    village.publish(1, "the one world").unwrap();
    village.run(2.0);
    village.cut_power(0);
    (village, old_disk)
}

#[test]
fn the_only_voter_gets_back_from_its_followers_what_its_disk_lost() {
    let (mut village, old_disk) = bereft_of_its_founder();
    (village.houses[0].disk, village.houses[0].events) = (old_disk, Vec::new());
    village.start(0, 0);
    village.settle();
    assert_one_story(&village, &["the one world"]);
}

#[test]
fn no_follower_talks_the_only_voter_out_of_a_vote() {
    let (mut village, old_disk) = bereft_of_its_founder();
    // Unseen by the other, it votes for an event, and loses power as soon as that is synced.
    village.isolate(&[0]);
    village.houses[0].disk = old_disk;
    village.start(0, 0);
    village.run(10.0);
    village.publish(0, "my own").unwrap();
    village.run(1.0);
    village.cut_power(0);
    let House { disk, events, .. } = &mut village.houses[0];
    let is_vote = |record: &Record| {
        let mut bytes = Vec::new();
        record.encode(&mut bytes);
        bytes.windows(6).any(|part| part == b"my own")
    };
    disk.truncate(disk.iter().position(is_vote).unwrap() + 1);
    events.clear();

    village.cut.clear();
    village.start(0, 0);
    village.run(30.0);
    assert!(!village.story(0).contains(&"the one world".to_owned()));
}

#[test]
fn a_world_shrinks_to_one_peer_and_grows_again() {
    let mut village = Village::of(4);
    (0..3).for_each(|index| village.with(index, |peer, now| peer.leave(now)));
    village.run(9.0);
    assert!(village.houses[..3].iter().all(|house| house.left));
    village.publish(3, "alone").unwrap();
    let newcomer = village.add(3);
    village.start(0, 3);
    village.settle();
    village.publish(newcomer, "company").unwrap();
    village.run(2.0);
    assert_eq!(village.story(newcomer), ["alone", "company"]);
    assert_eq!(village.story(0), ["alone", "company"]);
}

#[test]
fn a_crashed_peer_is_evicted_and_joins_again() {
    let mut village = Village::of(4);
    village.cut_power(2);
    village.run(25.0);
    assert_eq!(village.with(0, |peer, now| peer.status(now).members), 3);
    village.start(2, 2);
    village.settle();
    assert_eq!(village.with(0, |peer, now| peer.status(now).members), 4);
}

#[test]
fn history_past_retention_is_one_explicit_gap() {
    let mut village = Village::of(3);
    village.publish(0, "seen").unwrap();
    village.run(2.0);
    stay_away_past_retention(&mut village, 2, Round(200));
    let lost: Vec<_> =
        village.houses[2].gaps.iter().filter(|gap| matches!(gap, Gap::Lost { .. })).collect();
    let [&Gap::Lost { after: Position(1), through }] = lost[..] else { panic!("{lost:?}") };
    assert_eq!(village.houses[2].events[1..], village.houses[0].events[through.0 as usize..]);
}

#[test]
fn a_peer_that_was_cut_off_past_retention_skips_promptly_whenever_the_cut_heals() {
    for tenths in (0..30).step_by(3) {
        let mut village = Village::of(5).listing(&[0, 1, 2]);
        village.isolate(&[4]);
        for _ in 0..100 {
            village.publish(0, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
            village.run(0.3);
        }
        village.run(f64::from(tenths) / 10.0);
        let head = village.with(0, |peer, now| peer.status(now).round);
        village.houses.iter_mut().for_each(|house| house.retains_from = Round(200));
        village.cut.clear();
        let waited = (0..600).take_while(|_| {
            village.run(0.1);
            village.with(4, |peer, now| peer.status(now).round) < head
        });
        let waited = waited.count();
        assert!(waited < 22, "{waited} tenths of a second after a cut of {}", 300 + tenths);
    }
}

#[test]
fn a_peer_with_another_history_says_so_and_stops() {
    let mut village = Village::of(4);
    let mut parallel = Village::of(4);
    village.publish(0, "here").unwrap();
    parallel.publish(0, "there").unwrap();
    village.run(10.0);
    parallel.run(3.0);
    village.cut_power(3);
    village.houses[3].disk = parallel.houses[3].disk.clone();
    village.start(3, 3);
    village.publish(0, "later").unwrap();
    village.run(5.0);
    assert_eq!((village.phase(3), village.phase(0)), (Phase::Diverged, Phase::Live));
    assert_eq!(village.story(3), ["here"]);
}

#[test]
fn an_idle_world_costs_under_100_kbit_a_second() {
    for size in [48, 70] {
        let mut village = Village::of(size);
        village.run(5.0);
        village.houses.iter_mut().for_each(|house| house.bytes_sent = 0);
        village.run(10.0);
        let most = village.houses.iter().map(|house| house.bytes_sent * 8 / 10).max();
        assert!(most < Some(100_000), "{most:?} bit/s at {size} peers");
    }
}

#[test]
fn a_retry_after_a_lost_gap_gets_its_receipt_and_is_not_delivered_twice() {
    let mut village = Village::of(3);
    let call = |village: &mut Village| {
        village.with(2, |peer, now| peer.broadcast(now, "once".into(), Some(b"key"))).unwrap()
    };
    call(&mut village);
    village.run(0.03);
    stay_away_past_retention(&mut village, 2, Round(250));
    let retry = call(&mut village);
    village.run(2.0);
    let receipt = village.houses[2].answers[&retry].unwrap();
    assert_eq!(village.story(0)[receipt.position.0 as usize - 1], "once");
    assert_eq!(village.story(0).iter().filter(|payload| *payload == "once").count(), 1);
}

#[test]
fn a_busy_founder_lets_newcomers_in() {
    let mut village = Village::of(1);
    for turn in 0..100 {
        village.publish(0, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        village.run(0.3);
        if turn == 40 {
            (0..7).for_each(|_| _ = village.add(0));
        }
    }
    for index in 0..8 {
        let status = village.with(index, |peer, now| peer.status(now));
        assert_eq!(status.phase, Phase::Live, "peer {index}: {status:?}");
    }
}
