//! `murmuration game replay`: plays a stretch of a peer's log through the world's rules again.
//!
//! The events come through the running peer's API, since only that peer can tell which of them stand.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use murmuration::client::Item;
use murmuration::{Bookmark, Bytes, Delivery, Position, Recovered, Topic, World, WorldFile};
use murmuration_cli::{Addresses, Client};
use murmuration_game::{Chronicle, Module, ModuleId, Point};

use super::past::{Refused, Stream, snapshot};
use super::witness::Witness;
use super::write_out;

/// How long a peer's own game may take to catch up, as after a restart.
const PATIENCE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Lines are written once there are so many bytes of them, and before any wait.
const CHUNK_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct Replay {
    /// The data directory of a running peer
    #[arg(long, value_name = "DIR", env = "MURMURATION_DATA")]
    data: PathBuf,

    /// Begin after this position, place or line's cursor [default: the world's beginning]
    #[arg(long, value_name = "PLACE")]
    after: Option<Point>,

    /// End with this position, place or line's cursor [default: now]
    #[arg(long, value_name = "PLACE")]
    through: Option<Point>,

    /// Print only the state at the end, or its part at a path such as land/7
    #[arg(long, value_name = "PATH", num_args = 0..=1, default_missing_value = "", conflicts_with_all = ["after", "follow"])]
    state: Option<String>,

    /// Go on with new events, and never end
    #[arg(long, conflicts_with = "through")]
    follow: bool,

    /// The topic to replay, if the game has topics [default: its first]
    #[arg(long)]
    topic: Option<Topic>,
}

/// How far the peer had got when the replay began.
struct Reach {
    head: Position,
    /// The position of the owner's last rescue.
    rescued_at: Position,
}

impl Replay {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = Client::open(&self.data, None)?;
        let path = Addresses::read(&self.data)?.world.context("this peer's world has no file")?;
        let (world, reach) = (WorldFile::load(&path)?.world, reach(&client).await?);
        for point in self.after.iter().chain(&self.through) {
            check(&client, *point, reach.head).await?;
        }
        let end = self.through.map_or(reach.head, Point::position);
        let after = match self.state {
            Some(_) => Point::Place(end.into()),
            None => self.after.unwrap_or(Point::Place(Bookmark::default())),
        };
        let (recoveries, mut known_until) = recoveries_until(&client).await?;
        let (replay, mut stream) =
            self.origin(&client, (&world, &recoveries), after.position(), &reach).await?;
        let mut out = Vec::new();
        let mut chronicle = Chronicle::open(replay, after, self.through, &mut out)?;
        let mut witness = Witness::new(&client, &self.data, chronicle.position()).await?;
        while !chronicle.is_over() {
            if (stream.ready.is_empty() || out.len() >= CHUNK_BYTES) && !self.print(&mut out)? {
                return Ok(());
            }
            let item = stream.next().await?;
            if item.as_ref().is_some_and(|it| it.time >= known_until) {
                let recoveries;
                (recoveries, known_until) = recoveries_until(&client).await?;
                chronicle.follow(recoveries)?;
            }
            let has_all_events = !self.follow && chronicle.position() >= end;
            match item {
                Some(item) if has_all_events && self.through.is_none() => {
                    // This fires the timers that the peer has passed, and no later event.
                    let (time, place) = (item.time, chronicle.position().into());
                    chronicle
                        .take(&Item { delivery: Delivery::Time(time), time, place }, &mut out)?;
                    break;
                }
                Some(item) => {
                    chronicle.take(&item, &mut out)?;
                    witness.see(&chronicle).await?;
                    // The time comes only when the peer has nothing else.
                    if has_all_events && matches!(item.delivery, Delivery::Time(_)) {
                        break;
                    }
                }
                None if has_all_events => break,
                None => {}
            }
        }
        ensure!(
            self.through.is_none() || chronicle.is_over(),
            "this peer has yet to reach what --through names, or a recovery has given that up"
        );
        chronicle.check_cursor()?;
        self.print(&mut out)?;
        let Some(path) = &self.state else { return Ok(()) };
        let json = chronicle.state_at(&murmuration_cli::state_path(path)).with_context(|| {
            format!(
                "the state has nothing at {path:?} at position {}; a path is like land/7/owner",
                chronicle.position()
            )
        })?;
        Ok(write_out(&Bytes::from(json)).map(drop)?)
    }

    /// Returns whether the output still has a reader.
    fn print(&self, lines: &mut Vec<u8>) -> std::io::Result<bool> {
        let lines = std::mem::take(lines);
        if self.state.is_some() { Ok(true) } else { write_out(&lines) }
    }

    /// The game at the latest snapshot up to a position that it can go on from, or else at the beginning, and its events.
    async fn origin(
        &self,
        client: &Client,
        (world, recoveries): (&World, &[Recovered]),
        mut at_most: Position,
        reach: &Reach,
    ) -> anyhow::Result<(murmuration_game::Replay, Stream)> {
        loop {
            let data = self.data.clone();
            let modules = move |id| module(&data, id);
            let mut replay = murmuration_game::Replay::new(
                Module::load,
                world,
                self.topic.clone(),
                Box::new(modules),
            );
            replay.follow(recoveries.to_vec())?;
            let (place, bytes) = snapshot(client, &self.data, at_most).await?.unzip();
            let place = place.unwrap_or_default();
            let mut stream = match Stream::open(client, place).await {
                // A recovery may have given up an archived snapshot.
                Err(error) if bytes.is_some() && error.is::<Refused>() => {
                    at_most = place.position - 1;
                    continue;
                }
                stream => stream?,
            };
            bytes.iter().try_for_each(|it| replay.restore(it))?;
            if reach.rescued_at <= place.position {
                return Ok((replay, stream));
            }
            while stream.position < reach.rescued_at {
                stream.next().await?.iter().for_each(|it| replay.foresee(it));
            }
            match replay.first_rescue().filter(|it| *it < place.position) {
                Some(base) => at_most = base,
                None => return Ok((replay, Stream::open(client, place).await?)),
            }
        }
    }
}

