//! Every state that one shipped [`Seat`] can reach in a round, with its log and its [`Fence`].
//!
//! Nothing is assumed of suggesters or clocks: at any moment the seat may be told to prevote any set,
//! or to leave the first attempt, or be shown that any attempt has timed out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::parcel;
use crate::chain::change::{Change, Slot};
use crate::chain::parcel::ParcelSet;
use crate::chain::sum::{Signers, Span, Statement, Sum};
use crate::council::fence::Fence;
use crate::council::seat::{Cast, Seat};
use crate::store::record::{self, NoteKind};
use crate::types::{Identity, Round, Time, VoteSignature};
use crate::vote::{Attempt, Digest, Memory, Step, Voter};

const ROUND: Round = Round(1);
const NOW: Time = Time(0);

/// How much of a round is searched.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub attempts: Attempt,
    pub sets: usize,
    /// How many notes may wait for the disk at once.
    pub unsynced: usize,
}

/// What a seat finds when it restarts, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disk {
    Intact,
    Emptied,
    /// A copy from before the round, which the seat doubts. Certificates never expire, so the seat can go
    /// on from there to whatever a later copy held.
    Doubted,
    /// The same, but the seat takes it for current.
    RolledBack,
}

/// An attempt, and a set by its number.
pub type Choice = (Attempt, usize);

#[derive(Clone, Copy, Debug)]
pub enum Input {
    PrevoteSet(usize),
    GoAhead(usize),
    /// Needs that certificate of prevotes, as does the next.
    PrevoteCertified(Choice),
    Prevotes(Choice),
    Timeouts(Attempt),
    Note,
    Sync,
    /// A crash, which loses the notes that were not synced.
    Restart(Disk),
}

/// Votes, each with the best memory that it was sent with. A vote has four bits, of which a better
/// memory sets more, so that `|` merges two of these and `&` compares them.
pub type Votes = u128;

impl Size {
    pub fn choices(self) -> impl Iterator<Item = Choice> + Clone {
        (0..self.attempts).flat_map(move |attempt| (0..self.sets).map(move |set| (attempt, set)))
    }

    /// One vote, with this memory.
    pub fn vote(self, step: Step, (attempt, set): Choice, memory: Memory) -> Votes {
        let place = 2 * (attempt as usize * self.sets + set) + step as usize;
        (0b1111 >> memory as u8) << (4 * place)
    }
}

/// A seat as `Peer` drives it.
#[derive(Clone)]
struct Driven {
    seat: Seat,
    fence: Fence,
    unsynced: VecDeque<Arc<record::Votes>>,
    synced: Vec<Arc<record::Votes>>,
    /// The log's note of the round from which it is complete.
    logged_from: Option<Round>,
}

/// All that a seat's later votes depend on. Its timers only delay them.
type Key = (Memory, Option<Voter>, Vec<Cast>, Vec<(Voter, Vec<(Attempt, Step, Digest)>)>, usize);

impl Driven {
    fn founder() -> Self {
        let (seat, mut fence) = (Seat::new(0, ROUND, NOW), Fence::new(0));
        fence.lift();
        Self { seat, fence, unsynced: [].into(), synced: Vec::new(), logged_from: Some(Round(0)) }
    }

    fn note(&mut self) {
        self.unsynced.extend(self.seat.note().map(Arc::new));
    }

    fn sync(&mut self) {
        if let Some(note) = self.unsynced.pop_front() {
            self.seat.on_synced(&note);
            self.synced.push(note);
        }
    }

    fn restart(&mut self, disk: Disk) {
        self.unsynced.clear();
        if disk != Disk::Intact {
            self.synced.clear();
            self.logged_from = (disk != Disk::Emptied).then_some(Round(0));
        }
        let whole_from = match disk {
            Disk::Intact => self.fence.whole_from,
            Disk::Emptied | Disk::Doubted => None,
            Disk::RolledBack => Some(Round(0)),
        };
        (self.seat, self.fence) = (Seat::new(0, ROUND, NOW), Fence::new(0));
        self.fence.on_current(whole_from);
        self.synced.iter().for_each(|note| self.seat.recover(note));
        self.logged_from.into_iter().for_each(|round| self.fence.recover(&NoteKind::Memory(round)));
    }

