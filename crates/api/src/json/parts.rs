//! Taking JSON apart with no change to its text, so that no number is rounded.

use std::collections::BTreeMap;

use murmuration_game::State;

/// The members of an object in the order of their names, or the elements of an array under their indices.
#[doc(hidden)]
pub fn parts_of(json: &str) -> Option<Vec<(String, &str)>> {
    let named =
        |(name, it): (murmuration::Bytes, _)| Some((String::from_utf8(name.into()).ok()?, it));
    let parts: Vec<_> = State::parts_of(json)?.into_iter().map(named).collect::<Option<_>>()?;
    let is_object = json.trim_start().starts_with('{');
    Some(if is_object { BTreeMap::from_iter(parts).into_iter().collect() } else { parts })
}

#[cfg(test)]
#[test]
fn any_value_comes_apart_as_it_was_written() {
    let odd = r#"{"$serde_json::private::RawValue": 1}"#;
    let object = format!(r#" {{ "b" : 1e400 ,"a":0, "a\u0022,":[ ], "a": {odd}}} "#);
    let expected = [("a", odd), ("a\",", "[ ]"), ("b", "1e400")];
    assert_eq!(parts_of(&object).unwrap(), expected.map(|it| (it.0.into(), it.1)));
    let expected = [("0", "true"), ("1", r#""]""#), ("2", "-0")];
    assert_eq!(parts_of(r#"[true,"]" , -0]"#).unwrap(), expected.map(|it| (it.0.into(), it.1)));
    assert_eq!(
        ["{ }", "[]", "7", "\"[]\""].map(parts_of),
        [Some(vec![]), Some(vec![]), None, None]
    );
}
