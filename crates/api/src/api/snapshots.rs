//! The game's snapshots.

use std::time::Duration;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use murmuration::{
    Bookmark, HistoryId, MAX_SNAPSHOT_BYTES, Node, Position, Snapshot, SnapshotError, Stopped,
};
use serde::Deserialize;
use tokio::time::timeout;

use super::request::Upload;
use super::{Api, ApiError, Shared, request};
use crate::SnapshotReport;
use crate::api::memory::IsReader;

/// How long a request waits before it reports progress instead. The download goes on regardless.
const WAIT: Duration = Duration::from_secs(5);

/// The stream that a snapshot was made from.
#[derive(Deserialize)]
struct Origin {
    history: Option<HistoryId>,
    checksum: Option<u32>,
}

pub(super) async fn put(
    State(api): Shared,
    place: Result<Path<String>, PathRejection>,
    uri: Uri,
    mut body: Upload,
) -> Result<Json<SnapshotReport>, ApiError> {
    if api.game.has_module() {
        return Err(SnapshotError::HasModule.into());
    }
    let upload = api.node.begin_snapshot();
    let Origin { history, checksum } = request::query(&uri)?;
    let place =
        place.map(|it| it.0).unwrap_or_default().parse::<Bookmark>()?.with(history, checksum)?;
    body.size_within(MAX_SNAPSHOT_BYTES).ok_or(SnapshotError::TooLarge)?;
    // Only one upload is in memory at a time.
    let _turn = api.snapshot_upload.lock().await;
    let bytes = body.read(MAX_SNAPSHOT_BYTES).await?.ok_or(SnapshotError::TooLarge)?;
    // A place that was given up is refused as that, even if it is ahead.
    let place = api.node.verify(place).await?.unwrap_or(place);
    Ok(Json(upload.finish(place, bytes).await?.into()))
}

pub(super) async fn get(
    State(api): Shared,
    reader: Option<Extension<IsReader>>,
    uri: Uri,
) -> Result<Response, ApiError> {
    #[derive(Deserialize)]
    struct Wanted {
        #[serde(default)]
        at_least: u64,
        at_most: Option<u64>,
    }
    let Wanted { at_least, at_most } = request::query(&uri)?;
    if let Some(at_most) = at_most {
        api.require_module()?;
        let own = api.node.own_snapshot(Position(at_most.saturating_add(1)), false).await?;
        let message =
            format!("this peer holds no snapshot from position {at_least} through {at_most}");
        let own = own.filter(|it| it.position.0 >= at_least);
        return answer(
            &api,
            own.ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, "no_snapshot", message))?,
            false,
        );
    }
    let (node, is_game) = (&api.node, reader.is_none() && !api.game.has_module());
    let search = if is_game { Node::snapshot } else { Node::read_snapshot };
    let Ok(found) = timeout(WAIT, search(node, Position(at_least))).await else {
        let doing = match api.node.snapshot_progress() {
            Some((received, all)) => format!("fetched {received} of {all} bytes"),
            None => "still looking for a snapshot".to_owned(),
        };
        return Err(ApiError::unavailable("fetching", format!("{doing}; ask again")));
    };
    let snapshot = found?.ok_or_else(|| {
        let message = format!(
            "no snapshot at or after position {at_least} is sealed and within reach; ask again later, and \
             check that every copy of the game hands over the same bytes at the same positions"
        );
        ApiError::new(StatusCode::NOT_FOUND, "no_snapshot", message)
    })?;
    answer(&api, snapshot, is_game)
}

fn answer(api: &Api, snapshot: Snapshot, is_game: bool) -> Result<Response, ApiError> {
    let checksum = snapshot.checksum.map(|it| [("murmuration-checksum", it)]);
    let place = [("murmuration-place", snapshot.bookmark().to_string())];
    let size = snapshot.bytes.len();
    let numbers = [("murmuration-position", snapshot.position.0), ("content-length", size as u64)];
    let kind = [(CONTENT_TYPE, "application/octet-stream")];
    let body = api.downloads.share(snapshot, is_game)?.body(size);
    Ok((numbers, kind, place, checksum, body).into_response())
}

impl From<SnapshotError> for ApiError {
    fn from(error: SnapshotError) -> Self {
        let status = match error {
            SnapshotError::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            SnapshotError::NotDelivered(_)
            | SnapshotError::Desync(_)
            | SnapshotError::HasModule => StatusCode::CONFLICT,
            SnapshotError::Stopped(
                Stopped::GivenUp(_)
                | Stopped::UnknownHistory(_)
                | Stopped::ChecksumNeeded(_)
                | Stopped::Lost(_),
            ) => StatusCode::CONFLICT,
            SnapshotError::Disk(_) => StatusCode::INSUFFICIENT_STORAGE,
            SnapshotError::Stopped(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self { status, problem: error.into() }
    }
}
