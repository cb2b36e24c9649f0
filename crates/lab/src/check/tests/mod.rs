//! Each test plants one bug in an otherwise perfect run, and expects the checker to name it.

use std::sync::Arc;

use murmuration_core::{
    Block, Event, EventId, Gap, Identity, PeerId, Position, Receipt, Round, Timestamp,
};

mod figures;
mod limits;

use super::Breach::*;
use super::*;
use crate::history::{Answer, Observation, Recorder, Runner, Sent, What};
use crate::scenario::Scenario;
use crate::schedule::{Call, Micros, PeerPlan, SECOND, Schedule};

const MS: Micros = 1000;
/// Every event is accepted this long after its call. Peer `p` delivers it `p` ms later still.
const LATENCY: Micros = 500 * MS;
/// The peer, and the event, that bugs are planted at.
const PEER: usize = 1;
const AT: usize = 20;

/// What a client sees.
#[derive(Clone)]
enum Item {
    Event(Micros, Event),
    Gap(Micros, Gap),
    Restart { forgot: bool },
}

/// Makes an observation.
type Later = Box<dyn Fn() -> What>;

/// A run as it should be, for a test to spoil.
struct Trial {
    schedule: Schedule,
    ids: Vec<PeerId>,
    calls: Vec<(Call, Answer)>,
    streams: Vec<Vec<Item>>,
    /// What else was observed, after the calls.
    more: Vec<(u32, Micros, Later)>,
    runner: Runner,
}

impl Trial {
    fn new(rest: &str) -> Self {
        let head = "peers = 8\nseconds = 10\nsettle_s = 0\ncalm_s = 20\nchurn.per_minute = 0\n";
        Self::of(&Scenario::parse(&format!("{head}load.rate = 20\n{rest}")).unwrap())
    }

    fn of(scenario: &Scenario) -> Self {
        let schedule = Schedule::new(scenario);
        let id = |plan: &PeerPlan| Identity::from_secret(plan.secret).id();
        let ids: Vec<_> = schedule.peers.iter().map(id).collect();
        let (mut calls, mut streams) = (Vec::new(), vec![Vec::new(); ids.len()]);
        for call in schedule.calls() {
            let event = event_of(&schedule, &ids, &call);
            calls
                .push((call, Answer::Accepted(Receipt { id: event.id, position: event.position })));
            for (peer, stream) in (0..).zip(&mut streams) {
                stream.push(Item::Event(call.at + LATENCY + peer * MS, event.clone()));
            }
        }
        let runner = Runner { machines: 1, ordered_calls: true, ..Runner::default() };
        Self { schedule, ids, calls, streams, more: Vec::new(), runner }
    }

    /// The history of one machine, whose peers are those with its index as their remainder.
    fn history(&self, machine: u32, machines: u32) -> History {
        let runner = Runner { machine, machines, ..self.runner.clone() };
        let mut recorder = Recorder::new(&self.schedule, runner);
        let mut record = |peer: u32, at, what| {
            if peer % machines == machine {
                recorder.record(Observation { peer, at, what });
            }
        };
        for &(call, answer) in &self.calls {
            record(call.peer, call.at, What::Called(call));
            record(call.peer, call.at + LATENCY, What::Answered { call: call.number, answer });
        }
        self.more.iter().for_each(|(peer, at, what)| record(*peer, *at, what()));
        for ((peer, stream), &id) in (0..).zip(&self.streams).zip(&self.ids) {
            record(peer, 0, What::Started { id, forgot: false });
            for item in stream.iter().cloned() {
                match item {
                    Item::Event(at, event) => record(peer, at, What::Delivered(vec![event])),
                    Item::Gap(at, gap) => record(peer, at, What::Gap(gap)),
                    Item::Restart { forgot } => record(peer, 0, What::Started { id, forgot }),
                }
            }
            (1..=10).for_each(|second| {
                record(peer, second * SECOND, What::Uploaded(Sent { bytes: 5000, packets: 10 }))
            });
        }
        recorder.finish()
    }

    fn report(&self) -> Report {
        judge(&self.history(0, 1), &Scope::default())
    }

    fn breaches(&self) -> Vec<Breach> {
        let report = self.report();
        assert_eq!(report.passed, report.figures.violations + report.figures.hung_calls == 0);
        report.breaches.counts.into_keys().collect()
    }

    fn edit(&mut self, peer: usize, index: usize, edit: impl FnOnce(&mut Micros, &mut Event)) {
        let Item::Event(at, event) = &mut self.streams[peer][index] else { panic!("not an event") };
        edit(at, event);
    }

