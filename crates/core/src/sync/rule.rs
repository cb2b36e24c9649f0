//! The rule of trust, for a checkpoint to skip to and for rounds that a small council has sealed alike.
//!
//! **A peer believes what most of those whom it was told to trust have vouched for.** Its [witnesses](Rule::witnesses)
//! vouch by answering. The trustees that its pin names vouch by their signatures, or by those of the successors to
//! whom they have handed over, and any peer can show those. Signatures do not age, so they count only once the peers
//! within reach have had time to object.
//!
//! This module has no clock and sends nothing. Journal 1260 has the argument.

use std::time::Duration;

use crate::chain::council::Council;
use crate::chain::descent::{Descent, FIRM_KEYS, Pin};
use crate::chain::handover::is_lone;
use crate::chain::ledger::Ledger;
use crate::sync::descents::Descents;
use crate::sync::trust::{Origin, Roots};
use crate::types::{Contact, PeerId};

/// Its witnesses have this long to settle a question, before signatures are fetched too.
pub(super) const HEAD_START: Duration = Duration::from_millis(500);
/// How long the others have to object, after the first answer: to what [many keys](FIRM_KEYS) have signed, and to
/// the rest. The first is a handshake and a question across the globe, and the second allows for losses.
const OBJECTIONS: (Duration, Duration) = (Duration::from_millis(700), Duration::from_secs(3));
/// How long silent lasting contacts have to object to what few keys have signed. It outlasts a reboot.
const LASTING_CONTACTS: Duration = Duration::from_secs(60);
/// How long one who objects has to show a rival proof.
const RIVALS: Duration = Duration::from_secs(10);
/// How long most of its witnesses can hold out against a ticket.
const LONGEST: Duration = Duration::from_secs(20);

/// What a peer's roots say of the peer itself.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    /// It has a vote key.
    pub can_vote: bool,
    /// It is a lasting contact itself.
    pub is_lasting: bool,
    /// It is its own first contact, as in a ticket that it has issued.
    pub is_issuer: bool,
    /// Its contacts are members that it noted before it lost its log, so nobody chose the first.
    pub has_noted_contacts: bool,
    pub has_lost_its_log: bool,
    /// Its world file is from before the founding, so one contact could pass off any history.
    pub doubts_lone_contact: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Rule<'a> {
    pub roots: &'a Roots,
    pub origin: Option<Origin>,
    pub standing: Standing,
    /// The lasting contacts, perhaps with the peer itself, that have said that they have nothing from after the
    /// owner's latest recovery. It is empty unless handovers lead from that recovery to the present.
    pub left_behind: &'a [PeerId],
    /// The contacts that [only wait for the same peers](super::fellows) as this one.
    pub fellows: &'a [PeerId],
    /// The peer has never been a member.
    pub is_new: bool,
}

/// What the peers that answer have said of one thing.
#[derive(Default)]
pub(super) struct Words {
    pub yes: Vec<PeerId>,
    pub no: Vec<PeerId>,
    /// Those of the latter that have contradicted nothing, and stand still behind it or have gone.
    pub unsure: Vec<PeerId>,
    /// How long ago the first of them began to answer.
    pub waited: Duration,
}

/// The signatures behind one thing.
#[derive(Clone, Copy, Default)]
pub(super) struct Backing<'a> {
    /// The handovers that prove it from the peer's pin.
    pub descent: Option<&'a Descent>,
    /// The handovers from that pin to the present, whether or not they prove this very thing.
    pub way: Option<&'a Descent>,
    /// The council that has sealed it, on top of a history that holds the pin.
    pub council: Option<&'a Council>,
    /// The handovers of those who answer, if they have been asked for them, and none has shown a rival.
    pub unrivalled: Option<&'a Descents>,
}

/// Why a peer has believed something, from the firmest to the weakest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Grounds {
    #[default]
    Witnesses,
    /// The word of those who [speak for its ticket](Rule::speak_for_ticket), or a member's own council.
    Roots,
    Signatures,
    /// Signatures that one peer could have made up.
    OneKey,
}

fn are_most(some: &[PeerId], of: &[Contact]) -> bool {
    2 * of.iter().filter(|it| some.contains(&it.id)).count() > of.len()
}

