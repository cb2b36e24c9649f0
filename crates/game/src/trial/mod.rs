//! The one check before the owner signs: what would a patch lose?
//!
//! It runs on a copy, at the owner's peer alone, and is never replayed. So it may change in any release, while
//! whatever [`Replica::migrate`] refuses is fixed by the ABI.

mod doubts;
mod harms;
mod losses;
mod migrations;
mod paths;
mod probes;

use bytes::Bytes;
use murmuration_module::{Field, Language, Manifest, Module, ModuleId, State};

use self::harms::Harms;
use self::probes::Probes;
use crate::game::{Game, topics_of};
use crate::library::Halt;
use crate::replica::{Note, Replica, Stage};
use crate::share::Share;
use crate::terms::Terms;
use crate::{Outcome, inherit};

/// The names of what the owner may accept besides a field.
const FEWER_STEPS: &str = "fewer-steps";
const FAILING_TIMERS: &str = "failing-timers";
const UNTRIED_TIMERS: &str = "untried-timers";
const SKIPPED_MIGRATION: &str = "skipped-migration";

const LANGUAGE_IN_DOUBT: &str = "the stored game has values such as Python wrote for a set or a tuple, which a player could \
    also store in Node.js. Say which language stored it, with `static storedBy = \"python\"` or \"node\" in the rules";

/// What a patch is tried on.
#[derive(Clone, Copy)]
pub(crate) enum Subject<'a> {
    /// The world's beginning, or a snapshot of native rules.
    Origin(Option<&'a Bytes>),
    Game(&'a Game),
}

/// Tries an activation in every topic. The inner error says why it must not be signed.
pub(crate) fn try_out(
    stage: &mut Stage,
    subject: Subject,
    terms: Terms,
    accepted: &[String],
) -> Result<Result<(), String>, Halt> {
    let manifest = stage.library.get(terms.module())?.module().manifest().clone();
    let (before, after) = match subject {
        Subject::Origin(native) if is_language_in_doubt(native, terms.module(), &manifest) => {
            return Ok(Err(LANGUAGE_IN_DOUBT.into()));
        }
        Subject::Origin(native) => match Game::begin(stage, terms.module(), native, None)? {
            Ok(game) => (inherited(native, terms.module(), &manifest), game),
            Err(why) => return Ok(Err(why)),
        },
        Subject::Game(game) => {
            let mut copy = game.clone();
            copy.activate(stage, terms)?;
            (game.replicas.iter().map(|it| Replica::clone(it)).collect(), copy)
        }
    };
    for note in stage.notes.drain(..) {
        if let Note::Activated(_, Outcome::Illegal(why)) = note {
            return Ok(Err(why));
        }
    }
    let is_first = matches!(subject, Subject::Origin(_));
    let probes = Probes::new(stage.library, terms.module(), &manifest);
    let mut trial = Trial { probes, manifest: &manifest, is_first, harms: Harms::default() };
    for (place, after) in after.replicas.iter().enumerate() {
        let old = before.get(place).filter(|_| !is_first);
        if let Some(why) = trial.probes.unloadable(old, after, before.is_empty())? {
            return Ok(Err(format!("{why}{}", in_topic(after))));
        }
        before.get(place).map(|before| trial.compare(before, after)).transpose()?;
    }
    Ok(trial.harms.verdict(accepted))
}

/// The replicas of a stored game before their migration.
fn inherited(native: Option<&Bytes>, module: ModuleId, manifest: &Manifest) -> Vec<Replica> {
    let topics = topics_of(manifest).unwrap_or_default();
    let blank = topics.into_iter().map(|it| Replica::new(it, module, manifest)).collect();
    let heirs = native.and_then(|it| inherit::read(it, blank, manifest).ok());
    heirs.into_iter().flat_map(|it| it.1).map(|it| it.0).collect()
}

/// Whether a stored game would be read as Python's, and another state would come of reading it as that of Node.js.
/// Only rules in JavaScript can say which it is.
fn is_language_in_doubt(native: Option<&Bytes>, module: ModuleId, manifest: &Manifest) -> bool {
    if native.is_none() || manifest.stored_by.is_some() || manifest.moves.is_none() {
        return false;
    }
    let named = Manifest { stored_by: Some(Language::Node), ..manifest.clone() };
    let [guessed, plain] = [manifest, &named].map(|it| inherited(native, module, it));
    guessed.iter().zip(&plain).any(|(guessed, plain)| guessed.hash() != plain.hash())
}

fn in_topic(replica: &Replica) -> String {
    replica.topic.iter().map(|it| format!(" (in the topic {it})")).collect()
}

struct Trial<'a> {
    probes: Probes<'a>,
    manifest: &'a Manifest,
    /// No module has run the game before.
    is_first: bool,
    harms: Harms,
}

