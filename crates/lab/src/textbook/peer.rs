//! Joins the textbook's parts into one peer.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;

use super::calls::Calls;
use super::dissemination::{self, Dissemination};
use super::lemmas;
use super::ordering::{Frontier, Ordering};
use super::view::{Entry, View};
use super::wire::{Message, Pieces};
use crate::sim::{Boot, Node};
use murmuration_core::{
    Block, ClockJump, Config, Contact, Counters, Gap, LinkStatus, LogIndex, MAX_PAYLOAD_BYTES,
    Output, PeerId, Phase, Position, Record, Refused, Round, Status, Ticket, Time, Timestamp,
};

/// A joiner swaps every round for this long, which puts it in about as many views as anyone.
const WARM_UP_ROUNDS: u64 = 30;
/// A restarted peer that finds nobody for this long carries on alone.
const LONELY_ROUNDS: u64 = 80;
const SWAP_EVERY_ROUNDS: u64 = 10;
/// A leaver waits at most this long for its own events.
const LEAVE_ROUNDS: u64 = 50;

/// One member of a world. Its log holds its deliveries and nothing else.
pub struct Peer {
    config: Config,
    view: View,
    dissemination: Dissemination,
    ordering: Ordering,
    population: usize,
    pieces: Pieces,
    calls: Calls,
    rng: Rng,
    stage: Stage,
    /// Rounds since this run began.
    age_rounds: u64,
    next_round_at: Time,
    /// The round of the last block appended.
    round: Round,
    /// What the game has been given, which trails the log by a sync.
    delivered: (Round, Position),
    appended: LogIndex,
    unsynced: VecDeque<(LogIndex, Output)>,
    outputs: VecDeque<Output>,
    counters: Counters,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Joining { returning: bool, first_answer: Option<u64> },
    Live,
    Leaving { since: u64 },
    Left,
}

impl Peer {
    /// Starts a peer. One of the world's `first` is live at once; others must join.
    pub fn new(boot: Boot, population: usize, first: bool, mut rng: Rng) -> Self {
        let Boot { config, recovered, now, .. } = boot;
        let (frontier, returning) = (Frontier::after(&recovered), !recovered.is_empty());
        let clock = frontier.last.map_or(Timestamp(0), |id| id.timestamp);
        // No log holds more blocks than records, so rounds still rise.
        let round = Round(recovered.len() as u64);
        Self {
            view: View::new(config.identity.id(), &config.roots.contacts),
            // Each run numbers its events from a random point, so a lost disk repeats no ID.
            dissemination: Dissemination::new(clock, rng.u64(..1 << 48)),
            ordering: Ordering::new(frontier),
            population,
            pieces: Pieces::default(),
            calls: Calls::default(),
            stage: if first {
                Stage::Live
            } else {
                Stage::Joining { returning, first_answer: None }
            },
            age_rounds: 0,
            next_round_at: now + config.world.round().mul_f64(rng.f64()),
            round,
            delivered: (round, frontier.position),
            appended: LogIndex(0),
            unsynced: VecDeque::new(),
            outputs: VecDeque::new(),
            counters: Counters::default(),
            config,
            rng,
        }
    }
}

impl Node for Peer {
    /// Publishes an event. The ticket is answered once this peer has durably delivered it.
    fn broadcast(
        &mut self,
        _now: Time,
        payload: Bytes,
        idempotency_key: Option<&[u8]>,
    ) -> Result<Ticket, Refused> {
        if let Some(key) = idempotency_key
            && let Some((ticket, answer)) = self.calls.repeat(key, &payload)?
        {
            self.outputs.extend(answer);
            return Ok(ticket);
        }
        match self.stage {
            _ if payload.len() > MAX_PAYLOAD_BYTES => Err(Refused::TooLarge),
            Stage::Joining { .. } => Err(Refused::NotLive(Phase::Joining)),
            Stage::Leaving { .. } | Stage::Left => Err(Refused::Leaving),
            Stage::Live if self.dissemination.is_full() => {
                Err(Refused::Busy { retry_after: self.config.world.round() })
            }
            Stage::Live => {
                let id = self.dissemination.broadcast(&self.config, payload.clone());
                Ok(self.calls.open(id, idempotency_key, &payload))
            }
        }
    }

