//! Parcels that come too late. Their events are dropped, and reported as a gap unless their round has them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::Peer;
use super::inbound::FORGERY_COST;
use crate::chain::parcel::{Header, Parcel, ParcelId};
use crate::gossip::pool::MAX_PARCELS;
use crate::io::output::{Output, Read};
use crate::store::record::Record;
use crate::types::{Hash, PeerId, Round, Ticket};

/// How many late parcels of one round are checked at once. Any more wait with the stragglers.
const MAX_LATE: usize = 256;
/// How many of one sender's parcels may wait for the log, how many senders', and how many are remembered.
const MAX_WAITING: usize = 64;
const MAX_SENDERS: usize = 256;
const MAX_JUDGED: usize = 1024;
/// What it costs a sender to have the log read.
const READ_COST: Duration = Duration::from_millis(2);

/// Parcels whose rounds have left memory. Only the log can tell whether they were sealed.
#[derive(Default)]
pub(super) struct Stragglers {
    waiting: BTreeMap<PeerId, Vec<(Header, Bytes)>>,
    /// The read that is under way, and the sender whose turn was last.
    reading: Option<(Ticket, Round)>,
    last_sender: Option<PeerId>,
    /// The hashes of those that were reported or found sealed, oldest first.
    judged: VecDeque<Hash>,
}

impl Peer {
    /// Takes a parcel for a round that is not open.
    pub(super) fn on_late(&mut self, from: PeerId, header: Header, bytes: &[u8]) {
        let (Some(replica), Header { round, name, .. }) = (&mut self.replica, header) else {
            return;
        };
        let ledger = &replica.ledger;
        if round > ledger.head {
            return;
        }
        let Some(recent) = replica.window.recent_mut(round) else {
            return self.on_straggler(from, header, bytes);
        };
        if recent.block.set.named(name).next().is_some() || recent.late.contains(&name) {
            self.net.counters.duplicate_bytes += bytes.len() as u64;
            return;
        }
        let author = ledger.roster.active(name.slot, round);
        let Some(author) = author.filter(|_| recent.late.len() < MAX_LATE) else {
            return self.on_straggler(from, header, bytes);
        };
        let scope = ledger.scope_at(recent.term.anchor);
        if let Some(parcel) = self.shared.verify(&scope, author.contact.id, bytes) {
            recent.late.push(name);
            self.late += parcel.event_count();
        } else {
            self.rate_limits.forgeries.covers(self.net.now, from, FORGERY_COST);
        }
    }

    /// Notes a parcel that its own publisher has handed over too late, though its round is still open.
    pub(super) fn turn_away(&mut self, author: PeerId, header: Header, bytes: &[u8]) {
        if let Some(open) = self.replica.as_mut().and_then(|it| it.window.open_mut(header.round))
            && header.name.is_ordinary()
            && open.turned_away.len() < MAX_PARCELS
            && let Ok(parcel) = Parcel::parse(author, Bytes::copy_from_slice(bytes))
        {
            open.turned_away.insert(header.name, parcel.event_count());
        }
    }

    fn on_straggler(&mut self, from: PeerId, header: Header, bytes: &[u8]) {
        let Stragglers { waiting, judged, .. } = &mut self.stragglers;
        let has_room =
            waiting.get(&from).map_or(waiting.len() < MAX_SENDERS, |it| it.len() < MAX_WAITING);
        if has_room
            && header.name.is_ordinary()
            && self.rate_limits.stragglers.covers(self.net.now, from, READ_COST)
            && !judged.contains(blake3::hash(bytes).as_bytes())
        {
            waiting.entry(from).or_default().push((header, Bytes::copy_from_slice(bytes)));
        }
    }

    /// Has the log read for the next sender's oldest parcel. Call this once a round.
    pub(super) fn read_for_stragglers(&mut self) {
        let Stragglers { waiting, reading: None, last_sender, .. } = &self.stragglers else {
            return;
        };
        let next = waiting.iter().find(|(sender, _)| Some(**sender) > *last_sender);
        let Some((&sender, parcels)) = next.or(waiting.first_key_value()) else { return };
        let (from, ticket) = (parcels[0].0.round, self.ticket());
        (self.stragglers.reading, self.stragglers.last_sender) =
            (Some((ticket, from)), Some(sender));
        self.log.then(&mut self.net.outputs, Output::Read(ticket, Read::Blocks { from, count: 1 }));
    }

    /// Takes what the log has under a ticket, if that is this module's, or `None` if it could not be read. Only
    /// the sender whose turn it is has its parcels checked, so that many keys cannot add up their work.
    pub(super) fn judge_stragglers(&mut self, ticket: Ticket, records: Option<&[Record]>) {
        let Stragglers { waiting, reading, judged, last_sender } = &mut self.stragglers;
        let (Some((_, round)), Some(from), Some(replica)) =
            (reading.take_if(|it| it.0 == ticket), *last_sender, &self.replica)
        else {
            return;
        };
        let own = waiting.entry(from).or_default();
        let parcels = Vec::from_iter(own.extract_if(.., |it| it.0.round == round));
        waiting.retain(|_, parcels| !parcels.is_empty());
        let Some(records) = records else { return };
        let block = records.iter().find_map(|record| match record {
            Record::Block(block) if block.round() == round => Some(block),
            _ => None,
        });
        let ledger = &replica.ledger;
        let scope =
            block.and_then(|it| it.proof.as_ref()).map(|it| ledger.scope_at(it.statement.anchor));
        let is_sealed =
            |name: ParcelId| block.is_some_and(|it| it.set.named(name).next().is_some());
        for (Header { name, .. }, bytes) in parcels {
            let hash = blake3::hash(&bytes).into();
            if judged.contains(&hash) || replica.window.was_reported(round, name) {
                continue;
            }
            // A publisher that has since gone from the roster is known only if it is the sender.
            let author = ledger.roster.active(name.slot, round).map_or(from, |it| it.contact.id);
            let is_first_hand = ledger.roster.find(from).is_some_and(|it| it.0 == name.slot);
            // With no block there is no anchor to check a signature by, but the link vouches for its sender.
            let late = match scope {
                _ if is_sealed(name) => Some(0),
                Some(scope) => {
                    self.shared.verify(&scope, author, &bytes).map(|it| it.event_count())
                }
                None => Parcel::parse(from, bytes)
                    .ok()
                    .filter(|_| is_first_hand)
                    .map(|it| it.event_count()),
            };
            judged.extend(late.map(|_| hash));
            judged.drain(..judged.len().saturating_sub(MAX_JUDGED));
            self.late += late.unwrap_or(0);
        }
    }
}
