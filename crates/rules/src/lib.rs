//! A game's state and rules in Rust. `docs/rust-rules.md` is the guide.
//!
//! A library crate implements [`Rules`] and calls [`export!`], and `murmuration game build` makes a WebAssembly
//! module of it. The same crate compiles natively, for its unit tests and for a screen that reads the typed state.
//!
//! ```
//! use murmuration_rules::{Context, Illegal, Rules, Table};
//!
//! #[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
//! pub struct Market {
//!     pub land: Table<u32, String>,
//! }
//!
//! impl Rules for Market {
//!     type Move = u32;
//!     type Timer = ();
//!
//!     fn check(&self, _: &Context, plot: &u32) -> Result<(), Illegal> {
//!         if self.land.contains_key(plot) { Err("taken".into()) } else { Ok(()) }
//!     }
//!
//!     fn apply(&mut self, ctx: &mut Context, plot: u32) {
//!         self.land.insert(plot, ctx.account.clone());
//!     }
//! }
//!
//! murmuration_rules::export!(Market);
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | `rules`, `context`, `ids` | What a game implements, and what its rules are told |
//! | `table` | A map whose rows stay in the store until a rule needs them |
//! | `json` | The JSON of a value, which is refused unless it gives that value back |
//! | `fields` | A state as the entries of a store |
//! | `run`, `guest` | One rule from its input to its effects, and the module's imports |
//! | `inherited` | The encodings of games that were stored before there were modules |
//! | `builder` | Having Cargo make the module |

#[cfg(feature = "build")]
mod builder;
mod context;
mod fields;
#[cfg(target_arch = "wasm32")]
mod guest;
mod ids;
mod inherited;
mod json;
mod rules;
mod run;
pub mod table;

#[cfg(feature = "build")]
pub use builder::{BuildError, build};
pub use context::{Context, Illegal, Revealed};
pub use ids::{PeerId, Position};
pub use rules::{Patch, Patched, Rules, Versions};
pub use table::Table;

/// For [`export!`] and for a host. Games do not call this.
#[doc(hidden)]
pub mod internal {
    pub use crate::fields::{Source, Write};
    #[cfg(target_arch = "wasm32")]
    pub use crate::guest::{init, rule};
    pub use crate::run::{Effects, Refusal, manifest, run};
}

/// Reads a move, or what a rule has told, from a session's news. Unlike `serde_json`, it takes maps with any type of key.
pub fn from_json<T: serde::de::DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    json::read(json)
}

/// Makes this crate's module play the given [`Rules`], or the newest of several that are [`Patched`].
///
/// Call it once, in a library. Outside WebAssembly it only checks the type.
#[macro_export]
macro_rules! export {
    ($game:ty) => {
        const _: () = {
            let _ = $crate::internal::manifest::<$game>;

            #[cfg(target_arch = "wasm32")]
            #[unsafe(export_name = "init")]
            extern "C" fn init() {
                $crate::internal::init::<$game>()
            }

            #[cfg(target_arch = "wasm32")]
            #[unsafe(export_name = "rule")]
            extern "C" fn rule() {
                $crate::internal::rule::<$game>()
            }
        };
    };
}
