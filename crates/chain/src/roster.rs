//! Who is in the world, and who keeps a link to whom.
//!
//! Joins, leaves and evictions are sealed like events, so every peer holds the same roster. A change
//! takes effect at least [`WINDOW`] rounds after the round that sealed it. One roster therefore
//! knows the members of every round that can be open, but for those that [return](Change::Return).
//! They publish from the next round on, in a slot that was free. So a later roster only adds to what an earlier
//! one says of an open round, and a peer that lacks a return drops those parcels until it has it.
//!
//! Members sit on `RINGS` rings, each in the order of a salted hash. A member's *neighbours* on
//! the rings watch it. If enough accuse it of silence, and it does not answer, it is evicted. A new
//! application is an answer at any stage, and one that a peer can give before it has caught up.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::change::{Application, Change, Line, Slot};
use crate::gate::Gate;
use crate::params::{FULL_MESH, NEIGHBOURS, WINDOW};
use crate::types::codec::{pack, prefix};
use crate::types::{
    Certificate, Contact, Hash, Malformed, PeerId, Round, Scheme, Validity, VoteKey,
};

/// Each ring gives a member two neighbours.
const RINGS: usize = NEIGHBOURS / 2;
/// One ring gets a new salt this often, so that no unlucky set of neighbours lasts.
const RING_RENEWAL_ROUNDS: u64 = 640;
/// How long an accusation counts.
pub const ACCUSATION_ROUNDS: u64 = 300;
/// Bounds the roster's memory.
const MAX_MEMBERS: usize = 1 << 20;
/// How many former members a small world remembers.
const MAX_FORMER: usize = 8;
/// Half of the hellos that make a crowd, so that seats can still fetch every version of these.
const SLOTS_PER_TURN: usize = 64;
const NEVER: Round = Round(u64::MAX);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub contact: Contact,
    /// None if it never sits on the council. A member keeps one key until it leaves.
    pub vote_key: Option<VoteKey>,
    /// What it says of its line. A false word here costs the world only time.
    pub line: Line,
    /// It has said that it can vote, since it last joined.
    is_ready: bool,
    /// The first round in which it publishes.
    pub since: Round,
    /// The first round in which it neither publishes nor sits.
    pub until: Option<Round>,
    /// It has an `until` only because it was silent.
    pub is_evicted: bool,
    /// The rounds between its last eviction and its return, if it applied again while still listed.
    pub away: Range<Round>,
    /// The stream last said that it had joined.
    is_announced: bool,
    /// When its certificate holds, if the world has such.
    pub validity: Option<Validity>,
    /// Decides its places on the rings.
    lot: [u8; 8],
    /// Whose share it takes, if it joined as a follower and with no certificate.
    sponsor: Option<Sponsor>,
    accusers: Charges,
    /// Since when enough have accused it. It has some time from then in which to publish anything.
    pub suspected: Option<Round>,
}

/// Whose share a follower takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Sponsor {
    Follower,
    /// The start of its key, so that it gains nothing by leaving and joining again.
    Voter([u8; 8]),
}

/// An application's signer does not have the secret of its vote key.
#[derive(Debug)]
pub struct FalseKey;

/// Which of a member's neighbours have spoken against it, and when.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Charges(Vec<(Slot, Round)>);

/// The round in which a dismissal that `round` sealed takes effect: the first of the first term
/// whose council is fixed after it.
pub fn dismissed_from(round: Round) -> Round {
    Round(round.0.next_multiple_of(WINDOW)) + WINDOW + 1
}

impl Member {
    fn new(contact: Contact, vote_key: Option<VoteKey>, since: Round, lot: [u8; 8]) -> Self {
        let accusers = Charges::default();
        Self {
            contact,
            vote_key,
            line: Line::Weak,
            is_ready: false,
            since,
            until: None,
            is_evicted: false,
            away: Round(0)..Round(0),
            is_announced: false,
            validity: None,
            lot,
            sponsor: None,
            accusers,
            suspected: None,
        }
    }

    /// Whether it has a vote key, and is not departing.
    pub fn is_voter(&self) -> bool {
        self.until.is_none() && self.vote_key.is_some()
    }

    /// Whether its line is strong, and others can dial it.
    pub fn is_strong(&self) -> bool {
        self.line == Line::Strong && self.contact.can_be_dialled()
    }

