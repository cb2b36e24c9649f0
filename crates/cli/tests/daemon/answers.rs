//! What the daemon says of a game is true, whatever players send and whenever it restarts.

use std::fs;
use std::io::{BufRead, BufReader};

use serde_json::{Value, json};

use crate::harness::{Peer, World, eventually};

const NOTES: &str = r#"
import { Game } from "murmuration-peer";

export default class extends Game {
  static moves = { note: ["string", "any"], count: [] };
  static tables = ["notes"];
  notes = {};
  turns = 0;

  note(ctx, name, value) { this.notes[name] = value; ctx.tell(value); }
  count() { this.turns += 1; }
}
"#;

impl World {
    /// Its file `world` names these rules.
    pub fn with_rules(source: &str, flags: &str) -> Self {
        let world = Self::new();
        ["world", "world.owner-key"].iter().for_each(|it| fs::remove_file(world.path(it)).unwrap());
        world.build("rules", source);
        world.succeeds(&format!("world new {flags} --out world --round-ms 50 --game rules.wasm"));
        world
    }
}

fn raw_lines(peer: &Peer, request: &str) -> impl Iterator<Item = String> + use<> {
    let body = peer.send(request, &[], b"").unwrap().into_body().into_reader();
    BufReader::new(body).split(b'\n').map(|it| String::from_utf8(it.unwrap()).unwrap())
}

