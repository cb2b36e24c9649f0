//! Adding up the votes for one statement, and finding the senders of false signatures.
//!
//! Checking one BLS signature takes as long as checking a sum of hundreds. So votes and sums, the
//! *parts*, are added unchecked, and only the total is checked. If that check fails, bisection
//! finds the false parts.

use std::sync::Arc;

use crate::chain::{Council, Notary, Signer, Sum};

/// A seat's vote, or a collector's sum.
pub(super) struct Part {
    /// The seat that sent this vote or sum.
    pub from: u16,
    pub sum: Arc<Sum>,
    signers: Vec<Signer>,
    checked: bool,
}

impl Part {
    /// Returns `None` unless every signer is a seat of the council and is counted once.
    pub fn new(council: &Council, from: u16, sum: Arc<Sum>, checked: bool) -> Option<Self> {
        let signers = sum.signers.unpack(council.len()).ok()?;
        let is_plain = signers.iter().all(|signer| signer.times == 1)
            && (1..=council.len()).contains(&signers.len());
        is_plain.then_some(Self { from, sum, signers, checked })
    }

    /// Whether this is only its sender's own vote, and not a sum of other seats' votes.
    pub fn is_vote(&self) -> bool {
        matches!(self.signers[..], [only] if only.seat == self.from)
    }
}

#[derive(Default)]
pub(super) struct Tally {
    /// The votes of the seats that use this collector.
    pub votes: Vec<Part>,
    /// The largest sum from each of the other collectors.
    pub sums: Vec<Part>,
    /// The cached sum of `votes`, and how many votes it covers.
    own_sum: Option<(usize, Arc<Sum>)>,
    /// The seats that have sent votes or sums with false signatures. The caller drains this list
    /// and bans them.
    pub forgers: Vec<u16>,
}

impl Tally {
    /// Keeps a collector's sum, unless that collector has already sent a larger one.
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

    /// A checked certificate, if the votes and sums in this tally make a quorum.
    pub fn certificate(&mut self, council: &Council, notary: &mut Notary) -> Option<Sum> {
        loop {
            let parts = self.sums.iter_mut().chain(&mut self.votes).collect();
            let sum =
                checked_sum(quorum_among(parts, council)?, council, notary, &mut self.forgers);
            if sum.is_some() || !self.drop_forgeries() {
                return sum;
            }
        }
    }

    /// Drops the votes and sums of the seats that have sent false signatures, and returns whether
    /// there were any.
    fn drop_forgeries(&mut self) -> bool {
        let before = self.votes.len() + self.sums.len();
        for parts in [&mut self.votes, &mut self.sums] {
            parts.retain(|part| !self.forgers.contains(&part.from));
        }
        self.votes.len() + self.sums.len() < before
    }
}

/// Picks enough of the votes and sums to make a quorum. The largest come first, so that few of them
/// overlap.
fn quorum_among<'a>(mut parts: Vec<&'a mut Part>, council: &Council) -> Option<Vec<&'a mut Part>> {
    let thresholds = council.thresholds();
    if parts.iter().map(|part| part.signers.len()).sum::<usize>() < thresholds.quorum() {
        return None;
    }
    parts.sort_by_key(|part| std::cmp::Reverse(part.signers.len()));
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

/// Adds up votes and sums, and returns the total if its signature is valid. Otherwise finds the
/// false signatures by bisection, and adds their senders to `forgers`.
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
        // Two false signatures can cancel each other out, so a valid total of several signatures
        // does not prove any one of them valid.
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
