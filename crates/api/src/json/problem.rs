//! Errors as JSON, and the code that each has.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use murmuration::{
    ChangeError, Coded, CommandError, ErrorCode, GivenUp, Node, PublishError, SnapshotError,
    Stopped, SuspendError,
};
use murmuration_game::GameError;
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
    /// With `stopped`, the code of what stopped the peer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<ErrorCode>,
    /// With `given_up`, the last position that stands.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stands: Option<u64>,
    /// With `lost`, the position from which on a snapshot makes up for it. With a ban's `bad_request`, the date
    /// through which it must be signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub through: Option<u64>,
    /// With a cursor's `not_found`, what the commit that creates it must name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<u32>,
}

/// Reads the argument of this name.
#[doc(hidden)]
pub fn parse<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T, Problem> {
    text.parse().map_err(|error| bad_request(format!("`{name}`: {error}")))
}

#[doc(hidden)]
pub fn bad_request(error: impl Display) -> Problem {
    Problem::new(ErrorCode::BadRequest, error)
}

impl Problem {
    /// A problem that a retry will not cure.
    pub fn new(code: impl ToString, message: impl ToString) -> Self {
        Self {
            error: code.to_string(),
            message: message.to_string(),
            retry_after_ms: None,
            cause: None,
            stands: None,
            through: None,
            generation: None,
        }
    }

    /// One of the library's errors, with its own code and delay.
    pub fn of(error: impl Coded) -> Self {
        let retry_after_ms = error.retry_after().map(whole_millis);
        Self { retry_after_ms, ..Self::new(error.code(), error) }
    }

    /// Why a call to publish failed, as its peer [explains](Node::explain) it.
    pub fn of_call(node: &Node, error: PublishError, key: Option<&[u8]>) -> Self {
        Self { message: node.explain(&error, key), ..error.into() }
    }

    /// The peer cannot serve the call in its present state.
    pub fn unavailable(code: impl ToString, message: impl ToString) -> Self {
        Self::new(code, message).retry_after(NOT_LIVE_RETRY)
    }

    /// The caller is over a limit, and should come back after `wait`.
    pub fn busy(message: impl ToString, wait: Duration) -> Self {
        Self::new(ErrorCode::Busy, message).retry_after(wait)
    }

    fn retry_after(self, wait: Duration) -> Self {
        Self { retry_after_ms: Some(whole_millis(wait)), ..self }
    }
}

fn whole_millis(wait: Duration) -> u64 {
    wait.as_micros().div_ceil(1000) as u64
}

impl From<Stopped> for Problem {
    fn from(stopped: Stopped) -> Self {
        match stopped {
            Stopped::GivenUp(given_up) => given_up.into(),
            Stopped::UnknownHistory(_) | Stopped::ChecksumNeeded(_) | Stopped::Diverged => {
                Self::of(stopped)
            }
            Stopped::Lost(through) => Self { through: Some(through.0), ..Self::of(stopped) },
            Stopped::Unreadable(_) => Self::unavailable(ErrorCode::Disk, stopped),
            stopped => {
                let cause = Some(stopped.code());
                Self { cause, ..Self::unavailable(ErrorCode::Stopped, stopped) }
            }
        }
    }
}

impl From<GivenUp> for Problem {
    fn from(given_up: GivenUp) -> Self {
        Self { stands: Some(given_up.stands.0), ..Self::new(ErrorCode::GivenUp, given_up) }
    }
}

impl From<PublishError> for Problem {
    fn from(error: PublishError) -> Self {
        if let PublishError::Stopped(stopped) = error { stopped.into() } else { Self::of(error) }
    }
}

impl From<CommandError> for Problem {
    fn from(error: CommandError) -> Self {
        match error {
            CommandError::Rejected(murmuration::Rejected::CertifiedLater(date)) => {
                Self { through: Some(date.0), ..Self::of(error) }
            }
            CommandError::Stopped(stopped) => stopped.into(),
            _ => Self::of(error),
        }
    }
}

impl From<ChangeError> for Problem {
    fn from(error: ChangeError) -> Self {
        if let ChangeError::Command(error) = error { error.into() } else { Self::of(error) }
    }
}

impl From<SuspendError> for Problem {
    fn from(error: SuspendError) -> Self {
        if let SuspendError::Stopped(stopped) = error { stopped.into() } else { Self::of(error) }
    }
}

impl From<SnapshotError> for Problem {
    fn from(error: SnapshotError) -> Self {
        if let SnapshotError::Stopped(stopped) = error { stopped.into() } else { Self::of(error) }
    }
}

impl From<GameError> for Problem {
    fn from(error: GameError) -> Self {
        if let GameError::Stopped(stopped) = error { stopped.into() } else { Self::of(error) }
    }
}
