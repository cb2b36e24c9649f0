//! Those that a peer keeps calling however long they have been silent: former members, and members while its world holds.
//!
//! One that is started to recover the world knows nobody who joined after it went. It must hear from such a survivor
//! before its roll calls are over, and [the usual pauses](crate::net::backoff) soon outlast those.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use murmuration_core::{Contact, PeerId};

use super::Links;
use crate::net::path::{Far, Path};

/// A recovery takes two roll calls of 2 s.
const PAUSE: Duration = Duration::from_secs(1);

/// When each was last knocked at, directly and through a relay.
#[derive(Default)]
pub(super) struct Awaited(HashMap<PeerId, [Option<Instant>; 2]>);

impl Awaited {
    /// Whether a knock may be sent now. If so, it is counted.
    pub fn allows(&mut self, now: Instant, far: Far, path: Path) -> bool {
        let Far::Peer(peer) = far else { return false };
        let Some(knocks) = self.0.get_mut(&peer) else { return false };
        let last = &mut knocks[usize::from(path.is_relayed())];
        last.is_none_or(|then| then + PAUSE <= now).then(|| *last = Some(now)).is_some()
    }
}

impl Links {
    pub fn keep_calling(&mut self, peers: &[Contact]) {
        self.awaited.0.retain(|&id, _| peers.iter().any(|it| it.id == id));
        peers.iter().for_each(|it| _ = self.awaited.0.entry(it.id).or_default());
    }
}
