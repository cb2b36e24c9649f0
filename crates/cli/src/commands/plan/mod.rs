//! `murmuration plan`.

mod council;

use std::fmt;
use std::time::Duration;

use murmuration::CouncilSettings;
use murmuration_core::params::{self, DEADLINE_ROUNDS, MISS_TARGET};
use murmuration_forecast::{Conditions, SURVIVAL, check_council};
use serde::Serialize;

use self::council::Cost;
use super::{Output, world};

/// The search for a deadline that would do stops here.
const MOST_ROUNDS: u32 = 400;
/// Votes and relays come in bursts, so the mean must leave this much of an uplink free.
const HEADROOM: f64 = 1.0 / 3.0;

#[derive(clap::Args, Serialize)]
pub struct Args {
    /// How many peers
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    peers: u32,
    /// The share of packets that are lost
    #[arg(long, value_name = "P", default_value_t = 0.01, value_parser = share)]
    loss: f64,
    /// The share of each peer's links that are dead
    #[arg(long, value_name = "P", default_value_t = 0.01, value_parser = share)]
    dead: f64,
    /// Events a second, from all peers together
    #[arg(long, value_name = "R", default_value_t = 2000.0, value_parser = positive)]
    rate: f64,
    /// The size of an event
    #[arg(long, value_name = "BYTES", default_value_t = 100)]
    payload_bytes: u16,
    /// The longest round trip between two peers
    #[arg(long, value_name = "MS", default_value_t = 300)]
    round_trip_ms: u16,
    /// The round trip within a region, if that is shorter
    #[arg(long, value_name = "MS", default_value_t = 50)]
    near_round_trip_ms: u16,
    /// The length of a round
    #[arg(long, value_name = "MS", default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    round_ms: u16,
    /// A typical peer's uplink
    #[arg(long, value_name = "MBIT_S", default_value_t = 15.0, value_parser = positive)]
    uplink_mbit_s: f64,
    /// The chance to judge by: that any peer misses one event. Peers always aim for the default
    #[arg(long, value_name = "P", default_value = "1e-9", value_parser = share)]
    miss_target: f64,
    #[command(flatten)]
    #[serde(skip)]
    council: world::Council,
}

fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..1.0).contains(share));
    share.ok_or("give a share from 0 to below 1, such as 0.05 for 5%")
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (1e-6..=1e9).contains(number));
    number.ok_or("give a number above 0, up to a billion")
}

#[derive(Serialize)]
struct Plan {
    given: Args,
    /// Whether `problems` is empty.
    feasible: bool,
    problems: Vec<String>,
    council: Cost,
    /// The same for other shares of liars, with their default settings.
    other_councils: Vec<Cost>,
    balls: usize,
    far_pushes: u32,
    neighbours: usize,
    sources: usize,
    listeners: usize,
    hedge_width: usize,
    stable_age_rounds: f64,
    p99_ms: u128,
    upload_mbit_s: f64,
    /// At the promised deadline.
    miss_chance: f64,
    /// The same from the call, for a call that is accepted within `p99_ms`.
    miss_chance_from_call: f64,
    /// The least deadline that meets the target, counted in those two ways.
    rounds_from_acceptance: Option<u32>,
    rounds_from_call: Option<u32>,
    textbook: Textbook,
}

/// EpTO with its lemmas' parameters, if its events aged one hop a round.
#[derive(Serialize)]
struct Textbook {
    fanout: usize,
    ttl: u32,
    latency_ms: u128,
    /// The payloads alone.
    upload_mbit_s: f64,
}

impl Args {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let plan = Plan::new(self);
        Ok(output.print(&plan, &plan)?)
    }

    fn conditions(&self) -> Conditions {
        let span = |ms: u16| Duration::from_millis(ms.into());
        Conditions {
            peers: self.peers as usize,
            council: self.council.settings(),
            loss: self.loss,
            dead: self.dead,
            round: span(self.round_ms),
            round_trip: span(self.round_trip_ms),
            near_round_trip: span(self.near_round_trip_ms.min(self.round_trip_ms)),
            rate: self.rate,
            payload_bytes: self.payload_bytes.into(),
        }
    }
}

fn mbit_s(bytes_per_s: f64) -> f64 {
    bytes_per_s * 8e-6
}

