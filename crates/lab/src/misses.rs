//! Holds the predicted chance of a miss against simulations that are bad enough to show misses.
//!
//! The core runs as shipped. Loss is raised, and the deadline is shortened round by round.
//! `docs/math.md` has the result.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use murmuration_core::CouncilSettings;
use murmuration_core::params::{DEADLINE_ROUNDS, wave_rounds};
use murmuration_forecast::{Conditions, STRAGGLERS};
use rayon::prelude::*;
use serde::Serialize;

use crate::history::{History, Millis};
use crate::scenario::Scenario;
use crate::schedule::Schedule;
use crate::sim::{self, Options, Shipped, Simulation};

const ROUND_MS: Millis = 100;
const RATE: f64 = 50.0;
/// What the network below comes to, with access delays and jitter.
const ROUND_TRIP: Duration = Duration::from_millis(120);
/// Peers take this long to notice the dead links and the loss, which the bound takes as standing.
const SETTLE_MS: Millis = 10_000;

/// What `murmuration-lab misses` takes.
#[derive(Debug, clap::Args)]
pub struct MissesArgs {
    /// How many peers.
    #[arg(long, default_value_t = 200)]
    peers: usize,
    /// How many of them sit on the council. The default is about the reference world's share.
    #[arg(long, default_value_t = 40)]
    seats: u16,
    /// How long each run lasts.
    #[arg(long, default_value_t = 120)]
    seconds: u32,
    /// The share of packets lost. One run for each.
    #[arg(long, value_delimiter = ',', default_value = "0.05,0.1,0.2,0.3")]
    loss: Vec<f64>,
    /// The share of all links that are dead.
    #[arg(long, default_value_t = 0.1)]
    dead: f64,
    /// Decides every random choice.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Write the results here, for `scripts/plot-misses`.
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
}

/// One simulation's results. A round's events reach each peer together, so they count as one.
#[derive(Serialize)]
struct Trial {
    loss: f64,
    dead: f64,
    /// The longest from a round's first delivery until all but the stragglers had it.
    longest_wave_ms: Millis,
    allowed_wave_ms: f64,
    /// One peer misses a round, by a deadline that counts from the end of its wave.
    one_peer: Curve,
    /// The same misses, against the bound's main term alone: one straggler, round and parcel.
    main_term: Curve,
    /// Any peer does, by one that counts from its first delivery. No acceptance comes earlier.
    any_peer: Curve,
}

/// The misses for each deadline, in rounds from 0.
#[derive(Serialize)]
struct Curve {
    chances: usize,
    missed: Vec<usize>,
    predicted: Vec<f64>,
}

