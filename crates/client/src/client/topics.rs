//! Reading only some topics, with no ledger: a slice of each round, and now and then a head that the trustees have signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use murmuration_chain::ledger::Ledger;
use murmuration_chain::topics::{Head, RoundEnd, SignedHead, Tip, TopicReader, Topics};
use murmuration_chain::types::codec::unpack;
use murmuration_chain::types::{CheckpointId, Malformed, Position, Round};

use super::connections::Needs;
use super::directory::Fault;
use super::download::{Download, Fetched};
use super::holes::Holes;
use super::reader::{Hands, Reader};
use super::sections::{Sampler, SealedSections, SectionFetch};
use super::{Reading, Start};
use crate::client::trouble::Trouble;
use crate::stream::Moment;
use crate::stream::bookmark::checksum_of_prefix;
use crate::wire::{Object, Reply, Request, Standing};
use crate::{Bookmark, ConnectionId, Delivery};

enum Stage {
    /// It will choose where to start once it knows the trustees.
    Choosing,
    /// A head will say where the world stands, and which snapshot is sealed.
    AwaitingHead,
    FetchingSnapshot(SectionFetch),
    FetchingTip(CheckpointId),
    /// In place of only its tip, since the outbox wants its keys.
    FetchingCheckpoint(CheckpointId, Download),
    Following(Box<Following>),
}

struct Following {
    reader: TopicReader,
    /// The last round that is proved or was not needed, and the last that a gateway has dealt with.
    proved: Round,
    passed: Round,
    /// Who has sent what is not proved yet.
    senders: BTreeSet<ConnectionId>,
    /// The first round with topics that reaches the cursor's anchor, while that is unconfirmed.
    at_anchor: Option<RoundEnd>,
}

pub(super) struct SomeTopics {
    topics: Topics,
    start: Start,
    stage: Stage,
    /// The tip and the round to go on from, once it knows the new trustees.
    resume: Option<(Tip, Round)>,
    /// Its last head was at this position, so its run has no topics between its place and here.
    quiet_through: Position,
    /// A gateway has shown a head of the trustees whom this round drew.
    sought: Round,
    course: u64,
    sampler: Sampler,
    holes: Holes,
}

impl SomeTopics {
    pub fn new(topics: Topics, start: Start) -> Self {
        let (resume, quiet_through, sought, course, sampler, holes) = Default::default();
        Self {
            topics,
            start,
            stage: Stage::Choosing,
            resume,
            quiet_through,
            sought,
            course,
            sampler,
            holes,
        }
    }

    fn enter(&mut self, stage: Stage) {
        (self.stage, self.course) = (stage, self.course + 1);
    }

    /// Reads on from a tip, which is that of this round too.
    fn follow(&mut self, hands: &Hands, tip: Tip, round: Round) -> Result<(), Trouble> {
        let Hands { trust, cursor, .. } = hands;
        if tip.end.position > cursor.place.position || tip.end.round > round {
            return Err(Malformed.into());
        }
        // The outbox must be shown even the events that the game has had.
        let reader = trust.topic_reader(self.topics.clone(), tip, tip.end.position)?;
        let at_anchor = cursor.unconfirmed().filter(|&it| it <= tip.end.position).map(|_| tip.end);
        let following =
            Following { reader, proved: round, passed: round, senders: BTreeSet::new(), at_anchor };
        self.enter(Stage::Following(Box::new(following)));
        Ok(())
    }

    /// Reads on from a checkpoint, whose tip a gateway has sent.
    fn begin(
        &mut self,
        hands: &mut Hands,
        from: ConnectionId,
        (id, tip): (CheckpointId, Tip),
    ) -> Result<(), Trouble> {
        if tip.end.position > hands.cursor.place.position {
            // This may be another run, which an earlier checkpoint would show.
            if std::mem::take(&mut self.quiet_through)
                >= id.position.max(hands.cursor.place.position + 1)
            {
                self.stage = Stage::Choosing;
                return Ok(());
            }
            hands.cursor.skip_to(id.position, &hands.trust);
        }
        self.follow(hands, tip, id.round)?;
        if let Stage::Following(it) = &mut self.stage {
            it.senders.insert(from);
        }
        Ok(())
    }

