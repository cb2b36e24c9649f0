//! What a peer reviews once a round: its links, its timing, and its place on the roster.

use std::time::Duration;

use super::{End, Peer, Replica};
use crate::io::output::Output;
use crate::net::link::Link;
use crate::params;
use crate::params::WINDOW;
use crate::types::stats::quantile;
use crate::types::{Phase, Round};
use crate::vote::witnessed;

impl Peer {
    pub(super) fn chores(&mut self) {
        self.review_links();
        if self.has_diverged() {
            self.stop(End::Diverged);
        }
        self.review_timing();
        self.look_ahead();
        self.review_standing();
        self.run_errands();
        if self.late > 0 && self.net.now >= self.times.next_late_report {
            self.times.next_late_report = self.net.now + self.net.patience(10, 100);
            self.report_late();
        }
    }

    /// Draws juries, notices which links are silent or on another chain, and closes the unneeded.
    fn review_links(&mut self) {
        let (Some(replica), net) = (&mut self.replica, &mut self.net) else { return };
        let (now, ledger) = (net.now, &replica.ledger);
        let stalled = now.since(self.times.progress);
        let next = replica.window.next();
        let unaided = self.has_been_live && next.sealed.is_none();
        self.clerk.review(net, &next.jury, ledger.head, stalled, unaided);
        for open in replica.window.rounds_mut() {
            // Who is alive, or on another chain, may be about to change too.
            if self.clerk.draw(net, ledger, open.round, &mut open.jury) || open.ended.is_some() {
                open.mark_dirty(None);
            }
        }
        // A link is taken for dead once it has missed about five heartbeats, or four if it is idle.
        let (busy_wait, idle_wait) =
            (net.patience(5, 50) + net.cpu_lag.turns(4), net.patience(20, 25));
        for id in net.places() {
            let Some(link) = net.get_mut(id) else { continue };
            let wait = if link.heartbeat.flags.busy { busy_wait } else { idle_wait };
            link.alive = link.heard.is_some_and(|heard| now.since(heard) < wait);
            if let Some((round, claimed)) = link.claim.take_if(|(round, _)| *round <= ledger.head) {
                link.differs = ledger
                    .chain_hash(round)
                    .map_or(link.differs, |chain_hash| chain_hash[..2] != claimed);
            }
            let needs_us = link.heartbeat.flags.needs_you && link.silence(now) < idle_wait;
            if !link.is_needed(now, ledger.head) && !needs_us {
                net.close(id);
            }
        }
        self.address_hints.review(net, &ledger.roster, self.membership.contact, stalled);
        self.gossip.review(net, ledger.head);
        self.proximity.review(net, ledger, self.me, self.catchup.is_busy());
        self.admission.review(net, ledger.head, self.gossip.bytes_per_s());
        self.rate_limits.review(net, self.gossip.bytes_per_s().all);
        self.flood_guard.review(net, ledger, self.gossip.bytes_per_s());
    }

    /// Whether more jurors are on another chain than liars could make up.
    fn has_diverged(&self) -> bool {
        let (Some(replica), net) = (&self.replica, &self.net) else { return false };
        let jury = &replica.window.next().jury;
        let alive = jury.links.iter().map(|&id| &net[id]).filter(|link| link.alive);
        let differ = alive.clone().filter(|link| link.differs).count();
        witnessed(differ, alive.count() - differ, jury.links.len(), jury.voters)
    }

