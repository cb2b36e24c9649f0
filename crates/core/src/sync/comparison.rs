//! Comparing the games' snapshots where the ledger's count of the seats' reports seals none.
//!
//! The *jury* is the seats, or the members without one if no seat runs a game. Two things follow from
//! its reports:
//!
//! - A game whose hash is not ahead of every rival is told of a *split*, so no two games differ unawares.
//! - A seat that is declared to run no game repeats the hash of most of the jury, so that the ledger can seal it.
//!
//! None of this is in the ledger, which drops the reports of members without a seat. Those are outside
//! the bound on liars, so they have no say beside a seat's game, and the silent among them count against.
//! Journal 103 has the whole rule, and journal 1100 the alternatives.

use std::collections::BTreeMap;

use crate::chain::block::Block;
use crate::chain::change::Change;
use crate::chain::council::Council;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::Item;
use crate::chain::snapshots::{NO_GAME_YET, NO_SNAPSHOT_YET, REPORTS_PER_ROUND, report_rounds};
use crate::params::WINDOW;
use crate::types::{Desync, LedgerVersion, MAX_SNAPSHOT_BYTES, Offer, PeerId, Position, Round};

/// A member's word: its game's hash, or `None` if it has no state.
type Report = Option<Offer>;

/// What a peer knows of its own game.
pub(crate) struct Game {
    pub me: PeerId,
    pub held: Vec<Offer>,
    /// The position that it last asked for a snapshot from, if it has ever asked.
    pub wanted: Option<Position>,
    pub desync: Option<Desync>,
    /// The peer's operator has declared that there is none.
    pub is_absent: bool,
}

impl Game {
    pub fn newest(&self) -> Position {
        self.held.iter().map(|it| it.position).max().unwrap_or_default()
    }

    pub fn is_split(&self) -> bool {
        self.desync.is_some_and(|it| !it.is_settled)
    }

    /// Whether it waits for a state that it cannot compute.
    pub fn lacks_events(&self) -> bool {
        self.wanted > Some(self.newest()) && !self.is_split()
    }

    /// What replaces its seat's `last` report, if that still says that there is no state here, or repeats others' word.
    pub fn correction(&self, last: Report, lacks_events: bool) -> Option<Offer> {
        if let Some(&newest) = self.held.iter().max() {
            return matches!(last, None | Some(NO_GAME_YET | NO_SNAPSHOT_YET)).then_some(newest);
        }
        let word = if self.wanted.is_some() { NO_SNAPSHOT_YET } else { NO_GAME_YET };
        (!self.is_absent && !lacks_events).then_some(word)
    }

    /// Whether it is known to be wrong, or waits. Silence shows neither, since a game may run and have no snapshot due.
    fn has_no_state(&self) -> bool {
        self.lacks_events() || self.desync.is_some_and(|it| it.is_settled)
    }
}

/// The reports of a jury.
struct Jury<'a> {
    reports: &'a BTreeMap<PeerId, Report>,
    /// How many report each hash that is past the sealed ones.
    votes: BTreeMap<Offer, usize>,
    size: usize,
    liars: usize,
}

impl<'a> Jury<'a> {
    fn new(
        ledger: &Ledger,
        reports: &'a BTreeMap<PeerId, Report>,
        size: usize,
        liars: usize,
    ) -> Self {
        let mut votes = BTreeMap::new();
        for offer in reports.values().flatten().filter(|it| may_be_sealed(ledger, it)) {
            *votes.entry(*offer).or_default() += 1;
        }
        Self { reports, votes, size, liars }
    }

    fn of_seats(ledger: &'a Ledger) -> Self {
        let council = council(ledger);
        Self::new(ledger, &ledger.snapshots.reports, council.len(), council.thresholds().liars)
    }

    fn count(&self, report: Report) -> usize {
        self.reports.values().filter(|&&it| it == report).count()
    }

    /// Whether an honest one has a snapshot to be counted.
    fn is_counting(&self) -> bool {
        self.votes.values().sum::<usize>() > self.liars
    }

    /// Whether all but those that may lie have no state, or else stand by `offer`.
    fn gives_way_to(&self, offer: Offer) -> bool {
        self.count(None) + self.count(Some(offer)) + self.liars >= self.size
    }

    /// Whether all but those that may lie have no state, or have shown no game.
    fn has_no_hash_to_give(&self) -> bool {
        self.gives_way_to(NO_GAME_YET)
    }

