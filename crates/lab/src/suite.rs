//! Simulates many scenarios side by side, and prints one table of their verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Condvar, Mutex};
use std::time::Instant;

use anyhow::{Context, ensure};
use clap::ValueEnum;

use crate::report::{Report, shown};
use crate::run::simulate;
use crate::scenario::{Cheaters, Scenario, Scope};
use crate::sim::Options;

/// A run gets a thread for every so many peers at least, which bounds the memory in use.
const PEERS_PER_THREAD: u32 = 500;

/// What `murmuration-lab suite` takes.
#[derive(Debug, clap::Args)]
pub struct SuiteArgs {
    /// Scenario files, or folders of them. `cheaters` is also run with each of its ways alone.
    #[arg(value_name = "PATH", default_value = "scenarios")]
    paths: Vec<PathBuf>,
    /// Shrink larger scenarios to this many peers.
    #[arg(long, value_name = "N")]
    max_peers: Option<u32>,
    /// Slow busier scenarios to this many calls a second.
    #[arg(long, value_name = "R")]
    max_rate: Option<f64>,
    /// Shorten longer scenarios to this many seconds of load.
    #[arg(long, value_name = "S")]
    max_seconds: Option<f64>,
    /// The first seed. Without this it is drawn afresh.
    #[arg(long, value_name = "K")]
    seed: Option<u64>,
    /// Run each scenario on this many consecutive seeds.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// Run each scenario that lists no lasting contacts a second time, with this many. Those that
    /// cannot be shrunk to `--max-peers` are run once.
    #[arg(long, value_name = "N")]
    also_lasting_contacts: Option<u32>,
    /// Known failures. Each line names a run, and exactly the conditions that it fails.
    #[arg(long, value_name = "FILE")]
    expect: Option<PathBuf>,
    /// Write each run's report into this folder.
    #[arg(long, value_name = "DIR")]
    reports: Option<PathBuf>,
    /// How many threads all runs may use together.
    #[arg(long, value_name = "N", default_value_t = Options::default().threads)]
    threads: usize,
}

/// One simulation.
struct Job {
    name: String,
    /// What follows the name, if this is the second run of a scenario.
    suffix: &'static str,
    scenario: Scenario,
    /// The command that repeats it.
    command: String,
}

/// How a run compares with what was expected of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Passed,
    Failed,
    /// It failed exactly the conditions that it is known to fail.
    Known,
    /// It met a condition that it is listed as failing.
    Fixed,
}

