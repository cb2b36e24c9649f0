//! Starting before the checkpoint that a peer was given, to find its idempotency keys.
//!
//! A ticket or a note of the way back names a recent checkpoint. Witnesses advise a start that suits the asker's
//! keys, but that one was chosen for nobody. It names the earlier ones by their hashes, so the peer can believe those.

use crate::chain::ledger::Ledger;
use crate::sync::bootstrap::starts_for_keys;
use crate::types::{CheckpointId, HistoryId, PeerId, Round};

pub(super) struct Detour {
    given: CheckpointId,
    history: HistoryId,
    /// Those that are yet to be tried, the best first.
    starts: Vec<CheckpointId>,
}

impl Detour {
    /// The detour that a peer needs, if the `given` ledger has forgotten keys of its own from after its `head`.
    pub fn plan(given: &Ledger, me: PeerId, head: Option<Round>) -> Option<Self> {
        let starts = Vec::from_iter(starts_for_keys(given, me, head.map_or(Round(0), |it| it + 1)));
        let (history, given) = (given.history(), given.own_id()?);
        (!starts.is_empty()).then_some(Self { given, history, starts })
    }

    pub fn is_around(&self, id: CheckpointId) -> bool {
        self.given == id
    }

    /// The checkpoint to fetch in place of one that is `believed`.
    pub fn start(&self, believed: CheckpointId, head: Option<Round>) -> CheckpointId {
        let ahead = self.starts.iter().find(|it| Some(it.round) > head);
        ahead.copied().filter(|_| self.is_around(believed)).unwrap_or(believed)
    }

    /// Logs drop their oldest rounds first, so it halves the way that is left.
    pub fn on_unserved(&mut self, id: CheckpointId) {
        if let Some(index) = self.starts.iter().position(|&it| it == id) {
            self.starts.drain(..=index.midpoint(self.starts.len() - 1));
        }
    }

    /// Whether the replay has come to the given checkpoint's round by other rounds than that names.
    pub fn has_strayed(&self, own: &Ledger) -> bool {
        (own.head, own.history()) == (self.given.round, self.history)
            && own.own_id() != Some(self.given)
    }
}
