//! The gateways that a client has heard of, and how each has served it.

use std::time::Duration;

use murmuration_chain::types::Time;
use murmuration_chain::types::rng::Rng;

use crate::Address;
use crate::wire::{MAX_REFERRALS, Refusal, VERSION};

const MAX_REFERRED: usize = 64;
/// The pause before a gateway is tried again doubles from the first to the second.
const PAUSE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));
const LIARS_PAUSE: Duration = Duration::from_secs(60);
/// So many gateways must lack some history before a client gives it up, if it can reach that many.
const ENOUGH_LACK: usize = 4;
/// A gateway that answers, and so often fails to serve the client, counts as out of reach.
const ENOUGH_MISSES: u32 = 3;

/// Why a client has left a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// It could not be reached, or the connection broke.
    #[error("it does not answer; check that it runs, and that its port is open")]
    Unreachable,
    /// It has said why.
    #[error(transparent)]
    Refused(Refusal),
    /// It speaks this version.
    #[error("it speaks version {0} to clients, and this one speaks {VERSION}; update the older")]
    OtherVersion(u32),
    /// It has sent something false.
    #[error("it has sent something false")]
    Lied,
    /// It is slow or behind.
    #[error("it is slow or behind")]
    Stalled,
    /// It lacks what the client needs.
    #[error("it lacks the history or the snapshot that this client needs")]
    Lacks,
}

struct Entry {
    address: Address,
    /// Who named it, unless the link did.
    referrer: Option<Address>,
    /// How often it has failed since it last kept the client live, and how, unless it has answered since.
    failures: u32,
    fault: Option<Fault>,
    lacks: bool,
    /// How often it has failed since the first gateway said that it lacks what the client needs.
    misses: u32,
    due: Time,
    is_tried: bool,
}

pub(super) struct Directory {
    entries: Vec<Entry>,
    rng: Rng,
    has_been_served: bool,
}

impl Entry {
    fn new(address: &Address, referrer: Option<&Address>) -> Self {
        let (failures, fault, lacks, misses, due, is_tried) = Default::default();
        Self {
            address: address.clone(),
            referrer: referrer.cloned(),
            failures,
            fault,
            lacks,
            misses,
            due,
            is_tried,
        }
    }
}

impl Directory {
    pub fn new(addresses: &[Address], seed: u64) -> Self {
        let distinct = std::collections::BTreeSet::from_iter(addresses);
        let entries = distinct.into_iter().map(|it| Entry::new(it, None)).collect();
        Self { entries, rng: Rng::with_seed(seed), has_been_served: false }
    }

    fn entry(&mut self, address: &Address) -> Option<&mut Entry> {
        self.entries.iter_mut().find(|it| it.address == *address)
    }

    /// Replaces the untried gateways that `by` has named, so that no liar can crowd out the others'.
    pub fn refer(&mut self, by: &Address, others: &[Address]) {
        self.entry(by).into_iter().for_each(|it| it.fault = None);
        self.entries.retain(|it| {
            it.referrer.as_ref() != Some(by) || it.failures > 0 || others.contains(&it.address)
        });
        for other in others.iter().take(MAX_REFERRALS).filter(|it| by.may_refer_to(it)) {
            let named = self.entries.iter().filter(|it| it.referrer.as_ref() == Some(by));
            if named.count() < 2 * MAX_REFERRALS && self.entry(other).is_none() {
                self.entries.push(Entry::new(other, Some(by)));
            }
        }
        while self.entries.iter().filter(|it| it.referrer.is_some()).count() > MAX_REFERRED {
            let referred = self.entries.iter().enumerate().filter(|(_, it)| it.referrer.is_some());
            let worst = referred.max_by_key(|(_, it)| it.failures).expect("there are some").0;
            self.entries.remove(worst);
        }
    }

    /// A gateway to try now: by lot, among those that have failed least.
    pub fn pick(&mut self, now: Time, is_in_use: impl Fn(&Address) -> bool) -> Option<Address> {
        let due = self.entries.iter().filter(|it| it.due <= now && !is_in_use(&it.address));
        let fewest = due.clone().map(|it| it.failures).min()?;
        let best = Vec::from_iter(due.filter(|it| it.failures == fewest));
        self.rng.choice(best).map(|it| it.address.clone())
    }

    /// A gateway that has never been dialled.
    pub fn pick_untried(&mut self) -> Option<Address> {
        let untried = Vec::from_iter(self.entries.iter().filter(|it| !it.is_tried));
        self.rng.choice(untried).map(|it| it.address.clone())
    }

    pub fn note_dial(&mut self, address: &Address) {
        self.entry(address).into_iter().for_each(|it| it.is_tried = true);
    }

    pub fn is_blameless(&self, address: &Address) -> bool {
        self.entries.iter().any(|it| it.address == *address && it.failures == 0)
    }

    pub fn blame(&mut self, now: Time, address: &Address, fault: Fault, has_answered: bool) {
        if fault == Fault::Lacks && self.entries.iter().all(|it| !it.lacks) {
            self.entries.iter_mut().for_each(|it| it.misses = 0);
        }
        let spread = 1.0 + self.rng.f64() / 2.0;
        let Some(entry) = self.entry(address) else { return };
        let pause = (PAUSE.0 * (1 << entry.failures.min(8))).min(PAUSE.1).mul_f64(spread);
        entry.due = now + if fault == Fault::Lied { LIARS_PAUSE } else { pause };
        (entry.failures, entry.fault) = (entry.failures.saturating_add(1), Some(fault));
        entry.lacks |= fault == Fault::Lacks;
        entry.misses = entry.misses.saturating_add(if has_answered { 1 } else { ENOUGH_MISSES });
    }

    /// This gateway has brought the client up to date.
    pub fn praise(&mut self, address: &Address) {
        self.has_been_served = true;
        self.entries.iter_mut().for_each(|it| it.lacks = false);
        self.entry(address).into_iter().for_each(|it| it.failures = 0);
    }

    /// Whether it is no use to ask any gateway but this one for old history.
    pub fn is_last_hope(&self, address: &Address) -> bool {
        let mut others = self.entries.iter().filter(|it| it.address != *address);
        // An earlier fault says nothing, since the client's own sleep or line may have caused it.
        let has_asked = self.entries.iter().any(|it| it.lacks);
        let is_out_of_reach = |it: &Entry| match it.fault {
            Some(Fault::Lied) => true,
            fault => fault.is_some() && has_asked && it.misses >= ENOUGH_MISSES,
        };
        others.clone().filter(|it| it.lacks).count() + 1 >= ENOUGH_LACK
            || others.all(|it| it.lacks || is_out_of_reach(it))
    }

    /// The refusal that ends the client, once no gateway is left to try. After it has been served, most must agree.
    pub fn verdict(&self) -> Option<Fault> {
        let faults: Vec<Fault> = self.entries.iter().map(|it| it.fault).collect::<Option<_>>()?;
        let lasts = |it: &&Fault| {
            matches!(
                it,
                Fault::OtherVersion(_) | Fault::Refused(Refusal::OtherWorld | Refusal::Barred(_))
            )
        };
        let voices = faults.iter().filter(|&&it| self.has_been_served || it != Fault::Unreachable);
        let mut lasting = faults.iter().filter(lasts);
        (2 * lasting.clone().count() > voices.count()).then(|| lasting.next().copied())?
    }

    /// Those that are not known to have failed.
    pub fn hopeful(&self) -> impl Iterator<Item = &Address> {
        self.entries.iter().filter(|it| it.fault.is_none()).map(|it| &it.address)
    }
}
