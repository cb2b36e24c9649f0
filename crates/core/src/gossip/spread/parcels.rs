//! The parcels of open rounds: which are worth checking, keeping them, and passing them on.

use std::sync::Arc;
use std::time::Duration;

use super::Spread;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{
    HELLO_INDEX, Header, MAX_HELLO_BYTES, PARCEL_OVERHEAD_BYTES, Parcel, ParcelId,
};
use crate::context::Context;
use crate::council::draft;
use crate::council::suggestion::{attempt_of, suggesters};
use crate::gossip::pool::{Novelty, Pool};
use crate::gossip::push::{Ball, Gossip};
use crate::net::link::LinkId;
use crate::net::pacer::{ANSWER_BACKLOG, PACKET_OVERHEAD_BYTES, SPARE_BACKLOG};
use crate::params;
use crate::replica::Replica;
use crate::types::{PeerId, Round};
use crate::vote::Attempt;
use crate::wire::Frame;

/// How often one peer may have a forged parcel checked.
pub(super) const FORGERY_COST: Duration = Duration::from_millis(100);

/// A link that asks for a parcel is taken to depend on asking for this many rounds.
const PULLING_ROUNDS: u32 = 2;

/// A hub admits a parcel that gossip brings it this many rounds before the end of its round.
const WATCHED_ROUNDS: u32 = params::EARLY_ROUNDS - 1;
/// The two versions that prove an equivocation, and one that hubs may have drafted.
const MAX_VERSIONS: usize = 3;

/// The peer that sent a frame, and the link to it if there is one.
type Sender = (PeerId, Option<LinkId>);

/// Whether a parcel of an open round can have this name, if no attempt is later than `latest`.
fn may_exist(ledger: &Ledger, (round, latest): (Round, Attempt), name: ParcelId) -> bool {
    if let Some(attempt) = attempt_of(name) {
        return attempt <= latest && suggesters(ledger, round, attempt).contains(&name.slot);
    }
    let may_greet = || name.index == HELLO_INDEX && round >= ledger.account(name.slot).next_hello;
    (name.index < ledger.limits.parcels_per_round.into() || may_greet())
        && ledger.roster.active(name.slot, round).is_some()
}

impl Spread {
    /// Takes a ball that a link wants pushed on. Where hubs draft, none would take what a publisher begins to gossip
    /// this late. It would fill the lines and divide the seats, and no ledger would charge its publisher for that.
    pub fn on_push(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from @ (sender, _): Sender,
        ball @ (_, bytes): (u32, &[u8]),
    ) {
        if let Ok(header @ Header { round, name, .. }) = Header::peek(bytes)
            && name.is_ordinary()
            && replica.window().open(round).is_some()
            && replica.ledger().term(round).council.has_ingress()
            && replica.slot(sender, round) == Some(name.slot)
            && replica.clock().end_of(round) < cx.net.now + cx.net.round * WATCHED_ROUNDS
        {
            cx.net.counters.dropped_over_limit += 1;
            return Self::turn_away(replica, sender, header, bytes);
        }
        self.on_ball(cx, replica, from, ball, &[]);
    }

    /// Takes the version of a guest's tender that this peer has chosen, and sends it to everyone. Returns whether it was kept.
    pub fn place(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from: PeerId,
        bytes: &[u8],
    ) -> bool {
        let kept = |replica: &Replica| {
            let Header { round, name, .. } = Header::peek(bytes).ok()?;
            replica
                .window()
                .open(round)?
                .pool
                .spreadable(name)
                .filter(|it| it.bytes == bytes)
                .cloned()
        };
        if kept(replica).is_some() {
            return false;
        }
        self.on_ball(cx, replica, (from, None), (0, bytes), &[]);
        let Some(parcel) = kept(replica) else { return false };
        self.gossip.push_placed(&mut cx.net, parcel, replica.ledger().roster.listed());
        true
    }

    /// `authentic` are parcels whose signatures have been checked already.
    pub fn on_ball(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from @ (sender, link): Sender,
        (reach, bytes): (u32, &[u8]),
        authentic: &[Arc<Parcel>],
    ) {
        let Ok(header @ Header { round, name, .. }) = Header::peek(bytes) else {
            cx.net.counters.dropped_malformed += 1;
            return;
        };
        if replica.window().open(round).is_none() {
            return self.on_late(cx, replica, sender, header, bytes);
        }
        if !self.screen(cx, replica, from, header, bytes) {
            return;
        }
        let net = &mut cx.net;
        let ledger = replica.ledger();
        let author = ledger.roster.active(name.slot, round).map(|member| member.contact.id);
        let checked =
            authentic.iter().find(|it| it.header.name == name && it.bytes == bytes).cloned();
        let Some(parcel) =
            checked.or_else(|| cx.shared.verify(&ledger.scope(round), author?, bytes))
        else {
            link.into_iter().for_each(|link| net[link].score.on_forgery());
            net.counters.dropped_forged += 1;
            cx.rate_limits.forgeries.covers(net.now, sender, FORGERY_COST);
            return;
        };
        self.keep(cx, replica, from, reach as usize, &parcel);
        cx.ticks.note_traffic(&cx.net);
        cx.tick_soon();
    }

