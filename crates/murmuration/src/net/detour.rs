//! Reaching a host from a fresh port, when its router goes on sending our usual one astray.
//!
//! A router forwards each flow to where it first did, until that flow has been silent for minutes. So if a host
//! comes back at another address on its own network, our knocks keep us cut off from it. Now and then a knock is
//! repeated from a new port. If only that one is answered, everything for the host goes by that port, for long
//! enough that the router forgets the usual one.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::ReadBuf;
use tokio::net::UdpSocket;

use super::quic::RELAY_PACKET_BYTES;

/// How long a host must be silent before a port is tried, and how long each then has.
const TRY_EVERY: Duration = Duration::from_secs(5);
/// If the host has simply come back, the usual port hears from it within this time too.
const HEAD_START: Duration = Duration::from_secs(2);
/// Linux forgets a silent flow after 120 s, and did after 180 s until version 5.0.
const DETOUR: Duration = Duration::from_secs(200);
/// A host that has had no knock for this long is no longer wanted.
const FORGET: Duration = Duration::from_secs(60);
const PACKETS_PER_TURN: usize = 64;

/// The hosts that have been knocked at since the usual port last heard from them. Mostly there are none.
#[derive(Default)]
pub struct Detours(Vec<Silent>);

struct Silent {
    host: SocketAddr,
    used: Instant,
    /// When its silence began, or the last port was tried.
    tried: Instant,
    port: Option<UdpSocket>,
    /// When the host first answered at that port.
    answered: Option<Instant>,
}

impl Silent {
    fn is_diverted(&self, now: Instant) -> bool {
        self.answered.is_some_and(|answered| now - answered >= HEAD_START)
    }

    /// A failure is packet loss like any other.
    fn send(&self, packet: &[u8]) {
        if let Some(port) = &self.port {
            _ = socket2::SockRef::from(port).send(packet);
        }
    }
}

impl Detours {
    /// Notes a knock at a host from the usual port, and repeats it from a new one if that is due.
    pub fn knocked(&mut self, now: Instant, host: SocketAddr, knock: &[u8]) {
        let Some(silent) = self.0.iter_mut().find(|it| it.host == host) else {
            return self.0.push(Silent { host, used: now, tried: now, port: None, answered: None });
        };
        silent.used = now;
        if silent.answered.is_none() && now - silent.tried >= TRY_EVERY {
            // A port that was tried while the host was down may have gone astray too.
            (silent.tried, silent.port) = (now, open_port(host).ok());
            silent.send(knock);
        }
    }

    /// Notes that the usual port has heard from an address.
    pub fn heard(&mut self, from: SocketAddr) {
        self.0.retain(|it| it.host != from);
    }

    /// Sends a packet by its host's detour, or returns false if there is none.
    pub fn divert(&mut self, now: Instant, to: SocketAddr, packet: &[u8]) -> bool {
        let detour = self.0.iter_mut().find(|it| it.host == to && it.is_diverted(now));
        detour.map(|it| (it.used = now, it.send(packet))).is_some()
    }

    /// Gives `take` what has come by the detours, and has the task woken when there is more.
    pub fn poll(
        &mut self,
        now: Instant,
        cx: &mut Context<'_>,
        mut take: impl FnMut(SocketAddr, &[u8]),
    ) {
        self.0
            .retain(|it| now - it.used < FORGET && it.answered.is_none_or(|at| now - at < DETOUR));
        for silent in &mut self.0 {
            let Some(port) = &silent.port else { continue };
            let mut bytes = [0; RELAY_PACKET_BYTES as usize];
            for left in (0..PACKETS_PER_TURN).rev() {
                let mut packet = ReadBuf::new(&mut bytes);
                match port.poll_recv(cx, &mut packet) {
                    Poll::Pending => break,
                    Poll::Ready(Err(_)) => {}
                    Poll::Ready(Ok(())) if silent.is_diverted(now) => {
                        take(silent.host, packet.filled())
                    }
                    Poll::Ready(Ok(())) => _ = silent.answered.get_or_insert(now),
                }
                if left == 0 {
                    cx.waker().wake_by_ref();
                }
            }
        }
    }
}

fn open_port(host: SocketAddr) -> std::io::Result<UdpSocket> {
    let any: IpAddr =
        if host.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let port = std::net::UdpSocket::bind((any, 0))?;
    port.connect(host)?;
    port.set_nonblocking(true)?;
    UdpSocket::from_std(port)
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    async fn until(detours: &mut Detours, now: Instant, done: impl Fn(&Detours, &[u8]) -> bool) {
        poll_fn(|cx| {
            let mut taken = Vec::new();
            detours.poll(now, cx, |_, packet| taken = packet.to_vec());
            if done(detours, &taken) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    #[tokio::test]
    async fn a_detour_is_taken_only_while_a_fresh_port_is_answered_and_the_usual_one_is_not() {
        let host = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (addr, mut now) = (host.local_addr().unwrap(), Instant::now());
        let echo = async || {
            let mut packet = [0; 9];
            let (bytes, from) = host.recv_from(&mut packet).await.unwrap();
            host.send_to(&packet[..bytes], from).await.unwrap();
        };
        for usual_port_is_answered in [true, false] {
            let mut detours = Detours::default();
            detours.knocked(now, addr, b"early");
            now += TRY_EVERY;
            detours.knocked(now, addr, b"knock");
            echo().await;
            until(&mut detours, now, |it, _| it.0[0].answered.is_some()).await;
            assert!(!detours.divert(now, addr, b"early"));
            now += HEAD_START;
            if usual_port_is_answered {
                detours.heard(addr);
            } else {
                assert!(detours.divert(now, addr, b"data"));
                echo().await;
                until(&mut detours, now, |_, taken| taken == b"data").await;
                now += DETOUR;
                detours.divert(now, addr, b"last");
                until(&mut detours, now, |_, _| true).await;
            }
            assert!(!detours.divert(now, addr, b"late"));
        }
    }
}
