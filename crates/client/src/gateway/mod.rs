//! Serving clients, who are strangers, without harm to the member or to each other.
//!
//! | What a client could use up | Its own bound | The crowd's |
//! |---|---|---|
//! | Connections | 64 from one address, and 5 s to say hello | `MAX_CONNECTIONS`, in equal parts for each network |
//! | Challenges | None while strangers are many, if its address has had one | 16 strangers a second, besides one from each address |
//! | The uplink | An equal turn at what new rounds leave | The budget. No more clients follow than fit, in the same parts |
//! | Memory | One message of 17 KiB coming in, and shared bytes going out | 48 MiB of rounds and objects |
//! | The disk | An equal turn | Two reads at a time, and 16 MB/s |
//! | The processor | A rate of bytes and messages | 2,000 hellos a second, from those with the pass |
//! | The member's time | An equal part | About 3,000 events a second |

mod fairness;
mod guest;
mod interface;
mod sending;
mod store;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::block::Block;
use murmuration_chain::client_event::{ClientEvent, Key, Void};
use murmuration_chain::gate::Gate;
use murmuration_chain::params::PACKET_OVERHEAD_BYTES;
use murmuration_chain::recovery::Countersigned;
use murmuration_chain::topics::{SignedHead, Topics};
use murmuration_chain::types::bucket::Bucket;
use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{LedgerVersion, Refused, Time, World};

pub use self::fairness::{source_of, who_yields};
use self::guest::{Guest, Heads};
pub use self::interface::{Found, Member, Output, Stats, Want};
use self::store::{Name, Store};
use crate::wire::{
    BEAT, Hello, MAX_FETCHES, MAX_REFERRALS, MAX_REQUEST_BYTES, Refusal, Reply, Request, Standing,
    VERSION, frame,
};
use crate::{ConnectionId, Pass};

/// A client keeps two connections, so a gateway follows for about half as many.
pub const MAX_CONNECTIONS: usize = 2048;
/// Many players can share a carrier's address. A proxy on the same machine has no such limit.
pub const MAX_FROM_ONE_ADDRESS: usize = 64;
/// A client says something every 5 s.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);
/// How long it names the same other gateways, unless it hears of more. At 5% of churn a minute, under 1% go in that time.
const REFERRALS_LIFE: Duration = Duration::from_secs(10);
/// A *stranger* ends its connection without showing the pass, and its challenge has cost the uplink. Beyond so many in
/// this time, their addresses get no more.
const STRANGERS: (usize, Duration) = (32, Duration::from_secs(2));
/// Their signatures take a fifth of a core.
const HELLOS_PER_S: f64 = 2000.0;
/// What a packet or a message counts as at least, against a client's rate.
const LEAST_MESSAGE_BYTES: usize = 256;
const READ_BYTES_PER_S: f64 = 16e6;
/// A read that finds nothing still costs a seek.
const LEAST_READ_BYTES: usize = 16 << 10;
/// New followers are taken until the stream needs this much of the budget. The rest is for those who catch up.
const ADMITTED_SHARE: f64 = 0.8;
/// If the stream grows, followers are dropped to keep it under this much, or nobody could catch up.
const KEPT_SHARE: f64 = 0.9;
/// The stream's rate is an average over about this many beats.
const RATE_BEATS: f64 = 12.0;
/// How many events it hands its member between two beats, in equal parts for each publisher, and the least part.
/// The member checks each one's signature, so that is a fifth of its time.
const CARRIED_PER_BEAT: (usize, usize) = (1200, 1);
/// A client that lags by more than so many signed heads gets its next when it has caught up.
const SIGNED_HEADS: usize = 64;
/// What a client of some topics is taken to need until it has been measured: 50 kbit/s.
const TOPICS_BYTES_PER_S: f64 = 6250.0;
/// A client that has fallen behind counts as slow for this long, unless it goes. A guess.
const SLOW_FOR: Duration = Duration::from_secs(300);
/// How many rounds a [`Want::Blocks`] asks for.
pub const BLOCKS_READ: u32 = 256;

