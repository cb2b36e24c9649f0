//! Faults that struck whole machines from outside the harness, declared when the run is checked.
//!
//! They change only who counts as healthy, by the same rules as a scenario's own faults.

use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};

use crate::history::{History, Plan};
use crate::scenario::Direction;
use crate::schedule::{Action, Condition, Effect, Mark, PeerIx, Schedule, Step, micros};

/// One such fault, written `KIND:MACHINES:FROM..TO`.
#[derive(Clone, Debug, PartialEq)]
pub struct Outage {
    name: String,
    effect: Effect,
    machines: Vec<u32>,
    from_unix_us: u64,
    to_unix_us: u64,
}

impl FromStr for Outage {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parts = || {
            let (name, span) = text.rsplit_once(':')?;
            let ((kind, list), (from, to)) = (name.split_once(':')?, span.split_once("..")?);
            let mut machines = Vec::new();
            for range in list.split(',') {
                let (first, last) = range.split_once('-').unwrap_or((range, range));
                machines.extend(
                    first.parse::<u16>().ok()?.into()..=u32::from(last.parse::<u16>().ok()?),
                );
            }
            let to = if to.is_empty() { u64::MAX } else { micros(to.parse().ok()?) };
            Some((name, kind, machines, micros(from.parse().ok()?), to))
        };
        let (name, kind, machines, from_unix_us, to_unix_us) = parts()
            .context("write KIND:MACHINES:FROM..TO, such as cut:0-9,12:1800000060..1800000075")?;
        let effect = match kind {
            "down" | "pause" => Effect::Pause,
            "cut" => Effect::Cut { direction: Direction::Both },
            _ => bail!("the kinds of outage are down, pause and cut"),
        };
        ensure!(from_unix_us < to_unix_us, "an outage must end after it begins");
        Ok(Self { name: name.into(), effect, machines, from_unix_us, to_unix_us })
    }
}

impl Outage {
    /// Works out again who was healthy in a swarm's `history`, given these outages too.
    pub fn declare(outages: &[Self], history: &mut History) -> anyhow::Result<()> {
        if outages.is_empty() {
            return Ok(());
        }
        let zero = history.runner.start_unix_us.context("outages apply to runs with --start-at")?;
        let (mut schedule, machines) = (Schedule::new(&history.scenario), history.runner.machines);
        let placement = history.runner.placement(&schedule)?;
        for (id, outage) in (0..=u32::MAX).rev().zip(outages) {
            let Self { name, effect, .. } = outage.clone();
            let from = outage.from_unix_us.checked_sub(zero).filter(|from| *from < schedule.end);
            let from = from.with_context(|| format!("{name} does not begin within the run"))?;
            let to = (outage.to_unix_us - zero).min(schedule.end);
            ensure!(outage.machines.iter().all(|m| *m < machines), "{name} names no such machine");
            let struck = |peer: &PeerIx| outage.machines.contains(&placement[*peer as usize]);
            let peers = (0..schedule.peers.len() as PeerIx).filter(struck).collect();
            let condition = Arc::new(Condition { id, peers, effect });
            schedule.steps.push(Step { at: from, action: Action::Begin(condition.clone()) });
            schedule.steps.push(Step { at: to, action: Action::End(condition) });
            let (from_s, to_s) = (from as f64 / 1e6, to as f64 / 1e6);
            history
                .runner
                .notes
                .push(format!("declared outage {name}, {from_s:.1} to {to_s:.1} s"));
            schedule.marks.push(Mark { name, span: from..to });
        }
        schedule.steps.sort_by_key(|step| step.at);
        history.plan = Plan::of(&schedule);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Recorder, Runner};
    use crate::scenario::Scenario;
    use crate::schedule::SECOND;

    /// Which machines have healthy peers 25 s into a run of 40 peers on 8 machines.
    fn healthy_machines(outage: &str) -> anyhow::Result<Vec<bool>> {
        let mut scenario = Scenario { peers: 40, ..Scenario::default() };
        scenario.churn = serde_json::from_str(r#"{"per_minute": 0}"#)?;
        let runner =
            Runner { machines: 8, start_unix_us: Some(1000 * SECOND), ..Runner::default() };
        let mut history = Recorder::new(&Schedule::new(&scenario), runner).finish();
        Outage::declare(&[outage.parse()?], &mut history)?;
        let lives = &history.plan.lives[8..16];
        Ok(lives.iter().map(|life| life.healthy_through(25 * SECOND..26 * SECOND)).collect())
    }

    #[test]
    fn an_outage_excuses_only_the_peers_that_it_struck_or_outnumbered() {
        let all_but = |struck: &[usize]| (0..8).map(|m| !struck.contains(&m)).collect::<Vec<_>>();
        assert_eq!(healthy_machines("down:3:1020..").unwrap(), all_but(&[3]));
        assert_eq!(healthy_machines("cut:0,7:1020..1030").unwrap(), all_but(&[0, 7]));
        assert_eq!(healthy_machines("cut:0-3:1020..1030").unwrap(), [false; 8]);
        assert_eq!(healthy_machines("pause:2:1001..1002").unwrap(), all_but(&[]));
    }

    #[test]
    fn an_outage_outside_the_run_is_an_error() {
        for wrong in ["down:3:20..30", "down:8:1020..", "cut:1:1030..1020", "flood:1:1020.."] {
            assert!(healthy_machines(wrong).is_err(), "{wrong}");
        }
    }
}
