//! A client for the HTTP API of a peer.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Builder;
use axum::http::{Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy;
use hyper_util::rt::TokioExecutor;
use murmuration::{Bookmark, Bytes, NewRoots, OwnerCommand, OwnerKey, Post, Roll, World};
use murmuration_game::{Activation, Mandate};
use ring::digest::{SHA256, digest};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::messages::TicketReport;
use crate::messages::{Drafted, Results};
use crate::proof::{CHALLENGE, Connector, NONCE, OtherToken, Prover, SIGNED};
use crate::server::dialable;
use crate::{
    Accepted, Addresses, Cursor, Fate, Item, MembersReport, Outcome, Payload, Problem, Publication,
    Report, RollReport, Turn, VotersReport, data_dir,
};

/// A running peer answers a read, or sends a heartbeat, well within this.
const PATIENCE: Duration = Duration::from_secs(15);

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The peer answered with an error.
    #[error("{}", problem.message)]
    Api {
        /// The HTTP status.
        status: u16,
        /// The body.
        problem: Problem,
    },
    /// The connection failed or fell silent. An event that was being published may yet be delivered.
    #[error("no answer from {0}; is `murmuration run` running there?")]
    NoAnswer(SocketAddr),
    /// The answer is not a peer's.
    #[error("{0} does not answer like a peer's API; check the address")]
    NotAPeer(SocketAddr),
    /// What answers there does not have this token, so it was not sent the request.
    #[error(
        "{0} is not a peer with this token; check the address, and take the token from the file api-token in the peer's data directory"
    )]
    OtherToken(SocketAddr),
    /// The request cannot be written in HTTP.
    #[error("a token, key or name holds characters that HTTP cannot carry")]
    BadText,
    /// The peer's draft is not what the owner has asked for.
    #[error("nothing was signed: {0}")]
    Unsigned(String),
}

/// A cheap handle on one peer's API, which reuses its connections.
#[derive(Clone)]
pub struct Client {
    api: SocketAddr,
    token: String,
    /// Signs each request, if a go-between may be at the address.
    signer: Option<Arc<Prover>>,
    http: legacy::Client<Connector, Full<Bytes>>,
}

impl Client {
    /// A client for the API at `api`. It never sends the token, and signs each request with it.
    pub fn new(api: SocketAddr, token: impl Into<String>) -> Self {
        Self::with(dialable(api), token.into(), false)
    }

    fn with(api: SocketAddr, token: String, is_direct: bool) -> Self {
        let connector = Connector { api, prover: Prover::new(token.trim()).into(), is_direct };
        let signer = (!is_direct).then(|| connector.prover.clone());
        Self {
            api,
            token,
            signer,
            http: legacy::Client::builder(TokioExecutor::new()).build(connector),
        }
    }

    /// A client for the peer that runs in `dir`. Its address is read from there unless given.
    pub fn open(dir: &Path, api: Option<SocketAddr>) -> anyhow::Result<Self> {
        let no_peer =
            || format!("no peer is running in {}; start one with `murmuration run`", dir.display());
        if data_dir::has_had_no_api(dir) {
            anyhow::ensure!(murmuration::is_in_use(dir), no_peer());
            anyhow::bail!(
                "the peer in {} has no API, since it is inside a game or is just starting; have the game serve one, as docs/operations.md says",
                dir.display()
            );
        }
        let (token, is_direct) = (data_dir::read_token(dir)?, api.is_none());
        let api = api.or_else(|| Some(Addresses::read_current(dir)?.api)).with_context(no_peer)?;
        Ok(Self::with(dialable(api), token, is_direct))
    }

    /// An address that opens the status page. It holds the token, in a part that is never sent.
    pub fn page_url(&self) -> String {
        format!("http://{}/#token={}", self.api, self.token)
    }

    /// What the peer is doing.
    pub async fn status(&self) -> Result<Report, ClientError> {
        let call = self.json(self.request(Method::GET, "/v1/status"), Bytes::new());
        timeout(PATIENCE, call).await.map_err(|_| ClientError::NoAnswer(self.api))?
    }

