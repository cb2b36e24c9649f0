//! A call with an idempotency key makes one event, and its game can find out which.

use murmuration_core::{
    Event, Gap, KeyFate, MAX_PAYLOAD_BYTES, Phase, Position, Receipt, Record, Refused, Round,
};

use crate::village::Village;

/// The peer that makes the calls.
const CALLER: usize = 2;

impl Village {
    /// Calls with the payload as the key, and waits for the answer. `None` is "unknown".
    fn call(&mut self, key: &'static str) -> Option<Receipt> {
        let ticket = self.with(CALLER, |it, now| it.broadcast(now, key.into(), Some(key.as_ref())));
        self.run(2.0);
        self.houses[CALLER].answers[&ticket.unwrap()]
    }

    /// Makes calls, and cuts the power once they have been sent.
    fn call_and_crash(&mut self, keys: &[String]) {
        for key in keys {
            let payload = key.clone().into();
            self.with(CALLER, |it, now| it.broadcast(now, payload, Some(key.as_ref()))).unwrap();
        }
        self.run_into_vote();
        self.cut_power(CALLER);
    }

    fn fate(&mut self, key: &str, after: u64) -> KeyFate {
        self.with(CALLER, |peer, _| peer.look_up(key.as_ref(), Position(after)))
    }

    /// The receipt of the one event with this payload.
    fn only(&self, payload: &str) -> Receipt {
        let events = self.houses[0].events.iter().filter(|event| event.payload == payload);
        let [event] = Vec::from_iter(events)[..] else { panic!("not one {payload}") };
        Receipt { id: event.id, position: event.position }
    }

