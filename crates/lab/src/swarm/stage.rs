//! What all the parts of a running harness share.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc};

use murmuration_core::Post;
use tokio::sync::watch;

use super::clock::Clock;
use super::folders::Folders;
use super::games::Games;
use super::lines::Lines;
use super::meter::Meter;
use super::router::Router;
use super::scribe::Dictation;
use crate::history::{Observation, What};
use crate::schedule::{Audience, Call, Micros, PeerIx, Schedule};

/// One machine's part of a run.
pub struct Stage {
    /// What is to happen.
    pub schedule: Schedule,
    /// Its clients, if it has any.
    pub audience: Option<Audience>,
    /// Where the files are.
    pub folders: Folders,
    /// This machine's index.
    pub machine: u32,
    /// How many of this machine's processes have become live.
    pub live: watch::Sender<usize>,
    /// The shipped program, if the peers run that and not the lab's own.
    pub program: Option<PathBuf>,
    /// What applies the scenario's network, unless the network is shaped from outside.
    pub router: Option<Arc<Router>>,
    /// What reads the peers' streams.
    pub lines: Arc<Lines>,
    /// What the peers' games have said, if the world has a module.
    pub games: Option<Games>,
    clock: OnceLock<Clock>,
    meter: Arc<Mutex<Meter>>,
    scribe: mpsc::Sender<Dictation>,
}

impl Stage {
    /// A stage whose clock has not started.
    pub fn new(
        schedule: Schedule,
        folders: Folders,
        machine: u32,
        program: Option<PathBuf>,
        router: Option<Arc<Router>>,
        meter: Arc<Mutex<Meter>>,
        scribe: mpsc::Sender<Dictation>,
    ) -> Arc<Self> {
        let (live, lines, clock) = (watch::Sender::new(0), Arc::default(), OnceLock::new());
        Arc::new(Self {
            audience: Audience::of(&schedule.scenario),
            games: folders.game.as_ref().map(|_| Games::default()),
            schedule,
            folders,
            machine,
            live,
            program,
            router,
            lines,
            clock,
            meter,
            scribe,
        })
    }

    /// Fixes time zero, unless it is fixed already.
    pub fn begin(&self, zero_unix_us: u64) -> Clock {
        *self.clock.get_or_init(|| Clock::new(zero_unix_us))
    }

    /// The clock, once time zero is fixed.
    pub fn clock(&self) -> Option<Clock> {
        self.clock.get().copied()
    }

    /// The time, which stands at zero until the run begins.
    pub fn now(&self) -> Micros {
        self.clock().map_or(0, Clock::now)
    }

    /// What a call publishes.
    pub fn post(&self, call: &Call) -> Post {
        let topic = self.audience.as_ref().map(|it| Audience::name(it.topic_of(call.number)));
        Post { topic, payload: self.schedule.payload(call) }
    }

    /// The tally of what the run costs.
    pub fn meter(&self) -> MutexGuard<'_, Meter> {
        self.meter.lock().expect("nothing panics while it holds the meter")
    }

    /// Records something that has just happened.
    pub fn observe(&self, peer: PeerIx, what: What) {
        self.observe_at(peer, self.now(), what);
    }

    /// Records something that happened earlier.
    pub fn observe_at(&self, peer: PeerIx, at: Micros, what: What) {
        self.dictate(Dictation::Observation(Observation { peer, at, what }));
    }

    /// Tells the user something now, and again in the report.
    pub fn note(&self, note: String) {
        eprintln!("swarm: {note}");
        self.dictate(Dictation::Note(note));
    }

    /// Passes something to the scribe. If that has failed, it says why at the end.
    pub fn dictate(&self, dictation: Dictation) {
        let _ = self.scribe.send(dictation);
    }
}
