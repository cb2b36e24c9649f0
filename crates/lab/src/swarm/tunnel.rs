//! Carrying peers' packets between the machines' routers, many in one datagram.
//!
//! A virtual machine's network can cost more for each packet than the peer that sent it (journal 9300). So when a
//! packet for another machine is due, all that wait for that machine go with it. Each says how early it is, and the
//! router there holds it for that long. The real network's delay thus comes on top of the scenario's, with no common clock.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use anyhow::Context;
use bytes::{Buf, BufMut};
use rustix::net::sockopt;

use super::lateness::Lateness;
use crate::schedule::Micros;

const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// A bundle begins with the time at which it was sent, and each packet with when it is due and its length.
const BUNDLE_HEADER_BYTES: usize = 8;
const PACKET_HEADER_BYTES: usize = 10;
/// IPv6 and UDP.
const OUTER_HEADER_BYTES: usize = 48;
/// A datagram that the real network loses takes all its packets along, so none is larger than this.
const LARGEST_BUNDLE_BYTES: usize = 16 << 10;
/// What any path carries whole.
const LEAST_MTU: u32 = 1280;

/// The socket to the other machines, which all use one port.
pub struct Tunnel {
    socket: UdpSocket,
    port: u16,
    /// How large a bundle each host can be sent without fragments.
    room: BTreeMap<IpAddr, usize>,
}

/// The packets that one lane of a router has for other machines.
#[derive(Default)]
pub struct Bundles(BTreeMap<IpAddr, Bundle>);

#[derive(Default)]
struct Bundle {
    bytes: Vec<u8>,
    /// When its earliest packet is due, if it has any.
    due: Option<Micros>,
}

impl Tunnel {
    /// Call it outside the namespace, from which no host can be reached.
    pub fn open(address: SocketAddr, hosts: &[IpAddr]) -> anyhow::Result<Self> {
        let socket =
            UdpSocket::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        socket.set_nonblocking(true)?;
        // Only root may pass the system's limit.
        sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES))?;
        sockopt::set_socket_send_buffer_size_force(&socket, SOCKET_BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES))?;
        let room = |host| {
            let mtu = path_mtu(address.ip(), (host, address.port()).into()).unwrap_or(LEAST_MTU);
            (mtu as usize).saturating_sub(OUTER_HEADER_BYTES).min(LARGEST_BUNDLE_BYTES)
        };
        let room = hosts.iter().map(|&host| (host, room(host))).collect();
        Ok(Self { socket, port: address.port(), room })
    }

    /// Reads one bundle. It gives each packet with how long that has yet to be held.
    pub fn receive<'a>(
        &self,
        buffer: &'a mut [u8],
    ) -> io::Result<impl Iterator<Item = (Micros, &'a [u8])> + use<'a>> {
        let length = self.socket.recv(buffer)?;
        let mut bundle = &buffer[..length];
        let sent = bundle.try_get_u64().unwrap_or_default();
        Ok(packets(bundle).map(move |(due, packet)| (due.saturating_sub(sent), packet)))
    }

    fn send(&self, now: Micros, host: IpAddr, bundle: &mut Bundle) {
        bundle.bytes[..BUNDLE_HEADER_BYTES].copy_from_slice(&now.to_be_bytes());
        // What the real network refuses is packet loss like any other.
        let _ = self.socket.send_to(&bundle.bytes, (host, self.port));
        bundle.bytes.clear();
        bundle.due = None;
    }
}