    /// A newcomer does not replay a history of more than 256 of these.
    fn grow(&mut self, events: usize) {
        for _ in 0..events {
            self.publish(0, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
            self.run(0.15);
        }
    }

    fn head(&mut self) -> Round {
        self.with(0, |peer, now| peer.status(now).round)
    }

    fn drop_history(&mut self) {
        let head = self.head();
        self.houses.iter_mut().for_each(|house| house.retains_from = head);
        self.grow(140);
    }

    fn trust_the_newest_checkpoint(&mut self) {
        let newest = self.newest_checkpoint(0);
        self.trusts.insert(CALLER, newest);
    }

    fn come_back(&mut self) {
        self.lasting_contacts = vec![0];
        self.start(CALLER, 0);
        self.settle();
    }

    fn has_skipped(&self) -> bool {
        self.houses[CALLER].gaps.iter().any(|gap| matches!(gap, Gap::Lost { .. }))
    }
}

#[test]
fn a_key_is_looked_up_without_publishing() {
    let mut village = Village::of(3);
    assert_eq!(village.fate("a", 0), KeyFate::Never);
    village.with(CALLER, |it, now| it.broadcast(now, "a".into(), Some(b"a"))).unwrap();
    while village.houses[CALLER].events.is_empty() {
        assert_eq!(village.fate("a", 0), KeyFate::Pending);
        village.run(0.001);
    }
    village.run(1.0);
    assert_eq!(village.fate("a", 0), KeyFate::Delivered(village.only("a")));
    assert_eq!(village.fate("b", 0), KeyFate::Never);
    assert_eq!(village.story(0), ["a"]);
}

#[test]
fn no_disk_says_never_or_refuses_before_the_peer_has_seen_what_became_of_its_calls() {
    for kept in [usize::MAX, 20, 0] {
        let mut village = Village::of(3);
        village.call_and_crash(&["sent".into()]);
        village.houses[CALLER].disk.truncate(kept);
        village.start(CALLER, 0);
        village.isolate(&[CALLER]);
        assert_eq!(village.call("sent"), None);
        village.cut.clear();
        while village.fate("sent", 0) == KeyFate::Pending {
            village.run(0.01);
        }
        village.settle();
        assert_eq!(village.fate("sent", 0), KeyFate::Delivered(village.only("sent")));
        assert_eq!(village.fate("unsent", 0), KeyFate::Never);
    }
}

#[test]
fn a_retry_is_delivered_once_after_a_restart_from_a_checkpoint_with_an_empty_disk() {
    let mut village = Village::of(3);
    village.grow(270);
    village.call_and_crash(&["once".into()]);
    village.houses[CALLER].disk.clear();
    village.grow(120);
    village.come_back();
    assert!(village.has_skipped());
    assert_eq!(village.call("once"), Some(village.only("once")));
    let reused = village.with(CALLER, |it, now| it.broadcast(now, "other".into(), Some(b"once")));
    assert_eq!(reused, Err(Refused::KeyReused));
}

/// The copy is of the peer's first run, which had no cause to doubt any key.
#[test]
fn a_machine_with_its_old_memory_denies_no_call_once_it_has_skipped_rounds() {
    let [mut village, mut earlier] = [3, 3].map(|size| Village::of(size).listing(&[0]));
    village.run(5.0);
    village.drop_history();
    assert!(village.call("late").is_some());
    village.houses[CALLER] = std::mem::take(&mut earlier.houses[CALLER]);
    assert!((0..30_000).any(|_| {
        village.run(0.001);
        village.has_skipped()
    }));
    for _ in 0..1000 {
        assert_ne!(village.fate("late", 0), KeyFate::Never);
        village.run(0.01);
    }
    assert_eq!(village.fate("late", 0), KeyFate::Delivered(village.only("late")));
}

#[test]
fn an_intact_log_gets_every_receipt_after_a_lost_gap() {
    let mut village = Village::of(3);
    village.call("old");
    village.run(5.0);
    let keys = Vec::from_iter((0..300).map(|number| number.to_string()));
    village.call_and_crash(&keys);
    village.run(10.0);
    village.drop_history();
    village.come_back();
    assert!(village.has_skipped());
    // They outlast the next restart too.
    village.cut_power(CALLER);
    village.come_back();
    for key in keys.iter().map(String::as_str).chain(["old"]) {
        assert_eq!(village.fate(key, 0), KeyFate::Delivered(village.only(key)));
    }
    assert_eq!(village.call("7"), Some(village.only("7")));
    assert_eq!(village.fate("new", 0), KeyFate::Never);
    assert_eq!(village.call("new"), Some(village.only("new")));
}

/// A long world in which the caller has used keys at three times, and then lost its log.
fn three_calls_and_an_empty_disk() -> (Village, [Round; 3]) {
    let mut village = Village::of(3);
    village.grow(140);
    village.run(600.0);
    let rounds = ["first", "second", "third"].map(|key| {
        let before = village.head();
        village.grow(140);
        village.call(key).unwrap();
        before
    });
    village.swap_disk(CALLER, Vec::new());
    village.grow(140);
    (village, rounds)
}

#[test]
fn an_empty_disk_replays_as_far_back_as_its_keys_are_honoured() {
    // It makes do with a later start if the first that it tries is not retained.
    for is_all_retained in [true, false] {
        let (mut village, [before_first, ..]) = three_calls_and_an_empty_disk();
        if !is_all_retained {
            village.houses.iter_mut().for_each(|house| house.retains_from = before_first);
        }
        village.come_back();
        assert!(village.has_skipped());
        for key in ["first", "second", "third", "new"] {
            assert_eq!(village.call(key), Some(village.only(key)), "{key}");
        }
    }
}

#[test]
fn an_empty_disk_finds_its_keys_before_the_checkpoint_that_it_was_given() {
    for is_all_retained in [true, false] {
        let (mut village, [before_first, ..]) = three_calls_and_an_empty_disk();
        if !is_all_retained {
            village.houses.iter_mut().for_each(|house| house.retains_from = before_first);
        }
        village.trust_the_newest_checkpoint();
        village.come_back();
        for key in ["first", "second", "third", "new"] {
            assert_eq!(village.call(key), Some(village.only(key)), "{key}");
        }
    }
}

#[test]
fn a_call_that_is_retried_all_through_the_replay_of_an_empty_disk_is_answered() {
    let mut village = Village::of(3);
    for step in 0..26 {
        village.call(format!("key {step}").leak()).unwrap();
        village.grow(40);
        village.run(25.0);
    }
    village.swap_disk(CALLER, Vec::new());
    village.trust_the_newest_checkpoint();
    village.lasting_contacts = vec![0];
    village.start(CALLER, 0);
    while village.phase(CALLER) != Phase::Live {
        village.with(CALLER, |it, now| it.broadcast(now, "new".into(), Some(b"new"))).unwrap();
        village.run(0.05);
    }
    assert!(village.has_skipped());
    village.run(2.0);
    assert_eq!(village.call("new"), Some(village.only("new")));
}

#[test]
fn a_retry_never_becomes_a_new_event_by_outlasting_its_key() {
    let (mut village, _) = three_calls_and_an_empty_disk();
    village.drop_history();
    village.trust_the_newest_checkpoint();
    village.come_back();
    for _ in 0..7 {
        assert_eq!(village.call("second"), None);
        village.run(100.0);
    }
    assert_eq!(village.call("new"), Some(village.only("new")));
    village.only("second");
}

#[test]
fn nor_does_one_that_goes_on_through_a_long_cut() {
    let (mut village, _) = three_calls_and_an_empty_disk();
    village.drop_history();
    village.trust_the_newest_checkpoint();
    village.come_back();
    village.isolate(&[CALLER]);
    for retry in 0..9 {
        assert_eq!(village.call("second"), None);
        if retry == 7 {
            village.cut.clear();
        }
        village.run(100.0);
    }
    assert_eq!(village.call("new"), Some(village.only("new")));
    village.only("second");
}

#[test]
fn nor_does_one_at_a_peer_that_starts_in_that_cut() {
    let (mut village, _) = three_calls_and_an_empty_disk();
    village.drop_history();
    village.isolate(&[CALLER]);
    village.lasting_contacts = vec![0];
    village.start(CALLER, 0);
    for _ in 0..7 {
        assert_eq!(village.call("second"), None);
        village.run(100.0);
    }
    village.cut.clear();
    village.run(60.0);
    assert_eq!(village.call("second"), None);
    assert_eq!(village.call("new"), Some(village.only("new")));
    village.only("second");
}

#[test]
fn keys_that_nobody_retains_are_unknown_until_they_expire() {
    let (mut village, _) = three_calls_and_an_empty_disk();
    village.drop_history();
    village.come_back();
    village.cut_power(CALLER);
    village.come_back();
    assert_eq!(village.call("third"), Some(village.only("third")));
    assert_eq!([village.call("second"), village.call("new")], [None, None]);
    let second = village.only("second").position.0;
    assert_eq!(village.fate("second", second - 1), KeyFate::Unknown);
    assert_eq!(village.fate("new", second), KeyFate::Never);
    assert!(village.accepts(CALLER, "without a key"));
    village.run(600.0);
    assert_eq!(village.call("new"), Some(village.only("new")));
    assert_eq!(village.fate("second", 0), KeyFate::Unknown);
}

#[test]
fn a_flood_of_keys_does_not_bloat_a_checkpoint() {
    let mut village = Village::of(3);
    for number in 0..120_000u32 {
        let key = number.to_le_bytes();
        while village.with(CALLER, |it, now| it.broadcast(now, "".into(), Some(&key))).is_err() {
            village.run(0.01);
        }
    }
    village.run(10.0);
    let is_checkpoint = |record: &&Record| matches!(record, Record::Checkpoint(_));
    let mut bytes = Vec::new();
    let checkpoints = Vec::from_iter(village.houses[0].disk.iter().filter(is_checkpoint));
    checkpoints[1].encode(&mut bytes);
    assert!((50_000..250_000).contains(&bytes.len()), "{}", bytes.len());
}

#[test]
fn a_restarted_peer_that_holds_refuses_a_new_key_but_not_one_that_may_be_in_flight() {
    let mut village = Village::of(3);
    village.call_and_crash(&["in flight".into()]);
    village.isolate(&[CALLER]);
    village.start(CALLER, 0);
    village.run(5.0);
    let new = village.with(CALLER, |it, now| it.broadcast_with_new_key(now, "new".into(), b"new"));
    assert_eq!(new, Err(Refused::NotLive(Phase::Holding)));
    assert_eq!(village.call("in flight"), None);
    village.cut.clear();
    village.settle();
    assert_eq!(village.story(CALLER), ["in flight"]);
}

impl Village {
    fn world_time(&mut self) -> u64 {
        self.with(CALLER, |peer, _| peer.world_time())
    }

