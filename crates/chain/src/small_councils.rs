//! The small councils that the world has had.
//!
//! The seats of one can seal rounds again with backups from its time, which name nobody else to ask first.
//! So the world remembers it, and has each seat sign that it has ended. No later copy of that seat can then
//! take it to be still sitting, once a member has reached it.

use serde::{Deserialize, Serialize};

use crate::change::{Abdication, CouncilName};
use crate::council::Council;
use crate::roster::Roster;
use crate::types::codec::prefix;
use crate::types::{Contact, Hash, PeerId, Round};

/// The most seats that a small council has. A guess at how many machines may go back together.
pub const SMALL: usize = 8;
/// How many seats are remembered, of all councils together. Each takes about 140 bytes of a checkpoint.
const REMEMBERED_SEATS: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seat {
    /// Its last address.
    pub contact: Contact,
    /// Only the seat checks this, and only it gains by a true one.
    abdication: Option<Abdication>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SmallCouncil {
    name: CouncilName,
    /// The round that fixed the next council.
    until: Option<Round>,
    pub seats: Vec<Seat>,
}

/// The latest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SmallCouncils(Vec<SmallCouncil>);

impl SmallCouncils {
    /// Takes the council that `round` has fixed, with this `chain`. It `is_new` unless it is like the last.
    pub fn on_council(
        &mut self,
        (round, chain): (Round, &Hash),
        (council, is_new): (&Council, bool),
        roster: &Roster,
    ) {
        for seat in self.0.iter_mut().flat_map(|it| &mut it.seats) {
            seat.contact = roster.address(seat.contact.id).unwrap_or(seat.contact);
        }
        if let Some(last) = self.0.first_mut().filter(|_| is_new) {
            last.until.get_or_insert(round);
        }
        if council.len() <= SMALL && self.sitting().is_none() {
            let members = council.slots().iter().filter_map(|&slot| roster.member(slot));
            let seats = members.map(|it| Seat { contact: it.contact, abdication: None }).collect();
            self.0.insert(0, SmallCouncil { name: CouncilName(prefix(chain)), until: None, seats });
        }
        // The smaller a council and the later, the likelier all its seats are to go back to it.
        while self.0.iter().map(|it| it.seats.len()).sum::<usize>() > REMEMBERED_SEATS {
            let least = (0..self.0.len()).max_by_key(|&age| age * self.0[age].seats.len());
            self.0.remove(least.expect("there are seats"));
        }
    }

    /// Forgets the sitting council. A later recovery may go back to the history in which that sits on, so
    /// nobody must sign that this one has ended it.
    pub fn on_recovery(&mut self) {
        self.0.retain(|it| it.until.is_some());
    }

    /// Takes a member's own abdication.
    pub fn on_abdication(&mut self, author: PeerId, abdication: Abdication) {
        let its = (abdication.council, Some(abdication.round));
        let councils = self.0.iter_mut().filter(|it| (it.name, it.until) == its);
        for seat in councils.flat_map(|it| &mut it.seats).filter(|it| it.contact.id == author) {
            seat.abdication = Some(abdication);
        }
    }

    /// The last council that was fixed, if it is small.
    pub fn sitting(&self) -> Option<CouncilName> {
        self.0.first().filter(|it| it.until.is_none()).map(|it| it.name)
    }

    /// Those that have ended, each with the round that ended it.
    pub fn ended(&self) -> impl Iterator<Item = (&SmallCouncil, Round)> {
        self.0.iter().filter_map(|it| Some((it, it.until?)))
    }

    /// Whether a council that both know had ended otherwise by `head`, where the `earlier` table is from.
    pub fn contradicts(&self, earlier: &Self, head: Round) -> bool {
        earlier.0.iter().any(|then| {
            let mut same = self.0.iter().filter(|it| it.name == then.name);
            same.any(|it| it.until.filter(|&until| until <= head) != then.until)
        })
    }

    /// The only seat, if it sits on under a new name and has yet to sign the end of an old one.
    pub fn renamed_seat(&self) -> Option<PeerId> {
        let [sitting, ended @ ..] = &self.0[..] else { return None };
        let [Seat { contact, .. }] = &sitting.seats[..] else { return None };
        let mut own = ended.iter().map_while(|it| match &it.seats[..] {
            [seat] if seat.contact.id == contact.id => Some(seat),
            _ => None,
        });
        let owes = own.any(|it| it.abdication.is_none());
        (sitting.until.is_none() && owes).then_some(contact.id)
    }

    /// Ends the sitting council in `round`, and has the same seats sit on under the name of its `chain`.
    pub fn rename(&mut self, (round, chain): (Round, &Hash), council: &Council, roster: &Roster) {
        // A seat must never sign the end of the name under which it sits.
        if self.sitting().is_some_and(|it| it != CouncilName(prefix(chain))) {
            self.on_council((round, chain), (council, true), roster);
        }
    }

    /// A council whose end a peer has yet to sign, and the round of that.
    pub fn owed_by(&self, peer: PeerId) -> Option<(CouncilName, Round)> {
        let owes = |it: &Seat| it.contact.id == peer && it.abdication.is_none();
        self.ended().find(|it| it.0.seats.iter().any(owes)).map(|(it, until)| (it.name, until))
    }

    /// A seat's words on all the councils that have ended, unless the one in which it sits is among these.
    pub fn words_if_unknown(&self, sitting: CouncilName, peer: PeerId) -> Vec<Abdication> {
        let is_unknown = self.0.iter().all(|it| it.name != sitting);
        self.0
            .iter()
            .filter(|_| is_unknown)
            .filter_map(|it| self.abdication(it.name, peer))
            .collect()
    }

    /// Whether the council in a word has ended here in another round.
    pub fn ended_otherwise(&self, word: &Abdication) -> bool {
        self.ended().any(|(it, until)| it.name == word.council && until != word.round)
    }

    /// A seat's word that a council has ended.
    pub fn abdication(&self, name: CouncilName, peer: PeerId) -> Option<Abdication> {
        let council = self.0.iter().find(|it| it.name == name)?;
        council.seats.iter().find(|it| it.contact.id == peer)?.abdication
    }
}
