//! What a gateway learns from its member. It holds the peer's lock only for a moment, and reads as any reader does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use murmuration_client::gateway::{BLOCKS_READ, Found, Member, Want};
use murmuration_client::wire::Standing;
use murmuration_core::delta::Part;
use murmuration_core::params::{GIVEN_SHARE, PACKET_OVERHEAD_BYTES};
use murmuration_core::{Peer, Read, Record};

use crate::node::State;
use crate::sealed_snapshots::fetch_sealed;
use crate::{Address, lock};

/// The member's own upload is an average over about this many looks.
const LOOKS: f64 = 8.0;
/// How often it looks for a newly sealed snapshot.
const SNAPSHOT_LOOK: Duration = Duration::from_millis(500);
/// It rests so many times as long as a download took, since a busy world may seal snapshots as fast as they come.
const REST_PER_DOWNLOAD: u32 = 3;

/// Works out what the member leaves of its half of the line.
pub(super) struct Budget {
    pub limit: Option<u64>,
    last: Option<(Instant, u64)>,
    own_bytes_per_s: f64,
}

impl Budget {
    pub fn new(limit: Option<u64>) -> Self {
        Self { limit, last: None, own_bytes_per_s: 0.0 }
    }

    fn review(&mut self, line_bytes_per_s: u64, sent: u64) -> u64 {
        if let Some((then, before)) = self.last.replace((Instant::now(), sent)) {
            let rate = sent.saturating_sub(before) as f64 / then.elapsed().as_secs_f64().max(0.1);
            self.own_bytes_per_s += (rate - self.own_bytes_per_s) / LOOKS;
        }
        let given =
            (line_bytes_per_s as f64 * GIVEN_SHARE).min(self.limit.unwrap_or(u64::MAX) as f64);
        (given - self.own_bytes_per_s) as u64
    }
}

/// The other gateways that a peer has heard of.
pub(super) fn other_gateways(peer: &Peer) -> Vec<Address> {
    peer.gateways().filter_map(|it| str::from_utf8(it).ok()?.parse().ok()).collect()
}

pub(super) fn look_at(state: &State, budget: &mut Budget) -> Member {
    let (held, oldest) = (state.snapshot_store.servable(), state.disk.stats().oldest_checkpoint);
    let peer = lock(&state.peer);
    let (status, histories) = (peer.status(state.now()), peer.histories());
    let standing = Standing {
        history: status.history,
        recoveries: histories.all().cloned().collect(),
        oldest,
        snapshot: held.iter().map(|it| it.offer()).rfind(|it| peer.sealed_snapshots().contains(it)),
        others: other_gateways(&peer),
        is_hub: peer.is_hub(),
    };
    let sent =
        status.counters.bytes_sent + status.counters.datagrams_sent * PACKET_OVERHEAD_BYTES as u64;
    let budget_bytes_per_s = budget.review(status.uplink_bytes_per_s, sent);
    Member { head: status.round, gate: peer.gate(), standing, budget_bytes_per_s }
}

/// Keeps the newest sealed snapshot at hand, even if the member runs no game.
pub(super) async fn stock_snapshots(state: Arc<State>) {
    loop {
        let (sealed, began) = (lock(&state.peer).sealed_snapshots().to_vec(), Instant::now());
        let held = state.snapshot_store.servable();
        let at_hand = sealed.iter().rfind(|offer| held.iter().any(|it| it.offer() == **offer));
        if at_hand != sealed.last() {
            // Any later one will do, so a download that the game has begun goes on.
            let at_least = at_hand.map(|it| it.position + 1).unwrap_or_default();
            _ = fetch_sealed(&state, at_least, &|| true).await;
        }
        tokio::time::sleep(SNAPSHOT_LOOK + began.elapsed() * REST_PER_DOWNLOAD).await;
    }
}

pub(super) async fn find(state: Arc<State>, want: Want) -> Option<Found> {
    match want {
        Want::Blocks(from) => {
            let records = state.disk.records(Read::Blocks { from, count: BLOCKS_READ }).await;
            let block = |it| if let Record::Block(it) = it { Some(it) } else { None };
            Some(Found::Blocks(records.into_iter().filter_map(block).collect()))
        }
        Want::Checkpoint(round) => match state.disk.records(Read::Checkpoint(round)).await.pop()? {
            Record::Checkpoint(it) => Some(Found::Checkpoint(it.ledger().clone())),
            _ => None,
        },
        Want::Handovers(round) => lock(&state.peer).handovers_from(round).map(Found::Bytes),
        Want::Blob(hash, part) => {
            let read = tokio::task::spawn_blocking(move || state.module_store.serve(hash, part));
            read.await.ok()?.map(Found::Bytes)
        }
        Want::Snapshot(offer, Part::Plain(0)) => {
            let mut held = state.snapshot_store.servable().into_iter();
            held.find(|it| it.offer() == offer).map(|it| Found::Bytes(it.outline))
        }
        Want::Snapshot(offer, part) => {
            let read =
                tokio::task::spawn_blocking(move || state.snapshot_store.answer(offer, part));
            read.await.ok().filter(|it| !it.is_empty()).map(Found::Bytes)
        }
    }
}
