//! A rule's state and timers come back exactly, or else the rule fails.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::Ipv4Addr;
use std::num::NonZeroU8;
use std::time::Duration;

use murmuration_rules::internal::Refusal;
use murmuration_rules::{Context, Illegal, PeerId, Rules, Table, Versions};
use serde::{Deserialize, Serialize};

use crate::host::{Host, rules};

/// What comes of storing a value in a field, in a row and in a timer: that it is kept, or why the rule fails.
macro_rules! fates {
    ($type:ty, $value:expr) => {{
        #[derive(Clone, Default, Serialize, Deserialize)]
        struct Shelf {
            field: Vec<$type>,
            rows: Table<u8, $type>,
        }

        impl Rules for Shelf {
            type Move = u8;
            type Timer = $type;

            fn check(&self, _: &Context<$type>, _: &u8) -> Result<(), Illegal> {
                Ok(())
            }

            fn apply(&mut self, ctx: &mut Context<$type>, place: u8) {
                match place {
                    0 => self.field.push($value),
                    1 => drop(self.rows.insert(0, $value)),
                    _ => ctx.after(Duration::ZERO, $value),
                }
            }

            fn timer(&mut self, _: &mut Context<$type>, value: $type) {
                self.field.push(value);
            }
        }

        [0, 1, 2].map(|place| {
            let mut host = Host::<Shelf>::start();
            for timer in host.play(&place)?.timers {
                let (_, call): (serde_json::Value, Box<serde_json::value::RawValue>) =
                    serde_json::from_slice(&timer).unwrap();
                host.run("timer", call.get()).unwrap();
            }
            let shelf = host.read();
            let value: $type = $value;
            assert_eq!(Vec::from_iter(shelf.field.iter().chain(shelf.rows.values())), [&value]);
            Ok::<_, Refusal>(())
        })
    }};
}

macro_rules! kept {
    ($type:ty, $value:expr) => {
        assert_eq!(fates!($type, $value), [Ok(()), Ok(()), Ok(())])
    };
}

macro_rules! fails {
    ($type:ty, $value:expr, $words:literal) => {
        for fate in fates!($type, $value) {
            assert!(matches!(&fate, Err(Refusal::Failed(why)) if why.contains($words)), "{fate:?}");
        }
    };
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged<T> {
    Has { it: T },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Shape {
    Dot,
    Line(u8),
    Pair(u8, bool),
    Named { side: Option<i128> },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Bag {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    contents: Vec<Bag>,
    #[serde(flatten)]
    more: BTreeMap<String, u8>,
}

rules!(Bag, 1, |bag, _, name: String| _ = bag.more.insert(name, 1));

#[test]
fn what_serde_can_describe_is_kept() {
    fn shapes() -> [Shape; 4] {
        [Shape::Dot, Shape::Line(1), Shape::Pair(2, true), Shape::Named { side: Some(i128::MIN) }]
    }
    kept!(BTreeMap<Shape, Shape>, shapes().map(|it| (it.clone(), it)).into());
    kept!(
        BTreeMap<(i8, Option<char>), BTreeSet<PeerId>>,
        [((-1, Some('"')), [PeerId([9; 32])].into())].into()
    );
    kept!(BTreeMap<Option<PeerId>, u128>, [(None, u128::MAX), (Some(PeerId([1; 32])), 0)].into());
    kept!(HashMap<u64, f32>, (0..99).map(|it| (u64::MAX / (it + 1), 0.1 * it as f32)).collect());
    kept!(
        Tagged<(Ipv4Addr, (), PeerId)>,
        Tagged::Has { it: (Ipv4Addr::LOCALHOST, (), PeerId([2; 32])) }
    );
    kept!((NonZeroU8, Duration, f64), (NonZeroU8::MIN, Duration::MAX, -0.0));
    kept!(Bag, Bag { contents: vec![Bag::default()], more: [("a".into(), 1)].into() });
    kept!(serde_json::Value, serde_json::json!({"a": [1, -2, 0.5, null, "\n"]}));
}

#[test]
fn what_json_would_change_fails_its_rule() {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Number {
        Small(u8),
        Large(u64),
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Purse {
        #[serde(skip_deserializing)]
        shown: u32,
    }

    fails!(Option<f64>, Some(f64::INFINITY), "JSON has no inf");
    fails!(Vec<f32>, vec![f32::NAN], "JSON has no NaN");
    fails!(Option<Option<u8>>, Some(None), "Some(None)");
    fails!(Number, Number::Large(1), "another value");
    fails!(Purse, Purse { shown: 1 }, "another value");
    fails!(BTreeMap<Option<String>, u8>, [(Some("null".into()), 1)].into(), "another value");
    fails!(Tagged<u128>, Tagged::Has { it: 1 }, "u128");
    fails!(
        Bag,
        (0..200).fold(Bag::default(), |it, _| Bag { contents: vec![it], ..Bag::default() }),
        "recursion"
    );
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Floats(f64, Table<u8, f32>);
rules!(Floats, 1, |state, _, pair: (f64, f32)| *state = Floats(pair.0, [(0, pair.1)].into()));

#[test]
fn any_finite_float_is_kept_to_the_bit_and_no_other_is_a_move() {
    let (mut host, mut rng) = (Host::<Floats>::start(), fastrand::Rng::with_seed(1));
    for _ in 0..20_000 {
        let pair = (f64::from_bits(rng.u64(..)), f32::from_bits(rng.u32(..)));
        if pair.0.is_finite() && pair.1.is_finite() {
            host.play(&pair).unwrap();
            let Floats(wide, narrow) = host.read();
            assert_eq!(
                (wide.to_bits(), narrow[&0].to_bits()),
                (pair.0.to_bits(), pair.1.to_bits())
            );
        } else {
            assert!(Floats::move_as_json(&pair).is_err());
        }
    }
    assert_eq!(host.run("move", "[1e999, 0]").unwrap_err(), Refusal::Malformed);
}

#[test]
fn a_state_need_not_be_a_struct() {
    #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "phase")]
    enum Phase {
        #[default]
        Lobby,
        Playing {
            turn: u8,
        },
    }
    rules!(Phase, 1, |phase, _, turn: u8| {
        *phase = if turn > 0 { Phase::Playing { turn } } else { Phase::Lobby }
    });

    let mut host = Host::<Phase>::start();
    host.play(&3).unwrap();
    assert_eq!(host.read(), Phase::Playing { turn: 3 });
    host.play(&0).unwrap();
    assert_eq!(host.json(), r#"{"phase":"Lobby"}"#);
    let mut host = Host::<Bag>::start();
    host.play(&"a".into()).unwrap();
    assert_eq!(host.json(), r#"{"0":{"a":1}}"#);
}
