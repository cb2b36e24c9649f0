//! Sealing on one vote: when a seat holds its set, saying so, and taking releases.

use std::sync::Arc;

use super::Voting;
use crate::chain::council::Term;
use crate::chain::sum::{Statement, Sum};
use crate::context::Context;
use crate::council::ballot::Ballot;
use crate::council::seat::Support;
use crate::council::window::Window;
use crate::net::Net;
use crate::params::WINDOW;
use crate::replica::Replica;
use crate::types::{PeerId, Round};
use crate::vote::Memory;

/// What a seat signs with a vote in several rounds: the worst that it can say in any of them.
pub(super) fn claim(window: &Window, statement: &Statement, memory: Memory) -> Memory {
    let in_round = |round: Round| {
        let cast = (statement.attempt, statement.step, statement.digest_in(round));
        window
            .open(round)
            .and_then(|it| it.seat.as_ref())
            .map_or(memory, |it| it.claim(cast, memory))
    };
    statement.rounds().map(in_round).max().unwrap_or(memory)
}

impl Voting {
    /// What this seat does toward a fast proof in a round and its term, of which it has this `memory`.
    pub(super) fn support(&self, (round, term): (Round, &Term), memory: Memory) -> Support {
        if !term.has_fast_proofs() || !term.council.has_ingress() {
            Support::None
        } else if memory != Memory::Sure {
            Support::Release
        } else if self.is_asked_to_hold && round >= self.holds_from {
            Support::Hold
        } else {
            Support::Back
        }
    }

    /// Takes a new proof. A contested round may have had to release its seats, so none is bound for a while, whatever its hub says.
    pub(super) fn review_holding(&mut self, net: &Net, proof: &Statement, is_hub: bool) {
        if proof.attempt > 0 {
            self.holds_from = self.holds_from.max(proof.round + WINDOW);
        }
        if is_hub {
            self.is_asked_to_hold = self.exchange.asks_to_hold(net);
        }
    }

    /// Takes its hub's word on whether to hold its sets.
    pub fn on_hold(&mut self, from: PeerId, holds: bool) {
        if self.exchange.hubs.is_relied_on(from) {
            self.is_asked_to_hold = holds;
        }
    }

    /// The prevotes that it sent as a backer, and whose sets it has since synced.
    pub(super) fn take_held(&mut self, window: &Window) -> Vec<Ballot> {
        let mut held = Vec::new();
        self.backed.retain(|(statement, ballot)| {
            let is_open = |round| {
                window.open(round).is_some_and(|it| it.proof.is_none() && it.attempt() == 0)
            };
            let memory =
                statement.rounds().all(is_open).then(|| claim(window, statement, Memory::Sure));
            held.extend((memory == Some(Memory::Holding)).then_some(*ballot));
            memory == Some(Memory::Backing)
        });
        held
    }

    /// Takes a sum that may help to release this seat.
    pub fn on_dissent(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from: PeerId,
        sum: &Arc<Sum>,
    ) {
        let (ledger, _, window) = replica.split();
        let statement = &sum.statement;
        let Some(first) = statement.rounds().find(|&it| window.open(it).is_some()) else { return };
        let Term { anchor, council, .. } = ledger.term(first);
        let is_heard = statement.is_sound()
            && statement.anchor == *anchor
            && council.seat_of(from).is_some()
            && !self.exchange.is_banned(from);
        let Some(signers) = sum.signers.unpack(council.len()).ok().filter(|_| is_heard) else {
            return;
        };
        let is_collector = from == cx.me || self.exchange.relies_on(&cx.net, council, from);
        let lacks = |&round: &Round| {
            window
                .open(round)
                .is_some_and(|it| it.lacks_dissent((statement, &signers), is_collector))
        };
        let rounds = Vec::from_iter(statement.rounds().filter(lacks));
        if rounds.is_empty() {
            return;
        }
        if from != cx.me && !cx.notary.is_authentic(council, sum) {
            return self.exchange.ban(&mut cx.net, from);
        }
        for open in window.rounds_mut().filter(|it| rounds.contains(&it.round)) {
            open.on_dissent(council, &signers);
        }
        cx.ticks.by(cx.net.now);
    }
}
