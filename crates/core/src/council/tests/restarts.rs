//! Every life of one seat across rounds: does its [`Fence`] tell the truth about its memory?
//!
//! The seat votes in all its open rounds side by side, delivers rounds, writes checkpoints and skips
//! to them, and restarts from its own disk, from a copy, recognised or not, or from nothing. The
//! world seals the nonce of any of its runs at any time, again or never, along with forgeries by others.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use super::{contact, parcel};
use crate::chain::block::Block;
use crate::chain::change::{Application, Change, Slot};
use crate::council::fence::Fence;
use crate::params::WINDOW;
use crate::store::record::NoteKind;
use crate::types::{Identity, PeerId, Position, Round, Scheme};
use crate::vote::Memory;

/// The search begins after this round, so that a term ends within it.
const START: Round = Round(WINDOW - 1);

/// A bit for each round.
type Rounds = u128;
/// Counts the seat's runs from one, and is their nonce.
type Run = u8;

/// A record since the last checkpoint, or a note in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Memory(u8),
    Copied,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Log {
    /// None until it has a checkpoint.
    head: Option<Round>,
    entries: Vec<Entry>,
    /// The rounds in which the seat has sent a vote that is not in here.
    lacks: Rounds,
    is_old_copy: bool,
    /// The last round whose term came with a checkpoint that the seat skipped to.
    on_trust: Round,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// For each sealed round, the run whose nonce it holds, or zero.
    sealed: Vec<Run>,
    /// Whether each council is so much smaller than the last that nobody votes in it ahead of time.
    is_shrinking: bool,
    fence: Fence,
    /// The log as it is on disk, and after each record that waits for it.
    logs: Vec<Arc<Log>>,
    backup: Option<Arc<Log>>,
    /// The rounds in which any run has voted, and those in which an earlier one has.
    voted: Rounds,
    voted_before: Rounds,
    /// Whether it is off the roster until a round holds one of its nonces, which is then a return.
    is_joining: bool,
    /// The last round for which any run has published, and for which an earlier one has.
    published: Round,
    published_before: Round,
}

/// The seat's key, and each round's block for each nonce that it may hold.
struct Blocks(PeerId, Vec<Vec<Block>>);

fn entry(note: NoteKind) -> Entry {
    match note {
        NoteKind::Memory(round) => Entry::Memory(round.0 as u8),
        NoteKind::Copied(true) => Entry::Copied,
        other => panic!("the search does not know {other:?}"),
    }
}

impl State {
    fn log(&self) -> &Log {
        self.logs.last().unwrap()
    }

    /// As `Ledger::votes_through`.
    fn votes_through(&self, head: Round) -> Round {
        if self.is_shrinking { Round((head.0 / WINDOW + 1) * WINDOW) } else { head + WINDOW }
    }

    fn open_rounds(&self) -> impl Iterator<Item = Round> + use<> {
        let rounds = self.log().head.map(|head| head.0 + 1..=self.votes_through(head).0);
        rounds.into_iter().flatten().map(Round)
    }

    fn is_listed(&self, head: Round) -> bool {
        !self.is_joining || self.sealed[..head.since(START) as usize].iter().any(|&it| it > 0)
    }

