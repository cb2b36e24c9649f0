//! Skyreach in a terminal: `skyreach DIR` hosts, and `skyreach DIR TICKET` joins.

use murmuration::{Node, Options};
use skyreach::{Action, Game, Step};
use tokio::io::{AsyncBufReadExt, BufReader};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let dir = std::env::args().nth(1).ok_or("usage: skyreach DIR [TICKET]")?;
    let mut options = match std::env::args().nth(2) {
        Some(ticket) => Options::join(&ticket.parse()?, dir)?,
        None => Options::host(dir, |world, _| skyreach::prepare(world))?,
    };
    options.rules = Some(skyreach::RULES.into());
    options.listen = std::env::var("LISTEN").map_or(Ok(options.listen), |it| it.parse())?;
    let node = Node::start(options)?;
    node.live().await?;
    println!("Friends join with {}\nAs for this peer, {}.", node.ticket(), node.reach());
    println!("You are {}. Type moves as JSON; Ctrl-D quits.", node.id());

    let (mut game, mut typed) =
        (Game::new(node.clone()), BufReader::new(tokio::io::stdin()).lines());
    loop {
        tokio::select! {
            line = typed.next_line() => match line?.map(|line| Action::decode(line.as_bytes())) {
                Some(Some(action)) => {
                    let call = game.act(action);
                    tokio::spawn(async { call.await.inspect_err(|why| println!("Not now: {why}")) });
                }
                Some(None) => println!(r#"That is no move. Try {{"do": "claim", "island": 17}}"#),
                None => return Ok(node.leave().await?),
            },
            step = game.advance() => match step? {
                Step::Applied { event, outcome } => println!("{}: {outcome:?}", event.id.broadcaster),
                Step::Greeted(it) => println!("{} {}", it.peer, if it.joined { "joined" } else { "left" }),
                Step::Stormed(islands) => println!("Day {}: a storm frees {islands:?}", game.economy().day()),
                Step::Desynced(desync) => println!("{desync}"),
                Step::Skipped | Step::Dawned | Step::Behind | Step::Restored => {}
            },
        }
    }
}
