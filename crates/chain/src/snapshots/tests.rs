//! Which hashes are sealed, whoever reports what and in whatever order.

use super::*;
use crate::change::Slot;
use crate::roster::Roster;
use crate::types::codec::pack;

/// The state that the ledger keeps for snapshots, with the council that sits.
struct Count {
    roster: Roster,
    council: Council,
    snapshots: Snapshots,
    round: Round,
}

fn offer(position: u64, letter: u8) -> Offer {
    Offer { position: Position(position), bytes: 1, hash: [letter; 32] }
}

impl Count {
    /// A world in which everyone sits, and a tenth may lie.
    fn of(members: u32) -> Self {
        let roster = Roster::of(members);
        let slots = (0..members).map(Slot).collect();
        let council = Council::new(&roster, [0; 32], slots, members as usize / 10, 0);
        Self { roster, council, snapshots: Snapshots::default(), round: Round(0) }
    }

    fn seat(&mut self, members: impl Iterator<Item = u32>, liars: usize) {
        self.council = Council::new(&self.roster, [0; 32], members.map(Slot).collect(), liars, 0);
    }

    /// Applies one round, in which these members report the same. Ledger version 1 must reach the same state.
    fn report(&mut self, members: impl IntoIterator<Item = u32>, report: Option<Offer>) {
        for member in members {
            self.snapshots.report(self.roster.member(Slot(member)).unwrap().contact.id, report);
        }
        self.round = self.round + 1;
        let mut older = self.snapshots.clone();
        older.count(&self.council, self.round, Position(100), LedgerVersion::V1);
        self.snapshots.count(&self.council, self.round, Position(100), LedgerVersion::NEWEST);
        assert!(pack(&older) == pack(&self.snapshots), "version 1 counts otherwise");
    }

    /// Lets two windows pass, and gives the letters of the hashes that are sealed.
    fn settle(&mut self) -> String {
        (0..2 * WINDOW).for_each(|_| self.report([], None));
        self.snapshots.sealed.iter().map(|offer| char::from(offer.hash[0])).collect()
    }
}

/// One letter a seat, and one seat a round: `a` and `b` report different snapshots at position 10, `n`
/// one at 20, `w` is waiting, and `-` has no game. `.` is silent, but has reported in the past.
fn sealed(seats: &str) -> String {
    let mut count = Count::of(seats.len() as u32);
    count.snapshots.sealed.push(offer(1, b'.'));
    for (seat, letter) in (0..).zip(seats.bytes()).filter(|(_, letter)| *letter == b'.') {
        count.report([seat], Some(offer(1, letter)));
    }
    for (seat, letter) in (0..).zip(seats.bytes()).filter(|(_, letter)| !b"-.".contains(letter)) {
        let position = if letter == b'n' { 20 } else { 10 };
        // Repeating a report adds no voice.
        count.report([seat, seat], (letter != b'w').then(|| offer(position, letter)));
    }
    count.settle().split_off(1)
}

#[test]
fn a_small_world_takes_several_voices_unless_there_cannot_be_any() {
    for seats in ["a", "aw", "awww", "aaw", "aa--w", "aaabw", "aaanw", "aaa..w", "baa", "aab"] {
        assert_eq!(sealed(seats), "a", "{seats}");
    }
    for seats in ["w", "-w", "a-", "a-w", "a.w", "ab", "abw", "b--", "aabw", "aa.w", "aaabbbw"] {
        assert_eq!(sealed(seats), "", "{seats}");
    }
}

#[test]
fn those_who_report_first_do_not_decide() {
    assert_eq!(sealed("bbbaaaaw"), "a");
    // Ten liars repeat the hash of one game that has a bug.
    assert_eq!(sealed(&("b".repeat(11) + &"a".repeat(12) + &"-".repeat(77))), "a");
}

#[test]
fn as_many_seats_as_may_lie_seal_nothing_even_if_nobody_contradicts_them() {
    for (seats, liars) in [(30, 3), (100, 10), (2048, 204)] {
        let mut count = Count::of(seats);
        count.report(0..liars, Some(offer(20, b'n')));
        count.report(liars..seats, None);
        assert_eq!(count.settle(), "");
        count.report(liars..=2 * liars + 1, Some(offer(10, b'a')));
        assert_eq!(count.settle(), "a");
    }
}

#[test]
fn liars_who_repeat_the_hash_of_one_faulty_game_do_not_seal_it() {
    for (seats, liars) in [(10, 1), (20, 2), (100, 10), (2048, 204)] {
        let mut count = Count::of(seats);
        count.report(0..=liars, Some(offer(10, b'b')));
        count.report([liars + 1], Some(offer(10, b'a')));
        assert_eq!(count.settle(), "", "{seats} seats");
    }
}

#[test]
fn a_world_from_before_that_rule_seals_what_it_sealed_then() {
    let mut count = Count::of(100);
    // No sealed hash, no report, no leader, a start at zero, and no news.
    count.snapshots = crate::types::codec::unpack(&[0; 6]).unwrap();
    count.report(0..10, Some(offer(10, b'a')));
    count.report(10..100, None);
    assert_eq!(count.settle(), "", "as many seats as may lie have sealed a hash");
    count.report([10], Some(offer(10, b'a')));
    assert_eq!(count.settle(), "a");
}

/// The ledger sees the same if the twelve are right and the ten lie. It must then seal, or liars could stop every seal.
#[test]
#[should_panic(expected = "a wrong hash is sealed")]
fn known_issue_liars_and_two_games_with_one_bug_outvote_ten_games_that_are_right() {
    let seats = "b".repeat(12) + &"a".repeat(10) + &"-".repeat(78);
    assert_ne!(sealed(&seats), "b", "a wrong hash is sealed");
}

#[test]
fn liars_of_different_councils_do_not_add_up() {
    let mut count = Count::of(100);
    // Each council has three of the ten liars, which are the first members.
    for liars in [0..3, 3..6, 6..9, 7..10] {
        count.seat(liars.chain(10..37), 3);
        count.report(0..10, Some(offer(20, b'n')));
        assert_eq!(count.settle(), "");
    }
    // The liars leave, and the council that remains bears none.
    count.seat(10..12, 0);
    assert_eq!(count.settle(), "");
    assert!(count.snapshots.reports.is_empty());
}

#[test]
fn liars_can_neither_fill_the_ledger_nor_crowd_out_an_honest_report() {
    let mut count = Count::of(200);
    count.seat(0..100, 10);
    for turn in 0..12 {
        count.report([10 + turn], Some(offer(10, b'a')));
        for junk in 0..=u8::MAX {
            count.report((0..10).chain(100..200), Some(offer(junk.into(), junk | 128)));
            assert!(count.snapshots.reports.len() <= 22);
        }
    }
    assert_eq!(count.settle(), "a");
}

#[test]
fn liars_cannot_stop_a_leader_by_withdrawing() {
    let mut count = Count::of(100);
    count.report(0..13, Some(offer(10, b'a')));
    count.report(0..10, Some(offer(10, b'b')));
    assert_eq!(count.settle(), "a");
}

#[test]
fn a_position_that_the_order_has_not_reached_is_not_sealed() {
    let mut count = Count::of(3);
    count.report(0..3, Some(offer(101, b'a')));
    assert_eq!(count.settle(), "");
}

#[test]
fn only_the_last_few_sealed_hashes_are_kept() {
    let mut count = Count::of(1);
    (1..=100).for_each(|position| count.report([0], Some(offer(position, b'a'))));
    assert_eq!(count.settle().len(), MAX_SEALED);
    assert_eq!(count.snapshots.sealed.last(), Some(&offer(100, b'a')));
}
