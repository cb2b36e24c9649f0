//! The tentative stream of the peers that follow it: whether each guess was settled truly, and how early
//! and how often right the guesses were.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::latency::{Histogram, each_paid};
use super::measure::View;
use super::{Breach, Case, Violations};
use crate::history::{Guess, Millis, Outcome, Stream};
use crate::report::TentativeFigures;
use crate::schedule::{Life, PeerIx};

/// Checks that every guess is confirmed or withdrawn once, as the peer's real stream bears out.
pub(super) fn check(case: &Case, violations: &mut Violations) {
    for (peer, stream, _) in case.peers().filter(|(_, stream, _)| stream.watches()) {
        let mut add = |count, what: &str| {
            violations.add(Breach::Tentative, count, || format!("peer {peer} {what}"))
        };
        add(stream.stray_guesses.into(), "repeated a guess, or settled one that it had not made");
        let (mut placed, mut delivered) = (BTreeSet::new(), FxHashMap::<_, Vec<_>>::default());
        for run in stream.runs() {
            placed.extend((run.position..).zip(run.events().map(|it| case.names[it as usize])));
        }
        for (at, events) in stream.deliveries() {
            events.for_each(|it| delivered.entry(case.names[it as usize]).or_default().push(at));
        }
        let last_position = placed.last().map_or(0, |&(position, _)| position);
        let last_event = stream.runs().last().map(|run| run.events().end as usize - 1);
        let last_round = last_event.map(|it| Guess::round_of(case.history.events[it].id));
        for &Guess { event, round, shown, outcome } in &stream.guesses {
            let came = || delivered.get(&event).into_iter().flatten().filter(|&&at| at > shown);
            match outcome {
                // The two streams are read apart, so one may be a little behind when the record ends.
                Outcome::Confirmed(position)
                    if u64::from(position) <= last_position
                        && !placed.contains(&(position.into(), event)) =>
                {
                    add(1, &format!("confirmed a guess at position {position}, which is not there"))
                }
                Outcome::Withdrawn(at) if came().any(|&then| then <= at) => {
                    add(1, &format!("withdrew an event of round {round} that it had delivered"))
                }
                Outcome::Open
                    if Some(round) < last_round
                        && case.is_healthy(peer, shown..shown + case.deadline) =>
                {
                    add(1, &format!("never settled a guess for round {round}"))
                }
                _ => {}
            }
        }
    }
}

/// What one watcher saw.
#[derive(Default)]
struct Tally {
    tentative: Histogram,
    last: Histogram,
    foreseen: u64,
    /// Each round with a settled guess, and whether any was withdrawn.
    rounds: BTreeMap<u32, bool>,
    withdrawn: u64,
}

impl View<'_> {
    pub fn tentative(&self) -> TentativeFigures {
        let watchers = Vec::from_iter(self.peers.iter().filter(|(_, stream, _)| stream.watches()));
        let debts = if watchers.is_empty() { Vec::new() } else { self.debts_by_event() };
        let tally = |&&(_, stream, life): &&(PeerIx, &Stream, &Life)| {
            let (mut tally, mut right) = (Tally::default(), FxHashMap::<u64, Millis>::default());
            for guess in &stream.guesses {
                let is_wrong = match guess.outcome {
                    Outcome::Open | Outcome::Crashed => continue,
                    outcome => matches!(outcome, Outcome::Withdrawn(_)),
                };
                right.extend((!is_wrong).then_some((guess.event, guess.shown)));
                if self.window.contains(&guess.shown) {
                    *tally.rounds.entry(guess.round).or_default() |= is_wrong;
                    tally.withdrawn += u64::from(is_wrong);
                }
            }
            each_paid(stream, life, &debts, |at, event, debt| {
                let shown = right.get(&self.case.names[event]).copied();
                tally.foreseen += u64::from(shown.is_some());
                tally.tentative.add(shown.unwrap_or(at).min(at).saturating_sub(debt.called));
                tally.last.add(at.saturating_sub(debt.called));
            });
            tally
        };
        let (mut all, mut rounds, mut wrong_rounds) = (Tally::default(), 0, 0);
        for one in watchers.par_iter().map(tally).collect::<Vec<_>>() {
            rounds += one.rounds.len() as u64;
            for (round, is_wrong) in one.rounds {
                wrong_rounds += u64::from(is_wrong);
                *all.rounds.entry(round).or_default() |= is_wrong;
            }
            (all.tentative, all.last) =
                (all.tentative.plus(one.tentative), all.last.plus(one.last));
            all.foreseen += one.foreseen;
            all.withdrawn += one.withdrawn;
        }
        let pairs = all.last.total();
        let [p50, p99] = [0.5, 0.99].map(|share| all.tentative.quantile(share, pairs));
        let [final_p50, final_p99] = [0.5, 0.99].map(|share| all.last.quantile(share, pairs));
        TentativeFigures {
            peers: watchers.len() as u64,
            p50,
            p99,
            final_p50,
            final_p99,
            p99_lead_ms: final_p99 - p99,
            foreseen_share: all.foreseen as f64 / pairs.max(1) as f64,
            withdrawn: all.withdrawn,
            rounds,
            wrong_rounds,
            wrong_share: wrong_rounds as f64 / rounds.max(1) as f64,
            rounds_wrong_anywhere: all.rounds.values().filter(|&&is_wrong| is_wrong).count() as u64,
        }
    }
}
