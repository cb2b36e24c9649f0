//! Fetching a round's proof, or a set that this peer knows only by its digest, from links that have
//! it.
//!
//! Repair is the fallback when gossip has missed a peer, and the promised bound on late deliveries
//! rests on it. A peer first asks the nearest *holder*, which is a link that claims to have the
//! set. If that fails, the peer *hedges*: in every round it asks a few random holders, without
//! waiting for earlier answers. An answer is a [`List`] of the set's parcels, with the proof if
//! there is one.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::chain::{ParcelId, ParcelSet};
use crate::net::{LinkId, Net};
use crate::order::list::List;
use crate::order::pool::Pool;
use crate::params::{self, HEDGED_PARCELS};
use crate::types::Time;
use crate::vote::Digest;
use crate::wire::{Frame, ListPart, Message};

/// A peer remembers this many of its latest requests, and ignores answers to older ones.
const MAX_REQUESTS: usize = 32;

/// The sets that a peer has for one round, and its requests for more.
#[derive(Default)]
pub(crate) struct Repair {
    sets: Vec<Arc<ParcelSet>>,
    requests: VecDeque<Request>,
    /// The digest of the set that was last requested. `asks` counts the requests for it, and
    /// `ask_at` is when the next is due.
    wanted: Option<Digest>,
    asks: u32,
    ask_at: Time,
    /// The digest of the wanted set and the number of parcels in the pool, when the pool was last
    /// searched for that set. The search is repeated only if either changes.
    compared_at: Option<(Digest, usize)>,
}

#[derive(Default)]
struct Request {
    holder: LinkId,
    salt: u32,
    /// Whether to fetch every missing parcel that the answer to this request lists. If not, only
    /// the first few are fetched, because when many links are asked, one of them often lies.
    is_main: bool,
    answer: Option<List>,
    /// How many parcels the pool had when this peer last tried to build the set that the answer
    /// lists.
    matched_at: Option<usize>,
}

impl Repair {
    pub fn get(&self, digest: Digest) -> Option<&Arc<ParcelSet>> {
        self.sets.iter().find(|set| set.digest() == digest)
    }

    pub fn keep(&mut self, set: Arc<ParcelSet>) {
        if self.get(set.digest()).is_none() {
            self.sets.push(set);
        }
    }

    pub fn on_list(&mut self, from: LinkId, part: ListPart) {
        let is_answered = |it: &&mut Request| (it.holder, it.salt) == (from, part.salt);
        if let Some(it) = self.requests.iter_mut().find(is_answered) {
            List::add(&mut it.answer, part);
        }
    }

    /// Assembles the set with this digest if the pool has its parcels, which the `draft` or an
    /// answer may list. Otherwise requests the missing parcels of each new answer, from its sender
    /// and from other `holders`.
    pub fn assemble(
        &mut self,
        net: &mut Net,
        pool: &mut Pool,
        (digest, draft): (Digest, Option<&List>),
        holders: &[LinkId],
    ) {
        if self.get(digest).is_some() {
            return;
        }
        let state = (digest, pool.count);
        let guess = || match draft.filter(|it| it.digest == digest).map(|it| it.assemble(pool)) {
            Some(Ok(set)) => set,
            _ if digest == ParcelSet::EMPTY => ParcelSet::default(),
            _ => pool.snapshot(),
        };
        let is_news = self.compared_at.replace(state) != Some(state);
        let mut found = is_news.then(guess).filter(|set| set.digest() == digest);
        for request in self.requests.iter_mut().filter(|it| it.matched_at != Some(state.1)) {
            let is_useful = |it: &&List| it.digest == digest && it.is_whole() && found.is_none();
            let Some(list) = request.answer.as_ref().filter(is_useful) else { continue };
            let is_new = request.matched_at.replace(state.1).is_none();
            match list.assemble(pool) {
                Ok(set) => found = Some(set),
                Err(lacking) if lacking.is_empty() => {
                    net.counters.dropped_forged += 1;
                    net.get_mut(request.holder).into_iter().for_each(|it| it.score.on_forgery());
                    request.answer = None;
                }
                Err(lacking) if is_new => request.fetch(net, pool, &lacking, holders),
                Err(_) => {}
            }
        }
        found.into_iter().for_each(|set| self.keep(Arc::new(set)));
    }

    /// Asks some `holders` for the round's proof and the list of its set, if a request is due. A
    /// holder that has no proof lists the `wanted` set instead. `members` is the size of the world.
    pub fn ask(
        &mut self,
        net: &mut Net,
        pool: &Pool,
        wanted: Option<Digest>,
        (holders, members): (&[LinkId], usize),
    ) {
        let is_listed = |it: &Request| it.answer.as_ref().map(|list| list.digest) == wanted;
        if std::mem::replace(&mut self.wanted, wanted) != wanted {
            let is_answered = self.requests.iter().any(is_listed);
            (self.asks, self.ask_at) =
                if is_answered { (1, net.now + net.round) } else { (0, net.now) };
        }
        // A peer that waits for many parcels is probably overloaded, and asking more links at once
        // would add to its load.
        let is_overloaded = || self.asks > 0 && pool.awaited() > HEDGED_PARCELS;
        if net.now < self.ask_at || holders.is_empty() || is_overloaded() {
            return;
        }
        let whom = match self.asks {
            0 => Vec::from_iter(holders.iter().copied().min_by_key(|&id| net[id].cost())),
            _ => hedged_holders(net, holders, members),
        };
        for (place, holder) in whom.into_iter().enumerate() {
            let (salt, is_main) =
                (net.rng.u32(..), place == 0 && (self.asks == 0 || pool.awaited() == 0));
            net.post_urgent(holder, &Frame::Message(Message::AskRound(pool.round, wanted, salt)));
            self.requests.push_front(Request { holder, salt, is_main, ..Request::default() });
        }
        self.requests.truncate(MAX_REQUESTS);
        self.asks += 1;
        // Repeated requests for proofs wait for the periodic work of the next round, so that they
        // share datagrams. A link that lies about its head causes one such request for each round.
        self.ask_at = wanted.map_or(net.schedule.next_upkeep, |_| net.now + net.round);
    }
}

impl Request {
    /// Asks the link that answered this request for the first few `lacking` parcels, even if
    /// another link has been asked already. The rest are requested in chunks from random `holders`,
    /// so that no single uplink limits the speed.
    fn fetch(&self, net: &mut Net, pool: &mut Pool, lacking: &[ParcelId], holders: &[LinkId]) {
        let mut first = Some(self.holder).filter(|&id| net.get(id).is_some());
        for run in lacking.chunks(HEDGED_PARCELS).take(if self.is_main { usize::MAX } else { 1 }) {
            let mut any = || net.rng.choice(holders).copied();
            let whom = Vec::from_iter([first, any(), any()].into_iter().flatten());
            for &name in run.iter().filter(|_| !whom.is_empty()) {
                pool.need(net, name, &whom);
                first.into_iter().for_each(|id| net[id].want(pool.round, name));
            }
            first = None;
        }
    }
}

/// Picks random links among `holders` to ask at once. It picks enough that, in a world of this many
/// `members`, the chance that all fail meets [`params::MISS_TARGET`].
fn hedged_holders(net: &mut Net, holders: &[LinkId], members: usize) -> Vec<LinkId> {
    let loss = holders.iter().map(|&id| net[id].loss() / holders.len() as f64).sum();
    let longest = holders.iter().map(|&id| net[id].distance()).max().unwrap_or_default();
    let width = params::hedge_width(members, loss, longest.div_duration_f64(net.round));
    net.rng.choose_multiple(holders.iter().copied(), width)
}
