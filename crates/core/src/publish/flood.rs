//! Which parcels this peer will not spread or hold, and whom it complains of.
//!
//! Two offences cost the world far more than they cost a cheater: signing two versions of a parcel,
//! and publishing on when the world is full. The first can be proved, and a peer that has the proof
//! bars the author. Against the second, a peer that sees its world flooded declares a *throttle*,
//! in which nobody may publish much more than it used to. Honest publishers keep to that, so
//! whoever does not is a flooder, and its neighbours have it [muted](crate::chain::mutes). That ends
//! the throttle.
//!
//! Bars and throttles are this peer's own opinion and touch neither order nor safety: it still
//! fetches and delivers whatever the vote seals. `journal/18-floods.md` has the measurements.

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

/// A throttle is enforced this long after the world was flooded, or after the last sealed
/// complaint, which is time for a mute to begin. So all peers lift it together.
const THROTTLE_ROUNDS: u64 = WINDOW + 8;
const LONGEST_THROTTLE_ROUNDS: u64 = 300;
/// More than peers differ by in that. Defiance counts until so long before the throttle could first
/// be lifted, and a publisher keeps to its allowance until so long after it has been.
const THROTTLE_MARGIN_ROUNDS: u64 = 8;
/// What any publisher may stamp for one round of a throttle, besides a multiple of its usual rate.
const LIGHT_BYTES: u64 = 1000;
/// That multiple, as a publisher keeps to it and as others enforce it, whose heads may differ.
const GROWTH: (f64, f64) = (5.0, 10.0);
/// A publisher takes less of that as the world fills, and only its usual rate at this load.
const AIMED_LOAD: f64 = 0.7;
/// Each time that the world is flooded again the light allowance halves, down to one small event.
const MOST_HALVINGS: u32 = 2;
/// A world is flooded once its rounds have held this much more than 1.25 times its capacity. An
/// honest burst overshoots by about half of that before admission bites.
const LEAST_FLOOD_BYTES: u64 = 1 << 20;
/// How long a peer that saw it warns its links.
const WARNING_ROUNDS: u64 = 8;
/// What a round of defying a throttle counts against a publisher. A round of greed counts one, and
/// any other takes one off.
const DEFIANCE: u64 = 4;
/// The counts at which its parcels are no longer taken from it, and at which a neighbour complains.
const SHUNNED: u64 = 3 * DEFIANCE;
const GUILTY: u64 = 6 * DEFIANCE;
/// Jurors complain at random, so that the whole world sends about this many parcels a round.
const COMPLAINTS_PER_ROUND: usize = 128;

pub(crate) struct FloodGuard {
    capacity_per_round: u64,
    /// The round under way. Offences count by this, since an offender picks its parcels' rounds.
    now: Round,
    /// How far the rounds up to this one were over capacity, since the last flooding.
    excess: (Round, u64),
    /// The round in which this peer itself last saw the world flooded.
    flooded: Option<Round>,
    throttle: Option<Throttle>,
    /// The stream over the world's capacity, and the usage that is greedy at that.
    load: Load,
    greedy_usage: u64,
    suspects: BTreeMap<Slot, Suspect>,
}

struct Throttle {
    /// The head at which the world was last flooded, and the last at which the throttle is
    /// enforced.
    flooded: Round,
    end: Round,
    halvings: u32,
    /// What the busier publishers have stamped within their allowances. Going by sealed rounds
    /// alone, one that had only just become busy would take seconds to be allowed its rate.
    earned: BTreeMap<Slot, Usage>,
}

