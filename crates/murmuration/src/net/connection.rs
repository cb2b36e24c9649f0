//! One connection: a QUIC handshake, and then a [`Channel`] that speaks only when we have something to say.
//!
//! Nothing is ever resent, so nothing is acknowledged. Any packet shows that its sender lives, and an end
//! sends an empty one only when it has left the other without any for long. Once the handshake has
//! settled, QUIC is silent until the connection ends: it carries the goodbye, or the reset after a restart.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};

use super::certificate_check::Guest;
use super::channel::{Channel, Kind};
use super::witnesses::Witness;
use crate::net::path::{Far, Packet, Path};

/// How long after opening QUIC keeps its own timing, to repair the handshake's last packets.
const SETTLING: Duration = Duration::from_secs(2);
/// Dials start afresh this often, so that QUIC's back-off never delays a healed link.
pub const UNANSWERED_DIAL: Duration = Duration::from_secs(2);
/// It is also the longest round trip over which a link opens.
pub const HANDSHAKE: Duration = Duration::from_secs(5);
const UNUSED: Duration = Duration::from_secs(10);

/// A connection that sends nothing still answers at the first sweep after this many packets have
/// come, or this much time has passed.
const ANSWER_PACKETS: u32 = 6;
const ANSWER_TIME: Duration = Duration::from_millis(1100);
/// So the far end is gone or cut off if, with a sweep and a round trip to spare, it has not
/// answered a busy connection or a quiet one.
const BUSY_PACKETS: u32 = 16;
const BUSY_SILENCE: Duration = Duration::from_secs(1);
const QUIET_SILENCE: Duration = Duration::from_millis(2500);
/// How far apart, and how often in all, QUIC asks whether the far end has forgotten the connection. It
/// keeps a record of each time.
const DOUBTS: (Duration, u32) = (Duration::from_millis(50), 64);

pub struct Connection {
    pub quic: Box<quinn_proto::Connection>,
    /// Present once it is open.
    pub channel: Option<Channel>,
    pub path: Path,
    /// Which of our addresses was dialled.
    source: Option<IpAddr>,
    /// Who was dialled, or who has proved to be the dialler.
    pub far: Option<Far>,
    /// Whether the dialler's pass asked for our relay.
    pub is_client: bool,
    /// Whether its link has had another open connection beside it.
    pub has_rival: bool,
    /// Who passed the certificate check, once the connection is open.
    pub guest: Option<Guest>,
    /// Where the far end said that our knock came from, if we dialled.
    pub sees_us_at: Option<SocketAddr>,
    /// How long our dial waits for a first answer.
    pub patience: Duration,
    created: Instant,
    pub opened: Option<Instant>,
    /// When a datagram last went either way.
    pub used: Instant,
    heard: Option<Instant>,
    /// Since when, and how many, packets have come in that we have not answered.
    owed: Option<(Instant, u32)>,
    /// The same for the packets that the far end has not answered.
    unanswered: Option<(Instant, u32)>,
    /// When it may next [doubt](Self::doubt) the far end, and how often it has.
    doubts: (Instant, u32),
}

fn tally(tally: &mut Option<(Instant, u32)>, now: Instant) {
    let (_, count) = tally.get_or_insert((now, 0));
    *count = count.saturating_add(1);
}

impl Connection {
    pub fn new(now: Instant, quic: quinn_proto::Connection, path: Path, far: Option<Far>) -> Self {
        Self {
            source: quic.local_ip(),
            quic: Box::new(quic),
            channel: None,
            path,
            far,
            is_client: false,
            has_rival: false,
            guest: None,
            sees_us_at: None,
            patience: UNANSWERED_DIAL,
            created: now,
            opened: None,
            used: now,
            heard: far.is_none().then_some(now),
            owed: None,
            unanswered: None,
            doubts: (now, 0),
        }
    }

    pub fn is_direct(&self) -> bool {
        matches!(self.path, Path::Direct(_))
    }

    pub fn is_settled(&self, now: Instant) -> bool {
        self.opened.is_some_and(|opened| now - opened >= SETTLING)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.unanswered.is_some_and(|(since, count)| {
            now - since >= if count >= BUSY_PACKETS { BUSY_SILENCE } else { QUIET_SILENCE }
        })
    }

