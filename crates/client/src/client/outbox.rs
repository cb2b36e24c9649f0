//! A client's own events, from the call until its stream shows what became of each.
//!
//! The ledger delivers one copy of a signed event however many gateways carry it, and none after its last round. So
//! a client sends again freely, and goes only by what it has proved. A gateway's word can hurry a retry, or end the
//! retries, and never decides an answer.
//!
//! An event has one *entry* until its last signature has expired, and calls only wait on entries. Each entry counts
//! only once the key of the one before has an event. A retry's key may have one already, which would cut that chain.
//! So nothing is signed behind a possible retry until that is the first entry. Another run may yet use a key that
//! was new, so any other entry is named by its [alias](Terms::alias), where the ledger's version has those.

use std::collections::VecDeque;
use std::time::Duration;

use murmuration_chain::client_event::{ClientEvent, Key, LIFE_ROUNDS, Terms, Void};
use murmuration_chain::keys;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{
    Event, Hash, HistoryId, Identity, LedgerVersion, Position, Post, Refused, Round, Ticket, Time,
};

use super::connections::Connections;
use super::keys::{Keys, Verdict, round_of};
use super::trust::Trust;
use super::{Fault, Output, Receipt};
use crate::stream::Moment;
use crate::wire::Request;
use crate::{Bookmark, ConnectionId};

/// Longer than nearly any event takes to be proved in a large world of busy machines. Each second copy takes the world's
/// room, so a shorter wait would slow a slow world further (journal 1483). A gateway that dies is left sooner.
const TRY_ANOTHER_AFTER: Duration = Duration::from_secs(3);
/// A gateway gives out its room anew at each beat.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(400);
/// How often an event is signed for new rounds, and how long a call lasts if no rounds pass. Where rounds end early it is
/// signed more often, until the last life would have begun in whole periods.
const LIVES: u64 = 3;
const LONGEST_CALL: Duration = Duration::from_secs(30);
/// What may be on its way, and what may wait. The first can be sent twice a second within a gateway's limit.
const ROOM_BYTES: (usize, usize) = (256 << 10, 16 << 20);
const CALL_BYTES: usize = 768;
/// Possible retries go two at a time, so this many take about as long as a checkpoint does, which shows that they are none.
const FEW_HELD_UP: usize = 8;
const BUSY: Refused = Refused::Busy { retry_after: Duration::from_secs(1) };

/// A receipt or a refusal, or else the call's fate is unknown.
type Answer = Option<Result<Receipt, Refused>>;

struct Entry {
    post: Post,
    key: Key,
    /// What the next entry follows, unless this is the first: the alias of its last copy, or else its key.
    alias: Key,
    /// The calls that wait on it, and when each was made, oldest first.
    calls: VecDeque<(Ticket, Time)>,
    /// The copy to send, and when it was sent.
    signed: Option<(ClientEvent, Option<Time>)>,
    /// The last round that could deliver any copy, until the client has seen that round.
    valid_until: Option<(HistoryId, Round)>,
    /// No copy's event is before this round. An older event with its key may be one that the world has forgotten.
    signed_at: Round,
    /// From this round on, no copy can count that another run signed before the call.
    alone_from: Option<Round>,
    lives: u64,
    /// The world time of its latest call.
    began: u64,
    /// Its key had no event when it was signed, as far as the client has seen since.
    is_undelivered: bool,
    /// No other run's copy can give its key an event before its turn either.
    is_new: bool,
    /// No other call of this client has used its key, and the client has seen all of its rounds.
    is_only_use: bool,
    /// It is signed no more, and gets this answer unless a copy is delivered after all.
    doom: Option<Refused>,
}

impl Entry {
    fn bytes(&self) -> usize {
        CALL_BYTES * self.calls.len().max(1) + self.post.payload.len()
    }

    /// Every failure passes through this. A refusal means that the key has no event, and that no copy can make one.
    fn failure(&self, why: Refused) -> Answer {
        (self.is_undelivered && self.valid_until.is_none()).then_some(Err(why))
    }

    /// The answer, if its key has an event with these contents.
    fn outcome(&self, receipt: Receipt, fingerprint: [u8; 4]) -> Answer {
        Some((fingerprint == self.post.fingerprint()).then_some(receipt).ok_or(Refused::KeyReused))
    }
}

