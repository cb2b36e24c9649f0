//! Finding a parent near the top of a [tree](super::tree).
//!
//! The trees have *tiers*: the feeders, the members that may follow those, the seats, and the rest. Each tier has
//! places for the next, but a peer's links are a sample of the whole world, and seldom include a near peer of the tier
//! above. A hub knows many, since they have chosen it. So a peer that lags asks a near hub to introduce it to some.
//!
//! Lots fill the tiers, and a hub picks among a tier at random, so no claim wins a liar more introductions. One is only a
//! hint: the peer judges the link as it does any other.

use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::gossip::proximity::try_out;
use crate::gossip::tree::may_climb;
use crate::net::Net;
use crate::net::hubs::Hubs;
use crate::params::INGRESS_HUBS;
use crate::types::{Contact, PeerId, Time};
use crate::wire::Message;

/// How many peers it tries after each answer. About three in four have a place with the lag of their tier.
const TRIES: usize = 3;
/// A hop to a peer that is as near as the nearest hub adds at most this much to a lag, besides the path.
const HOP_ROUNDS: f64 = 0.18;
/// The pause between two questions grows from the first to the second while the peer lags.
const PAUSE: (Duration, Duration) = (Duration::from_millis(700), Duration::from_secs(32));

/// How many hops a member should be from a feeder.
fn tier(ledger: &Ledger, id: PeerId) -> u32 {
    let ranks = [Ledger::is_feeder, Ledger::may_follow_feeders, Ledger::has_seat];
    ranks.iter().take_while(|has_rank| !has_rank(ledger, id)).count() as u32
}

#[derive(Default)]
pub(crate) struct Introductions {
    due: Time,
    pause: Duration,
    asked: Option<PeerId>,
}

impl Introductions {
    /// Asks a hub if this peer lags more than its tier should. Call this once a round.
    pub fn review(&mut self, net: &mut Net, ledger: &Ledger, hubs: &Hubs) {
        let council = &ledger.term(ledger.head + 1).council;
        if net.now < self.due || !council.has_ingress() || !may_climb(net, ledger) {
            return;
        }
        let ranked = hubs.ranked(net, council).into_iter().map(|(_, id)| id);
        let near = Vec::from_iter(ranked.filter(|&id| id != hubs.me).take(INGRESS_HUBS));
        let Some(trip) = near.iter().filter_map(|&id| hubs.distance(id)).min() else { return };
        // A follower for which no feeder has room is a seat's equal.
        let hop = trip / 2 + net.round.mul_f64(HOP_ROUNDS);
        let goal = hop * (2 * tier(ledger, hubs.me).max(2) + 1) / 2;
        if net.lag.is_some_and(|lag| lag <= goal) {
            (self.due, self.pause) = (net.now + PAUSE.0, self.pause / 2);
            return;
        }
        self.pause = (self.pause * 3 / 2).clamp(PAUSE.0, PAUSE.1);
        self.due = net.now + self.pause;
        self.asked = net.rng.choice(near);
        if let Some(hub) = self.asked {
            net.send_message(hub, ledger.roster.address(hub), Message::AskParents);
        }
    }

    /// Takes a hub's answer.
    pub fn on_answer(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        (me, from): (Contact, PeerId),
        peers: &[PeerId],
    ) {
        if self.asked.take_if(|asked| *asked == from).is_some() {
            let above = peers.iter().filter(|&&id| is_above(ledger, id, me.id));
            try_out(net, me, above.filter_map(|&id| ledger.roster.address(id)), TRIES);
        }
    }
}

/// Whether a member should have a place for the `asker`.
fn is_above(ledger: &Ledger, id: PeerId, asker: PeerId) -> bool {
    tier(ledger, id) + 1 == tier(ledger, asker).max(2)
        && ledger.roster.find(id).is_some_and(|(_, it)| it.is_strong())
        && !ledger.shifts().any(|it| it.is_hub(id))
}

