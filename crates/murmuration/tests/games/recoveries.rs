//! Real peers whose events the owner gives up: their games are told, and one call repairs them.

use std::fs;
use std::time::Duration;

use murmuration::*;

use crate::support::*;

#[test]
fn a_game_whose_events_were_given_up_is_told_however_it_resumes() {
    let game = Game::new(20);
    let ann = game.start("ann", None);
    let bob = game.start("bob", Some(&ann));
    bob.live().wait().unwrap();
    bob.publish("before").wait().unwrap();
    until(|| ann.status().position == Position(1));
    bob.put_snapshot(Position(1), "both").wait().unwrap();

    // Each goes on without the other, and Ann's recovery is the later.
    ann.stop().wait();
    game.go_on_alone(&bob, &["Bob's island", "Bob's ship"]);
    bob.put_snapshot(bob.place(), "Bob's world").wait().unwrap();
    let mut stream = bob.subscribe(Position(1));
    assert_eq!(next(&mut stream).unwrap(), "Bob's island");
    let (saved, last, id) = (stream.bookmark(), bob.place(), bob.id());
    bob.stop().wait();
    assert_eq!(repair(&game.dir.path().join("bob")).unwrap(), None, "it has heard of nothing");
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island", "Ann's ship", "Ann's port", "Ann's fort"]);
    assert_eq!(read(&mut ann.subscribe(Position(2))), Err(Refusal::ChecksumNeeded(2)));

    // A reader that is running is told, and so is one that has yet to reach the branch.
    let bob = game.start("bob", Some(&ann));
    let told = GivenUp { stands: Position(1), needs_repair: true };
    assert_eq!(next(&mut bob.subscribe(last)), Err(told));
    assert_eq!(next(&mut bob.subscribe(last.position)), Err(told));
    assert!(matches!(bob.check(ann.place()), Err(Stopped::Diverged)), "that place stands");
    let mut stream = bob.subscribe(Position(0));
    assert_eq!([next(&mut stream), next(&mut stream)], [Ok("before".into()), Err(told)]);
    assert!(matches!(repair(&game.dir.path().join("bob")), Err(StartError::DirectoryInUse(_))));
    bob.stop().wait();

    let repaired = repair(&game.dir.path().join("bob")).unwrap();
    assert_eq!(repaired, Some(Repaired { stands: Position(1), dropped: 2, needs_contact: false }));
    verify_log(&game.dir.path().join("bob")).unwrap();
    let bob = game.start("bob", None);
    bob.live().wait().unwrap();
    assert_eq!((bob.id(), bob.snapshots().len()), (id, 1));
    assert_eq!(bob.snapshot(Position(0)).wait().unwrap().unwrap().bytes, "both");
    assert_eq!(bob.publish("back").wait().unwrap().position, Position(6));

    // Its old places stay refused, even after another reader has passed them.
    let told = Err(GivenUp { needs_repair: false, ..told });
    let mut stream = bob.subscribe(Position(1));
    assert_eq!(next(&mut stream).unwrap(), "Ann's island");
    assert_eq!(next(&mut bob.subscribe(saved)), told);
    assert_eq!(next(&mut bob.subscribe(saved.position)), told);
    assert_eq!(next(&mut bob.subscribe(stream.bookmark())).unwrap(), "Ann's ship");
    assert_eq!(read(&mut bob.subscribe(Position(4))), Err(Refusal::ChecksumNeeded(4)));
    bob.put_snapshot(Position(3), "Ann's world").wait().unwrap();
    let snapshot = bob.snapshot(Position(0)).wait().unwrap().unwrap();
    assert_eq!(next(&mut bob.subscribe(snapshot.bookmark())).unwrap(), "Ann's port");

    // A new folder, or one whose log was thrown away, takes bare positions only up to the branch.
    bob.stop().wait();
    fs::remove_dir_all(game.dir.path().join("bob/log")).unwrap();
    for name in ["bob", "bob", "new", "new"] {
        let node = game.start(name, Some(&ann));
        assert_eq!(read(&mut node.subscribe(Position(4))), Err(Refusal::ChecksumNeeded(4)));
        assert!(next(&mut node.subscribe(saved)).is_err());
        assert_eq!(next(&mut node.subscribe(stream.bookmark())).unwrap(), "Ann's ship");
        assert_eq!(next(&mut node.subscribe(Position(0))).unwrap(), "before");
        assert_eq!(next(&mut node.subscribe(Position(1))).unwrap(), "Ann's island");
        assert_eq!(read(&mut node.subscribe(Position(4))), Err(Refusal::ChecksumNeeded(4)));
        node.stop().wait();
    }
}

/// A game waits for this behind its loading screen, as the tutorial's does.
#[test]
fn the_wait_to_be_live_ends_if_the_peer_never_can_be() {
    let game = Game::new(20);
    let [_ann, bob] = game.overrule_bob();
    let mut live = bob.live();
    let has_ended = (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        live.try_take().is_some()
    });
    assert!(has_ended, "it has diverged for good, and the game still waits");
}

#[test]
fn a_new_log_refuses_a_bare_position_past_the_branch_of_a_recovery_that_lost() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    publish(&bob, &["Bob's island", "Bob's ship", "Bob's port"]);
    bob.stop().wait();

    // Ann goes on without Bob, and her game reads up to position 3.
    let ann = game.start("ann", None);
    game.recover(&ann);
    publish(&ann, &["Ann's island", "Ann's ship"]);
    ann.stop().wait();

    // Bob's guest crashes, and the owner recovers the world there.
    let bob = game.start("bob", None);
    let cat = game.start("cat", Some(&bob));
    until(|| cat.status().council.seated);
    cat.stop().wait();
    game.recover(&bob);

    // Ann is told, and joins again without her log.
    let ann = game.start("ann", Some(&bob));
    until(|| ann.status().stands_through == Some(Position(1)));
    ann.stop().wait();
    fs::remove_dir_all(game.dir.path().join("ann/log")).unwrap();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("ann"));
    options.join.push(bob.status().contact.into());
    let ann = game.run(options);
    until(|| ann.status().position == Position(4));
    let resumed = read(&mut ann.subscribe(Position(3)));
    assert!(resumed.is_err(), "after Ann's island and Ann's ship it reads {resumed:?}");
}

