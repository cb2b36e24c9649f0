//! Promises that tie delivered events to the calls that made them.

use std::collections::{HashMap, HashSet};

use murmuration_core::{Position, Receipt};

use super::worlds::World;
use super::{Breach, Case, Violations};
use crate::history::{CallRecord, History, Millis, Payload, Run, fingerprint, millis};
use crate::schedule::is_clients;

/// What is known of the events that were really broadcast.
pub(super) struct Genuine {
    /// How many of them come before each index of the table, and before its end.
    pub before: Vec<u32>,
    /// The last event that every surviving peer must have by the end of the run.
    pub last_due: Option<u32>,
}

pub(super) fn check(case: &Case, worlds: &[World], violations: &mut Violations) -> Genuine {
    let delivered = &case.first_delivered;
    let cheaters = case.history.streams.iter().zip(&case.history.plan.lives);
    let hostile: HashSet<_> =
        cheaters.filter(|(_, life)| life.cheater).flat_map(|(stream, _)| &stream.ids).collect();
    let mut genuine = Genuine { before: vec![0], last_due: None };
    // The event that each call became.
    let mut outcomes = HashMap::new();
    let (mut count, mut last_id) = (0, None);
    for (index, event) in (0..).zip(&case.history.events) {
        // The table also holds what only cheaters claim to have delivered.
        if let Some(first_at) = delivered[index as usize] {
            if last_id.replace(event.id) == Some(event.id) {
                violations.add(Breach::IdReused, 1, || format!("{} has two payloads", event.id));
            }
            if hostile.contains(&event.id.broadcaster)
                || check_origin(case, index, &mut outcomes, violations)
            {
                count += 1;
                if first_at + case.deadline <= millis(case.history.plan.end) {
                    genuine.last_due = Some(index);
                }
            }
        }
        genuine.before.push(count);
    }
    check_answers(case, worlds, &outcomes, violations);
    check_publisher_order(case, &outcomes, violations);
    check_causality(case, delivered, violations);
    genuine
}

/// When each event was first delivered by an honest peer.
pub(super) fn first_deliveries(history: &History) -> Vec<Option<Millis>> {
    // Peers mostly receive the same batches, so each distinct batch is spread out only once.
    let mut batches = HashMap::new();
    let honest = history.streams.iter().zip(&history.plan.lives).filter(|(_, life)| !life.cheater);
    for (at, events) in honest.flat_map(|(stream, _)| stream.deliveries()) {
        batches
            .entry(events)
            .and_modify(|first: &mut Millis| *first = at.min(*first))
            .or_insert(at);
    }
    let mut firsts = vec![None; history.events.len()];
    for (events, at) in batches {
        for first in &mut firsts[events.start as usize..events.end as usize] {
            *first = Some(first.map_or(at, |first: Millis| first.min(at)));
        }
    }
    firsts
}

/// Returns whether the event is the one outcome of a call by its broadcaster.
fn check_origin(
    case: &Case,
    index: u32,
    outcomes: &mut HashMap<u32, u32>,
    violations: &mut Violations,
) -> bool {
    let event = &case.history.events[index as usize];
    let by_caller = |number, call: &CallRecord| {
        if let Some(client) = case.audience.as_ref().and_then(|it| it.client_of(number)) {
            return client.id() == event.id.broadcaster;
        }
        let ids = &case.history.streams[call.peer as usize].ids;
        ids.contains(&event.id.broadcaster) || (ids.is_empty() && !case.history.complete)
    };
    let (breach, problem) = match (event.payload, case.calls[index as usize]) {
        (Payload::Call(number), Some(call)) if by_caller(number, call) => {
            if *outcomes.entry(number).or_insert(index) == index {
                return true;
            }
            (Breach::AtMostOnce, "is the second to come from one call")
        }
        (_, Some(_)) => (Breach::OnlyIfBroadcast, "was published by another peer"),
        (_, None) => (Breach::OnlyIfBroadcast, "has a payload that nobody published"),
    };
    violations.add(breach, 1, || format!("{} {problem}", case.event(index)));
    false
}

fn check_answers(
    case: &Case,
    worlds: &[World],
    outcomes: &HashMap<u32, u32>,
    violations: &mut Violations,
) {
    for (number, call) in &case.history.calls {
        let outcome = outcomes.get(number).copied();
        let (breach, problem) = match (call.accepted, outcome) {
            _ if case.life(call.peer).cheater => continue,
            (Some(_), None) => (Breach::AcceptedLost, "was accepted, and delivered nowhere"),
            (None, Some(_)) if call.refused() => {
                (Breach::RefusedDelivered, "was refused, and delivered")
            }
            (Some((_, receipt)), Some(index))
                if call.receipts_differ || !fits(case, worlds, call, index, receipt) =>
            {
                (Breach::WrongReceipt, "got a receipt for another ID or position")
            }
            _ => continue,
        };
        violations.add(breach, 1, || format!("call {number} at peer {} {problem}", call.peer));
    }
}

/// Whether a receipt names an event and its position at its publisher, or else at any peer.
fn fits(case: &Case, worlds: &[World], call: &CallRecord, index: u32, receipt: u16) -> bool {
    let own = case.history.streams[call.peer as usize].runs();
    let holds = |run: &Run| run.events().contains(&index);
    own.chain(worlds.iter().flat_map(World::runs)).find(holds).is_some_and(|run| {
        let position = Position(run.position) + u64::from(index - run.first);
        fingerprint(&Receipt { id: case.history.events[index as usize].id, position }) == receipt
    })
}

/// Where calls may overtake each other on the way to the peer, only those that do not overlap have
/// an order. Retried calls have none.
fn check_publisher_order(case: &Case, outcomes: &HashMap<u32, u32>, violations: &mut Violations) {
    let mut events: Vec<_> = outcomes.iter().map(|(&number, &index)| (index, number)).collect();
    events.sort_unstable();
    // For each publisher, the latest-made call among its events so far.
    let mut latest = HashMap::new();
    for (index, number) in events {
        let call = &case.history.calls[&number];
        if call.tries > 1 {
            continue;
        }
        // The modelled clients name no event that another must follow, so their calls may overtake.
        let client = is_clients(&case.history.scenario, number)
            .then(|| case.history.events[index as usize].id.broadcaster);
        let member = client.is_none().then_some(call.peer);
        let ordered = case.history.runner.ordered_calls && member.is_some();
        let latest = latest.entry((member, client)).or_insert((call.made, number));
        let accepted_first = call.accepted.is_some_and(|(at, _)| at < latest.0);
        if accepted_first || (ordered && (call.made, number) < *latest) {
            violations.add(Breach::PublisherOrder, 1, || {
                format!("{} follows its publisher's later call {}", case.event(index), latest.1)
            });
        }
        *latest = (call.made, number).max(*latest);
    }
}

fn check_causality(case: &Case, delivered: &[Option<Millis>], violations: &mut Violations) {
    // The earliest delivery of any event with a later key.
    let mut earliest: Option<(Millis, u32)> = None;
    for index in (0..delivered.len() as u32).rev() {
        let Some(first_at) = delivered[index as usize] else { continue };
        if let (Some(call), Some((at, later))) = (case.calls[index as usize], earliest)
            && at + case.clock_error < call.made
        {
            violations.add(Breach::Causality, 1, || {
                let (event, later, made) = (case.event(index), case.event(later), call.made);
                format!("{event}, called at {made} ms, sorts before {later}, delivered at {at} ms")
            });
        }
        earliest = Some(earliest.map_or((first_at, index), |known| known.min((first_at, index))));
    }
}