/// Introduces a peer to some of this hub's subscribers.
pub(crate) fn answer(net: &mut Net, (ledger, hubs): (&Ledger, &Hubs), to: PeerId) {
    let above = hubs.subscribers().filter(|&id| id != to && is_above(ledger, id, to));
    let mut peers = net.rng.choose_multiple(above, 2 * TRIES);
    net.rng.shuffle(&mut peers);
    net.send_message(to, None, Message::Neighbours(peers));
}

#[cfg(all(test, feature = "lab"))]
mod tests {
    use super::*;
    use crate::gossip::children::claim;
    use crate::io::output::Output;
    use crate::types::rng::Rng;
    use crate::wire::{Frame, Line, Ping};

    /// A world with all four tiers, in which two lines of three are strong.
    fn world() -> (Ledger, Vec<Contact>) {
        let lines = [Line::Strong, Line::Strong, Line::Ordinary].into_iter().cycle();
        let ledger = Ledger::of(2600).with_lines(lines.take(2600));
        let members = ledger.roster.members().map(|(_, it)| it.contact).collect();
        (ledger, members)
    }

    #[test]
    fn a_hub_introduces_only_strong_subscribers_of_the_tier_above_and_a_peer_tries_no_others() {
        let (ledger, members) = world();
        let council = &ledger.term(ledger.head + 1).council;
        let mut tiers = [0; 4];
        for seed in 0..40 {
            let (mut rng, hub) = (Rng::with_seed(seed), council.hub_ids().next().unwrap());
            let mut net = Net::new(Time(0), Duration::from_millis(100), seed);
            let mut hubs = Hubs::new(hub);
            let cell = rng.choose_multiple(members.iter().map(|it| it.id), 100);
            let ping = Ping { subscribes: true, ..Ping::default() };
            cell.iter().for_each(|&id| _ = hubs.on_ping(&net, (id, Some(true)), ping));
            let asker = *rng.choice(&members).unwrap();
            let is_fit = |id: PeerId| {
                let has_rank = match tier(&ledger, asker.id) {
                    3 => council.seat_of(id).is_some(),
                    _ => ledger.may_follow_feeders(id),
                };
                let is_strong = ledger.roster.find(id).unwrap().1.is_strong();
                has_rank && is_strong && !council.is_hub(id) && !council.is_feeder(id)
            };
            tiers[tier(&ledger, asker.id) as usize] += 1;

            answer(&mut net, (&ledger, &hubs), asker.id);
            let Some(Output::Send { datagram, .. }) = net.poll_output() else { panic!() };
            let Some(Ok(Frame::Message(Message::Neighbours(named)))) =
                Frame::parse(&datagram).next()
            else {
                panic!()
            };
            assert!(named.len() >= TRIES, "seed {seed}");
            assert!(named.iter().all(|&id| is_fit(id) && cell.contains(&id)), "seed {seed}");

            let mut introductions = Introductions { asked: Some(hub), ..Default::default() };
            introductions.on_answer(&mut net, &ledger, (asker, asker.id), &named);
            assert_eq!(net.links().count(), 0, "it has not asked that peer");
            // A lying hub names anyone, and again.
            introductions.on_answer(&mut net, &ledger, (asker, hub), &cell);
            introductions.on_answer(&mut net, &ledger, (asker, hub), &cell);
            assert_eq!(net.links().count(), TRIES);
            assert!(net.links().all(|(_, link)| is_fit(link.peer)), "seed {seed}");
        }
        assert!(tiers[1..].iter().all(|&askers| askers > 0), "{tiers:?}");
    }

    #[test]
    fn a_seat_on_a_slow_line_comes_before_a_fast_member_except_at_a_feeder() {
        let (ledger, members) = world();
        let of_tier = |it| members.iter().find(|id| tier(&ledger, id.id) == it).unwrap().id;
        let [feeder, follower, seat, member] = [0, 1, 2, 3].map(of_tier);
        let claims = |parent| [(seat, 140), (member, 200)].map(|it| claim(&ledger, parent, it));
        assert!(claims(follower)[0] > claims(follower)[1]);
        assert!(claims(feeder)[0] < claims(feeder)[1]);
    }
}
