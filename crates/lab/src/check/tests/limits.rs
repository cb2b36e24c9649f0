//! Runs that break no promise of order, and that a player would still call broken.

use super::*;
use crate::council::{Council, Size};
use crate::report::{NEVER, Recovery};

impl Trial {
    /// The figures whose limits the run exceeds.
    fn exceeded(&self) -> Vec<String> {
        let report = self.report();
        let unmet = report.conditions.into_iter().filter(|verdict| !verdict.passed);
        let keys: Vec<_> = unmet.map(|verdict| verdict.key).collect();
        assert_eq!((report.passed, report.figures.violations), (keys.is_empty(), 0));
        keys
    }

    /// From this call on, every call is refused and nothing is delivered.
    fn stop_at(&mut self, first: usize) {
        self.streams.iter_mut().for_each(|stream| stream.truncate(first));
        self.calls[first..].iter_mut().for_each(|(_, answer)| *answer = Answer::Refused);
    }

    /// Has one call get its first answer as usual, and its real one this long after it was made.
    pub(super) fn answer_late(&mut self, first: Answer, after: Micros) {
        let (call, answer) = self.calls[AT];
        self.calls[AT].1 = first;
        let answered = move || What::Answered { call: call.number, answer };
        self.more.push((call.peer, call.at + after, Box::new(answered)));
    }

    pub(super) fn retry(&mut self, after: Micros) {
        let call = Call { at: self.calls[AT].0.at + after, retry: true, ..self.calls[AT].0 };
        self.more.push((call.peer, call.at, Box::new(move || What::Called(call))));
    }
}

const HALF_CRASH: &str = "[[fault]]\nname = 'x'\nat_s = 1\non.random = 4\ndo.stop.how = 'crash'\n";

#[test]
fn a_stopped_world_fails_even_if_nobody_is_healthy_unless_the_scenario_expects_it() {
    let exceeded = |pass: &str| {
        let mut trial = Trial::new(&format!("{HALF_CRASH}{pass}"));
        trial.stop_at(AT);
        let figures = trial.report().figures;
        assert!(figures.longest_stall_ms < 1000 && figures.world_stopped_ms > 8000);
        trial.exceeded()
    };
    let limit = "[[pass]]\nat_most.world_stopped_ms = 9000\n";
    assert_eq!(exceeded(""), ["world_stopped_ms"]);
    assert_eq!(exceeded(limit), [""; 0]);
    assert_eq!(exceeded(&format!("{limit}scope.to_s = 2")), ["world_stopped_ms"]);
    assert_eq!(exceeded(&format!("{limit}from_rate = 21")), ["world_stopped_ms"]);
}

#[test]
fn a_peer_that_replays_history_does_not_hide_a_stopped_world() {
    let mut trial = Trial::new(HALF_CRASH);
    trial.stop_at(AT);
    (0..AT).for_each(|index| trial.edit(PEER, index, |at, _| *at = (index as u64 + 1) * 500 * MS));
    assert_eq!(trial.exceeded(), ["world_stopped_ms"]);
}

#[test]
fn a_quiet_world_is_not_a_stopped_one() {
    let trial = Trial::new("[[fault]]\nname = 'x'\nat_s = 1\nfor_s = 8\ndo.rate_times = 0");
    assert!(trial.report().figures.world_stopped_ms <= 500);
}

#[test]
fn a_call_hangs_from_just_after_forty_rounds() {
    for (after, hung) in [(4 * SECOND, 0), (4 * SECOND + MS, 1)] {
        let mut trial = Trial::new("");
        trial.answer_late(Answer::Unknown, after);
        assert_eq!((trial.report().figures.hung_calls, trial.exceeded().len()), (hung, hung as _));
        let through_files = judge(&through_files(&trial, 0..8), &Scope::default());
        assert_eq!(through_files.figures.hung_calls, hung);
    }
}

#[test]
fn a_call_that_is_never_answered_hangs_unless_its_peer_fell_ill() {
    for (fault, exceeded) in [("", 1), ("[[fault]]\nname = 'x'\nat_s = 3\ndo = 'isolate'", 0)] {
        let mut trial = Trial::new(fault);
        trial.calls[AT].1 = Answer::Unknown;
        assert_eq!(trial.exceeded(), vec!["hung_calls"; exceeded]);
    }
}

#[test]
fn a_retry_neither_hides_a_hung_call_nor_is_hidden_by_a_refusal() {
    for (first, retry_s, answer_s, hung) in
        [(Answer::Unknown, 3, 5, 1), (Answer::Refused, 3, 5, 0), (Answer::Refused, 1, 6, 1)]
    {
        let mut trial = Trial::new("");
        trial.retry(retry_s * SECOND);
        trial.answer_late(first, answer_s * SECOND);
        assert_eq!(trial.report().figures.hung_calls, hung);
    }
}

#[test]
fn a_retry_does_not_restart_the_clock() {
    let mut trial = Trial::new("");
    trial.retry(LATENCY);
    trial.answer_late(Answer::Refused, LATENCY);
    let figures = trial.report().figures;
    assert_eq!((figures.accepted_share, figures.latency_ms.p50), (1.0, 503));
    assert_eq!(trial.history(0, 1).calls[&(AT as u32)].scheduled, millis(trial.calls[AT].0.at));
    assert!(figures.unrefused_share < 1.0);
}

#[test]
fn an_event_that_never_came_is_infinitely_late_and_fails_even_after_a_gap_report() {
    let mut trial = Trial::new("[[pass]]\nat_most.'latency_ms.worst_peer_p99' = 1e12");
    trial.streams[PEER].splice(AT..AT + 3, [lost(AT, AT + 3)]);
    assert_eq!(trial.exceeded(), ["never_delivered", "latency_ms.worst_peer_p99"]);
    let report = trial.report();
    let latency = report.figures.latency_ms;
    assert_eq!([latency.p99, latency.p999, latency.max], [507, NEVER, NEVER]);
    assert!(report.to_string().contains("max infinite"));
}

#[test]
fn health_follows_the_councils_that_the_runner_saw() {
    let mut trial = Trial::new(&HALF_CRASH.replace("random", "first_contacts"));
    assert_eq!(trial.report().figures.owed_pairs, 0);
    let council = Council { size: Size::Set, ..Council::of_everyone((3..6).map(Some)) };
    trial.more.push((7, 0, Box::new(move || What::Seated(vec![council.clone()]))));
    assert_eq!(trial.report().figures.owed_pairs, 4 * trial.calls.len() as u64);
}

#[test]
fn recovery_lasts_until_the_last_call_that_a_peer_turned_away() {
    let mut trial = Trial::new("");
    let Recovery { live_ms, publishing_ms, relapses, .. } = trial.report().figures.recovery;
    assert_eq!((live_ms, publishing_ms, relapses), (0, 0, 0));
    trial.stop_at(AT);
    trial.calls[AT].1 = Answer::NotLive;
    let Recovery { live_ms, publishing_ms, relapses, .. } = trial.report().figures.recovery;
    assert!(0 < live_ms && live_ms < publishing_ms && relapses == 1);
}

#[test]
fn recovery_lasts_while_a_peer_delivers_late() {
    let mut trial = Trial::new("");
    assert_eq!(trial.report().figures.recovery.delivering_ms, 0);
    (AT..trial.calls.len()).for_each(|index| trial.edit(PEER, index, |at, _| *at += 1500 * MS));
    assert!(trial.report().figures.recovery.delivering_ms > 8000);
}
