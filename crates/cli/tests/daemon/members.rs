//! The list of members, the browser of the state, and a change of the named voters.

use std::fs;

use serde_json::{Value, json};

use crate::browser::Browser;
use crate::harness::{Peer, World, eventually};

fn id(peer: &Peer) -> &str {
    &peer.contact[..64]
}

fn member(at: &Peer, whom: &Peer) -> Value {
    at.get(&format!("/v1/members?from={}&limit=1", &id(whom)[..9])).ok()["members"][0].clone()
}

/// A market in which only the first of these votes.
fn hosted(world: &World) -> [Peer; 3] {
    let first = world.succeeds("id --data a");
    ["world", "world.owner-key"].iter().for_each(|it| fs::remove_file(world.path(it)).unwrap());
    world.succeeds(&format!(
        "world new --voters {first} --out world --round-ms 50 --game market.wasm"
    ));
    let a = world.start("a", "--found").playing();
    let [b, c] = ["b", "c"].map(|it| world.start(it, &format!("--join {}", a.contact)));
    [a, b.playing(), c.playing()]
}

#[test]
fn the_owner_moves_the_vote_to_another_server_and_sees_that_in_the_list() {
    let world = World::with_market("--friends");
    let [mut a, b, c] = hosted(&world);
    let says = eventually("it answers", || {
        Some(member(&a, &b)["says"].take()).filter(|it| it["game"]["state"] == "ready")
    });
    assert_eq!(says["version"], env!("CARGO_PKG_VERSION"));
    assert_eq!([&member(&c, &a)["role"], &member(&c, &b)["role"]], ["seat", "follower"]);
    assert_eq!(c.get("/v1/members?only_voters=true").ok()["members"].as_array().unwrap().len(), 1);
    c.get("/v1/members?from=xyz").is_error(400, "bad_request", "key in hex");
    c.get("/v1/members?limit=51").is_error(400, "bad_request", "1 to 50");

    let set = "world set --world world --data c --voters";
    world.fails(&format!("{set} {} --seats 100", id(&b)), "of its own");
    eventually("a stranger is refused", || {
        let error = world.run(&format!("{set} {}", world.succeeds("id --data stranger")), b"");
        error.unwrap_err().contains("must be members").then_some(())
    });
    world.orders(&format!("{set} {}", id(&b)));
    let mut plot = 0;
    eventually("the first server only follows", || {
        plot += 1;
        assert_eq!(c.play(json!(["claim", plot]))["ok"], true);
        let first = member(&c, &a);
        (first["id"] == id(&a) && first["role"] == "follower").then_some(())
    });
    let listed = world.succeeds("members --data c");
    assert!(
        listed.lines().any(|it| it.starts_with(id(&b)) && it.contains("seat, named")),
        "{listed}"
    );
    assert_eq!(c.get("/v1/voters").ok()["named"], json!([id(&b)]));

    a.process.signal("KILL");
    a.process.wait();
    assert_eq!(c.play(json!(["claim", 0]))["ok"], true);
    let a = world.start("a", "").playing();
    a.reaches(&c);
    assert_eq!(member(&a, &a)["role"], "follower");
}

#[test]
fn the_vote_moves_and_no_turn_is_lost_whichever_server_is_killed_during_the_handover() {
    let (world, mut rng) = (World::with_market("--friends"), fastrand::Rng::with_seed(1));
    let mut peers = Vec::from(hosted(&world));
    world.orders(&format!("world set --world world --data c --voters {}", id(&peers[1])));
    for plot in 0..4 {
        assert_eq!(peers[2].play(json!(["claim", plot]))["ok"], true);
        std::thread::sleep(std::time::Duration::from_millis(rng.u64(..1000)));
        let victim = rng.usize(..2);
        let flags = format!("--listen {} --join {}", peers[victim].listen(), peers[2].contact);
        drop(peers.remove(victim));
        peers.insert(victim, world.start(["a", "b"][victim], &flags));
    }
    eventually("only the second server votes", || {
        let voters = peers[2].get("/v1/members?only_voters=true").ok()["members"].take();
        let is_it = |it: &Value| it["id"] == id(&peers[1]) && it["role"] == "seat";
        matches!(&voters.as_array()?[..], [it] if is_it(it)).then_some(())
    });
    assert_eq!(peers[0].play(json!(["claim", 4]))["ok"], true);
    peers[1..].iter().for_each(|it| it.reaches(&peers[0]));
    assert_eq!(peers[1].state("path=land").ok()["value"].as_object().unwrap().len(), 5);
}

