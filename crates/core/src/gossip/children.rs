//! A parent's side of the [trees](super::tree): how many children it can afford, and who gets the places.
//!
//! Journal 1240 has the runs behind the numbers.

use std::cmp::Reverse;
use std::sync::Arc;

use crate::chain::ledger::Ledger;
use crate::chain::parcel::Parcel;
use crate::gossip::batches::{Batch, Outflow};
use crate::net::Net;
use crate::net::link::{Link, LinkId};
use crate::net::uplink::unpack_rate;
use crate::params::GIVEN_SHARE;
use crate::types::stats::quantile;
use crate::types::{Contact, PeerId, Time};

/// The most children of any peer, so that the last is not kept waiting by the others.
const MAX_CHILDREN: usize = 8;
/// A child gives way to a peer whose [`claim`] is this much higher, as that of a line twice as fast is.
const FASTER_STEPS: u8 = 4;
/// A child that loses its place is fed until it has heard of that, for this many rounds at most.
pub(crate) const NOTICE_ROUNDS: u32 = 4;
/// The stream's rate wavers by this factor, and that must not cost a child its place.
const WAVERING: f64 = 1.07;
/// What a peer keeps back from its children for heartbeats, names, proofs and votes, and how much
/// packet headers and repairs add to a stream of parcels. Both are measured on `skyreach`.
const FIXED_BYTES_PER_S: f64 = 80e3;
const PACKET_GROWTH: f64 = 1.1;
/// With fewer places than this for each peer, trees grow deep and some peers find no parent. To provide
/// them, a peer gives up to this share of its line.
const PLACES_PER_PEER: f64 = 2.2;
const MOST_SHARE: f64 = 0.88;
/// The trees do without this share of each line, which costs them a level, before any peer goes over its usual share.
const BORNE_SHORTAGE: f64 = 0.1;
/// A stream that the mean line cannot carry this many times is a burst, which admission will soon end.
const LEAST_STREAMS: f64 = 2.6;
/// The share of its line that a hub gives to children that have random ports. A guess.
const HUBS_SHARE: f64 = 0.35;
/// What is remembered of the stream's peak halves in 46 rounds.
const PEAK_FADE: f64 = 0.985;

#[derive(Default)]
pub(crate) struct Children {
    /// The links that it pushes to: its children, the most useful first, and then those that have had notice.
    served: Vec<LinkId>,
    /// The latter, each with the end of its notice.
    dismissed: Vec<(LinkId, Time)>,
    outflow: Outflow,
    /// The least [`claim`] that a new child must have.
    pub least_claim: u8,
    /// Whether this peer is a feeder of any council. It then pushes only that council's rounds.
    is_feeder: bool,
    /// The most that the stream has lately been, which the trees are shaped for.
    peak_bytes_per_s: f64,
}

/// Whether a member has a direct path only to those that can be dialled.
pub(crate) fn has_random_ports(ledger: &Ledger, id: PeerId) -> bool {
    ledger.roster.address(id).is_some_and(|it| it.addr.port() == Contact::RANDOM_PORTS)
}

/// How strong a claim a `child` with this packed uplink has to a place at a `parent`. Seats come first, since each round
/// waits for them, and then fast lines, which can have children of their own. A feeder's children outlast councils.
pub(crate) fn claim(ledger: &Ledger, parent: PeerId, (child, uplink): (PeerId, u8)) -> u8 {
    let comes_first = ledger.has_seat(child) && !ledger.is_feeder(parent);
    uplink / 2 + 128 * u8::from(comes_first)
}

/// The mean of all uplinks in bytes a second, as most neighbours reckon it.
fn mean_uplink(net: &Net) -> f64 {
    let means = net.witnesses().filter(|link| link.alive).map(|link| link.heartbeat.mean_uplink);
    quantile(means.filter(|&packed| packed > 0), 0.5).map_or(f64::MAX, unpack_rate)
}

/// The largest stream that trees are shaped for, in bytes a second.
pub(crate) fn largest_stream(net: &Net) -> f64 {
    mean_uplink(net) / LEAST_STREAMS
}

impl Children {
    pub fn is_empty(&self) -> bool {
        self.served.is_empty()
    }

    /// Takes a parcel that is new here.
    pub fn feed(&mut self, parcel: &Arc<Parcel>, is_its_feeder: bool) {
        if (is_its_feeder || !self.is_feeder) && !self.is_empty() {
            self.outflow.add(parcel.clone());
        }
    }

    /// Pushes those parcels. Call this in every tick.
    pub fn push(&mut self, net: &mut Net) {
        // A child that has another parent gets everything twice until this.
        self.served.retain(|&id| net[id].heartbeat.flags.wants_feed);
        self.outflow.send(net, &self.served);
    }

    /// A batch that was lately pushed to a link.
    pub fn sent(&self, to: LinkId, number: u16) -> Option<&Batch> {
        self.outflow.get(number).filter(|_| self.served.contains(&to))
    }

