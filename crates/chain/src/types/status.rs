//! What passes between a peer and its driver.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::Cause;
use crate::types::codec::{Hash, text_form};
use crate::types::contact::Contact;
use crate::types::event::{EventId, MAX_PAYLOAD_BYTES};
use crate::types::key::PeerId;
use crate::types::roll::Shortfall;
use crate::types::snapshot::{Desync, Offer};
use crate::types::units::{HistoryId, Position, Round};
use crate::types::version::LedgerVersion;
use crate::types::void::Void;

/// The largest datagram that the core sends. It fits QUIC's smallest packet, 1,200 bytes.
pub const MAX_DATAGRAM_BYTES: usize = 1150;

/// Pairs a request with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// The proof that an event was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The event's name.
    pub id: EventId,
    /// Its place in the stream.
    pub position: Position,
}

/// What became of the calls with one idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyFate<R = Receipt> {
    /// Its event is in the stream.
    Delivered(R),
    /// Its event is on its way, or the peer has yet to see the rounds that could hold it. Ask again.
    Pending,
    /// It has no event, and will have none unless it is published again.
    Never,
    /// Its event could be in history that the peer has forgotten, or has not been able to fetch, or has left.
    Unknown,
}

/// Why a peer did not take an event. Nothing changed, and this call will never be delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The payload is over the limit.
    #[error("a payload holds at most {MAX_PAYLOAD_BYTES} bytes; split it into several events")]
    TooLarge,
    /// The peer cannot publish in its present phase.
    #[error("this peer is {0}; try again when it is live")]
    NotLive(Phase),
    /// The peer is leaving the world.
    #[error("this peer is leaving the world; publish through another")]
    Leaving,
    /// This publisher is over its rate limit, or over its fair share of a full world, or has no room for another key.
    #[error(
        "this peer can take no more events, or no more idempotency keys, for now; try again in {retry_after:?}"
    )]
    Busy {
        /// When a retry has a fair chance.
        retry_after: Duration,
    },
    /// The idempotency key was used for another payload.
    #[error("this idempotency key was used for another payload; give each event its own key")]
    KeyReused,
    /// The world would not deliver this event of a client's.
    #[error(transparent)]
    Client(#[from] Void),
}

/// What a peer is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Looking for the world, or waiting to be let in.
    Joining,
    /// Replaying what it missed.
    CatchingUp,
    /// Publishing and delivering.
    Live,
    /// Cut off or outnumbered, and waiting rather than guessing.
    Holding,
    /// Its history is not the world's. It has stopped delivering.
    Diverged,
    /// It has left, was shut down or has failed. It does nothing until it is started again.
    Stopped,
}

impl std::fmt::Display for Phase {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Joining => "joining",
            Self::CatchingUp => "catching_up",
            Self::Live => "live",
            Self::Holding => "holding",
            Self::Diverged => "diverged",
            Self::Stopped => "stopped",
        })
    }
}

/// A peer's account of itself.
#[derive(Clone, Debug)]
pub struct Status {
    /// What it is doing.
    pub phase: Phase,
    /// Why, as a code.
    pub cause: Cause,
    /// Why, in a sentence for people.
    pub reason: String,
    /// Its log is known to be a copy, so its votes count only if every seat of the council votes and
    /// half of them have their own logs. That ends once the world has gone on with it.
    pub is_copy: bool,
    /// How others reach it.
    pub contact: Contact,
    /// How many members it knows of, itself included.
    pub members: usize,
    /// The council, as far as it knows.
    pub council: CouncilStatus,
    /// Who is needed, if it is holding and has called the roll. In a world of up to 48 members it does
    /// that by itself.
    pub shortfall: Option<Shortfall>,
    /// Its latest checkpoint, which another peer can be given to trust.
    pub checkpoint: Option<CheckpointId>,
    /// The newest snapshot whose hash the world has sealed.
    pub sealed_snapshot: Option<Offer>,
    /// Set while the game's last snapshot that could be compared differs from the sealed one.
    pub desync: Option<Desync>,
    /// The history that it is in. That changes only when the owner recovers the world.
    pub history: HistoryId,
    /// The version of the world's rules.
    pub ledger_version: LedgerVersion,
    /// The last position that stands, if a recovery has given up the end of its log.
    pub stands_through: Option<Position>,
    /// The last position that it delivered.
    pub position: Position,
    /// The last round that it delivered.
    pub round: Round,
    /// How far its links have delivered beyond that, in periods of the world's `round_ms`. Rounds that end early share one.
    pub rounds_behind: u64,
    /// How far its logical clock is ahead of its links' median.
    pub clock_error_us: i64,
    /// What it believes that its uplink can carry.
    pub uplink_bytes_per_s: u64,
    /// The peers that it talks to.
    pub links: Vec<LinkStatus>,
    /// Totals since it started.
    pub counters: Counters,
}

/// The council of the next round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CouncilStatus {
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
    /// The members that signed two conflicting proofs, if this peer has seen such.
    pub equivocators: Vec<PeerId>,
}

/// Names one checkpoint of one history. A peer that is given it believes no other start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The last round before it.
    pub round: Round,
    /// The last position before it.
    pub position: Position,
    /// The hash of the world's whole state there. It is not cut short, since liars can vary that
    /// state, and 2⁶⁴ tries would give them a false one with the same 128 bits.
    pub hash: Hash,
}

text_form!(CheckpointId, "checkpoint");

/// One of a peer's links.
#[derive(Clone, Debug)]
pub struct LinkStatus {
    /// The peer at the other end.
    pub peer: PeerId,
    /// The smoothed round trip, once measured.
    pub round_trip: Option<Duration>,
    /// Whether it was heard from lately.
    pub alive: bool,
}

/// Totals since a peer started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counters {
    /// Datagrams handed to the driver.
    pub datagrams_sent: u64,
    /// Their bytes, without the transport's headers.
    pub bytes_sent: u64,
    /// Datagrams taken from the driver.
    pub datagrams_received: u64,
    /// Their bytes.
    pub bytes_received: u64,
    /// Input dropped because it did not parse.
    pub dropped_malformed: u64,
    /// Input dropped because a signature or hash was wrong.
    pub dropped_forged: u64,
    /// Input dropped because a table was full or a limit was passed.
    pub dropped_over_limit: u64,
    /// Bytes of events that arrived more than once.
    pub duplicate_bytes: u64,
    /// Events dropped because their place had passed.
    pub late_events: u64,
    /// Signed batches that came after their rounds, and that it could not tell from copies or forgeries.
    pub unjudged_parcels: u64,
    /// Events that this peer stamped again because they missed their round.
    pub restamped_events: u64,
    /// Rounds that took more than one attempt to agree on.
    pub contested_rounds: u64,
    /// Rounds that one vote sealed.
    pub fast_rounds: u64,
    /// Parcels that it admitted as a hub.
    pub admitted_parcels: u64,
    /// Own parcels that no hub acknowledged, and that were stamped again at once.
    pub repeated_parcels: u64,
    /// Rounds in which it prevoted a hub's draft.
    pub drafts_prevoted: u64,
    /// Parcels that it pushed to its children in a tree.
    pub fed_parcels: u64,
    /// How often a flood made it limit every publisher for a while.
    pub throttles: u64,
    /// Rounds in which it could not publish, because it was suspended for flooding.
    pub suspended_rounds: u64,
    /// Snapshots fetched from other peers.
    pub snapshots_fetched: u64,
    /// Snapshot hashes that it reported for sealing.
    pub snapshot_reports: u64,
}
