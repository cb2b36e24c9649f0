//! The calls of `src/client.ts`.

use murmuration_chain::keys;
use murmuration_chain::topics::{MAX_TOPICS, Topics};
use murmuration_chain::types::{
    Certificate, Date, Founding, Identity, Position, Post, Round, Time,
};
use murmuration_client::{
    Client, Config, ConnectionId, Delivery, Ended, Item, Link, Output, Reading, Start, TlsKey,
};
use murmuration_game::shell::ClientSession;
use murmuration_game::{Load, MoveId};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::report::{self, Blobs, Problem, bad_request};

/// One call hands over at most so many items.
const ITEMS_AT_ONCE: usize = 256;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Call {
    /// The bytes are a secret key.
    Id,
    /// The bytes are a secret key and a seed.
    Join(Join),
    /// The bytes have come on this connection.
    Bytes(u64),
    Closed(u64),
    /// Does what is due, on this date.
    Turn(u64),
    Read,
    /// A name for an idempotency key of this player in this world, and a round before any event of a call made now.
    KeyUse(String),
    /// The bytes are a payload, with this topic and idempotency key, and the round of an earlier use of that.
    Publish(Option<String>, Option<String>, Option<Round>),
    Status,
    Headway,
    /// The bytes are a snapshot of an earlier visit.
    BuildOn,
    /// The one for the next visit, if there is any.
    LastSnapshot,
    /// This link, with the gateways that the client knows.
    WithGateways(String),
    Link,
    /// Opens a game with these options. The bytes are a seed, and its oldest stored record.
    Open(Value),
    /// The bytes are a request of the game layer.
    Game,
    /// The game's account, and how many moves it has in its outbox.
    Player,
    /// The records that the game has made for the storage.
    TakeRecords,
    /// Whether the records of these moves were stored.
    Stored(Vec<u64>, bool),
    /// The bytes are a record that another session has stored.
    Adopt,
    /// The game's whole outbox, as one record.
    Fold,
}

#[derive(Deserialize)]
struct Join {
    link: String,
    certificate: Option<String>,
    topics: Option<Vec<String>>,
    start: String,
    heed_time: bool,
    allow_gaps: bool,
}

#[derive(Default)]
pub struct Tab(Option<Joined>);

struct Joined {
    client: Client,
    founding: Founding,
    identity: Identity,
    tls: TlsKey,
    has_topics: bool,
    game: Option<ClientSession>,
}

fn parse<T: std::str::FromStr<Err: ToString>>(name: &str, text: &str) -> Result<T, Problem> {
    text.parse().map_err(|error: T::Err| bad_request(format!("{name}: {}", error.to_string())))
}

fn secret(data: &[u8]) -> Result<([u8; 32], &[u8]), Problem> {
    data.split_first_chunk()
        .map(|(it, rest)| (*it, rest))
        .ok_or_else(|| bad_request("a key has 32 bytes"))
}