    /// Changes one event at every peer alike, and has its publisher not learn the outcome.
    fn edit_everywhere(&mut self, index: usize, edit: impl Fn(&mut Event)) {
        (0..self.streams.len()).for_each(|peer| self.edit(peer, index, |_, event| edit(event)));
        self.calls[index].1 = Answer::Unknown;
    }

    /// Has the world give two calls each other's places.
    fn exchange(&mut self, a: usize, b: usize) {
        for (index, (call, _)) in [(a, self.calls[b]), (b, self.calls[a])] {
            let (payload, id) = (self.schedule.payload(&call), self.ids[call.peer as usize]);
            self.edit_everywhere(index, |event| {
                (event.payload, event.id.broadcaster) = (payload.clone(), id);
            });
        }
        for (index, call) in [(a, b), (b, a)] {
            let Item::Event(_, Event { id, position, .. }) = self.streams[0][index] else {
                continue;
            };
            self.calls[call].1 = Answer::Accepted(Receipt { id, position });
        }
    }

    /// Makes a peer's positions count its events, whatever those are.
    fn renumber(&mut self, peer: usize) {
        for index in 0..self.streams[peer].len() {
            self.edit(peer, index, |_, event| event.position = Position(index as u64 + 1));
        }
    }
}

fn event_of(schedule: &Schedule, ids: &[PeerId], call: &Call) -> Event {
    let (sequence, broadcaster) = (u64::from(call.number), ids[call.peer as usize]);
    let id = EventId { timestamp: Timestamp(sequence * 10), broadcaster, sequence };
    Event { position: Position(sequence + 1), id, topic: None, payload: schedule.payload(call) }
}

fn lost(after: usize, through: usize) -> Item {
    let (after, through) = (Position(after as u64), Position(through as u64));
    Item::Gap(2 * SECOND, Gap::Lost { after, through })
}

fn planted(bug: impl FnOnce(&mut Trial)) -> Vec<Breach> {
    let mut trial = Trial::new("");
    bug(&mut trial);
    trial.breaches()
}

#[test]
fn a_perfect_run_passes_with_exact_figures() {
    let trial = Trial::new("");
    let (report, calls) = (trial.report(), trial.calls.len() as u64);
    let figures = &report.figures;
    assert!(report.passed, "{report}");
    assert_eq!((figures.calls, figures.owed_pairs), (calls, 8 * calls));
    assert_eq!((figures.misses, figures.worlds, figures.accepted_share), (0, 1, 1.0));
    let latency = figures.latency_ms;
    assert_eq!(
        [latency.p50, latency.p99, latency.max, latency.worst_peer_p99],
        [503, 507, 507, 507]
    );
    assert_eq!(figures.longest_stall_ms, 507);
    assert!((figures.upload.mean_ratio - 50_000.0 / (100 * calls) as f64).abs() < 0.001);
    assert_eq!(figures.upload.p99_kbit_s, 40.0);
    assert!(report.html().unwrap().contains("<polyline"));
}

#[test]
fn a_swap_is_caught() {
    let mut trial = Trial::new("");
    trial.streams[PEER].swap(AT, AT + 1);
    trial.renumber(PEER);
    assert!(trial.breaches().contains(&Order));
    assert_eq!(trial.report().figures.worlds, 2);
}

#[test]
fn keys_that_fall_are_caught_even_if_all_peers_agree() {
    let breaches = planted(|trial| trial.edit_everywhere(AT, |event| event.id.timestamp.0 -= 15));
    assert!(breaches.contains(&Order));
}

#[test]
fn a_duplicate_is_caught() {
    let repeat = |trial: &mut Trial| {
        let again = trial.streams[PEER][AT].clone();
        trial.streams[PEER].insert(AT, again);
    };
    assert_eq!(planted(repeat), [AtMostOnce]);
}

#[test]
fn one_call_becoming_two_events_is_caught() {
    let twice = |trial: &mut Trial| {
        let call = trial.calls[AT].0;
        let (payload, id) = (trial.schedule.payload(&call), trial.ids[call.peer as usize]);
        trial.edit_everywhere(AT + 1, |event| {
            (event.payload, event.id.broadcaster) = (payload.clone(), id);
        });
    };
    assert_eq!(planted(twice), [AtMostOnce]);
}

#[test]
fn a_retry_must_get_the_first_receipt() {
    let retry = |trial: &mut Trial, answer| {
        trial
            .calls
            .push((Call { retry: true, ..trial.calls[AT].0 }, trial.calls[answer as usize].1));
    };
    assert_eq!(planted(|trial| retry(trial, AT as u32)), []);
    assert_eq!(planted(|trial| retry(trial, 0)), [WrongReceipt]);
}

