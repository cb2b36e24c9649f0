//! The peers that have been the only seat.
//!
//! Such a peer can seal rounds alone with a backup from that time, which names nobody to ask first. So
//! the world remembers it, and has it sign that its time alone has ended. No later copy of it can then take
//! that time to be still going on, once a member has reached it.

use serde::{Deserialize, Serialize};

use crate::chain::change::Abdication;
use crate::chain::council::Council;
use crate::chain::roster::Roster;
use crate::types::{Contact, PeerId, Round};

/// How many are remembered. A guess.
const REMEMBERED: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LoneSeat {
    /// Its last address.
    pub contact: Contact,
    /// The rounds that fixed the first council of its latest time alone, and the first council after that.
    since: Round,
    until: Option<Round>,
    /// Its latest. Only it checks that, and only it gains by a true one.
    pub abdication: Option<Abdication>,
}

/// The latest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoneSeats(Vec<LoneSeat>);

impl LoneSeats {
    pub fn all(&self) -> &[LoneSeat] {
        &self.0
    }

    /// Takes the council that `round` has fixed.
    pub fn on_council(&mut self, round: Round, council: &Council, roster: &Roster) {
        let only = (council.len() == 1).then(|| roster.address(council.id(0))).flatten();
        for seat in &mut self.0 {
            seat.contact = roster.address(seat.contact.id).unwrap_or(seat.contact);
            if only.is_none_or(|it| it.id != seat.contact.id) {
                seat.until.get_or_insert(round);
            }
        }
        if let Some(contact) = only.filter(|it| self.alone_since(it.id).is_none()) {
            let earlier = self.0.extract_if(.., |it| it.contact.id == contact.id).last();
            let abdication = earlier.and_then(|it| it.abdication);
            self.0.insert(0, LoneSeat { contact, since: round, until: None, abdication });
            self.0.truncate(REMEMBERED);
        }
    }

    /// Takes a member's own abdication.
    pub fn on_abdication(&mut self, author: PeerId, abdication: Abdication) {
        let is_due =
            |it: &&mut LoneSeat| (it.contact.id, it.until) == (author, Some(abdication.round));
        self.0.iter_mut().filter(is_due).for_each(|it| it.abdication = Some(abdication));
    }

    /// Since when a peer has been the only seat of the councils that are fixed, if it still is.
    pub fn alone_since(&self, peer: PeerId) -> Option<Round> {
        self.0.iter().find(|it| it.contact.id == peer && it.until.is_none()).map(|it| it.since)
    }

    /// The round that ended a peer's time alone, if it has yet to sign that.
    pub fn owed_by(&self, peer: PeerId) -> Option<Round> {
        let seat = self.0.iter().find(|it| it.contact.id == peer)?;
        seat.until.filter(|&round| seat.abdication.is_none_or(|it| it.round != round))
    }
}
