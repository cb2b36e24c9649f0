//! Each machine's own count of what it sent and delivered.

use murmuration_lab::schedule::Micros;

pub const NEVER: u32 = u32::MAX;

/// What one machine did.
#[derive(Default)]
pub struct Record {
    /// The calls that it broadcast.
    pub accepted: Vec<u32>,
    /// When it first delivered each call.
    pub delivered_us: Vec<u32>,
    pub duplicates: u64,
    /// Deliveries of what nobody broadcast.
    pub forged: u64,
    /// What it sent during the load.
    pub wire_bytes: u64,
}

impl Record {
    pub fn new(calls: usize) -> Self {
        Self { delivered_us: vec![NEVER; calls], ..Self::default() }
    }

    pub fn deliver(&mut self, call: u32, at: Micros) {
        match self.delivered_us.get_mut(call as usize) {
            Some(first @ &mut NEVER) => *first = at.try_into().expect("a run is under an hour"),
            Some(_) => self.duplicates += 1,
            None => self.forged += 1,
        }
    }
}