/// A member's side of its connections with clients.
///
/// **The one rule:** after any call but [`stats`](Self::stats), call [`poll_output`](Self::poll_output) until it returns
/// `None`, then arrange to call [`handle_timeout`](Self::handle_timeout) at [`poll_timeout`](Self::poll_timeout).
pub struct Gateway {
    pass: Pass,
    seed: [u8; 32],
    now: Time,
    gate: Gate,
    /// That of its challenges.
    version: u32,
    /// And the same as it is sent.
    standing: (Standing, Bytes),
    refer_anew_at: Time,
    heads: Heads,
    last_block: Option<Arc<Block>>,
    guests: BTreeMap<ConnectionId, Guest>,
    /// Since when it has counted strangers, how many there were, and their sources.
    strangers: (Time, usize, BTreeSet<Option<IpAddr>>),
    /// Those who wait for objects or old rounds, in turn.
    queue: VecDeque<ConnectionId>,
    store: Store,
    reading: Vec<Name>,
    uplink: Bucket,
    disk: Bucket,
    hellos: Bucket,
    /// What one follower takes: on average, and since the last beat.
    stream_bytes_per_s: f64,
    beat_bytes: usize,
    /// How many clients published between the last two beats, and how many have since.
    publishers: [usize; 2],
    next_beat: Time,
    /// Some follower may be able to take a new round.
    has_news: bool,
    send_at: Option<Time>,
    stats: Stats,
    outputs: VecDeque<Output>,
}

impl Gateway {
    /// A gateway that has no room until it is [told of its member](Self::handle_member). The seed must be secret.
    pub fn new(world: &World, pass: Pass, seed: [u8; 32], now: Time) -> Self {
        let second = Duration::from_secs(1);
        Self {
            pass,
            seed,
            now,
            gate: Gate::new(world),
            version: if world.module().is_some() { 3 } else { 1 },
            standing: (Standing::default(), frame(&Reply::Standing(Box::default()))),
            refer_anew_at: now,
            heads: Heads::default(),
            last_block: None,
            guests: BTreeMap::new(),
            strangers: (now, 0, BTreeSet::new()),
            queue: VecDeque::new(),
            store: Store::default(),
            reading: Vec::new(),
            // A longer burst would queue in the modem, in front of the member's own votes.
            uplink: Bucket::new(0.0, Duration::from_millis(20)),
            disk: Bucket::new(READ_BYTES_PER_S, second),
            hellos: Bucket::new(HELLOS_PER_S, second),
            stream_bytes_per_s: 0.0,
            beat_bytes: 0,
            publishers: [0; 2],
            next_beat: now + BEAT,
            has_news: false,
            send_at: None,
            stats: Stats::default(),
            outputs: VecDeque::new(),
        }
    }

    /// Says how the member stands. Call it at the start, and then about twice a second.
    pub fn handle_member(&mut self, now: Time, mut member: Member) {
        (self.now, self.gate, self.heads.delivered) =
            (now, member.gate, self.heads.delivered.max(member.head));
        self.uplink.per_s = member.budget_bytes_per_s as f64;
        member.standing.others.truncate(MAX_REFERRALS);
        // Links come and go, and each change would cost every client a packet.
        let known = &self.standing.0.others;
        if now < self.refer_anew_at && known.len() >= member.standing.others.len() {
            member.standing.others.clone_from(known);
        } else {
            self.refer_anew_at = now + REFERRALS_LIFE;
        }
        self.announce(member.standing);
        (self.has_news, self.send_at) = (true, Some(now));
    }

    /// Whether a later version of the ledger would turn some clients away.
    pub fn takes_older_clients(&self) -> bool {
        self.version < VERSION
    }

    /// Says which version the member's ledger has. Clients must say hello again if that turns older ones away.
    pub fn handle_ledger_version(&mut self, ledger: LedgerVersion) {
        let needed = match ledger {
            LedgerVersion::V0 | LedgerVersion::V1 => 1,
            LedgerVersion::V2 | LedgerVersion::V3 => 2,
            _ => VERSION,
        };
        if self.version < needed {
            self.version = needed;
            self.outputs.extend(std::mem::take(&mut self.guests).into_keys().map(Output::Close));
            self.queue.clear();
        }
    }

