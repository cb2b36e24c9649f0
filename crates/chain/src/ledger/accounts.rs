//! What each publisher may publish, and what it has.

use serde::{Deserialize, Serialize};

use crate::parcel::{HELLO_INDEX, MAX_PARCEL_BYTES};
use crate::types::{MAX_PAYLOAD_BYTES, Round, Settings, World};

/// A publisher's usage is its bytes of about this many recent rounds.
pub const USAGE_ROUNDS: u64 = 32;
/// Parcels enough for the largest event, wherever in a parcel it starts.
const MIN_PARCELS_PER_ROUND: u64 = (MAX_PAYLOAD_BYTES / 1000 + 2) as u64;

/// The limits that a world puts on each publisher, and on all together.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    pub bytes_per_round: u32,
    pub parcels_per_round: u8,
    pub capacity_per_round: u64,
}

impl Limits {
    pub fn of(world: &World) -> Self {
        Self::with(&Settings::of(world), world.round_ms)
    }

    pub(super) fn with(settings: &Settings, round_ms: u32) -> Self {
        let bytes = u64::from(settings.publisher_bytes_per_s) * u64::from(round_ms) / 1000;
        let parcels =
            (2 * bytes / MAX_PARCEL_BYTES as u64).clamp(MIN_PARCELS_PER_ROUND, HELLO_INDEX.into());
        let capacity = u64::from(settings.capacity_bytes_per_s) * u64::from(round_ms) / 1000;
        Self {
            bytes_per_round: bytes.min(1 << 20) as u32,
            parcels_per_round: parcels as u8,
            capacity_per_round: capacity,
        }
    }

    /// The usage above which a publisher's parcels are void. It leaves room for one full round.
    pub fn usage(&self) -> u64 {
        u64::from(self.bytes_per_round) * USAGE_ROUNDS
            + u64::from(self.parcels_per_round) * MAX_PARCEL_BYTES as u64
    }
}

/// Bytes published, fading by a 32nd each round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    bytes: u32,
    /// The low bits of the round in which `bytes` was right.
    round: u32,
}

impl Usage {
    /// In whole numbers, so that every machine gets the same answer.
    pub fn at(self, round: Round) -> u64 {
        let mut rounds = (round.0 as u32).wrapping_sub(self.round);
        let (mut bytes, mut factor) =
            (u64::from(self.bytes), (1u64 << 32) - (1u64 << 32) / USAGE_ROUNDS);
        while rounds > 0 && bytes > 0 {
            if rounds & 1 == 1 {
                bytes = (bytes * factor) >> 32;
            }
            (rounds, factor) = (rounds >> 1, (factor * factor) >> 32);
        }
        bytes
    }

    pub fn add(&mut self, round: Round, bytes: usize) {
        let bytes = u32::try_from(self.at(round) + bytes as u64).unwrap_or(u32::MAX);
        *self = Self { bytes, round: round.0 as u32 };
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    /// The sequence number that the publisher's next parcel must have.
    pub sequence: u16,
    pub usage: Usage,
    /// The first round for which peers pass on a hello of its own.
    pub next_hello: Round,
}
