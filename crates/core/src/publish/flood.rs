//! The flood guard: keeps a flood off the lines until the sealed rounds can deal with it.
//!
//! The ledger's [shares](crate::chain::shares) see only what is sealed, and a large flood stops the
//! sealing. So a peer whose open rounds are overfull declares a *throttle*, in which it spreads only
//! what is near each publisher's usual rate. Honest publishers keep to that. A link that goes on
//! handing over more stays throttled, and gets no more than an even share while it does so.
//!
//! A throttle is this peer's own opinion. It never cuts a publisher below an even share of the
//! world's capacity, and cannot touch order: the peer still fetches and delivers whatever is sealed.
//! The numbers are guesses that were tried in journals 18, 86 and 106.

use std::collections::BTreeMap;

use crate::chain::change::Slot;
use crate::chain::ledger::{Ledger, USAGE_ROUNDS, Usage};
use crate::chain::parcel::{MAX_PARCEL_BYTES, Parcel, ParcelId};
use crate::net::Net;
use crate::order::window::Window;
use crate::params::WINDOW;
use crate::publish::publisher::stamped_bytes;
use crate::types::{MAX_PAYLOAD_BYTES, PeerId, Round};

/// A world is flooded once its rounds have held this much more than 1.25 times its capacity.
const LEAST_FLOOD_BYTES: u64 = 1 << 20;
/// More rounds than peers' heads differ by. A flooded peer warns its links for this long.
const MARGIN_ROUNDS: u64 = 8;
/// A throttle lasts until the ledger can have suspended those who keep the world full within it.
const THROTTLE_ROUNDS: u64 = WINDOW + MARGIN_ROUNDS;
/// In a throttle a publisher may stamp this much a round. It halves if the world floods again,
/// down to one small event, since a thousand flooders fill a world with no more than that.
const LIGHT_BYTES: u64 = 1000;
const MOST_HALVINGS: u32 = 2;
/// It may add this many times its usual rate. Others allow it twice that, as their heads may differ.
const GROWTH: u64 = 5;
/// A link that has defied a throttle in this many rounds stays throttled for five minutes.
const STRIKES: u64 = 3;
const PROBATION_ROUNDS: u64 = 3000;

#[derive(Default)]
pub(crate) struct FloodGuard {
    /// The round under way. Offences count by this, since an offender picks its parcels' rounds.
    now: Round,
    /// How far the rounds up to this one were over capacity, since the last flood.
    excess: (Round, u64),
    /// The round in which this peer itself last saw the world flooded.
    flooded: Option<Round>,
    /// The last head at which the throttle is enforced, if there is one.
    throttle: Option<Round>,
    halvings: u32,
    /// Each publisher's usage before the throttle, and what it has stamped within its allowance since.
    /// The ledger's own figures would count the start of the flood as the flooders' usual rate.
    earned: BTreeMap<Slot, Usage>,
    defiant: BTreeMap<PeerId, Defiance>,
}

/// How often a link has handed over more of its own than a throttle allows, and when it last did.
#[derive(Default)]
struct Defiance {
    strikes: u64,
    last: Round,
    /// The round of the parcel that did. A slow uplink takes long over what it stamped in good faith.
    stamped: Round,
}

/// What each member would get of a round if all wanted the same.
fn even_share(ledger: &Ledger) -> u64 {
    (ledger.limits.capacity_per_round / ledger.members().max(1) as u64).max(1)
}

/// How many rounds from `round` it is until a publisher's turn. A throttle then allows it the largest
/// event, and turns come as often as an even share pays for that.
pub(crate) fn rounds_to_turn(ledger: &Ledger, round: Round, slot: Slot) -> u64 {
    let period = (MAX_PAYLOAD_BYTES as u64 / even_share(ledger)).next_power_of_two();
    u64::from(slot.0).wrapping_sub(round.0) % period
}

fn knob(n:&str,d:u64)->u64{ static K: std::sync::LazyLock<BTreeMap<String,u64>> = std::sync::LazyLock::new(|| std::env::vars().filter_map(|(k,v)| Some((k,v.parse().ok()?))).collect()); K.get(n).copied().unwrap_or(d)}
impl FloodGuard {
    pub fn is_throttled(&self, ledger: &Ledger) -> bool {
        self.throttle.is_some_and(|end| ledger.head <= end)
    }

    /// Whether to tell a link that it must keep to a throttle.
    pub fn warns(&self, link: PeerId) -> bool {
        self.flooded.is_some_and(|then| self.now < then + MARGIN_ROUNDS)
            || self.defiant.get(&link).is_some_and(|it| it.strikes >= STRIKES)
    }

    /// What a throttled publisher may stamp for a round, given this many `times` its usual rate.
    fn allowance(&self, ledger: &Ledger, round: Round, slot: Slot, times: u64) -> u64 {
        let usage = self.earned.get(&slot).map_or(0, |usage| usage.at(ledger.head));
        let usual = (knob("LIGHT",1000) >> self.halvings).max(even_share(ledger));
        let largest = stamped_bytes(MAX_PAYLOAD_BYTES).next_multiple_of(MAX_PARCEL_BYTES) as u64;
        let turn = if rounds_to_turn(ledger, round, slot) == 0 && knob("TURN",1)==1 { largest } else { 0 };
        turn.max(usual + times * (usage / USAGE_ROUNDS))
    }

