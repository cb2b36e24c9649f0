//! Histories on disk: numbers stored as differences, in postcard, compressed.
//!
//! Every machine of a swarm sees the same table of events, and that table is most of its history.
//! So the table is cut into pages at points that its content decides. A few machines keep each
//! page, and the others store only its hash, which loses nothing as long as they all agree.

use std::collections::{BTreeMap, HashMap};
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use murmuration_core::{EventId, PeerId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{CallRecord, History, Millis, Payload, Plan, Runner, Seen, Stream, hash};

const MAGIC: &[u8] = b"murmuration history 9\n";
/// A page starts at each event whose call's number is a multiple of this.
const PAGE_CALLS: u32 = 512;
/// How many machines keep each page, so that it survives the loss of all but one of them.
const KEEPERS: u32 = 3;

#[derive(Serialize, Deserialize)]
struct File {
    /// JSON, which unlike postcard can tell a count from a share.
    scenario: String,
    plan: Plan,
    runner: Runner,
    complete: bool,
    broadcasters: Vec<PeerId>,
    pages: Vec<Page>,
    calls: Vec<CallRow>,
    /// The times of arrivals are differences.
    streams: Vec<Stream>,
}

#[derive(Serialize, Deserialize)]
enum Page {
    Kept(Vec<EventRow>),
    Hashed { hash: u64, events: u32, timestamp: Timestamp },
}

/// Timestamp (since the last row's), broadcaster's index, sequence, payload.
type EventRow = (u64, u32, u64, PayloadRow);

#[derive(Serialize, Deserialize)]
enum PayloadRow {
    /// Since the last row's call.
    Call(i32),
    Other(u64),
}

/// Number and due time (since the last row's), when made and accepted (since due), and the rest.
type CallRow = (
    u32,
    i32,
    i32,
    Option<(i32, [u8; 2])>,
    (u32, u32, u8, (u8, u32), [bool; 2]),
    Vec<(Millis, u32)>,
);

impl History {
    /// Writes one machine's history. The file is replaced whole or not at all.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let mut encoder = GzEncoder::new(MAGIC.to_vec(), Compression::default());
        encoder.write_all(&postcard::to_stdvec(&File::of(self)?)?)?;
        let unfinished = path.with_added_extension("part");
        std::fs::write(&unfinished, encoder.finish()?)
            .and_then(|()| std::fs::rename(&unfinished, path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads and merges the histories of all the machines of one run.
    pub fn load(paths: &[impl AsRef<Path>]) -> anyhow::Result<History> {
        let read = |path: &Path| {
            File::read(path).with_context(|| format!("cannot read the history {}", path.display()))
        };
        let files = paths.iter().map(|path| read(path.as_ref()));
        let files = files.collect::<anyhow::Result<Vec<_>>>()?;
        let mut kept = HashMap::new();
        for file in &files {
            for page in &file.pages {
                if let Page::Kept(rows) = page {
                    let events = unpack_events(rows, &file.broadcasters)?;
                    kept.insert(hash(&events), events);
                }
            }
        }
        History::merge(files.into_iter().map(|file| file.open(&kept)).collect::<Result<_, _>>()?)
    }
}

impl File {
    fn of(history: &History) -> anyhow::Result<File> {
        let mut broadcasters = Broadcasters::default();
        let mut start = 0;
        let mut page = |events: &[Seen]| {
            start += events.len() as u32;
            if history.may_hash(events, start - events.len() as u32) {
                let timestamp = events[0].id.timestamp;
                Page::Hashed { hash: hash(events), events: events.len() as u32, timestamp }
            } else {
                Page::Kept(pack_events(events, &mut broadcasters))
            }
        };
        let pages = history.events.chunk_by(|_, next| page_number(next).is_none()).map(&mut page);
        let pages = pages.collect();
        let mut streams = history.streams.clone();
        for stream in &mut streams {
            let mut last = 0;
            for arrival in &mut stream.arrivals {
                (arrival.at, last) = (arrival.at.wrapping_sub(last), arrival.at);
            }
        }
        Ok(File {
            scenario: serde_json::to_string(&history.scenario)?,
            plan: history.plan.clone(),
            runner: history.runner.clone(),
            complete: history.complete,
            broadcasters: broadcasters.list,
            pages,
            calls: pack_calls(&history.calls),
            streams,
        })
    }

    fn read(path: &Path) -> anyhow::Result<File> {
        let bytes = std::fs::read(path)?;
        let packed = bytes.strip_prefix(MAGIC).context("it is not a history of this version")?;
        let mut bytes = Vec::new();
        GzDecoder::new(packed).read_to_end(&mut bytes).context("it is damaged")?;
        Ok(postcard::from_bytes(&bytes)?)
    }

    fn open(mut self, kept: &HashMap<u64, Vec<Seen>>) -> anyhow::Result<History> {
        let mut events = Vec::new();
        for page in &self.pages {
            match *page {
                Page::Kept(ref rows) => events.extend(unpack_events(rows, &self.broadcasters)?),
                Page::Hashed { hash, .. } if kept.contains_key(&hash) => {
                    events.extend(&kept[&hash])
                }
                Page::Hashed { hash, events: count, timestamp } => {
                    self.runner.notes.push(UNMATCHED.into());
                    self.runner.notes.dedup();
                    let broadcaster = PeerId([0; 32]);
                    events.extend((0..count.into()).map(|sequence| Seen {
                        id: EventId { timestamp, broadcaster, sequence },
                        payload: Payload::Other(hash),
                    }));
                }
            }
        }
        ensure!(self.streams.len() == self.plan.lives.len(), "a history has too few streams");
        for stream in &mut self.streams {
            let known = stream.runs().all(|run| run.events().end as usize <= events.len());
            ensure!(known, "a history names events that it does not hold");
            let mut last = 0u32;
            for arrival in &mut stream.arrivals {
                last = last.wrapping_add(arrival.at);
                arrival.at = last;
            }
        }
        Ok(History {
            scenario: serde_json::from_str(&self.scenario)?,
            plan: self.plan,
            runner: self.runner,
            complete: self.complete,
            events,
            calls: unpack_calls(&self.calls),
            streams: self.streams,
        })
    }
}

const UNMATCHED: &str = "a machine delivered events that match no other's record of them, and \
    they count as never broadcast: either the world split, or several histories are missing";

impl History {
    /// Whether a page is another machine's to keep, and is surely the same there if all is well:
    /// one peer delivered it without a break, and went on into the next page.
    fn may_hash(&self, page: &[Seen], start: u32) -> bool {
        let Runner { machine, machines, .. } = self.runner;
        let end = start + page.len() as u32;
        let mut runs = self.streams.iter().flat_map(Stream::runs);
        machines > KEEPERS
            && page_number(&page[0]).is_some_and(|page| !is_keeper(page, machine, machines))
            && runs.any(|run| run.first <= start && end < run.events().end)
    }
}

/// A page's keepers are evenly spaced, since a fault often strikes machines with consecutive numbers.
fn is_keeper(page: u32, machine: u32, machines: u32) -> bool {
    (0..KEEPERS).any(|it| (page + machine) % machines == it * machines / KEEPERS)
}

fn page_number(event: &Seen) -> Option<u32> {
    match event.payload {
        Payload::Call(number) if number % PAGE_CALLS == 0 => Some(number / PAGE_CALLS),
        _ => None,
    }
}

#[derive(Default)]
struct Broadcasters {
    list: Vec<PeerId>,
    indexes: HashMap<PeerId, u32>,
}

fn pack_events(events: &[Seen], broadcasters: &mut Broadcasters) -> Vec<EventRow> {
    let (mut last_timestamp, mut last_call) = (0, 0);
    let row = |&Seen { id, payload }: &Seen| {
        let broadcaster = *broadcasters.indexes.entry(id.broadcaster).or_insert_with(|| {
            broadcasters.list.push(id.broadcaster);
            broadcasters.list.len() as u32 - 1
        });
        let payload = match payload {
            Payload::Call(call) => {
                PayloadRow::Call(since(call, std::mem::replace(&mut last_call, call)))
            }
            Payload::Other(hash) => PayloadRow::Other(hash),
        };
        let last_timestamp = std::mem::replace(&mut last_timestamp, id.timestamp.0);
        (id.timestamp.0.wrapping_sub(last_timestamp), broadcaster, id.sequence, payload)
    };
    events.iter().map(row).collect()
}

fn unpack_events(rows: &[EventRow], broadcasters: &[PeerId]) -> anyhow::Result<Vec<Seen>> {
    let (mut timestamp, mut call) = (0u64, 0u32);
    let event = |(step, broadcaster, sequence, payload): &EventRow| {
        timestamp = timestamp.wrapping_add(*step);
        let broadcaster = *broadcasters.get(*broadcaster as usize)?;
        let payload = match *payload {
            PayloadRow::Call(step) => {
                call = call.wrapping_add_signed(step);
                Payload::Call(call)
            }
            PayloadRow::Other(hash) => Payload::Other(hash),
        };
        let id = EventId { timestamp: Timestamp(timestamp), broadcaster, sequence: *sequence };
        Some(Seen { id, payload })
    };
    rows.iter().map(event).collect::<Option<_>>().context("a history names an unknown broadcaster")
}

fn pack_calls(calls: &BTreeMap<u32, CallRecord>) -> Vec<CallRow> {
    let mut last = (0, 0);
    let row = |(&number, call): (&u32, &CallRecord)| {
        let due = call.scheduled;
        let (last_number, last_due) = std::mem::replace(&mut last, (number, due));
        let accepted = call.accepted.map(|(at, receipt)| (since(at, due), receipt.to_le_bytes()));
        let flags = [call.receipts_differ, call.found_not_live];
        let rest = (call.peer, call.bytes, call.tries, (call.refusals, call.refused_after), flags);
        let (step, lag) = (since(due, last_due), since(call.made, due));
        (number - last_number, step, lag, accepted, rest, call.unanswered.clone())
    };
    calls.iter().map(row).collect()
}

fn unpack_calls(rows: &[CallRow]) -> BTreeMap<u32, CallRecord> {
    let (mut number, mut scheduled) = (0u32, 0u32);
    let call = |&(number_step, due_step, lag, accepted, rest, ref unanswered): &CallRow| {
        number = number.wrapping_add(number_step);
        scheduled = scheduled.wrapping_add_signed(due_step);
        let after = |step| scheduled.wrapping_add_signed(step);
        let accepted = accepted.map(|(wait, receipt)| (after(wait), u16::from_le_bytes(receipt)));
        let (
            made,
            (peer, bytes, tries, (refusals, refused_after), [receipts_differ, found_not_live]),
        ) = (after(lag), rest);
        let record = CallRecord {
            peer,
            scheduled,
            made,
            bytes,
            tries,
            refusals,
            refused_after,
            found_not_live,
            accepted,
            receipts_differ,
            unanswered: unanswered.clone(),
        };
        (number, record)
    };
    rows.iter().map(call).collect()
}

fn since(value: u32, earlier: u32) -> i32 {
    value.wrapping_sub(earlier).cast_signed()
}