#[test]
fn an_invented_altered_or_misattributed_event_is_caught() {
    let edits: [fn(&mut Event); 3] = [
        |event| event.payload = "never sent".into(),
        |event| event.payload.truncate(99),
        |event| event.id.broadcaster = PeerId([7; 32]),
    ];
    for edit in edits {
        assert_eq!(planted(|trial| trial.edit_everywhere(AT, edit)), [OnlyIfBroadcast]);
    }
}

#[test]
fn one_id_for_two_events_is_caught() {
    let mut trial = Trial::new("");
    let id = event_of(&trial.schedule, &trial.ids, &trial.calls[AT].0).id;
    trial.edit_everywhere(AT + 1, |event| event.id = id);
    assert!(trial.breaches().contains(&IdReused));
}

#[test]
fn a_silent_skip_is_caught_with_or_without_a_hole_in_the_positions() {
    let mut trial = Trial::new("");
    trial.streams[PEER].remove(AT);
    assert_eq!(trial.breaches(), [SilentSkip]);
    assert_eq!(trial.report().figures.misses, 1);
    trial.renumber(PEER);
    assert!(trial.breaches().contains(&SilentSkip) && trial.breaches().contains(&Split));
}

#[test]
fn a_lost_gap_is_a_miss_and_no_violation() {
    let mut trial = Trial::new("");
    trial.streams[PEER].splice(AT..AT + 3, [lost(AT, AT + 3)]);
    let figures = trial.report().figures;
    assert_eq!((figures.violations, figures.misses, figures.lost_gaps), (0, 3, 1));
}

#[test]
fn a_gap_does_not_excuse_more_than_it_names() {
    let short =
        |trial: &mut Trial| drop(trial.streams[PEER].splice(AT..AT + 3, [lost(AT, AT + 2)]));
    assert_eq!(planted(short), [Positions]);
}

#[test]
fn a_late_gap_does_not_excuse_an_event_that_others_delivered() {
    let late = Item::Gap(SECOND, Gap::Late { after: Position(AT as u64), count: 1 });
    assert_eq!(planted(|trial| trial.streams[PEER].insert(AT, late.clone())), []);
    assert_eq!(planted(|trial| trial.streams[PEER][AT] = late), [FalseLateGap]);
}

#[test]
fn redelivery_after_a_restart_is_caught_unless_the_disk_was_lost() {
    let restart = |trial: &mut Trial, forgot| {
        let again = trial.streams[PEER][AT - 2..AT].to_vec();
        trial.streams[PEER].splice(AT..AT, [Item::Restart { forgot }].into_iter().chain(again));
    };
    assert_eq!(planted(|trial| restart(trial, false)), [Resume]);
    assert_eq!(planted(|trial| restart(trial, true)), []);
}

#[test]
fn a_peer_that_lost_its_disk_and_finds_other_events_at_its_old_positions_has_split() {
    let renumber = |trial: &mut Trial, forgot| {
        for index in AT..trial.streams[PEER].len() {
            trial.edit(PEER, index, |_, event| event.position.0 -= 2);
        }
        trial.streams[PEER].insert(AT, Item::Restart { forgot });
    };
    assert!(planted(|trial| renumber(trial, false)).contains(&Positions));
    let found = planted(|trial| renumber(trial, true));
    assert!(found.contains(&Split) && !found.contains(&Positions), "{found:?}");
}

#[test]
fn a_lost_disk_does_not_excuse_a_skip() {
    let skip = |trial: &mut Trial| trial.streams[PEER][AT] = Item::Restart { forgot: true };
    assert_eq!(planted(skip), [SilentSkip]);
}

#[test]
fn an_accepted_event_that_nobody_delivers_is_caught() {
    let mut trial = Trial::new("");
    trial.streams.iter_mut().for_each(|stream| drop(stream.pop()));
    assert_eq!(trial.breaches(), [AcceptedLost]);
    assert_eq!(trial.report().figures.misses, 8);
}

#[test]
fn a_refused_event_that_is_delivered_is_caught() {
    assert_eq!(planted(|trial| trial.calls[AT].1 = Answer::Unknown), []);
    assert_eq!(planted(|trial| trial.calls[AT].1 = Answer::Refused), [RefusedDelivered]);
}

#[test]
fn a_receipt_with_another_position_is_caught() {
    let wrong = |trial: &mut Trial| {
        let Answer::Accepted(receipt) = &mut trial.calls[AT].1 else { panic!("it was accepted") };
        receipt.position.0 += 1;
    };
    assert_eq!(planted(wrong), [WrongReceipt]);
}

