//! One string that lets a friend in, and the options for hosting, joining and coming back.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use murmuration_client::ticket::Layout;
use murmuration_core::{Date, RecoverError};

use crate::date::{is_expired, today};
use crate::disk::data_dir::{CERTIFICATE, read_certificate};
use crate::disk::secret_file::{
    create_private_dir, if_present, is_present, set_aside, write_whole,
};
use crate::net::homes::NO_RELAY;
use crate::node::State;
use crate::world::settings::check_same;
use crate::{
    Address, CheckpointId, Contact, FileError, HistoryId, MAX_CERTIFICATE_LIFE, Mark, NamedContact,
    NewRoots, Node, Options, OwnerKey, PeerId, Phase, StartError, TicketError, World, WorldFile,
    lock, peer_id,
};

/// Besides the issuer. Each makes the ticket 60 to 75 characters longer.
const OTHER_CONTACTS: usize = 3;
/// The world's file, in the data directory of a peer that hosts or has joined with a ticket.
pub const WORLD_FILE: &str = "world.toml";
/// What a host relays for guests behind routers: 20 Mbit/s.
const HOST_RELAY_BYTES_PER_S: u64 = 2_500_000;
/// A host that starts this close to the end of its own certificate signs a new one.
const RENEW_BEFORE: Duration = Duration::from_secs(30 * 24 * 3600);
/// So does one whose certificate is dated further ahead than this, which no peer would publish.
const DAY: Duration = Duration::from_secs(24 * 3600);

/// All that a newcomer needs. It holds the world's invite, so share it as you would a password.
///
/// Whoever joins with it believes its issuer about the world's history.
#[derive(Clone, Debug)]
pub struct Ticket {
    /// The world, with its lasting contacts.
    pub world: WorldFile,
    /// Where to start, for as long as peers retain that.
    pub checkpoint: Option<CheckpointId>,
    /// Members to join through, the issuer first.
    pub contacts: Vec<NamedContact>,
    /// The name of the trustees who sat then. From there any peer can prove the way to the present.
    pub mark: Option<Mark>,
    /// The history of those trustees. By this a client tells the owner's recovery from a fork.
    pub history: Option<HistoryId>,
    /// When it was made. After 30 days, one contact's proof is no longer enough, unless that is the issuer.
    pub issued: Option<Date>,
    /// Where a client can join. A member needs none of these.
    pub gateways: Vec<Address>,
}

/// Only small letters and digits, which no chat program changes.
impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts =
            |list: &[NamedContact]| list.iter().map(|it| (it.contact, it.name.clone())).collect();
        let layout = Layout {
            world: self.world.world.clone(),
            invite: self.world.invite,
            checkpoint: self.checkpoint,
            lasting_contacts: parts(&self.world.lasting_contacts),
            contacts: parts(&self.contacts),
            founding: self.world.founding,
            mark: self.mark,
            history: self.history,
            issued: self.issued,
            gateways: self.gateways.clone(),
            has_owners_list: self.world.has_owners_list,
            list_revision: self.world.list_revision,
        };
        layout.fmt(f)
    }
}

/// Only letters and digits count, in either case, and there may be words around the ticket.
impl FromStr for Ticket {
    type Err = TicketError;

    fn from_str(text: &str) -> Result<Self, TicketError> {
        Self::of(text.parse()?).ok_or(TicketError::Damaged)
    }
}

impl Ticket {
    fn of(layout: Layout) -> Option<Self> {
        let Layout { world, invite, checkpoint, lasting_contacts, contacts, founding, .. } = layout;
        let Layout { mark, history, issued, gateways, .. } = layout;
        let named = |list: Vec<_>| {
            let all = list.into_iter().map(|(contact, name)| NamedContact { contact, name });
            // A name gets the checks of one that is typed.
            all.map(|it| it.to_string().parse().ok()).collect::<Option<Vec<NamedContact>>>()
        };
        let mut file = WorldFile::new(world, invite);
        (file.founder, file.lasting_contacts) = (Some(file.world.owner), named(lasting_contacts)?);
        (file.founding, file.has_owners_list) = (founding, layout.has_owners_list);
        file.list_revision = layout.list_revision;
        // It gets the checks of a file, and will be saved as one.
        let world = WorldFile::from_text(&file.to_text()).ok()?;
        Some(Self {
            world,
            checkpoint,
            contacts: named(contacts)?,
            mark,
            history,
            issued,
            gateways,
        })
    }

    /// Whether the owner has sealed the lasting contacts in `file` since this ticket got its own.
    pub fn has_older_list_than(&self, file: &WorldFile) -> bool {
        self.world.list_revision < file.list_revision
    }

