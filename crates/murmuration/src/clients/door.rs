//! A gateway's two listening sockets, and the bounds on strangers who have yet to finish a handshake.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use murmuration_client::TlsKey;
use murmuration_client::gateway::{MAX_CONNECTIONS, MAX_FROM_ONE_ADDRESS, source_of};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::sync::mpsc;
use tokio::time::timeout;
use wtransport::config::QuicTransportConfig;
use wtransport::{Endpoint, ServerConfig};

use super::pipe::{Pipe, web_socket_limits};
use crate::lock;
use crate::world::owner::today;

const TIME_FOR_HANDSHAKE: Duration = Duration::from_secs(5);
/// With more handshakes under way, a client must first show that its address is its own, which takes a round trip.
const UNVALIDATED_HANDSHAKES: usize = 16;
/// How often a pair of ports is drawn, if the UDP port's number is taken for TCP.
const TRIES: usize = 16;

/// A connection whose handshake is over.
pub(super) struct Caller {
    pub from: IpAddr,
    pub pipe: Pipe,
    pub place: Place,
}

/// One of a listener's places. Dropping it frees that.
pub(super) struct Place(Places, Option<IpAddr>);

/// How many connections there are, and from each source.
#[derive(Clone, Default)]
struct Places(Arc<Mutex<(usize, BySource)>>);

type BySource = HashMap<Option<IpAddr>, usize>;

impl Places {
    fn take(&self, from: IpAddr, most: usize) -> Option<Place> {
        let (source, (all, by_source)) = (source_of(from), &mut *lock(&self.0));
        let is_crowded = source.is_some() && by_source.get(&source) >= Some(&MAX_FROM_ONE_ADDRESS);
        if *all >= most || is_crowded {
            return None;
        }
        *all += 1;
        *by_source.entry(source).or_default() += 1;
        Some(Place(self.clone(), source))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (all, by_source) = &mut *lock(&self.0.0);
        *all -= 1;
        if let Some(count @ 2..) = by_source.remove(&self.1) {
            by_source.insert(self.1, count - 1);
        }
    }
}

/// A UDP port and a TCP port with the same number.
pub(super) struct Door(UdpSocket, TcpListener);

impl Door {
    pub fn bind(addr: SocketAddr) -> io::Result<Self> {
        let bind = || {
            let udp = UdpSocket::bind(addr)?;
            TcpListener::bind(udp.local_addr()?).map(|tcp| Self(udp, tcp))
        };
        (1..if addr.port() == 0 { TRIES } else { 1 })
            .fold(bind(), |door, _| door.or_else(|_| bind()))
    }

    pub fn addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// Starts to accept on the current runtime.
    pub fn open(self, key: TlsKey, callers: mpsc::Sender<Caller>) -> io::Result<()> {
        self.1.set_nonblocking(true)?;
        tokio::spawn(accept_web_sockets(self.1.try_into()?, callers.clone()));
        // A crowd's acknowledgements of one round all come at once.
        _ = socket2::SockRef::from(&self.0).set_recv_buffer_size(2 << 20);
        let config = ServerConfig::builder().with_bind_socket(self.0);
        let endpoint =
            Endpoint::server(config.with_custom_tls_and_transport(tls(key), limits()).build())?;
        tokio::spawn(accept_web_transports(endpoint, callers));
        Ok(())
    }
}

/// Each WebSocket takes a file descriptor, and the member's log must always get one.
fn most_web_sockets() -> usize {
    #[cfg(unix)]
    if let Some(files) = rustix::process::getrlimit(rustix::process::Resource::Nofile).current {
        return (files / 4).min(MAX_CONNECTIONS as u64) as usize;
    }
    MAX_CONNECTIONS
}

async fn admit(
    (from, place): (IpAddr, Place),
    handshake: impl Future<Output = Option<Pipe>>,
    callers: mpsc::Sender<Caller>,
) {
    if let Ok(Some(pipe)) = timeout(TIME_FOR_HANDSHAKE, handshake).await {
        _ = callers.send(Caller { from, pipe, place }).await;
    }
}

async fn accept_web_sockets(listener: tokio::net::TcpListener, callers: mpsc::Sender<Caller>) {
    let (places, most) = (Places::default(), most_web_sockets());
    loop {
        let Ok((socket, from)) = listener.accept().await else {
            // The process may be out of file descriptors.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let Some(place) = places.take(from.ip(), most) else { continue };
        let handshake = async {
            socket.set_nodelay(true).ok()?;
            let accepted = tokio_tungstenite::accept_async_with_config(socket, web_socket_limits());
            accepted.await.ok().map(Pipe::of_web_socket)
        };
        tokio::spawn(admit((from.ip(), place), handshake, callers.clone()));
    }
}

async fn accept_web_transports(
    endpoint: Endpoint<wtransport::endpoint::endpoint_side::Server>,
    callers: mpsc::Sender<Caller>,
) {
    let (places, handshakes) = (Places::default(), Arc::new(()));
    loop {
        let incoming = endpoint.accept().await;
        if !incoming.remote_address_validated()
            && Arc::strong_count(&handshakes) > UNVALIDATED_HANDSHAKES
        {
            incoming.retry();
            continue;
        }
        let (from, under_way) = (incoming.remote_address().ip(), handshakes.clone());
        let Some(place) = places.take(from, MAX_CONNECTIONS) else {
            incoming.refuse();
            continue;
        };
        let handshake = async move {
            let _under_way = under_way;
            let connection = incoming.await.ok()?.accept().await.ok()?;
            let stream = connection.open_bi().await.ok()?.await.ok()?;
            Some(Pipe::of_web_transport(connection, stream))
        };
        tokio::spawn(admit((from, place), handshake, callers.clone()));
    }
}

/// HTTP/3 needs three streams one way, and one both ways for its request. Chromium insists on datagrams.
fn limits() -> QuicTransportConfig {
    let mut config = QuicTransportConfig::default();
    config.max_concurrent_bidi_streams(2u32.into()).max_concurrent_uni_streams(8u32.into());
    config.receive_window((64u32 << 10).into()).stream_receive_window((64u32 << 10).into());
    config.send_window(256 << 10).datagram_receive_buffer_size(Some(2 << 10));
    config
}

fn tls(key: TlsKey) -> rustls::ServerConfig {
    #[expect(deprecated, reason = "post-quantum key shares would double a handshake's packets")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder = rustls::ServerConfig::builder_with_provider(provider);
    let builder =
        builder.with_protocol_versions(&[&rustls::version::TLS13]).expect("ring has TLS 1.3");
    let mut config =
        builder.with_no_client_auth().with_cert_resolver(Arc::new(Weekly(key, Mutex::default())));
    config.alpn_protocols = vec![wtransport::tls::WEBTRANSPORT_ALPN.to_vec()];
    config
}

/// Shows each week's certificate. It keeps the last.
struct Weekly(TlsKey, Mutex<Option<(u64, Arc<CertifiedKey>)>>);

impl std::fmt::Debug for Weekly {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Weekly")
    }
}

impl ResolvesServerCert for Weekly {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (week, mut last) = (TlsKey::week_of(today()), lock(&self.1));
        if last.as_ref().is_none_or(|it| it.0 != week) {
            let secret = rustls::pki_types::PrivatePkcs8KeyDer::from(self.0.pkcs8()).into();
            let signer = rustls::crypto::ring::sign::any_ecdsa_type(&secret).ok()?;
            *last = Some((
                week,
                CertifiedKey::new(vec![self.0.certificate(week).into()], signer).into(),
            ));
        }
        last.as_ref().map(|it| it.1.clone())
    }
}
