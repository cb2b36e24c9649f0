//! What the world remembers of one player's moves.
//!
//! A move has its turn only if its number is past its player's last. The number's low bits are the move's
//! *identity*, which is drawn when the move is made and never changes. The high bits count *laps*: a move that
//! another outbox of the same key has overtaken goes on to the next lap, once it is known to have had no turn. So
//! every copy of an outbox gives a move the same numbers, and at most one of those ever counts.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Outcome;
use crate::envelope::Turn;

/// Two outboxes with a thousand moves on their way share an identity once in a billion times. That leaves a key
/// 16 million laps, and a session uses half of one.
pub(crate) const LAP: u64 = 1 << 40;
/// The most moves that a player has on their way. It is two seconds of a whole world's traffic.
pub(crate) const WINDOW: usize = 4096;
/// Only a player's latest refusals keep their reasons, so that nobody can bloat the snapshots.
const REASONS_KEPT: usize = 16;
/// How many later sessions a move can wait through in a closed outbox. Each takes about 8 bytes, so 10,000 players
/// can fill a tenth of the largest snapshot.
pub(crate) const RUNS_KEPT: usize = 256;
/// Only so many of those keep their outcomes. A guess: each takes about 25 bytes.
const RUNS_WITH_OUTCOMES: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Turns {
    pub latest: Outcomes,
    pub runs: Runs,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    last: u64,
    /// Each turn from this one to the last was taken, unless it is among the `refused`.
    known_from: u64,
    refused: VecDeque<(u64, Option<String>)>,
}

/// Which numbers have had a turn. A *run* is a range of them, and usually all the moves of one session.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Runs {
    /// Every turn past this number is in one of the runs.
    horizon: u64,
    /// Each with the distance from its first number to its last.
    earlier: VecDeque<(u64, Outcomes)>,
    /// That distance for the latest run.
    length: u64,
    /// The runs before all those, each as that distance and its last number.
    bare: VecDeque<(u64, u64)>,
}

/// What has become of a move.
#[derive(Debug, PartialEq)]
pub(crate) enum Fate {
    /// It can still have its turn under this number.
    Open,
    /// It has had its turn, under this number.
    Settled(u64, Outcome),
    /// It has had no turn, and needs a later lap.
    Overtaken,
    /// It may have had a turn that the world no longer remembers.
    Unknown,
}

/// The first of a move's numbers, from this one on, that is past `last`.
pub(crate) fn lap_past(number: u64, last: u64) -> Option<u64> {
    let laps = last.checked_sub(number).map_or(0, |it| it / LAP + 1);
    number.checked_add(laps.checked_mul(LAP)?)
}

impl Turns {
    /// The number of the last move, or zero.
    pub fn last(&self) -> u64 {
        self.latest.last
    }

    /// Gives a move its turn, unless it has had one or has overtaken an earlier move.
    pub fn admit(&mut self, turn: Turn) -> bool {
        let Self { latest, runs } = self;
        if !turn.is_next_after(latest.last) {
            return false;
        } else if latest.last > 0 && turn.number == latest.last + 1 {
            runs.length += 1;
        } else if latest.last > 0 {
            let mut ended = latest.clone();
            ended.forget_before(latest.last.saturating_sub(runs.length));
            runs.earlier.push_back((std::mem::take(&mut runs.length), ended));
        }
        if runs.earlier.len() > RUNS_WITH_OUTCOMES {
            runs.bare.extend(runs.earlier.pop_front().map(|(length, run)| (length, run.last)));
        }
        if runs.bare.len() > RUNS_KEPT - RUNS_WITH_OUTCOMES
            && let Some((_, last)) = runs.bare.pop_front()
        {
            runs.horizon = runs.horizon.max(last);
        }
        latest.last = turn.number;
        latest.forget_before(turn.unsettled);
        true
    }

    /// Notes that the last move was refused.
    pub fn refuse(&mut self, reason: &str) {
        let latest = &mut self.latest;
        latest.refused.push_back((latest.last, Some(reason.to_owned())));
        if let Some(older) = latest.refused.iter_mut().nth_back(REASONS_KEPT) {
            older.1 = None;
        }
        if latest.refused.len() > WINDOW {
            latest.forget_before(latest.refused[1].0);
        }
    }

