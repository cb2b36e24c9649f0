//! All that the hostile network knows of the wire format.

use murmuration_core::Round;
use murmuration_core::vote::{Digest, Stance};
use murmuration_core::wire::{Frame, Header, SUGGESTION_INDEX, Vote};

/// One thing that a frame says about a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    pub round: Round,
    pub attempt: u32,
    /// 0 for a parcel. The steps of a vote count from 1.
    pub step: u8,
    /// The set that it votes for, or the parcel. A vote for nothing has none.
    pub value: Option<u64>,
    /// Whether it says that the round is sealed.
    pub seals: bool,
}

pub fn claims(frame: &Frame) -> Vec<Claim> {
    match frame {
        Frame::Ball(_, parcel) => {
            let header = Header::peek(parcel).ok().filter(|it| it.name.index < SUGGESTION_INDEX);
            let claim = |Header { round, name, .. }| Claim {
                round,
                attempt: 0,
                step: 0,
                value: Some(name.slot.0.into()),
                seals: false,
            };
            header.map(claim).into_iter().collect()
        }
        Frame::Heartbeat(heartbeat) => heartbeat.votes.iter().flat_map(steps).collect(),
        _ => Vec::new(),
    }
}

fn steps(&Vote { round, attempt, sealed: seals, ballot }: &Vote) -> impl Iterator<Item = Claim> {
    // Two bytes are all that an abbreviated digest has.
    let set = |stance| match stance {
        Stance::For(Digest([low, high, ..])) => Some(u16::from_le_bytes([low, high]).into()),
        Stance::Unsure => None,
    };
    let ready = ballot.ready.map(set);
    // An unsure commit still backs the set that its voter was ready for.
    let commit = ballot.commit.map(|stance| set(stance).or(ready.flatten()));
    (1..).zip([ballot.hold.map(Stance::For).map(set), ready, commit]).filter_map(
        move |(step, value)| {
            Some(Claim { round, attempt: attempt.into(), step, value: value?, seals })
        },
    )
}
