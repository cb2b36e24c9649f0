//! Publishing, singly and in batches, and asking what became of a key.

use std::mem::take;
use std::time::Instant;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::future::join_all;
use murmuration::{
    Bytes, KeyFate, MAX_PAYLOAD_BYTES, Pending, Position, Post, Publication, PublishError, Receipt,
    Refused, Stopped, Topic,
};
use serde::Deserialize;

use super::request::Upload;
use super::{Api, ApiError, Shared, request};
use crate::arrivals::Caller;
use crate::messages::Results;
use crate::{Accepted, Answer, Fate, MAX_BATCH_EVENTS, Outcome, Payload, Problem};

const MAX_BATCH_BYTES: usize = 4 << 20;
const MAX_KEY_BYTES: usize = 128;
/// What an open call takes besides its payload, from its place in the queues to its part of the answer.
pub(super) const CALL_BYTES: usize = 2048;
const LEAST_EVENT_JSON: &str = r#"{"payload":""},"#;

/// A router that is called without a server has no connections on which calls could overtake each other.
pub(super) type Source = Option<Extension<Caller>>;

#[derive(Deserialize)]
struct Terms {
    topic: Option<Topic>,
    after: Option<u64>,
}

pub(super) async fn one(
    State(api): Shared,
    caller: Source,
    uri: Uri,
    headers: HeaderMap,
    mut body: Upload,
) -> Result<Json<Accepted>, ApiError> {
    let payload = body.bytes(MAX_PAYLOAD_BYTES, |size| size).await?.ok_or(Refused::TooLarge)?;
    let key = headers.get("idempotency-key").map(|key| key.as_bytes());
    let is_key_new = headers.get("idempotency-key-is-new").is_some_and(|it| it == "true");
    let Terms { topic, after } = request::query(&uri)?;
    api.recall(key, after);
    api.publish(&caller, Post { topic, payload }, key, is_key_new)?.await.map(Json)
}

/// The body of `POST /v1/batch`.
#[derive(Deserialize)]
struct Batch {
    events: Vec<BatchEvent>,
    #[serde(default)]
    follows: Vec<String>,
}

#[derive(Deserialize)]
struct BatchEvent {
    payload: Payload,
    topic: Option<Topic>,
    idempotency_key: Option<String>,
    #[serde(default)]
    idempotency_key_is_new: bool,
    after: Option<u64>,
}

impl From<BatchEvent> for Publication {
    fn from(event: BatchEvent) -> Self {
        let (key, is_key_new) =
            (event.idempotency_key.map(Vec::from), event.idempotency_key_is_new);
        Self { payload: event.payload.0, topic: event.topic, key, is_key_new }
    }
}

pub(super) async fn batch(
    State(api): Shared,
    caller: Source,
    mut body: Upload,
) -> Result<Response, ApiError> {
    let at_most = |size| batch_bytes(size, MAX_BATCH_EVENTS.min(size / LEAST_EVENT_JSON.len()));
    let text = body.bytes(MAX_BATCH_BYTES, at_most).await?;
    let size = text.as_ref().map_or(0, Bytes::len);
    let Batch { events, follows } = request::parse(text, MAX_BATCH_BYTES)?;
    body.room.keep(batch_bytes(size, events.len()));
    if events.len().max(follows.len()) > MAX_BATCH_EVENTS {
        let message = format!("a batch holds at most {MAX_BATCH_EVENTS} events; split it");
        return Err(ApiError::too_large(message));
    }
    events
        .iter()
        .for_each(|it| api.recall(it.idempotency_key.as_ref().map(String::as_bytes), it.after));
    let events = Vec::from_iter(events.into_iter().map(Publication::from));
    let follows = Vec::from_iter(follows.into_iter().map(Vec::from));
    let keys = Vec::from_iter(events.iter().map(|it| (it.key.clone(), it.is_key_new)));
    let named = || keys.iter().filter_map(|it| it.0.as_deref());
    named().chain(follows.iter().map(Vec::as_slice)).try_for_each(check_key)?;

    // To drop only some of a batch would leave a hole in it.
    let mut answers = if named().any(|key| is_stale(&caller, key)) {
        vec![Err(PublishError::Unknown.into()); keys.len()]
    } else {
        let calls = api.node.publish_batch(events, follows).into_iter().zip(keys.clone());
        join_all(calls.map(|(call, (key, is_new))| api.answer(&caller, call, key, is_new))).await
    };
    leave_one_refusal(&mut answers, keys.iter().map(|it| it.0.is_some()));
    let results = Results { results: answers.into_iter().map(outcome).collect() };
    let text = serde_json::to_vec(&results).expect("results are plain data");
    Ok(([(CONTENT_TYPE, "application/json")], take(&mut body.room).hold(text)).into_response())
}

