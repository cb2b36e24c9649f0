//! Compares a replay with each snapshot of its peer that it passes, so that it cannot tell a false past without a word.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::bail;
use murmuration::Position;
use murmuration_cli::{Archive, Client, SnapshotReport};
use murmuration_game::{Chronicle, Passed};

use super::past::{Refused, Stream, snapshot};

/// How often a long replay asks which snapshots its peer has taken since.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A replay that follows its peer gets to a snapshot's position before the peer has stored that. It keeps so many states.
const MOST_AWAITED: usize = 16;

pub struct Witness<'a> {
    client: &'a Client,
    data: &'a Path,
    /// The peer's snapshots that the replay has yet to pass. An archived one has no hash here.
    ahead: BTreeMap<Position, Option<String>>,
    /// The states of which the peer will take snapshots.
    awaited: VecDeque<Passed>,
    position: Position,
    asked: Instant,
}

impl<'a> Witness<'a> {
    /// For a replay that begins at this position.
    pub async fn new(
        client: &'a Client,
        data: &'a Path,
        position: Position,
    ) -> anyhow::Result<Self> {
        let archived = Archive::of(data).positions().filter(|it| *it > position);
        let (ahead, awaited) = (archived.map(|it| (it, None)).collect(), VecDeque::new());
        let mut it = Self { client, data, ahead, awaited, position, asked: Instant::now() };
        it.ask().await?;
        Ok(it)
    }

    /// Call this after each item.
    pub async fn see(&mut self, chronicle: &Chronicle) -> anyhow::Result<()> {
        self.position = chronicle.position();
        if let Some(hash) = self.ahead.remove(&self.position) {
            if let Some(passed) = chronicle.passed() {
                self.compare(&passed, hash).await?;
            }
        } else if chronicle.is_snapshot_due() {
            self.awaited.truncate(MOST_AWAITED - 1);
            chronicle.passed().into_iter().for_each(|it| self.awaited.push_front(it));
        }
        if !self.awaited.is_empty() && self.asked.elapsed() >= ASK_EVERY {
            self.ask().await?;
        }
        Ok(())
    }

    async fn ask(&mut self) -> anyhow::Result<()> {
        self.asked = Instant::now();
        for SnapshotReport { position, hash, .. } in self.client.status().await?.snapshots {
            let position = Position(position);
            let index = self.awaited.iter().position(|it| it.position() == position);
            if let Some(passed) = index.and_then(|it| self.awaited.remove(it)) {
                self.awaited.retain(|it| it.position() > position);
                self.compare(&passed, Some(hash)).await?;
            } else if position > self.position {
                self.ahead.insert(position, Some(hash));
            }
        }
        Ok(())
    }

    async fn compare(&self, passed: &Passed, hash: Option<String>) -> anyhow::Result<()> {
        let (position, (bytes, offer)) = (passed.position(), passed.snapshot());
        let own = offer.map(|it| SnapshotReport::from(it).hash);
        if hash.is_some() && hash == own {
            return Ok(());
        }
        let other = snapshot(self.client, self.data, position).await?;
        let Some((place, _)) = other.filter(|it| it.0.position == position && it.1 != bytes) else {
            return Ok(());
        };
        match Stream::open(self.client, place).await {
            // A recovery has given that snapshot up.
            Err(error) if error.is::<Refused>() => Ok(()),
            Err(error) => Err(error),
            Ok(_) => bail!(
                "this replay has another state at position {position} than the peer's snapshot, so do not rely on its lines. \
                 Replay at another peer, or begin past that snapshot with --after {position}"
            ),
        }
    }
}
