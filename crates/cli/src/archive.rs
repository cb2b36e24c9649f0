//! What an archiving peer keeps besides its log, so that a replay can begin anywhere: every module, and some snapshots.
//!
//! Each snapshot is a file in `DIR/archive` that is named by its position. Its first line has its place and its hash.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use murmuration::{
    Bookmark, Bytes, Delivery, Gap, Node, Position, Stopped, Subscription, create_private_dir,
    stored_module, write_whole,
};
use tracing::warn;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The pause after a failed read doubles up to this. A guess.
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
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
        Self(data_dir.join(murmuration::ARCHIVE))
    }

    /// A peer goes on archiving until the folder is deleted, so that no start without the flag drops its history.
    /// That holds too if the disk cannot tell.
    pub(crate) fn exists(&self) -> bool {
        use std::io::ErrorKind::{NotADirectory, NotFound};
        let is_absent = |it: std::io::Error| matches!(it.kind(), NotFound | NotADirectory);
        fs::metadata(&self.0).map_or_else(|it| !is_absent(it), |it| it.is_dir())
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
    pub(crate) fn keep(self, node: Node) -> anyhow::Result<()> {
        create_private_dir(&self.0)?;
        std::thread::Builder::new()
            .name("murmuration-archive".into())
            .spawn(move || self.run(&node))?;
        Ok(())
    }

    fn run(&self, node: &Node) {
        let (mut stopped, mut reader, mut tried) = (node.stopped(), Reader::default(), Position(0));
        let (mut fetches, mut pause, mut due) = (BTreeMap::new(), LOOK_EVERY, Instant::now());
        while stopped.try_take().is_none() {
            if Instant::now() < due {
                std::thread::sleep(LOOK_EVERY);
            } else if let Err(error) = reader.read(node) {
                if let Stopped::Unreadable(_) = error {
                    warn!("the archive reads the log again in {pause:?}: {error}");
                } else {
                    (reader.place, reader.gaps) = Default::default();
                }
                reader.streams.clear();
                (due, pause) = (Instant::now() + pause, LONGEST_PAUSE.min(2 * pause));
                continue;
            }
            for &hash in &reader.modules {
                fetches.entry(hash).or_insert_with(|| node.fetch_module(hash));
            }
            // One that has come may not have been written.
            for (hash, _) in fetches.extract_if(.., |_, it| it.try_take().is_some()) {
                if matches!(stored_module(&node.options().data_dir, hash), Ok(Some(_))) {
                    reader.modules.remove(&hash);
                }
            }
            if let Err(error) = self.keep_snapshot(node, &mut tried) {
                warn!("a snapshot was not archived: {error:#}");
            }
        }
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

/// Reads the whole log for its activations, and any part of it that comes later.
#[derive(Default)]
struct Reader {
    place: Bookmark,
    /// The lost gaps that it has passed, by their ends, each with the place before it.
    gaps: BTreeMap<Position, Bookmark>,
    /// A stream of all that is new, and then one of each gap that is being read again. Each has its end.
    streams: Vec<(Subscription, Position)>,
    /// How much the log had fetched when those began.
    fetched: u64,
    /// The modules that were activated, until they are on the disk.
    modules: BTreeSet<[u8; 32]>,
}

impl Reader {
    /// Reads for a moment.
    fn read(&mut self, node: &Node) -> Result<(), Stopped> {
        let fetched = node.stats().log.fetched;
        if self.streams.is_empty() || (self.streams.len() == 1 && self.fetched != fetched) {
            let gaps = self.gaps.iter().map(|(&end, &place)| (place, end));
            let open = |(place, end): (Bookmark, Position)| {
                let mut stream = node.subscribe(place);
                stream.allow_gaps();
                (stream, end)
            };
            let all = [(self.place, Position(u64::MAX))].into_iter().chain(gaps);
            (self.streams, self.fetched) = (all.map(open).collect(), fetched);
        }
        let deadline = Instant::now() + LOOK_EVERY;
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let (stream, _) = self.streams.last_mut().expect("the first has no end");
            let (from, delivery, to) =
                (stream.bookmark(), stream.next_timeout(left)?, stream.bookmark());
            delivery.iter().for_each(|it| self.pass(node, from, it, to));
            self.streams.pop_if(|(_, end)| to.position >= *end);
        }
        Ok(())
    }

    /// Takes a delivery, which has moved a stream from one place to another.
    fn pass(&mut self, node: &Node, from: Bookmark, delivery: &Delivery, to: Bookmark) {
        // The rest of a gap that is being read again begins here.
        if let Some((&end, start)) = self.gaps.range_mut(from.position + 1..).next()
            && start.position <= from.position
        {
            *start = to;
            if to.position >= end {
                self.gaps.remove(&end);
            }
        }
        match delivery {
            Delivery::Event(event) => self.modules.extend(
                murmuration_game::activated_module(node.world(), &event.payload).map(|it| it.0),
            ),
            Delivery::Gap(Gap::Lost { through, .. }) => drop(self.gaps.insert(*through, from)),
            _ => {}
        }
        if to.position > self.place.position {
            self.place = to;
        }
    }
}

#[cfg(test)]
mod tests;
