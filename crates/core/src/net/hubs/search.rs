//! Finding the hubs that are near this peer.
//!
//! The roster does not say where members are, so a peer pings hubs. It begins when their council is
//! drawn, before that council sits. Each try costs both sides a handshake, so the search is guided
//! as in Meridian (Wong and others, SIGCOMM 2005): a ping says how far away the hub seems, and the
//! answer names other hubs at about that distance from it. Some of those are near the asker.

use std::time::Duration;

use super::{FIRST_PING_TIME, Hub, Hubs};
use crate::chain::council::Council;
use crate::net::Net;
use crate::params::{self, LEAST_COPIES};
use crate::timeouts;
use crate::types::PeerId;
use crate::types::codec::prefix;

/// How many new hubs a peer tries at once, and how many it tries without a referral in all.
const TRIES_AT_ONCE: usize = 4;
const BLIND_TRIES: usize = 40;
/// A peer with too few near hubs asks each of them this many more times for referrals.
const INQUIRIES: u8 = 3;
/// A hub is near if its round trip is within this many rounds of the nearest peer's.
const REGION_ROUNDS: f64 = 0.35;

impl Hubs {
    /// Pings each of a council's feeders once, which measures its distance and opens a connection.
    pub(super) fn greet_feeders(&mut self, net: &mut Net, council: &Council) {
        for (_, feeder) in self.known.iter_mut().filter(|(id, _)| council.is_feeder(**id)) {
            feeder.is_due |= feeder.is_stale(net.now);
        }
        let mut untried = Vec::from_iter(
            council.feeders().filter(|id| *id != self.me && !self.known.contains_key(id)),
        );
        net.rng.shuffle(&mut untried);
        for id in untried.into_iter().take(2 * TRIES_AT_ONCE) {
            if net.may_greet() {
                let dislike = net.round.mul_f64(net.rng.f64() * 0.25);
                self.known
                    .insert(id, Hub { dislike, is_due: true, is_feeder: true, ..Hub::default() });
            }
        }
    }

    /// Marks the hubs of one council that should be pinged now. Returns whether this peer has too
    /// few near ones, and wants referrals.
    pub(super) fn mark_due(
        &mut self,
        net: &mut Net,
        council: &Council,
        ranked: &[(Duration, PeerId)],
        busy: bool,
    ) -> bool {
        // Hubs stay connected to each other. In a small council links do that.
        let needs_all = council.is_large() && council.is_hub(self.me);
        let collects_for_itself = ranked.first().is_some_and(|&(_, best)| best == self.me);
        let least = if collects_for_itself { 1 } else { 2 };
        let wanted = if council.has_ingress() { self.ingress_width } else { least };
        // In a small region most sources are abroad, and a call waits for the farthest of its hubs.
        let links = net.links().filter_map(|(_, it)| it.round_trip.filter(|_| it.alive));
        let hubs = ranked.iter().filter_map(|(_, id)| self.known.get(id)?.distance());
        let nearest = links.chain(hubs).min().filter(|_| council.has_ingress());
        let region = nearest.map_or(Duration::MAX, |it| it + net.round.mul_f64(REGION_ROUNDS));
        let bound = region.min(net.nearby * 5 / 4 + net.round / 5);
        // Where all hubs are strong, load is left out. If busy hubs set all peers searching, the
        // handshakes would add to the load. Elsewhere a hub on a weak line, even this peer, will not do.
        let is_near = |&&(cost, id): &&(Duration, PeerId)| match self.distance(id) {
            Some(distance) if council.has_ingress() => distance <= bound && cost < FIRST_PING_TIME,
            _ => cost <= bound + net.round / 8,
        };
        let near = ranked.iter().filter(is_near).count();
        let off_duty = net.round * (self.shifts.len() as u32 - 1) * params::TURN_ROUNDS as u32;
        let silence = net.duration(timeouts::HUB_SILENCE) + off_duty;
        let best = ranked.first().and_then(|(_, id)| self.known.get(id));
        let is_alarmed = best.is_some_and(|hub| hub.missed > 0);
        let (mut untried, mut referrals, mut trying) = (Vec::new(), Vec::new(), 0);
        for id in council.hub_ids().filter(|&id| id != self.me) {
            let Some(hub) = self.known.get_mut(&id) else {
                untried.push(id);
                continue;
            };
            (hub.is_feeder, hub.shift) = (false, council.shift());
            let place = ranked.iter().position(|&(_, other)| other == id);
            let is_kept = needs_all || place.map_or(near < least, |place| place < wanted);
            // Whatever has silenced the best hub may have silenced the next best too.
            let is_doubted = busy
                && (place == Some(0) || (is_alarmed && place.is_some()))
                && net.now.since(hub.heard) > silence;
            hub.is_due |=
                hub.awaited.is_none() && ((is_kept && hub.is_stale(net.now)) || is_doubted);
            trying += usize::from(hub.round_trip.is_none() && hub.missed == 0);
            // Once a near hub is known, the referrals of far ones are of no more use.
            if place.is_some_and(|place| place < near.max(1)) {
                referrals.extend(hub.pong.referrals);
            }
        }
        let is_lost = near < least && council.hubs().len() - untried.len() < BLIND_TRIES;
        net.rng.shuffle(&mut untried);
        let (referred, blind): (Vec<_>, Vec<_>) =
            untried.into_iter().partition(|id| referrals.contains(&prefix(&id.0)));
        let blind_tries = match (needs_all, is_lost) {
            (true, _) => 3 * TRIES_AT_ONCE,
            (false, true) => TRIES_AT_ONCE / 2,
            (false, false) => 0,
        };
        // With fewer near hubs each of its parcels waits for one abroad. Each answer names others, so it asks again.
        if near < LEAST_COPIES.min(wanted)
            && council.hubs().len() > BLIND_TRIES
            && referred.is_empty()
            && trying == 0
        {
            for (_, id) in &ranked[..near] {
                let has_more = |it: &&mut Hub| it.awaited.is_none() && it.inquiries < INQUIRIES;
                if let Some(hub) = self.known.get_mut(id).filter(has_more) {
                    (hub.is_due, hub.inquiries) = (true, hub.inquiries + 1);
                }
            }
        }
        let referred = referred.into_iter().filter(|_| near < wanted);
        let next = referred.take(TRIES_AT_ONCE.saturating_sub(trying));
        for id in next.chain(blind.into_iter().take(blind_tries.saturating_sub(trying))) {
            if net.may_greet() {
                // Rounds wait for the seats, so those keep closer to their nearest hub.
                let spread = if council.seat_of(self.me).is_some() { 0.1 } else { 0.25 };
                let dislike = net.round.mul_f64(net.rng.f64() * spread);
                let shift = council.shift();
                self.known.insert(id, Hub { dislike, is_due: true, shift, ..Hub::default() });
            }
        }
        near < wanted
    }
}
