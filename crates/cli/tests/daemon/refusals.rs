//! Each mistake, and each hostile request, gets an error that says what to do. Nothing is lost.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::harness::{Peer, World, eventually, payload, payloads};

const ANY_PORTS: &str = "--listen 127.0.0.1:0 --api 127.0.0.1:0";

#[test]
fn bad_requests_are_refused_and_never_delivered() {
    let world = World::new();
    let peer = world.found("a");
    for bytes in [16 * 1024 + 1, 20 << 20] {
        peer.publish(&vec![0; bytes]).is_error(413, "too_large", "split it");
    }
    for token in ["", "Bearer wrong", &peer.token, &format!("Bearer {}", &peer.token[1..])] {
        let answer = peer.call("POST /v1/events", &[("authorization", token)], b"x");
        answer.is_error(401, "unauthorized", "api-token");
    }
    let in_query = format!("POST /v1/events?access_token={}", peer.token);
    assert_eq!(peer.call(&in_query, &[("authorization", "")], b"x").status, 401);
    let long_key = [("idempotency-key", &*"k".repeat(129))];
    peer.call("POST /v1/events", &long_key, b"x").is_error(400, "bad_request", "128");
    let not_base64 = br#"{"events": [{"payload": ""}, {"payload": "!"}]}"#;
    peer.call("POST /v1/batch", &[], not_base64).is_error(400, "bad_request", "base64");
    peer.get("/v1/events").is_error(400, "bad_request", "after=POSITION");
    peer.get("/v1/events?after=-1").is_error(400, "bad_request", "after");
    peer.get("/v1/cursors/..%2Fidentity").is_error(400, "bad_request", "letters");
    assert_eq!(peer.publish(b"first").ok()["position"], 1);
}

#[test]
fn endless_headers_are_cut_off() {
    let world = World::new();
    let peer = world.found("a");
    let mut stream = TcpStream::connect(&peer.api).unwrap();
    stream.write_all(b"GET /healthz HTTP/1.1\r\nx: ").unwrap();
    assert!((0..64).any(|_| stream.write_all(&[b'x'; 1 << 20]).is_err()));
    let _ = stream.read_to_end(&mut Vec::new());
    assert_eq!(peer.get("/healthz").status, 200);
}

#[test]
fn a_process_without_the_token_cannot_hold_the_api() {
    let world = World::new();
    // With 256 files the peer takes 128 connections.
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 256 && exec "$0" "$@""#, env!("CARGO_BIN_EXE_murmuration")]);
    command.args(format!("run --world world --data a --found {ANY_PORTS}").split(' '));
    command.current_dir(world.path(""));
    let peer = world.start_with("a", command).live();
    let mut events = peer.events(0);
    let beginnings = ["", "GET / HTTP/1.1\r\nx: ", "GET /healthz HTTP/1.1\r\n\r\n"];
    let hold = |beginning: &&str| {
        let mut stream = TcpStream::connect(&peer.api).unwrap();
        stream.write_all(beginning.as_bytes()).unwrap();
        stream
    };
    let _held = Vec::from_iter(beginnings.iter().cycle().take(400).map(hold));
    assert_eq!(peer.publish(b"first").ok()["position"], 1);
    assert_eq!(events.next().unwrap()["position"], 1, "a reader with the token stays");
}

#[test]
fn a_hostile_page_is_refused_even_with_the_token() {
    let world = World::new();
    let peer = world
        .start("a", "--found --allow-origin https://game.example --allow-host peer.lan")
        .live();
    let publish = |headers| peer.call("POST /v1/events", headers, b"x");
    let rebound = [("host", "evil.example:7701"), ("origin", "http://evil.example:7701")];
    publish(&rebound).is_error(403, "forbidden", "--allow-host");
    publish(&[("host", "127.0.0.1.evil.example")]).is_error(403, "forbidden", "--allow-host");
    for origin in
        ["https://evil.example", "null", "http://127.0.0.1:1", "https://game.example.evil"]
    {
        for line in ["POST /v1/events", "OPTIONS /v1/events", "GET /v1/socket"] {
            let answer = peer.call(line, &[("origin", origin)], b"");
            answer.is_error(403, "forbidden", "--allow-origin");
            assert!(!answer.headers.contains_key("access-control-allow-origin"));
        }
    }

    let game = ("origin", "https://game.example");
    let preflight = [game, ("access-control-request-method", "POST"), ("authorization", "")];
    let answer = peer.call("OPTIONS /v1/events", &preflight, b"");
    assert_eq!(
        (answer.status, &answer.headers["access-control-allow-origin"]),
        (200, &game.1.parse().unwrap())
    );
    assert_eq!(peer.call("POST /v1/events", &[game, ("authorization", "")], b"x").status, 401);
    assert_eq!(peer.call("POST /v1/events", &[game], b"x").ok()["position"], 1);
    for host in ["localhost:7701", "[::1]:7701", "PEER.lan"] {
        peer.call("GET /v1/status", &[("host", host), ("origin", &format!("http://{host}"))], b"")
            .ok();
    }
}

