//! Publishing and following, in each of the API's ways.

use std::io::ErrorKind;
use std::net::TcpStream;

use serde_json::{Value, json};
use tungstenite::Message;

use crate::harness::{PATIENCE, World, eventually, payload, payloads};
use crate::openapi;

#[test]
fn three_peers_deliver_the_same_opaque_events_in_the_same_order() {
    let world = World::new();
    let a = world.found("a");
    let b = world.join("b", &a);
    let c = world.join("c", &b);
    let sent = [vec![], (0..=255).collect(), vec![b'\n'; 16 * 1024]];
    let receipts = std::thread::scope(|scope| {
        let calls = [(&a, &sent[0]), (&b, &sent[1]), (&c, &sent[2])];
        calls
            .map(|(peer, sent)| scope.spawn(|| peer.publish(sent).ok()))
            .map(|call| call.join().unwrap())
    });
    let streams = [&a, &b, &c].map(|peer| {
        peer.items("after=0").filter(|item| item["type"] == "event").take(3).collect::<Vec<_>>()
    });
    assert!(streams[0] == streams[1] && streams[1] == streams[2]);
    for (receipt, sent) in receipts.iter().zip(&sent) {
        let event = &streams[0][receipt["position"].as_u64().unwrap() as usize - 1];
        assert_eq!((&event["id"], &payload(event)), (&receipt["id"], sent));
    }
}

#[test]
fn a_repeated_key_delivers_once() {
    let world = World::new();
    let peer = world.found("a");
    let publish = |body| peer.call("POST /v1/events", &[("idempotency-key", "bid-1")], body);
    assert_eq!(publish(b"bid").ok(), publish(b"bid").ok());
    publish(b"another bid").is_error(409, "key_reused", "its own key");
    assert_eq!(peer.publish(b"next").ok()["position"], 2);
}

#[test]
fn a_batch_keeps_its_order_and_stops_at_a_refusal() {
    let world = World::new();
    let peer = world.found("a");
    let mut sent = payloads(200, 8);
    sent[150] = vec![0; 16 * 1024 + 1];
    let answer = peer.batch(&sent).ok();
    let statuses: Vec<_> =
        answer["results"].as_array().unwrap().iter().map(|r| r["status"].clone()).collect();
    assert_eq!(statuses, [vec![200; 150], vec![413], vec![424; 49]].concat());
    assert_eq!(peer.publish(b"next").ok()["position"], 151);
    assert_eq!(
        peer.events(0).take(150).map(|event| payload(&event)).collect::<Vec<_>>(),
        sent[..150]
    );
    peer.batch(&payloads(1001, 4)).is_error(413, "too_large", "split");
}

#[test]
fn server_sent_events_resume_from_the_last_event_id() {
    let world = World::new();
    let peer = world.found("a");
    peer.publish_all(&payloads(3, 1));
    let headers = [("accept", "text/event-stream"), ("last-event-id", "2"), ("authorization", "")];
    let lines: Vec<_> =
        peer.lines(&format!("after=0&access_token={}", peer.token), &headers).take(7).collect();
    let event = openapi::parse("Item", &lines[2]["data: ".len()..]);
    assert_eq!(
        [&lines[0], &lines[1], &lines[3], &lines[4]],
        ["event: event", &format!("id: 3@0:{}", event["checksum"]), "", "event: heartbeat"]
    );
    assert_eq!(payload(&event), b"2");
    assert_eq!(openapi::parse("Item", &lines[5]["data: ".len()..])["state"], "live");
}

#[test]
fn a_websocket_publishes_and_follows() {
    let world = World::new();
    let peer = world.found("a");
    let stream = TcpStream::connect(&peer.api).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let url = format!("ws://{}/v1/socket?after=0&access_token={}", peer.api, peer.token);
    let (mut socket, _) = tungstenite::client(url, stream).unwrap();
    socket.send(Message::text("nonsense")).unwrap();
    for (number, payload) in [(7, "Zmlyc3Q="), (8, "c2Vjb25k")] {
        let call = json!({ "type": "publish", "ref": number, "payload": payload }).to_string();
        openapi::parse("SocketPublication", &call);
        socket.send(Message::text(call)).unwrap();
    }
    let (mut results, mut events) = (Vec::new(), Vec::new());
    while results.len() < 3 || events.len() < 2 {
        let text = match socket.read() {
            // With a timeout set, the system does not restart a read that a signal interrupts.
            Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::Interrupted => {
                continue;
            }
            message => message.unwrap().into_text().unwrap(),
        };
        match serde_json::from_str::<Value>(&text).unwrap()["type"].as_str().unwrap() {
            "result" => results.push(openapi::parse("SocketResult", &text)),
            "event" => events.push(payload(&openapi::parse("Item", &text))),
            _ => {}
        }
    }
    let results: Vec<_> =
        results.iter().map(|r| json!([r["ref"], r["status"], r["position"]])).collect();
    assert_eq!(json!(results), json!([[null, 400, null], [7, 200, 1], [8, 200, 2]]));
    assert_eq!(events, [&b"first"[..], b"second"]);
}

#[test]
fn a_websocket_that_keeps_pinging_gets_heartbeats() {
    let world = World::new();
    let peer = world.found("a");
    let url = format!("ws://{}/v1/socket?after=0&access_token={}", peer.api, peer.token);
    let (mut socket, _) = tungstenite::client(url, TcpStream::connect(&peer.api).unwrap()).unwrap();
    // The first may only tell of a new state.
    let mut heartbeats = 0;
    eventually("two heartbeats have come", || {
        socket.send(Message::Ping(Default::default())).unwrap();
        while let Message::Text(item) = socket.read().unwrap() {
            heartbeats += usize::from(item.contains("heartbeat"));
        }
        (heartbeats >= 2).then_some(())
    });
}