fn output(ticket: Ticket, answer: Answer) -> Output {
    match answer {
        Some(Ok(receipt)) => Output::Accepted(ticket, receipt),
        Some(Err(why)) => Output::Refused(ticket, why),
        None => Output::Unknown(ticket),
    }
}

/// Whether to try again is of no use.
fn lasts(why: &Void) -> bool {
    matches!(
        why,
        Void::Unsupported
            | Void::ReadOnly
            | Void::Barred(_)
            | Void::Member
            | Void::Forged
            | Void::Reserved
    )
}

pub(super) struct Outbox {
    identity: Identity,
    scope: Hash,
    seed: Hash,
    tickets: u64,
    entries: VecDeque<Entry>,
    bytes: usize,
    pub keys: Keys,
    /// The last round that its reader has proved, and the position and the periods of world time there.
    head: Round,
    position: Position,
    time: u64,
    /// It has been shown its entries' events up to here.
    seen: Position,
    /// The key and the alias of the last entry that was delivered.
    last_delivered: Option<[Key; 2]>,
    pub ledger_version: LedgerVersion,
    /// From this round on, nothing that an earlier run signed can count.
    alone_from: Option<Round>,
    /// Entries wait behind possible retries for longer than it takes to fetch a checkpoint.
    is_held_up: bool,
    /// The gateway that its events go to, and when to try the other because that has refused one.
    carrier: Option<ConnectionId>,
    retry_at: Option<Time>,
    /// Since when its two gateways have had events to carry, and none has been delivered.
    fruitless_since: Option<Time>,
    answers: Vec<Output>,
}

impl Outbox {
    pub fn new(identity: Identity, scope: Hash, seed: Hash, round_ms: u32) -> Self {
        Self {
            keys: Keys::new(identity.id(), round_ms),
            identity,
            scope,
            seed,
            tickets: 0,
            entries: VecDeque::new(),
            bytes: 0,
            head: Round(0),
            position: Position(0),
            time: 0,
            seen: Position(0),
            last_delivered: None,
            ledger_version: LedgerVersion::default(),
            alone_from: None,
            is_held_up: false,
            carrier: None,
            retry_at: None,
            fruitless_since: None,
            answers: Vec::new(),
        }
    }

    pub fn key_of(&self, idempotency_key: &[u8]) -> Key {
        Key::Chosen(keys::hash(self.identity.id(), idempotency_key))
    }

    /// Takes a call, unless it has no room or the client has an `obstacle`. A call with a key may be the retry of an
    /// event that is delivered, so it then ends as unknown.
    pub fn call(
        &mut self,
        now: Time,
        post: Post,
        chosen: Option<Key>,
        obstacle: Option<Refused>,
    ) -> Result<Ticket, Refused> {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        if let Some(why) = obstacle.or((self.bytes > ROOM_BYTES.1).then_some(BUSY)) {
            chosen.ok_or(why)?;
            self.answers.push(Output::Unknown(ticket));
            return Ok(ticket);
        }
        let is_same = |it: &&mut Entry| Some(it.key) == chosen && it.post == post;
        if chosen.is_some()
            && let Some(entry) = self.entries.iter_mut().find(is_same)
        {
            entry.calls.push_back((ticket, now));
            (entry.lives, entry.began, entry.doom) = (0, self.time, None);
            self.bytes += CALL_BYTES;
            return Ok(ticket);
        }
        let random = prefix(blake3::keyed_hash(&self.seed, &self.tickets.to_le_bytes()).as_bytes());
        let key = chosen.unwrap_or(Key::Fresh(u64::from_le_bytes(random)));
        let entry = Entry {
            post,
            key,
            alias: key,
            calls: [(ticket, now)].into(),
            signed: None,
            valid_until: None,
            signed_at: Round(u64::MAX),
            alone_from: None,
            lives: 0,
            began: self.time,
            is_undelivered: chosen.is_none(),
            is_new: chosen.is_none(),
            is_only_use: false,
            doom: None,
        };
        self.bytes += entry.bytes();
        self.entries.push_back(entry);
        Ok(ticket)
    }

    /// Takes out an entry, and answers its calls.
    fn settle(&mut self, index: usize, answer: Answer) {
        let calls = self.entries.remove(index).into_iter().flat_map(|it| it.calls);
        self.answers.extend(calls.map(|it| output(it.0, answer)));
    }

