//! A running world is updated under load, with two real builds that differ on the wire and in the ledger.
//!
//! `scripts/check updating` makes the second build, with the feature `next-version`, and runs these.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use serde_json::{Value, json};

use crate::harness::{Peer, World, eventually, payload};

/// Starts the next version's build in the directory `name`.
fn start_next(world: &World, name: &str, flags: &str) -> Peer {
    let program = std::env::var_os("MURMURATION_NEXT").expect("run `scripts/check updating`");
    let mut command = Command::new(program);
    let words = format!("run --world world --data {name} --api 127.0.0.1:0 {flags}");
    command.env_clear().current_dir(world.path("")).args(words.split_whitespace());
    world.start_with(name, command)
}

/// Ends a peer with a signal, and starts the next version in its place.
fn update(world: &World, name: &str, mut old: Peer, signal: &str, through: &Peer) -> Peer {
    old.process.signal(signal);
    old.process.wait();
    start_next(world, name, &format!("--listen {} --join {}", old.listen(), through.contact))
        .seated()
}

fn wait_for(peer: &Peer, field: &str, value: impl Into<Value>) -> Value {
    let value = value.into();
    eventually(&format!("{field} is {value}"), || {
        Some(peer.status()).filter(|it| it[field] == value)
    })
}

/// Every event that was published, with the answer that it got.
#[derive(Default)]
struct Load {
    next: AtomicU64,
    answers: Mutex<BTreeMap<Vec<u8>, Value>>,
}

impl Load {
    /// Runs `step` while each peer publishes 50 events at a time. The `steady` ones must accept them all.
    fn during<T>(&self, steady: &[&Peer], doomed: &[&Peer], step: impl FnOnce() -> T) -> T {
        struct Stop<'a>(&'a AtomicBool);
        impl Drop for Stop<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let is_over = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            for (index, peer) in steady.iter().chain(doomed).enumerate() {
                scope.spawn(move || {
                    while !is_over.load(Ordering::Relaxed) {
                        let are_accepted = self.publish(peer);
                        assert!(are_accepted || index >= steady.len(), "{}", peer.status());
                        std::thread::sleep(std::time::Duration::from_millis(20));
                    }
                });
            }
            let _stop = Stop(is_over);
            step()
        })
    }

    /// Returns whether the peer took every event that its line had room for.
    fn publish(&self, peer: &Peer) -> bool {
        let event = |_| format!("{:0100}", self.next.fetch_add(1, Ordering::Relaxed)).into_bytes();
        let payloads = Vec::from_iter((0..50).map(event));
        let results = peer.batch(&payloads).ok()["results"].as_array().unwrap().clone();
        let is_fine = |it: &Value| matches!(it["status"].as_u64(), Some(200 | 424 | 429));
        let are_fine = results.iter().all(is_fine);
        self.answers.lock().unwrap().extend(payloads.into_iter().zip(results));
        are_fine
    }

    /// Checks that the peers have one stream, with each accepted event in its place, no refused one, and
    /// none twice. Returns that stream.
    fn check(&self, peers: &[&Peer]) -> Vec<Value> {
        let end = peers[0].publish(b"end").ok()["position"].as_u64().unwrap() as usize;
        let stream = Vec::from_iter(peers[0].events(0).take(end));
        for peer in peers {
            assert!(peer.events(0).take(end).eq(stream.iter().cloned()), "{}", peer.contact);
        }
        assert!(stream.iter().zip(1..).all(|(event, position)| event["position"] == position));
        let mut delivered = BTreeMap::from_iter(stream.iter().map(|it| (payload(it), it)));
        assert_eq!(delivered.len(), end);
        for (payload, answer) in &*self.answers.lock().unwrap() {
            let place = delivered.remove(payload).map(|it| [&it["id"], &it["position"]]);
            match answer["status"].as_u64().unwrap() {
                200 => assert_eq!(place, Some([&answer["id"], &answer["position"]])),
                504 => {}
                _ => assert_eq!(place, None, "{answer}"),
            }
        }
        assert_eq!(Vec::from_iter(delivered.into_keys()), [b"end"]);
        stream
    }
}

