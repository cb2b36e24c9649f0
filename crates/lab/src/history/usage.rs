//! What a swarm cost one machine, and how good that machine's clock was.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// One machine's use of its resources while the load ran.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The machine's index.
    pub machine: u32,
    /// How many cores it has.
    pub cores: usize,
    /// How long it was measured. A restarted harness measures from its restart.
    pub seconds: f64,
    /// How many cores were busy on average, with anything at all.
    pub busy_cores: f64,
    /// The same, in the busiest second.
    pub peak_busy_cores: f64,
    /// How many more had work, and were kept waiting by the host of this virtual machine.
    pub stolen_cores: f64,
    /// How many of the busy ones the harness used, its router included.
    pub harness_cores: f64,
    /// The most memory that was in use, by anything at all.
    pub peak_memory_mib: f64,
    /// The share of a core that a running peer used, on average.
    pub peer_cores: f64,
    /// The same for the busiest peer.
    pub busiest_peer_cores: f64,
    /// The same for a member with no seat, a seat and a hub, on average. A peer counts as a hub in each second
    /// in which it admits a parcel.
    #[serde(default)]
    pub role_cores: BTreeMap<String, f64>,
    /// The share of the time in which a peer was ready to run and had no core, on average.
    pub peer_waiting_share: f64,
    /// The mean sync of any peer's slowest second, with whatever the scenario added.
    pub slowest_sync_ms: u64,
    /// The mean of all syncs.
    pub mean_sync_ms: f64,
    /// The real round trip to the first machine's harness, on average.
    pub round_trip_ms: f64,
    /// The most memory that a peer held, on average.
    pub peer_memory_mib: f64,
    /// The same for the largest peer.
    pub largest_peer_memory_mib: f64,
    /// What the peers' sockets sent, by their own count, with IP and UDP headers.
    pub socket_bytes: u64,
    /// How much longer the router held a packet than the scenario says and one tick, on average.
    pub mean_router_lag_ms: f64,
    /// The same, at worst.
    pub worst_router_lag_ms: f64,
    /// What the kernel sent on each interface. Loopback also carries the peers' APIs.
    pub interface_bytes: BTreeMap<String, u64>,
    /// The packets in that. On Ethernet the kernel counts 14 bytes more for each than sockets do.
    pub interface_packets: BTreeMap<String, u64>,
    /// Datagrams that the kernel dropped because a socket's buffer or the router's queue was full.
    pub overflowed_datagrams: u64,
    /// The most by which the harness was late for a call.
    pub latest_call_ms: f64,
    /// The clock's offset from the first machine's, before the run and after it.
    pub clock_offsets: Vec<Offset>,
}

/// How this machine's wall clock stands to the first machine's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Offset {
    /// How far this machine's clock is ahead.
    pub ahead_us: i64,
    /// The most by which that can be wrong: half the round trip of the measurement.
    pub error_us: u64,
}

impl Usage {
    /// The most by which two machines' clocks differ, if no other's is worse than this one's.
    pub fn clock_error_us(&self) -> u64 {
        let applied_us = self.clock_offsets.first().map_or(0, |offset| offset.ahead_us);
        let error_us = |offset: &Offset| offset.ahead_us.abs_diff(applied_us) + offset.error_us;
        2 * self.clock_offsets.iter().map(error_us).max().unwrap_or(0)
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { machine, cores, busy_cores, peak_busy_cores, harness_cores, .. } = self;
        write!(f, "machine {machine}: {busy_cores:.1} of {cores} cores busy ")?;
        write!(f, "(peak {peak_busy_cores:.1}, harness {harness_cores:.2}) ")?;
        write!(f, "and {:.1} stolen; a peer takes ", self.stolen_cores)?;
        let (mean, most) = (self.peer_cores * 100.0, self.busiest_peer_cores * 100.0);
        write!(f, "{mean:.1}% of a core (most {most:.1}%")?;
        for (role, cores) in &self.role_cores {
            write!(f, ", a {role} {:.1}%", cores * 100.0)?;
        }
        write!(f, ") and ")?;
        let (mean, most) = (self.peer_memory_mib, self.largest_peer_memory_mib);
        write!(f, "{mean:.0} MiB (most {most:.0}), and waits for a core ")?;
        let (waiting, sync_ms) = (self.peer_waiting_share * 100.0, self.slowest_sync_ms);
        write!(f, "{waiting:.0}% of the time; slowest sync {sync_ms} ms ")?;
        write!(f, "(mean {:.1}); round trip {:.1} ms; ", self.mean_sync_ms, self.round_trip_ms)?;
        if self.worst_router_lag_ms > 0.0 {
            let (mean, most) = (self.mean_router_lag_ms, self.worst_router_lag_ms);
            write!(f, "router lag {mean:.2} ms (most {most:.0}); ")?;
        }
        write!(f, "sockets sent {:.1} MB", megabytes(self.socket_bytes))?;
        for (name, bytes) in &self.interface_bytes {
            write!(f, ", {name} {:.1}", megabytes(*bytes))?;
        }
        Ok(())
    }
}

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}
