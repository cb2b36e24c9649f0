//! The clients that run the shipped code, and the shipped gateways that some peers run for them.
//!
//! They take their turn after the machines have lived through a window, at the true times of what those delivered.
//! A connection is a reliable stream with the network's delay and jitter, in which a loss costs two round trips.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use bytes::Bytes;
use murmuration_client::gateway::{self, Member};
use murmuration_client::wire::{MAX_REFERRALS, Standing};
use murmuration_client::{
    Address, Client, Config, ConnectionId, Delivery, Gateway, Link, Output, Pass, Reading, Start,
};
use murmuration_core::topics::Topics;
use murmuration_core::{ClientEvent, Post, Shared, Ticket, Time};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::guests::{News, PACKET_BYTES};
use super::host::Host;
use super::stage::{Stage, entropy};
use crate::history::{Answer, ClientNews, Observation, What};
use crate::schedule::{Action, Audience, Call, Micros, PeerIx, SECOND};

/// What each of these gateways may send.
const BUDGET_BYTES_PER_S: u64 = 500_000;
/// How often a gateway is told of its member.
const REVIEW_US: Micros = SECOND / 2;
const LEAST_GATEWAYS: usize = 8;
/// How many gateways a link names.
const LINKS_GATEWAYS: usize = 3;

pub struct Sample {
    gateways: Vec<(PeerIx, Option<Gateway>)>,
    players: Vec<Player>,
    /// By their gateways' numbers for them.
    connections: Vec<Connection>,
    agenda: BTreeMap<(Micros, u64), Due>,
    serial: u64,
    next_review: Micros,
    rng: Xoshiro256PlusPlus,
    /// What has happened in this window, and what members are to carry.
    pub observations: Vec<Observation>,
    pub carried: Vec<(PeerIx, Box<ClientEvent>)>,
}

/// Each lives beside one of the gateways, which is its `home`.
struct Player {
    home: PeerIx,
    client: Option<Client>,
    /// When it opened its link, until it is live.
    joining: Option<Micros>,
    calls: BTreeMap<Ticket, Call>,
}

struct Connection {
    player: (usize, ConnectionId),
    gateway: usize,
    /// Its gateway has stopped since.
    is_dead: bool,
    /// For each way, up and down: when bytes were last sent, and when those arrive.
    last: [(Micros, Micros); 2],
}

enum Due {
    Join(usize),
    Call(usize, Call),
    News(usize, News),
    Open(usize),
    /// Bytes of a connection, or else its end.
    Up(usize, Option<Bytes>),
    Down(usize, Option<Bytes>),
}

/// The stage, and a way to each machine.
pub type Scene<'a> = (&'a Stage<'a>, &'a dyn Fn(PeerIx) -> &'a Host);

fn address(gateway: usize) -> Address {
    SocketAddr::from((Ipv4Addr::LOCALHOST, 1 + gateway as u16)).into()
}

fn pass() -> Pass {
    Pass::of(&[0; 32])
}

impl Sample {
    /// Its clients join over the first half of the load. A quarter of its gateways are peers that will stop.
    pub fn new(stage: &Stage) -> Option<Self> {
        let (clients, schedule) = (stage.clients.as_ref()?, stage.schedule);
        let count = clients.audience.settings.sample as usize;
        let all_serve = clients.audience.settings.per_member == 0.0;
        let serves =
            |it: &PeerIx| *it < schedule.initial && (all_serve || clients.counts[*it as usize] > 0);
        let stopping = schedule.steps.iter().filter_map(|it| match it.action {
            Action::Stop { peer, .. } => Some(peer),
            _ => None,
        });
        let mut peers = std::collections::BTreeSet::new();
        let wanted = count.max(LEAST_GATEWAYS);
        for peer in
            stopping.filter(serves).take(wanted / 4).chain((0..schedule.initial).filter(serves))
        {
            peers.extend((peers.len() < wanted).then_some(peer));
        }
        let player = |&home| Player { home, client: None, joining: None, calls: BTreeMap::new() };
        let (connections, agenda, serial, next_review, observations, carried) = Default::default();
        let mut sample = Self {
            players: peers.iter().cycle().take(count).map(player).collect(),
            gateways: peers.into_iter().map(|it| (it, None)).collect(),
            rng: Xoshiro256PlusPlus::from_seed(entropy(schedule, "sample", 0)),
            connections,
            agenda,
            serial,
            next_review,
            observations,
            carried,
        };
        for index in 0..sample.players.len() {
            let at = (schedule.load.start + schedule.load.end) / 2 * index as u64 / count as u64;
            sample.plan(stage.origin + at, Due::Join(index));
        }
        (!sample.players.is_empty()).then_some(sample)
    }

