//! Turns what a runner observes into a history.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use murmuration_core::{Block, Event, Gap, HistoryId, PeerId, Position, Stages};
use serde::{Deserialize, Serialize};

use super::{
    Arrival, CallRecord, Entry, History, Millis, Payload, Plan, Run, Runner, Seen, Sent, Served,
    Stream, fingerprint, hash, millis,
};
use crate::council::Council;
use crate::schedule::{Answer, Audience, Call, Micros, PeerIx, SECOND, Schedule, call_of};

/// Something that happened at one peer. Each peer's observations must be recorded in order.
#[derive(Serialize, Deserialize)]
pub struct Observation {
    /// Where.
    pub peer: PeerIx,
    /// When.
    pub at: Micros,
    /// What.
    pub what: What,
}

/// What a runner can observe, acting as the peer's client.
#[derive(Serialize, Deserialize)]
pub enum What {
    /// The peer started. This is recorded for the initial peers too.
    Started {
        /// Its identity.
        id: PeerId,
        /// Whether its disk was rolled back or emptied, so that its stream may start over.
        forgot: bool,
    },
    /// A call was made, whether or not the peer could hear it.
    Called(Call),
    /// A call was answered. One that never is counts as unknown.
    Answered {
        /// The call's number.
        call: u32,
        /// The answer.
        answer: Answer,
    },
    /// The peer delivered events.
    Delivered(Vec<Event>),
    /// The peer reported a gap.
    Gap(Gap),
    /// What the peer sent since this was last recorded, within the present second.
    Uploaded(Sent),
    /// The world dropped the peer from its members.
    Evicted,
    /// The peer died, diverged or failed to recover, and no injected fault explains it.
    Failed(String),
    /// What the peer's line did for others in the second that has just ended.
    Metered(super::Meter),
    /// The sitting and the next council are these samples, or none if everyone sits.
    Seated(Vec<Council>),
    /// The owner recovered the world at the peer.
    Recovered {
        /// The history that this begins.
        history: HistoryId,
        /// The one that it goes on from.
        previous: HistoryId,
        /// The last position that it keeps.
        position: Position,
    },
    /// The game was told that events were given up. It undid them, and repaired the peer.
    Repaired {
        /// The history that the peer was in.
        history: HistoryId,
        /// The last position that stands.
        stands: Position,
        /// The one that the game goes back to. It is earlier if the log had skipped or dropped the branch.
        resumes: Position,
    },
    /// The peer sent its clients a signed head.
    Served {
        /// How long that takes to reach them.
        delay: Micros,
        /// The last position that it proves.
        position: Position,
    },
    /// Something happened to the client of the sample with this number.
    Client(u32, ClientNews),
    /// What the peer has measured of its rounds in the last second.
    Timed(Stages),
    /// The peer delivered a batch that many peers share. It is examined only once.
    #[serde(skip)] // It must stay last, or the others would be read under the wrong numbers.
    DeliveredShared(Arc<dyn Batch>),
}

/// What a client can observe.
#[derive(Serialize, Deserialize)]
pub enum ClientNews {
    /// It has its first proof.
    Joined {
        /// The position after which it reads.
        after: Position,
        /// How long after it opened its link.
        took: Micros,
    },
    /// It has read an event.
    Read(Event),
    /// It has been sent so many bytes.
    Received(u64),
}

/// Events that are delivered together.
pub trait Batch: Send + Sync {
    /// The events, in the order of delivery.
    fn events(&self) -> &[Event];
}

impl Batch for Block {
    fn events(&self) -> &[Event] {
        Block::events(self)
    }
}

/// One machine's record of a run, as it is made.
pub struct Recorder {
    /// Its table is in the order of first sight until the end.
    history: History,
    indexes: HashMap<Seen, u32>,
    /// By address. The weak pointer keeps an address from being reused while it is listed here.
    batches: HashMap<usize, (Weak<dyn Batch>, Vec<Run>)>,
    /// When `batches` grows to this, those that nobody holds are dropped.
    sweep_at: usize,
    sittings: Vec<(Micros, Vec<Council>)>,
    audience: Option<Audience>,
}

