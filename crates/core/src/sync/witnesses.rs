//! The search for a checkpoint to believe: putting the questions of [`trust`](super::trust) to witnesses.
//!
//! Up to four inquiries run side by side, so that none that is stuck holds up another:
//!
//! - The *main* one follows the peer's roots.
//! - A *second* asks the same witnesses from the start. Its checkpoint is taken only if it is no later than
//!   the main one's, so it loses no more events. That helps when the player's checkpoint lies past events
//!   that are retained, and when a recovery has given up the one that was believed.
//! - A member also asks the other *seats* of the last council that it knows. Each must first show that it
//!   still has its vote key, so this assumes no more of that council than a replay does.
//! - If too few of them are left and no lasting contacts are listed, it asks its *contacts*, as a newcomer
//!   would. More of those seats than can be liars must second them.
//!
//! A newcomer whose lone contact is not seconded replays from the founding, if its world file names that.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::council::Notary;
use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::params::WINDOW;
use crate::sync::bootstrap::{Backoff, Bootstrap};
use crate::sync::trust::{Inquiry, Origin, Roots};
use crate::types::bls::Cosigners;
use crate::types::codec::{pack, prefix};
use crate::types::{
    Cause, CheckpointId, Contact, Hash, PeerId, Round, Signature, Time, VoteKey, VoteSignature,
};
use crate::wire::{Message, Object, Question};

/// A peer says that it lacks a root once its witnesses have had this long to answer.
const PATIENCE: Duration = Duration::from_secs(2);
/// Lasting contacts may retain more than the seats do, and most seats more than a few, so they have this long
/// to answer first.
const LASTING_FIRST: Duration = Duration::from_secs(20);
/// A replay of a long history is slow, so the founder has this long to second a lone contact. A guess.
const FOUNDER_FIRST: Duration = Duration::from_secs(5);
/// The second inquiry starts again this often while it brings nothing.
const SECOND_LIFE: Duration = Duration::from_secs(10);
/// A witness that has named nothing for this long is reported as silent, whatever it said before.
const SILENCE: Duration = Duration::from_secs(10);
/// Bounds the questions that a witness can cause in one pause, by changing its advice.
const MAX_QUESTIONS: usize = 256;

/// What a seat signs with its vote key, to show one asker that it still has that.
pub(crate) fn seat_statement(world: &Hash, asker: PeerId, seat: PeerId, nonce: u64) -> Vec<u8> {
    pack(&("seat", world, asker, seat, nonce))
}

/// It lasts until the peer's head moves.
pub(super) struct Search {
    pub head: Option<Round>,
    pub began: Time,
    is_new: bool,
    origin: Option<Origin>,
    /// The world's first checkpoint, once a peer has named it, and whether it could not be fetched.
    first: Option<(CheckpointId, bool)>,
    /// The same for [`Origin::noted`], once the founder has had its time.
    noted: Option<(CheckpointId, bool)>,
    /// The peer that was last asked for the first, and whether that was since the last pause ended.
    guide: Option<PeerId>,
    has_asked_for_first: bool,
    main: Inquiry,
    /// With the time at which it began.
    second: Option<(Inquiry, Time)>,
    seats: Option<Seats>,
    /// The nonces are made from this, so that no carrier can make one for a question of its own.
    secret: u64,
    /// The questions that have been sent since the last pause ended.
    asked: Vec<(PeerId, Message)>,
    /// The seats whose proofs it has checked since then.
    checked: Vec<PeerId>,
    backoff: Backoff,
    /// When it last asked, and what that time was when each witness last named a checkpoint.
    asked_at: Time,
    heard: BTreeMap<PeerId, Time>,
    /// How many checkpoints could not be fetched.
    failures: usize,
}

struct Seats {
    inquiry: Inquiry,
    /// How many of them hold an honest one.
    enough: usize,
    /// The inquiry among the peer's contacts, which so many seats must second.
    contacts: Option<Inquiry>,
    /// Each with its vote key, until it has shown that it has that.
    members: Vec<(Contact, Option<VoteKey>)>,
}

