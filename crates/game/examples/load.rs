//! Times a session: `load 100|100000|1000000 final|predicted|rule`. Each package has the same in its `bench`.
//!
//! One peer makes 2,000 moves a second for 10 s, in frames of 16 ms, on a map of so many plots. A tenth are
//! refused. With `rule` there is no peer, and it times the same moves in the module and its store alone.

use std::error::Error;
use std::time::{Duration, Instant};

use murmuration::{Node, Options};
use murmuration_game::Session;
use murmuration_module::{Limits, Module, State, Verdict};

/// The number of plots matters only to the module.
type Land = test_games::land::Land<0>;

const MOVES: u32 = 20_000;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |index| std::env::args().nth(index).unwrap_or_default();
    let plots: u32 = argument(1).parse()?;
    let module = test_games::module(&format!("land_{plots}"));
    let moves = Vec::from_iter((0..MOVES).map(|it| (it * 7919 % plots, it % 10 == 0)));
    match &*argument(2) {
        "rule" => time_rules(&module, &moves),
        manner => time_frames(module, &moves, manner == "predicted"),
    }
}

fn time_rules(module: &[u8], moves: &[(u32, bool)]) -> Result<(), Box<dyn Error>> {
    let module = Module::load(module)?;
    let (mut rules, mut state) = (module.instance(), State::with_tables(&module.manifest().tables));
    let key = "ab".repeat(32);
    let input = |rule, call| format!(r#"["{rule}",{call},"{key}","{key}",123456,1234,null,null]"#);
    rules.run(&mut state, input("start", serde_json::json!(null)).as_bytes(), Limits::LARGE)?;
    let inputs = Vec::from_iter(moves.iter().map(|it| input("move", serde_json::json!(it))));
    let (start, mut steps, mut taken) = (Instant::now(), 0, 0);
    for input in inputs {
        let ran = rules.run(&mut state, input.as_bytes(), Limits::RULE)?;
        (steps, taken) = (steps + ran.steps, taken + u32::from(ran.verdict == Verdict::Taken));
    }
    println!("{:.1?} and {} steps a move", start.elapsed() / MOVES, steps / u64::from(MOVES));
    assert_eq!(taken, MOVES / 10 * 9);
    Ok(())
}

fn time_frames(
    module: Vec<u8>,
    moves: &[(u32, bool)],
    predicts: bool,
) -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let mut options = Options::host(folder.path(), |_, _| {})?;
    (options.listen, options.game) = ("127.0.0.1:0".parse()?, Some(module.into()));
    let mut game = Session::<Land>::new(Node::start(options)?)?;
    while !game.is_ready() {
        game.next_timeout(Duration::from_secs(1))?;
    }
    let (start, mut made, mut frames) = (Instant::now(), 0, Vec::new());
    while made < moves.len() || game.unsettled() > 0 {
        let frame = Instant::now();
        while made < (start.elapsed().as_millis() as usize * 2).min(moves.len()) {
            game.play(&moves[made])?;
            made += 1;
        }
        game.update()?;
        let drawn = if predicts { game.predicted() } else { game.state() };
        std::hint::black_box(drawn.plots.get(&0));
        frames.push(frame.elapsed().as_secs_f64() * 1e3);
        std::thread::sleep(Duration::from_millis(16).saturating_sub(frame.elapsed()));
    }
    let (each, seconds) = (frames.iter().sum::<f64>() / 20.0, start.elapsed().as_secs_f64());
    assert_eq!(game.state().plots.values().map(|it| it.1).sum::<u32>(), MOVES / 10 * 9);
    frames.sort_by(f64::total_cmp);
    let [p99, max] = [frames.len() * 99 / 100, frames.len() - 1].map(|index| frames[index]);
    println!("{each:.0} us a move, frames p99 {p99:.0} ms, max {max:.0} ms, {seconds:.1} s");
    Ok(())
}
