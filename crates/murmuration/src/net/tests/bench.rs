//! Routers on a pretend internet, in virtual time, with real packets and real cryptography.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use murmuration_core::{Barred, Contact, Identity, PeerId};

use crate::net::address_hints::AddressHints;
use crate::net::knock::Greeting;
use crate::net::router::Router;
use crate::seam::Incoming;
use crate::{Options, WorldFile};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    Public,
    Relay,
    /// Keeps the inside port, and lets in only what answers a packet that went out.
    Nat,
    /// The same, with another outside port for each destination.
    RandomNat,
}

pub struct Host {
    pub router: Router,
    pub options: Options,
    pub site: Site,
    pub is_cut_off: bool,
    /// Its address on the internet.
    pub outside: SocketAddr,
    /// Its IPv6 address, behind a firewall that lets in only answers.
    pub ipv6: Option<SocketAddr>,
    /// The outside port at which its router lets everything in.
    pub forwarded: Option<u16>,
    /// The NAT's table: the outside port for each destination.
    mappings: HashMap<SocketAddr, u16>,
    pub received: Vec<(PeerId, Bytes)>,
    pub refused_by: HashSet<PeerId>,
    pub barred: Option<Barred>,
    /// What it has put on the wire.
    pub sent: Vec<Bytes>,
    /// How often its contact has changed.
    pub moves: usize,
    /// If set, it tells whoever knocks that this is their address.
    pub lie: Option<SocketAddr>,
    /// If set, it hears nothing and its time stands still, so it sends and never acknowledges.
    pub frozen: Option<Instant>,
}

pub struct Internet {
    pub world: WorldFile,
    pub hosts: Vec<Host>,
    /// One way, between any two hosts.
    pub delay_ms: u64,
    /// One packet in this many is lost, at evenly mixed places.
    pub lose_one_in: u64,
    /// The sender, destination and size of each packet for an address where there is no host.
    pub strays: Vec<(usize, SocketAddr, usize)>,
    start: Instant,
    now_ms: u64,
    packets: u64,
    flying: BTreeMap<(u64, u64), (SocketAddr, SocketAddr, Bytes)>,
}

pub fn secret(host: usize) -> [u8; 32] {
    [host as u8; 32]
}

pub fn id(host: usize) -> PeerId {
    Identity::from_secret(secret(host)).id()
}

fn boot(now: Instant, options: &Options, host: usize, last: Option<&AddressHints>) -> Router {
    Router::new(now, options, secret(host), options.listen, last)
}

impl Internet {
    pub fn new(sites: &[Site]) -> Self {
        let (world, start) = (WorldFile::generate().0, Instant::now());
        let host = |(index, &site): (usize, &Site)| {
            let outside = SocketAddr::from(([203, 0, 113, index as u8], 7000));
            let mut options = Options::new(world.clone(), "");
            let is_public = matches!(site, Site::Public | Site::Relay);
            options.listen = if is_public { outside } else { ([192, 168, 0, 2], 7000).into() };
            options.relay_bytes_per_s = (site == Site::Relay).then_some(1 << 20);
            Host {
                router: boot(start, &options, index, None),
                options,
                site,
                is_cut_off: false,
                outside,
                ipv6: None,
                forwarded: None,
                mappings: HashMap::new(),
                received: Vec::new(),
                refused_by: HashSet::new(),
                barred: None,
                sent: Vec::new(),
                moves: 0,
                lie: None,
                frozen: None,
            }
        };
        let hosts = sites.iter().enumerate().map(host).collect();
        let (flying, strays) = Default::default();
        Self {
            world,
            hosts,
            delay_ms: 40,
            lose_one_in: u64::MAX,
            strays,
            start,
            now_ms: 0,
            packets: 0,
            flying,
        }
    }

