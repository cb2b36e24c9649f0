//! Plays a game's module in a made-up world, with no network.

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types as chain;
use murmuration_module::Module;
use murmuration_rules::{PeerId, Versions};

use crate::{GameError, News, Outcome, Played, Step, run_script};

/// What happens in a made-up world.
pub struct Script<G>(Vec<Step>, PhantomData<G>);

/// How a script has ended.
#[derive(Debug)]
pub struct Checked<G> {
    /// The last state.
    pub state: G,
    /// What became of each move.
    pub outcomes: Vec<Outcome>,
    /// All the news on the way.
    pub news: Vec<News>,
    /// A hash of every state on the way. Pin it in a test, to notice when the rules change.
    pub digest: String,
}

/// A made-up player's key.
pub fn player(name: &str) -> PeerId {
    PeerId(blake3::hash(name.as_bytes()).into())
}

impl<G> Default for Script<G> {
    fn default() -> Self {
        Self(Vec::new(), PhantomData)
    }
}

impl<G: Versions> Script<G> {
    /// A player makes a move.
    ///
    /// # Panics
    /// If JSON would not give the move back.
    pub fn play(self, PeerId(key): PeerId, action: &G::Move) -> Self {
        let json = G::move_as_json(action).expect("a move has JSON");
        self.then(Step::Play(chain::PeerId(key), json.into()))
    }

    /// A player joins.
    pub fn join(self, PeerId(key): PeerId) -> Self {
        self.then(Step::Join(chain::PeerId(key)))
    }

    /// A player leaves.
    pub fn leave(self, PeerId(key): PeerId) -> Self {
        self.then(Step::Leave(chain::PeerId(key)))
    }

    /// A player commits to a value in an open showdown, and will reveal it.
    pub fn commit(self, PeerId(key): PeerId, name: &str, value: &[u8]) -> Self {
        self.then(Step::Commit(chain::PeerId(key), name.into(), Bytes::copy_from_slice(value)))
    }

    /// World time passes.
    pub fn wait(self, time: Duration) -> Self {
        self.then(Step::Wait(time))
    }

    /// The owner activates another module.
    pub fn activate(self, module: &[u8]) -> Self {
        self.then(Step::Activate(Bytes::copy_from_slice(module)))
    }

    fn then(mut self, step: Step) -> Self {
        self.0.push(step);
        self
    }

    /// Plays it in a world that begins with this module, exactly as peers would. It fails if the game cannot start
    /// or migrate.
    pub fn run(&self, module: &[u8]) -> Result<Checked<G>, GameError> {
        let Played { view, outcomes, news, digest } =
            run_script(Module::load, module, None, &self.0)?;
        Ok(Checked { state: view.typed()?, outcomes, news, digest })
    }
}
