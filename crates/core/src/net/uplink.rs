//! Congestion control: one rate for all of a peer's links, since they share one modem.
//!
//! A peer seldom fills its line, yet must know the rate before a burst needs it. Video calls have
//! the same problem, and this follows WebRTC's answer, Google Congestion Control (Carlucci et al.,
//! 2016): [probes](crate::net::probe) raise the rate, and a growing delay or loss cuts it to less
//! than was getting through. The [pacer](crate::net::pacer) enforces it, and gossip takes on only
//! the roles that it affords. `journal/85-congestion-control.md` has the rival and the runs.

use std::time::Duration;

use crate::net::link::{Echo, LinkId};
use crate::net::probe::Probe;
use crate::types::Time;
use crate::types::stats::quantile;

/// The rate until it is measured, which is the slowest line that we serve: 1 Mbit/s. Rounds
/// shorter than 100 ms need a line that much faster for their votes and heartbeats alone.
const FIRST_BYTES_PER_S: f64 = 125e3;
/// The same for a peer with no neighbour to measure against. A guess: 20 Mbit/s.
const ALONE_BYTES_PER_S: f64 = 2.5e6;
/// Half of the slowest line, and a gigabit.
const BYTES_PER_S: (f64, f64) = (60e3, 125e6);
/// A probe tries the first multiple of the rate (BBR's), and up to the second (WebRTC's) while
/// probes get through whole.
const GAIN: (f64, f64) = (1.25, 3.0);
/// The rate is this share of what a probe found. Beside a flow of half the line C, probes settle at
/// `rate = HEADROOM * C * 1.25 rate / (1.25 rate + C / 2)`, which this makes C / 2.
const HEADROOM: f64 = 0.9;
/// The pause between probes grows fourfold from the first to the second while they agree. Guesses.
const PROBE_PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(64));
/// Delays are reviewed this often, given enough for a quartile. It is about the longest round trip.
const REVIEW: Duration = Duration::from_millis(250);
const ECHOES: (usize, usize) = (8, 1024);
/// A queue this long is congestion. It is LEDBAT's first target, and five times the usual jitter.
const LONG_QUEUE_S: f64 = 0.025;
/// A short queue overflows before that. This much loss is congestion if there is any queue at all.
const OVERFLOW_LOSS: f64 = 0.05;
const SHORT_QUEUE_S: f64 = 0.004;

pub(crate) struct Uplink {
    bytes_per_s: f64,
    pub probe: Option<Probe>,
    next_probe: Time,
    pause: Duration,
    gain: f64,
    /// What the last probe found. It takes two to lower the rate, as one can be unlucky.
    found: f64,
    /// Since when these bytes have been sent, and these echoes heard.
    reviewed: Time,
    pub sent_bytes: usize,
    echoes: Vec<Echo>,
    /// The queue that the last cut left. It may be another's, so only more than this counts.
    /// It is unknown for one review after a cut, whose heartbeats left before the cut could show.
    standing_queue_s: Option<f64>,
    /// Whether what comes in has lately been waiting on nearly every link.
    downlink_queues: bool,
    /// The share of our neighbours' heartbeats that are lost, which our modem has no part in.
    path_loss: f64,
    /// A delay below this may be mere jitter, going by the way back.
    noise_s: f64,
}

impl Uplink {
    pub fn new(now: Time, round: Duration) -> Self {
        Self {
            bytes_per_s: FIRST_BYTES_PER_S * (0.1 / round.as_secs_f64()).max(1.0),
            probe: None,
            next_probe: now,
            pause: PROBE_PAUSE.0,
            gain: GAIN.1,
            found: 0.0,
            reviewed: now,
            sent_bytes: 0,
            echoes: Vec::new(),
            standing_queue_s: Some(0.0),
            downlink_queues: false,
            path_loss: 0.0,
            noise_s: 0.0,
        }
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.bytes_per_s
    }

    pub fn downlink_queues(&self) -> bool {
        self.downlink_queues
    }

    pub fn time_to_send(&self, bytes: usize) -> Duration {
        Duration::from_micros((bytes as f64 * 1e6 / self.bytes_per_s) as u64)
    }

    /// Takes what a neighbour's heartbeat showed.
    pub fn note_echo(&mut self, echo: Echo) {
        if self.echoes.len() < ECHOES.1 {
            self.echoes.push(echo);
        }
    }

    /// This peer has no neighbours.
    pub fn be_alone(&mut self) {
        self.bytes_per_s = ALONE_BYTES_PER_S.max(self.found);
    }

    /// Measures again soon, because the rate or the timer may be wrong.
    pub fn doubt(&mut self, now: Time) {
        (self.next_probe, self.pause) = (self.next_probe.min(now + PROBE_PAUSE.0), PROBE_PAUSE.0);
    }

