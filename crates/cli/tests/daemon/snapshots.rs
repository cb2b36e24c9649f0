//! A game's snapshots, from one peer's API to another's.

use serde_json::json;

use crate::harness::{Answer, Peer, World, eventually, payloads};

const FAST: &str = "--round-ms 20 --publisher-bytes-per-s 8000000 --capacity-bytes-per-s 8000000";

/// Bytes that differ from piece to piece.
fn state(seed: &str, bytes: usize) -> Vec<u8> {
    let mut state = vec![0; bytes];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut state);
    state
}

fn put(peer: &Peer, position: u64, bytes: &[u8]) {
    let call = || peer.call(&format!("PUT /v1/snapshots/{position}"), &[], bytes);
    eventually("the peer is there", || Some(call()).filter(|answer| answer.status != 409)).ok();
}

/// Asks until the peer has finished looking.
fn look(peer: &Peer, at_least: u64) -> Answer {
    let call = || peer.get(&format!("/v1/snapshot?at_least={at_least}"));
    eventually("the search ends", || Some(call()).filter(|answer| answer.status != 503))
}

fn get(peer: &Peer, at_least: u64) -> (u64, Vec<u8>) {
    let answer = eventually("one is agreed", || {
        Some(look(peer, at_least)).filter(|answer| answer.status != 404)
    });
    (answer.headers["murmuration-position"].to_str().unwrap().parse().unwrap(), answer.body)
}

/// Publishes this many mebibytes, which is about as many checkpoints, and gives the last position.
fn fill(peer: &Peer, mebibytes: usize) -> u64 {
    peer.publish_all(&payloads(64 * mebibytes, 16 * 1024));
    peer.status()["position"].as_u64().unwrap()
}

/// The end of the one `lost` gap that follows `after`.
fn lost_through(peer: &Peer, after: u64) -> u64 {
    let gap = peer.items(&format!("after={after}")).find(|item| item["reason"] != "late").unwrap();
    assert_eq!((&gap["reason"], &gap["after"]), (&json!("lost"), &json!(after)));
    gap["through"].as_u64().unwrap()
}

fn assert_same_events(a: &Peer, b: &Peer, after: u64, through: u64) {
    let count = (through - after) as usize;
    assert!(a.events(after).take(count).eq(b.events(after).take(count)));
}

#[test]
fn a_game_gets_its_own_snapshot_back_after_a_kill() {
    let world = World::new();
    let peer = world.found("a");
    peer.publish_all(&payloads(3, 1));
    look(&peer, 0).is_error(404, "no_snapshot", "same bytes");
    peer.call("PUT /v1/snapshots/4", &[], b"x").is_error(409, "not_delivered", "position 3");
    put(&peer, 1, b"");
    put(&peer, 2, b"two");
    drop(peer);
    let peer = world.start("a", "");
    assert_eq!(get(&peer, 0), (2, b"two".to_vec()));
    assert_eq!(peer.status()["snapshots"].as_array().unwrap().len(), 2);
    assert_eq!(look(&peer, 3).status, 404);
}

#[test]
fn a_newcomer_gets_the_agreed_snapshot_and_then_every_event_after_it() {
    let world = World::with(FAST);
    let a = world.found("a");
    let [b, c, liar] = world.join_all(["b", "c", "liar"], &a);
    let position = fill(&a, 4);
    // The snapshot is some checkpoints old by the time that the newcomer comes.
    let last = fill(&a, 2);
    let truth = state("true", 1_500_000);
    put(&liar, position, &state("false", truth.len()));
    put(&liar, last, &state("newer and false", 1000));
    [&a, &b, &c].into_iter().for_each(|peer| put(peer, position, &truth));
    let desync = eventually("the liar is told", || {
        Some(liar.status()["desync"].clone()).filter(|it| !it.is_null())
    });
    let told = liar.items(&format!("after={last}")).find(|item| item["type"] == "desync");
    assert_eq!(told.unwrap()["position"], position);
    assert_eq!(desync["sealed"], a.status()["snapshots"][0]);
    liar.call(&format!("PUT /v1/snapshots/{last}"), &[], &state("newer and false", 1000)).is_error(
        409,
        "desync",
        "load a snapshot",
    );
    // One of those who reported the truth serves something else.
    let file =
        std::fs::read_dir(world.path("c/snapshots")).unwrap().next().unwrap().unwrap().path();
    let size = file.metadata().unwrap().len();
    std::fs::write(file, vec![0; size as usize]).unwrap();

    let newcomer = world.start("newcomer", &format!("--join {}", liar.contact));
    let through = lost_through(&newcomer, 0);
    assert!(get(&newcomer, through) == (position, truth));
    assert_same_events(&a, &newcomer, position, last);
    assert_eq!(look(&newcomer, last).status, 404);
}