    fn check(&self) {
        let (log, mut last) = (self.log(), Memory::Blank);
        for round in
            log.head.into_iter().flat_map(|head| head.0 + 1..Rounds::BITS.into()).map(Round)
        {
            let (memory, has) =
                (self.fence.memory(round), |rounds: Rounds| rounds >> round.0 & 1 == 1);
            let is_true = match memory {
                Memory::Sure => !has(self.voted_before | log.lacks),
                Memory::Restarted => !has(log.lacks),
                Memory::Doubtful => !has(log.lacks) || log.is_old_copy,
                Memory::Blank => true,
                Memory::Holding | Memory::Backing => false,
            };
            assert!(is_true, "false memory: {memory:?} in {round:?}, {log:?}, {:?}", self.sealed);
            assert!(
                memory == Memory::Blank || round > log.on_trust,
                "on trust: {round:?}, {log:?}"
            );
            // Until it is needed, it casts only votes that no rollback can spoil.
            assert_eq!(self.fence.may_vote(round, round), memory == Memory::Sure);
            // One vote speaks for a whole quiet batch, with the memory of its first round.
            assert!(memory <= std::mem::replace(&mut last, memory));
        }
        for head in log.head.into_iter().flat_map(|head| head.0..Rounds::BITS.into()).map(Round) {
            let is_free = head >= self.published_before.max(log.on_trust);
            assert!(is_free || !self.fence.may_publish(head), "too soon: {head:?}, {log:?}");
        }
    }

    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut state = self.clone();
        change(&mut state);
        state
    }

    fn append(&mut self, change: impl FnOnce(&mut Log)) {
        let mut log = self.log().clone();
        change(&mut log);
        self.logs.push(log.into());
        self.logs.dedup();
    }

    /// A vote is synced before it is sent, and so is all that was appended before it.
    fn vote(&mut self) {
        let open: Rounds = self.open_rounds().map(|round| 1 << round.0).sum();
        self.voted |= open;
        let head = self.log().head.filter(|&it| self.is_listed(it) && self.fence.may_publish(it));
        self.published = self.published.max(head.map(|it| it + WINDOW).unwrap_or_default());
        self.logs.drain(..self.logs.len() - 1);
        self.backup.iter_mut().for_each(|backup| Arc::make_mut(backup).lacks |= open);
    }

    /// As `Peer::deliver`.
    fn deliver(&mut self, round: Round, Blocks(me, blocks): &Blocks) {
        self.append(|log| log.head = Some(round));
        let index = round.since(START) as usize - 1;
        let (block, last) =
            (&blocks[index][usize::from(self.sealed[index])], self.votes_through(round - 1));
        let has_returned = self.is_listed(round) && !self.is_listed(round - 1);
        let note = self.fence.on_block(block, (last, has_returned), *me);
        self.append(|log| log.entries.extend(note.map(entry)));
        let is_greeted = u64::from(self.sealed[index]) == self.fence.nonce;
        assert!(self.fence.is_known() || !is_greeted, "stuck: it missed its own nonce");
    }

    /// As `Peer::write_checkpoint`.
    fn write_checkpoint(&mut self, head: Round, lacks: Rounds) {
        let entries = self.fence.notes().into_iter().map(entry).collect();
        self.append(|log| (log.head, log.entries, log.lacks) = (Some(head), entries, lacks));
    }

    /// As `Peer::skip_to`.
    fn skip_to(&mut self, head: Round) {
        self.fence.on_skip(head);
        self.write_checkpoint(head, self.voted);
        Arc::make_mut(self.logs.last_mut().unwrap()).on_trust =
            Round((head.0 / WINDOW + 2) * WINDOW);
    }

    /// As `Peer::new` and `Peer::recover`.
    fn restart(&mut self, log: Arc<Log>) {
        let nonce = self.fence.nonce + 1;
        (self.fence, self.logs, self.voted_before) =
            (Fence::new(nonce), vec![log.clone()], self.voted);
        self.published_before = self.published;
        for &entry in &log.entries {
            match entry {
                Entry::Memory(round) => self.fence.recover(&NoteKind::Memory(Round(round.into()))),
                Entry::Copied => self.fence.recover(&NoteKind::Copied(true)),
            }
        }
    }

    fn next(&self, (rounds, runs): (u64, Run), blocks: &Blocks) -> Vec<Self> {
        let (head, sealed, on_disk) = (self.log().head, self.sealed.len() as u64, &self.logs[0]);
        let (run, mut next) = (self.fence.nonce as Run, vec![self.with(Self::vote)]);
        next.extend((self.logs.len() > 1).then(|| self.with(|it| _ = it.logs.remove(0))));
        if run < runs {
            let copy = Log { is_old_copy: true, ..Log::clone(on_disk) };
            next.push(self.with(|it| it.backup = Some(copy.into())));
            let disks = [on_disk.clone(), Log { lacks: self.voted, ..Log::default() }.into()];
            // A copy that is recognised has no excuse for a false memory.
            let recognised = self.backup.iter().filter(|it| it.head.is_some()).map(|it| {
                let entries = [&it.entries[..], &[Entry::Copied]].concat();
                Log { entries, is_old_copy: false, ..Log::clone(it) }.into()
            });
            let disks = disks.into_iter().chain(self.backup.clone()).chain(recognised);
            next.extend(disks.map(|log| self.with(|it| it.restart(log))));
            // Its watermark shows that the log has every vote of the runs since the last one that had none.
            next.push(self.with(|it| {
                it.restart(on_disk.clone());
                it.fence.on_current(self.fence.whole_from);
            }));
        }
        next.extend(
            (0..=run).filter(|_| sealed < rounds).map(|of| self.with(|it| it.sealed.push(of))),
        );
        let ahead = (0..=sealed).map(|it| START + it).filter(|&round| Some(round) > head);
        next.extend(ahead.map(|round| self.with(|it| it.skip_to(round))));
        if let Some(head) = head {
            next.push(self.with(|it| it.write_checkpoint(head, self.log().lacks)));
            next.extend(
                (head < START + sealed).then(|| self.with(|it| it.deliver(head + 1, blocks))),
            );
        }
        // The last run can neither crash nor use a copy.
        for state in next.iter_mut().filter(|it| it.fence.nonce == runs.into()) {
            let log = Log { entries: Vec::new(), ..state.log().clone() };
            (state.logs, state.backup) = (vec![log.into()], None);
        }
        next
    }
}

