//! The locks and ports that a forked process must let go of.
//!
//! Each lasts while any copy of its descriptor is open. So a pool of workers would keep a stopped peer's folder
//! and ports from the next peer.

use std::sync::Mutex;

use crate::lock;

static DESCRIPTORS: Mutex<Vec<i32>> = Mutex::new(Vec::new());

/// Keeps a locked file or a bound socket among the [`held`] ones, until it is dropped.
pub struct Held(i32);

impl Held {
    /// Keep it beside the `file`.
    #[cfg(unix)]
    pub fn new(file: &impl std::os::fd::AsRawFd) -> Self {
        lock(&DESCRIPTORS).push(file.as_raw_fd());
        Self(file.as_raw_fd())
    }

    /// No process forks here.
    #[cfg(not(unix))]
    pub fn new<T>(_: &T) -> Self {
        Self(-1)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut all = lock(&DESCRIPTORS);
        if let Some(at) = all.iter().position(|it| *it == self.0) {
            all.swap_remove(at);
        }
    }
}

/// The descriptors of the locks and ports of this process's peers.
pub fn held() -> Vec<i32> {
    lock(&DESCRIPTORS).clone()
}
