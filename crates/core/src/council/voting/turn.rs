//! What a peer does for its open rounds in each tick: it gathers, fetches, prevotes and suggests.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::Voting;
use crate::chain::ledger::Ledger;
use crate::context::Context;
use crate::council::ballot;
use crate::council::draft::REPORT_SLACKS;
use crate::council::round::{Circumstances, OpenRound};
use crate::council::window::Window;
use crate::gossip::spread::Spread;
use crate::net::clock::Clock;
use crate::net::pacer::ANSWER_BACKLOG;
use crate::params::{FOLLOW_ROUNDS, SHIFTS};
use crate::replica::Replica;
use crate::restart::Restart;
use crate::sync::catchup::Catchup;
use crate::timeouts;
use crate::types::{Round, Time};

/// After a stall the whole window is due, which is more than an uplink should be given at once.
const ROUNDS_BEGUN_PER_TICK: usize = 2;

/// What holds for all the open rounds in one tick.
struct Outlook {
    /// The round that the clock shows, and the last in which anything can be due.
    current: Round,
    last_active: Round,
    /// The first round that events wait for.
    first: Round,
    /// The seat casts no vote up to this round, since the world goes on without it.
    passed: Round,
    relies_on_replay: bool,
    /// Peers may differ on who is barred.
    unsettled: bool,
    trusts_hubs: bool,
    /// For each shift, the rounds whose drafts may yet come, and how long after its end one is waited for.
    undrafted: [RangeInclusive<Round>; SHIFTS],
    draft_wait: Duration,
}

/// What this peer's seat has to do with the vote on a round.
#[derive(Clone, Copy, PartialEq)]
enum Duty {
    /// Nothing, at least for now.
    None,
    /// The round is in a lull, and is voted on with the rest of its batch.
    Quiet,
    /// The round is empty, and its first vote goes with that on this later one.
    Ride(Round),
    Vote,
}

impl Voting {
    /// Takes every step that is due in the open rounds.
    pub fn vote(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        (spread, restart): (&mut Spread, &mut Restart),
        catchup: &Catchup,
    ) {
        self.look_for_phantoms(cx, replica, spread);
        for split in self.exchange.take_splits(cx.net.now) {
            self.on_split(cx, replica, cx.me, split);
            self.redraft(cx, replica, split);
            self.exchange.give_up_first_attempt(&cx.net, replica.ledger(), split.0);
        }
        for sum in self.exchange.answer_pleas(&mut cx.net, replica.ledger(), &mut cx.notary) {
            self.on_dissent(cx, replica, cx.me, &sum);
        }
        let outlook = self.look_out(cx, replica, spread, catchup);
        let (ledger, clock, window) = replica.split();
        // Votes cannot be shed, so a seat whose uplink is behind begins no further round. If a quorum
        // does so, the window fills, and the world's clock waits.
        let most = ROUNDS_BEGUN_PER_TICK * cx.net.budget.rounds_per_turn();
        let mut room = if cx.net.backlog() < ANSWER_BACKLOG { most } else { 0 };
        let mut riders = Vec::new();
        for round in (ledger.head.0 + 1..=outlook.last_active.0).map(Round) {
            let may_vote = restart.fence().may_vote(round, ledger.votes_through());
            let duty = if may_vote { outlook.duty(cx, window, round) } else { Duty::None };
            let is_in_lull = window.is_quiet(round);
            let open = window.open_mut(round).expect("the round is in the window");
            outlook.expect_parcels(cx, (ledger, clock), spread, open);
            // Neither a mute hub's draft nor the seats' own pools will get a quorum, unless they are empty.
            if open.is_stranded() && !outlook.trusts_hubs && !is_in_lull {
                open.seat.iter_mut().for_each(|seat| seat.on_split(0));
            }
            let timing = cx.timing.for_round(duty == Duty::Quiet);
            open.gather(&mut cx.net, ledger, &mut cx.notary, timing);
            open.support(self.support((round, ledger.term(round)), restart.fence().memory(round)));
            match duty {
                _ if open.proof.is_some() => outlook.repair(cx, ledger, catchup, open),
                Duty::None => {}
                Duty::Ride(carrier) if open.attempt() == 0 => {
                    riders.push((round, carrier));
                    outlook.suggest(cx, ledger, spread, (open, duty));
                }
                Duty::Quiet | Duty::Ride(_) | Duty::Vote => {
                    let is_urgent = open.attempt() > 0 || round <= outlook.first;
                    if is_urgent || room > 0 || duty == Duty::Quiet {
                        let has_begun = self.prevote(cx, ledger, &outlook, (open, duty));
                        room = room.saturating_sub(has_begun.into());
                    }
                    outlook.suggest(cx, ledger, spread, (open, duty));
                }
            }
            open.count_state(&mut cx.stopwatch.stages);
            if open.has_substance() {
                cx.ticks.note_traffic(&cx.net);
            }
        }
        for (round, carrier) in riders {
            ballot::ride(window, &mut cx.stopwatch.stages, round, carrier);
        }
        Self::log_votes(cx, window, restart);
    }