#[test]
fn an_overruled_peer_gives_no_receipt_and_no_snapshot_of_what_was_given_up() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    until(|| bob.publish_with_key("Bob's island", b"key").wait().is_ok());
    bob.put_snapshot(Position(2), "Bob's world").wait().unwrap();
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.recover(&ann);
    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().stands_through == Some(Position(1)));
    let receipt = bob.publish_with_key("Bob's island", b"key").wait().ok().map(|it| it.position);
    let snapshot = bob.snapshot(Position(0)).wait().unwrap().map(|it| it.position);
    assert_eq!((receipt, snapshot), (None, None), "position 1 is the last that stands");
}

#[test]
fn a_slow_reader_gets_no_more_given_up_events_once_its_peer_has_heard() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    publish(&bob, &["Bob's island", "Bob's ship", "Bob's port"]);
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.recover(&ann);
    ann.stop().wait();

    let bob = game.start("bob", None);
    let mut stream = bob.subscribe(Position(1));
    assert_eq!(next(&mut stream).unwrap(), "Bob's island");
    let _ann = game.start("ann", Some(&bob));
    until(|| bob.status().stands_through == Some(Position(1)));
    assert_eq!(next(&mut stream).ok(), None);
}

#[test]
fn a_reader_is_told_if_the_world_knows_nothing_of_its_history() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    bob.stop().wait();
    game.recover(&ann);
    publish(&ann, &["Ann's island"]);
    let mut stream = ann.subscribe(Position(1));
    assert_eq!(next(&mut stream).unwrap(), "Ann's island");
    let saved = stream.bookmark();

    // Her log is lost before anyone has heard of the recovery, and she goes back to Bob.
    ann.stop().wait();
    fs::remove_dir_all(game.dir.path().join("ann/log")).unwrap();
    let bob = game.start("bob", None);
    let mut options = Options::new(game.world.clone(), game.dir.path().join("ann"));
    options.join.push(bob.status().contact.into());
    let ann = game.run(options);
    assert_gets_on(&ann);
    publish(&bob, &["Bob's island", "Bob's ship"]);
    until(|| ann.status().position == Position(3));
    let got = ann.subscribe(saved).next_timeout(Duration::from_secs(60));
    assert!(matches!(got, Err(Stopped::UnknownHistory(_))), "a minute's wait brings {got:?}");
}

#[test]
fn a_bookmark_from_after_a_backup_is_refused_once_that_is_restored_and_trusted() {
    resume_in_a_restored_backup(|bookmark| bookmark, |_, ann| ann);
}

#[test]
fn a_place_without_its_checksum_is_refused_there_too_and_also_after_a_restart() {
    resume_in_a_restored_backup(|bookmark| Bookmark { checksum: None, ..bookmark }, |_, ann| ann);
    resume_in_a_restored_backup(|bookmark| bookmark.position.into(), restart);
}

/// What a reader gets if the peer runs on, and needs no repair.
#[derive(Debug, PartialEq)]
enum Refusal {
    GivenUpAfter(u64),
    ChecksumNeeded(u64),
}

/// The payload of the next event.
fn read(stream: &mut Subscription) -> Result<String, Refusal> {
    match next_item(stream) {
        Ok(Delivery::Event(event)) => Ok(String::from_utf8_lossy(&event.payload).into()),
        Err(Stopped::GivenUp(GivenUp { stands, needs_repair: false })) => {
            Err(Refusal::GivenUpAfter(stands.0))
        }
        Err(Stopped::ChecksumNeeded(position)) => Err(Refusal::ChecksumNeeded(position.0)),
        other => panic!("{other:?}"),
    }
}

/// Moves a lone host, which has one event, and publishes two more.
fn trusted_host(game: &Game) -> Node {
    let ann = game.start("ann", None);
    publish(&ann, &["before"]);
    ann.stop().wait();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("ann"));
    options.trust_folder = true;
    let ann = game.run(options);
    publish(&ann, &["moved", "on we go"]);
    ann
}

#[test]
fn after_a_trusted_start_positions_need_their_checksums_for_good() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    let told = Err(Refusal::ChecksumNeeded(2));
    assert_eq!(read(&mut ann.subscribe(Position(2))), told);
    let mut stream = after_the_first(&ann);
    assert_eq!(next(&mut stream).unwrap(), "moved");
    assert_eq!(read(&mut ann.subscribe(Position(2))), told);
    ann.stop().wait();
    let ann = game.start("ann", None);
    assert_eq!(read(&mut ann.subscribe(Position(2))), told);
    assert_eq!(next(&mut ann.subscribe(stream.bookmark())).unwrap(), "on we go");
}

#[test]
fn a_lone_host_refuses_a_place_from_past_the_end_of_its_backup_although_it_never_gets_as_far() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    let mut stream = ann.subscribe(Bookmark { position: Position(20), ..ann.place() });
    let told = stream.next_timeout(Duration::from_secs(20)).err();
    assert!(
        matches!(told, Some(Stopped::GivenUp(GivenUp { needs_repair: false, .. }))),
        "{told:?}"
    );
}

