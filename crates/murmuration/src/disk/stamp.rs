//! Recognising a data directory that has been copied, or restored from a backup.
//!
//! An old log looks like an intact one, so the evidence has to come from outside it. The file `stamp`
//! holds its own identity in the file system, which no copy keeps. It also names the key, the log and how
//! far that has been synced, which shows either of them that was restored alone. A *counter file* on
//! another volume holds the same, and shows a file system that was rolled back whole.
//!
//! Progress is written after the log's sync and is not synced itself. It can thus lag but never lead,
//! and no crash is taken for a copy. Both files are made anew every few seconds, so that a backup of
//! this very run shows when it is written into the existing files.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::FileError;
use crate::disk::secret_file::{if_present, link_target, sync_dir};
use crate::log::{EventMark, Progress, Writer};

const STAMP: &str = "stamp";
/// Less than a newcomer needs to get a seat, so no backup of a lone seat passes once it has company.
const RENEW_EVERY: Duration = Duration::from_secs(3);

/// A backup tool or a virus scanner can hold a file for a moment, which on Windows fails a renewal.
const RETRIES: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What the stamps say of a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Provenance {
    /// Its key was made here, and has never written to a log.
    Unused,
    /// Nothing shows that its log is not the latest.
    Original,
    /// It may be out of date.
    Copy,
}

/// Whether a key has written to a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usage {
    Never,
    /// It was made elsewhere, or the evidence is gone.
    Perhaps,
    Surely,
}

/// What a stamp or a counter file says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub writer: Writer,
    pub usage: Usage,
    /// Whether the run kept a counter file.
    pub is_counted: bool,
    pub progress: Progress,
    /// The last event that is known to be synced.
    pub last_event: EventMark,
}

impl Stamp {
    /// The stamp of a key that has just been drawn.
    pub fn unused(writer: Writer) -> Self {
        let (progress, last_event) = Default::default();
        Self { writer, usage: Usage::Never, is_counted: false, progress, last_event }
    }

    /// Eight little-endian numbers, of which the last is a checksum.
    fn encode(self, [index, born]: Identity) -> Vec<u8> {
        let Progress { lineage, segment, bytes } = self.progress;
        let flags = self.last_event.0 << 3 | (self.usage as u64) << 1 | u64::from(self.is_counted);
        let numbers = [self.writer.0, flags, lineage, segment, bytes, index, born];
        let mut encoded = numbers.map(u64::to_le_bytes).concat();
        encoded.extend(u64::from(crc32fast::hash(&encoded)).to_le_bytes());
        encoded
    }

    fn decode(encoded: &[u8]) -> Option<(Self, Identity)> {
        let numbers = Vec::from_iter(encoded.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let [writer, flags, lineage, segment, bytes, index, born, _] = numbers[..] else {
            return None;
        };
        let usage =
            *[Usage::Never, Usage::Perhaps, Usage::Surely].get((flags >> 1 & 3) as usize)?;
        let progress = Progress { lineage, segment, bytes };
        let (is_counted, last_event) = (flags & 1 == 1, EventMark(flags >> 3));
        let stamp = Self { writer: Writer(writer), usage, is_counted, progress, last_event };
        (stamp.encode([index, born]) == encoded).then_some((stamp, [index, born]))
    }

    /// Whether a log that has got this far has all that was stamped. It is `None` if it is empty.
    fn is_met_by(&self, log: Option<Progress>) -> bool {
        log.map_or(self.usage == Usage::Never, |log| log.includes(self.progress))
    }
}

/// The stamps that a start finds, as far as they speak of its key.
#[derive(Default)]
pub(crate) struct Evidence {
    pub own: Option<Stamp>,
    /// Whether the directory's stamp is the very file that was written.
    is_in_place: bool,
    counted: Option<Stamp>,
}

impl Evidence {
    /// Reads a directory's stamp. One that is missing, damaged or another key's vouches for nothing.
    pub fn read(dir: &Path, writer: Writer) -> Result<Self, FileError> {
        let found = read(&dir.join(STAMP))?.flatten().filter(|(it, _)| it.writer == writer);
        let is_in_place = found.is_some_and(|(_, is_in_place)| is_in_place);
        Ok(Self { own: found.map(|(stamp, _)| stamp), is_in_place, counted: None })
    }

