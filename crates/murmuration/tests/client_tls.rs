//! This changes the process's provider of TLS, so it is a program of its own.

use std::time::Duration;

use murmuration::client::{Config, Identity, Start, Transports};
use murmuration::{Client, Link};
use murmuration_chain::types::{Founding, World};
use murmuration_client::Pass;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

const HANDSHAKE_RECORD: u8 = 22;

/// A program that has built `rustls` with two providers has no usable default either.
#[tokio::test]
async fn a_client_speaks_tls_to_a_proxy_without_the_programs_default_provider() {
    #[expect(deprecated, reason = "it is the only provider that is built")]
    let mut useless = rustls::crypto::ring::default_provider();
    useless.cipher_suites.clear();
    useless.install_default().unwrap();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let identity = Identity::from_secret([7; 32]);
    let link = Link {
        world: World::new(identity.id()),
        founding: Founding([1; 16]),
        pass: Pass::of(&[1; 32]),
        checkpoint: None,
        mark: None,
        history: None,
        gateways: vec![format!("wss://{}/", proxy.local_addr().unwrap()).parse().unwrap()],
    };
    let config = Config { link, identity, start: Start::Recent, topics: None };
    let _client = Client::spawn(config, Transports::Both);
    let first_byte = async { proxy.accept().await?.0.read_u8().await };
    let first_byte = tokio::time::timeout(Duration::from_secs(60), first_byte).await.unwrap();
    assert_eq!(first_byte.ok(), Some(HANDSHAKE_RECORD));
}
