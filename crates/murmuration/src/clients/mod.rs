//! The sockets for `murmuration-client`: a member's gateway, and a client for native programs.

pub(crate) mod dial;
mod door;
pub(crate) mod gateway;
pub(crate) mod handle;
mod member;
pub(crate) mod native;
mod pipe;
