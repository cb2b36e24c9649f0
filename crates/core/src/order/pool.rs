//! The parcels that a peer has, or has heard of, for one open round.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;

use crate::chain::{HELLO_INDEX, MAX_PARCEL_BYTES, Parcel, ParcelId, ParcelSet, Slot};
use crate::net::{LinkId, Net};
use crate::types::{PeerId, Round, Time};

/// The most parcels in one round's pool, which is far more than an honest world publishes. Parcels
/// that a vote needs may exceed the limit: see [`Pool::needed_share`].
pub(crate) const MAX_PARCELS: usize = 1 << 13;
/// The most unanswered requests to one link.
const MAX_OWED: u16 = 512;

/// A parcel that a vote needs is requested again this many times, even if few links are known to
/// have it.
const NEEDED_TRIES: u8 = 4;

#[derive(Default)]
pub struct Pool {
    pub round: Round,
    entries: HashMap<ParcelId, Entry, FixedState>,
    /// Further versions of parcels that a cheating publisher has signed more than once. They are
    /// evidence against the publisher, and a vote may need one of them.
    equivocations: Vec<Arc<Parcel>>,
    requests: Vec<Request>,
    /// How many parcels the pool has. The count only grows.
    pub count: usize,
    bytes: usize,
    max_bytes: usize,
    /// The pool takes a parcel that a vote needs until it has this many times its usual limits on
    /// parcels and bytes.
    pub needed_share: usize,
    /// For each publisher of several parcels, an estimate of the bytes that it has published in the
    /// round: a parcel with index n implies n earlier parcels. `claimed` is the sum over all
    /// publishers.
    claims: HashMap<Slot, u64, FixedState>,
    claimed: u64,
    /// Whether a parcel that arrives now is too late to be sure of reaching every seat before the
    /// vote.
    pub closing: bool,
    /// Whether this peer's parent in the broadcast tree may still push the round's parcels. Until
    /// then, announced parcels are not requested.
    pub awaits_parent: bool,
}

#[derive(Default)]
struct Entry {
    parcel: Option<Arc<Parcel>>,
    /// A few links that are known to have the parcel.
    holders: [LinkId; 4],
    holder_count: u8,
    requested: bool,
    /// Whether a vote may depend on the parcel. If so, bars and throttles do not apply to it, and
    /// the pool makes extra room.
    needed: bool,
    standing: Standing,
}

/// Whether this peer expects a proposed set to include a parcel. A parcel's `Standing` can only
/// change to a variant that is declared later.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    /// The parcel came too late to be sure that every seat has it, so a set may leave it out.
    #[default]
    Late,
    /// The parcel arrived early enough that every seat should have it, or a hub has admitted it. A
    /// suggestion must include it.
    Punctual,
    /// The parcel came so [early](crate::params::EARLY_ROUNDS) that a draft must include it too.
    Early,
    /// Other peers may have dropped the parcel because its publisher cheated or exceeded a
    /// throttle, so a set may leave it out.
    Excused,
    /// The parcel's publisher is barred or over a throttle, or the parcel carries a suggestion.
    /// This peer leaves the parcel out of its own set.
    Aside,
}

impl Entry {
    fn holders(&self) -> &[LinkId] {
        &self.holders[..self.holder_count.into()]
    }

    fn add_holder(&mut self, link: LinkId) {
        if !self.holders().contains(&link) {
            let place = usize::from(self.holder_count).min(self.holders.len() - 1);
            (self.holders[place], self.holder_count) = (link, place as u8 + 1);
        }
    }
}

struct Request {
    name: ParcelId,
    from: LinkId,
    tries: u8,
    /// Whether the request has been sent. A request to a far link is delayed a little, in case a
    /// nearer link announces the parcel too.
    sent: bool,
    deadline: Time,
}

/// How the pool classifies a parcel that has just arrived, before its signature is checked.
#[derive(PartialEq, Eq)]
pub(crate) enum Novelty {
    Duplicate,
    New,
    Needed,
    NoRoom,
}

impl Pool {
    pub fn new(round: Round, max_bytes: usize, seed: u64) -> Self {
        let hasher = FixedState::with_seed(seed);
        let (entries, claims) =
            (HashMap::with_hasher(hasher.clone()), HashMap::with_hasher(hasher));
        Self { round, entries, claims, max_bytes, needed_share: 2, ..Self::default() }
    }

