//! The thread that keeps the record, so that checking events never delays timing them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use murmuration_core::{Gap, Position};

use super::journal::Journal;
use super::meter::Meter;
use crate::history::{History, Observation, Recorder, What};
use crate::schedule::{Call, Micros, PeerIx};

/// A harness that is killed loses about this much of its record.
const COMMIT_EVERY: Duration = Duration::from_millis(20);
/// A machine that never comes back leaves a history that is about this old.
const SAVE_EVERY: Duration = Duration::from_secs(10);

/// What the scribe is told.
pub enum Dictation {
    /// Something happened.
    Observation(Observation),
    /// The report's reader should know this.
    Note(String),
    /// The run is over.
    End,
}

/// What an earlier harness on this machine had recorded of the same run.
#[derive(Default)]
pub struct Past {
    /// How far each peer's game had read.
    pub positions: BTreeMap<PeerIx, Position>,
    /// How many of the schedule's calls had been made.
    pub calls: usize,
    /// The time of the last observation.
    pub until: Micros,
}

/// Keeps one machine's record.
pub struct Scribe {
    recorder: Recorder,
    meter: Arc<Mutex<Meter>>,
    /// The journal, and the history to save now and then.
    durable: Option<(Journal, PathBuf)>,
}

impl Past {
    fn add(&mut self, Observation { peer, at, what }: &Observation) {
        self.until = self.until.max(*at);
        let position = self.positions.entry(*peer).or_default();
        match what {
            What::Called(Call { backoffs: 0, .. }) => self.calls += 1,
            What::Started { forgot: true, .. } => *position = Position(0),
            What::Delivered(events) => *position = events.last().map_or(*position, |e| e.position),
            What::Gap(Gap::Lost { through, .. }) => *position = *through,
            _ => {}
        }
    }
}

impl Scribe {
    /// A scribe that keeps its record in memory.
    pub fn new(recorder: Recorder, meter: Arc<Mutex<Meter>>) -> Self {
        Self { recorder, meter, durable: None }
    }

    /// Makes the record survive the harness, and takes in what has survived an earlier one.
    pub fn keep_on_disk(&mut self, journal: &Path, history: &Path) -> anyhow::Result<Past> {
        let mut past = Past::default();
        let journal = Journal::open(journal, |observation| {
            past.add(&observation);
            self.recorder.record(observation);
        })?;
        self.durable = Some((journal, history.to_owned()));
        Ok(past)
    }

    /// Takes dictation to its end.
    pub fn run(mut self, dictations: mpsc::Receiver<Dictation>) -> anyhow::Result<History> {
        let mut saved = Instant::now();
        loop {
            std::thread::sleep(COMMIT_EVERY);
            for dictation in dictations.try_iter().collect::<Vec<_>>() {
                match dictation {
                    Dictation::Observation(observation) => {
                        self.durable.iter_mut().for_each(|(journal, _)| journal.add(&observation));
                        self.recorder.record(observation);
                    }
                    Dictation::Note(note) => self.recorder.note(note),
                    Dictation::End => return Ok(with_usage(self.recorder.finish(), &self.meter)),
                }
            }
            let Some((journal, path)) = &mut self.durable else { continue };
            journal.commit()?;
            if saved.elapsed() >= SAVE_EVERY {
                with_usage(self.recorder.snapshot(), &self.meter).save(path)?;
                saved = Instant::now();
            }
        }
    }
}

fn with_usage(mut history: History, meter: &Mutex<Meter>) -> History {
    let usage = meter.lock().expect("nothing panics while it holds the meter").usage();
    history.runner.clock_error = usage.clock_error_us();
    history.runner.usage = vec![usage];
    history
}
