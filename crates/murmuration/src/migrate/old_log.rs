//! Reading the segments of an old log. They have today's frames, after a shorter header.

use std::path::{Path, PathBuf};

use murmuration_core::{Offer, Position, Record, Round};

use super::{blocks, invalid};
use crate::log::{Contents, FRAME_BYTES, Files, Header, Kind, Label, Place};
use crate::seam::Disk;
use crate::{FileError, LogError};

const HEADER_BYTES: usize = 20;
/// How a note that lists the snapshots begins, in format 6.
const SNAPSHOTS_NOTE: &[u8] = &[1, 3];

pub(super) struct OldLog {
    pub format: u32,
    /// The last round that was read, and world time at its end.
    pub end: Option<(Round, u64)>,
    path: PathBuf,
    /// The number and length of each segment that is yet to be read, the next one last.
    unread: Vec<(u64, u64)>,
    position: Option<Position>,
    /// The last record that lists snapshots.
    listing: Vec<u8>,
}

impl OldLog {
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let mut unread = Files::new(path.to_owned()).segments().map_err(FileError::at(path))?;
        unread.sort_unstable_by(|a, b| b.cmp(a));
        let first = *unread.last().ok_or_else(|| invalid(path, "it holds no log"))?;
        let problem = match Header::decode(&read(path, first)?) {
            Err(LogError::Version(format @ (3 | 5 | 6))) => {
                let (end, position, listing) = Default::default();
                return Ok(Self { format, end, path: path.to_owned(), unread, position, listing });
            }
            Ok(Some(_)) => "this log needs no migration; just start the peer".to_owned(),
            Ok(None) => "the log's first segment is damaged".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(invalid(path, problem))
    }

    /// Whether a snapshot is of this log's history. Format 6 began to list those. The list may lie in a checkpoint,
    /// behind a ledger that this release cannot read, so the hash is searched for.
    pub fn lists(&self, offer: &Offer) -> bool {
        self.format < 6 || self.listing.windows(offer.hash.len()).any(|it| it == offer.hash)
    }

    /// The gaps of the next segment, and its blocks that take a position, as today's records.
    pub fn next_segment(&mut self) -> Result<Option<Vec<Record>>, FileError> {
        let Some(segment) = self.unread.pop() else { return Ok(None) };
        let (bytes, mut records) = (read(&self.path, segment)?, Vec::new());
        let salt =
            bytes.get(12..).and_then(<[u8]>::first_chunk).map_or(0, |it| u32::from_le_bytes(*it));
        let place = |offset: usize| Place { salt, offset: offset as u64 };
        let body_at = |offset: usize| place(offset).body(bytes.get(offset..)?);
        let mut offset = HEADER_BYTES;
        while let Some(body) = body_at(offset) {
            if !body.is_empty() {
                records.extend(
                    self.take(body, body_at).ok_or_else(|| self.damage(segment.0, offset))?,
                );
            }
            offset += FRAME_BYTES + body.len();
        }
        // A crash can tear only the end of the last segment, and nothing after that says that it was synced.
        let was_synced = |at| place(at).synced(&bytes[at..]) > Some(offset as u64);
        let is_torn = self.unread.is_empty() && !(offset..bytes.len()).any(was_synced);
        if offset == bytes.len() || is_torn {
            Ok(Some(records))
        } else {
            Err(self.damage(segment.0, offset))
        }
    }

    /// Returns what there is to keep of a frame, or `None` if it makes no sense.
    fn take<'a>(
        &mut self,
        body: &'a [u8],
        body_at: impl Fn(usize) -> Option<&'a [u8]>,
    ) -> Option<Option<Record>> {
        let (label, contents) = Label::split(body)?;
        let block = match (label.kind, contents) {
            (Kind::Block, Contents::Whole(record)) => blocks::whole(self.format, record)?,
            (Kind::Block, Contents::Abridged(note, block)) => {
                let (_, Contents::Whole(note)) = Label::split(body_at(note.start as usize)?)?
                else {
                    return None;
                };
                blocks::abridged(self.format, block, note)?
            }
            (Kind::Gap, Contents::Whole(record)) => {
                return self.pass(label).and(Record::decode(record).ok()).map(Some);
            }
            (kind, Contents::Whole(record)) => {
                if kind == Kind::Checkpoint || record.starts_with(SNAPSHOTS_NOTE) {
                    self.listing = record.to_vec();
                }
                return Some(None);
            }
            (_, Contents::Abridged(..)) => return None,
        };
        self.pass(label)
            .filter(|()| (block.after(), block.through()) == (label.after, label.through))?;
        self.end = Some((label.last_round(), block.time().end + u64::from(label.repeats)));
        Some((label.through > label.after).then(|| Record::Block(block.into())))
    }

    /// Fails if positions are missing before a block or a gap.
    fn pass(&mut self, label: Label) -> Option<()> {
        self.position.replace(label.through).is_none_or(|it| it == label.after).then_some(())
    }

    fn damage(&self, segment: u64, offset: usize) -> FileError {
        let problem = format!(
            "the log is damaged, or has a part missing, at byte {offset} of segment {segment}; migrate another peer's directory"
        );
        invalid(&self.path, problem)
    }
}

fn read(path: &Path, (number, length): (u64, u64)) -> Result<Vec<u8>, FileError> {
    let mut bytes = vec![0; length as usize];
    Files::new(path.to_owned()).read(number, 0, &mut bytes).map_err(FileError::at(path))?;
    Ok(bytes)
}
