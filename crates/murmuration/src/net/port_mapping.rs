//! Asking the home router to forward this peer's port: by UPnP, or else by NAT-PMP.
//!
//! A host asks before it has any member, and other peers once members have shown them that they are behind
//! NAT. Each asks for the outside port that it had last, which is the one that old tickets name.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::{InternetProtocol, PortMappingOptions, TimeoutConfig, natpmp};
use igd_next::{PortMappingProtocol, SearchOptions};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::reach::Reach;
use super::scope::Scope;

/// A router answers at once or never, and a host's start waits this long for it in each protocol.
const SEARCH: Duration = Duration::from_millis(1500);
/// A router that answers the search and then hangs is given up on after this.
const PATIENCE: Duration = Duration::from_secs(5);
/// A port is asked for again this often, which also notices a new public address.
pub(crate) const RENEW_EVERY: Duration = Duration::from_secs(60);
/// The port closes this long after the peer has stopped.
const LEASE_SECONDS: u32 = 180;

/// A request for a port, to be made again and again.
pub(crate) struct PortRequest {
    /// The peer's address on its own network.
    own: SocketAddr,
    outside_port: u16,
}

impl PortRequest {
    pub fn new(own: SocketAddr) -> Self {
        Self { own, outside_port: own.port() }
    }

    /// The outside address that the router says it forwards, or why there is none.
    pub async fn ask(&mut self) -> Result<SocketAddr, Reach> {
        let (own, wanted) = (self.own, self.outside_port);
        let upnp = tokio::time::timeout(PATIENCE, spawn_blocking(move || by_upnp(own, wanted)));
        let granted = match upnp.await.ok().and_then(Result::ok) {
            Some(Err(Reach::NoUpnp)) => by_nat_pmp(own, wanted).await,
            answer => answer.unwrap_or(Err(Reach::RouterRefused)),
        };
        granted.inspect(|addr| self.outside_port = addr.port())
    }
}

fn by_upnp(own: SocketAddr, wanted: u16) -> Result<SocketAddr, Reach> {
    let search = SearchOptions {
        bind_addr: (own.ip(), 0).into(),
        timeout: Some(SEARCH),
        single_search_timeout: Some(SEARCH),
        ..SearchOptions::default()
    };
    let router = igd_next::search_gateway(search).map_err(|_| Reach::NoUpnp)?;
    let ip = public(router.get_external_ip().ok())?;
    let (udp, name) = (PortMappingProtocol::UDP, "Murmuration");
    let port = match router.add_port(udp, wanted, own, LEASE_SECONDS, name) {
        Ok(()) => Ok(wanted),
        Err(_) => router.add_any_port(udp, own, LEASE_SECONDS, name),
    };
    Ok((ip, port.map_err(|_| Reach::RouterRefused)?).into())
}

/// This is not PCP, its successor, under which a restarted peer could not renew its last run's port.
async fn by_nat_pmp(own: SocketAddr, wanted: u16) -> Result<SocketAddr, Reach> {
    let gateway = spawn_blocking(|| netdev::get_default_gateway().ok()?.ipv4.first().copied());
    let gateway = gateway.await.ok().flatten().ok_or(Reach::NoUpnp)?.into();
    // The wait doubles, so the two tries take the time of one search.
    let timeout_config = Some(TimeoutConfig {
        initial_timeout: SEARCH / 3,
        max_retries: 1,
        max_retry_timeout: None,
    });
    let ip = match natpmp::external_address(gateway, timeout_config).await {
        Err(natpmp::Failure::Timeout | natpmp::Failure::Socket(_)) => return Err(Reach::NoUpnp),
        answer => public(answer.ok().map(IpAddr::V4))?,
    };
    let (external_port, lifetime_seconds) = (NonZeroU16::new(wanted), Some(LEASE_SECONDS));
    let options = PortMappingOptions { external_port, lifetime_seconds, timeout_config };
    let port = NonZeroU16::new(own.port()).expect("a bound socket has a port");
    let mapping = natpmp::port_mapping(gateway, InternetProtocol::Udp, port, options).await;
    Ok((ip, mapping.map_err(|_| Reach::RouterRefused)?.external_port().get()).into())
}

/// A router that has no public address says so by giving a private one, or none.
fn public(ip: Option<IpAddr>) -> Result<IpAddr, Reach> {
    ip.filter(|&ip| Scope::of((ip, 1).into()) == Some(Scope::Public)).ok_or(Reach::DoubleNat)
}

/// A request that is renewed in the background. Once this is dropped, the port's lease runs out.
pub struct PortMapping {
    /// The peer's own and public addresses when it was made. A change of either needs a new request.
    pub made_at: (SocketAddr, SocketAddr),
    granted: watch::Receiver<Option<SocketAddr>>,
}

impl PortMapping {
    /// Must be called on a tokio runtime.
    pub fn request(made_at: (SocketAddr, SocketAddr)) -> Self {
        let (report, granted) = watch::channel(None);
        let mut request = PortRequest::new(made_at.0);
        tokio::spawn(async move {
            while report.send(request.ask().await.ok()).is_ok()
                && tokio::time::timeout(RENEW_EVERY, report.closed()).await.is_err()
            {}
        });
        Self { made_at, granted }
    }

    /// The outside address that the router says it forwards.
    pub fn granted(&self) -> Option<SocketAddr> {
        *self.granted.borrow()
    }
}
