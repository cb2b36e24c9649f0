//! Skyreach, a small economy that every peer simulates for itself.
//!
//! Players claim islands, trade what they yield and auction them to each other. There is no server:
//! the copies stay equal because Murmuration gives every peer the same moves in the same order, and runs the
//! same module of [`Economy`] on them.

#![forbid(unsafe_code)]

mod action;
mod bot;
mod economy;
mod first;

pub use action::{Action, Good};
pub use bot::Bot;
pub use economy::{
    Auction, Economy, ISLANDS, Island, MAP_WIDTH, MOVES_PER_DAY, Player, Rejected, STARTING_COINS,
    Tally,
};

murmuration_rules::export!(murmuration_rules::Patched<first::First, Economy>);

/// What `murmuration game build` makes of this crate. It is kept in the repository, so that building the demo takes
/// no WebAssembly compiler.
#[cfg(not(target_arch = "wasm32"))]
pub static MODULE: &[u8] = include_bytes!("../skyreach.wasm");
