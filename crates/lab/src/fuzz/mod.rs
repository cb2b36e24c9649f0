//! Simulates random scenarios: any mix of faults, then calm, in which the world must work again.

mod cover;
mod draw;
mod families;
mod homes;
mod hostile;
mod outcome;
mod recoveries;
mod terms;
mod trial;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

pub use draw::old_disks;
pub use families::{FIRST_AMBUSH, FIRST_HOME, FIRST_HOSTILE, FIRST_RECOVERY, scenario};
pub use hostile::namings;
pub use outcome::Outcome;
use rayon::prelude::*;
pub use terms::Excuse;
pub use trial::{Lateness, timed_trial, trial};

use crate::scenario::Scenario;
use crate::sim::{Digest, Options, Trace};

/// The first seed of each family of scenarios.
const FAMILIES: &[u64] = &[0, FIRST_AMBUSH, FIRST_HOSTILE, FIRST_RECOVERY, FIRST_HOME];
/// Every family has at least this many seeds.
const FAMILY_SEEDS: u64 = 1_000_000;
/// A seed that takes longer is named. Most take under a second.
const SLOW: Duration = Duration::from_secs(30);

/// What `murmuration-lab fuzz` takes.
#[derive(Debug, clap::Args)]
pub struct FuzzArgs {
    /// How many seeds to try.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    seeds: u64,
    /// The first of them. Ambushes start at 1000000, adversaries at 2000000, recoveries at
    /// 4000000, and homes at 5000000.
    #[arg(long, value_name = "K", default_value_t = 0)]
    from: u64,
    /// Take seeds from each family in turn, starting `--from` seeds into each.
    #[arg(long, group = "kind", conflicts_with = "seed")]
    every_family: bool,
    /// Make every seed an ambush with old and empty disks, and name those whose wrong answers are excused.
    #[arg(long, group = "kind")]
    old_disks: bool,
    /// Make every seed an ambush of 66 to 80 seats that seal on one vote.
    #[arg(long, group = "kind")]
    large_councils: bool,
    /// Make every seed such an ambush among about 400 peers, whose hubs work in two shifts.
    #[arg(long, group = "kind")]
    two_shifts: bool,
    /// Make every seed a change of the named voters, among liars and faults, and name those that the liars split.
    #[arg(long, group = "kind")]
    namings: bool,
    /// Give a seed up after this much real time, which counts as a failure.
    #[arg(long, value_name = "S", default_value_t = 600)]
    give_up_s: u64,
    /// Try this seed alone, and print its scenario.
    #[arg(long, value_name = "K", conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Try this file in place of random scenarios. Each seed chooses whom its faults strike.
    #[arg(long, value_name = "FILE", group = "kind")]
    scenario: Option<PathBuf>,
    /// Have each world list this many lasting contacts, chosen among the peers that will keep their disks.
    #[arg(long, value_name = "N")]
    lasting_contacts: Option<u32>,
    /// Give each newcomer an old ticket, with this many contacts that never answer and one that does.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=1000))]
    stale_contacts: Option<u32>,
    /// Pass over the seeds whose worlds are larger.
    #[arg(long, value_name = "N", default_value_t = 410)]
    max_peers: u32,
    /// And those whose worlds are smaller.
    #[arg(long, value_name = "N", default_value_t = 1)]
    min_peers: u32,
    /// Stop after this many failures.
    #[arg(long, value_name = "N", default_value_t = 20)]
    max_failures: u64,
    /// Report broken promises alone, and not worlds that fail to recover or are late.
    #[arg(long)]
    safety_only: bool,
    /// Print the digest of each seed's outputs, to compare two builds by.
    #[arg(long)]
    digests: bool,
    /// How many seeds to try at once.
    #[arg(long, value_name = "N", default_value_t = Options::default().threads)]
    threads: usize,
    #[command(flatten)]
    trace: Trace,
}

