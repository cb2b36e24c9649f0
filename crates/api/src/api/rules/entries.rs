//! One level of the state at a time, for people to browse.

use axum::Json;
use axum::extract::State;
use axum::http::Uri;
use murmuration_game::Field;
use serde::{Deserialize, Serialize};

use crate::api::memory::Asker;
use crate::api::{ApiError, Shared, request};
use crate::{parts_of, state_path};

const PAGE: usize = 50;
/// A value is cut to about this many bytes in a list, and by itself.
const SHOWN_BYTES: (usize, usize) = (200, 64 << 10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    #[serde(default)]
    path: String,
    after: Option<String>,
}

#[derive(Default, Serialize)]
pub(in crate::api) struct Level {
    position: u64,
    entries: Vec<Entry>,
    /// The `after` of the next page.
    next: Option<String>,
    /// The value at the path, if that has no parts.
    text: Option<String>,
}

#[derive(Serialize)]
struct Entry {
    name: String,
    /// A table has these in place of a text.
    rows: Option<usize>,
    text: Option<String>,
}

fn cut(json: &str, bytes: usize) -> String {
    let shown = &json[..json.floor_char_boundary(bytes)];
    if shown.len() < json.len() { format!("{shown}…") } else { json.into() }
}

fn entry((name, json): (impl Into<String>, &str)) -> Entry {
    Entry { name: name.into(), rows: None, text: Some(cut(json, SHOWN_BYTES.0)) }
}

pub(in crate::api) async fn entries(
    State(api): Shared,
    asker: Asker,
    uri: Uri,
) -> Result<Json<Level>, ApiError> {
    let Wanted { path: text, after } = request::query(&uri)?;
    let (view, _) = api.final_view().await?;
    let read = move || {
        let (state, path, after) = (view.state(), state_path(&text), after.as_deref());
        let mut level = Level { position: view.position().0, ..Level::default() };
        level.entries = match &path[..] {
            [] => {
                let fields = state.fields().filter(|it| Some(it.0) > after).take(PAGE + 1);
                Vec::from_iter(fields.map(|(name, field)| match field {
                    Field::Plain(json) => entry((name, json)),
                    Field::Table => {
                        Entry { name: name.into(), rows: Some(state.count(name)), text: None }
                    }
                }))
            }
            [table] if state.field(table) == Some(Field::Table) => {
                state.rows_between(table, after, None).take(PAGE + 1).map(entry).collect()
            }
            _ => {
                let json =
                    state.value_at(&path).ok_or_else(|| super::calls::nothing_at(&text, &view))?;
                let _room = api.memory.lasting(asker, 2 * json.len())?;
                let parts = parts_of(&json).unwrap_or_default();
                level.text = parts.is_empty().then(|| cut(&json, SHOWN_BYTES.1));
                let index = after.filter(|_| json.starts_with('[')).and_then(|it| it.parse().ok());
                let is_later = |(at, it): &(usize, (String, _))| {
                    index.map_or(Some(&*it.0) > after, |index: usize| *at > index)
                };
                let later = parts.into_iter().enumerate().filter(is_later);
                later.take(PAGE + 1).map(|it| entry(it.1)).collect()
            }
        };
        if level.entries.len() > PAGE {
            level.entries.pop();
            level.next = level.entries.last().map(|it| it.name.clone());
        }
        Ok(Json(level))
    };
    tokio::task::spawn_blocking(read).await.expect("reading a state does not panic")
}
