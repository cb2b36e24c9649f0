//! Snapshots, among honest peers and liars.

use murmuration_core::wire::{Change, Frame, Message, Object};
use murmuration_core::{
    Desync, Gap, MAX_PAYLOAD_BYTES, Manifest, Phase, Position, Record, Snapshot,
};

use crate::village::Village;

pub fn snapshot(position: u64, seed: &str, bytes: usize) -> Snapshot {
    let mut state = vec![0; bytes];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut state);
    Snapshot { position: Position(position), bytes: state.into() }
}

impl Village {
    /// Publishes events until the order has reached a position.
    fn reach(&mut self, position: Position) {
        for _ in self.houses[0].events.len() as u64..position.0 {
            self.publish(0, "an event").unwrap();
        }
        self.run(1.0);
    }

    /// These peers' games take a snapshot, and there is time to seal its hash.
    pub fn hand_over(&mut self, peers: impl IntoIterator<Item = usize>, snapshot: &Snapshot) {
        self.reach(snapshot.position);
        self.offer(peers, snapshot);
        self.run(15.0);
    }

    pub fn offer(&mut self, peers: impl IntoIterator<Item = usize>, snapshot: &Snapshot) {
        let manifest = Manifest::of(snapshot).unwrap();
        for index in peers {
            self.houses[index].snapshot = snapshot.bytes.clone();
            self.with(index, |peer, _| peer.offer_snapshots(vec![manifest.clone()]));
        }
    }

    fn ask_for_snapshot(&mut self, index: usize, at_least: Position) {
        self.with(index, |peer, now| peer.fetch_snapshot(now, at_least));
    }

    fn await_snapshot(&mut self, index: usize) -> Option<Snapshot> {
        let answer = (0..600).find_map(|_| {
            self.run(0.1);
            self.houses[index].fetched.pop()
        });
        answer.expect("the search ends within a minute")
    }

    fn fetch(&mut self, index: usize, at_least: u64) -> Option<Snapshot> {
        self.ask_for_snapshot(index, Position(at_least));
        self.await_snapshot(index)
    }

    /// Publishes `count` of the largest events. A checkpoint comes after each 64 or so.
    pub fn fill(&mut self, count: usize) {
        for turn in 0..count {
            self.publish(turn % 3, vec![0; MAX_PAYLOAD_BYTES]).unwrap();
            self.run(0.05);
        }
        self.run(2.0);
    }
}

#[test]
fn a_newcomer_starts_before_a_snapshot_that_is_on_its_way_when_the_last_has_left_the_log() {
    let mut village = Village::of(3);
    village.hand_over(0..3, &snapshot(1, "old", 10));
    village.fill(200);
    let newest = |village: &mut Village| village.with(0, |peer, now| peer.status(now).checkpoint);
    let kept = newest(&mut village).unwrap();
    for index in 0..3 {
        village.houses[index].retains_from = kept.round;
        village.with(index, |peer, _| peer.set_oldest_checkpoint(kept.round));
    }
    while newest(&mut village) == Some(kept) {
        village.fill(20);
    }
    let state = snapshot(newest(&mut village).unwrap().position.0 - 1, "new", 10);
    let newcomer = village.add(0);
    village.settle();
    village.hand_over(0..3, &state);
    let [Gap::Lost { through, .. }] = village.houses[newcomer].gaps[..] else { panic!("one gap") };
    assert_eq!(village.fetch(newcomer, through.0), Some(state));
}

#[test]
fn a_newcomers_stream_starts_before_the_snapshot_and_has_all_after_it() {
    let mut village = Village::of(4);
    village.fill(400);
    // This is after the first checkpoint and before the last, wherever the milestones fall.
    let state = snapshot(250, "true", 600_000);
    village.hand_over(1..4, &state);
    let newcomer = village.add(0);
    village.settle();
    let [Gap::Lost { through, .. }] = village.houses[newcomer].gaps[..] else { panic!("one gap") };
    assert_eq!(village.fetch(newcomer, through.0), Some(state));
    assert_eq!(village.houses[newcomer].events, village.houses[0].events[through.0 as usize..]);
}

