//! Worlds with a module: building one, and playing it through the daemon.

use std::fs;
use std::io::{BufRead, BufReader};

use serde_json::{Value, json};

use crate::harness::{Answer, Peer, World, eventually};
use crate::openapi;

pub const MARKET: &str = r#"
import { Game, Illegal } from "murmuration-peer";

export default class Market extends Game {
  static moves = { claim: ["integer"], count: [], crash: [], auction: [], tick: [], toil: [] };
  static tables = ["land"];
  land = {};
  turns = 0;
  bids = null;

  claim(ctx, plot) {
    if (plot in this.land) throw new Illegal("taken");
    this.land[plot] = { owner: ctx.account };
    ctx.tell(plot);
  }
  count() { this.turns += 1; }
  crash() { this.turns = -1; null.field; }
  auction(ctx) { ctx.showdown({ name: "lot", commitMs: 5000, revealMs: 5000 }, "close"); }
  close(ctx) { this.bids = Object.values(ctx.revealed.values); }
  tick(ctx) { this.turns += 1; ctx.after(100, "tick"); }
  toil() { for (let i = 0; i < 90000; i++); this.turns += 1; }
}
"#;

impl World {
    pub fn build(&self, name: &str, source: &str) {
        fs::write(self.path(&format!("{name}.js")), source).unwrap();
        self.succeeds(&format!("game build {name}.js --out {name}.wasm"));
    }

    /// Its file `world` names the market.
    pub fn with_market(flags: &str) -> Self {
        let world = Self::new();
        ["world", "world.owner-key"].iter().for_each(|it| fs::remove_file(world.path(it)).unwrap());
        world.build("market", MARKET);
        world.succeeds(&format!("world new {flags} --out world --round-ms 50 --game market.wasm"));
        world
    }
}

impl Peer {
    pub fn playing(self) -> Self {
        eventually("its game is ready", || {
            (self.status()["game"]["state"] == "ready").then_some(())
        });
        self
    }

    /// Makes a move exactly once, however busy the machine is.
    pub fn play_as(&self, key: &str, action: Value) -> Value {
        let call = || {
            self.call("POST /v1/moves", &[("idempotency-key", key)], action.to_string().as_bytes())
        };
        eventually("it has its turn", || {
            Some(call()).filter(|it| !matches!(it.status, 429 | 503 | 504))
        })
        .ok()
    }

    pub fn play(&self, action: Value) -> Value {
        self.play_as(&fastrand::u64(..).to_string(), action)
    }

    pub fn state(&self, query: &str) -> Answer {
        eventually("it has a state", || {
            Some(self.get(&format!("/v1/state?{query}"))).filter(|it| it.status != 503)
        })
    }

    pub fn reaches(&self, other: &Peer) {
        let of = |peer: &Peer| {
            let state = peer.state("").ok();
            ["position", "hash", "current_hash", "value"].map(|it| state[it].clone())
        };
        eventually("the states are equal", || (of(self) == of(other)).then_some(()));
    }

    pub fn news(&self, query: &str) -> impl Iterator<Item = Value> + use<> {
        let line = format!("GET /v1/news?{query}");
        let (head, body) = self.send(&line, &[], b"").unwrap().into_parts();
        assert_eq!(head.status, 200);
        openapi::check_head(&line, 200, &head.headers);
        let lines = BufReader::new(body.into_reader()).lines().map_while(Result::ok);
        let is_quiet =
            |it: &Value| matches!(it["type"].as_str(), Some("heartbeat" | "waiting" | "ready"));
        lines.map(|it| serde_json::from_str(&it).unwrap()).filter(move |it| !is_quiet(it))
    }
}