impl Seats {
    /// None if the council is too large to ask, or a majority of its other seats could all be liars.
    fn of(own: &Ledger, me: PeerId) -> Option<Self> {
        let council = &own.term(own.head + WINDOW).council;
        let others = (0..council.len() as u16).filter(|&seat| council.id(seat) != me);
        let member = |seat| {
            Some((own.roster.find(council.id(seat))?.1.contact, Some(council.key(seat).clone())))
        };
        let members = (!council.is_large()).then(|| others.map(member))?;
        let members = members.collect::<Option<Vec<_>>>()?;
        let inquiry = Inquiry::among(members.iter().map(|it| it.0.id), Some(own.head));
        let liars = council.thresholds().liars;
        (members.len() >= (2 * liars).max(1)).then_some(Self {
            inquiry,
            enough: liars + 1,
            contacts: None,
            members,
        })
    }

    fn inquiries(&self) -> impl Iterator<Item = &Inquiry> + Clone {
        [&self.inquiry].into_iter().chain(&self.contacts)
    }

    /// Begins to ask the peer's contacts, unless one machine could then be all that it believes.
    fn turn_to(&mut self, contacts: &[Contact], head: Option<Round>) {
        if contacts.len() > 1 {
            let among = || Inquiry::among(contacts.iter().map(|it| it.id), head);
            let inquiry = self.contacts.get_or_insert_with(|| among().seconded_by(self.enough));
            let shown = self.members.iter().filter(|(_, unshown)| unshown.is_none());
            shown.for_each(|(seat, _)| inquiry.add_seconder(seat.id));
        }
    }

    fn on_message(&mut self, from: PeerId, message: &Message) {
        if self.members.iter().any(|(seat, unshown)| seat.id == from && unshown.is_none()) {
            self.inquiry.on_message(from, message);
        }
        self.contacts.iter_mut().for_each(|it| it.on_message(from, message));
    }
}

impl Search {
    pub fn new(
        net: &mut Net,
        (roots, origin): (&Roots, Option<Origin>),
        is_new: bool,
        head: Option<Round>,
    ) -> Self {
        let (main, secret) = (Inquiry::new(roots, is_new, head), net.rng.u64(..));
        let (first, noted, guide, has_asked_for_first, second, seats) = Default::default();
        let (asked, checked, backoff, failures) = Default::default();
        let mut search = Self {
            head,
            began: net.now,
            is_new,
            origin,
            first,
            noted,
            guide,
            has_asked_for_first,
            main,
            second,
            seats,
            secret,
            asked,
            checked,
            backoff,
            asked_at: net.now,
            heard: BTreeMap::new(),
            failures,
        };
        search.begin_main(roots);
        search
    }

    fn begin_main(&mut self, roots: &Roots) {
        self.main = match self.doubted(roots) {
            Some(_) => Inquiry::among(self.witnesses(roots).iter().map(|it| it.id), self.head),
            None => Inquiry::new(roots, self.is_new, self.head),
        };
    }

    /// The peer's only contact, if the word of that alone will not do.
    fn doubted(&self, roots: &Roots) -> Option<Contact> {
        let founder = self.origin?.founder;
        roots.lone_contact(self.is_new).filter(|it| Some(it.id) != founder)
    }

    fn witnesses(&self, roots: &Roots) -> Vec<Contact> {
        match self.origin.zip(self.doubted(roots)) {
            Some((origin, contact)) => origin.witnesses(contact),
            None => roots.witnesses(self.is_new).to_vec(),
        }
    }

    /// Each checkpoint that it may skip to, and whether that could not be fetched.
    fn choices(&self) -> impl Iterator<Item = (CheckpointId, bool)> + Clone {
        self.vouched().chain(self.noted).chain(self.first)
    }

