//! Which events the owner gave up, and whether everyone who had one was told.
//!
//! This knows the recoveries from the owner's side: what was signed, and at which position. It takes the
//! given-up events out of the record, so that the usual checker can demand one world of the rest.

use std::collections::BTreeMap;

use murmuration_core::{Gap, HistoryId, Position};

use crate::history::{Answer, Observation, What};
use crate::schedule::PeerIx;

#[derive(Default)]
pub struct Record {
    /// For each history but the first, the one before it and the last position that it took from that.
    branches: BTreeMap<HistoryId, (HistoryId, Position)>,
    /// Each with the history that its peer was in.
    observations: Vec<(HistoryId, Observation)>,
}

/// The last position that an observation gives a game, if any.
fn reach(what: &What) -> Option<Position> {
    match what {
        What::DeliveredShared(batch) => batch.events().last().map(|event| event.position),
        What::Gap(Gap::Lost { through, .. }) => Some(*through),
        What::Answered { answer: Answer::Accepted(receipt), .. } => Some(receipt.position),
        _ => None,
    }
}

impl Record {
    pub fn add(&mut self, own: HistoryId, observation: Observation) {
        if let What::Recovered { history, previous, position } = observation.what {
            self.branches.insert(history, (previous, position));
        }
        self.observations.push((own, observation));
    }

    /// The history in which the event at a position of `history` was first delivered.
    fn origin(&self, mut history: HistoryId, position: Position) -> HistoryId {
        while let Some(&(previous, _)) = self.branches.get(&history).filter(|it| position <= it.1) {
            history = previous;
        }
        history
    }

    /// The record as if only `standing` had ever been, or else what went wrong. Those that are `running`
    /// at the end must have been told of all that they lost.
    pub fn of_one_world(
        self,
        standing: HistoryId,
        running: &[PeerIx],
    ) -> Result<Vec<Observation>, String> {
        let mut repairs = BTreeMap::<PeerIx, Position>::new();
        let mut is_void = vec![false; self.observations.len()];
        for (index, (own, Observation { peer, at, what })) in
            self.observations.iter().enumerate().rev()
        {
            if let What::Repaired { stands } = *what {
                if self.branches.values().all(|branch| branch.1 != stands) {
                    return Err(format!(
                        "peer {peer} was sent back to {stands}, which is no branch"
                    ));
                }
                repairs.entry(*peer).and_modify(|it| *it = stands.min(*it)).or_insert(stands);
            }
            let Some(position) = reach(what) else { continue };
            let was_told = repairs.get(peer).is_some_and(|&stands| position > stands);
            let is_given_up = self.origin(*own, position) != self.origin(standing, position);
            if is_given_up && !was_told && running.contains(peer) {
                return Err(format!(
                    "peer {peer} got position {position} at {at} us, and was never told that it was given up"
                ));
            }
            is_void[index] = is_given_up || (was_told && !matches!(what, What::Answered { .. }));
        }
        let kept = self.observations.into_iter().zip(is_void).filter_map(|((_, it), is_void)| {
            match it.what {
                _ if !is_void => Some(it),
                What::Answered { call, .. } => Some(Observation {
                    what: What::Answered { call, answer: Answer::Unknown },
                    ..it
                }),
                _ => None,
            }
        });
        Ok(kept.collect())
    }
}
