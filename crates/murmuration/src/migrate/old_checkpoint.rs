//! What a migration needs of a checkpoint of log format 6.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use murmuration_chain::types::{Hash, PeerId};
use serde::Deserialize;

type Contact = (PeerId, SocketAddr, Option<SocketAddr>);
type Offer = (u64, u32, Hash);
/// The world, its limits, presence, voters, and the last round and position.
type Head = (Hash, (u32, u8, u64), bool, Vec<PeerId>, [u64; 2]);
/// The vote key, line, readiness, first and last round, eviction and absence.
type Standing = (Option<[Hash; 3]>, u32, bool, u64, Option<u64>, bool, [u64; 2]);
/// The certificate's dates, the lot, the accusers and the suspicion.
type Repute = (Option<[u64; 2]>, [u8; 8], Vec<[u64; 2]>, Option<u64>);
type Gate = (Hash, PeerId, bool, u32, [u64; 3], Vec<(PeerId, [u64; 2])>);
type Shares = [Vec<[u64; 3]>; 2];
type Trail = ([u8; 16], Vec<(u64, [u8; 4], [u64; 3])>, [u64; 2]);
type Keys = (u32, Vec<Trail>, [u64; 2]);
type Snapshots = (Vec<Offer>, Vec<(PeerId, Option<Offer>)>, Option<(Offer, u64)>, [u64; 2], bool);

#[derive(Deserialize)]
struct Member {
    contact: Contact,
    _standing: Standing,
    is_announced: bool,
    _repute: Repute,
}

/// The start of the record. Its encoding has no lengths, so the fields that lie between are spelt out.
#[derive(Deserialize)]
pub(super) struct OldCheckpoint {
    _kind: u8,
    _head: Head,
    /// World time, in rounds.
    pub time: u64,
    _progress: [u64; 5],
    members: Vec<Option<Member>>,
    _rings: Vec<(Hash, [u64; 2])>,
    _former: Vec<Contact>,
    _tables: (Gate, Shares, Keys, Snapshots),
    /// Each recovery's parcel, and those whom it dismissed.
    recoveries: Vec<(Vec<u8>, Vec<Contact>)>,
}

impl OldCheckpoint {
    /// The players of whom the stream last said that they had joined.
    pub fn present(&self) -> BTreeSet<PeerId> {
        self.members.iter().flatten().filter(|it| it.is_announced).map(|it| it.contact.0).collect()
    }

    /// The parcel of the recovery that began its history.
    pub fn last_recovery(&self) -> Option<&[u8]> {
        self.recoveries.last().map(|it| &it.0[..])
    }
}
