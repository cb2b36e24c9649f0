//! Judges a history against the promises. It knows nothing of the protocol.
//!
//! It sees what a game would: calls, answers, events and gaps, each with a time. Of the faults it
//! knows only who was healthy when.

mod calls;
mod clients;
mod latency;
mod lines;
mod measure;
mod recovery;
mod sample;
mod streams;
#[cfg(test)]
mod tests;
mod upload;
mod worlds;

use std::ops::Range;

use murmuration_core::EventId;

use crate::history::{CallRecord, History, Millis, Payload, Seen, Stream, millis};
pub use crate::report::{Breach, Violations};
use crate::report::{Figures, Group, Report, Verdict};
use crate::scenario::{Pass, Scenario, Scope};
use crate::schedule::{Audience, Life, PeerIx, Reach};
use measure::View;

/// A history, with what every part of the check needs to know of it.
struct Case<'a> {
    history: &'a History,
    /// For each event, the honest peer's call that it came from.
    calls: Vec<Option<&'a CallRecord>>,
    /// For each event, when an honest peer first delivered it.
    first_delivered: Vec<Option<Millis>>,
    /// For each peer, whether any fault ever strikes it.
    struck: Vec<bool>,
    audience: Option<Audience>,
    /// 40 rounds.
    deadline: Millis,
    /// By how much two recorded times may be out.
    clock_error: Millis,
}

/// Judges a history. Violations are counted over all of it, and the figures within `scope`.
pub fn judge(history: &History, scope: &Scope) -> Report {
    let case = Case::new(history);
    let mut violations = Violations::default();
    let worlds = worlds::worlds(&case, &mut violations);
    let genuine = calls::check(&case, &worlds, &mut violations);
    streams::check(&case, &genuine, &mut violations);
    sample::check(&case, &mut violations);

    let total = violations.counts.values().sum();
    let mut measured: Vec<(Scope, Figures)> = Vec::new();
    let mut figures = |scope: &Scope| {
        if let Some((_, figures)) = measured.iter().find(|(known, _)| known == scope) {
            return figures.clone();
        }
        let figures = View::new(&case, scope).figures(total, worlds.len().max(1) as u64);
        measured.push((scope.clone(), figures.clone()));
        figures
    };
    let mut notes = history.runner.notes.clone();
    let mut conditions = standing_verdicts(history, &figures(&Scope::default()));
    for pass in &history.scenario.pass {
        if history.scenario.load.rate >= pass.from_rate {
            conditions.extend(verdicts(pass, &mut figures));
        } else {
            let keys = pass.at_most.keys().chain(pass.at_least.keys());
            let keys: Vec<_> = keys.chain(pass.at_most_times.keys()).cloned().collect();
            let (keys, rate) = (keys.join(", "), pass.from_rate);
            notes.push(format!("limits on {keys} were not applied: they need a rate of {rate}"));
        }
    }
    let plots = View::new(&case, scope).plots();
    let report = Report::new(history, scope, figures(scope), violations, conditions, notes, plots);
    Report { groups: groups(history, scope, &mut figures), ..report }
}

fn groups(
    history: &History,
    scope: &Scope,
    figures: &mut impl FnMut(&Scope) -> Figures,
) -> Vec<Group> {
    let network = &history.scenario.network;
    let regions = network.regions.iter().map(|region| &region.name);
    let names = regions.chain(network.links.iter().map(|class| &class.name));
    let routers = Reach::ALL.map(|reach| reach.name().to_owned());
    let some_but_not_all = 1..history.streams.len();
    let telling = |name: &&String| {
        let peers = history.plan.groups.get(*name).map_or(0, Vec::len);
        scope.group.is_none() && some_but_not_all.contains(&peers)
    };
    let measure = |name: &String| {
        let Figures { misses, latency_ms, upload, .. } =
            figures(&Scope { group: Some(name.clone()), ..scope.clone() });
        Group { name: name.clone(), misses, latency_ms, upload }
    };
    names.chain(&routers).filter(telling).map(measure).collect()
}

/// A stopped world, a hung call and an event that never came fail any run, unless its scenario
/// expects them by setting a limit of its own on the whole run.
fn standing_verdicts(history: &History, whole: &Figures) -> Vec<Verdict> {
    let Scenario { pass, load, .. } = &history.scenario;
    let in_force = |pass: &&Pass| pass.scope == Scope::default() && load.rate >= pass.from_rate;
    let expected = |key: &str| pass.iter().filter(in_force).any(|it| it.at_most.contains_key(key));
    let verdict = |(key, value, limit): (&str, u64, u64)| Verdict {
        key: key.into(),
        scope: Scope::default().to_string(),
        value: Some(value as f64),
        limit: format!("at most {limit}"),
        passed: value <= limit,
    };
    let limits = [
        ("world_stopped_ms", whole.world_stopped_ms, history.deadline().into()),
        ("hung_calls", whole.hung_calls, 0),
        ("never_delivered", whole.never_delivered, 0),
    ];
    limits.into_iter().filter(|(key, ..)| !expected(key)).map(verdict).collect()
}

