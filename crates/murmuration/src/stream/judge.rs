//! What a peer knows of a place without reading its log: whether a recovery gave it up, and whether its
//! position can mean more than one event.

use murmuration_core::{Block, Histories, HistoryId, Lineage, Peer, Position, Record};

use crate::disk::data_dir::Snapshots;
use crate::disk::disk_thread::DiskHandle;
use crate::disk::doubts::Doubts;
use crate::{Bookmark, GivenUp, Stopped};

/// A restarted seat votes as one for a window after its hello is sealed, or three if its log is blank. A liar
/// can do so for ever, so readers wait for only this many such rounds in a row: eight windows.
const MAX_UNSETTLED_ROUNDS: u64 = 256;

/// Judges readers' places by what the peer knows.
#[derive(Clone, Debug, Default)]
pub(crate) struct Judge {
    pub histories: Histories,
    /// The last position that stands, if the peer's own log goes past it.
    pub log_stands_through: Option<Position>,
    pub doubts: Doubts,
    pub is_live: bool,
    /// The last history that a reader named, and of which the peer did not hear in a long time live.
    pub unheard_of: Option<HistoryId>,
    /// The furthest that a reader has been served in this run.
    pub served: Position,
    /// Whether the peer [may reuse positions](Peer::may_reuse_positions).
    needs_checksums: bool,
    /// Later positions were sealed by seats that have restarted, and may yet say that their logs were trusted.
    settled_through: Position,
    unsettled_rounds: u64,
    /// What the disk was last told.
    snapshots: Snapshots,
}

impl Judge {
    /// The judge of a log that has these records from its last checkpoint on.
    pub fn new(doubts: Doubts, recovered: &[Record]) -> Self {
        let mut judge = Self { doubts, ..Self::default() };
        for record in recovered {
            match record {
                Record::Checkpoint(it) => judge.settled_through = it.position(),
                Record::Block(block) => judge.pass(block),
                Record::Note(_) | Record::Gap(_) => {}
            }
        }
        judge
    }

    /// Takes what the core knows now. Returns whether it has heard of a recovery.
    pub fn follow(&mut self, peer: &Peer, disk: &DiskHandle) -> bool {
        self.needs_checksums = peer.may_reuse_positions();
        let sealed = peer.sealed_snapshots().last().map(|it| it.position);
        let snapshots = Snapshots { sealed, awaited: peer.awaited_snapshot() };
        if std::mem::replace(&mut self.snapshots, snapshots) != snapshots {
            disk.set_snapshots(snapshots);
        }
        let is_news = self.histories != *peer.histories();
        if is_news {
            self.histories = peer.histories().clone();
            self.log_stands_through = peer.given_up().map(|branch| branch.position);
            self.unheard_of = None;
            if let Some(branch) = self.histories.first_branch() {
                let before = self.doubts;
                self.doubts.note_fork(branch, Position(0));
                if self.doubts != before {
                    disk.set_doubts(self.doubts);
                }
            }
        }
        is_news
    }

    /// Takes a round that the peer has delivered.
    pub fn pass(&mut self, block: &Block) {
        self.pass_round(block.through(), block.has_restarted_votes());
    }

    fn pass_round(&mut self, through: Position, has_restarted_votes: bool) {
        self.unsettled_rounds = if has_restarted_votes { self.unsettled_rounds + 1 } else { 0 };
        if !(1..=MAX_UNSETTLED_ROUNDS).contains(&self.unsettled_rounds) {
            self.settled_through = through;
        }
    }

    /// Whether the peer would know by now if a trusted start had made this position ambiguous.
    pub fn is_settled(&self, position: Position) -> bool {
        position <= self.settled_through || self.unsettled_rounds == 0
    }

    /// The same place with its history, unless a recovery has given up what was read up to there. It is
    /// `None` while the peer lacks the recoveries to tell.
    pub fn check(&self, place: Bookmark) -> Result<Option<Bookmark>, Stopped> {
        let (Bookmark { position, history, checksum, .. }, histories) = (place, &self.histories);
        if history > Some(histories.latest())
            || matches!(histories.lineage(HistoryId(0)), Lineage::Unknown(_))
        {
            return Ok(None);
        }
        let read = match history.map(|history| histories.lineage(history)) {
            Some(Lineage::Latest) => None,
            Some(Lineage::Until(branch)) => Some(branch.position),
            // That history was given up, and nothing here shows where it left the one that stands.
            Some(Lineage::Unknown(_)) => Some(Position(0)),
            None if checksum.is_some() => None,
            // This very folder has handed out other events there.
            None => self.doubts.forked.filter(|it| position <= it.1).map(|(branch, _)| branch),
        };
        let needs_repair = self.log_stands_through.is_some();
        // It was read at another peer, so only this one is at fault.
        let is_standing = history.is_some() && read.is_none_or(|stands| position <= stands);
        match read.into_iter().chain(self.log_stands_through).min() {
            Some(stands) if position > stands && is_standing => Err(Stopped::Diverged),
            Some(stands) if position > stands => Err(GivenUp { stands, needs_repair }.into()),
            _ => Ok(Some(Bookmark { history: Some(histories.history_at(position)), ..place })),
        }
    }

    /// Whether only a checksum can tell which events a place follows.
    pub fn is_ambiguous(&self, Bookmark { position, history, .. }: Bookmark) -> bool {
        let is_past_a_fork = self.doubts.forked.is_some_and(|(branch, _)| position > branch);
        (self.needs_checksums && position > Position(0)) || (history.is_none() && is_past_a_fork)
    }

    /// The place of a position in this peer's own log.
    pub fn own_place(&self, position: Position, checksum: Option<u32>) -> Bookmark {
        let histories = &self.histories;
        let is_known = !matches!(histories.lineage(HistoryId(0)), Lineage::Unknown(_))
            && self.log_stands_through.is_none_or(|stands| position <= stands);
        let history = is_known.then(|| histories.history_at(position));
        Bookmark { history, checksum, ..position.into() }
    }
}

#[cfg(test)]
#[test]
fn the_doubts_that_an_earlier_release_stored_are_read() {
    // In doubt since history 0, with positions 2 and 3 dropped, and trusted at 7.
    let doubts: Doubts = postcard::from_bytes(&[1, 0, 1, 1, 3, 1, 7]).unwrap();
    let (forked, trusted_at) = (Some((Position(1), Position(3))), Some(Position(7)));
    assert_eq!((doubts.forked, doubts.trusted_at), (forked, trusted_at));
    assert_eq!([0, 2, 3, 4].map(|it| doubts.standing(Position(it)).0), [0, 1, 1, 4]);
}

#[cfg(test)]
#[test]
fn what_restarted_seats_sealed_is_settled_by_the_next_ordinary_round_or_in_the_end() {
    let mut judge = Judge::default();
    let settled = |judge: &Judge| [1, 2, 3].map(|position| judge.is_settled(Position(position)));
    judge.pass_round(Position(1), false);
    judge.pass_round(Position(2), true);
    assert_eq!(settled(&judge), [true, false, false]);
    judge.pass_round(Position(2), false);
    (0..MAX_UNSETTLED_ROUNDS).for_each(|_| judge.pass_round(Position(3), true));
    assert_eq!(settled(&judge), [true, true, false]);
    judge.pass_round(Position(3), true);
    assert_eq!(settled(&judge), [true; 3]);
}
