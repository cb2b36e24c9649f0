//! The list of players, and showdowns.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use murmuration::ShowdownError;
use murmuration_bridge::{PlayersReport, RevealedReport, ShowdownCall};

use super::request::Upload;
use super::{ApiError, Shared};

/// Room to name 10,000 players.
const MAX_SHOWDOWN_BYTES: usize = 1 << 20;
/// About what it takes to follow a showdown, besides its players.
const FOLLOWER_BYTES: usize = 64 << 10;

pub(super) async fn players(State(api): Shared) -> Json<PlayersReport> {
    Json(api.node.players().into())
}

pub(super) async fn commit_reveal(
    State(api): Shared,
    mut body: Upload,
) -> Result<Json<RevealedReport>, ApiError> {
    let call: ShowdownCall = body.json(MAX_SHOWDOWN_BYTES).await?;
    let _room = api.memory.lasting(FOLLOWER_BYTES + body.room.bytes())?;
    drop(body);
    let result = call.begin(&api.node).map_err(|problem| ApiError::bad_request(problem.message))?;
    Ok(Json(result.await?))
}

impl From<ShowdownError> for ApiError {
    fn from(error: ShowdownError) -> Self {
        let status = match error {
            ShowdownError::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ShowdownError::NoTimeToReveal => StatusCode::BAD_REQUEST,
            ShowdownError::Lost(_) => StatusCode::CONFLICT,
            ShowdownError::Stopped(stopped) => return stopped.into(),
        };
        Self { status, problem: error.into() }
    }
}
