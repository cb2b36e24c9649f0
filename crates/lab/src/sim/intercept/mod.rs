//! A hostile network, which reads what peers say and decides by that when each frame arrives.
//!
//! Safety must hold under any timing, and random delays almost never find the worst. An interceptor
//! stands between one machine's transport and its peer. It delays, reorders and drops whole frames,
//! and never alters one. It acts on what passes through it and on a [`Strike`] that all share, so a
//! seed still gives one run on any number of threads.

mod claims;
mod split;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use bytes::Bytes;
use murmuration_core::Round;
use murmuration_core::wire::Frame;
use rustc_hash::FxBuildHasher;

use self::claims::{Claim, claims};
use self::split::Splitter;
use super::Simulation;
use crate::scenario::{Scramble, Tactic};
use crate::schedule::{Condition, Micros, PeerIx, micros, mix};

/// A split aims this far past the peers' clocks, at a round of which nothing has been said yet.
const LEAD_ROUNDS: u64 = 2;

/// One strike of an `intercept` fault: what the interceptors agree on when it begins.
pub struct Strike {
    id: u32,
    tactic: Tactic,
    seed: u64,
    /// The round that a split attacks.
    round: Round,
    /// The peer that a split lets seal that round.
    victim: PeerIx,
    /// The victim's links.
    circle: Vec<PeerIx>,
}

/// What the interceptors have done.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Intercepted {
    /// Frames that were delayed or dropped for what they said.
    frames_intercepted: u64,
    /// Splits in which the victim sealed the round while the others were kept from it.
    seals_hidden: u64,
}

/// One machine's interceptor. What it holds outlasts a restart, as old votes in flight would.
#[derive(Default)]
pub struct Interceptor {
    /// The strike under way. A later one takes its place.
    strike: Option<Arc<Strike>>,
    splitter: Option<Splitter>,
    /// Frames and their senders, by when they arrive.
    queue: BTreeMap<(Micros, u64), (PeerIx, Bytes)>,
    queued: u64,
    not_before: Micros,
    pub counts: Intercepted,
}

impl Strike {
    /// Aims a condition's strike at the world as it stands.
    pub fn aim(condition: &Condition, tactic: Tactic, simulation: &Simulation) -> Self {
        let schedule = simulation.schedule();
        let seed = mix(mix(schedule.scenario.seed) ^ u64::from(condition.id));
        let honest = condition.peers.iter().filter(|&&it| !schedule.peers[it as usize].cheater);
        let mut clocks: Vec<_> =
            honest.filter_map(|&peer| Some((simulation.bearings(peer)?.round, peer))).collect();
        clocks.sort_unstable();
        let round = clocks.get(clocks.len() / 2).map_or(Round(0), |it| it.0) + LEAD_ROUNDS;
        let peers = clocks.iter().map(|&(_, peer)| peer);
        let victim = peers.clone().min_by_key(|&peer| mix(seed ^ u64::from(peer))).unwrap_or(0);
        let links = simulation.peer(victim).map_or(Vec::new(), |peer| peer.view());
        let circle = peers.filter(|&peer| links.contains(&simulation.id(peer))).collect();
        Self { id: condition.id, tactic, seed, round, victim, circle }
    }

    /// A number from 0 to 1 that every interceptor draws alike for the same subject.
    fn draw(&self, subject: impl Hash) -> f64 {
        mix(FxBuildHasher.hash_one((self.seed, subject))) as f64 / u64::MAX as f64
    }

    /// How long a scramble delays a frame, or `None` if it drops it. A peer repeats its votes, so
    /// each copy must meet the same fate.
    fn scramble(&self, scramble: Scramble, to: PeerIx, claims: &[Claim]) -> Option<Micros> {
        claims.iter().try_fold(0, |longest, claim| {
            let draw = |purpose: u8| self.draw((purpose, to, claim));
            if draw(0) >= scramble.share {
                return Some(longest);
            }
            let delay = micros(draw(1) * scramble.delay_ms / 1e3);
            (draw(2) >= scramble.dropped).then_some(longest.max(delay))
        })
    }
}

impl Interceptor {
    pub fn begin(&mut self, now: Micros, me: PeerIx, strike: Arc<Strike>) {
        self.release(now);
        if let Tactic::Split(split) = strike.tactic {
            self.splitter = Some(Splitter::new(strike.clone(), split, me));
        }
        self.strike = Some(strike);
    }

    /// Follows the end of a condition.
    pub fn end(&mut self, now: Micros, id: u32) {
        if self.strike.take_if(|strike| strike.id == id).is_some() {
            self.release(now);
        }
    }

    fn release(&mut self, now: Micros) {
        for (from, frame) in self.splitter.take().into_iter().flat_map(Splitter::into_held) {
            self.enqueue(now, from, frame);
        }
    }

    fn enqueue(&mut self, at: Micros, from: PeerIx, frame: Bytes) {
        self.queued += 1;
        self.queue.insert((at, self.queued), (from, frame));
    }

    /// Takes a datagram, to hand over its frames one by one. Returns false if no strike is on.
    pub fn takes(&mut self, now: Micros, (from, to): (PeerIx, PeerIx), datagram: &[u8]) -> bool {
        let Some(strike) = self.strike.clone() else { return false };
        for frame in Frame::parse(datagram).flatten() {
            let (claims, mut bytes) = (claims(&frame), Vec::new());
            frame.write(&mut bytes);
            let bytes = Bytes::from(bytes);
            let delay = match (strike.tactic, &mut self.splitter) {
                (Tactic::Scramble(scramble), _) => strike.scramble(scramble, to, &claims),
                (_, splitter) => {
                    let held =
                        splitter.as_mut().is_some_and(|it| it.holds(now, from, &claims, &bytes));
                    (!held).then_some(0)
                }
            };
            self.counts.frames_intercepted += u64::from(delay != Some(0));
            if let Some(delay) = delay {
                self.enqueue(now + delay, from, bytes);
            }
        }
        true
    }

    /// Reads what its own peer sends. Returns whether that may leave.
    pub fn lets_out(&mut self, now: Micros, datagram: &[u8]) -> bool {
        let Some(splitter) = &mut self.splitter else { return true };
        let was_gagged = splitter.is_gagged();
        let said = Frame::parse(datagram).flatten().flat_map(|frame| claims(&frame));
        let freed = splitter.follow(now, said);
        let is_gagged = splitter.is_gagged();
        self.counts.seals_hidden += u64::from(is_gagged && !was_gagged);
        freed.into_iter().for_each(|(from, frame)| self.enqueue(now, from, frame));
        !is_gagged
    }

    /// When [`Self::work`] has something to do.
    pub fn due(&self) -> Micros {
        let next = self.queue.first_key_value().map_or(Micros::MAX, |(&(at, _), _)| at);
        next.min(self.splitter.as_ref().map_or(Micros::MAX, Splitter::due)).max(self.not_before)
    }

    /// Holds back what fell due while the peer was paused or stopped.
    pub fn defer(&mut self, now: Micros) {
        self.not_before = now;
    }

    /// A frame that arrives now, and its sender.
    pub fn work(&mut self, now: Micros) -> Option<(PeerIx, Bytes)> {
        match self.queue.first_entry().filter(|first| first.key().0 <= now) {
            Some(first) => Some(first.remove()),
            None => self.splitter.as_mut()?.trickle(now),
        }
    }
}
