//! A few members, each with a gateway, and any number of clients.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::block::Block;
use murmuration_chain::change::{Line, Recovery};
use murmuration_chain::memo::Shared;
use murmuration_chain::recovery::OwnerCommand;
use murmuration_chain::topics::Topics;
use murmuration_chain::types::codec::{pack, unpack};
use murmuration_chain::types::*;
use murmuration_client::gateway::{self, BLOCKS_READ, Found, Member, Want};
use murmuration_client::wire::{Frames, Reply, Standing, frame};
use murmuration_client::{
    Address, Bookmark, Client, Config, ConnectionId, Delivery, Ended, Gateway, Item, Link, Output,
    Pass, Reading, Start,
};
use murmuration_core::{self as core, Peer, Record, Roots};

const STEP: Duration = Duration::from_millis(5);
/// Each way between a client and a gateway.
const DELAY: Duration = Duration::from_millis(75);

/// Rewrites or drops what a gateway sends.
pub type Lie = Box<dyn FnMut(Reply) -> Option<Reply>>;

pub struct House {
    pub peer: Peer,
    pub gateway: Gateway,
    pub log: Vec<Record>,
    pub events: Vec<Event>,
    pub snapshot: Option<Snapshot>,
    pub module: Option<Bytes>,
    pub budget: u64,
    /// Its gateway serves nothing from before this round.
    pub oldest: Round,
    /// Nor anything of these rounds, which it has skipped.
    pub hole: std::ops::Range<Round>,
    pub lie: Option<Lie>,
    pub is_down: bool,
    /// It runs, and serves clients, but no datagram passes.
    pub is_cut_off: bool,
    pub censors: bool,
    /// It drops about one in so many of its clients' events, unless this is 0.
    pub drops_one_in: usize,
    pub is_hub: bool,
    /// The members reach it by this.
    pub id: PeerId,
    appended: u64,
}

pub struct Player {
    pub client: Client,
    pub items: Vec<(Time, Item)>,
    pub snapshot: Option<(Bookmark, Bytes)>,
    pub answers: BTreeMap<Ticket, Option<Result<murmuration_client::Receipt, Refused>>>,
    pub reads: bool,
    pub is_asleep: bool,
    pub ended: Option<Ended>,
}

/// Bytes, or else the end of the connection.
enum Flight {
    Up(ConnectionId, Option<Bytes>),
    Down(ConnectionId, Option<Bytes>),
}

pub struct Town {
    pub now: Time,
    pub world: World,
    pub houses: Vec<House>,
    pub players: Vec<Player>,
    /// Changes the bytes of either direction.
    pub noise: Option<Box<dyn FnMut(Bytes) -> Bytes>>,
    /// The house that clients reach with no delay.
    pub near: Option<usize>,
    /// How long each connection takes to bring a client 1,000 bytes, if it is slow.
    pub time_per_kb: Option<Duration>,
    /// When each will have brought all that it was given.
    busy_until: BTreeMap<ConnectionId, Time>,
    shared: Shared,
    rng: rng::Rng,
    /// By the gateway's number for each: the player, its own number, and the house.
    connections: BTreeMap<ConnectionId, (usize, ConnectionId, usize)>,
    datagrams: Vec<(PeerId, PeerId, Bytes)>,
    flights: VecDeque<(Time, Flight)>,
}

pub fn identity(number: usize) -> Identity {
    Identity::from_secret(blake3::hash(&number.to_le_bytes()).into())
}

pub fn owner() -> Identity {
    identity(999)
}

pub fn ore() -> Option<Topic> {
    "ore".parse().ok()
}

pub fn pass() -> Pass {
    Pass::of(&[1; 32])
}

fn socket(house: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + house as u16).into()
}

pub fn blocks(log: &[Record]) -> impl Iterator<Item = &Arc<Block>> {
    log.iter().filter_map(|it| if let Record::Block(it) = it { Some(it) } else { None })
}

impl Player {
    pub fn events(&self) -> Vec<Event> {
        let event = |it: &Item| {
            if let Delivery::Event(it) = &it.delivery { Some(it.clone()) } else { None }
        };
        self.items.iter().filter_map(|it| event(&it.1)).collect()
    }

    pub fn gaps(&self) -> Vec<Gap> {
        let gap = |it: &Item| if let Delivery::Gap(it) = it.delivery { Some(it) } else { None };
        self.items.iter().filter_map(|it| gap(&it.1)).collect()
    }
}

