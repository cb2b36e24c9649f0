//! Starting a peer again after the owner's recovery.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use murmuration::{Node, StartError, Stopped};
use tokio::sync::oneshot;

use crate::{GameError, lock};

/// The runs of a peer that its sessions have begun. A program that stops the peer finds the newest here.
#[derive(Default)]
pub(crate) struct Restarts {
    are_forbidden: AtomicBool,
    /// It is locked while the folder is repaired and the next run begins.
    newest: Mutex<Option<Node>>,
}

impl Restarts {
    pub fn forbid(&self) {
        self.are_forbidden.store(true, Ordering::SeqCst);
    }

    /// Blocks for the disk if a run is just beginning. No other begins while the guard is held.
    pub fn newest(&self) -> MutexGuard<'_, Option<Node>> {
        lock(&self.newest)
    }
}

/// Stops a peer whose events were given up, drops those from its folder, and starts it again.
pub(crate) async fn repair(node: Node, restarts: Arc<Restarts>) -> Result<Node, GameError> {
    let options = node.options_after_repair();
    node.stop_for_repair().await;
    let (reply, restarted) = oneshot::channel();
    let failed = |error| GameError::Restart(Arc::new(error));
    let restart = move || {
        let mut newest = restarts.newest();
        if reply.is_closed() || restarts.are_forbidden.load(Ordering::SeqCst) {
            _ = reply.send(Err(Stopped::Shutdown.into()));
            return;
        }
        let start = || murmuration::repair(&options.data_dir).and_then(|_| Node::start(options));
        let started =
            node.run_again(start).map_or(Err(Stopped::Shutdown.into()), |it| it.map_err(failed));
        _ = reply.send(started.inspect(|it| *newest = Some(it.clone())));
    };
    std::thread::Builder::new().spawn(restart).map_err(|it| failed(StartError::Thread(it)))?;
    restarted.await.map_err(|_| Stopped::Panicked)?
}
