//! What a peer does with the parcels of others: it screens them, checks their signatures, puts them
//! in their rounds' pools, and passes them on.
//!
//! Checking signatures is half of a busy peer's work, and costs 50 µs each alone but 27 µs in a
//! batch of eight. So parcels that need not be pushed further wait for the next tick, and are
//! checked together.

use std::sync::Arc;

use bytes::Bytes;

use crate::chain::{
    HELLO_INDEX, Header, Ledger, MAX_HELLO_BYTES, PARCEL_OVERHEAD_BYTES, Parcel, ParcelId, Shared,
};
use crate::gossip::equivocation::Equivocators;
use crate::gossip::flood::FloodGuard;
use crate::gossip::push::{Ball, Gossip};
use crate::net::{ANSWER_BACKLOG, Class, Limit, LinkId, Net, REPLY_COST, SPARE_BACKLOG};
use crate::order::{Guesses, Novelty, Replica, Share, Standing, attempt_of, suggesters};
use crate::params::{self, EARLY_ROUNDS, LEAST_COPIES};
use crate::types::{PeerId, Round, Time};
use crate::vote::Attempt;
use crate::wire::Frame;

/// How many late parcels of one round are checked and reported.
const MAX_LATE: usize = 256;
/// Once this many frames are queued, they are handled without waiting for the tick. This also
/// limits how many signatures must be checked again when one forgery spoils a batch.
const MAX_WAITING: usize = 64;

/// A parcel as it has come from the network, before any check.
#[derive(Clone, Copy)]
pub(crate) struct Received<'a> {
    pub from: PeerId,
    /// The link to the sender, if there is one.
    pub link: Option<LinkId>,
    /// How many more copies the sender asks this peer, and those after it, to push.
    pub reach: usize,
    pub bytes: &'a [u8],
}

/// A frame that is queued for the next tick. Announcements are queued too, or this peer would
/// request a parcel that is already in the queue.
pub(crate) enum Arrival {
    Parcel(Bytes),
    Announcement(Round, Vec<ParcelId>),
}

#[derive(Default)]
pub struct Spread {
    shared: Shared,
    pub gossip: Gossip,
    pub flood_guard: FloodGuard,
    pub guesses: Guesses,
    pub barred: Equivocators,
    arrivals: Vec<(LinkId, Arrival)>,
    /// While `arrivals` is being handled, the parcels in it whose signatures have passed a batch
    /// check.
    authentic: Vec<Arc<Parcel>>,
    /// How many events have come too late for their rounds, and have yet to be reported to the
    /// game.
    pub late: u64,
    pub next_late_report: Time,
}

/// Whether an honest member could have signed a parcel with this name for an open round, given the
/// `latest` attempt that the round can have reached.
fn may_exist(ledger: &Ledger, (round, latest): (Round, Attempt), name: ParcelId) -> bool {
    if let Some(attempt) = attempt_of(name) {
        return attempt <= latest && suggesters(ledger, round, attempt).contains(&name.slot);
    }
    let may_greet = || name.index == HELLO_INDEX && round >= ledger.account(name.slot).next_hello;
    (name.index < ledger.limits.parcels_per_round.into() || may_greet())
        && ledger.roster.active(name.slot, round).is_some()
}

impl Spread {
    pub fn new(shared: Shared) -> Self {
        Self { shared, ..Self::default() }
    }

    /// Whether this peer refuses to spread a parcel of this name and size.
    fn bars(&self, ledger: &Ledger, round: Round, name: ParcelId, bytes: usize) -> bool {
        self.barred.bars(round, name) || self.flood_guard.bars(ledger, round, name, bytes)
    }

    /// Takes a *ball*, which is a pushed parcel.
    pub fn on_ball(&mut self, net: &mut Net, replica: &mut Replica, ball: Received) {
        // A feeder takes parcels from the hubs, although it has no links to them.
        let is_fed = |it: Header| {
            replica.is_hub(ball.from, it.round) && replica.council(it.round).is_feeder(net.me)
        };
        match (ball.link, ball.reach) {
            (Some(link), 0) => {
                net[link].balls = net[link].balls.saturating_add(1);
                self.queue(net, replica, link, Arrival::Parcel(Bytes::copy_from_slice(ball.bytes)));
            }
            (None, _) if ball.reach > 0 || !Header::peek(ball.bytes).is_ok_and(is_fed) => {}
            _ => self.take(net, replica, ball),
        }
    }

