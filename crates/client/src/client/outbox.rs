//! A client's own events, from the call until its stream shows what became of each.
//!
//! The ledger delivers one copy of a signed event however many gateways carry it, and none after its last round. So
//! a client sends again freely, and goes only by what it has proved. A gateway's word can hurry a retry, or end the
//! retries, and never decides an answer.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use murmuration_chain::client_event::{ClientEvent, Key, LIFE_ROUNDS, Terms, Void};
use murmuration_chain::keys;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{
    Event, EventId, Hash, HistoryId, Identity, Post, Refused, Round, Ticket, Time,
};

use super::connections::Connections;
use super::{Output, Receipt};
use crate::wire::Request;
use crate::{Bookmark, ConnectionId};

/// Longer than nearly any event takes to be proved in a large world of busy machines. Each second copy takes the world's
/// room, so a shorter wait would slow a slow world further (journal 1483). A gateway that dies is left sooner.
const TRY_ANOTHER_AFTER: Duration = Duration::from_secs(3);
/// A gateway gives out its room anew at each beat.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(400);
/// How often an event is signed for new rounds, and how long a call lasts if no rounds pass.
const LIVES: u32 = 3;
const LONGEST_CALL: Duration = Duration::from_secs(30);
/// What may be on its way, and what may wait. The first can be sent twice a second within a gateway's limit.
const ROOM_BYTES: (usize, usize) = (256 << 10, 16 << 20);
/// The ledger remembers no more idempotency keys than this, for all clients together.
const KEYS_KEPT: usize = murmuration_chain::clients::ROOM;
const CALL_BYTES: usize = 768;
const BUSY: Refused = Refused::Busy { retry_after: Duration::from_secs(1) };

struct Call {
    ticket: Ticket,
    post: Post,
    key: Key,
    made: Time,
    /// There is one while a copy may yet be delivered.
    signed: Option<ClientEvent>,
    lives: u32,
    /// The first round of an earlier call with its key. The ledger takes it only if it remembers all since then.
    retries_from: Option<Round>,
    sent: Option<Time>,
    /// It is signed no more, and gets this answer unless a copy is delivered after all.
    doom: Option<Refused>,
}

impl Call {
    fn bytes(&self) -> usize {
        CALL_BYTES + self.post.payload.len()
    }
}

/// Whether to try again is of no use.
fn lasts(why: &Void) -> bool {
    matches!(
        why,
        Void::Unsupported | Void::ReadOnly | Void::Barred(_) | Void::Member | Void::Forged
    )
}

pub(super) struct Outbox {
    identity: Identity,
    scope: Hash,
    seed: Hash,
    tickets: u64,
    calls: VecDeque<Call>,
    bytes: usize,
    /// It has seen its own events of every round from its calls' first through this one.
    head: Round,
    /// The gateway that its events go to, and when to try the other because that has refused one.
    carrier: Option<ConnectionId>,
    retry_at: Option<Time>,
    answers: Vec<Output>,
    /// The round in which each idempotency key was first used, and those keys, oldest first.
    first_uses: (BTreeMap<Key, Round>, VecDeque<Key>),
}

impl Outbox {
    pub fn new(identity: Identity, scope: Hash, seed: Hash) -> Self {
        let (tickets, calls, bytes, head, carrier, retry_at, answers, first_uses) =
            Default::default();
        Self {
            identity,
            scope,
            seed,
            tickets,
            calls,
            bytes,
            head,
            carrier,
            retry_at,
            answers,
            first_uses,
        }
    }

    pub fn call(&mut self, now: Time, post: Post, key: Option<&[u8]>) -> Result<Ticket, Refused> {
        if self.bytes > ROOM_BYTES.1 {
            return Err(BUSY);
        }
        self.tickets += 1;
        let random = prefix(blake3::keyed_hash(&self.seed, &self.tickets.to_le_bytes()).as_bytes());
        let chosen = key.map(|it| Key::Chosen(keys::hash(self.identity.id(), it)));
        let (ticket, key) =
            (Ticket(self.tickets), chosen.unwrap_or(Key::Fresh(u64::from_le_bytes(random))));
        let retries_from = chosen.and_then(|key| self.note_use(key));
        let call = Call {
            ticket,
            post,
            key,
            made: now,
            signed: None,
            lives: 0,
            retries_from,
            sent: None,
            doom: None,
        };
        self.bytes += call.bytes();
        self.calls.push_back(call);
        Ok(ticket)
    }

    /// Returns the round of the key's first use, unless this is that.
    fn note_use(&mut self, key: Key) -> Option<Round> {
        let (rounds, order) = &mut self.first_uses;
        let first = rounds.get(&key).copied();
        if first.is_none() {
            rounds.insert(key, self.head);
            order.push_back(key);
            order
                .drain(..order.len().saturating_sub(KEYS_KEPT))
                .for_each(|it| _ = rounds.remove(&it));
        }
        first
    }

    /// Answers and takes out the calls for which there is an answer.
    fn settle(&mut self, mut answer: impl FnMut(&mut Call) -> Option<Output>) {
        self.calls.retain_mut(|call| {
            let Some(answer) = answer(call) else { return true };
            self.bytes -= call.bytes();
            self.answers.push(answer);
            false
        });
    }

    /// Takes any proved event, with the hash of its key.
    pub fn on_event(&mut self, event: &Event, key: Option<u64>, place: Bookmark) {
        if !self.calls.is_empty() && event.id.broadcaster == self.identity.id() {
            self.settle(|call| {
                (Some(call.key.number()) == key).then(|| {
                    match (&call.post.topic, &call.post.payload) == (&event.topic, &event.payload) {
                        true => accepted(call.ticket, event.id, place),
                        false => Output::Refused(call.ticket, Refused::KeyReused),
                    }
                })
            });
        }
    }

