//! Spreading proofs from the council to everyone, by push and by pull.
//!
//! A peer passes a proof on only once it has the set too, so the sender of a proof can always be
//! asked for the set. A peer that no push reaches sees from its links' heartbeats that they are
//! ahead, and asks them.

use crate::net::{Limit, LinkId, Net};
use crate::order::{Window, list};
use crate::params::PROOF_PUSHES;
use crate::types::{PeerId, Round};
use crate::vote::Digest;
use crate::wire::{Frame, Message};

/// A proof that came from a hub is pushed to only this many listeners, because most listeners get
/// it from their own hubs.
const PROOF_ECHOES: usize = 2;
/// About how many bytes one parcel takes in the list that describes a set.
const LIST_ENTRY_BYTES: usize = 3;

/// Pushes each proof whose set is now complete to this peer's `listeners`, and to a few random
/// neighbours.
pub(crate) fn push(net: &mut Net, window: &mut Window, listeners: &[LinkId]) {
    let (mut last, is_leaf) = (None, net.is_leaf);
    for open in window.rounds_mut().filter(|it| !it.gossiped && it.outcome().is_some()) {
        open.gossiped = true;
        // A batch of empty rounds has one proof for all its rounds, which is pushed only once.
        let proof =
            open.proof.as_ref().filter(|it| last.replace(it.statement) != Some(it.statement));
        let Some(proof) = proof else { continue };
        let lacks = |&id: &LinkId| net.is_alive(id) && !open.is_held_by(net, id);
        let mut targets = Vec::from_iter(listeners.iter().copied().filter(lacks));
        let others = net.neighbours.iter().copied().filter(|id| lacks(id) && !targets.contains(id));
        let others = Vec::from_iter(others);
        if open.is_from_hub {
            targets = net.rng.choose_multiple(targets, PROOF_ECHOES);
        }
        targets.extend(net.rng.choose_multiple(others, PROOF_PUSHES));
        for id in targets.into_iter().filter(|_| !is_leaf) {
            net.post_urgent(id, &Frame::Message(Message::Proof(proof.clone())));
        }
    }
}

/// Answers a request for a round with the round's proof and the list of its sealed set. Without a
/// proof, answers with the list of the set that has the requested digest.
pub(crate) fn answer(
    net: &mut Net,
    window: &Window,
    to: PeerId,
    (round, digest, salt): (Round, Option<Digest>, u32),
) {
    let proof = window.proof(round).filter(|it| window.set(round, it.statement.digest).is_some());
    let set = proof.map(|it| it.statement.digest).or(digest).and_then(|it| window.set(round, it));
    if let Some(set) = set
        && net.grant(Limit::Requests, to, LIST_ENTRY_BYTES * set.parcels().len())
    {
        let list = list::parts(round, set.digest(), salt, &set.entries(salt))
            .into_iter()
            .map(Message::List);
        net.send_messages((to, None), proof.cloned().map(Message::Proof).into_iter().chain(list));
    }
}
