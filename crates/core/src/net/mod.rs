//! Links to other peers, and what is measured on them: delay, loss, uplink and the clock.

pub(crate) mod budget;
pub(crate) mod clock;
pub(crate) mod hubs;
pub(crate) mod link;
pub(crate) mod links;
pub(crate) mod neighbours;
pub(crate) mod pacer;
pub(crate) mod poll;
pub(crate) mod probe;
pub(crate) mod rate_limit;
mod score;
mod starvation;
pub(crate) mod uplink;

pub(crate) use self::links::Net;
