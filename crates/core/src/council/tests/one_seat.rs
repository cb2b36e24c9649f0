//! Every state that one shipped [`Seat`] can reach in a round, with its log and its [`Fence`].
//!
//! Nothing is assumed of suggesters or clocks: at any moment the seat may be told to prevote any set,
//! to back or hold it, or to leave the first attempt, or be shown that any attempt has timed out.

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
    /// Whether seats may back sets for a fast proof.
    pub backs: bool,
}

/// What a seat finds when it restarts, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disk {
    /// A copy that lacks nothing. The seat signs as blank, but has not forgotten.
    Copied,
    Intact,
    Emptied,
    /// A copy from before the round, which the seat doubts. Certificates never expire, so the seat can go on from
    /// there to whatever a later copy held. It cannot back again, but it could send that release when it did.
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
    Back(usize),
    Hold(usize),
    /// Needs a release of that set.
    Release(usize),
    /// Needs that certificate of prevotes, as does the next.
    PrevoteCertified(Choice),
    Prevotes(Choice),
    Timeouts(Attempt),
    Note,
    Sync,
    /// A crash, which loses the notes that were not synced.
    Restart(Disk),
}

/// Votes, each with the best memory that it was sent with. A vote has a bit for each memory that matters to it,
/// of which a better memory sets more, so that `|` merges two of these and `&` compares them.
pub type Votes = u128;

/// What enough votes add up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fact {
    Prevotes(Choice),
    Precommits(Choice),
    Fast(usize),
    Release(usize),
}

impl Fact {
    /// The memories that it tells apart, from the best.
    pub fn memories(self) -> &'static [Memory] {
        let (backers, others) = Memory::ALL.split_at(2);
        if matches!(self, Self::Fast(_)) { backers } else { others }
    }
}

impl Size {
    pub fn choices(self) -> impl Iterator<Item = Choice> + Clone {
        (0..self.attempts).flat_map(move |attempt| (0..self.sets).map(move |set| (attempt, set)))
    }

    /// One vote for a fact, with this memory.
    pub fn vote(self, fact: Fact, memory: Memory) -> Votes {
        let (row, set) = match fact {
            Fact::Fast(set) => (0, set),
            Fact::Release(set) => (1, set),
            Fact::Prevotes((attempt, set)) => (2 + 2 * attempt as usize, set),
            Fact::Precommits((attempt, set)) => (3 + 2 * attempt as usize, set),
        };
        let bits = fact.memories().iter().filter(|&&it| memory <= it).count();
        ((1 << bits) - 1) << (4 * (row * self.sets + set))
    }

    /// The facts that seats act on.
    pub fn news(self) -> impl Iterator<Item = Fact> + Clone {
        let releases = (0..self.sets).filter(move |_| self.backs).map(Fact::Release);
        self.choices().map(Fact::Prevotes).chain(releases)
    }

    /// The facts that seal a round, each with its set.
    pub fn proofs(self) -> impl Iterator<Item = (Fact, usize)> + Clone {
        let fast = (0..self.sets).filter(move |_| self.backs).map(|set| (Fact::Fast(set), set));
        self.choices().map(|it| (Fact::Precommits(it), it.1)).chain(fast)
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
        if disk > Disk::Intact {
            self.synced.clear();
        }
        if disk != Disk::Intact {
            self.logged_from = (disk > Disk::Emptied).then_some(Round(0));
        }
        let whole_from = match disk {
            Disk::Intact => self.fence.whole_from,
            Disk::Copied | Disk::Emptied | Disk::Doubted => None,
            Disk::RolledBack => Some(Round(0)),
        };
        (self.seat, self.fence) = (Seat::new(0, ROUND, NOW), Fence::new(0));
        self.fence.on_current(whole_from);
        self.synced.iter().for_each(|note| self.seat.recover(note));
        self.logged_from.into_iter().for_each(|round| self.fence.recover(&NoteKind::Memory(round)));
    }

