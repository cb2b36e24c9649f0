//! How a hub passes the parcels that it admits to the feeders.
//!
//! The few hubs that took a parcel divide the feeders among them. If some of those hubs never got it, a part of
//! the world would have to find it by gossip while the whole round waits. So the others make up for them.

use std::sync::Arc;

use crate::chain::ledger::Ledger;
use crate::chain::parcel::Parcel;
use crate::net::Net;
use crate::net::hubs::Hubs;
use crate::net::pacer::{Class, RELAY_BACKLOG};
use crate::params::{FEEDER_COPIES, INGRESS_HUBS, LEAST_COPIES};
use crate::types::stats::quantile;
use crate::types::{MAX_DATAGRAM_BYTES, PeerId, Round};
use crate::wire::Frame;

/// A feeder is far from a hub if this share of the feeders are nearer.
const FAR_FEEDERS: f64 = 0.55;

/// The parcels of one round that publishers have handed to this hub.
#[derive(Default)]
pub(crate) struct Sharing {
    waiting: Vec<Share>,
    passed: Vec<Share>,
}

struct Share {
    parcel: Arc<Parcel>,
    /// This hub's place among the hubs that its publisher used, and their number.
    place: usize,
    places: usize,
}

impl Share {
    /// How many hubs come before this one in serving a feeder.
    fn turn(&self, feeder: usize) -> usize {
        (feeder + usize::from(self.parcel.hash[0]) + self.place) % self.places
    }
}

/// Sends each feeder the parcels for which this hub's turn `is_due`. They go however busy the uplink
/// is: a parcel that is drafted and does not come makes the round contested, which costs the hubs far more.
fn send(
    net: &mut Net,
    (ledger, hubs): (&Ledger, &Hubs),
    (round, shares): (Round, &[Share]),
    is_due: impl Fn(usize, PeerId) -> bool,
) {
    if shares.is_empty() {
        return;
    }
    let feeders = ledger.term(round).council.feeders().enumerate();
    for (number, feeder) in feeders.filter(|&(_, id)| !hubs.is_dead(id)) {
        let ours = shares.iter().filter(|it| is_due(it.turn(number), feeder));
        let balls = ours.map(|it| Frame::Ball(0, &it.parcel.bytes));
        net.send_frames((feeder, ledger.roster.address(feeder)), Some(Class::Feed), balls);
    }
}

impl Sharing {
    pub fn add(&mut self, parcel: &Arc<Parcel>, (place, places): (u8, u8)) {
        let (place, places) = (place.into(), usize::from(places).max(LEAST_COPIES));
        self.waiting.push(Share { parcel: parcel.clone(), place, places });
    }

    /// Whether what waits would about fill a datagram to each feeder.
    pub fn is_full(&self) -> bool {
        let bytes: usize = self.waiting.iter().map(|it| it.parcel.bytes.len()).sum();
        bytes * FEEDER_COPIES >= MAX_DATAGRAM_BYTES * INGRESS_HUBS
    }

    /// Passes on what waits. A hub whose uplink is behind leaves more to the others. One that only gives too much of it
    /// spares no far feeder a copy, since a round's last parcel there is one of its own.
    pub fn pass(&mut self, net: &mut Net, world @ (ledger, hubs): (&Ledger, &Hubs), round: Round) {
        if self.waiting.is_empty() {
            return;
        }
        let trips = ledger.term(round).council.feeders().filter_map(|id| hubs.distance(id));
        let far = quantile(trips, FAR_FEEDERS).unwrap_or_default();
        let (is_behind, is_overdrawn) = (net.backlog() >= RELAY_BACKLOG, net.uplink.is_overdrawn());
        let copies = |feeder| {
            let is_far = hubs.distance(feeder).is_none_or(|trip| trip >= far);
            if is_behind || (is_overdrawn && !is_far) { 1 } else { FEEDER_COPIES }
        };
        send(net, world, (round, &self.waiting), |turn, feeder| turn < copies(feeder));
        self.passed.append(&mut self.waiting);
    }

    /// Passes the parcels that too few hubs have reported to the rest of the feeders too.
    pub fn make_up(
        &mut self,
        net: &mut Net,
        world: (&Ledger, &Hubs),
        round: Round,
        reporters: impl Fn(&Parcel) -> usize,
    ) {
        let mut rare = std::mem::take(&mut self.passed);
        // A publisher may have claimed more hubs than it used, so the bound is this hub's own.
        rare.retain(|it| {
            reporters(&it.parcel) + FEEDER_COPIES <= it.places.min(INGRESS_HUBS)
                && net.backlog() < RELAY_BACKLOG
        });
        send(net, world, (round, &rare), |turn, _| turn >= FEEDER_COPIES);
    }
}