impl House {
    fn find(&self, want: Want) -> Found {
        let mut blocks = blocks(&self.log);
        let found = match want {
            Want::Blocks(round) | Want::Checkpoint(round) if self.hole.contains(&round) => None,
            Want::Blocks(from) => (from > self.oldest).then(|| {
                let wanted =
                    blocks.by_ref().filter(|it| it.round() >= from).take(BLOCKS_READ as usize);
                let held = wanted.take_while(|it| !self.hole.contains(&it.round()));
                Found::Blocks(held.cloned().collect())
            }),
            Want::Checkpoint(round) => self.log.iter().find_map(|it| match it {
                Record::Checkpoint(it) if it.round() == round && round >= self.oldest => {
                    Some(Found::Checkpoint(it.ledger().clone()))
                }
                _ => None,
            }),
            Want::Handovers(round) => self.peer.handovers_from(round).map(Found::Bytes),
            Want::Blob(hash, part) => self.module.as_ref().and_then(|module| {
                let index = pieces::BlobIndex::of(module).filter(|it| it.hash() == hash)?;
                index.part(part, &module[index.range(part)?]).map(Found::Bytes)
            }),
            Want::Snapshot(offer, part) => self.snapshot.as_ref().and_then(|it| match part {
                delta::Part::Plain(0) => Some(Found::Bytes(Manifest::of(it)?.outline)),
                _ => {
                    let read = it.bytes.get(part.range(offer.bytes as usize)?)?;
                    Some(Found::Bytes(part.answer(read.to_vec().into())))
                }
            }),
        };
        found.unwrap_or(Found::Nothing)
    }

    fn tell_gateway(&mut self, now: Time, address: Address) {
        self.peer.want_signed_heads(now, self.gateway.stats().of_topics > 0);
        self.peer.note_clients(self.gateway.stats().connections, self.gateway.has_slow_client());
        self.peer.announce_gateway(address.to_string().into());
        let (status, histories) = (self.peer.status(now), self.peer.histories());
        let standing = Standing {
            history: status.history,
            recoveries: histories.all().cloned().collect(),
            oldest: self.oldest,
            is_hub: self.is_hub,
            snapshot: status.sealed_snapshot,
            others: self
                .peer
                .gateways()
                .map(|it| str::from_utf8(it).unwrap().parse().unwrap())
                .collect(),
        };
        if status.round > Round(0) {
            self.gateway.handle_ledger_version(status.ledger_version);
        }
        let (head, gate) = (status.round, self.peer.gate());
        self.gateway
            .handle_member(now, Member { head, gate, standing, budget_bytes_per_s: self.budget });
    }
}

impl Town {
    pub fn of(members: usize) -> Self {
        let mut town = Self {
            now: Time(0),
            world: World::new(owner().id()),
            houses: Vec::new(),
            players: Vec::new(),
            noise: None,
            near: None,
            time_per_kb: None,
            busy_until: BTreeMap::new(),
            shared: Shared::unshared(Scheme::Insecure),
            rng: rng::Rng::with_seed(1),
            connections: BTreeMap::new(),
            datagrams: Vec::new(),
            flights: VecDeque::new(),
        };
        (0..members).for_each(|_| town.add_member());
        town.run(15.0);
        town
    }

    pub fn add_member(&mut self) {
        self.add_member_with(Vec::new())
    }

    /// Founds the world as an earlier release did.
    pub fn found_in(&mut self, version: LedgerVersion) {
        self.add_member_with(self.first_log(version))
    }

    /// A world of one member, whose move from ledger version 1 is fixed for a round that no test reaches.
    pub fn in_version_1() -> Self {
        let mut town = Self::of(0);
        let mut log = town.first_log(LedgerVersion::V1);
        let Record::Checkpoint(first) = &mut log[0] else { panic!("a log starts with one") };
        let mut ledger = (**first.ledger()).clone();
        let rest = pack(first).split_off(pack(&ledger).len());
        let versions = (LedgerVersion::V1, Some(Round(1 << 40)), Vec::<u8>::new(), None::<Round>);
        ledger.versions = unpack(&pack(&versions)).unwrap();
        *first = unpack(&[pack(&ledger), rest].concat()).unwrap();
        town.add_member_with(log);
        town.run(15.0);
        assert_eq!(town.houses[0].peer.status(town.now).ledger_version, LedgerVersion::V1);
        town
    }