#[test]
fn secrets_are_for_their_owner_alone_and_stay_out_of_the_log() {
    let world = World::new();
    let peer = world.found("a");
    for name in ["world", "world.owner-key", "a/identity", "a/vote-key", "a/api-token"] {
        assert_eq!(
            fs::metadata(world.path(name)).unwrap().permissions().mode() & 0o777,
            0o600,
            "{name}"
        );
    }
    assert!(!fs::read_to_string(&peer.log).unwrap().contains(&peer.token));
    assert!(world.succeeds("run --help").contains("[default: 127.0.0.1:7701]"));
}

#[test]
fn a_peer_that_is_not_live_refuses_and_says_when_to_come_back() {
    let world = World::new();
    let gone = world.found("a").contact;
    let peer = world.start("b", &format!("--join {gone}"));
    let answer = peer.publish(b"x");
    answer.is_error(503, "joining", "try again");
    answer.is_error(503, "joining", "no contact has answered");
    assert_eq!(answer.headers["retry-after"], "1");
    world.fails("doctor --data b", "No peer answers");
    world.fails("status --data b --wait 1", "not live");
}

#[test]
fn a_call_that_outlasts_its_timeout_is_unknown_and_its_retry_delivers_once() {
    let world = World::new();
    let peer = world.start("a", "--found --publish-timeout-ms 0").live();
    let publish = || peer.call("POST /v1/events", &[("idempotency-key", "k")], b"x");
    publish().is_error(504, "unknown", "key");
    assert_eq!(
        eventually("it is known", || Some(publish()).filter(|a| a.status != 504)).ok()["position"],
        1
    );
}

#[test]
fn a_publisher_over_its_rate_is_busy_and_told_when_to_retry() {
    let world = World::with("--round-ms 50 --publisher-bytes-per-s 32768");
    let peer = world.found("a");
    let publish = |body| peer.publish(body);
    let sent = payloads(32, 16_000);
    let answers: Vec<_> = std::thread::scope(|scope| {
        let calls: Vec<_> = sent.iter().map(|body| scope.spawn(move || publish(body))).collect();
        calls.into_iter().map(|call| call.join().unwrap()).collect()
    });
    let (accepted, busy): (Vec<_>, Vec<_>) =
        answers.iter().partition(|answer| answer.status == 200);
    assert!(!accepted.is_empty() && !busy.is_empty());
    for answer in busy {
        answer.is_error(429, "busy", "try again");
        assert!(answer.headers["retry-after"].to_str().unwrap().parse::<u64>().unwrap() >= 1);
    }
    let next = eventually("there is room", || Some(peer.publish(b"x")).filter(|a| a.status != 429));
    assert_eq!(next.ok()["position"], accepted.len() + 1);
}

#[test]
fn a_port_or_directory_in_use_is_an_error_that_harms_nobody() {
    let world = World::new();
    let peer = world.found("a");
    peer.publish(b"before").ok();
    let run = "run --world world --found";
    world.fails(&format!("{run} --data a {ANY_PORTS}"), "another peer");
    world
        .fails(&format!("{run} --data b --listen 127.0.0.1:0 --api {}", peer.api), "another --api");
    world.fails(&format!("{run} --data b --api 127.0.0.1:0 --listen {}", peer.listen()), "in use");
    world.fails("log verify --data a", "another peer");
    world.fails(&format!("doctor --data c --api {}", peer.api), "another --api");
    assert!(world.succeeds("publish --data a after").contains("position 2"));
}

#[test]
fn a_wrong_world_file_is_an_error_that_loses_nothing() {
    let world = World::new();
    world.succeeds("world new --friends --out other");
    world.fails("world new --friends --out other", "exists");
    fs::write(world.path("junk"), "not a world").unwrap();
    world.fails(&format!("run --world junk --data x --found {ANY_PORTS}"), "junk");
    world.fails(&format!("run --world missing --data x --found {ANY_PORTS}"), "missing");
    world.fails(&format!("run --world world --data x {ANY_PORTS}"), "join");

    let peer = world.found("a");
    peer.publish(b"kept").ok();
    world.fails(
        &format!("run --world other --data x {ANY_PORTS} --join {}", peer.contact),
        "world file",
    );
    drop(peer);
    world.fails(&format!("run --world other --data a {ANY_PORTS}"), "another world");
    assert_eq!(world.start("a", "").events(0).next().unwrap()["payload"], "a2VwdA==");
}

