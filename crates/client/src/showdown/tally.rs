//! A showdown's two kinds of event, and how they are counted.
//!
//! A commitment carries its value encrypted, so that an opening is only a key. The key is derived from the
//! peer's secret and the commitment's nonce, so a peer can open its commitment with nothing saved.
//! `docs/wire.md` has the format.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{MAX_SHOWDOWN_VALUE_BYTES, Revealed, SHOWDOWN_PREFIX, Showdown};
use murmuration_chain::types::PeerId;

type Hash = [u8; 32];

/// A value and its length are padded to a multiple of this, so that a bid's digits cannot be counted.
const PADDING_BYTES: usize = 64;
const MAX_CIPHERTEXT_BYTES: usize = (MAX_SHOWDOWN_VALUE_BYTES + 2).next_multiple_of(PADDING_BYTES);

#[derive(Serialize, Deserialize)]
enum Message {
    Commitment(Commitment),
    Opening(Hash),
}

#[derive(Serialize, Deserialize)]
struct Commitment {
    nonce: [u8; 16],
    /// Binds the key to its author and its showdown, so that a copy of it cannot be opened.
    key_hash: Hash,
    ciphertext: Vec<u8>,
}

/// One player's part of a [`Tally`], for those who store each by itself.
#[derive(Serialize, Deserialize)]
pub struct Stake(Result<(Hash, Option<Bytes>), Commitment>);

#[derive(Serialize, Deserialize)]
pub struct Tally {
    pub terms: Showdown,
    /// A hash of the world and the terms.
    pub id: Hash,
    unopened: BTreeMap<PeerId, Commitment>,
    /// Each key, and the value that it gave unless that was malformed.
    opened: BTreeMap<PeerId, (Hash, Option<Bytes>)>,
}

impl Tally {
    pub fn new(world: &Hash, terms: Showdown) -> Self {
        let Showdown { name, after, commit_by, reveal_by, players } = &terms;
        let id = hash("murmuration showdown", &(world, name, after, commit_by, reveal_by, players));
        Self { terms, id, unopened: BTreeMap::new(), opened: BTreeMap::new() }
    }

    /// The tally with this ID, as far as some of its players go.
    pub fn of_stakes(
        terms: Showdown,
        id: Hash,
        stakes: impl IntoIterator<Item = (PeerId, Stake)>,
    ) -> Self {
        let mut tally = Self { terms, id, unopened: BTreeMap::new(), opened: BTreeMap::new() };
        for (author, Stake(stake)) in stakes {
            match stake {
                Ok(opened) => drop(tally.opened.insert(author, opened)),
                Err(commitment) => drop(tally.unopened.insert(author, commitment)),
            }
        }
        tally
    }

    pub fn into_stakes(self) -> impl Iterator<Item = (PeerId, Stake)> {
        let opened = self.opened.into_iter().map(|(author, it)| (author, Stake(Ok(it))));
        opened.chain(self.unopened.into_iter().map(|(author, it)| (author, Stake(Err(it)))))
    }

    fn key(&self, secret: &Hash, nonce: [u8; 16]) -> Hash {
        hash("murmuration showdown key", &(secret, self.id, nonce))
    }

    fn key_hash(&self, author: PeerId, key: &Hash) -> Hash {
        hash("murmuration showdown commitment", &(self.id, author, key))
    }

    fn payload(&self, message: &Message) -> Bytes {
        let start = [SHOWDOWN_PREFIX, &self.id].concat();
        postcard::to_extend(message, start).expect("plain data always encodes").into()
    }

    /// The event that commits `author` to a value.
    pub fn commitment(
        &self,
        author: PeerId,
        secret: &Hash,
        nonce: [u8; 16],
        value: &[u8],
    ) -> Bytes {
        let key = self.key(secret, nonce);
        let mut ciphertext = postcard::to_stdvec(value).expect("plain data always encodes");
        ciphertext.resize(ciphertext.len().next_multiple_of(PADDING_BYTES), 0);
        apply_keystream(&key, &mut ciphertext);
        let key_hash = self.key_hash(author, &key);
        self.payload(&Message::Commitment(Commitment { nonce, key_hash, ciphertext }))
    }

