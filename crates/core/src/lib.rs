//! The Murmuration protocol, without I/O: one final order of events among thousands of untrusted
//! peers.
//!
//! Events spread by gossip and sort by logical time, as in EpTO ([Matos and others, Middleware
//! 2015](https://doi.org/10.1145/2814576.2814804)). EpTO delivers an event once it is old enough
//! that all earlier events have *almost surely* arrived. Here a committee, drawn at random, agrees
//! on each round's events by Tendermint's rules, and everyone delivers on the committee's proof.
//!
//! The core never opens a socket, reads a clock, starts a thread or draws its own entropy. The
//! daemon and the simulator drive the same [`Peer`], whose documentation has the one rule for doing
//! so.
//!
//! # The protocol
//!
//! Time is cut into *rounds*, of 100 ms by default. The 32 rounds after the last one that a peer
//! has applied, its *head*, are open, and go through these rules side by side. Paths are below
//! `src`, and the [glossary](#glossary) explains the words in italics.
//!
//! **Every member publishes and gossips.**
//!
//! 1. *Upon a call to [`Peer::broadcast`],* refuse the event unless this peer is live and within
//!    its share of the world's capacity (`publish/admission.rs`). Before the round ends, sign the
//!    waiting events as a *parcel* that names the round (`publish/publisher.rs`).
//! 2. *Upon signing a parcel,* send it to up to five of the nearest *hubs*, which admit it until the
//!    round's *cutoff*. If none acknowledges it, sign its events again for a later round
//!    (`gossip/ingress.rs`). Hubs pass it to the *feeders* at the tops of the broadcast trees
//!    (`order/draft.rs`), and start to gossip it. If there are no hubs to rely on, gossip it
//!    directly, with one copy for each member of a small world and 0.7 in a large one
//!    (`gossip/push.rs`).
//! 3. *Upon a new parcel of an open round,* check its signature and put it in the round's *pool*
//!    (`gossip/spread.rs`). Push it to this peer's children (`gossip/tree.rs`), gossip any copies
//!    that remain, and announce its name to a few listeners. If the game wants early guesses, show
//!    its events as [`Tentative`] (`order/tentative.rs`).
//! 4. *Upon the announcement of a missing parcel,* request the parcel, unless this peer's parent
//!    may yet push it (`order/pool.rs`).
//!
//! **The council seals each round.** Rules 5 to 8 are for its members, the *seats*. A seat syncs
//! each prevote and precommit to its log before sending the vote (`council/voting.rs`). Hubs add
//! the votes up (`council/exchange.rs`).
//!
//! 5. *Upon its hub's draft of a round,* which lists what all the hubs admitted, prevote that set
//!    (`order/draft.rs`). If the hub is silent, prevote a backup hub's draft (`council/hub.rs`). If
//!    the round becomes *stable* with no draft, prevote the parcels in the pool, and sync them with
//!    the vote. This is attempt 0, which has no proposer (`order/round.rs`).
//! 6. *Upon a certificate of prevotes,* lock on its set and precommit it, unless this seat is
//!    already in a later attempt (`vote.rs`). If the set may be a draft, first fetch it, and sync
//!    it with the vote.
//! 7. *Upon waiting too long,* sign a timeout (`order/seat.rs`). A certificate of timeouts opens
//!    the next attempt, for which seats drawn by lot suggest a set (`order/suggestion.rs`).
//! 8. *Upon a suggestion,* prevote it. A locked seat prevotes another set only if that set has a
//!    certificate of prevotes from the lock's attempt or a later one (`vote.rs`).
//!
//! **Every member delivers.** A certificate of precommits is the round's *proof*.
//!
//! 9. *Upon a proof,* check it against the round's council (`chain/council.rs`), fetch the missing
//!    parcels of its set, and pass the proof on (`gossip/proofs.rs`). If links are ahead and no
//!    proof has come, ask them. One request brings the proof and the list of the set
//!    (`order/repair.rs`).
//! 10. *Upon having the proof and the set of the round after the head,* apply the set to the ledger
//!     (`chain/ledger.rs`), sort its events by (timestamp, broadcaster, sequence) into a [`Block`]
//!     (`chain/block.rs`), and append that to the log (`peer/history.rs`).
//! 11. *Upon the block being synced,* deliver it, and accept this peer's own events in it
//!     (`io/durable.rs`). Own events that the round left out go back to rule 1, in order and under
//!     new IDs.
//! 12. *Upon a parcel that has missed its sealed round,* drop it, and report a late [`Gap`]
//!     (`gossip/spread.rs`).
//!
//! **The world changes.**
//!
//! 13. *Once a round,* send a heartbeat on each link that carries parcels or their names. Other
//!     links, and all links of an idle world, may get fewer (`net/heartbeat.rs`). Steer the clock
//!     toward the median of the neighbours' (`net/clock.rs`). Accuse a neighbour that has long been
//!     silent (`members/membership.rs`). Joins, leaves and accusations are sealed like events
//!     (`chain/roster.rs`).
//! 14. *Upon delivering the last round of a term,* evict the accused who have not answered, and fix
//!     the council of the term after next, from the members that have said that they can vote
//!     (`chain/draw.rs`). No timeout ever replaces a council. Once four voters in five speak a
//!     newer version of the protocol, schedule the move to that version (`chain/ledger.rs`).
//! 15. *Upon falling behind,* replay rounds from anyone's log, and check each proof
//!     (`sync/catchup.rs`). If nobody retains those rounds, skip to a checkpoint that one of this
//!     peer's [`Roots`] names (`sync/trust.rs`), and report a lost [`Gap`]. With no root, wait and
//!     say so.
//! 16. *Upon restarting,* publish a nonce. The round that seals the nonce sets the *fence*. Before
//!     the fence, publish no event and vote only if the world stalls, and mark each such vote as
//!     coming from a seat that may have forgotten its earlier votes (`council/fence.rs`).
//!
//! Two peers never order two events differently, because a signed event fixes its round and rule 10
//! sorts. They deliver the *same* events because two quorums share an honest seat: rules 6, 8, 14
//! and 16. Gossip, clocks and timeouts decide only which set is sealed, and how soon.
//! `docs/guarantees.md` has the proof and its assumptions.
//!
//! # Departures from EpTO
//!
//! | EpTO | Here | Why | Journal |
//! |---|---|---|---|
//! | Relays every young event to K peers in every round: K = 23 for 55 rounds, at 10,000 peers | Gossips names, and sends each parcel down a tree, or pushes it to half the peers while the rest pull: 1.1 or 1.2 copies each | Its upload was 480 to 860 times the payload, and its rounds overran our 40 | 02, 11, 113 |
//! | Delivers an event when it is old enough | Votes on the hubs' draft, or when the round is old enough, and delivers on the proof | A peer cannot tell a quiet world from a cut. A cut of 5 s left two worlds, and no report | 02, 10, 72 |
//! | Is done with an event when its time to live runs out | Asks again until it has the sealed set | Dead links then cost time, and not events | 70 |
//! | Takes the highest clock that it hears | Steers toward the median, and never follows an event | One packet could drag every clock to its maximum | 02, 14 |
//! | Gives an event its ID at once | Accepts an event when it is sealed | A late event can be stamped again, and an accepted one is on a quorum's disks | 10, 15 |
//! | Samples peers from a view that it is given | Draws them from a roster that is itself in the order | A quorum needs a membership that all agree on | 20 |
//! | Bears crashes and loss | Also bears Byzantine peers, a tenth by default, and disks that forget | The peers are players' machines | 35, 93 |
//!
//! The price is that a side of a partition without a quorum *holds*: it refuses events until enough
//! seats return.
//!
//! # Glossary
//!
//! | Word | Meaning | Elsewhere |
//! |---|---|---|
//! | world | One order of events, with its own peers and settings | group, chain |
//! | round | A span of logical time, whose events are sealed together | height, slot |
//! | head, window | The last round that a peer has applied; the 32 open rounds after it | commit index, pipeline |
//! | parcel | Some of one publisher's events of one round, in one datagram under one signature | signed batch |
//! | stamp | To give events their round and timestamp, by signing them in a parcel | |
//! | ball, reach | A parcel that is being pushed by gossip; how many more copies are to be made of it | EpTO's ball |
//! | pool, set | The parcels that a peer has for a round; the parcels that a vote names by their digest | mempool, value |
//! | stable | Said of a round that is so old that its parcels have almost surely all arrived | EpTO's stable |
//! | quiet batch | 16 empty rounds in a row, which one vote seals | |
//! | tentative | Said of an event that is shown before its round is sealed, and may be withdrawn | optimistic delivery |
//! | council, seat | The members that vote, 2,048 at most by default; one of them | committee, validator |
//! | term, epoch | 32 rounds with one council; the rounds between two draws | |
//! | anchor | The hash of the history that fixed a term's council. Every vote signs it | |
//! | attempt | One try at sealing a round | Tendermint's round, view |
//! | suggestion | A set that is put forward for a later attempt | proposal |
//! | sum, collector | Votes added up into one BLS signature; a seat that adds them | aggregate, aggregator |
//! | client | A seat that sends its votes to a collector, and gets that collector's certificates | |
//! | hub, backup | A seat on a strong line that admits parcels and collects votes; a further hub that sends a seat its draft's digest | super-peer |
//! | crew, standby | The hubs, or an equal number of seats that can collect votes in their place; a seat in such a further crew | |
//! | cutoff, draft | When hubs stop admitting a round's parcels; a hub's list of what all the hubs admitted | |
//! | echo | Among hubs, a second report of the parcels that few hubs reported. On a link, what a heartbeat shows of the path in each direction | |
//! | shed | To do less for others, as a hub or a peer with an upload limit does while it sends more than its share of its line | load shedding |
//! | feeder, parent, child | One of 32 strong members at the tops of the trees; the link that pushes every parcel to this peer; a link that this peer pushes every parcel to | broadcast tree |
//! | leaf, starved | A peer that relays nothing for others, because its line is weak or it is starved; short of processor time | |
//! | certificate | A sum with a quorum of signers | quorum certificate |
//! | permit | The owner's signed admission of one player, in a world that asks for one | client certificate |
//! | proof, seal | A certificate of precommits; to make a round final with one | commit, finalise |
//! | notary | The part of a peer that signs and checks votes | |
//! | block, ledger | A sealed round's events in order; the state that all peers compute from the blocks | replicated state |
//! | position | An event's number in the order, the same at every peer | offset |
//! | roster, slot | The ledger's list of members; a member's index in it | membership |
//! | link, neighbour | A peer that exchanges heartbeats with this one; one of the 32 members that this peer links to because the roster's rings or its own random sample name them | partial view |
//! | ring | One of 16 public, shuffled orders of the roster. In a large world, the members on either side of a peer are its neighbours | |
//! | guest | A link to any peer that is not a neighbour | |
//! | source, listener | A near link that announces parcels to this peer; a link that this peer announces to | lazy push |
//! | score | How reliably a link has answered this peer's requests for parcels | peer score |
//! | hedge | To ask more peers without waiting for the first | hedged request |
//! | hello | A small parcel that answers an accusation, or carries a restarted peer's nonce | |
//! | fence | The first round that a peer cannot have voted in before its last restart | |
//! | note | A log record for the peer's own use, such as its votes | write-ahead record |
//! | checkpoint, snapshot | A copy of the ledger; a copy of the *game's* state | |
//! | root, witness | Something that a peer believes without a proof; another peer that it asks which checkpoint to skip to | trust anchor |
//! | provider | A peer that claims to have the rounds or the snapshot that this peer is fetching | |
//! | lasting contact | A peer that the owner lists as honest and as keeping its address | seed node |
//! | outline | The hashes of the pieces of a checkpoint or a snapshot. The outline's own hash names the whole | hash list |
//! | desync | A game's snapshot differs from the hash that the seats' reports sealed | |
//! | milestone | Every 64th round, at which the ledger expires things and may be checkpointed | |
//! | bar, throttle, suspension | One peer's ban on an equivocator; one peer's limit on all publishers in a flood; the ledger's ban on a flooder | |
//! | line, uplink | A peer's internet connection; its outgoing bandwidth, which all links share | |
//! | driver, call | The program that runs a [`Peer`]; the game's request to publish an event | |
//! | liar | A peer that breaks the protocol on purpose | Byzantine peer |
//! | history, branch | The sequence of rounds that follows from one recovery; the round where one history leaves another | timeline, fork point |
//! | owner, recovery | The holder of the world's key; the owner's command to go on without a lost quorum | forced reconfiguration |
//!
//! # Reading order
//!
//! These files follow one event from its call to its delivery, in under 2,000 lines with this page.
//!
//! 1. `peer/tick.rs`: the loop that calls everything else.
//! 2. `publish/publisher.rs`: how a call becomes a parcel, and how the call is answered.
//! 3. `gossip/tree.rs`: how a parcel reaches everyone in a large world.
//! 4. `vote.rs`: all the voting rules that safety rests on, with no time, network or signatures.
//! 5. `order/round.rs`: when a seat votes, and how a peer gets the sealed set.
//! 6. `chain/block.rs`: the block that the ledger makes of a sealed set, and the sort of its
//!    events.
//! 7. `io/durable.rs`: the log, which holds back every vote and delivery until it is on disk.
//!
//! The list leaves out the hubs. Rules 2 and 5 name the files in which hubs admit parcels and draft
//! a round. Read those after the second file.
//!
//! # Layers
//!
//! A module imports only from the rows below its own, and no files form a cycle. A test checks
//! this.
//!
//! | Modules | Have |
//! |---|---|
//! | `peer` | [`Peer`], which owns the parts below and routes each input to them |
//! | `publish`, `sync` | `Publisher`, for this peer's own events; `Catchup`, for a peer that is behind |
//! | `members` | This peer's neighbours, and its place on the roster |
//! | `gossip`, `council` | `Spread`, which brings parcels to everyone; `Voting`, which casts and collects votes |
//! | `order` | `Replica`: the ledger, the clock, and the open rounds with their parcels and votes |
//! | `net` | `Net`: links, congestion control, and the measurements of clocks and hubs |
//! | `io` | Outputs, and the `Log`, which holds some of them back until the disk has synced |
//! | `wire`, `store` | The formats of datagrams and of the log |
//! | `chain` | What all peers compute alike. It knows no time and no link |
//! | `timeouts` | The waits that are counted in rounds |
//! | [`params`] | The numbers that follow from a world's size |
//! | `types`, `vote` | Plain values; the rules of the vote |
//!
//! The `lab` feature adds no code. It opens a peer's private state to `murmuration-hooks`, which has
//! what only the simulator, the fuzzers and the tests need.

