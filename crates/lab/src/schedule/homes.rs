//! Who is behind which kind of router, who relays, and which of a newcomer's contacts are stale.
//!
//! These have a random stream of their own, so a scenario has the same peers, churn and calls with
//! them and without them.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::expand::pick;
use super::{Action, Disk, InForce, PeerIx, PeerPlan, Schedule, Step, mix};
use crate::scenario::{Nat, Reach};

pub(super) fn add_homes(schedule: &mut Schedule) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(mix(schedule.scenario.seed) ^ 2);
    if let Some(nat) = schedule.scenario.network.nat {
        deal_routers(schedule, nat, &mut rng);
    }
    let joins = |it: &Step| matches!(it.action, Action::Start { disk: Disk::Empty, .. });
    if schedule.scenario.churn.stale_contacts > 0 && schedule.steps.iter().any(joins) {
        spoil_contacts(schedule, &mut rng);
    }
}

/// The first peers get the shares exactly. Relays are the founder and peers with the fastest uplinks.
fn deal_routers(schedule: &mut Schedule, nat: Nat, rng: &mut impl Rng) {
    let Schedule { scenario, peers, groups, .. } = schedule;
    let (count, links) = (scenario.peers as usize, &scenario.network.links);
    let speed = |plan: &PeerPlan| links[plan.link].up_mbit_s;
    // Peers are in random order already.
    let mut order: Vec<_> = (0..count).collect();
    order[1..].sort_by(|&a, &b| speed(&peers[b]).total_cmp(&speed(&peers[a])));
    let relays = nat.relays.of(count).min(count);
    order[relays..].shuffle(rng);
    let shares = [nat.random_port, nat.port_keeping, 1.0];
    let kind =
        |draw| [Reach::RandomPort, Reach::PortKeeping, Reach::Open][pick(shares.into_iter(), draw)];
    for (nth, &peer) in order.iter().rev().enumerate() {
        let draw = (nth as f64 + 0.5) / count as f64;
        peers[peer].reach = if nth + relays >= count { Reach::Relay } else { kind(draw) };
    }
    // A newcomer gets the router of one of the first peers with its class of link.
    let mut examples = vec![Vec::new(); links.len()];
    peers[..count].iter().for_each(|plan| examples[plan.link].push(plan.reach));
    for plan in &mut peers[count..] {
        plan.reach = examples[plan.link].choose(rng).copied().unwrap_or_else(|| kind(rng.random()));
    }
    for (peer, plan) in (0..).zip(peers) {
        groups.entry(plan.reach.name().into()).or_default().push(peer);
    }
}

/// Leaves each start from an empty disk one contact that it can reach, hidden among stale ones:
/// peers that have stopped, or else peers that the world never had.
fn spoil_contacts(schedule: &mut Schedule, rng: &mut impl Rng) {
    let count = schedule.scenario.churn.stale_contacts as usize;
    let unborn = schedule.peers.len() as PeerIx..(schedule.peers.len() + count) as PeerIx;
    for _ in unborn.clone() {
        let (secret, example) = (rng.random(), schedule.peers[0].clone());
        schedule.peers.push(PeerPlan { secret, cheater: false, reach: Reach::Open, ..example });
    }
    let is_alone = schedule.initial == 1;
    let (mut in_force, mut stopped) = (InForce::default(), BTreeSet::new());
    let mut started = vec![None; schedule.peers.len()];
    for step in &mut schedule.steps {
        in_force.apply(&step.action);
        match &mut step.action {
            Action::Stop { peer, .. } => drop(stopped.insert(*peer)),
            Action::Start { peer, disk, contacts, .. } => {
                stopped.remove(peer);
                started[*peer as usize] = Some(step.at);
                if *disk == Disk::Empty && !contacts.is_empty() {
                    // One that has only just started may not know its own address yet.
                    contacts.sort_by_key(|&it| (in_force.blocks(*peer, it), started[it as usize]));
                    contacts.truncate(1);
                    let mut stale = Vec::from_iter(stopped.iter().copied());
                    stale.retain(|other| *other != contacts[0]);
                    stale.shuffle(rng);
                    contacts.extend(stale.into_iter().chain(unborn.clone()).take(count));
                    contacts.shuffle(rng);
                    // A ticket names its issuer first, and in a world of one that is the founder.
                    contacts.sort_by_key(|&it| is_alone && it != 0);
                }
            }
            _ => {}
        }
    }
}