#[test]
#[should_panic(expected = "the reader is not told")]
fn known_issue_its_follower_lets_such_a_reader_wait() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    let mut options = Options::new(game.world.clone(), game.dir.path().join("bob"));
    (options.join, options.follow_only) = (vec![ann.status().contact.into()], true);
    let bob = game.run(options);
    answer(bob.live()).unwrap();
    let mut stream = bob.subscribe(Bookmark { position: Position(20), ..ann.place() });
    let told = stream.next_timeout(Duration::from_secs(10));
    assert!(!matches!(told, Ok(None)), "the reader is not told");
}

/// The folder was only moved, so no event was given up.
#[test]
#[should_panic(expected = "a position that it has served is refused")]
fn known_issue_a_trusted_folder_takes_the_bare_positions_that_it_has_served() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    let after = |node: &Node, position| {
        let read = read(&mut node.subscribe(Position(position)));
        read.expect("a position that it has served is refused")
    };
    let early = read(&mut ann.subscribe(Position(2)));
    assert_eq!(after(&ann, 1), "moved");
    assert_eq!(early, Err(Refusal::ChecksumNeeded(2)));
    assert_eq!(after(&ann, 2), "on we go");
    ann.stop().wait();
    assert_eq!(after(&game.start("ann", None), 2), "on we go");
}

#[test]
fn a_trusted_folder_takes_every_place_that_it_has_handed_out() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    let (item, last) = (after_the_first(&ann).bookmark(), ann.place());
    let receipt = answer(ann.publish_with_key("bid", b"key")).unwrap();
    publish(&ann, &["outbid"]);
    let check = |node: &Node| {
        for (place, next) in [(item, "moved"), (last, "bid"), (receipt.place, "outbid")] {
            let saved: Bookmark = place.to_string().parse().unwrap();
            assert_eq!(read(&mut node.subscribe(saved)).unwrap(), next);
        }
        assert_eq!(answer(node.look_up(b"key", Position(0))).unwrap(), KeyFate::Delivered(receipt));
        node.place()
    };
    let end = check(&ann);
    ann.stop().wait();
    assert_eq!(check(&game.start("ann", None)), end);
}

#[test]
fn a_guest_that_skips_the_trusted_start_knows_of_it_and_serves_readers_across_the_gap() {
    let game = fast_world(20);
    let ann = trusted_host(&game);
    (0..2).for_each(|_| pass_checkpoint(&ann));
    let start = ann.status().checkpoint.unwrap();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("bob"));
    (options.join, options.trust) = (vec![ann.status().contact.into()], Some(start));
    let bob = game.run(options);
    bob.live().wait().unwrap();
    publish(&bob, &["later"]);
    let bare = read(&mut bob.subscribe(start.position));
    assert_eq!(bare, Err(Refusal::ChecksumNeeded(start.position.0)));
    // Its checkpoint has the checksum of the position at which its log begins.
    let other = Bookmark { checksum: Some(1), ..start.position.into() };
    assert_eq!(read(&mut bob.subscribe(other)), Err(Refusal::GivenUpAfter(0)));
    let mut at_ann = ann.subscribe(Position(0));
    while at_ann.position() < start.position {
        next_item(&mut at_ann).unwrap();
    }
    assert_eq!(read(&mut bob.subscribe(at_ann.bookmark())).unwrap(), read(&mut at_ann).unwrap());
    let mut stream = bob.subscribe(Position(0));
    let read =
        |stream: &mut Subscription| stream.next_timeout(Duration::from_secs(10)).unwrap().unwrap();
    assert!(matches!(read(&mut stream), Delivery::Gap(Gap::Lost { .. })));
    // So is one that connects again straight after the gap.
    for mut stream in [bob.subscribe(stream.bookmark()), stream] {
        stream.allow_gaps();
        while !matches!(read(&mut stream), Delivery::Event(it) if it.payload == "later") {}
    }
}

/// A showdown that is over as soon as it has read what follows a position.
fn follow_showdown(node: &Node, after: Position) -> Result<(), String> {
    let [commit_by, reveal_by] = [1, 2].map(|it| node.time() + Duration::from_millis(it * 100));
    let terms =
        Showdown { name: "lot".into(), after, commit_by, reveal_by, players: Default::default() };
    answer(node.commit_reveal(&terms, None)).map(drop).map_err(|error| error.to_string())
}

/// A game that starts again calls for the showdowns that are open in its save.
#[test]
fn a_showdown_in_a_trusted_folder_is_neither_refused_nor_counted_as_a_reader() {
    for after in [1, 3].map(Position) {
        let with_showdown = |_: &Game, ann: Node| {
            assert_eq!(follow_showdown(&ann, after), Ok(()));
            ann
        };
        resume_in_a_restored_backup(|bookmark| bookmark.position.into(), with_showdown);
    }
}

#[test]
fn a_place_without_its_checksum_is_refused_although_another_reader_has_had_the_new_events() {
    let read_all = |_: &Game, ann: Node| {
        assert_eq!(next(&mut after_the_first(&ann)).unwrap(), "kept the island");
        ann
    };
    resume_in_a_restored_backup(|bookmark| Bookmark { checksum: None, ..bookmark }, read_all);
}

#[test]
fn a_place_without_its_checksum_is_refused_at_a_later_guest() {
    let join = |game: &Game, ann: Node| game.enter("bob", Some(&ann));
    resume_in_a_restored_backup(|bookmark| Bookmark { checksum: None, ..bookmark }, join);
}

