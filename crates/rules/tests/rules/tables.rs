//! A table acts as a `BTreeMap` does, and costs only the rows that a rule touches.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::Ordering;

use murmuration_rules::{Context, PeerId, Table};
use serde::{Deserialize, Serialize};

use crate::host::{Host, rules};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Pair<T> {
    a: T,
    b: T,
}

/// Some calls on both maps, and all that they return.
macro_rules! shuffle {
    ($pair:expr, $seed:expr) => {{
        let (mut rng, mut seen) = (fastrand::Rng::with_seed($seed), String::new());
        for _ in 0..rng.u8(..12) {
            let mut key =
                || [0, 9_990, i64::MAX as u64 - 9, u64::MAX - 20][rng.usize(..4)] + rng.u64(..20);
            let (key, other, value) = (key(), key(), rng.u32(..100));
            let mut end =
                |it| [Bound::Included(it), Bound::Excluded(it), Bound::Unbounded][rng.usize(..3)];
            let range = (end(key.min(other)), end(key.max(other) + 1));
            let Pair { a, b } = &mut *$pair;
            let (a, b) = if rng.bool() { (a, b) } else { (b, a) };
            seen += &match rng.u8(..200) {
                0 => format!("{:?}", a.clear()),
                1..3 => format!("{:?}", std::mem::swap(a, b)),
                3 => format!("{:?}", a.clone_from(b)),
                4 => format!("{:?}", std::mem::take(a).into_iter().collect::<Vec<_>>()),
                5..8 => format!("{:?}", a.retain(|_, it| (*it += 1, *it % 7 > 0).1)),
                8..12 => format!("{:?}", a.values_mut().rev().take(3).for_each(|it| *it += 1)),
                12..18 => format!("{:?}", (a.pop_first(), b.pop_last())),
                18..40 => format!("{:?}", a.remove(&key)),
                40..60 => format!("{:?}", a.get_mut(&key).map(|it| *it += 1)),
                60..80 => format!("{:?}", a.entry(key).and_modify(|it| *it += 1).or_insert(value)),
                80..130 => format!("{:?}", a.insert(key, value)),
                130..160 => {
                    format!("{:?}", (a.get(&key), a.get(&other), a.last_key_value(), a.len()))
                }
                _ => {
                    let mut rows = a.range(range);
                    let next = || if rng.bool() { rows.next() } else { rows.next_back() };
                    format!("{:?}", Vec::from_iter(std::iter::from_fn(next)))
                }
            };
        }
        seen
    }};
}

type Tables = Pair<Table<u64, u32>>;
rules!(Tables, 1, |pair, ctx, seed: u64| ctx.tell(shuffle!(pair, seed)));

#[test]
fn any_calls_give_what_a_btree_map_gives() {
    let (mut host, mut model) = (Host::<Tables>::start(), Pair::<BTreeMap<u64, u32>>::default());
    for seed in 0..5000 {
        let told = host.play(&seed).unwrap().told.concat();
        assert_eq!(
            murmuration_rules::from_json::<String>(&told).unwrap(),
            shuffle!(&mut model, seed)
        );
        assert_eq!(format!("{:?}", host.read()), format!("{model:?}"), "seed {seed}");
    }
    assert!(model.a.len() + model.b.len() > 10);
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Land(Table<i32, u32>);
rules!(Land, 1, |land, _, plot: i32| match plot {
    0 => land.0.extend((-5000..5000).map(|it| (it, 0))),
    _ =>
        *land.0.get_mut(&plot).unwrap() =
            (land.0.range(plot..).take(3).count() + land.0.len()) as u32,
});

#[test]
fn a_rule_reads_and_writes_only_the_rows_that_it_touches() {
    let mut host = Host::<Land>::start();
    host.play(&0).unwrap();
    host.rows_read.store(0, Ordering::Relaxed);
    assert_eq!(host.play(&-7).unwrap().writes, [("0\0-7".into(), Some("10003".into()))]);
    assert_eq!(host.rows_read.load(Ordering::Relaxed), 3);
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Keys {
    names: Table<String, u8>,
    places: Table<(i8, i8), Table<u8, u8>>,
    players: Table<PeerId, ()>,
    maybe: Option<Table<u8, u8>>,
}
rules!(Keys, 1, |keys, ctx, name: String| {
    keys.names.insert(name, 1);
    keys.places.entry((-1, 2)).or_default().insert(3, 4);
    keys.players.insert(ctx.player, ());
    keys.maybe = Some([(5, 6)].into());
});

#[test]
fn a_row_may_have_any_name_and_a_table_may_be_inside_a_value() {
    let mut host = Host::<Keys>::start();
    let names = ["-1", "9", "10", "", "\0", "\"", "+1", "-0", "09", "é"];
    names.iter().rev().for_each(|it| drop(host.play(&it.to_string()).unwrap()));
    let keys = host.read();
    assert!(keys.names.keys().eq(names) && names.iter().all(|it| keys.names.contains_key(*it)));
    assert_eq!(host.state.value_at(&["places"]).unwrap(), r#"{"[-1,2]":{"3":4}}"#);
    assert_eq!(host.state.row("players", &"07".repeat(32)), Some("null"));
    assert_eq!(keys.maybe.unwrap()[&5], 6);
}