impl Throttle {
    /// What a publisher may stamp for a round if it is granted this many times its usual rate.
    fn allowance(&self, ledger: &Ledger, slot: Slot, times: f64) -> u64 {
        let earned = self.earned.get(&slot).copied().unwrap_or_default();
        let usage = ledger.account(slot).usage.at(ledger.head).max(earned.at(ledger.head));
        (LIGHT_BYTES >> self.halvings) + (times * (usage / USAGE_ROUNDS) as f64) as u64
    }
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

/// Whether many neighbours have just seen the world flooded. They stop the flood, so a peer may never
/// see all of it, and would then be taken for a flooder if it published as before.
fn is_warned(net: &Net) -> bool {
    let warnings =
        net.neighbours.iter().filter(|&&id| net[id].alive && net[id].heartbeat.flags.flooded);
    3 * warnings.count() > net.neighbours.len()
}

impl FloodGuard {
    pub fn new(world: &World) -> Self {
        let capacity = u64::from(world.capacity_bytes_per_s) * u64::from(world.round_ms) / 1000;
        Self {
            capacity_per_round: capacity,
            now: Round(0),
            excess: (Round(0), 0),
            flooded: None,
            throttle: None,
            load: Load::default(),
            greedy_usage: u64::MAX,
            suspects: BTreeMap::new(),
        }
    }

    /// The throttle, if it is enforced or was within `margin` rounds.
    fn throttle(&self, ledger: &Ledger, margin: u64) -> Option<&Throttle> {
        self.throttle.as_ref().filter(|throttle| ledger.head <= throttle.end + margin)
    }

    pub fn is_throttled(&self, ledger: &Ledger) -> bool {
        self.throttle(ledger, 0).is_some()
    }

    /// What others let a publisher stamp for a round.
    fn allowance(&self, ledger: &Ledger, round: Round, slot: Slot) -> u64 {
        let most =
            self.throttle(ledger, 0).map(|throttle| throttle.allowance(ledger, slot, GROWTH.1));
        if ledger.mutes.covers(slot, round) { 0 } else { most.unwrap_or(u64::MAX) }
    }

    /// What this peer stamps for a round at most.
    pub fn own_allowance(&self, ledger: &Ledger, round: Round, slot: Slot) -> usize {
        if ledger.mutes.covers(slot, round) {
            return 0;
        }
        let Some(throttle) = &self.throttle else { return usize::MAX };
        let times = (AIMED_LOAD / self.load.all()).powi(2).min(GROWTH.0);
        throttle.allowance(ledger, slot, times) as usize
    }

    /// Whether a parcel of this name is barred if it has this many bytes.
    pub fn bars(&self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        name.is_ordinary() && name.claim(bytes) > self.allowance(ledger, round, name.slot)
    }

    /// Whether to drop, unchecked, a parcel that a link hands over as its own.
    pub fn shuns(&mut self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        if !name.is_ordinary() {
            return false;
        }
        let testing = |throttle: &Throttle| {
            ledger.head + THROTTLE_MARGIN_ROUNDS < throttle.flooded + THROTTLE_ROUNDS
        };
        if self.throttle.as_ref().is_some_and(testing)
            && !ledger.mutes.covers(name.slot, round)
            && name.claim(bytes) > self.allowance(ledger, round, name.slot)
        {
            let suspect = self.suspects.entry(name.slot).or_default();
            suspect.strike(self.now, round, DEFIANCE);
            suspect.defiant = true;
        }
        self.suspects.get(&name.slot).is_some_and(|suspect| {
            suspect.count_at(self.now) >= if suspect.defiant { SHUNNED } else { GUILTY }
        })
    }

    /// Takes note of an authentic parcel that is not barred.
    pub fn weigh(&mut self, ledger: &Ledger, parcel: &Parcel) {
        let slot = parcel.header.name.slot;
        if let Some(throttle) = self.throttle.as_mut().filter(|throttle| throttle.halvings == 0)
            && parcel.bytes.len() as u64 > LIGHT_BYTES / 2
        {
            throttle.earned.entry(slot).or_default().add(ledger.head, parcel.bytes.len());
        }
        let most = self.greedy_usage;
        if most < ledger.limits.usage() && ledger.account(slot).usage.at(ledger.head) > most {
            self.suspects.entry(slot).or_default().strike(self.now, parcel.header.round, 1);
        }
    }

