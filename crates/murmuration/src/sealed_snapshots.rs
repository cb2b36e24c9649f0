//! Getting an agreed snapshot from the disk or from other peers, without speaking for the game.

use std::sync::Arc;

use murmuration_core::{Manifest, Offer, Snapshot as Stored};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::node::State;
use crate::order::Order;
use crate::{Phase, Position, Stopped, lock};

/// Whether a call's answer is still of use to anyone.
pub(crate) type IsAwaited<'a> = &'a (dyn Fn() -> bool + Sync);

/// Gives the driver an order, and waits for its reply.
pub(crate) async fn ask<T>(
    state: &State,
    order: impl FnOnce(oneshot::Sender<T>) -> Order,
) -> Result<T, Stopped> {
    let (reply, answer) = oneshot::channel();
    let order = order(reply);
    _ = state.snapshot_turns.orders.upgrade().map(|orders| orders.send(order).is_ok());
    answer.await.map_err(|_| state.why_stopped())
}

pub(crate) async fn blocking<T: Send + 'static>(
    state: &Arc<State>,
    work: impl FnOnce(&State) -> T + Send + 'static,
) -> Result<T, Stopped> {
    let own = state.clone();
    spawn_blocking(move || work(&own)).await.map_err(|_| state.why_stopped())
}

/// The newest of some snapshots that is on the disk and stands.
pub(crate) async fn peek(
    state: &Arc<State>,
    among: Vec<Offer>,
    at_least: Position,
) -> Result<Option<Stored>, Stopped> {
    let stands = lock(&state.peer).given_up().map_or(Position(u64::MAX), |branch| branch.position);
    let fits = move |it: &Offer| among.contains(it) && (at_least..=stands).contains(&it.position);
    blocking(state, |state| state.snapshot_store.peek(fits)).await
}

/// A sealed snapshot at or after `at_least`, from the disk or from other peers. This does not speak for the game: a
/// download is kept as the store's [copy](crate::disk::snapshot_store::SnapshotStore::servable), which no log lists.
pub(crate) async fn fetch_sealed(
    state: &Arc<State>,
    at_least: Position,
    is_awaited: IsAwaited<'_>,
) -> Result<Option<Stored>, Stopped> {
    // A caller that has waited for another's download then finds it on the disk.
    let _turn = state.snapshot_turns.search.lock().await;
    if !is_awaited() {
        return Ok(None);
    }
    let sealed = lock(&state.peer).sealed_snapshots().to_vec();
    let is_sealed = sealed.last().is_some_and(|it| it.position >= at_least);
    if let Some(held) = peek(state, sealed, at_least).await? {
        return Ok(Some(held));
    }
    // A peer that is behind may yet come to a seal.
    let may_fetch = is_sealed || state.phase.borrow().0 != Phase::Live;
    let older =
        blocking(state, move |state| may_fetch.then(|| state.snapshot_store.peek(|_| true))?)
            .await?;
    let fetched =
        ask(state, |reply| Order::FetchSnapshot(at_least, older.map(|it| it.bytes), reply)).await?;
    if let Some(copy) = fetched.clone() {
        crate::logging::info!(
            position = copy.position.0,
            bytes = copy.bytes.len(),
            "fetched a snapshot"
        );
        let keep = move |state: &State| {
            Manifest::of(&copy).map_or(Ok(()), |it| state.snapshot_store.keep_copy(it, &copy.bytes))
        };
        if let Err(error) = blocking(state, keep).await? {
            crate::logging::warn!(%error, "a fetched snapshot was not kept");
        }
    }
    Ok(fetched)
}
