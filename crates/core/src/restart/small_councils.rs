//! Keeping the seats of a small council that has ended from going on with backups from its time.
//!
//! Members call such seats. One that is called names the council that it takes to be sitting, and is shown
//! its own [`Abdication`] if it has signed one. That names a council by the hash of the history that fixed
//! it, so it means nothing to a peer that is past that council, or in another history.

use super::Restart;
use crate::chain::change::{Abdication, Change, CouncilName};
use crate::chain::ledger::Ledger;
use crate::chain::small_councils::SMALL;
use crate::context::{Context, REPLY_COST};
use crate::store::record::NoteKind;
use crate::sync::catchup::Catchup;
use crate::timeouts;
use crate::types::{Contact, PeerId};
use crate::wire::Message;

/// This many members call the seats that are off the roster, this many times while a restarted seat waits.
const CALLERS: usize = 2;
const CALLS_PER_WAIT: u32 = 5;
/// A member calls at most this many seats, those of the smallest councils first.
const CALLED: usize = 8;

impl Restart {
    /// Makes the calls, and returns this peer's own abdication if one is due. Call this once a round.
    pub fn review_small_councils(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        me: Contact,
        is_running: bool,
    ) -> Option<Change> {
        if cx.net.now < self.next_council_call {
            return None;
        }
        let wait = cx.net.duration(timeouts::STALL_BEFORE_VOTING_ALONE);
        self.next_council_call = cx.net.now + wait / CALLS_PER_WAIT;
        Self::call_small_councils(cx, ledger, me);
        let (council, round) = ledger.small_councils.owed_by(cx.me)?;
        // With that round on its disk, no crash takes it back to before what it signs.
        let is_due = round <= cx.log.delivered().0
            && self.fence.is_passed(ledger.head)
            && ledger.roster.find(cx.me).is_some()
            && is_running;
        let sign = || Abdication::sign(&ledger.world, &cx.identity, council, round);
        is_due.then(|| Change::Abdicate(Box::new(sign())))
    }

    /// Calls the seats that may be going on in a council that has ended.
    fn call_small_councils(cx: &mut Context, ledger: &Ledger, me: Contact) {
        let net = &mut cx.net;
        let wait = net.duration(timeouts::STALL_BEFORE_VOTING_ALONE);
        let is_absent = |id| ledger.roster.find(id).is_none();
        let callers =
            Vec::from_iter(ledger.roster.members().take(CALLERS).map(|it| it.1.contact.id));
        let is_caller = callers.contains(&cx.me);
        let is_stalled = cx.progress.is_stalled(net);
        let mut councils = Vec::from_iter(ledger.small_councils.ended());
        councils.sort_by_key(|(it, _)| it.seats.len());
        let mut called = Vec::<Contact>::new();
        for (council, until) in councils {
            let seats = council.seats.iter().map(|it| it.contact);
            let could_seal = 2 * seats.clone().filter(|it| is_absent(it.id)).count() > seats.len();
            for seat in seats.filter(|it| it.id != cx.me) {
                // One that is on the roster has links, and may be what the world waits for.
                let is_astray = net.find(seat.id).map(|id| &net[id]).is_some_and(|link| {
                    let head = link.heartbeat.head;
                    (link.alive && head < until) || (is_stalled && head != ledger.head)
                });
                let is_due = is_astray || (is_caller && could_seal && is_absent(seat.id));
                if is_due && called.len() < CALLED && called.iter().all(|it| it.id != seat.id) {
                    called.push(seat);
                }
            }
        }
        // A council that was large, or that a recovery ended, is not remembered. Its seats may be among these.
        let former = ledger.roster.former();
        if let Some(place) = callers.iter().position(|&it| it == cx.me)
            && (2 * former.len() > SMALL || !(former.is_empty() || ledger.recoveries.is_empty()))
        {
            let turn = net.now.0 / (wait / CALLS_PER_WAIT).as_micros() as u64;
            let seat = former[(turn as usize + place * former.len() / CALLERS) % former.len()];
            called.extend(called.iter().all(|it| it.id != seat.id).then_some(seat));
        }
        for seat in called {
            net.ask(seat, Message::AskBootstrap(me));
        }
    }

