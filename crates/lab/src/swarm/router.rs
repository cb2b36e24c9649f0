//! The scenario's network, applied to the IP packets that leave the peers' sockets.
//!
//! The router takes each packet from the `namespace`'s TUN device, asks the simulator's [`Link`]
//! what becomes of it, holds it for that long, and hands it back to the kernel. So
//! handshakes and signs of life are delayed, lost and queued like everything else, and upload
//! is counted on the wire. A packet for another machine's peer goes through the `tunnel` to the
//! router there, which applies the downlink.
//!
//! The router works in ticks, since waking for every packet takes the cores from the peers. A
//! packet waits half a tick to be read and half a tick to be released, on average, so it is held
//! for one tick less than the link says.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::{Duration, Instant};

use anyhow::Context;

use super::lateness::Lateness;
use super::layout::Layout;
use super::namespace;
use super::tunnel::{Bundles, Tunnel};
use crate::history::Sent;
use crate::link::{Fate, Link, Network, OtherTally, Site};
use crate::schedule::{InForce, Micros, PeerIx, Schedule};

/// The router has a thread, or lane, for this many cores.
const CORES_PER_LANE: usize = 8;
/// A lane does the work of several peers. With one peer's share of a full machine it would delay and drop packets as
/// no scenario says (journal 1800). This gives it the share of nine, which only root may ask for.
const LANE_NICENESS: i32 = -10;
/// A lane reads no more packets than this before it looks for any that are due.
const BATCH_PACKETS: usize = 256;
/// A tick is this fraction of the shortest way between two peers, within the limits below.
const TICKS_PER_HOP: u64 = 10;
const SHORTEST_TICK_US: Micros = 100;
const LONGEST_TICK_US: Micros = 1_000;
const UDP: u8 = 17;

/// Carries the packets of one machine's peers.
pub struct Router {
    network: Network,
    peers: Vec<Endpoint>,
    in_force: RwLock<InForce>,
    origin: Instant,
    tick_us: Micros,
    lateness: Mutex<Lateness>,
}

struct Endpoint {
    site: Site,
    place: Place,
}

enum Place {
    Here(Box<Mutex<Access>>),
    Elsewhere(IpAddr),
}

/// One peer's access link.
struct Access {
    link: Link,
    /// The link's clock, which must not go back although several lanes use it.
    latest: Micros,
    sent: Sent,
}

/// One thread of the router.
struct Lane {
    router: Arc<Router>,
    queue: File,
    tunnel: Option<Arc<Tunnel>>,
    bundles: Bundles,
    /// The packets on their way to this machine's peers, by the millisecond in which they are due. One heap of them all is slow.
    distant: BTreeMap<u64, Vec<Reverse<Held>>>,
    /// Those whose millisecond has begun, or that wait in a downlink.
    held: BinaryHeap<Reverse<Held>>,
    serial: u64,
}

/// Packets sort by when they are due, and then in the order that they came.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Held {
    due: Micros,
    serial: u64,
    to: PeerIx,
    /// Whether it has been through the receiver's downlink.
    received: bool,
    packet: Box<[u8]>,
}

