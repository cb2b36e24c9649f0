//! An HTTP server whose clients cannot use up the peer's memory or file descriptors.
//!
//! Any local process can connect. So while the server is crowded it closes every connection that has
//! had a second to show the token, and has not.
//!
//! It has three threads, and the peer is on none of them. One reads every request, and answers the calls to publish.
//! Other requests are answered on the second, since they may wait for the peer's lock, which a starved peer holds for
//! seconds (journal 7200). A connection whose answer is an endless stream moves to the third. So nothing delays a call.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::middleware::Next;
use axum::response::Response;
use futures_util::FutureExt;
use hyper::Request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use murmuration::forks::Held;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::arrivals::{Arrivals, Watched, request_bytes};
use crate::worker::Worker;

/// A publish holds its connection until it is accepted, so a busy game needs thousands.
const MAX_CONNECTIONS: u64 = 8192;
/// File descriptors kept for the log and the transport, whatever clients do.
const RESERVED_FILES: u64 = 128;
/// The most that a request's headers may take, and the size of a connection's buffers.
const BUFFER_BYTES: usize = 16 * 1024;
/// What the kernel holds for a client that does not read. Left alone, Linux takes megabytes for each.
const SEND_BUFFER_BYTES: u32 = 128 << 10;
/// How long a connection may go without a complete set of headers.
const IDLE: Duration = Duration::from_secs(120);
/// The server is crowded once one in this many of its connections is taken.
const CROWDED_ONE_IN: usize = 8;
/// How long a connection to a crowded server has to show the token.
const GRACE: Duration = Duration::from_secs(1);
/// Closing keys looks at every connection, so it gets at most one in this many parts of the time.
const CLOSING_ONE_IN: u32 = 10;
/// A closing can also be slow because the process stood still.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// How long the last answers have to go out when the peer stops.
pub(crate) const FAREWELL: Duration = Duration::from_secs(1);

/// Says whether a connection has shown the token. Each request has its connection's as an extension.
#[derive(Clone, Default)]
pub(crate) struct Authenticated(Arc<AtomicBool>);

impl Authenticated {
    pub fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Resolves when the connection must make room for others, which is never once it is authenticated.
    async fn evicted(&self, mut is_crowded: watch::Receiver<bool>) {
        sleep(GRACE).await;
        if is_crowded.wait_for(|&it| it).await.is_err() || self.0.load(Ordering::Relaxed) {
            std::future::pending().await
        }
    }
}

/// The port on which a connection came in. Each request has it as an extension.
#[derive(Clone, Copy)]
pub(crate) struct LocalPort(pub u16);

/// As an extension of a response, this moves its connection to the streams' thread for good.
#[derive(Clone, Copy)]
pub(crate) struct IsStream;

