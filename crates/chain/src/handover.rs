//! Trustees, and what they sign: the world's checkpoints, and their own successors.
//!
//! A council has up to 2,048 keys and changes every few seconds, so a week of councils would take gigabytes to
//! follow. The *trustees* are a small sample of the voters that sits for minutes. Most of them sign each new list
//! of checkpoints, and *hand over* to a new sample before too many have gone. Whoever knows one set of trustees
//! can thus be shown the way to the present by any peer.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::params::ALL_COLLECT;
use crate::recovery::Countersigned;
use crate::types::bls::Cosigners;
use crate::types::codec::{pack, prefix};
use crate::types::{
    CheckpointId, Hash, HistoryId, Mark, PeerId, Round, Scheme, VoteKey, VoteSignature,
};

/// The start of a peer's key.
pub type ShortId = [u8; 8];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trustee {
    pub id: ShortId,
    /// A leaver erases this key's secret, so it can sign nothing more for the past.
    pub key: VoteKey,
}

impl Trustee {
    pub fn new(id: PeerId, key: &VoteKey) -> Self {
        Self { id: prefix(&id.0), key: key.clone() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trustees {
    /// The round that drew them.
    pub since: Round,
    pub history: HistoryId,
    /// That round's chain, so that their name fits no other history.
    pub(crate) chain: Hash,
    /// The hash of the trustees before them, or zeros.
    pub previous: Hash,
    /// The [hash of the checkpoints](hash_of) before that round.
    pub checkpoints: Hash,
    pub members: Vec<Trustee>,
}

/// The name of a list of checkpoints.
pub fn hash_of(checkpoints: &[CheckpointId]) -> Hash {
    blake3::hash(&pack(&("checkpoints", checkpoints))).into()
}

/// Whether the trustees of this name are one peer, which can sign a second way by itself.
pub fn is_lone(trustees: Mark) -> bool {
    trustees.hash[0] & 1 == 1
}

impl Trustees {
    /// Those who follow nobody, and have vouched for no checkpoint.
    pub(crate) fn first(
        since: Round,
        history: HistoryId,
        chain: Hash,
        members: Vec<Trustee>,
    ) -> Self {
        Self {
            since,
            history,
            chain,
            previous: Hash::default(),
            checkpoints: hash_of(&[]),
            members,
        }
    }

    /// The peer at which the owner has recovered the world, if it can vote.
    pub fn of_recovery(recovery: &Countersigned) -> Option<Self> {
        let (terms, (key, _)) = (&recovery.terms, recovery.application.vote_key.as_ref()?);
        let members = vec![Trustee::new(terms.peer, key)];
        Some(Self::first(terms.after + 1, terms.history, recovery.parcel.hash, members))
    }

    /// Their name, which a ticket carries. Its first bit says whether they are [a lone seat](is_lone).
    pub fn mark(&self) -> Mark {
        let mut hash: Hash = blake3::hash(&pack(&("trustees", self))).into();
        hash[0] = hash[0] & !1 | u8::from(self.members.len() == 1);
        Mark { round: self.since, hash }
    }

    /// Whether those who have resigned need not sign. Most of a few friends may quit in one moment. A larger
    /// set may be a sample, of which liars can be nearly half.
    pub fn takes_resignations(&self) -> bool {
        self.members.len() <= ALL_COLLECT
    }

    /// Whether so many signers are most of those who have not resigned.
    pub(crate) fn is_majority(&self, signers: usize, resigned: usize) -> bool {
        signers > 0 && 2 * signers + resigned > self.members.len()
    }

    /// Whether most of them have signed a claim.
    pub fn have_signed(
        &self,
        (world, scheme): (&Hash, Scheme),
        claim: &Claim,
        by: &Signed,
    ) -> bool {
        let lists = [&by.signers, &by.resigned[0], &by.resigned[1]];
        let mut places = Vec::from_iter(lists.into_iter().flatten().map(|&it| usize::from(it)));
        places.sort_unstable();
        let resigned = places.len() - by.signers.len();
        if !places.is_sorted_by(|a, b| a < b)
            || places.last() >= Some(&self.members.len())
            || (resigned > 0 && !self.takes_resignations())
            || !self.is_majority(by.signers.len(), resigned)
        {
            return false;
        }
        let name = self.mark().hash;
        let messages = [
            claim.message(world, &name),
            resignation(world, &name),
            resignation(world, &self.previous),
        ];
        let groups = lists.iter().zip(&messages).filter(|(list, _)| !list.is_empty());
        let groups = groups.map(|(list, message)| Cosigners {
            message,
            keys: list.iter().map(|&it| &self.members[usize::from(it)].key).collect(),
            times: 1,
        });
        scheme.verify(&by.signature, &Vec::from_iter(groups))
    }
}

/// What trustees sign.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Claim {
    /// These follow us.
    Successors(Arc<Trustees>),
    /// The checkpoints before this round have [this hash](hash_of).
    Checkpoints(Round, Hash),
}

impl Claim {
    /// The round that proposed it.
    pub fn round(&self) -> Round {
        match self {
            Self::Successors(it) => it.since,
            Self::Checkpoints(round, _) => *round,
        }
    }

    /// The bytes that the trustees of this name sign.
    pub fn message(&self, world: &Hash, trustees: &Hash) -> Vec<u8> {
        match self {
            Self::Successors(it) => pack(&("successors", world, trustees, it.mark())),
            Self::Checkpoints(round, hash) => pack(&("attestation", world, trustees, round, hash)),
        }
    }
}

/// A claim about checkpoints, with its signatures.
pub type Attestation = (Claim, Signed);

/// What a leaver signs. It counts among the trustees of this name, and among the next, who may be drawn already.
pub fn resignation(world: &Hash, trustees: &Hash) -> Vec<u8> {
    pack(&("resignation", world, trustees))
}

/// The signatures of most trustees, each given by its place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signed {
    pub signers: Vec<u16>,
    /// Those who have resigned from these trustees, and those who did so from the last.
    pub resigned: [Vec<u16>; 2],
    /// The sum of the signatures and the resignations.
    pub signature: VoteSignature,
}
