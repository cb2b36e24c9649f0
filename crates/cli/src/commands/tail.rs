//! `murmuration tail`.

use std::time::Duration;

use anyhow::bail;
use murmuration::{Bookmark, HistoryId, Position};
use murmuration_cli::{Client, ClientError, GapItem, Item, Problem};

use super::{Output, Peer};

/// How many past events come first when no start is given, as with `tail -f`.
const RECENT_EVENTS: u64 = 10;
const RECONNECT: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// Start after this place, as `--json` prints it, or position; 0 is the very beginning [default: the last 10 events]
    #[arg(long, value_name = "PLACE")]
    after: Option<Bookmark>,

    /// The history that the position was read in, as `--json` prints it
    #[arg(long, value_name = "HISTORY", requires = "after")]
    history: Option<u64>,

    /// The checksum of that position, likewise; with it, other events up to there are an error
    #[arg(long, value_name = "CHECKSUM", requires = "after")]
    checksum: Option<u32>,

    /// Start from this cursor in the peer, and move it as events are printed
    #[arg(long, value_name = "NAME")]
    cursor: Option<String>,

    /// Go on past events that the peer no longer has. Otherwise their gap is printed, and is an error
    #[arg(long)]
    allow_gaps: bool,

    /// Stop after this many events
    #[arg(long, short = 'n', value_name = "N")]
    count: Option<u64>,

    #[command(flatten)]
    peer: Peer,
}

struct Progress {
    after: Bookmark,
    /// The peer has confirmed that the cursor need not move for anything up to here.
    committed: Position,
    /// That of the cursor when it was read.
    generation: u32,
    events_left: u64,
    /// The position after which printing is yet to start, if the user named none.
    recent: Option<Position>,
}

impl Args {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let mut client = self.peer.client()?;
        let (after, generation) = self.start(&client).await?;
        let recent = (self.after.is_none() && self.cursor.is_none()).then_some(after.position);
        let events_left = self.count.unwrap_or(u64::MAX);
        let mut progress =
            Progress { after, committed: after.position, generation, events_left, recent };
        loop {
            match self.follow(&client, &mut progress, output).await {
                Err(error) if matches!(error.downcast_ref(), Some(ClientError::NoAnswer(_))) => {
                    eprintln!(
                        "lost the peer; will resume after position {}",
                        progress.after.position
                    );
                    client = self.reconnect().await;
                }
                done => return done,
            }
        }
    }

    async fn start(&self, client: &Client) -> anyhow::Result<(Bookmark, u32)> {
        let status = client.status().await?;
        let recent = status.position.saturating_sub(RECENT_EVENTS).max(status.retained_after);
        let recent = Bookmark::new(Position(recent), HistoryId(status.history));
        let history = self.history.map(HistoryId);
        let after = self.after.map(|it| it.with(history, self.checksum)).transpose()?;
        let Some(name) = &self.cursor else { return Ok((after.unwrap_or(recent), 0)) };
        let (stored, generation) = client.cursor(name).await?;
        Ok((stored.or(after).unwrap_or_default(), generation))
    }

    async fn follow(
        &self,
        client: &Client,
        progress: &mut Progress,
        output: Output,
    ) -> anyhow::Result<()> {
        self.commit(client, progress).await?;
        // A gap before the events that it is to print does no harm.
        let allow_gaps = self.allow_gaps || progress.recent.is_some();
        let mut stream = client.events_with(progress.after, allow_gaps).await;
        // Once a folder was trusted, positions are refused without their checksums. So they are read up to.
        if let Err(ClientError::Api { problem, .. }) = &stream
            && progress.recent.is_some()
            && let Some(stands) =
                problem.stands.or((problem.error == "checksum_needed").then_some(0))
        {
            let earlier = Bookmark { position: Position(stands), ..progress.after };
            stream = client.events_with(earlier, allow_gaps).await;
        }
        let mut stream = stream?;
        while progress.events_left > 0 {
            for item in stream.next().await? {
                if let Item::Gap(GapItem::GivenUp { message, .. })
                | Item::Refusal(Problem { message, .. }) = item
                {
                    bail!(message);
                }
                let position = item.resume_after().map(|it| it.position);
                let is_old = position.zip(progress.recent).is_some_and(|(it, start)| it <= start);
                let Some(text) = describe(&item).filter(|_| progress.events_left > 0 && !is_old)
                else {
                    continue;
                };
                // As in `murmuration tail | head`: the reader has all that it wants.
                if !output.offer(&item, text)? {
                    return Ok(());
                }
                if let Item::Gap(GapItem::Lost { through, .. }) = item
                    && !self.allow_gaps
                {
                    // The cursor stays before the gap.
                    self.commit(client, progress).await?;
                    bail!(
                        "events up to position {through} are missing; pass --allow-gaps to go on without them"
                    );
                }
                progress.recent.take_if(|_| position.is_some());
                progress.after = item.resume_after().unwrap_or(progress.after);
                progress.events_left -= u64::from(matches!(item, Item::Event { .. }));
            }
            self.commit(client, progress).await?;
        }
        Ok(())
    }

    async fn commit(&self, client: &Client, progress: &mut Progress) -> anyhow::Result<()> {
        if let Some(name) = &self.cursor
            && progress.after.position > progress.committed
        {
            client.commit(name, progress.after, progress.generation).await?;
            progress.committed = progress.after.position;
        }
        Ok(())
    }

    /// A restarted peer may have a new port, so its directory is read again.
    async fn reconnect(&self) -> Client {
        loop {
            tokio::time::sleep(RECONNECT).await;
            let Ok(client) = self.peer.client() else { continue };
            if !matches!(client.status().await, Err(ClientError::NoAnswer(_))) {
                return client;
            }
        }
    }
}

/// Payloads come from strangers, so nothing in them reaches a terminal unescaped.
fn describe(item: &Item) -> Option<String> {
    Some(match item {
        Item::Event { position, broadcaster, topic, payload, .. } => {
            let shown = |bytes: &[u8]| match str::from_utf8(bytes) {
                Ok(text) if !text.contains(murmuration_game::Line::forbids) => text.to_owned(),
                _ => bytes.escape_ascii().to_string(),
            };
            let topic = topic.as_ref().map(|it| format!("[{}] ", shown(it.to_string().as_bytes())));
            let (topic, text) = (topic.unwrap_or_default(), shown(&payload.0));
            format!("{position:>8}  {broadcaster:.8}  {topic}{text}")
        }
        Item::Presence { position, peer, joined, .. } => {
            format!("{position:>8}  {peer:.8}  ({})", if *joined { "joined" } else { "left" })
        }
        Item::Desync { message, .. } => format!("  desync            {message}"),
        Item::Gap(GapItem::Late { message, .. }) => format!("     gap  late      {message}"),
        Item::Gap(GapItem::Lost { message, .. }) => format!("     gap  lost      {message}"),
        Item::Gap(GapItem::GivenUp { .. })
        | Item::Refusal(_)
        | Item::Time { .. }
        | Item::Heartbeat { .. }
        | Item::Unknown => return None,
    })
}
