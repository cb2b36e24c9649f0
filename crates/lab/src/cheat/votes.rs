//! What a cheater does with its seat: as a voter, as a collector and as a suggester.

use std::sync::Arc;

use murmuration_core::PeerId;
use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{
    Frame, Header, Message, Parcel, SUGGESTION_INDEX, Signer, Signers, Span, Statement, Sum,
};

use super::Cheater;
use super::heartbeat::AMPLE_UPLINK;
use crate::council::OPEN_ROUNDS;
use crate::scenario::Cheat;

/// The digest of the empty set, which any peer can deliver without fetching anything.
const EMPTY: Digest = Digest([0; 32]);
/// It forges a proof after one certificate in this many. A peer ignores it after the first, so the
/// attempts are spread out, and each peer meets another kind.
const FORGE_ONE_IN: u32 = 8;

impl Cheater {
    /// Replaces a parcel of the peer's own suggestion, if that is what `frame` is. Each link gets a
    /// set without the gang's parcels, or one with them; every third time, one with nothing else.
    pub(super) fn suggest_falsely(&mut self, to: PeerId, frame: &Frame) -> bool {
        let Frame::Ball(reach, bytes) = *frame else { return false };
        let Ok(Header { round, name, .. }) = Header::peek(bytes) else { return false };
        if name.index < SUGGESTION_INDEX
            || !self.does(Cheat::LieVotes)
            || self.peer.slot_of(self.identity.id()) != Some(name.slot)
        {
            return false;
        }
        let keep = |parcel: &Parcel| {
            let ours = self.plot.members.contains(&parcel.author);
            if round.0.is_multiple_of(3) { ours } else { !ours || to.0[0].is_multiple_of(2) }
        };
        for parcel in
            self.peer.suggest(round, name, keep).iter().filter(|it| it.header.name == name)
        {
            self.attack(Cheat::LieVotes, &[to], &[Frame::Ball(reach, &parcel.bytes)]);
        }
        true
    }

    /// Takes what an honest peer says about a vote.
    pub(super) fn overhear_votes(&mut self, from: PeerId, message: &Message) {
        let (sum, is_certificate) = match message {
            Message::Vote { vote: sum, .. } | Message::Sum { sum, .. } => (sum, false),
            Message::Certificate(sum) | Message::Proof(sum) => (sum, true),
            _ => return,
        };
        if sum.statement.round > self.pen.closed.0 && sum.statement.step == Step::Prevote {
            self.pen.closed = (sum.statement.round, self.acted);
        }
        self.anchor = sum.statement.anchor;
        if let Message::Proof(proof) = message {
            self.note_sealed(proof.statement);
        }
        if self.plot.members.contains(&from) {
            return;
        }
        if self.does(Cheat::LieVotes) && !matches!(message, Message::Proof(_)) {
            self.flatter(from, sum.statement);
        }
        if self.does(Cheat::ForgeProofs)
            && (is_certificate || self.peer.hubs(sum.statement.round).contains(&from))
            && self.rng.u32(..FORGE_ONE_IN) == 0
            && let Some(proof) = self.forge_proof(sum)
        {
            let message = [Message::Proof, Message::Certificate][self.rng.usize(..2)](proof.into());
            let victims = self.victims();
            self.attack(
                Cheat::ForgeProofs,
                &victims[..victims.len().min(1)],
                &[Frame::Message(message)],
            );
        }
    }

    /// Tells a seat that it is right: votes for its set in both steps, whatever the cheater has
    /// told others or is locked on, and says at once that the attempt has taken too long. In a large council it
    /// claims to hold that set, and also releases the seat from it.
    fn flatter(&mut self, to: PeerId, theirs: Statement) {
        let collects = self.peer.hubs(theirs.round).contains(&self.identity.id());
        let timeout = Statement { step: Step::Timeout, digest: EMPTY, ..theirs };
        let votes = [Step::Prevote, Step::Precommit].map(|step| Statement { step, ..theirs });
        let votes = votes.into_iter().filter(|_| theirs.step != Step::Timeout).chain([timeout]);
        let is_large = self.peer.has_fast_proofs(theirs.round);
        let memory = |it: &Statement| match (it.attempt, it.step) {
            (0, Step::Prevote) if is_large => Memory::Holding,
            _ => Memory::Sure,
        };
        let (span, step, digest) = (Span::ONE, Step::Release, Digest::NONE);
        let release = Statement { round: theirs.last_round(), span, step, digest, ..theirs };
        let sign = |it| self.peer.sign_vote(it, memory(&it)).map(Arc::new);
        let release = is_large.then(|| sign(release)).flatten();
        let signed = votes.filter_map(sign).chain(release.clone());
        let wrap = |vote| {
            if collects {
                Message::Sum { sum: vote, is_checked: true }
            } else {
                Message::Vote { vote, again: false }
            }
        };
        let urging = release.into_iter().flat_map(|it| [Message::Dissent(it), Message::Hold(true)]);
        let frames = Vec::from_iter(signed.map(wrap).chain(urging).map(Frame::Message));
        self.attack(Cheat::LieVotes, &[to], &frames);
    }