#[test]
fn a_publishers_events_out_of_order_are_caught() {
    let mut trial = Trial::new("");
    let same_peer = trial.calls.windows(2).position(|two| two[0].0.peer == two[1].0.peer).unwrap();
    trial.exchange(same_peer, same_peer + 1);
    assert_eq!(trial.breaches(), [PublisherOrder]);
    trial.runner.ordered_calls = false;
    assert_eq!(trial.breaches(), [], "the two calls overlapped");
}

#[test]
fn an_event_that_sorts_before_one_already_delivered_is_caught() {
    let mut trial = Trial::new("");
    trial.exchange(AT, AT + 40);
    assert!(trial.breaches().contains(&Causality));
    assert!(trial.report().figures.sort_skew_ms > 1000);
    trial.runner.clock_error = 5 * SECOND;
    assert!(!trial.breaches().contains(&Causality));
}

#[test]
fn a_survivor_that_never_catches_up_is_caught_and_a_dead_peer_is_not() {
    assert_eq!(planted(|trial| trial.streams[PEER].truncate(AT)), [NoProgress]);
    let mut trial =
        Trial::new("[[fault]]\nname = 'x'\nat_s = 1\non.first_contacts = 1\ndo.stop.how = 'crash'");
    trial.streams[0].truncate(5);
    assert_eq!((trial.breaches(), trial.report().figures.misses), (vec![], 0));
}

#[test]
fn a_delivery_is_a_miss_from_just_after_forty_rounds() {
    let mut trial = Trial::new("");
    let last = trial.calls.len() - 1;
    let deadline = trial.calls[last].0.at + LATENCY + 4 * SECOND;
    for (late, error, misses) in [(0, 0, 0), (MS, 0, 1), (MS, MS, 0)] {
        trial.edit(PEER, last, |at, _| *at = deadline + late);
        trial.runner.clock_error = error;
        let figures = trial.report().figures;
        assert_eq!((figures.misses, figures.never_delivered), (misses, 0));
    }
}

#[test]
fn a_newcomer_must_be_told_where_its_stream_starts() {
    let mut trial = Trial::new("[[fault]]\nname = 'x'\nat_s = 2\ndo.join = 1");
    trial.streams[8].drain(..AT);
    assert_eq!(trial.breaches(), [SilentSkip]);
    trial.streams[8].insert(0, lost(0, AT));
    let figures = trial.report().figures;
    assert_eq!((figures.violations, figures.misses, figures.lost_gaps), (0, 0, 0));
}

#[test]
fn cheaters_may_publish_anything_but_honest_peers_must_agree_on_it() {
    let mut trial = Trial::new("cheaters.share = 0.125");
    let cheater = trial.schedule.peers.iter().position(|plan| plan.cheater).unwrap();
    let index = trial.calls.iter().position(|(call, _)| call.peer == cheater as u32).unwrap();
    trial.edit_everywhere(index, |event| event.payload = "one version".into());
    trial.streams[cheater].reverse();
    assert_eq!(trial.breaches(), []);
    trial.edit((cheater + 1) % 8, index, |_, event| event.payload = "another".into());
    assert!(trial.breaches().contains(&Split));
}

#[test]
fn pass_conditions_see_only_their_scope_and_fail_on_nothing() {
    let limit = |scope| format!("[[pass]]\nscope = {scope}\nat_most.'latency_ms.max' = 600\n");
    let scopes =
        ["{}", "{ to_s = 5 }", "{ group = 'x' }", "{ group = 'not x' }", "{ from_s = 11 }"];
    let fault =
        "[[fault]]\nname = 'x'\nat_s = 1\non.first_contacts = 1\ndo.jump_wall_clock_s = 1\n";
    let mut trial = Trial::new(&(scopes.map(limit).concat() + fault));
    trial.edit(PEER, trial.calls.len() - 1, |at, _| *at += SECOND);
    let report = trial.report();
    let passed: Vec<_> = report.conditions[3..].iter().map(|verdict| verdict.passed).collect();
    assert_eq!((report.passed, passed), (false, vec![false, true, true, false, false]));
}

/// Saves and loads the histories of some of eight machines.
fn through_files(trial: &Trial, machines: std::ops::Range<u32>) -> History {
    let folder = tempfile::tempdir().unwrap();
    let save = |machine| {
        let path = folder.path().join(format!("{machine}.history"));
        trial.history(machine, 8).save(&path).unwrap();
        path
    };
    History::load(&machines.map(save).collect::<Vec<_>>()).unwrap()
}

