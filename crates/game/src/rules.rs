//! What a game in Rust supplies.

use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::host::{Call, Occasion, Refusal};
use crate::saving::{load_state, load_timer, save_move, save_state, save_timer};
use crate::{Context, Illegal};

/// A game's whole state, and its rules.
///
/// A rule may use only the state and its [`Context`]: no clock, dice or `HashMap`. One that panics
/// is undone, at the cost of a clone. [`check_determinism`](crate::check_determinism) tests that.
#[expect(unused_variables, reason = "the names are for those who implement it")]
pub trait Rules: Clone + Default + Serialize + DeserializeOwned {
    /// What a player can do. It travels as JSON.
    type Move: Serialize + DeserializeOwned;
    /// What the rules can [put off](Context::after), or `()`. No player can set one off.
    type Timer: Serialize + DeserializeOwned;
    /// See [`Patch`].
    const VERSION: u32 = 1;

    /// Decides whether a move is legal. It cannot change the state, so a refusal has nothing to undo.
    fn check(&self, ctx: &Context<Self::Timer>, action: &Self::Move) -> Result<(), Illegal>;

    /// Makes a legal move of any player.
    fn apply(&mut self, ctx: &mut Context<Self::Timer>, action: Self::Move);

    /// Runs once, at the world's beginning.
    fn start(&mut self, ctx: &mut Context<Self::Timer>) {}

    /// Runs when a timer's time has come.
    fn timer(&mut self, ctx: &mut Context<Self::Timer>, timer: Self::Timer) {}

    /// Runs when a player joins a world with presence.
    fn joined(&mut self, ctx: &mut Context<Self::Timer>) {}

    /// Runs when a player leaves a world with presence.
    fn left(&mut self, ctx: &mut Context<Self::Timer>) {}
}

/// The rules that follow `Old`. Their [`VERSION`](Rules::VERSION) is one more.
pub trait Patch<Old>: Rules {
    /// Makes the new state, at the position where the owner [activates](crate::Session::activate) it.
    fn migrate(old: Old, ctx: &mut Context<Self::Timer>) -> Self;
}

/// A game with two versions of its rules, or a move of either. For three, `Old` is itself `Patched`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Patched<Old, New> {
    /// Before the activation.
    Old(Old),
    /// After it.
    New(New),
}

/// What a session can play: any [`Rules`], or several that are [`Patched`].
pub trait Versions: Clone + Serialize {
    /// A move of any of the versions.
    type Move: Serialize;
    /// The last of the versions.
    type Newest: Rules;
    #[doc(hidden)]
    const ALL: RangeInclusive<u32>;

    #[doc(hidden)]
    fn load(version: u32, saved: Option<&[u8]>) -> Result<Self, String>;
    #[doc(hidden)]
    fn saved_bytes(state: &Self) -> Result<Vec<u8>, String>;
    #[doc(hidden)]
    fn move_as_json(action: &Self::Move) -> Result<Vec<u8>, String>;
    #[doc(hidden)]
    fn rules_version(&self) -> u32;
    #[doc(hidden)]
    fn run(&mut self, at: &mut Occasion, call: &Call) -> Result<(), Refusal>;
    /// The state, once the world plays by the last version.
    fn newest(&self) -> Option<&Self::Newest>;
}

/// Gives a rule a context with its own type of timer. It panics, which undoes the rule, if a timer could never fire.
fn with_context<T: Serialize + DeserializeOwned, U>(
    at: &mut Occasion,
    rule: impl FnOnce(&mut Context<T>) -> U,
) -> U {
    let mut ctx = at.fresh();
    let result = rule(&mut ctx);
    let json = |timer| save_timer(&timer).expect("a timer can be saved and loaded").into();
    at.timers.extend(ctx.timers.into_iter().map(|(wish, timer)| (wish, json(timer))));
    at.told = ctx.told;
    result
}

impl<R: Rules> Versions for R {
    type Move = R::Move;
    type Newest = R;
    const ALL: RangeInclusive<u32> = R::VERSION..=R::VERSION;

    fn load(_: u32, saved: Option<&[u8]>) -> Result<Self, String> {
        saved.map_or_else(|| Ok(Self::default()), load_state)
    }

    fn saved_bytes(state: &Self) -> Result<Vec<u8>, String> {
        save_state(state)
    }

    fn move_as_json(action: &R::Move) -> Result<Vec<u8>, String> {
        save_move(action)
    }

    fn run(&mut self, at: &mut Occasion, call: &Call) -> Result<(), Refusal> {
        let malformed = |_| Refusal::Malformed;
        with_context(at, |ctx| {
            match call {
                Call::Move(json) => {
                    let action = serde_json::from_slice(json).map_err(malformed)?;
                    self.check(ctx, &action).map_err(|it| Refusal::Illegal(it.0))?;
                    self.apply(ctx, action);
                }
                Call::Timer(json) => self.timer(ctx, load_timer(json).ok_or(Refusal::Malformed)?),
                Call::Start => self.start(ctx),
                Call::Joined => self.joined(ctx),
                Call::Left => self.left(ctx),
                Call::Migrate => {
                    unreachable!("no state is migrated past the game's newest version")
                }
            }
            Ok(())
        })
    }

    fn rules_version(&self) -> u32 {
        R::VERSION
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

    fn load(version: u32, saved: Option<&[u8]>) -> Result<Self, String> {
        match version == New::VERSION {
            true => New::load(version, saved).map(Self::New),
            false => Old::load(version, saved).map(Self::Old),
        }
    }

    fn saved_bytes(state: &Self) -> Result<Vec<u8>, String> {
        match state {
            Self::Old(old) => Old::saved_bytes(old),
            Self::New(new) => save_state(new),
        }
    }

    fn move_as_json(action: &Self::Move) -> Result<Vec<u8>, String> {
        match action {
            Patched::Old(old) => Old::move_as_json(old),
            Patched::New(new) => save_move(new),
        }
    }

    fn run(&mut self, at: &mut Occasion, call: &Call) -> Result<(), Refusal> {
        match self {
            Self::Old(old) => match (call, old.newest()) {
                (Call::Migrate, Some(old)) => {
                    *self = Self::New(with_context(at, |ctx| New::migrate(old.clone(), ctx)));
                    Ok(())
                }
                _ => old.run(at, call),
            },
            Self::New(new) => new.run(at, call),
        }
    }

    fn rules_version(&self) -> u32 {
        if let Self::Old(old) = self { old.rules_version() } else { New::VERSION }
    }

    fn newest(&self) -> Option<&New> {
        if let Self::New(new) = self { Some(new) } else { None }
    }
}