    /// What to give a peer of this world that is running already, with [`Node::set_roots`].
    pub fn roots(&self) -> NewRoots {
        NewRoots {
            trust: self.checkpoint,
            mark: self.mark,
            expired: is_expired(self.issued),
            join: Some(self.contacts.clone()),
            lasting_contacts: Some(self.world.lasting_contacts.clone()),
        }
    }
}

impl State {
    /// The checkpoint that a newcomer should start from, and up to `count` members that this peer hears from.
    pub fn way_in(&self, count: usize) -> (Option<CheckpointId>, Vec<Contact>) {
        let oldest = self.disk.stats().oldest_checkpoint;
        let peer = lock(&self.peer);
        let mut others = peer.heard_players();
        // Those that can be dialled directly come first, and those that cannot be reached at all last.
        others.sort_by_key(|it| (!it.can_be_dialled(), it.relay == Some(NO_RELAY)));
        others.truncate(count);
        (peer.newcomers_checkpoint(oldest), others)
    }
}

impl Node {
    /// A ticket for this peer's world, which names this peer and some that it hears from.
    /// If none of those can be reached, as before it has joined, it names the contacts that it was given too.
    /// [`Node::reach`] says from where it can be used.
    ///
    /// The world's founder lists itself as the lasting contact, if the world has none.
    pub fn ticket(&self) -> Ticket {
        let status = self.status();
        let (checkpoint, others) = self.state.way_in(OTHER_CONTACTS);
        let me = match self.state.public_name.clone() {
            Some(host) => NamedContact {
                contact: Contact::unresolved(self.id()),
                name: Some((host, status.contact.addr.port())),
            },
            None => status.contact.into(),
        };
        let mut world = self.state.world_file.clone();
        world.founding = lock(&self.state.peer).founding();
        world.lasting_contacts = self.roots.borrow().lasting_contacts.clone().unwrap_or_default();
        let settings = self.settings();
        let listed = Vec::from_iter(world.lasting_contacts.iter().map(ToString::to_string));
        if settings.lasting_contacts == Some(listed) {
            world.list_revision = settings.revision;
        }
        let is_sealed = settings.lasting_contacts.is_some_and(|it| !it.is_empty());
        let lists_others = world.lasting_contacts.iter().any(|it| Some(it.id()) != world.founder);
        world.has_owners_list |= is_sealed || (lists_others && !world.is_guests());
        if world.lasting_contacts.is_empty() && world.founder == Some(self.id()) {
            world.lasting_contacts.push(me.clone());
        }
        let is_hidden = others.iter().all(|it| it.relay == Some(NO_RELAY));
        let mut contacts =
            Vec::from_iter([me].into_iter().chain(others.into_iter().map(Into::into)));
        let given = self.roots.borrow().clone();
        // A member that plays alone knows that those have gone.
        let is_lost = is_hidden && (status.phase != Phase::Live || contacts.len() > 1);
        for contact in given.join.into_iter().flatten().filter(|_| is_lost).take(1 + OTHER_CONTACTS)
        {
            contacts.extend(contacts.iter().all(|it| it.id() != contact.id()).then_some(contact));
        }
        let (gateways, issued) = (self.gateways(), Some(today()));
        let peer = lock(&self.state.peer);
        let (mark, history) = (peer.present_mark(), peer.status(self.state.now()).history);
        Ticket {
            world,
            checkpoint,
            contacts,
            mark,
            history: mark.map(|_| history),
            issued,
            gateways,
        }
    }
}

impl Options {
    /// Hosts the world in `data_dir`, which is created if there is none. `adjust` chooses its settings, and
    /// is also given this peer's key. A world that exists keeps its own, and the call fails if `adjust` would change
    /// any. The world's file and the owner's key are kept in the directory.
    ///
    /// A host asks its router to open its port, and relays for its guests.
    pub fn host(
        data_dir: impl Into<PathBuf>,
        adjust: impl FnOnce(&mut World, PeerId),
    ) -> Result<Self, StartError> {
        let data_dir = data_dir.into();
        if is_present(&world_path(&data_dir))? {
            let world = WorldFile::load(&world_path(&data_dir))?.world;
            let mut wanted = world.clone();
            adjust(&mut wanted, peer_id(&data_dir)?);
            check_same(&world, &wanted)?;
        } else {
            if is_present(&data_dir.join("world-id"))? {
                return Err(StartError::OtherWorld(data_dir));
            }
            let me = peer_id(&data_dir)?;
            // A key with no world is from a first run that was cut short.
            let key = WorldFile::owner_key_path(&world_path(&data_dir));
            if_present(set_aside(&key)).map_err(FileError::at(&key))?;
            let path = world_path(&data_dir);
            let voters = WorldFile::create(&path, |world| adjust(world, me))?.world.voters;
            // Such a world could never be founded here, so the directory must not keep it.
            if !voters.is_empty() && !voters.contains(&me) {
                for file in [&path, &key] {
                    std::fs::remove_file(file).map_err(FileError::at(file))?;
                }
                return Err(StartError::Recover(RecoverError::FounderMustSit));
            }
        }
        Self::resume(data_dir)
    }