/// A module from the peer's disk. The peer fetches one that it has skipped, or has yet to get.
fn module(data: &Path, id: ModuleId) -> Option<Bytes> {
    let stored = || murmuration::stored_module(data, id.0).ok()?;
    let fetch = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        runtime.block_on(async { Client::open(data, None).ok()?.fetch_module(id.0).await.ok() })
    };
    // The rules cannot wait for this thread's runtime, within which they run.
    stored()
        .or_else(|| std::thread::scope(|it| it.spawn(fetch).join().ok()?).and_then(|()| stored()))
}

/// Waits until the peer's own game has caught up, since only that knows of every rescue.
async fn reach(client: &Client) -> anyhow::Result<Reach> {
    let (start, mut head) = (Instant::now(), None);
    loop {
        let status = client.status().await?;
        let game = status.game.context(
            "this world has no module of rules, so read its events with `murmuration tail`",
        )?;
        let head = Position(*head.get_or_insert(status.position));
        let is_stuck = matches!(&*game.state, "rules" | "desync") && start.elapsed() >= PATIENCE;
        if game.module.is_some() && (game.position >= head.0 || is_stuck) {
            return Ok(Reach {
                head: head.min(Position(game.position)),
                rescued_at: Position(game.rescued_at),
            });
        }
        ensure!(
            start.elapsed() < PATIENCE && game.state != "stopped",
            "this peer's game is not ready: {}",
            game.reason
        );
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// The world's recoveries, and a time before which it has had no others.
async fn recoveries_until(client: &Client) -> anyhow::Result<(Vec<Recovered>, Duration)> {
    let status = client.status().await?;
    let game = status.game.context("this peer's game has stopped")?;
    Ok((game.recoveries, Duration::from_millis(status.time_ms)))
}

/// Refuses a point that the peer knows to be of another history, or has yet to reach.
async fn check(client: &Client, point: Point, head: Position) -> anyhow::Result<()> {
    if let Point::Place(place) = point
        && (place.history.is_some() || place.checksum.is_some())
    {
        Stream::open(client, Bookmark { time_ms: 0, ..place }).await?;
    }
    let position = point.position();
    ensure!(
        position <= head,
        "this peer's game has reached only position {head}, and not {position}. It is behind, or a recovery has given that up"
    );
    Ok(())
}
