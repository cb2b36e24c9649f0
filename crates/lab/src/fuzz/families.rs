//! Which family of scenarios each seed is of.

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::draw::{Dice, ambush, medley};
use crate::scenario::Scenario;

/// Seeds from here on give ambushes.
pub const FIRST_AMBUSH: u64 = 1_000_000;
/// Seeds from here on have an adversary.
pub const FIRST_HOSTILE: u64 = 2_000_000;
/// Seeds from here on have an owner who recovers the world.
pub const FIRST_RECOVERY: u64 = 4_000_000;
/// Seeds from here on are set in homes.
pub const FIRST_HOME: u64 = 5_000_000;

/// The scenario of a seed.
pub fn scenario(seed: u64) -> Scenario {
    let mut dice = Dice(Xoshiro256PlusPlus::seed_from_u64(seed));
    let scenario = medley(seed, &mut dice);
    match seed {
        ..FIRST_AMBUSH => scenario,
        FIRST_AMBUSH..FIRST_HOSTILE => ambush(scenario, &mut dice),
        FIRST_HOME.. => super::homes::redraw(scenario, &mut dice),
        FIRST_HOSTILE..FIRST_RECOVERY => super::hostile::redraw(scenario, &mut dice),
        FIRST_RECOVERY..FIRST_HOME => super::recoveries::redraw(scenario, &mut dice),
    }
}
