//! How soon games that show tentative events show those of other players, and how many they take back.

use std::collections::BTreeMap;
use std::fmt;

use murmuration_core::{EventId, Gap, Tentative};

use crate::history::{Observation, What};
use crate::schedule::{Micros, PeerIx, Schedule, call_of};
use crate::sim::Simulation;

/// A game's session asks its peer this often.
const ASK_EVERY_US: Micros = 8_000;

/// The screens of some of the first peers, until each restarts or skips. Looking at them changes no run.
#[derive(Default)]
pub struct Screens {
    screens: BTreeMap<PeerIx, Screen>,
    ask_at: Micros,
    /// Where each call was made, and when it was first due.
    calls: BTreeMap<u32, (PeerIx, Micros)>,
    /// How many events took each number of milliseconds to show for good. One that was never tentative shows when it is final.
    waits_ms: BTreeMap<u64, u64>,
    withdrawn: u64,
}

#[derive(Default)]
struct Screen {
    has_started: bool,
    list: Tentative,
    shown_at: BTreeMap<EventId, Micros>,
}

impl Screens {
    pub fn new(schedule: &Schedule, count: u16) -> Self {
        let peers = (0..count.into()).map(|it: u32| it * schedule.initial / u32::from(count));
        let honest = peers.filter(|&it| !schedule.peers[it as usize].cheater);
        Self { screens: honest.map(|it| (it, Screen::default())).collect(), ..Self::default() }
    }

    /// Takes in one window of the simulation.
    pub fn follow(&mut self, simulation: &Simulation, observations: &[Observation]) {
        if self.screens.is_empty() {
            return;
        }
        observations.iter().for_each(|it| self.note(it, simulation.schedule().scenario.seed));
        if simulation.now() < self.ask_at {
            return;
        }
        self.ask_at += ASK_EVERY_US;
        for (&peer, screen) in &mut self.screens {
            if simulation.peer(peer).is_some_and(|it| it.update_tentative(&mut screen.list)) {
                for (id, _) in &screen.list.events {
                    screen.shown_at.entry(*id).or_insert(simulation.now());
                }
            }
        }
    }

    fn note(&mut self, Observation { peer, at, what }: &Observation, seed: u64) {
        match (what, self.screens.get_mut(peer)) {
            (What::Called(call), _) => {
                self.calls.entry(call.number).or_insert((call.peer, call.at));
            }
            (What::Started { .. }, Some(screen)) if !screen.has_started => {
                screen.has_started = true
            }
            (What::Started { .. } | What::Gap(Gap::Lost { .. }), _) => {
                self.screens.remove(peer);
            }
            (What::DeliveredShared(batch), Some(screen)) => {
                for event in batch.events() {
                    let shown_at = screen.shown_at.remove(&event.id).unwrap_or(*at);
                    let passed_over = screen.shown_at.extract_if(..event.id, |_, _| true);
                    self.withdrawn += passed_over.count() as u64;
                    let call = call_of(seed, &event.payload).and_then(|it| self.calls.get(&it));
                    if let Some((_, due)) = call.filter(|it| it.0 != *peer) {
                        *self.waits_ms.entry(shown_at.saturating_sub(*due) / 1000).or_default() +=
                            1;
                    }
                }
            }
            _ => {}
        }
    }

    fn confirmed(&self) -> u64 {
        self.waits_ms.values().sum()
    }

    fn percentile_ms(&self, percent: u64) -> u64 {
        let (rank, mut below) = ((self.confirmed() * percent).div_ceil(100), 0);
        let reached = self.waits_ms.iter().find(|(_, count)| {
            below += **count;
            below >= rank
        });
        reached.map_or(0, |it| *it.0)
    }
}

impl fmt::Display for Screens {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99] = [50, 99].map(|it| self.percentile_ms(it));
        let (withdrawn, shown) = (self.withdrawn, self.withdrawn + self.confirmed());
        let percent = 100.0 * withdrawn as f64 / shown.max(1) as f64;
        write!(
            f,
            "tentative events showed at p50 {p50}, p99 {p99} ms; {withdrawn} of {shown} were withdrawn ({percent:.3}%)"
        )
    }
}

#[cfg(test)]
#[test]
fn events_show_before_they_are_final_and_a_cut_withdraws_some() {
    use crate::scenario::{Scenario, Scope};
    use crate::sim::{Options, Shipped};

    let watch = |more: &str| {
        let text = format!("peers = 8\nseconds = 4\nload.rate = 50\nchurn.per_minute = 0\n{more}");
        let schedule = Schedule::new(&Scenario::parse(&text).unwrap());
        let (options, mut screens) = (Options::default(), Screens::new(&schedule, 8));
        let run = super::Run::of(&mut Simulation::new(&schedule, &options, &Shipped), |it| {
            let observations = it.advance();
            screens.follow(it, &observations);
            observations
        });
        (screens, run.report(&Scope::default()).figures)
    };
    let (calm, figures) = watch("");
    assert_eq!(calm.confirmed(), 7 * figures.accepted_calls);
    assert!((1..figures.latency_ms.p50.into()).contains(&calm.percentile_ms(50)), "{calm}");
    let (cut, _) = watch(
        r#"fault = [{ name = "cut", at_s = 1, for_s = 2, on = { random = 2 }, do.partition = "both" }]"#,
    );
    assert!(cut.withdrawn > calm.withdrawn, "{cut}");
}