    /// How many outstanding requests are for parcels that a vote needs. Other requests do not
    /// count, because a lying link can announce any number of parcels.
    pub fn awaited(&self) -> usize {
        self.requests.iter().filter(|request| self.entries[&request.name].needed).count()
    }

    /// Whether any parcel has been announced or requested, and has yet to arrive.
    pub fn is_waiting(&self) -> bool {
        !self.requests.is_empty()
    }

    /// An estimate of the bytes published for the round. In a flood that is far more than has
    /// arrived.
    pub fn claimed_bytes(&self) -> u64 {
        self.claimed.max(self.bytes as u64)
    }

    /// The first version of each parcel whose [`Standing`] is in `range`.
    fn of_standing(&self, range: RangeInclusive<Standing>) -> impl Iterator<Item = &Arc<Parcel>> {
        let entries = self.entries.values().filter(move |it| range.contains(&it.standing));
        entries.filter_map(|it| it.parcel.as_ref())
    }

    /// The set that this peer would vote for by itself.
    pub fn snapshot(&self) -> ParcelSet {
        Vec::from_iter(self.of_standing(Standing::Late..=Standing::Excused).cloned()).into()
    }

    /// Whether a suggested set has every parcel that this peer received in good time. In an `old`
    /// round it need only have the *hellos*, the parcels that answer accusations, because their
    /// authors may be evicted without them.
    pub fn is_fair(&self, set: &ParcelSet, old: bool) -> bool {
        let mut punctual =
            self.of_standing(Standing::Punctual..=Standing::Early).map(|it| it.header.name);
        punctual.all(|name| set.contains(name) || (old && name.index != HELLO_INDEX))
    }

    /// Whether several links are known to have each of this author's parcels.
    pub fn has_spread(&self, author: PeerId) -> bool {
        let mut own = self.parcels().filter(|it| it.author == author);
        own.all(|it| self.holders(it.header.name).len() > 1)
    }

    /// Whether a set leaves out a parcel that this peer received so early that every hub's draft
    /// must list it.
    pub fn is_censored_by(&self, set: &ParcelSet) -> bool {
        self.of_standing(Standing::Early..=Standing::Early).any(|it| !set.contains(it.header.name))
    }

    /// Sets a parcel's [`Standing`], which says whether sets must include the parcel. A variant is
    /// never replaced by one that is declared earlier.
    pub fn mark(&mut self, name: ParcelId, standing: Standing) {
        self.entries.entry(name).and_modify(|entry| entry.standing = entry.standing.max(standing));
    }

    /// Makes this peer accept sets that leave out the parcels that the pool has from the publisher
    /// in `slot`.
    pub fn excuse(&mut self, slot: Slot) {
        let its =
            self.entries.iter_mut().filter(|(name, _)| name.slot == slot && name.is_ordinary());
        its.for_each(|(_, entry)| entry.standing = entry.standing.max(Standing::Excused));
    }

    /// The parcel of this name, unless it is barred or carries a suggestion ([`Standing::Aside`]).
    pub fn spreadable(&self, name: ParcelId) -> Option<&Arc<Parcel>> {
        self.entries.get(&name).filter(|entry| entry.standing < Standing::Aside)?.parcel.as_ref()
    }

    /// Leaves out of this peer's own set the parcels that `barred` rejects by name and size, and
    /// cancels the requests for such parcels.
    pub fn set_aside(&mut self, net: &mut Net, barred: impl Fn(ParcelId, usize) -> bool) {
        for (&name, entry) in &mut self.entries {
            if entry.parcel.as_ref().is_some_and(|parcel| barred(name, parcel.bytes.len())) {
                entry.standing = Standing::Aside;
            }
        }
        let unwanted = self.requests.iter().map(|request| request.name);
        let unwanted = unwanted.filter(|name| {
            !self.entries[name].needed && name.index > 0 && barred(*name, MAX_PARCEL_BYTES / 2)
        });
        Vec::from_iter(unwanted).into_iter().for_each(|name| self.answered(net, name, None));
    }

    /// Ends any request for a parcel. `from` is the link that has sent the parcel, if one has.
    pub fn answered(&mut self, net: &mut Net, name: ParcelId, from: Option<LinkId>) {
        if self.entries.get_mut(&name).is_some_and(|entry| std::mem::take(&mut entry.requested)) {
            let place = self.requests.iter().position(|request| request.name == name);
            let request = self.requests.swap_remove(place.expect("it was requested"));
            settle(net, request.from, (from == Some(request.from)).then_some(false));
        }
    }

