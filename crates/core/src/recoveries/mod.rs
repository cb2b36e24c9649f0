//! Hearing of the owner's recoveries, passing them on, and keeping to the history that stands.
//!
//! Every heartbeat names the latest history that its sender knows of. Of two peers that differ, the one
//! that knows less gets that recovery, and then asks for each earlier one that it lacks. A peer logs
//! every recovery that it hears of, and its head moves only along the history that stands.

pub(crate) mod owner;
pub(crate) mod roll_calls;

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::chain::histories::{Histories, Lineage};
use crate::chain::ledger::Ledger;
use crate::chain::parcel::ParcelSet;
use crate::chain::recovery::Countersigned;
use crate::context::Context;
use crate::io::output::Output;
use crate::store::record::{NoteKind, Record};
use crate::sync::catchup::Catchup;
use crate::timeouts;
use crate::types::{HistoryId, Ticket, Time};
use crate::wire::Message;

/// The world as a whole calls one of those whom a recovery dismissed once in this many rounds at first,
/// and later this many times in the recovery's age.
const CALLING_ROUNDS: u64 = 10;
const CALLS_PER_AGE: u64 = 32;
/// It calls a lasting contact that is off the roster, and a former member, once in this many.
const LASTING_CALL_ROUNDS: u64 = 300;

pub(crate) struct Recoveries {
    histories: Histories,
    /// Since when a round has waited for news of recoveries.
    asking_since: Option<Time>,
    /// The open calls whose keys may have an event in a history that was given up.
    doubted_calls: BTreeSet<Ticket>,
}

/// What a recovery that has come turns out to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Learnt {
    /// It is known, or forged.
    Nothing,
    New,
    /// It displaces the latest, which has the same name. No log or bookmark can tell two histories of one
    /// name apart, so no repair leads to the other.
    Namesake,
}

impl Recoveries {
    /// Those that a log knows of.
    pub fn of(records: &[Record]) -> Self {
        Self {
            histories: Record::histories(records),
            asking_since: None,
            doubted_calls: BTreeSet::new(),
        }
    }

    pub fn histories(&self) -> &Histories {
        &self.histories
    }

    /// Those that a checkpoint must carry on, because its ledger lacks them.
    pub fn notes(&self, ledger: &Ledger) -> impl Iterator<Item = NoteKind> {
        let enacted = &ledger.recoveries;
        let heard = self.histories.all().filter(|heard| {
            enacted
                .binary_search_by_key(&heard.terms.history, |it| it.recovery.terms.history)
                .is_err()
        });
        heard.cloned().map(NoteKind::Recovery)
    }

    /// Whether all of a ledger's rounds are known to stand.
    pub fn stands(&self, ledger: &Ledger) -> bool {
        match self.histories.lineage(ledger.history()) {
            Lineage::Latest => true,
            Lineage::Until(branch) => ledger.head <= branch.round,
            Lineage::Unknown(_) => false,
        }
    }

    /// Logs a recovery if it is new and authentic.
    pub fn learn(&mut self, cx: &mut Context, recovery: &Countersigned) -> Learnt {
        let known = self.histories.get(recovery.terms.history);
        let is_latest = recovery.terms.history == self.histories.latest();
        if known.is_some_and(|it| !(is_latest && recovery.terms.displaces(&it.terms))) {
            return Learnt::Nothing;
        }
        if !recovery.is_authentic(&cx.world.id(), cx.world.owner) {
            cx.net.counters.dropped_forged += 1;
            return Learnt::Nothing;
        }
        if known.is_some() {
            return Learnt::Namesake;
        }
        self.histories.insert(recovery);
        cx.append(NoteKind::Recovery(recovery.clone()).into());
        Learnt::New
    }

    /// The next round, if the owner has decided it: a recovery, or one of the empty rounds after one.
    pub fn dictated_round(&self, ledger: &Ledger) -> Option<Arc<ParcelSet>> {
        match self.histories.due(ledger.history(), ledger.head) {
            Some(recovery) => Some(Arc::new(vec![recovery.parcel.clone()].into())),
            None => ledger.is_recovering().then(Arc::default),
        }
    }

