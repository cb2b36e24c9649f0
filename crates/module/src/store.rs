//! An ordered map of bytes with a Merkle root.
//!
//! It is a crit-bit tree, so its shape and its root follow from its entries alone. Copies share their nodes, which
//! makes an undo, a prediction and a snapshot each one pointer. A key of n bytes lies under at most 9n + 1 forks,
//! whatever the other keys are. That can be thousands, so nothing here recurses.

use std::cmp::Ordering;
use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, OnceLock};

type Hash = [u8; 32];

/// Forks are hashed with this key and leaves with none, so that neither can pass for the other.
const FORK_KEY: &Hash = b"murmuration store fork, format 1";

/// Keys share their starts when encoded, so a few bytes could otherwise stand for any amount. No game comes near this.
const MAX_DECODED_BYTES: usize = 1 << 30;

/// An ordered Merkle tree of bytes. A clone shares all of it.
#[derive(Clone, Default)]
pub struct Store(Link);

/// It is empty only in an empty store, and while a fork is taken apart.
type Link = Option<Arc<Node>>;

#[derive(Clone)]
struct Node {
    kind: Kind,
    hash: OnceLock<Hash>,
}

#[derive(Clone)]
enum Kind {
    Leaf { key_then_value: Box<[u8]>, key_length: usize },
    Fork { bit: u32, entries: u32, bytes: u64, sides: [Link; 2] },
}

/// Each byte has a ninth bit in front that says that it exists, so a prefix sorts first.
fn side(key: &[u8], bit: u32) -> usize {
    key.get(bit as usize / 9).map_or(0, |it| (256 | usize::from(*it)) >> (8 - bit % 9) & 1)
}

fn shared_length(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// The first bit in which two keys differ.
fn parting(a: &[u8], b: &[u8]) -> Option<u32> {
    let first = shared_length(a, b) as u32 * 9;
    (first..first + 9).find(|it| side(a, *it) != side(b, *it))
}

fn node(link: &Link) -> &Node {
    link.as_deref().expect("a fork has both sides")
}

fn leaf(key: &[u8], value: &[u8]) -> Link {
    let kind = Kind::Leaf { key_then_value: [key, value].concat().into(), key_length: key.len() };
    Some(Arc::new(Node { kind, hash: OnceLock::new() }))
}

fn fork(bit: u32, sides: [Link; 2]) -> Link {
    let [left, right] = [node(&sides[0]), node(&sides[1])];
    let (entries, bytes) = (left.entries() + right.entries(), left.bytes() + right.bytes());
    Some(Arc::new(Node { kind: Kind::Fork { bit, entries, bytes, sides }, hash: OnceLock::new() }))
}

impl Node {
    fn entries(&self) -> u32 {
        match self.kind {
            Kind::Leaf { .. } => 1,
            Kind::Fork { entries, .. } => entries,
        }
    }

    fn bytes(&self) -> u64 {
        match &self.kind {
            Kind::Leaf { key_then_value, .. } => key_then_value.len() as u64,
            Kind::Fork { bytes, .. } => *bytes,
        }
    }

    fn as_fork(&self) -> Option<(u32, [&Node; 2])> {
        match &self.kind {
            Kind::Leaf { .. } => None,
            Kind::Fork { bit, sides, .. } => Some((*bit, [node(&sides[0]), node(&sides[1])])),
        }
    }

    /// Follows `key` through the forks before bit `end`. Also gives their number.
    fn descend(&self, key: &[u8], end: u32) -> (&Node, u32) {
        let (mut at, mut depth) = (self, 0);
        while let Some((bit, sides)) = at.as_fork().filter(|it| it.0 < end) {
            (at, depth) = (sides[side(key, bit)], depth + 1);
        }
        (at, depth)
    }

    /// The entry that shares the most bits with `key`.
    fn nearest(&self, key: &[u8]) -> (&[u8], &[u8]) {
        match &self.descend(key, u32::MAX).0.kind {
            Kind::Leaf { key_then_value, key_length } => key_then_value.split_at(*key_length),
            Kind::Fork { .. } => unreachable!("a descent ends at a leaf"),
        }
    }

    fn hash(&self) -> Hash {
        let mut waiting = vec![self];
        while let Some(&at) = waiting.last() {
            let hash = match (at.hash.get(), at.as_fork()) {
                (Some(known), _) => *known,
                (None, None) => {
                    let (key, value) = at.nearest(&[]);
                    let length = (key.len() as u32).to_le_bytes();
                    blake3::Hasher::new()
                        .update(&length)
                        .update(key)
                        .update(value)
                        .finalize()
                        .into()
                }
                (None, Some((_, sides))) => match sides.map(|it| it.hash.get()) {
                    [Some(left), Some(right)] => {
                        blake3::keyed_hash(FORK_KEY, [*left, *right].as_flattened()).into()
                    }
                    _ => {
                        waiting.extend(sides.into_iter().filter(|it| it.hash.get().is_none()));
                        continue;
                    }
                },
            };
            at.hash.get_or_init(|| hash);
            waiting.pop();
        }
        *self.hash.get().expect("the first to wait is the last to be hashed")
    }

    fn is_surely(&self, other: &Node) -> bool {
        std::ptr::eq(self, other) || self.hash.get().is_some_and(|it| other.hash.get() == Some(it))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let Kind::Fork { sides, .. } = &mut self.kind else { return };
        let (mut sides, mut waiting) = (std::mem::take(sides), Vec::new());
        loop {
            let [left, right] = sides.map(|it| match &mut Arc::into_inner(it?)?.kind {
                Kind::Fork { sides, .. } => Some(std::mem::take(sides)),
                Kind::Leaf { .. } => None,
            });
            sides = match (left, right) {
                (Some(left), Some(right)) => {
                    waiting.push(right);
                    left
                }
                (Some(only), None) | (None, Some(only)) => only,
                (None, None) => match waiting.pop() {
                    Some(next) => next,
                    None => return,
                },
            };
        }
    }
}

/// Follows `key` through `forks` forks, makes each this store's own, and adds to their sums.
fn open<'a>(mut link: &'a mut Link, key: &[u8], forks: u32, more: (i64, i64)) -> &'a mut Link {
    for _ in 0..forks {
        let at = Arc::make_mut(link.as_mut().expect("a fork has both sides"));
        at.hash.take();
        let Kind::Fork { bit, entries, bytes, sides } = &mut at.kind else {
            unreachable!("the forks were counted")
        };
        *entries = (i64::from(*entries) + more.0) as u32;
        *bytes = bytes.wrapping_add_signed(more.1);
        link = &mut sides[side(key, *bit)];
    }
    link
}

