//! The game's latest news, as the lines of a stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use murmuration::Bytes;
use murmuration_game::Cursor;

/// About 20 s of the reference workload.
const MOST_BYTES: usize = 16 << 20;
/// As long as an idempotency key lasts.
const LONGEST: Duration = Duration::from_secs(600);
/// What a line takes besides its text.
const LINE_BYTES: usize = 96;

const LOST: &str = "{\"type\":\"gap\",\"reason\":\"lost\"}\n";
const LOADED: &str = "{\"type\":\"loaded\"}\n";

#[derive(Default)]
pub(super) struct Feed {
    lines: VecDeque<Line>,
    /// How many came before those.
    dropped: u64,
    bytes: usize,
    /// It has all of the world's news after this.
    start: Cursor,
    /// The news before that is being told again, and streams that need it wait.
    pub awaits_earlier: bool,
}

struct Line {
    /// That of the last of the world's news, up to and with this line.
    cursor: Cursor,
    at: Instant,
    text: Bytes,
}

/// How far one stream has got.
pub(super) struct Reading {
    cursor: Cursor,
    /// The number of its next line, once it has found its place.
    next: Option<u64>,
    allows_gaps: bool,
    /// It may have missed changes, since each run of each peer lists them in batches of its own, and after a rescue the
    /// same news can lead to another state. It is told so once this peer's state includes all its news.
    is_stale: bool,
    /// It has been told of a gap that it does not allow.
    pub has_ended: bool,
}

impl Reading {
    pub fn after(cursor: Cursor, allows_gaps: bool) -> Self {
        Self { cursor, next: None, allows_gaps, is_stale: false, has_ended: false }
    }

    /// That of the last news that it has had.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    fn lose(&mut self, text: &mut Vec<u8>) {
        text.extend(LOST.as_bytes());
        self.has_ended = !self.allows_gaps;
    }

    fn refresh(&mut self, text: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_stale) {
            self.write(text, LOADED.as_bytes());
        }
    }

    fn write(&self, text: &mut Vec<u8>, line: &[u8]) {
        if !self.has_ended {
            text.extend_from_slice(line);
        }
    }
}

impl Feed {
    /// The last of the world's news.
    pub fn cursor(&self) -> Cursor {
        self.lines.back().map_or(self.start, |it| it.cursor)
    }

    /// A stream of what comes from now on.
    pub fn tail(&self, allows_gaps: bool) -> Reading {
        let next = Some(self.dropped + self.lines.len() as u64);
        Reading { next, ..Reading::after(self.cursor(), allows_gaps) }
    }

    /// The lines that tell a stream that its cursor is of another history. It goes on from now, if it allows gaps.
    pub fn turn_back(&self, reading: &mut Reading) -> Vec<u8> {
        let mut text = Vec::new();
        *reading = self.tail(reading.allows_gaps);
        reading.lose(&mut text);
        reading.write(&mut text, LOADED.as_bytes());
        text
    }

    /// The state has been replaced by one that includes the news up to `cursor`.
    pub fn restart(&mut self, cursor: Cursor) {
        // With one more, even a stream that had read every line must find its place again.
        self.dropped += self.lines.len() as u64 + 1;
        *self = Self { dropped: self.dropped, start: cursor, ..Self::default() };
    }

    /// Call this just after a restart, and then [`prepend`](Self::prepend).
    pub fn await_earlier(&mut self) {
        self.dropped += (MOST_BYTES / LINE_BYTES) as u64;
        self.awaits_earlier = true;
    }

    /// Takes the news that it has awaited, if that could be had and still leads up to its own.
    pub fn prepend(&mut self, earlier: Option<Self>) {
        let is_awaited = std::mem::take(&mut self.awaits_earlier);
        if let Some(mut earlier) = earlier.filter(|it| is_awaited && it.cursor() == self.start) {
            (self.dropped, self.start) = (self.dropped - earlier.lines.len() as u64, earlier.start);
            earlier.lines.append(&mut self.lines);
            (self.lines, self.bytes) = (earlier.lines, self.bytes + earlier.bytes);
        }
    }

    pub fn push(&mut self, cursor: Cursor, text: Bytes, at: Instant) {
        self.bytes += LINE_BYTES + text.len();
        self.lines.push_back(Line { cursor, at, text });
        while let Some(old) =
            self.lines.pop_front_if(|it| self.bytes > MOST_BYTES || at - it.at > LONGEST)
        {
            self.bytes -= LINE_BYTES + old.text.len();
            (self.dropped, self.start) = (self.dropped + 1, old.cursor);
            self.awaits_earlier = false;
        }
    }

    /// A stream's next lines, up to about `room` bytes.
    pub fn read(&self, reading: &mut Reading, room: usize) -> Vec<u8> {
        let mut text = Vec::new();
        if self.awaits_earlier && reading.cursor < self.start {
            return text;
        }
        let known = reading.next.and_then(|it| it.checked_sub(self.dropped));
        let mut index = known.map_or_else(|| self.seek(reading, &mut text), |it| it as usize);
        while let Some(line) =
            self.lines.get(index).filter(|_| text.len() < room && !reading.has_ended)
        {
            let before = index.checked_sub(1).map_or(self.start, |it| self.lines[it].cursor);
            // A peer that is behind the stream goes over news that the stream has had.
            let is_new = line.cursor > reading.cursor;
            if is_new && before != reading.cursor {
                // The stream has had news of another history.
                reading.lose(&mut text);
                reading.is_stale = true;
            }
            if line.cursor >= reading.cursor {
                reading.refresh(&mut text);
            }
            if is_new || before == reading.cursor {
                reading.write(&mut text, &line.text);
                reading.cursor = line.cursor;
            }
            index += 1;
        }
        reading.next = Some(self.dropped + index as u64);
        text
    }

