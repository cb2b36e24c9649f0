//! What a roll call finds: who is there, and who is needed.

use std::fmt;

use crate::types::codec::ChainHash;
use crate::types::contact::Contact;
use crate::types::key::PeerId;
use crate::types::units::{HistoryId, Position, Round};
use crate::types::world::CouncilSettings;

/// How many absent seats a sentence names.
const NAMED_SEATS: usize = 8;

/// The result of a roll call. A recovery from it keeps every event up to `position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roll {
    /// The peer that called the roll, after fetching what it could from the others.
    pub caller: PeerId,
    /// Whether it is on the roster. If it has left, the world may have gone on long after.
    pub is_member: bool,
    /// The history that it is in.
    pub history: HistoryId,
    /// The latest history that it has heard of. If that is another, a recovery gives it up.
    pub latest_history: HistoryId,
    /// The last round of its history.
    pub head: Round,
    /// The last position there.
    pub position: Position,
    /// The start of the hash of that history.
    pub chain: ChainHash,
    /// The others that answered.
    pub survivors: Vec<Survivor>,
    /// The members that did not. Whatever they delivered after `position` is lost in a recovery.
    pub missing: Vec<Contact>,
    /// What the world needs to go on without a recovery.
    pub shortfall: Shortfall,
}

/// A peer that answered a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survivor {
    /// Its key.
    pub id: PeerId,
    /// How far it says that its history goes.
    pub position: Position,
    /// Its place on the roster, if it can keep that. Otherwise it joins again after a recovery.
    pub slot: Option<u32>,
}

/// How far the council of the next round is from a quorum. It prints as a sentence for people.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// How many seats the council has.
    pub seats: usize,
    /// How many of those that answered have restarted, which makes the quorum grow.
    pub restarted: usize,
    /// How many have lost their logs, and so count only if every seat votes.
    pub blank: usize,
    /// How many have lost their vote keys or were started follow-only, and so do not count.
    pub keyless: usize,
    /// The seats that did not answer.
    pub absent: Vec<Contact>,
    /// How many of those must start again with their logs. None if even all would be too few. The
    /// council may need more of them if their machines have been rebooted.
    pub needed: Option<usize>,
    /// How many would do if they are still running, and were only cut off.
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
            (_, None) if *keyless > 0 => {
                return write!(
                    f,
                    "; start each seat with no key again, with its vote key and without follow-only; \
                     if those keys are lost, it takes the owner's recovery to reopen the world"
                );
            }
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
        if needed.is_some_and(|it| it < absent.len()) {
            let most = if *seats <= CouncilSettings::FEW_SEATS { "them all" } else { "more" };
            write!(f, "; it may need {most} if their machines have been rebooted")?;
        }
        if *keyless > 0 {
            write!(
                f,
                "; a seat with no key counts again if it has only been started follow-only, and is started without that"
            )?;
        }
        write!(f, "; if they have moved, give it a fresh ticket from one of them")?;
        write!(f, "; or else the owner's recovery can go on without them")
    }
}
