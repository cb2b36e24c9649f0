//! The owner's business at a peer: roll calls, revocations, amendments, and certificates that are dated ahead.

use std::time::Duration;

use crate::chain::change::{Application, Change};
use crate::chain::histories::Histories;
use crate::chain::ledger::Ledger;
use crate::chain::recovery::Rejected;
use crate::context::Context;
use crate::members::roll_call;
use crate::net::poll::Poll;
use crate::params::FULL_MESH;
use crate::replica::Replica;
use crate::sync::catchup::Catchup;
use crate::types::{Cause, Date, PeerId, Roll, Time};
use crate::wire::Presence;

const MAX_COMMANDS: usize = 64;
/// A roll call waits for a longer history that a peer claims, unless none of it has come for this long.
const FETCH_PATIENCE: Duration = Duration::from_secs(5);
/// How long the status tells of an application that was dated ahead.
const TELL_OF_DATE: Duration = Duration::from_secs(60);

/// The owner's business that is under way at this peer.
#[derive(Default)]
pub(crate) struct OwnerTasks {
    roll_call: Option<Poll<Presence>>,
    /// When that began, or the last one did.
    called: Time,
    /// When a replay last brought a round. Rounds that are sealed meanwhile do not show that more will come.
    fetched: Time,
    /// The driver waits for its result.
    is_awaited: bool,
    /// The last roll call's result.
    roll: Option<Roll>,
    /// Published again now and then, until the ledger has them.
    commands: Vec<Change>,
    publish_at: Time,
    /// What this machine's wall clock says, if the driver has one.
    today: Option<Date>,
    /// When it last turned down an application that was dated ahead.
    saw_date_ahead: Option<Time>,
}

impl OwnerTasks {
    pub fn set_date(&mut self, today: Date) {
        self.today = Some(today);
    }

    pub fn is_dated_ahead(&self, ledger: &Ledger, issued: Date) -> bool {
        ledger.gate.is_dated_ahead(issued, self.today)
    }

    /// Whether this peer's own certificate is.
    pub fn has_certificate_ahead(&self, cx: &Context, ledger: &Ledger) -> bool {
        cx.identity.certificate().is_some_and(|it| self.is_dated_ahead(ledger, it.validity.issued))
    }

    /// Whether a newcomer's is, so that this peer does not sponsor it.
    pub fn turns_down(&mut self, now: Time, ledger: &Ledger, application: &Application) -> bool {
        let is_ahead = application
            .certificate
            .is_some_and(|it| self.is_dated_ahead(ledger, it.validity.issued));
        if is_ahead {
            self.saw_date_ahead = Some(now);
        }
        is_ahead
    }

    /// Whether a sponsor may turn this peer down for its certificate's date. A sponsor does not say so.
    fn may_seem_ahead(cx: &Context, ledger: &Ledger) -> bool {
        cx.identity.certificate().is_some_and(|own| ledger.gate.may_seem_ahead(own.validity.issued))
    }

