//! Divides the world's capacity fairly among its publishers, by the sealed history alone.
//!
//! This is fair queueing (Demers, Keshav and Shenker, SIGCOMM 1989), kept as accounts. Each sealed
//! byte is a debt of its publisher's, and each round repays one round's capacity, split evenly among
//! the debtors. A publisher within its max-min fair share is therefore never in debt. One that falls
//! into debt may publish for `OVERDRAFT_ROUNDS` more, and must then wait until it has paid.
//!
//! An honest publisher can always keep to that rule, so breaking it is proof of cheating, and the
//! cheater is suspended. No peer's opinion plays a part.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::change::Slot;
use crate::params::WINDOW;
use crate::parcel::ParcelSet;
use crate::types::{Extent, Round};

/// A publisher can have parcels in every open round before it learns that it is in debt.
const OVERDRAFT_ROUNDS: u64 = WINDOW;
/// A suspension starts this many rounds later, when nearly all peers know of it. They would
/// otherwise differ on the cheater's parcels, and contest the rounds between.
const NOTICE_ROUNDS: u64 = WINDOW / 2;
/// Five minutes of 100 ms rounds. One that ends early does not count.
const SUSPENSION_ROUNDS: u64 = 3000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shares {
    /// This is empty unless a round was over capacity.
    debts: BTreeMap<Slot, Debt>,
    suspensions: BTreeMap<Slot, Range<Round>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Debt {
    bytes: u64,
    /// The first round that the publisher may not publish in, unless it has paid.
    due: Round,
}

/// The max-min fair share of `capacity`: the most that each demand gets, if the small ones are met
/// in full and the others split the rest evenly. It is unbounded if all can be met.
pub fn fair_share(mut demands: Vec<u64>, mut capacity: u64) -> u64 {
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

    /// Whether a publisher may publish in an open round. Once this is true, no round that is sealed in
    /// between can make it false: a debt that starts later is not due within the window.
    pub fn may_publish(&self, slot: Slot, round: Round) -> bool {
        self.debts.get(&slot).is_none_or(|debt| round < debt.due)
            && !self.suspensions.contains_key(&slot)
    }

    /// The bytes that all publishers have yet to pay for.
    pub fn owed(&self) -> u64 {
        self.debts.values().fold(0, |all, debt| all.saturating_add(debt.bytes))
    }

    /// Charges publishers for the parcels that `round` has sealed, and repays its part of a period's `capacity`.
    pub fn settle(&mut self, (round, lasts): (Round, Extent), set: &ParcelSet, capacity: u64) {
        let (capacity, early) = (lasts.share_of(capacity), u64::from(!lasts.ends_period()));
        self.suspensions.values_mut().for_each(|rounds| rounds.end = rounds.end + early);
        self.suspensions.retain(|_, rounds| rounds.end > round);
        for parcels in set.parcels().chunk_by(|a, b| a.header.name.slot == b.header.name.slot) {
            let slot = parcels[0].header.name.slot;
            let ordinary = parcels.iter().filter(|parcel| parcel.header.name.is_ordinary());
            let bytes: u64 = ordinary.map(|parcel| parcel.bytes.len() as u64).sum();
            if bytes == 0 || self.suspensions.contains_key(&slot) {
                continue;
            }
            let debt =
                self.debts.entry(slot).or_insert(Debt { bytes: 0, due: round + OVERDRAFT_ROUNDS });
            debt.bytes += bytes;
            if round >= debt.due {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parcel::{Header, Item, Parcel, ParcelId};
    use crate::types::Identity;

    const CAPACITY: u64 = 4000;

    /// A round in which each slot has published this many parcels of about 1,000 bytes.
    fn set(round: Round, parcels: &[u32]) -> ParcelSet {
        let (identity, mut items) = (Identity::from_secret([1; 32]), Vec::new());
        Item::Event(&[0; 900], None).write(&mut items);
        let names = (0..).zip(parcels).flat_map(|(slot, &count)| {
            (0..count).map(move |index| ParcelId { slot: Slot(slot), index })
        });
        let headers = names.map(|name| Header { round, name, sequence: 0, fraction: 0 });
        Vec::from_iter(headers.map(|it| Parcel::sign(&[0; 32], &identity, it, &items).into()))
            .into()
    }

    #[test]
    fn small_demands_are_met_and_the_rest_is_split_evenly() {
        assert_eq!(fair_share(vec![900, 10, 500, 20], 330), 150);
        assert_eq!(fair_share(vec![300, 30], 330), u64::MAX);
    }

    /// Slot 0 keeps within its share, and slot 1 floods. Slot 2 wants as much, but keeps to the rule,
    /// and has to choose for each round when that is the last of the window.
    #[test]
    fn only_a_publisher_that_breaks_the_rule_is_suspended() {
        let (mut shares, mut chosen) = (Shares::default(), vec![false; WINDOW as usize + 1]);
        let mut taken = 0;
        for round in (1..=400).map(Round) {
            let parcels = if chosen[round.0 as usize] { 8 } else { 0 };
            taken += u64::from(parcels) * 1000;
            shares.settle((round, Extent::default()), &set(round, &[1, 8, parcels]), CAPACITY);
            assert!(shares.may_publish(Slot(0), round + WINDOW));
            chosen.push(shares.may_publish(Slot(2), round + WINDOW));
        }
        let suspended = [0, 1, 2].map(|slot| shares.is_suspended(Slot(slot), Round(400)));
        assert_eq!(suspended, [false, true, false]);
        assert!((400 * CAPACITY / 3..400 * CAPACITY).contains(&taken), "{taken}");
        shares.settle((Round(3100), Extent::default()), &ParcelSet::default(), CAPACITY);
        assert!(shares.may_publish(Slot(1), Round(3101)));
    }

    #[test]
    fn a_suspension_lasts_five_minutes_however_many_rounds_end_early() {
        let mut shares = Shares::default();
        shares.suspensions.insert(Slot(0), Round(1)..Round(1 + SUSPENSION_ROUNDS));
        let is_free = |&round: &Round| {
            let lasts = if round.0 % 4 == 0 { Extent::rest(0) } else { Extent::part(0, 0) };
            shares.settle((round, lasts), &ParcelSet::default(), CAPACITY);
            shares.may_publish(Slot(0), round + 1)
        };
        assert_eq!((1..).map(Round).find(is_free).unwrap().0 / 4, SUSPENSION_ROUNDS + 1);
    }
}
