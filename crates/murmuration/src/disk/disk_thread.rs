//! The one thread that touches the log, so that a slow disk never holds up the network.
//!
//! Whatever was appended while the last sync ran shares the next one.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, mpsc};

use murmuration_core::{LogIndex, Position, Read, Record, Ticket};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

use crate::disk::anchors;
use crate::disk::data_dir::{DataDir, Snapshots};
use crate::disk::doubts::Doubts;
use crate::disk::spent_keys::SpentKeysFile;
use crate::log::{Asker, Log, Past, Search};
use crate::stream::feed::{Cursor, Deliveries};
use crate::{LogError, LogStats, Pending, StartError, Stopped, lock};

/// The queue is bounded by its writers: the core waits for its syncs, and a reader asks for one
/// batch at a time.
enum Job {
    Append(Vec<Record>),
    Read(Query),
    SetDoubts(Doubts),
    KeepKeys(Vec<u64>),
    SetSnapshots(Snapshots),
    Close,
}

enum Query {
    Core(Ticket, Read),
    Reader(Cursor, oneshot::Sender<Result<Deliveries, Stopped>>),
    Past((Asker, Cursor), Position, oneshot::Sender<Result<Option<Deliveries>, Stopped>>),
    FillPast((Search, Range<Position>), Vec<Record>, oneshot::Sender<()>),
    Wanted(Asker, oneshot::Sender<Vec<(Search, Range<Position>)>>),
    Checksum(Position, oneshot::Sender<Option<Result<Option<u32>, Stopped>>>),
    Records(Read, oneshot::Sender<Vec<Record>>),
    Synced(oneshot::Sender<()>),
    Timed(oneshot::Sender<bool>),
    CheckpointChecksum(Position, u32, oneshot::Sender<Option<Result<bool, Stopped>>>),
}

/// What the disk thread tells the driver. The channel closes once the directory is free.
pub(crate) enum Done {
    Synced(LogIndex),
    Read(Ticket, Vec<Record>),
    Unread(Ticket),
    Failed(LogError),
}

/// Gives the disk thread work. Work given after it has ended is ignored.
#[derive(Clone)]
pub(crate) struct DiskHandle {
    jobs: mpsc::Sender<Job>,
    stats: Arc<Mutex<LogStats>>,
}

impl DiskHandle {
    /// Starts the thread. The newest snapshot that the log lists is at `snapshot`. Of the core's records,
    /// so many have been `synced` already.
    pub fn spawn(
        log: Log,
        snapshot: Option<Position>,
        synced: LogIndex,
        mut dir: DataDir,
    ) -> Result<(Self, UnboundedReceiver<Done>), StartError> {
        let (jobs, queue) = mpsc::channel();
        let (done, results) = unbounded_channel();
        let past = dir.past(&log)?;
        let handle = Self { jobs, stats: Arc::new(Mutex::new(past.stats(&log))) };
        let stats = handle.stats.clone();
        let run = move || {
            let _relay = crate::logging::relay_thread();
            let outcome = serve((log, past), &mut dir, snapshot, synced, queue, &done, &stats);
            drop(dir);
            if let Err(error) = outcome {
                let _ = done.send(Done::Failed(error));
            }
        };
        let thread = std::thread::Builder::new().name("murmuration-disk".into());
        thread.spawn(run).map_err(StartError::Thread)?;
        Ok((handle, results))
    }

    pub fn append(&self, records: Vec<Record>) {
        let _ = self.jobs.send(Job::Append(records));
    }

    pub fn read(&self, ticket: Ticket, read: Read) {
        let _ = self.jobs.send(Job::Read(Query::Core(ticket, read)));
    }

    /// The same for a gateway, which waits its turn among the readers.
    pub fn records(&self, read: Read) -> Pending<Vec<Record>> {
        let (reply, records) = Pending::new(Vec::new());
        let _ = self.jobs.send(Job::Read(Query::Records(read, reply)));
        records
    }

    /// A batch of what follows `cursor`. Empty if nothing does, or if the log is closed.
    pub fn deliveries(&self, cursor: Cursor) -> Pending<Result<Deliveries, Stopped>> {
        let (reply, batch) = Pending::new(Ok(VecDeque::new()));
        let _ = self.jobs.send(Job::Read(Query::Reader(cursor, reply)));
        batch
    }

