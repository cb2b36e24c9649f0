//! What a refusal says. The owner accepts a name, so the refusal tells of every harm that has that name.

use std::collections::{BTreeMap, BTreeSet};

/// Stands for any key or index in a pattern.
pub(super) const ANY: &str = "*";
/// The patterns of one name are made wider until there are only so many.
const MOST_PATTERNS: usize = 32;

/// Harms that are told together, by the first of them.
struct Alike {
    first: String,
    count: usize,
}

/// Harms by their pattern and their kind. A pattern begins with the name by which the owner may accept it.
#[derive(Default)]
pub(super) struct Harms(BTreeMap<String, Patterns>);

type Patterns = BTreeMap<(Vec<String>, &'static str), Alike>;

fn add(patterns: &mut Patterns, key: (Vec<String>, &'static str), more: Alike) {
    patterns.entry(key).and_modify(|it| it.count += more.count).or_insert(more);
}

/// Keys that players chose are the most varied part of a path, so the names of members are the last to go.
fn widen(mut patterns: Patterns) -> Patterns {
    while patterns.len() > MOST_PATTERNS {
        let mut names = BTreeMap::<usize, BTreeSet<&String>>::new();
        for (depth, name) in patterns.keys().flat_map(|it| it.0.iter().enumerate()) {
            names.entry(depth).or_default().insert(name);
        }
        let varied = names.into_iter().map(|(depth, names)| (names.len(), depth)).max();
        let Some((2.., depth)) = varied else { break };
        for ((mut pattern, kind), alike) in std::mem::take(&mut patterns) {
            pattern.iter_mut().skip(depth).take(1).for_each(|it| *it = ANY.into());
            add(&mut patterns, (pattern, kind), alike);
        }
    }
    patterns
}

impl Harms {
    /// The `words` are asked for only if this is the first of its pattern and kind.
    pub fn note(
        &mut self,
        pattern: Vec<String>,
        kind: &'static str,
        words: impl FnOnce() -> String,
    ) {
        let alike = self.0.entry(pattern[0].clone()).or_default().entry((pattern, kind));
        alike.or_insert_with(|| Alike { first: words(), count: 0 }).count += 1;
    }

    /// Notes a harm of the whole game, however many topics show it.
    pub fn note_once(&mut self, name: &str, words: &str) {
        if !self.0.contains_key(name) {
            self.note(vec![name.into()], "", || words.into());
        }
    }

    /// Adds those that were found at some `place`, such as a topic.
    pub fn merge(&mut self, found: Harms, place: &str) {
        for (name, patterns) in found.0 {
            let known = self.0.entry(name).or_default();
            for (key, Alike { first, count }) in patterns {
                add(known, key, Alike { first: first + place, count });
            }
        }
    }

    pub fn verdict(mut self, accepted: &[String]) -> Result<(), String> {
        self.0.retain(|name, _| !accepted.contains(name));
        if self.0.is_empty() {
            return Ok(());
        }
        let names = Vec::from_iter(self.0.keys().cloned()).join(",");
        let tell = |((pattern, _), Alike { first, count }): ((Vec<String>, _), _)| match count - 1 {
            0 => first,
            more => format!("{first}, with {more} more of `{:.200}`", pattern.join(".")),
        };
        let words = Vec::from_iter(self.0.into_values().flat_map(widen).map(tell)).join("; ");
        Err(format!(
            "{words}. Mend the rules or their migration. If that is what you want, activate with `accept`, as in `--accept {names}`"
        ))
    }
}
