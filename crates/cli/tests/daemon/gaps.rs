//! No reader gets past a lost gap, by any route, unless it has loaded a snapshot or allows gaps.

use std::net::TcpStream;

use serde_json::{Value, json};

use crate::cursors::commit;
use crate::harness::{PATIENCE, Peer, World, eventually, payloads};
use crate::openapi;

const SSE: (&str, &str) = ("accept", "text/event-stream");

/// A peer that has dropped its first events, and the gap that a reader from the beginning gets.
fn peer_with_a_gap() -> (World, Peer, Value) {
    let world =
        World::with("--round-ms 10 --publisher-bytes-per-s 4000000 --capacity-bytes-per-s 4000000");
    let peer = world.start("a", "--found --retention-mib 1").live();
    eventually("the oldest events are dropped", || {
        peer.publish_all(&payloads(32, 16 * 1024));
        (peer.status()["retained_after"] != 0).then_some(())
    });
    // What memory holds goes with the process.
    drop(peer);
    let peer = world.start("a", "").live();
    peer.publish(b"last").ok();
    let gap = peer.items("after=0").next().unwrap();
    assert_eq!(gap["reason"], "lost");
    (world, peer, gap)
}

#[test]
fn a_stream_ends_at_a_lost_gap_on_every_route_and_no_reconnection_passes_it() {
    let (_world, peer, gap) = peer_with_a_gap();
    let sent = Vec::from_iter(peer.lines("after=0", &[SSE]).take(12));
    let data = sent.iter().filter_map(|it| Some(it.strip_prefix("data: ")?.to_owned()));
    let connection = TcpStream::connect(&peer.api).unwrap();
    connection.set_read_timeout(Some(PATIENCE)).unwrap();
    let url = format!("ws://{}/v1/socket?after=0&access_token={}", peer.api, peer.token);
    let (mut socket, _) = tungstenite::client(url, connection).unwrap();
    let messages =
        std::iter::from_fn(|| Some(socket.read().ok().filter(|it| it.is_text())?.to_string()));
    let routes: [Vec<_>; 3] =
        [peer.lines("after=0", &[]).take(4).collect(), data.collect(), messages.take(4).collect()];
    for lines in routes {
        let items = lines.iter().map(|it| openapi::parse("Item", it));
        let items = Vec::from_iter(items.filter(|it| it["type"] != "heartbeat"));
        assert_eq!((items.len(), &items[0]), (2, &gap));
        assert_eq!([&items[1]["error"], &items[1]["through"]], [&json!("lost"), &gap["through"]]);
    }

    let (place, next) = (gap["place"].as_str().unwrap(), gap["through"].as_u64().unwrap() + 1);
    let last_id = sent.iter().rev().find_map(|it| it.strip_prefix("id: ")).unwrap();
    let again = peer.call("GET /v1/events?after=0", &[SSE, ("last-event-id", last_id)], b"");
    again.is_error(409, "lost", "load a snapshot");
    commit(&peer, &gap).ok();
    let parts = format!("after={}&checksum={}", gap["through"], gap["checksum"]);
    for query in [format!("after={place}"), parts, "cursor=r".into()] {
        peer.get(&format!("/v1/events?{query}")).is_error(409, "lost", "allow gaps");
        assert_eq!(peer.items(&(query + "&allow_gaps=true")).next().unwrap()["position"], next);
    }
}

#[test]
fn a_reader_goes_on_from_a_snapshot_at_the_very_end_of_its_gap() {
    let (_world, peer, gap) = peer_with_a_gap();
    let through = gap["through"].as_u64().unwrap();
    let at_gap = format!("PUT /v1/snapshots/{}", gap["place"].as_str().unwrap());
    peer.call(&at_gap, &[], b"a state that lacks those events").is_error(
        409,
        "lost",
        "lacks events",
    );
    peer.call(&format!("PUT /v1/snapshots/{through}"), &[], b"state").ok();
    let snapshot = peer.get(&format!("/v1/snapshot?at_least={through}"));
    let place = snapshot.headers["murmuration-place"].to_str().unwrap();
    commit(&peer, &gap).ok();
    commit(&peer, &json!({ "place": place })).ok();
    for query in [format!("after={place}"), "cursor=r".into()] {
        assert_eq!(peer.items(&query).next().unwrap()["position"], through + 1);
    }
}

#[test]
fn tail_fails_at_a_lost_gap_each_time_unless_it_allows_gaps() {
    let (world, peer, gap) = peer_with_a_gap();
    for start in ["--after 0", "--cursor r", "--cursor r"] {
        world.fails(&format!("tail --data a -n 1 {start}"), "--allow-gaps");
    }
    let printed = world.succeeds("tail --data a -n 1 --cursor r --allow-gaps");
    assert!(printed.starts_with("     gap  lost") && printed.lines().count() == 2, "{printed}");
    assert_eq!(peer.get("/v1/cursors/r").ok()["position"], gap["through"].as_u64().unwrap() + 1);
    assert!(!world.succeeds("tail --data a -n 1").contains("gap"));
}
