//! The promises to a client that runs the shipped code: its stream is the world's, less the other topics.

use super::{Breach, Case, Violations};
use crate::history::{Payload, millis};

pub(super) fn check(case: &Case, violations: &mut Violations) {
    let Some(audience) = &case.audience else { return };
    let history = case.history;
    for (number, topics) in (0..).zip(&audience.sample) {
        let stream = history.streams.iter().find_map(|it| it.clients.get(&number));
        let Some((stream, (after, _))) = stream.and_then(|it| Some((it, it.joined?))) else {
            violations.add(Breach::NoProgress, 1, || format!("client {number} never joined"));
            continue;
        };
        let is_owed = |payload| matches!(payload, Payload::Call(it) if topics.contains(&audience.topic_of(it)));
        let mut owed =
            (1..).zip(&history.events).skip(after as usize).filter(|it| is_owed(it.1.payload));
        let mut pairs = stream.events.iter().map(|it| (it, owed.next()));
        let (breach, position) = match pairs
            .find(|((_, at, read), owed)| Some((*at, read)) != *owed)
        {
            Some((&(_, at, _), Some((position, _)))) if position < at => {
                (Breach::SilentSkip, position)
            }
            Some((&(_, at, _), _)) => (Breach::Split, at),
            None => {
                let first = |position: u64| case.first_delivered[position as usize - 1];
                let is_due = |it: &u64| {
                    first(*it).is_some_and(|at| at + case.deadline <= millis(history.plan.end))
                };
                let Some(position) = owed.next().map(|it| it.0).filter(is_due) else { continue };
                (Breach::NoProgress, position)
            }
        };
        violations.add(breach, 1, || {
            format!("client {number} parts from the world at position {position}")
        });
    }
}
