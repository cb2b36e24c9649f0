//! The commitments and keys of a showdown that is open.

use std::collections::BTreeMap;
use std::time::Duration;

use murmuration_chain::types::{Event, PeerId};
use murmuration_client::showdown::Tally;
use serde::{Deserialize, Serialize};

/// Three times a full world. Each can add a kilobyte to the snapshots, and keys may be free.
const MAX_BIDDERS: usize = 32_768;

#[derive(Serialize, Deserialize)]
pub(crate) struct Bids {
    pub tally: Tally,
    /// The key that has committed for each account.
    bidders: BTreeMap<String, PeerId>,
    /// It comes from a snapshot of the first edition, which has no tallies, and the stream lacks some of its events.
    #[serde(skip)]
    pub lacks_events: bool,
}

impl Bids {
    pub fn new(tally: Tally) -> Self {
        Self { tally, bidders: BTreeMap::new(), lacks_events: false }
    }

    /// Counts an event. With its author's `account`, only that account's first commitment counts.
    pub fn count(&mut self, event: &Event, time: Duration, account: Option<&str>) {
        let (author, after) = (event.id.broadcaster, self.tally.terms.after);
        let bidder = account.filter(|_| self.tally.awaits_commitment(author));
        let is_barred = |it| self.bidders.contains_key(it) || self.bidders.len() >= MAX_BIDDERS;
        if event.position <= after || bidder.is_some_and(is_barred) {
            return;
        }
        self.tally.add(author, time, &event.payload);
        if let Some(account) = bidder.filter(|_| !self.tally.awaits_commitment(author)) {
            self.bidders.insert(account.into(), author);
        }
    }

    /// Whether a commitment of this key, for this account, would count.
    pub fn awaits(&self, player: PeerId, account: &str) -> bool {
        self.tally.awaits_commitment(player) && !self.bidders.contains_key(account)
    }

    /// The account that each key had when it committed.
    pub fn into_accounts(self) -> impl Iterator<Item = (PeerId, String)> {
        self.bidders.into_iter().map(|(account, key)| (key, account))
    }
}
