//! When a member acts on its place on the roster, and when one that leaves may go.

use super::sponsoring::has_room_for_newcomer;
use super::{Exit, Membership, Rest};
use crate::chain::change::{Application, Change};
use crate::chain::ledger::Ledger;
use crate::chain::parcel::Parcel;
use crate::chain::roster::Member;
use crate::context::Context;
use crate::council::fence::Fence;
use crate::net::link::Link;
use crate::params;
use crate::params::{QUIET_BATCH, WINDOW};
use crate::replica::Replica;
use crate::timeouts;
use crate::types::{Cause, Contact, PeerId, Phase, Round, Time};

/// A hello is allowed the slack of this many hops. Six did worse than none (journal 6202).
const HELLO_HOPS: u32 = 4;

impl Membership {
    pub fn contact(&self) -> Contact {
        self.contact
    }

    pub fn set_contact(&mut self, contact: Contact) {
        self.contact = contact;
        self.hurry();
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving
    }

    pub fn rest(&self) -> Option<Rest> {
        self.rest
    }

    /// Begins to leave for a while, unless it is leaving already.
    pub fn suspend(&mut self, now: Time) {
        if !self.leaving {
            self.leave(now);
            self.rest = Some(Rest::HandingOver);
        }
    }

    /// Takes whether this leaver [must stay](Self::must_stay). Returns whether it is suspended, and so must not stop.
    pub fn review_rest(&mut self, cx: &Context, ledger: Option<&Ledger>, must_stay: bool) -> bool {
        let member = |id| ledger?.roster.find(id).map(|it| it.1).filter(|it| it.until.is_none());
        // That includes a friend who is still on its way back to the roster.
        let plays_on = |(_, link): (_, &Link)| link.alive && !link.heartbeat.flags.leaving;
        // The last one out rests in its seat, which is needed again as soon as another comes back.
        let is_needed = member(cx.me).is_some() && (must_stay || cx.net.links().any(plays_on));
        self.rest = self.rest.map(|rest| match rest {
            Rest::HandingOver | Rest::Needed if must_stay => rest,
            _ if is_needed => Rest::Needed,
            _ => Rest::Resting,
        });
        self.rest.is_some()
    }

    /// If its leave was sealed, it now joins again as any member does that finds itself dismissed.
    pub fn resume(&mut self) {
        if self.rest.take().is_some() {
            (self.leaving, self.exit, self.dismissed) = (false, Exit::Listen, None);
            self.hurry();
        }
    }

    /// Whether it has been live in this run.
    pub fn has_been_live(&self) -> bool {
        self.has_been_live
    }

    pub fn note_phase(&mut self, phase: Phase) {
        self.has_been_live |= phase == Phase::Live;
    }

    pub fn note_waiting_command(&mut self, is_waiting: bool) {
        self.has_command_waiting = is_waiting;
    }

    /// This peer delivers a round in which it had a seat.
    pub fn note_seat(&mut self, round: Round) {
        self.last_seated = Some(round);
    }

    /// Whether to publish a newcomer's application, which `from` has sent.
    pub fn would_sponsor(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        from: PeerId,
        application: &Application,
    ) -> bool {
        let ledger = replica.ledger();
        application.contact.id == from
            && ledger.roster.has_use_for(application)
            && self.hears(&cx.net, from)
            && (ledger.roster.find(from).is_some() || has_room_for_newcomer(cx, replica))
            && application.is_valid(&ledger.world, replica.clock().read(cx.net.now).0)
            && ledger.gate.admits(from, application.certificate.as_ref()).is_ok()
            && application.possesses_its_key(cx.notary.scheme)
    }