    /// What it signs with a vote.
    fn claim(&self, cast: Cast) -> Memory {
        self.seat.claim(cast, self.fence.memory(ROUND))
    }

    /// What it sends, for the first time or again, once its patience has run out.
    fn sends(&self) -> Vec<Cast> {
        let mut seat = self.seat.clone();
        seat.releases_from = Some(0);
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
            [Disk::Copied, Disk::Intact, Disk::Emptied, Disk::Doubted, Disk::RolledBack]
                .map(Input::Restart),
        );
        inputs.extend((0..size.sets).flat_map(|it| [Input::PrevoteSet(it), Input::GoAhead(it)]));
        let backed = (0..size.sets).filter(|_| size.backs);
        inputs.extend(backed.flat_map(|it| [Input::Back(it), Input::Hold(it), Input::Release(it)]));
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
            machine.check_holding(&state);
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
            Input::Back(set) if state.fence.memory(ROUND) == Memory::Sure => {
                state.seat.back(self.sets[set].digest())
            }
            Input::Back(_) => {}
            Input::Hold(set) => state.seat.hold(self.sets[set].clone()),
            Input::Release(set) => state.seat.on_release(self.sets[set].digest()),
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
        let mut votes = 0;
        for cast @ (attempt, step, digest) in state.sends() {
            for (set, its) in self.sets.iter().map(|it| it.digest()).enumerate() {
                let is_for = |wanted| (step, digest) == (wanted, its);
                let facts = [
                    (Fact::Prevotes((attempt, set)), is_for(Step::Prevote)),
                    (Fact::Precommits((attempt, set)), is_for(Step::Precommit)),
                    (Fact::Fast(set), is_for(Step::Prevote) && attempt == 0),
                    (Fact::Release(set), step.dissents(attempt, digest, its)),
                ];
                for (fact, _) in facts.into_iter().filter(|it| it.1) {
                    votes |= self.size.vote(fact, state.claim(cast));
                }
            }
        }
        votes
    }

    /// Checks that a seat which says that it holds a set, or is bound to it after a crash, has it on disk.
    fn check_holding(&self, state: &Driven) {
        let said = state.sends().into_iter().filter(|&it| state.claim(it) == Memory::Holding);
        let bound = state.synced.last().and_then(|note| note.voter.held());
        for digest in said.map(|it| it.2).chain(bound) {
            let mut synced = state.synced.iter().flat_map(|note| &note.sets);
            assert!(synced.any(|set| set.digest() == digest), "lost set: {:?}", state.key());
        }
    }

    /// Checks that no vote that a seat sends can later pass for one that its log has forgotten.
    fn check_recall(&self, state: &Driven) {
        for &input in &self.inputs {
            let is_lost = matches!(input, Input::Restart(disk) if disk > Disk::Intact);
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
    /// highest of their attempts, and are suggested the latest certified set. If there is none, they release all
    /// sets but one, and are suggested that, or any if nobody holds it.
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
                    Some(latest) => {
                        state.seat.on_certificate(latest);
                        state.seat.prevote_certified(latest);
                    }
                    None => {
                        self.check_release(&mut state, highest + 1);
                        let others = self.sets.iter().filter(|it| it.hash() != self.sets[1].hash());
                        others.for_each(|set| state.seat.on_release(set.digest()));
                        state.seat.prevote_set(self.sets[1].clone());
                    }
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

    /// Checks that a seat which knows no certificate of prevotes dissents from every set, or is sure of the one that it backs.
    fn check_release(&self, state: &mut Driven, attempt: Attempt) {
        let backed = state.seat.voter().backed();
        let release = (attempt, Step::Release, backed.unwrap_or(Digest::NONE));
        let releases = state.will_send(release);
        let is_sure = state.claim(release) <= Memory::Sure;
        assert!(releases && (is_sure || backed.is_none()), "stuck: {:?}", state.key());
    }
}
