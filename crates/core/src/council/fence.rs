//! Which rounds an earlier run of this peer may have touched.
//!
//! An old copy of a disk looks like an intact one, so a peer that starts takes nothing from its log
//! about how far it had got. It publishes a fresh nonce. The round that seals the nonce was not
//! sealed while an earlier run lasted, and no peer acts more than a window past what is sealed. One
//! window after that round is therefore the *fence*, past which all is new.
//!
//! A peer that skips to a checkpoint takes two terms on trust, and a false checkpoint can give them the
//! true anchors and false councils. Its votes in those terms are blank. Every later anchor is a hash
//! of the checkpoint itself, so a peer that was misled casts no vote that the true world relies on.
//!
//! Before the fence a peer publishes no events. It votes there only if the world stalls, and its
//! votes then say that they may come from a faulty [`Memory`], which makes the quorum grow.

use crate::chain::block::Block;
use crate::chain::change::Change;
use crate::chain::parcel::Item;
use crate::chain::roster::dismissed_from;
use crate::params::WINDOW;
use crate::store::record::NoteKind;
use crate::types::{PeerId, Round};
use crate::vote::Memory;

/// How many runs' nonces a log keeps until one of them is sealed.
const MAX_NONCES: usize = 8;

#[cfg_attr(test, derive(Clone, PartialEq, Eq, PartialOrd, Ord))]
pub(crate) struct Fence {
    pub nonce: u64,
    /// The nonces of the last runs that wrote to this log, this one's included.
    nonces: Vec<u64>,
    /// The first round that no earlier run can have touched, once that is known.
    sure_from: Option<Round>,
    /// The log holds all this peer's votes from this round on, unless it is an old copy.
    logged_from: Option<Round>,
    /// The log is known to be a copy, and no run has found its fence since.
    pub is_copy: bool,
    /// The user has vouched for the log at this start, whatever other peers claim.
    pub is_trusted: bool,
    /// The world has stalled, so it may be waiting for this peer's votes before the fence.
    pub needed: bool,
}

impl Fence {
    /// The fence of a peer with an empty log.
    pub fn new(nonce: u64) -> Self {
        let (sure_from, logged_from, is_copy, is_trusted, needed) = Default::default();
        Self { nonce, nonces: vec![nonce], sure_from, logged_from, is_copy, is_trusted, needed }
    }

    /// There has been no earlier run.
    pub fn lift(&mut self) {
        (self.sure_from, self.logged_from) = (Some(Round(0)), Some(Round(0)));
    }

    /// Takes back a note from the log, if it is one of the fence's.
    pub fn recover(&mut self, note: &NoteKind) {
        match *note {
            NoteKind::Memory(logged_from) => {
                (self.logged_from, self.is_copy) = (Some(logged_from), false)
            }
            // The runs before a copy was made went on to write to the original.
            NoteKind::Copied(true) => (self.is_copy, self.nonces) = (true, vec![self.nonce]),
            NoteKind::Copied(false) => self.is_copy = false,
            NoteKind::Nonce(nonce) => {
                self.nonces.insert(1, nonce);
                self.nonces.truncate(MAX_NONCES);
            }
            _ => {}
        }
    }

    /// What a checkpoint must carry on.
    pub fn notes(&self) -> Vec<NoteKind> {
        let nonces = self.nonces.iter().rev().filter(|_| self.is_blank()).copied();
        let (memory, copied) = (self.logged_from.map(NoteKind::Memory), NoteKind::Copied(true));
        let notes = memory.into_iter().chain(self.is_copy.then_some(copied));
        notes.chain(nonces.map(NoteKind::Nonce)).collect()
    }

    /// Whether no run with this log is known to have been a member.
    pub fn is_new(&self) -> bool {
        self.logged_from.is_none()
    }

    /// Whether the log vouches for no round at all.
    pub fn is_blank(&self) -> bool {
        self.is_new() || self.is_copy
    }

    pub fn is_known(&self) -> bool {
        self.sure_from.is_some()
    }

    pub fn memory(&self, round: Round) -> Memory {
        let covers = |from: Option<Round>| from.is_some_and(|from| round >= from);
        match (covers(self.sure_from), covers(self.logged_from) && !self.is_copy) {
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

    /// This peer has dropped its votes and skipped to a checkpoint at `head`. Its nonce must be sealed
    /// again, since the history in which it found it may not be this one.
    pub fn on_skip(&mut self, head: Round) {
        self.sure_from = None;
        self.logged_from = self.logged_from.map(|from| from.max(dismissed_from(head + 1)));
    }

    /// Looks for the nonces in a block. Returns a note to append if a blank log finds its fence.
    ///
    /// An earlier run's nonce shows from when the log holds every vote. Otherwise newcomers that
    /// restart just as they join would be blank in rounds that may have no quorum without them.
    pub fn on_block(&mut self, block: &Block, me: PeerId) -> Option<NoteKind> {
        if self.is_known() {
            return None;
        }
        let nonces = block.set.parcels().iter().flat_map(|parcel| {
            parcel.items().filter_map(move |item| match item {
                Item::Change(Change::Hello(nonce)) if parcel.author == me => Some(nonce),
                Item::Change(Change::Join(it)) if it.contact.id == me => Some(it.nonce),
                _ => None,
            })
        });
        let own = Vec::from_iter(nonces.filter(|nonce| self.nonces.contains(nonce)));
        let fence = match self.logged_from.filter(|_| !self.is_copy) {
            Some(logged_from) => logged_from.max(block.round() + WINDOW),
            // It may have just skipped, so it waits for a term whose anchor covers this block.
            None => dismissed_from(block.round()),
        };
        self.sure_from = own.contains(&self.nonce).then_some(fence);
        (self.is_blank() && !own.is_empty())
            .then_some(NoteKind::Memory(fence))
            .inspect(|note| self.recover(note))
    }
}
