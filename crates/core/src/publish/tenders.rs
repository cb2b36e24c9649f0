//! Publishing in one round trip, where a lone voter ends rounds [early](crate::chain::tempo).
//!
//! A parcel is signed for one round, and a guest cannot know which will be open when its parcel arrives. A voter that
//! waited for all who had yet to hear of a round's end would add a round trip to every call. So a guest signs a small
//! parcel for each of the next [`TENDERED`] rounds, and sends this *tender* to the voter alone. The voter puts it in
//! the first of them that it has not voted on, and sends that version to everyone. All versions have one sequence
//! number, so the ledger counts at most one, whatever the voter does.
//!
//! What does not fit a tender is signed for one round, once the voter has promised to wait for such *plain* parcels.
//! While that promise lasts, all guests publish as they would among several voters. A guest whose tenders keep missing
//! signs plain parcels for a while, since those also go by other ways.
//!
//! A tender whose rounds all pass without it is late, and its last version stands for it in every peer's gap.

use std::sync::Arc;
use std::time::Duration;

use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Header, Parcel, ParcelId};
use crate::context::Context;
use crate::council::round::OpenRound;
use crate::gossip::spread::Spread;
use crate::net::link::LinkId;
use crate::params::TENDERED;
use crate::replica::Replica;
use crate::timeouts;
use crate::types::{PeerId, Round, Time};
use crate::wire::{Message, Tender};

/// So many bytes of items fit one datagram with all the signatures of a tender.
pub(super) const TENDER_ROOM: usize = 560;
/// What a guest allows on top of a round trip, for jitter and a late timer.
const MARGIN: Duration = Duration::from_millis(5);
/// A promise of patience and the last parcel that relies on it take under this many periods to travel.
const TRAVEL_PERIODS: u8 = 2;
/// How many of one guest's tenders may wait for an earlier one.
const MOST_WAITING: usize = 32;
/// A guest turns to plain parcels after so many misses in a row. Its time with those doubles with each further miss, this often.
const BORNE_MISSES: u32 = 2;
const MOST_DOUBLINGS: u32 = 5;

/// A guest's part.
#[derive(Default)]
pub(crate) struct Bidder {
    /// The tenders that the voter has not been seen to place.
    open: Vec<Sent>,
    last_placed: Round,
    /// The voter waits for the plain parcels that are signed before this, and may be asked again from then.
    patient_until: Time,
    next_request: Time,
    /// How often tenders have missed since one was placed, and the last round of the latest. Those behind it miss with it.
    misses: u32,
    missed_through: Round,
    /// It signs no tender before this.
    plain_until: Time,
}

struct Sent {
    header: Header,
    tender: Tender,
    is_repeated: bool,
    /// When to send it again, unless its voter is out of reach.
    due: Option<Time>,
}

/// The link to the lone voter, if this peer is its guest.
pub(super) fn voter(cx: &Context, replica: &Replica) -> Option<LinkId> {
    cx.net.find(replica.lone_voter(cx)?).filter(|&id| cx.net[id].alive)
}

fn answer_time(cx: &Context, voter: LinkId) -> Time {
    cx.net.now + cx.net.backlog() + cx.net[voter].distance() * 9 / 8 + MARGIN
}

fn parcels_of(open: &OpenRound, slot: Slot) -> impl Iterator<Item = Header> {
    let headers = open.pool.kept().map(|it| it.header);
    headers.filter(move |it| it.name.slot == slot && it.name.is_ordinary())
}

/// By how much a parcel's sequence number is past the next that the ledger will count.
fn ahead(ledger: &Ledger, header: &Header) -> i16 {
    header.sequence.wrapping_sub(ledger.account(header.name.slot).sequence).cast_signed()
}

impl Bidder {
    /// Sends the `versions` of a parcel, which are for one round after another.
    pub fn tender(
        &mut self,
        cx: &mut Context,
        (spread, voter): (&mut Spread, LinkId),
        versions: &[Arc<Parcel>],
    ) {
        let Some((first, later)) = versions.split_first() else { return };
        let later = later.iter().map(|it| (it.header.name.index, it.signature())).collect();
        let tender = Tender { parcel: first.bytes.clone(), later };
        spread.send_surely(&mut cx.net, voter, Message::Tender(tender.clone()));
        let due = Some(answer_time(cx, voter));
        self.open.push(Sent { header: first.header, tender, is_repeated: false, due });
    }