const SHELVES: &str = r#"
import { Game } from "murmuration-peer";

export default class Shelves extends Game {
  static moves = { put: ["string"] };
  static tables = ["land"];
  land = {};
  list = Array.from({ length: 120 }, (_, at) => at);
  title = "<b>Skyreach</b>";

  put(ctx, name) {
    for (let at = -60; at < 60; at++) this.land[at] = { owner: ctx.account, level: at };
    this.land[name] = { note: "é".repeat(300) };
  }
}
"#;

fn shelves() -> World {
    let world = World::new();
    world.build("market", SHELVES);
    world
}

#[test]
fn the_state_is_listed_a_level_and_a_page_at_a_time() {
    let world = shelves();
    ["world", "world.owner-key"].iter().for_each(|it| fs::remove_file(world.path(it)).unwrap());
    world.succeeds("world new --friends --out world --round-ms 50 --game market.wasm");
    let peer = world.start("a", "--found").playing();
    peer.play(json!(["put", "a/b"]));
    let names = |path: &str| {
        let (mut names, mut after) = (Vec::new(), Some(String::new()));
        while let Some(query) = after {
            let page = peer.get(&format!("/v1/entries?path={path}{query}")).ok();
            let entries = page["entries"].as_array().unwrap();
            assert!(entries.len() <= 50);
            names.extend(entries.iter().map(|it| it["name"].as_str().unwrap().to_owned()));
            after = page["next"].as_str().map(|it| format!("&after={it}"));
        }
        names
    };
    assert_eq!(names(""), ["land", "list", "title"]);
    assert_eq!(names("list"), Vec::from_iter((0..120).map(|it| it.to_string())));
    let rows = (-60..60).map(|it| it.to_string()).chain(["a/b".into()]);
    assert_eq!(names("land"), Vec::from_iter(rows));
    assert_eq!(peer.get("/v1/entries").ok()["entries"][0]["rows"], 121);
    let note = peer.get("/v1/entries?path=land/a~1b").ok()["entries"][0]["text"].take();
    assert!(note.as_str().unwrap().ends_with("é…"));
    assert_eq!(peer.get("/v1/entries?path=land/-3/level").ok()["text"], "-3");
    peer.get("/v1/entries?path=land/99").is_error(404, "not_found", "nothing at");
}

#[test]
#[ignore = "needs chromedriver"]
fn the_page_lists_the_members_and_browses_the_state() {
    let world = shelves();
    let [a, b, c] = hosted(&world);
    b.play(json!(["put", "a/b <i>"]));
    let browser = Browser::start();
    browser.imitate(1200, "light");
    browser.open(world.succeeds("status --data a --page").trim());
    browser.sees("#browser", "State");
    let show =
        |id: &str| browser.eval(&format!("document.getElementById('{id}').scrollIntoView()"));
    let click = |it: &str| browser.eval(&format!("document.querySelector({it:?}).click()"));
    show("roster");
    browser.sees("#roster-rows tr", &format!("{}seat, namedLive", id(&a)));
    browser.sees("#roster-rows tr", &format!("{}followerLive", id(&c)));
    browser.sees("#roster-rows td", "Ready, version");
    browser.sees("#entries code", "<b>Skyreach</b>");
    browser.sees("#entries small", "121 rows");
    browser.screenshot("page-members");

    click("[data-path='/land']");
    browser.sees("#entries li", "-60{");
    for first in ["-10{", "40{"] {
        click("#browser-next");
        browser.sees("#entries li:first-child", first);
    }
    click("#entries li:last-child a");
    browser.sees("#crumbs", "All / land / a/b <i>");
    browser.enter("#browser-path", "land/7");
    browser.sees("#entries li", "level7");
    browser.enter("#roster-from", "xyz");
    browser.sees("#roster-note", "key in hex");
    browser.eval("document.getElementById('roster-from').value = ''");
    browser.imitate(380, "dark");
    show("roster");
    browser.sees("#roster-rows tr", id(&b));
    let spills = "[...document.querySelectorAll('#roster *, #browser *')].some(e => e.getBoundingClientRect().right > 380)";
    assert_eq!(browser.eval(spills), false);
    browser.screenshot("page-members-narrow");
}
