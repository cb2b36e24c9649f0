//! The flood guard: keeps a flood off the lines.
//!
//! The ledger's [shares](crate::chain::shares) see only what is sealed, and a large flood stops the
//! sealing. So a peer whose open rounds are overfull declares a *throttle*, in which it spreads only
//! what is near each publisher's usual rate. Honest publishers keep to that. A link that goes on
//! handing over more gets only an even share of the world's capacity, and prolongs the throttle.
//!
//! A throttle is this peer's own opinion. It never cuts a publisher below that even share, and cannot
//! touch order: the peer still fetches and delivers whatever is sealed. The numbers are guesses that
//! were tried in journals 18, 86 and 106.

use std::collections::BTreeMap;

use crate::chain::change::Slot;
use crate::chain::ledger::{Ledger, USAGE_ROUNDS, Usage};
use crate::chain::parcel::{MAX_PARCEL_BYTES, Parcel, ParcelId, stamped_bytes};
use crate::council::window::Window;
use crate::net::Net;
use crate::params::WINDOW;
use crate::types::{MAX_PAYLOAD_BYTES, Round};

/// A world is flooded once its rounds have held this many rounds' capacity more than 1.1 times their
/// own. In a world of little capacity, a few large events must not be enough.
const FLOOD_ROUNDS: u64 = 2;
const LEAST_FLOOD_BYTES: u64 = 300 << 10;
/// More rounds than peers' heads differ by. A flooded peer warns its links for this long.
const MARGIN_ROUNDS: u64 = 8;
/// A throttle lasts this long after the last sign of a flood.
const THROTTLE_ROUNDS: u64 = WINDOW + MARGIN_ROUNDS;
/// Only one throttle in this many rounds excuses hubs, since flooders can start one at will. Ten minutes is a guess.
const SURPRISE_ROUNDS: u64 = 6000;
/// In a throttle a publisher may stamp this much a round. It halves if the world floods again,
/// down to one small event, since a thousand flooders fill a world with no more than that.
const LIGHT_BYTES: u64 = 1000;
const MOST_HALVINGS: u32 = 2;
/// It may add this many times its usual rate. Others allow it twice that, as their heads may differ.
/// This halves too, since the start of a flood can pass for a flooder's usual rate.
const GROWTH: u64 = 3;
/// What is stamped within the allowance counts this many times toward the usual rate, so that a busy
/// publisher with no history is free within a second. At 3, flooders can earn a rate too (journal 106).
const EARNING: usize = 2;
/// A link is defiant once it has exceeded that in this many rounds, with no long pause between.
const STRIKES: u64 = 3;

#[derive(Default)]
pub(crate) struct FloodGuard {
    /// The round under way. Offences count by this, since an offender picks its parcels' rounds.
    now: Round,
    /// How far the rounds up to this one were over capacity, since the last flood.
    excess: (Round, u64),
    /// This peer warns its links until this round, having seen a flood for itself.
    warns_until: Round,
    throttle: Option<Throttle>,
    /// The start of the last throttle that was [a surprise](Self::is_a_surprise).
    surprised: Option<Round>,
}

#[derive(Default)]
struct Throttle {
    /// The head at which it began, and the last at which it is enforced.
    start: Round,
    end: Round,
    /// How often the world has flooded in spite of it, and the head at which that is forgotten.
    halvings: (u32, Round),
    /// Each publisher's usage before the throttle, and what it has stamped within its allowance since.
    /// The ledger's figures would count the start of the flood as the flooders' usual rate.
    usual: BTreeMap<Slot, Usage>,
    offenders: BTreeMap<Slot, Offences>,
}

#[derive(Default)]
struct Offences {
    strikes: u64,
    /// When the last was, and its parcel's round. A slow uplink takes long over one round's parcels.
    last: Round,
    stamped: Round,
}

/// What each member would get of a round if all wanted the same.
fn even_share(ledger: &Ledger) -> u64 {
    (ledger.limits.capacity_per_round / ledger.members().max(1) as u64).max(1)
}

/// How many rounds from `round` it is until a publisher's turn. A throttle then allows it the largest
/// event, and turns come about as often as an even share pays for that.
pub(crate) fn rounds_to_turn(ledger: &Ledger, round: Round, slot: Slot) -> u64 {
    let period = (MAX_PAYLOAD_BYTES as u64 / even_share(ledger)).next_power_of_two();
    u64::from(slot.0).wrapping_sub(round.0) % period
}

