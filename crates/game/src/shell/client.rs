//! A session on a client, for a shell in a browser.

use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{Identity, Time};
use murmuration_client::{Client, Output};
use serde_json::json;

use super::orders::{Remote, Second};
use super::report::Update;
use super::{Opening, Request, Shell, bytes, parse};
use crate::client::Engine;
use crate::context::millis;
use crate::outbox::Outbox;
use crate::{GameError, MoveId, News};

/// An update runs about so many rules, which take a script a few milliseconds.
const STEPS: usize = 512;

/// One player's copy of a game whose rules are in a shell, on a client.
pub struct ClientSession {
    engine: Engine,
    versions: [u32; 2],
    second: Second,
    /// What the last call has put in the outbox, until that is sent.
    last_made: Option<Made>,
}

enum Made {
    Move,
    Commitment([u8; 32]),
}

impl ClientSession {
    /// Opens a game with the JSON of an `Opening`. The client must have been started with a snapshot of
    /// position 0 or later, and nobody else may read it. `outbox` is what [`Self::take_outbox`] last gave.
    pub fn open(
        client: &Client,
        identity: &Identity,
        opening: &str,
        outbox: Option<&[u8]>,
        seed: [u8; 32],
    ) -> Result<Self, GameError> {
        let identities =
            u64::from_le_bytes(prefix(&blake3::derive_key("murmuration moves", &seed)));
        let (outbox, _) =
            Outbox::read(outbox, identities).map_err(|it| GameError::Disk(it.into()))?;
        let opening: Opening = parse(opening)?;
        let (versions, topics) = ([opening.0, opening.1], opening.topics()?);
        let engine = Engine::new(client, identity, topics, outbox, seed);
        Ok(Self { engine, versions, second: None, last_made: None })
    }

    /// The player's account, and how many moves are in its outbox.
    pub fn player(&self) -> (&str, usize) {
        (&self.engine.player.account, self.engine.player.unsettled())
    }

    /// Takes each of the client's outputs.
    pub fn on_output(&mut self, client: &mut Client, now: Time, output: &Output) {
        self.engine.on_output(client, now, output);
    }

    /// The whole outbox, if it has changed. Store it within each call that makes a move or a commitment.
    /// Any other write may fail or be lost, which at worst repeats or forgets an outcome.
    pub fn take_outbox(&mut self) -> Option<Vec<u8>> {
        self.engine.player.outbox.take_changed()
    }

    /// Adopts the moves in an outbox that another session has written to the same storage.
    pub fn merge_outbox(&mut self, bytes: &[u8]) {
        let player = &mut self.engine.player;
        if let Ok((other, _)) = Outbox::read(Some(bytes), 0) {
            player.outbox.merge(other);
            player.settle();
        }
    }

    /// Publishes what is due. A move or a commitment can be retracted until this is called, or the next update.
    pub fn send(&mut self, client: &mut Client, now: Time) {
        self.last_made = None;
        self.engine.send(client, now);
    }

    /// Makes a `Request` of this module. In an update, `seen` is 1 if there is more to do at once.
    pub fn call(
        &mut self,
        client: &mut Client,
        now: Time,
        request: &str,
        shell: Shell<'_>,
    ) -> Result<String, GameError> {
        let Self { engine, versions, second, last_made } = self;
        let made = last_made.take();
        let host = &mut Remote::new(shell, *versions, second);
        let answer = match parse(request)? {
            Request::Update => {
                engine.player.acknowledge();
                let has_more = engine.update(client, now, host, STEPS)?;
                let news = Vec::from_iter(std::iter::from_fn(|| engine.player.take_news()));
                // The next update acknowledges the outcomes, and a page may be closed at any time.
                let seen =
                    (has_more || news.iter().any(|it| matches!(it, News::Settled { .. }))).into();
                let (time_ms, is_ready) = (millis(engine.time()), engine.is_ready());
                return Ok(Update::json(&engine.player, (seen, time_ms, is_ready), &news));
            }
            Request::Predict => {
                json!(engine.player.predict(host, std::iter::empty(), engine.time())?)
            }
            Request::Play(json) => {
                let id = engine.player.play(bytes(json))?;
                *last_made = Some(Made::Move);
                json!(id)
            }
            Request::Commit(name, value) => {
                let (value, time) = (value.get().as_bytes(), client.status().time);
                *last_made = engine.player.commit(&name, value, time)?.map(Made::Commitment);
                json!(true)
            }
            Request::Retract => json!(made.is_some_and(|it| match it {
                Made::Move => engine.player.outbox.retract(),
                Made::Commitment(id) => engine.player.outbox.commitments.remove(&id).is_some(),
            })),
            Request::KeepOutcomes => json!(engine.player.handed_out.take().is_some()),
            Request::Heard(ids) => {
                ids.into_iter().for_each(|it| engine.player.outbox.hear(MoveId(it)));
                json!(true)
            }
            // A client is sent only what is final.
            Request::ShowTentative(_) => json!(false),
            Request::Activate(_) => {
                return Err(GameError::bad_request("only a member can activate rules"));
            }
        };
        Ok(answer.to_string())
    }
}
