//! Taking a data directory back to the last round that stands after the owner's recovery.
//!
//! The plan is written down first, in the file `repair`. If a crash interrupts the rest, the next start
//! finishes it, so the peer never runs on a log that is half cut and has forgotten the recovery.

use std::fs;
use std::path::Path;

use murmuration_chain::change::Change;
use murmuration_chain::parcel::Item;
use murmuration_core::{Block, Branch, Position, Read, Record, Round, rewind};
use serde::{Deserialize, Serialize};

use crate::disk::data_dir::{DataDir, PLAN, doubt_module_game, is_unfinished};
use crate::disk::secret_file::if_present;
use crate::disk::{snapshot_store, way_back};
use crate::{Cause, FileError, Node, Options, StartError, lock, log};

/// What a repair did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Repaired {
    /// The last position that stands. The game must undo whatever it made of later ones.
    pub stands: Position,
    /// How many later positions the peer had delivered.
    pub dropped: u64,
    /// None of the log stands, so the peer joins as a newcomer, through the members that it last knew.
    /// It needs another contact if most of those have gone.
    pub needs_contact: bool,
}

#[derive(Serialize, Deserialize)]
struct Plan {
    branch: Branch,
    /// The last position in the log before it was cut.
    head: Position,
    notes: Vec<Record>,
}

/// Drops from a stopped peer's directory all that the owner's recovery gave up: the end of its log, and
/// the snapshots of that. The peer keeps its keys and the rest, and joins again when it next starts.
///
/// It returns `None`, and changes nothing, unless the peer has heard that its history was given up.
pub fn repair(data_dir: &Path) -> Result<Option<Repaired>, StartError> {
    let dir = DataDir::existing(data_dir)?.claimed()?;
    if !is_unfinished(&dir)? {
        let (mut log, recovered) = dir.open_log(Box::new(dir.files()), u64::MAX)?;
        let Some((branch, notes)) = rewind(&recovered) else { return Ok(None) };
        log.upgrade(true)?;
        dir.store(PLAN, &Plan { branch, head: log.head(), notes })?;
    }
    finish(&dir)
}

impl Node {
    /// What to start this peer with again, once it has been stopped and [repaired](repair).
    pub fn options_after_repair(&self) -> Options {
        let mut options = self.options().clone();
        (options.found, options.trust_folder, options.trust, options.mark) = Default::default();
        options.follows_repair = true;
        let ticket = self.ticket();
        // The owner may have changed the lasting contacts since this run began.
        options.world.lasting_contacts =
            self.roots.borrow().lasting_contacts.clone().unwrap_or_default();
        (options.world.has_owners_list, options.world.list_revision) =
            (ticket.world.has_owners_list, ticket.world.list_revision);
        options.join.extend(ticket.contacts.into_iter().skip(1));
        options
    }

    /// Resolves if the rounds of this peer's that a recovery has given up hold no event and none of the owner's commands,
    /// and no reader can have had a wake-up in them. A [repair] then takes nothing from anyone, so nobody need be asked.
    pub async fn needs_harmless_repair(&self) {
        let (state, mut phase) = (&self.state, self.state.phase.subscribe());
        let with_no_event = || {
            let peer = lock(&state.peer);
            peer.given_up().filter(|it| Some(it.position) == peer.players().map(|it| it.0))
        };
        loop {
            let is_given_up = phase.borrow_and_update().1 == Cause::GivenUp;
            if let Some(branch) = with_no_event().filter(|_| is_given_up)
                && !self.may_have_commands_after(branch.round).await
                && state.timed.is_surely_absent()
            {
                return;
            }
            phase.changed().await.expect("this handle keeps the sender");
        }
    }

    /// Whether the log has a command of the owner's after a round, or cannot show that it has none.
    async fn may_have_commands_after(&self, mut round: Round) -> bool {
        let mut has_any = false;
        loop {
            let read = Read::Blocks { from: round + 1, count: u8::MAX.into() };
            let before = round;
            for record in self.state.disk.records(read).await {
                if let Record::Block(block) = record
                    && block.round() == round + 1
                {
                    round = block.round();
                    has_any |= warn_of_commands(&block);
                }
            }
            if round == before {
                return has_any || round < self.status().round;
            }
        }
    }

    /// Drops what earlier runs have noted of wake-ups, once an event has followed those.
    pub(crate) fn outdate_times(&self) {
        let (state, mut feed) = (self.state.clone(), self.state.feed.subscribe());
        let first = feed.borrow().head;
        self.until_stopped(async move {
            if feed.wait_for(|it| it.head > first).await.is_ok() {
                _ = tokio::task::spawn_blocking(move || state.timed.outdate()).await;
            }
        });
    }
}

/// Logs the owner's commands in a round that was given up. Returns whether there are any.
fn warn_of_commands(block: &Block) -> bool {
    let items = block.set.parcels().iter().flat_map(|parcel| parcel.items());
    let commands = Vec::from_iter(items.filter_map(|item| match item {
        Item::Change(Change::Revoke(it)) => Some(format!("the ban of {}", it.player)),
        Item::Change(Change::Amend(it)) => {
            Some(format!("revision {} of the settings", it.settings.revision))
        }
        Item::Change(Change::Name(it)) => Some(format!("revision {} of the voters", it.revision)),
        _ => None,
    }));
    for command in &commands {
        crate::logging::warn!(
            "the owner's recovery has given up {command}, so the owner must repeat it"
        );
    }
    !commands.is_empty()
}

/// Carries out the plan, if there is one. Each step can be repeated.
pub(crate) fn finish(dir: &DataDir) -> Result<Option<Repaired>, StartError> {
    if is_unfinished(dir)? {
        // A log of another version or peer is refused before anything is changed.
        dir.open_log(Box::new(dir.files()), u64::MAX)?;
    }
    let Some(Plan { branch, head, notes }) = dir.load(PLAN)? else { return Ok(None) };
    let (stands, mut doubts) = (branch.position, dir.doubts()?);
    doubts.note_fork(stands, if head > stands { head } else { Position(0) });
    dir.set_doubts(&doubts)?;
    doubt_module_game(dir.path())?;

    let folder = dir.path().join("snapshots");
    let snapshots = fs::read_dir(&folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    for file in if_present(snapshots).map_err(FileError::at(&folder))?.unwrap_or_default() {
        if snapshot_store::position_of(&file.path()) > Some(stands) {
            fs::remove_file(file.path()).map_err(FileError::at(&file.path()))?;
        }
    }
    log::cut_after(&mut dir.files(), branch.round)?;
    let (mut log, kept) = dir.open_log(Box::new(dir.files()), u64::MAX)?;
    let needs_contact = !matches!(kept.first(), Some(Record::Checkpoint(_)));
    // Retention may have taken the checkpoint before these rounds, and no peer starts from rounds alone.
    if needs_contact && kept.iter().any(|it| !matches!(it, Record::Note(_))) {
        drop(log);
        log::cut_all(&mut dir.files())?;
        (log, _) = dir.open_log(Box::new(dir.files()), u64::MAX)?;
    }
    match needs_contact {
        true => way_back::keep_only_contacts(dir)?,
        // The log names members. A peer whose join was given up would wait for most of any contacts.
        false => way_back::forget(dir)?,
    }
    log.branch()?;
    log.commit(&notes)?;
    dir.remove(PLAN)?;
    Ok(Some(Repaired { stands, dropped: head.since(stands), needs_contact }))
}
