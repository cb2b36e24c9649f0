//! When a peer heartbeats its links, and what it says.
//!
//! A heartbeat repeats all that still matters, so a lost one is made good by the next. Every link
//! gets one when there is news, and at least once a round unless the world is idle.

use std::time::Duration;

use super::tick::{IDLE_HEARTBEAT_ROUNDS, tick_length};
use super::{Peer, Replica};
use crate::net::link::Link;
use crate::net::pacer::PACKET_OVERHEAD_BYTES;
use crate::net::uplink::pack_rate;
use crate::params::WINDOW;
use crate::types::Time;
use crate::types::codec::prefix;
use crate::vote::{EXACT_VOTERS, JURY};
use crate::wire::{Flags, Frame, Heartbeat};

/// News waits so that heartbeats take no more than a fifth of the uplink, but never over two
/// rounds.
const UPLINK_PARTS: usize = 5;
/// However wide the uplink, news goes out at most this often in a round.
const MAX_HEARTBEATS_PER_ROUND: u32 = 5;

/// When all links were last pulsed, and whether there is more to tell them.
pub(super) struct Cadence {
    last: Time,
    /// What the heartbeats since then took on the wire.
    bytes: usize,
    /// When news should go out, if there is any.
    news_due: Option<Time>,
}

impl Cadence {
    pub fn new(now: Time) -> Self {
        Self { last: now, bytes: 0, news_due: Some(now) }
    }

    /// There is news that should go out by `due`.
    pub fn note_news(&mut self, due: Time) {
        self.news_due = Some(self.news_due.map_or(due, |earlier| earlier.min(due)));
    }
}

/// A link that was just opened or has just come back need not wait for the others.
fn is_owed(link: &Link) -> bool {
    link.heartbeat_sent_at.is_none() || (link.alive && link.awaits_answer())
}

impl Peer {
    /// Heartbeats every link if that is due, and else those that are owed a heartbeat.
    pub(super) fn heartbeat(&mut self) {
        let Some(replica) = &self.replica else { return };
        let all = self.all_are_due(replica);
        if !all && !self.net.links().any(|(_, link)| is_owed(link)) {
            return;
        }
        if all {
            self.cadence = Cadence { last: self.net.now, bytes: 0, news_due: None };
        }
        self.send_heartbeats(self.common_heartbeat(replica), all);
    }

    fn all_are_due(&self, replica: &Replica) -> bool {
        let (net, jury) = (&self.net, &replica.window.next().jury);
        let since = net.now.since(self.cadence.last);
        if self.is_busy() {
            let least = self.least_pause();
            let has_news = self.cadence.news_due.is_some_and(|due| net.now >= due);
            (has_news && since >= least) || since + tick_length(net) >= net.round.max(least)
        } else {
            // More links heartbeat less often. A jury that had to be widened is slow enough
            // already.
            let links = if jury.links.len() > EXACT_VOTERS { JURY } else { net.links().count() };
            let seats = links.clamp(JURY, EXACT_VOTERS) as u32;
            since + tick_length(net) >= net.round * IDLE_HEARTBEAT_ROUNDS * seats / JURY as u32
        }
    }

    /// The shortest time between two heartbeats to all links.
    fn least_pause(&self) -> Duration {
        let paced = self.net.uplink.time_to_send(UPLINK_PARTS * self.cadence.bytes);
        paced
            .clamp(self.net.round / MAX_HEARTBEATS_PER_ROUND, self.net.round * 2)
            .max(self.net.cpu_lag.turns(2))
    }

    /// The part of a heartbeat that is the same for every link.
    fn common_heartbeat(&self, replica: &Replica) -> Heartbeat {
        let (now, Replica { ledger, window, clock, .. }) = (self.net.now, replica);
        let current = clock.read(now).0;
        let flags = Flags {
            voting: self.fence.may_vote(ledger.head + 1) && window.next().jury.slot.is_some(),
            on_time: clock.round_elsewhere(now).is_none_or(|round| round <= current + WINDOW / 4),
            busy: self.is_busy(),
            flooded: self.flood_guard.was_just_flooded(),
            full: self.gossip.is_full(),
            ..Flags::default()
        };
        Heartbeat {
            flags,
            head: ledger.head,
            chain_hash: prefix(ledger.chain()),
            clock: clock.pack(now, ledger.head),
            uplink: pack_rate(self.net.uplink.bytes_per_s()),
            ..Heartbeat::default()
        }
    }

    fn send_heartbeats(&mut self, common: Heartbeat, all: bool) {
        let (Some(replica), net) = (&self.replica, &mut self.net) else { return };
        let (now, head, last_spoken) = (net.now, common.head, replica.window.last_spoken());
        // A silent link is tried only about as often as an idle one.
        let silent_pause = net.patience(IDLE_HEARTBEAT_ROUNDS - 1, 20);
        for id in net.places() {
            let Some(link) = net.get(id).filter(|link| all || is_owed(link)) else { continue };
            let needs_you = link.is_needed(now, head);
            let wanted = needs_you || (link.alive && link.heartbeat.flags.needs_you);
            let too_soon = |then| !link.alive && now.since(then) < silent_pause;
            if link.heartbeat_sent_at.is_some_and(|then| !wanted || too_soon(then)) {
                continue;
            }
            if link.heartbeat_sent_at.is_none() && link.heard.is_none() && !net.may_greet() {
                continue;
            }
            let votes = replica.window.votes_for(net, id, last_spoken);
            let mut heartbeat =
                Heartbeat { votes, flags: Flags { needs_you, ..common.flags }, ..common };
            net[id].address(now, &mut heartbeat);
            self.cadence.bytes +=
                net.post(id, &Frame::Heartbeat(heartbeat)) + PACKET_OVERHEAD_BYTES;
            net[id].urgent = true;
        }
    }
}
