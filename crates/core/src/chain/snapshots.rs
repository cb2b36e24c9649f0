//! Decides, from the seats' reports, which hashes of the game's snapshots are sealed.
//!
//! Only a game can compute its state, so seats publish their games' hashes as *reports*. A hash *leads* once
//! it has more reports than the sitting council bears liars, and more than any other hash at its position. It
//! is *sealed* when it has led for a window, or at once if most seats report it. At least one honest game has
//! then computed it.
//!
//! The ledger keeps one report for each sitting seat. A liar can thus replace only its own report, and
//! the reports of different councils never add up. `docs/snapshots.md` has the whole argument.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::chain::Council;
use crate::params::WINDOW;
use crate::types::{MAX_SNAPSHOT_BYTES, Offer, PeerId, Position, Round};

/// How many sealed hashes of the game's snapshots are remembered, so that a game that lags can
/// still compare its own.
const MAX_SEALED: usize = 16;
/// On average, at most this many seats report a snapshot's hash in one round (journal 103).
const REPORTS_PER_ROUND: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Snapshots {
    /// The sealed snapshots, oldest first.
    pub sealed: Vec<Offer>,
    /// The snapshot that each seat last reported. `None` says that the seat's game has missed
    /// events, and so cannot compute its state.
    pub reports: BTreeMap<PeerId, Option<Offer>>,
    /// The snapshot that has enough seats' reports to be sealed soon, and the round in which it
    /// first had them.
    pub leader: Option<(Offer, Round)>,
    /// The round and position at which seats began to choose the next snapshot to seal. Each seat
    /// reports its first snapshot from that position on, so all choose the same one however often
    /// their games take snapshots.
    start: (Round, Position),
    /// Whether the round that is being applied has brought a seat's new report of a snapshot's
    /// hash.
    has_news: bool,
}

/// The mean number of rounds that a seat waits before it reports a snapshot's hash, so that the
/// seats' reports are spread out.
pub(crate) fn report_rounds(council: &Council) -> u64 {
    council.len().div_ceil(REPORTS_PER_ROUND) as u64
}

impl Snapshots {
    /// Whether a snapshot is at a later position than every sealed one.
    pub fn is_new(&self, offer: &Offer) -> bool {
        self.sealed.last().is_none_or(|newest| offer.position > newest.position)
    }

    /// Chooses which of the `held` snapshots a seat should report after round `head`, if any.
    pub fn candidate(
        &self,
        held: impl Iterator<Item = Offer> + Clone,
        head: Round,
    ) -> Option<Offer> {
        let mut new = held.filter(|offer| self.is_new(offer));
        if let Some((leader, _)) = self.leader {
            return new.find(|offer| offer.position == leader.position);
        }
        // A seat reports its first snapshot from the position in `start` on. If its game has taken
        // none for a whole window, it reports its newest snapshot instead, which the game will then
        // keep long enough for it to be sealed.
        let newest = new.clone().max().filter(|_| head.since(self.start.0) >= WINDOW);
        new.filter(|offer| offer.position >= self.start.1).min().or(newest)
    }

    /// Records a member's report of a snapshot's hash, from the round that is being applied.
    /// [`Self::count`] drops it unless the member has a seat.
    pub fn report(&mut self, member: PeerId, report: Option<Offer>) {
        self.has_news |= self.reports.insert(member, report) != Some(report);
    }

    /// Counts the seats' reports of snapshots after `round`, which `council` sealed and which ends
    /// at `position`. This may seal a snapshot's hash.
    pub fn count(&mut self, council: &Council, round: Round, position: Position) {
        if !std::mem::take(&mut self.has_news) && !round.0.is_multiple_of(WINDOW / 4) {
            return;
        }
        self.reports.retain(|&seat, _| council.seat_of(seat).is_some());
        let is_possible =
            |it: &&Offer| it.position <= position && it.bytes as usize <= MAX_SNAPSHOT_BYTES;
        let mut counts = BTreeMap::<Offer, usize>::new();
        for offer in self.reports.values().flatten().filter(is_possible) {
            *counts.entry(*offer).or_default() += usize::from(self.is_new(offer));
        }
        let votes = |offer: &Offer| counts.get(offer).copied().unwrap_or(0);
        let rival_votes = |offer: &Offer| {
            let rivals = counts.keys().filter(|it| it.position == offer.position && *it != offer);
            rivals.map(votes).max().unwrap_or(0)
        };
        let floor = self.floor(council.len());
        let needed = floor.max(council.thresholds().liars + 1);
        // A snapshot's hash that is already in the lead stays there with as few as `floor` reports.
        // Otherwise liars could displace it by withdrawing theirs.
        self.leader
            .take_if(|(it, _)| votes(it) < floor || rival_votes(it) >= votes(it).max(needed));
        let leads = |it: &&Offer| votes(it) >= needed && votes(it) > rival_votes(it);
        self.leader = self.leader.or_else(|| Some((*counts.keys().rfind(leads)?, round)));

        let is_final = |(it, since): &mut (Offer, Round)| {
            2 * votes(it) > council.len() || round.since(*since) >= WINDOW
        };
        let sealed = self.leader.take_if(is_final).map(|(offer, _)| offer);
        let is_overdue = round.since(self.start.0) >= 2 * (report_rounds(council) + WINDOW);
        if sealed.is_some() || (is_overdue && self.leader.is_none()) {
            self.start = (round, position);
        }
        self.sealed.extend(sealed);
        self.sealed.drain(..self.sealed.len().saturating_sub(MAX_SEALED));
    }

    /// The fewest seats that must report a snapshot's hash, even if the council tolerates no liar,
    /// so that one game's bug does not spread. It is three, or two if there are only three seats or
    /// two reporting games, or one if all other seats' games are waiting for a snapshot.
    fn floor(&self, seats: usize) -> usize {
        let games = self.reports.values().flatten().count();
        let waiting = self.reports.len() - games;
        (if seats > 3 && games >= 3 { 3 } else { 2 }).min(seats - waiting)
    }
}

#[cfg(test)]
mod tests;
