//! The schedule that a vote fears most: one peer seals a round unseen, and the rest go on without
//! a quorum for its set. Only the protocol's locks then keep them from sealing another.
//!
//! 1. The round's parcels reach most peers only after they have voted, so opinions differ.
//! 2. The *victim* hears everything. The *favoured* hear every vote of an attempt's first step.
//! 3. Everyone else hears the votes for nothing. A vote for a set gets through only while its
//!    receiver is stuck, one at a time and the rarest set first. So it takes each step on as
//!    divided a quorum as there is, and the schedule needs to know no threshold.
//! 4. Once the victim has sealed, nobody hears from it. Later attempts are left alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::Strike;
use super::claims::Claim;
use crate::scenario::Split;
use crate::schedule::{Micros, PeerIx, micros};

/// Votes for nothing may take this many pauses to come, and are waited for before any for a set.
/// An attempt's first step has few of them, and waits an eighth as long.
const PATIENCE: u64 = 40;

/// An attempt, and a step of it.
type Step = (u32, u8);

/// A frame, and its claims on the round.
type Held = (Vec<Claim>, Bytes);

/// The split at one receiver.
pub struct Splitter {
    strike: Arc<Strike>,
    split: Split,
    me: PeerIx,
    /// The receiver's latest vote. It now waits for the others' votes of that step.
    step: Option<Step>,
    has_sealed: bool,
    /// The votes of the present step that it has been given, by sender.
    heard: BTreeMap<(PeerIx, Option<u64>), Step>,
    /// The newest frame from each sender with each last claim.
    held: BTreeMap<(PeerIx, Step, Option<u64>), Held>,
    trickle_at: Micros,
}

fn step_of(claim: &Claim) -> Step {
    (claim.attempt, claim.step)
}

impl Splitter {
    pub fn new(strike: Arc<Strike>, split: Split, me: PeerIx) -> Self {
        let (heard, held) = Default::default();
        let trickle_at = Micros::MAX;
        Self { strike, split, me, step: None, has_sealed: false, heard, held, trickle_at }
    }

    pub fn is_gagged(&self) -> bool {
        self.has_sealed && self.me == self.strike.victim
    }

    fn is_favoured(&self, attempt: u32) -> bool {
        match self.split.favoured {
            Some(share) => self.strike.draw(("favoured", self.me, attempt)) < share,
            None => self.strike.circle.contains(&self.me),
        }
    }

    /// Whether a frame with these claims on the round must wait.
    fn must_wait(&self, from: PeerIx, claims: &[Claim]) -> bool {
        let Some(last) = claims.iter().map(step_of).max() else { return false };
        let Some(mine) = self.step else {
            let is_early = self.strike.draw(("early", self.me)) < self.split.early;
            return last.1 > 0 || !is_early;
        };
        let is_harmless = |claim: &Claim| {
            claim.step == 0
                || claim.value.is_none()
                || claim.attempt >= self.split.attempts
                || (claim.seals && from != self.strike.victim)
                || (claim.step == 1 && self.is_favoured(claim.attempt))
                // An old vote is held if it comes alone, but does not hold up a newer one.
                || step_of(claim) < mine.min(last)
                || self.heard.get(&(from, claim.value)) == Some(&step_of(claim))
        };
        self.me != self.strike.victim && !self.has_sealed && !claims.iter().all(is_harmless)
    }

    /// Judges a frame that has arrived. Returns whether it is kept back.
    pub fn holds(&mut self, now: Micros, from: PeerIx, claims: &[Claim], frame: &Bytes) -> bool {
        let claims: Vec<_> =
            claims.iter().copied().filter(|claim| claim.round == self.strike.round).collect();
        let Some(last) = claims.iter().max_by_key(|claim| step_of(claim)) else { return false };
        let waits = self.must_wait(from, &claims);
        if waits {
            self.held.insert((from, step_of(last), last.value), (claims, frame.clone()));
        } else if self.note(from, &claims) {
            self.trickle_at = now + self.patience();
        }
        waits
    }

    /// Notes the votes that the receiver is given. Returns whether one of its step is new.
    fn note(&mut self, from: PeerIx, claims: &[Claim]) -> bool {
        let vote = claims.iter().find(|claim| Some(step_of(claim)) == self.step);
        vote.is_some_and(|vote| self.heard.insert((from, vote.value), step_of(vote)).is_none())
    }

    /// Follows what the receiver itself says. Returns the frames that need wait no longer.
    pub fn follow(
        &mut self,
        now: Micros,
        said: impl Iterator<Item = Claim>,
    ) -> Vec<(PeerIx, Bytes)> {
        let before = (self.step, self.has_sealed);
        for vote in said.filter(|claim| claim.round == self.strike.round && claim.step > 0) {
            self.step = self.step.max(Some(step_of(&vote)));
            self.has_sealed |= vote.seals;
        }
        if before == (self.step, self.has_sealed) {
            return Vec::new();
        }
        self.heard.clear();
        self.trickle_at = now + self.patience();
        let mut freed = Vec::new();
        for (key @ (from, ..), (claims, frame)) in std::mem::take(&mut self.held) {
            if self.must_wait(from, &claims) {
                self.held.insert(key, (claims, frame));
            } else {
                self.note(from, &claims);
                freed.push((from, frame));
            }
        }
        freed
    }

    pub fn due(&self) -> Micros {
        self.trickle_at
    }

    /// Gives a receiver that is stuck one more vote of its step.
    pub fn trickle(&mut self, now: Micros) -> Option<(PeerIx, Bytes)> {
        self.trickle_at = now + self.pause();
        let votes = self.held.iter().filter_map(|(&key @ (from, last, _), (claims, _))| {
            let vote = claims.iter().find(|claim| Some(step_of(claim)) == self.step)?;
            let backers = self.heard.keys().filter(|(_, value)| *value == vote.value).count();
            // Later votes for a set come along with it, so those with none go first.
            let says_more =
                claims.iter().any(|it| step_of(it) > step_of(vote) && it.value.is_some());
            (!self.heard.contains_key(&(from, vote.value)))
                .then_some((says_more, backers, last, key))
        });
        let (.., key @ (from, ..)) = votes.min()?;
        let (claims, frame) = self.held.remove(&key)?;
        self.note(from, &claims);
        Some((from, frame))
    }

    pub fn into_held(self) -> impl Iterator<Item = (PeerIx, Bytes)> {
        self.held.into_iter().map(|((from, ..), (_, frame))| (from, frame))
    }

    fn patience(&self) -> Micros {
        self.pause() * if matches!(self.step, Some((_, 1))) { PATIENCE / 8 } else { PATIENCE }
    }

    fn pause(&self) -> Micros {
        micros(self.split.pause_ms / 1e3)
    }
}
