//! Real peers that come back to a world which has been recovered, or whose logs have holes.

use std::fs;
use std::time::Duration;

use murmuration::*;

use crate::support::*;

/// The rounds between the checkpoints of a quiet world.
const STRETCH: u64 = 4096;

#[test]
fn a_host_that_has_recovered_restarts_although_a_friend_played_longer_in_the_old_history() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    publish(&bob, &["Bob's island"]);
    run_to(&bob, 1500);
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.recover(&ann);
    publish(&ann, &["Ann's island"]);
    ann.stop().wait();

    let bob = game.start("bob", None);
    answer(bob.live()).unwrap();
    let ann = game.start("ann", None);
    assert_gets_on(&ann);
}

#[test]
fn a_friend_steps_over_a_hole_in_which_somebody_joined() {
    let (game, ann, _cat) = in_time(|| {
        let game = Game { retention_bytes: 100_000, ..Game::new(5) };
        let (ann, bob) = game.two();
        bob.leave().wait().unwrap();
        run_to(&ann, STRETCH + 100);
        let cat = game.start("cat", Some(&ann));
        until(|| cat.status().council.seated);
        (ann.status().round < Round(2 * STRETCH)).then_some((game, ann, cat))
    });
    run_to(&ann, 2 * STRETCH + 200);
    publish(&ann, &["good morning"]);
    run_to(&ann, 2 * STRETCH + 3000);
    assert_eq!(next(&mut ann.subscribe(Position(0))).unwrap(), "before", "no event was dropped");
    assert_gets_on(&game.start("bob", Some(&ann)));
}

#[test]
fn a_friend_steps_over_a_hole_that_an_event_follows_closely() {
    let (game, ann) = in_time(|| {
        let game = Game { retention_bytes: 100_000, ..Game::new(5) };
        let (ann, bob) = game.two();
        bob.leave().wait().unwrap();
        run_to(&ann, 5 * STRETCH);
        publish(&ann, &["good morning"]);
        (ann.status().round < Round(5 * STRETCH + 64)).then_some((game, ann))
    });
    run_to(&ann, 5 * STRETCH + 1000);
    let LogStats { bytes_written, retained_bytes, .. } = ann.stats().log;
    assert!(retained_bytes < bytes_written, "the log has a hole");
    let bob = game.start("bob", Some(&ann));
    assert_gets_on(&bob);
    assert_eq!(next(&mut bob.subscribe(Position(1))).unwrap(), "good morning");
}

#[test]
fn a_fresh_ticket_lets_a_friend_in_while_the_host_is_off() {
    let game = Game { retention_bytes: 100_000, ..Game::new(5) };
    let path = |name| game.dir.path().join(name);
    let ann = game.run(Options::host(path("ann"), |world, _| world.round_ms = 5).unwrap());
    let bob = game.run(Options::join(&ann.ticket(), path("bob")).unwrap());
    until(|| bob.status().council.seated);
    publish(&bob, &["first"]);
    for node in [&ann, &bob] {
        until(|| node.status().position == Position(1));
        node.put_snapshot(Position(1), "a small world").wait().unwrap();
    }
    until(|| bob.status().sealed_snapshot.is_some());
    ann.leave().wait().unwrap();
    until(|| bob.stats().log.retained_after > Position(0));
    assert_gets_on(&game.run(Options::join(&bob.ticket(), path("cat")).unwrap()));
}

#[test]
fn roots_that_are_given_straight_after_the_start_are_taken() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    let gone = bob.status().contact;
    bob.leave().wait().unwrap();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("cat"));
    (options.listen, options.join) = ("127.0.0.1:0".parse().unwrap(), vec![gone.into()]);
    let roots = NewRoots { join: Some(vec![ann.status().contact.into()]), ..NewRoots::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let cat = Node::spawn(options).await.unwrap();
        let (start, mut given_while_live) = (std::time::Instant::now(), 0);
        // Being given them again must not put it out.
        while given_while_live < 20 || cat.publish("from Cat").await.is_err() {
            cat.set_roots(roots.clone());
            tokio::time::sleep(Duration::from_millis(100)).await;
            let Status { phase, reason, .. } = cat.status();
            given_while_live += u32::from(phase == Phase::Live);
            assert!(start.elapsed().as_secs() < 20, "given a contact, it is {phase:?}: {reason}");
        }
    });
}

