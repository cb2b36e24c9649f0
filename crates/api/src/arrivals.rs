//! When each call began to arrive, so that none is published after its key was denied.
//!
//! A client that has given up on a call asks about its key on another connection, and can overtake it.
//! So before the API says that a key has no event, it *closes* the key: every call with that key of
//! which a byte has reached this machine is then stale, and is never published. A call that is sent
//! afterwards is new, on whichever connection it comes. A signed call begins with its nonce.

use std::collections::{HashMap, VecDeque};
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, ready};

use hyper::Request;
use hyper::body::Body;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

/// A call that is older than this many closed keys is stale whatever its key.
const MAX_CLOSED: usize = 1 << 16;
/// Enough for the first line of a request that publishes.
const OPENING_BYTES: usize = 32;
/// No system takes more in one write.
const MAX_PARTS: usize = 1024;
/// A plain vectored write to a client that has hung up raises SIGPIPE, which ends a program in C.
#[cfg(unix)]
const NO_SIGNAL: i32 = libc::MSG_NOSIGNAL;
#[cfg(not(unix))]
const NO_SIGNAL: i32 = 0;

/// How many times keys have been closed. It stands in for a clock.
pub(crate) type Epoch = u64;
/// A key to close, and whom to tell once it is.
pub(crate) type Closing = (Vec<u8>, oneshot::Sender<()>);

#[derive(Default)]
struct Book {
    epoch: Epoch,
    connections: Vec<Weak<Connection>>,
    /// The last epoch whose calls are stale, by key, and the same in order.
    closed: HashMap<Vec<u8>, Epoch>,
    order: VecDeque<(Vec<u8>, Epoch)>,
    /// The latest that it has forgotten.
    forgotten: Option<Epoch>,
}

/// What a server's connections share.
pub(crate) struct Arrivals {
    book: Mutex<Book>,
    closings: mpsc::UnboundedSender<Closing>,
}

impl Arrivals {
    /// The server must [close](Self::close) the keys that it receives.
    pub fn new() -> (Arc<Self>, mpsc::UnboundedReceiver<Closing>) {
        let (closings, receiver) = mpsc::unbounded_channel();
        (Arc::new(Self { book: Mutex::default(), closings }), receiver)
    }

    pub fn epoch(&self) -> Epoch {
        lock(&self.book).epoch
    }

    /// Takes a new connection. One that has waited in the backlog may have had bytes `since` then.
    pub fn watch(self: &Arc<Self>, stream: TcpStream, since: Option<Epoch>) -> Watched {
        let mut book = lock(&self.book);
        let times = Mutex::new(Times { unread: since, ..Times::default() });
        let connection = Arc::new(Connection { stream, times, arrivals: self.clone() });
        if book.connections.len() == book.connections.capacity() {
            book.connections.retain(|it| it.strong_count() > 0);
        }
        book.connections.push(Arc::downgrade(&connection));
        Watched(connection)
    }

    /// Makes every call with one of these keys stale that has begun to arrive on a watched connection.
    pub fn close(&self, closings: Vec<Closing>) {
        let book = &mut *lock(&self.book);
        book.connections.retain(|it| it.strong_count() > 0);
        for connection in book.connections.iter().filter_map(Weak::upgrade) {
            if connection.has_unread() {
                lock(&connection.times).unread.get_or_insert(book.epoch);
            }
        }
        for (key, done) in closings {
            book.closed.insert(key.clone(), book.epoch);
            book.order.push_back((key, book.epoch));
            let _ = done.send(());
        }
        for (key, epoch) in book.order.drain(..book.order.len().saturating_sub(MAX_CLOSED)) {
            if book.closed.get(&key) == Some(&epoch) {
                book.closed.remove(&key);
                book.forgotten = Some(epoch);
            }
        }
        book.epoch += 1;
    }
}

/// Since when a connection has had bytes at each stage.
#[derive(Default)]
struct Times {
    /// In the kernel.
    unread: Option<Epoch>,
    /// Read since the last call.
    read: Option<Epoch>,
    /// Those of the last call. The next is as old if it came in the same read.
    call: Epoch,
    last_read: Epoch,
    /// The last read before the last call ended.
    ended: Epoch,
    /// How many have been read that no call accounts for.
    bytes: usize,
    /// The first that were read since calls seemed to account for all.
    opening: Option<Vec<u8>>,
    /// Whether any byte has been read that can begin a WebSocket's frame, and whether by the last call's end.
    has_binary: bool,
    had_binary: bool,
}

impl Times {
    fn begin_call(&mut self) {
        self.call = self.read.take().unwrap_or(self.call);
    }
}

struct Connection {
    stream: TcpStream,
    times: Mutex<Times>,
    arrivals: Arc<Arrivals>,
}

impl Connection {
    /// The runtime may not know of such bytes yet, so the kernel is asked.
    fn has_unread(&self) -> bool {
        matches!(SockRef::from(&self.stream).peek(&mut [MaybeUninit::uninit()]), Ok(1))
    }
}

/// The connection that a request came by. Each request that a server has read has it as an extension.
#[derive(Clone)]
pub(crate) struct Caller(Arc<Connection>);

