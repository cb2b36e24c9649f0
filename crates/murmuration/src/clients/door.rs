//! A gateway's two listening sockets, and the bounds on strangers who have yet to finish a handshake.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use murmuration_client::TlsKey;
use murmuration_client::gateway::{MAX_CONNECTIONS, MAX_FROM_ONE_ADDRESS, source_of, who_yields};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use socket2::{Domain, Socket, Type};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use wtransport::config::QuicTransportConfig;
use wtransport::{Endpoint, ServerConfig};

use super::pipe::{Pipe, web_socket_limits};
use crate::date::today;
use crate::forks::Held;
use crate::lock;

const TIME_FOR_HANDSHAKE: Duration = Duration::from_secs(5);
/// With more handshakes under way, a client must first show that its address is its own, which takes a round trip.
const UNVALIDATED_HANDSHAKES: usize = 16;
/// How often a pair of ports is drawn, if the UDP port's number is taken for TCP.
const TRIES: usize = 16;
/// The standard library's.
const BACKLOG: i32 = 128;

/// A connection whose handshake is over.
pub(super) struct Caller {
    pub from: IpAddr,
    pub pipe: Pipe,
    pub place: Place,
}

/// One of a listener's places. Dropping it frees that.
pub(super) struct Place(Places, u64, oneshot::Receiver<()>);

/// The connections' sources, oldest first. Dropping one tells its holder to go.
#[derive(Clone, Default)]
struct Places(Arc<Mutex<(u64, BTreeMap<u64, Holder>)>>);

type Holder = (Option<IpAddr>, oneshot::Sender<()>);

impl Places {
    fn count(&self) -> usize {
        lock(&self.0).1.len()
    }

    fn take(&self, from: IpAddr, most: usize) -> Option<Place> {
        let (source, (number, all)) = (source_of(from), &mut *lock(&self.0));
        *number += 1;
        let neighbours = all.values().filter(|it| source.is_some() && it.0 == source);
        if neighbours.count() >= MAX_FROM_ONE_ADDRESS {
            return None;
        } else if all.len() >= most {
            let holders = all.iter().map(|(&number, it)| (number, it.0, 1.0));
            all.remove(&who_yields(holders.chain([(*number, source, 1.0)]), source)?);
        }
        let (keep, lost) = oneshot::channel();
        all.insert(*number, (source, keep));
        Some(Place(self.clone(), *number, lost))
    }
}

impl Place {
    /// Does some work, unless a newcomer is given this place first.
    pub async fn hold<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! { done = work => Some(done), _ = &mut self.2 => None }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        lock(&self.0.0).1.remove(&self.1);
    }
}

/// A UDP port and a TCP port with the same number.
pub(super) struct Door(UdpSocket, TcpListener);

impl Door {
    pub fn bind(addr: SocketAddr) -> io::Result<Self> {
        // As for the member's port, 0.0.0.0 means IPv6 too. Chromium tries only the first address of a name.
        let has_both =
            addr.ip().is_unspecified() && UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
        let addr = if has_both { (Ipv6Addr::UNSPECIFIED, addr.port()).into() } else { addr };
        let socket = |kind, addr: SocketAddr| {
            let socket = Socket::new(Domain::for_address(addr), kind, None)?;
            has_both.then(|| socket.set_only_v6(false)).transpose()?;
            // A restart must not wait for the last run's connections. On Windows this would share the port.
            socket.set_reuse_address(kind == Type::STREAM && !cfg!(windows))?;
            socket.bind(&addr.into()).map(|()| socket)
        };
        let bind = || {
            let udp = UdpSocket::from(socket(Type::DGRAM, addr)?);
            let tcp = socket(Type::STREAM, udp.local_addr()?)?;
            tcp.listen(BACKLOG).map(|()| Self(udp, tcp.into()))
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
        let (udp, tcp) = (Held::new(&self.0), Held::new(&self.1));
        tokio::spawn(holding(tcp, accept_web_sockets(self.1.try_into()?, callers.clone())));
        // A crowd's acknowledgements of one round all come at once.
        _ = socket2::SockRef::from(&self.0).set_recv_buffer_size(2 << 20);
        let config = ServerConfig::builder().with_bind_socket(self.0);
        let endpoint =
            Endpoint::server(config.with_custom_tls_and_transport(tls(key), limits()).build())?;
        tokio::spawn(holding(udp, accept_web_transports(endpoint, callers)));
        Ok(())
    }
}

async fn holding(_port: Held, task: impl Future<Output = ()>) {
    task.await;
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
    (from, mut place): (IpAddr, Place),
    handshake: impl Future<Output = Option<Pipe>>,
    callers: mpsc::Sender<Caller>,
) {
    if let Some(Ok(Some(pipe))) = place.hold(timeout(TIME_FOR_HANDSHAKE, handshake)).await {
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
        // A forged address must not cost anyone a place.
        if !incoming.remote_address_validated()
            && (Arc::strong_count(&handshakes) > UNVALIDATED_HANDSHAKES
                || places.count() >= MAX_CONNECTIONS)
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

pub(super) fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    #[expect(deprecated, reason = "post-quantum key shares would double a handshake's packets")]
    Arc::new(rustls::crypto::ring::default_provider())
}

fn tls(key: TlsKey) -> rustls::ServerConfig {
    let builder = rustls::ServerConfig::builder_with_provider(provider());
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

#[cfg(test)]
#[tokio::test]
async fn a_newcomer_takes_the_newest_place_of_the_address_that_has_most() {
    let places = Places::default();
    let take = |host| places.take([192, 0, 2, host].into(), 3);
    let mut held = [1, 1, 2].map(|it| take(it).unwrap());
    assert!(take(2).is_none());
    let newcomer = take(3);
    assert!(newcomer.is_some() && take(4).is_none());
    assert_eq!(held[1].hold(std::future::pending::<()>()).await, None);
    drop(held);
    assert_eq!(places.count(), 1);
}

#[cfg(test)]
#[test]
fn a_gateway_on_every_address_takes_ipv6_too() {
    let door = Door::bind(([0; 4], 0).into()).unwrap();
    let port = door.addr().unwrap().port();
    for ip in ["127.0.0.1", "::1"].into_iter().filter(|&it| UdpSocket::bind((it, 0)).is_ok()) {
        std::net::TcpStream::connect((ip, port)).unwrap();
        assert!(UdpSocket::bind((ip, port)).is_err());
    }
}
