//! Requests to stop a peer's process.

use std::io;

use futures_util::stream::{BoxStream, SelectAll, StreamExt, poll_fn};

type Requests = SelectAll<BoxStream<'static, ()>>;

/// They are caught from the moment that this is made.
#[doc(hidden)]
pub struct Signals {
    /// A person's or a supervisor's.
    deliberate: Requests,
    /// The terminal has gone. The system and the shell may each say so, and that is no second request.
    hang_ups: Requests,
}

/// Each kind of signal has a type of its own on Windows.
macro_rules! requests {
    ($($signal:expr),*) => {
        Requests::from_iter([$({
            let mut signal = $signal?;
            poll_fn(move |cx| signal.poll_recv(cx)).boxed()
        }),*])
    };
}

impl Signals {
    #[cfg(unix)]
    pub fn new() -> io::Result<Self> {
        use tokio::signal::unix::{SignalKind, signal};
        Ok(Self {
            deliberate: requests![signal(SignalKind::terminate()), signal(SignalKind::interrupt())],
            hang_ups: if is_under_nohup() {
                Requests::new()
            } else {
                requests![signal(SignalKind::hangup())]
            },
        })
    }

    /// Windows ends the process about 5 s after its window is closed.
    #[cfg(windows)]
    pub fn new() -> io::Result<Self> {
        use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown};
        Ok(Self {
            deliberate: requests![ctrl_c(), ctrl_break()],
            hang_ups: requests![ctrl_close(), ctrl_shutdown()],
        })
    }

    pub async fn first(&mut self) {
        tokio::select! { _ = self.deliberate.next() => {}, Some(()) = self.hang_ups.next() => {} }
    }

    pub async fn second(&mut self) {
        self.deliberate.next().await;
    }
}

#[cfg(unix)]
#[expect(unsafe_code, reason = "there is no safe way to ask how a signal is handled")]
fn is_under_nohup() -> bool {
    // SAFETY: all zeroes are a valid `sigaction`, and with no new action the call only fills in the old.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