    /// Gives the log the votes that it lacks.
    pub fn log_votes(cx: &mut Context, window: &mut Window, restart: &mut Restart) {
        let unsealed = window.touched_mut().filter(|it| it.proof.is_none());
        for note in unsealed.filter_map(|it| it.seat.as_mut()?.note()) {
            restart.log_votes(&mut cx.log, &mut cx.net, note);
        }
    }

    /// Notes which rounds have ended, and sums up what their votes depend on.
    fn look_out(
        &self,
        cx: &mut Context,
        replica: &mut Replica,
        spread: &mut Spread,
        catchup: &Catchup,
    ) -> Outlook {
        let relies_on_replay = catchup.relies_on_replay(&cx.net, replica);
        let (abstains, head_elsewhere) = (Self::abstains(cx, replica), replica.head_elsewhere());
        let (ledger, clock, window) = replica.split();
        let (net, stable_age) = (&mut cx.net, cx.timing.stable_age);
        let current = clock.read(net.now).0;
        let unsettled = spread.watch(net, window, ledger, current);
        let mut last_end = None;
        for open in window.rounds_before_mut(current) {
            if open.ended.is_none() {
                // A clock that jumped says nothing of how long the round has been over.
                let earliest = Time(net.now.0.saturating_sub(net.round.as_micros() as u64));
                (open.began, open.ended) = (last_end, Some(clock.end_of(open.round).max(earliest)));
            }
            last_end = open.ended;
        }
        let is_young = |it: &OpenRound| !it.is_stable(net.now, stable_age);
        if window.is_postponed(ledger.head + 1, net.now, stable_age)
            || window.carrier(ledger.head + 1).is_some_and(is_young)
        {
            cx.progress.excuse(net.now);
        }
        let last = |is_it: &dyn Fn(&OpenRound) -> bool| {
            window.touched().rfind(|it| is_it(it)).map_or(ledger.head, |it| it.round)
        };
        // Nothing is due in the rounds to come, unless something is known of them.
        let is_known = |it: &OpenRound| {
            it.has_substance() || it.ended.is_some() || it.certificates().next().is_some()
        };
        // A hub that answers may be waiting for reports, and a vote for this seat's own pool would split the seats.
        let for_reports = net.duration(timeouts::LATE_REPORTS)
            + net.round
            + (REPORT_SLACKS - 1) * net.budget.slack();
        let hubs = &self.exchange.hubs;
        Outlook {
            current,
            last_active: last(&is_known).max(current + net.budget.stride() + 1).min(window.last()),
            first: window.next_awaited().map_or(ledger.head + 1, |it| it.round),
            passed: match abstains {
                true => window.last(),
                false if cx.progress.is_stalled(net) => ledger.head,
                false => head_elsewhere,
            },
            relies_on_replay,
            unsettled,
            trusts_hubs: !hubs.are_failing(),
            // A hub's drafts come in order, so one is lost, or its round was empty, if a later one has come.
            undrafted: std::array::from_fn(|shift| {
                let drafted =
                    last(&|it| it.draft.digest().is_some() && hubs.shift_of(it.round) == shift);
                drafted + 1..=last(&OpenRound::has_substance)
            }),
            draft_wait: stable_age + for_reports * u32::from(!hubs.are_falling_silent()),
        }
    }