/// Plays on until the peer's log has several snapshots more.
fn bury(peer: &Peer) {
    for _ in 0..5 {
        peer.publish_all(&vec![br#"["count"]"#.to_vec(); 500]);
        let least = peer.status()["position"].as_u64().unwrap() / 500 * 500;
        eventually("a snapshot is sealed", || {
            (peer.status()["sealed_snapshot"]["position"].as_u64() >= Some(least)).then_some(())
        });
    }
}

#[test]
fn each_outlet_gives_one_line_for_each_value_whatever_players_send() {
    let world = World::with_rules(NOTES, "--friends");
    let peer = world.found("a").playing();
    let text = "a\u{85}\u{9b}\u{2028}\u{2029}\u{202e}b";
    let (taken, forged) = (json!(["note", text, [text]]), json!({"type": "told", "value": 1}));
    peer.call("POST /v1/moves", &[], format!("{taken:#}").replace('\n', "\r\n").as_bytes()).ok();
    peer.call("POST /v1/moves", &[], format!("[\n{forged}\n]").as_bytes()).ok();
    peer.call("POST /v1/events?topic=a%E2%80%A8b", &[], b"7").ok();
    peer.play(json!(["count"]));

    let printed = |words: &str| Vec::from_iter(world.succeeds(words).split('\n').map(String::from));
    let news = raw_lines(&peer, "GET /v1/news?after=0").take_while(|it| !it.contains("[\"count"));
    let [news, replay, state, events, tail] = [
        news.collect(),
        printed("game replay --data a"),
        printed("game replay --data a --state"),
        raw_lines(&peer, "GET /v1/events?after=2").take(1).collect(),
        printed("tail --data a --json --after 2 --count 1"),
    ]
    .map(|lines: Vec<String>| {
        Vec::from_iter(lines.iter().filter(|it| !it.is_empty()).map(|line| {
            assert!(line.bytes().all(|it| (b' '..=b'~').contains(&it)), "{line:?}");
            serde_json::from_str::<Value>(line).unwrap()
        }))
    });
    for lines in [news, replay] {
        let of = |kind| Vec::from_iter(lines.iter().filter(|it| it["type"] == kind));
        assert!(of("move")[0]["value"] == taken && of("move")[1]["value"] == json!([forged]));
        assert!(of("told").iter().map(|it| &it["value"]).eq([&taken[2]]));
    }
    assert_eq!(state[0]["value"]["notes"][text], taken[2]);
    assert!(events[0]["topic"] == "a\u{2028}b" && tail == events);
    assert!(world.succeeds("tail --data a --after 0 --count 3").is_ascii());
}

#[test]
fn a_repeated_move_has_its_outcome_after_a_restart_and_is_unknown_if_that_is_lost() {
    let world = World::with_rules(NOTES, "--friends");
    let peer = world.found("a").playing();
    let moves = [("taken", json!(["count"])), ("refused", json!(["count", 1]))];
    let play = |peer: &Peer| moves.clone().map(|(key, action)| peer.play_as(key, action));
    let turns = play(&peer);
    assert!(turns[0]["ok"] == true && turns[1]["ok"] == false);
    bury(&peer);
    drop(peer);
    let peer = world.found("a").playing();
    assert_eq!(play(&peer), turns);

    drop(peer);
    fs::remove_file(world.path("a/outcomes")).unwrap();
    let peer = world.found("a").playing();
    let answer = peer.call("POST /v1/moves", &[("idempotency-key", "taken")], br#"["count"]"#);
    answer.is_error(504, "unknown", "cannot tell");
    assert_eq!(answer.json()["cause"], "lost");
    assert_eq!(peer.state("path=turns").ok()["value"], 2501);
}

#[test]
fn a_move_that_was_put_off_has_its_turn_when_it_is_repeated_after_a_restart() {
    repeat_a_move_that_was_put_off(|_, _| {});
}

#[test]
fn a_repeat_finds_the_second_try_that_an_earlier_release_has_made() {
    repeat_a_move_that_was_put_off(|peer, first| {
        let id = first["event"].as_str().unwrap().as_bytes();
        let key = blake3::Hash::from(blake3::derive_key("murmuration move again", id)).to_hex();
        peer.call("POST /v1/events", &[("idempotency-key", &key)], br#"["toil",200000]"#).ok();
    });
}

/// `meanwhile` gets the news of the first try.
fn repeat_a_move_that_was_put_off(meanwhile: impl FnOnce(&Peer, &Value)) {
    const HEAVY: &str = "count() { this.turns += 1; }
        toil(ctx, steps) { for (let i = 0; i < steps; i++); this.notes.toiled = (this.notes.toiled ?? 0) + 1; }";
    let rules = NOTES.replace("count: []", "count: [], toil: ['integer']");
    let world =
        World::with_rules(&rules.replace("count() { this.turns += 1; }", HEAVY), "--friends");
    let peer = world.found("a").playing();
    // An event with a key is the first try of a call whose caller has gone. Endless moves before it use up the steps.
    let event = |action: Value, key: Option<&str>| {
        use base64::prelude::*;
        json!({"payload": BASE64_STANDARD.encode(action.to_string()), "idempotency_key": key})
    };
    let mut events = vec![event(json!(["toil", 1_000_000_000]), None); 4];
    events.push(event(json!(["toil", 200_000]), Some("order")));
    let batch = json!({ "events": events }).to_string();
    peer.call("POST /v1/batch", &[("content-type", "application/json")], batch.as_bytes()).ok();
    let first = peer.news("after=0").find(|it| it["position"] == 5).unwrap();
    assert!(first["outcome"]["reason"].as_str().unwrap().contains("make it again"), "{first}");
    meanwhile(&peer, &first);
    bury(&peer);
    drop(peer);

    let peer = world.found("a").playing();
    assert_eq!(peer.play_as("order", json!(["toil", 200_000]))["ok"], true);
    assert_eq!(peer.state("path=notes/toiled").ok()["value"], 1);
}

#[test]
fn a_stream_that_resumes_is_told_to_read_the_state_again() {
    let world = World::with_rules(NOTES, "--friends");
    let peer = world.found("a").playing();
    peer.play(json!(["count"]));
    let cursor = peer.state("").ok()["cursor"].take();
    peer.play(json!(["count"]));
    let first = peer.news(&format!("after={}", cursor.as_str().unwrap())).next();
    assert_eq!(first, Some(json!({"type": "loaded"})));
}

#[test]
fn a_row_with_an_empty_name_has_a_path() {
    let world = World::with_rules(NOTES, "--friends");
    let peer = world.found("a").playing();
    peer.state("path=/notes/").is_error(404, "not_found", "nothing at");
    peer.play(json!(["note", "", {"": 7}]));
    assert_eq!(peer.state("path=/notes/").ok()["value"], json!({"": 7}));
    assert_eq!(peer.state("path=notes//").ok()["value"], 7);
    assert_eq!(peer.state("path=/").ok()["value"], peer.state("").ok()["value"]);
}

#[test]
fn no_name_that_a_player_chooses_hides_another_part_of_the_state() {
    let rules =
        NOTES.replace("= value; ctx.tell(value);", "= { gold: 70, items: { [value]: 1 } };");
    let world = World::with_rules(&rules, "--friends");
    let peer = world.found("a").playing();
    assert_eq!(peer.play(json!(["note", "guild", "$serde_json::private::RawValue"]))["ok"], true);
    assert_eq!(peer.state("path=notes/guild/gold").ok()["value"], 70);
    assert_eq!(peer.get("/v1/entries?path=notes/guild").ok()["entries"][0]["text"], "70");
}
