//! A move or a bid counts for the account that its player's certificate names.

use std::time::Duration;

use murmuration::{Certificate, Node, Options};
use murmuration_game::*;

use crate::support::*;

fn certify(world: &World, name: &str, account: Option<&str>) -> Option<Certificate> {
    let (key, life) =
        (murmuration::peer_id(&world.dir.path().join(name)), Duration::from_secs(3600));
    Some(world.owner.certify_account(&world.file.world, key.unwrap(), life, account).unwrap())
}

fn start(mut options: Options, certificate: Option<Certificate>) -> Player {
    options.certificate = certificate;
    Player::new(Node::start(options).unwrap())
}

fn certified() -> World {
    let mut world = World::hosted();
    world.file.world.certified = true;
    world
}

#[test]
fn a_later_certificate_takes_a_keys_account_away_and_the_earlier_does_not_bring_it_back() {
    let world = certified();
    let mut ann: Player = world.start("ann", None);
    let (options, as_cat) =
        (world.options("bob", Some(ann.node())), certify(&world, "bob", Some("cat")));
    let mut bob = start(options.clone(), as_cat);
    bob.pay([1]);
    until!(ann, bob => bob.game.unsettled() == 0);
    bob.crash();

    let mut bob = start(options.clone(), certify(&world, "bob", None));
    bob.pay([2]);
    until!(ann, bob => bob.game.unsettled() == 0);
    let proof =
        postcard::to_extend(&as_cat.unwrap().account.unwrap(), b"\xfe\x01\0\0\0\x02".to_vec());
    until!(=> bob.node().publish(proof.clone().unwrap()).wait().is_ok());
    bob.pay([3]);
    until!(ann, bob => ann.game.state().payments() == 3);
    let expected = [("cat".into(), vec![1]), (bob.account(), vec![2, 3])];
    assert_eq!(ann.game.state().paid(), expected.into());
    bob.crash();

    let mut bob = start(options, as_cat);
    until!(ann, bob => matches!(bob.error, Some(GameError::BadRequest(_))));
}

/// Bob pays 1 as Cat, is banned, and is let in again for this account.
fn after_a_ban(world: &World, account: Option<&str>) -> (Player, Node, [Certificate; 2]) {
    let mut ann: Player = world.start("ann", None);
    let (mut options, as_cat) =
        (world.options("bob", Some(ann.node())), certify(world, "bob", Some("cat")));
    let mut bob = start(options.clone(), as_cat);
    bob.pay([1]);
    until!(ann, bob => bob.game.unsettled() == 0 && ann.game.state().payments() == 1);
    let (key, before) = (bob.node().id(), ann.game.position());
    bob.crash();
    until!(ann => ann.node().ban(&world.owner, key).wait().is_ok());
    until!(ann => ann.game.position() > before && ann.node().status().members == 1);
    options.certificate = certify(world, "bob", account);
    let certificates = [as_cat, options.certificate].map(Option::unwrap);
    (ann, Node::start(options).unwrap(), certificates)
}

fn pay_with_no_session(ann: &mut Player, bob: &Node) {
    until!(ann => bob.publish(r#"{"Pay": 2}"#).wait().is_ok());
    until!(ann => ann.game.state().payments() >= 2);
    assert_eq!(ann.game.state().paid()["cat"], [1], "it has paid as its old account");
}

#[test]
fn a_ban_takes_the_account_from_a_key_that_never_shows_its_new_certificate() {
    let world = certified();
    let (mut ann, bob, _) = after_a_ban(&world, None);
    pay_with_no_session(&mut ann, &bob);
}

#[test]
fn so_does_a_ban_that_no_session_has_seen_before_a_restart() {
    let world = certified();
    let mut ann: Player = world.start("ann", None);
    let mut bob =
        start(world.options("bob", Some(ann.node())), certify(&world, "bob", Some("cat")));
    bob.pay([1]);
    until!(ann, bob => bob.game.unsettled() == 0 && ann.game.state().payments() == 1);
    let key = bob.node().id();
    bob.node().leave().wait().unwrap();
    drop(bob);
    ann.crash();
    let node = Node::start(world.options("ann", None)).unwrap();
    until!(=> node.ban(&world.owner, key).wait().is_ok());
    let before = node.status().position;
    node.stop().wait();
    drop(node);

    let mut ann: Player = world.start("ann", None);
    until!(ann => ann.game.position() > before);
    let mut options = world.options("bob", Some(ann.node()));
    options.certificate = certify(&world, "bob", None);
    pay_with_no_session(&mut ann, &Node::start(options).unwrap());
}

#[test]
fn what_a_session_passes_on_reaches_each_topic() {
    let world = World::new();
    let node = Node::start(world.options("ann", None)).unwrap();
    ["north", "south"].iter().for_each(|it| node.insist_on(it.parse().ok(), "a ban".into()));
    until!(=> node.status().position.0 == 2);
}

#[test]
fn a_ban_that_is_lifted_leaves_a_key_the_account_that_it_is_certified_for() {
    let world = certified();
    let (mut ann, bob, _) = after_a_ban(&world, Some("cat"));
    let mut bob: Player = Player::new(bob);
    bob.pay([2]);
    until!(ann, bob => ann.game.state().payments() == 2);
    assert_eq!(ann.game.state().paid()["cat"], [1, 2]);
}

#[test]
fn a_key_that_is_let_in_again_cannot_show_its_old_account_with_its_new_certificate() {
    let world = certified();
    let (mut ann, bob, [old, new]) = after_a_ban(&world, None);
    let forged =
        postcard::to_extend(&(old.account.unwrap(), new), b"\xfe\x01\0\0\0\x02".to_vec()).unwrap();
    until!(ann => bob.publish(forged.clone()).wait().is_ok());
    pay_with_no_session(&mut ann, &bob);
}

#[test]
fn a_player_shows_its_account_again_after_a_recovery_has_given_that_up() {
    let mut world = World::new();
    world.file.world.certified = true;
    let go_on_alone = |player: &mut Player| {
        let node = player.node().clone();
        until!(player => node.recover(&world.owner, &node.call_roll().wait().unwrap()).wait().is_ok());
        player.pay([1]);
        until!(player => player.game.unsettled() == 0);
    };
    let ann: Player = world.start("ann", None);
    let mut bob: Player = world.start("bob", Some(ann.node()));
    until!(=> bob.node().status().council.seated);
    ann.crash();
    go_on_alone(&mut bob);
    bob.crash();
    let mut ann: Player = world.start("ann", None);
    go_on_alone(&mut ann);
    ann.crash();

    // His session has settled all that it began with by the time that it hears of her recovery.
    let mut bob: Player = world.start("bob", None);
    bob.pay([2]);
    until!(bob => bob.game.unsettled() == 0);
    let mut ann: Player = world.start("ann", Some(bob.node()));
    until!(ann, bob => bob.has_waited_for(Wait::Recovery));
    bob.pay([3]);
    until!(ann, bob => bob.game.unsettled() == 0);
    assert_eq!(bob.game.state().paid(), [("Ann".into(), vec![1, 3])].into());
}
