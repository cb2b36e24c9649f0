use murmuration_lab::scenario::Scenario;

use super::*;

fn stage(loss: f64) -> Stage {
    let mut scenario = Scenario::parse(include_str!("../../../scenarios/skyreach.toml")).unwrap();
    (scenario.peers, scenario.seconds, scenario.load.rate) = (2, 10.0, 200.0);
    (scenario.churn.per_minute, scenario.network.loss) = (0.0, loss);
    Stage::new(Schedule::new(&scenario), Config::default())
}

/// Two peers have no other path, so only the stream can repair a loss.
#[test]
fn loss_costs_a_stream_time_and_bytes_but_no_events() {
    let [calm, lossy] = [0.0, 0.1].map(stage).map(|it| tally::figures(&it, &it.simulate()));
    assert!(lossy["owed_pairs"].as_u64() > Some(3000));
    assert_eq!(lossy["misses"], 0);
    // A repeat costs a round trip. The median cannot show it: half the pairs are a publisher's own.
    assert!(
        lossy["latency_ms"]["p99"].as_u64() > calm["latency_ms"]["p99"].as_u64().map(|ms| 2 * ms)
    );
    assert!(lossy["upload"]["mean_ratio"].as_f64() > calm["upload"]["mean_ratio"].as_f64());
}

#[test]
fn the_tally_catches_missing_repeated_and_forged_deliveries() {
    let stage = stage(0.0);
    let mut hosts = stage.simulate();
    let published = hosts[0].record.accepted[0];
    hosts[0].record.deliver(published, 0);
    hosts[0].record.deliver(u32::MAX, 0);
    hosts[1].record = record::Record::new(stage.calls.len());
    let figures = tally::figures(&stage, &hosts);
    assert_eq!((&figures["duplicates"], &figures["forged"]), (&json!(1), &json!(1)));
    assert_eq!(figures["never_delivered"], hosts[0].record.accepted.len());
}
