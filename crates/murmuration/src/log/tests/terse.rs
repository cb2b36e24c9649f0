//! The log of a world whose rounds end early.

use super::*;
use crate::log::Files;

/// What a lone gateway appends while it publishes at random times for so many milliseconds, after a quiet start.
fn a_brisk_history(seed: u64, ms: u64) -> Vec<Record> {
    let (mut peer, mut records) = (founder(), Vec::new());
    peer.announce_gateway("nowhere".into());
    for step in 0..3000 + ms {
        let (now, dice) = (Time(step * 1000), blake3::hash(&(seed << 32 | step).to_le_bytes()));
        let [chance, size, ..] = *dice.as_bytes();
        if step >= 3000 && chance < 8 {
            let bytes = if size < 8 { 3000 } else { 40 };
            peer.broadcast(now, vec![size; bytes].into(), None).unwrap();
        }
        peer.handle_synced(now, LogIndex(records.len() as u64));
        peer.handle_timeout(now);
        while let Some(output) = peer.poll_output() {
            if let Output::Append(record) = output {
                records.push(record);
            }
        }
    }
    records
}

fn formats(log: &Log) -> Vec<u32> {
    log.segments.iter().map(|it| it.header.format).collect()
}

#[test]
fn rounds_that_end_early_take_little_room_and_come_back_as_they_were() {
    for seed in 0..4 {
        let (records, disk) = (a_brisk_history(seed, 5000), Memory::default());
        let retention = [1 << 30, 64 << 10][seed as usize % 2];
        let (mut log, _) = Log::open(Box::new(disk.clone()), ME, retention).unwrap();
        records.chunks(1).for_each(|it| log.commit(it).unwrap());
        log.settle().unwrap();
        let blocks = records.iter().filter(|it| matches!(it, Record::Block(_)));
        let blocks = Vec::from_iter(blocks.cloned());
        for from in 1..blocks.len() - 5 {
            let read = log.read(Read::Blocks { from: Round(from as u64), count: 5 }).unwrap();
            assert_eq!(encoded(&read), encoded(&blocks[from - 1..][..5]), "seed {seed}");
        }
        let (reopened, recovered) = disk.open().unwrap();
        assert_eq!(encoded(&recovered), encoded(&records), "seed {seed}");
        assert!(formats(&reopened).is_sorted() && formats(&reopened).ends_with(&[11]));

        let parcel_bytes =
            |it: &Record| if let Record::Block(it) = it { it.parcel_bytes() } else { 0 };
        let own =
            log.stats().bytes_written as usize - blocks.iter().map(parcel_bytes).sum::<usize>();
        // A round whose note is in another segment is written whole.
        let most = [420, 470][seed as usize % 2];
        assert!(own < most * blocks.len(), "seed {seed}: {own} for {}", blocks.len());

        cut_after(&mut disk.clone(), Round(100)).unwrap();
        let kept = disk.open().unwrap().1;
        assert_eq!(encoded(&kept), encoded(&records[..kept.len()]), "seed {seed}");
    }
}

#[test]
fn a_log_with_no_round_that_ended_early_keeps_a_format_that_the_last_release_reads() {
    assert!(formats(&written(&a_quiet_minute().concat()).1).iter().all(|&it| it == 9));
}

#[test]
fn a_crash_at_any_byte_of_terse_records_keeps_all_that_was_synced() {
    let mut records = a_brisk_history(1, 200);
    // Nothing but empty rounds may wait in the buffer.
    records.dedup_by(|a, b| Label::of(a).is_idle() && Label::of(b).is_idle());
    let first = records.iter().position(|it| it.round_of_votes() > Some(Round(31))).unwrap();
    assert!(formats(&written(&records[first..]).1).ends_with(&[11, 11]));
    crash_at_any_byte(&records[first..]);
}

/// A disk may tear any sector that it is writing.
#[test]
fn no_byte_that_was_synced_changes_as_a_log_turns_terse() {
    let (dir, mut synced) = (tempfile::tempdir().unwrap(), Vec::new());
    let files = Files::new(dir.path().into());
    let (mut log, _) = Log::open(Box::new(files.again()), ME, 1 << 30).unwrap();
    for record in a_brisk_history(0, 500).chunks(1) {
        log.commit(record).unwrap();
        let first = std::fs::read(files.path(1)).unwrap();
        assert!(first.starts_with(&synced));
        synced = first;
    }
    assert!(formats(&log).ends_with(&[11]));
}
