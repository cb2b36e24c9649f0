//! The world time that a round takes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The part of its period that a round takes, in 256ths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub struct Extent {
    start: u8,
    /// None if it lasts to the end of the period.
    end: Option<u8>,
}

impl Extent {
    /// That of a round which ends before its period does.
    pub fn part(start: u8, end: u8) -> Self {
        Self { start, end: Some(end.max(start)) }
    }

    /// That of a round which ends its period.
    pub fn rest(start: u8) -> Self {
        Self { start, end: None }
    }

    /// Whether its round ends the period.
    pub fn ends_period(self) -> bool {
        self.end.is_none()
    }

    /// Its part of an amount for the whole period.
    pub fn share_of(self, amount: u64) -> u64 {
        let Range { start, end } = self.after(0);
        amount.saturating_mul(end - start) / 256
    }

    /// Its start and its end in 256ths of a period, if so many periods came before its own.
    pub fn after(self, periods: u64) -> Range<u64> {
        let at = |fraction: u64| periods.saturating_mul(256).saturating_add(fraction);
        at(self.start.into())..at(self.end.map_or(256, u64::from))
    }
}

/// A whole period.
impl Default for Extent {
    fn default() -> Self {
        Self::rest(0)
    }
}

/// Logs from before ledger version 3 have 0 for a whole period, and 1 for none of it.
impl From<Extent> for u32 {
    fn from(Extent { start, end }: Extent) -> u32 {
        let length = end.map_or(0, |end| u32::from(end - start) << 9 | 1);
        length | u32::from(start) << 1
    }
}

impl From<u32> for Extent {
    fn from(bits: u32) -> Self {
        let start = (bits >> 1) as u8;
        Self { start, end: (bits & 1 == 1).then(|| start.saturating_add((bits >> 9) as u8)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::codec::{pack, unpack};

    #[test]
    fn an_extent_is_stored_where_older_logs_have_a_flag() {
        assert_eq!(unpack(&pack(&false)), Ok(Extent::default()));
        assert_eq!(unpack(&pack(&true)), Ok(Extent::part(0, 0)));
        for extent in [Extent::rest(255), Extent::part(3, 255), Extent::part(255, 255)] {
            assert_eq!(unpack(&pack(&extent)), Ok(extent));
        }
    }
}
