//! Spreading proofs from the council to everyone, by push and by pull.
//!
//! A peer passes a proof on once it has the set too, so whoever sends a proof can be asked for the
//! set. A peer that is missed sees from its links' heartbeats that they are ahead, and asks them.

use super::Spread;
use crate::chain::sum::Sum;
use crate::context::Context;
use crate::council::window::RECENT_ROUNDS;
use crate::gossip::repair::hedged_holders;
use crate::net::link::LinkId;
use crate::net::pacer::SPARE_BACKLOG;
use crate::params::{PROOF_PUSHES, PROOFS_ASKED};
use crate::replica::Replica;
use crate::sync::catchup::Catchup;
use crate::types::{PeerId, Round};
use crate::wire::{Frame, Message};

/// Seats do without each other's proofs only if a quorum has so many votes to spare, and under this share of packets
/// is lost. Otherwise they too often lack one (journal 6301).
const SPARE_VOTES: usize = 2;
const SPARING_LOSS: f64 = 0.025;

impl Spread {
    /// Pushes the proofs whose sets are now here: to its children and, unless most peers have them from their own
    /// hubs, to near listeners and a few links anywhere.
    pub fn push_proofs(&mut self, cx: &mut Context, replica: &mut Replica) {
        let is_lone_voter = replica.lone_voter(cx) == Some(cx.me);
        let net = &mut cx.net;
        let is_leaf = net.is_leaf;
        let (ledger, _, window) = replica.split();
        for open in window.touched_mut() {
            let Some(is_from_hub) = open.take_proof_to_pass_on() else { continue };
            // The set of a proof of several rounds is that of the last.
            let Some(proof) =
                open.proof.as_ref().filter(|it| it.statement.last_round() == open.round)
            else {
                continue;
            };
            let lacks =
                |&id: &LinkId| net.get(id).is_some_and(|it| it.alive) && !open.is_held_by(net, id);
            // Every guest's events wait for this one packet.
            if is_lone_voter && !proof.statement.is_quiet() && net.backlog() < SPARE_BACKLOG {
                for id in Vec::from_iter(net.places().filter(lacks)) {
                    self.gossip.send_surely(net, id, Message::Proof(proof.sum().clone()));
                }
                continue;
            }
            let mut targets = Vec::from_iter(net.places().filter(|id| lacks(id) && net[*id].child));
            if !is_from_hub {
                // Every seat of a world with a tempo has had the votes or a certificate from the others.
                let council = &ledger.term(open.round).council;
                let is_spare = open.brisk_age.is_some()
                    && council.len() >= council.thresholds().quorum() + SPARE_VOTES
                    && net.mean_loss() < SPARING_LOSS;
                let listeners = self.gossip.listeners().iter().copied();
                let listeners = listeners.filter(|&id| {
                    !is_spare || net.get(id).is_some_and(|it| council.seat_of(it.peer).is_none())
                });
                targets.extend(listeners.filter(|id| lacks(id) && !net[*id].child));
                let others =
                    net.neighbours.iter().copied().filter(|id| lacks(id) && !targets.contains(id));
                let others = Vec::from_iter(others);
                targets.extend(net.rng.choose_multiple(others, PROOF_PUSHES));
            }
            let frame = Frame::Message(Message::Proof(proof.sum().clone()));
            for id in targets.into_iter().filter(|_| !is_leaf) {
                net.post(id, &frame);
                net[id].urgent = true;
            }
        }
    }

    /// A link has sent a proof, and so has its set.
    pub fn on_holder(replica: &mut Replica, link: LinkId, proof: &Sum) {
        for round in proof.statement.rounds() {
            replica.open_mut(round).into_iter().for_each(|open| open.add_holder(link));
        }
    }

    /// Asks links for the proofs that they have had for a while and this peer lacks. Call this once a
    /// round. It asks a near link and a few at random, and does not wait for the last answers.
    pub fn pull_proofs(&mut self, cx: &mut Context, replica: &Replica, catchup: &Catchup) {
        let (ledger, window) = (replica.ledger(), replica.window());
        let net = &mut cx.net;
        let alive = net.links().filter(|(_, link)| link.alive);
        let furthest = alive.clone().map(|(_, link)| link.heartbeat.head).max().unwrap_or_default();
        // A proof that a link has only just got is probably on its way here too.
        let overdue = std::mem::replace(&mut self.furthest_head, furthest);
        // A replay that is moving brings whole rounds sooner than they could be pieced together.
        let is_useful = !ledger.is_recovering()
            && !catchup.is_wary(ledger)
            && (!catchup.is_busy() || !catchup.has_just_replayed(ledger));
        let mut lacking =
            window.rounds().filter(|open| open.proof.is_none() && open.round <= overdue);
        let Some(first) = lacking.next().map(|open| open.round).filter(|_| is_useful) else {
            return;
        };
        let bits = lacking.map(|open| open.round.since(first)).filter(|&bit| bit < PROOFS_ASKED);
        let mask = bits.fold(1, |mask, bit| mask | 1 << bit);
        // A link that is further on has dropped the proof. Asking would only use up the rate limit
        // that a replay needs.
        let keepers = first..first + RECENT_ROUNDS as u64;
        let ahead = alive.filter(|(_, it)| keepers.contains(&it.heartbeat.head));
        let ahead = Vec::from_iter(ahead.map(|(id, _)| id));
        let near = Vec::from_iter(ahead.iter().copied().filter(|&id| net[id].source));
        let mut whom = hedged_holders(net, &ahead, ledger.members());
        whom.extend(net.rng.choice(near).filter(|id| !whom.contains(id)));
        for id in whom {
            net.post(id, &Frame::Message(Message::AskProofs(first, mask)));
            net[id].urgent = true;
        }
    }

    /// Answers a request for proofs.
    pub fn send_proofs(cx: &mut Context, replica: &Replica, to: PeerId, first: Round, mask: u16) {
        let (ledger, window) = (replica.ledger(), replica.window());
        let rounds = (0..PROOFS_ASKED).filter(|bit| mask >> bit & 1 == 1).map(|bit| first + bit);
        let mut proofs = Vec::from_iter(
            rounds.filter(|&it| it <= ledger.head).filter_map(|it| window.proof(it)),
        );
        proofs.dedup();
        if !proofs.is_empty() {
            cx.net.send_messages(
                to,
                None,
                proofs.into_iter().map(|it| Message::Proof(it.sum().clone())),
            );
        }
    }
}
