//! Who sits on the council: the draw by lot, and the handover from one council to the next.
//!
//! In a world no larger than the council, every candidate sits. In a larger one the
//! seats are drawn afresh for each *epoch*, with the chain's hash as the seed. Liars can grind that
//! hash, so the council is sized for it: each seed that they try is one more draw, and they may try
//! 2⁸⁰ a year. Withholding, rejoining and forcing a handover are only ways to try another seed.
//!
//! A seat whose member has gone is removed and never refilled, or liars, who stay, would pile up.
//!
//! A voter becomes a candidate by saying that it can vote. Liars can always say so at once, so a
//! council bears the liars among *all* voters, and none is drawn until the candidates far outnumber those.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::census::Census;
use crate::change::Slot;
use crate::council::{Council, rank};
use crate::hub_lot::HubLot;
use crate::params::{self, WINDOW};
use crate::roster::Roster;
use crate::types::{CouncilSettings, Hash, LedgerVersion, Malformed, Round, World};

/// A council is known this long before it is handed its first term, to find its collectors. A guess.
pub const WARM_UP_ROUNDS: u64 = 2 * WINDOW;
/// Successors are drawn early once one seat in this many has gone. A council that has lost as
/// many still outlives an outage of 35% in all but one case in a million (`docs/math.md`).
pub const WORN_AT_ONE_IN: usize = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Succession {
    settings: CouncilSettings,
    census: Census,
    /// The liars that the last draw bears, while members have done nothing since but leave politely.
    ceiling: Option<usize>,
    /// The round whose chain seeded the last draw, and one more for each that has ended early since.
    drawn: Round,
    /// The next council, from its draw to its handover.
    pub successors: Option<Arc<Council>>,
    #[serde(skip)]
    pub(crate) hub_lot: HubLot,
    /// The settings have changed since the last new seed.
    #[serde(skip)]
    pub(crate) is_amended: bool,
    /// The version whose rules give out the roles. The ledger sets it before each draw.
    #[serde(skip)]
    pub(crate) version: LedgerVersion,
    /// The liars that a second list of voters may add while the vote changes hands. The ledger sets it before each draw.
    #[serde(skip)]
    pub(crate) nominated_liars: usize,
}

impl Succession {
    pub fn new(world: &World, founders: usize) -> Self {
        let (settings, census) = (world.council, Census::new(world, founders));
        Self {
            settings,
            census,
            ceiling: None,
            drawn: Round(0),
            successors: None,
            hub_lot: HubLot::default(),
            is_amended: false,
            version: LedgerVersion::NEWEST,
            nominated_liars: 0,
        }
    }

    pub fn settings(&self) -> CouncilSettings {
        self.settings
    }

    /// Has the end of this term draw a council by other settings.
    pub(crate) fn amend(&mut self, settings: CouncilSettings) {
        if std::mem::replace(&mut self.settings, settings) != settings {
            self.census.liars_percent = settings.liars_percent;
            (self.ceiling, self.successors, self.is_amended) = (None, None, true);
        }
    }

    /// Takes the census of a term in which so many members were `evicted`, and which may have ended a window of periods.
    pub fn count(&mut self, roster: &Roster, periods: Option<Round>, evicted: usize) {
        // The census sets joins against leaves, but newcomers are no candidates until they are ready.
        let has_newcomers = roster.voters().any(|(_, it)| !it.is_candidate());
        if self.census.end_term(periods, roster.voters().count(), evicted) || has_newcomers {
            self.ceiling = None;
        }
    }

    /// So many rounds of a term have ended early. They take nothing from an epoch, or from the time to warm up.
    pub(crate) fn put_off(&mut self, early: u64) {
        self.drawn = self.drawn + early;
    }

    /// Starts the census afresh from the roster that a recovery leaves.
    pub fn forget_evictions(&mut self, roster: &Roster) {
        self.census.reset(roster.voters().count());
        self.ceiling = None;
    }

    /// How many liars a council must bear if it is drawn now from so many `candidates` of all the `voters`.
    pub fn liars_borne(&self, candidates: usize, voters: usize) -> usize {
        let seats = candidates.min(self.settings.seats.into());
        let among_all = self.census.liars(voters) + self.nominated_liars;
        let liars = params::liars_borne(candidates, seats, among_all.min(candidates));
        self.ceiling.map_or(liars, |ceiling| liars.min(ceiling))
    }

    /// The most liars that there may be among so many `voters`.
    pub fn liars_among(&self, voters: usize) -> usize {
        self.census.liars(voters)
    }

    /// Whether the honest candidates are a quorum by themselves, or else may be all that there will be.
    fn has_enough_candidates(&self, roster: &Roster) -> bool {
        self.are_enough(roster.candidates().count(), roster.voters().count())
    }

