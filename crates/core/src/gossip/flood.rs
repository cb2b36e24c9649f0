//! The flood guard keeps a flood of events from filling the peers' lines.
//!
//! The ledger's [shares](crate::chain::shares) see only what is sealed, and a large flood stops the
//! sealing. So a peer whose open rounds are overfull declares a *throttle*, during which it spreads
//! only what is near each publisher's usual rate. Honest publishers keep to that allowance. A link that
//! goes on handing over more parcels of its own is cut to an even share of the world's capacity, and
//! prolongs the throttle.
//!
//! A throttle is this peer's own opinion. It never cuts a publisher below that even share, and it
//! cannot affect order: the peer still fetches and delivers whatever is sealed. The numbers are guesses
//! that were tried in journals 18, 86 and 106.

use std::collections::BTreeMap;

use crate::chain::{
    Ledger, MAX_PARCEL_BYTES, Parcel, ParcelId, Slot, USAGE_ROUNDS, Usage, stamped_bytes,
};
use crate::net::Net;
use crate::order::Window;
use crate::params::WINDOW;
use crate::types::{MAX_PAYLOAD_BYTES, Round};

/// A world counts as flooded once the bytes by which its rounds exceed 1.1 times their capacity add
/// up to this many rounds' capacity. The excess must also reach `LEAST_FLOOD_BYTES`, so that a few
/// large events do not flood a world of little capacity.
const FLOOD_ROUNDS: u64 = 2;
const LEAST_FLOOD_BYTES: u64 = 300 << 10;
/// A number of rounds that is larger than the usual difference between two peers' heads. It is also
/// how long a peer that has seen a flood warns its links of it.
const MARGIN_ROUNDS: u64 = 8;
/// A throttle lasts this long after the last sign of a flood.
const THROTTLE_ROUNDS: u64 = WINDOW + MARGIN_ROUNDS;
/// During a throttle any publisher may stamp this many bytes a round. The figure halves each time
/// that the world floods again, down to one small event, since a thousand flooders could fill a
/// world even within this allowance.
const LIGHT_BYTES: u64 = 1000;
/// During a throttle, a publisher may stamp this many times its usual rate, in addition to
/// `LIGHT_BYTES`. Other peers tolerate twice as much, because their heads may differ. This
/// allowance halves each time that the world floods again, since the start of a flood can pass for
/// a flooder's usual rate.
const GROWTH: u64 = 3;
/// A link that exceeds its allowance during a throttle in this many rounds, with no long pause
/// between them, is limited to an equal share of the world's capacity.
const STRIKES: u64 = 3;

#[derive(Default)]
pub struct FloodGuard {
    /// The round under way. A publisher's breaches of a throttle are dated by this round, because
    /// the publisher can choose the rounds that its parcels name.
    now: Round,
    /// The last round that has been counted, and the bytes by which the rounds up to it were over
    /// capacity since the last flood.
    excess: (Round, u64),
    /// This peer has seen a flood for itself, and warns its links until this round.
    warns_until: Round,
    throttle: Option<Throttle>,
}

#[derive(Default)]
struct Throttle {
    /// The throttle is enforced until this peer's head passes this round.
    end: Round,
    /// How often the world has flooded again during this throttle, which halves the allowances each
    /// time, and the head at which that count is reset.
    halvings: (u32, Round),
    /// The bytes that each publisher had recently published before the throttle, plus what it has
    /// stamped within its allowance since. The ledger's figures would count the start of the flood
    /// as the flooders' usual rate.
    usual: BTreeMap<Slot, Usage>,
    offenders: BTreeMap<Slot, Offences>,
}

#[derive(Default)]
struct Offences {
    strikes: u64,
    /// The round in which the publisher last exceeded its allowance, and the round that the
    /// offending parcel named. A slow uplink takes many rounds to send one round's parcels, so a
    /// breach adds to `strikes` only if both rounds have changed.
    last: Round,
    stamped: Round,
}

/// A round's capacity in bytes, divided equally among the members.
fn even_share(ledger: &Ledger) -> u64 {
    (ledger.limits.capacity_per_round / ledger.members().max(1) as u64).max(1)
}

/// The number of rounds from `round` until a publisher's next *turn*. In its turn, a throttle
/// allows the publisher one event of the largest size. Turns come about as often as an equal share
/// of the world's capacity adds up to such an event.
pub(crate) fn rounds_to_turn(ledger: &Ledger, round: Round, slot: Slot) -> u64 {
    let period = (MAX_PAYLOAD_BYTES as u64 / even_share(ledger)).next_power_of_two();
    u64::from(slot.0).wrapping_sub(round.0) % period
}

impl Throttle {
    /// The bytes that a publisher may stamp for a round, if it is granted this many `times` its usual
    /// rate.
    fn allowance(&self, ledger: &Ledger, round: Round, slot: Slot, times: u64) -> u64 {
        let usage = self.usual.get(&slot).map_or(0, |usage| usage.at(ledger.head));
        let light = (LIGHT_BYTES >> self.halvings.0).max(even_share(ledger));
        let largest = stamped_bytes(MAX_PAYLOAD_BYTES).next_multiple_of(MAX_PARCEL_BYTES) as u64;
        let turn = if rounds_to_turn(ledger, round, slot) == 0 { largest } else { 0 };
        turn.max(light + ((times * usage / USAGE_ROUNDS) >> self.halvings.0))
    }

    fn forbids(&self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        ledger.head <= self.end
            && name.claim(bytes) > self.allowance(ledger, round, name.slot, 2 * GROWTH)
    }
}

impl FloodGuard {
    pub fn is_throttled(&self, ledger: &Ledger) -> bool {
        self.throttle.as_ref().is_some_and(|throttle| ledger.head <= throttle.end)
    }

