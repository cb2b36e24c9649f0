//! Random scenarios on the shipped core. To look into one: `murmuration-lab fuzz --seed K --trace`.

mod known;

use murmuration_lab::fuzz::{
    Excuse, FIRST_AMBUSH, FIRST_HOME, FIRST_HOSTILE, FIRST_RECOVERY, Outcome, scenario, trial,
};
use murmuration_lab::scenario::Scenario;
use murmuration_lab::sim::Trace;
use rayon::prelude::*;

/// Seeds that once split: a fence was set from the clocks of neighbours that were themselves behind.
const SPLITS: [u64; 2] = [1519, 2859];

/// Seeds that once got stuck, by cause. They must recover, with no excuse.
const REGRESSIONS: &[&[u64]] = &[
    // Most peers came back at new addresses, and the roster could not learn them.
    &[9, 147, 535, 1021],
    // A crowded server never got to serve history, and newcomers asked nobody else.
    &[586, 648, 2230, 4384],
    // A publisher that misjudged its uplink stamped the same events again for ever.
    &[297, 850, 2102, 2551, 2700, 4254],
    // A laggard asked for lists so often that it stayed over its rate limit.
    &[128, 1106, 1287, 1797],
    // The only voter that some newcomers knew stopped, and they asked no later one.
    &[5439],
    // Pauses of equal length looked like a slow timer, and every peer sped up eightfold for good.
    &[4835],
    // The only voter's disk was rolled back, and it asked none of those that had followed it.
    &[3558, 4057],
    // Newcomers that restarted as they joined were blank in rounds that had no quorum without them.
    &[2_000_063],
    // Late in a long vote, seats gave up on a suggestion before its suggester had made it.
    &[2_000_677, 2_001_452],
    // Seats kept sending their votes to collectors that answered pings and nothing else.
    &[2_001_058],
    // Probes gave up on acknowledgements that waited in a pacer, so a full uplink was never measured.
    &[2_000_344, 2_001_437],
    // A peer far behind asked for proofs that nobody kept, which left no rate limit for its replay.
    &[233],
    // After a blackout every collector seemed too weak to be in use, so none was sent any sums.
    &[2_209_360],
    // A liar that was heard more often than the honest outvoted them on the timer's pace.
    &[2_216_662],
];

/// Returns how many of the seeds' worlds recovered.
fn try_all(seeds: impl Iterator<Item = u64> + Send) -> usize {
    let outcome = |seed| (seed, trial(&scenario(seed), &Trace::default()));
    let outcomes: Vec<_> =
        seeds.filter(|&seed| !known::fails(seed)).par_bridge().map(outcome).collect();
    let failed = |(_, outcome): &&_| matches!(outcome, Outcome::Failed(..) | Outcome::Stuck(_));
    let failures: Vec<_> = outcomes.iter().filter(failed).collect();
    assert!(failures.is_empty(), "{failures:#?}");
    outcomes.iter().filter(|(_, outcome)| *outcome == Outcome::Recovered).count()
}

#[test]
fn small_worlds_stay_safe_through_any_faults_and_then_recover() {
    let recovered = try_all((0..).filter(|&seed| scenario(seed).peers <= 12).take(200));
    assert!(recovered >= 150, "only {recovered} recovered: the rest were excused");
}

#[test]
fn several_faults_in_one_second_do_not_split_a_vote() {
    let recovered = try_all(FIRST_AMBUSH..FIRST_AMBUSH + 150);
    assert!(recovered >= 140, "only {recovered} recovered: the rest were excused");
}

#[test]
fn small_worlds_in_homes_stay_safe_and_recover() {
    let recovered = try_all((FIRST_HOME..).filter(|&seed| scenario(seed).peers <= 12).take(100));
    assert!(recovered >= 80, "only {recovered} recovered: the rest were excused");
}

#[test]
fn a_hostile_network_and_cheaters_neither_split_a_world_nor_stop_it_for_good() {
    let recovered = try_all((FIRST_HOSTILE..).filter(|&seed| scenario(seed).peers <= 24).take(300));
    assert!(recovered >= 270, "only {recovered} recovered: the rest were excused");
}

#[test]
fn however_often_the_owner_recovers_a_world_it_ends_as_one_and_tells_all_who_lost_events() {
    let seeds = (FIRST_RECOVERY..).filter(|&seed| scenario(seed).peers <= 8).take(100);
    assert_eq!(try_all(seeds), 100);
}

#[test]
fn a_world_resumes_when_every_peer_returns_at_a_new_address() {
    let text = "peers = 13\nseconds = 5\ncalm_s = 0\nload.rate = 10\nchurn.per_minute = 0\n\
        [[fault]]\nname = 'move'\nat_s = 1\nfor_s = 1\n\
        do.stop = { how = 'power_loss', new_address = true }";
    let scenario = Scenario::parse(text).unwrap();
    assert_eq!(trial(&scenario, &Trace::default()), Outcome::Recovered);
}

/// One of two loses its log, and the other's disk is rolled back, which is beyond the bound.
#[test]
fn a_world_that_has_forgotten_its_votes_still_keeps_one_order() {
    let outcome = trial(&scenario(286), &Trace::default());
    assert!(
        matches!(outcome, Outcome::Recovered | Outcome::Excused(Excuse::Amnesia)),
        "{outcome:?}"
    );
}

#[test]
fn seeds_that_found_bugs_pass() {
    try_all(SPLITS.into_iter());
    let seeds = REGRESSIONS.concat();
    assert_eq!(try_all(seeds.iter().copied()), seeds.len(), "some were excused");
}
