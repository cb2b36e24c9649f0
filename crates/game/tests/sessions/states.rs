//! A running state in Rust is what its snapshot would load.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Debug;
use std::net::Ipv4Addr;
use std::num::NonZeroU8;
use std::time::Duration;

use murmuration_game::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::support::*;

/// It keeps each move, and again when that comes back as a timer. Its count is not saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Keeper<T> {
    kept: BTreeMap<String, Vec<(T, u32)>>,
    #[serde(skip)]
    count: u32,
}

impl<T> Default for Keeper<T> {
    fn default() -> Self {
        Self { kept: BTreeMap::new(), count: 0 }
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Rules for Keeper<T> {
    type Move = (T, f64);
    type Timer = (T, f64);

    fn check(&self, _: &Context<(T, f64)>, _: &(T, f64)) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, ctx: &mut Context<(T, f64)>, (value, divisor): (T, f64)) {
        ctx.after(Duration::ZERO, (value.clone(), 1.0 / divisor));
        self.timer(ctx, (value, divisor));
    }

    fn timer(&mut self, ctx: &mut Context<(T, f64)>, (value, _): (T, f64)) {
        self.kept.entry(ctx.account.clone()).or_default().push((value, self.count));
        self.count += 1;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Count(u32, #[serde(skip)] u32);

impl Rules for Count {
    type Move = ();
    type Timer = ();
    const VERSION: u32 = 2;

    fn check(&self, _: &Context, (): &()) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, _: &mut Context, (): ()) {}
}

impl Patch<Keeper<f64>> for Count {
    fn migrate(old: Keeper<f64>, _: &mut Context) -> Self {
        Self(old.count, 7)
    }
}

#[test]
fn any_float_reaches_the_rules_exactly_and_a_restart_changes_no_state() {
    let (world, mut rng) = (World::new(), fastrand::Rng::with_seed(1));
    let floats = std::iter::repeat_with(|| f64::from_bits(rng.u64(..))).filter(|it| it.is_finite());
    let floats = Vec::from_iter(floats.take(700));
    let mut ann = world.start::<Keeper<f64>>("ann", None);
    floats.iter().for_each(|&it| _ = ann.game.play(&(it, 1.0)).unwrap());
    let is_done = |it: &Keeper<f64>| it.kept.get("").is_some_and(|it| it.len() == floats.len());
    until!(ann => is_done(ann.game.state()) && ann.node().status().sealed_snapshot.is_some());
    let state = ann.game.state().clone();
    assert!(state.kept.values().all(|kept| kept.iter().map(|it| &it.0).eq(&floats)));
    ann.crash();
    let mut ann = world.start::<Keeper<f64>>("ann", None);
    until!(ann => is_done(ann.game.state()));
    assert!(*ann.game.state() == state);
}

#[test]
fn a_migration_sees_and_leaves_only_what_is_saved() {
    let world = World::new();
    let mut ann = world.start::<Patched<Keeper<f64>, Count>>("ann", None);
    ann.game.play(&Patched::Old((1.0, 1.0))).unwrap();
    until!(ann => ann.game.activate(&world.owner).is_ok());
    until!(ann => ann.game.unsettled() == 0);
    assert_eq!(*ann.game.state(), Patched::New(Count(0, 0)));
}

#[test]
fn a_timer_that_holds_infinity_fires() {
    let world = World::new();
    let mut ann = world.start::<Keeper<u8>>("ann", None);
    ann.game.play(&(1, 0.0)).unwrap();
    until!(ann => ann.game.state().kept.contains_key(""));
}

/// A game keeps the value through a snapshot.
fn survives<T: Clone + Debug + PartialEq + Serialize + DeserializeOwned>(value: T) {
    let script = Script::<Keeper<T>>::default().play(player("ann"), &(value.clone(), 1.0));
    let state = check_determinism(&script.wait(Duration::ZERO)).unwrap().state;
    assert_eq!(Vec::from_iter(state.kept.into_values()), [[(value, 0)]]);
}

#[test]
fn a_state_that_postcard_cannot_read_back_is_saved_all_the_same() {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Buy { plot: u32 },
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Sparse {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        name: Option<String>,
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    enum Tree<T> {
        Leaf(u8),
        Fork(Box<Self>, Box<Self>),
        Fruit(Option<Vec<T>>),
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    enum Endless {
        More(Box<Self>),
        End,
    }

    survives(Tree::Fruit(Some(vec![Tagged::Buy { plot: 7 }])));
    survives((NonZeroU8::MIN, Tagged::Buy { plot: 7 }));
    // Without its first field, this reads as another value.
    survives(Tree::Fruit(Some(vec![(
        Sparse { name: None },
        1u8,
        0u8,
        0u8,
        0u8,
        0u8,
        vec![0u8; 9],
    )])));
    survives(serde_json::json!({"a": [1, null]}));
    survives(Endless::More(Endless::End.into()));
}

/// A value that no move could carry.
trait Example: Clone + Debug + PartialEq + Serialize + DeserializeOwned {
    fn example() -> Self;
}

/// Each move stores the example.
#[derive(Clone, Serialize, Deserialize)]
struct Shelf<T>(Option<T>);

impl<T> Default for Shelf<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Example> Rules for Shelf<T> {
    /// Whether it goes through a timer. With `None`, the shelf is emptied.
    type Move = Option<bool>;
    type Timer = T;

    fn check(&self, _: &Context<T>, _: &Option<bool>) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, ctx: &mut Context<T>, is_later: Option<bool>) {
        match is_later {
            Some(true) => ctx.after(Duration::ZERO, T::example()),
            _ => self.0 = is_later.map(|_| T::example()),
        }
    }

    fn timer(&mut self, _: &mut Context<T>, value: T) {
        self.0 = Some(value);
    }
}

/// Asserts what a game has after it has stored a value and passed a snapshot.
macro_rules! assert_kept {
    ($type:ty, $given:expr) => {
        assert_kept!($type, $given, $given)
    };
    ($type:ty, $given:expr, $kept:expr) => {{
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        struct Given($type);
        impl Example for Given {
            fn example() -> Self {
                Self($given)
            }
        }
        assert_eq!(kept::<Given>(), [Some(Given($kept)), Some(Given($kept))]);
    }};
}

/// What a session holds after a timer has stored the example, and then after a snapshot.
fn kept<T: Example>() -> [Option<T>; 2] {
    let world = World::new();
    let mut ann = world.start::<Shelf<T>>("ann", None);
    ann.game.play(&Some(true)).unwrap();
    until!(ann => ann.game.state().0.is_some());
    let fired = ann.game.state().0.clone();
    (0..500).for_each(|_| _ = ann.node().publish("no move"));
    until!(ann => ann.node().status().sealed_snapshot.is_some());
    [fired, ann.game.state().0.clone()]
}

#[test]
fn a_snapshot_does_not_change_a_state_that_postcard_would_misread() {
    #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Plot {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rent: Option<u32>,
        level: u32,
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Purse {
        #[serde(skip_deserializing)]
        shown: u32,
        gold: u32,
    }

    assert_kept!((NonZeroU8, Plot, Vec<u32>), (NonZeroU8::MIN, Plot::default(), vec![2, 5, 9, 7]));
    assert_kept!(Purse, Purse { shown: 1, gold: 2 }, Purse { shown: 0, gold: 2 });
    assert_kept!(Vec<Purse>, [100, 0].map(|gold| Purse { shown: 0, gold }).into());
}

#[test]
fn a_state_that_postcard_would_read_as_endlessly_nested_is_saved() {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Bag {
        kind: u8,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        contents: Vec<Bag>,
    }

    assert_kept!((Bag, Vec<u8>), (Bag { kind: 7, contents: vec![] }, vec![1; 512 * 512]));
}

#[test]
fn a_recursive_state_with_a_field_that_is_never_written_is_saved() {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Bag {
        kind: u8,
        #[serde(default, skip_serializing)]
        contents: Vec<Bag>,
    }

    assert_kept!((Bag, Vec<u8>), (Bag { kind: 7, contents: vec![] }, vec![1; 512 * 512]));
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged<T> {
    Has { it: T },
}

#[test]
fn a_state_that_cbor_cannot_read_back_is_saved_all_the_same() {
    type Odd = (Ipv4Addr, (), [Result<u8, (u8, u8)>; 2], BTreeMap<(u8, u8), u8>);
    fn it() -> Odd {
        (Ipv4Addr::LOCALHOST, (), [Ok(1), Err((2, 3))], [((4, 5), 6)].into())
    }
    assert_kept!(Tagged<Odd>, Tagged::Has { it: it() });
}

#[test]
fn a_timer_fires_with_what_json_would_turn_into_null() {
    assert_kept!((Option<f64>, Option<Option<u8>>), (Some(f64::INFINITY), Some(None)));
}

impl Example for Tagged<u128> {
    fn example() -> Self {
        Self::Has { it: 1 }
    }
}

#[test]
fn a_state_that_serde_cannot_load_is_reported_and_the_game_goes_on() {
    let world = World::new();
    let mut ann = world.start::<Shelf<Tagged<u128>>>("ann", None);
    (0..510).for_each(|_| _ = ann.game.play(&Some(false)).unwrap());
    until!(ann => ann.game.unsettled() == 0);
    until!(ann => ann.news.iter().any(|it| matches!(it, News::Unsaved(why) if why.contains("u128"))));
    assert!(ann.game.state().0.is_some() && ann.node().status().sealed_snapshot.is_none());
    (0..510).for_each(|_| _ = ann.game.play(&None).unwrap());
    until!(ann => ann.node().status().sealed_snapshot.is_some());
}

#[test]
fn a_move_that_json_would_change_is_refused_at_once() {
    type Odd = (Option<f64>, Option<Option<u8>>, Tagged<BTreeMap<u8, u8>>, HashSet<u8>);
    let world = World::new();
    let mut ann = world.start::<Keeper<Odd>>("ann", None);
    let mut play = |limit, heir, goods: &[(u8, u8)]| {
        let goods = Tagged::Has { it: goods.iter().copied().collect() };
        ann.game.play(&((limit, heir, goods, (0..99).collect()), 1.0))
    };
    play(Some(5.0), Some(Some(1)), &[]).unwrap();
    let refused = [
        play(Some(f64::INFINITY), None, &[]),
        play(None, Some(None), &[]),
        play(None, None, &[(1, 2)]),
    ];
    assert!(refused.iter().all(|it| matches!(it, Err(GameError::BadRequest(_)))), "{refused:?}");
}
