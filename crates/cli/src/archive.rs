//! What an archiving peer keeps besides its log, so that a replay can begin anywhere: every module, and some snapshots.
//!
//! Each snapshot is a file in `DIR/archive` that is named by its position. Its first line has its place and its hash.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use murmuration::{Bookmark, Bytes, Delivery, Node, Position, Stopped, write_whole};
use tracing::warn;

const FOLDER: &str = "archive";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// It keeps a snapshot once the log has grown by an event for so many of its bytes. They then take under half as
/// much room as the log.
const BYTES_PER_EVENT: u64 = 64;
/// So many events replay in a moment.
const LEAST_EVENTS: u64 = 5_000;

/// The snapshots that a data directory has archived.
pub struct Archive(PathBuf);

impl Archive {
    /// That of a data directory, which need not have one.
    pub fn of(data_dir: &Path) -> Self {
        Self(data_dir.join(FOLDER))
    }

    /// A peer goes on archiving until the folder is deleted, so that no start without the flag drops its history.
    pub(crate) fn exists(&self) -> bool {
        self.0.is_dir()
    }

    /// The position of the newest snapshot up to one.
    pub fn newest(&self, at_most: Position) -> Option<Position> {
        self.positions().filter(|it| *it <= at_most).max()
    }

    /// Those of all its snapshots, in any order.
    pub fn positions(&self) -> impl Iterator<Item = Position> + use<> {
        let files = fs::read_dir(&self.0).into_iter().flatten();
        files.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()).map(Position)
    }

    /// A snapshot with its place, unless its file is damaged.
    pub fn read(&self, position: Position) -> Option<(Bookmark, Bytes)> {
        let file = fs::read(self.path(position)).ok()?.into();
        Self::unpack(&file).filter(|it| it.0.position == position)
    }

    /// The same, given the contents of its file.
    pub fn unpack(file: &Bytes) -> Option<(Bookmark, Bytes)> {
        let end = file.iter().position(|it| *it == b'\n')?;
        let (place, hash) = str::from_utf8(&file[..end]).ok()?.split_once(' ')?;
        let (place, bytes) = (place.parse::<Bookmark>().ok()?, file.slice(end + 1..));
        (blake3::hash(&bytes).to_hex().as_str() == hash).then_some((place, bytes))
    }

    fn path(&self, position: Position) -> PathBuf {
        self.0.join(format!("{:020}", position.0))
    }

    /// Keeps it up to date on a thread of its own, until the peer stops.
    pub(crate) fn keep(self, node: Node) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        let run = move || {
            while let Ok(())
            | Err(Stopped::GivenUp(murmuration::GivenUp { needs_repair: false, .. })) =
                self.follow(&node)
            {}
        };
        std::thread::Builder::new().name("murmuration-archive".into()).spawn(run).map(drop)
    }

    /// Reads the whole log, and fetches the module of each activation. Returns if the log gains earlier events.
    fn follow(&self, node: &Node) -> Result<(), Stopped> {
        let (mut stream, first) = (node.subscribe(Position(0)), node.stats().log.retained_after);
        stream.allow_gaps();
        let (mut fetches, mut tried) = (std::collections::BTreeMap::new(), Position(0));
        while node.stats().log.retained_after >= first {
            let deadline = Instant::now() + LOOK_EVERY;
            while let Some(left) = deadline.checked_duration_since(Instant::now()) {
                if let Some(Delivery::Event(event)) = stream.next_timeout(left)?
                    && let Some(id) =
                        murmuration_game::activated_module(node.world(), &event.payload)
                {
                    fetches.entry(id).or_insert_with(|| node.fetch_module(id.0));
                }
            }
            fetches.retain(|_, it| it.try_take().is_none());
            if let Err(error) = self.keep_snapshot(node, &mut tried) {
                warn!("a snapshot was not archived: {error:#}");
            }
        }
        Ok(())
    }

    /// Copies the newest snapshot on which the game and the world agree, if that is due and past the last that it `tried`.
    fn keep_snapshot(&self, node: &Node, tried: &mut Position) -> anyhow::Result<()> {
        let is_new =
            |it: &murmuration::Offer| it.position > *tried && node.snapshots().contains(it);
        let Some(sealed) = node.status().sealed_snapshot.filter(is_new) else { return Ok(()) };
        *tried = sealed.position;
        let spacing = LEAST_EVENTS.max(u64::from(sealed.bytes) / BYTES_PER_EVENT);
        if self.newest(sealed.position).is_none_or(|it| sealed.position.since(it) >= spacing)
            && let Some(it) = node.own_snapshot(sealed.position + 1, false).wait()?
            && murmuration_game::is_snapshot(&it.bytes)
        {
            let line = format!("{} {}\n", it.bookmark(), blake3::hash(&it.bytes));
            write_whole(&self.path(it.position), &[line.as_bytes(), &it.bytes].concat(), true)?;
        }
        Ok(())
    }
}
