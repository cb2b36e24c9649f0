//! Suspending a peer before its machine sleeps.

use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::order::Order;
use crate::{Coded, ErrorCode, Node, Pending, Stopped};

/// A handover gets this many rounds, and at least this long, as a leave does.
const PATIENCE_ROUNDS: u32 = 200;
const LEAST_PATIENCE: Duration = Duration::from_secs(20);

/// Why a peer that was to be suspended has not handed over its seat.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SuspendError {
    /// It had no quorum in reach, or was resumed or stopped meanwhile.
    #[error(
        "this peer has not handed over its seat, so the world may need it back; resume it when its machine wakes"
    )]
    StillSeated,
    /// It had stopped before.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

impl Coded for SuspendError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::StillSeated => ErrorCode::Holding,
            Self::Stopped(_) => ErrorCode::Stopped,
        }
    }
}

impl Node {
    /// Hands over its seat, so that the others can play on while this machine sleeps. That takes as long as
    /// [`leave`](Self::leave), and looks the same to them. But the peer and its streams stay, and it refuses
    /// events as `holding` until it is [resumed](Self::resume), whatever the answer.
    pub fn suspend(&self) -> Pending<Result<(), SuspendError>> {
        let unanswered = self.state.stopped().map_or(SuspendError::StillSeated, Into::into);
        let ((reply, answer), (tell, rests)) = (Pending::new(Err(unanswered)), oneshot::channel());
        let _ = self.orders.send(Order::Suspend(tell));
        let patience = LEAST_PATIENCE.max(self.world().round() * PATIENCE_ROUNDS);
        self.state.runtime.spawn(async move {
            if let Ok(Ok(())) = timeout(patience, rests).await {
                let _ = reply.send(Ok(()));
            }
        });
        answer
    }

    /// Has a suspended peer catch up and join again. [`live`](Self::live) says when it has.
    pub fn resume(&self) {
        let _ = self.orders.send(Order::Resume);
    }
}