impl<'a> Rule<'a> {
    /// The peers of which a majority is believed with no signatures. A silent one counts against.
    pub fn witnesses(self) -> &'a [Contact] {
        let Roots { lasting_contacts, contacts, .. } = self.roots;
        if self.is_new && lasting_contacts.is_empty() { contacts } else { lasting_contacts }
    }

    /// The latest trustees that it knows. It never falls back on earlier ones, whom a liar might prefer.
    pub fn pin(self, own: Option<&Ledger>) -> Option<Pin> {
        let marks = self.roots.mark.into_iter().chain(own.and_then(Ledger::pin));
        let founding = self.origin.map(|it| Pin::Founding(it.founding));
        marks.max_by_key(|it| it.round).map(Pin::Trustees).or(founding)
    }

    /// The ticket's issuer, who chose the checkpoint, unless that is the peer itself.
    pub fn issuer(self) -> Option<PeerId> {
        let (Roots { contacts, checkpoint, .. }, own) = (self.roots, self.standing);
        let is_known = checkpoint.is_some() && !own.is_issuer && !own.has_noted_contacts;
        contacts.first().filter(|_| is_known).map(|it| it.id)
    }

    /// Whether these speak for the ticket: its issuer, or most of its contacts.
    pub fn speak_for_ticket(self, peers: &[PeerId]) -> bool {
        self.issuer().is_some_and(|it| peers.contains(&it))
            || (self.roots.checkpoint.is_some() && are_most(peers, &self.roots.contacts))
    }

    /// How many peers it must take to mislead this one. A lone seat can sign a second history by itself, so that is
    /// more than one if the owner has promised witnesses, or if the pin leaves the founder's time alone open.
    fn keys_needed(self) -> usize {
        let is_unpinned = self.roots.mark.is_none_or(is_lone) && !self.witnesses().is_empty();
        1 + usize::from(self.roots.lists_contacts_that_stay(self.origin))
            + usize::from(is_unpinned || self.roots.is_expired)
    }

    /// Whether most lasting contacts say yes or were [left behind](Self::left_behind). The owner has then put the
    /// recovered peer in their place, and none of them could get in if it waited for the others.
    fn has_recovery_replaced_them(self, yes: &[PeerId]) -> bool {
        let listed = &self.roots.lasting_contacts;
        let agree =
            listed.iter().filter(|it| yes.contains(&it.id) && !self.left_behind.contains(&it.id));
        !self.left_behind.is_empty()
            && 2 * (agree.count() + self.left_behind.len())
                > listed.len() + usize::from(self.standing.is_lasting)
    }

    /// The fewest peers that must have lied, if something with this backing is false and these say yes.
    fn keys(self, backing: Backing, yes: &[PeerId]) -> usize {
        // Members that nobody has named may be made up.
        let named = Vec::from_iter(yes.iter().copied().filter(|&it| self.roots.names(it)));
        let of_council = backing.council.map(|council| {
            let seated = named.iter().filter(|&&it| council.seat_of(it).is_some()).count();
            council.thresholds().quorum().max(seated) + named.len() - seated
        });
        let signed = of_council.max(backing.descent.map(|it| it.keys_with(&named)));
        signed.map_or(0, |keys| if self.roots.is_expired { yes.len().min(keys) } else { keys })
    }

    /// Whether signatures that take so many `keys` count although this peer objects. Trustees can go without handing
    /// over, and an honest objector then has no rival to show. So a few overrule only one whose own handovers contradict
    /// it, or whom nobody has named. One alone overrules nobody.
    fn overrules(
        self,
        backing: Backing,
        keys: usize,
        (objector, is_unsure): (PeerId, bool),
    ) -> bool {
        let Some((descents, way)) = backing.unrivalled.zip(backing.way) else { return false };
        let is_seated = backing.council.is_some_and(|it| it.seat_of(objector).is_some());
        let contradicts_itself = (backing.descent.is_some() || is_seated)
            && descents.of(objector).is_some_and(|own| own.reach() == way.reach());
        let is_stranger = !self.roots.names(objector) && !way.is_pinned(objector);
        is_unsure || keys >= FIRM_KEYS || (keys > 1 && (contradicts_itself || is_stranger))
    }

    /// The grounds on which to believe something that has a proof, if there are any.
    pub fn believes(
        self,
        Words { yes, no, unsure, waited }: &Words,
        backing: Backing,
    ) -> Option<Grounds> {
        let keys = self.keys(backing, yes);
        let is_replaced = self.has_recovery_replaced_them(yes);
        let needed = if is_replaced { 1 } else { self.keys_needed() };
        let are_awaited = self.roots.lists_contacts_that_stay(self.origin) && !is_replaced;
        // A file from before the founding does not say whether a lone lasting contact is only the host.
        let may_be_host = self.origin.is_none() && self.roots.lasting_contacts.len() == 1;
        let listed = &self.roots.lasting_contacts;
        let agree = listed.iter().filter(|it| yes.contains(&it.id)).count();
        let are_most_with_it = self.standing.is_lasting && 2 * agree >= listed.len();
        let objections = match (keys >= FIRM_KEYS, are_awaited) {
            (true, false) => OBJECTIONS.0,
            (false, true) if !may_be_host && !are_most_with_it => LASTING_CONTACTS,
            _ => OBJECTIONS.1,
        };
        let is_outvoted = are_most(no, self.witnesses());
        let by_signatures = match no.is_empty() {
            _ if keys < needed || yes.is_empty() => None,
            true => Some(objections),
            false if is_outvoted || self.speak_for_ticket(no) => None,
            false => no
                .iter()
                .all(|it| self.overrules(backing, keys, (*it, unsure.contains(it))))
                .then_some(objections.max(RIVALS)),
        };
        let is_disputed = is_outvoted || self.speak_for_ticket(no);
        let by_ticket =
            self.speak_for_ticket(yes).then_some(if is_disputed { LONGEST } else { OBJECTIONS.1 });
        match by_signatures.into_iter().chain(by_ticket).any(|wait| *waited >= wait) {
            _ if are_most(yes, self.witnesses()) => Some(Grounds::Witnesses),
            false => None,
            true if by_ticket.is_some() => Some(Grounds::Roots),
            true => Some(if keys > 1 { Grounds::Signatures } else { Grounds::OneKey }),
        }
    }
}
