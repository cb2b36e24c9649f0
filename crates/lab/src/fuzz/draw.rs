//! Random scenarios. Most are small and short, since most bugs need few peers and many tries.
//!
//! Any change here gives every seed another scenario. That spoils the list of regressions.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::scenario::{
    Amount, Churn, Direction, Fault, FaultKind, Jump, LinkClass, LinkFault, Load, LossBursts,
    Machines, Network, PayloadClass, Return, Scenario, StopHow, Target, WorldSettings,
};

/// Ranges of sizes, and how often each is drawn.
const SIZES: [((f64, f64), u32); 4] =
    [((1.0, 9.0), 58), ((9.0, 25.0), 28), ((25.0, 80.0), 12), ((80.0, 301.0), 2)];

/// Whether votes are signed with BLS, which shows faults that its stand-in cannot. It is slow, so only
/// small worlds use it, for one seed in a hundred.
pub fn has_real_signatures(scenario: &Scenario) -> bool {
    scenario.seed % 100 == 41 && scenario.peers <= 12
}

/// A few busy peers, and several faults within a second. A vote or a change of the roster is open to
/// attack only that long, and faults spread over a whole run seldom meet in it.
pub fn ambush(medley: Scenario, dice: &mut Dice) -> Scenario {
    let stop = |how, disk| FaultKind::Stop { how, disk, new_address: false };
    let power_loss = stop(StopHow::PowerLoss, Return::Same);
    let mut faults = Vec::new();
    for (name, chance, at_s, kind) in [
        ("slow", 0.6, 0.2, FaultKind::SlowDiskMs(dice.scale(50.0, 1000.0))),
        ("leave", 0.4, 0.5, stop(StopHow::Leave, Return::Same)),
        ("join", 0.2, 0.0, FaultKind::Join(Amount::Share(1.0))),
        (
            "mute",
            0.5,
            1.0,
            FaultKind::Partition(dice.one_of([Direction::Inbound, Direction::Outbound])),
        ),
        ("cut", 0.7, 1.2, FaultKind::Partition(Direction::Both)),
        ("another cut", 0.4, 1.5, FaultKind::Partition(Direction::Both)),
        ("power", 0.7, 1.2, power_loss.clone()),
        ("more power", 0.4, 1.2, power_loss),
        (
            "amnesia",
            0.2,
            1.2,
            stop(StopHow::Crash, dice.one_of([Return::Empty, Return::RolledBack])),
        ),
    ] {
        let on = match name {
            "amnesia" => Amount::Count(1),
            _ => Amount::Share(dice.one_of([0.34, 0.5, 0.67, 0.8])),
        };
        let (at_s, for_s) = (at_s + dice.0.random_range(0.0..0.8), Some(dice.scale(0.1, 10.0)));
        let (name, on) = (name.into(), Target::Random(on));
        let fault =
            Fault { name, at_s, for_s, every_s: None, times: None, redraw: false, on, kind };
        faults.extend(dice.odds(chance).then_some(fault));
    }
    Scenario {
        peers: dice.0.random_range(3..=7),
        seconds: 9.0,
        grow_s: None,
        load: Load { rate: 30.0, zipf: 0.0, ..Load::default() },
        churn: Churn { per_minute: 0.0, stale_contacts: 0, ..Churn::default() },
        faults,
        ..medley
    }
}

/// An ambush of 2 to 12 peers, and up to six more outages from which some return with old or empty disks.
pub fn old_disks(seed: u64) -> Scenario {
    let mut dice = Dice(Xoshiro256PlusPlus::seed_from_u64(seed));
    let mut scenario = ambush(medley(seed, &mut dice), &mut dice);
    scenario.peers = dice.size(&[((2.0, 6.0), 70), ((6.0, 10.0), 25), ((10.0, 13.0), 5)]);
    for nth in 0..dice.0.random_range(1..=6) {
        let how = dice.one_of([StopHow::Crash, StopHow::PowerLoss]);
        let disk = dice.one_of([Return::RolledBack, Return::RolledBack, Return::Empty]);
        let on = dice.one_of([Amount::Count(1), Amount::Count(1), Amount::Share(0.5)]);
        scenario.faults.push(Fault {
            name: format!("disk-{nth}"),
            at_s: dice.scale(1.0, 8.0),
            for_s: Some(dice.scale(0.1, 5.0)),
            every_s: None,
            times: None,
            redraw: false,
            on: Target::Random(on),
            kind: FaultKind::Stop { how, disk, new_address: false },
        });
    }
    scenario
}

