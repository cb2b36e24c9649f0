//! Changing the settings and the voters of a running world.

use std::time::Duration;

use murmuration_core::{Amendment, MAX_PAYLOAD_BYTES, Naming};
use serde::Deserialize;
use tokio::task::spawn_blocking;

use crate::date::today;
use crate::world::world_file::Place;
use crate::{
    Coded, CommandError, CouncilSettings, ErrorCode, NamedContact, Node, OwnerCommand, OwnerKey,
    PeerId, Pending, Phase, Settings, Voters, World, WorldFile, lock,
};

/// Below this, the largest event with its signature and headers could never be admitted.
pub const MIN_BYTES_PER_S: u32 = 2 * MAX_PAYLOAD_BYTES as u32;
/// How often a peer looks whether the owner has named other lasting contacts.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// New values for some of a running world's [`Settings`]. One that is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "each is named like the setting that it is for")]
pub struct SettingsChange {
    pub publisher_bytes_per_s: Option<u32>,
    pub capacity_bytes_per_s: Option<u32>,
    /// It can only be turned on. Members then have a day to start again with a certificate.
    pub certified: Option<bool>,
    pub clients_read_only: Option<bool>,
    /// A default number of seats follows this.
    pub liars_percent: Option<u8>,
    pub seats: Option<u16>,
    /// `Some(None)`, or `null` in JSON, goes back to the default.
    #[serde(default, deserialize_with = "given")]
    pub rollbacks: Option<Option<u8>>,
    pub epoch_rounds: Option<u32>,
    /// The whole list.
    pub lasting_contacts: Option<Vec<NamedContact>>,
}

fn given<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Option<Option<u8>>, D::Error> {
    Deserialize::deserialize(input).map(Some)
}

/// Why a change of the settings is not known to be in effect.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ChangeError {
    /// No world should have the settings that would result. Nothing was signed.
    #[error("{0}")]
    Unfit(String),
    /// The peer turned the change down, or has not seen it sealed.
    #[error(transparent)]
    Command(#[from] CommandError),
}

impl Coded for ChangeError {
    fn code(&self) -> ErrorCode {
        if let Self::Command(error) = self { error.code() } else { ErrorCode::BadRequest }
    }

    fn retry_after(&self) -> Option<Duration> {
        if let Self::Command(error) = self { error.retry_after() } else { None }
    }
}

impl SettingsChange {
    /// The settings that follow the `old` ones.
    pub fn after(self, old: &Settings) -> Result<Settings, ChangeError> {
        self.checked_after(old).map_err(ChangeError::Unfit)
    }

    fn checked_after(self, old: &Settings) -> Result<Settings, String> {
        let rates = [self.publisher_bytes_per_s, self.capacity_bytes_per_s];
        if rates.iter().flatten().any(|&it| it < MIN_BYTES_PER_S) {
            return Err(format!("a rate must be at least {MIN_BYTES_PER_S} bytes a second"));
        }
        let usual_seats = |liars_percent| CouncilSettings::bearing(liars_percent).seats;
        let own_seats = Some(old.seats).filter(|&it| it != usual_seats(old.liars_percent));
        let liars_percent = self.liars_percent.unwrap_or(old.liars_percent);
        let contacts = self.lasting_contacts.map(|it| it.into_iter().map(String::from).collect());
        let new = Settings {
            revision: old.revision.saturating_add(1),
            publisher_bytes_per_s: self.publisher_bytes_per_s.unwrap_or(old.publisher_bytes_per_s),
            capacity_bytes_per_s: self.capacity_bytes_per_s.unwrap_or(old.capacity_bytes_per_s),
            certified: self.certified.unwrap_or(old.certified),
            clients_read_only: self.clients_read_only.unwrap_or(old.clients_read_only),
            seats: self.seats.or(own_seats).unwrap_or(usual_seats(liars_percent)),
            liars_percent,
            rollbacks: self.rollbacks.unwrap_or(old.rollbacks),
            epoch_rounds: self.epoch_rounds.unwrap_or(old.epoch_rounds),
            lasting_contacts: contacts.or_else(|| old.lasting_contacts.clone()),
        };
        new.check_after(old.revision, old.certified)?;
        if new.council() != old.council() {
            murmuration_forecast::check_council(new.council())?;
        }
        Ok(new)
    }
}

