//! Figures that tell peers and calls apart, on runs whose answers are known.

use super::*;
use crate::history::Meter;
use crate::report::NEVER;

/// Peer 1 has a fault that leaves it healthy.
const STRUCK: &str = "[[fault]]\nname = 'x'\nat_s = 1\non.peers = [1]\ndo.slow_disk_ms = 5\n";

impl Trial {
    fn upload(&mut self, peer: u32, seconds: Range<u64>, bytes: u64) {
        for second in seconds {
            let sent = move || What::Uploaded(Sent { bytes, packets: 0 });
            self.more.push((peer, (second + 1) * SECOND, Box::new(sent)));
        }
    }

    fn calls_of(&self, peer: u32) -> Vec<usize> {
        (0..self.calls.len()).filter(|&index| self.calls[index].0.peer == peer).collect()
    }
}

#[test]
fn the_unstruck_p99_leaves_out_calls_at_struck_peers_and_deliveries_to_them() {
    let p99s = |receiver: Option<usize>, caller: Option<u32>| {
        let mut trial = Trial::new(&format!("load.zipf = 0\n{STRUCK}"));
        let calls = caller.map_or(Vec::from_iter(0..trial.calls.len()), |it| trial.calls_of(it));
        for peer in receiver.map_or(0..8, |peer| peer..peer + 1) {
            calls.iter().for_each(|&index| trial.edit(peer, index, |at, _| *at += SECOND));
        }
        let latency = trial.report().figures.latency_ms;
        [latency.p99 > 1500, latency.unstruck_p99 > 1500]
    };
    assert_eq!([p99s(Some(1), None), p99s(None, Some(1))], [[true, false]; 2]);
    assert_eq!([p99s(Some(2), None), p99s(None, Some(2))], [[true, true]; 2]);
}

#[test]
fn a_burst_strikes_nobody_and_a_fault_on_all_leaves_nobody_to_measure() {
    let p99 = |fault| {
        let trial = Trial::new(&format!("[[fault]]\nname = 'x'\nat_s = 1\n{fault}"));
        trial.report().figures.get("latency_ms.unstruck_p99")
    };
    assert_eq!([p99("do.rate_times = 2"), p99("do.slow_disk_ms = 5")], [Some(507.0), None]);
}

#[test]
fn the_slowest_live_call_leaves_out_only_those_that_found_their_peer_not_live() {
    for (first, max_live) in [(Answer::NotLive, 507), (Answer::Refused, 1501)] {
        let mut trial = Trial::new("");
        trial.retry(LATENCY);
        trial.answer_late(first, LATENCY);
        trial.edit(PEER, AT, |at, _| *at += SECOND);
        let latency = trial.report().figures.latency_ms;
        assert_eq!((latency.max, latency.max_live), (1501, max_live));
    }
    let mut trial = Trial::new("");
    trial.streams[PEER].splice(AT..AT + 1, [lost(AT, AT + 1)]);
    assert_eq!(trial.report().figures.latency_ms.max_live, NEVER);
}

#[test]
fn each_class_of_line_has_its_upload_and_packets_and_only_the_slowest_are_leaves() {
    let links = "network.busiest_on_best_link = 0\nnetwork.links = [\
        { name = 'slow', share = 0.25, up_mbit_s = 4.9, queue_ms = 100 },\
        { name = 'fast', share = 0.75, up_mbit_s = 5, queue_ms = 100 }]";
    let mut trial = Trial::new(links);
    let leaves = trial.schedule.groups["slow"].clone();
    leaves.iter().for_each(|&peer| trial.upload(peer, 0..10, 5000));
    let calls: usize = leaves.iter().map(|&peer| trial.calls_of(peer).len()).sum();
    let report = trial.report();
    let class = |name| report.groups.iter().find(|it| it.name == name).unwrap().upload;
    assert_eq!([class("slow").mean_kbit_s, class("fast").mean_kbit_s], [80.0, 40.0]);
    assert_eq!(class("slow").packets_s, 10.0);
    // Each call is 0.8 kbit, and the two leaves run for 20 s in all.
    assert!(calls > 0 && (class("slow").given_kbit_s - (80.0 - calls as f64 * 0.04)).abs() < 0.05);
    assert_eq!(report.figures.upload.leaf_kbit_s, class("slow").given_kbit_s);
}

#[test]
fn fairness_is_the_worst_minute_of_the_worst_peer_less_its_own_events() {
    let share = |seconds: u64, rate: u32, busy: Range<u64>| {
        let text = format!(
            "peers = 1\nseconds = {seconds}\nsettle_s = 0\nchurn.per_minute = 0\nload.rate = {rate}\n\
            network.links = [{{ name = 'line', share = 1, up_mbit_s = 1, queue_ms = 100 }}]"
        );
        let mut trial = Trial::of(&Scenario::parse(&text).unwrap());
        trial.upload(0, busy, 100_000);
        trial.report().figures.upload.max_line_share
    };
    // Four fifths of the line: for half of a minute that straddles two, and for half of a short run,
    // on top of the 4% that every trial sends for 10 s.
    assert_eq!([share(120, 0, 45..75), share(20, 0, 10..20)], [0.4, 0.42]);
    // 125 calls a second are a tenth of the line.
    assert!((share(20, 125, 10..20) - 0.32).abs() < 0.01);
}

#[test]
fn the_relays_share_is_of_all_bytes_sent() {
    let mut trial = Trial::new("");
    let relayed = || What::Metered(Meter { relayed_bytes: 4000, ..Meter::default() });
    trial.more.push((3, 2 * SECOND, Box::new(relayed)));
    assert_eq!(trial.report().figures.relays.share_of_bytes, 0.01);
}

#[test]
fn a_window_can_last_for_some_seconds_after_a_fault() {
    let trial = Trial::new(&STRUCK.replace("at_s = 1", "at_s = 1\nfor_s = 1"));
    let scope = Scope { after: Some("x".into()), for_s: Some(3.0), ..Scope::default() };
    let calls = trial.calls.iter().filter(|(call, _)| (2000..5000).contains(&millis(call.at)));
    assert_eq!(judge(&trial.history(0, 1), &scope).figures.calls, calls.count() as u64);
}
