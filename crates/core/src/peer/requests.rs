//! Answering other peers' requests, as far as the uplink and each asker's rate limit allow.

use std::cmp::Reverse;

use super::Peer;
use crate::chain::change::Change;
use crate::chain::ledger::Ledger;
use crate::gossip::proximity;
use crate::gossip::push::ANSWER_BACKLOG;
use crate::gossip::repair;
use crate::io::output::{Output, Read};
use crate::members::roll_call::RollCall;
use crate::net::Net;
use crate::net::link::LinkId;
use crate::params::FOLLOW_ROUNDS;
use crate::store::record::Record;
use crate::sync::transfer::Server;
use crate::sync::trust::ADVISERS;
use crate::types::codec::prefix;
use crate::types::{PeerId, Position, Round, Ticket};
use crate::wire::{Directions, Message, Object};

/// A newcomer replays a world's whole history while it is within both of these.
const SHORT_HISTORY_BYTES: u64 = 4 << 20;
const SHORT_HISTORY_ROUNDS: Round = Round(1 << 15);
/// About what one parcel takes in a list.
const LIST_ENTRY_BYTES: usize = 3;
/// How many reads of the log for old chain hashes may be under way.
const MAX_CHAIN_HASH_READS: usize = 16;

/// What a request is charged, in bytes, for its answer or for the read behind it. History goes at a
/// sixteenth of its size, since it uses only idle uplink.
fn price(request: &Message, server: &Server) -> usize {
    match *request {
        Message::Fetch(object @ (Object::Sets(..) | Object::Checkpoint(..)), _, chunks) => {
            let asked = if server.has_loaded(object) { chunks } else { u128::MAX };
            1000 + 55 * asked.count_ones() as usize
        }
        _ => 1000,
    }
}

/// Where a newcomer should start, and some of the strongest `relays` to check that with. One
/// `asker` keeps getting the same, which saves it handshakes.
fn directions(net: &Net, asker: PeerId, ledger: &Ledger, relays: &[LinkId]) -> Directions {
    let short = ledger.bytes <= SHORT_HISTORY_BYTES && ledger.head <= SHORT_HISTORY_ROUNDS;
    let start = if short { Position(0) } else { ledger.checkpoint.1 };
    let mut relays: Vec<_> = relays.iter().map(|&id| &net[id]).collect();
    relays.sort_by_key(|link| Reverse(link.heartbeat.uplink));
    let strong: Vec<_> = relays.iter().filter_map(|link| link.route).take(2 * ADVISERS).collect();
    let mut dice = fastrand::Rng::with_seed(u64::from_le_bytes(prefix(&asker.0)));
    Directions { head: ledger.head, start, advisers: dice.choose_multiple(strong, ADVISERS) }
}

/// Whether a link that votes asks for history that, by its own heartbeats, it has or will soon
/// have. To get any it must own up to being behind, and is then trusted with no relaying.
fn says_it_has(net: &Net, asker: PeerId, ledger: &Ledger, object: Object) -> bool {
    let link = net.find(asker).map(|id| &net[id]);
    link.filter(|link| link.alive && link.heartbeat.flags.voting).is_some_and(|link| match object {
        Object::Sets(from, _) => link.heartbeat.head.since(from) >= FOLLOW_ROUNDS,
        Object::Checkpoint(..) => ledger.head.since(link.heartbeat.head) <= FOLLOW_ROUNDS,
        _ => false,
    })
}

impl Peer {
    pub(super) fn on_request(&mut self, from: PeerId, request: Message) {
        if self.net.backlog() >= ANSWER_BACKLOG {
            self.net.counters.dropped_over_limit += 1;
        } else if self.rate_limits.requests.grant(
            &mut self.net,
            from,
            price(&request, &self.server),
        ) {
            match request {
                Message::AskSnapshots => {
                    self.net.send_message(from, None, Message::Snapshots(self.offers()))
                }
                request => self.answer(from, request),
            }
        }
    }

    /// Answers the requests that need a ledger.
    fn answer(&mut self, to: PeerId, request: Message) {
        let ticket = self.ticket();
        let (Some(replica), net) = (&self.replica, &mut self.net) else { return };
        let ledger = &replica.ledger;
        match request {
            Message::AskList(round, digest, salt) => {
                if let Some(set) = replica.window.set(round, digest)
                    && self.rate_limits.requests.grant(
                        net,
                        to,
                        LIST_ENTRY_BYTES * set.parcels().len(),
                    )
                {
                    repair::send(net, to, round, digest, salt, set);
                }
            }
            Message::Apply(application) => {
                let clock = replica.clock.read(net.now);
                if application.contact.id == to
                    && ledger.roster.find(to).is_none()
                    && application.is_valid(&ledger.world, clock.0)
                    && ledger.gate.admits(to, application.certificate.as_ref()).is_ok()
                {
                    self.publisher.change(clock, Change::Join(application));
                }
            }
            Message::CallRoll if !self.membership.leaving => {
                net.send_message(to, None, RollCall::answer(ledger))
            }
            Message::AskNeighbours => proximity::answer(net, to),
            Message::AskDirections => {
                let directions = directions(net, to, ledger, self.gossip.relays());
                net.send_message(to, None, Message::Directions(directions));
            }
            Message::AskChainHash(round) => self.answer_chain_hash(to, ticket, round),
            Message::Fetch(object, first, mask) if !says_it_has(net, to, ledger, object) => {
                self.server.order(net, ticket, to, object, first, mask)
            }
            _ => {}
        }
    }

    /// Tells the chain after a round, from the log if the ledger no longer remembers it.
    fn answer_chain_hash(&mut self, to: PeerId, ticket: Ticket, round: Round) {
        let (Some(replica), net) = (&self.replica, &mut self.net) else { return };
        if let Some(chain_hash) = replica.ledger.chain_hash(round) {
            net.send_message(to, None, Message::ChainHash(round, chain_hash));
        } else if round < replica.ledger.head && self.chain_hash_reads.len() < MAX_CHAIN_HASH_READS
        {
            self.chain_hash_reads.push((ticket, to));
            net.outputs.push_back(Output::Read(ticket, Read::Blocks { from: round, count: 1 }));
        }
    }

    pub(super) fn answer_old_chain_hash(&mut self, ticket: Ticket, records: &[Record]) {
        let Some(place) = self.chain_hash_reads.iter().position(|&(asked, _)| asked == ticket)
        else {
            return;
        };
        let (_, to) = self.chain_hash_reads.swap_remove(place);
        if let [Record::Block(block)] = records {
            self.net.send_message(
                to,
                None,
                Message::ChainHash(block.round(), prefix(&block.chain)),
            );
        }
    }
}