    /// Takes each block that the member delivers, even an empty one.
    pub fn handle_block(&mut self, now: Time, block: &Arc<Block>) {
        (self.now, self.heads.delivered) = (now, self.heads.delivered.max(block.round()));
        // A client that is ahead in the old history would take the rounds of the new one for lies.
        if let Some(recovery) = Countersigned::of(&block.set) {
            let mut standing =
                Standing { history: recovery.terms.history, ..self.standing.0.clone() };
            standing.recoveries.push(recovery);
            self.announce(standing);
        }
        let before = self.last_block.replace(block.clone());
        self.beat_bytes += PACKET_OVERHEAD_BYTES;
        self.beat_bytes += match self.guests.is_empty() {
            true => block.parcel_bytes(),
            false => self.store.add_block(now, block, before.as_ref()),
        };
        (self.has_news, self.send_at) = (true, Some(now));
    }

    /// Takes each head that the trustees have signed.
    pub fn handle_signed_head(&mut self, now: Time, head: Arc<SignedHead>) {
        let (round, signed) = (head.head.end.round, &mut self.heads.signed);
        if signed.back().is_none_or(|it| it.0 < round) {
            signed.drain(..signed.len().saturating_sub(SIGNED_HEADS));
            signed.push_back((round, frame(&Reply::SignedHead(head))));
        }
        (self.now, self.has_news, self.send_at) = (now, true, Some(now));
    }

    /// Says that the member has refused the event of an [`Output::Carry`], which has this key.
    pub fn handle_not_carried(&mut self, id: ConnectionId, key: Key, why: Refused) {
        match why {
            _ if !self.guests.contains_key(&id) => {}
            Refused::Client(Void::Forged) => self.refuse(id, Refusal::Misbehaved),
            Refused::Client(why) => self.say_not_carried(id, key, Some(why)),
            _ => self.say_not_carried(id, key, None),
        }
    }

    /// Answers an [`Output::Find`].
    pub fn handle_found(&mut self, now: Time, want: Want, found: Found) {
        (self.now, self.send_at) = (now, Some(now));
        if let Some(index) = self.reading.iter().position(|it| it.want() == want) {
            let bytes = self.store.fill(now, self.reading.remove(index), found);
            self.disk.spend(bytes.max(LEAST_READ_BYTES));
        }
    }

    /// Takes a new connection. Numbers must rise.
    pub fn handle_open(&mut self, now: Time, id: ConnectionId, from: IpAddr) {
        self.now = now;
        let source = source_of(from);
        let neighbours = self.guests.values().filter(|it| source.is_some() && it.source == source);
        let is_crowded = neighbours.count() >= MAX_FROM_ONE_ADDRESS
            || (self.strangers.1 > STRANGERS.0 && self.strangers.2.contains(&source));
        let holders = self.guests.iter().map(|(&id, it)| (id, it.source, 1.0));
        if self.guests.len() >= MAX_CONNECTIONS
            && !is_crowded
            && let Some(other) = who_yields(holders.chain([(id, source, 1.0)]), source)
        {
            self.refuse(other, Refusal::Full);
        }
        if self.guests.len() >= MAX_CONNECTIONS || is_crowded {
            self.stats.turned_away += 1;
            return self.outputs.push_back(Output::Close(id));
        }
        self.guests.insert(id, Guest::new(now, source));
        self.send(id, frame(&Reply::Challenge(self.version, self.challenge(id))));
    }

    /// Takes the next bytes of a connection, cut anywhere.
    pub fn handle_bytes(&mut self, now: Time, id: ConnectionId, bytes: &[u8]) {
        self.now = now;
        if let Err(refusal) = self.read(id, bytes) {
            self.refuse(id, refusal);
        }
    }

    /// Says that a connection has ended.
    pub fn handle_closed(&mut self, id: ConnectionId) {
        let Some(guest) = self.guests.remove(&id) else { return };
        if !guest.has_pass {
            self.strangers.1 += 1;
            self.strangers.2.insert(guest.source);
        } else if guest.is_queued {
            self.queue.retain(|&it| it != id);
        }
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.now = now;
        self.send_what_is_due();
        if now >= self.next_beat {
            self.beat();
        }
    }

    /// The next thing for the driver to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When to call [`handle_timeout`](Self::handle_timeout).
    pub fn poll_timeout(&self) -> Time {
        self.send_at.map_or(self.next_beat, |it| it.min(self.next_beat))
    }

    /// Its account of itself.
    pub fn stats(&self) -> Stats {
        let followers = self.guests.values().filter(|it| it.next.is_some()).count();
        let budget_bytes_per_s = self.uplink.per_s as u64;
        let of_topics = self.guests.values().filter(|it| it.topics.is_some()).count();
        Stats {
            connections: self.guests.len(),
            followers,
            of_topics,
            budget_bytes_per_s,
            ..self.stats
        }
    }

