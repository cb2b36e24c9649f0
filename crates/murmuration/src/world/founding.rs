//! Founding, which happens once for each world.
//!
//! The hash of the founder's first checkpoint names its [`Founding`], and is part of the world's identity from then on:
//! the ledger, tickets and links all carry it. A world is founded when its file has been marked with that
//! name, which comes after the first checkpoint is synced and before anything is sent or answered. A
//! marked file never founds, and nor does one that cannot be marked.
//!
//! A copy of the file from before the founding cannot know of it. It can be used to join, but not on one
//! contact's word, and the peer then takes the name from its first checkpoint. Founding with it makes another world, which is seldom
//! meant, so the founder first asks the lasting contacts that the file lists.

use std::fs::File;
use std::future::poll_fn;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use murmuration_core::{Cause, Contact, Founding, PeerId};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::disk::secret_file::naming;
use crate::disk::way_back;
use crate::net::Socket;
use crate::node::State;
use crate::seam::{Incoming, Transport};
use crate::world::contact::look_up;
use crate::world::world_file::Place;
use crate::{NamedContact, Node, Options, StartError, WorldFile, lock, random};

/// How long a founder listens for the lasting contacts: time for a few knocks and a handshake.
const ASKING: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// How often a newcomer reads a file again that lacks the founding.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Fails if a lasting contact other than `me` shows a founding. A silent one proves nothing, and is let go.
pub(crate) async fn ask_lasting_contacts(options: &Options, me: PeerId) -> Result<(), StartError> {
    let others = Vec::from_iter(options.world.lasting_contacts.iter().filter(|it| it.id() != me));
    if others.is_empty() || options.world.founder.is_some() {
        return Ok(());
    }
    // A socket, a key and a founding of its own leave no trace of this at either end.
    let mut asker = Options::new(options.world.clone(), "");
    (asker.listen, asker.no_port_mapping) = ((options.listen.ip(), 0).into(), true);
    let mut socket = Socket::bind(&asker, random(), None)?;
    socket.founding().get_or_init(|| Founding(random()));
    let mut contacts = Vec::new();
    for NamedContact { contact, name } in others {
        let addresses = match name.clone() {
            Some(name) => timeout(ASKING, look_up(name, asker.listen)).await.unwrap_or_default(),
            None => vec![contact.addr],
        };
        contacts.extend(addresses.into_iter().map(|addr| Contact { addr, ..*contact }));
    }
    let ask = async {
        loop {
            contacts.iter().for_each(|&it| socket.send(it.id, Some(it), Default::default()));
            while let Ok(incoming) = timeout(ASK_EVERY, poll_fn(|cx| socket.poll(cx))).await {
                if let Incoming::OtherFounding(contact) = incoming {
                    return contact;
                }
            }
        }
    };
    timeout(ASKING, ask).await.map_or(Ok(()), |contact| Err(StartError::AlreadyRunning(contact)))
}

/// Looks for the founding in the world's file for as long as a peer has only one contact's word. Peers that share a
/// file may all be started at once, and a player may copy the file again.
pub(crate) async fn await_mark(state: Arc<State>) {
    while lock(&state.peer).founding().is_none() {
        let file = state.world_file.clone();
        if lock(&state.peer).lacks_root()
            && let Ok(Some((founder, founding))) = spawn_blocking(move || file.later_mark()).await
            && let mut peer = lock(&state.peer)
            && peer.lacks_root()
        {
            return peer.expect_founding(founding, Some(founder));
        }
        sleep(LOOK_EVERY).await;
    }
}

