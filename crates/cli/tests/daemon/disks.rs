//! Folders that are emptied, copied, restored or used twice, and the keys that outlast them.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};

use crate::cursors::commit_to;
use crate::harness::{Answer, PATIENCE, Peer, World, eventually, payload, payloads};
use crate::openapi;

const FAST: &str = "--round-ms 20 --publisher-bytes-per-s 8000000 --capacity-bytes-per-s 8000000";

impl World {
    /// Runs a shell command in the world's folder.
    fn shell(&self, line: &str) {
        let status = Command::new("sh").args(["-c", line]).current_dir(self.path("")).status();
        assert!(status.unwrap().success(), "{line}");
    }

    /// Starts a peer again at the address that it had.
    fn restart(&self, name: &str, flags: &str) -> Peer {
        let addresses = fs::read(self.path(name).join("addresses.json")).unwrap();
        let addresses: Value = serde_json::from_slice(&addresses).unwrap();
        let listen = addresses["contact"].as_str().unwrap().split_once('@').unwrap().1;
        self.start(name, &format!("--listen {listen} {flags}"))
    }
}

impl Peer {
    /// Publishes the key as the payload too.
    fn keyed(&self, key: &str) -> Answer {
        self.call("POST /v1/events", &[("idempotency-key", key)], key.as_bytes())
    }

    fn fate(&self, key: &str) -> Value {
        self.get(&format!("/v1/keys/{key}")).ok()
    }

    fn holds_as_a_copy(&self) {
        eventually("it says what to do", || {
            let status = self.status();
            assert!(status["is_copy"] == true && status["state"] != "live", "{status}");
            status["reason"].as_str().unwrap().contains("--trust-folder").then_some(())
        });
    }
}

fn delivered(receipt: &Value) -> Value {
    json!({ "fate": "delivered", "id": receipt["id"], "position": receipt["position"], "place": receipt["place"] })
}

