//! The Murmuration protocol, without I/O: one final order of events among thousands of untrusted peers.
//!
//! Events spread by gossip and sort by logical time, as in EpTO ([Matos and others, Middleware
//! 2015](https://doi.org/10.1145/2814576.2814804)). EpTO delivers an event once it is old enough that
//! all earlier ones have *almost surely* arrived. Here that age only starts a vote: a committee drawn by
//! lot agrees on each round's events by Tendermint's rules, and everyone delivers on its proof.
//!
//! The core never opens a socket, reads a clock, starts a thread or draws its own entropy. The daemon
//! and the simulator drive the same [`Peer`], whose documentation has the one rule for doing so.
//!
//! # The protocol
//!
//! Time is cut into *rounds*, of 100 ms by default. The 32 rounds after a peer's *head* are open, and
//! go through these rules side by side. `docs/glossary.md` has the words. Paths are
//! below `src`, but `chain/` stands for the sources of `murmuration-chain`, which has all that peers compute alike.
//!
//! **Every member publishes and gossips.**
//!
//! 1. *Upon a call to [`Peer::broadcast`],* refuse it unless this peer is live and within its share of
//!    the world's capacity (`publish/admission.rs`). By the round's end, sign what waits as a *parcel*
//!    that names the round (`publish/publisher.rs`). In a small world, name an early end for it (`publish/tempo.rs`),
//!    and let a lone voter choose among several rounds (`publish/tenders.rs`).
//! 2. *Upon signing a parcel,* hand it to the five nearest *hubs*, and stamp it again unless two admit it by
//!    the round's *cutoff* (`gossip/ingress.rs`). Hubs pass it to the *feeders* of the trees, and start
//!    its gossip. With no hubs to rely on, push it as a *ball*, with 0.7 copies for each member (`gossip/push.rs`).
//! 3. *Upon a new parcel of an open round,* check its signature and put it in the round's pool. Push it
//!    to this peer's children (`gossip/tree.rs`), and onward if it has copies left. Announce its name to
//!    a few listeners (`gossip/spread/parcels.rs`).
//! 4. *Upon hearing the name of a parcel that is lacking,* ask for it, unless the parent may yet push it (`gossip/pool.rs`).
//!    Ask the parent again for any *batch* whose number is missing (`gossip/batches.rs`).
//!
//! **The council seals each round.** Rules 5 to 8 are for its seats. A seat syncs each prevote and
//! precommit to its log before it sends it. Hubs add the votes up (`council/exchange.rs`).
//!
//! 5. *Upon its hub's draft of a round,* which lists what all the hubs admitted, prevote that (`council/draft.rs`).
//!    If the round becomes stable first, prevote the parcels in its pool, and sync those with the
//!    vote. This is attempt 0, which has no proposer (`council/round/prevote.rs`). In a council with hubs it *backs* a
//!    draft, and *holds* it once it has synced the set. It then prevotes no other until it is released (`council/voting/fast.rs`).
//! 6. *Upon a certificate of prevotes,* unless past its attempt, lock on that set and precommit it (`chain/vote.rs`).
//!    If that may be a draft, first get the set, and sync it with the vote.
//! 7. *Upon waiting too long, or its hub's word that the prevotes are split,* sign a timeout (`council/voting/sending.rs`).
//!    A certificate of timeouts opens the next attempt, for which seats drawn by lot suggest a set (`council/suggestion.rs`).
//! 8. *Upon a suggestion, or its hub's redraft,* prevote it. For a redraft a seat may leave attempt 0 at once
//!    (`council/voting/splits.rs`). A locked seat prevotes another set only if that has a
//!    certificate of prevotes from a later attempt than its lock (`chain/vote.rs`).
//!
//! **Every member delivers.** A certificate of precommits is the round's *proof*. So are the first prevotes of
//! about seven eighths of the seats, if all back one set and a quorum hold it (`council/exchange/race.rs`).
//!
//! 9. *Upon a proof,* check it against the round's council (`chain/council.rs`), fetch what is lacking
//!    of its set (`gossip/repair.rs`), and pass the proof on (`gossip/spread/proofs.rs`).
//! 10. *Upon having the proof and the set of the round after the head,* apply the set to the ledger
//!     (`chain/ledger.rs`), sort its events by (timestamp, broadcaster, sequence) into a [`Block`]
//!     (`chain/block.rs`), and append that to the log (`peer/history.rs`).
//! 11. *Upon the block being synced,* deliver it, and accept this peer's own calls in it (`io/durable.rs`).
//!     Those that the round left out go back to rule 1, in order and under new IDs.
//! 12. *Upon a parcel that its sealed round lacks,* drop it, and report a late [`Gap`] (`gossip/spread/late.rs`).
//!
//! **The world changes.**
//!
//! 13. *Once a round,* send each link a heartbeat (`members/neighbourhood/heartbeat.rs`), and steer the clock toward the
//!     median of the neighbours' (`net/clock.rs`). Accuse a neighbour that has long been silent
//!     (`members/membership.rs`). Joins, leaves and accusations are sealed like events (`chain/roster.rs`).
//! 14. *Upon delivering the last round of a term,* evict the accused who have not answered, and fix the
//!     council of the term after next, from the members that have said that they can vote
//!     (`chain/draw.rs`). No timeout ever replaces a council.
//! 15. *Upon falling behind,* replay rounds from anyone's log, and check each proof (`sync/catchup.rs`). If
//!     nobody retains them, skip to a checkpoint that its [`Roots`] vouch for (`sync/rule.rs`) and
//!     report a lost [`Gap`]. With no root, wait and say so. A newcomer first has its witnesses confirm
//!     what small councils have sealed.
//! 16. *Upon starting again,* publish a nonce, and publish no event before the *fence* that it sets, unless
//!     the nonce's round also put it back on the roster. Vote before it only in a stall, saying how good the memory is (`council/fence.rs`).
//!
//! Two peers never order two events differently, because a signed event fixes its round and rule 10 sorts.
//! They deliver the *same* events because two quorums share an honest seat: rules 5, 6, 8, 14 and 16.
//! Gossip, clocks and timeouts decide only which set is sealed, and how soon. `docs/proof.md` has
//! the proof, and `docs/guarantees.md` its assumptions.
//!
//! # Departures from EpTO
//!
//! | EpTO | Here | Why | Journal |
//! |---|---|---|---|
//! | Relays every young event to K peers in every round: K = 23 for 55 rounds, at 10,000 peers | Gossips names, and sends each parcel down a tree, or pushes it to half the peers while the rest pull: 1.1 or 1.2 copies each | Its upload was 480 to 860 times the payload, and its rounds overran our 40 | 02, 11, 113 |
//! | Delivers an event when it is old enough | Votes when its round is old enough, and delivers on the proof | A peer cannot tell a quiet world from a cut. A cut of 5 s left two worlds, and no report | 02, 10, 72 |
//! | Is done with an event when its time to live runs out | Asks again until it has the sealed set | Dead links then cost time, and not events | 70 |
//! | Takes the highest clock that it hears | Steers toward the median, and never follows an event | One packet could drag every clock to its maximum | 02, 14 |
//! | Gives an event its ID at once | Accepts an event when it is sealed | A late event can be stamped again, and an accepted one is on a quorum's disks | 10, 15 |
//! | Samples peers from a view that it is given | Draws them from a roster that is itself in the order | A quorum needs a membership that all agree on | 20 |
//! | Bears crashes and loss | Also bears Byzantine peers, a tenth by default, and disks that forget | The peers are players' machines | 35, 93 |
//!
//! The price is that a side without a quorum *holds*: it refuses events until enough seats return.
//!
//! # Reading order
//!
//! These follow one event from its call to its delivery, in under 2,000 lines with this page.
//!
//! 1. `peer/tick.rs`: the loop that calls everything else.
//! 2. `gossip/tree.rs`: how a parcel reaches everyone in a large world.
//! 3. `chain/vote.rs`: all the rules that safety rests on, with no time, network or signatures.
//! 4. `council/round/prevote.rs`: which set a seat prevotes, and when.
//! 5. `chain/ledger.rs`: what a sealed set does. Start at `Ledger::apply`.
//! 6. `chain/block.rs`: the sort.
//!
//! # Layers
//!
//! An event goes from `publish` through `gossip` to `council`, and then into the ledger. A module names only those
//! in the rows below its own, and no files form a cycle. A test keeps it so.
//!
//! | Modules | Have |
//! |---|---|
//! | `peer` | [`Peer`], which routes each input to the parts below |
//! | `publish`, `council/voting` | This peer's own events; its work as a seat and as a hub |
//! | `gossip/spread`, `restart`, `recoveries`, `snapshots`, `heads` | Parcels and proofs on their way; doubts of its own log; the owner's commands; the game's snapshots; signing for clients of topics |
//! | `members`, `sync` | Its links and its place on the roster; catching up, and serving those who do |
//! | `replica` | Its ledger, window and clock |
//! | `context` | What every part is lent: the network, the log and the alarm |
//! | The rest of `council` | The open rounds, a seat's votes, and collecting them |
//! | The rest of `gossip` | Bringing parcels to everyone |
//! | `net` | Links, the clock, and congestion control |
//! | `io` | Outputs, and what waits for the disk |
//! | `wire`, `store` | The formats of datagrams and of the log |
//! | `timeouts`, `stages` | The waits that are counted in rounds; measuring where a round's time goes |
//! | `chain`, with its `types`, `vote` and [`params`] | The crate `murmuration-chain`. It knows no time and no link |
//!
//! The `lab` feature adds what only the simulator and the fuzzers need: hooks for faults, a memo that
//! simulated peers share, signatures that are fast and insecure, and public access to `vote` and `wire`.