    /// Notices a flooded world. Call this in every tick: a flood fills a round in a moment.
    pub fn watch(&mut self, net: &mut Net, window: &mut Window, ledger: &Ledger, now: Round) {
        self.now = now;
        let (counted, mut excess) = self.excess;
        let mut most = 0;
        for open in window.rounds().filter(|open| open.round > counted) {
            excess = (excess + open.pool.claimed_bytes())
                .saturating_sub(self.capacity_per_round * 5 / 4);
            most = excess.max(most);
            if open.round == self.excess.0.max(ledger.head) + 1 && open.pool.closing {
                self.excess = (open.round, excess);
            }
        }
        if most > LEAST_FLOOD_BYTES.max(10 * self.capacity_per_round) {
            self.flooded = Some(now);
        } else if !is_warned(net) {
            return;
        } else if let Some(throttle) =
            self.throttle.as_mut().filter(|throttle| ledger.head <= throttle.end)
        {
            throttle.end = throttle.end.max(ledger.head + THROTTLE_ROUNDS);
            throttle.flooded = ledger.head;
            return;
        }
        let halvings =
            self.throttle(ledger, 0).map_or(0, |it| (it.halvings + 1).min(MOST_HALVINGS));
        self.throttle = Some(Throttle {
            flooded: ledger.head,
            end: ledger.head + THROTTLE_ROUNDS,
            halvings,
            earned: BTreeMap::new(),
        });
        self.excess = (now.max(counted) + 1, 0);
        net.counters.throttles += u64::from(halvings == 0);
        for open in window.rounds_mut() {
            let round = open.round;
            open.pool.set_aside(net, |name, bytes| self.bars(ledger, round, name, bytes));
        }
    }

    pub fn was_just_flooded(&self) -> bool {
        self.flooded.is_some_and(|then| self.now < then + WARNING_ROUNDS)
    }

    /// Forgets what has run out, and slots that have changed hands. Call this once a round.
    pub fn review(&mut self, net: &Net, ledger: &Ledger, bytes_per_s: Stream) {
        let capacity = self.capacity_per_round.max(1) as f64 / net.round.as_secs_f64();
        self.load.review(bytes_per_s, capacity, 0.0);
        self.greedy_usage = self.load.greedy_usage(ledger.limits) as u64;
        if let Some(throttle) =
            self.throttle.as_mut().filter(|it| ledger.mutes.last_complaint <= it.end)
        {
            let prolonged = throttle.end.max(ledger.mutes.last_complaint + THROTTLE_ROUNDS);
            throttle.end = prolonged.min(throttle.flooded + LONGEST_THROTTLE_ROUNDS);
        }
        self.throttle.take_if(|throttle| ledger.head > throttle.end + THROTTLE_MARGIN_ROUNDS);
        self.suspects.retain(|_, suspect| suspect.count_at(self.now) > 0);
    }

    /// The complaints that this peer, which holds slot `me`, should publish now.
    pub fn complaints(&mut self, net: &mut Net, ledger: &Ledger, me: Slot) -> Vec<Change> {
        let (head, members) = (ledger.head, ledger.members());
        if self.suspects.is_empty() || net.rng.usize(..members.div_ceil(COMPLAINTS_PER_ROUND)) != 0
        {
            return Vec::new();
        }
        let mut changes = Vec::new();
        for (&slot, suspect) in &mut self.suspects {
            if suspect.count >= GUILTY
                && head >= suspect.next_complaint
                && ledger.mutes.term(slot).is_none()
            {
                suspect.next_complaint = head + ACCUSATION_ROUNDS / 4;
                let neighbours = ledger.roster.neighbours(Some(slot), head + 1);
                changes.extend(neighbours.contains(&me).then_some(Change::Complain(slot)));
            }
        }
        changes
    }
}
