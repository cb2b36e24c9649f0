//! Bringing every parcel and proof to this peer and on to others, and keeping out those that do harm.
//!
//! - [`parcels`] checks, keeps and serves the parcels of open rounds, which wait in [`arrivals`] for the tick.
//! - [`proofs`] pushes and pulls proofs.
//! - [`ahead`] keeps both for a starved peer, until their rounds open.
//! - [`late`] reports the parcels that missed their rounds.
//! - [`flood`] and [`equivocation`] say whose parcels go no further.

mod ahead;
mod arrivals;
mod equivocation;
pub(crate) mod flood;
mod late;
mod parcels;
mod proofs;

use std::sync::Arc;

use self::ahead::Ahead;
use self::arrivals::Arrivals;
use self::equivocation::Equivocators;
use self::flood::FloodGuard;
use self::late::Late;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Header, Parcel};
use crate::context::Context;
use crate::council::window::Window;
use crate::gossip::introductions::Introductions;
use crate::gossip::proximity::Proximity;
use crate::gossip::push::Gossip;
use crate::net::Net;
use crate::net::hubs::Hubs;
use crate::net::link::LinkId;
use crate::params::FULL_MESH;
use crate::replica::Replica;
use crate::sync::catchup::Catchup;
use crate::types::{Contact, PeerId, Round, Time};
use crate::wire::Message;

/// How many parcels a peer names to a neighbour that has restarted, in each period. They fit a datagram.
const MOST_BRIEFED: usize = 128;

pub(crate) struct Spread {
    gossip: Gossip,
    proximity: Proximity,
    introductions: Introductions,
    flood_guard: FloodGuard,
    barred: Equivocators,
    arrivals: Arrivals,
    pub ahead: Ahead,
    late: Late,
    /// The furthest head that a link had claimed a round ago.
    furthest_head: Round,
}

impl Spread {
    pub fn new(now: Time) -> Self {
        Self {
            gossip: Gossip::new(now),
            proximity: Proximity::new(now),
            introductions: Introductions::default(),
            flood_guard: FloodGuard::default(),
            barred: Equivocators::default(),
            arrivals: Arrivals::default(),
            ahead: Ahead::default(),
            late: Late::default(),
            furthest_head: Round(0),
        }
    }

    pub fn gossip(&self) -> &Gossip {
        &self.gossip
    }

    pub fn flood_guard(&self) -> &FloodGuard {
        &self.flood_guard
    }

    /// Chooses sources, listeners and a parent. Call this once a round.
    pub fn review(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        (hubs, catchup): (&Hubs, &Catchup),
        me: Contact,
    ) {
        let (ledger, net) = (replica.ledger(), &mut cx.net);
        let round = replica.clock().read(net.now).0;
        let serves_none = replica.fell_behind().is_some() || !hubs.is_at_work(cx.me);
        self.gossip.review(net, (ledger, hubs), (cx.me, round), serves_none);
        self.proximity.review(net, ledger, me, catchup.is_busy());
        if !catchup.is_busy() {
            self.introductions.review(net, ledger, hubs);
        }
        self.barred.review(ledger);
        if ledger.roster.listed() <= FULL_MESH && cx.is_stalled() {
            Self::brief_restarted(&mut cx.net, replica.window());
        }
    }

    /// Tells the neighbours that have restarted of the parcels that a stalled world waits to seal. Those that came while
    /// they were away would otherwise divide the seats, once they vote.
    fn brief_restarted(net: &mut Net, window: &Window) {
        let unsealed = window.touched().filter(|it| it.proof.is_none());
        let headers = unsealed.flat_map(|it| it.pool.kept()).map(|it| it.header);
        let names = headers.filter(|it| !it.name.is_suggestion()).map(|it| (it.round, it.name));
        let names = Vec::from_iter(names.take(MOST_BRIEFED));
        for id in net.neighbours.clone() {
            if net[id].alive && !net[id].heartbeat.flags.serving {
                net[id].haves.extend(&names);
            }
        }
    }

    /// Decides whether this peer's own parcels go to hubs, and how far ahead. Call this once a round.
    pub fn review_ingress(&mut self, cx: &Context, replica: &Replica, hubs: &Hubs) {
        let round = replica.clock().read(cx.net.now).0;
        self.gossip.ingress.review(&cx.net, (replica.ledger(), hubs), round, cx.timing.stable_age);
    }

    pub fn on_neighbours(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        (me, from): (Contact, PeerId),
        peers: &[PeerId],
    ) {
        self.proximity.on_neighbours(net, ledger, me, from, peers);
        self.introductions.on_answer(net, ledger, (me, from), peers);
    }

    /// Takes a warning that the stream has multiplied.
    pub fn on_surge(&mut self, net: &mut Net, world: (&Ledger, &Hubs), from: PeerId, rate: u8) {
        self.gossip.surge.on_warning(net, world, from, rate);
    }

    /// Looks for a flood in the open rounds. Returns whether seats may differ on whose parcels are barred.
    pub fn watch(
        &mut self,
        net: &mut Net,
        window: &mut Window,
        ledger: &Ledger,
        current: Round,
    ) -> bool {
        self.flood_guard.watch(net, window, ledger, current);
        self.flood_guard.is_throttled(ledger) || self.barred.is_unsettled(ledger)
    }

    /// Takes a parcel of this peer's own events, which leaves with the next [`send_own`](Self::send_own).
    pub fn publish(&mut self, ledger: &Ledger, parcel: Arc<Parcel>) {
        self.flood_guard.weigh(ledger, &parcel);
        self.gossip.publish(parcel);
    }

    /// See [`Gossip::send_surely`].
    pub fn send_surely(&mut self, net: &mut Net, id: LinkId, message: Message) {
        self.gossip.send_surely(net, id, message);
    }

    pub fn send_own(&mut self, net: &mut Net, ledger: &Ledger, hubs: &Hubs) {
        self.gossip.send_own(net, (ledger, hubs));
    }

    /// Pushes new parcels to this peer's children, and asks its parent for what was lost. Call this in every tick.
    pub fn tend_tree(&mut self, net: &mut Net) {
        self.gossip.tree.tick(net);
    }

    /// The first of those parcels that no hub has acknowledged in time.
    pub fn take_overdue(&mut self, net: &Net) -> Option<Header> {
        self.gossip.ingress.overdue(net)
    }

    /// Whether the hubs that took its parcels in flight have just been found to be failing.
    pub fn take_hubs_failure(&mut self) -> bool {
        std::mem::take(&mut self.gossip.ingress.has_just_failed)
    }

    /// The hubs have failed this peer, so it gossips its parcels itself for a while.
    pub fn bypass_hubs(&mut self, net: &Net) {
        self.gossip.ingress.give_up(net);
    }

    /// Gossips a parcel of this peer's own that no hub takes, such as a suggestion.
    pub fn push(&mut self, net: &mut Net, parcel: &Parcel, ledger: &Ledger) {
        self.gossip.push(net, parcel, ledger.roster.listed());
    }

    /// Tells its listeners of a parcel again.
    pub fn announce(&self, net: &mut Net, parcel: &Parcel) {
        self.gossip.announce(net, parcel, &[]);
    }

    /// Gossips this peer's hello, unless its round has one already.
    pub fn push_hello(&mut self, net: &mut Net, replica: &mut Replica, hello: Parcel) {
        let (ledger, _, window) = replica.split();
        if let Some(open) = window.open_mut(hello.header.round)
            && open.pool.versions(hello.header.name).next().is_none()
        {
            self.push(net, &hello, ledger);
            open.pool.insert(net, hello.into(), None);
        }
    }
}
