//! What two status reports of a running peer, a moment apart, say about its health.

use std::time::Duration;

use murmuration::{Cause, Contact, Phase, Reach};
use murmuration_cli::{CouncilReport, Report};

use crate::commands::finding::{Finding, Verdict};

/// Half of the 40 rounds within which an accepted event is promised.
const LAG_ROUNDS: u64 = 20;

struct Watch<'a> {
    before: &'a Report,
    now: &'a Report,
    span: Duration,
}

pub(super) fn diagnose(before: &Report, now: &Report, span: Duration) -> Vec<Finding> {
    let watch = Watch { before, now, span };
    let others = [
        watch.council(),
        watch.address(),
        watch.reach(),
        watch.links(),
        watch.uplink(),
        watch.syncs(),
        watch.clock(),
        watch.input(),
        watch.snapshots(),
        watch.game(),
    ];
    [watch.state()].into_iter().chain(others.into_iter().flatten()).collect()
}

impl Watch<'_> {
    fn rise(&self, total: &str) -> u64 {
        let of = |report: &Report| report.totals.get(total).copied().unwrap_or(0);
        of(self.now).saturating_sub(of(self.before))
    }

    fn state(&self) -> Finding {
        let behind = self.now.rounds_behind;
        let silent = self.rise("received_datagrams") == 0;
        let (verdict, advice) = match self.now.state {
            Phase::Joining if silent => (
                Verdict::Problem,
                "No peer answers. Check that a --join contact is running, that its key and address \
                 are as `murmuration status` prints them there, and that firewalls pass UDP."
                    .into(),
            ),
            Phase::Joining => (Verdict::Warning, "Peers answer but have not let it in. Is the world holding?".into()),
            // A recovery from an old copy would overrule the world.
            Phase::Holding if matches!(self.now.cause, Cause::FolderIsBehind | Cause::FolderIsCopy) => {
                (Verdict::Problem, "Its folder may be an old copy, so do not recover the world from it while a later one exists.".into())
            }
            Phase::Holding => (Verdict::Problem, self.ways_out(silent)),
            Phase::Diverged if self.now.stands_through.is_some() => (
                Verdict::Problem,
                "Stop the peer, run `murmuration repair --data DIR`, and start it again.".into(),
            ),
            Phase::Stopped => (Verdict::Problem, "Start it again.".into()),
            Phase::Diverged => (
                Verdict::Problem,
                "Keep the data directory as evidence, and join again with an empty one. If no peer \
                 is live, start those with the history to keep once with --trust-folder."
                    .into(),
            ),
            Phase::Live if behind <= LAG_ROUNDS => (Verdict::Ok, format!("At position {}.", self.now.position)),
            Phase::Live | Phase::CatchingUp if behind < self.before.rounds_behind => {
                let gain = (self.before.rounds_behind - behind) as f64 / self.span.as_secs_f64();
                let seconds = behind as f64 / gain;
                (Verdict::Warning, format!("{behind} rounds behind; about {seconds:.0} s to go."))
            }
            Phase::Live | Phase::CatchingUp => (
                Verdict::Problem,
                format!("{behind} rounds behind and not gaining. Check the downlink, CPU and disk."),
            ),
        };
        let reason = self.now.reason.trim_end_matches('.');
        verdict.on("state", format!("{}: {reason}. {advice}", self.now.state))
    }

    /// Every seat that a holding peer waits for, and what else can be done.
    fn ways_out(&self, silent: bool) -> String {
        let shortfall = self.now.shortfall.as_ref().and_then(|report| report.parse());
        let mut lines = vec![String::from(match silent {
            true => {
                "It hears nobody: the others are down or have moved, or this machine is cut off."
            }
            false => {
                "It hears some members, but too few, and resumes by itself when enough return."
            }
        })];
        let absent = shortfall.iter().flat_map(|shortfall| &shortfall.absent);
        lines.extend(absent.map(|seat| format!("Absent: {seat}")));
        lines.push(
            "If they have moved, give this peer any one's contact with `murmuration roots`.".into(),
        );
        lines.push(
            "If they are gone for good, the owner can run `murmuration world recover` here.".into(),
        );
        lines.join(&format!("\n{:18}", ""))
    }

    fn council(&self) -> Option<Finding> {
        let council = &self.now.council;
        let CouncilReport { seats, quorum, grown_quorum, seated, equivocators, .. } = council;
        if !equivocators.is_empty() {
            let message = format!(
                "These members signed two conflicting proofs, so each lied or lost its disk. Give \
                 their keys to the world's owner: {}",
                equivocators.join(" ")
            );
            return Some(Verdict::Problem.on("council", message));
        }
        let part = if *seated { "sits on it" } else { "follows it" };
        let size = format!(
            "A round takes {quorum} of its {seats} seats, or {grown_quorum} after restarts, and may take more after reboots. This peer {part}."
        );
        (*seats > 0).then(|| Verdict::Ok.on("council", size))
    }

    fn address(&self) -> Option<Finding> {
        let addr = self.now.contact.parse::<Contact>().ok()?.addr;
        let advice =
            "Other machines cannot reach it; if they should, change --listen or --advertise.";
        addr.ip()
            .is_loopback()
            .then(|| Verdict::Warning.on("address", format!("{addr} is local. {advice}")))
    }

    fn reach(&self) -> Option<Finding> {
        let verdict = match self.now.reach {
            Reach::Public | Reach::PortOpened | Reach::ThisMachine | Reach::NotAsked => {
                return None;
            }
            Reach::SmallMtu => Verdict::Problem,
            _ => Verdict::Warning,
        };
        Some(verdict.on("reach", format!("As for this peer, {}.", self.now.reach_reason)))
    }

    fn links(&self) -> Option<Finding> {
        let all = self.now.links.len();
        let alive = self.now.links.iter().filter(|link| link.alive).count();
        let count = format!("{alive} of {all} are alive.");
        (all > 0).then(|| match 4 * alive >= 3 * all {
            true => Verdict::Ok.on("links", count),
            false => {
                Verdict::Warning.on("links", count + " Many members may be down or out of reach.")
            }
        })
    }

    fn uplink(&self) -> Option<Finding> {
        let sent = self.rise("sent_bytes") as f64 / self.span.as_secs_f64();
        let capacity = self.now.uplink_bytes_per_s as f64;
        let usage = format!("Sending {:.2} of about {:.1} Mbit/s.", sent * 8e-6, capacity * 8e-6);
        (capacity > 0.0).then(|| match sent < 0.9 * capacity {
            true => Verdict::Ok.on("uplink", usage),
            false => {
                Verdict::Warning.on("uplink", usage + " It is full, so publishing may be refused.")
            }
        })
    }

    /// A round waits for a sync or more, so a disk slower than the round falls behind.
    fn syncs(&self) -> Option<Finding> {
        let ms = self.rise("log_sync_us").checked_div(self.rise("log_syncs"))? as f64 / 1e3;
        let time = format!("A sync takes {ms:.1} ms, and a round {} ms.", self.now.round_ms);
        Some(match ms < f64::from(self.now.round_ms) / 2.0 {
            true => Verdict::Ok.on("disk", time),
            false => {
                Verdict::Warning.on("disk", time + " Move --data to a faster or quieter disk.")
            }
        })
    }

    fn clock(&self) -> Option<Finding> {
        let ms = self.now.clock_error_us / 1000;
        let message =
            format!("{ms} ms from its links'. If that lasts, this machine's timer is off.");
        (ms.unsigned_abs() > self.now.round_ms.into())
            .then(|| Verdict::Warning.on("clock", message))
    }

    fn input(&self) -> Option<Finding> {
        let bad = self.rise("dropped_forged") + self.rise("dropped_malformed");
        let message = format!(
            "Dropped {bad} forged or malformed messages: a link is cheating, or runs another version."
        );
        (bad > 0).then(|| Verdict::Warning.on("input", message))
    }

    fn game(&self) -> Option<Finding> {
        let (game, before) = (self.now.game.as_ref()?, self.before.game.as_ref());
        let (at, reason) = (game.position, &game.reason);
        let is_stuck = before.is_some_and(|it| it.position == at);
        let (verdict, advice) = match (&*game.state, &game.last_failure) {
            ("stopped", _) => {
                (Verdict::Problem, format!("It has stopped: {reason}. Start the peer again."))
            }
            ("desync", _) => (Verdict::Problem, format!("Its state is not the world's: {reason}.")),
            ("ready", _) if at < self.before.position => {
                let verdict = if is_stuck { Verdict::Problem } else { Verdict::Warning };
                (
                    verdict,
                    format!(
                        "At position {at}, behind its peer. Is this machine short of processor time?"
                    ),
                )
            }
            ("ready", Some(words)) => (
                Verdict::Warning,
                format!(
                    "{} rules have failed, and changed nothing. The last: {}",
                    game.failures,
                    words.escape_debug()
                ),
            ),
            ("ready", None) => (Verdict::Ok, format!("At position {at}.")),
            _ => (Verdict::Warning, format!("It waits at position {at}: {reason}.")),
        };
        Some(verdict.on("game", advice))
    }

    fn snapshots(&self) -> Option<Finding> {
        if let Some(desync) = &self.now.desync {
            return Some(
                Verdict::Problem.on("snapshots", format!("A desync: {}.", desync.message)),
            );
        }
        let sealed = self.now.sealed_snapshot.as_ref().map(|it| it.position);
        let unsealed = self.now.snapshots.iter().filter(|it| Some(it.position) > sealed).count();
        let message = format!(
            "The game's last {unsealed} are not sealed. If that lasts, newcomers get none: run the \
             game at more members, and have all take their snapshots at the same positions. \
             If no voter runs the game, start the voters with --no-game."
        );
        // One or two may be on their way.
        (unsealed > 2).then(|| Verdict::Warning.on("snapshots", message))
    }
}