impl Node {
    /// Resolves if this peer has never been in its world, its only contact has answered, and its world's file still lacks
    /// the founding. A founder marks a shared file before it answers, so this peer cannot get in until a person acts.
    #[doc(hidden)]
    pub async fn needs_later_file(&self) {
        let (state, mut phase) = (&self.state, self.state.phase.subscribe());
        loop {
            let is_lone = phase.borrow_and_update().1 == Cause::LoneContact;
            let (file, folder) = (state.world_file.clone(), self.options().data_dir.clone());
            let knows_nothing = move || file.later_mark().is_none() && !way_back::is_noted(&folder);
            if is_lone
                && lock(&state.peer).lacks_root()
                && spawn_blocking(knows_nothing).await.unwrap_or(false)
                && lock(&state.peer).lacks_root()
            {
                return;
            }
            phase.changed().await.expect("this handle keeps the sender");
        }
    }
}

impl WorldFile {
    /// The founder and the founding, if the world has been founded since this was read or cloned.
    fn later_mark(&self) -> Option<(PeerId, Founding)> {
        match &*lock(&self.home) {
            Place::File(path) => {
                let now = Self::load(path).ok().filter(|it| it == self)?;
                now.founder.zip(now.founding)
            }
            Place::Memory(founders) => {
                let &(_, founder, founding) = founders.iter().find(|it| it.0 == self.world.id())?;
                Some((founder, founding))
            }
            Place::Unknown => None,
        }
    }

    /// Fails unless the world can be founded. It records nothing.
    pub(crate) fn check_unfounded(&self) -> Result<(), StartError> {
        self.mark(None)
    }

    /// Durably records that `me` has founded the world, unless it has a founder.
    pub(crate) fn record_founding(&self, me: PeerId, founding: Founding) -> Result<(), StartError> {
        self.mark(Some((me, founding)))
    }

    fn mark(&self, mark: Option<(PeerId, Founding)>) -> Result<(), StartError> {
        let earlier = match &mut *lock(&self.home) {
            _ if self.founder.is_some() => Ok(self.founder),
            Place::File(path) => self.mark_file(path, mark).map_err(naming(path)),
            Place::Memory(founders) => {
                let id = self.world.id();
                let earlier = founders.iter().find(|it| it.0 == id).map(|it| it.1);
                founders.extend(
                    mark.filter(|_| earlier.is_none()).map(|(me, founding)| (id, me, founding)),
                );
                Ok(earlier)
            }
            Place::Unknown => Err(io::Error::new(io::ErrorKind::NotFound, "it was given as text")),
        };
        let earlier = earlier.map_err(StartError::FoundingNotRecorded)?;
        earlier.map_or(Ok(()), |founder| Err(StartError::AlreadyFounded(founder)))
    }

    /// Returns the founder that the file had. The mark is appended, so that the file keeps its owner, its
    /// permissions and its links.
    fn mark_file(
        &self,
        path: &Path,
        mark: Option<(PeerId, Founding)>,
    ) -> io::Result<Option<PeerId>> {
        let mut file = File::options().read(true).append(true).open(path)?;
        file.lock()?;
        let now = Self::from_text(&io::read_to_string(&file)?).ok().filter(|it| it == self);
        let earlier = now.ok_or_else(|| io::Error::other("it has changed"))?.founder;
        if let Some((me, founding)) = mark.filter(|_| earlier.is_none()) {
            let (length, name) = (file.metadata()?.len(), hex::encode(founding.0));
            let table = format!("\n[founder]\nid = \"{me}\"\nfounding = \"{name}\"\n");
            let written = file.write_all(table.as_bytes()).and_then(|()| file.sync_all());
            written.inspect_err(|_| _ = file.set_len(length))?;
            // The owner has chosen a named voter, and is told to keep its own key elsewhere.
            let is_chosen = self.world.voters.contains(&me);
            if !is_chosen && !matches!(Self::owner_key_path(path).try_exists(), Ok(true)) {
                crate::logging::warn!(
                    "starting a new history from what looks like a copy of a world's file; if that world \
                     has never run, all is well; if it is already running, this is another one, so delete this data \
                     directory and join it"
                );
            }
        }
        Ok(earlier)
    }
}
