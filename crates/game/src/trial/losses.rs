//! What one state lacks of another.
//!
//! A value is *gone* if its place is, or now holds null or what new rules begin with there. That is no loss if the value
//! has *arrived* at another place, as when a field is renamed. Any other change is taken to be the migration's purpose.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use murmuration_module::{Field, State};

use crate::inherit::{items, members};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Harm {
    Dropped,
    Emptied,
    /// A rule has deleted it, and it has its initial value again.
    Revived,
}

/// The first harm to each field, and its path.
pub(super) type Losses = BTreeMap<String, (Harm, String)>;

/// What is at one place before and after, and what the old and the new rules begin with there.
#[derive(Clone, Copy)]
struct Place<'a> {
    before: Option<&'a str>,
    after: Option<&'a str>,
    old_initial: Option<&'a str>,
    initial: Option<&'a str>,
}

/// How the object or array around a place has changed.
#[derive(Clone, Copy, Default)]
struct Around {
    /// It is or lies in an array that has become shorter, where a value at another index tells nothing.
    has_shrunk: bool,
    /// It was or lay in an array, whose values may have become the keys of a table.
    was_listed: bool,
    /// It has no new member. A writer may then just be leaving out a zero.
    may_skip: bool,
}

struct Gone {
    json: String,
    harm: Harm,
    path: Vec<String>,
    was_listed: bool,
}

#[derive(Default)]
struct Search {
    path: Vec<String>,
    gone: Vec<Gone>,
    /// How often each value has arrived, or with its field each new key.
    arrived: HashMap<(Option<String>, String), usize>,
    losses: Losses,
}

/// The members of an object, or the items of an array by their indices.
fn parts(json: Option<&str>) -> Option<BTreeMap<String, &str>> {
    let name = |raw: &str| serde_json::from_str(raw).unwrap_or_else(|_| raw.to_owned());
    match json?.as_bytes().first()? {
        b'{' => Some(members(json?)?.into_iter().map(|it| (name(it.0), it.1)).collect()),
        b'[' => Some((0..).map(|it: usize| it.to_string()).zip(items(json?)?).collect()),
        _ => None,
    }
}

/// Rust writes 1.0 where JavaScript writes 1.
fn value(json: &str) -> &str {
    json.strip_suffix(".0").unwrap_or(json)
}

fn is_void(json: &str) -> bool {
    matches!(json, "null" | "[]" | "{}")
}

fn is_zero(json: &str) -> bool {
    matches!(json, "0" | "false" | "\"\"")
}

impl Search {
    fn note(&mut self, harm: Harm, path: &[String]) {
        self.losses.entry(path[0].clone()).or_insert_with(|| (harm, path.join(".")));
    }

    fn arrive(&mut self, as_key_in: Option<String>, json: String) {
        *self.arrived.entry((as_key_in, json)).or_default() += 1;
    }

    /// Each arrival stands for only one value that is gone.
    fn take(&mut self, as_key_in: Option<String>, json: String) -> bool {
        let count = self.arrived.get_mut(&(as_key_in, json)).filter(|it| **it > 0);
        count.map(|it| *it -= 1).is_some()
    }

