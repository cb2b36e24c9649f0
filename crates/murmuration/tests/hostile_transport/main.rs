//! A member's attacks on real peers, over loopback. The attacker is the shipped `Router`, driven by
//! hand. `src/net/tests/hostile.rs` has the attacks that need no whole peer.

#![cfg(all(feature = "lab", target_os = "linux"))]

mod guest;

use std::collections::{HashMap, HashSet};
use std::net::{SocketAddr, UdpSocket};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use murmuration::lab::{self, KNOCK_BYTES, Router};
use murmuration::{Contact, Node, Options, Phase, WorldFile};
use murmuration_core::wire::{Flags, Frame, Heartbeat, Message};
use murmuration_core::{Barred, Identity};
use tempfile::TempDir;

const SECRET: [u8; 32] = [7; 32];
/// IPv4 and UDP.
const HEADERS: usize = 28;

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

fn bind(ip: &str) -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind((ip, 0)).unwrap();
    socket.set_nonblocking(true).unwrap();
    let addr = socket.local_addr().unwrap();
    (socket, addr)
}

fn datagram<'a>(frames: impl IntoIterator<Item = Frame<'a>>) -> Bytes {
    let mut bytes = Vec::new();
    frames.into_iter().for_each(|frame| frame.write(&mut bytes));
    bytes.into()
}

/// A third party that has nothing to do with the world.
#[derive(Default)]
struct Bystander {
    sockets: Vec<UdpSocket>,
    bytes: usize,
    /// The largest packet that it has ever got.
    largest: usize,
    senders: HashSet<SocketAddr>,
}

impl Bystander {
    fn port(&mut self) -> SocketAddr {
        let (socket, addr) = bind("127.0.0.9");
        self.sockets.push(socket);
        addr
    }

    fn read(&mut self) {
        for socket in &self.sockets {
            while let Ok((bytes, from)) = socket.recv_from(&mut [0; 2000]) {
                self.bytes += bytes + HEADERS;
                self.largest = self.largest.max(bytes);
                self.senders.insert(from);
            }
        }
    }

    /// The bytes a second that it gets, and from how many peers.
    fn listen(&mut self, span: f64, mut meanwhile: impl FnMut()) -> (usize, usize) {
        self.read();
        (self.bytes, self.senders) = Default::default();
        let start = Instant::now();
        while start.elapsed() < seconds(span) {
            meanwhile();
            self.read();
            sleep(seconds(0.002));
        }
        ((self.bytes as f64 / span) as usize, self.senders.len())
    }
}

struct Rogue {
    router: Router,
    socket: UdpSocket,
    me: Contact,
    /// Once set, its QUIC stands still at this time, and acknowledges nothing.
    frozen: Option<Instant>,
    /// If set, each sender seems to its router to be at one of the bystander's ports.
    disguise: Option<(Bystander, HashMap<SocketAddr, SocketAddr>)>,
}

impl Rogue {
    fn new(world: &WorldFile, secret: [u8; 32]) -> Self {
        let ((socket, addr), mut options) = (bind("127.0.0.1"), Options::new(world.clone(), ""));
        options.relay_bytes_per_s = Some(10_000_000);
        let router = Router::new(Instant::now(), &options, secret, addr, None);
        let me = Contact { id: Identity::from_secret(secret).id(), addr, relay: None };
        Self { router, socket, me, frozen: None, disguise: None }
    }

    fn now(&self) -> Instant {
        self.frozen.unwrap_or_else(Instant::now)
    }

    fn seeming(&mut self, addr: SocketAddr) -> SocketAddr {
        let Some((bystander, seems)) = &mut self.disguise else { return addr };
        *seems.entry(addr).or_insert_with(|| bystander.port())
    }

    fn send(&mut self, to: Contact, datagram: Bytes) {
        let route = Contact { id: to.id, addr: self.seeming(to.addr), relay: None };
        self.router.send(self.now(), to.id, Some(route), datagram);
    }

