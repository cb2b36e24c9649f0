//! The API of a peer that is inside a program.

use std::fs::File;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use axum::Router;
use murmuration::{Coded, ErrorCode, Node, Stopped};
use tokio::sync::watch;

use crate::api::{Api, Game};
use crate::server::{Server, dialable};
use crate::{Access, Client, data_dir};

/// Why a peer does not serve the API. It runs on all the same.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ServeError {
    /// The address cannot be bound.
    #[error("cannot serve the API on {0}: {1}; choose another address, or port 0 for a free one")]
    Address(SocketAddr, std::io::Error),
    /// A peer has one API.
    #[error("this peer serves the API already")]
    Twice,
    /// The peer is not running.
    #[error(transparent)]
    Stopped(Stopped),
    /// A token or the cursors cannot be read or written, or a thread cannot start.
    #[error("{0:#}")]
    Files(anyhow::Error),
}

impl Coded for ServeError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::Address(_, why) if why.kind() == std::io::ErrorKind::AddrInUse => {
                ErrorCode::AddressInUse
            }
            Self::Address(..) | Self::Twice => ErrorCode::BadRequest,
            Self::Stopped(stopped) => stopped.code(),
            Self::Files(_) => ErrorCode::InvalidFile,
        }
    }
}

/// An API that is being served. It keeps its peer running.
///
/// Dropping it ends the API and frees its port, which takes up to 2 s while a client holds on.
#[must_use = "the API ends when this is dropped"]
#[derive(Debug)]
pub struct Serving {
    address: SocketAddr,
    page_url: Secret,
    end: watch::Sender<bool>,
    thread: Option<JoinHandle<()>>,
    process: u32,
}

struct Secret(String);

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}

#[derive(Default)]
struct IsServed(AtomicBool);

struct Claim(Arc<IsServed>);

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.0.store(false, Ordering::SeqCst);
    }
}

/// One run of the peer, and of its API.
struct Run {
    node: Node,
    api: Arc<Api>,
    server: Server,
    current: File,
}

/// Serves the API, the metrics and the status page of a peer, on threads of their own, until it stops.
///
/// Callers need a token from the data directory, as with the daemon, so `murmuration status --data DIR` and the other
/// commands work. The API shows the game of the program's first open session, and makes moves as the same player.
/// It raises the process's limit on open files to 8,320, if it may.
pub fn serve(node: &Node, mut access: Access) -> Result<Serving, ServeError> {
    if let Some(stopped) = node.stopped().try_take() {
        return Err(ServeError::Stopped(stopped));
    }
    let is_served = node.companion::<IsServed>();
    if is_served.0.swap(true, Ordering::SeqCst) {
        return Err(ServeError::Twice);
    }
    let (claim, first) = (Claim(is_served), Run::begin(node.clone(), &access)?);
    let files = |error: std::io::Error| ServeError::Files(error.into());
    access.address = first.server.address().map_err(files)?;
    let address = dialable(access.address);
    let token = data_dir::read_token(&node.options().data_dir).map_err(ServeError::Files)?;
    let (page_url, end) =
        (Secret(Client::new(address, token).page_url()), watch::Sender::new(false));
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().build().map_err(files)?;
    let ended = end.subscribe();
    let run = move || {
        let (_claim, mut run) = (claim, first);
        while let Some(next) = runtime.block_on(run.serve(ended.clone())) {
            match Run::begin(next, &access) {
                Ok(next) => run = next,
                Err(error) => return tracing::error!("the repaired peer has no API: {error}"),
            }
        }
    };
    let thread = std::thread::Builder::new().name("murmuration-monitor".into()).spawn(run);
    let (thread, process) = (Some(thread.map_err(files)?), std::process::id());
    Ok(Serving { address, page_url, end, thread, process })
}

impl Run {
    fn begin(node: Node, access: &Access) -> Result<Self, ServeError> {
        let server = Server::bind(access.address);
        let server = server.map_err(|why| ServeError::Address(access.address, why))?;
        let api = Api::open(node.clone(), access, Game::Programs).map_err(ServeError::Files)?;
        Ok(Self { current: api.announce(&server).map_err(ServeError::Files)?, node, api, server })
    }

    /// Returns the next run, if the program's session repairs the peer and starts it again.
    async fn serve(self, mut ended: watch::Receiver<bool>) -> Option<Node> {
        let (stopped, next, mut is_over) =
            (self.node.stopped(), self.node.next_run(), ended.clone());
        let stop = async move {
            tokio::select! {
                _ = stopped => {}
                _ = is_over.wait_for(|&it| it) => {}
            }
        };
        self.api.serve(self.server, Router::new(), stop).await;
        drop((self.current, self.api));
        tokio::select! {
            biased;
            _ = ended.wait_for(|&it| it) => None,
            next = next => next,
        }
    }
}

impl Serving {
    /// Where a client on this machine finds it.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// An address that opens the status page. It holds the token, so share it as you would a password.
    pub fn page_url(&self) -> &str {
        &self.page_url.0
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        // A forked process lacks the thread.
        if self.process != std::process::id() {
            return std::mem::forget(self.thread.take());
        }
        self.end.send_replace(true);
        self.thread.take().into_iter().for_each(|it| _ = it.join());
    }
}
