//! Damage in old history, failed syncs, and logs of other peers.

use super::*;

fn lost(through: u64) -> Delivery {
    Delivery::Gap(Gap::Lost { after: Position(0), through: Position(through) })
}

/// Three stretches of 20 events, and a fourth that has begun.
fn four_stretches() -> Growing {
    let mut growing = Growing::new();
    growing.log.retention_bytes = 1 << 20;
    growing.grow(31, 2);
    assert_eq!(growing.log.segments.len(), 4);
    growing
}

#[test]
fn any_flipped_bit_before_the_last_checkpoint_costs_a_gap_through_the_next_and_deletes_nothing() {
    let disk = four_stretches().disk;
    for segment in 1..=3 {
        let length = lock(&disk.0).files[&segment].0.len();
        for at in 0..length {
            let rotten = disk.altered(|number, bytes, _| {
                if number == segment {
                    bytes[at] ^= 1 << (at % 8);
                }
            });
            let stream = rotten.open().unwrap().0.deliveries(Cursor::default()).unwrap();
            assert_eq!(
                (&stream[0].0, stream.len() as u64),
                (&lost(20 * segment), 63 - 20 * segment)
            );
            assert_eq!(lock(&rotten.0).aside, Vec::from_iter(1..=segment));
        }
    }
}

#[test]
fn damage_in_a_stretch_with_no_event_costs_none() {
    for is_found_by_a_read in [false, true] {
        let mut growing = Growing::new();
        growing.log.retention_bytes = 1 << 20;
        for (rounds, events) in [(5, 2), (20, 0), (6, 2)] {
            growing.grow(rounds, events);
        }
        let whole = growing.stream();
        assert_eq!((whole.len(), growing.log.segments.len()), (22, 4));
        let from = growing.log.segments[1].first_block.unwrap().round;
        lock(&growing.disk.0).files.get_mut(&2).unwrap().0[60] ^= 1;
        if is_found_by_a_read {
            growing.log.look(|log| log.read(Read::Blocks { from, count: 1 })).unwrap().unwrap();
            assert_eq!(lock(&growing.disk.0).aside, [2]);
        }
        assert_eq!([growing.stream(), growing.stream()], [whole.clone(), whole]);
        assert_eq!(lock(&growing.disk.0).aside, [2]);
        assert_eq!(verify(&mut growing.disk).unwrap().events, 22);
    }
}

/// A backup was restored and played on. A later backup of the first run is then poured over that log.
#[test]
fn the_events_of_a_run_that_a_restore_gave_up_do_not_come_back_with_its_segments() {
    for rounds in [5, 15] {
        let (mut first, mut second) = (Growing::new(), Growing::new());
        (first.log.retention_bytes, second.log.retention_bytes) = (1 << 20, 1 << 20);
        first.grow(2, 1);
        second.disk = first.disk.altered(|_, _, _| {});
        (second.log, second.round) =
            (Log::open(Box::new(second.disk.clone()), ME, 1 << 20).unwrap().0, 2);
        second.log.branch().unwrap();
        second.log.commit(&[Record::copied(false)]).unwrap();
        first.grow(1, 1);
        first.grow(rounds - 3, 0);
        // The other event at position 3, and enough rounds that the last segment is its own.
        second.grow(1, 1);
        second.grow(20, 0);
        second.grow(1, 1);
        assert_eq!(second.stream().len(), 4);
        lock(&second.disk.0).files.extend(lock(&first.disk.0).files.clone());
        assert_eq!(second.stream()[0], lost(3), "{rounds}");
    }
}

#[test]
fn a_missing_segment_of_old_history_costs_a_gap() {
    let mut growing = four_stretches();
    growing.disk.remove(2).unwrap();
    assert_eq!(growing.stream()[0], lost(40));
}

#[test]
fn damage_after_the_last_checkpoint_is_an_error_and_nothing_is_set_aside() {
    let rotten = four_stretches().disk.altered(|number, bytes, _| {
        if number % 2 == 0 {
            bytes[60] ^= 1;
        }
    });
    assert!(matches!(rotten.open(), Err(LogError::Damaged { segment: 4, .. })));
    assert!(lock(&rotten.0).aside.is_empty());
}

