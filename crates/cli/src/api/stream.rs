//! The ordered stream, as JSON lines or Server-Sent Events.
//!
//! A stream is pulled by its connection. While a reader does not read, nothing is queued for it; when
//! it goes on, its subscription takes up from the log.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, StreamExt};
use murmuration::{Bookmark, GivenUp, HistoryId, Position, Stopped, Subscription};
use serde::Deserialize;
use tokio::time::timeout;

use super::{Api, ApiError, Shared, cursors, request};
use crate::Item;

const HEARTBEAT: Duration = Duration::from_secs(5);
/// Items go out in writes of about this size, so a round costs a system call or two, not hundreds.
const WRITE_BYTES: usize = 64 * 1024;
/// What an event's line takes besides its payload.
const LINE_BYTES: usize = 240;

/// Where a stream starts.
#[derive(Deserialize)]
pub(super) struct Start {
    after: Option<Position>,
    history: Option<HistoryId>,
    cursor: Option<String>,
}

impl Start {
    pub fn place(&self, api: &Api) -> Result<Option<Bookmark>, ApiError> {
        let after = self.after.map(|position| Bookmark { position, history: self.history });
        let Some(name) = &self.cursor else { return Ok(after) };
        cursors::check_name(name)?;
        Ok(Some(api.cursors.get(name).or(after).unwrap_or_default()))
    }
}

/// One client's stream.
pub(super) struct Reader {
    api: Arc<Api>,
    subscription: Subscription,
    is_given_up: bool,
}

impl Reader {
    /// A stream after a place, unless it could only say that the place was given up. A client that skips
    /// the item which says so thus gets an error when it connects again.
    pub fn new(api: Arc<Api>, after: Bookmark) -> Result<Self, ApiError> {
        api.node.check(after)?;
        if let Some(stands) = api.node.status().stands_through.filter(|it| *it == after.position) {
            return Err(GivenUp { stands, needs_repair: true }.into());
        }
        api.monitor.streams.inc();
        Ok(Self { subscription: api.node.subscribe(after), api, is_given_up: false })
    }

    /// Waits for the next item and takes those that are ready with it. `None` once the stream has
    /// ended. Nothing is lost if the future is dropped.
    pub async fn next_items(&mut self) -> Option<Vec<Item>> {
        if self.is_given_up {
            return None;
        }
        let first = match timeout(HEARTBEAT, self.subscription.next()).await {
            Err(_) => return Some(vec![Item::Heartbeat { state: self.api.node.status().phase }]),
            Ok(Err(Stopped::GivenUp(given_up))) => {
                self.is_given_up = true;
                return Some(vec![given_up.into()]);
            }
            Ok(first) => first.ok()?,
        };
        let (mut items, mut bytes, mut next) = (Vec::new(), 0, Some(first));
        while let Some(delivery) = next {
            let item = Item::new(delivery, &self.subscription);
            bytes += LINE_BYTES;
            match &item {
                Item::Event { payload, .. } => bytes += payload.0.len(),
                Item::Gap(gap) => self.api.monitor.reported(gap),
                _ => {}
            }
            items.push(item);
            next = if bytes < WRITE_BYTES {
                self.subscription.try_next().ok().flatten()
            } else {
                None
            };
        }
        Some(items)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.api.monitor.streams.dec();
    }
}

pub(super) async fn events(
    State(api): Shared,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let after = last_event_id(&headers)?.or(request::query::<Start>(&uri)?.place(&api)?);
    let advice = "say where to start, with after=POSITION (0 is the beginning) or cursor=NAME";
    let reader = Reader::new(api, after.ok_or_else(|| ApiError::bad_request(advice))?)?;

    let accept = headers.get(ACCEPT).and_then(|accept| accept.to_str().ok()).unwrap_or_default();
    let (content_type, write): (_, fn(&Item, &mut Vec<u8>)) =
        if accept.contains("text/event-stream") {
            ("text/event-stream", write_server_sent_event)
        } else {
            ("application/x-ndjson", write_line)
        };
    let batches = stream::unfold(reader, async |mut reader| {
        // The peer shares this thread, and a long replay must not keep it waiting.
        tokio::task::yield_now().await;
        Some((reader.next_items().await?, reader))
    });
    let chunks = batches.map(move |items| {
        let mut chunk = Vec::with_capacity(items.len() * 2 * LINE_BYTES);
        items.iter().for_each(|item| write(item, &mut chunk));
        Ok::<_, Infallible>(chunk)
    });
    let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store")];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

/// An event's ID is `POSITION@HISTORY`, or just the position in a world's first history.
fn event_id(Bookmark { position, history }: Bookmark) -> String {
    match history.unwrap_or_default() {
        HistoryId(0) => position.to_string(),
        history => format!("{position}@{history}"),
    }
}

fn last_event_id(headers: &HeaderMap) -> Result<Option<Bookmark>, ApiError> {
    let Some(id) = headers.get("last-event-id") else { return Ok(None) };
    let place = id.to_str().ok().and_then(|id| {
        let (position, history) = id.split_once('@').unwrap_or((id, "0"));
        Some(Bookmark::new(Position(position.parse().ok()?), HistoryId(history.parse().ok()?)))
    });
    let advice = "Last-Event-ID must be a position, or POSITION@HISTORY";
    place.map(Some).ok_or_else(|| ApiError::bad_request(advice))
}

fn write_line(item: &Item, out: &mut Vec<u8>) {
    serde_json::to_writer(&mut *out, item).expect("an item is plain data, written to memory");
    out.push(b'\n');
}

fn write_server_sent_event(item: &Item, out: &mut Vec<u8>) {
    let kind = match item {
        Item::Event { .. } => "event",
        Item::Gap(_) => "gap",
        Item::Heartbeat { .. } | Item::Unknown => "heartbeat",
    };
    let id = item.resume_after().map(|it| format!("id: {}\n", event_id(it))).unwrap_or_default();
    write!(out, "event: {kind}\n{id}data: ").expect("memory takes every write");
    write_line(item, out);
    out.push(b'\n');
}
