//! A key is the same by every route, and no call outlives the answer that its key has no event.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use tungstenite::protocol::Role;
use tungstenite::{Message, WebSocket};

use crate::harness::{PATIENCE, Peer, World, eventually};
use crate::owner::{accepted, story, wait_for};

pub fn connect(peer: &Peer) -> TcpStream {
    let stream = TcpStream::connect(&peer.api).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

pub fn request(peer: &Peer, line: &str, header: &[u8], body: &str) -> Vec<u8> {
    let (Peer { api, token, .. }, length) = (peer, body.len());
    let head = format!(
        "{line} HTTP/1.1\r\nHost: {api}\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n"
    );
    [head.as_bytes(), header, b"\r\n", body.as_bytes()].concat()
}

/// The body of the next response.
pub fn response(stream: &TcpStream) -> String {
    let mut reader = BufReader::new(stream);
    let head =
        Vec::from_iter((&mut reader).lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
    let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    std::io::read_to_string(reader.take(length.unwrap())).unwrap()
}

fn fate(peer: &Peer, key: &str) -> Value {
    peer.get(&format!("/v1/keys/{key}")).ok()["fate"].clone()
}

#[test]
fn a_call_that_was_still_arriving_when_its_key_was_denied_is_never_published() {
    let world = World::new();
    let peer = world.found("a");
    let batch =
        json!({ "events": [{ "payload": "bGF0ZQ==", "idempotency_key": "k" }] }).to_string();
    let one = request(&peer, "POST /v1/events", b"Idempotency-Key: k\r\n", "late");
    let batch = request(&peer, "POST /v1/batch", b"", &batch);
    let mut stream = connect(&peer);
    for (call, sent) in [(&one, 1), (&one, one.len() - 1), (&batch, batch.len() - 1)] {
        stream.write_all(&call[..sent]).unwrap();
        assert_eq!(fate(&peer, "k"), "never");
        stream.write_all(&call[sent..]).unwrap();
        assert!(response(&stream).contains(r#""error":"unknown""#));
    }
    // This one begins in the same read as the request before it.
    stream.write_all(&[&request(&peer, "GET /healthz", b"", ""), &one[..9]].concat()).unwrap();
    response(&stream);
    assert_eq!(fate(&peer, "k"), "never");
    stream.write_all(&one[9..]).unwrap();
    assert!(response(&stream).contains(r#""error":"unknown""#));

    let url = format!("ws://{}/v1/socket?access_token={}", peer.api, peer.token);
    let (mut socket, _) = tungstenite::client(url, connect(&peer)).unwrap();
    let call = |key| {
        json!({ "type": "publish", "ref": 1, "payload": "bGF0ZQ==", "idempotency_key": key })
            .to_string()
    };
    // A text frame, with a mask of zeros.
    let frame = [&[0x81, 0x80 | call("w").len() as u8, 0, 0, 0, 0], call("w").as_bytes()].concat();
    socket.get_mut().write_all(&frame[..10]).unwrap();
    assert_eq!(fate(&peer, "w"), "never");
    socket.get_mut().write_all(&frame[10..]).unwrap();
    assert!(socket.read().unwrap().to_text().unwrap().contains(r#""status":504"#));
    // This one begins in the same read as the message before it.
    socket.get_mut().write_all(&[&[0x81, 0x80, 0, 0, 0, 0], &frame[..10]].concat()).unwrap();
    assert!(socket.read().unwrap().to_text().unwrap().contains(r#""status":400"#));
    assert_eq!(fate(&peer, "w"), "never");
    socket.get_mut().write_all(&frame[10..]).unwrap();
    assert!(socket.read().unwrap().to_text().unwrap().contains(r#""status":504"#));
    accepted(&peer, b"first");

    // The same keys may be published afterwards, on the same connections.
    assert_eq!([fate(&peer, "k"), fate(&peer, "w")], ["never", "never"]);
    stream.write_all(&one).unwrap();
    assert!(response(&stream).contains(r#""position":2"#));
    socket.send(Message::text(call("w"))).unwrap();
    assert!(socket.read().unwrap().to_text().unwrap().contains(r#""position":3"#));
}

#[test]
fn a_look_up_does_not_overtake_a_call_that_waits_in_the_kernel() {
    let world = World::new();
    let peer = world.found("a");
    let mut asker = connect(&peer);
    for turn in 0..4 {
        let event = |index| json!({ "payload": "AAAA".repeat(1000), "idempotency_key": format!("{turn}-{index}") });
        let batch = json!({ "events": Vec::from_iter((0..12).map(event)) }).to_string();
        peer.process.signal("STOP");
        let mut caller = connect(&peer);
        caller.write_all(&request(&peer, "POST /v1/batch", b"", &batch)).unwrap();
        asker.write_all(&request(&peer, &format!("GET /v1/keys/{turn}-0"), b"", "")).unwrap();
        peer.process.signal("CONT");
        let is_denied = response(&asker).contains("never");
        response(&caller);
        assert!(!is_denied || fate(&peer, &format!("{turn}-0")) == "never");
    }
}

#[test]
fn a_call_that_was_still_arriving_when_its_retry_was_refused_is_never_published() {
    let world = World::with("--round-ms 20");
    let a = world.found("a");
    let b = world.join("b", &a);
    b.process.signal("STOP");
    wait_for(&a, "state", "holding");
    let call = request(&a, "POST /v1/events", b"Idempotency-Key: k\r\n", "late");
    let (mut stream, sent) = (connect(&a), call.len() - 1);
    stream.write_all(&call[..sent]).unwrap();
    assert_eq!(a.call("POST /v1/events", &[("idempotency-key", "k")], b"late").status, 503);
    b.process.signal("CONT");
    accepted(&a, b"first");
    stream.write_all(&call[sent..]).unwrap();
    response(&stream);
    accepted(&a, b"second");
    assert_eq!(story(&a, 2), [&b"first"[..], b"second"]);
}

#[test]
fn a_key_or_a_name_that_one_route_would_change_is_refused_on_all() {
    let world = World::new();
    let peer = world.found("a");
    let mut stream = connect(&peer);
    stream
        .write_all(&request(&peer, "POST /v1/events", b"Idempotency-Key: Zo\xeb\r\n", ""))
        .unwrap();
    assert!(response(&stream).contains("UTF-8"));
    peer.get("/v1/keys/trade%207%20").is_error(400, "bad_request", "no space");
    let batch = json!({ "events": [{ "payload": "", "idempotency_key": " trade 7" }] }).to_string();
    peer.call("POST /v1/batch", &[], batch.as_bytes()).is_error(400, "bad_request", "no space");
    eventually("it is accepted", || (peer.publish(b"move").status == 200).then_some(()));
    world.fails("tail --data a --cursor player#1 --after 0 -n 1", "a cursor's name");
}

#[test]
fn neither_a_body_in_chunks_nor_a_ping_makes_a_call_seem_newer_than_it_is() {
    let world = World::new();
    let peer = world.found("a");
    let Peer { api, token, .. } = &peer;
    let chunked = format!(
        "POST /v1/events HTTP/1.1\r\nHost: {api}\r\nAuthorization: Bearer {token}\r\n\
         Transfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n"
    );
    let call = |key| {
        request(&peer, "POST /v1/events", format!("Idempotency-Key: {key}\r\n").as_bytes(), "")
    };
    let mut stream = connect(&peer);
    // A call that follows such a body in its own time is new.
    stream.write_all(chunked.as_bytes()).unwrap();
    response(&stream);
    assert_eq!(fate(&peer, "new"), "never");
    stream.write_all(&call("new")).unwrap();
    assert!(response(&stream).contains(r#""position":2"#));
    stream.write_all(&[chunked.as_bytes(), &call("k")[..9]].concat()).unwrap();
    response(&stream);
    assert_eq!(fate(&peer, "k"), "never");
    stream.write_all(&call("k")[9..]).unwrap();
    let after_chunks = response(&stream);

    let url = format!("ws://{api}/v1/socket?access_token={token}");
    let (mut socket, _) = tungstenite::client(url, connect(&peer)).unwrap();
    let call =
        json!({ "type": "publish", "ref": 1, "payload": "", "idempotency_key": "w" }).to_string();
    let frame = |kind: u8, data: &str| {
        [&[kind, 0x80 | data.len() as u8, 0, 0, 0, 0], data.as_bytes()].concat()
    };
    // A message in two fragments, with a ping between them.
    socket.get_mut().write_all(&frame(0x01, &call[..9])).unwrap();
    assert_eq!(fate(&peer, "w"), "never");
    socket.get_mut().write_all(&frame(0x89, "")).unwrap();
    assert!(socket.read().unwrap().is_pong());
    socket.get_mut().write_all(&frame(0x80, &call[9..])).unwrap();
    let answers = [after_chunks, socket.read().unwrap().to_string()];
    assert!(answers.iter().all(|it| it.contains(r#""error":"unknown""#)), "{answers:?}");
}

#[test]
fn a_call_is_no_newer_than_it_is_behind_a_request_whose_bytes_were_miscounted() {
    let world = World::new();
    let peer = world.found("a");
    let Peer { api, token, .. } = &peer;
    let chunked = format!(
        "POST /v1/events HTTP/1.1\r\nHost: {api}\r\nAuthorization: Bearer {token}\r\n\
         Transfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n"
    );
    let second = request(&peer, "POST /v1/events", b"", "body");
    let (head, body) = second.split_at(second.len() - 4);
    // The space after a header's name may be left out.
    let terse = format!("GET /healthz HTTP/1.1\r\nHost:{api}\r\n{}\r\n", "a:b\r\n".repeat(20));
    let cases =
        [("k", Some([chunked.as_bytes(), head].concat()), body), ("t", None, terse.as_bytes())];
    let answers = cases.map(|(key, first, before)| {
        let header = format!("Idempotency-Key: {key}\r\n");
        let (call, mut stream) =
            (request(&peer, "POST /v1/events", header.as_bytes(), ""), connect(&peer));
        if let Some(first) = first {
            stream.write_all(&first).unwrap();
            response(&stream);
        }
        stream.write_all(&[before, &call[..9]].concat()).unwrap();
        response(&stream);
        assert_eq!(fate(&peer, key), "never");
        stream.write_all(&call[9..]).unwrap();
        response(&stream)
    });
    assert!(answers.iter().all(|it| it.contains(r#""error":"unknown""#)), "{answers:?}");
}

#[test]
fn a_retry_is_taken_on_a_connection_whose_pipeline_is_never_empty() {
    let world = World::new();
    let peer = world.found("a");
    let Peer { api, token, .. } = &peer;
    let call = format!(
        "POST /v1/events HTTP/1.1\r\nHost: {api}\r\nAuthorization: Bearer {token}\r\n\
         Idempotency-Key: k\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n"
    );
    let ((start, rest), mut stream) = (call.split_at(9), connect(&peer));
    stream.write_all(start.as_bytes()).unwrap();
    assert_eq!(fate(&peer, "k"), "never");
    let answers = [(); 2].map(|()| {
        stream.write_all([rest, start].concat().as_bytes()).unwrap();
        response(&stream)
    });
    assert!(answers[0].contains(r#""error":"unknown""#), "{answers:?}");
    assert!(answers[1].contains(r#""position":1"#), "{answers:?}");
}

#[test]
fn a_key_that_begins_like_a_request_does_not_make_its_call_seem_newer() {
    let world = World::new();
    let peer = world.found("a");
    let terse =
        format!("GET /healthz HTTP/1.1\r\nHost:{}\r\n{}\r\n", peer.api, "a:b\r\n".repeat(90));
    for (key, path) in [
        ("POST order", "POST%20order"),
        ("POST /v1/events HTTP/", "POST%20%2Fv1%2Fevents%20HTTP%2F"),
    ] {
        let call = format!(
            "POST /v1/events HTTP/1.1\r\nIdempotency-Key: {key}\r\nHost: {}\r\n\
             Authorization: Bearer {}\r\nContent-Length: 0\r\n\r\n",
            peer.api, peer.token
        );
        let ((start, rest), mut stream) = (call.split_at(call.rfind(key).unwrap()), connect(&peer));
        stream.write_all([&terse, start].concat().as_bytes()).unwrap();
        response(&stream);
        assert_eq!(fate(&peer, path), "never");
        stream.write_all(rest.as_bytes()).unwrap();
        assert!(response(&stream).contains(r#""error":"unknown""#), "{key}");
    }
}

#[test]
fn a_frame_that_was_sent_before_its_socket_opened_is_no_newer_than_it_is() {
    let world = World::new();
    let peer = world.found("a");
    let frame = |key: &str| {
        let call = json!({ "type": "publish", "ref": 1, "payload": "", "idempotency_key": key });
        let call = call.to_string();
        [&[0x81, 0x80 | call.len() as u8, 0, 0, 0, 0], call.as_bytes()].concat()
    };
    // Each header with no space after its name is counted as a byte longer than it is.
    let upgrade = format!(
        "GET /v1/socket?access_token={} HTTP/1.1\r\nHost:{}\r\nConnection:Upgrade\r\nUpgrade:websocket\r\n\
         Sec-WebSocket-Version:13\r\nSec-WebSocket-Key:dGhlIHNhbXBsZSBub25jZQ==\r\n{}\r\n",
        peer.token,
        peer.api,
        "a:b\r\n".repeat(90)
    );
    for (key, whole) in [("first", vec![]), ("second", frame("other"))] {
        let (call, mut stream) = (frame(key), connect(&peer));
        stream.write_all(&[upgrade.as_bytes(), &whole, &call[..10]].concat()).unwrap();
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(0);
            stream.read_exact(std::slice::from_mut(head.last_mut().unwrap())).unwrap();
        }
        let mut socket = WebSocket::from_raw_socket(stream, Role::Client, None);
        if !whole.is_empty() {
            socket.read().unwrap();
        }
        assert_eq!(fate(&peer, key), "never");
        socket.get_mut().write_all(&call[10..]).unwrap();
        assert!(socket.read().unwrap().to_string().contains(r#""status":504"#), "{key}");
        socket.get_mut().write_all(&call).unwrap();
        assert!(socket.read().unwrap().to_string().contains("position"), "{key}");
    }
}

#[test]
fn the_folder_in_which_a_key_was_made_denies_no_event_of_its_deployed_copy() {
    let world = World::new();
    let host = world.found("host");
    let join = format!("--join {}", host.contact);
    world.succeeds("id --data original");
    for name in ["deployed", "spare"] {
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.arg("-pR")
                .args(["original", name].map(|it| world.path(it)))
                .status()
                .unwrap()
                .success()
        );
    }
    accepted(&world.start("deployed", &join).live(), b"pay");
    drop(host);
    let fate_at = |name| fate(&world.start(name, &join), &hex::encode("pay"));
    assert_eq!(fate_at("spare"), "pending");
    assert_eq!(fate_at("original"), "pending", "it denies a delivered event");
}
