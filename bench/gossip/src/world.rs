//! The machines, and the clock that they share.
//!
//! As in the lab's simulator, time advances in windows no longer than the network's least delay,
//! so that each machine can live through a window alone.

use murmuration_lab::schedule::{Micros, SECOND};
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

/// The first peers join one by one in this time, each through a random earlier one.
const JOINING_US: Micros = 30 * SECOND;
/// Plumtree floods until traffic has pruned it, so this many unmeasured events go first.
const WARM_UP_EVENTS: u64 = 20;