    /// Those of them that the player or witnesses have named.
    fn vouched(&self) -> impl Iterator<Item = (CheckpointId, bool)> + Clone {
        let choice = |it: &Inquiry| Some((it.believed?, it.is_unavailable));
        let main = choice(&self.main);
        let second = self.second.as_ref().and_then(|it| choice(&it.0)).filter(|&(id, _)| {
            main.is_some_and(|(other, is_gone)| match is_gone {
                true => id.round <= other.round && id != other,
                false => id.position < other.position,
            })
        });
        let seats = self.seats.iter().flat_map(Seats::inquiries).map(choice);
        [main, second].into_iter().chain(seats).flatten()
    }

    /// The checkpoint that loses the fewest events. If none could be fetched, each has its turn.
    pub fn believed(&self) -> Option<CheckpointId> {
        let available = self.vouched().filter(|&(_, is_gone)| !is_gone);
        // Anybody may have named the first, and can do so again, so it must not put off the others.
        let spare = || self.choices().find(|&(_, is_gone)| !is_gone);
        let best = available.min_by_key(|(id, _)| id.position).or_else(spare);
        best.or_else(|| self.choices().cycle().nth(self.failures % 60)).map(|(id, _)| id)
    }

    /// Whether witnesses are being asked for a checkpoint that may be earlier than the main one.
    pub fn awaits_advice(&self) -> bool {
        let second = self.second.iter().map(|it| &it.0);
        second.chain(self.seats.iter().map(|it| &it.inquiry)).any(|it| it.believed.is_none())
    }

    /// A checkpoint could not be fetched, so the witnesses are asked for a later one.
    pub fn on_unserved(&mut self, id: CheckpointId) {
        self.failures += 1;
        let spares = self.first.iter_mut().chain(&mut self.noted);
        spares.for_each(|(spare, is_gone)| *is_gone |= *spare == id);
        let (second, seats) = (self.second.as_mut(), self.seats.as_mut());
        let seats =
            seats.into_iter().flat_map(|it| it.contacts.iter_mut().chain([&mut it.inquiry]));
        for inquiry in second.map(|it| &mut it.0).into_iter().chain(seats).chain([&mut self.main]) {
            inquiry.is_unavailable |= inquiry.believed == Some(id);
        }
    }

    /// The owner has given a checkpoint up. The witnesses are asked afresh, as they may have been told since.
    pub fn on_refused(&mut self, roots: &Roots, id: CheckpointId) {
        if self.main.believed == Some(id) {
            self.begin_main(roots);
        }
        self.seats.take_if(|it| it.inquiries().any(|it| it.believed == Some(id)));
        self.on_unserved(id);
    }

    /// Why it cannot skip, and what the player can do, if that is so.
    pub fn obstacle(&self, now: Time, roots: &Roots) -> Option<Cause> {
        let is_doubted = self.doubted(roots).is_some();
        let patience = if is_doubted { FOUNDER_FIRST + PATIENCE } else { PATIENCE };
        if now.since(self.began) <= patience || self.choices().any(|(_, is_gone)| !is_gone) {
            return None;
        }
        let answers = |id| self.heard.get(&id).is_some_and(|&then| now.since(then) < SILENCE);
        Some(match self.vouched().next() {
            Some((id, _)) if roots.checkpoint == Some(id) => Cause::GivenCheckpointGone,
            Some(_) => Cause::CheckpointNotServed,
            None if is_doubted => Cause::LoneContact,
            None if roots.witnesses(self.is_new).is_empty() => Cause::NoRoot,
            None => match (roots.lasting_contacts.is_empty(), self.main.has_heard_most(answers)) {
                (false, true) => Cause::LastingContactsDisagree,
                (false, false) => Cause::LastingContactsSilent,
                (true, true) => Cause::ContactsDisagree,
                (true, false) => Cause::ContactsSilent,
            },
        })
    }