impl Router {
    /// Moves this process into the namespace, and routes for the rest of its life. Call it before
    /// any thread is started.
    pub fn start(schedule: &Schedule, layout: &Layout) -> anyhow::Result<Arc<Self>> {
        let tunnel = layout.tunnel().map(|at| Tunnel::open(at, layout.hosts()).map(Arc::new));
        let tunnel = tunnel.transpose()?;
        let lanes = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_LANE);
        // After the peers comes one endpoint for each machine's clients.
        let (count, own) = (
            schedule.peers.len(),
            layout.first_peers().take_while(|&it| !layout.is_local(it)).count(),
        );
        let source = namespace::address_of((count + own) as PeerIx);
        let queues = namespace::enter(schedule.scenario.network.mtu, lanes, source).context(
            "the scenario's network is not available here; run as root, or do without it by \
             `--network outside`",
        )?;
        let endpoint = |(peer, is_clients)| {
            let (site, mut line) = (schedule.site(peer), schedule.line(peer, &InForce::default()));
            if is_clients {
                (line.up_bits_per_s, line.down_bits_per_s) = (None, None);
            }
            let link = Link::new(site, line, schedule.scenario.seed.rotate_right(16) ^ peer as u64);
            let place = if layout.is_local(peer) {
                Place::Here(Box::new(Mutex::new(Access { link, latest: 0, sent: Sent::default() })))
            } else {
                Place::Elsewhere(layout.host(peer))
            };
            Endpoint { site, place }
        };
        let clients = layout.first_peers().map(|it| (it, true));
        let network = schedule.network();
        let shortest_us = network.round_trips_us.iter().flatten().min().map_or(0, |us| us / 2);
        let router = Arc::new(Self {
            network,
            tick_us: (shortest_us / TICKS_PER_HOP).clamp(SHORTEST_TICK_US, LONGEST_TICK_US),
            peers: (0..count as PeerIx)
                .map(|it| (it, false))
                .chain(clients)
                .map(endpoint)
                .collect(),
            in_force: RwLock::default(),
            origin: Instant::now(),
            lateness: Mutex::default(),
        });
        for queue in queues {
            let (tunnel, (bundles, distant, held)) = (tunnel.clone(), Default::default());
            let lane =
                Lane { router: router.clone(), queue, tunnel, bundles, distant, held, serial: 0 };
            std::thread::Builder::new().name("router".into()).spawn(move || {
                _ = rustix::process::setpriority_process(None, LANE_NICENESS);
                // A lane that died quietly would look like a cut that nobody injected.
                let outcome = std::panic::catch_unwind(move || lane.run());
                if let Ok(Err(error)) = outcome {
                    eprintln!("error: the router failed: {error}");
                }
                std::process::exit(2);
            })?;
        }
        Ok(router)
    }

    /// Applies the cuts and the faults of links that are now in force.
    pub fn set_conditions(&self, schedule: &Schedule, in_force: &InForce) {
        let mut current = self.in_force.write().expect("a panic in the router ends the process");
        for peer in 0..schedule.peers.len() as PeerIx {
            let line = schedule.line(peer, in_force);
            if line != schedule.line(peer, &current)
                && let Some(mut access) = self.access(peer)
            {
                let now = access.advance(self.now());
                access.link.set_line(now, line);
            }
        }
        current.clone_from(in_force);
    }

    /// What has left a peer's uplink since the last call, with all headers, whether or not it arrived.
    pub fn take_sent(&self, peer: PeerIx) -> Sent {
        self.access(peer).map(|mut access| std::mem::take(&mut access.sent)).unwrap_or_default()
    }

    /// How the other traffic on a peer's uplink has fared since the last call.
    pub fn take_other_tally(&self, peer: PeerIx) -> OtherTally {
        let Some(mut access) = self.access(peer) else { return OtherTally::default() };
        let now = access.advance(self.now());
        access.link.take_other_tally(now)
    }

    /// How late the router has been since the last call.
    pub fn take_lateness(&self) -> Lateness {
        std::mem::take(&mut lock(&self.lateness))
    }

    fn now(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    fn access(&self, peer: PeerIx) -> Option<MutexGuard<'_, Access>> {
        match &self.peers[peer as usize].place {
            Place::Here(access) => Some(lock(access)),
            Place::Elsewhere(_) => None,
        }
    }

    /// The sender and the receiver of a UDP packet between two peers. All else is dropped, ICMP
    /// included, so a dead peer is as silent as one behind a home router.
    fn ends(&self, packet: &[u8]) -> Option<(PeerIx, PeerIx)> {
        let header = packet.first_chunk::<20>()?;
        let peer = |at: usize| {
            let peer = namespace::peer_at(Ipv4Addr::from(*header[at..].first_chunk::<4>()?));
            ((peer as usize) < self.peers.len()).then_some(peer)
        };
        (header[0] >> 4 == 4 && header[9] == UDP).then_some((peer(12)?, peer(16)?))
    }

    /// Puts a packet on its sender's uplink, and says when it reaches the receiver's downlink.
    fn send(&self, from: PeerIx, to: PeerIx, bytes: usize) -> Fate {
        let in_force = self.in_force.read().expect("a panic in the router ends the process");
        let Some(mut access) = self.access(from) else { return Fate::Lost };
        let now = access.advance(self.now());
        let fate = access.link.send(now, bytes, &self.network, self.peers[to as usize].site);
        if fate != Fate::Overflowed {
            access.sent.bytes += bytes as u64;
            access.sent.packets += 1;
        }
        if in_force.blocks(from, to) { Fate::Lost } else { fate }
    }
}