    /// The hash of most of those that have not said that they have no state.
    fn majority(&self) -> Option<Offer> {
        let needed = (self.size.saturating_sub(self.count(None)) / 2).max(self.liars);
        self.votes.iter().find(|(_, votes)| **votes > needed).map(|(offer, _)| *offer)
    }

    /// The strongest other hash at the same position, unless `own` is ahead of it or only liars may report it.
    fn rival(&self, own: &Offer) -> Option<Offer> {
        let least = self.votes.get(own).copied().unwrap_or(0).max(self.liars + 1);
        let rivals = self.votes.iter().filter(|(it, _)| it.position == own.position && *it != own);
        rivals
            .filter(|(_, votes)| **votes >= least)
            .max_by_key(|(_, votes)| **votes)
            .map(|it| *it.0)
    }
}

#[derive(Default)]
pub(crate) struct Comparison {
    /// The last report of each member without a seat, since the last seal.
    heard: BTreeMap<PeerId, Report>,
    sealed: Option<Offer>,
    /// Where the order stood when the present count of those members began.
    start: (Round, Position),
    /// Whether anything but reports has been published in this count, as by a peer that started.
    has_news: bool,
    /// Whether such a peer may lack this one's report.
    must_repeat: bool,
    /// The period since which a snapshot has waited for a seal.
    unsealed_since: Option<Round>,
    /// Rises in each round in which the game has a rival, and else falls, so that it takes no notice of
    /// who reports first. `None` before the first round of this run.
    doubt: Option<u64>,
    /// Those who last reported that rival.
    rivals: Vec<PeerId>,
}

impl Comparison {
    /// Takes the reports of a round that `ledger` has just applied.
    pub fn on_round(&mut self, ledger: &Ledger, block: &Block, me: PeerId) {
        for (parcel, &counts) in block.set.parcels().iter().zip(block.counted.iter()) {
            let report =
                counts.then(|| parcel.items()).into_iter().flatten().find_map(|item| match item {
                    Item::Change(Change::Snapshot(report)) => Some(report),
                    _ => None,
                });
            self.has_news |= report.is_none();
            self.must_repeat &= report.is_none() || parcel.author != me;
            self.heard.extend(report.map(|report| (parcel.author, report)));
        }
        self.heard.retain(|&member, _| is_unseated(ledger, member));
        let sealed = ledger.snapshots.sealed.last().copied();
        if sealed != self.sealed {
            *self = Self { sealed, start: (ledger.head, ledger.position), ..Self::default() };
        }
        // Peers that count a few members more or less still begin in the same rounds.
        if ledger.period().0.is_multiple_of(patience(unseated_rounds(ledger)).next_power_of_two()) {
            self.start = (ledger.head, ledger.position);
            self.must_repeat |= std::mem::take(&mut self.has_news);
        }
    }

    /// Call this once a round. If a split begins or ends, returns the hash that the game is to be held
    /// against from now on: the rival, or its own.
    pub fn review(&mut self, ledger: &Ledger, game: &Game) -> Option<Offer> {
        let has_new = game.held.iter().any(|it| ledger.snapshots.is_new(it));
        let is_unsealed =
            has_new || self.heard.values().flatten().any(|it| may_be_sealed(ledger, it));
        self.unsealed_since = is_unsealed.then(|| self.unsealed_since.unwrap_or(ledger.period()));
        if !has_new || game.desync.is_some_and(|it| it.is_settled) {
            self.doubt = None;
            return None;
        }

        let seats = Jury::of_seats(ledger);
        let (jury, rounds) = match seats.has_no_hash_to_give() {
            true => (self.unseated(ledger), unseated_rounds(ledger)),
            false => (seats, report_rounds(council(ledger))),
        };
        let rival = game.held.iter().find_map(|own| jury.rival(own));
        if rival.is_some() {
            let rivals = jury.reports.iter().filter(|(_, report)| **report == rival);
            self.rivals = rivals.map(|(member, _)| *member).collect();
        }
        // A game that is told stops, while its rivals' reports may move on.
        let stays = |&member: &PeerId| ledger.roster.find(member).is_some();
        let has_rival = rival.is_some() || (game.is_split() && self.rivals.iter().any(stays));
        let most = 2 * patience(rounds);
        let doubt = self.doubt.get_or_insert(if game.is_split() { most } else { 0 });
        *doubt = if has_rival { most.min(*doubt + 1) } else { doubt.saturating_sub(1) };
        match game.desync {
            None => rival.filter(|_| *doubt >= patience(rounds)),
            Some(split) => (*doubt == 0).then_some(split.own),
        }
    }

