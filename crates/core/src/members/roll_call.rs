//! A roll call: asking every member how far its history goes, before a recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::recovery::Survivor;
use crate::net::Net;
use crate::types::codec::prefix;
use crate::types::{PeerId, Time};
use crate::wire::Message;

/// Most questions need a dial, and a transport has room for only so many at once.
const BATCH: usize = 20;
const BATCH_GAP: Duration = Duration::from_millis(100);
/// How often the silent are asked, and how long each pass waits for answers.
const PASSES: u8 = 3;
const PASS_GAP: Duration = Duration::from_millis(1500);

/// Who answered a roll call.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roll {
    /// How many members the caller knows of.
    pub members: usize,
    /// Those that answered, and the caller if it is a member.
    pub survivors: Vec<Survivor>,
}

#[derive(Default)]
pub(crate) struct RollCall {
    answers: BTreeMap<PeerId, Survivor>,
    passes: u8,
    next: u32,
    ask_at: Time,
}

impl RollCall {
    /// What a peer says when it is called.
    pub fn answer(ledger: &Ledger) -> Message {
        Message::Present(ledger.head, ledger.position, prefix(&ledger.chain))
    }

    pub fn on_message(&mut self, ledger: &Ledger, id: PeerId, message: &Message) {
        if let Message::Present(head, position, chain) = *message
            && let Some((Slot(slot), member)) = ledger.roster.find(id)
            && member.until.is_none()
            // No honest history is longer than a ledger allows, and this one must fit a parcel.
            && head.0 < 1 << 40
        {
            self.answers.insert(id, Survivor { id, slot, head, position, chain });
        }
    }

    /// Asks the next few members. Returns the roll once everyone has had their chances.
    pub fn advance(&mut self, net: &mut Net, ledger: &Ledger, me: PeerId) -> Option<Roll> {
        if net.now < self.ask_at {
            return None;
        }
        self.on_message(ledger, me, &Self::answer(ledger));
        if self.passes == PASSES {
            let survivors = self.answers.values().copied().collect();
            return Some(Roll { members: ledger.roster.staying(), survivors });
        }
        let silent = ledger.roster.members().filter(|(slot, member)| {
            slot.0 >= self.next && !self.answers.contains_key(&member.contact.id)
        });
        let batch: Vec<_> = silent.take(BATCH).collect();
        for (_, member) in batch.iter().filter(|(_, member)| member.contact.id != me) {
            net.ask(member.contact, Message::CallRoll);
        }
        match batch.get(BATCH - 1) {
            Some((last, _)) => (self.next, self.ask_at) = (last.0 + 1, net.now + BATCH_GAP),
            None => {
                (self.next, self.passes, self.ask_at) = (0, self.passes + 1, net.now + PASS_GAP)
            }
        }
        None
    }
}