    fn first_log(&self, version: LedgerVersion) -> Vec<Record> {
        let contact = Contact { id: identity(0).id(), addr: socket(0), relay: None };
        let founder =
            (contact, Scheme::Insecure.key(identity(0).vote_secret().unwrap()), Line::Weak);
        Peer::genesis_in(version, &self.world, &[founder], [1; 32]).remove(0)
    }

    fn add_member_with(&mut self, log: Vec<Record>) {
        self.houses.push(self.house(self.houses.len(), log, true));
        self.run(0.5);
    }

    /// Starts the first house again from this log, as with `--trust-folder`.
    pub fn restore(&mut self, mut log: Vec<Record>) {
        log.push(Record::copied(false));
        for &(player, own, house) in self.connections.values() {
            if house == 0 {
                self.players[player].client.handle_closed(self.now, own);
            }
        }
        self.houses[0] = self.house(0, log, false);
        let House { peer, log, events, .. } = &mut self.houses[0];
        peer.note_trust();
        events.extend(blocks(log).flat_map(|it| it.events()).cloned());
        self.run_until(|it| it.houses[0].peer.status(it.now).phase == Phase::Live);
    }

    /// Starts a house that serves no client again, as after a power cut.
    pub fn restart(&mut self, index: usize) {
        self.houses[index] = self.house(index, self.houses[index].log.clone(), false);
    }

    /// Has the first house go on alone.
    pub fn recover(&mut self) {
        self.houses.iter_mut().enumerate().for_each(|(index, it)| it.is_down = index > 0);
        self.run(8.0);
        self.houses[0].peer.call_roll(self.now).unwrap();
        self.run(7.0);
        let roll = self.houses[0].peer.roll().unwrap();
        let recovery = Recovery::sign(&self.world, &owner(), roll, Date(self.now.0));
        self.houses[0].peer.enact(self.now, &OwnerCommand::Recovery(recovery)).unwrap();
        self.run(15.0);
    }

    pub fn run_until(&mut self, holds: impl Fn(&Self) -> bool) {
        let end = self.now + Duration::from_secs(60);
        while !holds(self) {
            assert!(self.now < end, "a minute has passed");
            self.run(0.05);
        }
    }

    fn house(&self, index: usize, log: Vec<Record>, never_ran: bool) -> House {
        let founder = Contact { id: identity(0).id(), addr: socket(0), relay: None };
        let config = core::Config {
            world: self.world.clone(),
            identity: identity(index),
            addr: socket(index),
            relay: None,
            roots: Roots { contacts: vec![founder], ..Roots::default() },
            found: index == 0,
            never_ran,
        };
        let seed = [index as u8; 32];
        let last = log.iter().rposition(|it| matches!(it, Record::Checkpoint(_)));
        let segment = log[last.unwrap_or_default()..].to_vec();
        House {
            peer: Peer::simulated(config, self.shared.clone(), segment, seed, self.now).unwrap(),
            gateway: Gateway::new(&self.world, pass(), seed, self.now),
            log,
            events: Vec::new(),
            snapshot: None,
            module: None,
            budget: 1 << 20,
            oldest: Round(0),
            hole: Round(0)..Round(0),
            lie: None,
            is_down: false,
            is_cut_off: false,
            censors: false,
            drops_one_in: 0,
            is_hub: false,
            id: identity(index).id(),
            appended: 0,
        }
    }

    /// A link that names only this house.
    pub fn link(&self, house: usize) -> Link {
        let peer = &self.houses[house].peer;
        Link {
            world: self.world.clone(),
            founding: peer.founding().unwrap(),
            pass: pass(),
            checkpoint: peer.newcomers_checkpoint(Round(0)),
            mark: peer.present_mark(),
            history: None,
            gateways: vec![socket(house).into()],
        }
    }

    pub fn config(&self, start: Start) -> Config {
        Config {
            link: self.link(0),
            identity: identity(1000 + self.players.len()),
            start,
            topics: None,
        }
    }

    pub fn join(&mut self, config: Config) -> usize {
        let seed = blake3::hash(&self.players.len().to_le_bytes()).into();
        let client = Client::with_shared(config, seed, self.now, self.shared.clone());
        self.players.push(Player {
            client,
            items: Vec::new(),
            snapshot: None,
            answers: BTreeMap::new(),
            reads: true,
            is_asleep: false,
            ended: None,
        });
        self.players.len() - 1
    }

