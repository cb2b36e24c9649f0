//! What a game is told by real peers on loopback, through the public API.

mod catching_up;
mod clients;
mod folders;
mod founding;
mod history;
mod keys;
mod leaps;
mod modules;
mod play;
mod recoveries;
mod showdowns;
mod snapshots;
mod streams;
mod support;
