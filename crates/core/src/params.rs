//! The numbers that follow from a world's size and its network. `docs/math.md` derives them.

use std::time::Duration;

use crate::types::CouncilSettings;

/// The newest version of the protocol that this build speaks. `docs/updating.md` says how to make the next.
pub const VERSION: u16 = if cfg!(feature = "next-version") { 2 } else { 1 };
/// A world moves to a new version once at most one voter in this many is not ready for it. Fewer liars
/// than that cannot block the update, and the voters that are left behind are too few to matter to the
/// next council's quorum.
pub(crate) const OUTDATED_ONE_IN: usize = 5;

/// How many rounds can be open at once. About ten usually are.
pub const WINDOW: u64 = 32;
/// A world with no events seals this many empty rounds with one vote, which keeps a peer's upload under
/// 100 kbit/s.
pub const QUIET_BATCH: u64 = 16;
/// The rounds between two heartbeats in a world with no events, which keeps a peer's upload under 100
/// kbit/s.
pub(crate) const IDLE_HEARTBEAT_ROUNDS: u32 = 6;
/// How many links anywhere in the world a peer pushes each proof to, besides its listeners.
pub const PROOF_PUSHES: usize = 1;
/// How many sealed rounds stay in memory, for links that are a little behind.
pub(crate) const RECENT_ROUNDS: usize = 48;
/// A peer that is behind asks its links for the proofs and sets of this many open rounds at a time.
pub const FOLLOW_ROUNDS: u64 = 12;

/// How many members a peer keeps links to, drawn from the whole world.
pub const NEIGHBOURS: usize = 32;
/// In a world of up to this many members, every member is a neighbour of every other.
pub const FULL_MESH: usize = 48;
/// How many near sources a peer listens to. It has one far source besides.
pub const SOURCES: usize = 7;
/// The rounds between two heartbeats on a link that carries no parcels or announcements (see
/// [`heartbeat_rounds`]). A leaf's heartbeats on such links are always this far apart.
pub(crate) const SLOW_HEARTBEAT_ROUNDS: u32 = 4;
/// How many near sources a peer listens to if it is a leaf, or gets its parcels from a tree.
pub const FEW_SOURCES: usize = 3;
/// The most of its uplink that a peer plans to give to others.
pub const GIVEN_SHARE: f64 = 0.5;
/// A pushed parcel's *reach* is how many more copies are to be made of it. With a reach of at most
/// this, it is on its last push, which goes to the nearest links.
pub const LAST_REACH: usize = 10;
/// A peer gossips parcels onward through a link only if that link's uplink carries this many times
/// the rate at which the world publishes.
pub(crate) const RELAY_STREAMS: f64 = 2.5;

/// Every healthy peer is promised to deliver an event within this many rounds of its acceptance.
pub const DEADLINE_ROUNDS: u32 = 40;
/// The chance that is allowed for a peer to miss the deadline of [`DEADLINE_ROUNDS`].
pub const MISS_TARGET: f64 = 1e-9;
/// How many parcels a peer requests from each link when it [hedges](hedge_width), by asking several
/// links that have a set at once.
pub const HEDGED_PARCELS: usize = 16;
/// The most links that a peer asks in one round when it hedges. Loss may mean overload, which more
/// requests would make worse.
pub const WIDEST_HEDGE: usize = 4;
/// The share of the links with a parcel that are assumed to be too busy to answer, or to have only
/// just died.
const BUSY_SHARE: f64 = 0.05;
/// When the chance of missing the deadline is computed, this many of a peer's tries at hedging are
/// not counted, to allow for lost heartbeats and as a margin.
const SPARE_TRIES: f64 = 4.0;

/// How many copies of a parcel are pushed in all. In a small world that is one for everyone. In a large
/// one it is 0.7 for each member, since that many balls thrown at random fill half of the bins.
pub fn balls(members: usize) -> usize {
    ((members as f64 * 0.7) as usize).max(members.saturating_sub(1).min(FULL_MESH))
}

/// How many copies a link's rate limit is charged for pushing a parcel with this reach. Honest reaches
/// grow with the world, so beyond 10,000 members the charge is scaled down to match.
pub(crate) fn priced_reach(reach: usize, members: usize) -> usize {
    reach.saturating_mul(10_000) / members.max(10_000)
}

/// How many hops a gossiped parcel makes over links anywhere in the world, before its last hop,
/// which goes to near links.
pub fn far_pushes(members: usize) -> u32 {
    if members <= FULL_MESH {
        return 1;
    }
    let reaches =
        std::iter::successors(Some(balls(members) / NEIGHBOURS), |reach| Some(reach / NEIGHBOURS));
    (1 + reaches.take_while(|&reach| reach > LAST_REACH).count() as u32).max(2)
}

/// How many listeners a peer accepts, if its uplink can carry the world's stream of events `streams`
/// times over.
pub fn listeners(streams: f64) -> usize {
    ((streams - 0.6) * 2.0).clamp(0.0, 10.0) as usize
}

