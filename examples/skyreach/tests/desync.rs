//! Games on real peers: one that goes wrong, and one in a world with presence.

use std::time::Duration;

use murmuration::{Node, Options, Position, PublishError, Refused, WorldFile};
use murmuration_game::{News, Outcome, SNAPSHOT_STEP, Session, Wait};
use skyreach::{Action, Economy, MODULE};
use tempfile::TempDir;

type Game = Session<Economy>;

fn world() -> WorldFile {
    let mut file = WorldFile::generate().0;
    file.world.set_module(blake3::hash(MODULE).into());
    file
}

async fn start(world: &WorldFile, dir: &TempDir, join: Option<&Node>) -> Node {
    let mut options = Options::new(world.clone(), dir.path());
    options.listen = "127.0.0.1:0".parse().unwrap();
    options.found = join.is_none();
    options.game = options.found.then(|| MODULE.into());
    options.join.extend(join.map(|node| node.status().contact.into()));
    let node = Node::spawn(options).await.unwrap();
    node.live().await.unwrap();
    node
}

async fn play_to(game: &mut Game, position: Position) {
    while game.position() < position {
        game.next().await.unwrap();
    }
}

#[tokio::test]
async fn a_game_whose_snapshot_differs_goes_on_from_the_worlds() {
    let story = async {
        let (mut world, dirs) = (world(), [(); 3].map(|()| TempDir::new().unwrap()));
        world.world.round_ms = 20;
        let host = start(&world, &dirs[0], None).await;
        let (friend, wrong) = tokio::join!(
            start(&world, &dirs[1], Some(&host)),
            start(&world, &dirs[2], Some(&host))
        );
        let mut games = [&host, &friend, &wrong].map(|node| Game::new(node.clone()).unwrap());
        let position = Position(SNAPSHOT_STEP);
        let offer = r#"{"do": "offer", "good": "ore", "price": 3}"#;
        // A busy machine refuses some of so many calls.
        let mut unsent = position.0;
        while unsent > 0 {
            let mut pause = Duration::ZERO;
            for call in Vec::from_iter((0..unsent).map(|_| host.publish(offer))) {
                match call.await {
                    Ok(_) => unsent -= 1,
                    Err(PublishError::Refused(Refused::Busy { retry_after })) => {
                        pause = retry_after
                    }
                    Err(error) => panic!("{error}"),
                }
            }
            tokio::time::sleep(pause).await;
        }
        play_to(&mut games[2], position - 1).await;
        while let Err(_not_delivered) = wrong.put_snapshot(position, "a wrong state").await {}
        play_to(&mut games[0], position).await;
        play_to(&mut games[1], position).await;
        wrong.desynced().await.unwrap();

        while !matches!(games[2].next().await.unwrap(), News::Waiting(Wait::Desync, _)) {}
        assert_eq!(games[2].position(), position - 1);
        while games[2].next().await.unwrap() != News::Loaded(position) {}
        assert_eq!(games[2].view().hash(), games[0].view().hash());
        assert_eq!(wrong.status().desync, None);
    };
    tokio::time::timeout(Duration::from_secs(60), story).await.expect("only a broken peer hangs");
}

/// Joins and leaves take positions there.
#[tokio::test]
async fn a_game_runs_in_a_world_with_presence() {
    let (mut world, dir) = (world(), tempfile::tempdir().unwrap());
    (world.world.round_ms, world.world.presence) = (20, true);
    let mut game = Game::new(start(&world, &dir, None).await).unwrap();
    game.play(&Action::Claim { island: 7 }).unwrap();
    loop {
        let news = tokio::time::timeout(Duration::from_secs(60), game.next()).await;
        if let News::Settled { outcome, .. } = news.unwrap().unwrap() {
            return assert_eq!((outcome, game.position()), (Outcome::Taken, Position(2)));
        }
    }
}
