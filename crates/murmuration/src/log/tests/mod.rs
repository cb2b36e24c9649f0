//! The log against a disk that can lose power, fill up or rot at any byte.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};

use murmuration_core::*;

mod damage;
mod terse;

use super::frame::{self, FRAME_BYTES, Label};
use super::{Log, LogStats, LogSummary, Writer, cut_after};
use crate::seam::Disk;
use crate::stream::feed::{Cursor, Feed};
use crate::{Delivery, LogError, lock};

/// Small enough that a few records fill a segment, and large enough to retain `history()`.
const RETENTION: u64 = 8 << 10;
const ME: Writer = Writer(1);

fn verify(disk: &mut Memory) -> Result<LogSummary, LogError> {
    super::verify(disk, Some(ME), None)
}

#[derive(Clone, Default)]
struct Platter {
    /// Each segment's bytes, and how many of them are synced.
    files: BTreeMap<u64, (Vec<u8>, usize)>,
    /// The disk is full after this many more bytes.
    room: Option<usize>,
    /// The power fails after so many more removals.
    removals: Option<usize>,
    /// The segments that were set aside.
    aside: Vec<u64>,
    /// The next read of this segment gives a wrong byte at this offset.
    glitch: Option<(u64, u64)>,
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<Platter>>);

impl Memory {
    /// A copy, with something done to each file's bytes, of which the first so many are synced.
    fn altered(&self, mut alter: impl FnMut(u64, &mut Vec<u8>, usize)) -> Self {
        let mut files = lock(&self.0).files.clone();
        files.iter_mut().for_each(|(&number, (bytes, synced))| alter(number, bytes, *synced));
        Self(Arc::new(Mutex::new(Platter { files, ..Platter::default() })))
    }

    fn open(&self) -> Result<(Log, Vec<Record>), LogError> {
        Log::open(Box::new(self.clone()), ME, RETENTION)
    }
}

impl Disk for Memory {
    fn segments(&mut self) -> io::Result<Vec<(u64, u64)>> {
        Ok(lock(&self.0).files.iter().map(|(&n, (bytes, _))| (n, bytes.len() as u64)).collect())
    }

    fn read(&mut self, segment: u64, offset: u64, into: &mut [u8]) -> io::Result<()> {
        into.copy_from_slice(&lock(&self.0).files[&segment].0[offset as usize..][..into.len()]);
        let range = offset..offset + into.len() as u64;
        if let Some((_, at)) =
            lock(&self.0).glitch.take_if(|it| it.0 == segment && range.contains(&it.1))
        {
            into[(at - offset) as usize] ^= 1;
        }
        Ok(())
    }

    fn append(&mut self, segment: u64, bytes: &[u8]) -> io::Result<()> {
        let platter = &mut *lock(&self.0);
        let fits = platter.room.unwrap_or(usize::MAX).min(bytes.len());
        platter.room = platter.room.map(|room| room - fits);
        platter.files.entry(segment).or_default().0.extend(&bytes[..fits]);
        if fits < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&mut self, segment: u64) -> io::Result<()> {
        lock(&self.0).files.entry(segment).and_modify(|(bytes, synced)| *synced = bytes.len());
        Ok(())
    }

    fn truncate(&mut self, segment: u64, length: u64) -> io::Result<()> {
        lock(&self.0).files.entry(segment).and_modify(|(bytes, _)| bytes.truncate(length as usize));
        self.sync(segment)
    }

