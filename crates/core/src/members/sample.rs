//! A private random sample of the members, which no other peer can predict or join at will.

use std::collections::BTreeSet;

use crate::chain::Ledger;
use crate::params::NEIGHBOURS;
use crate::types::{Contact, PeerId};

/// Up to [`NEIGHBOURS`] other members, chosen by `seed`. They change little as the roster does.
pub(crate) fn sample(ledger: &Ledger, me: PeerId, seed: u64) -> impl Iterator<Item = Contact> {
    // 1,024 random draws are far more than it takes to find enough different members, or all the
    // members of a small world.
    let drawn = ledger.roster.draw(seed, ledger.head + 1).take(1024);
    let contacts = drawn.filter_map(|slot| Some(ledger.roster.member(slot)?.contact));
    let mut seen = BTreeSet::from([me]);
    contacts.filter(move |contact| seen.insert(contact.id)).take(NEIGHBOURS)
}
