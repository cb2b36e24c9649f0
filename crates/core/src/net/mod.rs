//! Links to other peers, and what is measured on them: delay, loss, the uplink's rate and the clock.

mod clock;
mod cpu_lag;
pub(crate) mod heartbeat;
pub(crate) mod hubs;
mod link;
mod links;
pub(crate) mod pacer;
mod probe;
mod rate_limit;
mod retry;
mod schedule;
mod score;
mod uplink;

pub(crate) use self::clock::Clock;
pub(crate) use self::hubs::{Hubs, SUM_BYTES};
pub(crate) use self::link::{Link, LinkId, pack_rate, unpack_rate};
pub(crate) use self::links::{MAX_GUESTS, Net};
pub(crate) use self::pacer::{
    ANSWER_BACKLOG, Class, PACKET_OVERHEAD_BYTES, RELAY_BACKLOG, SPARE_BACKLOG,
};
pub(crate) use self::rate_limit::{Limit, REPLY_COST};
pub(crate) use self::retry::Retry;
