//! The list of players, and showdowns.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use crate::{PlayersReport, RevealedReport, ShowdownCall};
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use futures_util::FutureExt;
use futures_util::future::{self, BoxFuture};
use murmuration::ShowdownError;
use tokio::sync::Mutex;

use super::memory::Asker;
use super::request::{self, Upload};
use super::{ApiError, Shared};

/// Room to name 10,000 players.
const MAX_SHOWDOWN_BYTES: usize = 1 << 20;
/// About what it takes to follow a showdown, besides its players.
const FOLLOWER_BYTES: usize = 64 << 10;

type Outcome = future::Shared<BoxFuture<'static, Result<RevealedReport, ShowdownError>>>;

/// The showdowns that are being followed, by the hash of the request. A follower outlives its callers, as it
/// may have yet to reveal. So it holds its own room, and a caller that asks again joins it.
#[derive(Clone, Default)]
pub(super) struct Followers(Arc<Mutex<HashMap<blake3::Hash, Outcome>>>);

pub(super) async fn players(State(api): Shared) -> Json<PlayersReport> {
    Json(api.node.players().into())
}

pub(super) async fn commit_reveal(
    State(api): Shared,
    asker: Asker,
    mut body: Upload,
) -> Result<Json<RevealedReport>, ApiError> {
    let text = body.bytes(MAX_SHOWDOWN_BYTES, |size| 2 * size).await?;
    let key = blake3::hash(text.as_deref().unwrap_or_default());
    let call: ShowdownCall = request::parse(text, MAX_SHOWDOWN_BYTES)?;
    let outcome = {
        let (call, body, mut open) = (call, body, api.followers.0.lock().await);
        match open.entry(key) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                let room = api.memory.lasting(asker, FOLLOWER_BYTES + body.room.bytes())?;
                let begun =
                    call.begin(&api.node).map_err(|it| ApiError::bad_request(it.message))?;
                let (outcome, followers) = (begun.boxed().shared(), api.followers.clone());
                tokio::spawn(outcome.clone().then(async move |_| {
                    followers.0.lock().await.remove(&key);
                    drop(room);
                }));
                new.insert(outcome).clone()
            }
        }
    };
    Ok(Json(outcome.await?))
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
