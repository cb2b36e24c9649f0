use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use murmuration::seam::{Disk, Seams};
use murmuration::{Options, WorldFile};

use super::*;

/// A disk whose next read fails once the flag is set.
struct Flaky(Box<dyn Disk>, Arc<AtomicBool>);

impl Disk for Flaky {
    fn read(&mut self, segment: u64, offset: u64, into: &mut [u8]) -> io::Result<()> {
        match self.1.swap(false, Ordering::SeqCst) {
            true => Err(io::Error::other("a loose cable")),
            false => self.0.read(segment, offset, into),
        }
    }

    fn segments(&mut self) -> io::Result<Vec<(u64, u64)>> {
        self.0.segments()
    }

    fn append(&mut self, segment: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.append(segment, bytes)
    }

    fn sync(&mut self, segment: u64) -> io::Result<()> {
        self.0.sync(segment)
    }

    fn truncate(&mut self, segment: u64, bytes: u64) -> io::Result<()> {
        self.0.truncate(segment, bytes)
    }

    fn remove(&mut self, segment: u64) -> io::Result<()> {
        self.0.remove(segment)
    }
}

#[track_caller]
fn until(mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < Duration::from_secs(60), "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn an_archive_goes_on_after_a_read_has_failed() {
    let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let mut options = Options::new(WorldFile::generate().0, dir.path());
    (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), true);
    (options.search_lan, options.no_port_mapping) = (false, true);
    let node = Node::start(options.clone()).unwrap();
    until(|| node.publish("a move").wait().is_ok());
    node.stop().wait();

    let fails = Arc::new(AtomicBool::new(false));
    let flag = fails.clone();
    let seams =
        Seams { disk: Some(Box::new(|it| Box::new(Flaky(it, flag)))), ..Default::default() };
    let node = runtime.block_on(Node::spawn_with(options, seams)).unwrap();
    node.live().wait().unwrap();
    fails.store(true, Ordering::SeqCst);
    Archive::of(dir.path()).keep(node.clone()).unwrap();
    until(|| !fails.load(Ordering::SeqCst));

    until(|| node.publish("another").wait().is_ok());
    let place = node.place();
    node.put_snapshot(place, "murmuration rules 1\n").wait().unwrap();
    until(|| Archive::of(dir.path()).read(place.position).is_some());
    node.stop().wait();
}
