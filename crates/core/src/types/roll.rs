//! The result of a roll call, in which a peer asks every member whether it is there: who answered,
//! and who is needed for a quorum.

use std::fmt;

use crate::types::{ChainHash, Contact, HistoryId, PeerId, Position, Round};

/// The most absent seats that the printed form of a [`Shortfall`] names.
const NAMED_SEATS: usize = 8;

/// The result of a roll call, in which one peer asks every member how far its history goes. A
/// recovery that is based on it keeps every event up to `position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roll {
    /// The peer that made the roll call. It has fetched any longer history that the others had.
    pub caller: PeerId,
    /// Whether the peer that made the roll call is on the roster. If it has left, the world may
    /// have gone on long after its head.
    pub is_member: bool,
    /// The history that the peer that made the roll call is in.
    pub history: HistoryId,
    /// The latest history that the peer that made the roll call has heard of. If that is not the
    /// peer's own history, a recovery at this peer discards it.
    pub latest_history: HistoryId,
    /// The last round of the caller's history.
    pub head: Round,
    /// The last position in the caller's history.
    pub position: Position,
    /// The first bytes of the hash chain of the caller's history.
    pub chain: ChainHash,
    /// The other peers that answered.
    pub survivors: Vec<Survivor>,
    /// The members that did not answer. Whatever they delivered after `position` is lost in a recovery.
    pub missing: Vec<Contact>,
    /// What the world needs to go on without a recovery.
    pub shortfall: Shortfall,
}

/// A peer that answered a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survivor {
    /// The survivor's key.
    pub id: PeerId,
    /// The last position that the survivor claims to have.
    pub position: Position,
    /// The survivor's slot in the roster, if it can stay a member through a recovery. Otherwise it
    /// must join again afterwards.
    pub slot: Option<u32>,
}

/// How far the council of the next round is from a quorum. It prints as a sentence for people.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// How many seats the council has.
    pub seats: usize,
    /// How many of the seats that answered have restarted. Their votes need a larger quorum.
    pub restarted: usize,
    /// How many of the seats that answered have lost their logs. Their votes count only if every seat votes.
    pub blank: usize,
    /// How many of the seats that answered have lost their vote keys. Their votes never count.
    pub keyless: usize,
    /// The seats that did not answer.
    pub absent: Vec<Contact>,
    /// How many absent seats must restart, with their logs intact, to make a quorum, or `None` if
    /// even all are too few.
    pub needed: Option<usize>,
    /// How many absent seats would make a quorum if they are still running, and were only cut off.
    pub needed_if_running: Option<usize>,
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seats, restarted, blank, keyless, absent, needed, needed_if_running } = self;
        write!(f, "{} of the council's {seats} seats answer", seats - absent.len())?;
        let troubles = [(restarted, "restarted"), (blank, "with no log"), (keyless, "with no key")];
        for (count, trouble) in troubles.into_iter().filter(|(count, _)| **count > 0) {
            write!(f, ", {count} {trouble}")?;
        }
        match (needed, needed_if_running) {
            (Some(0), _) => return write!(f, ", which is enough if they can reach each other"),
            (_, None) => return write!(f, "; only the owner's recovery can reopen the world"),
            (None, Some(few)) => write!(f, "; it needs {few} of these, if they are only cut off")?,
            (Some(all), Some(few)) if few < all => {
                write!(f, "; it needs {all} of these to return, or {few} if they are only cut off")?
            }
            (Some(all), _) => write!(f, "; it needs {all} of these to return")?,
        }
        for (place, seat) in absent.iter().enumerate().take(NAMED_SEATS) {
            let comma = if place == 0 { ":" } else { "," };
            write!(f, "{comma} {:.8} at {}", seat.id.to_string(), seat.addr)?;
        }
        if absent.len() > NAMED_SEATS {
            write!(f, " and {} more", absent.len() - NAMED_SEATS)?;
        }
        write!(f, "; or else the owner's recovery can go on without them")
    }
}