impl SuiteArgs {
    /// Runs the scenarios and prints the table. The code says whether all went as expected.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let first = self.seed.unwrap_or_else(|| rand::random_range(1000..1_000_000_000));
        let (jobs, known) = (self.jobs(first)?, self.known_failures()?);
        for (name, keys) in &known {
            let is_run = jobs.iter().any(|job| job.name == *name);
            ensure!(is_run, "{name} is listed as failing, but there is no such run");
            ensure!(!keys.is_empty(), "{name} is listed as failing: name its conditions");
        }
        self.reports.iter().try_for_each(std::fs::create_dir_all)?;
        eprintln!("{} runs from seed {first}, on {} threads", jobs.len(), self.threads);
        let reports = side_by_side(&jobs, self.threads.max(1));
        println!(
            "{:<26} {:>9} {:>6} {:<7} {:>6} {:>8} {:>7} {:<16}  failed conditions",
            "scenario", "seed", "peers", "verdict", "p50", "p99", "upload", "digest"
        );
        let mut advice = Vec::new();
        for (job, report) in jobs.iter().zip(reports) {
            let report = report.with_context(|| format!("cannot run `{}`", job.command))?;
            let verdict = Verdict::of(&report, known.get(&job.name));
            println!("{}", row(&job.title(), verdict, &report));
            match verdict {
                Verdict::Failed => {
                    advice.push(format!("{}\n  {}", job.command, report.failures.join("\n  ")))
                }
                Verdict::Fixed => advice.push(format!(
                    "{} now fails only {:?}: take the rest off the list of known failures",
                    job.title(),
                    unmet(&report)
                )),
                Verdict::Passed | Verdict::Known => {}
            }
            if let Some(folder) = &self.reports {
                let file = folder.join(format!("{}-{}.json", job.title(), report.seed));
                std::fs::write(file, serde_json::to_string_pretty(&report)? + "\n")?;
            }
        }
        advice.iter().for_each(|advice| println!("\n{advice}"));
        println!(
            "\n{} of {} runs went wrong. `--seed {first}` repeats them all.",
            advice.len(),
            jobs.len()
        );
        Ok(if advice.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn jobs(&self, first_seed: u64) -> anyhow::Result<Vec<Job>> {
        let mut jobs = Vec::new();
        for path in self.files()? {
            let scenario = self.shrunk(Scenario::load(&path)?);
            scenario.validate().with_context(|| format!("in {}, at this size", path.display()))?;
            let mut variants = vec![(scenario.name.clone(), scenario.clone(), String::new())];
            for way in
                Cheaters::default().behaviours.into_iter().filter(|_| scenario.name == "cheaters")
            {
                let value = way.to_possible_value().expect("every way has a name");
                let (name, mut alone) = (value.get_name(), scenario.clone());
                alone.cheaters.behaviours = vec![way];
                variants.push((format!("cheaters.{name}"), alone, format!(" --cheat {name}")));
            }
            let (path, Scenario { peers, seconds, load, .. }) = (path.display(), &scenario);
            let size = format!("--peers {peers} --rate {} --seconds {seconds}", load.rate);
            for (name, scenario, option) in variants {
                jobs.extend((first_seed..first_seed + self.seeds).map(|seed| Job {
                    name: name.clone(),
                    suffix: "",
                    scenario: Scenario { seed, ..scenario.clone() },
                    command: format!("murmuration-lab sim {path} {size} --seed {seed}{option}"),
                }));
            }
        }
        let is_small = |job: &&Job| self.max_peers.is_none_or(|most| job.scenario.peers <= most);
        let listed =
            jobs.iter().filter(is_small).filter_map(|job| job.listing(self.also_lasting_contacts?));
        jobs.extend(Vec::from_iter(listed));
        Ok(jobs)
    }

    fn files(&self) -> anyhow::Result<Vec<PathBuf>> {
        let (folders, mut files): (Vec<_>, Vec<_>) =
            self.paths.iter().cloned().partition(|path| path.is_dir());
        for folder in folders {
            for entry in std::fs::read_dir(folder)? {
                files.extend(
                    Some(entry?.path()).filter(|it| it.extension() == Some("toml".as_ref())),
                );
            }
        }
        ensure!(!files.is_empty(), "there are no scenarios there; name a folder with .toml files");
        files.sort();
        Ok(files)
    }

    fn shrunk(&self, mut scenario: Scenario) -> Scenario {
        scenario.peers =
            scenario.peers.min(self.max_peers.unwrap_or(u32::MAX).max(scenario.least_peers));
        scenario.load.rate = scenario.load.rate.min(self.max_rate.unwrap_or(f64::MAX));
        scenario.resize(scenario.seconds.min(self.max_seconds.unwrap_or(f64::MAX)));
        scenario
    }

    /// The keys of the conditions that each listed run fails.
    fn known_failures(&self) -> anyhow::Result<BTreeMap<String, BTreeSet<String>>> {
        let read = |path: &Path| {
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let text = self.expect.as_deref().map(read).transpose()?.unwrap_or_default();
        let entry = |line: &str| {
            let mut words = line.split('#').next()?.split_whitespace().map(String::from);
            Some((words.next()?, words.collect()))
        };
        Ok(text.lines().filter_map(entry).collect())
    }
}

impl Job {
    fn title(&self) -> String {
        format!("{}{}", self.name, self.suffix)
    }

    /// The same with lasting contacts, unless it has some.
    fn listing(&self, lasting_contacts: u32) -> Option<Self> {
        (self.scenario.lasting_contacts == 0).then(|| Self {
            name: self.name.clone(),
            suffix: "+",
            scenario: Scenario { lasting_contacts, ..self.scenario.clone() },
            command: format!("{} --lasting-contacts {lasting_contacts}", self.command),
        })
    }

    /// Roughly in proportion to the processor time that it takes.
    fn cost(&self) -> f64 {
        let Scenario { peers, seconds, calm_s, load, world, .. } = &self.scenario;
        let per_peer = (seconds + calm_s) * 1e5 / f64::from(world.round_ms()) + seconds * load.rate;
        f64::from(*peers) * per_peer
    }

    fn run(&self, threads: usize) -> anyhow::Result<Report> {
        let run = simulate(&self.scenario, &Options { threads, ..Options::default() })?;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
        Ok(pool.install(|| run.report(&Scope::default())))
    }
}

/// Runs the jobs, the costliest first, on at most `budget` threads. The reports are in their order.
fn side_by_side(jobs: &[Job], budget: usize) -> Vec<anyhow::Result<Report>> {
    // Second runs fill the threads that wait for the costliest, and so must take none from those.
    let first_runs = jobs.iter().filter(|job| job.suffix.is_empty());
    let fair_cost = first_runs.map(Job::cost).sum::<f64>() / budget as f64;
    let mut queue: Vec<_> = jobs.iter().enumerate().collect();
    queue.sort_by(|(_, a), (_, b)| b.cost().total_cmp(&a.cost()));
    let (free, freed) = (&Mutex::new(budget), &Condvar::new());
    std::thread::scope(|scope| {
        let mut started = BTreeMap::new();
        for (index, job) in queue {
            let least = job.scenario.peers.div_ceil(PEERS_PER_THREAD) as usize;
            let threads = ((job.cost() / fair_cost).ceil() as usize).max(least).min(budget);
            let waited = freed.wait_while(free.lock().expect(UNPOISONED), |free| *free < threads);
            *waited.expect(UNPOISONED) -= threads;
            let work = move || {
                let began = Instant::now();
                let report = std::panic::catch_unwind(|| job.run(threads));
                eprintln!("{} took {:.0} s", job.title(), began.elapsed().as_secs_f64());
                *free.lock().expect(UNPOISONED) += threads;
                freed.notify_one();
                report.ok().context("the lab panicked")?
            };
            started.insert(index, scope.spawn(work));
        }
        started.into_values().map(|thread| thread.join().expect("panics are caught")).collect()
    })
}

const UNPOISONED: &str = "nothing can panic while it counts threads";

impl Verdict {
    /// A violation is never a known failure.
    fn of(report: &Report, known: Option<&BTreeSet<String>>) -> Self {
        let unmet = unmet(report);
        match known {
            None if report.passed => Self::Passed,
            Some(keys) if report.figures.violations == 0 && unmet.is_subset(keys) => {
                if unmet == *keys { Self::Known } else { Self::Fixed }
            }
            _ => Self::Failed,
        }
    }
}

/// The keys of the conditions that a run failed.
fn unmet(report: &Report) -> BTreeSet<String> {
    report.conditions.iter().filter(|it| !it.passed).map(|it| it.key.clone()).collect()
}

fn row(name: &str, verdict: Verdict, report: &Report) -> String {
    let Report { seed, peers, figures, .. } = report;
    let verdict = match verdict {
        Verdict::Passed => "passed",
        Verdict::Failed => "FAILED",
        Verdict::Known => "known",
        Verdict::Fixed => "FIXED",
    };
    let [p50, p99] = [figures.latency_ms.p50, figures.latency_ms.p99].map(shown);
    let broken = report.breaches.counts.keys().map(|breach| format!("{breach:?}"));
    let unmet = report.conditions.iter().filter(|it| !it.passed);
    let unmet = unmet.map(|it| format!("{} {}", it.key, it.shown_value()));
    let (failed, upload) =
        (Vec::from_iter(broken.chain(unmet)).join(", "), figures.upload.mean_ratio);
    let digest = report.digest.as_deref().unwrap_or_default();
    let row = format!(
        "{name:<26} {seed:>9} {peers:>6} {verdict:<7} {p50:>6} {p99:>8} {upload:>6.2}x {digest}  {failed}"
    );
    row.trim_end().into()
}
