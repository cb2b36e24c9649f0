//! Reading only some topics, with no ledger: a slice of each round, and now and then a head that the trustees have signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use murmuration_chain::ledger::Ledger;
use murmuration_chain::topics::{
    Head, RoundEnd, Sections, SignedHead, Tip, TopicReader, Topics, select_sections,
};
use murmuration_chain::types::codec::unpack;
use murmuration_chain::types::{CheckpointId, Malformed, Offer, Position, Round};

use super::connections::Needs;
use super::cursor::Cursor;
use super::directory::Fault;
use super::download::Download;
use super::reader::{Hands, Reader, Trouble};
use super::trust::Trust;
use super::{Reading, Start};
use crate::stream::Moment;
use crate::wire::{Object, Reply, Request, Standing};
use crate::{Bookmark, ConnectionId, Delivery};

enum Stage {
    /// It will choose where to start once it knows the trustees.
    Choosing,
    /// A head will say where the world stands, and which snapshot is sealed.
    AwaitingHead,
    /// It needs these parts next.
    FetchingSnapshot(Offer, Download, Vec<u16>),
    FetchingTip(CheckpointId),
    Following(Box<Following>),
}

struct Following {
    reader: TopicReader,
    /// The last round that is proved or was not needed, and the last that a gateway has dealt with.
    proved: Round,
    passed: Round,
    /// Who has sent what is not proved yet.
    senders: BTreeSet<ConnectionId>,
}

pub(super) struct SomeTopics {
    topics: Topics,
    start: Start,
    stage: Stage,
    cursor: Cursor,
    /// The tip and the round to go on from, once it knows the new trustees.
    resume: Option<(Tip, Round)>,
    /// A gateway has shown a head of the trustees whom this round drew.
    sought: Round,
    course: u64,
}

fn place_in(trust: &Trust, end: &RoundEnd, position: Position) -> Bookmark {
    trust.place(position, Some(u32::from_le_bytes(end.checksum).max(1)))
}

impl SomeTopics {
    pub fn new(topics: Topics, start: Start, round_ms: u32) -> Self {
        let (cursor, (resume, sought, course)) =
            (Cursor::new(start.place(), round_ms), Default::default());
        Self { topics, start, stage: Stage::Choosing, cursor, resume, sought, course }
    }

    fn enter(&mut self, stage: Stage) {
        (self.stage, self.course) = (stage, self.course + 1);
    }

    /// Reads on from a tip, which is that of this round too.
    fn follow(&mut self, trust: &Trust, tip: Tip, round: Round) -> Result<(), Trouble> {
        if tip.end.position > self.cursor.place.position || tip.end.round > round {
            return Err(Malformed.into());
        }
        // The outbox must be shown even the events that the game has had.
        let reader = trust.topic_reader(self.topics.clone(), tip, tip.end.position)?;
        let following =
            Following { reader, proved: round, passed: round, senders: BTreeSet::new() };
        self.enter(Stage::Following(Box::new(following)));
        Ok(())
    }

    fn start_at(&mut self, trust: &Trust, position: Position) -> Bookmark {
        self.cursor.place = trust.place(position, None);
        self.start = Start::After(self.cursor.place);
        self.enter(Stage::Choosing);
        self.cursor.place
    }

    fn on_first_head(&mut self, trust: &Trust, head: Head) -> Result<(), Trouble> {
        match (self.start, head.snapshot) {
            (Start::Snapshot(least), Some(offer)) if offer.position >= least => {
                self.enter(Stage::FetchingSnapshot(offer, Download::new(offer.hash), vec![0]));
            }
            (Start::Snapshot(Position(0)), _) => _ = self.start_at(trust, Position(0)),
            (Start::Snapshot(_), _) => {}
            _ => {
                self.start_at(trust, head.end.position);
                self.follow(trust, head.tip, head.end.round)?;
            }
        }
        Ok(())
    }