    /// A ticket with which a friend can join.
    pub async fn ticket(&self) -> Result<String, ClientError> {
        let answer: TicketReport =
            self.json(self.request(Method::GET, "/v1/ticket"), Bytes::new()).await?;
        Ok(answer.ticket)
    }

    /// Publishes one event and waits until it is accepted.
    pub async fn publish(&self, post: Post, key: Option<&str>) -> Result<Accepted, ClientError> {
        self.publish_again(post, key, None).await
    }

    /// The same for a key that may have been first used `after` a position.
    pub async fn publish_again(
        &self,
        Post { topic, payload }: Post,
        key: Option<&str>,
        after: Option<u64>,
    ) -> Result<Accepted, ClientError> {
        let topic = topic.map(|it| format!("topic={}", escaped(it.as_str())));
        let query = Vec::from_iter(topic.into_iter().chain(after.map(|it| format!("after={it}"))));
        let path = format!("/v1/events?{}", query.join("&"));
        let mut request = self.request(Method::POST, path.trim_end_matches('?'));
        if let Some(key) = key {
            // HTTP would drop these, and so make it another key.
            if key != key.trim_matches([' ', '\t']) {
                return Err(ClientError::BadText);
            }
            request = request.header("idempotency-key", key);
        }
        self.json(request, payload).await
    }

    /// What became of the calls with a key, which was first used `after` that position.
    pub async fn look_up(&self, key: &str, after: u64) -> Result<Fate, ClientError> {
        let request =
            self.request(Method::GET, &format!("/v1/keys/{}?after={after}", escaped(key)));
        self.json(request, Bytes::new()).await
    }

    /// Publishes events in order, up to the first that is refused.
    pub async fn publish_batch(
        &self,
        events: Vec<Publication>,
    ) -> Result<Vec<Outcome>, ClientError> {
        let body = serde_json::json!({ "events": events }).to_string();
        let answer: Results =
            self.json(self.request(Method::POST, "/v1/batch"), body.into()).await?;
        Ok(answer.results)
    }

    /// Everything after a place, up to the first lost gap.
    pub async fn events(&self, after: impl Into<Bookmark>) -> Result<Items, ClientError> {
        self.events_with(after.into(), false).await
    }

    /// The same, and with `allow_gaps` all that follows those too.
    pub async fn events_with(
        &self,
        after: Bookmark,
        allow_gaps: bool,
    ) -> Result<Items, ClientError> {
        self.items(&format!("after={after}&allow_gaps={allow_gaps}")).await
    }

    /// Everything after a place, and the world's time whenever there is nothing else.
    pub async fn events_and_time(&self, after: Bookmark) -> Result<Items, ClientError> {
        self.items(&format!("after={after}&clock=true")).await
    }

    /// The newest snapshot up to a position that the peer's game has made or loaded, with its place.
    pub async fn snapshot_at_most(
        &self,
        position: murmuration::Position,
    ) -> Result<Option<(Bookmark, Bytes)>, ClientError> {
        let request = self.request(Method::GET, &format!("/v1/snapshot?at_most={position}"));
        let response = match self.send(request, Bytes::new()).await {
            Err(ClientError::Api { status: 404, .. }) => return Ok(None),
            response => response?,
        };
        let place = response
            .headers()
            .get("murmuration-place")
            .and_then(|it| it.to_str().ok()?.parse().ok());
        let place = place.ok_or(ClientError::NotAPeer(self.api))?;
        let body = response.collect().await.map_err(|_| ClientError::NoAnswer(self.api))?;
        Ok(Some((place, body.to_bytes())))
    }

    async fn items(&self, query: &str) -> Result<Items, ClientError> {
        let request = self.request(Method::GET, &format!("/v1/events?{query}"));
        let body = self.send(request, Bytes::new()).await?.into_body();
        Ok(Items { api: self.api, body, buffer: Vec::new() })
    }

