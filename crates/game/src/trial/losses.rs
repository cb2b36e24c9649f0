//! What one state lacks of another.
//!
//! A value is *gone* if its place is, or now holds null, zero or what new rules begin with there. That is no loss if the
//! value has *arrived* at another place, as when a field is renamed. A key that rules have added is data too, and must
//! arrive likewise. Any other change is the migration's purpose, unless a [doubt](super::doubts) finds that the old value
//! has had no part in it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use murmuration_module::{Field, State};

use super::doubts::Doubt;
use super::harms::Harms;
use super::paths::{Path, UNKEYED, note, parts, pattern, unquoted};

const DROPPED: &str = "would be dropped";
const EMPTIED: &str = "would be emptied, or go back to its initial value";
const ZEROED: &str = "would be reset to zero, false or no text";
const REVIVED: &str = "was deleted or emptied by a rule, and would come back";
const REPLACED: &str = "would be overwritten, whatever it was";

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
    /// It has no new member. A writer in Rust may then just be leaving out a zero.
    may_skip: bool,
    /// It was a table, or an object that began empty, so its keys are data and not the names of members.
    was_keyed: bool,
    /// It was an object with members of one type, such as a set, so even an empty member says something.
    was_uniform: bool,
    /// It was an array.
    was_indexed: bool,
}

/// Where a value must have arrived to stand for one that is gone.
#[derive(PartialEq, Eq, Hash)]
enum Arrival {
    Value,
    /// As a key in this field.
    Key(String),
    /// As the initial value of a new place, which stands only for a value that no rule has changed.
    Initial,
}

struct Gone {
    json: String,
    harm: &'static str,
    path: Path,
    was_listed: bool,
    was_initial: bool,
    /// It is a key that may also be the name of a member, which a migration is free to change.
    may_be_name: bool,
}

#[derive(Default)]
struct Search {
    skips_zeros: bool,
    path: Path,
    /// A key comes after the values under it.
    gone: Vec<Gone>,
    /// How often each has arrived.
    arrived: HashMap<(Arrival, String), usize>,
    /// The keys and indices on the way to whatever is new or changed.
    names: HashSet<String>,
    /// The patterns where some value has become another that is not zero. A zero there is just such a result.
    converted: HashSet<Vec<String>>,
    doubts: BTreeMap<(Vec<String>, &'static str), Doubt>,
    losses: Harms,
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

/// A key may arrive in pieces, in another case, or as part of a longer one.
fn pieces(text: &str) -> impl Iterator<Item = String> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).map(str::to_lowercase)
}

impl Search {
    fn go(&mut self, harm: &'static str, json: &str, place: Place, around: Around) {
        self.gone.push(Gone {
            json: json.into(),
            harm,
            path: self.path.clone(),
            was_listed: around.was_listed,
            was_initial: place.old_initial.map(value) == place.before.map(value),
            may_be_name: harm == UNKEYED && !around.was_keyed,
        });
    }

    /// The value or the key at a `path` has become this `result`, perhaps by chance.
    fn doubt(&mut self, harm: &'static str, path: &Path, json: &str, result: &str) {
        // A value that repeats a key above it may be taken from there.
        if harm != UNKEYED && path.iter().any(|it| it.1 && it.0 == unquoted(json)) {
            return;
        }
        let mut pattern = pattern(path);
        pattern.pop_if(|_| harm == UNKEYED);
        let doubt = self.doubts.entry((pattern, harm));
        doubt.or_insert_with(|| Doubt::new(harm, path, json)).add(path, json, result);
    }

    fn arrive(&mut self, arrival: Arrival, json: String) {
        *self.arrived.entry((arrival, json)).or_default() += 1;
    }

    /// Each arrival stands for only one value that is gone.
    fn take(&mut self, arrival: Arrival, json: String) -> bool {
        let count = self.arrived.get_mut(&(arrival, json)).filter(|it| **it > 0);
        count.map(|it| *it -= 1).is_some()
    }

    fn finish(mut self) -> (Harms, Vec<Doubt>) {
        let (mut words, mut last) = (HashSet::new(), Path::new());
        if self.gone.iter().any(|it| it.harm == UNKEYED) {
            let values = self.arrived.keys().map(|it| unquoted(&it.1));
            values.chain(self.names.iter().cloned()).for_each(|it| words.extend(pieces(&it)));
        }
        for gone in std::mem::take(&mut self.gone) {
            let Gone { json, harm, path, was_listed, was_initial, may_be_name } = &gone;
            let is_excused = if *harm == UNKEYED {
                // If all under the key is lost, that has been said.
                let is_said = if *may_be_name { last.starts_with(path) } else { last == *path };
                let may_have_arrived = *may_be_name || pieces(json).all(|it| words.contains(&it));
                if may_have_arrived && !is_said {
                    self.doubt(UNKEYED, path, json, "");
                }
                is_said || may_have_arrived
            } else if *harm == ZEROED && self.converted.contains(&pattern(path))
                || *was_initial && self.take(Arrival::Initial, json.clone())
            {
                true
            } else if self.take(Arrival::Value, json.clone()) {
                self.doubt(harm, path, json, json);
                true
            } else {
                *was_listed && self.take(Arrival::Key(path[0].0.clone()), unquoted(json))
            };
            if !is_excused {
                note(&mut self.losses, harm, path);
                last = gone.path;
            }
        }
        let mut doubts = Vec::from_iter(self.doubts.into_values());
        doubts.sort_by_key(Doubt::rank);
        (self.losses, doubts)
    }

