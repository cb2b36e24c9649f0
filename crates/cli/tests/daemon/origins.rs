//! Where a daemon's game begins after a restart, when it answers again, and where a rescue begins.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Answer, Peer, World, eventually};
use crate::rules::MARKET;

const FLAGS: &str = "--api 127.0.0.1:0 --listen 127.0.0.1:0 --no-port-mapping --search-lan false";

impl World {
    /// A host or a guest.
    pub fn friend(&self, name: &str, words: &str) -> Peer {
        let mut command = self.command(&format!("{words} --data {name} {FLAGS}"));
        command.stdout(std::process::Stdio::null());
        self.start_with(name, command)
    }

    pub fn guest(&self, name: &str, of: &str) -> Peer {
        let ticket = self.succeeds(&format!("status --data {of} --ticket"));
        self.friend(name, &format!("join {ticket}"))
    }

    /// The market, in which a move counts for so many turns.
    fn build_market(&self, name: &str, turns: u32) {
        let count = format!("count() {{ this.turns += {turns}; }}");
        self.build(name, &MARKET.replace("count() { this.turns += 1; }", &count));
    }

    fn lose_module(&self, peer: &str, name: &str) {
        let hash = blake3::hash(&fs::read(self.path(&format!("{name}.wasm"))).unwrap());
        fs::remove_file(self.path(&format!("{peer}/modules/{hash}.wasm"))).unwrap();
    }
}