impl Store {
    /// The number of entries.
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.entries() as usize)
    }

    /// Whether it has no entry.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The length of all keys and values together.
    pub fn bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |it| it.bytes())
    }

    /// The value of `key`.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        Some(self.0.as_ref()?.nearest(key)).filter(|it| it.0 == key).map(|it| it.1)
    }

    /// The number of forks on the way to `key`, which is what finding or changing it costs, and its value.
    pub(crate) fn find(&self, key: &[u8]) -> (u32, Option<&[u8]>) {
        let Some(mut at) = self.0.as_deref() else { return (0, None) };
        let (mut depth, mut owners) = (0, 0);
        while let Kind::Fork { bit, sides, .. } = &at.kind {
            // A write usually follows, which counts an owner of each other side. Here those cache misses overlap.
            owners ^= sides.iter().flatten().fold(0, |sum, it| sum ^ Arc::strong_count(it));
            (at, depth) = (node(&sides[side(key, *bit)]), depth + 1);
        }
        std::hint::black_box(owners);
        (depth, Some(at.nearest(key)).filter(|it| it.0 == key).map(|it| it.1))
    }

    /// Sets the value of `key`. If it has that value already, nothing is copied.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        let Some(root) = &self.0 else { return self.0 = leaf(key, value) };
        let (end, forks) = root.descend(key, u32::MAX);
        let (near, old) = end.nearest(key);
        match parting(key, near) {
            None if old == value => {}
            None => {
                let more = value.len() as i64 - old.len() as i64;
                *open(&mut self.0, key, forks, (0, more)) = leaf(key, value);
            }
            Some(bit) => {
                let (forks, more) = (root.descend(key, bit).1, (key.len() + value.len()) as i64);
                let link = open(&mut self.0, key, forks, (1, more));
                let mut sides = [leaf(key, value), link.take()];
                sides.rotate_left(side(key, bit));
                *link = fork(bit, sides);
            }
        }
    }

    /// Removes `key`, and says whether it was there.
    pub fn delete(&mut self, key: &[u8]) -> bool {
        let is_there = self.get(key).is_some();
        if is_there {
            self.cut(key, u32::MAX);
        }
        is_there
    }

    /// Removes every key that starts with `prefix`, at the cost of removing one.
    pub fn delete_prefix(&mut self, prefix: &[u8]) {
        if self.count(prefix) > 0 {
            self.cut(prefix, prefix.len() as u32 * 9);
        }
    }

    /// Removes all that lies where `key` leads before bit `end`.
    fn cut(&mut self, key: &[u8], end: u32) {
        let (gone, forks) = node(&self.0).descend(key, end);
        let less = (-i64::from(gone.entries()), -(gone.bytes() as i64));
        let link = open(&mut self.0, key, forks.saturating_sub(1), less);
        *link = match &node(link).kind {
            Kind::Fork { bit, sides, .. } if forks > 0 => sides[1 - side(key, *bit)].clone(),
            _ => None,
        };
    }

    /// The number of keys that start with `prefix`.
    pub fn count(&self, prefix: &[u8]) -> usize {
        let top = self.0.as_ref().map(|it| it.descend(prefix, prefix.len() as u32 * 9).0);
        top.filter(|it| it.nearest(prefix).0.starts_with(prefix))
            .map_or(0, |it| it.entries() as usize)
    }

    /// The number of keys before `key`, counting `key` itself if `inclusive`.
    pub(crate) fn rank(&self, key: &[u8], inclusive: bool) -> usize {
        let Some(mut at) = self.0.as_deref() else { return 0 };
        let (parts, mut before) = (parting(key, at.nearest(key).0), 0);
        while let Some((bit, sides)) = at.as_fork().filter(|it| it.0 < parts.unwrap_or(u32::MAX)) {
            before += if side(key, bit) == 1 { sides[0].entries() } else { 0 };
            at = sides[side(key, bit)];
        }
        let is_after = parts.map_or(inclusive, |bit| side(key, bit) == 1);
        (before + if is_after { at.entries() } else { 0 }) as usize
    }

    /// Every entry, in order.
    pub fn iter(&self) -> Entries<'_> {
        self.ranked(0..self.len())
    }

    /// The entries with keys in a range, in order, as in `range(&b"a"[..]..&b"b"[..])`.
    pub fn range<'k>(&self, keys: impl RangeBounds<&'k [u8]>) -> Entries<'_> {
        let rank = |bound: Bound<&&[u8]>, is_end: bool| match bound {
            Bound::Included(key) => self.rank(key, is_end),
            Bound::Excluded(key) => self.rank(key, !is_end),
            Bound::Unbounded => usize::from(is_end) * self.len(),
        };
        self.ranked(rank(keys.start_bound(), false)..rank(keys.end_bound(), true))
    }

    /// The entries whose keys start with `prefix`, in order.
    pub fn prefixed(&self, prefix: &[u8]) -> Entries<'_> {
        let first = self.rank(prefix, false);
        self.ranked(first..first + self.count(prefix))
    }

    pub(crate) fn ranked(&self, ranks: std::ops::Range<usize>) -> Entries<'_> {
        Entries { root: &self.0, ranks, waiting: Default::default() }
    }

    /// The hash of all entries. It costs as much as the changes since it was last asked of any copy.
    pub fn root(&self) -> [u8; 32] {
        self.0.as_ref().map_or([0; 32], |it| it.hash())
    }

    /// Whether both are copies of one store, with no change since.
    pub fn is_same(&self, other: &Store) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }

    /// The keys that only one store has, or whose values differ, in order. What they share is skipped.
    pub fn diff<'a>(&'a self, other: &'a Store) -> impl Iterator<Item = &'a [u8]> {
        let mut waiting = [self, other].map(|it| Vec::from_iter(it.0.as_deref()));
        std::iter::from_fn(move || {
            loop {
                let tops = [0, 1].map(|it| waiting[it].last().copied());
                if let [Some(a), Some(b)] = tops
                    && a.is_surely(b)
                {
                    waiting.iter_mut().for_each(|it| _ = it.pop());
                    continue;
                }
                let sizes = tops.map(|it| it.map_or(0, Node::entries));
                let larger = usize::from(sizes[1] > sizes[0]);
                if let Some((_, [left, right])) = tops[larger]?.as_fork() {
                    waiting[larger].pop();
                    waiting[larger].extend([right, left]);
                    continue;
                }
                let first = match tops.map(|it| it.map(|it| it.nearest(&[]))) {
                    [Some(a), Some(b)] if a.0 == b.0 => {
                        waiting.iter_mut().for_each(|it| _ = it.pop());
                        if a.1 == b.1 {
                            continue;
                        }
                        return Some(a.0);
                    }
                    [Some(a), Some(b)] => usize::from(b.0 < a.0),
                    _ => larger,
                };
                return waiting[first].pop().map(|it| it.nearest(&[]).0);
            }
        })
    }

    /// Every entry in order, as the length that its key shares with the last, the rest of the key, and the value.
    /// Equal stores give equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        const INFALLIBLE: &str = "a vector takes any bytes";
        let mut out = Vec::with_capacity(self.bytes() as usize + 3 * self.len() + 5);
        postcard::to_io(&(self.len() as u32), &mut out).expect(INFALLIBLE);
        let mut last: &[u8] = &[];
        for (key, value) in self.iter() {
            let shared = shared_length(key, last);
            postcard::to_io(&(shared as u32, Raw(&key[shared..]), Raw(value)), &mut out)
                .expect(INFALLIBLE);
            last = key;
        }
        out
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Store, Damaged> {
        let (entries, mut rest) = postcard::take_from_bytes::<u32>(bytes).map_err(|_| Damaged)?;
        // The left sides of the forks above the newest entry, which still grow on the right.
        let mut edge: Vec<(u32, Link)> = Vec::new();
        let close = |edge: &mut Vec<(u32, Link)>, mut right: Link, from: u32| {
            while let Some((bit, left)) = edge.pop_if(|it| it.0 >= from) {
                right = fork(bit, [left, right]);
            }
            right
        };
        let (mut key, mut newest): (Vec<u8>, Link) = Default::default();
        let mut room = MAX_DECODED_BYTES;
        for _ in 0..entries {
            let (shared, own, value): (u32, &[u8], &[u8]);
            ((shared, own, value), rest) = postcard::take_from_bytes(rest).map_err(|_| Damaged)?;
            let last = key.get(shared as usize..).ok_or(Damaged)?;
            room = room.checked_sub(shared as usize + own.len() + value.len()).ok_or(Damaged)?;
            if newest.is_some() {
                let bit = parting(last, own).filter(|_| last.cmp(own) == Ordering::Less);
                let bit =
                    shared.checked_mul(9).and_then(|it| it.checked_add(bit?)).ok_or(Damaged)?;
                let left = close(&mut edge, newest, bit);
                edge.push((bit, left));
            }
            key.truncate(shared as usize);
            key.extend(own);
            newest = leaf(&key, value);
        }
        rest.is_empty().then(|| Store(close(&mut edge, newest, 0))).ok_or(Damaged)
    }
}

