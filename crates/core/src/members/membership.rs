//! This peer's own business with the roster: joining, moving, leaving, and accusing the silent.
//!
//! Nothing here keeps track of what was sent. It compares the roster with how things should be,
//! and asks again now and then until they agree.

use crate::chain::change::{Application, Change};
use crate::chain::ledger::Ledger;
use crate::chain::roster::ACCUSATION_ROUNDS;
use crate::net::Net;
use crate::order::jury::Jury;
use crate::types::{Contact, Identity, Round, Time};
use crate::wire::Message;

/// How long a juror must be silent to be accused, in rounds of at least 100 ms. It outlasts most
/// restarts, and at 5% churn a minute it leaves under 1% of the roster dead.
const SILENT_ROUNDS: u32 = 100;
/// The same for one that answers but does not vote.
const IDLE_ROUNDS: u32 = 600;
/// Jurors accuse at random, once in about this many rounds, so that those after the majority can
/// save their breath.
const ACCUSING_ROUNDS: u8 = 16;

pub(crate) struct Membership {
    pub contact: Contact,
    pub leaving: bool,
    ask_at: Time,
    /// Since when this peer has been live without a break. Before that, it may have been the deaf one.
    live_since: Option<Time>,
}

impl Membership {
    pub fn new(contact: Contact) -> Self {
        Self { contact, leaving: false, ask_at: Time(0), live_since: None }
    }

    /// Has the next review ask at once for whatever is needed.
    pub fn hurry(&mut self) {
        self.ask_at = Time(0);
    }

    /// Asks a juror to publish this peer's application, unless it is on the roster. It must not
    /// be sealed before `from`.
    pub fn apply(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        identity: &Identity,
        jury: &Jury,
        from: Round,
    ) {
        if self.leaving || net.now < self.ask_at || ledger.roster.find(self.contact.id).is_some() {
            return;
        }
        let willing = jury
            .links
            .iter()
            .map(|&id| &net[id])
            .filter(|link| link.alive && link.heartbeat.flags.voting);
        let sponsors: Vec<Contact> = willing.filter_map(|link| link.route).collect();
        if let Some(sponsor) = net.rng.choice(sponsors) {
            let application =
                Application::new(&ledger.world, identity, self.contact, from.max(ledger.head));
            net.ask(sponsor, Message::Apply(Box::new(application)));
            self.ask_at = net.now + net.time_to_seal();
        }
    }

    /// The change to its own entry that this peer should publish now, if any.
    pub fn own_change(
        &mut self,
        net: &Net,
        ledger: &Ledger,
        identity: &Identity,
    ) -> Option<Change> {
        let (_, me) = ledger.roster.find(self.contact.id)?;
        if net.now < self.ask_at || me.until.is_some() {
            return None;
        }
        let change = if self.leaving {
            (ledger.roster.staying() > 1).then_some(Change::Leave)
        } else if let Some(certificate) = identity.certificate()
            && me.validity.is_some_and(|old| old.issued < certificate.validity.issued)
        {
            Some(Change::Renew(Box::new(*certificate)))
        } else {
            (me.contact != self.contact)
                .then_some(Change::Move(self.contact.addr, self.contact.relay))
        };
        change.inspect(|_| self.ask_at = net.now + net.time_to_seal())
    }

    /// The accusations that this peer should publish now.
    pub fn accusations(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        jury: &Jury,
        live: bool,
    ) -> Vec<Change> {
        self.live_since = live.then(|| self.live_since.unwrap_or(net.now));
        let (silent, idle) = (net.patience(SILENT_ROUNDS, 100), net.patience(IDLE_ROUNDS, 100));
        let live_for = net.now.since(self.live_since.unwrap_or(net.now));
        if live_for < silent || net.rng.u8(..ACCUSING_ROUNDS) != 0 {
            return Vec::new();
        }
        let mut changes = Vec::new();
        for &id in &jury.links {
            let link = &net[id];
            let absent =
                link.silence(net.now) >= silent || net.now.since(link.voted).min(live_for) >= idle;
            if absent
                && net.now >= link.accusable
                && let Some((slot, member)) = ledger.roster.find(link.peer)
                && member.until.is_none()
            {
                let jurors = ledger.roster.neighbours(Some(slot), ledger.head + 1, jury.voters);
                if jury.slot.is_some_and(|me| jurors.contains(&me)) {
                    changes.push(Change::Accuse(slot));
                }
                net[id].accusable = net.now + net.round * (ACCUSATION_ROUNDS / 2) as u32;
            }
        }
        changes
    }
}
