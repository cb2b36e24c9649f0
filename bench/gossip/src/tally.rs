//! Checks every delivery, with the lab's definitions. The lab's own checker would reject the
//! record, since it demands one order.

use murmuration_lab::schedule::{Life, Micros, SECOND};
use serde_json::{Value, json};

use crate::host::Host;
use crate::record::NEVER;
use crate::stage::Stage;

/// An event is owed to every peer that is healthy for this many rounds from its call.
const DEADLINE_ROUNDS: u64 = 40;

/// The run's figures, under the names that the lab's report gives them.
pub fn figures(stage: &Stage, hosts: &[Host]) -> Value {
    let deadline = DEADLINE_ROUNDS * 1000 * u64::from(stage.schedule.scenario.world.round_ms());
    let accepted = hosts.iter().flat_map(|host| &host.record.accepted);
    let accepted: Vec<_> = accepted.map(|&number| stage.calls[number as usize]).collect();
    let owes = |life: &Life, at: Micros| life.healthy_through(at..at + deadline);
    // Gossip promises nothing for a publisher that is about to stop, so its events are excused.
    let mut owed = accepted.clone();
    owed.retain(|call| owes(&stage.lives[call.peer as usize], call.at));

    let (mut latencies_us, mut never) = (Vec::new(), 0);
    for (host, life) in hosts.iter().zip(&stage.lives) {
        for call in owed.iter().filter(|call| owes(life, call.at)) {
            match host.record.delivered_us[call.number as usize] {
                NEVER => never += 1,
                at => latencies_us.push(at - call.at as u32),
            }
        }
    }
    latencies_us.sort_unstable();
    let in_time = latencies_us.partition_point(|&us| u64::from(us) <= deadline);
    let ms = |share| quantile(&latencies_us, share) / 1000;
    let metered = accepted.iter().filter(|call| stage.metered().contains(&call.at));
    json!({
        "calls": stage.calls.len(),
        "accepted_calls": accepted.len(),
        "owed_pairs": latencies_us.len() + never,
        "misses": latencies_us.len() + never - in_time,
        "never_delivered": never,
        "duplicates": hosts.iter().map(|host| host.record.duplicates).sum::<u64>(),
        "forged": hosts.iter().map(|host| host.record.forged).sum::<u64>(),
        "latency_ms": { "p50": ms(0.5), "p99": ms(0.99), "max": ms(1.0) },
        "upload": upload(stage, hosts, metered.map(|call| u64::from(call.bytes)).sum()),
    })
}

fn upload(stage: &Stage, hosts: &[Host], payload_bytes: u64) -> Value {
    let metered = stage.metered();
    let metered_us = metered.end - metered.start;
    let (mut bytes, mut running_us, mut kbit_s) = (0, 0, Vec::new());
    for (host, life) in hosts.iter().zip(&stage.lives) {
        let runs = life.running.iter();
        let ran_us: Micros = runs
            .map(|run| run.end.min(metered.end).saturating_sub(run.start.max(metered.start)))
            .sum();
        (bytes, running_us) = (bytes + host.record.wire_bytes, running_us + ran_us);
        if ran_us >= (5 * SECOND).min(metered_us / 2).max(1) {
            kbit_s.push(host.record.wire_bytes * 8000 / ran_us);
        }
    }
    kbit_s.sort_unstable();
    let ratio = (bytes as f64 / running_us as f64) / (payload_bytes as f64 / metered_us as f64);
    json!({
        "mean_ratio": (ratio * 1e3).round() / 1e3,
        "mean_kbit_s": bytes * 8000 / running_us.max(1),
        "p99_kbit_s": quantile(&kbit_s, 0.99),
    })
}

fn quantile<T: Copy + Default>(sorted: &[T], share: f64) -> T {
    let rank = (sorted.len() as f64 * share).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}
