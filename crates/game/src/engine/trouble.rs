//! What stops the engine's reading of events, and what a game is lent meanwhile.

use crate::GameError;
use crate::library::Halt;

pub(super) enum Trouble {
    Halt(Halt),
    Ended(GameError),
}

impl From<Halt> for Trouble {
    fn from(halt: Halt) -> Self {
        Self::Halt(halt)
    }
}

impl From<GameError> for Trouble {
    fn from(error: GameError) -> Self {
        Self::Ended(error)
    }
}

/// The engine's [`Stage`](crate::replica::Stage), beside borrows of its other fields.
macro_rules! stage {
    ($engine:ident) => {
        &mut $crate::replica::Stage {
            world: &$engine.desk.player.world,
            recoveries: &$engine.recoveries,
            topic: $engine.topic.as_ref(),
            library: &mut $engine.library,
            notes: &mut $engine.notes,
        }
    };
}

pub(super) use stage;
