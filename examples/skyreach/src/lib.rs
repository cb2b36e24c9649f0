//! Skyreach, a small economy that every peer simulates for itself.
//!
//! Players claim islands, trade what they yield and auction them to each other. There is no server:
//! the copies stay equal because [`Economy`] is deterministic and Murmuration gives every peer the
//! same events in the same order.

#![forbid(unsafe_code)]

mod action;
mod bot;
mod economy;

pub use action::{Action, Good};
pub use bot::Bot;
pub use economy::{
    Auction, Economy, ISLANDS, Island, MAP_WIDTH, MOVES_PER_DAY, Player, Rejected, STARTING_COINS,
    Tally,
};

/// One player's copy of the world.
pub type Game = murmuration_game::Session<Economy>;
