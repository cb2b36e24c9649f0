//! Answering requests for history, and for this peer's word on it.

use std::time::Duration;

use super::{Order, Server};
use crate::chain::archive::Archive;
use crate::chain::ledger::Ledger;
use crate::chain::marks::Mark;
use crate::chain::sum::Sum;
use crate::context::Context;
use crate::gossip::repair;
use crate::io::output::{Output, Read};
use crate::net::Net;
use crate::params::FOLLOW_ROUNDS;
use crate::replica::Replica;
use crate::store::record::Record;
use crate::sync::bootstrap;
use crate::types::codec::pack;
use crate::types::{HistoryId, PeerId, Position, Signature, Ticket};
use crate::wire::{MarkAnswer, MarkQuestion, Message, Object};

/// About what one parcel takes in a list.
const LIST_ENTRY_BYTES: usize = 6;
/// What the check of a proof is charged as, so that one asker gets about five a second.
const SIGNATURE_BYTES: usize = 20_000;
/// What a sketch or a patch is charged as. At 8,000 a returning player waited 3 s for its rate limit (journal 5601).
const DELTA_BYTES: usize = 2000;
/// The most rounds that a witness reads for one answer.
const MARK_READ: u64 = 256;
/// A carrier dials a witness once in this long, for all askers together. A handshake is 30 times a question.
const CARRYING_PAUSE: Duration = Duration::from_millis(100);

/// What a request is charged, in bytes, for its answer or for the read behind it. History goes at a
/// sixteenth of its size, since it uses only idle uplink.
pub(crate) fn price(request: &Message, server: &Server) -> usize {
    match *request {
        Message::Fetch(object @ Object::Sketch(..), ..) if !server.has_loaded(object) => {
            DELTA_BYTES
        }
        Message::FetchPatch(name, ref it, ..)
            if !server.has_loaded(Object::Patch(name, it.tag())) =>
        {
            DELTA_BYTES
        }
        Message::Fetch(object, ..) if object.is_games() => 1000,
        Message::Fetch(object, _, chunks) | Message::FetchPast(object, _, chunks) => {
            let asked = if server.has_loaded(object) { chunks } else { u128::MAX };
            1000 + 55 * asked.count_ones() as usize
        }
        Message::AskProofs(_, mask) => size_of::<Sum>() * mask.count_ones() as usize,
        Message::AskWitness(ref question) if let Some(object) = question.lacks => {
            price(&Message::Fetch(object, 0, 1), server)
        }
        Message::AskMark(ref it) if it.from.is_some() => 1000 + 55 * u128::BITS as usize,
        Message::Resealed(..) => 1000 + 55 * u128::BITS as usize,
        Message::Rival(_) => SIGNATURE_BYTES,
        _ => 1000,
    }
}

/// Whether a link that serves asks for history that, by its own heartbeats, it has or will soon
/// have. To get any it must own up to being behind, and is then trusted with no relaying.
fn says_it_has(net: &Net, asker: PeerId, ledger: &Ledger, object: Object) -> bool {
    let link = net.find(asker).map(|id| &net[id]);
    link.filter(|link| link.alive && link.heartbeat.flags.serving).is_some_and(
        |link| match object {
            Object::Sets(from, _) => link.heartbeat.head.since(from) >= FOLLOW_ROUNDS,
            Object::Checkpoint(..) => ledger.head.since(link.heartbeat.head) <= FOLLOW_ROUNDS,
            _ => false,
        },
    )
}

/// What this peer's answers say of it, besides what its ledger has.
#[derive(Clone, Copy)]
pub(crate) struct Vantage {
    /// The position of the snapshot that a newcomer will get.
    pub snapshot: Option<Position>,
    /// It knows of no reason to think that it is behind.
    pub is_level: bool,
    /// The latest history that it has heard of.
    pub history: HistoryId,
}

/// Passes a question on to a witness, if that is a member.
fn carry(cx: &mut Context, ledger: &Ledger, witness: PeerId, question: Message) {
    let (net, dials) = (&mut cx.net, &mut cx.rate_limits.replies);
    if let Some((_, member)) = ledger.roster.find(witness)
        && (net.find(witness).is_some()
            || (!dials.is_over(net.now, cx.me) && dials.covers(net.now, cx.me, CARRYING_PAUSE)))
    {
        net.ask(member.contact, question);
    }
}

/// Answers a question about this peer's history, to the asker or its carrier.
fn name_mark(
    cx: &mut Context,
    ledger: &Ledger,
    vantage: Vantage,
    (to, question, mark): (PeerId, MarkQuestion, Mark),
) {
    let mut answer = MarkAnswer {
        question,
        mark,
        settled: vantage.is_level.then(|| ledger.settled()),
        history: vantage.history,
        signature: Signature(Default::default()),
    };
    answer.signature = cx.identity.sign(&answer.statement(&ledger.world));
    cx.net.send_message(to, None, Message::Mark(Box::new(answer)));
}

impl Server {
    /// Answers a question about this peer's history, if these are the records that were read for one.
    pub fn answer_mark(
        &mut self,
        cx: &mut Context,
        (ledger, vantage): (&Ledger, Vantage),
        ticket: Ticket,
        records: &[Record],
    ) {
        if let Some(order) = self.read_mark(ticket, records) {
            name_mark(cx, ledger, vantage, order);
        }
    }