#[test]
fn a_place_without_its_checksum_is_refused_at_the_snapshot_that_another_game_has_loaded() {
    let load = |_: &Game, ann: Node| {
        let mut stream = after_the_first(&ann);
        next(&mut stream).unwrap();
        ann.put_snapshot(stream.bookmark(), "kept").wait().unwrap();
        ann.snapshot(Position(0)).wait().unwrap().unwrap();
        ann
    };
    resume_in_a_restored_backup(|bookmark| Bookmark { checksum: None, ..bookmark }, load);
}

#[test]
fn a_snapshot_of_a_trusted_folder_resumes_while_the_peer_has_that_very_snapshot() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    let load = |node: &Node, state: &'static str| {
        node.put_snapshot(after_the_first(node).bookmark(), state).wait().unwrap();
        node.snapshot(Position(0)).wait().unwrap().unwrap().bookmark()
    };
    let loaded = load(&ann, "one state");
    assert_eq!(read(&mut ann.subscribe(loaded)).unwrap(), "moved");
    ann.stop().wait();
    let ann = game.start("ann", None);
    assert_eq!(read(&mut ann.subscribe(loaded)).unwrap(), "moved");
    // This world may have sealed the first state by now, so the second is stored in another.
    let elsewhere = Game::new(20);
    let other = load(&trusted_host(&elsewhere), "another state");
    assert_eq!(other, Bookmark { checksum: other.checksum, ..loaded });
    assert_ne!(other, loaded);
    assert_eq!(read(&mut ann.subscribe(other)), Err(Refusal::GivenUpAfter(0)));
}

/// The folder was only moved, so no event was given up.
#[test]
fn a_place_at_a_snapshot_that_was_dropped_is_served_there_and_at_a_guest() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    ann.put_snapshot(after_the_first(&ann).bookmark(), "first").wait().unwrap();
    let loaded = ann.snapshot(Position(0)).wait().unwrap().unwrap().bookmark();
    ann.stop().wait();
    fs::remove_dir_all(game.dir.path().join("ann/snapshots")).unwrap();
    let ann = game.start("ann", None);
    assert_eq!(read(&mut ann.subscribe(loaded)).unwrap(), "moved");
    assert_eq!(read(&mut game.start("bob", Some(&ann)).subscribe(loaded)).unwrap(), "moved");
}

/// A guest whose log begins at a checkpoint, and the true place at that checkpoint.
fn guest_from_a_checkpoint(game: &Game, ann: &Node) -> (Node, Bookmark) {
    (0..2).for_each(|_| pass_checkpoint(ann));
    let start = ann.status().checkpoint.unwrap();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("bob"));
    (options.join, options.trust) = (vec![ann.status().contact.into()], Some(start));
    options.follow_only = true;
    let bob = game.run(options);
    answer(bob.live()).unwrap();
    publish(&bob, &["later"]);
    let mut stream = ann.subscribe(Position(0));
    while stream.position() < start.position {
        next_item(&mut stream).unwrap();
    }
    (bob, stream.bookmark())
}

#[test]
fn a_snapshot_at_the_start_of_a_guests_log_resumes_at_a_peer_that_lacks_the_snapshot() {
    let game = fast_world(20);
    let ann = trusted_host(&game);
    let (bob, start) = guest_from_a_checkpoint(&game, &ann);
    let load = |position| {
        let mut gap = bob.subscribe(Position(0));
        next_item(&mut gap).unwrap();
        bob.put_snapshot(position, "state").wait().unwrap();
        bob.snapshot(position).wait().unwrap().unwrap().bookmark()
    };
    let in_the_gap = load(Position(1));
    let item = next_item(&mut bob.subscribe(in_the_gap));
    assert!(matches!(item, Ok(Delivery::Gap(Gap::Lost { .. }))), "{item:?}");
    assert_eq!(read(&mut ann.subscribe(in_the_gap)), Err(Refusal::ChecksumNeeded(1)));
    let (at_the_start, next) = (load(start.position), read(&mut ann.subscribe(start)).unwrap());
    assert_eq!(at_the_start, start);
    for node in [&ann, &bob] {
        assert_eq!(read(&mut node.subscribe(at_the_start)).unwrap(), next);
    }
}

/// A guest's trusted start is not sealed, so its host knows of none.
#[test]
fn so_does_that_of_a_trusted_guest_at_its_host() {
    let game = fast_world(20);
    let ann = game.start("ann", None);
    let (bob, start) = guest_from_a_checkpoint(&game, &ann);
    bob.put_snapshot(start, "state").wait().unwrap();
    bob.stop().wait();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("bob"));
    (options.trust_folder, options.follow_only) = (true, true);
    let loaded = game.run(options).snapshot(Position(0)).wait().unwrap().unwrap().bookmark();
    assert!(loaded.checksum.is_some());
    assert_eq!(read(&mut ann.subscribe(loaded)).unwrap(), read(&mut ann.subscribe(start)).unwrap());
}

/// A checkpoint may yet come at its last position, and then the checksum may be a stand-in.
#[test]
fn a_peer_that_is_behind_calls_its_last_position_given_up_only_once_it_is_live() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    let bob = follower(&game, Some(&ann));
    answer(bob.live()).unwrap();
    until(|| bob.status().position == Position(3));
    ann.stop().wait();
    bob.stop().wait();
    let bob = follower(&game, None);
    let mut stream = bob.subscribe(Bookmark { checksum: Some(1), ..Position(3).into() });
    let early = stream.next_timeout(Duration::from_millis(300));
    assert!(matches!(early, Ok(None)), "{early:?}");
    let _ann = game.start("ann", Some(&bob));
    assert_eq!(read(&mut stream), Err(Refusal::GivenUpAfter(0)));
}

fn with_another_checksum(position: u64) -> Bookmark {
    Bookmark { checksum: Some(1), ..Position(position).into() }
}

