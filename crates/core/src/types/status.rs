//! What passes between a peer and its driver.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::{
    Cause, Contact, Desync, EventId, Hash, HistoryId, MAX_PAYLOAD_BYTES, Offer, PeerId, Position,
    Round, Shortfall, text_form,
};

/// The largest datagram that the core sends. It fits QUIC's smallest packet, 1,200 bytes.
pub const MAX_DATAGRAM_BYTES: usize = 1150;

/// Pairs a request with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Says which event a call became, once it was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The event's name.
    pub id: EventId,
    /// The event's place in the stream.
    pub position: Position,
}

/// A call's idempotency key.
#[derive(Clone, Copy, Debug)]
pub struct Key<'a> {
    /// The key itself.
    pub bytes: &'a [u8],
    /// Whether the caller has just generated the key. No earlier call can then have used it, so a peer that
    /// is not live refuses the call instead of answering that its fate is unknown.
    pub is_new: bool,
}

/// What became of the calls with one idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyFate {
    /// The key's event is in the stream.
    Delivered(Receipt),
    /// The key's event is on its way, or the peer has yet to see the rounds that could hold it. Ask again
    /// later.
    Pending,
    /// The key has no event, and will have none unless it is published again.
    Never,
    /// The key's event could be in history that the peer has forgotten, or has not been able to fetch.
    Unknown,
}

/// Why a peer did not take an event. Nothing changed, and this call will never be delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The payload is over the limit.
    #[error("a payload holds at most {MAX_PAYLOAD_BYTES} bytes; split it into several events")]
    TooLarge,
    /// The peer cannot publish in its present phase.
    #[error("this peer is {0}; {advice}", advice = if *.0 == Phase::TooOld { "update the program" } else { "try again when it is live" })]
    NotLive(Phase),
    /// The peer is leaving the world.
    #[error("this peer is leaving the world; publish through another")]
    Leaving,
    /// This publisher is over its rate limit, or over its fair share of a full world.
    #[error("too many events for the world's uplinks; try again in {retry_after:?}")]
    Busy {
        /// How long to wait before a retry has a fair chance.
        retry_after: Duration,
    },
    /// The idempotency key was used for another payload.
    #[error("this idempotency key was used for another payload; give each event its own key")]
    KeyReused,
}

/// What a peer is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The peer is looking for the world, or waiting to be let in.
    Joining,
    /// The peer is replaying the rounds that it missed.
    CatchingUp,
    /// The peer is publishing and delivering events.
    Live,
    /// The peer cannot reach a quorum, so it refuses events and delivers none until it can.
    Holding,
    /// The peer's history is not the world's, so it has stopped delivering.
    Diverged,
    /// The peer has left, was shut down or has failed. It does nothing until it is started again.
    Stopped,
    /// The world has moved to a version of the protocol that this build does not speak.
    TooOld,
}

/// A peer's account of itself.
#[derive(Clone, Debug)]
pub struct Status {
    /// What the peer is doing.
    pub phase: Phase,
    /// Why the peer is in that phase, as a code.
    pub cause: Cause,
    /// Why the peer is in that phase, as a sentence for people.
    pub reason: String,
    /// Whether the peer's log is known to be a copy. Its votes then count only if every seat of the council
    /// votes and half of them have their own logs. This ends once the world has sealed some rounds with the
    /// peer.
    pub is_copy: bool,
    /// How others can reach the peer.
    pub contact: Contact,
    /// How many members the peer knows of, itself included.
    pub members: usize,
    /// The version of the protocol that the world is at, as far as the peer has followed it. It is zero until
    /// the peer has a history.
    pub version: u16,
    /// How many voters are ready for a later version. The world moves on once four in five are.
    pub updated_voters: usize,
    /// The council, as far as the peer knows.
    pub council: CouncilStatus,
    /// The seats that the world is waiting for, if the peer is holding and has asked all members
    /// whether they are there (a roll call). In a world of up to 48 members it asks by itself.
    pub shortfall: Option<Shortfall>,
    /// The peer's latest checkpoint, which another peer can be given to trust.
    pub checkpoint: Option<CheckpointId>,
    /// The newest snapshot whose hash the world has sealed.
    pub sealed_snapshot: Option<Offer>,
    /// This is set while the game's last comparable snapshot differs from the sealed one.
    pub desync: Option<Desync>,
    /// The history that the peer is in. It changes only when the owner recovers the world.
    pub history: HistoryId,
    /// If a recovery has discarded the end of the peer's log, the last position that the recovery
    /// kept.
    pub stands_through: Option<Position>,
    /// The last position that the peer has delivered.
    pub position: Position,
    /// The last round that the peer has delivered.
    pub round: Round,
    /// How many rounds the peer's neighbours are ahead of it.
    pub rounds_behind: u64,
    /// How far the peer's logical clock is ahead of the median of its neighbours' clocks.
    pub clock_error_us: i64,
    /// The peer's estimate of what its uplink can carry.
    pub uplink_bytes_per_s: u64,
    /// The other peers that this one has links to.
    pub links: Vec<LinkStatus>,
    /// Totals since the peer started.
    pub counters: Counters,
}

