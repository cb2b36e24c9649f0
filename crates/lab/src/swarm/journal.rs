//! Observations on disk as they are made, so that a harness that was killed can go on.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use bytes::Bytes;
use murmuration_core::{Event, Position};
use serde::{Deserialize, Serialize};

use crate::history::{Observation, What};
use crate::schedule::{Micros, PeerIx};

#[derive(Serialize, Deserialize)]
enum Entry<O> {
    Whole(O),
    /// A peer delivered the events that the journal last saw at these positions.
    Again {
        peer: PeerIx,
        at: Micros,
        first: Position,
        count: u64,
    },
}

/// An append-only file of batches, each with its length and checksum.
pub struct Journal {
    file: File,
    batch: Vec<u8>,
    events: HashMap<Position, Event>,
}

impl Journal {
    /// Opens or creates a journal, replays what it holds, and drops a torn end.
    pub fn open(path: &Path, mut replay: impl FnMut(Observation)) -> anyhow::Result<Self> {
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let mut journal = Self { file, batch: Vec::new(), events: HashMap::new() };
        let mut rest = &bytes[..];
        while let Ok(((checksum, mut batch), after)) =
            postcard::take_from_bytes::<(u32, &[u8])>(rest)
            && checksum == crc32fast::hash(batch)
            && !batch.is_empty()
        {
            rest = after;
            while !batch.is_empty() {
                let entry;
                (entry, batch) = postcard::take_from_bytes(batch)?;
                replay(journal.expand(entry));
            }
        }
        journal.file.set_len((bytes.len() - rest.len()) as u64)?;
        Ok(journal)
    }

    fn expand(&mut self, entry: Entry<Observation>) -> Observation {
        match entry {
            Entry::Whole(observation) => {
                self.remember(&observation);
                observation
            }
            Entry::Again { peer, at, first, count } => {
                let events = (0..count).map(|step| self.events[&(first + step)].clone()).collect();
                Observation { peer, at, what: What::Delivered(events) }
            }
        }
    }

    fn remember(&mut self, observation: &Observation) {
        if let What::Delivered(events) = &observation.what {
            self.events.extend(events.iter().map(|event| (event.position, event.clone())));
        }
    }

    /// Adds an observation to the next batch.
    pub fn add(&mut self, observation: &Observation) {
        let Observation { peer, at, ref what } = *observation;
        let entry = if let What::Delivered(events) = what
            && let Some(first) = events.first().map(|event| event.position)
            && (0..)
                .zip(events)
                .all(|(step, event)| self.events.get(&(first + step)) == Some(event))
        {
            Entry::Again { peer, at, first, count: events.len() as u64 }
        } else {
            self.remember(observation);
            Entry::Whole(observation)
        };
        postcard::to_io(&entry, &mut self.batch).expect("a swarm's observations always encode");
    }

    /// Writes the batch, and syncs it.
    pub fn commit(&mut self) -> io::Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        let batch = std::mem::take(&mut self.batch);
        let framed = postcard::to_stdvec(&(crc32fast::hash(&batch), Bytes::from(batch)));
        self.file.write_all(&framed.map_err(io::Error::other)?)?;
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use murmuration_core::{EventId, PeerId, Timestamp};

    use super::*;

    fn delivery(peer: PeerIx, payloads: &[&'static str]) -> Observation {
        let id = EventId { timestamp: Timestamp(1), broadcaster: PeerId([1; 32]), sequence: 0 };
        let event = |(n, &payload)| Event {
            position: Position(n),
            id,
            topic: None,
            payload: Bytes::from(payload),
        };
        Observation { peer, at: 7, what: What::Delivered((1..).zip(payloads).map(event).collect()) }
    }

    fn encoded(observations: &[Observation]) -> Vec<u8> {
        postcard::to_stdvec(observations).unwrap()
    }

    #[test]
    fn a_journal_gives_back_agreeing_and_differing_streams_up_to_its_torn_end() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let seen = [delivery(0, &["a", "b"]), delivery(1, &["a", "b"]), delivery(2, &["b", "a"])];
        for (index, observation) in seen.iter().enumerate() {
            let mut replayed = Vec::new();
            let mut journal = Journal::open(&path, |seen| replayed.push(seen)).unwrap();
            assert_eq!(encoded(&replayed), encoded(&seen[..index]));
            journal.add(observation);
            journal.commit().unwrap();
            journal.file.write_all(&[9, 3, 0, 0]).unwrap();
        }
        let mut replayed = Vec::new();
        Journal::open(&path, |seen| replayed.push(seen)).unwrap();
        assert_eq!(encoded(&replayed), encoded(&seen));
    }
}
