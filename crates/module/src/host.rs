//! The calls that a module may make. Each is paid for before it is done.

use bytes::Bytes;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use crate::instrument::layout::{BASE, FLOOR_BYTES, MARKS, PAGE};
use crate::limits::*;
use crate::{Failure, Memory, Showdown, State, Timer, Verdict, json, state};

/// In JavaScript, the smallest usual entry that takes all of a rule's steps has about twice this.
const BURDEN_BYTES: usize = 500_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Import {
    Input,
    Get,
    Put,
    Delete,
    Next,
    Fields,
    Count,
    Inherited,
    Say,
}

/// Each import with its name, its number of parameters, and whether it has a result.
const IMPORTS: [(Import, &str, u32, bool); 9] = [
    (Import::Input, "input", 2, true),
    (Import::Get, "get", 4, true),
    (Import::Put, "put", 4, false),
    (Import::Delete, "delete", 2, false),
    (Import::Next, "next", 5, true),
    (Import::Fields, "fields", 2, true),
    (Import::Count, "count", 2, true),
    (Import::Inherited, "inherited", 3, true),
    (Import::Say, "say", 3, false),
];

impl Import {
    pub fn named(name: &str) -> Option<Self> {
        IMPORTS.iter().find(|it| it.1 == name).map(|it| it.0)
    }

    pub fn signature(self) -> (u32, bool) {
        let (_, _, parameters, has_result) = IMPORTS[self as usize];
        (parameters, has_result)
    }
}

/// Why the host stops a rule.
pub(crate) struct Halt {
    pub failure: Failure,
    pub words: String,
}

fn bad(words: impl std::fmt::Display) -> Halt {
    Halt { failure: Failure::BadCall, words: words.to_string() }
}

/// The host's side of one running rule.
pub struct Host {
    /// `init` has none.
    pub(crate) state: Option<State>,
    pub(crate) input: Bytes,
    pub(crate) inherited: Option<Bytes>,
    /// What is left of each but the steps, which the code counts.
    pub(crate) left: Limits,
    /// Under ABI 1 no write may pass the state's limits. Later ones judge the state that the rule leaves.
    pub(crate) is_abi_1: bool,
    pub(crate) manifest: Option<String>,
    pub(crate) verdict: Verdict,
    pub(crate) timers: Vec<Timer>,
    pub(crate) told: Vec<String>,
    pub(crate) log: Vec<String>,
    /// With the price of the call that it came from.
    pub(crate) halt: Option<(Halt, u64)>,
    /// The size and the key of the largest entry that it has read, if that is worth naming.
    pub(crate) largest: Option<(usize, String)>,
}

impl Default for Host {
    fn default() -> Self {
        Self::new(None, Bytes::new(), Limits::INIT)
    }
}

/// One call's view of the module's memory, and its bill.
struct Guest<'a> {
    memory: &'a mut dyn Memory,
    steps: u64,
    price: u64,
}

impl Guest<'_> {
    fn pay(&mut self, price: u64) -> Result<(), Halt> {
        self.price += price;
        (self.price <= self.steps)
            .then_some(())
            .ok_or_else(|| Halt { failure: Failure::Steps, words: String::new() })
    }

    /// Where a range of the module's lies in the engine's memory.
    fn place(&self, at: u32, length: u32) -> Result<usize, Halt> {
        let end = u64::from(at) + u64::from(length);
        let is_inside =
            end <= FLOOR_BYTES.into() || end + u64::from(BASE) <= self.memory.size() as u64;
        is_inside
            .then(|| (BASE + at) as usize)
            .ok_or_else(|| bad("it gave the host an address outside its memory"))
    }

    fn take(&mut self, at: u32, length: u32) -> Result<Vec<u8>, Halt> {
        let place = self.place(at, length)?;
        self.pay(u64::from(length) * price::CHECKED_BYTE)?;
        let mut bytes = vec![0; length as usize];
        self.memory.read(place, &mut bytes);
        Ok(bytes)
    }

    fn key(&mut self, at: u32, length: u32) -> Result<String, Halt> {
        String::from_utf8(self.take(at, length)?)
            .map_err(|_| bad("the name of a field or a row is not UTF-8"))
    }

    /// Copies as much as there is room for, and gives the whole length, or -1.
    fn give(&mut self, at: u32, room: u32, bytes: Option<&[u8]>) -> Result<i32, Halt> {
        let Some(bytes) = bytes else { return Ok(-1) };
        let given = &bytes[..bytes.len().min(room as usize)];
        if !given.is_empty() {
            let place = self.place(at, given.len() as u32)?;
            self.pay(given.len() as u64 / 8)?;
            self.memory.write(place, given);
            for page in at / PAGE..=(at + given.len() as u32 - 1) / PAGE {
                self.memory.write((MARKS + page) as usize, &[1]);
            }
        }
        Ok(bytes.len() as i32)
    }

    /// Pays for the way to an entry, and gives its value.
    fn walk<'a>(
        &mut self,
        state: &'a State,
        field: &str,
        row: Option<&str>,
        each_fork: u64,
    ) -> Result<Option<&'a [u8]>, Halt> {
        let (forks, value) = state.store().find(&state::key(field, row));
        self.pay(u64::from(forks + 1) * each_fork).map(|()| value)
    }
}