    /// Keeps a frame for the next tick.
    pub fn queue(&mut self, net: &mut Net, replica: &mut Replica, from: LinkId, arrival: Arrival) {
        self.arrivals.push((from, arrival));
        if self.arrivals.len() >= MAX_WAITING {
            self.take_arrivals(net, replica);
        }
        net.tick_soon();
    }

    /// Handles the queued frames. Call this first in a tick, before any of their links can be
    /// closed.
    pub fn take_arrivals(&mut self, net: &mut Net, replica: &mut Replica) {
        self.authentic = self.check_together(replica);
        for (id, arrival) in std::mem::take(&mut self.arrivals) {
            let (from, link) = (net[id].peer, Some(id));
            match &arrival {
                Arrival::Parcel(bytes) => {
                    self.take(net, replica, Received { from, link, reach: 0, bytes })
                }
                Arrival::Announcement(round, names) => {
                    self.on_have(net, replica, id, *round, names)
                }
            }
        }
        self.authentic.clear();
    }

    /// Checks the signatures of the new queued parcels in one batch. Returns the parcels if all are
    /// authentic, and otherwise none. This is only an optimisation: any parcel that is not returned
    /// is checked by itself.
    fn check_together(&self, Replica { ledger, window, .. }: &Replica) -> Vec<Arc<Parcel>> {
        let mut new: Vec<Arc<Parcel>> = Vec::new();
        for (_, arrival) in self.arrivals.iter().filter(|_| !self.shared.0.has_memo()) {
            if let Arrival::Parcel(bytes) = arrival
                && let Ok(Header { round, name, .. }) = Header::peek(bytes)
                && window.open(round).is_some_and(|it| it.pool.versions(name).next().is_none())
                && new.iter().all(|parcel| parcel.bytes != bytes)
                && let Some(author) = ledger.roster.active(name.slot, round)
            {
                new.extend(Parcel::parse(author.contact.id, bytes.clone()).map(Arc::new));
            }
        }
        let are_authentic = new.len() > 1 && Parcel::are_authentic(&new, &ledger.generation());
        if are_authentic { new } else { Vec::new() }
    }

    /// Checks a parcel, and keeps it if it is new and authentic.
    fn take(&mut self, net: &mut Net, replica: &mut Replica, received: Received) {
        let Received { from, link, bytes, .. } = received;
        let Ok(header @ Header { round, name, .. }) = Header::peek(bytes) else {
            net.counters.dropped_malformed += 1;
            return;
        };
        let Some(author) = self.screen(net, replica, received, header) else { return };
        let checked = self.authentic.iter().find(|parcel| parcel.bytes == bytes).cloned();
        let Some(parcel) =
            checked.or_else(|| self.shared.0.verify(&replica.ledger.generation(), author, bytes))
        else {
            // For a sealed round, the author's roster slot may since have passed to another member.
            // A failed check then proves no forgery, so the link is not blamed.
            if replica.window.open(round).is_some() {
                link.into_iter().for_each(|link| net[link].score.on_forgery());
                net.counters.dropped_forged += 1;
            }
            net.limits.covers(net.now, Limit::Forgeries, from, 1);
            return;
        };
        if let Some(sealed) = replica.window.recent_mut(round) {
            sealed.late.push(name);
            self.late += parcel.event_count();
        } else {
            self.keep(net, replica, received, &parcel);
            self.guesses.on_parcel(net, replica, round, name.slot);
            net.note_traffic();
            net.tick_soon();
        }
    }

