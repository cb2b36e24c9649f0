//! What the network does to a packet. The simulator and the swarm share this model.
//!
//! A packet waits in its sender's uplink queue, may be lost, crosses the sender's access line, the
//! backbone between the two regions and the receiver's access line, and waits in the receiver's
//! downlink queue. Each peer owns one [`Link`]; nothing is shared, so peers can be in different
//! threads or processes. Times are microseconds on any clock that never goes back.

mod other;

use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use other::Flow;
pub use other::{OtherTally, OtherTraffic};

/// What all peers share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Network {
    /// The round trip between each two regions, without access lines. A square table.
    pub round_trips_us: Vec<Vec<u64>>,
    /// The mean of an exponential delay that is drawn for each packet.
    pub jitter_us: u64,
    /// The share of packets that are held back, on top of the reordering that jitter causes.
    pub reorder: f64,
    /// How long they are held.
    pub reorder_us: u64,
    /// The share of packets that arrive twice.
    pub duplicate: f64,
}

/// Where a peer is: all that a sender needs to know of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// An index into [`Network::round_trips_us`].
    pub region: usize,
    /// What its access line adds, each way.
    pub access_us: u64,
}

/// The quality of one peer's connection. The default is perfect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// The uplink's capacity, if it is limited.
    pub up_bits_per_s: Option<u64>,
    /// The downlink's capacity, if it is limited.
    pub down_bits_per_s: Option<u64>,
    /// A packet that would wait longer than this in either queue is dropped.
    pub queue_us: u64,
    /// The share of sent packets that are lost, each independently.
    pub loss: f64,
    /// The same for packets that arrive.
    pub down_loss: f64,
    /// Added to the delay of what is sent.
    pub delay_us: u64,
    /// The share of packets that are lost during a burst, in both directions.
    pub burst_loss: f64,
    /// The share of the time that bursts take.
    pub burst_share: f64,
    /// The mean length of such a burst. Bursts and the calm between them are exponential.
    pub burst_us: u64,
    /// What else uses the uplink.
    pub other_traffic: Option<OtherTraffic>,
}

/// What became of a sent packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The uplink's queue was full, so it never left.
    Overflowed,
    /// It left, and was lost on the way.
    Lost,
    /// It reaches the receiver's downlink at this time.
    Arrives(u64),
    /// It reaches the receiver's downlink at both these times.
    ArrivesTwice(u64, u64),
}

/// One peer's end of the network.
#[derive(Clone, Debug)]
pub struct Link {
    site: Site,
    line: Line,
    up: Queue,
    down: Queue,
    other: Option<Flow>,
    other_tally: OtherTally,
    in_burst: bool,
    weather_changes_us: u64,
    rng: Xoshiro256PlusPlus,
}

/// A drop-tail queue in front of a wire. It counts nanoseconds so that fast wires are not free.
#[derive(Clone, Copy, Debug, Default)]
struct Queue {
    idle_at_ns: u64,
}

impl Network {
    /// The least time that a packet takes between two sites.
    pub fn delay_us(&self, from: Site, to: Site) -> u64 {
        from.access_us + self.round_trips_us[from.region][to.region] / 2 + to.access_us
    }
}

impl Fate {
    /// The times at which the packet arrives: none, one or two.
    pub fn arrivals(self) -> impl Iterator<Item = u64> {
        let times = match self {
            Self::Overflowed | Self::Lost => [None, None],
            Self::Arrives(at) => [Some(at), None],
            Self::ArrivesTwice(first, second) => [Some(first), Some(second)],
        };
        times.into_iter().flatten()
    }
}

