//! The states and timers that native rules saved, as the plain JSON that a module gets.
//!
//! A snapshot does not name its language. Python is known by what it wrote, but a table of C# looks like any array. So
//! the module must name the language wherever that decides the rows of one of its tables.
//!
//! | Language | Wrote | The module gets |
//! |---|---|---|
//! | Node.js | JSON | The same |
//! | Python | JSON with sorted fields, and `{"$": [KIND, ..]}` for what JSON lacks | Arrays for sets and tuples, objects for dictionaries and records, and hex digits for bytes |
//! | C# | JSON, with each table as an array of keys and values in turn | Objects for tables |
//! | Rust | Postcard, CBOR or RON | Those bytes, and `{"$inherited": HEX}` for a timer that is not JSON |
//!
//! A key that is not text is named by its JSON. For JavaScript, an integer that a double would round becomes a string.

use std::collections::BTreeSet;

use bytes::Bytes;
use murmuration_module::{Field, Language, Manifest, State};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// No language saved a deeper state.
const MAX_DEPTH: usize = 1_010;

/// An object's members as JSON, in order. A name may come twice, or hold half a surrogate pair.
pub(crate) fn members(json: &str) -> Option<Vec<(&str, &str)>> {
    struct Members;
    impl<'a> Visitor<'a> for Members {
        type Value = Vec<(&'a str, &'a str)>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            let next = || map.next_entry::<&RawValue, &RawValue>().transpose();
            std::iter::from_fn(next)
                .map(|it| it.map(|(name, value)| (name.get(), value.get())))
                .collect()
        }
    }
    let mut input = serde_json::Deserializer::from_str(json);
    input.deserialize_map(Members).ok().filter(|_| input.end().is_ok())
}

fn items(json: &str) -> Option<Vec<&str>> {
    Some(
        serde_json::from_str::<Vec<&RawValue>>(json).ok()?.into_iter().map(RawValue::get).collect(),
    )
}

fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("any text has JSON")
}

fn object(members: impl IntoIterator<Item = (String, String)>) -> String {
    format!(
        "{{{}}}",
        Vec::from_iter(members.into_iter().map(|(name, value)| name + ":" + &value)).join(",")
    )
}

/// The object with these keys and values, or else their pairs, if two keys would get one name.
fn keyed(pairs: Vec<(String, String)>) -> String {
    let name = |key: &String| if key.starts_with('"') { key.clone() } else { quoted(key) };
    if BTreeSet::from_iter(pairs.iter().map(|it| name(&it.0))).len() == pairs.len() {
        return object(pairs.into_iter().map(|(key, value)| (name(&key), value)));
    }
    format!(
        "[{}]",
        Vec::from_iter(pairs.iter().map(|(key, value)| format!("[{key},{value}]"))).join(",")
    )
}

#[derive(Clone, Copy)]
struct Reader {
    language: Language,
    has_doubles_only: bool,
    room: usize,
}

impl Reader {
    /// There is none if that language did not write it.
    fn plain(self, json: &str) -> Option<String> {
        let inner = Self { room: self.room.checked_sub(1)?, ..self };
        let all =
            |json| items(json)?.into_iter().map(|it| inner.plain(it)).collect::<Option<Vec<_>>>();
        let fields = |members: &[(&str, &str)]| {
            let plain =
                members.iter().map(|(name, value)| Some((name.to_string(), inner.plain(value)?)));
            plain.collect::<Option<Vec<_>>>().map(object)
        };
        match json.as_bytes().first()? {
            b'[' => Some(format!("[{}]", all(json)?.join(","))),
            b'{' => match &members(json)?[..] {
                [("\"$\"", tagged)] if self.language == Language::Python => {
                    match items(tagged)?[..] {
                        ["\"bytes\"", digits] => Some(digits.into()),
                        ["\"tuple\"" | "\"set\"", items] => {
                            Some(format!("[{}]", all(items)?.join(",")))
                        }
                        ["\"record\"", _, own] => fields(&members(own)?),
                        ["\"dict\"", keys, values] => {
                            let (keys, values) = (all(keys)?, all(values)?);
                            (keys.len() == values.len())
                                .then(|| keyed(keys.into_iter().zip(values).collect()))
                        }
                        _ => None,
                    }
                }
                members
                    if self.language == Language::Python
                        && members.iter().any(|it| it.0 == "\"$\"") =>
                {
                    None
                }
                members => fields(members),
            },
            _ => {
                let is_integer = json.bytes().all(|it| it == b'-' || it.is_ascii_digit());
                let is_rounded = || {
                    json.len() > 15 && json.parse::<f64>().is_ok_and(|it| it.to_string() != json)
                };
                Some(if self.has_doubles_only && is_integer && is_rounded() {
                    quoted(json)
                } else {
                    json.into()
                })
            }
        }
    }

    /// A table of C#, whose keys are all different, and whose cells are never arrays.
    fn table(self, json: &str) -> Option<String> {
        let cells = items(json)
            .filter(|it| it.len() % 2 == 0 && it.iter().all(|it| !it.starts_with('[')))?;
        let pairs = cells.chunks(2).map(|it| self.plain(it[0]).zip(self.plain(it[1])));
        Some(keyed(pairs.collect::<Option<_>>()?)).filter(|it| it.starts_with('{'))
    }