    /// What it sends, for the first time or again, once its patience has run out.
    fn sends(&self) -> Vec<Cast> {
        let mut seat = self.seat.clone();
        let mut casts = seat.new_votes(NOW, Duration::ZERO);
        casts.extend(
            seat.resend(NOW, Duration::ZERO, false).into_iter().flat_map(|(casts, _)| casts),
        );
        casts.sort_unstable();
        casts.dedup();
        casts
    }

    /// Whether it sends this once its disk has caught up.
    fn will_send(&mut self, cast: Cast) -> bool {
        self.note();
        (0..self.unsynced.len()).for_each(|_| self.sync());
        self.sends().contains(&cast)
    }

    fn key(&self) -> Key {
        let said =
            |sum: &Arc<Sum>| (sum.statement.attempt, sum.statement.step, sum.statement.digest);
        let notes = self.synced.last().into_iter().chain(&self.unsynced);
        let notes = notes.map(|note| (note.voter, note.certificates.iter().map(said).collect()));
        let own = (*self.seat.voter(), self.seat.certificates().map(said).collect());
        let noted = self.seat.whole_note().map(|note| note.voter);
        let all = notes.chain([own]).collect();
        (self.fence.memory(ROUND), noted, self.sends(), all, self.unsynced.len())
    }
}

/// A certificate that has been checked.
fn certificate(attempt: Attempt, step: Step, digest: Digest) -> Arc<Sum> {
    let anchor = Default::default();
    Arc::new(Sum {
        statement: Statement { round: ROUND, span: Span::ONE, attempt, step, digest, anchor },
        signers: Signers::pack([].into_iter()).unwrap(),
        signature: VoteSignature(Default::default()),
    })
}

/// The states of a seat, by number. It starts in the first.
pub struct Machine {
    pub size: Size,
    pub inputs: Vec<Input>,
    /// For each state: where each input leads, and the votes that it may send.
    pub next: Vec<Vec<u32>>,
    pub sends: Vec<Votes>,
    sets: Vec<Arc<ParcelSet>>,
}

impl Machine {
    /// Finds every state, and checks of each that it [can go on](Self::check_progress).
    pub fn explore(size: Size) -> Self {
        let author = Identity::from_secret([0; 32]);
        let set = |number| vec![parcel(&author, (ROUND, Slot(0), 0), Change::Hello(number))].into();
        let sets = Vec::from_iter((0..size.sets as u64).map(set).map(Arc::new));
        let mut inputs = vec![Input::Note, Input::Sync];
        inputs.extend(
            [Disk::Intact, Disk::Emptied, Disk::Doubted, Disk::RolledBack].map(Input::Restart),
        );
        inputs.extend((0..size.sets).flat_map(|it| [Input::PrevoteSet(it), Input::GoAhead(it)]));
        inputs.extend((0..size.attempts - 1).map(Input::Timeouts));
        inputs.extend(
            size.choices().flat_map(|it| [Input::Prevotes(it), Input::PrevoteCertified(it)]),
        );
        let mut machine = Self { size, inputs, next: Vec::new(), sends: Vec::new(), sets };

        let mut numbers = BTreeMap::from([(Driven::founder().key(), 0)]);
        let mut queue = VecDeque::from([Driven::founder()]);
        while let Some(state) = queue.pop_front() {
            machine.check_progress(&state);
            machine.check_recall(&state);
            let next = machine.inputs.iter().map(|&input| {
                let (after, unused) = (machine.after(&state, input), numbers.len() as u32);
                *numbers.entry(after.key()).or_insert_with(|| {
                    queue.push_back(after);
                    unused
                })
            });
            machine.next.push(next.collect());
            machine.sends.push(machine.votes_of(&state));
        }
        machine
    }

    fn prevotes(&self, (attempt, set): Choice) -> Arc<Sum> {
        certificate(attempt, Step::Prevote, self.sets[set].digest())
    }

