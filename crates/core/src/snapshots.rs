//! The game's snapshots: a seat's reports of their hashes, noticing a desync, and fetching a sealed one.

use bytes::Bytes;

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
use crate::sync::snapshot::{Partial, Search};
use crate::types::{Desync, Manifest, Offer, PeerId, Position, Round, Time};
use crate::wire::Message;

/// A seat whose game has not matched another's report for this long has no game, or a closed one.
const IDLE_GAME_ROUNDS: u64 = 600;

#[derive(Default)]
pub(crate) struct Snapshots {
    /// Those that the driver holds.
    held: Vec<Offer>,
    search: Option<Search>,
    partial: Partial,
    /// The position that the game last asked for a snapshot from.
    wanted: Position,
    /// The last report that this peer published, and when.
    reported: Option<(Option<Offer>, Time)>,
    /// The head since which another seat has reported a snapshot past all of this peer's.
    outdone_since: Option<Round>,
    /// The sealed hash that last began or ended a desync. The ledger forgets it after a while.
    verdict: Option<Offer>,
}

impl Snapshots {
    pub fn hold(&mut self, held: &[Manifest]) {
        self.held = held.iter().map(Manifest::offer).collect();
    }

    fn held(&self) -> impl Iterator<Item = Offer> + Clone {
        self.held.iter().copied()
    }

    /// The log's list of the snapshots that are held.
    pub fn list(&self) -> NoteKind {
        NoteKind::Snapshots(self.held.clone())
    }

    /// What a checkpoint must carry on of a desync.
    pub fn verdict(&self) -> Option<NoteKind> {
        self.verdict.map(NoteKind::Verdict)
    }

    /// Takes back a note from the log, if it is that.
    pub fn recover(&mut self, note: &NoteKind) {
        if let NoteKind::Verdict(sealed) = note {
            self.verdict = Some(*sealed);
        }
    }

    /// The position of the snapshot that a newcomer will get: the newest that is sealed, or until one
    /// is, this peer's own.
    pub fn for_newcomers(&self, ledger: &Ledger) -> Option<Position> {
        let sealed = ledger.snapshots.sealed.last().copied();
        sealed.or(self.held().max()).map(|offer| offer.position)
    }

    /// The newest sealed snapshot at whose position the driver holds one, and that one.
    fn last_compared(&self, ledger: &Ledger) -> Option<Desync> {
        self.verdict.iter().chain(&ledger.snapshots.sealed).rev().find_map(|&sealed| {
            let own = self.held().find(|own| own.position == sealed.position)?;
            Some(Desync { own, sealed })
        })
    }

    /// Whether the game's state differed from the world's when they were last compared.
    pub fn desync(&self, ledger: &Ledger) -> Option<Desync> {
        self.last_compared(ledger).filter(|it| it.own != it.sealed)
    }

    /// Logs the start and the end of a desync, so that they outlast the ledger's list. Call this after
    /// each round.
    pub fn note_desync(&mut self, cx: &mut Context, ledger: &Ledger) {
        let Some(Desync { own, sealed }) = self.last_compared(ledger) else { return };
        let noted = self.verdict;
        let refutes = |it: Offer| self.held().any(|own| own.position == it.position && own != it);
        if noted != Some(sealed) && (own != sealed || noted.is_some_and(refutes)) {
            self.verdict = Some(sealed);
            cx.append(NoteKind::Verdict(sealed).into());
        }
    }

    /// Has a seat whose game takes no snapshots say that it waits, so that it blocks no seal.
    fn notice_idle_game(&mut self, ledger: &Ledger) {
        let newest = self.held().max().map(|it| it.position);
        let reports = ledger.snapshots.reports.values().flatten();
        let new = reports.filter(|it| ledger.snapshots.is_new(it)).map(|it| it.position);
        let past = new.filter(|&it| Some(it) > newest && it <= ledger.position).min();
        self.outdone_since = past.map(|_| self.outdone_since.unwrap_or(ledger.head));
        if self.outdone_since.is_some_and(|it| ledger.head.since(it) >= IDLE_GAME_ROUNDS) {
            self.wanted = self.wanted.max(past.unwrap_or_default());
        }
    }

