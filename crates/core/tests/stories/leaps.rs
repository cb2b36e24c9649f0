//! Peers that are far behind leap to the newest snapshot, and fetch what lies between afterwards.

use murmuration_core::wire::{Frame, Message, Object};
use murmuration_core::{CheckpointId, Event, Gap, KeyFate, Phase, Position, Post, Record, Round};

use crate::old_tickets::issue_ticket;
use crate::snapshots::snapshot;
use crate::village::{Village, identity};

const NEWCOMER: usize = 4;

/// Four members, and a ticket from before several stretches of events. A snapshot follows those, if one is `sealed`.
fn aged(is_sealed: bool) -> Village {
    let mut village = Village::of(4).listing(&[0]);
    issue_ticket(&mut village, 0, NEWCOMER);
    village.run(10.0);
    for _ in 0..5 {
        village.fill(70);
        village.run(25.0);
    }
    let state = snapshot(village.houses[0].events.len() as u64, "true", 10);
    village.hand_over((0..4).filter(|_| is_sealed), &state);
    village
}

impl Village {
    fn let_newcomer_leap(&mut self) {
        self.add(0);
        self.with(NEWCOMER, |peer, _| peer.allow_leaps(false));
        self.settle();
    }

    /// Fetches the events of a lost gap. The peer is restarted before each step for which `is_killed` says so.
    fn backfill(&mut self, gap: Gap, mut is_killed: impl FnMut() -> bool) -> Vec<Event> {
        let Gap::Lost { after, through } = gap else { panic!("{gap:?}") };
        let (mut events, mut reached) = (Vec::<Event>::new(), after);
        for _ in 0..6000 {
            if is_killed() {
                self.cut_power(NEWCOMER);
                self.start(NEWCOMER, 0);
            }
            self.with(NEWCOMER, |peer, _| peer.want_past(Some(reached..through)));
            self.run(0.1);
            let Some(stretch) = self.with(NEWCOMER, |peer, _| peer.take_past()) else { continue };
            for record in &stretch {
                let Record::Block(block) = record else { continue };
                events.extend(block.events().iter().filter(|it| it.position > reached).cloned());
                reached = reached.max(block.through());
            }
            if stretch.is_empty() || reached == through {
                return events;
            }
        }
        panic!("it is stuck after {reached}")
    }
}

#[test]
fn a_newcomer_leaps_and_then_gets_all_that_anyone_retains_despite_restarts_and_a_liar() {
    for seed in 0..4 {
        let (mut village, mut rng) = (aged(true), fastrand::Rng::with_seed(seed));
        let start =
            |it: &Record| if let Record::Checkpoint(it) = it { it.ledger().own_id() } else { None };
        let checkpoints = Vec::from_iter(village.houses[0].disk.iter().filter_map(start));
        village.let_newcomer_leap();
        let [gap @ Gap::Lost { after, through }] = village.houses[NEWCOMER].gaps[..] else {
            panic!("seed {seed}: it has not leapt")
        };
        assert_eq!(through, checkpoints.last().unwrap().position);

        // Only one peer retains the oldest events, and another changes all that it sends.
        let (keeper, kept) = (rng.usize(..4), checkpoints[rng.usize(..checkpoints.len() - 1)]);
        for (index, house) in village.houses[..4].iter_mut().enumerate() {
            house.retains_from = if index == keeper { kept.round } else { checkpoints[4].round };
        }
        let mut dice = rng.fork();
        village.forger = Some(Box::new(move |from, _, frame| {
            if let Frame::Message(Message::Chunk(chunk)) = frame
                && from == (keeper + 1) % 4
            {
                let mut bytes = chunk.bytes.to_vec();
                bytes[dice.usize(..chunk.bytes.len())] ^= 1;
                chunk.version = *blake3::hash(&bytes).as_bytes().first_chunk().unwrap();
                (chunk.index, chunk.count, chunk.bytes) = (0, 1, bytes.into());
            }
        }));
        let mut kills = 0..3;
        let events = village.backfill(gap, || rng.u8(..10) == 0 && kills.next().is_some());
        let retained = after.max(kept.position).0 as usize..through.0 as usize;
        assert!(events == village.houses[0].events[retained], "seed {seed}");
    }
}

