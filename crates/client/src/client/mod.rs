//! The client's state machine: it routes what gateways send to its parts, and asks for what those need.

mod connections;
mod cursor;
mod directory;
mod download;
mod follower;
mod holes;
mod inbox;
mod interface;
mod keys;
mod module;
mod outbox;
mod reader;
mod runs;
mod sections;
mod topics;
mod trail;
mod trouble;
mod trust;
mod whole;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::client_event::scope;
use murmuration_chain::descent::Pin;
use murmuration_chain::memo::Shared;
use murmuration_chain::params::{QUIET_BATCH, WINDOW};
use murmuration_chain::topics::Topics;
use murmuration_chain::types::codec::{pack, prefix};
use murmuration_chain::types::{
    Gap, HistoryId, Identity, LedgerVersion, MAX_DATAGRAM_BYTES, MAX_PAYLOAD_BYTES, Malformed,
    Offer, Phase, Position, Post, Refused, Round, Ticket, Time,
};

use self::connections::{Connections, Needs};
use self::cursor::Cursor;
use self::directory::Directory;
use self::inbox::Inbox;
use self::module::ModuleFetch;
use self::outbox::Outbox;
use self::reader::{Hands, Reader};
use self::trust::Trust;
use crate::client::topics::SomeTopics;
use crate::client::trouble::Trouble;
use crate::client::whole::Whole;
use crate::wire::{Hello, MAX_REPLY_BYTES, Object, Reply, Request, Standing, VERSION};
use crate::{ConnectionId, Delivery, Link};

pub use self::directory::Fault;
pub use self::interface::{Config, Ended, Item, NotTaken, Output, Reading, Receipt, Start, Status};
pub use self::sections::SealedSections;

/// It looks at its connections this often. If it is woken much later, it takes itself to have been paused.
const TICK: Duration = Duration::from_millis(200);
/// A world that has sealed nothing for a quiet batch and this long may be holding, or its gateways may both lie.
const STANDSTILL: Duration = Duration::from_millis(1500);
const GATEWAYS_IN_A_LINK: usize = 8;
const STOPPED: Refused = Refused::NotLive(Phase::Stopped);

/// One client of a world.
///
/// **The one rule:** after any call that takes the time, call [`poll_output`](Self::poll_output) until it returns
/// `None`, then arrange to call [`handle_timeout`](Self::handle_timeout) at [`poll_timeout`](Self::poll_timeout).
/// Hand over all bytes that have come before that call, since a long run of rounds is checked much faster.
pub struct Client {
    link: Link,
    identity: Identity,
    now: Time,
    wake_at: Time,
    connections: Connections,
    server: Option<ConnectionId>,
    topics: Option<Topics>,
    /// It takes the whole stream for now, to compare its place with the world's.
    is_comparing: bool,
    shared: Shared,
    reader: Box<dyn Reader>,
    hands: Hands,
    phase: Phase,
    /// Its head, since when it has had that, and when it last looked for another standby because of that.
    progress: (Round, Time, Time),
    /// The history that stands, as far as it has allowed for that, and the latest round that it has proved of it.
    reached: (HistoryId, Round),
    /// Since when its gateways have not known its history, and the first and the last round that they have named since.
    unknown_since: Option<(Time, Round, Round)>,
    /// The objects that it has fetched since it was last live, and the latest old round that it has been sent.
    gains: (BTreeSet<Object>, Round),
    /// Its start, if that names no place, until it is first live or the game has read anything.
    open_start: Option<Start>,
    module: Option<ModuleFetch>,
    /// The end of the lost gap that the game has last read, or was started after.
    gap: Option<Position>,
    allows_gaps: bool,
    ended: Option<Ended>,
}

impl Client {
    /// A client that will dial at its first timeout.
    pub fn new(config: Config, seed: [u8; 32], now: Time) -> Self {
        Self::with_shared(config, seed, now, Shared::default())
    }

