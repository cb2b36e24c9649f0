//! When a peer fetches handovers: to prove where it starts, and afterwards to be able to show them to others.

use std::time::Duration;

use super::Catchup;
use crate::chain::archive::Archive;
use crate::chain::descent::Pin;
use crate::chain::ledger::Ledger;
use crate::chain::recovery::Countersigned;
use crate::context::Context;
use crate::sync::descents::Descents;
use crate::types::{Contact, Mark, Time};

/// Strangers are asked only to make up this many provers.
const FEW_PROVERS: usize = 3;
/// How many neighbours are asked in turn to fill a gap in the archive, and how long each has at least.
const FILLERS: u8 = 3;
const FILLING_PAUSE: Duration = Duration::from_secs(1);

/// The tries at filling the archive's gap before some trustees.
pub(super) struct Filling {
    before: Mark,
    server: Option<Contact>,
    tries: u8,
    due: Time,
}

impl Catchup {
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    pub fn archive_mut(&mut self) -> &mut Archive {
        &mut self.archive
    }

    /// Notes which lasting contacts have nothing that was sealed since the `latest` recovery. Call this once a round.
    pub fn review_left_behind(&mut self, own: Option<&Ledger>, latest: &Countersigned) {
        let reached = self.descents.best().and_then(|it| it.reach()).map(|it| it.0);
        let end = Some((latest.terms.history, latest.through()));
        let others = self.roots.lasting_contacts.iter().map(|it| it.id);
        let others = others.filter(|&it| self.bootstrap.last_claim(it).is_some_and(|it| it <= end));
        let is_behind = |own: &Ledger| self.is_wary(own) || Some((own.history(), own.head)) <= end;
        let is_one = self.standing.is_lasting && own.is_none_or(is_behind);
        let all = others.chain(is_one.then_some(self.bootstrap.me.id));
        self.left_behind = all.filter(|_| reached == Some(latest.terms.history)).collect();
    }

    /// Fetches the handovers that are wanted, if any.
    pub(super) fn trace(&mut self, cx: &mut Context, own: Option<&Ledger>, is_new: bool) {
        let is_skipping = self.skip.as_ref().is_some_and(|it| it.wants_proof);
        let is_leaping = self.leap.as_ref().is_some_and(|it| it.is_in_sight());
        if !is_skipping && !is_leaping && !self.vetting.wants_proof() {
            return own.into_iter().for_each(|own| self.fill_archive(cx, own));
        }
        let Some(pin) = self.rule(is_new).pin(own) else { return };
        // A replay passes one pin after another, and what is proved from the first holds all the way.
        let is_on_the_way = |it: Mark| Pin::Trustees(it) == pin;
        if is_skipping || !self.descents.best().is_some_and(|it| it.marks().any(is_on_the_way)) {
            self.descents.start_from(cx.net.now, pin);
        }
        let mut peers = Vec::from_iter(self.bootstrap.answers.iter().map(|it| it.0));
        let is_known = |it: &Contact| own.is_some_and(|own| own.roster.address(it.id).is_some());
        let is_asked = |it: &Contact| self.descents.of(it.id).is_some();
        peers.sort_by_key(|it| (!self.roots.names(it.id), !is_known(it), !is_asked(it), it.id));
        let trusted = peers.iter().filter(|it| self.roots.names(it.id) || is_known(it)).count();
        peers.truncate(trusted.max(FEW_PROVERS));
        self.descents.advance(&mut cx.net, (&cx.world, &mut cx.notary), &peers);
    }

    /// A peer that has skipped lacks the handovers of its absence, which the tickets that name it need. In a small
    /// world it also gets those since the founding, for newcomers with no ticket.
    fn fill_archive(&mut self, cx: &mut Context, own: &Ledger) {
        let Some((before, from)) = self.archive.gap() else {
            return self.descents = Descents::default();
        };
        self.descents.save(&mut self.archive, before);
        if self.archive.gap() != Some((before, from)) || self.is_busy() {
            return;
        }
        let (net, is_small) = (&mut cx.net, own.councils().all(|it| !it.is_large()));
        let pin = from.map(Pin::Trustees).or(is_small.then(|| Pin::Founding(own.founding())));
        self.filling.take_if(|it| it.before != before);
        let filling =
            self.filling.get_or_insert(Filling { before, server: None, tries: 0, due: net.now });
        if net.now >= filling.due && (filling.server.is_none() || self.descents.is_idle()) {
            let links = net.neighbours.iter().map(|&id| &net[id]);
            let servers = links
                .filter(|it| it.alive && it.heartbeat.flags.serving && filling.tries < FILLERS);
            let servers = Vec::from_iter(servers.filter_map(|it| it.route));
            (filling.server, filling.due) = (net.rng.choice(servers), net.now + FILLING_PAUSE);
            filling.tries += u8::from(filling.server.is_some());
            self.descents = Descents::default();
        }
        if let Some((pin, server)) = pin.zip(filling.server) {
            self.descents.start_from(net.now, pin);
            self.descents.advance(net, (&cx.world, &mut cx.notary), &[server]);
        }
    }
}