fn busy_trial() -> Trial {
    let mut scenario = Trial::new("").schedule.scenario;
    scenario.load.rate = 500.0;
    Trial::of(&scenario)
}

#[test]
fn the_files_of_several_machines_merge_into_the_history_of_one() {
    let trial = busy_trial();
    let (merged, whole) = (through_files(&trial, 0..8), trial.history(0, 1));
    assert!(History { runner: whole.runner.clone(), ..merged } == whole);
}

#[test]
fn a_bug_on_one_machine_is_caught_whoever_keeps_that_page() {
    for index in (300..4500).step_by(1000) {
        let mut trial = busy_trial();
        trial.edit(PEER, index, |_, event| event.id.sequence += 1);
        let report = judge(&through_files(&trial, 0..8), &Scope::default());
        assert!(report.figures.violations > 0 && report.figures.worlds == 2, "{report}");
    }
}

#[test]
fn the_calls_of_a_lost_machine_are_not_taken_for_inventions() {
    let report = judge(&through_files(&busy_trial(), 1..8), &Scope::default());
    assert_eq!(
        report.breaches.counts,
        [(NoProgress, 1)].into(),
        "only its silent peer is at fault"
    );
}

#[test]
fn every_page_outlasts_the_loss_of_three_machines_in_a_row() {
    let report = judge(&through_files(&busy_trial(), 3..8), &Scope::default());
    assert!(report.breaches.counts.keys().eq(&[NoProgress]), "{report}");
}

/// A perfect run on the reference workload, delivered in one shared block a round.
fn in_blocks(peers: u32, seconds: f64, machine: u32, machines: u32) -> History {
    let mut scenario = Scenario { peers, seconds, ..Scenario::default() };
    scenario.churn.per_minute = 0.0;
    let schedule = Schedule::new(&scenario);
    let ids: Vec<_> = schedule.peers.iter().map(|plan| PeerId(plan.secret)).collect();
    let mut recorder = Recorder::new(&schedule, Runner { machine, machines, ..Runner::default() });
    let mut record = |peer, at, what| recorder.record(Observation { peer, at, what });
    let ours = || (machine..peers).step_by(machines as usize);
    ours().for_each(|p| record(p, 0, What::Started { id: ids[p as usize], forgot: false }));
    let calls: Vec<_> = schedule.calls().collect();
    for calls in calls.chunk_by(|a, b| a.at / (100 * MS) == b.at / (100 * MS)) {
        let events: Vec<_> = calls.iter().map(|call| event_of(&schedule, &ids, call)).collect();
        let at = |peer: u32| calls[0].at + LATENCY + (calls[0].at ^ u64::from(peer)) % 251 * MS;
        for (call, event) in calls.iter().zip(&events).filter(|(c, _)| c.peer % machines == machine)
        {
            let answer = Answer::Accepted(Receipt { id: event.id, position: event.position });
            record(call.peer, call.at, What::Called(*call));
            record(call.peer, at(call.peer), What::Answered { call: call.number, answer });
        }
        let block = Arc::new(Block::new(Round(0), Position(calls[0].number.into()), events));
        ours().for_each(|peer| record(peer, at(peer), What::DeliveredShared(block.clone())));
    }
    recorder.finish()
}

#[test]
fn shared_blocks_are_judged_like_any_deliveries() {
    let figures = judge(&in_blocks(200, 5.0, 0, 1), &Scope::default()).figures;
    assert_eq!((figures.violations, figures.misses), (0, 0));
    assert_eq!(figures.owed_pairs, 200 * figures.calls);
}

#[test]
#[ignore = "a benchmark: cargo test --release -p murmuration-lab at_full_scale -- --ignored --nocapture"]
fn at_full_scale() {
    let start = std::time::Instant::now();
    let history = in_blocks(10_000, 150.0, 0, 1);
    println!("recorded in {:?}", start.elapsed());
    println!("{}\njudged by {:?}", judge(&history, &Scope::default()), start.elapsed());
    drop(history);

    let folder = tempfile::tempdir().unwrap();
    let paths: Vec<_> = (0..40).map(|machine| folder.path().join(machine.to_string())).collect();
    (0..).zip(&paths).for_each(|(n, path)| in_blocks(1000, 300.0, n, 40).save(path).unwrap());
    let sizes = || paths.iter().map(|path| path.metadata().unwrap().len());
    println!("40 machines: {} bytes, {:?} at most", sizes().sum::<u64>(), sizes().max());
    let start = std::time::Instant::now();
    let report = judge(&History::load(&paths).unwrap(), &Scope::default());
    println!("{report}\nmerged and judged in {:?}", start.elapsed());
}
