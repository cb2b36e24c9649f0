//! Sending this seat's votes, and sending them again.
//!
//! A timeout, a repeat and a later attempt each cost more than a first vote, which may speak for a whole batch. If every
//! late round took those steps at once, the queues that made it late would grow, and the world would never catch up.
//! So only the oldest few do, and each answer makes room for another.

use std::time::Duration;

use super::{Voting, fast};
use crate::chain::ledger::Ledger;
use crate::chain::sum::{Signer, Span, Statement};
use crate::context::Context;
use crate::council::ballot::{self, Ballot};
use crate::council::fence::Fence;
use crate::net::pacer::{ANSWER_BACKLOG, SPARE_BACKLOG};
use crate::replica::Replica;
use crate::stages::Stage;
use crate::store::record::Votes;
use crate::timeouts;
use crate::types::{Round, Time};
use crate::vote::{Memory, Step};

/// A seat is this many times as patient with a vote while certificates keep coming, and none has overtaken it.
/// The second number is for a sluggish world.
const QUEUED_PATIENCE: [u32; 2] = [2, 4];

/// A vote that seems lost is repeated after this part of a seat's patience (journal 1206).
const LOST_VOTE_PARTS: u32 = 3;

/// Where hubs add up the votes, a seat times out or repeats its own in at most so many rounds at once. Twice as
/// many swamp hubs on lines of 8 Mbit/s (journal 5100).
const MOST_OVERDUE: usize = 8;

impl Voting {
    /// These votes are now durable, and may be sent.
    pub fn on_votes_synced(replica: &mut Replica, note: &Votes) {
        if let Some(seat) = replica.open_mut(note.round).and_then(|open| open.seat.as_mut()) {
            seat.on_synced(note);
        }
    }

    /// Sends the votes that are new, and again those that have brought nothing.
    pub fn send_votes(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        fence: &Fence,
        may_sign: impl Fn(&Ledger) -> bool,
    ) {
        let head_elsewhere = replica.head_elsewhere();
        let (ledger, _, window) = replica.split();
        let net = &mut cx.net;
        let secret = cx.identity.vote_secret();
        let mut votes = Vec::new();
        let certified = self.answers.iter().map(|it| it.certified).fold(Time(0), Time::max);
        let is_silent = net.now.since(certified) > net.time_to_seal().max(2 * cx.timing.patience);
        // A hub that has fallen silent has no queue, and will tell of no split.
        let may_queue =
            net.has_hubs && (net.budget.is_sluggish() || !self.exchange.hubs.are_falling_silent());
        let may_queue = may_queue || net.has_slow_relay();
        let has_room = net.backlog() < SPARE_BACKLOG
            && !(net.is_swamped() || net.budget.is_sluggish() || net.budget.is_short_of_time());
        let (first, mut overdue) = (window.first_carried(), 0);
        for round in (ledger.head.0 + 1..=window.last_voted().0).map(Round) {
            let patience = cx.timing.for_round(window.is_quiet(round)).patience;
            let is_held = !fence.may_vote(round, ledger.votes_through())
                || ballot::awaits_company(window, round, net.now, patience);
            let open = window.open_mut(round).expect("the round is in the window");
            let is_sealed = open.proof.is_some();
            // Standbys that have only just been called lose votes and sums to their handshakes.
            let may_queue = may_queue && !(open.is_stranded() && self.exchange.hubs.are_failing());
            let Some(seat) = open.seat.as_mut().filter(|_| !is_held) else { continue };
            // As in TCP's RACK, a vote has failed if a later one has been answered, or if none is.
            // Otherwise it is waiting its turn, and a timeout or a repeat would lengthen the queue.
            let step = usize::from(seat.voter().has_precommitted());
            let is_queued = may_queue
                && self.latest_certified[step] <= round
                && net.now.since(certified) < patience;
            let times = QUEUED_PATIENCE[usize::from(net.budget.is_sluggish())];
            let patience = if is_queued { patience * times } else { patience };
            let must_wait = net.has_hubs && overdue >= MOST_OVERDUE && !is_sealed;
            overdue += usize::from(!is_sealed && seat.is_overdue(net.now, patience));
            let patience = if must_wait { Duration::MAX } else { patience };
            let due = |cast, resends, seat| Ballot { round, span: Span::ONE, seat, cast, resends };
            let (number, new) = (seat.number, seat.new_votes(net.now, patience));
            for (_, step, _) in new.iter().filter(|_| !is_sealed) {
                match step {
                    Step::Prevote => open.timeline.mark(Stage::Prevote, net.now),
                    Step::Precommit => open.timeline.mark(Stage::Precommit, net.now),
                    Step::Timeout | Step::Release | Step::Fast => {}
                }
            }
            votes.extend(new.into_iter().filter(|_| !is_sealed).map(|cast| due(cast, 0, number)));
            // A full window of repeats would only make the queue longer that holds up the votes.
            // And while no round gets a certificate, the first vote's repeats do to find a quorum again.
            if must_wait || (round > first && (net.backlog() > patience / 2 || is_silent)) {
                continue;
            }
            // Where a quorum has no votes to spare, one that is lost holds up the world, so its timeout does not
            // put its repeat off. With no hubs to queue at, a later round's proof shows the loss.
            if has_room {
                let seems_lost =
                    if net.has_hubs { !may_queue } else { self.latest_certified[1] > round };
                seat.resend_early(net.now, patience / if seems_lost { LOST_VOTE_PARTS } else { 1 });
            }
            // A stall that outlasted its cause would turn a peer that is live into one that holds.
            // One that is only behind would fill its downlink with the answers.
            let is_urgent = round <= first
                && !is_sealed
                && head_elsewhere < round
                && !net.is_swamped()
                && net.backlog() < ANSWER_BACKLOG
                && net.now.since(cx.progress.last()) < net.duration(timeouts::HOLD);
            let Some((casts, resends)) = seat.resend(net.now, patience, is_urgent) else {
                continue;
            };
            votes.extend(
                casts.into_iter().filter(|_| !is_sealed).map(|it| due(it, resends, number)),
            );
            // A seat that has the proof and not the set shows the proof to those that have the set.
            // A hub nearly always has any other certificate, so the first repeat goes without.
            let shows = open.outcome().is_none() && (is_sealed || resends > 1 || !net.has_hubs);
            for certificate in open.certificates().filter(|_| shows) {
                self.exchange.send_up(
                    net,
                    &ledger.term(round).council,
                    number,
                    certificate,
                    resends,
                );
            }
        }
        for ballot in self.take_held(window).into_iter().chain(ballot::join(window, votes)) {
            let Ballot { round, span, seat, cast: (attempt, step, digest), resends } = ballot;
            let Some(secret) = secret.filter(|_| may_sign(ledger)) else {
                break;
            };
            let anchor = ledger.term(round).anchor;
            let statement = Statement { round, span, attempt, step, digest, anchor };
            // Memory only improves from one round to the next, so the first round speaks for all.
            let memory = fence.memory_in(round, ledger.doubts_logs());
            let memory = fast::claim(window, &statement, memory);
            if memory == Memory::Backing && resends == 0 {
                self.backed.push((statement, ballot));
            }
            let signer = Signer { memory, times: 1, seat };
            let vote = cx.notary.sign(secret, statement, signer);
            self.exchange.send_vote(net, ledger, seat, vote, resends);
        }
    }
}