/// Lets the newcomer leap, and then leaves what it has skipped to one holder. Gives the gap.
fn leap_with_one_holder(holder: usize) -> (Village, Gap) {
    let mut village = aged(true);
    let last = village.with(0, |it, now| it.status(now).checkpoint.unwrap());
    for index in (0..4).filter(|&it| it != holder) {
        village.houses[index].retains_from = last.round;
    }
    village.let_newcomer_leap();
    let gap = village.houses[NEWCOMER].gaps[0];
    assert!(matches!(gap, Gap::Lost { through, .. } if through == last.position));
    (village, gap)
}

impl Village {
    /// Whether the newcomer has a stretch of a gap within this time, or has given it up.
    fn tries_for(&mut self, gap: Gap, seconds: f64) -> Option<Vec<Record>> {
        let Gap::Lost { after, through } = gap else { panic!("{gap:?}") };
        self.with(NEWCOMER, |peer, _| peer.want_past(Some(after..through)));
        self.run(seconds);
        self.with(NEWCOMER, |peer, _| peer.take_past())
    }

    fn assert_backfills(&mut self, gap: Gap) {
        let Gap::Lost { after, through } = gap else { panic!("{gap:?}") };
        let events = self.backfill(gap, || false);
        assert!(events == self.houses[0].events[after.0 as usize..through.0 as usize]);
    }
}

#[test]
fn a_backfill_waits_for_the_only_holder_of_its_history_to_come_back() {
    for (holder, restarts) in [(0, false), (0, true), (2, false)] {
        let (mut village, gap) = leap_with_one_holder(holder);
        village.kill(holder);
        if restarts {
            village.cut_power(NEWCOMER);
            village.start(NEWCOMER, 1);
        }
        assert!(village.tries_for(gap, 120.0).is_none(), "it has given up on {holder}");
        village.start(holder, 1);
        village.assert_backfills(gap);
    }
}

#[test]
fn a_backfill_gives_up_soon_if_the_holder_has_dropped_its_history_and_late_if_it_is_gone() {
    for (is_gone, seconds) in [(false, 10.0), (true, 400.0)] {
        let (mut village, gap) = leap_with_one_holder(2);
        village.houses[2].retains_from = village.houses[0].retains_from;
        if is_gone {
            village.kill(2);
        }
        assert!(village.tries_for(gap, seconds).is_some_and(|it| it.is_empty()));
    }
}

#[test]
fn a_later_search_ends_within_seconds_even_with_nobody_there_and_finds_a_holder_that_is_back() {
    let (mut village, gap) = leap_with_one_holder(0);
    let Gap::Lost { after, through } = gap else { panic!("{gap:?}") };
    let search = |village: &mut Village, seconds: u32| {
        village.with(NEWCOMER, |peer, _| peer.seek_past_again(None));
        let found = (0..10 * seconds).find_map(|_| {
            village.run(0.1);
            village.with(NEWCOMER, |peer, _| peer.seek_past_again(Some(after..through)))
        });
        found.expect("it is still searching")
    };
    village.kill(0);
    assert!(search(&mut village, 10).is_empty());
    (1..4).for_each(|it| village.kill(it));
    assert!(search(&mut village, 10).is_empty());
    village.start(0, 1);
    village.run(5.0);
    assert!(
        matches!(&search(&mut village, 60)[0], Record::Checkpoint(it) if it.position() <= after)
    );
}

#[test]
fn a_backfill_goes_on_while_the_world_holds() {
    let (mut village, gap) = leap_with_one_holder(0);
    (1..4).for_each(|it| village.kill(it));
    village.run(20.0);
    village.assert_backfills(gap);
}

#[test]
fn nobody_leaps_where_no_snapshot_is_sealed() {
    let mut village = aged(false);
    village.let_newcomer_leap();
    assert_eq!(village.houses[NEWCOMER].events, village.houses[0].events);
}

