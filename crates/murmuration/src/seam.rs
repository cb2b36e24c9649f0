//! Where a node meets the network, the disk and the timer.
//!
//! A game has no need of this module. A test bench can wrap the disk and the timer, to see what a
//! real peer does when they are bad.

use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
pub use murmuration_core::Time;
use murmuration_core::{Barred, Config, Contact, Peer, PeerId, Record, RecoverError};
use serde::Serialize;

/// The bytes around a datagram that has a packet to itself: IPv4, UDP, a header and a tag.
pub const DATAGRAM_OVERHEAD_BYTES: usize = 20 + 8 + 27;

/// Takes the real thing, and returns what the node uses in its place.
pub type Wrapper<T> = Box<dyn FnOnce(Box<T>) -> Box<T> + Send>;

/// A function like [`Peer::new`].
pub type StartCore = fn(Config, Vec<Record>, [u8; 32], Time) -> Result<Peer, RecoverError>;

/// What to put between a node and the world. The default is nothing.
#[derive(Default)]
pub struct Seams {
    /// Wraps the log's files.
    pub disk: Option<Wrapper<dyn Disk>>,
    /// Replaces the timer.
    pub timer: Option<Box<dyn Timer>>,
    /// Starts the core, in place of [`Peer::new`].
    pub core: Option<StartCore>,
    /// A file that stands in for the hypervisor's VMClock device.
    pub vm_clock: Option<std::path::PathBuf>,
}

/// Unreliable, authenticated and encrypted datagrams between the holders of one invite.
pub trait Transport: Send {
    /// Sends on an open link to `to`, or else dials `route`. Never blocks.
    fn send(&mut self, to: PeerId, route: Option<Contact>, datagram: Bytes);

    /// The next thing that came in. The node calls this on every wake-up and after any `send`, so
    /// it is also the place to send what was held back.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Incoming>;

    /// Says whether the node is sure to poll again at the next tick of a busy core. While it is,
    /// nothing that can wait so long need wake it. A `poll` always follows.
    fn rest(&mut self, _resting: bool) {}

    /// Says which contacts the player and the world's owner now name.
    fn set_roots(&mut self, _roots: &murmuration_core::Roots) {}

    /// Ends the pauses between dials of addresses that have not answered.
    fn knock_afresh(&mut self) {}

    /// Keeps those pauses short for these peers from now on, and for no others.
    fn keep_calling(&mut self, _peers: &[Contact]) {}

    /// Says where others can dial this peer from now on. With none, that is its own address again.
    fn advertise(&mut self, _addr: Option<SocketAddr>) {}

    /// Whether the system has lately refused packets for their size.
    fn has_small_mtu(&self) -> bool {
        false
    }

    /// The peers to which a connection works, and whether that goes through a relay.
    fn paths(&self) -> Vec<(PeerId, bool)> {
        Vec::new()
    }

    /// Carries no more than this for others from now on, however much its owner has offered.
    fn limit_relaying(&mut self, _bytes_per_s: u64) {}

    /// Totals since the start.
    fn stats(&self) -> WireStats;
}

/// Something that a [`Transport`] has to tell.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Incoming {
    /// A datagram.
    Datagram {
        /// The sender, who has proved to hold this key.
        from: PeerId,
        /// What it sent.
        bytes: Bytes,
        /// When it reached this machine.
        arrived: Instant,
    },
    /// A peer that we dialled turned down our invite, or someone who saw us dial it says so.
    /// The address is the one that refused, unless the path was relayed.
    Refused(PeerId, Option<SocketAddr>),
    /// A peer has proved that it takes our invite, so its refusals so far were forged or are out of date.
    Answered(PeerId),
    /// A holder of our invite that we dialled has this other version of the link protocol. With none, all
    /// that had one have since made a link.
    OtherVersion(Option<u32>),
    /// This peer is one of those, so it runs although it answers nothing.
    Unintelligible(PeerId),
    /// A peer that we dialled is in a world of the same file, and of another founding.
    OtherFounding(PeerId),
    /// A peer closed our link because of our certificate.
    Barred(PeerId, Barred),
    /// The way to reach this peer has changed.
    Moved {
        /// Where others should dial.
        addr: SocketAddr,
        /// The relay that reaches it otherwise.
        relay: Option<SocketAddr>,
    },
}

/// Totals of everything on the socket, with all headers, signs of life and
/// handshakes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct WireStats {
    /// Bytes sent.
    pub bytes_sent: u64,
    /// UDP packets sent.
    pub packets_sent: u64,
    /// Bytes received.
    pub bytes_received: u64,
    /// UDP packets received.
    pub packets_received: u64,
    /// Connections that are open now.
    pub connections: u64,
    /// Those of them that go through a relay.
    pub relayed_connections: u64,
    /// The part of `bytes_sent` that this peer carried for others, as a relay.
    pub relayed_bytes: u64,
    /// Connections that this peer tried to open.
    pub dials: u64,
    /// Attempts to connect that this peer turned down.
    pub refused: u64,
    /// Datagrams dropped for want of a route, a connection or room in a queue.
    pub datagrams_dropped: u64,
}

/// The log's numbered segment files. Calls come from one thread at a time, and may block.
pub trait Disk: Send {
    /// Each segment's number and length. Called at the start only.
    fn segments(&mut self) -> io::Result<Vec<(u64, u64)>>;

    /// Fills `into` from a segment. After the start, only synced bytes are asked for.
    fn read(&mut self, segment: u64, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// Adds to the end of a segment, creating it if it is new.
    fn append(&mut self, segment: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes a segment's bytes and its name durable.
    fn sync(&mut self, segment: u64) -> io::Result<()>;

    /// Durably shortens a segment. Called at the start only.
    fn truncate(&mut self, segment: u64, bytes: u64) -> io::Result<()>;

    /// Durably writes bytes over the same ones in a segment, which a failed sync may have left only in a
    /// cache. The default suits a disk whose syncs cannot fail that way. A repair, and the first round that ends early,
    /// also replace a header with this, only so that an earlier release refuses the log.
    fn rewrite(&mut self, _segment: u64, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Ok(())
    }

    /// Durably deletes a segment.
    fn remove(&mut self, segment: u64) -> io::Result<()>;

    /// Durably takes a segment out of the log, and keeps its bytes. By default that fails, and damage in
    /// old history then stops the peer.
    fn set_aside(&mut self, _segment: u64) -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "a damaged segment cannot be set aside"))
    }
}

/// Maps the machine's monotonic clock to the protocol's time.
pub trait Timer: Send + Sync {
    /// The time at an instant. It never runs backwards.
    fn time_at(&self, instant: Instant) -> Time;

    /// The first instant at which [`Self::time_at`] has reached `time`.
    fn instant_of(&self, time: Time) -> Instant;
}

/// The timer that runs at the machine's own rate, from this instant.
pub(crate) struct Steady(pub Instant);

impl Timer for Steady {
    fn time_at(&self, instant: Instant) -> Time {
        Time(0) + instant.duration_since(self.0)
    }

    fn instant_of(&self, time: Time) -> Instant {
        self.0 + Duration::from_micros(time.0)
    }
}