/// How long after a round's end a peer has almost surely heard of all that round's parcels. `far` and
/// `near` are the one-way delays to a far link and to a source. The time covers the far pushes, the
/// last push, an announcement, and a tenth of a round for errors of clocks and ticks. In a small world
/// there is one push, which must reach even the farthest peer.
pub fn stable_age(members: usize, round: Duration, far: Duration, near: Duration) -> Duration {
    let travel = far.mul_f64(f64::from(far_pushes(members)).max(1.5)) + near * 2 + round / 10;
    // In a world too large for all members to be neighbours, some peers have to ask for a parcel.
    // However short the paths, an announcement waits a fifth of a round to share a datagram, and
    // each hop waits for a tick (scenario `lan`).
    if members > FULL_MESH { travel.max(round * 3 / 4) } else { travel }
}

/// The rounds that pass from the first peer's delivery of a set until most peers have delivered it, if
/// a round trip takes `round_trip` rounds. At worst, seats send their votes again, the proof takes a
/// few pushes to near links, and peers then ask for the set's list and for its parcels.
pub fn wave_rounds(round_trip: f64) -> f64 {
    4.0 + 3.0 * round_trip
}

/// The rounds between two heartbeats on a link that carries no parcels or announcements. A peer that
/// lacks a round learns from heartbeats which links have it, so they are slow only where short round
/// trips leave time for that.
pub fn heartbeat_rounds(members: usize, round_trip: f64) -> u32 {
    if members > FULL_MESH && round_trip <= 3.25 { SLOW_HEARTBEAT_ROUNDS } else { 1 }
}

/// How many tries a peer has to fetch a round that no push has brought it, if it must get the round
/// at most `rounds` later than its neighbours. In each try it hedges, by asking several links at
/// once.
pub fn hedges(members: usize, rounds: f64, round_trip: f64) -> f64 {
    // The peer first waits for a heartbeat, for two of its own once-a-round checks for overdue
    // proofs, and for a round after asking the nearest link that has the round. The last try takes
    // two round trips, and half a round for the ticks between its steps and for syncing the log.
    let waits = f64::from(heartbeat_rounds(members, round_trip)) + 3.5 + 2.5 * round_trip;
    ((rounds - waits).floor() + 1.0).max(0.0)
}

/// The chance that asking one link that has a set does not bring a parcel. That takes four packets:
/// a request and an answer for the set's list, and the same for the parcel.
pub fn hedge_failure(loss: f64) -> f64 {
    1.0 - (1.0 - BUSY_SHARE) * (1.0 - loss).powi(4)
}

/// How many links to ask in each round for an overdue proof or set. The number keeps the chance
/// that any member misses any parcel of the rounds that it is fetching under [`MISS_TARGET`].
pub fn hedge_width(members: usize, loss: f64, round_trip: f64) -> usize {
    let chances = (members * HEDGED_PARCELS) as f64 * FOLLOW_ROUNDS as f64;
    let holders = (chances / MISS_TARGET).ln() / hedge_failure(loss).ln().abs();
    let tries = hedges(members, f64::from(DEADLINE_ROUNDS) - wave_rounds(round_trip), round_trip);
    ((holders / (tries - SPARE_TRIES).max(0.0)).ceil() as usize).clamp(1, WIDEST_HEDGE)
}

pub(crate) const MAX_SEATS: usize = CouncilSettings::MAX_SEATS as usize;
/// In a council of up to this many seats, every seat is a collector. A seat whose line can bear it then
/// adds up the votes for itself, which saves two hops and a signature check in each step.
pub const ALL_COLLECT: usize = 64;
/// In a council of up to this many seats, even the seats behind NAT are collectors, because a relay can carry
/// their votes. The first number applies if some relay may be slow, and the second if all relays are strong.
const ALL_COLLECT_BEHIND_NAT: [usize; 2] = [6, 16];
/// A hub on a home line serves about this many seats.
const SEATS_PER_HOME_HUB: usize = 24;
/// A hub on a strong line can take the parcels of this many members, and send them proofs. With the
/// largest council's hubs, that makes 14,400 members. A larger world spreads its parcels by gossip
/// alone.
pub(crate) const MEMBERS_PER_HUB: usize = 160;
/// How many feeders the trees have. With this many, a geographic region with a fourteenth of the
/// peers has a feeder nine times in ten.
pub const FEEDERS: usize = 32;
/// The number of members that are eligible to be a feeder's child, per feeder. An eligible member
/// also needs a strong line.
pub(crate) const FEEDER_FOLLOWERS: usize = 16;
/// How many of the hubs that admit a parcel pass it to each feeder.
pub(crate) const FEEDER_COPIES: usize = 2;
/// Hubs also push each parcel by gossip, to one member in this many, so that the parcel spreads even if
/// every feeder fails.
pub const GOSSIPED_ONE_IN: usize = 50;
/// Even a publisher with a narrow uplink sends this many copies of each parcel, in case some are lost.
pub(crate) const LEAST_COPIES: usize = 3;
/// How many of its nearest hubs a publisher hands each parcel to. One of them is enough.
pub const INGRESS_HUBS: usize = 5;
/// A parcel that reaches a seat this many rounds before its own round ends is *early*. No draft may
/// leave it out.
pub const EARLY_ROUNDS: u32 = 2;

