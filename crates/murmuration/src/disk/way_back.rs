//! What a peer needs to find its world again if its log is lost: a checkpoint of its own history, and some members.
//!
//! The log has both, so a copy is kept beside it. The copy may be stale or missing, as an old ticket may.
//!
//! A peer also keeps what it was started with until it has joined, since it needs those witnesses after a restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use murmuration_core::{Date, Record};
use tokio::time::Instant;

use crate::date::{is_expired, today};
use crate::disk::data_dir::DataDir;
use crate::disk::secret_file::{is_present, write_whole};
use crate::node::{State, world_name};
use crate::{CheckpointId, FileError, Mark, NamedContact, Options, Phase, lock};

/// A line for the world and its founding, one for the checkpoint, the date and the mark, and one for each member.
const FILE: &str = "way-back";
/// The checkpoint, the mark and the contacts that the player last gave at a start before the peer had joined.
/// Then the world that they were for, and what `way-back` said at that time. If that start was given none,
/// the last roots that have served come at the end.
const GIVEN_FILE: &str = "way-in";
/// How often a peer looks whether it has other members to name. It writes at once if it has, and else
/// only so often, since a busy world has a checkpoint every few seconds.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const WRITE_EVERY: Duration = Duration::from_secs(60);
/// It renews the date this long after that, although nothing else has changed.
const DATE_EVERY: Duration = Duration::from_secs(6 * 3600);
/// Any one of so many members is enough to get back in.
const NOTED_MEMBERS: usize = 16;

type Given = (Option<CheckpointId>, Option<Mark>, Vec<NamedContact>);

struct Note {
    world: String,
    checkpoint: CheckpointId,
    date: Option<Date>,
    mark: Option<Mark>,
    contacts: Vec<NamedContact>,
}

impl Note {
    fn read(options: &Options) -> Option<Self> {
        let own = world_name(&options.world.world, options.world.founding);
        Self::of_any_world(&options.data_dir).filter(|it| it.world.starts_with(&own))
    }

    fn of_any_world(data_dir: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(data_dir.join(FILE)).ok()?;
        let mut lines = text.lines();
        let world = lines.next()?.to_owned();
        let mut words = lines.next()?.split(' ');
        Some(Self {
            world,
            checkpoint: words.next()?.parse().ok()?,
            date: words.next().and_then(|it| it.parse().ok()).map(Date),
            mark: words.next().and_then(|it| it.parse().ok()),
            contacts: lines.map(str::parse).collect::<Result<_, _>>().ok()?,
        })
    }
}

/// Whether a peer in this folder has ever noted where a world is.
pub(crate) fn is_noted(data_dir: &Path) -> bool {
    Note::of_any_world(data_dir).is_some()
}

/// What a peer had noted before it lost its log.
#[derive(Default)]
pub(crate) struct Recalled {
    pub checkpoint: Option<CheckpointId>,
    /// The members to [fall back on](crate::Node::fall_back_on), if its contacts do not get it in.
    pub spare: Vec<NamedContact>,
    /// Whether it may fall back on the roster in its log, since a recovery may have left out most of its contacts.
    pub has_roster: bool,
}