    /// Adds a counter file. It fails if that cannot do the check that it was asked to.
    pub fn with_counter(self, path: &Path, writer: Writer) -> Result<Self, FileError> {
        let was_counted = self.own.is_some_and(|it| it.is_counted);
        let problem = match read(path)? {
            Some(Some((it, _))) if it.writer == writer => {
                return Ok(Self { counted: Some(it), ..self });
            }
            None | Some(Some(_)) if !was_counted => return Ok(self),
            None => "the counter file is missing, so check that its volume is mounted",
            Some(Some(_)) => "the counter file is another peer's, and each needs its own",
            Some(None) => "it is damaged, or no counter file",
        };
        let advice = "if this data directory is surely the latest, trust it for one start";
        Err(FileError::Invalid { path: path.to_owned(), problem: format!("{problem}; {advice}") })
    }

    /// Judges a directory whose log has got this far. It is `None` if the log is empty.
    pub fn judge(&self, log: Option<Progress>) -> Provenance {
        match self.is_in_place && self.all().all(|stamp| stamp.is_met_by(log)) {
            false => Provenance::Copy,
            true if log.is_none() => Provenance::Unused,
            true => Provenance::Original,
        }
    }

    /// Whether the key has written to a log, given how far this one has got.
    pub fn usage(&self, log: Option<Progress>) -> Usage {
        if log.is_some() || self.all().any(|stamp| stamp.usage == Usage::Surely) {
            return Usage::Surely;
        }
        if self.judge(log) == Provenance::Unused { Usage::Never } else { Usage::Perhaps }
    }

    pub fn all(&self) -> impl Iterator<Item = &Stamp> {
        self.own.iter().chain(&self.counted)
    }
}

/// The open stamp of a running peer, and its counter file.
pub(crate) struct Stamps {
    /// The counter is first, so that no stamp counts on one that is not there.
    files: Vec<Open>,
    stamp: Stamp,
    renewed: Instant,
}

struct Open {
    path: PathBuf,
    /// It is closed before it is replaced, as Windows wants.
    file: Option<File>,
    /// That of the file which this run last made.
    identity: Option<Identity>,
}

impl Stamps {
    /// Makes new stamps. The log must already record what the old ones showed.
    pub fn renew(dir: &Path, counter: Option<&Path>, stamp: Stamp) -> Result<Self, FileError> {
        let (stamp, renewed) = (Stamp { is_counted: counter.is_some(), ..stamp }, Instant::now());
        let paths = counter.map(Path::to_owned).into_iter().chain([dir.join(STAMP)]);
        let files = paths.map(|path| {
            let mut open = Open { path, file: None, identity: None };
            open.replace(stamp).map_err(FileError::at(&open.path)).map(|()| open)
        });
        Ok(Self { files: files.collect::<Result<_, _>>()?, stamp, renewed })
    }

    /// Takes an event that has been synced, for the next [`advance`](Self::advance) to record.
    pub fn note_event(&mut self, event: Option<EventMark>) {
        self.stamp.last_event = event.unwrap_or(self.stamp.last_event);
    }