/// Any size of world, and any faults at any times.
pub fn medley(seed: u64, dice: &mut Dice) -> Scenario {
    let peers = dice.size(&SIZES);
    let seconds = dice.scale(5.0, 40.0).round();
    let network = dice.network();
    let lan = network.round_trips_ms[0][0] < 10.0;
    let round_ms = if lan { dice.one_of([20, 50, 100]) } else { dice.one_of([100, 100, 100, 250]) };
    Scenario {
        name: format!("fuzz-{seed}"),
        peers,
        seconds,
        seed,
        settle_s: dice.one_of([0.0, 1.0]),
        calm_s: 0.0,
        grow_s: dice.odds(0.2).then(|| dice.scale(0.1, seconds)),
        world: WorldSettings { round_ms: Some(round_ms), ..WorldSettings::default() },
        load: dice.load(),
        network,
        machines: Machines { sync_ms: dice.scale(0.5, 30.0), ..Machines::default() },
        churn: dice.churn(),
        faults: (0..dice.0.random_range(0..=6)).map(|nth| dice.fault(nth, seconds)).collect(),
        ..Scenario::default()
    }
}

pub struct Dice(pub Xoshiro256PlusPlus);

impl Dice {
    /// A number of peers from one of these ranges, which have weights.
    pub fn size(&mut self, sizes: &[((f64, f64), u32)]) -> u32 {
        let ((least, beyond), _) =
            *sizes.choose_weighted(&mut self.0, |it| it.1).expect("weights are positive");
        self.scale(least, beyond) as u32
    }

    pub fn odds(&mut self, chance: f64) -> bool {
        self.0.random_bool(chance)
    }

