//! The one bound on what the API's clients can make the daemon hold: 1,280 MiB, in six shares.
//!
//! | Share | MiB | Past it |
//! |---|---|---|
//! | 8,192 connections, each with its buffers and one small request | 352 | A connection waits |
//! | Larger requests that end by themselves, such as batches | 64 | A request waits, unread |
//! | What lasts as long as a client likes: streams, sockets, showdowns and states | 320 | 429 |
//! | The game's one snapshot that is being stored | 256 | The next waits, unread |
//! | Snapshots that are being [downloaded](super::downloads) | 256 | Some are broken off, or else 429 |
//! | What all streams share: encoded lines, and what was read ahead | 32 | The oldest is dropped |
//!
//! The game's state and its latest news are the peer's own.
//! A call to publish never gets 429 here, since that would speak for earlier calls with its keys.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use murmuration::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ApiError;

const PASSING_BYTES: usize = 64 << 20;
/// 3,400 streams.
const LASTING_BYTES: usize = 320 << 20;
/// The part of that which spectators leave to the game: five WebSockets, or 170 streams.
const RESERVE_BYTES: usize = 16 << 20;
/// A request that takes no more than this is within its connection's share, so it waits for no other.
const SMALL_BYTES: usize = 20 << 10;

pub(super) struct Memory {
    passing: Arc<Semaphore>,
    lasting: Arc<Semaphore>,
    /// Held from looking at the reserve to taking room.
    taking: Mutex<()>,
}

/// Who a request takes room for.
#[derive(Clone, Copy)]
pub(super) struct Asker {
    is_spectator: bool,
}

impl<S: Sync> FromRequestParts<S> for Asker {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self { is_spectator: parts.extensions.get::<IsReader>().is_some() })
    }
}

/// Some bytes of the bound, which are free again once this is dropped.
#[derive(Default)]
pub(super) struct Room(Option<OwnedSemaphorePermit>);

impl Memory {
    pub fn new() -> Self {
        let [passing, lasting] = [PASSING_BYTES, LASTING_BYTES].map(|it| Semaphore::new(it).into());
        Self { passing, lasting, taking: Mutex::default() }
    }

    /// Waits for room for a request that ends by itself.
    pub async fn passing(&self, bytes: usize) -> Room {
        if bytes <= SMALL_BYTES {
            return Room::default();
        }
        Room(self.passing.clone().acquire_many_owned(bytes.min(PASSING_BYTES) as u32).await.ok())
    }

    /// Takes room for as long as a client likes. A spectator gets none of the game's reserve.
    pub fn lasting(&self, asker: Asker, bytes: usize) -> Result<Room, ApiError> {
        let _turn = self.taking.lock().unwrap_or_else(PoisonError::into_inner);
        let reserve = if asker.is_spectator { RESERVE_BYTES } else { 0 };
        if self.lasting.available_permits() < bytes.saturating_add(reserve) {
            return Err(used_up());
        }
        let permit = self.lasting.clone().try_acquire_many_owned(bytes as u32);
        Ok(Room(Some(permit.map_err(|_| used_up())?)))
    }
}

fn used_up() -> ApiError {
    ApiError::busy("this peer's memory for streams is used up; close some", Duration::from_secs(1))
}

impl Room {
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, OwnedSemaphorePermit::num_permits)
    }

    /// Gives back all but so many bytes.
    pub fn keep(&mut self, bytes: usize) {
        let surplus = self.bytes().saturating_sub(bytes);
        drop(self.0.as_mut().and_then(|it| it.split(surplus)));
    }

    /// The same bytes, which keep their part of this room until the last copy of them is dropped.
    pub fn hold(mut self, bytes: impl Into<Bytes>) -> Bytes {
        let bytes = bytes.into();
        self.keep(bytes.len());
        Bytes::from_owner(Held { bytes, _room: self })
    }
}

struct Held {
    bytes: Bytes,
    _room: Room,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Marks a request that shows the read-only token. It must change nothing.
#[derive(Clone)]
pub(super) struct IsReader;

#[cfg(test)]
#[test]
fn spectators_leave_the_reserve_whatever_they_ask_for_at_once() {
    for bytes in [4 << 20, 100 << 20, LASTING_BYTES - 1] {
        let memory = Memory::new();
        let take = || memory.lasting(Asker { is_spectator: true }, bytes).ok();
        let rooms = std::thread::scope(|scope| {
            let threads =
                [(); 8].map(|()| scope.spawn(|| Vec::from_iter(std::iter::from_fn(take))));
            threads.map(|it| it.join().unwrap())
        });
        assert_eq!(rooms.iter().flatten().count(), (LASTING_BYTES - RESERVE_BYTES) / bytes);
        assert!(memory.lasting(Asker { is_spectator: false }, RESERVE_BYTES).is_ok());
    }
}
