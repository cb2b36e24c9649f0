//! Two friends play the terminal game, each in a process of its own.

use std::process::Stdio;
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

struct Terminal {
    game: Child,
    screen: Lines<BufReader<ChildStdout>>,
}

impl Terminal {
    fn open(dir: &TempDir, ticket: Option<&str>) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_skyreach"));
        command.arg(dir.path()).args(ticket).env("LISTEN", "127.0.0.1:0").kill_on_drop(true);
        let mut game = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { screen: BufReader::new(game.stdout.take().unwrap()).lines(), game }
    }

    /// What follows `words` in the next line that has them.
    async fn after(&mut self, words: &str) -> String {
        loop {
            let line = self.screen.next_line().await.unwrap().expect("the game has ended");
            if let Some((_, rest)) = line.split_once(words) {
                return rest.to_owned();
            }
        }
    }

    async fn enter(&mut self, line: &str) {
        self.game.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).await.unwrap();
    }
}

#[tokio::test]
async fn two_friends_trade_and_see_the_same_storm() {
    let story = async {
        let dirs = [(); 2].map(|()| TempDir::new().unwrap());
        let mut ann = Terminal::open(&dirs[0], None);
        let mut bob = Terminal::open(&dirs[1], Some(&ann.after("Friends join with ").await));
        let (anns, bobs) = (ann.after("You are ").await, bob.after("You are ").await);
        let [anns, bobs] = [&anns, &bobs].map(|it| it.split_once('.').unwrap().0);

        ann.enter(r#"{"do": "offer", "good": "ore", "price": 3}"#).await;
        bob.after("Ok(Offer").await;
        let buy = r#"{"do": "buy", "seller": "ANN", "good": "ore", "amount": 2, "limit": 3}"#;
        bob.enter(&buy.replace("ANN", anns)).await;
        for screen in [&mut ann, &mut bob] {
            assert!(screen.after(&format!("{bobs}: ")).await.starts_with("Ok(Buy"));
        }
        let storm = ann.after("Day ").await;
        assert!(!storm.ends_with("[]"), "nobody rolled the dice: {storm}");
        assert_eq!(bob.after("Day ").await, storm);

        bob.game.stdin = None;
        assert!(bob.game.wait().await.unwrap().success());
        ann.after(&format!("{bobs} left")).await;
    };
    tokio::time::timeout(Duration::from_secs(120), story).await.expect("only a broken game hangs");
}