/// Gives a peer that has not joined yet the roots of its earlier runs, where its player has given none.
pub(crate) fn recall(options: &mut Options, log: &[Record]) -> Recalled {
    let has_log = !log.iter().all(|it| matches!(it, Record::Note(_)));
    if has_log && log.iter().any(Record::shows_membership) {
        // It goes by the later of its own trustees and its ticket's.
        options.expired = (options.mark.is_none() || options.expired)
            && Note::read(options).is_some_and(|it| is_expired(it.date));
        return Recalled::default();
    }
    let path = options.data_dir.join(GIVEN_FILE);
    let world = world_name(&options.world.world, options.world.founding);
    let way_back = std::fs::read(options.data_dir.join(FILE)).unwrap_or_default();
    let kept = || {
        let bytes = std::fs::read(&path).ok()?;
        let (roots, rest) = postcard::take_from_bytes(&bytes).ok()?;
        // An earlier version wrote only the roots, and read them only if there was a log.
        let is_current = postcard::from_bytes::<(&str, &[u8])>(rest).map_or(has_log, |it| {
            let is_of_world = it.0.starts_with(&world) || world.starts_with(it.0);
            // A peer that has rewritten `way-back` has got in with these roots, and knows better ones.
            is_of_world && (has_log || it.1 == way_back)
        });
        let expired = postcard::from_bytes::<(&str, &[u8], bool)>(rest).is_ok_and(|it| it.2);
        is_current.then_some((roots, expired))
    };
    // The ticket or contacts that last got it in, if it has noted other members since.
    let served = std::fs::read(&path).ok().and_then(|bytes| {
        let (roots, rest) = postcard::take_from_bytes::<Given>(&bytes).ok()?;
        match roots.0.is_none() && roots.2.is_empty() {
            true => postcard::from_bytes::<(&str, &[u8], bool, Option<Given>)>(rest).ok()?.3,
            false => kept().is_none().then_some(roots),
        }
    });
    let has_served = served == Some((options.trust, options.mark, options.join.clone()));
    // Only a host that is known to have founded its world looks for it.
    let founds = options.found && (options.world.founding.is_none() || options.world.is_guests());
    if options.join.is_empty() && options.trust.is_none() && (has_log || !founds) {
        match kept() {
            Some(it) => ((options.trust, options.mark, options.join), options.expired) = it,
            None if has_log => return Recalled::default(),
            None => {}
        }
        options.found &= options.join.is_empty();
    }
    let served = served.filter(|_| options.trust.is_none() && options.join.is_empty());
    let roots = (options.trust, options.mark, &options.join);
    let given = (roots, (&world, &way_back, options.expired, served));
    let given = postcard::to_stdvec(&given).expect("plain data always encodes");
    let noted = take(options, has_served);
    if !options.join.is_empty()
        && !has_served
        && let Err(error) = write_whole(&path, &given, true)
    {
        crate::logging::warn!(%error, "cannot note the contacts, so give them again if this peer stops before it has joined");
    }
    // Contacts that are new may have been given because the noted members are not to be believed.
    let falls_back =
        has_served && options.trust.is_none() && options.world.lasting_contacts.is_empty();
    let spare = Note::read(options).filter(|_| falls_back).map(|it| it.contacts);
    let has_roster = options.follows_repair && has_log && options.trust.is_none();
    Recalled { checkpoint: noted, spare: spare.unwrap_or_default(), has_roster }
}

/// Forgets every checkpoint and mark, since a recovery may have given them up. The given contacts and the noted
/// members stay as the contacts of a start that is given none. It can be repeated after a crash.
pub(crate) fn keep_only_contacts(dir: &DataDir) -> Result<(), FileError> {
    let given = || {
        let ((.., contacts), world) = dir.load::<(Given, String)>(GIVEN_FILE).ok()??;
        Some((contacts, world))
    };
    // The noted members may all have been given up too.
    let both = |Note { world, mut contacts, .. }| {
        let given = given().filter(|it| world.starts_with(&it.1));
        for contact in given.into_iter().flat_map(|it| it.0) {
            contacts.extend(contacts.iter().all(|it| it.id() != contact.id()).then_some(contact));
        }
        (contacts, world)
    };
    match Note::of_any_world(dir.path()).map(both).or_else(given) {
        Some((contacts, world)) => {
            let roots: Given = (None, None, contacts);
            dir.store(GIVEN_FILE, &(roots, (world, Vec::<u8>::new(), false)))?;
        }
        None => remove(dir, GIVEN_FILE)?,
    }
    remove(dir, FILE)
}

/// Forgets the contacts too.
pub(crate) fn forget(dir: &DataDir) -> Result<(), FileError> {
    [FILE, GIVEN_FILE].into_iter().try_for_each(|name| remove(dir, name))
}

fn remove(dir: &DataDir, name: &'static str) -> Result<(), FileError> {
    if is_present(&dir.path().join(name))? { dir.remove(name) } else { Ok(()) }
}

