//! The budget: all that a peer knows of the world's load, and what follows from it.
//!
//! Every part reads it as `net.budget`, and none can change it. It gives the *interval* between rounds with events,
//! and what each wait must allow for.

mod cpu_lag;
mod slack;
mod stride;

use std::time::Duration;

use self::cpu_lag::CpuLag;
pub(crate) use self::cpu_lag::SLOW_SEAL;
use self::slack::Slack;
pub(crate) use self::slack::unpack_delay;
use self::stride::Stride;
pub(crate) use self::stride::{LONGEST_STRIDE, Pace};
use crate::types::Round;

#[derive(Default)]
pub(crate) struct Budget {
    round: Duration,
    cpu_lag: CpuLag,
    slack: Slack,
    stride: Stride,
}

impl Budget {
    pub fn new(round: Duration) -> Self {
        Self { round, ..Self::default() }
    }

    /// Takes a tick that came `late`, and `apart` from the one before, at this `head` and with rounds `unsealed`.
    pub fn note_tick(
        &mut self,
        (late, apart): (Duration, Duration),
        is_very_late: bool,
        (head, unsealed): (Round, u64),
    ) {
        self.cpu_lag.note(late, apart, unsealed);
        self.cpu_lag.note_spell(is_very_late, apart, head);
    }

    /// Takes each neighbouring voter's delays, out and back, and the one that it gives as its own. Call this once a round.
    pub fn review_delays(&mut self, voters: &[([Duration; 2], u8)]) {
        self.slack.review(self.round, voters);
    }

    /// Sets the interval. Call this once a round, in the round `now`.
    pub fn review_interval(&mut self, now: Round, pace: Pace) {
        self.stride.review(now, pace);
    }

    /// Publishers use only the rounds whose numbers are multiples of this.
    pub fn stride(&self) -> u64 {
        self.stride.rounds()
    }

    /// The time from one round with events to the next.
    pub fn interval(&self) -> Duration {
        self.round * self.stride() as u32
    }

    /// Where a logical time falls in the round that takes its events. Later times stay later.
    pub fn stretch(&self, time: (Round, u8)) -> (Round, u8) {
        self.stride.stretch(time)
    }

    /// What to allow for each hop beyond its usual time, because the world's machines are busy.
    pub fn slack(&self) -> Duration {
        self.slack.per_hop
    }

    /// The same for the usual voter. Peers nearly agree on it, however busy their own machines are.
    pub fn usual_slack(&self) -> Duration {
        self.slack.usual
    }

    /// Whether most of this peer's hops are slow. Lateness is then no sign that a hub has failed, and whatever
    /// is done about it would make the world slower still.
    pub fn is_sluggish(&self) -> bool {
        !self.slack().is_zero()
    }

    /// Whether the world as a whole is slow, and not just some of its machines.
    pub fn is_world_slow(&self) -> bool {
        self.slack.is_general(self.round)
    }

    /// By how much this peer's hops are slower than the usual voter's.
    pub fn slowness(&self) -> Duration {
        self.slack.slowness
    }

    /// Whether this peer is kept waiting for its processor.
    pub fn is_short_of_time(&self) -> bool {
        self.cpu_lag.is_felt()
    }

    /// How long this many turns at the processor usually keep it waiting.
    pub fn turns(&self, count: u32) -> Duration {
        self.cpu_lag.turns(count)
    }

    /// How many rounds' work falls to one tick, which is more than one if a wait for the processor outlasts a round.
    pub fn rounds_per_turn(&self) -> usize {
        1 + self.turns(1).div_duration_f64(self.round) as usize
    }

    /// From 0 to 1, how nearly the world has stopped while this peer was short of time.
    pub fn pressure(&self) -> f64 {
        self.cpu_lag.pressure()
    }

    /// How far the `head` has fallen behind the timer while every tick was very late.
    pub fn ground_lost(&self, head: Round) -> Duration {
        self.cpu_lag.ground_lost(head, self.round)
    }

    /// What its heartbeats say: its delay, and the stride that it wants.
    pub fn report(&self) -> (u8, u8) {
        (self.slack.packed_delay(), self.stride.wanted())
    }
}
