//! This peer's part in [early ends](crate::chain::tempo): the tempo that it asks for, and the end that it names.
//!
//! A call that finds no end named for its round is signed at once, with the first end of which everyone can hear in
//! time. Later calls wait for that end, as they otherwise do for the period's. So a quiet world seals a call as
//! fast as its paths allow, a busy one seals at its tempo, and an idle one does nothing more than before.

use std::time::Duration;

use crate::chain::change::{Change, End};
use crate::chain::tempo::FASTEST;
use crate::context::Context;
use crate::council::exchange::takes_turns;
use crate::gossip::push::Gossip;
use crate::net::hubs::{LENIENCE, rounds_on_line};
use crate::net::link::Link;
use crate::net::uplink::unpack_rate;
use crate::params::{self, FULL_MESH, WINDOW};
use crate::replica::Replica;
use crate::timeouts;
use crate::types::{LedgerVersion, Round, Time};

/// Whether peers ask for early ends. They take a small world's p99 from 270 ms to about 150 among friends, and from
/// 134 to 37 on loopback (journal 5400).
pub(crate) const ENDS_EARLY: bool = true;

/// Rounds are no shorter than this on average, since each takes three syncs.
const LEAST_INTERVAL: Duration = Duration::from_micros(12_500);
/// Rounds may take this share of a processor. With half, peers that shared theirs with a game fell short of time.
const PROCESSOR_SHARE: f64 = 0.4;
/// What a round costs the processor for each other seat: six packets, and adding or checking three signatures.
const SEAT_COST: Duration = Duration::from_micros(160);
/// Beyond this part of a period, a path leaves no time for an early end.
const LONGEST_PATH: f64 = 0.6;
/// A peer that has clients, or whose world signs heads for them, asks for no more than this, since a browser checks each round's proof.
const FASTEST_FOR_CLIENTS: u8 = 3;
/// No round ends early while this many are open and over, so that most of the window is left for a stall.
const MOST_UNSEALED: u64 = WINDOW / 4;
/// With a few that slow lines have stamped ahead, no more than this many early ends are then unsealed.
const MOST_EARLY: u64 = MOST_UNSEALED + 4;
/// No round ends early while a link's head is this far behind. That is a period's rounds, and those that are on their way to it.
const MOST_LAG: u64 = FASTEST as u64 + 1 + params::QUIET_BATCH;
/// What waits for a round's end is signed this long before it, or as long after if the timer is late.
const GRACE: Duration = Duration::from_millis(2);
/// Where a lone voter sees to the rounds, a publisher signs no more often than this.
pub(super) const DIRECT_PAUSE: Duration = Duration::from_millis(4);
/// The pause before a faster tempo is asked for doubles with each fall, up to this many times.
const MOST_DOUBLINGS: u32 = 7;

#[derive(Default)]
pub(crate) struct Tempo {
    /// The most that it has been able to afford since then, if that is more than it has said.
    could: Option<(u8, Time)>,
    /// The tempo that it last asked for and when, and when it last asked for a slower one.
    asked: Option<(u8, Time)>,
    fell: Time,
    falls: u32,
}

impl Tempo {
    /// The tempo to ask for, if the ledger has another. Call this once a period, while the peer is live. One that
    /// `is_relayed` cannot tell what its relay's line would bear.
    pub fn review(&mut self, cx: &Context, replica: &Replica, is_relayed: bool) -> Option<Change> {
        let (ledger, net) = (replica.ledger(), &cx.net);
        if ledger.version() < LedgerVersion::V3 {
            return None;
        }
        let said = ledger.wishes.of(ledger.roster.find(cx.me)?.0);
        // Measurements wander, and each word wakes an idle world.
        let is_out = is_relayed || cx.has_slow_client || !cx.ends_early || is_rushed(cx, replica);
        let most = match (is_out, net.budget.is_short_of_time()) {
            (true, _) => 0,
            (_, true) => said / 2,
            _ => FASTEST,
        };
        let [sure, borne] = [1.0, LENIENCE].map(|it| affordable(cx, replica, it).min(most));
        let (least, since) = self.could.unwrap_or((sure, net.now));
        self.could = (sure > said).then_some((least.min(sure), since));
        let pause = net.duration(timeouts::RAISE_TEMPO) * (1 << self.falls);
        if net.now.since(self.fell) > 16 * pause {
            (self.fell, self.falls) = (net.now, self.falls.saturating_sub(1));
        }
        // The whole world waits for a newcomer's first word.
        let is_due = |since| self.asked.is_none() || net.now.since(since) >= pause;
        let raised = self.could.filter(|it| is_due(it.1)).map(|it| it.0);
        let tempo = if borne < said { sure } else { raised? };
        // A word takes a seal to count, and a world beyond a full mesh has no use for any. One that has counted
        // does not hold up the next rise, since a newcomer's line is measured in steps.
        let is_too_soon = |(last, then): (u8, Time)| {
            net.now.since(then) < net.time_to_seal() && !(last == said && tempo > said)
        };
        if self.asked.is_some_and(is_too_soon) || ledger.roster.listed() > FULL_MESH {
            return None;
        }
        if tempo < said {
            (self.fell, self.falls) = (net.now, MOST_DOUBLINGS.min(self.falls + 1));
        }
        (self.asked, self.could) = (Some((tempo, net.now)), None);
        Some(Change::Tempo(tempo))
    }
}

