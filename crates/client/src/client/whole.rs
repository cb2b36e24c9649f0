//! Reading the whole stream: choosing a checkpoint, fetching it, and replaying from there to the present.

use murmuration_chain::histories::Lineage;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::memo::Shared;
use murmuration_chain::types::codec::unpack;
use murmuration_chain::types::{CheckpointId, LedgerVersion, Offer, Position, Round};

use super::connections::Needs;
use super::cursor::Cursor;
use super::directory::Fault;
use super::download::Download;
use super::follower::Follower;
use super::inbox::Inbox;
use super::reader::{Hands, Reader, Trouble};
use super::trust::Trust;
use super::{Ended, Reading, Start};
use crate::stream::Moment;
use crate::stream::bookmark::{checksum_of_block, checksum_of_checkpoint};
use crate::wire::{Object, Reply, Request, Standing};
use crate::{Bookmark, ConnectionId, Delivery, Presence};

/// Fewer empty rounds than this are replayed about as fast as a checkpoint is fetched.
const JUMP_ROUNDS: u64 = 1024;
/// One call checks about this much, by a native processor's time. That is a frame or two of a browser's.
const SLICE_US: u64 = 4000;
const PARTS_AT_ONCE: usize = 16;
/// A snapshot is sealed within seconds. This is over a minute of the reference workload.
const MAX_HELD_BYTES: usize = 64 << 20;

enum Stage {
    /// It will choose a checkpoint once it knows the present ones.
    Choosing,
    Fetching(CheckpointId, Download),
    Following,
}

/// A snapshot that a gateway has named. Items are held back until it has come, and the ledger has sealed it.
struct Awaited {
    offer: Offer,
    download: Download,
    is_sealed: bool,
    /// The place of the checkpoint before the items.
    first: Bookmark,
    held_bytes: usize,
}

pub(super) struct Whole {
    start: Start,
    stage: Stage,
    shared: Shared,
    round_ms: u32,
    follower: Option<Follower>,
    /// The serving gateway lacks the follower's next round.
    is_stranded: bool,
    cursor: Cursor,
    awaited: Option<Awaited>,
    course: u64,
}

/// Whether no recovery has given up the ledger's head.
fn stands(ledger: &Ledger, trust: &Trust) -> bool {
    match trust.histories.lineage(ledger.history()) {
        Lineage::Latest => true,
        Lineage::Until(branch) => ledger.head <= branch.round,
        Lineage::Unknown(_) => false,
    }
}

impl Whole {
    pub fn new(start: Start, shared: Shared, round_ms: u32) -> Self {
        let (cursor, stage) = (Cursor::new(start.place(), round_ms), Stage::Choosing);
        let (follower, is_stranded, awaited, course) = Default::default();
        Self { start, stage, shared, round_ms, follower, is_stranded, cursor, awaited, course }
    }

    fn following(&self) -> Option<&Follower> {
        self.follower.as_ref().filter(|_| matches!(self.stage, Stage::Following))
    }

    /// Whether the reader has been handed anything, or has a place of its own.
    fn has_place(&self) -> bool {
        matches!(self.start, Start::After(_))
    }

    /// Learns from a true ledger, and checks that it and the reader are still in the history that stands.
    fn vet(&mut self, trust: &mut Trust, ledger: &Ledger) -> Result<(), Trouble> {
        trust.learn(ledger);
        let place = self.cursor().map_or(Ok(()), |it| it.survives(&trust.histories));
        let both = place.and(stands(ledger, trust).then_some(()).ok_or(Fault::Lacks.into()));
        both.inspect_err(|_| (self.follower, self.stage) = (None, Stage::Choosing))
    }

    /// Starts from a checkpoint whose hash is known to be true.
    fn begin(&mut self, trust: &mut Trust, bytes: &[u8]) -> Result<(), Trouble> {
        if Ledger::version_needed(bytes) > LedgerVersion::NEWEST {
            return Err(Ended::TooOld.into());
        }
        let ledger = unpack(bytes).and_then(Ledger::validated)?;
        self.vet(trust, &ledger)?;
        let (position, history) = (ledger.position, trust.histories.history_at(ledger.position));
        let mut checksums =
            ledger.checkpoints().filter(|it| it.position == position).map(checksum_of_checkpoint);
        if self.start == Start::Recent || self.awaited.is_some() {
            let checksum = checksums.next().filter(|_| position > Position(0));
            self.cursor.place = Bookmark { checksum, ..Bookmark::new(position, history) };
        }
        drop(checksums);
        // Nobody retains the rounds after the snapshot.
        if self.awaited.take_if(|it| it.offer.position < position).is_some() {
            self.cursor.place = Bookmark::default();
        }
        self.cursor.skip_to(position, history);
        // A member whose log begins at a checkpoint hands out that one's checksum.
        let Bookmark { position: own, checksum, .. } = self.cursor.place;
        let mut there = trust.checkpoints.iter().filter(|it| it.position == own);
        self.cursor.is_unconfirmed &=
            position < own && !there.any(|&it| Some(checksum_of_checkpoint(it)) == checksum);
        match &mut self.awaited {
            Some(awaited) => awaited.first = self.cursor.place,
            None => self.start = Start::After(self.cursor.place),
        }
        self.follower = Some(Follower::new(ledger, self.shared.clone()));
        (self.stage, self.course) = (Stage::Following, self.course + 1);
        Ok(())
    }

