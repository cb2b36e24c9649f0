//! What trustees sign for clients after a round, and the adding up of their signatures.

use serde::{Deserialize, Serialize};

use super::index::{RoundEnd, Tip};
use crate::council::Notary;
use crate::handover::Trustees;
use crate::params::{ADD_US, SIGN_US, check_us};
use crate::trusteeship::strike_false;
use crate::types::bls::Cosigners;
use crate::types::codec::pack;
use crate::types::{Offer, Round, VoteSecret, VoteSignature};

/// What the ledger says after a round, as far as a client of topics needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub end: RoundEnd,
    pub tip: Tip,
    /// The newest snapshot that is sealed.
    pub snapshot: Option<Offer>,
}

impl Head {
    /// The chain that drew the trustees names the world and its history.
    fn message(&self, trustees: &Trustees) -> Vec<u8> {
        pack(&("head", trustees.since, trustees.chain, self))
    }

    /// The signature of the trustee in this place.
    pub fn sign(
        self,
        notary: &mut Notary,
        (trustees, place): (&Trustees, u16),
        secret: &VoteSecret,
    ) -> HeadVote {
        notary.spent_us += SIGN_US;
        let signature = notary.scheme.sign(secret, &self.message(trustees));
        HeadVote { head: self, trustees: trustees.since, place, signature }
    }
}

/// One trustee's signature of a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadVote {
    pub head: Head,
    /// The round that drew the trustees.
    pub trustees: Round,
    pub place: u16,
    pub signature: VoteSignature,
}

/// A head that most of the trustees who sat after its round have signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHead {
    pub head: Head,
    /// The round that drew them.
    pub trustees: Round,
    /// A bit for each.
    signers: Vec<u8>,
    signature: VoteSignature,
}

impl SignedHead {
    /// Whether most of these trustees have signed it.
    pub fn is_by(&self, notary: &mut Notary, trustees: &Trustees) -> bool {
        let has_signed = |place: &usize| {
            self.signers.get(place / 8).is_some_and(|it| it >> (place % 8) & 1 == 1)
        };
        let places = (0..trustees.members.len()).filter(has_signed);
        let keys = Vec::from_iter(places.map(|it| &trustees.members[it].key));
        notary.spent_us += check_us(keys.len());
        let message = &self.head.message(trustees);
        self.signers.len() == trustees.members.len().div_ceil(8)
            && trustees.is_majority(keys.len(), 0)
            && notary.scheme.verify(&self.signature, &[Cosigners { message, keys, times: 1 }])
    }
}

/// The votes that a collector has for one round.
#[derive(Default)]
pub struct HeadTally(Vec<HeadVote>);

impl HeadTally {
    /// Takes a trustee's first vote. The signatures are checked only once they are enough, and as one sum.
    /// The places of those that are false are added to `forgers`.
    pub fn add(
        &mut self,
        notary: &mut Notary,
        trustees: &Trustees,
        vote: HeadVote,
        forgers: &mut Vec<u16>,
    ) -> Option<SignedHead> {
        let is_new = self.0.iter().all(|it| it.place != vote.place);
        self.0.extend((is_new && usize::from(vote.place) < trustees.members.len()).then_some(vote));
        loop {
            let alike =
                self.0.iter().filter(|it| it.head == vote.head && !forgers.contains(&it.place));
            let mut votes = Vec::from_iter(alike.map(|it| (it.place, Some(it.signature))));
            if !trustees.is_majority(votes.len(), 0) {
                return None;
            }
            let mut signers = vec![0; trustees.members.len().div_ceil(8)];
            votes.iter().for_each(|it| signers[usize::from(it.0 / 8)] |= 1 << (it.0 % 8));
            notary.spent_us += ADD_US * votes.len() as u64;
            let sum = notary.scheme.sum(votes.iter().filter_map(|it| it.1));
            let signed = sum.map(|signature| SignedHead {
                head: vote.head,
                trustees: trustees.since,
                signers,
                signature,
            });
            if signed.as_ref().is_some_and(|it| it.is_by(notary, trustees)) {
                return signed;
            }
            strike_false(notary.scheme, (trustees, &vote.head.message(trustees)), &mut votes);
            votes.retain(|it| it.1.is_none());
            votes.first()?;
            forgers.extend(votes.iter().map(|it| it.0));
        }
    }
}