/// It runs twice. With the default retention, Cat replays and the world goes on.
#[test]
fn a_world_goes_on_after_one_seat_has_lost_its_log_and_another_has_missed_a_checkpoint() {
    for retention_bytes in [1 << 30, 1000] {
        let (game, ann) = in_time(|| {
            let game = Game { retention_bytes, ..fast_world(100) };
            let (ann, bob) = game.two();
            let cat = game.start("cat", Some(&ann));
            until(|| cat.status().council.seated);
            // A checkpoint comes at a multiple of 64, which Cat's eviction cannot precede.
            run_to(&ann, (ann.status().round.0 + 48).next_multiple_of(64) + 16);
            cat.stop().wait();
            pass_checkpoint(&ann);
            publish(&ann, &["after the checkpoint"]);
            bob.stop().wait();
            (ann.status().council.seats == 3).then_some((game, ann))
        });
        fs::remove_dir_all(game.dir.path().join("bob/log")).unwrap();

        let mut world = game.world.clone();
        world.lasting_contacts = vec![ann.status().contact.into()];
        let start = |name| game.run(Options::new(world.clone(), game.dir.path().join(name)));
        let _running = ["bob", "cat"].map(start);
        println!("with a retention of {retention_bytes} bytes");
        std::thread::sleep(Duration::from_secs(5));
        assert_gets_on(&ann);
        publish(&ann, &["the world goes on"]);
    }
}

#[test]
fn a_seat_that_cannot_hand_over_says_that_the_world_needs_it_back() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    bob.stop().wait();
    let outcome = ann.leave().wait();
    assert!(matches!(outcome, Err(Stopped::StillNeeded { is_half_done: false })), "{outcome:?}");
    let (ann, _bob) = (game.start("ann", None), game.start("bob", None));
    assert_gets_on(&ann);
}

#[test]
fn a_host_or_a_guest_that_has_lost_its_log_comes_back_with_no_ticket() {
    let game = Game::new(20);
    let path = |name| game.dir.path().join(name);
    let ann = game.run(Options::host(path("ann"), |world, _| world.round_ms = 20).unwrap());
    let [bob, cat, dan] = ["bob", "cat", "dan"]
        .map(|name| game.run(Options::join(&ann.ticket(), path(name)).unwrap()));
    until(|| ann.status().council.seats == 4);
    publish(&ann, &["first"]);
    let lose_log = |node: Node, name| {
        let friend = cat.id().to_string();
        until(|| {
            fs::read_to_string(path(name).join("way-back")).is_ok_and(|it| it.contains(&friend))
        });
        node.stop().wait();
        fs::remove_dir_all(path(name).join("log")).unwrap();
        let node = game.run(Options::resume(path(name)).unwrap());
        assert_gets_on(&node);
        assert_eq!(next(&mut node.subscribe(Position(0))).unwrap(), "first");
        node
    };
    lose_log(ann, "ann").leave().wait().unwrap();
    until(|| dan.status().council.seats == 3);
    lose_log(bob, "bob");
}

/// Ann's ticket names her and Bob. He is restarted after his log has dropped every round from its time.
#[test]
fn an_old_ticket_works_through_the_one_guest_that_is_left() {
    let game = Game { retention_bytes: 100_000, ..Game::new(20) };
    let path = |name| game.dir.path().join(name);
    let fast =
        |world: &mut World, _| *world = World { owner: world.owner, ..fast_world(20).world.world };
    let ann = game.run(Options::host(path("ann"), fast).unwrap());
    let bob = game.run(Options::join(&ann.ticket(), path("bob")).unwrap());
    until(|| ann.ticket().mark.unwrap().round > Round(0));
    let ticket: Ticket = ann.ticket().to_string().parse().unwrap();
    let cat = game.run(Options::join(&ticket, path("cat")).unwrap());
    until(|| cat.status().council.seated);
    ann.leave().wait().unwrap();
    while [&bob, &cat].iter().any(|it| it.stats().log.retained_after == Position(0)) {
        pass_checkpoint(&cat);
    }
    let newest = path("bob").join("handovers").join(cat.ticket().mark.unwrap().round.0.to_string());
    until(|| newest.exists());
    let mut options = Options::resume(path("bob")).unwrap();
    (options.listen, options.search_lan, options.no_port_mapping) =
        (bob.status().contact.addr, false, true);
    bob.stop().wait();
    let _bob = Node::start(options).unwrap();
    assert_gets_on(&game.run(Options::join(&ticket, path("dan")).unwrap()));
}

/// Logs hold far less than the life of her keys, and drop a checkpoint faster than she could try one.
#[test]
fn a_member_that_used_keys_gets_back_without_its_log_while_logs_turn_over() {
    let game = Game { retention_bytes: 4 << 20, ..fast_world(10) };
    let (ann, bob) = game.two();
    let cat = game.enter("cat", Some(&ann));
    for number in 0..20_u32 {
        until(|| cat.publish_with_key("a trade", &number.to_be_bytes()).wait().is_ok());
        pass_checkpoint(&ann);
    }
    cat.stop().wait();
    fs::remove_dir_all(game.dir.path().join("cat/log")).unwrap();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("cat"));
    options.join = [&ann, &bob].map(|it| it.status().contact.into()).into();
    let cat = game.run(options);
    until(|| {
        pass_checkpoint(&ann);
        cat.status().phase == Phase::Live
    });
}
