//! The records of a round that was sealed at its first attempt, without what its set implies.
//!
//! A seat writes a prevote with the set, a precommit, and the block. Whole, those name the set's hash six times. Where
//! rounds [end early](crate::chain::tempo) most have one small event, so that was much of the log (journal 6302).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::chain::block::Block;
use crate::chain::parcel::ParcelSet;
use crate::chain::proof::Proof;
use crate::chain::sum::{Anchor, Signers, Span, Statement, Sum};
use crate::store::record::{DecodeError, Note, NoteKind, Record, Votes};
use crate::types::codec::{pack, unpack};
use crate::types::{Extent, Hash, PeerId, Position, Round, VoteSignature};
use crate::vote::{Certified, Digest, Step, Voter};

/// Each is of the set in an earlier note, or of the empty set if there is no such note.
#[derive(Serialize, Deserialize)]
enum Terse {
    /// It has the set itself, and needs no earlier note.
    Prevote(Round, Arc<ParcelSet>),
    Precommit(Round, Certificate),
    /// Its round and position are in its label.
    Block(Vec<(PeerId, bool)>, (u64, Extent), Hash, Vec<bool>, Certificate),
}

/// A certificate of attempt 0 whose last round, step and set are known.
#[derive(Serialize, Deserialize)]
struct Certificate(Span, Anchor, Signers, VoteSignature);

impl Certificate {
    fn of(sum: &Sum, known: (Round, Step, Digest)) -> Option<Self> {
        let Sum { statement: Statement { span, anchor, .. }, signers, signature } = sum.clone();
        let terse = Self(span, anchor, signers, signature);
        (terse.sum(known) == *sum).then_some(terse)
    }

    fn sum(&self, (last, step, digest): (Round, Step, Digest)) -> Sum {
        let Self(span, anchor, ref signers, signature) = *self;
        let mut statement = Statement { round: Round(0), span, attempt: 0, step, digest, anchor };
        statement.round = last - statement.last_round().0;
        Sum { statement, signers: signers.clone(), signature }
    }
}

/// A seat that has prevoted a set in attempt 0, and may have locked on it. It is made from its stored form, which is fixed.
fn voter(digest: Digest, is_locked: bool) -> Voter {
    let lock = is_locked.then_some(Certified { attempt: 0, digest });
    unpack(&pack(&(0u32, Some(digest), lock))).expect("that is how a voter is stored")
}

fn set_of(source: Option<&Note>) -> Arc<ParcelSet> {
    let Some(Note(NoteKind::Votes(votes))) = source else { return Arc::default() };
    votes.sets.first().cloned().unwrap_or_default()
}

impl Terse {
    fn of_votes(votes: &Votes, noted: &ParcelSet) -> Option<Self> {
        let (round, digest) = (votes.round, noted.digest());
        let is_empty = noted.parcels().is_empty();
        match (&votes.sets[..], &votes.certificates[..]) {
            ([set], []) if is_empty && !set.parcels().is_empty() => (votes.voter
                == voter(set.digest(), false))
            .then(|| Self::Prevote(round, set.clone())),
            ([], []) if is_empty && votes.voter == voter(digest, false) => {
                Some(Self::Prevote(round, Arc::default()))
            }
            ([], [sum]) if votes.voter == voter(digest, true) => {
                Some(Self::Precommit(round, Certificate::of(sum, (round, Step::Prevote, digest))?))
            }
            _ => None,
        }
    }

    fn of_block(block: &Block, noted: &ParcelSet) -> Option<Self> {
        let authors = |set: &ParcelSet| Vec::from_iter(set.parcels().iter().map(|it| it.author));
        if block.set.hash() != noted.hash() || authors(&block.set) != authors(noted) {
            return None;
        }
        let known = (block.round(), Step::Precommit, noted.digest());
        let proof = Certificate::of(block.proof.as_ref()?, known)?;
        let (presence, counted) = (block.presence().to_vec(), block.counted.to_vec());
        Some(Self::Block(presence, block.skips, block.chain, counted, proof))
    }
}

impl Record {
    /// The round that it seals, or that its votes are in.
    pub fn round_of_votes(&self) -> Option<Round> {
        match self {
            Self::Block(block) => Some(block.round()),
            Self::Note(note) if let NoteKind::Votes(votes) = &note.0 => Some(votes.round),
            _ => None,
        }
    }

    /// Fewer bytes, from which [`from_terse`](Self::from_terse) can make it again given the same `source`, which is the
    /// note with its round's parcels. There are none unless its round went the usual way.
    pub fn to_terse(&self, source: Option<&Note>) -> Option<Vec<u8>> {
        let terse = match self {
            Self::Block(block) => Terse::of_block(block, &set_of(source)),
            Self::Note(note) if let NoteKind::Votes(votes) = &note.0 => {
                Terse::of_votes(votes, &set_of(source))
            }
            _ => None,
        };
        terse.map(|it| pack(&it))
    }

    /// The record that `to_terse` wrote as exactly these bytes. A block is of this round, and follows this position.
    pub fn from_terse(
        bytes: &[u8],
        source: Option<&Note>,
        (round, after): (Round, Position),
    ) -> Result<Self, DecodeError> {
        let noted = set_of(source);
        let digest = noted.digest();
        let votes = match unpack(bytes).map_err(|_| DecodeError)? {
            Terse::Prevote(round, set) => {
                let voter = voter(set.digest(), false);
                let sets = Vec::from_iter(Some(set).filter(|it| !it.parcels().is_empty()));
                Votes { round, voter, sets, certificates: Vec::new() }
            }
            Terse::Precommit(round, it) => {
                let certificates = vec![Arc::new(it.sum((round, Step::Prevote, digest)))];
                Votes { round, voter: voter(digest, true), sets: Vec::new(), certificates }
            }
            Terse::Block(presence, skips, chain, counted, proof) => {
                let proof = Proof::of(&Arc::new(proof.sum((round, Step::Precommit, digest))));
                let mut block = Block::assemble(round, after, presence, noted, counted);
                (block.skips, block.chain, block.proof) = (skips, chain, proof);
                return Ok(Self::Block(Arc::new(block)));
            }
        };
        Ok(NoteKind::Votes(votes).into())
    }
}
