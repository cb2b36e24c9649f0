//! One machine: drives iroh-gossip's state machine as its `net` module does, and keeps a record.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use iroh_gossip::proto::{
    Command, Event, InEvent, OutEvent, PeerData, Scope, State, Timer, TopicId,
};
use murmuration_lab::schedule::{Call, Exit, Micros, PeerIx, SECOND, call_of};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::record::Record;
use crate::stage::{Letter, ORIGIN, Stage, TICK_US};
use crate::streams::Streams;

const TOPIC: TopicId = TopicId::from_bytes([0; 32]);
const WARM_UP: &str = "warm-up";
const SWEEP_US: Micros = SECOND / 2;

/// Something that happens to a machine.
pub enum Input {
    Start(Vec<PeerIx>),
    Stop(Exit),
    Call(Call),
    WarmUp,
    Letter(Letter),
    Timer(Timer<PeerIx>),
    Sweep,
}

/// One machine, through all its runs.
pub struct Host {
    me: PeerIx,
    rng: StdRng,
    agenda: BTreeMap<Micros, Vec<Input>>,
    state: Option<State<PeerIx, StdRng>>,
    /// For how many sweeps it has had no neighbour.
    lonely: u64,
    streams: Streams,
    pub record: Record,
}

impl Host {
    pub fn new(me: PeerIx, seed: u64, stage: &Stage) -> Self {
        Self {
            me,
            rng: StdRng::seed_from_u64(seed),
            agenda: BTreeMap::from([(0, vec![Input::Sweep])]),
            state: None,
            lonely: 0,
            streams: Streams::new(me, seed, stage),
            record: Record::new(stage.calls.len()),
        }
    }

    pub fn plan(&mut self, at: Micros, input: Input) {
        self.agenda.entry(at.next_multiple_of(TICK_US)).or_default().push(input);
    }

    /// Lives through a window, and returns what it sent.
    pub fn live(&mut self, window: Range<Micros>, stage: &Stage) -> Vec<Letter> {
        let (mut outbox, metered) = (Vec::new(), stage.metered());
        if self.agenda.range(window.clone()).next().is_none() && !self.streams.is_busy() {
            return outbox;
        }
        for now in window.step_by(TICK_US as usize) {
            while let Some(inputs) = self.agenda.remove(&now) {
                inputs.into_iter().for_each(|input| self.take(now, input, stage));
            }
            let before = self.streams.wire_bytes;
            self.streams.flush(now, stage, &mut outbox);
            if now >= ORIGIN && metered.contains(&(now - ORIGIN)) {
                self.record.wire_bytes += self.streams.wire_bytes - before;
            }
        }
        outbox
    }

    fn take(&mut self, now: Micros, input: Input, stage: &Stage) {
        match input {
            Input::Start(contacts) => {
                let rng = StdRng::from_rng(&mut self.rng);
                let config = stage.config.clone();
                self.state = Some(State::new(self.me, PeerData::default(), config, rng));
                self.command(now, Command::Join(contacts), stage);
            }
            Input::Stop(how) => self.stop(now, how, stage),
            Input::Call(call) if self.has_neighbours() => {
                self.record.accepted.push(call.number);
                self.record.deliver(call.number, now - ORIGIN);
                let payload = stage.schedule.payload(&call);
                self.command(now, Command::Broadcast(payload, Scope::Swarm), stage);
            }
            Input::Call(_) => {}
            Input::WarmUp => {
                let payload = format!("{WARM_UP} {now}").into();
                self.command(now, Command::Broadcast(payload, Scope::Swarm), stage);
            }
            Input::Letter(letter) => self.read(now, letter, stage),
            Input::Timer(timer) => self.handle(now, InEvent::TimerExpired(timer), stage),
            Input::Sweep => self.sweep(now, stage),
        }
    }

    fn stop(&mut self, now: Micros, how: Exit, stage: &Stage) {
        // A peer that leaves still sends what it has queued.
        if how == Exit::Leave {
            self.command(now, Command::Quit, stage);
        } else {
            self.streams = Streams::new(self.me, self.rng.random(), stage);
        }
        self.state = None;
        for inputs in self.agenda.values_mut() {
            inputs.retain(|input| !matches!(input, Input::Timer(_)));
        }
    }

    fn read(&mut self, now: Micros, letter: Letter, stage: &Stage) {
        let Letter { from, run, messages, .. } = letter;
        if self.state.is_none() || run != stage.run(self.me, now) {
            return;
        }
        for message in messages {
            if let Some(message) = message {
                self.streams.accept(now, from, stage);
                self.handle(now, InEvent::RecvMessage(from, message), stage);
            } else if self.streams.close(from, false) {
                self.handle(now, InEvent::PeerDisconnected(from), stage);
            }
        }
    }

    /// Reports dead connections. A peer left alone joins again, as a careful application would.
    fn sweep(&mut self, now: Micros, stage: &Stage) {
        for peer in self.streams.sweep(now, stage) {
            self.handle(now, InEvent::PeerDisconnected(peer), stage);
        }
        self.lonely =
            if self.state.is_none() || self.has_neighbours() { 0 } else { self.lonely + 1 };
        if self.lonely * SWEEP_US >= 2 * SECOND {
            self.lonely = 0;
            let contact = self.rng.random_range(0..stage.schedule.initial);
            let contacts = Vec::from_iter((contact != self.me).then_some(contact));
            self.command(now, Command::Join(contacts), stage);
        }
        self.plan(now + SWEEP_US, Input::Sweep);
    }

    fn has_neighbours(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.has_active_peers(&TOPIC))
    }

    fn command(&mut self, now: Micros, command: Command<PeerIx>, stage: &Stage) {
        self.handle(now, InEvent::Command(TOPIC, command), stage);
    }

    fn handle(&mut self, now: Micros, event: InEvent<PeerIx>, stage: &Stage) {
        let Some(state) = &mut self.state else { return };
        for output in state.handle(event, stage.epoch + Duration::from_micros(now), None) {
            match output {
                OutEvent::SendMessage(to, message) => self.streams.write(now, to, message, stage),
                OutEvent::DisconnectPeer(peer) => _ = self.streams.close(peer, true),
                OutEvent::ScheduleTimer(delay, timer) => {
                    let at = (now + delay.as_micros() as Micros).next_multiple_of(TICK_US);
                    self.agenda.entry(at).or_default().push(Input::Timer(timer));
                }
                OutEvent::EmitEvent(_, Event::Received(event)) => {
                    match call_of(stage.schedule.scenario.seed, &event.content) {
                        Some(number) => self.record.deliver(number, now - ORIGIN),
                        None if event.content.starts_with(WARM_UP.as_bytes()) => {}
                        None => self.record.forged += 1,
                    }
                }
                OutEvent::EmitEvent(..) | OutEvent::PeerData(..) => {}
            }
        }
    }
}