/// Each round holds one of the seat's nonces or none, and every nonce in another's name.
fn blocks((rounds, runs): (u64, Run), is_joining: bool) -> Blocks {
    let [me, other] = &[1, 2].map(|byte| Identity::from_secret([byte; 32]));
    let block = |round, run: Run| {
        let greeting = |who: &Identity, run: Run| {
            let rules = (&Default::default(), Scheme::Insecure);
            let join = Application::new(rules, who, contact(who), round, run.into());
            match is_joining {
                true => parcel(other, (round, Slot(0), 0), Change::Return(Box::new(join))),
                false => parcel(who, (round, Slot(0), 0), Change::Hello(run.into())),
            }
        };
        let parcels = (1..=runs).map(|run| greeting(other, run)).chain([greeting(me, run)]);
        Block::assemble(
            round,
            Position(0),
            Vec::new(),
            Arc::new(Vec::from_iter(parcels).into()),
            Vec::new(),
        )
    };
    let versions = |round| (0..=runs).map(|run| block(START + round, run)).collect();
    Blocks(me.id(), (1..=rounds).map(versions).collect())
}

/// Searches until so many rounds are sealed, a whole window being open after each, and so many runs.
fn every_vote_tells_the_truth(size: (u64, Run)) {
    let (fence, logs) = (Fence::new(1), vec![Arc::default()]);
    let newcomer = State {
        sealed: Vec::new(),
        is_shrinking: false,
        fence,
        logs,
        backup: None,
        voted: 0,
        voted_before: 0,
        is_joining: false,
        published: Round(0),
        published_before: Round(0),
    };
    let founder = newcomer.with(|it| {
        it.fence.lift();
        it.write_checkpoint(START, 0);
    });
    for (is_joining, is_shrinking) in [(false, false), (false, true), (true, false), (true, true)] {
        let blocks = blocks(size, is_joining);
        let mut queue = VecDeque::from([&newcomer, &founder].map(|it| State {
            is_shrinking,
            is_joining,
            ..it.clone()
        }));
        let mut seen = BTreeSet::from_iter(queue.iter().cloned());
        while let Some(state) = queue.pop_front() {
            state.check();
            queue
                .extend(state.next(size, &blocks).into_iter().filter(|it| seen.insert(it.clone())));
        }
        println!("{size:?} rounds and runs: {} states", seen.len());
    }
}

#[test]
fn every_vote_tells_the_truth_about_its_memory() {
    every_vote_tells_the_truth((2, 3));
}

#[test]
#[ignore = "takes minutes"]
fn every_vote_tells_the_truth_for_longer() {
    every_vote_tells_the_truth((3, 3));
    every_vote_tells_the_truth((2, 4));
}
