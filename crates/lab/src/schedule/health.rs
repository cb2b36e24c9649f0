//! Who is healthy when, judged from the injected faults alone.
//!
//! A peer is *able* while it runs and is not paused, isolated, short of disk or on a ruined link.
//! Cuts divide the able peers into sides. The largest side *carries on* if its honest peers are enough
//! of the members or, where councils are samples, of the sitting and the next one. An honest peer is
//! healthy while it is on a side that carries on and its game is reading, except for a grace
//! after it comes back or its clock is disturbed. That is fixed, unless its downlink could not fetch what it missed so soon.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Action, Effect, Exit, InForce, Micros, PeerIx, SECOND, Schedule, Surge};
use crate::council::{CARRYING_SHARE, Council, carrying};
use crate::scenario::{PayloadClass, Scenario};
use crate::units::GRACE;

/// The time in which a skewed clock must have corrected itself.
const CLOCK_GRACE: Micros = 5 * SECOND;
/// A world that carries on must have dropped an absent member within this time.
const WRITE_OFF: Micros = 20 * SECOND;
/// A peer has this many times what the payload that it missed needs in its spare downlink. Signatures, headers and
/// the vote take up the difference.
const CATCH_UP_MARGIN: f64 = 2.0;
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
    /// For how long the world has carried on without it.
    missed: Micros,
    /// Whether it has ever been on a side that carries on. A newcomer skips what came before it.
    has_history: bool,
}

struct Sweep<'a> {
    schedule: &'a Schedule,
    peers: Vec<State>,
    in_force: InForce,
    carrying_on: bool,
    /// The councils that are samples. While there is none, the members are counted.
    councils: &'a [Council],
}

pub(super) fn lives(schedule: &Schedule, sittings: &[(Micros, Vec<Council>)]) -> Vec<Life> {
    let initial =
        State { running_since: Some(0), member: true, healthy_from: Some(0), ..State::default() };
    let initial = State { has_history: true, ..initial };
    let mut peers = vec![initial; schedule.initial as usize];
    peers.resize_with(schedule.peers.len(), State::default);
    let in_force = InForce::default();
    let mut sweep = Sweep { schedule, peers, in_force, carrying_on: true, councils: &[] };

    let mut moments: BTreeMap<Micros, (Vec<&Action>, Vec<PeerIx>)> = BTreeMap::new();
    for step in &schedule.steps {
        moments.entry(step.at).or_default().0.push(&step.action);
    }
    for surge in &schedule.surges {
        if let Surge::Fatal { at, peer, .. } = surge {
            moments.entry(*at).or_default().1.push(*peer);
        }
    }
    for (at, _) in sittings.iter().filter(|(at, _)| *at < schedule.end) {
        moments.entry(*at).or_default();
    }
    let mut before = 0;
    for (now, (actions, doomed)) in moments {
        sweep.count_missed(std::mem::replace(&mut before, now)..now);
        sweep.councils = sittings.iter().rfind(|(at, _)| *at <= now).map_or(&[], |(_, it)| it);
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

impl Schedule {
    /// The cuts that a running peer is inside of, which name its side, or nothing unless it is able.
    pub fn side(&self, peer: PeerIx, in_force: &InForce) -> Option<Vec<u32>> {
        let round_ms = f64::from(self.scenario.world.round_ms());
        let mut cuts = Vec::new();
        for condition in in_force.conditions(peer) {
            match condition.effect {
                Effect::Cut { .. } => cuts.push(condition.id),
                Effect::Pause | Effect::Isolate | Effect::FullDisk => return None,
                Effect::Intercept(_) => return None,
                Effect::SlowDisk { sync_ms } if sync_ms > round_ms => return None,
                Effect::DeadLinks { share } if share > 1.0 - CARRYING_SHARE => return None,
                Effect::Link(link) if link.loss > RUINOUS_LOSS => return None,
                Effect::Link(link) if link.down_mbit_s.is_some() => return None,
                Effect::Link(link) if link.delay_ms > 2.0 * round_ms => return None,
                _ => {}
            }
        }
        Some(cuts)
    }
}

impl Schedule {
    /// How long a peer has to catch up on so long a part of the load.
    fn grace(&self, peer: PeerIx, missed: Micros) -> Micros {
        let Scenario { load, network, .. } = &self.scenario;
        let bytes = |it: &PayloadClass| it.share * f64::from(it.bytes[0] + it.bytes[1]) / 2.0;
        let stream = load.rate * load.payloads.iter().map(bytes).sum::<f64>();
        let down = network.links[self.peers[peer as usize].link].down_mbit_s;
        let spare = down.map(|it| it * 125e3 - stream).filter(|&it| it > 0.0);
        let needed = spare.map_or(0.0, |spare| missed as f64 * stream / spare);
        GRACE.max((CATCH_UP_MARGIN * needed) as Micros)
    }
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
    fn count_missed(&mut self, span: Range<Micros>) {
        let load = &self.schedule.load;
        let loaded = span.end.min(load.end).saturating_sub(span.start.max(load.start));
        let absent = self.peers.iter_mut().filter(|it| it.has_history && it.absent_since.is_some());
        absent.filter(|_| self.carrying_on).for_each(|it| it.missed += loaded);
    }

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

    fn side(&self, peer: PeerIx) -> Option<Vec<u32>> {
        let state = &self.peers[peer as usize];
        state.running_since.filter(|_| !state.doomed)?;
        self.schedule.side(peer, &self.in_force)
    }

    /// The side that carries on, if any does.
    fn main_side<'s>(&self, sides: &'s [Option<Vec<u32>>]) -> Option<&'s Vec<u32>> {
        let honest_side = |peer: PeerIx| {
            sides[peer as usize].as_ref().filter(|_| !self.schedule.peers[peer as usize].cheater)
        };
        let members = || (0..).zip(&self.peers).filter(|(_, it)| it.member).map(|(peer, _)| peer);
        let mut sizes = BTreeMap::<_, usize>::new();
        members().filter_map(honest_side).for_each(|side| *sizes.entry(side).or_default() += 1);
        let largest = sizes.values().max().copied();
        let carries_on = |&(side, size): &(&Vec<u32>, usize)| match self.councils {
            _ if self.schedule.scenario.must_carry_on => Some(size) == largest,
            [] => size >= carrying(members().count()),
            councils => councils.iter().all(|council| {
                council.count(|peer| honest_side(peer) == Some(side)) >= council.carrying()
            }),
        };
        sizes.into_iter().find(carries_on).map(|(side, _)| side)
    }

    fn assess(&mut self, now: Micros) {
        let sides: Vec<_> = (0..self.peers.len() as PeerIx).map(|peer| self.side(peer)).collect();
        let main = self.main_side(&sides);
        self.carrying_on = main.is_some();
        for ((peer, state), side) in (0..).zip(&mut self.peers).zip(&sides) {
            let present = main.is_some() && side.as_ref() == main;
            state.member |= present;
            state.absent_since = if present { None } else { state.absent_since.or(Some(now)) };
            if present && self.in_force.effects(peer).all(|effect| effect != Effect::StopReading) {
                let grace = self.schedule.grace(peer, std::mem::take(&mut state.missed));
                state.healthy_from.get_or_insert(now + grace);
                state.has_history = true;
            } else {
                state.fall_ill(now);
            }
        }
    }
}
