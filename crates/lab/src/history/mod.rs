//! The record of what every client sent and got back.
//!
//! Each distinct event is stored once, in a table sorted by key. A peer's stream is then a few
//! *runs* of that table, plus the times at which batches arrived. Nothing is approximated: a stream
//! with a swap, a repeat or a hole just needs more runs. So a history grows with events and
//! batches, never with their product.

mod file;
mod merge;
mod outage;
mod placement;
mod recorder;
mod timings;
mod usage;

use std::collections::BTreeMap;
use std::ops::Range;

use murmuration_core::{EventId, Gap, PeerId, Receipt};
use serde::{Deserialize, Serialize};

pub use outage::Outage;
pub use recorder::{Batch, ClientNews, Observation, Recorder, What};
pub use timings::{Counts, Timings, Waits};
pub use usage::{Offset, Usage};

use crate::link::OtherTally;
use crate::scenario::Scenario;
pub use crate::schedule::Answer;
use crate::schedule::{Life, Mark, Micros, PeerIx, Schedule};
pub use crate::units::{DEADLINE_ROUNDS, Millis};

/// What one machine recorded, or several, merged.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    /// What was run.
    pub scenario: Scenario,
    /// What was done to the peers.
    pub plan: Plan,
    /// Who ran it.
    pub runner: Runner,
    /// Whether this records the whole run. If not, calls may have been made that it lacks.
    pub complete: bool,
    /// Every distinct event that any peer delivered, sorted by key.
    pub events: Vec<Seen>,
    /// Every call, by its number.
    pub calls: BTreeMap<u32, CallRecord>,
    /// What each peer's client saw. Empty for the peers of other machines.
    pub streams: Vec<Stream>,
}

/// What the checker needs to know of the schedule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// When each peer ran, and when it was healthy.
    pub lives: Vec<Life>,
    /// When calls were made.
    pub load: Range<Micros>,
    /// When the run ended.
    pub end: Micros,
    /// When each fault struck.
    pub marks: Vec<Mark>,
    /// Named groups of peers.
    pub groups: BTreeMap<String, Vec<PeerIx>>,
}

/// The simulator, or one machine's share of a swarm.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Runner {
    /// `sim` or `swarm`.
    pub name: String,
    /// This machine's index.
    pub machine: u32,
    /// How many machines share the run.
    pub machines: u32,
    /// Each machine's region, as an index into the scenario's. Empty if they have none.
    pub regions: Vec<usize>,
    /// The most by which two machines' clocks differ.
    pub clock_error: Micros,
    /// Whether one peer's calls reach it in the order in which they were recorded.
    pub ordered_calls: bool,
    /// What a reader of the report should know, such as a fault that could not be injected.
    pub notes: Vec<String>,
    /// Time zero on the first machine's wall clock, where several share the run.
    pub start_unix_us: Option<u64>,
    /// What a swarm cost each machine.
    pub usage: Vec<Usage>,
    /// Where the time went, as its peers say.
    pub timings: Timings,
}

/// A delivered event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seen {
    /// Its name and sort key.
    pub id: EventId,
    /// Its payload.
    pub payload: Payload,
}

/// A payload, in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Payload {
    /// Exactly that of the call with this number.
    Call(u32),
    /// That of no call. This is its hash.
    Other(u64),
}

/// A call and its retries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CallRecord {
    /// Where it was made.
    pub peer: PeerIx,
    /// When its first try was due.
    pub scheduled: Millis,
    /// When it was first really made.
    pub made: Millis,
    /// The size of its payload.
    pub bytes: u32,
    /// How often it was made.
    pub tries: u8,
    /// How many tries were refused.
    pub refusals: u8,
    /// How long after it was first made the first refusal came.
    pub refused_after: Millis,
    /// Whether its first try was refused because the peer was not live.
    pub found_not_live: bool,
    /// When it was first accepted, and the [`fingerprint`] of the receipt.
    pub accepted: Option<(Millis, u16)>,
    /// Whether a later try was accepted with another receipt.
    pub receipts_differ: bool,
    /// When and where each try was made that was neither accepted nor refused within 40 rounds.
    pub unanswered: Vec<(Millis, PeerIx)>,
}

/// What one peer's client saw, across all its restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    /// The identities that the peer ran under.
    pub ids: Vec<PeerId>,
    /// What happened, in order.
    pub entries: Vec<Entry>,
    /// When the runs' events arrived. The counts add up to those of the runs.
    pub arrivals: Vec<Arrival>,
    /// What the peer sent in each second of the run.
    pub uploads: Vec<Sent>,
    /// The seconds in which its line carried something for others, and what.
    pub meters: Vec<(usize, Meter)>,
    /// The signed heads that it sent to clients.
    pub served: Vec<Served>,
    /// The clients of the sample that live beside it, by their numbers.
    pub clients: BTreeMap<u32, ClientStream>,
}

