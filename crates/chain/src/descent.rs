//! Following the [handovers](crate::handover) from trustees that one knows to the world's present checkpoints.
//!
//! A [`Descent`] takes [`Page`]s from anyone, and checks them. It shows that most of each set of trustees has
//! signed, and no more: trustees who have kept their keys can sign a second way. So it also says how few
//! keys could have forged it, and whether another descent is its rival.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::council::Notary;
use crate::handover::{Attestation, Claim, ShortId, Signed, Trustee, Trustees, hash_of};
use crate::ledger::{Ledger, MAX_CHECKPOINTS};
use crate::params::check_us;
use crate::recovery::Countersigned;
use crate::types::codec::{prefix, unpack};
use crate::types::{CheckpointId, Founding, HistoryId, Malformed, Mark, PeerId, Round, World};

/// It remembers who the signers were where they are fewer than this, which is the quorum of ten seats.
pub const FIRM_KEYS: usize = 6;
/// What decompressing a key takes.
const KEY_US: u64 = 35;

/// What a peer knows of its world before it asks anyone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pin {
    /// The hash of the first checkpoint, from the world's file.
    Founding(Founding),
    /// The name of some trustees, from a ticket or from its own history.
    Trustees(Mark),
}

impl Pin {
    /// The round that drew the trustees which it names.
    pub fn round(self) -> Round {
        if let Self::Trustees(mark) = self { mark.round } else { Round(0) }
    }
}

/// Some trustees, and how they came to sit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub trustees: Arc<Trustees>,
    pub warrant: Warrant,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Warrant {
    /// Nothing proves them but their name.
    None,
    /// The world's first checkpoint names them.
    Founding(Bytes),
    /// Their predecessors have handed over to them.
    Handover(Signed),
    /// The owner has recovered the world at their one member.
    Recovery(Countersigned),
}

/// What a server sends at a time.
#[derive(Serialize, Deserialize)]
pub struct Page {
    /// The first has the trustees that the asker knows.
    pub steps: Vec<Step>,
    /// If the last are those who sit: the checkpoints that they vouch for, by their signatures or else by their name.
    pub end: Option<(Option<Attestation>, Vec<CheckpointId>)>,
}

#[derive(Clone)]
pub struct Descent {
    pin: Pin,
    /// The names of the trustees so far, from the pin's or the last recovery's on.
    path: Vec<Mark>,
    history: HistoryId,
    /// The fewest signers of any step, and each group of signers that was not [firm](FIRM_KEYS).
    fewest: usize,
    small_groups: BTreeSet<Vec<ShortId>>,
    /// The pin's trustees. Liars could seat any later name under a key of their own.
    pinned: Vec<Trustee>,
    /// The checkpoints before some round, once it has reached trustees that are said to sit.
    end: Option<(Round, Vec<CheckpointId>)>,
}

impl Descent {
    pub fn new(pin: Pin) -> Self {
        let (path, history, small_groups, pinned, end) = Default::default();
        Self { pin, path, history, fewest: usize::MAX, small_groups, pinned, end }
    }

    /// The round of the trustees with which the next page must begin.
    pub fn reached(&self) -> Round {
        self.path.last().map_or(self.pin.round(), |it| it.round)
    }

