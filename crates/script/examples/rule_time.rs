//! Times a JavaScript rule and its store: `rule_time ROWS`. One move in ten is refused, and the state is hashed every 200.

use std::error::Error;
use std::time::Instant;

use murmuration_module::{Limits, Module, State, Verdict};
use serde_json::json;

const MOVES: u64 = 100_000;
const RULES: &str = r#"import { Game, Illegal } from "murmuration-peer";
export default class extends Game {
  static moves = { buy: ["integer", "boolean"] };
  static tables = ["plots"];
  plots = {};

  start() {
    for (let plot = 0; plot < ROWS; plot++) this.plots[plot] = { owner: "nobody", price: 0 };
  }

  buy(ctx, plot, isBad) {
    this.plots[plot].owner = ctx.account.slice(0, 8);
    this.plots[plot].price++;
    if (isBad) throw new Illegal("no");
  }
}"#;

fn main() -> Result<(), Box<dyn Error>> {
    let rows: u64 = std::env::args().nth(1).ok_or("give the number of rows")?.parse()?;
    let file = tempfile::Builder::new().suffix(".js").tempfile()?;
    std::fs::write(&file, RULES.replace("ROWS", &rows.to_string()))?;
    let mut instance = Module::load(&murmuration_script::build(&file)?)?.instance();
    let (mut state, player) = (State::default(), "ab".repeat(32));
    let input = |rule, call| json!([rule, call, player, player, 1000, 1, null, null]).to_string();

    let began = Instant::now();
    let start = instance.run(&mut state, input("start", json!(null)).as_bytes(), Limits::LARGE)?;
    state.root();
    println!("start: {:?} in {:.2?}, {} steps", start.verdict, began.elapsed(), start.steps);

    let calls = (0..MOVES).map(|it| json!(["buy", it * 7919 % rows, it % 10 == 0]));
    let inputs = Vec::from_iter(calls.map(|it| input("move", it)));
    let (began, mut steps, mut taken) = (Instant::now(), 0, 0);
    for round in inputs.chunks(200) {
        for input in round {
            let ran = instance.run(&mut state, input.as_bytes(), Limits::RULE)?;
            steps += ran.steps;
            taken += u64::from(ran.verdict == Verdict::Taken);
        }
        state.root();
    }
    assert_eq!(taken, MOVES / 10 * 9);
    println!("a move: {:.1?}, {} steps", began.elapsed() / MOVES as u32, steps / MOVES);
    Ok(())
}
