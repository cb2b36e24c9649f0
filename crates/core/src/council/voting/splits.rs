//! Ending an attempt early on a hub's word, and the draft that the hub offers for the next.

use super::Voting;
use crate::chain::parcel::MAX_PARCEL_BYTES;
use crate::context::Context;
use crate::council::draft::Waits;
use crate::council::window::Window;
use crate::replica::Replica;
use crate::types::{PeerId, Round};
use crate::vote::Attempt;
use crate::wire::{DraftPart, Message};

/// The empty rounds whose first votes go with this one's.
fn riders(window: &Window, round: Round) -> Vec<Round> {
    let rides = |it: &Round| window.carrier(*it).is_some_and(|it| it.round == round);
    window.rounds().map(|it| it.round).filter(rides).collect()
}

impl Voting {
    /// Has this seat give an attempt up at once, on the word of its hub. The rounds that rode with it are split too.
    pub fn on_split(
        &self,
        cx: &mut Context,
        replica: &mut Replica,
        from: PeerId,
        (round, attempt): (Round, Attempt),
    ) {
        let (ledger, _, window) = replica.split();
        if window.open(round).is_some()
            && (from == cx.me
                || self.exchange.relies_on(&cx.net, &ledger.term(round).council, from))
        {
            for round in riders(window, round).into_iter().filter(|_| attempt == 0).chain([round]) {
                let seat = window.open_mut(round).and_then(|open| open.seat.as_mut());
                seat.into_iter().for_each(|seat| seat.on_split(attempt));
            }
            cx.ticks.by(cx.net.now);
        }
    }

    /// Sends this hub's seats a set for attempt 1, once it has given up attempt 0.
    pub(super) fn redraft(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        (round, attempt): (Round, Attempt),
    ) {
        let (ledger, hubs) = (replica.ledger(), &self.exchange.hubs);
        let Some(open) = replica.window().open(round).filter(|_| attempt == 0) else { return };
        let council = &ledger.term(round).council;
        if !council.has_ingress() || Waits::of(&cx.net, hubs, council).is_none_or(|it| it.is_lossy)
        {
            return;
        }
        let false_draft = open.draft.digest().filter(|_| open.admissions.has_phantoms);
        let at_once = self.exchange.is_hopeless(council, round, false_draft);
        let parts = open.admissions.redraft(&open.pool);
        // Only a publisher's last parcel has room left. Few seats would have so large a set in time.
        let full =
            parts.iter().flat_map(|it| &it.names).filter(|it| it.is_ordinary() && it.index > 0);
        if (full.count() * MAX_PARCEL_BYTES) as u64 > ledger.limits.capacity_per_round / 2 {
            return;
        }
        for seat in
            hubs.subscribers().filter(|&id| council.seat_of(id).is_some() && !parts.is_empty())
        {
            let messages = parts.iter().map(|part| Message::Redraft(part.clone(), at_once));
            cx.net.send_messages(seat, None, messages);
        }
        if !at_once {
            self.exchange.await_verdict(round);
        }
        parts.into_iter().for_each(|part| self.on_redraft(cx, replica, cx.me, (part, at_once)));
    }

    /// Takes a part of such a set from the hub that this seat has chosen. The rounds that rode with it stay empty.
    pub fn on_redraft(
        &self,
        cx: &mut Context,
        replica: &mut Replica,
        from: PeerId,
        (part, at_once): (DraftPart, bool),
    ) {
        if replica.is_hub(from, part.round)
            && (from == cx.me || self.exchange.hubs.is_relied_on(from))
        {
            for part in
                riders(replica.window(), part.round).into_iter().map(DraftPart::empty).chain([part])
            {
                if let Some(open) = replica.open_mut(part.round) {
                    open.on_redraft(part, at_once);
                }
            }
            cx.ticks.by(cx.net.now);
        }
    }
}