impl FuzzArgs {
    /// Tries the seeds, and prints how to reproduce each failure.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let seeds = (0..self.seed.map_or(self.seeds, |_| 1)).map(|nth| self.nth_seed(nth));
        let file = self.scenario.as_deref().map(Scenario::load).transpose()?;
        let mut faults = file.iter().flat_map(|file| &file.faults);
        let is_aimed = faults.all(|fault| !fault.on.needs_rehearsal());
        anyhow::ensure!(
            is_aimed,
            "a fault chooses its peers by watching the run: use `suite --seeds`"
        );
        let (random, kind): (fn(u64) -> Scenario, _) = match self {
            Self { old_disks: true, .. } => (old_disks, Some(" --old-disks")),
            Self { large_councils: true, .. } => {
                (hostile::large_council, Some(" --large-councils"))
            }
            Self { two_shifts: true, .. } => (hostile::two_shifts, Some(" --two-shifts")),
            Self { namings: true, .. } => (namings, Some(" --namings")),
            _ => (scenario, None),
        };
        let draw = |seed| {
            let mut drawn = file.clone().map_or_else(|| random(seed), |it| Scenario { seed, ..it });
            drawn.churn.stale_contacts = self.stale_contacts.unwrap_or(drawn.churn.stale_contacts);
            let lasting_contacts = self.lasting_contacts.unwrap_or(drawn.lasting_contacts);
            Scenario { lasting_contacts, ..drawn }
        };
        let option = self.scenario.as_ref().map(|path| format!(" --scenario {}", path.display()));
        let option = option.or(kind.map(String::from));
        let listed = self.lasting_contacts.map(|count| format!(" --lasting-contacts {count}"));
        let stale = self.stale_contacts.map(|count| format!(" --stale-contacts {count}"));
        let options = String::from_iter(option.into_iter().chain(listed).chain(stale));
        let command = format!("murmuration-lab fuzz{options}");
        if let Some(seed) = self.seed {
            eprintln!("{}", toml::to_string(&draw(seed))?);
        }
        let (began, failed, unfinished) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
        let late = AtomicU64::new(0);
        let try_seed = |seed| {
            let scenario = draw(seed);
            if !(self.min_peers..=self.max_peers).contains(&scenario.peers)
                || failed.load(Ordering::Relaxed) >= self.max_failures
            {
                return None;
            }
            let (peers, trace, began) = (scenario.peers, self.trace.clone(), Instant::now());
            let limit = Duration::from_secs(self.give_up_s);
            let outcome = within(limit, move || {
                let mut digest = Digest::default();
                (alone(|| trial::digested_trial(&scenario, &trace, &mut digest)), digest)
            });
            let took = began.elapsed();
            if took > SLOW {
                println!("seed {seed} was slow: {peers} peers took {} s", took.as_secs());
            }
            let Some(((outcome, lateness), digest)) = outcome else {
                println!("{command} --seed {seed} --trace  # {peers} peers: it did not finish");
                failed.fetch_add(1, Ordering::Relaxed);
                unfinished.fetch_add(1, Ordering::Relaxed);
                return None;
            };
            if self.digests {
                println!("seed {seed} has digest {digest}");
            }
            let why = match &outcome {
                Outcome::Failed(kinds, example) => format!("{kinds:?}: {example}"),
                Outcome::Excused(it @ (Excuse::Rollbacks | Excuse::Amnesia)) if self.old_disks => {
                    println!("seed {seed} was excused: {peers} peers, {it:?}");
                    return Some(outcome);
                }
                Outcome::Excused(Excuse::Liars) if self.namings => {
                    println!(
                        "seed {seed} was excused: {peers} peers, and a council with too many liars"
                    );
                    return Some(outcome);
                }
                Outcome::Stuck(why) if !self.safety_only => why.clone(),
                Outcome::LeftOut { and_stranded } if !self.safety_only => {
                    let more = if *and_stranded { ", and a peer was stranded" } else { "" };
                    format!("a newcomer was left out{more}")
                }
                _ if lateness != Lateness::default() && !self.safety_only => {
                    late.fetch_add(1, Ordering::Relaxed);
                    format!("it recovered, but healthy peers waited over 40 rounds: {lateness:?}")
                }
                _ => return Some(outcome),
            };
            println!("{command} --seed {seed} --trace  # {peers} peers: {why}");
            failed.fetch_add(1, Ordering::Relaxed);
            Some(outcome)
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(self.threads).build()?;
        let outcomes: Vec<_> = pool.install(|| seeds.par_bridge().filter_map(try_seed).collect());
        println!("{} seeds in {:.0} s", outcomes.len(), began.elapsed().as_secs_f64());
        print_tally(&outcomes);
        println!("{:7} of those that recovered missed a deadline", late.into_inner());
        println!("{:7} more did not finish", unfinished.into_inner());
        Ok(if failed.into_inner() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn nth_seed(&self, nth: u64) -> u64 {
        let families = FAMILIES.len() as u64;
        if self.every_family {
            FAMILIES[(nth % families) as usize] + (self.from + nth / families) % FAMILY_SEEDS
        } else {
            self.seed.unwrap_or(self.from + nth)
        }
    }
}

/// Keeps the checker's parallel loops on one thread, so that `--threads` bounds the whole fuzzer.
fn alone<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
    pool.expect("the system can start threads").install(work)
}

/// Does some work on a thread of its own, and leaves that behind if it takes too long or panics.
fn within<T: Send + 'static>(
    limit: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (done, result) = mpsc::channel();
    std::thread::spawn(move || done.send(work()));
    result.recv_timeout(limit).ok()
}

fn print_tally(outcomes: &[Outcome]) {
    let count = |test: &dyn Fn(&Outcome) -> bool| outcomes.iter().filter(|it| test(it)).count();
    println!("{:7} recovered", count(&|it| *it == Outcome::Recovered));
    println!("{:7} broke a promise", count(&|it| matches!(it, Outcome::Failed(..))));
    println!("{:7} got stuck with a quorum running", count(&|it| matches!(it, Outcome::Stuck(_))));
    let left_out = count(&|it| matches!(it, Outcome::LeftOut { .. }));
    println!("{left_out:7} went on without a newcomer that had lost half of its contacts");
    let both = count(&|it| *it == Outcome::LeftOut { and_stranded: true });
    println!("{both:7} of those also went on without a peer that knew no live address");
    for (excuse, words) in [
        (Excuse::NoQuorum, "held safely, with too few seats that run and remember"),
        (Excuse::Stranded, "went on without a peer that knew no live address"),
        (Excuse::Liars, "broke a promise, with more liars than a council bears"),
        (Excuse::Rollbacks, "broke a promise, with more rolled-back disks than a council bears"),
        (Excuse::Amnesia, "broke a promise, with a whole quorum of old disks, lost ones and liars"),
    ] {
        println!("{:7} excused: {words}", count(&|it| *it == Outcome::Excused(excuse)));
    }
}