impl Link {
    /// An idle link, whose losses and delays follow from `seed`.
    pub fn new(site: Site, line: Line, seed: u64) -> Self {
        let (up, down, other_tally) = Default::default();
        let other = line.other_traffic.map(|kind| Flow::new(0, kind));
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            site,
            line,
            up,
            down,
            other,
            other_tally,
            in_burst: true,
            weather_changes_us: 0,
            rng,
        }
    }

    /// Changes the connection's quality. Packets that are already queued keep their times.
    pub fn set_line(&mut self, now_us: u64, line: Line) {
        self.play_other_traffic(now_us);
        if line.other_traffic != self.other.as_ref().map(|flow| flow.kind) {
            self.other = line.other_traffic.map(|kind| Flow::new(now_us, kind));
        }
        (self.line, self.in_burst, self.weather_changes_us) = (line, true, now_us);
    }

    /// How the other traffic on the uplink has fared since this was last asked.
    pub fn take_other_tally(&mut self, now_us: u64) -> OtherTally {
        self.play_other_traffic(now_us);
        std::mem::take(&mut self.other_tally)
    }

    fn play_other_traffic(&mut self, now_us: u64) {
        if let Some(flow) = &mut self.other {
            flow.play(now_us, &self.line, &mut self.up, &mut self.other_tally, &mut self.rng);
        }
    }

    /// Sends a packet of `wire_bytes`, headers included. Cuts are the caller's to apply afterwards,
    /// since a packet that is lost to one has still used the uplink.
    pub fn send(&mut self, now_us: u64, wire_bytes: usize, network: &Network, to: Site) -> Fate {
        self.play_other_traffic(now_us);
        let Line { up_bits_per_s, queue_us, loss, .. } = self.line;
        let Some(left_us) = self.up.pass(now_us, wire_bytes, up_bits_per_s, queue_us) else {
            return Fate::Overflowed;
        };
        if self.lost_in_burst(now_us) || self.chance(loss) {
            return Fate::Lost;
        }
        let earliest_us = left_us + self.line.delay_us + network.delay_us(self.site, to);
        let first_us = earliest_us + self.wobble_us(network);
        if self.chance(network.duplicate) {
            Fate::ArrivesTwice(first_us, earliest_us + self.wobble_us(network))
        } else {
            Fate::Arrives(first_us)
        }
    }

    /// Another link like this one, with nothing in its queues.
    pub fn twin(&self, seed: u64) -> Self {
        Self::new(self.site, Line { other_traffic: None, ..self.line }, seed)
    }

    /// Takes a packet that arrives now. Returns when the peer gets it, unless it is dropped.
    pub fn receive(&mut self, now_us: u64, wire_bytes: usize) -> Option<u64> {
        if self.lost_in_burst(now_us) || self.chance(self.line.down_loss) {
            return None;
        }
        self.down.pass(now_us, wire_bytes, self.line.down_bits_per_s, self.line.queue_us)
    }

    fn wobble_us(&mut self, network: &Network) -> u64 {
        let held_us = if self.chance(network.reorder) { network.reorder_us } else { 0 };
        held_us + self.exponential_us(network.jitter_us as f64)
    }

    /// Gilbert's two-state model, in time rather than in packets, so that sending more does not
    /// shorten a burst.
    fn lost_in_burst(&mut self, now_us: u64) -> bool {
        let Line { burst_share, burst_us, .. } = self.line;
        if burst_share <= 0.0 || burst_us == 0 {
            return false;
        }
        while self.weather_changes_us <= now_us {
            self.in_burst = !self.in_burst;
            let odds = if self.in_burst { 1.0 } else { (1.0 - burst_share) / burst_share };
            self.weather_changes_us += 1 + self.exponential_us(burst_us as f64 * odds);
        }
        self.in_burst && self.chance(self.line.burst_loss)
    }

    fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.random::<f64>() < share
    }

    fn exponential_us(&mut self, mean_us: f64) -> u64 {
        (self.rng.sample::<f64, _>(Exp1) * mean_us) as u64
    }
}

impl Queue {
    /// How long a packet would wait for its turn.
    fn wait_us(&self, now_us: u64) -> u64 {
        (self.idle_at_ns / 1000).saturating_sub(now_us)
    }