/// A MiB brings a checkpoint within 64 rounds. A peer that is ahead may have it already.
#[test]
fn a_live_peer_does_not_call_its_last_position_given_up_just_before_a_checkpoint_there() {
    let game = fast_world(20);
    let ann = game.start("ann", None);
    until(|| {
        let calls = Vec::from_iter((0..8).map(|_| ann.publish(vec![0; MAX_PAYLOAD_BYTES])));
        calls.into_iter().for_each(|it| drop(it.wait()));
        ann.status().position.0 as usize * MAX_PAYLOAD_BYTES >= 1 << 20
    });
    let place = with_another_checksum(ann.status().position.0);
    let at_once = read(&mut ann.subscribe(place));
    run_to(&ann, ann.status().round.0 + 70);
    assert_eq!(at_once, read(&mut ann.subscribe(place)));
}

#[test]
fn a_peer_that_skipped_from_a_position_still_tells_other_events_there() {
    let mut game = fast_world(20);
    game.retention_bytes = 1 << 20;
    let ann = trusted_host(&game);
    let bob = follower(&game, Some(&ann));
    answer(bob.live()).unwrap();
    until(|| bob.status().position == Position(3));
    bob.stop().wait();
    until(|| (pass_checkpoint(&ann), ann.stats().log.retained_after > Position(3)).1);
    game.retention_bytes = 1 << 30;
    let bob = follower(&game, Some(&ann));
    until(|| bob.status().position > Position(3));
    assert_eq!(read(&mut bob.subscribe(with_another_checksum(2))), Err(Refusal::GivenUpAfter(0)));
    assert_eq!(read(&mut bob.subscribe(with_another_checksum(3))), Err(Refusal::GivenUpAfter(0)));
}

#[test]
fn an_overruled_peer_keeps_no_reader_waiting_for_it_to_be_live() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    until(|| bob.status().position == Position(1));
    ann.stop().wait();
    game.recover(&bob);
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().stands_through == Some(Position(1)));
    let told = next(&mut bob.subscribe(with_another_checksum(1)));
    assert_eq!(told, Err(GivenUp { stands: Position(1), needs_repair: true }));
}

#[test]
fn a_peer_that_has_stopped_does_not_guess_what_its_log_has() {
    let game = Game::new(20);
    let ann = game.start("ann", None);
    publish(&ann, &["one", "two", "three"]);
    ann.stop().wait();
    let ann = game.start("ann", None);
    ann.stop().wait();
    let told = next_item(&mut ann.subscribe(with_another_checksum(2)));
    assert!(matches!(told, Err(Stopped::Shutdown)), "{told:?}");
}

/// In a quiet world most positions are a checkpoint's, since one comes every 4,096 rounds.
#[test]
fn a_stale_reader_at_a_checkpoint_is_told_that_its_events_were_given_up() {
    let game = fast_world(20);
    let ann = game.start("ann", None);
    (0..2).for_each(|_| pass_checkpoint(&ann));
    let position = ann.status().checkpoint.unwrap().position;
    let told = read(&mut ann.subscribe(with_another_checksum(position.0)));
    assert!(told == Err(Refusal::GivenUpAfter(0)), "it is told {told:?}");
}

#[test]
fn a_true_checksum_just_before_a_trusted_log_is_served() {
    let game = fast_world(20);
    let ann = trusted_host(&game);
    let (bob, start) = guest_from_a_checkpoint(&game, &ann);
    read(&mut bob.subscribe(start)).expect("a true place is refused");
}

/// Earlier versions made every snapshot's checksum of its position and its hash.
#[test]
fn an_earlier_versions_place_at_a_snapshot_is_served_even_once_that_is_dropped() {
    let game = Game::new(20);
    let ann = trusted_host(&game);
    let offer = ann.put_snapshot(after_the_first(&ann).bookmark(), "first").wait().unwrap();
    let checksum = crc32fast::hash(&[&1u64.to_le_bytes()[..], &offer.hash].concat());
    let loaded = Bookmark { checksum: Some(checksum), ..Position(1).into() };
    assert_eq!(read(&mut ann.subscribe(loaded)).unwrap(), "moved");
    until(|| ann.status().sealed_snapshot == Some(offer));
    ann.stop().wait();
    fs::remove_dir_all(game.dir.path().join("ann/snapshots")).unwrap();
    let ann = game.start("ann", None);
    assert_eq!(read(&mut ann.subscribe(loaded)).unwrap(), "moved");
}

/// The guest has yet to hear that places need their checksums.
#[test]
fn a_guests_game_goes_on_from_the_snapshot_that_it_loaded_before_its_hosts_trusted_start() {
    let game = Game::new(20);
    let ann = game.start("ann", None);
    let bob = follower(&game, Some(&ann));
    answer(bob.live()).unwrap();
    publish(&ann, &["before"]);
    let place = after_the_first(&bob).bookmark();
    go_on_after_the_hosts_trusted_start(&game, [ann, bob], place);
}

#[test]
fn a_guests_game_goes_on_from_that_snapshot_too_if_its_join_was_not_sealed_yet() {
    let (game, peers, place) = in_time(|| {
        let game = Game::new(100);
        let ann = game.start("ann", None);
        publish(&ann, &["before"]);
        let bob = follower(&game, Some(&ann));
        let place = after_the_first(&bob).bookmark();
        ann.stop().wait();
        (ann.status().members == 1).then_some((game, [ann, bob], place))
    });
    go_on_after_the_hosts_trusted_start(&game, peers, place);
}

fn follower(game: &Game, host: Option<&Node>) -> Node {
    let mut options = Options::new(game.world.clone(), game.dir.path().join("bob"));
    options.join.extend(host.map(|it| it.status().contact.into()));
    options.follow_only = true;
    game.run(options)
}

