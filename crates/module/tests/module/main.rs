//! The store against a plain map, and modules in two engines.

mod calls;
#[cfg(target_os = "linux")]
mod embedded;
mod generated;
mod loading;
mod pinned;
mod state;
mod store;
mod support;
