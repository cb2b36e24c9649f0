//! What a peer's handles tell its driver to do.

use std::net::SocketAddr;

use bytes::Bytes;
use murmuration_core::{Contact, Desync, OwnerCommand, PeerId, Position, Roll, Roots, Snapshot};
use tokio::sync::oneshot;
use tokio::sync::oneshot::Sender;

use crate::{CommandError, Stopped};

/// A request that is answered later.
pub(crate) enum OwnerTask {
    CallRoll(Vec<PeerId>, Sender<Result<Roll, CommandError>>),
    Enact(Box<OwnerCommand>, Done),
}

pub(crate) type Done = Sender<Result<(), CommandError>>;

/// An order from a handle.
pub(crate) enum Order {
    TellWhenLive(oneshot::Sender<Result<(), Stopped>>),
    TellWhenDesynced(oneshot::Sender<Result<Desync, Stopped>>),
    OwnerTask(OwnerTask),
    ListMembers(crate::Page, oneshot::Sender<(Vec<crate::Listed>, Option<crate::PeerId>)>),
    /// With every address that the contacts' names were last found to have.
    SetRoots(Roots, Vec<(crate::PeerId, std::net::SocketAddr)>),
    SetNearby(Vec<Contact>),
    Advertise(Option<SocketAddr>),
    Leave,
    /// The reply comes once the peer rests.
    Suspend(oneshot::Sender<()>),
    Resume,
    ClaimNewest,
    Stop,
    /// The stored snapshots have changed. The reply comes once the log lists them durably.
    OfferSnapshots(oneshot::Sender<()>),
    WantSnapshot(Position, oneshot::Sender<Position>),
    /// With an older one to build on.
    FetchSnapshot(Position, Option<Bytes>, oneshot::Sender<Option<Snapshot>>),
    /// The reply says whether enough peers hold it.
    SpreadModule(Box<murmuration_core::BlobOffer>, oneshot::Sender<bool>),
    FetchModule([u8; 32], oneshot::Sender<Bytes>),
    #[cfg(feature = "lab")]
    JumpClock(murmuration_core::ClockJump),
}
