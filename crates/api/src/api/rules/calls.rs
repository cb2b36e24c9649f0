//! Moves, reads of the state, commitments and activations.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use murmuration::{
    Coded, ErrorCode, MAX_MODULE_BYTES, MAX_PAYLOAD_BYTES, Position, Post, PublishError, Refused,
};
use murmuration_game::{
    Activation, Cursor, Field, GameError, Mandate, Outcome, View, Wait, try_again,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::runner::{Board, Order};
use crate::api::memory::Asker;
use crate::api::publish::Source;
use crate::api::request::{self, Upload};
use crate::api::{Api, ApiError, Shared};
use crate::messages::Drafted;
use crate::{Accepted, Payload, Problem, Turn};

/// Room for a showdown's name and value.
const MAX_COMMITMENT_BYTES: usize = 16 << 10;
/// Room for a module in base64, and for the names of what the owner accepts.
const MAX_ACTIVATION_BYTES: usize = MAX_MODULE_BYTES / 3 * 4 + (64 << 10);
/// How long a call waits for a game that has yet to catch up. Compiling a module takes a few seconds.
const PATIENCE: Duration = Duration::from_secs(10);
/// A migration may be long, and runs twice.
const ACTIVATION_PATIENCE: Duration = Duration::from_secs(300);
/// A move that the allowances put off is made again after about this long, in which the common pool gains half its size.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Each try is an event, so a caller that floods the world is refused in the end.
const MOST_RETRIES: usize = 20;
/// A row's name in JSON takes up to this much more than its key in the store.
const ROW_BYTES: usize = 24;

impl From<GameError> for ApiError {
    fn from(error: GameError) -> Self {
        match error {
            GameError::Stopped(stopped) => stopped.into(),
            GameError::BadRequest(why) => Self::bad_request(why),
            GameError::InUse => {
                no_game("the program that this peer is in has no session that the API can show")
            }
            error => Self::unavailable(error.code(), error),
        }
    }
}

fn no_game(why: &str) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "no_game", why)
}

impl Api {
    pub(in crate::api) fn require_module(&self) -> Result<(), ApiError> {
        self.game.has_module().then_some(()).ok_or_else(|| {
            no_game("this world has no module of rules; found one with --game, or see `murmuration game activate`")
        })
    }

    /// Waits until `read` finds something on the board.
    pub(super) async fn consult<T>(
        &self,
        mut read: impl FnMut(&Board) -> Option<T>,
    ) -> Result<T, ApiError> {
        let (mut board, mut found) = (self.game.board.clone(), None);
        let is_over = |it: &Board| {
            found = read(it).filter(|_| it.ended.is_none());
            found.is_some() || it.ended.is_some()
        };
        _ = timeout(PATIENCE, board.wait_for(is_over)).await;
        found.ok_or_else(|| match &*board.borrow() {
            Board { ended: Some(why), .. } => why.clone().into(),
            Board { waiting, .. } => {
                let why = waiting.as_ref().map_or("it is behind its peer", |it| &it.1);
                ApiError::unavailable("game_waits", format!("the game is not ready: {why}"))
            }
        })
    }

    /// The state to show, and the last news that it includes.
    pub(super) async fn final_view(&self) -> Result<(View, Cursor), ApiError> {
        self.require_module()?;
        self.consult(|board| {
            let is_sound = !matches!(board.waiting, Some((Wait::Desync, _)));
            (is_sound && board.view.is_level()).then(|| (board.view.clone(), board.feed.cursor()))
        })
        .await
    }

    /// A move whose outcome this peer lacks may have been put off, so nothing can be said of its turn.
    async fn outcome_of(&self, accepted: &Accepted) -> Result<Outcome, ApiError> {
        let position = Position(accepted.position);
        let event = accepted.id.parse().expect("an event's ID can be read back");
        let outcome = self.consult(|board| {
            let is_sound = !matches!(board.waiting, Some((Wait::Desync, _)));
            (is_sound && board.passed >= position)
                .then(|| self.game.outcomes.get(position, event, &board.view))
                .filter(|it| it.is_some() || !board.feed.awaits_earlier)
        });
        let outcome = outcome.await.map_err(|refusal| {
            let why = refusal.problem.message;
            not_known(format!(
                "the move is at position {position}, and its outcome is not known yet; {why}"
            ))
        })?;
        outcome.ok_or_else(|| {
            let mut error = not_known(format!(
                "the move is at position {position}, and this peer cannot tell whether it was taken, refused or put off. \
                 Repeating the call will not help; look at the state, or at `murmuration game replay`"
            ));
            error.problem.cause = Some(ErrorCode::Lost);
            error
        })
    }

