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
/// Neither lateness nor distance makes a parent this many rounds worse than another, but failing to push does.
const LOYAL_ROUNDS: u32 = 6;

impl Net {
    /// Whether the others have more processor time: most say that they have enough, or its hops are far slower than theirs.
    pub fn others_have_more_time(&self) -> bool {
        let has_time = |link: &&Link| link.heard.is_some() && !link.heartbeat.flags.short_of_time;
        (self.budget.is_outlier() && self.others_serve())
            || 2 * self.witnesses().filter(has_time).count() > self.witnesses().count()
    }

    /// Whether most witnesses have said that they follow the world. Until then their figures say little, and every peer is needed.
    fn others_serve(&self) -> bool {
        let serving = self.witnesses().filter(|it| it.heartbeat.flags.serving).count();
        3 * serving > 2 * self.witnesses().count()
    }

    /// Call this once a round.
    pub(super) fn review_starvation(&mut self) {
        let is_in_want =
            self.has_hubs && self.budget.turns(4) > self.round && self.others_have_more_time();
        self.starved_rounds = match is_in_want {
            _ if !self.others_serve() => 0,
            true => STARVED_ROUNDS.1.min(self.starved_rounds + STARVED_ROUNDS.0),
            false => self.starved_rounds.saturating_sub(1),
        };
        // Its other heartbeats may be so far apart that a parent would give it up.
        if self.is_starved() {
            self.links_mut().filter(|it| it.parent).for_each(Link::heartbeat_soon);
        }
    }

    /// Whether it has lately waited for the processor for as long as a hop takes, while others had more time. It then does
    /// little more than receive each round once, check it and deliver it.
    pub fn is_starved(&self) -> bool {
        self.starved_rounds > 0
    }

    #[cfg(all(test, feature = "lab"))]
    pub fn starve(&mut self) {
        self.starved_rounds = STARVED_ROUNDS.1;
    }

    /// By how much more a new parent must be better, for such a peer. Its own waits pass for its parent's lag, and a
    /// change would bring it the stream twice for seconds.
    pub fn loyalty(&self) -> Duration {
        self.round * LOYAL_ROUNDS * self.is_starved().into()
    }

    /// For how long an answer may lie in the socket of such a peer.
    pub fn unread_time(&self) -> Duration {
        self.budget.turns(2) * self.is_starved().into()
    }

    /// Whether it waits over half a round for each turn, and under a quarter of its witnesses are silent or about as slow.
    pub fn is_straggler(&self) -> bool {
        let own = unpack_delay(self.budget.report().0) * self.is_starved().into();
        let bound = self.round.max(own) / 2;
        let is_slow = |it: &&Link| !it.alive || unpack_delay(it.heartbeat.delay) > bound;
        self.budget.turns(1) > self.round / 2
            && 4 * self.witnesses().filter(is_slow).count() < self.witnesses().count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{PeerId, Round, Time};

    /// A peer that has waited so long for each turn, among neighbours that all say that they are short of time,
    /// and give this delay.
    fn after_waits(wait_ms: u64, their_delay_ms: u64) -> Net {
        let (mut net, ms) =
            (Net::new(Time(0), Duration::from_millis(100), 0), Duration::from_millis);
        net.has_hubs = true;
        for number in 0..9 {
            let id = net.open(PeerId([number; 32]));
            net.neighbours.push(id);
            let link = &mut net[id];
            (link.alive, link.heard, link.delays) = (true, Some(Time(0)), [ms(wait_ms / 2); 2]);
            link.heartbeat.delay = (their_delay_ms / 2).min(255) as u8;
            (link.heartbeat.flags.short_of_time, link.heartbeat.flags.serving) = (true, true);
        }
        (0..20).for_each(|_| turn(&mut net, ms(wait_ms)));
        net
    }

    fn turn(net: &mut Net, wait: Duration) {
        net.budget.note_tick((wait, wait.max(net.round)), false, (Round(0), 0));
        net.review_slack(|_| true);
    }

    #[test]
    fn a_peer_is_starved_in_a_busy_world_only_if_it_is_far_slower_than_the_others() {
        let verdicts = [(200, 60), (200, 280), (1000, 1500), (20, 0)]
            .map(|(own, theirs)| after_waits(own, theirs))
            .map(|it| (it.is_starved(), it.is_straggler()));
        assert_eq!(verdicts, [(true, true), (false, false), (false, false), (false, false)]);
    }

    #[test]
    fn no_peer_is_starved_in_a_world_that_has_yet_to_start() {
        let mut net = after_waits(200, 60);
        net.links_mut().take(3).for_each(|it| it.heartbeat.flags.serving = false);
        turn(&mut net, Duration::from_millis(200));
        assert!(!net.is_starved() && !net.others_have_more_time());
    }

    #[test]
    fn it_stays_so_for_a_while_after_the_relief_has_ended_its_waits() {
        let mut net = after_waits(200, 60);
        let verdicts = [100, 300].map(|rounds| {
            (0..rounds).for_each(|_| turn(&mut net, Duration::ZERO));
            net.is_starved()
        });
        assert_eq!(verdicts, [true, false]);
    }
}
