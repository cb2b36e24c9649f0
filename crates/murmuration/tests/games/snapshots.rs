//! Which snapshots a peer takes, and which it gives back.

use std::time::Duration;

use murmuration::*;

use crate::support::*;

/// The peer's thread gets the processor only now and then, as on a busy machine. The game reads from the log,
/// as it does after each start, and saves straight after the event that it is given.
#[test]
fn a_snapshot_of_what_the_stream_has_given_is_taken() {
    for _ in 0..10 {
        let game = Game::new(20);
        let mut options = Options::new(game.world.clone(), game.dir.path());
        (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), true);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let ann = runtime.block_on(Node::spawn(options)).unwrap();
        runtime.block_on(ann.live()).unwrap();
        drop(ann.publish("move"));
        until(|| {
            runtime.block_on(tokio::task::yield_now());
            let mut stream = ann.subscribe(Position(0));
            matches!(stream.next_timeout(Duration::from_millis(20)), Ok(Some(Delivery::Event(_))))
        });
        let saved = runtime.block_on(ann.put_snapshot(Position(1), "the state after the move"));
        assert!(saved.is_ok(), "the stream has given position 1: {saved:?}");
    }
}

#[test]
fn a_repair_keeps_a_snapshot_of_a_position_that_stands() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    run_to(&bob, bob.status().round.0 + 100);
    bob.put_snapshot(Position(1), "saved as Bob quit").wait().unwrap();
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.recover(&ann);
    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().stands_through == Some(Position(1)));
    bob.stop().wait();
    assert_eq!(repair(&game.dir.path().join("bob")).unwrap().unwrap().dropped, 0);
    let bob = game.start("bob", Some(&ann));
    let kept = bob.snapshot(Position(0)).wait().unwrap();
    assert_eq!(kept.map(|it| it.position), Some(Position(1)));
}

/// Only the rates differ from the defaults, to save time.
#[test]
fn a_newcomer_gets_the_hosts_snapshot_although_a_server_with_no_game_has_a_seat() {
    let game = fast_world(20);
    let ann = game.start("ann", None);
    let server = game.start("server", Some(&ann));
    until(|| server.status().council.seated);
    (0..5).for_each(|_| pass_checkpoint(&ann));
    ann.put_snapshot(ann.status().position, "the world").wait().unwrap();
    let cat = game.start("cat", Some(&ann));
    let first = cat.subscribe(Position(0)).next_timeout(PATIENCE).unwrap();
    let Some(Delivery::Gap(Gap::Lost { through, .. })) = first else { panic!("{first:?}") };
    let got = (0..60).find_map(|_| {
        std::thread::sleep(Duration::from_secs(1));
        cat.snapshot(through).wait().unwrap()
    });
    assert!(got.is_some(), "a minute after its lost gap, its peer is {:?}", cat.status().phase);
}

#[test]
fn a_snapshot_that_was_found_wrong_is_never_given_back() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    let cat = game.start("cat", Some(&ann));
    until(|| cat.status().council.seated);
    _ = ann.put_snapshot(Position(1), "wrong").wait();
    for position in (1..=17).map(Position) {
        for node in [&bob, &cat] {
            until(|| node.status().position == position);
            node.put_snapshot(position, "true").wait().unwrap();
        }
        until(|| ann.status().sealed_snapshot.is_some_and(|it| it.position == position));
        // Ann's game is told, and quits. Her peer runs on.
        assert!(position > Position(1) || ann.status().desync.is_some());
        publish(&bob, &["a move"]);
    }
    let loaded = ann.snapshot(Position(0)).wait().unwrap().map(|it| it.bytes);
    assert_eq!(loaded, Some("true".into()));
}