    /// Makes a call under each number as its key, and waits for room where that comes soon. It returns
    /// whether all were taken.
    fn use_keys(&mut self, numbers: std::ops::Range<u32>) -> bool {
        for number in numbers {
            if number.is_multiple_of(500) {
                self.run(0.1);
            }
            let key = number.to_le_bytes();
            while let Err(why) =
                self.with(CALLER, |it, now| it.broadcast(now, "".into(), Some(&key)))
            {
                if matches!(why, Refused::Busy { retry_after } if retry_after.as_secs() > 60) {
                    return false;
                }
                self.run(0.01);
            }
        }
        self.run(2.0);
        true
    }
}

#[test]
fn the_rounds_that_clocks_jump_over_for_leavers_do_not_age_a_key() {
    let mut village = Village::of(3);
    let (called, first_round) = (village.world_time(), village.head());
    let receipt = village.call("first");
    assert!(village.use_keys(0..1100));
    for _ in 0..3 {
        village.with(1, |peer, now| peer.leave(now));
        village.run(15.0);
        village.cut_power(1);
        village.start(1, 0);
        village.settle();
    }
    while village.world_time() < called + 5980 {
        village.run(1.0);
    }
    assert!(village.head().since(first_round) > 6050, "the clocks jumped");
    assert_eq!(village.call("first"), receipt);
}

#[test]
fn a_publisher_with_no_room_for_more_keys_refuses_new_ones_and_forgets_no_young_one() {
    let mut village = Village::of(3);
    let receipt = village.call("first");
    let took_all = village.use_keys(0..140_000);
    assert_eq!(village.call("first"), receipt);
    assert!(!took_all && village.accepts(CALLER, "without a key"));
    village.run(600.0);
    assert_eq!(village.call("new"), Some(village.only("new")));
}

fn numbered(run: u32, number: u32) -> String {
    format!("seq.{run:032x}.{number}")
}

impl Village {
    /// Makes first calls with numbered keys, which the runs take turns to give.
    fn use_numbered_keys(&mut self, runs: u32, numbers: std::ops::Range<u32>) {
        for number in numbers {
            if number.is_multiple_of(2000) {
                self.run(0.1);
            }
            let key = numbered(number % runs, number / runs);
            while let Err(why) =
                self.with(CALLER, |it, now| it.broadcast_with_new_key(now, "".into(), key.as_ref()))
            {
                assert!(matches!(why, Refused::Busy { retry_after } if retry_after.as_secs() < 10));
                self.run(0.01);
            }
        }
        self.run(2.0);
    }

