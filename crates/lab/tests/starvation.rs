//! A world whose peers cannot get the processor time that they need slows down, and recovers.
//!
//! Simulated peers take no time to think, so here each is put behind a model of a crowded machine.
//! Its costs are rounded from a profile of real peers (`journal/47-starvation.md`).

mod seeds;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use murmuration_core::wire::Frame;
use murmuration_core::{
    ClockJump, Founder, LedgerVersion, LogIndex, Output, PeerId, Record, RecoverError, Refused,
    Stage, Status, Ticket, Time, World,
};
use murmuration_lab::check::judge;
use murmuration_lab::history::{History, millis};
use murmuration_lab::report::{Figures, StageTable};
use murmuration_lab::run::rehearse;
use murmuration_lab::scenario::{Scenario, Scope, Target};
use murmuration_lab::schedule::Schedule;
use murmuration_lab::sim::{Boot, Node, Options, Protocol, Shipped, Simulation, recorder};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::seeds::each_seed;

const RECEIVE_US: u64 = 15;
const PARCEL_US: u64 = 35;
const SEND_US: u64 = 20;
const TICK_US: u64 = 100;
const SYNC_US: u64 = 250;
/// However little it has to do, a process waits for the others' slices.
const WAIT_US: Range<u64> = 20_000..120_000;
/// What the kernel holds for it, how much of that one turn reads, and how far back it dates that.
const SOCKET_DATAGRAMS: usize = 1000;
const TURN_DATAGRAMS: usize = 256;
const REST_US: u64 = 8000;
/// In seconds since a peer started, which is 9 s before the load.
const FAMINE_S: Range<u64> = 11..41;

struct Famine {
    /// The share of a core that each starved peer has.
    share: f64,
    starved: Vec<u32>,
}

impl Protocol for Famine {
    fn genesis(
        &self,
        version: LedgerVersion,
        world: &World,
        members: &[Founder],
        seed: [u8; 32],
    ) -> Vec<Vec<Record>> {
        Shipped.genesis(version, world, members, seed)
    }

    fn start(&self, boot: Boot) -> Result<Box<dyn Node>, RecoverError> {
        if !self.starved.contains(&boot.peer) {
            return Shipped.start(boot);
        }
        let [from, to] = [FAMINE_S.start, FAMINE_S.end].map(|s| boot.now + Duration::from_secs(s));
        let (rng, now) = (Xoshiro256PlusPlus::from_seed(boot.seed), boot.now);
        Ok(Box::new(Starved {
            node: Shipped.start(boot)?,
            share: self.share,
            famine: from..to,
            turns: now..now,
            socket: VecDeque::new(),
            synced: [None; 2],
            outputs: VecDeque::new(),
            rng,
        }))
    }
}

struct Starved {
    node: Box<dyn Node>,
    share: f64,
    famine: Range<Time>,
    /// When its last turn was, and when it may have the next.
    turns: Range<Time>,
    socket: VecDeque<(Time, PeerId, Vec<u8>)>,
    /// The disk's thread waits for a turn too, so news of a sync takes two.
    synced: [Option<LogIndex>; 2],
    outputs: VecDeque<Output>,
    rng: Xoshiro256PlusPlus,
}

