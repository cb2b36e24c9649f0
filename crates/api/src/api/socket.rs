//! The stream and publishing, over one WebSocket.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use axum::http::Uri;
use axum::response::Response;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, SinkExt, StreamExt};
use murmuration::{Phase, Post};
use serde::{Deserialize, Serialize};

use super::fanout::Format;
use super::memory::Asker;
use super::publish::{CALL_BYTES, Source};
use super::stream::{Reader, Start};
use super::{Api, ApiError, Shared, publish, request};
use crate::{MAX_BATCH_EVENTS, Outcome, Publication};

/// An upgraded connection has left the server's count, so these have their own. It is within the
/// file descriptors that the server keeps back.
pub(super) const MAX_SOCKETS: usize = 64;
/// Room for a payload that is over the limit, so that it gets an answer and not a closed socket.
const MAX_MESSAGE_BYTES: usize = 64 * 1024;
/// A socket's open calls may come to this much, which is two seconds of a publisher's default limit.
const MAX_OPEN_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Call {
    Publish {
        r#ref: u64,
        #[serde(flatten)]
        event: Publication,
    },
}

/// The one field that the refusal of a call needs.
#[derive(Deserialize)]
struct Numbered {
    r#ref: u64,
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "result")]
struct Reply {
    r#ref: Option<u64>,
    #[serde(flatten)]
    outcome: Outcome,
}

pub(super) async fn upgrade(
    State(api): Shared,
    asker: Asker,
    caller: Source,
    uri: Uri,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, ApiError> {
    let start = request::query::<Start>(&uri)?;
    let reader = start
        .place(&api)?
        .map(|after| Reader::new(api.clone(), asker, after, &start, Format::Line));
    let reader = OptionFuture::from(reader).await.transpose()?;
    let upgrade = upgrade.map_err(|_| ApiError::bad_request("open this path as a WebSocket"))?;
    let slot = api.socket_slots.clone().try_acquire_owned().map_err(|_| {
        let message = format!("a peer serves at most {MAX_SOCKETS} WebSockets; close one");
        ApiError::busy(message, Duration::from_secs(1))
    })?;
    let room = api.memory.lasting(asker, MAX_OPEN_BYTES + MAX_BATCH_EVENTS * CALL_BYTES)?;
    let upgrade = upgrade.max_message_size(MAX_MESSAGE_BYTES).max_frame_size(MAX_MESSAGE_BYTES);
    Ok(upgrade.on_upgrade(async move |socket| {
        // An error means that the client has gone, and there is nobody to tell.
        let _ = converse(socket, api, caller, reader).await;
        drop((slot, room));
    }))
}

async fn converse(
    mut socket: WebSocket,
    api: Arc<Api>,
    caller: Source,
    mut reader: Option<Reader>,
) -> Result<(), axum::Error> {
    caller.iter().for_each(|caller| caller.begin_socket());
    let (mut replies, mut open_bytes) = (FuturesOrdered::new(), 0);
    // A reader ends by itself once the peer has stopped, after its last items.
    let (mut stopped, follows) = (api.node.stopped(), reader.is_some());
    loop {
        tokio::select! {
            _ = &mut stopped, if !follows => break,
            Some(lines) = OptionFuture::from(reader.as_mut().map(Reader::next_lines)) => {
                let Some(mut lines) = lines else { break };
                while let Some(end) = memchr::memchr(b'\n', &lines) {
                    let text = lines.split_to(end + 1).slice(..end).try_into().expect("JSON is UTF-8");
                    socket.feed(Message::Text(text)).await?;
                }
                socket.flush().await?;
                tokio::task::yield_now().await;
            }
            Some((reply, bytes)) = replies.next() => {
                open_bytes -= bytes;
                socket.send(text(&reply)).await?;
            }
            // At the bound the socket is not read, and TCP slows the client down.
            message = socket.recv(), if replies.len() < MAX_BATCH_EVENTS && open_bytes < MAX_OPEN_BYTES => {
                let Some(message) = message.transpose()? else { return Ok(()) };
                let is_call = matches!(message, Message::Text(_) | Message::Binary(_));
                let data = message.into_data();
                if is_call {
                    caller.iter().for_each(|caller| caller.take_message(data.len()));
                    let bytes = data.len();
                    open_bytes += bytes;
                    replies.push_back(answer(&api, &caller, &data).map(move |it| (it, bytes)));
                } else {
                    caller.iter().for_each(|caller| caller.take_control_frame(data.len()));
                    // The library queues a pong for each ping, whether or not the client reads those.
                    socket.flush().await?;
                }
            }
        }
    }
    while let Some((reply, _)) = replies.next().await {
        socket.feed(text(&reply)).await?;
    }
    if api.node.status().phase != Phase::Stopped {
        return socket.close().await;
    }
    let frame = CloseFrame { code: close_code::AWAY, reason: "the peer has stopped".into() };
    socket.send(Message::Close(Some(frame))).await?;
    // Closing a connection with unread bytes would reset it, and the client might lose that frame.
    while socket.recv().await.transpose()?.is_some() {}
    Ok(())
}

impl Api {
    /// Waits for every WebSocket to end, as each does once the peer has stopped.
    pub async fn sockets_closed(&self) {
        _ = self.socket_slots.acquire_many(MAX_SOCKETS as u32).await;
    }
}

fn answer<'a>(
    api: &'a Api,
    caller: &'a Source,
    call: &[u8],
) -> impl Future<Output = Reply> + use<'a> {
    let (r#ref, queued) = match serde_json::from_slice(call) {
        Ok(Call::Publish { r#ref, event }) => {
            let key = event.idempotency_key.as_ref().map(String::as_bytes);
            api.recall(key, event.after);
            (
                Some(r#ref),
                api.publish(
                    caller,
                    Post { topic: event.topic, payload: event.payload.0 },
                    key,
                    false,
                ),
            )
        }
        Err(error) => (
            serde_json::from_slice(call).ok().map(|it: Numbered| it.r#ref),
            Err(ApiError::bad_request(format!("not a publication: {error}"))),
        ),
    };
    async move { Reply { r#ref, outcome: publish::outcome(async { queued?.await }.await) } }
}

fn text(message: &impl Serialize) -> Message {
    Message::text(serde_json::to_string(message).expect("a message is plain data"))
}
