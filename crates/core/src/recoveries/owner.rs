//! The owner's business at a peer: revocations, amendments, and certificates that are dated ahead.

use std::time::Duration;

use crate::chain::change::{Application, Change};
use crate::chain::ledger::Ledger;
use crate::chain::recovery::Rejected;
use crate::context::Context;
use crate::members::next_council::{self, is_able};
use crate::timeouts;
use crate::types::{Cause, Date, LedgerVersion, Revocation, Round, Time};

const MAX_COMMANDS: usize = 64;
/// How long the status tells of an application that was dated ahead.
const TELL_OF_DATE: Duration = Duration::from_secs(60);

/// The owner's business that is under way at this peer.
#[derive(Default)]
pub(crate) struct OwnerTasks {
    /// Published again now and then, until the ledger has them. Each is with the time at which it came.
    commands: Vec<(Change, Time)>,
    /// The bans among those that have gone out. Anyone may publish them again, so none is refused until it is spent.
    out: Vec<Revocation>,
    /// One of the commands is held back, since the council that it would bring could not vote.
    is_waiting: bool,
    publish_at: Time,
    /// The log must reach this round before a command is confirmed.
    pub settled_by: Round,
    /// What this machine's wall clock says, if the driver has one.
    today: Option<Date>,
    /// When it last turned down an application that was dated ahead.
    saw_date_ahead: Option<Time>,
}

impl OwnerTasks {
    pub fn set_date(&mut self, today: Date) {
        self.today = Some(today);
    }

    pub fn today(&self) -> Option<Date> {
        self.today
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

    /// Whether this peer is a member that needs a certificate, and has none that is valid.
    fn is_only_spared(&self, cx: &Context, Ledger { gate, roster, .. }: &Ledger) -> bool {
        let own = cx.identity.certificate().map(|it| it.validity);
        gate.is_certified()
            && roster.find(cx.me).is_some_and(|(_, me)| me.until.is_none())
            && (own.is_none_or(|it| Some(it.expires) <= self.today)
                || gate.standing(cx.me, own).is_err())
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
        } else if self.is_only_spared(cx, ledger) {
            ". It has no valid certificate, and stays only for a day of grace or as the last voter; \
             get one from the owner, and start it again"
        } else {
            ""
        }
    }

    /// Takes an authentic revocation, amendment or naming to publish.
    pub fn publish(&mut self, now: Time, command: Change) -> Result<(), Rejected> {
        if self.commands.len() == MAX_COMMANDS {
            return Err(Rejected::NotLive);
        }
        self.commands.push((command, now));
        self.publish_at = Time(0);
        Ok(())
    }

    /// Whether this peer has published a ban that may yet take effect.
    pub fn has_let_out(&self, ledger: &Ledger, ban: &Revocation) -> bool {
        self.out.contains(ban) && !ledger.is_spent(ban)
    }

    fn is_open(&self, ledger: &Ledger, command: &Change) -> bool {
        match command {
            Change::Revoke(it) if ledger.gate.has_revoked(it) => false,
            Change::Revoke(it) => ledger.check_ban(it).is_ok() || self.has_let_out(ledger, it),
            Change::Amend(amendment) => amendment.settings.revision > ledger.revision(),
            Change::Name(naming) => ledger.check_naming(naming).is_ok(),
            _ => false,
        }
    }

    /// Call this whenever the head has moved.
    pub fn note_head(&mut self, ledger: &Ledger) {
        if self.commands.iter().any(|it| !self.is_open(ledger, &it.0)) {
            self.settled_by = ledger.head;
        }
    }

    /// What to publish again until it is sealed: commands, and the date.
    pub fn review(&mut self, cx: &mut Context, ledger: &Ledger) -> Vec<Change> {
        let mut open = std::mem::take(&mut self.commands);
        open.retain(|(command, _)| self.is_open(ledger, command));
        self.out.retain(|ban| open.iter().any(|it| ban_in(&it.0) == Some(ban)));
        self.commands = open;
        if !self.commands.is_empty() && ledger.roster.has_few_voters() {
            // A follower has no link to some voters, and must hear whether they can vote.
            let voters = ledger.roster.candidates().map(|(_, it)| it.contact);
            voters.filter(|it| it.id != cx.me).for_each(|it| _ = cx.net.keep(it));
        }
        let net = &cx.net;
        let clock = self.today.filter(|&it| {
            ledger.gate.wants_clock(cx.me, it)
                && ledger.term(ledger.head + 1).council.seat_of(cx.me).is_some()
        });
        let commands = self.harmless(cx, ledger);
        self.is_waiting = commands.len() < self.commands.len();
        if (commands.is_empty() && clock.is_none()) || net.now < self.publish_at {
            return Vec::new();
        }
        self.publish_at = net.now + net.time_to_seal();
        for ban in commands.iter().filter_map(ban_in) {
            if !self.out.contains(ban) {
                self.out.push(*ban);
            }
        }
        commands.into_iter().chain(clock.map(Change::Today)).collect()
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// The commands that together leave a council that can vote, and those that have waited their longest.
    fn harmless(&self, Context { net, me, .. }: &Context, ledger: &Ledger) -> Vec<Change> {
        let can_vote =
            |peer| peer == *me || net.find(peer).is_some_and(|id| is_able(net, ledger, &net[id]));
        let has_seat = |peer| ledger.roster.find(peer).is_some_and(|(_, it)| it.is_candidate());
        let mut taken = (Vec::new(), ledger.succession.settings());
        let is_harmless = |(command, since): &&(Change, Time)| {
            let mut with = taken.clone();
            match command {
                // Sealing it spends it, but in no earlier version.
                Change::Revoke(it) if ledger.check_ban(it).is_err() => {
                    return ledger.version() >= LedgerVersion::V3;
                }
                Change::Revoke(it) if has_seat(it.player) => with.0.push(it.player),
                Change::Amend(it) => with.1 = it.settings.council(),
                // The named that are ready may be left alone at any time from now on.
                Change::Name(it) if it.voters.iter().any(|&it| has_seat(it)) => {
                    let seats = ledger.roster.candidates().map(|(_, it)| it.contact.id);
                    with.0.extend(seats.filter(|id| !it.voters.contains(id)))
                }
                _ => {}
            }
            let going = || Vec::from_iter(next_council::leavers(net, ledger).chain(with.0.clone()));
            let may_go = with == taken
                || !ledger.roster.has_few_voters()
                || net.now.since(*since) >= net.duration(timeouts::EVICT_BEFORE_COMMAND)
                || next_council::has_quorum(ledger, (&going(), with.1), can_vote);
            if may_go {
                taken = with;
            }
            may_go
        };
        self.commands.iter().filter(is_harmless).map(|it| it.0.clone()).collect()
    }
}

fn ban_in(command: &Change) -> Option<&Revocation> {
    if let Change::Revoke(ban) = command { Some(ban) } else { None }
}
