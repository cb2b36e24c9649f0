//! Keeping the seats of a small council that has ended from going on with backups from its time.
//!
//! Members call such seats. One that is called names the council that it takes to be sitting, and is shown
//! its own [`Abdication`] if it has signed one. That names a council by the hash of the history that fixed
//! it, so it means nothing to a peer that is past that council, or in another history.

use super::inbound::REPLY_COST;
use super::{End, Peer, Replica};
use crate::chain::change::{Abdication, Change, CouncilName};
use crate::chain::small_councils::SMALL;
use crate::store::record::NoteKind;
use crate::timeouts;
use crate::types::{Contact, PeerId};
use crate::wire::Message;

/// This many members call the seats that are off the roster, this many times while a restarted seat waits.
const CALLERS: usize = 2;
const CALLS_PER_WAIT: u32 = 5;
/// A member calls at most this many seats, those of the smallest councils first.
const CALLED: usize = 8;

impl Peer {
    /// Makes the calls, and publishes this peer's own abdication if one is due. Call this once a round.
    pub(super) fn review_small_councils(&mut self) {
        self.stop_if_forked();
        let (Some(Replica { ledger, clock, .. }), net) = (&self.replica, &mut self.net) else {
            return;
        };
        if net.now < self.times.next_council_call {
            return;
        }
        let wait = net.duration(timeouts::STALL_BEFORE_VOTING_ALONE);
        self.times.next_council_call = net.now + wait / CALLS_PER_WAIT;
        let is_absent = |id| ledger.roster.find(id).is_none();
        // With that round on its disk, no crash takes it back to before what it signs.
        if let Some((council, round)) = ledger.small_councils.owed_by(self.me)
            && round <= self.log.delivered().0
            && self.fence.may_publish(ledger.head)
            && !is_absent(self.me)
            && self.end.is_none()
        {
            let abdication = Abdication::sign(&ledger.world, &self.identity, council, round);
            self.publisher.change(clock.read(net.now), Change::Abdicate(Box::new(abdication)));
        }
        let callers =
            Vec::from_iter(ledger.roster.members().take(CALLERS).map(|it| it.1.contact.id));
        let is_caller = callers.contains(&self.me);
        let is_stalled = self.times.is_stalled(net);
        let mut councils = Vec::from_iter(ledger.small_councils.ended());
        councils.sort_by_key(|(it, _)| it.seats.len());
        let mut called = Vec::<Contact>::new();
        for (council, until) in councils {
            let seats = council.seats.iter().map(|it| it.contact);
            let could_seal = 2 * seats.clone().filter(|it| is_absent(it.id)).count() > seats.len();
            for seat in seats.filter(|it| it.id != self.me) {
                // One that is on the roster has links, and may be what the world waits for.
                let is_astray = net.find(seat.id).map(|id| &net[id]).is_some_and(|link| {
                    let head = link.heartbeat.head;
                    (link.alive && head < until) || (is_stalled && head != ledger.head)
                });
                let is_due = is_astray || (is_caller && could_seal && is_absent(seat.id));
                if is_due && called.len() < CALLED && called.iter().all(|it| it.id != seat.id) {
                    called.push(seat);
                }
            }
        }
        // A council that was large, or that a recovery ended, is not remembered. Its seats may be among these.
        let former = ledger.roster.former();
        if let Some(place) = callers.iter().position(|&it| it == self.me)
            && (2 * former.len() > SMALL || !(former.is_empty() || ledger.recoveries.is_empty()))
        {
            let turn = net.now.0 / (wait / CALLS_PER_WAIT).as_micros() as u64;
            let seat = former[(turn as usize + place * former.len() / CALLERS) % former.len()];
            called.extend(called.iter().all(|it| it.id != seat.id).then_some(seat));
        }
        for seat in called {
            net.ask(seat, Message::AskBootstrap(self.membership.contact));
        }
    }

    /// What it tells a caller of its council, if that is small and it is a seat of it.
    pub(super) fn sitting_message(&self) -> Option<Message> {
        let ledger = &self.replica.as_ref()?.ledger;
        let sits = ledger.councils().any(|it| it.seat_of(self.me).is_some());
        ledger.small_councils.sitting().filter(|_| sits).map(Message::Sitting)
    }

    /// Shows a seat its own word that the council in which it sits has ended, if there is one.
    pub(super) fn on_sitting(&mut self, from: PeerId, council: CouncilName) {
        let councils = self.replica.as_ref().map(|it| &it.ledger.small_councils);
        if let Some(word) = councils.and_then(|it| it.abdication(council, from))
            && self.rate_limits.replies.covers(self.net.now, from, REPLY_COST)
        {
            self.net.send_message(from, None, Message::Abdication(Box::new(word)));
        }
    }

    /// Takes what may be this peer's own word that its council has ended.
    pub(super) fn on_abdication(&mut self, abdication: &Abdication) {
        let Some(Replica { ledger, .. }) = &self.replica else { return };
        if ledger.small_councils.sitting() != Some(abdication.council)
            // A false checkpoint can have had it sign for any name.
            || ledger.councils().all(|it| it.seat_of(self.me).is_none())
            || self.is_outlived()
            || !abdication.is_by(&ledger.world, self.me)
        {
            return;
        }
        let seats = ledger.term(ledger.head + 1).council.len();
        (self.abdication, self.fence.needed) = (Some(*abdication), false);
        self.log.append(&mut self.net.outputs, NoteKind::Abdication(*abdication).into());
        self.stop_if_forked();
        if self.end.is_none() && self.heeds_forgotten_votes(seats) && !self.fence.is_blank() {
            self.on_forgotten_vote();
        }
    }

    /// Whether it has its own word that the last council which it knows has ended. Every round that it could
    /// vote in has then been sealed.
    pub(super) fn is_outlived(&self) -> bool {
        let sitting = self.replica.as_ref().and_then(|it| it.ledger.small_councils.sitting());
        self.abdication.is_some_and(|it| Some(it.council) == sitting)
    }

    /// Stops if it has rounds in place of those that it has forgotten.
    fn stop_if_forked(&mut self) {
        let word = self.abdication.filter(|_| self.is_outlived() && self.end.is_none());
        let Some((word, Replica { ledger, .. })) = word.zip(self.replica.as_ref()) else { return };
        // A peer that has come back from a fork replays the true history, and its word may be the fork's.
        let is_replaying = self.fence.is_new() || self.replayed == ledger.head;
        // No round from before it signed can hold the nonce of this run.
        if self.fence.is_known() || (ledger.head >= word.round && !is_replaying) {
            self.stop(End::Diverged);
        }
    }
}