    fn start_at(
        &mut self,
        hands: &mut Hands,
        position: Position,
        checksum: Option<u32>,
    ) -> Bookmark {
        let place = hands.trust.place(position, checksum);
        hands.cursor.reset(place);
        self.start = Start::After(place);
        self.enter(Stage::Choosing);
        place
    }

    fn on_first_head(&mut self, hands: &mut Hands, head: Head) -> Result<(), Trouble> {
        match (self.start, head.snapshot) {
            (Start::Snapshot(least), Some(offer)) if offer.position >= least => {
                self.enter(Stage::FetchingSnapshot(SectionFetch::new(offer)));
            }
            (Start::Snapshot(Position(0)), _) => _ = self.start_at(hands, Position(0), None),
            (Start::Snapshot(_), _) => {}
            _ => {
                // No topic has an event after the tip, and a head has no later event's checksum.
                let RoundEnd { position, checksum, .. } = head.tip.end;
                let checksum = (position > Position(0)).then(|| checksum_of_prefix(checksum));
                self.start_at(hands, position, checksum);
                self.quiet_through = head.end.position;
                self.follow(hands, head.tip, head.end.round)?;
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
                    self.on_first_head(hands, head)
                } else {
                    Err(Malformed.into())
                };
            }
            // A head may have been sent before the gateway heard where this client now follows from.
            Stage::Following(it) if head.tip.end.round <= it.passed => it,
            _ => return Ok(()),
        };
        let after = following.reader.tip().end.position;
        let Ok(rounds) = following.reader.take_head(signed) else { return self.on_falsehood(from) };
        if following.reader.head() != Some(&head) {
            return Ok(());
        }
        let at_anchor = following.at_anchor.filter(|it| it.round <= head.tip.end.round);
        hands.cursor.confirm_by(&head, at_anchor)?;
        for round in rounds {
            for (event, key) in round.events {
                let place =
                    trust.place(event.position, Some(checksum_of_prefix(round.end.checksum)));
                let moment = Moment::within(round.end.moments(), event.id.timestamp);
                hands.cursor.pass(place, moment, Delivery::Event(event.clone()))?;
                hands.outbox.on_event(&event, key, (place, moment));
            }
        }
        let time = Moment::at(head.end.moments().end).periods();
        hands.outbox.on_rounds(after, (head.end.round, head.end.position, time));
        (following.proved, following.passed) =
            (head.end.round, following.passed.max(head.end.round));
        if following.passed == following.proved {
            following.senders = BTreeSet::from([from]);
        }
        hands.cursor.reach_head(&head, trust)?;
        hands.cursor.hand_out(&mut hands.inbox);
        self.quiet_through = head.end.position;
        self.sampler.note_head(&head);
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
}

impl Reader for SomeTopics {
    fn has_place(&self) -> bool {
        matches!(self.start, Start::After(_))
    }

    fn ledger(&self) -> Option<&Ledger> {
        None
    }

    fn sealed_sections(&mut self, after: Position) -> Option<SealedSections> {
        self.sampler.take_after(after)
    }

