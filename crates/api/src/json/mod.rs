//! The JSON that the API shares with the packages for other languages.

pub(crate) mod game;
pub(crate) mod members;
pub(crate) mod parts;
pub(crate) mod place;
pub(crate) mod problem;
pub(crate) mod reader;
pub(crate) mod roll;
pub(crate) mod stream;
