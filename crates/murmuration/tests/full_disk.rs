//! A real peer that fails: its disk fills up, or it panics.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use murmuration::seam::{Disk, Seams, Timer};
use murmuration::*;
use murmuration_core::Time;

/// Once `is_full`, it takes half of a write and fails.
struct Filling {
    disk: Box<dyn Disk>,
    is_full: Arc<AtomicBool>,
}

/// Closing takes a while, as it can on a real disk. The directory stays locked meanwhile.
impl Drop for Filling {
    fn drop(&mut self) {
        std::thread::sleep(Duration::from_millis(200));
    }
}

impl Disk for Filling {
    fn append(&mut self, segment: u64, bytes: &[u8]) -> io::Result<()> {
        if !self.is_full.load(Ordering::SeqCst) {
            return self.disk.append(segment, bytes);
        }
        self.disk.append(segment, &bytes[..bytes.len() / 2])?;
        Err(io::ErrorKind::StorageFull.into())
    }

    fn segments(&mut self) -> io::Result<Vec<(u64, u64)>> {
        self.disk.segments()
    }

    fn read(&mut self, segment: u64, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.disk.read(segment, offset, into)
    }

    fn sync(&mut self, segment: u64) -> io::Result<()> {
        self.disk.sync(segment)
    }

    fn truncate(&mut self, segment: u64, bytes: u64) -> io::Result<()> {
        self.disk.truncate(segment, bytes)
    }

    fn remove(&mut self, segment: u64) -> io::Result<()> {
        self.disk.remove(segment)
    }
}

#[tokio::test]
async fn a_full_disk_stops_the_peer_and_it_resumes_once_there_is_room() {
    let dir = tempfile::tempdir().unwrap();
    let mut options = Options::new(WorldFile::generate().0, dir.path());
    (options.listen, options.found) = (([127, 0, 0, 1], 0).into(), true);
    options.publish_timeout *= 6;
    let is_full = Arc::new(AtomicBool::new(false));
    let flag = is_full.clone();
    let wrap = move |disk| Box::new(Filling { disk, is_full: flag }) as Box<dyn Disk>;
    let seams = Seams { disk: Some(Box::new(wrap)), ..Seams::default() };
    let node = Node::spawn_with(options.clone(), seams).await.unwrap();
    node.live().await.unwrap();
    let mut stream = node.subscribe(Position(0));
    node.publish("kept").await.unwrap();
    let kept = stream.next().await.unwrap();

    is_full.store(true, Ordering::SeqCst);
    assert!(node.publish("no room").await.is_err());
    let is_full_disk = |why| matches!(why, Stopped::Log(error) if matches!(*error, LogError::Full));
    assert!(is_full_disk(node.stopped().await));
    assert!(is_full_disk(stream.next().await.unwrap_err()));
    assert_eq!(node.status().phase, Phase::Stopped);
    assert!(node.status().reason.contains("the disk is full"));

    let node = Node::spawn(options).await.unwrap();
    assert_eq!(node.subscribe(Position(0)).next().await.unwrap(), kept);
    node.live().await.unwrap();
    node.publish("room again").await.unwrap();
}

/// A timer that panics once, after `is_due` is set.
struct Failing {
    start: Instant,
    is_due: Arc<AtomicBool>,
}

impl Timer for Failing {
    fn time_at(&self, instant: Instant) -> Time {
        assert!(!self.is_due.swap(false, Ordering::SeqCst), "this panic is planted");
        Time(0) + (instant - self.start)
    }

    fn instant_of(&self, time: Time) -> Instant {
        self.start + Duration::from_micros(time.0)
    }
}

#[tokio::test]
async fn a_peer_that_has_panicked_says_so_and_can_be_started_again_at_once() {
    let dir = tempfile::tempdir().unwrap();
    let mut options = Options::new(WorldFile::generate().0, dir.path());
    (options.listen, options.found) = (([127, 0, 0, 1], 0).into(), true);
    let is_due = Arc::new(AtomicBool::new(false));
    let timer = Box::new(Failing { start: Instant::now(), is_due: is_due.clone() });
    let wrap = |disk| Box::new(Filling { disk, is_full: Arc::default() }) as Box<dyn Disk>;
    let seams = Seams { disk: Some(Box::new(wrap)), timer: Some(timer), ..Seams::default() };
    let node = Node::spawn_with(options.clone(), seams).await.unwrap();
    node.live().await.unwrap();

    is_due.store(true, Ordering::SeqCst);
    assert!(matches!(node.stopped().await, Stopped::Panicked));
    Node::spawn(options).await.unwrap();
    assert_eq!(node.status().phase, Phase::Stopped);
    assert!(node.status().reason.contains("internal error"));
}
