//! Sealed sets that servers have told of, and finding the one that lied.
//!
//! With each set a server names the chain that it leads to. Where that first differs from the chain
//! that the sets really make, either that server lied, or the one that gave the round before.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chain::block::Block;
use crate::chain::ledger::Ledger;
use crate::chain::memo::Shared;
use crate::chain::parcel::{Header, Parcel, ParcelSet};
use crate::net::Net;
use crate::params::WINDOW;
use crate::store::record::Record;
use crate::sync::fetch::{Crew, MAX_SERVERS};
use crate::types::codec::{pack, prefix, unpack};
use crate::types::{ChainHash, PeerId, Round};
use crate::wire::Object;

/// About how much is asked of a server at a time. It sends fewer rounds when they pass twice that.
const PIECE_BYTES: u64 = 128 << 10;
pub(crate) const MAX_SETS: u16 = 1024;
/// What a round is taken to hold until one has shown it.
const FIRST_ROUND_BYTES: u64 = 32 << 10;

/// One round, as a server tells it.
#[derive(Serialize, Deserialize)]
struct Telling {
    chain: [u8; 8],
    parcels: Vec<Bytes>,
}

impl Telling {
    fn of(block: &Block) -> Self {
        let parcels = block.set.parcels().iter().map(|parcel| parcel.bytes.clone()).collect();
        Self { chain: prefix(&block.chain), parcels }
    }

    fn size<'a>(parcels: impl Iterator<Item = &'a Bytes>) -> u64 {
        (parcels.map(Bytes::len).sum::<usize>() + size_of::<Self>()) as u64
    }

    fn bytes(&self) -> u64 {
        Self::size(self.parcels.iter())
    }

    /// Unless it is `doubted`, the chain will cover its signatures.
    fn parse(&self, ledger: &Ledger, shared: &Shared, doubted: bool) -> Option<ParcelSet> {
        let parse = |bytes: &Bytes| {
            let author = ledger.signer(Header::peek(bytes).ok()?.name.slot)?;
            if doubted {
                return shared.verify(&ledger.world, author, bytes);
            }
            Parcel::parse(author, bytes.clone()).ok().map(Arc::new)
        };
        self.parcels.iter().map(parse).collect::<Option<Vec<_>>>().map(ParcelSet::from)
    }
}

/// What a server sends for consecutive blocks from `from`; nothing if there are none.
pub(crate) fn pack_sets(shared: &Shared, from: Round, records: &[Record]) -> Option<Bytes> {
    let (mut blocks, mut bytes, mut name) = (Vec::new(), 0, blake3::Hasher::new());
    for record in records {
        let Record::Block(block) = record else { break };
        if bytes >= 2 * PIECE_BYTES || block.round() != from + blocks.len() as u64 {
            break;
        }
        bytes += Telling::size(block.set.parcels().iter().map(|parcel| &parcel.bytes));
        name.update(&block.chain).update(block.set.hash());
        blocks.push(block);
    }
    let pack = || pack(&Vec::from_iter(blocks.iter().map(|block| Telling::of(block))));
    (!blocks.is_empty()).then(|| shared.packed(name.finalize().into(), pack))
}

pub(super) struct Rounds {
    told: BTreeMap<Round, (PeerId, Telling)>,
    pub held_bytes: u64,
    /// The size of the rounds that came last.
    round_bytes: u64,
}

impl Default for Rounds {
    fn default() -> Self {
        Self { told: BTreeMap::new(), held_bytes: 0, round_bytes: FIRST_ROUND_BYTES }
    }
}

impl Rounds {
    /// Takes a piece of up to `count` rounds. Returns whether it is well formed.
    pub fn take(&mut self, server: PeerId, from: Round, count: u16, bytes: &[u8]) -> bool {
        let tellings = unpack::<Vec<Telling>>(bytes).unwrap_or_default();
        if !(1..=count.into()).contains(&tellings.len()) {
            return false;
        }
        self.round_bytes = tellings.iter().map(Telling::bytes).sum::<u64>() / tellings.len() as u64;
        for (round, telling) in (from.0..).map(Round).zip(tellings) {
            self.held_bytes += telling.bytes();
            let replaced = self.told.insert(round, (server, telling));
            self.held_bytes -= replaced.map_or(0, |(_, old)| old.bytes());
        }
        true
    }

    pub fn forget(&mut self, goes: impl Fn(Round, PeerId) -> bool) {
        self.told.retain(|&round, &mut (server, _)| !goes(round, server));
        self.held_bytes = self.told.values().map(|(_, telling)| telling.bytes()).sum();
    }

    /// What a round is likely to hold. One small piece does not make that little.
    pub fn likely_bytes(&self) -> u64 {
        self.round_bytes.max(self.held_bytes.checked_div(self.told.len() as u64).unwrap_or(0))
    }

    pub fn has_all(&self, after: Round, through: Round) -> bool {
        self.told.range(after + 1..=through).count() as u64 == through.since(after)
    }

    /// Asks for the rounds that are neither here nor on their way, as far as the crew has room.
    /// Returns false if it came to one that no server can supply.
    pub fn order(&self, net: &mut Net, crew: &mut Crew, after: Round, through: Round) -> bool {
        // Every server gets a share, since quiet rounds say nothing about those that follow.
        let share = through.since(after).div_ceil(MAX_SERVERS as u64).max(WINDOW);
        let most = (PIECE_BYTES / self.round_bytes).min(share).clamp(1, MAX_SETS.into()) as usize;
        let mut round = after + 1;
        while round <= through {
            let rounds = (round.0..=through.0).take(most).map(Round);
            let count = rounds.take_while(|&round| !self.covers(crew, round)).count() as u16;
            let piece = Object::Sets(round, count);
            if count > 0 && !crew.order(net, piece) {
                return crew.can_supply(piece);
            }
            round = round + u64::from(count.max(1));
        }
        true
    }

    fn covers(&self, crew: &Crew, round: Round) -> bool {
        let brings = |object| match object {
            Object::Sets(from, count) => (from..from + count.into()).contains(&round),
            _ => false,
        };
        self.told.contains_key(&round) || crew.objects().any(brings)
    }

    /// Applies the rounds to a copy of `base`, and returns their sets if they end in `chain_hash`.
    /// If not, it returns the round at which they went wrong, and the servers of which one is to
    /// blame.
    pub fn replay(
        &self,
        shared: &Shared,
        base: &Arc<Ledger>,
        (through, chain_hash): (Round, ChainHash),
        doubted: bool,
    ) -> Result<Vec<Arc<ParcelSet>>, (Round, Vec<PeerId>)> {
        let (mut ledger, mut sets, mut before) = (base.clone(), Vec::new(), None);
        for (&round, (server, telling)) in self.told.range(base.head + 1..=through) {
            let blame = || (round, before.into_iter().chain([*server]).collect());
            let set = Arc::new(telling.parse(&ledger, shared, doubted).ok_or_else(blame)?);
            shared.apply(&mut ledger, set.clone());
            if prefix(ledger.chain()) != telling.chain {
                return Err(blame());
            }
            sets.push(set);
            before = Some(*server);
        }
        if prefix(ledger.chain()) == chain_hash {
            Ok(sets)
        } else {
            Err((through, Vec::from_iter(before)))
        }
    }
}
