//! Holds datagrams back, so that they reach the modem no faster than the line carries them.
//!
//! A modem's queue may hold 10 ms or a second, and a peer cannot ask which. So a burst waits here,
//! and the modem only ever gets the next few milliseconds of it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::{Contact, MAX_DATAGRAM_BYTES, PeerId, Time};
use crate::wire::{Frame, Message};

/// What each packet adds to its datagram: the IP, UDP and QUIC headers, the authentication tag, and a
/// share of the acknowledgements (journal 41).
pub const PACKET_OVERHEAD_BYTES: usize = 66;
/// A peer stops gossiping parcels onward once its uplink's backlog reaches `RELAY_BACKLOG`, and
/// stops answering requests at `ANSWER_BACKLOG`. A home modem queues about 100 ms.
pub(crate) const RELAY_BACKLOG: Duration = Duration::from_millis(40);
pub(crate) const ANSWER_BACKLOG: Duration = Duration::from_millis(70);
/// A link that asks for unusually much is answered only while the backlog is below this.
pub(crate) const SPARE_BACKLOG: Duration = Duration::from_millis(15);
/// The pacer hands the modem at most this much sending time in advance. That is half of the shortest
/// modem queue that we support.
const BURST: Duration = Duration::from_millis(5);
/// A datagram that has waited this long is dropped if the line is congested. Otherwise it is sent
/// anyway, because the estimated rate may be too low. This is a guess, at under half of the silence
/// that marks a link as dead.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// A datagram's priority. It takes its place in the queue as if it had come this many milliseconds
/// later, so urgent datagrams overtake bulky ones and no class starves. The steps were tried on the
/// scenario `bloat` (journal 85).
#[derive(Clone, Copy, Default)]
pub(crate) enum Class {
    /// The highest priority, for acknowledgements of bandwidth probes, and for a hub's
    /// acknowledgements and reports of the parcels that it admitted. They are small, and their
    /// receivers draw wrong conclusions if they are late.
    Deadline = 0,
    /// Votes and drafts. A round waits for these at every hop, whereas a parcel can arrive by other
    /// paths.
    Vote = 100,
    /// Heartbeats, announcements and requests.
    #[default]
    Control = 200,
    Push = 220,
    /// Parcels and history that were asked for.
    Answer = 250,
}

impl Class {
    pub fn of(frame: &Frame) -> Self {
        match frame {
            Frame::ProbeAck(..) | Frame::Message(Message::Admitted(..)) => Self::Deadline,
            Frame::Ball(0, _) | Frame::Message(Message::Chunk(_)) => Self::Answer,
            Frame::Ball(..) => Self::Push,
            Frame::Message(
                Message::Vote { .. }
                | Message::Sum(_)
                | Message::Certificate(_)
                | Message::Draft(_)
                | Message::Drafted(..),
            ) => Self::Vote,
            _ => Self::Control,
        }
    }
}

/// A datagram's receiver, and where to dial it if there is no connection yet.
pub(crate) type Address = (PeerId, Option<Contact>);

/// A datagram that is being filled with frames, or that waits in the pacer.
#[derive(Default)]
pub(crate) struct Datagram {
    pub bytes: Vec<u8>,
    /// When this datagram joined the pacer's queue. For a datagram that is still in a link's
    /// outbox, it is when that link's previous datagram joined the queue.
    pub queued: Time,
    class: Class,
    /// Where a heartbeat starts in `bytes`. Its timestamps must be advanced by the time that it spends
    /// in the queue.
    pub heartbeat_at: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Pacer {
    pub queue: VecDeque<(Address, Datagram)>,
    /// The bytes in the queue and in the links' outboxes, with their packets' headers.
    pub waiting_bytes: usize,
    /// When the line will have carried all that has been released.
    pub line_free_at: Time,
}

impl Pacer {
    /// Whether the modem can take another datagram. `late` is this peer's usual wait for the
    /// processor: it hands over that much more sending time in advance, so that the line does not
    /// go idle.
    pub fn has_room(&self, now: Time, late: Duration) -> bool {
        self.line_free_at < now + BURST + late
    }

    /// Adds a frame to a datagram. If the frame does not fit, the earlier frames are queued first.
    pub fn append(
        &mut self,
        now: Time,
        to: Address,
        datagram: &mut Datagram,
        frame: &Frame,
        priority: Option<Class>,
    ) {
        let mut start = datagram.bytes.len();
        frame.write(&mut datagram.bytes);
        self.waiting_bytes += datagram.bytes.len() - start;
        if datagram.bytes.len() > MAX_DATAGRAM_BYTES {
            let overflow = datagram.bytes.split_off(std::mem::take(&mut start));
            self.push(now, to, datagram);
            datagram.bytes = overflow;
        }
        // A datagram has the priority of its first frame, unless a later frame is a vote or
        // measures a delay.
        let is_heartbeat = matches!(frame, Frame::Heartbeat(_));
        let class = priority.unwrap_or(Class::of(frame));
        if start == 0 || is_heartbeat || matches!(class, Class::Deadline | Class::Vote) {
            datagram.class = class;
        }
        datagram.heartbeat_at = is_heartbeat.then_some(start).or(datagram.heartbeat_at);
    }

    /// Moves a datagram into the queue, unless it is empty, and leaves an empty one in its place.
    pub fn push(&mut self, now: Time, to: Address, datagram: &mut Datagram) {
        if !datagram.bytes.is_empty() {
            let new = Datagram { queued: now, ..std::mem::take(datagram) };
            let place = |it: &Datagram| it.queued + Duration::from_millis(it.class as u64);
            let index = self.queue.partition_point(|(_, it)| place(it) <= place(&new));
            self.queue.insert(index, (to, new));
            self.waiting_bytes += PACKET_OVERHEAD_BYTES;
            datagram.queued = now;
        }
    }

    /// Takes the next datagram, if it may go now. Heartbeats are never dropped, because they measure loss.
    pub fn pop(
        &mut self,
        now: Time,
        late: Duration,
        congested: bool,
    ) -> Option<(Address, Datagram)> {
        let has_room = self.has_room(now, late);
        loop {
            let (to, next) = self
                .queue
                .pop_front_if(|(_, it)| has_room || now.since(it.queued) > LONGEST_WAIT)?;
            self.waiting_bytes -= next.bytes.len() + PACKET_OVERHEAD_BYTES;
            if has_room || !congested || next.heartbeat_at.is_some() {
                return Some((to, next));
            }
        }
    }

    /// Records that a released datagram will occupy the line for `span`. A datagram that was
    /// released only because it had waited too long is not counted, or the line might never again
    /// seem free for a bandwidth probe.
    pub fn occupy(&mut self, now: Time, late: Duration, span: Duration) {
        if self.has_room(now, late) {
            self.line_free_at = self.line_free_at.max(now) + span;
        }
    }

    /// When the pacer should next be asked for a datagram. That is 2 ms before the line runs dry,
    /// because tokio's timers fire about that late.
    pub fn wake_at(&self) -> Time {
        Time(self.line_free_at.0.saturating_sub(2000))
    }
}