/// What a client that runs the shipped code saw.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientStream {
    /// The position after which it reads, and how long it took to get there from its link.
    pub joined: Option<(u64, Millis)>,
    /// When it read each event, and at what position.
    pub events: Vec<(Millis, u64, Seen)>,
    /// What it was sent in the second half of the load, with every header.
    pub bytes: u64,
}

/// A signed head that a gateway sent to its clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    /// When they have it.
    pub at: Millis,
    /// The last position that it proves.
    pub position: u32,
}

/// What left a peer's uplink.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// The bytes, with every header.
    pub bytes: u64,
    /// The packets, or zero where the runner cannot count them.
    pub packets: u64,
}

/// What a peer's line did for others in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meter {
    /// How the rest of the household's traffic fared.
    pub other: OtherTally,
    /// What it carried as a relay, with headers.
    pub relayed_bytes: u64,
    /// What it dropped as a relay, for want of budget.
    pub relay_refused_bytes: u64,
}

/// One thing in a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// The peer started.
    Started {
        /// Whether it had lost some or all of its disk.
        forgot: bool,
    },
    /// It delivered events.
    Run(Run),
    /// It reported a gap.
    Gap(Millis, Gap),
    /// The world dropped it from its members.
    Evicted(Millis),
    /// It failed, for a reason that nobody injected.
    Failed(Millis, String),
}

/// Consecutive events of the table, delivered at consecutive positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    /// The first event's index in the table.
    pub first: u32,
    /// The position that it was delivered at.
    pub position: u64,
    /// How many events.
    pub count: u32,
}

/// Events that reached a client together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// When.
    pub at: Millis,
    /// How many.
    pub count: u32,
}

impl History {
    /// The length of 40 rounds.
    pub fn deadline(&self) -> Millis {
        DEADLINE_ROUNDS * self.scenario.world.round_ms()
    }
}

impl Plan {
    /// The plan of a schedule.
    pub fn of(schedule: &Schedule) -> Self {
        Self {
            lives: schedule.lives(),
            load: schedule.load.clone(),
            end: schedule.end,
            marks: schedule.marks.clone(),
            groups: schedule.groups.clone(),
        }
    }
}

impl CallRecord {
    /// Whether every try was refused.
    pub fn refused(&self) -> bool {
        self.refusals >= self.tries
    }
}

impl Run {
    /// Its events' indexes in the table.
    pub fn events(&self) -> Range<u32> {
        self.first..self.first + self.count
    }

    /// The position after its last event's.
    pub fn next_position(&self) -> u64 {
        self.position.saturating_add(self.count.into())
    }

    /// Grows to take in `next`, if that follows on.
    fn absorb(&mut self, next: Run) -> bool {
        let follows = next.first == self.events().end && next.position == self.next_position();
        self.count += if follows { next.count } else { 0 };
        follows
    }
}

impl Stream {
    /// Its runs, in order.
    pub fn runs(&self) -> impl Iterator<Item = Run> + '_ {
        self.entries.iter().filter_map(|entry| match entry {
            Entry::Run(run) => Some(*run),
            _ => None,
        })
    }

    /// Its deliveries in order, as a time and the indexes of the events that arrived then.
    pub fn deliveries(&self) -> impl Iterator<Item = (Millis, Range<u32>)> + '_ {
        let (mut runs, mut arrivals) = (self.runs(), self.arrivals.iter());
        let (mut events, mut arrival) = (0..0, Arrival { at: 0, count: 0 });
        std::iter::from_fn(move || {
            while events.is_empty() {
                events = runs.next()?.events();
            }
            while arrival.count == 0 {
                arrival = *arrivals.next()?;
            }
            let count = arrival.count.min(events.end - events.start);
            arrival.count -= count;
            events.start += count;
            Some((arrival.at, events.start - count..events.start))
        })
    }

    fn push_run(&mut self, run: Run) {
        if let Some(Entry::Run(last)) = self.entries.last_mut()
            && last.absorb(run)
        {
            return;
        }
        self.entries.push(Entry::Run(run));
    }
}

/// A time on the harness's clock, to the nearest millisecond.
pub fn millis(at: Micros) -> Millis {
    (at.saturating_add(500) / 1000).try_into().unwrap_or(Millis::MAX)
}

/// Stands for a receipt in a history, where the whole of it would be most of the bytes. One wrong
/// receipt in 65,536 goes unnoticed.
pub fn fingerprint(receipt: &Receipt) -> u16 {
    hash(receipt) as u16
}

fn hash(value: &(impl Serialize + ?Sized)) -> u64 {
    let bytes = postcard::to_stdvec(value).expect("plain data always encodes");
    u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("32 bytes hold 8"))
}