    /// Checks a page and moves on by it. A false one changes nothing. A step that `is_known` has been checked before.
    pub fn take(
        &mut self,
        (world, notary): (&World, &mut Notary),
        page: &Page,
        is_known: impl Fn(&Step) -> bool,
    ) -> Result<(), Malformed> {
        let (owner, world) = (world.owner, &world.id());
        let holds = |it: bool| it.then_some(()).ok_or(Malformed);
        let mut is_signed = |by: &Trustees, claim: &Claim, signed: &Signed| {
            let signers = signed.signers.len().min(by.members.len());
            notary.spent_us += check_us(signers) + KEY_US * signers as u64;
            by.have_signed((world, notary.scheme), claim, signed)
        };
        let (first, rest) = page.steps.split_first().ok_or(Malformed)?;
        holds(self.begins_with(first))?;
        let (mut next, mut last) = (self.clone(), &first.trustees);
        if self.path.is_empty() {
            (next.path, next.pinned) = (vec![last.mark()], last.members.clone());
        }
        for step @ Step { trustees, warrant } in rest {
            let mark = trustees.mark();
            match warrant {
                Warrant::Handover(signed) => {
                    holds(trustees.since > last.since && trustees.history == last.history)?;
                    holds(next.path.last().is_some_and(|it| it.hash == trustees.previous))?;
                    let claim = Claim::Successors(trustees.clone());
                    holds(is_known(step) || is_signed(last, &claim, signed))?;
                    next.note_signers(last, signed);
                }
                Warrant::Recovery(recovery) => {
                    holds(Trustees::of_recovery(recovery).is_some_and(|it| it.mark() == mark))?;
                    holds(trustees.history > last.history && recovery.is_authentic(world, owner))?;
                    // The owner may have given up the way so far.
                    next = Self::new(self.pin);
                }
                Warrant::None | Warrant::Founding(_) => return Err(Malformed),
            }
            next.path.push(mark);
            last = trustees;
        }
        (next.history, next.end) = (last.history, None);
        if let Some((attestation, checkpoints)) = &page.end {
            let (round, hash) = match attestation {
                None => (last.since, last.checkpoints),
                Some((claim @ Claim::Checkpoints(round, hash), signed)) => {
                    holds(is_signed(last, claim, signed))?;
                    next.note_signers(last, signed);
                    (*round, *hash)
                }
                Some(_) => return Err(Malformed),
            };
            holds(checkpoints.len() <= MAX_CHECKPOINTS && hash_of(checkpoints) == hash)?;
            next.end = Some((round, checkpoints.clone()));
        }
        *self = next;
        Ok(())
    }

    fn begins_with(&self, Step { trustees, warrant }: &Step) -> bool {
        match (self.path.last().map_or(self.pin, |&it| Pin::Trustees(it)), warrant) {
            (Pin::Trustees(mark), _) => trustees.mark() == mark,
            (Pin::Founding(founding), Warrant::Founding(bytes)) => {
                let first = unpack(bytes).and_then(Ledger::validated).ok();
                let first = first.filter(|it| it.base.starts_with(&founding.0));
                first.and_then(|it| it.pin()) == Some(trustees.mark())
            }
            (Pin::Founding(_), _) => false,
        }
    }

    fn note_signers(&mut self, trustees: &Trustees, Signed { signers, .. }: &Signed) {
        self.fewest = self.fewest.min(signers.len());
        if signers.len() < FIRM_KEYS {
            let ids = signers.iter().map(|&it| trustees.members[usize::from(it)].id);
            self.small_groups.insert(BTreeSet::from_iter(ids).into_iter().collect());
        }
    }

    /// Whether a peer is one of the pin's trustees.
    pub fn is_pinned(&self, peer: PeerId) -> bool {
        self.pinned.iter().any(|it| peer.0.starts_with(&it.id))
    }

    /// How recent it is, if it has reached trustees that are said to sit.
    pub fn reach(&self) -> Option<(HistoryId, Round)> {
        self.end.as_ref().map(|&(round, _)| (self.history, round))
    }

    /// The checkpoints that it proves, oldest first.
    pub fn checkpoints(&self) -> &[CheckpointId] {
        self.end.as_ref().map_or(&[], |(_, checkpoints)| checkpoints)
    }

    /// Every name that it proves to be of the history: those of checkpoints and of trustees.
    pub fn marks(&self) -> impl Iterator<Item = Mark> {
        let checkpoints =
            self.checkpoints().iter().map(|it| Mark { round: it.round, hash: it.hash });
        checkpoints.chain(self.path.iter().copied())
    }

    /// The fewest peers that must have lied if it is false, although all these `witnesses` confirm it.
    pub fn keys_with(&self, witnesses: &[PeerId]) -> usize {
        let with = |group: &Vec<ShortId>| {
            group.len() + witnesses.iter().filter(|it| !group.contains(&prefix(&it.0))).count()
        };
        self.small_groups.iter().map(with).fold(self.fewest.max(FIRM_KEYS), usize::min)
    }

    /// Whether it and another descent from the same pin cannot both be true, so that some trustees have lied.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        let overstays = |a: &Self, b: &Self| {
            let (Some((round, own)), Some((others_round, others))) = (&a.end, &b.end) else {
                return false;
            };
            let is_unlisted = |id| others.len() < MAX_CHECKPOINTS && !others.contains(id);
            b.path.get(a.path.len()).is_some_and(|successors| successors.round < *round)
                || (round <= others_round && own.last().is_some_and(is_unlisted))
        };
        self.history == other.history
            && (self.path.iter().zip(&other.path).any(|(a, b)| a != b)
                || overstays(self, other)
                || overstays(other, self))
    }
}

#[cfg(test)]
mod tests;
