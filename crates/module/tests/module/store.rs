use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

use fastrand::Rng;
use murmuration_module::Store;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

/// Short, and from few bytes, so that keys often repeat and are each other's prefixes.
fn bytes(rng: &mut Rng) -> Vec<u8> {
    (0..rng.usize(..5)).map(|_| [0, 1, 127, 128, 255][rng.usize(..5)]).collect()
}

fn entries(model: &Model) -> impl Iterator<Item = (&[u8], &[u8])> {
    model.iter().map(|(key, value)| (&key[..], &value[..]))
}

fn compare(store: &Store, model: &Model, rng: &mut Rng) {
    let (key, other) = (bytes(rng), bytes(rng));
    assert_eq!(store.get(&key), model.get(&key).map(Vec::as_slice));
    assert_eq!(store.len(), model.len());
    assert_eq!(
        store.bytes(),
        entries(model).map(|it| (it.0.len() + it.1.len()) as u64).sum::<u64>()
    );
    let prefixed = Vec::from_iter(entries(model).filter(|it| it.0.starts_with(&key)));
    assert_eq!(
        (store.count(&key), Vec::from_iter(store.prefixed(&key))),
        (prefixed.len(), prefixed)
    );

    let [start, end] = [&key[..], &other[..]]
        .map(|it| [Bound::Included(it), Bound::Excluded(it), Bound::Unbounded][rng.usize(..3)]);
    let wanted = Vec::from_iter(
        entries(model).filter(|it| RangeBounds::<&[u8]>::contains(&(start, end), &it.0)),
    );
    let (mut found, mut wanted) = (store.range((start, end)), wanted.into_iter());
    while wanted.len() > 0 {
        match rng.usize(..8) {
            0 => assert_eq!(found.nth(3), wanted.nth(3)),
            1..4 => assert_eq!(found.next_back(), wanted.next_back()),
            _ => assert_eq!(found.next(), wanted.next()),
        }
    }
    assert_eq!(found.next(), None);
}

#[test]
fn a_store_and_its_copies_behave_as_plain_maps_and_their_roots_follow_from_their_entries() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let mut copies = vec![(Store::default(), Model::new())];
        for _ in 0..300 {
            let (at, key) = (rng.usize(..copies.len()), bytes(rng));
            let (store, model) = &mut copies[at];
            match rng.usize(..40) {
                0 => {
                    store.delete_prefix(&key);
                    model.retain(|it, _| !it.starts_with(&key));
                }
                1 => copies.push(copies[at].clone()),
                2..12 => assert_eq!(store.delete(&key), model.remove(&key).is_some()),
                _ => {
                    let value = bytes(rng);
                    store.put(&key, &value);
                    model.insert(key, value);
                }
            }
            let [(store, model), (other, its_model)] =
                [at, rng.usize(..copies.len())].map(|it| &copies[it]);
            compare(store, model, rng);
            let differ = model
                .keys()
                .chain(its_model.keys())
                .filter(|it| model.get(*it) != its_model.get(*it));
            assert!(store.diff(other).eq(BTreeSet::from_iter(differ)), "seed {seed}");
            if rng.usize(..10) == 0 {
                assert_eq!(store.root() == other.root(), model == its_model, "seed {seed}");
            }
        }
        for (store, model) in copies {
            let (mut shuffled, mut rebuilt) = (Vec::from_iter(entries(&model)), Store::default());
            rng.shuffle(&mut shuffled);
            shuffled.into_iter().for_each(|(key, value)| rebuilt.put(key, value));
            let read = Store::decode(&store.encode()).unwrap();
            compare(&read, &model, rng);
            assert!(read.iter().eq(entries(&model)), "seed {seed}");
            assert_eq!([read.root(), rebuilt.root()], [store.root(); 2], "seed {seed}");
        }
    }
}

#[test]
fn damaged_bytes_are_refused_or_give_a_sound_store() {
    for seed in 0..5_000 {
        let (rng, mut store) = (&mut Rng::with_seed(seed), Store::default());
        (0..6).for_each(|_| store.put(&bytes(rng), &bytes(rng)));
        let mut encoded = store.encode();
        assert!(Store::decode(&encoded[..rng.usize(..encoded.len())]).is_err());
        let at = rng.usize(..encoded.len());
        encoded[at] = [0, 1, 2, 255, rng.u8(..)][rng.usize(..5)];
        if let Ok(read) = Store::decode(&encoded) {
            let mut rebuilt = Store::default();
            read.iter().for_each(|(key, value)| rebuilt.put(key, value));
            assert_eq!(read.root(), rebuilt.root(), "seed {seed}");
        }
    }
}

/// Each key parts from the last in the next bit, so the tree is one long spine.
pub fn spine(length: usize) -> impl Iterator<Item = Vec<u8>> {
    (0..length).flat_map(|at| (0..7).map(move |bit| [vec![0; at], vec![1 << bit]].concat()))
}

#[test]
fn the_deepest_tree_needs_no_stack() {
    let work = || {
        let mut store = Store::default();
        spine(1_024).for_each(|key| store.put(&key, b"1"));
        let mut copy = Store::decode(&store.encode()).unwrap();
        copy.put(&[0; 1_024], b"2");
        assert_eq!(Vec::from_iter(copy.diff(&store)), [[0; 1_024]]);
        assert!(copy.delete(&[0; 1_024]));
        assert_eq!((copy.root(), copy.iter().rev().count()), (store.root(), 7 * 1_024));
    };
    std::thread::Builder::new().stack_size(64 << 10).spawn(work).unwrap().join().unwrap();
}

#[test]
fn a_few_bytes_cannot_stand_for_any_amount() {
    let long = vec![0_u8; 1 << 20];
    let mut bytes = postcard::to_stdvec(&(2_000_u32, 0_u32, &long, "")).unwrap();
    for more in 0..1_999 {
        bytes = postcard::to_extend(&(long.len() as u32 + more, "x", ""), bytes).unwrap();
    }
    assert!(Store::decode(&bytes).is_err());
}
