//! All that the hostile network knows of the wire format.

use murmuration_core::vote::{Attempt, Step};
use murmuration_core::wire::{Chunk, Frame, Header, Message, Object, Sum};
use murmuration_core::{Peer, Round};

/// What a frame says about a round.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Claim {
    pub round: Round,
    pub attempt: Attempt,
    /// A parcel has none.
    pub step: Option<Step>,
    /// The set that it votes for, or the parcel's publisher.
    pub value: u32,
    pub weight: Weight,
}

/// How much a frame can tell its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Weight {
    /// One vote, on its way to the collector of the voter's choice.
    FirstVote,
    /// Votes that may add up to a quorum.
    Some,
    Quorum,
    /// An earlier quorum, as the ground for a suggestion.
    Suggested,
}

impl Claim {
    pub fn of(frame: &Frame) -> Option<Self> {
        let of_votes = |Sum { statement, .. }: &Sum, weight| Self {
            // The set is that of the last round, and those before it are empty.
            round: if statement.is_quiet() { statement.round } else { statement.last_round() },
            attempt: statement.attempt,
            step: Some(statement.step),
            value: u32::from_le_bytes(statement.digest.0.as_chunks().0[0]),
            weight,
        };
        let of_round = |round, step, value, weight| Self { round, attempt: 0, step, value, weight };
        Some(match frame {
            Frame::Ball(_, parcel) => match (Header::peek(parcel).ok()?, parcel) {
                (Header { name, .. }, parcel) if name.is_suggestion() => {
                    of_votes(&*Peer::certificate_in(parcel)?, Weight::Suggested)
                }
                (Header { round, name, .. }, _) => of_round(round, None, name.slot.0, Weight::Some),
            },
            Frame::Message(message) => match message {
                Message::Vote { vote, again: false } => of_votes(vote, Weight::FirstVote),
                Message::Vote { vote: sum, .. }
                | Message::Sum { sum, .. }
                | Message::Dissent(sum) => of_votes(sum, Weight::Some),
                Message::Certificate(sum) | Message::Proof(sum) => of_votes(sum, Weight::Quorum),
                // History has proofs in it, and a peer asks for it from the first round that it lacks.
                &Message::Chunk(Chunk { object: Object::Sets(round, _), .. }) => {
                    of_round(round, Some(Step::Precommit), 0, Weight::Quorum)
                }
                _ => return None,
            },
            _ => return None,
        })
    }
}
