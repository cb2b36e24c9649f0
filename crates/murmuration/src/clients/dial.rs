//! Reaching a gateway from a native program, as a browser does: by WebTransport, or else by WebSocket.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use murmuration_client::Address;
use tokio_tungstenite::Connector;
use wtransport::tls::Sha256Digest;
use wtransport::{ClientConfig, Endpoint};

use super::pipe::{Pipe, web_socket_limits};
use crate::lock;

/// A network that blocks UDP says nothing, so a WebSocket is tried too after this long.
const HEAD_START: Duration = Duration::from_millis(300);

/// So many connections share a UDP socket. Setting one up can hold a lock of the whole Linux kernel for a long time.
const CONNECTIONS_PER_SOCKET: usize = 64;

type Socket = Endpoint<wtransport::endpoint::endpoint_side::Client>;
/// The runtime that drives a socket, the certificates that it takes, and whether it is for IPv4.
type Purpose = (tokio::runtime::Id, [[u8; 32]; 3], bool);

/// Which ways a [`Client`](crate::Client) tries to reach a gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transports {
    /// WebTransport, and a WebSocket if that is slow to open.
    #[default]
    Both,
    /// Never a WebSocket without TLS, on which anyone along the way can read the world's events.
    Encrypted,
    /// Only a WebSocket.
    WebSocket,
}

/// `hashes` are those of the certificates that the gateway may show.
pub(super) async fn dial(
    address: Address,
    hashes: [[u8; 32]; 3],
    ways: Transports,
) -> Option<Pipe> {
    let url = address.web_transport().filter(|_| ways != Transports::WebSocket);
    let by_web_socket = async {
        if url.is_some() {
            (ways == Transports::Both).then_some(())?;
            tokio::time::sleep(HEAD_START).await;
        }
        let url = address.web_socket();
        let connector = if url.starts_with("wss:") { tls() } else { Connector::Plain };
        let opened = tokio_tungstenite::connect_async_tls_with_config(
            url,
            web_socket_limits(),
            true,
            Some(connector),
        );
        Some(Pipe::of_web_socket(opened.await.ok()?.0))
    };
    let by_web_transport = async {
        url.as_ref()?;
        let far = tokio::net::lookup_host(address.to_string())
            .await
            .ok()?
            .min_by_key(SocketAddr::is_ipv6)?;
        let socket = socket_for(hashes, far.is_ipv4())?;
        let connection = socket.connect(format!("https://{far}/")).await.ok()?;
        let stream = connection.accept_bi().await.ok()?;
        Some(Pipe::of_web_transport((connection, socket), stream))
    };
    tokio::select! { Some(pipe) = by_web_transport => Some(pipe), Some(pipe) = by_web_socket => Some(pipe), else => None }
}

/// It names its provider, since `rustls` panics at the choice in a program that has built it with two.
fn tls() -> Connector {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let builder = rustls::ClientConfig::builder_with_provider(super::door::provider());
    let builder = builder.with_safe_default_protocol_versions().expect("ring has those versions");
    Connector::Rustls(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()))
}

fn socket_for(hashes: [[u8; 32]; 3], is_ipv4: bool) -> Option<Arc<Socket>> {
    static OPEN: Mutex<Vec<(Purpose, Weak<Socket>)>> = Mutex::new(Vec::new());
    let (purpose, mut open) =
        ((tokio::runtime::Handle::current().id(), hashes, is_ipv4), lock(&OPEN));
    open.retain(|it| it.1.strong_count() > 0);
    let mut fit =
        open.iter().filter(|it| it.0 == purpose && it.1.strong_count() < CONNECTIONS_PER_SOCKET);
    if let Some(socket) = fit.find_map(|it| it.1.upgrade()) {
        return Some(socket);
    }
    let near =
        if is_ipv4 { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() };
    let config = ClientConfig::builder().with_bind_address(near);
    let config = config.with_server_certificate_hashes(hashes.map(Sha256Digest::new)).build();
    let socket = Arc::new(Endpoint::client(config).ok()?);
    open.push((purpose, Arc::downgrade(&socket)));
    Some(socket)
}
