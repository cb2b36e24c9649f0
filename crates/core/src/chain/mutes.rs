//! Publishers that their own neighbours have silenced for flooding.
//!
//! A flood can be seen but not proved, so it takes most of a member's neighbours.
//! Their complaints are sealed like events. Every peer therefore drops the same parcels from the
//! same round on, newcomers included. A muted member still votes, relays and delivers.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::chain::change::Slot;
use crate::chain::roster::{Charges, Roster};
use crate::params::WINDOW;
use crate::types::Round;

/// Five minutes of 100 ms rounds.
const MUTE_ROUNDS: u64 = 3000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mutes {
    complaints: BTreeMap<Slot, Charges>,
    muted: BTreeMap<Slot, Range<Round>>,
    /// The last round that had a complaint of a member that was not muted yet.
    pub last_complaint: Round,
}

impl Mutes {
    /// The rounds for which a member is muted, which may have yet to begin.
    pub fn term(&self, slot: Slot) -> Option<&Range<Round>> {
        self.muted.get(&slot)
    }

    pub fn covers(&self, slot: Slot, round: Round) -> bool {
        self.term(slot).is_some_and(|term| term.contains(&round))
    }

    /// Counts a complaint that `author` published in `round`.
    pub fn complain(&mut self, roster: &Roster, round: Round, author: Slot, flooder: Slot) {
        if self.muted.contains_key(&flooder) || roster.active(flooder, round).is_none() {
            return;
        }
        let neighbours = roster.neighbours(Some(flooder), round);
        if !neighbours.contains(&author) {
            return;
        }
        self.last_complaint = round;
        if self.complaints.entry(flooder).or_default().add(author, round, &neighbours)
            > neighbours.len() / 2
        {
            self.complaints.remove(&flooder);
            self.muted.insert(flooder, round + WINDOW..round + WINDOW + MUTE_ROUNDS);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.complaints.is_empty() && self.muted.is_empty()
    }

    /// Forgets what has run out by `round`.
    pub fn expire(&mut self, round: Round) {
        self.complaints.retain(|_, charges| charges.stand(round));
        self.muted.retain(|_, term| term.end > round);
    }

    /// A newcomer has taken this slot.
    pub fn forget(&mut self, slot: Slot) {
        self.complaints.remove(&slot);
        self.muted.remove(&slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::roster::ACCUSATION_ROUNDS;

    const MEMBERS: u8 = 200;
    const FLOODER: Slot = Slot(0);

    fn roster() -> (Roster, Vec<Slot>) {
        let roster = Roster::of(MEMBERS.into());
        let neighbours = roster.neighbours(Some(FLOODER), Round(1));
        (roster, neighbours)
    }

    fn complain(mutes: &mut Mutes, roster: &Roster, round: Round, authors: &[Slot]) {
        for &author in authors {
            mutes.complain(roster, round, author, FLOODER);
        }
    }

    #[test]
    fn it_takes_most_neighbours_and_lasts_a_term_that_no_open_round_is_in() {
        let ((roster, neighbours), mut mutes) = (roster(), Mutes::default());
        let (half, rest) = neighbours.split_at(neighbours.len() / 2);
        let others = (0..MEMBERS.into()).map(Slot).filter(|slot| !rest.contains(slot));
        complain(&mut mutes, &roster, Round(1), &Vec::from_iter(others));
        complain(&mut mutes, &roster, Round(2), half);
        assert_eq!(mutes.term(FLOODER), None);

        complain(&mut mutes, &roster, Round(3), &rest[..1]);
        let (start, end) = (Round(3 + WINDOW), Round(3 + WINDOW + MUTE_ROUNDS));
        assert_eq!(mutes.term(FLOODER), Some(&(start..end)));
        mutes.expire(end);
        assert!(mutes.is_empty());
    }

    #[test]
    fn old_complaints_do_not_add_up_with_new_ones() {
        let ((roster, neighbours), mut mutes) = (roster(), Mutes::default());
        let (half, rest) = neighbours.split_at(neighbours.len() / 2);
        complain(&mut mutes, &roster, Round(1), half);
        complain(&mut mutes, &roster, Round(1 + ACCUSATION_ROUNDS), &rest[..half.len()]);
        assert_eq!(mutes.term(FLOODER), None);
    }
}
