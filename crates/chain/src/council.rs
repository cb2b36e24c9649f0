//! The council: the committee whose votes seal a round, and the check of what it has signed.

use std::cmp::Reverse;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::change::Slot;
use crate::hub_lot::HubLot;
use crate::params::{self, MAX_SEATS, SHIFTS};
use crate::roster::{Member, Roster};
use crate::signed_last::KeySums;
use crate::sum::{Anchor, Signer, Signers, Statement, Sum};
use crate::types::bls::Cosigners;
use crate::types::codec::prefix;
use crate::types::{
    Addend, Hash, LedgerVersion, Malformed, OwnVotes, PeerId, Round, Scheme, VoteKey, VoteSecret,
};
use crate::vote::{Memory, Step, Thresholds, Turnout};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Council {
    /// The lot that ranked its members.
    pub seed: Hash,
    /// Its members, in the order of their keys. A place in this list is a *seat*.
    slots: Vec<Slot>,
    liars: usize,
    rollbacks: u8,
    /// Every seat, in the order in which they serve: first the hubs, and then one crew after another.
    hubs: Vec<u16>,
    /// How many of them are hubs, in all [shifts](Self::shifts).
    hub_count: usize,
    /// Whose hubs this copy of the council names.
    #[serde(skip)]
    shift: usize,
    /// The first shift's copy has the second's, if there is one.
    #[serde(skip)]
    second_shift: Option<Arc<Council>>,
    #[serde(skip)]
    members: Vec<(PeerId, VoteKey)>,
    /// The keys of the hubs, in order.
    #[serde(skip)]
    hub_ids: Vec<PeerId>,
    /// The same for the other shift.
    #[serde(skip)]
    off_duty: Vec<PeerId>,
    /// The members from which the trees grow, in the order of their keys.
    feeders: Vec<PeerId>,
}

/// A member's place in a lot. The lowest come first.
pub fn rank(seed: &Hash, member: PeerId) -> u128 {
    u128::from_le_bytes(prefix(blake3::keyed_hash(seed, &member.0).as_bytes()))
}

impl Council {
    /// A council of these members, who must all have vote keys.
    pub fn new(roster: &Roster, seed: Hash, slots: Vec<Slot>, liars: usize, rollbacks: u8) -> Self {
        let lot = (seed, &HubLot::default(), LedgerVersion::NEWEST);
        Self::ordered(roster, lot, slots, liars, rollbacks)
    }

    /// The same, with a lot of its own for the hubs.
    pub(crate) fn ordered(
        roster: &Roster,
        (seed, hub_lot, version): (Hash, &HubLot, LedgerVersion),
        mut slots: Vec<Slot>,
        liars: usize,
        rollbacks: u8,
    ) -> Self {
        slots.sort_by_key(|&slot| roster.member(slot).map(|member| member.contact.id));
        let liars = liars.min(slots.len().saturating_sub(1));
        // The lot picks the hubs from the strongest lines that can be dialled.
        let member = |seat: u16| roster.member(slots[usize::from(seat)]).expect("it is a member");
        let mut hubs = Vec::from_iter(0..slots.len() as u16);
        hubs.sort_by_cached_key(|&seat| {
            let Member { contact, line, .. } = *member(seat);
            let seed = hub_lot.seed_for(contact.id).unwrap_or(&seed);
            (Reverse(contact.can_be_dialled().then_some(line)), rank(seed, contact.id))
        });
        let dialled = hubs.partition_point(|&seat| member(seat).contact.can_be_dialled());
        let relays = hubs[..dialled].iter().map(|&it| member(it));
        let relays = relays.filter(|it| it.contact.relay.is_some()).map(Member::is_strong);
        let mut crew_size = params::crew(slots.len(), dialled, relays.min() == Some(true));
        let strong = hubs.partition_point(|&seat| member(seat).is_strong());
        if hub_lot.has_begun() && slots.len() > params::ALL_COLLECT {
            crew_size = params::hubs_beside_feeders(crew_size, strong, roster.listed());
        }
        let hub_count = crew_size * params::shifts(version, slots.len(), strong, roster.listed());

        let mut council =
            Self { seed, slots, liars, rollbacks, hubs, hub_count, ..Self::default() };
        council.index(roster).expect("a council has members, who have vote keys");
        council.feeders = council.choose_feeders(roster, params::feeders(version, crew_size));
        council.index_shifts();
        council
    }