    fn advance(&mut self, Hands { trust, outbox, .. }: &mut Hands) -> Result<(), Trouble> {
        let follower = self.follower.as_mut().expect("the caller has looked");
        if follower.ledger.versions.needed() > LedgerVersion::NEWEST {
            return Err(Ended::TooOld.into());
        }
        let blocks = follower
            .advance()
            .inspect_err(|_| self.course += 1)
            .map_err(|(by, _)| Trouble::Liar(by))?;
        let ledger = follower.ledger.clone();
        self.vet(trust, &ledger)?;
        for block in &blocks {
            let place = |position| trust.place(position, Some(checksum_of_block(block)));
            for it in Presence::of(block) {
                self.cursor.pass(
                    place(it.position),
                    Moment::of(block, it.timestamp),
                    Delivery::Presence(it),
                )?;
            }
            for (it, &key) in block.events().iter().zip(block.keys.iter()) {
                outbox.on_event(it, key, place(it.position));
                let moment = Moment::of(block, it.id.timestamp);
                self.cursor.pass(place(it.position), moment, Delivery::Event(it.clone()))?;
            }
            outbox.on_rounds(block.round()..=block.round());
        }
        if let Some(awaited) = &mut self.awaited {
            awaited.is_sealed |= ledger.snapshots.sealed.contains(&awaited.offer);
            awaited.held_bytes += blocks.iter().map(|it| it.parcel_bytes()).sum::<usize>();
            if awaited.held_bytes > MAX_HELD_BYTES {
                self.restart(self.start);
                return Err(Fault::Stalled.into());
            }
        }
        Ok(())
    }

    /// Returns false while a snapshot is still awaited.
    fn hand_out_snapshot(&mut self, ledger: &Ledger, inbox: &mut Inbox) -> bool {
        let Some(awaited) = &mut self.awaited else { return true };
        awaited.is_sealed |= ledger.snapshots.sealed.contains(&awaited.offer);
        let Some(bytes) = awaited.download.whole() else { return false };
        let count =
            self.cursor.items.partition_point(|it| it.place.position <= awaited.offer.position);
        let before = Vec::from_iter(self.cursor.items.drain(..count));
        let place = before.last().map_or(awaited.first, |it| it.place);
        inbox.push(Reading::Snapshot { place, bytes, before });
        (self.awaited, self.start) = (None, Start::After(place));
        true
    }
}

impl Reader for Whole {
    fn cursor(&self) -> Option<&Cursor> {
        self.has_place().then_some(&self.cursor)
    }

    fn on_recovery(&mut self, trust: &mut Trust) {
        if self.ledger().is_none_or(|it| !stands(it, trust)) {
            (self.follower, self.stage) = (None, Stage::Choosing);
            trust.renew();
        }
    }

    fn ledger(&self) -> Option<&Ledger> {
        self.follower.as_ref().map(|it| &*it.ledger)
    }

    fn restart(&mut self, start: Start) {
        *self =
            Self { course: self.course, ..Self::new(start, self.shared.clone(), self.round_ms) };
    }

    fn needs(&self) -> Needs {
        let mut objects = Vec::new();
        if let Stage::Fetching(id, download) = &self.stage {
            objects.extend(
                download.missing().take(PARTS_AT_ONCE).map(|it| Object::Checkpoint(id.round, it)),
            );
        } else if let Some(Awaited { offer, download, is_sealed: true, .. }) = &self.awaited {
            objects.extend(
                download.missing().take(PARTS_AT_ONCE).map(|it| Object::Snapshot(*offer, it)),
            );
        }
        let follower = self.following();
        Needs {
            unproved: Round(0),
            objects,
            follow: follower.map(|it| Request::Follow(it.next())),
            course: self.course,
            head: self.ledger().map(|it| it.head).unwrap_or_default(),
            is_waiting: follower.is_none() || self.awaited.is_some(),
            has_work: follower.is_some_and(Follower::has_work),
            is_full: follower.is_some_and(Follower::is_full),
        }
    }

