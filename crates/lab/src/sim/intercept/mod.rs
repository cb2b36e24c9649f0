//! A hostile network, which reads what peers say and decides by that when each frame arrives.
//!
//! Safety must hold under any timing, and random delays almost never find the worst. An interceptor
//! stands between one machine's transport and its peer. It delays, reorders and drops whole frames,
//! and never alters one. A frame's fate depends only on the seed, its receiver and what it says. So
//! all interceptors follow one plan without sharing any state, and sending a vote again is no help.

mod claim;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

use bytes::Bytes;
use murmuration_core::vote::Step;
use murmuration_core::wire::Frame;
use rustc_hash::FxBuildHasher;

use self::claim::{Claim, Weight};
use crate::scenario::{Scramble, Split, Tactic};
use crate::schedule::{Micros, PeerIx, micros, mix};

/// A split makes this share of a round's parcels late, and only for this share of the peers.
const LATE_PARCELS: f64 = 0.3;
const LATE_PEERS: f64 = 0.85;
/// A parcel should come between the first attempt and the second. When that is depends on the
/// network, so its delay is drawn from this range, with a uniform logarithm.
const LATE_MS: [f64; 2] = [40.0, 1500.0];

/// One machine's interceptor. What it holds outlasts a restart, as old votes in flight would.
#[derive(Default)]
pub struct Interceptor {
    /// The tactics in force against this machine.
    pub plans: Vec<Plan>,
    /// Frames and their senders, by when they arrive.
    queue: BTreeMap<(Micros, u64), (PeerIx, Bytes)>,
    queued: u64,
    not_before: Micros,
    /// How many frames it has delayed or dropped.
    pub intercepted: u64,
}

/// A tactic, and the seed that all who follow it share.
pub struct Plan(pub Tactic, pub u64);

impl Plan {
    /// A number from 0 to 1 that every interceptor draws alike for the same subject.
    fn draw(&self, subject: impl Hash) -> f64 {
        mix(FxBuildHasher.hash_one((mix(self.1), subject))) as f64 / u64::MAX as f64
    }

    /// How many milliseconds a frame is delayed, or `None` if it is dropped.
    fn delay_ms(&self, to: PeerIx, claim: Claim) -> Option<f64> {
        match self.0 {
            Tactic::Split(split) => Some(self.split(split, to, claim)),
            Tactic::Scramble(scramble) => self.scramble(scramble, to, claim),
        }
    }

    /// The schedule that a vote fears most. Some seats lock on a set and a few peers seal it, all
    /// unseen by the rest, who time out and are then offered a set with more parcels in it.
    fn split(&self, split: Split, to: PeerIx, claim: Claim) -> f64 {
        let Claim { round, attempt, step, value, weight } = claim;
        let attempts = (self.draw(("attempts", round)) * f64::from(split.attempts)).ceil() as u32;
        let is_one_of = |group, share| self.draw((group, round, attempt, to)) < share;
        match step {
            None if self.draw(("late", round, value)) < LATE_PARCELS
                && is_one_of(0, LATE_PEERS) =>
            {
                LATE_MS[0] * (LATE_MS[1] / LATE_MS[0]).powf(self.draw(("by", round, value)))
            }
            // A collector seldom has a quorum of clients, and needs their votes to make its sum.
            _ if attempt >= attempts || weight == Weight::FirstVote => 0.0,
            // Before the last of them, often nobody locks, and the quorum turns up in the next attempt.
            // Whoever then suggests its set is heard at once.
            Some(Step::Prevote)
                if attempt + 1 < attempts && self.draw(("nobody", round, attempt)) < 0.7 =>
            {
                let delay_ms = split.delay_ms * 0.1f64.powf(self.draw(("stale", round, attempt)));
                if weight == Weight::Suggested { 0.0 } else { delay_ms }
            }
            Some(Step::Prevote) if !is_one_of(1, split.locking) => split.delay_ms,
            Some(Step::Precommit | Step::Fast) if !is_one_of(2, split.sealing) => split.delay_ms,
            _ => 0.0,
        }
    }

    fn scramble(&self, scramble: Scramble, to: PeerIx, claim: Claim) -> Option<f64> {
        let draw = |purpose: u8| self.draw((purpose, to, claim));
        if draw(0) >= scramble.share {
            return Some(0.0);
        }
        (draw(1) >= scramble.dropped).then(|| draw(2) * scramble.delay_ms)
    }
}

impl Interceptor {
    /// Takes a datagram, to hand over its frames one by one. Returns false if no tactic is in force.
    pub fn takes(&mut self, now: Micros, (from, to): (PeerIx, PeerIx), datagram: &[u8]) -> bool {
        if self.plans.is_empty() {
            return false;
        }
        for frame in Frame::parse(datagram).flatten() {
            let delays = |claim| self.plans.iter().map(|plan| plan.delay_ms(to, claim)).sum();
            let delay_ms: Option<f64> = Claim::of(&frame).map_or(Some(0.0), delays);
            self.intercepted += u64::from(delay_ms != Some(0.0));
            if let Some(delay_ms) = delay_ms {
                let mut bytes = Vec::new();
                frame.write(&mut bytes);
                self.queued += 1;
                self.queue
                    .insert((now + micros(delay_ms / 1e3), self.queued), (from, bytes.into()));
            }
        }
        true
    }

    /// When the next frame arrives.
    pub fn due(&self) -> Micros {
        self.queue.first_key_value().map_or(Micros::MAX, |(&(at, _), _)| at.max(self.not_before))
    }

    /// Holds back what fell due while the peer was paused or stopped.
    pub fn defer(&mut self, now: Micros) {
        self.not_before = now;
    }

    /// A frame that has arrived, and its sender.
    pub fn take_due(&mut self, now: Micros) -> Option<(PeerIx, Bytes)> {
        (self.due() <= now).then(|| self.queue.pop_first()).flatten().map(|(_, frame)| frame)
    }
}