    /// The strong members with the lowest lots, other than hubs. Few of those change from one council to
    /// the next, so the trees outlast councils. There are none unless all the hubs are strong too.
    fn choose_feeders(&self, roster: &Roster, count: usize) -> Vec<PeerId> {
        let is_strong = |&seat: &u16| {
            roster.member(self.slots[usize::from(seat)]).is_some_and(Member::is_strong)
        };
        if !self.is_large() || !self.hubs().iter().all(is_strong) {
            return Vec::new();
        }
        let members = roster.members().map(|(_, it)| it);
        let fit =
            members.filter(|it| it.is_strong() && it.until.is_none() && it.suspected.is_none());
        let mut lots = Vec::from_iter(
            fit.map(|it| (it.lot(), it.contact.id))
                .filter(|&(_, id)| !self.is_hub(id) && !self.is_off_duty(id)),
        );
        lots.sort_unstable();
        let mut feeders = Vec::from_iter(lots.into_iter().take(count).map(|(_, id)| id));
        feeders.sort_unstable();
        feeders
    }

    /// Works out the fields that are not stored.
    pub fn index(&mut self, roster: &Roster) -> Result<(), Malformed> {
        let member = |&slot: &Slot| {
            let member = roster.member(slot)?;
            Some((member.contact.id, member.vote_key.clone()?))
        };
        self.members = self.slots.iter().map(member).collect::<Option<_>>().ok_or(Malformed)?;
        let is_sorted = self.members.is_sorted_by(|a, b| a.0 < b.0);
        let has_hubs = self.hubs.len() == self.len()
            && (1..=self.len()).contains(&self.hub_count)
            && (1..=SHIFTS).any(|shifts| shifts * self.crew_size() == self.hub_count)
            && self.hubs.iter().all(|&seat| usize::from(seat) < self.len());
        let most_feeders = params::feeders(LedgerVersion::NEWEST, self.crew_size().min(MAX_SEATS));
        let has_feeders = self.feeders.len() <= most_feeders && self.feeders.is_sorted();
        if !is_sorted
            || !has_hubs
            || !has_feeders
            || self.len() > MAX_SEATS
            || self.liars >= self.len()
        {
            return Err(Malformed);
        }
        self.index_shifts();
        Ok(())
    }

    fn index_shifts(&mut self) {
        self.second_shift = None;
        self.second_shift = (self.shift == 0 && self.hub_count > self.crew_size()).then(|| {
            let mut second = Self { shift: 1, ..self.clone() };
            second.index_shifts();
            Arc::new(second)
        });
        let ids = |shift| {
            let seats = self.hubs[..self.hub_count].chunks(self.crew_size()).nth(shift);
            let mut ids = Vec::from_iter(seats.into_iter().flatten().map(|&seat| self.id(seat)));
            ids.sort_unstable();
            ids
        };
        [self.hub_ids, self.off_duty] = [self.shift, 1 - self.shift].map(ids);
    }

    /// The copies of this council whose hubs take the rounds in turn, beginning with itself. They differ in nothing else.
    pub fn shifts(&self) -> impl Iterator<Item = &Self> + Clone {
        std::iter::once(self).chain(self.second_shift.as_deref())
    }

    /// Whether it has more than one.
    pub fn has_shifts(&self) -> bool {
        !self.off_duty.is_empty()
    }

    /// Which of those it is.
    pub fn shift(&self) -> usize {
        self.shift
    }

    /// How many seats a shift of hubs has, and each other crew.
    fn crew_size(&self) -> usize {
        self.hub_count.min(params::hubs(self.len()))
    }

