//! The tentative stream as JSON. `docs/openapi.yaml` describes it.

use murmuration::{Tentative, TentativeStream};
use serde::{Deserialize, Serialize};

use crate::Payload;

/// A batch holds at most this many items.
const BATCH_ITEMS: usize = 256;

/// One item of a tentative stream. No type of it is also that of an event, so the two cannot be confused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum TentativeItem {
    /// This event will most likely be delivered.
    Likely {
        /// The name that it would have.
        id: String,
        /// Its logical time.
        timestamp: u64,
        /// The peer that published it.
        broadcaster: String,
        /// The game's own bytes.
        payload: Payload,
    },
    /// The guess was right, and the event is now in the real stream.
    Confirmed {
        /// The event.
        id: String,
        /// Its place there.
        position: u64,
    },
    /// Forget the guess.
    Withdrawn {
        /// The event.
        id: String,
    },
    /// The peer is there, and has had nothing to say. A client also reads a newer peer's items as this.
    #[serde(other)]
    Heartbeat,
}

impl TentativeItem {
    /// Waits for the next item, and takes those that are ready with it. `None` once the stream has ended.
    /// Nothing is lost if the future is dropped.
    pub async fn next_batch(stream: &mut TentativeStream) -> Option<Vec<Self>> {
        let first = stream.next().await?;
        let ready = std::iter::from_fn(|| stream.try_next());
        Some([first].into_iter().chain(ready).take(BATCH_ITEMS).map(Self::from).collect())
    }
}

impl From<Tentative> for TentativeItem {
    fn from(item: Tentative) -> Self {
        match item {
            Tentative::Likely { id, payload } => Self::Likely {
                id: id.to_string(),
                timestamp: id.timestamp.0,
                broadcaster: id.broadcaster.to_string(),
                payload: Payload(payload),
            },
            Tentative::Confirmed { id, position } => {
                Self::Confirmed { id: id.to_string(), position: position.0 }
            }
            Tentative::Withdrawn { id } => Self::Withdrawn { id: id.to_string() },
        }
    }
}
