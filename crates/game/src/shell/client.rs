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
use crate::outbox::{Outbox, Record};
use crate::{GameError, MoveId, News};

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
    /// position 0 or later, and nobody else may read it. `outbox` is the oldest of the stored records.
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
        let engine = Engine::new(client, identity, topics, outbox.in_page(), seed);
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

    /// The records to store, each with its move's ID, and whether the outbox has changed in any other way.
    pub fn take_records(&mut self) -> (Vec<Record>, bool) {
        let outbox = &mut self.engine.player.outbox;
        (outbox.take_records(), outbox.take_changed())
    }

    /// The records of these moves are on the disk, so they are predicted and sent. Or else they are dropped.
    pub fn on_stored(&mut self, ids: &[MoveId], is_stored: bool) {
        self.engine.player.outbox.on_stored(ids, is_stored);
    }

    /// Takes in a stored record of another session. Returns whether it had a move that this one lacked.
    pub fn adopt(&mut self, record: &[u8]) -> Result<bool, GameError> {
        let has_gained = self.engine.player.outbox.adopt(record)?;
        self.engine.player.settle();
        Ok(has_gained)
    }

    /// One record to replace all that it has made or adopted. To lose it at worst repeats or forgets an outcome.
    pub fn fold(&mut self) -> Vec<u8> {
        self.engine.player.outbox.fold()
    }

    /// Publishes what is due.
    pub fn send(&mut self, client: &mut Client, now: Time) {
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
        let Self { engine, versions, second } = self;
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
            Request::Play(json) => json!(engine.player.play(bytes(json))?),
            Request::Commit(name, value) => {
                engine.player.commit(&name, value.get().as_bytes(), client.status().time)?;
                json!(true)
            }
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
