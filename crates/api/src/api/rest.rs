//! Suspending the peer before its machine sleeps, and resuming it.

use axum::extract::State;
use axum::http::StatusCode;

use super::{ApiError, Shared};
use crate::Problem;

pub(super) async fn suspend(State(api): Shared) -> Result<StatusCode, ApiError> {
    let refusal = |why| ApiError { status: StatusCode::CONFLICT, problem: Problem::from(why) };
    api.node.suspend().await.map_err(refusal)?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn resume(State(api): Shared) -> StatusCode {
    api.node.resume();
    StatusCode::NO_CONTENT
}
