//! What all streams share, so that many cost little more than one: each event's encoding, turns at the
//! log, and the room for reading ahead.

use std::collections::{HashMap, VecDeque};
use std::future::pending;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use crate::Reader;
use murmuration::{Bookmark, Bytes, Position, Stopped};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::{Delivered, Item};

/// Some four seconds of the reference workload, which is more than the peer keeps for live readers.
const LINES_BYTES: usize = 4 << 20;
/// What the table takes for a line besides its text.
const ENTRY_BYTES: usize = 160;
/// So many streams keep what they have read ahead, which takes up to about a MiB each.
const READING_AHEAD: usize = 24;
/// So many read the log at a time. Its thread serves one at a time, so more would only hold memory.
const TURNS: usize = 4;
/// A read of the log takes some milliseconds. A reader that takes this long waits for something else.
const LONGEST_TURN: Duration = Duration::from_millis(250);

/// How a stream writes its items.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Format {
    /// JSON, and the end of the line.
    Line,
    ServerSentEvent,
}

/// One stream's reader. Another stream may lock it, to take away what it has read ahead.
pub(super) type SharedReader = Arc<tokio::sync::Mutex<Reader>>;

pub(super) struct Fanout {
    lines: Mutex<Lines>,
    turns: Semaphore,
    /// The streams that have read last, oldest first.
    reading_ahead: Mutex<VecDeque<Weak<tokio::sync::Mutex<Reader>>>>,
}

/// The events that were encoded last. A place names an event, whichever stream has come to it.
#[derive(Default)]
struct Lines {
    by_position: HashMap<(Position, Format), (Bookmark, Bytes)>,
    order: VecDeque<(Position, Format)>,
    bytes: usize,
}

impl Fanout {
    pub fn new() -> Self {
        let (lines, reading_ahead) = Default::default();
        Self { lines, turns: Semaphore::new(TURNS), reading_ahead }
    }

    /// The text of the event at a place, which is encoded unless another stream has just done that.
    pub fn line(&self, place: Bookmark, format: Format, encode: impl FnOnce() -> Bytes) -> Bytes {
        let (lines, key) = (&mut *lock(&self.lines), (place.position, format));
        match lines.by_position.get(&key) {
            Some((known, line)) => return if *known == place { line.clone() } else { encode() },
            None => lines.order.push_back(key),
        }
        let line = encode();
        lines.bytes += line.len() + ENTRY_BYTES;
        lines.by_position.insert(key, (place, line.clone()));
        while lines.bytes > LINES_BYTES
            && let Some((_, old)) =
                lines.order.pop_front().and_then(|it| lines.by_position.remove(&it))
        {
            lines.bytes -= old.len() + ENTRY_BYTES;
        }
        line
    }

    /// Does [`Reader::read`], in its turn if that needs the log.
    pub async fn read(
        &self,
        reader: &SharedReader,
        take: impl FnMut(Option<Delivered>, &dyn Fn() -> Item) -> bool,
    ) -> Result<(), Stopped> {
        let mut locked = reader.lock().await;
        let turn = match locked.is_behind().then(|| self.turns.try_acquire()) {
            Some(Err(_)) => {
                // Any number may wait here, where `park` cannot reach them.
                locked.shrink();
                self.turns.acquire().await.ok()
            }
            at_once => at_once.and_then(Result::ok),
        };
        let give_way = async {
            if let Some(_turn) = turn {
                sleep(LONGEST_TURN).await;
            }
            pending().await
        };
        tokio::select! {
            biased;
            outcome = locked.read(take) => outcome,
            never = give_way => never,
        }
    }

    /// Notes that a stream has handed its connection something, and may now stall for any time.
    pub fn park(&self, reader: &SharedReader) {
        let (mut readers, own) = (lock(&self.reading_ahead), Arc::downgrade(reader));
        readers.retain(|it| !it.ptr_eq(&own));
        readers.push_back(own);
        // One that is locked is reading again, and will come back here.
        if readers.len() > READING_AHEAD
            && let Some(oldest) = readers.pop_front().and_then(|it| it.upgrade())
            && let Ok(mut oldest) = oldest.try_lock()
        {
            oldest.shrink();
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds what streams share")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_is_encoded_once_and_never_stands_in_for_another() {
        let (fanout, place) = (Fanout::new(), |it| Bookmark::from(Position(it)));
        let line = |place, format, text: &'static str| fanout.line(place, format, || text.into());
        assert_eq!(line(place(1), Format::Line, "first"), "first");
        assert_eq!(line(place(1), Format::Line, "again"), "first");
        assert_eq!(line(place(1), Format::ServerSentEvent, "data"), "data");
        assert_eq!(
            line(Bookmark { checksum: Some(7), ..place(1) }, Format::Line, "other"),
            "other"
        );
        (2..100_000).for_each(|position| drop(line(place(position), Format::Line, "more")));
        assert!(lock(&fanout.lines).by_position.len() <= LINES_BYTES / ENTRY_BYTES);
    }
}
