//! A running state in Rust is what its snapshot would load, or else it is refused early.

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
fn a_rule_whose_timer_could_never_fire_is_undone() {
    let script = Script::<Keeper<u8>>::default().play(player("ann"), &(1, 0.0));
    let checked = check_determinism(&script).unwrap();
    assert!(matches!(checked.outcomes[..], [Outcome::Illegal(_)]) && checked.state.kept.is_empty());
}

#[test]
fn a_type_that_could_be_saved_and_not_loaded_is_refused_when_the_session_opens() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Buy { plot: u32 },
    }
    #[derive(Clone, Serialize, Deserialize)]
    struct Sparse {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        name: Option<String>,
    }
    #[derive(Clone, Serialize, Deserialize)]
    enum Tree<T> {
        Leaf(u8),
        Fork(Box<Self>, Box<Self>),
        Fruit(Option<Vec<T>>),
    }
    #[derive(Clone, Serialize, Deserialize)]
    enum Endless {
        More(Box<Self>),
        End,
    }

    let world = World::new();
    let node = murmuration::Node::start(world.options("ann", None)).unwrap();
    let refusals = [
        Session::<Keeper<Tagged>>::new(node.clone()).err(),
        Session::<Keeper<Tree<Tagged>>>::new(node.clone()).err(),
        Session::<Keeper<Tree<Sparse>>>::new(node.clone()).err(),
        Session::<Keeper<serde_json::Value>>::new(node.clone()).err(),
    ];
    assert!(refusals.iter().all(|it| matches!(it, Some(GameError::Broken(_)))), "{refusals:?}");
    Session::<Keeper<(Tree<String>, char)>>::new(node.clone()).unwrap();
    Session::<Keeper<Tree<Endless>>>::new(node).unwrap();
}
