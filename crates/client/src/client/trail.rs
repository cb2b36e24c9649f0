//! A sample of the rounds that a client has proved. It tells another run from a gateway that is behind, even with no events.

use murmuration_chain::types::Round;

/// A quiet world seals so many batches in two hours. After that, another run shows a little later.
const ROOM: usize = 4096;

/// Rounds and the starts of their chains, in order and about evenly spread.
#[derive(Default)]
pub(super) struct Trail {
    rounds: Vec<(Round, [u8; 4])>,
    spacing: u64,
}

impl Trail {
    /// Takes a proved round. Returns false if it has had another with that number.
    pub fn admits(&mut self, round: Round, chain: [u8; 4]) -> bool {
        if self.rounds.len() >= ROOM {
            self.spacing = self.rounds[ROOM - 1].0.since(self.rounds[0].0) / (ROOM / 2) as u64;
            self.rounds = self.rounds.iter().copied().step_by(2).collect();
        }
        if self.rounds.last().is_none_or(|it| round > it.0 + self.spacing) {
            self.rounds.push((round, chain));
        }
        let found = self.rounds.binary_search_by_key(&round, |it| it.0);
        found.ok().is_none_or(|index| self.rounds[index].1 == chain)
    }
}
