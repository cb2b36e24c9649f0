//! kill -9 of a peer or its reader, SIGTERM, and damaged disks.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::cursors::commit_to;
use crate::harness::{Peer, Process, World, eventually, payload, payloads};

/// Publishes from several threads until the peer dies, and gives the receipts with their payloads.
fn publish_until_killed(peer: &Peer, tag: usize, kill: impl FnOnce()) -> Vec<(Value, Vec<u8>)> {
    let publisher = |thread| {
        let bodies = (0..10_000).map(|number| format!("{tag}-{thread}-{number}").into_bytes());
        let answers = bodies
            .map_while(|body| Some((peer.try_call("POST /v1/events", &[], &body)?.ok(), body)));
        answers.collect::<Vec<_>>()
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..8).map(|thread| scope.spawn(move || publisher(thread))).collect();
        kill();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn a_client_gets_nothing_twice_and_nothing_skipped_when_its_peer_is_killed_under_load() {
    let world = World::with("--round-ms 10");
    let (mut seen, mut accepted) = (Vec::new(), Vec::new());
    for life in 0..4 {
        let peer = world.found("a");
        let mut stream = peer.events(seen.len() as u64);
        accepted.extend(publish_until_killed(&peer, life, || {
            seen.extend(stream.by_ref().take(20 + 7 * life));
            peer.process.signal("KILL");
        }));
        seen.extend(stream);
    }
    let peer = world.start("a", "").live();
    let last = peer.publish(b"last").ok()["position"].as_u64().unwrap() as usize;
    seen.extend(peer.events(seen.len() as u64).take(last - seen.len()));

    assert_eq!(seen, peer.events(0).take(last).collect::<Vec<_>>());
    assert!(seen.iter().zip(1..).all(|(event, position)| event["position"] == position));
    assert_eq!(seen.iter().map(payload).collect::<std::collections::BTreeSet<_>>().len(), last);
    for (receipt, body) in accepted {
        let event = &seen[receipt["position"].as_u64().unwrap() as usize - 1];
        assert_eq!((&event["id"], payload(event)), (&receipt["id"], body));
    }
}

#[test]
fn tail_goes_on_by_itself_when_its_peer_is_killed_and_resumes_when_it_is_killed_itself() {
    let world = World::new();
    let tail = |after: u64| {
        let mut command = world.command(&format!("tail --data a --json --after {after}"));
        let mut process =
            Process(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
        let lines = BufReader::new(process.0.stdout.take().unwrap()).lines();
        (process, lines.map(|line| payload(&serde_json::from_str(&line.unwrap()).unwrap())))
    };
    let sent = payloads(30, 2);
    let peer = world.found("a");
    peer.publish_all(&sent[..10]);
    let (first, mut printed) = tail(0);
    let mut seen: Vec<_> = printed.by_ref().take(10).collect();

    drop(peer);
    let peer = world.start("a", "").live();
    peer.publish_all(&sent[10..20]);
    seen.extend(printed.take(5));

    drop(first);
    peer.publish_all(&sent[20..]);
    let (_second, printed) = tail(seen.len() as u64);
    seen.extend(printed.take(15));
    assert_eq!(seen, sent);
}

#[test]
fn a_cursor_only_moves_forward_and_survives_a_kill() {
    let world = World::new();
    let peer = world.found("a");
    peer.publish_all(&payloads(5, 1));
    let commit = |position: u64| commit_to(&peer, "ledger", &json!({ "position": position }));
    assert_eq!(commit(3).ok()["position"], 3);
    commit(2).is_error(409, "cursor_moved", "at 3 already");
    commit(6).is_error(409, "not_delivered", "position 5");

    drop(peer);
    let peer = world.start("a", "").live();
    assert_eq!(
        peer.get("/v1/cursors").ok(),
        json!({ "cursors": [{ "name": "ledger", "position": 3, "place": "3@0", "history": 0, "generation": 0 }] })
    );
    assert_eq!(peer.items("cursor=ledger&after=1").next().unwrap()["position"], 4);
    assert!(world.succeeds("tail --data a --cursor ledger -n 1").starts_with("       4  "));
    assert_eq!(peer.get("/v1/cursors/ledger").ok()["position"], 4);

    assert_eq!(peer.call("DELETE /v1/cursors/ledger", &[], b"").status, 204);
    peer.get("/v1/cursors/ledger").is_error(404, "not_found", "PUT");
    assert_eq!(peer.items("cursor=ledger&after=1").next().unwrap()["position"], 2);
}

#[test]
fn sigterm_leaves_the_world_and_ends_its_streams() {
    let world = World::new();
    let a = world.found("a");
    let mut b = world.join("b", &a);
    eventually("both are members", || (a.status()["members"] == 2).then_some(()));
    b.publish(b"goodbye").ok();
    let stream = b.items("after=0");
    b.process.signal("TERM");
    assert!(b.process.wait().success());
    assert_eq!(stream.filter(|item| item["type"] == "event").count(), 1);
    assert!(!world.path("b/addresses.json").exists());
    eventually("one is left", || (a.status()["members"] == 1).then_some(()));
    assert_eq!(a.publish(b"alone").ok()["position"], 2);
}

/// A killed peer's directory with twenty events, and the file that holds them.
fn killed_with_a_log(world: &World) -> PathBuf {
    let peer = world.found("a");
    peer.publish_all(&payloads(19, 500));
    peer.publish(b"last").ok();
    drop(peer);
    fs::read_dir(world.path("a/log")).unwrap().map(|entry| entry.unwrap().path()).max().unwrap()
}

#[test]
fn a_torn_tail_is_repaired_at_start() {
    let world = World::new();
    let segment = killed_with_a_log(&world);
    File::options().append(true).open(segment).unwrap().write_all(&[0xAB; 7]).unwrap();
    assert!(world.succeeds("log verify --data a").contains("torn tail"));
    let peer = world.start("a", "").live();
    assert_eq!(peer.publish(b"next").ok()["position"], 21);
    assert_eq!(peer.events(0).take(21).count(), 21);
}

#[test]
fn other_damage_is_an_error_that_changes_nothing() {
    let world = World::new();
    let segment = killed_with_a_log(&world);
    let mut bytes = fs::read(&segment).unwrap();
    let inside = bytes.windows(400).position(|window| window == [b'0'; 400]).unwrap();
    bytes[inside] ^= 1;
    fs::write(&segment, &bytes).unwrap();
    world.fails("log verify --data a", "damaged");
    world.fails("doctor --data a", "damaged");
    world.fails("run --world world --data a --listen 127.0.0.1:0 --api 127.0.0.1:0", "damaged");
    assert_eq!(fs::read(&segment).unwrap(), bytes);
}

/// Both seats are needed, so the world would wait for ever for a peer that came back with new keys.
#[test]
fn the_advice_for_a_damaged_log_heals_a_world_of_two() {
    let world = World::new();
    let host = world.found("host");
    let guest = world.join("guest", &host);
    assert_eq!(guest.publish(&[b'0'; 400]).ok()["position"], 1);
    drop(guest);
    for segment in fs::read_dir(world.path("guest/log")).unwrap() {
        let mut segment = File::options().write(true).open(segment.unwrap().path()).unwrap();
        segment.write_all(b"rot").unwrap();
    }
    fs::remove_file(world.path("guest/spare-checkpoint")).unwrap();
    let run = "run --world world --data guest --listen 127.0.0.1:0 --api 127.0.0.1:0";
    world.fails(run, "move the `log` folder out of the data directory, keep the rest");
    fs::rename(world.path("guest/log"), world.path("damaged")).unwrap();
    let guest = world.join("guest", &host);
    assert_eq!(guest.publish(b"healed").ok()["position"], 2);
}

#[test]
fn a_follower_that_is_killed_still_has_the_rounds_whose_time_it_has_told() {
    let world = World::with("--round-ms 20");
    let host = world.found("host");
    let flags = format!("--follow-only --join {}", host.contact);
    let follower = world.start("follower", &flags).live();
    let round = |peer: &Peer| peer.status()["round"].as_u64().unwrap();
    let times = follower.items("after=0&clock=true").filter(|it| it["type"] == "time");
    let first = round(&follower);
    let told = times.map(|_| round(&follower)).find(|&it| it > first + 200).unwrap();
    drop((host, follower));
    assert!(round(&world.start("follower", &flags)) >= told);
}

#[cfg(unix)]
#[test]
fn a_host_whose_output_is_blocked_serves_and_stops() {
    use std::io::Write;
    use std::os::fd::OwnedFd;

    let world = World::new();
    let (mut full, _unread) = std::os::unix::net::UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let [stdout, stderr] = [(); 2].map(|()| OwnedFd::from(full.try_clone().unwrap()));
    let mut host = world.command(
        "host --data a --listen 127.0.0.1:0 --api 127.0.0.1:0 --gateway=false --no-port-mapping",
    );
    let mut host = crate::harness::Process(host.stdout(stdout).stderr(stderr).spawn().unwrap());
    eventually("it takes an event", || world.run("publish --data a hello", b"").ok());
    host.signal("TERM");
    assert!(host.wait().success());
}
