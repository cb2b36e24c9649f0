//! Retries and look-ups: what a game is told of a call with an idempotency key.

use murmuration::*;

use crate::support::*;

/// `PublishError::Stopped` says that the event "will never be delivered".
#[test]
fn a_retry_at_a_peer_that_has_stopped_is_not_told_never() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    let bob = game.enter("bob", Some(&ann));
    drop(bob.publish_with_key("buy ore", b"trade 7"));
    until(|| ann.status().position == Position(1));
    bob.stop().wait();
    let retry = answer(bob.publish_with_key("buy ore", b"trade 7"));
    assert!(matches!(retry, Ok(_) | Err(PublishError::Unknown)), "it was delivered: {retry:?}");
}

/// So does `PublishError::Refused`, which a full queue of calls gives.
#[test]
fn a_retry_at_a_peer_that_is_swamped_is_not_told_never() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    answer(ann.publish_with_key("buy ore", b"trade 7")).unwrap();
    let retries = Vec::from_iter((0..200_000).map(|_| ann.publish_with_key("buy ore", b"trade 7")));
    for retry in retries.into_iter().map(Pending::wait) {
        assert!(matches!(retry, Ok(_) | Err(PublishError::Unknown)), "it was delivered: {retry:?}");
    }
}

/// So does `PublishError::Skipped`. Here the world holds, and a batch has a new move before a retry.
#[test]
fn a_retry_behind_a_refusal_in_a_batch_is_not_told_never() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    let bob = game.enter("bob", Some(&ann));
    answer(ann.publish_with_key("buy ore", b"trade 7")).unwrap();
    bob.stop().wait();
    until(|| ann.status().phase == Phase::Holding);
    let batch = [("sell ore".into(), None), ("buy ore".into(), Some(b"trade 7".to_vec()))];
    let retry = answer(ann.publish_all(batch).remove(1));
    assert!(retry.is_ok(), "it was delivered: {retry:?}");
}

/// "Delivered" means that "it is in the stream at this position". Ann's event is there.
#[test]
fn a_peer_that_knows_that_an_event_was_given_up_does_not_call_it_delivered() {
    let game = Game::new(20);
    let [_ann, bob] = game.overrule_bob();
    let fate = answer(bob.look_up(b"trade 7", Position(0)));
    let retry = answer(bob.publish_with_key("Bob buys ore", b"trade 7"));
    assert!(!matches!(fate, Ok(KeyFate::Delivered(_))) && retry.is_err(), "{fate:?}\n{retry:?}");
}

#[test]
fn a_retry_behind_a_full_queue_gets_its_receipt() {
    let game = Game::new(20);
    let mut options = Options::new(game.world.clone(), game.dir.path());
    (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), true);
    // The peer runs only while this thread waits for it, so the calls pile up.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let ann = runtime.block_on(Node::spawn(options)).unwrap();
    runtime.block_on(ann.live()).unwrap();
    let receipt = runtime.block_on(ann.publish_with_key("buy ore", b"trade 7")).unwrap();
    let moves = std::iter::repeat_n((Bytes::new(), None), 10_000);
    let keyed = [b"trade 8", b"trade 7"].map(|key| ("buy ore".into(), Some(key.to_vec())));
    let mut calls = ann.publish_all(moves.chain(keyed));
    assert_eq!(runtime.block_on(calls.pop().unwrap()).unwrap(), receipt);
    assert!(matches!(runtime.block_on(calls.pop().unwrap()), Err(PublishError::Skipped)));
}

/// A game that repeated only the unknown events behind a refusal would leave a hole.
#[test]
fn a_batch_of_any_length_has_no_unknown_event_behind_a_refusal() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    let event = |n: u32| (Bytes::from(vec![0; 1000]), Some(n.to_le_bytes().to_vec()));
    let answers = ann.publish_all((0..100_000).map(event)).into_iter().map(Pending::wait);
    let mut rest = answers.skip_while(Result::is_ok).map(Result::unwrap_err);
    assert!(matches!(rest.next(), Some(PublishError::Refused(Refused::Busy { .. }))));
    assert!(rest.all(|it| matches!(it, PublishError::Skipped | PublishError::Refused(_))));
}

#[test]
fn the_retry_of_an_event_that_the_log_lacks_gets_the_first_place() {
    let game = Game { retention_bytes: 1 << 20, ..fast_world(20) };
    let ann = game.enter("ann", None);
    let buy = || ann.publish_with_key("buy ore", b"trade 7").wait().unwrap().place;
    let first = buy();
    (0..4).for_each(|_| pass_checkpoint(&ann));
    until(|| matches!(next_item(&mut ann.subscribe(first)), Ok(Delivery::Gap(Gap::Lost { .. }))));
    let retry = buy();
    assert_eq!(first.position, retry.position);
    assert!(first == retry, "the retry has another place");
}

#[test]
fn a_log_has_each_key_about_once_and_a_restart_finds_them_all_or_says_that_it_has_not() {
    let game = fast_world(10);
    let ann = game.enter("ann", None);
    // A numbered key takes an entry of its own if it does not follow the last.
    let key = |n: u32| {
        if n.is_multiple_of(2) { format!("trade {n}") } else { format!("seq.{:032x}.{n}", 7) }
    };
    let four_stretches = || {
        let before = ann.stats().log.bytes_written;
        (0..4).for_each(|_| pass_checkpoint(&ann));
        ann.stats().log.bytes_written - before
    };
    let (with_no_keys, mut receipts) = (four_stretches(), Vec::new());
    for stretch in 0..4 {
        for batch in (5000 * stretch..5000 * (stretch + 1)).step_by(500) {
            let events = (batch..batch + 500).map(|n| (Bytes::new(), Some(key(n).into_bytes())));
            let publish = || ann.publish_all(events.clone()).into_iter().map(Pending::wait);
            until(|| {
                publish().collect::<Result<Vec<_>, _>>().map(|it| receipts.extend(it)).is_ok()
            });
        }
        pass_checkpoint(&ann);
    }
    // Four more copies of those keys would take 2 MB.
    let bytes = four_stretches();
    assert!(bytes < with_no_keys + 1_000_000, "{bytes} against {with_no_keys}");
    ann.stop().wait();

    let ann = game.enter("ann", None);
    for (n, receipt) in (0..).zip(&receipts).step_by(97) {
        let fate = answer(ann.look_up(key(n).as_bytes(), Position(0))).unwrap();
        assert!(matches!(fate, KeyFate::Delivered(it) if it.position == receipt.position), "{n}");
    }
    ann.stop().wait();
    let log = std::fs::read_dir(game.dir.path().join("ann/log")).unwrap();
    let mut segments = Vec::from_iter(log.map(|it| it.unwrap().path()));
    segments.sort();
    let format = |path| std::fs::read(path).unwrap()[8];
    assert_eq!((format(&segments[0]), segments.iter().map(format).max()), (9, Some(10)));
    segments[..segments.len() - 3].iter().for_each(|it| std::fs::remove_file(it).unwrap());
    let ann = game.enter("ann", None);
    assert!(matches!(answer(ann.look_up(key(0).as_bytes(), Position(0))), Ok(KeyFate::Unknown)));
    assert!(matches!(
        answer(ann.publish_with_key("", key(0).as_bytes())),
        Err(PublishError::Unknown)
    ));
}
