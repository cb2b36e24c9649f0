//! Hostile members, for the simulator. `docs/security.md` says what each way of cheating achieves.
//!
//! A cheater runs the shipped peer, to stay a member and to know what an honest one knows. It
//! rewrites, drops and adds datagrams on the way out, and signs what it likes with its own key.
//! Cheaters collude by a plan and not by messages: they know each other, spare each other, and all
//! tell the same lie in the same round. They behave until they see the first event, so that the
//! start of the attack falls within the measured load.

mod cancelling;
mod heartbeat;
mod history;
mod hub;
mod pen;
mod rejoin;
mod relay;
#[cfg(test)]
mod tests;
mod twins;
mod votes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use murmuration_core::wire::{Anchor, Frame, Heartbeat};
use murmuration_core::{
    Bearings, ClockJump, Contact, Founder, Identity, LogIndex, MAX_DATAGRAM_BYTES, Output, Peer,
    PeerId, Record, RecoverError, Refused, Round, Scheme, Status, Ticket, Time, VoteSecret, World,
};

use crate::report::{Report, Verdict};
use crate::scenario::{Cheat, Scenario, Scope};
use crate::schedule::{Micros, PeerPlan, Schedule, micros};
use crate::sim::{Boot, Node, Options, Protocol, Shipped};

/// The shipped protocol, in which the schedule's cheaters cheat.
pub struct Gang {
    /// For each hostile peer, the simulation's time until which it behaves.
    hostile: Vec<Option<Micros>>,
    plot: Arc<Plot>,
}

/// What all cheaters know.
struct Plot {
    ways: Vec<Cheat>,
    flood_ahead_rounds: u64,
    members: BTreeSet<PeerId>,
    /// The members that run as twins, and cheat in no other way.
    twins: BTreeSet<PeerId>,
    sides: Vec<twins::Sides>,
    /// The members whose vote keys cancel in pairs.
    cancelling: BTreeMap<PeerId, VoteSecret>,
    /// The honest peer that those who rejoin are after.
    victim: PeerId,
    /// A cheater that starts after this time sets to work at once.
    load_begins: Micros,
    scheme: Scheme,
    snapshot_every: u64,
    /// The log of a world that has none but cheaters in it.
    false_log: OnceLock<Vec<Record>>,
}

impl Gang {
    /// The cheaters of a schedule, of which there may be none.
    pub fn new(schedule: &Schedule, options: &Options) -> Self {
        let ways = schedule.scenario.cheaters.behaviours.clone();
        let ids =
            Vec::from_iter(schedule.peers.iter().map(|it| Identity::from_secret(it.secret).id()));
        let those = |hostile| {
            let peers = ids.iter().zip(&schedule.peers);
            peers.filter(move |(_, plan)| plan.cheater == hostile).map(|(&id, _)| id)
        };
        let cheats_from = |plan: &PeerPlan| match plan.cheats_from {
            0 => 0,
            at => micros(options.warm_up_s) + at,
        };
        let twins = those(true).filter(|_| ways.contains(&Cheat::Twins));
        let plot = Plot {
            members: those(true).collect(),
            // Each way gets its share of the gang.
            twins: twins.step_by(ways.len().max(1)).collect(),
            sides: twins::sides(schedule, &ids, micros(options.warm_up_s)),
            cancelling: cancelling::secrets(
                those(true).filter(|_| ways.contains(&Cheat::CancelKeys)),
            ),
            victim: those(false).next().unwrap_or(ids[0]),
            ways,
            flood_ahead_rounds: schedule.scenario.cheaters.flood_ahead_rounds.into(),
            load_begins: micros(options.warm_up_s) + schedule.load.start,
            scheme: options.scheme(),
            snapshot_every: options.snapshot_every,
            false_log: OnceLock::new(),
        };
        Self {
            hostile: schedule
                .peers
                .iter()
                .map(|plan| plan.cheater.then(|| cheats_from(plan)))
                .collect(),
            plot: plot.into(),
        }
    }
}

impl Protocol for Gang {
    fn genesis(
        &self,
        version: murmuration_core::LedgerVersion,
        world: &World,
        members: &[Founder],
        seed: [u8; 32],
    ) -> Vec<Vec<Record>> {
        let members = &self.plot.with_cancelling_keys(members);
        let mut cheaters = members.to_vec();
        cheaters.retain(|member| self.plot.members.contains(&member.0.id));
        if !cheaters.is_empty() {
            self.plot
                .false_log
                .get_or_init(|| Peer::genesis_in(version, world, &cheaters, seed).remove(0));
        }
        Shipped.genesis(version, world, members, seed)
    }