    /// What it tells a caller of its council, if that is small and it is a seat of it.
    pub fn sitting_message(cx: &Context, ledger: &Ledger) -> Option<Message> {
        let sits = ledger.councils().any(|it| it.seat_of(cx.me).is_some());
        ledger.small_councils.sitting().filter(|_| sits).map(Message::Sitting)
    }

    /// Shows a seat its own word that the council in which it sits has ended, if there is one. A former member
    /// that sits in a council which this history lacks is shown any of its words, since it may have ended that one anew.
    pub fn on_sitting(cx: &mut Context, ledger: &Ledger, from: PeerId, council: CouncilName) {
        let word = ledger.small_councils.abdication(council, from);
        // A host that was restarted just as it was replaced has signed none.
        let naming =
            || ledger.voters().naming.filter(|_| ledger.small_councils.sitting() != Some(council));
        if let Some(answer) = (word.map(|it| Message::Abdication(Box::new(it))))
            .or_else(|| naming().map(|it| Message::Naming(Box::new(it))))
            && cx.rate_limits.replies.covers(cx.net.now, from, REPLY_COST)
        {
            cx.net.send_message(from, None, answer);
        }
        if ledger.roster.find(from).is_none()
            && !cx.is_stalled()
            && let words @ [_, ..] = &ledger.small_councils.words_if_unknown(council, from)[..]
            && cx.rate_limits.replies.covers(cx.net.now, from, REPLY_COST)
        {
            let word = words[cx.net.rng.usize(..words.len())];
            cx.net.send_message(from, None, Message::Abdication(Box::new(word)));
        }
    }

    /// What to add to the reason in a status, once this run has been shown that its key ended a council twice.
    pub fn fork_advice(&self) -> &'static str {
        if self.has_two_ends {
            ". This world has split in two: a peer of another history has this peer's signature, so one of the two \
             went on from an old copy of its disk. The owner must choose one, and give the other's peers new folders"
        } else {
            ""
        }
    }

    /// Takes what may be this peer's own word that its council has ended. Returns whether it is, and is news.
    pub fn on_abdication(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        abdication: &Abdication,
    ) -> bool {
        self.has_two_ends |= ledger.small_councils.ended_otherwise(abdication)
            && abdication.is_by(&ledger.world, cx.me);
        if ledger.small_councils.sitting() != Some(abdication.council)
            // A false checkpoint can have had it sign for any name.
            || ledger.councils().all(|it| it.seat_of(cx.me).is_none())
            || self.is_outlived(ledger)
            || !abdication.is_by(&ledger.world, cx.me)
        {
            return false;
        }
        (self.abdication, self.fence.needed) = (Some(*abdication), false);
        cx.append(NoteKind::Abdication(*abdication).into());
        true
    }

    /// Whether it has its own word that the last council which it knows has ended. Every round that it could
    /// vote in has then been sealed.
    pub fn is_outlived(&self, ledger: &Ledger) -> bool {
        let sitting = ledger.small_councils.sitting();
        self.abdication.is_some_and(|it| Some(it.council) == sitting)
    }

    /// That word, while a checkpoint must carry it on.
    pub fn abdication(&self, ledger: &Ledger) -> Option<Abdication> {
        self.abdication.filter(|_| self.is_outlived(ledger))
    }

    /// Whether it has rounds in place of those that it has forgotten.
    pub fn has_forked(&self, ledger: &Ledger, catchup: &Catchup) -> bool {
        let Some(word) = self.abdication(ledger) else { return false };
        // A peer that has come back from a fork replays the true history, and its word may be the fork's.
        let is_replaying = self.fence.is_new() || catchup.has_just_replayed(ledger);
        // No round from before it signed can hold the nonce of this run.
        self.fence.is_known() || (ledger.head >= word.round && !is_replaying)
    }
}
