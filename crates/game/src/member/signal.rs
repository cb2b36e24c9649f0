//! Tells any number of waiters, on any thread, that a session has work.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use tokio::sync::watch;

thread_local! {
    /// The earliest end of the delays that this thread has polled since it last waited.
    static ALARM: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// A pause for a thread that waits in [`Signal::wait`]. A library's timer has one thread for the whole program, which a
/// forked process lacks.
pub(super) struct Delay(Instant);

impl Delay {
    pub fn new(length: Duration) -> Self {
        Self(Instant::now() + length)
    }
}

impl Future for Delay {
    type Output = ();

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<()> {
        if self.0 <= Instant::now() {
            return Poll::Ready(());
        }
        ALARM.set(Some(ALARM.get().map_or(self.0, |it| it.min(self.0))));
        Poll::Pending
    }
}

struct Sleeper(Thread);

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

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

    /// Blocks until then, or for `timeout`, or until a [`Delay`] of this thread ends.
    pub fn wait(&self, seen: u64, timeout: Duration) {
        let end = ALARM.take().into_iter().fold(Instant::now() + timeout, Instant::min);
        let mut changed = pin!(tokio::task::unconstrained(self.changed(seen)));
        let waker = Waker::from(Arc::new(Sleeper(thread::current())));
        while changed.as_mut().poll(&mut Context::from_waker(&waker)).is_pending()
            && let Some(left) = end.checked_duration_since(Instant::now())
        {
            thread::park_timeout(left);
        }
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.notify();
    }
}
