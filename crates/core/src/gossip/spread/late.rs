//! Parcels that come too late. Their events are dropped, and reported as a gap unless their round has them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::Spread;
use super::parcels::FORGERY_COST;
use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Header, Parcel, ParcelId};
use crate::context::Context;
use crate::gossip::pool::MAX_PARCELS;
use crate::io::output::{Output, Read};
use crate::replica::Replica;
use crate::store::record::{NoteKind, Record};
use crate::timeouts;
use crate::types::{Gap, Hash, PeerId, Round, Ticket, Time};
use crate::wire::Frame;

/// A log is not trimmed while the head stands still, so further late events are counted until it moves.
const LATE_REPORTS_PER_HEAD: u32 = 256;
/// How many late parcels of one round are checked at once. Any more wait with the stragglers.
const MAX_LATE: usize = 256;
/// How many of one sender's parcels may wait for the log, how many senders', and how many are remembered.
const MAX_WAITING: usize = 64;
const MAX_SENDERS: usize = 256;
const MAX_JUDGED: usize = 1024;
/// How many former members are remembered: eight minutes' worth of the reference workload's.
const MAX_DEPARTED: usize = 4096;
/// What it costs a sender to have the log read.
const READ_COST: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Late {
    /// Late events that have yet to be reported.
    count: u64,
    /// How many of those a restart would find in the log.
    noted: u64,
    next_report: Time,
    /// How many reports and notes it has logged since the head last moved.
    reports: u32,
    stragglers: Stragglers,
}

/// Parcels whose rounds have left memory. Only the log can tell whether they were sealed.
#[derive(Default)]
struct Stragglers {
    waiting: BTreeMap<PeerId, Vec<(Header, Bytes)>>,
    /// The read that is under way, and the sender whose turn was last.
    reading: Option<(Ticket, Round)>,
    last_sender: Option<PeerId>,
    /// One has not waited for the next review. More would let many keys add up their work.
    has_read_early: bool,
    /// The hashes of those that were reported or found sealed, oldest first.
    judged: VecDeque<Hash>,
    /// Who has held a slot in some rounds, and has since gone from the roster. The latest is last.
    departed: VecDeque<(Slot, Range<Round>, PeerId)>,
}

impl Spread {
    /// The head has moved, past rounds that left out so many of the events that this peer had for them.
    pub fn note_advance(&mut self, left_out: u64) {
        (self.late.count, self.late.reports) = (self.late.count + left_out, 0);
    }

    /// Looks up stragglers, and reports late events if that is due. Call this once a round.
    pub fn review_late(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.read_for_stragglers(cx);
        let late = &mut self.late;
        late.stragglers.has_read_early = false;
        let has_room = late.reports < LATE_REPORTS_PER_HEAD;
        if late.count > 0 && cx.net.now >= late.next_report && has_room {
            late.reports += 1;
            late.next_report = cx.net.now + cx.net.duration(timeouts::REPORT_LATE);
            self.report_late(cx, ledger);
        } else if late.count > late.noted {
            // Rounding up bounds the number of notes.
            late.noted = if has_room { late.count } else { late.count.next_power_of_two() };
            late.reports += 1;
            cx.append(NoteKind::Unreported(late.noted).into());
        }
    }

    /// What a checkpoint must carry on.
    pub fn late_note(&self) -> Option<NoteKind> {
        (self.late.noted > 0).then_some(NoteKind::Unreported(self.late.noted))
    }

    /// Takes back the count that the last run had not reported.
    pub fn recover_late(&mut self, count: u64) {
        (self.late.count, self.late.noted) = (count, count);
    }

    /// Remembers those whose last round is the head, so that their late parcels can still be checked.
    pub fn note_departures(&mut self, ledger: &Ledger) {
        let (departed, until) = (&mut self.late.stragglers.departed, ledger.head + 1);
        let going = ledger.roster.departing().filter(|(_, it)| it.until == Some(until));
        departed.extend(going.map(|(slot, it)| (slot, it.since..until, it.contact.id)));
        departed.drain(..departed.len().saturating_sub(MAX_DEPARTED));
    }

    pub fn report_late(&mut self, cx: &mut Context, ledger: &Ledger) {
        if self.late.count > 0 {
            let count = std::mem::take(&mut self.late.count);
            self.late.noted = 0;
            cx.net.counters.late_events += count;
            cx.append(Record::Gap(Gap::Late { after: ledger.position, count }));
        }
    }

    /// Takes a parcel for a round that is not open.
    pub fn on_late(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from: PeerId,
        header: Header,
        bytes: &[u8],
    ) {
        let ((ledger, _, window), Header { round, name, .. }) = (replica.split(), header);
        if round > ledger.head {
            return;
        }
        let Some(recent) = window.recent_mut(round) else {
            return self.on_straggler(cx, from, header, bytes);
        };
        if recent.block.set.named(name).next().is_some() || recent.late.contains(&name) {
            cx.net.counters.duplicate_bytes += bytes.len() as u64;
            return;
        }
        let author = ledger.roster.active(name.slot, round);
        let Some(author) = author.filter(|_| recent.late.len() < MAX_LATE) else {
            return self.on_straggler(cx, from, header, bytes);
        };
        let scope = ledger.scope_at(recent.term.anchor);
        if let Some(parcel) = cx.shared.verify(&scope, author.contact.id, bytes) {
            recent.late.push(name);
            self.late.count += parcel.event_count();
        } else {
            cx.rate_limits.forgeries.covers(cx.net.now, from, FORGERY_COST);
        }
    }

