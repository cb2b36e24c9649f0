//! What simulations, fuzzers and tests may do to a peer, and a player's program never does.
//!
//! This crate turns on the core's `lab` feature, which opens the peer's private state and adds no code.
//!
//! - [`Hooks`] shows a peer's state, and makes it do what only a modified client would.
//! - [`genesis`] and the other functions make records for logs.
//! - [`Insecure`] and [`Cancelling`] are other ways to sign votes.

use std::sync::Arc;

use murmuration_core::internals::Scheme;
use murmuration_core::{Key, Shared};

mod peer;
mod records;
mod schemes;

pub use self::peer::{ClockJump, Hooks, Inspection};
pub use self::records::{Founder, block_of, genesis, moved_to, name_of, note_holding, superseded};
pub use self::schemes::{Cancelling, Insecure, cancelling_pair};

/// The key argument of a call that may be a retry.
pub fn keyed(key: &(impl AsRef<[u8]> + ?Sized)) -> Option<Key<'_>> {
    Some(Key { bytes: key.as_ref(), is_new: false })
}

/// The setting for a peer that signs votes in this way, and has no memo.
pub fn signing_with(scheme: Scheme) -> Shared {
    Shared(Arc::new(scheme))
}
