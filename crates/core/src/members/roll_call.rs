//! A roll call asks every member how far its history goes, and whether it can vote.
//!
//! The result tells a peer that is holding whom it waits for, and tells the owner what a recovery would do.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::{Histories, Ledger};
use crate::net::{Net, Retry};
use crate::params::FULL_MESH;
use crate::types::{Contact, PeerId, Roll, Shortfall, Survivor, Time, prefix};
use crate::vote::Memory;
use crate::wire::{Message, Presence};

/// How many times a roll call asks a member that does not answer. The tries span about 2 s.
const TRIES: u8 = 4;
/// How many members a roll call asks each second. Most need a new connection, and a transport can
/// open only so many at once.
const QUESTIONS_PER_S: f64 = 320.0;
/// If a member answers a roll call with a longer history than this peer's, the roll call waits for
/// that history to be fetched. It gives up once no round has come for this long.
const FETCH_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct RollCall {
    /// The result of the last roll call.
    pub roll: Option<Roll>,
    /// Whether the driver has asked for a roll call that is not over yet.
    pub is_awaited: bool,
    /// When the latest roll call began.
    began: Time,
    /// Everyone who is being asked, with any answer. It is `None` between roll calls.
    asked: Option<BTreeMap<PeerId, (Contact, Option<Presence>)>>,
    /// The members that have not answered the roll call, and have yet to be asked again in the
    /// present try.
    queue: Vec<Contact>,
    retry: Retry,
    tries: u8,
}

impl RollCall {
    /// Starts to ask everyone on the roster, and those who have lately left it.
    pub fn begin(&mut self, net: &Net, ledger: &Ledger) {
        let members = ledger.roster.members().map(|(_, member)| member.contact);
        let others =
            ledger.roster.former().iter().copied().chain(members).filter(|it| it.id != net.me);
        self.asked = Some(others.map(|it| (it.id, (it, None))).collect());
        (self.began, self.queue, self.retry, self.tries) =
            (net.now, Vec::new(), Retry::default(), 0);
    }

    /// Begins a roll call if a small world has stalled. A roll call asks every member whether it is
    /// there and can vote, which costs little in a small world.
    pub fn review(&mut self, net: &Net, ledger: &Ledger) {
        let is_due = self.asked.is_none() && net.now.since(self.began) >= net.time_to_seal();
        if is_due && ledger.members() <= FULL_MESH && net.is_stalled() {
            self.begin(net, ledger);
        }
    }

    /// Records a peer's first answer to the roll call, and returns that peer's contact.
    pub fn on_answer(&mut self, from: PeerId, presence: Presence) -> Option<Contact> {
        let (contact, answer) = self.asked.as_mut()?.get_mut(&from).filter(|it| it.1.is_none())?;
        *answer = Some(presence);
        Some(*contact)
    }

    /// Asks the silent members again, and counts the answers once the roll call is over. `own` is this
    /// peer's own answer. Call this once a round.
    pub fn advance(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        histories: &Histories,
        own: Presence,
    ) {
        let Some(asked) = &self.asked else { return };
        let mut silent = asked.values().filter(|it| it.1.is_none()).map(|it| it.0).peekable();
        let have_all_answered = silent.peek().is_none();
        if self.queue.is_empty() && self.tries <= TRIES && self.retry.is_due(net.now) {
            self.tries += 1;
            self.queue.extend(silent.filter(|_| self.tries <= TRIES));
        }
        let batch = (QUESTIONS_PER_S * net.round.as_secs_f64()).ceil() as usize;
        for member in self.queue.drain(self.queue.len().saturating_sub(batch)..) {
            net.ask(member, Message::CallRoll);
        }
        let answers = asked.iter().filter_map(|(&id, (_, answer))| Some((id, (*answer)?)));
        let is_fetching = answers.clone().any(|(_, it)| it.head > ledger.head)
            && net.now.since(net.schedule.progress.max(self.began)) < FETCH_PATIENCE;
        if (have_all_answered || self.tries > TRIES) && !is_fetching {
            self.roll = Some(count(&answers.collect(), (ledger, histories), net.me, own));
            (self.asked, self.is_awaited) = (None, false);
        }
    }
}

/// Works out the result of a roll call from the other peers' `answers` and this peer's `own`.
fn count(
    answers: &BTreeMap<PeerId, Presence>,
    (ledger, histories): (&Ledger, &Histories),
    me: PeerId,
    own: Presence,
) -> Roll {
    let answer = |id| if id == me { Some(&own) } else { answers.get(&id) };
    let place = |id| ledger.roster.find(id).filter(|(_, member)| member.until.is_none());
    let survivor = |id, presence: &Presence| Survivor {
        id,
        position: presence.position,
        slot: place(id)
            .filter(|_| presence.can_stay && ledger.leads_through(presence.history, presence.head))
            .map(|(slot, _)| slot.0),
    };
    let members = ledger.roster.members().map(|(_, member)| member.contact);
    Roll {
        caller: me,
        is_member: place(me).is_some(),
        history: ledger.history(),
        latest_history: histories.latest(),
        head: ledger.head,
        position: ledger.position,
        chain: prefix(&ledger.chain),
        survivors: answers.iter().map(|(&id, presence)| survivor(id, presence)).collect(),
        missing: members.filter(|member| answer(member.id).is_none()).collect(),
        shortfall: shortfall(ledger, |id| answer(id).map(|presence| presence.memory)),
    }
}

/// Works out what the council lacks for a quorum. `answer` returns `None` for a seat that is absent, and
/// `Some(None)` for a seat that answered but cannot vote.
fn shortfall(ledger: &Ledger, answer: impl Fn(PeerId) -> Option<Option<Memory>>) -> Shortfall {
    let council = &ledger.term(ledger.head + 1).council;
    let seats = council.slots().iter().filter_map(|&slot| ledger.roster.member(slot));
    let seats = seats.map(|member| member.contact);
    let present = Vec::from_iter(seats.clone().filter_map(|seat| answer(seat.id)));
    let absent = Vec::from_iter(seats.filter(|seat| answer(seat.id).is_none()));
    let with = |memory| present.iter().filter(|&&its| its == memory).count();
    let needed = |memory| {
        let votes = |more| present.iter().flatten().copied().chain(vec![memory; more]);
        (0..=absent.len()).find(|&more| council.thresholds().is_quorum(votes(more)))
    };
    Shortfall {
        seats: council.len(),
        restarted: with(Some(Memory::Restarted)),
        blank: with(Some(Memory::Blank)),
        keyless: with(None),
        needed: needed(Memory::Restarted),
        needed_if_running: needed(Memory::Sure),
        absent,
    }
}
