//! The open-loop load, drawn call by call.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use murmuration_core::Receipt;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use super::audience::is_clients;
use super::expand::pick;
use super::{Action, Exit, Micros, PeerIx, SECOND, Schedule, Surge, micros, mix};

/// The answer to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The event will be delivered everywhere.
    Accepted(Receipt),
    /// It will be delivered nowhere.
    Refused,
    /// The same, because the peer is not live.
    NotLive,
    /// It may or may not be delivered.
    Unknown,
}

/// A retry waits for its peer to return, as long as peers promise to remember its key: ten minutes,
/// less the time that it may then spend backing off.
const RETRY_WINDOW: Micros = 480 * SECOND;
/// A game that does not know what became of a keyed call backs off this often, which is for about a
/// minute: long enough for a peer that lost its disk to join again.
const KEYED_BACKOFFS: u8 = 36;
/// Pauses double until they are this many rounds long.
const LONGEST_PAUSE_ROUNDS: u64 = 16;

/// One call of `broadcast`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Call {
    /// Counted from 0 in order of time. A retry has the number of its first try.
    pub number: u32,
    /// When it is due.
    pub at: Micros,
    /// The peer that it is made at.
    pub peer: PeerIx,
    /// The size of its payload.
    pub bytes: u32,
    /// Whether it carries an idempotency key.
    pub keyed: bool,
    /// Whether it repeats an earlier call.
    pub retry: bool,
    /// How often the game has backed off and tried again since the schedule made this call.
    pub backoffs: u8,
    /// How often it will at most.
    pub patience: u8,
    /// How to stop the peer the instant that this call is accepted.
    pub fatal: Option<Exit>,
}

impl Call {
    /// Its idempotency key.
    pub fn key(&self) -> Option<String> {
        self.keyed.then(|| format!("call-{}", self.number))
    }

    /// The game's next try after this one got `answer` at `now`, if it makes one. Only a key makes
    /// it safe to repeat a call whose fate is unknown.
    pub fn again(&self, answer: Answer, now: Micros, round_ms: u32) -> Option<Self> {
        let worth_it = matches!(answer, Answer::Refused | Answer::NotLive)
            || (answer == Answer::Unknown && self.keyed);
        let rounds = LONGEST_PAUSE_ROUNDS.min(1 << self.backoffs.min(16));
        let pause = rounds * u64::from(round_ms) * 1000;
        // Up to a quarter more, so that the calls of one clump do not all return together.
        let jitter = mix(u64::from(self.number) << 8 | u64::from(self.backoffs)) % (pause / 4);
        let (at, backoffs) = (now + pause + jitter, self.backoffs + 1);
        (worth_it && backoffs <= self.patience).then_some(Self {
            at,
            retry: true,
            backoffs,
            ..*self
        })
    }
}

/// Where the next call comes from.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// The steady load, which draws its publisher.
    Steady,
    /// The rest of a clump.
    Clump { peer: PeerIx, left: u32 },
    /// A flood or a fatal call, by its index among the surges.
    Surge(usize),
    /// The second try of this call.
    Retry(Call),
}

pub(super) struct Calls<'a> {
    schedule: &'a Schedule,
    rng: Xoshiro256PlusPlus,
    due: BinaryHeap<Reverse<(Micros, Source)>>,
    next_number: u32,
    steps_seen: usize,
    running: Vec<bool>,
    /// Every peer, busiest first.
    ranking: Vec<PeerIx>,
    /// Those that are running; empty when out of date. When one departs the rest move up, so the
    /// load keeps its shape.
    publishers: Vec<PeerIx>,
    /// Running sums of the Zipf weights.
    sums: Vec<f64>,
    /// The steady load is drawn at this multiple of its rate, and thinned.
    peak: f64,
    mean_clump: f64,
}

