//! Every degraded state ends by itself once its trigger has gone, in a world with hubs that has no time to spare.
//!
//! Each byte costs these peers many times what it costs real ones, so that 80 of them have the work of a far larger world.

mod seeds;

use murmuration_core::Phase;
use murmuration_lab::run::simulate;
use murmuration_lab::scenario::{Scenario, Scope};
use murmuration_lab::schedule::{SECOND, Schedule};
use murmuration_lab::sim::{Options, Shipped, Simulation};

use self::seeds::each_seed;

/// All start at once on one machine, which gives each under 4% of a core.
const START: &str = "
peers = 80
settle_s = 0
seconds = 36
churn.per_minute = 0
load.rate = 0
[machines.shared]
peers = 80
cores = 3
other_cores = 0
wait_ms = 2.5
delay_ms = 6
kib_us = 5000
handshake_us = 2000
[[fault]]
name = 'start'
at_s = 0.3
for_s = 0.1
do.stop = { how = 'power_loss' }
";

#[test]
fn a_starved_world_that_starts_all_at_once_becomes_live() {
    each_seed(1..=3, |seed| {
        let schedule = Schedule::new(&Scenario { seed, ..Scenario::parse(START).unwrap() });
        let options = Options { threads: 1, warm_up_s: 0.0, ..Options::default() };
        let mut simulation = Simulation::new(&schedule, &options, &Shipped);
        let is_live_after = |second| {
            while simulation.now() < second * SECOND {
                simulation.advance();
            }
            simulation.statuses().all(|(_, it)| it.phase == Phase::Live)
        };
        assert!((1..=36).any(is_live_after), "the world has not started");
    });
}

/// The machines are nearly three quarters busy under this load.
const LOADED: &str = "
peers = 80
settle_s = 1
seconds = 30
calm_s = 4
churn.per_minute = 0
load = { rate = 200, clumped = 0 }
[machines.shared]
peers = 20
cores = 4
other_cores = 0
kib_us = 600
[[pass]]
at_most = { worlds = 1, lost_gaps = 0, hung_calls = 100000, world_stopped_ms = 20000 }
[[pass]]
scope = { from_s = 24 }
at_most = { hung_calls = 0, misses = 0 }
at_least = { unrefused_share = 0.99 }
[[pass]]
scope = { from_s = 24 }
baseline = { to_s = 3 }
at_most_times = { 'latency_ms.p50' = 1.5 }
";

/// One or two faults, which have gone after 10 s of load.
fn triggers(seed: u64) -> String {
    let mut rng = fastrand::Rng::with_seed(seed);
    let fault = |_| {
        let share = format!("on.random = {}", rng.choice([0.1, 0.3, 0.5, 1.0]).unwrap());
        let whom = rng.choice([&share, &share, "on.roles = ['hubs']", "on.region = 'europe'"]);
        let what = rng.choice([
            "do = 'pause'",
            "do = 'isolate'",
            "do.partition = 'both'",
            "do.partition = 'outbound'",
            "do.stop = { how = 'crash' }",
            "do.stop = { how = 'power_loss' }",
            "do.busy_cores = 4",
            "do.slow_disk_ms = 800",
            "do.link = { delay_ms = 400 }",
            "do.link = { loss = 0.3 }",
            "do.link = { up_mbit_s = 0.3 }",
        ]);
        let (at_s, for_s) = (4.0 + rng.f64(), 0.5 + 4.5 * rng.f64());
        format!(
            "[[fault]]\nname = 'trigger'\nat_s = {at_s}\nfor_s = {for_s}\n{}\n{}\n",
            whom.unwrap(),
            what.unwrap()
        )
    };
    (0..=seed % 2).map(fault).collect()
}

fn is_as_before_in_the_end(seed: u64) {
    let triggers = triggers(seed);
    let scenario = Scenario { seed, ..Scenario::parse(&format!("{LOADED}{triggers}")).unwrap() };
    let run = simulate(&scenario, &Options { threads: 1, ..Options::default() }).unwrap();
    let report = run.report(&Scope::default());
    assert!(report.passed, "{:?} after\n{triggers}", report.failures);
}

#[test]
fn a_loaded_world_is_as_before_soon_after_any_trigger_has_gone() {
    each_seed(1..=2, is_as_before_in_the_end);
}

#[test]
#[ignore = "run by `scripts/check long_searches`"]
fn long_search_a_loaded_world_is_as_before_soon_after_any_trigger_has_gone() {
    each_seed(3..=40, is_as_before_in_the_end);
}
