//! The place of a position in this peer's log, and the one check that every reader's place must pass.

use murmuration_core::{Offer, Recovered};

use crate::log::Asker;
use crate::node::State;
use crate::stream::bookmark::{
    checksum_of_checkpoint, checksum_of_gap, checksum_of_prefix, checksum_of_snapshot,
};
use crate::stream::feed::Cursor;
use crate::{Bookmark, Delivery, Gap, GivenUp, HistoryId, Node, Position, Stopped, lock};

/// What a peer says of a place that it does not refuse.
pub(crate) enum Verdict {
    /// A stream can go on from it. This is the same place with its history.
    Stands(Bookmark),
    /// The peer has yet to deliver its position.
    Ahead,
    /// The peer has yet to hear of this history, or of a recovery before it.
    Unheard(HistoryId),
}

impl Node {
    /// The place of the last position that this peer has delivered. Subscribe after it to read only what is new.
    pub fn place(&self) -> Bookmark {
        let (position, checksum) = self.state.feed.borrow().last();
        self.state.own_place(position, checksum)
    }

    /// The recoveries of the history that stands, with each that comes before anything that a stream has handed out.
    #[doc(hidden)]
    pub fn recoveries(&self) -> Vec<Recovered> {
        lock(&self.state.judge).histories.recovered(self.world().round_ms)
    }

    /// Refuses at once a place that a recovery is known to have given up. [`Node::verify`] checks more.
    pub fn check(&self, place: impl Into<Bookmark>) -> Result<Bookmark, Stopped> {
        let place = place.into().normalized();
        Ok(lock(&self.state.judge).check(place)?.unwrap_or(place))
    }

    /// Judges a place as a stream does when it opens, but waits for no news. It gives the same place with its
    /// history, or `None` if the peer has yet to deliver that position.
    pub async fn verify(&self, place: impl Into<Bookmark>) -> Result<Option<Bookmark>, Stopped> {
        match self.state.verify(place.into().normalized()).await? {
            Verdict::Stands(place) => Ok(Some(place)),
            Verdict::Ahead => Ok(None),
            Verdict::Unheard(history) => Err(Stopped::UnknownHistory(history)),
        }
    }
}

impl State {
    /// The place of a position that the peer has delivered, with a checksum unless it has none for that.
    pub async fn place_at(&self, position: Position) -> Result<Bookmark, Stopped> {
        Ok(self.own_place(position, self.logged(position).await?))
    }

    fn own_place(&self, position: Position, logged: Option<u32>) -> Bookmark {
        // A ledger thins out the checkpoints of a quiet stretch, but keeps the first.
        let at_checkpoint = || lock(&self.peer).checkpoints_at(position).next();
        let checksum = logged.or_else(|| at_checkpoint().map(checksum_of_checkpoint));
        lock(&self.judge).own_place(position, checksum.filter(|_| position > Position(0)))
    }

    /// A place stands if no recovery gave it up, and either its checksum is one of this peer's for that
    /// position, or there is none to compare and the rest can mean only one thing.
    pub async fn verify(&self, place: Bookmark) -> Result<Verdict, Stopped> {
        let Bookmark { position, history, checksum, .. } = place;
        // The judge hears of a recovery before the feed has any event that follows it.
        let is_ahead = position > self.feed.borrow().head;
        let (checked, is_ambiguous) = {
            let judge = lock(&self.judge);
            let Some(checked) = judge.check(place)? else {
                return Ok(Verdict::Unheard(
                    history.unwrap_or_default().max(judge.histories.latest()),
                ));
            };
            (checked, judge.is_ambiguous(place))
        };
        if is_ahead {
            let is_hopeless = is_ambiguous && checksum.is_none();
            return if is_hopeless {
                Err(Stopped::ChecksumNeeded(position))
            } else {
                Ok(Verdict::Ahead)
            };
        }
        if let Some(checksum) = checksum.filter(|_| position > Position(0)) {
            let logged = self.logged(position).await?;
            if logged == Some(checksum) || self.is_other_checksum(position, checksum) {
                return Ok(Verdict::Stands(checked));
            } else if logged.is_some() {
                // A ledger names only its latest checkpoints.
                let of_checkpoint = self.disk.is_checkpoints_checksum(position, checksum).await;
                if of_checkpoint.unwrap_or_else(|| Err(self.why_stopped()))? {
                    return Ok(Verdict::Stands(checked));
                }
                // Nothing shows where the two parted.
                return Err(GivenUp { stands: Position(0), needs_repair: false }.into());
            }
        }
        // After a lost gap a reader keeps nothing of what it had read.
        if is_ambiguous && !self.is_lost_after(place).await? {
            return Err(Stopped::ChecksumNeeded(position));
        }
        Ok(Verdict::Stands(checked))
    }

    /// Whether a peer that lacks the block of this position could have handed out the checksum for it.
    fn is_other_checksum(&self, position: Position, checksum: u32) -> bool {
        let held = self.snapshot_store.manifests();
        let peer = lock(&self.peer);
        let snapshots = held.iter().map(|it| it.offer()).chain(peer.sealed_snapshots().to_vec());
        let snapshots = snapshots.filter(|it: &Offer| it.position == position);
        let mut all = (peer.checkpoints_at(position).map(checksum_of_checkpoint))
            .chain(snapshots.map(checksum_of_snapshot))
            .chain([checksum_of_gap(position)]);
        all.any(|it| it == checksum)
    }

    /// The checksum of the block that has a delivered position, if the log or the ledger knows it.
    async fn logged(&self, position: Position) -> Result<Option<u32>, Stopped> {
        let recent = self.feed.borrow().checksum_at(position);
        if recent.is_some() || position == Position(0) {
            return Ok(recent);
        }
        let logged = self.disk.checksum_at(position).await;
        let of_receipt = || lock(&self.peer).receipts_chain(position).map(checksum_of_prefix);
        Ok(logged.unwrap_or_else(|| Err(self.why_stopped()))?.or_else(of_receipt))
    }

    async fn is_lost_after(&self, place: Bookmark) -> Result<bool, Stopped> {
        // A stream judges its place again once what follows has been fetched.
        let cursor = Cursor { position: place.position, late_reports: usize::MAX };
        let next =
            self.whole_deliveries((cursor, Asker::at(place)), tokio::time::Instant::now()).await?;
        Ok(next.is_none_or(|it| matches!(it.front(), Some((Delivery::Gap(Gap::Lost { .. }), ..)))))
    }
}
