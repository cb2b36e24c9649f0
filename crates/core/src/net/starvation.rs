//! Whether a peer is much shorter of processor time than the rest of its world, which can then do without its work.
//!
//! That is judged against the usual voter, so it holds in a busy world too, and never for most peers at once (journal 9100).

use std::time::Duration;

use crate::net::Net;
use crate::net::budget::unpack_delay;
use crate::net::link::Link;

/// Each round of want counts for so many, up to the second number. The relief itself shortens a peer's waits, and
/// every change of a role costs the trees a round or two of the stream twice.
const STARVED_ROUNDS: (u32, u32) = (8, 300);

impl Net {
    /// Whether the others have more processor time: most say that they have enough, or its hops are far slower than theirs.
    pub fn others_have_more_time(&self) -> bool {
        let has_time = |link: &&Link| link.heard.is_some() && !link.heartbeat.flags.short_of_time;
        self.budget.is_outlier()
            || 2 * self.witnesses().filter(has_time).count() > self.witnesses().count()
    }

    /// Call this once a round.
    pub(super) fn review_starvation(&mut self) {
        let is_in_want =
            self.has_hubs && self.budget.turns(4) > self.round && self.others_have_more_time();
        self.starved_rounds = match is_in_want {
            true => STARVED_ROUNDS.1.min(self.starved_rounds + STARVED_ROUNDS.0),
            false => self.starved_rounds.saturating_sub(1),
        };
    }

    /// Whether it has lately waited for the processor for as long as a hop takes, while others had more time. It then does
    /// little more than receive each round once, check it and deliver it.
    pub fn is_starved(&self) -> bool {
        self.starved_rounds > 0
    }

    /// For how long an answer may lie in the socket of such a peer.
    pub fn unread_time(&self) -> Duration {
        self.budget.turns(2) * self.is_starved().into()
    }

    /// Whether it waits over half a round for each turn, and under a quarter of its witnesses are silent or about as slow.
    pub fn is_straggler(&self) -> bool {
        let bound = self.round.max(unpack_delay(self.budget.report().0)) / 2;
        let is_slow = |it: &&Link| !it.alive || unpack_delay(it.heartbeat.delay) > bound;
        self.budget.turns(1) > self.round / 2
            && 4 * self.witnesses().filter(is_slow).count() < self.witnesses().count()
    }
}
