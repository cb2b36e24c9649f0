//! The sum of a certificate's keys, worked out from that of the certificate before.
//!
//! Adding up 1,201 keys takes longer than the pairing. But the same seats are first to vote in round after
//! round, so it takes only a few additions to turn one certificate's sum into the next one's.

use crate::types::{Scheme, VoteKey};

#[derive(Clone, Default)]
pub(crate) struct SignedLast {
    /// The keys in the sum, each in the place of its seat. They need not be of the present council.
    keys: Vec<Option<VoteKey>>,
    sum: Option<VoteKey>,
}

impl SignedLast {
    /// The sum of the keys that these seats have, in the order of the seats, and how many additions it took.
    pub fn sum(&mut self, scheme: Scheme, signers: &[(u16, &VoteKey)]) -> Option<(VoteKey, usize)> {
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
