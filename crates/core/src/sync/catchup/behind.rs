//! Noticing that the world is ahead, and finding whom to ask.

use super::Catchup;
use crate::chain::ledger::Ledger;
use crate::context::Context;
use crate::council::fence::Fence;
use crate::net::Net;
use crate::net::link::{Link, LinkId};
use crate::params::{FULL_MESH, QUIET_BATCH, WINDOW};
use crate::replica::Replica;
use crate::sync::bootstrap::NAMED_PEERS;
use crate::sync::fellows::Fellows;
use crate::sync::trust::Roots;
use crate::types::stats::quantile;
use crate::types::{Contact, Date, PeerId, Round, Time};
use crate::wire::{BootstrapInfo, Message};

/// How many rounds a peer makes up by asking for proofs and parcels, without a replay. More periods behind, it takes
/// no calls. One that has just come has none of the open rounds' parcels, and replays faster than it asks.
const REACH: u64 = QUIET_BATCH + 4;
const COLD_REACH: u64 = 3;
/// A peer with a swamped downlink that is further behind than this leaves it all to its replay.
const SWAMPED_REACH: u64 = 6;

impl Catchup {
    /// That of a peer which has just started.
    pub fn starting(me: Contact, roots: Roots, can_vote: bool) -> Self {
        let mut catchup = Self::new(me, roots.clone().for_peer(me.id));
        catchup.standing.can_vote = can_vote;
        catchup.find_self(&roots);
        catchup
    }

    pub fn set_can_vote(&mut self, can_vote: bool) {
        self.standing.can_vote = can_vote;
    }

    /// Takes the roots as the player gives them, which may name this peer itself.
    pub fn replace_roots(&mut self, now: Time, roots: Roots) {
        self.find_self(&roots);
        self.set_roots(now, roots.for_peer(self.bootstrap.me.id));
    }

    /// The lasting contacts are the owner's list, so a lone one is not taken for the host.
    pub fn on_owners_list(&mut self) {
        self.origin.iter_mut().for_each(|it| it.is_guests = false);
    }

    fn find_self(&mut self, roots: &Roots) {
        let me = self.bootstrap.me.id;
        self.standing.is_lasting = roots.is_lasting(me);
        self.standing.is_issuer = roots.begins_with(me);
    }

    pub fn set_contact(&mut self, me: Contact) {
        self.bootstrap.me = me;
    }

    /// The wall clock has moved on between two of the driver's turns.
    pub fn on_date(&mut self, last: Date, today: Date) {
        self.vetting.on_date(last, today);
    }

    /// Another peer is heard. If this is a member whose head has long stood still, its council may have ended.
    pub fn recheck_if_stale(&mut self, cx: &Context, ledger: &Ledger, fence: &Fence) {
        if !fence.is_new() {
            let moved = cx.progress.advanced().unwrap_or(cx.progress.started());
            self.on_contact(cx.net.now, moved, ledger);
        }
    }

    /// Sees how far the world has got, and starts or ends a replay.
    pub fn look_ahead(
        &mut self,
        cx: &mut Context,
        replica: Option<&mut Replica>,
        fence: &Fence,
        (heeds_followers, has_been_live): (bool, bool),
    ) {
        self.trace(cx, replica.as_ref().map(|it| &**it.ledger()), fence.is_new());
        replica.iter().for_each(|it| self.review_audit(cx, it.ledger(), !fence.is_known()));
        let (is_new, net) = (fence.is_new(), &mut cx.net);
        if fence.is_known() {
            self.on_fence();
        }
        self.vet(net, replica.as_ref().map(|it| &**it.ledger()), is_new);
        let Some(replica) = replica else {
            self.look_around(net, None);
            return self.pursue(net, None, is_new, &mut cx.notary);
        };
        let ledger = replica.ledger();
        let neighbours = net.neighbours.iter().map(|&id| &net[id]);
        // Followers can show a voter that its log is old, or stand in for voters that are away. But the
        // only voter is behind nobody, once it knows its fence.
        let has_say = |link: &&Link| !link.has_no_say;
        let is_sure = !heeds_followers && neighbours.clone().all(|link| link.has_no_say);
        let heads = |it: &Link| it.alive.then_some((it.heartbeat.head, it.heartbeat.early));
        let by_links = quantile(neighbours.clone().filter(has_say).filter_map(heads), 0.5)
            .or(quantile(neighbours.filter_map(heads), 0.5).filter(|_| !is_sure));
        let by_answers = quantile(self.bootstrap.heads(), 0.5).filter(|_| !is_sure);
        let elsewhere = by_links.or(by_answers.map(|head| (head, 0))).unwrap_or_default();
        let elsewhere @ (head_elsewhere, _) = elsewhere.max((ledger.head, ledger.tempo.early));
        let lag = head_elsewhere.since(ledger.head);
        // Just after a cut, the links that answer may be those that were cut off with this peer.
        let is_returning = replica.fell_behind().is_some() || ledger.head < replica.held_through();
        let target = self.target.filter(|_| is_returning && self.replayed == ledger.head);
        let to_go = lag.max(target.unwrap_or_default().since(ledger.head));
        // What it hears of the head is as old as its downlink's queue is long.
        let queue = net.inbound_queue().div_duration_f64(net.round) as u64;
        let unheard = queue.min(WINDOW / 2 - SWAMPED_REACH);
        // A quiet batch alone takes up most of the reach.
        let reach = REACH - if replica.window().is_quiet(ledger.head + 1) { 0 } else { unheard };
        let is_far = lag > reach;
        // Rounds that ended early have taken no time, and a replay brings them before a call would expire.
        let early = elsewhere.1.saturating_sub(ledger.tempo.early);
        let is_late = lag > reach + early || to_go > WINDOW + early;
        let since = replica.fell_behind().or(is_late.then_some(net.now));
        // A suspect may be evicted in the very next rounds, and would be live only for a moment.
        let is_suspect = ledger.roster.find(cx.me).is_some_and(|(_, me)| me.suspected.is_some());
        let fell_behind = since.filter(|_| to_go + unheard > WINDOW / 2 || is_suspect);
        replica.note_lag(elsewhere, fell_behind);
        let ledger = replica.ledger();
        let is_stuck = cx.progress.is_stalled(net);
        let is_lost = by_links.is_none() && !has_been_live && !fence.is_known();
        // Behind NAT and with no relay in earshot, it cannot be dialled. Those who are away depend on its calls.
        let is_heard = |addr| {
            net.links().any(|(_, it)| it.alive && it.route.is_some_and(|route| route.addr == addr))
        };
        let me = self.bootstrap.me;
        let is_hidden = ledger.members() <= FULL_MESH
            && me.relay.is_some_and(|relay| relay != me.addr && !is_heard(relay));
        let is_wary = self.is_wary(ledger);
        let is_calling = net.now < self.calling_until || self.leap.is_some();
        if is_stuck || is_wary || is_lost || is_hidden || is_calling {
            self.look_around(net, Some(ledger));
        }
        // To drop a replay would waste the pieces that are on their way, and they would be asked for again.
        let is_cold = !has_been_live || self.is_busy();
        if is_stuck
            || is_wary
            || is_far
            || (is_cold && lag > COLD_REACH)
            || self.replayed == ledger.head
        {
            self.pursue(net, Some(ledger), is_new, &mut cx.notary);
        } else {
            self.rest();
        }
    }