    fn start(&self, mut boot: Boot) -> Result<Box<dyn Node>, RecoverError> {
        let Some(cheats_from) = self.hostile[boot.peer as usize] else {
            return Shipped.start(boot);
        };
        if let Some(&secret) = self.plot.cancelling.get(&boot.config.identity.id()) {
            boot.config.identity = boot.config.identity.with_vote_secret(Some(secret));
        }
        if self.plot.twins.contains(&boot.config.identity.id()) {
            return Ok(Box::new(twins::Twins::new(self.plot.clone(), boot)?));
        }
        let Boot { ref config, seed, now, at, .. } = boot;
        let (identity, world) = (config.identity.clone(), config.world.id());
        let mut peer = boot.into_peer()?;
        peer.be_liar();
        Ok(Box::new(Cheater {
            plot: self.plot.clone(),
            identity,
            world,
            peer,
            rng: fastrand::Rng::with_seed(u64::from_le_bytes(seed.as_chunks().0[0])),
            now,
            behaves_until: Time(now.0 + cheats_from.saturating_sub(at)),
            at_work: self.plot.load_begins.max(cheats_from) < at,
            forked: false,
            acted: Round(0),
            anchor: Anchor::default(),
            heartbeats: BTreeMap::new(),
            pen: pen::Pen::default(),
            loot: relay::Loot::default(),
            outputs: VecDeque::new(),
            deeds: BTreeMap::new(),
        }))
    }
}

/// Fails a run in which the cheaters never used one of their ways, since it then proves nothing.
pub fn demand_deeds(scenario: &Scenario, report: &mut Report) {
    let cheaters = &scenario.cheaters;
    for name in cheaters.behaviours.iter().filter(|_| scenario.has_cheaters()).map(|&w| counter(w))
    {
        let count = report.counters.get(&name).copied().unwrap_or(0);
        report.demand(Verdict {
            key: name,
            scope: Scope::default().to_string(),
            value: Some(count as f64),
            limit: "at least 1, or no honest peer met that way of cheating".into(),
            passed: count > 0,
        });
    }
}

/// The name under which the report counts a way's deeds.
fn counter(way: Cheat) -> String {
    let name = clap::ValueEnum::to_possible_value(&way).expect("every way has a name");
    format!("cheat_{}", name.get_name())
}

struct Cheater {
    plot: Arc<Plot>,
    identity: Identity,
    world: [u8; 32],
    peer: Peer,
    rng: fastrand::Rng,
    now: Time,
    behaves_until: Time,
    at_work: bool,
    /// Whether the peer inside has left the world's history for one of its own.
    forked: bool,
    /// The last round in which it took its turn.
    acted: Round,
    /// That of the last vote that it overheard.
    anchor: Anchor,
    /// What each link last said.
    heartbeats: BTreeMap<PeerId, Heartbeat>,
    pen: pen::Pen,
    loot: relay::Loot,
    outputs: VecDeque<Output>,
    /// How many frames it made up, changed or held back from honest peers, in each way.
    deeds: BTreeMap<Cheat, u64>,
}

impl Cheater {
    fn does(&self, way: Cheat) -> bool {
        self.at_work && self.plot.ways.contains(&way)
    }

    /// One of several ways that rule each other out, if it does any.
    fn pick(&mut self, ways: &[Cheat]) -> Option<Cheat> {
        self.rng.choice(ways.iter().copied().filter(|&way| self.does(way)).collect::<Vec<_>>())
    }

    fn count(&mut self, way: Cheat) {
        *self.deeds.entry(way).or_default() += 1;
    }

    /// Its honest links, in a random order.
    fn victims(&mut self) -> Vec<PeerId> {
        let mut victims = self.peer.view();
        self.heartbeats.retain(|peer, _| victims.contains(peer));
        victims
            .retain(|peer| self.heartbeats.contains_key(peer) && !self.plot.members.contains(peer));
        self.rng.shuffle(&mut victims);
        victims
    }

    fn send(&mut self, to: PeerId, route: Option<Contact>, frames: &[Frame]) {
        let mut datagrams: Vec<Vec<u8>> = Vec::new();
        for frame in frames {
            let mut bytes = Vec::new();
            frame.write(&mut bytes);
            match datagrams.last_mut() {
                Some(last) if last.len() + bytes.len() <= MAX_DATAGRAM_BYTES => last.extend(bytes),
                _ => datagrams.extend(Some(bytes).filter(|it| it.len() <= MAX_DATAGRAM_BYTES)),
            }
        }
        let send = |datagram: Vec<u8>| Output::Send { to, route, datagram: datagram.into() };
        self.outputs.extend(datagrams.into_iter().map(send));
    }

    fn attack(&mut self, way: Cheat, victims: &[PeerId], frames: &[Frame]) {
        for &victim in victims {
            *self.deeds.entry(way).or_default() += frames.len() as u64;
            self.send(victim, None, frames);
        }
    }