fn go_on_after_the_hosts_trusted_start(game: &Game, [ann, bob]: [Node; 2], place: Bookmark) {
    bob.put_snapshot(place, "state").wait().unwrap();
    ann.stop().wait();
    bob.stop().wait();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("ann"));
    options.trust_folder = true;
    let bob = follower(game, None);
    let loaded = bob.snapshot(Position(0)).wait().unwrap().unwrap().bookmark();
    let mut stream = bob.subscribe(loaded);
    options.join.push(bob.status().contact.into());
    let ann = game.run(options);
    publish(&ann, &["moved", "on we go"]);
    assert_eq!(read(&mut stream).unwrap(), "moved");
    assert_eq!(read(&mut bob.subscribe(Position(2))), Err(Refusal::ChecksumNeeded(2)));
}

#[test]
fn a_bare_position_that_was_given_up_is_refused_at_a_snapshot_that_was_just_loaded() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    publish(&bob, &["Bob's island"]);
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island", "Ann's ship"]);
    let cat = game.enter("cat", Some(&ann));
    let told = Err(Refusal::ChecksumNeeded(2));
    assert_eq!(read(&mut cat.subscribe(Position(2))), told);
    let mut stream = cat.subscribe(Bookmark::new(Position(1), HistoryId(0)));
    next(&mut stream).unwrap();
    cat.put_snapshot(stream.bookmark(), "Ann's world").wait().unwrap();
    let loaded = cat.snapshot(Position(0)).wait().unwrap().unwrap().bookmark();
    for place in [loaded, Bookmark { history: None, ..loaded }] {
        assert_eq!(read(&mut cat.subscribe(place)).unwrap(), "Ann's ship");
    }
    let resumed = read(&mut cat.subscribe(Position(2)));
    assert_eq!(resumed, told, "after Bob's island it reads {resumed:?}");
}

/// Bob has not heard of Ann's recovery, so his own reader would send the same request.
#[test]
#[should_panic(expected = "it reads Ok(\"Bob's ship\")")]
fn known_issue_a_bare_position_is_refused_by_a_peer_that_has_not_heard_of_its_history() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    publish(&bob, &["Bob's island", "Bob's ship"]);
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    let position = ann.place().position;
    ann.stop().wait();
    let resumed = read(&mut game.start("bob", None).subscribe(position));
    assert!(resumed.is_err(), "after Ann's island it reads {resumed:?}");
}

/// The longer backup knows nothing of the run that went on from the shorter.
#[test]
fn a_place_without_its_checksum_is_refused_when_a_second_restore_brings_back_the_first_run() {
    let go_back = |game: &Game, ann: Node| {
        let mut stream = after_the_first(&ann);
        assert_eq!(next(&mut stream).unwrap(), "kept the island");
        ann.stop().wait();
        let mut options = Options::new(game.world.clone(), game.dir.path().join("ann"));
        options.trust_folder = true;
        let first = game.run(options);
        publish(&first, &["spent the money"]);
        let resumed = read(&mut first.subscribe(stream.position()));
        let told = Err(Refusal::ChecksumNeeded(2));
        assert_eq!(resumed, told, "after \"kept the island\" it reads {resumed:?}");
        first.stop().wait();
        game.start("backup", None)
    };
    resume_in_a_restored_backup(|bookmark| bookmark, go_back);
}

fn after_the_first(node: &Node) -> Subscription {
    let mut stream = node.subscribe(Position(0));
    assert_eq!(next(&mut stream).unwrap(), "before");
    stream
}

fn restart(game: &Game, ann: Node) -> Node {
    ann.stop().wait();
    game.start("backup", None)
}

/// docs/backups.md advises this for a lone host, and says that the positions are used again.
fn resume_in_a_restored_backup(
    save: fn(Bookmark) -> Bookmark,
    meanwhile: impl Fn(&Game, Node) -> Node,
) {
    let game = Game::new(20);
    let [folder, backup] = ["ann", "backup"].map(|name| game.dir.path().join(name));
    let ann = game.start("ann", None);
    publish(&ann, &["before"]);
    ann.stop().wait();
    fs::create_dir_all(backup.join("log")).unwrap();
    for file in [&folder, &folder.join("log")].into_iter().flat_map(|it| it.read_dir().unwrap()) {
        let path = file.unwrap().path();
        if path.is_file() {
            fs::copy(&path, backup.join(path.strip_prefix(&folder).unwrap())).unwrap();
        }
    }
    let ann = game.start("ann", None);
    publish(&ann, &["sold the island"]);
    let mut stream = ann.subscribe(Position(1));
    assert_eq!(next(&mut stream).unwrap(), "sold the island");
    ann.stop().wait();

    let mut options = Options::new(game.world.clone(), backup);
    options.trust_folder = true;
    let ann = game.run(options);
    publish(&ann, &["kept the island", "built on the island"]);
    let ann = meanwhile(&game, ann);
    let place = save(stream.bookmark());
    let told = place.checksum.map_or(Refusal::ChecksumNeeded(2), |_| Refusal::GivenUpAfter(0));
    let resumed = read(&mut ann.subscribe(place));
    assert_eq!(resumed, Err(told), "after \"sold the island\" it reads {resumed:?}");
}

#[test]
fn a_reader_of_the_new_history_waits_at_a_live_peer_that_has_yet_to_hear_of_it() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.leave().wait().unwrap();
    publish(&bob, &["Bob's island"]);
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    let mut stream = ann.subscribe(Position(1));
    next(&mut stream).unwrap();
    ann.stop().wait();

    let bob = game.enter("bob", None);
    let mut stream = bob.subscribe(stream.bookmark());
    assert_eq!(stream.next_timeout(Duration::from_secs(1)).map_err(|it| it.to_string()), Ok(None));
    let _ann = game.start("ann", Some(&bob));
    assert!(matches!(stream.next_timeout(Duration::from_secs(30)), Err(Stopped::Diverged)));
    assert_eq!(bob.status().stands_through, Some(Position(1)));
}