#[test]
fn a_websocket_names_the_call_that_it_refuses_for_a_bad_field() {
    let world = World::new();
    let peer = world.found("a");
    let url = format!("ws://{}/v1/socket?access_token={}", peer.api, peer.token);
    let (mut socket, _) = tungstenite::client(url, TcpStream::connect(&peer.api).unwrap()).unwrap();
    let faults = [
        ("topic", json!("")),
        ("topic", json!("x".repeat(65))),
        ("payload", json!("not base64")),
        ("payload", json!(null)),
        ("idempotency_key", json!(7)),
        ("type", json!("subscribe")),
    ];
    for (number, (field, value)) in faults.into_iter().enumerate() {
        let mut call = json!({ "type": "publish", "ref": number, "payload": "" });
        call[field] = value;
        socket.send(Message::text(call.to_string())).unwrap();
        let result = openapi::parse("SocketResult", &socket.read().unwrap().into_text().unwrap());
        assert_eq!(json!([result["ref"], result["status"]]), json!([number, 400]), "{call}");
    }
}

#[test]
fn a_peer_that_stops_says_so_on_each_websocket_whether_or_not_that_follows() {
    let world = World::new();
    let mut peer = world.found("a");
    let sockets = ["after=0&", ""].map(|start| {
        let url = format!("ws://{}/v1/socket?{start}access_token={}", peer.api, peer.token);
        tungstenite::client(url, TcpStream::connect(&peer.api).unwrap()).unwrap().0
    });
    peer.process.signal("TERM");
    assert!(peer.process.wait().success());
    for mut socket in sockets {
        let mut messages = std::iter::repeat_with(|| socket.read().unwrap());
        let Some(Message::Close(Some(frame))) = messages.find(Message::is_close) else {
            panic!("no code")
        };
        assert_eq!(u16::from(frame.code), 1001);
    }
}

#[test]
fn a_reader_that_stops_reading_holds_up_nothing_and_misses_nothing() {
    let world = World::with(
        "--round-ms 20 --publisher-bytes-per-s 16000000 --capacity-bytes-per-s 16000000",
    );
    let peer = world.found("a");
    let stalled = peer.events(0);
    // Several times what the sockets' buffers hold.
    let sent = payloads(1024, 16 * 1024);
    peer.publish_all(&sent);
    assert!(stalled.take(sent.len()).map(|event| payload(&event)).eq(sent));
}

#[test]
fn a_position_outside_retention_is_one_lost_gap_that_says_what_to_do() {
    let world =
        World::with("--round-ms 10 --publisher-bytes-per-s 4000000 --capacity-bytes-per-s 4000000");
    let peer = world.start("a", "--found --retention-mib 1").live();
    let sent = payloads(32, 16 * 1024);
    eventually("the oldest events are dropped", || {
        peer.publish_all(&sent);
        (peer.status()["retained_after"] != 0).then_some(())
    });
    // What memory holds goes with the process.
    drop(peer);
    let peer = world.start("a", "").live();
    peer.publish(b"last").ok();
    let items: Vec<_> = peer.items("after=0&allow_gaps=true").take(2).collect();
    assert_eq!((&items[0]["reason"], &items[0]["after"]), (&json!("lost"), &json!(0)));
    assert!(items[0]["message"].as_str().unwrap().contains("load a snapshot"));
    assert_eq!(items[1]["position"], items[0]["through"].as_u64().unwrap() + 1);
    assert_eq!(peer.status()["gaps"][0]["through"], items[0]["through"]);
}

#[test]
fn metrics_count_what_happened() {
    let world = World::new();
    let peer = world.found("a");
    peer.publish_all(&payloads(3, 1));
    let metrics = String::from_utf8(peer.get("/metrics").body).unwrap();
    for line in [
        "murmuration_position 3",
        "murmuration_state{state=\"live\"} 1",
        "murmuration_state{state=\"holding\"} 0",
        "murmuration_publishes_total{outcome=\"accepted\"} 3",
        "murmuration_publish_latency_seconds_count 3",
    ] {
        assert!(metrics.lines().any(|found| found == line), "{line} is not in {metrics}");
    }
}

#[test]
fn a_query_that_is_not_utf_8_is_refused_and_not_changed() {
    let world = World::new();
    let peer = world.found("a");
    peer.call("POST /v1/events?topic=c%F4te", &[], b"x").is_error(400, "bad_request", "UTF-8");
    peer.call("POST /v1/events?topic=c%C3%B4te", &[], b"x").ok();
    assert_eq!(peer.events(0).next().unwrap()["topic"], "côte");
}

#[test]
fn every_stream_says_why_it_ends_after_a_second_signal() {
    let world = World::new();
    let mut peer = world.found("a");
    // Without its friend the peer cannot leave, so only the second signal stops it.
    drop(world.join("b", &peer));
    let streams = Vec::from_iter((0..40).map(|_| peer.lines("after=0", &[])));
    peer.process.signal("INT");
    let log = || std::fs::read_to_string(&peer.log).unwrap();
    eventually("it is leaving", || log().contains("a second signal").then_some(()));
    peer.process.signal("INT");
    assert!(peer.process.wait().success());
    for stream in streams {
        let last = openapi::parse("Item", &stream.last().expect("it has a last item"));
        assert_eq!(last["state"], "stopped", "{last}");
    }
}