    /// Steers the clock and the timer, and sizes the uplink and the stable age.
    fn review_timing(&mut self) {
        let busy = self.is_busy();
        let (Some(replica), net) = (&mut self.replica, &mut self.net) else { return };
        if self.timer.review(net.now, replica.window.next().jury.links.len()) {
            for link in net.links_mut() {
                link.forget_timing();
            }
            net.uplink.doubt(net.now);
        }
        let jury = &replica.window.next().jury;
        let timed =
            |link: &Link| link.alive && link.heartbeat.flags.on_time && link.round_trip.is_some();
        let jurors = jury.links.iter().map(|&id| &net[id]).filter(|link| timed(link));
        let heard = jury.has_quorum(true, |id| timed(&net[id]));
        replica
            .clock
            .steer(net.now, jurors.clone().map(|link| link.clock_offset).filter(|_| heard));
        replica.clock.settle(net.now, replica.ledger.head);

        // One-way delays: to a far juror, and to a typical source.
        let far = quantile(jurors.clone().map(Link::distance), 0.8).unwrap_or_default() / 2;
        let near = quantile(jurors.clone().filter(|link| link.source).map(Link::distance), 0.5)
            .unwrap_or(far * 2)
            / 2;
        self.times.stable_age =
            params::stable_age(jury.voters, net.round, far, near) + net.cpu_lag.turns(1);
        let heads = jurors.map(|link| link.heartbeat.head);
        self.times.open_elsewhere =
            quantile(heads, 0.2).map_or(Round(u64::MAX), |head| head + WINDOW);
        net.review_uplink(&jury.links, busy);

        let clock = replica
            .clock
            .read(net.now)
            .0
            .max(replica.clock.round_elsewhere(net.now).unwrap_or_default());
        let level = replica.head_elsewhere <= replica.ledger.head;
        let stalled = if level { net.now.since(self.times.progress) } else { Duration::ZERO };
        if let Some(note) = self.fence.review(net, jury, heard.then_some(clock), stalled) {
            self.log.append(net, note.into());
        }
    }

    /// Joins, moves, accuses and leaves.
    fn review_standing(&mut self) {
        let live = self.phase(self.net.now).0 == Phase::Live;
        self.has_been_live |= live;
        if self.membership.leaving {
            self.finish_leaving();
        }
        let (Some(replica), net) = (&self.replica, &mut self.net) else { return };
        let (ledger, jury) = (&replica.ledger, &replica.window.next().jury);
        // A member is counted on, so a peer first shows that it can follow and has a log.
        if replica.head_elsewhere <= self.log.delivered().0 + WINDOW / 2
            && self.log.delivered().0 > Round(0)
            && let Some(from) =
                self.fence.first_join().filter(|&from| from < replica.clock.read(net.now).0)
        {
            self.membership.apply(net, ledger, &self.identity, jury, from);
        }
        let mut changes = self.membership.accusations(net, ledger, jury, live);
        if live {
            changes.extend(self.membership.own_change(net, ledger, &self.identity));
            changes.extend(
                jury.slot.into_iter().flat_map(|me| self.flood_guard.complaints(net, ledger, me)),
            );
        }
        for change in changes {
            self.publisher.change(replica.clock.read(net.now), change);
        }
    }

    /// Leaves once no round needs this peer's vote, and its links have sealed the last that did.
    pub(super) fn finish_leaving(&mut self) {
        if !self.membership.leaving || self.end == Some(End::Left) {
            return;
        }
        let is_running = self.end.is_none() && self.replica.is_some();
        if is_running && (self.has_duties() || self.lingers()) {
            return;
        }
        self.stop(End::Left);
        self.log.then(&mut self.net, Output::Left);
    }

    /// Whether the roster still counts on this peer. The last member stays on it for good, and so
    /// only finishes its calls.
    fn has_duties(&self) -> bool {
        let Some(Replica { ledger, .. }) = &self.replica else { return false };
        let Some((_, me)) = ledger.roster.find(self.me) else { return false };
        let is_last = ledger.roster.staying() == 1 && ledger.voters() == 1;
        match me.until {
            Some(until) => until > ledger.head + 1,
            None => !is_last || self.publisher.has_calls(),
        }
    }

    /// Whether a peer without duties should stay a little longer, for voters that listen to it.
    fn lingers(&mut self) -> bool {
        let dismissed = *self.times.dismissed.get_or_insert(self.net.now);
        let waits = |(_, link): (_, &Link)| {
            link.alive && link.heartbeat.flags.needs_you && link.heartbeat.flags.voting
        };
        self.net.now.since(dismissed) < self.net.patience(20, 50) && self.net.links().any(waits)
    }
}
