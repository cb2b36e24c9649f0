//! What a replay reads of a running peer: its snapshots, and its events.

use std::collections::VecDeque;
use std::path::Path;

use anyhow::{anyhow, bail};
use murmuration::client::Item;
use murmuration::{Bookmark, Bytes, Position};
use murmuration_cli::{Archive, Client, ClientError, GapItem, Item as Line, Items};

/// The newest sound snapshot of the game up to a position, among the peer's own and its archive's.
pub async fn snapshot(
    client: &Client,
    data: &Path,
    mut at_most: Position,
) -> anyhow::Result<Option<(Bookmark, Bytes)>> {
    let own =
        client.snapshot_at_most(at_most).await?.filter(|it| murmuration_game::is_snapshot(&it.1));
    let (archive, least) =
        (Archive::of(data), own.as_ref().map_or(Position(0), |it| it.0.position));
    while let Some(position) = archive.newest(at_most).filter(|it| *it > least) {
        match archive.read(position) {
            None => at_most = position - 1,
            found => return Ok(found),
        }
    }
    Ok(own)
}

/// The peer does not take a place, in these words.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

/// The peer's events and its clock.
pub struct Stream {
    items: Items,
    pub ready: VecDeque<Line>,
    /// The last that it has handed out.
    pub position: Position,
}

impl Stream {
    /// It waits for the first line, which may refuse the place.
    pub async fn open(client: &Client, after: Bookmark) -> anyhow::Result<Self> {
        let mut items = match client.events_and_time(after).await {
            Err(ClientError::Api { status: 409, problem }) => bail!(Refused(problem.message)),
            items => items?,
        };
        let ready = VecDeque::from(items.next().await?);
        if let Some(Line::Gap(GapItem::GivenUp { message, .. })) = ready.front() {
            bail!(Refused(message.clone()));
        }
        Ok(Self { items, ready, position: after.position })
    }

    /// There is none if the peer has nothing to deliver just now.
    pub async fn next(&mut self) -> anyhow::Result<Option<Item>> {
        loop {
            let Some(line) = self.ready.pop_front() else {
                self.ready = self.items.next().await?.into();
                continue;
            };
            match line {
                Line::Gap(GapItem::Lost { after, through, .. }) => bail!(
                    "this peer lacks the events after position {after} through {through}, or a snapshot past them to begin at. \
                     Go on from the cursor that --state prints, or replay at a peer that has run with --archive"
                ),
                Line::Gap(GapItem::GivenUp { message, .. }) => bail!(message),
                Line::Refusal(problem) => bail!(problem.message),
                Line::Heartbeat { .. } => return Ok(None),
                line => {
                    if let Some(item) = line.into_delivered().map_err(|it| anyhow!(it.message))? {
                        self.position = item.place.position;
                        return Ok(Some(item));
                    }
                }
            }
        }
    }
}