fn names(key: &str) -> (&str, Option<&str>) {
    key.split_once('\0').map_or((key, None), |(field, row)| (field, Some(row)))
}

fn words(bytes: &[u8]) -> String {
    let mut text = String::from_utf8_lossy(bytes).into_owned();
    text.truncate(text.floor_char_boundary(MAX_WORDS_BYTES));
    text
}

fn take_one(left: &mut usize, what: &str) -> Result<(), Halt> {
    *left = left.checked_sub(1).ok_or_else(|| bad(format_args!("it has too many {what}")))?;
    Ok(())
}

impl Host {
    pub(crate) fn new(state: Option<State>, input: Bytes, left: Limits) -> Self {
        let (timers, told, log) = Default::default();
        let verdict = Verdict::Taken;
        Self {
            state,
            input,
            inherited: None,
            left,
            is_abi_1: true,
            manifest: None,
            verdict,
            timers,
            told,
            log,
            halt: None,
            largest: None,
        }
    }

    /// The likely cause if a rule has run out of steps, as words to add.
    pub(crate) fn burden(&self) -> Option<String> {
        let (bytes, key) = self.largest.as_ref()?;
        let (size, (field, row)) = (bytes / 1000, names(key));
        Some(match row {
            None => {
                format!("; it read all {size} kB of the field {field:.80}, so make that a table")
            }
            Some(_) => format!("; it read a row of {size} kB in {field:.80}, so split that"),
        })
    }

    /// Answers the import `host.call`, given its six `i32` arguments and its `i64`.
    pub fn call(&mut self, memory: &mut dyn Memory, arguments: [i32; 6], steps: i64) -> i64 {
        let [import, arguments @ ..] = arguments.map(|it| it as u32);
        // The price must fit in the answer's upper half.
        let mut guest = Guest { memory, steps: steps.clamp(0, i32::MAX.into()) as u64, price: 0 };
        match guest
            .pay(price::HOST)
            .and_then(|()| self.answer(&mut guest, IMPORTS[import as usize].0, arguments))
        {
            Ok(result) => (guest.price << 32 | u64::from(result as u32)) as i64,
            Err(halt) => {
                self.halt = Some((halt, guest.price));
                -1
            }
        }
    }

    fn state(&mut self) -> Result<&mut State, Halt> {
        self.state.as_mut().ok_or_else(|| bad("only a rule has a state"))
    }

    fn count_written(&mut self, bytes: u32) -> Result<(), Halt> {
        let left = self.left.written_bytes.checked_sub(bytes.into());
        self.left.written_bytes = left.ok_or_else(|| bad("it writes more than one rule may"))?;
        Ok(())
    }

    /// Refuses to let a large entry grow once the rule has taken half of its steps.
    fn check_growth(
        &mut self,
        guest: &Guest,
        (field, row): (&str, Option<&str>),
        bytes: usize,
    ) -> Result<(), Halt> {
        let taken = self.left.steps.saturating_sub(guest.steps);
        let is_late = taken.saturating_sub(self.left.prepaid_steps) > self.left.growing_steps;
        let old = self.state()?.store().get(&state::key(field, row)).map_or(0, <[u8]>::len);
        if is_late && bytes > old {
            let advice = if row.is_some() { "Split its rows" } else { "Make it a table" };
            return Err(bad(format_args!(
                "{field:.80} may not grow to {bytes} bytes in a rule that has taken over half of its steps. {advice}, or spread the work over timers"
            )));
        }
        Ok(())
    }

