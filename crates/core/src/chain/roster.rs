//! Who is in the world, and who listens to whom.
//!
//! Joins, leaves and evictions are sealed like events, so every peer holds the same roster. A
//! change takes effect [`WINDOW`] rounds after the round that sealed it. One roster therefore knows
//! the voters of every round that can be open.
//!
//! Members sit on [`RINGS`] rings, each in the order of a salted hash. A member's neighbours on
//! the rings are its jury, and they alone can evict it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::chain::change::{Application, Change, Slot};
use crate::chain::gate::Gate;
use crate::params::WINDOW;
use crate::types::codec::prefix;
use crate::types::{Certificate, Contact, Hash, Malformed, PeerId, Round, Validity};
use crate::vote::{EXACT_VOTERS, JURY};

/// Each ring gives a member two jurors.
const RINGS: usize = JURY / 2;
/// One ring gets a new salt this often, so that no unlucky or chosen jury lasts.
const RING_RENEWAL_ROUNDS: u64 = 640;
/// How long an accusation counts.
pub(crate) const ACCUSATION_ROUNDS: u64 = 300;
/// Bounds the roster's memory.
const MAX_MEMBERS: usize = 1 << 20;
const NEVER: Round = Round(u64::MAX);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Member {
    pub contact: Contact,
    /// The first round in which it votes and publishes.
    pub since: Round,
    /// The first round in which it no longer does.
    pub until: Option<Round>,
    /// When its certificate holds, if the world has such.
    pub validity: Option<Validity>,
    /// Decides its places on the rings. It is drawn from the round that let the member in: were it
    /// the key, a joiner could try keys until one sat next to its victim.
    lot: [u8; 8],
    accusers: Charges,
}

/// Which of a member's jurors have spoken against it, and when.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Charges(Vec<(Slot, Round)>);

impl Charges {
    /// Adds the word of one of the `jurors`. Returns whether most of them now agree.
    pub fn add(&mut self, juror: Slot, round: Round, jurors: &[Slot]) -> bool {
        self.0.retain(|&(other, when)| {
            other != juror && round < when + ACCUSATION_ROUNDS && jurors.contains(&other)
        });
        self.0.push((juror, round));
        self.0.len() > jurors.len() / 2
    }

    /// Whether any still counts in `round`.
    pub fn stand(&self, round: Round) -> bool {
        self.0.last().is_some_and(|&(_, when)| round < when + ACCUSATION_ROUNDS)
    }
}

