//! The API's JSON, shared by the daemon and its client. `docs/openapi.yaml` describes it.

use std::collections::BTreeMap;

use murmuration::{Cause, CouncilStatus, Offer, Phase, Reach};
use serde::{Deserialize, Serialize};

use crate::{Accepted, GapItem, Payload, Place, Problem, ShortfallReport};

/// The most events in one `POST /v1/batch`.
pub const MAX_BATCH_EVENTS: usize = 1000;

/// An event to publish.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publication {
    /// The game's own bytes.
    pub payload: Payload,
    /// Its topic.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub topic: Option<murmuration::Topic>,
    /// Makes it safe to send this event again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<String>,
    /// For a retry, a position from before the key's first use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<u64>,
}

/// The answer to `POST /v1/batch`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Results {
    pub results: Vec<Outcome>,
}

/// How one publication of several ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    /// The HTTP status that it would have had alone.
    pub status: u16,
    /// The body that it would have had.
    #[serde(flatten)]
    pub answer: Answer,
}

/// The body of an [`Outcome`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Answer {
    /// It has its place in the order.
    Accepted(Accepted),
    /// It was refused, or its fate is not known yet.
    Problem(Problem),
}

/// How far a named consumer has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The consumer's name.
    pub name: String,
    /// The last position that it has dealt with.
    pub position: u64,
    /// The place to resume after.
    pub place: Place,
    /// The history of that position, unless the peer could not tell.
    pub history: Option<u64>,
    /// The checksum of that position, if the consumer gave it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u32>,
    /// What a commit must name. It changes whenever the cursor is deleted or goes back.
    pub generation: u32,
}

/// The answer to `GET /v1/ticket`.
#[derive(Serialize, Deserialize)]
pub(crate) struct TicketReport {
    pub ticket: String,
}

/// The answer to `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// What the peer is doing.
    pub state: Phase,
    /// Why, as a code.
    pub cause: Cause,
    /// Why, in a sentence for people.
    pub reason: String,
    /// From where others can dial it.
    pub reach: Reach,
    /// The same, and what to do about it, for people.
    pub reach_reason: String,
    /// Its data directory is a copy, and the world has not gone on with it yet.
    pub is_copy: bool,
    /// What `--join` takes.
    pub contact: String,
    /// How many members it knows of, itself included.
    pub members: u64,
    /// The council of the next round.
    pub council: CouncilReport,
    /// Who is needed, if it is holding and has called the roll.
    pub shortfall: Option<ShortfallReport>,
    /// Its latest checkpoint, as `--trust` takes it.
    pub checkpoint: Option<String>,
    /// The last position that it delivered.
    pub position: u64,
    /// The place of that position.
    pub place: Place,
    /// The history that it is in. That changes only when the owner recovers the world.
    pub history: u64,
    /// The version of the world's rules.
    #[serde(default)]
    pub ledger_version: u16,
    /// The last position that stands, if a recovery has given up the end of its log.
    pub stands_through: Option<u64>,
    /// A stream can start after this position, or any later one, without a `lost` gap.
    pub retained_after: u64,
    /// The size of its log.
    pub retained_bytes: u64,
    /// The last round that it delivered.
    pub round: u64,
    /// How many rounds its links have delivered beyond that.
    pub rounds_behind: u64,
    /// The world's round length.
    pub round_ms: u32,
    /// The world's time, as far as it has delivered.
    pub time_ms: u64,
    /// The rules that the world names, which may be empty.
    pub rules: String,
    /// How far its logical clock is ahead of its links' median.
    pub clock_error_us: i64,
    /// What it believes that its uplink can carry.
    pub uplink_bytes_per_s: u64,
    /// The peers that it talks to.
    pub links: Vec<LinkReport>,
    /// The last few gaps that its streams reported, oldest first.
    pub gaps: Vec<GapItem>,
    /// The snapshots that it holds, oldest first.
    pub snapshots: Vec<SnapshotReport>,
    /// The newest snapshot whose hash the world has sealed.
    pub sealed_snapshot: Option<SnapshotReport>,
    /// How far a snapshot that it is fetching has got.
    #[serde(default)]
    pub snapshot_progress: Option<SnapshotProgress>,
    /// The next events that it has skipped and has yet to fetch.
    #[serde(default)]
    pub unfetched: Option<Unfetched>,
    /// Set while the game's state differs from the world's.
    pub desync: Option<DesyncReport>,
    /// The game that it runs, if the world has a module of rules.
    #[serde(default)]
    pub game: Option<GameReport>,
    /// Counts since it started, named as in `/metrics` without the prefix and `_total`.
    pub totals: BTreeMap<String, u64>,
    /// How long it has run.
    pub uptime_s: u64,
    /// The program's version.
    pub version: String,
}