    /// Whether a parcel of an open round is worth checking. If not, it counts why.
    fn screen(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        (sender, from): Sender,
        header: Header,
        bytes: &[u8],
    ) -> bool {
        let net = &mut cx.net;
        let ((ledger, _, window), Header { round, name, .. }) = (replica.split(), header);
        let Some(open) = window.open_mut(round) else { return false };
        let is_vital = name.index == HELLO_INDEX
            && (ledger.roster.has_vote_key(name.slot) || ledger.roster.has_turn(name.slot, round));
        let novelty = open.pool.examine((name, is_vital), bytes, from);
        if novelty == Novelty::Duplicate {
            net.counters.duplicate_bytes += bytes.len() as u64;
            return false;
        }
        let needed = novelty == Novelty::Needed;
        let first_hand =
            ledger.roster.active(name.slot, round).is_some_and(|it| it.contact.id == sender);
        // Peers differ on what is barred, and a round waits for all that any hub has admitted. So where hubs draft, an
        // equivocator is refused only at first hand, and a throttle spares the trees until they carry all that the world may.
        let council = &ledger.term(round).council;
        let may_be_admitted = || {
            council.has_ingress() && !first_hand && open.pool.versions(name).count() < MAX_VERSIONS
        };
        let is_spared = || {
            let is_fed = from.is_some_and(|link| net[link].parent)
                || (council.is_feeder(cx.me) && council.is_hub(sender));
            may_be_admitted()
                && (open.draft.lists(name)
                    || open.redraft.lists(name)
                    || (is_fed && open.pool.bytes() < ledger.limits.capacity_per_round))
        };
        let barred = !needed
            && ((first_hand && self.flood_guard.shuns(ledger, round, name, bytes.len()))
                || (self.barred.bars(round, name) && !may_be_admitted())
                || (self.flood_guard.bars(ledger, round, name, bytes.len()) && !is_spared()));
        if barred {
            open.pool.answered(net, name, None);
        }
        // The sender may have had a return that this peer lacks.
        let is_member = ledger.roster.active(name.slot, round).is_some();
        let excess = novelty == Novelty::NoRoom
            || (name.index == HELLO_INDEX && bytes.len() > MAX_HELLO_BYTES && !needed)
            || !((needed && name.index == HELLO_INDEX && is_member)
                || may_exist(ledger, (round, open.latest_attempt(net)), name));
        // What its own publisher hands over this late cannot reach all in time for the second
        // attempt, and would divide that one too.
        let divisive = !needed
            && ledger.members() > params::FULL_MESH
            && open.ended.is_some_and(|end| net.now.since(end) > cx.timing.stable_age)
            && first_hand
            && !name.is_suggestion();
        let dropped = barred || excess || divisive;
        net.counters.dropped_over_limit += u64::from(dropped);
        if divisive && !barred && !excess {
            Self::turn_away(replica, sender, header, bytes);
        }
        !dropped
    }

