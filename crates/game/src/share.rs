//! A topic's share of the work that a world's members do. Journal 7400 has the alternatives.
//!
//! A client of one topic sees no other, so no topic can use what another leaves. Each has an equal share of every rate
//! and every burst, and so of the steps that one rule may take. A busy topic gets by because each event brings the
//! steps for a usual rule, and the ledger bounds the events of all topics together.

use murmuration_chain::types::Topic;
use murmuration_chain::types::codec::prefix;
use murmuration_module::{Limits, Manifest};
use serde::{Deserialize, Serialize};

/// The activation of all a game's topics must fit in what a peer may publish at once.
pub(crate) const MAX_TOPICS: u64 = 1024;
/// The topics share the steps of so many whole rules.
const WHOLE_RULES: u64 = 4;
/// A usual rule with the layer's work around it.
const EVENT_STEPS: u64 = 160_000;
const MOST_LOOSE: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub(crate) enum Share {
    /// That of one among so many topics. A game with none has it all.
    Equal(u64),
    /// Under ABI 1, up to 16 topics share the rates, and nothing else is shared. Stored games must replay as they ran.
    Loose(u64),
}

impl From<Share> for u64 {
    fn from(share: Share) -> Self {
        match share {
            Share::Equal(parts @ 1) | Share::Loose(parts) => parts,
            Share::Equal(parts) => MOST_LOOSE + parts,
        }
    }
}

impl TryFrom<u64> for Share {
    type Error = &'static str;

    fn try_from(code: u64) -> Result<Self, Self::Error> {
        match (code, code.saturating_sub(MOST_LOOSE)) {
            (1, _) => Ok(Self::Equal(1)),
            (2..=MOST_LOOSE, _) => Ok(Self::Loose(code)),
            (_, parts @ 2..=MAX_TOPICS) => Ok(Self::Equal(parts)),
            _ => Err("no topic has that share"),
        }
    }
}

impl Share {
    pub fn of(manifest: &Manifest) -> Self {
        match manifest.topics.len() as u64 {
            topics @ 2.. if manifest.abi == 1 => Self::Loose(topics.min(MOST_LOOSE)),
            topics => Self::Equal(topics.max(1)),
        }
    }

    /// How many topics share each rate.
    pub fn of_rates(self) -> u64 {
        let (Self::Equal(parts) | Self::Loose(parts)) = self;
        parts
    }

    /// How many topics share each burst.
    pub fn of_bursts(self) -> u64 {
        if let Self::Equal(parts) = self { parts } else { 1 }
    }

    /// The steps that each event brings to its topic.
    pub fn event_steps(self) -> u64 {
        if self.of_bursts() > 1 { EVENT_STEPS } else { 0 }
    }

    /// What one rule may use.
    pub fn limits(self) -> Limits {
        let steps = Limits::RULE.steps * WHOLE_RULES / self.of_bursts().max(WHOLE_RULES);
        Limits { steps, growing_steps: steps / 2, ..Limits::RULE }
    }

    /// When a topic may next begin work that cannot be divided. The world begins it once in `each_ms`, and in about
    /// `at_once` topics at the same time. If there are more, they take turns in an order that follows from their names.
    pub fn turn_ms(
        self,
        topic: Option<&Topic>,
        (each_ms, at_once): (u64, u64),
        now_ms: u64,
    ) -> u64 {
        let Some(topic) = topic.filter(|_| self.of_bursts() > at_once) else { return now_ms };
        let period_ms = each_ms * self.of_bursts();
        let name =
            u64::from_le_bytes(prefix(blake3::hash(topic.to_string().as_bytes()).as_bytes()));
        let since_ms = (now_ms % period_ms + name % period_ms) % period_ms;
        if since_ms < each_ms * at_once {
            now_ms
        } else {
            now_ms.saturating_add(period_ms - since_ms)
        }
    }
}
