//! Reading the segments of an old log. They have today's frames, after a shorter header.

use std::path::{Path, PathBuf};

use murmuration_core::{Ending, HistoryId, Offer, Position, Record};

use super::old_checkpoint::OldCheckpoint;
use super::old_histories::OldHistories;
use super::{blocks, invalid};
use crate::log::{Contents, FRAME_BYTES, Files, Header, Kind, Label, Place};
use crate::seam::Disk;
use crate::{FileError, LogError};

const HEADER_BYTES: usize = 20;
/// How a note that lists the snapshots begins, in format 6.
const SNAPSHOTS_NOTE: &[u8] = &[1, 3];
/// The same for a note of a recovery.
const RECOVERY_NOTE: &[u8] = &[1, 4];

pub(super) struct OldLog {
    format: u32,
    pub histories: OldHistories,
    /// The history that its own rounds are of.
    history: HistoryId,
    /// How things stand after the last round that was read.
    ending: Option<Ending>,
    /// The last position that a block had, and the start of that block's chain.
    last_event: Option<(Position, [u8; 4])>,
    path: PathBuf,
    /// The number and length of each segment that is yet to be read, the next one last.
    unread: Vec<(u64, u64)>,
    /// The segment and the offset at which the last whole frame ends.
    reached: (u64, u64),
    synced: Option<(u64, u64)>,
    position: Option<Position>,
    /// The last record that lists snapshots.
    listing: Vec<u8>,
}

impl OldLog {
    /// The format of the log in a folder, if it is one that migrates.
    pub fn format(path: &Path) -> Result<u32, FileError> {
        let first = segments(path)?.pop().ok_or_else(|| invalid(path, "it holds no log"))?;
        let problem = match Header::decode(&read(path, first)?) {
            Err(LogError::Version(format @ (3 | 5 | 6))) => return Ok(format),
            Ok(Some(_)) => "this log needs no migration; just start the peer".to_owned(),
            Ok(None) => "the log's first segment is damaged".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(invalid(path, problem))
    }

    /// `synced` is the segment and the length that the log is known to have reached.
    pub fn open(
        path: &Path,
        format: u32,
        synced: Option<(u64, u64)>,
        histories: OldHistories,
    ) -> Result<Self, FileError> {
        let (history, ending, last_event, reached, position, listing) = Default::default();
        let (unread, path) = (segments(path)?, path.to_owned());
        Ok(Self {
            format,
            histories,
            history,
            ending,
            last_event,
            path,
            unread,
            reached,
            synced,
            position,
            listing,
        })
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
        if !matches!(Header::decode(&bytes), Err(LogError::Version(it)) if it == self.format) {
            // A crash can tear a header only before anything follows it.
            let is_torn = self.unread.is_empty() && bytes.len() <= HEADER_BYTES;
            return if is_torn { Ok(None) } else { Err(self.damage(segment.0, 0)) };
        }
        let salt = u32::from_le_bytes(*bytes[12..].first_chunk().expect("the header is whole"));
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
            self.reached = (segment.0, offset as u64);
            Ok(Some(records))
        } else {
            Err(self.damage(segment.0, offset))
        }
    }

    /// Where the log ends, once all of it is read, if it is whole and of the history that stands.
    pub fn ending(&self) -> Result<Ending, FileError> {
        if Some(self.reached) < self.synced {
            return Err(self.damage(self.reached.0, self.reached.1 as usize));
        }
        let ending = self.ending.clone().ok_or_else(|| {
            invalid(&self.path, "it has no checkpoint; migrate another peer's directory")
        })?;
        let stands = self.histories.stands_through(self.history);
        if stands < ending.position {
            let problem = format!(
                "the owner's recovery has given up its events after position {stands}; \
                 migrate the directory of a peer that went on"
            );
            return Err(invalid(&self.path, problem));
        }
        let last_event = self.last_event.filter(|it| it.0 == ending.position).map(|it| it.1);
        Ok(Ending { last_event, ..ending })
    }

    /// Returns what there is to keep of a frame, or `None` if it makes no sense.
    fn take<'a>(
        &mut self,
        body: &'a [u8],
        body_at: impl Fn(usize) -> Option<&'a [u8]>,
    ) -> Option<Option<Record>> {
        let (label, contents) = Label::split(body)?;
        let (block, recovery) = match (label.kind, contents) {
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
                if kind == Kind::Checkpoint || record.starts_with(RECOVERY_NOTE) {
                    self.histories.hear(record);
                }
                if kind == Kind::Checkpoint {
                    self.pass_checkpoint(label, record)?;
                }
                return Some(None);
            }
            (_, Contents::Abridged(..) | Contents::Terse(..)) => return None,
        };
        self.pass(label)
            .filter(|()| (block.after(), block.through()) == (label.after, label.through))?;
        self.pass_recovery(recovery)?;
        // A log that retention has cut can have blocks before its first checkpoint.
        if let Some(ending) = &mut self.ending {
            (ending.round, ending.position) = (label.last_round(), label.through);
            ending.time = block.time().end + u64::from(label.repeats);
            for (player, has_joined) in block.presence() {
                ending.present.remove(player);
                ending.present.extend(has_joined.then_some(player));
            }
        }
        if label.through == label.after {
            return Some(None);
        }
        self.last_event = block.chain.first_chunk().map(|&it| (label.through, it));
        Some(Some(Record::Block(block.into())))
    }

    /// A checkpoint has what the log lacks of the rounds before it.
    fn pass_checkpoint(&mut self, label: Label, record: &[u8]) -> Option<()> {
        // Before format 6 there was no presence, and world time was the round.
        let (Label { round, through: position, .. }, present) = (label, Default::default());
        let mut ending = Ending { round, position, time: round.0, present, last_event: None };
        if self.format >= 6 {
            let (old, _) = postcard::take_from_bytes::<OldCheckpoint>(record).ok()?;
            (ending.time, ending.present) = (old.time, old.present());
            self.pass_recovery(old.last_recovery())?;
        }
        self.ending = Some(ending);
        Some(())
    }

    /// Formats before 6 give a history no name.
    fn pass_recovery(&mut self, parcel: Option<&[u8]>) -> Option<()> {
        if let Some(parcel) = parcel.filter(|_| self.format >= 6) {
            self.history = self.histories.hear(parcel)?;
        }
        Some(())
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

/// The number and length of each segment, the first one last.
fn segments(path: &Path) -> Result<Vec<(u64, u64)>, FileError> {
    let mut all = Files::new(path.to_owned()).segments().map_err(FileError::at(path))?;
    all.sort_unstable_by(|a, b| b.cmp(a));
    Ok(all)
}

fn read(path: &Path, (number, length): (u64, u64)) -> Result<Vec<u8>, FileError> {
    let mut bytes = vec![0; length as usize];
    Files::new(path.to_owned()).read(number, 0, &mut bytes).map_err(FileError::at(path))?;
    Ok(bytes)
}
