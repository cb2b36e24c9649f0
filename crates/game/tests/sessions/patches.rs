//! The owner patches the rules at one position, and screens of any version go on if they can read the state.

use murmuration::WorldFile;
use murmuration_game::*;

use crate::bank::*;
use crate::support::*;

type Both = Patched<Bank, Bank2>;

#[test]
fn every_game_migrates_at_one_position_with_no_update_of_its_program() {
    let (world, patch) = (World::hosted(), BANK2.clone());
    let mut ann = world.start::<Both>("ann", None);
    let mut bob = world.start::<Bank>("bob", Some(ann.node()));
    let mut coins = 0..;
    until!(ann, bob => (bob.pay(coins.next()), bob.outcomes().len() > 20).1);
    assert!(matches!(ann.game.state(), Patched::Old(_)));
    ann.game.activate(&world.owner, patch).unwrap();
    until!(ann, bob => (bob.pay(coins.next()), bob.news.contains(&News::Patched(2))).1);
    bob.pay(coins.next());
    until!(ann, bob => bob.game.unsettled() == 0 && ann.game.position() == bob.game.position());
    assert_eq!(ann.game.view().hash(), bob.game.view().hash());
    let new = ann.game.state().newest().unwrap().clone();
    assert!(bob.game.state().paid()[&bob.account()].iter().copied().eq(0..coins.start));
    assert!(new.taken > 0 && new.since.1 + new.taken == coins.start as usize);
    assert_eq!(ann.outcomes(), [Outcome::Taken]);

    let mut cat = world.start::<Bank2>("cat", Some(ann.node()));
    until!(ann, cat => *cat.game.state() == new);
}

#[test]
fn only_the_owner_can_activate() {
    let (world, patch) = (World::new(), BANK2.clone());
    let mut ann = world.start::<Bank>("ann", None);
    until!(ann => ann.game.is_ready());
    let stranger = WorldFile::generate().1;
    assert!(matches!(ann.game.activate(&stranger, patch), Err(GameError::BadRequest(_))));
    let forged = [&b"\xfe\x01\x01\x00\x00\x01\x02"[..], &[0; 64]].concat();
    until!(=> ann.node().publish(forged.clone()).wait().is_ok());
    ann.pay([1]);
    until!(ann => ann.game.state().payments() == 1);
    assert_eq!(ann.game.view().manifest().unwrap().version, 1);
}

#[test]
fn a_screen_that_cannot_read_the_state_ends_and_says_why() {
    #[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
    struct Needy {
        bids: (),
        #[serde(default)]
        taken: String,
    }

    impl Rules for Needy {
        type Move = ();
        type Timer = ();

        fn check(&self, _: &Context, (): &()) -> Result<(), Illegal> {
            Ok(())
        }

        fn apply(&mut self, _: &mut Context, (): ()) {}
    }

    fn is_shareable<T: Send + Sync>(_: &T) {}

    let (world, patch) = (World::new(), BANK2.clone());
    let mut ann = world.start::<Needy>("ann", None);
    is_shareable(&ann.game);
    until!(ann => ann.game.is_ready());
    ann.game.activate(&world.owner, patch).unwrap();
    until!(ann => matches!(ann.error, Some(GameError::NeedsUpdate { needs: 2, has: 1 })));
    let node = ann.node().clone();
    drop(ann);
    let mut ann = Player::<test_games::land::Land<0>>::new(node);
    until!(ann => ann.error.is_some());
}

#[test]
fn a_world_whose_module_has_been_lost_goes_on_after_a_rescue() {
    let world = World::hosted();
    let mut ann = world.start::<Both>("ann", None);
    let mut bob = world.start::<Bank>("bob", Some(ann.node()));
    bob.pay([1]);
    until!(ann, bob => bob.game.unsettled() == 0);
    bob.crash();
    // Another file with the same rules.
    let lost = [&BANK[..], b"\0\x02\x01x"].concat();
    ann.game.activate(&world.owner, lost.clone()).unwrap();
    until!(ann => !ann.outcomes().is_empty() && !ann.node().snapshots().is_empty());
    ann.crash();
    let file = format!("ann/modules/{}.wasm", ModuleId::of(&lost));
    std::fs::remove_file(world.dir.path().join(file)).unwrap();

    let mut ann = world.start::<Both>("ann", None);
    let mut bob = world.start::<Bank>("bob", Some(ann.node()));
    bob.pay([2]);
    until!(ann, bob => ann.has_waited_for(Wait::Rules) && bob.has_waited_for(Wait::Rules));
    ann.game.rescue(&world.owner, BANK2.clone()).unwrap();
    until!(ann, bob => bob.game.unsettled() == 0 && ann.game.position() == bob.game.position());
    assert_eq!(
        (ann.outcomes(), ann.game.view().hash()),
        (vec![Outcome::Taken], bob.game.view().hash())
    );
    assert_eq!(bob.game.state().paid()[&bob.account()], [1, 2]);
}

#[test]
fn a_recovery_that_leaves_out_every_named_voter_names_its_own_peer() {
    let world = World::hosted();
    let mut ann: Player = world.start("ann", None);
    let mut bob: Player = world.start("bob", Some(ann.node()));
    until!(ann, bob => bob.game.is_ready());
    ann.crash();
    let node = bob.node().clone();
    let recover = || node.recover(&world.owner, &node.call_roll().wait().unwrap()).wait();
    until!(bob => node.status().phase == murmuration::Phase::Holding && recover().is_ok());
    assert_eq!(node.voters().named, [node.id()]);
}
