//! A thread with a runtime of its own.

use std::io;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Dropping it ends the thread, and every task on it.
pub(crate) struct Worker {
    pub runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl Worker {
    /// Starts one whose runtime has timers, and whatever `prepare` turns on.
    pub fn start(name: &str, prepare: fn(&mut Builder) -> &mut Builder) -> io::Result<Self> {
        let runtime = prepare(Builder::new_current_thread().enable_time()).build()?;
        let (stop, stopped) = oneshot::channel();
        let worker = Self { runtime: runtime.handle().clone(), _stop: stop };
        std::thread::Builder::new().name(name.into()).spawn(move || {
            murmuration::block_sigpipe();
            runtime.block_on(stopped)
        })?;
        Ok(worker)
    }
}
