//! Pass conditions, and the part of a run that they look at.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Limits on a report's figures, which are named by their keys, such as `latency_ms.p99`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pass {
    /// The part of the run that the limits apply to.
    pub scope: Scope,
    /// Upper limits.
    pub at_most: BTreeMap<String, f64>,
    /// Lower limits.
    pub at_least: BTreeMap<String, f64>,
    /// Upper limits, as multiples of the same figure in `baseline`.
    pub at_most_times: BTreeMap<String, f64>,
    /// The part of the run that `at_most_times` compares with.
    pub baseline: Scope,
    /// The limits apply only at this rate of calls or more. The report says so if they did not.
    pub from_rate: f64,
}

/// A window of time and a group of peers. The default is everything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Limiting the report's figures (violations are always counted)")]
pub struct Scope {
    /// Only these peers: a fault's, region's or link class's name, "newcomers", or "not NAME".
    #[arg(long)]
    pub group: Option<String>,
    /// Only from this second of the load.
    #[arg(long, value_name = "S")]
    pub from_s: Option<f64>,
    /// Only up to this second of the load.
    #[arg(long, value_name = "S")]
    pub to_s: Option<f64>,
    /// Only before this fault first strikes, less 40 rounds in which calls are still under way.
    #[arg(long, value_name = "FAULT")]
    pub before: Option<String>,
    /// Only from when this fault first strikes to when it last ends.
    #[arg(long, value_name = "FAULT")]
    pub during: Option<String>,
    /// Only after this fault last ends.
    #[arg(long, value_name = "FAULT")]
    pub after: Option<String>,
    /// Start the window this much later.
    #[arg(long, value_name = "S")]
    pub wait_s: Option<f64>,
    /// End the window this long after it starts, at the latest.
    #[arg(long, value_name = "S")]
    pub for_s: Option<f64>,
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            self.group.as_ref().map(|group| format!("peers: {group}")),
            self.from_s.map(|from_s| format!("from {from_s} s")),
            self.to_s.map(|to_s| format!("to {to_s} s")),
            self.before.as_ref().map(|fault| format!("before {fault}")),
            self.during.as_ref().map(|fault| format!("during {fault}")),
            self.after.as_ref().map(|fault| format!("after {fault}")),
            self.wait_s.map(|wait_s| format!("less the first {wait_s} s")),
            self.for_s.map(|for_s| format!("for {for_s} s")),
        ];
        let parts: Vec<_> = parts.into_iter().flatten().collect();
        f.write_str(&if parts.is_empty() { "the whole run".into() } else { parts.join(", ") })
    }
}
