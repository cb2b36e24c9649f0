//! What a peer does in each tick: it publishes, votes, delivers, and sends what waits.

use std::time::Duration;

use super::Peer;
use crate::net::Net;
use crate::order::round::Licence;
use crate::params::FOLLOW_ROUNDS;
use crate::store::record::{Ballots, NoteKind};
use crate::types::{Round, Time, World};
use crate::vote::Stance;

/// An idle world heartbeats this seldom, which keeps a peer under 100 kbit/s.
pub(super) const IDLE_HEARTBEAT_ROUNDS: u32 = 5;
/// About what a parcel's header and signature, and the packet around it, add to its events.
const ENVELOPE_BYTES: usize = 140;
/// A slow uplink stamps no further ahead than this, which is well inside the window.
const MAX_LEAD_ROUNDS: u32 = 8;
/// Nothing more is stamped while this peer's own parcels would take this long to leave.
const MAX_BACKLOG_ROUNDS: u32 = 2;
/// Frames wait for company for a fifth of a round or, on a narrow uplink, for as long as this takes.
const COMPANY_BYTES: usize = 6000;

pub(super) struct Times {
    pub next_tick: Time,
    last_tick: Time,
    /// When it last signed anything. Peers that are short of time put more under one signature.
    stamped: Time,
    next_chores: Time,
    /// When the head last moved.
    pub progress: Time,
    /// The world counts as busy until then.
    busy_until: Time,
    pub next_late_report: Time,
    /// Since when nothing but the links' sake has kept a leaving peer.
    pub dismissed: Option<Time>,
    pub stable_age: Duration,
    /// The last round that most jurors have opened. They would drop a parcel of a later one.
    pub open_elsewhere: Round,
}

impl Times {
    pub fn new(now: Time) -> Self {
        Self {
            next_tick: now,
            last_tick: now,
            stamped: now,
            next_chores: now,
            progress: now,
            busy_until: now,
            next_late_report: now,
            dismissed: None,
            stable_age: Duration::ZERO,
            open_elsewhere: Round(0),
        }
    }

    /// Brings the chores forward.
    pub fn hurry(&mut self, now: Time) {
        (self.next_tick, self.next_chores) = (now, now);
    }

    pub fn note_traffic(&mut self, net: &Net) {
        self.busy_until = self.busy_until.max(net.now + net.round * IDLE_HEARTBEAT_ROUNDS);
    }
}

pub(super) fn tick_length(net: &Net) -> Duration {
    World::tick_of(net.round)
}

