//! Measures what the uplink carries, with a train of padded packets at a chosen rate.
//!
//! Receivers say when each packet came. Less the least delay of its link, that is when it left the
//! modem, and bytes over time is the *delivery rate* of BBR. Packets that overflowed a short queue
//! are not counted, and those that waited in a long one took longer, so either gives the same rate.

use std::time::Duration;

use crate::net::link::LinkId;
use crate::net::pacer::PACKET_OVERHEAD_BYTES;
use crate::types::stats::quantile;
use crate::types::{MAX_DATAGRAM_BYTES, Time};

/// A train lasts this long, or less on a line so fast that it takes the most packets. It is several
/// times the pacer's burst, and no delay that a round would notice. Both are guesses.
const SPAN_S: f64 = 0.03;
const PACKETS: (usize, usize) = (24, 64);
/// It goes to this many links, the nearest, so that no one downlink limits it. A guess.
const LINKS: usize = 16;
/// Acknowledgements have two round trips to come, and the time of the queue that a train can make.
const QUEUE_MADE: Duration = Duration::from_millis(100);

pub(crate) struct Probe {
    pub bytes_per_s: f64,
    /// The size of each packet on the wire.
    pub packet_bytes: usize,
    count: usize,
    /// The links that the packets go to in turn, with their round trips.
    links: Vec<(Duration, LinkId)>,
    /// When each packet was sent and, once it is acknowledged, how long it queued.
    packets: Vec<(Time, Option<Duration>)>,
}

impl Probe {
    pub fn new(bytes_per_s: f64, mut links: Vec<(Duration, LinkId)>) -> Self {
        links.sort_unstable();
        links.truncate(LINKS);
        let (bytes, largest) = ((bytes_per_s * SPAN_S) as usize, MAX_DATAGRAM_BYTES);
        let count = bytes.div_ceil(largest).clamp(PACKETS.0, PACKETS.1);
        let packet_bytes = (bytes / count).clamp(2 * PACKET_OVERHEAD_BYTES, largest);
        Self { bytes_per_s, packet_bytes, count, links, packets: Vec::new() }
    }

    pub fn is_sending(&self) -> bool {
        self.packets.len() < self.count
    }

    /// The link and number of the next packet, which is sent now.
    pub fn send(&mut self, now: Time) -> (LinkId, u8) {
        let number = self.packets.len();
        self.packets.push((now, None));
        (self.links[number % self.links.len()].1, number as u8)
    }

    /// Takes an acknowledgement. `queued` gives the packet's delay from the time that it was sent.
    pub fn on_ack(&mut self, from: LinkId, number: u8, queued: impl Fn(Time) -> Option<Duration>) {
        let number = usize::from(number);
        if self.links[number % self.links.len()].1 == from
            && let Some((sent, delay @ None)) = self.packets.get_mut(number)
        {
            *delay = queued(*sent);
        }
    }

    /// Whether all packets are acknowledged, or the rest are lost.
    pub fn is_over(&self, now: Time) -> bool {
        let patience = 2 * self.links[self.links.len() - 1].0 + QUEUE_MADE;
        let overdue = self.packets.last().is_some_and(|&(sent, _)| now.since(sent) > patience);
        !self.is_sending() && (overdue || self.packets.iter().all(|(_, delay)| delay.is_some()))
    }

    /// The rate at which the train got through, unless too little of it did to tell. A delay
    /// under `noise_s` may be mere jitter.
    pub fn delivery_rate(&self, noise_s: f64) -> Option<f64> {
        let acked = self.packets.iter().filter_map(|&(sent, delay)| Some((sent, delay?)));
        let count = acked.clone().count();
        let queued = quantile(acked.clone().skip(count / 2).map(|(_, delay)| delay), 0.25)?;
        if queued.as_secs_f64() < noise_s && 2 * count > self.count {
            // It built no queue, so its losses were not its doing. But on a line that is fast
            // enough, even the longest train hides in the noise.
            return Some(self.bytes_per_s.min((PACKETS.1 * MAX_DATAGRAM_BYTES) as f64 / noise_s));
        }
        // A queue that stood before the train began is not its doing. Five milliseconds of the least
        // delay may be jitter.
        let start = self.packets[0].0
            + acked.clone().map(|(_, delay)| delay).min()?.saturating_sub(Duration::from_millis(5));
        let rates = acked.clone().enumerate().map(|(ahead, (sent, delay))| {
            (ahead * self.packet_bytes) as f64 / (sent + delay).since(start).as_secs_f64().max(1e-4)
        });
        // Jitter only ever lowers a packet's figure, and a few liars could raise theirs.
        quantile(rates.skip(count / 2), 0.75).filter(|_| count >= PACKETS.0 / 4)
    }
}
