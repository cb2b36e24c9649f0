//! A stream gives every item, and the same time, however the game reads it.

use std::time::{Duration, Instant};

use murmuration::*;

use crate::support::*;

/// A move names a deadline that has passed already, and the game is saved straight after that move.
#[test]
fn a_stream_that_resumes_has_the_same_time_as_one_that_ran_on() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    until(|| ann.time() > Duration::from_secs(1));
    let receipt = answer(ann.publish("close the auction at 1 ms")).unwrap();
    let mut ran_on = ann.subscribe(Position(0));
    next_item(&mut ran_on).unwrap();
    let times = [&mut ran_on, &mut ann.subscribe(receipt.position)].map(|stream| {
        stream.wake_at(Duration::from_millis(1));
        assert_eq!(next_item(stream).unwrap(), Delivery::Time(Duration::from_millis(1)));
        stream.time()
    });
    assert_eq!(times[0], times[1], "two copies of the game have different times at one wake-up");
}

/// The README's `#[tokio::main]`, which then enters the frame loop of `docs/events.md`.
#[tokio::test]
async fn a_frame_loop_under_an_async_main_gets_every_event() {
    let game = Game::new(20);
    let ann = game.start("ann", None);
    ann.live().await.unwrap();
    let mut stream = ann.subscribe(Position(0));
    for position in (1..=300).map(Position) {
        answer(ann.publish("move")).unwrap();
        let start = Instant::now();
        while stream.position() < position {
            while stream.try_next().unwrap().is_some() {}
            let waited = start.elapsed();
            assert!(
                waited.as_secs() < 10,
                "the peer has {position}, and `try_next` never gives it"
            );
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// The same for the calls that block. The peer has threads of its own, so nothing else needs this one.
#[test]
fn a_blocking_wait_under_an_async_main_ends() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    let (player, (done, has_ended)) = (ann.clone(), std::sync::mpsc::channel());
    let main = async move {
        (0..300).for_each(|_| _ = player.publish("move").wait().unwrap());
        done.send(())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    std::thread::spawn(move || runtime.block_on(main));
    let outcome = has_ended.recv_timeout(PATIENCE);
    assert!(outcome.is_ok(), "`wait` hangs, with the peer at position {}", ann.status().position);
}

#[test]
fn a_newcomer_that_has_skipped_to_a_position_gives_it_the_same_place_as_the_others() {
    let game = fast_world(2);
    let ann = game.enter("ann", None);
    publish(&ann, &["the last event"]);
    until(|| ann.status().checkpoint.is_some_and(|it| it.position == Position(1)));
    let mut options = Options::new(game.world.clone(), game.dir.path().join("bob"));
    (options.join, options.trust) = (vec![ann.status().contact.into()], ann.status().checkpoint);
    let bob = game.run(options);
    let first = next_item(&mut bob.subscribe(Position(0))).unwrap();
    assert!(matches!(first, Delivery::Gap(Gap::Lost { .. })), "{first:?}");
    assert_eq!(bob.place(), ann.place());
}

#[test]
fn a_reader_that_changes_peers_is_told_that_its_wake_up_was_given_up() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    let (mut stream, due) = (bob.subscribe(bob.place()), bob.time() + Duration::from_secs(10));
    stream.wake_at(due);
    assert_eq!(next_item(&mut stream).unwrap(), Delivery::Time(due));
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["a bid"]);
    assert!(next(&mut ann.subscribe(stream.bookmark())).is_err(), "an earlier event follows");
    assert_eq!(
        next(&mut ann.subscribe(Bookmark { time_ms: 0, ..stream.bookmark() })).unwrap(),
        "a bid"
    );
}

#[test]
fn no_read_passes_a_lost_gap_until_gaps_are_allowed() {
    let game = Game { retention_bytes: 1 << 20, ..fast_world(20) };
    let ann = game.enter("ann", None);
    (0..4).for_each(|_| pass_checkpoint(&ann));
    let mut stream = ann.subscribe(Position(0));
    until(|| {
        stream = ann.subscribe(Position(0));
        matches!(next_item(&mut stream), Ok(Delivery::Gap(Gap::Lost { .. })))
    });
    let (through, saved) = (stream.position(), stream.bookmark().to_string());
    let mut gone_back = ann.read_on(Position(0));
    assert!(matches!(next_item(&mut gone_back), Ok(Delivery::Gap(Gap::Lost { .. }))));
    assert!(matches!(gone_back.try_next(), Err(Stopped::Lost(_))));
    for mut stream in [stream, ann.subscribe(saved.parse::<Bookmark>().unwrap())] {
        stream.wake_at(Duration::ZERO);
        for _ in 0..2 {
            assert!(matches!(stream.try_next(), Err(Stopped::Lost(it)) if it == through));
        }
        stream.allow_gaps();
        until(|| matches!(next_item(&mut stream).unwrap(), Delivery::Event(_)));
    }
}