    /// All events of these rounds have been shown to it. Those of any rounds that it skipped never will be.
    pub fn on_rounds(&mut self, rounds: RangeInclusive<Round>) {
        if *rounds.start() > self.head + 1 && self.calls.iter().any(|it| it.signed.is_some()) {
            self.give_up(BUSY);
        }
        self.head = self.head.max(*rounds.end());
    }

    /// Ends every call: as unknown if a copy may be out, and else with this refusal.
    pub fn give_up(&mut self, why: Refused) {
        self.settle(|call| Some(failed(call, why, false)));
    }

    /// The client has moved to another gateway, so its events go there too.
    pub fn on_move(&mut self) {
        self.carrier = None;
    }

    /// A gateway says that it has not carried an event.
    pub fn on_not_carried(&mut self, now: Time, from: ConnectionId, key: Key, why: Option<Void>) {
        let Some(index) = self.calls.iter().position(|it| it.key == key) else { return };
        if self.carrier == Some(from) {
            self.retry_at.get_or_insert(now + PAUSE_AFTER_REFUSAL);
        }
        if let Some(why) = why.filter(lasts) {
            self.calls.range_mut(index..).for_each(|it| it.doom = Some(Refused::Client(why)));
        }
    }

    /// Answers what can be answered. If the client is live in a `history`, it also signs and sends what is due.
    pub fn work(
        &mut self,
        now: Time,
        history: Option<HistoryId>,
        ledger: Option<&Ledger>,
        connections: &mut Connections,
    ) {
        if self.calls.front().is_some_and(|it| now.since(it.made) > LONGEST_CALL) {
            self.give_up(BUSY);
        }
        let (head, mut doom) = (self.head, None);
        self.settle(|call| {
            if call.signed.take_if(|it| it.terms.until <= head).is_some() && call.lives >= LIVES {
                doom = Some(BUSY);
            }
            call.doom = call.doom.or(doom);
            Some(failed(call, call.doom.filter(|_| call.signed.is_none())?, ledger.is_some()))
        });
        if let Some(history) = history {
            self.sign(history, ledger.filter(|it| it.head == head));
        }
        self.send(now, connections);
        self.flush(connections);
    }

    pub fn flush(&mut self, connections: &mut Connections) {
        connections.outputs.extend(self.answers.drain(..));
    }

    fn sign(&mut self, history: HistoryId, ledger: Option<&Ledger>) {
        let (identity, scope, from) = (self.identity.clone(), self.scope, self.head);
        let (mut bytes, mut last, mut is_after_new) = (0, None, false);
        self.settle(|call| {
            bytes += call.bytes();
            if call.doom.is_some() || bytes > ROOM_BYTES.0 {
                return None;
            } else if call.signed.is_none() {
                let (key, follows) = (call.key, last.filter(|&it| it != call.key));
                let terms = Terms {
                    history,
                    key,
                    follows,
                    from: call.retries_from.unwrap_or(from),
                    until: from + LIFE_ROUNDS,
                };
                let event = ClientEvent::sign(&scope, &identity, terms, call.post.clone());
                match ledger.map(|it| (it.answer(&event), it.admits(&event))) {
                    Some((Some(Ok(it)), _)) => {
                        return Some(accepted(
                            call.ticket,
                            it.id,
                            Bookmark::new(it.position, history),
                        ));
                    }
                    Some((Some(Err(why)), _)) => return Some(Output::Refused(call.ticket, why)),
                    Some((_, Err(Void::Forgotten))) if call.retries_from.is_some() => {
                        return Some(Output::Unknown(call.ticket));
                    }
                    Some((_, Err(why))) if lasts(&why) => {
                        return Some(Output::Refused(call.ticket, Refused::Client(why)));
                    }
                    _ => {
                        (call.signed, call.lives, is_after_new) =
                            (Some(event), call.lives + 1, true)
                    }
                }
            }
            // One that came before its forerunner was void.
            call.sent.take_if(|_| is_after_new);
            last = Some(call.key);
            None
        });
    }

    fn send(&mut self, now: Time, connections: &mut Connections) {
        let oldest = self.calls.iter().find_map(|it| it.sent);
        let is_overdue = oldest.is_some_and(|it| now.since(it) >= TRY_ANOTHER_AFTER)
            | self.retry_at.take_if(|it| now >= *it).is_some();
        let mut both =
            connections.server().into_iter().chain(connections.standby()).map(|it| it.id);
        if is_overdue || !both.clone().any(|it| Some(it) == self.carrier) {
            self.carrier = both.clone().find(|&it| Some(it) != self.carrier).or(both.next());
            self.calls.iter_mut().for_each(|it| it.sent = None);
        }
        let Some(carrier) = self.carrier else { return };
        for call in self.calls.iter_mut().filter(|it| it.sent.is_none()) {
            if let Some(event) = &call.signed {
                connections.send(carrier, &Request::Publish(event.bytes.clone()));
                call.sent = Some(now);
            }
        }
    }
}

fn accepted(ticket: Ticket, id: EventId, place: Bookmark) -> Output {
    Output::Accepted(ticket, Receipt { id, position: place.position, place })
}

/// Only a ledger can show that no earlier call with the same idempotency key was delivered.
fn failed(call: &Call, why: Refused, has_ledger: bool) -> Output {
    let may_be_retry = matches!(call.key, Key::Chosen(_)) && !(has_ledger && call.lives > 0);
    if call.signed.is_some() || may_be_retry {
        Output::Unknown(call.ticket)
    } else {
        Output::Refused(call.ticket, why)
    }
}