#[cfg(test)]
mod tests {
    use murmuration::HistoryId;
    use serde_json::{Value, json};

    use super::*;

    fn council(changes: Value) -> Value {
        let mut council = json!(CouncilReport { seats: 9, ..CouncilReport::default() });
        council.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        council
    }

    fn report(changes: Value) -> Report {
        let mut report = json!({
            "cause": "publishing", "reach": "public", "reach_reason": "why",
            "state": "live", "reason": "why", "contact": format!("{}@192.0.2.1:7700", "0".repeat(64)),
            "members": 9, "position": 5, "place": "5", "retained_after": 0, "retained_bytes": 0, "round": 50,
            "rounds_behind": 0, "round_ms": 100, "clock_error_us": 0, "uplink_bytes_per_s": 125_000,
            "links": [], "gaps": [], "snapshots": [], "totals": {}, "uptime_s": 9, "version": "",
            "council": council(json!({})), "is_copy": false, "time_ms": 5000, "rules": "", "history": HistoryId::default(),
        });
        report.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        serde_json::from_value(report).unwrap()
    }

    fn complaints(before: Value, now: Value) -> String {
        let findings = diagnose(&report(before), &report(now), Duration::from_secs(2));
        let complaints = findings.iter().filter(|finding| finding.verdict != Verdict::Ok);
        complaints.map(|f| format!("{:?} {}: {}\n", f.verdict, f.subject, f.message)).collect()
    }

