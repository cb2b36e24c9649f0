//! What a game's snapshots have in common with those of native rules.

use bytes::Bytes;
use murmuration_chain::topics::Sections;
use murmuration_chain::types::{Position, Topic};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    pub position: Position,
    /// That position's time.
    pub time_ms: u64,
    /// The position of the last activation that took effect at an earlier one. Games may differ in what they had
    /// before it, so they take no snapshot until there, and compare none.
    pub rescued_at: Position,
}

/// A snapshot's part for each topic, or else the whole.
pub(crate) fn sections_of(snapshot: &Bytes) -> Vec<(Option<Topic>, Bytes)> {
    let Sections { topics, rest } = Sections::split(snapshot);
    let rest = topics.is_empty().then_some((None, rest));
    topics.into_iter().map(|(topic, it)| (Some(topic), it)).chain(rest).collect()
}