impl Throttle {
    /// What a publisher may stamp for a round if it is granted this many `times` its usual rate.
    fn allowance(&self, ledger: &Ledger, round: Round, slot: Slot, times: u64) -> u64 {
        let usage = self.usual.get(&slot).map_or(0, |usage| usage.at(ledger.period()));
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

    /// Whether a throttle is so new that the flood may still be in the lines, and peers differ on what is barred.
    pub fn has_just_begun(&self, ledger: &Ledger) -> bool {
        self.throttle.as_ref().is_some_and(|it| ledger.head <= it.start + THROTTLE_ROUNDS)
    }

    /// The same, for the first throttle in a long while.
    pub fn is_a_surprise(&self, ledger: &Ledger) -> bool {
        self.surprised.is_some_and(|start| ledger.head <= start + THROTTLE_ROUNDS)
    }

    /// Whether to tell links that the world is flooded.
    pub fn warns(&self) -> bool {
        self.now < self.warns_until
    }

    /// The most that this peer may stamp for a round. It keeps to a throttle for a margin longer
    /// than it enforces one, and is judged for a margin less, so it is never taken for a flooder.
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

    /// Whether to drop, unchecked, a parcel that a link hands over as its own.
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

    /// Takes note of an authentic parcel that is not barred. What it uses of a turn is not usual.
    pub fn weigh(&mut self, ledger: &Ledger, parcel: &Parcel) {
        let (round, slot) = (parcel.header.round, parcel.header.name.slot);
        if let Some(throttle) = self.throttle.as_mut().filter(|it| it.halvings.0 == 0)
            && rounds_to_turn(ledger, round, slot) > 0
        {
            throttle.usual.entry(slot).or_default().add(ledger.head, EARNING * parcel.bytes.len());
        }
    }

    /// Notices a flooded world. Call this in every tick: a flood fills a round in a moment.
    pub fn watch(&mut self, net: &mut Net, window: &mut Window, ledger: &Ledger, now: Round) {
        self.now = now;
        self.throttle.take_if(|throttle| ledger.head > throttle.end + MARGIN_ROUNDS);
        if let Some(throttle) = &mut self.throttle {
            throttle.offenders.retain(|_, it| now < it.last + WINDOW / 2);
            throttle.halvings.0 *= u32::from(ledger.head <= throttle.halvings.1);
        }
        let is_flooded = self.is_overfull(window, ledger);
        // Neighbours that stop a flood can hide it from this peer, so a third of them count too.
        let warnings =
            net.witnesses().filter(|link| link.alive && link.heartbeat.flags.flooded).count();
        if !is_flooded && 3 * warnings <= net.witnesses().count() {
            return;
        }
        let was_throttled = self.is_throttled(ledger);
        let throttle = self.throttle.get_or_insert_with(|| {
            self.surprised.take_if(|start| ledger.head > *start + SURPRISE_ROUNDS);
            self.surprised.get_or_insert(ledger.head);
            let usages = ledger.usages().filter(|&(_, usage)| usage > 0);
            let usual = usages.map(|(slot, _)| (slot, ledger.account(slot).usage)).collect();
            Throttle { start: ledger.head, usual, ..Throttle::default() }
        });
        throttle.end = ledger.head + THROTTLE_ROUNDS;
        match (is_flooded, was_throttled) {
            (false, true) => return,
            (true, true) => {
                throttle.halvings = (MOST_HALVINGS.min(throttle.halvings.0 + 1), throttle.end)
            }
            (_, false) => net.counters.throttles += 1,
        }
        if is_flooded {
            self.warns_until = now + MARGIN_ROUNDS;
        }
        self.excess = (now.max(self.excess.0) + 1, 0);
        for open in window.rounds_mut() {
            let round = open.round;
            open.pool.set_aside(net, |name, bytes| self.bars(ledger, round, name, bytes));
            // There gossip runs some rounds ahead, so the same flood would be found again.
            if ledger.term(round).council.has_ingress() {
                open.pool.write_off_claims();
            }
        }
    }

    /// Whether the rounds since the last flood have held too much, counting what their parcels claim.
    fn is_overfull(&mut self, window: &Window, ledger: &Ledger) -> bool {
        let capacity = ledger.limits.capacity_per_round;
        let ((counted, mut excess), mut most) = (self.excess, 0);
        for open in window.touched().filter(|open| open.round > counted) {
            excess = (excess + open.pool.claimed_bytes()).saturating_sub(capacity * 11 / 10);
            most = excess.max(most);
            if open.round == self.excess.0.max(ledger.head) + 1 && open.pool.closing {
                self.excess = (open.round, excess);
            }
        }
        most > LEAST_FLOOD_BYTES.max(FLOOD_ROUNDS * capacity)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::types::{PeerId, Time};

    #[test]
    fn a_flood_that_is_started_again_excuses_no_hub_for_a_long_while() {
        let mut net = Net::new(Time(0), Duration::from_millis(100), 0);
        let (mut ledger, mut guard) = (Ledger::of(4), FloodGuard::default());
        let link = net.open(PeerId([1; 32]));
        net.neighbours.push(link);
        net[link].alive = true;
        let excused = [0, 100, 200, SURPRISE_ROUNDS + 1].map(|head| {
            ledger.head = Round(head);
            let mut window = Window::new(&mut net, &ledger, PeerId([0; 32]));
            for warns in [false, true] {
                net[link].heartbeat.flags.flooded = warns;
                guard.watch(&mut net, &mut window, &ledger, ledger.head);
            }
            assert!(guard.has_just_begun(&ledger));
            guard.is_a_surprise(&ledger)
        });
        assert_eq!(excused, [true, false, false, true]);
    }
}
