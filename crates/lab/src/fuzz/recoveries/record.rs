//! Which events the owner gave up, and whether everyone who had one was told.
//!
//! This knows the recoveries from the owner's side: what was signed, and at which position. It takes the
//! given-up events out of the record, so that the usual checker can demand one world of the rest.

use std::collections::BTreeMap;

use murmuration_core::{Gap, HistoryId, Phase, Position, Status, Tentative};

use crate::history::{Answer, Observation, What};
use crate::schedule::PeerIx;

#[derive(Default)]
pub struct Record {
    branches: Branches,
    observations: Vec<Observation>,
}

/// For each history but the first, the one before it and the last position that it took from that.
#[derive(Default)]
struct Branches(BTreeMap<HistoryId, (HistoryId, Position)>);

impl Branches {
    /// The history in which the event at a position of `history` was first delivered.
    fn origin(&self, mut history: HistoryId, position: Position) -> HistoryId {
        while let Some(&(previous, _)) = self.0.get(&history).filter(|it| position <= it.1) {
            history = previous;
        }
        history
    }
}

/// What is yet to become of a peer, at some point in the record.
#[derive(Default)]
struct Future {
    /// The history that it is in at its next repair, or else at the end.
    history: HistoryId,
    /// The earliest position that a repair keeps, and the earliest that its game goes back to.
    stands: Option<Position>,
    back_to: Option<Position>,
    ends_live: bool,
}

/// The last position that an observation gives a game, if any.
fn reach(what: &What) -> Option<Position> {
    match what {
        What::DeliveredShared(batch) => batch.events().last().map(|event| event.position),
        What::Gap(Gap::Lost { through, .. }) => Some(*through),
        What::Tentative(Some(Tentative::Confirmed { position, .. })) => Some(*position),
        What::Answered { answer: Answer::Accepted(receipt), .. } => Some(receipt.position),
        _ => None,
    }
}

impl Record {
    pub fn add(&mut self, observation: Observation) {
        if let What::Recovered { history, previous, position } = observation.what {
            self.branches.0.insert(history, (previous, position));
        }
        self.observations.push(observation);
    }

    /// The record as if only `standing` had ever been, or else what went wrong. A peer that `ends` stuck has
    /// lost time, but one that ends live must have been told of all that it lost.
    pub fn of_one_world(
        self,
        standing: HistoryId,
        ends: impl Iterator<Item = (PeerIx, Status)>,
    ) -> Result<Vec<Observation>, String> {
        // This goes backwards. Between repairs a peer's history only grows, so whatever it got is taken
        // to be of the history that it ended in. If that is false, the usual checker finds two worlds.
        let future = |status: Status| Future {
            history: status.history,
            stands: None,
            back_to: None,
            ends_live: status.phase == Phase::Live,
        };
        let mut futures = BTreeMap::from_iter(ends.map(|(peer, status)| (peer, future(status))));
        let mut kept = Vec::new();
        for Observation { peer, at, mut what } in self.observations.into_iter().rev() {
            let future = futures.entry(peer).or_default();
            if let What::Repaired { history, stands, resumes } = what {
                if self.branches.0.values().all(|branch| branch.1 != stands) {
                    return Err(format!(
                        "peer {peer} was sent back to {stands}, which is no branch"
                    ));
                }
                future.history = history;
                future.stands = Some(future.stands.map_or(stands, |later| later.min(stands)));
                future.back_to = Some(future.back_to.map_or(resumes, |later| later.min(resumes)));
            }
            if let Some(position) = reach(&what) {
                let was_told = future.back_to.is_some_and(|back_to| position > back_to);
                let is_given_up = self.branches.origin(future.history, position)
                    != self.branches.origin(standing, position);
                if is_given_up && !was_told && future.ends_live {
                    return Err(format!(
                        "peer {peer} got position {position} at {at} us, and was never told that it was given up"
                    ));
                }
                let is_undone =
                    is_given_up || future.stands.is_some_and(|stands| position > stands);
                match &mut what {
                    What::Answered { answer, .. } if is_given_up => *answer = Answer::Unknown,
                    What::Answered { .. } => {}
                    // The delivery that bore the guess out is taken from the record.
                    &mut What::Tentative(Some(Tentative::Confirmed { id, .. })) if is_undone => {
                        what = What::Tentative(Some(Tentative::Withdrawn { id }))
                    }
                    _ if is_undone => continue,
                    _ => {}
                }
            }
            kept.push(Observation { peer, at, what });
        }
        kept.reverse();
        Ok(kept)
    }
}
