//! Scratch switches.
#![allow(clippy::all, missing_docs)]
macro_rules! x { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var(concat!("X_", $n)).ok().map_or($d as f64, |v| v.parse().unwrap())); *V }} }
