//! Asking the home router to forward this peer's port, by PCP, NAT-PMP or UPnP.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::forwarder::Forwarder;
use crate::lock;
use crate::net::opener::RENEW_EVERY;

/// How often a router that has granted nothing is asked again.
const ASK_AGAIN: Duration = Duration::from_secs(300);
/// The library waits half as long for a router's answer.
const LIBRARY_WAIT: Duration = Duration::from_secs(1);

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
                    () = keep_mapped(made_at.0, port, &report) => {}
                }
            });
            Some(())
        };
        if let Err(error) = std::thread::Builder::new().name("port mapping".into()).spawn(work) {
            crate::logging::warn!(%error, "cannot ask the router for a port, so this peer will use relays");
        }
        Self { made_at, granted }
    }

    /// The outside address that the router says it forwards.
    pub fn granted(&self) -> Option<SocketAddr> {
        *self.granted.borrow()
    }
}

/// The library speaks PCP and NAT-PMP, and renews a mapping that it has. While it has none, this asks it
/// again, and asks by UPnP.
async fn keep_mapped(
    own: SocketAddr,
    port: NonZeroU16,
    report: &watch::Sender<Option<SocketAddr>>,
) {
    // Its own UPnP would parse answers of any size and depth, from any machine.
    let client =
        portmapper::Client::new(portmapper::Config { enable_upnp: false, ..Default::default() });
    let (mut mapping, mut has_upnp) = (client.watch_external_address(), false);
    let forwarder = Arc::new(Mutex::new(Forwarder::for_guest()));
    loop {
        if mapping.borrow_and_update().is_none() {
            let protocols = client.probe().await;
            tracing::debug!(?protocols, "asking the router for a port");
            client.update_local_port(port);
            _ = timeout(LIBRARY_WAIT, mapping.changed()).await;
        }
        let mut granted = mapping.borrow_and_update().map(SocketAddr::V4);
        if granted.is_none() {
            let forwarder = forwarder.clone();
            granted = spawn_blocking(move || lock(&forwarder).ask(own).ok()).await.unwrap_or(None);
            has_upnp |= granted.is_some();
        }
        report.send_replace(granted);
        let pause = if has_upnp { RENEW_EVERY } else { ASK_AGAIN };
        if let Ok(Err(_)) = timeout(pause, mapping.changed()).await {
            return;
        }
    }
}
