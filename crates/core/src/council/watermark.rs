//! Showing that a log has every vote that was sent.
//!
//! No log can show that by itself, since an old copy looks the same. So the driver keeps a count of
//! the votes in the machine's memory, where it outlives the process and no restored disk brings an
//! old one back. A reboot loses the count, which costs only the benefit of it.

use crate::store::record::NoteKind;
use crate::types::Round;

/// These bits of a series count the series of its log so far. The rest are random.
const GENERATION: u64 = (1 << 24) - 1;

/// How far a seat has voted. See [`Peer::watermark`](crate::Peer::watermark).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(PartialOrd, Ord))]
pub struct Watermark {
    /// Names the runs that have followed one another with the same count.
    pub(crate) series: u64,
    /// How many notes of votes those runs have synced.
    pub(crate) votes: u64,
    /// No other run voted in this round or a later one, if such a round is known.
    pub(crate) whole_from: Option<Round>,
}

impl Watermark {
    /// Its bytes, which are not meant to leave the machine.
    pub fn to_bytes(self) -> [u8; 24] {
        let numbers = [self.series, self.votes, self.whole_from.map_or(u64::MAX, |it| it.0)];
        numbers.map(u64::to_le_bytes).as_flattened().try_into().expect("three numbers")
    }

    /// Whether it counts any vote. No log is behind one that does not.
    pub fn has_votes(self) -> bool {
        self.votes > 0
    }

    /// The reverse of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&[series, votes, from], []) = bytes.as_chunks() else { return None };
        let [series, votes, from] = [series, votes, from].map(u64::from_le_bytes);
        Some(Self { series, votes, whole_from: (from != u64::MAX).then_some(Round(from)) })
    }
}

/// What a watermark shows of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Current,
    Old,
    /// They are of different series, and the log's may be the later.
    Nothing,
}

/// The count of a log's notes of votes.
#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, PartialOrd, Ord))]
pub(crate) struct VoteCount {
    series: u64,
    appended: u64,
    synced: u64,
    /// Whether the log names this series.
    is_noted: bool,
    /// Whether the log begins a world. It has no count until its first vote.
    is_founders: bool,
    /// The series and the count with which the log was found.
    found: Option<(u64, u64)>,
    /// A watermark with votes that the log lacks. It stands until this run has voted or found its fence.
    missed: Option<Watermark>,
}

impl VoteCount {
    /// Begins a new series.
    pub fn new(random: u64) -> Self {
        Self { series: random & !GENERATION, ..Self::default() }
    }

    /// Takes back a note from the log. A checkpoint's count comes after the votes that it repeats.
    pub fn recover(&mut self, note: &NoteKind) {
        match (note, &mut self.found) {
            (&NoteKind::VoteCount(series, votes), _) => {
                self.found = Some((series, votes));
                self.follow(series);
            }
            (NoteKind::Votes(_), Some((_, votes))) => *votes += 1,
            (NoteKind::Memory(Round(0)), _) => self.is_founders = true,
            _ => {}
        }
    }

    /// Numbers its new series as the next after another.
    fn follow(&mut self, series: u64) {
        self.series = (self.series & !GENERATION) | (series.wrapping_add(1) & GENERATION);
    }

    /// Whether the log lacks votes that a watermark counts, as it also does if it has gone on in another series.
    pub fn lacks_votes_of(&self, watermark: Watermark) -> bool {
        let found = self.found.filter(|&(series, _)| series == watermark.series);
        found.map_or(0, |(_, votes)| votes) < watermark.votes
    }

    /// Compares the log with the last run's watermark, and carries on its series if the log is current.
    pub fn resume(&mut self, watermark: Watermark) -> Finding {
        let found = self.found.filter(|&(series, _)| series == watermark.series);
        let votes = found.map_or(0, |(_, votes)| votes);
        // Only such a log can have had the watermark's series and gone on from it. This run's number is
        // never below either, so that it shows every log that is older than those.
        let is_later = |(series, _)| series & GENERATION > watermark.series & GENERATION;
        let is_later = self.found.is_some_and(is_later);
        if self.lacks_votes_of(watermark) {
            let is_old = (self.found.is_some() || self.is_founders) && !is_later;
            if !is_later {
                self.missed = Some(watermark);
                self.follow(watermark.series);
            }
            return if is_old { Finding::Old } else { Finding::Nothing };
        }
        // A log changes its series only for a higher number, or the machine that it came from would call it old.
        let is_earlier = |(series, _)| series & GENERATION < watermark.series & GENERATION;
        if found.is_some() || self.found.is_none_or(is_earlier) {
            (self.series, self.appended, self.synced) = (watermark.series, votes, votes);
        }
        Finding::Current
    }

    /// Counts a note of votes that is about to be appended. Returns a note that must come before it.
    pub fn on_append(&mut self) -> Option<NoteKind> {
        let note = (!std::mem::replace(&mut self.is_noted, true)).then(|| self.note());
        self.appended += 1;
        note
    }

    pub fn on_synced(&mut self) {
        self.synced += 1;
    }

    /// What a checkpoint must carry on.
    pub fn note(&self) -> NoteKind {
        NoteKind::VoteCount(self.series, self.appended)
    }

    pub fn watermark(&self, whole_from: Option<Round>) -> Watermark {
        let own = Watermark { series: self.series, votes: self.synced, whole_from };
        self.missed.filter(|_| self.synced == 0 && whole_from.is_none()).unwrap_or(own)
    }
}
