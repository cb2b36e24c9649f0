//! How long a seat waits: for a round to be stable, and for each step of the vote.

use std::time::Duration;

pub(super) use crate::council::seat::HASTY_ATTEMPTS;
use crate::net::Net;
use crate::timeouts::{self, Timeout};
use crate::types::Time;
use crate::vote::Attempt;

/// A vote that took longer than this waited out a cut, and says nothing about the next. A guess.
const LONGEST_USUAL_WAIT: Duration = Duration::from_secs(1);
/// A step takes about twice as long in a quiet batch as in a busy round (`idle`).
const QUIET_PATIENCE: u32 = 3;
/// What a brisk world allows for two clocks, a late timer and signing.
const BRISK_MARGIN: Duration = Duration::from_millis(4);
/// It waits longer until no more than one round in this many has a parcel that is too late.
const STRAGGLER_ONE_IN: u32 = 100;

/// The waits that follow from a peer's network.
#[derive(Clone, Copy, Default)]
pub(crate) struct Timing {
    /// How long after its end a round is stable.
    pub stable_age: Duration,
    /// How long after a seat's vote a healthy step has surely been certified.
    pub patience: Duration,
    /// The one-way delay to the far side of the world.
    pub farthest: Duration,
    /// The same to its farthest neighbour.
    pub longest_path: Duration,
    /// What a brisk world adds to that, since parcels have lately been later.
    stragglers: Duration,
    /// When it last applied a round for which a large council needed a second attempt.
    pub contested: Option<Time>,
    /// How long precommits have lately taken to bring a proof, and the quickest since the last review.
    /// Prevotes are no measure: they take longer the more the seats differ.
    usual_wait: Duration,
    quickest_wait: Option<Duration>,
}

impl Timing {
    /// A proof came this long after this peer's precommit.
    pub fn note_wait(&mut self, wait: Duration) {
        if wait < self.quickest_wait.unwrap_or(LONGEST_USUAL_WAIT) {
            self.quickest_wait = Some(wait);
        }
    }

    /// Sets the waits. Call this once a round. Patience follows what votes really take, as TCP's does:
    /// in an overloaded world, timeouts that come too soon would only add to the load.
    pub fn review(&mut self, net: &Net, stable_age: Duration) {
        if let Some(wait) = self.quickest_wait.take() {
            self.usual_wait = (self.usual_wait * 3 + wait) / 4;
        }
        // A world with few rounds forgets them by the clock.
        self.stragglers = self.stragglers.saturating_sub(self.brisk_age() / (8 * STRAGGLER_ONE_IN));
        // In a calm world a timeout is nearly always needless, and wastes the suggestions that it sets off.
        let base =
            if self.is_hurried(net) { stable_age.min(self.farthest * 3 / 2) } else { stable_age };
        let least =
            base + net.duration(timeouts::VOTE_SLACK) + net.budget.turns(8) + 3 * net.relay_delay;
        (self.stable_age, self.patience) = (stable_age, least.max(2 * self.usual_wait));
    }

    /// How long after its end a round is stable in a world with a [tempo](crate::chain::tempo). Every member is
    /// near and well connected, so a parcel comes straight from its publisher.
    pub fn brisk_age(&self) -> Duration {
        (self.longest_path + BRISK_MARGIN + self.stragglers).min(self.stable_age)
    }

    /// Takes a round with parcels that such a world has sealed, and whether one came too late for some seats.
    pub fn note_brisk_round(&mut self, had_straggler: bool) {
        let step = self.brisk_age() / 4;
        self.stragglers = match had_straggler {
            true => (self.stragglers + step).min(self.stable_age),
            false => self.stragglers.saturating_sub(step / STRAGGLER_ONE_IN),
        };
    }

    /// Whether such a round is less than this long ago.
    pub fn was_contested_within(&self, net: &Net, span: Timeout) -> bool {
        self.contested.is_some_and(|then| net.now.since(then) < net.duration(span))
    }

    /// Whether seats give up on a step sooner, since a round has lately been contested and a sluggish world does not explain that.
    pub fn is_hurried(&self, net: &Net) -> bool {
        self.was_contested_within(net, timeouts::HURRY) && !net.budget.is_sluggish()
    }

    /// The waits for a round, which are longer if it is in a `quiet` batch. Those votes are gathered
    /// at leisure, and a timeout would wake the whole world.
    pub fn for_round(self, quiet: bool) -> Self {
        Self { patience: self.patience * if quiet { QUIET_PATIENCE } else { 1 }, ..self }
    }

    /// How long into an attempt a suggester waits, to hear of any set that seats locked on at the
    /// last moment.
    pub(super) fn suggesting_pause(self, attempt: Attempt) -> Duration {
        self.patience * attempt.saturating_sub(HASTY_ATTEMPTS) / 2
    }
}