    /// How many children this peer has uplink for. It keeps to its usual share of the line, unless the trees
    /// would then have too few places for all. A limit that its player has set always holds.
    fn streams(&self, net: &Net) -> f64 {
        let mean = if net.uplink.cap.is_some() { f64::MAX } else { mean_uplink(net) };
        let stream = self.peak_bytes_per_s.min(mean / LEAST_STREAMS).max(1.0) * PACKET_GROWTH;
        let needed = (PLACES_PER_PEER * stream + FIXED_BYTES_PER_S) / mean - BORNE_SHORTAGE;
        let share = needed.clamp(GIVEN_SHARE, MOST_SHARE) * net.uplink.duty().1;
        (net.uplink.offered_bytes_per_s() * share - FIXED_BYTES_PER_S) / stream
    }

    /// Gives out the places for a stream of so many `bytes_per_s`, among the `level` links, by their claims.
    /// Call this once a round.
    pub fn review(
        &mut self,
        net: &mut Net,
        (ledger, me): (&Ledger, PeerId),
        level: &[LinkId],
        (bytes_per_s, is_behind): (f64, bool),
    ) {
        self.is_feeder = ledger.is_feeder(me);
        self.peak_bytes_per_s = bytes_per_s.max(self.peak_bytes_per_s * PEAK_FADE);
        let is_hub = ledger.shifts().any(|it| it.has_ingress() && it.is_hub(me));
        // What a hub does not push to a peer with random ports, it or another carries there as a relay, at a higher cost.
        let is_last_resort = is_hub && !self.is_feeder;
        let streams = if is_behind || net.is_leaf {
            0.0
        } else if is_last_resort {
            let given = net.uplink.capped_bytes_per_s() * HUBS_SHARE * net.uplink.duty().1;
            given / (self.peak_bytes_per_s.max(1.0) * PACKET_GROWTH)
        } else {
            self.streams(net)
        };
        let before = Vec::from_iter(level.iter().copied().filter(|&id| net[id].child));
        let room = before.len().clamp(streams as usize, (streams * WAVERING) as usize);
        let room = room.min(MAX_CHILDREN);

        let may_ask = |link: &Link| {
            (!self.is_feeder || ledger.may_follow_feeders(link.peer))
                && (!is_last_resort || has_random_ports(ledger, link.peer))
        };
        let asks = |id: &LinkId| net[*id].heartbeat.flags.wants_feed && may_ask(&net[*id]);
        let claim = |link: &Link| {
            claim(ledger, me, (link.peer, link.heartbeat.uplink))
                .saturating_add(FASTER_STEPS * u8::from(link.child))
        };
        let mut children = Vec::from_iter(level.iter().copied().filter(asks));
        children.sort_by_cached_key(|&id| (Reverse(claim(&net[id])), net[id].distance()));
        let refused = children.split_off(room.min(children.len()));
        self.dismissed
            .retain(|(id, end)| net.now < *end && level.contains(id) && !children.contains(id));
        let end = net.now + net.round * NOTICE_ROUNDS;
        self.dismissed.extend(refused.iter().filter(|id| before.contains(id)).map(|&id| (id, end)));
        net.links_mut().for_each(|link| link.child = false);
        children.iter().for_each(|&id| net[id].child = true);
        children.iter().filter(|id| !before.contains(id)).for_each(|&id| net[id].heartbeat_soon());
        let weakest = children.iter().map(|&id| claim(&net[id]).saturating_add(1)).min();
        self.least_claim = if children.len() < room { 0 } else { weakest.unwrap_or(u8::MAX) };
        self.served = children;
        self.served.extend(self.dismissed.iter().map(|&(id, _)| id));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::net::uplink::pack_rate;

    /// The most children that a line keeps among the reference lines.
    fn kept(mbit_s: f64, peak_bytes_per_s: f64, cap: Option<f64>) -> usize {
        let mut net = Net::new(Time(0), Duration::from_millis(100), 0);
        net.uplink.measure_as(0.9 * mbit_s * 125e3);
        net.uplink.cap = cap;
        let id = net.open(PeerId([1; 32]));
        net.neighbours.push(id);
        (net[id].alive, net[id].heartbeat.mean_uplink) = (true, pack_rate(3.8e6));
        (Children { peak_bytes_per_s, ..Children::default() }.streams(&net) * WAVERING) as usize
    }

    #[test]
    fn a_parent_gives_over_half_of_its_line_only_if_the_trees_need_it_and_its_player_lets_it() {
        assert_eq!([5.0, 15.0].map(|line| kept(line, 300e3, None)), [0, 2]);
        assert_eq!(kept(50.0, 730e3, None), 3);
        assert_eq!(kept(50.0, 1350e3, None), 3);
        assert_eq!(kept(50.0, 1350e3, Some(2e6)), 1);
    }
}
