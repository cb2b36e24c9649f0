//! The ledger's part in [handovers](crate::handover): drawing trustees, and collecting their signatures.
//!
//! Trustees publish their signatures as changes, so every peer adds up the same ones and can show them to others.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::change::Change;
use crate::council::{Council, rank};
use crate::handover::{
    Attestation, Claim, ShortId, Signed, Trustee, Trustees, hash_of, resignation,
};
use crate::params::WINDOW;
use crate::recovery::Countersigned;
use crate::roster::{FalseKey, Member, Roster};
use crate::types::bls::Cosigners;
use crate::types::{
    CheckpointId, Hash, HistoryId, Position, Round, Scheme, VoteSecret, VoteSignature,
};

/// Trustees hand over once one in this many has gone. Most of the time they then outlive a loss of 35%.
const WORN_AT_ONE_IN: usize = 5;
/// Trustees have this long to come back and sign. After that, their successors sit with no proof.
const SIGNING_ROUNDS: u64 = 40 * WINDOW;
/// Signatures must not fall in the empty rounds by which a peer steps over a quiet stretch.
const QUIET_ROUNDS: u64 = 4 * WINDOW;
/// So many trustees sign in one round. The last need not sign at all.
const SIGNERS_PER_ROUND: usize = 8;

/// How many trustees a world has, if it has that many voters: enough that no draw gives liars a majority.
pub fn trustees(liars_percent: u8) -> usize {
    match liars_percent {
        0..=10 => 128,
        11..=17 => 256,
        _ => 512,
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trusteeship {
    /// None until the first term ends, in a world that was founded in version 0.
    sitting: Option<Arc<Trustees>>,
    /// Their predecessors' signatures, unless the founding, a recovery or a lapse has seated them.
    seated_by: Option<Signed>,
    /// The last checkpoints that they have signed themselves.
    attestation: Option<Attestation>,
    /// The newest checkpoint of the last proposal that has not lapsed.
    newest: (Round, Position),
    proposal: Option<Proposal>,
    resignations: Vec<Resignation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Proposal {
    claim: Claim,
    /// Each trustee's first signature, or none if that was false.
    votes: Vec<(u16, Option<VoteSignature>)>,
    /// How many of those have been checked.
    checked: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Resignation {
    by: Trustee,
    from: Hash,
    signature: VoteSignature,
}

/// What the end of a term has fixed.
pub(crate) struct TermEnd<'a> {
    pub round: Round,
    pub history: HistoryId,
    pub chain: Hash,
    pub roster: &'a Roster,
    /// The last council that is fixed, unless councils are drawn by lot. Liars could grind both lots.
    pub council: Option<&'a Council>,
    pub liars_percent: u8,
    /// How many rounds have ended early since the last proposal. They take none of the time to sign.
    pub early_since_proposal: u64,
}

fn trustee(member: &Member) -> Option<Trustee> {
    Some(Trustee::new(member.contact.id, member.vote_key.as_ref()?))
}

impl TermEnd<'_> {
    /// The members that trustees are drawn from.
    fn eligible(&self) -> Vec<&Member> {
        match self.council {
            Some(it) => it.slots().iter().filter_map(|&slot| self.roster.member(slot)).collect(),
            None => self.roster.candidates().map(|(_, member)| member).collect(),
        }
    }

    fn draw(&self) -> Trustees {
        let mut all = self.eligible();
        all.sort_by_cached_key(|it| rank(&self.chain, it.contact.id));
        let members = all.into_iter().take(trustees(self.liars_percent)).filter_map(trustee);
        Trustees::first(self.round, self.history, self.chain, members.collect())
    }

    /// Whether too many of these have gone, or they are too few for the world by as many.
    /// One that has resigned counts as gone even if it is back, since the rest can sign without it.
    fn wears_out(&self, sitting: &Trustees, resignations: &[Resignation]) -> bool {
        let (all, mut members) = (self.eligible(), Vec::from_iter(&sitting.members));
        let count = members.len();
        members.retain(|&member| resignations.iter().all(|it| it.by != *member));
        members.sort_unstable_by_key(|it| it.id);
        let sits = |it: &&&Member| {
            let id = &it.contact.id.0[..size_of::<ShortId>()];
            let rest = members[members.partition_point(|other| other.id[..] < *id)..].iter();
            rest.take_while(|other| other.id == id)
                .any(|other| Some(&other.key) == it.vote_key.as_ref())
        };
        let wanted = all.len().min(trustees(self.liars_percent)).max(count);
        wanted >= all.iter().filter(sits).count() + (count / WORN_AT_ONE_IN).max(1)
    }
}

impl Trusteeship {
    pub(crate) fn founded(founding: &TermEnd) -> Self {
        Self { sitting: Some(Arc::new(founding.draw())), ..Self::default() }
    }

    pub(crate) fn recovered(recovery: &Countersigned) -> Self {
        Self { sitting: Trustees::of_recovery(recovery).map(Arc::new), ..Self::default() }
    }

    pub fn sitting(&self) -> Option<&Arc<Trustees>> {
        self.sitting.as_ref()
    }

    /// The trustees that a round has just drawn, whether or not they sit yet.
    pub fn drawn_in(&self, round: Round) -> Option<&Arc<Trustees>> {
        let next = self.proposal.iter().filter_map(|it| match &it.claim {
            Claim::Successors(next) => Some(next),
            Claim::Checkpoints(..) => None,
        });
        next.chain(&self.sitting).find(|it| it.since == round)
    }

    pub fn seated_by(&self) -> Option<&Signed> {
        self.seated_by.as_ref()
    }

    pub fn attestation(&self) -> Option<&Attestation> {
        self.attestation.as_ref()
    }

    /// Whether the trustees among those who `stay` can hand over by themselves, once those who `leave` have resigned.
    pub fn can_do_without<'a>(
        &self,
        leave: impl Iterator<Item = &'a Member>,
        stay: impl Iterator<Item = &'a Member>,
    ) -> bool {
        let Some(sitting) = &self.sitting else { return true };
        let resigned = self.resignations.iter().map(|it| it.by.clone());
        let gone = Vec::from_iter(resigned.chain(leave.filter_map(trustee)));
        let left = Vec::from_iter(sitting.members.iter().filter(|it| !gone.contains(it)));
        let signers = stay.filter_map(trustee).filter(|it| left.contains(&it)).count();
        sitting.is_majority(signers, sitting.members.len() - left.len())
    }

    /// Whether what was decoded can be used without a panic.
    pub(crate) fn is_sound(&self) -> bool {
        let count = self.sitting.as_ref().map_or(0, |it| it.members.len());
        let fits = |it: &Proposal| {
            it.checked <= it.votes.len() && it.votes.iter().all(|it| usize::from(it.0) < count)
        };
        self.proposal.as_ref().is_none_or(fits)
    }

    /// Whether a proposal was made in this round.
    pub(crate) fn was_asked_in(&self, round: Round) -> bool {
        self.proposal.as_ref().is_some_and(|it| it.claim.round() == round)
    }

    /// Proposes whatever the trustees should sign next. `checkpoints` are those before the term's last round.
    pub(crate) fn end_term(
        &mut self,
        end: &TermEnd,
        checkpoints: impl DoubleEndedIterator<Item = CheckpointId> + Clone,
    ) {
        let has_had_time = |it: &mut Proposal| {
            (end.round - end.early_since_proposal).since(it.claim.round()) >= SIGNING_ROUNDS
        };
        let lapsed = self.proposal.take_if(has_had_time);
        let is_free = self.proposal.is_none() && self.sitting.iter().all(|it| it.since < end.round);
        let Some(newest) = checkpoints.clone().next_back().filter(|_| is_free) else {
            return;
        };
        let list = || hash_of(&Vec::from_iter(checkpoints.clone()));
        let is_news = newest.round > self.newest.0
            && (newest.position > self.newest.1 || end.round.since(newest.round) >= QUIET_ROUNDS);
        let has_lapsed = lapsed.is_some();
        let is_worn = |it: &Arc<Trustees>| end.wears_out(it, &self.resignations);
        let claim = if has_lapsed || self.sitting.as_ref().is_none_or(is_worn) {
            let previous = self.sitting.as_ref().map(|it| it.mark().hash).unwrap_or_default();
            Claim::Successors(Arc::new(Trustees { previous, checkpoints: list(), ..end.draw() }))
        } else if is_news {
            Claim::Checkpoints(end.round, list())
        } else {
            return;
        };
        self.newest = (newest.round, newest.position);
        match self.sitting.is_none()
            || lapsed.is_some_and(|it| matches!(it.claim, Claim::Successors(_)))
        {
            true => self.enact(claim, None),
            false => self.proposal = Some(Proposal { claim, votes: Vec::new(), checked: 0 }),
        }
    }

    fn enact(&mut self, claim: Claim, by: Option<Signed>) {
        match claim {
            Claim::Successors(next) => {
                self.resignations
                    .retain(|it| it.from == next.previous && next.members.contains(&it.by));
                (self.sitting, self.seated_by, self.attestation) = (Some(next), by, None);
            }
            claim => self.attestation = by.map(|by| (claim, by)),
        }
    }

    /// A member's place among the trustees, if it has yet to sign what they are asked to.
    fn owing_place(&self, member: &Member) -> Option<u16> {
        let (sitting, proposal) = (self.sitting.as_ref()?, self.proposal.as_ref()?);
        let own = trustee(member)?;
        let place = sitting.members.iter().position(|it| *it == own)? as u16;
        proposal.votes.iter().all(|it| it.0 != place).then_some(place)
    }

    /// The signature that a member should publish, if its turn has come by `head`.
    pub fn endorsement(
        &self,
        (world, scheme): (&Hash, Scheme),
        (member, secret): (&Member, &VoteSecret),
        head: Round,
    ) -> Option<Change> {
        let turn = usize::from(self.owing_place(member)?) / SIGNERS_PER_ROUND;
        let (sitting, Proposal { claim, .. }) = (self.sitting.as_ref()?, self.proposal.as_ref()?);
        let sign = || scheme.sign(secret, &claim.message(world, &sitting.mark().hash));
        (head >= claim.round() + turn as u64)
            .then(|| Change::Endorse(Box::new((claim.round(), sign()))))
    }

    /// What a voter publishes with its leave, so that the rest can hand over without it.
    pub fn resignation(
        &self,
        (world, scheme): (&Hash, Scheme),
        secret: &VoteSecret,
    ) -> Option<Change> {
        let from = self.sitting.as_ref().filter(|it| it.takes_resignations())?.mark().hash;
        Some(Change::Resign(Box::new((from, scheme.sign(secret, &resignation(world, &from))))))
    }

    /// Takes a member's signature of what `round` has proposed. Returns whether it owed one.
    pub(crate) fn on_endorsement(
        &mut self,
        rules: (&Hash, Scheme),
        author: &Member,
        (round, signature): (Round, VoteSignature),
    ) -> bool {
        if let Some(place) = self.owing_place(author)
            && let Some(proposal) = self.proposal.as_mut().filter(|it| it.claim.round() == round)
        {
            proposal.votes.push((place, Some(signature)));
            self.count(rules);
            return true;
        }
        false
    }

    pub(crate) fn on_resignation(
        &mut self,
        rules @ (world, scheme): (&Hash, Scheme),
        author: &Member,
        (from, signature): (Hash, VoteSignature),
    ) -> Result<(), FalseKey> {
        let Some((sitting, by)) = self.sitting.as_ref().zip(trustee(author)) else { return Ok(()) };
        let counts = |it: &Trustees| {
            it.takes_resignations()
                && it.members.contains(&by)
                && [it.previous, it.mark().hash].contains(&from)
        };
        let is_next = |it: &Proposal| matches!(&it.claim, Claim::Successors(next) if counts(next));
        if (counts(sitting) || self.proposal.as_ref().is_some_and(is_next))
            && self.resignations.iter().all(|it| (&it.by, it.from) != (&by, from))
        {
            let message = &resignation(world, &from);
            let signer = Cosigners { message, keys: vec![&by.key], times: 1 };
            scheme.verify(&signature, &[signer]).then_some(()).ok_or(FalseKey)?;
            self.resignations.push(Resignation { by, from, signature });
            self.count(rules);
        }
        Ok(())
    }

    /// Enacts the proposal if most have signed it. Their signatures are checked only then, and as one sum.
    fn count(&mut self, (world, scheme): (&Hash, Scheme)) {
        let Some((sitting, proposal)) = self.sitting.as_ref().zip(self.proposal.as_mut()) else {
            return;
        };
        if !sitting.is_majority(proposal.votes.len(), self.resignations.len()) {
            return;
        }
        let name = sitting.mark().hash;
        let unchecked = &mut proposal.votes[proposal.checked..];
        strike_false(scheme, (sitting, &proposal.claim.message(world, &name)), unchecked);
        proposal.checked = proposal.votes.len();
        let votes =
            proposal.votes.iter().filter_map(|&(place, signature)| Some((place, signature?)));
        let (signers, mut parts): (Vec<_>, Vec<_>) = votes.unzip();
        let mut resigned = [Vec::new(), Vec::new()];
        let silent = (0..).zip(&sitting.members).filter(|(place, _)| !signers.contains(place));
        for (place, member) in silent.filter(|_| sitting.takes_resignations()) {
            let counts = |it: &&Resignation| [name, sitting.previous].contains(&it.from);
            if let Some(word) = self.resignations.iter().filter(counts).find(|it| it.by == *member)
            {
                resigned[usize::from(word.from != name)].push(place);
                parts.push(word.signature);
            }
        }
        if sitting.is_majority(signers.len(), parts.len() - signers.len())
            && let Some(signature) = scheme.sum(parts.into_iter())
            && let Some(Proposal { claim, .. }) = self.proposal.take()
        {
            self.enact(claim, Some(Signed { signers, resigned, signature }));
        }
    }
}

/// Strikes out signatures, by halves, until the sum of the rest holds.
pub(crate) fn strike_false(
    scheme: Scheme,
    subject @ (trustees, message): (&Trustees, &[u8]),
    votes: &mut [(u16, Option<VoteSignature>)],
) {
    let keys = votes.iter().map(|it| &trustees.members[usize::from(it.0)].key).collect();
    let sum = scheme.sum(votes.iter().filter_map(|it| it.1));
    match votes {
        [] => {}
        _ if sum.is_some_and(|it| scheme.verify(&it, &[Cosigners { message, keys, times: 1 }])) => {
        }
        [(_, signature)] => *signature = None,
        _ => {
            let half = votes.len().div_ceil(2);
            votes.chunks_mut(half).for_each(|half| strike_false(scheme, subject, half));
        }
    }
}
