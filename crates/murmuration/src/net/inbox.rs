//! Reading the socket without being woken for every packet.
//!
//! A busy peer gets over a thousand packets a second, and sends nothing between its ticks. So while
//! a tick is near, the socket is taken off the runtime's watch and read then. The kernel's stamps
//! say when each packet came, so the delays that the core measures do not change.

use std::io::{self, IoSliceMut};
use std::net::UdpSocket;
use std::task::Context;
use std::time::{Duration, Instant, SystemTime};

use quinn_udp::{RecvMeta, UdpSocketState};
use tokio::io::Interest;

/// One system call fills up to this many slots. The kernel may put a train of packets in each.
const SLOTS: usize = if quinn_udp::BATCH_SIZE < 16 { quinn_udp::BATCH_SIZE } else { 16 };
const SLOT_BYTES: usize = 64 << 10;
/// An unwatched socket that was empty is taken to be so for this long: about one turn of the driver.
const EMPTY_FOR: Duration = Duration::from_micros(500);

pub struct Inbox {
    /// A second handle to the socket, which the runtime watches. Absent during a rest.
    watched: Option<tokio::net::UdpSocket>,
    /// Whether this system stamps packets. Without that there are no rests.
    has_stamps: bool,
    empty_until: Instant,
    slots: Vec<u8>,
}

fn watch(socket: &UdpSocket) -> io::Result<tokio::net::UdpSocket> {
    tokio::net::UdpSocket::from_std(socket.try_clone()?)
}

impl Inbox {
    pub fn new(now: Instant, socket: &UdpSocket) -> io::Result<Self> {
        let (watched, slots) = (Some(watch(socket)?), vec![0; SLOTS * SLOT_BYTES]);
        Ok(Self { watched, has_stamps: false, empty_until: now, slots })
    }

    /// Stops or starts watching. Should the system be out of handles, the next call tries again.
    pub fn rest(&mut self, socket: &UdpSocket, resting: bool) {
        if resting && self.has_stamps {
            self.watched = None;
        } else if self.watched.is_none() {
            self.watched = watch(socket).ok();
        }
    }

    /// Whether to read now. If not, a packet wakes the task, unless it rests.
    pub fn is_ready(&self, now: Instant, cx: &mut Context<'_>) -> bool {
        match &self.watched {
            Some(watched) => watched.poll_recv_ready(cx).is_ready(),
            None => self.empty_until <= now,
        }
    }

    /// Reads one batch, and gives `take` each packet and when it came.
    pub fn read(
        &mut self,
        socket: &UdpSocket,
        udp: &UdpSocketState,
        mut take: impl FnMut(Instant, &RecvMeta, &[u8]),
    ) {
        let (mut metas, mut filled) = ([RecvMeta::default(); SLOTS], 0);
        let mut slots = self.slots.chunks_mut(SLOT_BYTES).map(IoSliceMut::new);
        let mut slots: [_; SLOTS] =
            std::array::from_fn(|_| slots.next().expect("there are enough"));
        let mut receive = || {
            filled = udp.recv(socket.into(), &mut slots, &mut metas)?;
            // A short batch has emptied the queue, and saying so saves a system call.
            if filled < SLOTS { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        };
        let outcome = match &self.watched {
            Some(watched) => watched.try_io(Interest::READABLE, receive),
            None => receive(),
        };
        let (now, wall) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        if outcome.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            self.empty_until = now + EMPTY_FOR;
        }
        for (meta, slot) in metas.iter().zip(&slots).take(filled) {
            self.has_stamps = meta.timestamp.is_some();
            let waited = wall.saturating_sub(meta.timestamp.unwrap_or(wall));
            let arrived = now.checked_sub(waited).unwrap_or(now);
            for packet in slot[..meta.len].chunks(meta.stride.max(1)) {
                take(arrived, meta, packet);
            }
        }
    }
}