impl Starved {
    /// Does what the real driver does when it gets the processor, unless it must wait for that.
    fn turn(&mut self, now: Time) {
        if now < self.turns.end {
            return;
        }
        let mut cost_us = TICK_US;
        for (came, from, bytes) in self.socket.drain(..self.socket.len().min(TURN_DATAGRAMS)) {
            let balls = Frame::parse(&bytes).filter(|frame| matches!(frame, Ok(Frame::Ball(..))));
            cost_us += RECEIVE_US + PARCEL_US * balls.count() as u64;
            self.node.handle_datagram(came.max(Time(now.0.saturating_sub(REST_US))), from, &bytes);
        }
        let starved = self.famine.contains(&now);
        let [older, newer] = std::mem::take(&mut self.synced);
        self.synced[0] = newer.filter(|_| starved);
        if let Some(through) = older.max(newer.filter(|_| !starved)) {
            self.node.handle_synced(now, through);
            cost_us += SYNC_US;
        }
        self.node.handle_timeout(now);
        while let Some(output) = self.node.poll_output() {
            cost_us += if matches!(output, Output::Send { .. }) { SEND_US } else { 0 };
            self.outputs.push_back(output);
        }
        let wait_us = ((cost_us as f64 / self.share) as u64).max(self.rng.random_range(WAIT_US));
        self.turns = now..Time(now.0 + if starved { wait_us } else { 0 });
    }
}

impl Node for Starved {
    fn broadcast(&mut self, _: Time, event: Bytes, key: Option<&[u8]>) -> Result<Ticket, Refused> {
        self.node.broadcast(self.turns.start, event, key)
    }

    fn handle_datagram(&mut self, now: Time, from: PeerId, bytes: &[u8]) {
        if self.socket.len() < SOCKET_DATAGRAMS {
            self.socket.push_back((now, from, bytes.to_vec()));
        }
        self.turn(now);
    }

    fn handle_timeout(&mut self, now: Time) {
        self.turn(now);
    }

    fn handle_synced(&mut self, now: Time, through: LogIndex) {
        self.synced[1] = Some(through);
        self.turn(now);
    }

    fn handle_read(&mut self, _: Time, ticket: Ticket, records: Vec<Record>) {
        self.node.handle_read(self.turns.start, ticket, records);
    }

    fn leave(&mut self, _: Time) {
        unreachable!("there is no churn");
    }

    fn jump_clock(&mut self, _: Time, _: ClockJump) {
        unreachable!("there are no other faults");
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front().or_else(|| self.node.poll_output())
    }

    fn poll_timeout(&self) -> Time {
        let has_work = !self.socket.is_empty() || self.synced != [None; 2];
        if has_work { self.turns.end } else { self.node.poll_timeout().max(self.turns.end) }
    }

    fn status(&self, now: Time) -> Status {
        self.node.status(now)
    }
}

/// Forty peers that need about 7% of a core each. The famine is from second 5 to second 35.
fn simulate(share: f64) -> History {
    let text = "peers = 40\nseconds = 50\nload.rate = 1000\nchurn.per_minute = 0";
    let famine = Famine { share, starved: (0..40).collect() };
    run(&Scenario::parse(text).unwrap(), &famine, 2)
}

fn run(scenario: &Scenario, famine: &Famine, threads: usize) -> History {
    let schedule = Schedule::new(scenario);
    let mut recorder = recorder(&schedule);
    let options = Options { threads, ..Options::default() };
    let mut simulation = Simulation::new(&schedule, &options, famine);
    while !simulation.finished() {
        simulation.advance().into_iter().for_each(|it| recorder.record(it));
    }
    recorder.finish()
}

fn between(history: &History, from_s: f64, to_s: f64) -> Figures {
    judge(history, &Scope { from_s: Some(from_s), to_s: Some(to_s), ..Scope::default() }).figures
}

/// Checks the last 20 s of the famine, and that all is as usual 5 s after it.
fn slows_down_and_recovers(history: &History, least_accepted: f64, longest_median_ms: u32) {
    let (during, after) = (between(history, 15.0, 35.0), between(history, 40.0, 50.0));
    println!("{during:?}\n{after:?}");
    assert_eq!((during.violations, during.worlds, during.never_delivered), (0, 1, 0));
    assert!(during.latency_ms.p50 > 2 * after.latency_ms.p50, "the famine is felt");
    assert!(during.unrefused_share >= least_accepted && during.latency_ms.p50 <= longest_median_ms);
    assert!(after.unrefused_share >= 0.999 && after.latency_ms.p99 <= 1300 && after.misses == 0);
}