impl Caller {
    /// Says that the head of a request has been read.
    pub fn begin_request<B>(&self, request: &Request<B>) {
        let line = format!("{} {} HTTP/", request.method(), request.uri());
        let start = line.as_bytes()[..line.len().min(OPENING_BYTES)].trim_ascii_end();
        let repeats = |value: &[u8]| value.windows(start.len()).any(|it| it == start);
        let is_unique = !request.headers().values().any(|it| repeats(it.as_bytes()));
        let mut times = lock(&self.0.times);
        // Its first bytes may have been counted for the call before. They then came in that one's last read.
        if times.opening.take().is_some_and(|it| !(is_unique && it.starts_with(start))) {
            times.read = Some(times.ended);
        }
        times.begin_call();
    }

    /// Says that a call took so many bytes, or else all that were read. Any more are the start of the next,
    /// and came in the last read. A count that is too low errs on the safe side, and the next request shows
    /// one that is too high.
    pub fn end_call(&self, bytes: Option<usize>) {
        let mut times = lock(&self.0.times);
        times.bytes = bytes.map_or(0, |bytes| times.bytes.saturating_sub(bytes));
        times.read = (times.bytes > 0).then_some(times.last_read);
        (times.ended, times.had_binary) = (times.last_read, times.has_binary);
        times.opening = (times.bytes == 0).then(Vec::new);
    }

    /// Says that the last request has opened a WebSocket. If frames may have come with it, their bytes may
    /// have been counted as its own. Each message is then dated by the last read of the call before.
    pub fn begin_socket(&self) {
        let mut times = lock(&self.0.times);
        if times.had_binary {
            (times.bytes, times.read) = (usize::MAX, Some(times.ended));
        }
    }

    /// Says that a WebSocket's message of this length has been read.
    pub fn take_message(&self, length: usize) {
        lock(&self.0.times).begin_call();
        self.end_call(Some(frame_bytes(length)));
    }

    /// Says that a WebSocket's control frame of this length has been read. It can come between the
    /// fragments of a message, which then keeps its date.
    pub fn take_control_frame(&self, length: usize) {
        let times = &mut *lock(&self.0.times);
        times.bytes = times.bytes.saturating_sub(frame_bytes(length));
        times.read.take_if(|_| times.bytes == 0);
    }

    pub fn epoch(&self) -> Epoch {
        self.0.arrivals.epoch()
    }

    /// Says that the client had begun the present call by then.
    pub fn date_back(&self, begun: Epoch) {
        let call = &mut lock(&self.0.times).call;
        *call = begun.min(*call);
    }

    /// Whether its key was closed after the present call began to arrive.
    pub fn is_stale(&self, key: &[u8]) -> bool {
        let book = lock(&self.0.arrivals.book);
        book.closed.get(key).copied().max(book.forgotten) >= Some(lock(&self.0.times).call)
    }

    /// Closes a key. It fails once the server is stopping.
    pub async fn close(&self, key: &[u8]) -> bool {
        let (done, is_done) = oneshot::channel();
        self.0.arrivals.closings.send((key.to_vec(), done)).is_ok() && is_done.await.is_ok()
    }
}

/// The least that a client's frame takes for a payload of this length (RFC 6455, 5.2).
fn frame_bytes(length: usize) -> usize {
    let header = match length {
        0..126 => 6,
        126..65_536 => 8,
        _ => 14,
    };
    header + length
}

/// How many bytes a request takes as clients write it, unless its body is in chunks.
pub(crate) fn request_bytes(request: &Request<impl Body>) -> Option<usize> {
    let line = format!("{} {} HTTP/1.1\r\n", request.method(), request.uri()).len();
    let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    let head = line + headers.map(|bytes| bytes + ": \r\n".len()).sum::<usize>() + "\r\n".len();
    head.checked_add(request.body().size_hint().exact()?.try_into().ok()?)
}

/// A stream that notes when its bytes came.
pub(crate) struct Watched(Arc<Connection>);

impl Watched {
    pub fn local_port(&self) -> u16 {
        self.0.stream.local_addr().map_or(0, |addr| addr.port())
    }

    pub fn caller(&self) -> Caller {
        Caller(self.0.clone())
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Connection { stream, times, arrivals } = &*self.0;
        loop {
            ready!(stream.poll_read_ready(cx))?;
            // No key is closed while bytes are between the kernel and the notes.
            let book = lock(&arrivals.book);
            let (read, mut times) = (stream.try_read_buf(buffer), lock(times));
            if let Ok(count @ 1..) = read {
                let since = times.unread.unwrap_or(book.epoch);
                times.read.get_or_insert(since);
                (times.last_read, times.bytes) = (since, times.bytes.saturating_add(count));
                let new = &buffer.filled()[buffer.filled().len() - count..];
                // A frame begins with its opcode, which is under 3 unless the top bit is set.
                times.has_binary = times.has_binary || new.iter().any(|it| !(3..128).contains(it));
                if let Some(opening) = &mut times.opening {
                    opening.extend(new.iter().take(OPENING_BYTES - opening.len()));
                }
                // What the sender had no room for comes in as room is made, and is as old.
                times.unread.take_if(|_| !self.0.has_unread());
            }
            match read {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(drop)),
            }
        }
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let parts = &parts[..parts.len().min(MAX_PARTS)];
        let send = || SockRef::from(&self.0.stream).send_vectored_with_flags(parts, NO_SIGNAL);
        loop {
            ready!(self.0.stream.poll_write_ready(cx))?;
            match self.0.stream.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }

    /// Otherwise the server would copy each answer into a buffer that lasts as long as its connection.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&self.0.stream).shutdown(Shutdown::Write))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds these notes")
}
