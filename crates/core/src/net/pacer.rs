//! Holds datagrams back, so that they reach the modem no faster than the line carries them.
//!
//! A modem's queue may hold 10 ms or a second, and a peer cannot ask which. So a burst waits here,
//! and the modem only ever gets the next few milliseconds of it.

use std::collections::VecDeque;
use std::time::Duration;

pub(crate) use crate::params::PACKET_OVERHEAD_BYTES;
use crate::types::{Contact, PeerId, Time};
use crate::wire::{Frame, Message};

/// Backlogs of the uplink at which a peer stops pushing, and stops answering requests. A home
/// modem queues about 100 ms.
pub(crate) const RELAY_BACKLOG: Duration = Duration::from_millis(40);
pub(crate) const ANSWER_BACKLOG: Duration = Duration::from_millis(70);
/// Bulk can keep the backlog at the one before, so errands are answered up to twice that.
pub(crate) const ERRAND_BACKLOG: Duration = Duration::from_millis(140);
/// A link that asks for unusually much is answered only up to this one.
pub(crate) const SPARE_BACKLOG: Duration = Duration::from_millis(15);
/// The most that the modem is given ahead of the line: half of the shortest queue that we serve.
const BURST: Duration = Duration::from_millis(5);
/// The pacer is woken this long before the line runs dry, which is how late tokio's timers fire.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// A datagram that has waited this long is dropped if the line is congested. Otherwise it goes, as
/// the rate may be too low. A guess, at under half of the silence that marks a link dead.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// A datagram takes its place in the queue as if it had come this many milliseconds later. So the urgent pass
/// the bulky, yet nothing starves. The steps were tried on `bloat` (journal 85).
#[derive(Clone, Copy, Default)]
pub(crate) enum Class {
    /// Small frames that overtake any queue, since their lateness is taken for a failure: of a line, a hub or a parcel.
    Timed = 0,
    /// A round waits for these at every hop, where gossip has other ways round.
    Vote = 100,
    /// A hub's copies for the feeders. If one is late its round is, but a late report splits the vote.
    Feed = 130,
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
            Frame::ProbeAck(..) | Frame::Message(Message::Ping(_) | Message::Pong(_)) => {
                Self::Timed
            }
            Frame::Ball(0, _) | Frame::Message(Message::Chunk(_)) => Self::Answer,
            Frame::Ball(..) | Frame::Batch(_) => Self::Push,
            Frame::Message(
                Message::Vote { .. }
                | Message::Sum { .. }
                | Message::Certificate(_)
                | Message::Admitted(..)
                | Message::Hold(_)
                | Message::Dissent(_)
                | Message::CheckSums
                | Message::Split(..)
                | Message::Redraft(..)
                | Message::Surge(_)
                | Message::Draft(_),
            ) => Self::Vote,
            _ => Self::Control,
        }
    }
}

pub(crate) struct Datagram {
    pub to: PeerId,
    pub route: Option<Contact>,
    pub bytes: Vec<u8>,
    pub queued: Time,
    pub class: Class,
    /// Where a heartbeat starts in `bytes`. Its timers must be moved on by the time spent here.
    pub heartbeat_at: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Pacer {
    pub queue: VecDeque<Datagram>,
    /// The bytes in the queue and in the links' outboxes, with their packets' headers.
    pub waiting_bytes: usize,
    /// When the line will have carried all that has been released.
    pub line_free_at: Time,
}

impl Pacer {
    /// Whether the modem can take more. A peer that gets its turns `late` gives it more at a time.
    pub fn has_room(&self, now: Time, late: Duration) -> bool {
        self.line_free_at < now + BURST + late
    }

    pub fn push(&mut self, datagram: Datagram) {
        let place = |it: &Datagram| it.queued + Duration::from_millis(it.class as u64);
        self.queue.insert(self.queue.partition_point(|it| place(it) <= place(&datagram)), datagram);
    }

    /// The next datagram, if it may go now. Heartbeats are never dropped, as they measure loss.
    pub fn pop(&mut self, now: Time, late: Duration, congested: bool) -> Option<Datagram> {
        let has_room = self.has_room(now, late);
        loop {
            let next =
                self.queue.pop_front_if(|it| has_room || now.since(it.queued) > LONGEST_WAIT)?;
            self.waiting_bytes -= next.bytes.len() + PACKET_OVERHEAD_BYTES;
            if has_room || !congested || next.heartbeat_at.is_some() {
                return Some(next);
            }
        }
    }

    /// Notes that something was released that takes the line this long. What was overdue does not
    /// count, or the line would never again have room for a probe.
    pub fn occupy(&mut self, now: Time, late: Duration, span: Duration) {
        if self.has_room(now, late) {
            self.line_free_at = self.line_free_at.max(now) + span;
        }
    }

    /// When to release more.
    pub fn wake_at(&self) -> Time {
        Time(self.line_free_at.0.saturating_sub(TIMER_SLACK.as_micros() as u64))
    }
}
