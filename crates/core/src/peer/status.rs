//! A peer's account of itself.

use super::{End, Peer};
use crate::net::link::Link;
use crate::params::WINDOW;
use crate::types::{LinkStatus, Phase, Status, Time};

impl End {
    fn phase(self) -> (Phase, &'static str) {
        match self {
            Self::Diverged => (
                Phase::Diverged,
                "its history differs from its jurors'; keep its data directory as evidence, and join again with a new one",
            ),
            Self::Overruled => (
                Phase::Diverged,
                "the owner restarted the world without some of what this peer delivered; keep its data directory as evidence, and join again with a new one",
            ),
            Self::Left => (Phase::Holding, "it has left the world"),
        }
    }
}

impl Peer {
    /// What it is doing at this corrected time, and why.
    pub(super) fn phase(&self, now: Time) -> (Phase, &'static str) {
        let Some(replica) = &self.replica else {
            return match self.guides.latest {
                None => (
                    Phase::Joining,
                    "no contact has answered yet; check that one is running and can be reached",
                ),
                Some(_) => (Phase::Joining, "fetching the roster"),
            };
        };
        let (ledger, net, jury) = (&replica.ledger, &self.net, &replica.window.next().jury);
        let stalled = now.since(self.times.progress);
        let current = replica.clock.read(now).0.min(ledger.head + WINDOW);
        let me = ledger.roster.find(self.me).map(|(_, me)| me);
        let outnumbered = !jury.has_quorum(true, |id| net[id].alive);
        match self.end {
            Some(end) => end.phase(),
            None if jury.is_alone()
                && replica.head_elsewhere > ledger.head
                && !self.catchup.is_busy() =>
            {
                (
                    Phase::Holding,
                    "the world is ahead of its disk, which must be an old copy; start it with --join, or have the owner restart the world",
                )
            }
            None if replica.head_elsewhere > ledger.head + WINDOW => {
                (Phase::CatchingUp, "replaying rounds that it missed")
            }
            None if outnumbered && stalled > net.patience(10, 100) => (
                Phase::Holding,
                "too few of its jurors answer: it is cut off, or too much of the world is gone",
            ),
            None if stalled > net.patience(30, 100) => {
                (Phase::Holding, "no round has been sealed for a while")
            }
            None if !me.is_some_and(|me| me.is_active(current)) => {
                (Phase::Joining, "following the world, and waiting for its place on the roster")
            }
            None if !self.fence.may_publish(ledger.head) => {
                (Phase::CatchingUp, "sitting out the rounds that were open before it started")
            }
            None if jury.slot.is_some_and(|slot| ledger.mutes.covers(slot, current)) => (
                Phase::Live,
                "delivering, but its jurors have muted it for flooding; it can publish again within 3,000 rounds",
            ),
            None if self.flood_guard.is_throttled(ledger) => {
                (Phase::Live, "delivering, and publishing little while the world is flooded")
            }
            None => (Phase::Live, "publishing and delivering"),
        }
    }

    /// How things stand.
    pub fn status(&self, now: Time) -> Status {
        let (phase, reason) = self.phase(self.timer.corrected(now));
        let link = |(_, link): (_, &Link)| LinkStatus {
            peer: link.peer,
            round_trip: link.round_trip,
            alive: link.alive,
        };
        let replica = self.replica.as_ref();
        let (round, position) = self.log.delivered();
        Status {
            phase,
            reason: reason.to_owned(),
            contact: self.membership.contact,
            members: replica.map_or(0, |replica| replica.ledger.roster.staying()),
            position,
            round,
            rounds_behind: replica
                .map_or(0, |replica| replica.head_elsewhere.since(replica.ledger.head)),
            clock_error_us: replica.map_or(0, |replica| replica.clock.error_us()),
            uplink_bytes_per_s: self.net.uplink.bytes_per_s() as u64,
            links: self.net.links().map(link).collect(),
            counters: self.net.counters,
        }
    }
}
