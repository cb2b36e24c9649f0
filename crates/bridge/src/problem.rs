//! Errors as JSON, and the code that each has.

use std::time::Duration;

use murmuration::{CommandError, GivenUp, PublishError, Refused, Rejected, SnapshotError, Stopped};
use serde::{Deserialize, Serialize};

/// When to come back to a peer that is not live. A state seldom changes faster.
const NOT_LIVE_RETRY: Duration = Duration::from_secs(1);

/// The body of every error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// A stable code for programs.
    pub error: String,
    /// What happened and what to do about it.
    pub message: String,
    /// When a retry has a fair chance.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// With `given_up`, the last position that stands.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stands: Option<u64>,
    /// With `lost`, the position from which on a snapshot makes up for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub through: Option<u64>,
}

impl Problem {
    /// A problem that a retry will not cure.
    pub fn new(code: impl ToString, message: impl ToString) -> Self {
        Self {
            error: code.to_string(),
            message: message.to_string(),
            retry_after_ms: None,
            stands: None,
            through: None,
        }
    }

    /// The peer cannot serve the call in its present state.
    pub fn unavailable(code: impl ToString, message: impl ToString) -> Self {
        Self::new(code, message).retry_after(NOT_LIVE_RETRY)
    }

    /// The caller is over a limit, and should come back after `wait`.
    pub fn busy(message: impl ToString, wait: Duration) -> Self {
        Self::new("busy", message).retry_after(wait)
    }

    fn retry_after(self, wait: Duration) -> Self {
        Self { retry_after_ms: Some(wait.as_micros().div_ceil(1000) as u64), ..self }
    }
}

impl From<Refused> for Problem {
    fn from(refused: Refused) -> Self {
        match refused {
            Refused::TooLarge => Self::new("too_large", refused),
            Refused::KeyReused => Self::new("key_reused", refused),
            Refused::Busy { retry_after } => Self::busy(refused, retry_after),
            Refused::NotLive(phase) => Self::unavailable(phase, refused),
            Refused::Leaving => Self::unavailable("leaving", refused),
        }
    }
}

impl From<Stopped> for Problem {
    fn from(stopped: Stopped) -> Self {
        match stopped {
            Stopped::GivenUp(given_up) => given_up.into(),
            stopped => Self::unavailable("stopped", stopped),
        }
    }
}

impl From<GivenUp> for Problem {
    fn from(given_up: GivenUp) -> Self {
        Self { stands: Some(given_up.stands.0), ..Self::new("given_up", given_up) }
    }
}

impl From<PublishError> for Problem {
    fn from(error: PublishError) -> Self {
        match error {
            PublishError::Refused(refused) => refused.into(),
            PublishError::Stopped(stopped) => stopped.into(),
            PublishError::Skipped => Self::new("skipped", error),
            PublishError::Unknown => Self::new("unknown", error),
        }
    }
}

impl From<CommandError> for Problem {
    fn from(error: CommandError) -> Self {
        let CommandError::Rejected(rejected) = error else { return Self::new("unknown", error) };
        match rejected {
            Rejected::Forged | Rejected::NoCertificates => Self::new("bad_request", error),
            Rejected::NotLive => Self::unavailable("not_live", error),
            Rejected::NotHolding => Self::new("not_holding", error),
            Rejected::FollowsOnly => Self::new("follows_only", error),
            Rejected::NoHistory => Self::new("no_history", error),
        }
    }
}

impl From<SnapshotError> for Problem {
    fn from(error: SnapshotError) -> Self {
        match error {
            SnapshotError::TooLarge => Self::new("too_large", error),
            SnapshotError::NotDelivered(_) => Self::new("not_delivered", error),
            SnapshotError::Desync(_) => Self::new("desync", error),
            SnapshotError::Disk(_) => Self::new("disk", error),
            SnapshotError::Stopped(stopped) => stopped.into(),
        }
    }
}
