//! The versions of the ledger that there are.

use serde::{Deserialize, Serialize};

/// Names the ledger's rules and layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerVersion(pub u16);

impl LedgerVersion {
    /// That of log formats 7 and 8.
    pub const V0: Self = Self(0);
    /// The first that a ledger names.
    pub const V1: Self = Self(1);
    /// In it no one clock can move the world's date by over a day.
    pub const V2: Self = Self(2);
    /// In it the round that seals a ban is that ban's last, even if it is void there. Large councils have more feeders,
    /// and large worlds two shifts of hubs.
    pub const V3: Self = Self(3);
    /// In it a former member may return at once, a lone voter takes tenders, and replaced voters sit on until the named
    /// bear as many liars. Only from it on may the owner activate a module of ABI 2.
    pub const V4: Self = Self(4);
    /// The last that this release knows. New worlds are founded in it.
    pub const NEWEST: Self = Self::V4;
    /// Stands in for a later release in tests. In it, joins and leaves take positions in every world.
    #[cfg(feature = "lab")]
    pub const NEXT: Self = Self(Self::NEWEST.0 + 1);
}
