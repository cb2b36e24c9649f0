//! This peer's part in the game's snapshots: comparing them, reporting their hashes, and fetching one.
//!
//! The game hands its snapshots to the driver. Seats report their hashes, and the
//! [ledger](crate::chain::snapshots) seals the hash that enough of them agree on. A peer that has skipped
//! events can then fetch the sealed snapshot from anyone.

use crate::chain::{Change, Ledger, report_rounds};
use crate::io::Output;
use crate::members::sample::sample;
use crate::net::Net;
use crate::params::WINDOW;
use crate::sync::assembly::Assembly;
use crate::sync::fetch::{Fetcher, NARROWEST, Provider};
use crate::types::{Desync, Manifest, Offer, PeerId, Position, Round, Snapshot, Time};
use crate::wire::{Message, Object};

/// How many members besides its links a peer asks for a snapshot. This number is a guess.
const STRANGERS: usize = 4;

#[derive(Default)]
pub(crate) struct GameSnapshots {
    /// The snapshots that the driver holds.
    pub held: Vec<Manifest>,
    /// The least position of the snapshot that the game last asked for.
    wanted: Position,
    /// The download of a snapshot that is under way, with the seed that picks which members to ask
    /// besides this peer's links.
    search: Option<(Fetcher, u64)>,
    /// The pieces of a snapshot that have arrived. They are kept if a download fails, so that the
    /// next one resumes.
    partial: Option<Assembly<Offer>>,
    /// The last report of a snapshot's hash that this peer published, and when.
    reported: Option<(Option<Offer>, Time)>,
}

impl GameSnapshots {
    pub fn offers(&self) -> impl Iterator<Item = Offer> + Clone {
        self.held.iter().map(Manifest::offer)
    }

    /// The position of the snapshot that a newcomer will get: the newest sealed one, or else this peer's own.
    pub fn for_newcomers(&self, ledger: &Ledger) -> Option<Position> {
        ledger.snapshots.sealed.last().copied().or(self.offers().max()).map(|it| it.position)
    }

    /// The newest sealed snapshot that has a held one at the same position, paired with that held one.
    pub fn last_compared(&self, ledger: &Ledger) -> Option<Desync> {
        ledger.snapshots.sealed.iter().rev().find_map(|&sealed| {
            Some(Desync { own: self.offers().find(|it| it.position == sealed.position)?, sealed })
        })
    }

    /// The report of a snapshot's hash that this peer should publish, if it is a seat and the
    /// ledger does not have that report from it.
    fn due_report(&self, ledger: &Ledger, me: PeerId) -> Option<Option<Offer>> {
        let (council, sealed) = (&ledger.term(ledger.head + 1).council, &ledger.snapshots);
        council.seat_of(me)?;
        let (newest, last) = (self.offers().max(), sealed.reports.get(&me));
        let lacks_events = self.wanted > newest.map_or(Position(0), |it| it.position);
        let report = match sealed.candidate(self.offers(), ledger.head) {
            Some(own) => Some(own),
            // A seat whose game is waiting for a snapshot reports that only if the council
            // tolerates no liar. The report lowers the number of seats that must agree on a hash,
            // which has no effect in other councils.
            None if lacks_events && council.thresholds().liars == 0 => None,
            None => Some(newest.filter(|_| last == Some(&None))?),
        };
        let leads = sealed.leader.is_some_and(|(leader, _)| report == Some(leader));
        (!leads && last != Some(&report)).then_some(report)
    }

    /// Returns a report of a snapshot's hash to publish, if one is due and this seat's random turn
    /// has come. Call it once a round.
    pub fn report(&mut self, net: &mut Net, ledger: &Ledger) -> Option<Change> {
        let report = self.due_report(ledger, net.me)?;
        // Once a snapshot's hash is in the lead, seats that disagree have only one window in which
        // to outnumber it, so they report sooner.
        let most = if ledger.snapshots.leader.is_some() { WINDOW / 4 } else { u64::MAX };
        let wait = report_rounds(&ledger.term(ledger.head + 1).council).min(most);
        let is_under_way = |(last, then)| last == report && net.now < then + net.time_to_seal();
        (!self.reported.is_some_and(is_under_way) && net.rng.u64(..wait) == 0).then(|| {
            net.counters.snapshot_reports += 1;
            self.reported = Some((report, net.now));
            Change::Snapshot(report)
        })
    }

    /// Starts a search for a sealed snapshot at or after a position, in place of any earlier search.
    pub fn search(&mut self, net: &mut Net, at_least: Position) {
        (self.wanted, self.search) = (at_least, Some((Fetcher::new(NARROWEST), net.rng.u64(..))));
        self.partial.take_if(|it| it.name.position < at_least);
        net.tick_soon();
    }

    /// How many bytes of the snapshot that is being fetched have come, and how many it has in all.
    pub fn progress(&self) -> Option<(usize, usize)> {
        let partial = self.partial.as_ref()?;
        Some((partial.pieces().map(<[u8]>::len).sum(), partial.name.bytes as usize))
    }

    pub fn on_message(&mut self, now: Time, from: PeerId, message: &Message) {
        self.search.iter_mut().for_each(|(fetcher, _)| fetcher.on_message(now, from, message));
    }

    /// Continues the download of a snapshot, and emits `Output::Snapshot` once it has succeeded or
    /// failed. It fails if the peer has no ledger.
    pub fn advance(&mut self, net: &mut Net, ledger: Option<&Ledger>) {
        let Some((mut fetcher, seed)) = self.search.take() else { return };
        if ledger.is_some_and(|ledger| self.fetch(net, ledger, &mut fetcher, seed)) {
            self.search = Some((fetcher, seed));
            return net.tick_soon();
        }
        let found = self.partial.as_ref().and_then(|it| {
            let bytes = it.whole().or((it.name.bytes == 0).then(Vec::new))?.into();
            Some(Snapshot { position: it.name.position, bytes })
        });
        net.counters.snapshots_fetched += u64::from(found.is_some());
        self.partial.take_if(|_| found.is_some());
        net.outputs.push_back(Output::Snapshot(found));
    }

    /// Stores the snapshot's pieces that have arrived, and requests more. Returns whether any more
    /// can be expected.
    fn fetch(&mut self, net: &mut Net, ledger: &Ledger, fetcher: &mut Fetcher, seed: u64) -> bool {
        let newest = ledger.snapshots.sealed.last().filter(|it| it.position >= self.wanted);
        let begin = |it: &Offer| Assembly::new(*it, Object::Snapshot(it.name(), 0), it.hash);
        self.partial = self.partial.take().or_else(|| newest.map(begin));
        let Some(partial) = self.partial.as_mut().filter(|it| it.name.bytes > 0) else {
            return false;
        };
        while let Some((provider, object, bytes)) = fetcher.collect(net) {
            if !partial.take(object, bytes) {
                fetcher.ban(net, provider);
            }
        }
        let strangers = sample(ledger, net.me, seed).take(STRANGERS);
        fetcher.providers = Provider::among_links(net, None);
        fetcher.providers.extend(strangers.map(|contact| Provider { contact, head: Round(0) }));
        let may_get_it = partial.order(net, fetcher);
        fetcher.ask_again(net);
        // Providers drop a snapshot some time after a newer one is sealed. So if they no longer
        // have this one, its partial download is discarded.
        self.partial
            .take_if(|it| !may_get_it && Some(&it.name) != newest && fetcher.refusers() > 0);
        may_get_it && fetcher.objects().next().is_some()
    }
}