#[test]
fn a_guest_needs_only_the_ticket_and_both_daemons_run_the_rules() {
    let world = World::new();
    world.build("market", MARKET);
    let flags = "--api 127.0.0.1:0 --listen 127.0.0.1:0 --no-port-mapping --search-lan false";
    let start = |name: &str, words: &str| {
        let mut command = world.command(&format!("{words} --data {name} {flags}"));
        command.stdout(std::process::Stdio::null());
        world.start_with(name, command).playing()
    };
    let host = start("host", "host --game market.wasm --round-ms 50 --voters host --no-game");
    let guest = start("guest", &format!("join {}", world.succeeds("status --data host --ticket")));

    let turn = guest.play(json!(["claim", 7]));
    assert_eq!(
        (&turn["ok"], &turn["reason"], &turn["position"]),
        (&json!(true), &Value::Null, &json!(1))
    );
    assert_eq!(guest.state("path=land/7/owner").ok()["value"], guest.contact[..64]);
    let turn = host.play(json!(["claim", 7]));
    assert_eq!((&turn["ok"], &turn["reason"]), (&json!(false), &json!("taken")));
    assert_eq!(host.play(json!(["claim", "7"]))["ok"], false);
    assert!(host.play(json!(["crash"]))["reason"].as_str().unwrap().contains("market.js:17"));
    [9, 10, 11].iter().for_each(|it| drop(host.play(json!(["claim", it]))));
    guest.reaches(&host);
    assert_eq!(guest.state("path=turns").ok()["value"], 0);
    let page = guest.state("path=/land&after=7&limit=2").ok();
    let own = json!({"owner": host.contact[..64]});
    assert_eq!(page["value"], json!({"9": own, "10": own}));

    guest.state("path=land/8").is_error(404, "not_found", "land/8");
    guest.state("path=turns&limit=1").is_error(400, "bad_request", "table");
    guest.call("POST /v1/moves", &[], b"claim 7").is_error(400, "bad_request", "JSON");
    guest.call("POST /v1/moves", &[], b"\xff\xfe7\0").is_error(400, "bad_request", "UTF-16");
    guest.call("POST /v1/moves?topic=south", &[], b"7").is_error(400, "bad_request", "topic");
    guest.get("/v1/news?topic=south").is_error(400, "bad_request", "topic");
    guest.get("/v1/news?after=7").is_error(400, "bad_request", "cursor");
    guest.call("PUT /v1/snapshots/1", &[], b"made up").is_error(409, "has_module", "own snapshots");
    let reader = format!(
        "Bearer {}",
        fs::read_to_string(world.path("guest/api-read-token")).unwrap().trim()
    );
    guest.call("GET /v1/state", &[("authorization", &reader)], b"").ok();
    assert_eq!(guest.call("POST /v1/moves", &[("authorization", &reader)], b"[]").status, 403);

    assert!(
        String::from_utf8(guest.get("/metrics").body)
            .unwrap()
            .contains("murmuration_game_failures_total 1\n")
    );
    assert!(world.succeeds("status --data guest").contains("market.js:17"));
    let (Ok(findings) | Err(findings)) = world.run("doctor --data guest", b"");
    assert!(findings.contains("market.js:17"), "{findings}");

    // A host comes back with or without its module, and patches with the key in its own folder.
    drop(host);
    let host = start("host", "host");
    world.build("patched", &MARKET.replace("this.turns += 1", "this.turns += 100"));
    world.succeeds("game activate patched.wasm --data host");
    host.play(json!(["count"]));
    assert_eq!(host.state("path=turns").ok()["value"], 100);
}

#[test]
fn bare_daemons_deal_each_chest_once_through_kills_and_a_replay_finds_the_same_loot() {
    const CHESTS: &str = r#"import { Game } from "murmuration-peer";
        export default class extends Game {
          static moves = { open: ["integer"] };
          loot = [];
          open(ctx, chest) { ctx.draw("opened", chest); }
          opened(ctx, chest) { this.loot.push([chest, ctx.random()]); ctx.tell(this.loot.at(-1)); }
        }"#;
    let world = World::new();
    ["world", "world.owner-key"].iter().for_each(|it| fs::remove_file(world.path(it)).unwrap());
    world.build("chests", CHESTS);
    world.succeeds("world new --friends --out world --round-ms 50 --game chests.wasm");
    let first = world.found("0").playing();
    let mut peers = Vec::from(world.join_all(["1", "2"], &first).map(Peer::playing));
    peers.insert(0, first);
    let loot = |peer: &Peer| peer.state("path=loot").ok()["value"].as_array().unwrap().clone();
    let mut rng = fastrand::Rng::with_seed(1);
    for chest in 0..8 {
        // After each mover has been killed at once, any dealer is killed at any time.
        let mover = chest % 3;
        let (victim, ms) = if chest < 6 { (mover, 0) } else { (rng.usize(..3), rng.u64(..150)) };
        assert_eq!(peers[mover].play(json!(["open", chest]))["ok"], true);
        if chest >= 3 {
            std::thread::sleep(std::time::Duration::from_millis(ms));
            drop(peers.remove(victim));
            let contact = format!("--join {}", peers[0].contact);
            peers.insert(victim, world.start(&victim.to_string(), &contact).playing());
        }
        eventually("the chest opens", || (loot(&peers[mover]).len() > chest).then_some(()));
    }
    peers[1..].iter().for_each(|it| it.reaches(&peers[0]));
    let loot = loot(&peers[0]);
    assert!(loot.iter().map(|it| it[0].as_u64().unwrap()).eq(0..8), "{loot:?}");
    let lines = world.succeeds("game replay --data 1");
    let lines = lines.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    assert_eq!(
        Vec::from_iter(lines.filter(|it| it["type"] == "told").map(|it| it["value"].clone())),
        loot
    );
}

