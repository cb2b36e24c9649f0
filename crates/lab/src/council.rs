//! Who sits, and how many of them are a quorum. Health and the fuzzer's excuses ask nowhere else.
//!
//! The thresholds are stated here and not taken from the core, so that a protocol which needs more
//! peers than it should is not excused for it.

use murmuration_core::vote::Thresholds;
use murmuration_core::{CouncilSettings, Peer, PeerId};
use serde::{Deserialize, Serialize};

use crate::units::PeerIx;

/// How many rounds can be under a vote at once.
pub const OPEN_ROUNDS: u64 = 32;
/// A world must survive losing 35% at once, on top of those that churn has just taken.
pub const CARRYING_SHARE: f64 = 0.62;

/// The peers that vote on some rounds, and what they are meant to bear.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Council {
    /// Who sits. `None` is an identity that no peer of the schedule has.
    pub seats: Vec<Option<PeerIx>>,
    /// How many seats may lie.
    pub liars: usize,
    /// How many seats may return from an outage with a disk that was secretly rolled back.
    pub rollbacks: usize,
    /// Whether it allows for an old disk in every seat that has been rebooted.
    #[serde(default)]
    pub is_wary: bool,
    /// Who decided its size.
    pub size: Size,
}

/// How a council came by its number of seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Size {
    /// Every member sits.
    Everyone,
    /// It is a sample, as large as the protocol chose.
    Planned,
    /// It is a sample, as large as the scenario said.
    Set,
}

impl Council {
    /// The councils that a peer knows of, the sitting one first. `index` finds an identity in the
    /// schedule.
    pub fn known_to(
        peer: &Peer,
        settings: CouncilSettings,
        index: impl Fn(&PeerId) -> Option<PeerIx>,
    ) -> Vec<Self> {
        let mut councils = peer.councils();
        councils.dedup();
        let (most, is_set) = (usize::from(settings.seats), settings.seats < 1024);
        let council = |(thresholds, members): (Thresholds, Vec<PeerId>)| {
            let is_sample = thresholds.seats == most || peer.members() > most;
            let size = match (is_sample, is_set) {
                (false, _) => Size::Everyone,
                (true, false) => Size::Planned,
                (true, true) => Size::Set,
            };
            let (seats, rollbacks) =
                (members.iter().map(&index).collect(), settings.rollbacks.unwrap_or(1).into());
            let is_wary = settings.rollbacks.is_none();
            Self { seats, liars: thresholds.liars, rollbacks, is_wary, size }
        };
        councils.into_iter().map(council).collect()
    }

    /// The council of a world in which every member sits.
    pub fn of_everyone(members: impl Iterator<Item = Option<PeerIx>>) -> Self {
        let seats: Vec<_> = members.collect();
        Self { liars: seats.len() / 10, rollbacks: 1, is_wary: false, size: Size::Everyone, seats }
    }

    /// How many of its seats belong to peers that pass a test.
    pub fn count(&self, test: impl Fn(PeerIx) -> bool) -> usize {
        self.seats.iter().flatten().filter(|&&peer| test(peer)).count()
    }

    /// Any two sets of this many seats share an honest one.
    pub fn quorum(&self) -> usize {
        (self.seats.len() + self.liars) / 2 + 1
    }

    /// Any two sets of this many share an honest seat that was not rolled back, unless it is all.
    pub fn quorum_after_restarts(&self) -> usize {
        self.seats.len().min((self.seats.len() + self.liars + self.rollbacks) / 2 + 1)
    }

    /// How many seats a wary council may wait for after reboots: seven, and two in three of the rest.
    /// From ten seats on, that leaves out at least its liars.
    pub fn quorum_after_reboots(&self) -> usize {
        let seats = self.seats.len();
        let spared = if seats < 10 { 0 } else { ((seats - 7) / 3).max(self.liars) };
        seats.saturating_sub(spared).max(self.quorum_after_restarts())
    }

    /// How many old disks it bears beside so many liars, if a quorum of its seats is left.
    pub fn old_disks_borne(&self, liars: usize) -> usize {
        let absent = self.seats.len() - self.quorum_after_reboots();
        match (self.is_wary, absent) {
            (false, _) => self.rollbacks,
            (true, 0) => usize::MAX,
            (true, _) => self.quorum().saturating_sub(absent + liars + 1).max(self.rollbacks),
        }
    }

    /// How many seats the honest peers of one side must hold for it to count as healthy.
    pub fn carrying(&self) -> usize {
        match self.size {
            Size::Set => self.quorum(),
            Size::Everyone | Size::Planned => carrying(self.seats.len()),
        }
    }
}

/// The least number that is [`CARRYING_SHARE`] of so many.
pub fn carrying(all: usize) -> usize {
    (all as f64 * CARRYING_SHARE - 1e-9).ceil() as usize
}