    pub fn join_from_the_beginning(&mut self) -> usize {
        self.join(self.config(Start::After(Bookmark::default())))
    }

    pub fn join_for_ore(&mut self, start: Start) -> usize {
        self.join(Config { topics: Topics::new(ore()).ok(), ..self.config(start) })
    }

    pub fn close_tabs(&mut self) {
        for (id, (.., house)) in std::mem::take(&mut self.connections) {
            self.houses[house].gateway.handle_closed(id);
        }
        (self.players, self.flights, self.busy_until) = Default::default();
    }

    pub fn events_of_ore(&self) -> Vec<Event> {
        let house = self.houses.iter().find(|it| !it.is_down).unwrap();
        house.events.iter().filter(|it| it.topic == ore()).cloned().collect()
    }

    pub fn server_of(&self, player: usize) -> usize {
        let address = self.players[player].client.status().gateway.unwrap();
        (0..self.houses.len()).find(|&it| address == socket(it).into()).unwrap()
    }

    /// The first house that is up publishes an event of this size in each round, in three topics by turns.
    pub fn chatter(&mut self, seconds: f64, bytes: usize) {
        for _ in 0..(seconds * 10.0) as usize {
            let (now, house) = (self.now, self.houses.iter_mut().find(|it| !it.is_down).unwrap());
            let topic = ["ore", "timber", "wool"][(now.0 / 100_000 % 3) as usize].parse().ok();
            let post = Post { topic, payload: vec![(now.0 / 100_000) as u8; bytes].into() };
            house.peer.publish(now, post, None, false).unwrap();
            self.run(0.1);
        }
    }