#[test]
fn the_word_of_a_lasting_contact_is_no_ground_for_a_leap_without_the_trustees_signatures() {
    let mut village = aged(true);
    village.forger = Some(Box::new(|_, _, frame| match frame {
        Frame::Message(Message::Checkpoint(_, id)) => *id = CheckpointId { hash: [7; 32], ..*id },
        Frame::Message(Message::Fetch(Object::Checkpoint(round, _), ..)) => {
            assert_eq!(*round, Round(0), "it has believed that")
        }
        _ => {}
    }));
    village.let_newcomer_leap();
    assert_eq!(village.houses[NEWCOMER].events, village.houses[0].events);
}

#[test]
fn a_member_that_returns_leaps_only_if_it_has_a_game_and_never_to_a_young_checkpoint() {
    for has_game in [false, true] {
        let mut village = Village::of(4).listing(&[0]);
        village.kill(3);
        village.run(110.0);
        village.fill(70);
        village.run(10.0);
        let newest =
            |village: &mut Village| village.with(0, |it, now| it.status(now).checkpoint.unwrap());
        let old = newest(&mut village);
        while newest(&mut village) == old {
            village.fill(10);
        }
        let state = snapshot(village.houses[0].events.len() as u64, "true", 10);
        village.offer(0..3, &state);
        village.run(1.0);
        village.start(3, 0);
        village.with(3, |peer, _| peer.allow_leaps(has_game));
        village.settle();
        let lost = Gap::Lost { after: Position(0), through: old.position };
        assert_eq!(village.houses[3].gaps, Vec::from_iter(has_game.then_some(lost)));
        assert_eq!(village.phase(3), Phase::Live);
    }
}

/// The ledger has forgotten its first keys, which only its own log has. With an old log it must replay for them.
#[test]
fn a_member_that_has_used_keys_leaps_if_its_log_has_them() {
    for is_intact in [true, false] {
        let mut village = Village::of(4).listing(&[0]);
        let backup = village.houses[3].disk.clone();
        let keys = ["first", "second", "third"];
        for key in keys {
            village.with(3, |it, now| it.broadcast(now, key.into(), Some(key.as_ref()))).unwrap();
            village.run(8.0);
        }
        village.kill(3);
        village.run(110.0);
        village.fill(70);
        village.run(10.0);
        let state = snapshot(village.houses[0].events.len() as u64, "true", 10);
        village.offer(0..3, &state);
        village.run(10.0);
        if !is_intact {
            village.houses[3].disk = backup;
        }
        village.start(3, 0);
        village.with(3, |peer, _| peer.allow_leaps(true));
        village.settle();
        assert_eq!(village.houses[3].gaps.len(), usize::from(is_intact));
        for key in keys {
            let fate = village.with(3, |peer, _| peer.look_up(key.as_ref(), Position(0)));
            assert!(matches!(fate, KeyFate::Delivered(_)), "{key}: {fate:?}");
        }
    }
}

/// The last release opens the folders of a world that has not moved on, and knows no checkpoint that leaves keys out.
#[test]
fn a_checkpoint_has_all_its_keys_until_ledger_version_3() {
    for (mut village, is_new) in [(Village::in_version_1(3, |_| {}), false), (Village::of(3), true)]
    {
        for key in 0..2500_u32 {
            let post = Post { topic: None, payload: Default::default() };
            let key = key.to_le_bytes();
            village.with(0, |it, now| it.publish(now, post, Some(&key), true)).unwrap();
            village.run(0.005);
        }
        (0..2).for_each(|_| village.fill(70));
        let mut all = village.houses[0].disk.iter().rev().filter_map(|it| match it {
            Record::Checkpoint(it) => Some(it),
            _ => None,
        });
        let (last, earlier) = (all.next().unwrap(), all.next().unwrap());
        assert_eq!(last.without_keys_of(earlier).is_some(), is_new);
    }
}

