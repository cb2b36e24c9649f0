//! The members that a peer keeps links to: its peer sample, in EpTO's terms.
//!
//! They are its neighbours on the roster's rings, topped up by a private random sample. A peer
//! gossips with them, steers its clock by them, and accuses them if they fall silent. A voter
//! also has the neighbours that it would have if there were no followers.

use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::params::{FULL_MESH, NEIGHBOURS};
use crate::types::{Contact, PeerId};

/// Far more draws than it takes to find [`NEIGHBOURS`] different members, or all of fewer.
const MAX_DRAWS: usize = 1024;
/// How many voters a follower turns to. A tenth of liars are half of them in one sample of 200.
const LEAST_VOTERS: usize = 8;

/// Up to [`NEIGHBOURS`] other members, chosen by `seed`. They change little as the roster does.
pub(crate) fn sample(ledger: &Ledger, me: PeerId, seed: u64) -> impl Iterator<Item = Contact> {
    distinct(ledger, me, ledger.roster.draw(seed, ledger.head + 1).take(MAX_DRAWS))
}

/// The same, of the members that have vote keys.
pub(crate) fn sample_of_voters(
    ledger: &Ledger,
    me: PeerId,
    seed: u64,
) -> impl Iterator<Item = Contact> {
    // Each draw walks past many followers where voters are few.
    let draws = 4 * ledger.roster.voters().take(MAX_DRAWS / 4).count();
    let drawn = ledger.roster.draw_among(seed, ledger.head + 1, |it| it.vote_key.is_some());
    distinct(ledger, me, drawn.take(draws))
}

fn distinct(
    ledger: &Ledger,
    me: PeerId,
    drawn: impl Iterator<Item = Slot>,
) -> impl Iterator<Item = Contact> {
    let contacts = drawn.filter_map(|slot| Some(ledger.roster.member(slot)?.contact));
    let mut seen = vec![me];
    let is_new = move |contact: &Contact| {
        let is_new = !seen.contains(&contact.id);
        seen.extend(is_new.then_some(contact.id));
        is_new
    };
    contacts.filter(is_new).take(NEIGHBOURS)
}

/// Makes the next round's neighbours the peer's own, and opens links to them.
pub(crate) fn choose(net: &mut Net, ledger: &Ledger, me: PeerId, seed: u64) {
    let (roster, round) = (&ledger.roster, ledger.head + 1);
    let slot = roster.find(me).map(|(slot, _)| slot);
    let on_rings =
        roster.neighbours(slot, round).into_iter().filter_map(|slot| roster.member(slot));
    let mut contacts = Vec::from_iter(on_rings.map(|member| member.contact).take(FULL_MESH));
    let mut private = sample(ledger, me, seed);
    while ledger.members() > FULL_MESH
        && contacts.len() < NEIGHBOURS
        && let Some(contact) = private.next()
    {
        contacts.extend((!contacts.contains(&contact)).then_some(contact));
    }
    if let Some(slot) = slot.filter(|&it| roster.has_vote_key(it) && ledger.members() > FULL_MESH) {
        for fellow in roster.fellow_voters(slot, round).into_iter().take(FULL_MESH) {
            let contact = roster.member(fellow).map(|it| it.contact);
            contacts.extend(contact.filter(|it| !contacts.contains(it)));
        }
    }
    net.links_mut().for_each(|link| link.is_neighbour = false);
    net.neighbours.clear();
    contacts.into_iter().for_each(|contact| add(net, contact));
}

fn add(net: &mut Net, contact: Contact) {
    let id = net.open(contact.id);
    net[id].route = Some(contact);
    if !std::mem::replace(&mut net[id].is_neighbour, true) {
        net.neighbours.push(id);
    }
}

/// Decides whose word counts. Any number of followers may lie or be dead, so voters go by voters, and in
/// a full mesh so does everyone. In a larger world a few voters could not keep links to all the followers.
/// A follower there turns to some voters only while it is wary, or most of its neighbours are silent.
pub(crate) fn weigh(net: &mut Net, ledger: &Ledger, (me, seed): (PeerId, u64)) {
    let follows = |id| ledger.roster.find(id).is_some_and(|(_, it)| it.vote_key.is_none());
    let mut goes_by_voters = ledger.members() <= FULL_MESH || votes(ledger, me);
    let alive = net.neighbours.iter().filter(|&&id| net[id].alive).count();
    if !goes_by_voters && (net.is_wary || 2 * alive < net.neighbours.len()) {
        let voters = net.neighbours.iter().filter(|&&id| !follows(net[id].peer)).count();
        let more = sample_of_voters(ledger, me, seed).take(LEAST_VOTERS.saturating_sub(voters));
        more.for_each(|contact| add(net, contact));
        goes_by_voters = net.neighbours.iter().any(|&id| net[id].alive && !follows(net[id].peer));
    }
    for id in net.neighbours.clone() {
        net[id].has_no_say = goes_by_voters && follows(net[id].peer);
    }
}

/// Whether a peer is on the roster with a vote key.
pub(crate) fn votes(ledger: &Ledger, id: PeerId) -> bool {
    ledger.roster.find(id).is_some_and(|(_, it)| it.vote_key.is_some())
}
