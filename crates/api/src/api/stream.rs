//! The ordered stream, as JSON lines or Server-Sent Events.
//!
//! A stream is pulled by its connection. While a reader does not read, nothing is queued for it; when
//! it goes on, its subscription takes up from the log. Streams have [a thread of their own](crate::server), and
//! [share what they can](super::fanout).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, StreamExt};
use murmuration::{Bookmark, Bytes, Cause, GivenUp, HistoryId, Phase, States, Stopped};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::fanout::{Format, SharedReader};
use super::line::{write_event, write_item};
use super::memory::{Asker, Room};
use super::{Api, ApiError, Shared, cursors, request};
use crate::server::IsStream;
use crate::{Delivered, Item, Place, Problem};

/// A stream takes no more items at once than fill this. A round then costs a system call or two.
const CHUNK_BYTES: usize = 56 << 10;
/// What a stream can hold while its client does not read: a chunk, and the largest item.
const STREAM_BYTES: usize = 96 << 10;
/// Room for an event with a small payload.
const USUAL_LINE_BYTES: usize = 640;
const HEARTBEAT: Duration = Duration::from_secs(5);
/// A read that fails is repeated for as long as clients repeat a call, and this often.
const REREAD_FOR: Duration = Duration::from_secs(60);
const REREAD_PAUSE: Duration = Duration::from_millis(200);

/// Where a stream starts, whether it follows the clock, and whether it goes on past a lost gap.
#[derive(Deserialize)]
pub(super) struct Start {
    after: Option<Place>,
    history: Option<HistoryId>,
    checksum: Option<u32>,
    cursor: Option<String>,
    #[serde(default)]
    clock: bool,
    #[serde(default)]
    allow_gaps: bool,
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
    format: Format,
    items: SharedReader,
    states: States,
    state: (Phase, Cause),
    unreadable_since: Option<Instant>,
    /// It outlasts a wait that is dropped, as a WebSocket's is at each ping.
    heartbeat_due: Option<Instant>,
    has_ended: bool,
    _room: Room,
}

impl Reader {
    /// A stream after a place, unless it could only say that the place was given up, or is past a gap. A client that skips
    /// the item which says so thus gets an error when it connects again.
    pub async fn new(
        api: Arc<Api>,
        asker: Asker,
        after: Bookmark,
        &Start { clock, allow_gaps, .. }: &Start,
        format: Format,
    ) -> Result<Self, ApiError> {
        let _room = api.memory.lasting(asker, STREAM_BYTES)?;
        api.node.check(after)?;
        if after.is_past_a_gap() && !allow_gaps {
            return Err(Stopped::Lost(after.position).into());
        }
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
        let items = crate::Reader::new(&api.node, after, clock).allowing_gaps(allow_gaps);
        let items = Arc::new(items.into());
        let mut states = api.node.states();
        let state = states.try_next().unwrap_or((Phase::Stopped, Cause::Stopped));
        Ok(Self {
            api,
            format,
            items,
            states,
            state,
            unreadable_since: None,
            heartbeat_due: None,
            has_ended: false,
            _room,
        })
    }

    /// Waits for the text of the next item, and takes those that are ready with it. `None` once the stream has
    /// ended, which its last item explains. Nothing is lost if the future is dropped.
    pub async fn next_lines(&mut self) -> Option<Bytes> {
        if self.has_ended {
            return None;
        }
        let due = *self.heartbeat_due.get_or_insert_with(|| Instant::now() + HEARTBEAT);
        let read = read(&self.api, (&self.items, self.format), &mut self.unreadable_since);
        let next = tokio::select! {
            biased;
            Some(state) = self.states.next() => {
                self.state = state;
                None
            }
            next = timeout_at(due, read) => next.ok(),
        };
        self.heartbeat_due = None;
        self.api.fanout.park(&self.items);
        let item = match next {
            Some(Ok(lines)) => return Some(lines),
            Some(Err(stopped)) => {
                self.has_ended = true;
                last_item(stopped)
            }
            None => Item::Heartbeat { state: self.state.0, cause: self.state.1 },
        };
        Some(encode(|out| write_item(&item, self.format, out)))
    }
}

/// The text of the next items, even if the log cannot be read for a while.
async fn read(
    api: &Api,
    (items, format): (&SharedReader, Format),
    unreadable_since: &mut Option<Instant>,
) -> Result<Bytes, Stopped> {
    let mut lines = Vec::new();
    let mut take = |event: Option<Delivered>, item: &dyn Fn() -> Item| {
        if lines.is_empty() {
            lines.reserve(CHUNK_BYTES + USUAL_LINE_BYTES);
        }
        match event {
            Some(event) if api.monitor.streams.get() > 1 => {
                let text = || encode(|out| write_event(event, format, out));
                lines.extend_from_slice(&api.fanout.line(event.place, format, text));
            }
            Some(event) => write_event(event, format, &mut lines),
            None => {
                let item = item();
                if let Item::Gap(gap) = &item {
                    api.monitor.reported(gap);
                }
                write_item(&item, format, &mut lines);
            }
        }
        lines.len() < CHUNK_BYTES
    };
    loop {
        let outcome = api.fanout.read(items, &mut take).await;
        if !matches!(outcome, Err(Stopped::Unreadable(_)))
            || unreadable_since.get_or_insert_with(Instant::now).elapsed() >= REREAD_FOR
        {
            *unreadable_since = None;
            return outcome.map(|()| lines.into_boxed_slice().into());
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
    asker: Asker,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let start = request::query::<Start>(&uri)?;
    let after = last_event_id(&headers)?.map_or_else(|| start.place(&api), |it| Ok(Some(it)))?;
    let advice =
        "say where to start, with after=PLACE, after=POSITION (0 is the beginning) or cursor=NAME";
    let after = after.ok_or_else(|| ApiError::bad_request(advice))?;

    let accept = headers.get(ACCEPT).and_then(|accept| accept.to_str().ok()).unwrap_or_default();
    let (content_type, format) = match accept.contains("text/event-stream") {
        true => ("text/event-stream", Format::ServerSentEvent),
        false => ("application/x-ndjson", Format::Line),
    };
    let reader = Reader::new(api, asker, after, &start, format).await?;
    let chunks = stream::unfold(reader, async |mut reader| {
        Some((Ok::<_, Infallible>(reader.next_lines().await?), reader))
    });
    // It reads nothing until its connection has moved to the streams' thread. No call may follow it there.
    let moved = stream::once(tokio::task::yield_now()).flat_map(|()| stream::empty());
    let headers =
        [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store"), (CONNECTION, "close")];
    Ok((headers, Extension(IsStream), Body::from_stream(moved.chain(chunks))).into_response())
}

fn last_event_id(headers: &HeaderMap) -> Result<Option<Bookmark>, ApiError> {
    let place = headers.get("last-event-id").map(|id| id.to_str().unwrap_or_default().parse());
    place.transpose().map_err(|error| ApiError::bad_request(format!("Last-Event-ID: {error}")))
}

fn encode(write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut text = Vec::with_capacity(USUAL_LINE_BYTES);
    write(&mut text);
    text.into_boxed_slice().into()
}