    /// Keeps only the runs that follow from a snapshot of the first edition.
    pub fn forget_runs(&mut self) {
        let (Outcomes { last, known_from, .. }, most) = (&self.latest, WINDOW as u64 - 1);
        let length = last.saturating_sub(*known_from);
        self.runs = if length <= most {
            Runs { horizon: known_from.saturating_sub(1), length, ..Runs::default() }
        } else {
            // An outbox of the first format had several runs on their way, of which these are the outer two.
            let first = Outcomes { last: known_from + most, ..self.latest.clone() };
            Runs {
                horizon: *last,
                earlier: [(most, first)].into(),
                length: most,
                ..Runs::default()
            }
        };
    }

    /// The fate of the move that has this number now. Its earlier laps count too, since it may have left those in a
    /// history that the owner has given up.
    pub fn fate(&self, number: u64) -> Fate {
        let Runs { earlier, length, bare, .. } = &self.runs;
        let known = earlier.iter().map(|it| (it.0, &it.1)).chain([(*length, &self.latest)]);
        let known = known.map(|(length, run)| (length, run.last, Some(run)));
        for (length, last, run) in bare.iter().map(|it| (it.0, it.1, None)).chain(known) {
            let before = last.saturating_sub(length).saturating_sub(1);
            if let Some(number) = lap_past(number % LAP, before).filter(|it| *it <= last) {
                return Fate::Settled(number, run.map_or(Outcome::Forgotten, |it| it.of(number)));
            }
        }
        match number {
            _ if number > self.last() => Fate::Open,
            _ if number > self.runs.horizon => Fate::Overtaken,
            _ => Fate::Unknown,
        }
    }
}

impl Outcomes {
    fn forget_before(&mut self, number: u64) {
        self.known_from = self.known_from.max(number);
        while self.refused.pop_front_if(|it| it.0 < number).is_some() {}
    }

    /// What became of a number that has had its turn.
    fn of(&self, number: u64) -> Outcome {
        match self.refused.binary_search_by_key(&number, |it| it.0) {
            Ok(index) => Outcome::Illegal(
                self.refused[index].1.as_deref().unwrap_or("the rules refused it").into(),
            ),
            Err(_) if number < self.known_from => Outcome::Forgotten,
            Err(_) => Outcome::Taken,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turn(number: u64, follows: u64, unsettled: u64) -> Turn {
        Turn { number, follows, unsettled }
    }

    #[test]
    fn a_move_has_one_turn_and_only_after_the_one_before_it() {
        let mut turns = Turns::default();
        let sent = [
            turn(6, 5, 5),
            turn(5, 0, 5),
            turn(5, 0, 5),
            turn(9, 6, 5),
            turn(6, 5, 5),
            turn(9, 0, 9),
        ];
        assert_eq!(sent.map(|it| turns.admit(it)), [false, true, false, false, true, true]);
        let taken = |number| Fate::Settled(number, Outcome::Taken);
        let fates = [6, 7, 9, 10].map(|it| turns.fate(it));
        assert_eq!(fates, [taken(6), Fate::Overtaken, taken(9), Fate::Open]);
        turns.forget_runs();
        assert_eq!([6, 9, 10].map(|it| turns.fate(it)), [Fate::Unknown, taken(9), Fate::Open]);
    }

    #[test]
    fn a_player_who_never_settles_takes_bounded_room_and_gets_no_wrong_outcome() {
        for step in [1, 2] {
            let (mut turns, last) = (Turns::default(), 3 * WINDOW as u64);
            for number in (step..=last).step_by(step as usize) {
                assert!(turns.admit(turn(number, 0, 1)));
                turns.refuse(&"x".repeat(200));
            }
            assert!(postcard::to_stdvec(&turns).unwrap().len() < 20_000);
            assert!((1..=last).all(|it| turns.fate(it) != Fate::Settled(it, Outcome::Taken)));
            if step == 1 {
                let old = last - WINDOW as u64;
                assert_eq!(turns.fate(old), Fate::Settled(old, Outcome::Forgotten));
                assert!(matches!(turns.fate(old + 1), Fate::Settled(_, Outcome::Illegal(_))));
            }
        }
    }
}