    pub fn peers(&self) -> Vec<PeerIx> {
        self.gateways.iter().map(|it| it.0).collect()
    }

    /// Takes what the peer in this place of [`peers`](Self::peers) has put out.
    pub fn on_news(&mut self, gateway: usize, (at, news): (Micros, News)) {
        self.plan(at, Due::News(gateway, news));
    }

    pub fn call(&mut self, at: Micros, player: u32, call: Call) {
        self.plan(at, Due::Call(player as usize, call));
    }

    pub fn is_live(&self, player: u32) -> bool {
        let Player { client, joining, .. } = &self.players[player as usize];
        client.is_some() && joining.is_none()
    }

    fn plan(&mut self, at: Micros, due: Due) {
        self.serial += 1;
        self.agenda.insert((at, self.serial), due);
    }

    /// Does all that is due before `until`, in the order of time.
    pub fn run(&mut self, until: Micros, scene: Scene) {
        loop {
            let gateways = self.gateways.iter().map(|it| Some(it.1.as_ref()?.poll_timeout()));
            let players = self.players.iter().map(|it| it.client.as_ref()?.poll_timeout());
            let timers =
                gateways.chain(players).enumerate().filter_map(|(who, at)| Some((at?.0, who)));
            let (wake_at, who) = timers.min().unwrap_or((until, 0));
            if let Some(first) =
                self.agenda.first_entry().filter(|it| it.key().0 < until.min(wake_at + 1))
            {
                let ((now, _), due) = first.remove_entry();
                self.take(now, due, scene);
            } else if wake_at >= until {
                break;
            } else if let Some(player) = who.checked_sub(self.gateways.len()) {
                self.with_client(wake_at, player, scene, Client::handle_timeout);
            } else {
                self.with_gateway(wake_at, who, scene, Gateway::handle_timeout);
            }
        }
        if until >= self.next_review {
            self.next_review = until + REVIEW_US;
            (0..self.gateways.len()).for_each(|index| self.review(until, index, scene));
        }
    }

    /// Tells a gateway how its member stands, and starts it if that has.
    fn review(&mut self, now: Micros, index: usize, scene @ (stage, hosts): Scene) {
        let host = hosts(self.gateways[index].0);
        let Some((peer, status)) = host.node().and_then(|it| it.peer()).zip(host.status(now))
        else {
            return;
        };
        let serving =
            (0..self.gateways.len()).filter(|&it| it != index && self.gateways[it].1.is_some());
        let standing = Standing {
            history: status.history,
            others: serving
                .choose_multiple(&mut self.rng, MAX_REFERRALS)
                .into_iter()
                .map(address)
                .collect(),
            is_hub: peer.is_hub(),
            ..Standing::default()
        };
        let (head, gate, seed) = (status.round, peer.gate(), self.rng.random());
        let member = Member { head, gate, standing, budget_bytes_per_s: BUDGET_BYTES_PER_S };
        self.gateways[index]
            .1
            .get_or_insert_with(|| Gateway::new(&stage.world, pass(), seed, Time(now)));
        self.with_gateway(now, index, scene, |it, now| it.handle_member(now, member));
    }