#[test]
fn with_a_third_of_the_time_that_it_needs_a_world_is_slower_but_takes_nearly_all() {
    slows_down_and_recovers(&simulate(0.025), 0.9, 3000);
}

static WITH_A_SIXTH: LazyLock<History> = LazyLock::new(|| simulate(0.012));

#[test]
fn with_a_sixth_it_refuses_some_and_stays_within_the_time_that_callers_wait() {
    slows_down_and_recovers(&WITH_A_SIXTH, 0.3, 7000);
}

#[test]
#[should_panic(expected = "calls hang")]
fn known_issue_calls_hang_while_every_peer_is_short_of_processor_time() {
    assert_eq!(between(&WITH_A_SIXTH, 15.0, 35.0).hung_calls, 0, "calls hang");
}

/// The calls that hang at the other peers of 130, while the chosen ones have this share of a core each.
fn hung_calls_beside(on: &str, share: f64, seed: u64) -> u64 {
    // The fault does no harm. It only names the group.
    let text = format!(
        "seed = {seed}\npeers = 130\nseconds = 30\nload.rate = 1000\nchurn.per_minute = 0\n\
        [[fault]]\nname = 'starved'\nat_s = 0\n{on}\ndo.jump_wall_clock_s = 1"
    );
    let options = Options { threads: 4, ..Options::default() };
    let scenario = rehearse(Scenario::parse(&text).unwrap(), &options).unwrap();
    let Target::Peers(starved) = scenario.faults[0].on.clone() else { unreachable!() };
    let history = run(&scenario, &Famine { share, starved }, options.threads);
    let scope = Scope { group: Some("not starved".into()), ..Scope::default() };
    let figures = judge(&history, &scope).figures;
    assert!(figures.owed_pairs > 0 && figures.misses == 0 && figures.violations == 0);
    figures.hung_calls
}

#[test]
fn a_starved_fifth_does_not_hold_up_the_rest() {
    let fifth = format!("on.peers = {:?}", Vec::from_iter((0..130).step_by(5)));
    assert_eq!(hung_calls_beside(&fifth, 0.1, 1), 0);
}

#[test]
#[should_panic(expected = "it falls behind")]
fn known_issue_a_peer_that_alone_is_starved_falls_behind() {
    let text = "peers = 70\nseconds = 14\ncalm_s = 4\nchurn.per_minute = 0";
    let famine = Famine { share: 0.01, starved: vec![7] };
    let figures = between(&run(&Scenario::parse(text).unwrap(), &famine, 2), 0.0, 14.0);
    assert_eq!(figures.worlds, 1);
    assert_eq!(figures.misses, 0, "it falls behind");
}

/// The fault changes nothing, and only names the peer. Its famine begins 2 s into the load.
static ONE_CANNOT_KEEP_UP: LazyLock<History> = LazyLock::new(|| {
    let text = "peers = 70\nseconds = 14\ncalm_s = 4\nchurn.per_minute = 0
        fault = [{ name = 'starved', at_s = 0, on.peers = [7], do.timer_speed = 1.0 }]";
    run(&Scenario::parse(text).unwrap(), &Famine { share: 0.01, starved: vec![7] }, 2)
});

#[test]
fn a_peer_that_cannot_keep_up_holds_no_other_back() {
    let [starved, rest] = ["starved", "not starved"].map(|group| {
        judge(&ONE_CANNOT_KEEP_UP, &Scope { group: Some(group.into()), ..Scope::default() }).figures
    });
    assert!(rest.owed_pairs > 0);
    assert_eq!((rest.misses, rest.hung_calls, starved.violations), (0, 0, 0));
}

/// How far into the load each try was made that had no answer for 40 rounds. Unlike `hung_calls`, this
/// allows no time for the fault.
fn unanswered_ms(history: &History) -> Vec<u32> {
    let tries = history.calls.values().flat_map(|it| &it.unanswered);
    tries.map(|&(made, _)| made - millis(history.plan.load.start)).collect()
}

