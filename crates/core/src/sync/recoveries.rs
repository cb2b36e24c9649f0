//! Spreads the news of the owner's recoveries, so that every peer learns which history is the
//! latest.
//!
//! Every heartbeat names the latest history that its sender knows of. When two peers differ, the one that
//! knows less gets that recovery, and then asks for each earlier one that it lacks. A peer logs every
//! recovery that it hears of.

use crate::chain::{Countersigned, Histories, Ledger, Lineage};
use crate::io::Log;
use crate::net::{ANSWER_BACKLOG, Limit, Net};
use crate::store::NoteKind;
use crate::sync::bootstrap::Bootstrap;
use crate::types::{Hash, HistoryId, PeerId};
use crate::wire::{Frame, Message};

/// Just after a recovery, each peer that it dismissed is told of it by some member about once in
/// this many rounds.
const CALLING_ROUNDS: u64 = 10;
/// As a recovery gets older, the pause between two messages to a peer that it dismissed grows to
/// its age divided by this.
const CALLS_PER_AGE: u64 = 64;

pub(crate) struct Recoveries {
    /// Every recovery that this peer has heard of.
    pub histories: Histories,
    /// The world's ID and its owner's key, against which recoveries are checked.
    pub world: Hash,
    pub owner: PeerId,
    pub me: PeerId,
}

impl Recoveries {
    /// Logs a recovery if it is new and authentic. Returns whether it was.
    pub fn learn(&mut self, net: &mut Net, log: &mut Log, recovery: &Countersigned) -> bool {
        if self.histories.get(recovery.terms.history).is_some() {
            return false;
        }
        if !recovery.is_authentic(&self.world, self.owner) {
            net.counters.dropped_forged += 1;
            return false;
        }
        self.histories.insert(recovery);
        log.append(&mut net.outputs, NoteKind::Recovery(recovery.clone()).into());
        true
    }

    /// The recovery that began a history, as a message. The peer that carries out a recovery
    /// withholds it until it is on that peer's disk. Otherwise the peer could crash, sign the
    /// recovery again, and give two different chains the same history ID.
    fn message(&self, log: &Log, history: HistoryId) -> Option<Message> {
        let recovery = self.histories.get(history)?;
        (recovery.terms.peer != self.me || log.delivered().0 > recovery.terms.after)
            .then(|| Message::Recovery(recovery.parcel.bytes.clone()))
    }

    /// The latest recovery, as a message.
    pub fn latest(&self, log: &Log) -> Option<Message> {
        self.message(log, self.histories.latest())
    }

    /// Answers any frame that concerns recoveries. `own` is the history that this peer's head is in.
    /// Returns whether the frame brought a new recovery.
    pub fn on_frame(
        &mut self,
        (net, log): (&mut Net, &mut Log),
        own: HistoryId,
        from: PeerId,
        frame: &Frame,
    ) -> bool {
        let mut is_new = false;
        let answer = match frame {
            Frame::Heartbeat(it) => self.reconcile(log, own, it.history),
            Frame::Message(Message::AskRecovery(history)) => self.message(log, *history),
            Frame::Message(Message::CallRoll) => self.latest(log),
            Frame::Message(Message::Recovery(parcel)) => {
                let Ok(recovery) = Countersigned::try_from(parcel.clone()) else {
                    net.counters.dropped_malformed += 1;
                    return false;
                };
                let history = recovery.terms.history;
                let was_asked_for = self.histories.lineage(own) == Lineage::Unknown(history);
                is_new = self.learn(net, log, &recovery);
                let theirs = if was_asked_for { self.histories.latest() } else { history };
                self.histories.get(history).and_then(|_| self.reconcile(log, own, theirs))
            }
            _ => None,
        };
        if let Some(answer) = answer
            && net.backlog() < ANSWER_BACKLOG
            && net.grant(Limit::Requests, from, 1000)
        {
            net.send_message(from, None, answer);
        }
        is_new
    }

    /// The message for a peer whose latest known history is `theirs`: a newer recovery, or a
    /// request for a recovery that this peer lacks.
    fn reconcile(&self, log: &Log, own: HistoryId, theirs: HistoryId) -> Option<Message> {
        let latest = self.histories.latest();
        match self.histories.lineage(own) {
            _ if theirs < latest => self.latest(log),
            Lineage::Unknown(lacking) => Some(Message::AskRecovery(lacking)),
            _ => (theirs > latest).then_some(Message::AskRecovery(theirs)),
        }
    }

    /// Now and then sends the latest recovery to a peer that a recovery dismissed. If the dismissed
    /// peers were only cut off by a partition, they have since evicted this side and would never
    /// contact it. Call this once a round.
    pub fn call_across(
        &self,
        net: &mut Net,
        log: &Log,
        ledger: &Ledger,
        bootstrap: &mut Bootstrap,
    ) {
        // A stalled peer that has heard of the latest recovery but has not reached it contacts the
        // peer that carried it out. It may know no other address in the new history.
        if let Some(latest) = self.histories.get(self.histories.latest())
            && ledger.history() != latest.terms.history
            && net.is_stalled()
            && net.rng.u64(..CALLING_ROUNDS) == 0
        {
            bootstrap.request(net, &[latest.application.contact]);
        }
        for enacted in ledger.recoveries.iter() {
            let age = ledger.head.since(enacted.recovery.terms.after);
            let pause = (age / CALLS_PER_AGE).max(CALLING_ROUNDS);
            if net.rng.u64(..pause * ledger.members() as u64) < enacted.dismissed.len() as u64
                && let Some(&peer) = net.rng.choice(&enacted.dismissed)
                && ledger.roster.find(peer.id).is_none()
                && let Some(message) = self.latest(log)
            {
                net.ask(peer, message);
            }
        }
    }
}