fn verdicts(pass: &Pass, figures: &mut impl FnMut(&Scope) -> Figures) -> Vec<Verdict> {
    let measured = figures(&pass.scope);
    let verdict = |key: &str, limit: Option<f64>, at_most: bool, wording: String| {
        let value = measured.get(key);
        let holds = |(value, limit)| if at_most { value <= limit } else { value >= limit };
        let passed = value.zip(limit).is_some_and(holds);
        Verdict { key: key.into(), scope: pass.scope.to_string(), value, limit: wording, passed }
    };
    let mut verdicts = Vec::new();
    for (key, &limit) in &pass.at_most {
        verdicts.push(verdict(key, Some(limit), true, format!("at most {limit}")));
    }
    for (key, &limit) in &pass.at_least {
        verdicts.push(verdict(key, Some(limit), false, format!("at least {limit}")));
    }
    for (key, &times) in &pass.at_most_times {
        let baseline = figures(&pass.baseline).get(key).filter(|value| value.is_finite());
        let shown = baseline.map_or("nothing".into(), |baseline| baseline.to_string());
        let wording = format!("at most {times} times {shown} ({})", pass.baseline);
        verdicts.push(verdict(key, baseline.map(|baseline| baseline * times), true, wording));
    }
    verdicts
}

impl<'a> Case<'a> {
    fn new(history: &'a History) -> Self {
        let cheaters = history.streams.iter().zip(&history.plan.lives).filter(|(_, l)| l.cheater);
        let mut hostile: Vec<_> = cheaters.flat_map(|(stream, _)| &stream.ids).collect();
        hostile.sort_unstable();
        let call = |event: &Seen| match event.payload {
            _ if hostile.binary_search(&&event.id.broadcaster).is_ok() => None,
            Payload::Call(number) => history.calls.get(&number),
            Payload::Other(_) => None,
        };
        let mut struck = vec![false; history.streams.len()];
        let faults = history.scenario.faults.iter().filter(|fault| fault.kind.strikes_peers());
        for &peer in faults.filter_map(|fault| history.plan.groups.get(&fault.name)).flatten() {
            struck[peer as usize] = true;
        }
        Self {
            history,
            struck,
            audience: Audience::of(&history.scenario),
            first_delivered: calls::first_deliveries(history),
            calls: history.events.iter().map(call).collect(),
            deadline: history.deadline(),
            clock_error: millis(history.runner.clock_error),
        }
    }

    /// The honest peers. Nothing is promised about what a cheater tells its own game.
    fn peers(&self) -> impl Iterator<Item = (PeerIx, &'a Stream, &'a Life)> + use<'a> {
        let peers = (0..).zip(&self.history.streams).zip(&self.history.plan.lives);
        peers.map(|((peer, stream), life)| (peer, stream, life)).filter(|(.., life)| !life.cheater)
    }

    fn life(&self, peer: PeerIx) -> &'a Life {
        &self.history.plan.lives[peer as usize]
    }

    fn is_in(&self, group: &str, peer: PeerIx) -> bool {
        self.history.plan.groups.get(group).is_some_and(|peers| peers.binary_search(&peer).is_ok())
    }

    /// Whether a call's peer was healthy from the call until an answer was overdue.
    fn made_at_healthy_peer(&self, call: &CallRecord) -> bool {
        let end = (call.scheduled + self.deadline).min(millis(self.history.plan.end));
        self.is_healthy(call.peer, call.scheduled..end)
    }

    /// Whether some try of a call had no definite answer for 40 rounds, at a healthy peer.
    fn hung(&self, call: &CallRecord) -> bool {
        call.unanswered
            .iter()
            .any(|&(made, peer)| self.is_healthy(peer, made..made + self.deadline))
    }

    fn is_healthy(&self, peer: PeerIx, during: Range<Millis>) -> bool {
        healthy(self.life(peer)).any(|span| span.start <= during.start && during.end <= span.end)
    }

    /// An event in words.
    fn event(&self, index: u32) -> String {
        let event = &self.history.events[index as usize];
        let EventId { timestamp, broadcaster, sequence } = event.id;
        let id = format!("{timestamp}-{:.8}..-{sequence}", broadcaster.to_string());
        match event.payload {
            Payload::Call(number) => format!("event {id} (call {number})"),
            Payload::Other(_) => format!("event {id}"),
        }
    }
}

fn healthy(life: &Life) -> impl Iterator<Item = Range<Millis>> + '_ {
    life.healthy.iter().map(|span| millis(span.start)..millis(span.end))
}