    /// Repeats such a call. `None` is "unknown".
    fn repeat(&mut self, key: &str) -> Option<Position> {
        let ticket = self.with(CALLER, |it, now| it.broadcast(now, "".into(), Some(key.as_ref())));
        self.run(1.0);
        self.houses[CALLER].answers[&ticket.unwrap()].map(|it| it.position)
    }
}

#[test]
fn numbered_keys_never_fill_the_table_and_no_retry_makes_a_second_event() {
    for runs in [1, 300] {
        let mut village = Village::of(3);
        let receipt = village.call("first");
        village.use_numbered_keys(runs, 0..200_000);
        let key = |number: u32| numbered(number % runs, number / runs);
        for _ in 0..2 {
            for number in [0, 70_000, 123_457, 199_999] {
                let Event { id, position, .. } = village.houses[0].events[number as usize + 1];
                assert_eq!(
                    village.fate(&key(number), 0),
                    KeyFate::Delivered(Receipt { id, position })
                );
                assert_eq!(village.repeat(&key(number)), Some(position));
            }
            assert_eq!(village.repeat(&key(5000)), None);
            assert_eq!(village.fate(&key(5000), 0), KeyFate::Unknown);
            assert_eq!(village.fate(&key(200_000), 0), KeyFate::Never);
            let other = village.with(CALLER, |it, now| {
                it.broadcast(now, "other".into(), Some(key(90_001).as_ref()))
            });
            assert_eq!((other, village.call("first")), (Err(Refused::KeyReused), receipt));
            village.cut_power(CALLER);
            village.come_back();
        }
        assert_eq!(village.houses[0].events.len(), 200_001);
        assert_eq!(village.call("new"), Some(village.only("new")));
    }
}

#[test]
fn a_run_goes_on_while_other_keys_fill_the_table_and_is_known_long_after() {
    let mut village = Village::of(3);
    village.use_numbered_keys(1, 0..2);
    assert!(!village.use_keys(0..140_000));
    village.use_numbered_keys(1, 2..10);
    village.run(700.0);
    let events = village.houses[0].events.len();
    assert_eq!([0, 1].map(|it| village.repeat(&numbered(0, it))), [None, Some(Position(2))]);
    assert_eq!(village.houses[0].events.len(), events);
}

#[test]
fn a_key_that_has_expired_is_known_to_be_forgotten() {
    let mut village = Village::of(3);
    let first = village.call("pay").unwrap().position;
    assert!(village.use_keys(0..2000));
    let last = village.call("last").unwrap().position;
    let doubts = |village: &mut Village| {
        let uses = [("pay", first - 1), ("last", Position(0)), ("new", last)];
        uses.map(|(key, at)| village.with(CALLER, |it, _| it.may_have_forgotten(key.as_ref(), at)))
    };
    assert_eq!(doubts(&mut village), [false; 3]);
    village.run(700.0);
    assert_eq!(doubts(&mut village), [true, false, false]);
}

/// A key is delivered and then dropped, something happens to its peer, and it is retried with no position.
fn retry_late(meanwhile: impl FnOnce(&mut Village)) {
    let mut village = Village::of(3);
    let first = village.call("pay").unwrap();
    assert!(village.use_keys(0..2000));
    village.run(700.0);
    meanwhile(&mut village);
    assert!(
        village.call("pay").is_none_or(|it| it == first),
        "a late retry has made a second event"
    );
    assert_eq!(village.fate("pay", u64::MAX), KeyFate::Unknown);
    assert_eq!(village.call("new"), Some(village.only("new")));
}

fn restart_past_a_checkpoint(village: &mut Village, has_spent_keys: bool) {
    village.grow(140);
    village.cut_power(CALLER);
    village.houses[CALLER].spent_keys.retain(|_| has_spent_keys);
    village.come_back();
}

#[test]
fn a_retry_that_says_nothing_of_its_first_call_makes_no_event_however_late_it_is() {
    retry_late(|_| {});
    retry_late(|it| restart_past_a_checkpoint(it, true));
}

#[test]
#[should_panic(expected = "a late retry has made a second event")]
fn known_issue_such_a_retry_repeats_its_event_once_the_spent_keys_are_lost() {
    retry_late(|it| restart_past_a_checkpoint(it, false));
}

#[test]
fn a_run_can_begin_while_other_keys_fill_the_table() {
    let mut village = Village::of(3);
    assert!(!village.use_keys(0..140_000));
    village.use_numbered_keys(2, 0..5000);
    assert!(village.repeat(&numbered(1, 2499)).is_some());
    assert!(!village.use_keys(140_000..140_001));
}

#[test]
fn numbered_keys_outlast_a_lost_log() {
    let mut village = Village::of(3);
    village.grow(270);
    village.use_numbered_keys(1, 0..100);
    village.grow(140);
    village.use_numbered_keys(1, 100..200);
    village.swap_disk(CALLER, Vec::new());
    village.grow(140);
    village.come_back();
    let repeats = [50, 150].map(|it| village.repeat(&numbered(0, it)));
    assert_eq!(repeats, [Some(Position(270 + 51)), Some(Position(270 + 140 + 151))]);
}