    /// Whether to tell links that the world is flooded.
    pub fn warns(&self) -> bool {
        self.now < self.warns_until
    }

    /// The most bytes that this peer may stamp for a round. A peer obeys a throttle for
    /// `MARGIN_ROUNDS` longer than it enforces it on others, and stops counting their breaches
    /// `MARGIN_ROUNDS` earlier. So an honest peer whose head differs a little is never taken for a
    /// flooder.
    pub fn own_allowance(&self, ledger: &Ledger, round: Round, slot: Slot) -> usize {
        let most = self.throttle.as_ref().map(|it| it.allowance(ledger, round, slot, GROWTH));
        most.and_then(|most| most.try_into().ok()).unwrap_or(usize::MAX)
    }

    /// Whether this peer refuses to spread or hold a parcel of this name and size, from anyone.
    pub fn bars(&self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        let is_forbidden = |it: &Throttle| it.forbids(ledger, round, name, bytes);
        name.is_ordinary()
            && (ledger.shares.is_suspended(name.slot, round)
                || self.throttle.as_ref().is_some_and(is_forbidden))
    }

    /// Returns whether to drop, unchecked, a parcel that comes straight from a publisher that keeps
    /// exceeding the throttle. Also counts that publisher's breaches.
    pub fn shuns(&mut self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        let is_judged = name.is_ordinary() && !ledger.shares.is_suspended(name.slot, round);
        let Some(throttle) = self.throttle.as_mut().filter(|_| is_judged) else { return false };
        if ledger.head + MARGIN_ROUNDS < throttle.end
            && throttle.forbids(ledger, round, name, bytes)
        {
            let it = throttle.offenders.entry(name.slot).or_default();
            it.strikes += u64::from(self.now > it.last && round != it.stamped);
            (it.last, it.stamped) = (self.now, round);
            if it.strikes >= STRIKES {
                (throttle.end, self.warns_until) =
                    (ledger.head + THROTTLE_ROUNDS, self.now + MARGIN_ROUNDS);
            }
        }
        throttle.offenders.get(&name.slot).is_some_and(|it| it.strikes >= STRIKES)
            && name.claim(bytes) > even_share(ledger)
    }

    /// During a throttle, counts an authentic, permitted parcel toward its publisher's usual rate.
    /// Parcels of a round in which the publisher may send one extra large event
    /// ([`rounds_to_turn`]) do not count.
    pub fn weigh(&mut self, ledger: &Ledger, parcel: &Parcel) {
        let (round, slot) = (parcel.header.round, parcel.header.name.slot);
        if let Some(throttle) = self.throttle.as_mut().filter(|it| it.halvings.0 == 0)
            && rounds_to_turn(ledger, round, slot) > 0
        {
            // These bytes count twice, so that a busy publisher with no history reaches its rate
            // within a second. If they counted three times, flooders could build up a high usual
            // rate too (journal 106).
            throttle.usual.entry(slot).or_default().add(ledger.head, 2 * parcel.bytes.len());
        }
    }

    /// Starts, prolongs or ends a throttle. Call this in every tick, because a flood fills a round in a
    /// moment.
    pub fn watch(&mut self, net: &mut Net, window: &mut Window, ledger: &Ledger, now: Round) {
        self.now = now;
        self.throttle.take_if(|throttle| ledger.head > throttle.end + MARGIN_ROUNDS);
        if let Some(throttle) = &mut self.throttle {
            throttle.offenders.retain(|_, it| now < it.last + WINDOW / 2);
            throttle.halvings.0 *= u32::from(ledger.head <= throttle.halvings.1);
        }
        let is_flooded = self.is_overfull(window, ledger);

        // Neighbours that refuse to spread a flood hide it from this peer, so warnings from a third of
        // them also start a throttle.
        let warnings = net.live_neighbours().filter(|link| link.heartbeat.flags.flooded).count();
        if !is_flooded && 3 * warnings <= net.neighbours.len() {
            return;
        }
        let was_throttled = self.is_throttled(ledger);
        let throttle = self.throttle.get_or_insert_with(|| {
            let usages = ledger.usages().filter(|&(_, usage)| usage > 0);
            let usual = usages.map(|(slot, _)| (slot, ledger.account(slot).usage)).collect();
            Throttle { usual, ..Throttle::default() }
        });
        throttle.end = ledger.head + THROTTLE_ROUNDS;
        match (is_flooded, was_throttled) {
            (false, true) => return,
            (true, true) => throttle.halvings = ((throttle.halvings.0 + 1).min(2), throttle.end),
            (_, false) => net.counters.throttles += 1,
        }
        if is_flooded {
            self.warns_until = now + MARGIN_ROUNDS;
        }
        self.excess = (now.max(self.excess.0) + 1, 0);
        for open in window.rounds_mut() {
            let round = open.round;
            open.pool.set_aside(net, |name, bytes| self.bars(ledger, round, name, bytes));
        }
    }

    /// Whether the rounds since the last flood have exceeded the world's capacity by enough to
    /// count as a new flood. A parcel with index n implies that its publisher signed n earlier ones
    /// in that round.
    fn is_overfull(&mut self, window: &Window, ledger: &Ledger) -> bool {
        let capacity = ledger.limits.capacity_per_round;
        let ((counted, mut excess), mut most) = (self.excess, 0);
        for open in window.rounds().filter(|open| open.round > counted) {
            excess = (excess + open.pool.claimed_bytes()).saturating_sub(capacity * 11 / 10);
            most = excess.max(most);
            if open.round == self.excess.0.max(ledger.head) + 1 && open.pool.closing {
                self.excess = (open.round, excess);
            }
        }
        most > LEAST_FLOOD_BYTES.max(FLOOD_ROUNDS * capacity)
    }
}
