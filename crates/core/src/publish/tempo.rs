//! This peer's part in [early ends](crate::chain::tempo): the tempo that it asks for, and the end that it names.
//!
//! A call that finds no end named for its round is signed at once, with the first end of which everyone can hear in
//! time. Later calls wait for that end, as they otherwise do for the period's. So a quiet world seals a call as
//! fast as its paths allow, a busy one seals at its tempo, and an idle one does nothing more than before.

use std::time::Duration;

use crate::chain::change::{Change, End};
use crate::chain::tempo::FASTEST;
use crate::context::Context;
use crate::net::hubs::{Hubs, SUM_BYTES};
use crate::net::link::Link;
use crate::params::{self, FULL_MESH, WINDOW};
use crate::replica::Replica;
use crate::timeouts;
use crate::types::{LedgerVersion, Round, Time};

/// Whether peers ask for early ends. They take a small world's p99 from 270 ms to about 140 among friends, and from
/// 134 to about 30 on a LAN. Off until every fault test passes with them (journal 5400).
pub(crate) const ENDS_EARLY: bool = true;

/// Rounds are no shorter than this on average, since each takes three syncs.
const LEAST_INTERVAL: Duration = Duration::from_micros(12_500);
/// A round's votes may take this share of a processor, and this of an uplink. Guesses that leave room for a game.
const PROCESSOR_SHARE: f64 = 0.4;
const UPLINK_SHARE: f64 = 1.0 / 3.0;
/// What a round costs the processor for each other seat: six packets, and adding or checking three signatures.
const SEAT_COST: Duration = Duration::from_micros(160);
/// Beyond this part of a period, a path leaves no time for an early end.
const LONGEST_PATH: f64 = 0.6;
/// A peer that serves clients asks for no more than this, since a browser checks each round's proof.
const FASTEST_FOR_CLIENTS: u8 = 3;
/// No round ends early while this many are open and over, so that most of the window is left for a stall.
const MOST_UNSEALED: u64 = WINDOW / 4;
/// Nor while a link's head is this far behind. That is a period's rounds, and those that are on their way to it.
const MOST_LAG: u64 = FASTEST as u64 + 1 + params::QUIET_BATCH;
/// Half of what seats allow for clocks and timers.
const GRACE: Duration = Duration::from_millis(2);
/// The pause before a faster tempo is asked for doubles with each fall, up to this many times.
const MOST_DOUBLINGS: u32 = 7;

#[derive(Default)]
pub(crate) struct Tempo {
    /// The most that it has been able to afford since then, if that is more than it has said.
    could: Option<(u8, Time)>,
    /// When it last asked for a tempo, and when for a slower one.
    asked: Option<Time>,
    fell: Time,
    falls: u32,
}

impl Tempo {
    /// The tempo to ask for, if the ledger has another. Call this once a period, while the peer is live.
    pub fn review(&mut self, cx: &Context, replica: &Replica, hubs: &Hubs) -> Option<Change> {
        let (ledger, net) = (replica.ledger(), &cx.net);
        if !cx.ends_early || ledger.version() < LedgerVersion::V3 {
            return None;
        }
        let said = ledger.wishes.of(ledger.roster.find(cx.me)?.0);
        // Measurements wander, and each word wakes an idle world.
        let (sure, borne) =
            (affordable(cx, replica, hubs, 1.0), affordable(cx, replica, hubs, 1.5));
        let (least, since) = self.could.unwrap_or((sure, net.now));
        self.could = (sure > said).then_some((least.min(sure), since));
        let pause = net.duration(timeouts::RAISE_TEMPO) * (1 << self.falls);
        if net.now.since(self.fell) > 16 * pause {
            (self.fell, self.falls) = (net.now, self.falls.saturating_sub(1));
        }
        let raised = self.could.filter(|it| net.now.since(it.1) >= pause).map(|it| it.0);
        let tempo = if borne < said { sure } else { raised? };
        // A word takes a seal to count, and a world beyond a full mesh has no use for any.
        if self.asked.is_some_and(|then| net.now.since(then) < net.time_to_seal())
            || ledger.roster.listed() > FULL_MESH
        {
            return None;
        }
        if tempo < said {
            (self.fell, self.falls) = (net.now, MOST_DOUBLINGS.min(self.falls + 1));
        }
        (self.asked, self.could) = (Some(net.now), None);
        Some(Change::Tempo(tempo))
    }
}

