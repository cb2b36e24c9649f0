//! Reading the whole stream: choosing a checkpoint, fetching it, and replaying from there to the present.

use murmuration_chain::histories::Lineage;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::memo::Shared;
use murmuration_chain::types::pieces::Pieces;
use murmuration_chain::types::{CheckpointId, LedgerVersion, Offer, Position, Round};

use super::connections::Needs;
use super::cursor::{Cursor, checksums_of};
use super::directory::Fault;
use super::download::{Download, Fetched};
use super::follower::Follower;
use super::holes::Holes;
use super::reader::{Hands, Reader};
use super::trust::Trust;
use super::{Ended, Reading, Start};
use crate::client::trouble::Trouble;
use crate::stream::Moment;
use crate::stream::bookmark::checksum_of_block;
use crate::wire::{MAX_FETCHES, Object, Reply, Request, Standing};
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
    is_sealed: bool,
    /// The place of the checkpoint before the items.
    first: Bookmark,
    held_bytes: usize,
}

pub(super) struct Whole {
    start: Start,
    stage: Stage,
    shared: Shared,
    follower: Option<Follower>,
    /// The serving gateway lacks the follower's next round.
    is_stranded: bool,
    holes: Holes,
    awaited: Option<Awaited>,
    /// What has come of a sealed snapshot. It outlasts a fresh start.
    download: Option<(Offer, Pieces)>,
    is_preparing: bool,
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
    pub fn new(start: Start, shared: Shared) -> Self {
        let (follower, is_stranded, awaited, download, is_preparing, course) = Default::default();
        Self {
            start,
            stage: Stage::Choosing,
            shared,
            follower,
            is_stranded,
            holes: Holes::default(),
            awaited,
            download,
            is_preparing,
            course,
        }
    }

    fn following(&self) -> Option<&Follower> {
        self.follower.as_ref().filter(|_| matches!(self.stage, Stage::Following))
    }

    /// Learns from a true ledger, and checks that it and the reader are still in the history that stands.
    fn vet(&mut self, trust: &mut Trust, cursor: &Cursor, ledger: &Ledger) -> Result<(), Trouble> {
        trust.learn(ledger);
        if self.has_place() {
            cursor.survives(&trust.histories)?;
        }
        if !stands(ledger, trust) {
            self.rewind();
            return Err(Fault::Lacks.into());
        }
        Ok(())
    }

    /// Starts from a checkpoint whose hash is known to be true.
    fn begin(&mut self, hands: &mut Hands, ledger: Ledger) -> Result<(), Trouble> {
        let Hands { trust, cursor, .. } = hands;
        self.vet(trust, cursor, &ledger)?;
        let position = ledger.position;
        // Nobody retains the rounds after the snapshot.
        self.awaited.take_if(|it| it.offer.position < position);
        if self.start == Start::Recent || self.awaited.is_some() {
            let checksum = checksums_of(&ledger).next().filter(|_| position > Position(0));
            cursor.reset(trust.place(position, checksum));
        } else if !self.has_place() {
            cursor.reset(Bookmark::default());
        }
        cursor.skip_to(position, trust);
        cursor.judge_bare_place(&ledger)?;
        cursor.begin_at(&ledger)?;
        match &mut self.awaited {
            Some(awaited) => awaited.first = cursor.place,
            None => self.start = Start::After(cursor.place),
        }
        self.holes.forget();
        self.follower = Some(Follower::new(ledger, self.shared.clone()));
        (self.stage, self.course) = (Stage::Following, self.course + 1);
        Ok(())
    }

