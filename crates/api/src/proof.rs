//! How a peer shows a client that it has the API's token, before the client sends that.
//!
//! Any user of the machine can listen on a peer's port while the peer is down. So a client starts each
//! connection with a random challenge, which only a holder of the token can answer. The answer covers the
//! peer's own port, so one that was fetched from the peer at another port can be told.
//!
//! A client that is given an address cannot tell such a go-between from a tunnel. So it never sends the token,
//! and signs each request with it instead, for a nonce that the peer honours once.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::http::{Request, Uri};
use hyper_util::rt::TokioIo;
use ring::hmac;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

pub(crate) const CHALLENGE: &str = "murmuration-challenge";
pub(crate) const PROOF: &str = "murmuration-proof";
pub(crate) const NONCE: &str = "murmuration-nonce";
/// The scheme in the `Authorization` of a signed request.
pub(crate) const SIGNED: &str = "Murmuration";
/// The headers that change what a request does.
const SIGNED_HEADERS: [&str; 3] = ["idempotency-key", "idempotency-key-is-new", "last-event-id"];
/// Far more than the headers of a peer's answer take.
const MAX_ANSWER_BYTES: u64 = 4096;

/// What answers challenges for one token.
#[derive(Clone)]
pub(crate) struct Prover(hmac::Key);

impl Prover {
    pub fn new(token: &str) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes()))
    }

    pub fn answer(&self, port: u16, challenge: &str) -> String {
        let code = hmac::sign(&self.0, format!("peer {port} {challenge}").as_bytes());
        format!("{port} {}", hex::encode(code))
    }

    /// What signs a request whose body has this SHA-256 `digest`. No part can hold a line break, and the
    /// peer takes none with a space on the first line, so the text has one reading.
    pub fn credentials<B>(&self, nonce: &str, digest: &str, request: &Request<B>) -> String {
        let target = request.uri().path_and_query().map_or("", |it| it.as_str());
        let mut text =
            format!("request {nonce} {digest} {} {target}", request.method()).into_bytes();
        for name in SIGNED_HEADERS {
            for value in request.headers().get_all(name) {
                text.extend([b"\n", name.as_bytes(), b":", value.as_bytes()].concat());
            }
        }
        format!("{nonce} {digest} {}", hex::encode(hmac::sign(&self.0, &text)))
    }
}

/// The other end answered a challenge, but not with this token.
#[derive(Debug, thiserror::Error)]
#[error("the other end has another token")]
pub(crate) struct OtherToken;

/// Opens connections to one address, and gives out only those whose other end has the token.
#[derive(Clone)]
pub(crate) struct Connector {
    pub api: SocketAddr,
    pub prover: Arc<Prover>,
    /// The peer itself gave the address, so no tunnel or proxy is in between.
    pub is_direct: bool,
}

impl Connector {
    async fn connect(self) -> Result<TokioIo<TcpStream>, Box<dyn std::error::Error + Send + Sync>> {
        let mut nonce = [0; 16];
        getrandom::fill(&mut nonce).map_err(|_| io::Error::other("no randomness"))?;
        let (api, challenge) = (self.api, hex::encode(nonce));
        let mut stream = TcpStream::connect(api).await?;
        stream.set_nodelay(true)?;
        let request =
            format!("HEAD /healthz HTTP/1.1\r\nhost: {api}\r\n{CHALLENGE}: {challenge}\r\n\r\n");
        stream.write_all(request.as_bytes()).await?;
        let (mut lines, mut proof) =
            (BufReader::new((&mut stream).take(MAX_ANSWER_BYTES)).lines(), String::new());
        while let Some(line) = lines.next_line().await?.filter(|line| !line.is_empty()) {
            if let Some((_, value)) =
                line.split_once(':').filter(|it| it.0.eq_ignore_ascii_case(PROOF))
            {
                proof = value.trim().into();
            }
        }
        let port = proof.split_once(' ').and_then(|(port, _)| port.parse().ok());
        match port.filter(|&port| port == api.port() || !self.is_direct) {
            Some(port) if proof == self.prover.answer(port, &challenge) => Ok(TokioIo::new(stream)),
            Some(_) => Err(OtherToken.into()),
            None => Err(io::Error::other("no peer answers there").into()),
        }
    }
}

impl tower_service::Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = Box<dyn std::error::Error + Send + Sync>;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Self::Error>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        Box::pin(self.clone().connect())
    }
}