/// What a batch takes if its body has this `size`. That is held twice while it is parsed.
fn batch_bytes(size: usize, events: usize) -> usize {
    2 * size + events * CALL_BYTES
}

/// Leaves a batch at most one refusal, with only skips behind it. A call can be refused after it was
/// taken, and by then the calls behind it may have been refused for reasons of their own.
///
/// A client that repeated only its unknown events would put them ahead of a refused one. So an event that
/// `is_keyed`, and can be repeated at no risk, is unknown too if any behind it is.
fn leave_one_refusal(
    answers: &mut [Result<Accepted, ApiError>],
    is_keyed: impl Iterator<Item = bool>,
) {
    let is_unknown = |error: &ApiError| error.status == StatusCode::GATEWAY_TIMEOUT;
    let last_unknown = answers.iter().rposition(|it| it.as_ref().is_err_and(is_unknown));
    let mut has_refusal = false;
    for (index, (answer, is_keyed)) in answers.iter_mut().zip(is_keyed).enumerate() {
        let Some(error) = answer.as_mut().err().filter(|it| !is_unknown(it)) else { continue };
        if is_keyed && Some(index) < last_unknown {
            *error = PublishError::Unknown.into();
        } else if std::mem::replace(&mut has_refusal, true) {
            *error = PublishError::Skipped.into();
        }
    }
}

#[derive(Deserialize)]
struct Since {
    #[serde(default)]
    after: u64,
}

