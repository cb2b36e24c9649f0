//! Hosts a game in Rust. It undoes a rule that panics by bringing an older copy of the state up to date.

use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::host::{Call, Host, Occasion, Refusal, Unsavable};
use crate::{GameError, Versions};

/// The spare copy is at most this many rules behind.
const MAX_LAG: usize = 256;

/// Rules that have succeeded, in order.
type Trail = Vec<(Occasion, Call)>;

pub(crate) struct Native<G> {
    pub state: G,
    /// It has never had a rule that failed, and lacks those of its trail.
    spare: (G, Trail),
    /// The state with the guesses of its trail.
    pub guessed: Option<(G, Trail)>,
}

fn attempt(state: &mut impl Versions, at: &mut Occasion, call: &Call) -> Result<(), Refusal> {
    catch_unwind(AssertUnwindSafe(|| state.run(at, call))).unwrap_or_else(|panic| {
        let words =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(Refusal::Failed(words.unwrap_or("it panicked").into()))
    })
}

/// Only rules that are not deterministic can fail here, and the world reports those as a desync.
fn retrace(state: &mut impl Versions, trail: &Trail) {
    trail.iter().for_each(|(at, call)| _ = attempt(state, &mut at.fresh(), call));
}

impl<G: Versions> Native<G> {
    pub fn new(version: u32, saved: Option<&[u8]>) -> Result<Self, GameError> {
        let state = G::load(version, saved).map_err(GameError::Broken)?;
        Ok(Self { spare: (state.clone(), Trail::new()), state, guessed: None })
    }
}

impl<G: Versions> Host for Native<G> {
    fn versions(&self) -> RangeInclusive<u32> {
        G::ALL
    }

    fn load(&mut self, version: u32, saved: Option<&[u8]>) -> Result<(), GameError> {
        *self = Self::new(version, saved)?;
        Ok(())
    }

    fn save(&mut self) -> Result<Vec<u8>, GameError> {
        G::saved_bytes(&self.state).map_err(GameError::Broken)
    }

    /// It goes on from the saved bytes, as a game that starts here will. Serde lets a type leave things out.
    fn snapshot(&mut self) -> Result<Result<Vec<u8>, Unsavable>, GameError> {
        let saved = G::saved_bytes(&self.state).map_err(|why| Unsavable {
            why: GameError::Broken(why).to_string(),
            bytes: postcard::to_stdvec(&self.state).unwrap_or_default(),
        });
        if let Ok(saved) = &saved {
            self.load(self.state.rules_version(), Some(saved))?;
        }
        Ok(saved)
    }

    fn run(&mut self, at: &mut Occasion, call: &Call) -> Result<Option<Refusal>, GameError> {
        let refusal = attempt(&mut self.state, at, call).err();
        let has_panicked = matches!(refusal, Some(Refusal::Failed(_)));
        let (spare, trail) = &mut self.spare;
        trail.extend(refusal.is_none().then(|| (at.fresh(), call.clone())));
        if has_panicked || trail.len() >= MAX_LAG {
            retrace(spare, &std::mem::take(trail));
        }
        if has_panicked {
            self.state.clone_from(spare);
        }
        Ok(refusal)
    }

    fn rebase(&mut self, _: u32) -> Result<(), GameError> {
        self.guessed = Some((self.state.clone(), Trail::new()));
        Ok(())
    }

    fn guess(&mut self, at: &mut Occasion, call: &Call) -> Result<Option<Refusal>, GameError> {
        let (guessed, trail) = self.guessed.as_mut().expect("a rebase comes first");
        let refusal = attempt(guessed, at, call).err();
        let has_panicked = matches!(refusal, Some(Refusal::Failed(_)));
        trail.extend(refusal.is_none().then(|| (at.fresh(), call.clone())));
        if has_panicked {
            guessed.clone_from(&self.state);
            retrace(guessed, trail);
        }
        Ok(refusal)
    }
}
