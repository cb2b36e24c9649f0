//! Measures the simulator alone, with peers that send the reference workload's traffic and think
//! about nothing: `cargo run --release --example sim_overhead -- PEERS THREADS`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use murmuration_core::{
    ClockJump, Contact, Counters, Founder, LogIndex, Output, PeerId, Phase, Position, Record,
    RecoverError, Refused, Round, Status, Ticket, Time, World,
};
use murmuration_lab::scenario::Scenario;
use murmuration_lab::schedule::{SECOND, Schedule};
use murmuration_lab::sim::{Boot, Node, Options, Protocol, Simulation};

const LINKS: usize = 32;
const DATAGRAMS_PER_WAKE: usize = 13;
const WAKE_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Chatter(std::sync::OnceLock<Vec<Contact>>);

struct Chatterer {
    links: Vec<Contact>,
    sent: usize,
    owed: usize,
    wakes: Time,
}

fn main() -> anyhow::Result<()> {
    let argument = |nth, default| std::env::args().nth(nth).map_or(Ok(default), |it| it.parse());
    let mut scenario = Scenario { peers: argument(1, 10_000)?, ..Scenario::default() };
    (scenario.churn.per_minute, scenario.settle_s) = (0.0, 0.0);
    let options = Options { threads: argument(2, 8)? as usize, ..Options::default() };
    let (schedule, protocol) = (Schedule::new(&scenario), Chatter::default());
    let mut simulation = Simulation::new(&schedule, &options, &protocol);
    while simulation.now() == 0 {
        simulation.advance();
    }
    let (began, before) = (Instant::now(), simulation.totals().0["wire_packets"]);
    while simulation.now() < 2 * SECOND {
        simulation.advance();
    }
    let (real_s, packets) =
        (began.elapsed().as_secs_f64(), simulation.totals().0["wire_packets"] - before);
    println!("A simulated second takes {:.2} s and has {} packets.", real_s / 2.0, packets / 2);
    Ok(())
}

impl Protocol for Chatter {
    fn genesis(
        &self,
        _: murmuration_core::LedgerVersion,
        _: &World,
        members: &[Founder],
        _: [u8; 32],
    ) -> Vec<Vec<Record>> {
        self.0.get_or_init(|| members.iter().map(|member| member.0).collect());
        Vec::new()
    }

    fn start(&self, boot: Boot) -> Result<Box<dyn Node>, RecoverError> {
        let members = self.0.get().ok_or(RecoverError::NoWayIn)?;
        let (own, count) = (boot.peer as usize, members.len());
        let strides = (1..=LINKS / 2).map(|ring| ring * ring * 37 % count);
        let links =
            strides.flat_map(|by| [own + by, own + count - by]).map(|it| members[it % count]);
        Ok(Box::new(Chatterer { links: links.collect(), sent: 0, owed: 0, wakes: boot.now }))
    }
}

impl Node for Chatterer {
    fn handle_timeout(&mut self, now: Time) {
        (self.owed, self.wakes) = (DATAGRAMS_PER_WAKE, now + WAKE_EVERY);
    }

    fn poll_output(&mut self) -> Option<Output> {
        (self.owed, self.sent) = (self.owed.checked_sub(1)?, self.sent + 1);
        let route = self.links[self.sent % LINKS];
        Some(Output::Send { to: route.id, route: Some(route), datagram: vec![0; 400].into() })
    }

    fn poll_timeout(&self) -> Time {
        self.wakes
    }

    fn status(&self, _: Time) -> Status {
        Status {
            history: Default::default(),
            ledger_version: Default::default(),
            stands_through: None,
            is_copy: false,
            council: Default::default(),
            checkpoint: None,
            sealed_snapshot: None,
            desync: None,
            phase: Phase::Live,
            cause: murmuration_core::Cause::Publishing,
            reason: String::new(),
            contact: self.links[0],
            members: 0,
            shortfall: None,
            position: Position(0),
            round: Round(0),
            rounds_behind: 0,
            clock_error_us: 0,
            uplink_bytes_per_s: 0,
            links: Vec::new(),
            counters: Counters::default(),
        }
    }

    fn broadcast(&mut self, _: Time, _: Bytes, _: Option<&[u8]>) -> Result<Ticket, Refused> {
        Err(Refused::Leaving)
    }

    fn handle_datagram(&mut self, _: Time, _: PeerId, _: &[u8]) {}
    fn handle_synced(&mut self, _: Time, _: LogIndex) {}
    fn handle_read(&mut self, _: Time, _: Ticket, _: Vec<Record>) {}
    fn leave(&mut self, _: Time) {}
    fn jump_clock(&mut self, _: Time, _: ClockJump) {}
}
