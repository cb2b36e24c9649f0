//! One string that lets a client in.

use std::fmt;
use std::str::FromStr;

use murmuration_chain::types::codec::pack;
use murmuration_chain::types::{CheckpointId, Founding, Hash, HistoryId, Mark, World};
use serde::{Deserialize, Serialize};

use crate::ticket::{Layout, from_text, to_text};
use crate::{Address, TicketError};

/// The digit is the format's version. No ticket's text has a `w`, so none contains this by chance.
const PREFIX: &str = "murmweb1";

/// What a gateway asks of a client. It follows from the world's invite, which cannot be found from it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(pub(crate) Hash);

impl Pass {
    /// That of the world with this invite.
    pub fn of(invite: &[u8; 32]) -> Self {
        Self(blake3::derive_key("murmuration client pass", invite))
    }
}

impl fmt::Debug for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pass")
    }
}

/// All that a client needs. It lets its holder read the world, but not become a member.
///
/// Whoever joins with it believes its issuer about the world's history up to then. It is read from its own text,
/// from a URL that contains that, or from a member's ticket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// The world.
    pub world: World,
    /// Its founding.
    pub founding: Founding,
    /// What gateways ask for.
    pub pass: Pass,
    /// A checkpoint to start from, until the trustees have signed a later one.
    pub checkpoint: Option<CheckpointId>,
    /// The name of the trustees who sat then. From there any gateway can prove the way to the present.
    pub mark: Option<Mark>,
    /// Gateways to try, the issuer first. Each names others.
    pub gateways: Vec<Address>,
    /// The history of those trustees, if its issuer has said. It follows the rest, where older releases ignore it.
    #[serde(skip)]
    pub history: Option<HistoryId>,
}

/// Why some text is no link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// It is neither a link nor a ticket, or is one of another version.
    #[error(
        "this is no link of this version, whose links contain `{PREFIX}`; ask for one from the same version"
    )]
    OtherFormat,
    /// It was cut short or changed.
    #[error("the link is cut short or mistyped; copy the whole of it again")]
    Damaged,
    /// It is a ticket whose issuer knew of no gateway.
    #[error("this ticket names no gateway; ask for one from a member that serves clients")]
    NoGateway,
}

impl From<TicketError> for LinkError {
    fn from(error: TicketError) -> Self {
        match error {
            TicketError::OtherFormat => Self::OtherFormat,
            TicketError::Damaged => Self::Damaged,
        }
    }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_text(
            PREFIX,
            self.history.map_or_else(|| pack(self), |it| pack(&(self, it))),
        ))
    }
}

impl FromStr for Link {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        let link = match from_text(PREFIX, text) {
            Err(TicketError::OtherFormat) => {
                let Layout { world, invite, checkpoint, founding, mark, gateways, history, .. } =
                    text.parse()?;
                let founding = founding.ok_or(LinkError::NoGateway)?;
                Self {
                    world,
                    founding,
                    pass: Pass::of(&invite),
                    checkpoint,
                    mark,
                    gateways,
                    history,
                }
            }
            bytes => {
                let bytes = bytes?;
                let (link, rest) =
                    postcard::take_from_bytes(&bytes).map_err(|_| LinkError::OtherFormat)?;
                Self { history: postcard::from_bytes(rest).ok(), ..link }
            }
        };
        if link.world.round_ms == 0 {
            return Err(LinkError::Damaged);
        }
        if link.gateways.is_empty() { Err(LinkError::NoGateway) } else { Ok(link) }
    }
}

#[cfg(test)]
mod tests {
    use murmuration_chain::types::PeerId;

    use super::*;

    fn ticket(gateways: Vec<Address>) -> String {
        let (checkpoint, lasting_contacts, contacts, mark, issued) = Default::default();
        let (world, invite, founding) =
            (World::new(PeerId([1; 32])), [2; 32], Some(Founding([3; 16])));
        Layout {
            world,
            invite,
            checkpoint,
            lasting_contacts,
            contacts,
            founding,
            mark,
            issued,
            gateways,
            has_owners_list: false,
            list_revision: 0,
            history: Some(HistoryId(7)),
        }
        .to_string()
    }

    #[test]
    fn a_link_is_read_from_a_ticket_a_url_or_a_chat_and_never_from_a_part() {
        let link: Link = ticket(vec!["a.example:1".parse().unwrap()]).parse().unwrap();
        assert_eq!(link.history, Some(HistoryId(7)));
        let text = link.to_string();
        let (head, tail) = text.split_at(70);
        for pasted in [
            format!("https://game.example/play?from=chat#{text}"),
            format!("\u{feff}Join me: <{}>, tonight!", text.to_uppercase()),
            format!("> {head}\r\n> {tail}"),
        ] {
            assert_eq!(pasted.parse(), Ok(link.clone()), "{pasted}");
        }
        assert_eq!(head.parse::<Link>(), Err(LinkError::Damaged));
        assert_eq!("hello".parse::<Link>(), Err(LinkError::OtherFormat));
        assert_eq!(ticket(Vec::new()).parse::<Link>(), Err(LinkError::NoGateway));
    }
}
