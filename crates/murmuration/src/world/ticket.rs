//! One string that lets a friend in, and the options for hosting, joining and coming back.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use data_encoding::BASE32_DNSSEC as BASE32;
use murmuration_core::{Founding, RecoverError};
use serde::{Deserialize, Serialize};

use crate::disk::data_dir::{CERTIFICATE, create_private_dir, read_certificate};
use crate::disk::secret_file::{if_present, is_present, set_aside, write_whole};
use crate::node::State;
use crate::world::owner::today;
use crate::world::roots::Name;
use crate::world::settings::check_same;
use crate::{
    CheckpointId, Contact, FileError, MAX_CERTIFICATE_LIFE, Mark, NamedContact, NewRoots, Node,
    Options, OwnerKey, PeerId, StartError, World, WorldFile, lock, peer_id,
};

/// The digit is the format's version.
const PREFIX: &str = "murm1";
const CHECKSUM_BYTES: usize = 4;
/// It bounds the work of finding the end of a ticket in a long text.
const MOST_WORDS_AFTER: usize = 100;
/// Besides the issuer. Each makes the ticket 60 to 75 characters longer.
const OTHER_CONTACTS: usize = 3;
/// The world's file, in the data directory of a peer that hosts or has joined with a ticket.
pub const WORLD_FILE: &str = "world.toml";
/// What a host relays for guests behind routers: 20 Mbit/s.
const HOST_RELAY_BYTES_PER_S: u64 = 2_500_000;
/// A host that starts this close to the end of its own certificate signs a new one.
const RENEW_BEFORE: Duration = Duration::from_secs(30 * 24 * 3600);

/// All that a newcomer needs. It holds the world's invite, so share it as you would a password.
///
/// Whoever joins with it believes its issuer about the world's history.
#[derive(Clone, Debug)]
pub struct Ticket {
    /// The world, with its lasting contacts.
    pub world: WorldFile,
    /// Where to start. With it, the issuer or most of the contacts are enough to get in.
    pub checkpoint: Option<CheckpointId>,
    /// Members to join through, the issuer first.
    pub contacts: Vec<NamedContact>,
    /// Where the issuer's history stood. It confirms a replay in the issuer's stead, if that has gone.
    pub mark: Option<Mark>,
}

/// Why some text is no ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    /// It is no ticket, or is one of another version.
    #[error(
        "this is no ticket of this version, whose tickets start with `{PREFIX}`; ask for one from the same version"
    )]
    OtherFormat,
    /// It was cut short or changed.
    #[error("the ticket is cut short or mistyped; copy the whole of it again")]
    Damaged,
}

#[derive(Serialize, Deserialize)]
struct Layout {
    world: World,
    invite: [u8; 32],
    checkpoint: Option<CheckpointId>,
    lasting_contacts: Vec<(Contact, Option<Name>)>,
    contacts: Vec<(Contact, Option<Name>)>,
    founding: Option<Founding>,
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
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
        };
        // The mark comes last, where earlier versions have nothing and ignore what there is.
        let mut bytes =
            postcard::to_stdvec(&(layout, self.mark)).expect("plain data always encodes");
        bytes.extend(checksum(&bytes));
        write!(f, "{PREFIX}{}", BASE32.encode(&bytes))
    }
}

/// Chats, mail and phones break lines, quote, capitalise and add invisible characters, so only letters and digits
/// count, in either case. There may be words around the ticket, whose checksum shows where it ends.
impl FromStr for Ticket {
    type Err = TicketError;

    fn from_str(text: &str) -> Result<Self, TicketError> {
        let (mut plain, mut word_ends) = (String::new(), Vec::new());
        for word in text.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty()) {
            plain += &word.to_ascii_lowercase();
            word_ends.push(plain.len());
        }
        let start = plain.find(PREFIX).ok_or(TicketError::OtherFormat)? + PREFIX.len();
        let checked = word_ends.into_iter().rev().take(MOST_WORDS_AFTER + 1).find_map(|end| {
            let bytes = BASE32.decode(plain.get(start..end)?.as_bytes()).ok()?;
            let (body, sum) = bytes.split_last_chunk()?;
            (checksum(body) == *sum).then(|| body.to_vec())
        });
        let checked = checked.ok_or(TicketError::Damaged)?;
        let parts = postcard::take_from_bytes(&checked);
        let (layout, rest) = parts.map_err(|_| TicketError::OtherFormat)?;
        Self::of(layout, postcard::from_bytes(rest).unwrap_or(None)).ok_or(TicketError::Damaged)
    }
}