    fn on_move(&mut self, standing: &Standing) {
        if self
            .awaited
            .as_ref()
            .is_some_and(|it| !it.is_sealed && Some(it.offer) != standing.snapshot)
        {
            self.restart(self.start);
        }
    }

    fn choose(
        &mut self,
        trust: &Trust,
        standing: &Standing,
        is_last_hope: bool,
    ) -> Result<(), Trouble> {
        if !matches!(self.stage, Stage::Choosing) {
            return Ok(());
        }
        let is_stranded = std::mem::take(&mut self.is_stranded);
        if !self.has_place() {
            self.restart(self.start);
        }
        let target = match (self.start, standing.snapshot) {
            (Start::After(_), _) => self.cursor.place.position,
            (Start::Recent, _) => Position(u64::MAX),
            (Start::Snapshot(least), Some(offer)) if offer.position >= least => {
                let (download, (is_sealed, first, held_bytes)) =
                    (Download::new(offer.hash), Default::default());
                self.awaited = Some(Awaited { offer, download, is_sealed, first, held_bytes });
                offer.position
            }
            (Start::Snapshot(Position(0)), _) => Position(0),
            (Start::Snapshot(_), _) => return Err(Fault::Lacks.into()),
        };
        let head = self.ledger().map(|it| it.head);
        let least = standing.oldest.max(head.map_or(Round(0), |it| it + 1));
        let best = trust.checkpoint_for(target, self.cursor.is_unconfirmed, least);
        if !is_stranded
            && head.is_some_and(|head| best.ok().is_none_or(|it| it.round <= head + JUMP_ROUNDS))
        {
            (self.stage, self.course) = (Stage::Following, self.course + 1);
        } else {
            let id = best.or_else(|first| first.filter(|_| is_last_hope).ok_or(Fault::Lacks))?;
            self.stage = Stage::Fetching(id, Download::new(id.hash));
        }
        Ok(())
    }

    fn take(
        &mut self,
        hands: &mut Hands,
        from: ConnectionId,
        reply: Reply,
    ) -> Result<bool, Trouble> {
        let (download, part, bytes) = match (reply, &mut self.stage, &mut self.awaited) {
            (Reply::Round(round), Stage::Following, _) => {
                self.follower.as_mut().map(|it| it.take(from, round)).transpose()?;
                return Ok(false);
            }
            (Reply::Lacks(round), Stage::Following, _)
                if self.follower.iter().any(|it| it.next() == round) =>
            {
                self.is_stranded = true;
                return Ok(false);
            }
            (Reply::Object(Object::Checkpoint(round, part), bytes), Stage::Fetching(id, it), _)
                if id.round == round =>
            {
                (it, part, bytes)
            }
            (Reply::Object(Object::Snapshot(offer, part), bytes), _, Some(it))
                if it.offer == offer =>
            {
                (&mut it.download, part, bytes)
            }
            _ => return Ok(false),
        };
        let Some(bytes) = bytes else {
            self.stage = Stage::Choosing;
            return Err(Fault::Lacks.into());
        };
        let is_new = download.take(part, bytes)?;
        if let Stage::Fetching(_, download) = &self.stage
            && let Some(bytes) = download.whole()
        {
            self.begin(&mut hands.trust, &bytes)?;
        }
        Ok(is_new)
    }

    fn work(&mut self, hands: &mut Hands) -> Result<(), Trouble> {
        let mut outcome = Ok(());
        let limit = self.following().map_or(0, |it| it.notary.spent_us) + SLICE_US;
        while outcome.is_ok()
            && self.following().is_some_and(|it| it.has_work() && it.notary.spent_us < limit)
        {
            outcome = self.advance(hands);
        }
        let has_ended = matches!(outcome, Err(Trouble::End(_)));
        let Some(follower) = self.following().filter(|_| !has_ended) else { return outcome };
        let (ledger, has_work) = (follower.ledger.clone(), follower.has_work());
        hands.outbox.on_rounds(ledger.head + 1..=ledger.head);
        if self.hand_out_snapshot(&ledger, &mut hands.inbox) {
            self.cursor.reach(ledger.position, Moment::after_rounds(ledger.time));
            self.cursor.hand_out(&mut hands.inbox);
        }
        let mut far = hands
            .trust
            .checkpoints
            .iter()
            .rev()
            .take_while(|it| it.round > ledger.head + JUMP_ROUNDS);
        if self.is_stranded && !has_work {
            hands.trust.renew();
            self.stage = Stage::Choosing;
        } else if self.has_place() && far.any(|it| it.position == ledger.position) {
            self.stage = Stage::Choosing;
        }
        outcome
    }
}