    /// Something like a proof, made of a true sum or of the cheater's own votes. Each kind would
    /// pass if one check were left out.
    fn forge_proof(&mut self, true_sum: &Sum) -> Option<Sum> {
        let seen = true_sum.statement;
        let nothing = Statement { step: Step::Precommit, digest: EMPTY, ..seen };
        let seats = self.peer.status(self.now).council.seats;
        let own = |memory| self.peer.sign_vote(nothing, memory);
        let relabel = |statement| Some(Sum { statement, ..true_sum.clone() });
        let fast = Statement { step: Step::Fast, attempt: 0, ..seen };
        match self.rng.u8(..if self.peer.has_fast_proofs(seen.round) { 9 } else { 7 }) {
            // Too few signers, or signers that did not sign.
            0 => own(Memory::Sure),
            1 => {
                let everyone =
                    (0..seats as u16).map(|seat| Signer { memory: Memory::Sure, times: 1, seat });
                Some(Sum { signers: Signers::pack(everyone)?, ..own(Memory::Sure)? })
            }
            // One seat, many times over and under every memory.
            2 => {
                let memories = [Memory::Sure, Memory::Restarted, Memory::Blank].into_iter();
                let votes: Vec<_> =
                    memories.cycle().take(3 * seats.min(255)).map(own).collect::<Option<_>>()?;
                let signers =
                    votes.iter().flat_map(|it| it.signers.unpack(seats).unwrap_or_default());
                let signature = self.plot.scheme.sum(votes.iter().map(|vote| vote.signature))?;
                Some(Sum { statement: nothing, signers: Signers::pack(signers)?, signature })
            }
            // True signatures, for another step, set or round.
            3 => relabel(seen),
            4 => relabel(Statement { step: Step::Precommit, ..seen }),
            5 => relabel(nothing),
            6 => relabel(Statement { round: seen.round + 1, ..seen }),
            // A mere quorum's prevotes as a fast proof, or one in which all are said to hold the empty set.
            7 => relabel(fast),
            _ => {
                let everyone = (0..seats as u16).map(|seat| Signer {
                    memory: Memory::Holding,
                    times: 1,
                    seat,
                });
                let own =
                    self.peer.sign_vote(Statement { digest: EMPTY, ..fast }, Memory::Holding)?;
                Some(Sum { signers: Signers::pack(everyone)?, ..own })
            }
        }
    }

    /// What is left of a message about votes that the peer inside would send.
    pub(super) fn abuse_seat(&mut self, mut message: Message) -> Option<Message> {
        let ways: &[Cheat] = match message {
            Message::Vote { .. } => &[Cheat::LieVotes, Cheat::SpoilSums, Cheat::Desert],
            Message::Sum { .. } => &[Cheat::SwallowVotes, Cheat::SpoilSums, Cheat::Desert],
            Message::Dissent(_) => &[Cheat::SwallowVotes, Cheat::SpoilSums],
            Message::Certificate(_) | Message::Pong(_) => &[Cheat::SwallowVotes],
            _ => return Some(message),
        };
        let Some(way) = self.pick(ways) else { return Some(message) };
        match (way, &mut message) {
            // It seems the best collector there is, and then passes nothing on.
            (_, Message::Pong(pong)) => (pong.uplink, pong.subscribers) = (AMPLE_UPLINK, 0),
            (
                Cheat::SpoilSums,
                Message::Vote { vote: sum, .. } | Message::Sum { sum, .. } | Message::Dissent(sum),
            ) => {
                // A well-formed signature, so that only checking the whole sum shows it up.
                let other = Statement { digest: Digest([0xbd; 32]), ..sum.statement };
                Arc::make_mut(sum).signature = self.peer.sign_vote(other, Memory::Sure)?.signature;
            }
            (Cheat::LieVotes, Message::Vote { vote, .. }) => {
                let other = Statement { digest: EMPTY, ..vote.statement };
                *vote = self.peer.sign_vote(other, Memory::Sure)?.into();
            }
            (Cheat::Desert, Message::Vote { vote: sum, .. } | Message::Sum { sum, .. })
                if (sum.statement.round.0 + OPEN_ROUNDS / 4) % OPEN_ROUNDS >= OPEN_ROUNDS / 2 =>
            {
                return Some(message);
            }
            _ => {
                self.count(way);
                return None;
            }
        }
        self.count(way);
        Some(message)
    }
}