    /// Adds an authentic parcel to its round, and passes it on.
    fn keep(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        (sender, from): Sender,
        mut reach: usize,
        parcel: &Arc<Parcel>,
    ) {
        let net = &mut cx.net;
        let Header { round, name, .. } = parcel.header;
        let is_hub = replica.is_hub(cx.me, round);
        let (ledger, clock, window) = replica.split();
        let ahead = clock.end_of(round).since(net.now);
        let Some(open) = window.open_mut(round) else { return };
        let council = &ledger.term(round).council;
        let is_barred = (self.barred.bars(round, name) && !council.has_ingress())
            || self.flood_guard.bars(ledger, round, name, parcel.bytes.len());
        let insert =
            if is_barred && council.has_ingress() { Pool::insert_barred } else { Pool::insert };
        let is_first = insert(&mut open.pool, net, parcel.clone(), from);
        if (is_barred || !is_first) && name.is_ordinary() && council.has_ingress() {
            self.gossip.tree.feed(parcel, council.is_feeder(cx.me));
            self.gossip.announce(net, parcel, open.pool.holders(name));
            open.pool.set_aside_one(name);
        }
        if !is_first {
            // A hello with two versions is left out of this round, by all who hear of that.
            let is_two_faced = name.index == HELLO_INDEX && open.pool.spreadable(name).is_some();
            if is_two_faced {
                open.pool.set_aside_one(name);
            }
            if is_two_faced
                || open.suggestions.on_equivocation(name)
                || self.barred.convict((ledger, window), parcel)
            {
                Gossip::expose(net, window.parcels(round, name));
            }
        } else if is_barred {
            open.pool.set_aside_one(name);
        } else {
            let attempt = open.seat.as_ref().map(|_| open.attempt());
            open.suggestions.on_parcel(&mut open.pool, name, attempt);
            // A publisher that the hubs have failed gossips its parcels, well ahead of their round.
            if ahead >= net.round * WATCHED_ROUNDS && !name.is_suggestion() {
                if is_hub
                    && draft::is_watched(&parcel.hash, cx.sample_seed, council, net.is_starved())
                {
                    open.admissions.admit(parcel, None);
                }
                if ahead >= net.round * params::EARLY_ROUNDS {
                    open.pool.mark_early(name);
                }
            }
            self.flood_guard.weigh(ledger, parcel);
            let usage = || ledger.account(name.slot).usage.at(ledger.period());
            let first_hand = (reach > 0 && sender == parcel.author).then(usage);
            // A relay may have inflated the reach. A publisher answers for its own to the world.
            let copies = if first_hand.is_some() {
                0
            } else {
                params::priced_reach(reach, ledger.roster.listed())
            };
            if copies > 0
                && !cx.rate_limits.pushes.grant(
                    net,
                    sender,
                    copies.saturating_mul(parcel.bytes.len()),
                )
            {
                reach = 0;
            }
            let ball = Ball { parcel, reach, members: ledger.roster.listed() };
            self.gossip.tree.feed(parcel, council.is_feeder(cx.me));
            self.gossip.relay(net, ball, first_hand, open.pool.holders(name));
        }
    }

    pub(super) fn on_have(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from: LinkId,
        round: Round,
        names: &[ParcelId],
    ) {
        let (ledger, _, window) = replica.split();
        let Some(open) = window.open_mut(round).filter(|open| open.outcome().is_none()) else {
            return;
        };
        if cx.net[from].score.is_penalised() && !cx.net[from].source {
            return;
        }
        let attempt = open.latest_attempt(&cx.net);
        for &name in names {
            let is_barred = || {
                (self.barred.bars(round, name) && !ledger.term(round).council.has_ingress())
                    || self.flood_guard.bars(ledger, round, name, PARCEL_OVERHEAD_BYTES)
            };
            let possible = || {
                may_exist(ledger, (round, attempt), name)
                    && (!is_barred() || open.draft.lists(name) || open.redraft.lists(name))
            };
            open.pool.offered(&mut cx.net, name, from, possible);
        }
        cx.ticks.note_traffic(&cx.net);
        cx.tick_soon();
    }

    pub fn on_want(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        from: LinkId,
        round: Round,
        mut names: Vec<ParcelId>,
    ) {
        let net = &mut cx.net;
        let versions = |&name: &ParcelId| replica.window().parcels(round, name);
        let bytes = names.iter().flat_map(versions).map(|parcel| parcel.bytes.len()).sum();
        let (asker, rate_limits) = (net[from].peer, &mut cx.rate_limits);
        let urgent = rate_limits.urgent.covers(net.now, asker, bytes);
        if !rate_limits.requests.grant(net, asker, bytes) {
            return;
        }
        names.sort_unstable();
        names.dedup();
        for parcel in names.iter().flat_map(versions) {
            if net.backlog() >= if urgent { ANSWER_BACKLOG } else { SPARE_BACKLOG } {
                net.counters.dropped_over_limit += 1;
                break;
            }
            let reach = self.gossip.reach_to_repair(from, parcel, replica.ledger().roster.listed());
            net.post(from, &Frame::Ball(reach as u32, &parcel.bytes));
        }
        (net[from].urgent, net[from].pulls_until) = (true, net.now + net.round * PULLING_ROUNDS);
        cx.tick_soon();
    }

    pub fn on_batch(&mut self, cx: &mut Context, from: LinkId, number: u16) {
        self.gossip.tree.on_batch(&cx.net, from, number);
        cx.tick_soon();
    }

    /// Sends a child a batch again, at once.
    pub fn on_resend(&self, cx: &mut Context, from: LinkId, number: u16) {
        let (child, net) = (cx.net[from].peer, &mut cx.net);
        if let Some(batch) = self.gossip.tree.children.sent(from, number)
            && cx.rate_limits.urgent.grant(net, child, batch.bytes + PACKET_OVERHEAD_BYTES)
            && net.backlog() < ANSWER_BACKLOG
        {
            batch.post(net, from, number);
            net.flush(from);
        }
    }
}
