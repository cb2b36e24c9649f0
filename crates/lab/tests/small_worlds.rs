//! Worlds whose rounds end early, on lines that a story cannot have: a room's, and slow ones among fast.

use murmuration_lab::report::Report;
use murmuration_lab::run::simulate;
use murmuration_lab::scenario::{Scenario, Scope};
use murmuration_lab::sim::Options;

const ROOM: &str = "machines.sync_ms = 1
    [network]
    regions = [{ name = 'room', share = 1 }]
    round_trips_ms = [[0.4]]
    access_ms = [0, 0]
    jitter_ms = 0.05
    links = [{ name = 'ethernet', share = 1, up_mbit_s = 1000, queue_ms = 10 }]";

fn report(seed: u64, text: &str) -> Report {
    let text = format!("seed = {seed}\nseconds = 6\ncalm_s = 4\nchurn.per_minute = 0\n{text}");
    let options = Options { threads: 1, ..Options::default() };
    let run = simulate(&Scenario::parse(&text).unwrap(), &options).unwrap();
    let report = run.report(&Scope::default());
    let figures = &report.figures;
    assert_eq!((figures.violations, figures.misses, figures.hung_calls), (0, 0, 0), "seed {seed}");
    report
}

/// Votes to every seat would take 30 packets a round, or about 2,000 a second.
#[test]
fn seats_in_one_room_take_turns_to_collect() {
    let report = report(1, &format!("peers = 16\nload.rate = 100\n{ROOM}\nloss = 0"));
    let (upload, latency) = (&report.figures.upload, &report.figures.latency_ms);
    assert!(upload.packets_s < 1200.0 && latency.p50 < 35, "{upload:?} {latency:?}");
}

#[test]
fn every_call_in_a_room_is_answered_whichever_collectors_crash_or_pause() {
    for seed in 1..=4 {
        let faults = "fault = [
            { name = 'crash', at_s = 1, on.random = 2, do.stop = { how = 'crash', disk = 'same' }, for_s = 1 },
            { name = 'pause', at_s = 4, on.random = 3, do = 'pause', for_s = 0.3 },
        ]";
        let loss = 0.01 * (seed - 1) as f64;
        let text = format!("peers = 13\nload.rate = 60\n{faults}\n{ROOM}\nloss = {loss}");
        let figures = report(seed, &text).figures;
        assert!(figures.world_stopped_ms < 400, "seed {seed}: {}", figures.world_stopped_ms);
    }
}

/// A slow line is no relay, and its own copies would take longer than a path.
#[test]
fn slow_lines_among_fast_ones_get_and_send_their_parcels_in_time() {
    let text = "peers = 24
        load.rate = 60
        load.payloads = [{ share = 1, bytes = [100, 100] }]
        [network]
        regions = [{ name = 'near', share = 1 }]
        round_trips_ms = [[16]]
        busiest_on_best_link = 0
        links = [
            { name = 'fibre', share = 0.85, up_mbit_s = 50, queue_ms = 100 },
            { name = 'weak', share = 0.15, up_mbit_s = 1, queue_ms = 100 },
        ]";
    let latency = report(1, text).figures.latency_ms;
    assert!(latency.p50 < 150 && latency.p99 < 260, "{latency:?}");
}
