//! What shows that a world plays by a module, and how far a peer has looked for that.
//!
//! `murmuration-game` has the layouts of an activation and of a session's snapshot.

use std::path::Path;
use std::time::Instant;

use bytes::Bytes;
use murmuration_chain::types::Signature;
use tokio::sync::{Mutex, watch};

use crate::disk::data_dir::has_module_game;
use crate::stream::feed::Cursor;
use crate::{FileError, Position, Sections, World};

/// An envelope with no turn, and the version that no game with native rules has.
const ACTIVATION_PREFIX: &[u8] = b"\xfe\x01\0\0\0\x01\xfe\xff\xff\xff\x0f";
const NO_NATIVE_VERSION: u32 = u32::MAX - 1;
const SNAPSHOT_PREFIX: &[u8] = b"murmuration rules 1\n";

pub(crate) struct ModuleSigns {
    /// There is none until the peer has looked.
    pub verdict: watch::Sender<Option<bool>>,
    pub search: Mutex<Option<Search>>,
}

/// What is known of a world that has shown no module.
#[derive(Clone, Copy, Default)]
pub(crate) struct Search {
    /// It has read the log up to here.
    pub cursor: Cursor,
    /// The end of the last gap in that, unless a snapshot covers it.
    pub unseen: Option<Position>,
    /// The newest snapshot that it has looked into.
    pub snapshot: Option<Position>,
    pub noted_at: Option<Instant>,
}

impl ModuleSigns {
    pub fn new(world: &World, data_dir: &Path) -> Result<Self, FileError> {
        let is_known = world.module().is_some() || has_module_game(data_dir)?;
        Ok(Self { verdict: watch::Sender::new(is_known.then_some(true)), search: Mutex::default() })
    }

    pub fn are_found(&self) -> bool {
        *self.verdict.borrow() == Some(true)
    }

    /// Nothing takes back a sign that was found.
    pub fn conclude(&self, has_module: bool) {
        self.verdict.send_if_modified(|it| {
            let before = *it;
            *it = before.max(Some(has_module));
            before != *it
        });
    }
}

/// The signature in a payload that looks like an activation.
pub(crate) fn activation_in(payload: &[u8]) -> Option<Signature> {
    postcard::from_bytes(payload.strip_prefix(ACTIVATION_PREFIX)?).ok()
}

/// Every activation has the owner's word that no other rules may go on.
pub(crate) fn is_owners(world: &World, signature: &Signature) -> bool {
    let words = [&b"murmuration activate rules"[..], &world.id(), &NO_NATIVE_VERSION.to_le_bytes()];
    world.owner.signed(&words.concat(), signature)
}

pub(crate) fn is_sessions_snapshot(snapshot: &Bytes) -> bool {
    let Sections { topics, rest } = Sections::split(snapshot);
    topics.into_iter().next().map_or(rest, |it| it.1).starts_with(SNAPSHOT_PREFIX)
}
