//! What all peers compute alike: parcels, the roster, the council, and the ledger that sealed rounds advance.
//!
//! Nothing here knows the time or a link.

pub(crate) mod block;
pub(crate) mod census;
pub(crate) mod change;
pub(crate) mod council;
pub(crate) mod draw;
pub(crate) mod gate;
pub(crate) mod histories;
pub(crate) mod keys;
pub(crate) mod ledger;
pub(crate) mod marks;
pub(crate) mod memo;
mod numbering;
pub(crate) mod parcel;
pub(crate) mod recovery;
pub(crate) mod roster;
pub(crate) mod shares;
pub(crate) mod small_councils;
pub(crate) mod snapshots;
pub(crate) mod sum;
