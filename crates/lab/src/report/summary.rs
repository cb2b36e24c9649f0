//! The report in a screenful.

use std::fmt;

use super::{Contention, Group, Latency, NEVER, Report, Upload, Verdict};
use crate::history::Millis;

impl Report {
    /// What was run, in a line.
    pub(super) fn title(&self) -> String {
        let Self { scenario, runner, peers, rate, seconds, seed, .. } = self;
        format!("{scenario} ({runner}): {peers} peers, {rate} events/s, {seconds} s, seed {seed}")
    }

    /// The figures, each with a label.
    pub(super) fn rows(&self) -> Vec<(&'static str, String)> {
        let figures = &self.figures;
        let Latency { p50, p99, p999, max, worst_peer_p99, unstruck_p99, live_p99, max_live } =
            figures.latency_ms;
        let [p50, p99, p999, max, worst, unstruck, live, max_live] =
            [p50, p99, p999, max, worst_peer_p99, unstruck_p99, live_p99, max_live].map(shown);
        let Upload { mean_ratio, p99_ratio, mean_kbit_s, p99_kbit_s, packets_s, .. } =
            figures.upload;
        let calls = format!(
            "{} made, {} accepted, {} refused, {} with no answer",
            figures.calls,
            figures.accepted_calls,
            figures.refused_calls,
            figures.calls - figures.accepted_calls - figures.refused_calls
        );
        let healthy_calls = format!(
            "{} made, {:.3}% accepted, {:.3}% without a refusal; {} hung",
            figures.calls_at_healthy_peers,
            figures.accepted_share * 100.0,
            figures.unrefused_share * 100.0,
            figures.hung_calls
        );
        let admission = format!(
            "{} calls/s accepted; {:.1}% of the refusals took over a round, and the slowest {} ms",
            figures.accepted_per_s,
            figures.slowly_refused_share * 100.0,
            figures.slowest_refusal_ms
        );
        let misses = format!(
            "{} of {} owed pairs; {} never delivered, {} lost gaps",
            figures.misses, figures.owed_pairs, figures.never_delivered, figures.lost_gaps
        );
        let upload = format!(
            "mean {mean_ratio:.2} x payload ({mean_kbit_s:.0} kbit/s, {packets_s:.0} packets/s), \
             p99 peer {p99_ratio:.2} x ({p99_kbit_s:.0} kbit/s)"
        );
        let mut rows = vec![
            ("scope", self.scope.clone()),
            ("violations", figures.violations.to_string()),
            ("worlds", figures.worlds.to_string()),
            ("calls", calls),
            ("healthy calls", healthy_calls),
            ("admission", admission),
            ("misses", misses),
            ("latency", format!("p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ms")),
            ("unstruck", format!("p99 {unstruck} ms, from and to the peers that no fault strikes")),
            ("found live", format!("p99 {live}, max {max_live} ms")),
            ("worst peer", format!("p99 {worst} ms")),
            ("longest stall", format!("{} ms", figures.longest_stall_ms)),
            ("world stopped", format!("{} ms", figures.world_stopped_ms)),
            ("upload", upload),
            (
                "given",
                format!(
                    "at most {:.1}% of a line; a leaf {:.0} kbit/s",
                    figures.upload.max_line_share * 100.0,
                    figures.upload.leaf_kbit_s
                ),
            ),
        ];
        if let Some(Contention {
            rounds, contested_rounds, fast_rounds, restamped_events, ..
        }) = self.contention
        {
            let text = format!(
                "{contested_rounds} of {rounds} rounds; {restamped_events} events restamped; one vote sealed {fast_rounds}"
            );
            rows.push(("contested", text));
        }
        let clients = figures.clients;
        if clients.count > 0 {
            let [p50, p99, max] = [clients.p50_ms, clients.p99_ms, clients.max_ms].map(shown);
            let text = format!(
                "{}; {} misses of {} owed pairs; p50 {p50}, p99 {p99}, max {max} ms",
                clients.count, clients.misses, clients.owed_pairs
            );
            let sample = format!(
                "{} owed pairs; p99 {} ms; at most {} kbit/s, and {} ms to join",
                clients.sample_pairs,
                shown(clients.sample_p99_ms),
                clients.sample_kbit_s,
                clients.sample_join_ms
            );
            rows.extend([("clients", text), ("their sample", sample)]);
        } else if clients.sample_pairs > 0 {
            let [p50, p99] = [clients.sample_p50_ms, clients.sample_p99_ms].map(shown);
            let text = format!(
                "{} misses of {} owed pairs; p50 {p50}, p99 {p99} ms; at most {} ms to join",
                clients.misses, clients.sample_pairs, clients.sample_join_ms
            );
            rows.push(("clients", text));
        }
        let relays = figures.relays;
        if relays != Default::default() {
            let text = format!(
                "{:.1} Mbit/s (busiest {:.1}), {:.1}% of all bytes; {:.1}% refused",
                relays.mbit_s,
                relays.busiest_mbit_s,
                relays.share_of_bytes * 100.0,
                relays.refused_share * 100.0
            );
            rows.push(("relays", text));
        }
        let other = figures.other_traffic;
        if other.packets > 0 {
            let text = format!(
                "{:.2} Mbit/s a home; {:.1}% carried (worst home {:.1}%); \
                 queued {:.0} ms (worst second {:.0})",
                other.mbit_s,
                other.carried_share * 100.0,
                other.worst_carried_share * 100.0,
                other.queue_ms,
                other.worst_queue_ms
            );
            rows.push(("other traffic", text));
        }
        let busiest = self.machines.iter().max_by(|a, b| a.busy_cores.total_cmp(&b.busy_cores));
        rows.extend(busiest.map(|usage| ("busiest host", usage.to_string())));
        if self.clock_error_ms > 0.0 {
            rows.push(("clock error", format!("{} ms", self.clock_error_ms)));
        }
        rows.extend(self.notes.iter().map(|note| ("note", note.clone())));
        rows
    }

