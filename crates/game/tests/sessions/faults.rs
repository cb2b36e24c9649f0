//! Each move happens exactly once through crashes, backups, long absences and recoveries.

use std::fs;
use std::path::PathBuf;

use murmuration::MAX_PAYLOAD_BYTES;
use murmuration_game::*;

use crate::bank::*;
use crate::support::*;

fn outbox_of(player: &Player) -> PathBuf {
    player.node().options().data_dir.join(format!("outbox-{}", &player.account()[..16]))
}

#[test]
fn moves_keep_their_order_and_happen_once_wherever_a_crash_falls() {
    let world = World::hosted();
    let mut ann: Player = world.start("ann", None);
    let mut coins = 0..;
    for run in 0..6 {
        let mut bob: Player = world.start("bob", Some(ann.node()));
        bob.pay(coins.by_ref().take(20));
        until!(ann, bob => run == 0 || bob.game.is_ready());
        until!(ann, bob => (bob.pay(coins.next()), bob.outcomes().len() >= run / 2 * 30).1);
        bob.crash();
    }
    let mut bob: Player = world.start("bob", None);
    // More than a window, and more than the peer takes at once.
    bob.pay(coins.by_ref().take(10_000));
    until!(ann, bob => bob.game.unsettled() == 0 && ann.game.position() == bob.game.position());
    assert!(ann.game.state().paid()[&bob.account()].iter().copied().eq(0..coins.start));
    assert_eq!(ann.game.state(), bob.game.state());
}

#[test]
fn moves_that_a_busy_peer_refuses_are_sent_again_in_order() {
    let mut world = World::new();
    world.file.world.publisher_bytes_per_s = 60_000;
    let mut ann: Player = world.start("ann", None);
    until!(ann => ann.game.is_ready());
    let crowd = Vec::from_iter((0..600).map(|_| ann.node().publish(vec![0; 1000])));
    ann.pay(0..500);
    until!(ann => ann.game.unsettled() == 0);
    assert!(crowd.into_iter().any(|it| it.wait().is_err()));
    assert!(ann.game.state().paid()[&ann.account()].iter().copied().eq(0..500));
}

#[test]
fn an_outbox_that_is_restored_or_lost_doubles_no_move_and_swallows_none() {
    let world = World::new();
    let mut ann: Player = world.start("ann", None);
    until!(ann => ann.game.is_ready());
    ann.pay([1]);
    let (path, backup) = (outbox_of(&ann), fs::read(outbox_of(&ann)).unwrap());
    until!(ann => ann.game.unsettled() == 0);
    ann.pay(2..600);
    // A crash loses a snapshot that the log has yet to list.
    until!(ann => ann.game.unsettled() == 0 && ann.node().status().sealed_snapshot.is_some());
    ann.crash();

    fs::write(&path, backup).unwrap();
    let mut ann: Player = world.start("ann", None);
    ann.pay([600]);
    until!(ann => ann.game.unsettled() == 0);
    assert_eq!(ann.outcomes(), [Outcome::Forgotten, Outcome::Taken]);
    ann.crash();

    fs::remove_file(&path).unwrap();
    let mut ann: Player = world.start("ann", None);
    ann.pay([601]);
    until!(ann => ann.game.unsettled() == 0);
    assert_eq!(ann.game.state().paid()[&ann.account()], Vec::from_iter(1..602));
}

#[test]
fn a_player_learns_its_outcomes_from_a_snapshot_when_their_events_are_gone() {
    let world = World::busy();
    let mut ann: Player = world.start("ann", None);
    let mut bob: Player = world.start("bob", Some(ann.node()));
    until!(ann, bob => bob.game.is_ready());
    bob.pay([1]);
    bob.game.play(&Move::Steal).unwrap();
    let (path, at_the_crash) = (outbox_of(&bob), fs::read(outbox_of(&bob)).unwrap());
    until!(ann, bob => bob.game.unsettled() == 0);
    bob.crash();
    fs::write(path, at_the_crash).unwrap();

    while ann.game.position().0 <= 2 * SNAPSHOT_STEP {
        let calls = [(); 20].map(|()| ann.node().publish(vec![0; MAX_PAYLOAD_BYTES]));
        calls.into_iter().for_each(|it| drop(it.wait()));
        ann.game.update().unwrap();
    }
    fs::remove_dir_all(world.dir.path().join("bob/log")).unwrap();
    let mut bob: Player = world.start("bob", Some(ann.node()));
    bob.pay([2]);
    until!(ann, bob => bob.game.unsettled() == 0);
    assert_eq!(bob.outcomes(), [Outcome::Taken, Outcome::Illegal("no".into()), Outcome::Taken]);
    assert!(
        !bob.news.iter().any(|it| matches!(it, News::Move { position, .. } if position.0 <= 2))
    );
    assert_eq!(bob.game.state().paid()[&bob.account()], [1, 2]);
}

/// Ann, and Bob, whose session has begun to repair his peer.
fn overruled(world: &World) -> (Player, Player) {
    let (ann, bob, _) = overruled_after(world);
    (ann, bob)
}