    fn candidate(&self, ledger: &Ledger) -> Option<Offer> {
        ledger.snapshots.candidate(self.held(), ledger.head)
    }

    /// The snapshots that a driver must not drop to make room: the last that was compared with a
    /// sealed hash, and the one that may be sealed next.
    pub fn needed(&self, ledger: &Ledger) -> Vec<Offer> {
        self.last_compared(ledger)
            .map(|it| it.own)
            .into_iter()
            .chain(self.candidate(ledger))
            .collect()
    }

    /// Begins to look for a sealed snapshot at or after this position, in place of any other.
    pub fn fetch(&mut self, net: &mut Net, at_least: Position) {
        self.search = Some(Search::new(at_least, net.rng.u64(..)));
        self.wanted = at_least;
    }

    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        if let Some(search) = &mut self.search {
            search.fetcher.on_message(net, from, message);
        }
    }

    /// How many bytes of the snapshot that it is fetching have come, and how many there are.
    pub fn progress(&self) -> Option<(usize, usize)> {
        let partial = self.partial.as_ref()?;
        Some((partial.pieces().map(Bytes::len).sum(), partial.id.bytes as usize))
    }

    pub fn advance_search(
        &mut self,
        cx: &mut Context,
        replica: Option<&Replica>,
        catchup: &Catchup,
        is_running: bool,
    ) {
        let Self { search: Some(search), partial, .. } = self else { return };
        // History comes first while it keeps coming: a snapshot is of no use to a peer that is behind.
        let is_behind = replica.is_none() || catchup.is_busy();
        let answer = match replica {
            _ if !is_running => Some(None),
            _ if is_behind && !cx.is_stalled() => None,
            Some(replica) => search.advance(&mut cx.net, (replica.ledger(), cx.me), partial),
            None => Some(None),
        };
        self.search.take_if(|_| answer.is_some());
        cx.net.outputs.extend(answer.map(Output::Snapshot));
        cx.tick_soon();
    }

    /// What this seat should report, if that is not what the ledger has from it.
    fn due_report(&self, me: PeerId, ledger: &Ledger) -> Option<Option<Offer>> {
        let (council, last) =
            (&ledger.term(ledger.head + 1).council, ledger.snapshots.reports.get(&me));
        council.seat_of(me)?;
        if self.desync(ledger).is_some() {
            // Its game is known to be wrong, so it only withdraws what it has reported.
            return last.copied().flatten().filter(|it| ledger.snapshots.is_new(it)).map(|_| None);
        }
        let newest = self.held().max();
        let lacks_events = self.wanted > newest.map_or(Position(0), |it| it.position);
        let report = match self.candidate(ledger) {
            Some(own) => Some(own),
            // Waiting lowers only the floor, which is no higher than what any other council needs.
            None if lacks_events && council.thresholds().liars == 0 => None,
            None => Some(newest.filter(|_| last == Some(&None))?),
        };
        let leads = ledger.snapshots.leader.is_some_and(|(leader, _)| report == Some(leader));
        (!leads && last != Some(&report)).then_some(report)
    }

    /// The report that is due, if this seat's turn has come. Call this once a round.
    pub fn report(&mut self, cx: &mut Context, ledger: &Ledger) -> Option<Change> {
        self.notice_idle_game(ledger);
        let (report, net) = (self.due_report(cx.me, ledger)?, &mut cx.net);
        // The seats that disagree with a leader have only a window in which to outnumber it.
        let most = if ledger.snapshots.leader.is_some() { WINDOW / 4 } else { u64::MAX };
        let wait = report_rounds(&ledger.term(ledger.head + 1).council).min(most);
        let is_on_its_way =
            |(last, then)| last == report && net.now.since(then) < net.time_to_seal();
        if !self.reported.is_some_and(is_on_its_way) && net.rng.u64(..wait) == 0 {
            net.counters.snapshot_reports += 1;
            self.reported = Some((report, net.now));
            return Some(Change::Snapshot(report));
        }
        None
    }
}
