//! Rules that the trial runs to learn what the state alone does not show.

use std::collections::{BTreeMap, BTreeSet};

use murmuration_module::{
    Entry, Failure, Field, Limits, Manifest, Module, ModuleId, Ran, Shape, State, Verdict,
};

use super::doubts::{self, Doubt};
use super::harms::Harms;
use super::losses;
use super::{FAILING_TIMERS, UNTRIED_TIMERS};
use crate::allowance::RESULT_BYTE_STEPS;
use crate::library::{Call, Halt, Library, Rule};
use crate::record::{Kind, key};
use crate::replica::Replica;
use crate::timers::Timer;

/// A table is written back in parts of about this size, which any module has the steps and the memory for.
const PART_BYTES: usize = 1 << 20;
/// Of the entries in JavaScript that may be too dear, so many are measured in each topic, the dearest first.
const MOST_MEASURED: usize = 16;
/// A long number costs as much as this many other bytes, at worst (journal 5701).
const LONG_NUMBER_BYTES: usize = 500;
/// A state that takes over half of a rule to load may become this much dearer. Rules let it grow until about there.
const SLACK: f64 = 1.25;
/// Beyond one of each kind, waiting timers are tried for about five seconds under each module.
const TIMER_STEPS: u64 = 30_000_000_000;
/// Timers that are bare numbers all look like kinds of their own.
const MOST_KINDS: usize = 32;
/// The migration is run again for so many doubts in each topic, and for about a second on samples and five on whole states.
const MOST_DOUBTS: usize = 256;
const DOUBT_STEPS: [u64; 2] = [3_000_000_000, 15_000_000_000];

pub(super) struct Probes<'a> {
    library: &'a mut Library,
    module: ModuleId,
    manifest: &'a Manifest,
    initials: BTreeMap<ModuleId, Option<State>>,
    timer_steps: u64,
    /// Those on samples, and those on whole states.
    doubt_steps: [u64; 2],
}

fn failure(ran: &Ran) -> Option<&str> {
    match &ran.verdict {
        Verdict::Failed(_, words) => Some(words),
        _ => None,
    }
}

/// A failure's words without its place in the source, or any other number, which a patch may well have changed.
fn cause(words: &str) -> String {
    let words = match words.split_once(".rs:") {
        Some((_, rest)) => rest,
        None => words.rsplit_once(" at ").map_or(words, |it| it.0),
    };
    words.replace(|it: char| it.is_ascii_digit(), "")
}

/// The method or the variant that a timer names. One that is a bare value is its own kind.
fn kind_of(call: &str) -> &str {
    let first = call.split([',', ':']).next().unwrap_or(call);
    first.trim_matches(['[', ']', '{', '}', '"'])
}

impl<'a> Probes<'a> {
    pub fn new(library: &'a mut Library, module: ModuleId, manifest: &'a Manifest) -> Self {
        Self {
            library,
            module,
            manifest,
            initials: BTreeMap::new(),
            timer_steps: 0,
            doubt_steps: [0; 2],
        }
    }

    /// There is none if the module is lost.
    pub fn module(&mut self, id: ModuleId) -> Option<Module> {
        Some(self.library.get(id).ok()?.module().clone())
    }

    /// Runs a rule at a replica's place, but on any module and state.
    fn run(
        &mut self,
        (module, state): (ModuleId, &mut State),
        (rule, time_ms): (Rule, u64),
        at: &Replica,
        limits: Limits,
    ) -> Result<Ran, Halt> {
        let (time_ms, position) = (time_ms.max(at.head.time_ms), at.head.position);
        let call = Call { rule, player: None, time_ms, position, topic: at.topic.as_ref() };
        Ok(call.run(self.library.get(module)?, state, limits)?)
    }

    /// The fields' initial values, which a migration from the module's own version gives to an empty state. There are
    /// none if the module cannot be run.
    pub fn initial(&mut self, module: ModuleId) -> Option<State> {
        if !self.initials.contains_key(&module) {
            let found = self.module(module).and_then(|it| {
                let manifest = it.manifest();
                let (mut state, at) = (State::default(), Replica::new(None, module, manifest));
                let rule = Rule::Migrate { from: manifest.version, deleted: &[], inherited: None };
                self.run((module, &mut state), (rule, 0), &at, Limits::LARGE).ok().map(|_| state)
            });
            self.initials.insert(module, found);
        }
        self.initials[&module].clone()
    }

    /// The part of a rule's steps that it takes to load an entry and write it back, or in Rust the whole state.
    fn load(
        &mut self,
        module: ModuleId,
        replica: &Replica,
        entry: Option<&Entry>,
    ) -> Result<(f64, Option<String>), Halt> {
        let (limits, state) = (replica.head.pools.share.limits(), &mut replica.state.clone());
        let ran = self.run((module, state), (Rule::TryOut(entry), 0), replica, limits)?;
        Ok(match ran.verdict {
            Verdict::Failed(Failure::Steps | Failure::Memory, words) => {
                (f64::INFINITY, Some(words))
            }
            // A module of other tools need not know this rule.
            Verdict::Failed(..) => (0.0, None),
            _ => (ran.steps as f64 / limits.steps as f64, None),
        })
    }

