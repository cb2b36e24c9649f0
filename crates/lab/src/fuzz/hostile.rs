//! Random scenarios with an adversary: a network that reads votes, cheaters, or both.

use clap::ValueEnum;
use murmuration_core::CouncilSettings;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::draw::{Dice, ambush, has_real_signatures, medley};
use crate::scenario::{
    Amount, Cheat, Cheaters, Direction, Fault, FaultKind, Network, Scenario, Scramble, Split,
    Tactic, Target,
};

/// Ranges of sizes, and how often each is drawn. A seed's cost grows faster than its size.
const SIZES: [((f64, f64), u32); 4] =
    [((3.0, 10.0), 600), ((10.0, 25.0), 380), ((25.0, 80.0), 19), ((80.0, 251.0), 1)];
/// A medley is cut short after this many rounds, in which a small council hands over twice.
const MOST_ROUNDS: f64 = 200.0;

/// Sets an adversary on a medley of faults, or on an ambush, in a world of any size.
pub fn redraw(medley: Scenario, dice: &mut Dice) -> Scenario {
    let is_ambush = dice.odds(0.6);
    let mut scenario = if is_ambush { ambush(medley, dice) } else { medley };
    scenario.peers = dice.size(&SIZES);
    // Every other seed with real signatures has the smallest world that bears a pair of liars.
    let has_pair = has_real_signatures(&scenario) && (scenario.seed / 100).is_multiple_of(2);
    if has_pair {
        scenario.peers = 8;
    }
    let round_s = f64::from(scenario.world.round_ms()) / 1e3;
    if !is_ambush {
        scenario.stretch(scenario.seconds.min((MOST_ROUNDS * round_s).max(5.0)));
    }
    // An adversary often does best in a world with nothing else wrong.
    let kept = dice.one_of([0.0, 0.5, 1.0, 1.0]);
    scenario.faults.retain(|_| dice.odds(kept));
    let liars_percent = if has_pair { 25 } else { dice.one_of([0, 10, 10, 25, 25]) };
    let liars = scenario.peers * u32::from(liars_percent) / 100;
    scenario.world.council = CouncilSettings::bearing(liars_percent);
    if dice.odds(0.6) {
        shrink_council(&mut scenario, liars, dice);
    }
    if has_pair || (liars > 0 && dice.odds(0.7)) {
        let share = f64::from(liars) / f64::from(scenario.peers);
        let behaviours = if has_pair { vec![Cheat::CancelKeys] } else { ways(dice) };
        scenario.cheaters = Cheaters { share, behaviours, ..Cheaters::default() };
        // Whoever founds a world decides all of it.
        scenario.grow_s = None;
    }
    for nth in 0..dice.0.random_range(u32::from(scenario.cheaters.share == 0.0)..=2) {
        let latest_s = if is_ambush { 1.5 } else { scenario.seconds - 1.0 };
        let fault = interception(nth, latest_s, round_s, dice);
        scenario.seconds = scenario.seconds.max((fault.at_s + fault.for_s.unwrap_or(0.0)).ceil());
        scenario.faults.push(fault);
    }
    if scenario.cheaters.share > 0.0 && dice.odds(0.5) {
        scenario.faults.push(even_cuts(round_s, dice));
    }
    scenario
}

/// Seats only some of the members, and draws them as often as can be. Every liar may be drawn, so
/// there are seats enough for a quorum without them.
fn shrink_council(scenario: &mut Scenario, liars: u32, dice: &mut Dice) {
    let least = (3 * liars + 1).max(3);
    let council = &mut scenario.world.council;
    council.seats = dice.scale(least.into(), scenario.peers.max(least).into()) as u16;
    council.epoch_rounds = dice.one_of([32, 32, 32, 128]);
    // The first handover then falls among an ambush's faults.
    let rounds = dice.0.random_range(20..50);
    scenario.settle_s = f64::from(rounds * scenario.world.round_ms()) / 1e3;
}

/// One way or a few, since many of them spoil each other.
fn ways(dice: &mut Dice) -> Vec<Cheat> {
    if dice.odds(0.6) {
        return vec![dice.one_of([
            Cheat::Twins,
            Cheat::Twins,
            Cheat::LyingContact,
            Cheat::LieVotes,
        ])];
    }
    // A flood costs a hundred times what a seed otherwise does.
    let mut ways = Cheat::value_variants().to_vec();
    ways.retain(|way| {
        ![Cheat::FloodEvents, Cheat::FloodQuietly, Cheat::FloodPatiently].contains(way)
    });
    // To draw from the later ways too would give every kept seed another world.
    ways.retain(|&way| way < Cheat::CancelKeys);
    let count = dice.0.random_range(1..=4);
    ways.choose_multiple(&mut dice.0, count).copied().collect()
}

/// Liars can make two worlds only if the honest seats are evenly divided, so the cut is tried often.
fn even_cuts(round_s: f64, dice: &mut Dice) -> Fault {
    let for_s = dice.scale(10.0, 25.0).round() * round_s;
    Fault {
        name: "even cuts".into(),
        at_s: dice.scale(0.1, 2.0),
        for_s: Some(for_s),
        every_s: Some(for_s * 2.0),
        times: Some(4),
        redraw: true,
        on: Target::Random(Amount::Share(0.5)),
        kind: FaultKind::Partition(Direction::Both),
    }
}

