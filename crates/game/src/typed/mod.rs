//! A game's state and moves as Rust types, over the session and the scripts that speak JSON.

mod script;
mod session;

use std::sync::Arc;

use murmuration_module::{Field, State};
use murmuration_rules::Versions;
use murmuration_rules::internal::Source;

pub use script::{Checked, Script, player};
pub use session::Session;

use crate::{GameError, View};

/// What a typed state's tables read.
struct Pointer(State);

impl Source for Pointer {
    fn get(&self, field: &str, row: Option<&str>) -> Option<Vec<u8>> {
        match row {
            Some(row) => self.0.row(field, row).map(Into::into),
            None => self.0.field(field).map(|it| match it {
                Field::Plain(json) => json.into(),
                Field::Table => Vec::new(),
            }),
        }
    }

    fn next(&self, field: &str, row: Option<&str>, backwards: bool) -> Option<String> {
        let next = match backwards {
            true => self.0.rows_between(field, None, row).next_back(),
            false => self.0.rows_between(field, row, None).next(),
        };
        next.map(|it| it.0.into())
    }

    fn count(&self, field: &str) -> usize {
        self.0.count(field)
    }

    fn fields(&self) -> Vec<String> {
        self.0.fields().map(|it| it.0.into()).collect()
    }
}

impl View {
    /// The state as a game's own type, or the default one before any is loaded. This reads the plain fields, and its
    /// tables read their rows as they are asked for.
    pub fn typed<G: Versions>(&self) -> Result<G, GameError> {
        self.type_of(self.state())
    }

    /// The same for another state of these rules.
    fn type_of<G: Versions>(&self, state: &State) -> Result<G, GameError> {
        let Some(version) = self.manifest().map(|it| it.version) else { return Ok(G::blank()) };
        G::read(version, &(Arc::new(Pointer(state.clone())) as _)).map_err(|why| {
            match *G::ALL.end() {
                has if has < version => GameError::NeedsUpdate { needs: version, has },
                _ => {
                    GameError::Broken(format!("cannot read the state of version {version}: {why}"))
                }
            }
        })
    }
}
