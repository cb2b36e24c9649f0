//! Divides the world's capacity fairly among its publishers, by the sealed history alone.
//!
//! This is fair queueing (Demers, Keshav and Shenker, SIGCOMM 1989), kept as accounts. Each sealed
//! byte is a debt of its publisher's, and each round repays one round's capacity, split evenly among
//! the debtors. A publisher within its max-min fair share is therefore never in debt. One that is in
//! debt may publish in [`OVERDRAFT_ROUNDS`] rounds more, and must then wait until it has paid.
//!
//! An honest publisher can always keep to that rule, so breaking it is proof of cheating, and the
//! cheater is suspended. No peer's opinion plays a part.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::chain::change::Slot;
use crate::chain::parcel::ParcelSet;
use crate::params::WINDOW;
use crate::types::Round;

/// A publisher can have parcels in every open round before it learns that it is in debt.
const OVERDRAFT_ROUNDS: u64 = WINDOW;
/// A suspension starts this many rounds later, when nearly all peers know of it. They would
/// otherwise differ on the cheater's parcels, and contest the rounds between.
const NOTICE_ROUNDS: u64 = WINDOW / 2;
/// Five minutes of 100 ms rounds.
const SUSPENSION_ROUNDS: u64 = 3000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shares {
    /// This is empty unless a round was over capacity.
    debts: BTreeMap<Slot, Debt>,
    suspensions: BTreeMap<Slot, Range<Round>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Debt {
    bytes: u64,
    /// The rounds that the publisher has published in since it last owed nothing.
    rounds: u64,
}

/// The max-min fair share of `capacity`: the most that each demand gets, if the small ones are met
/// in full and the others split the rest evenly. It is unbounded if all can be met.
pub(crate) fn fair_share(mut demands: Vec<u64>, mut capacity: u64) -> u64 {
    demands.sort_unstable();
    for (&demand, unmet) in demands.iter().zip((1..=demands.len() as u64).rev()) {
        if demand > capacity / unmet {
            return (capacity / unmet).max(1);
        }
        capacity -= demand;
    }
    u64::MAX
}

impl Shares {
    /// Whether a publisher's events of this round are void, so that no peer should spread them.
    pub fn is_suspended(&self, slot: Slot, round: Round) -> bool {
        self.suspensions.get(&slot).is_some_and(|rounds| rounds.contains(&round))
    }

    /// Whether a publisher that has parcels in `unsealed` open rounds can use one more, and be sure
    /// to keep to the rule whatever the others publish.
    pub fn may_publish(&self, slot: Slot, unsealed: usize) -> bool {
        let used = self.debts.get(&slot).map_or(0, |debt| debt.rounds);
        used + (unsealed as u64) < OVERDRAFT_ROUNDS && !self.suspensions.contains_key(&slot)
    }

    /// Charges publishers for the parcels that `round` has sealed, and repays `capacity` bytes.
    pub fn settle(&mut self, round: Round, set: &ParcelSet, capacity: u64) {
        self.suspensions.retain(|_, rounds| rounds.end > round);
        for parcels in set.parcels().chunk_by(|a, b| a.header.name.slot == b.header.name.slot) {
            let slot = parcels[0].header.name.slot;
            let ordinary = parcels.iter().filter(|parcel| parcel.header.name.is_ordinary());
            let bytes: u64 = ordinary.map(|parcel| parcel.bytes.len() as u64).sum();
            if bytes == 0 || self.suspensions.contains_key(&slot) {
                continue;
            }
            let debt = self.debts.entry(slot).or_default();
            (debt.bytes, debt.rounds) = (debt.bytes + bytes, debt.rounds + 1);
            if debt.rounds > OVERDRAFT_ROUNDS {
                self.debts.remove(&slot);
                let start = round + NOTICE_ROUNDS;
                self.suspensions.insert(slot, start..start + SUSPENSION_ROUNDS);
            }
        }
        let share = fair_share(self.debts.values().map(|debt| debt.bytes).collect(), capacity);
        self.debts.retain(|_, debt| {
            debt.bytes = debt.bytes.saturating_sub(share);
            debt.bytes > 0
        });
    }

    /// A newcomer has taken this slot.
    pub fn forget(&mut self, slot: Slot) {
        self.debts.remove(&slot);
        self.suspensions.remove(&slot);
    }
}