    /// Whether a replay is under way, and the downlink or the processor has no room for a second copy of its rounds.
    pub fn relies_on_replay(&self, net: &Net, replica: &Replica) -> bool {
        let is_far = replica.head_elsewhere() > replica.ledger().head + SWAMPED_REACH;
        self.is_busy() && (net.is_swamped() || net.is_starved()) && is_far
    }

    /// A replay has moved the head to this round.
    pub fn note_replayed(&mut self, head: Round) {
        self.replayed = head;
    }

    /// Whether the head came by a replay.
    pub fn has_just_replayed(&self, ledger: &Ledger) -> bool {
        self.replayed == ledger.head
    }

    /// Takes what a peer says of where the world is.
    pub fn on_bootstrap(
        &mut self,
        cx: &mut Context,
        own: Option<&Ledger>,
        from: PeerId,
        mut info: BootstrapInfo,
    ) {
        // A head in an earlier history says nothing of how far this one has got.
        info.head.take_if(|_| own.is_some_and(|it| it.history() > info.history));
        // Whoever answers may be the meeting point of peers that have moved.
        if own.is_some() && cx.is_stalled() {
            cx.net.send_message(from, None, Message::AddressHints(vec![self.bootstrap.me]));
        }
        self.skip.iter_mut().for_each(|skip| skip.on_heard(cx.net.now, from));
        self.fellows.on_answer(&self.roots, from, &info.peers);
        self.bootstrap.on_info(&mut cx.net, &self.roots, from, info)
    }

    /// Asks these peers where the world is.
    pub fn call(&mut self, net: &mut Net, peers: &[Contact]) {
        self.bootstrap.request(net, peers);
    }

    /// Has the next [`look_around`](Self::look_around) ask at once.
    pub fn hurry(&mut self) {
        self.bootstrap.hurry();
    }

    /// Whom a caller should ask besides this peer. `is_new` says that this has never been a member.
    pub fn introduce(
        &mut self,
        net: &mut Net,
        caller: Contact,
        current: Option<&Ledger>,
        relays: &[LinkId],
        is_new: bool,
    ) -> Vec<Contact> {
        let declaration = Some(Fellows::declaration(self.bootstrap.me, &self.roots));
        let declaration = declaration.filter(|it| is_new && it.len() <= NAMED_PEERS);
        let others = self.bootstrap.introduce(net, caller, current, relays);
        declaration.into_iter().flatten().chain(others).take(NAMED_PEERS).collect()
    }

    pub fn is_lasting(&self) -> bool {
        self.standing.is_lasting
    }

    /// The peers that its roots name, and whether each is a lasting contact.
    pub fn named(&self) -> impl Iterator<Item = (Contact, bool)> {
        self.roots.named().map(|it| (it, self.roots.is_lasting(it.id)))
    }

    pub fn has_had_an_answer(&self) -> bool {
        self.bootstrap.has_had_an_answer()
    }

    /// The heads that peers have claimed in their answers since this was last called.
    pub fn new_claims(&mut self) -> Vec<(PeerId, Round)> {
        self.bootstrap.new_claims()
    }
}