    /// The same, for so many `candidates` among so many `voters`.
    pub fn are_enough(&self, candidates: usize, voters: usize) -> bool {
        let liars = self.census.liars(voters);
        liars <= params::most_liars(candidates) || candidates + liars >= voters
    }

    /// Whether there are more candidates than seats, so that each epoch has another council.
    pub fn is_by_lot(&self, roster: &Roster) -> bool {
        roster.candidates().nth(self.settings.seats.into()).is_some()
    }

    /// Checks what was decoded, and works out the fields that are not stored.
    pub fn index(&mut self, roster: &Roster) -> Result<(), Malformed> {
        self.settings.check().map_err(|_| Malformed)?;
        self.successors.as_mut().map_or(Ok(()), |council| Arc::make_mut(council).index(roster))
    }

    /// Draws a council from the candidates or, if those are too few, from all voters.
    pub fn draw(&mut self, roster: &Roster, seed: Hash) -> Arc<Council> {
        let takes_all = !self.has_enough_candidates(roster);
        let mut ranked =
            Vec::from_iter(roster.voters().filter(|(_, it)| takes_all || it.is_candidate()));
        let (candidates, seats) = (ranked.len(), ranked.len().min(self.settings.seats.into()));
        ranked.sort_by_cached_key(|&(_, member)| rank(&seed, member.contact.id));
        let slots = ranked[..seats].iter().map(|&(slot, _)| slot).collect();
        let liars = self.liars_borne(candidates, roster.voters().count());
        self.ceiling = Some(liars);
        self.seat(roster, seed, slots, liars)
    }

    fn seat(&self, roster: &Roster, seed: Hash, slots: Vec<Slot>, liars: usize) -> Arc<Council> {
        let rollbacks = self.settings.rollbacks_borne();
        Arc::new(Council::ordered(
            roster,
            (seed, &self.hub_lot, self.version),
            slots,
            liars,
            rollbacks,
        ))
    }

    /// The council of the term after `last`'s. Call this when `round` ends a term, with its `chain`.
    pub fn next(
        &mut self,
        roster: &Roster,
        last: &Arc<Council>,
        round: Round,
        chain: &Hash,
    ) -> Arc<Council> {
        let seats = usize::from(self.settings.seats);
        let is_due =
            self.is_amended || self.age(roster, round) >= self.settings.epoch_rounds.into();
        if !self.has_enough_candidates(roster) {
            // Most voters have only just joined. Whoever is left of the council sits until they are ready.
            self.successors = None;
            return self.remainder(roster, last, 0).unwrap_or_else(|| self.draw(roster, *chain));
        }
        if !self.is_by_lot(roster) {
            // Everyone sits, and the lot only picks the hubs.
            self.successors = None;
            return if is_due {
                self.draw_anew(roster, round, chain)
            } else {
                self.draw(roster, last.seed)
            };
        }
        let sitting = self.remainder(roster, last, seats / 2);
        self.successors =
            self.successors.take().and_then(|it| self.remainder(roster, &it, seats / 2));
        let is_worn = |council: &Council| council.len() < seats - seats / WORN_AT_ONE_IN;
        if self.successors.is_none() && (is_due || sitting.as_deref().is_none_or(is_worn)) {
            self.successors = Some(self.draw_anew(roster, round, chain));
        }
        let is_warm = self.age(roster, round) >= WARM_UP_ROUNDS;
        let successors = self.successors.take_if(|_| is_warm || sitting.is_none());
        successors.or(sitting).expect("successors are drawn when no council remains")
    }

    /// The periods since the last draw, at the end of a term. From version 4 a council by lot counts them in whole
    /// terms, since one early end would otherwise add a term to its epoch, and another to its successors' warm-up.
    fn age(&self, roster: &Roster, round: Round) -> u64 {
        let is_rounded = self.version >= LedgerVersion::V4 && self.is_by_lot(roster);
        let periods = round.since(self.drawn);
        if is_rounded { (periods + WINDOW / 2) / WINDOW * WINDOW } else { periods }
    }

    /// Draws with a new seed, which is the `chain` of `round`.
    fn draw_anew(&mut self, roster: &Roster, round: Round, chain: &Hash) -> Arc<Council> {
        (self.drawn, self.is_amended) = (round, false);
        self.hub_lot.turn(chain);
        self.draw(roster, *chain)
    }

    /// A council without those who have gone, unless only `too_few` seats are left. It bears as
    /// many liars as before, since the network may have chosen who went.
    fn remainder(
        &self,
        roster: &Roster,
        council: &Arc<Council>,
        too_few: usize,
    ) -> Option<Arc<Council>> {
        let stays = |slot: &Slot| roster.member(*slot).is_some_and(|member| member.until.is_none());
        let slots = Vec::from_iter(council.slots().iter().copied().filter(stays));
        let liars = council.thresholds().liars;
        let is_fit = slots.len() > too_few && slots.len() > liars;
        is_fit.then(|| self.seat(roster, council.seed, slots, liars))
    }
}
