//! The bytes of a segment: a header, then frames. All numbers are little-endian.
//!
//! ```text
//! header  "MRMRLOG\n" | format u32 | salt u32 | checksum u32 | writer u64 | lineage u64 | checksum u32
//! frame   body length u32 | body checksum u32 | synced u32 | checksum of those three u32 | body
//! body    kind u8 | round u64 | after u64 | through u64 | the record
//!    or   4 u8    | round u64 | after u64 | through u64 | note's start u32, end u32 | abridged block
//!    or   6 u8    | repeats u8 | the body of a block with no parcels, or of a note
//!    or   7 u8    | kind, round, after, positions taken, note's start and length, as varints | terse record
//! ```
//!
//! Each checksum of the header covers all before it. The part up to the first is the same in every format.
//!
//! A block with no parcels has the kind 5, so that retention can tell it without decoding it.
//!
//! A *run*, of kind 6, stands for a record and so many of its [successors](Record::successor). A quiet
//! batch of 16 rounds thus takes one frame for its blocks, and one for each step of its votes.
//!
//! An abridged block leaves out the parcels of an earlier note in the same segment. A crash, a
//! rollback and retention can each take the block without the note, but never the note alone.
//!
//! A [terse](Record::to_terse) record leaves out all that such a note implies. Only format 11 has those, and a log takes
//! that format once one of its rounds has ended early.
//!
//! `synced` is how many bytes of the segment were durable when the frame was written. It tells a
//! torn write from damage: a bad frame is damage if a later frame says that it had been synced. A
//! frame with no body is a *mark*, written after each sync for this purpose alone.
//!
//! A mark that comes straight after the header is a *link*. In place of `synced` it has the body checksum of the
//! log's last block with an event, or zero, and so shows earlier segments that are of another run. Older logs have none,
//! and are judged by their records.
//!
//! A frame's own checksum starts from the segment's random salt and the frame's offset, so neither
//! a payload nor a stale disk block can pass for a frame.

use std::ops::Range;
use std::sync::Arc;

use murmuration_core::{Gap, Note, Position, Record, Round};

use crate::LogError;

pub const HEADER_BYTES: usize = 40;
pub const FRAME_BYTES: usize = 16;
const LABEL_BYTES: usize = 25;
const MAGIC: &[u8; 8] = b"MRMRLOG\n";
/// What a new segment says. A program that reads only earlier formats refuses the whole log.
pub const FORMAT: u32 = 9;
/// What one says instead whose checkpoint leaves out keys. An earlier program would take that record for damage.
pub const SHORTENED_FORMAT: u32 = 10;
/// What one says that may also have terse records.
pub const TERSE_FORMAT: u32 = 11;
/// Earlier formats have the same frames, but records that this version cannot read.
const OLDEST_FORMAT: u32 = 7;
const ABRIDGED: u8 = 4;
const EMPTY_BLOCK: u8 = 5;
const RUN: u8 = 6;
const TERSE: u8 = 7;

/// Stands for the key of the peer whose log it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Writer(pub u64);

impl Writer {
    pub fn of(secret: &[u8; 32]) -> Self {
        Self(long_word(&blake3::derive_key("murmuration log writer", secret), 0))
    }
}

#[derive(Clone, Copy)]
pub struct Header {
    pub format: u32,
    pub salt: u32,
    pub writer: Writer,
    /// Drawn anew when a log begins, is cut or is found to be a copy. Of two logs that share it, one
    /// thus continues the other.
    pub lineage: u64,
}

impl Header {
    /// A new lineage for the next segment. It names this one by its salt.
    pub fn branch(self, random: u32) -> u64 {
        u64::from(random) << 32 | u64::from(self.salt)
    }

    /// Whether this can be the segment after another, and not that of a different run.
    pub fn may_follow(self, earlier: Self) -> bool {
        self.lineage == earlier.lineage || self.lineage as u32 == earlier.salt
    }

    pub fn encode(self) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &self.format.to_le_bytes(), &self.salt.to_le_bytes()].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes.extend([self.writer.0, self.lineage].map(u64::to_le_bytes).as_flattened());
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// The header that a segment starts with, if it is intact.
    pub fn decode(segment: &[u8]) -> Result<Option<Self>, LogError> {
        let is_intact = |end| {
            segment.len() >= end + 4 && crc32fast::hash(&segment[..end]) == word(segment, end)
        };
        if !segment.starts_with(MAGIC) || !is_intact(16) {
            return Ok(None);
        } else if !(OLDEST_FORMAT..=TERSE_FORMAT).contains(&word(segment, 8)) {
            return Err(LogError::Version(word(segment, 8)));
        }
        Ok(is_intact(HEADER_BYTES - 4).then(|| Self {
            format: word(segment, 8),
            salt: word(segment, 12),
            writer: Writer(long_word(segment, 20)),
            lineage: long_word(segment, 28),
        }))
    }
}

