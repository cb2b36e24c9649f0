//! How the calls for one peer's snapshots take turns.

use std::sync::Mutex;

use murmuration_core::Desync;
use tokio::sync::mpsc::WeakUnboundedSender;

use crate::lock;
use crate::order::Order;

/// What the calls for one peer's snapshots share.
pub(crate) struct Turns {
    /// Weak, so that a task that waits does not keep the peer running.
    pub orders: WeakUnboundedSender<Order>,
    /// One call of the spectators' and one of the game's has a snapshot in memory, even if their callers have gone.
    pub calls: [tokio::sync::Mutex<()>; 2],
    /// The core looks for one snapshot at a time.
    pub search: tokio::sync::Mutex<()>,
    /// Held from any change of the stored snapshots until the log has synced their list.
    pub change: tokio::sync::Mutex<()>,
    /// How often the game has been given a state in place of a wrong one, and the desync that last led to that.
    pub mended: Mutex<Option<(u64, Desync)>>,
}

impl Turns {
    pub fn new(orders: WeakUnboundedSender<Order>) -> Self {
        let (calls, search, change, mended) = Default::default();
        Self { orders, calls, search, change, mended }
    }

    /// Voids the snapshots that the game has begun to hand over.
    pub fn note_mended(&self, desync: Desync) {
        let mut mended = lock(&self.mended);
        *mended = Some((mended.map_or(1, |(count, _)| count + 1), desync));
    }
}