/// Whether more unsealed rounds have ended early than [calm](is_calm) publishers would end. A liar can do that and
/// contest each, and the world would fall a window behind.
fn is_rushed(cx: &Context, replica: &Replica) -> bool {
    let (clock, first) = (replica.clock(), replica.ledger().head + 1);
    let current = clock.read(cx.net.now).0;
    current.since(first) > clock.period_of(current).since(clock.period_of(first)) + MOST_EARLY
}

/// The tempo that this peer's paths, line and processor can afford, if it is `lenient` by some factor.
fn affordable(cx: &Context, replica: &Replica, lenient: f64) -> u8 {
    let ledger = replica.ledger();
    let (net, seats) = (&cx.net, ledger.term(ledger.head + 1).council.len());
    // A gateway that is alone may have its first client at any time.
    let has_clients = cx.has_clients
        || (cx.is_gateway && net.neighbours.is_empty())
        || ledger.head < ledger.topics.signed_until;
    // More rounds make a longer history, and a member that is alone cannot measure the line that will have to serve it.
    let is_alone = net.neighbours.is_empty() && !has_clients;
    if is_alone
        || net.has_slow_relay()
        || cx.timing.longest_path > net.round.mul_f64(LONGEST_PATH * lenient)
    {
        return 0;
    }
    // By turns, a seat sends to two collectors, and is one of two for the others.
    let others = if takes_turns(net, &ledger.term(ledger.head + 1).council, lenient) {
        4
    } else {
        seats as u32 - 1
    };
    let work = Duration::from_micros(2 * params::vote_us(seats)) + SEAT_COST * others;
    let by_processor =
        net.round.div_duration_f64(LEAST_INTERVAL.max(work.div_f64(PROCESSOR_SHARE)));
    // One of a few slow lines has a faster one collect its votes.
    let is_faster = |it: &&Link| unpack_rate(it.heartbeat.uplink) > 2.0 * net.uplink.bytes_per_s();
    let has_help = 3 * net.witnesses().filter(is_faster).count() > 2 * net.witnesses().count();
    let is_seated = ledger.term(ledger.head + 1).council.seat_of(cx.me).is_some();
    let own = rounds_on_line(net, seats);
    let by_line = if replica.only_voter(cx) == Some(cx.me) {
        // It sends each guest every parcel and every proof.
        rounds_on_line(net, ledger.members())
    } else if !is_seated || (has_help && own < 3.0) {
        rounds_on_line(net, 2)
    } else {
        own
    };
    let most = if has_clients { FASTEST_FOR_CLIENTS } else { FASTEST };
    (by_processor.min(by_line * lenient) as u8).saturating_sub(1).min(most)
}

/// Whether every member and guest is heard and level, and the world keeps up. Otherwise rounds take whole periods,
/// so that joining, catching up and every fault have the time that they are reckoned with.
pub(super) fn is_calm(cx: &Context, replica: &Replica, round: Round) -> bool {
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
        && window.touched().all(|it| !it.is_unhurried)
}

