//! Giving a running peer a checkpoint or other contacts.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;

use super::{ApiError, Shared, request};

/// Room for some hundreds of contacts.
const MAX_ROOTS_BYTES: usize = 64 << 10;

pub(super) async fn set(State(api): Shared, body: Body) -> Result<StatusCode, ApiError> {
    api.node.set_roots(request::json(body, MAX_ROOTS_BYTES).await?);
    Ok(StatusCode::NO_CONTENT)
}
