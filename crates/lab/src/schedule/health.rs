//! Who is healthy when, judged from the injected faults alone.
//!
//! A peer is *able* while it runs and is not paused, isolated, short of disk or on a ruined link.
//! Cuts divide the able peers into sides. The largest side *carries on* if it holds enough of the
//! members. An honest peer is healthy while it is on a side that carries on and its game is
//! reading, except for a fixed grace after it comes back or its clock is disturbed.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Action, Effect, Exit, InForce, Micros, PeerIx, SECOND, Schedule, Surge};

/// The time in which a newcomer must be able to publish. Every peer that was away gets the same.
const GRACE: Micros = 10 * SECOND;
/// The time in which a skewed clock must have corrected itself.
const CLOCK_GRACE: Micros = 5 * SECOND;
/// The world must survive losing a quarter at once, on top of those that churn has just taken.
const QUORUM: f64 = 0.72;
/// A world that carries on must have dropped an absent member within this time.
const WRITE_OFF: Micros = 20 * SECOND;
/// More injected loss than this is no longer everyday loss.
const RUINOUS_LOSS: f64 = 0.1;

/// One peer's part in a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Life {
    /// When its process runs.
    pub running: Vec<Range<Micros>>,
    /// When it is healthy.
    pub healthy: Vec<Range<Micros>>,
    /// Whether it is hostile. Then it is never healthy, and its own stream is not judged.
    pub cheater: bool,
}

#[derive(Clone, Default)]
struct State {
    life: Life,
    running_since: Option<Micros>,
    /// It is about to be stopped by its own call.
    doomed: bool,
    /// Whether it counts toward the size of the world.
    member: bool,
    /// Since when a member has been missing from a side that carries on.
    absent_since: Option<Micros>,
    /// When it is healthy from, if nothing more happens.
    healthy_from: Option<Micros>,
}

struct Sweep<'a> {
    schedule: &'a Schedule,
    peers: Vec<State>,
    in_force: InForce,
    carrying_on: bool,
}

pub(super) fn lives(schedule: &Schedule) -> Vec<Life> {
    let initial =
        State { running_since: Some(0), member: true, healthy_from: Some(0), ..State::default() };
    let mut peers = vec![initial; schedule.initial as usize];
    peers.resize_with(schedule.peers.len(), State::default);
    let mut sweep = Sweep { schedule, peers, in_force: InForce::default(), carrying_on: true };

    let mut moments: BTreeMap<Micros, (Vec<&Action>, Vec<PeerIx>)> = BTreeMap::new();
    for step in &schedule.steps {
        moments.entry(step.at).or_default().0.push(&step.action);
    }
    for surge in &schedule.surges {
        if let Surge::Fatal { at, peer, .. } = surge {
            moments.entry(*at).or_default().1.push(*peer);
        }
    }
    for (now, (actions, doomed)) in moments {
        sweep.write_off(now);
        for peer in doomed {
            sweep.peers[peer as usize].doomed = true;
        }
        for action in actions {
            sweep.apply(now, action);
        }
        sweep.assess(now);
    }
    let finish = |(mut state, plan): (State, &super::PeerPlan)| {
        state.stop(schedule.end);
        state.life.healthy.retain(|_| !plan.cheater);
        Life { cheater: plan.cheater, ..state.life }
    };
    sweep.peers.into_iter().zip(&schedule.peers).map(finish).collect()
}

impl Life {
    /// Whether the peer is healthy throughout a span of time.
    pub fn healthy_through(&self, span: Range<Micros>) -> bool {
        self.healthy.iter().any(|healthy| healthy.start <= span.start && span.end <= healthy.end)
    }
}

impl State {
    fn fall_ill(&mut self, now: Micros) {
        self.life.healthy.extend(self.healthy_from.take().filter(|&t| t < now).map(|t| t..now));
    }

    fn stop(&mut self, now: Micros) {
        self.fall_ill(now);
        self.life.running.extend(self.running_since.take().map(|since| since..now));
        self.doomed = false;
    }

    fn disturb_clock(&mut self, now: Micros) {
        if let Some(from) = self.healthy_from {
            self.fall_ill(now);
            self.healthy_from = Some(from.max(now + CLOCK_GRACE));
        }
    }
}

impl Sweep<'_> {
    fn write_off(&mut self, now: Micros) {
        for state in &mut self.peers {
            match state.absent_since {
                Some(_) if !self.carrying_on => state.absent_since = Some(now),
                Some(since) if since + WRITE_OFF <= now => state.member = false,
                _ => {}
            }
        }
    }

    fn apply(&mut self, now: Micros, action: &Action) {
        self.in_force.apply(action);
        match action {
            Action::Start { peer, .. } => self.peers[*peer as usize].running_since = Some(now),
            Action::Stop { peer, how } => {
                let state = &mut self.peers[*peer as usize];
                // Only a peer that the world can hear gets to say goodbye.
                let heard = self.carrying_on && state.absent_since.is_none();
                state.member &= !(*how == Exit::Leave && heard);
                state.stop(now);
            }
            Action::JumpClock { peer, .. } => self.peers[*peer as usize].disturb_clock(now),
            Action::Begin(condition) | Action::End(condition) => {
                if let Effect::TimerSpeed(_) = condition.effect {
                    condition.peers.iter().for_each(|&p| self.peers[p as usize].disturb_clock(now));
                }
            }
            Action::JumpWallClock { .. } => {}
        }
    }

    /// The cuts that an able peer is inside of, which name its side.
    fn side(&self, peer: PeerIx) -> Option<Vec<u32>> {
        let state = &self.peers[peer as usize];
        state.running_since.filter(|_| !state.doomed)?;
        let round_ms = f64::from(self.schedule.scenario.world.round_ms());
        let mut cuts = Vec::new();
        for condition in self.in_force.conditions(peer) {
            match condition.effect {
                Effect::Cut { .. } => cuts.push(condition.id),
                Effect::Pause | Effect::Isolate | Effect::FullDisk => return None,
                Effect::Intercept(_) => return None,
                Effect::SlowDisk { sync_ms } if sync_ms > round_ms => return None,
                Effect::DeadLinks { share } if share > 1.0 - QUORUM => return None,
                Effect::Link(link) if link.loss > RUINOUS_LOSS => return None,
                Effect::Link(link) if link.down_mbit_s.is_some() => return None,
                Effect::Link(link) if link.delay_ms > 2.0 * round_ms => return None,
                _ => {}
            }
        }
        Some(cuts)
    }

    fn assess(&mut self, now: Micros) {
        let sides: Vec<_> = (0..self.peers.len() as PeerIx).map(|peer| self.side(peer)).collect();
        let mut sizes = BTreeMap::<_, usize>::new();
        let mut members = 0;
        for (side, _) in sides.iter().zip(&self.peers).filter(|(_, state)| state.member) {
            members += 1;
            side.iter().for_each(|side| *sizes.entry(side).or_default() += 1);
        }
        let main = sizes.into_iter().find(|(_, size)| *size as f64 >= QUORUM * f64::from(members));
        self.carrying_on = main.is_some();
        for ((peer, state), side) in (0..).zip(&mut self.peers).zip(&sides) {
            let present = main.is_some_and(|(main, _)| side.as_ref() == Some(main));
            state.member |= present;
            state.absent_since = if present { None } else { state.absent_since.or(Some(now)) };
            if present && self.in_force.effects(peer).all(|effect| effect != Effect::StopReading) {
                state.healthy_from.get_or_insert(now + GRACE);
            } else {
                state.fall_ill(now);
            }
        }
    }
}
