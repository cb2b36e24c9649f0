//! A player of `bench/moves/run.py`: `player TICKET FOLDER LISTEN ADVERTISE`.

use std::error::Error;
use std::time::{Duration, Instant};

use murmuration::{Node, Options};
use murmuration_game::{JsonSession, News, Opening, Outcome};

const PATIENCE: Duration = Duration::from_secs(1);

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |index| std::env::args().nth(index).unwrap_or_default();
    let mut options = Options::join(&argument(1).parse()?, argument(2))?;
    (options.listen, options.advertise) = (argument(3).parse()?, Some(argument(4).parse()?));
    let mut game = JsonSession::open(Node::start(options)?, Opening::default())?;
    while !game.is_ready() {
        game.next_timeout(PATIENCE)?;
    }
    println!("ready");
    for _ in std::io::stdin().lines() {
        let start = Instant::now();
        game.play(r#"["buy",7,false]"#.into())?;
        let outcome = loop {
            if let Some(News::Settled { outcome, .. }) = game.next_timeout(PATIENCE)? {
                break outcome;
            }
        };
        assert_eq!(outcome, Outcome::Taken);
        println!("{}", start.elapsed().as_secs_f64() * 1e3);
    }
    Ok(())
}