impl Recorder {
    /// An empty record.
    pub fn new(schedule: &Schedule, runner: Runner) -> Self {
        let history = History {
            scenario: schedule.scenario.clone(),
            plan: Plan::of(schedule),
            runner,
            complete: false,
            events: Vec::new(),
            calls: Default::default(),
            streams: vec![Stream::default(); schedule.peers.len()],
        };
        let (indexes, batches, sittings) = Default::default();
        Self {
            history,
            indexes,
            batches,
            sweep_at: 1024,
            sittings,
            audience: Audience::of(&schedule.scenario),
        }
    }

    /// Adds an observation.
    pub fn record(&mut self, Observation { peer, at, what }: Observation) {
        let now = millis(at);
        let stream = &mut self.history.streams[peer as usize];
        match what {
            What::Started { id, forgot } => {
                if !stream.ids.contains(&id) {
                    stream.ids.push(id);
                }
                stream.entries.push(Entry::Started { forgot });
            }
            What::Called(call) => self.called(call, now),
            What::Answered { call, answer } => self.answered(call, answer, now),
            What::Delivered(events) => {
                let runs = self.examine(&events);
                deliver(&mut self.history.streams[peer as usize], &runs, now);
            }
            What::DeliveredShared(batch) => self.delivered_shared(peer, &batch, now),
            What::Gap(gap) => stream.entries.push(Entry::Gap(now, gap)),
            What::Uploaded(sent) => {
                // A runner's timer fires a little after the second that it reports on.
                let second = (at.saturating_sub(SECOND / 10) / SECOND) as usize;
                stream.uploads.resize(stream.uploads.len().max(second + 1), Sent::default());
                stream.uploads[second].bytes += sent.bytes;
                stream.uploads[second].packets += sent.packets;
            }
            What::Metered(meter) => stream.meters.push((((at - 1) / SECOND) as usize, meter)),
            What::Served { delay, position } => {
                stream.served.push(Served { at: millis(at + delay), position: position.0 as u32 })
            }
            What::Client(client, news) => self.on_client((peer, client), at, news),
            What::Timed(stages) => {
                let load = &self.history.plan.load;
                // The last calls' rounds end after the load does.
                if (load.start..load.end + 2 * SECOND).contains(&at) {
                    let second = ((at - load.start) / SECOND) as u32;
                    self.history.runner.timings.record(peer, second, &stages);
                }
            }
            What::Seated(councils) => self.sittings.push((at, councils)),
            What::Recovered { .. } | What::Repaired { .. } => {}
            What::Evicted => stream.entries.push(Entry::Evicted(now)),
            What::Failed(why) => stream.entries.push(Entry::Failed(now, why)),
        }
    }

    /// Adds a note for the report's reader, unless it is there already.
    pub fn note(&mut self, note: String) {
        if !self.history.runner.notes.contains(&note) {
            self.history.runner.notes.push(note);
        }
    }

    /// The history so far, in case the machine does not live to finish it.
    pub fn snapshot(&self) -> History {
        self.history.clone().sorted()
    }

    /// The history of the finished run.
    pub fn finish(mut self) -> History {
        if !self.sittings.is_empty() {
            let schedule = Schedule::new(&self.history.scenario);
            self.history.plan.lives = schedule.lives_under(&self.sittings);
        }
        History { complete: true, ..self.history }.sorted()
    }

    fn called(&mut self, call: Call, now: Millis) {
        let record = self.history.calls.entry(call.number).or_insert(CallRecord {
            peer: call.peer,
            scheduled: millis(call.at),
            made: now,
            bytes: call.bytes,
            ..CallRecord::default()
        });
        record.tries += 1;
        record.unanswered.push((now, call.peer));
    }

