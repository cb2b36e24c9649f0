//! Whatever a rule says, the game goes on, and its news is JSON.

use serde_json::json;

use super::*;
use crate::{Outcome, Step, run_script};

/// A move is said as a timer and then as news, just as it came. A timer tells its input.
const PARROT: &str = r#"(module
  (import "murmuration" "input" (func $input (param i32 i32) (result i32)))
  (import "murmuration" "say" (func $say (param i32 i32 i32)))
  (memory (export "memory") 32)
  (data (i32.const 0) "{\"abi\":1,\"version\":1}")
  (func (export "init") (call $say (i32.const 0) (i32.const 0) (i32.const 21)))
  (func (export "rule") (local $length i32) (local $end i32)
    (local.set $length (call $input (i32.const 100) (i32.const 2000000)))
    (if (i32.eq (i32.load8_u (i32.const 102)) (i32.const 116))
      (then (call $say (i32.const 5) (i32.const 100) (local.get $length))))
    (if (i32.ne (i32.load8_u (i32.const 102)) (i32.const 109)) (then (return)))
    ;; The move ends where the account, which is all zeros, begins.
    (local.set $end (i32.const 108))
    (loop $scan
      (local.set $end (i32.add (local.get $end) (i32.const 1)))
      (br_if $scan (i64.ne (i64.load (local.get $end)) (i64.const 0x303030303030222c))))
    (call $say (i32.const 4) (i32.const 108) (i32.sub (local.get $end) (i32.const 108)))
    (call $say (i32.const 5) (i32.const 108) (i32.sub (local.get $end) (i32.const 108)))))"#;

#[test]
fn no_timer_or_showdown_that_a_rule_can_ask_for_ends_a_game() {
    let (module, me) = (wat::parse_str(PARROT).unwrap(), PeerId([0; 32]));
    let delays =
        [json!(0), json!(5), json!(u64::MAX), json!(-1), json!(0.5), json!("5"), json!(null)];
    let names = [json!(""), json!("a"), json!("\0".repeat(2000)), json!(7)];
    let key = PeerId([1; 32]).to_string();
    let players = [
        json!([]),
        json!([key, key]),
        json!([key.to_uppercase()]),
        json!(["ann"]),
        json!([[1, 2]]),
        json!(null),
    ];
    let (mut taken, mut results) = (0, 0);
    for seed in 0..60 {
        let (mut rng, mut steps) = (fastrand::Rng::with_seed(seed), Vec::new());
        let lot = json!([{"after_ms": 5, "showdown": {"name": "lot", "reveal_ms": 0, "players": [key]}}, 1]);
        steps.push(Step::Play(me, lot.to_string().into()));
        let value = rng.choice([&b""[..], b"7", b"\xff", &[b'['; 1000], br#""\ud800""#]).unwrap();
        steps.push(Step::Commit(PeerId([1; 32]), "lot".into(), value.into()));
        for _ in 0..10 {
            let terms = json!({"name": rng.choice(&names), "reveal_ms": rng.choice(&delays), "players": rng.choice(&players)});
            let timer = json!([{"after_ms": rng.choice(&delays), "showdown": rng.bool().then_some(terms)}, rng.choice(&names)]);
            steps.push(Step::Play(me, timer.to_string().into()));
            steps.push(Step::Wait(Duration::from_millis(rng.u64(..4))));
        }
        steps.extend([Step::Wait(Duration::from_secs(1)), Step::Wait(Duration::MAX)]);
        let played = run_script(load, &module, None, &steps).unwrap();
        let news: Vec<Value> =
            serde_json::from_str(&serde_json::to_string(&played.news).unwrap()).unwrap();
        let fired =
            Vec::from_iter(news.iter().map(|it| &it["value"]).filter(|it| it[0] == "timer"));
        let set = played.outcomes.iter().filter(|it| **it == Outcome::Taken).count();
        assert_eq!(fired.len(), set, "seed {seed}");
        (taken, results) =
            (taken + set, results + fired.iter().filter(|it| it[7]["keys"][&key] == key).count());
    }
    assert!(
        (120..500).contains(&taken) && results == 60,
        "{taken} were taken, with {results} results"
    );
}

#[test]
fn a_rule_is_told_who_when_and_where() {
    let module = class(
        r#"static topics = ["a", "b"]; static moves = { go: [] };
        say(ctx, what) { ctx.tell([what, ctx.account, ctx.player, ctx.now, ctx.position, ctx.topic]); }
        start(ctx) { this.say(ctx, "start"); }
        go(ctx) { this.say(ctx, "go"); ctx.after(7, "say", "timer"); console.log("gone"); }"#,
    );
    let (ann, wait) = (PeerId([1; 32]), Step::Wait(Duration::from_millis(10)));
    let steps = [wait.clone(), Step::Play(ann, r#"["go"]"#.into()), wait];
    let news = run_script(load, &module, "b".parse().ok(), &steps).unwrap().news;
    let told = news.iter().filter(|it| matches!(it, News::Told(_) | News::Logged(_)));
    let (told, key) = (Vec::from_iter(told.map(|it| json!(it)["value"].take())), ann.to_string());
    let expected = json!([
        ["start", "", "", 0, 0, "b"],
        "gone",
        ["go", key, key, 10, 1, "b"],
        ["timer", "", "", 17, 1, "b"]
    ]);
    assert_eq!(json!(told), expected);
}