impl Peer {
    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.wake(now);
        let now = self.net.now;
        if now < self.times.next_tick {
            return;
        }
        let unsealed = self.replica.as_ref().map(|it| it.clock.read(now).0.since(it.ledger.head));
        let (late, apart) = (now.since(self.times.next_tick), now.since(self.times.last_tick));
        self.net.cpu_lag.note(late, apart, unsealed.unwrap_or(0));
        (self.times.last_tick, self.times.next_tick) = (now, now + self.net.round);
        if self.end.is_some() {
            return self.finish_leaving();
        }
        self.on_arrivals();
        if now >= self.times.next_chores {
            self.times.next_chores = now + self.net.round;
            self.chores();
        } else if self.replica.is_none() {
            self.look_ahead();
        }
        self.publish();
        self.vote();
        self.deliver_sealed();
        self.replay();
        self.heartbeat();
        self.flush();
        self.advance_search();
        self.server.serve(&mut self.net);
        self.times.next_tick = self.times.next_tick.min(self.times.next_chores);
        let is_greeting = || self.net.links().any(|(_, link)| link.heartbeat_sent_at.is_none());
        if self.is_busy() || self.catchup.is_busy() || self.server.is_busy() || is_greeting() {
            self.tick_soon();
        }
    }

    pub(super) fn tick_soon(&mut self) {
        let soon = (self.times.last_tick + tick_length(&self.net)).max(self.net.now);
        self.times.next_tick = self.times.next_tick.min(soon);
    }

    pub(super) fn is_busy(&self) -> bool {
        self.net.now < self.times.busy_until
    }

    fn publish(&mut self) {
        let Some(replica) = &self.replica else { return };
        let (head, voters) = (replica.ledger.head, replica.ledger.voters());
        if self.publisher.waits_for().is_some() && self.fence.may_publish(head) {
            self.times.note_traffic(&self.net);
            self.stamp();
            self.tick_at_rounds_end();
        }
        self.gossip.send_own(&mut self.net, voters);
    }

    /// Signs what waits, if it is due and both the uplink and the jurors can take it.
    fn stamp(&mut self) {
        let (Some(replica), net) = (&mut self.replica, &mut self.net) else { return };
        // What a slow uplink would still be sending after the round's end goes in a later one.
        let bytes = self.publisher.queue_bytes() + ENVELOPE_BYTES;
        let sending = self.gossip.time_to_publish(net, bytes).min(net.round * MAX_LEAD_ROUNDS);
        let sent = replica.clock.read(net.now + sending + replica.clock.doubt(net.now));
        if let Some(stamp @ (round, _)) = self.publisher.due(sent)
            && self.gossip.time_to_publish(net, 0) < net.round * MAX_BACKLOG_ROUNDS
            && net.now.since(self.times.stamped) >= net.cpu_lag.turns(4)
            && round <= self.times.open_elsewhere
            && let Some(open) = replica.window.open_mut(round)
            && let Some(slot) = open.jury.slot
            && !self.flood_guard.should_rest(slot)
        {
            self.times.stamped = net.now;
            let allowance = self.flood_guard.own_allowance(&replica.ledger, round, slot);
            for parcel in self.publisher.stamp(net, &replica.ledger, (slot, allowance), stamp) {
                open.pool.insert(net, parcel.clone(), None);
                self.flood_guard.weigh(&replica.ledger, &parcel, true);
                self.gossip.publish(parcel);
            }
        }
    }

    /// What waits for the end of its round must not wait for a regular tick as well.
    fn tick_at_rounds_end(&mut self) {
        if let (Some(replica), Some(round)) = (&self.replica, self.publisher.waits_for())
            && let end = replica.clock.end_of(round)
            && end > self.net.now
        {
            self.times.next_tick = self.times.next_tick.min(end);
        }
    }

    fn vote(&mut self) {
        let (Some(replica), net) = (&mut self.replica, &mut self.net) else { return };
        let (head, current) = (replica.ledger.head, replica.clock.read(net.now).0);
        self.flood_guard.watch(net, &mut replica.window, &replica.ledger, current);
        for open in replica.window.rounds_mut() {
            if open.round < current && open.ended.is_none() {
                // A clock that jumped says nothing of how long the round has been over.
                let earliest = Time(net.now.0.saturating_sub(net.round.as_micros() as u64));
                open.ended = Some(replica.clock.end_of(open.round).max(earliest));
            }
            if !open.is_under_way() {
                continue;
            }
            let licence = Licence {
                vote: self.fence.may_vote(open.round),
                fetch: open.round <= head + FOLLOW_ROUNDS || !self.catchup.is_busy(),
                stable_age: self.times.stable_age,
                unsettled: self.flood_guard.is_unsettled(&replica.ledger),
            };
            if let Some(note) = open.advance(net, licence) {
                self.log.append(net, NoteKind::Ballots(note).into());
            }
            for parcel in open.suggest(net, &replica.ledger, &self.identity, licence) {
                self.gossip.push(net, &parcel, open.jury.voters);
            }
            if open.has_substance() {
                self.times.note_traffic(net);
            }
            if std::mem::take(&mut open.newly_sure) {
                self.cadence.note_news(net.now);
            }
        }
    }

    /// Acts on a note that is now durable.
    pub(super) fn noted(&mut self, kind: &NoteKind) {
        match (kind, &self.replica) {
            (NoteKind::Ballots(ballots), _) => self.say(ballots),
            (NoteKind::Memory(_), _) => self.fence.noted(),
            (NoteKind::Key(open), Some(replica)) => {
                self.publisher.release(replica.clock.read(self.net.now), Some(open.key));
                self.times.next_tick = self.net.now;
            }
            (NoteKind::Key(_), None) => {}
        }
    }

    /// Lets others hear these ballots.
    fn say(&mut self, note: &Ballots) {
        let Some(open) =
            self.replica.as_mut().and_then(|replica| replica.window.open_mut(note.round))
        else {
            return;
        };
        open.synced(note);
        // A peer that is ready is usually sure a moment later, and one heartbeat can carry both.
        let ballot = open.said(open.said_attempt()).unwrap_or_default();
        let nearly_sure =
            matches!(ballot.ready, Some(Stance::For(_))) && !ballot.sure && ballot.commit.is_none();
        let due = self.net.now + if nearly_sure { self.net.round / 2 } else { Duration::ZERO };
        self.cadence.note_news(due);
        self.heartbeat();
        self.flush();
        self.tick_soon();
    }

    /// Sends what is urgent, and what has waited long enough for company.
    fn flush(&mut self) {
        let net = &mut self.net;
        let gap = (net.round / 5).max(net.uplink.time_to_send(COMPANY_BYTES));
        let mut waiting = false;
        for id in net.places() {
            let Some(link) = net.get(id).filter(|link| link.has_mail()) else { continue };
            if link.urgent || net.now.since(link.flushed) >= gap {
                net.flush(id);
            } else {
                waiting = true;
            }
        }
        if waiting {
            self.tick_soon();
        }
    }
}