fn long_word(bytes: &[u8], at: usize) -> u64 {
    u64::from(word(bytes, at)) | u64::from(word(bytes, at + 4)) << 32
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(bytes[at..at + 4].try_into().expect("four bytes"))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Checkpoint,
    Note,
    Block,
    Gap,
}

/// What the index needs of a record, so that a start decodes only the records that it replays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub kind: Kind,
    /// For a note, the round whose parcels it holds, or zero.
    pub round: Round,
    /// The stream's position before the record and after it. Zero for a note.
    pub after: Position,
    pub through: Position,
    /// Whether it is a block with no parcels.
    pub is_empty: bool,
    /// How many of its successors the same frame stands for.
    pub repeats: u8,
    /// For a checkpoint, [what decides](murmuration_core::may_drop) whether a hole may end at it. Else zero.
    pub steady_from: Round,
}

impl Label {
    pub fn of(record: &Record) -> Self {
        let (kind, round, after, through) = match *record {
            Record::Checkpoint(ref c) => (Kind::Checkpoint, c.round(), c.position(), c.position()),
            Record::Note(ref n) => {
                (Kind::Note, n.round_held().unwrap_or_default(), Position(0), Position(0))
            }
            Record::Block(ref b) => (Kind::Block, b.round(), b.after(), b.through()),
            Record::Gap(Gap::Late { after, .. }) => (Kind::Gap, Round(0), after, after),
            Record::Gap(Gap::Lost { after, through }) => (Kind::Gap, Round(0), after, through),
        };
        let is_empty = matches!(record, Record::Block(block) if block.is_empty());
        let steady_from =
            if let Record::Checkpoint(it) = record { it.steady_from() } else { Round(0) };
        Self { kind, round, after, through, is_empty, repeats: 0, steady_from }
    }

    /// Whether it is a block that tells a reader nothing but that a round has passed.
    pub fn is_idle(self) -> bool {
        self.is_empty && self.after == self.through
    }

    /// The labels of the records that its frame stands for.
    pub fn each(self) -> impl Iterator<Item = Self> {
        (0..=self.repeats).map(move |repeats| Self {
            round: Self { repeats, ..self }.last_round(),
            repeats: 0,
            ..self
        })
    }

    /// The round of the last record that its frame stands for.
    pub fn last_round(self) -> Round {
        let later = if self.kind == Kind::Block { self.repeats } else { 0 };
        Round(self.round.0.saturating_add(later.into()))
    }

    /// Splits a frame's body into its label and the rest.
    pub fn split(body: &[u8]) -> Option<(Self, Contents<'_>)> {
        let (repeats, body) =
            if let [RUN, repeats, first @ ..] = body { (*repeats, first) } else { (0, body) };
        let (code, [round, after, through], contents) = if let [TERSE, rest @ ..] = body {
            let ((code, [round, after, taken, start, length]), record): (TerseLabel, _) =
                postcard::take_from_bytes(rest).ok()?;
            let (through, note) = (after.checked_add(taken)?, start..start.checked_add(length)?);
            (code, [round, after, through], Contents::Terse(note, record))
        } else {
            let (label, record) = body.split_first_chunk::<LABEL_BYTES>()?;
            let contents = if label[0] == ABRIDGED {
                let (note, block) = record.split_first_chunk::<8>()?;
                Contents::Abridged(word(note, 0).into()..word(note, 4).into(), block)
            } else {
                Contents::Whole(record)
            };
            (label[0], [1, 9, 17].map(|at| long_word(label, at)), contents)
        };
        let kinds =
            [Kind::Checkpoint, Kind::Note, Kind::Block, Kind::Gap, Kind::Block, Kind::Block];
        let (kind, is_empty) = (*kinds.get(usize::from(code))?, code == EMPTY_BLOCK);
        // A checkpoint has one position, so the place of the other is free.
        let (after, steady_from) =
            if kind == Kind::Checkpoint { (through, Round(after)) } else { (after, Round(0)) };
        let (round, after, through) = (Round(round), Position(after), Position(through));
        Some((Self { kind, round, after, through, is_empty, repeats, steady_from }, contents))
    }
}

/// A kind, and then the round, the position before, the positions taken, and the start and the length of the note's frame.
type TerseLabel = (u8, [u64; 5]);

