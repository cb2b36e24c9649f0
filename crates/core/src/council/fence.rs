//! Which rounds an earlier run of this peer may have touched.
//!
//! An old copy of a disk looks like an intact one, so a peer that starts takes nothing from its log
//! about how far it had got. It publishes a fresh nonce. The round that seals the nonce was not
//! sealed while an earlier run lasted, and no peer acts more than a window past what is sealed. One
//! window after that round is therefore the *fence*, past which all is new.
//!
//! Before the fence a peer publishes no events. It votes there only if the world stalls, and its
//! votes then say that they may come from a faulty [`Memory`], which makes the quorum grow.

use crate::chain::block::Block;
use crate::chain::change::Change;
use crate::chain::parcel::Item;
use crate::params::WINDOW;
use crate::store::record::NoteKind;
use crate::types::{PeerId, Round};
use crate::vote::Memory;

pub(crate) struct Fence {
    pub nonce: u64,
    /// The first round that no earlier run can have touched, once that is known.
    sure_from: Option<Round>,
    /// The log holds all this peer's votes from this round on, unless it is an old copy.
    logged_from: Option<Round>,
    /// The world has stalled, so it may be waiting for this peer's votes before the fence.
    pub needed: bool,
}

impl Fence {
    /// The fence of a peer with an empty log.
    pub fn new(nonce: u64) -> Self {
        Self { nonce, sure_from: None, logged_from: None, needed: false }
    }

    /// There has been no earlier run.
    pub fn lift(&mut self) {
        (self.sure_from, self.logged_from) = (Some(Round(0)), Some(Round(0)));
    }

    /// Takes back a note from the log.
    pub fn recover(&mut self, logged_from: Round) {
        self.logged_from = Some(logged_from);
    }

    /// What a checkpoint must carry on.
    pub fn note(&self) -> Option<NoteKind> {
        self.logged_from.map(NoteKind::Memory)
    }

    pub fn is_known(&self) -> bool {
        self.sure_from.is_some()
    }

    pub fn memory(&self, round: Round) -> Memory {
        let covers = |from: Option<Round>| from.is_some_and(|from| round >= from);
        match (covers(self.sure_from), covers(self.logged_from)) {
            (true, _) => Memory::Sure,
            (false, true) => Memory::Restarted,
            (false, false) => Memory::Blank,
        }
    }

    pub fn may_vote(&self, round: Round) -> bool {
        self.needed || self.memory(round) == Memory::Sure
    }

    /// Whether the rounds up to `head` show what became of every parcel of an earlier run.
    pub fn may_publish(&self, head: Round) -> bool {
        self.memory(head + 1) == Memory::Sure
    }

    /// This peer has dropped its votes in the rounds before `round`.
    pub fn forget_before(&mut self, round: Round) {
        for from in [&mut self.sure_from, &mut self.logged_from].into_iter().flatten() {
            *from = round.max(*from);
        }
    }

    /// Looks for the nonce in a block. Returns a note to append if an empty log finds its fence.
    pub fn on_block(&mut self, block: &Block, me: PeerId) -> Option<NoteKind> {
        if self.is_known() {
            return None;
        }
        let mut parcels = block.set.parcels().iter();
        parcels.find(|parcel| {
            parcel.items().any(|item| match item {
                Item::Change(Change::Hello(nonce)) => (parcel.author, nonce) == (me, self.nonce),
                Item::Change(Change::Join(it)) => (it.contact.id, it.nonce) == (me, self.nonce),
                _ => false,
            })
        })?;
        let fence = block.round() + WINDOW;
        self.sure_from = Some(fence);
        self.logged_from.is_none().then(|| NoteKind::Memory(*self.logged_from.insert(fence)))
    }
}