#[test]
fn a_snapshot_from_before_anyones_history_does_not_keep_a_newcomer_out() {
    let mut village = Village::of(3);
    village.fill(300);
    let kept = village.with(0, |peer, now| peer.status(now).round);
    village.fill(100);
    village.hand_over(0..3, &snapshot(100, "old", 10));
    village.houses.iter_mut().for_each(|house| house.retains_from = kept);
    let newcomer = village.add(0);
    village.settle();
    let [Gap::Lost { through, .. }] = village.houses[newcomer].gaps[..] else { panic!("one gap") };
    assert_eq!(village.fetch(newcomer, through.0), None);
}

#[test]
fn liars_can_neither_pass_off_a_snapshot_nor_spoil_a_true_one() {
    let mut village = Village::of(40);
    village.hand_over(1..=4, &snapshot(20, "false", 1000));
    assert_eq!(village.fetch(0, 0), None);
    let state = snapshot(10, "true", 3_000_000);
    village.hand_over(5..40, &state);
    // Most of those who reported it send other bytes.
    (5..30).for_each(|index| village.houses[index].snapshot = vec![0; state.bytes.len()].into());
    assert_eq!(village.fetch(0, 0), Some(state));
    assert!(village.with(0, |peer, now| peer.status(now).counters.dropped_forged) > 0);
}

#[test]
fn three_liars_in_thirty_cannot_give_a_game_a_false_snapshot_even_as_they_leave() {
    for liars_leave in [false, true] {
        let (mut village, liars) = (Village::of(30), 1..4);
        let (truth, lie) = (snapshot(1, "true", 100), snapshot(2, "false", 100));
        village.reach(lie.position);
        village.offer(liars.clone(), &lie);
        let report = Change::Snapshot(Some(Manifest::of(&lie).unwrap().offer()));
        for liar in liars.clone().filter(|_| liars_leave) {
            village.with(liar, |peer, now| peer.publish_change(now, Change::Leave));
        }
        // They go on reporting while the council shrinks from bearing three liars to two.
        for _ in 0..15 {
            for liar in liars.clone() {
                village.with(liar, |peer, now| peer.publish_change(now, report.clone()));
            }
            village.run(1.0);
            assert_eq!(village.fetch(29, 0), None);
        }
        village.hand_over((0..29).filter(|it| !liars.contains(it)), &truth);
        assert_eq!(village.fetch(29, 0), Some(truth));
    }
}

#[test]
fn a_lone_host_gives_a_snapshot_to_a_seated_guest_that_waits_for_one() {
    let mut village = Village::of(2);
    let state = snapshot(5, "true", 100);
    village.hand_over([0], &state);
    // The guest's game could still compute another state.
    assert_eq!(village.fetch(1, 0), None);
    village.run(15.0);
    assert_eq!(village.fetch(1, 3), None);
    village.run(15.0);
    assert_eq!(village.fetch(1, 3), Some(state.clone()));

    // Once the guest plays, the host's word alone no longer does.
    village.hand_over([1], &state);
    village.hand_over([0], &snapshot(10, "true", 100));
    assert_eq!(village.with(1, |peer, _| peer.sealed_snapshots().len()), 1);
}

#[test]
fn in_a_world_of_three_the_one_wrong_game_is_told_though_it_reports_first() {
    let mut village = Village::of(3);
    let (truth, wrong) = (snapshot(5, "true", 100), snapshot(5, "wrong", 100));
    (0..3).for_each(|index| assert_eq!(village.fetch(index, 0), None));
    village.hand_over([0], &wrong);
    village.hand_over(1..3, &truth);
    let [own, sealed] = [&wrong, &truth].map(|it| Manifest::of(it).unwrap().offer());
    let desyncs = |village: &mut Village| {
        [0, 1, 2].map(|index| village.with(index, |peer, now| peer.status(now).desync))
    };
    assert_eq!(desyncs(&mut village), [Some(Desync { own, sealed, is_settled: true }), None, None]);
    assert_eq!(village.fetch(0, 5), Some(truth.clone()));
    village.offer([0], &truth);
    assert_eq!(desyncs(&mut village), [None; 3]);
}

#[test]
fn a_request_for_a_snapshot_is_answered_while_the_world_holds() {
    let mut village = Village::of(5);
    let state = snapshot(1, "true", 100_000);
    village.hand_over(1..5, &state);
    (2..5).for_each(|index| village.cut_power(index));
    village.run(10.0);
    assert_eq!(village.phase(0), Phase::Holding);
    assert_eq!(village.fetch(0, 2), None);
    assert_eq!(village.fetch(0, 0), Some(state));
    village.cut_power(1);
    assert_eq!(village.fetch(0, 0), None);
    let newcomer = village.add(1);
    assert_eq!(village.fetch(newcomer, 0), None);
}

