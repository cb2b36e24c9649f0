//! All that the layer asks of a game, in any language.

use std::ops::RangeInclusive;

use bytes::Bytes;

use crate::{Context, GameError};

/// A [`Context`] whose timers are JSON.
pub(crate) type Occasion = Context<Bytes>;

/// Which rule to run.
#[derive(Clone, Debug)]
pub enum Call {
    Start,
    /// Bytes from any peer, which should be a move's JSON.
    Move(Bytes),
    Timer(Bytes),
    Joined,
    Left,
    /// Turns the state into that of the next version.
    Migrate,
}

/// Why a rule changed nothing.
#[derive(Debug)]
pub enum Refusal {
    Illegal(String),
    Malformed,
    /// The rule threw. These words may differ between machines, so they are never stored.
    Failed(String),
}

/// A game's final state, and a second one for guesses.
pub(crate) trait Host {
    fn versions(&self) -> RangeInclusive<u32>;

    /// Has `load`, `save` and `run` use the state of the topic with this place among the game's, or else the player's own.
    fn turn_to(&mut self, _place: Option<usize>) {
        unreachable!("only a game in a shell has topics")
    }

    /// Replaces the state with a saved one, or with a new one.
    fn load(&mut self, version: u32, saved: Option<&[u8]>) -> Result<(), GameError>;

    fn save(&mut self) -> Result<Vec<u8>, GameError>;

    /// Saves the state at a position where every game does.
    fn snapshot(&mut self) -> Result<Result<Vec<u8>, Unsavable>, GameError> {
        self.save().map(Ok)
    }

    /// Runs a rule on the final state. After a refusal, the state is as it was.
    fn run(&mut self, at: &mut Occasion, call: &Call) -> Result<Option<Refusal>, GameError>;

    /// Makes the second state equal to the final one, which is of this version.
    fn rebase(&mut self, version: u32) -> Result<(), GameError>;

    /// Whether a rebase costs only as much as the rules since the last one. It is then best done in every frame.
    fn follows_cheaply(&self) -> bool {
        false
    }

    /// Runs a rule on the second state, which has been rebased since the final one last changed.
    fn guess(&mut self, at: &mut Occasion, call: &Call) -> Result<Option<Refusal>, GameError>;
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Illegal(words) | Self::Failed(words) => words,
            Self::Malformed => "that is not a move of this game",
        })
    }
}

/// A state that no snapshot would give back. Every game finds that alike, and goes on without one.
pub(crate) struct Unsavable {
    pub why: String,
    /// Only their length counts. It decides when the next try is due.
    pub bytes: Vec<u8>,
}