#[test]
fn a_read_that_meets_damage_gets_a_gap_unless_a_restart_would_need_those_bytes() {
    let Growing { disk, mut log, .. } = four_stretches();
    let mut rot = |segment| {
        lock(&disk.0).files.get_mut(&segment).unwrap().0[60] ^= 1;
        log.look(|log| log.deliveries(Cursor::default()))
    };
    assert_eq!(rot(2).unwrap().unwrap()[0].0, lost(40));
    assert!(matches!(rot(4), Err(LogError::Damaged { segment: 4, .. })));
}

#[test]
fn one_wrong_read_is_taken_neither_for_damage_nor_for_a_torn_tail() {
    let mut growing = four_stretches();
    let whole = growing.stream();
    // With no mark after it, a bad last block would pass for torn.
    let end = growing.log.last().records_end();
    growing.disk.truncate(4, end).unwrap();
    for glitch in [(2, 60), (4, end - 1)] {
        lock(&growing.disk.0).glitch = Some(glitch);
        let (mut log, _) = growing.disk.open().unwrap();
        lock(&growing.disk.0).glitch = Some(glitch);
        let stream = log.look(|log| log.deliveries(Cursor::default())).unwrap().unwrap();
        assert!(stream.iter().map(|it| &it.0).eq(&whole));
    }
}

#[test]
fn another_peers_log_is_refused_unless_it_is_empty() {
    let open = |disk: &Memory| Log::open(Box::new(disk.clone()), Writer(2), RETENTION);
    assert!(matches!(open(&written(&history()).0), Err(LogError::OtherPeer { segment: 1 })));
    let (empty, _) = written(&[]);
    open(&empty).unwrap().0.commit(&history()).unwrap();
    assert_eq!(open(&empty).unwrap().1.len(), history().len());
}

/// After a failed sync, Linux keeps the bytes in its cache and never writes them.
#[derive(Clone)]
struct Forgetful {
    cache: Memory,
    /// Where only the cache has the bytes of the one segment.
    hole: Arc<Mutex<std::ops::Range<u64>>>,
}

impl Disk for Forgetful {
    fn rewrite(&mut self, _: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut hole = lock(&self.hole);
        if offset <= hole.start && hole.end <= offset + bytes.len() as u64 {
            *hole = 0..0;
        }
        Ok(())
    }

    fn segments(&mut self) -> io::Result<Vec<(u64, u64)>> {
        self.cache.segments()
    }

    fn read(&mut self, segment: u64, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.cache.read(segment, offset, into)
    }

    fn append(&mut self, segment: u64, bytes: &[u8]) -> io::Result<()> {
        self.cache.append(segment, bytes)
    }

    fn sync(&mut self, segment: u64) -> io::Result<()> {
        self.cache.sync(segment)
    }

    fn truncate(&mut self, segment: u64, bytes: u64) -> io::Result<()> {
        self.cache.truncate(segment, bytes)
    }

    fn remove(&mut self, segment: u64) -> io::Result<()> {
        self.cache.remove(segment)
    }
}

#[test]
fn a_start_writes_again_all_that_a_failed_sync_may_have_left_in_the_cache() {
    for blocks in 0..3 {
        let (cache, mut log) = written(&Vec::from_iter((1..=blocks).map(block)));
        let synced = log.synced;
        log.write(&block(blocks + 1), 0).and_then(|()| log.flush()).unwrap();
        let disk = Forgetful { cache, hole: Arc::new(Mutex::new(synced..log.last().bytes)) };
        let (_, kept) = Log::open(Box::new(disk.clone()), ME, RETENTION).unwrap();
        assert_eq!((kept.len() as u64, lock(&disk.hole).clone()), (blocks + 1, 0..0));
    }
}

/// The same, where the retention has dropped the segment that would have shown the difference.
#[test]
fn segments_of_another_run_do_not_come_back_across_a_hole() {
    let (mut first, mut second) = (Growing::new(), Growing::new());
    (first.log.retention_bytes, second.log.retention_bytes) = (1 << 20, 1 << 20);
    first.grow(2, 1);
    second.disk = first.disk.altered(|_, _, _| {});
    (second.log, second.round) =
        (Log::open(Box::new(second.disk.clone()), ME, RETENTION).unwrap().0, 2);
    second.log.branch().unwrap();
    first.grow(1, 1);
    // The other event at position 3, and a snapshot of that.
    second.grow(1, 1);
    second.snapshot = Some(Position(3));
    second.grow(1000, 0);
    second.grow(1, 1);
    assert_eq!(second.stream()[0], lost(3));
    lock(&second.disk.0).files.extend(lock(&first.disk.0).files.clone());
    assert_eq!(second.stream()[0], lost(3));
}

