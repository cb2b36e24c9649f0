//! Pairs of cheaters whose vote keys are k and −k, so that their true votes add up to nothing.
//!
//! A pair gives each honest collector its two votes for a set of that collector's own. The collector
//! passes their sum on. If other collectors took that for a forgery, all would ban each other.

use std::collections::BTreeMap;

use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{Frame, Message, Signer, Signers, Span, Statement, Sum};
use murmuration_core::{Founder, PeerId, Round, VoteSecret};

use super::{Cheater, Plot};
use crate::council::OPEN_ROUNDS;
use crate::scenario::Cheat;

/// The cheaters strike in this round of each term, when the votes that they overhear have its anchor.
const STRIKE: u64 = OPEN_ROUNDS / 2;
/// They vote again this many rounds later, when both votes have come and the round is still open.
const AGAIN: u64 = 2;

/// Pairs these cheaters off, and gives each its vote secret.
pub fn secrets(cheaters: impl Iterator<Item = PeerId>) -> BTreeMap<PeerId, VoteSecret> {
    let cheaters = Vec::from_iter(cheaters);
    let pairs = cheaters.as_chunks::<2>().0.iter().flat_map(|&pair| {
        pair.into_iter().zip(VoteSecret::cancelling_pair(pair[0].0.as_chunks().0[0]))
    });
    pairs.collect()
}

impl Plot {
    /// The world's first members, with the cheaters' keys changed.
    pub fn with_cancelling_keys(&self, members: &[Founder]) -> Vec<Founder> {
        let key = |id| self.cancelling.get(&id).map(|secret| self.scheme.key(secret));
        members
            .iter()
            .map(|(it, own, line)| (*it, key(it.id).unwrap_or_else(|| own.clone()), *line))
            .collect()
    }
}

impl Cheater {
    /// Votes for the next round, and later says that it got no answer, which has the sum passed on.
    pub(super) fn frame_collectors(&mut self, now: Round) {
        let turn = (now.0 % OPEN_ROUNDS).wrapping_sub(STRIKE);
        if ![0, AGAIN].contains(&turn) || !self.plot.cancelling.contains_key(&self.identity.id()) {
            return;
        }
        let round = now + 1 - turn;
        let mut honest = self.peer.hubs(round);
        honest.retain(|it| !self.plot.members.contains(it));
        for (place, &framed) in honest.iter().enumerate() {
            let (step, anchor) = ([Step::Prevote, Step::Precommit][place % 2], self.anchor);
            let digest = Digest(framed.0);
            let statement = Statement { round, span: Span::ONE, attempt: 0, step, digest, anchor };
            let Some(vote) = self.peer.sign_vote(statement, Memory::Sure) else { return };
            if let Some(bait) = self.bait(&vote).filter(|_| turn == 0) {
                let others = Vec::from_iter(honest.iter().copied().filter(|&it| it != framed));
                self.attack(
                    Cheat::CancelKeys,
                    &others,
                    &[Frame::Message(Message::Sum { sum: bait.into(), is_checked: true })],
                );
            }
            let vote = Message::Vote { vote: vote.into(), again: turn == AGAIN };
            self.attack(Cheat::CancelKeys, &[framed], &[Frame::Message(vote)]);
        }
    }

    /// A false sum that is two short of a quorum. It is kept unchecked, and makes its receiver check
    /// the sum of the pair's votes as soon as that comes.
    fn bait(&self, vote: &Sum) -> Option<Sum> {
        let (thresholds, seats) = self.peer.councils().into_iter().next()?;
        let honest = (0..).zip(&seats).filter(|(_, it)| !self.plot.members.contains(it));
        let signers = honest.map(|(seat, _)| Signer { memory: Memory::Sure, times: 1, seat });
        let signers = Signers::pack(signers.take(thresholds.quorum().checked_sub(2)?))?;
        Some(Sum { signers, ..vote.clone() })
    }
}
