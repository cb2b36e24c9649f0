//! A world whose hubs work in two shifts. Its council is small, so that 390 members are enough for that.

use murmuration_lab::run::simulate;
use murmuration_lab::scenario::{Scenario, Scope};
use murmuration_lab::sim::Options;

const WORLD: &str = "
peers = 390
settle_s = 1
calm_s = 4
churn.per_minute = 0
load.rate = 100
world.council = { seats = 72, liars_percent = 5 }
network.links = [{ name = 'fibre', share = 1, up_mbit_s = 50, queue_ms = 100 }]
";

/// What must hold if the second shift fails after a second of load.
const FAILURE: &str = "
[[pass]]
at_most = { misses = 0, lost_gaps = 0, worlds = 1, hung_calls = 0, world_stopped_ms = 2500 }
at_least = { world_stopped_ms = 600 }
[[pass]]
scope = { after = 'failure', wait_s = 4 }
at_least = { accepted_share = 0.99, unrefused_share = 0.99 }
[[fault]]
name = 'failure'
at_s = 1
on.roles = ['second_shift']
";

fn passes(text: &str) {
    let scenario = Scenario::parse(&format!("{WORLD}{text}")).unwrap();
    let run = simulate(&scenario, &Options { threads: 2, ..Options::default() }).unwrap();
    let report = run.report(&Scope::default());
    assert!(report.passed, "{:?}", report.failures);
}

#[test]
fn no_call_hangs_when_one_shift_loses_power() {
    passes(&format!("seconds = 6{FAILURE}do.stop = {{ how = 'power_loss' }}"));
}

#[test]
fn no_call_hangs_when_one_shift_lies() {
    let lies = "['lie_as_hub', 'swallow_votes', 'relay_nothing']";
    passes(&format!("seconds = 6\ncheaters.behaviours = {lies}{FAILURE}do = 'cheat'"));
}
