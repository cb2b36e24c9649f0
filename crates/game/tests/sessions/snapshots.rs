//! A snapshot and the later events give the game back, and a game that differs from the others is told.

use std::fs;

use murmuration::{MAX_PAYLOAD_BYTES, Node};
use murmuration_game::*;
use serde::{Deserialize, Serialize};

use crate::bank::*;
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
fn a_snapshot_that_cannot_be_stored_ends_the_session_and_the_log_keeps_the_game() {
    let world = World::busy();
    let mut ann: Player = world.start("ann", None);
    until!(ann => ann.game.is_ready());
    let folder = world.dir.path().join("ann/snapshots");
    _ = fs::remove_dir_all(&folder);
    fs::write(&folder, "in the way").unwrap();
    ann.pay(0..600);
    until!(ann => matches!(ann.error, Some(GameError::Snapshot(_))));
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
fn a_showdown_outlasts_the_log_and_a_restart_of_every_player() {
    let world = World::hosted();
    let mut ann: Player = world.start("ann", None);
    ann.game.play(&Move::Auction(5000)).unwrap();
    until!(ann => ann.game.commit("lot", b"70").is_ok());
    until!(ann => ann.game.position().0 >= 2);
    ann.pay(0..500);
    until!(ann => sealed(ann.node()) > 0);
    ann.crash();
    let mut ann: Player = world.start("ann", None);
    until!(ann => ann.game.state().bids.is_some());
    assert_eq!(ann.game.state().bids.clone().unwrap(), [b"70"]);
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