    /// Applies to join if it is no member, and returns the changes to publish. Call this once a round.
    pub fn review(
        &mut self,
        cx: &mut Context,
        (replica, fence): (&Replica, &Fence),
        (phase, cause): (Phase, Cause),
        may_renew: bool,
    ) -> Vec<Change> {
        let live = phase == Phase::Live;
        let certificate = cx.identity.certificate().filter(|_| may_renew);
        let net = &mut cx.net;
        let ledger = replica.ledger();
        // A member is counted on, so a peer first shows that it can follow and has a log.
        let follows = replica.head_elsewhere() <= cx.log.delivered().0 + WINDOW / 2
            && cx.log.delivered().0 > Round(0);
        let is_gaining =
            self.is_gaining(replica.head_elsewhere(), cx.log.delivered().0) && net.has_hubs;
        // One that is just back from a cut has shown that, and rejoins while it replays.
        let is_back = |then| {
            self.has_been_live && net.now.since(then) < net.duration(timeouts::APPLY_WHILE_BEHIND)
        };
        let is_back = replica.fell_behind().is_some_and(is_back);
        if follows || is_gaining || is_back {
            let head = if follows { ledger.head } else { replica.head_elsewhere() };
            self.apply(net, (ledger, cx.notary.scheme), &cx.identity, fence, (head, is_back));
        }
        let mut changes = self.accusations(net, ledger, live);
        if live {
            changes.extend(self.reminder(net, ledger, replica.clock().read(net.now).0));
        }
        // One that has just returned may say `Ready` before its fence, since a first seat is over a window away.
        if (live || cause == Cause::Rejoining) && fence.may_publish(ledger.head) {
            changes.extend(self.own_change(
                net,
                (ledger, fence),
                certificate,
                cx.claimed.filter(|it| ledger.version() <= *it).unwrap_or(cx.newest),
            ));
        }
        changes.extend(self.release_applications(cx, ledger).into_iter().filter(|_| live));
        // A voter that a naming has dismissed signs for its successors in its last term.
        let is_replaced = ledger.namings() > 0 && !ledger.may_join_as_voter(cx.me);
        let signs = live || (cause == Cause::Rejoining && is_replaced);
        changes.splice(..0, self.sign_as_trustee(cx, ledger, signs, &changes));
        changes
    }

    /// Whether a newcomer will have caught up by the time that a join takes effect. A busy world's rounds are
    /// replayed at about four times their pace, so it need not wait for the one before it begins the other.
    fn is_gaining(&mut self, head_elsewhere: Round, delivered: Round) -> bool {
        let lag = head_elsewhere.since(delivered);
        let is_replaying = delivered > Round(0) && !self.has_been_live;
        self.greatest_lag = if is_replaying { self.greatest_lag.max(lag) } else { 0 };
        lag <= 2 * WINDOW && lag + WINDOW <= self.greatest_lag
    }

    /// The signature that it owes as a trustee, and its resignation if it leaves with these `changes`.
    fn sign_as_trustee(
        &mut self,
        cx: &Context,
        ledger: &Ledger,
        live: bool,
        changes: &[Change],
    ) -> Vec<Change> {
        let secret = cx.identity.vote_secret().filter(|_| live && self.has_its_key(ledger));
        let Some((secret, (_, me))) = secret.zip(ledger.roster.find(cx.me)) else {
            return Vec::new();
        };
        let (rules, trusteeship) = ((&ledger.world, cx.notary.scheme), &ledger.trusteeship);
        let is_due = cx.net.now >= self.endorse_at;
        let owed =
            is_due.then(|| trusteeship.endorsement(rules, (me, secret), ledger.head)).flatten();
        if owed.is_some() {
            self.endorse_at = cx.net.now + cx.net.time_to_seal();
        }
        let leaves = changes.iter().any(|it| matches!(it, Change::Leave | Change::LeaveSoon));
        owed.into_iter()
            .chain(leaves.then(|| trusteeship.resignation(rules, secret)).flatten())
            .collect()
    }