    /// The place of a named cursor, if there is one, and the generation to commit in.
    pub async fn cursor(&self, name: &str) -> Result<(Option<Bookmark>, u32), ClientError> {
        let request = self.request(Method::GET, &format!("/v1/cursors/{}", escaped(name)));
        match self.json::<Cursor>(request, Bytes::new()).await {
            Err(ClientError::Api { problem: Problem { generation: Some(it), .. }, .. }) => {
                Ok((None, it))
            }
            cursor => cursor.map(|it| (Some(it.place.0), it.generation)),
        }
    }

    /// Moves a named cursor to a place, durably. It fails with `cursor_moved` if the cursor has left
    /// that generation, or is further on.
    pub async fn commit(
        &self,
        name: &str,
        place: Bookmark,
        generation: u32,
    ) -> Result<Cursor, ClientError> {
        let request = self.request(Method::PUT, &format!("/v1/cursors/{}", escaped(name)));
        let body = serde_json::json!({ "place": place.to_string(), "generation": generation });
        self.json(request, body.to_string().into()).await
    }

    /// Gives the peer a checkpoint or other contacts.
    pub async fn set_roots(&self, roots: &NewRoots) -> Result<(), ClientError> {
        let body = serde_json::json!(roots).to_string();
        self.send(self.request(Method::POST, "/v1/roots"), body.into()).await.map(drop)
    }

    /// Has the peer fetch and keep a module, unless it has that.
    pub async fn fetch_module(&self, hash: [u8; 32]) -> Result<(), ClientError> {
        let request = self.request(Method::POST, &format!("/v1/modules/{}", hex::encode(hash)));
        self.send(request, Bytes::new()).await.map(drop)
    }

    /// Asks every member how far its history goes.
    pub async fn call_roll(&self) -> Result<Roll, ClientError> {
        self.call_roll_without(&[]).await
    }

    /// The same, with some peers treated as gone although they answer.
    pub async fn call_roll_without(
        &self,
        ignored: &[murmuration::PeerId],
    ) -> Result<Roll, ClientError> {
        let keys = Vec::from_iter(ignored.iter().map(ToString::to_string)).join(",");
        let request = self.request(Method::POST, &format!("/v1/roll-call?ignore={keys}"));
        let report: RollReport = self.json(request, Bytes::new()).await?;
        report.parse().ok_or(ClientError::NotAPeer(self.api))
    }

    /// The world's settings, as far as the peer has followed it.
    pub async fn settings(&self) -> Result<murmuration::Settings, ClientError> {
        self.json(self.request(Method::GET, "/v1/settings"), Bytes::new()).await
    }

    /// A page of the members, from the first whose key is at least `from`. That may be the start of a key.
    pub async fn members(
        &self,
        from: &str,
        only_voters: bool,
    ) -> Result<MembersReport, ClientError> {
        let path = format!("/v1/members?from={}&only_voters={only_voters}", escaped(from));
        self.json(self.request(Method::GET, &path), Bytes::new()).await
    }

    /// Who may vote.
    pub async fn voters(&self) -> Result<VotersReport, ClientError> {
        self.json(self.request(Method::GET, "/v1/voters"), Bytes::new()).await
    }

    /// The answer of `GET /v1/state`, as JSON.
    pub async fn state(&self) -> Result<Box<serde_json::value::RawValue>, ClientError> {
        self.json(self.request(Method::GET, "/v1/state"), Bytes::new()).await
    }

    /// Puts an owner's command into effect, and waits until the peer's history holds it.
    pub async fn enact(&self, command: &OwnerCommand) -> Result<(), ClientError> {
        self.send(self.request(Method::POST, "/v1/commands"), command.to_string().into())
            .await
            .map(drop)
    }

    /// Has the world play by a module, and waits for that to have its turn. The peer tries it and drafts the terms, and
    /// is then given their signature, but never the key. With the owner's `world`, nothing is signed for another.
    /// Only a peer that `is_own` may give the world its first module.
    pub async fn activate(
        &self,
        (owner, world): (&OwnerKey, Option<&World>),
        Activation { module, rescue }: Activation,
        (accept, is_own): (&[String], bool),
    ) -> Result<Turn, ClientError> {
        let (owner, route) = (owner.identity(), || self.request(Method::POST, "/v1/activations"));
        let body = |name: &str, bytes| {
            let module = Payload(module.clone());
            let body = serde_json::json!({ "module": module, name: Payload(bytes), "rescue": rescue, "accept": accept });
            Bytes::from(body.to_string())
        };
        let request = body("request", Mandate::request(&owner, &module));
        let Payload(draft) = match self.json(route(), request).await? {
            Drafted::Draft { draft } => draft,
            Drafted::Refused(turn) => return Ok(turn),
        };
        let signed = Mandate::sign((&owner, world), &draft, (&module, rescue), is_own)
            .map_err(|it| ClientError::Unsigned(it.to_string()))?;
        self.json(route(), body("signed", signed)).await
    }