/// How what waits is stamped in a world with a tempo.
#[derive(Clone, Copy)]
pub(super) struct Haste {
    /// The time to stamp it for, and until which 256th of the period it may still go in the round before.
    pub clock: (Round, u8),
    pub grace: u8,
    /// It should not wait for its round's end.
    pub is_due: bool,
    /// How long it takes to leave the uplink.
    lead: Duration,
    /// A lone voter will see to its round, so nobody needs time to hear of its end.
    pub is_direct: bool,
}

/// The haste of a [tender](super::tenders), or of a lone voter's own parcel. The last parcel was `signed` then.
pub(super) fn direct_haste(cx: &Context, replica: &Replica, signed: Time) -> Haste {
    let is_due = cx.net.now >= signed + DIRECT_PAUSE;
    let clock = replica.clock().read(cx.net.now);
    Haste { clock, grace: 0, is_due, lead: Duration::ZERO, is_direct: true }
}

/// The haste of what takes `lead` to leave, and may have been told to name no end. The last parcel was `signed` then.
pub(super) fn haste(
    cx: &Context,
    replica: &Replica,
    (lead, may_name_end): (Duration, bool),
    (gossip, bytes, signed): (&Gossip, usize, Time),
) -> Option<Haste> {
    let (net, clock, window) = (&cx.net, replica.clock(), replica.window());
    let (allowed, path) = (replica.ledger().pace(), cx.timing.longest_path);
    let (interval, current) = (net.round / (u32::from(allowed) + 1), clock.read(net.now).0);
    let is_unnamed = |round| window.open(round).is_some_and(|it| !it.has_substance());
    // Seats wait for no copy that has to be asked for.
    let is_helped = allowed > 0 && gossip.helpers(net, bytes).is_some();
    let copies = if is_helped { 2 } else { net.neighbours.len() };
    let sending = net.backlog() + net.uplink.time_to_send(bytes * copies);
    let lead = if is_helped { sending.max(path) } else { sending.max(lead) };
    if allowed == 0 || !may_name_end || lead > interval.max(3 * path) {
        return None;
    }
    let (round, fraction) = clock.read(net.now + lead);
    let is_paced = net.now.since(signed) >= interval;
    if lead > GRACE + path / 4 {
        // An end may be on its way here, and each round after that may last only a path's time.
        let ahead = lead.div_duration_f64(path.max(interval)).ceil() as u64;
        let round = (current + ahead).max(round + u64::from(is_unnamed(current)));
        Some(Haste { clock: (round, fraction), grace: 0, is_due: true, lead, is_direct: false })
    } else {
        let (then, grace) = clock.read(clock.end_of(round - 1) + GRACE);
        let grace = if then == round && window.open(round - 1).is_some() { grace } else { 0 };
        // What goes well before the round's end is the surer to arrive in time.
        let is_due = is_unnamed(round) || is_paced || clock.end_of(round) <= net.now + GRACE;
        Some(Haste { clock: (round, fraction), grace, is_due, lead, is_direct: false })
    }
}

impl Haste {
    /// The end to name in a parcel of `round`. One that names none has the round last to the end of its period, and
    /// seats wait for it as long as they would with no tempo.
    pub fn end_of(self, cx: &Context, replica: &Replica, round: Round) -> Option<End> {
        let (net, clock, open) = (&cx.net, replica.clock(), replica.window().open(round)?);
        let path = if self.is_direct { Duration::ZERO } else { cx.timing.longest_path };
        let (mut end, heard) = (clock.end_of(round), net.now + self.lead + path);
        // Another publisher may have named a late end, since it misjudges its paths.
        if is_calm(cx, replica, round) {
            // The ends that are left share the rest of the period evenly.
            let last = replica.last_busy_end(round);
            let rest = clock.end_of_period(round).since(last).min(net.round)
                / (u32::from(open.credit) + 1);
            // The voter paces the rounds that tenders end.
            let is_tender = self.is_direct && replica.lone_voter(cx) != Some(cx.me);
            end = end.min(if is_tender { heard } else { heard.max(last + rest) });
        }
        Some(clock.name(end))
    }
}

/// When to sign what waits for the `end` of its round.
pub(super) fn signing_time(cx: &Context, replica: &Replica, end: Time) -> Time {
    let early = Time(end.0.saturating_sub(GRACE.as_micros() as u64));
    if replica.ledger().pace() > 0 && early > cx.net.now { early } else { end }
}
