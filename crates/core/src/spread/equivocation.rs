//! Bars publishers that sign two versions of one parcel, which would contest every round.
//!
//! The two signatures are the proof, and gossip shows it to everyone. A bar is this peer's own
//! opinion and cannot touch order: it still fetches and delivers whatever is sealed.

use std::collections::BTreeMap;

use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Parcel, ParcelId};
use crate::order::window::Window;
use crate::params::WINDOW;
use crate::types::{PeerId, Round};

/// How long a proof bars its author. A guess: ten minutes of 100 ms rounds.
const BAR_ROUNDS: u64 = 6000;

/// Each equivocator's key, and the round of the proof against it.
#[derive(Default)]
pub(crate) struct Equivocators(BTreeMap<Slot, (PeerId, Round)>);

impl Equivocators {
    pub fn bars(&self, round: Round, name: ParcelId) -> bool {
        name.is_ordinary() && self.0.get(&name.slot).is_some_and(|it| round < it.1 + BAR_ROUNDS)
    }

    /// Whether a proof is so new that others may have barred a publisher that this peer has not.
    pub fn is_unsettled(&self, ledger: &Ledger) -> bool {
        self.0.values().any(|&(_, proved)| ledger.head < proved + WINDOW)
    }

    /// Bars the author of a parcel that has two versions. Returns whether that is news.
    pub fn convict(&mut self, window: &mut Window, parcel: &Parcel) -> bool {
        let (round, name) = (parcel.header.round, parcel.header.name);
        let news = name.is_ordinary() && !self.bars(round, name);
        if news {
            self.0.insert(name.slot, (parcel.author, round));
            window.rounds_mut().for_each(|open| open.pool.set_aside_all_of(name.slot));
        }
        news
    }

    /// Forgets bars that have run out, and slots that have changed hands. Call this once a round.
    pub fn review(&mut self, ledger: &Ledger) {
        self.0.retain(|&slot, &mut (author, proved)| {
            let member = ledger.roster.member(slot);
            ledger.head < proved + BAR_ROUNDS && member.is_some_and(|it| it.contact.id == author)
        });
    }
}