/// What follows a label.
pub enum Contents<'a> {
    Whole(&'a [u8]),
    /// Where the note's frame is, and the block's own bytes.
    Abridged(Range<u64>, &'a [u8]),
    /// The same for a terse record. The range is empty if it needs no note.
    Terse(Range<u64>, &'a [u8]),
}

impl Contents<'_> {
    /// How much must be read to decode the record.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Whole(record) => record.len() as u64,
            Self::Abridged(note, own) | Self::Terse(note, own) => {
                note.end.saturating_sub(note.start) + own.len() as u64
            }
        }
    }
}

/// A note with parcels, and where its frame is in the last segment.
pub struct Source {
    pub note: Arc<Note>,
    pub bytes: Range<u64>,
}

fn small(offset: u64) -> u32 {
    u32::try_from(offset).expect("a segment is far under 4 GiB")
}

/// How many records after the first are its successors, as far as one frame can stand for them.
pub fn repeats(records: &[Record]) -> u8 {
    let encoded = |record: &Record| {
        let mut bytes = Vec::new();
        record.encode(&mut bytes);
        bytes
    };
    let follows = |pair: &&[Record]| {
        pair[0].successor().is_some_and(|it| {
            Label::of(&it) == Label::of(&pair[1]) && encoded(&it) == encoded(&pair[1])
        })
    };
    records.windows(2).take(u8::MAX.into()).take_while(follows).count() as u8
}

/// A record, the number of its successors that go with it, the note that may abridge it, and the format of its segment.
pub type Entry<'a> = (&'a Record, u8, Option<&'a Source>, u32);

fn write_body((record, repeats, source, format): Entry, out: &mut Vec<u8>) {
    let Label { kind, round, after, through, is_empty, steady_from, .. } = Label::of(record);
    if repeats > 0 {
        out.extend([RUN, repeats]);
    }
    let second = if kind == Kind::Checkpoint { steady_from.0 } else { after.0 };
    let label = [round.0, second, through.0].map(u64::to_le_bytes);
    let code = if is_empty { EMPTY_BLOCK } else { kind as u8 };
    let source = source.filter(|_| !is_empty);
    if format >= TERSE_FORMAT
        && let Some(terse) = record.to_terse(source.map(|it| &*it.note))
    {
        let Range { start, end } = source.map_or(0..0, |it| it.bytes.clone());
        let label: TerseLabel =
            (code, [round.0, after.0, through.since(after), start, end - start]);
        postcard::to_io(&(TERSE, label), &mut *out).expect("numbers always encode into memory");
        out.extend(terse);
    } else if let (Record::Block(block), Some(Source { note, bytes })) = (record, source) {
        out.push(ABRIDGED);
        out.extend(label.as_flattened());
        out.extend([bytes.start, bytes.end].map(|at| small(at).to_le_bytes()).as_flattened());
        note.abridge(block, out);
    } else {
        out.push(code);
        out.extend(label.as_flattened());
        record.encode(out);
    }
}

/// The body checksum of the frame that `bytes` start with.
pub fn body_checksum(bytes: &[u8]) -> u32 {
    word(bytes, 4)
}

/// Where a frame lies.
#[derive(Clone, Copy)]
pub struct Place {
    pub salt: u32,
    pub offset: u64,
}

impl Place {
    pub fn checksum(self, fields: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt);
        hasher.update(&self.offset.to_le_bytes());
        hasher.update(fields);
        hasher.finalize()
    }

    /// Adds a frame to `out`: of a record, abridged if it has a source, or else a mark.
    pub fn write(self, synced: u64, entry: Option<Entry>, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend([0; FRAME_BYTES]);
        if let Some(entry) = entry {
            write_body(entry, out);
        }
        let (frame, body) = out[start..].split_at_mut(FRAME_BYTES);
        let length = u32::try_from(body.len()).expect("a record is far under 4 GiB");
        let fields = [length, crc32fast::hash(body), small(synced)].map(u32::to_le_bytes);
        frame[..12].copy_from_slice(fields.as_flattened());
        frame[12..].copy_from_slice(&self.checksum(fields.as_flattened()).to_le_bytes());
    }

    /// The `synced` field of the frame that `bytes` start with, whatever became of its body.
    pub fn synced(self, bytes: &[u8]) -> Option<u64> {
        let frame = bytes.get(..FRAME_BYTES)?;
        (self.checksum(&frame[..12]) == word(frame, 12)).then(|| word(frame, 8).into())
    }

    /// The body of the frame that `bytes` start with, if all of it is intact.
    pub fn body(self, bytes: &[u8]) -> Option<&[u8]> {
        self.synced(bytes)?;
        let body = bytes[FRAME_BYTES..].get(..word(bytes, 0) as usize)?;
        (crc32fast::hash(body) == word(bytes, 4)).then_some(body)
    }
}
