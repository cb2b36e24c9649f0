//! What a peer that has run before may trust of its own log, and noticing when that is an old copy.
//!
//! - [`outrun`] decides whether it votes before its [fence](crate::council::fence).
//! - [`resealed`] and [`small_councils`] find out that it has gone on in a fork.

mod outrun;
mod resealed;
mod small_councils;

use serde::Serialize;

use self::outrun::{HeldRounds, Outrun};
use self::resealed::Resealed;
use crate::chain::block::Block;
use crate::chain::change::Abdication;
use crate::chain::ledger::Ledger;
use crate::chain::sum::Sum;
use crate::context::Context;
use crate::council::fence::Fence;
use crate::council::watermark::{Finding, VoteCount, Watermark};
use crate::io::durable::Log;
use crate::net::Net;
use crate::replica::Replica;
use crate::store::record::{NoteKind, Record, Votes};
use crate::types::codec::{pack, prefix};
use crate::types::{HistoryId, Round, Time};
use crate::vote::Memory;

pub(crate) struct Restart {
    fence: Fence,
    vote_count: VoteCount,
    /// This peer is the only seat, and another is further on than its log reaches.
    outrun: Option<Outrun>,
    held: Option<HeldRounds>,
    /// A proof has turned out not to be its own, so until then it checks no other for that.
    next_own_proof: Time,
    /// Its own word that a council has ended, which it was shown while it took that one to be sitting.
    abdication: Option<Abdication>,
    /// It has been shown its own word that a council ended in another round than in this history.
    has_two_ends: bool,
    /// The latest of the owner's namings of voters that it has been shown: its history and its revision.
    shown_naming: (HistoryId, u32),
    /// When it next calls the seats of small councils that have ended.
    next_council_call: Time,
    resealed: Resealed,
    never_ran: bool,
    /// It is one of the lab's liars, and knows that its key signs votes which its log lacks.
    is_liar: bool,
}

/// What has forgotten a vote that a certificate holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Forgetful {
    Log,
    /// This run is an old copy of a machine's memory.
    Run,
}

/// A lone seat that is blank stops the world. An owner that has chosen to bear rollbacks lets it
/// go on from as much as it can fetch.
fn heeds_forgotten_votes(ledger: &Ledger, seats: usize) -> bool {
    seats > 1 || ledger.succession.settings().rollbacks.is_none_or(|borne| borne == 0)
}

impl Restart {
    pub fn new(now: Time, never_ran: bool, random: impl Fn(&str) -> u64) -> Self {
        Self {
            fence: Fence::new(random("murmuration nonce")),
            vote_count: VoteCount::new(random("murmuration series")),
            outrun: None,
            held: None,
            next_own_proof: now,
            abdication: None,
            has_two_ends: false,
            shown_naming: (HistoryId(0), 0),
            next_council_call: now,
            resealed: Resealed::default(),
            never_ran,
            is_liar: false,
        }
    }

    pub fn fence(&self) -> &Fence {
        &self.fence
    }

    /// Whether its key is known never to have run before.
    pub fn never_ran(&self) -> bool {
        self.never_ran
    }

    /// There has been no earlier run.
    pub fn lift_fence(&mut self) {
        self.fence.lift();
    }

    #[cfg(feature = "lab")]
    pub fn be_liar(&mut self) {
        self.is_liar = true;
    }

    /// Takes back a log's notes, oldest first. `last` is its last record.
    pub fn recover(&mut self, notes: &[&NoteKind], last: Option<&Record>) {
        for note in notes {
            self.fence.recover(note);
            self.vote_count.recover(note);
            match note {
                NoteKind::Abdication(word) => self.abdication = Some(*word),
                &&NoteKind::Proved(history, through) => {
                    self.held = Some(HeldRounds { history, through })
                }
                // The user vouches for the log.
                NoteKind::Copied(false) => (self.abdication, self.held) = (None, None),
                _ => {}
            }
        }
        self.fence.is_trusted =
            matches!(last, Some(Record::Note(it)) if matches!(it.0, NoteKind::Copied(false)));
    }

    /// What a checkpoint must carry on, after the votes that it repeats.
    pub fn notes(&self) -> impl Iterator<Item = NoteKind> {
        [self.vote_count.note()].into_iter().chain(self.fence.notes())
    }

    pub fn watermark(&self) -> Watermark {
        self.vote_count.watermark(self.fence.whole_from)
    }

