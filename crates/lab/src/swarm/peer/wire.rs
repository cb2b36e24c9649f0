//! The scenario's network, between a peer and its real transport.
//!
//! A sender holds each datagram for nearly as long as the [`Link`] says that it travels, and then
//! gives it to the real socket. So QUIC below sees no delay or loss: its acknowledgements and
//! handshakes are real and are counted, but are not delayed, and do not use up a capped uplink.
//!
//! One more byte on each datagram tells the receiver how much of the way is left. That keeps the
//! delays exact although neither end wakes between its ticks, just as a player's peer does not.

use std::collections::{BTreeMap, HashMap};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use murmuration::seam::{DATAGRAM_OVERHEAD_BYTES, Incoming, Transport};
use murmuration::{Bytes, Contact, PeerId, WireStats};
use tokio::sync::watch;
use tokio::time::{Instant, Sleep, sleep_until};

use super::Tally;
use crate::link::{Fate, Link, Network, Site};
use crate::schedule::Micros;
use crate::schedule::PeerIx;
use crate::swarm::orders::{Setup, Surroundings};

/// The transport closes a connection after this much silence, and must then dial again.
const IDLE_US: Micros = 10_000_000;

/// A datagram may go this long before it is due, which is more than a tick of the reference world.
const LEAD_US: Micros = 12_000;
/// The unit of the byte that says how early it went.
const LEAD_UNIT_US: Micros = 50;

/// Wraps a peer's real transport.
pub struct FaultyWire {
    inner: Box<dyn Transport>,
    surroundings: watch::Receiver<Surroundings>,
    network: Network,
    site: Site,
    link: Link,
    remotes: HashMap<PeerId, Remote>,
    outgoing: Held<(PeerId, Option<Contact>, Bytes)>,
    /// On the last of the way, and then in the downlink's queue.
    arriving: Held<(PeerId, Bytes)>,
    queued: Held<Incoming>,
    /// When the downlink was last brought up to date.
    read_until: Micros,
    /// Whether the node will poll again before anything that is held here is overdue.
    resting: bool,
    origin: Instant,
    alarm: Pin<Box<Sleep>>,
    tally: Arc<Tally>,
}

struct Remote {
    peer: PeerIx,
    site: Site,
    /// From when the handshake would be over until the connection would close.
    connected: std::ops::Range<Micros>,
}

/// Things by when they are due, and then in the order that they came.
struct Held<T>(BTreeMap<(Micros, u64), T>, u64);

impl<T> Held<T> {
    fn new() -> Self {
        Self(BTreeMap::new(), 0)
    }

    fn hold(&mut self, until: Micros, thing: T) {
        self.1 += 1;
        self.0.insert((until, self.1), thing);
    }

    fn next_due(&self) -> Option<Micros> {
        self.0.keys().next().map(|&(due, _)| due)
    }

    fn release(&mut self, now: Micros) -> Option<(Micros, T)> {
        let first = self.0.first_entry().filter(|first| first.key().0 <= now)?;
        Some((first.key().0, first.remove()))
    }
}

impl FaultyWire {
    /// The link of the peer that `setup` is for.
    pub fn new(
        inner: Box<dyn Transport>,
        setup: &Setup,
        surroundings: watch::Receiver<Surroundings>,
        tally: Arc<Tally>,
    ) -> Self {
        let remote = |(peer, &(id, site))| (id, Remote { peer, site, connected: 0..0 });
        let (site, origin) = (setup.everyone[setup.peer as usize].1, Instant::now());
        Self {
            inner,
            surroundings,
            network: setup.network.clone(),
            site,
            link: Link::new(site, setup.surroundings.line, setup.seed),
            remotes: (0..).zip(&setup.everyone).map(remote).collect(),
            outgoing: Held::new(),
            arriving: Held::new(),
            queued: Held::new(),
            read_until: 0,
            resting: false,
            origin,
            alarm: Box::pin(sleep_until(origin)),
            tally,
        }
    }

