//! A session on a client, for a shell in a browser.

use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{Identity, Time};
use murmuration_client::{Client, Output};
use murmuration_module::State;
use serde_json::json;

use super::report::update;
use super::{Request, checked_move, keep_books, opening, parse};
use crate::client::{Memory, Visitor};
use crate::engine::{Engine, Manner};
use crate::outbox::{Outbox, Record};
use crate::player::Player;
use crate::prediction::OWN_STEPS;
use crate::screen::Screen;
use crate::{GameError, Load, MoveId, News, lock};

/// An update runs about half as many rules, which take a browser a few milliseconds.
const STEPS: usize = 256;

/// One player's copy of a game, on a client. The rules run within its updates.
pub struct ClientSession {
    engine: Engine,
    screen: Screen,
    memory: Memory,
    drawn: Option<State>,
}

impl ClientSession {
    /// Opens a game with the request of the verb `open`. The client must have been started with a snapshot of
    /// position 0 or later, and nobody else may read it. `outbox` is the oldest of the stored records.
    pub fn open(
        client: &Client,
        identity: &Identity,
        request: &str,
        outbox: Option<&[u8]>,
        seed: [u8; 32],
        load: Load,
    ) -> Result<Self, GameError> {
        let identities =
            u64::from_le_bytes(prefix(&blake3::derive_key("murmuration moves", &seed)));
        let (outbox, _) =
            Outbox::read(outbox, identities).map_err(|it| GameError::Disk(it.into()))?;
        // Nobody is ever shown this signature, and it is the same in every run.
        let signature = identity.sign(b"murmuration commitment secret");
        let secret = blake3::derive_key("murmuration commitment", signature.0.as_flattened());
        let (me, opening) = ((identity.id(), identity.certificate().copied()), opening(request)?);
        let screen = Screen::new(
            Player::new(&client.link().world, me, secret, outbox.in_page()),
            &opening,
            seed,
        );
        let has_one_topic = opening.topic.is_some();
        let manner = Manner { load, has_one_topic, is_stepwise: false, predicts: false };
        let engine = Engine::new(screen.desk.clone(), &opening, manner);
        Ok(Self {
            engine,
            screen,
            memory: Memory::new(has_one_topic, opening.after.is_some()),
            drawn: None,
        })
    }

    /// The player's account, and how many moves are in its outbox.
    pub fn player(&self) -> (&str, usize) {
        (&self.screen.desk.player.account, self.screen.unsettled())
    }

    /// Takes each of the client's outputs.
    pub fn on_output(&mut self, _: &mut Client, now: Time, output: &Output) {
        self.memory.on_output(now, output);
    }

    /// The records to store, each with its move's ID, and whether the outbox has changed in any other way.
    pub fn take_records(&mut self) -> (Vec<Record>, bool) {
        let mut outbox = lock(&self.screen.desk.player.outbox);
        (outbox.take_records(), outbox.take_changed())
    }

    /// The records of these moves are on the disk, so they are predicted and sent. Or else they are dropped.
    pub fn on_stored(&mut self, ids: &[MoveId], is_stored: bool) {
        lock(&self.screen.desk.player.outbox).on_stored(ids, is_stored);
        self.screen.note_moves();
    }

    /// Takes in a stored record of another session. Returns whether it had a move that this one lacked.
    pub fn adopt(&mut self, record: &[u8]) -> Result<bool, GameError> {
        let has_gained = lock(&self.screen.desk.player.outbox).adopt(record)?;
        self.screen.note_moves();
        Ok(has_gained)
    }

    /// One record to replace all that it has made or adopted. To lose it at worst repeats or forgets an outcome.
    pub fn fold(&mut self) -> Vec<u8> {
        lock(&self.screen.desk.player.outbox).fold()
    }

    /// Publishes what is due.
    pub fn send(&mut self, client: &mut Client, now: Time) {
        self.engine.send(&mut Visitor { client, now, memory: &mut self.memory, is_drained: false });
    }

    /// Makes a call. In an update, `seen` is 1 if there is more to do at once.
    pub fn call(
        &mut self,
        client: &mut Client,
        now: Time,
        request: &str,
    ) -> Result<String, GameError> {
        let (Self { engine, screen, memory, drawn }, request) = (self, parse::<Request>(request)?);
        if let Some(is_predicted) = request.reads_predicted() {
            let state =
                if is_predicted { screen.predicted(OWN_STEPS) } else { screen.view.state() }
                    .clone();
            return Ok(request.read(&screen.view, &state, drawn));
        }
        let answer = match request {
            Request::Update => {
                screen.acknowledge();
                client.heed_time();
                // The engine goes to a snapshot by itself.
                client.allow_gaps();
                let mut steps = 0..STEPS;
                let has_more = engine
                    .work(&mut Visitor { client, now, memory, is_drained: false }, || {
                        steps.next().is_some()
                    });
                let news = screen.update()?;
                // The next update acknowledges the outcomes, and a page may be closed at any time.
                let has_outcomes = news.iter().any(|it| matches!(it.news, News::Settled { .. }));
                return Ok(update(
                    screen,
                    (has_more || has_outcomes || screen.has_more()).into(),
                    &news,
                ));
            }
            Request::Play(json) => json!(screen.play(checked_move(screen, json)?)?),
            Request::Commit(name, value) => json!(
                screen
                    .commit(&name, value.get().as_bytes(), client.status().time)
                    .map(|()| true)?
            ),
            // A client is sent only what is final.
            Request::ShowTentative(_) => json!(false),
            Request::Activate { .. } => {
                return Err(GameError::bad_request("only a member can activate rules"));
            }
            request => return keep_books(screen, request),
        };
        Ok(answer.to_string())
    }
}