impl<'a> Calls<'a> {
    pub(super) fn new(schedule: &'a Schedule) -> Self {
        let mut ranking: Vec<_> = (0..schedule.peers.len() as PeerIx).collect();
        ranking.sort_by_key(|&peer| schedule.peers[peer as usize].rank);
        let sums = (1..=ranking.len()).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-schedule.scenario.load.zipf);
            Some(*sum)
        });
        let mut calls = Self {
            schedule,
            rng: Xoshiro256PlusPlus::seed_from_u64(mix(schedule.scenario.seed) ^ 1),
            due: BinaryHeap::new(),
            next_number: 0,
            steps_seen: 0,
            running: (0..).take(schedule.peers.len()).map(|p: u32| p < schedule.initial).collect(),
            ranking,
            publishers: Vec::new(),
            sums: sums.collect(),
            peak: 1.0,
            mean_clump: schedule.scenario.load.clump_size.mean(),
        };
        for (index, surge) in schedule.surges.iter().enumerate() {
            match surge {
                Surge::Rate { span, .. } => {
                    calls.peak = calls.peak.max(calls.times(span.start)).max(calls.times(span.end));
                }
                Surge::Flood { span, .. } => calls.push(span.start, Source::Surge(index)),
                Surge::Fatal { at, .. } => calls.push(*at, Source::Surge(index)),
            }
        }
        calls.push_steady(schedule.load.start);
        calls
    }

    /// The multiple of the steady rate at some time.
    fn times(&self, at: Micros) -> f64 {
        let times = |surge: &Surge| match surge {
            Surge::Rate { span, times } if span.contains(&at) => *times,
            _ => 1.0,
        };
        self.schedule.surges.iter().map(times).product()
    }

    fn push(&mut self, at: Micros, source: Source) {
        if at < self.schedule.load.end {
            self.due.push(Reverse((at, source)));
        }
    }

    fn gap(&mut self, rate: f64) -> Micros {
        micros(self.rng.sample::<f64, _>(Exp1) / rate)
    }

    /// How many single calls, and how many clumps, there are for each call.
    fn singles_and_clumps(&self) -> (f64, f64) {
        let load = &self.schedule.scenario.load;
        (1.0 - load.clumped, load.clumped / self.mean_clump)
    }

    fn push_steady(&mut self, now: Micros) {
        let (singles, clumps) = self.singles_and_clumps();
        let gap = self.gap(self.schedule.scenario.load.rate * self.peak * (singles + clumps));
        self.push(now.saturating_add(gap), Source::Steady);
    }

    fn follow_steps(&mut self, now: Micros) {
        while let Some(step) = self.schedule.steps.get(self.steps_seen).filter(|s| s.at <= now) {
            self.steps_seen += 1;
            match step.action {
                Action::Start { peer, .. } => self.running[peer as usize] = true,
                Action::Stop { peer, .. } => self.running[peer as usize] = false,
                _ => continue,
            }
            self.publishers.clear();
        }
    }

    fn publisher(&mut self) -> Option<PeerIx> {
        if self.publishers.is_empty() {
            self.publishers
                .extend(self.ranking.iter().filter(|&&peer| self.running[peer as usize]));
        }
        let sums = &self.sums[..self.publishers.len()];
        let draw = self.rng.random::<f64>() * sums.last()?;
        self.publishers.get(sums.partition_point(|sum| *sum < draw)).copied()
    }

    fn draw(&mut self, now: Micros, source: Source) -> Option<Call> {
        match source {
            Source::Steady => {
                self.push_steady(now);
                if self.rng.random::<f64>() * self.peak >= self.times(now) {
                    return None;
                }
                let peer = self.publisher()?;
                let (singles, clumps) = self.singles_and_clumps();
                let clump = self.rng.random_bool(clumps / (singles + clumps));
                let sizes = self.schedule.scenario.load.clump_size;
                let left = if clump { sizes.draw(&mut self.rng) } else { 1 };
                self.draw(now, Source::Clump { peer, left })
            }
            Source::Clump { peer, left } => {
                if left > 1 {
                    self.push(now, Source::Clump { peer, left: left - 1 });
                }
                self.first_try(now, peer, None)
            }
            Source::Surge(index) => match self.schedule.surges[index] {
                Surge::Flood { ref span, peer, rate } if now < span.end => {
                    let next = now.saturating_add(self.gap(rate));
                    self.push(next, Source::Surge(index));
                    // A flood already calls as often as it can.
                    self.first_try(now, peer, None).map(|call| Call { patience: 0, ..call })
                }
                Surge::Fatal { peer, how, .. } => self.first_try(now, peer, Some(how)),
                _ => None,
            },
            Source::Retry(call) => self.second_try(now, call),
        }
    }

    fn first_try(&mut self, at: Micros, peer: PeerIx, fatal: Option<Exit>) -> Option<Call> {
        if !self.running[peer as usize] {
            return None;
        }
        let load = &self.schedule.scenario.load;
        let class = pick(load.payloads.iter().map(|class| class.share), self.rng.random());
        let [least, most] = load.payloads[class].bytes;
        let bytes = self.rng.random_range(least..=most);
        let keyed = self.rng.random_bool(load.retried) || (fatal.is_some() && load.retried > 0.0);
        let (number, patience) = (self.next_number, load.backoffs);
        let call = Call { number, at, peer, bytes, keyed, patience, fatal, ..Call::default() };
        self.next_number += 1;
        if keyed {
            let [soonest_s, latest_s] = load.retry_after_s;
            let delay = micros(self.rng.random_range(soonest_s..=latest_s));
            self.push(at + delay, Source::Retry(call));
        }
        Some(call)
    }

    fn second_try(&mut self, now: Micros, first: Call) -> Option<Call> {
        let peer = first.peer as usize;
        if now > first.at + RETRY_WINDOW {
            return None;
        }
        let again = Call { at: now, retry: true, patience: KEYED_BACKOFFS, fatal: None, ..first };
        if is_clients(&self.schedule.scenario, first.number) {
            return Some(Call { peer: self.publisher()?, ..again });
        } else if !self.running[peer] {
            self.push(now + 5 * SECOND, Source::Retry(first));
            return None;
        }
        Some(again)
    }
}

impl Iterator for Calls<'_> {
    type Item = Call;

    fn next(&mut self) -> Option<Call> {
        loop {
            let Reverse((now, source)) = self.due.pop()?;
            self.follow_steps(now);
            if let Some(call) = self.draw(now, source) {
                return Some(call);
            }
        }
    }
}
