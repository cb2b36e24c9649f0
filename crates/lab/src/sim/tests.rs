use murmuration_core::Identity;

use super::*;
use crate::check::judge;
use crate::history::{History, What};
use crate::run::Run;
use crate::scenario::{Scenario, Scope};

/// Enough peers for several shards, with churn and most kinds of fault.
const ROUGH: &str = r#"
peers = 48
seconds = 6
settle_s = 0
calm_s = 4
load = { rate = 20, retried = 0.1 }
network = { duplicates = 0.02, reordering = 0.02 }
churn = { per_minute = 1.0, away_s = [0.5, 2], empty = 0.2, rolled_back = 0.2, new_address = 0.5 }
fault = [
    { name = "cut", at_s = 1, for_s = 1, on = { random = 0.2 }, do = { partition = "both" } },
    { name = "pause", at_s = 2, for_s = 1, on = { random = 3 }, do = "pause" },
    { name = "squeeze", at_s = 3, for_s = 2, on = { random = 9 }, do = { link = { down_mbit_s = 0.3 } } },
    { name = "fast", at_s = 1, for_s = 3, on = { random = 2 }, do = { timer_speed = 1.5 } },
]
"#;

const CALM: &str = "peers = 8\nseconds = 5\nload.rate = 20\nchurn.per_minute = 0\n";

pub(super) fn simulate(scenario: &Scenario, threads: usize) -> (History, Totals) {
    simulate_with(scenario, &Options { threads, ..Options::default() })
}

fn simulate_with(scenario: &Scenario, options: &Options) -> (History, Totals) {
    let Run { history, totals, .. } = crate::run::simulate(scenario, options).unwrap();
    (history, totals)
}

#[test]
fn a_seed_gives_one_run_on_any_number_of_threads() {
    let scenario = Scenario::parse(ROUGH).unwrap();
    let alone = simulate(&scenario, 1);
    assert!(alone.0.events.len() > 20);
    assert!(alone == simulate(&scenario, 2));
    assert!(alone == simulate(&scenario, 3));
    assert_ne!(alone.1, simulate(&Scenario { seed: 2, ..scenario }, 1).1);
}

#[test]
fn a_hostile_network_forces_new_attempts_and_is_the_same_on_any_number_of_threads() {
    let text = r#"
        peers = 32
        seconds = 6
        calm_s = 4
        load.rate = 50
        churn.per_minute = 0
        [[fault]]
        name = "split"
        at_s = 0.5
        for_s = 3
        do.intercept.split = { locking = 0.8, sealing = 0.2, attempts = 2, delay_ms = 2000 }
        [[fault]]
        name = "scramble"
        at_s = 4
        do.intercept.scramble = { share = 0.2, delay_ms = 500, dropped = 0.1 }
    "#;
    let scenario = Scenario::parse(text).unwrap();
    let alone = simulate(&scenario, 1);
    assert!(alone == simulate(&scenario, 2));
    let (history, Totals(totals)) = alone;
    assert!(totals["frames_intercepted"] > 1000 && totals["contested_rounds"] > 300, "{totals:?}");
    assert_eq!(judge(&history, &Scope::default()).figures.violations, 0);
}

#[test]
fn each_newcomer_to_a_long_history_fetches_a_true_snapshot() {
    let text = r#"
        peers = 8
        seconds = 30
        load = { rate = 25, payloads = [{ share = 1, bytes = [8000, 8000] }] }
        churn.per_minute = 0
        fault = [{ name = "wave", at_s = 25, for_s = 1, do.join = 0.5 }]
    "#;
    let options =
        Options { threads: 1, snapshot_every: 300, snapshot_kib: 600, ..Options::default() };
    let (history, Totals(totals)) = simulate_with(&Scenario::parse(text).unwrap(), &options);
    let figures = judge(&history, &Scope::default()).figures;
    assert_eq!((figures.violations, figures.misses, totals["snapshots_fetched"]), (0, 0, 4));
}

#[test]
fn a_calm_world_delivers_everything_and_pays_for_every_header() {
    let (history, Totals(totals)) = simulate(&Scenario::parse(CALM).unwrap(), 1);
    let figures = judge(&history, &Scope::default()).figures;
    assert_eq!((figures.violations, figures.never_delivered), (0, 0));
    assert_eq!(figures.accepted_calls, figures.calls);
    assert_eq!(figures.owed_pairs, 8 * figures.calls);
    let carried = totals["datagrams_sent"] - totals["datagrams_unconnected"];
    assert!(totals["wire_bytes"] > totals["bytes_sent"] + 57 * carried);
    assert!(totals["wire_handshake_bytes"] > 2 * 1200 * totals["dials"]);
}

