//! What the lab wants to know of a peer, computed from [`Hooks::inspect`]. The core's tests use this
//! file too.

use murmuration_core::params::WINDOW;
use murmuration_core::vote::Thresholds;
use murmuration_core::wire::{ParcelId, Slot};
use murmuration_core::{Peer, PeerId, Position, Round, Time};
use murmuration_hooks::Hooks;

/// Where a member stands. Anyone who modifies a client knows this much.
#[derive(Clone, Copy, Debug)]
pub struct Bearings {
    /// The round under way.
    pub round: Round,
    /// The last round that the peer has applied.
    pub head: Round,
    /// The last position in that round.
    pub position: Position,
    /// The sequence number that the peer's next sealed parcel must have.
    pub sequence: u16,
    /// How many members the world has.
    pub members: usize,
}

/// Questions about a peer's state. A peer that has no ledger yet knows of no member and has no role.
pub trait Inspect {
    /// The peer to ask.
    fn inspected(&self) -> &Peer;

    /// Where the peer stands, once it is on the roster.
    fn bearings(&self, now: Time) -> Option<Bearings> {
        let (it, round) = self.inspected().inspect().zip(self.inspected().round_at(now))?;
        let (head, position, members) = (it.ledger.head, it.ledger.position, it.ledger.members());
        let sequence = it.ledger.account(self.slot_of(it.me)?).sequence;
        Some(Bearings { round, head, position, sequence, members })
    }

    /// A member's index in the roster.
    fn slot_of(&self, member: PeerId) -> Option<Slot> {
        Some(self.inspected().inspect()?.ledger.roster.find(member)?.0)
    }

    /// Whether the next draw of a council may seat a member.
    fn is_candidate(&self, member: PeerId) -> bool {
        let ledger = self.inspected().inspect().map(|it| it.ledger);
        ledger.and_then(|it| it.roster.find(member)).is_some_and(|(_, it)| it.is_candidate())
    }

    /// How many members the peer knows of.
    fn members(&self) -> usize {
        self.inspected().inspect().map_or(0, |it| it.ledger.members())
    }

    /// The peers that this one has links to.
    fn view(&self) -> Vec<PeerId> {
        self.inspected().status(Time(0)).links.iter().map(|link| link.peer).collect()
    }

    /// Whether the peer has been live since it started.
    fn has_been_live(&self) -> bool {
        self.inspected().inspect().is_some_and(|it| it.has_been_live)
    }

    /// Whether the peer has been live, and is now being taken off the roster against its will.
    fn is_evicted(&self) -> bool {
        self.inspected().inspect().is_some_and(|it| {
            let me = it.ledger.roster.find(it.me);
            it.has_been_live && !it.is_leaving && me.is_none_or(|(_, me)| me.until.is_some())
        })
    }

    /// Whether the peer's accusation of a member would count, or `None` unless it is a member that stays.
    fn may_accuse(&self, accused: Slot) -> Option<bool> {
        let it = self.inspected().inspect()?;
        let (roster, round) = (&it.ledger.roster, it.ledger.head + 1);
        let (slot, me) = roster.find(it.me)?;
        let neighbours = roster.neighbours(Some(accused), round);
        (me.is_active(round) && me.until.is_none()).then(|| neighbours.contains(&slot))
    }

    /// Whether a parcel of this name and size would be spread, and would not have its publisher suspended.
    fn would_get_away_with(&self, round: Round, name: ParcelId, bytes: usize) -> bool {
        self.inspected().inspect().is_some_and(|it| {
            round <= it.ledger.head + WINDOW
                && it.ledger.shares.may_publish(name.slot, round)
                && !self.inspected().bars(round, name, bytes)
        })
    }

    /// The councils that the peer knows of, from the next round's on, each with its members by seat.
    fn councils(&self) -> Vec<(Thresholds, Vec<PeerId>)> {
        let councils = self.inspected().inspect().into_iter().flat_map(|it| it.ledger.councils());
        councils
            .map(|it| (it.thresholds(), (0..it.len() as u16).map(|seat| it.id(seat)).collect()))
            .collect()
    }

    /// The hubs of a round that is open at the peer.
    fn hubs(&self, round: Round) -> Vec<PeerId> {
        let ledger = self.inspected().inspect().map(|it| it.ledger);
        let ledger = ledger.filter(|it| it.head < round && round <= it.head + WINDOW);
        ledger.map_or(Vec::new(), |it| it.term(round).council.hub_ids().collect())
    }

    /// Whether the peer is one of the next round's hubs.
    fn collects(&self) -> bool {
        self.inspected().inspect().is_some_and(|it| self.hubs(it.ledger.head + 1).contains(&it.me))
    }

    /// Whether the peer is a standby for the next round's hubs.
    fn stands_by(&self) -> bool {
        self.inspected().inspect().is_some_and(|it| {
            let council = &it.ledger.term(it.ledger.head + 1).council;
            council.crews().nth(1).unwrap_or_default().iter().any(|&seat| council.id(seat) == it.me)
        })
    }

    /// Whether the peer is a feeder of a council that it knows of.
    fn feeds(&self) -> bool {
        self.inspected()
            .inspect()
            .is_some_and(|it| it.ledger.councils().any(|council| council.is_feeder(it.me)))
    }
}

impl Inspect for Peer {
    fn inspected(&self) -> &Peer {
        self
    }
}
