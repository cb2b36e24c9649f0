//! The rest of a household's traffic, which waits in the same uplink queue as the peer's.

use rand::Rng;
use serde::{Deserialize, Serialize};

use super::{Line, Queue};

const PACKET_BYTES: usize = 1200;
/// The round trip from the home to the server of an upload, when the queue is empty.
const SERVER_TRIP_US: u64 = 40_000;
/// RFC 6928.
const FIRST_WINDOW_PACKETS: f64 = 10.0;

/// Something else that uses an uplink.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OtherTraffic {
    /// A video call, which sends at this share of the uplink's rate whatever becomes of it.
    Call(f64),
    /// A large file over TCP Reno, which speeds up until the queue overflows and then halves.
    Upload,
}

/// How other traffic fared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherTally {
    /// The packets that it sent.
    pub offered: u64,
    /// Those that found room in the queue.
    pub carried: u64,
    /// How long they waited there, in all.
    pub waited_us: u64,
}

/// One sender of other traffic. It is played forward whenever the queue is next looked at.
#[derive(Clone, Debug)]
pub(super) struct Flow {
    pub kind: OtherTraffic,
    next_ns: u64,
    window_packets: f64,
    slow_start: bool,
    /// When the sender learns of a drop. Further drops before then are the same congestion.
    halves_at_us: Option<u64>,
}

impl OtherTally {
    /// The bytes that were carried.
    pub fn bytes(&self) -> u64 {
        self.carried * PACKET_BYTES as u64
    }

    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        Self {
            offered: self.offered + other.offered,
            carried: self.carried + other.carried,
            waited_us: self.waited_us + other.waited_us,
        }
    }
}

impl Flow {
    pub fn new(now_us: u64, kind: OtherTraffic) -> Self {
        let (next_ns, window_packets) = (now_us * 1000, FIRST_WINDOW_PACKETS);
        Self { kind, next_ns, window_packets, slow_start: true, halves_at_us: None }
    }

    /// Sends all that is due before `until_us`.
    pub fn play(
        &mut self,
        until_us: u64,
        line: &Line,
        queue: &mut Queue,
        tally: &mut OtherTally,
        rng: &mut impl Rng,
    ) {
        let Some(bits_per_s) = line.up_bits_per_s else { return };
        while self.next_ns < until_us * 1000 {
            let now_us = self.next_ns / 1000;
            let wait_us = queue.wait_us(now_us);
            let passed = queue.pass(now_us, PACKET_BYTES, line.up_bits_per_s, line.queue_us);
            tally.offered += 1;
            if passed.is_some() {
                tally.carried += 1;
                tally.waited_us += wait_us;
            }
            let gap_ns = match self.kind {
                OtherTraffic::Call(share) => {
                    PACKET_BYTES as f64 * 8e9 / (share * bits_per_s as f64)
                }
                OtherTraffic::Upload => self.reno_gap_ns(now_us, wait_us, passed.is_some()),
            };
            // Evenly spaced packets would fall into step with a full queue, and always or never fit.
            self.next_ns += 1 + (gap_ns * rng.random_range(0.5..1.5)) as u64;
        }
    }

    /// Follows one packet's fate, and spreads the window over the round trip.
    fn reno_gap_ns(&mut self, now_us: u64, wait_us: u64, passed: bool) -> f64 {
        let trip_us = SERVER_TRIP_US + wait_us;
        if self.halves_at_us.take_if(|at_us| *at_us <= now_us).is_some() {
            (self.window_packets, self.slow_start) = ((self.window_packets / 2.0).max(2.0), false);
        } else if !passed {
            self.halves_at_us.get_or_insert(now_us + trip_us);
        } else if self.halves_at_us.is_none() {
            self.window_packets += if self.slow_start { 1.0 } else { 1.0 / self.window_packets };
        }
        trip_us as f64 * 1e3 / self.window_packets
    }
}