#[test]
fn other_traffic_is_reported_for_the_homes_and_seconds_that_had_it() {
    let text = format!(
        "{CALM}network.links = [{{ name = 'dsl', share = 1, up_mbit_s = 4, queue_ms = 300 }}]
        fault = [
            {{ name = 'call', at_s = 1, for_s = 2, on.random = 2, do.other_traffic.call = 0.5 }},
            {{ name = 'file', at_s = 3, for_s = 2, on.random = 1, do.other_traffic = 'upload' }},
        ]"
    );
    let (history, _) = simulate(&Scenario::parse(&text).unwrap(), 1);
    let figures = |during: &str, group: &str| {
        let (during, group) = (Some(during.into()), Some(group.into()));
        judge(&history, &Scope { during, group, ..Scope::default() }).figures
    };
    let call = figures("call", "call").other_traffic;
    assert!((call.mbit_s - 2.0).abs() < 0.1 && call.worst_carried_share == 1.0, "{call:?}");
    assert!(call.worst_queue_ms < 10.0, "{call:?}");
    assert!(figures("file", "file").other_traffic.worst_queue_ms > 100.0);
    assert_eq!(figures("call", "not call").get("other_traffic.queue_ms"), None);
}

#[test]
fn a_game_that_is_refused_tries_again_until_its_newcomer_is_live() {
    let text = "peers = 4\nseconds = 12\nchurn.per_minute = 0\nload = { rate = 40, zipf = 0, backoffs = 9 }\n\
        fault = [{ name = 'wave', at_s = 1, do.join = 1 }]";
    let (history, _) = simulate(&Scenario::parse(text).unwrap(), 1);
    assert!(history.calls.values().any(|call| call.refusals > 1));
    assert!(history.calls.values().all(|call| call.accepted.is_some()));
    assert_eq!(judge(&history, &Scope::default()).figures.violations, 0);
}

#[test]
fn an_isolated_or_paused_peer_delivers_nothing_new() {
    for fault in ["isolate", "pause"] {
        let text =
            format!("{CALM}fault = [{{ name = 'x', at_s = 0, on.random = 1, do = '{fault}' }}]");
        let (schedule, options) =
            (Schedule::new(&Scenario::parse(&text).unwrap()), Options::default());
        let victim = schedule.groups["x"][0];
        let mut simulation = Simulation::new(&schedule, &options, &Shipped);
        let (mut elsewhere, victims) =
            (0, Identity::from_secret(schedule.peers[victim as usize].secret).id());
        while simulation.now() + 100_000 < schedule.load.end {
            for observation in simulation.advance() {
                let What::DeliveredShared(batch) = observation.what else { continue };
                let foreign = batch.events().iter().any(|event| event.id.broadcaster != victims);
                assert!(!(foreign && observation.peer == victim));
                elsewhere += usize::from(foreign);
            }
        }
        assert!(elsewhere > 0);
    }
}

/// Sixty peers, of which a fault strikes some in the third second.
fn aimed(rest: &str) -> Run {
    let head = "peers = 60\nseconds = 5\nsettle_s = 0\ncalm_s = 4\nload.rate = 100\nchurn.per_minute = 0\n\
        cheaters.behaviours = ['relay_nothing']\nworld.council.seats = 12\n\
        [[fault]]\nname = 'x'\nat_s = 3.5\n";
    let scenario = Scenario::parse(&format!("{head}{rest}")).unwrap();
    crate::run::simulate(&scenario, &Options { threads: 1, ..Options::default() }).unwrap()
}

#[test]
fn a_fault_on_top_uploaders_strikes_those_that_sent_most_in_the_real_run() {
    let History { plan, streams, .. } =
        aimed("on.top_uploaders = 0.1\ndo.stop.how = 'crash'").history;
    let sent =
        |peer: &u32| streams[*peer as usize].uploads[..3].iter().map(|it| it.bytes).sum::<u64>();
    let (struck, spared): (Vec<_>, Vec<_>) =
        (0..60).partition(|peer| plan.lives[*peer as usize].running[0].end == 3_500_000);
    assert_eq!(struck.len(), 6);
    assert!(struck.iter().map(sent).min() > spared.iter().map(sent).max());
}

#[test]
fn the_collectors_of_the_moment_can_be_made_to_lie_from_then_on() {
    let calm = aimed("on.roles = ['hubs']\ndo.slow_disk_ms = 3");
    let lying = aimed("on.roles = ['hubs']\ndo = 'cheat'");
    // In a council this small, every seat collects.
    assert_eq!(lying.history.plan.groups["x"].len(), 12);
    assert!(lying.totals.0["cheat_relay_nothing"] > 0);
    for (calm, lying) in calm.history.streams.iter().zip(&lying.history.streams) {
        assert_eq!(calm.uploads[..3], lying.uploads[..3]);
    }
}

#[test]
fn contested_rounds_are_counted_once_and_not_by_each_peer() {
    let contention = |fault| aimed(fault).report(&Scope::default()).contention.unwrap();
    let calm = contention("do.rate_times = 1");
    let split = contention("do.intercept.scramble = { share = 0.3, delay_ms = 500, dropped = 0 }");
    assert!((80..=100).contains(&calm.rounds), "{calm:?}");
    assert!(
        (calm.contested_rounds + 1..=split.rounds).contains(&split.contested_rounds),
        "{split:?}"
    );
    let cut = contention("on.busiest = 1\nfor_s = 1\ndo = 'isolate'");
    assert!(cut.restamped_events > calm.restamped_events, "{cut:?}");
}
