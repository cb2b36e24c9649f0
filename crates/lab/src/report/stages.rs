//! Where the time went, by the peers' own measurements.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use murmuration_core::{Histogram, Role, RoundState, Source, Stage, Wait};
use serde::Serialize;

use crate::history::{Counts, Timings, Waits};
use crate::schedule::PeerIx;

/// How many of the peers with the most slow rounds are named.
const SLOWEST_PEERS: usize = 8;

/// The stages of the rounds under load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct StageTable {
    /// For each stage, the times at all peers and at those of each role.
    pub times_ms: BTreeMap<Stage, BTreeMap<String, Spread>>,
    /// For each role, the rounds by what they waited for.
    pub waits: BTreeMap<Role, Waits>,
    /// The peers with the most slow rounds.
    pub slowest_peers: Vec<(PeerIx, Waits)>,
    /// The slow rounds of each second of the load, over all peers.
    pub by_second: BTreeMap<u32, Waits>,
    /// How often an open round was found in a new state.
    pub states: BTreeMap<RoundState, u64>,
    /// The seats' prevotes, by where their sets came from.
    pub prevotes: BTreeMap<Source, u64>,
}

/// The quantiles of one stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Spread {
    /// How many times were measured.
    pub count: u64,
    /// The median.
    pub p50: u32,
    /// The 90th percentile.
    pub p90: u32,
    /// The 99th.
    pub p99: u32,
    /// The last.
    pub max: u32,
}

impl Spread {
    fn of(histogram: &Histogram) -> Self {
        let count: u64 = histogram.values().sum();
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| {
            let mut seen = 0;
            let reaches = |&(_, times): &(&u32, &u64)| {
                seen += times;
                seen * 100 >= count * percent
            };
            histogram.iter().find(reaches).map_or(0, |(&ms, _)| ms)
        });
        Self { count, p50, p90, p99, max }
    }
}

impl StageTable {
    /// The table of what the peers measured.
    pub fn of(timings: &Timings) -> Self {
        let mut times_ms = BTreeMap::<_, BTreeMap<_, _>>::new();
        let mut all = BTreeMap::new();
        for (role, stages) in &timings.stages.times_ms {
            all.add(stages);
            for (&stage, histogram) in stages {
                times_ms.entry(stage).or_default().insert(name(role), Spread::of(histogram));
            }
        }
        for (stage, histogram) in all {
            times_ms.entry(stage).or_default().insert("all".into(), Spread::of(&histogram));
        }
        let mut slowest_peers = Vec::from_iter(timings.by_peer.clone());
        slowest_peers.sort_by_key(|(_, waits)| Reverse(waits.values().sum::<u64>()));
        slowest_peers.truncate(SLOWEST_PEERS);
        let (waits, by_second) = (timings.stages.waits.clone(), timings.by_second.clone());
        let (states, prevotes) = (timings.stages.states.clone(), timings.stages.prevotes.clone());
        Self { times_ms, waits, slowest_peers, by_second, states, prevotes }
    }
}

/// What JSON calls a role, a stage or a wait.
fn name(it: &impl Serialize) -> String {
    serde_json::to_value(it).ok().and_then(|it| Some(it.as_str()?.into())).unwrap_or_default()
}

/// The slow rounds, with the commonest reason first.
fn reasons(waits: &Waits) -> String {
    let mut slow = Vec::from_iter(waits.iter().filter(|it| *it.0 != Wait::Nothing));
    slow.sort_by_key(|it| Reverse(it.1));
    Vec::from_iter(slow.iter().map(|(wait, count)| format!("{} {count}", name(wait)))).join(", ")
}

fn listed(counts: &BTreeMap<impl Serialize, u64>) -> String {
    Vec::from_iter(counts.iter().map(|(it, count)| format!("{} {count}", name(it)))).join(", ")
}

impl fmt::Display for StageTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.waits.is_empty() {
            return Ok(());
        }
        let columns = Vec::from_iter(["all".into()].into_iter().chain(self.waits.keys().map(name)));
        let mut row = |label: &str, cells: &mut dyn Iterator<Item = String>| {
            let cells = String::from_iter(cells.map(|cell| format!(" {cell:<21}")));
            writeln!(f, "{}", format!("  {label:<20}{cells}").trim_end())
        };
        row("ms: p50/p90/p99/max", &mut columns.iter().cloned())?;
        for (stage, spreads) in &self.times_ms {
            let cell =
                |Spread { p50, p90, p99, max, .. }: &Spread| format!("{p50}/{p90}/{p99}/{max}");
            let mut cells = columns.iter().map(|it| spreads.get(it).map_or("-".into(), cell));
            row(&name(stage), &mut cells)?;
        }
        for (role, waits) in &self.waits {
            let all: u64 = waits.values().sum();
            let slow = all - waits.get(&Wait::Nothing).unwrap_or(&0);
            let text = format!("{slow} of {all} at a {}: {}", name(role), reasons(waits));
            writeln!(f, "  {:<14} {}", "slow rounds", text.trim_end_matches([':', ' ']))?;
        }
        writeln!(f, "  {:<14} {}", "states", listed(&self.states))?;
        writeln!(f, "  {:<14} {}", "prevotes", listed(&self.prevotes))?;
        for (peer, waits) in self.slowest_peers.iter().take(3) {
            writeln!(f, "  {:<14} {peer}: {}", "slowest peer", reasons(waits))?;
        }
        Ok(())
    }
}
