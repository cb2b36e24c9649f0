//! A snapshot and the later events give the game back, and a game that differs from the others is told.

use std::fs;
use std::time::Duration;

use murmuration::{MAX_PAYLOAD_BYTES, Node, Position, Showdown};
use murmuration_game::*;
use serde::{Deserialize, Serialize};

use crate::support::*;

/// Each move adds so many bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Heap<const BYTES: usize>(Vec<u8>);

impl<const BYTES: usize> Rules for Heap<BYTES> {
    type Move = ();
    type Timer = ();

    fn check(&self, _: &Context, (): &()) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, _: &mut Context, (): ()) {
        self.0.extend([0; BYTES]);
    }
}

fn heap_up<const BYTES: usize>(player: &mut Player<Heap<BYTES>>) {
    (0..SNAPSHOT_STEP).for_each(|_| _ = player.game.play(&()).unwrap());
}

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
fn a_showdown_that_a_snapshot_of_the_first_edition_lacks_is_counted_again() {
    let world = World::hosted();
    let mut ann: Player = world.start("ann", None);
    let node = ann.node().clone();
    // Only a session's events move a game to the second edition.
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
    bob.pay(0..1000);
    let newest =
        |it: &Player| it.node().snapshots().pop().filter(|it| it.position.0 > before + 500);
    until!(ann, bob => newest(&ann).is_some() && newest(&ann) == newest(&bob));
    assert!(!bob.has_waited_for(Wait::Desync));
}

#[test]
fn a_game_that_has_drifted_is_told_even_if_it_takes_its_snapshots_elsewhere() {
    let world = World::hosted();
    let mut ann = world.start::<Heap<1>>("ann", None);
    let mut bob = world.start::<Heap<1>>("bob", Some(ann.node()));
    heap_up(&mut ann);
    until!(ann, bob => sealed(bob.node()) > 0 && bob.game.position().0 >= SNAPSHOT_STEP);
    let node = bob.node().clone();
    until!(=> !node.snapshots().is_empty());
    drop(bob);
    // The ledger forgets the last hash that the two games would have compared.
    for step in 2..20 {
        heap_up(&mut ann);
        until!(ann => sealed(&node) >= step * SNAPSHOT_STEP);
    }
    let mut bob = Player::<Heap<4000>>::new(node);
    until!(ann, bob => bob.game.is_ready());
    assert!(bob.has_waited_for(Wait::Desync));
    assert!(bob.game.state().0.len() < 4000 * SNAPSHOT_STEP as usize);
}

#[test]
fn mending_the_wrong_game_ends_a_split() {
    let world = World::new();
    let mut ann = world.start::<Heap<1>>("ann", None);
    let mut bob = world.start::<Heap<2>>("bob", Some(ann.node()));
    until!(ann, bob => bob.node().status().council.seated && bob.game.is_ready());
    heap_up(&mut ann);
    until!(ann, bob => ann.has_waited_for(Wait::Desync) && bob.has_waited_for(Wait::Desync));
    bob.crash();
    let mut bob = world.start::<Heap<1>>("bob", Some(ann.node()));
    until!(ann, bob => ann.game.is_ready() && bob.game.is_ready() && bob.game.state().0.len() == 500);
}