impl Member {
    pub fn is_active(&self, round: Round) -> bool {
        self.since <= round && self.until.is_none_or(|until| round < until)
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
pub(crate) struct Roster {
    members: Vec<Option<Arc<Member>>>,
    rings: Vec<Ring>,
    #[serde(skip)]
    slots: BTreeMap<PeerId, Slot>,
    /// The members with an `until`, by when.
    #[serde(skip)]
    departing: Vec<(Round, Slot)>,
}

impl Roster {
    pub fn founded(founders: &[Contact], seed: &Hash) -> Self {
        let member = |&contact: &Contact| Member {
            contact,
            since: Round(0),
            until: None,
            validity: None,
            lot: lot(seed, contact.id),
            accusers: Charges::default(),
        };
        let ring = |index: usize| Ring {
            salt: blake3::keyed_hash(seed, &[index as u8]).into(),
            since: Round(0),
            until: NEVER,
            order: Vec::new(),
        };
        let mut roster = Self {
            members: founders.iter().map(|contact| Some(Arc::new(member(contact)))).collect(),
            rings: (0..RINGS).map(ring).collect(),
            slots: BTreeMap::new(),
            departing: Vec::new(),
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
        for ring in &mut self.rings {
            ring.fill(&self.members);
        }
        (self.slots.len() == members().count() && self.staying() > 0).then_some(()).ok_or(Malformed)
    }

    pub fn member(&self, slot: Slot) -> Option<&Member> {
        self.members.get(slot.0 as usize)?.as_deref()
    }

    /// Everyone, by slot.
    pub fn members(&self) -> impl Iterator<Item = (Slot, &Member)> {
        (0..).zip(&self.members).filter_map(|(slot, member)| Some((Slot(slot), member.as_deref()?)))
    }

    pub fn find(&self, id: PeerId) -> Option<(Slot, &Member)> {
        let slot = *self.slots.get(&id)?;
        Some((slot, self.member(slot)?))
    }

    /// The member that holds `slot` in `round`.
    pub fn active(&self, slot: Slot, round: Round) -> Option<&Member> {
        self.member(slot).filter(|member| member.is_active(round))
    }

    #[cfg(feature = "lab")]
    pub fn voters(&self, round: Round) -> impl Iterator<Item = PeerId> {
        self.slots
            .iter()
            .filter(move |(_, slot)| self.active(**slot, round).is_some())
            .map(|(id, _)| *id)
    }

    /// How many members there will be once every sealed change has taken effect.
    pub fn staying(&self) -> usize {
        self.slots.len() - self.departing.len()
    }

    /// The jurors that everyone knows `slot` to have in a round with this many `voters`.
    pub fn neighbours(&self, slot: Option<Slot>, round: Round, voters: usize) -> Vec<Slot> {
        let other = |&other: &Slot| Some(other) != slot && self.active(other, round).is_some();
        if voters <= EXACT_VOTERS {
            return self.slots.values().copied().filter(other).collect();
        }
        let mut found = Vec::with_capacity(JURY);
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

    /// An endless random sample of a round's voters, with repeats. It changes little from one round
    /// to the next.
    pub fn draw(&self, seed: u64, round: Round) -> impl Iterator<Item = Slot> {
        let mut rng = fastrand::Rng::with_seed(seed);
        self.rings_of(round).cycle().map_while(move |ring| {
            ring.walk((rng.u32(..), Slot(0))).find(|&slot| self.active(slot, round).is_some())
        })
    }

    fn rings_of(&self, round: Round) -> impl Iterator<Item = &Ring> + Clone {
        self.rings.iter().filter(move |ring| (ring.since..ring.until).contains(&round))
    }

    /// Applies a change that `author` published in `round`, which had this many `voters` and ends
    /// in `chain`. Returns the slot that it gave out, if any. A senseless change does nothing.
    pub fn apply(
        &mut self,
        (world, gate): (&Hash, &mut Gate),
        (round, voters, chain): (Round, usize, &Hash),
        author: Slot,
        change: &Change,
    ) -> Option<Slot> {
        match change {
            Change::Join(application) => {
                let new = !self.slots.contains_key(&application.contact.id);
                if new && self.slots.len() < MAX_MEMBERS && application.is_valid(world, round) {
                    let Application { contact, certificate, .. } = &**application;
                    let validity = gate.let_in(contact.id, certificate.as_ref()).ok()?;
                    return Some(self.admit(*contact, validity, round, chain));
                }
            }
            Change::Leave => self.dismiss(author, round),
            Change::Renew(certificate) => self.certify(gate, author, certificate),
            Change::Revoke(revocation) => {
                if gate.revoke(revocation) {
                    self.dismiss_barred(gate, round);
                }
            }
            Change::Recovery(_) | Change::Complain(_) => {}
            Change::Accuse(accused) => self.accuse(author, *accused, round, voters),
            Change::Move(addr, relay) => {
                let contact = &mut self.member_mut(author)?.contact;
                (contact.addr, contact.relay) = (*addr, *relay);
            }
        }
        None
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

    pub fn dismiss_all(&mut self, round: Round, goes: impl Fn(Slot, &Member) -> bool) {
        let going = self.members().filter(|&(slot, member)| goes(slot, member));
        let going: Vec<Slot> = going.map(|(slot, _)| slot).collect();
        for slot in going {
            self.dismiss(slot, round);
        }
    }

    fn member_mut(&mut self, slot: Slot) -> Option<&mut Member> {
        self.members.get_mut(slot.0 as usize)?.as_mut().map(Arc::make_mut)
    }

    fn admit(
        &mut self,
        contact: Contact,
        validity: Option<Validity>,
        round: Round,
        chain: &Hash,
    ) -> Slot {
        let free = self.members.iter().position(Option::is_none).unwrap_or(self.members.len());
        self.members.resize(self.members.len().max(free + 1), None);
        let (since, lot) = (round + WINDOW, lot(chain, contact.id));
        let member =
            Member { contact, since, until: None, validity, lot, accusers: Charges::default() };
        let slot = Slot(free as u32);
        self.slots.insert(contact.id, slot);
        for ring in &mut self.rings {
            let entry = (ring.place(&member), slot);
            ring.order.insert(ring.order.partition_point(|&other| other < entry), entry);
        }
        self.members[free] = Some(Arc::new(member));
        slot
    }

    /// The last member stays on the roster, so that the world can start again from its disk.
    fn dismiss(&mut self, slot: Slot, round: Round) {
        if self.staying() > 1
            && let Some(member) = self.member_mut(slot).filter(|member| member.until.is_none())
        {
            member.until = Some(round + WINDOW);
            member.accusers = Charges::default();
            self.departing.push((round + WINDOW, slot));
        }
    }

    fn accuse(&mut self, accuser: Slot, accused: Slot, round: Round, voters: usize) {
        if self.active(accused, round).is_none_or(|member| member.until.is_some()) {
            return;
        }
        let jurors = self.neighbours(Some(accused), round, voters);
        if !jurors.contains(&accuser) {
            return;
        }
        if self.member_mut(accused).expect("it is active").accusers.add(accuser, round, &jurors) {
            self.dismiss(accused, round);
        }
    }

    /// Whether [`Roster::tidy`] has anything to do after `round`.
    pub fn is_untidy(&self, round: Round) -> bool {
        [0, WINDOW].contains(&(round.0 % RING_RENEWAL_ROUNDS))
            || self.departing.first().is_some_and(|&(until, _)| until <= round)
    }

    /// Forgets what no open round needs, and renews the oldest ring when that is due.
    pub fn tidy(&mut self, round: Round, chain: &Hash) {
        let gone = self.departing.partition_point(|&(until, _)| until <= round);
        for (_, slot) in self.departing.drain(..gone) {
            let member = self.members[slot.0 as usize].take().expect("departing slots are taken");
            self.slots.remove(&member.contact.id);
            for ring in &mut self.rings {
                let entry = (ring.place(&member), slot);
                ring.order.remove(ring.order.partition_point(|&other| other < entry));
            }
        }
        self.rings.retain(|ring| ring.until > round);
        if round.0.is_multiple_of(RING_RENEWAL_ROUNDS) && self.rings.len() == RINGS {
            let since = round + WINDOW;
            self.rings[0].until = since;
            let mut ring = Ring { salt: *chain, since, until: NEVER, order: Vec::new() };
            ring.fill(&self.members);
            self.rings.push(ring);
        }
    }
}

fn lot(chain: &Hash, id: PeerId) -> [u8; 8] {
    prefix(blake3::keyed_hash(chain, &id.0).as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The attacker knows the roster and the present chain, but not the round that will admit it.
    #[test]
    fn a_joiner_cannot_pick_a_key_that_sits_on_its_victims_jury() {
        let contact = |number: u32| Contact {
            id: PeerId(blake3::hash(&number.to_le_bytes()).into()),
            addr: ([127, 0, 0, 1], 1).into(),
            relay: None,
        };
        let roster = Roster::founded(&Vec::from_iter((0..320).map(contact)), &[0; 32]);
        let is_juror = |&number: &u32, chain: Hash| {
            let mut roster = roster.clone();
            let slot = roster.admit(contact(number), None, Round(1), &chain);
            roster.neighbours(Some(Slot(0)), Round(1) + WINDOW, 321).contains(&slot)
        };
        let chosen = (320..2000).filter(|number| is_juror(number, [0; 32])).take(40);
        let seated: Vec<bool> = chosen.map(|number| is_juror(&number, [1; 32])).collect();
        assert_eq!(seated.len(), 40);
        assert!(seated.iter().filter(|&&seated| seated).count() < 12, "chance seats one in ten");
    }
}
