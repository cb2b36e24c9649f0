//! Tells any number of waiters, on any thread, that a session has work.

use std::sync::Arc;
use std::task::Wake;
use std::time::Duration;

use futures_timer::Delay;
use futures_util::future::select;
use tokio::sync::watch;

/// Counts the times that a session has been given something to do.
#[derive(Debug, Default)]
pub(crate) struct Signal(watch::Sender<u64>);

impl Signal {
    /// Read this before doing the work, and then wait for it to change.
    pub fn count(&self) -> u64 {
        *self.0.borrow()
    }

    pub fn notify(&self) {
        self.0.send_modify(|count| *count += 1);
    }

    /// Ends once the count is not `seen`.
    pub fn changed(&self, seen: u64) -> impl Future<Output = ()> + use<> {
        let mut count = self.0.subscribe();
        async move { drop(count.wait_for(|&it| it != seen).await) }
    }

    /// Blocks until then, or for `timeout`.
    pub fn wait(&self, seen: u64, timeout: Duration) {
        let changed = std::pin::pin!(tokio::task::unconstrained(self.changed(seen)));
        futures_executor::block_on(select(changed, Delay::new(timeout)));
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.notify();
    }
}