    /// Sends again the tenders that the voter should have placed by now, and tells everyone of those that are late.
    pub fn repeat(&mut self, cx: &mut Context, replica: &mut Replica, spread: &mut Spread) {
        let voter = voter(cx, replica);
        for mut sent in std::mem::take(&mut self.open) {
            let Header { name: ParcelId { slot, .. }, sequence, round, .. } = sent.header;
            let last = last_round(&sent.tender, sent.header);
            let pooled = replica.window().touched().flat_map(|it| parcels_of(it, slot));
            let placed = pooled.filter(|it| it.round <= last).find(|it| it.sequence == sequence);
            self.last_placed = placed.map_or(self.last_placed, |it| it.round.max(self.last_placed));
            if placed.is_some() || ahead(replica.ledger(), &sent.header) < 0 {
                self.misses = 0;
            } else if replica.ledger().head >= last {
                self.note_miss(cx, round, last);
                if let Some(bytes) = version(&sent.tender, sent.header, last) {
                    spread.publish_late(cx, replica, &bytes);
                }
            } else {
                sent.due = voter.and(sent.due);
                if let Some(voter) = voter.filter(|_| sent.due.is_some_and(|it| it <= cx.net.now)) {
                    spread.send_surely(&mut cx.net, voter, Message::Tender(sent.tender.clone()));
                    (sent.is_repeated, sent.due) = (true, Some(answer_time(cx, voter)));
                }
                sent.due.into_iter().for_each(|due| cx.ticks.by(due));
                self.open.push(sent);
            }
        }
    }

    fn note_miss(&mut self, cx: &Context, first: Round, last: Round) {
        self.misses += u32::from(first > std::mem::replace(&mut self.missed_through, last));
        if let Some(more) = self.misses.checked_sub(BORNE_MISSES) {
            let span = cx.net.duration(timeouts::PLAIN_AFTER_MISSES);
            self.plain_until = cx.net.now + span * (1 << more.min(MOST_DOUBLINGS));
        }
    }

    fn awaited(&self) -> impl Iterator<Item = &Sent> {
        self.open.iter().filter(|it| it.due.is_some())
    }

    /// Whether a tender is overdue. If that is lost, no call is signed again until the rounds of all those behind it
    /// have passed, so no more should follow.
    pub fn is_unanswered(&self) -> bool {
        self.awaited().any(|it| it.is_repeated)
    }

    /// Whether its tenders have lately kept missing.
    pub fn keeps_missing(&self, now: Time) -> bool {
        now < self.plain_until
    }

    /// Whether the voter has promised to wait for plain parcels. They then take a path less than tenders.
    pub fn has_patient_voter(&self, now: Time) -> bool {
        now < self.patient_until
    }

    /// The last round in which the voter has put a tender, unless it has yet to place one. A plain parcel for an earlier
    /// round would be void.
    pub fn last_placed(&self) -> Option<Round> {
        self.awaited().next().is_none().then_some(self.last_placed)
    }

    /// Asks the voter to wait for plain parcels, unless it has lately promised that.
    pub fn ask_for_patience(&mut self, cx: &mut Context, spread: &mut Spread, voter: LinkId) {
        if self.patient_until.since(cx.net.now) < cx.net.duration(timeouts::ASKED_PATIENCE) / 2 {
            if cx.net.now >= self.next_request {
                spread.send_surely(&mut cx.net, voter, Message::AskPatience);
                self.next_request = answer_time(cx, voter);
            }
            cx.ticks.by(self.next_request);
        }
    }

    /// Takes a peer's word that it will wait for plain parcels for so many periods.
    pub fn on_patient(&mut self, cx: &mut Context, replica: &Replica, from: PeerId, periods: u8) {
        if replica.lone_voter(cx) == Some(from) {
            let left = cx.net.round * periods.saturating_sub(TRAVEL_PERIODS).into();
            self.patient_until = cx.net.now + left;
            cx.ticks.by(cx.net.now);
        }
    }
}

/// The voter's part.
#[derive(Default)]
pub(crate) struct Placer {
    /// The tenders that it has yet to place, with their senders.
    waiting: Vec<(PeerId, Header, Tender)>,
    /// When it may next tell all guests that it is patient.
    next_promise: Time,
}

