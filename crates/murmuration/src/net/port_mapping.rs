//! Asking the home router to forward this peer's port, by PCP, NAT-PMP or UPnP.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::Duration;

use tokio::sync::watch;

/// How often a router that has granted nothing is asked again.
const ASK_AGAIN: Duration = Duration::from_secs(300);

/// A standing request for a mapping. Once this is dropped, the mapping's lease runs out.
pub struct PortMapping {
    /// The peer's own and public addresses when it was made. A change of either needs a new request.
    pub made_at: (SocketAddr, SocketAddr),
    granted: watch::Receiver<Option<SocketAddr>>,
}

impl PortMapping {
    /// Finding the router takes blocking system calls, so the request has a thread of its own.
    pub fn request(made_at: (SocketAddr, SocketAddr)) -> Self {
        let (report, granted) = watch::channel(None);
        let work = move || {
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
            let port = NonZeroU16::new(made_at.0.port())?;
            runtime.block_on(async {
                tokio::select! {
                    () = report.closed() => {}
                    () = keep_mapped(port, &report) => {}
                }
            });
            Some(())
        };
        if let Err(error) = std::thread::Builder::new().name("port mapping".into()).spawn(work) {
            tracing::warn!(%error, "cannot ask the router for a port, so this peer will use relays");
        }
        Self { made_at, granted }
    }

    /// The outside address that the router says it forwards.
    pub fn granted(&self) -> Option<SocketAddr> {
        *self.granted.borrow()
    }
}

/// The library renews a mapping that it has, and this asks again while it has none.
async fn keep_mapped(port: NonZeroU16, report: &watch::Sender<Option<SocketAddr>>) {
    let client = portmapper::Client::default();
    let mut mapping = client.watch_external_address();
    loop {
        let granted = mapping.borrow_and_update().map(SocketAddr::V4);
        report.send_replace(granted);
        if granted.is_none() {
            // Without a probe the library would try UPnP alone.
            let protocols = client.probe().await;
            tracing::debug!(?protocols, "asking the router for a port");
            client.update_local_port(port);
        }
        if let Ok(Err(_)) = tokio::time::timeout(ASK_AGAIN, mapping.changed()).await {
            return;
        }
    }
}