    /// Records that the log is synced this far. Nothing may be confirmed after this has failed.
    pub fn advance(&mut self, progress: Progress) -> Result<(), FileError> {
        // A key must be durably known to have run before it can have published.
        let is_due = self.stamp.usage != Usage::Surely || self.renewed.elapsed() >= RENEW_EVERY;
        if is_due {
            self.renewed = Instant::now();
        }
        let stamp = Stamp { usage: Usage::Surely, progress, ..self.stamp };
        for open in &mut self.files {
            if is_due || !open.update(stamp) {
                open.replace_patiently(stamp).map_err(FileError::at(&open.path))?;
            }
        }
        self.stamp = stamp;
        Ok(())
    }
}

impl Open {
    /// Makes a new file, so that a backup which is poured into the old one shows too.
    fn replace(&mut self, stamp: Stamp) -> io::Result<()> {
        // The lock is on the directory that was here at the start, and not on one that has taken its place.
        if let Some([index, _]) = self.identity
            && let Some(named) = if_present(File::open(&self.path))?
            && identity(&named)?[0] != index
        {
            return Err(io::Error::other("it was replaced while the peer ran"));
        }
        self.file = None;
        // A link may have been changed, and the next start will follow it.
        let path = link_target(&self.path)?;
        let draft = path.with_added_extension("new");
        // A draft that a crash left may be in a backup, with this identity in it.
        if_present(fs::remove_file(&draft))?;
        let mut file = File::create(&draft)?;
        let fill = |file: &mut File| {
            let identity = identity(file)?;
            overwrite(file, stamp, identity).and_then(|()| file.sync_all()).map(|()| identity)
        };
        let drafted = fill(&mut file)?;
        fs::rename(&draft, &path)?;
        self.identity = Some(drafted);
        // On FAT, renaming a file can change its index.
        if cfg!(windows) {
            self.identity = Some(fill(&mut file)?);
        }
        sync_dir(&Path::new(".").join(&path).with_file_name("."))?;
        self.file = Some(file);
        Ok(())
    }

    fn replace_patiently(&mut self, stamp: Stamp) -> io::Result<()> {
        let mut outcome = self.replace(stamp);
        for _ in 0..RETRIES {
            if outcome.is_err() {
                std::thread::sleep(RETRY_AFTER);
                outcome = self.replace(stamp);
            }
        }
        outcome
    }

    /// Returns whether it worked.
    fn update(&mut self, stamp: Stamp) -> bool {
        let open = self.file.as_mut().zip(self.identity);
        open.is_some_and(|(file, identity)| overwrite(file, stamp, identity).is_ok())
    }
}

fn overwrite(file: &mut File, stamp: Stamp, identity: Identity) -> io::Result<()> {
    file.rewind()?;
    file.write_all(&stamp.encode(identity))
}

/// A file's number on its volume, and when it was made.
type Identity = [u64; 2];

/// An inode can be used again, so it takes the time of birth too. Where the file system keeps none, a new
/// file's last change stands in for that.
#[cfg(unix)]
fn identity(file: &File) -> io::Result<Identity> {
    use std::os::unix::fs::MetadataExt;
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    let changed = NO_BIRTH | metadata.ctime() as u64;
    Ok([metadata.ino(), born.map_or(changed, |born| born.as_nanos() as u64 & !NO_BIRTH)])
}

/// A file's index on its volume. Its time of birth is no use here: backup tools keep it, and under
/// Wine it moves with every write.
#[cfg(windows)]
fn identity(file: &File) -> io::Result<Identity> {
    Ok([winapi_util::file::information(file)?.file_index(), 0])
}

/// Marks a time as that of the last change, in seconds.
const NO_BIRTH: u64 = 1 << 63;

/// A stamp is changed only until it is renewed, and no tool that copies it can set the time of a change.
fn is_same_file([index, born]: Identity, now: Identity) -> bool {
    let life = if born & NO_BIRTH == 0 { 0 } else { RENEW_EVERY.as_secs() + 1 };
    index == now[0] && now[1].checked_sub(born).is_some_and(|age| age <= life)
}

/// What a file says if it is there and is a stamp, and whether it is the very file that was written.
fn read(path: &Path) -> Result<Option<Option<(Stamp, bool)>>, FileError> {
    let read = || {
        let (mut file, mut encoded) = (File::open(path)?, Vec::new());
        file.read_to_end(&mut encoded)?;
        let now = identity(&file)?;
        Ok(Stamp::decode(&encoded).map(|(stamp, written)| (stamp, is_same_file(written, now))))
    };
    if_present(read()).map_err(FileError::at(path))
}

#[cfg(test)]
mod tests {
    use super::Provenance::*;
    use super::*;

    const ME: Writer = Writer(1);

    fn at(segment: u64, bytes: u64) -> Progress {
        Progress { lineage: 7, segment, bytes }
    }

