//! Tickets, and giving a running peer a checkpoint or other contacts.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;

use super::request::Upload;
use super::{ApiError, Shared};
use crate::messages::TicketReport;

/// Room for some hundreds of contacts.
const MAX_ROOTS_BYTES: usize = 64 << 10;

pub(super) async fn ticket(State(api): Shared) -> Json<TicketReport> {
    Json(TicketReport { ticket: api.node.ticket().to_string() })
}

pub(super) async fn set(State(api): Shared, mut body: Upload) -> Result<StatusCode, ApiError> {
    api.node.set_roots(body.json(MAX_ROOTS_BYTES).await?);
    Ok(StatusCode::NO_CONTENT)
}
