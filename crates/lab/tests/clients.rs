//! A small world with clients passes, and the checker sees each way in which their streams could be wrong.

use murmuration_lab::check::{Breach, judge};
use murmuration_lab::history::{ClientStream, History};
use murmuration_lab::run::simulate;
use murmuration_lab::scenario::{Scenario, Scope};
use murmuration_lab::sim::Options;

const SCENARIO: &str = "peers = 12\nseconds = 8\nchurn.per_minute = 1\n\
    load = { rate = 100, retried = 0.2, retry_after_s = [0, 1] }\nclients = { topics = 20, sample = 4 }";

#[test]
fn clients_miss_nothing_and_the_checker_would_see_it_if_they_did() {
    let scenario = Scenario::parse(SCENARIO).unwrap();
    let history = simulate(&scenario, &Options::default()).unwrap().history;
    let report = judge(&history, &Scope::default());
    let clients = report.figures.clients;
    assert!(report.passed && clients.misses == 0 && clients.sample_pairs > 10, "{report}");

    let spoilt = |spoil: &dyn Fn(&mut History)| {
        let mut history = history.clone();
        spoil(&mut history);
        judge(&history, &Scope::default())
    };
    let breaches = |spoil: fn(&mut ClientStream)| {
        let report = spoilt(&|it| {
            spoil(it.streams.iter_mut().find_map(|it| it.clients.get_mut(&0)).unwrap())
        });
        Vec::from_iter(report.breaches.counts.into_keys())
    };
    assert_eq!(breaches(|it| _ = it.events.remove(1)), [Breach::SilentSkip]);
    assert_eq!(breaches(|it| it.events.insert(1, it.events[0])), [Breach::Split]);
    assert_eq!(breaches(|it| it.events[1].2 = it.events[0].2), [Breach::Split]);
    assert_eq!(breaches(|it| _ = it.events.pop()), [Breach::NoProgress]);
    let stalled = spoilt(&|it| it.streams.iter_mut().for_each(|it| it.served.truncate(40)));
    assert!(stalled.figures.clients.misses > 0);
    let second_try_hung = spoilt(&|it| {
        let call = it.calls.values_mut().find(|it| it.accepted.is_some()).unwrap();
        call.unanswered.extend((0..12).map(|peer| (call.made + 1, peer)));
    });
    assert_eq!(second_try_hung.figures.hung_calls, 1);
}

#[test]
fn shipped_clients_run_where_none_are_modelled() {
    let text = "peers = 8\nseconds = 6\nload.rate = 50\nclients = { per_member = 0, topics = 4, sample = 6 }";
    let history = simulate(&Scenario::parse(text).unwrap(), &Options::default()).unwrap().history;
    let report = judge(&history, &Scope::default());
    assert!(report.passed && report.figures.clients.sample_pairs > 10, "{report}");
}

/// If members make the same calls, the p99 is about 1.4 s (journal 1483).
#[test]
#[should_panic(expected = "clients' events overload the members")]
fn known_issue_clients_events_overload_members_whose_machines_are_busy() {
    let text = "peers = 80\nseconds = 12\nclients = { per_member = 0.1, sample = 0 }";
    let mut scenario = Scenario::parse(text).unwrap();
    let busy = Scenario::parse(include_str!("../../../scenarios/busy-machines.toml")).unwrap();
    scenario.machines.shared = busy.machines.shared;
    let history = simulate(&scenario, &Options::default()).unwrap().history;
    let report = judge(&history, &Scope::default());
    assert!(report.breaches.counts.is_empty(), "{report}");
    assert!(report.figures.latency_ms.p99 < 2000, "clients' events overload the members: {report}");
}

/// Each event has a second signature, and nearly twice the bytes (journal 1881).
#[test]
#[should_panic(expected = "times the processor time")]
fn known_issue_clients_events_take_far_more_processor_time_than_members() {
    let [with, without] = ["clients.sample = 0", ""].map(|clients| {
        let scenario = Scenario::parse(&format!("peers = 150\nseconds = 3\n{clients}")).unwrap();
        simulate(&scenario, &Options::default()).unwrap().totals.0["processor_us_under_load"] as f64
    });
    assert!(with < 1.25 * without, "they take {:.2} times the processor time", with / without);
}
