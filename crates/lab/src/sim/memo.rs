//! The memo that simulated peers share, to save time and memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

use bytes::Bytes;
use murmuration_core::internals::{Compute, Ledger, Scheme, Sealed};
use murmuration_core::wire::{Hash, Parcel};
use murmuration_core::{Block, PeerId, Round};
use rustc_hash::FxHashMap;

/// How many parcels one generation of the memo holds: several seconds of a busy world.
const GENERATION: usize = 1 << 14;
/// How many applied rounds it holds. Each may keep a roster alive.
const APPLIED_ROUNDS: usize = 128;
/// How many served objects it holds. In a flood of requests every peer has a dozen of them loaded.
const PACKED_OBJECTS: usize = 2048;

#[derive(Clone)]
pub(super) struct Memo {
    /// Computes whatever the tables lack, as a peer with no memo does.
    scheme: Scheme,
    /// One worker's own copies, so that counting references stays within one core's cache.
    nearby: Arc<Mutex<Verified>>,
    verified: Arc<Mutex<Verified>>,
    applied: Arc<Mutex<BTreeMap<Application, Applied>>>,
    /// What the peers' logs hold: blocks by their chain and proof, and checkpoints' ledgers by their hash.
    blocks: Arc<Interned<Block>>,
    ledgers: Arc<Interned<Ledger>>,
    packed: Arc<Mutex<VecDeque<(Hash, Bytes)>>>,
}

/// A ledger, by its head and base, and the set applied to it.
type Application = (Round, Hash, Hash);
type Applied = Arc<OnceLock<(Arc<Ledger>, Arc<Block>)>>;
/// The values that are still in use, by their names.
type Interned<T> = Mutex<BTreeMap<Hash, Weak<T>>>;

/// Authentic parcels by their [`memo_key`]: a young generation and an old one.
#[derive(Default)]
struct Verified([FxHashMap<u128, Arc<Parcel>>; 2]);

/// The end of a parcel's signature, mixed with what it was signed for.
fn memo_key(world: &Hash, bytes: &[u8]) -> Option<u128> {
    Some(u128::from_le_bytes(*bytes.last_chunk()?) ^ u128::from_le_bytes(*world.first_chunk()?))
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

/// Returns the first value with this name that is still in use, or else `value`.
fn intern<T>(table: &Interned<T>, name: Hash, value: Arc<T>) -> Arc<T> {
    let mut table = lock(table);
    table.get(&name).and_then(Weak::upgrade).unwrap_or_else(|| {
        table.insert(name, Arc::downgrade(&value));
        value
    })
}

impl Memo {
    pub fn new(scheme: Scheme) -> Self {
        let (nearby, verified, applied, blocks, ledgers, packed) = Default::default();
        Self { scheme, nearby, verified, applied, blocks, ledgers, packed }
    }

    /// A handle to the same tables, for the peers of another worker thread.
    pub fn for_thread(&self) -> Self {
        Self { nearby: Arc::default(), ..self.clone() }
    }

    /// The place for the result of an application, unless its round is too old to be worth caching.
    fn cell(&self, application: Application) -> Option<Applied> {
        let mut applied = lock(&self.applied);
        applied.entry(application).or_default();
        if applied.len() > APPLIED_ROUNDS {
            applied.pop_first();
        }
        applied.get(&application).cloned()
    }
}

impl Compute for Memo {
    fn scheme(&self) -> Scheme {
        self.scheme
    }

    fn has_memo(&self) -> bool {
        true
    }

    fn verify(&self, world: &Hash, author: PeerId, bytes: &[u8]) -> Option<Arc<Parcel>> {
        let check = || Compute::verify(&self.scheme, world, author, bytes);
        let (key, mut nearby) = (memo_key(world, bytes)?, lock(&self.nearby));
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

    fn apply(&self, ledger: &mut Arc<Ledger>, (set, proof): Sealed) -> Arc<Block> {
        let apply = |ledger: &mut _| self.scheme.apply(ledger, (set.clone(), None));
        let block = match self.cell((ledger.head, ledger.base, *set.hash())) {
            None => apply(ledger),
            Some(cell) => {
                let (next, block) = cell.get_or_init(|| {
                    let mut next = ledger.clone();
                    let block = apply(&mut next);
                    (next, block)
                });
                *ledger = next.clone();
                block.clone()
            }
        };
        let mut block = Arc::unwrap_or_clone(block);
        block.proof = proof;
        let proof = postcard::to_stdvec(&block.proof).expect("a proof encodes");
        intern(&self.blocks, blake3::keyed_hash(&block.chain, &proof).into(), Arc::new(block))
    }

    fn intern(&self, ledger: Arc<Ledger>) -> Arc<Ledger> {
        intern(&self.ledgers, ledger.base, ledger)
    }

    fn packed(&self, name: Hash, pack: &dyn Fn() -> Vec<u8>) -> Bytes {
        if let Some((_, bytes)) = lock(&self.packed).iter().find(|(known, _)| *known == name) {
            return bytes.clone();
        }
        let (bytes, mut packed) = (Bytes::from(pack().into_boxed_slice()), lock(&self.packed));
        packed.push_front((name, bytes.clone()));
        packed.truncate(PACKED_OBJECTS);
        bytes
    }
}