    /// Reads the clock, and brings the link up to date.
    fn now(&mut self) -> Micros {
        let now = self.origin.elapsed().as_micros() as Micros;
        if self.surroundings.has_changed().unwrap_or(false) {
            self.link.set_line(now, self.surroundings.borrow_and_update().line);
        }
        now
    }

    fn instant(&self, time: Micros) -> std::time::Instant {
        self.origin.into_std() + Duration::from_micros(time)
    }

    /// Sends what is nearly due, and takes all that the socket has.
    fn exchange(&mut self, cx: &mut Context<'_>) {
        let now = self.now();
        while let Some((due, (to, route, datagram))) = self.outgoing.release(now + LEAD_US) {
            let lead = (due.saturating_sub(now) / LEAD_UNIT_US) as u8;
            self.inner.send(to, route, [&datagram[..], &[lead]].concat().into());
        }
        while let Poll::Ready(incoming) = self.inner.poll(cx) {
            let Incoming::Datagram { from, mut bytes, arrived } = incoming else {
                self.queued.hold(now, incoming);
                continue;
            };
            let lead = Micros::from(*bytes.last().expect("every sender has this wire"));
            bytes.truncate(bytes.len() - 1);
            let arrived = (arrived - self.origin.into_std()).as_micros() as Micros;
            self.arriving.hold(arrived + lead * LEAD_UNIT_US, (from, bytes));
        }
    }

    /// Puts what has arrived through the downlink, and takes the first thing that has left it.
    fn receive(&mut self) -> Option<Incoming> {
        let now = self.now();
        while let Some((due, (from, bytes))) = self.arriving.release(now) {
            if let Some(remote) = self.remotes.get_mut(&from) {
                remote.connected = 0..now + IDLE_US;
            }
            if let Some(at) = self.link.receive(due, bytes.len() + DATAGRAM_OVERHEAD_BYTES) {
                self.queued.hold(at, Incoming::Datagram { from, bytes, arrived: self.instant(at) });
            }
        }
        self.read_until = now;
        self.queued.release(now).map(|(_, incoming)| incoming)
    }
}

impl Transport for FaultyWire {
    fn send(&mut self, to: PeerId, route: Option<Contact>, datagram: Bytes) {
        let now = self.now();
        let Some(remote) = self.remotes.get_mut(&to) else { return };
        if now >= remote.connected.end {
            remote.connected.start = now + 2 * self.network.delay_us(self.site, remote.site);
        }
        remote.connected.end = now + IDLE_US;
        let handshake_us = remote.connected.start.saturating_sub(now);
        let wire_bytes = datagram.len() + DATAGRAM_OVERHEAD_BYTES;
        let fate = self.link.send(now, wire_bytes, &self.network, remote.site);
        let cut = self.surroundings.borrow().unreachable.binary_search(&remote.peer).is_ok();
        if fate == Fate::Lost || cut && fate != Fate::Overflowed {
            self.tally.lost_bytes.fetch_add(wire_bytes as u64, Ordering::Relaxed);
            return;
        }
        for at in fate.arrivals() {
            self.outgoing.hold(at + handshake_us, (to, route, datagram.clone()));
        }
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Incoming> {
        loop {
            if let Some((_, incoming)) = self.queued.release(self.read_until) {
                return Poll::Ready(incoming);
            }
            self.exchange(cx);
            if let Some(incoming) = self.receive() {
                return Poll::Ready(incoming);
            }
            let send_by = self.outgoing.next_due().map(|due| due.saturating_sub(LEAD_US / 4));
            let next = [send_by, self.arriving.next_due(), self.queued.next_due()];
            let Some(due) = next.into_iter().flatten().min().filter(|_| !self.resting) else {
                return Poll::Pending;
            };
            let deadline = self.instant(due).into();
            if self.alarm.deadline() != deadline {
                self.alarm.as_mut().reset(deadline);
            }
            std::task::ready!(self.alarm.as_mut().poll(cx));
        }
    }

    fn rest(&mut self, resting: bool) {
        self.resting = resting;
        self.inner.rest(resting);
    }

    fn stats(&self) -> WireStats {
        self.inner.stats()
    }
}
