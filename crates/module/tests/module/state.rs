use fastrand::Rng;
use murmuration_module::limits::MAX_JSON_DEPTH;
use murmuration_module::{Field, State, Store};
use serde_json::{Value, json};

fn whole(state: &State) -> Value {
    serde_json::from_str(&state.value_at(&[""; 0]).unwrap()).unwrap()
}

#[test]
fn a_state_behaves_as_one_json_object_however_it_is_reshaped() {
    let (fields, rows) = (
        ["a", "ab", "a\u{1}", "é"],
        ["", "0", "-0", "7", "07", "+7", "-7", "x\0y", "\"", "9223372036854775808"],
    );
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let (mut state, mut model) = (State::default(), serde_json::Map::new());
        for _ in 0..60 {
            let (field, row, before) =
                (rng.choice(fields).unwrap(), rng.choice(rows).unwrap(), state.clone());
            let value = [json!(rng.u8(..)), json!({ row: [1, 2] }), json!("[{\\\"")]
                [rng.usize(..3)]
            .clone();
            let is_plain = matches!(state.field(field), Some(Field::Plain(_)));
            match rng.usize(..10) {
                0 => {
                    state.delete(field, None);
                    model.remove(field);
                }
                1 => {
                    state.put(field, None, value.to_string().as_bytes()).unwrap();
                    model.insert(field.into(), value);
                }
                2 => {
                    state.reshape(&[field.into()]);
                    state.add_tables(&[field.into()]);
                    model.entry(field).or_insert(json!({}));
                }
                3 | 4 => {
                    state.delete(field, Some(row));
                    model
                        .get_mut(field)
                        .filter(|_| !is_plain)
                        .map(|it| it.as_object_mut().unwrap().remove(row));
                }
                _ => {
                    assert_eq!(
                        state.put(field, Some(row), value.to_string().as_bytes()).is_err(),
                        is_plain
                    );
                    if !is_plain {
                        model.entry(field).or_insert(json!({}))[row] = value;
                    }
                }
            }
            assert_eq!(whole(&state), Value::Object(model.clone()), "seed {seed}");
            let found =
                state.value_at(&[field, row]).map(|it| serde_json::from_str::<Value>(&it).unwrap());
            assert_eq!(found.as_ref(), model.get(field).and_then(|it| it.get(row)), "seed {seed}");

            let mut patched = before.clone();
            for it in state.changed(&before) {
                match (&it.row, state.field(&it.field)) {
                    (None, Some(Field::Table)) => patched.put(&it.field, None, b"").unwrap(),
                    (None, Some(Field::Plain(json))) => {
                        patched.put(&it.field, None, json.as_bytes()).unwrap()
                    }
                    (Some(row), _) if let Some(json) = state.row(&it.field, row) => {
                        patched.put(&it.field, Some(row), json.as_bytes()).unwrap()
                    }
                    (row, _) => patched.delete(&it.field, row.as_deref()),
                }
            }
            assert_eq!(patched.root(), state.root(), "seed {seed}");
        }
        assert_eq!(State::decode(&state.encode()).unwrap().root(), state.root());
    }
}

#[test]
fn numbered_rows_come_first_and_in_order() {
    let order = ["-9223372036854775808", "-2", "0", "9", "10", "", "+1", "-0", "01", "a"];
    let mut state = State::default();
    order.iter().rev().for_each(|it| state.put("t", Some(it), b"1").unwrap());
    state.put("u", Some("5"), b"1").unwrap();
    assert_eq!(Vec::from_iter(state.rows("t").map(|it| it.0)), order);
    assert_eq!(
        Vec::from_iter(state.rows_between("t", Some("5"), Some("+1")).map(|it| it.0)),
        order[3..6]
    );
    assert_eq!((state.count("t"), state.count("none"), state.rows("").len()), (10, 0, 0));
}

#[test]
fn reshaping_loses_nothing() {
    let mut state =
        State::from_json(r#"{"list":[5,6],"none":null,"odd":{"\ud800":1},"big":{"a":1e999}}"#)
            .unwrap();
    state.reshape(&["list", "none", "odd", "big", "new"].map(Into::into));
    let wanted = r#"{"big":{"a":1e999},"list":{"0":5,"1":6},"none":null,"odd":{"\ud800":1}}"#;
    assert_eq!(state.value_at(&[""; 0]).unwrap(), wanted);
}

#[test]
fn only_json_of_bounded_depth_is_stored() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    let mut state = State::default();
    for good in
        [r#""\ud800""#, " 1e999 ", &nested(MAX_JSON_DEPTH), &format!("\"\\\"{}\"", "[".repeat(500))]
    {
        state.put("a", None, good.as_bytes()).unwrap();
    }
    for bad in [
        &b"NaN"[..],
        b"1 2",
        b"\"\xff\"",
        b"[1,]",
        b"01",
        b"\"\n\"",
        nested(MAX_JSON_DEPTH + 1).as_bytes(),
    ] {
        assert!(state.put("a", None, bad).is_err(), "{bad:?}");
    }
    assert!(state.put("t", Some("row"), b"").is_err());
    assert!(state.put("t", Some(&"x".repeat(1_024)), b"1").is_err());
    assert!(state.put("", None, b"1").is_err());
    assert_eq!(state.fields().count(), 1);
}

#[test]
fn a_full_state_can_shrink_and_change_but_not_grow() {
    let (mut state, value) = (State::default(), format!("\"{}\"", "x".repeat(15 << 20)));
    let stored = (0..20)
        .take_while(|it| state.put("t", Some(&it.to_string()), value.as_bytes()).is_ok())
        .count();
    assert_eq!(stored, 12);
    state.put("t", Some("0"), value.replace('x', "y").as_bytes()).unwrap();
    state.put("t", Some("0"), b"1").unwrap();
    state.put("t", Some("12"), value.as_bytes()).unwrap();
}

#[test]
fn a_store_that_no_rules_could_write_is_no_state() {
    for (key, value) in [
        (&b"a"[..], &b"{"[..]),
        (b"\xff", b"1"),
        (b"t\0\x027", b"1"),
        (b"t\0\x01", b"1"),
        (b"u\0\x02x", b"1"),
    ] {
        let mut store = Store::default();
        store.put(b"t", b"");
        store.put(key, value);
        assert!(State::try_from(store).is_err(), "{key:?}");
    }
}

#[test]
fn a_key_with_half_of_a_surrogate_pair_hides_none_of_its_neighbours() {
    let state = State::from_json(r#"{"names": {"\ud83d": 1, "b\u00f6b": [2, 3]}}"#).unwrap();
    assert_eq!(state.value_at(&["names", "böb", "1"]).unwrap(), "3");
}
