//! Hooks for the lab's own peers. No program that players run may lead here.

use std::path::Path;

use murmuration_core::{Identity, LogIndex, Record};

use crate::disk::data_dir::{DataDir, VOTE_KEY, plant_secret};
use crate::disk::disk_thread::{DiskHandle, Done};
use crate::disk::secret_file::{create_private_dir, write_key};
use crate::disk::stamp::{Stamp, Stamps, Usage};
use crate::net::Socket;
use crate::order::Order;
use crate::seam::Transport;
use crate::{Contact, LogError, LogStats, Node, Options, PeerId, StartError, WorldFile, lock};

pub use murmuration_core::ClockJump;

#[doc(hidden)]
pub use crate::net::{Backoff, Homes, KNOCK_BYTES, Router, Sighting, Target, Witness};

impl Node {
    /// Throws the peer's logical clock off.
    pub fn jump_clock(&self, jump: ClockJump) {
        let _ = self.orders.send(Order::JumpClock(jump));
    }

    /// The peers that this one gossips with.
    pub fn view(&self) -> Vec<PeerId> {
        lock(&self.state.peer).view()
    }
}

/// Appends records, such as those of `Peer::genesis`, to the log in `data_dir`.
pub fn seed_log(data_dir: &Path, world: &WorldFile, records: &[Record]) -> Result<(), StartError> {
    let dir = DataDir::open(data_dir)?;
    let (mut log, recovered) = dir.open_log(Box::new(dir.files()), u64::MAX)?;
    dir.claim(&world.world, recovered.is_empty())?;
    if !records.is_empty() {
        if recovered.is_empty() {
            // An earlier run of the same scenario had the same keys, and its votes would show this log to be old.
            _ = std::fs::remove_file(crate::disk::watermark::path(world.world.id(), dir.secret()?));
        }
        log.commit(records)?;
        let unused = Stamp::unused(dir.writer()?);
        let stamp = Stamp { usage: Usage::Surely, progress: log.progress(), ..unused };
        Stamps::renew(data_dir, None, stamp)?;
    }
    Ok(())
}

/// The identity in a stopped peer's data directory, and its log from the last checkpoint on.
pub fn read_folder(data_dir: &Path) -> Result<(Identity, Vec<Record>), StartError> {
    let dir = DataDir::existing(data_dir)?;
    let identity = Identity::from_secret(dir.secret()?).with_vote_secret(Some(dir.vote_secret()?));
    Ok((identity, dir.open_log(Box::new(dir.files()), u64::MAX)?.1))
}

/// A world file with a chosen invite secret.
pub fn world_file(world: murmuration_core::World, invite: [u8; 32]) -> WorldFile {
    WorldFile::new(world, invite)
}

/// The same file, which names its founder and not the founding.
pub fn founded_by(mut file: WorldFile, founder: Option<PeerId>) -> WorldFile {
    file.founder = founder;
    file
}

/// Gives a new data directory the key with this seed, and the vote key that follows from it.
///
/// It does not lock the directory. A process that the caller forked meanwhile would inherit the
/// lock, and could still hold it when the peer starts.
pub fn seed_identity(data_dir: &Path, secret: [u8; 32]) -> Result<(), StartError> {
    create_private_dir(data_dir)?;
    let identity = Identity::from_secret(secret);
    let vote_secret = identity.vote_secret().expect("it follows from the secret");
    write_key(&data_dir.join(VOTE_KEY), &vote_secret.0)?;
    Ok(plant_secret(data_dir, &secret)?)
}

/// The real transport alone, on the caller's runtime, and how to reach it.
pub fn transport(
    options: &Options,
    secret: [u8; 32],
) -> Result<(Contact, Box<dyn Transport>), StartError> {
    let socket = Socket::bind(options, secret, None)?;
    let (addr, relay) = socket.contact();
    let id = Identity::from_secret(secret).id();
    Ok((Contact { id, addr, relay }, Box::new(socket)))
}

/// The real log and its thread, without a peer.
pub struct LogThread {
    disk: DiskHandle,
    results: tokio::sync::mpsc::UnboundedReceiver<Done>,
}

impl LogThread {
    /// Opens the log in the options' directory.
    pub fn open(options: &Options) -> Result<Self, StartError> {
        let dir = DataDir::open(&options.data_dir)?;
        let (log, _) = dir.open_log(Box::new(dir.files()), options.retention_bytes)?;
        let spawned = DiskHandle::spawn(log, None, LogIndex(0), dir);
        spawned.map(|(disk, results)| Self { disk, results })
    }

    /// Has records written and synced.
    pub fn append(&self, records: Vec<Record>) {
        self.disk.append(records);
    }

    /// The totals so far. The task is woken after the next sync, as a peer would be.
    pub fn poll(&mut self, cx: &mut std::task::Context<'_>) -> Result<LogStats, LogError> {
        while let std::task::Poll::Ready(Some(done)) = self.results.poll_recv(cx) {
            if let Done::Failed(error) = done {
                return Err(error);
            }
        }
        Ok(self.disk.stats())
    }
}
