//! Built rules mean what their source means under TypeScript's compiler and Node.js, or they are refused.
//!
//! `bindings/node/test/builder.test.ts` compares generated rules with those two.

use murmuration_module::{Limits, Module, Verdict};
use serde_json::{Value, json};

use crate::support::{IMPORT, Playing, assert_has, class, load};

/// A game whose one field has this value, after these lines.
fn typed(before: &str, value: &str) -> Result<Module, String> {
    let game = format!("{IMPORT}\n{before}\nexport default class extends Game {{ it = {value}; }}");
    let items = "export enum Item { Ore = 'Ore', Two = 2 }\nexport interface Plot {}\nexport default interface Main {}";
    let index = "export * from './items.js'; export * as all from './items.js'; export { Item as default } from './items.js';";
    load(&[("game.ts", &game), ("items.ts", items), ("index.ts", index), ("a.json", "[7]")])
}

#[test]
fn only_a_number_has_a_reverse_entry_in_an_enum() {
    for (before, wanted) in [
        (
            "import Item from './index.js'; enum E { Ore = Item.Ore, Usual = Item.Ore, Two = Item.Two, Three }",
            json!({"Ore": "Ore", "Usual": "Ore", "Two": 2, "Three": 3, "2": "Two", "3": "Three"}),
        ),
        (
            "const a = 'A'; enum E { A = 'A' } enum E { B = `${a}b`, C = B + 'c', D = (a) }",
            json!({"A": "A", "B": "Ab", "C": "Abc", "D": "A"}),
        ),
        (
            "import { all } from './index.js'; declare const enum D { A = 4, B } const E = { b: D.B, two: all.Item.Two };",
            json!({"b": 5, "two": 2}),
        ),
    ] {
        assert_eq!(Playing::start(&typed(before, "{ ...E }").unwrap()).json()["it"], wanted);
    }
}

#[test]
fn what_would_mean_something_else_is_refused_with_its_line() {
    for (before, words) in [
        ("namespace N { export let rate = 0; rate = 20; }", "non-const"),
        (
            "const a = 1; namespace N { export const a = 2; } namespace N { export const b = a; }",
            "write N.a",
        ),
        (
            "namespace N.M { export const a = 2; } namespace N.M { export const b = () => a; }",
            "write N.M.a",
        ),
        ("namespace N { export declare const a: 1; export const b = a; }", "write N.a"),
        (
            "namespace N { export enum E { A } } namespace N { export enum E { B = 1 } }",
            "one block",
        ),
        ("namespace N { export const a = 1, b = () => a; } (N as any).a = 2;", "write N.a"),
        ("namespace N.M { export const a = 1, b = () => a; } (N.M['a'] as any)++;", "write M.a"),
        ("namespace N { export const a = 1, b = () => a; } Object.assign(N, {});", "write N.a"),
        (
            "namespace N { export const a = function (this: any) { return this; }; a(); }",
            "write N.a",
        ),
        ("enum E { E = 2, B = E + [1].length }", "its own name"),
        ("import * as prices from './a.json'; prices[0];", "only a default export"),
        ("enum E { A = +'5' }", "write the number"),
        ("enum E { A = '\\ud800' }", "surrogate"),
        ("String.raw`</script>`;", "tagged template"),
        ("export { Plot } from './items.js';", "Plot is only a type"),
        ("export { default as Main } from './items.js';", "default is only a type"),
        ("import { Plot } from './index.js'; export { Plot };", "Plot is only a type"),
        ("export { Absent } from './index.js';", "no export named Absent"),
        ("void (async () => { throw new Error('unheard'); })();", "unheard"),
    ] {
        let error = typed(before, "1").unwrap_err();
        assert_has(&error, words);
        assert_has(&error, "game.ts:2");
    }
    let merged = "const b = 1; namespace N { export const a = 2; } namespace N { const a = 3; export const c = a + b + N.a; }";
    assert_eq!(Playing::start(&typed(merged, "N.c").unwrap()).json()["it"], 6);
    let whole = typed("import * as prices from './a.json';", "prices.default[0]");
    assert_eq!(Playing::start(&whole.unwrap()).json()["it"], 7);
    typed("Promise.reject(1).catch(() => {});", "1").unwrap();
}

#[test]
fn a_move_cannot_have_the_name_of_a_rule_that_runs_by_itself() {
    for name in ["start", "joined", "left", "migrate"] {
        let error = class(&format!("static moves = {{ {name}: [] }};\n{name}() {{}}")).unwrap_err();
        assert_has(&error, &format!("{name} cannot be a move"));
        assert_has(&error, "game.js:2");
    }
    assert_has(&class("static moves = { constructor: [] }").unwrap_err(), "cannot be a move");
}