    fn on_head(
        &mut self,
        hands: &mut Hands,
        from: ConnectionId,
        signed: &Arc<SignedHead>,
    ) -> Result<(), Trouble> {
        let (trust, head) = (&mut hands.trust, signed.head);
        let known = trust.pin.round();
        let following = match &mut self.stage {
            Stage::AwaitingHead | Stage::Following(_) if signed.trustees > known => {
                if let Stage::Following(it) = &self.stage {
                    self.resume = it.reader.head().map(|_| (it.reader.tip(), it.proved));
                }
                trust.renew();
                (self.stage, self.sought) = (Stage::Choosing, signed.trustees);
                return Ok(());
            }
            Stage::AwaitingHead if signed.trustees == known => {
                return if trust.has_signed(signed) {
                    self.on_first_head(trust, head)
                } else {
                    Err(Malformed.into())
                };
            }
            // A head may have been sent before the gateway heard where this client now follows from.
            Stage::Following(it) if head.tip.end.round <= it.passed => it,
            _ => return Ok(()),
        };
        let Ok(rounds) = following.reader.take_head(signed) else { return self.on_falsehood(from) };
        if following.reader.head() != Some(&head) {
            return Ok(());
        }
        for round in rounds {
            for (event, key) in round.events {
                let place = place_in(trust, &round.end, event.position);
                hands.outbox.on_event(&event, key, place);
                let moment = Moment::within(round.end.time(), event.id.timestamp);
                self.cursor.pass(place, moment, Delivery::Event(event))?;
            }
        }
        hands.outbox.on_rounds(following.proved + 1..=head.end.round);
        (following.proved, following.passed) =
            (head.end.round, following.passed.max(head.end.round));
        if following.passed == following.proved {
            following.senders = BTreeSet::from([from]);
        }
        // A reader of quiet topics should not have to go back to their last event.
        if head.tip.end.position > self.cursor.place.position {
            (self.cursor.place, self.cursor.is_unconfirmed) =
                (place_in(trust, &head.tip.end, head.tip.end.position), false);
        }
        self.cursor.reach(head.end.position, Moment::after_rounds(head.end.time().end));
        self.cursor.hand_out(&mut hands.inbox);
        Ok(())
    }

    /// Drops what is not proved. Nobody is blamed if two gateways had a part in that.
    fn on_falsehood(&mut self, from: ConnectionId) -> Result<(), Trouble> {
        let Stage::Following(it) = std::mem::replace(&mut self.stage, Stage::Choosing) else {
            return Ok(());
        };
        self.resume = it.reader.head().map(|_| (it.reader.tip(), it.proved));
        if it.senders.iter().all(|&it| it == from) { Err(Trouble::Liar(from)) } else { Ok(()) }
    }

    fn on_part(&mut self, hands: &mut Hands) {
        let Stage::FetchingSnapshot(offer, download, missing) = &mut self.stage else { return };
        let read = |range| download.read(range).map_err(|parts| *missing = parts).ok();
        if let Some(topics) = select_sections(offer, &self.topics, read) {
            let (position, bytes) =
                (offer.position, Sections { topics, ..Sections::default() }.join());
            let place = self.start_at(&hands.trust, position);
            hands.inbox.push(Reading::Snapshot { place, bytes, before: Vec::new() });
        }
    }
}

impl Reader for SomeTopics {
    fn cursor(&self) -> Option<&Cursor> {
        matches!(self.start, Start::After(_)).then_some(&self.cursor)
    }

    fn ledger(&self) -> Option<&Ledger> {
        None
    }

    fn restart(&mut self, start: Start) {
        (self.start, self.stage, self.resume) = (start, Stage::Choosing, None);
        self.cursor = Cursor::new(start.place(), self.cursor.round_ms);
    }

