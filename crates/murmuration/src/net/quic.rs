//! A QUIC endpoint, tuned to carry datagrams and do nothing else.

use std::any::Any;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use murmuration_core::Identity;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, ConnectionId, Endpoint, EndpointConfig, NoneTokenStore,
    RandomConnectionIdGenerator, ServerConfig, TransportConfig, VarInt,
};
use ring::hmac;

use super::Path;
use super::credentials::{Invite, Purpose};
use super::knock::Pass;
use crate::world::owner::SharedFounding;

/// Between peers, the size that every path carries.
const PEER_PACKET_BYTES: u16 = 1200;
/// To and from a relay, the size that IPv6's least MTU carries.
pub const RELAY_PACKET_BYTES: u16 = 1232;
/// Every packet carries one, and four bytes tell a few thousand connections apart.
/// On 32 bits, quinn-proto 0.11 overflows when it counts IDs of four bytes, and never connects.
const CONNECTION_ID_BYTES: usize = if usize::BITS > 32 { 4 } else { 3 };
/// QUIC keeps a record of every packet until it or a later one is acknowledged. A far end that is
/// this many packets behind has this long to catch up with them, which bounds those records.
const BACKLOG_PACKETS: u64 = 256;
const BACKLOG_TIME: Duration = Duration::from_secs(3);

impl Path {
    /// What QUIC takes for the far end's address. It tells connections apart by their IDs, so all
    /// the relayed ones can share an address that no packet really has.
    pub(super) fn remote(self) -> SocketAddr {
        match self {
            Self::Direct(addr) => addr,
            Self::Relayed { .. } => (Ipv4Addr::BROADCAST, 1).into(),
        }
    }
}

/// What a new connection is made from.
pub struct Settings {
    pub invite: Invite,
    client: Arc<QuicClientConfig>,
    server: Arc<QuicServerConfig>,
}

impl Settings {
    pub fn new(invite: Invite, identity: Identity, founding: SharedFounding) -> Self {
        let (client, server) = invite.tls(identity, founding);
        let client = Arc::new(client.try_into().expect("ring has QUIC's ciphers"));
        let server = Arc::new(server.try_into().expect("ring has QUIC's ciphers"));
        Self { invite, client, server }
    }

    pub fn endpoint(&self, secret: &[u8; 32]) -> Endpoint {
        // The key outlives the process, so a restarted peer can reset its old connections at once.
        let reset_key = blake3::derive_key("murmuration stateless reset", secret);
        let mut config =
            EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key)));
        config
            .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)))
            // The fixed bit is what tells QUIC packets from knocks.
            .grease_quic_bit(false)
            .min_reset_interval(Duration::from_millis(1));
        Endpoint::new(Arc::new(config), Some(self.answering(Purpose::UseRelay)), false, None)
    }

    pub fn dialling(&self, purpose: Purpose, pass: Pass) -> ClientConfig {
        let pass = ConnectionId::new(&pass);
        let mut config = ClientConfig::new(self.client.clone());
        config
            .transport_config(transport(purpose))
            .token_store(Arc::new(NoneTokenStore))
            .initial_dst_cid_provider(Arc::new(move || pass));
        config
    }

    pub fn answering(&self, purpose: Purpose) -> Arc<ServerConfig> {
        let mut config = ServerConfig::with_crypto(self.server.clone());
        config.transport_config(transport(purpose)).migration(false).validation_token.sent(0);
        Arc::new(config)
    }
}

fn transport(purpose: Purpose) -> Arc<TransportConfig> {
    let packet_bytes = match purpose {
        Purpose::Reach(_) => PEER_PACKET_BYTES,
        Purpose::UseRelay => RELAY_PACKET_BYTES,
    };
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(Unthrottled::default()))
        .mtu_discovery_config(None)
        .initial_mtu(packet_bytes)
        .min_mtu(packet_bytes)
        // A lost handshake packet is resent after three times this, just over the longest trip.
        .initial_rtt(Duration::from_millis(120))
        .max_idle_timeout(Some(VarInt::from_u32(10_000).into()))
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .crypto_buffer_size(4096);
    Arc::new(config)
}

/// No congestion control: the core paces the whole uplink, and random loss must not slow a link.
/// It only watches whether the far end keeps up with its acknowledgements.
#[derive(Clone, Default)]
struct Unthrottled {
    acknowledged: u64,
    /// When the backlog grew too long, and the packet that made it so.
    overdue: Option<(Instant, u64)>,
}

/// Whether the far end has left too many packets unacknowledged for too long.
pub fn is_backlogged(now: Instant, quic: &quinn_proto::Connection) -> bool {
    let state = quic.congestion_state().clone_box().into_any();
    let state: &Unthrottled = state.downcast_ref().expect("every connection has this controller");
    state.overdue.is_some_and(|(since, _)| now - since >= BACKLOG_TIME)
}

impl Controller for Unthrottled {
    fn on_sent(&mut self, now: Instant, _: u64, packet: u64) {
        if packet > self.acknowledged + BACKLOG_PACKETS {
            self.overdue.get_or_insert((now, packet));
        }
    }

    fn on_end_acks(&mut self, _: Instant, _: u64, _: bool, largest: Option<u64>) {
        self.acknowledged = self.acknowledged.max(largest.unwrap_or(0));
        self.overdue.take_if(|&mut (_, packet)| packet <= self.acknowledged);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    /// A window beyond 32 bits also turns pacing off.
    fn window(&self) -> u64 {
        1 << 33
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Unthrottled {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self::default())
    }
}