    #[expect(clippy::len_without_is_empty, reason = "a council always has a seat")]
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds { seats: self.len(), liars: self.liars, rollbacks: self.rollbacks.into() }
    }

    /// Whether each takes the other's certificates for its own.
    pub fn checks_like(&self, other: &Self) -> bool {
        self.thresholds() == other.thresholds() && self.members == other.members
    }

    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    /// Whether it is too large for every seat to add up the votes itself. Hubs then do that.
    pub fn is_large(&self) -> bool {
        self.len() > params::ALL_COLLECT
    }

    /// The seats that add up the others' votes. In a small council that is every seat, or all that can be dialled.
    pub fn hubs(&self) -> &[u16] {
        &self.hubs[self.shift * self.crew_size()..][..self.crew_size()]
    }

    /// Whether there are fewer than three hubs, because no more seats can be dialled.
    pub fn has_few_hubs(&self) -> bool {
        self.hub_count < self.len().min(3)
    }

    /// The crews that can add up votes, in turn. The first is the hubs, and the other shift is none of them.
    pub fn crews(&self) -> impl ExactSizeIterator<Item = &[u16]> {
        let others = self.hubs[self.hub_count - self.crew_size()..].chunks_exact(self.crew_size());
        others.enumerate().map(|(place, crew)| if place == 0 { self.hubs() } else { crew })
    }

    pub fn feeders(&self) -> impl ExactSizeIterator<Item = PeerId> {
        self.feeders.iter().copied()
    }

    pub fn is_feeder(&self, member: PeerId) -> bool {
        self.feeders.binary_search(&member).is_ok()
    }

    /// The seats with which a seat swaps sums: its crew, if it is in one.
    pub fn crew_of(&self, seat: u16) -> &[u16] {
        self.crews().find(|it| it.contains(&seat)).unwrap_or_default()
    }

    pub fn hub_ids(&self) -> impl ExactSizeIterator<Item = PeerId> + Clone {
        self.hub_ids.iter().copied()
    }

    /// Whether its hubs admit parcels and draft sets, and trees carry the parcels. That takes strong lines.
    /// Otherwise publishers gossip their parcels, and each seat prevotes those that it has.
    pub fn has_ingress(&self) -> bool {
        !self.feeders.is_empty()
    }

    pub fn is_hub(&self, member: PeerId) -> bool {
        self.hub_ids.binary_search(&member).is_ok()
    }

    /// Whether a member is a hub of the other shift.
    pub fn is_off_duty(&self, member: PeerId) -> bool {
        self.off_duty.binary_search(&member).is_ok()
    }

    pub fn seat_of(&self, member: PeerId) -> Option<u16> {
        self.members.binary_search_by_key(&member, |&(id, _)| id).ok().map(|seat| seat as u16)
    }

    pub fn id(&self, seat: u16) -> PeerId {
        self.members[usize::from(seat)].0
    }

    pub fn key(&self, seat: u16) -> &VoteKey {
        &self.members[usize::from(seat)].1
    }

    /// Counts some signers. A seat counts once, with the best memory that it signed.
    pub fn turnout<'a>(&self, signers: impl Iterator<Item = &'a Signer>) -> Turnout {
        let mut best = vec![None; self.len()];
        for signer in signers {
            let known = &mut best[usize::from(signer.seat)];
            *known = Some(known.map_or(signer.memory, |it: Memory| it.min(signer.memory)));
        }
        best.into_iter().flatten().collect()
    }

    /// Whether a proof has doubtful or blank votes, which may be of seats that sealed its round before.
    pub fn may_have_forgotten(&self, proof: &Sum) -> bool {
        let signers = || proof.signers.unpack(self.len()).unwrap_or_default();
        !self.is_large() && signers().iter().any(|it| it.memory > Memory::Restarted)
    }
}

/// A run of [`WINDOW`](params::WINDOW) rounds with one council.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Term {
    /// The history when the council was fixed, a whole term before this one begins.
    pub anchor: Anchor,
    pub council: Arc<Council>,
    /// The version of the ledger in its rounds. A ledger works this out, and does not store it.
    #[serde(skip)]
    pub version: LedgerVersion,
    /// The same term with its council's second shift.
    #[serde(skip)]
    second_shift: Option<Box<Term>>,
}

impl Term {
    pub fn new(anchor: Anchor, council: Arc<Council>, version: LedgerVersion) -> Self {
        let second = council.second_shift.clone().map(|it| Self::new(anchor, it, version).into());
        Self { anchor, council, version, second_shift: second }
    }

    /// This term, with the hubs whose turn it is in a round.
    pub(crate) fn at(&self, round: Round) -> &Self {
        self.second_shift.as_deref().filter(|_| params::shift_of(round) == 1).unwrap_or(self)
    }

