//! Having the peer fetch a module that it has skipped.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;

use super::{ApiError, Shared};

/// The largest module takes about half of this on a slow line.
const PATIENCE: Duration = Duration::from_secs(30);

pub(super) async fn fetch(
    State(api): Shared,
    Path(hash): Path<String>,
) -> Result<StatusCode, ApiError> {
    let hash = hex::FromHex::from_hex(hash)
        .map_err(|_| ApiError::bad_request("a module's hash has 64 hex digits"))?;
    let fetched = tokio::time::timeout(PATIENCE, api.node.fetch_module(hash)).await;
    fetched.map_err(|_| ApiError::not_found("no peer within reach has that module"))??;
    Ok(StatusCode::NO_CONTENT)
}