    fn answered(&mut self, call: u32, answer: Answer, now: Millis) {
        let in_time = now.saturating_sub(self.history.deadline())..=now;
        let record =
            self.history.calls.get_mut(&call).expect("a call is recorded before its answer");
        match answer {
            Answer::Accepted(receipt) => {
                let receipt = fingerprint(&receipt);
                record.receipts_differ |=
                    record.accepted.get_or_insert((now, receipt)).1 != receipt;
                record.unanswered.retain(|(made, _)| !in_time.contains(made));
            }
            // A refusal speaks for one try, and says nothing of an earlier one that is still open.
            Answer::Refused | Answer::NotLive => {
                record.found_not_live |= answer == Answer::NotLive && record.tries == 1;
                if record.refusals == 0 {
                    record.refused_after = now.saturating_sub(record.made);
                }
                record.refusals += 1;
                let latest = record.unanswered.iter().rposition(|(made, _)| in_time.contains(made));
                latest.map(|latest| record.unanswered.remove(latest));
            }
            Answer::Unknown => {}
        }
        record.unanswered.shrink_to_fit();
    }

    fn delivered_shared(&mut self, peer: PeerIx, batch: &Arc<dyn Batch>, now: Millis) {
        let address = Arc::as_ptr(batch).addr();
        if !self.batches.contains_key(&address) {
            if self.batches.len() >= self.sweep_at {
                self.batches.retain(|_, (batch, _)| batch.strong_count() > 0);
                self.sweep_at = self.sweep_at.max(2 * self.batches.len());
            }
            let runs = self.examine(batch.events());
            self.batches.insert(address, (Arc::downgrade(batch), runs));
        }
        deliver(&mut self.history.streams[peer as usize], &self.batches[&address].1, now);
    }

    fn on_client(&mut self, (peer, client): (PeerIx, u32), at: Micros, news: ClientNews) {
        let seen =
            if let ClientNews::Read(event) = &news { Some(self.identify(event)) } else { None };
        let stream = self.history.streams[peer as usize].clients.entry(client).or_default();
        let load = &self.history.plan.load;
        match news {
            ClientNews::Joined { after, took } => stream.joined = Some((after.0, millis(took))),
            ClientNews::Read(event) => {
                stream.events.extend(seen.map(|it| (millis(at), event.position.0, it)))
            }
            ClientNews::Received(bytes) => {
                stream.bytes +=
                    bytes * u64::from((load.start.midpoint(load.end)..load.end).contains(&at))
            }
        }
    }

    fn identify(&self, event: &Event) -> Seen {
        let topic = |call| self.audience.as_ref().map(|it| Audience::name(it.topic_of(call)));
        let payload = match call_of(self.history.scenario.seed, &event.payload) {
            Some(number) if event.topic == topic(number) => Payload::Call(number),
            _ => Payload::Other(hash(&event.payload)),
        };
        Seen { id: event.id, payload }
    }

    fn examine(&mut self, events: &[Event]) -> Vec<Run> {
        let mut runs: Vec<Run> = Vec::new();
        for event in events {
            let seen = self.identify(event);
            // Most streams go on as the first did, which saves a search.
            let next = runs.last().map(|run| run.first + run.count);
            let next = next.filter(|&it| self.history.events.get(it as usize) == Some(&seen));
            let first = next.unwrap_or_else(|| {
                *self.indexes.entry(seen).or_insert_with(|| {
                    self.history.events.push(seen);
                    self.history.events.len() as u32 - 1
                })
            });
            let run = Run { first, position: event.position.0, count: 1 };
            if !runs.last_mut().is_some_and(|last| last.absorb(run)) {
                runs.push(run);
            }
        }
        runs
    }
}

fn deliver(stream: &mut Stream, runs: &[Run], at: Millis) {
    for run in runs {
        stream.push_run(*run);
        match stream.arrivals.last_mut() {
            Some(last) if last.at == at => last.count += run.count,
            _ => stream.arrivals.push(Arrival { at, count: run.count }),
        }
    }
}
