//! Waiting for real peers, with a limit.

#![allow(dead_code, reason = "each test program uses a part of this")]

use std::time::{Duration, Instant};

use murmuration::Pending;

/// Only a broken peer takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Repeats an attempt until it gives a value.
#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[track_caller]
pub fn until(mut done: impl FnMut() -> bool) {
    eventually(|| done().then_some(()));
}

#[track_caller]
pub fn answer<T>(mut pending: Pending<T>) -> T {
    eventually(|| pending.try_take())
}