    fn restart(&mut self, start: Start) {
        (self.start, self.quiet_through, self.sampler) = (start, Position(0), Sampler::default());
        self.rewind();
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
            Stage::FetchingSnapshot(it) => Needs { objects: it.needs(), ..needs },
            Stage::FetchingTip(id) => Needs { objects: vec![Object::Tip(id.round)], ..needs },
            Stage::FetchingCheckpoint(id, download) => Needs {
                objects: download.missing().map(|it| Object::Checkpoint(id.round, it)).collect(),
                ..needs
            },
            Stage::Following(it) => Needs {
                follow: Some(Request::Follow(it.passed + 1)),
                objects: self.sampler.needs(),
                head: it.proved,
                unproved: it.passed,
                is_waiting: it.reader.head().is_none(),
                ..needs
            },
        }
    }

    fn rewind(&mut self) {
        (self.stage, self.resume) = (Stage::Choosing, None);
        self.sampler.doubt();
    }

    fn on_move(&mut self, _: &Standing) {
        self.holes.forget();
    }

    fn choose(
        &mut self,
        hands: &mut Hands,
        standing: &Standing,
        is_last_hope: bool,
    ) -> Result<(), Trouble> {
        let trust = &hands.trust;
        if !matches!(self.stage, Stage::Choosing) {
            self.sampler.pace(hands.now);
            return Ok(self.sampler.choose(hands.cursor.time, standing.snapshot)?);
        } else if trust.pin.round() < std::mem::take(&mut self.sought)
            || trust.trustees.as_ref().is_none_or(|it| it.history < trust.histories.latest())
        {
            return Err(Fault::Lacks.into());
        } else if let Some((tip, round)) = self.resume.take() {
            return self.follow(hands, tip, round);
        } else if !self.has_place() {
            self.enter(Stage::AwaitingHead);
            return Ok(());
        }
        let position = hands.cursor.place.position.max(self.quiet_through);
        let id = self.holes.choose(trust, (position, standing.oldest), is_last_hope)?;
        self.enter(match hands.outbox.wants_checkpoint() {
            true => Stage::FetchingCheckpoint(id, Download::new(id.hash)),
            false => Stage::FetchingTip(id),
        });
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
                if hands.cursor.unconfirmed().is_some_and(|it| it <= slice.end.position) {
                    it.at_anchor.get_or_insert(slice.end);
                }
                it.reader.take_slice(&slice).or_else(|_| self.on_falsehood(from))?;
            }
            (Reply::NoTopics(after, through), Stage::Following(it))
                if (after..through).contains(&it.passed) =>
            {
                it.senders.insert(from);
                it.passed = through;
            }
            (Reply::Object(Object::Tip(round), bytes), &mut Stage::FetchingTip(id))
                if id.round == round =>
            {
                let tip: Option<Tip> = bytes.as_deref().map(unpack).transpose()?;
                self.stage = Stage::Choosing;
                let fits = tip.is_some_and(|it| it.end.position <= id.position);
                if fits || !hands.trust.drop_checkpoint(id) {
                    match tip {
                        Some(tip) => self.begin(hands, from, (id, tip))?,
                        None => self.holes.pass(round)?,
                    }
                }
                return Ok(true);
            }
            (
                Reply::Object(Object::Checkpoint(round, part), bytes),
                &mut Stage::FetchingCheckpoint(id, ref mut download),
            ) if id.round == round => {
                match download.take_checkpoint((id, part, bytes), &mut hands.trust)? {
                    Fetched::Part { is_new } => return Ok(is_new),
                    Fetched::All(ledger) => {
                        self.begin(hands, from, (id, ledger.topics.tip))?;
                        hands.outbox.keys.at_checkpoint = matches!(self.stage, Stage::Following(_))
                            .then_some((ledger.clients, ledger.receipt_checksums));
                    }
                    Fetched::Nothing(blame) => {
                        self.stage = Stage::Choosing;
                        blame.or_else(|_| self.holes.pass(round))?;
                    }
                }
                return Ok(true);
            }
            (
                Reply::Object(Object::Snapshot(its, part), Some(bytes)),
                Stage::FetchingSnapshot(fetch),
            ) if its == fetch.offer => {
                let (is_new, sections) = fetch.take(&self.topics, (part, bytes))?;
                if let Some(bytes) = sections {
                    let place = self.start_at(hands, its.position, None);
                    hands.inbox.push(Reading::Snapshot { place, bytes, before: Vec::new() });
                }
                return Ok(is_new);
            }
            (Reply::Object(Object::Snapshot(offer, part), bytes), Stage::Following(_)) => {
                return Ok(self.sampler.take(&self.topics, (offer, part, bytes))?);
            }
            (Reply::Lacks(round), Stage::Following(_)) => {
                self.stage = Stage::Choosing;
                self.holes.pass(Round(round.0.saturating_sub(1)))?;
            }
            (Reply::Object(Object::Snapshot(..), None), Stage::FetchingSnapshot(..)) => {
                self.stage = Stage::Choosing;
                return Err(Fault::Lacks.into());
            }
            _ => {}
        }
        Ok(false)
    }

    fn work(&mut self, hands: &mut Hands) -> Result<(), Trouble> {
        if hands.outbox.wants_checkpoint() && !self.needs().is_waiting {
            self.rewind();
            hands.trust.renew();
        }
        Ok(())
    }
}
