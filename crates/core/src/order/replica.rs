//! One peer's copy of the world: the ledger as of the last round applied (the *head*), and the open
//! rounds after that.
//!
//! Every part of the protocol works on the [`Replica`], and sends through the [`Net`]. A newcomer
//! has no replica until it has fetched a checkpoint.

use std::sync::Arc;

use crate::chain::{Council, Ledger, Slot};
use crate::net::{Clock, Hubs, Link, Net};
use crate::order::timing::Timing;
use crate::order::window::Window;
use crate::params::{self, WINDOW};
use crate::timeouts;
use crate::types::{PeerId, Round, Time, quantile};

pub struct Replica {
    pub ledger: Arc<Ledger>,
    pub window: Window,
    pub clock: Clock,
    pub timing: Timing,
    /// What this peer has measured of the hubs and feeders that the ledger names.
    pub hubs: Hubs,
    /// The median of the heads that the neighbours report, or this peer's own head if that is
    /// later.
    pub head_elsewhere: Round,
    /// The last round that most neighbours have opened. They would drop a parcel of any later
    /// round.
    pub open_elsewhere: Round,
    /// When this peer fell more than a window behind its neighbours. This is cleared once the peer
    /// is within half a window of them.
    pub fell_behind: Option<Time>,
    /// The last round that ended while this peer was holding, that is, refusing events because no
    /// round was being sealed.
    pub held_through: Round,
}

impl Replica {
    /// Makes a replica whose head is that of `ledger`. Only the network measurements of the `old`
    /// replica are kept.
    pub fn new(net: &mut Net, ledger: Arc<Ledger>, mut old: Option<Self>) -> Self {
        old.iter_mut().flat_map(|it| it.window.rounds_mut()).for_each(|it| it.pool.abandon(net));
        let (timing, hubs, open_elsewhere) =
            old.map(|it| (it.timing, it.hubs, it.open_elsewhere)).unwrap_or_default();
        Self {
            window: Window::new(net, &ledger),
            clock: Clock::new(net.now, net.round, ledger.head + 1),
            head_elsewhere: ledger.head,
            fell_behind: None,
            held_through: Round(0),
            ledger,
            timing,
            hubs,
            open_elsewhere,
        }
    }

    /// The round that is under way, by this peer's logical clock.
    pub fn current(&self, net: &Net) -> Round {
        self.clock.read(net.now).0
    }

    /// Whether this peer has only just found that it has fallen behind.
    pub fn is_just_back(&self, net: &Net) -> bool {
        self.fell_behind.is_some_and(|then| net.now.since(then) < net.duration(timeouts::JUST_BACK))
    }

    /// The council of an open round.
    pub fn council(&self, round: Round) -> &Council {
        &self.ledger.term(round).council
    }

    /// Whether `round` is open and `member` is one of the hubs that admit its parcels.
    pub fn is_hub(&self, member: PeerId, round: Round) -> bool {
        let council = self.window.open(round).map(|_| self.council(round));
        council.is_some_and(|council| council.has_ingress() && council.is_hub(member))
    }

    /// A member's index in the roster, if the member may publish in this open round.
    pub fn slot(&self, member: PeerId, round: Round) -> Option<Slot> {
        self.ledger.roster.find(member).filter(|(_, it)| it.is_active(round)).map(|(slot, _)| slot)
    }

    /// Keeps the clock within the open rounds. Call this whenever time has passed.
    pub fn settle_clock(&mut self, net: &Net) {
        self.clock.settle(net.now, self.ledger.head, self.ledger.hurry_to);
    }

    /// Steers the clock by the neighbours' clocks, and sets the vote's timeouts by the round trips
    /// to the neighbours. Call this once a round.
    pub fn review_timing(&mut self, net: &Net) {
        let timed = net.live_neighbours();
        let timed = timed.filter(|link| link.heartbeat.flags.on_time && link.round_trip.is_some());
        // The clock is steered only if a third of the neighbours report theirs. Fewer could all be
        // liars, or have clocks as wrong as this peer's.
        let are_enough = 3 * timed.clone().count() >= net.neighbours.len();
        self.clock.steer(net.now, timed.clone().map(|it| it.clock_offset).filter(|_| are_enough));
        self.settle_clock(net);

        let one_way = timed.clone().map(|link| link.distance() / 2);
        let far = quantile(one_way.clone(), 0.8).unwrap_or_default();
        let sources = timed.clone().filter(|link| link.source).map(Link::distance);
        let near = quantile(sources, 0.5).map_or(far, |trip| trip / 2);
        let stable_age = params::stable_age(self.ledger.roster.listed(), net.round, far, near);
        self.timing.farthest = quantile(one_way, 0.9).unwrap_or_default();
        self.timing.review(net, stable_age + net.cpu_lag.turns(2));
        let head = quantile(timed.map(|link| link.heartbeat.head), 0.2);
        // An idle world advances by a whole quiet batch at once, and a distant peer may hear of
        // that too late. So in a quiet batch, the neighbours' heads do not limit which rounds this
        // peer publishes in.
        let head = head.filter(|_| !self.window.is_quiet(self.ledger.head + 1));
        self.open_elsewhere = head.map_or(Round(u64::MAX), |head| head + WINDOW);
    }
}