pub(super) async fn look_up(
    State(api): Shared,
    caller: Source,
    key: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Result<Json<Fate>, ApiError> {
    let key = key.map_err(ApiError::bad_request)?;
    check_key(key.as_bytes())?;
    let after = Position(request::query::<Since>(&uri)?.after);
    Ok(Json(match api.node.look_up(key.as_bytes(), after).await? {
        KeyFate::Never => api.final_fate(&caller, key.as_bytes(), after).await?.into(),
        fate => fate.into(),
    }))
}

impl Api {
    /// Takes a call's word that its key was first used `after` a position.
    pub(super) fn recall(&self, key: Option<&[u8]>, after: Option<u64>) {
        if let Some((key, after)) = key.filter(|it| check_key(it).is_ok()).zip(after) {
            self.node.recall_key(key, Position(after));
        }
    }

    /// Queues an event at once, so that calls keep their order however they are awaited.
    pub(super) fn publish<'a>(
        &'a self,
        caller: &'a Source,
        post: Post,
        key: Option<&[u8]>,
        is_key_new: bool,
    ) -> Result<impl Future<Output = Result<Accepted, ApiError>> + use<'a>, ApiError> {
        key.map(check_key).transpose()?;
        let call = match key {
            Some(key) if is_stale(caller, key) => return Err(PublishError::Unknown.into()),
            Some(key) if is_key_new => self.node.publish_with_new_key(post, key),
            Some(key) => self.node.publish_with_key(post, key),
            None => self.node.publish(post),
        };
        Ok(self.answer(caller, call, key.map(Vec::from), is_key_new))
    }

    /// The fate of a key, once no call with it is still on its way in.
    async fn final_fate(
        &self,
        caller: &Source,
        key: &[u8],
        after: Position,
    ) -> Result<KeyFate, Stopped> {
        match caller {
            Some(caller) if !caller.close(key).await => Err(Stopped::Shutdown),
            _ => self.node.look_up(key, after).await,
        }
    }

    /// The answer to a call, which may be a retry if it has a `key` that is not new.
    async fn answer(
        &self,
        caller: &Source,
        call: Pending<Result<Receipt, PublishError>>,
        key: Option<Vec<u8>>,
        is_key_new: bool,
    ) -> Result<Accepted, ApiError> {
        let called = Instant::now();
        let mut answer = call.await;
        // A refusal speaks for the earlier calls with its key too.
        let is_denial = !matches!(
            answer,
            Ok(_)
                | Err(PublishError::Unknown
                    | PublishError::Refused(Refused::KeyReused | Refused::TooLarge))
        );
        if let Some(key) = key.as_deref().filter(|_| is_denial && !is_key_new) {
            let fate = self.final_fate(caller, key, Position(u64::MAX)).await;
            if !matches!(fate, Ok(KeyFate::Never)) {
                answer = Err(PublishError::Unknown);
            }
        }
        let answer = answer.map(Accepted::from).map_err(|error| ApiError {
            problem: Problem::of_call(&self.node, error.clone(), key.as_deref()),
            ..error.into()
        });
        match &answer {
            Ok(_) => self.monitor.accepted(called.elapsed()),
            Err(error) => self.monitor.not_accepted(&error.problem.error),
        }
        answer
    }
}

fn is_stale(caller: &Source, key: &[u8]) -> bool {
    caller.as_ref().is_some_and(|caller| caller.is_stale(key))
}

/// Lets through only keys that are the same bytes in a header, in a path and in JSON.
fn check_key(key: &[u8]) -> Result<(), ApiError> {
    let is_portable = str::from_utf8(key).is_ok_and(|key| key == key.trim_matches([' ', '\t']));
    if is_portable && (1..=MAX_KEY_BYTES).contains(&key.len()) {
        return Ok(());
    }
    Err(ApiError::bad_request(format!(
        "an idempotency key takes 1 to {MAX_KEY_BYTES} bytes of UTF-8, with no space at either end"
    )))
}

pub(super) fn outcome(answer: Result<Accepted, ApiError>) -> Outcome {
    match answer {
        Ok(accepted) => Outcome { status: 200, answer: Answer::Accepted(accepted) },
        Err(error) => {
            Outcome { status: error.status.into(), answer: Answer::Problem(error.problem) }
        }
    }
}

#[cfg(test)]
mod tests {
    use murmuration::Phase;

    use super::*;

    #[test]
    fn every_refusal_after_a_batchs_first_is_a_skip_and_an_unknown_outcome_stays_unknown() {
        let busy = || Refused::Busy { retry_after: Default::default() }.into();
        let not_live = Refused::NotLive(Phase::Holding).into();
        let errors = [PublishError::Unknown, busy(), busy(), not_live, PublishError::Unknown];
        let mut answers = errors.map(|error| Err(error.into()));
        leave_one_refusal(&mut answers, [false; 5].into_iter());
        assert_eq!(answers.map(|answer| outcome(answer).status), [504, 429, 424, 424, 504]);
    }

    #[test]
    fn no_keyed_event_is_refused_ahead_of_an_unknown_one() {
        let busy = Refused::Busy { retry_after: Default::default() }.into();
        let errors = [busy, PublishError::Skipped, PublishError::Unknown, PublishError::Skipped];
        let mut answers = errors.map(|error| Err(error.into()));
        leave_one_refusal(&mut answers, [true; 4].into_iter());
        assert_eq!(answers.map(|answer| outcome(answer).status), [504, 504, 504, 424]);
    }
}
