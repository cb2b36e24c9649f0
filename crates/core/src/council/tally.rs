//! Adding up the votes for one statement, and finding whoever spoils the sum.
//!
//! Checking a signature takes as long as checking a sum of hundreds, so parts are added unchecked
//! and only the sum is checked. If it fails, halving finds the false parts.
//!
//! While nobody forges, a hub of a large council does not even check the sum that it passes on. Such a sum
//! shows nothing against the hub if it is false, so the tally then drops all of them, and has checked ones sent.

use std::sync::Arc;

use crate::chain::council::{Council, Notary};
use crate::chain::sum::{Signer, Sum};

/// A seat's vote, or a collector's sum.
pub(super) struct Part {
    /// The seat that sent it.
    pub from: u16,
    pub sum: Arc<Sum>,
    signers: Vec<Signer>,
    trust: Trust,
}

/// What is known of a part's signature.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trust {
    /// Not even its sender has checked it.
    Hearsay,
    /// Its sender answers for it.
    Vouched,
    Checked,
}

impl Part {
    /// None unless its signers are seats of the council, and each is in it once.
    pub fn new(council: &Council, from: u16, sum: Arc<Sum>, trust: Trust) -> Option<Self> {
        let signers = sum.signers.unpack(council.len()).ok()?;
        let is_plain = signers.iter().all(|signer| signer.times == 1);
        (is_plain && (1..=council.len()).contains(&signers.len())).then_some(Self {
            from,
            sum,
            signers,
            trust,
        })
    }

    fn term(&self) -> (&Sum, &[Signer]) {
        (&self.sum, &self.signers)
    }

    /// Whether it is its sender's own vote.
    pub fn is_vote(&self) -> bool {
        matches!(self.signers[..], [only] if only.seat == self.from)
    }
}

#[derive(Default)]
pub(super) struct Tally {
    /// From the seats that use this collector.
    pub votes: Vec<Part>,
    /// The largest from each of the other collectors.
    pub sums: Vec<Part>,
    /// The last checked sum of `votes`, and how many there were.
    own_sum: Option<(usize, Arc<Sum>)>,
    /// The seats that sent false parts. The caller takes them from here.
    pub forgers: Vec<u16>,
    /// Whether it has dropped hearsay. The caller takes this too.
    pub was_misled: bool,
}

impl Tally {
    /// Keeps a collector's sum, unless it has sent a larger one. Its checked sum may be the smaller, for want of forged votes.
    pub fn add_sum(&mut self, part: Part) {
        match self.sums.iter_mut().find(|known| known.from == part.from) {
            Some(known) if known.signers.len() <= part.signers.len() => *known = part,
            Some(known) if (known.trust, part.trust) == (Trust::Hearsay, Trust::Vouched) => {
                *known = part
            }
            Some(_) => {}
            None => self.sums.push(part),
        }
    }

