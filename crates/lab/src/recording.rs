//! Records all that one simulated peer is given, so that it can be given again for real.
//!
//! No one machine can run 10,000 real peers to measure one of them. But the core is deterministic:
//! given the same inputs, it does the same work. The `one_peer` example plays a recording at its real
//! pace, with real sockets and a real disk.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, Mutex};

use anyhow::Context;
use bytes::Bytes;
use murmuration_core::{
    ClockJump, Contact, Founder, Identity, LogIndex, Output, PeerId, Position, Record,
    RecoverError, Refused, Status, Ticket, Time, World,
};
use serde::{Deserialize, Serialize};

use crate::args::RunArgs;
use crate::progress::Progress;
use crate::schedule::{Action, PeerIx, Schedule};
use crate::sim::{Boot, Node, Options, Protocol, Shipped, Simulation};

/// One call to the recorded peer. The fields are that call's arguments.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the calls are documented on `Peer`")]
pub enum Input {
    Start {
        world: World,
        secret: [u8; 32],
        contact: Contact,
        recovered: Vec<Record>,
        seed: [u8; 32],
    },
    Broadcast {
        payload: Bytes,
        key: Option<Vec<u8>>,
    },
    /// With the sender's secret, so that a player can speak as it.
    Datagram {
        from: PeerId,
        secret: [u8; 32],
        bytes: Bytes,
    },
    Timeout,
    Synced(LogIndex),
    Read {
        ticket: u64,
        records: Vec<Record>,
    },
    /// Where the peer had got to, for a player to check that it has kept to the same course.
    Landmark {
        position: Position,
        bytes_sent: u64,
    },
}

/// Reads a recording's inputs and their times, one by one.
pub fn play(path: &Path) -> io::Result<impl Iterator<Item = (Time, Input)> + use<>> {
    let mut file = BufReader::new(File::open(path)?);
    Ok(std::iter::from_fn(move || {
        let mut length = [0; 4];
        file.read_exact(&mut length).ok()?;
        let mut entry = vec![0; u32::from_le_bytes(length) as usize];
        file.read_exact(&mut entry).ok()?;
        let (micros, input) =
            postcard::from_bytes(&entry).expect("the recording is of this version");
        Some((Time(micros), input))
    }))
}

/// What `murmuration-lab record` takes.
#[derive(Debug, clap::Args)]
pub struct RecordArgs {
    /// Write the recording here.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    run: RunArgs,
    #[command(flatten)]
    options: Options,
}

impl RecordArgs {
    /// Simulates the scenario, and records an ordinary publisher on the best class of link.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let schedule = Schedule::new(&self.run.scenario()?);
        let is_left_alone = |chosen: PeerIx| {
            !schedule.steps.iter().any(|step| {
                matches!(step.action, Action::Stop { peer, .. } | Action::JumpClock { peer, .. } if peer == chosen)
            })
        };
        let peer = (1..schedule.initial).find(|&peer| {
            let plan = &schedule.peers[peer as usize];
            plan.link == 0
                && !plan.cheater
                && plan.rank > schedule.initial / 10
                && is_left_alone(peer)
        });
        let peer = peer.context("no peer runs throughout this scenario; give it more peers")?;
        let secrets = schedule.peers.iter().map(|plan| plan.secret);
        let reel = Arc::new(Reel {
            secrets: secrets.map(|secret| (Identity::from_secret(secret).id(), secret)).collect(),
            file: Mutex::new(BufWriter::new(File::create(&self.out)?)),
        });
        let protocol = Taping { peer, reel: reel.clone() };
        let mut simulation = Simulation::new(&schedule, &self.options, &protocol);
        let progress = Progress::new(schedule.scenario.name.clone(), schedule.load.end);
        while simulation.now() < schedule.load.end {
            simulation.advance();
            progress.set(simulation.now());
        }
        reel.file.lock().expect("no writer panicked").flush()?;
        // Freeing ten thousand peers takes seconds, and the process is about to end.
        std::mem::forget(simulation);
        Ok(ExitCode::SUCCESS)
    }
}

struct Reel {
    secrets: HashMap<PeerId, [u8; 32]>,
    file: Mutex<BufWriter<File>>,
}

impl Reel {
    fn write(&self, now: Time, input: Input) {
        let entry = postcard::to_stdvec(&(now.0, input)).expect("inputs always encode");
        let mut file = self.file.lock().expect("no writer panicked");
        let framed = [&(entry.len() as u32).to_le_bytes()[..], &entry].concat();
        file.write_all(&framed).expect("there is room for the recording");
    }
}

struct Taping {
    peer: PeerIx,
    reel: Arc<Reel>,
}

impl Protocol for Taping {
    fn genesis(
        &self,
        version: murmuration_core::LedgerVersion,
        world: &World,
        members: &[Founder],
        seed: [u8; 32],
    ) -> Vec<Vec<Record>> {
        Shipped.genesis(version, world, members, seed)
    }

    fn start(&self, boot: Boot) -> Result<Box<dyn Node>, RecoverError> {
        if boot.peer != self.peer {
            return Shipped.start(boot);
        }
        let (config, id) = (&boot.config, boot.config.identity.id());
        let start = Input::Start {
            world: config.world.clone(),
            secret: self.reel.secrets[&id],
            contact: Contact { id, addr: config.addr, relay: config.relay },
            recovered: boot.recovered.clone(),
            seed: boot.seed,
        };
        self.reel.write(boot.now, start);
        let (reel, landmark) = (self.reel.clone(), boot.now);
        Ok(Box::new(Recorded { node: Shipped.start(boot)?, reel, landmark }))
    }
}

struct Recorded {
    node: Box<dyn Node>,
    reel: Arc<Reel>,
    landmark: Time,
}

impl Node for Recorded {
    fn broadcast(
        &mut self,
        now: Time,
        payload: Bytes,
        key: Option<&[u8]>,
    ) -> Result<Ticket, Refused> {
        self.reel
            .write(now, Input::Broadcast { payload: payload.clone(), key: key.map(Vec::from) });
        self.node.broadcast(now, payload, key)
    }

    fn handle_datagram(&mut self, now: Time, from: PeerId, bytes: &[u8]) {
        let secret = self.reel.secrets[&from];
        self.reel.write(now, Input::Datagram { from, secret, bytes: bytes.to_vec().into() });
        self.node.handle_datagram(now, from, bytes);
    }

    fn handle_timeout(&mut self, now: Time) {
        if now.since(self.landmark).as_secs() > 0 {
            self.landmark = now;
            let Status { position, counters, .. } = self.node.status(now);
            self.reel.write(now, Input::Landmark { position, bytes_sent: counters.bytes_sent });
        }
        self.reel.write(now, Input::Timeout);
        self.node.handle_timeout(now);
    }

    fn handle_synced(&mut self, now: Time, through: LogIndex) {
        self.reel.write(now, Input::Synced(through));
        self.node.handle_synced(now, through);
    }

    fn handle_read(&mut self, now: Time, ticket: Ticket, records: Vec<Record>) {
        self.reel.write(now, Input::Read { ticket: ticket.0, records: records.clone() });
        self.node.handle_read(now, ticket, records);
    }

    fn leave(&mut self, _: Time) {
        unreachable!("the recorded peer was chosen because it stays");
    }

    fn jump_clock(&mut self, _: Time, _: ClockJump) {
        unreachable!("the recorded peer was chosen because its clock is left alone");
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.node.poll_output()
    }

    fn poll_timeout(&self) -> Time {
        self.node.poll_timeout()
    }

    fn status(&self, now: Time) -> Status {
        self.node.status(now)
    }
}