/// How long after a round's end hubs still admit its parcels. This allows for jitter and for the
/// error of two clocks.
pub fn cutoff(round: Duration) -> Duration {
    round * 3 / 25
}

/// How many seeds for the council's draw the liars are assumed to be able to try in a year. Each seed
/// costs them one hash for every liar.
pub const SEEDS_TRIED: f64 = (1u128 << 80) as f64;
/// The accepted risk that any of the [`SEEDS_TRIED`] gives a council with more liars than it
/// tolerates.
pub const DRAW_RISK: f64 = 1e-6;

/// The microseconds that it takes to sign a vote. This, `ADD_US` (adding a signature to a sum) and
/// [`check_us`] are medians on a busy Xeon, from the test `print_how_long_signatures_take` in
/// `types/bls.rs`.
pub(crate) const SIGN_US: u64 = 185;
pub(crate) const ADD_US: u64 = 20;

/// The time to check a sum: 1.13 ms for one signer and 3.04 ms for 1,201.
pub(crate) fn check_us(signers: usize) -> u64 {
    1125 + signers as u64 * 8 / 5
}

/// How many of a council's seats are hubs. A hub talks to every other hub and to its share of the
/// seats, and that sum is smallest with √seats hubs. Twice as many are used, so that most peers have
/// several nearby.
pub fn hubs(seats: usize) -> usize {
    // With at least 16 hubs, most geographic regions have one.
    if seats <= ALL_COLLECT { seats } else { (seats * 4).isqrt().max(16) }
}

/// How many of a council's seats are hubs, given how many seats can be `dialled`. A small council may get
/// fewer than [`hubs`] says. Two hubs behind NAT may need a relay for their sums, and that relay's load would
/// grow with the square of the number of such hubs.
///
/// If few of those seats are `able`, with lines that are not weak, a large council has only √seats hubs, so that
/// each has the least to send.
pub(crate) fn crew(
    seats: usize,
    (dialled, able): (usize, usize),
    relays_are_strong: bool,
) -> usize {
    let few = ALL_COLLECT_BEHIND_NAT[usize::from(relays_are_strong)];
    let spares_relays = (few + 1..=ALL_COLLECT).contains(&seats);
    if spares_relays {
        dialled.max(seats.div_ceil(SEATS_PER_HOME_HUB))
    } else if seats <= ALL_COLLECT {
        seats
    } else {
        able.clamp(seats.isqrt(), hubs(seats))
    }
}

/// The hypergeometric distribution: entry k is the chance that exactly k `marked` members are among
/// `seats` drawn at random from `members`.
///
/// Every peer must get the same answer, so this uses only operations that IEEE 754 defines exactly.
pub fn draw_chances(members: usize, marked: usize, seats: usize) -> Vec<f64> {
    let unmarked = members - marked;
    let (least, most) = (seats.saturating_sub(unmarked), seats.min(marked));
    let mode = (seats as u64 + 1) * (marked as u64 + 1) / (members as u64 + 2);
    let mode = (mode as usize).clamp(least, most);
    // The hypergeometric distribution's ratio from one count to the next.
    let ratio = |count: usize| {
        (marked - count) as f64 * (seats - count) as f64
            / ((count + 1) as f64 * (unmarked + count + 1 - seats) as f64)
    };
    let mut weights = vec![0.0; most + 1];
    weights[mode] = 1.0;
    for count in mode..most {
        weights[count + 1] = weights[count] * ratio(count);
    }
    for count in (least..mode).rev() {
        weights[count] = weights[count + 1] / ratio(count);
    }
    let total: f64 = weights.iter().sum();
    weights.into_iter().map(|weight| weight / total).collect()
}

/// How many lying seats a council must tolerate, if its `seats` are drawn from `members` of which
/// `liars` lie. It is the smallest number that all of [`SEEDS_TRIED`] draws stay within, except with
/// the chance [`DRAW_RISK`].
pub fn liars_borne(members: usize, seats: usize, liars: usize) -> usize {
    let chances = draw_chances(members, liars, seats);
    let mut tail = 0.0;
    let is_too_likely = |chance: &f64| {
        tail += chance;
        tail > DRAW_RISK / SEEDS_TRIED
    };
    chances.iter().rposition(is_too_likely).unwrap_or(0)
}

/// The most liars that a world assumes it has, however many members it has evicted: just under a third.
/// With more, the honest members would not be a quorum by themselves, and a world whose players keep
/// crashing could not shrink.
pub fn most_liars(members: usize) -> usize {
    members.saturating_sub(1) / 3
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected figures are from an independent sum of log-gamma terms.
    #[test]
    fn a_council_bears_as_many_liars_as_the_draw_could_seat() {
        assert_eq!(liars_borne(10_000, 2048, 1000), 352);
        assert_eq!(liars_borne(10_000, 1024, 1000), 218);
        assert_eq!(liars_borne(100_000, 2048, 10_000), 374);
        assert_eq!(liars_borne(10_000, 1024, 0), 0);
        for members in [1, 9, 10, 99, 2048] {
            assert_eq!(liars_borne(members, members, members / 10), members / 10);
        }
    }
}
