//! Bugs by name. An open one must go on failing in its own way, so that nobody mistakes another
//! failure for it, or fixes it unawares. Once it is fixed, mark it `FIXED`, and it is a regression test.

use murmuration_lab::cheat::Gang;
use murmuration_lab::check::judge;
use murmuration_lab::fuzz::{Outcome, scenario, trial};
use murmuration_lab::scenario::{Scenario, Scope};
use murmuration_lab::schedule::Schedule;
use murmuration_lab::sim::{Options, Simulation, Trace, recorder};
use rayon::prelude::*;

use self::Case::*;

/// How to reproduce a bug. Files are in `scenarios`.
#[derive(Debug)]
enum Case {
    /// `murmuration-lab fuzz --seed K`. The sweeps of random seeds pass over it while it is open.
    Seed(u64),
    /// `murmuration-lab fuzz --scenario FILE --seed K`
    Trial(&'static str, u64),
    /// `murmuration-lab fuzz --scenario FILE --seeds N`, for a bug that needs lucky timing. Any change
    /// to the core moves it to other seeds.
    Trials(&'static str, u64),
    /// `murmuration-lab sim FILE --peers N`
    Sim(&'static str, u32),
}

/// In place of a kind of failure: it must pass, with no excuse.
const FIXED: &str = "";

/// A name, a case, and a kind of failure: a `Breach`, `Stuck`, or the key of a figure over its limit.
const KNOWN: &[(&str, Case, &str)] = &[
    ("one of two loses its log", Seed(137), FIXED),
    ("a newcomer ten rounds away never catches up", Seed(5_000_015), FIXED),
    ("a publisher on a 20 ms queue never publishes again", Seed(5_000_047), FIXED),
    ("one of two loses its log, with no other fault", Trial("known/one-of-two-wiped", 1), FIXED),
    ("one of three restores a backup", Trials("known/restored-backup", 10), FIXED),
    ("an emptied disk votes twice", Trials("known/empty-disk-votes-twice", 20), FIXED),
    ("a quorum with intact disks holds for ever", Trials("known/quorum-holds", 200), FIXED),
    ("a keyed retry after an emptied disk", Trial("known/retry-after-empty-disk", 1), FIXED),
    ("delays alone split the vote", Trial("known/split-vote", 1), FIXED),
    (
        "a lying contact erases an event, or stops honest peers",
        Trials("known/lying-contact", 20),
        FIXED,
    ),
    ("twins on a council that wears down", Trials("known/twins-across-cuts", 4), FIXED),
    (
        "evictions let two liars in twenty split a world",
        Trials("known/knocked-out-then-split", 4),
        FIXED,
    ),
    ("slow disks lose power", Trials("known/slow-disks-lose-power", 10), FIXED),
    ("a disk is emptied between two cuts", Trials("known/emptied-between-cuts", 10), FIXED),
    ("a gang shops for seats", Sim("cheaters-council", 40), FIXED),
    ("the chosen end of a link never dials back", Sim("known/no-dial-back", 120), FIXED),
    ("a region is lost", Sim("region-lost", 100), FIXED),
    ("a third is lost twice", Sim("two-losses", 100), FIXED),
    ("a clump overflows a short queue", Sim("short-queue", 60), FIXED),
    ("a stampede's calls wait for many seconds", Sim("stampede", 80), FIXED),
    (
        "publishing is slow to resume after a split",
        Sim("heal-split", 100),
        "recovery.publishing_ms",
    ),
];

/// Whether a seed of the fuzzer is listed as an open bug.
pub fn fails(seed: u64) -> bool {
    KNOWN.iter().any(|(_, case, kind)| matches!(case, Seed(it) if *it == seed) && *kind != FIXED)
}

impl Case {
    /// Every way in which it fails.
    fn failures(&self) -> Vec<String> {
        match *self {
            Seed(seed) => of_trial(&scenario(seed)),
            Trial(name, seed) => of_trial(&Scenario { seed, ..file(name) }),
            Trials(name, seeds) => {
                let mut failures = (0..seeds).map(|seed| Trial(name, seed).failures());
                failures.find(|found| !found.is_empty()).unwrap_or_default()
            }
            Sim(name, peers) => of_sim(&Scenario { peers, ..file(name) }),
        }
    }
}

fn file(name: &str) -> Scenario {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap()
}

fn of_trial(scenario: &Scenario) -> Vec<String> {
    match trial(scenario, &Trace::default()) {
        Outcome::Recovered => Vec::new(),
        Outcome::Excused(excuse) => vec![format!("excused for {excuse:?}")],
        Outcome::Stuck(_) => vec!["Stuck".into()],
        Outcome::Failed(breaches, _) => breaches.iter().map(|it| format!("{it:?}")).collect(),
    }
}

fn of_sim(scenario: &Scenario) -> Vec<String> {
    let (schedule, options) =
        (Schedule::new(scenario), Options { threads: 2, ..Options::default() });
    let (mut recorder, gang) = (recorder(&schedule), Gang::new(&schedule, &options));
    let mut simulation = Simulation::new(&schedule, &options, &gang);
    while !simulation.finished() {
        simulation.advance().into_iter().for_each(|observation| recorder.record(observation));
    }
    let report = judge(&recorder.finish(), &Scope::default());
    let unmet = report.conditions.into_iter().filter(|it| !it.passed).map(|it| it.key);
    report.breaches.counts.keys().map(|it| format!("{it:?}")).chain(unmet).collect()
}

#[test]
fn open_bugs_fail_as_listed_and_fixed_ones_pass() {
    let surprise = |(name, case, kind): &(&str, Case, &str)| {
        let found = case.failures();
        let as_listed =
            if *kind == FIXED { found.is_empty() } else { found.iter().any(|it| it == kind) };
        let advice = if found.is_empty() { "passes now: mark it FIXED" } else { "fails otherwise" };
        (!as_listed).then(|| format!("{name} ({case:?}) {advice}: {found:?}, not {kind:?}"))
    };
    let surprises: Vec<_> = KNOWN.par_iter().filter_map(surprise).collect();
    assert!(surprises.is_empty(), "{surprises:#?}");
}
