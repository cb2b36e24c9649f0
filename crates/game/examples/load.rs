//! Times a session: `load 100|100000|1000000|2600000 final|predicted|patch`. Each package has the same in its `bench`.
//!
//! One peer makes 2,000 moves a second for 10 s, in frames of 16 ms, on a map of so many plots. A tenth are
//! refused. The largest map has 67 MiB, as one of 1,700,000 plots has in the other languages.
//! With `patch` the owner activates a module that changes no entry halfway through.

use std::error::Error;
use std::time::{Duration, Instant};

use murmuration::{Node, Options, OwnerKey};
use murmuration_game::{News, Session};

/// The number of plots matters only to the module.
type Land = test_games::land::Land<0>;

const MOVES: u32 = 20_000;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |index| std::env::args().nth(index).unwrap_or_default();
    let plots: u32 = argument(1).parse()?;
    let module = test_games::module(&format!("land_{plots}"));
    let moves = Vec::from_iter((0..MOVES).map(|it| (it * 7919 % plots, it % 10 == 0)));
    let predicts = argument(2) == "predicted";
    // The maps' sizes differ only in `start`, which a patch does not run.
    let mut patch = (argument(2) == "patch").then(|| test_games::module("land_100"));
    let folder = tempfile::tempdir()?;
    let mut options = Options::host(folder.path(), |_, _| {})?;
    (options.listen, options.game) = ("127.0.0.1:0".parse()?, Some(module.into()));
    let mut game = Session::<Land>::new(Node::start(options)?)?;
    while !game.is_ready() {
        game.next_timeout(Duration::from_secs(1))?;
    }
    let (owner, mut has_patched) =
        (OwnerKey::load(&folder.path().join("world.toml.owner-key"))?, false);
    let (start, mut made, mut frames) = (Instant::now(), 0, Vec::new());
    while made < moves.len() || game.unsettled() > 0 {
        let frame = Instant::now();
        while made < (start.elapsed().as_millis() as usize * 2).min(moves.len()) {
            game.play(&moves[made])?;
            made += 1;
        }
        if let Some(module) = patch.take_if(|_| made > moves.len() / 2) {
            game.activate(&owner, module)?;
        }
        has_patched |= game.update()?.iter().any(|it| matches!(it, News::Patched(_)));
        let drawn = if predicts { game.predicted() } else { game.state() };
        std::hint::black_box(drawn.plots.get(&0));
        frames.push(frame.elapsed().as_secs_f64() * 1e3);
        std::thread::sleep(Duration::from_millis(16).saturating_sub(frame.elapsed()));
    }
    let (each, seconds) = (frames.iter().sum::<f64>() / 20.0, start.elapsed().as_secs_f64());
    assert_eq!(game.state().plots.values().map(|it| it.1).sum::<u32>(), MOVES / 10 * 9);
    assert_eq!(has_patched, argument(2) == "patch");
    frames.sort_by(f64::total_cmp);
    let [p99, max] = [frames.len() * 99 / 100, frames.len() - 1].map(|index| frames[index]);
    println!("{each:.0} us a move, frames p99 {p99:.0} ms, max {max:.0} ms, {seconds:.1} s");
    Ok(())
}