    /// Where a stream goes on that is new, or whose next line is gone.
    fn seek(&self, reading: &mut Reading, text: &mut Vec<u8>) -> usize {
        if reading.cursor < self.start {
            reading.lose(text);
            reading.cursor = self.start;
        }
        reading.is_stale = true;
        if reading.cursor == self.start {
            reading.refresh(text);
        }
        self.lines.partition_point(|it| it.cursor < reading.cursor)
    }
}

#[cfg(test)]
#[test]
fn a_stream_is_told_once_a_state_that_went_back_has_caught_up_with_it() {
    let (mut feed, cursor) = (Feed::default(), "1-1-00000001".parse().unwrap());
    let mut reading = feed.tail(false);
    feed.push(cursor, "move\n".into(), Instant::now());
    assert_eq!(feed.read(&mut reading, 100), b"move\n");
    feed.restart(Cursor::default());
    feed.push(Cursor::default(), "changed\n".into(), Instant::now());
    assert_eq!(feed.read(&mut reading, 100), b"");
    feed.push(cursor, "move\n".into(), Instant::now());
    feed.push(cursor, "ready\n".into(), Instant::now());
    assert_eq!(feed.read(&mut reading, 100), [LOADED, "ready\n"].concat().as_bytes());
}

/// Move `n` sets one of a few rows to one of two values, so that many changes undo each other within a batch.
#[cfg(test)]
#[test]
fn a_reader_that_breaks_off_at_any_line_and_resumes_at_any_peer_ends_with_the_true_state() {
    let cursor = |count: usize| match count {
        0 => Cursor::default(),
        _ => format!("{count}-{count}-00000001").parse().unwrap(),
    };
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut states = vec![[false; 8]];
        for _ in 0..60 {
            let mut state = states[states.len() - 1];
            state[rng.usize(..8)] = rng.bool();
            states.push(state);
        }
        let mut peers: [(Feed, usize); 2] = Default::default();
        let (mut at, mut had, mut copy) = (0, 0, states[0]);
        let mut reading = Reading::after(cursor(0), true);
        for step in 0..400 {
            let (is_calm, (feed, count)) = (step >= 200, &mut peers[rng.usize(..2)]);
            if !is_calm && rng.u8(..30) == 0 {
                *count = rng.usize(..=*count);
                feed.restart(cursor(*count));
            } else if is_calm || rng.u8(..4) == 0 {
                let before = *count;
                *count = (before + rng.usize(..9)).min(60);
                for it in before + 1..=*count {
                    feed.push(cursor(it), format!("move {it}\n").into(), Instant::now());
                }
                for row in (0..8).filter(|it| states[before][*it] != states[*count][*it]) {
                    feed.push(cursor(*count), format!("row {row}\n").into(), Instant::now());
                }
            }
            let state = states[peers[at].1];
            let text = String::from_utf8(peers[at].0.read(&mut reading, 1000)).unwrap();
            let most = if !is_calm && rng.u8(..4) == 0 { rng.usize(..6) } else { usize::MAX };
            for line in text.split_inclusive('\n').take(most) {
                match line.trim().split_once(' ').map(|it| (it.0, it.1.parse().unwrap())) {
                    Some(("move", count)) => had = count,
                    Some((_, row)) => copy[row] = state[row],
                    None if line == LOADED => copy = state,
                    None => assert_eq!(line, LOST),
                }
            }
            if most < usize::MAX {
                (at, reading) = (rng.usize(..2), Reading::after(cursor(had), true));
            }
        }
        assert_eq!(copy, states[60], "seed {seed}");
    }
}

#[cfg(test)]
#[test]
fn a_stream_gets_each_piece_of_news_once_or_else_a_gap() {
    let cursor = |count: u64| match count {
        0 => Cursor::default(),
        _ => format!("{count}-{count}-00000001").parse().unwrap(),
    };
    let (mut gaps, mut pieces) = (0, 0);
    for seed in 0..200 {
        let (mut rng, mut feed, mut now) =
            (fastrand::Rng::with_seed(seed), Feed::default(), Instant::now());
        let (mut reading, mut told, mut had, mut may_skip) =
            (Reading::after(cursor(0), true), 0u64, 0, false);
        for _ in 0..500 {
            now += Duration::from_secs(rng.u64(..60));
            match rng.u8(..100) {
                0 => {
                    told = (told + rng.u64(..20)).saturating_sub(10);
                    feed.restart(cursor(told));
                }
                1..4 => reading = Reading::after(cursor(had), true),
                4..20 => feed.push(cursor(told), "changed\n".into(), now),
                20..80 => {
                    told += 1;
                    feed.push(cursor(told), format!("{told}\n").into(), now);
                }
                _ => {
                    let text =
                        String::from_utf8(feed.read(&mut reading, rng.usize(1..200))).unwrap();
                    for line in text.split_inclusive('\n') {
                        if let Ok(count) = line.trim().parse() {
                            assert!(count == had + 1 || (may_skip && count > had), "seed {seed}");
                            (had, may_skip, pieces) = (count, false, pieces + 1);
                        } else if line == LOST {
                            assert!(cursor(had) < feed.start, "seed {seed}: nothing was lost");
                            (may_skip, gaps) = (true, gaps + 1);
                        }
                    }
                }
            }
        }
    }
    assert!(gaps > 100 && pieces > 10_000, "{gaps} {pieces}");
}
