//! The game's snapshots: a member's reports of their hashes, noticing a desync, and fetching a sealed one.

use bytes::Bytes;

use crate::chain::block::Block;
use crate::chain::change::Change;
use crate::chain::ledger::Ledger;
use crate::chain::snapshots::report_rounds;
use crate::context::Context;
use crate::io::output::Output;
use crate::net::Net;
use crate::params::WINDOW;
use crate::replica::Replica;
use crate::store::record::NoteKind;
use crate::sync::catchup::Catchup;
use crate::sync::comparison::{Comparison, Game, is_seated, unseated_rounds};
use crate::sync::heirs::Heirs;
use crate::sync::snapshot::{Partials, Search};
use crate::types::{Desync, Manifest, Offer, PeerId, Position, Round, Time};
use crate::wire::Message;

/// A game that has not matched another seat's snapshot for this long is taken to be closed.
const IDLE_GAME_ROUNDS: u64 = 600;

/// To ask for a snapshot from here on declares that the peer runs no game, until one asks or stores one.
const NEVER: Position = Position(u64::MAX);

#[derive(Default)]
pub(crate) struct Snapshots {
    /// Those that the driver holds.
    held: Vec<Offer>,
    search: Option<Search>,
    partials: Partials,
    /// The position that the game last asked for a snapshot from.
    wanted: Option<Position>,
    /// The peer was started as one that runs no game, and none has asked for a snapshot since.
    runs_no_game: bool,
    /// The last position whose hash this seat has reported on other members' word alone. What is sealed
    /// up to there does not bind a game that comes to run here.
    repeated: Option<Position>,
    /// The last report that this peer published, and when.
    reported: Option<(Option<Offer>, Time)>,
    /// The period since which another seat has reported a snapshot past all of this peer's.
    outdone_since: Option<Round>,
    /// Where that one was, if its game did not follow. One liar can bring that about, so it is not `wanted`.
    missed: Option<Position>,
    /// The hash that last began or ended a desync. The ledger forgets a sealed one after a while.
    verdict: Option<Offer>,
    comparison: Comparison,
    /// It has this once it is about to leave.
    heirs: Option<Heirs>,
}

impl Snapshots {
    pub fn hold(&mut self, held: &[Manifest]) {
        let before = std::mem::replace(&mut self.held, held.iter().map(Manifest::offer).collect());
        // A game that stores one has a state, whatever was asked for earlier.
        if let Some(stored) = self.held().filter(|it| !before.contains(it)).max() {
            self.wanted = self.wanted.min(Some(stored.position));
        }
    }

    pub fn declare_no_game(&mut self) {
        self.runs_no_game = true;
    }

    fn held(&self) -> impl Iterator<Item = Offer> + Clone {
        self.held.iter().copied()
    }

    /// The log's list of the snapshots that are held.
    pub fn list(&self) -> NoteKind {
        NoteKind::Snapshots(self.held.clone())
    }

    /// What a checkpoint must carry on, besides that.
    pub fn notes(&self) -> impl Iterator<Item = NoteKind> {
        let (wanted, repeated) =
            (self.wanted.map(NoteKind::Wanted), self.repeated.map(NoteKind::Repeated));
        [self.verdict.map(NoteKind::Verdict), wanted, repeated].into_iter().flatten()
    }

    /// Takes back a note from the log, if it is one of those.
    pub fn recover(&mut self, note: &NoteKind) {
        match *note {
            NoteKind::Verdict(sealed) => self.verdict = Some(sealed),
            NoteKind::Wanted(position) => self.wanted = Some(position),
            NoteKind::Repeated(position) => self.repeated = Some(position),
            _ => {}
        }
    }

    /// The position of the snapshot that a newcomer will get: the newest that is sealed, or until one
    /// is, this peer's own.
    pub fn for_newcomers(&self, ledger: &Ledger) -> Option<Position> {
        let sealed = ledger.snapshots.sealed.last().copied();
        sealed.or(self.held().max()).map(|offer| offer.position)
    }

    /// The snapshots that the driver holds at the position of the verdict and of each sealed one, with those.
    fn compared<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = Desync> {
        let newest = ledger.snapshots.sealed.last().map(|it| it.position);
        let binding = ledger.snapshots.sealed.iter().filter(|it| Some(it.position) > self.repeated);
        self.verdict.iter().chain(binding).filter_map(move |&sealed| {
            let own = self.held().find(|own| own.position == sealed.position)?;
            Some(Desync { own, sealed, is_settled: Some(sealed.position) <= newest })
        })
    }