#[test]
fn reports_stop_once_a_hash_leads() {
    let (mut village, state) = (Village::of(12), snapshot(1, "true", 100));
    village.reach(state.position);
    village.offer(0..4, &state);
    village.run(2.0);
    assert_eq!(village.fetch(11, 0), None);
    village.hand_over(4..11, &state);
    assert_eq!(village.fetch(11, 0), Some(state));
    let reports =
        |index| village.with(index, |peer, now| peer.status(now).counters.snapshot_reports);
    assert_eq!((4..12).map(reports).sum::<u64>(), 0);
}

#[test]
fn a_peer_with_an_older_snapshot_fetches_little_more_than_what_differs_and_liars_cost_only_time() {
    for liars in [0, 2] {
        let (mut village, old) = (Village::of(5), snapshot(1, "true", 8_000_000).bytes);
        let mut bytes = old.to_vec();
        (1..400).for_each(|it| bytes.insert(it * 19_997, 7));
        let state = Snapshot { position: Position(1), bytes: bytes.into() };
        village.hand_over(1..5, &state);
        let sent = std::rc::Rc::new([(); 5].map(|()| std::cell::Cell::new(0)));
        let tally = sent.clone();
        village.forger = Some(Box::new(move |from, _, frame| {
            let Frame::Message(Message::Chunk(chunk)) = frame else { return };
            // One sends sketches of 1 KiB chunks that nobody has, and the other patches of zeros.
            let lie = match (chunk.object, from) {
                (Object::Sketch(..), 1) if liars > 0 => [0, 4, 1, 1, 1, 1, 1, 1].repeat(1024),
                (Object::Patch(..), 2) if liars > 0 => vec![0; 1000],
                _ => return tally[from].set(tally[from].get() + chunk.bytes.len()),
            };
            chunk.version = *blake3::hash(&lie).as_bytes().first_chunk().unwrap();
            chunk.count = lie.len().div_ceil(1100) as u32;
            chunk.index %= chunk.count;
            chunk.bytes = lie.chunks(1100).nth(chunk.index as usize).unwrap().to_vec().into();
        }));
        village.with(0, |peer, now| peer.fetch_sealed_snapshot(now, Position(0), Some(old)));
        assert!(village.await_snapshot(0) == Some(state));
        let sent = Vec::from_iter(sent.iter().map(|it| it.get()));
        assert_eq!(sent.iter().sum::<usize>() < 1_000_000, liars == 0, "{sent:?}");
        assert!(sent.iter().filter(|&&it| it > 10_000).count() > 1, "{sent:?}");
    }
}

#[test]
fn a_download_outlasts_a_search_for_a_later_snapshot_and_has_the_log_keep_what_follows_it() {
    let mut village = Village::of(5);
    let (first, later) = (snapshot(1, "first", 12_000_000), snapshot(2, "later", 12_000_000));
    village.hand_over(1..5, &first);
    village.ask_for_snapshot(0, Position(0));
    let received = |village: &mut Village| village.with(0, |peer, _| peer.snapshot_progress());
    (0..600).find(|_| (village.run(0.1), received(&mut village)).1 > Some((9_000_000, 0))).unwrap();
    assert_eq!(village.fetch(0, 2), None);
    let before = received(&mut village);
    village.hand_over(1..5, &later);
    village.ask_for_snapshot(0, Position(2));
    village.run(0.1);
    assert_eq!(received(&mut village), before);
    assert_eq!(village.with(0, |peer, _| peer.awaited_snapshot()), Some(Position(1)));
    village.offer(1..5, &first);
    assert!(village.fetch(0, 0) == Some(first));
    village.run(61.0);
    assert_eq!(village.with(0, |peer, _| peer.awaited_snapshot()), None);
}