    /// Whether a client has lately fallen behind its stream. Fewer rounds would give it fewer proofs to take in.
    pub fn has_slow_client(&self) -> bool {
        self.guests.values().filter_map(|it| it.lagged).any(|it| self.now.since(it) < SLOW_FOR)
    }

    fn announce(&mut self, standing: Standing) {
        let bytes = frame(&Reply::Standing(Box::new(standing.clone())));
        if std::mem::replace(&mut self.standing, (standing, bytes.clone())).1 != bytes {
            self.send_to_all(|_, _| bytes.clone());
        }
    }

    fn challenge(&self, id: ConnectionId) -> [u8; 16] {
        prefix(blake3::keyed_hash(&self.seed, &id.0.to_le_bytes()).as_bytes())
    }

    fn guest(&mut self, id: ConnectionId) -> &mut Guest {
        self.guests.get_mut(&id).expect("the caller has found it")
    }

    fn read(&mut self, id: ConnectionId, bytes: &[u8]) -> Result<(), Refusal> {
        let now = self.now;
        let Some(guest) = self.guests.get_mut(&id) else { return Ok(()) };
        guest
            .input
            .covers(now, bytes.len().max(LEAST_MESSAGE_BYTES))
            .then_some(())
            .ok_or(Refusal::Misbehaved)?;
        guest.frames.push(bytes);
        while let Some(request) =
            self.guest(id).frames.pop(MAX_REQUEST_BYTES).map_err(|_| Refusal::Misbehaved)?
        {
            if !self.guest(id).input.covers(now, LEAST_MESSAGE_BYTES) {
                return Err(Refusal::Misbehaved);
            }
            self.on_request(id, request)?;
            self.guest(id).drop_at = now + LONGEST_SILENCE;
        }
        self.enqueue(id);
        Ok(())
    }

    fn on_request(&mut self, id: ConnectionId, request: Request) -> Result<(), Refusal> {
        let (now, guest) = (self.now, self.guest(id));
        match (request, guest.player) {
            (Request::Hello(hello, topics), None) => self.on_hello(id, &hello, topics)?,
            (Request::Hello(..), Some(_)) | (_, None) => return Err(Refusal::Misbehaved),
            (Request::Follow(from), _) => {
                let is_new = guest.next.is_none();
                guest.follow(from);
                if is_new && !self.make_room(id) {
                    return Err(Refusal::Full);
                }
            }
            (Request::StandBy, _) => guest.next = None,
            (Request::Fetch(object), _) => {
                if guest.fetches.len() >= MAX_FETCHES {
                    return Err(Refusal::Misbehaved);
                }
                guest.fetches.push_back(object);
            }
            (Request::Ack(bytes), _) => guest.on_ack(now, bytes),
            (Request::Publish(bytes), Some((player, _))) => {
                let event = ClientEvent::parse(bytes).ok().filter(|it| it.client == player);
                self.on_event(id, event.ok_or(Refusal::Misbehaved)?);
            }
        }
        Ok(())
    }

    fn on_event(&mut self, id: ConnectionId, event: ClientEvent) {
        self.guest(id).carried += 1;
        let count = self.guest(id).carried;
        self.publishers[1] += usize::from(count == 1);
        let share = CARRIED_PER_BEAT.0 / self.publishers[0].max(self.publishers[1]);
        match count.saturating_sub(share.max(CARRIED_PER_BEAT.1)) {
            0 => self.outputs.push_back(Output::Carry(id, Box::new(event))),
            1 => self.say_not_carried(id, event.terms.key, None),
            _ => {}
        }
    }

    /// A client tries again without this too, so it is sent only if the budget has room.
    fn say_not_carried(&mut self, id: ConnectionId, key: Key, why: Option<Void>) {
        if self.uplink.has_tokens(self.now) {
            self.send(id, frame(&Reply::NotCarried(key, why)));
        }
    }

