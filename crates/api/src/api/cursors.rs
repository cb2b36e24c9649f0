//! Named, durable places, for consumers that have no storage of their own.
//!
//! A commit is a compare-and-set. It counts only in the generation that it names, only if the peer can
//! vouch for its place, and only if it takes the cursor forward or away from a place that was given up.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{self, State};
use axum::http::{StatusCode, Uri};
use murmuration::{BadPlace, Bookmark, HistoryId, Node};
use serde::{Deserialize, Serialize};

use super::cursor_file::{Cursors, MAX_CURSORS};
use super::request::{Upload, query};
use super::{ApiError, Shared};
use crate::{Cursor, Place};

const MAX_NAME_BYTES: usize = 64;

type Name = Result<extract::Path<String>, PathRejection>;

pub(super) fn check_name(name: &str) -> Result<(), ApiError> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if plain && (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    let rule =
        format!("a cursor's name takes 1 to {MAX_NAME_BYTES} letters, digits, '.', '_' or '-'");
    Err(ApiError::bad_request(rule))
}

fn checked(name: Name) -> Result<String, ApiError> {
    let name = name.map(|name| name.0).unwrap_or_default();
    check_name(&name).map(|()| name)
}

fn describe(cursors: &Cursors, name: &str) -> Result<Cursor, ApiError> {
    let generation = cursors.generation(name);
    let Some(&place) = cursors.places.get(name) else {
        let mut missing =
            ApiError::not_found(format!("there is no cursor {name}; a PUT creates it"));
        missing.problem.generation = Some(generation);
        return Err(missing);
    };
    let Bookmark { position, history, checksum, .. } = place;
    let (position, history) = (position.0, history.map(|history| history.0));
    Ok(Cursor { name: name.into(), position, place: Place(place), history, checksum, generation })
}

#[derive(Serialize)]
pub(super) struct List {
    cursors: Vec<Cursor>,
}

pub(super) async fn list(State(api): Shared) -> Result<Json<List>, ApiError> {
    let all = api.cursors.read(&api.node)?;
    let cursors = all.places.keys().map(|name| describe(&all, name)).collect::<Result<_, _>>()?;
    Ok(Json(List { cursors }))
}

pub(super) async fn get(State(api): Shared, name: Name) -> Result<Json<Cursor>, ApiError> {
    let name = checked(name)?;
    describe(&api.cursors.read(&api.node)?, &name).map(Json)
}

/// Any item that has a place will do for one.
#[derive(Deserialize)]
struct Commit {
    place: Option<Place>,
    position: Option<Place>,
    history: Option<HistoryId>,
    checksum: Option<u32>,
    generation: Option<u32>,
}

impl Commit {
    fn place(&self) -> Result<Bookmark, ApiError> {
        let missing =
            || ApiError::bad_request("give the `place` of the last item that is dealt with");
        let Place(place) = self.place.or(self.position).ok_or_else(missing)?;
        if self.position.is_some_and(|it| it.0.position != place.position) {
            return Err(BadPlace::Contradictory.into());
        }
        Ok(place.with(self.history, self.checksum)?)
    }
}

pub(super) async fn put(
    State(api): Shared,
    name: Name,
    mut body: Upload,
) -> Result<Json<Cursor>, ApiError> {
    let name = checked(name)?;
    let commit: Commit = body.json(1024).await?;
    let place @ Bookmark { position, checksum, .. } = verify(&api.node, commit.place()?).await?;
    // Nothing else tells a commit from one that was held up while the cursor was deleted or set back.
    let generation = commit.generation.ok_or_else(|| {
        ApiError::bad_request(format!(
            "give the `generation` that GET /v1/cursors/{name} answers with, even in its 404"
        ))
    })?;

    let mut turn = api.cursors.take_turn(&api.node).await?;
    let cursors = &mut turn.cursors;
    if !cursors.is_current(&name, generation) {
        return Err(moved(format!("the cursor {name} was deleted or set back meanwhile")));
    }
    // A time at the same place replaces the last one, which may have been given up.
    match cursors.places.get(&name).map(|&it| Bookmark { time_ms: place.time_ms, ..it }) {
        None if cursors.places.len() >= MAX_CURSORS => {
            let message = format!("a peer keeps at most {MAX_CURSORS} cursors; delete one");
            return Err(ApiError::new(StatusCode::CONFLICT, "too_many_cursors", message));
        }
        Some(old) if (position, checksum.is_some()) < (old.position, true) && old != place => {
            match verify(&api.node, old).await {
                Err(gone) if gone.problem.stands.is_some() => cursors.reset(&name),
                // A reader that starts over must not take its commit for stored.
                Err(mut unsure) => {
                    unsure.problem.message = format!(
                        "this cursor is at position {}, which may stand although this peer cannot \
                         vouch for it; delete the cursor to start over",
                        old.position
                    );
                    return Err(unsure);
                }
                Ok(_) if position < old.position => {
                    return Err(moved(format!("the cursor {name} is at {} already", old.position)));
                }
                Ok(_) => return describe(cursors, &name).map(Json),
            }
        }
        _ => {}
    }
    cursors.set(&name, place, generation);
    let cursor = describe(cursors, &name)?;
    turn.save().await?;
    Ok(Json(cursor))
}

/// The same place with its history, if this peer has delivered those very events.
async fn verify(node: &Node, place: Bookmark) -> Result<Bookmark, ApiError> {
    node.verify(place).await?.ok_or_else(|| {
        let delivered = node.place().position;
        let message =
            format!("this peer is at position {delivered}; commit only what it delivered");
        ApiError::new(StatusCode::CONFLICT, "not_delivered", message)
    })
}

fn moved(what: String) -> ApiError {
    let advice = "read the cursor again and go on from there, or delete it to start over";
    ApiError::new(StatusCode::CONFLICT, "cursor_moved", format!("{what}; {advice}"))
}

#[derive(Deserialize)]
struct Deletion {
    generation: Option<u32>,
}

pub(super) async fn delete(
    State(api): Shared,
    name: Name,
    uri: Uri,
) -> Result<StatusCode, ApiError> {
    let (name, Deletion { generation }) = (checked(name)?, query(&uri)?);
    let mut turn = api.cursors.take_turn(&api.node).await?;
    // The cursor of an earlier generation is gone already.
    if generation.is_none_or(|it| turn.cursors.is_current(&name, it)) {
        turn.cursors.reset(&name);
        turn.save().await?;
    }
    Ok(StatusCode::NO_CONTENT)
}
