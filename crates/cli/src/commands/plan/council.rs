//! What bearing a share of liars costs a world.

use std::fmt;

use murmuration_forecast::{Conditions, Draw, PLANNED_OUTAGE};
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
    /// The chance that the second of two such outages leaves the stalest council with no quorum.
    second_outage_stops: f64,
}

impl Cost {
    pub fn of(world: Conditions) -> Self {
        let (draw, council) = (world.draw(), world.draw().fresh());
        let once = draw.after_loss();
        Self {
            liars_percent: world.council.liars_percent,
            seats: council.seats,
            liars: council.liars,
            quorum: council.quorum(),
            p99_ms: world.latency().as_millis(),
            outage_survived_percent: draw.outage_survived_percent(),
            least_seats: draw.least_seats(),
            draw_risk: [draw, once, once.after_loss()].map(Draw::risk),
            second_outage_stops: 1.0 - once.survival(PLANNED_OUTAGE),
        }
    }
}

/// Writes a row for each council, by its share of liars, and marks the chosen one.
pub(super) fn write_table(f: &mut fmt::Formatter, chosen: &Cost, others: &[Cost]) -> fmt::Result {
    let outage = format!("{:.0}%", 100.0 * PLANNED_OUTAGE);
    writeln!(
        f,
        "\n                May                      Outage  Seats to    Risk of a draw, after losses    Second\n  \
         Liars  Seats  lie  Quorum      p99  survived  survive {outage}     none      one      two     stops"
    )?;
    let mut rows = Vec::from_iter(others.iter().map(|cost| (' ', cost)).chain([('>', chosen)]));
    rows.sort_by_key(|(_, cost)| cost.liars_percent);
    for (mark, cost) in rows {
        let Cost { liars_percent, seats, liars, quorum, p99_ms, .. } = cost;
        let least = cost.least_seats.map_or("too many".into(), |seats| seats.to_string());
        let stops = chance(cost.second_outage_stops);
        let [none, one, two] = cost.draw_risk.map(chance);
        writeln!(
            f,
            "{mark}{liars_percent:5}%{seats:7}{liars:5}{quorum:8}{p99_ms:6} ms{:9}%{least:>13}{none:>9}{one:>9}{two:>9}{stops:>10}",
            cost.outage_survived_percent
        )?;
    }
    writeln!(
        f,
        "\nAn outage counts the dead and the silent liars too, and strikes the stalest council. In each\n\
         loss, {outage} of the peers are evicted, all honest, and the council then bears more liars.\n\
         The last column is the chance that the second loss leaves it no quorum. A draw that seats\n\
         more liars than may lie lets them split the world, and they can try many draws."
    )
}

fn chance(chance: f64) -> String {
    match chance {
        0.0 => "0".into(),
        0.095.. => format!("{chance:.1}"),
        _ => format!("{chance:.0e}"),
    }
}
