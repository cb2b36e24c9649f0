//! A game in Rust, on a peer.

use std::time::{Duration, Instant};

use murmuration::{Node, OwnerKey, Position};

use crate::engine::{Engine, SLICE};
use crate::host::Host;
use crate::native::Native;
use crate::{GameError, MoveId, News, Versions};

/// One player's copy of a game.
///
/// The state changes only within [`update`](Self::update) and the calls for the next news, so keep making one
/// of those. After an error from them the session has ended, and gives that error again.
pub struct Session<G> {
    engine: Engine,
    host: Native<G>,
}

impl<G: Versions> Session<G> {
    /// The game on this peer. It goes on from its last snapshot, and sends what is left in its outbox.
    pub fn new(node: Node) -> Result<Self, GameError> {
        let mut host = Native::new(*G::ALL.start(), None)?;
        // A state that cannot be stored should fail now, and not at the first snapshot.
        host.save()?;
        Ok(Self { engine: Engine::new(node, None, Vec::new())?, host })
    }

    /// The final state, which is the same at every peer that has reached this [position](Self::position).
    pub fn state(&self) -> &G {
        &self.host.state
    }

    /// The state with the moves that are on their way, to draw. While there are some, this clones the state
    /// once for each time that it finds it changed.
    pub fn predicted(&mut self) -> &G {
        match (self.engine.predict(&mut self.host), &self.host.guessed) {
            (Ok(true), Some((guessed, _))) => guessed,
            _ => &self.host.state,
        }
    }

    /// Whether to predict other players' moves too, from when they arrive, and give [`News::Tentative`].
    ///
    /// That shows them in well under half of the time. It is off at first, because each such move is then run
    /// once for every round that it waits, and can be withdrawn. Turn it on if players watch each other move.
    /// See `journal/1302-tentative-moves.md`.
    pub fn show_tentative(&mut self, is_wanted: bool) {
        self.engine.show_tentative(is_wanted);
    }

    /// Puts a move in the outbox, and waits only for the disk. It will have exactly one turn, after this
    /// player's earlier moves, and [`News::Settled`] then says whether the rules took it.
    pub fn play(&mut self, action: &G::Move) -> Result<MoveId, GameError> {
        self.engine.play(G::move_as_json(action).map_err(GameError::BadRequest)?.into())
    }

    /// Commits this player to a secret `value` in the open [showdown](crate::Context::showdown) of that name.
    pub fn commit(&mut self, name: &str, value: &[u8]) -> Result<(), GameError> {
        self.engine.commit(name, value)
    }

    /// Has the whole world play by this game's newest rules, from one position on. It is settled as a move is.
    /// Games that lack those rules end there, with [`GameError::NeedsUpdate`].
    pub fn activate(&mut self, owner: &OwnerKey) -> Result<MoveId, GameError> {
        self.engine.activate(&mut self.host, owner)
    }

    /// Applies what has come, for a few milliseconds at most, and returns the news. Call it once a frame.
    pub fn update(&mut self) -> Result<Vec<News>, GameError> {
        self.engine.update(&mut self.host)
    }

    /// Waits for the next news. Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<News, GameError> {
        loop {
            let seen = self.engine.signal.count();
            match self.step()? {
                Some(news) => return Ok(news),
                None => self.engine.signal.changed(seen).await,
            }
        }
    }

    /// Blocks this thread until the next news, or for `timeout`.
    pub fn next_timeout(&mut self, timeout: Duration) -> Result<Option<News>, GameError> {
        let start = Instant::now();
        loop {
            let seen = self.engine.signal.count();
            match (self.step()?, timeout.checked_sub(start.elapsed())) {
                (None, Some(left)) => {
                    self.engine.signal.wait(seen, left.min(Duration::from_secs(3600)))
                }
                (news, _) => return Ok(news),
            }
        }
    }

    fn step(&mut self) -> Result<Option<News>, GameError> {
        self.engine.player.acknowledge();
        self.engine.step(&mut self.host, Instant::now() + SLICE)
    }

    /// The peer. After the owner's recovery, the session may have repaired it and started it again, so ask
    /// each time, and keep no older handle.
    pub fn node(&self) -> &Node {
        &self.engine.node
    }

    /// This player's [account](crate::Context::account).
    pub fn account(&self) -> &str {
        &self.engine.player.account
    }

    /// The last position that the state includes.
    pub fn position(&self) -> Position {
        self.engine.position()
    }

    /// The world's time, as far as the state has got.
    pub fn time(&self) -> Duration {
        self.engine.time()
    }

    /// Whether the state has caught up with the world, and moves are being sent.
    pub fn is_ready(&self) -> bool {
        self.engine.is_ready()
    }

    /// How many moves are in the outbox.
    pub fn unsettled(&self) -> usize {
        self.engine.unsettled()
    }
}