    /// Takes any proved event, with the hash of its key.
    pub fn on_event(&mut self, event: &Event, key: Option<u64>, (place, at): (Bookmark, Moment)) {
        let Some(key) = key.filter(|_| event.id.broadcaster == self.identity.id()) else { return };
        let post = Post { topic: event.topic.clone(), payload: event.payload.clone() };
        let receipt = Receipt { id: event.id, position: place.position, place };
        let own = self.entries.iter().position(|it| it.key.number() == key);
        if own.is_none_or(|it| self.entries[it].key != Key::Fresh(key)) {
            self.keys.note_event(key, (receipt, post.fingerprint()), at.periods());
        }
        let Some(index) = own.filter(|&it| self.entries[it].signed_at <= round_of(&receipt)) else {
            return;
        };
        let (first, entry) = (&self.entries[0], &self.entries[index]);
        let follows = entry.signed.as_ref().and_then(|it| it.0.terms.follows);
        let has_old_event = follows == Some(first.key) && !first.is_undelivered;
        self.last_delivered = Some([entry.key, entry.alias]);
        self.settle(index, entry.outcome(receipt, post.fingerprint()));
        if has_old_event {
            self.settle(0, None);
        }
        self.fruitless_since = None;
    }

    /// It has been shown all its events from `after` one position up to the end of a round.
    pub fn on_rounds(&mut self, after: Position, (round, position, time): (Round, Position, u64)) {
        if after > self.seen {
            self.keys.at_checkpoint = None;
            self.lose_sight();
        }
        (self.head, self.position, self.seen) = (round, position, self.seen.max(position));
        self.time = time;
    }

    /// It will never be shown some rounds that may have delivered what it has signed.
    fn lose_sight(&mut self) {
        for entry in &mut self.entries {
            let is_out = entry.valid_until.is_some();
            entry.is_undelivered &= !is_out && matches!(entry.key, Key::Fresh(_));
            if is_out {
                entry.is_only_use = false;
                self.answers.extend(entry.calls.drain(..).map(|it| Output::Unknown(it.0)));
            }
        }
    }

    /// Whatever it has been shown after this position may have been given up.
    pub fn go_back(&mut self, stands: Position) {
        self.seen = self.seen.min(stands);
        self.keys.go_back(stands);
    }

    /// Ends every call.
    pub fn give_up(&mut self, why: Refused) {
        self.end_calls(why, |_| true);
    }

    fn end_calls(&mut self, why: Refused, is_over: impl Fn(Time) -> bool) {
        for entry in &mut self.entries {
            while let Some((ticket, _)) = entry.calls.pop_front_if(|it| is_over(it.1)) {
                self.answers.push(output(ticket, entry.failure(why)));
            }
        }
        self.entries.retain(|it| it.valid_until.is_some() || !it.calls.is_empty());
        self.bytes = self.entries.iter().map(Entry::bytes).sum();
    }

    /// Whether a client of topics should fetch a checkpoint, to tell new keys from retries.
    pub fn wants_checkpoint(&self) -> bool {
        self.is_held_up && self.keys.at_checkpoint.is_none()
    }

    /// The client has moved to another gateway, so its events go there too.
    pub fn on_move(&mut self) {
        self.carrier = None;
    }

    /// A gateway says that it has not carried an event.
    pub fn on_not_carried(&mut self, now: Time, from: ConnectionId, key: Key, why: Option<Void>) {
        let Some(entry) = self.entries.iter_mut().find(|it| it.key == key) else { return };
        if self.carrier == Some(from) {
            self.retry_at.get_or_insert(now + PAUSE_AFTER_REFUSAL);
        }
        entry.doom = entry.doom.or(why.filter(lasts).map(Refused::Client));
    }

    /// Answers what can be answered. If the client is `live`, it also signs and sends what is due.
    pub fn work(
        &mut self,
        now: Time,
        live: Option<(&Trust, Option<&Ledger>)>,
        connections: &mut Connections,
    ) {
        if let Some((trust, ledger)) = live {
            let history = ledger.map_or(trust.history(), Ledger::history);
            self.expire(history);
            self.sign(now, history, trust, ledger);
        } else {
            self.fruitless_since = None;
        }
        self.end_calls(BUSY, |made| now.since(made) > LONGEST_CALL);
        self.send(now, connections);
        self.flush(connections);
    }

