//! The ways to break a promise, and the count of each.

use std::collections::BTreeMap;

use serde::Serialize;

/// How many violations of each kind are described in the report.
const EXAMPLES: usize = 3;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Breach {
    /// A peer delivered an event after one with a later key. If no peer does, all agree on order.
    Order,
    /// A peer delivered an event twice, or one call became two events.
    AtMostOnce,
    /// An event that nobody broadcast, or whose payload or broadcaster was changed.
    OnlyIfBroadcast,
    /// A restarted peer delivered again what it had delivered before.
    Resume,
    /// A peer passed over an event that others delivered, and reported no gap.
    SilentSkip,
    /// The same, but it reported a `late` gap, which says that its world is intact.
    FalseLateGap,
    /// A peer's positions have a hole or go back.
    Positions,
    /// Two peers disagree on which event has which position.
    Split,
    /// Two different events have one ID.
    IdReused,
    /// An accepted event was delivered nowhere.
    AcceptedLost,
    /// A refused event was delivered.
    RefusedDelivered,
    /// A receipt names another ID or position than the event got.
    WrongReceipt,
    /// One publisher's events were delivered in another order than it published them.
    PublisherOrder,
    /// An event sorts before one that had been delivered when it was published.
    Causality,
    /// A peer that was healthy at the end of the calm still lacked events.
    NoProgress,
    /// A peer died or diverged with no injected cause.
    PeerFailed,
}

/// The violations found so far.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Violations {
    /// How many of each kind.
    #[serde(rename = "violations_by_kind")]
    pub counts: BTreeMap<Breach, u64>,
    /// The first few of each kind, in words.
    #[serde(rename = "violation_examples")]
    pub examples: BTreeMap<Breach, Vec<String>>,
}

impl Violations {
    pub(crate) fn add(&mut self, breach: Breach, count: u64, describe: impl FnOnce() -> String) {
        if count > 0 {
            *self.counts.entry(breach).or_default() += count;
            let examples = self.examples.entry(breach).or_default();
            if examples.len() < EXAMPLES {
                examples.push(describe());
            }
        }
    }
}