    /// What [takes the place](Past::deliveries) of a lost gap, unless that is being fetched or the log is closed.
    pub fn past(
        &self,
        reader: (Asker, Cursor),
        through: Position,
    ) -> Pending<Result<Option<Deliveries>, Stopped>> {
        let (reply, batch) = Pending::new(Ok(None));
        let _ = self.jobs.send(Job::Read(Query::Past(reader, through, reply)));
        batch
    }

    /// [Keeps](Past::fill) a stretch that the peer has skipped. It waits its turn among the readers.
    pub fn fill_past(
        &self,
        wanted: (Search, Range<Position>),
        records: Vec<Record>,
    ) -> Pending<()> {
        let (reply, done) = Pending::new(());
        let _ = self.jobs.send(Job::Read(Query::FillPast(wanted, records, reply)));
        done
    }

    /// What is [to be searched for](Past::wanted).
    pub fn wanted(&self, asker: Asker) -> Pending<Vec<(Search, Range<Position>)>> {
        let (reply, ranges) = Pending::new(Vec::new());
        let _ = self.jobs.send(Job::Read(Query::Wanted(asker, reply)));
        ranges
    }

    /// The log's [checksum](Log::checksum_at) of a position, unless it is closed.
    pub fn checksum_at(&self, position: Position) -> Pending<Option<Result<Option<u32>, Stopped>>> {
        let (reply, answer) = Pending::new(None);
        let _ = self.jobs.send(Job::Read(Query::Checksum(position, reply)));
        answer
    }

    /// Replies once everything that was appended before this call is synced.
    pub fn when_synced(&self, reply: oneshot::Sender<()>) {
        let _ = self.jobs.send(Job::Read(Query::Synced(reply)));
    }

    /// Has even empty rounds synced before they are delivered. Says whether the earlier ones now are.
    pub fn sync_every_round(&self) -> Pending<bool> {
        let (reply, answer) = Pending::new(false);
        let _ = self.jobs.send(Job::Read(Query::Timed(reply)));
        answer
    }

    /// Whether the log's checkpoint at a position [has a checksum](Log::is_checkpoints_checksum), unless it is closed.
    pub fn is_checkpoints_checksum(
        &self,
        position: Position,
        checksum: u32,
    ) -> Pending<Option<Result<bool, Stopped>>> {
        let (reply, answer) = Pending::new(None);
        let _ = self.jobs.send(Job::Read(Query::CheckpointChecksum(position, checksum, reply)));
        answer
    }

    /// These are on the disk before whatever is appended next.
    pub fn keep_spent_keys(&self, hashes: Vec<u64>) {
        let _ = self.jobs.send(Job::KeepKeys(hashes));
    }

    pub fn set_doubts(&self, doubts: Doubts) {
        let _ = self.jobs.send(Job::SetDoubts(doubts));
    }

    pub fn set_snapshots(&self, snapshots: Snapshots) {
        let _ = self.jobs.send(Job::SetSnapshots(snapshots));
    }

    pub fn close(&self) {
        let _ = self.jobs.send(Job::Close);
    }

    pub fn stats(&self) -> LogStats {
        *lock(&self.stats)
    }
}

