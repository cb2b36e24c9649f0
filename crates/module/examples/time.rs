//! Times a rule and its store, with no peer: `cargo run --release -p murmuration-module --example time [FILE.wasm]`.
//!
//! It builds the benchmarks' rules in Rust and in JavaScript, unless it is given a module with their moves. Each makes
//! 100,000 moves, of which a tenth are refused, and half go to a hundredth of the plots. A copy of the state is kept
//! every 32 moves, as a screen does, and it is hashed every 500.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use murmuration_module::{Instance, Limits, Module, State, Verdict};

const MOVES: u32 = 100_000;

fn input(rule: &str, call: &str) -> String {
    let key = "5a".repeat(32);
    format!(r#"["{rule}",{call},"{key}","{key}",1000000,1000,null,null]"#)
}

fn time(instance: &mut Instance, plots: u32) -> Result<String, Box<dyn Error>> {
    let mut state = State::with_tables(&instance.module().manifest().tables);
    let fills = (0..plots).step_by(500).map(|it| input("move", &format!(r#"["fill",{it},{}]"#, plots.min(it + 500))));
    for input in [input("start", "null")].into_iter().chain(fills) {
        assert_eq!(instance.run(&mut state, input.as_bytes(), Limits::RULE)?.verdict, Verdict::Taken);
    }
    state.root();
    let mut rng = fastrand::Rng::new();
    let moves = Vec::from_iter((0..MOVES).map(|it| {
        let plot = if rng.bool() { rng.u32(..plots) } else { rng.u32(..plots / 100) * 100 };
        input("move", &format!(r#"["buy",{plot},{}]"#, u8::from(it % 10 == 0)))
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
    let [each, hashing] = [start.elapsed().as_secs_f64() - hashing, hashing].map(|it| it * 1e6 / f64::from(MOVES));
    let price = |json| serde_json::from_str::<serde_json::Value>(json).ok()?["price"].as_u64();
    assert_eq!(state.rows("plots").filter_map(|it| price(it.1)).sum::<u64>(), u64::from(MOVES / 10 * 9));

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
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let files = match std::env::args().nth(1) {
        Some(path) => vec![("Module", std::fs::read(path)?)],
        None => vec![
            ("Rust", murmuration_rules::build(&here.join("../rules"), Some("land"))?),
            ("JavaScript", murmuration_script::build(&here.join("examples/land.js"))?),
        ],
    };
    for (name, file) in files {
        let start = Instant::now();
        let mut instance = Module::load(&file)?.instance();
        println!("{name}: {} kB, loaded in {:.0?}", file.len() / 1000, start.elapsed());
        for plots in [100, 100_000, 1_000_000] {
            println!("{plots:>9} entries: {}", time(&mut instance, plots)?);
        }
    }
    Ok(())
}