#[test]
fn a_key_is_looked_up_by_the_api_and_by_the_command() {
    let world = World::new();
    let peer = world.found("a");
    let receipt = peer.keyed("a/b?%").ok();
    assert_eq!(peer.fate("a%2Fb%3F%25"), delivered(&receipt));
    assert!(world.succeeds("lookup a/b?% --data a").starts_with("delivered at position 1 as"));
    assert_eq!(world.succeeds("lookup other --data a --json").trim(), r#"{"fate":"never"}"#);
    peer.get(&format!("/v1/keys/{}", "k".repeat(129))).is_error(400, "bad_request", "128");
    assert_eq!(peer.get("/v1/keys/k?after=soon").status, 400);
    assert_eq!(peer.status()["position"], 1);
}

#[test]
fn a_key_is_pending_while_the_world_cannot_agree_and_after_a_restart() {
    let world = World::new();
    let a = world.start("a", "--found --publish-timeout-ms 500").live();
    let b = world.join("b", &a);
    // The newcomer sits from the term after next, and from then on the founder cannot go on alone.
    eventually("both sit", || (a.status()["council"]["seats"] == 2).then_some(()));
    b.process.signal("STOP");
    assert_eq!(a.keyed("bid").status, 504);
    assert_eq!([a.fate("bid"), a.fate("other")].map(|it| it["fate"].clone()), ["pending", "never"]);
    drop(a);
    let a = world.restart("a", "");
    assert_eq!((a.fate("bid")["fate"].as_str(), a.keyed("bid").status), (Some("pending"), 504));
    b.process.signal("CONT");
    let a = a.live();
    let receipt = a.keyed("bid").ok();
    assert_eq!((a.fate("bid"), &receipt["position"]), (delivered(&receipt), &json!(1)));
}

#[test]
fn keys_outlast_the_log_in_a_world_too_long_to_replay() {
    let world = World::with(FAST);
    let a = world.found("a");
    let [_b, c] = world.join_all(["b", "c"], &a);
    let keys = ["first", "second", "third"];
    let receipts = keys.map(|key| {
        let receipt = c.keyed(key).ok();
        a.publish_all(&payloads(160, 16 * 1024));
        let round = a.status()["round"].as_u64().unwrap();
        eventually("a checkpoint", || {
            (a.status()["round"].as_u64() > Some(round + 64)).then_some(())
        });
        receipt
    });
    drop(c);
    world.shell("rm -r c/log");
    let c = world.restart("c", &format!("--join {}", a.contact)).live();
    for (key, receipt) in keys.into_iter().zip(receipts) {
        assert_eq!((c.fate(key), c.keyed(key).ok()), (delivered(&receipt), receipt));
    }
    assert_eq!(c.keyed("new").ok()["position"], 3 * 161 + 1);
}

#[test]
fn a_lone_host_notices_each_way_of_restoring_a_backup_and_goes_on_when_told_to() {
    for restore in [
        "rm -r a && cp -a backup a",
        "rm -r a/log && cp -a backup/log a/log",
        // As when a file system goes back to a snapshot, even the stamp's file is as it was.
        "cp backup/log/* a/log && cp backup/stamp a/stamp",
    ] {
        let (world, flags) = (World::new(), "--counter-file counter");
        let host = world.start("a", &format!("--found {flags}")).live();
        host.publish(b"kept").ok();
        host.process.signal("STOP");
        world.shell("sleep 0.2; cp -a a backup");
        host.process.signal("CONT");
        host.publish(b"lost").ok();
        drop(host);
        world.shell(restore);
        // The second start has only the log's word for it.
        (0..2).for_each(|_| world.start("a", flags).holds_as_a_copy());
        let host = world.start("a", "--trust-folder").live();
        assert_eq!(host.publish(b"next").ok()["position"], 2, "{restore}");
        drop(host);
        assert_eq!(world.start("a", "").live().status()["is_copy"], false);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_file_system_that_goes_back_with_no_reboot_is_noticed_without_a_counter_file() {
    let world = World::new();
    let host = world.found("a");
    host.publish(b"kept").ok();
    host.process.signal("STOP");
    world.shell("sleep 0.2; cp -a a backup");
    host.process.signal("CONT");
    host.publish(b"lost").ok();
    drop(host);
    world.shell("cp backup/log/* a/log && cp backup/stamp a/stamp");
    world.start("a", "").holds_as_a_copy();
}

#[cfg(target_os = "linux")]
#[test]
fn three_of_four_go_on_after_all_were_killed() {
    let world = World::with("--round-ms 50");
    let a = world.found("a");
    let others = world.join_all(["b", "c", "d"], &a).map(Peer::seated);
    eventually("all sit", || (a.status()["council"]["seats"] == 4).then_some(()));
    drop((a, others));
    let [a, _b, _c] = ["a", "b", "c"].map(|name| world.restart(name, "")).map(Peer::live);
    a.publish(b"on we go").ok();
}

#[test]
fn neither_a_kill_nor_a_new_name_nor_new_permissions_make_a_folder_a_copy() {
    let world = World::new();
    world.start("a", "--found --counter-file counter").live().publish(b"first").ok();
    for _ in 0..10 {
        assert_eq!(world.start("a", "--counter-file counter").status()["is_copy"], false);
    }
    world.shell("mv a b && chmod -R g+r b && touch b/*");
    assert_eq!(world.start("b", "").live().publish(b"second").ok()["position"], 2);
}

#[test]
fn a_restored_backup_loses_no_accepted_event_even_where_no_rollback_is_borne() {
    let world = World::with("--round-ms 50 --rollbacks 0");
    let a = world.found("a");
    let [b, c] = world.join_all(["b", "c"], &a);
    eventually("all sit", || (c.status()["council"]["seats"] == 3).then_some(()));
    drop(c);
    b.process.signal("STOP");
    world.shell("sleep 0.2; cp -a b backup");
    b.process.signal("CONT");
    a.publish(b"accepted").ok();
    drop((a, b));
    world.shell("rm -r b && mv backup b");
    let [b, c] = ["b", "c"].map(|name| world.restart(name, ""));
    b.holds_as_a_copy();
    let _a = world.restart("a", "");
    let [b, _c] = [b, c].map(Peer::live);
    assert_eq!(payload(&b.events(0).next().unwrap()), b"accepted");
    assert_eq!(b.status()["is_copy"], false);
}

#[test]
fn the_owner_recovers_a_world_from_a_copy_of_one_folder_with_or_without_its_vote_key() {
    for copy in ["cp -a b copy", "cp -a b copy && rm copy/vote-key"] {
        let world = World::new();
        let a = world.found("a");
        let b = world.join("b", &a);
        b.publish(b"kept").ok();
        drop((a, b));
        world.shell(copy);
        let peer = world.start("copy", "");
        peer.holds_as_a_copy();
        world.run("world recover --world world --data copy", b"recover\n").unwrap();
        assert_eq!(peer.live().publish(b"next").ok()["position"], 2, "{copy}");
    }
}

#[test]
fn a_lone_hosts_backup_with_no_vote_key_names_the_recovery_that_it_needs() {
    let world = World::new();
    world.found("a").publish(b"kept").ok();
    world.shell("cp -a a copy && rm copy/vote-key");
    let peer = world.start("copy", "");
    eventually("it says what to do", || {
        let reason = peer.status()["reason"].to_string();
        (reason.contains("world recover") && !reason.contains("trust")).then_some(())
    });
    world.run("world recover --world world --data copy", b"recover\n").unwrap();
    assert_eq!(peer.live().publish(b"next").ok()["position"], 2);
}

#[test]
fn a_peer_that_has_lost_its_log_comes_back_with_its_first_command_after_that_contact_has_gone() {
    let world = World::new();
    let mut a = world.found("a");
    let [b, c, d] = ["b", "c", "d"].map(|name| world.join(name, &a));
    a.process.signal("TERM");
    a.process.wait();
    eventually("it notes those who stay", || {
        let note = fs::read_to_string(world.path("b/way-back")).ok()?;
        let noted = [&a, &c, &d].map(|it| note.contains(it.contact.split_once('@').unwrap().0));
        (noted == [false, true, true]).then_some(())
    });
    b.publish(b"first").ok();
    let mut b = b;
    b.process.signal("TERM");
    b.process.wait();
    world.shell("rm -r b/log");
    assert_eq!(world.join("b", &a).publish(b"second").ok()["position"], 2);
}

#[test]
fn a_world_is_founded_once() {
    let world = World::new();
    let found = |file, data| {
        format!("run --world {file} --data {data} --listen 127.0.0.1:0 --api 127.0.0.1:0 --found")
    };
    world.shell("cp world early");
    let founder = world.found("a");
    world.shell("cp world shared");
    world.fails(&found("world", "b"), "already founded");
    world.fails(&found("shared", "b"), "pass --join");
    let friend = world.join("b", &founder);
    founder.publish(b"first").ok();
    eventually("it notes its friend", || world.path("a/way-back").exists().then_some(()));
    friend.process.signal("STOP");
    // A copy from before the founding cannot know, and warns.
    let stray = world.start_with("c", world.command(&found("early", "c")));
    assert!(fs::read_to_string(&stray.log).unwrap().contains("starting a new history"));
    // The founder may keep its flag. Without its log it waits for its friend, or is refused if it knows none.
    drop(founder);
    drop(world.start("a", "--found"));
    world.shell("rm -r a/log");
    for _ in 0..2 {
        let founder = world.start("a", "--found");
        std::thread::sleep(std::time::Duration::from_secs(5));
        let status = founder.status();
        assert!(status["state"] == "joining" && status["position"] == 0, "{status}");
        assert_eq!(founder.publish(b"second").status, 503);
    }
    world.shell("rm a/way-back");
    (0..2).for_each(|_| world.fails(&found("world", "a"), "already founded"));
}

#[test]
fn server_sent_events_do_not_resume_among_a_restored_backups_other_events() {
    let world = World::new();
    let field = |peer: &Peer, id: &str, name: &str| {
        let headers = [("accept", "text/event-stream"), ("last-event-id", id)];
        peer.lines("after=0", &headers)
            .find_map(|it| Some(it.strip_prefix(name)?.to_owned()))
            .unwrap()
    };
    world.found("a").publish(b"kept").ok();
    world.shell("cp -a a backup");
    let host = world.start("a", "").live();
    host.publish(b"sold the island").ok();
    let kept = field(&host, "0", "id: ");
    let lost = field(&host, &kept, "id: ");
    drop(host);
    world.shell("rm -r a && mv backup a");
    let host = world.start("a", "--trust-folder").live();
    host.publish(b"kept the island").ok();
    host.publish(b"built on the island").ok();
    assert!(field(&host, &kept, "id: ").starts_with("2@0:"));
    assert!(field(&host, &lost, "data: ").contains("given_up"));
    let tail =
        |id: &str| format!("tail --data a -n 1 --after {}", id.replace("@0:", " --checksum "));
    assert!(world.succeeds(&tail(&kept)).contains("kept the island"));
    world.fails(&tail(&lost), "cannot vouch");
}

#[test]
fn tail_shows_the_last_events_of_a_trusted_folder_that_nobody_has_read() {
    let world = World::new();
    world.found("a").publish(b"before").ok();
    let host = world.start("a", "--trust-folder").live();
    (2..=12).for_each(|position| _ = host.publish(format!("event {position}").as_bytes()).ok());
    assert!(world.succeeds("tail --data a -n 1").trim_end().ends_with("event 3"));
}

#[test]
fn a_trusted_folder_asks_for_checksums_and_gives_one_with_a_snapshot() {
    let world = World::new();
    world.found("a").publish(b"before").ok();
    let host = world.start("a", "--trust-folder").live();
    host.publish(b"moved").ok();
    let checksum = &host.events(0).next().unwrap()["checksum"];
    host.call(&format!("PUT /v1/snapshots/1?checksum={checksum}"), &[], b"state").ok();
    let snapshot = host.get("/v1/snapshot");
    host.get("/v1/events?after=1").is_error(409, "checksum_needed", "position 1 needs a checksum");
    let checksum = snapshot.headers["murmuration-checksum"].to_str().unwrap();
    let printed = world.succeeds(&format!("tail --data a --after 1 --checksum {checksum} -n 1"));
    assert!(printed.trim_end().ends_with("moved"));
}

#[test]
fn a_place_just_before_a_trusted_log_is_served_or_else_refused_on_every_route() {
    let world = World::with(FAST);
    let host = world.start("a", "--found --retention-mib 1").live();
    let (mut stream, mut events) = (host.events(0), BTreeMap::new());
    eventually("the oldest events are dropped", || {
        host.publish_all(&payloads(16, 16 * 1024));
        events.extend(stream.by_ref().take(16).map(|it| (it["position"].as_u64().unwrap(), it)));
        (host.status()["retained_after"] != 0).then_some(())
    });
    drop(host);
    let host = world.start("a", "--trust-folder").live();
    let edge = host.status()["retained_after"].as_u64().unwrap();
    let checksum = &events[&edge]["checksum"];
    commit(&host, &json!({ "position": edge, "history": 0, "checksum": checksum }));
    assert_eq!(first_at_cursor(&host), events[&(edge + 1)]);
    let other = format!("after={edge}&checksum={}", checksum.as_u64().unwrap() ^ 2);
    assert_eq!(host.items(&other).next().unwrap()["reason"], "given_up");

    // The checkpoint that begins the log has that checksum too. A place with none is refused.
    drop(host);
    world.shell("rm a/log-edge");
    let host = world.start("a", "").live();
    assert_eq!(first_at_cursor(&host), events[&(edge + 1)]);
    assert_eq!(host.items(&other).next().unwrap()["reason"], "given_up");
    let (place, id) = (format!("after={edge}"), format!("{edge}@0"));
    for (path, headers) in [
        (format!("events?{place}"), &[][..]),
        ("events".into(), &[("accept", "text/event-stream"), ("last-event-id", &id)]),
        (format!("socket?{place}"), &[]),
    ] {
        let answer = host.call(&format!("GET /v1/{path}"), headers, b"");
        answer.is_error(409, "checksum_needed", "can compare");
    }
}

/// A recovery may have put another event at that position, and then the reader's checksum is true.
#[test]
fn a_checksum_is_not_refused_before_the_peer_has_heard_of_its_history() {
    let world = World::new();
    let host = world.found("a");
    (0..2).for_each(|_| _ = host.publish(b"sold the island").ok());
    let first = |query| openapi::parse("Item", &host.lines(query, &[]).next().unwrap());
    assert_eq!(first("after=1&checksum=1")["reason"], "given_up");
    assert_eq!(first("after=1&checksum=1&history=1")["type"], "heartbeat");
}

#[test]
fn a_stream_outlasts_a_log_that_cannot_be_read_for_a_moment() {
    let world = World::with(FAST);
    let host = world.found("a");
    host.publish_all(&payloads(96, 16 * 1024));
    eventually("the segment is closed", || world.path("a/log/0000000002.seg").metadata().ok());
    let [segment, away] = ["a/log/0000000001.seg", "away"].map(|it| world.path(it));
    fs::rename(&segment, &away).unwrap();
    let mut items = host.items("after=0");
    std::thread::sleep(Duration::from_millis(300));
    fs::rename(&away, &segment).unwrap();
    let first = items.next().unwrap();
    assert_eq!(first["position"], 1, "{first}");
}

/// The guest hears of the trusted start only once the streams are open.
#[test]
fn a_stream_that_is_refused_after_it_has_opened_says_why_on_every_route() {
    let world = World::new();
    world.found("a").publish(b"before").ok();
    let host = world.start("a", "--trust-folder").live();
    (0..2).for_each(|_| _ = host.publish(b"moved").ok());
    host.process.signal("STOP");
    let guest = world.start("guest", &format!("--join {}", host.contact));
    let lines = guest.lines("after=2", &[]);
    let sent = guest.lines("after=2", &[("accept", "text/event-stream")]);
    let connection = TcpStream::connect(&guest.api).unwrap();
    connection.set_read_timeout(Some(PATIENCE)).unwrap();
    let url = format!("ws://{}/v1/socket?after=2&access_token={}", guest.api, guest.token);
    let (mut socket, _) = tungstenite::client(url, connection).unwrap();
    host.process.signal("CONT");
    let messages = std::iter::repeat_with(|| socket.read())
        .filter(|it| !matches!(it, Err(tungstenite::Error::Io(it)) if it.kind() == ErrorKind::Interrupted))
        .map_while(|it| Some(it.ok().filter(|it| it.is_text())?.to_string()));
    let data = sent.filter_map(|it| Some(it.strip_prefix("data: ")?.to_owned()));
    for last in [lines.last(), data.last(), messages.last()] {
        let last = openapi::parse("Item", &last.expect("it ended without a word"));
        assert_eq!([&last["type"], &last["error"]], ["refusal", "checksum_needed"]);
    }
}

fn commit(peer: &Peer, place: &serde_json::Value) -> serde_json::Value {
    commit_to(peer, "reader", place).ok()
}

fn position_after_a_refused_commit_of_0(peer: &Peer) -> serde_json::Value {
    let answer = commit_to(peer, "reader", &serde_json::json!({ "position": 0, "history": 0 }));
    answer.is_error(409, "checksum_needed", "delete the cursor");
    peer.get("/v1/cursors/reader").ok()["position"].clone()
}

fn first_at_cursor(peer: &Peer) -> serde_json::Value {
    peer.items("cursor=reader").find(|it| it["type"] != "heartbeat").unwrap()
}

#[test]
fn a_cursor_of_another_world_skips_no_event() {
    let world = World::new();
    let host = world.found("a");
    host.publish(b"old").ok();
    commit(&host, &serde_json::json!({ "position": 1 }));
    drop(host);
    world.shell("rm -r a/log world world.owner-key");
    world.succeeds("world new --friends --out world --round-ms 50");
    let host = world.found("a");
    host.publish(b"first").ok();
    host.publish(b"second").ok();
    assert_eq!(first_at_cursor(&host)["position"], 1);
}

/// The log alone goes back, so the cursor is newer than it.
#[test]
fn a_cursor_whose_checksum_is_refused_goes_back_when_its_reader_starts_over() {
    let world = World::new();
    world.found("a").publish(b"kept").ok();
    world.shell("cp -a a/log backup");
    let host = world.start("a", "").live();
    host.publish(b"sold the island").ok();
    commit(&host, &host.events(1).next().unwrap());
    drop(host);
    world.shell("rm -r a/log && mv backup a/log");
    let host = world.start("a", "--trust-folder").live();
    host.publish(b"kept the island").ok();
    assert_eq!(first_at_cursor(&host)["reason"], "given_up");
    assert_eq!(commit(&host, &host.events(0).next().unwrap())["position"], 1);
    assert_eq!(first_at_cursor(&host)["position"], 2);
}

/// No event was given up, and the last commit is an old one that was held up on its way.
#[test]
fn a_delayed_commit_leaves_a_cursor_that_needs_a_checksum_where_it_is() {
    let world = World::new();
    let host = world.found("a");
    host.publish(b"sold the island").ok();
    commit(&host, &json!({ "position": 1, "history": 0 }));
    drop(host);
    let host = world.start("a", "--trust-folder").live();
    host.publish(b"bought a ship").ok();
    assert_eq!(position_after_a_refused_commit_of_0(&host), 1, "the cursor has gone back");
    host.get("/v1/events?cursor=reader").is_error(409, "checksum_needed", "can compare");
    assert_eq!(host.call("DELETE /v1/cursors/reader", &[], b"").status, 204);
    let generation = &host.get("/v1/cursors/reader").json()["generation"];
    assert_eq!(commit(&host, &json!({ "position": 0, "generation": generation }))["position"], 0);
}

/// The guest's world file is from before both foundings, so it starts without knowing which is its own.
#[test]
fn a_cursor_of_another_founding_skips_no_event_whatever_the_world_file_names() {
    let world = World::new();
    world.shell("cp world early");
    let way_to = |host: &Peer| {
        format!("--join {} --trust {}", host.contact, host.status()["checkpoint"].as_str().unwrap())
    };
    let guest_by = |way: &str| {
        world.shell("cp early world");
        world.start("guest", way)
    };
    let host = world.found("a");
    host.publish(b"old").ok();
    let way = way_to(&host);
    let guest = guest_by(&way).live();
    guest.events(0).next().unwrap();
    commit(&guest, &json!({ "position": 1 }));
    drop(guest);

    // In the same founding the cursor stays.
    world.shell("rm -r guest/log");
    host.process.signal("STOP");
    let guest = guest_by(&way);
    let before_joining = guest.get("/v1/cursors/reader").status;
    host.process.signal("CONT");
    eventually("it has the cursor", || {
        (guest.get("/v1/cursors/reader").status == 200).then_some(())
    });
    drop((host, guest));

    world.shell("rm -r guest/log");
    let host = world.found("b");
    host.publish(b"first").ok();
    host.publish(b"second").ok();
    assert_eq!(first_at_cursor(&guest_by(&way_to(&host)).live())["position"], 1);
    assert_eq!(before_joining, 503);
}

/// The stamp goes back with the log, as in a snapshot of the file system, so only the watermark notices.
#[cfg(target_os = "linux")]
#[test]
fn a_log_that_was_given_up_by_trusting_an_older_one_does_not_pass_for_that_one() {
    let world = World::new();
    world.found("a").publish(b"kept").ok();
    world.shell("cp -a a/log older && ln a/stamp stamp");
    world.start("a", "").live().publish_all(&payloads(8, 16 * 1024));
    world.shell("mv a/log given-up && mv older a/log && mv stamp a/stamp");
    assert_eq!(world.start("a", "--trust-folder").live().publish(b"accepted").ok()["position"], 2);
    world.succeeds("log verify --data a");
    world.shell("cp given-up/* a/log");
    assert!(world.run("log verify --data a", b"").is_err());
}

/// Kills a peer and takes its watermark, as a reboot does.
#[cfg(target_os = "linux")]
fn reboot(peer: Peer) {
    let files = std::fs::read_dir(format!("/proc/{}/fd", peer.process.0.id())).unwrap();
    let mut files = files.filter_map(|it| it.ok()?.path().read_link().ok());
    let watermark = files.find(|it| it.to_string_lossy().starts_with("/dev/shm/murmuration-"));
    drop(peer);
    std::fs::remove_file(watermark.unwrap()).unwrap();
}

/// Nothing shows the first restore, so both runs have one lineage.
#[cfg(target_os = "linux")]
#[test]
fn a_longer_log_of_another_run_from_the_same_snapshot_is_known_for_a_copy() {
    let world = World::new();
    world.found("a").publish(b"kept").ok();
    world.shell("cp -a a/log older && ln a/stamp stamp");
    let host = world.start("a", "").live();
    host.publish_all(&payloads(8, 16 * 1024));
    reboot(host);
    world.shell("mv a/log given-up && mv older a/log && mv stamp a/stamp");
    assert_eq!(world.start("a", "").live().publish(b"accepted").ok()["position"], 2);
    reboot(world.start("a", "").live());
    world.shell("cp given-up/* a/log");
    world.start("a", "").holds_as_a_copy();
}

/// The stamp and the vote key go back with the log.
#[cfg(target_os = "linux")]
#[test]
fn a_log_that_goes_back_after_a_polite_stop_is_known_for_a_copy() {
    for has_company in [false, true] {
        let world = World::new();
        let mut a = world.found("a");
        crate::owner::accepted(&a, b"kept");
        a.process.signal("STOP");
        world.shell("cp -a a/log older && cp -a a/vote-key a/stamp . && ln a/stamp same");
        a.process.signal("CONT");
        let b = has_company.then(|| world.join("b", &a));
        crate::owner::accepted(&a, b"accepted");
        a.process.signal("TERM");
        a.process.wait();
        if let Some(b) = b {
            // Runs that cast no vote must not erase the count.
            for signal in ["TERM", "KILL"] {
                let mut a = world.start("a", &format!("--follow-only --join {}", b.contact)).live();
                a.process.signal(signal);
                a.process.wait();
            }
        }
        world.shell("rm -r a/log && mv older a/log && mv vote-key a");
        world.shell("cat stamp > same && rm a/stamp && ln same a/stamp");
        assert_eq!(world.start("a", "").status()["is_copy"], true);
    }
}

#[test]
fn a_log_whose_only_segment_is_empty_or_gone_fails_its_check() {
    let world = World::new();
    world.found("a").publish(b"accepted").ok();
    for damage in ["for file in a/log/*; do : > $file; done", "rm a/log/*"] {
        world.shell(damage);
        world.fails("log verify --data a", "more had been synced");
    }
}

/// Either setting has systemd empty `/dev/shm` of the service's files when it stops.
#[test]
fn the_shipped_unit_has_no_setting_that_removes_the_watermark() {
    let unit = include_str!("../../../../deploy/murmuration.service");
    let sets = |name| unit.lines().any(|line| line.split_once('=').is_some_and(|it| it.0 == name));
    assert_eq!(["User", "DynamicUser", "RemoveIPC"].map(sets), [true, false, false]);
}