    pub fn flush(&mut self, connections: &mut Connections) {
        connections.outputs.extend(self.answers.drain(..));
    }

    /// Drops the signatures that are of no use at the head of this history, and the entries that get no other.
    fn expire(&mut self, history: HistoryId) {
        let head = self.head;
        self.entries.retain_mut(|entry| {
            // One is for rounds to come if the world has gone back to a backup, or if the gateway is behind.
            let fits = |it: &Terms| {
                it.history == history && (1..=LIFE_ROUNDS).contains(&it.until.since(head))
            };
            entry.signed.take_if(|it| !fits(&it.0.terms));
            if entry.valid_until.take_if(|it| *it <= (history, head)).is_some() {
                // Where rounds end early, a life may be over before the other gateway's turn has come.
                self.retry_at = Some(Time(0));
                entry.lives += 1;
                let is_old = self.time >= entry.began + (LIVES - 1) * LIFE_ROUNDS;
                entry.doom = entry.doom.or((entry.lives >= LIVES && is_old).then_some(BUSY));
                if std::mem::take(&mut entry.is_only_use) {
                    self.keys.forget_call(entry.key);
                }
            }
            let Some(why) = entry.doom.filter(|_| entry.valid_until.is_none()) else { return true };
            self.answers.extend(entry.calls.iter().map(|it| output(it.0, entry.failure(why))));
            false
        });
    }

    fn sign(&mut self, now: Time, history: HistoryId, trust: &Trust, ledger: Option<&Ledger>) {
        let until = self.head + LIFE_ROUNDS;
        self.alone_from = Some(self.alone_from.map_or(until, |it| it.min(until)));
        for entry in &mut self.entries {
            entry.alone_from = Some(entry.alone_from.map_or(until, |it| it.min(until)));
        }
        // The keys of the entries so far that may yet be delivered.
        let (mut chain, mut index, mut bytes) = (Vec::new(), 0, 0);
        let (mut must_wait, mut is_after_new) = (false, false);
        // The names that show the last of those to be delivered in its turn, the best first.
        let mut forerunner: Option<[Key; 2]> = None;
        while !must_wait && let Some(entry) = self.entries.get(index) {
            let (key, follows) = (entry.key, forerunner.map(|it| it[0]));
            let is_signed = entry.signed.as_ref().is_some_and(|(it, _)| {
                // A copy that follows an entry which has failed would never count.
                let mut names = forerunner.or(self.last_delivered).into_iter().flatten();
                it.terms.follows == follows || names.any(|name| Some(name) == it.terms.follows)
            });
            bytes += CALL_BYTES + entry.post.payload.len();
            // Earlier rules can deliver a key twice, or out of its turn.
            let is_unsafe =
                matches!(key, Key::Chosen(_)) && self.ledger_version < LedgerVersion::V2;
            if bytes > ROOM_BYTES.0 || is_unsafe || (!is_signed && chain.contains(&key)) {
                break;
            } else if !is_signed && entry.doom.is_none() && !entry.calls.is_empty() {
                let terms = Terms { history, key, follows, from: self.head, until };
                if let Err(answer) = self.sign_one(index, terms, trust, ledger) {
                    self.settle(index, answer);
                    continue;
                }
                // Later calls keep their places behind one that can be neither signed nor refused yet.
                if let Entry { valid_until: None, doom: None, .. } = self.entries[index] {
                    break;
                }
                is_after_new = true;
            }
            let entry = &mut self.entries[index];
            // One that came before its forerunner was void.
            entry.signed.iter_mut().filter(|_| is_after_new).for_each(|it| it.1 = None);
            let is_near = |it: (HistoryId, Round)| it.1 <= until + LIFE_ROUNDS;
            if entry.signed.is_some() || entry.valid_until.is_some_and(is_near) {
                must_wait = !entry.is_new && !chain.is_empty();
                forerunner = Some([if chain.is_empty() { key } else { entry.alias }, entry.alias]);
                chain.push(key);
            }
            index += 1;
        }
        let mut held_up = self.entries.range(index..).filter_map(|it| it.calls.front());
        self.is_held_up = must_wait
            && (held_up.next().is_some_and(|it| now.since(it.1) > TRY_ANOTHER_AFTER)
                || held_up.nth(FEW_HELD_UP).is_some());
    }

