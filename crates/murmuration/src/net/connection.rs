//! One QUIC connection, which speaks only when we have something to say.
//!
//! Left to itself, QUIC acknowledges every burst with a packet of its own and probes after every
//! lost one. Nothing here is ever resent, so neither is urgent. Once the handshake has settled, a
//! connection is asked for packets only along with a datagram, which its acknowledgements then
//! ride on, or when the far end has been left without an answer for long.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::certificate_check::Guest;
use super::witnesses::Witness;
use super::{Far, Packet, Path};

/// How long after opening QUIC keeps its own timing, to repair the handshake's last packets.
const SETTLING: Duration = Duration::from_secs(2);
/// Dials start afresh this often, so that QUIC's back-off never delays a healed link.
pub const UNANSWERED_DIAL: Duration = Duration::from_secs(2);
const HANDSHAKE: Duration = Duration::from_secs(5);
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

pub struct Connection {
    pub quic: quinn_proto::Connection,
    pub path: Path,
    /// Who was dialled, or who has proved to be the dialler.
    pub far: Option<Far>,
    /// Whether the dialler's pass asked for our relay.
    pub is_client: bool,
    /// Who passed the certificate check, once the connection is open.
    pub guest: Option<Guest>,
    /// Where the far end said that our knock came from, if we dialled.
    pub sees_us_at: Option<SocketAddr>,
    created: Instant,
    pub opened: Option<Instant>,
    /// When a datagram last went either way.
    pub used: Instant,
    heard: Option<Instant>,
    /// Since when, and how many, packets have come in that we have not answered.
    owed: Option<(Instant, u32)>,
    /// The same for the datagrams that the far end has not answered.
    unanswered: Option<(Instant, u32)>,
}

fn tally(tally: &mut Option<(Instant, u32)>, now: Instant) {
    let (_, count) = tally.get_or_insert((now, 0));
    *count = count.saturating_add(1);
}

impl Connection {
    pub fn new(now: Instant, quic: quinn_proto::Connection, path: Path, far: Option<Far>) -> Self {
        Self {
            quic,
            path,
            far,
            is_client: false,
            guest: None,
            sees_us_at: None,
            created: now,
            opened: None,
            used: now,
            heard: far.is_none().then_some(now),
            owed: None,
            unanswered: None,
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
            Some(_) => now - self.used >= UNUSED,
            None => {
                now - self.created >= if self.heard.is_some() { HANDSHAKE } else { UNANSWERED_DIAL }
            }
        }
    }

    /// Whether it must speak although we have nothing to say.
    pub fn is_due(&self, now: Instant) -> bool {
        let overdue = |(since, count)| count >= ANSWER_PACKETS || now - since >= ANSWER_TIME;
        // QUIC's probe tells a lost datagram from a lost peer.
        let probe = |(since, _)| now - since >= ANSWER_TIME + ANSWER_TIME / 2;
        !self.is_settled(now)
            || self.owed.is_some_and(overdue)
            || self.unanswered.is_some_and(probe)
    }

    pub fn receive(&mut self, now: Instant, event: quinn_proto::ConnectionEvent) {
        self.quic.handle_event(event);
        (self.heard, self.unanswered) = (Some(now), None);
        tally(&mut self.owed, now);
    }

    /// Queues a datagram for the next `transmit`. False if it was dropped.
    pub fn send(&mut self, now: Instant, datagram: Bytes) -> bool {
        self.used = now;
        tally(&mut self.unanswered, now);
        self.quic.datagrams().send(datagram, true).is_ok()
    }

    pub fn transmit(&mut self, now: Instant, buffer: &mut Vec<u8>, out: &mut VecDeque<Packet>) {
        self.owed = None;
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
