//! Plain values, which know nothing of the protocol.

mod account;
mod batch;
mod blob_offer;
pub mod bls;
pub mod bucket;
mod cause;
pub mod codec;
mod contact;
mod date;
pub mod delta;
mod event;
mod extent;
mod identity;
mod key;
mod mark;
mod naming;
pub mod pieces;
mod post;
pub mod rng;
mod roll;
mod settings;
pub mod snapshot;
pub mod stats;
mod status;
mod units;
mod version;
mod void;
mod world;

pub use self::account::{AccountProof, MAX_ACCOUNT_BYTES};
pub(crate) use self::batch::all_signed;
pub use self::blob_offer::BlobOffer;
pub(crate) use self::bls::OwnVotes;
pub use self::bls::{Addend, Scheme, VoteKey, VoteSecret, VoteSignature};
pub use self::cause::Cause;
pub use self::codec::{ChainHash, Hash, Malformed, ParseError};
pub use self::contact::Contact;
pub use self::date::Date;
pub use self::event::{Event, EventId, Gap, MAX_PAYLOAD_BYTES, MEMBERS_PREFIX};
pub use self::extent::Extent;
pub use self::identity::{Certificate, Identity, MAX_CERTIFICATE_LIFE, Revocation, Validity};
pub use self::key::{PeerId, Signature};
pub use self::mark::Mark;
pub use self::naming::{MAX_NAMED_VOTERS, Naming, Voters};
pub use self::post::{MAX_TOPIC_BYTES, Post, Topic};
pub use self::roll::{Roll, Shortfall, Survivor};
pub use self::settings::{Amendment, Settings};
pub use self::snapshot::{Desync, MAX_SNAPSHOT_BYTES, MAX_SNAPSHOTS, Manifest, Offer, Snapshot};
pub use self::status::{
    CheckpointId, CouncilStatus, Counters, KeyFate, LinkStatus, MAX_DATAGRAM_BYTES, Phase, Receipt,
    Refused, Status, Ticket,
};
pub use self::units::{Branch, HistoryId, LogIndex, Position, Round, Time, Timestamp};
pub use self::version::LedgerVersion;
pub use self::void::{Barred, Void};
pub use self::world::{CouncilSettings, Founding, World};
