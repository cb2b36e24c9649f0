//! Moves, timers, showdowns and prediction in a healthy world.

use std::time::Duration;

use murmuration_game::*;

use crate::bank::*;
use crate::support::*;

fn two(world: &World) -> (Player, Player) {
    let mut ann = world.start("ann", None);
    let mut bob = world.start("bob", Some(ann.node()));
    until!(ann, bob => ann.game.is_ready() && bob.game.is_ready());
    (ann, bob)
}

#[test]
fn a_move_that_is_illegal_malformed_or_panics_changes_nothing_anywhere() {
    let world = World::new();
    let (mut ann, mut bob) = two(&world);
    for noise in [&b""[..], b"{", b"\xfe\x01\x05\x09\x00\x00\x00", b"\"Close\"", b"{\"Pay\": -1}"] {
        until!(=> bob.node().publish(noise).wait().is_ok());
    }
    for action in [Move::Pay(1), Move::Steal, Move::PayThenPanic, Move::Pay(2)] {
        bob.game.play(&action).unwrap();
    }
    until!(ann, bob => bob.game.unsettled() == 0 && ann.game.position() == bob.game.position());
    let illegal = |reason: &str| Outcome::Illegal(reason.into());
    let Outcome::Illegal(failure) = bob.outcomes().remove(2) else { panic!("it was taken") };
    assert!(failure.contains("src/bank.rs:") && failure.ends_with("planted"), "{failure}");
    let outcomes = [Outcome::Taken, illegal("no"), illegal(&failure), Outcome::Taken];
    assert_eq!(bob.outcomes(), outcomes);
    let later = bob.game.time() + Duration::from_millis(10);
    until!(ann, bob => ann.game.time() > later && bob.game.time() > later);
    let expected = Bank {
        coins: [0, 1].map(|it| (it, (bob.account(), it as u32 + 1))).into(),
        ..Bank::default()
    };
    assert_eq!([ann.game.state(), bob.game.state()], [&expected; 2]);
    assert!(!ann.news.iter().any(|it| matches!(it, News::Told(_))));
    assert!(matches!(Session::<Bank>::new(bob.node().clone()), Err(GameError::InUse)));
}

#[test]
fn timers_fall_between_the_same_moves_everywhere_and_outlast_a_snapshot() {
    let world = World::hosted();
    let (mut ann, mut bob) = two(&world);
    ann.game.play(&Move::RingEvery(7, u32::MAX)).unwrap();
    // A snapshot is listed before it is confirmed, and the game stores the next only after that.
    until!(ann, bob => (ann.pay(0..2), bob.node().snapshots().len() > 1).1);
    let confirmed = bob.node().snapshots().iter().nth_back(1).unwrap().position;
    bob.crash();
    let mut bob: Player = world.start("bob", None);
    until!(ann, bob => ann.game.unsettled() == 0 && bob.game.position() == ann.game.position());
    assert!(
        bob.news.iter().any(|it| matches!(it, News::Loaded(at) if at.0 > 0 && *at >= confirmed))
    );
    let count = ann.game.state().rings.len() + 20;
    until!(ann, bob => [&ann, &bob].iter().all(|it| it.game.state().rings.len() >= count));
    let rung = &ann.game.state().rung()[..count];
    assert_eq!(rung, &bob.game.state().rung()[..count]);
    assert!(rung.windows(2).all(|it| it[1].0 - it[0].0 == Duration::from_millis(7)));
}

#[test]
fn every_game_gets_the_same_sealed_bids() {
    let world = World::new();
    let (mut ann, mut bob) = two(&world);
    assert!(matches!(bob.game.commit("lot", b"early"), Err(GameError::BadRequest(_))));
    ann.game.play(&Move::Auction(3000)).unwrap();
    until!(ann, bob => bob.game.commit("lot", b"70").is_ok());
    until!(ann, bob => ann.game.state().bids.is_some() && bob.game.state().bids.is_some());
    assert_eq!([&ann, &bob].map(|it| it.game.state().bids.clone().unwrap()), [[b"70"]; 2]);
}

