//! The players who are not members.

use serde::{Deserialize, Serialize};

/// Clients of topics.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    /// How many the simulator models for each member.
    pub per_member: f64,
    /// The share of the load's calls that they make.
    pub calls: f64,
    /// How many topics there are. Every call names one.
    pub topics: u32,
    /// The exponent of the topics' Zipf distribution, among calls and among readers.
    pub zipf: f64,
    /// How many topics a client draws.
    pub follows: u32,
    /// How many more run the shipped client. Each follows about a hundredth of the events.
    pub sample: u32,
}

impl Default for Clients {
    fn default() -> Self {
        Self { per_member: 9.0, calls: 0.9, topics: 1000, zipf: 1.0, follows: 2, sample: 50 }
    }
}
