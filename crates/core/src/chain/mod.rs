//! The replicated state that all peers compute alike: parcels, the roster, the council, and the ledger.
//!
//! Nothing in this layer reads the time or uses a link, so the same sealed rounds give the same state
//! everywhere.

pub(crate) mod block;
pub(crate) mod census;
pub(crate) mod change;
pub(crate) mod council;
pub(crate) mod draw;
pub(crate) mod gate;
pub(crate) mod histories;
pub(crate) mod keys;
pub(crate) mod ledger;
pub(crate) mod memo;
pub(crate) mod parcel;
pub(crate) mod recovery;
pub(crate) mod roster;
pub(crate) mod shares;
pub(crate) mod snapshots;
pub(crate) mod sum;

pub(crate) use self::block::{Block, chained, unpack};
pub(crate) use self::census::Census;
pub(crate) use self::change::{APPLICATION_ROUNDS, Application, Change, Line, Recovery, Slot};
pub(crate) use self::council::{Council, Notary, Term, Verdict, equivocators, rank, would_seal};
pub(crate) use self::draw::Succession;
pub(crate) use self::gate::{Barred, Gate};
pub(crate) use self::histories::{Histories, Lineage};
pub(crate) use self::keys::{KeyedEvent, RecentKeys, fingerprint, key_life};
pub(crate) use self::ledger::{Ledger, USAGE_ROUNDS, Usage};
pub(crate) use self::memo::Shared;
pub(crate) use self::parcel::{
    HELLO_INDEX, Header, ITEM_OVERHEAD, ITEM_ROOM, Item, MAX_HELLO_BYTES, MAX_PARCEL_BYTES,
    PARCEL_OVERHEAD_BYTES, Parcel, ParcelId, ParcelSet, SUGGESTION_INDEX, stamped_bytes, version,
};
pub(crate) use self::recovery::{Countersigned, Enacted, OWNER, OwnerCommand, Rejected};
pub(crate) use self::roster::{ACCUSATION_ROUNDS, FalseKey, Member, Roster, dismissed_from};
pub(crate) use self::shares::{Shares, fair_share};
pub(crate) use self::snapshots::{Snapshots, report_rounds};
pub(crate) use self::sum::{Anchor, Signer, Signers, Statement, Sum};