    fn handle_datagram(&mut self, _now: Time, from: PeerId, bytes: &[u8]) {
        self.counters.datagrams_received += 1;
        self.counters.bytes_received += bytes.len() as u64;
        match postcard::from_bytes(bytes) {
            _ if self.stage == Stage::Left => {}
            Ok(Message::Piece { index, count, message, bytes }) => {
                if let Some(whole) = self.pieces.add((from, message), index, count, bytes) {
                    self.handle_message(from, postcard::from_bytes(&whole).ok());
                }
            }
            message => self.handle_message(from, message.ok()),
        }
    }

    /// Runs a round, if one is due. Rounds missed in a pause are not made up.
    fn handle_timeout(&mut self, now: Time) {
        if now < self.next_round_at {
            return;
        }
        let round = self.config.world.round();
        let next = self.next_round_at + round;
        self.next_round_at = if next > now { next } else { now + round };
        if self.stage != Stage::Left {
            self.age_rounds += 1;
            self.gossip_membership();
            self.gossip_events();
            self.advance_stage();
        }
    }

    fn handle_synced(&mut self, _now: Time, through: LogIndex) {
        while let Some((_, output)) = self.unsynced.pop_front_if(|(index, _)| *index <= through) {
            self.outputs.push_back(output.clone());
            match output {
                Output::Deliver(block) => {
                    self.delivered = (block.round(), block.after() + block.events().len() as u64);
                    for event in block.events() {
                        self.calls.settle(event, &mut self.outputs);
                    }
                }
                Output::Gap(Gap::Lost { through, .. }) => self.delivered.1 = through,
                _ => {}
            }
        }
    }

    /// Takes the answer to an [`Output::Read`]. The textbook has no catch-up, and never asks.
    fn handle_read(&mut self, _now: Time, _ticket: Ticket, _records: Vec<Record>) {}

    /// The clock counts events, not time. A millisecond is taken as one tick.
    fn jump_clock(&mut self, _now: Time, jump: ClockJump) {
        let clock = &mut self.dissemination.clock;
        *clock = match jump {
            ClockJump::Ahead(span) => *clock + span.as_millis() as u64,
            ClockJump::Behind(span) => *clock - span.as_millis() as u64,
            ClockJump::Zero => Timestamp(0),
            ClockJump::NearMax => Timestamp(u64::MAX - 16),
        };
    }