    /// Returns when the packet's last bit has passed, unless the queue is full.
    fn pass(&mut self, now_us: u64, bytes: usize, rate: Option<u64>, limit_us: u64) -> Option<u64> {
        let Some(bits_per_s) = rate else { return Some(now_us) };
        let start_ns = self.idle_at_ns.max(now_us * 1000);
        if start_ns > (now_us + limit_us) * 1000 {
            return None;
        }
        self.idle_at_ns = start_ns + (bytes as u64 * 8_000_000_000).checked_div(bits_per_s)?;
        Some(self.idle_at_ns.div_ceil(1000))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: Site = Site { region: 0, access_us: 2_000 };
    const THERE: Site = Site { region: 1, access_us: 3_000 };

    fn calm() -> Network {
        let round_trips_us = vec![vec![20_000, 70_000], vec![70_000, 20_000]];
        Network { round_trips_us, jitter_us: 0, reorder: 0.0, reorder_us: 0, duplicate: 0.0 }
    }

    /// The fates of 1,000-byte packets sent one a millisecond, which is 8 Mbit/s, for 200 s.
    fn fates(line: Line, network: &Network) -> Vec<Fate> {
        let mut link = Link::new(HERE, line, 1);
        (0..200_000).map(|ms| link.send(ms * 1000, 1000, network, THERE)).collect()
    }

    fn share(fates: &[Fate], of: impl Fn(&Fate) -> bool) -> f64 {
        fates.iter().filter(|fate| of(fate)).count() as f64 / fates.len() as f64
    }

    #[test]
    fn delay_is_half_the_round_trip_and_both_access_lines() {
        assert_eq!(fates(Line::default(), &calm())[0], Fate::Arrives(40_000));
    }

    #[test]
    fn a_full_uplink_carries_its_rate_and_delays_by_its_queue() {
        let line = Line { up_bits_per_s: Some(2_000_000), queue_us: 100_000, ..Line::default() };
        let fates = fates(line, &calm());
        assert!((share(&fates, |fate| *fate == Fate::Overflowed) - 0.75).abs() < 0.001);
        let waits = (0..).zip(&fates).flat_map(|(ms, f)| f.arrivals().map(move |t| t - ms * 1000));
        assert_eq!(waits.max(), Some(40_000 + 100_000 + 4_000));
    }

    /// The share of other traffic that a line of 10 Mbit/s with 200 ms of queue carries, its Mbit/s
    /// and its mean wait in ms, beside a peer that sends this many Mbit/s. The first 10 s are left out.
    fn beside(kind: OtherTraffic, peer_mbit_s: usize) -> (f64, f64, u64) {
        let (up_bits_per_s, other_traffic) = (Some(10_000_000), Some(kind));
        let line = Line { up_bits_per_s, queue_us: 200_000, other_traffic, ..Line::default() };
        let (mut link, network) = (Link::new(HERE, line, 1), calm());
        let [_, tally] = [0..10_000, 10_000..110_000].map(|span| {
            for ms in span.clone() {
                link.send(ms * 1000, 125 * peer_mbit_s, &network, THERE);
            }
            link.take_other_tally(span.end * 1000)
        });
        let share = tally.carried as f64 / tally.offered as f64;
        (share, tally.bytes() as f64 * 8e-8, tally.waited_us / tally.carried / 1000)
    }

    #[test]
    fn a_call_is_unharmed_until_the_peer_takes_more_than_the_rest_of_the_line() {
        let (share, mbit_s, wait_ms) = beside(OtherTraffic::Call(0.5), 4);
        assert!(share == 1.0 && (mbit_s - 5.0).abs() < 0.05 && wait_ms < 2, "{mbit_s} {wait_ms}");
        let (share, _, wait_ms) = beside(OtherTraffic::Call(0.5), 9);
        assert!((0.6..0.85).contains(&share) && wait_ms > 190, "{share} {wait_ms}");
    }

    #[test]
    fn an_upload_takes_what_the_peer_leaves_and_keeps_the_queue_long() {
        for peer_mbit_s in [0, 6] {
            let (share, mbit_s, wait_ms) = beside(OtherTraffic::Upload, peer_mbit_s);
            assert!((mbit_s + peer_mbit_s as f64 - 10.0).abs() < 0.3, "{mbit_s}");
            assert!(share > 0.98 && (80..190).contains(&wait_ms), "{share} {wait_ms}");
        }
    }

    #[test]
    fn a_full_downlink_drops() {
        let line = Line { down_bits_per_s: Some(8_000_000), queue_us: 1_000, ..Line::default() };
        let mut link = Link::new(HERE, line, 1);
        assert_eq!([0; 3].map(|now| link.receive(now, 1000)), [Some(1_000), Some(2_000), None]);
    }

    #[test]
    fn bursty_loss_has_its_share_and_comes_in_runs() {
        let fates = fates(
            Line { burst_loss: 1.0, burst_share: 0.1, burst_us: 50_000, ..Line::default() },
            &calm(),
        );
        let lost = share(&fates, |fate| *fate == Fate::Lost);
        let runs = fates.windows(2).filter(|w| w[0] != Fate::Lost && w[1] == Fate::Lost).count();
        assert!((0.08..0.12).contains(&lost), "{lost}");
        assert!((340..460).contains(&runs), "{runs}");
    }

    #[test]
    fn steady_loss_and_duplicates_have_their_shares() {
        let network = Network { duplicate: 0.1, ..calm() };
        let fates = fates(Line { loss: 0.5, ..Line::default() }, &network);
        assert!((share(&fates, |fate| *fate == Fate::Lost) - 0.5).abs() < 0.01);
        assert!((share(&fates, |fate| matches!(fate, Fate::ArrivesTwice(..))) - 0.05).abs() < 0.01);
    }
}
