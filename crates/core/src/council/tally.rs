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
use crate::types::Addend;
use crate::vote::{Memory, Step, Turnout};

/// A seat's vote, or a collector's sum.
pub(super) struct Part {
    /// The seat that sent it.
    pub from: u16,
    pub sum: Arc<Sum>,
    signers: Vec<Signer>,
    addend: Addend,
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
            addend: Addend::default(),
            trust,
        })
    }

    fn term(&self) -> (&Sum, &[Signer], &Addend) {
        (&self.sum, &self.signers, &self.addend)
    }

    /// The best memory in it.
    pub fn memory(&self) -> Memory {
        self.signers[0].memory
    }

    /// A collector's later sums are no smaller than its earlier ones.
    fn size(&self) -> (usize, usize) {
        (self.signers.len(), self.signers.partition_point(|it| it.memory == Memory::Holding))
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
    /// The last checked sum of all its parts, and how many seats that has.
    whole: Option<(usize, Arc<Sum>)>,
    /// The seats that sent false parts. The caller takes them from here.
    pub forgers: Vec<u16>,
    /// Whether it has dropped hearsay. The caller takes this too.
    pub was_misled: bool,
}

impl Tally {
    /// Keeps a collector's sum, unless it has sent a larger one. Its checked sum may be the smaller, for want of forged votes.
    pub fn add_sum(&mut self, part: Part) {
        match self.sums.iter_mut().find(|known| known.from == part.from) {
            Some(known) if known.size() <= part.size() => *known = part,
            Some(known) if (known.trust, part.trust) == (Trust::Hearsay, Trust::Vouched) => {
                *known = part
            }
            Some(_) => {}
            None => self.sums.push(part),
        }
    }

    /// Takes the vote of a seat that now holds the set in place of the one that only backed it, and says whether it has.
    pub fn upgrade(&mut self, vote: Part) -> bool {
        let is_outdated = |it: &&mut Part| {
            (it.from, it.memory(), vote.memory()) == (vote.from, Memory::Backing, Memory::Holding)
        };
        let Some(known) = self.votes.iter_mut().find(is_outdated) else { return false };
        (*known, self.own_sum) = (vote, None);
        true
    }

    pub fn signers(&self) -> impl Iterator<Item = &Signer> {
        self.sums.iter().chain(&self.votes).flat_map(|part| &part.signers)
    }

    /// How many signers its parts list. A seat may be among them several times.
    pub fn listed(&self) -> usize {
        self.sums.iter().chain(&self.votes).map(|part| part.signers.len()).sum()
    }

    /// The votes that its parts claim to hold.
    pub fn turnout(&self, council: &Council) -> Turnout {
        council.turnout(self.signers())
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
        notary.add_again(self.votes.iter().map(Part::term)).map(Arc::new)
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

    /// A checked certificate of a step, if the parts make one.
    pub fn certificate(
        &mut self,
        step: Step,
        council: &Council,
        notary: &mut Notary,
    ) -> Option<Sum> {
        let thresholds = council.thresholds();
        let may_do = self.listed() >= thresholds.quorum();
        may_do.then(|| {
            self.sum_until(|votes| step.is_certified(thresholds, votes), council, notary)
        })?
    }

    /// A checked sum of all the seats that its parts speak for. There is none if it had to drop a false one.
    pub fn whole(&mut self, council: &Council, notary: &mut Notary) -> Option<Arc<Sum>> {
        let seats = self.seats(council);
        if self.whole.as_ref().is_none_or(|it| it.0 != seats) {
            let sum =
                self.sum_until(|votes| votes.at_least(Memory::Blank) == seats, council, notary);
            self.whole = sum.map(|sum| (seats, Arc::new(sum)));
        }
        self.whole.as_ref().map(|it| it.1.clone())
    }

    /// A checked sum of as many parts as it takes for their votes to be enough.
    fn sum_until(
        &mut self,
        is_enough: impl Fn(Turnout) -> bool,
        council: &Council,
        notary: &mut Notary,
    ) -> Option<Sum> {
        let mut was_too_long = false;
        loop {
            let mut parts = Vec::from_iter(self.sums.iter_mut().chain(&mut self.votes));
            // The largest overlap least, unless liars have padded theirs so that the whole does not fit.
            parts.sort_by_key(|part| std::cmp::Reverse(part.signers.len()));
            if was_too_long {
                parts.reverse();
            }
            let parts = enough_among(parts, council, &is_enough)?;
            if parts.iter().any(|part| part.trust == Trust::Hearsay) {
                let sum = notary.add_again(parts.iter().map(|part| part.term()));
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

/// Enough of the parts, taken in their order.
fn enough_among<'a>(
    parts: Vec<&'a mut Part>,
    council: &Council,
    is_enough: impl Fn(Turnout) -> bool,
) -> Option<Vec<&'a mut Part>> {
    let (mut best, mut turnout, mut chosen) =
        (vec![None; council.len()], Turnout::default(), Vec::new());
    for part in parts {
        let before = turnout;
        for signer in &part.signers {
            let known = &mut best[usize::from(signer.seat)];
            if known.is_none_or(|known| signer.memory < known) {
                known.replace(signer.memory).into_iter().for_each(|it| turnout.0[it as usize] -= 1);
                turnout.0[signer.memory as usize] += 1;
            }
        }
        chosen.extend((turnout != before).then_some(part));
        if is_enough(turnout) {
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
    let sum = notary.add_again(parts.iter().map(|part| part.term()));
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
