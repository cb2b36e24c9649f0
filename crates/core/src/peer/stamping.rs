//! When this peer signs the calls that wait, and for which round.

use std::time::Duration;

use super::Peer;
use crate::params;
use crate::timeouts;
use crate::types::{Round, Time};

/// About what a parcel's header and signature, and the packet around it, add to its events.
const ENVELOPE_BYTES: usize = 140;
/// A slow uplink stamps no further ahead than this, which is well inside the window.
const MAX_LEAD_ROUNDS: u32 = 8;
/// Nothing more is stamped while this peer's own parcels would take this long to leave.
const MAX_BACKLOG_ROUNDS: u32 = 2;
/// A publisher may have this much more in flight than a vote's waits explain. With none, one that is
/// steadily busy slows down in a healthy world (journal 106).
const SPARE_FLIGHT_ROUNDS: f64 = 3.0;
/// A clock that gains this much at once has missed some of the world's time. Delays explain less.
const CLOCK_JUMP_ROUNDS: u32 = 4;

impl Peer {
    pub(super) fn publish(&mut self) {
        self.look_for_resume();
        let Some(replica) = &self.replica else { return };
        let may_publish = self.fence.may_publish(replica.ledger.head);
        let expiry = self.call_expiry(replica.ledger.head);
        self.publisher.expire(&mut self.net, expiry);
        // A peer that is short of time signs seldom and seals slowly, so a backlog would use up the deadline.
        if self.net.cpu_lag.is_felt() && self.publisher.has_backlog() {
            let age = self.net.duration(timeouts::BACKLOG_EXPIRY);
            self.publisher.refuse_older(&mut self.net, age);
        }
        if let Some(lost) = self.gossip.ingress.overdue(&self.net) {
            self.publisher.repeat_from(&mut self.net, lost, expiry);
        }
        if self.publisher.waits_for().is_some() && may_publish {
            self.times.note_traffic(&self.net);
            self.stamp();
            self.tick_at_rounds_end();
        }
        if let Some(replica) = &self.replica {
            self.gossip.send_own(&mut self.net, (&replica.ledger, &self.exchange.hubs));
        }
    }

    /// A machine that is resumed with an old copy of its memory finds that its timer has jumped, or else that
    /// the world's clock has, or it hears nobody. A pause or a cut looks the same.
    fn look_for_resume(&mut self) {
        let (Some(replica), net) = (&self.replica, &self.net) else { return };
        let long = net.duration(timeouts::CALL_EXPIRY) / 2;
        let is_old = |time| net.now.since(time) >= long;
        // A clock that waits at the window's end jumps whenever the head does.
        let is_held = replica.clock.read(net.now).0 >= replica.window.last();
        let (offset, jump) = (replica.clock.offset(), net.round * CLOCK_JUMP_ROUNDS);
        let (then, was) = self.times.last_look;
        self.times.last_look = (net.now, (!is_held).then_some(offset));
        let has_jumped = was.is_some_and(|was| offset - was >= jump.as_micros() as i64);
        let is_alone = || net.links().all(|(_, link)| link.heard.is_none_or(is_old));
        if is_old(then) || has_jumped || (is_old(self.times.progress) && is_alone()) {
            self.publisher.doubt_calls();
        }
    }

    /// Whether paths are too long for the world's rounds. The window is then full but for a moment in each
    /// seal, which is over before the neighbours' heartbeats can tell of it. No call can meet the deadline.
    pub(super) fn seals_outlast_the_window(&self) -> bool {
        let seal = self.times.timing.stable_age + self.times.timing.patience;
        seal > self.net.round * params::DEADLINE_ROUNDS && !self.net.cpu_lag.is_felt()
    }