    /// Joins with a ticket, or comes back with a newer one. The world's file is kept in `data_dir`.
    pub fn join(ticket: &Ticket, data_dir: impl Into<PathBuf>) -> Result<Self, StartError> {
        let (data_dir, world) = (data_dir.into(), &ticket.world);
        let path = world_path(&data_dir);
        create_private_dir(&data_dir)?;
        if !is_present(&path)? {
            world.save(&path)?;
        }
        let saved = WorldFile::load(&path)?;
        if !saved.agrees_with(world) {
            return Err(StartError::OtherWorld(data_dir));
        } else if saved.is_guests() && !ticket.has_older_list_than(&saved) {
            saved.keep_list(
                &path,
                &world.lasting_contacts,
                (world.has_owners_list, world.list_revision),
            )?;
        }
        let (join, trust, mark) = (ticket.contacts.clone(), ticket.checkpoint, ticket.mark);
        let mut options = Self { join, trust, mark, found: false, ..Self::resume(data_dir)? };
        options.expired = is_expired(ticket.issued);
        options.world.founding = options.world.founding.or(world.founding);
        Ok(options)
    }

    /// Comes back to the world that `data_dir` has hosted or joined, in the same role.
    pub fn resume(data_dir: impl Into<PathBuf>) -> Result<Self, StartError> {
        let data_dir = data_dir.into();
        let world = WorldFile::load(&world_path(&data_dir))?;
        let is_host = !world.is_guests();
        if is_host {
            certify_host(&world.world, &data_dir)?;
        }
        Ok(Self {
            found: is_host,
            relay_bytes_per_s: is_host.then_some(HOST_RELAY_BYTES_PER_S),
            search_lan: true,
            ..Self::new(world, data_dir)
        })
    }
}

/// A host that holds the owner's key needs nobody else to let it in. It saves the certificate, since the key may
/// be taken offline later.
fn certify_host(world: &World, data_dir: &Path) -> Result<(), StartError> {
    let key = WorldFile::owner_key_path(&world_path(data_dir));
    if !is_present(&key)? {
        return Ok(());
    }
    // A clock that reads earlier than the key was saved is the one that is wrong.
    let saved =
        std::fs::metadata(&key).and_then(|it| it.modified()).map_err(FileError::at(&key))?;
    let is_ahead = |issued| issued > today() + DAY && saved.elapsed().is_ok();
    // A world that has come to need certificates since its founding had its host get one for that.
    let old = read_certificate(data_dir)?;
    let is_due = old.map_or(world.certified, |it| {
        let issued = it.validity.issued;
        // No game takes an account whose proof came with another certificate.
        let is_mismatched = it.account.and_then(|it| it.issued()).is_some_and(|it| it != issued);
        it.validity.expires <= today() + RENEW_BEFORE || is_ahead(issued) || is_mismatched
    });
    if is_due {
        let (owner, me, proof) =
            (OwnerKey::load(&key)?, peer_id(data_dir)?, old.and_then(|it| it.account));
        let account = proof.as_ref().and_then(|it| it.account_of(world, me));
        let new =
            owner.certify_account(world, me, MAX_CERTIFICATE_LIFE, account).map_err(|why| {
                FileError::Invalid { path: data_dir.join(CERTIFICATE), problem: why.to_string() }
            })?;
        write_whole(&data_dir.join(CERTIFICATE), format!("{new}\n").as_bytes(), true)?;
    }
    Ok(())
}

/// Replaces the certificate that a host has given itself, once its world has changed before the founding.
pub(crate) fn recertify_host(world: &World, data_dir: &Path) -> Result<(), StartError> {
    if is_present(&WorldFile::owner_key_path(&world_path(data_dir)))? {
        let path = data_dir.join(CERTIFICATE);
        if_present(std::fs::remove_file(&path)).map_err(FileError::at(&path))?;
    }
    certify_host(world, data_dir)
}

fn world_path(data_dir: &Path) -> PathBuf {
    data_dir.join(WORLD_FILE)
}

#[cfg(test)]
mod tests {
    use data_encoding::BASE32_DNSSEC as BASE32;
    use murmuration_client::ticket::{CHECKSUM_BYTES, PREFIX, checksum};

    use super::*;