fn serve(
    (mut log, mut past): (Log, Past),
    dir: &mut DataDir,
    mut snapshot: Option<Position>,
    mut synced: LogIndex,
    jobs: mpsc::Receiver<Job>,
    done: &UnboundedSender<Done>,
    stats: &Mutex<LogStats>,
) -> Result<(), LogError> {
    let (mut appends, mut spent_keys) = (Vec::new(), SpentKeysFile::new(dir.path()));
    let (mut own, mut queries) = (VecDeque::new(), VecDeque::new());
    let mut is_own_turn = false;
    let (mut open, mut has_warned) = (true, false);
    while open {
        let is_idle = own.is_empty() && queries.is_empty();
        let first = is_idle.then(|| jobs.recv().unwrap_or(Job::Close));
        for job in first.into_iter().chain(jobs.try_iter()) {
            match job {
                Job::Append(records) => appends.extend(records),
                // However many readers there are, the peer waits for one at most.
                Job::Read(query @ (Query::Core(..) | Query::Synced(_))) => own.push_back(query),
                Job::Read(query) => queries.push_back(query),
                // The log has the same recoveries, and the next start writes this again.
                Job::SetDoubts(doubts) => _ = dir.set_doubts(&doubts),
                Job::KeepKeys(hashes) => spent_keys.keep(hashes),
                Job::SetSnapshots(snapshots) => dir.snapshots = snapshots,
                Job::Close => open = false,
            }
        }
        if !appends.is_empty() {
            log.commit(&appends)?;
            dir.note_progress(&log)?;
            synced = synced + appends.len() as u64;
            if let Some(listed) = appends.iter().rev().find_map(Record::snapshots) {
                snapshot = listed.iter().map(|offer| offer.position).max();
            }
            // Whoever hears of a gap must find it here.
            if appends.iter().any(|it| matches!(it, Record::Gap(_))) {
                *lock(stats) = past.stats(&log);
            }
            let _ = done.send(Done::Synced(synced));
            dir.trim(&mut log, snapshot)?;
            past.trim(&log)?;
            dir.keep_spare(&mut log, &appends);
            if let Err(error) = anchors::renew(dir.path(), &log, &appends)
                && !std::mem::replace(&mut has_warned, true)
            {
                crate::logging::warn!(%error, "no snapshot is kept with the log, so stop this peer to back it up");
            }
            appends.clear();
            *lock(stats) = past.stats(&log);
        }
        // One read between commits: appends wait for little, and readers are never starved.
        is_own_turn = queries.is_empty() || (!is_own_turn && !own.is_empty());
        match if is_own_turn { own.pop_front() } else { queries.pop_front() } {
            Some(Query::Reader(_, reply)) if reply.is_closed() => {}
            Some(Query::Core(ticket, read)) => {
                let records = match log.look(|log| log.read(read))? {
                    Ok(found) => past.read(&log, read, found)?,
                    failed => failed,
                };
                let records = records
                    .inspect_err(|error| crate::logging::warn!(%error, "cannot serve history"));
                drop(done.send(records.map_or(Done::Unread(ticket), |it| Done::Read(ticket, it))))
            }
            Some(Query::Reader(cursor, reply)) => {
                let batch = log.look(|log| log.deliveries(cursor))?;
                drop(reply.send(batch.map_err(Stopped::unreadable)))
            }
            Some(Query::Past(reader, through, reply)) => {
                let batch = past.deliveries(&log, reader, through)?;
                *lock(stats) = past.stats(&log);
                drop(reply.send(batch.map_err(Stopped::unreadable)))
            }
            Some(Query::Wanted(asker, reply)) => drop(reply.send(past.wanted(&log, asker))),
            Some(Query::FillPast(wanted, records, reply)) => {
                past.fill(&log, wanted, records)?;
                past.trim(&log)?;
                *lock(stats) = past.stats(&log);
                _ = reply.send(());
            }
            Some(Query::Checksum(position, reply)) => {
                let checksum = match log.look(|log| log.checksum_at(position))? {
                    Ok(None) => past.checksum_at(&log, position)?,
                    known => known,
                };
                drop(reply.send(Some(checksum.map_err(Stopped::unreadable))))
            }
            Some(Query::Records(read, reply)) => {
                let found = log.look(|log| log.read(read))?.unwrap_or_default();
                drop(reply.send(past.read(&log, read, found)?.unwrap_or_default()))
            }
            Some(Query::CheckpointChecksum(position, checksum, reply)) => {
                let has_it = log.look(|log| log.is_checkpoints_checksum(position, checksum))?;
                drop(reply.send(Some(has_it.map_err(Stopped::unreadable))))
            }
            Some(Query::Timed(reply)) => {
                log.is_timed = true;
                log.settle()?;
                _ = reply.send(true);
            }
            Some(Query::Synced(reply)) => drop(reply.send(())),
            None => {}
        }
    }
    log.settle()
}