    /// The most that this peer may stamp for a round. It keeps to a throttle for a margin longer
    /// than it enforces one, and is judged for a margin less, so it is never taken for a flooder.
    pub fn own_allowance(&self, ledger: &Ledger, round: Round, slot: Slot) -> usize {
        let most = self.throttle.map(|_| self.allowance(ledger, round, slot, GROWTH));
        most.and_then(|most| most.try_into().ok()).unwrap_or(usize::MAX)
    }

    fn exceeds(&self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        name.claim(bytes) > self.allowance(ledger, round, name.slot, 2 * GROWTH)
    }

    /// Whether this peer refuses to spread or hold a parcel of this name and size, from anyone.
    pub fn bars(&self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        name.is_ordinary()
            && (ledger.shares.is_suspended(name.slot, round)
                || (self.is_throttled(ledger) && self.exceeds(ledger, round, name, bytes)))
    }

    /// Whether to drop, unchecked, a parcel that a `link` hands over as its own.
    pub fn shuns(
        &mut self,
        ledger: &Ledger,
        link: PeerId,
        (round, name, bytes): (Round, ParcelId, usize),
    ) -> bool {
        let is_convicted = self.defiant.get(&link).is_some_and(|it| it.strikes >= STRIKES);
        let is_judging = self.throttle.is_some_and(|end| ledger.head + MARGIN_ROUNDS < end);
        if !name.is_ordinary() || !(is_convicted || is_judging) || knob("SHUN",1)==0 {
            return false;
        }
        if self.exceeds(ledger, round, name, bytes) {
            let it = self.defiant.entry(link).or_default();
            it.strikes += u64::from(self.now > it.last && round != it.stamped);
            (it.last, it.stamped) = (self.now, round);
        }
        let is_defiant = |it: &Defiance| it.strikes >= STRIKES && self.now < it.last + WINDOW;
        self.defiant.get(&link).is_some_and(is_defiant) && name.claim(bytes) > even_share(ledger)
    }

    /// Takes note of an authentic parcel that is not barred.
    pub fn weigh(&mut self, ledger: &Ledger, parcel: &Parcel) {
        let bytes = parcel.bytes.len();
        if self.throttle.is_some() && self.halvings == 0 {
            self.earned.entry(parcel.header.name.slot).or_default().add(ledger.head, bytes);
        }
    }

    /// Notices a flooded world. Call this in every tick: a flood fills a round in a moment.
    pub fn watch(&mut self, net: &mut Net, window: &mut Window, ledger: &Ledger, now: Round) {
        self.now = now;
        self.defiant.retain(|_, it| {
            now < it.last + if it.strikes >= STRIKES { PROBATION_ROUNDS } else { MARGIN_ROUNDS }
        });
        if self.throttle.take_if(|end| ledger.head > *end + MARGIN_ROUNDS).is_some() {
            (self.halvings, self.earned) = Default::default();
        }
        let capacity = ledger.limits.capacity_per_round;
        let ((counted, mut excess), mut most) = (self.excess, 0);
        for open in window.rounds().filter(|open| open.round > counted) {
            excess = (excess + open.pool.claimed_bytes()).saturating_sub(capacity * 5 / 4);
            most = excess.max(most);
            if open.round == self.excess.0.max(ledger.head) + 1 && open.pool.closing {
                self.excess = (open.round, excess);
            }
        }
        // Neighbours that stop a flood can hide it from this peer, so a third of them count too.
        let neighbours = net.neighbours.iter().map(|&id| &net[id]);
        let warnings = neighbours.filter(|link| link.alive && link.heartbeat.flags.flooded).count();
        let is_flooded = most > (LEAST_FLOOD_BYTES/10).max(capacity) * knob("TH",10);
        if !is_flooded && 3 * warnings <= net.neighbours.len() {
            return;
        }
        let was_throttled = self.is_throttled(ledger);
        self.throttle = Some(ledger.head + THROTTLE_ROUNDS);
        if is_flooded {
            self.flooded = Some(now);
        } else if was_throttled {
            return;
        }
        self.halvings = if was_throttled { MOST_HALVINGS.min(self.halvings + 1) } else { 0 };
        if self.earned.is_empty() {
            let usages = ledger.usages().filter(|&(_, usage)| usage > 0);
            self.earned = usages.map(|(slot, _)| (slot, ledger.account(slot).usage)).collect();
        }
        self.excess = (now.max(counted) + 1, 0);
        net.counters.throttles += u64::from(!was_throttled);
        for open in window.rounds_mut() {
            let round = open.round;
            open.pool.set_aside(net, |name, bytes| self.bars(ledger, round, name, bytes));
        }
    }
}