    /// Signs a hello if one is due, once this peer knows which rounds are open.
    pub fn greet(&mut self, cx: &mut Context, replica: &Replica, fence: &Fence) -> Option<Parcel> {
        let is_moving = cx.progress.advanced().is_some() && !cx.is_stalled();
        let net = &mut cx.net;
        let (ledger, window, clock) = (replica.ledger(), replica.window(), replica.clock());
        let head_elsewhere = replica.head_elsewhere();
        let has_listened = clock.round_elsewhere(net.now).is_some()
            || net.neighbours.is_empty()
            || net.now.since(cx.progress.started()) > net.duration(timeouts::HEAR_THE_CLOCK);
        // The end of the round under way may be too near to reach everyone.
        // A hello is always gossiped, so it must be early to get into a draft.
        let has_ingress = ledger.term(ledger.head + 1).council.has_ingress();
        let early = cx.timing.stable_age + net.round * params::EARLY_ROUNDS;
        let soon = clock.read(net.now + if has_ingress { early } else { net.round }).0;
        // The neighbours that accuse this peer may also say that it is behind.
        let is_suspected = ledger.roster.find(cx.me).is_some_and(|(_, me)| me.suspected.is_some());
        // A quiet world would seal the last rounds before the fence only with the rest of their batch.
        let ends_a_lull = window.is_quiet(ledger.head + 1)
            && !fence.is_passed(ledger.head)
            && fence.is_passed(ledger.head + QUIET_BATCH);
        // A hello for the last open round comes too late if the neighbours have gone past that.
        let is_level = head_elsewhere <= ledger.head
            || (head_elsewhere <= ledger.head + WINDOW / 2 && soon <= window.last());
        let is_due = has_listened
            && (!fence.is_known() || is_suspected || ends_a_lull)
            && (is_level || is_suspected);
        // In a slow world it would reach only some hubs in time, and contest its round and all that ride with that.
        // A suspect has no time to spare.
        let hops = if net.budget.is_world_slow() && !is_suspected { HELLO_HOPS } else { 0 };
        let slack = net.budget.slack() * hops;
        let soon = soon + slack.div_duration_f64(net.round) as u64;
        is_due.then(|| self.hello(net, ledger, &cx.identity, fence, (soon, is_level, is_moving)))?
    }

    /// Whether a round still needs this leaving peer's vote, or its links have yet to seal the last that did.
    pub fn must_stay(&mut self, cx: &Context, ledger: &Ledger, has_calls: bool) -> bool {
        // Until a later council has sealed something, the last one may yet need this peer's votes.
        let is_listed = ledger.roster.find(cx.me).is_some();
        self.keeps_the_only_copy(cx, ledger)
            || is_listed && (self.has_duties(cx, ledger, has_calls) || self.lingers(cx))
    }

    /// Whether it is off the roster, and no application of its own can put it back.
    pub fn is_gone(&self, ledger: &Ledger) -> bool {
        ledger.roster.find(self.contact.id).is_none() && ledger.head + 1 >= self.applied_until
    }

    /// Whether the roster still counts on this peer. One that stays on it only sees the others
    /// off, and finishes its calls.
    fn has_duties(&self, cx: &Context, ledger: &Ledger, has_calls: bool) -> bool {
        let Some((_, me)) = ledger.roster.find(cx.me) else { return false };
        let is_last = self.exit == Exit::Stay && !ledger.roster.has_departing();
        match me.until {
            Some(_) if me.vote_key.is_none() => has_calls,
            // It waits for the first round without it, unless nobody is left to seal that.
            Some(until) => until > ledger.head + u64::from(cx.is_stalled()),
            None => !is_last || has_calls,
        }
    }

    /// Whether this seat has had its last round, and no honest voter that stays is sure to have that round too.
    ///
    /// Rounds are sealed side by side. So a council that has sealed a round without this peer may still
    /// lack the last ones with it, and nobody else may have their proofs.
    pub fn keeps_the_only_copy(&self, cx: &Context, ledger: &Ledger) -> bool {
        let last = self.last_seated;
        let is_over = |me: &Member| me.until.is_some_and(|until| until <= ledger.head + 1);
        let stays = |link: &Link| ledger.roster.find(link.peer).is_some_and(|it| it.1.is_voter());
        last.is_some()
            && ledger.members() <= params::FULL_MESH
            && ledger.roster.find(cx.me).is_none_or(|(_, me)| is_over(me))
            && cx.net.links().filter(|(_, it)| stays(it) && Some(it.heartbeat.head) >= last).count()
                <= ledger.term(ledger.head + 1).council.thresholds().liars
    }

    /// Whether a peer without duties should stay a little longer, for members that listen to it.
    fn lingers(&mut self, cx: &Context) -> bool {
        let dismissed = *self.dismissed.get_or_insert(cx.net.now);
        let waits = |(_, link): (_, &Link)| {
            // A leaver stays until a heartbeat has told it that the last one out has its rounds.
            let is_untold = self.exit == Exit::Stay && link.heartbeat_sent_at <= Some(dismissed);
            let flags = link.heartbeat.flags;
            link.alive && ((flags.needs_you && flags.serving) || (flags.leaving && is_untold))
        };
        cx.net.now.since(dismissed) < cx.net.duration(timeouts::LINGER) && cx.net.links().any(waits)
    }
}