    fn take(&mut self, now: Micros, due: Due, scene @ (stage, _): Scene) {
        match due {
            Due::Join(player) => self.join(now, player, scene),
            Due::Call(player, call) => {
                let audience = &stage.clients.as_ref().expect("there is a sample").audience;
                let post = Post::new(
                    &Audience::name(audience.topic_of(call.number)),
                    stage.schedule.payload(&call),
                );
                self.observe(now, stage, call.peer, What::Called(call));
                let Player { client, calls, .. } = &mut self.players[player];
                match client.as_mut().expect("it is live").publish(Time(now), post, None) {
                    Ok(ticket) => _ = calls.insert(ticket, call),
                    Err(_) => self.answer(now, stage, call, Answer::Refused),
                }
                self.with_client(now, player, scene, |_, _| {});
            }
            Due::News(gateway, News::Block(block)) => {
                self.with_gateway(now, gateway, scene, |it, now| it.handle_block(now, &block))
            }
            Due::News(gateway, News::Head(head)) => {
                self.with_gateway(now, gateway, scene, |it, now| it.handle_signed_head(now, head))
            }
            Due::News(gateway, News::NotCarried((client, key), why)) => {
                let audience = &stage.clients.as_ref().expect("there is a sample").audience;
                let is_its = |it: &Connection| {
                    it.gateway == gateway && audience.sampled(it.player.0 as u32).id() == client
                };
                let id = self.connections.iter().rposition(is_its).expect("the event came by one");
                self.with_gateway(now, gateway, scene, |it, _| {
                    it.handle_not_carried(ConnectionId(id as u64), key, why)
                });
            }
            Due::News(gateway, News::Stopped) => {
                self.gateways[gateway].1 = None;
                self.connections.iter_mut().for_each(|it| it.is_dead |= it.gateway == gateway);
            }
            Due::Open(id) | Due::Up(id, _) if self.connections[id].is_dead => {}
            Due::Open(id) => {
                let Connection { gateway, ref mut is_dead, .. } = self.connections[id];
                *is_dead = self.gateways[gateway].1.is_none();
                let (id, from) = (ConnectionId(id as u64), Ipv4Addr::LOCALHOST.into());
                self.with_gateway(now, gateway, scene, |it, now| it.handle_open(now, id, from));
            }
            Due::Up(id, bytes) => {
                let (gateway, id) = (self.connections[id].gateway, ConnectionId(id as u64));
                self.with_gateway(now, gateway, scene, |it, now| match bytes {
                    Some(bytes) => it.handle_bytes(now, id, &bytes),
                    None => it.handle_closed(id),
                });
            }
            Due::Down(id, bytes) => {
                let (player, id) = self.connections[id].player;
                self.with_client(now, player, scene, |it, now| match bytes {
                    Some(bytes) => it.handle_bytes(now, id, &bytes),
                    None => it.handle_closed(now, id),
                });
            }
        }
    }

    fn join(&mut self, now: Micros, player: usize, scene @ (stage, hosts): Scene) {
        let running = (0..self.gateways.len()).filter(|&it| self.gateways[it].1.is_some());
        let named = running.choose_multiple(&mut self.rng, LINKS_GATEWAYS);
        let link = named.iter().find_map(|&index| {
            let peer = hosts(self.gateways[index].0).node()?.peer()?;
            Some(Link {
                history: None,
                world: stage.world.clone(),
                founding: peer.founding()?,
                pass: pass(),
                checkpoint: peer.newcomers_checkpoint(Default::default()),
                mark: peer.present_mark(),
                gateways: named.iter().copied().map(address).collect(),
            })
        });
        let Some(link) = link else { return self.plan(now + SECOND, Due::Join(player)) };
        let audience = &stage.clients.as_ref().expect("there is a sample").audience;
        let topics = Topics::new(audience.sample[player].iter().copied().map(Audience::name)).ok();
        let config = Config {
            link,
            identity: audience.sampled(player as u32),
            start: Start::Recent,
            topics,
        };
        let shared = Shared::unshared(stage.options.scheme());
        let mut client = Client::with_shared(config, self.rng.random(), Time(now), shared);
        // The checker judges what it reads.
        client.allow_gaps();
        client.ignore_time();
        self.players[player].client = Some(client);
        self.players[player].joining = Some(now);
        self.with_client(now, player, scene, |_, _| {});
    }

    fn observe(&mut self, now: Micros, stage: &Stage, peer: PeerIx, what: What) {
        self.observations.push(Observation { peer, at: now.saturating_sub(stage.origin), what });
    }

    fn report(&mut self, now: Micros, stage: &Stage, player: usize, news: ClientNews) {
        self.observe(now, stage, self.players[player].home, What::Client(player as u32, news));
    }

    fn answer(&mut self, now: Micros, stage: &Stage, call: Call, answer: Answer) {
        self.observe(now, stage, call.peer, What::Answered { call: call.number, answer });
    }

    fn delay(&self, stage: &Stage, id: usize) -> Micros {
        let Connection { player, gateway, .. } = self.connections[id];
        let [from, to] = [self.players[player.0].home, self.gateways[gateway].0]
            .map(|it| stage.sites[it as usize]);
        stage.network.delay_us(from, to)
    }

