//! Random scenarios in which the world loses its quorum again and again, and a rash owner recovers it.

use rand::Rng;

use crate::fuzz::draw::Dice;
use crate::scenario::{
    Amount, Churn, Direction, Fault, FaultKind, Load, PayloadClass, Return, Scenario, StopHow,
    Target,
};

/// Keeps a medley's network, and gives it cuts, outages and owners that overlap. The owner recovers at
/// any peer that holds, even on both sides of a cut and at peers that were given up.
pub fn redraw(medley: Scenario, dice: &mut Dice) -> Scenario {
    let (seconds, mut faults) = (dice.scale(20.0, 70.0).round(), Vec::new());
    let mut add = |name: &str, dice: &mut Dice, (at_s, for_s), share, kind| {
        let (name, on) = (format!("{name}-{}", faults.len()), Target::Random(Amount::Share(share)));
        let for_s = Some(dice.scale(for_s / 4.0, for_s));
        faults.push(Fault {
            name,
            at_s,
            for_s,
            every_s: None,
            times: None,
            redraw: false,
            on,
            kind,
        });
    };
    for _ in 0..dice.0.random_range(1..=5) {
        let at_s = (dice.0.random_range(0.0..seconds - 10.0) * 1e3).round() / 1e3;
        let stop = |how| FaultKind::Stop { how, disk: Return::Same, new_address: false };
        let cut = FaultKind::Partition(dice.one_of([
            Direction::Both,
            Direction::Both,
            Direction::Inbound,
        ]));
        let outage = stop(dice.one_of([StopHow::PowerLoss, StopHow::Crash, StopHow::Leave]));
        for (name, chance, kind) in [("cut", 0.7, cut), ("outage", 0.7, outage)] {
            let (share, later_s) =
                (dice.one_of([0.2, 0.34, 0.5, 0.67, 0.8]), dice.maybe(0.7, 0.1, 5.0));
            if dice.odds(chance) {
                add(name, dice, (at_s + later_s, 50.0), share, kind);
            }
        }
        let (share, later_s) = (dice.one_of([0.1, 0.34, 0.67]), dice.scale(0.5, 8.0));
        add("owner", dice, (at_s + later_s, 20.0), share, FaultKind::Recover);
        if dice.odds(0.3) {
            add("join", dice, (at_s + 9.0, 5.0), 1.0, FaultKind::Join(Amount::Share(0.4)));
        }
    }
    // Large events bring checkpoints, so that peers skip where logs are short.
    let bytes = dice.one_of([[20, 200], [6000, 16_000]]);
    let payloads = vec![PayloadClass { share: 1.0, bytes }];
    Scenario {
        peers: dice.size(&[((2.0, 8.0), 80), ((8.0, 20.0), 18), ((50.0, 70.0), 2)]),
        seconds,
        grow_s: None,
        load: Load {
            rate: dice.scale(3.0, 15.0),
            zipf: 0.0,
            payloads,
            clumped: 0.0,
            ..medley.load
        },
        churn: Churn { rolled_back: 0.0, empty: 0.0, new_address: 0.0, ..medley.churn },
        faults,
        ..medley
    }
}