    fn leave(&mut self, _now: Time) {
        match self.stage {
            Stage::Joining { .. } => self.finish_leaving(),
            Stage::Live => self.stage = Stage::Leaving { since: self.age_rounds },
            Stage::Leaving { .. } | Stage::Left => {}
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Time {
        self.next_round_at
    }

    fn status(&self, _now: Time) -> Status {
        let (phase, reason) = match self.stage {
            Stage::Joining { first_answer: None, .. } => {
                (Phase::Joining, "no contact has answered")
            }
            Stage::Joining { .. } => (Phase::Joining, "becoming known to other peers"),
            Stage::Live => (Phase::Live, "publishing and delivering"),
            Stage::Leaving { .. } | Stage::Left => (Phase::Live, "leaving the world"),
        };
        let link = |peer: Contact| LinkStatus { peer: peer.id, round_trip: None, alive: true };
        Status {
            history: Default::default(),
            ledger_version: Default::default(),
            stands_through: None,
            is_copy: false,
            phase,
            cause: match phase {
                Phase::Live => murmuration_core::Cause::Publishing,
                _ => murmuration_core::Cause::AwaitingPlace,
            },
            reason: reason.into(),
            contact: self.contact(),
            members: self.population,
            shortfall: None,
            council: Default::default(),
            checkpoint: None,
            sealed_snapshot: None,
            desync: None,
            position: self.delivered.1,
            round: self.delivered.0,
            rounds_behind: 0,
            clock_error_us: 0,
            uplink_bytes_per_s: 0,
            links: self.view.contacts().into_iter().map(link).collect(),
            counters: self.counters,
        }
    }
}

impl Peer {
    fn contact(&self) -> Contact {
        Contact { id: self.config.identity.id(), addr: self.config.addr, relay: self.config.relay }
    }

    fn handle_message(&mut self, from: PeerId, message: Option<Message>) {
        match message {
            Some(Message::Ball(events)) => {
                let limit = lemmas::time_to_live(self.population);
                for event in events {
                    self.dissemination.receive(event, limit, &mut self.counters);
                }
            }
            Some(Message::Swap(offered)) => {
                let new = matches!(self.stage, Stage::Joining { returning: false, .. });
                let answer = Message::Swapped {
                    entries: self.view.offer(&mut self.rng),
                    clock: self.dissemination.clock,
                    frontier: (!new).then_some(self.ordering.frontier()),
                };
                self.send(from, None, &answer.datagrams());
                self.view.merge(offered.into_iter());
            }
            Some(Message::Swapped { entries, clock, frontier }) => {
                self.view.answered(from);
                self.view.merge(entries.into_iter());
                self.join(clock, frontier);
            }
            Some(Message::Piece { .. }) | None => self.counters.dropped_malformed += 1,
        }
    }

    /// A joiner listens for a while, then starts its stream where another peer's has got to.
    fn join(&mut self, clock: Timestamp, theirs: Option<Frontier>) {
        let Stage::Joining { first_answer, .. } = &mut self.stage else { return };
        self.dissemination.clock = self.dissemination.clock.max(clock);
        let warm = self.age_rounds >= *first_answer.get_or_insert(self.age_rounds) + WARM_UP_ROUNDS;
        let Some(theirs) = theirs.filter(|_| warm) else { return };
        let ours = self.ordering.frontier();
        if theirs.last > ours.last {
            let through = theirs.position.max(ours.position + 1);
            self.ordering.skip_to(Frontier { position: through, last: theirs.last });
            self.report(Gap::Lost { after: ours.position, through });
        }
        self.stage = Stage::Live;
    }

    fn gossip_membership(&mut self) {
        self.pieces.expire();
        self.view.expire();
        let joining = matches!(self.stage, Stage::Joining { .. });
        if (joining || self.age_rounds.is_multiple_of(SWAP_EVERY_ROUNDS))
            && let Some(partner) = self.view.partner()
        {
            let mut entries = vec![Entry { contact: self.contact(), age: 0 }];
            entries.extend(self.view.offer(&mut self.rng));
            self.send(partner.id, Some(partner), &Message::Swap(entries).datagrams());
        }
    }

    fn gossip_events(&mut self) {
        let peers = self.population;
        let ball = self.dissemination.take_ball();
        let datagrams = dissemination::datagrams(&ball);
        for peer in self.view.sample(lemmas::fanout(peers), &mut self.rng) {
            self.send(peer.id, Some(peer), &datagrams);
        }
        let after = self.ordering.frontier().position;
        let late = self.ordering.absorb(ball);
        if matches!(self.stage, Stage::Joining { .. }) {
            return;
        }
        if late > 0 {
            self.counters.late_events += late;
            self.report(Gap::Late { after, count: late });
        }
        let events = self.ordering.take_stable(lemmas::time_to_live(peers));
        if !events.is_empty() {
            self.round = self.round + 1;
            let block = Arc::new(Block::new(self.round, after, events));
            self.append(Record::Block(block.clone()));
            self.unsynced.push_back((self.appended, Output::Deliver(block)));
        }
    }

    fn advance_stage(&mut self) {
        match self.stage {
            Stage::Joining { returning: true, .. } if self.age_rounds >= LONELY_ROUNDS => {
                self.stage = Stage::Live;
            }
            Stage::Leaving { since }
                if self.calls.is_idle() || self.age_rounds >= since + LEAVE_ROUNDS =>
            {
                self.finish_leaving();
            }
            _ => {}
        }
    }

    fn finish_leaving(&mut self) {
        self.stage = Stage::Left;
        self.outputs.push_back(Output::Left { off_roster: true });
    }

    fn report(&mut self, gap: Gap) {
        self.append(Record::Gap(gap));
        self.unsynced.push_back((self.appended, Output::Gap(gap)));
    }

    fn append(&mut self, record: Record) {
        self.appended = self.appended + 1;
        self.outputs.push_back(Output::Append(record));
    }

    fn send(&mut self, to: PeerId, route: Option<Contact>, datagrams: &[Bytes]) {
        for datagram in datagrams.iter().cloned() {
            self.counters.datagrams_sent += 1;
            self.counters.bytes_sent += datagram.len() as u64;
            self.outputs.push_back(Output::Send { to, route, datagram });
        }
    }
}
