//! What a client knows of its idempotency keys, which is more than the ledger does once that has forgotten some.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use murmuration_chain::client_event::Key;
use murmuration_chain::clients::{Clients, ROOM};
use murmuration_chain::ledger::Ledger;
use murmuration_chain::receipts::ReceiptChecksums;
use murmuration_chain::types::{PeerId, Position, Round};

use super::Receipt;
use super::trust::Trust;
use crate::stream::bookmark::checksum_of_prefix;

/// The world honours a key for this long.
const LIFE_MS: u64 = 10 * 60 * 1000;

pub(super) fn round_of(receipt: &Receipt) -> Round {
    Round(receipt.id.timestamp.0 >> 8)
}

/// Whether a key has made an event.
pub(super) enum Verdict {
    /// With this receipt, and this fingerprint of its contents.
    Delivered(Receipt, [u8; 4]),
    Undelivered,
    /// The world alone can tell. It has to remember all since this round, if there is one.
    Open(Option<Round>),
    /// Nobody can tell any more.
    Forgotten,
}

#[derive(Clone, Copy, Default)]
struct Use {
    /// No event of this client's calls is earlier. A key of another run's calls has none.
    since: Option<Round>,
    /// The least round that the program has recalled it with, and will again in its next run.
    recalled: Option<Round>,
    event: Option<(Receipt, [u8; 4])>,
    /// That event's world time, in periods.
    time: u64,
}

pub(super) struct Keys {
    client: PeerId,
    life_periods: u64,
    recent: BTreeMap<u64, Use>,
    /// Those, oldest first.
    order: VecDeque<u64>,
    /// All that it has used before those. To forget one would let its retry make a second event.
    spent: BTreeSet<u64>,
    /// For a client of topics: what a checkpoint remembers. It has been shown its own events since then.
    pub at_checkpoint: Option<(Clients, ReceiptChecksums)>,
}

impl Keys {
    pub fn new(client: PeerId, round_ms: u32) -> Self {
        let (recent, order, spent, at_checkpoint) = Default::default();
        let life_periods = LIFE_MS / u64::from(round_ms.max(1));
        Self { client, life_periods, recent, order, spent, at_checkpoint }
    }

    fn entry(&mut self, key: u64) -> &mut Use {
        if !self.recent.contains_key(&key) {
            self.order.push_back(key);
        }
        for old in self.order.drain(..self.order.len().saturating_sub(ROOM)) {
            self.spent.extend(self.recent.remove(&old).and_then(|it| it.since).map(|_| old));
        }
        self.recent.entry(key).or_default()
    }

    /// Notes that a call with this key may count from a round on. Returns whether it is the only such call.
    pub fn note_call(&mut self, key: Key, from: Round) -> bool {
        let Key::Chosen(key) = key else { return true };
        let since = &mut self.entry(key).since;
        since.replace(since.map_or(from, |it| it.min(from))).is_none()
    }

    /// Notes that an earlier run may have used this key from a round on.
    pub fn recall(&mut self, key: Key, since: Round) {
        self.note_call(key, since);
        let recalled = &mut self.entry(key.number()).recalled;
        *recalled = Some(recalled.map_or(since, |it| it.min(since)));
    }

    /// Whether the world has gone back to before the round that this key was recalled with. The next run would not
    /// look for an event that was made now, and would make another once the world has forgotten the key.
    pub fn is_early(&self, key: Key, head: Round) -> bool {
        self.recent.get(&key.number()).is_some_and(|it| it.recalled > Some(head))
    }

    /// Takes back the only call with this key, since that has made no event and never will.
    pub fn forget_call(&mut self, key: Key) {
        self.recent.entry(key.number()).and_modify(|it| it.since = None);
    }

    pub fn note_event(&mut self, key: u64, event: (Receipt, [u8; 4]), time: u64) {
        let entry = self.entry(key);
        (entry.event, entry.time) = (Some(event), time);
    }

    /// The events after this position may have been given up.
    pub fn go_back(&mut self, stands: Position) {
        for it in self.recent.values_mut() {
            it.event.take_if(|it| it.0.position > stands);
            it.time = if it.event.is_some() { it.time } else { 0 };
        }
        self.at_checkpoint = None;
    }

    /// Judges a key at the end of a round, by that round's ledger if there is one. World time is `now` periods.
    pub fn judge(&self, key: Key, now: u64, ledger: Option<&Ledger>, trust: &Trust) -> Verdict {
        let Key::Chosen(number) = key else { return Verdict::Undelivered };
        let Use { since, event, time, .. } = self.recent.get(&number).copied().unwrap_or_default();
        let at_checkpoint = self.at_checkpoint.as_ref().map(|it| (&it.0, &it.1));
        let (table, checksums) =
            ledger.map(|it| (&it.clients, &it.receipt_checksums)).or(at_checkpoint).unzip();
        let is_spent = self.spent.contains(&number)
            || ledger.is_some_and(|it| it.clients.is_spent(self.client, key));
        let listed = table.and_then(|it| it.receipt(self.client, key)).map(|(it, contents)| {
            let checksum = checksums.and_then(|all| all.at(it.position)).map(checksum_of_prefix);
            let place = trust.place(it.position, checksum);
            (Receipt { id: it.id, position: it.position, place }, contents)
        });
        // Another run's key may be used again once the world has forgotten it.
        let time = time.max(table.and_then(|it| it.time_of(self.client, key)).unwrap_or(0));
        let binds = match ledger {
            _ if since.is_some() || is_spent => true,
            Some(_) if listed.is_some() => true,
            _ => time + self.life_periods >= now,
        };
        let latest = listed.into_iter().chain(event).max_by_key(|it| it.0.position);
        match (latest, table) {
            (Some((receipt, contents)), _) if binds => Verdict::Delivered(receipt, contents),
            _ if is_spent => Verdict::Forgotten,
            (Some(_), _) if ledger.is_none() => Verdict::Open(since),
            (_, None) => Verdict::Open(since),
            // That is an old checkpoint's word, so the key may be free again.
            (_, Some(it)) if it.is_spent(self.client, key) => Verdict::Open(since),
            (_, Some(it)) if since.is_none_or(|from| it.remembers(key, from)) => {
                Verdict::Undelivered
            }
            (_, Some(_)) => Verdict::Forgotten,
        }
    }
}
