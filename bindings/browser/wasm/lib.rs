//! The WebAssembly half of the browser package. Each instance holds one client, and `src/wasm.ts` is its only caller.
//!
//! A call is JSON followed by raw bytes, and so is its answer. That needs no generated glue.

#![cfg_attr(not(target_arch = "wasm32"), expect(dead_code, reason = "only a browser calls it"))]

#[cfg(target_arch = "wasm32")]
mod buffer;
mod calls;
#[cfg(target_arch = "wasm32")]
mod engine;
#[cfg(target_arch = "wasm32")]
mod exports;
mod report;
