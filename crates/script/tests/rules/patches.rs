use murmuration_module::{Limits, State, Verdict};
use serde_json::json;

use crate::support::{Playing, assert_has, class};

fn patched(members: &str) -> Playing {
    let mut game = Playing::evaluating();
    game.act("this.t = { a: 1, b: 2 }; this.d = { c: 3 }; this.l = [4]");
    assert_eq!(game.patch(&class(members).unwrap()).verdict, Verdict::Taken);
    game
}

#[test]
fn by_default_a_patch_keeps_every_field_and_adds_its_new_ones() {
    let game = patched(
        "static version = 2; static tables = ['d', 'u']; d = { x: 0 }; u = { y: 5 }; tax = 6",
    );
    let expected = json!({"t": {"a": 1, "b": 2}, "d": {"c": 3}, "l": [4], "u": {"y": 5}, "tax": 6});
    assert_eq!(game.json(), expected);
}

#[test]
fn a_migration_fills_a_new_state_from_the_old() {
    let game = patched(
        "static version = 3; static tables = ['t', 'u']; t = {}; u = {}; l = ['default'];
        migrate(ctx, old, from) { this.u = old.t; this.u.a += 10; this.t.sum = structuredClone(old).d.c + from; }",
    );
    assert_eq!(game.json(), json!({"t": {"sum": 4}, "u": {"a": 11, "b": 2}, "l": ["default"]}));
}

#[test]
fn a_state_of_the_same_version_is_not_migrated_again() {
    assert_eq!(
        patched("l = []; migrate(ctx, old) { this.l = [...old.l, 0]; }").json()["l"],
        json!([4])
    );
}

#[test]
fn a_patch_pays_nothing_for_a_table_that_it_keeps() {
    for migration in ["", "migrate(ctx, old) { super.migrate(ctx, old); this.t[0]++; }"] {
        let mut game = Playing::evaluating();
        game.run(
            "move",
            json!(["act", "for (let at = 0; at < 20000; at++) this.t[at] = 1", 0]),
            Limits::LARGE,
        );
        let module =
            class(&format!("static version = 2; static tables = ['t']; t = {{}}; {migration}"));
        let ran = game.patch(&module.unwrap());
        assert!(ran.verdict == Verdict::Taken && ran.steps < 500_000, "{ran:?}");
        assert_eq!(game.state.count("t"), 20_000);
    }
}

#[test]
fn the_bytes_of_a_rust_game_are_not_taken_for_an_empty_state() {
    let input = br#"["migrate",{"from":1},"","",0,0,null,null]"#;
    let mut instance = class("").unwrap().instance();
    let ran =
        instance.run_inheriting(&mut State::default(), input, Limits::LARGE, Some(vec![1].into()));
    assert_has(&format!("{:?}", ran.unwrap().verdict), "must be in Rust");
}
