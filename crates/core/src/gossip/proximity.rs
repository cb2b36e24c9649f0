//! Finding near peers to listen to, for a peer that has too few near neighbours.
//!
//! Neighbours are drawn from the whole world, so a peer in a small region has about two there.
//! Each parcel that it fetches from elsewhere costs it three long crossings, and the slowest
//! quarter of the peers sets the pace of the vote. So it asks its nearest links whom they are near,
//! tries those, and keeps whichever become its sources.
//!
//! A peer whose router has random ports has the same trouble, since most of its neighbours are
//! behind a relay for NAT. It tries random members that it can reach directly.

use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::net::link::Link;
use crate::params;
use crate::types::stats::quantile;
use crate::types::{Contact, PeerId, Time};
use crate::wire::Message;

/// The pause between searches doubles from the first to the second, until one is fruitful.
const PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(64));
/// Long enough for a handshake and a few round trips, even in an idle world.
const TRIAL: Duration = Duration::from_secs(3);
/// How many peers one search tries.
const TRIES: usize = 4;
/// This many draws find enough direct links if one member in 16 can be dialled.
const DRAWS: usize = 16 * (params::SOURCES + 1);

pub(crate) struct Proximity {
    due: Time,
    pause: Duration,
    /// How many near sources it lacked at the last search.
    lacked: usize,
    asked: Option<PeerId>,
}

/// The live direct links that are in the same neighbourhood as the nearest. There are none if that one is
/// hardly nearer than most.
fn neighbours(net: &Net) -> impl Iterator<Item = &Link> + Clone {
    let alive = net.links().map(|(_, link)| link).filter(|link| link.alive && !link.is_relayed);
    let [near, far] = [0.0, 0.8]
        .map(|share| quantile(alive.clone().map(Link::distance), share).unwrap_or_default());
    let bound = (near * 3 / 2 + net.round / 5).min(far * 2 / 5);
    alive.filter(move |link| link.distance() <= bound)
}

impl Proximity {
    pub fn new(now: Time) -> Self {
        Self { due: now + PAUSE.0, pause: PAUSE.0, lacked: usize::MAX, asked: None }
    }

    /// Keeps the links that serve, and searches if that is due. Call this once a round.
    pub fn review(&mut self, net: &mut Net, ledger: &Ledger, me: Contact, behind: bool) {
        let now = net.now;
        for link in net.links_mut().filter(|link| link.source && link.is_needed(now)) {
            link.kept_until = now + TRIAL;
        }
        // A peer that is replaying needs its uplink for other things.
        if now < self.due || behind || net.is_leaf {
            return;
        }
        let direct = net.links().filter(|(_, it)| it.is_needed(now) && !it.is_relayed).count();
        if direct <= params::SOURCES && ledger.members() > params::FULL_MESH {
            self.due = now + PAUSE.0;
            return try_random(net, ledger, me, params::SOURCES + 1 - direct);
        }
        let distances = net.links().filter_map(|(_, link)| link.round_trip.filter(|_| link.alive));
        let Some(far) = quantile(distances, 0.8) else { return };
        let near: Vec<&Link> = neighbours(net).collect();
        let lacking = params::SOURCES
            .saturating_sub(near.iter().filter(|link| link.source || net.lag.is_some()).count());
        let fruitful = lacking < std::mem::replace(&mut self.lacked, lacking) || lacking == 0;
        self.pause = if fruitful { PAUSE.0 } else { (2 * self.pause).min(PAUSE.1) };
        self.due = now + self.pause;
        // Where every link is quick, or everyone is a link, there is nothing to gain.
        if lacking == 0 || far < net.round || ledger.members() <= 2 * params::NEIGHBOURS {
            return;
        }
        let near: Vec<PeerId> = near.iter().map(|link| link.peer).collect();
        self.asked = net.rng.choice(near);
        if let Some(peer) = self.asked {
            return net.send_message(peer, None, Message::AskNeighbours);
        }
        try_random(net, ledger, me, 2 * TRIES);
    }

    /// Takes the answer of a link that was asked whom it is near.
    pub fn on_neighbours(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        me: Contact,
        from: PeerId,
        peers: &[PeerId],
    ) {
        if self.asked.take_if(|asked| *asked == from).is_some() {
            let members = peers.iter().filter_map(|&peer| ledger.roster.find(peer));
            try_out(net, me, members.map(|(_, member)| member.contact), TRIES.min(self.lacked + 1));
        }
    }
}

fn try_random(net: &mut Net, ledger: &Ledger, me: Contact, most: usize) {
    let slots = ledger.roster.draw(net.rng.u64(..), ledger.head + 1).take(DRAWS);
    let members = slots.filter_map(|slot| ledger.roster.member(slot));
    try_out(net, me, members.map(|member| member.contact), most);
}

/// Opens links to up to `most` of these peers, for long enough to judge them.
pub(super) fn try_out(
    net: &mut Net,
    me: Contact,
    contacts: impl Iterator<Item = Contact>,
    most: usize,
) {
    let direct = contacts.filter(|it| it.id != me.id && !it.needs_relay_to(me));
    let new = direct.filter(|contact| net.find(contact.id).is_none());
    for contact in new.take(most).collect::<Vec<_>>() {
        let (id, until) = (net.open(contact.id), net.now + TRIAL);
        (net[id].route, net[id].kept_until) = (Some(contact), until);
    }
}

/// Tells a peer of some near links that take listeners.
pub(crate) fn answer(net: &mut Net, to: PeerId) {
    let open = neighbours(net).filter(|link| !link.heartbeat.flags.full && link.peer != to);
    let mut peers: Vec<PeerId> = open.map(|link| link.peer).collect();
    net.rng.shuffle(&mut peers);
    peers.truncate(2 * TRIES);
    net.send_message(to, None, Message::Neighbours(peers));
}