    fn turn(&mut self) {
        let (now, mut packet) = (self.now(), [0; 2000]);
        while let Ok((bytes, from)) = self.socket.recv_from(&mut packet) {
            let from = self.seeming(from);
            if self.frozen.is_none() {
                self.router.receive(now, now, from, None, &packet[..bytes]);
            }
        }
        if self.frozen.is_none() && self.router.poll_timeout() <= now {
            self.router.handle_timeout(now);
        }
        while self.router.poll_incoming().is_some() {}
        while let Some((to, _, bytes)) = self.router.poll_packet(now) {
            let mut disguised = self.disguise.iter().flat_map(|(_, seems)| seems);
            let to = disguised.find(|it| *it.1 == to).map_or(to, |it| *it.0);
            assert!(to.ip().is_loopback());
            _ = self.socket.send_to(&bytes, to);
        }
    }

    fn wait(&mut self, span: f64) {
        let start = Instant::now();
        while start.elapsed() < seconds(span) {
            self.turn();
            sleep(seconds(0.001));
        }
    }

    /// Tells each peer that it is at `contact`, and has it answer a ping there.
    fn claim(&mut self, peers: &[Contact], contact: Contact) {
        for message in [Message::AddressHints(vec![contact]), Message::Ping(Default::default())] {
            peers.iter().for_each(|&to| self.send(to, datagram([Frame::Message(message.clone())])));
            self.wait(0.5);
        }
    }
}

/// Real peers in this process. The last is a follower whose key the attacker has.
struct Town {
    world: WorldFile,
    nodes: Vec<Node>,
    options: Vec<Options>,
    _dirs: Vec<TempDir>,
}

impl Town {
    fn new(size: usize, adjust: impl Fn(usize, &mut Options)) -> Self {
        let (world, (nodes, options, _dirs)) = (WorldFile::generate().0, Default::default());
        let mut town = Self { world, nodes, options, _dirs };
        for index in 0..=size {
            let dir = TempDir::new().unwrap();
            let mut options = Options::new(town.world.clone(), dir.path());
            options.listen = "127.0.0.1:0".parse().unwrap();
            (options.found, options.follow_only) = (index == 0, index == size);
            options.join.extend(town.nodes.first().map(|it| it.status().contact.into()));
            adjust(index, &mut options);
            if index == size {
                lab::seed_identity(dir.path(), SECRET).unwrap();
            }
            town.nodes.push(Node::start(options.clone()).unwrap());
            town.options.push(options);
            town._dirs.push(dir);
            assert!(index > 1 || town.live_within(60.0) == index + 1);
            sleep(seconds(0.1));
        }
        assert_eq!(town.live_within(60.0), size + 1);
        town
    }

    fn live_within(&self, span: f64) -> usize {
        let live = || self.nodes.iter().filter(|it| it.status().phase == Phase::Live).count();
        let start = Instant::now();
        while live() < self.nodes.len() && start.elapsed() < seconds(span) {
            sleep(seconds(0.1));
        }
        live()
    }

    fn contacts(&self) -> Vec<Contact> {
        self.nodes.iter().map(|it| it.status().contact).collect()
    }

    fn false_contacts(&self) -> usize {
        self.nodes.iter().filter(|it| it.status().contact.addr != it.local_addr()).count()
    }

    fn restart(&mut self, which: std::ops::Range<usize>) {
        self.nodes[which.clone()].iter().for_each(|it| it.stop().wait());
        which.for_each(|it| self.nodes[it] = Node::start(self.options[it].clone()).unwrap());
    }
}

/// The attacker names itself as the only relay, and tells each peer a false address.
#[test]
fn a_member_that_has_gone_cannot_leave_the_world_undialable() {
    let mut town = Town::new(10, |_, _| ());
    town.nodes.pop().unwrap().stop().wait();
    let mut rogue = Rogue::new(&town.world, SECRET);
    rogue.disguise = Some(Default::default());
    rogue.claim(&town.contacts(), Contact { relay: Some(rogue.me.addr), ..rogue.me });
    rogue.wait(2.0);
    // Having hung up, it is dialled in turn, and can lie in its answers to knocks too.
    rogue.router.close(Instant::now());
    rogue.wait(3.0);
    assert_eq!(town.false_contacts(), 0);
    drop(rogue);
    town.restart(0..10);
    assert_eq!((town.live_within(60.0), town.false_contacts()), (10, 0));
    // All were given the founder's true address, so a poisoned world would still work through it.
    town.nodes.remove(0).stop().wait();
    town.nodes[3].publish("without the founder").wait().unwrap();
    assert_eq!((town.live_within(60.0), town.false_contacts()), (9, 0));
}

