//! What the peers' lines did for others: for the rest of the household, and as relays.

use super::measure::View;
use super::upload::divide;
use crate::history::Meter;
use crate::link::OtherTally;
use crate::report::{OtherTraffic, Relays};

impl View<'_> {
    pub fn other_traffic(&self) -> OtherTraffic {
        let tallies = |peer| self.meters(peer).map(|it| it.other).filter(|it| it.offered > 0);
        let peers = || 0..self.peers.len();
        let seconds = || peers().flat_map(tallies);
        let all = seconds().fold(OtherTally::default(), OtherTally::plus);
        let homes = peers().filter_map(|peer| tallies(peer).reduce(OtherTally::plus));
        let share = |it: OtherTally| divide(it.carried as f64, it.offered as f64);
        let queue_ms = |it: OtherTally| divide(it.waited_us as f64 / 1e3, it.carried as f64);
        OtherTraffic {
            packets: all.offered,
            mbit_s: divide(all.bytes() as f64 * 8e-6, seconds().count() as f64),
            carried_share: share(all),
            worst_carried_share: homes.map(share).reduce(f64::min).unwrap_or(0.0),
            queue_ms: queue_ms(all),
            worst_queue_ms: seconds().map(queue_ms).fold(0.0, f64::max),
        }
    }

    pub fn relays(&self) -> Relays {
        let (seconds, peers) = (self.seconds(), || 0..self.peers.len());
        let carried = |peer| self.meters(peer).map(|it| it.relayed_bytes).sum::<u64>() as f64;
        let refused = peers().flat_map(|peer| self.meters(peer)).map(|it| it.relay_refused_bytes);
        let (all, refused) = (peers().map(carried).sum(), refused.sum::<u64>() as f64);
        let uploads = self.peers.iter().map(|(_, stream, _)| stream.uploads.iter());
        let sent: u64 = uploads
            .flat_map(|it| it.take(seconds.end).skip(seconds.start))
            .map(|it| it.bytes)
            .sum();
        let mbit_s = |bytes| divide(bytes * 8e-6, seconds.len() as f64);
        Relays {
            mbit_s: mbit_s(all),
            busiest_mbit_s: mbit_s(peers().map(carried).fold(0.0, f64::max)),
            share_of_bytes: divide(all, sent as f64),
            refused_share: divide(refused, all + refused),
        }
    }

    /// The readings of the group's `nth` peer, in the whole seconds of the window.
    fn meters(&self, nth: usize) -> impl Iterator<Item = &Meter> {
        let (seconds, (_, stream, _)) = (self.seconds(), self.peers[nth]);
        stream.meters.iter().filter(move |(at, _)| seconds.contains(at)).map(|(_, meter)| meter)
    }
}