    /// What to add to the reason in a status, while a certificate is or may be held back for its date.
    pub fn date_advice(&self, cx: &Context, ledger: &Ledger, cause: Cause) -> &'static str {
        let is_recent = |then| cx.net.now.since(then) < TELL_OF_DATE;
        if self.has_certificate_ahead(cx, ledger) || self.saw_date_ahead.is_some_and(is_recent) {
            ". A certificate is not used, since it is dated over a day ahead of this machine's clock; \
             check this clock and the owner's"
        } else if cause == Cause::AwaitingPlace && Self::may_seem_ahead(cx, ledger) {
            ". Its certificate is dated over a day ahead of the world's date; if this wait lasts, \
             check the members' clocks, since one that is days behind lets no such peer in"
        } else if self.today.is_some_and(|it| ledger.gate.is_far_past(it)) {
            ". Certificates expire by a date that is over a day ahead of this machine's; if this machine is right, \
             the owner can take that date back by changing any setting"
        } else {
            ""
        }
    }

    /// Begins a roll call that the driver waits for, unless there is one.
    pub fn call_roll(&mut self, cx: &Context, ledger: &Ledger) {
        if !std::mem::replace(&mut self.is_awaited, true) {
            (self.roll_call, self.called) = (Some(roll_call::begin(ledger, cx.me)), cx.net.now);
        }
    }

    /// The result of the last roll call, whoever began it.
    pub fn last_roll(&self) -> Option<&Roll> {
        self.roll.as_ref()
    }

    /// The same, unless the driver waits for a later one.
    pub fn awaited_roll(&self) -> Option<&Roll> {
        self.roll.as_ref().filter(|_| !self.is_awaited)
    }

    /// A replay has brought a round.
    pub fn on_replay(&mut self, now: Time) {
        self.fetched = now;
    }

    /// Takes an authentic revocation or amendment to publish.
    pub fn publish(&mut self, command: Change) -> Result<(), Rejected> {
        if self.commands.len() == MAX_COMMANDS {
            return Err(Rejected::NotLive);
        }
        self.commands.push(command);
        self.publish_at = Time(0);
        Ok(())
    }

    /// Moves the roll call along.
    pub fn advance_roll_call(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        (catchup, histories): (&Catchup, &Histories),
        (own, is_running): (Presence, bool),
    ) {
        let (ledger, head_elsewhere) = (replica.ledger(), replica.head_elsewhere());
        let net = &mut cx.net;
        // A recovery would give up the rounds that wait for witnesses.
        if catchup.is_holding(ledger) && is_running {
            self.fetched = net.now;
            return self.roll_call.iter_mut().for_each(|poll| _ = poll.advance(net));
        }
        let may_fetch = net.now.since(self.fetched.max(self.called)) < FETCH_PATIENCE;
        let is_ahead = |it: &Presence| it.head > ledger.head && it.history >= ledger.history();
        // All the members that a newcomer knows may be gone.
        let is_behind = head_elsewhere > ledger.head && catchup.is_wary(ledger);
        if let Some(poll) = &mut self.roll_call
            && poll.advance(net)
            && !(may_fetch && (is_behind || poll.answers().any(|(_, it)| is_ahead(it))))
        {
            // A replay has brought members that were not asked, and they may have a longer history still.
            let again = roll_call::begin(ledger, cx.me);
            if self.fetched >= self.called && !poll.covers(&again) {
                (*poll, self.called) = (again, net.now);
                return;
            }
            self.roll = Some(roll_call::count(poll, (ledger, histories), cx.me, own));
            (self.roll_call, self.is_awaited) = (None, false);
        }
    }

    /// Calls the roll if that is due, and returns what to publish again until it is sealed: commands, and the date.
    pub fn review(&mut self, cx: &Context, ledger: &Ledger) -> Vec<Change> {
        let net = &cx.net;
        // Where everyone is linked to everyone, it costs little to know at all times who is missing.
        if self.roll_call.is_none()
            && net.spared.is_empty()
            && ledger.members() <= FULL_MESH
            && cx.progress.is_stalled(net)
            && net.now.since(self.called) >= net.time_to_seal()
        {
            (self.roll_call, self.called) = (Some(roll_call::begin(ledger, cx.me)), net.now);
        }
        self.commands.retain(|command| match command {
            Change::Revoke(revocation) => !ledger.gate.has_revoked(revocation),
            Change::Amend(amendment) => amendment.settings.revision > ledger.revision(),
            _ => false,
        });
        let clock = self.today.filter(|&it| {
            ledger.gate.wants_clock(cx.me, it)
                && ledger.term(ledger.head + 1).council.seat_of(cx.me).is_some()
        });
        if (self.commands.is_empty() && clock.is_none()) || net.now < self.publish_at {
            return Vec::new();
        }
        self.publish_at = net.now + net.time_to_seal();
        self.commands.iter().cloned().chain(clock.map(Change::Today)).collect()
    }

    /// Takes an answer to the roll call. One who is ahead is asked for its history.
    pub fn on_present(
        &mut self,
        cx: &mut Context,
        (ledger, catchup): (&Ledger, &mut Catchup),
        from: PeerId,
        presence: Presence,
    ) {
        if let Some(poll) = &mut self.roll_call
            && poll.on_answer(from, presence)
            && presence.head > ledger.head
            && let Some(contact) = ledger.roster.address(from)
        {
            catchup.call(&mut cx.net, &[contact]);
        }
    }
}
