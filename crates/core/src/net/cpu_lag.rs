//! Measures how long a peer waits for the processor on an overloaded machine.
//!
//! Such a peer is slow in ways that round trips do not show. If it went on as usual, its rounds would
//! be contested and its events stamped again, which costs still more processor time. So it signs
//! parcels and sends heartbeats less often, distrusts its own measurements, and admits fewer events if
//! the world falls behind all the same. None of this happens on a machine with time to spare. The
//! constants are from the trials in journal 47.

use std::time::Duration;

use crate::params::WINDOW;

/// Even on an idle machine a tick may be this late, because timers are coarse and the driver rests
/// between batches.
const PUNCTUAL: Duration = Duration::from_millis(10);
/// The time constant of the moving average of the wait for the processor. [`CpuLag::pressure`] is
/// averaged over twice as long.
const MEMORY: Duration = Duration::from_secs(1);
/// While this peer is short of processor time, [`CpuLag::pressure`] rises from 0, with this many
/// rounds unsealed, to 1, with the whole window unsealed.
const EASY_ROUNDS: u64 = 20;

/// A peer whose ticks are this late on average is *starved*.
const STARVED: Duration = Duration::from_millis(20);
/// A peer still counts as starved for this long after its ticks are on time again. Otherwise it
/// would resume relaying as soon as stopping had relieved it, and starve again.
const STARVED_MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct CpuLag {
    wait: Duration,
    /// How full the window has been of unsealed rounds while this peer was short of processor time,
    /// from 0 to 1. The higher it is, the fewer events the peer admits.
    pub pressure: f64,
    /// For how much longer this peer counts as starved.
    starved_for: Duration,
}

impl CpuLag {
    /// Records one tick: how `late` it ran, how far `apart` it was from the previous tick, and how
    /// many rounds had ended but were still `unsealed`.
    pub fn note(&mut self, late: Duration, apart: Duration, unsealed: u64) {
        // Lateness is capped at four usual waits plus 100 ms, so that a single pause does not look
        // like lasting overload.
        let late = late.saturating_sub(PUNCTUAL).min(4 * self.wait + Duration::from_millis(100));
        self.starved_for = if self.wait >= STARVED {
            STARVED_MEMORY
        } else {
            self.starved_for.saturating_sub(apart)
        };
        let weight = apart.div_duration_f64(MEMORY).min(0.25);
        let wait_us = self.wait.as_micros() as f64 * (1.0 - weight);
        self.wait = Duration::from_micros(wait_us as u64) + late.mul_f64(weight);
        let behind = if self.is_felt() { unsealed.saturating_sub(EASY_ROUNDS) } else { 0 };
        let aim = (behind as f64 / (WINDOW - EASY_ROUNDS) as f64).min(1.0);
        self.pressure += (aim - self.pressure) * weight / 2.0;
        if aim == 0.0 && self.pressure < 0.01 {
            self.pressure = 0.0;
        }
    }

    /// Whether the peer waits for the processor long enough to matter. The network's jitter hides
    /// shorter waits.
    pub fn is_felt(&self) -> bool {
        self.wait >= Duration::from_millis(5)
    }

    /// Whether the peer has lately waited so long for the processor that others should not depend on it.
    pub fn is_starved(&self) -> bool {
        !self.starved_for.is_zero()
    }

    /// The expected total delay of waiting for the processor `count` times. It is zero if the usual
    /// wait is negligible.
    pub fn turns(&self, count: u32) -> Duration {
        if self.is_felt() { self.wait * count } else { Duration::ZERO }
    }
}