#[test]
fn a_peer_past_retention_goes_on_from_a_snapshot() {
    let world = World::with(FAST);
    let a = world.start("a", "--found --retention-mib 4").live();
    world.succeeds(&format!("world contacts --world world --add {}", a.contact));
    let join = format!("--join {} --retention-mib 4", a.contact);
    let [b, c] = ["b", "c"].map(|name| world.start(name, &join)).map(Peer::live);
    let away = world.join("away", &a);
    away.publish(b"before").ok();
    drop(away);
    let position = eventually("nobody retains what it missed", || {
        let position = fill(&a, 1);
        [&a, &b, &c]
            .iter()
            .all(|peer| peer.status()["retained_after"].as_u64() > Some(1))
            .then_some(position)
    });
    let truth = state("true", 300_000);
    [&a, &b, &c].into_iter().for_each(|peer| put(peer, position, &truth));
    let last = fill(&a, 1);

    let back = world.start("away", &join);
    let through = lost_through(&back, 1);
    assert!(get(&back, through) == (position, truth));
    assert_same_events(&a, &back, position, last);
}

#[test]
fn a_lone_host_with_little_retention_serves_all_that_it_retains_after_its_snapshot() {
    let world = World::with(FAST);
    let host = world.start("host", "--found --retention-mib 1").live();
    let (last, position) = eventually("it has dropped some history, and keeps some", || {
        let last = fill(&host, 1);
        let round = host.status()["round"].as_u64().unwrap();
        eventually("a checkpoint", || {
            (host.status()["round"].as_u64() > Some(round + 80)).then_some(())
        });
        let after = host.status()["retained_after"].as_u64().unwrap();
        (1..last).contains(&after).then_some((last, after + 1))
    });
    // The game is slow, and its snapshot is of the oldest event that is left.
    put(&host, position, b"state");
    let newcomer = world.join("newcomer", &host);
    assert!(get(&newcomer, position) == (position, b"state".to_vec()));
    assert_same_events(&host, &newcomer, position, last);
}

#[test]
fn a_quiet_host_drops_its_empty_rounds_and_still_gives_a_newcomer_every_event() {
    // A checkpoint comes every 4,096 rounds, which take about 140 kB of log. The events nearly fill the rest.
    let world = World::with("--round-ms 5");
    let host = world.start("host", "--found --retention-mib 1").live();
    host.publish_all(&payloads(56, 16_000));
    for round in [4096, 8400] {
        eventually("a checkpoint", || {
            (host.status()["round"].as_u64() > Some(round)).then_some(())
        });
    }
    let status = host.status();
    let bytes = |key: &str| key.split('.').fold(&status, |it, key| &it[key]).as_u64().unwrap();
    assert!(bytes("retained_bytes") + 100_000 < bytes("totals.log_written_bytes"), "{status}");
    drop(host);
    let host = world.start("host", "--retention-mib 1").live();
    let newcomer = world.start("newcomer", &format!("--join {}", host.contact));
    host.publish_all(&payloads(1, 1));
    assert_same_events(&host, &newcomer, 0, 57);
}

