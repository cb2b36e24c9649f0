//! Times a rule and its store, with no peer: `cargo run --release -p murmuration-game --example rule`.
//!
//! The rules of `load.rs`, in Rust and in JavaScript, each take 100,000 moves. A tenth are refused, and half go to a
//! hundredth of the plots. A copy of the state is kept every 32 moves, as a screen does, and it is hashed every 500.

use std::error::Error;
use std::time::Instant;

use murmuration_module::{Limits, Module, State, Verdict};

const MOVES: u32 = 100_000;

fn input(rule: &str, call: &str) -> String {
    let key = "5a".repeat(32);
    format!(r#"["{rule}",{call},"{key}","{key}",1000000,1000,null,null]"#)
}

fn time(module: &[u8], plots: u32) -> Result<String, Box<dyn Error>> {
    let module = Module::load(module)?;
    let (mut instance, mut state) =
        (module.instance(), State::with_tables(&module.manifest().tables));
    let is_script = module.manifest().moves.is_some();
    let started = instance.run(&mut state, input("start", "null").as_bytes(), Limits::LARGE)?;
    assert_eq!(started.verdict, Verdict::Taken);
    state.root();
    let mut rng = fastrand::Rng::new();
    let moves = Vec::from_iter((0..MOVES).map(|it| {
        let plot = if rng.bool() { rng.u32(..plots) } else { rng.u32(..plots / 100) * 100 };
        input(
            "move",
            &format!("[{}{plot},{}]", if is_script { r#""buy","# } else { "" }, it % 10 == 0),
        )
    }));

    let (start, mut steps, mut hashing, mut shown) = (Instant::now(), 0, 0.0, state.clone());
    for (index, input) in moves.iter().enumerate() {
        steps += instance.run(&mut state, input.as_bytes(), Limits::RULE)?.steps;
        if index % 32 == 31 {
            shown.clone_from(&state);
        }
        if index % 500 == 499 {
            let start = Instant::now();
            state.root();
            hashing += start.elapsed().as_secs_f64();
        }
    }
    let [each, hashing] =
        [start.elapsed().as_secs_f64() - hashing, hashing].map(|it| it * 1e6 / f64::from(MOVES));
    let price = |json| {
        serde_json::from_str::<serde_json::Value>(json)
            .ok()?
            .pointer(if is_script { "/price" } else { "/1" })?
            .as_u64()
    };
    assert_eq!(
        state.rows("plots").filter_map(|it| price(it.1)).sum::<u64>(),
        u64::from(MOVES / 10 * 9)
    );

    let start = Instant::now();
    let (bytes, encoding) = (state.encode(), start.elapsed());
    assert_eq!(State::decode(&bytes)?.root(), state.root());
    Ok(format!(
        "{each:.1} us a move and {hashing:.1} us to hash it, {} steps; {} kB encoded in {encoding:.0?}, loaded and hashed in {:.0?}",
        steps / u64::from(MOVES),
        bytes.len() / 1000,
        start.elapsed() - encoding
    ))
}

fn main() -> Result<(), Box<dyn Error>> {
    let source = tempfile::Builder::new().suffix(".js").tempfile()?;
    for plots in [100, 100_000, 1_000_000] {
        std::fs::write(
            &source,
            include_str!("../../../bench/land.js")
                .replace("PLOTS = 100", &format!("PLOTS = {plots}")),
        )?;
        let script = murmuration_script::build(&source)?;
        println!(
            "Rust, {plots} entries: {}",
            time(&test_games::module(&format!("land_{plots}")), plots)?
        );
        println!("JavaScript, {plots} entries: {}", time(&script, plots)?);
    }
    Ok(())
}
