//! Measures what a run costs its machine, by the operating system's own counters.

use std::collections::{BTreeMap, HashMap};

use procfs::net::DeviceStatus;
use procfs::prelude::*;
use procfs::process::Process;
use procfs::{KernelStats, Meminfo, ProcResult};

use super::lateness::Lateness;
use super::namespace;
use crate::history::{Offset, Usage};
use crate::schedule::PeerIx;

const MIB: f64 = 1024.0 * 1024.0;

/// What one process has used over some time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// What its socket sent, with all headers, by its own count.
    pub socket_bytes: u64,
    /// Its processor time.
    pub cpu_us: u64,
    /// How long its first thread was ready to run and had no core.
    pub waiting_us: u64,
    /// How often it synced its log.
    pub syncs: u64,
    /// How long that took in all.
    pub sync_us: u64,
    /// The memory that it held at the end.
    pub memory_bytes: u64,
    /// Whether it had a seat at the end.
    pub is_seated: bool,
    /// The parcels that it admitted as a hub.
    pub admitted_parcels: u64,
}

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
    /// The processor time of each second that a peer spent in a role.
    roles: BTreeMap<&'static str, Spans>,
    busy_s: f64,
    stolen_s: f64,
    harness_s: f64,
    waiting_us: u64,
    syncs: Spans,
    round_trips: Spans,
    router: Lateness,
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

impl Sample {
    /// The part of these totals that came after the `earlier` ones.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            socket_bytes: self.socket_bytes - earlier.socket_bytes,
            cpu_us: self.cpu_us - earlier.cpu_us,
            waiting_us: self.waiting_us.saturating_sub(earlier.waiting_us),
            syncs: self.syncs - earlier.syncs,
            sync_us: self.sync_us - earlier.sync_us,
            admitted_parcels: self.admitted_parcels.saturating_sub(earlier.admitted_parcels),
            ..*self
        }
    }

    fn role(&self) -> &'static str {
        match (self.admitted_parcels, self.is_seated) {
            (0, false) => "member",
            (0, true) => "seat",
            _ => "hub",
        }
    }
}

/// What the kernel knows of a process's use since its start. Not every kernel counts waiting.
pub fn process_costs(pid: u32) -> ProcResult<Sample> {
    let process = Process::new(pid as i32)?;
    let stat = process.stat()?;
    Ok(Sample {
        cpu_us: (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second(),
        memory_bytes: stat.rss * procfs::page_size(),
        waiting_us: process.schedstat().map_or(0, |stat| stat.run_delay / 1000),
        ..Sample::default()
    })
}

impl Reading {
    fn now() -> ProcResult<Self> {
        let cpu = KernelStats::current()?.total;
        let interrupts = cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
        let busy_ticks = cpu.user + cpu.nice + cpu.system + interrupts;
        let interfaces = procfs::net::dev_status()?;
        let unrouted = interfaces.get(namespace::DEVICE).map_or(0, |device| device.sent_drop);
        let unread = overflowed_datagrams().ok_or("/proc/net/snmp has no UDP counters")?;
        Ok(Self {
            at: std::time::Instant::now(),
            busy_s: busy_ticks as f64 / procfs::ticks_per_second() as f64,
            stolen_s: cpu.steal.unwrap_or(0) as f64 / procfs::ticks_per_second() as f64,
            harness_s: process_costs(std::process::id())?.cpu_us as f64 / 1e6,
            interfaces,
            overflowed_datagrams: unrouted + unread,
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
        self.roles.entry(sample.role()).or_default().add(1, sample.cpu_us);
        self.waiting_us += sample.waiting_us;
        let sync_ms = sample.sync_us / sample.syncs.max(1) / 1000;
        self.usage.slowest_sync_ms = self.usage.slowest_sync_ms.max(sync_ms);
        self.syncs.add(sample.syncs, sample.sync_us);
        self.usage.socket_bytes += sample.socket_bytes;
    }

    /// Adds one second of the router.
    pub fn routed(&mut self, lateness: Lateness) {
        self.router.add(lateness);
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
            mean_router_lag_ms: self.router.total_us as f64
                / 1e3
                / self.router.packets.max(1) as f64,
            worst_router_lag_ms: self.router.worst_us as f64 / 1e3,
            harness_cores: self.harness_s / self.usage.seconds.max(1.0),
            peer_cores: cpu_us as f64 / 1e6 / samples.max(1) as f64,
            peer_waiting_share: self.waiting_us as f64 / 1e6 / samples.max(1) as f64,
            busiest_peer_cores: peers().map(cores).fold(0.0, f64::max),
            role_cores: self
                .roles
                .iter()
                .map(|(&role, it)| (role.into(), it.mean_ms() / 1e3))
                .collect(),
            peer_memory_mib: memory_mib().sum::<f64>() / self.peers.len().max(1) as f64,
            largest_peer_memory_mib: memory_mib().fold(0.0, f64::max),
            ..self.usage.clone()
        }
    }
}