    /// The first of a move's tries that was not put off, or else the last. A rescue can give an earlier one its turn
    /// while the call is open, and the later ones then have no outcome.
    async fn deciding_try<'a>(
        &self,
        tries: &'a [Accepted],
    ) -> Result<(&'a Accepted, Outcome), ApiError> {
        let (last, earlier) = tries.split_last().expect("a move has a first try");
        let outcome = match self.outcome_of(last).await {
            Err(error) if error.problem.cause.is_none() => return Err(error),
            outcome => outcome,
        };
        for it in earlier {
            match self.outcome_of(it).await {
                Ok(outcome) if !outcome.is_put_off() => return Ok((it, outcome)),
                Err(error) if error.problem.cause.is_none() => return Err(error),
                _ => {}
            }
        }
        Ok((last, outcome?))
    }

    async fn order<T>(
        &self,
        order: impl FnOnce(oneshot::Sender<Result<T, GameError>>) -> Order,
    ) -> Result<Option<T>, ApiError> {
        let (reply, answer) = oneshot::channel();
        if self.game.orders.send(order(reply)).await.is_err() {
            return self.consult(|_| None).await;
        }
        let answer = timeout(ACTIVATION_PATIENCE, answer).await.ok().and_then(Result::ok);
        Ok(answer.transpose()?)
    }
}

fn turn(outcome: Outcome, Position(position): Position, id: Option<String>) -> Json<Turn> {
    let (ok, reason) = match outcome {
        Outcome::Taken => (Some(true), None),
        Outcome::Illegal(reason) => (Some(false), Some(reason)),
        Outcome::Forgotten => (None, Some("the outcome is no longer known".into())),
    };
    Json(Turn { ok, reason, position, id })
}

