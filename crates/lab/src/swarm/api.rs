//! A game's side of one peer's public HTTP API. It shares no code with the daemon.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::http::request::Builder;
use hyper::{Method, Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use murmuration_core::{Position, Post, Receipt, Stages};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use super::games::{self, Games};
use super::lines::Lines;
use super::peer::orders::Surroundings;
use super::status::Status;
use crate::history::{Answer, What};

/// Longer than the daemon takes to answer 504, so only a paused peer makes a call time out.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
const IDLE_CONNECTION: Duration = Duration::from_secs(3);

/// One process's API. Each call in flight has a connection to itself, so none waits for another.
#[derive(Clone)]
pub struct Api {
    client: Client<HttpConnector, Full<Bytes>>,
    url: Arc<str>,
    authorization: Arc<str>,
}

/// The answer to a call that was accepted.
#[derive(Deserialize)]
struct Accepted {
    id: String,
    position: Position,
    /// Whether the rules took it, if it was a move.
    ok: Option<bool>,
}

impl Api {
    /// The API at `addr`, of the peer whose data is in `folder`.
    pub fn new(addr: SocketAddr, folder: &Path) -> anyhow::Result<Self> {
        let token = std::fs::read_to_string(folder.join("api-token")).context("reading a token")?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let mut builder = Client::builder(TokioExecutor::new());
        builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_CONNECTION);
        Ok(Self {
            // A repeated call would be a second event.
            client: builder.retry_canceled_requests(false).build(connector),
            url: format!("http://{addr}/v1/").into(),
            authorization: format!("Bearer {}", token.trim()).into(),
        })
    }

    fn request(&self, method: Method, path: &str) -> Builder {
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        request.header("Authorization", &*self.authorization)
    }

    /// Asks how the peer is. A paused one answers when it wakes.
    pub async fn status(&self) -> anyhow::Result<Status> {
        self.get("status").await
    }

    /// Asks where its rounds' time has gone.
    pub async fn stages(&self) -> anyhow::Result<Stages> {
        self.get("stages").await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        let request = self.request(Method::GET, path).body(Full::default())?;
        let body = self.client.request(request).await?.into_body().collect().await?;
        Ok(serde_json::from_slice(&body.to_bytes())?)
    }

    /// Asks for a ticket.
    pub async fn ticket(&self) -> anyhow::Result<String> {
        let answer: serde_json::Value = self.get("ticket").await?;
        Ok(answer["ticket"].as_str().with_context(|| answer.to_string())?.into())
    }

    /// Makes one call, as a move if there are `games`.
    pub async fn publish(
        &self,
        Post { topic, payload }: Post,
        key: Option<String>,
        games: Option<&Games>,
    ) -> Answer {
        let call = async {
            let (usual, payload) = match games {
                Some(_) => ("moves", games::as_move(&payload)),
                None => ("events", payload),
            };
            let path = topic.map(|it| format!("events?topic={it}").replace(' ', "%20"));
            let mut request = self.request(Method::POST, path.as_deref().unwrap_or(usual));
            if let Some(key) = key {
                request = request.header("Idempotency-Key", key);
            }
            let response = self.client.request(request.body(Full::new(payload))?).await?;
            let status = response.status();
            let body = response.into_body().collect().await?.to_bytes();
            anyhow::Ok(match status.as_u16() {
                200 => {
                    let Accepted { id, position, ok } = serde_json::from_slice(&body)?;
                    games.zip(ok).into_iter().for_each(|(games, ok)| games.settled(ok));
                    Answer::Accepted(Receipt { id: id.parse()?, position })
                }
                400..500 => Answer::Refused,
                503 => Answer::NotLive,
                _ => Answer::Unknown,
            })
        };
        match tokio::time::timeout(CALL_TIMEOUT, call).await {
            Ok(Ok(answer)) => answer,
            _ => Answer::Unknown,
        }
    }

    /// Reads the stream after `position` and keeps that up to date, resuming whenever the
    /// connection breaks. It ends only if the peer sends something that breaks the API's rules.
    pub async fn follow(
        self,
        lines: Arc<Lines>,
        position: Arc<AtomicU64>,
        mut surroundings: watch::Receiver<Surroundings>,
        observe: impl Fn(What),
    ) {
        let reading = async {
            loop {
                let (mut body, mut unread) = (self.subscribe(&position).await?, Vec::new());
                while let Some(Ok(frame)) = body.frame().await {
                    surroundings.wait_for(|now| !now.unread).await?;
                    unread.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
                    let whole = memchr::memrchr(b'\n', &unread).map_or(0, |end| end + 1);
                    lines.read(&unread[..whole], &position, &observe)?;
                    unread.drain(..whole);
                }
                tokio::time::sleep(RECONNECT_PAUSE).await;
            }
        };
        let Err::<std::convert::Infallible, anyhow::Error>(error) = reading.await;
        observe(What::Failed(format!("its stream is unreadable: {error:#}")));
    }

    async fn subscribe(&self, position: &AtomicU64) -> anyhow::Result<Incoming> {
        let path = format!("events?allow_gaps=true&after={}", position.load(Ordering::Relaxed));
        loop {
            let request = self.request(Method::GET, &path).body(Full::default())?;
            if let Ok(response) = self.client.request(request).await {
                ensure!(response.status() == StatusCode::OK, "status {}", response.status());
                return Ok(response.into_body());
            }
            tokio::time::sleep(RECONNECT_PAUSE).await;
        }
    }
}