    /// Counts a late parcel of this peer's that no pool has had, and shows it to every neighbour.
    pub fn publish_late(&mut self, cx: &mut Context, replica: &mut Replica, bytes: &[u8]) {
        self.on_ball(cx, replica, (cx.me, None), (0, bytes), &[]);
        let net = &mut cx.net;
        for id in Vec::from_iter(net.neighbours.iter().copied().filter(|&id| net[id].alive)) {
            net.post(id, &Frame::Ball(0, bytes));
        }
    }

    /// Notes a parcel that its own publisher has handed over too late, though its round is still open.
    pub fn turn_away(replica: &mut Replica, author: PeerId, header: Header, bytes: &[u8]) {
        if let Some(open) = replica.open_mut(header.round)
            && header.name.is_ordinary()
            && open.turned_away.len() < MAX_PARCELS
            && let Ok(parcel) = Parcel::parse(author, Bytes::copy_from_slice(bytes))
        {
            open.turned_away.insert(header.name, parcel.event_count());
        }
    }

    fn on_straggler(&mut self, cx: &mut Context, from: PeerId, header: Header, bytes: &[u8]) {
        let Stragglers { waiting, judged, has_read_early, .. } = &mut self.late.stragglers;
        let has_room =
            waiting.get(&from).map_or(waiting.len() < MAX_SENDERS, |it| it.len() < MAX_WAITING);
        if !header.name.is_ordinary() {
            return;
        }
        if !(has_room && cx.rate_limits.stragglers.covers(cx.net.now, from, READ_COST)) {
            cx.net.counters.unjudged_parcels += 1;
        } else if !judged.contains(blake3::hash(bytes).as_bytes()) {
            waiting.entry(from).or_default().push((header, Bytes::copy_from_slice(bytes)));
            // A leaver may be gone before the next review.
            if !std::mem::replace(has_read_early, true) {
                self.read_for_stragglers(cx);
            }
        }
    }

    /// Has the log read for the next sender's oldest parcel.
    fn read_for_stragglers(&mut self, cx: &mut Context) {
        let Stragglers { waiting, reading: None, last_sender, .. } = &self.late.stragglers else {
            return;
        };
        let next = waiting.iter().find(|(sender, _)| Some(**sender) > *last_sender);
        let Some((&sender, parcels)) = next.or(waiting.first_key_value()) else { return };
        let (from, ticket) = (parcels[0].0.round, cx.ticket());
        (self.late.stragglers.reading, self.late.stragglers.last_sender) =
            (Some((ticket, from)), Some(sender));
        cx.log.then(&mut cx.net.outputs, Output::Read(ticket, Read::Blocks { from, count: 1 }));
    }

    /// Takes what the log has under a ticket, if that is this module's, or `None` if it could not be read. Only
    /// the sender whose turn it is has its parcels checked, so that many keys cannot add up their work.
    pub fn judge_stragglers(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        ticket: Ticket,
        records: Option<&[Record]>,
    ) {
        let Stragglers { waiting, reading, judged, last_sender, departed, .. } =
            &mut self.late.stragglers;
        let (Some((_, round)), Some(from)) = (reading.take_if(|it| it.0 == ticket), *last_sender)
        else {
            return;
        };
        let own = waiting.entry(from).or_default();
        let parcels = Vec::from_iter(own.extract_if(.., |it| it.0.round == round));
        waiting.retain(|_, parcels| !parcels.is_empty());
        let Some(records) = records else {
            return cx.net.counters.unjudged_parcels += parcels.len() as u64;
        };
        let block = records.iter().find_map(|record| match record {
            Record::Block(block) if block.round() == round => Some(block),
            _ => None,
        });
        let ledger = replica.ledger();
        let scope =
            block.and_then(|it| it.proof.as_ref()).map(|it| ledger.scope_at(it.statement.anchor));
        let is_sealed =
            |name: ParcelId| block.is_some_and(|it| it.set.named(name).next().is_some());
        for (Header { name, .. }, bytes) in parcels {
            let hash = blake3::hash(&bytes).into();
            if judged.contains(&hash) || replica.window().was_reported(round, name) {
                continue;
            }
            let former = || departed.iter().rfind(|it| it.0 == name.slot && it.1.contains(&round));
            let author = ledger.roster.active(name.slot, round).map(|it| it.contact.id);
            // A publisher that is no longer remembered is known only if it is the sender.
            let author = author.or_else(|| former().map(|it| it.2)).unwrap_or(from);
            // With no block, nothing tells a late parcel from a copy of a sealed one.
            let late = match scope {
                _ if is_sealed(name) => Some(0),
                Some(scope) => cx.shared.verify(&scope, author, &bytes).map(|it| it.event_count()),
                None => None,
            };
            cx.net.counters.unjudged_parcels += u64::from(scope.is_none() && late.is_none());
            judged.extend(late.map(|_| hash));
            judged.drain(..judged.len().saturating_sub(MAX_JUDGED));
            self.late.count += late.unwrap_or(0);
        }
    }
}
