//! What a game in Rust supplies.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::fields::{self, Source};
use crate::run::Effects;
use crate::{Context, Illegal, inherited, json};

/// A game's whole state, and its rules.
///
/// Each rule begins by loading the state from JSON, and ends by storing it. So a field that serde skips is at its
/// default in every rule, and anything large belongs in a [`Table`](crate::Table). A rule that panics, or that
/// leaves a value which JSON would not give back, changes nothing.
#[expect(unused_variables, reason = "the names are for those who implement it")]
pub trait Rules: Clone + Default + Serialize + DeserializeOwned {
    /// What a player can do. It travels as JSON.
    type Move: Serialize + DeserializeOwned;
    /// What the rules can [put off](Context::after), or `()`. No player can set one off.
    type Timer: Serialize + DeserializeOwned;
    /// See [`Patch`].
    const VERSION: u32 = 1;
    /// With any, the world holds one copy of the game for each. The list is fixed for the world's life.
    const TOPICS: &'static [&'static str] = &[];

    /// Decides whether a move is legal.
    fn check(&self, ctx: &Context<Self::Timer>, action: &Self::Move) -> Result<(), Illegal>;

    /// Makes a legal move of any player.
    fn apply(&mut self, ctx: &mut Context<Self::Timer>, action: Self::Move);

    /// Runs once, at the world's beginning.
    fn start(&mut self, ctx: &mut Context<Self::Timer>) {}

    /// Runs when a timer's time has come.
    fn timer(&mut self, ctx: &mut Context<Self::Timer>, timer: Self::Timer) {}

    /// Runs when a player commits in a [showdown with a deposit](Context::showdown_with_deposit), and takes that. If it
    /// refuses, nothing changes and the commitment does not count.
    fn committed(&mut self, ctx: &mut Context<Self::Timer>, name: &str) -> Result<(), Illegal> {
        Err("these rules do not implement `committed`".into())
    }

    /// Runs when a player joins a world with presence.
    fn joined(&mut self, ctx: &mut Context<Self::Timer>) {}

    /// Runs when a player leaves a world with presence.
    fn left(&mut self, ctx: &mut Context<Self::Timer>) {}
}

/// The rules that follow `Old`. Their [`VERSION`](Rules::VERSION) is one more.
///
/// Rules that can load the old state as it is need none of this.
pub trait Patch<Old>: Rules {
    /// Makes the new state, at the position where the owner activates it. A table that keeps its field is not read.
    fn migrate(old: Old, ctx: &mut Context<Self::Timer>) -> Self;
}

/// A game with two versions of its rules, or a move of either. For three, `Old` is itself `Patched`.
///
/// Its module plays the newest version, and can migrate from any. A screen can show any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Patched<Old, New> {
    /// Before the activation.
    Old(Old),
    /// After it.
    New(New),
}

/// Where a state comes from.
#[derive(Clone, Copy)]
pub enum Saved<'a> {
    Store(&'a Arc<dyn Source>),
    /// The snapshot of a game from before there were modules.
    Inherited(&'a [u8]),
}

/// What a module can export and a session can show: any [`Rules`], or several that are [`Patched`].
pub trait Versions: Clone + Serialize {
    /// A move of any of the versions.
    type Move: Serialize;
    /// The last of the versions.
    type Newest: Rules;
    #[doc(hidden)]
    const ALL: RangeInclusive<u32>;

    /// The default state of the oldest version.
    #[doc(hidden)]
    fn blank() -> Self;
    /// Loads the state of a version, as the nearest type that it has.
    #[doc(hidden)]
    fn load(version: u32, saved: Saved) -> Result<Self, String>;
    /// Migrates the state to the newest version.
    #[doc(hidden)]
    fn upgrade(self, at: &Context, effects: &mut Effects) -> Result<Self::Newest, String>;
    #[doc(hidden)]
    fn move_as_json(action: &Self::Move) -> Result<Vec<u8>, String>;
    /// The state, once the world plays by the last version.
    fn newest(&self) -> Option<&Self::Newest>;

    /// The state of a version, from a store that its tables go on reading.
    #[doc(hidden)]
    fn read(version: u32, store: &Arc<dyn Source>) -> Result<Self, String> {
        Self::load(version, Saved::Store(store))
    }
}

impl<R: Rules> Versions for R {
    type Move = R::Move;
    type Newest = R;
    const ALL: RangeInclusive<u32> = R::VERSION..=R::VERSION;

    fn blank() -> Self {
        Self::default()
    }

    fn load(_: u32, saved: Saved) -> Result<Self, String> {
        match saved {
            Saved::Store(store) => fields::load(store, true),
            Saved::Inherited(bytes) => inherited::state(bytes),
        }
    }

    fn upgrade(self, _: &Context, _: &mut Effects) -> Result<R, String> {
        Ok(self)
    }

    fn move_as_json(action: &R::Move) -> Result<Vec<u8>, String> {
        json::write_exactly(action).map_err(|why| format!("JSON cannot carry this move: {why}"))
    }

    fn newest(&self) -> Option<&R> {
        Some(self)
    }
}

impl<Old: Versions, New: Patch<Old::Newest>> Versions for Patched<Old, New> {
    type Move = Patched<Old::Move, New::Move>;
    type Newest = New;
    const ALL: RangeInclusive<u32> = {
        assert!(
            New::VERSION == *Old::ALL.end() + 1,
            "a patch's VERSION must be one more than the last"
        );
        *Old::ALL.start()..=New::VERSION
    };

    fn blank() -> Self {
        Self::Old(Old::blank())
    }

    fn load(version: u32, saved: Saved) -> Result<Self, String> {
        match version >= *Self::ALL.end() {
            true => New::load(version, saved).map(Self::New),
            false => Old::load(version, saved).map(Self::Old),
        }
    }

    fn upgrade(self, at: &Context, effects: &mut Effects) -> Result<New, String> {
        match self {
            Self::Old(old) => {
                let old = old.upgrade(at, effects)?;
                let (new, ctx) = at.lend(|ctx| New::migrate(old, ctx));
                effects.add(ctx).map(|()| new)
            }
            Self::New(new) => Ok(new),
        }
    }

    fn move_as_json(action: &Self::Move) -> Result<Vec<u8>, String> {
        match action {
            Patched::Old(old) => Old::move_as_json(old),
            Patched::New(new) => New::move_as_json(new),
        }
    }

    fn newest(&self) -> Option<&New> {
        if let Self::New(new) = self { Some(new) } else { None }
    }
}
