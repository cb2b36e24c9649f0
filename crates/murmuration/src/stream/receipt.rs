//! The core's answers about events, with their places.

use std::sync::Arc;

use crate::node::State;
use crate::{Receipt, lock};

/// What became of the calls with one idempotency key.
pub type KeyFate = murmuration_core::KeyFate<Receipt>;

impl State {
    /// Hands on a receipt with its place: at once for a recent event, and else when the log has been read.
    pub fn place_receipt(
        self: &Arc<Self>,
        murmuration_core::Receipt { id, position }: murmuration_core::Receipt,
        reply: impl FnOnce(Receipt) + Send + 'static,
    ) {
        let recent = self.feed.borrow().checksum_at(position);
        let place = lock(&self.judge).own_place(position, recent);
        if recent.is_some() {
            return reply(Receipt { id, position, place });
        }
        let state = self.clone();
        self.runtime.spawn(async move {
            // The event was accepted, whatever the disk does now.
            reply(Receipt { id, position, place: state.place_at(position).await.unwrap_or(place) });
        });
    }

    /// The same for the answer to a look-up.
    pub fn place_fate(
        self: &Arc<Self>,
        fate: murmuration_core::KeyFate,
        reply: impl FnOnce(KeyFate) + Send + 'static,
    ) {
        match fate {
            murmuration_core::KeyFate::Delivered(receipt) => {
                self.place_receipt(receipt, |receipt| reply(KeyFate::Delivered(receipt)))
            }
            murmuration_core::KeyFate::Pending => reply(KeyFate::Pending),
            murmuration_core::KeyFate::Never => reply(KeyFate::Never),
            murmuration_core::KeyFate::Unknown => reply(KeyFate::Unknown),
        }
    }
}