/// Where a client on this machine finds a listener that is bound to `addr`.
pub(crate) fn dialable(mut addr: SocketAddr) -> SocketAddr {
    if addr.ip().is_unspecified() {
        addr.set_ip(if addr.is_ipv4() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    addr
}

/// A port that is bound, and the threads that will serve it.
pub struct Server {
    listener: TcpListener,
    held: Held,
    max_connections: usize,
    calls: Worker,
    /// These have no sockets of their own, so waking one takes a system call only if it sleeps.
    pub(crate) queries: Worker,
    streams: Worker,
}

impl Server {
    /// Takes the port.
    pub fn bind(addr: SocketAddr) -> io::Result<Self> {
        let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // On Unix this lets a restart take the port back at once. On Windows it would share it.
        socket.set_reuseaddr(cfg!(unix))?;
        socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        socket.bind(addr)?;
        if !addr.ip().is_loopback() {
            tracing::warn!(api = %addr, "the API is open to the network, and its token is not encrypted");
        }
        let files = rlimit::increase_nofile_limit(MAX_CONNECTIONS + RESERVED_FILES)?;
        let max_connections = files.saturating_sub(RESERVED_FILES).clamp(1, MAX_CONNECTIONS);
        let calls = Worker::start("murmuration-api", Builder::enable_io)?;
        let queries = Worker::start("murmuration-queries", |it| it)?;
        let streams = Worker::start("murmuration-streams", |it| it)?;
        let _entered = calls.runtime.enter();
        Ok(Self {
            held: Held::new(&socket),
            listener: socket.listen(4096)?,
            max_connections: max_connections as usize,
            calls,
            queries,
            streams,
        })
    }

    /// What it is bound to.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Asks the kernel for a connection, of which the runtime may not know yet.
    fn accept_now(&self) -> io::Result<TcpStream> {
        let (socket, _) = SockRef::from(&self.listener).accept()?;
        socket.set_nonblocking(true)?;
        TcpStream::from_std(socket.into())
    }

    /// Serves until `stop` resolves, or this future is dropped.
    pub(crate) async fn serve<T: Send + 'static>(
        self,
        router: Router,
        stop: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (mut task, runtime) = (JoinSet::new(), self.calls.runtime.clone());
        task.spawn_on(self.accept_all(router, stop), &runtime);
        task.join_all().await.remove(0)
    }

    /// At the bound, new connections wait in the kernel's backlog.
    async fn accept_all<T>(self, router: Router, stop: impl Future<Output = T>) -> T {
        let (closing, closed) = watch::channel(());
        let crowding = watch::Sender::new(false);
        let mut connections = JoinSet::new();
        let mut stop = pin!(stop);
        let (arrivals, mut closings) = Arrivals::new();
        // The epoch since which the backlog has not been seen empty, if keys were closed meanwhile.
        let mut backlog_since = None;
        let (mut keys, mut next_closing) = (Vec::new(), Instant::now());
        let open = |stream: TcpStream, since| {
            let _ = stream.set_nodelay(true);
            let stream = arrivals.watch(stream, since);
            let is_stream = Arc::new(Notify::new());
            let signals = (closed.clone(), crowding.subscribe(), is_stream.clone());
            let connection = converse(stream, router.clone(), signals);
            move_if_stream(connection, is_stream, self.streams.runtime.clone())
        };
        let outcome = loop {
            let began = Instant::now();
            let is_closing = !keys.is_empty() && next_closing <= began;
            backlog_since = backlog_since.or(is_closing.then(|| arrivals.epoch()));
            while backlog_since.is_some() && connections.len() < self.max_connections {
                match self.accept_now() {
                    Ok(stream) => {
                        _ = connections
                            .spawn(open(stream, backlog_since.filter(|&it| it < arrivals.epoch())))
                    }
                    Err(error) => {
                        backlog_since.take_if(|_| error.kind() == io::ErrorKind::WouldBlock);
                        break;
                    }
                }
            }
            if is_closing {
                arrivals.close(std::mem::take(&mut keys));
                next_closing = began + (began.elapsed() * CLOSING_ONE_IN).min(LONGEST_PAUSE);
            }
            let is_crowded = connections.len() > self.max_connections / CROWDED_ONE_IN;
            crowding.send_if_modified(|was| std::mem::replace(was, is_crowded) != is_crowded);
            let is_waiting = !keys.is_empty();
            tokio::select! {
                outcome = &mut stop => break outcome,
                Some(_) = connections.join_next() => {}
                _ = closings.recv_many(&mut keys, usize::MAX) => {}
                () = sleep_until(next_closing), if is_waiting => {}
                accepted = self.listener.accept(), if connections.len() < self.max_connections => {
                    match accepted {
                        Ok((stream, _)) => _ = connections.spawn(open(stream, backlog_since)),
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept an API connection");
                            sleep(Duration::from_millis(100)).await;
                        }
                    }
                }
            }
        };
        drop((self.held, self.listener, closing, closings, keys));
        let _ = timeout(FAREWELL, async { while connections.join_next().await.is_some() {} }).await;
        outcome
    }
}

/// Answers a request on another thread. That work ends with the request, as it would on this one.
pub(crate) async fn answer_on(
    State(thread): State<Handle>,
    request: Request<Body>,
    next: Next,
) -> Response {
    let mut task = JoinSet::new();
    task.spawn_on(next.run(request), &thread);
    match task.join_next().await.expect("it has a task") {
        Ok(response) => response,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The server has stopped, and this connection goes with it.
        Err(_) => std::future::pending().await,
    }
}

async fn move_if_stream(
    connection: impl Future<Output = ()> + Send + 'static,
    is_stream: Arc<Notify>,
    streams: Handle,
) {
    let mut connection = Box::pin(connection);
    tokio::select! {
        biased;
        () = is_stream.notified() => drop(streams.spawn(connection).await),
        () = &mut connection => {}
    }
}

/// Errors here are the client's own business: a broken connection or a request that is not HTTP.
async fn converse(
    stream: Watched,
    router: Router,
    (mut closed, is_crowded, is_stream): (watch::Receiver<()>, watch::Receiver<bool>, Arc<Notify>),
) {
    let caller = stream.caller();
    let (router, authenticated) = (TowerToHyperService::new(router), Authenticated::default());
    let port = LocalPort(stream.local_port());
    let service = service_fn(|mut request: Request<_>| {
        request.extensions_mut().insert(authenticated.clone());
        request.extensions_mut().insert(port);
        request.extensions_mut().insert(caller.clone());
        caller.begin_request(&request);
        let (caller, is_stream, bytes) = (&caller, &is_stream, request_bytes(&request));
        router.call(request).inspect(move |response| {
            caller.end_call(bytes);
            if response.as_ref().is_ok_and(|it| it.extensions().get::<IsStream>().is_some()) {
                is_stream.notify_one();
            }
        })
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    let mut connection = pin!(connection);
    tokio::select! {
        // A request that has come in time is read first, however late this task runs.
        biased;
        _ = &mut connection => return,
        () = authenticated.evicted(is_crowded) => return,
        _ = closed.changed() => connection.as_mut().graceful_shutdown(),
    }
    let _ = connection.await;
}