impl Peer {
    fn count_up_to(&self, position: u64) {
        let moves = position - self.status()["position"].as_u64().unwrap();
        self.publish_all(&vec![br#"["count"]"#.to_vec(); moves as usize]);
    }

    fn has_sealed(&self, position: u64) {
        eventually("the snapshot is agreed", || {
            (self.status()["sealed_snapshot"]["position"] == position).then_some(())
        });
    }

    fn lacks_rules(self) -> Self {
        eventually("it is stuck", || (self.status()["game"]["state"] == "rules").then_some(()));
        self
    }

    fn turns(&self) -> Value {
        self.state("path=turns").ok()["value"].take()
    }
}

#[test]
fn a_rescue_at_a_daemon_keeps_every_move_that_its_newest_snapshot_covers() {
    let world = World::with_market("--friends");
    let host = world.found("host").playing();
    host.count_up_to(1500);
    host.has_sealed(1500);
    drop(host);
    world.lose_module("host", "market");
    fs::remove_file(world.path("world.wasm")).unwrap();

    let host = world.found("host").lacks_rules();
    world.build_market("dearer", 2);
    world.succeeds("game activate dearer.wasm --data host --rescue");
    assert_eq!(host.playing().turns(), 1500);
}

#[test]
fn a_call_that_is_open_across_a_rescue_gets_the_outcome_of_the_try_that_counts() {
    let world = World::new();
    world.build("endless", &MARKET.replace("i < 90000", "true"));
    world.build("light", &MARKET.replace("i < 90000", "false"));
    let host =
        world.friend("host", "host --game endless.wasm --round-ms 50 --voters host").playing();
    let guest = world.guest("guest", "host").playing();
    host.count_up_to(500);
    host.has_sealed(500);
    drop(host);
    ["host", "guest"].into_iter().for_each(|it| world.lose_module(it, "endless"));
    fs::remove_file(world.path("endless.wasm")).unwrap();
    let _host = world.friend("host", "host").lacks_rules();
    let guest = guest.live().playing();

    // Endless moves keep the call's own short of steps until the rescue.
    let drain = || guest.publish_all(&vec![br#"["toil"]"#.to_vec(); 4]);
    drain();
    let answer = std::thread::scope(|scope| {
        let call = scope.spawn(|| {
            let call =
                || guest.call("POST /v1/moves", &[("idempotency-key", "it")], br#"["toil"]"#);
            let is_final = |it: &Value| it["error"].is_null() || it["cause"] == "lost";
            eventually("it has an answer", || Some(call().json()).filter(is_final))
        });
        eventually("it is in the order", || {
            (guest.get("/v1/keys/it").json()["fate"] == "delivered").then_some(())
        });
        let rescue =
            scope.spawn(|| world.succeeds("game activate light.wasm --data host --rescue"));
        while !rescue.is_finished() {
            drain();
            std::thread::sleep(std::time::Duration::from_millis(300));
        }
        call.join().unwrap()
    });
    assert!(answer["ok"].is_boolean(), "{answer}");
}

/// The folder of a release that stored no outcomes is like that.
#[test]
fn a_repeated_move_from_before_the_newest_snapshot_gets_its_outcome_although_none_was_stored() {
    let world = World::with_market("--friends");
    let host = world.found("host").playing();
    let turn = host.play_as("first", json!(["claim", 1]));
    host.count_up_to(500);
    host.has_sealed(500);
    drop(host);
    fs::remove_file(world.path("host/outcomes")).unwrap();

    let host = world.found("host");
    let repeat = || host.call("POST /v1/moves", &[("idempotency-key", "first")], br#"["claim",1]"#);
    let is_final = |it: &Answer| it.status == 200 || it.json()["cause"] == "lost";
    assert_eq!(eventually("it can tell", || Some(repeat()).filter(is_final)).ok(), turn);
}

#[test]
fn a_rescue_never_begins_at_nothing_while_the_world_has_an_agreed_snapshot() {
    let world = World::with_market("--friends");
    let host = world.found("host").playing();
    host.count_up_to(500);
    host.has_sealed(500);
    drop(host);
    world.lose_module("host", "market");
    fs::remove_file(world.path("world.wasm")).unwrap();
    fs::remove_dir_all(world.path("host/snapshots")).unwrap();

    let host = world.found("host").lacks_rules();
    world.build_market("dearer", 2);
    world.fails("game activate dearer.wasm --data host --rescue", "snapshot at position 500");
    world.succeeds("game activate market.wasm --data host");
    assert_eq!(host.playing().turns(), 500);
}

#[test]
fn a_server_with_no_game_activates_a_stored_game_from_the_snapshot_that_its_players_hold() {
    assert!((0..8).any(|_| activates_once_a_holder_is_back()), "the server always had a copy");
}

/// Returns false if the server has fetched a copy before its players went, and has rightly begun from that.
fn activates_once_a_holder_is_back() -> bool {
    let world = World::new();
    world.build("market", MARKET);
    let server = world.friend("server", "host --round-ms 50 --voters host --no-game").live();
    let players = ["ann", "bob"].map(|it| world.guest(it, "server").live());
    let place = players[0].publish(br#"["count"]"#).ok()["place"].take();
    // Native rules of version 0 have counted that move as a hundred turns, and have no timers, players or accounts.
    let state = br#"{"land": {}, "turns": 100, "bids": null}"#;
    let snapshot = [&b"murmuration game 1\n\x01\x01\0\0\0\0\0"[..], state].concat();
    for player in &players {
        player.events(0).next();
        player.call(&format!("PUT /v1/snapshots/{}", place.as_str().unwrap()), &[], &snapshot).ok();
    }
    server.has_sealed(1);
    drop(players);

    for flag in ["", "--rescue"] {
        let words = format!("game activate market.wasm --data server {flag}");
        if world.run(&words, b"").is_ok() {
            assert_eq!(server.playing().turns(), 100);
            return false;
        }
        world.fails(&words, "snapshot at position 1,");
    }
    let ann = world.guest("ann", "server").live();
    eventually("the holder is in reach", || {
        world.run("game activate market.wasm --data server", b"").ok()
    });
    assert_eq!([server.playing().turns(), ann.playing().turns()], [100, 100]);
    true
}

#[test]
fn a_game_does_not_wait_for_a_module_that_a_later_one_has_replaced() {
    let world = World::new();
    [("first", 1), ("second", 2), ("third", 3)]
        .iter()
        .for_each(|it| world.build_market(it.0, it.1));
    let host = world.friend("host", "host --game first.wasm --round-ms 50 --voters host").playing();
    let guest = world.guest("guest", "host").playing();
    guest.play(json!(["count"]));
    drop(guest);
    for name in ["second", "third"] {
        world.succeeds(&format!("game activate {name}.wasm --data host"));
        host.play(json!(["count"]));
    }
    host.has_sealed(4);
    drop(host);
    world.lose_module("host", "second");

    // The host has a snapshot of the last module, and the guest can get that.
    let host = world.friend("host", "host").playing();
    let guest = world.guest("guest", "host").playing();
    assert_eq!([host.turns(), guest.turns()], [6, 6]);
}

#[test]
fn a_restarted_peer_reveals_its_bid_although_its_game_is_not_ready() {
    let world = World::with_market("--friends");
    let host = world.found("host").playing();
    let opened = host.play(json!(["auction"]))["position"].as_u64().unwrap();
    let bid = br#"{"name": "lot", "value": 70}"#;
    assert_eq!(host.call("POST /v1/commitments", &[], bid).status, 204);
    host.events(opened).next();
    let closed_ms = host.status()["time_ms"].as_u64().unwrap() + 10_000;
    drop(host);
    world.lose_module("host", "market");
    fs::remove_file(world.path("world.wasm")).unwrap();

    let host = world.found("host");
    eventually("it has closed", || {
        (host.status()["time_ms"].as_u64() > Some(closed_ms)).then_some(())
    });
    world.succeeds("game activate market.wasm --data host");
    assert_eq!(host.playing().state("path=bids").ok()["value"], json!([70]));
}

#[test]
fn after_a_restart_the_state_has_every_timer_that_it_had_and_news_from_now_on_has_no_old_move() {
    let world = World::with_market("--friends");
    let mut host = world.found("host").playing();
    world.build("fast", &MARKET.replace(r#"after(100, "tick")"#, r#"after(1, "tick")"#));
    world.succeeds("game activate fast.wasm --data host");
    host.count_up_to(400);
    host.play(json!(["tick"]));
    let mut turns = eventually("it has ticked", || host.turns().as_u64().filter(|it| *it > 3000));
    for plot in 0..2 {
        drop(host);
        host = world.start("host", "--found");
        if plot == 1 {
            let mut news = host.news("");
            host.play(json!(["claim", plot]));
            assert_eq!(news.find(|it| it["type"] == "move").unwrap()["value"], json!(["claim", 1]));
        }
        let before = std::mem::replace(&mut turns, host.turns().as_u64().unwrap());
        assert!(turns >= before, "{turns} after {before}");
    }
}

#[test]
fn a_daemon_with_an_old_or_empty_disk_answers_only_once_it_has_caught_up() {
    let world = World::new();
    world.build("market", MARKET);
    let host =
        world.friend("host", "host --game market.wasm --round-ms 50 --voters host").playing();
    let names = ["sound", "restored", "emptied"];
    let start = |name| world.friend(name, "join");
    drop(names.map(|it| world.guest(it, "host").playing()));
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-R")
            .args(["restored", "backup"].map(|it| world.path(it)))
            .status()
            .unwrap()
            .success()
    );
    drop(names.map(|it| start(it).playing()).map(|it| it.play(json!(["count"]))));
    fs::remove_dir_all(world.path("restored")).unwrap();
    fs::rename(world.path("backup"), world.path("restored")).unwrap();
    fs::remove_dir_all(world.path("emptied/log")).unwrap();

    host.process.signal("STOP");
    let [sound, restored, emptied] = names.map(start);
    assert!(sound.turns().as_u64() >= Some(1));
    for peer in [&restored, &emptied] {
        peer.get("/v1/state").is_error(503, "game_waits", "not ready");
    }
    host.process.signal("CONT");
    assert_eq!([restored.turns(), emptied.turns()], [3, 3]);
}

#[test]
fn so_does_one_that_is_restarted_while_it_replaces_a_lost_log() {
    let world = World::new();
    world.build("market", MARKET);
    let host =
        world.friend("host", "host --game market.wasm --round-ms 50 --voters host").playing();
    let [stale, guest] = ["stale", "guest"].map(|it| world.guest(it, "host").playing());
    stale.play(json!(["count"]));
    let ticket = world.succeeds("status --data stale --ticket");
    drop(stale);
    guest.play(json!(["count"]));
    assert_eq!(guest.turns(), 2);
    drop((guest, host));
    fs::remove_dir_all(world.path("guest/log")).unwrap();

    let _stale = world.friend("stale", "join");
    let guest = world.friend("guest", &format!("join {ticket}"));
    eventually("it has half of its log", || (guest.status()["position"] == 1).then_some(()));
    drop(guest);
    world.friend("guest", "join").get("/v1/state").is_error(503, "game_waits", "not ready");
}

#[test]
fn a_daemon_that_restarts_without_an_activated_module_fetches_it() {
    let world = World::new();
    world.build("market", MARKET);
    let host = world.friend("host", "host --round-ms 20 --voters host").live();
    let guest = world.guest("guest", "host").live();
    world.orders("game activate market.wasm --data host");
    assert_eq!(guest.playing().turns(), 0);
    fs::remove_dir_all(world.path("guest/modules")).unwrap();

    let mut guest = world.guest("guest", "host").live();
    host.play(json!(["count"]));
    let has_game = guest.sees_within(100, || guest.get("/v1/state").json()["error"] != "no_game");
    assert!(has_game, "it takes the world to have no game");

    // The same goes for one that had not run it yet, and so has no snapshot.
    for losses in [&["modules", "has-game"][..], &["modules", "has-game", "snapshots"]] {
        drop(guest.playing());
        for path in losses.iter().map(|it| world.path(&format!("guest/{it}"))) {
            fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap();
        }
        guest = world.guest("guest", "host").live().playing();
        assert_eq!(guest.turns(), 1);
    }
}

#[test]
fn a_refused_activation_leaves_a_voter_with_no_game() {
    let world = World::new();
    world.build("market", MARKET);
    let start = || world.friend("server", "host --round-ms 20 --voters host --no-game").live();
    let server = start();
    let mut players = ["ann", "bob"].map(|it| world.guest(it, "server").live());
    let store = |players: &[Peer; 2], position: u64| {
        crate::owner::accepted(&players[0], position.to_string().as_bytes());
        for player in players {
            let place = player.events(position - 1).next().unwrap()["place"].take();
            player.call(&format!("PUT /v1/snapshots/{}", place.as_str().unwrap()), &[], b"x").ok();
        }
    };
    store(&players, 1);
    server.has_sealed(1);
    assert!(world.run("game activate market.wasm --data server", b"").is_err());
    store(&players, 2);
    server.has_sealed(2);
    drop((server, players));
    assert!(!world.path("server/has-game").exists());

    let server = start();
    players = ["ann", "bob"].map(|it| world.guest(it, "server").live());
    store(&players, 3);
    let is_agreed = server.sees_within(400, || server.status()["sealed_snapshot"]["position"] == 3);
    assert!(is_agreed, "no snapshot is agreed any more");
}

#[test]
fn a_game_does_not_wait_for_a_lost_snapshot_if_its_peer_has_every_event() {
    let world = World::with_market("--friends");
    let host = world.found("host").playing();
    std::thread::scope(|scope| {
        for _ in 0..25 {
            scope.spawn(|| host.publish_all(&vec![b"0".to_vec(); 2100]));
        }
    });
    eventually("a snapshot is agreed far from the beginning", || {
        (host.status()["sealed_snapshot"]["position"].as_u64() > Some(50_000)).then_some(())
    });
    drop(host);
    for folder in ["host/snapshots", "host/log/snapshots"] {
        _ = fs::remove_dir_all(world.path(folder));
    }

    let host = world.found("host");
    assert_eq!(host.events(0).next().unwrap()["position"], 1);
    let game = || host.status()["game"].take();
    eventually("it has looked", || {
        matches!(game()["state"].as_str(), Some("gap" | "ready")).then_some(())
    });
    let goes_on = host.sees_within(100, || game()["position"].as_u64() > Some(0));
    assert!(goes_on, "it waits for a snapshot that nobody has");
}

#[test]
fn a_replay_has_its_peer_fetch_a_module_that_it_lacks() {
    let world = World::new();
    [("first", 1), ("second", 2), ("third", 3)]
        .iter()
        .for_each(|it| world.build_market(it.0, it.1));
    let host = world.friend("host", "host --game first.wasm --round-ms 20 --voters host").playing();
    let guest = world.guest("guest", "host").playing();
    for name in ["second", "third"] {
        world.orders(&format!("game activate {name}.wasm --data host"));
    }
    host.count_up_to(4000);
    guest.reaches(&host);
    eventually("its game needs no earlier module", || {
        (guest.status()["snapshots"][0]["position"].as_u64() > Some(1000)).then_some(())
    });
    world.succeeds("game replay --data guest --through 3");
    drop(guest);
    world.lose_module("guest", "second");

    let _guest = world.guest("guest", "host").playing();
    world.succeeds("game replay --data guest --through 3");
}

#[test]
fn a_host_with_an_account_plays_on_once_it_has_renewed_its_certificate() {
    let world = World::new();
    world.build("market", MARKET);
    let start = || world.friend("host", "host --game market.wasm --round-ms 20 --certified");
    drop(start().live());
    let key = world.succeeds("id --data host");
    let plays_with = |days: u32| {
        let words = format!("--world host/world.toml --player {key} --account ann --days {days}");
        let certificate = world.succeeds(&format!("world certify {words}"));
        fs::write(world.path("host/certificate"), certificate).unwrap();
        let host = start();
        eventually("its game moves or stops", || {
            let is_taken = host.call("POST /v1/moves", &[], br#"["count"]"#).status == 200;
            (is_taken || host.status()["game"]["state"] == "stopped").then_some(is_taken)
        })
    };
    assert!(plays_with(90));
    assert!(plays_with(29), "the renewal has stopped its game");
}

#[test]
fn draws_go_on_after_a_recovery_that_leaves_every_named_voter_out() {
    let world = World::new();
    let draws = "toil(ctx) { ctx.draw('count'); } spin() {";
    world.build("market", &MARKET.replace("toil() {", draws));
    let host =
        world.friend("host", "host --game market.wasm --round-ms 20 --voters host").playing();
    let guest = world.guest("guest", "host").playing();
    guest.play(json!(["toil"]));
    eventually("it has drawn", || (guest.turns() == 1).then_some(()));
    drop(host);
    crate::owner::wait_for(&guest, "state", "holding");
    world.succeeds("world recover --world host/world.toml --data guest --yes");

    let guest = guest.live().playing();
    assert_eq!(guest.play(json!(["toil"]))["ok"], true);
    assert!(guest.sees_within(400, || guest.turns() == 2), "the draw never gets its numbers");
}

#[test]
fn a_peer_with_no_session_takes_no_snapshot_of_its_programs_once_a_module_is_activated() {
    use murmuration::{Node, Options, Position, SnapshotError};

    let world = World::new();
    world.build("market", MARKET);
    let start = || {
        let voters =
            |world: &mut murmuration::World, me| (world.round_ms, world.voters) = (20, vec![me]);
        let mut options = Options::host(world.path("host"), voters).unwrap();
        options.listen = "127.0.0.1:0".parse().unwrap();
        (options.search_lan, options.no_port_mapping) = (false, true);
        let host = Node::start(options).unwrap();
        host.live().wait().unwrap();
        host
    };
    let mut host = start();
    let guest = world.friend("guest", &format!("join {}", host.ticket())).live();
    world.orders("game activate market.wasm --data guest --owner-key host/world.toml.owner-key");
    guest.playing().play(json!(["count"]));
    for _ in 0..2 {
        let stored = host.put_snapshot(Position(2), "its own").wait();
        assert!(matches!(stored, Err(SnapshotError::HasModule)), "{stored:?}");
        host.stop().wait();
        host = start();
    }
}