impl OwnerKey {
    /// Gives `world` these settings, once [`Node::enact`] is given this. [`SettingsChange::after`] makes them.
    pub fn amend(&self, world: &World, settings: Settings) -> OwnerCommand {
        OwnerCommand::Amend(Amendment::sign(world, &self.identity(), settings, today()))
    }

    /// Has only these `voters` vote in place of the `present` ones, if [`Node::enact`] is given this within a minute.
    pub fn name_voters(&self, world: &World, present: &Voters, voters: &[PeerId]) -> OwnerCommand {
        OwnerCommand::Name(Naming::sign(world, &self.identity(), present, voters))
    }
}

impl Node {
    /// Who may vote, as far as this peer has followed its world.
    pub fn voters(&self) -> Voters {
        lock(&self.state.peer).voters()
    }

    /// Names the only peers that may vote, of which most must be members, and answers once that is sealed. Those
    /// that it leaves out vote on until enough of the named can.
    pub fn name_voters(
        &self,
        owner: &OwnerKey,
        voters: &[PeerId],
    ) -> Pending<Result<(), CommandError>> {
        self.enact(owner.name_voters(self.world(), &self.voters(), voters))
    }

    /// The settings that stand, as far as this peer has followed its world.
    pub fn settings(&self) -> Settings {
        lock(&self.state.peer).settings()
    }

    /// Changes the world's settings, and answers with them all once that is sealed.
    pub fn change_settings(
        &self,
        owner: &OwnerKey,
        change: SettingsChange,
    ) -> Pending<Result<Settings, ChangeError>> {
        let (reply, answer) = Pending::new(Err(self.unanswered().into()));
        let begun = change.after(&self.settings());
        let begun = begun.map(|new| (self.enact(owner.amend(self.world(), new.clone())), new));
        let outcome = async move {
            let (sealed, new) = begun?;
            Ok(sealed.await.map(|()| new)?)
        };
        self.state.runtime.spawn(async move { drop(reply.send(outcome.await)) });
        answer
    }

    /// Takes each list of lasting contacts that the owner seals, and keeps it in the world's file for later
    /// starts. That waits until the peer is live, since a replay passes lists that may be older than the file's.
    pub(crate) fn follow_lasting_contacts(&self) {
        let (state, roots, mut seen) = (self.state.clone(), self.roots.clone(), None);
        self.until_stopped(async move {
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                let is_live = state.phase.borrow().0 == Phase::Live;
                let Settings { lasting_contacts: sealed, revision, .. } =
                    lock(&state.peer).settings();
                let Some(texts) = sealed.filter(|it| is_live && seen.as_ref() != Some(it)) else {
                    continue;
                };
                let list = Vec::from_iter(seen.insert(texts).iter().flat_map(|it| it.parse()));
                roots.send_modify(|it| it.lasting_contacts = Some(list.clone()));
                lock(&state.peer).expect_lasting_contacts();
                let file = state.world_file.clone();
                _ = spawn_blocking(move || keep(&file, list, revision)).await;
            }
        });
    }
}

fn keep(file: &WorldFile, list: Vec<NamedContact>, revision: u32) {
    if let Place::File(path) = &*lock(&file.home)
        && let Some(saved) = WorldFile::load(path).ok().filter(|it| it == file)
        && let Err(error) = saved.keep_list(path, &list, (!list.is_empty(), revision))
    {
        crate::logging::warn!(%error, "the world has new lasting contacts; get its new file before the next start");
    }
}