#[test]
fn a_players_own_moves_are_predicted_at_once_and_each_only_once() {
    let world = World::new();
    let (mut ann, mut bob) = two(&world);
    let account = ann.account();
    for coins in 0..100 {
        let before = ann.game.state().clone();
        ann.pay([coins]);
        ann.game.play(&Move::Steal).unwrap();
        bob.pay([coins]);
        assert!(ann.game.predicted().paid()[&account].iter().copied().eq(0..=coins));
        assert_eq!(*ann.game.state(), before);
        ann.game.next_timeout(Duration::from_millis(3)).unwrap();
    }
    until!(ann, bob => ann.game.unsettled() == 0 && ann.game.state().payments() == 200);
    assert_eq!(ann.game.predicted().clone(), *ann.game.state());
}

/// The tentative moves that are still open, and how many were withdrawn. Each must end at most once.
fn tally(news: &[News]) -> (usize, usize) {
    let (mut open, mut withdrawn) = (std::collections::BTreeSet::new(), 0);
    for news in news {
        match news {
            News::Tentative { event, .. } => assert!(open.insert(event)),
            News::Move { event, .. } => _ = open.remove(event),
            News::Withdrawn(event) => {
                assert!(open.remove(event));
                withdrawn += 1;
            }
            _ => {}
        }
    }
    (open.len(), withdrawn)
}

#[test]
fn others_moves_are_predicted_as_they_arrive_and_only_for_a_game_that_asks() {
    let mut world = World::new();
    world.file.world.round_ms = 100;
    let (mut ann, mut bob) = two(&world);
    ann.game.show_tentative(true);
    let (account, mut coins, mut early) = (bob.account(), 0.., 0);
    until!(ann, bob => {
        bob.pay(coins.next());
        ann.pay([7]);
        let predicted = ann.game.predicted().paid().get(&account).cloned().unwrap_or_default();
        assert!(predicted.iter().copied().eq(0..predicted.len() as u32));
        early += usize::from(predicted.len() > ann.game.state().paid().get(&account).map_or(0, Vec::len));
        early > 200
    });
    until!(ann, bob => ann.game.state().payments() == 2 * coins.start as usize && tally(&ann.news).0 == 0);
    assert_eq!(ann.game.predicted().clone(), *ann.game.state());
    assert!(!bob.news.iter().any(|it| matches!(it, News::Tentative { .. })));
}

#[test]
fn a_game_that_stops_asking_is_left_with_no_tentative_move() {
    let mut world = World::new();
    world.file.world.round_ms = 100;
    let (mut ann, mut bob) = two(&world);
    ann.game.show_tentative(true);
    until!(ann, bob => (bob.pay([1]), tally(&ann.news).0 > 0).1);
    ann.game.show_tentative(false);
    assert_eq!(ann.game.predicted().clone(), *ann.game.state());
    until!(ann => tally(&ann.news).0 == 0);
}

#[test]
fn a_commitment_outlasts_its_session_and_is_made_only_once() {
    let world = World::new();
    let mut ann: Player = world.start("ann", None);
    ann.game.play(&Move::Auction(600_000)).unwrap();
    until!(ann => ann.game.unsettled() == 0);
    ann.node().stop().wait();
    ann.game.commit("lot", b"70").unwrap();
    drop(ann);
    let mut ann: Player = world.start("ann", None);
    until!(ann => ann.game.position().0 == 2);
    ann.game.commit("lot", b"70").unwrap();
    for coins in 1..=2 {
        ann.pay([coins]);
        until!(ann => ann.game.unsettled() == 0);
    }
    let mut stream = ann.node().subscribe(murmuration::Position(2));
    while stream.position() < ann.game.position() {
        let item = stream.next_timeout(Duration::from_secs(60)).unwrap().unwrap();
        assert!(!matches!(item, murmuration::Delivery::Event(it) if it.payload[0] == 0xff));
    }
}

#[test]
fn two_devices_play_as_the_account_that_their_certificates_name() {
    let mut world = World::new();
    (world.file.world.certified, world.file.world.presence) = (true, true);
    let (mut desk, mut lap) = two(&world);
    desk.pay([1]);
    lap.pay([1]);
    until!(desk, lap => desk.game.state().payments() == 2 && lap.game.unsettled() == 0);
    assert_eq!(desk.game.state().paid(), [("Ann".into(), vec![1, 1])].into());
    assert_eq!((lap.game.account(), lap.outcomes()), ("Ann", vec![Outcome::Taken]));
    let joined = News::Presence { account: "Ann".into(), joined: true };
    assert_eq!(desk.news.iter().filter(|&it| *it == joined).count(), 2);
}