#[test]
fn the_read_token_gets_the_sealed_snapshot_and_does_not_speak_for_a_game() {
    let world = World::with(FAST);
    let a = world.found("a");
    let [b, c, wrong, gameless] = world.join_all(["b", "c", "wrong", "gameless"], &a);
    a.publish_all(&payloads(2, 1));
    (1..=2).for_each(|position| put(&wrong, position, b"wrong"));
    [&a, &b, &c].into_iter().for_each(|peer| put(peer, 1, b"true"));
    eventually("it is sealed", || wrong.status()["sealed_snapshot"].is_object().then_some(()));
    for (name, peer) in [("wrong", &wrong), ("gameless", &gameless)] {
        let token = std::fs::read_to_string(world.path(&format!("{name}/api-read-token"))).unwrap();
        let bearer = format!("Bearer {}", token.trim());
        let game = || ["snapshots", "desync"].map(|key| peer.status()[key].clone());
        let before = game();
        let read = || peer.call("GET /v1/snapshot", &[("authorization", &bearer)], b"");
        let answer = eventually("it has one", || Some(read()).filter(|it| it.status == 200));
        assert_eq!((&answer.body[..], game()), (&b"true"[..], before));
    }
    assert!(wrong.status()["desync"].is_object());
}

#[cfg(target_os = "linux")]
#[test]
fn calls_for_a_snapshot_that_are_given_up_do_not_pile_up_in_memory() {
    use std::io::Write;

    const KIB: usize = 32 << 10;
    let world = World::new();
    let peer = world.found("a");
    peer.publish_all(&payloads(1, 1));
    put(&peer, 1, &state("large", KIB << 10));
    let peak_kib = || -> usize {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", peer.process.0.id())).unwrap();
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    };
    let (before, token) =
        (peak_kib(), std::fs::read_to_string(world.path("a/api-read-token")).unwrap());
    let request =
        format!("GET /v1/snapshot HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", token.trim());
    for _ in 0..40 {
        let mut link = std::net::TcpStream::connect(&peer.api).unwrap();
        link.write_all(request.as_bytes()).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    assert_eq!(get(&peer, 0).0, 1);
    assert!(peak_kib() < before + 4 * KIB, "{before} KiB grew to {}", peak_kib());
}

#[test]
fn a_stalled_spectator_keeps_nobody_from_a_snapshot() {
    const BYTES: usize = 170 << 20;
    let world = World::new();
    let peer = world.found("a");
    peer.publish_all(&payloads(2, 1));
    put(&peer, 1, &vec![1; BYTES]);
    let token = std::fs::read_to_string(world.path("a/api-read-token")).unwrap();
    let bearer = format!("Bearer {token}");
    let watch = || {
        let answer = peer.send("GET /v1/snapshot", &[("authorization", &bearer)], b"").unwrap();
        assert_ne!(answer.status(), 429, "a second download shares the copy");
        (answer.status() == 200).then_some(answer)
    };
    let [stalled, _] = [(); 2].map(|()| eventually("it is sealed", watch));
    put(&peer, 2, &vec![2; BYTES]);
    assert!(get(&peer, 2) == (2, vec![2; BYTES]));
    let rest = std::io::copy(&mut stalled.into_body().into_reader(), &mut std::io::sink());
    assert!(rest.is_err(), "a download that is broken off passes for whole");
}

#[test]
fn spectators_streams_leave_room_for_the_games() {
    rlimit::increase_nofile_limit(8192).unwrap();
    let world = World::new();
    let peer = world.found("a");
    let read_token = std::fs::read_to_string(world.path("a/api-read-token")).unwrap();
    // A WebSocket takes the room of 32 streams, so fewer connections fill it.
    let url = format!("ws://{}/v1/socket?access_token={}", peer.api, peer.token);
    let socket = || tungstenite::connect(&url).unwrap();
    let _earlier = Vec::from_iter((0..60).map(|_| socket()));
    let bearer = format!("Bearer {read_token}");
    let watch = || peer.send("GET /v1/events?after=0", &[("authorization", &bearer)], b"").unwrap();
    let watching = Vec::from_iter((0..2000).map(|_| watch()).take_while(|it| it.status() == 200));
    assert!(!watching.is_empty() && watch().status() == 429, "{} spectators", watching.len());
    let _later = [(); 4].map(|()| socket());
    peer.publish(b"a move").ok();
    assert_eq!(peer.events(0).next().unwrap()["position"], 1);
}
