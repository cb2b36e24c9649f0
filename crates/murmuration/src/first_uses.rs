//! Where the idempotency keys of unsettled calls were first used.
//!
//! A peer forgets a delivered key after ten minutes. A later retry would pass for a new call, unless the peer
//! knows that the key is older than its memory.

use std::collections::{BTreeMap, HashMap};

use crate::Position;

/// The oldest go first. They take up to about 25 MB if every key has the greatest length.
const MAX_KEYS: usize = 65_536;

#[derive(Default)]
pub(crate) struct FirstUses {
    /// Each key's position, and its serial number in `order`.
    positions: HashMap<Vec<u8>, (Position, u64)>,
    order: BTreeMap<u64, Vec<u8>>,
}

impl FirstUses {
    pub fn get(&self, key: &[u8]) -> Option<Position> {
        self.positions.get(key).map(|it| it.0)
    }

    pub fn set(&mut self, key: &[u8], after: Position) {
        self.remove(key);
        let serial = self.order.last_key_value().map_or(0, |(last, _)| last + 1);
        self.order.insert(serial, key.to_vec());
        self.positions.insert(key.to_vec(), (after, serial));
        if self.order.len() > MAX_KEYS
            && let Some((_, oldest)) = self.order.pop_first()
        {
            self.positions.remove(&oldest);
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        if let Some((_, serial)) = self.positions.remove(key) {
            self.order.remove(&serial);
        }
    }
}

#[cfg(test)]
#[test]
fn only_the_keys_that_were_noted_longest_ago_are_dropped() {
    let mut uses = FirstUses::default();
    (0..MAX_KEYS).for_each(|it| uses.set(&it.to_le_bytes(), Position(1)));
    uses.set(&0_usize.to_le_bytes(), Position(2));
    uses.set(b"one more", Position(3));
    let found = [0_usize, 1, 2].map(|it| uses.get(&it.to_le_bytes()));
    assert_eq!(found, [Some(Position(2)), None, Some(Position(1))]);
    assert_eq!((uses.positions.len(), uses.order.len()), (MAX_KEYS, MAX_KEYS));
}

#[cfg(test)]
#[test]
fn a_call_that_ends_as_unknown_leaves_its_first_position_for_the_retry() {
    let (world, dir) = (crate::WorldFile::generate().0, tempfile::TempDir::new().unwrap());
    let mut options = crate::Options::new(world, dir.path());
    (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), true);
    (options.search_lan, options.no_port_mapping) = (false, true);
    options.publish_timeout = std::time::Duration::ZERO;
    let node = crate::Node::start(options).unwrap();
    node.live().wait().unwrap();
    let mut stream = node.subscribe(Position(0));
    for (key, first) in [(b"one", Position(0)), (b"two", Position(1))] {
        let answer = node.publish_with_new_key("pay", key).wait();
        assert!(matches!(answer, Err(crate::PublishError::Unknown)), "{answer:?}");
        assert_eq!(crate::lock(&node.state.first_uses).get(key), Some(first));
        while stream.position() == first {
            stream.next_timeout(std::time::Duration::from_secs(60)).unwrap().unwrap();
        }
    }
}
