//! What a player tells a peer to trust: a checkpoint and contacts.

use std::collections::HashMap;
use std::net::SocketAddr;

use murmuration_core::Roots;
use serde::{Deserialize, Serialize};

use crate::world::contact::{Name, NamedContact};
use crate::{CheckpointId, Contact, Options, PeerId};

/// New roots for a running peer. Each part that is set replaces what the peer had, until it stops.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewRoots {
    /// A checkpoint to believe, as in [`Options::trust`].
    #[serde(with = "as_text")]
    pub trust: Option<CheckpointId>,
    /// The [mark](crate::Ticket::mark) that goes with that.
    #[serde(with = "as_text", skip_serializing_if = "Option::is_none")]
    pub mark: Option<crate::Mark>,
    /// Whether that is [past the period of trust](Options::expired).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub expired: bool,
    /// Members to join through, as in [`Options::join`].
    pub join: Option<Vec<NamedContact>>,
    /// The [lasting contacts](crate::WorldFile::lasting_contacts) of a newer copy of the world's file.
    pub lasting_contacts: Option<Vec<NamedContact>>,
}

/// A checkpoint in the form that a status shows, or a mark in the like.
mod as_text {
    use std::str::FromStr;

    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    use crate::ParseError;

    pub fn serialize<S: Serializer>(it: &Option<impl ToString>, out: S) -> Result<S::Ok, S::Error> {
        it.as_ref().map(ToString::to_string).serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err = ParseError>>(
        from: D,
    ) -> Result<Option<T>, D::Error> {
        let text = Option::<String>::deserialize(from)?;
        text.map(|text| text.parse().map_err(de::Error::custom)).transpose()
    }
}

impl NewRoots {
    pub(crate) fn of(options: &Options) -> Self {
        let lasting_contacts = Some(options.world.lasting_contacts.clone());
        let Options { trust, mark, expired, .. } = *options;
        Self { trust, mark, expired, join: Some(options.join.clone()), lasting_contacts }
    }

    pub(crate) fn names(&self) -> Vec<Name> {
        let all = self.join.iter().chain(&self.lasting_contacts).flatten();
        all.filter_map(|it| it.name.clone()).collect()
    }

    pub(crate) fn keys_at(&self, name: &Name) -> impl Iterator<Item = PeerId> {
        let all = self.join.iter().chain(&self.lasting_contacts).flatten();
        all.filter(move |it| it.name.as_ref() == Some(name)).map(NamedContact::id)
    }

    /// The roots for the core, in which a name that has no address yet is an unresolved contact.
    pub(crate) fn resolved(&self, addresses: &HashMap<Name, SocketAddr>) -> Roots {
        let resolve = |NamedContact { contact, name }: &NamedContact| {
            let addr = name.as_ref().and_then(|name| addresses.get(name));
            addr.map_or(*contact, |&addr| Contact { addr, ..*contact })
        };
        Roots {
            checkpoint: self.trust,
            mark: self.mark,
            is_expired: self.expired,
            lasting_contacts: self.lasting_contacts.iter().flatten().map(resolve).collect(),
            contacts: self.join.iter().flatten().map(resolve).collect(),
            nearby: Vec::new(),
        }
    }
}
