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
use murmuration::{Bookmark, Cause, GivenUp, HistoryId, Phase, States, Stopped};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};

use super::{Api, ApiError, Shared, cursors, request};
use crate::{Item, Place, Problem};

const HEARTBEAT: Duration = Duration::from_secs(5);
/// A read that fails is repeated for as long as clients repeat a call, and this often.
const REREAD_FOR: Duration = Duration::from_secs(60);
const REREAD_PAUSE: Duration = Duration::from_millis(200);

/// Where a stream starts, and whether it follows the clock.
#[derive(Deserialize)]
pub(super) struct Start {
    after: Option<Place>,
    history: Option<HistoryId>,
    checksum: Option<u32>,
    cursor: Option<String>,
    #[serde(default)]
    pub clock: bool,
}

impl Start {
    pub fn place(&self, api: &Api) -> Result<Option<Bookmark>, ApiError> {
        let after = self.after.map(|it| it.0.with(self.history, self.checksum)).transpose()?;
        let Some(name) = &self.cursor else { return Ok(after) };
        cursors::check_name(name)?;
        Ok(Some(api.cursors.read(&api.node)?.places.remove(name).or(after).unwrap_or_default()))
    }
}

/// One client's stream.
pub(super) struct Reader {
    api: Arc<Api>,
    items: murmuration_bridge::Reader,
    states: States,
    unreadable_since: Option<Instant>,
    has_ended: bool,
}

impl Reader {
    /// A stream after a place, unless it could only say that the place was given up. A client that skips
    /// the item which says so thus gets an error when it connects again.
    pub async fn new(api: Arc<Api>, after: Bookmark, clock: bool) -> Result<Self, ApiError> {
        api.node.check(after)?;
        // The stream compares too, and tells of any other outcome, or of one that a slow disk holds up.
        if let Ok(Err(refusal @ Stopped::ChecksumNeeded(_))) =
            timeout(HEARTBEAT, api.node.verify(after)).await
        {
            return Err(refusal.into());
        }
        let status = api.node.status();
        if after.history > Some(status.history)
            && let Err(unknown @ Stopped::UnknownHistory(_)) = api.node.subscribe(after).try_next()
        {
            return Err(unknown.into());
        }
        if let Some(stands) = status.stands_through.filter(|it| *it == after.position) {
            return Err(GivenUp { stands, needs_repair: true }.into());
        }
        api.monitor.streams.inc();
        let items = murmuration_bridge::Reader::new(&api.node, after, clock);
        let mut states = api.node.states();
        states.try_next();
        Ok(Self { items, states, api, unreadable_since: None, has_ended: false })
    }

    /// Waits for the next item and takes those that are ready with it. `None` once the stream has
    /// ended, which its last item explains. Nothing is lost if the future is dropped.
    pub async fn next_items(&mut self) -> Option<Vec<Item>> {
        if self.has_ended {
            return None;
        }
        let next = tokio::select! {
            biased;
            Some((state, cause)) = self.states.next() => return Some(vec![Item::Heartbeat { state, cause }]),
            next = timeout(HEARTBEAT, read(&mut self.items, &mut self.unreadable_since)) => next,
        };
        let items = match next {
            Err(_) => {
                let status = self.api.node.status();
                vec![Item::Heartbeat { state: status.phase, cause: status.cause }]
            }
            Ok(Err(stopped)) => {
                self.has_ended = true;
                return Some(vec![last_item(stopped)]);
            }
            Ok(Ok(items)) => items,
        };
        for item in &items {
            if let Item::Gap(gap) = item {
                self.api.monitor.reported(gap);
            }
        }
        Some(items)
    }
}

/// The next items, even if the log cannot be read for a while.
async fn read(
    items: &mut murmuration_bridge::Reader,
    unreadable_since: &mut Option<Instant>,
) -> Result<Vec<Item>, Stopped> {
    loop {
        let outcome = items.next_items().await;
        if !matches!(outcome, Err(Stopped::Unreadable(_)))
            || unreadable_since.get_or_insert_with(Instant::now).elapsed() >= REREAD_FOR
        {
            *unreadable_since = None;
            return outcome;
        }
        sleep(REREAD_PAUSE).await;
    }
}

/// Why a stream ends. Clients wait for a peer that has stopped, and raise a refusal.
fn last_item(stopped: Stopped) -> Item {
    if let Stopped::GivenUp(given_up) = stopped {
        return given_up.into();
    }
    match Problem::from(stopped) {
        Problem { cause: Some(_), .. } => {
            Item::Heartbeat { state: Phase::Stopped, cause: Cause::Stopped }
        }
        problem => Item::Refusal(problem),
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
    let after = last_event_id(&headers)?.map_or_else(|| start.place(&api), |it| Ok(Some(it)))?;
    let advice =
        "say where to start, with after=PLACE, after=POSITION (0 is the beginning) or cursor=NAME";
    let after = after.ok_or_else(|| ApiError::bad_request(advice))?;
    let reader = Reader::new(api, after, start.clock).await?;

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
        let mut chunk = Vec::new();
        items.iter().for_each(|item| write(item, &mut chunk));
        Ok::<_, Infallible>(chunk)
    });
    let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store")];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

fn last_event_id(headers: &HeaderMap) -> Result<Option<Bookmark>, ApiError> {
    let place = headers.get("last-event-id").map(|id| id.to_str().unwrap_or_default().parse());
    place.transpose().map_err(|error| ApiError::bad_request(format!("Last-Event-ID: {error}")))
}

fn write_line(item: &Item, out: &mut Vec<u8>) {
    serde_json::to_writer(&mut *out, item).expect("an item is plain data, written to memory");
    out.push(b'\n');
}

fn write_server_sent_event(item: &Item, out: &mut Vec<u8>) {
    let kind = match item {
        Item::Event { .. } => "event",
        Item::Gap(_) => "gap",
        Item::Presence { .. } => "presence",
        Item::Time { .. } => "time",
        Item::Desync { .. } => "desync",
        Item::Refusal(_) => "refusal",
        Item::Heartbeat { .. } | Item::Unknown => "heartbeat",
    };
    let id = item.resume_after().map(|it| format!("id: {it}\n")).unwrap_or_default();
    write!(out, "event: {kind}\n{id}data: ").expect("memory takes every write");
    write_line(item, out);
    out.push(b'\n');
}