/// The same, with the cursor of the last news that was given up.
fn overruled_after(world: &World) -> (Player, Player, Cursor) {
    let go_on_alone = |player: &mut Player, coins| {
        let node = player.node().clone();
        until!(player => node.recover(&world.owner, &node.call_roll().wait().unwrap()).wait().is_ok());
        player.pay(coins);
        until!(player => player.game.unsettled() == 0);
    };
    let mut ann: Player = world.start("ann", None);
    let mut bob: Player = world.start("bob", Some(ann.node()));
    bob.pay([1]);
    until!(ann, bob => ann.game.state().payments() == 1 && bob.node().status().council.seated);
    ann.crash();
    go_on_alone(&mut bob, 100..700);
    until!(bob => bob.node().status().sealed_snapshot.is_some());
    let given_up = bob.game.cursor();
    bob.crash();
    let mut ann: Player = world.start("ann", None);
    go_on_alone(&mut ann, 2..3);

    let mut bob: Player = world.start("bob", Some(ann.node()));
    until!(ann, bob => bob.has_waited_for(Wait::Recovery));
    (ann, bob, given_up)
}

/// Its cursor looks like one that this game has yet to reach.
#[test]
fn an_exporter_of_given_up_news_is_told_while_the_new_history_is_shorter() {
    let world = World::new();
    let (ann, _bob, given_up) = overruled_after(&world);
    let node = ann.node().clone();
    drop(ann);
    let opening = Opening { after: Some(given_up), ..Opening::default() };
    let ending = JsonSession::open(node, opening).and_then(|mut game| {
        while game.next_timeout(std::time::Duration::from_secs(3))?.is_some() || !game.is_ready() {}
        Ok(())
    });
    assert!(matches!(ending, Err(GameError::NewsLost(_))), "it is not told");
}

#[test]
fn a_peer_that_is_stopped_during_its_repair_stays_stopped() {
    let world = World::new();
    let (mut ann, mut bob) = overruled(&world);
    bob.node().stop().wait();
    until!(ann, bob => bob.error.is_some() || bob.game.is_ready());
    assert!(bob.error.is_some(), "it was started again");
}

#[test]
fn a_stop_frees_the_folder_although_the_repair_has_begun_the_next_run() {
    for pause_ms in [0, 1000] {
        let world = World::new();
        let (mut ann, mut bob) = overruled(&world);
        let first_run = bob.node().clone();
        until!(ann, bob => first_run.status().phase == murmuration::Phase::Stopped);
        bob.update();
        std::thread::sleep(std::time::Duration::from_millis(pause_ms));
        bob.node().stop().wait();
        murmuration::repair(&first_run.options().data_dir).unwrap();
        until!(ann, bob => bob.error.is_some());
    }
}

#[test]
fn a_game_whose_moves_a_recovery_gave_up_repairs_its_peer_and_plays_on() {
    let world = World::new();
    let (mut ann, mut bob) = overruled(&world);
    bob.pay([3]);
    until!(ann, bob => bob.game.unsettled() == 0 && ann.game.position() == bob.game.position());
    assert_eq!(
        bob.game.state().paid(),
        [(ann.account(), vec![2]), (bob.account(), vec![1, 3])].into()
    );
    assert_eq!(ann.game.state(), bob.game.state());
    let recoveries = ann.node().recoveries();
    assert!(matches!(recoveries[..], [only] if only.time_ms > Some(0)), "{recoveries:?}");
    assert_eq!(bob.node().recoveries(), recoveries);
}

#[test]
fn a_backup_of_a_move_that_was_made_before_the_session_was_ready_does_not_double_it() {
    let world = World::new();
    let mut ann: Player = world.start("ann", None);
    ann.pay([1]);
    let (path, backup) = (outbox_of(&ann), fs::read(outbox_of(&ann)).unwrap());
    until!(ann => ann.game.unsettled() == 0);
    ann.crash();
    fs::write(&path, backup).unwrap();
    let mut ann: Player = world.start("ann", None);
    ann.pay([2]);
    until!(ann => ann.game.unsettled() == 0);
    assert_eq!(ann.game.state().paid()[&ann.account()], [1, 2]);
}

#[test]
fn an_outcome_comes_again_unless_the_game_has_come_back_from_it() {
    let world = World::new();
    let mut ann: Player = world.start("ann", None);
    ann.game.play(&Move::Steal).unwrap();
    until!(ann => ann.outcomes().len() == 1);
    let (path, at_the_crash) = (outbox_of(&ann), fs::read(outbox_of(&ann)).unwrap());
    ann.crash();
    fs::write(&path, at_the_crash).unwrap();
    for expected in [vec![Outcome::Illegal("no".into())], vec![]] {
        let mut ann: Player = world.start("ann", None);
        until!(ann => ann.news.contains(&News::Ready));
        assert_eq!(ann.outcomes(), expected);
        ann.crash();
    }
}

#[test]
fn a_move_of_one_world_has_no_turn_in_another() {
    let (first, second) = (World::new(), World::new());
    let mut ann: Player = first.start("ann", None);
    ann.pay([1]);
    let folder = second.dir.path().join("ann");
    fs::create_dir(&folder).unwrap();
    for file in [outbox_of(&ann), first.dir.path().join("ann/identity")] {
        fs::copy(&file, folder.join(file.file_name().unwrap())).unwrap();
    }
    let mut ann: Player = second.start("ann", None);
    ann.pay([2]);
    until!(ann => ann.game.unsettled() == 0);
    assert_eq!(ann.game.state().paid()[&ann.account()], [2]);
}
