//! A probe measures the uplink's capacity, with a train of padded packets that are sent at a chosen
//! rate.
//!
//! The receivers say when each packet came. That time, minus the least delay of the packet's link, is
//! when it left the modem, and the bytes that left in a given time are BBR's *delivery rate*. A short
//! modem queue drops the excess packets and a long one delays them, so both give the same rate.

use std::time::Duration;

use crate::net::{LinkId, PACKET_OVERHEAD_BYTES};
use crate::types::{MAX_DATAGRAM_BYTES, Time, quantile};

/// A probe sends its train of packets over this many seconds, or less on a very fast line. That is
/// several times the pacer's burst, yet too short to delay a round. The figure is a guess.
const SPAN_S: f64 = 0.03;
/// The fewest and the most packets in one probe. Both are guesses.
const PACKETS: (usize, usize) = (24, 64);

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
        // The probe's packets are spread over the 16 nearest links, so that no one receiver's
        // downlink limits them.
        links.truncate(16);
        let (bytes, largest) = ((bytes_per_s * SPAN_S) as usize, MAX_DATAGRAM_BYTES);
        let count = bytes.div_ceil(largest).clamp(PACKETS.0, PACKETS.1);
        let packet_bytes = (bytes / count).clamp(2 * PACKET_OVERHEAD_BYTES, largest);
        Self { bytes_per_s, packet_bytes, count, links, packets: Vec::new() }
    }

    pub fn is_sending(&self) -> bool {
        self.packets.len() < self.count
    }

    /// Notes that the next packet is sent now, and returns its link and its number.
    pub fn send(&mut self, now: Time) -> (LinkId, u8) {
        let number = self.packets.len();
        self.packets.push((now, None));
        (self.links[number % self.links.len()].1, number as u8)
    }

    /// Takes an acknowledgement. `queued` works out the packet's queueing delay from the time at which
    /// it was sent.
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
        // Acknowledgements need two round trips at most, plus the queueing delay that the probe
        // itself can cause.
        let patience = 2 * self.links[self.links.len() - 1].0 + Duration::from_millis(100);
        let overdue = self.packets.last().is_some_and(|&(sent, _)| now.since(sent) > patience);
        !self.is_sending() && (overdue || self.packets.iter().all(|(_, delay)| delay.is_some()))
    }

    /// The rate in bytes a second at which the probe's packets got through, or `None` if too few
    /// arrived to tell. A delay of under `noise_s` seconds may be mere jitter.
    pub fn delivery_rate(&self, noise_s: f64) -> Option<f64> {
        let acked = self.packets.iter().filter_map(|&(sent, delay)| Some((sent, delay?)));
        let count = acked.clone().count();
        let queued = quantile(acked.clone().skip(count / 2).map(|(_, delay)| delay), 0.25)?;
        if queued.as_secs_f64() < noise_s && 2 * count > self.count {
            // The probe built no queue, so it did not cause any losses, and the line carries at
            // least the probe's rate. The result is capped at the rate above which even the longest
            // probe would build too short a queue to tell from jitter.
            return Some(self.bytes_per_s.min((PACKETS.1 * MAX_DATAGRAM_BYTES) as f64 / noise_s));
        }
        // A delay that all the probe's packets share comes from a queue that was there before the
        // probe, so it is left out, apart from 5 ms that may be jitter.
        let start = self.packets[0].0
            + acked.clone().map(|(_, delay)| delay).min()?.saturating_sub(Duration::from_millis(5));
        let rates = acked.clone().enumerate().map(|(ahead, (sent, delay))| {
            (ahead * self.packet_bytes) as f64 / (sent + delay).since(start).as_secs_f64().max(1e-4)
        });
        // Each packet gives an estimate of the rate. The upper quartile is used because jitter only
        // ever lowers an estimate, while a few lying receivers could raise theirs.
        quantile(rates.skip(count / 2), 0.75).filter(|_| count >= PACKETS.0 / 4)
    }
}