    /// Takes the result of a probe after `patience` at most, and starts one on `links` when due.
    pub fn review_probe(
        &mut self,
        now: Time,
        links: Vec<LinkId>,
        patience: Duration,
        (busy, cpu_lags): (bool, bool),
    ) {
        if let Some(probe) = self.probe.take_if(|probe| probe.is_over(now, patience)) {
            let rate = probe.delivery_rate(SHORT_QUEUE_S.max(self.noise_s));
            let before = self.bytes_per_s;
            let found = rate.map_or(before, |rate| HEADROOM * rate.min(probe.bytes_per_s));
            let found = found.clamp(if cpu_lags { before } else { BYTES_PER_S.0 }, BYTES_PER_S.1);
            let whole = found >= before * self.gain.sqrt();
            self.set_rate(found.max(before.min(self.found)));
            self.found = found;
            self.gain = if whole { self.gain.powi(2).min(GAIN.1) } else { GAIN.0 };
            let agrees = rate.is_some() && !whole && found.max(before) < GAIN.0 * found.min(before);
            self.pause = if agrees { (4 * self.pause).min(PROBE_PAUSE.1) } else { PROBE_PAUSE.0 };
            self.next_probe = if whole { now } else { now + self.pause };
        }
        // An idle peer stops once two probes agree, and measures again as soon as it wakes.
        let due = now >= self.next_probe && ((busy && !cpu_lags) || self.pause == PROBE_PAUSE.0);
        if self.probe.is_none() && due && !links.is_empty() {
            self.probe = Some(Probe::new(self.gain * self.bytes_per_s, links));
        }
    }

    /// Cuts the rate if the modem's queue is filling. This peer sends up to `cpu_lag` late.
    pub fn review_delays(&mut self, now: Time, cpu_lag: Duration) {
        let span = now.since(self.reviewed);
        if span < REVIEW || self.echoes.len() < ECHOES.0 {
            return;
        }
        self.reviewed = now;
        let sent = std::mem::take(&mut self.sent_bytes) as f64 / span.as_secs_f64();
        let echoes = std::mem::take(&mut self.echoes);
        // Our own modem delays every link alike, so the lower quartile leaves out all other causes.
        let [(queue_s, loss), (back_s, back_loss)] = [0, 1].map(|way| {
            let ways = echoes.iter().map(|echo| echo[way]);
            let (lost, all) = ways.clone().fold((0.0, 0.0), |(lost, all), way| {
                (lost + f64::from(way.lost), all + f64::from(way.sent))
            });
            let delay = quantile(ways.map(|way| way.delay), 0.25).unwrap_or_default();
            (delay.as_secs_f64(), (lost / f64::max(all, 1.0)).min(0.5))
        });
        self.downlink_queues = back_s > LONG_QUEUE_S;
        self.path_loss += (back_loss.min(loss) - self.path_loss) / 8.0;
        self.noise_s += (2.0 * back_s.min(queue_s) - self.noise_s) / 8.0;
        let queue_s = (queue_s - cpu_lag.as_secs_f64()).max(0.0);
        let standing_s =
            self.standing_queue_s.replace(queue_s.min(self.standing_queue_s.unwrap_or(queue_s)));
        let Some(standing_s) = standing_s else { return };
        let growing = queue_s > standing_s + LONG_QUEUE_S + self.noise_s;
        let overflowing =
            queue_s > SHORT_QUEUE_S.max(self.noise_s) && loss > self.path_loss + OVERFLOW_LOSS;
        if (growing || overflowing) && sent > BYTES_PER_S.0 {
            // Half, as in TCP, so that the queue drains. Probes then find the rest again.
            self.set_rate((sent.min(self.bytes_per_s) / 2.0).max(self.bytes_per_s / 4.0));
            (self.probe, self.gain, self.standing_queue_s) = (None, GAIN.0, None);
            (self.next_probe, self.pause) = (now + PROBE_PAUSE.0, PROBE_PAUSE.0);
        }
    }

    fn set_rate(&mut self, bytes_per_s: f64) {
        self.bytes_per_s = bytes_per_s.clamp(BYTES_PER_S.0, BYTES_PER_S.1);
    }
}

/// A rate in one byte: eight steps for each doubling.
pub(crate) fn pack_rate(bytes_per_s: f64) -> u8 {
    (bytes_per_s.log2() * 8.0).round() as u8
}

pub(crate) fn unpack_rate(packed: u8) -> f64 {
    (f64::from(packed) / 8.0).exp2().min(BYTES_PER_S.1)
}