    /// Every parcel, in no particular order.
    pub fn parcels(&self) -> impl Iterator<Item = &Arc<Parcel>> {
        self.entries.values().filter_map(|entry| entry.parcel.as_ref()).chain(&self.equivocations)
    }

    pub fn versions(&self, name: ParcelId) -> impl Iterator<Item = &Arc<Parcel>> {
        let others = self.equivocations.iter().filter(move |other| other.header.name == name);
        self.entries.get(&name).and_then(|entry| entry.parcel.as_ref()).into_iter().chain(others)
    }

    /// The links that are known to have a parcel, and so need no announcement of it.
    pub fn holders(&self, name: ParcelId) -> &[LinkId] {
        self.entries.get(&name).map_or(&[], Entry::holders)
    }

    pub fn examine(&mut self, name: ParcelId, bytes: &[u8], from: Option<LinkId>) -> Novelty {
        let (known, needed) = self.entries.get_mut(&name).map_or((false, false), |entry| {
            from.into_iter().for_each(|link| entry.add_holder(link));
            (entry.parcel.is_some(), entry.needed)
        });
        let share = if needed { self.needed_share } else { 1 };
        if known && self.versions(name).any(|parcel| parcel.bytes == bytes) {
            Novelty::Duplicate
        } else if name.is_suggestion() {
            // A suggestion is taken even by a full pool, or the vote might never end. Only a few
            // seats may suggest, so suggestions take little room.
            if self.versions(name).count() < 2 { Novelty::New } else { Novelty::NoRoom }
        } else if self.count >= share * MAX_PARCELS
            || self.bytes >= share * self.max_bytes
            // Two hellos with one name do not prove equivocation, because their author may have
            // restarted in between.
            || (known && !needed && !name.is_ordinary())
        {
            Novelty::NoRoom
        } else if needed {
            Novelty::Needed
        } else {
            Novelty::New
        }
    }

    /// Adds a parcel that the pool does not have. Returns whether it is the first of its name.
    pub fn insert(&mut self, net: &mut Net, parcel: Arc<Parcel>, from: Option<LinkId>) -> bool {
        let name = parcel.header.name;
        self.count += 1;
        self.bytes += parcel.bytes.len();
        if name.index > 0 {
            let claim = self.claims.entry(name.slot).or_default();
            let more = name.claim(parcel.bytes.len()).saturating_sub(*claim);
            (*claim, self.claimed) = (*claim + more, self.claimed + more);
        }
        let entry = self.entries.entry(name).or_default();
        from.into_iter().for_each(|link| entry.add_holder(link));
        entry.needed = false;
        let first = entry.parcel.is_none();
        if first {
            entry.parcel = Some(parcel);
            let standing = if self.closing { Standing::Late } else { Standing::Punctual };
            entry.standing = if name.is_suggestion() { Standing::Aside } else { standing };
        } else {
            self.equivocations.push(parcel);
        }
        self.answered(net, name, from);
        first
    }

    /// Notes that a link has announced a parcel, and requests the parcel if it is new and `wanted`
    /// returns true.
    pub fn offered(
        &mut self,
        net: &mut Net,
        name: ParcelId,
        from: LinkId,
        wanted: impl FnOnce() -> bool,
    ) {
        let is_held = self.awaits_parent && !name.is_suggestion();
        if let Some(entry) = self.entries.get_mut(&name) {
            entry.add_holder(from);
            let Some(request) =
                self.requests.iter_mut().find(|it| entry.requested && it.name == name)
            else {
                return;
            };
            let is_better = match net.get(request.from).filter(|_| !request.sent) {
                Some(other) => net[from].cost() < other.cost(),
                // A second request is worth sending if its answer would arrive well before the
                // first request times out.
                None => net.now + net[from].distance() + net.round * 4 / 5 < request.deadline,
            };
            if is_better {
                settle(net, request.from, None);
                *request = plan(net, (self.round, is_held), name, from);
            }
        } else if net[from].owed < MAX_OWED
            && (self.entries.len() < 2 * MAX_PARCELS || name.is_suggestion())
            && wanted()
        {
            let entry = self.entries.entry(name).or_default();
            entry.add_holder(from);
            entry.requested = true;
            self.requests.push(plan(net, (self.round, is_held), name, from));
        }
    }

