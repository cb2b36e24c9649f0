//! Obeys the lines that `make.mjs` describes. It is built as an example of the old release's `murmuration-game`.

use std::collections::BTreeMap;
use std::time::Duration;

use murmuration::{Node, Options, WorldFile};
use murmuration_game::{Context, Illegal, Rules, Session};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Market {
    land: BTreeMap<u32, String>,
    bids: BTreeMap<String, u32>,
    counted: u32,
    expired: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
enum Timer {
    Expire(u32),
    /// JSON has no infinity, so this one is stored in CBOR.
    Close(f64),
}

impl Rules for Market {
    type Move = (String, Vec<u32>);
    type Timer = Timer;

    fn check(&self, _: &Context<Timer>, (name, numbers): &Self::Move) -> Result<(), Illegal> {
        if name == "claim" && self.land.contains_key(&numbers[0]) { Err("taken".into()) } else { Ok(()) }
    }

    fn apply(&mut self, ctx: &mut Context<Timer>, (name, numbers): Self::Move) {
        let ms = |it: u32| Duration::from_millis(it.into());
        match (&*name, &*numbers) {
            ("claim", &[plot]) => _ = self.land.insert(plot, ctx.account.clone()),
            ("lease", &[plot, after]) => ctx.after(ms(after), Timer::Expire(plot)),
            ("auction", &[name, a, b]) => ctx.showdown(name.to_string(), [ms(a), ms(b)], [], Timer::Close(f64::INFINITY)),
            _ => self.counted += 1,
        }
    }

    fn timer(&mut self, _: &mut Context<Timer>, _: Timer) {
        unreachable!("the story ends first")
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut options = Options::new(WorldFile::load("world".as_ref())?, std::path::PathBuf::from("peer"));
    (options.found, options.listen, options.no_port_mapping) = (true, "127.0.0.1:0".parse()?, true);
    let node = Node::start(options)?;
    let (mut game, (sender, lines)) = (Session::<Market>::new(node.clone())?, std::sync::mpsc::channel());
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|it| sender.send(it.unwrap())));
    loop {
        game.next_timeout(Duration::from_millis(5))?;
        let Ok(line) = lines.try_recv() else { continue };
        let words = Vec::from_iter(line.split(' '));
        let action = (words[1].into(), words[2..].iter().map(|it| it.parse().unwrap()).collect());
        match words[0] {
            "play" => _ = game.play(&action)?,
            "commit" => game.commit(words[1], words[2].as_bytes())?,
            _ => {
                drop(game);
                Session::<Market>::new(node)?.play(&action)?;
                return Ok(println!("done"));
            }
        }
        while game.unsettled() > 0 {
            game.next_timeout(Duration::from_millis(5))?;
        }
        println!("done");
    }
}