    fn ticket() -> Ticket {
        let contact = |place| format!("{}@{place}", PeerId([7; 32])).parse().unwrap();
        let mut world = WorldFile::generate().0;
        (world.world.rules, world.lasting_contacts) =
            ("chess 2".into(), vec![contact("a.example:1")]);
        let contacts = vec![contact("[::1]:7700"), contact("10.0.0.1:1~10.0.0.2:2")];
        let mark = Some(Mark { round: crate::Round(7), hash: [7; 32] });
        Ticket {
            world,
            checkpoint: Some(CheckpointId::default()),
            contacts,
            mark,
            history: None,
            issued: Some(Date(7)),
            gateways: Vec::new(),
        }
    }

    #[test]
    fn a_ticket_from_before_marks_is_read() {
        let text = Ticket { mark: None, issued: None, ..ticket() }.to_string();
        let mut bytes = BASE32.decode(&text.as_bytes()[PREFIX.len()..]).unwrap();
        bytes.truncate(bytes.len() - CHECKSUM_BYTES - 3);
        bytes.extend(checksum(&bytes));
        let got: Ticket = format!("{PREFIX}{}", BASE32.encode(&bytes)).parse().unwrap();
        assert_eq!((got.contacts, got.mark), (ticket().contacts, None));
    }

    #[test]
    fn a_ticket_says_when_the_period_of_trust_has_passed() {
        let expired = [29, 31].map(|days| {
            let issued =
                Some(Date(today().0 - (Date(0) + Duration::from_secs(days * 24 * 3600)).0));
            Ticket { issued, ..ticket() }.to_string().parse::<Ticket>().unwrap().roots().expired
        });
        assert_eq!(expired, [false, true]);
    }

    #[test]
    fn a_ticket_survives_broken_lines() {
        let sent = ticket();
        let mut text = sent.to_string();
        text.insert_str(72, "\r\n  ");
        let got: Ticket = text.parse().unwrap();
        assert_eq!(got.world.lasting_contacts, sent.world.lasting_contacts);
        assert_eq!(
            (got.world, got.checkpoint, got.contacts, got.mark),
            (sent.world, sent.checkpoint, sent.contacts, sent.mark)
        );
    }

    #[test]
    fn a_ticket_is_read_as_chats_mail_and_phones_hand_it_on() {
        let sent = ticket().to_string();
        let (head, tail) = sent.split_at(70);
        for pasted in [
            sent.replacen('m', "M", 1),
            sent.to_uppercase(),
            format!("\u{feff}\"{sent}\"."),
            format!("\u{201c}`{sent}`\u{201d}\u{200b}"),
            format!("{head}\u{ad}{tail}"),
            format!("> {head}-\n> {tail}"),
            format!("Run murmuration join {sent}, and see you at 8!"),
        ] {
            assert_eq!(
                pasted.parse::<Ticket>().map(|it| it.to_string()),
                Ok(sent.clone()),
                "{pasted}"
            );
        }
    }

    #[test]
    fn a_ticket_that_is_cut_or_mistyped_anywhere_is_refused() {
        let text = ticket().to_string();
        for at in 0..text.len() {
            let wrong = if &text[at..=at] == "a" { "b" } else { "a" };
            let mistyped = format!("{}{wrong}{}", &text[..at], &text[at + 1..]);
            assert!(text[..at].parse::<Ticket>().is_err() && mistyped.parse::<Ticket>().is_err());
        }
    }

    /// Whoever makes a ticket can make its checksum too. Its names are shown to the player and looked up.
    #[test]
    fn a_ticket_with_any_byte_forged_is_refused_or_holds_only_what_could_be_typed() {
        let mut sent = ticket();
        sent.contacts.push(sent.world.lasting_contacts[0].clone());
        let bytes = BASE32.decode(&sent.to_string().as_bytes()[PREFIX.len()..]).unwrap();
        let body = &bytes[..bytes.len() - CHECKSUM_BYTES];
        for (at, byte) in
            (0..body.len()).flat_map(|at| [0, 1, 0x1b, b'"', 0x7f, 0xff].map(|it| (at, it)))
        {
            let mut forged = body.to_vec();
            forged[at] = byte;
            forged.extend(checksum(&forged));
            let Ok(got) = format!("{PREFIX}{}", BASE32.encode(&forged)).parse::<Ticket>() else {
                continue;
            };
            for contact in got.contacts.iter().chain(&got.world.lasting_contacts) {
                let text = contact.to_string();
                assert!(text.parse::<NamedContact>().is_ok(), "{text:?}");
            }
        }
    }

    #[test]
    fn a_ticket_for_a_world_that_cannot_run_is_refused() {
        let mut ticket = ticket();
        ticket.world.world.round_ms = 0;
        assert_eq!(ticket.to_string().parse::<Ticket>().unwrap_err(), TicketError::Damaged);
    }
}
