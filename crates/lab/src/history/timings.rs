//! The peers' own measurements of the stages of each round, added up.

use std::collections::BTreeMap;

use murmuration_core::{Stages, Wait};
use serde::{Deserialize, Serialize};

use crate::schedule::PeerIx;

/// Rounds, by what they waited for.
pub type Waits = BTreeMap<Wait, u64>;

/// What the peers measured under load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timings {
    /// That of all peers.
    pub stages: Stages,
    /// Each peer's slow rounds.
    pub by_peer: BTreeMap<PeerIx, Waits>,
    /// The slow rounds that ended in each second of the load.
    pub by_second: BTreeMap<u32, Waits>,
}

/// Counts, in maps of any depth.
pub trait Counts: Default + PartialEq {
    /// Adds others to these.
    fn add(&mut self, other: &Self);
    /// What has been counted since these were `earlier`.
    fn since(&self, earlier: &Self) -> Self;
}

impl Counts for u64 {
    fn add(&mut self, other: &Self) {
        *self += other;
    }

    fn since(&self, earlier: &Self) -> Self {
        self.saturating_sub(*earlier)
    }
}

impl<K: Ord + Copy, V: Counts> Counts for BTreeMap<K, V> {
    fn add(&mut self, other: &Self) {
        other.iter().for_each(|(&key, counts)| self.entry(key).or_default().add(counts));
    }

    fn since(&self, earlier: &Self) -> Self {
        let none = V::default();
        let new = self.iter().map(|(&key, it)| (key, it.since(earlier.get(&key).unwrap_or(&none))));
        new.filter(|(_, it)| *it != none).collect()
    }
}

impl Counts for Stages {
    fn add(&mut self, other: &Self) {
        self.times_ms.add(&other.times_ms);
        self.waits.add(&other.waits);
        self.states.add(&other.states);
        self.prevotes.add(&other.prevotes);
    }

    fn since(&self, earlier: &Self) -> Self {
        Self {
            times_ms: self.times_ms.since(&earlier.times_ms),
            waits: self.waits.since(&earlier.waits),
            states: self.states.since(&earlier.states),
            prevotes: self.prevotes.since(&earlier.prevotes),
        }
    }
}

impl Timings {
    /// Takes what a peer has measured in one second of the load.
    pub(super) fn record(&mut self, peer: PeerIx, second: u32, stages: &Stages) {
        self.stages.add(stages);
        for (&wait, count) in stages.waits.values().flatten().filter(|it| *it.0 != Wait::Nothing) {
            *self.by_peer.entry(peer).or_default().entry(wait).or_default() += count;
            *self.by_second.entry(second).or_default().entry(wait).or_default() += count;
        }
    }

    /// Takes another machine's.
    pub(super) fn merge(&mut self, other: &Self) {
        self.stages.add(&other.stages);
        self.by_peer.add(&other.by_peer);
        self.by_second.add(&other.by_second);
    }
}
