//! When a peer's next tick is due.
//!
//! A peer does most of its work in *ticks*. They come sixteen times a round while the world is
//! busy, and once a round while it is idle. Once a round a tick also does the *upkeep*, in which
//! the peer reviews its links, its roles and its place on the roster.

use crate::types::Time;

#[derive(Default)]
pub(crate) struct Schedule {
    pub next_tick: Time,
    pub last_tick: Time,
    pub next_upkeep: Time,
    /// When this peer last started or restarted.
    pub started: Time,
    /// When this peer last applied a round, or last had no reason to expect one.
    pub progress: Time,
    /// The world counts as busy until this time.
    pub busy_until: Time,
    /// When every link was last sent a heartbeat, and whether those heartbeats said "busy".
    pub heartbeat: (Time, bool),
}

impl Schedule {
    pub fn new(now: Time) -> Self {
        let [next_tick, last_tick, next_upkeep, started, progress, busy_until] = [now; 6];
        let heartbeat = (now, false);
        Self { next_tick, last_tick, next_upkeep, started, progress, busy_until, heartbeat }
    }

    /// Asks for a tick no later than `time`.
    pub fn tick_at(&mut self, time: Time) {
        self.next_tick = self.next_tick.min(time);
    }
}
