//! The file that lets a peer into a world, and the key that rules it.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fmt, fs};

use murmuration_core::{Founding, Identity, World};
use serde::{Deserialize, Serialize};

use crate::disk::secret_file::{is_present, read_key, write_key, write_whole};
use crate::{FileError, NamedContact, PeerId, lock, random, write_secret};

const FORMAT: i64 = 2;
const MAX_RULES_BYTES: usize = 128;
const PREAMBLE: &str = "\
# A Murmuration world. Whoever has this file can join it, so share it as you would a password.
# Changing any value but `lasting_contacts` makes it a different world.
";

/// A world's settings and its invite secret.
#[derive(Clone)]
pub struct WorldFile {
    /// The public settings.
    pub world: World,
    /// Peers that the owner runs or trusts, and that keep their addresses. Any peer can find the world
    /// through them, and believes a majority of them about a checkpoint. They are no part of the
    /// world's identity, so copies of the file may list different ones.
    pub lasting_contacts: Vec<NamedContact>,
    /// In a guest's file: those are the owner's list, and not only a host that has named itself.
    pub(crate) has_owners_list: bool,
    /// In a guest's file: the last revision of the settings that the list is known to be no older than.
    pub(crate) list_revision: u32,
    pub(crate) invite: [u8; 32],
    pub(crate) founder: Option<PeerId>,
    /// It is unknown in a copy from before the founding.
    pub(crate) founding: Option<Founding>,
    pub(crate) home: Home,
}

/// Files are equal if they have the same settings and invite, whatever they know of the founding.
impl PartialEq for WorldFile {
    fn eq(&self, other: &Self) -> bool {
        (&self.world, self.invite) == (&other.world, other.invite)
    }
}

impl Eq for WorldFile {}

/// The file's layout. The settings pass through a table so that the owner's key can be in hex.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Layout {
    format: i64,
    invite: String,
    owner: String,
    #[serde(default)]
    lasting_contacts: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    voters: Vec<String>,
    settings: toml::Table,
    founder: Option<Founder>,
}

/// A table of its own, so that it can be appended.
#[derive(Serialize, Deserialize)]
struct Founder {
    id: String,
    founding: Option<String>,
    /// It stands here because earlier releases refuse an unknown key anywhere else.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_owners_list: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    list_revision: Option<u32>,
}

impl WorldFile {
    pub(crate) fn new(world: World, invite: [u8; 32]) -> Self {
        let home = Home::new(Place::Memory(Vec::new()).into());
        let (lasting_contacts, has_owners_list, list_revision, founder, founding) =
            Default::default();
        Self {
            world,
            lasting_contacts,
            has_owners_list,
            list_revision,
            invite,
            founder,
            founding,
            home,
        }
    }

    fn at(self, place: Place) -> Self {
        Self { home: Home::new(place.into()), ..self }
    }

