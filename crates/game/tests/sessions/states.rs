//! A running state in Rust is what its snapshot would load.

use std::collections::BTreeMap;
use std::fmt::Debug;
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
    survives((std::num::NonZeroU8::MIN, Tagged::Buy { plot: 7 }));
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
