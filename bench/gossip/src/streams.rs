//! Reliable, ordered streams over the lab's lossy links: QUIC at its best.
//!
//! Messages share packets, and a lost packet is sent again while those behind it wait. The sender
//! knows its uplink's rate, so it never overflows the modem, and it shares that rate evenly among
//! its streams. There is no congestion window, no flow control and no bound on a backlog.
//! Handshakes take a round trip but no bytes, and acknowledgements that travel alone are free.

use std::collections::{BTreeMap, VecDeque};

use murmuration_lab::link::Link;
use murmuration_lab::schedule::{InForce, Micros, PeerIx};

use crate::stage::{Letter, Message, Stage, TICK_US};

/// IPv4, UDP, QUIC's header and tag, and an ACK frame.
const PACKET_BYTES: usize = 57;
/// A STREAM frame's type, stream and offset. The last frame of a packet needs no length.
const FRAME_BYTES: usize = 6;
/// iroh-gossip puts four bytes of length before a message, and names the topic once a stream.
const LENGTH_BYTES: usize = 4;
const TOPIC_BYTES: usize = 32;
/// When a dead peer's connection fails: as soon as Murmuration's transport gives up on a quiet one.
const SILENCE_US: Micros = 2_500_000;

/// One peer's outgoing streams.
pub struct Streams {
    me: PeerIx,
    link: Link,
    up_bits_per_s: u64,
    uplink_idle_at: Micros,
    streams: BTreeMap<PeerIx, Stream>,
    served_last: PeerIx,
    /// Bytes that have left the uplink, headers and repeats included.
    pub wire_bytes: u64,
}

#[derive(Default)]
struct Stream {
    /// Which run of the remote peer it leads to, if that was running when it was dialled.
    run: Option<usize>,
    open: bool,
    usable_at: Micros,
    /// Messages and how many of their bytes are in no packet yet. `None` closes the connection.
    backlog: VecDeque<(Option<Message>, usize)>,
    /// The oldest packet that is lost, and all later ones.
    held: VecDeque<Packet>,
    last_read_at: Micros,
}

struct Packet {
    bytes: usize,
    /// The messages that end in it.
    messages: Vec<Option<Message>>,
    /// When it arrives, or else when its sender finds that it was lost.
    arrival: Result<Micros, Micros>,
}

impl Streams {
    pub fn new(me: PeerIx, seed: u64, stage: &Stage) -> Self {
        let line = stage.schedule.line(me, &InForce::default());
        Self {
            me,
            link: Link::new(stage.schedule.site(me), line, seed),
            up_bits_per_s: line.up_bits_per_s.expect("every class of link has an uplink"),
            uplink_idle_at: 0,
            streams: BTreeMap::new(),
            served_last: 0,
            wire_bytes: 0,
        }
    }

    /// Queues a message, and dials if there is no connection.
    pub fn write(&mut self, now: Micros, to: PeerIx, message: Message, stage: &Stage) {
        let bytes = message.size().expect("a message can be encoded") - TOPIC_BYTES + LENGTH_BYTES;
        let handshake_us = stage.round_trip_us(self.me, to);
        self.connect(now, to, handshake_us, stage).backlog.push_back((Some(message), bytes));
    }

    /// The stream to a peer, opened if need be.
    fn connect(&mut self, now: Micros, to: PeerIx, wait_us: Micros, stage: &Stage) -> &mut Stream {
        let stream = self.streams.entry(to).or_default();
        if !stream.open {
            (stream.open, stream.run, stream.usable_at) = (true, stage.run(to, now), now + wait_us);
        }
        stream
    }

    /// Notes that a peer has a connection to this one, so that an answer needs no handshake.
    pub fn accept(&mut self, now: Micros, from: PeerIx, stage: &Stage) {
        let stream = self.connect(now, from, 0, stage);
        stream.run = stage.run(from, now).or(stream.run);
    }