/// Answers whoever connects with these headers, and returns all that it was sent once `client` is done.
fn pose_as_a_peer(listener: &TcpListener, headers: &str, client: impl FnOnce() + Send) -> String {
    std::thread::scope(|scope| {
        scope.spawn(client);
        listener.set_nonblocking(true).unwrap();
        let (mut stream, _) = eventually("the client connects", || listener.accept().ok());
        stream.set_nonblocking(false).unwrap();
        let mut heard = vec![0; 4096];
        let bytes = stream.read(&mut heard).unwrap();
        heard.truncate(bytes);
        write!(stream, "HTTP/1.1 200 OK\r\n{headers}content-length: 0\r\n\r\n").unwrap();
        _ = stream.read_to_end(&mut heard);
        String::from_utf8(heard).unwrap()
    })
}

/// Any user of the machine can listen on the port of a peer that has crashed.
#[test]
fn no_command_sends_the_token_to_whoever_has_taken_a_dead_peers_port() {
    let world = World::new();
    let mut peer = world.found("a");
    peer.process.signal("KILL");
    peer.process.wait();
    world.fails("status --data a", "no peer is running");

    let other_user = TcpListener::bind("127.0.0.1:0").unwrap();
    let api = other_user.local_addr().unwrap();
    let guess = format!("murmuration-proof: {} {}\r\n", api.port(), "0".repeat(64));
    for (headers, advice) in [("", "no answer"), (&*guess, "api-token")] {
        let client = || world.fails(&format!("status --data a --api {api}"), advice);
        let heard = pose_as_a_peer(&other_user, headers, client);
        assert!(!heard.is_empty() && !heard.contains(&peer.token), "{heard}");
    }
}

/// Runs a command through a go-between, which passes on each request as `change` leaves it. Returns what the
/// command sent.
fn overhear(world: &World, peer: &Peer, command: &str, change: fn(String) -> String) -> String {
    let other_user = TcpListener::bind("127.0.0.1:0").unwrap();
    let command = format!("{command} --data a --api {}", other_user.local_addr().unwrap());
    other_user.set_nonblocking(true).unwrap();
    std::thread::scope(|scope| {
        let (client, mut relays) = (scope.spawn(|| world.run(&command, b"")), Vec::new());
        eventually("the command ends", || {
            while let Ok((mut client, _)) = other_user.accept() {
                client.set_nonblocking(false).unwrap();
                let mut real = TcpStream::connect(&peer.api).unwrap();
                let [mut answers, mut back] = [&real, &client].map(|it| it.try_clone().unwrap());
                scope.spawn(move || std::io::copy(&mut answers, &mut back));
                relays.push(scope.spawn(move || {
                    let (mut heard, mut bytes) = (String::new(), [0; 4096]);
                    while let Ok(count @ 1..) = client.read(&mut bytes) {
                        let text = String::from_utf8_lossy(&bytes[..count]).into_owned();
                        heard += &text;
                        _ = real.write_all(change(text).as_bytes());
                    }
                    _ = real.shutdown(Shutdown::Both);
                    heard
                }));
            }
            client.is_finished().then_some(())
        });
        relays.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

/// A client that is given an address cannot tell such a process from a tunnel.
#[test]
fn a_process_that_passes_the_challenge_on_to_the_peer_does_not_get_the_token() {
    let world = World::new();
    let peer = world.found("a");
    let heard = overhear(&world, &peer, "status", |it| it);
    assert!(heard.contains("GET /v1/status"), "{heard}");
    assert!(!heard.contains(&peer.token), "the token went to a go-between");
}

#[test]
fn a_go_between_can_neither_change_a_request_nor_send_it_again() {
    let world = World::new();
    let peer = world.found("a");
    overhear(&world, &peer, "publish gold", |it| it.replace("gold", "lead"));
    overhear(&world, &peer, "publish gold --key first", |it| it.replace("first", "other"));
    let heard = overhear(&world, &peer, "publish gold", |it| it);
    let mut again = TcpStream::connect(&peer.api).unwrap();
    again.write_all(&heard.as_bytes()[heard.find("POST").unwrap()..]).unwrap();
    let mut answer = [0; 12];
    again.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"HTTP/1.1 401");
    peer.publish(b"last").ok();
    assert_eq!(Vec::from_iter(peer.events(0).take(2).map(|it| payload(&it))), [b"gold", b"last"]);
}
