//! Fetching a module of rules by its hash, beside the stream. Gateways take turns until one has it.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::pieces::Pieces;
use murmuration_chain::types::{Hash, Malformed, Time};

use super::Fault;
use super::connections::Connections;
use crate::ConnectionId;
use crate::wire::Object;

/// A gateway sends objects before rounds, so more at once would hold up the stream on a narrow line.
const PARTS_AT_ONCE: usize = 6;
/// How long a gateway has for a part: 64 KiB at 130 kbit/s. A part that comes later is still taken.
const PATIENCE: Duration = Duration::from_secs(4);
/// The pause after a gateway has said that it lacks the module. Just after a patch it is still fetching that itself.
const PAUSE: Duration = Duration::from_millis(250);
/// If no part has come for this long, the client drops its standby for another gateway.
const STANDSTILL: Duration = Duration::from_secs(10);

pub(super) struct ModuleFetch {
    pub hash: Hash,
    pieces: Pieces,
    /// The gateway whose turn it is, and when that begins and ends.
    turn: Option<ConnectionId>,
    ask_at: Time,
    pass_at: Time,
    replace_at: Time,
}

impl ModuleFetch {
    pub fn new(now: Time, hash: Hash) -> Self {
        let (pieces, replace_at) = (Pieces::of_blob(hash), now + STANDSTILL);
        Self { hash, pieces, turn: None, ask_at: now, pass_at: now, replace_at }
    }

    pub fn whole(&self) -> Option<Bytes> {
        self.pieces.whole()
    }

    /// Takes a gateway's answer for a part.
    pub fn take(
        &mut self,
        (now, id): (Time, ConnectionId),
        part: u16,
        bytes: Option<Bytes>,
    ) -> Result<(), Malformed> {
        match bytes {
            _ if self.pieces.missing().all(|it| it != part) => {}
            Some(bytes) => {
                self.pieces.take(part, bytes).then_some(()).ok_or(Malformed)?;
                (self.turn, self.ask_at) = (Some(id), now);
                (self.pass_at, self.replace_at) = (now + PATIENCE, now + STANDSTILL);
            }
            None if self.turn == Some(id) => {
                (self.ask_at, self.pass_at) = (now + PAUSE, now + PAUSE)
            }
            None => {}
        }
        Ok(())
    }

    /// Asks for the next parts.
    pub fn work(&mut self, now: Time, connections: &mut Connections) {
        if now < self.ask_at || self.pieces.missing().next().is_none() {
            return;
        }
        if now >= self.replace_at
            && let Some(id) = connections.standby().map(|it| it.id)
        {
            self.replace_at = now + STANDSTILL;
            connections.leave(now, id, Fault::Lacks);
        }
        let ready = Vec::from_iter(connections.ready().map(|it| it.id));
        if now >= self.pass_at || self.turn.is_none_or(|it| !ready.contains(&it)) {
            let next = ready.iter().find(|&&it| Some(it) > self.turn).or(ready.first());
            (self.turn, self.pass_at) = (next.copied(), now + PATIENCE);
        }
        if let Some(id) = self.turn {
            let parts = self.pieces.missing().take(PARTS_AT_ONCE);
            connections.fetch(id, parts.map(|part| Object::Blob(self.hash, part)));
        }
    }
}