#[test]
fn peers_that_can_be_dialled_send_nothing_to_a_false_relay() {
    let mut town = Town::new(6, |_, _| ());
    town.nodes.pop().unwrap().stop().wait();
    let (mut rogue, mut bystander) = (Rogue::new(&town.world, SECRET), Bystander::default());
    for _ in 0..2 {
        rogue.claim(&town.contacts(), Contact { relay: Some(bystander.port()), ..rogue.me });
    }
    drop(rogue);
    // Peers try the attacker's contact, relay and all, until they have evicted it.
    let (start, members) = (Instant::now(), || town.nodes.iter().map(|it| it.status().members));
    while members().any(|members| members > 6) && start.elapsed() < seconds(60.0) {
        bystander.listen(0.5, || ());
    }
    // A dial that has begun lasts two seconds.
    bystander.listen(3.0, || ());
    assert!(bystander.largest <= KNOCK_BYTES, "a packet of {} bytes", bystander.largest);
    assert_eq!(bystander.listen(5.0, || ()), (0, 0));
}

/// The attacker goes silent, so that the peers dial it, and names new ports each time.
#[test]
fn a_member_can_aim_only_a_few_knocks_at_a_bystander() {
    let mut town = Town::new(8, |index, it| it.relay_bytes_per_s = (index < 2).then_some(1 << 23));
    town.nodes.pop().unwrap().stop().wait();
    let (mut rogue, mut bystander) = (Rogue::new(&town.world, SECRET), Bystander::default());
    let peers = town.contacts();
    rogue.claim(&peers, rogue.me);
    rogue.frozen = Some(Instant::now());
    let mut ports = Vec::from_iter((0..8).map(|_| bystander.port()));
    let mut due = Instant::now();
    let (rate, senders) = bystander.listen(9.0, || {
        if due <= Instant::now() {
            due += seconds(3.0);
            let contact = Contact { addr: ports.pop().unwrap(), relay: ports.pop(), ..rogue.me };
            let flags = Flags { needs_you: true, ..Flags::default() };
            let number = 8 - ports.len() as u8;
            let heartbeat = Frame::Heartbeat(Heartbeat { flags, number, ..Heartbeat::default() });
            let hint = Frame::Message(Message::AddressHints(vec![contact]));
            // Sixteen unanswered pongs make the connection count as silent after a second.
            let pings = vec![Frame::Message(Message::Ping(Default::default())); 16];
            let bait = datagram([hint, heartbeat].into_iter().chain(pings));
            peers.iter().for_each(|&to| rogue.send(to, bait.clone()));
        }
        rogue.turn()
    });
    assert!(senders > 0, "the attack reached nobody");
    assert!(bystander.largest <= KNOCK_BYTES, "a packet of {} bytes", bystander.largest);
    // One key's allowance for ten seconds is 8 knocks, at its address and at its relay.
    assert!(9 * rate <= senders * 2 * 8 * (KNOCK_BYTES + HEADERS), "{rate} bytes/s");
}

#[test]
fn a_guest_cannot_stop_a_peer_that_is_alone() {
    let (world, dir) = (WorldFile::generate().0, TempDir::new().unwrap());
    let mut options = Options::new(world.clone(), dir.path());
    (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), true);
    let founder = Node::start(options).unwrap();
    founder.live().wait().unwrap();
    // It connects, sends nothing (the datagram is too long), and says that the founder is revoked.
    for pause in [10.5, 1.0] {
        let mut rogue = Rogue::new(&world, SECRET);
        let start = Instant::now();
        while founder.stats().wire.connections == 0 {
            assert!(start.elapsed() < seconds(30.0), "the attacker never connected");
            rogue.send(founder.status().contact, vec![0; 2000].into());
            rogue.wait(0.5);
        }
        rogue.router.turn_away_all(Instant::now(), Barred::Revoked);
        rogue.wait(pause);
    }
    let answer = founder.publish("still here").wait();
    assert!(answer.is_ok(), "{answer:?}");
}