    /// Passes on what the peer inside sends, as the plot would have it.
    fn tamper(&mut self, to: PeerId, route: Option<Contact>, datagram: &[u8]) {
        if self.plot.members.contains(&to) {
            let frames = Frame::parse(datagram).flatten().filter(|frame| !self.gives_away(frame));
            return self.send(to, route, &Vec::from_iter(frames));
        }
        let mut datagram = datagram.to_vec();
        self.alter_parcels(&mut datagram);
        let mut frames = Vec::new();
        for mut frame in Frame::parse(&datagram).flatten() {
            match &mut frame {
                Frame::Heartbeat(heartbeat) => {
                    self.lie_in_heartbeat(heartbeat, self.heartbeats.get(&to).cloned())
                }
                Frame::Message(message) => self.lie_in_message(message),
                _ => {}
            }
            if !self.gives_away(&frame) && !self.suggest_falsely(to, &frame) {
                frames.extend(self.abuse_role(to, frame).and_then(|frame| self.mistreat(frame)));
            }
        }
        self.send(to, route, &frames);
    }

    /// Does what it does once a round.
    fn take_turn(&mut self, bearings: Bearings) {
        self.acted = bearings.round;
        let victims = self.victims();
        self.write(bearings, &victims);
        self.pester(bearings, &victims);
        self.report_false_snapshot(bearings);
        self.shop_for_seat(bearings);
        self.frame_collectors(bearings.round);
        self.report_falsely(bearings.round);
    }
}

impl Node for Cheater {
    fn broadcast(
        &mut self,
        now: Time,
        bytes: Bytes,
        key: Option<&[u8]>,
    ) -> Result<Ticket, Refused> {
        self.peer.broadcast(now, bytes, key)
    }

    fn handle_datagram(&mut self, now: Time, from: PeerId, bytes: &[u8]) {
        for frame in Frame::parse(bytes).flatten() {
            if self.swallow_submission(from, &frame) {
                return;
            }
            match frame {
                Frame::Heartbeat(heartbeat) => _ = self.heartbeats.insert(from, heartbeat),
                Frame::Ball(pen::FOR_ACCOMPLICE, parcel) => self.push_for_accomplice(parcel),
                Frame::Ball(_, parcel) => self.overhear(from, parcel),
                Frame::Message(message) => {
                    self.fork_for(now, from, &message);
                    self.overhear_votes(from, &message);
                }
                _ => {}
            }
        }
        self.peer.handle_datagram(now, from, bytes);
    }

    fn handle_timeout(&mut self, now: Time) {
        self.now = now;
        self.peer.handle_timeout(now);
        if let Some(bearings) = self.peer.bearings(now).filter(|_| self.at_work)
            && bearings.round != self.acted
        {
            self.take_turn(bearings);
        }
    }

    fn handle_synced(&mut self, now: Time, through: LogIndex) {
        self.peer.handle_synced(now, through);
    }

    fn handle_read(&mut self, now: Time, ticket: Ticket, records: Vec<Record>) {
        let records = self.falsify(records);
        self.peer.handle_read(now, ticket, records);
    }

    fn leave(&mut self, now: Time) {
        self.peer.leave(now);
    }

    fn jump_clock(&mut self, now: Time, jump: ClockJump) {
        self.peer.jump_clock(now, jump);
    }

    fn poll_output(&mut self) -> Option<Output> {
        while self.outputs.is_empty() {
            match self.peer.poll_output()? {
                Output::Send { to, route, datagram } if self.at_work => {
                    self.tamper(to, route, &datagram);
                }
                Output::ReadSnapshot(ticket, ..) if self.does(Cheat::FalseHistory) => {
                    self.peer.handle_snapshot_read(self.now, ticket, history::FALSE_STATE);
                }
                Output::Deliver(block) => {
                    self.note_success(&block);
                    return Some(Output::Deliver(block));
                }
                other => return Some(other),
            }
        }
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Time {
        self.peer.poll_timeout()
    }

    fn status(&self, now: Time) -> Status {
        // The report's `suspended_rounds` and `restamped_events` are then the honest peers' alone.
        let mut status = self.peer.status(now);
        status.counters.suspended_rounds = 0;
        status.counters.restamped_events = 0;
        status
    }

    fn peer(&self) -> Option<&Peer> {
        Some(&self.peer)
    }

    fn peer_mut(&mut self) -> Option<&mut Peer> {
        (!self.does(Cheat::FalseHistory)).then_some(&mut self.peer)
    }

    fn deeds(&self) -> BTreeMap<String, u64> {
        let deeds = self.deeds.iter().map(|(&way, &count)| (counter(way), count));
        let suspended = self.peer.status(self.now).counters.suspended_rounds.min(1);
        deeds
            .chain(self.pen.backdated.clone())
            .chain([("cheaters_suspended".into(), suspended)])
            .collect()
    }
}