/// The tempo that this peer can afford, if it is `lenient` by some factor.
fn affordable(cx: &Context, replica: &Replica, hubs: &Hubs, lenient: f64) -> u8 {
    let (ledger, net) = (replica.ledger(), &cx.net);
    let is_alone = net.neighbours.is_empty();
    let is_relayed = net.neighbours.iter().any(|&id| net[id].is_relayed);
    if net.budget.is_short_of_time()
        || net.has_slow_relay()
        || is_relayed && !hubs.collects_for_itself(net, &ledger.term(ledger.head + 1).council)
        || cx.timing.longest_path > net.round.mul_f64(LONGEST_PATH * lenient)
    {
        return 0;
    }
    let council = &ledger.term(ledger.head + 1).council;
    let others = council.len() - 1;
    let signatures = Duration::from_micros(2 * params::vote_us(council.len()));
    let processor = (signatures + SEAT_COST * others as u32).div_f64(PROCESSOR_SHARE);
    // Two votes, and about as much again for a parcel, to each seat or to one collector.
    let copies = if hubs.collects_for_itself(net, council) { others } else { 1 };
    let bytes = if is_alone { 0 } else { 3 * SUM_BYTES * copies };
    let line = net.uplink.time_to_send(bytes).div_f64(UPLINK_SHARE * lenient);
    let rounds = net.round.div_duration_f64(LEAST_INTERVAL.max(processor).max(line));
    let most = if cx.serves_clients { FASTEST_FOR_CLIENTS } else { FASTEST };
    (rounds as u8).saturating_sub(1).min(most)
}

/// Whether every member and guest is heard and level, and the world keeps up. Otherwise rounds take whole periods,
/// so that joining, catching up and every fault have the time that they are reckoned with.
fn is_calm(cx: &Context, replica: &Replica, round: Round) -> bool {
    let (net, head, window) = (&cx.net, replica.ledger().head, replica.window());
    let is_level = |link: &Link| link.heartbeat.head + MOST_LAG >= head;
    let is_well = |link: &Link| link.alive && link.heartbeat.flags.serving && is_level(link);
    let first = window.next_awaited().map_or(round, |it| it.round);
    let is_staying = |link: &Link| {
        replica.ledger().roster.find(link.peer).is_some_and(|(_, it)| it.until.is_none())
    };
    round.since(first) < MOST_UNSEALED
        && round < head + WINDOW - MOST_UNSEALED
        && !net.budget.is_short_of_time()
        && net
            .links()
            .all(|(_, it)| if is_staying(it) { is_well(it) } else { !it.alive || is_level(it) })
        && window.rounds().all(|it| !it.is_unhurried)
}

/// The end to name in a parcel of `round` that will have left the uplink after this `lead`. One that names none
/// has the round last to the end of its period, and seats wait for it as long as they would with no tempo.
pub(super) fn end_for(
    cx: &Context,
    replica: &Replica,
    round: Round,
    lead: Duration,
) -> Option<End> {
    let (net, tempo, clock) = (&cx.net, replica.ledger().tempo, replica.clock());
    let interval = net.round / (u32::from(tempo.allowed) + 1);
    if tempo.allowed == 0 || lead > interval.max(2 * cx.timing.longest_path) {
        return None;
    }
    let mut end = clock.end_of(round);
    if !replica.window().open(round)?.has_substance() && is_calm(cx, replica, round) {
        let heard = net.now + lead + cx.timing.longest_path;
        end = end.min(heard.max(replica.last_busy_end(round) + interval));
    }
    Some(clock.name(end))
}

/// Until which 256th of the period what waits may still be signed for the round before `round`. Its timer was late.
pub(super) fn grace(replica: &Replica, round: Round) -> u8 {
    let (clock, ended) = (replica.clock(), replica.clock().end_of(round - 1));
    let is_open = round > replica.ledger().head + 1;
    let (then, fraction) = clock.read(ended + GRACE);
    if is_open && then == round { fraction } else { 0 }
}