impl Bundles {
    /// Takes a packet that is to leave for `host` at `due`. If the bundle is full, that leaves now.
    pub fn add(
        &mut self,
        tunnel: &Tunnel,
        now: Micros,
        host: IpAddr,
        (due, packet): (Micros, &[u8]),
    ) {
        let bundle = self.0.entry(host).or_default();
        let bytes = bundle.bytes.len() + PACKET_HEADER_BYTES + packet.len();
        if bundle.due.is_some() && bytes > tunnel.room[&host] {
            tunnel.send(now, host, bundle);
        }
        if bundle.due.is_none() {
            bundle.bytes.put_bytes(0, BUNDLE_HEADER_BYTES);
        }
        bundle.due = Some(bundle.due.map_or(due, |first| first.min(due)));
        bundle.bytes.put_u64(due);
        bundle.bytes.put_u16(packet.len() as u16);
        bundle.bytes.put_slice(packet);
    }

    /// Sends each bundle that has a packet due. One that waited up to `tick_us` more is not late.
    pub fn release(&mut self, tunnel: &Tunnel, now: Micros, tick_us: Micros) -> Lateness {
        let mut lateness = Lateness::default();
        for (&host, bundle) in &mut self.0 {
            if bundle.due.is_some_and(|due| due <= now) {
                for (due, _) in packets(&bundle.bytes[BUNDLE_HEADER_BYTES..]) {
                    lateness.note(now.saturating_sub(due + tick_us));
                }
                tunnel.send(now, host, bundle);
            }
        }
        lateness
    }
}

/// The packets after a bundle's header, and when each is due by its sender's clock.
fn packets(mut rest: &[u8]) -> impl Iterator<Item = (Micros, &[u8])> {
    std::iter::from_fn(move || {
        let (due, length) = (rest.try_get_u64().ok()?, rest.try_get_u16().ok()?);
        Some((due, rest.split_off(..usize::from(length))?))
    })
}

/// Connecting a socket picks a route, and sends nothing.
fn path_mtu(from: IpAddr, to: SocketAddr) -> io::Result<u32> {
    let probe = UdpSocket::bind((from, 0))?;
    probe.connect(to)?;
    Ok(if to.is_ipv4() { sockopt::ip_mtu(&probe) } else { sockopt::ipv6_mtu(&probe) }?)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const HOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    /// A tunnel to itself, whose reads wait.
    fn looped() -> Tunnel {
        let mut tunnel = Tunnel::open((HOST, 0).into(), &[HOST]).unwrap();
        tunnel.port = tunnel.socket.local_addr().unwrap().port();
        tunnel.socket.set_nonblocking(false).unwrap();
        tunnel
    }

    fn next(tunnel: &Tunnel) -> Vec<(Micros, usize)> {
        tunnel.receive(&mut [0; 1 << 16]).unwrap().map(|(held, it)| (held, it.len())).collect()
    }

    #[test]
    fn packets_leave_with_the_first_that_is_due_and_keep_the_rest_of_their_delays() {
        let (tunnel, mut bundles) = (looped(), Bundles::default());
        for (due, bytes) in [(9000, 1), (5000, 2), (70_000, 3)] {
            bundles.add(&tunnel, 0, HOST, (due, &vec![7; bytes]));
        }
        assert_eq!(bundles.release(&tunnel, 4999, 1000).packets, 0);
        let Lateness { packets, total_us, .. } = bundles.release(&tunnel, 6500, 1000);
        assert_eq!((packets, total_us), (3, 500));
        assert_eq!(next(&tunnel), [(2500, 1), (0, 2), (63_500, 3)]);
        assert_eq!(bundles.release(&tunnel, 70_000, 1000).packets, 0);
    }

    #[test]
    fn a_bundle_that_would_outgrow_its_path_leaves_early() {
        let (mut tunnel, mut bundles) = (looped(), Bundles::default());
        tunnel.room.insert(HOST, 1228);
        for (now, bytes) in [(0, 600), (1, 600), (2, 1), (3, 1500)] {
            bundles.add(&tunnel, now, HOST, (100, &vec![7; bytes]));
        }
        bundles.release(&tunnel, 100, 0);
        let sent = [(); 3].map(|()| next(&tunnel));
        assert_eq!(sent, [vec![(98, 600); 2], vec![(97, 1)], vec![(0, 1500)]]);
    }
}
