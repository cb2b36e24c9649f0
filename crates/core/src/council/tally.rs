//! Adding up the votes for one statement, and finding whoever spoils the sum.
//!
//! Checking a signature takes as long as checking a sum of hundreds, so parts are added unchecked
//! and only the sum is checked. If it fails, halving finds the false parts.

use std::sync::Arc;

use crate::chain::council::{Council, Notary};
use crate::chain::sum::{Signer, Sum};

/// A seat's vote, or a collector's sum.
pub(super) struct Part {
    /// The seat that sent it.
    pub from: u16,
    pub sum: Arc<Sum>,
    signers: Vec<Signer>,
    checked: bool,
}

impl Part {
    /// None unless its signers are seats of the council, and each is in it once.
    pub fn new(council: &Council, from: u16, sum: Arc<Sum>, checked: bool) -> Option<Self> {
        let signers = sum.signers.unpack(council.len()).ok()?;
        let is_plain = signers.iter().all(|signer| signer.times == 1);
        (is_plain && (1..=council.len()).contains(&signers.len())).then_some(Self {
            from,
            sum,
            signers,
            checked,
        })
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
    /// The last sum of `votes`, and how many there were.
    own_sum: Option<(usize, Arc<Sum>)>,
    /// The seats that sent false parts. The caller takes them from here.
    pub forgers: Vec<u16>,
}

impl Tally {
    /// Keeps a collector's sum, unless it has sent a larger one.
    pub fn add_sum(&mut self, part: Part) {
        match self.sums.iter_mut().find(|known| known.from == part.from) {
            Some(known) if known.signers.len() <= part.signers.len() => *known = part,
            Some(_) => {}
            None => self.sums.push(part),
        }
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
            let sum =
                checked_sum(quorum_among(parts, council)?, council, notary, &mut self.forgers);
            if sum.is_some()
                || (!self.drop_forgeries() && std::mem::replace(&mut was_too_long, true))
            {
                return sum;
            }
        }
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
        if seats >= thresholds.quorum() && thresholds.is_quorum(best.iter().flatten().copied()) {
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
    let sum = notary.add(parts.iter().map(|part| (&*part.sum, &part.signers[..])));
    let is_single = parts.len() == 1;
    parts.retain(|part| !part.checked);
    if parts.is_empty() || sum.as_ref().is_some_and(|sum| notary.is_authentic(council, sum)) {
        // False parts that cancel are harmless only together, so a sum vouches for no part of it.
        parts.iter_mut().for_each(|part| part.checked = is_single);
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
