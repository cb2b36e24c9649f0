//! Tickets, and giving a running peer a checkpoint or other contacts.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use murmuration::Coded;

use super::{ApiError, Shared, request};
use crate::messages::TicketReport;

/// Room for some hundreds of contacts.
const MAX_ROOTS_BYTES: usize = 64 << 10;

pub(super) async fn ticket(State(api): Shared) -> Json<TicketReport> {
    Json(TicketReport { ticket: api.node.ticket().to_string() })
}

pub(super) async fn use_ticket(State(api): Shared, body: Body) -> Result<StatusCode, ApiError> {
    let TicketReport { ticket } = request::json(body, MAX_ROOTS_BYTES).await?;
    let used = ticket.parse().and_then(|ticket| api.node.use_ticket(&ticket));
    used.map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, error.code(), error))?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn set(State(api): Shared, body: Body) -> Result<StatusCode, ApiError> {
    api.node.set_roots(request::json(body, MAX_ROOTS_BYTES).await?);
    Ok(StatusCode::NO_CONTENT)
}
