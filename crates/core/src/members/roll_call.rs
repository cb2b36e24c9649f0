//! A roll call: asking every member how far its history goes, and whether it can vote.
//!
//! It tells a peer that holds whom it is waiting for, and the owner what a recovery would do.

use crate::chain::histories::Histories;
use crate::chain::ledger::Ledger;
use crate::net::poll::Poll;
use crate::types::codec::prefix;
use crate::types::{Contact, PeerId, Roll, Shortfall, Survivor};
use crate::vote::Memory;
use crate::wire::{Message, Presence};

/// Asks everyone on the roster, those who have lately left it, and some `others`.
pub(crate) fn begin(ledger: &Ledger, me: PeerId, others: Vec<Contact>) -> Poll<Presence> {
    let members = ledger.roster.members().map(|(_, member)| member.contact);
    let all = members.chain(ledger.roster.former().iter().copied()).chain(others);
    Poll::new(Message::CallRoll, all.filter(|peer| peer.id != me))
}

/// What the answers, and this peer's `own`, add up to. The `ignored` count as missing.
pub(crate) fn count(
    poll: &Poll<Presence>,
    (ledger, histories): (&Ledger, &Histories),
    (me, own): (PeerId, Presence),
    ignored: &[PeerId],
) -> Roll {
    let answer = |id| if id == me { Some(&own) } else { poll.answer(id) };
    let place = |id| ledger.roster.find(id).filter(|(_, member)| member.until.is_none());
    let survivor = |id, presence: &Presence| Survivor {
        id,
        position: presence.position,
        slot: place(id)
            .filter(|_| presence.can_stay && ledger.leads_through(presence.history, presence.head))
            .map(|(slot, _)| slot.0),
    };
    let members = ledger.roster.members().map(|(_, member)| member.contact);
    let is_gone = |id| id != me && (poll.answer(id).is_none() || ignored.contains(&id));
    let present = poll.answers().filter(|(peer, _)| !is_gone(peer.id));
    Roll {
        caller: me,
        is_member: place(me).is_some(),
        history: ledger.history(),
        latest_history: histories.latest().max(ledger.history()),
        head: ledger.head,
        position: ledger.position,
        chain: prefix(&ledger.chain),
        survivors: present.map(|(peer, presence)| survivor(peer.id, presence)).collect(),
        missing: members.filter(|member| is_gone(member.id)).collect(),
        shortfall: shortfall(ledger, |id| answer(id).map(|presence| presence.memory)),
    }
}

/// `answer` gives nothing for a seat that is absent, and no memory for one that cannot vote.
fn shortfall(ledger: &Ledger, answer: impl Fn(PeerId) -> Option<Option<Memory>>) -> Shortfall {
    let council = &ledger.term(ledger.head + 1).council;
    let seats = council.slots().iter().filter_map(|&slot| ledger.roster.member(slot));
    let seats = seats.map(|member| member.contact);
    let present = Vec::from_iter(seats.clone().filter_map(|seat| answer(seat.id)));
    let absent = Vec::from_iter(seats.filter(|seat| answer(seat.id).is_none()));
    let with = |memory| present.iter().filter(|&&its| its == memory).count();
    let needed = |memory| {
        let votes = |more| present.iter().flatten().copied().chain(vec![memory; more]);
        (0..=absent.len()).find(|&more| council.thresholds().is_quorum(votes(more).collect()))
    };
    Shortfall {
        seats: council.len(),
        restarted: with(Some(Memory::Restarted)) + with(Some(Memory::Doubtful)),
        blank: with(Some(Memory::Blank)),
        keyless: with(None),
        needed: needed(Memory::Restarted),
        needed_if_running: needed(Memory::Sure),
        absent,
    }
}