/// Gives a peer that has lost its log what an earlier run kept, as far as that takes nothing from the roots that its
/// player has given. Those may be the very ones that `have_served` it before. Returns the checkpoint in any case.
fn take(options: &mut Options, have_served: bool) -> Option<CheckpointId> {
    let Note { checkpoint, date, mark, contacts, .. } = Note::read(options)?;
    // A new ticket may have an earlier mark, if a recovery has given up the noted one.
    let is_later = have_served && mark.map(|it| it.round) > options.mark.map(|it| it.round);
    if is_later || (options.mark.is_none() && options.trust.is_none()) {
        (options.mark, options.expired) = (mark, is_expired(date));
    }
    // Bare contacts are believed by their majority, which members that have gone would spoil.
    if !options.join.is_empty()
        && (options.trust.is_some() || !options.world.lasting_contacts.is_empty())
    {
        let is_new = |it: &&NamedContact| options.join.iter().all(|given| given.id() != it.id());
        options.join.extend(Vec::from_iter(contacts.iter().filter(is_new).cloned()));
    }
    // A guest that is told to found is refused, since it never was the founder.
    if !(options.found && options.world.is_guests())
        && options.join.is_empty()
        && options.trust.is_none()
        && !contacts.is_empty()
    {
        (options.trust, options.join, options.found) = (Some(checkpoint), contacts, false);
    }
    Some(checkpoint)
}

/// Keeps the copy in `data_dir` up to date. While the peer hears from nobody, the last one stays.
pub(crate) async fn keep(state: Arc<State>, data_dir: PathBuf) {
    let (mut written, mut due) = ((None, Vec::new(), None), Instant::now());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (checkpoint, members) = state.way_in(NOTED_MEMBERS);
        let way_in = (checkpoint, members, lock(&state.peer).present_mark());
        let is_due = (&way_in.1, way_in.2) != (&written.1, written.2)
            || Instant::now() >= if way_in == written { due + DATE_EVERY } else { due };
        if let (Some(checkpoint), contacts @ [_, ..]) = (way_in.0, &way_in.1[..])
            && is_due
            && state.phase.borrow().0 == Phase::Live
        {
            let (world, Date(date)) = (state.world_name(), today());
            let mark = way_in.2.map(|it| it.to_string()).unwrap_or_default();
            let lines = contacts.iter().map(|it| format!("{it}\n"));
            let (text, dir) = (
                format!("{world}\n{checkpoint} {date} {mark}\n{}", String::from_iter(lines)),
                data_dir.clone(),
            );
            (written, due) = (way_in, Instant::now() + WRITE_EVERY);
            _ = tokio::task::spawn_blocking(move || write(&dir, &text)).await;
        }
    }
}

fn write(data_dir: &Path, text: &str) {
    if let Err(error) = write_whole(&data_dir.join(FILE), text.as_bytes(), true) {
        crate::logging::warn!(%error, "cannot note where the world is, so this peer would need a ticket if it lost its log");
    }
}

#[cfg(test)]
mod tests {
    use murmuration_core::Founding;
    use tempfile::TempDir;

    use super::*;
    use crate::{Gap, PeerId, Position, WorldFile};

    /// A folder with no peer in it. A contact is known by the byte that its key repeats.
    struct Folder(TempDir, WorldFile);

    fn contact(key: u8) -> NamedContact {
        format!("{}@127.0.0.1:1", PeerId([key; 32])).parse().unwrap()
    }

    impl Folder {
        fn new() -> Self {
            let mut world = WorldFile::generate().0;
            world.founding = Some(Founding(Default::default()));
            Self(TempDir::new().unwrap(), world)
        }

        fn note(&self, key: u8) {
            let name = world_name(&self.1.world, self.1.founding);
            write(
                self.0.path(),
                &format!("{name}\n{}\n{}\n", CheckpointId::default(), contact(key)),
            );
        }