    /// Answers the requests that need a ledger.
    pub fn answer(
        &mut self,
        cx: &mut Context,
        (replica, vantage, archive): (&Replica, Vantage, &Archive),
        (to, ticket): (PeerId, Ticket),
        request: Message,
    ) {
        let snapshot = (vantage.snapshot, self.oldest_checkpoint);
        let net = &mut cx.net;
        let ledger = replica.ledger();
        // To name a checkpoint and deny an earlier round that is on its way to the disk would make the asker skip.
        let unwritten = cx.log.delivered().0 + 1..=ledger.checkpoint.0;
        let is_unwritten = |it| matches!(it, Object::Sets(from, _) if unwritten.contains(&from));
        match request {
            Message::AskList(round, digest, salt) => {
                if let Some(set) = replica.window().set(round, digest)
                    && cx.rate_limits.proofs.grant(net, to, LIST_ENTRY_BYTES * set.parcels().len())
                {
                    let entries = set.entries(salt);
                    net.send_messages(
                        to,
                        None,
                        repair::list_parts(round, digest, salt, &entries).map(Message::List),
                    );
                }
            }
            Message::AskCheckpoint(least, most) => {
                if let Some(start) = bootstrap::start(ledger, to, snapshot, (least, most)) {
                    net.send_message(to, None, Message::Checkpoint(least, start));
                }
            }
            Message::AskLeap(least, most) => {
                let start = bootstrap::leap(ledger, to, (least, most), self.oldest_checkpoint);
                // The founding's says that there is none, so the asker need not wait.
                let start = start.or_else(|| ledger.checkpoints().next());
                net.send_messages(
                    to,
                    None,
                    start.map(|it| Message::Checkpoint(least, it)).into_iter(),
                );
            }
            Message::AskWitness(ref question) if question.witness == cx.me => {
                if let Some(start) =
                    bootstrap::start(ledger, question.asker, snapshot, question.rounds)
                {
                    let signature = cx.identity.sign(&question.statement(&ledger.world, start));
                    let answer = Message::Testimony(Box::new((**question, start, signature)));
                    match question.lacks {
                        Some(object) if is_unwritten(object) => {}
                        Some(object) => {
                            let order =
                                Order { denial: Some(answer), ..Order::new(to, object, (0, 1)) };
                            self.order(net, ticket, order)
                        }
                        None => net.send_message(to, None, answer),
                    }
                }
            }
            Message::AskWitness(ref it) if it.asker == to => carry(cx, ledger, it.witness, request),
            Message::AskMark(question) if question.witness == cx.me => {
                let Some(mark) = replica.marks().up_to(ledger, question.round) else { return };
                let from = question.from.filter(|&it| mark.round < it && it <= ledger.head);
                match from.filter(|&it| it <= question.round) {
                    None => name_mark(cx, ledger, vantage, (to, *question, mark)),
                    // To deny a round that is on its way to the disk could make the asker skip it.
                    Some(from) if from > cx.log.delivered().0 => {}
                    Some(from) => {
                        let count = (question.round.since(from).min(MARK_READ - 1) + 1) as _;
                        if self.await_mark(ticket, (to, *question, mark)) {
                            net.outputs
                                .push_back(Output::Read(ticket, Read::Blocks { from, count }));
                        }
                    }
                }
            }
            Message::AskMark(ref it) if it.asker == to => carry(cx, ledger, it.witness, request),
            Message::Mark(ref it)
                if it.question.witness == to && ledger.roster.find(to).is_some() =>
            {
                net.send_message(it.question.asker, None, request)
            }
            Message::Testimony(ref it)
                if it.0.witness == to && ledger.roster.find(to).is_some() =>
            {
                net.send_message(it.0.asker, None, request)
            }
            // A crowd with old tickets must learn this even while all places for orders are taken.
            Message::Fetch(object @ Object::Checkpoint(round, _), ..)
            | Message::FetchPast(object @ Object::Checkpoint(round, _), ..)
                if round < self.oldest_checkpoint || ledger.had_no_checkpoint_at(round) =>
            {
                net.send_message(to, None, Message::Missing(object))
            }
            Message::FetchPatch(name, patch, first, mask) => {
                let order = Order::new(to, Object::Patch(name, patch.tag()), (first, mask));
                self.order(net, ticket, Order { patch: Some(patch), ..order })
            }
            // Its tag alone does not say what a patch is.
            Message::Fetch(Object::Patch(..), ..) => {}
            Message::Fetch(object, first, mask)
                if !says_it_has(net, to, ledger, object) && !is_unwritten(object) =>
            {
                let is_loaded = self.has_loaded(object);
                self.order(net, ticket, Order::new(to, object, (first, mask)));
                if let (Object::Handovers(from), false) = (object, is_loaded)
                    && let Some(page) = archive.page(ledger, from)
                {
                    self.fill(ticket, pack(&page).into());
                }
            }
            Message::FetchPast(
                object @ (Object::Checkpoint(..) | Object::Sets(..)),
                first,
                mask,
            ) if !is_unwritten(object) => {
                let order = Order { can_wait: true, ..Order::new(to, object, (first, mask)) };
                self.order(net, ticket, order)
            }
            _ => {}
        }
    }
}
