//! Checking the signatures of clients' events while their round is still voted on.
//!
//! A full round's take 5 ms. If a peer checked them all as it applied the round, they would delay that round and
//! whatever else it had to send, and each hub would wait for the others' (journal 1881). So it checks them ahead, a
//! few at a time, between its ticks. Whatever is left, or fails here, is checked when the round is applied.

use crate::chain::client_event::ClientEvent;
use crate::chain::ledger::{Authentic, Ledger, clients_events_in};
use crate::context::Context;
use crate::gossip::pool::Pool;
use crate::net::Net;
use crate::params::SIGNATURE_US;
use crate::types::Time;

/// So many take as long as one proof, and a larger batch is hardly cheaper for each.
const BATCH: usize = 48;
/// Unsealed parcels cost their publishers nothing, so it checks at most this many times the last round's events.
const GROWTH: usize = 2;

/// The work on the round after the head.
#[derive(Default)]
pub(crate) struct Forecheck {
    due: Option<Time>,
    most: usize,
    waiting: Vec<ClientEvent>,
    tried: usize,
    authentic: Authentic,
}

impl Forecheck {
    /// Follows a round that had so many events of clients.
    pub fn after(net: &Net, carried: usize) -> Self {
        let due = (carried >= BATCH).then(|| net.now + net.tick() / 2);
        Self { due, most: GROWTH * carried, ..Self::default() }
    }

    pub fn due(&self) -> Option<Time> {
        self.due
    }

    pub fn tried(&self) -> usize {
        self.tried
    }

    pub fn authentic(&self) -> &Authentic {
        &self.authentic
    }

    /// Checks the next batch, if that is due.
    pub fn work(&mut self, cx: &mut Context, ledger: &Ledger, pool: &Pool) {
        if self.due.is_none_or(|due| cx.net.now < due) {
            return;
        } else if self.tried == 0 {
            self.waiting = clients_events_in(&pool.snapshot()).take(self.most).collect();
        }
        let batch = self.waiting.split_off(self.waiting.len().saturating_sub(BATCH));
        self.tried += batch.len();
        cx.notary.spent_us += SIGNATURE_US * batch.len() as u64;
        cx.shared.authenticate(&mut self.authentic, ledger, batch);
        self.due = (!self.waiting.is_empty()).then(|| cx.net.now + cx.net.tick() / 2);
    }
}