/// An old log that goes on unnoticed begins no lineage.
#[test]
fn segments_of_another_run_of_one_lineage_are_set_aside() {
    // The other run ends early, at a checkpoint, or before a hole. It has as many events, or fewer.
    for (first_quiet, second_quiet, events) in [(0, 30, 1), (7, 30, 1), (7, 1000, 1), (0, 30, 2)] {
        let (mut first, mut second) = (Growing::new(), Growing::new());
        first.grow(2, 1);
        second.disk = first.disk.altered(|_, _, _| {});
        (second.log, second.round) = (second.disk.open().unwrap().0, 3);
        first.log.commit(&[block_of(3, 2, 1, b"sold")]).unwrap();
        first.round = 3;
        first.grow(first_quiet, 0);
        second.log.commit(&[block_of(3, 2, events, b"kept")]).unwrap();
        second.grow(second_quiet, 0);
        second.grow(1, 1);
        lock(&second.disk.0).files.extend(lock(&first.disk.0).files.clone());
        let is_other = |it: &Delivery| matches!(it, Delivery::Event(it) if it.payload == "sold");
        assert!(!second.stream().iter().any(is_other), "{first_quiet}, {second_quiet}, {events}");
        assert_eq!(second.stream()[0], lost(2 + events));
    }
}

/// Takes a segment's link out, as if an earlier version had written it.
fn unlink(segment: &mut Vec<u8>) {
    let salt = frame::Header::decode(segment).unwrap().unwrap().salt;
    let word = |bytes: &[u8]| u32::from_le_bytes(bytes[..4].try_into().unwrap());
    let mut at = frame::HEADER_BYTES;
    if segment.len() == at || word(&segment[at..]) != 0 {
        return;
    }
    segment.drain(at..at + FRAME_BYTES);
    while at < segment.len() {
        let mut checksum = crc32fast::Hasher::new_with_initial(salt);
        checksum.update(&(at as u64).to_le_bytes());
        checksum.update(&segment[at..at + 12]);
        segment[at + 12..at + FRAME_BYTES].copy_from_slice(&checksum.finalize().to_le_bytes());
        at += FRAME_BYTES + word(&segment[at..]) as usize;
    }
}

#[test]
fn segments_of_another_run_that_have_no_links_are_set_aside() {
    let mixed = pour_segments_without_links(0, 30);
    let is_other = |it: &Delivery| matches!(it, Delivery::Event(it) if it.payload == "sold");
    assert!(!mixed.stream().iter().any(is_other), "it reads the other run's event");
}

/// The rounds that would tell are gone.
#[test]
fn across_a_hole_they_are_refused_until_the_folder_is_trusted_once() {
    let (disk, folder) = (pour_segments_without_links(7, 1000).disk, tempfile::tempdir().unwrap());
    let is_refused = |trust_folder| {
        let mut options = crate::Options::new(crate::WorldFile::generate().0, folder.path());
        options.trust_folder = trust_folder;
        let mut dir = crate::disk::data_dir::DataDir::open(folder.path()).unwrap();
        let (mut log, mut recovered) = disk.open().unwrap();
        match dir.vet(&options, &mut log, &mut recovered) {
            Err(crate::StartError::Log(LogError::Unlinked { .. })) => true,
            outcome => outcome.map(|_| false).unwrap(),
        }
    };
    assert_eq!([false, false, true, false].map(is_refused), [true, true, false, false]);
}

#[test]
fn a_sound_log_with_no_links_and_no_hole_needs_no_trust() {
    let disk = Memory::default();
    let (mut log, _) = Log::open(Box::new(disk.clone()), ME, 64 << 10).unwrap();
    log.commit(&a_stretch_with("kept")).unwrap();
    let (log, _) = disk.altered(|_, segment, _| unlink(segment)).open().unwrap();
    assert!(log.segments.len() > 3 && log.unlinked.is_none());
}