    pub fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.now_ms)
    }

    pub fn contact(&self, host: usize) -> Contact {
        let (addr, relay) = self.hosts[host].router.contact();
        Contact { id: id(host), addr, relay }
    }

    /// Kills a host's process and starts another, from its `options`.
    pub fn restart(&mut self, host: usize) {
        let last = self.hosts[host].router.address_hints(7000);
        self.hosts[host].router = boot(self.now(), &self.hosts[host].options, host, Some(&last));
    }

    /// Starts a host again, with another's contact as the one that its player gave.
    pub fn give_contact(&mut self, host: usize, of: usize) {
        self.hosts[host].options.join = vec![self.contact(of).into()];
        self.restart(host);
    }

    pub fn send(&mut self, from: usize, to: Contact, bytes: usize) {
        let now = self.hosts[from].frozen.unwrap_or(self.now());
        self.hosts[from].router.send(now, to.id, Some(to), vec![from as u8; bytes].into());
    }

    /// For `ms`, has each pair send each other a datagram every `every_ms`. Returns the least that
    /// any of them got from its partner.
    pub fn chat(
        &mut self,
        pairs: &[(usize, usize)],
        bytes: usize,
        every_ms: u64,
        ms: u64,
    ) -> usize {
        self.hosts.iter_mut().for_each(|host| host.received.clear());
        let both_ways = || pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        for _ in 0..ms / every_ms {
            both_ways().for_each(|(from, to)| self.send(from, self.contact(to), bytes));
            self.run(every_ms);
        }
        let heard = |(from, to): (usize, usize)| {
            let expected = (id(from), Bytes::from(vec![from as u8; bytes]));
            self.hosts[to].received.iter().filter(|&got| *got == expected).count()
        };
        both_ways().map(heard).min().unwrap_or(0)
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            (0..self.hosts.len()).for_each(|host| self.drive(host));
            self.now_ms += 1;
            while let Some(first) = self.flying.first_entry().filter(|e| e.key().0 <= self.now_ms) {
                let (from, to, packet) = first.remove();
                self.arrive(from, to, &packet);
            }
        }
    }

    pub fn arrive(&mut self, from: SocketAddr, to: SocketAddr, packet: &[u8]) {
        let now = self.now();
        let reached = |host: &&mut Host| match host.site {
            _ if to.is_ipv6() => host.ipv6 == Some(to) && host.mappings.contains_key(&from),
            _ if host.is_cut_off || host.frozen.is_some() || host.outside.ip() != to.ip() => false,
            _ if host.forwarded == Some(to.port()) => true,
            Site::Public | Site::Relay => host.outside == to,
            Site::Nat | Site::RandomNat => host.mappings.get(&from) == Some(&to.port()),
        };
        if let Some(host) = self.hosts.iter_mut().find(reached) {
            host.router.receive(now, now, from, None, packet);
        }
    }

    fn drive(&mut self, index: usize) {
        let now = self.hosts[index].frozen.unwrap_or(self.now());
        let inhabited = Vec::from_iter(self.hosts.iter().map(|host| host.outside.ip()));
        let host = &mut self.hosts[index];
        if host.router.poll_timeout() <= now {
            host.router.handle_timeout(now);
        }
        while let Some(incoming) = host.router.poll_incoming() {
            match incoming {
                Incoming::Datagram { from, bytes, .. } => host.received.push((from, bytes)),
                Incoming::Refused(by, _) | Incoming::OtherFounding(by) => {
                    host.refused_by.insert(by);
                }
                Incoming::Answered(by) => _ = host.refused_by.remove(&by),
                Incoming::OtherVersion(_) | Incoming::Unintelligible(_) => {}
                Incoming::Barred(_, why) => host.barred = Some(why),
                Incoming::Moved { .. } => host.moves += 1,
            }
        }
        while let Some((to, _, mut packet)) = host.router.poll_packet(now) {
            if let addr @ Some(_) = host.lie
                && let Some(Greeting::Answer { nonce, code, pass, .. }) = Greeting::decode(&packet)
            {
                packet = Greeting::Answer { nonce, code, pass, addr }.encode();
            }
            if !inhabited.contains(&to.ip()) {
                self.strays.push((index, to, packet.len()));
            }
            let fresh = 20_000 + host.mappings.len() as u16;
            let port = if host.site == Site::RandomNat { fresh } else { host.outside.port() };
            let port = host.forwarded.unwrap_or(port);
            let from = (host.outside.ip(), *host.mappings.entry(to).or_insert(port)).into();
            let from = host.ipv6.filter(|_| to.is_ipv6()).unwrap_or(from);
            host.sent.push(packet.clone());
            self.packets += 1;
            let luck = blake3::hash(&self.packets.to_le_bytes());
            let luck = u64::from_le_bytes(std::array::from_fn(|at| luck.as_bytes()[at]));
            if !host.is_cut_off && luck % self.lose_one_in != 0 {
                self.flying.insert((self.now_ms + self.delay_ms, self.packets), (from, to, packet));
            }
        }
    }
}