    /// Has its seat prevote in a round if it is time, and says whether it was.
    fn prevote(
        &self,
        cx: &mut Context,
        ledger: &Ledger,
        outlook: &Outlook,
        (open, duty): (&mut OpenRound, Duty),
    ) -> bool {
        let (round, council) = (open.round, &ledger.term(open.round).council);
        let around = Circumstances {
            timing: cx.timing.for_round(duty == Duty::Quiet),
            unsettled: outlook.unsettled,
            awaits_draft: outlook.trusts_hubs
                && duty != Duty::Quiet
                && council.has_ingress()
                && outlook.undrafted[self.hubs().shift_of(round)].contains(&round)
                && open.ended.is_some_and(|end| cx.net.now < end + outlook.draft_wait),
        };
        let leading = || self.exchange.front_runner(council, round);
        open.prevote((&mut cx.net, &mut cx.stopwatch.stages), ledger, around, leading)
    }
}

impl Outlook {
    /// What a seat that the fence lets vote in a round has to do there.
    fn duty(&self, cx: &Context, window: &Window, round: Round) -> Duty {
        let net = &cx.net;
        // This seat may never vote on the carrier, and the round would then hold up the world.
        let is_fresh =
            |it: &&OpenRound| it.ended.is_none_or(|end| net.now.since(end) < net.time_to_seal());
        if !window.open(round).is_some_and(|it| it.ended.is_some() && it.seat.is_some())
            || round <= self.passed
            || window.is_postponed(round, net.now, cx.timing.stable_age)
        {
            Duty::None
        } else if window.is_quiet(round) {
            Duty::Quiet
        } else {
            window.carrier(round).filter(is_fresh).map_or(Duty::Vote, |it| Duty::Ride(it.round))
        }
    }

    /// Tells a round's pool which parcels will come unasked.
    fn expect_parcels(
        &self,
        cx: &Context,
        (ledger, clock): (&Ledger, &Clock),
        spread: &Spread,
        open: &mut OpenRound,
    ) {
        let (net, round) = (&cx.net, open.round);
        let patience = spread.gossip().tree.patience(net).filter(|_| self.trusts_hubs);
        let pushed_by = patience.map(|it| clock.end_of(round) + cx.timing.farthest + it);
        // A peer that is short of time has long waits, and its parent is done with a round that is sealed.
        open.pool.awaits_parent = round <= self.current + net.budget.stride()
            && !(open.proof.is_some() && net.budget.is_short_of_time())
            && pushed_by.is_some_and(|then| net.now < then);
        if round <= self.current && ledger.term(round).council.has_ingress() {
            open.settle(spread.flood_guard().is_a_surprise(ledger));
        }
        open.pool.awaits_replay = self.relies_on_replay;
    }

    /// Works toward the set of a round that is sealed.
    fn repair(&self, cx: &mut Context, ledger: &Ledger, catchup: &Catchup, open: &mut OpenRound) {
        if cx.net.is_starved() {
            open.try_without_own(cx.me);
        }
        if self.relies_on_replay {
            open.await_set(&mut cx.net);
        } else if open.round <= ledger.head + FOLLOW_ROUNDS || !catchup.is_busy() {
            open.obtain(&mut cx.net, ledger.members());
        }
    }

    /// Sends its seat's suggestion for a round, if one is due.
    fn suggest(
        &self,
        cx: &mut Context,
        ledger: &Ledger,
        spread: &mut Spread,
        (open, duty): (&mut OpenRound, Duty),
    ) {
        let is_quiet = duty == Duty::Quiet;
        // A suggestion ends the lull for everyone, so it waits until a quorum has timed out.
        if !(is_quiet && open.attempt() == 0 && ledger.term(open.round).council.is_large()) {
            let (net, timing) = (&mut cx.net, cx.timing.for_round(is_quiet));
            for parcel in open.suggest(net, (ledger, &cx.identity), timing, self.unsettled) {
                spread.push(net, &parcel, ledger);
            }
            // Those that were made during an outage have missed whoever was away, and would divide the seats.
            // Behind a slow relay they are old for no such reason, and there is no room for their names.
            if !net.has_slow_relay() {
                let (attempt, age) = (open.attempt(), (net.now, timing.patience));
                for parcel in open.suggestions.take_old(attempt, &open.pool, age) {
                    spread.announce(net, &parcel);
                }
            }
        }
    }
}
