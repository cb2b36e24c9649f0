//! The list of players and showdowns, as JSON. `docs/openapi.yaml` describes them.

use std::collections::BTreeMap;
use std::time::Duration;

use murmuration::{Node, PeerId, Players, Position, Revealed, Showdown, ShowdownError};
use serde::{Deserialize, Serialize};

use crate::{Payload, Problem, parse};

/// Who is in the world.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlayersReport {
    /// The last position that the list allows for.
    pub position: u64,
    /// Their public keys, in order.
    pub ids: Vec<String>,
}

impl From<Players> for PlayersReport {
    fn from(Players { position, ids }: Players) -> Self {
        Self { position: position.0, ids: ids.iter().map(PeerId::to_string).collect() }
    }
}

/// The terms of a [`Showdown`], and this peer's value if it takes part.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShowdownCall {
    name: String,
    after: u64,
    commit_by_ms: u64,
    reveal_by_ms: u64,
    #[serde(default)]
    players: Vec<String>,
    value: Option<Payload>,
}

/// The result of a showdown. See [`Revealed`].
#[derive(Clone, Debug, Serialize)]
pub struct RevealedReport {
    values: BTreeMap<String, Payload>,
    withheld: Vec<String>,
    seed: Option<Payload>,
}

impl ShowdownCall {
    /// Makes the call at once, and returns the wait for its result.
    pub fn begin(
        self,
        node: &Node,
    ) -> Result<impl Future<Output = Result<RevealedReport, ShowdownError>> + use<>, Problem> {
        let showdown = Showdown {
            players: self
                .players
                .iter()
                .map(|it| parse("players", it))
                .collect::<Result<_, _>>()?,
            name: self.name,
            after: Position(self.after),
            commit_by: Duration::from_millis(self.commit_by_ms),
            reveal_by: Duration::from_millis(self.reveal_by_ms),
        };
        let call = node.commit_reveal(&showdown, self.value.as_ref().map(|value| &value.0[..]));
        Ok(async move {
            let Revealed { values, withheld, seed } = call.await?;
            Ok(RevealedReport {
                values: values.into_iter().map(|(id, it)| (id.to_string(), Payload(it))).collect(),
                withheld: withheld.iter().map(PeerId::to_string).collect(),
                seed: seed.map(|seed| Payload(seed.to_vec().into())),
            })
        })
    }
}

impl From<ShowdownError> for Problem {
    fn from(error: ShowdownError) -> Self {
        match error {
            ShowdownError::Lost(through) => Self { through: Some(through.0), ..Self::of(error) },
            ShowdownError::Stopped(stopped) => stopped.into(),
            error => Self::of(error),
        }
    }
}
