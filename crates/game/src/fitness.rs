//! Whether rules can use the state that a migration has left them.
//!
//! A migration that does not touch an entry succeeds whatever that holds. Every later rule that did would fail, and each
//! such timer would be lost, so the activation is refused instead.

use murmuration_module::limits::MAX_JSON_DEPTH;
use murmuration_module::{Entry, Field, Manifest, Shape, State};

use crate::share::Share;

/// The least steps in which JavaScript reads and writes back an item or a member, and the least that a key adds.
/// Journals 4950 and 5701 have the measurements.
const PART_STEPS: u64 = 600;
const KEY_STEPS: u64 = 2_100;
/// What a long number adds, and a byte that is not ASCII.
const LONG_NUMBER_STEPS: u64 = 6_000;
const WIDE_BYTE_STEPS: u64 = 200;

/// The owner is not held to entries that were as unfit `before`, such as a map that only screens read.
pub(crate) fn check(state: &State, before: &State, manifest: &Manifest) -> Result<(), String> {
    let is_plain = |name: &&String| matches!(state.field(name), Some(Field::Plain(_)));
    if let Some(name) = manifest.tables.iter().find(is_plain) {
        return Err(format!(
            "the field {name:.80} cannot become a table, since it is no object or array, or a key has half of a surrogate \
            pair. Raise the version, and mend it in the migration"
        ));
    }
    for entry in state.changed(before) {
        let fault = |state| fault(value(state, &entry)?, manifest);
        if let Some(why) = fault(state).filter(|_| fault(before).is_none()) {
            return Err(format!(
                "no rule could use {:.200}, since {why}",
                serde_json::json!(entry).to_string()
            ));
        }
    }
    Ok(())
}

fn value<'a>(state: &'a State, Entry { field, row }: &Entry) -> Option<&'a str> {
    match (state.field(field)?, row) {
        (Field::Plain(value), None) => Some(value),
        (_, row) => state.row(field, row.as_ref()?),
    }
}

fn fault(json: &str, manifest: &Manifest) -> Option<&'static str> {
    let Shape { depth, parts, keys, long_numbers, wide_bytes } = Shape::of(json.as_bytes());
    let prices = [
        (parts, PART_STEPS),
        (keys, KEY_STEPS),
        (long_numbers, LONG_NUMBER_STEPS),
        (wide_bytes, WIDE_BYTE_STEPS),
    ];
    let steps: u64 = prices.iter().map(|(count, price)| *count as u64 * price).sum();
    let is_javascript = manifest.moves.is_some();
    if depth > MAX_JSON_DEPTH {
        Some("it nests too deeply. Raise the version, and flatten it in the migration")
    } else if is_javascript && steps > Share::of(manifest).limits().growing_steps {
        Some(
            "it is too large for a rule's steps. Make it a field of its own, and list that in `static tables`",
        )
    } else {
        None
    }
}

#[cfg(test)]
#[test]
fn a_stored_game_is_refused_if_a_field_or_a_row_is_too_deep_or_too_large() {
    let manifest = serde_json::json!({"abi": 1, "version": 1, "tables": ["t"], "moves": {}});
    let manifest: Manifest = serde_json::from_value(manifest).unwrap();
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    let long = |count| format!("[{}0]", r#"{"a":1},"#.repeat(count));
    let text = format!("{:?}", "[:,".repeat(100_000));
    for (value, is_fit) in [
        (nested(100), true),
        (nested(101), false),
        (long(140_000), true),
        (long(160_000), false),
        (text, true),
    ] {
        for json in [format!(r#"{{"a":{value}}}"#), format!(r#"{{"t":{{"a":{value}}}}}"#)] {
            let mut state = State::from_json(&json).unwrap();
            state.reshape(&manifest.tables);
            assert_eq!(check(&state, &State::default(), &manifest).is_ok(), is_fit, "{json:.40}");
        }
    }
}