#[test]
fn an_error_in_an_async_helper_is_its_rules() {
    let mut game = Playing::evaluating();
    let before = game.text();
    let buy = "(async () => { throw new Illegal('too poor'); })(); this.l.push(1)";
    assert_eq!(game.play(json!(["act", buy, 0])).verdict, Verdict::Refused("too poor".into()));
    assert_eq!(game.text(), before);
    for (code, words) in [
        ("(async () => null.a)()", "of null"),
        ("Promise.reject(new Error('no'))", "no"),
        ("new Promise((done) => setTimeout(done))", "ctx.after"),
        ("(async function* () { throw 'early'; })().next()", "early"),
    ] {
        assert_has(&game.failure(json!(["act", format!("{code}; this.l.push(1)"), 0])), words);
    }
    assert_eq!(game.act("void (async () => ctx.tell('done'))()"), "done");
    let patch = "static version = 2; async carry(old) {\nold.lnad.a; } migrate(ctx, old) { this.carry(old); }";
    assert_has(&format!("{:?}", game.patch(&class(patch).unwrap()).verdict), "at game.js:2");
}

#[test]
fn initial_values_are_computed_once() {
    let mut game = Playing::start(&class("static last = 0; a = ++this.constructor.last;").unwrap());
    assert_eq!(game.json(), json!({"a": 1}));
    let patch = "static deck = [1, 2, 3]; a = 0; hand = this.constructor.deck.splice(0, 2);";
    assert_eq!(game.patch(&class(patch).unwrap()).verdict, Verdict::Taken);
    assert_eq!(game.json(), json!({"a": 1, "hand": [1, 2]}));
}

#[test]
fn what_would_come_back_as_something_else_is_not_stored() {
    let error = class("hero = { health: 1,\nget isDead() { return false; } };").unwrap_err();
    assert_has(&error, "the getter or setter isDead (at game.js:2) in hero");
    let own = "Object.defineProperty(this, 'a', { get: () => 1, enumerable: true });";
    assert_has(&class(&format!("constructor() {{ super(); {own} }}")).unwrap_err(), "getter");
    let mut game = Playing::evaluating();
    for value in [
        "{ get a() { return 1; } }",
        "{ set a(it) {} }",
        "Object.defineProperty({}, 'a', { value: 1 })",
        "Object.defineProperty([0], 0, { get: () => 1 })",
        "new (class Stack extends Array {})()",
    ] {
        for place in ["this.x = $", "this.t.x = [$]", "ctx.after(1, 'ring', $)"] {
            let code = place.replace('$', value);
            assert_has(&game.failure(json!(["act", code, 0])), " cannot hold ");
        }
    }
    assert_has(&game.failure(json!(["act", "this.t = { get a() { return 1; } }", 0])), "getter");
    assert_eq!(game.act("ctx.tell({ get a() { return 1; } })"), json!({"a": 1}));
    let patch = class(&format!("static version = 2; migrate() {{ {own} }}")).unwrap();
    assert_has(&format!("{:?}", game.patch(&patch).verdict), "getter");
}

#[test]
fn a_field_sorts_whole_keys_as_a_table_does() {
    let keys = "3 2147483648 4294967295 9999999999 10000000000 9223372036854775807 -0 007 9223372036854775808 a";
    let (keys, mut game) = (Vec::from_iter(keys.split(' ')), Playing::evaluating());
    let set = "for (const key of a.reverse()) this.t[key] = this.d[key] = 1";
    assert_eq!(game.play(json!(["act", set, keys])).verdict, Verdict::Taken);
    assert_eq!(game.act("ctx.tell([this.t, this.d].map(Object.keys))"), json!([keys, keys]));
}

#[test]
fn no_line_of_log_fails_a_rule() {
    let code = "const ring = { id: 7n }; ring.next = ring;
        console.log(ring, Symbol('s'), { toJSON() { throw 1; } }); console.assert(true, 'no'); console.assert(false, 'yes');
        console.table([1]); console.time(); console.groupEnd()";
    let ran = Playing::evaluating().run("move", json!(["act", code, 0]), Limits::RULE);
    assert_eq!(ran.verdict, Verdict::Taken);
    let lines =
        [r#"{"id":"7n","next":"[again]"} Symbol(s) [object]"#, "Assertion failed: yes", "[1]"];
    assert_eq!(ran.log, lines);
}

#[test]
fn a_clone_is_a_copy_or_an_error() {
    let mut game = Playing::evaluating();
    let code = "const bytes = Uint8Array.of(1, 2, 3), day = new Date(5);
        const it = structuredClone({ bytes, buffer: bytes.buffer, view: new DataView(bytes.buffer, 1), name: /^a/i,
            error: new RangeError('far', { cause: 4 }), boxed: Object(5), days: [day, day] });
        it.bytes[1] = 9;
        ctx.tell([it.buffer.byteLength, it.view.getUint8(0), bytes[1], String(it.name), it.error instanceof RangeError,
            it.error.message, it.error.cause, it.boxed + 1, it.days[0] === it.days[1]])";
    assert_eq!(game.act(code), json!([3, 9, 2, "/^a/i", true, "far", 4, 6, true]));
    for value in ["Symbol()", "new WeakMap()", "Promise.resolve()", "[].values()"] {
        let call: Value = json!(["act", format!("void structuredClone([{value}])"), 0]);
        assert_has(&game.failure(call), "cannot be cloned");
    }
}