/// What a lone founder with one event writes, up to its second checkpoint.
fn a_stretch_with(event: &'static str) -> Vec<Record> {
    let (mut peer, mut records, mut is_published) = (founder(), Vec::new(), false);
    for now in (0..).map(|step| Time(step * 10_000)) {
        peer.handle_synced(now, LogIndex(records.len() as u64));
        peer.handle_timeout(now);
        is_published = is_published || peer.broadcast(now, event.into(), None).is_ok();
        while let Some(output) = peer.poll_output() {
            let Output::Append(record) = output else { continue };
            records.push(record);
            if matches!(records[..], [_, .., Record::Checkpoint(_)]) {
                return records;
            }
        }
    }
    unreachable!()
}

#[test]
fn a_checkpoint_with_no_link_shows_whether_it_follows_the_rounds_before_it() {
    let [own, other] = ["kept", "sold"].map(a_stretch_with);
    let (Record::Checkpoint(next), own) = own.split_last().unwrap() else { unreachable!() };
    let other = &other[..other.len() - 1];
    let skip = Arc::new(next.superseded());
    let (own_half, other_half) = (&own[..own.len() / 2], &other[..other.len() / 2]);
    let cases = [
        (own, next, true),
        (own_half, &skip, true),
        (other, next, false),
        (other_half, next, false),
    ];
    for (case, (earlier, next, stays)) in cases.into_iter().enumerate() {
        let disk = Memory::default();
        let (mut log, _) = Log::open(Box::new(disk.clone()), ME, 1 << 30).unwrap();
        log.commit(&[earlier, &[Record::Checkpoint(next.clone())]].concat()).unwrap();
        let disk = disk.altered(|_, segment, _| unlink(segment));
        let stream = disk.open().unwrap().0.deliveries(Cursor::default()).unwrap();
        assert_eq!(stream[0].0 != lost(1), stays, "case {case}");
    }
}

fn pour_segments_without_links(first_quiet: u64, second_quiet: u64) -> Growing {
    let (mut first, mut second) = (Growing::new(), Growing::new());
    first.grow(2, 1);
    second.disk = first.disk.altered(|_, _, _| {});
    (second.log, second.round) = (second.disk.open().unwrap().0, 3);
    first.log.commit(&[block_of(3, 2, 1, b"sold")]).unwrap();
    first.round = 3;
    first.grow(first_quiet, 0);
    second.log.commit(&[block_of(3, 2, 1, b"kept")]).unwrap();
    second.grow(second_quiet, 0);
    second.grow(1, 1);
    lock(&second.disk.0).files.extend(lock(&first.disk.0).files.clone());
    second.disk = second.disk.altered(|_, segment, _| unlink(segment));
    second
}

#[test]
fn the_retention_leaves_no_hole_where_a_lineage_begins() {
    for before in [0, 8, 9, 10, 25] {
        let mut growing = Growing::new();
        for _ in 0..2 {
            growing.grow(1, 3);
            growing.grow(before, 0);
            growing.log.branch().unwrap();
            assert!(growing.grow(1000, 0).retained_bytes <= 2 * RETENTION);
        }
        assert_eq!(verify(&mut growing.disk).unwrap().events, 6);
    }
}

#[test]
fn a_record_with_a_true_checksum_that_does_not_decode_fails_its_read_and_sets_nothing_aside() {
    let mut growing = Growing::new();
    growing.grow(1, 1);
    growing.grow(12, 0);
    let first = &growing.log.segments[0];
    let (number, at) = (first.number, &first.checkpoints[0]);
    let place = frame::Place { salt: first.header.salt, offset: at.bytes.start };
    lock(&growing.disk.0).files.entry(number).and_modify(|(bytes, _)| {
        let whole = &mut bytes[at.bytes.start as usize..at.bytes.end as usize];
        let (frame, body) = whole.split_at_mut(FRAME_BYTES);
        body[64..].fill(0xff);
        frame[4..8].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        let checksum = place.checksum(&frame[..12]);
        frame[12..].copy_from_slice(&checksum.to_le_bytes());
    });
    assert!(growing.log.look(|log| log.is_checkpoints_checksum(Position(0), 1)).unwrap().is_err());
    assert!(lock(&growing.disk.0).aside.is_empty());
}
