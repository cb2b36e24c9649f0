//! Fetching a client's sections of the snapshots that are sealed while it reads, for its game to compare with.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::topics::{Head, Sections, Topics, select_sections};
use murmuration_chain::types::{Malformed, Offer, Position, Time};

use super::Fault;
use super::download::Download;
use crate::wire::{MAX_FETCHES, Object};

/// After a fetch it rests for this long, and for as long as the bytes would take at the rate below.
const REST: Duration = Duration::from_secs(2);
/// A tenth of the 100 kbit/s that a client of a few topics is meant to take.
const BYTES_PER_S: u64 = 1250;
/// A gateway with no game may have to fetch the snapshot first. A guess.
const PATIENCE: Duration = Duration::from_secs(60);
/// Such a gateway has an older snapshot than the newest. These are a minute's worth, at the most.
const OFFERS_KEPT: usize = 600;
/// The stream waits behind each batch of parts. One that takes less than this is followed by one of twice the size.
const BRIEF: Duration = Duration::from_millis(500);
/// After a slower one, the stream has the line to itself for so many times as long, up to a limit.
const PAUSE: (u32, Duration) = (2, Duration::from_secs(20));

/// The fetch of some topics' sections of one snapshot.
pub(super) struct SectionFetch {
    pub offer: Offer,
    download: Download,
    missing: Vec<u16>,
}

impl SectionFetch {
    pub fn new(offer: Offer) -> Self {
        Self { offer, download: Download::new(offer.hash), missing: vec![0] }
    }

    pub fn needs(&self) -> Vec<Object> {
        self.missing.iter().map(|&it| Object::Snapshot(self.offer, it)).collect()
    }

    /// Returns whether the part is new, and the joined sections once it has them all.
    pub fn take(
        &mut self,
        topics: &Topics,
        (part, bytes): (u16, Bytes),
    ) -> Result<(bool, Option<Bytes>), Malformed> {
        let is_new = self.download.take(part, bytes)?;
        let read = |range| self.download.read(range).map_err(|parts| self.missing = parts).ok();
        let topics = select_sections(&self.offer, topics, read);
        Ok((is_new, topics.map(|topics| Sections { topics, ..Sections::default() }.join())))
    }
}

/// A client's part of a sealed snapshot that its stream has passed.
#[derive(Clone, Debug)]
pub struct SealedSections {
    /// The snapshot's position.
    pub position: Position,
    /// The [`Sections`] of the client's topics.
    pub bytes: Bytes,
    /// The world's position, as far as the stream has got. Any later snapshot includes all that was handed out.
    pub reached: Position,
}

/// The parts that are asked for at once.
#[derive(Default)]
struct Batch {
    parts: Vec<Object>,
    asked_at: Option<Time>,
    next_size: usize,
    next_at: Option<Time>,
}

/// It fetches one sealed snapshot after another, in batches that suit its line. Its durations are the world's times.
#[derive(Default)]
pub(super) struct Sampler {
    /// The game wants a snapshot past this position.
    after: Option<Position>,
    /// The highest position of any head.
    reached: Position,
    /// What signed heads have named, oldest first.
    offers: VecDeque<Offer>,
    fetch: Option<SectionFetch>,
    batch: Batch,
    fetched: Option<(Position, Bytes)>,
    rests_until: Duration,
    /// Since when its gateway has given it nothing of a snapshot that is due.
    waits_since: Option<Duration>,
}

impl Sampler {
    pub fn note_head(&mut self, head: &Head) {
        self.reached = self.reached.max(head.end.position);
        self.offers.extend(head.snapshot.filter(|it| self.offers.back() != Some(it)));
        self.offers.drain(..self.offers.len().saturating_sub(OFFERS_KEPT));
    }

    /// What was sealed so far may be of a lost run.
    pub fn doubt(&mut self) {
        (self.offers, self.fetch, self.fetched, self.waits_since) = Default::default();
    }

    pub fn take_after(&mut self, after: Position) -> Option<SealedSections> {
        let fetched = self.fetched.take().filter(|it| it.0 > after);
        self.after = Some(if fetched.is_some() { self.reached } else { after });
        fetched.map(|(position, bytes)| SealedSections { position, bytes, reached: self.reached })
    }

    /// Starts a fetch if one is due, of the snapshot that the gateway `holds`.
    pub fn choose(&mut self, now: Duration, holds: Option<Offer>) -> Result<(), Fault> {
        let is_wanted = |it: &Offer| self.after.is_some_and(|after| it.position > after);
        let is_due =
            self.fetched.is_none() && now >= self.rests_until && self.offers.iter().any(is_wanted);
        if self.fetch.is_none() && is_due {
            self.rests_until = now;
            self.fetch =
                holds.filter(|it| is_wanted(it) && self.offers.contains(it)).map(SectionFetch::new);
        }
        self.waits_since = self.waits_since.or((is_due || self.fetch.is_some()).then_some(now));
        self.waits_since.take_if(|it| now > *it + PATIENCE).map_or(Ok(()), |_| Err(Fault::Lacks))
    }

    /// Starts the next batch, once the last has come and the stream has had its turn.
    pub fn pace(&mut self, now: Time) {
        if !self.needs().is_empty() {
            return;
        }
        let Batch { parts, asked_at, next_size, next_at } = &mut self.batch;
        let size = std::mem::take(parts).len();
        match asked_at.take().map(|it| now.since(it)) {
            Some(took) if took < BRIEF => *next_size = 2 * size,
            Some(took) => {
                (*next_size, *next_at) = (size / 2, Some(now + (took * PAUSE.0).min(PAUSE.1)))
            }
            None => {}
        }
        if let Some(fetch) = self.fetch.as_ref().filter(|_| *next_at <= Some(now)) {
            parts.extend(fetch.needs().into_iter().take((*next_size).clamp(1, MAX_FETCHES)));
            // An outline is too small to tell how fast the line is.
            *asked_at = (fetch.missing != [0]).then_some(now);
        }
    }

    pub fn needs(&self) -> Vec<Object> {
        let missing = self.fetch.iter().flat_map(SectionFetch::needs);
        missing.filter(|it| self.batch.parts.contains(it)).collect()
    }

    /// Takes the answer for a part of a snapshot. Returns whether that was needed.
    pub fn take(
        &mut self,
        topics: &Topics,
        (offer, part, bytes): (Offer, u16, Option<Bytes>),
    ) -> Result<bool, Malformed> {
        let Some(fetch) = self.fetch.as_mut().filter(|it| it.offer == offer) else {
            return Ok(false);
        };
        let Some(bytes) = bytes else {
            (self.fetch, self.rests_until) = (None, self.rests_until + REST);
            return Ok(false);
        };
        let cost = Duration::from_millis(1000 * bytes.len() as u64 / BYTES_PER_S);
        let (is_new, sections) = fetch.take(topics, (part, bytes))?;
        if is_new {
            (self.rests_until, self.waits_since) = (self.rests_until + cost, None);
        }
        if let Some(sections) = sections {
            (self.fetch, self.fetched) = (None, Some((offer.position, sections)));
            self.rests_until += REST;
        }
        Ok(is_new)
    }
}
