//! A move or a bid counts for the account that its player's certificate names.

use std::time::Duration;

use murmuration::{Certificate, Node, Options};
use murmuration_game::*;

use crate::bank::*;
use crate::support::*;

fn certify(world: &World, name: &str, account: Option<&str>) -> Option<Certificate> {
    let (key, life) =
        (murmuration::peer_id(&world.dir.path().join(name)), Duration::from_secs(3600));
    Some(world.owner.certify_account(&world.file.world, key.unwrap(), life, account).unwrap())
}

fn start(options: Options, certificate: Option<Certificate>) -> Player {
    let mut options = options;
    options.certificate = certificate;
    Player::new(Node::start(options).unwrap())
}

fn certified() -> World {
    let mut world = World::hosted();
    world.file.world.certified = true;
    world
}

#[test]
fn only_an_accounts_first_bid_counts_whichever_device_makes_another() {
    let world = certified();
    let mut desk: Player = world.start("ann", None);
    let mut lap: Player = world.start("bob", Some(desk.node()));
    lap.game.play(&Move::Auction(5000)).unwrap();
    until!(desk, lap => desk.game.commit("lot", b"90").is_ok());
    let opened = desk.game.position();
    until!(desk, lap => lap.game.position() > opened);
    lap.game.commit("lot", b"5").unwrap();
    until!(desk, lap => desk.game.state().bids.is_some());
    assert_eq!(desk.game.state().bids.clone().unwrap(), [b"90"]);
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
    assert_eq!(ann.game.state().paid, expected.into());
    bob.crash();

    let mut bob = start(options, as_cat);
    until!(ann, bob => matches!(bob.error, Some(GameError::BadRequest(_))));
}

#[test]
#[should_panic(expected = "it has spent its old account's coins")]
fn known_issue_a_key_that_never_shows_its_new_certificate_keeps_its_old_account() {
    let world = certified();
    let mut ann = start(world.options("ann", None), certify(&world, "ann", Some("cat")));
    ann.pay([1]);
    until!(ann => ann.game.unsettled() == 0);
    ann.crash();
    let mut ann = start(world.options("ann", None), certify(&world, "ann", None));
    until!(=> ann.node().publish(r#"{"Pay": 2}"#).wait().is_ok());
    until!(ann => ann.game.state().payments() >= 2);
    assert_eq!(ann.game.state().paid["cat"], [1], "it has spent its old account's coins");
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
    assert_eq!(bob.game.state().paid, [("Ann".into(), vec![1, 3])].into());
}
