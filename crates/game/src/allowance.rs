//! How many steps rules may take in a stretch of world time. `docs/game-layer.md` says what follows from this.
//!
//! Every rule draws on the *common* pool. What that does not offer comes from the *reserve*, as far as the account
//! has *credit* of its own, or from the *world's* pool if no player has set the rule off. A pool that is down to
//! its *floor* offers each rule only a small part of what it has, so it takes a flood of events to starve a cheap one.
//! Each topic has its [`Share`] of the pools. Journals 4401 and 5701 have the reasons for the numbers.

use murmuration_module::Limits;
use serde::{Deserialize, Serialize};

use crate::share::Share;

/// The steps that each pool gains in a millisecond: the common one, the reserve and the world's.
const RATES: [u64; 3] = [500_000, 150_000, 50_000];
/// A pool's floor is what it gains in this time, and at least so many steps. It holds twice that, and one whole rule.
const FLOOR: (u64, u64) = (1_000, 100_000_000);
/// A key whose move was cut short rests until its credit has made up for that, but no longer than this. It then rests
/// so many times as long as the common pool takes, or else one key could keep every other from a whole offer.
const REST: (u64, u64) = (2_000, 3);
/// A low pool offers one part in so many.
const RATIONS: u64 = 256;
/// An account's credit gains so many steps in a millisecond, up to one whole rule.
const CREDIT_RATE: u64 = 1_000;

/// The layer's own work around a rule. One that is offered no more than this is not begun.
pub(crate) const RULE_STEPS: u64 = 20_000;
/// Checking one signature.
pub(crate) const SIGNATURE_STEPS: u64 = 200_000;
/// Reading one byte of a showdown's result, which its bidder pays for in advance.
pub(crate) const RESULT_BYTE_STEPS: u64 = 100;
const WHOLE: u64 = Limits::RULE.steps + RULE_STEPS;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pools {
    pub share: Share,
    /// What each lacks of being full, as of `at_ms`.
    spent: [u64; 3],
    at_ms: u64,
}

/// An account's own allowance. A new key has none, since keys may be free.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Credit {
    pub steps: u64,
    pub at_ms: u64,
}

/// What one rule may take from the common pool, and then from a second.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    common: u64,
    second: (usize, u64),
    share: Share,
}

/// The offer on which a rule has all the steps that it may take.
fn whole(share: Share) -> u64 {
    share.limits().steps + RULE_STEPS
}

impl Credit {
    pub fn at(self, now_ms: u64) -> Self {
        let gained = now_ms.saturating_sub(self.at_ms).saturating_mul(CREDIT_RATE);
        Self { steps: self.steps.saturating_add(gained).min(WHOLE), at_ms: now_ms }
    }
}

impl Offer {
    pub fn steps(self) -> u64 {
        self.common + self.second.1
    }

    /// How long a key rests whose move has wasted these steps.
    pub fn rest_ms(self) -> u64 {
        (self.steps() / CREDIT_RATE).min(REST.0)
            + REST.1 * self.steps() / (RATES[0] / self.share.of_bursts())
    }

    /// Whether a rule that runs out of these steps would have failed anyway.
    pub fn is_whole(self) -> bool {
        self.steps() == whole(self.share)
    }
}

impl Pools {
    pub fn new(share: Share) -> Self {
        Self { share, spent: [0; 3], at_ms: 0 }
    }

    /// Whether these could be any world's. A snapshot may be anyone's work.
    pub fn is_sound(&self) -> bool {
        (0..3).all(|it| self.spent[it] <= self.size(it))
    }

    /// Adds the steps that an event brings.
    pub fn take_event(&mut self) {
        self.spent[0] = self.spent[0].saturating_sub(self.share.event_steps());
    }

    pub fn fill(&mut self) {
        self.spent = [0; 3];
    }

    fn floor(&self, pool: usize) -> u64 {
        (RATES[pool] / self.share.of_rates() * FLOOR.0).max(FLOOR.1 / self.share.of_bursts())
    }

    fn size(&self, pool: usize) -> u64 {
        2 * self.floor(pool) + whole(self.share)
    }

    fn ration(&self, pool: usize) -> u64 {
        let level = self.size(pool) - self.spent[pool];
        let least = (level / RATIONS).max(level.min(self.share.event_steps()));
        level.saturating_sub(self.floor(pool)).max(least)
    }

    /// `credit` gives the account's, or none for a rule of the world's. It is asked only if it matters.
    pub fn offer(&mut self, now_ms: u64, credit: impl FnOnce() -> Option<u64>) -> Offer {
        let passed = now_ms.saturating_sub(self.at_ms);
        for (spent, rate) in self.spent.iter_mut().zip(RATES) {
            *spent = spent.saturating_sub(passed.saturating_mul(rate / self.share.of_rates()));
        }
        self.at_ms += passed;
        let (share, whole) = (self.share, whole(self.share));
        let common = self.ration(0).min(whole);
        let (pool, most) = match (common < whole).then(credit) {
            None => (1, 0),
            Some(Some(credit)) => (1, credit),
            Some(None) => (2, whole),
        };
        Offer { common, second: (pool, self.ration(pool).min(most).min(whole - common)), share }
    }

    /// Returns what the account's credit must pay. Steps beyond the offer fall to the common pool.
    pub fn charge(&mut self, Offer { common, second: (pool, most), .. }: Offer, steps: u64) -> u64 {
        let second = steps.saturating_sub(common).min(most);
        self.spent[pool] += second;
        self.spent[0] = (self.spent[0] + steps - second).min(self.size(0));
        if pool == 1 { second } else { 0 }
    }
}