    /// The same with the simulator's memo and signatures.
    #[doc(hidden)]
    pub fn with_shared(config: Config, seed: [u8; 32], now: Time, shared: Shared) -> Self {
        let Config { link, identity, start, topics } = config;
        let (scope, secret) = (
            scope(&link.world.id(), link.founding),
            blake3::derive_key("murmuration fresh keys", &seed),
        );
        let outbox = Outbox::new(identity.clone(), scope, secret, link.world.round_ms);
        let mut cursor = Cursor::new(link.world.round_ms, topics.clone());
        cursor.resume_after(start.place());
        let trust = Trust::new(&link, shared.scheme);
        let hands = Hands { now, trust, cursor, inbox: Inbox::default(), outbox, older: None };
        let reader = new_reader(topics.clone(), start, &shared);
        let directory = Directory::new(&link.gateways, u64::from_le_bytes(prefix(&seed)));
        Self {
            identity,
            now,
            wake_at: now,
            connections: Connections::new(directory),
            server: None,
            topics,
            is_comparing: false,
            shared,
            reader,
            hands,
            phase: Phase::Joining,
            progress: (Round(0), now, now),
            reached: Default::default(),
            unknown_since: None,
            gains: Default::default(),
            open_start: Some(start).filter(|it| !matches!(it, Start::After(_))),
            module: None,
            gap: start.gap(),
            allows_gaps: false,
            ended: None,
            link,
        }
    }

    /// Reads from another start. Items that were not read yet are dropped.
    pub fn restart(&mut self, now: Time, start: Start) {
        // Nothing compares the run of its old place any more, so its receipts may be of a lost one.
        let cut =
            std::mem::take(&mut self.hands.inbox).cut.filter(|it| Start::After(it.0) == start);
        self.hands.outbox.keys.go_back(cut.map_or(Position(0), |it| it.0.position));
        self.ended.take_if(|it| {
            matches!(
                it,
                Ended::GivenUp(_)
                    | Ended::UnknownHistory
                    | Ended::ChecksumNeeded(_)
                    | Ended::Lost(_)
            )
        });
        (self.open_start, self.gap) = (None, start.gap());
        self.read_from(start);
        self.wake(now);
    }

    /// Gives a client of the whole stream an older snapshot. Of the next one, it then fetches only what differs.
    pub fn build_on(&mut self, older: Bytes) {
        self.hands.older = Some(older);
    }

    /// The last snapshot that it has fetched or been given. Save it, for the next run to [build on](Self::build_on).
    pub fn last_snapshot(&self) -> Option<&Bytes> {
        self.hands.older.as_ref()
    }

    /// The position of the snapshot that its gateway offers. Only a [start](Start::Snapshot) there checks that.
    pub fn offered_snapshot(&self) -> Option<Position> {
        self.connections.server()?.standing.snapshot.map(|it| it.position)
    }

    /// Has it end with [`Ended::GivenUp`] if the world gives up rounds whose time it has handed out, even if they
    /// had no events. That is the default.
    pub fn heed_time(&mut self) {
        self.hands.cursor.heeds_time = true;
    }

    /// Says that the game does not act on the world's time. If the world gives up only rounds with no events, the
    /// client then reads on, and its stream goes back to the time of the next event.
    pub fn ignore_time(&mut self) {
        self.hands.cursor.heeds_time = false;
    }

    /// Has it read on past lost gaps. Otherwise the read after one ends it with [`Ended::Lost`].
    pub fn allow_gaps(&mut self) {
        self.allows_gaps = true;
    }

    /// Says that an earlier run may have published with this idempotency key, after its [status](Status::round) had
    /// reached a round. A retry then makes no second event, however many keys the world has forgotten.
    ///
    /// If the world has gone back to before that round, as to a backup, the retry ends as unknown until it is there
    /// again. To go on at once, save the present round in its place, and recall the key with that.
    pub fn recall_key(&mut self, idempotency_key: &[u8], since: Round) {
        let key = self.hands.outbox.key_of(idempotency_key);
        self.hands.outbox.keys.recall(key, since);
    }

    /// Publishes an event under its own key, after those of earlier calls. The ticket comes back in one
    /// [`Output::Accepted`], [`Output::Refused`] or [`Output::Unknown`]. A call waits while the client is not live.
    ///
    /// Calls with the same idempotency key make one event. For calls from another run, that holds for ten minutes, or
    /// for good if the key is [recalled](Self::recall_key).
    pub fn publish(
        &mut self,
        now: Time,
        post: Post,
        idempotency_key: Option<&[u8]>,
    ) -> Result<Ticket, NotTaken> {
        self.wake(now);
        if post.payload.len() > MAX_PAYLOAD_BYTES {
            return Err(Refused::TooLarge.into());
        } else if self
            .topics
            .as_ref()
            .is_some_and(|own| !post.topic.iter().any(|it| own.contains(it)))
        {
            return Err(NotTaken::OtherTopic);
        }
        let outbox = &mut self.hands.outbox;
        let key = idempotency_key.map(|it| outbox.key_of(it));
        let ticket = outbox.call(now, post, key, self.ended.map(|_| STOPPED))?;
        outbox.flush(&mut self.connections);
        Ok(ticket)
    }