impl Tab {
    /// Returns `{"ok": ...}` or `{"error": CODE, "message": ...}`, and the bytes that this points into.
    pub fn call(&mut self, now_ms: f64, json: &[u8], data: &[u8], load: Load) -> (String, Vec<u8>) {
        let (now, mut blobs) = (Time((now_ms * 1e3) as u64), Blobs::default());
        let answer = serde_json::from_slice(json).map_err(bad_request).and_then(|call| {
            match (call, &mut self.0) {
                (Call::Id, _) => {
                    Ok(json!(Identity::from_secret(secret(data)?.0).id().to_string()).to_string())
                }
                (Call::Join(join), joined) => {
                    Ok(joined.insert(Joined::new(now, join, data)?).names().to_string())
                }
                (Call::Game, Some(Joined { client, game: Some(game), .. })) => {
                    Ok(game.call(client, now, str::from_utf8(data).map_err(bad_request)?)?)
                }
                (call, Some(joined)) => {
                    joined.call(now, call, data, &mut blobs, load).map(|it| it.to_string())
                }
                (_, None) => Err(bad_request("join first")),
            }
        });
        (answer.map_or_else(|it| json!(it).to_string(), |it| format!(r#"{{"ok":{it}}}"#)), blobs.0)
    }
}

impl Joined {
    fn new(now: Time, join: Join, data: &[u8]) -> Result<Self, Problem> {
        let ((key, rest), link) = (secret(data)?, parse::<Link>("link", &join.link)?);
        let certificate: Option<Certificate> =
            join.certificate.map(|it| parse("certificate", &it)).transpose()?;
        let identity = Identity::from_secret(key).with_certificate(certificate);
        let topics = join.topics.map(|names| {
            let topics: Result<Vec<_>, _> = names.iter().map(|it| parse("topics", it)).collect();
            Topics::new(topics?)
                .map_err(|_| bad_request(format!("a client takes at most {MAX_TOPICS} topics")))
        });
        let start = match &*join.start {
            "snapshot" => Start::Snapshot(Position(0)),
            "recent" => Start::Recent,
            place => Start::After(parse("start", place)?),
        };
        let (tls, has_topics) = (TlsKey::of(&link.pass), topics.is_some());
        let config =
            Config { link, identity: identity.clone(), start, topics: topics.transpose()? };
        let founding = config.link.founding;
        let mut client = Client::new(config, secret(rest)?.0, now);
        if !join.heed_time {
            client.ignore_time();
        }
        if join.allow_gaps {
            client.allow_gaps();
        }
        Ok(Self { client, founding, identity, tls, has_topics, game: None })
    }

    /// Those of its key and of its world.
    fn names(&self) -> Value {
        let Link { world, founding, .. } = self.client.link();
        json!([self.identity.id().to_string(), hex::encode(world.id()) + &hex::encode(founding.0)])
    }

    fn call(
        &mut self,
        now: Time,
        call: Call,
        data: &[u8],
        blobs: &mut Blobs,
        load: Load,
    ) -> Result<Value, Problem> {
        let client = &mut self.client;
        match call {
            Call::Bytes(id) => client.handle_bytes(now, ConnectionId(id), data),
            Call::Closed(id) => client.handle_closed(now, ConnectionId(id)),
            Call::Turn(date) => return Ok(self.turn(now, Date(date), blobs)),
            Call::Read => {
                let mut items = Vec::new();
                while let Some(reading) = client.read(now) {
                    // The read after a gap may end the client, so the page sees the gap first.
                    let is_gap =
                        matches!(reading, Reading::Item(Item { delivery: Delivery::Gap(_), .. }));
                    items.push(report::reading(reading, self.has_topics, blobs));
                    if is_gap || items.len() == ITEMS_AT_ONCE {
                        break;
                    }
                }
                return Ok(items.into());
            }
            Call::KeyUse(key) => {
                let hash =
                    keys::hash(self.identity.id(), &[&self.founding.0, key.as_bytes()].concat());
                return Ok(json!([format!("{hash:016x}"), client.status().round]));
            }
            Call::Publish(topic, key, since) => {
                if let (Some(key), Some(since)) = (&key, since) {
                    client.recall_key(key.as_bytes(), since);
                }
                let post = Post {
                    topic: topic.map(|it| parse("topic", &it)).transpose()?,
                    payload: data.to_vec().into(),
                };
                return Ok(client.publish(now, post, key.as_deref().map(str::as_bytes))?.0.into());
            }
            Call::Status => return Ok(report::status(client.status())),
            Call::WithGateways(link) => {
                let link = Link { gateways: client.link().gateways, ..parse("link", &link)? };
                return Ok(link.to_string().into());
            }
            Call::Headway => return Ok(client.headway().into()),
            Call::BuildOn => client.build_on(data.to_vec().into()),
            Call::LastSnapshot => return Ok(json!(client.last_snapshot().map(|it| blobs.add(it)))),
            Call::Player => return Ok(json!(self.game()?.player())),
            Call::TakeRecords => {
                let (records, has_changed) = self.game()?.take_records();
                let records = Vec::from_iter(records.iter().map(|(id, it)| (id, blobs.add(it))));
                return Ok(json!({ "records": records, "has_changed": has_changed }));
            }
            Call::Stored(ids, is_stored) => {
                self.game()?.on_stored(&Vec::from_iter(ids.into_iter().map(MoveId)), is_stored)
            }
            Call::Adopt => return Ok(self.game()?.adopt(data)?.into()),
            Call::Fold => return Ok(json!(blobs.add(&self.game()?.fold()))),
            Call::Link => return Ok(client.link().to_string().into()),
            Call::Open(opening) => {
                let (seed, outbox) = secret(data)?;
                let outbox = Some(outbox).filter(|it| !it.is_empty());
                let game = ClientSession::open(
                    client,
                    &self.identity,
                    &opening.to_string(),
                    outbox,
                    seed,
                    load,
                )?;
                self.game = Some(game);
            }
            Call::Id | Call::Join(_) | Call::Game => return Err(bad_request("no game is open")),
        }
        Ok(Value::Null)
    }

    fn game(&mut self) -> Result<&mut ClientSession, Problem> {
        self.game.as_mut().ok_or_else(|| bad_request("no game is open"))
    }

    fn turn(&mut self, now: Time, today: Date, blobs: &mut Blobs) -> Value {
        self.game.iter_mut().for_each(|it| it.send(&mut self.client, now));
        self.client.handle_timeout(now);
        let mut outputs = Vec::new();
        while let Some(output) = self.client.poll_output() {
            self.game.iter_mut().for_each(|it| it.on_output(&mut self.client, now, &output));
            // A game's next update restarts its client after a recovery.
            if self.game.is_none() || !matches!(output, Output::Ended(Ended::GivenUp(_))) {
                outputs.push(report::output(output, || self.tls.hashes(today), blobs));
            }
        }
        let wait_ms = self.client.poll_timeout().map(|it| it.since(now).as_secs_f64() * 1e3);
        json!({ "outputs": outputs, "wait_ms": wait_ms })
    }
}
