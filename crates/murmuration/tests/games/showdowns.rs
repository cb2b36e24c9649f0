//! Showdowns with a cheater, and after a recovery.

use std::fs;
use std::time::{Duration, Instant};

use murmuration::*;

use crate::support::*;

/// A showdown that opens now, after a position, and has so many seconds for each step.
fn showdown(node: &Node, after: Position, seconds: u64) -> Showdown {
    let [commit_by, reveal_by] = [1, 2].map(|it| node.time() + Duration::from_secs(it * seconds));
    Showdown { name: "lot".into(), after, commit_by, reveal_by, players: Default::default() }
}

/// An answer, and the longest that the node's time stood still before it.
fn answer_and_pause<T>(node: &Node, mut pending: Pending<T>) -> (T, Duration) {
    let (mut time, mut since) = (node.time(), Instant::now());
    let (mut answer, mut pause) = (None, Duration::ZERO);
    until(|| {
        answer = pending.try_take();
        pause = pause.max(since.elapsed());
        if node.time() != time {
            (time, since) = (node.time(), Instant::now());
        }
        answer.is_some()
    });
    (answer.unwrap(), pause)
}

/// Bob's game keeps its own save. His log is moved away, as `docs/errors.md` advises for a damaged one.
#[test]
fn a_showdown_that_was_opened_after_a_recovery_is_not_called_given_up_by_a_new_log() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    game.enter("cat", Some(&ann)).stop().wait();
    game.recover(&ann);
    answer(ann.publish("open an auction")).unwrap();
    let bob = game.start("bob", Some(&ann));
    let mut stream = bob.subscribe(Position(0));
    next_item(&mut stream).unwrap();
    let saved = stream.bookmark();
    let terms = showdown(&ann, saved.position, 2);
    let anns = ann.commit_reveal(&terms, Some(b"70"));

    bob.stop().wait();
    fs::remove_dir_all(game.dir.path().join("bob/log")).unwrap();
    let bob = game.start("bob", Some(&ann));
    let bobs = bob.commit_reveal(&terms, None);
    assert!(next_item(&mut bob.subscribe(saved)).is_ok(), "the game's own place stands");
    assert_eq!(answer(bobs).map_err(|error| error.to_string()), Ok(answer(anns).unwrap()));
}

/// The cheater writes its commitment by hand, as `docs/wire.md` describes it.
#[test]
fn a_cheater_cannot_reveal_a_value_that_is_over_the_limit() {
    fn hash(purpose: &str, fields: &impl serde::Serialize) -> [u8; 32] {
        blake3::derive_key(purpose, &postcard::to_stdvec(fields).unwrap())
    }
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    let cheater = game.enter("bob", Some(&ann));
    let terms = &showdown(&ann, Position(0), 4);
    let Showdown { name, after, commit_by, reveal_by, players } = terms;
    let id = (ann.world().id(), name, after, commit_by, reveal_by, players);
    let (id, key) = (hash("murmuration showdown", &id), [7; 32]);
    let (mut sealed, mut mask) = (postcard::to_stdvec(&[b'9'; 1022][..]).unwrap(), [0; 1024]);
    blake3::Hasher::new_keyed(&key).finalize_xof().fill(&mut mask);
    sealed.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    let key_hash = hash("murmuration showdown commitment", &(id, cheater.id(), key));
    let commitment = postcard::to_stdvec(&(0u8, [0u8; 16], key_hash, sealed)).unwrap();
    for message in [commitment, postcard::to_stdvec(&(1u8, key)).unwrap()] {
        answer(cheater.publish([SHOWDOWN_PREFIX, &id, &message].concat())).unwrap();
    }
    let result = answer(ann.commit_reveal(terms, None)).unwrap();
    let longest = result.values.values().map(Bytes::len).max().unwrap_or(0);
    assert!(longest <= MAX_SHOWDOWN_VALUE_BYTES, "the game was given {longest} bytes");
}

#[test]
fn a_peer_with_no_room_for_more_keys_honours_its_first_and_still_takes_part() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    let first = answer(ann.publish_with_key("buy ore", b"trade 7")).unwrap();
    let (mut keys, mut is_full) = ((0u32..).map(u32::to_le_bytes), false);
    while ann.status().position < Position(135_000) && !is_full {
        let calls =
            Vec::from_iter(keys.by_ref().take(500).map(|it| ann.publish_with_new_key("", &it)));
        let waits = calls.into_iter().filter_map(|call| call.wait().err()?.retry_after());
        is_full = waits.max() > Some(Duration::from_secs(60));
    }
    assert_eq!(answer(ann.publish_with_key("buy ore", b"trade 7")).unwrap(), first);
    let elsewhere = Game::new(20);
    let idle = elsewhere.enter("ann", None);
    let values = in_time(|| {
        let terms = showdown(&ann, ann.status().position, 4);
        let (result, pause) = answer_and_pause(&idle, ann.commit_reveal(&terms, Some(b"70")));
        // An idle host's time stands still only while its machine or its disk does.
        Some(result.unwrap().values).filter(|it| !it.is_empty() || pause < Duration::from_secs(2))
    });
    assert_eq!(values.len(), 1);
}
