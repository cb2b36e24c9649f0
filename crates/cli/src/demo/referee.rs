//! Compares the world hashes that peers report at the dawn of each game day.

use std::collections::BTreeMap;

use serde::Serialize;

/// How many days are remembered. A peer further behind is compared once it gets closer.
const DAYS_KEPT: usize = 100_000;

/// The first hash reported for each day, and how later reports compared with it.
#[derive(Default, Serialize)]
pub struct Referee {
    #[serde(skip)]
    first: BTreeMap<u64, String>,
    /// Reports that were checked against an earlier one.
    pub compared: u64,
    /// Those that differed. Anything but 0 means that the world has split.
    pub differed: u64,
}

impl Referee {
    /// Takes one peer's hash for `day`, and says whether it agrees with the first.
    pub fn agrees(&mut self, day: u64, hash: &str) -> bool {
        let Some(first) = self.first.get(&day) else {
            self.first.insert(day, hash.to_owned());
            if self.first.len() > DAYS_KEPT {
                self.first.pop_first();
            }
            return true;
        };
        self.compared += 1;
        self.differed += u64::from(first != hash);
        first == hash
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_different_hash_for_the_same_day_is_caught() {
        let mut referee = Referee::default();
        let reports = [(1, "a"), (2, "b"), (1, "a"), (2, "a")];
        assert_eq!(reports.map(|(day, hash)| referee.agrees(day, hash)), [true, true, true, false]);
        assert_eq!((referee.compared, referee.differed), (2, 1));
    }
}
