//! A reliable stream of bytes between a client and a gateway, over WebTransport or a WebSocket.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use futures_util::stream::BoxStream;
use futures_util::{Sink, SinkExt, StreamExt, future, sink, stream};
use murmuration_client::ConnectionId;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use wtransport::{RecvStream, SendStream};

/// A browser shows a WebSocket's message only once it is whole, and a client must see that bytes are coming.
const CHUNK_BYTES: usize = 16 << 10;
/// A window and the largest message fit this. A far end that lets more pile up has stopped reading.
const MAX_UNSENT_BYTES: usize = 8 << 20;
/// The last bytes of a connection, such as the reason for a refusal, have this long to leave.
const LINGER: Duration = Duration::from_secs(1);

/// Each ping is answered outside the gateway's budget, so a far end may send so many, and then one in this time.
const PINGS: (u32, Duration) = (8, Duration::from_millis(500));

/// What came on a connection: bytes, or else its end.
pub(super) type Arrival = (ConnectionId, Option<Bytes>);

pub(super) struct Pipe {
    sink: Pin<Box<dyn Sink<Bytes, Error = ()> + Send>>,
    stream: BoxStream<'static, Bytes>,
}

pub(super) fn web_socket_limits() -> Option<WebSocketConfig> {
    let most = Some(2 * CHUNK_BYTES);
    let config = WebSocketConfig::default().max_message_size(most).max_frame_size(most);
    Some(
        config
            .read_buffer_size(4 << 10)
            .write_buffer_size(0)
            .max_write_buffer_size(4 * CHUNK_BYTES),
    )
}

impl Pipe {
    pub fn of_web_socket(
        socket: WebSocketStream<impl AsyncRead + AsyncWrite + Unpin + Send + 'static>,
    ) -> Self {
        let (sink, stream) = socket.split();
        let sink = sink.sink_map_err(drop).with(|bytes| future::ok(Message::Binary(bytes)));
        // A proxy's pings count as empty messages, which are charged for too.
        let opened = Instant::now();
        let stream = stream.scan(0u32, move |pings, message| {
            future::ready(match message {
                Ok(Message::Binary(bytes)) => Some(bytes),
                Ok(Message::Ping(_) | Message::Pong(_)) => {
                    *pings += 1;
                    (PINGS.1 * pings.saturating_sub(PINGS.0) <= opened.elapsed()).then(Bytes::new)
                }
                _ => None,
            })
        });
        Self { sink: Box::pin(sink), stream: stream.boxed() }
    }

    /// The `connection` is only kept open.
    pub fn of_web_transport(
        connection: impl Send + 'static,
        (send, receive): (SendStream, RecvStream),
    ) -> Self {
        let sink = sink::unfold((send, connection), async |mut state, bytes: Bytes| {
            state.0.write_all(&bytes).await.map(|()| state).map_err(drop)
        });
        let stream = stream::unfold(receive, async |mut receive| {
            let chunk = receive.quic_stream_mut().read_chunk(CHUNK_BYTES, true).await.ok()??;
            Some((chunk.bytes, receive))
        });
        Self { sink: Box::pin(sink), stream: stream.boxed() }
    }
}

/// The state machine's end of a connection. Dropping it closes that.
pub(super) struct Outlet {
    queue: mpsc::UnboundedSender<Bytes>,
    unsent: Arc<AtomicUsize>,
    _open: oneshot::Sender<()>,
}

/// The socket's end.
pub(super) struct Pump {
    queue: mpsc::UnboundedReceiver<Bytes>,
    unsent: Arc<AtomicUsize>,
    closed: oneshot::Receiver<()>,
}

pub(super) fn outlet() -> (Outlet, Pump) {
    let ((sender, queue), (_open, closed)) = (mpsc::unbounded_channel(), oneshot::channel());
    let unsent = Arc::<AtomicUsize>::default();
    (Outlet { queue: sender, unsent: unsent.clone(), _open }, Pump { queue, unsent, closed })
}

fn weight(bytes: &Bytes) -> usize {
    bytes.len() + 2 * size_of::<Bytes>()
}

impl Outlet {
    /// Returns false if the connection should be dropped.
    pub fn send(&self, bytes: Bytes) -> bool {
        self.unsent.fetch_add(weight(&bytes), Relaxed) < MAX_UNSENT_BYTES
            && self.queue.send(bytes).is_ok()
    }
}

impl Pump {
    /// Waits for a pipe, moves bytes both ways until either end closes, and then reports the end.
    pub async fn run(
        self,
        id: ConnectionId,
        opening: impl Future<Output = Option<Pipe>>,
        arrivals: mpsc::Sender<Arrival>,
    ) {
        let Self { mut queue, unsent, closed } = self;
        let work = async {
            let Pipe { mut sink, mut stream } = opening.await?;
            let write = async {
                let mut batch = Vec::new();
                while queue.recv_many(&mut batch, 256).await > 0 {
                    let mut chunk = BytesMut::new();
                    for part in batch.iter().flat_map(|it| it.chunks(CHUNK_BYTES)) {
                        if chunk.len() + part.len() > CHUNK_BYTES {
                            sink.send(chunk.split().freeze()).await.ok()?;
                        }
                        chunk.extend_from_slice(part);
                    }
                    sink.send(chunk.freeze()).await.ok()?;
                    unsent.fetch_sub(batch.drain(..).map(|it| weight(&it)).sum(), Relaxed);
                }
                Some(())
            };
            let read = async {
                while let Some(bytes) = stream.next().await {
                    arrivals.send((id, Some(bytes))).await.ok()?;
                }
                Some(())
            };
            // The far end's last words may still be read after a write has failed.
            tokio::select! { end = read => end, (_, end) = future::join(write, future::pending()) => end }
        };
        let lingered = async {
            _ = closed.await;
            tokio::time::sleep(LINGER).await;
        };
        tokio::select! { _ = work => {}, () = lingered => {} }
        _ = arrivals.send((id, None)).await;
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_flood_of_pings_ends_a_connection() {
    use tokio_tungstenite::tungstenite::protocol::Role;

    let (near, far) = tokio::io::duplex(1 << 20);
    let pipe =
        Pipe::of_web_socket(WebSocketStream::from_raw_socket(near, Role::Server, None).await);
    let mut far = WebSocketStream::from_raw_socket(far, Role::Client, None).await;
    for _ in 0..1000 {
        far.send(Message::Ping(vec![0; 125].into())).await.unwrap();
    }
    far.send(Message::Close(None)).await.unwrap();
    assert!((8..500).contains(&pipe.stream.count().await));
}