impl MissesArgs {
    /// Runs the trials and prints them. Fails if more was missed than predicted.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let trials = self.loss.par_iter().map(|&loss| self.trial(loss));
        let trials = trials.collect::<anyhow::Result<Vec<_>>>()?;
        trials.iter().for_each(Trial::print);
        if let Some(path) = &self.report {
            std::fs::write(path, serde_json::to_string(&trials)? + "\n")?;
        }
        Ok(if trials.iter().all(Trial::is_safe) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn trial(&self, loss: f64) -> anyhow::Result<Trial> {
        let history = self.simulate(loss)?;
        let times: Vec<_> = (0..self.peers).map(|peer| delivery_times(&history, peer)).collect();
        let load = &history.plan.load;
        let span = (load.start / 1000) as Millis + SETTLE_MS..(load.end / 1000) as Millis;
        let of_event = |event: usize| Vec::from_iter(times.iter().map(|times| times[event]));
        let mut rounds: Vec<Vec<Millis>> = (0..history.events.len()).map(of_event).collect();
        rounds.dedup();
        rounds.iter_mut().for_each(|times| times.sort_unstable());
        rounds.retain(|times| span.contains(&times[0]));
        anyhow::ensure!(!rounds.is_empty(), "at a loss of {loss} there was nothing to measure");

        let most = ((1.0 - STRAGGLERS) * self.peers as f64).ceil() as usize - 1;
        let after_wave =
            rounds.iter().flat_map(|all| all.iter().map(|at| at.saturating_sub(all[most])));
        let slowest = rounds.iter().map(|all| all[self.peers - 1] - all[0]);
        let conditions = self.conditions(loss);
        let after_wave: Vec<Millis> = after_wave.collect();
        let main_term = |rounds| STRAGGLERS * conditions.repair_failure(rounds, 1.0);
        Ok(Trial {
            main_term: Curve::new(after_wave.clone(), main_term),
            loss,
            dead: self.dead,
            longest_wave_ms: rounds.iter().map(|all| all[most] - all[0]).max().unwrap_or(0),
            allowed_wave_ms: wave_rounds(conditions.trip_rounds()) * f64::from(ROUND_MS),
            one_peer: Curve::new(after_wave, |rounds| conditions.straggle_chance(rounds)),
            any_peer: Curve::new(slowest.collect(), |rounds| conditions.miss_chance(rounds)),
        })
    }

    fn conditions(&self, loss: f64) -> Conditions {
        Conditions {
            peers: self.peers,
            council: CouncilSettings { seats: self.seats, ..CouncilSettings::bearing(0) },
            loss,
            dead: self.dead,
            round: Duration::from_millis(ROUND_MS.into()),
            round_trip: ROUND_TRIP,
            near_round_trip: ROUND_TRIP,
            rate: RATE,
            payload_bytes: 100.0,
        }
    }

    fn simulate(&self, loss: f64) -> anyhow::Result<History> {
        let Self { peers, seats, seconds, dead, seed, .. } = self;
        let scenario = Scenario::parse(&format!(
            "name = 'misses'\npeers = {peers}\nseconds = {seconds}\nseed = {seed}
             load.rate = {RATE}\nchurn.per_minute = 0
             world.council = {{ seats = {seats}, liars_percent = 0 }}
             [network]
             regions = [{{ name = 'all', share = 1 }}]\nround_trips_ms = [[100]]
             access_ms = [4, 4]\njitter_ms = 1\nloss = {loss}
             links = [{{ name = 'fibre', share = 1, up_mbit_s = 50, queue_ms = 100 }}]
             [[fault]]\nname = 'dead'\nat_s = 0\ndo.dead_links = {dead}"
        ))?;
        scenario.validate()?;
        let (schedule, options) =
            (Schedule::new(&scenario), Options { threads: 1, ..Options::default() });
        let mut recorder = sim::recorder(&schedule);
        let mut simulation = Simulation::new(&schedule, &options, &Shipped);
        while !simulation.finished() {
            for seen in simulation.advance() {
                recorder.record(seen);
            }
        }
        Ok(recorder.finish())
    }
}

/// When a peer delivered each event. Never is the end of time.
fn delivery_times(history: &History, peer: usize) -> Vec<Millis> {
    let mut times = vec![Millis::MAX; history.events.len()];
    for (at, events) in history.streams[peer].deliveries() {
        times[events.start as usize..events.end as usize].fill(at);
    }
    times
}

impl Curve {
    fn new(delays: Vec<Millis>, predict: impl Fn(f64) -> f64) -> Self {
        let missed = |rounds| delays.iter().filter(|&&ms| ms > rounds * ROUND_MS).count();
        Self {
            chances: delays.len(),
            missed: (0..=DEADLINE_ROUNDS).map(missed).collect(),
            predicted: (0..=DEADLINE_ROUNDS).map(|rounds| predict(rounds.into())).collect(),
        }
    }

    fn observed(&self, rounds: usize) -> f64 {
        self.missed[rounds] as f64 / self.chances as f64
    }

    fn is_safe(&self) -> bool {
        (0..self.missed.len()).all(|rounds| self.observed(rounds) <= self.predicted[rounds])
    }
}

impl Trial {
    fn is_safe(&self) -> bool {
        self.one_peer.is_safe() && self.main_term.is_safe() && self.any_peer.is_safe()
    }

    fn print(&self) {
        let Self { loss, dead, longest_wave_ms, allowed_wave_ms, one_peer, main_term, any_peer } =
            self;
        let verdict = if self.is_safe() { "safe" } else { "NOT SAFE" };
        println!(
            "Loss {loss}, dead {dead}, {} rounds: the prediction is {verdict}.",
            any_peer.chances
        );
        println!("The longest wave took {longest_wave_ms} ms, of {allowed_wave_ms:.0} allowed.");
        println!(
            "deadline  one peer: bound  observed  main term  observed  any peer: bound  observed"
        );
        for rounds in (0..any_peer.missed.len()).filter(|&rounds| any_peer.missed[rounds] > 0) {
            let [one, term, any] =
                [(one_peer, 17), (main_term, 11), (any_peer, 17)].map(|(curve, width)| {
                    format!("{:width$.1e}{:10.1e}", curve.predicted[rounds], curve.observed(rounds))
                });
            println!("{rounds:8}{one}{term}{any}");
        }
    }
}
