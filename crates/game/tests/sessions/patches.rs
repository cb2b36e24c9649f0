//! The owner patches the rules at one position.

use murmuration::WorldFile;
use murmuration_game::*;

use crate::bank::*;
use crate::support::*;

type Both = Patched<Bank, Bank2>;

#[test]
fn every_game_migrates_at_one_position_and_an_unpatched_one_stops_there() {
    let world = World::hosted();
    let mut ann = world.start::<Both>("ann", None);
    let mut bob = world.start::<Bank>("bob", Some(ann.node()));
    let mut coins = 0..;
    until!(ann, bob => (bob.pay(coins.next()), bob.outcomes().len() > 20).1);
    assert!(matches!(ann.game.state(), Patched::Old(_)));
    until!(ann => ann.game.activate(&world.owner).is_ok());
    until!(ann, bob => bob.game.play(&Move::Pay(coins.start)).map(|_| coins.next()).is_err());
    until!(bob => matches!(bob.error, Some(GameError::NeedsUpdate { needs: 2, has: 1 })));
    let (before, activation) = (bob.game.state().payments(), bob.game.position());
    bob.crash();

    let mut bob = world.start::<Both>("bob", None);
    bob.game.play(&Patched::New(Move::Pay(coins.next().unwrap()))).unwrap();
    until!(ann, bob => bob.game.unsettled() == 0 && ann.game.position() == bob.game.position());
    assert_eq!(ann.game.state(), bob.game.state());
    let new = bob.game.state().newest().unwrap().clone();
    assert!(new.bank.paid[&bob.account()].iter().copied().eq(0..coins.start));
    assert_eq!((new.since.1, new.taken), (before, coins.start as usize - before));
    // With no snapshot of its own, a game takes the one of the activation if that is sealed by then.
    let count = |news: &[News]| {
        let is_patch = |it: &&News| {
            matches!(it, News::Patched(2)) || matches!(it, News::Loaded(at) if *at >= activation)
        };
        news.iter().filter(is_patch).count()
    };
    assert!(ann.news.contains(&News::Patched(2)));
    assert_eq!([count(&ann.news), count(&bob.news)], [1, 1]);

    // A newcomer needs the old rules no more, and a second activation does nothing.
    until!(ann => ann.game.activate(&world.owner).is_ok());
    let mut cat = world.start::<Bank2>("cat", Some(ann.node()));
    until!(ann, cat => *cat.game.state() == new && ann.game.unsettled() == 0);
    assert!(matches!(ann.outcomes()[..], [Outcome::Taken, Outcome::Illegal(_)]));
}

#[test]
fn only_the_owner_can_activate() {
    let world = World::new();
    let mut ann = world.start::<Bank>("ann", None);
    until!(ann => ann.game.is_ready());
    assert!(matches!(ann.game.activate(&WorldFile::generate().1), Err(GameError::BadRequest(_))));
    let forged = [&b"\xfe\x01\x01\x00\x00\x01\x02"[..], &[0; 64]].concat();
    until!(=> ann.node().publish(forged.clone()).wait().is_ok());
    ann.pay([1]);
    until!(ann => ann.game.state().payments() == 1);
    let moves = ann.news.iter().filter(|it| matches!(it, News::Move { .. }));
    assert_eq!(moves.count(), 1, "the forgery was not read as an activation");
}

#[test]
fn a_world_begins_with_the_version_that_it_names() {
    let mut world = World::new();
    world.file.world.rules = "bank 2".into();
    let mut ann = world.start::<Bank>("ann", None);
    until!(ann => matches!(ann.error, Some(GameError::NeedsUpdate { .. })));
    ann.crash();
    let mut ann = world.start::<Both>("ann", None);
    until!(ann => ann.game.is_ready());
    assert_eq!(*ann.game.state(), Patched::New(Bank2::default()));

    let world = World::new();
    let mut ann = world.start::<Bank2>("ann", None);
    until!(ann => matches!(ann.error, Some(GameError::NeedsOlderRules(1))));
}
