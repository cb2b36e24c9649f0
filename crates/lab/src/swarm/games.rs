//! A world with a module: each call becomes a move, and the peers' hashes of the state are compared.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use base64::prelude::*;
use bytes::Bytes;
use murmuration_core::{Phase, Position};

use super::status::Status;
use crate::schedule::PeerIx;

const BEFORE: &[u8] = br#"["put",""#;
const AFTER: &[u8] = br#""]"#;

/// The move that carries a call's payload.
pub fn as_move(payload: &[u8]) -> Bytes {
    [BEFORE, BASE64_STANDARD.encode(payload).as_bytes(), AFTER].concat().into()
}

/// The payload in a move. Any other event stays as it is, for the checker to find.
pub fn payload_of(event: Vec<u8>) -> Vec<u8> {
    let text = event.strip_prefix(BEFORE).and_then(|it| it.strip_suffix(AFTER));
    text.and_then(|it| BASE64_STANDARD.decode(it).ok()).unwrap_or(event)
}

/// What the peers' games have said.
#[derive(Default)]
pub struct Games(Mutex<Tally>);

#[derive(Default)]
struct Tally {
    first: HashMap<Position, String>,
    compared: u64,
    taken: u64,
    refused: u64,
    /// How far each live peer's game was behind it, when it was last asked.
    lags: HashMap<PeerIx, u64>,
    longest_lag: u64,
}

impl Games {
    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.0.lock().expect("nothing panics while it holds the tally")
    }

    /// Counts a move's outcome.
    pub fn settled(&self, is_taken: bool) {
        let mut tally = self.tally();
        *(if is_taken { &mut tally.taken } else { &mut tally.refused }) += 1;
    }

    /// Takes a peer's status, and says what is wrong with its game.
    pub fn check(&self, peer: PeerIx, status: &Status) -> Result<(), String> {
        let (mut tally, Some(game)) = (self.tally(), &status.game) else { return Ok(()) };
        if matches!(&*game.state, "desync" | "stopped") {
            return Err(format!("its game says {}: {}", game.state, game.reason));
        }
        let lag =
            if status.state == Phase::Live { status.position.since(game.position) } else { 0 };
        tally.lags.insert(peer, lag);
        tally.longest_lag = tally.longest_lag.max(lag);
        let Some(hash) = &game.hash else { return Ok(()) };
        tally.compared +=
            u64::from(game.position.0 > 0 && tally.first.contains_key(&game.position));
        match tally.first.entry(game.position).or_insert_with(|| hash.clone()) == hash {
            true => Ok(()),
            false => Err(format!("its game has another hash at position {}", game.position)),
        }
    }

    /// What is wrong with a peer that runs at the end, long after the last call.
    pub fn finish(&self, peer: PeerIx) -> Result<(), String> {
        let tally = self.tally();
        match tally.lags.get(&peer) {
            Some(lag @ 1..) => Err(format!("its game ended {lag} positions behind it")),
            _ if tally.taken == 0 => Err("the game took no move".into()),
            _ => Ok(()),
        }
    }

    /// The sum, for the report.
    pub fn summary(&self) -> String {
        let Tally { compared, taken, refused, longest_lag, .. } = *self.tally();
        format!(
            "the game took {taken} moves and refused {refused}; {compared} hashes were compared with another \
             sample's; a live peer's game was at most {longest_lag} positions behind it"
        )
    }
}

#[cfg(test)]
#[test]
fn a_hash_that_differs_and_a_game_that_stays_behind_are_caught() {
    let status = |position: u64, hash: &str| {
        let totals = serde_json::json!({"sent_bytes": 0, "log_syncs": 0, "log_sync_us": 0, "admitted_parcels": 0});
        let game =
            serde_json::json!({"state": "ready", "reason": "", "position": position, "hash": hash});
        let status = serde_json::json!({
            "state": "live", "reason": "", "position": 9, "totals": totals, "council": {"seated": true}, "game": game,
        });
        serde_json::from_value::<Status>(status).unwrap()
    };
    let games = Games::default();
    games.settled(true);
    let samples = [(0, 9, "a"), (1, 8, "b"), (2, 9, "a"), (3, 9, "b")];
    let is_sound = samples.map(|(peer, at, hash)| games.check(peer, &status(at, hash)).is_ok());
    assert_eq!(is_sound, [true, true, true, false]);
    assert_eq!([0, 1].map(|peer| games.finish(peer).is_ok()), [true, false]);
    assert_eq!(payload_of(as_move(b"\xff\"").into()), b"\xff\"");
}