#[test]
fn a_move_has_one_turn_and_news_resumes_through_kills_and_snapshots() {
    let world = World::with_market("--friends");
    let (mut peer, mut rng) = (world.found("a").playing(), fastrand::Rng::with_seed(1));
    let (mut cursor, mut positions, mut turns) = ("0".to_owned(), Vec::new(), Vec::new());
    for run in 0..4 {
        peer.publish_all(&vec![br#"["count"]"#.to_vec(); 300]);
        let (key, action) = (format!("claim {run}"), json!(["claim", run % 2]));
        turns.push((key.clone(), action.clone(), peer.play_as(&key, action)));
        // The reader stops short of the end, and often of the last snapshot.
        let news =
            peer.news(&format!("after={cursor}")).inspect(|it| assert_ne!(it["type"], "gap"));
        for line in news.filter(|it| it["type"] == "move").take(rng.usize(200..300)) {
            positions.push(line["position"].as_u64().unwrap());
            cursor = line["cursor"].as_str().unwrap().into();
        }
        drop(peer);
        peer = world.found("a").playing();
        for (key, action, turn) in &turns {
            assert_eq!(peer.play_as(key, action.clone()), *turn);
        }
    }
    assert!(turns.iter().map(|it| &it.2["ok"]).eq(&[true, true, false, false].map(Value::from)));
    assert!(positions.iter().copied().eq(1..=positions.len() as u64) && positions.len() > 100);
    let state = peer.state("path=turns").ok();
    assert_eq!((&state["value"], &state["position"]), (&json!(1200), &json!(1204)));
    assert!(peer.status()["sealed_snapshot"].is_object());

    // Any peer takes the cursor, and says so if it lacks what follows.
    let late = world.join("b", &peer).playing();
    late.reaches(&peer);
    peer.play(json!(["claim", 5]));
    let after = format!("after={}", state["cursor"].as_str().unwrap());
    let changes = json!({"type": "changed", "entries": [["land", "5"]]});
    let news =
        late.news(&after).take_while(|it| *it != changes).filter(|it| it["type"] != "changed");
    assert_eq!(Vec::from_iter(news.map(|it| it["type"].clone())), ["loaded", "move", "told"]);
    let lost = json!({"type": "gap", "reason": "lost"});
    assert!(late.news("after=0").eq([lost.clone()]));
    assert!(
        late.news("after=0&allow_gaps=true").take(2).eq([lost.clone(), json!({"type": "loaded"})])
    );
    // News of other rules, in the past and at the very end, and more news than a position had here.
    let (last, with) = (
        peer.state("").ok()["cursor"].as_str().unwrap().to_owned(),
        |cursor: &str, index, part| {
            let mut parts = Vec::from_iter(cursor.split('-'));
            parts[index] = part;
            format!("after={}", parts.join("-"))
        },
    );
    for query in
        [with(&cursor, 2, "00000000"), with(&last, 2, "ffffffff"), with(&cursor, 1, "9999")]
    {
        assert!(peer.news(&query).eq([lost.clone()]), "{query}");
    }
}

#[test]
fn a_position_has_one_hash_while_timers_fire() {
    let world = World::with_market("--friends");
    let peer = world.found("a").playing();
    peer.play(json!(["tick"]));
    let first = peer.state("path=turns").ok();
    let later = |peer: &Peer| {
        let is_later = |it: &Value| it["value"].as_u64() > first["value"].as_u64();
        eventually("a timer fires", || Some(peer.state("path=turns").ok()).filter(is_later))
    };
    let guest = world.join("b", &peer).playing();
    for state in [later(&peer), later(&guest)] {
        assert_eq!((&state["position"], &state["hash"]), (&first["position"], &first["hash"]));
        assert_ne!(state["current_hash"], first["current_hash"]);
    }
    peer.play(json!(["count"]));
    assert_ne!(peer.state("").ok()["hash"], first["hash"]);
}

#[test]
fn heavy_moves_that_are_put_off_each_have_one_turn() {
    let world = World::with_market("--friends");
    let peer = world.found("a").playing();
    let play_all = || {
        std::thread::scope(|scope| {
            let peer = &peer;
            let call =
                |key: u32| scope.spawn(move || peer.play_as(&key.to_string(), json!(["toil"])));
            Vec::from_iter(
                Vec::from_iter((0..48).map(call)).into_iter().map(|it| it.join().unwrap()),
            )
        })
    };
    let turns = play_all();
    assert!(turns.iter().all(|it| it["ok"] == true), "{turns:?}");
    assert_eq!(play_all(), turns);
    assert_eq!(peer.state("path=turns").ok()["value"], 48);
}

#[test]
fn the_service_may_compile_rules() {
    let unit = include_str!("../../../../deploy/murmuration.service");
    assert!(!unit.lines().any(|it| it.starts_with("MemoryDenyWriteExecute")));
}

#[test]
fn the_owner_patches_a_world_and_a_bad_patch_changes_nothing() {
    let world = World::with_market("--friends");
    let a = world.found("a").playing();
    let b = world.join("b", &a).playing();
    b.play(json!(["claim", 1]));
    let second = |migration: &str| {
        MARKET.replace(
            "turns = 0;",
            &format!("turns = 0; static version = 2; migrate(ctx, old) {{ {migration} }}"),
        )
    };
    world.build("broken", &second("throw new Error('planted')"));
    world.build("second", &second("this.land = old.land; this.turns = 50;"));
    world.fails("game activate broken.wasm --data a", "planted");
    world.fails("game activate market.js --data a", "game build");
    world.succeeds("world new --friends --out other");
    world.fails("game activate second.wasm --data a --owner-key other.owner-key", "owner");
    assert_eq!(a.status()["game"]["version"], 1);

    world.succeeds("game activate second.wasm --data b");
    a.reaches(&b);
    assert_eq!(
        (&a.status()["game"]["version"], &a.state("path=turns").ok()["value"]),
        (&json!(2), &json!(50))
    );
    assert_eq!(a.play(json!(["claim", 1]))["reason"], "taken");
}

#[test]
fn a_stored_game_goes_on_from_its_newest_snapshot() {
    let (world, stored) =
        (World::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../game/tests/stored"));
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-R")
            .arg(format!("{stored}/node/."))
            .arg(world.path(""))
            .status()
            .unwrap()
            .success()
    );
    world.succeeds(&format!("game build {stored}/market.js --out market.wasm"));
    let peer = world.start("peer", "--trust-folder").live();
    let place = peer.events(0).next().unwrap()["place"].take();
    peer.call(&format!("PUT /v1/snapshots/{}", place.as_str().unwrap()), &[], b"an older one").ok();
    world.succeeds("game activate market.wasm --data peer");
    let peer = peer.playing();
    assert_eq!(peer.state("path=land/1").ok()["value"], "Ann");
    let turn = peer.play(json!(["claim", 3]));
    drop(peer);
    let state = world.start("peer", "").playing().state("path=land/3").ok();
    assert!(state["value"] == "Ann" && state["position"].as_u64() >= turn["position"].as_u64());
}

#[test]
fn a_move_counts_for_the_account_in_the_daemons_certificate() {
    let world = World::with_market("--certified");
    let key = world.succeeds("id --data a");
    let certificate =
        world.succeeds(&format!("world certify --world world --account Ann --player {key}"));
    fs::write(world.path("a/certificate"), certificate).unwrap();
    let peer = world.start("a", "--found");
    assert_eq!(peer.play(json!(["claim", 1]))["ok"], true);
    assert_eq!(peer.state("path=land/1/owner").ok()["value"], "Ann");
}

#[test]
fn a_commitment_is_revealed_to_the_rules() {
    let world = World::with_market("--friends");
    let peer = world.found("a").playing();
    let commit =
        || peer.call("POST /v1/commitments", &[], br#"{"name": "lot", "value": {"coins": 70}}"#);
    commit().is_error(400, "bad_request", "lot");
    assert_eq!(peer.play(json!(["auction"]))["ok"], true);
    assert_eq!(commit().status, 204);
    let bids = eventually("it closes", || {
        Some(peer.state("path=bids").ok()["value"].take()).filter(Value::is_array)
    });
    assert_eq!(bids, json!([{"coins": 70}]));
}

#[test]
fn a_world_with_no_module_says_so_and_keeps_its_own_snapshots() {
    let world = World::new();
    let peer = world.found("a");
    peer.call("POST /v1/moves", &[], b"[]").is_error(409, "no_game", "--game");
    peer.get("/v1/state").is_error(409, "no_game", "--game");
    peer.publish_all(&[b"x".to_vec()]);
    peer.call("PUT /v1/snapshots/1", &[], b"state").ok();
    assert_eq!(
        (peer.status()["game"].is_null(), peer.status()["position"].as_u64()),
        (true, Some(1))
    );
}

#[test]
fn bad_rules_and_bad_modules_get_a_clear_error_and_leave_no_file() {
    let world = World::new();
    let write = |name: &str, bytes: &[u8]| fs::write(world.path(name), bytes).unwrap();
    write("syntax.js", b"\nexport default class {");
    write(
        "start.js",
        MARKET.replace("count() {", "start() { throw new Error('planted'); } count() {").as_bytes(),
    );
    write("rules.py", b"");
    write("cut.wasm", b"\0asm\x01\0\0\0\x01");
    write("empty.wasm", b"\0asm\x01\0\0\0");
    fs::create_dir(world.path("folder")).unwrap();
    for (rules, advice) in [
        ("syntax.js", "syntax.js:2"),
        ("start.js", "planted"),
        ("rules.py", ".js or .ts"),
        ("missing.js", "missing.js"),
        ("folder", "Cargo.toml"),
    ] {
        world.fails(&format!("game build {rules} --out out.wasm"), advice);
    }
    world.fails("game build start.js --out world", "is no module");
    for (module, advice) in [
        ("start.js", "game build"),
        ("folder", "game build"),
        ("missing.wasm", "missing.wasm"),
        ("cut.wasm", "not a module of rules"),
        ("empty.wasm", "not a module of rules"),
    ] {
        world.fails(&format!("world new --friends --out new --game {module}"), advice);
        world.fails(&format!("host --data host --api 127.0.0.1:0 --listen 127.0.0.1:0 --no-port-mapping --game {module}"), advice);
    }
    assert!(["out.wasm", "new", "host"].iter().all(|it| !world.path(it).exists()));
}

/// The crate is outside any workspace, turns overflow checks off, and has a dependency that overflows.
#[test]
fn the_manuals_rust_crate_builds_with_no_flags_and_a_panic_names_no_path_of_this_machine() {
    let (world, repository) = (World::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    let write = |name: &str, text: &str| {
        fs::create_dir_all(world.path(name).parent().unwrap()).unwrap();
        fs::write(world.path(name), text).unwrap();
    };
    let package =
        |name| format!("[package]\nname = '{name}'\nversion = '0.0.0'\nedition = '2024'\n");
    write("sums/Cargo.toml", &package("sums"));
    write("sums/src/lib.rs", "pub fn next(plot: u32) -> u32 {\n    plot + 1\n}");
    let dependencies = format!(
        "[profile.release.package.sums]\noverflow-checks = false\n[dependencies]\nsums.path = '../sums'\n\
         serde = {{ version = '1', features = ['derive'] }}\nmurmuration-rules.path = '{repository}/crates/rules'\n"
    );
    write("leases/Cargo.toml", &(package("leases") + &dependencies));
    fs::copy(format!("{repository}/Cargo.lock"), world.path("leases/Cargo.lock")).unwrap();
    let manual = include_str!("../../../../docs/rust-rules.md");
    let rules =
        manual.split("```rust,no_run\n").nth(1).unwrap().split("// The screen").next().unwrap();
    write(
        "leases/src/lib.rs",
        &rules.replace("from_secs(60), plot", "from_secs(60), sums::next(plot)"),
    );

    let mut build = world.command("game build leases --out leases.wasm");
    let tools = std::env::vars().filter(|it| !it.0.starts_with("MURMURATION_"));
    build.envs(tools).env("CARGO_TARGET_DIR", concat!(env!("CARGO_TARGET_TMPDIR"), "/leases"));
    let output = build.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let module =
        String::from_utf8_lossy(&fs::read(world.path("leases.wasm")).unwrap()).into_owned();
    let home = std::env::home_dir().unwrap().join(".cargo");
    for place in [
        world.path(""),
        home,
        env!("CARGO_MANIFEST_DIR").replace("crates/cli", "").into(),
        "/usr/".into(),
    ] {
        assert!(!module.contains(place.to_str().unwrap()), "{place:?}");
    }

    ["world", "world.owner-key"].iter().for_each(|it| fs::remove_file(world.path(it)).unwrap());
    world.succeeds("world new --friends --out world --round-ms 50 --game leases.wasm");
    let peer = world.found("a").playing();
    assert_eq!(peer.play(json!(7))["ok"], true);
    let reason = peer.play(json!(u32::MAX))["reason"].take();
    assert!(
        reason.as_str().unwrap().ends_with(" sums/src/lib.rs:2:5: attempt to add with overflow"),
        "{reason}"
    );
    assert_eq!(peer.state("").ok()["value"], json!({"plots": {"7": peer.contact[..64]}}));
}