#[test]
#[ignore = "needs the next version's build"]
fn a_world_is_updated_under_load_and_every_old_peer_is_told() {
    let (world, load) = (World::new(), Load::default());
    let a = world.found("a");
    let [b, c, d, stays, mut away] = world.join_all(["b", "c", "d", "stays", "away"], &a);
    load.during(&[&a, &b, &c, &d, &stays], &[], || {
        away.process.signal("TERM");
        away.process.wait();
    });

    let a = load.during(&[&b, &c, &d, &stays], &[], || update(&world, "a", a, "TERM", &b));
    let b = load.during(&[&a, &c, &d, &stays], &[], || update(&world, "b", b, "KILL", &a));
    let c = load.during(&[&a, &b, &d, &stays], &[], || update(&world, "c", c, "KILL", &a));
    let status = wait_for(&stays, "updated_voters", 3);
    assert_eq!(json!([status["state"], status["protocol_version"]]), json!(["live", 1]));
    let d = load.during(&[&a, &b, &c], &[&stays], || {
        let d = update(&world, "d", d, "KILL", &a);
        let switched = wait_for(&a, "protocol_version", 2)["round"].as_u64().unwrap();
        let is_past = |peer: &&Peer| peer.status()["round"].as_u64() > Some(switched + 128);
        eventually("all write the new wire", || [&a, &b, &c, &d].iter().all(is_past).then_some(()));
        d
    });
    assert_eq!(a.status()["council"]["seats"], 4);

    // The member that stayed has the proof, and all that came before the change.
    let status = wait_for(&stays, "cause", "world_updated");
    let (before, last) = (Vec::from_iter(stays.events(0)), &status["position"]);
    assert_eq!(json!([status["state"], before.len()]), json!(["too_old", last]));
    stays.get(&format!("/v1/events?after={last}")).is_error(409, "too_old", "update the program");
    world.fails("tail --data stays --after 0", "update the program");

    // The one that comes back and the one that is new can read nothing but the answer that tells them.
    let join = format!("--join {}", a.contact);
    let (away, newcomer) = (world.start("away", &join), world.start("newcomer", &join));
    for peer in [&away, &newcomer] {
        let status = wait_for(peer, "cause", "world_said_to_be_updated");
        assert!(
            status["state"] == "too_old" && status["totals"]["dropped_malformed"] != 0,
            "{status}"
        );
    }
    for peer in [&stays, &away, &newcomer] {
        peer.publish(b"refused").is_error(409, "too_old", "update the program");
    }
    world.fails("status --data away --wait 60", "too_old");

    // Each goes on where it was once it is updated, and replays both versions' rounds.
    let [stays, away, newcomer] = load.during(&[&a, &b, &c, &d], &[], || {
        [("stays", stays), ("away", away), ("newcomer", newcomer)]
            .map(|(name, old)| update(&world, name, old, "KILL", &a))
    });
    assert!([&stays, &away, &newcomer].iter().all(|peer| load.publish(peer)));
    let stream = load.check(&[&a, &b, &c, &d, &stays, &away]);
    // A newcomer to a long history starts at a checkpoint.
    let first = newcomer.status()["retained_after"].as_u64().unwrap();
    let rest = &stream[first as usize..];
    assert!(newcomer.events(first).take(rest.len()).eq(rest.iter().cloned()));
    assert!(stream.starts_with(&before) && !before.is_empty() && stream.len() > before.len());
    println!("{} events before the change, and {} in all", before.len(), stream.len());
}

#[test]
#[ignore = "needs the next version's build"]
fn two_friends_update_in_turn_and_the_old_program_then_leaves_their_data_alone() {
    let (world, load) = (World::new(), Load::default());
    let a = world.found("a");
    let b = world.join("b", &a);
    let a = load.during(&[&b], &[], || update(&world, "a", a, "TERM", &b));
    assert_eq!(wait_for(&b, "updated_voters", 1)["protocol_version"], 1);
    let b = load.during(&[], &[&a], || update(&world, "b", b, "KILL", &a));
    let a = a.live();
    load.during(&[&a, &b], &[], || [&a, &b].map(|peer| wait_for(peer, "protocol_version", 2)));
    load.check(&[&a, &b]);

    let listen = format!("--listen {}", b.listen());
    drop(b);
    world.fails(&format!("run --world world --data b --api 127.0.0.1:0 {listen}"), "newer version");
    start_next(&world, "b", &listen).live().publish(b"still here").ok();
}
