//! What a peer may not do after a restart, because it may have done it before.
//!
//! A rolled-back disk looks like a clean restart. So a peer takes no part in any round that could
//! have been open while it last ran: it neither votes there, nor publishes until those rounds have
//! shown what became of its earlier parcels. No peer can have sealed a round that its jurors'
//! clocks have not reached, and none acts more than a window past what it has sealed. The jurors'
//! clocks plus one window is therefore a bound, once a quorum of *voting* jurors is heard. Fewer
//! could all have been cut off while this peer went on, or have old disks themselves.
//!
//! If the world is holding for want of this peer, it trusts its disk and votes after all. Only then
//! can a rollback matter, and it counts as one liar. A disk that began empty is known to lack the
//! ballots up to its first fence. It notes that fence, and is never trusted for those rounds.

use std::time::Duration;

use crate::net::Net;
use crate::order::jury::Jury;
use crate::params::WINDOW;
use crate::store::record::NoteKind;
use crate::types::Round;
use crate::vote::{EXACT_VOTERS, witnessed};

pub(crate) struct Fence {
    /// The last round that an earlier run can have touched, once that is known.
    last: Option<Round>,
    /// What `last` would be if this peer's disk were right.
    presumed: Option<Round>,
    /// The log holds all this peer's ballots after this round, unless it was rolled back.
    memory: Option<Round>,
    /// The log has synced its note of `memory`.
    is_noted: bool,
    trusting: bool,
}

impl Fence {
    /// For a peer that may have run before, whose log says that it remembers after `memory`.
    pub fn unknown(memory: Option<Round>) -> Self {
        Self { last: None, presumed: None, memory, is_noted: memory.is_some(), trusting: false }
    }

    /// For the founder's first run.
    pub fn none() -> Self {
        Self { last: Some(Round(0)), ..Self::unknown(Some(Round(0))) }
    }

    pub fn may_vote(&self, round: Round) -> bool {
        let is_past = |bound: Option<Round>| bound.is_some_and(|bound| round > bound);
        is_past(self.last) || (self.trusting && is_past(self.memory))
    }

    /// What a checkpoint must carry on.
    pub fn note(&self) -> Option<NoteKind> {
        self.memory.map(NoteKind::Memory)
    }

    pub fn noted(&mut self) {
        self.is_noted = true;
    }

    #[cfg(feature = "lab")]
    pub fn is_trusting(&self) -> bool {
        self.trusting
    }

    pub fn may_publish(&self, head: Round) -> bool {
        self.last.is_some_and(|last| head >= last)
    }

    /// The first round in which a join would make this peer a voter only past the fence.
    pub fn first_join(&self) -> Option<Round> {
        self.last.filter(|_| self.is_noted).map(|last| last + 1 - WINDOW)
    }

    /// This peer has forgotten what it did up to `round`.
    pub fn extend(&mut self, round: Round) {
        self.last = self.last.map(|last| last.max(round));
        self.presumed = None;
        self.memory = self.memory.map(|memory| memory.max(round));
    }

    /// `clock` is the later of the jurors' round and this peer's own, if a quorum was heard.
    /// `stalled` is how long no round has been sealed, here or at the jurors. Returns a note to
    /// append when a new disk learns its first fence.
    pub fn review(
        &mut self,
        net: &Net,
        jury: &Jury,
        clock: Option<Round>,
        stalled: Duration,
    ) -> Option<NoteKind> {
        let clock = clock?;
        let presumed = *self.presumed.get_or_insert(clock + WINDOW);
        let others_vote =
            jury.has_quorum(false, |id| net[id].alive && net[id].heartbeat.flags.voting);
        if others_vote && self.last.is_none() {
            self.last = Some(clock.max(foremost_clock(net, jury)) + WINDOW);
        }
        let Some(memory) = self.memory else {
            self.memory = self.last;
            return self.note();
        };
        let can_do_without = others_vote && jury.voters <= EXACT_VOTERS;
        let wait = match jury.voters {
            _ if can_do_without => net.patience(100, 100),
            // Long enough to hear from a contact, or from a world that has grown past this disk.
            1 => net.patience(25, 100),
            _ => net.patience(15, 50),
        };
        let last = self.last.unwrap_or(presumed);
        if memory < last && stalled > wait {
            (self.last, self.trusting) = (Some(last), true);
        }
        None
    }
}

/// The latest round that more jurors' clocks have reached than liars could make up.
fn foremost_clock(net: &Net, jury: &Jury) -> Round {
    let heartbeats = jury.links.iter().filter(|&&id| net[id].alive).map(|&id| &net[id].heartbeat);
    let mut clocks: Vec<_> =
        heartbeats.map(|heartbeat| heartbeat.head + u64::from(heartbeat.clock >> 8)).collect();
    clocks.sort_unstable();
    let believed = |(_, agree): &(_, usize)| witnessed(*agree, 0, jury.links.len(), jury.voters);
    clocks.into_iter().rev().zip(1..).find(believed).map_or(Round(0), |(clock, _)| clock)
}
