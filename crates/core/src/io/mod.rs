//! What a peer asks of its driver (the daemon or the simulator), and what waits until the log is
//! synced.

pub(crate) mod durable;
pub(crate) mod output;

pub(crate) use self::durable::{AfterSync, Log};
pub(crate) use self::output::{Output, Read};