    fn judge(dir: &Path, log: Option<Progress>) -> Provenance {
        Evidence::read(dir, ME).unwrap().judge(log)
    }

    /// Stamps the directory as a start does.
    fn start(dir: &Path, log: Option<Progress>) -> Stamps {
        let usage = Evidence::read(dir, ME).unwrap().usage(log);
        let stamp = Stamp { usage, progress: log.unwrap_or(at(1, 16)), ..Stamp::unused(ME) };
        Stamps::renew(dir, None, stamp).unwrap()
    }

    #[test]
    fn a_key_is_unused_only_until_its_first_write_even_if_it_then_loses_its_log() {
        let dir = tempfile::tempdir().unwrap();
        let judge = |log| judge(dir.path(), log);
        assert_eq!(judge(None), Copy);
        Stamps::renew(dir.path(), None, Stamp::unused(ME)).unwrap();
        let mut stamps = start(dir.path(), None);
        assert_eq!(judge(None), Unused);
        stamps.advance(at(1, 90)).unwrap();
        assert_eq!(
            [None, Some(at(1, 89)), Some(at(1, 90)), Some(at(2, 0))].map(judge),
            [Copy, Copy, Original, Original]
        );
        drop(stamps);
        start(dir.path(), None);
        assert_eq!(judge(None), Copy);
    }

    #[test]
    fn an_earlier_runs_stamp_shows_when_it_is_written_into_the_present_one() {
        let dir = tempfile::tempdir().unwrap();
        let first_run = start(dir.path(), Some(at(1, 50)));
        let backup = fs::read(dir.path().join(STAMP)).unwrap();
        drop(first_run);
        start(dir.path(), Some(at(1, 90)));
        fs::write(dir.path().join(STAMP), backup).unwrap();
        assert_eq!(judge(dir.path(), Some(at(1, 50))), Copy);
    }

    #[test]
    fn a_stamp_vouches_for_no_other_key_and_no_other_log_however_long() {
        let dir = tempfile::tempdir().unwrap();
        Stamps::renew(dir.path(), None, Stamp::unused(Writer(2))).unwrap();
        assert_eq!(judge(dir.path(), None), Copy);
        start(dir.path(), Some(at(1, 50)));
        assert_eq!(judge(dir.path(), Some(Progress { lineage: 8, ..at(9, 900) })), Copy);
    }

    #[test]
    #[cfg(unix)]
    fn a_counter_file_behind_a_link_is_kept_where_that_leads() {
        let [dir, volume] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [link, counter] = [&dir, &volume].map(|it| it.path().join("counter"));
        std::os::unix::fs::symlink(&counter, &link).unwrap();
        let mut stamps = Stamps::renew(dir.path(), Some(&link), Stamp::unused(ME)).unwrap();
        stamps.advance(at(1, 90)).unwrap();
        assert!(link.is_symlink());
        assert_eq!(read(&counter).unwrap().flatten().unwrap().0.progress, at(1, 90));

        let moved = volume.path().join("moved");
        fs::remove_file(&link).and_then(|()| std::os::unix::fs::symlink(&moved, &link)).unwrap();
        stamps.renewed -= RENEW_EVERY;
        stamps.advance(at(1, 99)).unwrap();
        assert_eq!(read(&moved).unwrap().flatten().unwrap().0.progress, at(1, 99));
    }

    #[test]
    fn a_stamp_with_any_bit_flipped_vouches_for_nothing() {
        let dir = tempfile::tempdir().unwrap();
        start(dir.path(), Some(at(1, 50)));
        let sound = fs::read(dir.path().join(STAMP)).unwrap();
        for bit in 0..8 * sound.len() {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(Stamp::decode(&flipped).is_none());
        }
    }

    #[test]
    fn without_a_time_of_birth_a_file_that_changed_after_its_renewal_was_due_is_another() {
        let is_same = |age: u64| is_same_file([5, NO_BIRTH | 100], [5, NO_BIRTH | (100 + age)]);
        assert_eq!([0, 4, 5, 3600].map(is_same), [true, true, false, false]);
    }
}