    /// Its word on our address, if it is open and direct, and has lately been heard from.
    pub fn witness(&self, now: Instant) -> Option<Witness> {
        let (Path::Direct(at), Some((key, _))) = (self.path, self.guest) else { return None };
        let is_fresh = now - self.heard? < QUIET_SILENCE && !self.is_silent(now);
        is_fresh.then_some(Witness { key, at, sees_us_at: self.sees_us_at })
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        match self.opened {
            Some(opened) => {
                now - self.used.min(self.heard.unwrap_or(opened)) >= UNUSED
                    || self.channel.as_ref().is_some_and(Channel::is_spent)
            }
            None => {
                now - self.created >= if self.heard.is_some() { HANDSHAKE } else { self.patience }
            }
        }
    }

    /// Sends an empty packet, if it must speak although we have nothing to say.
    pub fn signal(&mut self, now: Instant, out: &mut VecDeque<Packet>) {
        let overdue = |(since, count)| count >= ANSWER_PACKETS || now - since >= ANSWER_TIME;
        // A probe tells a lost datagram from a lost peer.
        let probes =
            self.unanswered.is_some_and(|(since, _)| now - since >= ANSWER_TIME + ANSWER_TIME / 2);
        if (probes || self.owed.is_some_and(overdue))
            && let Some(channel) = &mut self.channel
            && let Some(bytes) = channel.signal(if probes { Kind::Probe } else { Kind::Answer })
        {
            self.owed = None;
            out.push_back(Packet { path: self.path, source: self.source, bytes });
        }
    }

    /// Someone says that the far end does not know the channel. If it has restarted, it will answer a
    /// QUIC packet with a reset, which nobody else can forge.
    pub fn doubt(&mut self, now: Instant, buffer: &mut Vec<u8>, out: &mut VecDeque<Packet>) {
        if self.doubts.0 <= now && self.doubts.1 < DOUBTS.1 {
            self.doubts = (now + DOUBTS.0, self.doubts.1 + 1);
            self.quic.ping();
            self.transmit(now, buffer, out);
        }
    }

    /// Takes a QUIC packet.
    pub fn receive(&mut self, now: Instant, event: quinn_proto::ConnectionEvent) {
        self.quic.handle_event(event);
        if !self.is_settled(now) {
            (self.heard, self.unanswered) = (Some(now), None);
        }
    }

    /// Takes a packet of its channel, and returns the datagrams in it if it is authentic.
    pub fn read(
        &mut self,
        now: Instant,
        kind: Kind,
        packet: BytesMut,
    ) -> Option<impl Iterator<Item = Bytes> + use<>> {
        let datagrams = self.channel.as_mut()?.decrypt(packet)?;
        (self.heard, self.unanswered) = (Some(now), None);
        match kind {
            Kind::Data => {
                self.used = now;
                tally(&mut self.owed, now);
            }
            Kind::Probe => self.owed = Some((now, ANSWER_PACKETS)),
            Kind::Answer | Kind::Unknown => {}
        }
        Some(datagrams)
    }

    /// Queues a datagram for the next `flush`. False if it was dropped.
    pub fn send(&mut self, now: Instant, datagram: &[u8]) -> bool {
        self.used = now;
        self.channel.as_mut().is_some_and(|channel| channel.queue(datagram))
    }

    /// Sends the datagrams that are queued.
    pub fn flush(&mut self, now: Instant, out: &mut VecDeque<Packet>) {
        if let Some(channel) = self.channel.as_mut().filter(|it| it.has_waiting()) {
            self.owed = None;
            channel.flush(|bytes| {
                tally(&mut self.unanswered, now);
                out.push_back(Packet { path: self.path, source: self.source, bytes });
            });
        }
    }

    /// Sends what QUIC has to.
    pub fn transmit(&mut self, now: Instant, buffer: &mut Vec<u8>, out: &mut VecDeque<Packet>) {
        buffer.clear();
        while let Some(transmit) = self.quic.poll_transmit(now, 1, buffer) {
            out.push_back(Packet::new(self.path, &transmit, buffer));
            buffer.clear();
        }
    }
}

impl Packet {
    pub(super) fn new(path: Path, transmit: &quinn_proto::Transmit, buffer: &[u8]) -> Self {
        let bytes = Bytes::copy_from_slice(&buffer[..transmit.size]);
        Self { path, source: transmit.src_ip, bytes }
    }
}
