//! Finding the world, for a peer whose links do not lead there.
//!
//! Such a peer asks its contacts, and random members of the last roster that it knows, how far the
//! world has got. Their answers only say where to fetch from.

use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::gossip::neighbours;
use crate::net::Net;
use crate::net::link::LinkId;
use crate::net::links::unrouted;
use crate::sync::fetch::Source;
use crate::types::codec::prefix;
use crate::types::rng::Rng;
use crate::types::{CheckpointId, Contact, PeerId, Position, Round, Time};
use crate::wire::{BootstrapInfo, Message};

/// How many peers an answer names.
const NAMED_PEERS: usize = 12;
/// How many contacts, members and former members are asked at a time.
const CONTACTS_ASKED: usize = 8;
const MEMBERS_ASKED: usize = 2;
const FORMER_MEMBERS_ASKED: usize = 4;
/// The pause between requests grows from the first to the second while they bring nothing.
const PAUSE: (Duration, Duration) = (Duration::from_millis(400), Duration::from_secs(3));
/// Bounds the requests and the answers that are remembered.
const REMEMBERED: usize = 32;
/// A newcomer replays a world's whole history while its parcels take no more than this.
const SHORT_HISTORY_BYTES: u64 = 4 << 20;

pub(crate) struct Bootstrap {
    pub contacts: Vec<Contact>,
    /// The latest first, as are the answers.
    asked: Vec<Contact>,
    pub answers: Vec<(Contact, BootstrapInfo)>,
    /// When the first of those came, and how many peers it named.
    first_answer: (Time, usize),
    /// The round that the last request named.
    least: Round,
    ask_at: Time,
    pause: Duration,
}

impl Bootstrap {
    pub fn new(contacts: Vec<Contact>) -> Self {
        Self {
            contacts,
            asked: Vec::new(),
            answers: Vec::new(),
            first_answer: (Time(0), 0),
            least: Round(0),
            ask_at: Time(0),
            pause: PAUSE.0,
        }
    }

    /// Asks some peers, if that is due, for a checkpoint from round `least` on.
    pub fn ask(&mut self, net: &mut Net, (me, ledger): (PeerId, Option<&Ledger>), least: Round) {
        if net.now < self.ask_at {
            return;
        }
        (self.ask_at, self.pause) = (net.now + self.pause, (self.pause * 9 / 8).min(PAUSE.1));
        let mut whom = net.rng.choose_multiple(self.contacts.iter().copied(), CONTACTS_ASKED);
        if let Some(ledger) = ledger {
            whom.extend(neighbours::sample(ledger, me, net.rng.u64(..)).take(MEMBERS_ASKED));
            let former = ledger.roster.former().iter().copied().filter(|it| it.id != me);
            whom.extend(net.rng.choose_multiple(former, FORMER_MEMBERS_ASKED));
            // A peer that called this one may be all that is left of its world.
            let ahead = net.links().filter(|(_, it)| it.alive && it.heartbeat.head > ledger.head);
            let ahead = Vec::from_iter(ahead.map(|(_, it)| it.route.unwrap_or(unrouted(it.peer))));
            whom.extend(net.rng.choice(ahead));
        }
        self.least = least;
        self.request(net, &whom);
    }

    /// Asks these peers now.
    pub fn request(&mut self, net: &mut Net, peers: &[Contact]) {
        for &peer in peers {
            net.ask(peer, Message::AskBootstrap(self.least));
            self.asked.retain(|asked| asked.id != peer.id);
            self.asked.insert(0, peer);
        }
        self.asked.truncate(REMEMBERED);
    }

    /// The peer has moved on, so its next request need not wait long.
    pub fn on_progress(&mut self) {
        self.pause = PAUSE.0;
    }

    /// A checkpoint is about to be chosen, so it asks at once, and [`Self::starts`] waits for the answers.
    pub fn hurry(&mut self, now: Time) {
        (self.ask_at, self.first_answer.0) = (now, now);
    }

    /// Takes an answer. The peers that the first one names are asked too, since the first may have no
    /// snapshot to go by, and they will be needed as servers.
    pub fn on_info(&mut self, net: &mut Net, me: PeerId, from: PeerId, mut info: BootstrapInfo) {
        let Some(place) = self.asked.iter().position(|asked| asked.id == from) else { return };
        let peer = self.asked.remove(place);
        info.peers.retain(|peer| ![me, from].contains(&peer.id));
        info.peers.truncate(NAMED_PEERS);
        if self.answers.is_empty() {
            self.first_answer = (net.now, info.peers.len());
            self.request(net, &info.peers);
        }
        self.answers.retain(|(known, _)| known.id != from);
        self.answers.insert(0, (peer, info));
        self.answers.truncate(REMEMBERED);
    }

    /// The checkpoints that the answers name, once most of those asked have had time to answer.
    pub fn starts(&self, now: Time) -> Option<impl Iterator<Item = CheckpointId>> {
        let (then, named) = self.first_answer;
        let is_enough = self.answers.len() > named.div_ceil(2) || now.since(then) > PAUSE.0 * 2;
        is_enough.then(|| self.answers.iter().map(|(_, info)| info.start))
    }

    /// Those that have answered and those that they named, if they claim to be past `head`.
    pub fn sources(&self, head: Option<Round>) -> impl Iterator<Item = Source> {
        let ahead = self.answers.iter().filter(move |(_, info)| Some(info.head) > head);
        let answered = ahead.clone().map(|(peer, info)| (*peer, info.head, true));
        let named = ahead.flat_map(|(_, info)| info.peers.iter().map(|&it| (it, info.head, false)));
        answered.chain(named).map(|(contact, head, is_heard)| Source { contact, head, is_heard })
    }
}

/// Where a newcomer should start: at the beginning of a short history, or else before the newest
/// `snapshot`, so that its game finds every later event in the stream. If that is before round
/// `least`, it is the newest checkpoint. Logs drop stretches that have no events, so a peer that asks
/// from within one is sent to its end, and misses nothing.
pub(crate) fn start(ledger: &Ledger, snapshot: Option<Position>, least: Round) -> CheckpointId {
    let mut all = ledger.checkpoints();
    let is_short = ledger.bytes <= SHORT_HISTORY_BYTES;
    let first = all.clone().next().filter(|_| is_short);
    let covered = all.clone().rfind(|it| Some(it.position) <= snapshot);
    let reached = all.clone().rfind(|it| it.round < least).map(|it| it.position);
    let after_quiet = all.clone().rfind(|it| Some(it.position) == reached);
    let mut choices =
        [first, after_quiet, covered].into_iter().flatten().filter(|it| it.round >= least);
    choices.next().or(all.next_back()).expect("a ledger begins with a checkpoint")
}

/// Some of the strongest `relays`, to name in an answer. One `asker` keeps getting the same, which
/// saves it handshakes.
pub(crate) fn named_peers(net: &Net, asker: PeerId, relays: &[LinkId]) -> Vec<Contact> {
    let mut relays = Vec::from_iter(relays.iter().map(|&id| &net[id]));
    relays.sort_by_key(|link| std::cmp::Reverse(link.heartbeat.uplink));
    let strong = relays.iter().filter_map(|link| link.route).take(2 * NAMED_PEERS);
    let mut dice = Rng::with_seed(u64::from_le_bytes(prefix(&asker.0)));
    dice.choose_multiple(strong, NAMED_PEERS)
}
