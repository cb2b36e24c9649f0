//! What a member does when the world seals another state than its own.

use std::fs;
use std::time::Duration;

use murmuration::{Bytes, Node, Position, SnapshotError};
use murmuration_game::*;

use crate::support::*;

fn sealed(node: &Node) -> u64 {
    node.status().sealed_snapshot.map_or(0, |it| it.position.0)
}

/// Pays until a snapshot is stored, and gives that with one payment changed.
fn pay_and_forge(player: &mut Player, others: &mut [&mut Player]) -> (Position, Bytes) {
    let newest = |it: &Player| it.node().snapshots().last().map(|it| it.position);
    let before = newest(player);
    // One is due at every 500th position, once the log has grown by as much as the state.
    player.pay(vec![777; if before.is_none() { 500 } else { 1000 }]);
    until!(player => {
        others.iter_mut().for_each(|it| it.update());
        newest(player) == Some(player.game.position()) && player.game.unsettled() == 0
    });
    let snapshot = player.node().read_snapshot(Position(0)).wait().unwrap().unwrap();
    let (mut bytes, at) =
        (snapshot.bytes.to_vec(), snapshot.bytes.windows(5).position(|it| it == b",777]").unwrap());
    bytes[at + 1] = b'9';
    (snapshot.position, bytes.into())
}

fn says(player: &Player, words: &str) -> bool {
    player
        .news
        .iter()
        .any(|it| matches!(it, News::Waiting(Wait::Desync, said) if said.contains(words)))
}

fn is_honest(player: &Player) -> bool {
    player.game.state().paid().values().flatten().all(|it| *it == 777)
}

/// Two modified peers seal a state of their own, beside an honest founder.
fn outvoted(world: &World) -> (Player, [Node; 2], Position) {
    let mut ann: Player = world.start("ann", None);
    let mods =
        ["bob", "cat"].map(|name| Node::start(world.options(name, Some(ann.node()))).unwrap());
    until!(ann => mods.iter().all(|it| it.status().council.seated));
    let (position, forged) = pay_and_forge(&mut ann, &mut []);
    for node in &mods {
        until!(ann => node.put_module_snapshot(position, forged.clone()).wait().is_ok());
    }
    until!(ann => says(&ann, "The first entries that differ are [[\"coins\",\"0\"]]"));
    (ann, mods, position)
}

#[test]
fn two_modified_peers_replace_no_honest_state_and_the_owner_can_go_on_from_it() {
    let world = World::new();
    let (mut ann, mods, position) = outvoted(&world);
    ann.pay([777]);
    assert!(is_honest(&ann) && ann.game.state().payments() == 500 && !ann.game.is_ready());
    let kept = ["own", "sealed"]
        .map(|it| fs::read(world.dir.path().join(format!("ann/desync/{position}.{it}"))).unwrap());
    assert!(kept[0] != kept[1] && kept[0].len() == kept[1].len());

    ann.crash();
    let mut ann: Player = world.start("ann", Some(&mods[0]));
    until!(ann => says(&ann, "still differs"));
    assert!(is_honest(&ann) && ann.game.unsettled() == 1);
    ann.game.rescue(&world.owner, BANK.clone()).unwrap();
    until!(ann => ann.game.state().payments() == 501 && ann.node().status().desync.is_none());
    assert!(is_honest(&ann) && ann.game.is_ready());
}

#[test]
fn a_program_can_neither_store_a_snapshot_of_its_own_nor_have_its_sessions_replaced() {
    let world = World::new();
    let (ann, _mods, position) = outvoted(&world);
    let (node, held) = (ann.node(), ann.node().snapshots());
    let stored = node.put_snapshot(position, "the chat so far").wait();
    assert!(matches!(stored, Err(SnapshotError::HasModule)), "{stored:?}");
    patiently(|| node.snapshot(position).wait().unwrap().map(drop).ok_or("none".into()));
    assert!(node.snapshots() == held && node.status().desync.is_some());
}

#[test]
fn an_outvoted_peer_takes_the_worlds_state_only_once_its_player_has_deleted_its_own() {
    let world = World::new();
    let (ann, mods, _) = outvoted(&world);
    ann.crash();
    fs::remove_dir_all(world.dir.path().join("ann/snapshots")).unwrap();
    fs::remove_file(world.dir.path().join("ann/has-game")).unwrap();
    let mut ann: Player = world.start("ann", Some(&mods[0]));
    until!(ann => ann.game.is_ready());
    assert!(!is_honest(&ann));

    // The cure lasts, also at a daemon, which tells earlier news again.
    let hash = ann.game.view().hash();
    ann.crash();
    let node = Node::start(world.options("ann", Some(&mods[0]))).unwrap();
    let opening = Opening { is_daemon: true, ..Opening::default() };
    let mut daemon = JsonSession::open(node, opening).unwrap();
    while !daemon.is_ready() {
        let news = daemon.next_timeout(Duration::from_secs(90)).unwrap().unwrap();
        assert!(!matches!(news, News::Waiting(Wait::Desync, _)), "{news:?}");
    }
    assert_eq!(daemon.view().hash(), hash);
}

#[test]
fn a_peer_whose_own_snapshot_was_wrong_computes_it_again_from_the_last_agreed_one() {
    let world = World::hosted();
    let mut ann: Player = world.start("ann", None);
    let mut bob: Player = world.start("bob", Some(ann.node()));
    until!(ann, bob => bob.game.is_ready());
    let (agreed, _) = pay_and_forge(&mut bob, &mut [&mut ann]);
    until!(ann, bob => sealed(bob.node()) == agreed.0);
    let (position, forged) = pay_and_forge(&mut bob, &mut [&mut ann]);
    until!(ann, bob => sealed(bob.node()) == position.0);
    let node = bob.node().clone();
    drop(bob);
    assert!(node.put_module_snapshot(position, forged).wait().is_err());

    let mut bob: Player = Player::new(node);
    bob.pay([777]);
    until!(ann, bob => ann.game.state().payments() == 1501 && bob.game.unsettled() == 0);
    assert!(
        bob.has_waited_for(Wait::Desync)
            && is_honest(&bob)
            && !world.dir.path().join("bob/desync").exists()
    );
    assert_eq!(bob.node().snapshots().pop(), bob.node().status().sealed_snapshot);
}

#[test]
fn a_split_of_one_against_one_ends_once_the_wrong_game_has_computed_its_state_again() {
    let world = World::new();
    let mut ann: Player = world.start("ann", None);
    let node = Node::start(world.options("bob", Some(ann.node()))).unwrap();
    until!(ann => node.status().council.seated);
    let (position, forged) = pay_and_forge(&mut ann, &mut []);
    until!(ann => node.put_module_snapshot(position, forged.clone()).wait().is_ok());
    until!(ann => ann.has_waited_for(Wait::Desync) && node.status().desync.is_some());
    assert_eq!(sealed(&node), 0, "it is no split");

    let mut bob: Player = Player::new(node);
    bob.pay([777]);
    until!(ann, bob => [&ann, &bob].iter().all(|it| it.game.is_ready() && it.game.state().payments() == 501));
    assert!(is_honest(&ann) && is_honest(&bob));
}
