//! A peer's changes of state, as events.

use tokio::sync::watch;

use crate::{Cause, Node, Phase};

/// The present state of a peer, and then each change. A reader that is slow gets only the latest.
pub struct States {
    source: watch::Receiver<(Phase, Cause)>,
    last: Option<(Phase, Cause)>,
}

impl States {
    /// The new state, if there is one. Never blocks, so it suits a frame loop.
    pub fn try_next(&mut self) -> Option<(Phase, Cause)> {
        let state = *self.source.borrow_and_update();
        (self.last.replace(state) != Some(state)).then_some(state)
    }

    /// Waits for a new state. After [`Phase::Stopped`] there is none. Nothing is lost if the future is
    /// dropped.
    pub async fn next(&mut self) -> Option<(Phase, Cause)> {
        loop {
            if let Some(state) = self.try_next() {
                return Some(state);
            }
            self.last.filter(|&(phase, _)| phase != Phase::Stopped)?;
            self.source.changed().await.ok()?;
        }
    }
}

impl Node {
    /// Follows what the peer is doing, and why. Unlike its stream, this differs from peer to peer, so
    /// show it to the player and keep it out of the game's rules.
    pub fn states(&self) -> States {
        States { source: self.state.phase.subscribe(), last: None }
    }
}