    fn enter(&mut self, name: &str, place: Place, around: Around) {
        let [before, after] = [place.before, place.after].map(|it| it.map(value));
        if before == after {
            return;
        }
        self.path.push(name.into());
        let is_field = self.path.len() == 1;
        let is_initial = after.is_some() && after == place.initial.map(value);
        let [old_parts, new_parts] = [before, after].map(parts);
        let has_content = after.is_some_and(|it| !is_void(it));
        match before {
            None if place.old_initial.is_some() && has_content && (is_field || is_initial) => {
                self.note(Harm::Revived, &self.path.clone())
            }
            Some(it) if is_void(it) && has_content && is_initial => {
                self.note(Harm::Revived, &self.path.clone())
            }
            Some(it) if !is_void(it) && old_parts.is_none() => {
                // Rules in Rust of ABI 1 cannot be asked for their initial values.
                let is_reset = is_initial
                    || (is_field && place.initial.is_none() && after.is_some_and(is_zero));
                let harm = match after {
                    None if around.may_skip && is_zero(it) => None,
                    None => Some(Harm::Dropped),
                    Some(_) if is_reset || !has_content => Some(Harm::Emptied),
                    Some(_) => (new_parts.is_some() || around.has_shrunk).then_some(Harm::Dropped),
                };
                let (path, was_listed) = (&self.path, around.was_listed);
                self.gone.extend(harm.map(|harm| Gone {
                    json: it.into(),
                    harm,
                    path: path.clone(),
                    was_listed,
                }));
            }
            _ => {}
        }
        if let Some(after) = after.filter(|_| new_parts.is_none() && !is_initial) {
            self.arrive(None, after.into());
        }
        if old_parts.is_some() || new_parts.is_some() {
            let old_initial = old_parts.as_ref().and(place.old_initial);
            let [old, new, old_initial, initial] =
                [old_parts, new_parts, parts(old_initial), parts(place.initial)]
                    .map(Option::unwrap_or_default);
            let is_list = |json: Option<&str>| json.is_some_and(|it| it.starts_with('['));
            let around = Around {
                has_shrunk: around.has_shrunk || (is_list(before) && new.len() < old.len()),
                was_listed: around.was_listed || is_list(before),
                may_skip: !is_list(before)
                    && after.is_some_and(|it| it.starts_with('{'))
                    && new.keys().all(|it| old.contains_key(it)),
            };
            if is_list(before) && !is_list(after) {
                let names = new.keys().filter(|it| !old.contains_key(*it)).cloned();
                names.for_each(|it| self.arrive(Some(self.path[0].clone()), it));
            }
            for name in BTreeSet::from_iter(old.keys().chain(new.keys())) {
                let [before, after, old_initial, initial] =
                    [&old, &new, &old_initial, &initial].map(|it| it.get(name).copied());
                self.enter(name, Place { before, after, old_initial, initial }, around);
            }
        }
        self.path.pop();
    }
}

/// It costs as much as the entries that differ.
pub(super) fn between(before: &State, after: &State, initials: [&State; 2]) -> Losses {
    let (mut search, mut changed) = (Search::default(), after.changed(before).peekable());
    while let Some(first) = changed.next() {
        let field = first.field;
        let later = std::iter::from_fn(|| changed.next_if(|it| it.field == field)).map(|it| it.row);
        let rows = std::iter::once(first.row).chain(later).flatten();
        let [old_initial, initial] = initials.map(|it| it.value_at(&[&field]));
        let (old_initial, initial) = (old_initial.as_deref(), initial.as_deref());
        if [before, after].iter().all(|it| it.field(&field) == Some(Field::Table)) {
            let initials = [old_initial, initial].map(|it| parts(it).unwrap_or_default());
            search.path = vec![field.clone()];
            for row in rows {
                let [before, after] = [before, after].map(|it| it.row(&field, &row));
                let [old_initial, initial] = initials.each_ref().map(|it| it.get(&row).copied());
                search.enter(
                    &row,
                    Place { before, after, old_initial, initial },
                    Around::default(),
                );
            }
            search.path.clear();
        } else {
            rows.for_each(drop);
            let [before, after] = [before, after].map(|it| it.value_at(&[&field]));
            let (before, after) = (before.as_deref(), after.as_deref());
            search.enter(&field, Place { before, after, old_initial, initial }, Around::default());
        }
    }
    for Gone { json, harm, path, was_listed } in std::mem::take(&mut search.gone) {
        let as_key = serde_json::from_str(&json).unwrap_or_else(|_| json.clone());
        if !(search.take(None, json) || was_listed && search.take(Some(path[0].clone()), as_key)) {
            search.note(harm, &path);
        }
    }
    search.losses
}