impl Trial<'_> {
    fn note(&mut self, name: &str, kind: &'static str, replica: &Replica, words: String) {
        self.harms.note(vec![name.into()], kind, || words + &in_topic(replica));
    }

    fn compare(&mut self, before: &Replica, after: &Replica) -> Result<(), Halt> {
        let old_module = Some(before.module()).filter(|_| !self.is_first);
        let old = old_module.and_then(|it| self.probes.module(it));
        let initial = self.probes.initial(after.module()).unwrap_or_default();
        let old_initial = match old_module.map(|it| self.probes.initial(it)) {
            // With that module lost, only ABI 2 can tell a new field from a deleted one.
            Some(None) if before.record.abi() == 1 => initial.clone(),
            known => known.flatten().unwrap_or_default(),
        };
        let (is_rust, place) = (self.manifest.moves.is_none(), in_topic(after));
        let initials = [&old_initial, &initial];
        let (losses, doubts) = losses::between(&before.state, &after.state, initials, is_rust);
        self.harms.merge(losses, &place);
        self.harms.merge(self.probes.settle(&doubts, before, after)?, &place);
        for table in self.manifest.tables.iter().filter(|_| is_rust) {
            self.harms.merge(self.probes.rewrite_rows(table, &before.state, after)?, &place);
        }
        self.compare_rules(old.as_ref(), before, after);

        let [had, has] =
            [before.head.pools.share, Share::of(self.manifest)].map(|it| it.limits().steps);
        if has < had {
            let words = format!(
                "the topics would share their steps, so a rule would have {has} in place of {had}"
            );
            self.harms.note_once(FEWER_STEPS, &words);
        }
        self.harms.merge(self.probes.failing_timers(before, old_module, after)?, &place);
        Ok(())
    }

    /// Finds what no state shows. There is no `old` module in a stored game, or if it is lost.
    fn compare_rules(&mut self, old: Option<&Module>, before: &Replica, after: &Replica) {
        let Manifest { abi, version, tables, declared, .. } = self.manifest;
        let is_new_version = *version > before.head.version;
        let was_hidden = |name: &String| {
            old.map(Module::manifest).is_some_and(|it| {
                it.declared.methods.contains(name)
                    || it.moves.iter().any(|it| it.contains_key(name))
            })
        };
        for name in declared.methods.iter().filter(|it| !was_hidden(it)) {
            if after.state.field(name).is_some() {
                let words = format!(
                    "the stored field `{name}` would hide the method or getter of that name, unless a migration deletes it"
                );
                self.note(name, "hiding", after, words);
            }
        }
        let is_list = |state: &State, name| matches!(state.field(name), Some(Field::Plain(it)) if it.starts_with('['));
        for name in
            tables.iter().filter(|it| *abi == 1 && is_new_version && is_list(&before.state, it))
        {
            let words = format!(
                "under ABI 1 a migration would find an object in place of the array `{name}`, so build the rules with this release"
            );
            self.note(name, "reshaped", after, words);
        }
        let new = self.probes.module(after.module()).filter(|_| !is_new_version);
        if old.zip(new).is_some_and(|(old, new)| migrations::has_changed(old, &new)) {
            let words = "`migrate` has changed, and would not run unless `static version`, or `VERSION` in Rust, is raised";
            self.harms.note_once(SKIPPED_MIGRATION, words);
        }
    }
}
