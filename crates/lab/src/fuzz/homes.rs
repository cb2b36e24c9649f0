//! Random scenarios on the internet as homes have it: unlike lines, shared uplinks and routers.

use rand::Rng;

use super::draw::Dice;
use crate::link::OtherTraffic;
use crate::scenario::{Amount, ClumpSize, Fault, FaultKind, LinkClass, Nat, Scenario, Target};
use crate::schedule::{Action, PeerIx, Reach, Schedule};

/// Moves a medley of faults into homes. Every line can carry the load, so each world must recover.
pub fn redraw(mut scenario: Scenario, dice: &mut Dice) -> Scenario {
    // Half the worlds have no other fault, so that what goes wrong there is down to the homes.
    let kept = dice.one_of([0.0, 1.0]);
    scenario.faults.retain(|_| dice.odds(kept));
    let classes = dice.one_of([1, 2, 4]);
    scenario.network.links = (0..classes).map(|nth| line(nth, classes, dice)).collect();
    scenario.load.clumped = dice.maybe(0.7, 0.1, 0.9);
    scenario.load.clump_size = ClumpSize::Between([2, dice.scale(2.0, 500.0) as u32]);
    scenario.churn.stale_contacts = dice.maybe(0.6, 2.0, 12.0) as u32;
    for nth in 0..dice.0.random_range(0..=2) {
        scenario.faults.push(other_traffic(nth, scenario.seconds, dice));
    }
    if dice.odds(0.6) {
        scenario.network.nat = Some(routers(dice));
        if !keeps_a_relay(&Schedule::new(&scenario)) {
            scenario.network.nat = None;
        }
    }
    scenario
}

fn line(nth: u32, classes: u32, dice: &mut Dice) -> LinkClass {
    LinkClass {
        name: format!("line-{nth}"),
        share: 1.0 / f64::from(classes),
        // Relays are on the fastest class.
        up_mbit_s: if nth == 0 { dice.scale(20.0, 100.0) } else { dice.scale(1.0, 50.0) },
        down_mbit_s: dice.odds(0.7).then(|| dice.scale(if nth == 0 { 20.0 } else { 5.0 }, 200.0)),
        queue_ms: dice.scale(10.0, 1000.0),
        loss: dice.maybe(0.5, 0.001, 0.03),
        delay_ms: dice.maybe(0.5, 1.0, 60.0),
    }
}

fn other_traffic(nth: u32, seconds: f64, dice: &mut Dice) -> Fault {
    let (call, for_s) = (OtherTraffic::Call(dice.scale(0.2, 0.9)), dice.scale(0.5, 20.0));
    Fault {
        name: format!("other-traffic-{nth}"),
        at_s: dice.scale(0.1, seconds - 1.0),
        for_s: Some(for_s),
        every_s: dice.odds(0.6).then(|| for_s + dice.scale(0.5, 10.0)),
        times: None,
        redraw: dice.odds(0.5),
        on: dice.one_of([Target::Random, Target::Busiest])(Amount::Share(dice.scale(0.1, 1.0))),
        kind: FaultKind::OtherTraffic(dice.one_of([call, call, OtherTraffic::Upload])),
    }
}

fn routers(dice: &mut Dice) -> Nat {
    let (port_keeping, random_port) =
        dice.one_of([(0.7, 0.15), (1.0, 0.0), (0.5, 0.5), (0.3, 0.1)]);
    Nat {
        port_keeping,
        random_port,
        // A peer speaks to its relays once a second, which has to be often enough.
        mapping_s: dice.scale(1.5, 120.0),
        relays: Amount::Share(dice.one_of([0.1, 0.2, 0.4])),
        relay_mbit_s: dice.scale(10.0, 100.0),
    }
}

/// A world behind NAT needs a relay (`docs/network.md`): one of the first must end where it began.
fn keeps_a_relay(schedule: &Schedule) -> bool {
    let ends_where_it_began = |relay: PeerIx| {
        let (mut runs, mut moved) = (true, false);
        for step in &schedule.steps {
            match step.action {
                Action::Stop { peer, .. } if peer == relay => runs = false,
                Action::Start { peer, new_address, .. } if peer == relay => {
                    (runs, moved) = (true, moved || new_address);
                }
                _ => {}
            }
        }
        runs && !moved
    };
    let relays = schedule.groups[Reach::Relay.name()].iter();
    relays.copied().filter(|&relay| relay < schedule.initial).any(ends_where_it_began)
}