    /// Why ordinary rules could not use the state. The owner is not held to what was as unfit `before`, nor to what
    /// `start` makes in JavaScript, such as a map that only screens read.
    pub fn unloadable(
        &mut self,
        before: Option<&Replica>,
        after: &Replica,
        is_start: bool,
    ) -> Result<Option<String>, Halt> {
        let entries = match self.manifest.moves {
            None => vec![None],
            Some(_) if is_start => Vec::new(),
            Some(_) => dear_entries(before, after).into_iter().map(Some).collect(),
        };
        for entry in entries.iter().map(Option::as_ref) {
            let (load, words) = self.load(self.module, after, entry)?;
            // All modules in JavaScript read an entry alike, and those of ABI 1 cannot be asked.
            let (module, mut earlier) = (self.module, |module, it| self.load(module, it, entry));
            let earlier = before.filter(|_| load > 0.5).and_then(|it| {
                earlier(if entry.is_some() { module } else { it.module() }, it).ok()
            });
            if load > earlier.map_or(0.5, |it| (it.0 * SLACK).max(0.5)) {
                let what = entry.map_or("the state".into(), |it| serde_json::json!(it).to_string());
                let why = words.unwrap_or("that takes over half of a rule's steps".into());
                return Ok(Some(format!(
                    "ordinary rules could not load {what:.200}: {why}. Keep whatever is large in a table, with small rows"
                )));
            }
        }
        Ok(None)
    }

    /// The state that the migration makes of one in the place of `before`'s.
    fn migrate(
        &mut self,
        (mut state, is_whole): (State, bool),
        [before, after]: [&Replica; 2],
    ) -> Result<Option<State>, Halt> {
        let mut deleted = before.record.declared();
        deleted.retain(|it| before.state.field(it).is_none());
        if self.manifest.abi == 1 {
            state.reshape(&self.manifest.tables);
        }
        let rule = Rule::Migrate { from: before.head.version, deleted: &deleted, inherited: None };
        let ran = self.run((self.module, &mut state), (rule, 0), after, Limits::LARGE)?;
        self.doubt_steps[usize::from(is_whole)] += ran.steps;
        Ok((ran.verdict == Verdict::Taken).then_some(state))
    }

    /// For each doubt, whether the migration of a state ignores what that is about. Those for which there are no steps
    /// left are missing at the end.
    fn find_ignored(
        &mut self,
        doubts: &[&Doubt],
        (state, is_whole): (&State, bool),
        replicas: [&Replica; 2],
    ) -> Result<Vec<bool>, Halt> {
        let has_steps = |probes: &Self| {
            probes.doubt_steps[usize::from(is_whole)] <= DOUBT_STEPS[usize::from(is_whole)]
        };
        let mut answers = Vec::new();
        if doubts.is_empty() || !has_steps(self) {
            return Ok(answers);
        }
        let Some(usual) = self.migrate((state.clone(), is_whole), replicas)? else {
            return Ok(answers);
        };
        for doubt in doubts {
            answers.push(doubt.is_ignored(state, |varied| {
                let result = self.migrate((varied, is_whole), replicas)?;
                Ok::<_, Halt>(result.map(|it| it.changed(&usual).next().is_none()))
            })?);
            if !has_steps(self) {
                break;
            }
        }
        Ok(answers)
    }

    /// Finds the doubts that are losses. A sample clears most. It may lack a row that leads the migration to a value, so
    /// the others are tried on the whole state.
    pub fn settle(
        &mut self,
        doubts: &[Doubt],
        before: &Replica,
        after: &Replica,
    ) -> Result<Harms, Halt> {
        let (doubts, replicas) = (&doubts[..doubts.len().min(MOST_DOUBTS)], [before, after]);
        let sample = doubts::sample(&before.state, doubts);
        let mut left = Vec::from_iter(doubts);
        let hints = self.find_ignored(&left, (&sample, false), replicas)?;
        let mut hints = hints.into_iter();
        left.retain(|_| hints.next() != Some(false));
        let answers = self.find_ignored(&left, (&before.state, true), replicas)?;
        let mut harms = Harms::default();
        left.iter().zip(answers).filter(|it| it.1).for_each(|it| it.0.confirm(&mut harms));
        Ok(harms)
    }

    /// What the rows that a migration in Rust has left alone would lose once a rule writes them. A table that is
    /// given as a plain object is read and written whole.
    pub fn rewrite_rows(
        &mut self,
        table: &str,
        before: &State,
        after: &Replica,
    ) -> Result<Harms, Halt> {
        let is_kept = |(row, json): &(_, &str)| before.row(table, AsRef::as_ref(row)) == Some(json);
        let (mut rows, nothing) =
            (after.state.rows(table).filter(is_kept).peekable(), State::default());
        let (mut rest, mut harms) = (after.state.clone(), Harms::default());
        rest.delete(table, None);
        while rows.peek().is_some() {
            let mut part = String::new();
            while let Some((row, json)) = rows.next_if(|_| part.len() < PART_BYTES) {
                let mark = if part.is_empty() { "{" } else { "," };
                part.extend([mark, &serde_json::json!(row).to_string(), ":", json]);
            }
            let mut given = rest.clone();
            if given.put(table, None, (part + "}").as_bytes()).is_err() {
                // A row of the greatest depth fits in no object.
                continue;
            }
            let mut written = given.clone();
            let ran = self.run(
                (self.module, &mut written),
                (Rule::TryOut(None), 0),
                after,
                Limits::LARGE,
            )?;
            match failure(&ran) {
                Some(words) => harms.note(vec![table.into()], "unusable", || {
                    format!("some rows of `{table}` could not be used, since {words}")
                }),
                None => harms.merge(losses::between(&given, &written, [&nothing; 2], true).0, ""),
            }
        }
        Ok(harms)
    }