    /// A number that is fixed for the member, and that it could not choose.
    pub fn lot(&self) -> u64 {
        u64::from_le_bytes(self.lot)
    }

    /// Whether it is a voter that has shown that it can vote.
    pub fn is_candidate(&self) -> bool {
        self.is_voter() && self.is_ready
    }

    pub fn is_active(&self, round: Round) -> bool {
        self.since <= round
            && self.until.is_none_or(|until| round < until)
            && !self.away.contains(&round)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Ring {
    salt: Hash,
    since: Round,
    until: Round,
    /// Every member, active or not, by its place.
    #[serde(skip)]
    order: Vec<(u32, Slot)>,
}

impl Ring {
    fn place(&self, member: &Member) -> u32 {
        u32::from_le_bytes(prefix(blake3::keyed_hash(&self.salt, &member.lot).as_bytes()))
    }

    fn fill(&mut self, members: &[Option<Arc<Member>>]) {
        let entry = |(member, slot): (&Option<Arc<Member>>, _)| {
            Some((self.place(member.as_ref()?), Slot(slot)))
        };
        self.order = members.iter().zip(0..).filter_map(entry).collect();
        self.order.sort_unstable();
    }

    /// Every slot once, going round from `start`.
    fn walk(&self, start: (u32, Slot)) -> impl DoubleEndedIterator<Item = Slot> {
        let (before, after) = self.order.split_at(self.rank(start));
        after.iter().chain(before).map(|&(_, slot)| slot)
    }

    /// How many entries come before this one. Places are uniform, so two guesses come close, and
    /// touch far less memory than a binary search.
    fn rank(&self, entry: (u32, Slot)) -> usize {
        let order = &self.order;
        let share = |place: u32| ((u64::from(place) * order.len() as u64) >> 32) as usize;
        let first = share(entry.0);
        let Some(&(found, _)) = order.get(first) else { return 0 };
        let mut rank = (2 * first).saturating_sub(share(found)).min(order.len());
        rank -= order[..rank].iter().rev().take_while(|&&other| other >= entry).count();
        rank + order[rank..].iter().take_while(|&&other| other < entry).count()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    members: Vec<Option<Arc<Member>>>,
    rings: Vec<Ring>,
    /// The last to have gone from a small world, newest first. One of them may be all that is left.
    former: Vec<Contact>,
    #[serde(skip)]
    slots: BTreeMap<PeerId, Slot>,
    /// The members with an `until`, by when.
    #[serde(skip)]
    departing: Vec<(Round, Slot)>,
    #[serde(skip)]
    sponsored: BTreeMap<Sponsor, Vec<Slot>>,
}

impl Roster {
    pub fn founded(founders: &[(Contact, VoteKey)], seed: &Hash) -> Self {
        let member = |(contact, key): &(Contact, VoteKey)| {
            let member = Member::new(*contact, Some(key.clone()), Round(0), lot(seed, contact.id));
            Member { is_ready: true, ..member }
        };
        let ring = |index: usize| Ring {
            salt: blake3::keyed_hash(seed, &[index as u8]).into(),
            since: Round(0),
            until: NEVER,
            order: Vec::new(),
        };
        let mut roster = Self {
            members: founders.iter().map(|founder| Some(Arc::new(member(founder)))).collect(),
            rings: (0..RINGS).map(ring).collect(),
            former: Vec::new(),
            slots: BTreeMap::new(),
            departing: Vec::new(),
            sponsored: BTreeMap::new(),
        };
        roster.index().expect("founders are distinct, and there is one");
        roster
    }

    /// Works out the fields that are not stored.
    pub fn index(&mut self) -> Result<(), Malformed> {
        if self.members.len() > MAX_MEMBERS || !(RINGS..=RINGS + 1).contains(&self.rings.len()) {
            return Err(Malformed);
        }
        let members = || self.members.iter().zip(0..).filter_map(|(m, s)| Some((m.as_ref()?, s)));
        self.slots = members().map(|(member, slot)| (member.contact.id, Slot(slot))).collect();
        self.departing = members().filter_map(|(m, slot)| Some((m.until?, Slot(slot)))).collect();
        self.departing.sort_unstable();
        self.sponsored.clear();
        for (sponsor, slot) in members().filter_map(|(it, slot)| Some((it.sponsor?, Slot(slot)))) {
            self.sponsored.entry(sponsor).or_default().push(slot);
        }
        for ring in &mut self.rings {
            ring.fill(&self.members);
        }
        let is_sound = self.slots.len() == members().count() && self.candidates().next().is_some();
        is_sound.then_some(()).ok_or(Malformed)
    }

    pub fn member(&self, slot: Slot) -> Option<&Member> {
        self.members.get(slot.0 as usize)?.as_deref()
    }

    /// Whether a follower's hello for this round is kept although there is a crowd of them. Few slots have
    /// their turn at once, whoever holds them. Rosters of nearly the same size give the same turns.
    pub fn has_turn(&self, slot: Slot, round: Round) -> bool {
        let period = self.members.len().div_ceil(SLOTS_PER_TURN).next_power_of_two() as u64;
        u64::from(slot.0) % period == round.0 % period
    }

    pub fn has_vote_key(&self, slot: Slot) -> bool {
        self.member(slot).is_some_and(|member| member.vote_key.is_some())
    }

    /// Everyone, by slot.
    pub fn members(&self) -> impl Iterator<Item = (Slot, &Member)> {
        (0..).zip(&self.members).filter_map(|(slot, member)| Some((Slot(slot), member.as_deref()?)))
    }

    /// Everyone whose key is at least this, by key.
    pub fn members_from(&self, id: PeerId) -> impl Iterator<Item = &Member> {
        self.slots.range(id..).filter_map(|(_, &slot)| self.member(slot))
    }

    pub fn find(&self, id: PeerId) -> Option<(Slot, &Member)> {
        let slot = *self.slots.get(&id)?;
        Some((slot, self.member(slot)?))
    }

    pub fn former(&self) -> &[Contact] {
        &self.former
    }

    /// The few whose old folders an owner may recover from: in a small world, the members and the former ones. In a
    /// large one, the voters if those are up to nine.
    pub fn possible_recoverers(&self) -> Vec<Contact> {
        let (is_small, has_few_voters) =
            (self.staying() <= FULL_MESH, self.candidates().nth(9).is_none());
        let members = (is_small || has_few_voters).then(|| self.members()).into_iter().flatten();
        let members = members.filter(|(_, it)| is_small || it.is_candidate());
        self.former.iter().copied().chain(members.map(|(_, it)| it.contact)).collect()
    }

    /// Where a member or a former member was last said to be.
    pub fn address(&self, id: PeerId) -> Option<Contact> {
        let former = || self.former.iter().copied().find(|contact| contact.id == id);
        self.find(id).map(|(_, member)| member.contact).or_else(former)
    }

    /// The member that holds `slot` in `round`.
    pub fn active(&self, slot: Slot, round: Round) -> Option<&Member> {
        self.member(slot).filter(|member| member.is_active(round))
    }

    /// The members that have vote keys and are not departing. The world's share of liars is of these.
    pub fn voters(&self) -> impl Iterator<Item = (Slot, &Member)> {
        self.members().filter(|(_, member)| member.is_voter())
    }

    /// The voters that a council is drawn from.
    pub fn candidates(&self) -> impl Iterator<Item = (Slot, &Member)> {
        self.members().filter(|(_, member)| member.is_candidate())
    }

    /// How many members there will be once every sealed change has taken effect.
    pub fn staying(&self) -> usize {
        self.slots.len() - self.departing.len()
    }

    /// How many it lists. Those that are departing still vote, so gossip must reach them too.
    pub fn listed(&self) -> usize {
        self.slots.len()
    }

    /// Whether any dismissal has yet to take effect.
    pub fn has_departing(&self) -> bool {
        !self.departing.is_empty()
    }

    /// The first round without any of the departing members that could vote and were not evicted.
    pub fn leavers_gone_from(&self) -> Option<Round> {
        let left = |slot| self.member(slot).is_some_and(|it| it.is_ready && !it.is_evicted);
        self.departing.iter().rfind(|&&(_, slot)| left(slot)).map(|&(until, _)| until)
    }

    /// The neighbours of `slot` in a round. One that is no member has only those of a full mesh.
    pub fn neighbours(&self, slot: Option<Slot>, round: Round) -> Vec<Slot> {
        self.nearest(slot, round, self.staying() <= FULL_MESH, |_| true)
    }

    /// The neighbours that a voter would have if there were no followers.
    pub fn fellow_voters(&self, slot: Slot, round: Round) -> Vec<Slot> {
        self.nearest(Some(slot), round, self.has_few_voters(), |it| it.vote_key.is_some())
    }

    /// Whether every voter can keep a link to every other.
    pub fn has_few_voters(&self) -> bool {
        self.voters().nth(FULL_MESH).is_none()
    }

    fn nearest(
        &self,
        slot: Option<Slot>,
        round: Round,
        is_mesh: bool,
        counts: fn(&Member) -> bool,
    ) -> Vec<Slot> {
        let other =
            |&other: &Slot| Some(other) != slot && self.active(other, round).is_some_and(counts);
        if is_mesh {
            return self.slots.values().copied().filter(other).collect();
        }
        let mut found = Vec::with_capacity(NEIGHBOURS);
        let Some((slot, member)) = slot.and_then(|slot| Some((slot, self.member(slot)?))) else {
            return found;
        };
        for ring in self.rings_of(round) {
            let mut walk = ring.walk((ring.place(member), slot));
            for neighbour in [walk.find(other), walk.rfind(other)].into_iter().flatten() {
                if !found.contains(&neighbour) {
                    found.push(neighbour);
                }
            }
        }
        found
    }

    /// An endless random sample of a round's members, with repeats. It changes little from one round
    /// to the next.
    pub fn draw(&self, seed: u64, round: Round) -> impl Iterator<Item = Slot> {
        self.draw_among(seed, round, |_| true)
    }

    /// The same, of the members that `count`.
    pub fn draw_among(
        &self,
        seed: u64,
        round: Round,
        counts: fn(&Member) -> bool,
    ) -> impl Iterator<Item = Slot> {
        let mut rng = fastrand::Rng::with_seed(seed);
        self.rings_of(round).cycle().map_while(move |ring| {
            ring.walk((rng.u32(..), Slot(0)))
                .find(|&slot| self.active(slot, round).is_some_and(counts))
        })
    }

    fn rings_of(&self, round: Round) -> impl Iterator<Item = &Ring> + Clone {
        self.rings.iter().filter(move |ring| (ring.since..ring.until).contains(&round))
    }

    /// Whether an application is from a stranger, or from a member that is suspected or being evicted.
    /// A member keeps its vote key, since councils that are fixed count on that.
    pub fn has_use_for(&self, application: &Application) -> bool {
        let key = application.vote_key.as_ref().map(|(key, _)| key);
        self.find(application.contact.id).map_or(self.slots.len() < MAX_MEMBERS, |(_, member)| {
            (member.is_evicted || member.suspected.is_some()) && member.vote_key.as_ref() == key
        })
    }

    /// Applies a change that `author` published in `round`, which ends in `chain`. Returns the slot
    /// that it gave out, if any. A senseless change does nothing.
    pub fn apply(
        &mut self,
        (world, gate, scheme): (&Hash, &mut Gate, Scheme),
        (round, chain): (Round, &Hash),
        author: Slot,
        change: &Change,
    ) -> Result<Option<Slot>, FalseKey> {
        match change {
            Change::Join(application) | Change::Return(application) => {
                let Application { contact, certificate, vote_key, .. } = &**application;
                if self.has_use_for(application)
                    && application.is_valid(world, round)
                    && let Ok(validity) = gate.let_in(contact.id, certificate.as_ref())
                {
                    if let Some(&slot) = self.slots.get(&contact.id) {
                        self.readmit(slot, round, validity);
                        return Ok(None);
                    }
                    application.possesses_its_key(scheme).then_some(()).ok_or(FalseKey)?;
                    let is_free = vote_key.is_none() && validity.is_none();
                    let sponsor = self.as_sponsor(author).filter(|_| is_free);
                    if sponsor.is_some_and(|it| !self.make_room(it, contact.id, (round, chain))) {
                        return Ok(None);
                    }
                    // A joiner must not choose its neighbours. It cannot foresee the owner's signature,
                    // and rejoining does not change it. With no certificate it could try keys, so its
                    // lot is drawn from the round that lets it in.
                    let certified = validity.map(|_| blake3::hash(&pack(certificate)).into());
                    let lot = lot(&certified.unwrap_or(*chain), contact.id);
                    let key = vote_key.as_ref().map(|(key, _)| key.clone());
                    let wait = if matches!(change, Change::Return(_)) { 1 } else { WINDOW };
                    let member = Member::new(*contact, key, round + wait, lot);
                    return Ok(Some(self.admit(Member { validity, sponsor, ..member })));
                }
            }
            Change::Leave | Change::LeaveSoon => self.dismiss(author, round),
            Change::Ready => self
                .member_mut(author)
                .into_iter()
                .for_each(|it| it.is_ready = it.vote_key.is_some()),
            Change::Renew(certificate) => self.certify(gate, author, certificate),
            Change::Revoke(revocation) => {
                let slot = self.slots.get(&revocation.player);
                let is_void = gate.spares_last_voter() && slot.is_some_and(|&it| self.is_last(it));
                if !is_void && gate.revoke(revocation, slot.is_some()) {
                    self.dismiss_barred(gate, round);
                }
            }
            Change::Recovery(_) | Change::Hello(_) | Change::Snapshot(_) | Change::Abdicate(_) => {}
            Change::Trusted | Change::Speaks(_) | Change::Amend(_) => {}
            Change::Tempo(_) | Change::End(_) | Change::Name(_) | Change::Branches(_) => {}
            Change::Endorse(_) | Change::Resign(_) | Change::SignHeads | Change::Today(_) => {}
            Change::Accuse(accused) => self.accuse(author, *accused, round),
            Change::Line(line) => self.set_line(author, *line),
            Change::Move(addr, relay) => {
                if let Some(Member { contact, .. }) = self.member_mut(author) {
                    (contact.addr, contact.relay) = (*addr, *relay);
                }
            }
        }
        Ok(None)
    }

    pub fn set_line(&mut self, slot: Slot, line: Line) {
        self.member_mut(slot).into_iter().for_each(|member| member.line = line);
    }

    /// Gives a member the time of a certificate, if the gate honours that.
    pub fn certify(&mut self, gate: &mut Gate, slot: Slot, certificate: &Certificate) {
        if let Some(member) = self.member_mut(slot)
            && let Ok(validity) = gate.let_in(member.contact.id, Some(certificate))
        {
            member.validity = validity;
        }
    }

    /// Dismisses those whose certificates have expired or been revoked.
    pub fn dismiss_barred(&mut self, gate: &Gate, round: Round) {
        self.dismiss_all(round, |_, member| {
            gate.standing(member.contact.id, member.validity).is_err()
        });
    }

    /// Returns how many of those that went were voters.
    pub fn dismiss_all(&mut self, round: Round, goes: impl Fn(Slot, &Member) -> bool) -> usize {
        let before = self.voters().count();
        let going = self.members().filter(|&(slot, member)| goes(slot, member));
        let going: Vec<Slot> = going.map(|(slot, _)| slot).collect();
        for slot in going {
            self.dismiss(slot, round);
        }
        before - self.voters().count()
    }

    fn member_mut(&mut self, slot: Slot) -> Option<&mut Member> {
        self.members.get_mut(slot.0 as usize)?.as_mut().map(Arc::make_mut)
    }

    fn admit(&mut self, member: Member) -> Slot {
        let free = self.members.iter().position(Option::is_none).unwrap_or(self.members.len());
        self.members.resize(self.members.len().max(free + 1), None);
        let slot = Slot(free as u32);
        self.slots.insert(member.contact.id, slot);
        self.former.retain(|former| former.id != member.contact.id);
        member.sponsor.into_iter().for_each(|sponsor| self.charge(sponsor, slot));
        for ring in &mut self.rings {
            let entry = (ring.place(&member), slot);
            ring.order.insert(ring.order.partition_point(|&other| other < entry), entry);
        }
        self.members[free] = Some(Arc::new(member));
        slot
    }

    /// Takes back a member whose application `round` has sealed. If it was being evicted, the open
    /// rounds stay as they were, and it has lost any seat that was drawn for it.
    fn readmit(&mut self, slot: Slot, round: Round, validity: Option<Validity>) {
        let member = self.member_mut(slot).expect("it is listed");
        if let Some(until) = member.until.take() {
            (member.away, member.is_evicted) = (until..round + WINDOW, false);
            (member.validity, member.is_ready) = (validity, false);
        }
        self.departing.retain(|&(_, other)| other != slot);
        self.acquit(slot);
    }

    /// Lists an applicant unchecked, in a copy that serves only to foresee a council.
    pub(crate) fn suppose_joined(&mut self, application: &Application, round: Round) {
        let key = application.vote_key.as_ref().map(|(key, _)| key.clone());
        match self.slots.get(&application.contact.id) {
            Some(&slot) => self.readmit(slot, round, None),
            None => _ = self.admit(Member::new(application.contact, key, round + WINDOW, [0; 8])),
        }
    }

    /// Gives a member the address and the vote key in its application, and cancels any dismissal.
    pub fn reinstate(&mut self, application: &Application) {
        let Some(&slot) = self.slots.get(&application.contact.id) else { return };
        let member = self.member_mut(slot).expect("it was just found");
        (member.contact, member.until, member.is_evicted) = (application.contact, None, false);
        member.vote_key = application.vote_key.as_ref().map(|(key, _)| key.clone());
        member.is_ready = true;
        self.departing.retain(|&(_, other)| other != slot);
        self.acquit(slot);
    }

    /// Whether `slot` is the only one left that can sit. It stays on the roster for good, so that
    /// the world can start again from its disk.
    pub fn is_last(&self, slot: Slot) -> bool {
        self.candidates().all(|(other, _)| other == slot)
    }

    fn dismiss(&mut self, slot: Slot, round: Round) {
        if !self.is_last(slot)
            && let Some(member) = self.member_mut(slot).filter(|member| member.until.is_none())
        {
            (member.until, member.suspected) = (Some(dismissed_from(round)), None);
            member.accusers = Charges::default();
            // In the order that a decoded roster has, since that decides the order of `former`.
            let entry = (dismissed_from(round), slot);
            self.departing.insert(self.departing.partition_point(|&other| other < entry), entry);
        }
    }

    /// Who has joined or left as of `round`, and not been announced yet. Call it before [`Roster::tidy`].
    pub fn announce(self: &mut Arc<Self>, round: Round) -> Vec<(PeerId, bool)> {
        let changed = self.members().filter(|(_, it)| it.is_announced != it.is_active(round));
        let changed = Vec::from_iter(changed.map(|(slot, _)| slot));
        let announce = |slot| {
            let member = Arc::make_mut(self).member_mut(slot).expect("it is listed");
            member.is_announced ^= true;
            (member.contact.id, member.is_announced)
        };
        changed.into_iter().map(announce).collect()
    }

    /// Has the next round announce a member as if it had just joined.
    pub(crate) fn announce_anew(&mut self, slot: Slot) {
        self.member_mut(slot).into_iter().for_each(|member| member.is_announced = false);
    }

    /// Whether [`Roster::tidy`] has anything to do after `round`.
    pub fn is_untidy(&self, round: Round) -> bool {
        [0, WINDOW].contains(&(round.0 % RING_RENEWAL_ROUNDS))
            || self.departing.first().is_some_and(|&(until, _)| until <= round)
    }

    /// Forgets what no open round needs, and renews the oldest ring when that is due.
    pub fn tidy(&mut self, round: Round) {
        let gone = self.departing.partition_point(|&(until, _)| until <= round);
        for (_, slot) in self.departing.drain(..gone) {
            let member = self.members[slot.0 as usize].take().expect("departing slots are taken");
            self.slots.remove(&member.contact.id);
            self.former.insert(0, member.contact);
            if let Some(slots) = member.sponsor.and_then(|it| self.sponsored.get_mut(&it)) {
                slots.remove(slots.partition_point(|&other| other < slot));
            }
            for ring in &mut self.rings {
                let entry = (ring.place(&member), slot);
                ring.order.remove(ring.order.partition_point(|&other| other < entry));
            }
        }
        self.sponsored.retain(|_, slots| !slots.is_empty());
        self.former.truncate(if self.staying() <= FULL_MESH { MAX_FORMER } else { 0 });
        self.rings.retain(|ring| ring.until > round);
        if round.0.is_multiple_of(RING_RENEWAL_ROUNDS) && self.rings.len() == RINGS {
            let since = round + WINDOW;
            self.rings[0].until = since;
            // The chain would be no better a salt: whoever publishes last can grind it.
            let salt = blake3::hash(&self.rings[RINGS - 1].salt).into();
            let mut ring = Ring { salt, since, until: NEVER, order: Vec::new() };
            ring.fill(&self.members);
            self.rings.push(ring);
        }
    }
}

fn lot(chain: &Hash, id: PeerId) -> [u8; 8] {
    prefix(blake3::keyed_hash(chain, &id.0).as_bytes())
}

mod eviction;
mod sponsors;
#[cfg(test)]
mod tests;
