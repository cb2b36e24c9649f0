//! The memo that simulated peers share, to save time and memory. It is not in a player's build.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

use bytes::Bytes;
use foldhash::fast::FixedState;

use crate::block::Block;
use crate::ledger::Ledger;
use crate::parcel::{Parcel, ParcelSet};
use crate::proof::Proof;
use crate::types::codec::{pack, prefix};
use crate::types::{Hash, PeerId, Round, Scheme};

/// How many parcels one generation of the memo holds: several seconds of a busy world.
const GENERATION: usize = 1 << 14;
/// How many applied rounds it holds. Each may keep a roster alive.
const APPLIED_ROUNDS: usize = 128;
/// How many served objects it holds. In a flood of requests every peer has a dozen of them loaded.
const PACKED_OBJECTS: usize = 2048;

#[derive(Clone, Default)]
pub(super) struct Tables {
    /// One worker's own copies, so that counting references stays within one core's cache.
    nearby: Arc<Mutex<Verified>>,
    verified: Arc<Mutex<Verified>>,
    /// The sets that are authentic, by a hash of what they are signed for and by whom.
    sets: Arc<Mutex<BTreeSet<Hash>>>,
    applied: Arc<Mutex<BTreeMap<Application, Applied>>>,
    /// What the peers' logs hold: blocks by their chain and proof, and checkpoints' ledgers by their hash.
    blocks: Originals<Block>,
    ledgers: Originals<Ledger>,
    packed: Arc<Mutex<VecDeque<(Hash, Bytes)>>>,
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

impl Tables {
    pub fn for_thread(&self) -> Self {
        Self { nearby: Arc::default(), ..self.clone() }
    }

    /// What `check` makes of a parcel, unless another peer has already found it authentic.
    pub fn verify(
        &self,
        (world, author, bytes): (&Hash, PeerId, &[u8]),
        check: impl FnOnce() -> Option<Arc<Parcel>>,
    ) -> Option<Arc<Parcel>> {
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

    /// What `check` makes of a set, unless another peer has already found it authentic.
    pub fn verify_set(&self, world: &Hash, set: &ParcelSet, check: impl FnOnce() -> bool) -> bool {
        let mut name = blake3::Hasher::new_keyed(world);
        set.parcels().iter().for_each(|parcel| _ = name.update(&parcel.author.0));
        let name = name.update(set.hash()).finalize().into();
        let is_known = set.parcels().is_empty() || lock(&self.sets).contains(&name);
        is_known || check().then(|| lock(&self.sets).insert(name)).is_some()
    }

    pub fn apply(
        &self,
        ledger: &mut Arc<Ledger>,
        (set, proof): (Arc<ParcelSet>, Option<Proof>),
        scheme: Scheme,
    ) -> Arc<Block> {
        let application = (ledger.head, ledger.base, *set.hash());
        // A peer far behind works on its own ledger, rather than copy one for each round.
        let mut block = match self.cell(application) {
            None => Arc::make_mut(ledger).apply(set, scheme),
            Some(cell) => {
                let (next, block) = cell.get_or_init(|| {
                    let mut next = Ledger::clone(ledger);
                    let block = next.apply(set, scheme);
                    (Arc::new(next), block)
                });
                *ledger = next.clone();
                block.clone()
            }
        };
        block.proof = proof;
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

    pub fn checkpoint(&self, ledger: Arc<Ledger>) -> Arc<Ledger> {
        original(&self.ledgers, ledger.base, ledger)
    }

    pub fn packed(&self, name: Hash, pack: impl FnOnce() -> Vec<u8>) -> Bytes {
        if let Some((_, bytes)) = lock(&self.packed).iter().find(|(known, _)| *known == name) {
            return bytes.clone();
        }
        let (bytes, mut packed) = (Bytes::from(pack().into_boxed_slice()), lock(&self.packed));
        packed.push_front((name, bytes.clone()));
        packed.truncate(PACKED_OBJECTS);
        bytes
    }
}