fn not_known(message: String) -> ApiError {
    let error = ApiError::from(PublishError::Unknown);
    ApiError { problem: Problem { message, ..error.problem }, ..error }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstUse {
    after: Option<u64>,
}

/// A move is an event whose payload is its JSON, so its key and its refusals are those of any event.
pub(in crate::api) async fn play(
    State(api): Shared,
    caller: Source,
    uri: Uri,
    headers: HeaderMap,
    mut body: Upload,
) -> Result<Json<Turn>, ApiError> {
    let json = body.bytes(MAX_PAYLOAD_BYTES, |size| size).await?.ok_or(Refused::TooLarge)?;
    if json.starts_with(b"\xff\xfe") || json.starts_with(b"\xfe\xff") {
        return Err(ApiError::bad_request("this move is in UTF-16; save it as UTF-8"));
    }
    let json =
        json.slice_ref(json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&json).trim_ascii());
    serde_json::from_slice::<&RawValue>(&json).map_err(|why| {
        ApiError::bad_request(format!("a move is JSON, such as [\"claim\", 7]: {why}"))
    })?;
    let FirstUse { after } = request::query(&uri)?;
    api.require_module()?;
    let key = headers.get("idempotency-key").map(|key| key.as_bytes());
    let is_key_new = headers.get("idempotency-key-is-new").is_some_and(|it| it == "true");
    let topic = api.consult(|board| {
        let is_stuck = matches!(board.waiting, Some((Wait::Rules | Wait::Desync, _)));
        board.view.module().filter(|_| board.is_named && !is_stuck)?;
        Some(board.view.topic().cloned())
    });
    let topic = topic.await.map_err(|refusal| match key.filter(|_| !is_key_new) {
        // A refusal would speak for earlier calls with that key.
        Some(_) => not_known(format!("{}; repeat the move with its key", refusal.problem.message)),
        None => refusal,
    })?;
    api.recall(key, after);
    let (post, seen) = (Post { topic, payload: json }, api.game.board.borrow().passed);
    let mut tries = vec![api.publish(&caller, post.clone(), key, is_key_new)?.await?];
    let again =
        Post { payload: try_again(&post.payload, Position(tries[0].position)), ..post.clone() };
    loop {
        let (accepted, outcome) = api.deciding_try(&tries).await?;
        let position = Position(accepted.position);
        if !outcome.is_put_off() || tries.len() > MOST_RETRIES {
            return Ok(turn(outcome, position, Some(accepted.id.clone())));
        }
        // Each try's key follows from the last one's event, so a repeated call finds the same tries and adds none.
        let next = blake3::derive_key("murmuration move again", accepted.id.as_bytes());
        if position > seen {
            sleep(RETRY_AFTER / 2 + RETRY_AFTER * next[0].into() / 256).await;
        }
        let next = hex::encode(next);
        let key = key.and(Some(next.as_bytes()));
        api.recall(key, Some(position.0));
        tries.push(match api.publish(&caller, again.clone(), key, false)?.await {
            // A daemon of an earlier release has made that try, with the bare move.
            Err(error) if error.problem.error == ErrorCode::KeyReused.to_string() => {
                api.publish(&caller, post.clone(), key, false)?.await?
            }
            answer => answer?,
        });
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    #[serde(default)]
    path: String,
    after: Option<String>,
    limit: Option<usize>,
}

pub(in crate::api) async fn state(
    State(api): Shared,
    asker: Asker,
    uri: Uri,
) -> Result<Response, ApiError> {
    let Wanted { path: text, after, limit } = request::query(&uri)?;
    let (view, cursor) = api.final_view().await?;
    let path = crate::state_path(&text);
    let is_table = matches!(&path[..], [field] if view.state().field(field) == Some(Field::Table));
    let page = (after.is_some() || limit.is_some()).then_some((after, limit.unwrap_or(usize::MAX)));
    if page.is_some() && !is_table {
        return Err(ApiError::bad_request("`after` and `limit` need the `path` of a table"));
    }

    // Writing out a large state takes a while, and as much memory as the state has.
    let task = tokio::task::spawn_blocking(move || {
        let room = api.memory.lasting(asker, size_at_most(&view, &path, page.as_ref()))?;
        let value = match page {
            Some((after, limit)) => {
                let rows = view.state().rows_between(&path[0], after.as_deref(), None).take(limit);
                let rows = rows.map(|(row, json)| format!("{}:{json}", serde_json::json!(row)));
                format!("{{{}}}", Vec::from_iter(rows).join(","))
            }
            None => view.state().value_at(&path).ok_or_else(|| nothing_at(&text, &view))?,
        };
        let (position, hash, time_ms) =
            (view.position(), hex::encode(view.hash()), view.time().as_millis());
        let (current, mut json) = (hex::encode(view.current_hash()), value);
        json.insert_str(0, &format!(
            r#"{{"position":{position},"hash":"{hash}","current_hash":"{current}","time_ms":{time_ms},"cursor":"{cursor}","value":"#
        ));
        json.push('}');
        Ok::<_, ApiError>(room.hold(json))
    });
    let json = task.await.expect("reading a state does not panic")?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}

pub(super) fn nothing_at(path: &str, view: &View) -> ApiError {
    let at = view.position();
    ApiError::not_found(format!(
        "the state has nothing at {path:?} at position {at}; a path is like land/7/owner"
    ))
}

fn size_at_most(view: &View, path: &[String], page: Option<&(Option<String>, usize)>) -> usize {
    let state = view.state();
    match (path, path.first().and_then(|it| state.field(it))) {
        ([], _) => state.store().bytes() as usize + state.store().len() * ROW_BYTES,
        (_, Some(Field::Plain(json))) => json.len(),
        ([table], _) => {
            let (after, limit) = page.map_or((None, usize::MAX), |it| (it.0.as_deref(), it.1));
            let rows = state.rows_between(table, after, None).take(limit);
            rows.map(|(row, json)| row.len() + json.len() + ROW_BYTES).sum()
        }
        ([table, row, ..], _) => state.row(table, row).map_or(0, str::len),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Commitment {
    name: String,
    value: Box<RawValue>,
}

pub(in crate::api) async fn commit(
    State(api): Shared,
    mut body: Upload,
) -> Result<StatusCode, ApiError> {
    let Commitment { name, value } = body.json(MAX_COMMITMENT_BYTES).await?;
    api.require_module()?;
    api.consult(|board| board.waiting.is_none().then_some(())).await?;
    let made = api.order(|reply| Order::Commit(name, value.get().into(), reply)).await?;
    made.map(|()| StatusCode::NO_CONTENT).ok_or_else(|| not_known("the game has stopped".into()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Patch {
    module: Payload,
    owner_key: Option<String>,
    request: Option<Payload>,
    signed: Option<Payload>,
    #[serde(default)]
    rescue: bool,
    #[serde(default)]
    accept: Vec<String>,
}

pub(in crate::api) async fn activate(
    State(api): Shared,
    mut body: Upload,
) -> Result<Response, ApiError> {
    let Patch { module: Payload(module), owner_key, request, signed, rescue, accept } =
        body.json(MAX_ACTIVATION_BYTES).await?;
    let (mandate, draft) = match (owner_key, request, signed) {
        (Some(key), None, None) => {
            (Mandate::of_key(&key.parse().map_err(ApiError::bad_request)?), None)
        }
        (None, Some(request), None) => {
            Mandate::of_request(&request.0).map(|it| (it.0, Some(it.1)))?
        }
        (None, None, Some(signed)) => (Mandate::of_signed(&signed.0)?, None),
        _ => return Err(ApiError::bad_request("give one of `owner_key`, `request` and `signed`")),
    };
    let order = Box::new((mandate, Activation { module, rescue }, accept));
    let settled = tokio::select! {
        Some(Ok(draft)) = futures_util::future::OptionFuture::from(draft) => {
            return Ok(Json(Drafted::Draft { draft: Payload(draft) }).into_response());
        }
        settled = api.order(|reply| Order::Activate(order, reply)) => settled?,
    };
    let (outcome, position) = settled.ok_or_else(|| {
        not_known("the activation has not had its turn yet; `murmuration status` shows the world's module".into())
    })?;
    Ok(turn(outcome, position, None).into_response())
}
