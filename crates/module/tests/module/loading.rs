//! What is refused at once, and what only this machine fails at.

use murmuration_module::*;

use crate::support::*;

fn refusal(file: &[u8]) -> String {
    let Err(LoadError::Invalid(words)) = Module::load(file) else { panic!("it was not refused") };
    words
}

#[test]
fn what_no_reset_could_undo_or_some_browser_could_not_run_is_refused() {
    let tangled = format!("(func (local {}) {})", "i32 ".repeat(9_000), "(block)".repeat(6_000));
    let swelling = format!("(func {})", "(call $rule)".repeat(100_000)).repeat(8);
    for (rule, more, wanted) in [
        ("(drop (v128.const i64x2 0 0))", "", "SIMD"),
        (
            "(table.copy (i32.const 0) (i32.const 0) (i32.const 0))",
            "(table 1 funcref)",
            "bulk memory",
        ),
        ("(table.set (i32.const 0) (ref.null func))", "(table 1 funcref)", "reference types"),
        ("(return_call $rule)", "", "tail call"),
        ("", r#"(data "passive")"#, "passive"),
        ("", "(start $rule)", "start function"),
        ("", "(memory 1)", "multiple memories"),
        ("", r#"(data (i32.const 131071) "ab")"#, "outside"),
        ("", "(table 1 funcref) (elem (i32.const 1) $rule)", "outside"),
        ("", "(table 100001 funcref)", "slots in its table"),
        ("", r#"(func (export "locate") (param i32))"#, "`locate`"),
        (&format!("(local {})", "i32 ".repeat(10_001)), "", "locals"),
        (&"nop ".repeat(270_000), "", "bytes in a function"),
        ("", &"(func)".repeat(50_000), "functions"),
        ("", &tangled, "locals times"),
        ("", &swelling, "once instrumented"),
    ] {
        let words = refusal(&file(rule, more));
        assert!(words.contains(wanted), "{wanted}: {words}");
    }
}

#[test]
fn a_module_must_start_and_say_what_it_is() {
    let with = |imports: &str, init: &str| {
        assemble(&format!(
            r#"{imports} (memory 1) (func (export "init") {init}) (func (export "rule"))"#
        ))
    };
    let saying = |manifest: &str| with(IMPORTS, &format!("(call $say (i32.const 0) «{manifest}»)"));
    let far = format!(
        "(i32.store (i32.const 0x2000000) (i32.const 1)) (call $say (i32.const 0) «{MANIFEST}»)"
    );
    for (file, wanted) in [
        (b"export default class {}".into(), "murmuration game build"),
        (assemble("(memory 1)"), "`init`"),
        (with(r#"(import "wasi" "clock_time_get" (func))"#, ""), "imports wasi.clock_time_get"),
        (with(r#"(import "murmuration" "say" (func))"#, ""), "wrong type"),
        (with("", ""), "no manifest"),
        (with("", "(loop (br 0))"), "ran out of its"),
        (with(IMPORTS, "(call $delete «a»)"), "only a rule"),
        (with(IMPORTS, "(call $say (i32.const 3) «SyntaxError at a.js:1»)"), "a.js:1"),
        (with(IMPORTS, &far), "32 MiB"),
        (saying(r#"{"abi":0,"version":1}"#), "ABI 0"),
        (saying(r#"{"abi":1}"#), "version"),
        (saying(r#"{"abi":1,"version":1,"tables":["a","a"]}"#), "tables"),
    ] {
        let words = refusal(&file);
        assert!(words.contains(wanted), "{wanted}: {words}");
    }
    // To refuse it would part this peer from those that can run it.
    let later = Module::load(&saying(r#"{"abi":3}"#));
    assert!(matches!(later, Err(LoadError::Machine(it)) if it.0.contains("ABI 3")));
}

#[test]
fn every_rule_starts_from_what_init_made_of_the_source() {
    let with = |source| {
        assemble(&format!(
            r#"{IMPORTS} (memory 1) (global $length (mut i32) (i32.const 0)) (@custom "{SOURCE_SECTION}" "{source}")
            (func (export "init") (global.set $length (call $input (i32.const 99999) (i32.const 99)))
                (call $say (i32.const 0) «{MANIFEST}»))
            (func (export "rule") (call $say (i32.const 1) (i32.const 99999) (global.get $length))
                (global.set $length (i32.const 0)) (i32.store (i32.const 99999) (i32.const 0)))"#
        ))
    };
    let ran = run_with(&with("chess"), &mut State::default(), b"", Limits::RULE);
    assert_eq!(ran.verdict, Verdict::Refused("chess".into()));
    assert_eq!(
        Prepared::new(&with("chess")).unwrap().code(),
        Prepared::new(&with("go")).unwrap().code()
    );
}

#[test]
fn damage_to_a_file_is_refused_or_gives_valid_code() {
    let whole = file(
        "(call $put «a» «1») (block (br_table 0 1 (i32.const 0)))",
        "(table funcref (elem $rule))",
    );
    for seed in 0..20_000 {
        let (rng, mut file) = (&mut fastrand::Rng::with_seed(seed), whole.clone());
        (0..rng.usize(1..3))
            .for_each(|_| file[rng.usize(..whole.len())] = rng.u8(..) >> rng.u8(..8));
        if let Ok(prepared) = Prepared::new(&file) {
            wasmparser::validate(prepared.code())
                .map(drop)
                .unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        }
    }
}

#[test]
fn an_engines_own_stack_running_out_is_no_outcome() {
    let rule =
        "(call $put «a» «1») (if (call $input (i32.const 0) (i32.const 0)) (then (call $rule)))";
    let prepared = Prepared::new(&file(rule, "")).unwrap();
    let engine = wasmi::Engine::new(wasmi::Config::default().set_max_recursion_depth(100));
    let compiled = Wasmi(wasmi::Module::new(&engine, prepared.code()).unwrap());
    let (mut instance, mut state) =
        (Module::new(prepared, compiled).unwrap().instance(), State::default());
    assert!(instance.run(&mut state, b"recurse", Limits::RULE).is_err());
    assert_eq!(state, State::default());
    assert_eq!(instance.run(&mut state, b"", Limits::RULE).unwrap().verdict, Verdict::Taken);
}
