//! Timing each round as it is applied.

use super::Peer;
use crate::chain::parcel::ParcelSet;
use crate::stages::{Lap, Role, Stage, Stages};
use crate::vote::Step;

/// A round needs about this many of a peer's turns, from its first vote to its delivery.
const TURNS_PER_ROUND: u32 = 6;

impl Peer {
    /// Where its rounds' time has gone since it started.
    pub fn stages(&self) -> &Stages {
        &self.cx.stopwatch.stages
    }

    /// Call this as the next round is applied with this set.
    pub(super) fn time_round(&mut self, set: &ParcelSet, was_contested: bool) {
        // A newcomer's replay of the past keeps nobody waiting.
        let is_awaited = !set.parcels().is_empty() && self.membership.has_been_live();
        let Some(replica) = self.replica.as_ref().filter(|_| is_awaited) else { return };
        let (open, net, me) = (replica.window().next(), &self.cx.net, self.cx.me);
        let council = &replica.ledger().term(open.round).council;
        let role = match open.seat {
            Some(_) if council.is_large() && (council.is_hub(me) || council.is_off_duty(me)) => {
                Role::Hub
            }
            _ if council.is_feeder(me) => Role::Feeder,
            Some(_) => Role::Seat,
            None => Role::Member,
        };
        let mut timeline = open.timeline.clone();
        timeline.mark(Stage::Set, open.pool.completed(set).unwrap_or(net.now));
        let end = open.ended.unwrap_or_else(|| replica.clock().end_of(open.round));
let d = |s| timeline.at(s).map_or(-999, |t: crate::types::Time| (t.0 as i64 - end.0 as i64) / 1000); //TMP
let line = format!("R {} {:?} {} {} {} {} {} {} {} {:?}\n", open.round.0, role, d(Stage::Draft), d(Stage::Set), d(Stage::Proof), net.now.since(end).as_millis(), open.proof.as_ref().is_some_and(|it| it.statement.step == Step::Fast) as u8, d(Stage::Precommit), net.lag.map_or(-1, |it| it.as_millis() as i64), self.publishing.calls().times_in(set).iter().map(|c| (end.0 as i64 - c.0.0 as i64) / 1000).collect::<Vec<_>>()); //TMP
        let step = self.cx.timing.farthest.max(net.round) + net.round / 2;
        let first = if council.has_ingress() { step } else { self.cx.timing.stable_age };
        let lap = Lap {
            round: open.round,
            role,
            end: replica.fell_behind().is_none().then_some(end),
            timeline,
            was_contested,
            was_fast: open.proof.as_ref().is_some_and(|it| it.statement.step == Step::Fast),
            calls: self.publishing.calls().times_in(set),
            usual: (first, step),
            margin: net.round * 3 / 2,
            own_lag: net.budget.turns(TURNS_PER_ROUND),
        };
        self.cx.stopwatch.on_applied(net.now, lap);
if knob!("TRACE", 0.0) > 0.0 { self.cx.net.trace += &line; } //TMP
    }
}
