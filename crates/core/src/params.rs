//! The numbers that follow from a world's size and its network. `docs/math.md` derives them.

use std::time::Duration;

use crate::vote::{EXACT_VOTERS, JURY};

/// How many rounds can be open at once. About ten usually are.
pub(crate) const WINDOW: u64 = 32;
/// A link that is behind is told the outcomes of this many rounds at a time.
pub(crate) const FOLLOW_ROUNDS: u64 = 12;

/// How many near sources a peer listens to. It has one far source besides.
pub const SOURCES: usize = 7;
/// A ball with no more reach than this is on its last push, which goes to the nearest links.
pub const LAST_REACH: usize = 10;
/// A link relays pushed parcels if its uplink carries this many times the world's stream.
pub(crate) const RELAY_STREAMS: f64 = 2.5;
/// With this many balls for each bin, half of the bins are filled.
const BALLS_PER_BIN: f64 = 0.7;
const MOST_LISTENERS: f64 = 10.0;

/// The promise: every healthy peer delivers an event within this many rounds of its acceptance...
pub const DEADLINE_ROUNDS: u32 = 40;
/// ...but for this chance.
pub const MISS_TARGET: f64 = 1e-9;
/// A peer hedges for a sealed set that it has lacked for this long. Most come sooner.
pub const HEDGE_AFTER_ROUNDS: u32 = 2;
/// How many parcels it asks of each holder that it hedges.
pub const HEDGED_PARCELS: usize = 16;
/// The most holders that it hedges in a round. Loss may mean overload, which more would feed.
pub const WIDEST_HEDGE: usize = 4;
/// The share of holders taken to be too busy to answer, or to have only just died.
const BUSY_SHARE: f64 = 0.05;
/// How many rounds are set aside for a peer to hear that its jurors have sealed.
const HEARING_ROUNDS: f64 = 4.0;

/// How many copies of a parcel are pushed in all. In a small world that is one for everyone.
pub fn balls(voters: usize) -> usize {
    ((voters as f64 * BALLS_PER_BIN) as usize).max(voters.saturating_sub(1).min(EXACT_VOTERS))
}

/// What a link is charged for a ball's reach, in copies. Honest reaches grow with the world, so
/// beyond 10,000 voters the price falls to match.
pub(crate) fn priced_reach(reach: usize, voters: usize) -> usize {
    reach.saturating_mul(10_000) / voters.max(10_000)
}

/// How many pushes in a row go to links anywhere in the world, before the last one.
pub fn far_pushes(voters: usize) -> u32 {
    if voters <= EXACT_VOTERS {
        return 1;
    }
    let reaches = std::iter::successors(Some(balls(voters) / JURY), |reach| Some(reach / JURY));
    (1 + reaches.take_while(|&reach| reach > LAST_REACH).count() as u32).max(2)
}

/// How many listeners a peer takes whose uplink carries this many times the world's stream.
pub fn listeners(streams: f64) -> usize {
    ((streams - 0.6) * 2.0).clamp(0.0, MOST_LISTENERS) as usize
}

/// How long after a round's end a peer has almost surely heard of all its parcels, given the
/// one-way delays to a far link and to a source: the far pushes, the last push, an announcement,
/// and a tenth of a round for the clocks and ticks. A single push must reach even the farthest.
pub fn stable_age(voters: usize, round: Duration, far: Duration, near: Duration) -> Duration {
    far.mul_f64(f64::from(far_pushes(voters)).max(1.5)) + near * 2 + round / 10
}

/// How many rounds after the first peer seals a set most others have it, if a round trip takes
/// `round_trip` rounds. At worst they wait out an attempt, fetch the set, and take three more steps.
pub fn wave_rounds(round_trip: f64) -> f64 {
    2.0 + 2.0 * round_trip + 3.0 * (round_trip / 2.0 + 1.0)
}

/// How many times a peer can hedge, and still get a list and then parcels within `rounds`.
pub fn hedges(rounds: f64, round_trip: f64) -> f64 {
    // The last half round is for the ticks between the steps, and for the sync.
    let spare = rounds - f64::from(HEDGE_AFTER_ROUNDS) - 2.0 * round_trip - 0.5;
    (spare.floor() + 1.0).max(0.0)
}

/// The chance that hedging one holder does not bring a parcel. It takes four packets.
pub fn hedge_failure(loss: f64) -> f64 {
    1.0 - (1.0 - BUSY_SHARE) * (1.0 - loss).powi(4)
}

/// How many holders to hedge each round, so that the chance that any voter goes without any parcel
/// of any round that it is following stays under [`MISS_TARGET`].
pub fn hedge_width(voters: usize, loss: f64, round_trip: f64) -> usize {
    let chances = (voters * HEDGED_PARCELS) as f64 * FOLLOW_ROUNDS as f64;
    let holders = (chances / MISS_TARGET).ln() / hedge_failure(loss).ln().abs();
    let left =
        f64::from(DEADLINE_ROUNDS) - wave_rounds(round_trip) - round_trip / 2.0 - HEARING_ROUNDS;
    ((holders / hedges(left, round_trip)).ceil() as usize).clamp(1, WIDEST_HEDGE)
}