    fn game(self, fields: &[(&str, &str)], timers: &[Bytes]) -> Option<(String, Vec<Bytes>)> {
        let mut names = BTreeSet::new();
        let field = |&(name, value): &(&str, &str)| {
            // In C#, a class and its base may each have a field of one name.
            let mut name = name.to_owned();
            while !names.insert(name.clone()) {
                name.insert(name.len() - 1, '_');
            }
            let is_table = self.language == Language::CSharp && value.starts_with('[');
            Some((name, if is_table { self.table(value) } else { self.plain(value) }?))
        };
        let timers = timers.iter().map(|it| self.plain(str::from_utf8(it).ok()?).map(Bytes::from));
        fields.iter().map(field).collect::<Option<Vec<_>>>().map(object).zip(timers.collect())
    }
}

/// What a module's migration starts from.
pub(super) struct Plain {
    pub state: State,
    /// The state's bytes, if they are Rust's.
    pub bytes: Option<Bytes>,
    pub timers: Vec<Bytes>,
}

pub(super) fn plain(
    state: &[u8],
    timers: Vec<Bytes>,
    manifest: &Manifest,
) -> Result<Plain, String> {
    let Some(fields) = str::from_utf8(state).ok().and_then(members) else {
        let timer = |it: Bytes| match it.first() {
            Some(0xff) => format!(r#"{{"$inherited":"{}"}}"#, hex::encode(it)).into(),
            _ => it,
        };
        let (bytes, timers) =
            (Some(Bytes::copy_from_slice(state)), timers.into_iter().map(timer).collect());
        return Ok(Plain { state: State::default(), bytes, timers });
    };
    let has_doubles_only = manifest.moves.is_some();
    let read =
        |language| Reader { language, has_doubles_only, room: MAX_DEPTH }.game(&fields, &timers);
    let names = Vec::from_iter(
        fields.iter().map(|it| serde_json::from_str::<String>(it.0).unwrap_or_default()),
    );
    let has_items = |json: &str| json.starts_with('[') && json != "[]";
    let doubtful = names
        .iter()
        .zip(&fields)
        .find(|(name, it)| manifest.tables.contains(name) && has_items(it.1));
    let read = match (manifest.stored_by, doubtful) {
        (Some(language), _) => read(language),
        (None, Some((name, _))) if read(Language::CSharp).is_some() => {
            return Err(format!(
                "the stored field {name:.80} may be a list, or a table of C#. Say which language stored the game, with \
                `static storedBy = \"csharp\"`, \"node\" or \"python\" in the rules"
            ));
        }
        _ => names
            .is_sorted()
            .then(|| read(Language::Python))
            .flatten()
            .or_else(|| read(Language::Node)),
    };
    let (state, timers) =
        read.ok_or("the stored game is damaged, or is not of the language that `storedBy` names")?;
    let mut state = State::from_json(&state)
        .map_err(|it| format!("the stored game cannot go on, since {it}"))?;
    // A stored object may be too large to read at once, and its rows read as its members did.
    let mut objects = manifest.tables.clone();
    objects.retain(|it| matches!(state.field(it), Some(Field::Plain(it)) if it.starts_with('{')));
    state.reshape(&objects);
    Ok(Plain { state, bytes: None, timers })
}

#[cfg(test)]
#[test]
fn no_array_is_taken_for_a_table_of_csharp_unasked() {
    let read = |state: &str, stored_by: Option<&str>| {
        let manifest =
            serde_json::json!({"abi": 1, "version": 1, "tables": ["a"], "stored_by": stored_by});
        let plain = plain(state.as_bytes(), Vec::new(), &serde_json::from_value(manifest).unwrap());
        plain.map(|it| it.state.value_at(&[""; 0]).unwrap()).ok()
    };
    for (state, stored_by, wanted) in [
        (r#"{"a":[1,5,2,7]}"#, None, None),
        (r#"{"a":[1,5,2,7]}"#, Some("node"), Some(r#"{"a":[1,5,2,7]}"#)),
        (r#"{"a":[1,5,2,7],"a":3}"#, Some("csharp"), Some(r#"{"a":{"1":5,"2":7},"a_":3}"#)),
        (r#"{"a":[1,5,1,7]}"#, None, Some(r#"{"a":[1,5,1,7]}"#)),
        (r#"{"a":[1,5,1,7]}"#, Some("csharp"), None),
        (r#"{"a":{"$":["set",[1]]}}"#, Some("node"), Some(r#"{"a":{"$":["set",[1]]}}"#)),
        (
            r#"{"a":{"$":["set",[1]]},"b":{"$":1}}"#,
            None,
            Some(r#"{"a":{"$":["set",[1]]},"b":{"$":1}}"#),
        ),
        (r#"{"":1}"#, None, None),
    ] {
        assert_eq!(read(state, stored_by).as_deref(), wanted, "{state}");
    }
}