        /// The contact that a start goes by.
        fn start(&self, is_host: bool, log: &[Record], given: Option<u8>) -> u8 {
            let mut options = Options::new(self.1.clone(), self.0.path());
            options.join.extend(given.map(contact));
            options.found = is_host && given.is_none();
            recall(&mut options, log);
            assert!(!options.found);
            options.join[0].id().0[0]
        }
    }

    fn some_log() -> [Record; 1] {
        [Record::Gap(Gap::Late { after: Position(0), count: 1 })]
    }

    #[test]
    fn a_host_or_guest_with_no_log_goes_by_its_last_ticket_until_it_has_noted_other_members() {
        for is_host in [false, true] {
            let folder = Folder::new();
            let start = |given| folder.start(is_host, &[], given);
            folder.note(1);
            assert_eq!([None, Some(2), None, None].map(start), [1, 2, 2, 2]);
            folder.note(3);
            assert_eq!([None, None].map(start), [3, 3]);
        }
    }

    #[test]
    #[should_panic(expected = "the noted member is not called")]
    fn known_issue_bare_contacts_hide_the_noted_members_in_a_world_with_no_lasting_contacts() {
        let folder = Folder::new();
        folder.note(1);
        let mut options = Options::new(folder.1.clone(), folder.0.path());
        options.join.push(contact(2));
        recall(&mut options, &[]);
        assert!(options.join.contains(&contact(1)), "the noted member is not called");
    }

    #[test]
    fn only_contacts_that_have_served_before_fall_back_on_the_noted_members() {
        let folder = Folder::new();
        let spare = |given| {
            let mut options = Options::new(folder.1.clone(), folder.0.path());
            options.join.push(contact(given));
            recall(&mut options, &[]).spare
        };
        assert_eq!(spare(1), []);
        folder.note(2);
        assert_eq!([1, 1].map(spare), [[contact(2)], [contact(2)]]);
        assert_eq!([3, 3].map(spare), [[], []]);
    }

    #[test]
    fn a_start_with_no_contact_does_not_forget_which_have_served() {
        let folder = Folder::new();
        let spare = |log: &[Record], given| {
            let mut options = Options::new(folder.1.clone(), folder.0.path());
            options.join.push(contact(given));
            recall(&mut options, log).spare
        };
        folder.start(false, &[], Some(1));
        for noted in [2, 3] {
            folder.note(noted);
            for log in [&[][..], &[], &some_log()] {
                assert_eq!(folder.start(false, log, None), noted);
                assert_eq!(spare(log, 1), [contact(noted)]);
            }
        }
        assert_eq!([4, 1].map(|given| spare(&[], given)), [[], []]);
    }

    #[test]
    fn a_repair_keeps_the_contacts_and_no_checkpoint_however_often_it_is_repeated() {
        let folder = Folder::new();
        folder.start(false, &[], Some(1));
        folder.note(2);
        let dir = DataDir::open(folder.0.path()).unwrap();
        for _ in 0..2 {
            keep_only_contacts(&dir).unwrap();
            let mut options = Options::new(folder.1.clone(), folder.0.path());
            assert_eq!(recall(&mut options, &[]).checkpoint, None);
            assert_eq!((options.trust, options.join), (None, vec![contact(2), contact(1)]));
        }
        let mut options = Options::new(Folder::new().1, folder.0.path());
        recall(&mut options, &[]);
        assert_eq!(options.join, [], "they are members of another world");
    }

    #[test]
    fn a_newcomer_with_a_log_goes_by_its_last_ticket() {
        let folder = Folder::new();
        folder.start(false, &[], Some(1));
        let start = |given| folder.start(false, &some_log(), given);
        assert_eq!([None, Some(2), None].map(start), [1, 2, 2]);
    }

    #[test]
    fn the_roots_that_an_earlier_version_kept_are_read() {
        let folder = Folder::new();
        let roots = (None::<CheckpointId>, None::<crate::Mark>, vec![contact(1)]);
        let bytes = postcard::to_stdvec(&roots).unwrap();
        std::fs::write(folder.0.path().join(GIVEN_FILE), bytes).unwrap();
        assert_eq!(folder.start(false, &some_log(), None), 1);
    }
}
