//! The copies of snapshots that are being downloaded, which no reader can keep from the game.
//!
//! All who download one snapshot share a copy, and an answer holds only its next piece of that. So a copy can be taken
//! back, which breaks its downloads off. That happens only if its room is needed: by the game, or once it has stalled.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use axum::body::Body;
use futures_util::stream;
use murmuration::{Bytes, MAX_SNAPSHOT_BYTES, Snapshot};

use super::ApiError;

const PIECE_BYTES: usize = 16 << 10;
/// A copy of which nobody has taken a piece for this long has stalled.
const STALL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Downloads(Mutex<Vec<Weak<Copy>>>);

/// The snapshot, until it is taken back, and when it was last read.
pub(super) struct Copy(Mutex<(Option<Snapshot>, Instant)>);

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Downloads {
    /// The copy of a snapshot. Together they take no more than the largest snapshot would.
    pub fn share(&self, snapshot: Snapshot, is_game: bool) -> Result<Arc<Copy>, ApiError> {
        let mut all = lock(&self.0);
        all.retain(|it| it.strong_count() > 0);
        let copies = Vec::from_iter(all.iter().filter_map(Weak::upgrade));
        if let Some(same) = copies.iter().find(|it| lock(&it.0).0.as_ref() == Some(&snapshot)) {
            lock(&same.0).1 = Instant::now();
            return Ok(same.clone());
        }
        let size = |it: &Arc<Copy>| lock(&it.0).0.as_ref().map_or(0, |it| it.bytes.len());
        let fits =
            || copies.iter().map(size).sum::<usize>() + snapshot.bytes.len() <= MAX_SNAPSHOT_BYTES;
        for copy in copies.iter().take_while(|_| !fits()) {
            let (held, last_read) = &mut *lock(&copy.0);
            held.take_if(|_| is_game || last_read.elapsed() >= STALL);
        }
        if !fits() {
            let message = "other snapshots are being downloaded, and take all the memory for that";
            return Err(ApiError::busy(message, Duration::from_secs(1)));
        }
        let copy = Arc::new(Copy(Mutex::new((Some(snapshot), Instant::now()))));
        all.push(Arc::downgrade(&copy));
        Ok(copy)
    }
}

impl Copy {
    /// Its bytes, which are so many. The body ends in an error if the copy is taken back.
    pub fn body(self: Arc<Self>, size_bytes: usize) -> Body {
        Body::from_stream(stream::iter((0..size_bytes).step_by(PIECE_BYTES).map(move |from| {
            let (held, last_read) = &mut *lock(&self.0);
            *last_read = Instant::now();
            let all = &held.as_ref().ok_or(io::ErrorKind::TimedOut)?.bytes;
            io::Result::Ok(Bytes::copy_from_slice(&all[from..size_bytes.min(from + PIECE_BYTES)]))
        })))
    }
}
