//! What a rule can do, and how each way to overdo it ends.

use murmuration_module::{Failure, Limits, Module, State, Verdict};

use crate::support::*;

fn land() -> State {
    let mut state =
        State::from_json(r#"{"land":{"2":20,"10":100,"x":1},"turn":3,"woods":{"1":1}}"#).unwrap();
    state.reshape(&["land".into(), "woods".into()]);
    state
}

#[test]
fn a_rule_reads_its_input_and_the_state() {
    let room = "(i32.const 0) (i32.const 99)";
    for (call, wanted) in [
        ("$input", "[7]"),
        ("$get «turn»", "3"),
        ("$get «land»", ""),
        ("$get «land¦10»", "100"),
        ("$get «land¦010»", "none"),
        ("$next «land» (i32.const 0)", "land\x002"),
        ("$next «land» (i32.const 1)", "land\0x"),
        ("$next «land¦3» (i32.const 0)", "land\x0010"),
        ("$next «land¦x» (i32.const 1)", "land\x0010"),
        ("$next «land¦x» (i32.const 0)", "none"),
        ("$next «woods¦1» (i32.const 1)", "none"),
        ("$next «» (i32.const 0)", "none"),
        ("$fields", r#"["land","turn","woods"]"#),
        ("$inherited (i32.const 0)", "none"),
    ] {
        let ran = run(&format!("(call $answer (call {call} {room}))"), "", &mut land());
        assert_eq!(ran.verdict, Verdict::Refused(wanted.into()), "{call}");
    }
    let short =
        run("(call $answer (call $get «land¦10» (i32.const 0) (i32.const 2)))", "", &mut land());
    assert_eq!(short.verdict, Verdict::Refused("10\0".into()));
    let count = run("(call $answer (call $count «land»))", "", &mut land());
    assert_eq!(count.verdict, Verdict::Refused("\0\0\0".into()));
}

#[test]
fn a_migration_reads_inherited_bytes_in_pieces() {
    let rule = "(call $answer (call $inherited (i32.const 2) (i32.const 0) (i32.const 2)))";
    let mut instance = Module::load(&file(rule, "")).unwrap().instance();
    let ran =
        instance.run_inheriting(&mut land(), b"", Limits::LARGE, Some("abcde".into())).unwrap();
    assert_eq!(ran.verdict, Verdict::Refused("cd\0\0\0".into()));
}

#[test]
fn only_a_rule_that_is_taken_changes_anything() {
    let work = r#"(call $put «land¦7» «70») (call $delete «woods») (call $say (i32.const 5) «{"won":1}»)
        (call $say (i32.const 4) «[{"after_ms":5,"showdown":null},["tick"]]») (call $say (i32.const 6) «hello»)"#;
    let mut state = land();
    let ran = run(work, "", &mut state);
    assert_eq!(
        state.value_at(&[""; 0]).unwrap(),
        r#"{"land":{"2":20,"7":70,"10":100,"x":1},"turn":3}"#
    );
    assert_eq!((ran.timers[0].after_ms, ran.timers[0].call.as_str()), (5, r#"["tick"]"#));
    assert_eq!(ran.told[0].as_str(), r#"{"won":1}"#);
    for (end, wanted) in [
        ("(call $say (i32.const 1) «no»)", Verdict::Refused("no".into())),
        ("(call $say (i32.const 2) «»)", Verdict::Malformed),
        (
            "(call $say (i32.const 3) «at a.rs:7») unreachable",
            Verdict::Failed(Failure::Said, "at a.rs:7".into()),
        ),
    ] {
        let ran = run(&format!("{work} {end}"), "", &mut land());
        assert_eq!(
            (ran.verdict, ran.timers.len(), ran.told.len(), ran.log),
            (wanted, 0, 0, vec!["hello".into()])
        );
    }
}

#[test]
fn each_bomb_fails_alike_in_both_engines() {
    let many_locals = format!("(func $deep (local {}) (call $deep))", "i64 f64 ".repeat(2_000));
    for (rule, more, wanted) in [
        ("(loop (br 0))", "", Failure::Steps),
        (
            "(loop (memory.fill (i32.const 0) (i32.const 1) (i32.const 60000000)) (br 0))",
            "",
            Failure::Steps,
        ),
        (
            "(loop (drop (call $get «land¦2» (i32.const 0) (i32.const 9))) (br 0))",
            "",
            Failure::Steps,
        ),
        ("(call $rule)", "", Failure::Stack),
        ("(call $deep)", &many_locals, Failure::Stack),
        ("(call_indirect (i32.const 0))", "(table funcref (elem $rule))", Failure::Stack),
        ("(drop (memory.grow (i32.const 1023)))", "", Failure::Memory),
        ("(drop (memory.grow (i32.const -1)))", "", Failure::Memory),
        ("unreachable", "", Failure::Trap),
        ("(drop (i32.div_u (i32.const 1) (i32.const 0)))", "", Failure::Trap),
        ("(i64.store (i32.const 0x3fffffc) (i64.const -1))", "", Failure::Trap),
        ("(i32.store (i32.const -4) (i32.const 0))", "", Failure::Trap),
        ("(drop (i32.load offset=0xffffffff (i32.const 0)))", "", Failure::Trap),
        ("(memory.fill (i32.const -33000000) (i32.const 0) (i32.const 9))", "", Failure::Trap),
        ("(memory.copy (i32.const 0) (i32.const -33000000) (i32.const 9))", "", Failure::Trap),
        ("(drop (call $input (i32.const -33000000) (i32.const 9)))", "", Failure::BadCall),
        ("(call $put «turn» (i32.const 0x3ffffff) (i32.const 2))", "", Failure::BadCall),
        ("(call $put «turn» «NaN»)", "", Failure::BadCall),
        ("(call $put «turn¦1» «1»)", "", Failure::BadCall),
        ("(call $say (i32.const 4) «[{},1]»)", "", Failure::BadCall),
        ("(call $say (i32.const 0) «{}»)", "", Failure::BadCall),
        ("(call $say (i32.const 7) «»)", "", Failure::BadCall),
        ("(loop (call $say (i32.const 5) «1») (br 0))", "", Failure::BadCall),
        ("(loop (call $say (i32.const 4) «[{\"after_ms\":1},1]») (br 0))", "", Failure::BadCall),
    ] {
        let ran = run(&format!("(call $put «turn» «4») {rule}"), more, &mut land());
        assert_eq!(failure(ran).0, wanted, "{rule}");
    }
}

#[test]
fn a_rule_pays_for_the_memory_that_must_be_restored() {
    let stores = |stride| {
        let rule = format!(
            "(local i32) (loop (i32.store8 (i32.mul (local.get 0) (i32.const {stride})) (i32.const 1))
                (br_if 0 (i32.ne (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 1000))))"
        );
        run(&rule, "", &mut land()).steps
    };
    assert_eq!(stores(4_096) - stores(1), 999 * 500);
}

#[test]
fn a_rule_pays_for_the_depth_that_chosen_keys_have_made() {
    let (mut deep, rule) = (land(), format!("(call $put «land¦{}» «1»)", "¦".repeat(200)));
    crate::store::spine(200)
        .for_each(|it| deep.put("land", Some(str::from_utf8(&it).unwrap()), b"1").unwrap());
    let more =
        |rule: &str| run(rule, "", &mut deep.clone()).steps - run(rule, "", &mut land()).steps;
    assert!(more(&rule) > 1_390 * 300);
    assert_eq!(more("(call $put «land¦2» «1»)"), 0);
}

#[test]
fn a_used_instance_cannot_be_told_from_a_new_one() {
    let addresses =
        [0, 4_093, 131_069, (32 << 20) - 3, (32 << 20) + 4_093, 40 << 20, (64 << 20) - 8];
    let probe = |it| {
        format!(
            "(if (i64.ne (i64.load (i32.const {it})) (i64.const 0)) (then unreachable))
            (i64.store (i32.const {it}) (i64.const -1))"
        )
    };
    let rule = String::from_iter(addresses.map(probe))
        + "(if (i32.or (global.get $seen) (i32.load (i32.const 20479))) (then unreachable))
        (if (i32.ne (memory.grow (i32.const 9)) (i32.const 2)) (then unreachable))
        (global.set $seen (call $input (i32.const 20479) (i32.const 3)))";
    assert_eq!(
        run(&rule, "(global $seen (mut i32) (i32.const 0))", &mut land()).verdict,
        Verdict::Taken
    );
}

#[test]
fn memory_that_a_large_rule_has_grown_is_gone_for_the_next() {
    let rule = "(if (call $input (i32.const 0) (i32.const 0)) (then (drop (memory.grow (i32.const 1100)))))
        (i32.store (i32.const 70000000) (i32.const 1))";
    let mut instance = Module::load(&file(rule, "")).unwrap().instance();
    assert_eq!(instance.run(&mut land(), b"grow", Limits::LARGE).unwrap().verdict, Verdict::Taken);
    assert_eq!(failure(instance.run(&mut land(), b"", Limits::RULE).unwrap()).0, Failure::Trap);
}

#[test]
fn every_nan_is_the_same() {
    let rule = "(if (i64.ne (i64.reinterpret_f64 (f64.div (f64.load (i32.const 0)) (f64.const 0)))
            (i64.const 0x7ff8000000000000)) (then unreachable))
        (if (i32.ne (i32.reinterpret_f32 (f32.add (f32.const -nan:0x12345) (f32.const 1)))
            (i32.const 0x7fc00000)) (then unreachable))";
    assert_eq!(run(rule, "", &mut land()).verdict, Verdict::Taken);
}

#[test]
fn a_trap_names_its_place() {
    let spin = "(func $_ZN6market5claim17h0123456789abcdefE (loop (br 0)))";
    let rule =
        "(i32.store8 (i32.const 0) (i32.const 55)) (call $_ZN6market5claim17h0123456789abcdefE)";
    let words = failure(run(rule, spin, &mut land())).1;
    assert_eq!(words, "it ran out of its 50000000 steps in market::claim, called by rule");
    let locate =
        r#"(func (export "locate") (call $say (i32.const 3) (i32.const 0) (i32.const 1)))"#;
    assert_eq!(
        failure(run(rule, &format!("{spin} {locate}"), &mut land())).1,
        "it ran out of its 50000000 steps 7"
    );
    let endless = r#"(func (export "locate") (loop (br 0)))"#;
    assert_eq!(
        failure(run("unreachable", endless, &mut land())),
        (Failure::Trap, "it aborted in rule".into())
    );
}
