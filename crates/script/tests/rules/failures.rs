use murmuration_module::{Limits, Verdict};
use serde_json::json;

use crate::support::{Playing, assert_has, load};

const GAME: &str = r#"import { Game } from "murmuration-peer";
import { descend } from "./lib/deep.js";

interface Unused {
  takes: "lines";
}

export default class extends Game {
  static moves = { throws: [], reads: [], spins: [], counts: [], hoards: [], recurses: [], cleans: [], catches: [] };
  done: unknown[] = [];

  throws(): void {
    this.done.push(1);
    throw "a bare string";
  }
  reads(): void {
    this.done.push(
      1,
      (this as any).absent.name,
    );
  }
  spins(): void {
    this.done.push(1);
    try { for (;;); } finally { this.done.push(2); }
  }
  counts(): void {
    let count = 0;
    while (count >= 0) count = (count + 1) % 5;
  }
  hoards(): void {
    try { new Uint8Array(1e9); } catch {}
  }
  recurses(): void {
    descend(1e8);
  }
  cleans(): void {
    try {
      JSON.parse("{");
    } finally {
      this.done.pop();
    }
  }
  catches(): void {
    try { this.reads(); } catch {}
    this.done.push(NaN);
  }
}
"#;

#[test]
fn a_rule_that_fails_names_its_file_and_line() {
    let deep = "\nexport const descend = (it) => it && descend(it - 1) + 1;";
    let mut game = Playing::start(&load(&[("game.ts", GAME), ("lib/deep.js", deep)]).unwrap());
    for (name, words) in [
        ("throws", "a bare string at game.ts:14"),
        ("reads", "of undefined at game.ts:17"),
        ("spins", "steps at game.ts:24"),
        ("counts", "steps at game.ts:28"),
        ("hoards", "of memory at game.ts:31"),
        ("recurses", "too deeply at lib/deep.js:2"),
        ("cleans", " at game.ts:38"),
        ("catches", "and null (in catches)"),
    ] {
        assert_has(&game.failure(json!([name])), words);
    }
}

#[test]
fn a_value_that_json_would_not_give_back_fails_its_rule() {
    let mut game = Playing::evaluating();
    let values = "NaN | -Infinity | 1n | Symbol() | () => 1 | new Map() | new Date(0) | /a/ | new Uint8Array(1) | Object(1) \
        | new (class A {})() | Object.create({ a: 1 }) | [undefined] | [, 1] | Array(4e9) \
        | Object.assign([], { a: 1 }) | Object.assign([], { [-1]: 1 }) | { [Symbol()]: 1 } | this \
        | (it => (it.it = it))({}) | Array(101).fill().reduce((it) => [it], 0)";
    for value in values.split(" | ") {
        for place in [
            "this.x = $",
            "this.t.x = $",
            "this.l.push($)",
            "this.t = { x: $ }",
            "ctx.tell($)",
            "ctx.after(1, 'ring', $)",
        ] {
            let code = format!("this.d.begun = 1; {}", place.replace('$', value));
            assert_has(&game.failure(json!(["act", code, null])), " cannot hold ");
        }
    }
    game.act("this.x = this.t.x = Array(100).fill().reduce((it) => [it], 0)");
}

#[test]
fn what_rules_lack_says_what_to_use() {
    let mut game = Playing::evaluating();
    for (code, words) in [
        ("Math.random()", "ctx.draw"),
        ("crypto.randomUUID()", "ctx.draw"),
        ("Date.now()", "ctx.now"),
        ("Date()", "ctx.now"),
        ("new Date()", "ctx.now"),
        ("new (new Date(0).constructor)()", "ctx.now"),
        ("performance.now()", "ctx.now"),
        ("setTimeout(() => {})", "ctx.after"),
        ("this.lazy()", "act must run to its end"),
        ("void Promise.resolve().then(() => this.l.push(1))", "act must run to its end"),
        ("ctx.after(1, 'lazy')", "lazy must run to its end"),
        ("ctx.after(1, 'gold')", "the name of a method"),
        ("ctx.after(-1, 'ring')", "-1 is no delay"),
        (
            "ctx.showdown({ name: 'a', commitMs: 1, revealMs: 1, players: ['ann'] }, 'ring')",
            "ctx.player",
        ),
        ("this.t = []", "t is a table"),
        ("delete this.t", "t is a table"),
        ("this.t['\\ud800'] = 1", "cannot name a row"),
        ("this.t['k'.repeat(2000)] = 1", "longer than 1024 bytes"),
        ("this['a\\0b'] = 1", "cannot name a field"),
        ("throw a", "it threw no Error"),
    ] {
        assert_has(&game.failure(json!(["act", code, {"toString": 1}])), words);
    }
    assert_eq!(game.act("ctx.tell(new Date(ctx.now).toISOString())"), "1970-01-01T00:00:00.005Z");
}

#[test]
fn a_move_that_is_refused_or_malformed_changes_nothing() {
    let mut game = Playing::evaluating();
    let before = game.text();
    let refused = game.play(json!(["act", "this.t.a = 1; throw new Illegal('no \\ud800')", 0]));
    assert_eq!(refused.verdict, Verdict::Refused("no \u{fffd}".into()));
    let calls = json!([
        ["act", "1"],
        ["act", 1, 1],
        ["act", "1", 1, 1],
        ["ring", 1],
        ["constructor"],
        ["__proto__"],
        [],
        {},
        7,
        null
    ]);
    for call in calls.as_array().unwrap() {
        assert_eq!(game.play(call.clone()).verdict, Verdict::Malformed, "{call}");
    }
    assert!(matches!(
        game.run("timer", json!(["gone"]), Limits::RULE).verdict,
        Verdict::Failed(..)
    ));
    assert_eq!(game.text(), before);
}

#[test]
fn a_rule_that_a_large_entry_has_cost_its_steps_names_that() {
    let mut game = Playing::evaluating();
    let fill = "this.t.a = this.l = Array.from({ length: 120000 }, (_, at) => Math.sqrt(at))";
    assert_eq!(game.run("move", json!(["act", fill, 0]), Limits::LARGE).verdict, Verdict::Taken);
    for (code, words) in
        [("this.l.pop()", "kB of the field l, so make"), ("this.t.a.pop()", "kB in t")]
    {
        assert_has(&format!("{:?}", game.play(json!(["act", code, 0])).verdict), words);
    }
}

#[test]
fn no_field_grows_until_rules_cannot_use_it() {
    for item in [
        "Math.sqrt(at + 2)",
        "({ at, name: 'plot', rent: 5 })",
        "'привет, как дела у тебя'",
        "1e300",
        "5e-324",
    ] {
        let (mut game, mut rng) =
            (Playing::evaluating(), fastrand::Rng::with_seed(item.len() as u64));
        let grow = format!("for (let at = 0; at < a; at++) this.l.push({item})");
        // A player halves its additions each time that one fails.
        let (mut count, mut words) = (rng.u32(30_000..60_000), String::new());
        for _ in 0..12 {
            if let Verdict::Failed(_, why) = game.play(json!(["act", grow, count])).verdict {
                count /= 2;
                words += &why;
            }
        }
        assert_has(&words, "l may not grow");
        let ran = game.play(json!(["act", "this.l.pop()", 0]));
        assert!(
            ran.verdict == Verdict::Taken && ran.steps < Limits::RULE.steps * 3 / 4,
            "{item}: {ran:?}"
        );
    }
}