    /// Whether a fast proof can seal its rounds.
    pub fn has_fast_proofs(&self) -> bool {
        self.version >= LedgerVersion::V3
            && self.council.is_large()
            && self.council.thresholds().fast_quorum() <= self.council.len()
    }
}

/// What a sum shows about a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A quorum signed it.
    Certificate,
    /// A quorum signed it in another history, so the council has broken its word.
    OtherHistory,
    False,
}

/// Signs and checks one world's votes, and counts the processor time that this takes.
#[derive(Clone)]
pub struct Notary {
    world: Hash,
    pub scheme: Scheme,
    /// An estimate, from the measurements in [`params`].
    pub spent_us: u64,
    /// For certificates, and for fast proofs, which have many more signers.
    key_sums: [KeySums; 2],
    own_votes: Option<Box<OwnVotes>>,
    /// The latest sums that were found to be signed as they say, each by which council.
    checked: Vec<(Arc<Council>, Arc<Sum>)>,
}

/// So many sums share a pairing at most. More would save little, and make a starved peer's turn too long.
pub const CHECKED_TOGETHER: usize = 12;

/// What a sum says was signed, and the sums of the keys in its large groups.
struct Claim {
    messages: [Vec<u8>; Memory::ALL.len()],
    summed: Vec<(Signer, VoteKey)>,
    additions: usize,
}

impl Claim {
    fn groups<'a>(&'a self, council: &'a Council, signers: &[Signer]) -> Vec<Cosigners<'a>> {
        Vec::from_iter(signers.chunk_by(Signer::is_like).map(|group| Cosigners {
            message: &self.messages[group[0].memory as usize],
            keys: match self.summed.iter().find(|it| it.0.is_like(&group[0])) {
                Some((_, key)) => vec![key],
                None => group.iter().map(|signer| council.key(signer.seat)).collect(),
            },
            times: group[0].times,
        }))
    }

    /// How many keys are added in all, to check those groups.
    fn additions(&self, groups: &[Cosigners]) -> usize {
        self.additions + groups.iter().map(|it| it.keys.len()).sum::<usize>()
    }
}

/// How many messages these have signed.
fn messages(signers: &[Signer]) -> u64 {
    signers.chunk_by(|a, b| a.memory == b.memory).count() as u64
}

impl Notary {
    pub fn new(world: Hash, scheme: Scheme) -> Self {
        let (spent_us, key_sums, own_votes, checked) = Default::default();
        Self { world, scheme, spent_us, key_sums, own_votes, checked }
    }

    /// One seat's vote.
    pub fn sign(&mut self, secret: &VoteSecret, statement: Statement, signer: Signer) -> Sum {
        self.spent_us += params::SIGN_US;
        let message = statement.message(&self.world, signer.memory);
        let signature = self.scheme.vote(secret, message, &mut self.own_votes);
        let signers = Signers::pack([signer].into_iter()).expect("one signer fits");
        Sum { statement, signers, signature }
    }

