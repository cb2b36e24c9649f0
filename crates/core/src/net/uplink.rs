//! How much a peer can send, and how much of that it has used.
//!
//! Nothing waits here. The uplink keeps a model of the queue in the player's modem, and each kind
//! of traffic stops when that queue is longer than it deserves: catch-up first, then pushes,
//! then answers. Heartbeats and announcements always go.
//!
//! The rate is measured before it is needed. Now and then the peer sends a burst of padding with
//! its heartbeats right behind, and sees how much later they arrive. Between such probes it only
//! lowers the rate, when the way out is slower than the way back on nearly every link. A queue at
//! its own modem does that; a busy processor or a longer route slows both ways alike.

use std::time::Duration;

use crate::types::Time;
use crate::types::stats::quantile;

/// IP, UDP and QUIC headers, the tag, and a share of the acknowledgements.
pub(crate) const PACKET_OVERHEAD_BYTES: usize = 66;
/// What a peer assumes until it has measured: 1 Mbit/s.
const FIRST_BYTES_PER_S: f64 = 125e3;
/// What the only voter assumes, having no jurors to measure against: 20 Mbit/s. Newcomers depend on
/// it alone, and no vote can suffer if it is wrong.
const ALONE_BYTES_PER_S: f64 = 2.5e6;
const LEAST_BYTES_PER_S: f64 = 60e3;
const MOST_BYTES_PER_S: f64 = 125e6;
/// A home modem drops what would wait longer.
const MODEM_QUEUE: Duration = Duration::from_millis(100);
/// Long enough for a change of rate to show in the delays.
const REVIEW: Duration = Duration::from_millis(250);
/// Well above everyday jitter, and well below a modem's queue.
const QUEUEING_S: f64 = 0.025;
/// The first probe fits the queue of the slowest uplink, and the largest shows on a fast one.
const PROBE_BYTES: (usize, usize) = (7_000, 63_000);
/// How long a probe should occupy the uplink, and the error to allow for in measuring that.
const PROBE_SPAN_S: f64 = 0.04;
const PROBE_ERROR_S: f64 = 0.005;
/// The pause between probes doubles from the first to the second.
const PROBE_PAUSE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(64));
/// A probe's number takes half a byte of a heartbeat, where zero means none.
const MAX_PROBE_NUMBER: u8 = 15;
/// A review waits for enough echoes to have a quartile, and keeps a bounded number.
const LEAST_ECHOES: usize = 8;
const MAX_ECHOES: usize = 1024;

/// What one of a juror's heartbeats showed.
#[derive(Clone, Copy)]
pub(crate) struct Echo {
    /// The delays out and back, above their least.
    pub out: Duration,
    pub back: Duration,
    /// How many more of our heartbeats went missing.
    pub missed: u8,
    /// The probe that it answers, or 0.
    pub probe: u8,
}

/// How much slower the way out was, in seconds, on at least three links in four.
fn queueing(echoes: &[Echo]) -> f64 {
    let asymmetry = echoes.iter().map(|echo| echo.out.as_secs_f64() - echo.back.as_secs_f64());
    quantile(asymmetry, 0.25).unwrap_or(0.0).max(0.0)
}

pub(crate) struct Uplink {
    bytes_per_s: f64,
    /// The rate that two probes last agreed on.
    probed_bytes_per_s: f64,
    /// When the modelled queue will be empty.
    free_at: Time,
    downlink_queues: bool,
    window: Window,
    probe: Probe,
    probe_number: u8,
}

/// What happened since the last review.
#[derive(Default)]
struct Window {
    start: Time,
    bytes: usize,
    heartbeats: u32,
    echoes: Vec<Echo>,
}

struct Probe {
    bytes: usize,
    /// When the next is sent or, if one is out, when its answers are counted.
    due: Time,
    pause: Duration,
    /// While one is out: how many heartbeats went behind it, and their echoes.
    answers: Option<(usize, Vec<Echo>)>,
    /// What the last one found. It takes two to lower the rate.
    found: f64,
}

impl Uplink {
    pub fn new(now: Time) -> Self {
        let (bytes, pause) = (PROBE_BYTES.0, PROBE_PAUSE.0);
        Self {
            bytes_per_s: FIRST_BYTES_PER_S,
            probed_bytes_per_s: 0.0,
            free_at: now,
            probe_number: 0,
            downlink_queues: false,
            window: Window { start: now, ..Window::default() },
            probe: Probe { bytes, due: now, pause, answers: None, found: 0.0 },
        }
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.bytes_per_s
    }

    /// Whether what comes in has lately been waiting on nearly every link.
    pub fn downlink_queues(&self) -> bool {
        self.downlink_queues
    }

    /// How long something sent now would wait.
    pub fn backlog(&self, now: Time) -> Duration {
        self.free_at.since(now)
    }

    pub fn time_to_send(&self, bytes: usize) -> Duration {
        Duration::from_micros((bytes as f64 * 1e6 / self.bytes_per_s) as u64)
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.free_at = (self.free_at.max(now) + self.time_to_send(bytes)).min(now + MODEM_QUEUE);
        self.window.bytes += bytes;
    }

    pub fn note_heartbeat(&mut self) {
        self.window.heartbeats += 1;
    }

    /// Takes a juror's echo.
    pub fn note_echo(&mut self, echo: Echo) {
        let echoes = match &mut self.probe.answers {
            _ if echo.probe == 0 => &mut self.window.echoes,
            Some((_, answers)) if echo.probe == self.probe_number => answers,
            _ => return,
        };
        if echoes.len() < MAX_ECHOES {
            echoes.push(echo);
        }
    }

