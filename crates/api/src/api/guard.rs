//! Who may call the API.
//!
//! The token alone keeps out other users and web pages. The `Host` and `Origin` checks are a second
//! wall: a page on another site, or on a name that was rebound to this machine, is refused before
//! the token is looked at, so even a leaked token is of no use to it.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tower_http::cors::{AllowHeaders, AllowMethods, Any, CorsLayer};

use super::signed::Nonces;
use super::{ApiError, page, request};
use crate::Access;
use crate::api::memory::IsReader;
use crate::proof::{CHALLENGE, NONCE, PROOF, Prover, SIGNED};
use crate::server::{Authenticated, LocalPort};

/// What the read-only token can get. A ticket would let its holder join, and a WebSocket publishes.
const READABLE: [&str; 15] = [
    "/",
    "/metrics",
    "/openapi.yaml",
    "/v1/entries",
    "/v1/events",
    "/v1/history",
    "/v1/members",
    "/v1/news",
    "/v1/players",
    "/v1/settings",
    "/v1/snapshot",
    "/v1/stages",
    "/v1/state",
    "/v1/status",
    "/v1/voters",
];

pub(super) struct Guard {
    /// Hashes compare in constant time.
    token: blake3::Hash,
    read_token: blake3::Hash,
    prover: Prover,
    nonces: Nonces,
    hosts: Vec<String>,
    origins: Vec<HeaderValue>,
}

impl Guard {
    pub fn new(token: &str, read_token: &str, access: &Access) -> anyhow::Result<Self> {
        Ok(Self {
            token: blake3::hash(token.as_bytes()),
            read_token: blake3::hash(read_token.as_bytes()),
            prover: Prover::new(token),
            nonces: Nonces::new().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?,
            hosts: access.hosts.clone(),
            origins: access.origins.clone(),
        })
    }

    pub fn cors(&self) -> CorsLayer {
        CorsLayer::new()
            .allow_origin(self.origins.clone())
            .allow_methods(AllowMethods::mirror_request())
            .allow_headers(AllowHeaders::mirror_request())
            .expose_headers(Any)
    }

    /// Whether no stranger's DNS can have pointed this name here.
    fn trusts_host(&self, host: &HeaderValue) -> bool {
        let Ok(authority) = Authority::try_from(host.as_bytes()) else { return false };
        let name = authority.host();
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || self.hosts.iter().any(|allowed| allowed.eq_ignore_ascii_case(name))
    }

    fn check_page(&self, headers: &HeaderMap) -> Result<(), &'static str> {
        let host = headers.get(HOST);
        if host.is_some_and(|host| !self.trusts_host(host)) {
            return Err("call this peer by IP address or localhost, or start it with --allow-host");
        }
        let Some(origin) = headers.get(ORIGIN) else { return Ok(()) };
        let own = host.is_some_and(|host| {
            origin.as_bytes().strip_prefix(b"http://") == Some(host.as_bytes())
        });
        if own || self.origins.contains(origin) {
            return Ok(());
        }
        Err("pages from that origin may not call this peer; if it is yours, see --allow-origin")
    }

    /// The answer to a request's [challenge](crate::proof), if it has one.
    fn proof_for(&self, request: &Request) -> Option<HeaderValue> {
        let challenge = request.headers().get(CHALLENGE)?.to_str().ok()?;
        let LocalPort(port) = *request.extensions().get()?;
        self.prover.answer(port, challenge).try_into().ok()
    }

    fn admits(&self, request: &mut Request) -> bool {
        match credentials(request, SIGNED).map(str::to_owned) {
            Some(signed) => self.nonces.admit(&self.prover, &signed, request).is_some(),
            None => bearer(request) == Some(self.token),
        }
    }
}

/// What follows this scheme in the request's `Authorization`.
fn credentials<'a>(request: &'a Request, scheme: &str) -> Option<&'a str> {
    let (own, rest) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    own.eq_ignore_ascii_case(scheme).then_some(rest)
}

/// The hash of the token that a request shows.
fn bearer(request: &Request) -> Option<blake3::Hash> {
    let token = match request.headers().contains_key(AUTHORIZATION) {
        true => credentials(request, "bearer")?.to_owned(),
        false => token_in_query(request)?,
    };
    Some(blake3::hash(token.trim().as_bytes()))
}

/// Only for the streams, since a browser cannot give those a header.
fn token_in_query(request: &Request) -> Option<String> {
    #[derive(Deserialize)]
    struct Query {
        access_token: String,
    }
    let stream = matches!(request.uri().path(), "/v1/events" | "/v1/socket");
    let query: Query = request::query(request.uri()).ok()?;
    (stream && request.method() == Method::GET).then_some(query.access_token)
}

pub(super) async fn refuse_hostile_pages(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Response {
    // A refusal has it too, so that a client goes on to the request whose answer says what is wrong.
    let proof = guard.proof_for(&request).map(|proof| (proof, guard.nonces.issue(&request)));
    let mut response = match guard.check_page(request.headers()) {
        Ok(()) => next.run(request).await,
        Err(advice) => ApiError::new(StatusCode::FORBIDDEN, "forbidden", advice).into_response(),
    };
    if let Some((proof, nonce)) = proof {
        response.headers_mut().insert(PROOF, proof);
        let nonce = nonce.try_into().expect("a nonce is ASCII");
        response.headers_mut().insert(NONCE, nonce);
    }
    response
}

pub(super) async fn require_token(
    State(guard): State<Arc<Guard>>,
    mut request: Request,
    next: Next,
) -> Response {
    let is_reader = bearer(&request) == Some(guard.read_token);
    if is_reader {
        request.extensions_mut().insert(IsReader);
    }
    let only_reads = matches!(*request.method(), Method::GET | Method::HEAD)
        && READABLE.contains(&request.uri().path());
    let is_admitted = (is_reader && only_reads) || guard.admits(&mut request);
    if is_admitted && let Some(connection) = request.extensions().get::<Authenticated>() {
        connection.set();
    }
    if is_admitted || request.uri().path() == "/healthz" {
        return next.run(request).await;
    }
    if is_reader {
        let advice = "this token can only read; use the one from the file api-token";
        return ApiError::new(StatusCode::FORBIDDEN, "forbidden", advice).into_response();
    }
    let challenge = [(WWW_AUTHENTICATE, "Bearer")];
    if request.uri().path() == "/" {
        // The page holds no data, and asks for the token itself.
        return (StatusCode::UNAUTHORIZED, challenge, page::page()).into_response();
    }
    let advice = "send `Authorization: Bearer TOKEN`, with the token from the file api-token in \
                  this peer's data directory";
    (challenge, ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", advice)).into_response()
}
