//! The games in Rust that the tests and benchmarks play.

pub mod bank;
pub mod land;
pub mod odd;

/// Builds one of the modules that this crate lists as examples.
#[cfg(not(target_arch = "wasm32"))]
pub fn module(name: &str) -> Vec<u8> {
    let built = murmuration_rules::build(env!("CARGO_MANIFEST_DIR").as_ref(), Some(name));
    built.unwrap_or_else(|why| panic!("{why}"))
}