    /// Puts bytes on their way, or else the end of their connection.
    fn send(
        &mut self,
        now: Micros,
        stage: &Stage,
        (id, is_down): (usize, bool),
        bytes: Option<Bytes>,
    ) {
        let (delay, size) = (self.delay(stage, id), bytes.as_ref().map_or(0, Bytes::len));
        let (sent, arrival) = &mut self.connections[id].last[usize::from(is_down)];
        let packets = size / PACKET_BYTES.1 + usize::from(std::mem::replace(sent, now) < now);
        for _ in 0..packets {
            let trips =
                if self.rng.random_bool(stage.schedule.scenario.network.loss) { 5 } else { 1 };
            let jitter = self.rng.sample::<f64, _>(Exp1) * stage.network.jitter_us as f64;
            *arrival = (now + trips * delay + jitter as Micros).max(*arrival);
        }
        let at = *arrival;
        self.plan(at, if is_down { Due::Down } else { Due::Up }(id, bytes));
        if is_down {
            let news = ClientNews::Received((size + packets * PACKET_BYTES.0) as u64);
            self.report(now, stage, self.connections[id].player.0, news);
        }
    }

    /// Calls a gateway if it runs, and does all that it asks for.
    fn with_gateway(
        &mut self,
        now: Micros,
        index: usize,
        (stage, hosts): Scene,
        call: impl FnOnce(&mut Gateway, Time),
    ) {
        let Some(mut gateway) = self.gateways[index].1.take() else { return };
        let peer = self.gateways[index].0;
        call(&mut gateway, Time(now));
        while let Some(output) = gateway.poll_output() {
            match output {
                gateway::Output::Send(id, bytes) => {
                    self.send(now, stage, (id.0 as usize, true), Some(bytes))
                }
                gateway::Output::Close(id) => self.send(now, stage, (id.0 as usize, true), None),
                gateway::Output::Find(want) => {
                    gateway.handle_found(Time(now), want, hosts(peer).find(want))
                }
                gateway::Output::Carry(_, event) => self.carried.push((peer, event)),
            }
        }
        self.gateways[index].1 = Some(gateway);
    }

    /// The same for a client.
    fn with_client(
        &mut self,
        now: Micros,
        player: usize,
        (stage, _): Scene,
        call: impl FnOnce(&mut Client, Time),
    ) {
        let Some(mut client) = self.players[player].client.take() else { return };
        call(&mut client, Time(now));
        while let Some(reading) = client.read(Time(now)) {
            let Reading::Item(item) = reading else { continue };
            if let Some(since) = self.players[player].joining.take() {
                let after =
                    item.place.position - u64::from(matches!(item.delivery, Delivery::Event(_)));
                self.report(now, stage, player, ClientNews::Joined { after, took: now - since });
            }
            if let Delivery::Event(event) = item.delivery {
                self.report(now, stage, player, ClientNews::Read(event));
            }
        }
        while let Some(output) = client.poll_output() {
            self.carry_out(now, stage, player, output);
        }
        self.players[player].client = Some(client);
    }

    fn carry_out(&mut self, now: Micros, stage: &Stage, player: usize, output: Output) {
        let (ticket, answer) = match output {
            Output::Accepted(ticket, murmuration_client::Receipt { id, position, .. }) => {
                (ticket, Answer::Accepted(murmuration_core::Receipt { id, position }))
            }
            Output::Refused(ticket, _) => (ticket, Answer::Refused),
            Output::Unknown(ticket) => (ticket, Answer::Unknown),
            Output::Dial(own, to) => return self.dial(now, stage, (player, own), &to),
            Output::Send(own, bytes) => {
                return self.send_up(now, stage, (player, own), Some(bytes));
            }
            Output::Close(own) => return self.send_up(now, stage, (player, own), None),
            Output::Ended(why) => {
                let what = What::Failed(format!("client {player} has ended: {why}"));
                return self.observe(now, stage, self.players[player].home, what);
            }
            Output::Phase(_) => return,
        };
        let call =
            self.players[player].calls.remove(&ticket).expect("a client answers each ticket once");
        self.answer(now, stage, call, answer);
    }

    fn send_up(
        &mut self,
        now: Micros,
        stage: &Stage,
        player: (usize, ConnectionId),
        bytes: Option<Bytes>,
    ) {
        let id =
            self.connections.iter().rposition(|it| it.player == player).expect("it was dialled");
        self.send(now, stage, (id, false), bytes);
    }

    /// The gateway has the connection after two round trips and a half, as with WebTransport.
    fn dial(&mut self, now: Micros, stage: &Stage, player: (usize, ConnectionId), to: &Address) {
        let gateway =
            (0..self.gateways.len()).find(|&it| address(it) == *to).expect("it was named");
        let id = self.connections.len();
        self.connections.push(Connection {
            player,
            gateway,
            is_dead: false,
            last: Default::default(),
        });
        self.plan(now + 5 * self.delay(stage, id), Due::Open(id));
    }
}