/// A snapshot that is being fetched.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SnapshotProgress {
    /// How much of it the peer has.
    pub bytes: u64,
    /// Its size.
    pub total_bytes: u64,
}

/// Some history that a peer has skipped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unfetched {
    /// The last position before it.
    pub after: u64,
    /// Its last position.
    pub through: u64,
}

/// The game that a daemon runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GameReport {
    /// `ready`, `stopped`, or what it waits for.
    pub state: String,
    /// Why, in a sentence for people.
    pub reason: String,
    /// The hash of the module that it plays by, once it has that.
    pub module: Option<String>,
    /// The version of that module's rules.
    pub version: Option<u32>,
    /// The last position that its state includes.
    pub position: u64,
    /// The hash of that state.
    pub hash: Option<String>,
    /// The position of the owner's last rescue, or zero.
    #[serde(default)]
    pub rescued_at: u64,
    /// The recoveries of the history that stands, the oldest first, which a replay needs.
    #[serde(default)]
    pub recoveries: Vec<murmuration::Recovered>,
    /// How many fields and rows the state has.
    pub entries: u64,
    /// Their size.
    pub bytes: u64,
    /// How many rules have failed since the peer started.
    pub failures: u64,
    /// The cause and the place of the last.
    pub last_failure: Option<String>,
}

/// What came of a move or an activation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    /// Whether the rules took it, unless the peer no longer knows.
    pub ok: Option<bool>,
    /// Why not.
    pub reason: Option<String>,
    /// Its position.
    pub position: u64,
    /// A move's event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
}

/// The answer to the owner's request for a trial.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Drafted {
    Draft { draft: Payload },
    Refused(Turn),
}

/// The council, as a peer knows it. All is zero until the peer has the roster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CouncilReport {
    /// How many members sit on it.
    pub seats: usize,
    /// How many of them may lie.
    pub liars: usize,
    /// How many seal a round, if none of them has just restarted.
    pub quorum: usize,
    /// How many seal a round otherwise.
    pub grown_quorum: usize,
    /// Whether this peer is one of them.
    pub seated: bool,
    /// The share of liars that the world is set to bear.
    pub liars_percent: u8,
    /// The members that signed two conflicting proofs.
    pub equivocators: Vec<String>,
}

impl From<&CouncilStatus> for CouncilReport {
    fn from(council: &CouncilStatus) -> Self {
        Self {
            seats: council.seats,
            liars: council.liars,
            quorum: council.quorum,
            grown_quorum: council.grown_quorum,
            seated: council.seated,
            liars_percent: council.liars_percent,
            equivocators: council.equivocators.iter().map(ToString::to_string).collect(),
        }
    }
}

/// One of a peer's links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkReport {
    /// The peer at the other end.
    pub peer: String,
    /// The smoothed round trip, once measured.
    pub round_trip_ms: Option<f64>,
    /// Whether it was heard from lately.
    pub alive: bool,
}

/// A snapshot that a peer holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotReport {
    /// The last event that it includes.
    pub position: u64,
    /// Its size.
    pub bytes: u32,
    /// What peers compare, in hex.
    pub hash: String,
}

impl From<Offer> for SnapshotReport {
    fn from(offer: Offer) -> Self {
        Self { position: offer.position.0, bytes: offer.bytes, hash: hex::encode(offer.hash) }
    }
}

/// A snapshot of the game that differs from other games' at its position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DesyncReport {
    /// The game's own.
    pub own: SnapshotReport,
    /// The world's, or in a split that of the other games.
    pub sealed: SnapshotReport,
    /// Whether there is a sealed snapshot to load. Until then the games are split.
    pub is_settled: bool,
    /// What to do, for people.
    pub message: String,
}

impl From<murmuration::Desync> for DesyncReport {
    fn from(desync: murmuration::Desync) -> Self {
        let murmuration::Desync { own, sealed, is_settled } = desync;
        Self { own: own.into(), sealed: sealed.into(), is_settled, message: desync.to_string() }
    }
}

/// The names in a path into a game's state, such as `land/7`. It is a JSON pointer, whose first slash may be left out.
pub fn state_path(text: &str) -> Vec<String> {
    let names = Some(text.strip_prefix('/').unwrap_or(text)).filter(|it| !it.is_empty());
    names
        .into_iter()
        .flat_map(|it| it.split('/'))
        .map(|it| it.replace("~1", "/").replace("~0", "~"))
        .collect()
}