    /// The sum of some sums for one statement, unless one is malformed or the whole is too long.
    pub fn add<'a>(
        &mut self,
        parts: impl Iterator<Item = (&'a Sum, &'a [Signer])> + Clone,
    ) -> Option<Sum> {
        let addends = Vec::from_iter(parts.clone().map(|_| Addend::default()));
        self.add_again(parts.zip(&addends).map(|((sum, signers), it)| (sum, signers, it)))
    }

    /// The same for sums that may be added several times, and so each keep an addend.
    pub fn add_again<'a, 'b>(
        &mut self,
        parts: impl Iterator<Item = (&'a Sum, &'a [Signer], &'b Addend)> + Clone,
    ) -> Option<Sum> {
        let time = |it: &Addend| if it.is_known() { params::ADD_AGAIN_US } else { params::ADD_US };
        self.spent_us += parts.clone().map(|it| time(it.2)).sum::<u64>();
        Some(Sum {
            statement: parts.clone().next()?.0.statement,
            signers: Signers::pack(parts.clone().flat_map(|it| it.1).copied())?,
            signature: self.scheme.sum_again(parts.map(|it| (it.0.signature, it.2)))?,
        })
    }

    /// Whether the signers that a sum lists did sign it.
    pub fn is_authentic(&mut self, council: &Council, sum: &Sum) -> bool {
        sum.signers.unpack(council.len()).is_ok_and(|signers| self.verify(council, sum, &signers))
    }

    fn verify(&mut self, council: &Council, sum: &Sum, signers: &[Signer]) -> bool {
        let claim = self.claim(council, sum, signers);
        let groups = claim.groups(council, signers);
        let is_fast = signers.first().is_some_and(|it| it.memory < Memory::Sure);
        self.spent_us += params::check_us(claim.additions(&groups))
            + params::FURTHER_MESSAGE_US * messages(signers).saturating_sub(1) * u64::from(is_fast);
        self.scheme.verify_with(&sum.signature, &groups, self.own_votes.as_deref())
    }

    fn claim(&mut self, council: &Council, sum: &Sum, signers: &[Signer]) -> Claim {
        let messages = Memory::ALL.map(|memory| sum.statement.message(&self.world, memory));
        let known = &mut self.key_sums[usize::from(sum.statement.step == Step::Fast)];
        let (summed, additions) =
            known.sum(self.scheme, signers, (council.len(), |seat| council.key(seat)));
        Claim { messages, summed, additions }
    }

    /// Checks the signatures of several sums in one pairing, ahead of their [judging](Self::judge). This only saves
    /// time: if one is false, each is checked again by itself.
    pub fn check_together<'a>(&mut self, sums: impl Iterator<Item = (&'a Term, &'a Arc<Sum>)>) {
        let unpacked = |(term, sum): (&'a Term, &'a Arc<Sum>)| {
            Some((&term.council, sum, sum.signers.unpack(term.council.len()).ok()?))
        };
        let sums = sums.filter(|it| !self.has_checked(it.0, it.1)).filter_map(unpacked);
        let sums = Vec::from_iter(sums.take(CHECKED_TOGETHER));
        if sums.len() < 2 {
            return;
        }
        let claims = Vec::from_iter(sums.iter().map(|it| self.claim(it.0, it.1, &it.2)));
        let (mut signed, mut additions) = (Vec::new(), 0);
        for (claim, (council, sum, signers)) in claims.iter().zip(&sums) {
            let groups = claim.groups(council, signers);
            additions += claim.additions(&groups);
            self.spent_us += params::TOGETHER_US.0 + params::TOGETHER_US.1 * messages(signers);
            signed.push((sum.signature, groups));
        }
        self.spent_us += params::check_together_us(additions);
        if self.scheme.verify_all(&signed) {
            self.checked.extend(sums.iter().map(|it| (it.0.clone(), it.1.clone())));
            self.checked.drain(..self.checked.len().saturating_sub(2 * CHECKED_TOGETHER));
        }
    }

    fn has_checked(&self, term: &Term, sum: &Sum) -> bool {
        self.checked.iter().any(|it| Arc::ptr_eq(&it.0, &term.council) && *it.1 == *sum)
    }

    /// Whether a sum is a certificate of a term's council.
    pub fn judge(&mut self, term: &Term, sum: &Sum) -> Verdict {
        let council = &term.council;
        let (statement, anchor) = (sum.statement, sum.statement.anchor);
        let is_signed = sum.signers.unpack(council.len()).is_ok_and(|signers| {
            (statement.step != Step::Fast || term.has_fast_proofs())
                && statement
                    .step
                    .is_certified(council.thresholds(), council.turnout(signers.iter()))
                && (self.has_checked(term, sum) || self.verify(council, sum, &signers))
        });
        let counts = is_signed && statement.is_sound() && anchor.recovered == term.anchor.recovered;
        match (counts, anchor == term.anchor) {
            (true, true) => Verdict::Certificate,
            (true, false) => Verdict::OtherHistory,
            (false, _) => Verdict::False,
        }
    }
}

/// The members that signed both of two conflicting certificates, if those are for the same step of
/// the same attempt. Each lied, or forgot its first vote.
pub fn equivocators(council: &Council, [a, b]: [&Sum; 2]) -> Vec<PeerId> {
    let seats = |sum: &Sum| {
        let signers = sum.signers.unpack(council.len()).unwrap_or_default();
        std::collections::BTreeSet::from_iter(signers.into_iter().map(|signer| signer.seat))
    };
    let same_step =
        (a.statement.attempt, a.statement.step) == (b.statement.attempt, b.statement.step);
    seats(a).intersection(&seats(b)).filter(|_| same_step).map(|&seat| council.id(seat)).collect()
}
