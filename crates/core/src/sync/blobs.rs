//! Fetching blobs, such as a module of rules, by their hashes.
//!
//! A peer that wants one keeps asking a few of its links for the first chunk, and fetches
//! from those that send it. It serves each piece as soon as it has that, so a patch spreads along the links as an
//! epidemic does, and the owner sends it only to its own neighbours.

use std::time::Duration;

use bytes::Bytes;

use crate::chain::ledger::Ledger;
use crate::context::Context;
use crate::io::output::Output;
use crate::net::Net;
use crate::net::links::unrouted;
use crate::net::neighbours;
use crate::sync::checkpoint::{Assembly, Outlined, Transfer};
use crate::sync::fetch::Source;
use crate::types::codec::prefix;
use crate::types::pieces::Pieces;
use crate::types::{Contact, Hash, PeerId, Round, Time};
use crate::wire::{Message, Object};

/// How many links it asks at a time, and the least and the most time between two such polls. Polls are a hundredth
/// of the search's age apart, so that a blob which nobody has costs little. Journal 4700 has the measurements.
const POLLED: usize = 3;
const POLL_GAP: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// It also asks a member that is no link, once no piece has come for this long. A handshake is 30 times a question.
const STRANGER_GAP: Duration = Duration::from_secs(2);
/// Each time that no piece has come for this long, it asks one more peer for the first that it lacks, even one that has
/// failed. A few liars that drip could otherwise hold all the places for that piece.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// How many of the peers that it has asked it remembers. It is more than a peer has links.
const MAX_ASKED: usize = 256;

struct Blob(Hash);

impl Outlined for Blob {
    fn pieces(&self) -> Pieces {
        Pieces::of_blob(self.0)
    }

    fn part(&self, part: u16) -> Object {
        Object::Blob(prefix(&self.0), part)
    }
}

/// The blobs that the driver has asked for.
#[derive(Default)]
pub(crate) struct Blobs {
    searches: Vec<Search>,
    /// What had come of the last one that was given up.
    dropped: Option<Assembly<Blob>>,
}

struct Search {
    assembly: Assembly<Blob>,
    transfer: Transfer,
    /// Oldest first, each with whether it has sent a chunk.
    asked: Vec<(Contact, bool)>,
    began: Time,
    poll_at: Time,
    stranger_at: Time,
    retry_at: Time,
}

impl Blobs {
    pub fn fetch(&mut self, now: Time, hash: Hash) {
        if self.searches.iter().all(|it| it.assembly.id.0 != hash) {
            let resumed = self.dropped.take_if(|it| it.id.0 == hash);
            self.searches.push(Search {
                assembly: resumed.unwrap_or_else(|| Assembly::new(Blob(hash))),
                transfer: Transfer::default(),
                asked: Vec::new(),
                began: now,
                poll_at: now,
                stranger_at: now + STRANGER_GAP,
                retry_at: now + RETRY_GAP,
            });
        }
    }

    pub fn give_up(&mut self, hash: Hash) {
        if let Some(search) = self.searches.extract_if(.., |it| it.assembly.id.0 == hash).last() {
            self.dropped = Some(search.assembly);
        }
    }

    /// A part of a blob that is still being fetched, if that has come.
    pub fn part(&self, object: Object) -> Option<Bytes> {
        let (mut all, part) = (self.searches.iter().map(|it| &it.assembly), object.part());
        all.find(|it| it.id.part(part) == object)?.pieces.part(part).cloned()
    }

    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        for search in &mut self.searches {
            if matches!(message, Message::Chunk(it) if it.object == search.assembly.id.part(0)) {
                search.asked.iter_mut().filter(|it| it.0.id == from).for_each(|it| it.1 = true);
            }
            search.transfer.fetcher.on_message(net, from, message);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, ledger: Option<&Ledger>) {
        self.searches.retain_mut(|search| {
            let whole = search.advance(&mut cx.net, ledger.map(|it| (it, cx.me)));
            let is_open = whole.is_none();
            cx.net.outputs.extend(whole.map(|it| Output::Blob(search.assembly.id.0, it)));
            cx.tick_soon();
            is_open
        });
    }
}

impl Search {
    fn advance(&mut self, net: &mut Net, roster: Option<(&Ledger, PeerId)>) -> Option<Bytes> {
        if self.transfer.take_in(net, &mut self.assembly) {
            (self.stranger_at, self.retry_at) = (net.now + STRANGER_GAP, net.now + RETRY_GAP);
        }
        if let Some(whole) = self.assembly.pieces.whole() {
            return Some(whole);
        }
        if net.now >= self.poll_at {
            self.poll_at =
                net.now + (net.now.since(self.began) / 100).clamp(POLL_GAP.0, POLL_GAP.1);
            self.poll(net, roster);
            // Those may have got more pieces since.
            self.transfer.fetcher.forget_what_they_lack();
        }
        let holders = self.asked.iter().filter(|it| it.1);
        let source = |it: &(Contact, _)| Source { contact: it.0, head: Round(0), is_heard: true };
        let mut sources = Vec::from_iter(holders.map(source));
        // In a fixed order, one that always denies its pieces would always be asked first.
        net.rng.shuffle(&mut sources);
        self.transfer.fetcher.enlist(sources);
        self.transfer.order(net, &self.assembly);
        if net.now >= self.retry_at {
            self.retry_at = net.now + RETRY_GAP;
            let first = self.assembly.pieces.missing().next()?;
            self.transfer.fetcher.insist(net, self.assembly.id.part(first));
        }
        None
    }

    /// Asks the links that it has asked least recently, unless those are known to have the blob.
    fn poll(&mut self, net: &mut Net, roster: Option<(&Ledger, PeerId)>) {
        let place = |id| self.asked.iter().position(|it| it.0.id == id);
        let is_unknown = |it: &Contact| place(it.id).is_none_or(|place| !self.asked[place].1);
        let links = net.links().map(|(_, link)| link).filter(|link| link.alive);
        let links = links.map(|link| link.route.unwrap_or(unrouted(link.peer)));
        let mut chosen = Vec::from_iter(links.filter(is_unknown));
        net.rng.shuffle(&mut chosen);
        chosen.sort_by_key(|it| place(it.id));
        chosen.truncate(POLLED);
        if let Some((ledger, me)) = roster.filter(|_| net.now >= self.stranger_at) {
            self.stranger_at = net.now + STRANGER_GAP;
            let mut sample = neighbours::sample(ledger, me, net.rng.u64(..));
            chosen.extend(sample.find(|it| is_unknown(it) && !chosen.contains(it)));
        }
        for contact in chosen {
            net.ask(contact, Message::Fetch(self.assembly.id.part(0), 0, 1));
            self.asked.retain(|it| it.0.id != contact.id);
            self.asked.push((contact, false));
        }
        self.asked.drain(..self.asked.len().saturating_sub(MAX_ASKED));
    }
}