    fn unseated<'a>(&'a self, ledger: &Ledger) -> Jury<'a> {
        let size = ledger.roster.members().filter(|(_, it)| !is_seated(ledger, it.contact.id));
        Jury::new(ledger, &self.heard, size.count(), 0)
    }

    /// Whether a snapshot has waited for longer than seats that run games take to report it.
    fn is_overdue(&self, ledger: &Ledger) -> bool {
        let wait = WINDOW + report_rounds(council(ledger));
        self.unsealed_since.is_some_and(|since| ledger.period().since(since) >= wait)
    }

    /// The snapshot that a member without a seat is to report, if the seats are not counting any.
    pub fn candidate(&self, ledger: &Ledger, game: &Game) -> Option<Offer> {
        let is_its_turn = self.is_overdue(ledger)
            && !is_seated(ledger, game.me)
            && !Jury::of_seats(ledger).is_counting();
        let new = game.held.iter().copied().filter(|it| is_its_turn && ledger.snapshots.is_new(it));
        new.clone().filter(|it| it.position >= self.start.1).min().or(new.max())
    }

    /// What a member without a seat should report, if that is not known already.
    pub fn unseated_report(&self, ledger: &Ledger, game: &Game) -> Option<Report> {
        let report = match game.has_no_state() {
            true => self.heard.values().any(Option::is_some).then_some(None)?,
            false => Some(self.candidate(ledger, game)?),
        };
        (self.must_repeat || self.heard.get(&game.me) != Some(&report)).then_some(report)
    }

    /// What a seat should report in place of its own game's hash, if anything.
    pub fn giving_way(&self, ledger: &Ledger, game: &Game) -> Option<Report> {
        if game.is_split() {
            let majority = Jury::of_seats(ledger).majority();
            return majority.filter(|it| !game.held.contains(it)).map(|_| None);
        }
        let last = ledger.snapshots.reports.get(&game.me).copied();
        let vouched =
            last.flatten().filter(|it| may_be_sealed(ledger, it) && !game.held.contains(it));
        let is_asked = self.is_overdue(ledger) && self.heard.values().any(Option::is_some);
        if !is_asked && vouched.is_none() {
            return None;
        }
        // Silence shows nothing, since a game may run and have neither asked for a snapshot nor taken one.
        if !game.is_absent {
            // Before version 2 that word counts as a game, which can raise the floor among over three seats.
            let is_harmless = ledger.version() >= LedgerVersion::V2 || council(ledger).len() <= 3;
            let has_shown_none = game.held.is_empty() && game.wanted.is_none() && is_harmless;
            return match game.has_no_state() {
                true => Some(None),
                false => (has_shown_none && last != Some(None) && last != Some(Some(NO_GAME_YET)))
                    .then_some(Some(NO_GAME_YET)),
            };
        }
        let leads = |it: &Offer| ledger.snapshots.leader.is_some_and(|(leader, _)| leader == *it);
        let unseated = self.unseated(ledger);
        // Where anyone may vote, seats are players, whose games may only have yet to take a snapshot.
        let least = if ledger.has_named_voters() { 0 } else { council(ledger).len() };
        let majority = unseated.majority().filter(|it| unseated.votes[it] >= least);
        let is_unopposed = |it: &Offer| Jury::of_seats(ledger).gives_way_to(*it);
        Some(vouched.filter(leads).or(majority.filter(is_unopposed)))
    }
}

fn council(ledger: &Ledger) -> &Council {
    &ledger.term(ledger.head + 1).council
}

pub(crate) fn is_seated(ledger: &Ledger, member: PeerId) -> bool {
    council(ledger).seat_of(member).is_some()
}

fn is_unseated(ledger: &Ledger, member: PeerId) -> bool {
    !is_seated(ledger, member) && ledger.roster.find(member).is_some()
}

fn may_be_sealed(ledger: &Ledger, offer: &Offer) -> bool {
    ledger.snapshots.is_new(offer)
        && offer.position <= ledger.position
        && offer.bytes as usize <= MAX_SNAPSHOT_BYTES
}

/// The mean number of rounds that a member without a seat waits before it reports.
pub(crate) fn unseated_rounds(ledger: &Ledger) -> u64 {
    let unseated = ledger.members().saturating_sub(council(ledger).len());
    unseated.div_ceil(REPORTS_PER_ROUND).max(1) as u64
}

/// How long a jury takes whose members each wait about `rounds`. By then 95% have reported, and so have
/// games that are some seconds behind.
fn patience(rounds: u64) -> u64 {
    3 * (WINDOW + rounds)
}
