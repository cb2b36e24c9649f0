//! A ticket's parts and its text, which members and clients read alike. A link has the same kind of text.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_DNSSEC as BASE32;
use murmuration_chain::types::codec::pack;
use murmuration_chain::types::{CheckpointId, Contact, Date, Founding, HistoryId, Mark, World};
use serde::{Deserialize, Serialize};

use crate::Address;

/// The digit is the format's version.
pub const PREFIX: &str = "murm1";
pub const CHECKSUM_BYTES: usize = 4;
/// It bounds the work of finding the end of a ticket in a long text.
const MOST_LETTERS: usize = 1 << 16;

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

/// Each with the host name and the port that stand for its address, if any do.
type Contacts = Vec<(Contact, Option<(String, u16)>)>;

/// The skipped fields come last, where earlier versions have nothing and ignore what there is.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub world: World,
    pub invite: [u8; 32],
    pub checkpoint: Option<CheckpointId>,
    pub lasting_contacts: Contacts,
    pub contacts: Contacts,
    pub founding: Option<Founding>,
    #[serde(skip)]
    pub mark: Option<Mark>,
    #[serde(skip)]
    pub issued: Option<Date>,
    #[serde(skip)]
    pub gateways: Vec<Address>,
    /// The lasting contacts are the owner's list, and not only a host that has named itself.
    #[serde(skip)]
    pub has_owners_list: bool,
    /// The last revision of the settings that the list is known to be no older than.
    #[serde(skip)]
    pub list_revision: u32,
    /// That of the mark.
    #[serde(skip)]
    pub history: Option<HistoryId>,
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = pack(&(self, self.mark, self.issued, &self.gateways));
        if self.has_owners_list || self.list_revision > 0 || self.history.is_some() {
            bytes.extend(pack(&(self.has_owners_list, self.list_revision)));
        }
        bytes.extend(self.history.iter().flat_map(pack));
        f.write_str(&to_text(PREFIX, bytes))
    }
}

impl FromStr for Layout {
    type Err = TicketError;

    fn from_str(text: &str) -> Result<Self, TicketError> {
        let bytes = from_text(PREFIX, text)?;
        let (layout, rest) =
            postcard::take_from_bytes(&bytes).map_err(|_| TicketError::OtherFormat)?;
        let (mark, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let (issued, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let (gateways, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let ((has_owners_list, list_revision), rest) =
            postcard::take_from_bytes(rest).unwrap_or_default();
        let history = postcard::from_bytes(rest).ok();
        Ok(Self { mark, issued, gateways, has_owners_list, list_revision, history, ..layout })
    }
}

pub fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

/// Only small letters and digits, which no chat program changes.
pub(crate) fn to_text(prefix: &str, mut bytes: Vec<u8>) -> String {
    bytes.extend(checksum(&bytes));
    format!("{prefix}{}", BASE32.encode(&bytes))
}

/// Chats, mail and phones break lines, quote, capitalise and add invisible characters, so only letters and digits
/// count, in either case. There may be words around the text, whose checksum shows where it ends.
pub(crate) fn from_text(prefix: &str, text: &str) -> Result<Vec<u8>, TicketError> {
    let (mut plain, mut word_ends) = (String::new(), Vec::new());
    for word in text.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty()) {
        plain += &word.to_ascii_lowercase();
        word_ends.push(plain.len());
    }
    let start = plain.find(prefix).ok_or(TicketError::OtherFormat)? + prefix.len();
    let checked =
        word_ends.into_iter().take_while(|&end| end <= start + MOST_LETTERS).find_map(|end| {
            let bytes = BASE32.decode(plain.get(start..end)?.as_bytes()).ok()?;
            let (body, sum) = bytes.split_last_chunk()?;
            (checksum(body) == *sum).then(|| body.to_vec())
        });
    checked.ok_or(TicketError::Damaged)
}
