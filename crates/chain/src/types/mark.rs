//! The name of a point in a history.

use serde::{Deserialize, Serialize};

use crate::types::codec::{Hash, text_form};
use crate::types::units::Round;

/// A hash that only one history has at some round. In a ticket it is the name of the trustees that the round drew.
/// Otherwise it is the round's chain, or at a checkpoint the checkpoint's own hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The last round that it covers.
    pub round: Round,
    /// The hash.
    pub hash: Hash,
}

text_form!(Mark, "mark");