    /// Closes a connection, after what is queued on it. Returns whether it was open.
    pub fn close(&mut self, to: PeerIx, tell: bool) -> bool {
        let Some(stream) = self.streams.get_mut(&to).filter(|it| it.open) else { return false };
        stream.open = false;
        stream.backlog.extend(tell.then_some((None, 1)));
        true
    }

    /// Drops finished streams, and returns the peers whose connections have timed out.
    pub fn sweep(&mut self, now: Micros, stage: &Stage) -> Vec<PeerIx> {
        let mut failed = Vec::new();
        self.streams.retain(|&to, stream| {
            let silent_since = stream.run.map_or(stream.usable_at, |run| stage.run_end(to, run));
            let dead = now >= silent_since + SILENCE_US;
            failed.extend((dead && stream.open).then_some(to));
            !dead && (stream.open || stream.is_busy() || now < stream.last_read_at)
        });
        failed
    }

    pub fn is_busy(&self) -> bool {
        self.streams.values().any(Stream::is_busy)
    }

    /// Sends what the uplink can carry in this tick.
    pub fn flush(&mut self, now: Micros, stage: &Stage, outbox: &mut Vec<Letter>) {
        while self.uplink_idle_at < now + TICK_US {
            let turn = self.served_last + 1;
            let mut in_turn = self.streams.range(turn..).chain(self.streams.range(..turn));
            let Some((&to, _)) = in_turn.find(|(_, stream)| stream.is_due(now)) else { return };
            self.served_last = to;
            self.send_packet(now, to, stage, outbox);
        }
    }

    fn send_packet(&mut self, now: Micros, to: PeerIx, stage: &Stage, outbox: &mut Vec<Letter>) {
        let stream = self.streams.get_mut(&to).expect("the stream is due");
        let mtu = stage.schedule.scenario.network.mtu as usize;
        let index = stream.overdue(now).unwrap_or_else(|| stream.pack(mtu));
        let packet = &mut stream.held[index];
        let fate = self.link.send(now, packet.bytes, &stage.network, stage.schedule.site(to));
        self.wire_bytes += packet.bytes as u64;
        self.uplink_idle_at = self.uplink_idle_at.max(now)
            + (packet.bytes as u64 * 8_000_000).div_ceil(self.up_bits_per_s);
        // RFC 9002, 6.1.2, as if a later packet were always there to reveal the loss.
        let noticed_at = self.uplink_idle_at + stage.round_trip_us(self.me, to) * 9 / 8;
        packet.arrival = fate.arrivals().min().ok_or(noticed_at);

        while let Some(&Packet { arrival: Ok(arrival), .. }) = stream.held.front() {
            stream.last_read_at = stream.last_read_at.max(arrival);
            let messages = stream.held.pop_front().expect("it has a front").messages;
            let (at, from, run) = (stream.last_read_at, self.me, stream.run);
            outbox.push(Letter { at, from, to, run, messages });
        }
    }
}

impl Stream {
    fn is_busy(&self) -> bool {
        !(self.backlog.is_empty() && self.held.is_empty())
    }

    fn is_due(&self, now: Micros) -> bool {
        (now >= self.usable_at && !self.backlog.is_empty()) || self.overdue(now).is_some()
    }

    /// The first packet that is known to be lost.
    fn overdue(&self, now: Micros) -> Option<usize> {
        self.held.iter().position(|packet| packet.arrival.is_err_and(|noticed| noticed <= now))
    }

    /// Fills a packet from the backlog, and returns its index.
    fn pack(&mut self, mtu: usize) -> usize {
        let (mut bytes, mut messages) = (PACKET_BYTES + FRAME_BYTES, Vec::new());
        while let Some((_, left)) = self.backlog.front_mut() {
            let taken = (*left).min(mtu - bytes);
            (*left, bytes) = (*left - taken, bytes + taken);
            if *left > 0 {
                break;
            }
            messages.extend(self.backlog.pop_front().map(|(message, _)| message));
        }
        self.held.push_back(Packet { bytes, messages, arrival: Err(0) });
        self.held.len() - 1
    }
}
