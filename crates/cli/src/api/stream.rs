//! The ordered stream and the tentative one, as JSON lines or Server-Sent Events.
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
use futures_util::stream::{self, Stream, StreamExt};
use murmuration::{Bookmark, Cause, GivenUp, HistoryId, Position, States, Stopped};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Api, ApiError, Shared, cursors, request};
use crate::{Item, TentativeItem};

const HEARTBEAT: Duration = Duration::from_secs(5);

/// Where a stream starts, and whether it follows the clock.
#[derive(Deserialize)]
pub(super) struct Start {
    after: Option<Position>,
    history: Option<HistoryId>,
    cursor: Option<String>,
    #[serde(default)]
    pub clock: bool,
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
    items: murmuration_bridge::Reader,
    states: States,
    is_given_up: bool,
}

impl Reader {
    /// A stream after a place, unless it could only say that the place was given up or that the peer is too
    /// old. A client that skips the item which says so thus gets an error when it connects again.
    pub fn new(api: Arc<Api>, after: Bookmark, clock: bool) -> Result<Self, ApiError> {
        api.node.check(after)?;
        let status = api.node.status();
        if let Some(stands) = status.stands_through.filter(|it| *it == after.position) {
            return Err(GivenUp { stands, needs_repair: true }.into());
        } else if status.cause == Cause::WorldUpdated && after.position >= status.position {
            return Err(Stopped::TooOld.into());
        }
        api.monitor.streams.inc();
        let items = murmuration_bridge::Reader::new(&api.node, after, clock);
        let mut states = api.node.states();
        states.try_next();
        Ok(Self { items, states, api, is_given_up: false })
    }

    /// Waits for the next item and takes those that are ready with it. `None` once the stream has
    /// ended. Nothing is lost if the future is dropped.
    pub async fn next_items(&mut self) -> Option<Vec<Item>> {
        if self.is_given_up {
            return None;
        }
        let next = tokio::select! {
            biased;
            Some((state, cause)) = self.states.next() => return Some(vec![Item::Heartbeat { state, cause }]),
            next = timeout(HEARTBEAT, self.items.next_items()) => next,
        };
        let items = match next {
            Err(_) => {
                let status = self.api.node.status();
                vec![Item::Heartbeat { state: status.phase, cause: status.cause }]
            }
            Ok(Err(Stopped::GivenUp(given_up))) => {
                self.is_given_up = true;
                return Some(vec![given_up.into()]);
            }
            Ok(items) => items.ok()?,
        };
        for item in &items {
            if let Item::Gap(gap) = item {
                self.api.monitor.reported(gap);
            }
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
    let start = request::query::<Start>(&uri)?;
    let after = last_event_id(&headers)?.or(start.place(&api)?);
    let advice = "say where to start, with after=POSITION (0 is the beginning) or cursor=NAME";
    let reader =
        Reader::new(api, after.ok_or_else(|| ApiError::bad_request(advice))?, start.clock)?;

    let batches = stream::unfold(reader, async |mut reader| {
        // The peer shares this thread, and a long replay must not keep it waiting.
        tokio::task::yield_now().await;
        Some((reader.next_items().await?, reader))
    });
    Ok(respond(&headers, batches, label))
}

pub(super) async fn tentative(State(api): Shared, headers: HeaderMap) -> Response {
    let batches = stream::unfold(api.node.tentative(), async |mut stream| {
        let next = timeout(HEARTBEAT, TentativeItem::next_batch(&mut stream)).await;
        Some((next.unwrap_or(Some(vec![TentativeItem::Heartbeat]))?, stream))
    });
    respond(&headers, batches, |item| match item {
        TentativeItem::Likely { .. } => ("likely", None),
        TentativeItem::Confirmed { .. } => ("confirmed", None),
        TentativeItem::Withdrawn { .. } => ("withdrawn", None),
        TentativeItem::Heartbeat => ("heartbeat", None),
    })
}

/// A Server-Sent Event's name, and the place to resume after it.
type Label = (&'static str, Option<Bookmark>);

/// Streams the items in the form that the request asks for.
fn respond<T: Serialize + 'static>(
    headers: &HeaderMap,
    batches: impl Stream<Item = Vec<T>> + Send + 'static,
    label: fn(&T) -> Label,
) -> Response {
    let accept = headers.get(ACCEPT).and_then(|accept| accept.to_str().ok()).unwrap_or_default();
    let is_server_sent = accept.contains("text/event-stream");
    let content_type = if is_server_sent { "text/event-stream" } else { "application/x-ndjson" };
    let chunks = batches.map(move |items| {
        let mut chunk = Vec::new();
        for item in &items {
            match is_server_sent {
                true => write_server_sent_event(item, label(item), &mut chunk),
                false => write_line(item, &mut chunk),
            }
        }
        Ok::<_, Infallible>(chunk)
    });
    let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store")];
    (headers, Body::from_stream(chunks)).into_response()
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

fn write_line(item: &impl Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(&mut *out, item).expect("an item is plain data, written to memory");
    out.push(b'\n');
}

fn label(item: &Item) -> Label {
    let kind = match item {
        Item::Event { .. } => "event",
        Item::Gap(_) => "gap",
        Item::Presence { .. } => "presence",
        Item::Time { .. } => "time",
        Item::Desync { .. } => "desync",
        Item::Heartbeat { .. } | Item::Unknown => "heartbeat",
    };
    (kind, item.resume_after())
}

fn write_server_sent_event(item: &impl Serialize, (kind, place): Label, out: &mut Vec<u8>) {
    let id = place.map(|it| format!("id: {}\n", event_id(it))).unwrap_or_default();
    write!(out, "event: {kind}\n{id}data: ").expect("memory takes every write");
    write_line(item, out);
    out.push(b'\n');
}
