//! A memo of pure results, which simulated peers share to save time and memory.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

use bytes::Bytes;
use foldhash::fast::FixedState;

use crate::chain::block::Block;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Parcel, ParcelSet};
use crate::chain::sum::Sum;
use crate::types::codec::{pack, prefix};
use crate::types::{Hash, PeerId, Round, Scheme};

/// How many parcels one generation of the memo holds: several seconds of a busy world.
const GENERATION: usize = 1 << 14;
/// How many applied rounds it holds. Each may keep a roster alive.
const APPLIED_ROUNDS: usize = 128;
/// How many served objects it holds. In a flood of requests every peer has a dozen of them loaded.
const PACKED_OBJECTS: usize = 2048;

/// A memo of pure results. It never changes what a peer does, only how fast.
///
/// A real peer has one of its own, which remembers nothing. A simulator makes one, calls
/// [`Shared::for_thread`] once for each worker, and clones that into the worker's peers.
#[derive(Clone, Default)]
pub struct Shared {
    /// One worker's own copies, so that counting references stays within one core's cache.
    nearby: Option<Arc<Mutex<Verified>>>,
    verified: Arc<Mutex<Verified>>,
    applied: Arc<Mutex<BTreeMap<Application, Applied>>>,
    /// What the peers' logs hold: blocks by their chain and proof, and checkpoints' ledgers by their hash.
    blocks: Originals<Block>,
    ledgers: Originals<Ledger>,
    packed: Arc<Mutex<VecDeque<(Hash, Bytes)>>>,
    pub(crate) scheme: Scheme,
}

type Originals<T> = Arc<Mutex<BTreeMap<Hash, Weak<T>>>>;

/// A ledger, by its head and base, and the set applied to it.
type Application = (Round, Hash, Hash);
type Applied = Arc<OnceLock<(Arc<Ledger>, Block)>>;

/// Authentic parcels by their [`memo_key`]: a young generation and an old one.
#[derive(Default)]
struct Verified([HashMap<u128, Arc<Parcel>, FixedState>; 2]);

/// The end of a parcel's signature, mixed with what it was signed for.
fn memo_key(world: &Hash, bytes: &[u8]) -> Option<u128> {
    Some(u128::from_le_bytes(*bytes.last_chunk()?) ^ u128::from_le_bytes(prefix(world)))
}

impl Verified {
    fn get(&self, key: u128, author: PeerId, bytes: &[u8]) -> Option<&Arc<Parcel>> {
        let found = self.0.iter().find_map(|generation| generation.get(&key))?;
        (found.author == author && found.bytes == bytes).then_some(found)
    }

    fn insert(&mut self, key: u128, parcel: Arc<Parcel>) {
        let [young, old] = &mut self.0;
        if young.len() >= GENERATION {
            *old = std::mem::take(young);
        }
        young.insert(key, parcel);
    }
}

fn lock<T>(memo: &Mutex<T>) -> MutexGuard<'_, T> {
    memo.lock().expect("no holder of the memo panics")
}

/// The first value of this name that anyone still holds.
fn original<T>(originals: &Originals<T>, name: Hash, value: Arc<T>) -> Arc<T> {
    let mut originals = lock(originals);
    let first = originals.entry(name).or_default();
    first.upgrade().unwrap_or_else(|| {
        *first = Arc::downgrade(&value);
        value
    })
}

impl Shared {
    /// An empty memo.
    pub fn new() -> Self {
        Self::default()
    }

    /// The same memo, for a simulated world whose votes are signed in this way.
    #[cfg(feature = "lab")]
    pub fn with_scheme(self, scheme: Scheme) -> Self {
        Self { scheme, ..self }
    }

    /// A handle for one worker thread's peers, which must all be of one world.
    pub fn for_thread(&self) -> Self {
        Self { nearby: Some(Arc::default()), ..self.clone() }
    }

    /// Whether it is a simulator's, in which most parcels have been checked by another peer.
    pub(crate) fn remembers(&self) -> bool {
        self.nearby.is_some()
    }

    /// The parcel in `bytes`, if it is well formed and `author` signed it.
    pub(crate) fn verify(&self, world: &Hash, author: PeerId, bytes: &[u8]) -> Option<Arc<Parcel>> {
        let check = || {
            let parcel = Parcel::parse(author, Bytes::copy_from_slice(bytes)).ok()?;
            parcel.is_authentic(world).then(|| Arc::new(parcel))
        };
        let Some(nearby) = &self.nearby else { return check() };
        let (key, mut nearby) = (memo_key(world, bytes)?, lock(nearby));
        if let Some(parcel) = nearby.get(key, author, bytes) {
            return Some(parcel.clone());
        }
        let known = lock(&self.verified).get(key, author, bytes).cloned();
        let parcel = known
            .or_else(|| check().inspect(|new| lock(&self.verified).insert(key, new.clone())))?;
        let copy = Arc::new(Parcel::clone(&parcel));
        nearby.insert(key, copy.clone());
        Some(copy)
    }

    /// Applies the next round's sealed set to `ledger`.
    pub(crate) fn apply(
        &self,
        ledger: &mut Arc<Ledger>,
        set: Arc<ParcelSet>,
        proof: Option<Arc<Sum>>,
    ) -> Arc<Block> {
        let application = (ledger.head, ledger.base, *set.hash());
        // A peer far behind works on its own ledger, rather than copy one for each round.
        let mut block = match self.remembers().then(|| self.cell(application)).flatten() {
            None => Arc::make_mut(ledger).apply(set, self.scheme),
            Some(cell) => {
                let (next, block) = cell.get_or_init(|| {
                    let mut next = Ledger::clone(ledger);
                    let block = next.apply(set, self.scheme);
                    (Arc::new(next), block)
                });
                *ledger = next.clone();
                block.clone()
            }
        };
        block.proof = proof;
        if !self.remembers() {
            return Arc::new(block);
        }
        let name = blake3::keyed_hash(&block.chain, &pack(&block.proof)).into();
        original(&self.blocks, name, Arc::new(block))
    }

    /// Where the result of an application goes, unless it is too old to keep.
    fn cell(&self, application: Application) -> Option<Applied> {
        let mut applied = lock(&self.applied);
        applied.entry(application).or_default();
        if applied.len() > APPLIED_ROUNDS {
            applied.pop_first();
        }
        applied.get(&application).cloned()
    }

    /// The ledger of a checkpoint, for the log. A peer that has caught up has a copy of its own.
    pub(crate) fn checkpoint(&self, ledger: Arc<Ledger>) -> Arc<Ledger> {
        if self.remembers() { original(&self.ledgers, ledger.base, ledger) } else { ledger }
    }

    /// An object as it is served. `name` is a hash of all that `pack` depends on.
    pub(crate) fn packed(&self, name: Hash, pack: impl FnOnce() -> Vec<u8>) -> Bytes {
        if !self.remembers() {
            return pack().into();
        }
        if let Some((_, bytes)) = lock(&self.packed).iter().find(|(known, _)| *known == name) {
            return bytes.clone();
        }
        let (bytes, mut packed) = (Bytes::from(pack().into_boxed_slice()), lock(&self.packed));
        packed.push_front((name, bytes.clone()));
        packed.truncate(PACKED_OBJECTS);
        bytes
    }
}
