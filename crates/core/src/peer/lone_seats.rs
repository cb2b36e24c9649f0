//! Keeping a peer that was once the only seat from going on alone with a backup from then.

use super::{End, Peer, Replica};
use crate::chain::change::{Abdication, Change};
use crate::chain::histories::Lineage;
use crate::timeouts;
use crate::vote::Memory;
use crate::wire::Message;

/// This many members call such a peer once it is off the roster, this many times while a restarted lone
/// seat waits.
const CALLERS: usize = 2;
const CALLS_PER_WAIT: u32 = 5;

impl Peer {
    /// Calls those who were once the only seat and do not take part, and publishes this peer's own abdication
    /// if that is due. Call this once a round.
    pub(super) fn review_lone_seats(&mut self) {
        let (Some(Replica { ledger, clock, .. }), net) = (&self.replica, &mut self.net) else {
            return;
        };
        if net.now < self.times.next_lone_call {
            return;
        }
        let wait = net.duration(timeouts::STALL_BEFORE_VOTING_ALONE);
        self.times.next_lone_call = net.now + wait / CALLS_PER_WAIT;
        // With that round on its disk, no crash takes it back to before what it signs.
        if let Some(round) = ledger.lone_seats.owed_by(self.me)
            && round <= self.log.delivered().0
            && self.fence.may_publish(ledger.head)
            && ledger.roster.find(self.me).is_some()
        {
            let abdication = Abdication::sign(&ledger.generation(), &self.identity, round);
            self.publisher.change(clock.read(net.now), Change::Abdicate(Box::new(abdication)));
        }
        let is_caller = ledger.roster.members().take(CALLERS).any(|it| it.1.contact.id == self.me);
        for seat in ledger.lone_seats.all().iter().filter(|it| it.contact.id != self.me) {
            let is_called = is_caller && ledger.roster.find(seat.contact.id).is_none();
            // One that is on the roster has links, and may be what the world waits for.
            let is_awaited = self.times.is_stalled(net) && net.find(seat.contact.id).is_some();
            let call = is_called.then_some(Message::AskBootstrap(self.membership.contact));
            let word = seat.abdication.filter(|_| is_called || is_awaited);
            let word = word.map(|it| Message::Abdication(Box::new(it)));
            net.send_messages(seat.contact.id, Some(seat.contact), word.into_iter().chain(call));
        }
    }

    /// Takes what may be this peer's own word that it is no longer the only seat.
    pub(super) fn on_abdication(&mut self, abdication: &Abdication) {
        let Some(Replica { ledger, .. }) = &self.replica else { return };
        if let Some(since) = ledger.lone_seats.alone_since(self.me)
            && matches!(self.lineage(), Lineage::Latest)
            && let Some(round) = abdication.by(&ledger.generation(), self.me)
            && round > since
        {
            if ledger.head >= round || self.fence.memory(ledger.head + 1) == Memory::Sure {
                // It has sealed rounds in place of those that it has forgotten.
                self.stop(End::Diverged);
            } else if self.heeds_forgotten_votes(1) && !self.fence.is_blank() {
                self.on_forgotten_vote();
            }
        }
    }
}
