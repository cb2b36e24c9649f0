//! A state comes across from older rules, and from a native game's snapshot.

use std::collections::BTreeMap;

use murmuration_module::State;
use murmuration_rules::internal::Refusal;
use murmuration_rules::{Context, Patch, Patched, PeerId, Table};
use serde::{Deserialize, Serialize};

use crate::host::{Host, rules};

#[derive(Clone, Default, Serialize, Deserialize)]
struct First {
    land: Table<u32, u32>,
    names: BTreeMap<u32, String>,
    old: Table<u8, u8>,
}
rules!(First, 1, |state, _, plots: u32| {
    state.land.extend((0..plots).map(|it| (it, it)));
    state.names.insert(plots, "a".into());
    state.old.insert(1, 2);
});

#[derive(Clone, Default, Serialize, Deserialize)]
struct Second {
    land: Table<u32, u32>,
    names: Table<u32, String>,
    new: Table<u8, u8>,
}
rules!(Second, 2, |_, _, _action: u32| ());

impl Patch<First> for Second {
    fn migrate(old: First, ctx: &mut Context<u32>) -> Self {
        ctx.after(std::time::Duration::ZERO, 7);
        Self { land: old.land, names: old.names.into_iter().collect(), new: old.old }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Third {
    land: Table<u32, u32>,
}
rules!(Third, 3, |_, _, _action: u32| ());

impl Patch<Second> for Third {
    fn migrate(old: Second, _: &mut Context<u32>) -> Self {
        Self { land: old.land }
    }
}

fn first(plots: u32) -> State {
    let mut host = Host::<First>::start();
    host.play(&plots).unwrap();
    host.state
}

#[test]
fn a_patch_moves_fields_and_leaves_a_kept_table_alone() {
    let mut host = Host::<Patched<First, Second>>::over(first(2));
    let effects = host.run("migrate", r#"{"from":1}"#).unwrap();
    assert_eq!(host.json(), r#"{"land":{"0":0,"1":1},"names":{"2":"a"},"new":{"1":2}}"#);
    assert!(effects.timers.len() == 1 && effects.writes.iter().all(|it| !it.0.starts_with("land")));
    assert_eq!(host.run("migrate", r#"{"from":2}"#).unwrap().writes, []);

    let mut host = Host::<Patched<Patched<First, Second>, Third>>::over(first(1));
    host.run("migrate", r#"{"from":1}"#).unwrap();
    assert_eq!(host.json(), r#"{"land":{"0":0}}"#);
}

#[test]
fn rules_with_no_patch_take_a_state_only_if_nothing_is_lost_or_misread() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Retyped {
        land: Table<u32, String>,
    }
    rules!(Retyped, 2, |_, _, _action: u32| ());

    let why = |outcome| match outcome {
        Err(Refusal::Failed(why)) => why,
        _ => panic!("it was taken"),
    };
    let call = r#"{"from":1}"#;
    assert_eq!(Host::<First>::over(first(9)).run("migrate", call).unwrap().writes, []);
    assert!(
        why(Host::<Third>::over(first(9)).run("migrate", call)).contains("`names` would be lost")
    );
    assert!(why(Host::<Retyped>::over(first(9)).run("migrate", call)).contains("another type"));
}

/// A key, as a peer's own type writes it.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename = "PeerId")]
struct NativeKey([u8; 32]);

#[derive(Serialize)]
struct Native {
    purses: BTreeMap<NativeKey, u64>,
    last: Option<(NativeKey, u64)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Purses {
    purses: Table<PeerId, u64>,
    last: Option<(PeerId, u64)>,
}
rules!(Purses, 1, |state, _, last: (PeerId, u64)| state.last = Some(last));

/// The bytes in CBOR and in RON, as a native game marked them.
fn marked(value: &impl Serialize) -> [Vec<u8>; 2] {
    let mut cbor = b"\xffmurmuration cbor\n".to_vec();
    ciborium::into_writer(value, &mut cbor).unwrap();
    [cbor, [&b"\xffmurmuration ron\n"[..], ron::to_string(value).unwrap().as_bytes()].concat()]
}

#[test]
fn a_native_games_state_and_timers_come_across_in_each_encoding() {
    let timer = (NativeKey([2; 32]), 5u64);
    let native = Native { purses: [(NativeKey([1; 32]), u64::MAX)].into(), last: None };
    let [cbor, ron] = marked(&timer).map(|it| format!(r#"{{"$inherited":"{}"}}"#, hex::encode(it)));
    let timers = [cbor, ron, serde_json::to_string(&timer).unwrap()];
    let states = marked(&native).into_iter().chain([postcard::to_stdvec(&native).unwrap()]);
    for (bytes, timer) in states.zip(timers) {
        let mut host = Host::<Purses>::over(State::default());
        host.run_inheriting("migrate", r#"{"from":1}"#, Some(bytes)).unwrap();
        host.run("timer", &timer).unwrap();
        let (one, two) = (PeerId([1; 32]), PeerId([2; 32]));
        assert_eq!(
            host.json(),
            format!(r#"{{"last":["{two}",5],"purses":{{"{one}":{}}}}}"#, u64::MAX)
        );
    }
}

#[test]
#[should_panic(expected = "it loads as another state")]
fn known_issue_a_skipped_field_that_release_427adc4f_saved_loads_as_it_was() {
    #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Plot {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rent: Option<u32>,
        level: u32,
        sales: Vec<u32>,
    }
    rules!(Plot, 1, |_, _, _action: ()| ());

    let plot = Plot { rent: None, level: 1, sales: vec![7, 1, 5] };
    let other = Plot { rent: Some(3), level: 7, sales: vec![5] };
    assert_eq!(unchecked(&plot), unchecked(&other), "no reader can tell these apart");
    let mut host = Host::<Plot>::over(State::default());
    host.run_inheriting("migrate", r#"{"from":1}"#, unchecked(&plot)).unwrap();
    assert_eq!(host.read(), plot, "it loads as another state");
}

/// A state as the host gives one that release 427adc4f saved.
fn unchecked(state: &impl Serialize) -> Option<Vec<u8>> {
    postcard::to_extend(state, b"\xffmurmuration unchecked\n".to_vec()).ok()
}

#[test]
fn a_field_that_release_427adc4f_wrote_and_never_read_shifts_no_other() {
    #[derive(Clone, Debug, Default, Serialize, Deserialize)]
    struct Hero {
        #[serde(skip_deserializing)]
        shown: u32,
        health: u32,
    }
    #[derive(Clone, Debug, Default, Serialize, Deserialize)]
    struct Mended {
        shown: u32,
        health: u32,
    }
    rules!(Hero, 1, |_, _, _action: ()| ());
    rules!(Mended, 1, |_, _, _action: ()| ());

    for shown in [0, 4] {
        let (stored, call) = (unchecked(&Hero { shown, health: 100 }), r#"{"from":1}"#);
        let outcome =
            Host::<Hero>::over(State::default()).run_inheriting("migrate", call, stored.clone());
        assert!(matches!(outcome, Err(Refusal::Failed(why)) if why.contains("skip_deserializing")));
        let mut host = Host::<Mended>::over(State::default());
        host.run_inheriting("migrate", call, stored).unwrap();
        assert_eq!(host.read().health, 100);
    }
}

#[test]
fn a_native_state_with_more_than_the_type_reads_is_refused() {
    let bytes = postcard::to_stdvec(&(BTreeMap::from([(1u32, 2u32)]), "more")).unwrap();
    let mut host = Host::<Third>::over(State::default());
    let outcome = host.run_inheriting("migrate", r#"{"from":3}"#, Some(bytes));
    assert!(matches!(outcome, Err(Refusal::Failed(why)) if why.contains("left over")));
}