    /// Whether a peer of one file can be in the same world as a peer of the other.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self == other && self.founding.zip(other.founding).is_none_or(|(own, other)| own == other)
    }

    /// A new world with the default settings, and its owner's key.
    pub fn generate() -> (Self, OwnerKey) {
        let owner = OwnerKey(random());
        (Self::new(World::new(owner.identity().id()), random()), owner)
    }

    /// Makes a new world, and saves it to `path` and its owner's key to [`Self::owner_key_path`].
    pub fn create(path: &Path, adjust: impl FnOnce(&mut World)) -> Result<Self, FileError> {
        let (mut file, owner) = Self::generate();
        adjust(&mut file.world);
        check(&file.world).map_err(invalid(path))?;
        murmuration_forecast::check_council(file.world.council).map_err(invalid(path))?;
        if is_present(path)? {
            return Err(FileError::Exists(path.to_owned()));
        }
        // The key goes first: a world without its key could be used, and regretted much later.
        owner.save(&Self::owner_key_path(path))?;
        file.save(path)?;
        Ok(file)
    }

    /// Where [`Self::create`] puts the owner's key: `PATH.owner-key`.
    pub fn owner_key_path(path: &Path) -> PathBuf {
        path.with_added_extension("owner-key")
    }

    /// Whether this came from a ticket. That names the owner as its founder, so no peer can found with it.
    pub(crate) fn is_guests(&self) -> bool {
        self.founder == Some(self.world.owner)
    }

    /// Writes a new file with mode 0600. If the world had no file, its founding will be recorded in this one.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let (mut file, mut home) = (self.clone(), lock(&self.home));
        if let Place::Memory(founders) = &*home
            && let Some(&(_, founder, founding)) =
                founders.iter().find(|it| it.0 == file.world.id())
        {
            file.founder.get_or_insert(founder);
            file.founding.get_or_insert(founding);
        }
        write_secret(path, file.to_text().as_bytes())?;
        if !matches!(*home, Place::File(_)) {
            *home = Place::File(crate::disk::secret_file::anchored(path)?);
        }
        Ok(())
    }

    /// Reads a world file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let bytes = fs::read(path).map_err(FileError::at(path))?;
        let file = Self::from_text(&String::from_utf8_lossy(&bytes)).map_err(invalid(path))?;
        Ok(file.at(Place::File(crate::disk::secret_file::anchored(path)?)))
    }

    /// Changes the lasting contacts in a world file, and returns the file as it then is.
    pub fn edit_lasting_contacts(
        path: &Path,
        edit: impl FnOnce(&mut Vec<NamedContact>),
    ) -> Result<Self, FileError> {
        Self::edit(path, |file| edit(&mut file.lasting_contacts))
    }

    /// The file that it was loaded from or saved to, if any.
    pub fn path(&self) -> Option<PathBuf> {
        if let Place::File(path) = &*lock(&self.home) { Some(path.clone()) } else { None }
    }

    /// Has a world that is yet to be founded name a module, in its file too.
    pub(crate) fn set_module(&mut self, hash: [u8; 32]) -> Result<(), FileError> {
        self.world.set_module(hash);
        self.path()
            .map_or(Ok(()), |it| Self::edit(&it, |file| file.world.set_module(hash)).map(drop))
    }

    /// Gives the file at `path`, from which this was loaded, these lasting contacts, unless that is no news.
    pub(crate) fn keep_list(
        &self,
        path: &Path,
        list: &[NamedContact],
        (is_owners, revision): (bool, u32),
    ) -> Result<(), FileError> {
        let is_owners = is_owners && self.is_guests();
        let revision = if self.is_guests() { revision } else { self.list_revision };
        let differs = self.lasting_contacts != list || (is_owners && !self.has_owners_list);
        if differs || revision != self.list_revision {
            Self::edit(path, |it| {
                (it.lasting_contacts, it.has_owners_list) = (list.to_vec(), is_owners);
                it.list_revision = revision;
            })?;
        }
        Ok(())
    }

    fn edit(path: &Path, edit: impl FnOnce(&mut Self)) -> Result<Self, FileError> {
        // A founder's mark must not come between reading the file and replacing it.
        let held = File::open(path).map_err(FileError::at(path))?;
        if cfg!(unix) {
            held.lock_shared().map_err(FileError::at(path))?;
        }
        let _held = cfg!(unix).then_some(held);
        let mut file = Self::load(path)?;
        edit(&mut file);
        write_whole(path, file.to_text().as_bytes(), true)?;
        Ok(file)
    }

    fn settings(&self) -> toml::Table {
        let mut settings = toml::Table::try_from(&self.world).expect("settings are plain values");
        settings.remove("owner");
        settings.remove("voters");
        settings
    }

    /// The file's contents, secret included.
    pub fn to_text(&self) -> String {
        let settings = self.settings();
        let voters = self.world.voters.iter().map(ToString::to_string).collect();
        let (invite, owner) = (hex::encode(self.invite), self.world.owner.to_string());
        let founding = self.founding.map(|founding| hex::encode(founding.0));
        let has_owners_list = self.has_owners_list;
        let list_revision = Some(self.list_revision).filter(|&it| it > 0);
        let founder = self.founder.map(|id| Founder {
            id: id.to_string(),
            founding,
            has_owners_list,
            list_revision,
        });
        let lasting_contacts = self.lasting_contacts.iter().map(ToString::to_string).collect();
        let layout =
            Layout { format: FORMAT, invite, owner, lasting_contacts, voters, settings, founder };
        format!("{PREAMBLE}{}", toml::to_string(&layout).expect("the layout is plain values"))
    }

    /// Parses a file's contents, or says what is wrong with them. The result cannot found the world, since
    /// there would be nowhere to record that.
    pub fn from_text(text: &str) -> Result<Self, String> {
        // The parser's own messages quote the text, which may be some other secret.
        let malformed =
            || "it is not a whole world file; get a fresh copy from the world's owner".to_owned();
        let table: toml::Table = text.parse().map_err(|error: toml::de::Error| {
            let before = text.bytes().take(error.span().map_or(0, |it| it.start));
            format!(
                "line {} is not TOML, so {}",
                before.filter(|&it| it == b'\n').count() + 1,
                malformed()
            )
        })?;
        let format = table.get("format").and_then(toml::Value::as_integer).ok_or_else(malformed)?;
        if format == 1 {
            return Err(
                "it has format 1; `murmuration migrate` carries its world into one of today".into(),
            );
        } else if format != FORMAT {
            return Err(format!(
                "it has format {format} and this program reads format {FORMAT}; \
                 run the same version as the world's owner"
            ));
        }
        let named = table.get("settings").and_then(toml::Value::as_table).cloned();
        let (mut file, contacts) = Self::from_table(table).ok_or_else(malformed)?;
        let known = file.settings();
        if let Some((name, _)) = named.iter().flatten().find(|it| !known.contains_key(it.0)) {
            return Err(format!(
                "a world has no setting {name:?}; get a fresh copy from the world's owner"
            ));
        }
        for contact in contacts {
            let wrong = |_| "one of its lasting contacts is not written as KEY@HOST:PORT";
            file.lasting_contacts.push(contact.parse().map_err(wrong)?);
        }
        check(&file.world)?;
        Ok(file.at(Place::Unknown))
    }

    /// The file, and its lasting contacts as text.
    fn from_table(table: toml::Table) -> Option<(Self, Vec<String>)> {
        let Layout { invite, owner, lasting_contacts, voters, mut settings, founder, .. } =
            table.try_into().ok()?;
        settings.insert("owner".into(), hex::decode(owner).ok()?.into());
        let invite = hex::FromHex::from_hex(invite).ok()?;
        let founding = founder.as_ref().and_then(|it| it.founding.as_ref());
        let founding = founding.map(hex::FromHex::from_hex).transpose().ok()?.map(Founding);
        let has_owners_list = founder.as_ref().is_some_and(|it| it.has_owners_list);
        let list_revision = founder.as_ref().and_then(|it| it.list_revision).unwrap_or(0);
        let founder = founder.map(|it| it.id.parse()).transpose().ok()?;
        let voters = voters.iter().map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let world = World { voters, ..settings.try_into().ok()? };
        Some((
            Self { founder, founding, has_owners_list, list_revision, ..Self::new(world, invite) },
            lasting_contacts,
        ))
    }

    /// The key that admits a link. It differs if the invite or any setting does.
    pub(crate) fn link_key(&self) -> [u8; 32] {
        blake3::derive_key("murmuration link", &[self.invite, self.world.id()].concat())
    }
}