#[test]
fn a_state_that_was_given_up_is_neither_given_back_nor_taken_again() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    answer(bob.put_snapshot(Position(1), "before")).unwrap();
    ann.leave().wait().unwrap();
    publish(&bob, &["Bob's island"]);
    let mut stream = bob.subscribe(Position(1));
    next(&mut stream).unwrap();
    let given_up = stream.bookmark();
    answer(bob.put_snapshot(given_up, "Bob's world")).unwrap();
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);

    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().cause == Cause::GivenUp);
    assert_eq!(answer(bob.snapshot(Position(0))).unwrap().unwrap().bytes, "before");
    bob.stop().wait();
    repair(&game.dir.path().join("bob")).unwrap();

    // The repaired peer serves position 2 anew, and then the old state comes late.
    let bob = game.start("bob", Some(&ann));
    let mut stream = bob.subscribe(Position(1));
    assert_eq!(next(&mut stream).unwrap(), "Ann's island");
    for place in [Bookmark { checksum: None, ..given_up }, Bookmark { history: None, ..given_up }] {
        let late = answer(bob.put_snapshot(place, "Bob's world"));
        assert_eq!(late.map_err(|it| it.code()), Err(ErrorCode::GivenUp));
    }
    answer(bob.put_snapshot(stream.bookmark(), "Ann's world")).unwrap();
}

#[test]
fn a_snapshot_that_stands_is_kept_although_four_later_ones_were_given_up() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    for _ in 0..4 {
        publish(&bob, &["Bob's island"]);
        answer(bob.put_snapshot(bob.status().position, "Bob's world")).unwrap();
    }
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.recover(&ann);
    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().cause == Cause::GivenUp);
    assert!(matches!(answer(bob.snapshot(Position(0))), Err(Stopped::GivenUp(_))));
    answer(bob.put_snapshot(Position(1), "before")).unwrap();
    assert_eq!(answer(bob.snapshot(Position(0))).unwrap().unwrap().bytes, "before");
}

#[test]
fn two_games_that_differ_are_both_told_and_the_one_that_stays_goes_on() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    answer(ann.put_snapshot(Position(1), "Ann's world")).unwrap();
    answer(bob.put_snapshot(Position(1), "Bob's world")).unwrap();
    let [anns, bobs] = [&ann, &bob].map(|node| answer(node.desynced()).unwrap());
    assert_eq!(anns, Desync { own: bobs.sealed, sealed: bobs.own, is_settled: false });
    assert_eq!(answer(ann.snapshot(Position(1))).unwrap(), None);
    bob.leave().wait().unwrap();
    until(|| ann.status().desync.is_none());
    assert_eq!(answer(ann.snapshot(Position(1))).unwrap().unwrap().bytes, "Ann's world");
}

#[test]
fn snapshots_that_are_being_written_at_a_stop_cost_no_confirmed_one() {
    let game = Game::new(20);
    let ann = game.start("ann", None);
    publish(&ann, &["a move"; 12]);
    answer(ann.put_snapshot(Position(1), "confirmed")).unwrap();
    let state = Bytes::from(vec![7; 4 << 20]);
    let open = Vec::from_iter((2..=12).map(|it| ann.put_snapshot(Position(it), state.clone())));
    until(|| std::fs::read_dir(game.dir.path().join("ann/snapshots")).unwrap().count() > 1);
    ann.stop().wait();
    let confirmed = open.into_iter().filter_map(|it| Some(answer(it).ok()?.position)).max();
    let kept = answer(game.start("ann", None).snapshot(confirmed.unwrap_or_default())).unwrap();
    assert!(kept.is_some(), "{confirmed:?} was confirmed");
}

/// Ann's game is wrong at position 1, and the world is at 2.
fn with_ann_in_a_desync(game: &Game, truth: &str) -> [Node; 3] {
    let (ann, bob) = game.two();
    let cat = game.enter("cat", Some(&ann));
    publish(&ann, &["a move"]);
    until(|| cat.status().position == Position(2));
    for (node, state) in [(&ann, "wrong"), (&bob, truth), (&cat, truth)] {
        _ = answer(node.put_snapshot(Position(1), state.to_owned()));
    }
    until(|| ann.status().desync.is_some_and(|it| it.is_settled));
    [ann, bob, cat]
}

#[test]
fn a_wrong_snapshot_that_arrives_after_its_desync_has_ended_is_refused() {
    let game = Game::new(20);
    let [ann, _bob, _cat] = with_ann_in_a_desync(&game, "true");
    let upload = ann.begin_snapshot();
    until(|| answer(ann.snapshot(Position(0))).unwrap().is_some());
    let late = answer(upload.finish(Position(2), "still wrong"));
    assert_eq!(late.map_err(|it| it.code()), Err(ErrorCode::Desync));
    assert_eq!(answer(ann.snapshot(Position(0))).unwrap().unwrap().bytes, "true");
    answer(ann.put_snapshot(Position(2), "true again")).unwrap();
}

