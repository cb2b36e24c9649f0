//! Sealing the hashes of the game's snapshots.
//!
//! Only a game can compute its state, so seats report their games' hashes in the order. A hash
//! *leads* once more seats of the sitting council report it than that council bears liars, and more
//! than report any other at its position. It is *sealed* when it has led for a window, or at once if
//! most seats report it. At least one honest game has then computed it, and two where liars are borne.
//!
//! The ledger keeps one report for each sitting seat. A liar can thus replace only its own report, and
//! the reports of different councils never add up. Journal 103 has the whole argument.
//!
//! Games need time, however many rounds pass in it. So the rounds here are [periods](crate::tempo).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::council::Council;
use crate::params::WINDOW;
use crate::types::{LedgerVersion, MAX_SNAPSHOT_BYTES, Offer, PeerId, Position, Round};

/// How many sealed hashes are remembered, so that a game that lags can still compare its own.
const MAX_SEALED: usize = 16;
/// How many seats report in a round, on average at most (journal 103).
pub const REPORTS_PER_ROUND: usize = 8;
/// What a seat reports at which no game has shown itself, although one may run. Members without a seat then compare
/// their games, and seal nothing. No order reaches its position, so it counts for no hash, and not as waiting.
pub const NO_GAME_YET: Offer = Offer { position: Position(u64::MAX), bytes: 0, hash: [0; 32] };
/// How a seat whose game has begun takes back an earlier report. It is out of reach too.
pub const NO_SNAPSHOT_YET: Offer = Offer { hash: [1; 32], ..NO_GAME_YET };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshots {
    /// Oldest first.
    pub sealed: Vec<Offer>,
    /// Each seat's last report. `None` says that its game lacks events, and so can compute no state.
    pub reports: BTreeMap<PeerId, Option<Offer>>,
    /// The hash that leads, and the round since when.
    pub leader: Option<(Offer, Round)>,
    /// Where the order stood when the present count began. Seats report their first snapshot from
    /// there on, so they choose the same one however often their games take one.
    start: (Round, Position),
    /// Whether a hash needs two honest games. One will do in a world that was founded before
    /// `murmuration/8`, since a replay of its history must seal what was sealed then.
    needs_two: bool,
    /// The round under way has brought a report.
    #[serde(skip)]
    has_news: bool,
}

impl Default for Snapshots {
    fn default() -> Self {
        let (sealed, reports, leader, start) = Default::default();
        Self { sealed, reports, leader, start, needs_two: true, has_news: false }
    }
}

/// The mean number of rounds that a seat waits before it reports.
pub fn report_rounds(council: &Council) -> u64 {
    council.len().div_ceil(REPORTS_PER_ROUND) as u64
}

impl Snapshots {
    /// Whether an offer is past every sealed one.
    pub fn is_new(&self, offer: &Offer) -> bool {
        self.sealed.last().is_none_or(|newest| offer.position > newest.position)
    }

    /// The one of a game's snapshots that is being counted after round `head`, if any is.
    pub fn candidate(
        &self,
        held: impl Iterator<Item = Offer> + Clone,
        head: Round,
    ) -> Option<Offer> {
        let mut new = held.filter(|offer| self.is_new(offer));
        if let Some((leader, _)) = self.leader {
            return new.find(|offer| offer.position == leader.position);
        }
        // A game that has taken none for a window keeps its newest long enough for a count.
        let newest = new.clone().max().filter(|_| head.since(self.start.0) >= WINDOW);
        new.filter(|offer| offer.position >= self.start.1).min().or(newest)
    }

    /// Takes a report from the round that is being applied. [`Self::count`] drops it unless it is a seat's.
    pub fn report(&mut self, member: PeerId, report: Option<Offer>) {
        self.has_news |= self.reports.insert(member, report) != Some(report);
    }

    /// Counts the reports after `round`, which `council` sealed, and which ends at `position`.
    pub fn count(
        &mut self,
        council: &Council,
        round: Round,
        position: Position,
        version: LedgerVersion,
    ) {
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
        let floor = self.floor(council.len(), version);
        // Liars can repeat the hash of a game that has a bug, so two honest games must have computed it.
        let honest = if self.needs_two { floor.clamp(1, 2) } else { 1 };
        let needed = floor.max(council.thresholds().liars + honest);
        // A leader needs only the floor from then on, or liars could stop it by withdrawing.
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

    /// In a council that bears no liar, one game's bug must still not spread. So a hash takes three
    /// reports, or two if there are only three seats or two games, or one if every other game waits.
    fn floor(&self, seats: usize, version: LedgerVersion) -> usize {
        let is_game =
            |it: &&Offer| it.position != NO_GAME_YET.position || version < LedgerVersion::V2;
        let games = self.reports.values().flatten().filter(is_game).count();
        let waiting = self.reports.values().filter(|it| it.is_none()).count();
        (if seats > 3 && games >= 3 { 3 } else { 2 }).min(seats - waiting)
    }
}

#[cfg(test)]
mod tests;