impl Placer {
    /// Takes a member's own tender, if this peer sits alone.
    pub fn on_tender(&mut self, cx: &mut Context, replica: &Replica, from: PeerId, tender: Tender) {
        let Ok(header) = Header::peek(&tender.parcel) else {
            cx.net.counters.dropped_malformed += 1;
            return;
        };
        let council = &replica.ledger().term(replica.ledger().head + 1).council;
        let is_fit = (council.len(), council.id(0)) == (1, cx.me)
            && tender.later.len() < TENDERED as usize
            && header.round <= replica.window().last()
            && replica.slot(from, header.round) == Some(header.name.slot);
        let own = || self.waiting.iter().filter(|it| it.0 == from);
        if !is_fit || own().count() >= MOST_WAITING {
            cx.net.counters.dropped_over_limit += 1;
        } else if own().all(|it| it.1 != header) {
            self.waiting.push((from, header, tender));
            cx.ticks.by(cx.net.now);
        }
    }

    /// Takes a member's request to wait for plain parcels.
    pub fn on_request(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        spread: &mut Spread,
        from: PeerId,
    ) {
        if replica.lone_voter(cx) == Some(cx.me) && replica.ledger().roster.find(from).is_some() {
            replica.be_patient(cx, timeouts::ASKED_PATIENCE);
            self.promise(cx, replica, spread);
        }
    }

    /// Tells all guests for how long it will wait for plain parcels, if that is of any use to them.
    fn promise(&mut self, cx: &mut Context, replica: &Replica, spread: &mut Spread) {
        let net = &mut cx.net;
        let periods = replica.patient_until().since(net.now).div_duration_f64(net.round) as u8;
        if periods > TRAVEL_PERIODS && net.now >= self.next_promise {
            self.next_promise = net.now + net.round / 2;
            for id in Vec::from_iter(net.links().filter(|it| it.1.alive).map(|it| it.0)) {
                spread.send_surely(net, id, Message::Patient(periods));
            }
        }
    }

    /// Places the tenders whose turn has come, forgets those whose turn has passed, and reports those that are late.
    pub fn place(&mut self, cx: &mut Context, replica: &mut Replica, spread: &mut Spread) {
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.sort_by_key(|it| ahead(replica.ledger(), &it.1));
        for (from, header, tender) in waiting {
            let (sequence, earliest) = next_turn(replica, header.name.slot);
            let is_unvoted = |&round: &Round| {
                let seat = replica.window().open(round).and_then(|it| it.seat.as_ref());
                round >= earliest && seat.is_some_and(|it| !it.has_begun())
            };
            let last = last_round(&tender, header);
            let round = (header.round.0..=last.0).map(Round).find(is_unvoted);
            match (header.sequence.wrapping_sub(sequence).cast_signed(), round) {
                (..0, _) => {}
                _ if replica.ledger().head >= last => {
                    if let Some(bytes) = version(&tender, header, last) {
                        spread.on_ball(cx, replica, (from, None), (0, &bytes), &[]);
                    }
                }
                (0, Some(round)) if let Some(bytes) = version(&tender, header, round) => {
                    if spread.place(cx, replica, from, &bytes) {
                        replica.note_hasty_parcel(cx, round);
                        self.promise(cx, replica, spread);
                    }
                }
                (0, Some(_)) => cx.net.counters.dropped_malformed += 1,
                _ => self.waiting.push((from, header, tender)),
            }
        }
    }
}

fn last_round(tender: &Tender, first: Header) -> Round {
    first.round + tender.later.len() as u64
}

/// The sequence number that a publisher's next parcel needs, and the first round in which that could count.
fn next_turn(replica: &Replica, slot: Slot) -> (u16, Round) {
    let first = (replica.ledger().account(slot).sequence, Round(0));
    let mut pooled = Vec::from_iter(replica.window().touched().flat_map(|it| parcels_of(it, slot)));
    pooled.sort_by_key(|it| (it.round, it.name));
    pooled.into_iter().fold(first, |turn, it| {
        if it.sequence == turn.0 { (turn.0.wrapping_add(1), it.round) } else { turn }
    })
}

/// The bytes of a tender's parcel for one of its rounds.
fn version(tender: &Tender, first: Header, round: Round) -> Option<Vec<u8>> {
    let Some(place) = (round.since(first.round) as usize).checked_sub(1) else {
        return Some(tender.parcel.to_vec());
    };
    let (index, signature) = tender.later[place];
    let header = Header { round, name: ParcelId { index, ..first.name }, ..first };
    Parcel::readdressed(&tender.parcel, header, signature)
}
