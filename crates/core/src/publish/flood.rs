//! The flood guard: stops members that publish on when the world is full.
//!
//! At its onset nobody can tell a flood from honest publishers that have just become busy. So a peer
//! that sees its world flooded declares a *throttle*, in which nobody may publish much more than it
//! used to. Honest publishers keep to that. Whoever does not is a flooder, and its neighbours have
//! it [muted](crate::chain::mutes). So is one that stays far over its [share](super::load).
//!
//! A throttle is this peer's own opinion and cannot touch order: it still fetches and delivers
//! whatever is sealed. The numbers are guesses that were tried in journals 18 and 86.

use std::collections::BTreeMap;

use crate::chain::change::{Change, Slot};
use crate::chain::ledger::{Ledger, USAGE_ROUNDS, Usage};
use crate::chain::parcel::{Parcel, ParcelId};
use crate::chain::roster::ACCUSATION_ROUNDS;
use crate::gossip::push::Stream;
use crate::net::Net;
use crate::order::window::Window;
use crate::params::WINDOW;
use crate::publish::load::Load;
use crate::types::{Round, World};

/// A world is flooded once its rounds have held this much more than 1.25 times its capacity.
const LEAST_FLOOD_BYTES: u64 = 1 << 20;
/// More rounds than peers' heads differ by. A flooded peer warns its links for this long.
const MARGIN_ROUNDS: u64 = 8;
/// A throttle lasts until a mute can begin, counted from the flood or the last sealed complaint.
const THROTTLE_ROUNDS: u64 = WINDOW + MARGIN_ROUNDS;
const LONGEST_THROTTLE_ROUNDS: u64 = 300;
/// In a throttle a publisher may stamp this much a round. It halves if the world floods again,
/// down to one small event, since a thousand flooders fill a world with no more than that.
const LIGHT_BYTES: u64 = 1000;
const MOST_HALVINGS: u32 = 2;
/// It may add this many times its usual rate. Others allow it twice that, as their heads may differ.
const GROWTH: u64 = 5;
/// A round over the share counts one against a publisher, a round of defying a throttle counts this
/// much, and any other round takes one off.
const DEFIANCE: u64 = 4;
/// The counts at which a defiant link's own parcels are dropped, and at which it is complained of.
const SHUNNED: u64 = 3 * DEFIANCE;
const GUILTY: u64 = 6 * DEFIANCE;
/// Neighbours complain at random, so that the whole world sends about this many parcels a round.
const COMPLAINTS_PER_ROUND: usize = 128;

#[derive(Default)]
pub(crate) struct FloodGuard {
    capacity_per_round: u64,
    /// The round under way. Offences count by this, since an offender picks its parcels' rounds.
    now: Round,
    /// How far the rounds up to this one were over capacity, since the last flood.
    excess: (Round, u64),
    /// The round in which this peer itself last saw the world flooded.
    flooded: Option<Round>,
    throttle: Option<Throttle>,
    /// The load by the world's stated capacity, which all peers see alike, and what is greedy at it.
    load: Load,
    greedy_usage: Option<u64>,
    suspects: BTreeMap<Slot, Suspect>,
}

struct Throttle {
    /// The head at which the world was last flooded, and the last at which this is enforced.
    flooded: Round,
    end: Round,
    halvings: u32,
    /// What the busier publishers have stamped within their allowances. Going by sealed rounds
    /// alone, one that had only just become busy would take seconds to be allowed its rate.
    earned: BTreeMap<Slot, Usage>,
}

#[derive(Default)]
struct Suspect {
    /// The last round that counted against it, and the count then.
    last: Round,
    count: u64,
    /// The round of the parcel that did. A slow uplink takes long over what it stamped in good faith.
    stamped: Round,
    /// It has defied a throttle. Mere greed is not shunned early, or it would stop showing.
    defiant: bool,
    /// The head from which this peer may complain of it again.
    next_complaint: Round,
}

