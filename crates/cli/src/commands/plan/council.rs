//! What bearing a share of liars costs a world.

use std::fmt;

use murmuration_core::forecast::{Conditions, PLANNED_OUTAGE};
use serde::Serialize;

#[derive(Serialize)]
pub(super) struct Cost {
    liars_percent: u8,
    pub seats: usize,
    /// How many of the seats may lie.
    liars: usize,
    pub quorum: usize,
    p99_ms: u128,
    outage_survived_percent: usize,
    /// The fewest seats that would survive the planned outage.
    least_seats: Option<usize>,
    /// The chance that one draw seats too many liars, after none, one and two such outages.
    draw_risk: [f64; 3],
}

impl Cost {
    pub fn of(world: Conditions) -> Self {
        let (draw, council) = (world.draw(), world.draw().fresh());
        Self {
            liars_percent: world.council.liars_percent,
            seats: council.seats,
            liars: council.liars,
            quorum: council.quorum(),
            p99_ms: world.latency().as_millis(),
            outage_survived_percent: draw.outage_survived_percent(),
            least_seats: draw.least_seats(),
            draw_risk: [0, 1, 2].map(|losses| draw.risk_after(losses)),
        }
    }
}

/// Writes a row for each council, by its share of liars, and marks the chosen one.
pub(super) fn write_table(f: &mut fmt::Formatter, chosen: &Cost, others: &[Cost]) -> fmt::Result {
    let outage = format!("{:.0}%", 100.0 * PLANNED_OUTAGE);
    writeln!(
        f,
        "\n                May                      Outage  Seats to    Risk of a draw, after losses\n  \
         Liars  Seats  lie  Quorum      p99  survived  survive {outage}     none      one      two"
    )?;
    let mut rows = Vec::from_iter(others.iter().map(|cost| (' ', cost)).chain([('>', chosen)]));
    rows.sort_by_key(|(_, cost)| cost.liars_percent);
    for (mark, cost) in rows {
        let Cost { liars_percent, seats, liars, quorum, p99_ms, .. } = cost;
        let least = cost.least_seats.map_or("too many".into(), |seats| seats.to_string());
        let [none, one, two] = cost.draw_risk.map(chance);
        writeln!(
            f,
            "{mark}{liars_percent:5}%{seats:7}{liars:5}{quorum:8}{p99_ms:6} ms{:9}%{least:>13}{none:>9}{one:>9}{two:>9}",
            cost.outage_survived_percent
        )?;
    }
    writeln!(
        f,
        "\nAn outage counts the dead and the silent liars too, and strikes the stalest council. In each\n\
         loss, {outage} of the honest peers are evicted and none returns. A draw that seats more liars\n\
         than may lie lets them split the world, and they can try many draws."
    )
}

fn chance(chance: f64) -> String {
    match chance {
        0.0 => "0".into(),
        0.095.. => format!("{chance:.1}"),
        _ => format!("{chance:.0e}"),
    }
}
