//! What a collector does about false signatures: it ignores their senders, and has its crew check every sum.

use std::time::Duration;

use super::Exchange;
use crate::chain::council::Council;
use crate::net::Net;
use crate::types::{PeerId, Time};
use crate::wire::Message;

/// How long a forger is ignored, and how many are remembered.
pub(super) const BAN: Duration = Duration::from_secs(300);
const MAX_BANNED: usize = 4096;

impl Exchange {
    pub fn is_banned(&self, peer: PeerId) -> bool {
        self.banned.contains_key(&peer)
    }

    /// Ignores a peer that has sent a false signature, since each costs milliseconds to check.
    pub fn ban(&mut self, net: &mut Net, peer: PeerId) {
        net.counters.dropped_forged += 1;
        if self.banned.len() < MAX_BANNED {
            self.banned.insert(peer, net.now);
        }
    }

    /// Checks its sums for a while, and sends those again that went unchecked.
    pub fn be_careful(&mut self, now: Time) {
        if std::mem::replace(&mut self.careful_until, now + BAN) <= now {
            for count in self.counts.values_mut().filter(|it| it.sums > 0) {
                (count.send_at, count.is_asked_again) = (Some(now), true);
            }
        }
    }

    /// Has the whole crew check its sums, after a forgery. A liar thus costs it one round trip in each [`BAN`].
    pub(super) fn raise_alarm(&mut self, now: Time, council: &Council) {
        if self.alarmed_until <= now && council.is_large() {
            self.alarmed_until = now + BAN;
            self.be_careful(now);
            self.counts.values_mut().for_each(|count| count.tally.drop_hearsay());
            let others = self.crew(council).iter().map(|&it| council.id(it));
            self.mail.extend(others.filter(|&id| id != self.me).map(|to| (to, Message::CheckSums)));
        }
    }
}
