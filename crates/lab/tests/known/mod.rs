//! Bugs by name. An open one must go on failing in its own way, so that nobody mistakes another
//! failure for it, or fixes it unawares. Once it is fixed, mark it `FIXED`, and it is a regression test.

use std::collections::BTreeSet;

use murmuration_lab::fuzz::{Outcome, scenario, trial};
use murmuration_lab::run::simulate;
use murmuration_lab::scenario::{Scenario, Scope};
use murmuration_lab::sim::{Options, Trace};
use rayon::prelude::*;

use self::Case::*;

/// How to reproduce a bug. Files are in `scenarios`. One that lists no lasting contacts is also run with
/// `--lasting-contacts 3`: see [`variants`].
#[derive(Debug)]
enum Case {
    /// `murmuration-lab fuzz --seed K --lasting-contacts 3`. The sweeps of random seeds pass over it while it is open.
    Seed(u64),
    /// `murmuration-lab fuzz --scenario FILE --seed K`
    Trial(&'static str, u64),
    /// `murmuration-lab fuzz --scenario FILE --seeds N`, for a bug that needs lucky timing. Any change
    /// to the core moves it to other seeds.
    Trials(&'static str, u64),
    /// `murmuration-lab sim FILE --peers N`
    Sim(&'static str, u32),
    /// `murmuration-lab suite FILE --seed 0 --seeds N`, for a bug that needs lucky timing.
    Sims(&'static str, u64),
}

/// In place of a kind of failure: it must pass, with no excuse.
const FIXED: &str = "";

/// A name, a case, and every way in which it fails: each `Breach`, `Stuck`, or the keys of the figures
/// over their limits, with spaces between.
const KNOWN: &[(&str, Case, &str)] = &[
    ("one of two loses its log", Seed(137), FIXED),
    ("a newcomer ten rounds away never catches up", Seed(5_000_015), FIXED),
    ("a publisher on a 20 ms queue never publishes again", Seed(5_000_047), FIXED),
    ("one of two loses its log, with no other fault", Trial("known/one-of-two-wiped", 1), FIXED),
    ("one of three restores a backup", Trials("known/restored-backup", 10), FIXED),
    ("an emptied disk votes twice", Trials("known/empty-disk-votes-twice", 20), FIXED),
    ("a quorum with intact disks holds for ever", Trials("known/quorum-holds", 200), FIXED),
    ("the same after kills", Trials("known/quorum-holds-after-kills", 50), FIXED),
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
    ("two of three quit while the third loses its log", Trials("known/last-seat-blank", 12), FIXED),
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
    ("a burst that the lines can carry is refused", Sim("auction", 60), FIXED),
    (
        "a busy publisher is refused while flooders keep the world full, though no call hangs",
        Sim("known/flooders", 60),
        FIXED,
    ),
    (
        "a newcomer to overloaded lines may replay nothing until the load ends",
        Sims("regressions/crowded-server", 100),
        FIXED,
    ),
];

/// The scenario, the key and the worst value of each figure that is listed as failing. Any more is another failure.
const BOUNDS: &[(&str, &str, f64)] = &[("heal-split", "recovery.publishing_ms", 7500.0)];

/// Whether a seed of the fuzzer is listed as an open bug.
pub fn fails(seed: u64) -> bool {
    KNOWN.iter().any(|(_, case, kind)| matches!(case, Seed(it) if *it == seed) && *kind != FIXED)
}

/// Whether a file is listed as failing in this way on a few of its seeds.
pub fn sometimes_fails(file: &str, found: &[String]) -> bool {
    KNOWN
        .iter()
        .any(|(_, case, kinds)| matches!(case, Sims(it, _) if *it == file) && are(kinds, found))
}

fn are(kinds: &str, found: &[String]) -> bool {
    BTreeSet::from_iter(kinds.split_whitespace()) == found.iter().map(String::as_str).collect()
}

impl Case {
    /// Every way in which it fails.
    fn failures(&self) -> Vec<String> {
        match *self {
            Seed(seed) => of_trial(&Scenario { lasting_contacts: 3, ..scenario(seed) }),
            Trial(name, seed) => listed_and_not(of_trial, Scenario { seed, ..file(name) }),
            Trials(name, seeds) => {
                let failures = (0..seeds).into_par_iter().map(|seed| Trial(name, seed).failures());
                failures.find_first(|found| !found.is_empty()).unwrap_or_default()
            }
            Sim(name, peers) => {
                side_by_side(&variants(Scenario { peers, ..file(name) }), of_sim).concat()
            }
            Sims(name, seeds) => {
                let run = |seed| listed_and_not(of_sim, Scenario { seed, ..file(name) });
                let failures = (0..seeds).into_par_iter().map(run);
                failures.find_first(|found| !found.is_empty()).unwrap_or_default()
            }
        }
    }
}

fn file(name: &str) -> Scenario {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario::load(path.as_ref()).unwrap()
}

/// A scenario as it is, and with three lasting contacts if it lists none. One at the reference
/// workload's full rate takes minutes, and is about load, so it is run once.
fn variants(scenario: Scenario) -> Vec<Scenario> {
    let listed = Scenario { lasting_contacts: 3, ..scenario.clone() };
    let is_light = scenario.load.rate < Scenario::default().load.rate;
    let listed = (scenario.lasting_contacts == 0 && is_light).then_some(listed);
    [scenario].into_iter().chain(listed).collect()
}

/// Every way in which either of those fails.
pub fn listed_and_not(run: fn(&Scenario) -> Vec<String>, scenario: Scenario) -> Vec<String> {
    variants(scenario).iter().flat_map(run).collect()
}

/// Gives each item a thread. One of rayon's that waits for a large simulation would meanwhile start another.
fn side_by_side<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|it| scope.spawn(|| work(it))));
        threads.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

pub fn of_trial(scenario: &Scenario) -> Vec<String> {
    match trial(scenario, &Trace::default()) {
        Outcome::Recovered => Vec::new(),
        Outcome::Excused(excuse) => vec![format!("excused for {excuse:?}")],
        Outcome::LeftOut { .. } => vec!["LeftOut".into()],
        Outcome::Stuck(_) => vec!["Stuck".into()],
        Outcome::Failed(breaches, _) => breaches.iter().map(|it| format!("{it:?}")).collect(),
    }
}

pub fn of_sim(scenario: &Scenario) -> Vec<String> {
    let run = simulate(scenario, &Options { threads: 4, ..Options::default() }).unwrap();
    let report = run.report(&Scope::default());
    let unmet = report.conditions.into_iter().filter(|it| !it.passed).map(|it| {
        match BOUNDS.iter().find(|&&(name, key, _)| name == scenario.name && key == it.key) {
            Some(&(.., bound)) if it.value.is_none_or(|value| value > bound) => {
                format!("{} is {:?}, over its bound of {bound}", it.key, it.value)
            }
            _ => it.key,
        }
    });
    report.breaches.counts.keys().map(|it| format!("{it:?}")).chain(unmet).collect()
}

#[test]
fn open_bugs_fail_as_listed_and_fixed_ones_pass() {
    let surprise = |(name, case, kind): &(&str, Case, &str)| {
        let found = case.failures();
        let advice = if found.is_empty() { "passes now: mark it FIXED" } else { "fails otherwise" };
        (!are(kind, &found)).then(|| format!("{name} ({case:?}) {advice}: {found:?}, not {kind:?}"))
    };
    let surprises: Vec<_> = side_by_side(KNOWN, surprise).into_iter().flatten().collect();
    assert!(surprises.is_empty(), "{surprises:#?}");
}

#[test]
fn no_member_still_replays_long_after_an_overload() {
    let found =
        listed_and_not(of_sim, Scenario { seed: 253, ..file("regressions/crowded-server") });
    assert!(found.is_empty(), "{found:?}");
}