impl Access {
    fn advance(&mut self, now: Micros) -> Micros {
        self.latest = self.latest.max(now);
        self.latest
    }
}

impl Lane {
    fn run(mut self) -> io::Result<std::convert::Infallible> {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let read = self.read_peers(&mut buffer)?.max(self.read_tunnel(&mut buffer)?);
            self.release()?;
            if read < BATCH_PACKETS {
                std::thread::sleep(Duration::from_micros(self.router.tick_us));
            }
        }
    }

    /// Takes a batch of what this machine's peers have sent, and returns its size.
    fn read_peers(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        for count in 0..BATCH_PACKETS {
            let Some(length) = unless_empty(self.queue.read(buffer))? else { return Ok(count) };
            let Some((from, to)) = self.router.ends(&buffer[..length]) else { continue };
            for due in self.router.send(from, to, length).arrivals() {
                let (due, packet) = (due.saturating_sub(self.router.tick_us), &buffer[..length]);
                match (&self.router.peers[to as usize].place, &self.tunnel) {
                    (&Place::Elsewhere(host), Some(tunnel)) => {
                        self.bundles.add(tunnel, self.router.now(), host, (due, packet))
                    }
                    _ => self.hold(due, to, packet),
                }
            }
        }
        Ok(BATCH_PACKETS)
    }

    /// Takes a batch of what other machines' routers have passed on, and returns its size.
    fn read_tunnel(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        for count in 0..BATCH_PACKETS {
            let Some(tunnel) = &self.tunnel else { return Ok(0) };
            let Some(bundle) = unless_empty(tunnel.receive(buffer))? else { return Ok(count) };
            let now = self.router.now();
            for (early_us, packet) in bundle {
                if let Some((_, to)) = self.router.ends(packet) {
                    self.hold(now.saturating_add(early_us), to, packet);
                }
            }
        }
        Ok(BATCH_PACKETS)
    }

    fn hold(&mut self, due: Micros, to: PeerIx, packet: &[u8]) {
        self.serial += 1;
        let (serial, packet) = (self.serial, packet.into());
        let held = Held { due, serial, to, received: false, packet };
        self.distant.entry(due / 1000).or_default().push(Reverse(held));
    }

    /// Moves on every packet that is due.
    fn release(&mut self) -> io::Result<()> {
        let (now, mut lateness) = (self.router.now(), Lateness::default());
        if let Some(tunnel) = &self.tunnel {
            lateness = self.bundles.release(tunnel, now, self.router.tick_us);
        }
        while let Some(soon) = self.distant.first_entry().filter(|it| *it.key() <= now / 1000) {
            self.held.extend(soon.remove());
        }
        while self.held.peek().is_some_and(|first| first.0.due <= now) {
            let Reverse(held) = self.held.pop().expect("there is a first");
            match &self.router.peers[held.to as usize].place {
                Place::Here(access) if !held.received => {
                    let mut access = lock(access);
                    let arrived = access.advance(held.due);
                    if let Some(due) = access.link.receive(arrived, held.packet.len()) {
                        // Only the wait in the downlink's queue is added.
                        let due = held.due + (due - arrived);
                        self.held.push(Reverse(Held { due, received: true, ..held }));
                    }
                    continue;
                }
                Place::Here(_) => self.queue.write_all(&held.packet)?,
                Place::Elsewhere(_) => continue,
            }
            lateness.note((now - held.due).saturating_sub(self.router.tick_us));
        }
        lock(&self.router.lateness).add(lateness);
        Ok(())
    }
}

fn unless_empty<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
            Ok(None)
        }
        other => other.map(Some),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic in the router ends the process")
}
