//! One player's side of a game: what is the same on a member and on a client.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::{AccountProof, PeerId, Position, Post, Topic, World};
use murmuration_client::Delivery;

use crate::context::millis;
use crate::envelope::{Body, MAX_MOVE_BYTES};
use crate::host::Host;
use crate::outbox::{MAX_WAITING, Outbox};
use crate::prediction::{Prediction, Shown};
use crate::replica::{Opened, Replica};
use crate::{GameError, MoveId, News};

/// A run numbers its moves from the world's time in milliseconds, times this. No run makes moves faster, so
/// it starts past all earlier ones even if their outbox is lost.
const NUMBERS_PER_MS: u64 = 1 << 10;

pub(crate) struct Player {
    pub id: PeerId,
    pub account: String,
    pub replica: Replica,
    pub outbox: Outbox,
    pub prediction: Prediction,
}

impl Player {
    pub fn new(
        (world, topic): (&World, Option<Topic>),
        id: PeerId,
        proof: Option<AccountProof>,
        mut outbox: Outbox,
    ) -> Result<Self, GameError> {
        let name = proof.as_ref().and_then(|it| it.account_of(world, id));
        let account = name.map_or_else(|| id.to_string(), Into::into);
        proof.map(|it| outbox.push(Body::Account(it.into()))).transpose()?;
        Ok(Self {
            id,
            account,
            replica: Replica { topic, ..Replica::new(world.clone()) },
            outbox,
            prediction: Prediction::default(),
        })
    }

    pub fn position(&self) -> Position {
        self.replica.passed
    }

    /// An event in the player's topic.
    pub fn post(&self, payload: Bytes) -> Post {
        Post { topic: self.replica.topic.clone(), payload }
    }

    pub fn unsettled(&self) -> usize {
        self.outbox.moves.len()
    }

    pub fn play(&mut self, json: Bytes) -> Result<MoveId, GameError> {
        if json.len() > MAX_MOVE_BYTES {
            return Err(GameError::TooLarge);
        } else if self.unsettled() >= MAX_WAITING {
            return Err(GameError::OutboxFull);
        }
        self.outbox.push(Body::Move(json))
    }

    /// The open showdown of this name, if the player may commit to this value at this time.
    pub fn terms_for(&self, name: &str, value: &[u8], time: Duration) -> Result<Opened, GameError> {
        let (id, showdown) = self.replica.record.open_showdown(name, time)?;
        showdown.check(Some(value)).map_err(GameError::bad_request)?;
        if !showdown.players.is_empty() && !showdown.players.contains(&self.id) {
            return Err(GameError::BadRequest(format!(
                "this player is not in the showdown {name:?}"
            )));
        }
        Ok(self.replica.showdown(id).expect("it was just found"))
    }

    /// Brings the host's second state up to date. It returns false if the final state will do.
    pub fn predict<'a>(
        &mut self,
        host: &mut dyn Host,
        others: impl ExactSizeIterator<Item = Shown<'a>>,
        time: Duration,
    ) -> Result<bool, GameError> {
        let (present, has_state) =
            ((self.id, &*self.account, time), self.replica.record.version > 0);
        Ok(has_state
            && self.prediction.refresh(host, &self.replica, (&self.outbox, others), present)?)
    }

    /// Applies an item whose timers have fired. Returns the snapshot of its position, if one is due.
    pub fn apply(
        &mut self,
        host: &mut dyn Host,
        time_ms: u64,
        delivery: &Delivery,
    ) -> Result<Option<Bytes>, GameError> {
        let replica = &mut self.replica;
        replica.passed = match delivery {
            Delivery::Event(it) => it.position,
            Delivery::Presence(it) => it.position,
            Delivery::Time(_) | Delivery::Gap(_) => replica.passed,
        };
        match delivery {
            Delivery::Event(it) if replica.topic.is_none() || it.topic == replica.topic => {
                replica.event(host, time_ms, it)?
            }
            Delivery::Presence(it) if replica.topic.is_none() => {
                replica.presence(host, time_ms, *it)?
            }
            _ => return Ok(None),
        }
        self.prediction.expire();
        Ok(self.replica.snapshot.take())
    }

    /// Reports the moves that have had their turn.
    pub fn settle(&mut self) {
        if let Some(turns) = self.replica.record.players.get(&self.id) {
            self.outbox.settle(turns, &mut self.replica.news);
        }
    }

    /// Checks that the snapshot which was just loaded is of the position that it was offered for.
    pub fn check_loaded(&mut self, position: Position) -> Result<(), GameError> {
        self.prediction.expire();
        let other = || GameError::Broken("was given a snapshot of another position".into());
        (position == self.position()).then_some(()).ok_or_else(other)
    }

    /// The game has caught up with the world, whose time this is.
    pub fn become_ready(&mut self, time: Duration) -> Result<(), GameError> {
        let last = self.replica.record.last_move(self.id);
        self.outbox.number_from(last.max(millis(time) * NUMBERS_PER_MS))?;
        self.replica.news.push_back(News::Ready);
        Ok(())
    }
}