#![forbid(unsafe_code)]

mod context;
mod council;
mod forecheck;
mod gossip;
mod heads;
mod io;
mod members;
mod net;
mod peer;
mod publish;
mod recoveries;
mod replica;
mod restart;
mod snapshots;
mod stages;
mod store;
mod sync;
mod timeouts;

// The lab plays liars, so it needs the votes and the frames.
#[cfg(feature = "lab")]
pub use chain::vote;
#[cfg(not(feature = "lab"))]
use chain::vote;
#[cfg(feature = "lab")]
pub mod wire;
#[cfg(not(feature = "lab"))]
mod wire;

use murmuration_chain::{self as chain, types};

pub use chain::block::Block;
pub use chain::change::Line;
pub use chain::change::Recovery;
pub use chain::client_event::{self, ClientEvent, Void};
pub use chain::gate::{Barred, CERTIFICATE_GRACE, Gate};
pub use chain::histories::{Histories, Lineage, Recovered};
pub use chain::ledger::Ending;
pub use chain::marks::Mark;
#[cfg(feature = "lab")]
pub use chain::memo::Shared;
pub use chain::params;
pub use chain::recovery::{OwnerCommand, Rejected};
pub use chain::topics;
pub use council::watermark::Watermark;
pub use io::output::{Output, Read};
pub use members::listing::{Answer, Duty, Listed, MAX_LISTED, Page, Standing};
#[cfg(feature = "lab")]
pub use net::clock::ClockJump;
pub use peer::Peer;
pub use peer::config::{Config, RecoverError};
#[cfg(feature = "lab")]
pub use peer::lab::{Bearings, Founder};
pub use peer::tentative::Tentative;
pub use stages::{Histogram, Role, RoundState, Source, Stage, Stages, Wait};
pub use store::holes::may_drop;
pub use store::record::{Checkpoint, DecodeError, Note, Record};
pub use store::rewind::rewind;
pub use sync::trust::Roots;
#[cfg(feature = "lab")]
pub use types::Scheme;
pub use types::{
    AccountProof, Amendment, BlobOffer, Branch, Cause, Certificate, CheckpointId, Contact,
    CouncilSettings, CouncilStatus, Counters, Date, Desync, Event, EventId, Founding, Gap,
    HistoryId, Identity, KeyFate, LedgerVersion, LinkStatus, LogIndex, MAX_ACCOUNT_BYTES,
    MAX_CERTIFICATE_LIFE, MAX_DATAGRAM_BYTES, MAX_NAMED_VOTERS, MAX_PAYLOAD_BYTES,
    MAX_SNAPSHOT_BYTES, MAX_SNAPSHOTS, MAX_TOPIC_BYTES, Manifest, Naming, Offer, ParseError,
    PeerId, Phase, Position, Post, Receipt, Refused, Revocation, Roll, Round, Settings, Shortfall,
    Signature, Snapshot, Status, Survivor, Ticket, Time, Timestamp, Topic, Validity, VoteSecret,
    Voters, World,
};
pub use types::{delta, pieces};
pub use wire::{GameProfile, GameState, Profile};
