//! What two states alone cannot tell: whether the migration has used a value or a key, or has put another in its stead.
//!
//! The migration is run again with that changed. If it gives the very same state, it has not used it.

use std::collections::{BTreeSet, HashMap};

use murmuration_module::{Field, State};

use super::harms::Harms;
use super::paths::{Path, UNKEYED, note, parts, unquoted};
use crate::inherit::members;

/// This bounds a doubt's memory. A default that many rows get is among the first so many results.
const MOST_SOURCES: usize = 1024;

/// The values, or the keys, of one pattern that are no longer where they were.
pub(super) struct Doubt {
    harm: &'static str,
    /// Where the one was that stands for all, which is called the first, and its JSON.
    path: Path,
    json: String,
    /// What that has become.
    result: String,
    /// Another of them, which has become something else.
    other: Option<String>,
    count: usize,
    /// The value that each result has come from, until two have had the same.
    sources: Option<HashMap<String, String>>,
}

/// Values of the same type, of which any conversion should tell some apart.
fn others_than(json: &str) -> Vec<String> {
    if let Ok(flag) = json.parse::<bool>() {
        vec![(!flag).to_string()]
    } else if let Ok(whole) = json.parse::<i64>() {
        let far = whole.saturating_abs().saturating_mul(1000).saturating_add(1_000_003);
        [whole ^ 1, 0, far].map(|it| it.to_string()).into()
    } else if let Ok(number) = json.parse::<f64>() {
        [0.0, number.abs() * 1000.0 + 1_000_003.5].map(|it| it.to_string()).into()
    } else if let Some(text) = json.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        vec![format!("\"x{text}x\""), "\"\"".into()]
    } else {
        Vec::new()
    }
}

impl Doubt {
    pub fn new(harm: &'static str, path: &Path, json: &str) -> Self {
        let (path, json) = (path.clone(), json.into());
        let sources = (harm != UNKEYED).then(HashMap::new);
        Self { harm, path, json, result: String::new(), other: None, count: 0, sources }
    }

    /// Counts one more value, which has become this `result`.
    pub fn add(&mut self, path: &Path, json: &str, result: &str) {
        if self.count == 0 {
            self.result = result.into();
        } else if self.other.is_none() && result != self.result && json != self.json {
            self.other = Some(json.into());
        }
        self.count += 1;
        // Two values with one result are the likeliest to have been overwritten, so the second stands for all.
        let Some(sources) = self.sources.as_mut().filter(|_| json != result) else { return };
        if sources.get(result).is_some_and(|it| it != json) {
            let first = std::mem::replace(&mut self.json, json.into());
            self.other = (result != self.result).then_some(first).or(self.other.take());
            (self.path, self.result, self.sources) = (path.clone(), result.into(), None);
        } else if sources.len() < MOST_SOURCES {
            sources.insert(result.into(), json.into());
        }
    }

    /// The likeliest losses come first: those that have left all alike, and then the largest.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.other.is_some(), std::cmp::Reverse(self.count))
    }

    /// The state with this JSON in place of the first value, or with this name in place of the first key.
    fn vary(&self, state: &State, other: &str, adds_one: bool) -> Option<State> {
        let (field, mut names) = (&self.path[0].0, self.path[1..].iter().map(|it| &*it.0));
        let (row, whole) = match state.field(field)? {
            Field::Plain(json) => (None, json),
            Field::Table => names.next().and_then(|it| Some((Some(it), state.row(field, it)?)))?,
        };
        let (mut varied, quoted) = (state.clone(), serde_json::json!(other).to_string());
        let quoted = if adds_one {
            format!("{quoted}:null,{}", serde_json::json!(format!("{other}0")))
        } else {
            quoted
        };
        let key = self.is_of_keys().then(|| names.next_back());
        let value = names.try_fold(whole, |json, name| parts(Some(json))?.remove(name))?;
        let (part, other) = match key {
            None => (value, other),
            Some(Some(key)) => {
                (members(value)?.into_iter().find(|it| unquoted(it.0) == key)?.0, &*quoted)
            }
            Some(None) if adds_one => return None,
            Some(None) => {
                varied.delete(field, row);
                return varied.put(field, Some(other), whole.as_bytes()).ok().map(|_| varied);
            }
        };
        let at = part.as_ptr().addr() - whole.as_ptr().addr();
        let json = [&whole[..at], other, &whole[at + part.len()..]].concat();
        varied.put(field, row, json.as_bytes()).ok().map(|_| varied)
    }

    fn is_of_keys(&self) -> bool {
        self.harm == UNKEYED
    }

    /// Whether a migration ignores the first value or key. `is_same` says whether it makes the same of a variation as
    /// of the `state`, or nothing if it fails, as when the variation does not fit the value's type.
    pub fn is_ignored<E>(
        &self,
        state: &State,
        mut is_same: impl FnMut(State) -> Result<Option<bool>, E>,
    ) -> Result<bool, E> {
        let others: Vec<String> = match (self.is_of_keys(), self.json.parse::<i64>()) {
            // These keep its place among its siblings, if any name does.
            (true, Ok(whole)) => [1, -1].map(|it| whole.wrapping_add(it).to_string()).into(),
            (true, _) => vec![format!("{}0", self.json)],
            _ => self.other.iter().cloned().chain(others_than(&self.json)).collect(),
        };
        let mut answer = None;
        for varied in others
            .iter()
            .filter(|it| **it != self.json)
            .filter_map(|it| self.vary(state, it, false))
        {
            answer = is_same(varied)?.or(answer);
            // A key that is used always shows. A value may be rounded, so it is used if it ever shows.
            if answer == Some(self.is_of_keys()) {
                break;
            }
        }
        // A member that is read by its name may have had the default. Such a migration does not see a further one either.
        if self.is_of_keys()
            && answer == Some(true)
            && let Some(larger) = self.vary(state, &format!("{}0", self.json), true)
        {
            return Ok(is_same(larger)? != Some(true));
        }
        Ok(answer == Some(true))
    }

    pub fn confirm(&self, harms: &mut Harms) {
        (0..self.count).for_each(|_| note(harms, self.harm, &self.path));
    }
}

/// The state with only those rows that have the name of one in doubt, so that its migration is quick.
pub(super) fn sample(state: &State, doubts: &[Doubt]) -> State {
    let names = BTreeSet::from_iter(doubts.iter().filter_map(|it| Some(&*it.path.get(1)?.0)));
    let mut sample = state.clone();
    for (table, _) in state.fields().filter(|it| it.1 == Field::Table) {
        sample.delete(table, None);
        sample.add_tables(&[table.into()]);
        for (row, json) in names.iter().filter_map(|it| Some((*it, state.row(table, it)?))) {
            _ = sample.put(table, Some(row), json.as_bytes());
        }
    }
    sample
}