    /// How many collectors have sent any of these tallies a sum, and how many seats they list.
    pub fn speakers<'a>(
        tallies: impl Iterator<Item = &'a Self> + Clone,
        council: &Council,
    ) -> (usize, usize) {
        let distinct = |seats: &mut dyn Iterator<Item = u16>| {
            let mut is_listed = vec![false; council.len()];
            seats.filter(|&it| !std::mem::replace(&mut is_listed[usize::from(it)], true)).count()
        };
        let parts = tallies.clone().flat_map(|it| it.sums.iter().chain(&it.votes));
        (
            distinct(&mut tallies.flat_map(|it| &it.sums).map(|part| part.from)),
            distinct(&mut parts.flat_map(|part| &part.signers).map(|it| it.seat)),
        )
    }

    /// How many seats its votes and sums claim to speak for.
    pub fn seats(&self, council: &Council) -> usize {
        Self::speakers(std::iter::once(self), council).1
    }

    /// The sum of the votes, for the other collectors, unless one is malformed.
    pub fn unchecked_sum(&self, notary: &mut Notary) -> Option<Arc<Sum>> {
        notary.add(self.votes.iter().map(Part::term)).map(Arc::new)
    }

    /// The checked sum of the votes, for the other collectors.
    pub fn own_sum(&mut self, council: &Council, notary: &mut Notary) -> Option<Arc<Sum>> {
        while self.own_sum.as_ref().is_none_or(|&(count, _)| count != self.votes.len()) {
            let votes = self.votes.iter_mut().collect();
            match checked_sum(votes, council, notary, &mut self.forgers) {
                Some(sum) => self.own_sum = Some((self.votes.len(), Arc::new(sum))),
                None if self.drop_forgeries() => self.own_sum = None,
                None => return None,
            }
        }
        self.own_sum.as_ref().map(|(_, sum)| sum.clone())
    }

    /// A checked certificate, if the parts make one.
    pub fn certificate(&mut self, council: &Council, notary: &mut Notary) -> Option<Sum> {
        let mut was_too_long = false;
        loop {
            let mut parts = Vec::from_iter(self.sums.iter_mut().chain(&mut self.votes));
            // The largest overlap least, unless liars have padded theirs so that the whole does not fit.
            parts.sort_by_key(|part| std::cmp::Reverse(part.signers.len()));
            if was_too_long {
                parts.reverse();
            }
            let parts = quorum_among(parts, council)?;
            if parts.iter().any(|part| part.trust == Trust::Hearsay) {
                let sum = notary.add(parts.iter().map(|part| part.term()));
                if let Some(sum) = sum.filter(|sum| notary.is_authentic(council, sum)) {
                    return Some(sum);
                }
                self.drop_hearsay();
                self.was_misled = true;
                continue;
            }
            let sum = checked_sum(parts, council, notary, &mut self.forgers);
            if sum.is_some()
                || (!self.drop_forgeries() && std::mem::replace(&mut was_too_long, true))
            {
                return sum;
            }
        }
    }

    pub fn drop_hearsay(&mut self) {
        self.sums.retain(|part| part.trust != Trust::Hearsay);
    }

    /// Returns whether there were any.
    fn drop_forgeries(&mut self) -> bool {
        let before = self.votes.len() + self.sums.len();
        for parts in [&mut self.votes, &mut self.sums] {
            parts.retain(|part| !self.forgers.contains(&part.from));
        }
        self.votes.len() + self.sums.len() < before
    }
}

/// Enough of the parts for a quorum, taken in their order.
fn quorum_among<'a>(parts: Vec<&'a mut Part>, council: &Council) -> Option<Vec<&'a mut Part>> {
    let thresholds = council.thresholds();
    if parts.iter().map(|part| part.signers.len()).sum::<usize>() < thresholds.quorum() {
        return None;
    }
    let (mut best, mut seats, mut chosen) = (vec![None; council.len()], 0, Vec::new());
    for part in parts {
        let mut adds = false;
        for signer in &part.signers {
            let known = &mut best[usize::from(signer.seat)];
            if known.is_none_or(|known| signer.memory < known) {
                seats += usize::from(known.is_none());
                (*known, adds) = (Some(signer.memory), true);
            }
        }
        chosen.extend(adds.then_some(part));
        if seats >= thresholds.quorum()
            && thresholds.is_quorum(best.iter().flatten().copied().collect())
        {
            return Some(chosen);
        }
    }
    None
}

/// The sum of the parts if it is authentic. If not, the senders of false parts join `forgers`.
fn checked_sum(
    mut parts: Vec<&mut Part>,
    council: &Council,
    notary: &mut Notary,
    forgers: &mut Vec<u16>,
) -> Option<Sum> {
    let sum = notary.add(parts.iter().map(|part| part.term()));
    let is_single = parts.len() == 1;
    parts.retain(|part| part.trust != Trust::Checked);
    if parts.is_empty() || sum.as_ref().is_some_and(|sum| notary.is_authentic(council, sum)) {
        // False parts that cancel are harmless only together, so a sum vouches for no part of it.
        parts.iter_mut().filter(|_| is_single).for_each(|part| part.trust = Trust::Checked);
        return sum;
    }
    if is_single {
        forgers.push(parts[0].from);
    } else {
        let second = parts.split_off(parts.len() / 2);
        for half in [parts, second] {
            checked_sum(half, council, notary, forgers);
        }
    }
    None
}

#[cfg(test)]
mod tests;