    /// Returns a parcel's author if the parcel is worth a signature check, and `None` if it is to
    /// be dropped. A parcel that missed its sealed round is checked only so that it can be reported
    /// as late.
    fn screen(
        &mut self,
        net: &mut Net,
        Replica { ledger, window, timing, .. }: &mut Replica,
        Received { from, link, bytes, .. }: Received,
        Header { round, name, .. }: Header,
    ) -> Option<PeerId> {
        let author = || ledger.roster.active(name.slot, round).map(|member| member.contact.id);
        if let Some(sealed) = window.recent(round) {
            let is_known = sealed.block.set.contains(name) || sealed.late.contains(&name);
            net.counters.duplicate_bytes += if is_known { bytes.len() as u64 } else { 0 };
            return (!is_known && sealed.late.len() < MAX_LATE).then(author)?;
        }
        let open = window.open_mut(round)?;
        let novelty = open.pool.examine(name, bytes, link);
        if novelty == Novelty::Duplicate {
            net.counters.duplicate_bytes += bytes.len() as u64;
            return None;
        }
        let (is_needed, is_first_hand) = (novelty == Novelty::Needed, author() == Some(from));
        let is_barred = !is_needed
            && ((is_first_hand && self.flood_guard.shuns(ledger, round, name, bytes.len()))
                || self.bars(ledger, round, name, bytes.len()));
        if is_barred {
            open.pool.answered(net, name, None);
        }
        let is_possible = match name.index {
            HELLO_INDEX if is_needed => true,
            HELLO_INDEX if bytes.len() > MAX_HELLO_BYTES => false,
            _ => may_exist(ledger, (round, open.latest_attempt(net)), name),
        };
        // A parcel that comes from its publisher after its round is stable is dropped. It could not
        // reach all seats in time for the second attempt, and would make them disagree in that
        // attempt too.
        let is_divisive = (is_first_hand && !is_needed && !name.is_suggestion())
            && ledger.members() > params::FULL_MESH
            && open.age(net.now) > timing.stable_age;
        let is_dropped = is_barred || is_divisive || !is_possible || novelty == Novelty::NoRoom;
        net.counters.dropped_over_limit += u64::from(is_dropped);
        author().filter(|_| !is_dropped)
    }

    /// Adds an authentic parcel to its open round, and passes it on.
    fn keep(&mut self, net: &mut Net, replica: &mut Replica, it: Received, parcel: &Arc<Parcel>) {
        let Header { round, name, .. } = parcel.header;
        let (is_hub, Replica { ledger, window, clock, .. }) =
            (replica.is_hub(net.me, round), replica);
        let Some(open) = window.open_mut(round) else { return };
        if !open.pool.insert(net, parcel.clone(), it.link) {
            if open.suggestions.on_equivocation(name) || self.barred.convict(window, parcel) {
                Gossip::expose(net, window.parcels(round, name));
            }
            return;
        } else if self.bars(ledger, round, name, parcel.bytes.len()) {
            return open.pool.mark(name, Standing::Aside);
        }
        open.suggestions.on_parcel(name);
        // A publisher that the hubs have failed gossips its parcels itself, well ahead of their
        // round.
        let (council, ahead) = (&ledger.term(round).council, clock.end_of(round).since(net.now));
        let is_ahead = |rounds| ahead >= net.round * rounds && !name.is_suggestion();
        // A few hubs admit a parcel that was gossiped well ahead of its round. Each hub decides at
        // random, so that the publisher cannot choose which hubs do.
        if is_hub
            && is_ahead(EARLY_ROUNDS - 1)
            && net.rng.usize(..council.hubs().len()) < 2 * params::INGRESS_HUBS
        {
            open.admissions.admit(parcel, None);
        }
        if is_ahead(EARLY_ROUNDS) {
            open.pool.mark(name, Standing::Early);
        }
        // Peers compute slightly different allowances during a throttle, and drop a parcel that is
        // at twice the allowance. Other peers may thus lack a parcel that is well over it, so this
        // peer accepts sets without that parcel.
        let allowance = self.flood_guard.own_allowance(ledger, round, name.slot) as u64;
        if name.is_ordinary()
            && name.claim(parcel.bytes.len()) > allowance.saturating_add(allowance / 2)
        {
            open.pool.mark(name, Standing::Excused);
        }
        self.flood_guard.weigh(ledger, parcel);

        // A peer that relays a parcel is charged against its rate limit for the further copies that
        // it asks for, because it may have inflated their number. A publisher is not charged here,
        // since the ledger counts its parcels against its share.
        let (Received { from, reach, .. }, members) = (it, ledger.roster.listed());
        let usage = || ledger.account(name.slot).usage.at(ledger.head);
        let first_hand = (reach > 0 && from == parcel.author).then(usage);
        let price = params::priced_reach(reach, members).saturating_mul(parcel.bytes.len());
        let is_paid = first_hand.is_some() || price == 0 || net.grant(Limit::Pushes, from, price);
        let (reach, holders) = (if is_paid { reach } else { 0 }, open.pool.holders(name));
        self.gossip.tree.feed(net, parcel, holders);
        self.gossip.relay(net, Ball { parcel, reach, members, holders }, first_hand);
    }