fn interception(nth: u32, latest_s: f64, round_s: f64, dice: &mut Dice) -> Fault {
    let (on, rounds, tactic) = if dice.odds(0.6) {
        let split = Split {
            locking: dice.one_of([0.5, 0.7, 0.8, 0.9]),
            sealing: dice.scale(0.05, 0.4),
            attempts: dice.one_of([1, 1, 2, 3]),
            delay_ms: dice.scale(10.0, 80.0) * round_s * 1e3,
        };
        (Target::All, dice.scale(20.0, 100.0), Tactic::Split(split))
    } else {
        let scramble = Scramble {
            share: dice.scale(0.02, 0.6),
            delay_ms: dice.scale(1.0, 80.0) * round_s * 1e3,
            dropped: dice.maybe(0.5, 0.05, 1.0),
        };
        let on = if dice.odds(0.7) { Target::All } else { Target::Random(Amount::Share(0.5)) };
        (on, dice.scale(5.0, 80.0), Tactic::Scramble(scramble))
    };
    Fault {
        name: format!("interception-{nth}"),
        at_s: dice.scale(0.1, latest_s),
        for_s: Some(rounds.round() * round_s),
        every_s: None,
        times: None,
        redraw: false,
        on,
        kind: FaultKind::Intercept(tactic),
    }
}

/// An ambush of a council that is just large enough to seal on one vote, and that has been doing so. Half have a
/// network that reads votes, and half have liars among their seats and hubs.
pub fn large_council(seed: u64) -> Scenario {
    let dice = &mut Dice(Xoshiro256PlusPlus::seed_from_u64(seed));
    let mut scenario = ambush(medley(seed, dice), dice);
    let round_s = f64::from(scenario.world.round_ms()) / 1e3;
    scenario.peers = dice.0.random_range(66..=80);
    scenario.network.links = Network::default().links;
    let kept = dice.one_of([0.3, 0.6, 1.0]);
    scenario.faults.retain(|it| !["leave", "join"].contains(&&*it.name) && dice.odds(kept));
    if dice.odds(0.5) {
        scenario.faults.push(even_cuts(round_s, dice));
    }
    if dice.odds(0.5) {
        scenario.faults.push(interception(0, 1.5, round_s, dice));
    }
    if dice.odds(0.5) {
        use Cheat::*;
        let ways = [LieVotes, LieAsHub, SwallowVotes, SpoilSums, Twins, Equivocate, WithholdBodies];
        let count = dice.0.random_range(1..=3);
        let behaviours = ways.choose_multiple(&mut dice.0, count).copied().collect();
        let share = f64::from(scenario.peers / 10) / f64::from(scenario.peers);
        scenario.cheaters = Cheaters { share, behaviours, ..Cheaters::default() };
    }
    // Hubs keep certificates back only after 16 calm rounds.
    for fault in &mut scenario.faults {
        fault.at_s += 25.0 * round_s;
    }
    let ends = scenario.faults.iter().map(|it| it.at_s + it.for_s.unwrap_or(0.0));
    Scenario { seconds: ends.fold(scenario.seconds, f64::max).ceil(), ..scenario }
}

/// The same in a world that has just enough members for two shifts of hubs, so that evictions can take one away.
pub fn two_shifts(seed: u64) -> Scenario {
    let mut scenario = large_council(seed);
    let dice = &mut Dice(Xoshiro256PlusPlus::seed_from_u64(!seed));
    scenario.peers = dice.0.random_range(388..=410);
    let (seats, epoch_rounds) = (72, dice.one_of([64, 128, 640]));
    scenario.world.council = CouncilSettings { seats, epoch_rounds, ..CouncilSettings::bearing(5) };
    if scenario.cheaters.share > 0.0 {
        scenario.cheaters.share = f64::from(scenario.peers / 21) / f64::from(scenario.peers);
    }
    scenario
}

/// The owner names other voters once or twice among an ambush's faults. A quarter of each list may lie, as may
/// a quarter of those who voted before.
pub fn namings(seed: u64) -> Scenario {
    let dice = &mut Dice(Xoshiro256PlusPlus::seed_from_u64(seed));
    let mut scenario = ambush(medley(seed, dice), dice);
    let round_s = f64::from(scenario.world.round_ms()) / 1e3;
    let liars = dice.one_of([1, 1, 1, 2]);
    scenario.peers = dice.0.random_range(4 * liars + 1..=4 * liars + 5);
    scenario.world.council = CouncilSettings::bearing(25);
    let share = f64::from(liars) / f64::from(scenario.peers);
    scenario.cheaters = Cheaters { share, behaviours: ways(dice), ..Cheaters::default() };
    let kept = dice.one_of([0.0, 0.3, 0.6]);
    scenario.faults.retain(|it| it.name != "leave" && dice.odds(kept));
    if dice.odds(0.6) {
        scenario.faults.push(even_cuts(round_s, dice));
    }
    if dice.odds(0.4) {
        scenario.faults.push(interception(0, 1.5, round_s, dice));
    }
    // A naming changes the council within about 130 rounds, and the faults may meet any step of that.
    for fault in &mut scenario.faults {
        fault.at_s += dice.0.random_range(0.0..130.0_f64).round() * round_s;
    }
    let turn_s = (dice.scale(30.0, 200.0) * round_s).ceil().max(2.0);
    for nth in 0..dice.one_of([1, 2, 2]) {
        scenario.faults.push(Fault {
            name: format!("naming-{nth}"),
            at_s: f64::from(nth) * turn_s,
            for_s: Some(turn_s),
            every_s: None,
            times: None,
            redraw: false,
            on: Target::Random(Amount::Count(dice.0.random_range(4 * liars..scenario.peers))),
            kind: FaultKind::NameVoters,
        });
    }
    let ends = scenario.faults.iter().map(|it| it.at_s + it.span_s().unwrap_or(0.0));
    Scenario { seconds: ends.fold(turn_s + 150.0 * round_s, f64::max).ceil(), ..scenario }
}