impl Plan {
    fn new(given: Args) -> Self {
        let world = given.conditions();
        let (fanout, ttl) = (world.textbook_fanout(), world.textbook_ttl());
        let needed = (0..=MOST_ROUNDS).find(|&r| world.miss_chance(r.into()) <= given.miss_target);
        let to_accept = world.latency().div_duration_f64(world.round).ceil() as u32;
        let streams = given.uplink_mbit_s / mbit_s(world.stream_bytes_per_s());
        let others = [0, 5, 10, 15, 20, 25].map(CouncilSettings::bearing).into_iter();
        let others = others.filter(|&council| council != world.council);
        let mut plan = Self {
            given,
            feasible: true,
            problems: Vec::new(),
            council: Cost::of(world),
            other_councils: others
                .map(|council| Cost::of(Conditions { council, ..world }))
                .collect(),
            balls: params::balls(world.peers),
            far_pushes: params::far_pushes(world.peers),
            neighbours: world.neighbours(),
            sources: (params::SOURCES + 1).min(world.neighbours()),
            listeners: params::listeners(streams).min(world.neighbours()),
            hedge_width: world.hedge_width(),
            stable_age_rounds: world.stable_age().div_duration_f64(world.round),
            p99_ms: world.latency().as_millis(),
            upload_mbit_s: mbit_s(world.upload_bytes_per_s()),
            miss_chance: world.miss_chance(DEADLINE_ROUNDS.into()),
            miss_chance_from_call: world
                .miss_chance(f64::from(DEADLINE_ROUNDS) - f64::from(to_accept)),
            rounds_from_acceptance: needed,
            rounds_from_call: needed.map(|rounds| rounds + to_accept),
            textbook: Textbook {
                fanout,
                ttl,
                latency_ms: (world.round * ttl).as_millis(),
                upload_mbit_s: mbit_s(world.payload_bytes_per_s()) * fanout as f64 * f64::from(ttl),
            },
        };
        plan.problems = [plan.unfit_council(), plan.lateness(), plan.overload()]
            .into_iter()
            .flatten()
            .collect();
        plan.feasible = plan.problems.is_empty();
        plan
    }

    fn unfit_council(&self) -> Option<String> {
        let world = self.given.conditions();
        let refused = check_council(world.council).map_err(|why| format!("These settings: {why}."));
        let is_stuck = world.draw().survival(world.dead) < SURVIVAL;
        let stuck = || format!("A quorum, with {} of the members dead.", world.dead);
        refused.err().or(is_stuck.then(stuck))
    }

    fn lateness(&self) -> Option<String> {
        let miss_target = self.given.miss_target;
        let why = match self.rounds_from_acceptance {
            Some(rounds) if rounds <= DEADLINE_ROUNDS => return None,
            Some(rounds) => format!("it takes {rounds}. Choose longer rounds"),
            None => "no deadline will do, with so many links dead or packets lost".into(),
        };
        Some(format!("A miss chance of {miss_target:.0e} within {DEADLINE_ROUNDS} rounds: {why}."))
    }

    fn overload(&self) -> Option<String> {
        let (rate, least) = (self.given.rate, self.upload_mbit_s / (1.0 - HEADROOM));
        (self.given.uplink_mbit_s < least).then(|| {
            format!(
                "{rate} events a second: that takes uplinks of {least:.1} Mbit/s. Peers would \
                 refuse some, and the other figures do not hold. Publish less."
            )
        })
    }

    fn rows(&self) -> [(&str, String, String); 9] {
        let Self { balls, far_pushes, neighbours, sources, listeners, textbook, .. } = self;
        let (none, fanout) = (|| "none".to_owned(), textbook.fanout);
        let quorum = self.council.quorum;
        let upload = |mbit_s: f64| format!("{mbit_s:.1} Mbit/s");
        [
            ("Fanout", format!("up to {neighbours}, once"), format!("K = {fanout}, each round")),
            ("Push", format!("{balls} copies, {far_pushes} far pushes"), "until TTL".into()),
            ("Announce", format!("{sources} sources, {listeners} listeners"), none()),
            ("Pull when overdue", format!("{} more a round", self.hedge_width), none()),
            ("Council", format!("{quorum} of {} seats", self.council.seats), none()),
            (
                "Rounds to age",
                format!("{:.1}", self.stable_age_rounds),
                format!("TTL = {}", textbook.ttl),
            ),
            (
                "Latency",
                format!("{} ms at p99", self.p99_ms),
                format!("{} ms", textbook.latency_ms),
            ),
            (
                "Mean upload",
                upload(self.upload_mbit_s),
                format!("up to {}", upload(textbook.upload_mbit_s)),
            ),
            (
                "Miss chance",
                format!("{:.0e} in {DEADLINE_ROUNDS} rounds", self.miss_chance),
                String::new(),
            ),
        ]
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Args { peers, rate, loss, dead, round_trip_ms, round_ms, miss_target, .. } = self.given;
        writeln!(
            f,
            "{peers} peers, {rate} events/s, loss {loss}, dead {dead}, round trips up to \
             {round_trip_ms} ms, rounds of {round_ms} ms\n\n{:19}{:32}Textbook EpTO",
            "", "Murmuration"
        )?;
        for (name, ours, theirs) in self.rows() {
            writeln!(f, "{}", format!("{name:19}{ours:32}{theirs}").trim_end())?;
        }
        if let Some((accepted, called)) = self.rounds_from_acceptance.zip(self.rounds_from_call) {
            writeln!(
                f,
                "\nThe chance that any peer lacks an event falls to {miss_target:.0e} at {accepted} \
                 rounds from acceptance,\nor at {called} from the call if it is accepted in the usual time."
            )?;
        }
        if miss_target < MISS_TARGET {
            writeln!(f, "Peers size their pulls for {MISS_TARGET:.0e}, whatever is asked here.")?;
        }
        council::write_table(f, &self.council, &self.other_councils)?;
        for problem in &self.problems {
            writeln!(f, "\nCANNOT BE MET. {problem}")?;
        }
        let verdict = if self.feasible { "The targets can be met. " } else { "" };
        write!(f, "\n{verdict}These are estimates: docs/math.md says what they assume.")
    }
}
