//! Bars publishers that sign two versions of one parcel, which would contest every round.
//!
//! The two signatures are the proof, and gossip shows it to everyone. A bar is this peer's own
//! opinion and cannot touch order: it still fetches and delivers whatever is sealed.
//! Where hubs draft, it keeps out only what the author hands over itself, since some hubs may not know of it.
//!
//! An honest machine that is resumed from a copy of its memory does the same once, so a first bar is short.

use std::collections::BTreeMap;

use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Parcel, ParcelId};
use crate::council::window::Window;
use crate::params::WINDOW;
use crate::types::{PeerId, Round};

/// How long a first proof bars its author. It outlasts all rounds that the author can have signed for by then.
const FIRST_BAR_ROUNDS: u64 = 3 * WINDOW;
/// How long a later one does, and how long a bar is remembered after its end. A guess: ten minutes of 100 ms rounds.
/// Those that end early do not count.
const BAR_ROUNDS: u64 = 6000;

struct Bar {
    author: PeerId,
    /// The round of the proof.
    proved: Round,
    until: Round,
    /// When it is forgotten.
    expires: Round,
    is_first: bool,
    /// How many rounds had ever ended early when it was last reviewed.
    early: u64,
}

#[derive(Default)]
pub(crate) struct Equivocators(BTreeMap<Slot, Bar>);

impl Equivocators {
    pub fn bars(&self, round: Round, name: ParcelId) -> bool {
        name.is_ordinary() && self.0.get(&name.slot).is_some_and(|it| round < it.until)
    }

    /// Whether a proof is so new that others may have barred a publisher that this peer has not.
    pub fn is_unsettled(&self, ledger: &Ledger) -> bool {
        self.0.values().any(|it| ledger.head < it.proved + WINDOW)
    }

    /// Bars the author of a parcel that has two versions. Returns whether that is news.
    pub fn convict(&mut self, (ledger, window): (&Ledger, &mut Window), parcel: &Parcel) -> bool {
        let (round, name) = (parcel.header.round, parcel.header.name);
        let news = name.is_ordinary() && !self.bars(round, name);
        if news {
            let is_first = !self.0.contains_key(&name.slot);
            let until = round + if is_first { FIRST_BAR_ROUNDS } else { BAR_ROUNDS };
            let (author, early, expires) = (parcel.author, ledger.tempo.early, until + BAR_ROUNDS);
            let bar = Bar { author, proved: round, until, expires, is_first, early };
            self.0.insert(name.slot, bar);
            let undrafted =
                window.rounds_mut().filter(|it| !ledger.term(it.round).council.has_ingress());
            undrafted.for_each(|open| open.pool.set_aside_all_of(name.slot));
        }
        news
    }

    /// Forgets bars that ran out long ago, and slots that have changed hands. Call this once a round.
    pub fn review(&mut self, ledger: &Ledger) {
        self.0.retain(|&slot, bar| {
            let before = std::mem::replace(&mut bar.early, ledger.tempo.early);
            let early = bar.early.saturating_sub(before);
            bar.expires = bar.expires + early;
            bar.until = bar.until + if bar.is_first { 0 } else { early };
            let member = ledger.roster.member(slot);
            ledger.head < bar.expires && member.is_some_and(|it| it.contact.id == bar.author)
        });
    }
}
