//! The store against a plain map, and modules in two engines.

mod calls;
mod generated;
mod loading;
mod pinned;
mod state;
mod store;
mod support;
