//! Errors, as a client sees them.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use murmuration::{BadPlace, GivenUp, PublishError, Refused, Stopped};

use crate::Problem;

#[derive(Clone, Debug)]
pub(super) struct ApiError {
    pub status: StatusCode,
    pub problem: Problem,
}

impl ApiError {
    pub fn new(status: StatusCode, code: impl ToString, message: impl ToString) -> Self {
        Self { status, problem: Problem::new(code, message) }
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub fn not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn too_large(message: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
    }

    pub fn unavailable(code: impl ToString, message: impl ToString) -> Self {
        let problem = Problem::unavailable(code, message);
        Self { status: StatusCode::SERVICE_UNAVAILABLE, problem }
    }

    pub fn busy(message: impl ToString, wait: Duration) -> Self {
        Self { status: StatusCode::TOO_MANY_REQUESTS, problem: Problem::busy(message, wait) }
    }
}

impl From<Refused> for ApiError {
    fn from(refused: Refused) -> Self {
        PublishError::from(refused).into()
    }
}

impl From<BadPlace> for ApiError {
    fn from(error: BadPlace) -> Self {
        Self::bad_request(error)
    }
}

impl From<GivenUp> for ApiError {
    fn from(given_up: GivenUp) -> Self {
        let mut problem = Problem::from(given_up);
        if given_up.needs_repair {
            problem.message += " (use `murmuration repair`)";
        }
        Self { status: StatusCode::CONFLICT, problem }
    }
}

impl From<Stopped> for ApiError {
    fn from(stopped: Stopped) -> Self {
        match stopped {
            Stopped::GivenUp(given_up) => given_up.into(),
            Stopped::UnknownHistory(_) | Stopped::ChecksumNeeded(_) | Stopped::Lost(_) => {
                Self { status: StatusCode::CONFLICT, problem: stopped.into() }
            }
            stopped => PublishError::from(stopped).into(),
        }
    }
}

impl From<PublishError> for ApiError {
    fn from(error: PublishError) -> Self {
        let status = match error {
            PublishError::Refused(Refused::TooLarge) => StatusCode::PAYLOAD_TOO_LARGE,
            PublishError::Refused(Refused::KeyReused) => StatusCode::CONFLICT,
            PublishError::Refused(Refused::Busy { .. }) => StatusCode::TOO_MANY_REQUESTS,
            PublishError::Refused(Refused::NotLive(_) | Refused::Leaving)
            | PublishError::Stopped(_) => StatusCode::SERVICE_UNAVAILABLE,
            PublishError::Refused(Refused::Client(_)) => StatusCode::FORBIDDEN,
            PublishError::Skipped => StatusCode::FAILED_DEPENDENCY,
            PublishError::Unknown => StatusCode::GATEWAY_TIMEOUT,
        };
        Self { status, problem: error.into() }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let seconds = self.problem.retry_after_ms.map(|ms| ms.div_ceil(1000).max(1));
        let header = seconds.map(|seconds| [(RETRY_AFTER, seconds)]);
        (self.status, header, Json(self.problem)).into_response()
    }
}
