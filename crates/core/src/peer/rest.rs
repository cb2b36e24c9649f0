//! Giving up the seat before the machine sleeps, and joining again after.

use super::Peer;
use crate::members::membership::Rest;
use crate::types::Time;

impl Peer {
    /// Starts to hand over its seat and its place, just as [`leave`](Self::leave) does. But the peer then keeps its
    /// keys and goes on following the world. It takes no call until it is [resumed](Self::resume).
    pub fn suspend(&mut self, now: Time) {
        self.wake(now);
        self.membership.suspend(self.cx.net.now);
        self.cx.ticks.note_traffic(&self.cx.net);
        self.cx.hurry();
    }

    /// Whether it has been suspended, and no peer that plays on needs it any longer.
    pub fn is_resting(&self) -> bool {
        self.membership.rest() == Some(Rest::Resting)
    }

    /// Has a suspended peer join again. Any other stays as it is.
    pub fn resume(&mut self, now: Time) {
        self.wake(now);
        self.membership.resume();
        self.cx.hurry();
    }
}
