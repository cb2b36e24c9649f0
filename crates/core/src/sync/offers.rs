//! The owner's offer of a blob, by which a module of rules reaches the world before anything depends on it.
//!
//! A peer that lacks the blob passes the offer to its links, and fetches it. The owner's peer repeats the offer to a
//! sample of the voters, until most of those say that the blob is on their disks.

use std::collections::BTreeSet;

use crate::chain::ledger::Ledger;
use crate::context::Context;
use crate::net::neighbours;
use crate::params::NEIGHBOURS;
use crate::types::{BlobOffer, Hash, PeerId};
use crate::wire::{Frame, Message};

/// What the check of a signature is charged as, so that one sender gets about twenty a second.
const CHECK_BYTES: usize = 5_000;

#[derive(Default)]
pub(crate) struct Offers {
    /// The last that was found authentic.
    checked: Option<BlobOffer>,
    own: Option<Own>,
}

/// The one that this peer is spreading.
struct Own {
    hash: Hash,
    /// Chooses the sample.
    seed: u64,
    holders: BTreeSet<PeerId>,
}

impl Offers {
    /// Whether the driver should hear of an offer.
    pub fn admits(&mut self, cx: &mut Context, from: PeerId, offer: BlobOffer) -> bool {
        if self.checked != Some(offer)
            && cx.rate_limits.requests.grant(&mut cx.net, from, CHECK_BYTES)
        {
            match offer.is_authentic(&cx.world) {
                true => self.checked = Some(offer),
                false => cx.net.counters.dropped_forged += 1,
            }
        }
        self.checked == Some(offer)
    }

    pub fn pass_on(cx: &mut Context, offer: BlobOffer) {
        let (net, frame) = (&mut cx.net, Frame::Message(Message::OfferBlob(Box::new(offer))));
        let alive = Vec::from_iter(net.links().filter(|it| it.1.alive).map(|it| it.0));
        alive.into_iter().for_each(|link| _ = net.post(link, &frame));
    }

    /// Asks those of the sample that have yet to confirm. Returns whether most have, counting this peer if it votes.
    pub fn spread(&mut self, cx: &mut Context, ledger: &Ledger, offer: BlobOffer) -> bool {
        self.own.take_if(|it| it.hash != offer.hash);
        let Own { seed, holders, .. } = self.own.get_or_insert_with(|| {
            Self::pass_on(cx, offer);
            Own { hash: offer.hash, seed: cx.net.rng.u64(..), holders: BTreeSet::new() }
        });
        let others = ledger.roster.voters().map(|it| it.1.contact).filter(|it| it.id != cx.me);
        let mut sample = Vec::from_iter(others.take(NEIGHBOURS + 1));
        // Draws can miss one of a few.
        if sample.len() > NEIGHBOURS {
            sample = neighbours::sample_of_voters(ledger, cx.me, *seed).collect();
        }
        let (have, lack): (Vec<_>, Vec<_>) =
            sample.into_iter().partition(|it| holders.contains(&it.id));
        lack.iter().for_each(|&it| cx.net.ask(it, Message::OfferBlob(Box::new(offer))));
        let is_spread = have.len() + usize::from(neighbours::votes(ledger, cx.me)) > lack.len();
        self.own.take_if(|_| is_spread);
        is_spread
    }

    pub fn on_confirmation(&mut self, ledger: &Ledger, from: PeerId, hash: Hash) {
        if let Some(own) = self.own.as_mut().filter(|it| it.hash == hash) {
            own.holders.extend(neighbours::votes(ledger, from).then_some(from));
        }
    }
}
