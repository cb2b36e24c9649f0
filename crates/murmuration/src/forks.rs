//! The locks and ports that a forked process must let go of.
//!
//! Each lasts while any copy of its descriptor is open. So a pool of workers would keep a stopped peer's folder
//! and ports from the next peer.

use std::fs::File;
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

/// A locked file, which is unlocked when this is dropped.
///
/// To close it would not do. A program that this process is starting has a copy of each descriptor for a moment.
pub struct Locked {
    _held: Held,
    file: File,
    process: u32,
}

impl Locked {
    /// The caller has locked the `file`.
    pub fn new(file: File) -> Self {
        Self { _held: Held::new(&file), file, process: std::process::id() }
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        // A forked process would unlock its parent's file.
        if self.process == std::process::id() {
            _ = self.file.unlock();
        }
    }
}

/// The descriptors of the locks and ports of this process's peers.
pub fn held() -> Vec<i32> {
    lock(&DESCRIPTORS).clone()
}

#[cfg(test)]
#[test]
fn a_lock_ends_though_a_child_has_its_descriptor_and_no_child_can_end_it() {
    let path = tempfile::NamedTempFile::new().unwrap();
    let [file, next] = [(); 2].map(|()| path.reopen().unwrap());
    file.try_lock().unwrap();
    let [_starting, forked] = [(); 2].map(|()| file.try_clone().unwrap());
    let (own, mut childs) = (Locked::new(file), Locked::new(forked));
    childs.process += 1;
    drop(childs);
    assert!(next.try_lock().is_err());
    drop(own);
    next.try_lock().unwrap();
}
