//! A module's two exports, over the host's imports.

#![expect(unsafe_code, reason = "each import is given the address and the true length of a slice")]

use std::sync::Arc;

use crate::Versions;
use crate::fields::Source;
use crate::run::{Refusal, manifest, run};

/// The memory after `init` is what every rule starts from. With this much spare, most need not grow it.
const SPARE_BYTES: usize = 256 << 10;
/// Most values fit this, and the others take a second call.
const FIRST_ROOM: usize = 256;

mod host {
    #[link(wasm_import_module = "murmuration")]
    unsafe extern "C" {
        pub fn input(at: *mut u8, room: usize) -> i32;
        pub fn get(key: *const u8, key_length: usize, at: *mut u8, room: usize) -> i32;
        pub fn put(key: *const u8, key_length: usize, value: *const u8, length: usize);
        pub fn delete(key: *const u8, key_length: usize);
        pub fn next(key: *const u8, length: usize, backwards: i32, at: *mut u8, room: usize)
        -> i32;
        pub fn fields(at: *mut u8, room: usize) -> i32;
        pub fn count(key: *const u8, key_length: usize) -> i32;
        pub fn inherited(offset: usize, at: *mut u8, room: usize) -> i32;
        pub fn say(kind: i32, at: *const u8, length: usize);
    }
}

enum Said {
    Manifest,
    Refused,
    Malformed,
    Failed,
    Timer,
    Told,
    Log,
}

fn say(kind: Said, words: impl AsRef<[u8]>) {
    unsafe { host::say(kind as i32, words.as_ref().as_ptr(), words.as_ref().len()) }
}

pub(crate) fn log(line: &str) {
    say(Said::Log, line);
}

/// What an import gives, which copies as much as there is room for, and returns the whole length or -1.
fn fetch(call: impl Fn(*mut u8, usize) -> i32) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(FIRST_ROOM);
    loop {
        let length = call(bytes.as_mut_ptr(), bytes.capacity()).try_into().ok()?;
        if length <= bytes.capacity() {
            // The host has written that many.
            unsafe { bytes.set_len(length) };
            return Some(bytes);
        }
        bytes = Vec::with_capacity(length);
    }
}

fn key(field: &str, row: Option<&str>) -> String {
    row.map_or_else(|| field.into(), |row| [field, "\0", row].concat())
}

struct Host;

impl Source for Host {
    fn get(&self, field: &str, row: Option<&str>) -> Option<Vec<u8>> {
        let key = key(field, row);
        fetch(|at, room| unsafe { host::get(key.as_ptr(), key.len(), at, room) })
    }

    fn next(&self, field: &str, row: Option<&str>, backwards: bool) -> Option<String> {
        let (key, backwards) = (key(field, row), backwards.into());
        let next =
            fetch(|at, room| unsafe { host::next(key.as_ptr(), key.len(), backwards, at, room) })?;
        Some(str::from_utf8(&next[field.len() + 1..]).expect("a key is UTF-8").into())
    }

    fn count(&self, field: &str) -> usize {
        unsafe { host::count(field.as_ptr(), field.len()) }.try_into().unwrap_or(0)
    }

    fn fields(&self) -> Vec<String> {
        let json = fetch(|at, room| unsafe { host::fields(at, room) }).unwrap_or_default();
        serde_json::from_slice(&json).expect("the host lists the fields")
    }
}

/// Says the manifest, and has any panic name its place.
pub fn init<G: Versions>() {
    std::panic::set_hook(Box::new(|panic| {
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        let words = panic.payload_as_str().unwrap_or("it panicked");
        say(Said::Failed, format!("{place}: {words}"));
    }));
    match manifest::<G>() {
        Ok(json) => say(Said::Manifest, json),
        Err(why) => say(Said::Failed, why),
    }
    drop(std::hint::black_box(Vec::<u8>::with_capacity(SPARE_BYTES)));
}

/// Runs the rule that the host asks for.
pub fn rule<G: Versions>() {
    let input = fetch(|at, room| unsafe { host::input(at, room) }).unwrap_or_default();
    let inherited = || fetch(|at, room| unsafe { host::inherited(0, at, room) });
    match run::<G>(&input, &(Arc::new(Host) as _), inherited) {
        Ok(effects) => {
            for (key, value) in &effects.writes {
                match value {
                    Some(it) => unsafe {
                        host::put(key.as_ptr(), key.len(), it.as_ptr(), it.len())
                    },
                    None => unsafe { host::delete(key.as_ptr(), key.len()) },
                }
            }
            effects.timers.iter().for_each(|it| say(Said::Timer, it));
            effects.told.iter().for_each(|it| say(Said::Told, it));
            std::mem::forget(effects);
        }
        Err(Refusal::Illegal(reason)) => say(Said::Refused, reason),
        Err(Refusal::Malformed) => say(Said::Malformed, ""),
        Err(Refusal::Failed(why)) => say(Said::Failed, why),
    }
}
