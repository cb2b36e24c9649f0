//! The wall clock's date, which only certificates and tickets go by.

use std::time::{Duration, SystemTime};

use murmuration_core::Date;

pub(crate) fn today() -> Date {
    Date(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The period of trust: past trustees are assumed to keep their vote keys from liars for this long.
pub(crate) const TRUST_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);

/// Whether the period of trust has passed since then.
pub(crate) fn is_expired(then: Option<Date>) -> bool {
    then.is_some_and(|then| then + TRUST_PERIOD < today())
}