    fn rewrite(&mut self, segment: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let files = &mut lock(&self.0).files;
        files.get_mut(&segment).unwrap().0[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn remove(&mut self, segment: u64) -> io::Result<()> {
        let platter = &mut *lock(&self.0);
        if let Some(left) = &mut platter.removals {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::Interrupted)?;
        }
        platter.files.remove(&segment);
        Ok(())
    }

    fn set_aside(&mut self, segment: u64) -> io::Result<()> {
        lock(&self.0).aside.push(segment);
        self.remove(segment)
    }
}

fn block_of(round: u64, after: u64, count: u64, payload: &[u8]) -> Record {
    let payloads = vec![payload; count as usize];
    Record::Block(Arc::new(Block::of_payloads(Round(round), Position(after), &payloads)))
}

/// Round `n`, with the positions `2n - 1` and `2n`.
fn block(round: u64) -> Record {
    block_of(round, 2 * round - 2, 2, b"sell 3 ore")
}

fn late(after: u64) -> Record {
    Record::Gap(Gap::Late { after: Position(after), count: 1 })
}

fn founder() -> Peer {
    let identity = Identity::from_secret([1; 32]);
    let config = Config {
        never_ran: false,
        world: World::new(identity.id()),
        identity,
        addr: ([127, 0, 0, 1], 1).into(),
        relay: None,
        roots: Default::default(),
        found: true,
    };
    Peer::new(config, Vec::new(), [0; 32], Time(0)).unwrap()
}

/// Only the core can make a checkpoint, so this runs a lone founder until it writes one.
fn checkpoint() -> Record {
    let mut peer = founder();
    let checkpoint = std::iter::from_fn(|| peer.poll_output()).find_map(|output| match output {
        Output::Append(record @ Record::Checkpoint(_)) => Some(record),
        _ => None,
    });
    checkpoint.expect("a founder starts its log with a checkpoint")
}

/// The note of a peer that held the first `count` of the parcels of a block like this.
fn note(round: u64, count: u64, payload: &[u8]) -> Record {
    let Record::Block(held) = block_of(round, 0, count, payload) else { unreachable!() };
    Record::Note(Arc::new(Note::holding(&held)))
}

/// Each block follows a note of the round after it, which holds none, one, both or more of its parcels.
fn history() -> Vec<Record> {
    let round = |n| [note(n + 1, n % 4, b"sell 3 ore"), block(n), late(2 * n)];
    (1..=8).flat_map(round).collect()
}

fn encoded(records: &[Record]) -> Vec<u8> {
    let mut bytes = Vec::new();
    records.iter().for_each(|record| record.encode(&mut bytes));
    bytes
}

fn written(records: &[Record]) -> (Memory, Log) {
    let disk = Memory::default();
    let (mut log, _) = disk.open().unwrap();
    for batch in records.chunks(3) {
        log.commit(batch).unwrap();
        log.trim(None).unwrap();
    }
    (disk, log)
}

/// Writes until the disk is full, and returns how many records were reported durable.
fn write_until_full(disk: &Memory, records: &[Record]) -> usize {
    let mut durable = 0;
    let outcome = disk.open().and_then(|(mut log, _)| {
        records.chunks(3).try_for_each(|batch| log.commit(batch).map(|()| durable += batch.len()))
    });
    assert!(matches!(outcome, Ok(()) | Err(LogError::Full)));
    durable
}

#[test]
fn a_crash_at_any_byte_keeps_all_that_was_synced_and_the_log_goes_on() {
    crash_at_any_byte(&history());
}

fn crash_at_any_byte(records: &[Record]) {
    type Crash = fn(&mut [u8]);
    let kill: Crash = |_| {};
    let zeroed: Crash = |unsynced| unsynced.fill(0);
    let garbled: Crash = |unsynced| unsynced.iter_mut().for_each(|byte| *byte ^= 0xa5);
    let holed: Crash = |unsynced| unsynced.iter_mut().take(20).for_each(|byte| *byte = 0);
    let (whole, log) = written(records);
    assert!(lock(&whole.0).files.len() > 1, "crashes must also fall between segments");

    for room in 0..=log.stats().bytes_written as usize {
        let disk = Memory::default();
        lock(&disk.0).room = Some(room);
        let durable = write_until_full(&disk, records);
        let torn = [kill, zeroed, garbled, holed]
            .map(|crash| disk.altered(|_, bytes, synced| crash(&mut bytes[synced..])));
        let dropped = disk.altered(|_, bytes, synced| bytes.truncate(synced));
        for disk in torn.into_iter().chain([dropped]) {
            let (mut log, kept) = disk.open().unwrap_or_else(|e| panic!("at byte {room}: {e}"));
            assert!(kept.len() >= durable, "at byte {room}");
            assert_eq!(encoded(&kept), encoded(&records[..kept.len()]), "at byte {room}");

            // What a start has handed out must survive a second crash.
            let again = disk.altered(|_, bytes, synced| bytes.truncate(synced));
            assert_eq!(again.open().unwrap().1.len(), kept.len(), "at byte {room}");

            log.commit(&records[kept.len()..]).unwrap();
            assert_eq!(encoded(&disk.open().unwrap().1), encoded(records), "at byte {room}");
        }
    }
}

#[test]
fn a_flipped_bit_in_any_synced_byte_is_an_error_and_nothing_is_cut() {
    let (disk, _) = written(&history());
    let files = lock(&disk.0).files.clone();
    for (&segment, &(_, synced)) in &files {
        for at in 0..synced {
            let mut rotten = disk.altered(|n, bytes, _| {
                if n == segment {
                    bytes[at] ^= 1 << (at % 8);
                }
            });
            let error = rotten.open().err();
            assert!(matches!(error, Some(LogError::Damaged { .. })), "{segment}:{at}: {error:?}");
            assert_eq!(rotten.segments().unwrap(), disk.clone().segments().unwrap());
        }
    }
}

#[test]
fn a_missing_segment_and_a_newer_format_are_errors() {
    let (disk, _) = written(&(1..30).map(block).collect::<Vec<_>>());
    let newer = disk.altered(|_, bytes, _| {
        bytes[8] = 99;
        let checksum = crc32fast::hash(&bytes[..16]);
        bytes[16..20].copy_from_slice(&checksum.to_le_bytes());
    });
    assert!(matches!(newer.open(), Err(LogError::Version(99))));
    disk.clone().remove(2).unwrap();
    assert!(matches!(disk.open(), Err(LogError::Damaged { segment: 2, .. })));
}

#[test]
fn a_crash_at_any_byte_of_an_upgrade_loses_nothing_and_hides_no_copy() {
    let records = history();
    let (disk, log) = written(&records[..20]);
    let stamped = super::Progress { bytes: log.progress().bytes + 1, ..log.progress() };
    for (room, is_copy) in (0..=super::HEADER_BYTES).flat_map(|it| [(it, false), (it, true)]) {
        let old = disk.altered(|_, bytes, _| {
            let header = frame::Header::decode(bytes).unwrap().unwrap();
            bytes[..super::HEADER_BYTES]
                .copy_from_slice(&frame::Header { format: 7, ..header }.encode());
        });
        lock(&old.0).room = Some(room);
        let is_done = old.open().unwrap().0.upgrade(is_copy).is_ok();
        assert_eq!(is_done, room == super::HEADER_BYTES);
        let disk = old.altered(|_, _, _| {});
        let (mut reopened, kept) = disk.open().unwrap();
        assert_eq!(encoded(&kept), encoded(&records[..20]));
        assert!(is_copy || reopened.progress().includes(log.progress()));
        assert!(!is_copy || !reopened.progress().includes(stamped), "at byte {room}");
        reopened.upgrade(is_copy).unwrap();
        assert_eq!(reopened.last().header.format, 9);
        reopened.commit(&records[20..]).unwrap();
        assert_eq!(encoded(&disk.open().unwrap().1), encoded(&records));
    }
}

/// A repair begins a segment of format 9 after its cut, and a crash can come between the two.
#[test]
fn a_cut_leaves_no_log_that_says_format_7() {
    let old = written(&[block(1), block(2)]).0.altered(|_, bytes, _| {
        let header = frame::Header::decode(bytes).unwrap().unwrap();
        bytes[..super::HEADER_BYTES]
            .copy_from_slice(&frame::Header { format: 7, ..header }.encode());
    });
    old.open().unwrap().0.upgrade(false).unwrap();
    let mut disk = old.altered(|_, _, _| {});
    super::cut::cut_after(&mut disk, Round(1)).unwrap();
    assert_eq!(disk.open().unwrap().0.last().header.format, 9, "an earlier program opens it");
}

/// The cut may fall within a segment, between two, or before them all.
#[test]
fn a_crash_at_any_step_of_a_cut_leaves_a_segment_of_format_9() {
    let records = Vec::from_iter((1..=12).map(block));
    for (last, removals) in (0..12).flat_map(|last| (0..8).map(move |it| (last, it))) {
        let mut disk = written(&records).0.altered(|_, bytes, _| {
            let header = frame::Header::decode(bytes).unwrap().unwrap();
            bytes[..super::HEADER_BYTES]
                .copy_from_slice(&frame::Header { format: 7, ..header }.encode());
        });
        disk.open().unwrap().0.upgrade(true).unwrap();
        lock(&disk.0).removals = Some(removals);
        _ = cut_after(&mut disk, Round(last));
        let format = |bytes: &[u8]| frame::Header::decode(bytes).unwrap().unwrap().format;
        assert!(lock(&disk.0).files.values().any(|it| format(&it.0) == 9), "{last}, {removals}");
        lock(&disk.0).removals = None;
        cut_after(&mut disk, Round(last)).unwrap();
        let (mut log, kept) = disk.open().unwrap();
        assert_eq!(encoded(&kept), encoded(&records[..last as usize]));
        log.branch().unwrap();
        log.commit(&records[last as usize..]).unwrap();
        assert_eq!(encoded(&disk.open().unwrap().1), encoded(&records));
    }
}

#[test]
fn a_payload_that_imitates_a_frame_does_not_turn_a_torn_tail_into_damage() {
    let (disk, mut log) = written(&[block(1)]);
    let offset = log.last().bytes;
    let mut forged = Vec::new();
    let salt = log.last().header.salt.wrapping_add(1);
    frame::Place { salt, offset: offset + 100 }.write(u32::MAX.into(), None, &mut forged);
    log.commit(&[block_of(2, 2, 1, &[0; 200])]).unwrap();
    let torn = disk.altered(|_, bytes, _| {
        bytes.truncate(offset as usize + 100);
        bytes.extend(&forged[..FRAME_BYTES]);
    });
    assert_eq!(torn.open().unwrap().1.len(), 1);
}

#[test]
fn deliveries_out_of_order_are_never_written() {
    for wrong in [block(2), block_of(9, 3, 1, b""), block_of(2, 4, 1, b"")] {
        let (disk, mut log) = written(&[block(1), block(2)]);
        assert!(matches!(log.commit(&[wrong]), Err(LogError::OutOfOrder)));
        assert_eq!(disk.open().unwrap().1.len(), 2);
    }
}

#[test]
fn verification_finds_a_silent_skip() {
    let (mut sound, _) = written(&history());
    let summary = verify(&mut sound).unwrap();
    assert_eq!((summary.events, summary.gaps, summary.through), (16, 8, Position(16)));
    let (mut skipping, _) = written(&[block(1), block(3)]);
    assert!(matches!(verify(&mut skipping), Err(LogError::Damaged { .. })));
}

/// A log that is trimmed as it grows, with a checkpoint after every tenth round.
struct Growing {
    disk: Memory,
    log: Log,
    round: u64,
    snapshot: Option<Position>,
    /// The size of a parcel that is sealed in every round without events, and delivers nothing.
    void_bytes: Option<usize>,
}

impl Growing {
    fn new() -> Self {
        let (disk, log) = written(&[checkpoint()]);
        Self { disk, log, round: 0, snapshot: None, void_bytes: None }
    }

