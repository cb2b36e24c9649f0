//! A snapshot and the later events give the game back.

use std::fs;
use std::time::Duration;

use murmuration::{MAX_PAYLOAD_BYTES, Node, Position, Showdown};
use murmuration_game::*;

use crate::bank::Bank;
use crate::support::*;

fn sealed(node: &Node) -> u64 {
    node.status().sealed_snapshot.map_or(0, |it| it.position.0)
}

/// Publishes the largest events up to this position. A thousand are four times the retention.
fn flood(node: &Node, through: u64, mut meanwhile: impl FnMut()) {
    while node.status().position.0 < through {
        let calls = [(); 20].map(|()| node.publish(vec![0; MAX_PAYLOAD_BYTES]));
        calls.into_iter().for_each(|it| drop(it.wait()));
        meanwhile();
    }
}

#[test]
fn a_snapshot_that_cannot_be_stored_is_reported_and_the_log_keeps_the_game() {
    let world = World::busy();
    let mut ann: Player = world.start("ann", None);
    until!(ann => ann.game.is_ready());
    let folder = world.dir.path().join("ann/snapshots");
    _ = fs::remove_dir_all(&folder);
    fs::write(&folder, "in the way").unwrap();
    ann.pay(0..600);
    until!(ann => ann.news.iter().any(|it| matches!(it, News::Unsaved(_))));
    flood(ann.node(), 2100, || {});
    ann.crash();

    fs::remove_file(folder).unwrap();
    let mut ann: Player = world.start("ann", None);
    until!(ann => ann.game.is_ready() && ann.game.unsettled() == 0 || ann.has_waited_for(Wait::Gap));
    assert_eq!(ann.game.state().payments(), 600);
    let log = || fs::read_dir(world.dir.path().join("ann/log")).unwrap();
    let log_bytes = || log().filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum::<u64>();
    until!(ann => log_bytes() < 16 << 20);
}

#[test]
fn a_newcomer_during_a_showdown_takes_the_same_snapshots_as_the_others() {
    let world = World::hosted();
    let mut ann: Player = world.start("ann", None);
    let node = ann.node().clone();
    until!(ann => node.publish(r#"{"Auction": 3600000}"#).wait().is_ok());
    let (mut stream, hour) = (node.subscribe(Position(0)), Duration::from_secs(3600));
    stream.next_timeout(hour).unwrap();
    let [commit_by, reveal_by] = [1, 2].map(|it| stream.time() + it * hour);
    let terms = Showdown {
        name: "lot".into(),
        after: Position(1),
        commit_by,
        reveal_by,
        players: [].into(),
    };
    let _bid = node.commit_reveal(&terms, Some(&[7; 1000]));
    until!(ann => ann.game.position().0 >= 2);
    until!(ann => (drop([(); 5].map(|()| node.publish("noise"))), sealed(&node) > 0).1);

    let mut bob: Player = world.start("bob", Some(&node));
    until!(ann, bob => bob.game.is_ready());
    assert!(!bob.news.contains(&News::Loaded(Position(0))));
    let before = bob.game.position().0;
    // A snapshot is due only once the log has grown by as much as the state.
    bob.pay(0..3000);
    let newest =
        |it: &Player| it.node().snapshots().pop().filter(|it| it.position.0 > before + 500);
    until!(ann, bob => newest(&ann).is_some() && newest(&ann) == newest(&bob));
    assert!(!bob.has_waited_for(Wait::Desync));
}

#[test]
fn a_session_that_holds_its_news_has_the_log_kept_until_one_opens_that_does_not() {
    let world = World::new();
    let node = Node::start(world.options("ann", None)).unwrap();
    let note = node.options().data_dir.join(murmuration::HAS_CURSOR);
    let until_noted = |is_noted| {
        patiently(|| (note.exists() == is_noted).then_some(()).ok_or("it has not changed".into()))
    };
    let mut session = JsonSession::open(node.clone(), Opening::default()).unwrap();
    session.hold(Some(session.cursor()));
    until_noted(true);
    drop(session);
    let _next: Player = Player::new(node);
    until_noted(false);
}

/// The host has no session, and the only player has quit. One newcomer leaps, and the other starts at its ticket.
#[test]
fn a_game_replays_what_its_peer_has_skipped_if_nobody_has_the_agreed_snapshot() {
    let world = World::busy();
    let options = |name| {
        let mut options = world.options(name, None);
        (options.retention_bytes, options.no_game) = (1 << 28, name == "ann");
        options
    };
    let ann = Node::start(options("ann")).unwrap();
    let join = |name, trust| {
        let mut options = options(name);
        (options.join, options.trust) = (vec![ann.status().contact.into()], trust);
        Player::<Bank>::new(Node::start(options).unwrap())
    };
    let [mut bob, mut cat] = ["bob", "cat"].map(|it| join(it, None));
    bob.pay([1, 2, 3]);
    until!(bob, cat => bob.outcomes().len() == 3);
    let mut far = None::<murmuration::CheckpointId>;
    until!(bob, cat => {
        let calls = Vec::from_iter((0..200).map(|_| ann.publish(vec![b'0'; 100])));
        calls.into_iter().for_each(|it| _ = it.wait());
        let status = ann.status();
        far = far.or(status.checkpoint.filter(|it| it.position.0 > 12_000));
        far.is_some_and(|it| sealed(&ann) > it.position.0)
    });
    let (end, round) = (ann.status().position, ann.status().round);
    until!(bob, cat => bob.game.position() == end && ann.status().round > round + 200);
    let hash = bob.game.view().hash();
    [bob, cat].into_iter().for_each(Player::crash);

    for (name, trust) in [("dan", None), ("eve", far)] {
        let mut newcomer = join(name, trust);
        until!(newcomer => newcomer.game.position() == end);
        assert!(
            newcomer.has_waited_for(Wait::Gap) && newcomer.game.view().hash() == hash,
            "{name}"
        );
        newcomer.crash();
    }
}
