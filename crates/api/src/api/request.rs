//! Reading a request within bounds, with errors in the API's own form.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, Query, Request};
use axum::http::Uri;
use axum::http::header::{CONTENT_LENGTH, EXPECT};
use futures_util::StreamExt;
use murmuration::Bytes;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::memory::Room;
use super::{Api, ApiError};

/// How long a client has to send a body.
const BODY_TIME: Duration = Duration::from_secs(60);

/// A request's body. It is read only once there is room for it, and keeps that room until it is dropped.
pub(super) struct Upload {
    api: Arc<Api>,
    /// `None` once all of it has been read.
    body: Option<Body>,
    announced: Option<usize>,
    /// The client sends nothing until it is told to go on, which the first read does.
    is_withheld: bool,
    pub room: Room,
}

impl FromRequest<Arc<Api>> for Upload {
    type Rejection = Infallible;

    async fn from_request(request: Request, api: &Arc<Api>) -> Result<Self, Infallible> {
        let header = |name| request.headers().get(name).and_then(|it| it.to_str().ok());
        let announced = header(CONTENT_LENGTH).map(|it| it.parse().unwrap_or(usize::MAX));
        let is_withheld = header(EXPECT).is_some_and(|it| it.eq_ignore_ascii_case("100-continue"));
        let (api, body) = (api.clone(), Some(request.into_body()));
        Ok(Self { api, body, announced, is_withheld, room: Room::default() })
    }
}

impl Upload {
    /// The most that it can hold, unless it says that it is over `limit`.
    pub fn size_within(&self, limit: usize) -> Option<usize> {
        Some(self.announced.unwrap_or(limit)).filter(|&size| size <= limit)
    }

    /// Reads a body of at most `limit` bytes, or else gives `None`. The caller has seen to its room.
    pub async fn read(&mut self, limit: usize) -> Result<Option<Bytes>, ApiError> {
        let (Some(size), Some(body)) = (self.size_within(limit), &mut self.body) else {
            return Ok(None);
        };
        self.is_withheld = false;
        let mut chunks = http_body_util::BodyDataStream::new(body);
        let mut kept = Vec::with_capacity(self.announced.unwrap_or(0));
        let read = timeout(BODY_TIME, async {
            while let Some(chunk) = chunks.next().await.transpose()? {
                if kept.len() + chunk.len() > size {
                    return Ok(false);
                }
                kept.extend_from_slice(&chunk);
            }
            Ok::<_, axum::Error>(true)
        });
        let read = read.await;
        self.body.take_if(|_| !matches!(read, Ok(Ok(false))));
        kept.shrink_to_fit();
        match read {
            Ok(Ok(fits)) => Ok(fits.then(|| kept.into())),
            _ => Err(ApiError::bad_request("the body did not arrive whole; send it again")),
        }
    }

    /// Waits for the room that serving a body of its size `takes`, and then reads it.
    pub async fn bytes(
        &mut self,
        limit: usize,
        takes: fn(usize) -> usize,
    ) -> Result<Option<Bytes>, ApiError> {
        self.room = self.api.memory.passing(self.size_within(limit).map_or(0, takes)).await;
        self.read(limit).await
    }

    /// The same for JSON, which is held twice while it is parsed.
    pub async fn json<T: DeserializeOwned>(&mut self, limit: usize) -> Result<T, ApiError> {
        parse(self.bytes(limit, |size| 2 * size).await?, limit)
    }
}

impl Drop for Upload {
    /// Reads and drops what is left. Closing on a client that is still sending would reset the connection,
    /// and it would never see its answer.
    fn drop(&mut self) {
        if let Some(body) = self.body.take().filter(|_| !self.is_withheld) {
            let chunks = body.into_data_stream().take_while(|it| std::future::ready(it.is_ok()));
            tokio::spawn(async { timeout(BODY_TIME, chunks.count()).await });
        }
    }
}

/// Parses what [`Upload::bytes`] gave for this `limit`.
pub(super) fn parse<T: DeserializeOwned>(body: Option<Bytes>, limit: usize) -> Result<T, ApiError> {
    let too_large = || ApiError::too_large(format!("this body holds at most {limit} bytes"));
    serde_json::from_slice(&body.ok_or_else(too_large)?)
        .map_err(|error| ApiError::bad_request(format!("the body is not as expected: {error}")))
}

pub(super) fn query<T: DeserializeOwned>(uri: &Uri) -> Result<T, ApiError> {
    // The parser would put replacement characters in such a value.
    percent_encoding::percent_decode_str(uri.query().unwrap_or_default())
        .decode_utf8()
        .map_err(|_| ApiError::bad_request("the query is not UTF-8; escape it in that encoding"))?;
    let query =
        Query::try_from_uri(uri).map_err(|error| ApiError::bad_request(error.body_text()))?;
    Ok(query.0)
}