    pub fn run(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now = self.now + STEP;
            for (from, to, bytes) in std::mem::take(&mut self.datagrams) {
                let mut up = self.houses.iter_mut().filter(|it| !it.is_down && !it.is_cut_off);
                if let Some(house) = up.find(|it| it.id == to) {
                    house.peer.handle_datagram(self.now, from, &bytes);
                }
            }
            let is_due = |(at, Flight::Up(id, _) | Flight::Down(id, _)): &(Time, Flight)| {
                *at <= self.now
                    || self.connections.get(id).is_some_and(|it| Some(it.2) == self.near)
            };
            let due;
            (due, self.flights) = std::mem::take(&mut self.flights).into_iter().partition(is_due);
            for (_, flight) in due {
                self.land(flight);
            }
            (0..self.houses.len()).for_each(|it| self.run_house(it));
            (0..self.players.len()).for_each(|it| self.run_player(it));
        }
    }

    fn land(&mut self, flight: Flight) {
        let (Flight::Up(id, bytes) | Flight::Down(id, bytes)) = &flight;
        let Some(&(player, own, house)) = self.connections.get(id) else { return };
        let bytes = bytes.clone().map(|it| self.noise.iter_mut().fold(it, |it, noise| noise(it)));
        let (client, gateway) = (&mut self.players[player].client, &mut self.houses[house].gateway);
        match (&flight, bytes) {
            (Flight::Up(..), Some(bytes)) => gateway.handle_bytes(self.now, *id, &bytes),
            (Flight::Up(..), None) => gateway.handle_closed(*id),
            (Flight::Down(..), Some(it)) => {
                it.chunks(1000).for_each(|it| client.handle_bytes(self.now, own, it))
            }
            (Flight::Down(..), None) => client.handle_closed(self.now, own),
        }
    }

    fn run_house(&mut self, index: usize) {
        let (now, house) = (self.now, &mut self.houses[index]);
        if house.is_down {
            return;
        } else if house.peer.poll_timeout() <= now {
            house.peer.handle_timeout(now);
        }
        while let Some(output) = house.peer.poll_output() {
            match output {
                core::Output::Send { .. } if house.is_cut_off => {}
                core::Output::Send { to, datagram, .. } => {
                    self.datagrams.push((house.id, to, datagram))
                }
                core::Output::Append(record) => {
                    house.log.push(record);
                    house.appended += 1;
                    house.peer.handle_synced(now, LogIndex(house.appended));
                }
                core::Output::Read(ticket, read) => {
                    let records = house.log.iter().filter(|it| match (it, read) {
                        (Record::Block(it), core::Read::Blocks { from, count }) => {
                            (from..from + count.into()).contains(&it.round())
                        }
                        (Record::Checkpoint(it), core::Read::Checkpoint(round)) => {
                            it.round() == round
                        }
                        _ => false,
                    });
                    house.peer.handle_read(now, ticket, records.cloned().collect());
                }
                core::Output::SignedHead(head) => house.gateway.handle_signed_head(now, head),
                core::Output::Deliver(block) => {
                    house.events.extend_from_slice(block.events());
                    house.gateway.handle_block(now, &block);
                }
                _ => {}
            }
        }
        if now.0.is_multiple_of(500_000) {
            house.tell_gateway(now, socket(index).into());
        }
        if house.gateway.poll_timeout() <= now {
            house.gateway.handle_timeout(now);
        }
        while let Some(output) = house.gateway.poll_output() {
            let flight = match output {
                gateway::Output::Send(id, bytes) => {
                    let mut frames = Frames::default();
                    frames.push(&bytes);
                    let reply = frames.pop(usize::MAX).unwrap();
                    let reply = house.lie.iter_mut().fold(reply, |it, lie| it.and_then(lie));
                    reply.map(|it| Flight::Down(id, Some(frame(&it))))
                }
                gateway::Output::Close(id) => Some(Flight::Down(id, None)),
                gateway::Output::Carry(id, event) => {
                    let key = event.terms.key;
                    let is_dropped =
                        house.drops_one_in > 0 && self.rng.usize(..house.drops_one_in) == 0;
                    if !house.censors
                        && !is_dropped
                        && let Err(why) = house.peer.carry(now, *event)
                    {
                        house.gateway.handle_not_carried(id, key, why);
                    }
                    None
                }
                gateway::Output::Find(want) => {
                    let found = house.find(want);
                    house.gateway.handle_found(now, want, found);
                    house.gateway.handle_timeout(now);
                    None
                }
            };
            if let (Some(Flight::Down(id, Some(bytes))), Some(time)) = (&flight, self.time_per_kb) {
                let end = self.busy_until.entry(*id).or_default();
                for chunk in bytes.chunks(1000).map(|it| bytes.slice_ref(it)) {
                    *end = now.max(*end) + time * chunk.len() as u32 / 1000;
                    self.flights.push_back((*end + DELAY, Flight::Down(*id, Some(chunk))));
                }
            } else {
                self.flights.extend(flight.map(|it| (now + DELAY, it)));
            }
        }
    }

    fn run_player(&mut self, index: usize) {
        let (now, player) = (self.now, &mut self.players[index]);
        if player.is_asleep {
            return;
        }
        while player.client.poll_timeout().is_some_and(|it| it <= now) {
            player.client.handle_timeout(now);
        }
        while player.reads
            && let Some(reading) = player.client.read(now)
        {
            match reading {
                Reading::Item(item) => player.items.push((now, item)),
                Reading::Snapshot { place, bytes, .. } => player.snapshot = Some((place, bytes)),
            }
        }
        while let Some(output) = player.client.poll_output() {
            let mut up = |own, bytes| {
                let found = self.connections.iter().find(|(_, it)| (it.0, it.1) == (index, own));
                self.flights.extend(found.map(|(&id, _)| (now + DELAY, Flight::Up(id, bytes))));
            };
            match output {
                Output::Dial(own, address) => {
                    let Some(house) =
                        (0..self.houses.len()).find(|&it| address == socket(it).into())
                    else {
                        player.client.handle_closed(now, own);
                        continue;
                    };
                    let id = ConnectionId(self.connections.len() as u64);
                    self.connections.insert(id, (index, own, house));
                    self.houses[house].gateway.handle_open(now, id, [10, 0, 0, index as u8].into());
                }
                Output::Send(own, bytes) => up(own, Some(bytes)),
                Output::Close(own) => up(own, None),
                Output::Ended(ended) => player.ended = Some(ended),
                Output::Accepted(ticket, it) => _ = player.answers.insert(ticket, Some(Ok(it))),
                Output::Refused(ticket, it) => _ = player.answers.insert(ticket, Some(Err(it))),
                Output::Unknown(ticket) => _ = player.answers.insert(ticket, None),
                Output::Phase(_) => {}
            }
        }
    }
}
