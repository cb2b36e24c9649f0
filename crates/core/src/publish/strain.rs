//! Sparing the narrowest downlinks.
//!
//! Every peer must receive the whole stream, and a few narrow lines cannot be told from a few liars. So
//! any peer may ask for relief, and the relief is bounded: the world still admits what the narrowest line
//! that we serve carries with room to catch up. The request travels two hops, to some 350 publishers.

use std::time::Duration;

use crate::net::Net;

/// A strained world admits this share of its capacity, and at least what suits a line of 10 Mbit/s. With a
/// half, such lines still fell behind (journal 390).
const STRAINED_SHARE: f64 = 0.35;
const LEAST_BYTES_PER_S: f64 = 450e3;
/// Under a stream of less than this share of that, a queue is somebody else's.
const LEAST_LOAD: f64 = 0.7;
/// A downlink that queues this long for so many rounds running is too narrow. A pause of the process
/// looks like a queue too, but only for one review of the delays.
const LONG_QUEUE: Duration = Duration::from_millis(60);
const QUEUEING_ROUNDS: u32 = 5;
/// It asks for relief for this many rounds. If the load lasts, it then falls a little behind again.
const RELIEF_ROUNDS: u32 = 300;

#[derive(Default)]
pub(crate) struct Strain {
    queueing_rounds: u32,
    relief_rounds: u32,
    /// Whether a neighbour asks for relief for itself.
    pub is_heard: bool,
}

impl Strain {
    /// Whether this peer asks for relief.
    pub fn is_own(&self) -> bool {
        self.relief_rounds > 0
    }

    /// How much of the world's `capacity` may be used. Call this once a round, with the `stream` that
    /// reaches this peer. All are in bytes a second.
    pub fn review(&mut self, net: &Net, stream: f64, capacity: f64) -> f64 {
        let relieved = (STRAINED_SHARE * capacity).max(LEAST_BYTES_PER_S).min(capacity);
        // What waits for the processor looks the same, and passes with the burst that caused it.
        let queue = net.uplink.downlink_queue.saturating_sub(net.budget.turns(4));
        let is_queueing = queue > LONG_QUEUE && stream > LEAST_LOAD * relieved;
        self.queueing_rounds = if is_queueing { self.queueing_rounds.saturating_add(1) } else { 0 };
        self.relief_rounds = match self.queueing_rounds {
            QUEUEING_ROUNDS.. => RELIEF_ROUNDS,
            _ => self.relief_rounds.saturating_sub(1),
        };
        let alive = net.neighbours.iter().map(|&id| &net[id]).filter(|link| link.alive);
        let mut flags =
            alive.filter(|link| !link.score.has_forged()).map(|link| link.heartbeat.flags);
        self.is_heard = flags.clone().any(|it| it.strained);
        let is_asked = self.is_own() || self.is_heard || flags.any(|it| it.hears_strain);
        if is_asked { relieved } else { capacity }
    }
}
