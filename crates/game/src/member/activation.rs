//! What the owner's session patches a world with.

use bytes::Bytes;

/// What the owner activates.
#[derive(Clone, Debug, Default)]
pub struct Activation {
    /// The module's file.
    pub module: Bytes,
    /// For a game that is stuck. The module takes effect where it stuck, and every game plays all later moves on it.
    pub rescue: bool,
}