    /// Signs an entry, unless what is known of its key gives the answer.
    fn sign_one(
        &mut self,
        index: usize,
        mut terms: Terms,
        trust: &Trust,
        ledger: Option<&Ledger>,
    ) -> Result<(), Answer> {
        let (entry, head) = (&mut self.entries[index], self.head);
        match self.keys.judge(entry.key, self.time, ledger, trust) {
            Verdict::Delivered(old, _)
                if entry.valid_until.is_some() && round_of(&old) < entry.signed_at =>
            {
                return Ok(());
            }
            Verdict::Delivered(receipt, fingerprint) => {
                self.keys.note_call(entry.key, round_of(&receipt));
                self.keys.note_event(entry.key.number(), (receipt, fingerprint), 0);
                return Err(entry.outcome(receipt, fingerprint));
            }
            Verdict::Forgotten => {
                (entry.is_undelivered, entry.doom) = (false, Some(BUSY));
                return Ok(());
            }
            // A gateway may be a little behind the one that gave the round.
            _ if self.keys.is_early(entry.key, head) => {
                let is_far = self.keys.is_early(entry.key, head + LIFE_ROUNDS);
                (entry.is_undelivered, entry.doom) = (false, is_far.then_some(BUSY));
                return Ok(());
            }
            Verdict::Undelivered => entry.is_undelivered = true,
            Verdict::Open(since) => {
                (entry.is_undelivered, terms.from) = (false, since.map_or(head, |it| it.min(head)));
            }
        }
        let event = ClientEvent::sign(&self.scope, &self.identity, terms, entry.post.clone());
        if let Some(why) = ledger.and_then(|it| it.admits(&event).err()).filter(lasts) {
            // The world may yet admit another run's copy, which can also have a better certificate.
            let may_be_out = matches!(entry.key, Key::Chosen(_)) && Some(head) < entry.alone_from;
            match entry.valid_until {
                None if may_be_out => entry.is_undelivered = false,
                _ => entry.doom = Some(Refused::Client(why)),
            }
            return Ok(());
        }
        entry.is_new |= entry.is_undelivered && self.alone_from <= Some(head);
        entry.is_only_use |= self.keys.note_call(entry.key, head);
        entry.valid_until = entry.valid_until.max(Some((terms.history, terms.until)));
        entry.alias = terms.alias().unwrap_or(entry.key);
        entry.signed_at = entry.signed_at.min(head);
        // What it saw further on may have been of another run.
        (entry.signed, self.seen) = (Some((event, None)), self.position);
        Ok(())
    }

    fn send(&mut self, now: Time, connections: &mut Connections) {
        let oldest = self.entries.iter().find_map(|it| it.signed.as_ref()?.1);
        let is_overdue = oldest.is_some_and(|it| now.since(it) >= TRY_ANOTHER_AFTER)
            | self.retry_at.take_if(|it| now >= *it).is_some();
        if is_overdue {
            // The copy that was delivered may have had another alias.
            self.last_delivered = self.last_delivered.map(|[key, _]| [key; 2]);
        }
        let has_copies = self.entries.iter().any(|it| it.signed.is_some());
        self.fruitless_since = self.fruitless_since.or(Some(now)).filter(|_| has_copies);
        // Both have had their turn, so a third takes the standby's place.
        if let Some(id) = connections.standby().map(|it| it.id)
            && (is_overdue && self.carrier == Some(id))
            && self.fruitless_since.take_if(|it| now.since(*it) >= TRY_ANOTHER_AFTER).is_some()
        {
            connections.leave(now, id, Fault::Stalled);
        }
        let mut both =
            connections.server().into_iter().chain(connections.standby()).map(|it| it.id);
        let is_moving = is_overdue || !both.clone().any(|it| Some(it) == self.carrier);
        if is_moving {
            self.carrier = both.clone().find(|&it| Some(it) != self.carrier).or(both.next());
        }
        let Some(carrier) = self.carrier else { return };
        for (event, sent) in self.entries.iter_mut().filter_map(|it| it.signed.as_mut()) {
            if is_moving || sent.is_none() {
                connections.send(carrier, &Request::Publish(event.bytes.clone()));
                *sent = Some(now);
            }
        }
    }
}
