//! Cases that random scenarios seldom reach, by subject. Their files are in `scenarios/known`.

mod namings;
mod old_disks;
mod progress;

use murmuration_lab::scenario::Scenario;

fn file(name: &str, seed: u64) -> Scenario {
    let path = format!("{}/../../scenarios/known/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario { seed, ..Scenario::load(path.as_ref()).unwrap() }
}
