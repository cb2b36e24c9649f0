//! Named, durable positions, for consumers that have no storage of their own.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};

use anyhow::Context;
use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{self, State};
use axum::http::StatusCode;
use murmuration::{Bookmark, HistoryId, Node, Position, Stopped};
use serde::{Deserialize, Serialize};

use super::{Api, ApiError, Shared, request};
use crate::{Cursor, data_dir};

/// The whole table is rewritten for each change, so it stays small.
const MAX_CURSORS: usize = 256;
const MAX_NAME_BYTES: usize = 64;
const NO_PANIC: &str = "nothing panics while it holds the cursors";

type Table = BTreeMap<String, Bookmark>;
type Name = Result<extract::Path<String>, PathRejection>;

/// What the file holds. A folder can be used for another world once its log is gone.
#[derive(Default, Serialize, Deserialize)]
struct Stored {
    /// No cursor can have this name.
    #[serde(rename = "@world", default)]
    world: String,
    #[serde(flatten)]
    table: Table,
}

impl Stored {
    /// The cursors that count at a peer whose world has this [name](murmuration::Node::world_name).
    fn table_in(&self, own: &str) -> Result<Table, ApiError> {
        if own.starts_with(&self.world) {
            Ok(self.table.clone())
        } else if self.world.starts_with(own) {
            let message =
                "until this peer has joined, it cannot tell whether its cursors are of its world";
            Err(ApiError::unavailable("joining", message))
        } else {
            Ok(Table::new())
        }
    }
}

pub(super) struct Cursors {
    /// Locked for the length of a write, so that changes take turns.
    file: Mutex<PathBuf>,
    /// What the file durably holds. Readers never wait for the disk.
    stored: RwLock<Stored>,
}

impl Cursors {
    pub fn open(dir: &Path, own: &str) -> anyhow::Result<Self> {
        let file = dir.join("cursors.json");
        let stored = match std::fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Stored::default()),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let stored: Stored = stored.with_context(|| {
            format!("cannot read {}; mend it, or delete it to forget all cursors", file.display())
        })?;
        if !stored.world.starts_with(own) && !own.starts_with(&stored.world) {
            tracing::warn!(
                "the cursors in {} are of another world, and are ignored",
                file.display()
            );
        }
        Ok(Self { file: Mutex::new(file), stored: RwLock::new(stored) })
    }

    pub fn get(&self, node: &Node, name: &str) -> Result<Option<Bookmark>, ApiError> {
        Ok(self.all(node)?.remove(name))
    }

    pub fn all(&self, node: &Node) -> Result<Table, ApiError> {
        let own = node.world_name();
        self.stored.read().expect(NO_PANIC).table_in(&own)
    }

    /// Blocks until the change is durable.
    fn change<T>(
        &self,
        world: String,
        edit: impl FnOnce(&mut Table) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let file = self.file.lock().expect(NO_PANIC);
        let table = self.stored.read().expect(NO_PANIC).table_in(&world)?;
        let mut stored = Stored { world, table };
        let result = edit(&mut stored.table)?;
        let json = serde_json::to_vec(&stored).expect("names and numbers always encode");
        data_dir::replace(&file, &json).map_err(|error| {
            let message = format!("cannot write {}: {error}; check the disk", file.display());
            ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "disk", message)
        })?;
        *self.stored.write().expect(NO_PANIC) = stored;
        Ok(result)
    }
}

async fn change<T: Send + 'static>(
    api: Arc<Api>,
    edit: impl FnOnce(&mut Table) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let world = api.node.world_name();
    tokio::task::spawn_blocking(move || api.cursors.change(world, edit)).await.expect(NO_PANIC)
}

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

fn cursor(name: String, Bookmark { position, history, checksum }: Bookmark) -> Cursor {
    Cursor { name, position: position.0, history: history.map(|history| history.0), checksum }
}

#[derive(Serialize)]
pub(super) struct List {
    cursors: Vec<Cursor>,
}

pub(super) async fn list(State(api): Shared) -> Result<Json<List>, ApiError> {
    let cursors = api.cursors.all(&api.node)?.into_iter().map(|(name, place)| cursor(name, place));
    Ok(Json(List { cursors: cursors.collect() }))
}

pub(super) async fn get(State(api): Shared, name: Name) -> Result<Json<Cursor>, ApiError> {
    let name = checked(name)?;
    let missing = || ApiError::not_found(format!("there is no cursor {name}; a PUT creates it"));
    let place = api.cursors.get(&api.node, &name)?.ok_or_else(missing)?;
    Ok(Json(cursor(name, place)))
}

pub(super) async fn put(
    State(api): Shared,
    name: Name,
    body: Body,
) -> Result<Json<Cursor>, ApiError> {
    #[derive(Deserialize)]
    struct Commit {
        position: Position,
        history: Option<HistoryId>,
        checksum: Option<u32>,
    }
    let name = checked(name)?;
    let Commit { position, history, checksum } = request::json(body, 1024).await?;
    let (place, node) =
        (api.node.check(Bookmark { position, history, checksum })?, api.node.clone());
    let delivered = node.status().position;
    if position > delivered {
        let message =
            format!("this peer is at position {delivered}; commit only what it delivered");
        return Err(ApiError::new(StatusCode::CONFLICT, "not_delivered", message));
    }
    let refused = match api.cursors.get(&node, &name)?.filter(|it| position < it.position) {
        Some(old) => match (node.check(old), node.compare(old).await) {
            (Err(Stopped::ChecksumNeeded(_)), _) | (Ok(_), Err(Stopped::ChecksumNeeded(_))) => {
                // A reader that starts over must not take its commit for stored.
                let message = "this cursor is at a later place that may stand, though this peer \
                               cannot compare it; delete the cursor to start over";
                return Err(ApiError::new(StatusCode::CONFLICT, "checksum_needed", message));
            }
            (_, Err(Stopped::GivenUp(_))) => Some(old),
            _ => None,
        },
        None => None,
    };
    change(api, move |table| {
        if table.len() >= MAX_CURSORS && !table.contains_key(&name) {
            let message = format!("a peer keeps at most {MAX_CURSORS} cursors; delete one");
            return Err(ApiError::new(StatusCode::CONFLICT, "too_many_cursors", message));
        }
        let stored = table.entry(name.clone()).or_default();
        // A cursor goes back only from a place that is gone. One that needs a checksum may well stand.
        let is_gone =
            node.check(*stored).is_err_and(|it| !matches!(it, Stopped::ChecksumNeeded(_)));
        if position >= stored.position || is_gone || refused == Some(*stored) {
            *stored = place;
        }
        Ok(Json(cursor(name, *stored)))
    })
    .await
}

pub(super) async fn delete(State(api): Shared, name: Name) -> Result<StatusCode, ApiError> {
    let name = checked(name)?;
    change(api, move |table| Ok(table.remove(&name))).await?;
    Ok(StatusCode::NO_CONTENT)
}