/// Has serde copy bytes at once, and not one by one.
struct Raw<'a>(&'a [u8]);

impl serde::Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(self.0)
    }
}

impl PartialEq for Store {
    fn eq(&self, other: &Self) -> bool {
        self.diff(other).next().is_none()
    }
}

impl Eq for Store {}

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Store({} entries, {})", self.len(), hex::encode(&self.root()[..8]))
    }
}

/// These bytes are not those of a store or a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored state is damaged")]
pub struct Damaged;

/// Keys and values of a [`Store`], in order. Skipping some costs no more than finding one.
#[derive(Clone)]
pub struct Entries<'a> {
    root: &'a Link,
    ranks: std::ops::Range<usize>,
    /// For each end, the subtrees that come next, with the nearest last. If empty, the next entry must be sought.
    waiting: [Vec<&'a Node>; 2],
}

impl<'a> Entries<'a> {
    fn take_from(&mut self, end: usize, rank: usize) -> (&'a [u8], &'a [u8]) {
        let root = node(self.root);
        let from_end = if end == 0 { rank as u32 } else { root.entries() - 1 - rank as u32 };
        let (mut at, mut skip) = self.waiting[end].pop().map_or((root, from_end), |it| (it, 0));
        while let Some((_, sides)) = at.as_fork() {
            let (near, far) = (sides[end], sides[1 - end]);
            if skip < near.entries() {
                self.waiting[end].push(far);
                at = near;
            } else {
                (at, skip) = (far, skip - near.entries());
            }
        }
        at.nearest(&[])
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = (&'a [u8], &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        self.ranks.next().map(|rank| self.take_from(0, rank))
    }

    fn nth(&mut self, skipped: usize) -> Option<Self::Item> {
        self.waiting[0].clear();
        self.ranks.nth(skipped).map(|rank| self.take_from(0, rank))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.ranks.size_hint()
    }
}

impl DoubleEndedIterator for Entries<'_> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.ranks.next_back().map(|rank| self.take_from(1, rank))
    }
}

impl ExactSizeIterator for Entries<'_> {}