    /// The newest of those. At one position, a sealed hash overrules the verdict.
    fn last_compared(&self, ledger: &Ledger) -> Option<Desync> {
        self.compared(ledger).max_by_key(|it| it.own.position)
    }

    fn game(&self, me: PeerId, ledger: &Ledger) -> Game {
        let (held, wanted) = (self.held().collect(), self.wanted);
        // A snapshot that waits for its seal shows a game, whatever was declared.
        let is_absent = (self.runs_no_game || wanted == Some(NEVER))
            && !self.held().any(|it| ledger.snapshots.is_new(&it));
        Game { me, held, wanted, desync: self.desync(ledger), is_absent }
    }

    fn note_verdict(&mut self, cx: &mut Context, verdict: Offer) {
        self.verdict = Some(verdict);
        cx.append(NoteKind::Verdict(verdict).into());
    }

    /// Whether the game's state differed from other games' when they were last compared.
    pub fn desync(&self, ledger: &Ledger) -> Option<Desync> {
        self.last_compared(ledger).filter(|it| it.own != it.sealed)
    }

    /// Takes the reports in a block that the ledger has just applied.
    pub fn on_block(&mut self, me: PeerId, ledger: &Ledger, block: &Block) {
        self.comparison.on_round(ledger, block, me);
    }

    /// Logs the start and the end of a desync, so that they outlast the ledger's list. Call this after
    /// each round.
    pub fn note_desync(&mut self, cx: &mut Context, ledger: &Ledger) {
        let Some(Desync { own, sealed, .. }) = self.last_compared(ledger) else { return };
        let noted = self.verdict;
        let refutes = |it: Offer| self.held().any(|own| own.position == it.position && own != it);
        if noted != Some(sealed) && (own != sealed || noted.is_some_and(refutes)) {
            self.note_verdict(cx, sealed);
        }
    }

    /// Has a seat whose game takes no snapshots say that it waits, so that it blocks no seal.
    fn notice_idle_game(&mut self, ledger: &Ledger) {
        let newest = self.held().max().map(|it| it.position);
        let reports = ledger.snapshots.reports.values().flatten();
        let new = reports.filter(|it| ledger.snapshots.is_new(it)).map(|it| it.position);
        let past = new.filter(|&it| Some(it) > newest && it <= ledger.position).min();
        // A game that has been told of a desync has stopped for that.
        let past = past.filter(|_| self.desync(ledger).is_none());
        self.outdone_since = past.map(|_| self.outdone_since.unwrap_or(ledger.period()));
        if self.outdone_since.is_some_and(|it| ledger.period().since(it) >= IDLE_GAME_ROUNDS) {
            self.missed = self.missed.max(past);
        }
    }

    fn candidate(&self, me: PeerId, ledger: &Ledger) -> Option<Offer> {
        let unseated = self.comparison.candidate(ledger, &self.game(me, ledger));
        unseated.or_else(|| ledger.snapshots.candidate(self.held(), ledger.period()))
    }

    /// The snapshots that a driver must not drop to make room: the last that was compared with a
    /// sealed hash, one that games are split over, and the one that may be sealed next.
    pub fn needed(&self, me: PeerId, ledger: &Ledger) -> Vec<Offer> {
        let settled = self.compared(ledger).filter(|it| it.is_settled).map(|it| it.own).max();
        let last = self.desync(ledger).map(|it| it.own);
        // A game that differs may compute its state again from there.
        let agreed = self.compared(ledger).filter(|it| it.own == it.sealed).map(|it| it.own).max();
        [settled, last, agreed, self.candidate(me, ledger)].into_iter().flatten().collect()
    }

    /// The game asks for a snapshot at or after this position. Returns the first that will do, and a note to append.
    pub fn want(&mut self, at_least: Position) -> (Position, Option<NoteKind>) {
        // A game that starts can compute the state itself. One that then meets a gap has no better source.
        let unbound = self.repeated.filter(|_| at_least == Position(0)).map(|it| it + 1);
        self.missed = None;
        self.runs_no_game &= at_least == NEVER;
        let is_news = self.wanted.replace(at_least) != Some(at_least);
        (unbound.unwrap_or(at_least), is_news.then_some(NoteKind::Wanted(at_least)))
    }