    /// Begins the inquiries that are due.
    fn widen(&mut self, now: Time, roots: &Roots, own: Option<&Ledger>, me: PeerId) {
        let witnesses = self.witnesses(roots);
        let is_unseconded = self.doubted(roots).is_some() && now.since(self.began) > FOUNDER_FIRST;
        if is_unseconded && own.is_none() && self.noted.is_none() {
            self.noted = self.origin.and_then(|it| Some((it.noted?, false)));
        }
        let is_stuck = self.choices().all(|(_, is_gone)| is_gone);
        self.second.take_if(|it| is_stuck && now.since(it.1) > SECOND_LIFE);
        let is_given = self.main.believed.is_some_and(|it| Some(it) == roots.checkpoint);
        if !witnesses.is_empty() && (self.main.is_unavailable || (is_given && own.is_some())) {
            let ids = witnesses.iter().map(|it| it.id);
            self.second.get_or_insert_with(|| (Inquiry::among(ids, self.head), now));
        }
        let is_overdue = is_stuck && now.since(self.began) > LASTING_FIRST;
        let is_due = witnesses.is_empty() || is_overdue;
        if let Some(own) = own.filter(|_| self.seats.is_none() && is_due) {
            self.seats = Seats::of(own, me);
        }
        if let Some(seats) =
            self.seats.as_mut().filter(|_| is_overdue && roots.lasting_contacts.is_empty())
        {
            seats.turn_to(&roots.contacts, self.head);
        }
    }

    fn nonce(&self, witness: PeerId, rounds: (Round, Round), lacks: Option<Object>) -> u64 {
        let hash = blake3::hash(&pack(&(self.secret, witness, rounds, lacks)));
        u64::from_le_bytes(prefix(hash.as_bytes()))
    }

    fn seat_nonce(&self, seat: PeerId) -> u64 {
        self.nonce(seat, (Round(1), Round(0)), None)
    }

    /// Asks for the first checkpoint, if there is no better start. A lone contact may advise it at once.
    fn ask_for_first(&mut self, net: &mut Net, roots: &Roots, way: &Bootstrap) {
        let can_start = self.origin.is_some() && self.head.is_none() && roots.checkpoint.is_none();
        if !can_start || self.has_asked_for_first || self.choices().any(|it| !it.1) {
            return;
        }
        // The founder alone can sign a second history from there, so this must not replace stronger roots.
        let Some(doubted) = self.doubted(roots) else { return };
        let (whom, most) = match net.now.since(self.began) > FOUNDER_FIRST {
            true => (net.rng.choice(&way.answers).map(|it| it.0), Round(0)),
            false => (Some(doubted), Round(u64::MAX)),
        };
        if let Some(whom) = whom {
            net.ask(whom, Message::AskCheckpoint(Round(0), most));
            (self.guide, self.has_asked_for_first) = (Some(whom.id), true);
        }
    }

