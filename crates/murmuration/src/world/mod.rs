//! Making a world and getting into one: its file, its settings, its tickets and its owner.

pub(crate) mod amending;
mod bans;
pub(crate) mod contact;
mod fallback;
pub(crate) mod founding;
pub(crate) mod new_roots;
pub(crate) mod owner;
pub(crate) mod roots;
pub(crate) mod settings;
pub(crate) mod ticket;
pub(crate) mod world_file;
