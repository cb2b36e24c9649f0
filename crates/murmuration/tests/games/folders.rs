//! Data directories that are repaired, damaged, mixed up or cut short by a crash.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{fs, io};

use murmuration::seam::{Disk, Seams};
use murmuration::*;
use tempfile::TempDir;

use crate::support::{PATIENCE, next, pass_checkpoint, run_to, until};

struct Game {
    world: WorldFile,
    owner: OwnerKey,
    dir: TempDir,
}

impl Game {
    fn new() -> Self {
        let (mut world, owner) = WorldFile::generate();
        world.world.round_ms = 20;
        Self { world, owner, dir: TempDir::new().unwrap() }
    }

    fn options(&self, name: &str, join: Option<&Node>) -> Options {
        let mut options = Options::new(self.world.clone(), self.dir.path().join(name));
        options.listen = "127.0.0.1:0".parse().unwrap();
        options.found = name == "ann";
        options.join.extend(join.map(|node| node.status().contact.into()));
        options.publish_timeout = PATIENCE;
        options
    }

    fn start(&self, name: &str, join: Option<&Node>) -> Node {
        Node::start(self.options(name, join)).unwrap()
    }

    /// Ann and Bob, both with seats, after one event of Bob's.
    fn pair(&self) -> (Node, Node) {
        let ann = self.start("ann", None);
        let bob = self.start("bob", Some(&ann));
        until(|| bob.status().council.seated && bob.status().phase == Phase::Live);
        bob.publish_with_key("before", b"before").wait().unwrap();
        until(|| ann.status().position == Position(1));
        (ann, bob)
    }

    /// Each goes on alone with an event at position 2. Ann's recovery is the later, and Bob has heard of it.
    fn overruled(&self) -> (Node, Node) {
        let go_on_alone = |node: &Node, event: &'static str| {
            until(|| node.recover(&self.owner, &node.call_roll().wait().unwrap()).wait().is_ok());
            node.live().wait().unwrap();
            node.publish_with_key(event, event.as_bytes()).wait().unwrap();
        };
        let (ann, bob) = self.pair();
        ann.stop().wait();
        go_on_alone(&bob, "Bob's island");
        bob.stop().wait();
        let ann = self.start("ann", None);
        go_on_alone(&ann, "Ann's island");
        let bob = self.start("bob", Some(&ann));
        until(|| bob.status().stands_through == Some(Position(1)));
        (ann, bob)
    }
}

#[test]
fn a_peer_gives_no_receipt_for_an_event_that_it_knows_to_be_given_up() {
    let game = Game::new();
    let (_ann, bob) = game.overruled();
    let answer = bob.publish_with_key("Bob's island", b"Bob's island").wait();
    let phase = bob.status().phase;
    assert!(answer.is_err(), "a peer that is {phase:?} after position 1 answered {answer:?}");
}

#[test]
fn a_snapshot_of_given_up_events_that_comes_after_the_repair_is_not_given_back() {
    let game = Game::new();
    let (ann, bob) = game.overruled();
    bob.stop().wait();
    repair(&game.dir.path().join("bob")).unwrap().unwrap();
    let bob = game.start("bob", Some(&ann));
    ann.publish("Ann's ship").wait().unwrap();
    until(|| bob.status().position == Position(3));

    // Bob's game is a process of its own. It had read position 2, and has been retrying this call.
    let _ = bob.put_snapshot(Position(2), "before, Bob's island").wait();
    assert!(next(&mut bob.subscribe(Position(2))).is_err(), "it is told when it resumes");

    // It then does what `docs/owner.md` says.
    let snapshot = bob.snapshot(Position(0)).wait().unwrap();
    let mut state =
        Vec::from_iter(snapshot.iter().map(|it| String::from_utf8_lossy(&it.bytes).into()));
    let mut stream = bob.subscribe(snapshot.map_or(Position(0), |it| it.position));
    while stream.position() < Position(3) {
        state.push(next(&mut stream).unwrap());
    }
    assert_eq!(state.join(", "), "before, Ann's island, Ann's ship");
}

#[test]
fn a_founder_that_has_lost_its_log_does_not_begin_a_second_history() {
    let game = Game::new();
    let (ann, bob) = game.pair();
    ann.stop().wait();
    // This is the advice for `log_damaged`.
    fs::remove_dir_all(game.dir.path().join("ann/log")).unwrap();
    let Ok(ann) = Node::start(game.options("ann", Some(&bob))) else { return };
    ann.live().wait().unwrap();
    ann.publish("after").wait().unwrap();
    let first = |node: &Node| next(&mut node.subscribe(Position(0))).unwrap();
    assert_eq!(first(&ann), first(&bob), "position 1 at Ann's and at Bob's");
}

