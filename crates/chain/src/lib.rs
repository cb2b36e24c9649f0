//! What all peers of a Murmuration world compute alike: parcels, the roster, councils, proofs, and the ledger that
//! sealed rounds advance.
//!
//! Nothing here knows the time, a link or a disk, so it builds for WebAssembly. `murmuration-core` has the
//! protocol that seals rounds, and `docs/glossary.md` has the words.
//!
//! | Modules | Have |
//! |---|---|
//! | [`verifier`], [`proof`] | The check of a round from anyone, and what *sealed* means |
//! | [`ledger`], [`block`] | The one function that applies a sealed set, and the order of its events |
//! | [`tempo`] | When a round ends before its period does |
//! | [`version`] | Which release's rules a round follows, and when a world moves on to the next |
//! | [`council`], [`draw`], [`sum`] | Who votes, and the check of what they have signed |
//! | [`descent`], [`handover`], [`trusteeship`], [`archive`] | The proof of the way from an old ticket to the present checkpoints |
//! | [`roster`], [`change`], [`gate`] | Who is a member |
//! | [`recovery`], [`histories`] | What the owner can overrule |
//! | [`parcel`] | Signed events |
//! | [`client_event`], [`clients`] | The events of those who are not members, and how each counts once |
//! | [`topics`] | The proof that a client has every event of some topics |
//! | [`params`] | The numbers that follow from a world's size |
//! | [`types`], [`vote`] | Plain values; the rules of the vote |

#![forbid(unsafe_code)]
#![expect(
    missing_docs,
    reason = "much is public only for the core, and is named by its type's comment"
)]

pub mod archive;
pub mod block;
mod carried;
mod census;
pub mod change;
pub mod client_event;
pub mod clients;
pub mod council;
pub mod descent;
pub mod draw;
pub mod gate;
pub mod handover;
pub mod histories;
mod hub_lot;
pub mod keys;
#[cfg(feature = "lab")]
mod lab;
pub mod ledger;
pub mod marks;
pub mod memo;
mod numbering;
pub mod params;
pub mod parcel;
pub mod proof;
pub mod receipts;
pub mod recovery;
pub mod roster;
pub mod shares;
mod signed_last;
pub mod small_councils;
pub mod snapshots;
pub mod sum;
pub mod tempo;
pub mod topics;
pub mod trusteeship;
pub mod types;
pub mod verifier;
pub mod version;
pub mod vote;
