//! How long a peer is kept waiting for the processor, and what it gives up then.
//!
//! A peer that gets its turns late is slow in ways that round trips do not show. Were it to go on
//! as usual, its rounds would be contested and its events stamped again, which costs more time
//! still. So it signs and heartbeats less often, distrusts its own measurements, and admits fewer
//! events if the world falls behind all the same. None of this happens on a machine with time to
//! spare. The constants are from the trials in `journal/47-starvation.md`.

use std::time::Duration;

use crate::params::WINDOW;
use crate::types::Round;

/// An idle machine's timers and a driver's rests make a tick up to this late.
const PUNCTUAL: Duration = Duration::from_millis(10);
/// The wait is an average over about this long, and the pressure over twice that.
const MEMORY: Duration = Duration::from_secs(1);
/// A tick counts as no later than this beyond four usual waits, so that one pause is no famine.
const SURPRISE: Duration = Duration::from_millis(100);
/// A shorter wait is lost in a network's jitter.
const NOTICEABLE: Duration = Duration::from_millis(5);
/// The pressure rises from none with this many rounds unsealed to full with the whole window. A world that skips three
/// rounds of four has up to 16 while it keeps up (journal 9001).
pub(super) const EASY_ROUNDS: u64 = 20;
/// They count only once the first has waited this long. A few turns alone fill a window of short rounds,
/// and no refusal would shorten those (journal 1441).
pub(crate) const SLOW_SEAL: Duration = Duration::from_secs(1);

pub(crate) struct CpuLag {
    wait: Duration,
    /// How late its alarms have lately been, the same over longer, and the least that that has been.
    alarms: [Duration; 2],
    timer_error: Duration,
    pressure: f64,
    spell: Option<Spell>,
}

/// The latest ticks, for as long as every one has been very late.
struct Spell {
    /// The head before the first of them.
    head: Round,
    length: Duration,
    ticks: u32,
}

impl Default for CpuLag {
    fn default() -> Self {
        let (wait, pressure, spell) = Default::default();
        Self { wait, alarms: [Duration::ZERO, PUNCTUAL], timer_error: PUNCTUAL, pressure, spell }
    }
}

impl CpuLag {
    /// Takes a tick that came `late`, and `apart` from the one before, with rounds `unsealed`.
    pub fn note(&mut self, late: Duration, apart: Duration, unsealed: u64) {
        let late = late.saturating_sub(PUNCTUAL).min(4 * self.wait + SURPRISE);
        if late.is_zero() && self.wait.is_zero() && self.pressure == 0.0 {
            return;
        }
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

    /// Takes a tick that came `late` after its alarm, and `apart` from the one before.
    pub fn note_alarm(&mut self, late: Duration, apart: Duration) {
        let late = late.min(2 * self.alarms[0] + 2 * PUNCTUAL);
        for (mean, memory) in self.alarms.iter_mut().zip([MEMORY / 4, MEMORY]) {
            let weight = apart.div_duration_f64(memory).min(0.25);
            *mean = mean.mul_f64(1.0 - weight) + late.mul_f64(weight);
        }
        self.timer_error = self.timer_error.min(self.alarms[1]);
    }

    /// How long it now waits for a turn. What its alarms have always been late by is the timer's doing.
    pub fn queue(&self) -> Duration {
        self.alarms[0].saturating_sub(self.timer_error)
    }

    /// Takes a tick that came `apart` from the one before, which left this `head`.
    pub fn note_spell(&mut self, is_very_late: bool, apart: Duration, head: Round) {
        let spell = self.spell.take().unwrap_or(Spell { head, length: Duration::ZERO, ticks: 0 });
        let (length, ticks) = (spell.length + apart, spell.ticks.saturating_add(1));
        self.spell = is_very_late.then_some(Spell { length, ticks, ..spell });
    }

    /// How far the head has fallen behind the timer while every tick was very late. One such tick is only a pause.
    pub fn ground_lost(&self, head: Round, round: Duration) -> Duration {
        self.spell.as_ref().filter(|it| it.ticks > 1).map_or(Duration::ZERO, |spell| {
            let applied = head.since(spell.head).try_into().unwrap_or(u32::MAX);
            spell.length.saturating_sub(round.saturating_mul(applied))
        })
    }

    pub fn is_felt(&self) -> bool {
        self.wait >= NOTICEABLE
    }

    /// How long this many turns usually keep the peer waiting.
    pub fn turns(&self, count: u32) -> Duration {
        if self.is_felt() { self.wait * count } else { Duration::ZERO }
    }

    /// From 0 to 1, how nearly the world has stopped while this peer was short of time.
    pub fn pressure(&self) -> f64 {
        self.pressure
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_coarse_timer_is_no_queue_and_nor_is_one_pause() {
        let (mut lag, ms) = (CpuLag::default(), Duration::from_millis);
        let mut queue_after = |ticks, late| {
            (0..ticks).for_each(|_| lag.note_alarm(ms(late), ms(10)));
            lag.queue().as_millis()
        };
        assert_eq!([queue_after(500, 8), queue_after(1, 3000)], [0, 1]);
        assert_eq!([queue_after(300, 13), queue_after(300, 8)], [4, 0]);
    }
}
