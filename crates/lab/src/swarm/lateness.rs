//! How well the router keeps to the scenario's delays.

/// How much longer the router has held packets than the scenario says, beyond one tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness {
    /// How many packets it has passed on.
    pub packets: u64,
    /// By how much they were late, in all.
    pub total_us: u64,
    /// The most by which one was.
    pub worst_us: u64,
}

impl Lateness {
    /// Adds a packet that was this late.
    pub fn note(&mut self, late_us: u64) {
        self.add(Self { packets: 1, total_us: late_us, worst_us: late_us });
    }

    /// Adds other packets to these.
    pub fn add(&mut self, other: Self) {
        self.packets += other.packets;
        self.total_us += other.total_us;
        self.worst_us = self.worst_us.max(other.worst_us);
    }
}
