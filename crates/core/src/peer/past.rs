//! The calls with which a driver lets its peer skip history, and fetch that afterwards.

use std::ops::Range;

use super::Peer;
use crate::store::record::Record;
use crate::sync::backfill::Backfill;
use crate::types::{PeerId, Phase, Position, Time};

/// About so many members of any world fetch all the history that they have skipped...
const KEEPERS: u64 = 32;
/// ...or else one in so many, so that a peer's links and a few strangers are likely to include one.
const KEEPER_ONE_IN: u64 = 16;

impl Peer {
    /// Lets it leap to the checkpoint before the newest sealed snapshot when it is far behind: until it has been a
    /// member, or always if it `has_game`. It logs a lost gap there, so the driver must [fetch that](Self::want_past) for its readers.
    pub fn allow_leaps(&mut self, has_game: bool) {
        self.catchup.allow_leaps(has_game);
    }

    /// Whether it should fetch the history that it has skipped although no reader asks, so that the world keeps it.
    pub fn keeps_history(&self) -> bool {
        let Some(ledger) = self.ledger() else { return false };
        let share = (ledger.members() as u64 / KEEPERS).clamp(1, KEEPER_ONE_IN);
        let me = ledger.roster.find(self.cx.me);
        self.catchup.is_lasting() || me.is_some_and(|(_, it)| it.lot().is_multiple_of(share))
    }

    /// Has it fetch the events after the start of a range and through its end, in place of any others. It does that
    /// only while it has nothing newer to fetch. This has no outputs.
    pub fn want_past(&mut self, positions: Option<Range<Position>>) {
        self.backfill.want(positions);
    }

    /// Has it wait for silent peers before it gives up any of those, and not only what it has leapt over.
    pub fn insist_on_past(&mut self) {
        self.backfill.insists = true;
    }

    /// Says whether those are fetched beside a snapshot, and not only after it. Their holders may drop them meanwhile.
    /// It then also asks up to 256 more members before it gives any up.
    pub fn hurry_past(&mut self, is_urgent: bool) {
        (self.backfill.is_urgent, self.later_backfill.is_urgent) = (is_urgent, is_urgent);
    }

    /// The next stretch of those that anyone retains: a checkpoint, and the blocks up to the next one, perhaps without
    /// empty ones at the end. It is empty if there are no more. This has no outputs.
    pub fn take_past(&mut self) -> Option<Vec<Record>> {
        self.backfill.take()
    }

    /// Has it search once more for positions that it did not find, beside any first search, and gives the next stretch
    /// as [`take_past`](Self::take_past) does. It waits only seconds for silent peers, and finds nothing if it is stuck
    /// itself. This has no outputs.
    pub fn seek_past_again(&mut self, positions: Option<Range<Position>>) -> Option<Vec<Record>> {
        self.later_backfill.want(positions);
        let is_stuck = self.end.is_some()
            || (!self.may_backfill() && self.phase(self.cx.net.now).0 == Phase::Holding);
        self.later_backfill.take().or(is_stuck.then(Vec::new))
    }

    /// The peers that are fetching a snapshot, a module or earlier history from this one, or are about to.
    pub fn takers(&self, now: Time) -> impl Iterator<Item = PeerId> {
        self.server.takers(now)
    }

    fn may_backfill(&self) -> bool {
        self.replica.as_ref().is_some_and(|it| it.fell_behind().is_none())
            && !self.catchup.is_busy()
            && (self.backfill.is_urgent || !self.snapshots.is_fetching())
            // Joining goes first, unless the world holds.
            && (self.membership.has_been_live() || self.cx.is_stalled())
    }

    pub(super) fn advance_backfill(&mut self) {
        let Some(replica) = self.replica.as_ref().filter(|_| self.may_backfill()) else { return };
        let mut advance = |backfill: &mut Backfill, other: &Backfill| {
            if !backfill.gives_way_to(other) {
                let (named, skipped) = (self.catchup.named(), self.catchup.skipped);
                backfill.advance(&mut self.cx, replica.ledger(), named, skipped);
            }
        };
        advance(&mut self.backfill, &self.later_backfill);
        advance(&mut self.later_backfill, &self.backfill);
    }
}
