//! No crowd of clients stalls the peer, or takes its memory past the bound.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::harness::{Peer, World, eventually, payload, payloads};
use crate::keys::{connect, request, response};
use crate::owner::accepted;

/// Sends a request with no body, and reads nothing.
fn ask(peer: &Peer, line: &str) -> TcpStream {
    let mut stream = connect(peer);
    stream.write_all(&request(peer, line, b"", "")).unwrap();
    stream
}

fn status_of(stream: &TcpStream) -> u16 {
    let mut start = [0; 12];
    eventually("the answer begins", || (stream.peek(&mut start).unwrap() == 12).then_some(()));
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

/// The most that the peer has had in memory, or zero where the system does not tell.
fn peak_kib(peer: &Peer) -> u64 {
    if !cfg!(target_os = "linux") {
        return 0;
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", peer.process.0.id())).unwrap();
    status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

#[track_caller]
fn assert_peak_is_under(peer: &Peer, mib: u64) {
    assert!(peak_kib(peer) < mib << 10, "it took {} KiB", peak_kib(peer));
}

fn web_socket(peer: &Peer) -> tungstenite::WebSocket<TcpStream> {
    let url = format!("ws://{}/v1/socket?access_token={}", peer.api, peer.token);
    eventually("there is room for a socket", || tungstenite::client(&url, connect(peer)).ok()).0
}

#[test]
fn two_thousand_stalled_readers_delay_no_call_and_each_can_read_on() {
    rlimit::increase_nofile_limit(8192).unwrap();
    let world = World::with("--publisher-bytes-per-s 2000000 --capacity-bytes-per-s 8000000");
    let peer = world.found("a");
    let all = payloads(4000, 400);
    peer.publish_all(&all);
    let stalled = Vec::from_iter((0..2000).map(|_| ask(&peer, "GET /v1/events?after=0")));
    for _ in 0..20 {
        let called = Instant::now();
        peer.publish(b"move").ok();
        assert!(called.elapsed() < Duration::from_secs(4), "{:?}", called.elapsed());
    }
    assert!(stalled.iter().all(|it| status_of(it) == 200));
    assert!(peer.events(0).take(all.len()).map(|it| payload(&it)).eq(all));
    for stream in stalled.into_iter().step_by(500) {
        let lines = BufReader::new(stream).lines().map(Result::unwrap);
        let items = lines.filter_map(|it| serde_json::from_str::<serde_json::Value>(&it).ok());
        assert!(items.filter_map(|it| it["position"].as_u64()).take(4020).eq(1..=4020));
    }
    assert_peak_is_under(&peer, 320);
}

#[test]
fn streams_past_the_bound_are_busy_and_calls_go_on() {
    rlimit::increase_nofile_limit(8192).unwrap();
    let world = World::new();
    let peer = world.found("a");
    let open = || Some(ask(&peer, "GET /v1/events?after=0")).filter(|it| status_of(it) == 200);
    let mut streams = Vec::from_iter(std::iter::from_fn(open).take(4000));
    assert!((3000..4000).contains(&streams.len()), "{}", streams.len());
    peer.get("/v1/events?after=0").is_error(429, "busy", "memory");
    accepted(&peer, b"move");
    peer.publish_all(&payloads(100, 1000));
    streams.pop();
    eventually("there is room again", open);
}

#[test]
fn large_batches_wait_for_room() {
    let world = World::new();
    let peer = world.found("a");
    let events = vec![json!({ "payload": "AAAA".repeat(5461) }); 190];
    let batch = request(&peer, "POST /v1/batch", b"", &json!({ "events": events }).to_string());
    std::thread::scope(|scope| {
        for _ in 0..150 {
            scope.spawn(|| {
                let mut stream = connect(&peer);
                stream.write_all(&batch).unwrap();
                assert!(response(&stream).starts_with(r#"{"results":"#));
            });
        }
    });
    assert_peak_is_under(&peer, 200);
}

#[test]
fn slow_downloads_share_one_copy_of_a_snapshot() {
    let world = World::new();
    let peer = world.found("a");
    accepted(&peer, b"move");
    let state = Vec::from_iter((0..32 << 20).map(|it: u32| (it % 251) as u8));
    peer.call("PUT /v1/snapshots/1", &[], &state).ok();
    let download = || Some(ask(&peer, "GET /v1/snapshot")).filter(|it| status_of(it) == 200);
    let downloads = Vec::from_iter((0..12).map(|_| eventually("it is loaded", download)));
    for stream in downloads {
        let (mut reader, mut body) = (BufReader::new(stream), vec![0; state.len()]);
        (&mut reader).lines().find(|it| it.as_ref().unwrap().is_empty());
        reader.read_exact(&mut body).unwrap();
        assert!(body == state);
    }
    assert_peak_is_under(&peer, 200);
}

#[test]
fn a_body_that_announces_too_much_is_refused_before_it_is_sent() {
    let world = World::new();
    let peer = world.found("a");
    let Peer { api, token, .. } = &peer;
    let lines = ["PUT /v1/snapshots/1", "POST /v1/events", "POST /v1/batch", "PUT /v1/cursors/c"];
    for (line, expect) in lines.iter().flat_map(|it| [(it, "Expect: 100-continue\r\n"), (it, "")]) {
        let mut stream = connect(&peer);
        let head = format!("{line} HTTP/1.1\r\nHost: {api}\r\nAuthorization: Bearer {token}\r\n");
        write!(stream, "{head}{expect}Content-Length: 10000000000\r\n\r\n").unwrap();
        assert_eq!(status_of(&stream), 413, "{line} {expect}");
    }
    let mut stream = connect(&peer);
    let call = request(&peer, "POST /v1/events", b"Expect: 100-continue\r\n", "x");
    stream.write_all(&call[..call.len() - 1]).unwrap();
    assert_eq!(status_of(&stream), 100);
}

#[test]
fn readers_that_wait_for_the_log_keep_nothing_that_they_read_ahead() {
    rlimit::increase_nofile_limit(8192).unwrap();
    let world = World::with("--publisher-bytes-per-s 2000000 --capacity-bytes-per-s 8000000");
    let peer = world.found("a");
    let batch = payloads(1000, 8);
    eventually("the log is long", || {
        peer.batch(&batch).ok();
        (peer.status()["position"].as_u64() >= Some(30_000)).then_some(())
    });
    let mut streams = Vec::from_iter((0..400).map(|_| (ask(&peer, "GET /v1/events?after=0"), 0)));
    streams.iter().for_each(|it| it.0.set_nonblocking(true).unwrap());
    let mut buffer = vec![0; 1 << 20];
    eventually("each has read far", || {
        streams.retain_mut(|(stream, bytes)| {
            *bytes += stream.read(&mut buffer).unwrap_or(0);
            *bytes < 3 << 20
        });
        streams.is_empty().then_some(())
    });
    assert_peak_is_under(&peer, 200);
}

#[test]
fn pings_whose_pongs_are_not_read_take_no_memory() {
    let world = World::new();
    let peer = world.found("a");
    let mut socket = web_socket(&peer);
    let pings = [&[0x89, 0x80 | 125][..], &[0; 4 + 125]].concat().repeat(8192);
    socket.get_mut().set_write_timeout(Some(Duration::from_secs(2))).unwrap();
    let mib_sent = (0..250).take_while(|_| socket.get_mut().write_all(&pings).is_ok()).count();
    assert!(mib_sent < 250);
    assert_peak_is_under(&peer, 150);
}

#[test]
fn closed_web_sockets_leave_nothing_behind() {
    let world = World::new();
    let peer = world.found("a");
    let open_and_close = |count| {
        for _ in 0..count {
            let mut socket = web_socket(&peer);
            socket.close(None).unwrap();
            while socket.read().is_ok() {}
        }
        peak_kib(&peer)
    };
    let (before, after) = (open_and_close(2000), open_and_close(20_000));
    assert!(after <= before + 3000, "it grew from {before} to {after} KiB");
}

#[test]
fn showdowns_whose_callers_have_gone_share_a_follower_and_keep_its_room() {
    let world = World::new();
    let peer = world.found("a");
    let players = Vec::from_iter((0..10_000).map(|it| format!("{it:064x}")));
    let terms = json!({ "name": "NAME", "after": 0, "commit_by_ms": 1 << 30, "reveal_by_ms": 1u32 << 31, "players": players });
    let terms = terms.to_string();
    // Calls, gives up after a moment, and says whether the call was refused by then.
    let is_refused = |name: usize| {
        let (mut stream, body) = (connect(&peer), terms.replace("NAME", &name.to_string()));
        stream.write_all(&request(&peer, "POST /v1/showdowns", b"", &body)).unwrap();
        stream.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        stream.peek(&mut [0]).is_ok() && status_of(&stream) == 429
    };
    assert!(!(0..300).any(|_| is_refused(0)));
    assert!((1..1000).any(is_refused));
    assert_peak_is_under(&peer, 320);
    accepted(&peer, b"move");
}

/// Each is charged 64 KiB, and keeps a batch with room for a whole round's events (journal 8703).
#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "the showdowns have taken")]
fn known_issue_each_open_showdown_holds_a_whole_round_of_events() {
    const SHOWDOWNS: u64 = 500;
    let world = World::with("--round-ms 1000");
    let peer = world.found("a");
    let round_of_events = || {
        let batch = vec![b"move".to_vec(); 128];
        std::thread::scope(|it| (0..32).for_each(|_| _ = it.spawn(|| peer.publish_all(&batch))));
        accepted(&peer, &fastrand::u64(..).to_le_bytes());
        peak_kib(&peer)
    };
    let before = round_of_events();
    let after = peer.status()["position"].take();
    let _callers = Vec::from_iter((0..SHOWDOWNS).map(|name| {
        let terms = json!({ "name": name.to_string(), "after": after, "commit_by_ms": 1 << 30, "reveal_by_ms": 1u32 << 31 });
        let mut stream = connect(&peer);
        stream.write_all(&request(&peer, "POST /v1/showdowns", b"", &terms.to_string())).unwrap();
        stream
    }));
    let grown = round_of_events().max(round_of_events()) - before;
    assert!(grown <= SHOWDOWNS * 128, "the showdowns have taken {grown} KiB");
}
