//! The runtime on which the daemon and [`Node::start`](crate::Node::start) run a peer.

use tokio::runtime::{Builder, Runtime};

/// A runtime of one thread that looks at its sockets, timers and signals after every second task.
///
/// A peer that is short of processor time always has work, in long turns. By default tokio would
/// give it 61 of them before it noticed a request, a timeout or a signal. A look after every task would cost an
/// idle peer a system call each time that it goes to sleep.
pub fn runtime() -> std::io::Result<Runtime> {
    Builder::new_current_thread().event_interval(2).enable_all().build()
}

/// Has a write to a closed pipe or socket only fail, on this thread and on those that it starts. Each of the library's
/// threads that writes begins with it, since a program in C dies of SIGPIPE unless it has said otherwise.
pub fn block_sigpipe() {
    #[cfg(unix)]
    {
        use nix::sys::signal::{SigSet, Signal};
        _ = SigSet::from(Signal::SIGPIPE).thread_block();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::task::Poll;
    use std::time::Duration;

    #[test]
    fn a_timeout_waits_for_few_turns_of_a_peer_that_always_has_work() {
        let turns = Arc::new(AtomicU32::new(0));
        let taken = turns.clone();
        // Each turn outlasts the timeout, so a slow machine makes no more of them.
        let busy = std::future::poll_fn(move |cx| {
            taken.fetch_add(1, Relaxed);
            std::thread::sleep(Duration::from_millis(10));
            cx.waker().wake_by_ref();
            Poll::<()>::Pending
        });
        super::runtime().unwrap().block_on(async {
            tokio::spawn(busy);
            tokio::time::sleep(Duration::from_millis(1)).await;
        });
        assert!(turns.load(Relaxed) <= 3, "it waited for {turns:?} turns");
    }
}
