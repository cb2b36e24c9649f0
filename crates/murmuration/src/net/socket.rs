//! The UDP socket and the timer under the router.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use murmuration_core::{Contact, PeerId};
use quinn_udp::{Transmit, UdpSocketState};
use socket2::{Domain, Type};
use tokio::time::Sleep;

use super::address_hints::AddressHints;
use super::detour::Detours;
use super::inbox::Inbox;
use super::knock::Greeting;
use super::port_mapping::PortMapping;
use super::quic::RELAY_PACKET_BYTES;
use super::router::Router;
use super::scope::Scope;
use crate::net::shared::{SharedFounding, SharedGate};
use crate::seam::{Incoming, Transport};
use crate::{Options, StartError, WireStats};

/// A second of the reference workload, for when the machine is too busy to run us.
const KERNEL_BUFFER_BYTES: usize = 1 << 20;
pub(crate) const CHECK_ADDRESS_EVERY: Duration = Duration::from_secs(2);
/// A link that fails for the size of its packets is dialled again well within this.
const SMALL_MTU_SHOWN: Duration = Duration::from_secs(15);
/// `EMSGSIZE`, which the standard library has no name for.
const MESSAGE_TOO_LONG: i32 = match () {
    () if cfg!(windows) => 10040,
    () if cfg!(any(target_os = "linux", target_os = "android")) => 90,
    () => 40,
};
/// Addresses set aside for documentation stand for the internet. Nothing is sent to them.
const INTERNET: [SocketAddr; 2] = [
    SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)), 9),
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 9),
];

pub(crate) struct Socket {
    socket: UdpSocket,
    udp: UdpSocketState,
    bound: SocketAddr,
    /// Whether it is an IPv6 socket, which may also stand in for one on every IPv4 interface.
    is_ipv6: bool,
    router: Router,
    alarm: Pin<Box<Sleep>>,
    inbox: Inbox,
    /// A relay never rests, since what it carries for others goes on at once.
    is_relay: bool,
    /// Present if the socket is bound to every interface, so that our address can change.
    locator: Option<Locator>,
    /// When to look at that address next. It is not looked at while another is given out in its place.
    next_check: Option<Instant>,
    detours: Detours,
    /// When the system last refused a packet for its size.
    too_large: Option<Instant>,
    asks_router: bool,
    port_mapping: Option<PortMapping>,
    /// Where to keep our address hints, and what is kept there.
    memory: Option<PathBuf>,
    remembered: Option<AddressHints>,
    sent: Traffic,
    received: Traffic,
    _held: crate::forks::Held,
}

#[derive(Default)]
struct Traffic {
    packets: u64,
    bytes: u64,
}

impl Traffic {
    fn count(&mut self, far: SocketAddr, payload: &[u8]) {
        self.packets += 1;
        self.bytes += payload.len() as u64 + 8 + if far.is_ipv4() { 20 } else { 40 };
    }
}

impl Socket {
    /// Must be called on a tokio runtime. `memory` is a file to keep its address hints in.
    pub fn bind(
        options: &Options,
        secret: [u8; 32],
        memory: Option<PathBuf>,
    ) -> Result<Self, StartError> {
        let remembered = memory.as_deref().map(AddressHints::load).transpose()?.flatten();
        Self::open(options, secret, memory, remembered).map_err(|error| match error.kind() {
            io::ErrorKind::AddrInUse => StartError::AddressInUse(options.listen),
            _ => StartError::Network(options.listen, error),
        })
    }