    fn answer(
        &mut self,
        guest: &mut Guest,
        import: Import,
        [a, b, c, d, e]: [u32; 5],
    ) -> Result<i32, Halt> {
        match import {
            Import::Input => guest.give(a, b, Some(&self.input)),
            Import::Get => {
                let (key, state) = (guest.key(a, b)?, self.state()?);
                let (field, row) = names(&key);
                let value = guest.walk(state, field, row, price::FORK_READ)?;
                let (bytes, given) = (value.map_or(0, <[u8]>::len), guest.give(c, d, value));
                if bytes > self.largest.as_ref().map_or(BURDEN_BYTES, |it| it.0) {
                    self.largest = Some((bytes, key));
                }
                given
            }
            Import::Put => {
                let key = guest.key(a, b)?;
                let (field, row) = names(&key);
                if d as usize > MAX_VALUE_BYTES {
                    return Err(bad(format_args!(
                        "{field:.80} is too large for one entry. Make it a table"
                    )));
                }
                if d as usize > self.left.large_value_bytes() {
                    self.check_growth(guest, (field, row), d as usize)?;
                }
                let value = guest.take(c, d)?;
                self.count_written(b + d)?;
                guest.walk(self.state()?, field, row, price::FORK_WRITTEN)?;
                let is_bounded = self.is_abi_1;
                self.state()?.write(field, row, &value, is_bounded).map_err(bad).map(|()| 0)
            }
            Import::Delete => {
                let (key, state) = (guest.key(a, b)?, self.state()?);
                let (field, row) = names(&key);
                guest.walk(state, field, row, price::FORK_WRITTEN)?;
                state.delete(field, row);
                Ok(0)
            }
            Import::Next => {
                let (key, state) = (guest.key(a, b)?, self.state()?);
                let (field, row) = names(&key);
                guest.walk(state, field, row, 2 * price::FORK_READ)?;
                let found = match c {
                    0 => state.rows_between(field, row, None).next(),
                    _ => state.rows_between(field, None, row).next_back(),
                };
                let Some((row, _)) = found else { return Ok(-1) };
                guest.pay(row.len() as u64)?;
                guest.walk(state, field, Some(&row), 2 * price::FORK_READ)?;
                guest.give(d, e, Some([field, "\0", &row].concat().as_bytes()))
            }
            Import::Fields => {
                let (state, mut list) = (&*self.state()?, Vec::new());
                for (name, _) in state.fields() {
                    guest.pay(name.len() as u64 * price::CHECKED_BYTE)?;
                    guest.walk(state, name, None, 2 * price::FORK_READ)?;
                    list.push(json::string(name));
                }
                guest.give(a, b, Some(format!("[{}]", list.join(",")).as_bytes()))
            }
            Import::Count => {
                let (key, state) = (guest.key(a, b)?, self.state()?);
                guest.walk(state, &key, Some(""), price::FORK_READ)?;
                Ok(state.count(&key) as i32)
            }
            Import::Inherited => {
                let Some(whole) = &self.inherited else { return Ok(-1) };
                guest.give(b, c, whole.get(a as usize..)).map(|_| whole.len() as i32)
            }
            Import::Say => {
                if c as usize > MAX_SAID_BYTES && matches!(a, 0 | 4 | 5) {
                    return Err(bad(format_args!(
                        "a timer, news or a manifest is over {MAX_SAID_BYTES} bytes"
                    )));
                }
                let length =
                    if matches!(a, 0 | 4 | 5) { c } else { c.min(MAX_WORDS_BYTES as u32 + 4) };
                let said = guest.take(b, length)?;
                self.say(guest, a, &said).map(|()| 0)
            }
        }
    }

    /// A timer's or news' JSON. Under ABI 1 it may not have the one key that `RawValue` refuses.
    fn keep(&self, json: &str) -> serde_json::Result<String> {
        match self.is_abi_1 {
            true => _ = serde_json::from_str::<&RawValue>(json)?,
            false => serde_json::to_writer(std::io::sink(), &json::Verbatim(json))?,
        }
        Ok(json.trim_ascii().into())
    }

    fn say(&mut self, guest: &mut Guest, kind: u32, said: &[u8]) -> Result<(), Halt> {
        #[derive(Deserialize)]
        struct Wish {
            after_ms: u64,
            showdown: Option<Showdown>,
            #[serde(default)]
            draw: bool,
        }
        let checked = |what| {
            json::checked(said).map_err(|why| bad(format_args!("{what} is not valid: {why}")))
        };
        if matches!(kind, 4 | 5) {
            guest.pay(price::SAID)?;
            self.count_written(said.len() as u32)?;
        }
        match (kind, &self.verdict) {
            (0, _) if self.state.is_none() => self.manifest = Some(checked("the manifest")?.into()),
            (1, Verdict::Taken) => self.verdict = Verdict::Refused(words(said)),
            (2, Verdict::Taken) => self.verdict = Verdict::Malformed,
            (1 | 2, _) | (3, Verdict::Failed(..)) => {}
            (3, _) => self.verdict = Verdict::Failed(Failure::Said, words(said)),
            (4, _) => {
                take_one(&mut self.left.timers, "timers")?;
                let (text, unfit) =
                    (checked("a timer")?, |why| bad(format_args!("a timer is not valid: {why}")));
                let (Wish { after_ms, showdown, draw }, IgnoredAny) =
                    serde_json::from_str(text).map_err(unfit)?;
                let call = json::parts(text).and_then(|it| Some(it.get(1)?.1));
                let call = self.keep(call.unwrap_or_default()).map_err(unfit)?;
                if draw && (after_ms > 0 || showdown.is_some()) {
                    return Err(bad("a draw has no delay and no showdown"));
                }
                self.timers.push(Timer { after_ms, showdown, draw, call });
            }
            (5, _) => {
                take_one(&mut self.left.told, "pieces of news")?;
                self.told.push(self.keep(checked("a piece of news")?).map_err(bad)?);
            }
            (6, _) => self.log.extend((self.log.len() < MAX_LOG_LINES).then(|| words(said))),
            _ => return Err(bad(format_args!("it said something of kind {kind}"))),
        }
        Ok(())
    }
}