    pub fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.0.random_range(0..N)]
    }

    /// A number whose logarithm is uniform, to three decimals so that it reads well in a file.
    pub fn scale(&mut self, least: f64, beyond: f64) -> f64 {
        ((least * (beyond / least).powf(self.0.random()) * 1e3).floor() / 1e3).max(least)
    }

    /// Such a number with the given chance, and otherwise zero.
    pub fn maybe(&mut self, chance: f64, least: f64, beyond: f64) -> f64 {
        if self.odds(chance) { self.scale(least, beyond) } else { 0.0 }
    }

    fn network(&mut self) -> Network {
        let mut network = Network::default();
        let stretch = self.one_of([0.1, 0.1, 1.0, 1.0, 1.0, 2.0]);
        network.round_trips_ms.iter_mut().flatten().for_each(|trip_ms| *trip_ms *= stretch);
        network.access_ms = network.access_ms.map(|ms| ms * stretch);
        network.jitter_ms = self.scale(1.0, 30.0) * stretch;
        network.loss = self.maybe(0.8, 0.002, 0.1);
        let bursts = LossBursts { every_s: self.scale(2.0, 20.0), for_ms: 100.0, loss: 1.0 };
        network.loss_bursts = self.odds(0.2).then_some(bursts);
        network.duplicates = self.maybe(0.3, 0.01, 0.3);
        network.reordering = self.maybe(0.3, 0.01, 0.3);
        network.busiest_on_best_link = self.one_of([0, 1, 20]);
        if self.odds(0.5) {
            let down_mbit_s = self.odds(0.3).then_some(20.0);
            let class = LinkClass { share: 1.0, down_mbit_s, ..network.links[0].clone() };
            network.links = vec![class];
        }
        network
    }

    fn load(&mut self) -> Load {
        let small = PayloadClass { share: 1.0, bytes: [20, 200] };
        let large = PayloadClass { share: 0.05, bytes: [1000, 16 * 1024] };
        let mixed = vec![PayloadClass { share: 0.95, ..small }, large];
        Load {
            rate: self.scale(1.0, 100.0),
            zipf: self.one_of([0.0, 1.0, 2.0]),
            payloads: if self.odds(0.2) { mixed } else { vec![small] },
            clumped: self.maybe(0.3, 0.1, 0.9),
            retried: self.maybe(0.5, 0.05, 0.5),
            fatal_per_minute: self.maybe(0.2, 2.0, 20.0),
            ..Load::default()
        }
    }

    fn churn(&mut self) -> Churn {
        Churn {
            per_minute: self.maybe(0.5, 0.05, 2.0),
            crash: self.one_of([0.0, 0.25, 0.5]),
            power_loss: self.one_of([0.0, 0.25, 0.5]),
            restarted: self.one_of([0.0, 0.5, 1.0]),
            away_s: [0.0, self.scale(0.5, 20.0)],
            rolled_back: self.one_of([0.0, 0.0, 0.3]),
            empty: self.one_of([0.0, 0.0, 0.3]),
            new_address: self.one_of([0.0, 0.0, 0.5]),
            stale_contacts: 0,
            ..Churn::default()
        }
    }

    fn fault(&mut self, nth: u32, seconds: f64) -> Fault {
        let kind = self.kind();
        let repeats = self.odds(0.35) && !matches!(kind, FaultKind::Join(_));
        let for_s = if repeats { self.scale(0.05, 5.0) } else { self.scale(0.1, 30.0) };
        let for_good = !repeats && self.odds(0.15);
        let on = match self.target() {
            Target::All if matches!(kind, FaultKind::Partition(_)) => {
                Target::Random(Amount::Share(0.5))
            }
            _ if matches!(kind, FaultKind::Flood(_)) => Target::Random(Amount::Count(1)),
            target => target,
        };
        Fault {
            name: format!("fault-{nth}"),
            at_s: (self.0.random_range(0.0..seconds - 1.0) * 1e3).round() / 1e3,
            for_s: (!for_good).then_some(for_s),
            every_s: repeats.then(|| for_s + self.scale(0.05, 5.0)),
            times: None,
            redraw: repeats && self.odds(0.6),
            on,
            kind,
        }
    }

    fn target(&mut self) -> Target {
        let amount = match self.odds(0.3) {
            true => Amount::Count(1),
            false => {
                Amount::Share(self.one_of([0.1, 0.2, 0.25, 0.34, 0.4, 0.5, 0.5, 0.6, 0.75, 0.9]))
            }
        };
        match self.0.random_range(0..10) {
            0 => Target::All,
            1 => Target::Region("europe".into()),
            2 => Target::Busiest(amount),
            3 => Target::Oldest(amount),
            4 => Target::FirstContacts(amount),
            _ => Target::Random(amount),
        }
    }

    fn kind(&mut self) -> FaultKind {
        match self.0.random_range(0..30) {
            0..=3 => FaultKind::Partition(Direction::Both),
            4..=6 => FaultKind::Partition(self.one_of([Direction::Inbound, Direction::Outbound])),
            7..=13 => FaultKind::Stop {
                how: self.one_of([
                    StopHow::Leave,
                    StopHow::Crash,
                    StopHow::PowerLoss,
                    StopHow::PowerLoss,
                ]),
                disk: self.one_of([
                    Return::Same,
                    Return::Same,
                    Return::Same,
                    Return::RolledBack,
                    Return::Empty,
                ]),
                new_address: self.odds(0.15),
            },
            14 | 15 => FaultKind::Pause,
            16 => FaultKind::Isolate,
            17 | 18 => FaultKind::DeadLinks(self.scale(0.1, 0.8)),
            19 => FaultKind::Join(Amount::Share(self.scale(0.1, 1.5))),
            20 | 21 => {
                let by_s = self.scale(0.05, 100_000.0);
                FaultKind::JumpClock(self.one_of([
                    Jump::AheadS(by_s),
                    Jump::BehindS(by_s),
                    Jump::Zero,
                    Jump::NearMax,
                ]))
            }
            22 => FaultKind::TimerSpeed(self.scale(0.5, 2.0)),
            23 => FaultKind::RateTimes(self.one_of([0.0, 0.0, 10.0])),
            24 => FaultKind::Flood(self.scale(50.0, 2000.0)),
            25 | 26 => FaultKind::Link(LinkFault {
                up_mbit_s: self.odds(0.5).then(|| self.scale(0.05, 2.0)),
                down_mbit_s: self.odds(0.3).then(|| self.scale(0.05, 2.0)),
                loss: self.maybe(0.7, 0.1, 0.9),
                delay_ms: self.maybe(0.4, 50.0, 3000.0),
            }),
            27 | 28 => FaultKind::SlowDiskMs(self.scale(20.0, 2000.0)),
            _ if self.odds(0.6) => FaultKind::FullDisk,
            _ => FaultKind::StopReading,
        }
    }
}