    /// Takes the next bytes of a connection, cut anywhere.
    pub fn handle_bytes(&mut self, now: Time, id: ConnectionId, bytes: &[u8]) {
        self.wake(now);
        let Some(connection) = self.connections.get(id) else { return };
        (connection.heard, connection.received) = (now, connection.received + bytes.len() as u64);
        connection.frames.push(bytes);
        while let Some(connection) = self.connections.get(id)
            && let Some(reply) = connection.frames.pop(MAX_REPLY_BYTES).transpose()
        {
            let outcome = reply.map_err(Trouble::from).and_then(|it| self.on_reply(id, it));
            self.deal_with(Some(id), outcome);
        }
    }

    /// Says that a connection has ended, or that its dial has failed.
    pub fn handle_closed(&mut self, now: Time, id: ConnectionId) {
        self.wake(now);
        self.connections.leave(now, id, Fault::Unreachable);
    }

    /// Checks some of what has come, and does what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.wake(now);
        if self.ended.is_some() {
            return;
        }
        let outcome = self.reader.work(&mut self.hands);
        self.deal_with(self.server, outcome);
        if self.ended.is_none() {
            let outcome = self.choose();
            self.deal_with(self.server, outcome);
        }
        if self.ended.is_some() {
            return;
        }
        let mut needs = self.reader.needs();
        needs.objects.splice(..0, self.hands.trust.needs());
        self.connections.keep_up(now, needs.head);
        self.connections.watch(now, &needs, self.link.world.round());
        self.review_phase(&needs);
        if self.phase == Phase::Live {
            self.connections.draw_nearer(now, needs.head);
        }
        let has_moved = self.connections.server().map(|it| it.id) != self.server;
        let is_live = self.phase == Phase::Live && !needs.is_waiting;
        self.hands.outbox.ledger_version = self.ledger_version();
        let live = is_live.then_some((&self.hands.trust, self.reader.ledger()));
        self.hands.outbox.work(now, live, &mut self.connections);
        let next = if needs.has_work || has_moved { now } else { now + TICK };
        self.wake_at = self.connections.deadline().map_or(next, |it| it.min(next));
        // The next call decides where a new gateway is to go on from.
        if !has_moved {
            self.connections.ask(now, needs);
        }
        self.module.iter_mut().for_each(|it| it.work(now, &mut self.connections));
    }

    /// The next thing for the driver to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.connections.outputs.pop_front()
    }

    /// The next thing for the game, if there is one. Call it at any pace.
    pub fn read(&mut self, now: Time) -> Option<Reading> {
        if let Some(through) = self.gap.filter(|_| !self.allows_gaps) {
            if self.ended.is_none() {
                self.end(Ended::Lost(through));
            }
            return None;
        }
        let reading = self.hands.inbox.pop();
        if let Some(Reading::Item(Item {
            delivery: Delivery::Gap(Gap::Lost { through, .. }),
            ..
        })) = reading
        {
            self.gap = Some(through);
        }
        self.open_start.take_if(|_| reading.is_some());
        if let (None, None, Some((place, time))) = (&reading, self.ended, self.hands.inbox.cut) {
            self.restart(now, Start::After(place));
            // It has handed out that place itself.
            self.hands.cursor.reset(place);
            self.hands.cursor.time = time;
        }
        reading
    }

    /// When to call [`handle_timeout`](Self::handle_timeout), unless the client has ended.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.ended.is_none().then_some(self.wake_at)
    }

    /// Its account of itself.
    pub fn status(&self) -> Status {
        let gateway = self.connections.server().map(|it| it.address.clone());
        let reason = match (&self.ended, self.phase, &self.connections.last_fault) {
            (Some(ended), ..) => ended.to_string(),
            (_, Phase::Live, _) => "this client is up to date".into(),
            (_, _, Some((address, fault))) if gateway.is_none() => {
                format!("no gateway serves this client. As for {address}, {fault}")
            }
            (_, Phase::Holding, _) => {
                "its gateways have no new rounds, so the world may be holding".into()
            }
            (_, Phase::CatchingUp, _) => "this client is checking the rounds that it lacks".into(),
            _ => "this client is looking for a gateway and a checkpoint".into(),
        };
        let (place, time) = self.cursor().map(|it| (it.place, it.time)).unwrap_or_default();
        // It reads old rounds again to prove its place.
        let round = if self.phase == Phase::Live { self.progress.0 } else { self.reached.1 };
        let moves = self.connections.moves;
        let last_fault = self.connections.last_fault.clone();
        Status { phase: self.phase, reason, round, place, time, gateway, moves, last_fault }
    }

    /// The world's ledger version as far as it knows, or else the first. A client of topics has only its gateway's word
    /// for whether that is 2 or later.
    pub fn ledger_version(&self) -> LedgerVersion {
        let has_word = self.connections.server().is_some_and(|it| it.version >= 2);
        let said = (has_word && self.topics.is_some()).then_some(LedgerVersion::V2);
        self.reader.ledger().map(|it| it.version()).or(said).unwrap_or_default()
    }

    /// The recoveries of the history that stands, with each that comes before anything that it has handed out.
    #[doc(hidden)]
    pub fn recoveries(&self) -> Vec<murmuration_chain::histories::Recovered> {
        self.hands.trust.histories.recovered(self.link.world.round_ms)
    }

    /// The last few snapshots whose hashes are sealed, if it takes the whole stream.
    pub fn sealed_snapshots(&self) -> &[Offer] {
        self.reader.ledger().map_or(&[], |it| &it.snapshots.sealed)
    }

    /// Its sections of a snapshot that is sealed past a position, if it takes only some topics. The first call has it
    /// look out for one, and a later call gives it. Such fetches take about 10 kbit/s at the most, on average.
    pub fn sealed_sections(&mut self, after: Position) -> Option<SealedSections> {
        self.reader.sealed_sections(after)
    }

    /// The module of rules with this hash. The first call begins to fetch it, in place of any other, and a later
    /// call gives it. The client tries its gateways, and then others, until one has it.
    pub fn fetch_module(&mut self, now: Time, hash: [u8; 32]) -> Option<Bytes> {
        if self.module.as_ref().is_none_or(|it| it.hash != hash) {
            self.wake(now);
            self.module = Some(ModuleFetch::new(now, hash));
        }
        self.module.as_ref()?.whole()
    }

    /// A number that rises whenever a client that is not live gets nearer to that. To start over does not count.
    pub fn headway(&self) -> u64 {
        (self.gains.1 + self.gains.0.len() as u64).0
    }

    /// Its link, brought up to date. One that is saved for the next start has fewer handovers to follow.
    pub fn link(&self) -> Link {
        let mut gateways = Vec::from_iter(self.connections.ready().map(|it| it.address.clone()));
        for address in self.link.gateways.iter().chain(self.connections.directory.hopeful()) {
            if gateways.len() < GATEWAYS_IN_A_LINK && !gateways.contains(address) {
                gateways.push(address.clone());
            }
        }
        let mark = if let Pin::Trustees(mark) = self.hands.trust.pin { Some(mark) } else { None };
        Link {
            gateways,
            mark,
            history: self.hands.trust.pinned_history(),
            checkpoint: self.hands.trust.latest_checkpoint(),
            ..self.link.clone()
        }
    }

    /// Its cursor, once the game has given that a place or been handed one.
    fn cursor(&self) -> Option<&Cursor> {
        self.reader.has_place().then_some(&self.hands.cursor)
    }

    fn read_from(&mut self, start: Start) {
        self.hands.cursor.resume_after(start.place());
        if self.is_comparing {
            self.set_comparing(false);
        }
        self.reader.restart(start);
        self.hands.trust.renew();
        (self.reached.1, self.unknown_since) = (Round(0), None);
        if self.ended.is_none() {
            self.enter(Phase::Joining);
        }
    }

    fn enter(&mut self, phase: Phase) {
        if std::mem::replace(&mut self.phase, phase) != phase {
            self.connections.outputs.push_back(Output::Phase(phase));
        }
    }

    fn wake(&mut self, now: Time) {
        if now.since(self.now) > 3 * TICK {
            self.connections.forgive(now);
        }
        (self.now, self.hands.now, self.wake_at) = (now, now, now);
    }

    fn deal_with(&mut self, at_hand: Option<ConnectionId>, outcome: Result<(), Trouble>) {
        match (outcome, at_hand) {
            (Ok(()), _) | (Err(Trouble::Gateway(_)), None) => {}
            (Err(Trouble::Gateway(fault)), Some(id)) => {
                if fault == Fault::Lacks {
                    self.hands.trust.renew();
                }
                self.connections.leave(self.now, id, fault);
            }
            (Err(Trouble::Liar(id)), _) => self.connections.leave(self.now, id, Fault::Lied),
            (Err(Trouble::NeedsWholeStream), _) => self.set_comparing(true),
            (Err(Trouble::End(Ended::GivenUp(stands))), _) => self.on_given_up(stands),
            (Err(Trouble::End(ended)), _) => self.end(ended),
        }
    }

    fn end(&mut self, ended: Ended) {
        self.hands.outbox.give_up(STOPPED);
        self.hands.outbox.flush(&mut self.connections);
        self.connections.close_all();
        self.connections.outputs.push_back(Output::Ended(ended));
        (self.ended, self.phase) = (Some(ended), Phase::Stopped);
    }

    fn choose(&mut self) -> Result<(), Trouble> {
        let cursor = &self.hands.cursor;
        let must_compare =
            cursor.is_bare() || (self.is_comparing && cursor.unconfirmed().is_some());
        if self.topics.is_some() && must_compare != self.is_comparing {
            self.set_comparing(must_compare);
        }
        self.review_history()?;
        let server = self.connections.server();
        let has_moved = std::mem::replace(&mut self.server, server.map(|it| it.id)) != self.server;
        let Some(server) = server else {
            let verdict = self.connections.directory.verdict().filter(|_| self.ended.is_none());
            return verdict.map_or(Ok(()), |it| Err(Ended::TurnedAway(it).into()));
        };
        let (id, standing) = (server.id, server.standing.clone());
        let is_last_hope = self.connections.directory.is_last_hope(&server.address);
        let is_blameless = self.connections.directory.is_blameless(&server.address);
        if has_moved {
            self.reader.on_move(&standing);
            self.hands.outbox.on_move();
            self.review_run(id);
        }
        if self.hands.trust.needs().is_some() || !self.review_bearings(is_last_hope)? {
            return Ok(());
        }
        // The other may only boast of one, so no gateway is left twice for this.
        if standing.snapshot.is_none()
            && (is_blameless && self.reader.seeks_snapshot())
            && self.connections.ready().any(|it| it.standing.snapshot.is_some())
        {
            return Err(Fault::Lacks.into());
        }
        self.reader.choose(&mut self.hands, &standing, is_last_hope)
    }

    fn on_reply(&mut self, id: ConnectionId, mut reply: Reply) -> Result<(), Trouble> {
        let is_server = self.connections.server().is_some_and(|it| it.id == id);
        match &reply {
            Reply::Round(it) if is_server => self.connections.note_round(it.round),
            Reply::SignedHead(it) if is_server => self.connections.note_round(it.head.end.round),
            _ => {}
        }
        let connection = self.connections.get(id).expect("the caller has found it");
        match &mut reply {
            Reply::Challenge(version @ 1..=VERSION, challenge) if connection.greeted.is_none() => {
                (connection.greeted, connection.version) = (Some(self.now), *version);
                let hello = Hello::new(&self.link.pass, &self.identity, challenge);
                let topics = self.topics.clone().filter(|_| !self.is_comparing);
                self.connections.send(id, &Request::Hello(Box::new(hello), topics));
            }
            Reply::Challenge(1..=VERSION, _) => return Err(Malformed.into()),
            Reply::Challenge(version, _) => return Err(Fault::OtherVersion(*version).into()),
            Reply::Refused(why) => return Err(Fault::Refused(*why).into()),
            Reply::NotCarried(key, why) => {
                self.hands.outbox.on_not_carried(self.now, id, *key, *why)
            }
            Reply::Head(round) => {
                if connection.head.replace(*round).is_none() {
                    connection.round_trip = self.now.since(connection.greeted.ok_or(Malformed)?);
                }
            }
            Reply::Standing(standing) => self.on_standing(id, std::mem::take(standing))?,
            Reply::Round(round) => {
                if round.proof.as_ref().is_some_and(|it| pack(it).len() > MAX_DATAGRAM_BYTES) {
                    return Err(Malformed.into());
                }
                connection.last_proof = round.proof.take().or(connection.last_proof.take());
                round.proof.clone_from(&connection.last_proof);
                self.reader.take(&mut self.hands, id, reply)?;
            }
            Reply::Object(object, _) if !connection.asked.contains(object) => {}
            &mut Reply::Object(object @ Object::Blob(hash, part), ref mut bytes) => {
                connection.asked.retain(|&it| it != object);
                if let Some(module) = self.module.as_mut().filter(|it| it.hash == hash) {
                    module.take((self.now, id), part, bytes.take())?;
                }
            }
            &mut Reply::Object(object, ref bytes) => {
                connection.asked.retain(|&it| it != object);
                let is_part =
                    matches!(object, Object::Checkpoint(..)) || object.in_snapshot().is_some();
                let is_progress = if self.hands.trust.needs() == Some(object) {
                    self.hands.trust.take(bytes.as_deref()).map(|()| true)?
                } else {
                    self.reader.take(&mut self.hands, id, reply)?
                };
                if is_progress && (is_server || object.in_snapshot().is_some()) {
                    match self.gains.0.insert(object) {
                        true => self.connections.note_progress(),
                        false => self.connections.note_repeat(),
                    }
                    self.unknown_since.take_if(|_| is_part);
                }
            }
            Reply::Lacks(_) if !is_server => {}
            _ => _ = self.reader.take(&mut self.hands, id, reply)?,
        }
        Ok(())
    }

    fn on_standing(&mut self, id: ConnectionId, mut standing: Standing) -> Result<(), Trouble> {
        let world = &self.link.world;
        for recovery in std::mem::take(&mut standing.recoveries) {
            match self.hands.trust.histories.get(recovery.terms.history) {
                None if !recovery.is_authentic(&world.id(), world.owner) => break,
                _ => self.hands.trust.histories.insert(&recovery),
            }
        }
        let connection = self.connections.get(id).expect("the caller has found it");
        let (address, others) = (connection.address.clone(), std::mem::take(&mut standing.others));
        connection.standing = standing;
        self.connections.directory.refer(&address, &others);
        self.review_history()?;
        let latest = self.hands.trust.histories.latest();
        let stale = Vec::from_iter(self.connections.ready().map(|it| it.id).chain([id]));
        for id in stale {
            if self.connections.get(id).is_some_and(|it| it.standing.history < latest) {
                self.connections.leave(self.now, id, Fault::Stalled);
            }
        }
        Ok(())
    }

    fn review_phase(&mut self, needs: &Needs) {
        let (now, claim) = (self.now, self.connections.ready().filter_map(|it| it.head).min());
        if self.progress.0 != needs.head || (needs.is_waiting && self.phase != Phase::Live) {
            self.progress = (needs.head, now, now);
        }
        if needs.head > self.reached.1 || !needs.is_waiting {
            (self.reached.1, self.unknown_since) = (self.reached.1.max(needs.head), None);
        }
        let standstill = self.link.world.round() * QUIET_BATCH as u32 + STANDSTILL;
        let slack = if self.phase == Phase::Live { 2 * WINDOW } else { 0 };
        let own_claim = self.connections.server().and_then(|it| it.head);
        let claim = if self.phase == Phase::Live { claim } else { own_claim };
        let phase = match claim {
            _ if needs.is_waiting && needs.head == Round(0) => Phase::Joining,
            _ if now.since(self.progress.1) > standstill => Phase::Holding,
            None => self.phase,
            Some(claim) if (needs.is_waiting && slack == 0) || needs.head + slack < claim => {
                Phase::CatchingUp
            }
            Some(_) if self.hands.cursor.is_in_doubt() => Phase::Holding,
            Some(_) if self.hands.cursor.is_ahead_of_time() => Phase::Holding,
            Some(_) => Phase::Live,
        };
        if let Some(server) =
            self.connections.server().filter(|_| phase == Phase::Live && self.progress.1 == now)
        {
            let address = server.address.clone();
            self.connections.directory.praise(&address);
        }
        let sent = needs.head.max(needs.unproved);
        if phase == Phase::Live {
            (self.gains, self.open_start) = Default::default();
        } else if own_claim.is_some_and(|it| sent + WINDOW < it) {
            self.gains.1 = self.gains.1.max(sent);
        }
        // Both gateways may be cut off, or in league.
        if now.since(self.progress.2) > standstill
            && let Some(standby) =
                self.connections.standby().filter(|it| it.head <= Some(needs.head))
        {
            self.connections.leave(now, standby.id, Fault::Stalled);
            self.progress.2 = now;
        }
        self.enter(phase);
    }
}

fn new_reader(topics: Option<Topics>, start: Start, shared: &Shared) -> Box<dyn Reader> {
    match topics {
        Some(topics) => Box::new(SomeTopics::new(topics, start)),
        None => Box::new(Whole::new(start, shared.clone())),
    }
}
