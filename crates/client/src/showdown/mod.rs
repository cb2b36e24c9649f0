//! Commit and reveal: the terms, the events and the result, which members and clients work out alike.

mod tally;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::{PeerId, Position};
use serde::{Deserialize, Serialize};

pub use self::tally::{Stake, Tally};

/// The largest value that a player can commit to.
pub const MAX_SHOWDOWN_VALUE_BYTES: usize = 1000;
/// The payloads of a showdown's own events start with this. A game skips them, as it does any event that
/// is not a move. The first byte occurs in no UTF-8 text.
pub const SHOWDOWN_PREFIX: &[u8] = b"\xffshowdown";

/// The terms of one commit and reveal. Every copy of the game must derive the same from its state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Showdown {
    /// Tells it from others with the same terms.
    pub name: String,
    /// The position that opened it. Only what follows counts.
    pub after: Position,
    /// A commitment counts if its world time is before this.
    pub commit_by: Duration,
    /// A key counts if its world time is before this. The game applies the result at this time.
    pub reveal_by: Duration,
    /// Who may take part. If it is empty, any member may.
    pub players: BTreeSet<PeerId>,
}

impl Showdown {
    /// Whether a player can take part on these terms with this value.
    pub fn check(&self, value: Option<&[u8]>) -> Result<(), BadTerms> {
        if value.is_some_and(|value| value.len() > MAX_SHOWDOWN_VALUE_BYTES) {
            return Err(BadTerms::TooLarge);
        }
        (self.commit_by < self.reveal_by).then_some(()).ok_or(BadTerms::NoTimeToReveal)
    }
}

/// The result of a showdown, which is the same at every peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revealed {
    /// What each player committed to and revealed in time.
    pub values: BTreeMap<PeerId, Bytes>,
    /// Those who committed and did not reveal. They may have seen the others' values first, so the
    /// game should make this no better than losing.
    pub withheld: BTreeSet<PeerId>,
    /// Random bytes that nobody knew while commitments were open, if one of `values` is an honest
    /// player's. There are none if nobody revealed.
    pub seed: Option<[u8; 32]>,
}

impl Revealed {
    /// A die's face from 1 to `sides`: the seed as a big-endian number, modulo `sides`, plus one.
    ///
    /// # Panics
    /// If `sides` is zero.
    pub fn roll(&self, sides: u32) -> Option<u32> {
        let step = |rest: u64, &byte: &u8| (rest << 8 | u64::from(byte)) % u64::from(sides);
        Some(self.seed?.iter().fold(0, step) as u32 + 1)
    }
}

/// Why a player cannot take part in a showdown.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum BadTerms {
    /// The value is over the limit. Nothing was published.
    #[error("a showdown's value holds at most {MAX_SHOWDOWN_VALUE_BYTES} bytes")]
    TooLarge,
    /// The terms leave no time to reveal. Nothing was published.
    #[error("a showdown's time to reveal by must be later than its time to commit by")]
    NoTimeToReveal,
}
