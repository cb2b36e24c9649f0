//! A session on a client, for a shell in a browser.

use murmuration_chain::types::{Identity, Time};
use murmuration_client::{Client, Output};
use serde_json::json;

use super::orders::{Remote, Second};
use super::report::Update;
use super::{Opening, Request, Shell, bytes, parse};
use crate::GameError;
use crate::client::Engine;
use crate::context::millis;
use crate::outbox::Outbox;

/// An update runs about so many rules, which take a script a few milliseconds.
const STEPS: usize = 512;

/// One player's copy of a game whose rules are in a shell, on a client.
pub struct ClientSession {
    engine: Engine,
    versions: [u32; 2],
    second: Second,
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
        let outbox = outbox.map_or(Ok(Outbox::default()), |it| Outbox::read(it).map(|it| it.0));
        let opening: Opening = parse(opening)?;
        let (versions, (topic, _)) = ([opening.0, opening.1], opening.topics()?);
        let engine = Engine::new(
            client,
            identity,
            topic,
            outbox.map_err(|it| GameError::Disk(it.into()))?,
            seed,
        )?;
        Ok(Self { engine, versions, second: None })
    }

    /// The player's account, and how many moves are in its outbox.
    pub fn player(&self) -> (&str, usize) {
        (&self.engine.player.account, self.engine.player.unsettled())
    }

    /// Takes each of the client's outputs.
    pub fn on_output(&mut self, client: &mut Client, now: Time, output: &Output) {
        self.engine.on_output(client, now, output);
    }

    /// The whole outbox, if it has changed. Save it before any more of the client's bytes are sent.
    pub fn take_outbox(&mut self) -> Option<Vec<u8>> {
        self.engine.player.outbox.take_changed()
    }

    /// Makes a `Request` of this module. In an update, `seen` is 1 if there is more to do at once.
    pub fn call(
        &mut self,
        client: &mut Client,
        now: Time,
        request: &str,
        shell: Shell<'_>,
    ) -> Result<String, GameError> {
        let Self { engine, versions, second } = self;
        let host = &mut Remote::new(shell, *versions, second);
        let answer = match parse(request)? {
            Request::Update => {
                let seen = engine.update(client, now, host, STEPS)?.into();
                engine.player.outbox.note_settled();
                let news = Vec::from_iter(engine.player.replica.news.drain(..));
                let (time_ms, is_ready) = (millis(engine.time()), engine.is_ready());
                return Ok(Update::json(&engine.player, (seen, time_ms, is_ready), &news));
            }
            Request::Predict => {
                json!(engine.player.predict(host, std::iter::empty(), engine.time())?)
            }
            Request::Play(json) => {
                let id = engine.player.play(bytes(json))?;
                engine.send(client, now);
                json!(id)
            }
            Request::Commit(name, value) => {
                json!(engine.commit(client, now, &name, value.get().as_bytes()).map(|()| true)?)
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