    fn enter(&mut self, name: &str, place: Place, around: Around, was_table: bool) {
        let [before, after] = [place.before, place.after].map(|it| it.map(value));
        if before == after {
            return;
        }
        self.path.push((name.into(), around.was_keyed || around.was_indexed));
        let is_field = self.path.len() == 1;
        let is_initial = after.is_some() && after == place.initial.map(value);
        let [old_parts, new_parts] = [before, after].map(parts);
        let has_content = after.is_some_and(|it| !is_void(it));
        let is_in_set = around.was_uniform && !around.was_keyed && !around.may_skip;
        match before {
            None if place.old_initial.is_some() && has_content && (is_field || is_initial) => {
                note(&mut self.losses, REVIVED, &self.path)
            }
            Some(it) if is_void(it) && has_content && is_initial => {
                note(&mut self.losses, REVIVED, &self.path)
            }
            Some(it) if is_void(it) && after.is_none() && is_in_set => {
                self.go(DROPPED, "null", place, around)
            }
            Some(it) if !is_void(it) && old_parts.is_none() => {
                let is_zeroed = after.is_some_and(is_zero) && !is_zero(it);
                let harm = match after {
                    None if around.may_skip && is_zero(it) => None,
                    None => Some(DROPPED),
                    Some(_) if is_initial || !has_content => Some(EMPTIED),
                    Some(_) if new_parts.is_some() || around.has_shrunk => Some(DROPPED),
                    Some(_) if is_zeroed => Some(ZEROED),
                    Some(now) => {
                        self.converted.insert(pattern(&self.path));
                        // Only an assignment sets a whole field to what is not its initial value, and that is no slip.
                        if !is_field && place.old_initial.map(value) != before {
                            self.doubt(REPLACED, &self.path.clone(), it, now);
                        }
                        None
                    }
                };
                harm.into_iter().for_each(|harm| self.go(harm, it, place, around));
            }
            _ => {}
        }
        if let Some(after) = after {
            self.names.insert(name.into());
            // All empty values are alike, but one that was emptied in place has come from nowhere.
            let json = match has_content {
                true => new_parts.is_none().then_some(after),
                false => before.is_none().then_some("null"),
            };
            match json {
                Some(it) if !is_initial => self.arrive(Arrival::Value, it.into()),
                Some(it) if before.is_none() => self.arrive(Arrival::Initial, it.into()),
                _ => {}
            }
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
                was_keyed: was_table || (place.old_initial == Some("{}") && !is_list(before)),
                was_uniform: !is_list(before)
                    && BTreeSet::from_iter(old.values().map(|it| it.bytes().next())).len() == 1,
                was_indexed: is_list(before),
                may_skip: self.skips_zeros
                    && !is_list(before)
                    && after.is_some_and(|it| it.starts_with('{'))
                    && new.keys().all(|it| old.contains_key(it)),
            };
            if is_list(before) && !is_list(after) {
                let names = new.keys().filter(|it| !old.contains_key(*it)).cloned();
                names.for_each(|it| self.arrive(Arrival::Key(self.path[0].0.clone()), it));
            }
            for name in BTreeSet::from_iter(old.keys().chain(new.keys())) {
                let [before, after, old_initial, initial] =
                    [&old, &new, &old_initial, &initial].map(|it| it.get(name).copied());
                self.enter(name, Place { before, after, old_initial, initial }, around, false);
            }
        }
        let says_something = before.is_some_and(|it| !is_void(it) && !is_zero(it));
        let is_key = around.was_keyed || (says_something && !is_field && !around.was_indexed);
        // A row that holds its own key keeps that as a value.
        let holds_key =
            || parts(before).is_some_and(|all| all.values().any(|it| unquoted(it) == name));
        if is_key
            && !(around.was_keyed && holds_key())
            && after.is_none()
            && place.old_initial.is_none()
        {
            self.go(UNKEYED, name, place, around);
        }
        self.path.pop();
    }
}

/// It costs as much as the entries that differ. Only rules in Rust may leave out a member that is zero.
pub(super) fn between(
    before: &State,
    after: &State,
    initials: [&State; 2],
    skips_zeros: bool,
) -> (Harms, Vec<Doubt>) {
    let mut search = Search { skips_zeros, ..Search::default() };
    let mut changed = after.changed(before).peekable();
    while let Some(first) = changed.next() {
        let field = first.field;
        let later = std::iter::from_fn(|| changed.next_if(|it| it.field == field)).map(|it| it.row);
        let rows = std::iter::once(first.row).chain(later).flatten();
        let [old_initial, initial] = initials.map(|it| it.value_at(&[&field]));
        let (old_initial, initial) = (old_initial.as_deref(), initial.as_deref());
        let [was_table, is_table] =
            [before, after].map(|it| it.field(&field) == Some(Field::Table));
        if was_table && is_table {
            let initials = [old_initial, initial].map(|it| parts(it).unwrap_or_default());
            search.path = vec![(field.clone(), false)];
            for row in rows {
                let [before, after] = [before, after].map(|it| it.row(&field, &row));
                let [old_initial, initial] = initials.each_ref().map(|it| it.get(&row).copied());
                search.enter(
                    &row,
                    Place { before, after, old_initial, initial },
                    Around { was_keyed: true, ..Around::default() },
                    false,
                );
            }
            search.path.clear();
        } else {
            rows.for_each(drop);
            let [before, after] = [before, after].map(|it| it.value_at(&[&field]));
            let (before, after) = (before.as_deref(), after.as_deref());
            search.enter(
                &field,
                Place { before, after, old_initial, initial },
                Around::default(),
                was_table,
            );
        }
    }
    search.finish()
}