    /// This peer is the only voter.
    pub fn be_alone(&mut self) {
        self.bytes_per_s = ALONE_BYTES_PER_S.max(self.probed_bytes_per_s);
    }

    /// Adjusts the rate. Call this about once a round.
    pub fn review(&mut self, now: Time) {
        self.review_probe(now);
        let span = now.since(self.window.start);
        if span < REVIEW || self.window.echoes.len() < LEAST_ECHOES {
            return;
        }
        let fresh = Window { start: now, ..Window::default() };
        let Window { bytes, heartbeats, echoes, .. } = std::mem::replace(&mut self.window, fresh);
        let sent = bytes as f64 / span.as_secs_f64();
        let missed: u32 = echoes.iter().map(|echo| u32::from(echo.missed.min(4))).sum();
        let loss = (f64::from(missed) / f64::from(heartbeats.max(1))).min(0.6);
        // When every modem overflows the way back is slow too, and only the losses tell.
        let slow = |way: fn(&Echo) -> Duration| {
            quantile(echoes.iter().map(way), 0.25)
                .is_some_and(|delay| delay.as_secs_f64() > QUEUEING_S)
        };
        self.downlink_queues = slow(|echo| echo.back);
        let overflowing = queueing(&echoes) > QUEUEING_S || (slow(|echo| echo.out) && loss > 0.2);
        // A peer that sends next to nothing is not the cause of its delays.
        if overflowing && sent > LEAST_BYTES_PER_S {
            let carried = sent.min(self.bytes_per_s) * (1.0 - loss);
            self.bytes_per_s = (0.9 * carried).max(self.bytes_per_s / 4.0).max(LEAST_BYTES_PER_S);
            let (bytes, pause) = (probe_bytes(self.bytes_per_s), PROBE_PAUSE.0);
            self.probe = Probe { bytes, due: now + pause / 4, pause, answers: None, found: 0.0 };
        }
    }

    /// Whether two probes have ever agreed.
    pub fn is_probed(&self) -> bool {
        self.probed_bytes_per_s > 0.0
    }

    /// Takes back any lowering since the last probes, because the timer was wrong or read late.
    pub fn forget_delays(&mut self, now: Time) {
        self.bytes_per_s = self.bytes_per_s.max(self.probed_bytes_per_s);
        self.window = Window { start: now, ..Window::default() };
        (self.probe.answers, self.probe.due) = (None, now + PROBE_PAUSE.0 / 2);
    }

    /// An idle world repeats no probe once two have agreed. `wait` keeps peers from all probing
    /// together when it wakes.
    pub fn rest(&mut self, now: Time, wait: f64) {
        if self.probe.pause > PROBE_PAUSE.0 && self.probe.answers.is_none() {
            self.probe.due = now + PROBE_PAUSE.0.mul_f64(1.0 + 2.0 * wait);
        }
    }

    pub fn probe_is_due(&self, now: Time) -> bool {
        now >= self.probe.due && self.probe.answers.is_none()
    }

    /// Numbers a probe, and says how much padding to send ahead of this many heartbeats.
    pub fn start_probe(&mut self, now: Time, heartbeats: usize) -> (u8, usize) {
        self.probe_number = self.probe_number % MAX_PROBE_NUMBER + 1;
        (self.probe.answers, self.probe.due) =
            (Some((heartbeats, Vec::new())), now + PROBE_PAUSE.0 / 5);
        (self.probe_number, self.probe.bytes)
    }

    fn review_probe(&mut self, now: Time) {
        let probe = &mut self.probe;
        let over = |(heartbeats, echoes): &mut (usize, Vec<_>)| {
            now >= probe.due || 4 * echoes.len() >= 3 * *heartbeats
        };
        let Some((heartbeats, echoes)) = probe.answers.take_if(over) else { return };
        if 3 * echoes.len() < heartbeats {
            // It overflowed the queue, or else the links are gone and the next probe will tell.
            let most = (probe.bytes as f64 / PROBE_SPAN_S).max(self.bytes_per_s / 4.0);
            self.bytes_per_s = self.bytes_per_s.min(most);
            probe.bytes = (probe.bytes / 2).max(PROBE_BYTES.0);
            probe.due = now + PROBE_PAUSE.0 / 4;
            return;
        }
        let span = queueing(&echoes) + PROBE_ERROR_S;
        let found = (probe.bytes as f64 / span).max(LEAST_BYTES_PER_S);
        let least = probe.bytes as f64 / (PROBE_SPAN_S / 2.0);
        let conclusive = span >= PROBE_SPAN_S / 2.0 || probe.bytes == PROBE_BYTES.1;
        (probe.bytes, probe.due) = (probe_bytes(found).min(3 * probe.bytes), now);
        let before = std::mem::replace(&mut probe.found, found);
        // A probe too small to show only says that the rate is no lower.
        self.bytes_per_s =
            if conclusive { found.max(before) } else { self.bytes_per_s.max(found.min(least)) };
        if conclusive && (0.5..2.0).contains(&(found / before)) {
            self.probed_bytes_per_s = self.bytes_per_s;
            (probe.due, probe.pause) = (now + probe.pause, (2 * probe.pause).min(PROBE_PAUSE.1));
        }
    }
}

fn probe_bytes(bytes_per_s: f64) -> usize {
    ((bytes_per_s * PROBE_SPAN_S) as usize).clamp(PROBE_BYTES.0, PROBE_BYTES.1)
}

/// A rate in one byte: eight steps for each doubling.
pub(crate) fn pack_rate(bytes_per_s: f64) -> u8 {
    (bytes_per_s.log2() * 8.0).round() as u8
}

pub(crate) fn unpack_rate(packed: u8) -> f64 {
    (f64::from(packed) / 8.0).exp2().min(MOST_BYTES_PER_S)
}
