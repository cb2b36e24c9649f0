//! A game's digest is the same in a program with another floating-point mode, blocked signals, a small stack and a fork.

#![expect(unsafe_code, reason = "this test sets a thread up as programs in C do")]

use murmuration::PeerId;
use murmuration_game::{Step, run_script};
use murmuration_module::Module;

const RULES: &str = r#"
    import { Game } from "murmuration-peer";
    const nest = (depth) => (depth ? nest(depth - 1) + 1 : 0);
    export default class extends Game {
        static moves = { divide: ["number"], cool: [], nest: ["integer"] };
        third = 1 / 3; shares = []; heat = 1; depth = 0;
        divide(ctx, it) { this.shares.push(it / 3, -it / 10, Math.sqrt(it), Math.fround(it / 7)); }
        cool() { for (let it = 0; it < 7000; it++) this.heat *= 0.9; }
        nest(ctx, depth) { this.depth = nest(depth); }
    }"#;
const MOVES: [&str; 6] = [
    r#"["divide",1]"#,
    r#"["divide",0.7]"#,
    r#"["divide",1.7976931348623159e308]"#,
    r#"["cool"]"#,
    r#"["nest",380]"#,
    r#"["nest",100000]"#,
];
const PINNED: &str = "1d5529603b28c13cd354261640793e09a65a9fe7d21fe9f86ec4ddb2f3f3ceaa";

/// Rounding towards zero, and no subnormal numbers.
const ODD_MODE: u32 = 0xffc0;

fn swap_mode(mode: u32) -> u32 {
    let mut old = 0_u32;
    unsafe { std::arch::asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &mut old, in(reg) &mode) };
    old
}

fn digest(module: &[u8]) -> String {
    let steps = MOVES.map(|it| Step::Play(PeerId([1; 32]), it.into()));
    run_script(Module::load, module, None, &steps).unwrap().digest.to_string()
}

#[test]
fn the_pinned_digest_holds_whatever_the_program_has_done_to_its_thread() {
    let source = tempfile::Builder::new().suffix(".js").tempfile().unwrap();
    std::fs::write(&source, RULES).unwrap();
    let module = murmuration_script::build(&source).unwrap();
    assert_eq!(digest(&module), PINNED);
    let odd = move || {
        let mut signals = std::mem::MaybeUninit::uninit();
        unsafe {
            libc::sigfillset(signals.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
        }
        swap_mode(ODD_MODE);
        assert!(murmuration_script::build(&source).unwrap() == module);
        assert_eq!(digest(&module), PINNED);
        assert_eq!(swap_mode(ODD_MODE) & !0x3f, ODD_MODE, "the program keeps its mode");
        let (child, mut status) = (unsafe { libc::fork() }, -1);
        if child == 0 {
            let holds = std::panic::catch_unwind(|| digest(&module) == PINNED);
            unsafe { libc::_exit(i32::from(!holds.unwrap_or(false))) };
        }
        unsafe { libc::waitpid(child, &mut status, 0) };
        assert_eq!(status, 0);
    };
    std::thread::Builder::new().stack_size(192 << 10).spawn(odd).unwrap().join().unwrap();
}