    /// As a hub, admits a publisher's parcel and acknowledges it, unless the parcel has missed the
    /// cutoff. `share` is this hub's share of the work of passing the parcel on.
    pub fn admit(&mut self, net: &mut Net, replica: &mut Replica, it: Received, share: Share) {
        let Received { from, bytes, .. } = it;
        let Ok(Header { round, name, .. }) = Header::peek(bytes) else { return };
        let is_own = !name.is_suggestion() && replica.slot(from, round) == Some(name.slot);
        if !replica.is_hub(net.me, round) || !is_own {
            return;
        } else if net.now > replica.clock.end_of(round) + params::cutoff(net.round) {
            net.counters.dropped_over_limit += 1;
            return;
        }
        let hubs = usize::from(share.1).max(LEAST_COPIES);
        let reach = replica.ledger.roster.listed().div_ceil(params::GOSSIPED_ONE_IN * hubs);
        self.take(net, replica, Received { reach, ..it });
        if let Some(open) = replica.window.open_mut(round)
            && let Some(parcel) = open.pool.spreadable(name).filter(|it| it.bytes == bytes)
            && (open.admissions.admit(parcel, Some(share))
                || net.limits.covers(net.now, Limit::Replies, from, REPLY_COST))
        {
            net.counters.admitted_parcels += 1;
            net.send_frames((from, None), Some(Class::Deadline), [Frame::Have(round, vec![name])]);
        }
    }

    /// Takes a link's announcement of parcels, and asks for those that are lacking.
    fn on_have(
        &self,
        net: &mut Net,
        replica: &mut Replica,
        from: LinkId,
        round: Round,
        names: &[ParcelId],
    ) {
        let is_heeded = net[from].source || !net[from].score.is_penalised();
        let open = replica.window.open_mut(round);
        let Some(open) = open.filter(|open| is_heeded && open.outcome().is_none()) else { return };
        let (ledger, attempt) = (&replica.ledger, open.latest_attempt(net));
        for &name in names {
            open.pool.offered(net, name, from, || {
                may_exist(ledger, (round, attempt), name)
                    && !self.bars(ledger, round, name, PARCEL_OVERHEAD_BYTES)
            });
        }
        net.note_traffic();
        net.tick_soon();
    }

    /// Sends a link the parcels that it asks for, as far as the uplink and the link's limit allow.
    pub fn on_want(
        &self,
        net: &mut Net,
        replica: &Replica,
        from: LinkId,
        round: Round,
        mut names: Vec<ParcelId>,
    ) {
        let versions = |&name: &ParcelId| replica.window.parcels(round, name);
        let bytes = names.iter().flat_map(versions).map(|parcel| parcel.bytes.len()).sum();
        let is_urgent = net.limits.covers(net.now, Limit::Urgent, net[from].peer, bytes);
        if !net.grant(Limit::Requests, net[from].peer, bytes) {
            return;
        }
        names.sort_unstable();
        names.dedup();
        for parcel in names.iter().flat_map(versions) {
            if net.backlog() >= if is_urgent { ANSWER_BACKLOG } else { SPARE_BACKLOG } {
                net.counters.dropped_over_limit += 1;
                break;
            }
            net.post_urgent(from, &Frame::Ball(0, &parcel.bytes));
        }

        net.tick_soon();
    }

    /// Watches for a flood, and asks again for the parcels that are overdue. Call this in every
    /// tick.
    pub fn advance(&mut self, net: &mut Net, replica: &mut Replica) {
        let (current, Replica { ledger, window, clock, timing, .. }) =
            (replica.current(net), replica);
        self.flood_guard.watch(net, window, ledger, current);
        let lag = self.gossip.tree.lag_if_fed(net);
        for open in window.rounds_mut() {
            // Every round waits for the seats, so a seat asks other links a little before its parent is due.
            let due = lag.map(|lag| clock.end_of(open.round) + timing.farthest + lag);
            let is_early = |due| {
                if open.seat.is_some() {
                    net.now + net.round / 4 < due
                } else {
                    net.now < due + net.round
                }
            };
            open.pool.awaits_parent = open.round <= current + 1 && due.is_some_and(is_early);
            open.pool.chase(net);
        }
    }

    /// Chooses this peer's roles on its links. Call this once a round, after closing links.
    pub fn review(&mut self, net: &mut Net, replica: &Replica) {
        self.gossip.review(net, replica);
        self.barred.review(&replica.ledger);
        net.limits.review(net.now, self.gossip.bytes_per_s.all, net.uplink.bytes_per_s());
    }
}