#[test]
fn a_key_that_is_put_into_a_new_folder_does_not_deny_its_events() {
    let game = Game::new();
    let (ann, bob) = game.pair();
    bob.stop().wait();
    let [old, new] = ["bob", "new"].map(|name| game.dir.path().join(name));
    // `murmuration id` does this, and so does a start that never got into the world.
    peer_id(&new).unwrap();
    fs::copy(old.join("identity"), new.join("identity")).unwrap();
    let options = game.options("new", Some(&ann));
    ann.stop().wait();
    let bob = Node::start(options).unwrap();
    let fate = bob.look_up(b"before", Position(0)).wait().unwrap();
    assert_ne!(fate, KeyFate::Never, "its event is at position 1");
}

#[test]
fn a_log_that_is_put_back_after_another_has_run_is_taken_for_a_copy() {
    let game = Game::new();
    let (ann, bob) = game.pair();
    while bob.stats().log.retained_bytes < 5 << 20 {
        let _ = [(); 2].map(|()| ann.publish(vec![0; 16_000])).map(Pending::wait);
    }
    bob.stop().wait();
    let [log, aside] = ["bob/log", "aside"].map(|name| game.dir.path().join(name));
    fs::rename(&log, &aside).unwrap();
    let bob = game.start("bob", Some(&ann));
    bob.live().wait().unwrap();
    let voted_for = bob.publish("only the new log has this").wait().unwrap().position;
    bob.stop().wait();
    ann.stop().wait();

    fs::remove_dir_all(&log).unwrap();
    fs::rename(&aside, &log).unwrap();
    let Status { is_copy, position, .. } = game.start("bob", None).status();
    assert!(
        is_copy,
        "it has voted for position {voted_for}, and trusts a log that ends at {position}"
    );
}

