//! What a peer spares itself when it gets few turns on its processor: votes that would come too late, and checks
//! of certificates that a proof further down its socket makes needless. Journal 4202 has the runs.

use std::sync::Arc;

use super::Voting;
use crate::chain::sum::Sum;
use crate::context::Context;
use crate::council::round::OpenRound;
use crate::replica::Replica;
use crate::timeouts;
use crate::types::{PeerId, Round};

/// So many certificates can wait for a tick. Any more are checked at once.
const MAX_PUT_OFF: usize = 256;

impl Voting {
    /// Whether this seat casts no vote for now, because the world goes on without it.
    ///
    /// This cannot stop a world, however many seats do it and whatever their neighbours claim. A seat abstains only
    /// while every round that it lacks a proof for is younger than [`timeouts::ABSTAIN`], or is said to be sealed while its
    /// head moves. So a round that needs its vote has that vote a bounded time later, in every step and attempt, as if the
    /// network were that much slower. It then votes on all open rounds, so the delay does not add up over rounds.
    /// The other seats time out meanwhile, and the proof of a second attempt ends its abstaining for a good while.
    pub(super) fn abstains(cx: &Context, replica: &Replica) -> bool {
        let net = &cx.net;
        let is_sealed = |it: &OpenRound| {
            it.proof.is_some() || (it.round <= replica.head_elsewhere() && !cx.is_stalled())
        };
        let is_overdue = |end| net.now.since(end) >= net.duration(timeouts::ABSTAIN);
        let needs_it = |it: &OpenRound| it.ended.is_some_and(is_overdue) && !is_sealed(it);
        net.has_hubs
            && net.is_straggler()
            && !cx.timing.was_contested_within(net, timeouts::VOTE_AFTER_CONTEST)
            && !replica.window().rounds().any(needs_it)
    }

    /// Keeps a certificate for the next tick, if it would have to be checked and this peer reads several rounds'
    /// datagrams in a turn. Returns whether it has.
    pub fn put_off(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        from: (PeerId, bool),
        sum: &Arc<Sum>,
    ) -> bool {
        let is_lacked = |round| replica.window().open(round).is_some_and(|it| it.lacks(sum));
        let may_wait = cx.net.has_hubs
            && cx.net.budget.is_short_of_time()
            && self.put_off.len() < MAX_PUT_OFF
            && sum.statement.rounds().any(is_lacked);
        if may_wait {
            self.put_off.push((from, sum.clone()));
            cx.ticks.by(cx.net.now);
        }
        may_wait
    }

    /// Those certificates, with the proofs first. A starved peer has checked one proof of each round together with
    /// the others. Any other has too few to gain by that, and a quicker check by its own votes.
    pub fn take_put_off(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
    ) -> Vec<((PeerId, bool), Arc<Sum>)> {
        self.put_off.sort_by_key(|(_, sum)| !sum.statement.seals());
        let is_starved = cx.net.is_starved();
        let (ledger, mut proofs) = (replica.ledger(), Vec::<(Round, _)>::new());
        for ((from, _), sum) in
            self.put_off.iter().filter(|it| is_starved && it.1.statement.seals())
        {
            let is_lacked = |&it: &Round| replica.window().open(it).is_some_and(|it| it.lacks(sum));
            // Only a member can spoil the check, and only once.
            if let Some(round) = sum.statement.rounds().find(is_lacked)
                && proofs.iter().all(|it| it.0 != round)
                && ledger.roster.find(*from).is_some()
                && !self.is_banned(*from)
            {
                proofs.push((round, sum));
            }
        }
        cx.notary.check_together(proofs.into_iter().map(|(round, sum)| (ledger.term(round), sum)));
        std::mem::take(&mut self.put_off)
    }
}