    fn request(&self, method: Method, path: &str) -> Builder {
        Request::builder().method(method).uri(format!("http://{}{path}", self.api))
    }

    async fn exchange(&self, request: Request<Bytes>) -> Result<Response<Incoming>, ClientError> {
        self.http.request(request.map(Full::new)).await.map_err(|error| {
            match std::error::Error::source(&error) {
                Some(cause) if cause.is::<OtherToken>() => ClientError::OtherToken(self.api),
                _ => ClientError::NoAnswer(self.api),
            }
        })
    }

    async fn authorization(&self, request: &Request<Bytes>) -> Result<String, ClientError> {
        let Some(signer) = &self.signer else { return Ok(format!("Bearer {}", self.token)) };
        let ask = self.request(Method::HEAD, "/healthz").header(CHALLENGE, "nonce");
        let answer = self.exchange(ask.body(Bytes::new()).expect("it is ASCII")).await?;
        let nonce = answer.headers().get(NONCE).and_then(|it| it.to_str().ok());
        let nonce = nonce.ok_or(ClientError::NotAPeer(self.api))?;
        let digest = hex::encode(digest(&SHA256, request.body()));
        Ok(format!("{SIGNED} {}", signer.credentials(nonce, &digest, request)))
    }

    async fn send(&self, request: Builder, body: Bytes) -> Result<Response<Incoming>, ClientError> {
        let mut request = request.body(body).map_err(|_| ClientError::BadText)?;
        let authorization = self.authorization(&request).await?.try_into();
        let authorization = authorization.map_err(|_| ClientError::BadText)?;
        request.headers_mut().insert(AUTHORIZATION, authorization);
        let response = self.exchange(request).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let status = response.status().as_u16();
        Err(ClientError::Api { status, problem: self.parse(response).await? })
    }

    async fn json<T: DeserializeOwned>(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<T, ClientError> {
        self.parse(self.send(request, body).await?).await
    }

    async fn parse<T: DeserializeOwned>(
        &self,
        response: Response<Incoming>,
    ) -> Result<T, ClientError> {
        let body = response.collect().await.map_err(|_| ClientError::NoAnswer(self.api))?;
        serde_json::from_slice(&body.to_bytes()).map_err(|_| ClientError::NotAPeer(self.api))
    }
}

/// Any text as one segment of a path.
fn escaped(text: &str) -> String {
    text.bytes().map(|byte| format!("%{byte:02x}")).collect()
}

/// One connection's stream.
pub struct Items {
    api: SocketAddr,
    body: Incoming,
    /// The start of a line whose end has not come yet.
    buffer: Vec<u8>,
}

impl Items {
    /// The next items, at least one. The stream never ends but with an error, and a line that the
    /// error cut short is dropped whole.
    pub async fn next(&mut self) -> Result<Vec<Item>, ClientError> {
        loop {
            let Ok(Some(Ok(frame))) = timeout(PATIENCE, self.body.frame()).await else {
                return Err(ClientError::NoAnswer(self.api));
            };
            self.buffer.extend_from_slice(&frame.into_data().unwrap_or_default());
            let Some(end) = self.buffer.iter().rposition(|&byte| byte == b'\n') else { continue };
            let lines = self.buffer[..end].split(|&byte| byte == b'\n');
            let items = lines.map(serde_json::from_slice).collect::<Result<_, _>>();
            self.buffer.drain(..=end);
            return items.map_err(|_| ClientError::NotAPeer(self.api));
        }
    }
}