impl Suspect {
    /// Guilt outlasts a pause, or a flooder could wait out its neighbours.
    fn count_at(&self, round: Round) -> u64 {
        let kept = if self.count >= GUILTY { ACCUSATION_ROUNDS } else { 1 };
        self.count.saturating_sub(round.since(self.last).saturating_sub(kept))
    }

    fn strike(&mut self, round: Round, stamped: Round, weight: u64) {
        if round > self.last && stamped != std::mem::replace(&mut self.stamped, stamped) {
            (self.count, self.last) = ((self.count_at(round) + weight).min(GUILTY), round);
        }
    }
}

impl FloodGuard {
    pub fn new(world: &World) -> Self {
        let capacity = u64::from(world.capacity_bytes_per_s) * u64::from(world.round_ms) / 1000;
        Self { capacity_per_round: capacity, ..Self::default() }
    }

    pub fn is_throttled(&self, ledger: &Ledger) -> bool {
        self.throttle.as_ref().is_some_and(|throttle| ledger.head <= throttle.end)
    }

    pub fn was_just_flooded(&self) -> bool {
        self.flooded.is_some_and(|then| self.now < then + MARGIN_ROUNDS)
    }

    /// The most that this peer may stamp for a round. It keeps to a throttle for a margin longer
    /// than it enforces one, and is judged for a margin less, so it is never taken for a flooder.
    pub fn own_allowance(&self, ledger: &Ledger, round: Round, slot: Slot) -> usize {
        let most = self.throttle.as_ref().map_or(u64::MAX, |it| it.allowance(ledger, slot, GROWTH));
        if ledger.mutes.covers(slot, round) { 0 } else { most.try_into().unwrap_or(usize::MAX) }
    }

    /// Whether this peer refuses to spread or hold a parcel of this name and size.
    pub fn bars(&self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        let exceeds =
            |it: &Throttle| name.claim(bytes) > it.allowance(ledger, name.slot, 2 * GROWTH);
        let throttled = self.is_throttled(ledger) && self.throttle.as_ref().is_some_and(exceeds);
        name.is_ordinary() && (throttled || ledger.mutes.covers(name.slot, round))
    }

    /// Whether to drop, unchecked, a parcel that a link hands over as its own.
    pub fn shuns(&mut self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        let judging = |it: &Throttle| ledger.head + MARGIN_ROUNDS < it.flooded + THROTTLE_ROUNDS;
        if self.throttle.as_ref().is_some_and(judging)
            && !ledger.mutes.covers(name.slot, round)
            && self.bars(ledger, round, name, bytes)
        {
            let suspect = self.suspects.entry(name.slot).or_default();
            suspect.strike(self.now, round, DEFIANCE);
            suspect.defiant = true;
        }
        let shunned =
            |it: &Suspect| it.count_at(self.now) >= if it.defiant { SHUNNED } else { GUILTY };
        name.is_ordinary() && self.suspects.get(&name.slot).is_some_and(shunned)
    }

    /// Takes note of an authentic parcel that is not barred.
    pub fn weigh(&mut self, ledger: &Ledger, parcel: &Parcel) {
        let slot = parcel.header.name.slot;
        if let Some(throttle) = self.throttle.as_mut().filter(|throttle| throttle.halvings == 0)
            && parcel.bytes.len() as u64 > LIGHT_BYTES / 2
        {
            throttle.earned.entry(slot).or_default().add(ledger.head, parcel.bytes.len());
        }
        if self.greedy_usage.is_some_and(|most| ledger.account(slot).usage.at(ledger.head) > most) {
            self.suspects.entry(slot).or_default().strike(self.now, parcel.header.round, 1);
        }
    }

