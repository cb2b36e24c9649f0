//! Tells every peer at once that the stream has multiplied.
//!
//! Such a *surge* overruns the trees, so most peers see less of the stream than before, and would go on admitting
//! calls for a second. Only the feeders see all of it. They warn the hubs, and a hub that half of them have
//! warned tells the peers that have chosen it.
//!
//! A warning only hastens what the peer would do by its own measure. If that does not bear it out, the peer
//! heeds no other for a long time.

use std::collections::BTreeMap;

use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::net::hubs::Hubs;
use crate::net::uplink::{pack_rate, unpack_rate};
use crate::types::stats::quantile;
use crate::types::{PeerId, Time};
use crate::wire::Message;

/// A surge is this many times the stream's recent peak, and over this share of what the lines can carry.
const GROWTH: f64 = 2.0;
const LEAST_LOAD: f64 = 0.5;
/// A warning stands for this many rounds, by when the parcels themselves have come.
const STANDING_ROUNDS: u32 = 6;
/// The peer must then see this share of the rate within so many rounds, or it heeds none for so many more.
const BORNE_OUT: (f64, u32) = (0.4, 20);
const DEAF_ROUNDS: u32 = 6000;

#[derive(Default)]
pub(crate) struct Surge {
    /// A feeder's recent peak, and its latest measure.
    peak: f64,
    latest: f64,
    /// What each feeder has lately told this hub.
    told: BTreeMap<PeerId, (Time, u8)>,
    /// The highest rate that this peer has been warned of, and when it first was.
    warning: Option<(u8, Time)>,
    is_borne_out: bool,
    deaf_until: Time,
}

impl Surge {
    /// The rate that a warning gives, if one stands. All rates here are in bytes a second.
    pub fn rate(&self, net: &Net) -> Option<f64> {
        let (rate, since) = self.warning?;
        (net.now.since(since) < net.round * STANDING_ROUNDS).then(|| unpack_rate(rate))
    }

    /// Takes the `rate` at which parcels have just come, and what the lines can carry. Call this once a round.
    pub fn review(&mut self, net: &mut Net, ledger: &Ledger, me: PeerId, (rate, most): (f64, f64)) {
        self.told.retain(|_, (then, _)| net.now.since(*then) < net.round * STANDING_ROUNDS);
        if let Some((warned, since)) = self.warning {
            self.is_borne_out |= rate >= BORNE_OUT.0 * unpack_rate(warned).min(2.0 * most);
            if net.now.since(since) > net.round * BORNE_OUT.1 {
                self.warning = None;
                if !std::mem::take(&mut self.is_borne_out) {
                    self.deaf_until = net.now + net.round * DEAF_ROUNDS;
                }
            }
        }
        // One full round may be a clump, which is over by the time that anyone hears of it.
        let lasting = rate.min(2.0 * std::mem::replace(&mut self.latest, rate));
        let council = ledger.councils().next().expect("one sits");
        if council.is_feeder(me) && lasting > (GROWTH * self.peak).max(LEAST_LOAD * most) {
            for hub in council.hub_ids() {
                net.send_message(hub, None, Message::Surge(pack_rate(lasting)));
            }
        }
        self.peak += (lasting - self.peak) / if lasting > self.peak { 6.0 } else { 32.0 };
    }

    /// Takes a feeder's warning as a hub, or that of this peer's own hub.
    pub fn on_warning(
        &mut self,
        net: &mut Net,
        (ledger, hubs): (&Ledger, &Hubs),
        from: PeerId,
        mut rate: u8,
    ) {
        let council = ledger.councils().next().expect("one sits");
        let is_hub = council.is_hub(hubs.me);
        if is_hub && council.is_feeder(from) {
            self.told.insert(from, (net.now, rate));
            let rates =
                Vec::from_iter(council.feeders().map(|id| self.told.get(&id).map_or(0, |it| it.1)));
            rate = quantile(rates.into_iter(), 0.5).unwrap_or(0);
        } else if is_hub || !hubs.is_relied_on(from) {
            return;
        }
        let (known, since) = self.warning.unwrap_or((0, net.now));
        // Each step is 9%.
        if rate > known.saturating_add(1) && net.now >= self.deaf_until {
            self.warning = Some((rate, since));
            for peer in hubs.subscribers().filter(|_| is_hub) {
                net.send_message(peer, None, Message::Surge(rate));
            }
        }
    }
}