    /// The event that opens the commitment of `author`, if it has one that is still closed.
    pub fn opening(&self, author: PeerId, secret: &Hash) -> Option<Bytes> {
        let key = self.key(secret, self.unopened.get(&author)?.nonce);
        Some(self.payload(&Message::Opening(key)))
    }

    pub fn awaits_commitment(&self, author: PeerId) -> bool {
        (self.terms.players.is_empty() || self.terms.players.contains(&author))
            && !self.unopened.contains_key(&author)
            && !self.opened.contains_key(&author)
    }

    /// Counts the next event of the stream, whatever it is.
    pub fn add(&mut self, author: PeerId, time: Duration, payload: &[u8]) {
        let message =
            payload.strip_prefix(SHOWDOWN_PREFIX).and_then(|it| it.strip_prefix(&self.id));
        match message.and_then(|it| postcard::from_bytes(it).ok()) {
            Some(Message::Commitment(commitment))
                if time < self.terms.commit_by
                    && self.awaits_commitment(author)
                    && commitment.ciphertext.len() <= MAX_CIPHERTEXT_BYTES =>
            {
                self.unopened.insert(author, commitment);
            }
            Some(Message::Opening(key)) if time < self.terms.reveal_by => self.open(author, key),
            _ => {}
        }
    }

    fn open(&mut self, author: PeerId, key: Hash) {
        let key_hash = self.key_hash(author, &key);
        if self.unopened.get(&author).is_some_and(|it| it.key_hash == key_hash) {
            let mut bytes = self.unopened.remove(&author).expect("it was just found").ciphertext;
            apply_keystream(&key, &mut bytes);
            let value = postcard::from_bytes::<&[u8]>(&bytes).ok();
            let value = value.filter(|it| it.len() <= MAX_SHOWDOWN_VALUE_BYTES);
            let value = value.map(Bytes::copy_from_slice);
            self.opened.insert(author, (key, value));
        }
    }

    /// Whether nothing from `time` on can change the result.
    pub fn is_final(&self, time: Duration) -> bool {
        time >= self.terms.reveal_by || (time >= self.terms.commit_by && self.unopened.is_empty())
    }

    pub fn result(&self) -> Revealed {
        let (mut keys, mut values) = (Vec::new(), BTreeMap::new());
        let mut withheld = Vec::from_iter(self.unopened.keys().copied());
        for (author, (key, value)) in self.opened.clone() {
            match value {
                Some(value) => {
                    keys.push((author, key));
                    values.insert(author, value);
                }
                None => withheld.push(author),
            }
        }
        let seed = (!keys.is_empty()).then(|| hash("murmuration showdown seed", &(self.id, keys)));
        Revealed { values, withheld: withheld.into_iter().collect(), seed }
    }
}

fn hash(purpose: &str, fields: &impl Serialize) -> Hash {
    blake3::derive_key(purpose, &postcard::to_stdvec(fields).expect("plain data always encodes"))
}