    pub fn check_log(&mut self, cx: &mut Context, watermark: Watermark) {
        match self.vote_count.resume(watermark) {
            Finding::Current => self.fence.on_current(watermark.whole_from),
            Finding::Old => self.on_forgotten_vote(cx),
            Finding::Nothing => {}
        }
    }

    pub fn check_log_loosely(&mut self, cx: &mut Context, watermark: Watermark) {
        if self.vote_count.lacks_votes_of(watermark) {
            self.check_log(cx, Watermark { whole_from: None, ..watermark });
        }
    }

    /// The player has vouched for the log, at this start or an earlier one.
    pub fn note_trust(&mut self) {
        self.fence.was_trusted = true;
    }

    /// Logs a seat's votes, and counts them.
    pub fn log_votes(&mut self, log: &mut Log, net: &mut Net, votes: Votes) {
        for note in self.vote_count.on_append().into_iter().chain([NoteKind::Votes(votes)]) {
            log.append(&mut net.outputs, note.into());
        }
    }

    pub fn on_votes_synced(&mut self) {
        self.vote_count.on_synced();
    }

    /// Looks for this run's nonce in a block, before which the peer `was_listed` or not, and a seat could have voted through `last`.
    pub fn on_block(
        &mut self,
        cx: &mut Context,
        (ledger, block): (&Ledger, &Block),
        (was_listed, last): (bool, Round),
    ) {
        // An older join may begin with the next round too, and an earlier run may have seen that.
        let has_returned = !was_listed
            && ledger.roster.find(cx.me).is_some_and(|(_, it)| it.since == block.round() + 1);
        if let Some(note) = self.fence.on_block(block, (last, has_returned), cx.me) {
            cx.append(note.into());
        }
    }

    /// The world goes on without this peer's votes, since a replay has brought a round.
    pub fn on_replay(&mut self) {
        self.fence.needed = false;
    }

    /// The peer skips to a checkpoint, and forgets its votes and parcels for the rounds that were open.
    pub fn on_skip(&mut self, head: Round, has_been_live: bool) {
        self.fence.on_skip(head);
        // The skipped rounds may be all that shows it to be an old copy of a machine's memory.
        self.never_ran &= !has_been_live;
    }

    /// Whether a parcel that this peer's key has signed for a round can only be this run's own. No run before
    /// a restart has a parcel past the fence.
    pub fn knows_its_parcels(&self, round: Round) -> bool {
        self.fence.may_publish(round - 1) && !self.is_liar
    }

    /// Looks at a checked certificate. A vote is synced before it is sent, so a log that lacks one of
    /// the votes in it is an old copy. Past the fence, so is the memory of this run.
    pub fn find_forgotten_vote(&self, replica: &Replica, certificate: &Sum) -> Option<Forgetful> {
        let statement = certificate.statement;
        let is_forgotten = |&round: &Round| {
            let Some(seat) = replica.window().open(round).and_then(|it| it.seat.as_ref()) else {
                return false;
            };
            let seats = replica.ledger().term(round).council.len();
            let signers = || certificate.signers.unpack(seats).unwrap_or_default();
            self.fence.memory(round) != Memory::Blank
                && heeds_forgotten_votes(replica.ledger(), seats)
                && !seat.may_have_sent(statement.attempt, statement.step)
                && signers().iter().any(|it| it.seat == seat.number)
        };
        match self.fence.memory(statement.rounds().find(is_forgotten)?) {
            Memory::Sure => (!self.is_liar).then_some(Forgetful::Run),
            _ => Some(Forgetful::Log),
        }
    }

    /// This run has gone on once before, as `evidence` shows. Until its new fence it cannot say what became of a key.
    pub fn become_another_run(&mut self, cx: &Context, evidence: &impl Serialize) {
        // The same copy may be resumed again, and would draw the same numbers.
        let seed = pack(&(self.fence.nonce, cx.net.now.0, evidence));
        self.fence.on_resumed(u64::from_le_bytes(prefix(blake3::hash(&seed).as_bytes())));
        self.never_ran = false;
    }

    pub fn on_forgotten_vote(&mut self, cx: &mut Context) {
        if let Some(note) = self.fence.on_forgotten_vote() {
            cx.append(note.into());
        }
    }

    /// Others are past all that the log has, in a council of so many seats.
    pub fn doubt_log(&mut self, cx: &mut Context, ledger: &Ledger, seats: usize) {
        if heeds_forgotten_votes(ledger, seats) && !self.fence.is_blank() {
            self.on_forgotten_vote(cx);
        }
    }
}