    /// Notices a flooded world. Call this in every tick: a flood fills a round in a moment.
    pub fn watch(&mut self, net: &mut Net, window: &mut Window, ledger: &Ledger, now: Round) {
        self.now = now;
        let ((counted, mut excess), mut most) = (self.excess, 0);
        for open in window.rounds().filter(|open| open.round > counted) {
            excess = (excess + open.pool.claimed_bytes())
                .saturating_sub(self.capacity_per_round * 5 / 4);
            most = excess.max(most);
            if open.round == self.excess.0.max(ledger.head) + 1 && open.pool.closing {
                self.excess = (open.round, excess);
            }
        }
        // Neighbours that stop a flood can hide it from this peer, so a third of them count too.
        let neighbours = net.neighbours.iter().map(|&id| &net[id]);
        let warnings = neighbours.filter(|link| link.alive && link.heartbeat.flags.flooded).count();
        let (flooded, end) = (ledger.head, ledger.head + THROTTLE_ROUNDS);
        let running = self.throttle.as_mut().filter(|throttle| ledger.head <= throttle.end);
        if most > LEAST_FLOOD_BYTES.max(10 * self.capacity_per_round) {
            self.flooded = Some(now);
        } else if 3 * warnings <= net.neighbours.len() {
            return;
        } else if let Some(throttle) = running {
            (throttle.flooded, throttle.end) = (flooded, throttle.end.max(end));
            return;
        }
        let halvings = running.map_or(0, |throttle| MOST_HALVINGS.min(throttle.halvings + 1));
        self.throttle = Some(Throttle { flooded, end, halvings, earned: BTreeMap::new() });
        self.excess = (now.max(counted) + 1, 0);
        net.counters.throttles += u64::from(halvings == 0);
        for open in window.rounds_mut() {
            let round = open.round;
            open.pool.set_aside(net, |name, bytes| self.bars(ledger, round, name, bytes));
        }
    }

    /// Follows the load, and forgets what has run out. Call this once a round.
    pub fn review(&mut self, net: &Net, ledger: &Ledger, stream: Stream) {
        let capacity = self.capacity_per_round.max(1) as f64 / net.round.as_secs_f64();
        self.load.review(stream, capacity, [0.0; 2]);
        let greedy = self.load.greedy_usage(ledger.limits) as u64;
        self.greedy_usage = Some(greedy).filter(|&greedy| greedy < ledger.limits.usage());
        let complaint = ledger.mutes.last_complaint;
        if let Some(throttle) = self.throttle.as_mut().filter(|throttle| complaint <= throttle.end)
        {
            let prolonged = throttle.end.max(complaint + THROTTLE_ROUNDS);
            throttle.end = prolonged.min(throttle.flooded + LONGEST_THROTTLE_ROUNDS);
        }
        self.throttle.take_if(|throttle| ledger.head > throttle.end + MARGIN_ROUNDS);
        self.suspects.retain(|_, suspect| suspect.count_at(self.now) > 0);
    }

    /// The complaints that this peer, which holds slot `me`, should publish now.
    pub fn complaints(&mut self, net: &mut Net, ledger: &Ledger, me: Slot) -> Vec<Change> {
        let (head, turns) = (ledger.head, ledger.members().div_ceil(COMPLAINTS_PER_ROUND));
        if self.suspects.is_empty() || net.rng.usize(..turns) != 0 {
            return Vec::new();
        }
        let mut changes = Vec::new();
        for (&slot, suspect) in self.suspects.iter_mut().filter(|(_, it)| it.count >= GUILTY) {
            if head >= suspect.next_complaint && ledger.mutes.term(slot).is_none() {
                suspect.next_complaint = head + ACCUSATION_ROUNDS / 4;
                let neighbours = ledger.roster.neighbours(Some(slot), head + 1);
                changes.extend(neighbours.contains(&me).then_some(Change::Complain(slot)));
            }
        }
        changes
    }
}

impl Throttle {
    /// What a publisher may stamp for a round if it is granted this many `times` its usual rate.
    fn allowance(&self, ledger: &Ledger, slot: Slot, times: u64) -> u64 {
        let earned = self.earned.get(&slot).copied().unwrap_or_default();
        let usage = ledger.account(slot).usage.at(ledger.head).max(earned.at(ledger.head));
        (LIGHT_BYTES >> self.halvings) + times * (usage / USAGE_ROUNDS)
    }
}
