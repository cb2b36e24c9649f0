//! Contacts with host names, and looking those up.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Contact, ParseError, PeerId};

/// A peer's key and where to find it: a [`Contact`], or `KEY@HOST:PORT` with a host name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NamedContact {
    /// It is unresolved if there is a name.
    pub(crate) contact: Contact,
    pub(crate) name: Option<Name>,
}

/// A host and a port.
pub(crate) type Name = (String, u16);

impl NamedContact {
    /// The key that must answer.
    pub fn id(&self) -> PeerId {
        self.contact.id
    }

    /// The contact, unless it has a name that must be looked up.
    pub(crate) fn literal(&self) -> Option<Contact> {
        self.name.is_none().then_some(self.contact)
    }
}

impl From<Contact> for NamedContact {
    fn from(contact: Contact) -> Self {
        Self { contact, name: None }
    }
}

/// A host name has a letter, so a mistyped IP address is none.
pub(crate) fn is_host_name(text: &str) -> bool {
    text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
        && text.contains(char::is_alphabetic)
}

impl FromStr for NamedContact {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let named = || {
            let (id, place) = text.split_once('@')?;
            let (host, port) = place.split_once(':')?;
            let name = Some((is_host_name(host).then(|| host.to_owned())?, port.parse().ok()?));
            Some(Self { contact: Contact::unresolved(id.parse().ok()?), name })
        };
        text.parse::<Contact>().map(Self::from).or_else(|error| named().ok_or(error))
    }
}

impl fmt::Display for NamedContact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.name {
            Some((host, port)) => write!(f, "{}@{host}:{port}", self.id()),
            None => self.contact.fmt(f),
        }
    }
}

impl TryFrom<String> for NamedContact {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

impl From<NamedContact> for String {
    fn from(contact: NamedContact) -> Self {
        contact.to_string()
    }
}

/// The addresses of this name that a socket at `bound` can send to, the likeliest first.
pub(crate) async fn look_up((host, port): Name, bound: SocketAddr) -> Vec<SocketAddr> {
    let found = tokio::net::lookup_host((host.as_str(), port)).await;
    let usable = usable(found.into_iter().flatten(), bound);
    if usable.is_empty() {
        tracing::debug!(host, "a contact's name has no address that this peer can dial");
    }
    usable
}

/// A socket on every interface has both versions of IP, and prefers the one that it was told to listen on.
pub(crate) fn usable(
    found: impl Iterator<Item = SocketAddr>,
    bound: SocketAddr,
) -> Vec<SocketAddr> {
    let is_other = |it: &SocketAddr| it.is_ipv4() != bound.is_ipv4();
    let mut usable =
        Vec::from_iter(found.filter(|it| bound.ip().is_unspecified() || !is_other(it)));
    usable.sort_by_key(is_other);
    usable
}