    /// Whether the head may move. Call this only when there is a round to move to.
    ///
    /// The rounds that a recovery gave up still have true proofs, and a liar can send them faster than
    /// anyone sends the recovery. So a peer that has been out of touch first waits until a third of its
    /// neighbours know of nothing newer, or else asks around and gives the answers time to come. To ask
    /// for half would hold up some survivors when a third of the world dies (journal 102).
    pub fn has_heard_enough(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        catchup: &mut Catchup,
    ) -> bool {
        let net = &mut cx.net;
        let patience = net.duration(timeouts::HEAR_OF_RECOVERIES);
        let links = net.neighbours.iter().map(|&id| &net[id]);
        let agreeing =
            links.filter(|it| it.alive && it.heartbeat.history <= self.histories.latest());
        if cx.progress.advanced().is_some_and(|then| net.now.since(then) < patience)
            || 3 * agreeing.count() >= net.neighbours.len()
        {
            return true;
        }
        if self.asking_since.is_none() {
            catchup.hurry();
        }
        catchup.look_around(net, Some(ledger));
        net.now.since(*self.asking_since.get_or_insert(net.now)) >= patience
    }

    pub fn doubt_call(&mut self, ticket: Ticket) {
        self.doubted_calls.insert(ticket);
    }

    /// Makes the refusal of a doubted call unknown.
    pub fn vetted(&mut self, output: Output) -> Output {
        match output {
            Output::Refused(ticket, _) if self.doubted_calls.remove(&ticket) => {
                Output::Unknown(ticket)
            }
            Output::Accepted(ticket, _) | Output::Unknown(ticket) => {
                self.doubted_calls.remove(&ticket);
                output
            }
            output => output,
        }
    }

    /// The head has moved.
    pub fn note_advance(&mut self) {
        self.asking_since = None;
    }

    /// A recovery as a message. One that this peer countersigned is withheld until it is on disk, or
    /// else the peer could crash, countersign it again, and make two chains of one name.
    pub fn message(&self, cx: &Context, history: HistoryId) -> Option<Message> {
        let recovery = self.histories.get(history)?;
        (recovery.terms.peer != cx.me || cx.log.delivered().0 > recovery.terms.after)
            .then(|| Message::Recovery(recovery.parcel.bytes.clone()))
    }

    pub fn latest_message(&self, cx: &Context) -> Option<Message> {
        self.message(cx, self.histories.latest())
    }

    /// What to send a peer that knows of no later history than `theirs`.
    pub fn reconcile(&self, cx: &Context, own: Lineage, theirs: HistoryId) -> Option<Message> {
        let latest = self.histories.latest();
        match own {
            _ if theirs < latest => self.message(cx, latest),
            Lineage::Unknown(lacking) => Some(Message::AskRecovery(lacking)),
            _ => (theirs > latest).then_some(Message::AskRecovery(theirs)),
        }
    }

    /// Tells those whom the recoveries dismissed. If they were only cut off, they have since evicted
    /// this side, and would never call it. Call this once a round.
    pub fn call_across(&self, cx: &mut Context, ledger: &Ledger, catchup: &mut Catchup) {
        // A peer that is stuck short of the latest recovery may know no other address in that history.
        if let Some(latest) = self.histories.get(self.histories.latest())
            && ledger.history() != latest.terms.history
            && cx.is_stalled()
            && cx.net.rng.u64(..CALLING_ROUNDS) == 0
        {
            catchup.call(&mut cx.net, &[latest.application.contact]);
        }
        // A lasting contact may be looking for the world, or know of a recovery that it cannot pass on.
        if cx.net.rng.u64(..LASTING_CALL_ROUNDS * ledger.members() as u64) == 0 {
            catchup.call_absent_lasting_contact(&mut cx.net, ledger);
            // So may a friend who has left, and who knows none of those that have joined since.
            let former = cx.net.rng.choice(ledger.roster.former()).copied();
            catchup.call(&mut cx.net, former.as_slice());
        }
        for enacted in ledger.recoveries.iter() {
            let age = ledger.head.since(enacted.recovery.terms.after);
            let pause = (age / CALLS_PER_AGE).max(CALLING_ROUNDS);
            if cx.net.rng.u64(..pause * ledger.members() as u64) == 0
                && let Some(&peer) = cx.net.rng.choice(&enacted.dismissed)
                && ledger.roster.find(peer.id).is_none()
                && let Some(message) = self.latest_message(cx)
            {
                cx.net.ask(peer, message);
            }
        }
    }
}
