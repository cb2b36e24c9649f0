//! A batch keeps its order, whatever interrupts it.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use serde_json::{Value, json};

use crate::harness::{Peer, World, eventually};

fn send(peer: &Peer, batch: &Value) -> Vec<Value> {
    let answer = peer.call("POST /v1/batch", &[], batch.to_string().as_bytes()).ok();
    answer["results"].as_array().unwrap().clone()
}

fn statuses(results: &[Value]) -> Vec<u64> {
    results.iter().map(|it| it["status"].as_u64().unwrap()).collect()
}

/// Repeats a batch until all of it is accepted, and gives the positions.
fn positions(peer: &Peer, batch: &Value) -> Vec<u64> {
    eventually("the batch is accepted", || {
        send(peer, batch).iter().map(|it| it["position"].as_u64()).collect()
    })
}

#[test]
fn keyed_batches_that_meet_a_restart_are_delivered_in_order() {
    let world = World::with("--round-ms 10");
    let (mut peer, numbers) = (world.found("a"), AtomicU32::new(0));
    for _ in 0..3 {
        drop(peer);
        peer = world.start("a", "");
        let is_back = AtomicBool::new(false);
        let game = || {
            while !is_back.load(Relaxed) {
                let number = numbers.fetch_add(1, Relaxed);
                let event =
                    |n| json!({ "payload": "", "idempotency_key": format!("{number}.{n}") });
                let batch = json!({ "events": Vec::from_iter((0..1000).map(event)) });
                let statuses = statuses(&send(&peer, &batch));
                assert!(statuses.is_sorted_by_key(|&it| it != 200), "{statuses:?}");
                if statuses[0] == 200 {
                    is_back.store(true, Relaxed);
                    assert!(positions(&peer, &batch).is_sorted());
                }
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(game))));
    }
}

#[test]
fn nothing_is_sent_behind_an_event_that_a_restarted_peer_cannot_judge() {
    let world = World::new();
    let a = world.found("a");
    let b = world.join("b", &a);
    drop((a, b));
    let a = world.start("a", "");
    let events = json!([{ "payload": "", "idempotency_key": "k" }, { "payload": "" }]);
    assert_eq!(statuses(&send(&a, &json!({ "events": events }))), [504, 424]);
}

#[test]
fn a_batch_is_sent_only_behind_the_one_that_it_follows() {
    let world = World::new();
    let peer = world.found("a");
    let batch = |key: &str, follows: &[&str]| {
        let event =
            json!({ "payload": "", "idempotency_key": key, "idempotency_key_is_new": true });
        json!({ "events": [event], "follows": follows })
    };
    assert_eq!(statuses(&send(&peer, &batch("second", &["first"]))), [424]);
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(positions(&peer, &batch("first", &[])), [1]));
        assert_eq!(positions(&peer, &batch("second", &["first"])), [2]);
    });
}

#[test]
fn a_full_table_of_keys_is_named_as_the_cause_of_a_refusal() {
    let world = World::with("--round-ms 10");
    let peer = world.found("a");
    let refusal = (0..2000).find_map(|number| {
        let event = |n| json!({ "payload": "", "idempotency_key": format!("{number}.{n}") });
        let batch = json!({ "events": Vec::from_iter((0..1000).map(event)) }).to_string();
        // The check of each answer against the schema would take most of the time.
        let answer = peer.send("POST /v1/batch", &[], batch.as_bytes()).unwrap();
        let answer: Value = serde_json::from_reader(answer.into_body().into_reader()).unwrap();
        let results = answer["results"].as_array().unwrap();
        results.iter().find(|it| it["retry_after_ms"].as_u64() > Some(60_000)).cloned()
    });
    let message = refusal.unwrap()["message"].to_string();
    assert!(message.contains("no room for another idempotency key"), "{message}");
}