/// The holder was away for the empty rounds that end a stretch, and has skipped those.
#[test]
fn a_stretch_is_fetched_from_a_holder_that_lacks_only_empty_rounds_at_its_end() {
    for lacks_an_event in [false, true] {
        let mut village = Village::of(4).listing(&[0]);
        issue_ticket(&mut village, 0, NEWCOMER);
        village.run(10.0);
        village.fill(5);
        let newest = |it: &mut Village| it.with(0, |it, now| it.status(now).checkpoint.unwrap());
        let (first, through) = (newest(&mut village), village.houses[0].events.len());
        while newest(&mut village) == first {
            village.run(10.0);
        }
        let end = newest(&mut village);
        village.fill(70);
        village.hand_over(0..4, &snapshot(village.houses[0].events.len() as u64, "true", 10));
        village.let_newcomer_leap();
        for house in &mut village.houses[..4] {
            let last = through - usize::from(lacks_an_event);
            house.disk.retain(|it| match it {
                Record::Block(it) if it.round() <= end.round => {
                    !(it.is_empty() && it.round() + 100 > end.round)
                        && it.through().0 <= last as u64
                }
                _ => true,
            });
        }
        let gap = village.houses[NEWCOMER].gaps[0];
        let events = village.backfill(gap, || false);
        assert_eq!(events.starts_with(&village.houses[0].events[..through]), !lacks_an_event);
    }
}

#[test]
fn a_backfill_gives_up_on_a_holder_that_is_gone_although_the_world_holds() {
    let (mut village, gap) = leap_with_one_holder(0);
    (0..4).for_each(|it| village.kill(it));
    assert!(village.tries_for(gap, 400.0).is_some_and(|it| it.is_empty()));
}

#[test]
fn two_searches_at_once_both_get_their_stretches_from_one_holder() {
    let (mut village, gap) = leap_with_one_holder(0);
    let Gap::Lost { after, through } = gap else { panic!("{gap:?}") };
    let mut reached = [after; 2];
    for _ in 0..1200 {
        let stretches = village.with(NEWCOMER, |peer, _| {
            let [first, later] = reached.map(|it| Some(it..through).filter(|it| !it.is_empty()));
            peer.want_past(first);
            [peer.take_past(), peer.seek_past_again(later)]
        });
        for (reached, stretch) in reached.iter_mut().zip(stretches) {
            let Some(stretch) = stretch else { continue };
            let [Record::Checkpoint(start), .., Record::Block(last)] = &stretch[..] else {
                panic!("it has given up")
            };
            assert!(start.position() <= *reached, "it has passed over a stretch");
            *reached = last.through();
        }
        if reached == [through; 2] {
            return;
        }
        village.run(0.1);
    }
    panic!("they are stuck at {reached:?}");
}

#[test]
fn a_reader_gets_history_that_only_one_member_of_many_has_although_that_is_no_link() {
    let mut village = Village::on_strong_lines(100, 0, |_| {});
    village.settle();
    let newest = |it: &mut Village| it.with(0, |it, now| it.status(now).checkpoint.unwrap());
    while newest(&mut village).position == Position(0) {
        village.fill(10);
    }
    let end = newest(&mut village);
    village.run(2.0);
    let links = village.with(0, |it, now| it.status(now).links);
    let is_stranger = |it: &usize| links.iter().all(|link| link.peer != identity(*it).id());
    let strangers = Vec::from_iter((1..100).filter(is_stranger).take(3));
    assert_eq!(strangers.len(), 3);
    village.with(0, |peer, _| peer.hurry_past(true));
    for holder in strangers.into_iter().map(Some).chain([None]) {
        for (index, house) in village.houses.iter_mut().enumerate() {
            house.retains_from = if Some(index) == holder { Round(0) } else { end.round };
        }
        // Servers forget what they have read.
        village.run(1.0);
        village.with(0, |peer, _| peer.seek_past_again(None));
        let found = (0..300).find_map(|_| {
            village.run(0.1);
            village.with(0, |peer, _| peer.seek_past_again(Some(Position(0)..end.position)))
        });
        assert_eq!(found.expect("it is still searching").is_empty(), holder.is_none());
    }
}