    /// The verdict in a line.
    pub(super) fn outcome(&self) -> String {
        let held = self.conditions.iter().filter(|verdict| verdict.passed).count();
        let word = if self.passed { "PASSED" } else { "FAILED" };
        format!("{word}: {held} of {} pass conditions hold", self.conditions.len())
    }
}

pub(crate) fn shown(latency: Millis) -> String {
    if latency == NEVER { "infinite".into() } else { latency.to_string() }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.title())?;
        for (label, text) in self.rows() {
            writeln!(f, "  {label:<14} {text}")?;
        }
        for Group { name, misses, latency_ms: Latency { p50, p99, max, .. }, upload } in
            &self.groups
        {
            let Upload { mean_kbit_s, packets_s, given_kbit_s, max_line_share, .. } = upload;
            let percent = max_line_share * 100.0;
            let [p50, p99, max] = [*p50, *p99, *max].map(shown);
            writeln!(
                f,
                "  {name:<14} p50 {p50}, p99 {p99}, max {max} ms; {misses} misses; \
                 upload {mean_kbit_s:.0} kbit/s, {packets_s:.0} packets/s; \
                 given {given_kbit_s:.0} kbit/s, at most {percent:.1}% of a line"
            )?;
        }
        write!(f, "{}", self.stages)?;
        let counted = self.counters.iter().filter(|(_, count)| **count > 0);
        let counted: Vec<_> = counted.map(|(name, count)| format!("{name} {count}")).collect();
        for line in counted.chunks(3) {
            writeln!(f, "  {:<14} {}", "counted", line.join(", "))?;
        }
        if let Some(digest) = &self.digest {
            writeln!(f, "  {:<14} {digest}", "digest")?;
        }
        write!(f, "{}", self.outcome())?;
        self.failures.iter().try_for_each(|failure| write!(f, "\n  {failure}"))
    }
}

impl Verdict {
    pub(crate) fn shown_value(&self) -> String {
        self.value
            .map_or("not measurable".into(), |value| ((value * 1e5).round() / 1e5).to_string())
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = self.shown_value();
        write!(f, "{} is {value} and must be {} [{}]", self.key, self.limit, self.scope)
    }
}