    /// Sends the questions that are new or due again.
    pub fn ask(&mut self, net: &mut Net, roots: &Roots, own: Option<&Ledger>, way: &Bootstrap) {
        self.widen(net.now, roots, own, way.me.id);
        if self.backoff.is_due(net.now) {
            self.asked_at = net.now;
            self.asked.clear();
            self.checked.clear();
            self.has_asked_for_first = false;
        }
        self.ask_for_first(net, roots, way);
        let (witnesses, mut questions) = (self.witnesses(roots), Vec::new());
        // Nothing tells a newcomer where the founder is.
        let founder = self.doubted(roots).and(self.origin).and_then(|it| it.founder);
        for inquiry in [&self.main].into_iter().chain(self.second.iter().map(|it| &it.0)) {
            for (to, question) in inquiry.questions() {
                let witness = witnesses.iter().find(|it| it.id == to);
                questions.extend(witness.map(|&it| (it, question, Some(inquiry.least()))));
            }
        }
        if let Some(Seats { inquiry, contacts, members, .. }) = &self.seats {
            for (to, question) in inquiry.questions() {
                let Some((seat, unshown)) = members.iter().find(|it| it.0.id == to) else {
                    continue;
                };
                let show = unshown.as_ref().map(|_| Message::AskSeat(self.seat_nonce(to)));
                questions.push((*seat, show.unwrap_or(question), None));
            }
            // A seat that is a contact too may have moved to where its player says.
            let all = roots.contacts.iter().chain(members.iter().map(|it| &it.0));
            for (to, question) in contacts.iter().flat_map(Inquiry::questions) {
                questions
                    .extend(all.clone().find(|it| it.id == to).map(|&it| (it, question, None)));
            }
        }
        for (witness, message, least) in questions {
            let question = (witness.id, message);
            if self.asked.len() >= MAX_QUESTIONS || self.asked.contains(&question) {
                continue;
            }
            net.ask(way.route(witness.id).unwrap_or(witness), question.1.clone());
            // The path to this very witness may be dead, so a slow inquiry goes through others too.
            let is_carried = net.now.since(self.began) > PATIENCE || Some(witness.id) == founder;
            if let Some(least) = least.filter(|_| is_carried)
                && let Some(&(carrier, _)) = net.rng.choice(&way.answers)
            {
                let (rounds, lacks) = match question.1 {
                    Message::AskCheckpoint(least, most) => ((least, most), None),
                    Message::Fetch(object, ..) => ((least, Round(u64::MAX)), Some(object)),
                    _ => continue,
                };
                let (asker, witness) = (way.me.id, witness.id);
                let nonce = self.nonce(witness, rounds, lacks);
                let carried = Question { asker, witness, nonce, rounds, lacks };
                net.ask(carrier, Message::AskWitness(Box::new(carried)));
            }
            self.asked.push(question);
        }
    }

    pub fn on_message(&mut self, from: PeerId, message: &Message) {
        // The name covers only a part of the ID, so one that was not to be had gives way to another.
        if let Message::Checkpoint(_, id) = *message
            && self.guide == Some(from)
            && self.origin.is_some_and(|it| it.begins_with(id))
            && self.first.is_none_or(|(other, is_gone)| is_gone && other != id)
        {
            self.first = Some((id, false));
        }
        if matches!(message, Message::Checkpoint(..)) && self.main.is_witness(from) {
            self.heard.insert(from, self.asked_at);
        }
        self.main.on_message(from, message);
        self.second.iter_mut().for_each(|it| it.0.on_message(from, message));
        self.seats.iter_mut().for_each(|it| it.on_message(from, message));
    }

    /// Takes a witness's answer that another peer has carried, if the witness signed it for this very question.
    pub fn on_testimony(
        &mut self,
        world: &Hash,
        (question, id, signature): (Question, CheckpointId, Signature),
    ) {
        let Question { witness, nonce, rounds, lacks, .. } = question;
        if nonce == self.nonce(witness, rounds, lacks)
            && witness.signed(&question.statement(world, id), &signature)
        {
            self.on_message(witness, &Message::Checkpoint(rounds.0, id));
            lacks.into_iter().for_each(|it| self.on_message(witness, &Message::Missing(it)));
        }
    }

    /// Takes a seat's proof that it has its vote key. It checks one from each seat in each pause.
    pub fn on_seat(
        &mut self,
        (world, notary): (&Hash, &Notary),
        (me, from): (PeerId, PeerId),
        signature: &VoteSignature,
    ) {
        let nonce = self.seat_nonce(from);
        let mut members = self.seats.iter_mut().flat_map(|it| &mut it.members);
        if let Some((_, unshown)) = members.find(|it| it.0.id == from)
            && !self.checked.contains(&from)
        {
            self.checked.push(from);
            let message = &seat_statement(world, me, from, nonce);
            let signer = |key| Cosigners { message, keys: vec![key], times: 1 };
            if unshown.as_ref().is_some_and(|key| notary.scheme.verify(signature, &[signer(key)])) {
                *unshown = None;
            }
        }
    }
}