/// By then the starved peer has had three late turns, of up to 1.5 s each.
const NOTICED_MS: u32 = 5500;

#[test]
fn a_peer_that_cannot_keep_up_says_so_after_a_few_turns_and_refuses_calls_at_once() {
    let history = &*ONE_CANNOT_KEEP_UP;
    let unanswered = unanswered_ms(history);
    assert!(unanswered.iter().all(|&it| it < NOTICED_MS), "{unanswered:?}");
    let noticed = millis(history.plan.load.start) + NOTICED_MS;
    let later = history.calls.values().filter(|it| it.peer == 7 && it.made >= noticed);
    assert!(later.clone().count() > 20);
    let round = history.scenario.world.round_ms();
    later.for_each(|it| assert!(it.found_not_live && it.refused_after <= round, "{it:?}"));
}

#[test]
#[should_panic(expected = "calls hang")]
fn known_issue_calls_hang_that_a_peer_takes_just_as_it_begins_to_starve() {
    let unanswered = unanswered_ms(&ONE_CANNOT_KEEP_UP);
    let is_known = |it| (1000..NOTICED_MS).contains(it);
    assert!(unanswered.iter().all(is_known), "it fails in a new way: {unanswered:?}");
    assert!(unanswered.is_empty(), "calls hang");
}

#[test]
fn hubs_with_a_tenth_of_a_core_do_not_hold_up_the_rest() {
    assert_eq!(hung_calls_beside("on.roles = ['hubs']", 0.1, 1), 0);
}

#[test]
#[ignore = "run by `scripts/check long_searches`"]
fn long_search_hubs_with_a_tenth_of_a_core_do_not_hold_up_the_rest() {
    each_seed(2..=8, |seed| assert_eq!(hung_calls_beside("on.roles = ['hubs']", 0.1, seed), 0));
}

#[test]
fn no_call_hangs_while_hubs_with_a_fortieth_of_a_core_resign() {
    assert_eq!(hung_calls_beside("on.roles = ['hubs']", 0.025, 1), 0);
}

#[test]
#[ignore = "run by `scripts/check long_searches`"]
fn long_search_no_call_hangs_while_hubs_with_a_fortieth_of_a_core_resign() {
    each_seed(2..20, |seed| assert_eq!(hung_calls_beside("on.roles = ['hubs']", 0.025, seed), 0));
}

/// The misses of two peers that hold this role and have a twentieth of a core each. All hops are a little late, as
/// they are among half-busy machines.
fn misses_of_two_starved(role: &str) -> u64 {
    let text = format!(
        "peers = 90\nseconds = 12\ncalm_s = 4\nchurn.per_minute = 0\nnetwork.jitter_ms = 10\n\
        [[fault]]\nname = 'starved'\nat_s = 0\non.roles = ['{role}']\ndo.jump_wall_clock_s = 1"
    );
    let options = Options { threads: 2, ..Options::default() };
    let scenario = rehearse(Scenario::parse(&text).unwrap(), &options).unwrap();
    let Target::Peers(holders) = &scenario.faults[0].on else { unreachable!() };
    let history =
        run(&scenario, &Famine { share: 0.05, starved: holders[..2].into() }, options.threads);
    let figures = between(&history, 0.0, 12.0);
    assert!(figures.owed_pairs > 0 && figures.violations == 0);
    figures.misses
}

#[test]
fn a_starved_hub_resigns_and_keeps_up_although_every_hop_is_a_little_late() {
    assert_eq!(misses_of_two_starved("hubs"), 0);
}

#[test]
fn a_starved_feeder_resigns_and_keeps_up_by_a_parent() {
    assert_eq!(misses_of_two_starved("feeders"), 0);
}

