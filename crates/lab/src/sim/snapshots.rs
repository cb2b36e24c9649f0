//! The simulated game's snapshots.
//!
//! Its state at a position is a fixed stream of bytes, so a snapshot that a peer fetched can be
//! checked exactly. All peers share one copy of each, and pay for its true size on the wire.

use std::collections::BTreeMap;
use std::sync::Mutex;

use murmuration_core::{Gap, MAX_SNAPSHOTS, Manifest, Peer, Position, Record, Snapshot, Time};

use super::Options;

/// Every state that some game has reached.
pub struct States {
    /// Games snapshot at each multiple of this position. Zero means never.
    every: u64,
    bytes: usize,
    made: Mutex<BTreeMap<Position, (Snapshot, Manifest)>>,
}

impl States {
    pub fn new(options: &Options) -> Self {
        let bytes = (options.snapshot_kib as usize) << 10;
        Self { every: options.snapshot_every, bytes, made: Mutex::default() }
    }

    pub fn at(&self, position: Position) -> (Snapshot, Manifest) {
        let make = || {
            let mut bytes = vec![0; self.bytes];
            blake3::Hasher::new().update(&position.0.to_le_bytes()).finalize_xof().fill(&mut bytes);
            let snapshot = Snapshot { position, bytes: bytes.into() };
            let manifest = Manifest::of(&snapshot).expect("the option is within the limit");
            (snapshot, manifest)
        };
        self.made
            .lock()
            .expect("making a state does not panic")
            .entry(position)
            .or_insert_with(make)
            .clone()
    }
}

/// One game's snapshots. They are on its disk, and outlive its peer's crashes.
#[derive(Default)]
pub struct SnapshotStore {
    held: Vec<Manifest>,
    /// The end of a lost gap that no snapshot has bridged yet.
    lost_through: Option<Position>,
    asking: bool,
}

impl SnapshotStore {
    /// Follows the stream. A game that lacks events makes no snapshots.
    pub fn read(&mut self, record: &Record, states: &States, peer: &mut Peer) {
        match *record {
            _ if states.every == 0 => {}
            Record::Gap(Gap::Lost { through, .. }) => self.lost_through = Some(through),
            Record::Block(ref block) => {
                let head = block.after() + block.events().len() as u64;
                let latest = head - head.0 % states.every;
                if latest > block.after() && self.lost_through.is_none() {
                    self.keep(states.at(latest).1, peer);
                }
            }
            _ => {}
        }
    }

    fn keep(&mut self, manifest: Manifest, peer: &mut Peer) {
        self.held.retain(|held| *held != manifest);
        self.held.push(manifest);
        if self.held.len() > MAX_SNAPSHOTS {
            let needed = peer.needed_snapshots();
            let spare = self.held.iter().position(|held| !needed.contains(&held.offer()));
            self.held.remove(spare.expect("a peer needs two at most"));
        }
        peer.offer_snapshots(self.held.clone());
    }

    /// Tells a peer that has just started what is on the disk.
    pub fn restart(&mut self, peer: &mut Peer) {
        self.asking = false;
        peer.offer_snapshots(self.held.clone());
    }

    /// Asks for a snapshot, if it needs one and is not waiting for an answer.
    pub fn ask(&mut self, now: Time, peer: &mut Peer) {
        if let Some(through) = self.lost_through.filter(|_| !self.asking) {
            self.asking = true;
            peer.fetch_snapshot(now, through);
        }
    }

    /// Takes the answer. An error says what was wrong with it.
    pub fn load(
        &mut self,
        found: Option<Snapshot>,
        states: &States,
        peer: &mut Peer,
    ) -> Result<(), String> {
        self.asking = false;
        let Some(snapshot) = found else { return Ok(()) };
        let (truth, manifest) = states.at(snapshot.position);
        if snapshot != truth {
            return Err(format!("fetched a false snapshot at position {}", snapshot.position));
        }
        self.lost_through.take_if(|through| *through <= snapshot.position);
        self.keep(manifest, peer);
        Ok(())
    }
}
