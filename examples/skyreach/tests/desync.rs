//! Games on real peers: one that goes wrong, and one in a world with presence.

use std::time::Duration;

use murmuration::{Node, Options, Position, WorldFile};
use skyreach::{Action, EVENTS_PER_SNAPSHOT, Game, Step};
use tempfile::TempDir;

async fn start(world: &WorldFile, dir: &TempDir, join: Option<&Node>) -> Node {
    let mut options = Options::new(world.clone(), dir.path());
    options.listen = "127.0.0.1:0".parse().unwrap();
    options.found = join.is_none();
    options.join.extend(join.map(|node| node.status().contact.into()));
    let node = Node::spawn(options).await.unwrap();
    node.live().await.unwrap();
    node
}

async fn play_to(game: &mut Game, position: Position) {
    while game.economy().position() < position {
        game.advance().await.unwrap();
    }
}

#[tokio::test]
async fn a_game_whose_snapshot_differs_goes_on_from_the_worlds() {
    let story = async {
        let (mut world, dirs) =
            (WorldFile::generate().0, [(); 3].map(|()| TempDir::new().unwrap()));
        world.world.round_ms = 20;
        let host = start(&world, &dirs[0], None).await;
        let (friend, wrong) = tokio::join!(
            start(&world, &dirs[1], Some(&host)),
            start(&world, &dirs[2], Some(&host))
        );
        let mut games = [&host, &friend, &wrong].map(|node| Game::new(node.clone()));
        let position = Position(EVENTS_PER_SNAPSHOT);
        for call in Vec::from_iter((0..position.0).map(|_| host.publish("not a move"))) {
            call.await.unwrap();
        }
        play_to(&mut games[2], position - 1).await;
        while let Err(_not_delivered) = wrong.put_snapshot(position, "a wrong state").await {}
        play_to(&mut games[0], position).await;
        play_to(&mut games[1], position).await;
        wrong.desynced().await.unwrap();

        assert!(matches!(games[2].advance().await, Ok(Step::Desynced(_))));
        assert!(matches!(games[2].advance().await, Ok(Step::Restored)));
        assert_eq!(games[2].economy().hash(), games[0].economy().hash());
        assert_eq!(wrong.status().desync, None);
    };
    tokio::time::timeout(Duration::from_secs(60), story).await.expect("only a broken peer hangs");
}

/// Joins and leaves take positions there.
#[tokio::test]
async fn a_game_runs_in_a_world_with_presence() {
    let (mut world, dir) = (WorldFile::generate().0, tempfile::tempdir().unwrap());
    (world.world.round_ms, world.world.presence) = (20, true);
    let mut game = Game::new(start(&world, &dir, None).await);
    game.act(Action::Claim { island: 7 }).await.unwrap();
    let step = tokio::time::timeout(Duration::from_secs(60), game.advance()).await;
    assert!(matches!(step, Ok(Ok(Step::Applied { outcome: Ok(_), .. }))), "{step:?}");
}