    /// How long a call may wait to be stamped.
    fn call_expiry(&self, head: Round) -> Duration {
        let expiry = self.admission.expiry(&self.net, head);
        if self.seals_outlast_the_window() {
            return expiry.max(self.net.duration(timeouts::LONGEST_CALL_EXPIRY));
        }
        // The wait for a round that is stamped ahead comes out of the same deadline.
        expiry.saturating_sub(self.gossip.ingress.lead()).max(expiry / 2)
    }

    /// Signs what waits, if it is due and both the uplink and the neighbours can take it.
    fn stamp(&mut self) {
        let cannot_wait = self.seals_outlast_the_window();
        let (Some(replica), net) = (&mut self.replica, &mut self.net) else { return };
        // What a slow uplink would still be sending after the round's end goes in a later one.
        let next = self.publisher.next_payload();
        let bytes = self.publisher.queue_bytes().min(self.admission.wanted(next)) + ENVELOPE_BYTES;
        let sending = self.gossip.time_to_publish(net, bytes).min(net.round * MAX_LEAD_ROUNDS);
        let ingress = &self.gossip.ingress;
        let lead = sending + ingress.lead() + replica.clock.uncertainty(net.now);
        // Seats wait as long as most of their own links need, which is too short for a peer far from them all.
        let spare = net.duration(timeouts::LONGEST_LEAD).saturating_sub(ingress.lead());
        let far_lead =
            lead + self.times.timing.farthest.min(net.round * MAX_LEAD_ROUNDS).min(spare);
        let is_far = net.now < self.times.far_until
            && !ingress.is_in_use()
            && replica.clock.read(net.now + far_lead).0 <= self.times.open_elsewhere;
        let lead = if is_far { far_lead } else { lead };
        let grace = if ingress.is_in_use() { params::cutoff(net.round) / 2 } else { net.round / 4 };
        let grace = (256.0 * grace.div_duration_f64(net.round)) as u8;
        let mut clock = replica.clock.read(net.now + lead);
        // Seats wait a stable age after they have opened a round, even if it has ended by then.
        if cannot_wait && net.now.since(self.times.progress) < net.round {
            clock = clock.min((replica.window.last(), u8::MAX));
        }
        if let Some(stamp @ (round, _)) = self.publisher.due(clock, grace)
            && self.gossip.time_to_publish(net, 0) < net.round * MAX_BACKLOG_ROUNDS
            && net.now.since(self.times.stamped) >= net.cpu_lag.turns(4)
            && net.now >= self.publisher.resume_at
            && (round <= self.times.open_elsewhere || cannot_wait)
            && let Some(slot) = replica.slot(self.me, round)
            && let Some(open) = replica.window.open_mut(round)
        {
            self.times.stamped = net.now;
            let allowance =
                self.admission.allowance((&replica.ledger, &self.flood_guard), (slot, round), next);
            // As in TCP, only so much may be in flight. Heavy publishers thus pause when sealing does.
            let timing = self.times.timing;
            let rounds = (timing.stable_age + timing.patience).div_duration_f64(net.round);
            let most = (rounds + SPARE_FLIGHT_ROUNDS) * allowance as f64;
            let has_room = self.publisher.unsealed_bytes() as f64 <= most;
            let allowance = if has_room { allowance } else { 0 };
            for parcel in self.publisher.stamp(&replica.ledger, (slot, allowance), stamp) {
                open.pool.insert(net, parcel.clone(), None);
                self.flood_guard.weigh(&replica.ledger, &parcel);
                self.admission.stamped.add(round, parcel.bytes.len());
                self.gossip.publish(parcel);
            }
        }
    }

    /// What waits for the end of its round must not wait for a regular tick as well.
    fn tick_at_rounds_end(&mut self) {
        if let (Some(replica), Some(round)) = (&self.replica, self.publisher.waits_for())
            && let lead = self.gossip.ingress.lead().as_micros() as u64
            && let end = Time(replica.clock.end_of(round).0.saturating_sub(lead))
            && end > self.net.now
        {
            self.times.next_tick = self.times.next_tick.min(end);
        }
    }
}
