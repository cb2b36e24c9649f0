//! Takes a game across a lost gap: by a snapshot, or else by the gap's events if nobody has one.

use std::pin::pin;

use futures_util::FutureExt;
use futures_util::future::{Either, select};
use murmuration::{
    Bookmark, Delivery, Gap, Node, Phase, Position, Snapshot, Stopped, Subscription,
};

use super::saver::ASK_AGAIN;
use super::signal::Delay;

/// A replay may take long, so this many searches in a row must first have brought no byte of a snapshot.
const SEARCHES: u32 = 5;

pub(super) enum Crossing {
    Snapshot(Snapshot),
    /// The peer can give the events that begin the gap.
    Events,
}

/// Waits for a snapshot from a position on, or for the events after the place `before` the gap, if there is one.
pub(super) async fn cross(
    node: &Node,
    at_least: Position,
    before: Option<Bookmark>,
) -> Result<Crossing, Stopped> {
    let (mut failures, mut progress, mut stream) = (0, None, None::<Subscription>);
    loop {
        if let Some(found) = node.module_snapshot(at_least).await? {
            return Ok(Crossing::Snapshot(found));
        }
        let has_grown = std::mem::replace(&mut progress, node.snapshot_progress()) < progress;
        let is_behind = matches!(node.status().phase, Phase::Joining | Phase::CatchingUp);
        failures = if has_grown || is_behind { 0 } else { failures + 1 };
        if let Some(place) = before.filter(|_| failures >= SEARCHES) {
            let events = stream.get_or_insert_with(|| {
                let mut stream = node.subscribe(place);
                stream.insist_on_past();
                stream
            });
            let first = select(pin!(has_next(events)), Delay::new(ASK_AGAIN))
                .map(|it| if let Either::Left((first, _)) = it { Some(first) } else { None })
                .await;
            match first {
                Some(true) => return Ok(Crossing::Events),
                Some(false) => (stream, failures) = (None, 0),
                None => {}
            }
        } else {
            Delay::new(ASK_AGAIN).await;
        }
    }
}

/// Whether the next position of a stream can be had.
async fn has_next(stream: &mut Subscription) -> bool {
    loop {
        match stream.next().await {
            Ok(Delivery::Event(_) | Delivery::Presence(_)) => return true,
            Ok(Delivery::Gap(Gap::Lost { .. })) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}
