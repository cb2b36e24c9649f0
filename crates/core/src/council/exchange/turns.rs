//! Taking turns to collect, in a world with a [tempo](crate::chain::tempo) whose paths are very short.
//!
//! There a vote to every seat costs more time than a second hop. So first votes go to the two seats whose turn their
//! round is, and each of those sends all seats the certificate. Failing that it sends them its sums, and a vote that is
//! repeated goes the usual way. Seats need not agree on this: the two get every vote either way.

use std::time::Duration;

use super::Exchange;
use crate::chain::council::Council;
use crate::chain::ledger::Ledger;
use crate::chain::sum::Statement;
use crate::net::Net;
use crate::net::hubs::LENIENCE;
use crate::types::PeerId;
use crate::types::stats::quantile;
use crate::vote::Step;

/// A smaller council saves less than the second check of each certificate takes.
const LEAST_SEATS: usize = 12;
/// The longest usual round trip, for each seat. It is about what the saved packets and the faster tempo gain.
const ROUND_TRIP_PER_SEAT: Duration = Duration::from_micros(250);

/// Whether taking turns pays in a council, if it is `lenient` by some factor.
pub(crate) fn takes_turns(net: &Net, council: &Council, lenient: f64) -> bool {
    let longest = (ROUND_TRIP_PER_SEAT * council.len() as u32).mul_f64(lenient);
    let round_trips = net.neighbours.iter().map(|&id| net[id].distance());
    council.len() >= LEAST_SEATS && quantile(round_trips, 0.8).is_some_and(|it| it < longest)
}

impl Exchange {
    /// Turns stop while any seat is silent, since its partner would then have no stand-in.
    pub(super) fn review_turns(&mut self, net: &Net, ledger: &Ledger) {
        let council = &ledger.term(ledger.head + 1).council;
        let is_heard = |id| id == self.me || net.find(id).is_some_and(|it| net[it].alive);
        self.takes_turns = ledger.pace() > 0
            && takes_turns(net, council, LENIENCE)
            && council.hub_ids().all(is_heard);
    }

    /// The seats whose turn it is to collect the votes for a statement, if those go by turns.
    pub(super) fn on_turn(&self, council: &Council, statement: &Statement) -> Option<[PeerId; 2]> {
        let seats = council.len() as u64;
        let goes_by_turns = self.takes_turns
            && council.hubs().len() == council.len()
            && statement.attempt == 0
            && matches!(statement.step, Step::Prevote | Step::Precommit)
            && !statement.is_quiet();
        // The two steps have other collectors, so that no seat has much to do at once.
        let first = statement.last_round().0 + statement.step as u64 * seats / 4;
        goes_by_turns.then(|| [0, seats / 2].map(|it| council.id(((first + it) % seats) as u16)))
    }

    pub(super) fn has_turn(&self, council: &Council, statement: &Statement) -> bool {
        self.on_turn(council, statement).is_some_and(|it| it.contains(&self.me))
    }
}
