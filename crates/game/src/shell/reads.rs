//! Reading a state, without ever parsing its values.

use murmuration_module::{Field, State};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Request;
use crate::View;

const ROWS_AT_ONCE: usize = 1000;
/// With more than so many, it is quicker for a screen to draw all again.
const MOST_CHANGES: usize = 10_000;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Read {
    predicted: bool,
    path: Vec<Value>,
    field: String,
    after: Option<Value>,
    limit: Option<usize>,
}

/// A row may be named by a number.
fn name(part: &Value) -> String {
    part.as_str().map_or_else(|| part.to_string(), Into::into)
}

impl Request {
    /// If it only reads, whether that is of the predicted state.
    pub(super) fn reads_predicted(&self) -> Option<bool> {
        match self {
            Self::Manifest | Self::Hash => Some(false),
            Self::Predict => Some(true),
            Self::Fields(it) | Self::Get(it) | Self::Rows(it) | Self::Count(it) => {
                Some(it.predicted)
            }
            _ => None,
        }
    }

    /// Answers a read from the `state` that it asks for. `drawn` is that of the last `predict`.
    pub(super) fn read(&self, view: &View, state: &State, drawn: &mut Option<State>) -> String {
        match self {
            Self::Manifest => {
                let mut manifest = json!(view.manifest());
                manifest.as_object_mut().map(|it| it.insert("module".into(), json!(view.module())));
                manifest.to_string()
            }
            Self::Hash => json!(hex::encode(view.hash())).to_string(),
            Self::Predict => {
                let changed = drawn
                    .replace(state.clone())
                    .map(|it| Vec::from_iter(state.changed(&it).take(MOST_CHANGES)));
                json!({"entries": changed.filter(|it| it.len() < MOST_CHANGES)}).to_string()
            }
            Self::Fields(_) => {
                let kind = |it| if matches!(it, Field::Plain(_)) { "plain" } else { "table" };
                Value::from_iter(state.fields().map(|(name, it)| (name, kind(it)))).to_string()
            }
            Self::Get(Read { path, .. }) => state
                .value_at(&Vec::from_iter(path.iter().map(name)))
                .map_or_else(|| "{}".into(), |it| format!(r#"{{"value":{it}}}"#)),
            Self::Rows(Read { field, after, limit, .. }) => {
                let rows = state.rows_between(field, after.as_ref().map(name).as_deref(), None);
                let rows = rows
                    .take(limit.unwrap_or(ROWS_AT_ONCE))
                    .map(|(row, json)| format!("[{},{json}]", json!(row)));
                format!("[{}]", Vec::from_iter(rows).join(","))
            }
            Self::Count(Read { field, .. }) => state.count(field).to_string(),
            _ => unreachable!("no other call is a read"),
        }
    }
}
