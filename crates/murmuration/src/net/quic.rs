//! A QUIC endpoint, tuned to open and close connections, and to carry nothing.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use murmuration_core::Identity;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, ConnectionId, Endpoint, EndpointConfig, NoneTokenStore,
    RandomConnectionIdGenerator, ServerConfig, TransportConfig, VarInt,
};
use ring::hmac;

use super::credentials::{Invite, Purpose};
use super::knock::Pass;
use crate::net::path::Path;
use crate::net::shared::SharedFounding;

/// Between peers, the size that every path carries.
const PEER_PACKET_BYTES: u16 = 1200;
/// To and from a relay, the size that IPv6's least MTU carries.
pub const RELAY_PACKET_BYTES: u16 = 1232;
/// Every packet carries one, and four bytes tell a few thousand connections apart.
/// On 32 bits, quinn-proto 0.11 overflows when it counts IDs of four bytes, and never connects.
const CONNECTION_ID_BYTES: usize = if usize::BITS > 32 { 4 } else { 3 };
/// Junk draws at most one reply of each kind in this time.
pub const RESET_PAUSE: Duration = Duration::from_millis(1);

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
            // The fixed bit is what tells QUIC packets from all others.
            .grease_quic_bit(false)
            .min_reset_interval(RESET_PAUSE);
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
        .mtu_discovery_config(None)
        .initial_mtu(packet_bytes)
        .min_mtu(packet_bytes)
        // A lost handshake packet is resent after three times this, just over the longest trip.
        .initial_rtt(Duration::from_millis(120))
        .max_idle_timeout(None)
        .datagram_receive_buffer_size(None)
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .crypto_buffer_size(4096);
    Arc::new(config)
}
