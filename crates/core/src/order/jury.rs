//! Whom a peer listens to in each round's vote, and keeping links to them.
//!
//! A jury is the peer's neighbours on the roster's rings, topped up by a private random sample. A
//! silent juror keeps its seat until it is evicted: if the unreachable did not count, each side of
//! a cut would find a quorum of its own. When too many are silent the jury is widened instead,
//! which makes the sample truer without making it more favourable.

use std::time::Duration;

use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::net::link::LinkId;
use crate::types::codec::prefix;
use crate::types::{Identity, PeerId, Round, Time};
use crate::vote::{Bench, EXACT_VOTERS, JURY, WIDE_JURY};

/// Far more draws than it takes to fill a jury from the smallest roster that is sampled.
const MAX_DRAWS: usize = 1024;
/// A jury with fewer voters present than this is widened.
pub(crate) const LEAST_PRESENT: usize = JURY * 3 / 4 - 1;

/// The jurors of one round.
#[derive(Default)]
pub(crate) struct Jury {
    /// In the order of their seats.
    pub links: Vec<LinkId>,
    pub voters: usize,
    /// This peer's slot, if it is a voter of the round.
    pub slot: Option<Slot>,
    /// The width that it was drawn for, once it has been.
    drawn_wide: Option<bool>,
}

impl Jury {
    pub fn is_drawn(&self) -> bool {
        self.drawn_wide.is_some()
    }

    /// Whether this peer's own ballot has the last seat.
    pub fn seats_self(&self) -> bool {
        self.voters <= EXACT_VOTERS && self.slot.is_some()
    }

    /// Whether this peer is the round's only voter.
    pub fn is_alone(&self) -> bool {
        self.voters == 1 && self.slot.is_some()
    }

    pub fn benches(&self) -> impl Iterator<Item = Bench> + Clone + use<> {
        Bench::all(self.voters, self.links.len())
    }

    /// Whether the jurors that pass `test`, with this peer if `and_self`, make a quorum.
    pub fn has_quorum(&self, and_self: bool, test: impl Fn(LinkId) -> bool) -> bool {
        let own = usize::from(and_self && self.seats_self());
        let count = |seats| self.links.iter().take(seats).filter(|&&id| test(id)).count();
        self.is_drawn() && self.benches().any(|bench| count(bench.seats) + own >= bench.quorum)
    }
}

/// Draws juries, and decides when they are wide.
pub(crate) struct Clerk {
    me: PeerId,
    seed: u64,
    wide_until: Time,
}

impl Clerk {
    /// The private sample is the same after a restart. Were seats ever drawn again, each side of a
    /// cut could keep trying until it got lucky.
    pub fn new(identity: &Identity) -> Self {
        let seed = u64::from_le_bytes(prefix(&identity.sign(b"jury").0[1]));
        Self { me: identity.id(), seed, wide_until: Time(0) }
    }

    /// Widens juries for a while if the next round's is short of voters, or if many of them have
    /// moved past `head` and yet too few to follow: the rest may be liars, who hang back or only
    /// claim to be ahead. A peer that is `unaided` has been live, and knows of no seal for that round.
    pub fn review(
        &mut self,
        net: &Net,
        next: &Jury,
        head: Round,
        stalled: Duration,
        unaided: bool,
    ) {
        let young = net.patience(15, 100);
        let present = |&&id: &&LinkId| {
            let link = &net[id];
            (link.alive && link.heartbeat.flags.voting && !link.differs)
                || net.now.since(link.opened) < young
        };
        let least = if stalled > net.patience(10, 50) { JURY - 3 } else { LEAST_PRESENT };
        let ahead = next.links.iter().filter(|&&id| net[id].heartbeat.head > head).count();
        // One that is replaying stands still for a while too, and has enough to do.
        let rounds = if unaided {
            10
        } else if ahead < LEAST_PRESENT {
            20
        } else {
            100
        };
        let left_behind = ahead >= JURY / 4 && stalled > net.patience(rounds, 50);
        if next.voters > EXACT_VOTERS
            && (left_behind || next.links.iter().take(JURY).filter(present).count() < least)
        {
            self.wide_until = net.now + net.patience(50, 100);
        }
    }

    /// Draws the jury of an open round, unless it stands already. Returns whether it did.
    pub fn draw(&self, net: &mut Net, ledger: &Ledger, round: Round, jury: &mut Jury) -> bool {
        let wide = net.now < self.wide_until;
        if jury.drawn_wide.is_some_and(|was_wide| was_wide || !wide) {
            return false;
        }
        let roster = &ledger.roster;
        let voters = ledger.terms(round).expect("the round is open").voters;
        let slot = roster.find(self.me).filter(|(_, me)| me.is_active(round)).map(|(slot, _)| slot);
        let mut slots = roster.neighbours(slot, round, voters);
        slots.truncate(EXACT_VOTERS);
        if voters > EXACT_VOTERS {
            let size = if wide { WIDE_JURY.min(voters - 1) } else { JURY };
            let mut draws = roster.draw(self.seed, round).take(MAX_DRAWS);
            while slots.len() < size
                && let Some(drawn) = draws.next()
            {
                if Some(drawn) != slot && !slots.contains(&drawn) {
                    slots.push(drawn);
                }
            }
        }
        let seat = |slot| {
            let contact = roster.member(slot).expect("jurors are members").contact;
            let id = net.open(contact.id);
            let link = &mut net[id];
            (link.route, link.juror_through) = (Some(contact), link.juror_through.max(round));
            id
        };
        *jury = Jury {
            links: slots.into_iter().map(seat).collect(),
            voters,
            slot,
            drawn_wide: Some(wide),
        };
        true
    }
}