    fn open(
        options: &Options,
        secret: [u8; 32],
        memory: Option<PathBuf>,
        remembered: Option<AddressHints>,
    ) -> io::Result<Self> {
        let old_port =
            remembered.as_ref().filter(|_| options.listen.port() == 0).map(|last| last.port);
        let choices = old_port.map(|port| (options.listen.ip(), port).into()).into_iter();
        let choices = Vec::from_iter(choices.chain([options.listen]));
        let wants_both = options.listen.ip() == Ipv4Addr::UNSPECIFIED && public_ipv6().is_some();
        let both = choices.iter().filter(|_| wants_both).find_map(|it| bind_both(it.port()).ok());
        let socket = both.map_or_else(|| UdpSocket::bind(&choices[..]), Ok)?;
        let udp = UdpSocketState::new((&socket).into())?;
        // The system may allow less, which only makes loss likelier.
        let _ = udp.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES);
        let _ = udp.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES);
        let (local, now) = (socket.local_addr()?, Instant::now());
        let mut bound = options.listen;
        bound.set_port(local.port());
        let roams = bound.ip().is_unspecified() && options.advertise.is_none();
        let contacts = options.join.iter().chain(&options.world.lasting_contacts);
        let contacts = Vec::from_iter(contacts.filter_map(crate::NamedContact::literal));
        let locator = roams.then(|| Locator::new(bound, &contacts));
        let own = options.advertise.or(locator.map(Locator::own)).unwrap_or(bound);
        let mut socket = Self {
            _held: crate::forks::Held::new(&socket),
            inbox: Inbox::new(now, &socket)?,
            is_relay: options.relay_bytes_per_s.is_some(),
            socket,
            udp,
            bound,
            is_ipv6: local.is_ipv6(),
            router: Router::new(now, options, secret, own, remembered.as_ref()),
            alarm: Box::pin(tokio::time::sleep(Duration::ZERO)),
            locator,
            next_check: Some(now),
            detours: Detours::default(),
            too_large: None,
            asks_router: !options.no_port_mapping,
            port_mapping: None,
            memory,
            remembered,
            sent: Traffic::default(),
            received: Traffic::default(),
        };
        socket.remember();
        Ok(socket)
    }

    /// Where to put what links are checked against.
    pub fn gate(&self) -> SharedGate {
        self.router.gate()
    }

    pub fn founding(&self) -> SharedFounding {
        self.router.founding()
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.bound
    }

    /// Its address on its own network, or the one that it was told to give out.
    pub fn own_addr(&self) -> SocketAddr {
        self.router.address_hints(self.bound.port()).own
    }

    /// How to find that address again, if it can change.
    pub fn locator(&self) -> Option<Locator> {
        self.locator
    }

    /// The address and the relay that others should dial.
    pub fn contact(&self) -> (SocketAddr, Option<SocketAddr>) {
        self.router.contact()
    }

    fn remember(&mut self) {
        let here = self.router.address_hints(self.bound.port());
        if self.remembered.replace(here.clone()).as_ref() != Some(&here)
            && let Some(path) = self.memory.clone()
        {
            tokio::task::spawn_blocking(move || {
                if let Err(error) = here.save(&path) {
                    crate::logging::warn!(%error, ?path, "cannot note this peer's address for its next start");
                }
            });
        }
    }

    fn flush(&mut self, now: Instant) {
        while let Some((to, src_ip, bytes)) = self.router.poll_packet(now) {
            if self.detours.divert(now, to, &bytes) {
                self.sent.count(to, &bytes);
                continue;
            }
            if matches!(Greeting::decode(&bytes), Some(Greeting::Knock(..)))
                && self.router.is_host(to)
            {
                self.detours.knocked(now, to, &bytes);
            }
            let destination = match to {
                SocketAddr::V4(to) if self.is_ipv6 => (to.ip().to_ipv6_mapped(), to.port()).into(),
                _ => to,
            };
            let transmit =
                Transmit { destination, ecn: None, contents: &bytes, segment_size: None, src_ip };
            // The kernel takes longer over a packet with options, and only a source needs any.
            let outcome = match src_ip {
                Some(_) => self.udp.try_send((&self.socket).into(), &transmit),
                None => self.socket.send_to(&bytes, destination).map(drop),
            };
            // A full queue or a missing route is packet loss like any other.
            match outcome {
                Ok(()) => self.sent.count(to, &bytes),
                Err(error) if error.raw_os_error() == Some(MESSAGE_TOO_LONG) => {
                    if self.too_large.replace(now).is_none() {
                        crate::logging::warn!(%to, bytes = bytes.len(), "a packet was larger than the network's MTU");
                    }
                }
                Err(error) => tracing::debug!(%to, %error, "a packet was not sent"),
            }
        }
    }

    /// Reads one batch of packets.
    fn receive(&mut self, now: Instant) {
        self.inbox.read(&self.socket, &self.udp, |arrived, meta, packet| {
            let from = SocketAddr::new(meta.addr.ip().to_canonical(), meta.addr.port());
            // Answers must come from the address that was dialled, if we have several.
            let local = meta.dst_ip.filter(|_| self.bound.ip().is_unspecified());
            self.received.count(from, packet);
            self.detours.heard(from);
            if packet.len() <= RELAY_PACKET_BYTES.into() {
                self.router.receive(now, arrived, from, local, packet);
            }
        });
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.router.handle_timeout(now);
        self.remember();
        if let Some(locator) = self.locator.filter(|_| self.next_check.is_some_and(|at| at <= now))
        {
            self.next_check = Some(now + CHECK_ADDRESS_EVERY);
            if let Some(own) = locator.address(self.router.farthest_member(now)) {
                self.router.move_to(own);
            }
            let ipv6 = self.is_ipv6.then(public_ipv6).flatten();
            self.router.set_ipv6(ipv6.map(|ip| (ip, self.bound.port()).into()));
        }
        let ends = self.router.router_between().filter(|_| self.asks_router);
        if self.port_mapping.as_ref().map(|mapping| mapping.made_at) != ends {
            self.port_mapping = ends.map(PortMapping::request);
        }
        self.router.set_mapping(self.port_mapping.as_ref().and_then(PortMapping::granted));
    }
}