    #[test]
    fn a_healthy_peer_draws_no_complaint() {
        let totals = json!({ "sent_bytes": 50_000, "log_syncs": 20, "log_sync_us": 40_000 });
        assert_eq!(complaints(json!({}), json!({ "totals": totals })), "");
    }

    #[test]
    fn a_peer_that_gains_is_told_from_one_that_does_not() {
        let behind = |rounds| json!({ "state": "catching_up", "rounds_behind": rounds });
        assert!(complaints(behind(1200), behind(1000)).contains("about 10 s to go"));
        assert!(complaints(behind(1000), behind(1010)).starts_with("Problem state"));
    }

    #[test]
    fn each_symptom_is_named() {
        let quiet = json!({ "peer": "", "round_trip_ms": null, "alive": false });
        let at = |position| json!({ "position": position, "bytes": 1, "hash": "" });
        let split = json!({ "own": at(1), "sealed": at(1), "is_settled": false, "message": "why" });
        for (now, expected) in [
            (json!({ "state": "holding" }), "hears nobody"),
            (json!({ "state": "holding", "totals": { "received_datagrams": 9 } }), "too few"),
            (json!({ "state": "holding", "cause": "folder_is_behind" }), "do not recover"),
            (json!({ "links": [quiet] }), "links: 0 of 1"),
            (json!({ "totals": { "sent_bytes": 240_000 } }), "uplink: Sending 0.96 of about 1.0"),
            (json!({ "totals": { "log_syncs": 10, "log_sync_us": 1_900_000 } }), "takes 190.0 ms"),
            (json!({ "reach": "name_only" }), "reach: As for this peer, why"),
            (json!({ "reach": "small_mtu" }), "reach: As for this peer, why"),
            (json!({ "clock_error_us": -400_000 }), "clock: -400 ms"),
            (json!({ "totals": { "dropped_forged": 3 } }), "input: Dropped 3"),
            (json!({ "desync": split }), "Problem snapshots: A desync: why"),
            (json!({ "snapshots": [at(1), at(2), at(3)] }), "last 3 are not sealed"),
            (
                json!({ "council": council(json!({ "equivocators": ["ab", "cd"] })) }),
                "owner: ab cd",
            ),
        ] {
            let found = complaints(json!({}), now);
            assert!(found.contains(expected), "{expected:?} is not in {found:?}");
        }
    }
}
