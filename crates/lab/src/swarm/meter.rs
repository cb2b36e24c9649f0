//! Measures what a run costs its machine, by the operating system's own counters.

use std::collections::{BTreeMap, HashMap};

use procfs::net::DeviceStatus;
use procfs::prelude::*;
use procfs::process::Process;
use procfs::{KernelStats, Meminfo, ProcResult};

use super::orders::Sample;
use crate::history::{Offset, Usage};
use crate::schedule::PeerIx;

const MIB: f64 = 1024.0 * 1024.0;

/// The kernel's running totals at one moment.
struct Reading {
    at: std::time::Instant,
    busy_s: f64,
    stolen_s: f64,
    harness_s: f64,
    interfaces: HashMap<String, DeviceStatus>,
    overflowed_datagrams: u64,
}

/// One peer's totals over all its processes.
#[derive(Default)]
struct PeerTotals {
    samples: u64,
    cpu_us: u64,
    memory_bytes: u64,
}

/// Gathers a [`Usage`].
#[derive(Default)]
pub struct Meter {
    usage: Usage,
    last: Option<Reading>,
    peers: BTreeMap<PeerIx, PeerTotals>,
    busy_s: f64,
    stolen_s: f64,
    harness_s: f64,
    waiting_us: u64,
    syncs: Spans,
    round_trips: Spans,
}

/// Lengths of time, added up.
#[derive(Default)]
struct Spans {
    count: u64,
    total_us: u64,
}

impl Spans {
    fn add(&mut self, count: u64, total_us: u64) {
        self.count += count;
        self.total_us += total_us;
    }

    fn mean_ms(&self) -> f64 {
        self.total_us as f64 / 1e3 / self.count.max(1) as f64
    }
}

/// The processor time that this process has used, and the memory that it holds.
pub fn own_cpu_us_and_memory_bytes() -> ProcResult<(u64, u64)> {
    let stat = Process::myself()?.stat()?;
    let cpu_us = (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second();
    Ok((cpu_us, stat.rss * procfs::page_size()))
}

/// How long this process's first thread has waited for a core, if the kernel counts that.
pub fn own_waiting_us() -> u64 {
    Process::myself().and_then(|me| me.schedstat()).map_or(0, |stat| stat.run_delay / 1000)
}

impl Reading {
    fn now() -> ProcResult<Self> {
        let cpu = KernelStats::current()?.total;
        let interrupts = cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
        let busy_ticks = cpu.user + cpu.nice + cpu.system + interrupts;
        Ok(Self {
            at: std::time::Instant::now(),
            busy_s: busy_ticks as f64 / procfs::ticks_per_second() as f64,
            stolen_s: cpu.steal.unwrap_or(0) as f64 / procfs::ticks_per_second() as f64,
            harness_s: own_cpu_us_and_memory_bytes()?.0 as f64 / 1e6,
            interfaces: procfs::net::dev_status()?,
            overflowed_datagrams: overflowed_datagrams()
                .ok_or("/proc/net/snmp has no UDP counters")?,
        })
    }
}

/// Read by hand, since `procfs` insists on UDP-Lite's counters, which Linux 7 no longer has.
fn overflowed_datagrams() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/net/snmp").ok()?;
    let mut lines =
        counters.lines().filter(|line| line.starts_with("Udp:")).map(str::split_whitespace);
    let mut columns = lines.next()?.zip(lines.next()?);
    columns.find(|&(name, _)| name == "RcvbufErrors")?.1.parse().ok()
}

impl Meter {
    /// A meter for the machine with this index.
    pub fn new(machine: u32) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self { usage: Usage { machine, cores, ..Usage::default() }, ..Self::default() }
    }

    /// Reads the kernel's counters. Call it each second of the load.
    pub fn read_machine(&mut self) -> ProcResult<()> {
        let (now, memory, usage) = (Reading::now()?, Meminfo::current()?, &mut self.usage);
        let used_bytes = memory.mem_total - memory.mem_available.unwrap_or(memory.mem_free);
        usage.peak_memory_mib = usage.peak_memory_mib.max(used_bytes as f64 / MIB);
        if let Some(last) = &self.last {
            let (seconds, busy_s) = ((now.at - last.at).as_secs_f64(), now.busy_s - last.busy_s);
            usage.seconds += seconds;
            usage.peak_busy_cores = usage.peak_busy_cores.max(busy_s / seconds.max(1.0));
            usage.overflowed_datagrams += now.overflowed_datagrams - last.overflowed_datagrams;
            for (name, before) in &last.interfaces {
                let Some(now) = now.interfaces.get(name) else { continue };
                if now.sent_bytes > before.sent_bytes {
                    *usage.interface_bytes.entry(name.clone()).or_default() +=
                        now.sent_bytes - before.sent_bytes;
                    *usage.interface_packets.entry(name.clone()).or_default() +=
                        now.sent_packets - before.sent_packets;
                }
            }
            self.busy_s += busy_s;
            self.stolen_s += now.stolen_s - last.stolen_s;
            self.harness_s += now.harness_s - last.harness_s;
        }
        self.last = Some(now);
        Ok(())
    }

    /// Adds one second of one peer.
    pub fn add(&mut self, peer: PeerIx, sample: &Sample) {
        let totals = self.peers.entry(peer).or_default();
        totals.samples += 1;
        totals.cpu_us += sample.cpu_us;
        totals.memory_bytes = totals.memory_bytes.max(sample.memory_bytes);
        self.waiting_us += sample.waiting_us;
        self.usage.slowest_sync_ms = self.usage.slowest_sync_ms.max(sample.slowest_sync_us / 1000);
        self.syncs.add(sample.syncs, sample.sync_us);
        self.usage.socket_bytes += sample.socket_bytes;
        self.usage.lost_bytes += sample.lost_bytes;
    }

    /// Notes how late a call was made.
    pub fn called_late(&mut self, by_us: u64) {
        self.usage.latest_call_ms = self.usage.latest_call_ms.max(by_us as f64 / 1e3);
    }

    /// Notes a measurement of the clock's offset.
    pub fn measured(&mut self, offset: Offset) {
        self.usage.clock_offsets.push(offset);
    }

    /// Notes a round trip to the first machine.
    pub fn timed(&mut self, round_trip_us: u64) {
        self.round_trips.add(1, round_trip_us);
    }

    /// The figures so far.
    pub fn usage(&self) -> Usage {
        let peers = || self.peers.values();
        let cores = |peer: &PeerTotals| peer.cpu_us as f64 / 1e6 / peer.samples as f64;
        let memory_mib = || peers().map(|peer| peer.memory_bytes as f64 / MIB);
        let (cpu_us, samples) = peers().fold((0, 0), |(c, s), p| (c + p.cpu_us, s + p.samples));
        Usage {
            busy_cores: self.busy_s / self.usage.seconds.max(1.0),
            stolen_cores: self.stolen_s / self.usage.seconds.max(1.0),
            mean_sync_ms: self.syncs.mean_ms(),
            round_trip_ms: self.round_trips.mean_ms(),
            harness_cores: self.harness_s / self.usage.seconds.max(1.0),
            peer_cores: cpu_us as f64 / 1e6 / samples.max(1) as f64,
            peer_waiting_share: self.waiting_us as f64 / 1e6 / samples.max(1) as f64,
            busiest_peer_cores: peers().map(cores).fold(0.0, f64::max),
            peer_memory_mib: memory_mib().sum::<f64>() / self.peers.len().max(1) as f64,
            largest_peer_memory_mib: memory_mib().fold(0.0, f64::max),
            ..self.usage.clone()
        }
    }
}