impl Ticket {
    fn of(layout: Layout, mark: Option<Mark>) -> Option<Self> {
        let Layout { world, invite, checkpoint, lasting_contacts, contacts, founding } = layout;
        let named = |list: Vec<_>| {
            let all = list.into_iter().map(|(contact, name)| NamedContact { contact, name });
            // A name gets the checks of one that is typed.
            all.map(|it| it.to_string().parse().ok()).collect::<Option<Vec<NamedContact>>>()
        };
        let mut file = WorldFile::new(world, invite);
        (file.founder, file.lasting_contacts) = (Some(file.world.owner), named(lasting_contacts)?);
        file.founding = founding;
        // It gets the checks of a file, and will be saved as one.
        let world = WorldFile::from_text(&file.to_text()).ok()?;
        Some(Self { world, checkpoint, contacts: named(contacts)?, mark })
    }

    /// What to give a peer of this world that is running already, with [`Node::set_roots`].
    pub fn roots(&self) -> NewRoots {
        NewRoots {
            trust: self.checkpoint,
            mark: self.mark,
            join: Some(self.contacts.clone()),
            lasting_contacts: Some(self.world.lasting_contacts.clone()),
        }
    }
}

impl State {
    /// The checkpoint that a newcomer should start from, and some members that this peer hears from.
    pub fn way_in(&self) -> (Option<CheckpointId>, Vec<Contact>) {
        let (now, oldest) = (self.now(), self.disk.stats().oldest_checkpoint);
        let peer = lock(&self.peer);
        let (links, players) = (peer.status(now).links, peer.players().unwrap_or_default().1);
        let is_heard = |it: &Contact| links.iter().any(|link| link.alive && link.peer == it.id);
        let mut others = Vec::from_iter(players.into_iter().filter(is_heard));
        // Those that can be dialled directly come first.
        others.sort_by_key(|it| it.relay.is_some_and(|relay| relay != it.addr));
        others.truncate(OTHER_CONTACTS);
        (peer.newcomers_checkpoint(oldest), others)
    }
}

impl Node {
    /// A ticket for this peer's world, which names this peer and some that it hears from.
    /// [`Node::reach`] says from where it can be used.
    ///
    /// The world's founder lists itself as the lasting contact, if the world has none. Its guests then get in
    /// even when the ticket's checkpoint is no longer kept, as long as this peer runs.
    pub fn ticket(&self) -> Ticket {
        let status = self.status();
        let (checkpoint, others) = self.state.way_in();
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
        if world.lasting_contacts.is_empty() && world.founder == Some(self.id()) {
            world.lasting_contacts.push(me.clone());
        }
        let contacts = [me].into_iter().chain(others.into_iter().map(Into::into)).collect();
        Ticket { world, checkpoint, contacts, mark: lock(&self.state.peer).present_mark() }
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
        } else if saved.is_guests() && saved.lasting_contacts != world.lasting_contacts {
            WorldFile::edit_lasting_contacts(&path, |it| it.clone_from(&world.lasting_contacts))?;
        }
        let (join, trust, mark) = (ticket.contacts.clone(), ticket.checkpoint, ticket.mark);
        let mut options = Self { join, trust, mark, found: false, ..Self::resume(data_dir)? };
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
    if !world.certified || !is_present(&key)? {
        return Ok(());
    }
    let has_one =
        read_certificate(data_dir)?.is_some_and(|it| it.validity.expires > today() + RENEW_BEFORE);
    if !has_one {
        let new = OwnerKey::load(&key)?.certify(world, peer_id(data_dir)?, MAX_CERTIFICATE_LIFE);
        write_whole(&data_dir.join(CERTIFICATE), format!("{new}\n").as_bytes(), true)?;
    }
    Ok(())
}

fn world_path(data_dir: &Path) -> PathBuf {
    data_dir.join(WORLD_FILE)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ticket() -> Ticket {
        let contact = |place| format!("{}@{place}", PeerId([7; 32])).parse().unwrap();
        let mut world = WorldFile::generate().0;
        (world.world.rules, world.lasting_contacts) =
            ("chess 2".into(), vec![contact("a.example:1")]);
        let contacts = vec![contact("[::1]:7700"), contact("10.0.0.1:1~10.0.0.2:2")];
        let mark = Some(Mark { round: crate::Round(7), hash: [7; 32] });
        Ticket { world, checkpoint: Some(CheckpointId::default()), contacts, mark }
    }

    #[test]
    fn a_ticket_from_before_marks_is_read() {
        let text = Ticket { mark: None, ..ticket() }.to_string();
        let mut bytes = BASE32.decode(&text.as_bytes()[PREFIX.len()..]).unwrap();
        bytes.truncate(bytes.len() - CHECKSUM_BYTES - 1);
        bytes.extend(checksum(&bytes));
        let got: Ticket = format!("{PREFIX}{}", BASE32.encode(&bytes)).parse().unwrap();
        assert_eq!((got.contacts, got.mark), (ticket().contacts, None));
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