#![forbid(unsafe_code)]
// The parts that the `lab` feature opens are no public interface. The core is also checked without it.
#![cfg_attr(feature = "lab", allow(missing_docs, private_interfaces))]

mod chain;
mod council;
mod gossip;
mod io;
mod members;
mod net;
mod order;
pub mod params;
mod peer;
mod publish;
mod store;
mod sync;
mod timeouts;
mod types;
pub mod vote;
pub mod wire;

/// The private types that `murmuration-hooks` and the simulator's memo have to name.
#[cfg(feature = "lab")]
pub mod internals {
    pub use crate::chain::memo::{Compute, Sealed};
    pub use crate::chain::{ledger::Ledger, parcel::ParcelSet};
    pub use crate::order::Replica;
    pub use crate::order::suggestion::{Choice, attempt_of, sign as sign_suggestion};
    pub use crate::store::record::{NoteKind, Votes};
    pub use crate::types::bls::{Bls, Cosigners, Scheme, Signatures};
}

/// The figures and rules that `murmuration-forecast` needs besides [`params`].
pub mod planning {
    pub use crate::chain::draw::{WARM_UP_ROUNDS, WORN_AT_ONE_IN};
    pub use crate::chain::parcel::{ITEM_ROOM, PARCEL_OVERHEAD_BYTES};
    pub use crate::net::pacer::PACKET_OVERHEAD_BYTES;
    pub use crate::vote::Thresholds;
}

pub use chain::block::Block;
pub use chain::change::Recovery;
pub use chain::gate::{Barred, Gate};
pub use chain::histories::{Histories, Lineage};
pub use chain::memo::Shared;
pub use chain::parcel::Parcel;
pub use chain::recovery::{OwnerCommand, Rejected};
pub use io::output::{Output, Read};
pub use peer::Peer;
pub use peer::config::{Config, RecoverError};
pub use store::record::{Checkpoint, Note, Record};
pub use store::rewind::rewind;
pub use sync::trust::Roots;
pub use types::*;

// The unit tests are another build of this crate than the one that `murmuration-hooks` is linked with, so
// they compile its signature schemes for themselves.
#[cfg(test)]
extern crate self as murmuration_core;
#[cfg(test)]
#[path = "../../hooks/src/schemes.rs"]
mod schemes;