/// Encrypts or decrypts, with BLAKE3's extendable output. Each key is used for one value.
fn apply_keystream(key: &Hash, bytes: &mut [u8]) {
    let mut stream = vec![0; bytes.len()];
    blake3::Hasher::new_keyed(key).finalize_xof().fill(&mut stream);
    bytes.iter_mut().zip(stream).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use super::*;
    use murmuration_chain::types::Position;

    const ANN: PeerId = PeerId([1; 32]);
    const BOB: PeerId = PeerId([2; 32]);
    const CAT: PeerId = PeerId([3; 32]);

    /// Commitments close at 10 s, and openings at 20.
    fn showdown(name: &str, players: &[PeerId]) -> Tally {
        let [commit_by, reveal_by] = [10, 20].map(Duration::from_secs);
        let players = players.iter().copied().collect();
        Tally::new(
            &[0; 32],
            Showdown { name: name.into(), after: Position(0), commit_by, reveal_by, players },
        )
    }

    /// Each player's secret is its own ID.
    impl Tally {
        fn commit(&mut self, author: PeerId, seconds: u64, value: &str) -> Bytes {
            let event = self.commitment(author, &author.0, [seconds as u8; 16], value.as_bytes());
            self.add(author, Duration::from_secs(seconds), &event);
            event
        }

        fn reveal(&mut self, author: PeerId, seconds: u64) -> Bytes {
            let event = self.opening(author, &author.0).unwrap_or_default();
            self.add(author, Duration::from_secs(seconds), &event);
            event
        }
    }

    fn expect(tally: Tally, values: &[(PeerId, &'static str)], withheld: &[PeerId]) {
        let result = tally.result();
        assert_eq!(result.values, values.iter().map(|&(id, it)| (id, it.into())).collect());
        assert_eq!(Vec::from_iter(result.withheld), withheld);
        assert_eq!(result.seed.is_some(), !values.is_empty());
    }

    #[test]
    fn a_commitment_shows_neither_its_value_nor_a_short_values_length() {
        let mut tally = showdown("", &[]);
        let (low, high) = (tally.commit(ANN, 1, "7"), tally.commit(ANN, 2, "1000000"));
        assert_eq!(low.len(), high.len());
        assert!(!high.windows(7).any(|part| part == b"1000000"));
        // Under one key, the padding of the two would be the same.
        assert_ne!(low[low.len() - 16..], high[high.len() - 16..]);
    }

    #[test]
    fn only_a_players_first_commitment_counts_and_only_in_time() {
        let mut tally = showdown("", &[]);
        tally.commit(ANN, 1, "first");
        tally.commit(ANN, 2, "second");
        tally.commit(BOB, 9, "reveals late");
        tally.commit(CAT, 10, "commits late");
        tally.reveal(ANN, 19);
        tally.reveal(CAT, 19);
        tally.reveal(BOB, 20);
        expect(tally, &[(ANN, "first")], &[BOB]);
    }

    #[test]
    fn a_player_who_opens_early_cannot_commit_again() {
        let mut tally = showdown("", &[]);
        tally.commit(ANN, 1, "first");
        tally.reveal(ANN, 2);
        assert!(!tally.is_final(Duration::from_secs(2)));
        tally.commit(ANN, 3, "second");
        tally.reveal(ANN, 10);
        expect(tally, &[(ANN, "first")], &[]);
    }

    #[test]
    fn a_copied_commitment_cannot_be_opened() {
        let mut tally = showdown("", &[]);
        let commitment = tally.commit(ANN, 1, "bid");
        tally.add(BOB, Duration::from_secs(2), &commitment);
        let opening = tally.reveal(ANN, 10);
        tally.add(BOB, Duration::from_secs(11), &opening);
        expect(tally, &[(ANN, "bid")], &[BOB]);
    }

    #[test]
    fn another_key_opens_nothing() {
        let mut tally = showdown("", &[]);
        tally.commit(ANN, 1, "bid");
        for guess in 4..=255 {
            tally.add(ANN, Duration::from_secs(10), &tally.opening(ANN, &[guess; 32]).unwrap());
        }
        expect(tally, &[], &[ANN]);
    }

    #[test]
    fn outsiders_and_other_showdowns_leave_the_result_alone() {
        let (mut quiet, mut noisy) = (showdown("a", &[ANN, BOB]), showdown("a", &[ANN, BOB]));
        noisy.add(BOB, Duration::ZERO, &showdown("b", &[ANN, BOB]).commit(BOB, 1, "elsewhere"));
        let outsiders = noisy.commit(CAT, 1, "outsider");
        (0..outsiders.len()).for_each(|end| noisy.add(BOB, Duration::ZERO, &outsiders[..end]));
        noisy.reveal(CAT, 10);
        for tally in [&mut quiet, &mut noisy] {
            tally.commit(ANN, 2, "");
            tally.reveal(ANN, 10);
        }
        assert_eq!(quiet.result(), noisy.result());
    }

    #[test]
    fn one_honest_player_makes_a_die_fair() {
        let mut counts = [0; 6];
        for secret in 0..6000u32 {
            let (mut tally, secret) = (showdown("", &[]), hash("test", &secret));
            tally.commit(BOB, 1, "");
            tally.add(ANN, Duration::ZERO, &tally.commitment(ANN, &secret, [0; 16], b""));
            tally.reveal(BOB, 10);
            tally.add(ANN, Duration::from_secs(10), &tally.opening(ANN, &secret).unwrap());
            counts[tally.result().roll(6).unwrap() as usize - 1] += 1;
        }
        // Four standard deviations.
        assert!(counts.iter().all(|count| (885..=1115).contains(count)), "{counts:?}");
    }
}