fn check(world: &World) -> Result<(), String> {
    if [world.round_ms, world.publisher_bytes_per_s, world.capacity_bytes_per_s].contains(&0) {
        return Err(
            "a round length or a rate is zero; make a world with settings above zero".into()
        );
    }
    if world.rules_name().len() > MAX_RULES_BYTES || world.rules.contains(char::is_control) {
        return Err(format!(
            "the name of its rules must be one line of at most {MAX_RULES_BYTES} bytes"
        ));
    }
    Ok(world.council.check()?)
}

fn invalid(path: &Path) -> impl FnOnce(String) -> FileError {
    move |problem| FileError::Invalid { path: path.to_owned(), problem }
}

/// The secret key of a world's owner. No peer needs it, so keep it offline.
pub struct OwnerKey([u8; 32]);

/// Reads the contents of a key file.
impl std::str::FromStr for OwnerKey {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let key = hex::FromHex::from_hex(text.trim());
        key.map(Self).map_err(|_| "an owner's key is 64 hex digits, as in its file")
    }
}

impl OwnerKey {
    /// Writes a new file with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_key(path, &self.0)
    }

    /// Reads a key file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        read_key(path).map(Self)
    }

    /// The text of its file, for a request to a daemon.
    #[doc(hidden)]
    pub fn secret_text(&self) -> String {
        hex::encode(self.0)
    }

    /// The key, ready to sign.
    pub fn identity(&self) -> Identity {
        Identity::from_secret(self.0)
    }
}

impl fmt::Debug for WorldFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("WorldFile").field("world", &self.world).finish_non_exhaustive()
    }
}

impl fmt::Debug for OwnerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("OwnerKey").field(&self.identity().id()).finish()
    }
}

/// Where a world's founding is to be recorded. Clones of a [`WorldFile`] share it.
pub(crate) type Home = Arc<Mutex<Place>>;

pub(crate) enum Place {
    File(PathBuf),
    /// The world was made in this process and never saved, so no later one can found it. This has the
    /// founder and the founding, if any, of each world that has been made from it by changing its settings.
    Memory(Vec<([u8; 32], PeerId, Founding)>),
    /// It came as text, from a place that cannot be marked.
    Unknown,
}
