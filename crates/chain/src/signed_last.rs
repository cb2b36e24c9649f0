//! The sum of a certificate's keys, worked out from that of the certificate before.
//!
//! Adding up 1,201 keys takes longer than the pairing. But the same seats are first to vote in round after
//! round, so it takes only a few additions to turn one certificate's sum into the next one's.

use crate::sum::Signer;
use crate::types::{Scheme, VoteKey};
use crate::vote::Memory;

/// Which seats hold a set changes much from round to round, and which either hold or back it changes little. So the
/// holders' sum is worked out as that of both, less that of the backers.
#[derive(Clone, Default)]
pub(crate) struct KeySums {
    most: SignedLast,
    backers: SignedLast,
}

impl KeySums {
    /// The sums of the keys in a certificate's large groups, each with one of its signers, and how many additions
    /// those took. The council has so many `seats`.
    pub fn sum<'a>(
        &mut self,
        scheme: Scheme,
        signers: &[Signer],
        (seats, key): (usize, impl Fn(u16) -> &'a VoteKey),
    ) -> (Vec<(Signer, VoteKey)>, usize) {
        let keys =
            |group: &[Signer]| Vec::from_iter(group.iter().map(|it| (it.seat, key(it.seat))));
        let is_most = |count: usize| 2 * count > seats.max(signers.len());
        let mut groups = signers.chunk_by(Signer::is_like);
        let plain = |memory| groups.clone().find(|it| (it[0].memory, it[0].times) == (memory, 1));
        let sums = match (plain(Memory::Holding), plain(Memory::Backing)) {
            (Some(holders), Some(backers)) if is_most(holders.len() + backers.len()) => {
                let sums = self.sum_both(scheme, [keys(holders), keys(backers)]);
                sums.map(|([first, second], additions)| {
                    (vec![(holders[0], first), (backers[0], second)], additions)
                })
            }
            _ => groups.find(|it| is_most(it.len())).and_then(|most| {
                let (sum, additions) = self.most.sum(scheme, &keys(most))?;
                Some((vec![(most[0], sum)], additions))
            }),
        };
        sums.unwrap_or_default()
    }

    /// A seat may be in both groups, if two collectors had its two votes.
    fn sum_both(
        &mut self,
        scheme: Scheme,
        [holders, backers]: [Vec<(u16, &VoteKey)>; 2],
    ) -> Option<([VoteKey; 2], usize)> {
        let holds = |it: &(u16, &VoteKey)| holders.binary_search_by_key(&it.0, |it| it.0).is_ok();
        let (twice, mut all): (Vec<_>, Vec<_>) = backers.iter().copied().partition(holds);
        all.extend(&holders);
        all.sort_unstable_by_key(|it| it.0);
        let (of_all, first) = self.most.sum(scheme, &all)?;
        let (of_backers, second) = self.backers.sum(scheme, &backers)?;
        let plus = Vec::from_iter(twice.iter().map(|it| it.1).chain([&of_all]));
        let of_holders = scheme.add_keys(&plus, &[&of_backers])?;
        Some(([of_holders, of_backers], first + second + plus.len()))
    }
}

#[derive(Clone, Default)]
struct SignedLast {
    /// The keys in the sum, each in the place of its seat. They need not be of the present council.
    keys: Vec<Option<VoteKey>>,
    sum: Option<VoteKey>,
}

impl SignedLast {
    /// The sum of the keys that these seats have, in the order of the seats, and how many additions it took.
    fn sum(&mut self, scheme: Scheme, signers: &[(u16, &VoteKey)]) -> Option<(VoteKey, usize)> {
        self.keys.resize(self.keys.len().max(usize::from(signers.last()?.0) + 1), None);
        let mut wanted = vec![None; self.keys.len()];
        signers.iter().for_each(|&(seat, key)| wanted[usize::from(seat)] = Some(key));
        let (mut come, mut gone) = (Vec::new(), Vec::new());
        for (old, new) in self.keys.iter_mut().zip(wanted).filter(|it| it.0.as_ref() != it.1) {
            come.extend(new);
            gone.extend(std::mem::replace(old, new.cloned()));
        }
        let last = self.sum.take().filter(|_| come.len() + gone.len() < signers.len());
        if last.is_none() {
            (come, gone) = (signers.iter().map(|it| it.1).collect(), Vec::new());
        }
        come.extend(&last);
        let sum = scheme.add_keys(&come, &Vec::from_iter(&gone))?;
        Some((self.sum.insert(sum).clone(), come.len() + gone.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::VoteSecret;

    #[test]
    fn holders_and_backers_get_their_own_sums_however_they_overlap() {
        let (mut rng, mut known) = (fastrand::Rng::with_seed(1), KeySums::default());
        let [k, minus_k] = VoteSecret::cancelling_pair([7; 24]);
        let secrets = [k, minus_k].into_iter().chain((0..38).map(|it| VoteSecret([it; 32])));
        let keys = Vec::from_iter(secrets.map(|it| Scheme::Bls.key(&it)));
        let key = |seat: u16| &keys[usize::from(seat)];
        for turn in 0..60 {
            let mut signers = Vec::new();
            for (memory, percent) in
                [(Memory::Holding, 80), (Memory::Backing, turn % 6 * 15), (Memory::Sure, 5)]
            {
                // At first the only backers are the two whose keys cancel.
                let signs = |&seat: &u16| rng.u8(..100) < percent || (turn == 0 && seat < 2);
                signers.extend((0..40).filter(signs).map(|seat| Signer { memory, times: 1, seat }));
            }
            let (sums, _) = known.sum(Scheme::Bls, &signers, (40, key));
            assert_eq!(
                sums.len(),
                1 + usize::from(signers.iter().any(|it| it.memory == Memory::Backing))
            );
            for (like, sum) in sums {
                let group = signers.iter().filter(|it| it.is_like(&like)).map(|it| key(it.seat));
                assert_eq!(Some(sum), Scheme::Bls.add_keys(&Vec::from_iter(group), &[]));
            }
        }
    }

    #[test]
    fn each_sum_is_that_of_its_own_signers_whatever_councils_and_signers_came_before() {
        let (mut rng, mut last) = (fastrand::Rng::with_seed(1), SignedLast::default());
        let [k, minus_k] = VoteSecret::cancelling_pair([7; 24]);
        let secrets = (0..57).map(|it| VoteSecret([it; 32])).chain([k, minus_k, k]);
        let members = Vec::from_iter(secrets.map(|it| Scheme::Bls.key(&it)));
        for council in [0..60, 0..55, 0..60, 5..60, 57..59, 57..60].map(|it| &members[it]) {
            for turn in 0..10 {
                let signs = |it: &(u16, _)| it.0 == 0 || rng.u8(..10) > 0;
                let signers = Vec::from_iter((0..).zip(council).filter(signs));
                let keys = Vec::from_iter(signers.iter().map(|it| it.1));
                let (sum, additions) = last.sum(Scheme::Bls, &signers).unwrap();
                assert_eq!(Some(sum), Scheme::Bls.add_keys(&keys, &[]));
                assert!(turn == 0 || additions <= 25, "{additions}");
            }
        }
    }
}