    /// Tells of the waiting timers that would fail if they came due now, one after another. One may need what only comes later, such as a
    /// showdown's values, so it is excused if it fails for the same cause under the `old` module.
    pub fn failing_timers(
        &mut self,
        before: &Replica,
        old: Option<ModuleId>,
        after: &Replica,
    ) -> Result<Harms, Halt> {
        let (mut kinds, mut harms, record) = (BTreeSet::new(), Harms::default(), &before.record);
        let (mut old_state, mut state) = (before.state.clone(), after.state.clone());
        for kind in [Kind::Backlog, Kind::Wish, Kind::Timer] {
            // Each key ends with the serial number, and a wish begins with its timer.
            for (id, bytes) in record.under::<16>(&key(kind, &[])) {
                let Ok(timer) = postcard::from_bytes::<Timer>(bytes) else { continue };
                let call = String::from_utf8_lossy(&timer.json);
                let name = kind_of(&call);
                let is_new_kind = kinds.len() < MOST_KINDS && kinds.insert(name.to_owned());
                if self.timer_steps > TIMER_STEPS && !is_new_kind {
                    harms.note(vec![UNTRIED_TIMERS.into(), name.into()], "untried", || {
                        format!("there was no time to try the waiting {call:.200}")
                    });
                    continue;
                }
                let id = u128::from_be_bytes(id);
                let (time_ms, revealed) = match kind {
                    Kind::Wish => (0, Some(record.bare_result([0; 32], BTreeSet::new()))),
                    Kind::Timer if timer.ends_showdown => {
                        ((id >> 64) as u64, Some(record.result(id as u64)))
                    }
                    Kind::Timer => ((id >> 64) as u64, None),
                    _ if timer.ends_showdown => (0, Some(record.result(id as u64))),
                    _ => (0, record.drawn(id as u64)),
                };
                let rule = (Rule::Timer(&timer.json, revealed.as_deref()), time_ms);
                let result_bytes = revealed
                    .as_ref()
                    .filter(|_| timer.ends_showdown)
                    .map_or(0, |it| it.get().len());
                let prepaid = result_bytes as u64 * RESULT_BYTE_STEPS;
                let mut fails = |module, replica: &Replica, state: &mut State| {
                    let limits = replica.head.pools.share.limits();
                    let limits =
                        Limits { steps: limits.steps + prepaid, prepaid_steps: prepaid, ..limits };
                    let ran = self.run((module, state), rule, replica, limits)?;
                    self.timer_steps += ran.steps;
                    Ok::<_, Halt>(match ran.verdict {
                        Verdict::Taken => None,
                        // Its words are the game's, and a patch may reword them.
                        Verdict::Refused(_) => Some("these rules refuse it".into()),
                        Verdict::Malformed => Some("these rules do not know it".into()),
                        Verdict::Failed(_, words) => Some(words),
                    })
                };
                let earlier = old.and_then(|it| fails(it, before, &mut old_state).ok()?);
                if let Some(words) = fails(after.module(), after, &mut state)?
                    && earlier.is_none_or(|it| cause(&it) != cause(&words))
                {
                    harms.note(vec![FAILING_TIMERS.into(), name.into()], "failing", || {
                        format!("the waiting {call:.200} would fail and be lost: {words:.300}")
                    });
                }
            }
        }
        Ok(harms)
    }
}

/// The entries that may have become too dear for a rule in JavaScript.
fn dear_entries(before: Option<&Replica>, after: &Replica) -> Vec<Entry> {
    let (limits, nothing) = (after.head.pools.share.limits(), State::default());
    let alike = before.filter(|it| it.head.pools.share.limits() == limits);
    let weigh = |entry: Entry| {
        let json = match (after.state.field(&entry.field)?, &entry.row) {
            (Field::Plain(json), None) => json,
            (_, row) => after.state.row(&entry.field, row.as_ref()?)?,
        };
        let weight = || json.len() + LONG_NUMBER_BYTES * Shape::of(json.as_bytes()).long_numbers;
        (json.len() > limits.large_value_bytes()).then(|| (weight(), entry))
    };
    let mut dearest = BTreeSet::new();
    for it in after.state.changed(alike.map_or(&nothing, |it| &it.state)).filter_map(weigh) {
        dearest.insert(it);
        if dearest.len() > MOST_MEASURED {
            dearest.pop_first();
        }
    }
    dearest.into_iter().rev().map(|it| it.1).collect()
}