/// Every file under a folder, with its bytes.
fn contents(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut paths = Vec::from_iter(fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    let read = |it: PathBuf| match it.is_dir() {
        true => contents(&it),
        false => vec![(it.clone(), fs::read(it).unwrap())],
    };
    paths.into_iter().flat_map(read).collect()
}

impl Game {
    /// The folder of a lone host that has accepted one event and stopped.
    fn stopped_host(&self) -> PathBuf {
        let ann = self.start("ann", None);
        ann.live().wait().unwrap();
        ann.publish("first").wait().unwrap();
        ann.stop().wait();
        self.dir.path().join("ann")
    }
}

#[test]
fn a_folder_of_an_earlier_version_is_refused_and_left_as_it_was() {
    let game = Game::new();
    let dir = game.stopped_host();
    let mut segment = [&b"MRMRLOG\n"[..], &6u32.to_le_bytes(), &[1; 4]].concat();
    segment.extend(crc32fast::hash(&segment).to_le_bytes());
    fs::write(dir.join("log/0000000001.seg"), [segment, vec![7; 100]].concat()).unwrap();
    fs::write(dir.join("stamp"), [1; 32]).unwrap();
    let before = contents(&dir);
    let starting = Node::start(game.options("ann", None)).unwrap_err();
    for error in [starting, repair(&dir).unwrap_err(), verify_log(&dir).unwrap_err()] {
        assert!(error.to_string().contains("format 6"), "{error}");
    }
    assert!(contents(&dir) == before);
}

#[test]
fn a_folder_of_format_7_or_8_opens_with_all_its_events_and_is_then_of_format_9() {
    [7, 8].into_iter().for_each(opens_and_is_upgraded);
}

fn opens_and_is_upgraded(format: u8) {
    let game = Game::new();
    let log = game.stopped_host().join("log");
    for (path, mut bytes) in contents(&log) {
        bytes[8] = format;
        for end in [16, 36] {
            let checksum = crc32fast::hash(&bytes[..end]);
            bytes[end..end + 4].copy_from_slice(&checksum.to_le_bytes());
        }
        fs::write(path, bytes).unwrap();
    }
    let before = contents(&log);
    let ann = game.start("ann", None);
    let Status { is_copy, position, .. } = ann.status();
    assert_eq!((is_copy, position), (false, Position(1)));
    ann.live().wait().unwrap();
    ann.publish("second").wait().unwrap();
    ann.stop().wait();
    let after = contents(&log);
    let (old, new) = after.split_at(before.len());
    assert!(old == before, "it wrote to a segment of format {format}");
    assert!(!new.is_empty() && new.iter().all(|(_, bytes)| bytes[8] == 9));
    assert_eq!(verify_log(log.parent().unwrap()).unwrap().events, 2);
    assert!(!game.start("ann", None).status().is_copy);
}

#[test]
fn a_log_is_refused_without_its_key_and_is_the_original_again_with_it() {
    let game = Game::new();
    let (dir, other) = (game.stopped_host(), game.dir.path().join("other"));
    let (key, before) = (fs::read(dir.join("identity")).unwrap(), contents(&dir));
    fs::remove_file(dir.join("identity")).unwrap();
    assert!(peer_id(&dir).unwrap_err().to_string().contains("restore it"));
    peer_id(&other).unwrap();
    fs::copy(other.join("identity"), dir.join("identity")).unwrap();
    let error = Node::start(game.options("ann", None)).unwrap_err();
    assert!(error.to_string().contains("another peer's log"), "{error}");
    fs::write(dir.join("identity"), key).unwrap();
    assert!(contents(&dir) == before);
    assert!(!game.start("ann", None).status().is_copy);
}

#[test]
fn a_log_that_was_restored_and_ran_on_is_not_mistaken_for_the_longer_one_that_it_replaced() {
    let game = Game::new();
    let log = game.stopped_host().join("log");
    let put = |files: &[(PathBuf, Vec<u8>)]| {
        fs::remove_dir_all(&log).and_then(|()| fs::create_dir(&log)).unwrap();
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    };
    let run = |trust_folder, payload: Vec<u8>| {
        let mut options = game.options("ann", None);
        options.trust_folder = trust_folder;
        let ann = Node::start(options).unwrap();
        ann.live().wait().unwrap();
        ann.publish(payload).wait().unwrap();
        ann.stop().wait();
    };
    let backup = contents(&log);
    run(false, vec![0; 16_000]);
    let longer = contents(&log);
    put(&backup);
    run(true, vec![1]);
    put(&longer);
    assert!(game.start("ann", None).status().is_copy);
}

#[cfg(unix)]
#[test]
fn a_peer_whose_log_is_removed_while_it_runs_accepts_nothing_more() {
    let game = Game::new();
    let ann = game.start("ann", None);
    ann.live().wait().unwrap();
    ann.publish("first").wait().unwrap();
    fs::remove_dir_all(game.dir.path().join("ann/log")).unwrap();
    assert!(ann.publish("on no disk").wait().is_err());
}

/// A link to itself gives an error other than "not found", even to root.
#[cfg(unix)]
#[test]
fn a_file_that_cannot_be_looked_at_fails_the_start_and_is_not_taken_for_absent() {
    let game = Game::new();
    let (dir, kept) = (game.stopped_host(), game.dir.path().join("kept"));
    for name in ["stream", "repair", "world-id", "vote-key", "stamp", "address", "certificate"] {
        let path = dir.join(name);
        let was_there = fs::rename(&path, &kept).is_ok();
        std::os::unix::fs::symlink(name, &path).unwrap();
        let error = Node::start(game.options("ann", None)).unwrap_err().to_string();
        assert!(error.contains(path.to_str().unwrap()), "{name}: {error}");
        fs::remove_file(&path).unwrap();
        if was_there {
            fs::rename(&kept, &path).unwrap();
        }
    }
    assert!(!game.start("ann", None).status().is_copy);
}

#[derive(Default)]
struct Faults {
    /// It fails when the segment with this number is begun, as a crash at that instant would.
    crashes_at: Option<u64>,
    /// So many more reads of the first segment fail.
    bad_reads: Arc<AtomicU32>,
}

struct Faulty(Box<dyn Disk>, Faults);

impl Faults {
    fn seams(self) -> Seams {
        let wrap = |disk| Box::new(Faulty(disk, self)) as Box<dyn Disk>;
        Seams { disk: Some(Box::new(wrap)), ..Seams::default() }
    }
}

impl Disk for Faulty {
    fn append(&mut self, segment: u64, bytes: &[u8]) -> io::Result<()> {
        if Some(segment) == self.1.crashes_at {
            return Err(io::Error::other("a planted crash"));
        }
        self.0.append(segment, bytes)
    }

    fn segments(&mut self) -> io::Result<Vec<(u64, u64)>> {
        self.0.segments()
    }

    fn read(&mut self, segment: u64, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let count = |left: u32| left.checked_sub(1);
        if segment == 1 && self.1.bad_reads.fetch_update(SeqCst, SeqCst, count).is_ok() {
            return Err(io::Error::other("a planted error"));
        }
        self.0.read(segment, offset, into)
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

#[tokio::test]
async fn a_host_that_crashed_just_before_a_checkpoint_still_lets_friends_in() {
    let game = Game::new();
    let seams = Faults { crashes_at: Some(5), ..Faults::default() }.seams();
    let ann = Node::spawn_with(game.options("ann", None), seams).await.unwrap();
    ann.live().await.unwrap();
    while ann.status().phase != Phase::Stopped {
        for call in [(); 2].map(|()| ann.publish(vec![0; 16_000])) {
            let _ = call.await;
        }
    }
    let ann = Node::spawn(game.options("ann", None)).await.unwrap();
    ann.live().await.unwrap();

    let mut options = game.options("bob", Some(&ann));
    let ticket = ann.ticket();
    (options.trust, options.world.lasting_contacts) = (ticket.checkpoint, ticket.contacts);
    let bob = Node::spawn(options).await.unwrap();
    let joined = tokio::time::timeout(Duration::from_secs(30), bob.live()).await;
    assert!(joined.is_ok(), "with a fresh ticket, after 30 s: {}", bob.status().reason);
}

#[test]
fn a_friend_skips_nothing_because_its_witness_failed_to_read_old_history() {
    let mut game = Game::new();
    let world = &mut game.world.world;
    (world.publisher_bytes_per_s, world.capacity_bytes_per_s) = (4_000_000, 8_000_000);
    let (runtime, bad_reads) =
        (tokio::runtime::Runtime::new().unwrap(), Arc::<AtomicU32>::default());
    let seams = Faults { bad_reads: bad_reads.clone(), ..Faults::default() }.seams();
    let ann = runtime.block_on(Node::spawn_with(game.options("ann", None), seams)).unwrap();
    let mut options = game.options("bob", Some(&ann));
    (options.follow_only, options.world.lasting_contacts) = (true, options.join.clone());
    let bob = Node::start(options.clone()).unwrap();
    bob.live().wait().unwrap();
    bob.stop().wait();
    pass_checkpoint(&ann);
    run_to(&ann, ann.status().round.0 + 100);

    bad_reads.store(u32::MAX, SeqCst);
    let bob = Node::start(options).unwrap();
    until(|| bad_reads.load(SeqCst) < u32::MAX);
    run_to(&ann, ann.status().round.0 + 300);
    bad_reads.store(0, SeqCst);
    until(|| bob.status().position == ann.status().position);
    let mut stream = bob.subscribe(Position(0));
    while stream.position() < ann.status().position {
        next(&mut stream).unwrap();
    }
}

#[test]
fn a_first_host_that_died_between_the_owners_key_and_the_worlds_file_can_be_run_again() {
    let dir = TempDir::new().unwrap();
    Options::host(dir.path(), |_, _| {}).unwrap();
    // This leaves what was there just before the last step.
    fs::remove_file(dir.path().join("world.toml")).unwrap();
    Options::host(dir.path(), |_, _| {}).unwrap();
}

#[test]
fn a_log_whose_last_sector_has_lost_an_accepted_event_is_not_called_sound() {
    let game = Game::new();
    let ann = game.start("ann", None);
    ann.live().wait().unwrap();
    let accepted = ann.publish("accepted").wait().unwrap().position;
    ann.stop().wait();
    let path = game.dir.path().join("ann/log/0000000001.seg");
    let mut bytes = fs::read(&path).unwrap();
    let event = bytes.windows(8).position(|it| it == b"accepted").unwrap();
    assert!(bytes.len() - event < 4096, "one sector can hold the event and all after it");
    bytes[event..].fill(0);
    fs::write(&path, bytes).unwrap();
    if let Ok(summary) = verify_log(&game.dir.path().join("ann")) {
        assert_eq!(summary.through, accepted, "it is called sound: {summary:?}");
    }
}

#[test]
fn a_repair_keeps_a_snapshot_of_a_position_that_stands() {
    let game = Game::new();
    let (ann, bob) = game.overruled();
    // The game has been told that position 1 stands, and saves the state that it had there.
    bob.put_snapshot(Position(1), "before").wait().unwrap();
    bob.stop().wait();
    assert_eq!(repair(&game.dir.path().join("bob")).unwrap().unwrap().stands, Position(1));
    let bob = game.start("bob", Some(&ann));
    bob.live().wait().unwrap();
    let found = bob.snapshot(Position(0)).wait().unwrap();
    assert_eq!(found.map(|it| it.position), Some(Position(1)));
}

#[test]
fn a_look_up_does_not_say_delivered_of_an_event_that_is_known_to_be_given_up() {
    let game = Game::new();
    let (_ann, bob) = game.overruled();
    let fate = bob.look_up(b"Bob's island", Position(0)).wait().unwrap();
    assert!(!matches!(fate, KeyFate::Delivered(_)), "only position 1 stands, but: {fate:?}");
}
