//! Plain values, which do not depend on the protocol's logic. The crate exports those that are
//! `pub` here.

pub(crate) mod bls;
mod cause;
pub(crate) mod codec;
mod contact;
mod event;
mod identity;
mod key;
pub(crate) mod rng;
mod roll;
pub(crate) mod snapshot;
pub(crate) mod stats;
mod status;
mod units;
mod world;

pub(crate) use self::bls::{Bls, Cosigners, Scheme};
pub use self::bls::{VoteKey, VoteSecret, VoteSignature};
pub use self::cause::Cause;
pub use self::codec::{ChainHash, Hash, Malformed, ParseError};
pub(crate) use self::codec::{Reader, pack, prefix, put, put_sized, text_form, unpack};
pub use self::contact::Contact;
pub use self::event::{Event, EventId, Gap, MAX_PAYLOAD_BYTES, Tentative};
pub use self::identity::{Date, Identity, MAX_PERMIT_LIFE, Permit, Revocation, Validity};
pub(crate) use self::key::all_signed;
pub use self::key::{PeerId, Signature};
pub(crate) use self::rng::Rng;
pub use self::roll::{Roll, Shortfall, Survivor};
pub use self::snapshot::{Desync, MAX_SNAPSHOT_BYTES, MAX_SNAPSHOTS, Manifest, Offer, Snapshot};
pub(crate) use self::snapshot::{PIECE_BYTES, outline};
pub(crate) use self::stats::quantile;
pub use self::status::{
    CheckpointId, CouncilStatus, Counters, Key, KeyFate, LinkStatus, MAX_DATAGRAM_BYTES, Phase,
    Receipt, Refused, Status, Ticket,
};
pub use self::units::{Branch, HistoryId, LogIndex, Position, Round, Time, Timestamp};
pub use self::world::{CouncilSettings, World};
