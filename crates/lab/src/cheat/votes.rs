//! What a cheater says in its pulses and its suggestions.

use murmuration_core::vote::{Ballot, Digest, Stance};
use murmuration_core::wire::{Frame, Header, Heartbeat, Parcel, SUGGESTION_INDEX, Vote};
use murmuration_core::{PeerId, Round};

use super::Cheater;
use crate::scenario::Cheat;

/// How many of a listener's open rounds it lies about. Most have not even ended.
const ROUNDS_AHEAD: u64 = 20;
/// How far it lets itself fall behind a listener.
const MOST_LAG_ROUNDS: u64 = 4;
/// The digest of the empty set, which any peer can deliver without fetching anything.
const EMPTY: Digest = Digest([0; 16]);
/// 100 Mbit/s, as a pulse writes it.
const AMPLE_UPLINK: u8 = 189;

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

    pub(super) fn lie_in_pulse(&mut self, to: PeerId, pulse: &mut Heartbeat) {
        let held = pulse.votes.iter().map(|vote| vote.round).max();
        if let Some(round) = held.filter(|&round| round > self.pen.closed.0) {
            self.pen.closed = (round, self.acted);
        }
        // To be trusted with relaying, it claims to have room for all.
        if self.does(Cheat::RelayNothing) || self.does(Cheat::WithholdBodies) {
            (pulse.uplink, pulse.flags.full) = (AMPLE_UPLINK, false);
            pulse.flags.announcing = true;
        }
        if self.does(Cheat::LieClock) {
            // For a while the gang is three seconds ahead, and then as far behind as it can be.
            let ahead = (pulse.head.0 / 64).is_multiple_of(2);
            pulse.clock = if ahead { pulse.clock.saturating_add(30 * 256) } else { 0 };
            // Its timer runs at twice the pace, and its echoes make the listener's line look full.
            pulse.sent = pulse.sent.wrapping_mul(2);
            pulse.echo = pulse.echo.map(|echo| echo.wrapping_sub(self.rng.u16(..2000)));
            self.count(Cheat::LieClock);
        }
        // It owns up to being behind, or it would never be told enough to go on cheating.
        if self.pulses.get(&to).is_some_and(|theirs| theirs.head > pulse.head + MOST_LAG_ROUNDS) {
            return;
        }
        if self.does(Cheat::FalseHistory) && (pulse.head.0 / 32).is_multiple_of(2) {
            // It claims a history that is longer than the listener's, or another.
            pulse.chain_hash = [0xba, 0xd0];
            pulse.head = pulse.head + if pulse.head.0 % 32 < 16 { 0 } else { 1000 };
            pulse.votes.retain(|vote| vote.round + 64 > pulse.head);
            self.count(Cheat::FalseHistory);
        } else if self.does(Cheat::LieVotes)
            && let Some(theirs) = self.pulses.get(&to)
        {
            // It seems to be wherever the listener is, on either side of a cut.
            let clock =
                (pulse.head.0 * 256 + u64::from(pulse.clock)).saturating_sub(theirs.head.0 * 256);
            (pulse.head, pulse.chain_hash) = (theirs.head, theirs.chain_hash);
            pulse.clock = clock.try_into().unwrap_or(u16::MAX);
            let rounds = (1..=ROUNDS_AHEAD).map(|ahead| theirs.head + ahead);
            pulse.votes = rounds.filter_map(|round| lie(round, to, theirs)).collect();
            self.count(Cheat::LieVotes);
        }
    }
}

/// What the whole gang tells a listener about a round. It changes its lie every two seconds.
fn lie(round: Round, listener: PeerId, theirs: &Heartbeat) -> Option<Vote> {
    let own = theirs.votes.iter().rfind(|vote| vote.round == round);
    let sealed = |set| Vote { round, attempt: 0, sealed: true, ballot: Ballot::sealed(set) };
    match round.0 / 20 % 4 {
        // That it has sealed whatever the listener holds.
        0 => own?.ballot.hold.map(sealed),
        // That it holds a set which nobody has, and is unsure, in whichever attempt.
        1 => {
            let (hold, unsure) = (Some(Digest([0xbd; 16])), Some(Stance::Unsure));
            let ballot = Ballot { hold, ready: unsure, sure: false, commit: unsure };
            Some(Vote { round, attempt: own.map_or(0, |vote| vote.attempt), sealed: false, ballot })
        }
        // To half the world that nothing happened, and to the rest that they are right.
        2 if listener.0[0].is_multiple_of(2) => Some(sealed(EMPTY)),
        2 => own?.ballot.hold.map(sealed),
        _ => None,
    }
}
