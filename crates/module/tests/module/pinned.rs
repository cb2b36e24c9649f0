//! ABI 1 never changes, since stored worlds must replay as they ran. A change that fails here needs a new ABI.

use murmuration_module::{Limits, Prepared, State};

use crate::support::*;

const PARTS: &str = r#"
    (table funcref (elem $mix $rule)) (global $g (mut f64) (f64.const 1.5))
    (func $mix (param i32) (result i32 f32) (local i64 f32)
        (block (block (br_table 0 1 (local.get 0))) (return (i32.const 1) (f32.const 2)))
        (i64.store16 offset=4095 (local.get 0) (local.get 1)) (f64.store (i32.const 9000) (global.get $g))
        (if (local.get 0) (then (global.set $g (f64.sqrt (global.get $g)))) (else nop))
        (memory.size) (f32.div (local.get 2) (local.get 2)))"#;

const RULE: &str = r#"(local i32)
    (loop (call_indirect (param i32) (result i32 f32) (local.get 0) (i32.const 0)) drop drop
        (br_if 0 (i32.ne (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 5))))
    (memory.fill (i32.const 100) (i32.const 49) (i32.const 20000)) (drop (memory.grow (i32.const 1)))
    (memory.copy (i32.const 70000) (i32.const 100) (i32.const 64))
    (call $put «land¦-3» (i32.const 70000) (i32.const 64)) (call $put «land¦north» «[1]») (call $put «turn» «2»)
    (call $put «gone¦1» «1») (call $delete «gone»)
    (drop (call $get «land¦-3» (i32.const 0) (i32.const 99))) (drop (call $count «land»))
    (drop (call $next «land» (i32.const 1) (i32.const 0) (i32.const 99)))
    (drop (call $inherited (i32.const 0) (i32.const 0) (i32.const 99)))
    (call $say (i32.const 5) (i32.const 0) (call $fields (i32.const 0) (i32.const 99)))
    (call $say (i32.const 4) «[{"after_ms":5},7]») (call $say (i32.const 6) «a line»)
    (if (call $input (i32.const 0) (i32.const 9)) (then (call $deep)))"#;

#[test]
fn the_code_the_steps_the_root_and_the_bytes_of_abi_1_are_pinned() {
    let (file, mut state) =
        (file(RULE, &format!("{PARTS} (func $deep (call $deep))")), State::default());
    let steps =
        [&b""[..], b"deep"].map(|input| run_with(&file, &mut state, input, Limits::RULE).steps);
    let code = blake3::hash(Prepared::new(&file).unwrap().code());
    let encoded = blake3::hash(&state.encode());
    let found = format!(
        "{steps:?} {:.16} {:.16} {:.16}",
        code.to_hex(),
        hex::encode(state.root()),
        encoded.to_hex()
    );
    assert_eq!(found, "[22751, 44722] d0b823a1f898b06a f2e0422dc1de1954 c3832378a8cd51b1");
}