#[test]
fn a_repaired_peer_does_not_start_from_the_given_up_checkpoint_that_it_had_noted() {
    let game = fast_world(20);
    let (ann, bob) = game.two();
    ann.stop().wait();
    game.go_on_alone(&bob, &["Bob's island"]);
    (0..5).for_each(|_| pass_checkpoint(&bob));
    // Cat comes too late to have any round that will stand.
    let cat = game.enter("cat", Some(&bob));
    let folder = game.dir.path().join("cat");
    until(|| folder.join("way-back").exists());
    cat.stop().wait();
    bob.stop().wait();
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    let cat = game.start("cat", Some(&ann));
    until(|| cat.status().cause == Cause::GivenUp);
    cat.stop().wait();
    assert!(repair(&folder).unwrap().unwrap().needs_contact);
    // Bob, whom Cat had noted, still has the history that was given up.
    ann.stop().wait();
    let bob = game.start("bob", None);
    assert!(!folder.join("way-back").exists());
    let roots = postcard::from_bytes(&fs::read(folder.join("way-in")).unwrap());
    assert_eq!(roots, Ok((None::<CheckpointId>, None::<Mark>)));
    let cat = game.start("cat", None);
    cat.set_roots(NewRoots { join: Some(vec![bob.status().contact.into()]), ..Default::default() });
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!((cat.status().position, cat.status().checkpoint), (Position(0), None));
    [&cat, &bob].into_iter().for_each(|node| node.stop().wait());
    let ann = game.start("ann", None);
    let cat = game.enter("cat", Some(&ann));
    assert_eq!(
        next(&mut cat.subscribe(Bookmark::new(Position(1), HistoryId(0)))).unwrap(),
        "Ann's island"
    );
}

#[test]
fn a_repaired_peer_whose_join_was_given_up_does_not_wait_for_members_that_have_gone() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    ann.stop().wait();
    game.go_on_alone(&bob, &["Bob's island"]);
    let [dan, cat] = ["dan", "cat"].map(|name| game.enter(name, Some(&bob)));
    let folder = game.dir.path().join("cat");
    until(|| fs::read_to_string(folder.join("way-back")).is_ok_and(|it| it.lines().count() == 4));
    [cat, dan, bob].iter().for_each(|node| node.stop().wait());
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    let cat = game.start("cat", Some(&ann));
    until(|| cat.status().cause == Cause::GivenUp);
    cat.stop().wait();
    assert!(!repair(&folder).unwrap().unwrap().needs_contact);
    let cat = game.start("cat", None);
    assert_gets_on(&cat);
    let mut stream = cat.subscribe(Bookmark::new(Position(1), HistoryId(0)));
    assert_eq!(next(&mut stream).unwrap(), "Ann's island");
}

/// Returns Ann, and Cat with its options. It has heard that Ann's recovery gave up its join, and two of its three contacts have gone.
fn with_a_given_up_join(game: &Game) -> (Node, Node, Options) {
    let (ann, bob) = game.two();
    ann.stop().wait();
    game.go_on_alone(&bob, &["Bob's island"]);
    let [dan, cat] = ["dan", "cat"].map(|name| game.enter(name, Some(&bob)));
    let mut options = Options::new(game.world.clone(), game.dir.path().join("cat"));
    options.join.extend([&bob, &dan].map(|it| it.status().contact.into()));
    [cat, dan, bob].iter().for_each(|node| node.stop().wait());
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    options.join.push(ann.status().contact.into());
    let cat = game.run(options.clone());
    until(|| cat.status().cause == Cause::GivenUp);
    (ann, cat, options)
}

#[test]
fn nor_does_one_that_repairs_itself_and_was_given_those_members_as_its_contacts() {
    let game = Game::new(20);
    let (_ann, cat, _) = with_a_given_up_join(&game);
    let options = cat.options_after_repair();
    cat.stop().wait();
    assert!(!repair(&options.data_dir).unwrap().unwrap().needs_contact);
    let cat = game.run(options);
    until(|| cat.status().phase == Phase::Live);
    let mut stream = cat.subscribe(Bookmark::new(Position(1), HistoryId(0)));
    assert_eq!(next(&mut stream).unwrap(), "Ann's island");
}

#[test]
#[should_panic(expected = "it waits for its contacts")]
fn known_issue_one_that_is_repaired_by_hand_and_given_them_again_waits() {
    let game = Game::new(20);
    let (_ann, cat, options) = with_a_given_up_join(&game);
    cat.stop().wait();
    repair(&options.data_dir).unwrap().unwrap();
    let cat = game.run(options);
    std::thread::sleep(Duration::from_secs(20));
    until(|| cat.status().phase == Phase::Live || cat.status().cause == Cause::ContactsSilent);
    assert!(cat.status().phase == Phase::Live, "it waits for its contacts");
}

