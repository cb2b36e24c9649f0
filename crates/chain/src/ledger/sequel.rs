//! A new world that takes up the positions and the time of one that has ended.

use std::sync::Arc;

use super::{CHECKPOINT_ROUNDS, Ledger, MAX_CHECKPOINTS, MILESTONE_ROUNDS};
use crate::change::Slot;
use crate::small_councils::SmallCouncils;
use crate::types::{Contact, Hash, LedgerVersion, PeerId, Position, Round, Scheme, VoteKey, World};

/// Where a world ended.
#[derive(Clone, Debug)]
pub struct Ending {
    /// Its last round.
    pub round: Round,
    /// Its last position.
    pub position: Position,
    /// World time, in rounds.
    pub time: u64,
    /// The players of whom its stream last said that they had joined.
    pub present: std::collections::BTreeSet<PeerId>,
    /// The start of the chain of the block that has its last position, if that is known.
    pub last_event: Option<[u8; 4]>,
}

impl Ledger {
    /// The last position of the world that this one goes on from, if its checkpoints still show that. The second of
    /// them is then later than a world's own can be, or comes early with nothing published.
    pub fn inherited(&self) -> Option<Position> {
        let second =
            self.checkpoints().nth(1).filter(|_| self.checkpoints.len() < MAX_CHECKPOINTS)?;
        let is_early = second.round.0 < CHECKPOINT_ROUNDS && self.bytes == 0;
        (is_early || second.round.0 > CHECKPOINT_ROUNDS).then_some(second.position)
    }

    /// No earlier than that position. If the checkpoints no longer show it, any world that a release before version 2
    /// may have migrated is taken to have inherited all before the oldest that are left.
    pub fn inherited_at_most(&self) -> Position {
        let is_unsure =
            self.checkpoints.len() >= MAX_CHECKPOINTS && self.version() < LedgerVersion::V2;
        let oldest = self.checkpoints().nth(1).filter(|_| is_unsure).map(|it| it.position);
        self.inherited().or(oldest).unwrap_or_default()
    }

    /// The first checkpoint that anyone keeps of a world which goes on from `ending` with only its `founder`. The
    /// next round announces that the others have left.
    pub fn sequel(
        world: &World,
        (founder, key): (PeerId, VoteKey),
        ending: &Ending,
        seed: &Hash,
    ) -> Self {
        let others = ending.present.iter().copied().filter(|&it| it != founder);
        let members =
            [founder].into_iter().chain(others).map(|it| (Contact::unresolved(it), key.clone()));
        let mut ledger = Self::founded(world, &Vec::from_iter(members), seed);
        Arc::make_mut(&mut ledger.roster).dismiss_all(Round(1), |slot, _| slot != Slot(0));
        // Those members' last round is the last of these.
        (0..MILESTONE_ROUNDS).for_each(|_| drop(ledger.apply(Arc::default(), Scheme::Bls)));
        if !ending.present.contains(&founder) {
            Arc::make_mut(&mut ledger.roster).announce_anew(Slot(0));
        }

        ledger.head = ledger.head + ending.round.0.next_multiple_of(MILESTONE_ROUNDS);
        (ledger.position, ledger.time) = (ending.position, ending.time);
        ledger.keys.begin_after(ending.position);
        ledger.last_event = ending.last_event;
        ledger.checkpoint = (ledger.head, ledger.position, ledger.bytes);
        let mut small_councils = SmallCouncils::default();
        small_councils.on_council(
            (ledger.head, seed),
            (&ledger.terms[1].council, true),
            &ledger.roster,
        );
        ledger.small_councils = Arc::new(small_councils);
        // The others hold no key of this world, and could never hand over.
        ledger.seat_first_trustees();
        ledger.base = ledger.fingerprint();
        ledger
    }
}
