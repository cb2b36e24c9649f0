//! The game on a real peer, in a world where joins and leaves take positions.

use std::time::Duration;

use murmuration::{Node, Options, Position};
use murmuration_game::{News, Outcome, Session};
use skyreach::{Action, Economy, MODULE};

#[tokio::test]
async fn a_game_runs_in_a_world_with_presence() {
    let dir = tempfile::tempdir().unwrap();
    let (mut file, _) = murmuration::WorldFile::generate();
    (file.world.round_ms, file.world.presence) = (20, true);
    let mut options = Options::new(file, dir.path());
    (options.found, options.game) = (true, Some(MODULE.into()));
    options.listen = "127.0.0.1:0".parse().unwrap();
    let mut game = Session::<Economy>::new(Node::spawn(options).await.unwrap()).unwrap();
    game.play(&Action::Claim { island: 7 }).unwrap();
    loop {
        let news = tokio::time::timeout(Duration::from_secs(60), game.next()).await;
        if let News::Settled { outcome, .. } = news.unwrap().unwrap() {
            assert_eq!(game.state().islands()[&7].owner, Some(game.player()));
            return assert_eq!((outcome, game.position()), (Outcome::Taken, Position(2)));
        }
    }
}