    fn after(&self, state: &Driven, input: Input) -> Driven {
        let mut state = state.clone();
        match input {
            Input::PrevoteSet(set) => state.seat.prevote_set(self.sets[set].clone()),
            Input::GoAhead(set) => state.seat.go_ahead(self.sets[set].clone()),
            Input::PrevoteCertified(choice) => state.seat.prevote_certified(&self.prevotes(choice)),
            Input::Prevotes(choice) => state.seat.on_certificate(&self.prevotes(choice)),
            Input::Timeouts(attempt) => {
                state.seat.on_certificate(&certificate(attempt, Step::Timeout, ParcelSet::EMPTY));
            }
            Input::Note if state.unsynced.len() < self.size.unsynced => state.note(),
            Input::Note => {}
            Input::Sync => state.sync(),
            Input::Restart(disk) => state.restart(disk),
        }
        state
    }

    fn votes_of(&self, state: &Driven) -> Votes {
        let casts = state.sends().into_iter().filter(|&(_, step, _)| step != Step::Timeout);
        casts.fold(0, |votes, (attempt, step, digest)| {
            let set = self.sets.iter().position(|set| set.digest() == digest).unwrap();
            votes | self.size.vote(step, (attempt, set), state.fence.memory(ROUND))
        })
    }

    /// Checks that no vote that a seat sends can later pass for one that its log has forgotten.
    fn check_recall(&self, state: &Driven) {
        for &input in &self.inputs {
            let is_lost = matches!(input, Input::Restart(disk) if disk != Disk::Intact);
            let (before, after) = (&state.seat, self.after(state, input).seat);
            for (attempt, step, _) in state.sends() {
                assert!(before.may_have_sent(attempt, step), "false alarm: {:?}", state.key());
            }
            for attempt in (0..self.size.attempts).filter(|_| !is_lost) {
                let is_kept = |step| {
                    before.may_have_sent(attempt, step) <= after.may_have_sent(attempt, step)
                };
                assert!(
                    is_kept(Step::Prevote) && is_kept(Step::Precommit),
                    "false alarm: {input:?}"
                );
            }
        }
    }

    /// Checks that a seat in this state does its part in sealing the round, whatever states the rest
    /// of a connected quorum are in. They show each other their certificates, all time out in the
    /// highest of their attempts, and are suggested the latest certified set, or any if there is none.
    fn check_progress(&self, state: &Driven) {
        let (attempt, known) = (state.seat.voter().attempt(), state.seat.prevotes());
        let mut shown = Seat::new(0, ROUND, NOW);
        state.seat.certificates().for_each(|certificate| shown.on_certificate(certificate));
        // A seat that has gone ahead times out with those in attempt 0, so they get that certificate.
        if attempt == 1 && state.clone().will_send((0, Step::Timeout, ParcelSet::EMPTY)) {
            shown.on_certificate(&certificate(0, Step::Timeout, ParcelSet::EMPTY));
        }
        assert_eq!(
            shown.voter().attempt(),
            attempt,
            "stuck: it cannot bring others to its attempt"
        );

        let is_later = |it: &Arc<Sum>| state.seat.lacks(it);
        let later = self.size.choices().map(|choice| self.prevotes(choice)).filter(is_later);
        for latest in later.map(Some).chain([known.cloned()]) {
            for highest in attempt.max(latest.as_ref().map_or(0, |it| it.statement.attempt))
                ..self.size.attempts
            {
                let mut state = state.clone();
                let timeouts = |attempt| certificate(attempt, Step::Timeout, ParcelSet::EMPTY);
                match highest.checked_sub(1) {
                    Some(before) => state.seat.on_certificate(&timeouts(before)),
                    None => state.seat.prevote_set(self.sets[0].clone()),
                }
                let times_out = state.will_send((highest, Step::Timeout, ParcelSet::EMPTY));
                state.seat.on_certificate(&timeouts(highest));
                match &latest {
                    Some(latest) => state.seat.prevote_certified(latest),
                    None => state.seat.prevote_set(self.sets[1].clone()),
                }
                let digest =
                    latest.as_ref().map_or(self.sets[1].digest(), |it| it.statement.digest);
                let prevotes = state.will_send((highest + 1, Step::Prevote, digest));
                state.seat.on_certificate(&certificate(highest + 1, Step::Prevote, digest));
                let precommits = state.will_send((highest + 1, Step::Precommit, digest));
                assert!(times_out && prevotes && precommits, "stuck: {:?}", state.key());
            }
        }
    }
}