    fn on_hello(
        &mut self,
        id: ConnectionId,
        hello: &Hello,
        topics: Option<Topics>,
    ) -> Result<(), Refusal> {
        self.guest(id).has_pass = hello.has_pass(&self.pass, &self.challenge(id));
        if !self.guest(id).has_pass {
            return Err(Refusal::OtherWorld);
        } else if !self.hellos.covers(self.now, 1) {
            return Err(Refusal::Full);
        } else if !hello.is_signed() {
            return Err(Refusal::Misbehaved);
        }
        let validity = self.gate.verify(hello.client, hello.certificate.as_ref());
        let validity = validity.map_err(Refusal::Barred)?;
        self.gate.standing(hello.client, validity).map_err(Refusal::Barred)?;
        let guest = self.guest(id);
        (guest.player, guest.topics) = (Some((hello.client, validity)), topics);
        guest.news_bytes_per_s = TOPICS_BYTES_PER_S;
        // One that is turned away still learns where else to go.
        self.send(id, self.standing.1.clone());
        self.make_room(id).then_some(()).ok_or(Refusal::Full)?;
        self.send(id, frame(&Reply::Head(self.guests[&id].claim(&self.heads))));
        Ok(())
    }

    /// What a guest takes of the uplink, once it has caught up.
    fn demand_of(&self, guest: &Guest) -> f64 {
        let beats = (PACKET_OVERHEAD_BYTES + 16) as f64 / BEAT.as_secs_f64();
        let news =
            if guest.topics.is_some() { guest.news_bytes_per_s } else { self.stream_bytes_per_s };
        beats + if guest.next.is_some() { news } else { 0.0 }
    }

    fn demand(&self) -> f64 {
        self.guests.values().filter(|it| it.player.is_some()).map(|it| self.demand_of(it)).sum()
    }

    /// Whether the budget covers this guest too, once networks that have more than their part have given way.
    fn make_room(&mut self, id: ConnectionId) -> bool {
        while self.demand() > ADMITTED_SHARE * self.uplink.per_s {
            let known = self.guests.iter().filter(|(_, it)| it.player.is_some());
            let holders = known.map(|(&id, it)| (id, it.source, self.demand_of(it)));
            let Some(other) = who_yields(holders, self.guests[&id].source) else { return false };
            self.refuse(other, Refusal::Full);
        }
        true
    }

    fn beat(&mut self) {
        let (now, elapsed) = (self.now, self.now.since(self.next_beat) + BEAT);
        let bytes = sending::on_the_line(std::mem::take(&mut self.beat_bytes));
        let rate = bytes as f64 / elapsed.as_secs_f64();
        self.stream_bytes_per_s += (rate - self.stream_bytes_per_s) / RATE_BEATS;
        for guest in self.guests.values_mut() {
            let rate = sending::on_the_line(guest.news_bytes) as f64 / elapsed.as_secs_f64();
            if guest.next.is_some() {
                guest.news_bytes_per_s += (rate - guest.news_bytes_per_s) / RATE_BEATS;
            }
            (guest.news_bytes, guest.carried) = (0, 0);
        }
        (self.next_beat, self.publishers) = (now + BEAT, [self.publishers[1], 0]);
        // Heads stop once nobody asks for them, and an old one would start a newcomer in the past.
        let Heads { delivered, signed } = &mut self.heads;
        signed.retain(|it| delivered.since(it.0) <= 2 * SIGNED_HEADS as u64);
        self.store.expire(now);
        if now.since(self.strangers.0) >= STRANGERS.1 {
            self.strangers = (now, 0, BTreeSet::new());
        }
        // The newest followers go first, and at once: each has another gateway standing by.
        let (mut excess, mut going) = (self.demand() - KEPT_SHARE * self.uplink.per_s, Vec::new());
        for (&id, guest) in self.guests.iter().rev() {
            let standing =
                guest.player.map(|(player, validity)| self.gate.standing(player, validity));
            if let Some(Err(why)) = standing {
                going.push((id, Refusal::Barred(why)));
            } else if now >= guest.drop_at {
                going.push((id, Refusal::Misbehaved));
            } else if excess > 0.0 && guest.next.is_some() {
                excess -= self.demand_of(guest);
                going.push((id, Refusal::Full));
            }
        }
        going.into_iter().for_each(|(id, why)| self.refuse(id, why));
        self.send_to_all(|it, guest| frame(&Reply::Head(guest.claim(&it.heads))));
    }

    fn refuse(&mut self, id: ConnectionId, why: Refusal) {
        self.stats.turned_away += u64::from(why == Refusal::Full);
        self.send(id, frame(&Reply::Refused(why)));
        self.outputs.push_back(Output::Close(id));
        self.handle_closed(id);
    }
}
