//! Rules that the trial runs to learn what the state alone does not show.

use std::collections::{BTreeMap, BTreeSet};

use murmuration_module::{
    Entry, Failure, Field, Limits, Manifest, ModuleId, Ran, Shape, State, Verdict,
};

use super::losses::{self, Losses};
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
/// Beyond one of each kind, waiting timers are tried for about a second.
const TIMER_STEPS: u64 = 3_000_000_000;
/// Timers that are bare numbers all look like kinds of their own.
const MOST_KINDS: usize = 32;

pub(super) struct Probes<'a> {
    library: &'a mut Library,
    module: ModuleId,
    manifest: &'a Manifest,
    initials: BTreeMap<ModuleId, Option<State>>,
    timer_steps: u64,
}

fn failure(ran: &Ran) -> Option<&str> {
    match &ran.verdict {
        Verdict::Failed(_, words) => Some(words),
        _ => None,
    }
}

impl<'a> Probes<'a> {
    pub fn new(library: &'a mut Library, module: ModuleId, manifest: &'a Manifest) -> Self {
        Self { library, module, manifest, initials: BTreeMap::new(), timer_steps: 0 }
    }

    /// There is none if the module is lost.
    pub fn manifest(&mut self, module: ModuleId) -> Option<Manifest> {
        Some(self.library.get(module).ok()?.module().manifest().clone())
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
            let found = self.manifest(module).and_then(|manifest| {
                let (mut state, at) = (State::default(), Replica::new(None, module, &manifest));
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

    /// What the rows that a migration in Rust has left alone would lose once a rule writes them. A table that is
    /// given as a plain object is read and written whole.
    pub fn rewrite_rows(
        &mut self,
        table: &str,
        before: &State,
        after: &Replica,
    ) -> Result<Result<Losses, String>, Halt> {
        let is_kept = |(row, json): &(_, &str)| before.row(table, AsRef::as_ref(row)) == Some(json);
        let (mut rows, nothing) =
            (after.state.rows(table).filter(is_kept).peekable(), State::default());
        let mut rest = after.state.clone();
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
            if let Some(words) = failure(&ran) {
                return Ok(Err(format!("some rows of `{table}` could not be used, since {words}")));
            }
            let losses = losses::between(&given, &written, [&nothing; 2]);
            if !losses.is_empty() {
                return Ok(Ok(losses));
            }
        }
        Ok(Ok(Losses::new()))
    }

    /// Tells of a waiting timer that would fail if it came due now, and would not under the `old` module.
    pub fn failing_timer(
        &mut self,
        before: &Replica,
        old: Option<ModuleId>,
        after: &Replica,
    ) -> Result<Option<String>, Halt> {
        let (mut kinds, record) = (BTreeSet::new(), &before.record);
        for kind in [Kind::Timer, Kind::Backlog, Kind::Wish] {
            // Each key ends with the serial number, and a wish begins with its timer.
            for (id, bytes) in record.under::<16>(&key(kind, &[])) {
                let Ok(timer) = postcard::from_bytes::<Timer>(bytes) else { continue };
                let name = timer.json.split(|it| b",:".contains(it)).next().map(<[u8]>::to_vec);
                let is_new_kind = kinds.len() < MOST_KINDS && kinds.insert(name);
                if self.timer_steps > TIMER_STEPS && !is_new_kind {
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
                let mut fails = |module, replica: &Replica| {
                    let limits = replica.head.pools.share.limits();
                    let limits =
                        Limits { steps: limits.steps + prepaid, prepaid_steps: prepaid, ..limits };
                    let ran =
                        self.run((module, &mut replica.state.clone()), rule, replica, limits)?;
                    self.timer_steps += ran.steps;
                    let is_unknown = ran.verdict == Verdict::Malformed;
                    let words =
                        failure(&ran).or(is_unknown.then_some("these rules do not know it"));
                    Ok::<_, Halt>(words.map(String::from))
                };
                if let Some(words) = fails(after.module(), after)?
                    && !old.is_some_and(|it| matches!(fails(it, before), Ok(Some(_))))
                {
                    let call = String::from_utf8_lossy(&timer.json);
                    return Ok(Some(format!(
                        "a timer such as the waiting {call:.200} would fail and be lost: {words}"
                    )));
                }
            }
        }
        Ok(None)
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
