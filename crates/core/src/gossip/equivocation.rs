//! Bars publishers that equivocate, which is to sign two versions of one parcel. They could otherwise
//! make the seats disagree in every round.
//!
//! The two signatures are the evidence, and gossip shows them to everyone. A bar is this peer's own
//! opinion and cannot affect order: the peer still fetches and delivers whatever is sealed.

use std::collections::BTreeMap;

use crate::chain::{Ledger, Parcel, ParcelId, Slot};

use crate::order::Window;

use crate::types::{PeerId, Round};

/// How many rounds an equivocator stays barred. It is a guess: ten minutes of 100 ms rounds.
const BAR_ROUNDS: u64 = 6000;

/// Each equivocator's ID, and the round in which it equivocated.
#[derive(Default)]
pub(crate) struct Equivocators(BTreeMap<Slot, (PeerId, Round)>);

impl Equivocators {
    pub fn bars(&self, round: Round, name: ParcelId) -> bool {
        name.is_ordinary() && self.0.get(&name.slot).is_some_and(|it| round < it.1 + BAR_ROUNDS)
    }

    /// Bars the author of a parcel that has two versions. Returns whether the author was not barred before.
    pub fn convict(&mut self, window: &mut Window, parcel: &Parcel) -> bool {
        let (round, name) = (parcel.header.round, parcel.header.name);
        let news = name.is_ordinary() && !self.bars(round, name);
        if news {
            self.0.insert(name.slot, (parcel.author, round));
            // Other peers may not have the evidence of the equivocation yet, and would refuse to
            // vote for a set without the author's earlier parcels. So this peer keeps those parcels
            // in its own sets, but accepts other peers' sets that lack them.
            window.rounds_mut().for_each(|open| open.pool.excuse(name.slot));
        }
        news
    }

    /// Forgets the bans on equivocators that have expired, or whose roster slot now belongs to
    /// another member. Call this once a round.
    pub fn review(&mut self, ledger: &Ledger) {
        self.0.retain(|&slot, &mut (author, proved)| {
            let member = ledger.roster.member(slot);
            ledger.head < proved + BAR_ROUNDS && member.is_some_and(|it| it.contact.id == author)
        });
    }
}
