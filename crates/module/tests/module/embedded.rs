//! Rules end alike whatever the program around them has done to its threads and its process.

#![expect(unsafe_code, reason = "these tests set a thread up as programs in C do")]

use std::time::{Duration, Instant};
use std::{fs, thread};

use murmuration_module::{Failure, Limits, Module, State};

use crate::support::*;

/// It stores to the same places before and after it calls itself, so the compiler keeps each one's mark in the frame.
fn wide_frames(stores: usize) -> Vec<u8> {
    let store = |it| format!("(i32.store offset={} (local.get 0) (local.get 0))", 4 * it);
    let stores = String::from_iter((0..stores).map(store));
    let deep = format!("(func $deep (param i32) {stores} (call $deep (local.get 0)) {stores})");
    file("(call $deep (i32.const 64))", &deep)
}

fn natively(file: &[u8]) -> String {
    let (mut instance, mut state) = (Module::load(file).unwrap().instance(), State::default());
    summary(&instance.run(&mut state, b"7", Limits::RULE).unwrap(), &state)
}

#[test]
fn the_widest_frames_meet_the_limit_of_slots_and_not_the_end_of_the_stack() {
    for stores in [60, 1_000] {
        let ran = run_with(&wide_frames(stores), &mut State::default(), b"", Limits::RULE);
        assert_eq!(failure(ran).0, Failure::Stack);
    }
}

#[test]
fn rules_end_alike_with_blocked_signals_and_a_small_stack() {
    let traps = [
        "unreachable",
        "(drop (i32.load (i32.const -1)))",
        "(drop (i32.div_u (i32.const 1) (i32.load (i32.const 0))))",
    ];
    for file in traps.map(|it| file(it, "")).into_iter().chain([wide_frames(20)]) {
        let (mut second, mut state) = (interpreted(&file).unwrap().instance(), State::default());
        let wanted = summary(&second.run(&mut state, b"7", Limits::RULE).unwrap(), &state);
        let found = thread::Builder::new().stack_size(64 << 10).spawn(move || {
            let mut all = std::mem::MaybeUninit::uninit();
            unsafe {
                libc::sigfillset(all.as_mut_ptr());
                libc::pthread_sigmask(libc::SIG_BLOCK, all.as_ptr(), std::ptr::null_mut());
            }
            natively(&file)
        });
        assert_eq!(found.unwrap().join().unwrap(), wanted);
    }
}

#[test]
fn a_thread_keeps_its_own_stack_for_signals() {
    let signal_stack = || {
        let mut it: libc::stack_t = unsafe { std::mem::zeroed() };
        unsafe { libc::sigaltstack(std::ptr::null(), &mut it) };
        (it.ss_sp, it.ss_size, it.ss_flags)
    };
    let before = signal_stack();
    natively(&file("nop", ""));
    assert_eq!(signal_stack(), before);
}

#[test]
fn a_process_that_is_forked_during_a_compilation_runs_the_same_rules() {
    // It is new to the cache, and long enough to be caught at work.
    let mark = fastrand::u32(..);
    let sum = format!("(i32.store (local.get 0) (i32.const {mark}))").repeat(200);
    let file = file("nop", &format!("(func (param i32) {sum})").repeat(100));
    let is_compiling = || {
        let mut threads = fs::read_dir("/proc/self/task").unwrap().flatten();
        threads.any(|it| fs::read(it.path().join("comm")).is_ok_and(|it| it == b"rules-compiler\n"))
    };
    thread::scope(|scope| {
        let parent = scope.spawn(|| natively(&file));
        while !is_compiling() && !parent.is_finished() {}
        let child = unsafe { libc::fork() };
        if child == 0 {
            let is_taken = std::panic::catch_unwind(|| natively(&file).starts_with("Taken"));
            unsafe { libc::_exit(i32::from(!is_taken.unwrap_or(false))) };
        }
        let (began, mut status) = (Instant::now(), -1);
        while unsafe { libc::waitpid(child, &mut status, libc::WNOHANG) } == 0 {
            if began.elapsed() > Duration::from_secs(600) {
                unsafe { libc::kill(child, libc::SIGKILL) };
            }
            thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(status, 0);
    });
}
