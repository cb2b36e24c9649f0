//! Putting tables of events in order, and joining several machines' histories.

use anyhow::{Context, ensure};

use super::{CallRecord, Entry, History, Run, Seen, Stream, millis};
use crate::schedule::Schedule;

impl History {
    /// Joins the histories of the machines that shared one run.
    ///
    /// Where a machine's history is missing or ends early, the calls that the schedule gave it
    /// count as made, with an unknown answer.
    pub fn merge(parts: Vec<History>) -> anyhow::Result<History> {
        let mut table: Vec<Seen> = Vec::new();
        for part in &parts {
            table.extend(&part.events);
            table.sort();
            table.dedup();
        }
        let mut machines: Vec<_> = parts.iter().map(|part| part.runner.machine).collect();
        machines.sort_unstable();
        ensure!(machines.is_sorted_by(|a, b| a < b), "one machine's history is given twice");

        let mut parts = parts.into_iter().map(|part| part.renumbered(&table));
        let mut whole = parts.next().context("there is no history to check")?;
        for part in parts {
            whole.take_in(part)?;
        }
        whole.events = table;
        whole.complete &= machines.len() >= whole.runner.machines as usize;
        if !whole.complete {
            whole.assume_planned_calls();
        }
        Ok(whole)
    }

    /// The same history, with its table sorted by key.
    pub(super) fn sorted(self) -> History {
        let mut events = self.events.clone();
        events.sort();
        let history = self.renumbered(&events);
        History { events, ..history }
    }

    /// The same streams as runs of `table`, which is sorted and has all their events.
    fn renumbered(mut self, table: &[Seen]) -> History {
        let find = |event| table.binary_search(event).expect("the table has every event") as u32;
        let indexes: Vec<u32> = self.events.iter().map(find).collect();
        // How many events from each one on stay consecutive, so that a run is moved in one step.
        let mut together = vec![1; indexes.len()];
        for old in (1..indexes.len()).rev() {
            if indexes[old - 1] + 1 == indexes[old] {
                together[old - 1] += together[old];
            }
        }
        for stream in &mut self.streams {
            for entry in std::mem::take(&mut stream.entries) {
                let Entry::Run(run) = entry else {
                    stream.entries.push(entry);
                    continue;
                };
                let mut done = 0;
                while done < run.count {
                    let old = (run.first + done) as usize;
                    let count = together[old].min(run.count - done);
                    let position = run.position.saturating_add(done.into());
                    stream.push_run(Run { first: indexes[old], position, count });
                    done += count;
                }
            }
        }
        History { events: Vec::new(), ..self }
    }

    fn take_in(&mut self, part: History) -> anyhow::Result<()> {
        ensure!(
            part.scenario == self.scenario && part.plan == self.plan,
            "these histories are of different runs: their scenarios, options or seeds differ"
        );
        for (peer, (ours, theirs)) in self.streams.iter_mut().zip(part.streams).enumerate() {
            if theirs != Stream::default() {
                ensure!(*ours == Stream::default(), "two histories both record peer {peer}");
                *ours = theirs;
            }
        }
        ensure!(part.runner.start_unix_us == self.runner.start_unix_us, "these runs began apart");
        ensure!(part.runner.regions == self.runner.regions, "these runs had different --hosts");
        self.runner.usage.extend(part.runner.usage);
        self.runner.timings.merge(&part.runner.timings);
        self.calls.extend(part.calls);
        self.complete &= part.complete;
        self.runner.clock_error = self.runner.clock_error.max(part.runner.clock_error);
        self.runner.ordered_calls &= part.runner.ordered_calls;
        for note in part.runner.notes {
            if !self.runner.notes.contains(&note) {
                self.runner.notes.push(note);
            }
        }
        Ok(())
    }

    fn assume_planned_calls(&mut self) {
        let recorded = self.calls.len();
        for call in Schedule::new(&self.scenario).calls() {
            let record = self.calls.entry(call.number).or_insert(CallRecord {
                peer: call.peer,
                scheduled: millis(call.at),
                made: millis(call.at),
                bytes: call.bytes,
                tries: 1,
                ..CallRecord::default()
            });
            // The record may have ended before this retry.
            record.tries = record.tries.max(record.refusals + u8::from(call.retry));
        }
        self.runner.notes.push(format!(
            "a machine's history is missing or ends early; {} planned calls count as unanswered",
            self.calls.len() - recorded
        ));
    }
}
