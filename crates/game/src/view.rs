//! One state of a game, as a screen reads it.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use murmuration_chain::types::{Position, Topic};
use murmuration_client::Bookmark;
use murmuration_module::{Manifest, Module, ModuleId, State};

use crate::replica::Replica;
use crate::{Cursor, News};

/// A game at one moment. A clone is a few pointers.
#[derive(Clone, Debug, Default)]
pub struct View {
    pub(crate) replica: Option<Arc<Replica>>,
    /// The same as `position` left it, if timers have fired since.
    pub(crate) before_timers: Option<Arc<Replica>>,
    pub(crate) module: Option<Module>,
    pub(crate) position: Position,
    pub(crate) rescued_at: Position,
    pub(crate) time: Duration,
    pub(crate) is_level: bool,
}

impl View {
    /// The final state. It is empty until the first [`News::Loaded`].
    pub fn state(&self) -> &State {
        static EMPTY: LazyLock<State> = LazyLock::new(State::default);
        self.replica.as_ref().map_or(&EMPTY, |it| &it.state)
    }

    /// The last position that it includes.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The position of the owner's last activation that took effect at an earlier one, or zero.
    pub fn rescued_at(&self) -> Position {
        self.rescued_at
    }

    /// The world's time, as far as it has got.
    pub fn time(&self) -> Duration {
        self.time
    }

    /// Whether it is no older than any state that its peer has had before, unless a recovery has given that up.
    #[doc(hidden)]
    pub fn is_level(&self) -> bool {
        self.is_level
    }

    /// The hash of the state, the timers and all else that peers agree on, as its position left them. It is the same at
    /// every peer.
    pub fn hash(&self) -> [u8; 32] {
        self.before_timers.as_ref().map_or_else(|| self.current_hash(), |it| it.hash())
    }

    /// The same, with the timers that have fired since that position, as [`state`](Self::state) has them.
    pub fn current_hash(&self) -> [u8; 32] {
        self.replica.as_ref().map_or([0; 32], |it| it.hash())
    }

    /// That of the last of the world's news that it includes.
    pub fn cursor(&self) -> Cursor {
        self.replica.as_ref().map(|it| it.head.cursor).unwrap_or_default()
    }

    /// If this is the view of a [`News::Loaded`], all news after the result will follow.
    #[doc(hidden)]
    pub fn start_of(&self, news: &News) -> Cursor {
        // The news of the world's beginning is yet to come.
        if *news == News::Loaded(Position(0)) { Cursor::default() } else { self.cursor() }
    }

    /// Whether a cursor names news that this game has not had and never will, after a rescue or a recovery. That means
    /// something only once the game has caught up. `is_given_up` has the peer's word on a place.
    pub fn will_never_reach(
        &self,
        cursor: Cursor,
        is_given_up: impl FnOnce(Bookmark) -> bool,
    ) -> bool {
        let Some(head) = self.replica.as_ref().map(|it| &it.head).filter(|it| it.cursor < cursor)
        else {
            return false;
        };
        cursor.count == head.cursor.count
            || cursor.position() < head.position
            || cursor.place().is_some_and(|it| it.history < head.history || is_given_up(it))
    }

    /// The topic that it is the game of, if the game has topics.
    pub fn topic(&self) -> Option<&Topic> {
        self.replica.as_ref()?.topic.as_ref()
    }

    /// The module that it is played by.
    pub fn module(&self) -> Option<ModuleId> {
        self.replica.as_ref().map(|it| it.module())
    }

    /// What that module says of itself.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.module.as_ref().map(Module::manifest)
    }
}