    fn needs(&self) -> Needs {
        let needs = Needs { course: self.course, is_waiting: true, ..Needs::default() };
        match &self.stage {
            Stage::Choosing => {
                Needs { head: self.resume.map(|it| it.1).unwrap_or_default(), ..needs }
            }
            Stage::AwaitingHead => {
                Needs { follow: Some(Request::Follow(Round(u64::MAX))), ..needs }
            }
            Stage::FetchingSnapshot(offer, _, parts) => Needs {
                objects: parts.iter().map(|&it| Object::Snapshot(*offer, it)).collect(),
                ..needs
            },
            Stage::FetchingTip(id) => Needs { objects: vec![Object::Tip(id.round)], ..needs },
            Stage::Following(it) => Needs {
                follow: Some(Request::Follow(it.passed + 1)),
                head: it.proved,
                unproved: it.passed,
                is_waiting: it.reader.head().is_none(),
                ..needs
            },
        }
    }

    fn on_recovery(&mut self, trust: &mut Trust) {
        if trust.history() < trust.histories.latest() {
            (self.stage, self.resume) = (Stage::Choosing, None);
            trust.renew();
        }
    }

    fn on_move(&mut self, _: &Standing) {}

    fn choose(
        &mut self,
        trust: &Trust,
        standing: &Standing,
        is_last_hope: bool,
    ) -> Result<(), Trouble> {
        if !matches!(self.stage, Stage::Choosing) {
            return Ok(());
        } else if trust.pin.round() < std::mem::take(&mut self.sought)
            || trust.trustees.as_ref().is_none_or(|it| it.history < trust.histories.latest())
        {
            return Err(Fault::Lacks.into());
        } else if let Some((tip, round)) = self.resume.take() {
            return self.follow(trust, tip, round);
        }
        let stage = match self.cursor() {
            None => Stage::AwaitingHead,
            Some(cursor) => {
                let choice = trust.checkpoint_for(
                    cursor.place.position,
                    cursor.is_unconfirmed,
                    standing.oldest,
                );
                Stage::FetchingTip(
                    choice.or_else(|first| first.filter(|_| is_last_hope).ok_or(Fault::Lacks))?,
                )
            }
        };
        self.enter(stage);
        Ok(())
    }

    fn take(
        &mut self,
        hands: &mut Hands,
        from: ConnectionId,
        reply: Reply,
    ) -> Result<bool, Trouble> {
        match (reply, &mut self.stage) {
            (Reply::SignedHead(signed), _) => self.on_head(hands, from, &signed)?,
            (Reply::Slice(after, slice), Stage::Following(it))
                if (after..slice.end.round).contains(&it.passed) =>
            {
                it.senders.insert(from);
                it.passed = slice.end.round;
                it.reader.take_slice(&slice).or_else(|_| self.on_falsehood(from))?;
            }
            (Reply::NoTopics(after, through), Stage::Following(it))
                if (after..through).contains(&it.passed) =>
            {
                it.senders.insert(from);
                it.passed = through;
            }
            (Reply::Object(Object::Tip(round), Some(bytes)), &mut Stage::FetchingTip(id))
                if id.round == round =>
            {
                let tip: Tip = unpack(&bytes)?;
                if tip.end.position > self.cursor.place.position {
                    self.cursor.skip_to(id.position, hands.trust.history());
                }
                self.follow(&hands.trust, tip, round)?;
                if let Stage::Following(it) = &mut self.stage {
                    it.senders.insert(from);
                }
                return Ok(true);
            }
            (
                Reply::Object(Object::Snapshot(its, part), Some(bytes)),
                Stage::FetchingSnapshot(offer, download, _),
            ) if its == *offer => {
                let is_new = download.take(part, bytes)?;
                self.on_part(hands);
                return Ok(is_new);
            }
            (Reply::Object(Object::Tip(_), None), Stage::FetchingTip(_))
            | (Reply::Object(Object::Snapshot(..), None), Stage::FetchingSnapshot(..))
            | (Reply::Lacks(_), Stage::Following(_)) => {
                self.stage = Stage::Choosing;
                return Err(Fault::Lacks.into());
            }
            _ => {}
        }
        Ok(false)
    }

    fn work(&mut self, _: &mut Hands) -> Result<(), Trouble> {
        Ok(())
    }
}
