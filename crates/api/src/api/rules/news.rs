//! The game's news, as an endless stream of JSON lines.

use std::convert::Infallible;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::Uri;
use axum::http::header::{CACHE_CONTROL, CONNECTION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, StreamExt};
use murmuration::{Node, Stopped};
use murmuration_game::Cursor;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::timeout;

use super::feed::Reading;
use super::runner::Board;
use crate::api::memory::Asker;
use crate::api::{ApiError, Shared, request};
use crate::server::IsStream;

/// A stream takes no more lines at once than fill this.
const CHUNK_BYTES: usize = 56 << 10;
const HEARTBEAT: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Start {
    after: Option<String>,
    #[serde(default)]
    allow_gaps: bool,
}

pub(in crate::api) async fn news(
    State(api): Shared,
    asker: Asker,
    uri: Uri,
) -> Result<Response, ApiError> {
    let Start { after, allow_gaps } = request::query(&uri)?;
    let after: Option<Cursor> = after.map(|it| it.parse()).transpose()?;
    api.require_module()?;
    let (room, board) = (api.memory.lasting(asker, 2 * CHUNK_BYTES)?, api.game.board.clone());
    let reading = api.consult(|board| match after {
        Some(cursor) => Some(Reading::after(cursor, allow_gaps)),
        None => board.view.is_level().then(|| board.feed.tail(allow_gaps)),
    });
    let reading = reading.await?;
    let chunks = stream::unfold((board, reading, api.node.clone(), room), async |mut stream| {
        Some((
            Ok::<_, Infallible>(next_lines(&mut stream.0, &mut stream.1, &stream.2).await?),
            stream,
        ))
    });
    // It reads nothing until its connection has moved to the streams' thread.
    let moved = stream::once(tokio::task::yield_now()).flat_map(|()| stream::empty());
    let headers = [
        (CONTENT_TYPE, "application/x-ndjson"),
        (CACHE_CONTROL, "no-store"),
        (CONNECTION, "close"),
    ];
    Ok((headers, Extension(IsStream), Body::from_stream(moved.chain(chunks))).into_response())
}

/// There are none once the game has stopped, or after a gap that is not allowed.
async fn next_lines(
    board: &mut watch::Receiver<Board>,
    reading: &mut Reading,
    node: &Node,
) -> Option<Vec<u8>> {
    if reading.has_ended {
        return None;
    }
    let mut text = Vec::new();
    let has_more = |it: &Board| {
        // Until the state is loaded, the feed cannot tell where it will begin.
        if it.view.module().is_some() {
            text = it.feed.read(reading, CHUNK_BYTES);
        }
        let is_given_up = |place| matches!(node.check(place), Err(Stopped::GivenUp(_)));
        if text.is_empty()
            && it.waiting.is_none()
            && it.view.will_never_reach(reading.cursor(), is_given_up)
        {
            text = it.feed.turn_back(reading);
        }
        !text.is_empty() || it.ended.is_some()
    };
    match timeout(HEARTBEAT, board.wait_for(has_more)).await.map(drop) {
        Ok(()) => Some(text).filter(|it| !it.is_empty()),
        Err(_) => Some(b"{\"type\":\"heartbeat\"}\n".into()),
    }
}
