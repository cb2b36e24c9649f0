//! The settings that a caller has chosen for a world, as the program and every language give them.

use std::collections::BTreeSet;

use serde::Deserialize;

use crate::{CouncilSettings, PeerId, StartError, World};

/// Some of a [`World`]'s settings, which are explained there and in [`CouncilSettings`]. One that is left out
/// has its default in a new world, and may have any value in a world that exists.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "each is named like the setting that it is for")]
pub struct WorldSettings {
    pub rules: Option<String>,
    pub round_ms: Option<u32>,
    pub publisher_bytes_per_s: Option<u32>,
    pub capacity_bytes_per_s: Option<u32>,
    pub certified: Option<bool>,
    pub presence: Option<bool>,
    /// [`parse_voters`] reads these from text.
    #[serde(skip)]
    pub voters: Option<Vec<PeerId>>,
    pub liars_percent: Option<u8>,
    pub seats: Option<u16>,
    pub rollbacks: Option<u8>,
    pub epoch_rounds: Option<u32>,
}

impl WorldSettings {
    /// Changes the settings that were chosen. Another share of liars brings its own default number of seats.
    pub fn apply(self, world: &mut World) {
        fn set<T>(setting: &mut T, chosen: Option<T>) {
            chosen.into_iter().for_each(|it| *setting = it);
        }
        let module = world.module();
        set(&mut world.rules, self.rules);
        module.into_iter().for_each(|hash| world.set_module(hash));
        set(&mut world.round_ms, self.round_ms);
        set(&mut world.publisher_bytes_per_s, self.publisher_bytes_per_s);
        set(&mut world.capacity_bytes_per_s, self.capacity_bytes_per_s);
        set(&mut world.certified, self.certified);
        set(&mut world.presence, self.presence);
        set(&mut world.voters, self.voters);
        let council = &mut world.council;
        if let Some(liars) = self.liars_percent.filter(|&it| it != council.liars_percent) {
            (council.liars_percent, council.seats) = (liars, CouncilSettings::bearing(liars).seats);
        }
        set(&mut council.seats, self.seats);
        set(&mut council.rollbacks, self.rollbacks.map(Some));
        set(&mut council.epoch_rounds, self.epoch_rounds);
    }
}

/// Reads [`World::voters`] from text. Each is a public key, or the word `host` for that key if it is given.
pub fn parse_voters<'a>(
    words: impl IntoIterator<Item = &'a str>,
    host: Option<PeerId>,
) -> Result<Vec<PeerId>, crate::ParseError> {
    let parse = |word: &str| host.filter(|_| word == "host").map_or_else(|| word.parse(), Ok);
    words.into_iter().map(parse).collect()
}

/// Fails unless the `world` that exists has the settings that are `wanted`, and names those that differ.
pub(crate) fn check_same(world: &World, wanted: &World) -> Result<(), StartError> {
    if world.rules_name() != wanted.rules_name() {
        let (world, game) = (world.rules_name().into(), wanted.rules_name().into());
        return Err(StartError::OtherRules { world, game });
    }
    let (has, wants) = (by_name(world), by_name(wanted));
    let names = BTreeSet::from_iter(has.keys().chain(wants.keys()));
    let shown = |all: &toml::Table, name| all.get(name).map_or("unset".into(), ToString::to_string);
    let differing = names.into_iter().filter(|&name| has.get(name) != wants.get(name));
    let differences = Vec::from_iter(
        differing.map(|it| format!("`{it}` is {}, not {}", shown(&has, it), shown(&wants, it))),
    );
    if differences.is_empty() {
        Ok(())
    } else {
        Err(StartError::OtherSettings(differences.join(", and ")))
    }
}

/// Every setting, under the name that callers know. The order of the voters means nothing.
fn by_name(world: &World) -> toml::Table {
    let mut all = toml::Table::try_from(world).expect("settings are plain values");
    all.remove("council");
    all.remove("rules");
    all.extend(toml::Table::try_from(world.council).expect("settings are plain values"));
    let voters = BTreeSet::from_iter(world.voters.iter().map(ToString::to_string));
    all.insert("voters".into(), Vec::from_iter(voters).into());
    all
}