    fn advance(&mut self, Hands { trust, cursor, outbox, .. }: &mut Hands) -> Result<(), Trouble> {
        let follower = self.follower.as_mut().expect("the caller has looked");
        if follower.ledger.versions.needed() > LedgerVersion::NEWEST {
            return Err(Ended::TooOld.into());
        }
        let blocks = follower
            .advance()
            .inspect_err(|_| self.course += 1)
            .map_err(|(by, _)| Trouble::Liar(by))?;
        let ledger = follower.ledger.clone();
        self.vet(trust, cursor, &ledger)?;
        cursor.judge_bare_place(&ledger)?;
        for block in &blocks {
            let place = |position| trust.place(position, Some(checksum_of_block(block)));
            for it in Presence::of(block) {
                cursor.pass(
                    place(it.position),
                    Moment::of(block, it.timestamp),
                    Delivery::Presence(it),
                )?;
            }
            for (it, &key) in block.events().iter().zip(block.keys.iter()) {
                let moment = Moment::of(block, it.id.timestamp);
                cursor.pass(place(it.position), moment, Delivery::Event(it.clone()))?;
                outbox.on_event(it, key, (place(it.position), moment));
            }
            outbox.on_rounds(block.after(), (block.round(), block.through(), block.time().end));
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
    fn hand_out_snapshot(&mut self, ledger: &Ledger, hands: &mut Hands) -> bool {
        let Hands { cursor, inbox, older, .. } = hands;
        let Some(awaited) = &mut self.awaited else { return true };
        awaited.is_sealed |= ledger.snapshots.sealed.contains(&awaited.offer);
        // The parts may have come before a fresh start, which has yet to pass the snapshot's position.
        if !awaited.is_sealed {
            return false;
        }
        let outdated = self.download.take_if(|it| it.0 != awaited.offer);
        let (_, pieces) = self.download.get_or_insert_with(|| {
            let mut has = outdated.map(|it| it.1.into_pieces()).unwrap_or_default();
            has.extend(older.clone());
            // The gateways of an earlier version may send no sketches.
            has.retain(|_| ledger.version() >= LedgerVersion::V3);
            (awaited.offer, Pieces::of_snapshot(awaited.offer, has))
        });
        self.is_preparing = pieces.prepare();
        let Some(bytes) = pieces.whole() else { return false };
        (self.download, self.is_preparing, *older) = (None, false, Some(bytes.clone()));
        let count = cursor.items.partition_point(|it| it.place.position <= awaited.offer.position);
        let before = Vec::from_iter(cursor.items.drain(..count));
        let place = before.last().map_or(awaited.first, |it| it.place);
        inbox.push(Reading::Snapshot { place, bytes, before });
        (self.awaited, self.start) = (None, Start::After(place));
        true
    }
}

impl Reader for Whole {
    fn has_place(&self) -> bool {
        matches!(self.start, Start::After(_))
    }

    fn seeks_snapshot(&self) -> bool {
        matches!((self.start, &self.stage), (Start::Snapshot(_), Stage::Choosing))
    }

    fn rewind(&mut self) {
        if self.follower.take().is_some() {
            self.stage = Stage::Choosing;
        }
    }

    fn ledger(&self) -> Option<&Ledger> {
        self.follower.as_ref().map(|it| &*it.ledger)
    }

    fn restart(&mut self, start: Start) {
        let download = self.download.take().filter(|_| matches!(start, Start::Snapshot(_)));
        let holes = std::mem::take(&mut self.holes);
        *self =
            Self { course: self.course, download, holes, ..Self::new(start, self.shared.clone()) };
    }

    fn needs(&self) -> Needs {
        let mut objects = Vec::new();
        if let Stage::Fetching(id, download) = &self.stage {
            objects.extend(
                download.missing().take(PARTS_AT_ONCE).map(|it| Object::Checkpoint(id.round, it)),
            );
        } else if let Some((offer, pieces)) = &self.download
            && self.awaited.as_ref().is_some_and(|it| it.is_sealed && it.offer == *offer)
        {
            let parts = pieces.wants().take(2 * MAX_FETCHES);
            objects.extend(parts.map(|it| Object::of_snapshot(*offer, it)));
        }
        let follower = self.following();
        Needs {
            unproved: Round(0),
            objects,
            follow: follower.map(|it| Request::Follow(it.next())),
            course: self.course,
            head: self.ledger().map(|it| it.head).unwrap_or_default(),
            is_waiting: follower.is_none() || self.awaited.is_some(),
            has_work: follower
                .is_some_and(|it| it.has_work() || (self.is_preparing && self.awaited.is_some())),
            is_full: follower.is_some_and(Follower::is_full),
        }
    }

    fn on_move(&mut self, standing: &Standing) {
        self.holes.forget();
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
        Hands { trust, cursor, .. }: &mut Hands,
        standing: &Standing,
        is_last_hope: bool,
    ) -> Result<(), Trouble> {
        if !matches!(self.stage, Stage::Choosing) {
            return Ok(());
        }
        let is_stranded = std::mem::take(&mut self.is_stranded);
        self.awaited = None;
        if !self.has_place() {
            self.restart(self.start);
        }
        let target = match (self.start, standing.snapshot) {
            (Start::After(_), _) => cursor.place.position,
            (Start::Recent, _) => Position(u64::MAX),
            (Start::Snapshot(least), Some(offer)) if offer.position >= least => {
                let (is_sealed, first, held_bytes) = Default::default();
                self.awaited = Some(Awaited { offer, is_sealed, first, held_bytes });
                offer.position
            }
            (Start::Snapshot(Position(0)), _) => Position(0),
            (Start::Snapshot(_), _) => return Err(Fault::Lacks.into()),
        };
        let head = self.ledger().map(|it| it.head);
        let least = standing.oldest.max(head.map_or(Round(0), |it| it + 1));
        let best = trust.checkpoint_for(target, least);
        if !is_stranded
            && head.is_some_and(|head| best.ok().is_none_or(|it| it.round <= head + JUMP_ROUNDS))
        {
            (self.stage, self.course) = (Stage::Following, self.course + 1);
        } else {
            let id = self.holes.choose(trust, (target, least), is_last_hope)?;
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
        match (reply, &mut self.stage, &mut self.download) {
            (Reply::Round(round), Stage::Following, _) => {
                self.follower.as_mut().map(|it| it.take(from, round)).transpose()?;
                Ok(false)
            }
            (Reply::Lacks(round), Stage::Following, _)
                if self.follower.iter().any(|it| it.next() == round) =>
            {
                self.is_stranded = true;
                Ok(false)
            }
            (Reply::Object(Object::Checkpoint(round, part), bytes), Stage::Fetching(id, it), _)
                if id.round == round =>
            {
                match it.take_checkpoint((*id, part, bytes), &mut hands.trust)? {
                    Fetched::Part { is_new } => return Ok(is_new),
                    Fetched::All(ledger) => self.begin(hands, *ledger)?,
                    Fetched::Nothing(blame) => {
                        self.stage = Stage::Choosing;
                        blame.or_else(|_| self.holes.pass(round))?;
                    }
                }
                Ok(true)
            }
            (Reply::Object(object, bytes), _, Some((own, pieces)))
                if let Some((_, part)) = object.in_snapshot().filter(|it| it.0 == *own) =>
            {
                if pieces.wants().all(|it| it != part) {
                    return Ok(false);
                }
                let Some(bytes) = bytes else {
                    self.stage = Stage::Choosing;
                    return Err(Fault::Lacks.into());
                };
                pieces.take_part(part, bytes).then_some(true).ok_or(Fault::Lied.into())
            }
            _ => Ok(false),
        }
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
        hands.outbox.on_rounds(ledger.position, (ledger.head, ledger.position, ledger.time));
        if self.hand_out_snapshot(&ledger, hands) {
            hands.cursor.reach_ledger(&ledger)?;
            hands.cursor.hand_out(&mut hands.inbox);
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