/// Ann and Bob part in the middle of a burst, of which his log then drops the start. Gives the last position
/// that both have, unless a busy machine sent so much twice that a checkpoint came too soon, or ended too few
/// segments with an event, which is where a log can be cut.
fn part_within_a_burst() -> Option<(Game, Position)> {
    const RETENTION: u64 = 480 << 10;
    let mut game = fast_world(20);
    let ann = game.enter("ann", None);
    game.retention_bytes = RETENTION;
    let bob = game.enter("bob", Some(&ann));
    game.retention_bytes = 1 << 30;
    let publish_kib = |node: &Node, kib: usize| {
        (0..kib / 16).for_each(|_| until(|| node.publish(vec![0; 16 << 10]).wait().is_ok()));
    };
    let first = bob.status().checkpoint;
    publish_kib(&ann, 800);
    let stands = answer(ann.publish("before")).ok()?.position;
    until(|| bob.status().position == stands);
    ann.stop().wait();
    game.recover(&bob);
    (bob.status().checkpoint == first).then_some(())?;
    publish_kib(&bob, 320);
    until(|| bob.status().checkpoint != first);
    bob.put_snapshot(bob.place(), "Bob's world").wait().unwrap();
    let is_cut = || bob.stats().log.retained_bytes <= 2 * RETENTION;
    let cut_by = bob.status().round + 256;
    until(|| is_cut() || bob.status().round > cut_by);
    is_cut().then_some(())?;
    let kept_after = bob.stats().log.retained_after;
    bob.stop().wait();
    (Position(1)..stands).contains(&kept_after).then_some((game, stands))
}

#[test]
fn a_peer_is_repaired_whose_log_keeps_the_last_round_that_stands_but_no_checkpoint_before_it() {
    let (game, stands) = in_time(part_within_a_burst);
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().cause == Cause::GivenUp);
    bob.stop().wait();
    let folder = game.dir.path().join("bob");
    assert!(repair(&folder).unwrap().unwrap().needs_contact);
    verify_log(&folder).unwrap();
    let bob = game.enter("bob", Some(&ann));
    let mut stream = bob.subscribe(Bookmark::new(stands, HistoryId(0)));
    assert_eq!(next(&mut stream).unwrap(), "Ann's island");
}

#[test]
fn a_peer_of_whose_log_a_repair_leaves_nothing_joins_through_the_members_that_it_knew() {
    let (game, stands) = in_time(part_within_a_burst);
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().cause == Cause::GivenUp);
    bob.stop().wait();
    assert!(repair(&game.dir.path().join("bob")).unwrap().unwrap().needs_contact);
    let bob = game.enter("bob", None);
    let mut stream = bob.subscribe(Bookmark::new(stands, HistoryId(0)));
    assert_eq!(next(&mut stream).unwrap(), "Ann's island");
}

#[test]
#[should_panic(expected = "it waits for a contact")]
fn known_issue_such_a_peer_waits_if_those_members_have_gone() {
    let (game, _) = in_time(part_within_a_burst);
    let ann = game.start("ann", None);
    game.go_on_alone(&ann, &["Ann's island"]);
    let bob = game.start("bob", Some(&ann));
    until(|| bob.status().cause == Cause::GivenUp);
    bob.stop().wait();
    assert!(repair(&game.dir.path().join("bob")).unwrap().unwrap().needs_contact);
    let cat = game.enter("cat", Some(&ann));
    ann.leave().wait().unwrap();
    publish(&cat, &["the world goes on"]);
    let bob = game.start("bob", None);
    std::thread::sleep(Duration::from_secs(15));
    assert!(bob.status().phase != Phase::Joining, "it waits for a contact");
}

/// Ann has the event, and no checkpoint there.
#[test]
fn a_snapshot_just_before_what_is_left_of_a_burst_leads_to_no_place_that_is_called_given_up() {
    let (game, _) = in_time(part_within_a_burst);
    fs::remove_dir_all(game.dir.path().join("bob/snapshots")).unwrap();
    let mut options = Options::new(game.world.clone(), game.dir.path().join("bob"));
    options.trust_folder = true;
    let bob = game.run(options);
    let start = bob.stats().log.retained_after;
    let mut stream = bob.subscribe(Position(0));
    stream.allow_gaps();
    let load = |place: Bookmark| {
        let checksum = place.checksum.filter(|_| !place.is_past_a_gap());
        bob.put_snapshot(Bookmark { checksum, ..place }, "state").wait().unwrap();
        bob.snapshot(place.position).wait().unwrap().map(|it| it.bookmark())
    };
    let [at_the_start, after_it] = [start, start + 1].map(|position| {
        next_item(&mut stream).unwrap();
        assert_eq!(stream.position(), position);
        load(stream.bookmark())
    });
    bob.stop().wait();
    let ann = game.start("ann", None);
    for place in [at_the_start.unwrap(), after_it.unwrap()] {
        let told = ann.subscribe(place).next_timeout(Duration::from_millis(300)).err();
        assert!(told.is_none(), "at {place:?} it is told {told:?}");
    }
}

/// After the lost gap the game asks for that very position, and it can take no later snapshot itself.
#[test]
fn a_snapshot_that_is_not_handed_out_does_not_keep_a_game_from_a_later_one() {
    let (game, _) = in_time(part_within_a_burst);
    let folder = game.dir.path().join("bob");
    let mut options = Options::new(game.world.clone(), &folder);
    options.trust_folder = true;
    let bob = game.run(options);
    let mut options = Options::new(game.world.clone(), game.dir.path().join("cat"));
    (options.join, options.follow_only) = (vec![bob.status().contact.into()], true);
    let cat = game.run(options);
    until(|| cat.snapshot(Position(0)).wait().unwrap().is_some());
    bob.stop().wait();

    fs::remove_dir_all(folder.join("snapshots")).unwrap();
    // An earlier release kept no checksum of what it dropped.
    fs::remove_file(folder.join("log-edge")).unwrap();
    let bob = game.enter("bob", Some(&cat));
    let mut stream = bob.subscribe(Position(0));
    next_item(&mut stream).unwrap();
    bob.put_snapshot(Bookmark { checksum: None, ..stream.bookmark() }, "state").wait().unwrap();
    until(|| bob.snapshot(stream.position()).wait().unwrap().is_some());
}