/// The council of the next round. Every field is zero until the peer has the roster, and while the
/// rounds that it has applied are a term ahead of those that it has delivered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CouncilStatus {
    /// How many members sit on the council.
    pub seats: usize,
    /// How many of the seats may lie without breaking any promise.
    pub liars: usize,
    /// How many seats it takes to seal a round, if none of them has just restarted.
    pub quorum: usize,
    /// How many seats it takes to seal a round, if some of them have just restarted.
    pub grown_quorum: usize,
    /// Whether this peer has a seat.
    pub seated: bool,
    /// The percentage of lying members that the world is configured to tolerate.
    pub liars_percent: u8,
    /// The members that signed two conflicting proofs, if this peer has seen such.
    pub equivocators: Vec<PeerId>,
}

/// Names one checkpoint of one history. A peer can be given this ID to trust as its starting point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The last round before the checkpoint.
    pub round: Round,
    /// The last position before the checkpoint.
    pub position: Position,
    /// The hash of the whole ledger at the checkpoint. It is kept at full length because liars can vary the
    /// ledger, and 2⁶⁴ tries would give them a true one and a false one with the same 128 bits.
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
    /// Whether the other peer was heard from lately.
    pub alive: bool,
}

/// Totals since a peer started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counters {
    /// Datagrams handed to the driver.
    pub datagrams_sent: u64,
    /// The bytes of the datagrams sent, without the transport's headers.
    pub bytes_sent: u64,
    /// Datagrams taken from the driver.
    pub datagrams_received: u64,
    /// The bytes of the datagrams received.
    pub bytes_received: u64,
    /// Input dropped because it did not parse.
    pub dropped_malformed: u64,
    /// Input dropped because a signature or hash was wrong.
    pub dropped_forged: u64,
    /// Input dropped because a table was full or a limit was passed.
    pub dropped_over_limit: u64,
    /// Bytes of events that arrived more than once.
    pub duplicate_bytes: u64,
    /// Events dropped because their round had been sealed without them.
    pub late_events: u64,
    /// Events that this peer stamped again because they missed their round.
    pub restamped_events: u64,
    /// Rounds that took more than one attempt to agree on.
    pub contested_rounds: u64,
    /// Parcels that this peer admitted as a hub.
    pub admitted_parcels: u64,
    /// This peer's own parcels that no hub acknowledged, and that were stamped again at once.
    pub repeated_parcels: u64,
    /// Rounds in which this peer prevoted a hub's draft.
    pub drafts_prevoted: u64,
    /// Parcels that this peer pushed to its children in a tree.
    pub fed_parcels: u64,
    /// How often a flood made this peer limit every publisher for a while.
    pub throttles: u64,
    /// Rounds in which this peer could not publish, because it was suspended for flooding.
    pub suspended_rounds: u64,
    /// Snapshots fetched from other peers.
    pub snapshots_fetched: u64,
    /// Snapshot hashes that this peer reported for sealing.
    pub snapshot_reports: u64,
}