/// Every peer's hops are so late that none says that it has time to spare.
#[test]
fn starved_feeders_give_up_their_children_and_keep_up_in_a_world_that_is_slow_itself() {
    let text = |on: &str| {
        let text = format!(
            "peers = 80\nseconds = 10\ncalm_s = 4\nchurn.per_minute = 0\nnetwork.jitter_ms = 20\n\
            [[fault]]\nname = 'starved'\nat_s = 0\n{on}\ndo.jump_wall_clock_s = 1"
        );
        Scenario::parse(&text).unwrap()
    };
    let options = Options { threads: 2, ..Options::default() };
    let rehearsed = rehearse(text("on.roles = ['feeders']"), &options).unwrap();
    let Target::Peers(feeders) = &rehearsed.faults[0].on else { unreachable!() };
    let starved = feeders[feeders.len() - 6..].to_vec();
    let scenario = text(&format!("on.peers = {starved:?}"));
    let history = run(&scenario, &Famine { share: 0.08, starved }, options.threads);
    let scope = Scope { group: Some("starved".into()), from_s: Some(6.0), ..Scope::default() };
    let figures = judge(&history, &scope).figures;
    assert!(figures.owed_pairs > 0 && figures.violations == 0);
    assert_eq!(between(&history, 0.0, 10.0).misses, 0);
    assert!(figures.upload.mean_ratio < 0.3, "{:?}", figures.upload);
}

#[test]
fn a_starved_publisher_stamps_its_calls_little_further_ahead_than_the_others() {
    assert_stamps_little_further_ahead(20.0);
}

#[test]
fn it_does_so_even_in_a_run_of_which_a_fifth_passes_before_it_finds_itself_alone() {
    assert_stamps_little_further_ahead(8.0);
}

/// The simulator's own processor serves here, since it holds a step's outputs back until its work is done.
fn assert_stamps_little_further_ahead(seconds: f64) {
    let text = "peers = 80\ncalm_s = 3\nchurn.per_minute = 0\n\
        machines.shared.wait_ms = 2.5\n\
        fault = [{ name = 'starved', at_s = 0, on.busiest = 1, do.busy_cores = 3 }]";
    let famine = Famine { share: 1.0, starved: Vec::new() };
    let history = run(&Scenario { seconds, ..Scenario::parse(text).unwrap() }, &famine, 2);
    let figures = between(&history, 2.0, seconds);
    assert_eq!((figures.violations, figures.misses, figures.hung_calls), (0, 0, 0));
    // It makes a fifth of the calls. They wait about 270 ms while it signs them amid its tick, as at first, and others' wait 150.
    let until_end = StageTable::of(&history.runner.timings).times_ms[&Stage::CallToRoundEnd]["all"];
    assert!(until_end.p90 <= 210, "{until_end:?}");
}

/// A measurement: `cargo test -p murmuration-lab --test starvation print_ -- --ignored --nocapture`.
#[test]
#[ignore = "it prints figures, and takes minutes"]
fn print_the_latency_between_healthy_peers_while_a_fifth_are_starved() {
    for (share, seed) in [0.05, 0.1].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        let text = format!(
            "seed = {seed}\npeers = 160\nseconds = 16\ncalm_s = 4\nchurn.per_minute = 0\n\
            [[fault]]\nname = 'starved'\nat_s = 0\non.peers = {:?}\ndo.jump_wall_clock_s = 1",
            Vec::from_iter((0..160).step_by(5))
        );
        let famine = Famine { share, starved: (0..160).step_by(5).collect() };
        let history = run(&Scenario::parse(&text).unwrap(), &famine, 4);
        let [all, settled] = [2.0, 6.0].map(|from_s| between(&history, from_s, 16.0));
        assert_eq!(all.violations, 0);
        let [all, settled] = [all, settled].map(|it| it.latency_ms.unstruck_p99);
        println!("{share} of a core, seed {seed}: p99 {all} ms, and {settled} after the first 4 s");
    }
}
