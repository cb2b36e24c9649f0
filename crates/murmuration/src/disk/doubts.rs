//! The file `stream`.

use murmuration_core::{HistoryId, Position};
use serde::{Deserialize, Serialize};

/// Why a position may have had other events, as far as that outlasts the log. This is the file `stream`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// Only release 97098353 gave this a meaning.
    pub unused: Option<HistoryId>,
    /// The first position after which some recovery went on. Nobody passes on a recovery that a later one
    /// has overruled, so a new log would not hear of it again. Then the last position that a repair dropped.
    pub forked: Option<(Position, Position)>,
    /// The log ended here when its player vouched for it. If it was a backup, a game may have read other
    /// events at any position, since an earlier backup may have run on too.
    pub trusted_at: Option<Position>,
}

impl Doubts {
    /// The last position that surely stands, of those up to one that this folder has handed out.
    pub fn standing(&self, position: Position) -> Position {
        self.forked.filter(|it| position <= it.1).map_or(position, |it| position.min(it.0))
    }

    /// A recovery went on after `branch`, and a repair has dropped the later positions up to `dropped`.
    pub fn note_fork(&mut self, branch: Position, dropped: Position) {
        let (first, last) = self.forked.unwrap_or((branch, dropped));
        self.forked = Some((first.min(branch), last.max(dropped)));
    }
}