    /// Begins to look for a sealed snapshot at or after this position, in place of any other.
    pub fn fetch(&mut self, net: &mut Net, at_least: Position, older: Option<Bytes>) {
        self.search = Some(Search::new(at_least, older, net.rng.u64(..)));
    }

    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        self.heirs.iter_mut().for_each(|it| it.on_message(from, message));
        if let Some(search) = &mut self.search {
            search.transfer.fetcher.on_message(net, from, message);
        }
    }

    pub fn is_only_holder(&mut self, net: &mut Net, ledger: &Ledger) -> Option<bool> {
        let heirs = self.heirs.get_or_insert_with(|| Heirs::new(net.now));
        heirs.are_lacking(net, ledger, |it| self.held.contains(it))
    }

    pub fn is_fetching(&self) -> bool {
        self.search.is_some()
    }

    pub fn partials(&self) -> &Partials {
        &self.partials
    }

    pub fn advance_search(
        &mut self,
        cx: &mut Context,
        replica: Option<&Replica>,
        catchup: &Catchup,
        is_running: bool,
    ) {
        let Self { search: Some(search), partials, .. } = self else { return };
        // History comes first while it keeps coming: a snapshot is of no use to a peer that is behind.
        let is_behind = replica.is_none() || catchup.is_busy();
        let answer = match replica {
            _ if !is_running => Some(None),
            _ if is_behind && !cx.is_stalled() => None,
            _ if catchup.is_about_to_leap(cx.net.now) => None,
            Some(replica) => search.advance(&mut cx.net, (replica.ledger(), cx.me), partials),
            None => Some(None),
        };
        self.search.take_if(|_| answer.is_some());
        cx.net.outputs.extend(answer.map(Output::Snapshot));
        cx.tick_soon();
    }

    /// What this member should report, if that is not what the others have from it.
    fn due_report(&self, ledger: &Ledger, game: &Game) -> Option<Option<Offer>> {
        let (me, comparison) = (game.me, &self.comparison);
        let (council, last) =
            (&ledger.term(ledger.head + 1).council, ledger.snapshots.reports.get(&me));
        if !is_seated(ledger, me) {
            return comparison.unseated_report(ledger, game);
        }
        if let Some(report) = comparison.giving_way(ledger, game) {
            return (last != Some(&report)).then_some(report);
        }
        if game.desync.is_some_and(|it| it.is_settled) {
            // Its game is known to be wrong, so it only withdraws what it has reported.
            return last.copied().flatten().filter(|it| ledger.snapshots.is_new(it)).map(|_| None);
        }
        let is_idle = self.missed > Some(game.newest()) && !game.is_split();
        let lacks_events = game.lacks_events() || is_idle;
        let report = match self.candidate(me, ledger) {
            Some(own) => Some(own),
            // Waiting lowers only the floor, which is no higher than what any other council needs.
            None if lacks_events && council.thresholds().liars == 0 => None,
            None => Some(game.correction(*last?, lacks_events)?),
        };
        let leads = ledger.snapshots.leader.is_some_and(|(leader, _)| report == Some(leader));
        (!leads && last != Some(&report)).then_some(report)
    }

    /// The report that is due, if this member's turn has come. Call this once a round.
    pub fn report(&mut self, cx: &mut Context, ledger: &Ledger) -> Option<Change> {
        self.notice_idle_game(ledger);
        let game = self.game(cx.me, ledger);
        if let Some(verdict) = self.comparison.review(ledger, &game) {
            self.note_verdict(cx, verdict);
            return None;
        }
        let (report, net) = (self.due_report(ledger, &game)?, &mut cx.net);
        // The seats that disagree with a leader have only a window in which to outnumber it.
        let most = if ledger.snapshots.leader.is_some() { WINDOW / 4 } else { u64::MAX };
        let wait = report_rounds(&ledger.term(ledger.head + 1).council).min(most);
        let wait = if is_seated(ledger, cx.me) { wait } else { unseated_rounds(ledger) };
        let is_on_its_way =
            |(last, then)| last == report && net.now.since(then) < net.time_to_seal();
        if !self.reported.is_some_and(is_on_its_way) && net.rng.u64(..wait) == 0 {
            net.counters.snapshot_reports += 1;
            self.reported = Some((report, net.now));
            let hearsay = report.filter(|it| !game.held.contains(it)).map(|it| it.position);
            if let Some(position) = hearsay.filter(|_| hearsay > self.repeated) {
                self.repeated = hearsay;
                cx.append(NoteKind::Repeated(position).into());
            }
            return Some(Change::Snapshot(report));
        }
        None
    }
}