    /// Requests a parcel that a vote needs from `holders`, even if the pool has another version of
    /// it.
    pub fn need(&mut self, net: &mut Net, name: ParcelId, holders: &[LinkId]) {
        if self.entries.len() >= 2 * self.needed_share * MAX_PARCELS {
            return;
        }
        let entry = self.entries.entry(name).or_default();
        if entry.parcel.is_some() {
            entry.holder_count = 0; // They have the other version.
        }
        holders.iter().for_each(|&link| entry.add_holder(link));
        entry.needed = true;
        if !std::mem::replace(&mut entry.requested, true) {
            self.requests.push(ask(net, self.round, name, holders[0], 0));
        }
    }

    /// Sends the delayed requests that are due, and retries those that have timed out, at another
    /// link that has the parcel, if possible.
    pub fn chase(&mut self, net: &mut Net) {
        self.requests.retain_mut(|request| {
            if net.now < request.deadline
                || (self.awaits_parent && !request.sent && !request.name.is_suggestion())
            {
                return true;
            }
            settle(net, request.from, request.sent.then_some(true));
            let entry = self.entries.get_mut(&request.name).expect("it was requested");
            let tries = request.tries + u8::from(request.sent);
            let rotation =
                entry.holders().iter().cycle().skip(tries.into()).take(entry.holders().len());
            let first = (!request.sent).then_some(request.from);
            let next = first.into_iter().chain(rotation.copied()).find(|&id| net.is_alive(id));
            let most = entry.holder_count.max(if entry.needed { NEEDED_TRIES } else { 0 });
            if let Some(next) = next.filter(|_| tries <= most) {
                *request = ask(net, self.round, request.name, next, tries);
                return true;
            }
            (entry.requested, entry.needed) = (false, false);
            if entry.parcel.is_none() {
                self.entries.remove(&request.name);
            }
            false
        });
    }

    /// Ends every request, because the round is over.
    pub fn abandon(&mut self, net: &mut Net) {
        for request in self.requests.drain(..) {
            settle(net, request.from, None);
        }
    }
}

/// Requests a parcel from the link that announced it. The request is delayed if the parcel may
/// still arrive by a better path.
fn plan(net: &mut Net, (round, is_held): (Round, bool), name: ParcelId, from: LinkId) -> Request {
    // A request to a far link waits for a part of the round trip, in case a nearer link announces
    // the parcel too.
    let wait = net[from].distance().saturating_sub(net.nearby + net.round / 2) / 2;
    if wait.is_zero() && !is_held {
        return ask(net, round, name, from, 0);
    }
    net[from].owed += 1;
    Request { name, from, tries: 0, sent: false, deadline: net.now + wait }
}

fn ask(net: &mut Net, round: Round, name: ParcelId, from: LinkId, tries: u8) -> Request {
    let batching = if net.is_leaf { net.batching_time() } else { Duration::ZERO };
    let slack = net.round / 4 + net.backlog() + batching;
    let link = &mut net[from];
    link.owed += 1;
    link.want(round, name);
    let wait = link.distance() * 9 / 8 + slack;
    Request { name, from, tries, sent: true, deadline: net.now + wait }
}

/// Closes a request, and records in the link's score whether the link `failed` to answer, if that
/// is known.
fn settle(net: &mut Net, from: LinkId, failed: Option<bool>) {
    if let Some(link) = net.get_mut(from) {
        link.owed = link.owed.saturating_sub(1);
        if let Some(failed) = failed {
            link.score.on_request(failed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::parcel::Header;
    use crate::types::Identity;

    #[test]
    fn leaving_out_a_punctual_hello_is_never_excused() {
        let mut net = Net::new(Default::default(), Time(0), Duration::from_millis(100), 0);
        let mut pool = Pool::new(Round(1), 1 << 20, 0);
        let parcels = [0, 0, 0, HELLO_INDEX].into_iter().zip(0..).map(|(index, slot)| {
            let name = ParcelId { slot: Slot(slot), index };
            let header = Header { round: Round(1), name, sequence: 0, fraction: 0 };
            Arc::new(Parcel::sign(&[0; 32], &Identity::from_secret([1; 32]), header, &[]))
        });
        let parcels = Vec::from_iter(parcels);
        parcels.iter().for_each(|parcel| _ = pool.insert(&mut net, parcel.clone(), None));
        assert!(!pool.is_fair(&parcels[1..].to_vec().into(), false));
        assert!(pool.is_fair(&parcels[1..].to_vec().into(), true));
        assert!(!pool.is_fair(&parcels[..3].to_vec().into(), true));
    }
}