impl Transport for Socket {
    fn send(&mut self, to: PeerId, route: Option<Contact>, datagram: Bytes) {
        self.router.send(Instant::now(), to, route, datagram);
    }

    fn keep_calling(&mut self, peers: &[Contact]) {
        self.router.keep_calling(peers);
    }

    fn knock_afresh(&mut self) {
        self.router.knock_afresh(Instant::now());
    }

    fn set_roots(&mut self, roots: &murmuration_core::Roots) {
        self.router.set_roots(roots);
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Incoming> {
        let now = Instant::now();
        if self.router.poll_timeout() <= now {
            // What has arrived counts before any timeout does.
            self.receive(now);
            self.handle_timeout(now);
        }
        self.detours.poll(now, cx, |from, packet| {
            self.received.count(from, packet);
            self.router.receive(now, now, from, None, packet);
        });
        // Whatever a batch of packets leads to is sent together, once all of it has been read.
        if let Some(incoming) = self.router.poll_incoming() {
            return Poll::Ready(incoming);
        }
        self.flush(now);
        if self.inbox.is_ready(now, cx) {
            self.receive(now);
            if let Some(incoming) = self.router.poll_incoming() {
                return Poll::Ready(incoming);
            }
            self.flush(now);
            // Yielding between batches keeps a flood of junk from starving the rest of the peer.
            if self.inbox.is_ready(now, cx) {
                cx.waker().wake_by_ref();
            }
        }
        let deadline = self.router.poll_timeout().into();
        if self.alarm.deadline() != deadline {
            self.alarm.as_mut().reset(deadline);
        }
        if self.alarm.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn advertise(&mut self, addr: Option<SocketAddr>) {
        self.next_check = addr.is_none().then(Instant::now);
        addr.into_iter().for_each(|addr| self.router.advertise(addr));
    }

    fn paths(&self) -> Vec<(PeerId, bool)> {
        self.router.paths(Instant::now())
    }

    fn limit_relaying(&mut self, bytes_per_s: u64) {
        self.router.limit_relaying(bytes_per_s);
    }

    fn has_small_mtu(&self) -> bool {
        self.too_large.is_some_and(|at| at.elapsed() < SMALL_MTU_SHOWN)
    }

    fn rest(&mut self, resting: bool) {
        self.inbox.rest(&self.socket, resting && !self.is_relay);
    }

    fn stats(&self) -> WireStats {
        WireStats {
            bytes_sent: self.sent.bytes,
            packets_sent: self.sent.packets,
            bytes_received: self.received.bytes,
            packets_received: self.received.packets,
            ..self.router.stats()
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.flush(Instant::now());
            self.router.close(Instant::now());
            self.flush(Instant::now());
        }
    }
}

/// A socket on every interface, for both versions of IP.
fn bind_both(port: u16) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::IPV6, Type::DGRAM, None)?;
    socket.set_only_v6(false)?;
    socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)).into())?;
    Ok(socket.into())
}

/// The address that a socket on `bound` would send from. Connecting one picks a route, and sends nothing.
fn source_toward(bound: IpAddr, toward: SocketAddr) -> Option<SocketAddr> {
    let probe = UdpSocket::bind((bound, 0)).ok()?;
    probe.connect(toward).ok()?;
    probe.local_addr().ok()
}

fn public_ipv6() -> Option<IpAddr> {
    let source = source_toward(Ipv6Addr::UNSPECIFIED.into(), INTERNET[0])?;
    (Scope::of(source) == Some(Scope::Public)).then_some(source.ip())
}

/// Finds which of the machine's addresses leads to the other peers.
#[derive(Clone, Copy)]
pub(crate) struct Locator {
    bound: SocketAddr,
    contact: Option<SocketAddr>,
}

impl Locator {
    fn new(bound: SocketAddr, join: &[Contact]) -> Self {
        let contact = join.iter().map(|contact| contact.addr).find(|addr| !addr.ip().is_loopback());
        Self { bound, contact }
    }

    /// That address, or the loopback one while the machine has no network.
    pub fn own(self) -> SocketAddr {
        let loopback: IpAddr = match self.bound {
            SocketAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
            SocketAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
        };
        self.address(None).unwrap_or((loopback, self.bound.port()).into())
    }

    /// The way to a connected `member` serves on a network with no way to the internet.
    fn address(&self, member: Option<SocketAddr>) -> Option<SocketAddr> {
        let mut landmarks = self.contact.into_iter().chain(INTERNET).chain(member);
        let source = landmarks.find_map(|toward| source_toward(self.bound.ip(), toward))?;
        Some((source.ip().to_canonical(), self.bound.port()).into())
    }
}