    /// Adds rounds of so many events each.
    fn grow(&mut self, rounds: u64, events: u64) -> LogStats {
        let Record::Checkpoint(first) = checkpoint() else { unreachable!() };
        for _ in 0..rounds {
            self.round += 1;
            let (round, after) = (self.round, self.log.head());
            let block = match self.void_bytes.filter(|_| events == 0) {
                Some(bytes) => {
                    let block = Block::of_payloads(Round(round), after, &[&vec![0; bytes]]);
                    Record::Block(block.voided().into())
                }
                None => block_of(round, after.0, events, b"ore"),
            };
            self.log.commit(&[block]).unwrap();
            if self.round.is_multiple_of(10) {
                let checkpoint = Record::Checkpoint(first.moved_to(self.log.head()).into());
                self.log.commit(&[checkpoint]).unwrap();
            }
            self.log.trim(self.snapshot).unwrap();
        }
        self.log.stats()
    }

    /// The stream that a restart would give from the very beginning.
    fn stream(&self) -> VecDeque<Delivery> {
        self.disk
            .open()
            .unwrap()
            .0
            .deliveries(Cursor::default())
            .unwrap()
            .into_iter()
            .map(|it| it.0)
            .collect()
    }
}

#[test]
fn retention_drops_the_oldest_but_never_what_a_restart_needs() {
    let mut records = vec![checkpoint()];
    records.extend((1..=200).map(block));
    let (disk, log) = written(&records);
    assert!(log.stats().retained_bytes > 2 * RETENTION);
    assert_eq!(disk.open().unwrap().1.len(), 201);

    let mut growing = Growing::new();
    let stats = growing.grow(201, 2);
    assert!((RETENTION * 7 / 8..=RETENTION * 3 / 2).contains(&stats.retained_bytes));
    assert_eq!(growing.disk.open().unwrap().1.len(), 2);
    let (stream, lost) =
        (growing.stream(), Gap::Lost { after: Position(0), through: stats.retained_after });
    assert_eq!(stream[0], Delivery::Gap(lost));
    assert_eq!(stream.len() as u64, 1 + 402 - stats.retained_after.0);
}

#[test]
fn whatever_is_retained_has_a_checkpoint_before_it_for_a_newcomer_to_start_from() {
    let mut growing = Growing::new();
    for _ in 0..100 {
        let after = growing.grow(1, 2).retained_after;
        assert_eq!(growing.log.segments[0].start(), Some(after));
    }
}

#[test]
fn what_follows_the_newest_snapshot_is_kept_up_to_twice_the_retention() {
    let mut growing = Growing { snapshot: Some(Position(2)), ..Growing::new() };
    let sizes = Vec::from_iter((0..200).map(|_| growing.grow(1, 2)));
    let (whole, trimmed) = sizes.split_at(sizes.partition_point(|it| it.retained_after.0 == 0));
    // The log is dropped in whole stretches of ten rounds, so it can be over by less than one.
    let stretch = sizes[19].retained_bytes - sizes[9].retained_bytes;
    assert!(whole.last().unwrap().retained_bytes >= RETENTION * 7 / 4);
    assert!(whole.iter().all(|it| it.retained_bytes <= RETENTION * 7 / 4 + stretch));
    // Later stretches are a little larger, as their numbers take more bytes.
    let segments = &growing.log.segments;
    let starts = Vec::from_iter((0..segments.len()).filter(|&at| segments[at].start().is_some()));
    let [.., from, to] = starts[..] else { panic!("a whole stretch is kept") };
    let stretch: u64 = (from..to).map(|at| segments[at].bytes).sum();
    assert!(trimmed.iter().all(|it| it.retained_bytes <= RETENTION * 7 / 8 + stretch));
    assert!(!trimmed.is_empty());
}

#[test]
fn a_quiet_world_keeps_its_events_and_stays_within_its_retention() {
    let mut growing = Growing::new();
    for _ in 0..2 {
        growing.grow(1, 3);
        assert!(growing.grow(1000, 0).retained_bytes <= RETENTION * 3 / 2);
    }
    assert!(growing.stream().iter().map(|it| matches!(it, Delivery::Event(_))).eq([true; 6]));
    assert_eq!(verify(&mut growing.disk).unwrap().events, 6);
    // A hole that would have held events is still damage.
    let second = growing.log.segments.iter().rfind(|it| it.spans.iter().any(|it| it.delivers));
    growing.disk.remove(second.unwrap().number).unwrap();
    assert!(matches!(verify(&mut growing.disk), Err(LogError::OldHistoryDamaged { .. })));
}

#[test]
fn empty_rounds_between_events_push_out_only_those_that_a_snapshot_covers() {
    let mut growing = Growing::new();
    for _ in 0..20 {
        growing.grow(4, 0);
        growing.grow(1, 1);
        assert_eq!(growing.grow(5, 0).retained_after, Position(0));
    }
    assert!(growing.log.stats().retained_bytes > 3 * RETENTION);
    growing.snapshot = Some(Position(10));
    assert_eq!(growing.grow(1, 0).retained_after, Position(10));
}

#[test]
#[should_panic(expected = "the log outgrows its retention")]
fn known_issue_a_trickle_of_events_with_no_snapshot_takes_a_log_past_its_retention() {
    let mut growing = Growing::new();
    for _ in 0..20 {
        growing.grow(4, 0);
        growing.grow(1, 1);
        let bytes = growing.grow(5, 0).retained_bytes;
        assert!(bytes <= 3 * RETENTION, "the log outgrows its retention");
    }
}

/// The game has a snapshot of the whole burst, and two more checkpoints follow it.
#[test]
fn a_burst_between_two_checkpoints_does_not_keep_a_log_above_twice_its_retention() {
    let mut growing = Growing::new();
    while growing.grow(1, 100).retained_bytes <= 2 * RETENTION {}
    assert!(growing.round <= 10, "the burst is within one stretch");
    growing.snapshot = Some(growing.log.head());
    let bytes = growing.grow(20, 0).retained_bytes;
    assert!(bytes <= 2 * RETENTION, "the log stays above twice its retention");
}

/// A restart needs all of the last stretch.
#[test]
#[should_panic(expected = "the log is above twice its retention")]
fn known_issue_a_burst_takes_a_log_above_twice_its_retention_until_a_checkpoint_follows() {
    let mut growing = Growing::new();
    for _ in 0..9 {
        growing.snapshot = Some(growing.log.head());
        let bytes = growing.grow(1, 100).retained_bytes;
        assert!(bytes <= 2 * RETENTION, "the log is above twice its retention");
    }
}

/// One stretch of over twice the retention, in which the rounds have so many events each.
fn burst(events: [u64; 10]) -> Growing {
    let mut growing = Growing { void_bytes: Some(900), ..Growing::new() };
    events.into_iter().for_each(|events| _ = growing.grow(1, events));
    assert!(growing.log.stats().retained_bytes > 2 * RETENTION);
    Growing { void_bytes: None, ..growing }
}

#[test]
fn what_is_left_of_a_burst_fills_the_retention_and_serves_readers_and_members() {
    // The bits say which rounds have events.
    for bits in (0..1024u64).step_by(11).filter(|it| it.count_ones() >= 4) {
        let events = std::array::from_fn(|round| 30 * (bits >> round & 1));
        let mut growing = burst(events);
        let head = growing.log.head();
        growing.snapshot = Some(head);
        let LogStats { retained_bytes, retained_after, .. } = growing.grow(20, 0);
        assert!((RETENTION * 7 / 8..=2 * RETENTION).contains(&retained_bytes), "{events:?}");
        assert_eq!(verify(&mut growing.disk).unwrap().events, head.since(retained_after));
        let lost = Gap::Lost { after: Position(0), through: retained_after };
        assert_eq!(growing.stream()[0], Delivery::Gap(lost));
        assert_eq!(growing.stream().len() as u64, 1 + head.since(retained_after));

        let (mut log, _) = growing.disk.open().unwrap();
        for round in 0..10 {
            let has = Position(events[..round].iter().sum());
            let next = log.read(Read::Blocks { from: Round(round as u64 + 1), count: 1 }).unwrap();
            assert_eq!(next.len(), usize::from(has >= retained_after), "{events:?}, {round}");
        }
    }
}

#[test]
#[should_panic(expected = "the log stays above twice its retention")]
fn known_issue_a_burst_whose_segments_all_end_with_no_event_stays_whole() {
    let mut growing = Growing { void_bytes: Some(4000), ..Growing::new() };
    (0..10).for_each(|round| _ = growing.grow(1, 1 - round % 2));
    (growing.void_bytes, growing.snapshot) = (None, Some(growing.log.head()));
    let bytes = growing.grow(20, 0).retained_bytes;
    assert!(bytes <= 2 * RETENTION, "the log stays above twice its retention");
}

#[test]
fn a_burst_stays_whole_while_a_newcomer_or_a_seat_may_have_to_start_before_it() {
    let mut growing = burst([30; 10]);
    growing.snapshot = Some(growing.log.head() - 1);
    growing.grow(20, 0);
    assert_eq!(growing.log.segments[0].start(), Some(Position(0)));

    // Its last checkpoint is too young for a seat to skip to.
    let mut growing = burst([30; 10]);
    growing.snapshot = Some(growing.log.head());
    growing.grow(9, 0);
    assert_eq!(growing.log.segments[0].start(), Some(Position(0)));
}

/// One event in each stretch keeps that from being dropped as quiet.
#[test]
fn void_parcels_cannot_take_a_log_past_its_retention() {
    for bytes in [0, 500, 2000] {
        let mut growing = Growing { void_bytes: Some(bytes), ..Growing::new() };
        let sizes = Vec::from_iter((0..60).map(|_| {
            growing.grow(4, 0);
            growing.grow(1, 1);
            growing.grow(5, 0).retained_bytes
        }));
        let (stretch, most) = (sizes[0], *sizes.iter().max().unwrap());
        assert!(most <= RETENTION + 2 * stretch, "{most} bytes, with parcels of {bytes}");
    }
}

#[test]
fn a_noted_parcel_is_written_once_and_read_back_after_its_older_segments_are_gone() {
    const ROUNDS: u64 = 400;
    let (disk, retention, payload) = (Memory::default(), 4 << 20, [5; 999]);
    let (mut log, _) = Log::open(Box::new(disk.clone()), ME, retention).unwrap();
    let sealed = |round| block_of(round, 20 * round, 20, &payload);
    let mut block_bytes = 0;
    for round in 1..=ROUNDS {
        // Notes run three rounds ahead, and half of them lack a parcel.
        let mut records = vec![note(round + 3, 20 - round % 2, &payload), sealed(round)];
        block_bytes += encoded(&records[1..]).len() as u64;
        records.extend((round % 50 == 25).then(checkpoint));
        log.commit(&records).unwrap();
        log.trim(None).unwrap();
    }
    assert!(log.stats().bytes_written < block_bytes * 5 / 4, "{:?}", log.stats());

    let (mut log, recovered) = Log::open(Box::new(disk.clone()), ME, retention).unwrap();
    let oldest = log.first_block().unwrap().round;
    assert!(oldest > Round(100));
    let mut blocks = Vec::new();
    while let from = oldest + blocks.len() as u64
        && from <= Round(ROUNDS)
    {
        blocks.extend(log.read(Read::Blocks { from, count: 1000 }).unwrap());
    }
    assert!(encoded(&blocks) == encoded(&Vec::from_iter((oldest.0..=ROUNDS).map(sealed))));
    // The first blocks after the last checkpoint have their notes before it.
    assert!(encoded(&recovered[2..3]) == encoded(&[sealed(ROUNDS - 24)]));
}

#[test]
fn the_core_gets_the_rounds_that_it_asks_for() {
    let records: Vec<_> = (5..400).map(|n| block_of(n, n, 1, &[0; 1000])).collect();
    let (mut log, _) = Log::open(Box::new(Memory::default()), ME, u64::MAX).unwrap();
    log.commit(&records).unwrap();
    for from in 0..410 {
        let blocks = log.read(Read::Blocks { from: Round(from), count: 70 }).unwrap();
        let rounds: Vec<_> = blocks.iter().map(|block| Label::of(block).round.0).collect();
        let expected = (from..400.min(from + 70)).filter(|_| from >= 5);
        assert_eq!(rounds, expected.collect::<Vec<_>>());
    }
}

/// After a stall, a seat's notes of many large rounds lie far ahead of their small, abridged blocks.
#[test]
fn one_request_for_history_reads_little_more_than_one_round_however_large_they_are() {
    let (payload, count) = ([5; 999], 100);
    let blocks = Vec::from_iter((1..=32).map(|n| block_of(n, count * n, count, &payload)));
    for notes in [Vec::new(), Vec::from_iter((1..=32).map(|n| note(n, count, &payload)))] {
        let (mut log, _) = Log::open(Box::new(Memory::default()), ME, u64::MAX).unwrap();
        log.commit(&[notes, blocks.clone()].concat()).unwrap();
        let read = log.read(Read::Blocks { from: Round(1), count: 1024 }).unwrap();
        assert!((1..=4).contains(&read.len()), "it read {} rounds", read.len());
        assert!(encoded(&read) == encoded(&blocks[..read.len()]));
    }
}

/// Reads to the end as a subscription does: from the feed if it can, else from the log.
fn stream_after(position: u64, feed: &Feed, log: &mut Log) -> Vec<Delivery> {
    let mut cursor = Cursor { position: Position(position), late_reports: 0 };
    let mut stream = Vec::new();
    loop {
        let batch = feed.read(cursor).unwrap_or_else(|| log.deliveries(cursor).unwrap());
        let batch = Vec::from_iter(batch.into_iter().map(|it| it.0));
        if batch.is_empty() {
            return stream;
        }
        batch.iter().for_each(|delivery| cursor.pass(delivery));
        stream.extend(batch);
    }
}

#[test]
fn a_reader_gets_the_same_stream_from_any_position_whether_from_memory_or_disk() {
    let lost = |after, through| Gap::Lost { after: Position(after), through: Position(through) };
    let mut records = vec![block_of(1, 10, 0, b""), Record::Gap(lost(10, 20))];
    for round in 10..90 {
        records.extend([block_of(round, 2 * round, 2, &[1; 16_000]), late(2 * round + 2)]);
    }
    records.extend(std::iter::repeat_n(late(180), 3000));
    let (mut log, _) = Log::open(Box::new(Memory::default()), ME, u64::MAX).unwrap();
    log.commit(&records).unwrap();
    let mut feed = Feed::new(Position(0), None);
    records.into_iter().for_each(|record| feed.push(record));

    let whole = stream_after(0, &Feed::new(log.head(), None), &mut log);
    assert_eq!(whole[0], Delivery::Gap(lost(0, 20)));
    assert_eq!(whole.len(), 1 + 160 + 80 + 3000);
    for position in (20..185).step_by(3).chain([180]) {
        let expected = whole.iter().filter(|delivery| match delivery {
            Delivery::Event(event) => event.position.0 > position,
            Delivery::Gap(gap) => matches!(gap, Gap::Late { after, .. } if after.0 >= position),
            other => panic!("{other:?} was never written"),
        });
        assert!(stream_after(position, &feed, &mut log).iter().eq(expected), "after {position}");
    }
}

#[test]
fn a_log_that_is_cut_after_any_round_keeps_all_up_to_there_and_goes_on() {
    for last in 0..=21 {
        let disk = Memory::default();
        let (mut log, _) = disk.open().unwrap();
        log.commit(&[checkpoint()]).unwrap();
        (1..=20).for_each(|round| log.commit(&[block(round), late(2 * round)]).unwrap());
        assert!(lock(&disk.0).files.len() > 3);
        super::cut_after(&mut disk.clone(), Round(last)).unwrap();
        let (mut log, kept) = disk.open().unwrap();
        let last = last.min(20);
        assert_eq!((kept.len() as u64, log.head()), (1 + 2 * last, Position(2 * last)));
        log.commit(&[block(last + 1)]).unwrap();
        verify(&mut disk.clone()).unwrap();
    }
}

/// What a lone founder appends in a minute with no events, in the groups in which it does so.
fn a_quiet_minute() -> Vec<Vec<Record>> {
    let (mut peer, mut commits, mut appended) = (founder(), Vec::new(), LogIndex(0));
    for now in (0..60_000).map(|ms| Time(ms * 1000)) {
        peer.handle_synced(now, appended);
        peer.handle_timeout(now);
        let appends = std::iter::from_fn(|| peer.poll_output()).filter_map(|output| match output {
            Output::Append(record) => Some(record),
            _ => None,
        });
        let records = Vec::from_iter(appends);
        appended = appended + records.len() as u64;
        commits.extend((!records.is_empty()).then_some(records));
    }
    commits
}

#[test]
fn quiet_rounds_take_little_room_and_come_back_as_they_were() {
    let (commits, disk) = (a_quiet_minute(), Memory::default());
    let (mut log, _) = Log::open(Box::new(disk.clone()), ME, 1 << 30).unwrap();
    commits.iter().for_each(|records| log.commit(records).unwrap());
    let all = commits.concat();
    let blocks = Vec::from_iter(all.iter().filter(|it| matches!(it, Record::Block(_))).cloned());
    assert!(blocks.len() > 550);
    assert!(log.stats().bytes_written < 60 * blocks.len() as u64, "{:?}", log.stats());
    for from in 1..40 {
        let read = log.read(Read::Blocks { from: Round(from), count: 21 }).unwrap();
        assert_eq!(encoded(&read), encoded(&blocks[from as usize - 1..][..21]));
    }
    assert_eq!(encoded(&disk.open().unwrap().1), encoded(&all));

    cut_after(&mut disk.clone(), Round(200)).unwrap();
    assert_eq!(disk.open().unwrap().0.head.round, Some(Round(192)));
}

#[test]
fn a_power_cut_takes_only_empty_rounds_and_nothing_that_the_stamp_has_counted() {
    let disk = Memory::default();
    let (mut log, _) = disk.open().unwrap();
    let (mut all, mut losses) = (Vec::new(), 0);
    for (commit, mut records) in a_quiet_minute().into_iter().enumerate() {
        // It has a seat for the first half.
        records.retain(|it| commit < 55 || !matches!(it, Record::Note(_)));
        log.commit(&records).unwrap();
        all.extend(records);
        let torn = disk
            .altered(|_, bytes, synced| bytes[synced..].iter_mut().take(40).for_each(|it| *it = 0));
        let (reopened, kept) = torn.open().unwrap();
        assert_eq!(encoded(&kept), encoded(&all[..kept.len()]));
        assert!(
            all[kept.len()..].iter().all(|it| matches!(it, Record::Block(it) if it.is_empty()))
        );
        assert!(reopened.progress().includes(log.progress()));
        assert!(commit >= 55 || kept.len() == all.len());
        losses += usize::from(kept.len() < all.len());
    }
    assert!(losses > 0);
}
