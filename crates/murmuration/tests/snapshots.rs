//! A game's snapshots on real peers, through the public API.

use std::fs;
use std::time::{Duration, Instant};

use murmuration::*;
use tempfile::TempDir;

/// Only a broken peer takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

fn new_world() -> (WorldFile, OwnerKey) {
    let (mut world, owner) = WorldFile::generate();
    world.world.round_ms = 20;
    (world, owner)
}

/// Starts a peer, which founds the world if it has no log and nobody to join.
fn start(world: &WorldFile, dir: &TempDir, join: Option<&Node>) -> Node {
    let mut options = Options::new(world.clone(), dir.path());
    options.listen = "127.0.0.1:0".parse().unwrap();
    options.found = join.is_none();
    options.join.extend(join.map(|node| node.status().contact.into()));
    Node::start(options).unwrap()
}

#[track_caller]
fn until(mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[track_caller]
fn answer<T>(mut pending: Pending<T>) -> T {
    let mut answer = None;
    until(|| (answer = pending.try_take(), answer.is_some()).1);
    answer.unwrap()
}

#[track_caller]
fn live(node: Node) -> Node {
    answer(node.live()).unwrap();
    node
}

/// Publishes an event, and stores a snapshot after it whose bytes are the event's.
fn play(node: &Node, state: &'static str) -> Snapshot {
    let place @ Bookmark { position, history, checksum, .. } =
        answer(node.publish(state)).unwrap().place;
    answer(node.put_snapshot(place, state)).unwrap();
    Snapshot { position, bytes: state.into(), history, checksum }
}

fn snapshot(node: &Node) -> Option<Snapshot> {
    answer(node.snapshot(Position(0))).unwrap()
}

/// Asks until the peer has one.
#[track_caller]
fn fetch(node: &Node) -> Snapshot {
    let mut found = None;
    until(|| (found = snapshot(node), found.is_some()).1);
    found.unwrap()
}

#[test]
fn a_snapshot_of_a_history_that_a_recovery_gave_up_is_never_handed_out_again() {
    let (world, owner) = new_world();
    let [host_dir, guest_dir, newcomer_dir] = [(); 3].map(|()| TempDir::new().unwrap());
    let host = live(start(&world, &host_dir, None));
    let guest = live(start(&world, &guest_dir, Some(&host)));
    until(|| guest.status().council.seated);
    answer(host.leave()).unwrap();
    let abandoned = [play(&guest, "abandoned"), play(&guest, "abandoned too")];
    answer(guest.leave()).unwrap();

    let host = start(&world, &host_dir, None);
    until(|| {
        let roll = answer(host.call_roll()).unwrap();
        answer(host.recover(&owner, &roll)).is_ok()
    });
    let host = live(host);
    let truth = play(&host, "true");
    assert_eq!(truth.position, abandoned[0].position);
    answer(host.publish("the true history is as long as the abandoned one")).unwrap();

    let guest = start(&world, &guest_dir, Some(&host));
    until(|| guest.status().phase == Phase::Diverged);
    assert_eq!(answer(guest.snapshot(Position(3))).unwrap(), None);
    guest.stop().wait();
    fs::remove_dir_all(guest_dir.path().join("log")).unwrap();
    let guest = start(&world, &guest_dir, Some(&host));
    assert_eq!(guest.snapshots(), []);
    let guest = live(guest);
    // A second start finds a log that reaches past the abandoned snapshots.
    guest.stop().wait();
    let guest = live(start(&world, &guest_dir, Some(&host)));
    assert_eq!(guest.snapshots(), []);
    assert_eq!(fetch(&guest), truth);
    assert_eq!(fetch(&live(start(&world, &newcomer_dir, Some(&guest)))), truth);
}

#[test]
fn a_snapshot_counts_only_beside_the_log_that_it_was_made_with() {
    let [dir, other_dir] = [(); 2].map(|()| TempDir::new().unwrap());
    let (world, other_world) = (new_world().0, new_world().0);
    let host = live(start(&world, &dir, None));
    let other = live(start(&other_world, &other_dir, None));
    let own = play(&host, "own");
    answer(host.publish("one more")).unwrap();
    answer(other.publish("one more")).unwrap();
    play(&other, "foreign");
    [host, other].iter().for_each(|node| node.stop().wait());
    for file in fs::read_dir(other_dir.path().join("snapshots")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), dir.path().join("snapshots").join(file.file_name())).unwrap();
    }
    assert_eq!(snapshot(&start(&world, &dir, None)), Some(own));
}

#[test]
fn a_game_whose_state_differs_is_told_and_gets_the_worlds() {
    let (world, dirs) = (new_world().0, [(); 3].map(|()| TempDir::new().unwrap()));
    let host = live(start(&world, &dirs[0], None));
    let [friend, wrong] = [1, 2].map(|it| start(&world, &dirs[it], Some(&host))).map(live);
    until(|| host.status().council.seats == 3);
    let (mut host_told, told) = (host.desynced(), wrong.desynced());
    let first = play(&wrong, "wrong");
    let second = play(&wrong, "wrong too");
    for node in [&host, &friend] {
        until(|| node.status().position >= second.position);
        answer(node.put_snapshot(first.position, "true")).unwrap();
    }
    let desync = answer(told).unwrap();
    assert_eq!((desync.own, desync.sealed), (wrong.snapshots()[0], host.snapshots()[0]));
    assert_eq!(wrong.status().desync, Some(desync));
    let again = answer(wrong.put_snapshot(second.position, second.bytes));
    assert!(matches!(again, Err(SnapshotError::Desync(it)) if it == desync));

    // It is still told after a restart, and neither of its own snapshots comes back.
    wrong.stop().wait();
    let wrong = start(&world, &dirs[2], Some(&host));
    assert_eq!(answer(wrong.desynced()).unwrap(), desync);
    assert_eq!(fetch(&wrong), Snapshot { bytes: "true".into(), ..first });
    assert_eq!((wrong.status().desync, wrong.snapshots()), (None, host.snapshots()));
    assert!(host_told.try_take().is_none());
}

#[test]
fn the_only_copy_of_a_sealed_snapshot_outlives_its_log() {
    let (world, [dir, other_dir]) = (new_world().0, [(); 2].map(|()| TempDir::new().unwrap()));
    let host = live(start(&world, &dir, None));
    let own = play(&host, "own");
    until(|| host.status().sealed_snapshot.is_some());
    let without_a_game = live(start(&world, &other_dir, Some(&host)));
    assert!(matches!(answer(host.leave()), Err(Stopped::OnlyHolder)));
    fs::remove_dir_all(dir.path().join("log")).unwrap();
    assert_eq!(fetch(&start(&world, &dir, Some(&without_a_game))), own);
}

#[test]
fn asking_for_a_snapshot_does_not_hang_while_the_world_holds() {
    let (world, [dir, guest_dir]) = (new_world().0, [(); 2].map(|()| TempDir::new().unwrap()));
    let host = live(start(&world, &dir, None));
    play(&host, "sealed, and soon out of reach");
    until(|| host.status().sealed_snapshot.is_some());
    let guest = live(start(&world, &guest_dir, Some(&host)));
    host.stop().wait();
    until(|| guest.status().phase == Phase::Holding);
    assert_eq!(snapshot(&guest), None);
}