/// Ann has recovered the world alone, after Bob had gone on for longer than his log.
#[test]
fn a_snapshot_that_a_repair_has_left_with_no_log_is_given_back_while_nobody_answers() {
    let mut game = fast_world(20);
    game.retention_bytes = 1 << 20;
    let (ann, bob) = game.two();
    answer(bob.put_snapshot(Position(1), "before")).unwrap();
    ann.leave().wait().unwrap();
    while bob.stats().log.retained_after <= Position(1) {
        pass_checkpoint(&bob);
    }
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.recover(&ann);
    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().cause == Cause::GivenUp);
    [&bob, &ann].into_iter().for_each(|node| node.stop().wait());
    assert!(repair(&game.dir.path().join("bob")).unwrap().unwrap().needs_contact);
    let bob = game.start("bob", Some(&ann));
    assert_eq!(answer(bob.snapshot(Position(0))).unwrap().unwrap().bytes, "before");
}

#[test]
fn a_call_for_a_snapshot_that_is_given_up_does_not_end_a_desync() {
    let (_game, [ann, _bob, _cat]) = in_time(|| {
        let game = Game::new(20);
        let nodes = with_ann_in_a_desync(&game, &"true".repeat(1 << 20));
        let (ann, fetched) = (&nodes[0], || nodes[0].status().counters.snapshots_fetched);
        let mut call = ann.snapshot(Position(0));
        until(|| ann.snapshot_progress().is_some() || call.try_take().is_some());
        drop(call);
        (fetched() == 0).then_some((game, nodes))
    });
    until(|| answer(ann.read_snapshot(Position(0))).unwrap().is_some());
    let next = answer(ann.put_snapshot(Position(2), "still wrong"));
    assert_eq!(next.map_err(|it| it.code()), Err(ErrorCode::Desync));
    assert!(ann.status().desync.is_some());
}

/// A game starts at the only seat, and a guest then stores a state. Returns the position that is sealed in the end.
fn sealed_after_a_game_starts(game: &Game, seat: &Node) -> Option<Position> {
    let mut options = Options::new(game.world.clone(), game.dir.path().join("guest"));
    (options.join, options.follow_only) = (vec![seat.status().contact.into()], true);
    let guest = game.run(options);
    answer(guest.live()).unwrap();
    let run = |rounds| run_to(seat, seat.status().round.0 + rounds);
    run(150);
    seat.snapshot(Position(0)).wait().unwrap();
    run(150);
    publish(&guest, &["a move"]);
    guest.put_snapshot(guest.place(), "made up").wait().unwrap();
    run(600);
    seat.status().sealed_snapshot.map(|it| it.position)
}

#[test]
fn a_guest_loses_its_say_when_a_game_starts_from_a_declared_seats_own_snapshot() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    publish(&ann, &["the first move"]);
    ann.put_snapshot(ann.place(), "true").wait().unwrap();
    until(|| ann.status().sealed_snapshot.is_some());
    assert_eq!(ann.snapshot(Position(u64::MAX)).wait().unwrap(), None);
    assert_eq!(sealed_after_a_game_starts(&game, &ann), Some(Position(1)));
}

#[test]
fn so_it_does_at_a_seat_that_was_started_as_one_with_no_game() {
    let game = Game::new(20);
    let mut options = Options::new(game.world.clone(), game.dir.path().join("ann"));
    (options.found, options.no_game) = (true, true);
    let ann = game.run(options);
    answer(ann.live()).unwrap();
    assert_eq!(sealed_after_a_game_starts(&game, &ann), None);
}

#[test]
fn a_programs_snapshots_are_refused_once_a_module_has_run_its_game() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    publish(&ann, &["a move"]);
    for (note, code) in [("", None), ("module\n", Some(ErrorCode::HasModule))] {
        std::fs::write(ann.options().data_dir.join(HAS_GAME), note).unwrap();
        assert_eq!(answer(ann.put_snapshot(ann.place(), note)).err().map(|it| it.code()), code);
    }
    assert_eq!(answer(ann.snapshot(Position(0))).unwrap().unwrap().bytes, "");
}