#[test]
fn a_download_that_is_cut_off_says_so_and_then_goes_on_from_where_it_was() {
    let mut village = Village::of(5);
    let state = snapshot(1, "true", 12_000_000);
    village.hand_over(1..5, &state);
    village.ask_for_snapshot(0, Position(0));
    let received = |village: &mut Village| {
        village.with(0, |peer, _| peer.snapshot_progress().map_or(0, |p| p.0))
    };
    (0..600).find(|_| (village.run(0.1), received(&mut village)).1 > 9_000_000).unwrap();
    village.isolate(&[0]);
    village.run(8.0);
    assert_eq!(village.houses[0].fetched.pop(), Some(None));
    let sent =
        |village: &Village| village.houses.iter().map(|house| house.bytes_sent).sum::<usize>();
    let before = sent(&village);
    village.cut.clear();
    assert_eq!(village.fetch(0, 0), Some(state));
    assert!(sent(&village) - before < 6_000_000);
}

#[test]
fn an_empty_snapshot_and_one_of_whole_pieces_arrive() {
    let mut village = Village::of(3);
    for (position, bytes) in [(1, 0), (2, 512 << 10)] {
        let state = snapshot(position, "true", bytes);
        village.hand_over(1..3, &state);
        assert_eq!(village.fetch(0, position), Some(state));
    }
    assert_eq!(village.fetch(0, 3), None);
}

#[test]
fn a_newcomer_to_a_long_quiet_world_gets_every_event_across_the_holes_in_its_logs() {
    for has_holes in [false, true] {
        let mut village = Village::of(1);
        for payload in ["first", "second", "third"] {
            village.run(1300.0);
            assert!(village.accepts(0, payload));
        }
        village.run(1300.0);
        let checkpoints = village.houses[0].disk.iter().filter_map(|record| match record {
            Record::Checkpoint(it) => Some((it.round(), it.position())),
            _ => None,
        });
        let checkpoints = Vec::from_iter(checkpoints);
        let quiet = checkpoints.windows(2).filter(|it| has_holes && it[0].1 == it[1].1);
        village.houses[0].holes = quiet.map(|it| it[0].0 + 1..it[1].0 + 1).collect();
        let newcomer = village.add(0);
        village.run(30.0);
        village.settle();
        assert_eq!(village.story(newcomer), ["first", "second", "third"]);
        assert_eq!(village.houses[newcomer].gaps, []);
    }
}

#[test]
fn a_peer_serves_history_within_its_upload_limit_and_even_at_a_limit_of_nothing() {
    for (limit, most_bytes_per_s) in [(50_000, 50_000), (0, 20_000)] {
        let mut village = Village::of(1);
        for _ in 0..40 {
            village.publish(0, vec![0; MAX_PAYLOAD_BYTES]).unwrap();
            village.run(0.2);
        }
        village.with(0, |peer, _| peer.limit_upload(Some(limit)));
        let guest = village.add(0);
        let seconds = (1..120).find(|_| {
            village.run(1.0);
            village.houses[guest].events.len() == 40
        });
        let seconds = seconds.expect("the guest gets every event");
        assert!(40 * MAX_PAYLOAD_BYTES <= seconds * most_bytes_per_s, "it took {seconds} s");
    }
}

#[test]
#[should_panic(expected = "it has no state")]
fn known_issue_a_newcomer_waits_for_the_next_snapshot_if_the_newest_is_older_than_every_log() {
    let mut village = Village::of(3);
    village.hand_over(0..3, &snapshot(1, "old", 10));
    village.fill(100);
    let kept = village.with(0, |peer, now| peer.status(now).round);
    village.fill(100);
    village.houses.iter_mut().for_each(|house| house.retains_from = kept);
    let newcomer = village.add(0);
    village.settle();
    let [Gap::Lost { through, .. }] = village.houses[newcomer].gaps[..] else { panic!("one gap") };
    assert!(village.fetch(newcomer, through.0).is_some(), "it has no state");
}

#[test]
fn a_taker_is_not_taken_to_have_finished_while_its_line_is_down_for_a_few_seconds() {
    let mut village = Village::of(3);
    village.hand_over(0..2, &snapshot(0, "large", 3_000_000));
    village.with(2, |peer, now| peer.fetch_snapshot(now, Position(0)));
    let is_awaited = |village: &mut Village| {
        (0..2).any(|it| village.with(it, |peer, now| peer.takers(now).next().is_some()))
    };
    while !is_awaited(&mut village) {
        village.run(0.01);
    }
    village.isolate(&[2]);
    village.run(5.0);
    assert!(is_awaited(&mut village), "it has been forgotten");
    village.run(10.0);
    assert!(!is_awaited(&mut village), "it is awaited for good");
}
